"""The file system has damaged the place of a file of alerts or of a topology, and a restore has forgotten some uses."""

import errno
import os
from dataclasses import replace
from pathlib import Path

import pyarrow.fs
import pytest

from hopsight.base.records import LostWrites
from hopsight.ledger import keys, topologies
from hopsight.ledger.alerts.forgotten import unlisted_events
from hopsight.ledger.archive import clock
from hopsight.ledger.archive.alert_files import AlertHole
from hopsight.ledger.archive.files import SECONDS_PER_DAY, Archive, ArchiveUnavailable
from hopsight.ledger.archive.index import ArchiveIndex
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.etcd.calls import delete_under, put
from hopsight.ledger.rollback import note_loss
from tests.ledger.test_confirmed_topology import FABRICS
from tests.ledger.test_whole_backups import move_to_archive, whole_feed, write_old_alerts

pytestmark = pytest.mark.cluster


@pytest.fixture
def stores(start_stores):
    return start_stores(how_many=1)


@pytest.fixture
def spoil(stores, monkeypatch):
    def spoil_place(name: str, code: int = errno.EUCLEAN) -> None:
        def failing(real, place: int):
            def call(*arguments, **options):
                if str(arguments[place]).startswith(f"{root}/{name}"):
                    raise OSError(code, os.strerror(code), str(arguments[place]))
                return real(*arguments, **options)

            return call

        root, local = str(stores.config.archive.path), pyarrow.fs.LocalFileSystem
        calls = {name: failing(getattr(local, name), 1) for name in ("open_input_file", "delete_file")}
        monkeypatch.setattr(Archive, "_store", (type("Damaged", (local,), calls)(), root))
        monkeypatch.setattr(os, "scandir", failing(os.scandir, 0))
        monkeypatch.setattr(Path, "replace", failing(Path.replace, 1))

    return spoil_place


def test_old_alerts_are_still_moved_and_a_query_is_told_of_the_folder(stores, spoil):
    events, damaged = write_old_alerts(stores, range(1, 1502)), []
    spoil("alerts")
    assert move_to_archive(stores) == 500
    stores.ledger.etcd.write(delete_under(keys.ALERTS_PACK))
    assert whole_feed(stores.history()) == events
    note_loss(stores.ledger.etcd, LostWrites(text="restored"))
    assert ([*unlisted_events(stores.config, damaged)], damaged) == ([], ["alerts/*"])


def test_the_only_copy_of_some_is_a_hole_and_no_outage(stores, spoil):
    write_old_alerts(stores, range(1, 1502))
    move_to_archive(stores)
    stores.ledger.etcd.write(delete_under(keys.ALERTS_PACK))  # as release 0.2.0 left it
    spoil("alerts/1-")
    with pytest.raises(AlertHole):
        whole_feed(stores.history())


def store_topologies(stores) -> tuple[ArchiveIndex, int]:
    """Gives also the fingerprint of one that is stored as its difference from the first."""
    etcd, first = stores.ledger.etcd, FABRICS[0]
    step, index = replace(first, nic_host=["a", *first.nic_host[1:]]), ArchiveIndex(stores.config, etcd)
    assert index.found("api-0")
    for fabric in (first, step, *FABRICS[1:]):
        topologies.store_step(etcd, fabric, first.fingerprint * (fabric is step))
    return index, step.fingerprint


def test_a_topology_that_cannot_be_filed_keeps_no_other_in_the_ledger(stores, spoil):
    index, step = store_topologies(stores)
    spoil(f"topologies/{FABRICS[0].fingerprint}", errno.EACCES)
    with pytest.raises(ArchiveUnavailable):
        topologies.TopologyArchiver(stores.ledger.etcd, index).step()
    old = [FABRICS[0].fingerprint, step, FABRICS[1].fingerprint]
    assert [*map(stores.ledger.has_topology, old)] == [True, False, False]
    topologies._last_whole.clear()
    assert all(topologies.from_archive(index.archive, fingerprint) for fingerprint in old[1:])


def test_one_that_a_backup_has_as_retired_stays_as_long_as_the_outcomes_that_came_after_the_backup(stores, monkeypatch):
    def is_filed_after(days: float) -> bool:
        etcd.write(put(keys.ARCHIVE_CLOCK, keys.checked_digits(int(1000 * (now := began + days * SECONDS_PER_DAY)))))
        stores.seal_batches(3)
        (archiver := Archiver(stores.config, stores.ledger)).archive_next()
        archiver.expire(now)
        return bool(topologies.from_archive(index.archive, FABRICS[1].fingerprint))

    monkeypatch.setattr(topologies, "LATE_SEALS", 0)
    (index, _), etcd = store_topologies(stores), stores.ledger.etcd
    topologies.TopologyArchiver(etcd, index).step()
    began = clock.ArchiveClock(etcd, 60).advance()
    assert is_filed_after(0) and is_filed_after(6)
    note_loss(etcd, LostWrites(text="restored"))
    assert [is_filed_after(days) for days in (6.1, 8, 14)] == [True, True, False]
