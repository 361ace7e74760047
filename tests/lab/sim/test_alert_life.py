"""What becomes of an alert when something more happens to its switch."""

import math

import pytest
from added_details import without_added_details

from hopsight.base.records import AlertEvent, Wait
from hopsight.localizer.inference.proof import check
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
LOSS = {"at": 0, "kind": "loss", "switch": "leaf-1-1", "rate": 0.003}


def told(duration: float, *events: dict, until: float = math.inf, **more: object) -> list[tuple[float, AlertEvent]]:
    """Each alert event, and when it was written."""
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events} | more))
    simulation.run(until=until)
    return [(at - ZERO, event) for at, event in simulation.ledger.alerts]


def news_in(alerts: list[tuple[float, AlertEvent]]) -> list[tuple[float, AlertEvent]]:
    news = without_added_details([event for _, event in alerts])
    return [(at, event) for at, event in alerts if event in news]


def told_during(duration: float, *events: dict, **more: object) -> list[tuple[float, AlertEvent]]:
    """The same, until the scenario's events end."""
    return [(at, event) for at, event in told(duration, *events, until=duration, **more) if at < duration]


@pytest.mark.parametrize("kind", ["congestion", "loss"])
def test_a_switch_that_dies_while_loopbacks_are_sent_round_it_is_called_down(kind: str) -> None:
    before = {"at": 0, "for": 5, "kind": kind, "switch": "tor-1-1", "direction": "down", "rate": 0.02}
    before |= {"stage": "egress"} if kind == "loss" else {}
    alerts = told_during(16, before, {"at": 6, "kind": "switch_down", "switch": "tor-1-1"})
    said = [(event.kind, event.severity) for _, event in alerts]
    assert (said[0][0], said[-1]) == (kind, ("down", "critical"))


@pytest.mark.parametrize("is_hurried", [True, False], ids=["told at its first proof", "told in its own time"])
def test_a_warning_does_not_become_a_page_while_its_switch_is_in_maintenance(is_hurried: bool, monkeypatch) -> None:
    """Congestion takes two proofs, and the second may or may not come before the maintenance."""
    if is_hurried:
        monkeypatch.setattr("hopsight.localizer.alerts.alerting.Alerting._is_shown_again", lambda *_: True)
    alerts = told(
        14,
        {"at": 0, "for": 4, "kind": "congestion", "switch": "tor-1-1", "direction": "down", "rate": 0.01},
        {"at": 4, "for": 7, "kind": "maintenance", "switch": "tor-1-1"},
        LOSS | {"at": 6, "switch": "tor-1-1", "rate": 0.05, "direction": "up"},
    )
    if is_hurried or alerts[0][0] < 11:
        assert (alerts[0][1].kind, alerts[0][1].severity) == ("congestion", "warning")
    assert 11 < min(at for at, event in alerts if event.severity == "critical") < 14


def test_the_neighbour_of_a_switch_in_maintenance_is_not_named_for_their_link() -> None:
    alerts = told(
        9,
        {"at": 0, "for": 6, "kind": "maintenance", "switch": "leaf-0-1"},
        LOSS | {"at": 2, "switch": "leaf-0-1", "peer": "spine-1-0", "rate": 0.01, "eats_mirror": True},
    )
    [(at, event)] = news_in(alerts)
    assert at > 6 and {event.switch, event.peer} == {"leaf-0-1", "spine-1-0"}


def test_a_fault_that_outlasts_maintenance_is_alerted_at_once() -> None:
    work = {"at": 0, "for": 12, "kind": "maintenance", "switch": "leaf-1-1"}
    alerts = told(16, work, LOSS | {"at": 2, "rate": 0.001, "direction": "down"})
    assert [(event.switch, 12 < at < 16) for at, event in news_in(alerts)] == [("leaf-1-1", True)]


@pytest.mark.parametrize(
    "fault", [{"for": 2, "kind": "switch_down"}, {"for": 5, "kind": "loss", "rate": 0.3}], ids=["a reload", "loss"]
)
def test_one_that_ends_with_it_is_not(fault: dict) -> None:
    work = {"at": 1, "for": 2 + fault["for"], "kind": "maintenance", "switch": "leaf-1-0"}
    more = {"fabric": FABRIC | {"tors_per_pod": 4}, "noise": NOISE | {"busy_hosts": 0}}
    assert not told(11, work, fault | {"at": 3, "switch": "leaf-1-0"}, **more)


@pytest.mark.parametrize(
    ("fault", "drained"),
    [
        pytest.param({}, {"kind": "switch_off"}, id="a switch that is off"),
        pytest.param(
            {"peer": "tor-1-0", "rate": 0.01, "stage": "egress"},
            {"kind": "link_down", "peer": "tor-1-0"},
            id="a link that is shut",
        ),
    ],
)
def test_no_all_clear_is_given_for_a_part_that_no_probe_crosses(fault: dict, drained: dict) -> None:
    alerts = told_during(40, LOSS | fault, {"at": 3, "switch": "leaf-1-1"} | drained)
    assert [event.state for _, event in news_in(alerts)] == ["firing"]


@pytest.mark.parametrize("kind", ["switch_off", "switch_down"])
def test_no_all_clear_is_given_for_a_link_whose_far_end_is_off_or_dead(kind: str) -> None:
    link = LOSS | {"switch": "leaf-1-0", "peer": "tor-1-1", "rate": 0.05, "direction": "down", "stage": "egress"}
    far_end = told(3, link)[0][1].peer
    alerts = told_during(48, link, {"at": 7, "kind": kind, "switch": far_end})
    assert alerts[0][1].peer == far_end
    assert not [event for _, event in alerts if event.state == "resolved"]


def test_an_open_alert_stops_saying_one_class_or_one_way_when_others_are_lost() -> None:
    tor = LOSS | {"switch": "tor-0-1", "stage": "egress"}
    alerts = told_during(
        12,
        LOSS | {"for": 4, "rate": 0.01, "direction": "down", "queue": "storage"},
        LOSS | {"at": 5, "rate": 0.01, "direction": "down", "queue": "default"},
        tor | {"for": 4, "direction": "down"},
        tor | {"at": 5, "direction": "up", "stage": "ingress"},
        classes=["default", "storage"],
    )
    before, after = ({event.switch: event for at, event in alerts if at < until} for until in (5, 12))
    assert (before["leaf-1-1"].traffic_class, before["tor-0-1"].direction) == ("storage", "down")
    assert after["leaf-1-1"].traffic_class != "storage" and after["tor-0-1"].direction != "down"


def test_a_link_that_one_end_is_alerted_for_does_not_page_again_from_the_other() -> None:
    """With the rack down no reply dies on the link, so its first alert has only loopbacks to stay open by."""
    dead = {"switch": "tor-0-1", "peer": "leaf-0-0", "direction": "up", "stage": "egress", "rate": 1}
    alerts = told_during(48, LOSS | dead, {"at": 4, "kind": "host_down", "rack": "tor-0-1"})
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing"]


def test_a_mended_links_alert_ends_though_its_far_end_has_no_mirror_and_ends_no_ip_in_ip() -> None:
    alerts = told_during(
        55,
        {"at": 0, "kind": "decap_limit", "switch": "leaf-1-0", "per_second": 0},
        LOSS
        | {
            "at": 5,
            "for": 4,
            "switch": "spine-0-0",
            "peer": "leaf-1-0",
            "rate": 0.05,
            "direction": "down",
            "stage": "egress",
        },
        {"at": 9, "kind": "mirror_off", "switch": "leaf-1-0"},
    )
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing", "resolved"]


def test_a_links_alert_does_not_end_while_it_still_loses_though_its_far_end_has_no_mirror() -> None:
    link = {"at": 5, "switch": "spine-0-0", "peer": "leaf-1-0", "rate": 0.05, "direction": "down", "stage": "egress"}
    alerts = told_during(
        50,
        {"at": 0, "kind": "decap_limit", "switch": "leaf-1-0", "per_second": 0},
        LOSS | link,
        {"at": 9, "kind": "mirror_off", "switch": "leaf-1-0"},
    )
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing"]


def test_no_all_clear_is_given_while_no_copy_arrives() -> None:
    alerts = told_during(
        52,
        LOSS | {"switch": "tor-0-1", "direction": "down", "rate": 0.3, "for": 4},
        LOSS | {"switch": "tor-0-2", "direction": "up", "rate": 0.02, "for": 4},
        LOSS | {"switch": "tor-1-1", "direction": "down", "stage": "egress", "rate": 0.01},
        LOSS | {"switch": "tor-1-2", "direction": "up", "rate": 0.01},
        {"at": 12, "kind": "mirror_off", "switch": "*"},
        settings={"promise": {"loss": 0.01}},
    )
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing"] * 4


def test_no_all_clear_is_given_for_corruption_that_only_a_stopped_mirrors_copies_showed() -> None:
    tors = ("tor-0-0", "tor-0-1", "tor-1-0", "tor-1-1")
    fault = {"at": 0, "kind": "corruption", "rate": 0.2, "direction": "down", "stage": "egress"}
    alerts = told_during(
        50,
        *(fault | {"switch": tor, "keeps_checksum": True} for tor in tors),
        {"at": 6, "kind": "mirror_off", "switch": "tor-*-[01]"},
        settings={"promise": {"loss": 0.01}},
    )
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing"] * 4


def test_no_all_clear_is_given_for_the_port_of_a_host_that_is_off_below_a_leaf_without_a_mirror() -> None:
    alerts = told_during(
        50,
        LOSS | {"switch": "tor-1-1", "peer": "host-1-1-2", "rate": 0.05, "direction": "up"},
        LOSS | {"switch": "leaf-1-0", "peer": "tor-1-0", "rate": 0.02},
        {"at": 6, "kind": "host_off", "host": "host-1-1-2"},
        {"at": 6, "kind": "mirror_off", "switch": "leaf-1-0"},
        {"at": 6, "kind": "mirror_off", "switch": "tor-1-0"},
        fabric=FABRIC | {"tors_per_pod": 2},
    )
    states = [event.state for _, event in alerts if event.switch == "tor-1-1"]
    assert states[0] == "firing" and "resolved" not in states


UPLINK = {"at": 0, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-0", "direction": "up", "stage": "egress"}
NO_BUSY_HOSTS = {name: value for name, value in NOISE.items() if name != "busy_hosts"}
NO_IP_IN_IP = {"at": 5, "kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0}


def test_small_replies_give_no_all_clear_for_an_uplink_that_loses_large_packets() -> None:
    alerts = told_during(42, UPLINK | {"rate": 0.05, "min_bytes": 1000}, NO_IP_IN_IP)
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing"]


def test_small_replies_give_no_all_clear_for_large_packets_on_links_that_are_named_from_their_tors(monkeypatch) -> None:
    """Either end may be the first to prove a link, so here the leaves are held back for the first seconds."""

    def check_tors_first(evidence, weighing, now: float):
        is_held = now - ZERO < 7 and evidence.site.name_of(weighing.fault["node"]).startswith("leaf")
        return Wait.far_end if is_held else check(evidence, weighing, now)

    monkeypatch.setattr("hopsight.localizer.search.trials.check", check_tors_first)
    large, events = UPLINK | {"at": 3, "rate": 0.05, "min_bytes": 1000}, []
    for tor, leaf in (("tor-0-1", "leaf-0-0"), ("tor-1-1", "leaf-1-1")):
        events += [large | {"switch": tor, "peer": leaf}, NO_IP_IN_IP | {"at": 12, "switch": leaf}]
    alerts = told_during(62, *events, noise=NO_BUSY_HOSTS)
    said = sorted((event.switch, event.state) for _, event in alerts if event.state != "updated")
    assert said == [("tor-0-1", "firing"), ("tor-1-1", "firing")]


def test_small_replies_give_an_all_clear_for_an_uplink_that_lost_replies_too() -> None:
    alerts = told_during(45, UPLINK | {"rate": 0.05, "for": 8}, NO_IP_IN_IP)
    assert [event.state for _, event in alerts if event.state != "updated"] == ["firing", "resolved"]


@pytest.mark.parametrize(
    ("fault", "states"),
    [
        pytest.param({"rate": 1}, ["firing"], id="dead"),
        pytest.param({"kind": "blackhole", "rate": 0.2}, ["firing"], id="a black hole"),
        pytest.param({"kind": "blackhole", "rate": 0.2, "for": 9}, ["firing", "resolved"], id="mended"),
    ],
)
def test_an_uplink_to_a_leaf_that_goes_dark_is_cleared_only_if_mended(fault: dict, states: list) -> None:
    eaten = UPLINK | {"switch": "leaf-0-0", "peer": "tor-0-1", "stage": "ingress", "eats_mirror": True}
    alerts = told_during(52, eaten | fault, NO_IP_IN_IP, {"at": 7, "kind": "mirror_off", "switch": "leaf-0-0"})
    assert {alerts[0][1].switch, alerts[0][1].peer} == {"leaf-0-0", "tor-0-1"}
    assert [event.state for _, event in alerts if event.state != "updated"] == states


@pytest.mark.parametrize(
    ("lasts", "states"), [({}, ["firing"]), ({"for": 9}, ["firing", "resolved"])], ids=["bad", "mended"]
)
def test_a_black_hole_that_is_named_from_a_leaf_that_goes_dark_is_cleared_only_if_mended(
    lasts: dict, states: list, monkeypatch
) -> None:
    """The replies that it loses are then last seen at the ToR, and only those that get through name the leaf. Either
    end may be the first to prove the link, so here the ToR is held back until the leaf stops ending IP-in-IP."""

    def check_leaf_first(evidence, weighing, now: float):
        is_held = now - ZERO < 7 and evidence.site.name_of(weighing.fault["node"]) == "tor-0-1"
        return Wait.far_end if is_held else check(evidence, weighing, now)

    monkeypatch.setattr("hopsight.localizer.search.trials.check", check_leaf_first)
    alerts = told_during(
        58,
        UPLINK | {"at": 3, "kind": "blackhole", "rate": 0.2} | lasts,
        NO_IP_IN_IP | {"at": 7},
        {"at": 10, "kind": "mirror_off", "switch": "leaf-0-0"},
        noise=NO_BUSY_HOSTS,
    )
    assert (alerts[0][1].switch, alerts[0][1].peer) == ("leaf-0-0", "tor-0-1")
    assert [event.state for _, event in alerts if event.state != "updated"] == states
