"""A change of topology moves a pod into another cell, or removes a switch while a prober is down."""

import pytest

from hopsight_lab.network.churn import Edit
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 4, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 12}
MOVES_POD_2 = Edit(gone="tor-0-2")  # which then fits in the cell of pods 0 and 1


def simulation(duration: float, *events: dict, **more: object) -> Simulation:
    fields = {"duration": duration, "fabric": FABRIC, "probing": {"headroom": 1, "cell_size": 14}, "events": events}
    return Simulation(Scenario.model_validate(fields | {"topology_churn": {}} | more))


def loss(at: float, switch: str) -> dict:
    return {"at": at, "kind": "loss", "switch": switch, "rate": 0.01, "direction": "down"}


@pytest.mark.parametrize("is_second", [False, True], ids=["alone", "just after another change"])
def test_faults_in_a_pod_that_has_just_moved_and_in_its_new_cell_are_paged_in_time(is_second: bool):
    run, first = simulation(12, loss(6, "tor-2-1"), loss(6, "tor-1-1")), [Edit(gone="tor-3-0")] * is_second
    if is_second:
        run.change_topology(2.5, *first, Edit(unlinked=("tor-1-0", "leaf-1-0")))
    run.change_topology(4, *first, MOVES_POD_2)
    assert {alert.switch for alert in run.run(until=12).firing} == {"tor-2-1", "tor-1-1"}


def test_a_pod_that_moves_and_its_new_cell_stay_healthy():
    run = simulation(16)
    run.change_topology(10, MOVES_POD_2)
    doubted = {name for it in run.run(until=16).coverage if it.seen_at >= 10 for name in it.not_healthy}
    assert not doubted & {"tor-2-1", "tor-1-1"}, "unchanged switches were not healthy"


def test_a_removed_switchs_alert_resolves_while_a_prober_is_down():
    events = loss(0, "tor-1-1"), {"at": 2, "kind": "kill", "process": "prober-1"}
    run = simulation(30, *events, fabric=FABRIC | {"pods": 2}, probing={"headroom": 1})
    run.change_topology(4, Edit(gone="tor-1-1"))
    told = [(alert.switch, alert.state) for alert in run.run(until=24).alerts if alert.state in ("firing", "resolved")]
    assert told == [("tor-1-1", "firing"), ("tor-1-1", "resolved")]
