"""Flipped bits, lost disks and backups."""

import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from hopsight.base.records import AlertEvent
from hopsight.ledger import codec
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import put

pytestmark = pytest.mark.cluster

BENCHMARK = Path(__file__).parents[3] / "benchmarks" / "store_damage.py"


def acknowledged_alert(stores, switch: str = "tor") -> list:
    """Returns the whole feed."""
    assert stores.ledger.append_alert(stores.alert(switch, 1))
    stores.history().acknowledge(switch, "ada")
    return stores.ledger.alerts_after(0)


def alerts_of(stores) -> list:
    return stores.eventually(lambda: [stores.connect().alerts_after(0)])[0]


def file_of(stores, name: str, pattern: str) -> Path:
    return max((stores.config.state_dir / name / "etcd/member").glob(pattern))


def flip(file: Path, *offsets: int, bit: int = 1) -> None:
    with file.open("r+b") as data:
        for offset in offsets:
            data.seek(offset)
            byte = data.read(1)[0]
            data.seek(offset)
            data.write(bytes([byte ^ bit]))


def spoil_database(stores, name: str, text: bytes = b"10.0.0.1:7") -> None:
    """Every copy of the text, since all but one are in pages that are no longer used."""
    file = file_of(stores, name, "snap/db")
    data = stores.eventually(lambda: text in (data := file.read_bytes()) and data)
    flip(file, *(at for at in range(len(data)) if data.startswith(text, at)))


def assert_nothing_is_served(stores) -> None:
    with pytest.raises(LedgerUnavailable):
        stores.ledger.alerts_after(0)


def test_a_flipped_bit_in_every_log_deletes_nothing_and_founds_nothing(stores):
    alerts = acknowledged_alert(stores)
    stores.supervisor.kill()
    for name in stores.names:
        flip(file_of(stores, name, "wal/*.wal"), 5)  # the length of the first record
    stores.supervisor.start(*stores.names)
    stores.eventually(lambda: all(map(stores.state, stores.names)))
    assert_nothing_is_served(stores)
    stores.await_complaint("is damaged at byte 0")
    stores.supervisor.kill()
    for name in stores.names:
        flip(file_of(stores, name, "wal/*.wal"), 5)
    stores.supervisor.start(*stores.names)
    assert alerts_of(stores) == alerts


@pytest.mark.parametrize("damaged", ["store-1", "store-2"])
def test_a_flipped_bit_in_a_stopped_database_is_never_served(stores, damaged):
    stores.ledger.register("node", "10.0.0.1:7")
    time.sleep(0.7)  # for it to reach every database
    stores.supervisor.kill()
    spoil_database(stores, damaged)
    stores.supervisor.start(*stores.names)
    for _ in ("at once", "once all serve"):
        for name in stores.names:
            assert stores.eventually(stores.connect(name).members) == {"node": "10.0.0.1:7"}
        stores.await_serving()


def test_a_running_store_whose_database_is_damaged_is_replaced(stores):
    stores.ledger.register("node", "10.0.0.1:7")
    spoil_database(stores, "store-1")
    alone = stores.connect("store-1")
    stores.eventually(lambda: alone.members() != {"node": "10.0.0.1:7"})  # once it has left etcd's cache
    stores.ledger.etcd.write(put(b"hopsight/compared", b"now"))  # as the leader does once a minute
    stores.eventually(lambda: alone.members() == {"node": "10.0.0.1:7"})


def test_a_damaged_record_is_an_error_and_never_another_record():
    event = AlertEvent(switch="tor", seq=1, state="firing", kind="loss", at=1)
    data = codec.encode_alert(event)
    for bit in range(8 * len(data)):
        spoilt = bytearray(data)
        spoilt[bit // 8] ^= 1 << bit % 8
        try:
            assert codec.decode_alert(bytes(spoilt)) == event
        except LedgerUnavailable:
            continue


@pytest.mark.parametrize("has_new_copy", [False, True])
def test_a_store_that_is_rejoining_keeps_what_two_old_disks_have_lost(stores, has_new_copy):
    old_disks = {name: stores.copy_disk(name) for name in stores.names[1:]}
    alerts = acknowledged_alert(stores)
    epoch, log = stores.ledger.new_epoch("prober-0"), stores.config_file.parent / "logs" / "store-0.log"
    stores.supervisor.kill("store-0")
    if has_new_copy:
        alerts = acknowledged_alert(stores, "leaf")
    stores.supervisor.start("store-0")
    mark = stores.config.state_dir / "store-0/etcd/new"
    while not (mark.exists() and "on a new copy" in log.read_text()):
        time.sleep(0.001)
    if has_new_copy:
        stores.await_serving()
    stores.supervisor.kill()
    mark.parent.mkdir(exist_ok=True)
    mark.touch()  # with a new copy: as if its guard had not yet seen it catch up
    for name, old_disk in old_disks.items():
        stores.replace_disk(name, old_disk)
    stores.supervisor.start(*stores.names)
    assert alerts_of(stores) == alerts
    stores.await_serving()
    assert stores.ledger.new_epoch("prober-0") > epoch


def test_the_newest_disk_goes_on_beside_two_from_before_their_stores_rejoined(stores):
    old_disks = {name: stores.copy_disk(name) for name in stores.names[1:]}
    for name in old_disks:
        stores.supervisor.restart(name)
        stores.await_serving()
    alerts = acknowledged_alert(stores)
    stores.supervisor.kill()
    for name, old_disk in old_disks.items():
        stores.replace_disk(name, old_disk)
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert alerts_of(stores) == alerts


def test_empty_stores_wait_for_a_backup_and_then_use_no_probe_id_again(stores, tmp_path):
    archived = stores.seal_batches(5)
    assert Archiver(stores.config, stores.ledger).archive_next()
    recent, alerts, backup = stores.seal_batches(5), acknowledged_alert(stores), tmp_path / "backup"
    stores.command("backup-ledger", backup)
    epochs = [stores.ledger.new_epoch("prober-0") for _ in range(30)]
    assert stores.restore("store-1", backup).returncode == 2, "the ledger is running"
    for attempt in ("first", "second"):
        stores.supervisor.kill()
        shutil.rmtree(stores.config.state_dir)
        stores.supervisor.start(*stores.names)
        stores.eventually(lambda: all(map(stores.state, stores.names)))
        if attempt == "first":
            assert_nothing_is_served(stores)
        assert stores.restore("store-1", backup).returncode == 0
        stores.await_serving()
        assert (alerts_of(stores), stores.feed()[0]) == (alerts, archived + recent)
        epochs += [stores.ledger.new_epoch("prober-0") for _ in range(30)]
        assert epochs == sorted(set(epochs))


def test_a_restore_keeps_the_disks_that_it_replaces_and_is_not_undone_by_one(stores, tmp_path):
    backup = tmp_path / "backup"
    acknowledged_alert(stores)
    assert stores.command("backup-ledger", backup).returncode == 0
    stores.seal_batches(50)
    old_disk = stores.copy_disk("store-2")
    stores.supervisor.kill()
    spoilt = Path(shutil.copy(backup, tmp_path / "spoilt"))
    flip(spoilt, 20_000)
    assert "not a sound backup" in stores.restore("store-0", spoilt).stderr
    assert stores.restore("store-0", backup).returncode == 0
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert len(list(stores.config.state_dir.glob("store-*/former-*/member/snap/db"))) == 3
    alerts = acknowledged_alert(stores, "leaf")
    stores.supervisor.kill()
    stores.replace_disk("store-2", old_disk)
    stores.supervisor.start(*stores.names)
    assert alerts_of(stores) == alerts
    assert stores.command("found-ledger", "store-0").returncode == 2


def test_a_restore_learns_from_the_archive_how_far_probe_ids_had_got(stores, tmp_path):
    stores.command("backup-ledger", tmp_path / "backup")
    stores.ledger.etcd.write(put(b"hopsight/epochs-skipped", b"200000"))  # as after a long crash loop
    (batch,) = stores.seal_batches(1)
    assert Archiver(stores.config, stores.ledger).archive_next()
    stores.supervisor.kill()
    assert stores.restore("store-0", tmp_path / "backup").returncode == 0
    stores.supervisor.start(*stores.names)
    assert stores.eventually(lambda: stores.seal_batches(1))[0] > batch


def test_a_few_random_flips():
    command = [sys.executable, BENCHMARK, "--flips", "2", "--batches", "100"]
    ran = subprocess.run(command, capture_output=True, text=True)
    assert ran.returncode == 0, ran.stdout + ran.stderr
