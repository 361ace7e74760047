"""A ToR dies while one of its two uplinks is shut, so that only one link is seen to drop, and an analyzer is killed."""

import pytest

from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
TOR, NO_EGRESS = "tor-0-0", {"mirror_egress": False}
# The seed, the fabric and its analyzers; when the link is shut; and the times of the ToR's death and of the kill.
CASES = {
    "just after the only analyzer": (83520014, NO_EGRESS, 1, 2.92, {"at": 5.11}, {"at": 4.57, "for": 3}),
    "for a few seconds": (
        83520029,
        NO_EGRESS | {"tors_per_pod": 3, "spines_per_plane": 2},
        2,
        0,
        {"at": 6, "for": 3.95},
        {"at": 6.76, "for": 1},
    ),
}


@pytest.mark.parametrize("case", CASES)
def test_a_dead_tor_is_paged_itself_and_not_as_a_black_hole_or_just_a_link(case: str) -> None:
    seed, fabric, analyzers, shut_at, death, kill = CASES[case]
    events = [{"at": shut_at, "kind": "link_down", "switch": TOR, "peer": "leaf-0-0"}]
    events += [death | {"kind": "switch_down", "switch": TOR}, kill | {"kind": "kill", "process": "analyzer-0"}]
    fields = {"seed": seed, "duration": 16, "fabric": FABRIC | fabric, "cluster": {"analyzers": analyzers}}
    claims = Simulation(Scenario.model_validate(fields | {"noise": NOISE, "events": events})).run(until=19).claims
    assert {alert.switch for alert in claims} == {TOR}
    assert not [str(alert) for alert in claims if alert.kind == "blackhole" or not alert.either]


def test_a_fault_that_it_had_before_is_not_forgotten_when_it_is_paged_as_unreachable() -> None:
    events = [{"at": 0.8, "kind": "loss", "switch": TOR, "rate": 0.05, "min_bytes": 1470}]
    events += [
        {"at": 3.2, "kind": "mirror_mtu", "switch": "*"},
        {"at": 4.8, "kind": "switch_off", "switch": "leaf-0-0"},
    ]
    events += [{"at": 5.2, "for": 11, "kind": "switch_down", "switch": TOR}]
    fields = {"seed": 1, "duration": 55, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    record = Simulation(Scenario.model_validate(fields | {"events": events})).run(until=55)
    seen = [alert.either.seen for alert in record.claims if alert.either]
    assert seen == [f"{TOR} and its rack are unreachable", f"{TOR} forwards again"]
    assert "resolved" not in {alert.state for alert in record.alerts}
