"""A black hole and random loss are told apart by what becomes of a lost flow that is sent again."""

from itertools import groupby

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep.jobs import Job, scenario_of

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}


def kinds_told(switch: str, *faults: dict, **fabric: object) -> list[str]:
    fields = {"seed": 1, "duration": 8, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE}
    simulation = Simulation(Scenario.model_validate(fields | {"events": [{"at": 0.5} | fault for fault in faults]}))
    simulation.run()
    return [event.kind for _, event in simulation.ledger.alerts if event.switch == switch]


def test_heavy_bit_errors_are_never_called_a_black_hole() -> None:
    fault = {"kind": "loss", "switch": "leaf-1-1", "direction": "up", "rate": 0.6, "per_bytes": 1500}
    assert set(kinds_told("leaf-1-1", fault)) == {"loss"}


def test_a_spine_that_corrupts_all_that_goes_up_is_paged() -> None:
    fault = {"kind": "corruption", "switch": "spine-0-0", "direction": "up", "rate": 1}
    assert kinds_told("spine-0-0", fault)[-1] == "corruption"


def test_bit_errors_that_take_every_large_packet_keep_one_kind() -> None:
    """Both loss and corruption are true of bit errors. Their rate reads high or low by the sizes that the trial last
    sent."""
    fault = {"kind": "loss", "switch": "border-0", "stage": "egress", "rate": 1, "per_bytes": 1500}
    assert len([*groupby(kinds_told("border-0", fault, borders=4))]) <= 2


def test_a_black_hole_is_called_one_at_a_tor_without_egress_copies() -> None:
    fault = {"kind": "blackhole", "switch": "tor-1-1", "direction": "down", "rate": 0.003}
    louder = fault | {"switch": "tor-0-1", "rate": 0.07}
    above = fault | {"switch": "leaf-0-0", "direction": "up", "rate": 0.01}
    assert kinds_told("tor-1-1", louder, fault, above, mirror_egress=False)[-1] == "blackhole"


@pytest.mark.parametrize(("switch", "seed"), [("leaf-0-1", 9130165), ("tor-0-1", 9130148)], ids=["leaf", "ToR"])
def test_short_outages_in_step_with_the_repeats_are_never_called_a_black_hole(switch: str, seed: int) -> None:
    fault = {"at": 1, "kind": "loss", "switch": switch, "rate": 1, "every": 0.0625, "active": 0.005}
    fields = {"seed": seed, "duration": 10, "fabric": FABRIC | {"tors_per_pod": 2}, "cluster": {"analyzers": 1}}
    noise = {name: value for name, value in NOISE.items() if name != "busy_hosts"}
    record = Simulation(Scenario.model_validate(fields | {"noise": noise, "events": [fault]})).run()
    assert {alert.kind for alert in record.alerts} == {"loss"}


@pytest.mark.parametrize("is_back", [False, True], ids=["for good", "until it is one again"])
def test_a_black_hole_that_turns_into_random_loss_does_not_go_to_and_fro(is_back: bool) -> None:
    fault = {"switch": "tor-1-2", "rate": 0.005, "direction": "down"}
    events = [fault | {"at": 3, "for": 11, "kind": "blackhole"}, fault | {"at": 14, "for": 10, "kind": "loss"}]
    events += [fault | {"at": 24, "kind": "blackhole"}] * is_back
    fields = {"seed": 9400028, "duration": 34 if is_back else 24, "fabric": FABRIC | {"hosts_per_tor": 12}}
    fields |= {"cluster": {"analyzers": 1}, "noise": NOISE | {"mirror_duplicate": 0.001, "clock_skew_ms": 200}}
    record = Simulation(Scenario.model_validate(fields | {"events": events})).run()
    kinds = [kind for kind, _ in groupby(alert.kind for alert in record.alerts)]
    assert kinds[kinds.index("blackhole") :] == ["blackhole", "loss"] + ["blackhole"] * is_back


def test_random_loss_is_not_called_a_black_hole_for_the_flows_that_a_neighbour_kills() -> None:
    """The lost flows' next hop is known only for loopbacks. The others are not on a second link for that."""
    quiet = {"at": 1, "rate": 0.001, "direction": "down"}
    hole = quiet | {"kind": "blackhole", "switch": "spine-1-1", "eats_mirror": True}
    loss = quiet | {"at": 1.6, "kind": "loss", "switch": "border-1", "stage": "egress"}
    fabric = {
        "pods": 2,
        "tors_per_pod": 2,
        "leaves_per_pod": 2,
        "spines_per_plane": 3,
        "borders": 2,
        "hosts_per_tor": 10,
    }
    fields = {"duration": 7, "fabric": fabric, "cluster": {"analyzers": 1}, "events": [hole, loss]}
    for seed in range(3):
        claims = Simulation(Scenario.model_validate(fields | {"seed": seed})).run(until=7).claims
        assert {alert.kind for alert in claims if alert.switch == "border-1"} == {"loss"}, seed


def test_outages_that_only_sprayed_probes_have_met_are_not_called_a_black_hole() -> None:
    """A third of the time is lost on one link. Each of those probes is a run of its own, as if the loss were random."""
    record = Simulation(scenario_of(Job("loud", 85001001))).run(until=5)
    assert {alert.kind for alert in record.alerts if alert.switch == "leaf-1-3"} == {"loss"}
