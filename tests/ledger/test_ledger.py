import dataclasses
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing

import numpy as np
import pytest

from hopsight.base.records import Coverage, Intent, Notice, OpenBatch, Outcome, batch_id
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import POSITIONS_TRIED, LedgerUnavailable
from hopsight.ledger.etcd.calls import Member, rpc
from hopsight.ledger.history import NotOpen
from hopsight.ledger.keys import HINT_SLACK
from hopsight.ledger.outcomes import Selection

pytestmark = pytest.mark.cluster


def test_epochs_never_repeat_and_fence_their_predecessor(stores):
    ledger = stores.ledger
    with ThreadPoolExecutor(4) as pool:
        assert sorted(pool.map(ledger.new_epoch, map(str, range(20)))) == list(range(1, 21))
    old, new = ledger.new_epoch("prober-0"), ledger.new_epoch("prober-0")
    assert not ledger.commit_intent(Intent(batch_id(old, 0), 1, b""))
    intent = Intent(batch_id(new, 5), 1, b"plan")
    assert ledger.commit_intent(intent)
    assert ledger.commit_intent(intent), "a repeat learns that the first attempt applied"
    assert not ledger.commit_intent(Intent(batch_id(new, 4), 1, b"")), "a straggler is refused"
    assert ledger.open_batches() == [OpenBatch(intent.batch, abandoned=False)]
    assert ledger.read_intent(intent.batch) == intent
    ledger.new_epoch("prober-0")
    assert ledger.open_batches() == [OpenBatch(intent.batch, abandoned=True)]


def test_a_batch_is_sealed_once_whatever_arrives_late(stores):
    ledger, (first,) = stores.ledger, stores.open_batches(1)
    second = dataclasses.replace(first, usual=Outcome.insufficient_evidence)
    assert ledger.seal(first)
    assert ledger.seal(first), "a repeat learns that the first attempt applied"
    for _ in ("in etcd", "trimmed"):
        assert not ledger.commit_intent(first.intent)
        assert not ledger.seal(second)
        assert ledger.read_intent(first.intent.batch) is None
        assert stores.feed() == ([first.intent.batch], 1)
        assert stores.history().find_seal(first.intent.batch).usual == Outcome.answered
        Archiver(stores.config, ledger).archive_next()


def test_a_reader_finds_the_seal_of_a_writer_that_is_far_behind(stores):
    history, (late,) = stores.history(), stores.open_batches(1, "prober-1")
    for how_many in (HINT_SLACK - 1, HINT_SLACK + 1):
        stores.seal_batches(how_many)
        _, cursor = stores.feed(history=history)
        assert stores.connect().seal(late)
        assert stores.feed(cursor, history) == ([late.intent.batch], cursor + 1)
        (late,) = stores.open_batches(1, "prober-1")


def test_racing_writers_keep_each_switchs_alerts_in_order(stores):
    def write(ledger) -> int:
        return sum(ledger.append_alert(stores.alert(switch, seq)) for seq in range(1, 6) for switch in "abc")

    assert stores.ledger.latest_alerts() == {}
    with ThreadPoolExecutor(3) as pool:
        assert sum(pool.map(write, [stores.connect() for _ in range(3)])) == 15
    assert not stores.ledger.append_alert(stores.alert("a", 7))
    events = stores.history().alerts().events
    for switch in "abc":
        assert [event.seq for event in events if event.switch == switch] == [1, 2, 3, 4, 5]
    assert stores.ledger.latest_alerts() == stores.connect().latest_alerts() == {e.switch: e for e in events}


def test_a_writer_finds_the_feeds_end_however_many_alerts_it_missed(stores):
    behind, switches = stores.connect(), (f"tor-{number}" for number in itertools.count())
    for missed in range(POSITIONS_TRIED + 2):
        for writer in [stores.ledger] * missed + [behind]:
            assert writer.append_alert(stores.alert(next(switches), 1))
    told = [event.switch for event in stores.history().alerts().events]
    assert [*told, next(switches)] == [f"tor-{number}" for number in range(len(told) + 1)]


def test_only_an_open_alert_is_acknowledged_and_only_once(stores):
    history = stores.history()
    with pytest.raises(NotOpen):
        history.acknowledge("tor", "ada")
    stores.ledger.append_alert(stores.alert("tor", 1))
    event = history.acknowledge("tor", "ada", "on it", seq=1)
    assert (event.seq, event.state, event.by, event.note) == (2, "acknowledged", "ada", "on it")
    assert history.acknowledge("tor", "bob", seq=1) == event
    stores.ledger.append_alert(stores.alert("tor", 3, "resolved"))
    with pytest.raises(NotOpen):
        history.acknowledge("tor", "ada")
    stores.ledger.append_alert(stores.alert("tor", 4))
    with pytest.raises(NotOpen):
        history.acknowledge("tor", "ada", seq=1)


def test_a_waiting_reader_is_woken_by_an_alert(stores):
    history, started = stores.history(), time.monotonic()
    threading.Timer(0.3, stores.ledger.append_alert, [stores.alert("tor", 1)]).start()
    assert history.alerts(0, wait_s=5).cursor == 1
    assert time.monotonic() - started < 0.9, "the first unprompted read is at 1 s"


def test_a_watch_gives_the_events_in_order_whatever_it_missed(stores):
    first, second = stores.alert("a", 1), stores.alert("b", 1)
    stores.ledger.append_alert(first)
    for member in stores.ledger.etcd.members:  # or one that had yet to apply it would still tell a new watch
        member.call("KV/Range", rpc.RangeRequest(key=b"any"), 10)
    history = stores.history()
    assert history.await_alerts(0, 0.3) == []
    stores.ledger.append_alert(second)
    assert history.await_alerts(1, 5) == [second]
    assert history.await_alerts(0, 5) == [first, second]


def test_members_and_coverage_read_back(stores):
    stores.ledger.register("analyzer-0", "127.0.0.1:9")
    assert stores.ledger.members() == {"analyzer-0": "127.0.0.1:9"}
    notices, nodes = [Notice(kind="hosts_silent", switch="tor", text="…")], {"a": {"copies": np.int64(3)}}
    stores.ledger.publish_coverage(Coverage(np.array([1], np.uint8), np.array([0.5], np.float32), notices, nodes))
    read = stores.ledger.read_coverage()[0].view
    assert (read.reasons.tolist(), read.floors.tolist(), read.notices, read.nodes) == ([1], [0.5], notices, nodes)


def test_a_view_keeps_which_mirrors_were_working(stores):
    stores.ledger.publish_coverage(Coverage(np.zeros(2), np.ones(2), mirrored=np.array([False, True])))
    assert stores.ledger.read_coverage()[0].view.mirrored.tolist() == [False, True]


def test_a_view_that_was_held_up_replaces_no_later_one(stores):
    def view(reason, after_revision):
        return Coverage(np.array([reason], np.uint8), np.ones(1), after_revision=after_revision, after_s=0.5)

    cut_off, standby = stores.ledger, stores.connect()
    seen = cut_off.publish_coverage(view(1, 0)).revision
    refusal = standby.publish_coverage(view(2, 0))
    assert refusal.view.reasons == [1]
    assert standby.publish_coverage(view(2, refusal.revision)).view is None
    assert cut_off.publish_coverage(view(3, seen)).view.reasons == [2]
    kept = cut_off.read_coverage()[0].view
    assert (kept.reasons, kept.after_revision, kept.after_s) == ([2], refusal.revision, 0.5)


def test_messages_far_larger_than_a_flow_control_window_go_both_ways(stores):
    for seal in stores.open_batches(3):
        large = dataclasses.replace(seal, paths=np.random.default_rng(0).bytes(3_000_000))
        assert stores.ledger.seal(large)
        assert stores.history().find_seal(seal.intent.batch).paths == large.paths
    with pytest.raises(LedgerUnavailable, match="larger than max"):
        stores.ledger.register("analyzer-0", "x" * 10_000_000)


def test_a_store_is_reached_by_name_and_never_through_a_proxy(stores, monkeypatch):
    for variable in ("grpc_proxy", "https_proxy", "http_proxy"):
        monkeypatch.setenv(variable, "http://127.0.0.1:9")
    for variable in ("no_grpc_proxy", "no_proxy"):
        monkeypatch.delenv(variable, raising=False)
    address = stores.config.etcd_endpoints[0].replace("127.0.0.1", "localhost")
    with closing(Member(address)) as member:
        assert member.call("Maintenance/Status", rpc.StatusRequest(), 2).leader


def test_without_a_quorum_nothing_is_answered(stores):
    stores.supervisor.pause(*stores.names[1:])
    started = time.monotonic()
    with pytest.raises(LedgerUnavailable):
        stores.ledger.members()
    assert time.monotonic() - started < 2.5


def test_a_page_of_a_sample_ends_once_many_lost_probes_have_been_decoded(stores, monkeypatch) -> None:
    monkeypatch.setattr("hopsight.ledger.history.PAGE_EXCEPTIONS", 3)
    history = stores.history()
    start, batches = history.outcomes_end(), stores.seal_batches(8)
    page = history.outcomes(start, Selection(sample=4999))
    assert (page.cursor, page.more) == (start + 3, True)
    assert stores.feed(start, history)[0] == batches


def test_a_page_that_is_slow_to_make_ends_before_its_client_gives_up(stores, monkeypatch) -> None:
    monkeypatch.setattr("hopsight.ledger.history.SLOW_PAGE_EXCEPTIONS", 2)
    monkeypatch.setattr("hopsight.ledger.history.PAGE_S", 0)
    history = stores.history()
    start, batches = history.outcomes_end(), stores.seal_batches(8)
    page = history.outcomes(start, Selection(sample=4999))
    assert (page.cursor, page.more) == (start + 2, True)
    assert stores.feed(start, history)[0] == batches
