"""Two causes at once, of which one was put on the wrong switch or the wrong part."""

import math

import pytest
from known_bugs import assert_none

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
DEATHS = {"at": 1, "kind": "switch_down", "switch": "spine-0-0"}, {"at": 2, "kind": "switch_down", "switch": "tor-0-1"}


def run(duration: float, *events: dict, seed: int = 1, until: float = math.inf, **fabric: object) -> Record:
    fields = {"seed": seed, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"duration": duration, "events": events})).run(until=until)


def peers_named(record: Record, switch: str) -> list[str | None]:
    return [alert.peer for alert in record.claims if alert.switch == switch]


def test_a_dead_tor_below_a_dead_spine_is_not_put_on_one_link() -> None:
    """Few routed probes get to its link from the leaf below that spine, so few die there."""
    assert set(peers_named(run(5, *DEATHS), "tor-0-1")) == {None}


def test_a_dead_tor_is_paged_below_its_leafs_only_spine_which_is_dead_too() -> None:
    assert peers_named(run(5, *DEATHS, spines_per_plane=1), "tor-0-1")


def test_a_dead_tor_below_its_leafs_only_and_dead_spine_is_not_put_on_one_link() -> None:
    assert peers_named(run(5, *DEATHS, spines_per_plane=1), "tor-0-1")[-1] is None


def test_a_tors_dead_link_below_a_dead_spine_is_named_as_a_link() -> None:
    link = {"at": 2, "kind": "loss", "rate": 1, "switch": "leaf-0-1", "peer": "tor-0-1", "stage": "egress"}
    record = run(7, DEATHS[0], link, spines_per_plane=1)
    assert set(peers_named(record, "tor-0-1")) == {"leaf-0-1"}
    assert not findings_of(record).problems


def test_an_open_alert_does_not_move_to_a_link_whose_far_end_is_in_maintenance() -> None:
    events = [
        {"at": 0, "for": 5, "kind": "loss", "switch": "tor-0-1", "rate": 0.003},
        {"at": 3, "kind": "maintenance", "switch": "leaf-0-0"},
        {"at": 6, "kind": "loss", "switch": "leaf-0-0", "rate": 0.05, "peer": "tor-0-1", "eats_mirror": True},
    ]
    assert set(peers_named(run(11, *events), "tor-0-1")) == {None}


def test_no_top_switch_is_named_when_every_prober_loses_nearly_all() -> None:
    loss = {"at": 1, "kind": "prober_loss", "rate": 0.99, "direction": "down"}
    record = run(8, loss | {"prober": "prober-0"}, loss | {"prober": "prober-1"})
    assert not record.alerts
    assert {("prober_loss", "prober-0"), ("prober_loss", "prober-1")} <= record.coverage[8].notices


def test_a_tors_loss_is_put_on_all_of_it_in_time_though_one_of_its_leaves_loses_as_much() -> None:
    loss = {"kind": "loss", "rate": 0.001, "direction": "down"}
    tor, leaf = {"at": 0.5, "switch": "tor-1-1", "eats_mirror": True}, {"at": 0.6, "switch": "leaf-1-1"}
    for seed in (2, 3):  # in which it is first put on the link to its other leaf
        assert not findings_of(run(14, loss | tor, loss | leaf | {"stage": "egress"}, seed=seed)).problems


def test_a_switch_that_was_off_beside_its_dead_twin_is_not_named_when_it_is_back(causes_paged) -> None:
    """The two share a page, which is filed under either. The other order is in test_sound_switches.py."""
    off, dies = ({"at": 2.5, "kind": kind} for kind in ("switch_off", "switch_down"))
    fabric = {"tors_per_pod": 4, "leaves_per_pod": 3, "spines_per_plane": 3, "hosts_per_tor": 12, "spine_chips": 2}
    record = run(7, off | {"switch": "spine-0-0"}, dies | {"switch": "spine-0-1"}, **fabric)
    assert not [str(alert) for alert in record.claims if alert.switch == "spine-0-0" and not alert.is_of_group]
    assert causes_paged(record) == [{("fault", "spine-0-0", "spine-0-1")}]


def test_a_top_switch_that_eats_probes_is_named_beside_a_prober_that_loses_more() -> None:
    prober = {"at": 1, "kind": "prober_loss", "prober": "prober-0", "rate": 0.05, "direction": "down"}
    top = {"at": 4, "kind": "loss", "switch": "border-0", "rate": 0.02, "direction": "down", "eats_mirror": True}
    assert_none(findings_of(run(15, prober, top)).problems)


def test_black_holes_for_replies_at_all_tors_of_a_pod_are_both_named() -> None:
    hole = {"at": 3, "kind": "blackhole", "direction": "up"}
    holes = hole | {"switch": "tor-0-1", "rate": 0.1}, hole | {"switch": "tor-0-0", "rate": 0.02}
    assert not findings_of(run(14, *holes, tors_per_pod=2)).problems


@pytest.fixture(scope="module")
def dead_uplink_without_a_mirror() -> Record:
    uplink = {"at": 5, "kind": "loss", "switch": "tor-0-1", "peer": "leaf-0-0", "rate": 1, "direction": "up"}
    return run(15, uplink | {"stage": "egress"}, unmirrored=["tor-0-1"])


def test_no_leaf_is_named_for_the_replies_that_a_tor_without_a_mirror_drops(dead_uplink_without_a_mirror) -> None:
    """A few of those probes lack the leaf's copy by chance."""
    record = dead_uplink_without_a_mirror
    assert not peers_named(record, "leaf-0-1")
    assert not [problem for problem in findings_of(record).problems if problem.check == "alert_evidence"]


def test_a_tor_without_a_mirror_that_drops_replies_gets_a_notice(dead_uplink_without_a_mirror: Record) -> None:
    assert any(("unobserved_loss", "tor-0-1") in each.notices for each in dead_uplink_without_a_mirror.coverage)


def test_a_link_whose_far_end_is_in_maintenance_does_not_keep_a_mended_switchs_alert_open() -> None:
    events = [
        {"at": 0, "for": 3, "kind": "loss", "switch": "tor-0-1", "rate": 0.005, "direction": "down", "stage": "egress"},
        {"at": 2, "kind": "maintenance", "switch": "leaf-0-0"},
        {"at": 4, "kind": "loss", "switch": "leaf-0-0", "rate": 0.05, "peer": "tor-0-1", "stage": "egress"},
    ]
    resolved = [
        alert for alert in run(42, *events, until=42).alerts if alert.state == "resolved" and alert.seen_at < 42
    ]
    assert [alert.switch for alert in resolved] == ["tor-0-1"]


def test_a_leaf_does_not_read_healthy_while_it_drops_what_an_alerted_tor_sends_east_west() -> None:
    tor = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.05, "direction": "down", "stage": "egress"}
    leaf = {"at": 3, "kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.05, "direction": "across"}
    readings = [reading for reading in run(16, tor, leaf).coverage if 13 < reading.seen_at <= 16]
    assert all("leaf-0-0" in reading.not_healthy for reading in readings), "the leaf read healthy"


def test_a_leaf_is_paged_for_far_less_east_west_loss_if_the_alerted_tor_loses_only_at_its_hosts() -> None:
    tor = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.02, "direction": "down", "stage": "egress"}
    leaf = {"at": 8, "kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.003, "direction": "across"}
    assert peers_named(run(18, tor, leaf), "leaf-0-0")[-1:] == ["tor-0-1"]


def test_a_leaf_is_paged_for_far_more_east_west_loss_if_the_alerted_tor_loses_loopbacks_too() -> None:
    tor = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.002}
    leaf = {"at": 8, "kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.2, "direction": "across"}
    assert peers_named(run(18, tor, leaf), "leaf-0-0")[-1:] == ["tor-0-1"]


def test_a_leaf_does_not_read_healthy_if_it_and_the_alerted_tor_lose_about_as_much() -> None:
    tor = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.02}
    leaf = {"at": 8, "kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.05, "direction": "across"}
    assert all("leaf-0-0" in it.not_healthy for it in run(21, tor, leaf, until=21).coverage if 18 < it.seen_at <= 21)


def test_a_leaf_does_not_read_healthy_if_it_loses_far_less_than_the_alerted_tor() -> None:
    tor = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.4}
    leaf = {"at": 3, "kind": "loss", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.003, "direction": "across"}
    readings = [reading for reading in run(19, tor, leaf).coverage if 13 < reading.seen_at <= 19]
    assert all("leaf-0-0" in reading.not_healthy for reading in readings), "the leaf read healthy"


def test_a_top_switch_that_eats_probes_is_not_put_on_the_sound_probers_link() -> None:
    prober = {"at": 1, "kind": "prober_loss", "prober": "prober-0", "rate": 0.05, "direction": "down"}
    top = {"at": 4, "kind": "loss", "switch": "border-0", "rate": 0.02, "direction": "down", "eats_mirror": True}
    assert peers_named(run(15, prober, top), "border-0")[-1] is None, "it names a link"
