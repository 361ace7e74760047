"""A ToR below two top switches stops. Its page lists three causes, and the lab's agents tell them apart."""

from types import SimpleNamespace

import httpx
import numpy as np
import pytest

from hopsight.base.records import Cause, Coverage, Either
from hopsight.cluster.stand_in import LedgerOrStandIn
from hopsight.repair.gnmi import watch
from hopsight.repair.gnmi.power import PowerHolds, Surroundings, forwarding_s
from hopsight.repair.gnmi.views import PortView, Views
from hopsight.status.wording import describe_fault
from hopsight_lab.answers import gnmi_desk
from hopsight_lab.answers.gnmi_desk import SETTINGS, SimulatedFeed
from hopsight_lab.gnmi import agents
from hopsight_lab.gnmi.troubles import Trouble
from tests.api.test_standing_in import Node

TOR, TOPS = "tor-0-1", ("border-0", "border-1")
OFF, DEAD = [{"kind": "switch_off", "switch": TOR}], [{"kind": "switch_down", "switch": TOR}]
SHUT, CUT = ([{"kind": kind, "switch": top, "peer": TOR} for top in TOPS] for kind in ("link_down", "cable_cut"))
SHUT_BY_ITSELF = [{"kind": "link_down", "switch": TOR, "peer": top} for top in TOPS]
CAUSES = {"fault": "it is dead", "switched_off": "it was switched off", "link": "all its uplinks drop everything"}


class Stop:
    def __init__(
        self, scene, events: list, *troubles: Trouble, settings=SETTINGS, at: float = 20, before=(), alerted_s=0.6
    ) -> None:
        self.scene, self.feed, self.power = scene, SimulatedFeed(scene.fabric, 0), PowerHolds(settings, 0)
        self.troubles = troubles
        self.feed.run_until(at, before, troubles)
        self.feed.run_until(at + alerted_s, events, troubles)
        causes = [Cause(kind=kind, switches=[TOR], text=text) for kind, text in CAUSES.items()]
        scene.alert(
            TOR, at=at + alerted_s, kind="down", signature=[1], either=Either(seen="it is unreachable", causes=causes)
        )

    def paged_after(self, events: list, seconds: float, clean_s=lambda _: 0) -> float | None:
        start, alert, wiring = self.feed.now, self.scene.alerts.last[TOR], self.scene.wiring
        while (now := self.feed.now) <= start + seconds:
            self.power.review([alert], wiring, self.feed.read(self.power.ports([alert], wiring)), now, now)
            if not self.power.holds(alert, clean_s(now - start), now, now):
                return now - start
            self.feed.run_until(now + 0.25, events, self.troubles)
        return None

    @property
    def causes(self) -> list[str]:
        alert = self.scene.alerts.last[TOR]
        self.claim = self.power.verdict(alert, self.feed.now).narrowed(alert.claim)
        return [cause.kind for cause in self.claim.either.causes]


@pytest.fixture
def scene(scene_of):
    return scene_of(levels=2, parallel_links=2)


@pytest.mark.parametrize("events", [OFF, SHUT, SHUT_BY_ITSELF], ids=["off", "shut", "shut by itself"])
def test_a_switch_that_is_off_or_shut_pages_nobody_even_once_it_is_back(scene, events):
    stop = Stop(scene, events)
    assert stop.paged_after(events, 100) is None
    assert stop.paged_after([], 20) is None and stop.paged_after([], 35, lambda s: s + 0.25) is None
    scene.alert(TOR, "resolved")
    assert stop.paged_after([], 1) is None


def test_a_dead_switch_pages_with_one_cause(scene):
    stop = Stop(scene, DEAD)
    assert stop.paged_after(DEAD, 5) <= 3 and stop.causes == ["fault"]
    assert describe_fault(stop.claim) == "it is unreachable: it is dead, by the switches' own state"


def test_a_switchs_silence_says_nothing_of_its_uplinks_if_gnmi_may_cross_them(scene):
    stop = Stop(scene, DEAD, settings=SETTINGS.model_copy(update={"out_of_band": False}))
    assert stop.paged_after(DEAD, 5) <= 3 and stop.causes == ["fault", "link"]


def test_a_switch_that_is_managed_over_its_links_may_be_cut_off_and_pages(scene):
    stop = Stop(scene, OFF, settings=SETTINGS.model_copy(update={"out_of_band": False}))
    assert stop.paged_after(OFF, 5) <= 3 and stop.causes == ["switched_off", "link"]


def test_links_that_are_shut_for_a_moment_have_time_to_come_up(scene):
    stop = Stop(scene, SHUT)
    assert stop.paged_after(SHUT, 5) is None and stop.paged_after(CUT, 3) is None and stop.paged_after([], 5) is None


def test_a_running_switch_whose_cables_are_all_cut_pages(scene):
    stop = Stop(scene, CUT)
    assert stop.paged_after(CUT, 5) <= 3 and stop.causes == ["link"]


@pytest.mark.parametrize(
    "trouble", [Trouble(kind="lag", switch=TOR, seconds=4), Trouble(kind="clock", switch=TOR, seconds=-4)]
)
def test_a_switch_whose_own_feed_is_late_is_not_taken_to_be_silent(scene, trouble):
    stop = Stop(scene, [], trouble)  # its uplinks drop everything
    assert stop.paged_after([], 5) <= 3 and stop.causes == ["fault", "link"]
    assert Stop(type(scene)(levels=2), CUT, trouble).paged_after(CUT, 5) <= 3


@pytest.mark.parametrize("late_s", [1, 1.5, 2, 2.5])
def test_cut_cables_page_though_the_switchs_next_sign_of_life_is_late(scene, late_s):
    stop = Stop(scene, CUT)
    stop.troubles = [Trouble(kind="lag", switch=TOR, seconds=late_s)]
    assert stop.paged_after(CUT, 5) <= 3 + late_s


@pytest.mark.parametrize(("sent_every_s", "sample_s"), [(3, 2), (5, 2), (15, 15)])
@pytest.mark.parametrize("at", range(60, 65))
def test_cut_cables_page_however_seldom_signs_of_life_come(scene, monkeypatch, sent_every_s, sample_s, at):
    monkeypatch.setattr(agents, "LIFE_S", sent_every_s)
    monkeypatch.setattr(gnmi_desk, "SETTINGS", settings := SETTINGS.model_copy(update={"sample_s": sample_s}))
    assert Stop(scene, CUT, settings=settings, at=at).paged_after(CUT, 20) <= (3 if sample_s == sent_every_s else 5)


def test_cut_cables_page_though_the_switchs_own_gnmi_never_answered(scene):
    assert Stop(scene, CUT, Trouble(kind="stop", switch=TOR)).paged_after(CUT, 5) <= 3


def test_a_switch_that_answers_before_its_links_are_back_has_time_to_start(scene):
    stop = Stop(scene, OFF)
    assert stop.paged_after(OFF, 40) is None and 25 < stop.paged_after(CUT, 40) < 33


def test_a_switch_that_comes_back_and_forwards_nothing_pages(scene):
    stop = Stop(scene, OFF)
    assert stop.paged_after(OFF, 10) is None and stop.paged_after(DEAD, 31) and stop.causes == ["fault", "link"]


@pytest.mark.parametrize(
    "clean_s",
    [lambda s: 0.1 + s % 2.5, lambda _: 0.4, lambda s: max(0, (s + 8) % 12 - 3) * ((s + 8) % 12 < 7)],
    ids=["seems clean between its losses", "seems clean and is not probed", "forwards 4 s in 12"],
)
def test_a_switch_that_comes_back_is_held_only_while_it_forwards_without_a_break(scene, clean_s):
    stop = Stop(scene, OFF)
    assert stop.paged_after(OFF, 10) is None
    assert 29 < stop.paged_after(DEAD, 100, clean_s) < 36


def test_a_switch_that_comes_back_while_nothing_shows_whether_it_forwards_pages_with_every_cause(scene):
    stop = Stop(scene, OFF)
    assert stop.paged_after(OFF, 10) is None and stop.paged_after([], 31, lambda _: None) and len(stop.causes) == 3


@pytest.mark.parametrize("forwards", [True, False])
def test_a_switch_that_comes_back_while_the_ledger_is_away_pages_only_if_it_is_dead(scene, tmp_path, forwards):
    def serve(request: httpx.Request) -> httpx.Response:
        return httpx.Response(200, content=node.stand_in.serve(None, request.content).body)

    def as_told(seconds: float) -> float | None:
        localizer.publish_coverage(Coverage(np.zeros(0), np.zeros(0), clean_s={TOR: seconds * forwards}))
        return forwarding_s(scene.alerts.last[TOR].claim, scene.picture, node.stand_in.clean_s(TOR))

    node, ledger = Node(tmp_path), SimpleNamespace(publish_coverage=lambda *_: None)
    localizer = LedgerOrStandIn(ledger, SimpleNamespace(apis={"api-0": 0}, api_urls=["http://api-0"]))
    localizer._http = httpx.Client(transport=httpx.MockTransport(serve))
    localizer._latest_at_api_nodes()
    stop = Stop(scene, OFF)
    assert stop.paged_after(OFF, 10) is None
    scene.age_s = 60  # no view of coverage reaches the api nodes
    assert (stop.paged_after([] if forwards else DEAD, 35, as_told) is None) == forwards


def test_switches_that_share_a_page_are_seen_to_forward_while_the_ledger_is_away(scene):
    off = Cause(kind="switched_off", switches=[TOR, "tor-0-0"], text="they were switched off")
    claim = scene.alert(TOR, kind="down", either=Either(seen="they are unreachable", causes=[off]))
    scene.age_s = 60
    assert claim.is_of_group
    assert forwarding_s(claim, scene.picture) is not None, "nothing shows that they forward"


def test_uplinks_that_are_shut_in_turn_page_nobody(scene):
    assert Stop(scene, SHUT, before=SHUT[:1]).paged_after(SHUT, 60) is None


def test_a_dead_switch_pages_though_one_uplink_was_shut_and_the_other_neighbour_lies(scene):
    stop = Stop(scene, SHUT[:1] + DEAD, before=SHUT[:1])
    stop.troubles = [Trouble(kind="all_down", switch=TOPS[1])]
    assert stop.paged_after(SHUT[:1] + DEAD, 5) <= 3 and len(stop.causes) == 3


def test_a_switch_that_is_off_pages_nobody_though_its_alert_comes_late(scene):
    assert Stop(scene, OFF, alerted_s=14).paged_after(OFF, 60) is None


@pytest.mark.parametrize(("members", "state"), [("up", "hung"), ("down", "off"), (None, None)])
def test_a_port_channel_that_lacp_takes_down_does_not_show_that_the_neighbour_is_off(members, state):
    far, cables = {top: [(top, "PortChannel1")] for top in TOPS}, ("Ethernet1", "Ethernet2") if members else ()
    ports = {(top, "PortChannel1"): PortView("down", 101, 104, members=cables) for top in TOPS}
    member = PortView(members, 101, 104, is_distributing=False, link_since=0 if members == "up" else 101)
    ports |= {(top, name): member for top in TOPS for name in cables}
    assert Surroundings(TOR, far, {}).state(Views(ports), 99.5, 101, SETTINGS, 104) == state


def test_an_alert_is_let_go_by_the_clock_though_no_notifier_asks_and_a_later_restart_does_not_hold_it(
    scene, monkeypatch
):
    stop = Stop(scene, DEAD)
    monkeypatch.setattr(watch, "Feed", lambda _: SimpleNamespace(read=stop.feed.read, follow=lambda _: None))
    monkeypatch.setattr(watch, "time", SimpleNamespace(monotonic=lambda: stop.feed.now, time=lambda: stop.feed.now))
    node = watch.SwitchWatch(SETTINGS, scene.fabric)
    node.power = stop.power
    for events in [DEAD] * 60 + [OFF] * 40:
        node.review_power(scene.alerts, scene.wiring, scene.picture)
        stop.feed.run_until(stop.feed.now + 0.25, events)
    scene.alert(TOR, "resolved")
    assert not node.holds(scene.alerts.last[TOR], scene.picture)


def test_a_switch_that_is_off_pages_once_the_feed_has_stopped(scene):
    stop = Stop(scene, OFF)
    assert stop.paged_after(OFF, 10) is None
    stop.troubles = [Trouble(kind="stop")]
    assert stop.paged_after(OFF, 17) and len(stop.causes) == 3


@pytest.mark.parametrize("events", [OFF, DEAD], ids=["off", "dead"])
@pytest.mark.parametrize(
    "trouble",
    [
        Trouble(kind="stop"),
        Trouble(kind="stop", switch=TOPS[0]),
        Trouble(kind="lag", seconds=4),
        Trouble(kind="lag", seconds=15),
        Trouble(kind="clock", seconds=4),
        Trouble(kind="clock", seconds=-30),
        Trouble(kind="all_down", switch=TOPS[0]),
        Trouble(kind="all_down"),
    ],
    ids=str,
)
def test_with_the_feed_in_trouble_a_stopped_switch_pages_in_time_with_every_cause(scene, events, trouble):
    stop = Stop(scene, events, trouble)
    assert stop.paged_after(events, 5) <= 3 and len(stop.causes) == 3


@pytest.mark.parametrize(("events", "lie"), [(OFF, "frozen"), (DEAD, "all_down")])
def test_one_neighbour_that_begins_to_lie_just_then_is_not_believed(scene, events, lie):
    stop = Stop(scene, events, *[Trouble(kind=lie, switch=TOPS[0])] * (lie == "frozen"))
    stop.troubles = [Trouble(kind=lie, switch=TOPS[0])]
    assert stop.paged_after(events, 5) <= 3 and len(stop.causes) == 3


def test_a_node_that_starts_while_the_switch_is_off_pages_nobody_and_after_its_return_calls_nobody_dead(scene):
    stop = Stop(scene, OFF)
    for events in (OFF, []):
        stop.paged_after(events, 20)
        stop.feed.switches.clear()
        stop.power = PowerHolds(SETTINGS, stop.feed.now)
        assert (stop.paged_after(events, 20) is None) == (events is OFF)
    assert len(stop.causes) == 3
