"""Routed probes tell a dead link from a shut one only as far as the mirrors would have shown where they went."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 4, "hosts_per_tor": 20}
NO_LARGE_COPIES = {"at": 0, "kind": "mirror_mtu", "switch": "*"}


def run(duration: float, *events: dict, **fabric: object) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC | fabric, "cluster": {"analyzers": 1}}
    return Simulation(Scenario.model_validate(fields | {"events": events})).run()


@pytest.mark.parametrize(
    "darkness", [{"at": 3.5, "kind": "mirror_delay", "switch": "*", "delay_ms": [3000, 9000]}, NO_LARGE_COPIES]
)
def test_a_top_switch_that_is_off_is_not_paged_for_what_hosts_lose_unseen(darkness: dict) -> None:
    off = {"at": 2.4, "kind": "switch_off", "switch": "border-1"}
    hosts = {"at": 0, "kind": "host_off", "rack": "tor-*", "share": 0.3}
    assert not [*map(str, run(7, off, hosts, darkness, erspan=1, mirror_egress=False).alerts)]


def test_a_dead_tor_is_not_taken_for_off_since_its_leaves_copy_large_loopbacks_and_no_larger_probes(monkeypatch):
    scenario = draw_scenario("real-gear", 8200006)
    scenario.events = [event for event in scenario.events if event.at < 4]
    monkeypatch.setattr(Simulation, "_length_s", lambda _: 4)
    assert ("tor-0-7", "down") in {(alert.switch, alert.kind) for alert in Simulation(scenario).run().claims}


@pytest.mark.parametrize("silent_at", [0, 2])
def test_a_dead_spine_is_paged_though_no_reply_is_routed_through_it(silent_at: float) -> None:
    dead = {"at": 2, "kind": "switch_down", "switch": "spine-0-0"}
    shut = {"at": 2, "kind": "link_down", "switch": "spine-0-0", "peer": "leaf-0-0"}
    hosts = {"at": silent_at, "kind": "host_down", "rack": "tor-1-*"}
    assert {alert.switch for alert in run(12, dead, shut, hosts, borders=2).firing} == {"spine-0-0"}
