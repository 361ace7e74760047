"""Which files the archive drops, and which it takes back."""

import json
import time
from types import SimpleNamespace

import pytest

from hopsight.ledger import archive, archive_clock, archive_index, archiver
from hopsight.ledger.archive import SECONDS_PER_DAY, Hole
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.store import backup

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
