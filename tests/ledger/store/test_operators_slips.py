"""The stores' commands, run as root, with a slip in an argument, in a shell set up for etcd."""

import os
from pathlib import Path

import pytest

from hopsight.base.records import EPOCHS, batch_id
from hopsight.ledger import epochs
from hopsight.ledger.store.backup import RESTORES_FILE

pytestmark = pytest.mark.cluster

SERVICE_USER = 54321
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")


@pytest.fixture
def stopped(start_stores, tmp_path):
    """One store that is not running, and its backup."""
    stores = start_stores(how_many=1)
    (backup := tmp_path / "backups" / "backup").parent.mkdir()
    assert stores.command("backup-ledger", backup).returncode == 0
    stores.supervisor.kill()
    return stores, backup


def is_refused(result, words: str) -> bool:
    return (result.returncode, result.stderr.count("\n"), words in result.stderr) == (2, 1, True)


def not_the_services(folder: Path) -> list[Path]:
    return [path for path in folder.rglob("*") if path.stat().st_uid != SERVICE_USER]


def give_to_service(folder: Path) -> None:
    for path in (folder, *folder.rglob("*")):
        os.chown(path, SERVICE_USER, SERVICE_USER)


def test_a_probe_id_that_would_leave_none_is_refused_and_changes_nothing(stopped, tmp_path):
    stores, backup = stopped
    before = sorted(tmp_path.rglob("*"))
    for probe in (10**30, 2**63 - 1):
        assert is_refused(stores.restore("store-0", backup, "--after-probe", probe), "--after-probe")
    assert sorted(tmp_path.rglob("*")) == before

    (notes := backup.with_name(RESTORES_FILE)).write_text(f"{EPOCHS - 1}\n")
    assert is_refused(stores.restore("store-0", backup), "line 1")
    notes.unlink()
    for highest in (["--after-probe", batch_id(epochs.LAST_NAMED, 0)], []):
        assert stores.restore("store-0", backup, *highest).returncode == 0
    stores.supervisor.start("store-0")
    assert batch_id(epochs.LAST_NAMED, 0) < stores.seal_batches(1)[0] < 2**63


@as_root
@pytest.mark.parametrize("has_folder", [True, False])
def test_what_root_restores_is_the_stores(stopped, has_folder):
    stores, backup = stopped
    if not has_folder:
        stores.replace_disk("store-0", None)
    give_to_service(stores.config.state_dir)
    give_to_service(backup.parent)
    assert stores.restore("store-0", backup).returncode == 0
    assert (stores.config.state_dir / "store-0/restored/member").exists()
    assert not_the_services(stores.config.state_dir) == not_the_services(backup.parent) == []


@as_root
def test_what_root_founds_or_gives_up_is_the_stores(stores):
    stores.supervisor.kill()
    stores.replace_disk("store-0", None)
    give_to_service(state := stores.config.state_dir)
    assert stores.command("give-up-store", "store-2").returncode == 0
    assert not_the_services(state) == []
    assert stores.command("found-ledger", "store-0").returncode == 0
    assert (state / "store-0").stat().st_uid == SERVICE_USER


def test_a_folder_is_no_name_for_a_backup(start_stores):
    stores = start_stores(how_many=1)
    for folder in (".", "/", ""):
        assert is_refused(stores.command("backup-ledger", folder), "is a folder")


def test_a_backups_name_may_begin_with_a_dash(stopped, monkeypatch):
    stores, backup = stopped
    backup.rename(backup.with_name("-x.db"))
    monkeypatch.chdir(backup.parent)
    result = stores.restore("store-0", "./-x.db")
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("name", ["ETCD_NAME", "ETCD_WAL_DIR"])
def test_settings_for_another_etcd_are_ignored(stopped, monkeypatch, tmp_path, name):
    stores, backup = stopped
    monkeypatch.setenv(name, str(tmp_path / "other"))
    result = stores.restore("store-0", backup)
    assert (result.returncode, (tmp_path / "other").exists()) == (0, False), result.stderr
