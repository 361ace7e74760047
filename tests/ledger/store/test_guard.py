import shutil
import subprocess
import sys
import time

import psutil
import pytest

from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.store.founding import allow_first_start
from hopsight.ledger.store.node import Node
from hopsight.ledger.store.wal import read_log
from hopsight_lab.cluster.callers import family_of

pytestmark = pytest.mark.cluster


class DataLost(AssertionError):
    pass


def has_ended(process: psutil.Process) -> bool:
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


@pytest.mark.parametrize("guard", ["on", pytest.param("off", marks=pytest.mark.xfail(raises=DataLost, strict=True))])
def test_an_old_disk_and_a_lagging_store_cannot_outvote_a_dead_leader(stores, guard):
    start = stores.supervisor.start if guard == "on" else stores.start_without_guard
    leader = stores.leader()
    forgetful, lagging = (name for name in stores.names if name != leader)
    old_disk = stores.copy_disk(forgetful)
    stores.supervisor.kill(lagging)
    confirmed = stores.seal_batches(200)
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    acknowledgement = stores.history().acknowledge("tor", "ada")

    stores.supervisor.kill(forgetful, leader)
    stores.replace_disk(forgetful, old_disk)
    start(forgetful)
    start(lagging)
    if guard == "on":
        stores.eventually(lambda: stores.state(forgetful) == stores.state(lagging) == "waiting")
        with pytest.raises(LedgerUnavailable):
            stores.ledger.members()
    else:
        stores.eventually(lambda: stores.ledger.new_epoch("prober-1"))
    start(leader)

    batches, _ = stores.eventually(stores.feed)
    if batches != confirmed or acknowledgement not in stores.history().alerts().events:
        raise DataLost(f"{len(batches)} of {len(confirmed)} batches are left")


def test_a_store_left_running_alone_takes_part_in_the_recovery(stores):
    leader = stores.leader()
    forgetful = next(name for name in stores.names if name != leader)
    confirmed = stores.seal_batches(20)
    stores.supervisor.kill(forgetful, leader)
    stores.replace_disk(forgetful, None)
    stores.supervisor.start(forgetful, leader)
    stores.await_serving()
    assert stores.eventually(stores.feed)[0] == confirmed


@pytest.mark.parametrize("disk", ["kept", "empty", "old"])
def test_a_leader_returns_with_a_new_copy_that_holds_everything(stores, disk):
    leader = stores.leader()
    old_disk = stores.copy_disk(leader)
    confirmed = stores.seal_batches(20)
    stores.supervisor.kill(leader)
    confirmed += stores.seal_batches(20)
    if disk != "kept":
        stores.replace_disk(leader, old_disk if disk == "old" else None)
    other = next(name for name in stores.names if name != leader)
    term = stores.status(other).raftTerm
    stores.supervisor.start(leader)
    stores.await_serving()
    assert stores.status(other).raftTerm > term, "what it has forgotten is of terms that are over"
    stores.supervisor.kill(other)
    assert stores.eventually(stores.feed)[0] == confirmed


def test_a_guard_restarts_its_etcd_and_is_not_outlived_by_it(stores):
    guard = psutil.Process(next(iter(stores.supervisor.process_groups())))
    (crashed,) = guard.children()
    crashed.kill()
    (etcd,) = stores.eventually(lambda: [child for child in guard.children() if child != crashed])
    stores.await_serving()
    guard.kill()
    stores.eventually(lambda: has_ended(etcd))


def test_everything_killed_in_the_first_instant_of_a_first_start_starts_again(stores):
    """etcd makes its database before its log."""
    stores.supervisor.kill()
    shutil.rmtree(stores.config.state_dir)
    allow_first_start(stores.config, stores.names[:1])
    stores.supervisor.start(*stores.names)
    stores.eventually(lambda: list(stores.config.state_dir.glob("*/etcd/member/snap/db")))
    stores.supervisor.kill()
    for log in stores.config.state_dir.glob("*/etcd/member/wal"):
        shutil.rmtree(log)  # as a kill a few milliseconds sooner would have left it
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert stores.seal_batches(1)


def test_a_slow_copy_is_not_restarted_for_a_store_that_waits_its_turn(stores):
    confirmed, lost = stores.seal_batches(5), stores.names[1:]
    time.sleep(0.5)  # for them to reach the disk that is left
    stores.supervisor.kill(*lost)
    for name in lost:
        stores.replace_disk(name, None)
        assert stores.command("give-up-store", name).returncode == 0
    stores.supervisor.start(*lost)

    def has_begun(name: str) -> bool:
        """The store's guard writes the log's head, and its etcd the database."""
        return all((stores.config.state_dir / name / "etcd/member" / part).exists() for part in ("wal", "snap/db"))

    while not (copying := list(filter(has_begun, lost))):
        time.sleep(0.001)
    group = next(group for group, name in stores.supervisor.process_groups().items() if name == copying[0])
    _, etcd = map(psutil.Process, family_of(group))  # to look at every process would take longer than the copy
    etcd.suspend()
    time.sleep(5)
    assert not has_ended(etcd)
    etcd.resume()
    stores.await_serving()
    assert stores.feed()[0] == confirmed


def test_a_hung_etcd_is_stopped_for_a_store_that_waits(stores):
    confirmed = stores.seal_batches(5)
    group = next(group for group, name in stores.supervisor.process_groups().items() if name == "store-0")
    psutil.Process(group).children()[0].suspend()
    stores.supervisor.restart("store-1")
    assert stores.eventually(stores.feed)[0] == confirmed


@pytest.mark.parametrize("how_many", [1, 5])
def test_other_numbers_of_stores_recover_and_are_restored(start_stores, tmp_path, how_many):
    stores = start_stores(how_many=how_many)
    confirmed = stores.seal_batches(5)
    assert stores.command("backup-ledger", tmp_path / "backup").returncode == 0
    for names in (stores.names[:2], stores.names):
        stores.supervisor.restart(*names)
        stores.await_serving()
        assert stores.feed()[0] == confirmed
    stores.supervisor.kill()
    assert stores.restore(stores.names[-1], tmp_path / "backup").returncode == 0
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert stores.feed()[0] == confirmed


@pytest.mark.parametrize("failure", ["pause", "cut"])
def test_a_silent_leader_delays_a_write_but_does_not_fail_it(start_stores, failure):
    stores = start_stores(cuttable=True)
    (seal,) = stores.open_batches(1)
    leader = stores.leader()
    (stores.supervisor.pause if failure == "pause" else stores.relay.cut)(leader)
    assert stores.ledger.seal(seal)
    stores.supervisor.resume(leader)
    stores.relay.heal(leader)
    assert stores.feed() == ([seal.intent.batch], 1)


def test_everything_killed_at_once_comes_back_also_during_a_recovery(stores):
    confirmed = []
    for into_recovery_s in (0, 0, 0.2, 0.5):
        confirmed += stores.seal_batches(10)
        time.sleep(into_recovery_s)
        stores.supervisor.kill()
        stores.supervisor.start(*stores.names)
        assert stores.eventually(stores.feed)[0] == confirmed
    stores.await_serving()


def test_everything_killed_with_a_join_as_the_last_write_comes_back(stores):
    confirmed = stores.seal_batches(5)
    stores.supervisor.restart("store-2")
    stores.await_serving()
    time.sleep(0.3)  # for the join to reach every log
    stores.supervisor.restart()
    assert stores.eventually(stores.feed)[0] == confirmed


@pytest.mark.parametrize("how_many", [1, 2])
def test_lost_stores_are_waited_for_until_the_operator_gives_them_up(stores, how_many):
    confirmed = stores.seal_batches(5)
    lost, left = stores.names[:how_many], stores.names[how_many:]
    time.sleep(0.5)  # for them to reach the disk that is left
    stores.supervisor.kill()
    stores.supervisor.start(*left)
    stores.eventually(lambda: all(stores.state(name) == "waiting" for name in left))
    for name in lost:
        stores.replace_disk(name, None)
        command = ["-m", "hopsight", "give-up-store", name, "--config", str(stores.config_file)]
        subprocess.run([sys.executable, *command], check=True)
    if how_many == 2:
        stores.await_complaint("a write needs a majority of the disks", left[0])
        with pytest.raises(LedgerUnavailable):
            stores.ledger.new_epoch("prober-0")
        stores.supervisor.start(lost[0])
    assert stores.eventually(stores.feed)[0] == confirmed
    stores.supervisor.start(*lost)
    stores.await_serving()


def test_the_logs_end_is_read_from_disk_as_etcd_reports_it(stores):
    stores.seal_batches(100)
    leader = stores.leader()
    status = stores.status(leader)
    stores.supervisor.kill()
    assert read_log(Node(stores.config, leader).data_dir).end == (status.raftTerm, status.raftIndex)
