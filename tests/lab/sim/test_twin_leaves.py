"""Both leaves of a pod lose on their way down, which looks much like all of its ToRs losing on their way in."""

import math

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
LOSS = {"at": 1, "kind": "loss", "direction": "down", "stage": "egress"}


def simulate(duration: float, *events: dict, until: float = math.inf) -> Record:
    fields = {"duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    return Simulation(Scenario.model_validate(fields)).run(until=until)


def run(*rates: float) -> Record:
    return simulate(
        14, *(LOSS | {"switch": f"leaf-0-{number}", "rate": rate} for number, rate in enumerate(rates)), until=14
    )


def test_leaves_that_lose_at_equal_rates_give_their_pod_a_notice_that_stays() -> None:
    readings = [reading for reading in run(0.05, 0.05).coverage if 11 <= reading.seen_at <= 14]
    named = [{switch for kind, switch in reading.notices if kind == "ambiguous_loss"} for reading in readings]
    assert named and all(each and each <= {"leaf-0-0", "leaf-0-1", "tor-0-0", "tor-0-1"} for each in named)


def test_the_worse_of_two_leaves_that_lose_at_unequal_rates_is_paged() -> None:
    assert "leaf-0-0" in {alert.switch for alert in run(0.05, 0.02).claims if alert.seen_at < 11}


def test_above_lossy_tors_a_leaf_is_not_the_worse_because_its_twin_was_off() -> None:
    eaten = LOSS | {"stage": "ingress", "eats_mirror": True, "rate": 0.04}
    off = {"at": 0, "for": 5, "kind": "switch_off", "switch": "leaf-0-1"}
    record = simulate(7, eaten | {"switch": "tor-0-0"}, eaten | {"switch": "tor-0-1"}, off)
    assert not [alert for alert in record.claims if alert.switch.startswith("leaf")]
