"""Kernels that come compiled in the wheel, so that the demo starts at once. `make wheel` runs this to pack them.

They use only what every x86 CPU since about 2015 has. A real cluster compiles its own, for its own CPU.
"""

import hashlib
import os
import shutil
import sys
from contextlib import suppress
from importlib.metadata import version
from pathlib import Path
from tempfile import TemporaryDirectory

from hopsight.cli.kernels import compile_all

FOLDER = Path(__file__).with_name("kernels")
FOR_ANY_CPU = {"NUMBA_CPU_NAME": "x86-64-v3", "NUMBA_CPU_FEATURES": ""}
NEEDED = "avx2", "bmi", "bmi2", "f16c", "fma", "lzcnt", "movbe"


def archive() -> Path:
    """Compiled code serves only the releases of Python and Numba that made it."""
    return FOLDER / f"{sys.implementation.cache_tag}-numba-{version('numba')}-llvmlite-{version('llvmlite')}.tar.xz"


def pack() -> None:
    with TemporaryDirectory() as cache:
        os.environ.update(FOR_ANY_CPU, NUMBA_CACHE_DIR=cache)
        compile_all()
        compile_all()  # two processes that write one index at once may lose an entry
        shutil.make_archive(str(archive()).removesuffix(".tar.xz"), "xztar", cache)


def use_if_they_fit() -> None:
    """For this process and its children. It must be called before Numba is loaded."""
    from llvmlite.binding import get_host_cpu_features

    if not archive().exists() or not all(map(get_host_cpu_features().get, NEEDED)):
        return
    with suppress(OSError):  # without a cache folder they are compiled as usual
        os.environ.update(FOR_ANY_CPU, NUMBA_CACHE_DIR=str(_unpacked()))


def _unpacked() -> Path:
    home = Path(os.environ.get("NUMBA_CACHE_DIR", Path.home() / ".cache" / "hopsight"))
    folder = home / f"shipped-{hashlib.sha256(archive().read_bytes()).hexdigest()[:12]}"
    if not folder.exists():
        home.mkdir(parents=True, exist_ok=True)
        with TemporaryDirectory(dir=home) as scratch:  # so that an interrupted start leaves no half of it
            shutil.unpack_archive(archive(), Path(scratch, "kernels"))
            Path(scratch, "kernels").rename(folder)
    return folder


if __name__ == "__main__":
    pack()
