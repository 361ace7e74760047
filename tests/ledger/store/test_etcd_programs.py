"""Machines on which etcd's programs are newer than those that `make setup` fetches, or missing."""

import os

import pytest

from hopsight.base.inputs import BadInput
from hopsight.ledger.store import node
from hopsight_lab.cli import sandbox


@pytest.mark.cluster
def test_a_backup_is_restored_where_only_etcdutl_can_do_that(start_stores, tmp_path, monkeypatch):
    """The two scripts stand in for the programs of etcd 3.6."""
    stores, backup = start_stores(how_many=1), tmp_path / "backup"
    sealed = stores.seal_batches(2)
    assert stores.command("backup-ledger", backup).returncode == 0
    stores.supervisor.kill()
    stores.replace_disk("store-0", None)
    restorer = node.find_program("etcdutl", "etcdctl")
    for name, line in {"etcdutl": f'exec {restorer} "$@"', "etcdctl": "echo unknown flag >&2; exit 1"}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{line}\n")
        (tmp_path / name).chmod(0o755)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=os.pathsep)
    assert node.find_program("etcdutl", "etcdctl") == str(tmp_path / "etcdutl")

    for name in ("etcdutl", "etcdctl"):  # the command puts the programs beside its interpreter first on PATH
        monkeypatch.setenv(f"HOPSIGHT_{name.upper()}", str(tmp_path / name))
    restored = stores.restore("store-0", backup)
    assert restored.returncode == 0, restored.stderr
    stores.supervisor.start("store-0")
    stores.await_serving()
    assert stores.feed()[0] == sealed


def test_without_etcd_the_demo_says_how_to_get_it_before_it_compiles(monkeypatch):
    monkeypatch.setattr(node.shutil, "which", lambda *_, **__: None)
    monkeypatch.setattr(sandbox, "compile_all", lambda: pytest.fail("it compiled first"))
    with pytest.raises(BadInput, match="apt-get install etcd-server"), sandbox.running(sandbox.SMALL_FABRIC):
        pass
