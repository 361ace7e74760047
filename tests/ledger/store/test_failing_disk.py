"""A disk that answers with errors, or not at all."""

import errno
import os
import subprocess
import sys
from functools import partial

import pytest

from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Member
from hopsight.ledger.etcd.channels import CallTimedOut
from hopsight.ledger.store import advice, backup, database
from hopsight.ledger.store.advice import ask_about_disks, ask_for_advice
from hopsight.ledger.store.disks import Copy
from hopsight.ledger.store.wal import read_log

pytestmark = pytest.mark.cluster

# While the file `fault` exists, the log files that the store had at its start can be neither looked at nor deleted.
GUARD_WITH_A_BAD_INODE = """
import errno, os, pathlib, sys
from hopsight.base.config import load_config
from hopsight.ledger.store import guard
config, name, fault = load_config(pathlib.Path(sys.argv[1])), sys.argv[2], sys.argv[3]
bad, stat = {log.stat().st_ino for log in (config.state_dir / name).glob("etcd/member/wal/*.wal")}, os.stat

def failing(call):
    def called(path, *arguments, **options):
        is_bad = str(path).endswith(".wal") and stat(path, dir_fd=options.get("dir_fd")).st_ino in bad
        if is_bad and os.access(fault, os.F_OK):
            raise OSError(errno.EUCLEAN, os.strerror(errno.EUCLEAN))
        return call(path, *arguments, **options)
    return called

os.stat, os.unlink = failing(os.stat), failing(os.unlink)
guard.run(config, name)
"""
READER_OF_A_FAILING_FILE = """
import contextlib, os, pathlib, sys
from hopsight.ledger.store import database
from hopsight.ledger.store import wal
folder, read = pathlib.Path(sys.argv[1]), wal._LogFile._read
if sys.argv[2] == "log":
    wal._LogFile._read = lambda file, path, data: os.truncate(path, 0) or read(file, path, data)
    assert wal.read_log(folder).end
else:
    next(entries := database.entries(folder / "member/snap/db"))
    os.truncate(folder / "member/snap/db", 0)
    with contextlib.suppress(database.Unreadable):
        list(entries)
        sys.exit("it was read all the same")
"""


@pytest.fixture
def start_with_a_bad_inode(stores, tmp_path):
    guards = []

    def start(name: str) -> None:
        (tmp_path / "fault").touch()
        command = [sys.executable, "-c", GUARD_WITH_A_BAD_INODE, str(stores.config_file), name, f"{tmp_path}/fault"]
        guards.append(ProcessGroup(command, tmp_path / f"{name}.log"))

    yield start
    for guard in guards:
        guard.kill()


@pytest.mark.parametrize("others", ["run", "had stopped"])
def test_a_store_whose_log_can_be_neither_read_nor_deleted_rejoins(stores, start_with_a_bad_inode, others):
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill(*(["store-2"] if others == "run" else stores.names))
    start_with_a_bad_inode("store-2")
    if others == "had stopped":
        stores.supervisor.start("store-0", "store-1")
    stores.await_serving()
    assert stores.eventually(partial(stores.connect("store-2").alerts_after, 0)) == [alert]


def test_two_such_stores_wait_and_go_on_if_the_errors_pass(stores, start_with_a_bad_inode, tmp_path):
    stores.eventually(partial(stores.ledger.append_alert, alert := stores.alert("tor", 1)))
    stores.supervisor.kill()
    stores.supervisor.start("store-0")
    start_with_a_bad_inode("store-1")
    start_with_a_bad_inode("store-2")
    stores.eventually(lambda: (advice.ask_for_advice(stores.config) or "").count("cannot be read") == 2)
    (tmp_path / "fault").unlink()
    stores.await_serving()
    assert stores.eventually(partial(stores.ledger.alerts_after, 0)) == [alert]


def test_a_bad_sector_is_met_by_a_read_and_not_in_a_mapping(start_stores, monkeypatch):
    """In a mapping, a bad sector would be a signal that ends the guard."""

    def fail(*_: object) -> None:
        raise OSError(errno.EIO, os.strerror(errno.EIO))

    stores = start_stores(how_many=1)
    stores.supervisor.kill()
    copy = Copy(stores.config.state_dir / "store-0/etcd")
    monkeypatch.setattr(os, "pread", fail)
    assert "cannot be read" in (read_log(copy.path).damage or "")
    with pytest.raises(database.Unreadable):
        list(database.entries(copy.database))


@pytest.mark.parametrize("part", ["log", "database"])
def test_a_file_that_fails_after_it_was_first_read_sends_no_signal(start_stores, part):
    """A file's pages may be dropped and read again at any moment. One that was cut off fails in the same way."""
    stores = start_stores(how_many=1)
    stores.seal_batches(200)
    stores.supervisor.restart(*stores.names)
    stores.await_serving()
    stores.supervisor.kill()
    command = [sys.executable, "-c", READER_OF_A_FAILING_FILE, stores.config.state_dir / "store-0/etcd", part]
    assert subprocess.run(command).returncode == 0


def test_a_store_whose_disk_hangs_reads_as_down_until_it_answers(stores, tmp_path):
    """A pipe that nobody reads holds a write as such a disk does."""
    os.mkfifo(pipe := tmp_path / "pipe")
    pulse = pipe.rename(stores.config.state_dir / "store-2/pulse")
    stores.eventually(lambda: stores.state("store-2") is None and "unanswered" in log_of(stores, "store-2"))
    reader = os.open(pulse, os.O_RDONLY | os.O_NONBLOCK)
    try:
        stores.await_serving()
    finally:
        os.close(reader)


def test_a_store_whose_disk_hangs_is_named_and_nobody_is_told_to_start_it(stores, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")
    pipe.rename(stores.config.state_dir / "store-2/pulse")
    named = "store-2 is running, but its disk hangs"
    stores.eventually(lambda: any(named in trouble for trouble in ask_about_disks(stores.config)))
    stores.supervisor.kill("store-0", "store-1")
    stores.supervisor.start("store-0", "store-1")
    stores.eventually(lambda: "get its disk to answer" in (ask_for_advice(stores.config) or ""))


@pytest.mark.parametrize("hung", ["store-0", "store-1", "store-2"])
def test_a_backup_is_made_while_the_disk_of_any_one_store_hangs(stores, tmp_path, monkeypatch, hung):
    """That store's etcd still gives its status, which needs no disk, and nothing else."""
    stores.eventually(partial(stores.ledger.append_alert, stores.alert("tor", 1)))
    address, call = stores.config.stores[hung].client.reach, Member.call

    def call_unless_hung(member: Member, method: str, request, timeout_s: float):
        if member.address == address and method != "Maintenance/Status":
            raise CallTimedOut("no answer")
        return call(member, method, request, timeout_s)

    monkeypatch.setattr(Member, "call", call_unless_hung)
    backup.back_up(stores.config, file := tmp_path / "backup.db")
    assert any(entry.key.startswith(keys.ALERT) for entry in database.entries(file))


def log_of(stores, name: str) -> str:
    return (stores.config_file.parent / f"logs/{name}.log").read_text()
