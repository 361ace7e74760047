"""A backup holds every alert and acknowledgement, and `query` counts those that a restore took out of the feed."""

import json
import shutil
from contextlib import ExitStack

import pytest

from hopsight.api.sql_worker import answer
from hopsight.base.records import AlertEvent
from hopsight.ledger import archiver, keys
from hopsight.ledger.alerts.mover import AlertMover
from hopsight.ledger.archive.alert_files import AlertFiles
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.etcd.calls import delete_under, get
from tests.ledger.test_going_back import back_up, restore

pytestmark = pytest.mark.cluster

STATES = "resolved", "firing", "acknowledged"


def write_old_alerts(stores, seqs: range, since: float = 0) -> list[AlertEvent]:
    events = [AlertEvent(switch="tor", seq=seq, state=STATES[seq % 3], kind="loss", at=since + seq) for seq in seqs]
    assert all(map(stores.ledger.append_alert, events))
    return events


def move_to_archive(stores) -> int:
    history, index = stores.history(), ArchiveIndex(stores.config, stores.ledger.etcd)
    assert index.found("api-0")
    history.alert_reader.summarize(history.alert_state())
    for _ in range(3):
        AlertMover(stores.ledger.etcd, AlertFiles(index)).step()
    return keys.number_held(*stores.ledger.etcd.read(get(keys.ALERTS_MOVED)))


def whole_feed(history) -> list[AlertEvent]:
    events: list[AlertEvent] = []
    while page := history.stored_alerts(len(events))[0]:
        events += page
    return events


def test_a_restore_brings_back_archived_alerts_though_the_archive_is_gone(start_stores):
    stores = start_stores(how_many=1)
    events = write_old_alerts(stores, range(1, 2101))
    assert move_to_archive(stores) == 1000
    shutil.rmtree(stores.config.archive.path)
    back_up(stores)
    restore(stores)
    assert whole_feed(stores.history()) == events


def test_a_damaged_file_of_alerts_is_written_again_or_else_told_of(start_stores):
    stores = start_stores(how_many=1, file_seconds=1)
    write_old_alerts(stores, range(1, 1502))
    assert move_to_archive(stores) == 500
    (file,) = stores.config.archive.path.glob("alerts/*")
    whole = file.read_bytes()
    with ExitStack() as stack:
        file.write_bytes(whole[:-20])
        stack.callback(archiver.start(stores.config, stores.connect()).stop)
        stores.eventually(lambda: file.read_bytes() == whole)
        stores.ledger.etcd.write(delete_under(keys.ALERTS_PACK))  # as release 0.2.0 left it
        file.write_bytes(whole[:-20])
        stack.callback((upgraded := archiver.start(stores.config, stores.connect())).stop)
        assert "alert events at positions 1 to 500 are lost" in stores.eventually(lambda: upgraded.loss)
        file.write_bytes(whole)
        stores.eventually(lambda: not upgraded.loss)


def test_a_query_counts_alerts_that_were_archived_after_the_backup_once(start_stores):
    stores = start_stores(how_many=1)
    write_old_alerts(stores, range(1, 5))  # the second alert is open in the backup
    back_up(stores)
    write_old_alerts(stores, range(5, 1601))
    assert move_to_archive(stores) == 500
    restore(stores)
    write_old_alerts(stores, range(5, 8), since=5000)

    def rows(sql: str) -> list[tuple]:
        found = json.loads(answer(stores.config, sql))
        assert not (found["warning"] or found["incomplete"])
        return [tuple(row.values()) for row in found["rows"]]

    times = [(at,) for at in (*range(1, 501), 5005, 5006, 5007)]
    assert rows("SELECT epoch(time)::INT FROM alert_events ORDER BY 1") == times
    alerts = rows("SELECT seq, state, epoch(resolved_at)::INT FROM alerts ORDER BY fired_at")
    assert alerts[:3] == [(1, "resolved", 3), (4, "resolved", 5006), (7, "resolved", 9)]
    assert alerts[-2:] == [(499, "acknowledged", None), (7, "firing", None)] and len(alerts) == 168
