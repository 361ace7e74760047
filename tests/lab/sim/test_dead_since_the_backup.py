"""The ledger goes back to a backup while the analyzers restart. What happened to a switch in between is forgotten."""

import pytest

from hopsight.base.records import Publication
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
GAP = {"at": 6, "for": 2, "kind": "kill", "process": "analyzer-0"}
DIES = {"at": 6.5, "kind": "switch_down", "switch": "spine-1-0"}
CUTS_OFF = {"at": 6.5, "kind": "loss", "switch": "tor-0-1", "rate": 1, "direction": "down", "stage": "egress"}


@pytest.mark.parametrize("fault", [DIES, CUTS_OFF | {"eats_mirror": True}], ids=["dead", "it cuts off its rack"])
def test_a_switch_that_has_died_is_paged(fault: dict) -> None:
    fields = {"seed": 9250001, "duration": 18, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": [GAP, fault]}
    simulation = Simulation(Scenario.model_validate(fields))

    def restore(at: float, _: object) -> None:
        if 7 <= at < 8:  # it leaves no view
            simulation.ledger._newest = Publication(simulation.ledger.read_coverage()[0].revision, None)

    assert [alert.switch for alert in simulation.run(restore).firing] == [fault["switch"]]
