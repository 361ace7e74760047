"""Records leave the ledger after their retention in running time, whatever any machine's clock says."""

import time

import numpy as np
import pytest

from hopsight.api.retention import Retention
from hopsight.base.records import Coverage, Tally
from hopsight.base.repairs import Label, LabelImport, Verification
from hopsight.ledger import ages, keys
from hopsight.ledger.archive.clock import ArchiveClock
from hopsight.ledger.archive.files import SECONDS_PER_DAY
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.etcd.calls import get_under
from hopsight.ledger.repairs import verifications
from hopsight.ledger.repairs.labels import LabelStore
from hopsight.ledger.repairs.stretch import SWITCH, Stretch
from hopsight.ledger.repairs.timeline import TimelineStore
from hopsight.repair.verify_plan import id_at
from hopsight.status.tracker import Tracker
from tests.ledger.conftest import wrong_clock
from tests.ledger.test_going_back import back_up, restore

YEAR_S = 365 * SECONDS_PER_DAY
ONE_OF_EACH = {keys.TIMELINE: 3, keys.TIMELINE_SWITCHES: 1, keys.VERIFIED: 1, keys.CURVE: 1, keys.LABEL: 1}


class Node:
    """The parts of an api node that write such records, and drop them."""

    def __init__(self, stores, fabric) -> None:
        self.stores, self.etcd, self.labels = stores, stores.ledger.etcd, LabelStore(stores.ledger.etcd)
        self.tracker = Tracker(stores.config, fabric, stores.ledger, stores.history())
        self.sweep = Retention(stores.config, self.etcd, self.tracker, self.labels).sweep
        self.clock, self.generation = ArchiveClock(self.etcd, 1), stores.ledger.rollbacks.check().current.id
        self.clock.advance()

    def write_one_of_each(self, now: float) -> None:
        start = int(now // 60) * 60
        minute = Stretch(start, 60, 1, np.zeros(1, SWITCH), [[start, start + 60]])
        TimelineStore(self.etcd).add(minute, np.array([7], "<u8"))
        asked = Verification(id=id_at(now), part="x", seconds=1, under=0.001, legs=(), by="me", at=now)
        assert verifications.begin(self.etcd, asked, verifications.under_way(self.etcd)[1])
        verifications.conclude(self.etcd, asked.id, b"result")
        self.draw_curve("ended", now)
        assert self.labels.write(Label(name="team=a", hosts=(), by="me", at=now), 0)
        self.labels.read()

    def draw_curve(self, switch: str, now: float) -> None:
        for second in (0, 6):
            view = Coverage([], [], rechecks={switch: Tally(second, 100 * second)})
            self.tracker.curves.add(view, {switch: 1}, now + second)
        self.tracker.curves.save(self.etcd, self.generation)

    def run_for(self, days: float) -> None:
        self.sweep()
        self.clock.advance(self.clock.advance() + days * SECONDS_PER_DAY)
        self.sweep()

    def names(self, prefix: bytes) -> list[str]:
        return [keys.name_in(prefix, entry.key) for entry in self.etcd.read(get_under(prefix))[0]]

    def kept(self) -> dict[bytes, int]:
        return {prefix: len(names) for prefix in ONE_OF_EACH if (names := self.names(prefix))}


@pytest.fixture
def node(start_stores, site) -> Node:
    return Node(start_stores(how_many=1, retention_days=7), site.fabric)


def test_a_node_whose_clock_is_ahead_drops_nothing(node, monkeypatch):
    node.write_one_of_each(now := time.time())
    node.sweep()
    monkeypatch.setattr(time, "time", lambda: now + YEAR_S)
    node.run_for(days=0.1)
    assert node.kept() == ONE_OF_EACH


@pytest.mark.parametrize("skew_s", [-YEAR_S, 0, YEAR_S])
def test_each_record_stays_for_its_time_whatever_its_writers_clock_said(node, skew_s):
    node.run_for(days=30)
    node.write_one_of_each(time.time() + skew_s)
    node.run_for(days=0.1)
    assert node.kept() == ONE_OF_EACH
    node.run_for(days=0.8)
    assert node.kept() == ONE_OF_EACH | {keys.TIMELINE: 2}
    node.run_for(days=6)
    assert node.kept() == {keys.TIMELINE: 1, keys.TIMELINE_SWITCHES: 1, keys.VERIFIED: 1, keys.CURVE: 1}
    node.run_for(days=0.2)
    assert node.kept() == {}


def test_a_removed_labels_hosts_are_kept_for_as_long_as_the_timeline(node):
    for hosts in (("a", "b"), ()):
        assert node.labels.write(Label(name="job=1", hosts=hosts, by="me", at=1), node.stores.ledger.revision())
    node.run_for(days=6.8)
    assert [change.lost for change in node.labels.histories(["job=1"])["job=1"].changes] == [("a", "b")]
    node.run_for(days=0.3)
    assert node.names(keys.LABEL_CHANGE) == []


def test_a_removed_labels_hosts_are_kept_while_the_timelines_last_hour_is(node):
    for hosts in (("a", "b"), ()):
        assert node.labels.write(Label(name="job=1", hosts=hosts, by="me", at=1), node.stores.ledger.revision())
    node.write_one_of_each(time.time())
    node.run_for(days=7.04)
    assert node.names(keys.TIMELINE) and node.names(keys.LABEL_CHANGE)


def test_an_import_that_was_given_up_leaves_nothing_and_can_no_longer_be_committed(node):
    node.labels.stage(Label(name="team=a", hosts=("a",), by="me", at=1), "given-up")
    node.run_for(days=0.1)
    node.labels.stage(Label(name="team=b", hosts=("b",), by="me", at=1), "given-up")
    record = LabelImport(id="given-up", keys={"team"}, by="me", at=1)
    assert not node.labels.commit_import(record, 2, node.stores.ledger.revision())
    node.run_for(days=0.1)
    assert not (node.names(keys.LABEL_STAGED) or node.labels.read())


def test_a_curve_goes_after_its_retention_unless_its_alert_is_open(node):
    assert node.stores.ledger.append_alert(node.stores.alert("open", 1))
    node.draw_curve("ended", time.time())
    node.draw_curve("open", time.time())
    node.run_for(days=4)
    node.draw_curve("recent", time.time())
    node.run_for(days=4)
    node.tracker.curves.save(node.etcd, node.generation)
    assert node.names(keys.CURVE) == ["open", "recent"]
    assert [name for name in ("ended", "open", "recent") if node.tracker.curves.points(name, 1)] == ["open", "recent"]


def test_a_file_that_a_restore_left_unlisted_stays_though_its_writers_clock_was_behind(node):
    stores, now = node.stores, time.time()
    back_up(stores)
    stores.seal_batches(3)
    with wrong_clock(-YEAR_S):
        assert Archiver(stores.config, stores.ledger).archive_next()
    restore(stores)
    for days, files in ((0, 1), (6.9, 1), (7.1, 0)):
        Archiver(stores.config, stores.ledger).expire(now + days * SECONDS_PER_DAY)
        assert len([*stores.config.archive.path.rglob("*.parquet")]) == files


def test_marks_do_not_pile_up(node):
    for _ in range(30):
        node.run_for(days=1)
    assert len(node.names(keys.AGE_MARK)) <= 11
    assert ages.revision_aged(node.etcd, 7.5 * SECONDS_PER_DAY)


def test_the_note_that_a_maintenance_was_changed_stays_for_a_week(node):
    node.stores.ledger.end_maintenance("a")
    node.run_for(days=6.9)
    assert node.names(keys.MAINTENANCE_CHANGED) == ["a"]
    node.run_for(days=0.2)
    assert node.names(keys.MAINTENANCE_CHANGED) == []
