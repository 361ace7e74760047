"""ToRs that fall silent where no loopback can test them."""

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 3, "borders": 2, "hosts_per_tor": 8}
TOR = "tor-0-1"
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}


def run(duration: float, *events: dict) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    fields |= {"noise": {"loss": 2e-6, "mirror_loss": 0.01}, "probing": {"headroom": 1}}
    return Simulation(Scenario.model_validate(fields)).run()


def stops(switch: str, kind: str = "switch_down", at: float = 1) -> dict:
    return {"at": at, "kind": kind, "switch": switch}


def test_without_ip_in_ip_a_tor_that_dies_while_the_localizer_restarts_is_paged(causes_paged) -> None:
    restart = {"at": 3, "for": 1, "kind": "kill", "process": "analyzer-0"}
    record = run(11, NO_IP_IN_IP, restart, stops(TOR, at=3.5))
    assert causes_paged(record) == [{("fault", TOR), ("hosts_and_mirror", TOR), ("link", TOR, "leaf-0-0", "leaf-0-1")}]


def test_a_tor_whose_mirror_stops_after_its_rack_went_off_is_not_paged() -> None:
    assert not run(8, NO_IP_IN_IP, {"at": 0, "kind": "host_off", "rack": TOR}, stops(TOR, "mirror_off", 3.5)).alerts
