"""Settings in which a sound switch was once paged."""

from pathlib import Path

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
