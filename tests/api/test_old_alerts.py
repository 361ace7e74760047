"""A ledger that holds many past alerts, written as the versions before summaries wrote them."""

import random
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from dataclasses import replace

import httpx
import pytest

from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent, Evidence
from hopsight.ledger import codec, keys
from hopsight.ledger.alerts.backwards import open_before
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.alerts.summaries import AlertSummaries
from hopsight.ledger.etcd.calls import delete_under, put, written
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation, Lineage

pytestmark = pytest.mark.cluster

EVENTS, CALLERS = 2020, 8
NEXT = {"resolved": ["firing"]}  # after any other state, anything


def probe_of(position: int) -> str:
    return str(2**60 + 10 * position)


@pytest.fixture(scope="module")
def feed(running_desk) -> list[AlertEvent]:
    """tor-1-0 has been open from the start, and the only alert of tor-1-1 ended long ago."""
    desk, draw, events, last = running_desk, random.Random(1), [], {}
    desk.await_ready()
    desk.supervisor.kill("api-0", "api-1")
    first = iter([("tor-1-0", "firing"), ("tor-1-1", "firing"), ("tor-1-0", "acknowledged"), ("tor-1-1", "resolved")])
    for position in range(1, EVENTS + 1):
        switch, state = next(first, (f"tor-0-{draw.randrange(8)}", None))
        before, seq = last.get(switch, ("resolved", 0))
        state = state or draw.choice(NEXT.get(before, ["updated", "acknowledged", "resolved", "resolved", "firing"]))
        last[switch] = state, seq + 1
        listed = Evidence(probe_id=probe_of(position), leg="probe", last_seen=switch, next=None, path=[switch])
        events.append(AlertEvent(switch=switch, seq=seq + 1, state=state, kind="loss", at=position, evidence=[listed]))

    def write(position: int, event: AlertEvent) -> None:
        stored = put(keys.numbered(keys.ALERT, position), codec.encode_alert(event))
        desk.ledger.etcd.txn([written(keys.numbered(keys.ALERT, position), 0)], [stored, put(keys.ALERT_COUNTER)])

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(write, range(1, EVENTS + 1), events))
    return events


@pytest.fixture
def history(running_desk, feed) -> Iterator[History]:
    with closing(History(load_config(running_desk.config_file), running_desk.ledger)) as history:
        yield history


@pytest.fixture
def decoded(monkeypatch) -> list[bytes]:
    seen, decode = list[bytes](), codec.decode_alert
    monkeypatch.setattr(codec, "decode_alert", lambda stored: seen.append(stored) or decode(stored))
    return seen


def test_callers_that_wait_for_an_old_ledgers_first_reading_share_it(running_desk, history, decoded):
    running_desk.ledger.etcd.write(delete_under(keys.ALERTS_OPEN), delete_under(keys.ALERTS_INDEX))
    with ThreadPoolExecutor(CALLERS) as pool:
        assert {state.cursor for state in pool.map(lambda _: history.alert_state(), range(CALLERS))} == {EVENTS}
    assert len(decoded) < EVENTS + 100


@pytest.fixture
def with_last_events(running_desk, feed) -> Iterator[None]:
    """Every release has kept each switch's last event beside the feed."""
    last, etcd = {event.switch: codec.encode_alert(event) for event in feed}, running_desk.ledger.etcd
    etcd.write(*(put(keys.named(keys.LATEST_ALERT, switch), event) for switch, event in last.items()))
    yield
    etcd.write(delete_under(keys.LATEST_ALERT))


@pytest.mark.usefixtures("with_last_events")
def test_the_first_start_on_a_ledger_without_summaries_does_not_read_every_event(running_desk, history, feed, decoded):
    running_desk.ledger.etcd.write(delete_under(keys.ALERTS_OPEN), delete_under(keys.ALERTS_INDEX))
    state, whole = history.alert_state(), AlertState().followed_by(feed)
    assert len(decoded) < EVENTS / 2
    assert state.open == whole.open and state.cursor == EVENTS
    for switch, alert in state.last.items():
        assert (alert, state.fired[switch]) == (whole.last[switch], whole.fired[switch])


def test_the_search_for_open_alerts_ends_at_the_oldest_ones_firing():
    states = [("a", "firing"), ("a", "resolved"), ("b", "firing"), ("c", "firing"), ("b", "updated"), ("c", "resolved")]
    events = [AlertEvent(switch=switch, seq=1, state=state, kind="loss", at=0) for switch, state in states]
    earlier = reversed([*enumerate(map(codec.encode_alert, events[:-1]), 1)])
    assert open_before(events[-1:], [events[1], *events[-2:]], earlier) == {"b": [3, 5], "c": [4]}
    assert next(earlier)[0] == 2


def test_a_later_start_reads_only_the_open_alerts_and_the_newest_events(running_desk, history, decoded):
    history.alert_state()
    decoded.clear()
    with closing(History(load_config(running_desk.config_file), running_desk.ledger)) as restarted:
        assert "tor-1-0" in restarted.alert_state().open
    assert len(decoded) < 100


@pytest.mark.parametrize("position", [0, 3, 499, 500, 501, 1000, 1777, EVENTS])
def test_the_open_alerts_are_as_the_whole_feed_gives_them(history, feed, position):
    def of_open(state: AlertState) -> dict:
        per_switch = {name: of for name, of in vars(state).items() if isinstance(of, dict) and name != "earlier"}
        return {name: {switch: of.get(switch) for switch in state.open} for name, of in per_switch.items()}

    assert of_open(history.alert_reader.open_at(position)) == of_open(AlertState().followed_by(feed[:position]))


@pytest.mark.parametrize("has_indexes", [True, False])
def test_each_switchs_past_alerts_are_as_the_whole_feed_gives_them(running_desk, history, feed, has_indexes):
    alerts, whole = history.alert_state(), AlertState().followed_by(feed)
    if not has_indexes:
        running_desk.ledger.etcd.write(delete_under(keys.ALERTS_INDEX))
    for switch in [*whole.last, "tor-1-7"]:
        assert history.alert_reader.with_past(alerts, switch).alerts_of(switch) == whole.alerts_of(switch)


def test_alerts_that_ended_lately_are_there_though_a_page_has_just_been_filled(running_desk, feed):
    ends = {event.switch for event in feed[500:1000] if event.state == "resolved"}
    assert (
        ends
        <= AlertSummaries(running_desk.ledger.etcd, running_desk.ledger.rollbacks.check())
        .open_at(1001, recent=990)
        .last.keys()
    )


def test_an_alert_that_ended_unseen_before_a_recovery_is_not_called_lost(history, feed):
    never_stored = feed[0].model_copy(update={"switch": "tor-1-5"})
    before = replace(AlertState().followed_by([*feed[:2], never_stored]), lineage=Lineage((Generation(id=7),)))
    assert history.alert_reader.lost_between(before, history.alert_state()) == ["tor-1-5"]


def test_an_api_node_still_shows_an_alert_that_ended_long_before_it_started(running_desk, feed):
    def ask(path: str, **query: object) -> dict:
        return httpx.get(f"http://{running_desk.addresses[0]}{path}", params=query, timeout=20).json()

    running_desk.await_ready()
    assert [event["state"] for event in ask("/switches/tor-1-1")["alerts"]] == ["firing", "resolved"]
    assert [line["state"] for line in ask("/console/switch", name="tor-1-1")["alerts"]] == ["resolved"]
    assert ask("/console/alert", switch="tor-1-1", seq=1)["line"]["state"] == "resolved"
    for position in (2, 1000, EVENTS):
        assert ask(f"/probes/{probe_of(position)}")["hops_from_alert"] == feed[position - 1].switch
