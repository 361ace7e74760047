"""The api nodes admit an event as the ledger would have, on the newest knowledge that any of them has."""

import time
from types import SimpleNamespace

import httpx
import pytest

from hopsight.base.records import AlertEvent, Maintenance
from hopsight.base.repairs import Work
from hopsight.cluster.stand_in import LedgerOrStandIn
from hopsight.ledger.alerts import unconfirmed
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.repairs.countdown import Countdown, span_of
from hopsight.ledger.repairs.known_works import KnownWorks, WorksReading
from tests.api.test_standing_in import Node, event
from tests.ledger.conftest import start_stores, stores

__all__ = ["start_stores", "stores"]


class Outage:
    """Two api nodes that have lost the ledger, and each one's last reading of it."""

    def __init__(self, folder) -> None:
        self.nodes = self.first, self.second = Node(folder, "a"), Node(folder, "b")
        for node in self.nodes:
            self.has_read(node, revision=1)

    def has_read(self, node: Node, revision: int, works: tuple[Work, ...] = (), events: tuple = ()) -> None:
        left_s = {span_of(work): work.for_s for work in works}
        node.works.learn(WorksReading(moment=(1, revision), works=works, ended=[], left_s=left_s))
        node.tracker.alerts = AlertState().followed_by([*events])

    def localizer(self, *confirmed: AlertEvent) -> LedgerOrStandIn:
        """One that has appended those events, and has then lost the ledger."""

        def serve(request: httpx.Request) -> httpx.Response:
            reply = self.nodes[request.url.host == "second"].stand_in.serve(None, request.content)
            return httpx.Response(reply.status_code, content=reply.body)

        def away() -> None:
            raise LedgerUnavailable

        ledger = SimpleNamespace(latest_alerts=dict, append_alert=lambda *_: True)
        config = SimpleNamespace(apis={"api-0": 0}, api_urls=["http://first", "http://second"])
        localizer = LedgerOrStandIn(ledger, config)
        localizer._http = httpx.Client(transport=httpx.MockTransport(serve))
        localizer._confirmed = {}
        assert all(map(localizer.append_alert, confirmed))
        ledger.latest_alerts = away
        localizer._join = lambda: None
        localizer.latest_alerts()
        return localizer

    def pages(self, switch: str = "tor") -> list[tuple[int, int]]:
        """At each node, the `seq` of the open alert's firing and of its last page."""
        alerts = (node.stand_in.alerts() for node in self.nodes)
        return [(it.last[switch].fired.seq, it.last[switch].raised.seq) for it in alerts if switch in it.open]


@pytest.fixture
def outage(tmp_path) -> Outage:
    return Outage(tmp_path)


def work(switch: str = "tor", peer: str | None = None, for_s: float = 3600) -> Work:
    return Work(switch=switch, peer=peer, by="ada", at=time.time(), for_s=for_s, is_timed=True)


def on_link(switch: str, peer: str) -> AlertEvent:
    return event(1, switch=switch).model_copy(update={"peer": peer})


def growth(seq: int) -> AlertEvent:
    return event(seq, "updated").model_copy(update={"grew": "severity", "page": 2})


def test_a_link_is_alerted_from_one_end_only(outage):
    of_leaves, of_spines = outage.localizer(), outage.localizer()
    assert of_leaves.append_alert(on_link("leaf", "spine"))
    assert not of_spines.append_alert(on_link("spine", "leaf"))
    assert set(of_spines.latest_alerts()) == {"leaf"}


def test_a_links_far_end_may_have_been_alerted_just_before_the_outage(outage):
    outage.has_read(outage.second, 2, events=(on_link("leaf", "spine"),))
    assert not outage.localizer().append_alert(on_link("spine", "leaf"))


@pytest.mark.parametrize("confirmed_at", [0, 1])
def test_maintenance_that_one_node_confirmed_bars_a_firing_and_a_rise_but_no_other_update(outage, confirmed_at):
    localizer = outage.localizer(event(1))
    outage.has_read(outage.nodes[confirmed_at], 2, (work(), work("leaf")))
    assert not localizer.append_alert(event(1, switch="leaf"))
    assert not localizer.append_alert(on_link("spine", "leaf"))
    assert not localizer.append_alert(growth(2), None, True)
    assert localizer.append_alert(event(2, "updated"))
    assert {it.switch for it in localizer.maintenance()} == {"tor", "leaf"}


def test_maintenance_that_one_node_has_ended_bars_nothing(outage):
    outage.has_read(outage.first, 2, (work(),))
    outage.has_read(outage.second, 3)
    localizer = outage.localizer()
    assert localizer.maintenance() == [] and localizer.append_alert(event(1))


@pytest.mark.parametrize("lagging", [0, 1])
def test_a_node_that_lagged_knows_of_a_links_maintenance_before_it_has_the_links_event(outage, lagging):
    localizer = outage.localizer()
    outage.has_read(outage.nodes[1 - lagging], 2, (link := work("spine", "leaf"),))
    assert localizer.append_alert(on_link("leaf", "spine"))
    assert outage.nodes[lagging].works.in_force() == [link]


def test_an_unconfirmed_alert_comes_after_a_links_maintenance_though_the_node_missed_other_alerts(outage):
    link = work("spine", "leaf").model_copy(update={"after_event": 5})
    reading = WorksReading(moment=(1, 2), works=[link], ended=[], left_s={span_of(link): 60}, alert_events=5)
    outage.second.works.learn(reading)
    assert outage.localizer().append_alert(on_link("leaf", "spine"))
    assert [node.stand_in.alerts().last["leaf"].position for node in outage.nodes] == [6, 6]


def test_maintenance_expires_in_an_outage_also_at_a_node_that_was_told_of_it_late(outage, monkeypatch):
    began_at = time.monotonic()
    outage.has_read(outage.second, 2, (work(for_s=15),))
    monkeypatch.setattr(time, "monotonic", lambda: began_at + 14)
    assert not (localizer := outage.localizer()).append_alert(event(1))
    monkeypatch.setattr(time, "monotonic", lambda: began_at + 18)
    assert localizer.maintenance() == [] and localizer.append_alert(event(1))


@pytest.mark.parametrize("lagging", [[0], [1], [0, 1]])
def test_a_node_that_missed_an_alerts_end_takes_the_next_firing(outage, lagging):
    ended = event(1), event(2, "resolved")
    for number, node in enumerate(outage.nodes):
        outage.has_read(node, 2, events=ended[: 1 if number in lagging else 2])
    assert outage.localizer(*ended).append_alert(event(3))
    assert outage.pages() == [(3, 3)] * 2


@pytest.mark.parametrize("lagging", [[0], [1], [0, 1]])
def test_a_node_that_missed_a_firing_pages_its_growth_under_that_alert(outage, lagging):
    fired = event(1), event(2, "updated")
    for number, node in enumerate(outage.nodes):
        outage.has_read(node, 2, events=() if number in lagging else fired)
    assert outage.localizer(*fired).append_alert(growth(3), None, True)
    assert outage.pages() == [(1, 3)] * 2


def test_a_localizer_learns_of_an_acknowledgement_that_only_the_second_node_has_read(outage):
    outage.has_read(outage.second, 2, events=(fired := event(1), fired.acknowledged(2, time.time(), "ada")))
    localizer = outage.localizer(fired)
    assert not localizer.append_alert(growth(2), None, True)
    assert localizer.latest_alerts()["tor"].seq == 2 and localizer.append_alert(growth(3), None, True)
    assert outage.pages() == [(1, 3)] * 2


def test_a_localizer_that_only_the_api_nodes_answer_is_not_steadily_in_touch_with_the_ledger(outage):
    (localizer := outage.localizer()).maintenance()
    localizer.contact.answered_at = now = time.monotonic()
    assert not localizer.contact.steady(now) and not localizer.contact.stranded(now)


def feed(ledger, switch: str) -> list[tuple[int, str]]:
    return [(each.seq, each.state) for each in ledger.alerts_after(0) if each.switch == switch]


@pytest.mark.cluster
def test_maintenance_that_began_since_keeps_no_unconfirmed_event_out_of_the_ledger(stores):
    fired = event(1, switch="paged")
    stores.ledger.start_maintenance(Maintenance(switch="paged", by="ada", at=time.time()))
    unconfirmed.join(stores.ledger, [fired])
    assert feed(stores.ledger, "paged") == [(1, "firing")]


@pytest.mark.cluster
@pytest.mark.parametrize("ahead", ["unread", "acknowledged"])
def test_an_event_that_took_its_seq_keeps_no_unconfirmed_event_out_and_none_is_appended_twice(stores, ahead):
    """The ledger took an update that nobody read before the outage, or afterwards an acknowledgement at a node that had
    lost its disk."""
    ledger, fired, update = stores.ledger, event(1, switch=ahead), event(2, "updated", ahead)
    events = [event(2, "updated", ahead), event(3, "resolved", ahead), event(4, switch=ahead)]
    taken = update if ahead == "unread" else fired.acknowledged(2, time.time(), "ada")
    assert ledger.append_alert(fired) and ledger.append_alert(taken)
    unconfirmed.join(ledger, events[:2])
    unconfirmed.join(ledger, events)
    assert ledger.append_alert(events[-1].acknowledged(6, time.time(), "ada"))
    unconfirmed.join(ledger, events[:2])
    unconfirmed.join(ledger, events)
    states = ["firing", taken.state, "updated", "resolved", "firing", "acknowledged"]
    assert feed(ledger, ahead) == [*enumerate(states, 1)]


@pytest.mark.cluster
def test_a_node_that_first_reads_a_maintenance_late_knows_how_little_is_left(stores, monkeypatch):
    began_at, countdown, known = time.monotonic(), Countdown(stores.ledger.etcd, "api-0"), KnownWorks()
    stores.ledger.start_maintenance(Maintenance(switch="late", by="ada", at=time.time(), for_s=900, is_timed=True))
    countdown.tick()
    countdown._due = {span: due - 800 for span, due in countdown._due.items()}
    countdown.tick()
    known.read(stores.ledger.etcd)
    assert "late" in {it.switch for it in known.in_force()}
    with monkeypatch.context() as later:
        later.setattr(time, "monotonic", lambda: began_at + 200)
        assert "late" not in {it.switch for it in known.in_force()}
