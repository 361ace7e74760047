"""A dead uplink of a leaf takes replies with the leaf's copies of them, so they are last seen at their ToRs."""

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 3, "spines_per_plane": 3, "borders": 2, "hosts_per_tor": 12}
LINK = {"switch": "leaf-0-0", "peer": "spine-0-1"}


def test_a_tor_that_no_loopback_can_clear_is_not_paged_for_them() -> None:
    events = [
        {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 20000, "burst": 500},
        {"at": 0, "kind": "decap_limit", "switch": "tor-0-1", "per_second": 0},
        {"at": 2, "kind": "loss", "rate": 1, "stage": "egress", "eats_mirror": True} | LINK,
    ]
    fields = {"seed": 2, "duration": 7, "cluster": {"analyzers": 1}, "noise": {"mirror_loss": 0.01}, "events": events}
    fabric = FABRIC | {"mirror_egress": False, "erspan": 1}
    record = Simulation(Scenario.model_validate(fields | {"fabric": fabric})).run()
    assert record.firing and {alert.switch for alert in record.claims} <= set(LINK.values())
