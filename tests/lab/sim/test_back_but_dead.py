"""A switch is off for a while, as for a reboot. Then its links come up, but it forwards nothing."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}
BACK_AT = 18


@pytest.mark.parametrize("switch", ["leaf-0-0", "spine-0-0"])
def test_a_switch_that_comes_back_dead_is_paged_at_once_and_its_neighbours_are_not(switch: str) -> None:
    off = {"at": 1, "for": BACK_AT - 1, "kind": "switch_off", "switch": switch}
    events = [off, {"at": BACK_AT, "kind": "switch_down", "switch": switch}]
    fields = {"seed": 1, "duration": BACK_AT + 4, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    firing = Simulation(Scenario.model_validate(fields)).run().firing
    assert [(alert.switch, BACK_AT < alert.seen_at < BACK_AT + 4) for alert in firing] == [(switch, True)]
