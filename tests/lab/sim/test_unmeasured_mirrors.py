"""Where spines end no IP-in-IP, only routed probes can show that the mirrors around them are policed."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation


def test_no_switch_is_paged_there_for_the_replies_that_a_prober_loses() -> None:
    fabric = {"pods": 3, "tors_per_pod": 6, "leaves_per_pod": 2, "spines_per_plane": 3, "borders": 3}
    events = [
        {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 10000, "burst": 250},
        {"at": 0, "kind": "decap_limit", "switch": "spine-*", "per_second": 0},
        {"at": 0, "kind": "decap_limit", "switch": "tor-1-5", "per_second": 0},
        {"at": 4, "kind": "prober_loss", "prober": "prober-1", "direction": "up", "rate": 0.012},
    ]
    fields = {"duration": 12, "fabric": fabric | {"hosts_per_tor": 24, "nics_per_host": 2}, "events": events}
    scenario = Scenario.model_validate(fields | {"cluster": {"analyzers": 1}, "classes": ["default", "storage"]})
    assert not Simulation(scenario).run().firing
