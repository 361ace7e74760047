"""Which files the archive drops, and which it takes back."""

import json
import time
from contextlib import ExitStack
from types import SimpleNamespace

import pytest

from hopsight.ledger import archiver
from hopsight.ledger import scan as archive_scan
from hopsight.ledger.archive import clock as archive_clock
from hopsight.ledger.archive import files as archive
from hopsight.ledger.archive import index as archive_index
from hopsight.ledger.archive.files import SECONDS_PER_DAY, Archive, Hole
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.store import backup
from hopsight.ledger.store.founding import allow_first_start

pytestmark = pytest.mark.cluster


@pytest.fixture
def clocks(monkeypatch) -> SimpleNamespace:
    """How far the api node's wall clock has jumped, and how much time has passed besides."""
    clocks = SimpleNamespace(jump_s=0.0, passed_s=0.0)
    shifted = SimpleNamespace(**vars(time))
    shifted.time = lambda: time.time() + clocks.jump_s + clocks.passed_s
    shifted.monotonic = lambda: time.monotonic() + clocks.passed_s
    for module in (archive, archive_clock, archive_index, archiver):
        monkeypatch.setattr(module, "time", shifted)
    return clocks


def files(stores) -> list:
    return sorted(stores.config.archive.path.rglob("*.parquet"))


@pytest.mark.parametrize("jumps_days", [(0, 8, 0), (-8, 0, 0), (0, -8, 400)])
def test_a_clock_that_jumps_deletes_nothing(start_stores, clocks, jumps_days):
    stores, sealed = start_stores(file_seconds=1e-6), []
    running = Archiver(stores.config, stores.ledger)
    for days in jumps_days:
        clocks.jump_s = days * SECONDS_PER_DAY
        for mover in (running, Archiver(stores.config, stores.ledger)):
            sealed += stores.seal_batches(2)
            mover._work()
    assert len(files(stores)) == 6
    assert stores.feed()[0] == sealed
    for file in files(stores):
        file.unlink()
    with pytest.raises(Hole):
        stores.feed()


def test_files_go_once_their_time_has_passed_however_many_archivers_count_it(start_stores, clocks):
    stores = start_stores(file_seconds=1e-6, retention_days=1000 / SECONDS_PER_DAY)
    movers = [Archiver(stores.config, stores.ledger) for _ in range(2)]
    stores.seal_batches(2)
    kept = {}
    for clocks.passed_s in range(0, 1101, 50):
        for mover in movers:
            mover._work()
        kept[clocks.passed_s] = len(files(stores))
    assert (kept[900], kept[1100]) == (1, 0)


def test_files_that_were_dropped_since_a_backup_are_no_holes_after_its_restore(start_stores, clocks, tmp_path):
    stores = start_stores(how_many=1, file_seconds=1e-6, retention_days=1000 / SECONDS_PER_DAY)
    mover = Archiver(stores.config, stores.ledger)
    stores.seal_batches(2)
    mover._work()
    backup.back_up(stores.config, tmp_path / "backup")
    for clocks.passed_s in range(0, 1101, 50):
        mover._work()
    assert not files(stores)
    stores.supervisor.kill()
    backup.restore(stores.config, "store-0", tmp_path / "backup")
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    assert stores.command("query", "SELECT count(*) FROM batches").returncode == 0
    restarted, sealed = Archiver(stores.config, stores.connect()), stores.seal_batches(2)
    for _ in range(2):
        restarted._work()
    assert not restarted.holes and len(files(stores)) == 1
    assert stores.feed(2)[0] == sealed


def holes_in_a_query(stores) -> list[tuple[int, int]]:
    with ExitStack() as stack:
        scan = archive_scan.Scan(stores.config, stack)
        scan.table.to_table()
    return [(hole.first, hole.last) for hole in scan.holes.values()]


def archive_files(stores, *sizes: int) -> None:
    for size in sizes:
        stores.seal_batches(size)
        assert Archiver(stores.config, stores.ledger).archive_next()


@pytest.mark.parametrize("ledger", ["up", "down"])
def test_what_a_former_ledger_had_dropped_is_no_hole_in_a_new_one_but_what_it_loses_is(start_stores, clocks, ledger):
    stores, clocks.jump_s = start_stores(how_many=1), -3600
    archive_files(stores, 10, 2, 2, 2)
    expired, _, middle, _ = sorted(files(stores), key=lambda file: int(file.stem.split("-")[1]))
    expired.unlink()
    stores.supervisor.kill()
    stores.replace_disk("store-0", None)
    allow_first_start(stores.config, stores.names)
    stores.supervisor.start(*stores.names)
    stores.await_serving()
    stores.ledger, clocks.jump_s = stores.connect(), 0
    archive_files(stores, 3)
    if ledger == "down":
        stores.supervisor.kill()
    assert holes_in_a_query(stores) == []
    middle.unlink()
    assert holes_in_a_query(stores) == [(13, 14)]


def test_a_file_that_expires_as_a_query_begins_is_no_hole_though_the_archives_clock_lags(
    start_stores, clocks, monkeypatch
):
    stores, clocks.jump_s = start_stores(how_many=1, retention_days=1000 / SECONDS_PER_DAY), -5000
    clock = archive_clock.ArchiveClock(stores.ledger.etcd, 0)
    began = clock.advance()
    clocks.jump_s = -1001  # the api nodes were down in between
    archive_files(stores, 2)
    segments = Archive.segments

    def segments_just_before_one_expires(own: Archive) -> list:
        monkeypatch.setattr(Archive, "segments", segments)
        present = segments(own)
        Archiver(stores.config, stores.ledger).expire(clock.advance(began + 1001))
        return present

    monkeypatch.setattr(Archive, "segments", segments_just_before_one_expires)
    assert holes_in_a_query(stores) == [] == files(stores)


def test_a_file_that_was_lost_halfway_through_its_trimming_can_be_put_back(stores, monkeypatch):
    sealed, trim, mover = stores.seal_batches(10), Archiver._trim, Archiver(stores.config, stores.ledger)
    with monkeypatch.context() as patch:
        patch.setattr(Archiver, "_trim", lambda self, at, entries, *rest: trim(self, at, entries[:4], *rest))
        mover.archive_next()
    (file,) = files(stores)
    content = file.read_bytes()
    file.unlink()
    assert mover.archive_next()
    with pytest.raises(Hole, match=file.name):
        stores.feed()
    file.write_bytes(content)
    assert stores.feed()[0] == sealed
    mover.check_next()
    mover.check_next()
    assert not mover.holes
    result = stores.command("query", "SELECT first_probe_id FROM batches ORDER BY 1", "--json")
    assert [int(json.loads(row)["first_probe_id"]) for row in result.stdout.splitlines()] == sealed
