"""Settings in which a sound switch was once paged."""

from pathlib import Path

import pytest

from hopsight.lab.scenario import Scenario, load_scenario
from hopsight.lab.sim.simulation import Simulation

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 20}
NOISE = {"mirror_loss": 0.026, "mirror_delay_ms": [2, 100]}


def alerts(duration: float, *events: dict, **fabric: object) -> list[str]:
    fields = {"fabric": FABRIC | fabric, "cluster": {"analyzers": 1}, "noise": NOISE, "seed": 1}
    record = Simulation(Scenario.model_validate({"duration": duration, "events": events, **fields})).run()
    return [str(alert) for alert in record.alerts]


def test_stalled_racks_whose_mirrors_mend_page_nobody() -> None:
    scenario = load_scenario(Path(__file__).parent / "scenarios" / "stalled-racks-mirrors-mend.yaml")
    assert not Simulation(scenario).run().alerts


def test_tors_that_stop_ending_ip_in_ip_just_as_their_hosts_stall_are_not_named() -> None:
    refusal = {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 0}
    stall = {"at": 0.5, "for": 5, "kind": "host_stall", "rack": "tor-*", "delay_ms": [500, 12000], "drop": 0.2}
    lossy = {"at": 2, "for": 3, "kind": "mirror_loss", "switch": "tor-*", "rate": 0.5}
    assert not alerts(6, stall, lossy, refusal, erspan=1, mirror_egress=False)


@pytest.mark.parametrize(("peer", "shut_s", "every_s"), [("spine-1-0", 0.1, 0.7), ("tor-0-1", 0.45, 1.3)])
def test_a_link_that_is_shut_for_moments_at_a_time_pages_nobody(peer: str, shut_s: float, every_s: float) -> None:
    """Routing goes round it, so only the loopbacks that are pinned to it die."""
    down = {"kind": "link_down", "switch": "leaf-0-1", "peer": peer, "for": shut_s}
    assert not alerts(9, *(down | {"at": 0.5 + every_s * turn} for turn in range(round(8.5 / every_s))))


def test_one_that_drops_everything_for_moments_at_a_time_does() -> None:
    loss = {"at": 0.5, "kind": "loss", "rate": 1, "stage": "egress", "every": 0.9, "active": 0.3}
    assert alerts(6, loss | {"switch": "leaf-0-1", "peer": "tor-0-1"})
