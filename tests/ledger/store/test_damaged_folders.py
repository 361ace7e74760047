"""A file system that has lost an inode: its name is still listed, but nothing can be done with it, or under it."""

import sys
from functools import partial

import pytest

from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger.store import advice, rules
from hopsight.ledger.store.disks import Disks
from hopsight.ledger.store.rules import Report

pytestmark = pytest.mark.cluster

# For as long as the file `fault` exists. The inode is held open, so that no new file gets its number.
GUARD = """
import errno, io, os, pathlib, sys
from hopsight.base.config import load_config
from hopsight.ledger.store import guard
config, name, fault, target = load_config(pathlib.Path(sys.argv[1])), *sys.argv[2:]
bad, stat = os.fstat(os.open(next(config.state_dir.glob(name + target)), os.O_RDONLY)), os.stat

def is_bad(path, folder):
    try:
        return os.path.samestat(stat(path, dir_fd=folder), bad)
    except OSError:
        return False

def failing(call, paths=1):
    def called(*arguments, **options):
        for path in (pathlib.Path(path) for path in arguments[:paths] if isinstance(path, str | pathlib.Path)):
            if os.access(fault, os.F_OK) and any(is_bad(at, options.get("dir_fd")) for at in (path, *path.parents)):
                raise OSError(errno.EUCLEAN, os.strerror(errno.EUCLEAN), str(path))
        return call(*arguments, **options)
    return called

for call in "stat lstat statvfs open listdir scandir mkdir rmdir unlink utime".split():
    setattr(os, call, failing(getattr(os, call)))
os.rename, io.open = failing(os.rename, paths=2), failing(io.open)
guard.run(config, name)
"""
PARTS = ["/etcd", "/etcd/member", "/etcd/member/wal", "/etcd/member/snap", "/aside", "/restored", "/gone.*"]


@pytest.fixture
def start_damaged(stores, tmp_path):
    guards = []

    def start(name: str, target: str) -> None:
        (fault := tmp_path / "fault").touch()
        if target in ("/aside", "/restored"):
            (stores.config.state_dir / f"{name}{target}").mkdir(exist_ok=True)
        if target == "/gone.*":
            (stores.config.state_dir / name / "gone.store-1").touch()
        command = [sys.executable, "-c", GUARD, str(stores.config_file), name, str(fault), target]
        guards.append(ProcessGroup(command, tmp_path / f"{name}.log"))

    yield start
    for guard in guards:
        guard.kill()


@pytest.mark.parametrize("target", PARTS)
@pytest.mark.parametrize("others", ["run", "had stopped"])
def test_a_store_with_a_lost_inode_needs_no_person(stores, start_damaged, others, target):
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill(*(["store-2"] if others == "run" else stores.names))
    start_damaged("store-2", target)
    if others == "had stopped":
        stores.supervisor.start("store-0", "store-1")
    stores.await_serving()
    assert stores.eventually(partial(stores.connect("store-2").alerts_after, 0)) == [alert]


def test_the_others_start_without_a_store_whose_whole_folder_is_lost(stores, start_damaged, tmp_path):
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill()
    start_damaged("store-2", "")
    stores.supervisor.start("store-0", "store-1")
    assert stores.eventually(partial(stores.ledger.alerts_after, 0)) == [alert]
    (tmp_path / "fault").unlink()
    stores.await_serving()


@pytest.mark.parametrize("target", ["", "/etcd"])
def test_two_such_stores_wait_and_go_on_if_the_errors_pass(stores, start_damaged, tmp_path, target):
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill()
    stores.supervisor.start("store-0")
    start_damaged("store-1", target)
    start_damaged("store-2", target)
    stores.eventually(lambda: (advice.ask_for_advice(stores.config) or "").count("needs cleaning") == 2)
    (tmp_path / "fault").unlink()
    stores.await_serving()
    assert stores.eventually(partial(stores.ledger.alerts_after, 0)) == [alert]


def test_an_abandoned_folder_that_can_be_read_again_is_not_served(stores, start_damaged, tmp_path):
    stores.supervisor.kill("store-2")
    start_damaged("store-2", "/etcd")
    stores.await_serving()
    (tmp_path / "fault").unlink()
    assert Disks(stores.config.state_dir / "store-2").newest().path.name == "etcd-2"


def test_the_second_copy_goes_to_a_disk_that_takes_writes():
    reports = {
        "dead": Report(state="waiting", stop="a", damage="its disk cannot be used", refuses_writes=True),
        "empty": Report(state="waiting", stop="b"),
        "sound": Report(state="waiting", stop="c", generation=1, log_end=(2, 9), gone=["dead", "empty"]),
    }
    assert rules.next_round(reports).starters == ["sound", "empty"]
