"""One flipped bit in a running store's database, which then changes what it writes, or is copied to another store."""

import mmap
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest

from hopsight.ledger import codec, keys
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import get, put, rpc
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.store import backup, checksums, comparison, database
from hopsight.ledger.store.disks import Copy
from hopsight.ledger.store.node import find_program
from hopsight_lab.stores.trial import LONG_LOG

pytestmark = pytest.mark.cluster


def database_of(stores, name: str) -> Path:
    return stores.config.state_dir / name / "etcd/member/snap/db"


def flip_last_byte_of(stores, name: str, pattern: bytes) -> None:
    """Flips it in every copy of the pattern, since all but one are in pages that are no longer used. A commit under way
    may add one."""

    def flip() -> int:
        with database_of(stores, name).open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            ends = [match.end() for match in re.finditer(pattern, data, re.DOTALL)]
            for end in ends:
                data[end - 1] ^= 2
        return len(ends)

    stores.eventually(flip)
    while time.sleep(1) or flip():
        pass


def call_comparison(stores) -> None:
    """Calls a comparison, as the leader does once a minute."""
    stores.eventually(lambda: stores.ledger.etcd.txn((), [put(keys.COMPARED, b"%f" % time.time())]))


def test_a_store_whose_damage_made_it_miss_a_write_is_replaced(stores):
    """That store's revisions are then no longer those of the others."""
    sound, damaged, latest = stores.connect("store-0"), stores.connect("store-1"), keys.LATEST_ALERT + b"tor"
    assert sound.append_alert(stores.alert("tor", 1))
    flip_last_byte_of(stores, "store-1", re.escape(latest) + rb"\x10.\x18.\x20\x01")  # how often it was put
    stores.eventually(lambda: damaged.etcd.read(get(latest))[0][0].version != 1)
    assert sound.append_alert(stores.alert("tor", 2, "acknowledged"))
    call_comparison(stores)
    stores.eventually(lambda: len(damaged.alerts_after(0)) == 2)


def spoil_a_value_with_no_checksum(stores, name: str) -> None:
    flip_last_byte_of(stores, name, rb"10\.0\.0\.1:7")
    alone = stores.connect(name)
    # An idle etcd serves its last writes from memory.
    stores.eventually(lambda: alone.etcd.write(put(b"filler")) or alone.members() != {"node": "10.0.0.1:7"})


def write_a_long_log(stores) -> None:
    """Writes so much that a new copy is made from the leader's database, as it usually is."""
    with ThreadPoolExecutor(8) as pool:
        fill = partial(stores.ledger.etcd.txn, (), [put(b"filler")])
        list(pool.map(lambda _: stores.eventually(fill), range(LONG_LOG)))


def test_a_store_that_returns_keeps_its_disk_if_nothing_shows_which_of_the_others_is_sound(stores):
    stores.supervisor.kill("store-2")
    stores.eventually(lambda: stores.ledger.register("node", "10.0.0.1:7") or True)
    spoil_a_value_with_no_checksum(stores, "store-1")
    stores.guard_process("store-1").suspend()  # or its checksums would show it
    stores.supervisor.start("store-2")
    stores.await_complaint("store-0 and store-1 differ", "store-2")
    stores.supervisor.restart("store-0", "store-1")
    stores.await_serving()
    assert all(stores.connect(name).members() == {"node": "10.0.0.1:7"} for name in stores.names)


def test_a_store_that_returns_does_not_help_a_damaged_one_to_outvote_the_sound_one(stores):
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    alerts = [*stores.ledger.alerts_after(0), stores.history().acknowledge("tor", "ada")]
    write_a_long_log(stores)
    sound = stores.leader()
    damaged, returning = (name for name in stores.names if name != sound)  # the return makes the first one leader
    flip_last_byte_of(stores, damaged, re.escape(codec.encode_alert(alerts[-1])[:-8]))
    with pytest.raises(LedgerUnavailable, match="damaged record"):
        stores.connect(damaged).alerts_after(0)

    stores.supervisor.restart(returning)
    stores.await_serving()
    call_comparison(stores)
    stores.eventually(lambda: all(stores.connect(name).alerts_after(0) == alerts for name in stores.names))


def test_the_old_disk_of_a_store_that_returns_shows_which_of_the_others_is_sound(stores):
    stores.ledger.register("node", "10.0.0.1:7")
    sound = stores.leader()
    damaged, returning = (name for name in stores.names if name != sound)
    spoil_a_value_with_no_checksum(stores, damaged)
    stores.eventually(lambda: b"10.0.0.1:7" in database_of(stores, returning).read_bytes())
    time.sleep(1)  # for that commit to end
    stores.supervisor.kill(returning)
    write_a_long_log(stores)
    stores.supervisor.start(returning)
    stores.await_serving()
    call_comparison(stores)
    clients = list(map(stores.connect, stores.names))
    stores.eventually(lambda: all(client.members() == {"node": "10.0.0.1:7"} for client in clients))


def test_a_store_rejoins_two_that_differ_in_a_value_that_it_never_had(stores):
    stores.supervisor.kill("store-2")
    stores.eventually(lambda: stores.ledger.register("node", "10.0.0.1:7") or True)
    spoil_a_value_with_no_checksum(stores, "store-1")
    stores.supervisor.start("store-2")
    log = stores.config_file.parent / "logs/store-2.log"
    stores.eventually(lambda: stores.state("store-2") == "serving" or "differ" in log.read_text())
    assert stores.state("store-2") == "serving"
    assert stores.eventually(stores.connect("store-2").members) == {"node": "10.0.0.1:7"}
    assert_all_come_to_know_the_node(stores)


def assert_all_come_to_know_the_node(stores) -> None:
    clients = list(map(stores.connect, stores.names))
    stores.eventually(lambda: all(client.members() == {"node": "10.0.0.1:7"} for client in clients))


def await_saved_checksums(stores, name: str) -> None:
    """Waits until that store has saved the checksums of all that has been written."""
    copy, revision = Copy(stores.config.state_dir / name / "etcd"), stores.status(name).header.revision
    stores.eventually(lambda: any(saved.has_older and saved.last >= revision for saved in checksums.saved(copy)))


def test_an_empty_store_joins_two_that_differ_in_a_value_from_before_their_last_start(stores):
    stores.ledger.register("node", "10.0.0.1:7")
    stores.supervisor.restart()
    stores.await_serving()
    await_saved_checksums(stores, "store-1")
    stores.supervisor.kill("store-2")
    stores.replace_disk("store-2", None)
    spoil_a_value_with_no_checksum(stores, "store-1")
    stores.supervisor.start("store-2")
    stores.await_serving()
    assert_all_come_to_know_the_node(stores)


@pytest.mark.parametrize("where", ["an older key", "the last value"])
def test_two_stopped_stores_that_differ_need_no_person_though_the_third_is_far_behind(stores, where):
    """The third can only be given a snapshot of one of the two, which settles nothing."""
    stores.supervisor.kill("store-2")
    write_a_long_log(stores)
    stores.eventually(lambda: stores.ledger.register("node", "10.0.0.1:7") or True)
    if where == "an older key":
        await_saved_checksums(stores, "store-1")
    else:
        stores.eventually(lambda: b"10.0.0.1:7" in database_of(stores, "store-1").read_bytes())
        time.sleep(0.3)  # for that commit to end
    stores.supervisor.kill()
    flip_last_byte_of(stores, "store-1", rb"hopsight/member/node" if where == "an older key" else rb"10\.0\.0\.1:7")
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert all(stores.eventually(stores.connect(name).members) == {"node": "10.0.0.1:7"} for name in stores.names)


def let_a_damaged_leader_send_a_snapshot(stores, has_checksum: bool):
    """The snapshot goes to a store that was paused, and whose guard still is. Returns an alert, and the store that is
    still sound."""
    stores.ledger.register("node", "10.0.0.1:7")
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    damaged = stores.leader()
    paused, sound = (name for name in stores.names if name != damaged)
    stores.supervisor.pause(paused)
    alone = stores.connect(damaged)
    for _ in range(20):  # more than waits on its way to the paused store
        stores.eventually(partial(alone.etcd.txn, (), [put(b"filler", random.randbytes(2**20))]))
    write_a_long_log(stores)
    if has_checksum:
        flip_last_byte_of(stores, damaged, re.escape(codec.encode_alert(alert)[:-8]))
    else:
        spoil_a_value_with_no_checksum(stores, damaged)
    if (leader := stores.leader(damaged, sound)) != damaged:
        move = rpc.MoveLeaderRequest(targetID=stores.status(damaged).header.member_id)
        stores.connect(leader).etcd.call("Maintenance/MoveLeader", move)
    before = database_of(stores, paused).stat().st_ino
    stores.guard_process(paused).children()[0].resume()
    stores.eventually(lambda: database_of(stores, paused).stat().st_ino != before and stores.status(paused))
    return alert, sound


@pytest.mark.parametrize("has_checksum", [True, False])
def test_a_damaged_leader_and_the_store_that_took_its_snapshot_do_not_outvote_the_sound_one(stores, has_checksum):
    alert, _ = let_a_damaged_leader_send_a_snapshot(stores, has_checksum)
    stores.supervisor.resume()
    call_comparison(stores)
    for client in map(stores.connect, stores.names):
        stores.eventually(lambda c=client: (c.alerts_after(0), c.members()) == ([alert], {"node": "10.0.0.1:7"}))


def test_the_sound_store_keeps_its_copy_if_it_restarts_before_they_are_compared(stores):
    alert, sound = let_a_damaged_leader_send_a_snapshot(stores, has_checksum=True)
    stores.supervisor.kill(sound)
    stores.supervisor.resume()
    log = stores.config_file.parent / f"logs/{sound}.log"
    logged = len(log.read_text())
    stores.supervisor.start(sound)
    stores.eventually(lambda: re.search("serving|the same damage", log.read_text()[logged:]))
    assert codec.encode_alert(alert) in [entry.value for entry in database.entries(database_of(stores, sound))]


@pytest.mark.parametrize("has_checksum", [True, False])
@pytest.mark.parametrize("who", ["the leader", "the one that took its snapshot"])
def test_a_damaged_store_that_restarts_before_the_comparison_does_not_speak_against_the_sound_one(
    stores, who, has_checksum
):
    alert, sound = let_a_damaged_leader_send_a_snapshot(stores, has_checksum)
    (paused,) = (name for name in stores.names if stores.guard_process(name).status() == "stopped")
    (leader,) = set(stores.names) - {sound, paused}
    stores.supervisor.kill(restarted := leader if who == "the leader" else paused)
    stores.supervisor.resume()
    stores.supervisor.start(restarted)
    stores.await_serving()
    call_comparison(stores)
    for client in map(stores.connect, stores.names):
        stores.eventually(lambda c=client: (c.alerts_after(0), c.members()) == ([alert], {"node": "10.0.0.1:7"}))


def test_a_large_ledger_is_compared_too(stores):
    """A ledger with many alerts will be that large. The damaged store is not copied from, and is then replaced."""
    for number in range(140):
        stores.eventually(partial(stores.ledger.etcd.txn, (), [put(b"big/%d" % number, random.randbytes(2**20))]))
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    write_a_long_log(stores)
    sound = stores.leader()
    damaged, returning = (name for name in stores.names if name != sound)
    flip_last_byte_of(stores, damaged, re.escape(codec.encode_alert(alert)[:-8]))
    stores.supervisor.restart(returning)
    stores.await_serving()
    assert stores.eventually(partial(stores.connect(returning).alerts_after, 0)) == [alert]
    call_comparison(stores)
    assert stores.eventually(partial(stores.connect(damaged).alerts_after, 0)) == [alert]


@pytest.mark.parametrize("method", ["Maintenance/Status", "KV/Range", "Maintenance/HashKV"])
def test_no_store_is_taken_for_sound_because_a_call_failed(stores, monkeypatch, method):
    members = dict(zip(stores.names[:2], stores.ledger.etcd.members, strict=False))
    assert stores.eventually(lambda: comparison.sound_stores(members)) == set(members)
    call = members["store-1"].call

    def call_unless_slow(called: str, *arguments):
        if called == method:
            raise CallFailed("no answer")
        return call(called, *arguments)

    monkeypatch.setattr(members["store-1"], "call", call_unless_slow)
    with pytest.raises(CallFailed):
        comparison.sound_stores(members)


@pytest.mark.parametrize("has_checksum", [True, False])
def test_a_backup_is_not_made_of_a_damaged_store(stores, tmp_path, has_checksum):
    stores.ledger.register("node", "10.0.0.1:7")
    alert = stores.alert("tor", 1)
    assert stores.ledger.append_alert(alert)
    if has_checksum:
        flip_last_byte_of(stores, "store-0", re.escape(codec.encode_alert(alert)[:-8]))
    else:
        spoil_a_value_with_no_checksum(stores, "store-0")
    stores.eventually(lambda: backup.back_up(stores.config, tmp_path / "backup") or True)
    stores.supervisor.kill()
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    stores.supervisor.start(*stores.names)
    assert stores.eventually(stores.ledger.members) == {"node": "10.0.0.1:7"}
    assert stores.eventually(partial(stores.ledger.alerts_after, 0)) == [alert]


def test_no_backup_is_made_and_the_last_is_kept_if_no_store_is_sound(start_stores, tmp_path):
    stores, file = start_stores(how_many=1), tmp_path / "backup"
    alert = stores.alert("tor", 1)
    assert stores.ledger.append_alert(alert)
    backup.back_up(stores.config, file)
    flip_last_byte_of(stores, "store-0", re.escape(codec.encode_alert(alert)[:-8]))
    ran = stores.command("backup-ledger", file)
    assert ran.returncode == 1 and "damaged record" in ran.stderr
    assert codec.encode_alert(alert) in [entry.value for entry in database.entries(file)]


def test_a_backup_is_read_as_etcd_serves_it(start_stores, tmp_path):
    stores, file = start_stores(how_many=1), tmp_path / "backup"
    (member,) = stores.ledger.etcd.members
    for size in (0, 100, 5000, 100_000):  # which make a tree of several levels, and values of several pages
        puts = [put(b"%d/%d" % (size, number), random.randbytes(size)) for number in range(50)]
        member.call("KV/Txn", rpc.TxnRequest(success=puts), 30)
    backup.back_up(stores.config, file)
    served = member.call("KV/Range", rpc.RangeRequest(key=b"\0", range_end=b"\0"), 30).kvs
    assert {entry.key: entry for entry in database.entries(file)} == {entry.key: entry for entry in served}


def begin_a_join_and_kill_the_sound_leader(start_stores, tmp_path, monkeypatch):
    """The etcd of the store that returns does not start until the check of tokens is deleted."""
    gate, etcd = tmp_path / "gate", tmp_path / "etcd"
    etcd.write_text(f'#!/bin/sh\nwhile [ -e "{gate}" ]; do sleep 0.01; done\nexec "{find_program("etcd")}" "$@"\n')
    etcd.chmod(0o755)
    monkeypatch.setenv("HOPSIGHT_ETCD", str(etcd))
    stores = start_stores()
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    write_a_long_log(stores)
    sound, damaged, returning = stores.names
    stores.supervisor.kill(returning)
    flip_last_byte_of(stores, damaged, re.escape(codec.encode_alert(alert)[:-8]))
    log = stores.config_file.parent / f"logs/{returning}.log"
    starts = log.read_text().count("starting etcd")
    gate.touch()
    stores.supervisor.start(returning)
    stores.eventually(lambda: log.read_text().count("starting etcd") > starts)
    stores.supervisor.kill(sound)
    return stores, alert, gate


def assert_all_come_to_hold(stores, alert) -> None:
    stores.await_serving()
    call_comparison(stores)
    clients = list(map(stores.connect, stores.names))
    stores.eventually(lambda: all(client.alerts_after(0) == [alert] for client in clients))


def test_a_damaged_store_is_not_copied_if_the_sound_leader_dies_during_a_join(start_stores, tmp_path, monkeypatch):
    stores, alert, gate = begin_a_join_and_kill_the_sound_leader(start_stores, tmp_path, monkeypatch)
    sound, _, returning = stores.names
    gate.unlink()
    stores.eventually(lambda: stores.state(returning) in ("serving", "waiting"))
    stores.supervisor.start(sound)
    assert_all_come_to_hold(stores, alert)


@pytest.mark.parametrize("how", ["killed", "paused"])
def test_a_damaged_store_is_not_copied_if_the_joining_guard_fails_before_it_has_seen_the_leader_die(
    start_stores, tmp_path, monkeypatch, how
):
    stores, alert, gate = begin_a_join_and_kill_the_sound_leader(start_stores, tmp_path, monkeypatch)
    sound, damaged, returning = stores.names
    guard, log = stores.guard_process(returning), stores.config_file.parent / f"logs/{sound}.log"
    stores.eventually(guard.children)
    guard.suspend()
    gate.unlink()
    stores.eventually(partial(stores.connect(damaged).etcd.txn, (), [put(b"on the new copy")]))
    stores.eventually(lambda: b"on the new copy" in database_of(stores, returning).read_bytes())
    if how == "killed":
        stores.supervisor.restart(returning, sound)
    else:
        logged = len(log.read_text())
        stores.supervisor.start(sound)
        stores.eventually(lambda: re.search("could not join yet|serving", log.read_text()[logged:]))
        guard.resume()
    assert_all_come_to_hold(stores, alert)
