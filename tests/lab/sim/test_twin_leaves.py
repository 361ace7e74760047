"""Both leaves of a pod lose on their way down, which looks much like all of its ToRs losing on their way in."""

from functools import cache

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 3, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}
LOSS = {"at": 1, "kind": "loss", "direction": "down", "stage": "egress"}


@cache
def run(*rates: float) -> Record:
    events = [LOSS | {"switch": f"leaf-0-{number}", "rate": rate} for number, rate in enumerate(rates)]
    fields = {"duration": 14, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "events": events}
    return Simulation(Scenario.model_validate(fields)).run()


def test_at_equal_rates_the_pod_has_a_notice_that_stays() -> None:
    readings = [reading for reading in run(0.05, 0.05).coverage if 11 <= reading.seen_at <= 14]
    named = [{switch for kind, switch in reading.notices if kind == "ambiguous_loss"} for reading in readings]
    assert named and all(each and each <= {"leaf-0-0", "leaf-0-1", "tor-0-0", "tor-0-1"} for each in named)


def test_at_unequal_rates_the_worse_is_paged() -> None:
    assert "leaf-0-0" in {alert.switch for alert in run(0.05, 0.02).claims if alert.seen_at < 11}
