"""No all-clear while the loss goes on where no copy can place it."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}


def states(duration: float, *events: dict) -> list[str]:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": events}))
    simulation.run(until=duration)
    told = [(round(at - ZERO, 1), event.state) for at, event in simulation.ledger.alerts]
    return [state for at, state in told if at < duration and state != "updated"]


def test_an_uplink_to_a_leaf_without_ip_in_ip_is_not_cleared_when_its_tor_goes_dark() -> None:
    hole = {"at": 2, "kind": "blackhole", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.2, "direction": "up"}
    no_ip_in_ip = {"at": 6, "kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0}
    dark = {"at": 8, "kind": "mirror_off", "switch": "tor-0-1"}
    assert states(48, hole | {"eats_mirror": True}, no_ip_in_ip, dark) == ["firing"]


@pytest.mark.parametrize(
    ("lasts", "told"), [({}, ["firing"]), ({"for": 8}, ["firing", "resolved"])], ids=["bad", "mended"]
)
def test_a_tors_black_hole_is_cleared_only_if_mended_once_its_mirror_stops(lasts: dict, told: list) -> None:
    hole = {"at": 1, "kind": "blackhole", "switch": "tor-0-1", "rate": 0.05, "direction": "down", "stage": "egress"}
    assert states(46, hole | lasts, {"at": 6, "kind": "mirror_off", "switch": "tor-0-1"}) == told


@pytest.mark.parametrize("direction", ["any", "up"])
def test_a_dead_spine_that_comes_back_as_a_black_hole_is_not_cleared_without_ip_in_ip(direction: str) -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    dead = {"at": 3, "for": 7, "kind": "switch_down", "switch": "spine-0-0"}
    hole = {"at": 10, "kind": "blackhole", "switch": "spine-0-0", "rate": 0.3, "eats_mirror": True}
    assert states(50, no_ip_in_ip, dead, hole | {"direction": direction}) == ["firing"]


@pytest.mark.parametrize("seed", [1, 2, 4, 5, 7])
def test_a_tor_is_not_named_for_a_black_hole_of_a_leaf_without_ip_in_ip(seed: int) -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0}
    hole = {"at": 2, "kind": "blackhole", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.2, "direction": "up"}
    fields = {"seed": seed, "duration": 30, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    fields |= {"probe_budget": 200, "events": [no_ip_in_ip, hole | {"eats_mirror": True}]}
    firing = Simulation(Scenario.model_validate(fields)).run().firing
    assert all(alert.switch == "leaf-0-0" or alert.peer == "leaf-0-0" for alert in firing)


def test_a_leaf_without_ip_in_ip_is_named_for_its_black_hole() -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0}
    hole = {"at": 2, "kind": "blackhole", "switch": "leaf-0-0", "peer": "tor-0-1", "rate": 0.2, "direction": "up"}
    fields = {"seed": 1, "duration": 12, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    fields |= {"events": [no_ip_in_ip, hole | {"eats_mirror": True}]}
    firing = Simulation(Scenario.model_validate(fields)).run().firing
    assert [{alert.switch, alert.peer} for alert in firing] == [{"leaf-0-0", "tor-0-1"}]


def test_a_tors_own_black_hole_is_not_put_on_its_link_to_the_other_leaf() -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0}
    hole = {"at": 2, "kind": "blackhole", "switch": "tor-0-1", "rate": 0.1, "direction": "up", "stage": "egress"}
    fields = {"seed": 2, "duration": 14, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    fields |= {"events": [no_ip_in_ip, hole | {"eats_mirror": True}]}
    firing = Simulation(Scenario.model_validate(fields)).run().firing
    assert [(alert.switch, alert.peer) for alert in firing] == [("tor-0-1", None)]


def named_beside_a_leaf_without_ip_in_ip(fault: dict, seed: int, duration: float) -> list[tuple]:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "leaf-0-0", "per_second": 0}
    fields = {"seed": seed, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    fields |= {"events": [no_ip_in_ip, {"at": 2, "kind": "loss", "rate": 0.01, "stage": "egress"} | fault]}
    return [(alert.switch, alert.peer) for alert in Simulation(Scenario.model_validate(fields)).run().firing]


def test_the_other_leaf_is_not_paged_for_the_replies_that_a_tor_eats_at_random() -> None:
    loss = {"switch": "tor-0-1", "direction": "up", "eats_mirror": True}
    assert named_beside_a_leaf_without_ip_in_ip(loss, 9220002, 10) == [("tor-0-1", None)]


def test_a_tors_link_to_the_other_leaf_is_named_for_its_own_loss() -> None:
    loss = {"switch": "leaf-0-1", "peer": "tor-0-1", "direction": "down"}
    assert [{*ends} for ends in named_beside_a_leaf_without_ip_in_ip(loss, 9220002, 5)] == [{"leaf-0-1", "tor-0-1"}]


def test_the_other_leaf_is_named_for_what_it_loses_on_all_of_its_links_down() -> None:
    loss = {"switch": "leaf-0-1", "direction": "down"}
    assert named_beside_a_leaf_without_ip_in_ip(loss, 9220004, 12) == [("leaf-0-1", None)]


def test_a_tors_black_hole_that_leaves_its_copies_is_not_missed() -> None:
    hole = {"kind": "blackhole", "switch": "tor-0-1", "rate": 0.1, "direction": "up"}
    assert named_beside_a_leaf_without_ip_in_ip(hole, 9220001, 12) == [("tor-0-1", None)]


@pytest.mark.parametrize("direction", ["down", "any"])
def test_a_mended_leaf_is_cleared_though_its_twin_eats_replies_above_tors_without_ip_in_ip(direction: str) -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 0}
    mended = {"at": 3, "for": 3, "kind": "loss", "switch": "leaf-1-0", "rate": 0.02, "direction": direction}
    twin = {"at": 8, "kind": "loss", "switch": "leaf-1-1", "rate": 0.1, "direction": "up", "eats_mirror": True}
    assert states(46 if direction == "down" else 66, no_ip_in_ip, mended, twin) == ["firing", "firing", "resolved"]


def test_a_mended_leaf_that_had_eaten_replies_is_cleared_though_its_twin_now_does() -> None:
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 0}
    eats = {"kind": "loss", "rate": 0.1, "direction": "up", "eats_mirror": True}
    mended, twin = eats | {"at": 3, "for": 5, "switch": "leaf-0-0"}, eats | {"at": 10, "switch": "leaf-0-1"}
    told = states(69, no_ip_in_ip, mended, twin)
    assert told[:2] == ["firing", "firing"]
    assert told[2:] == ["resolved"], "it stays open"
