import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing

import duckdb
import pytest
from pyarrow.fs import FileSelector

from hopsight.base.records import Intent, Outcome, batch_id
from hopsight.ledger import archiver
from hopsight.ledger.archive.files import SECONDS_PER_DAY, ArchiveUnavailable
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.history import BadCursor
from hopsight.ledger.outcomes import outcome_of
from hopsight.security import keys
from hopsight_lab.cluster.lockdown import Lockdown
from hopsight_lab.cluster.objects import BUCKET
from hopsight_lab.cluster.ports import Ports

pytestmark = pytest.mark.cluster


def test_a_reader_sees_every_seal_once_while_two_archivers_race(start_stores):
    stores = start_stores(file_seconds=0.03)
    archivers = [archiver.start(stores.config, stores.connect()) for _ in range(2)]
    seals = stores.open_batches(300, "prober-0") + stores.open_batches(300, "prober-1")
    random.Random(1).shuffle(seals)
    histories, seen, cursor = [stores.history(), stores.history()], [], 0
    with ThreadPoolExecutor(2) as pool:
        writes = [pool.submit(stores.ledger.seal, seal) for seal in seals]
        while not all(write.done() for write in writes):
            histories.reverse()
            batches, cursor = stores.feed(cursor, histories[0])
            seen += batches
    seen += stores.feed(cursor)[0]
    assert all(write.result() for write in writes)
    assert sorted(seen) == sorted(seal.intent.batch for seal in seals)
    stores.eventually(lambda: stores.ledger.room().unarchived_seals == 0)
    for each in archivers:
        each.stop()

    assert stores.feed() == (seen, len(seals))
    assert sorted(batch for part in range(3) for batch in stores.feed(partition=part, partitions=3)[0]) == sorted(seen)
    query = f"select batch from '{stores.config.archive.path}/outcomes/*/*.parquet' order by position"
    assert [batch for (batch,) in duckdb.sql(query).fetchall()] == seen
    for seal in seals[::40]:
        probe_id = seal.intent.batch + int(seal.exceptions[0])
        found = histories[0].find_seal(probe_id)
        assert (found.intent, found.paths) == (seal.intent, seal.paths)
        assert outcome_of(found, probe_id) == Outcome.network_timeout
        assert histories[0].find_seal(seal.intent.batch + seal.intent.count) is None


def test_an_unreachable_archive_stops_probing_but_not_seals_or_alerts(start_stores):
    stores = start_stores(backlog_seals=10)
    stores.config.archive.path.write_text("a file where the folder should be")
    *seals, last = stores.open_batches(11)
    assert all(stores.ledger.seal(seal) for seal in seals)
    mover, ledger = Archiver(stores.config, stores.ledger), stores.connect()
    with pytest.raises(ArchiveUnavailable):
        mover.archive_next()

    intent = Intent(batch_id(ledger.new_epoch("prober-1"), 0), 1, b"")
    assert not ledger.commit_intent(intent)
    assert "10 batches not yet archived" in ledger.room().refusal
    assert ledger.seal(last) and ledger.append_alert(stores.alert("tor", 1))
    assert stores.history().find_seal(intent.batch) is None
    before = stores.feed()

    stores.config.archive.path.unlink()
    assert Archiver(stores.config, stores.ledger).archive_next(), "another archiver finishes the file in hand"
    stores.eventually(lambda: ledger.commit_intent(intent))
    assert stores.feed() == before


def test_a_store_short_of_disk_stops_probing(start_stores):
    stores = start_stores(min_free_mb=2**40)
    assert "of disk is free on store-0" in stores.eventually(lambda: stores.ledger.room().refusal)
    assert stores.ledger.append_alert(stores.alert("tor", 1))


def test_old_files_are_dropped_and_a_cursor_into_them_says_so(stores):
    mover = Archiver(stores.config, stores.ledger)
    old = stores.seal_batches(300)
    assert mover.archive_next()
    assert stores.feed(270) == (old[270:], 300)
    between = time.time()
    new = stores.seal_batches(3)
    assert mover.archive_next()
    mover.expire(between + 7 * SECONDS_PER_DAY)
    assert len(list(stores.config.archive.path.rglob("*.parquet"))) == 1
    assert stores.feed() == stores.feed(300) == (new, 303)
    assert stores.history().find_seal(old[0]) is None
    for cursor in (299, 304):
        with pytest.raises(BadCursor):
            stores.feed(cursor)


def test_an_s3_archive_gives_back_what_it_took_and_an_outage_loses_nothing(start_stores, tmp_path, monkeypatch):
    with closing(Ports()) as ports, ExitStack() as stack:
        stores, lockdown = start_stores(), Lockdown(tmp_path, ports.take)
        keys.make_keys(stores.config, tmp_path / "keys")
        server = lockdown.objects
        stack.callback(server.stop)
        server.start(tmp_path / "s3.log")
        stores.config.archive.url = server.url
        for name, value in server.environment.items():
            monkeypatch.setenv(name, value)
        mover, sealed = Archiver(stores.config, stores.ledger), stores.seal_batches(20)
        mover.archive_next()

        server.stop()
        sealed += stores.seal_batches(20)
        with pytest.raises(ArchiveUnavailable):
            mover.archive_next()
        with pytest.raises(ArchiveUnavailable):
            stores.feed()

        server.start(tmp_path / "s3.log")
        mover.archive_next()
        assert stores.ledger.room().unarchived_seals == 0
        assert stores.feed()[0] == sealed
        assert stores.history().find_seal(sealed[3]).paths == b"paths"
        mover.expire(time.time() + 8 * SECONDS_PER_DAY)
        left = server.files().get_file_info(FileSelector(BUCKET, recursive=True))
        assert not [file for file in left if file.extension == "parquet"]
