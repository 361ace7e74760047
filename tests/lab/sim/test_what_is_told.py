"""Evidence and notices that were false beside a loud fault."""

from hopsight.lab.drill.checks.evidence import alert_evidence
from hopsight.lab.scenario import Scenario
from hopsight.lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 4, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 12}


def simulation(duration: float, *events: dict, **fields: object) -> Simulation:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events} | fields
    return Simulation(Scenario.model_validate(fields))


def test_a_dead_tors_alert_lists_no_loopbacks_that_leaves_without_ip_in_ip_dropped() -> None:
    no_decap = {"at": 0, "kind": "decap_limit", "switch": "leaf-*", "per_second": 0, "burst": 1}
    record = simulation(14, no_decap, {"at": 6, "kind": "switch_down", "switch": "tor-1-0"}).run()
    assert {alert.switch for alert in record.claims} == {"tor-1-0"}
    assert not [*alert_evidence(record)]


def test_replies_that_a_lossy_border_took_are_no_loss_at_the_last_hop() -> None:
    """Their ToR makes one copy of each, and in a fabric of two levels the border's is the only other."""
    fabric = FABRIC | {"levels": 2, "pods": 1, "tors_per_pod": 8, "mirror_egress": False}
    noise = {"mirror_loss": 0.014, "mirror_delay_ms": [20, 1500]}
    run = simulation(6, {"at": 2, "kind": "loss", "switch": "border-1", "rate": 0.12}, fabric=fabric, noise=noise)
    assert {alert.switch for alert in run.run().claims} == {"border-1"}
    assert not run.noticed
