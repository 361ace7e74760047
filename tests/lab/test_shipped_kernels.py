"""The kernels that come compiled in the wheel are used only where they can run."""

import os
import shutil
from pathlib import Path

import llvmlite.binding
import pytest

from hopsight_lab.cli import shipped


@pytest.fixture
def environment(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> dict[str, str]:
    """Of a process whose wheel has kernels for its Python and Numba, and whose CPU has all that they need."""
    monkeypatch.setattr(shipped, "FOLDER", tmp_path)
    monkeypatch.setattr(llvmlite.binding, "get_host_cpu_features", lambda: dict.fromkeys(shipped.NEEDED, True))
    monkeypatch.setattr(os, "environ", environment := {"NUMBA_CACHE_DIR": str(tmp_path / "cache")})
    (tmp_path / "compiled" / "kernels-1").mkdir(parents=True)
    shutil.make_archive(str(shipped.archive()).removesuffix(".tar.xz"), "xztar", tmp_path / "compiled")
    return environment


def test_shipped_kernels_are_unpacked_and_numba_is_pointed_at_them(environment: dict[str, str]) -> None:
    shipped.use_if_they_fit()
    assert Path(environment["NUMBA_CACHE_DIR"], "kernels-1").is_dir() and environment["NUMBA_CPU_NAME"] == "x86-64-v3"


@pytest.mark.parametrize("misfit", ["an older CPU", "another Numba", "no cache folder"])
def test_kernels_are_compiled_as_usual_where_the_shipped_ones_do_not_fit(environment, monkeypatch, misfit) -> None:
    if misfit == "an older CPU":
        monkeypatch.setattr(llvmlite.binding, "get_host_cpu_features", lambda: {"avx2": False})
    elif misfit == "another Numba":
        monkeypatch.setattr(shipped, "version", lambda package: "9.9")
    else:
        Path(environment["NUMBA_CACHE_DIR"]).touch()
    before = dict(environment)
    shipped.use_if_they_fit()
    assert "NUMBA_CPU_NAME" not in environment and environment["NUMBA_CACHE_DIR"] == before["NUMBA_CACHE_DIR"]
