"""What a localizer drops must be freed at once. A process in a steady state may not look for cycles for an hour."""

import gc

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.tuning import ACTIVE_S
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
FAULT = {"at": 0, "kind": "loss", "switch": "tor-0-1", "rate": 0.01, "direction": "down"}
PAUSE = {"at": 3, "for": ACTIVE_S + 1, "kind": "pause", "process": "analyzer-0"}


def test_the_evidence_from_before_a_pause_is_freed_without_the_garbage_collector():
    simulation = Simulation(Scenario.model_validate({"duration": 11, "fabric": FABRIC, "events": [FAULT, PAUSE]}))
    gc.disable()
    try:
        assert simulation.run().alerts
        kept = [each for each in gc.get_objects() if type(each) is Evidence and each.site is simulation.site]
    finally:
        gc.enable()
    assert len(kept) == 3  # one for each localizer
    assert len({each._started_at for each in kept}) > 1
