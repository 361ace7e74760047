"""Every node starts anew on a backup that holds an alert as open. Other trouble nearby must not pass for its fault."""

import functools
import math

import pytest

from hopsight.base.records import AlertEvent
from hopsight.status.coverage import Picture
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR = "tor-0-1"
FAULTS = {
    "quiet": {"kind": "loss", "switch": TOR, "rate": 0.001, "direction": "down"},
    "of replies": {"kind": "loss", "switch": TOR, "rate": 0.02, "direction": "up"},
}
TROUBLES = {
    "congestion": {"kind": "congestion", "switch": TOR, "rate": 0.02, "direction": "down"},
    "a lossy leaf": {"kind": "loss", "switch": "leaf-0-0", "rate": 0.005, "eats_mirror": True},
    "a stalled rack": {"kind": "host_stall", "rack": TOR, "delay_ms": [3000, 6000], "drop": 1},
}


def simulation_of(*events: dict, seed: int = 9210001, duration: float = 10) -> Simulation:
    fields = {"seed": seed, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate(fields | {"events": [{"at": 0} | event for event in events]}))


@functools.cache
def alert_for(fault: str) -> AlertEvent:
    (simulation := simulation_of(FAULTS[fault], seed=9210000)).run()
    return simulation.ledger.latest_alerts()[TOR].model_copy(update={"seq": 1, "state": "firing"})


def stands_at(restored: AlertEvent, *events: dict, until: float = math.inf) -> float:
    simulation, times = simulation_of(*events), [math.inf]
    simulation.ledger._latest[TOR] = restored
    simulation.run(lambda at, picture: times.append(at) if TOR in picture.standing else None, until)
    return min(times)


@pytest.mark.parametrize(
    ("fault", "trouble"), [("quiet", "congestion"), ("quiet", "a lossy leaf"), ("of replies", "a stalled rack")]
)
def test_one_that_was_mended_does_not_stand(fault: str, trouble: str) -> None:
    assert stands_at(alert_for(fault), TROUBLES[trouble]) == math.inf


@pytest.mark.parametrize("troubles", [[], ["a lossy leaf"], ["a stalled rack"]], ids=str)
def test_one_whose_fault_goes_on_stands_in_time_to_page(troubles: list[str]) -> None:
    assert stands_at(alert_for("quiet"), FAULTS["quiet"], *(TROUBLES[name] for name in troubles), until=9) < 9


def test_a_localizer_that_saw_it_end_puts_the_warning_of_congestion_back() -> None:
    simulation, fired = simulation_of(TROUBLES["congestion"], duration=16), alert_for("quiet")
    latest, stood = simulation.ledger._latest, []
    latest[TOR] = fired.model_copy(update={"seq": 2, "state": "resolved", "at": fired.at + 1e-6})

    def watch(at: float, picture: Picture) -> None:
        if at == 8:
            assert latest[TOR].kind == "congestion"
            latest[TOR] = fired
        elif at > 10 and TOR in picture.standing:
            stood.append(latest[TOR].kind)

    simulation.run(watch)
    assert (set(stood), latest[TOR].severity) == ({"congestion"}, "warning")


def test_a_later_fault_does_not_inherit_a_restored_alerts_acknowledgement() -> None:
    simulation, fired = simulation_of(FAULTS["of replies"]), alert_for("quiet")
    latest = simulation.ledger._latest
    latest[TOR] = fired.model_copy(update={"seq": 3, "state": "resolved", "at": fired.at + 1e-6})

    def watch(at: float, picture: Picture) -> None:
        if at == 4:
            assert latest[TOR].state != "resolved"
            latest[TOR] = fired.model_copy(update={"seq": 2, "state": "acknowledged"})

    simulation.run(watch)
    since = [event.state for at, event in simulation.ledger.alerts if event.switch == TOR and at > ZERO + 4]
    assert since[:2] == ["resolved", "firing"]
