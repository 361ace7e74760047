"""One damaged disk needs no person, whatever moment the stores were stopped at."""

import random
import time
from functools import partial

import pytest

from hopsight.ledger.etcd.calls import LedgerUnavailable, get, put
from hopsight.ledger.store import rescue
from hopsight.ledger.store.disks import Copy
from hopsight.ledger.store.guard import NO_ANSWER_S
from hopsight.ledger.store.node import find_program
from hopsight.ledger.store.wal import last_entries, read_log

pytestmark = pytest.mark.cluster

PAGE = 4096


def damage(stores, name: str, what: str) -> None:
    folder, chance = stores.config.state_dir / name / "etcd/member", random.Random(0)
    if what == "log":
        with max(folder.glob("wal/*.wal")).open("r+b") as file:
            file.seek(file.read(1 << 20).index(b"an early write"))
            file.write(b"A")
    elif what == "no database":
        (folder / "snap/db").write_bytes(chance.randbytes(16 * PAGE))
    else:
        data = bytearray((folder / "snap/db").read_bytes())
        for page in range(2 * PAGE, len(data), PAGE):
            data[page + chance.randrange(PAGE)] ^= 0x10
        (folder / "snap/db").write_bytes(data)


def log_end(stores, name: str) -> tuple[int, int]:
    return read_log(stores.config.state_dir / name / "etcd").end


def assert_all_hold(stores, alerts: list) -> None:
    stores.await_serving()
    for name in stores.names:
        assert stores.eventually(partial(stores.connect(name).alerts_after, 0)) == alerts
    assert stores.eventually(stores.ledger.rollbacks.check) and not stores.ledger.rollbacks.loss


@pytest.mark.parametrize("what", ["database", "no database", "log"])
def test_stores_go_on_by_themselves_when_the_damaged_one_had_logged_more(stores, what):
    """The damaged store's last entries were confirmed, and the other disk that held them is now an old one. Nothing
    shows that."""
    stores.eventually(partial(stores.ledger.etcd.txn, (), [put(b"key", b"an early write")]))
    damaged, forgetful, lagging = stores.names
    old_disk = stores.copy_disk(forgetful)
    stores.supervisor.kill(lagging)
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    alerts = [alert, stores.eventually(partial(stores.history().acknowledge, "tor", "ada"))]
    stores.supervisor.kill()
    stores.replace_disk(forgetful, old_disk)
    damage(stores, damaged, what)
    stores.supervisor.start(*stores.names)
    assert_all_hold(stores, alerts)


def test_a_damaged_stores_entries_are_taken_once_the_sound_stores_disks_have_room_for_them(stores):
    stores.eventually(partial(stores.ledger.etcd.txn, (), [put(b"key", b"an early write")]))
    damaged, forgetful, lagging = stores.names
    old_disk = stores.copy_disk(forgetful)
    stores.supervisor.kill(lagging)
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill()
    stores.replace_disk(forgetful, old_disk)
    damage(stores, damaged, "log")
    drafts = [stores.config.state_dir / name / "etcd/longer-log" for name in (forgetful, lagging)]
    for draft in drafts:
        draft.symlink_to("/dev/full")
    stores.supervisor.start(*stores.names)
    for name in (forgetful, lagging):
        stores.await_complaint("No space left", name)
    for draft in drafts:
        draft.unlink()
    assert_all_hold(stores, [alert])


def test_a_damaged_stores_entries_take_the_place_of_those_that_a_deposed_leader_logged_alone(stores):
    """Here the logs have parted, and the longest is of a later term."""
    deposed = stores.leader()
    damaged, forgetful = (name for name in stores.names if name != deposed)
    old_disk = stores.copy_disk(forgetful)
    stores.supervisor.pause(damaged, forgetful)
    with pytest.raises(LedgerUnavailable):
        stores.connect(deposed).etcd.write(put(b"never confirmed"))
    stores.supervisor.kill()
    for name in (damaged, forgetful):
        stores.start_without_guard(name)
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.kill_those_without_guard()
    stores.replace_disk(forgetful, old_disk)
    assert log_end(stores, damaged)[0] > log_end(stores, deposed)[0]
    damage(stores, damaged, "no database")
    stores.supervisor.start(*stores.names)
    assert_all_hold(stores, [alert])
    assert not stores.eventually(partial(stores.ledger.etcd.read, get(b"never confirmed")))[0]


def test_whatever_bit_of_a_log_has_flipped_it_gives_its_true_entries_or_none(start_stores):
    stores = start_stores(how_many=1)
    stores.seal_batches(5)
    stores.supervisor.kill()
    copy = Copy(stores.config.state_dir / "store-0/etcd")
    (file,), entries = copy.path.glob("member/wal/*.wal"), last_entries(copy.path)
    with file.open("rb") as opened:
        written = opened.read(65_536).rstrip(b"\0") + bytes(1024)
    shared, answers = entries[-4], []
    for offset in range(len(written) - 1024):
        file.write_bytes(written[:offset] + bytes([written[offset] ^ 1 << offset % 8]) + written[offset + 1 :])
        answers.append(rescue.entries_lacking(copy, entries[-1][:2], [shared[:2]]))
    assert all(answer in ([], entries[-3:]) for answer in answers)
    assert all(answers[: written.index(entries[-5].record)]), "damage further back does not matter"


def test_the_two_sound_stores_soon_serve_when_the_thirds_etcd_hangs_as_it_loads(stores, tmp_path, monkeypatch):
    """etcd does hang so on some flipped bits. The store that hangs is one of the two with the newest logs."""
    lagging, _, hanging = stores.names
    stores.supervisor.kill(lagging)
    stores.eventually(partial(stores.ledger.append_alert, stores.alert("tor", 1)))
    stores.supervisor.kill()
    hangs = f'case "$*" in *--name={hanging}*) exec sleep 600;; esac\nexec "{find_program("etcd")}" "$@"'
    (program := tmp_path / "etcd").write_text(f"#!/bin/sh\n{hangs}\n")
    program.chmod(0o755)
    monkeypatch.setenv("HOPSIGHT_ETCD", str(program))
    stores.supervisor.start(*stores.names)
    time.sleep(NO_ANSWER_S + 10)
    assert stores.ledger.alerts_after(0)


def test_a_store_that_is_only_slow_to_load_is_tried_again_if_the_others_cannot_go_on_without_it(
    stores, tmp_path, monkeypatch
):
    """One of them turns out to be damaged only once it is started."""
    lagging, _, slow = stores.names
    stores.supervisor.kill(lagging)
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill()
    damage(stores, lagging, "no database")
    once = f'case "$*" in *--name={slow}*) mkdir "{tmp_path}/tried" && exec sleep 600;; esac'
    (program := tmp_path / "etcd").write_text(f'#!/bin/sh\n{once}\nexec "{find_program("etcd")}" "$@"\n')
    program.chmod(0o755)
    monkeypatch.setenv("HOPSIGHT_ETCD", str(program))
    stores.supervisor.start(*stores.names)
    stores.await_complaint("etcd does not answer", slow)
    assert_all_hold(stores, [alert])
