"""With `probing.experiments`: switches that have stopped, where no trial can name them."""

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 3, "borders": 2, "hosts_per_tor": 8}
TOR, TWINS = "tor-0-1", ["spine-0-0", "spine-0-1"]
NO_IP_IN_IP = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}


def run(duration: float, *events: dict) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC, "cluster": {"analyzers": 1}, "events": events}
    fields |= {"noise": {"loss": 2e-6, "mirror_loss": 0.01}, "probing": {"experiments": True, "headroom": 1}}
    return Simulation(Scenario.model_validate(fields)).run()


def stops(switch: str, kind: str = "switch_down", at: float = 1) -> dict:
    return {"at": at, "kind": kind, "switch": switch}


def test_a_dead_switch_and_one_that_went_off_with_it_share_a_page_and_neither_is_called_off(causes_paged) -> None:
    record = run(6, stops(TWINS[0], "switch_off"), stops(TWINS[1]))
    assert causes_paged(record) == [{("fault", *TWINS)}]
    assert "out_of_service" not in {kind for reading in record.coverage for kind, _ in reading.notices}


def test_two_that_die_together_are_each_paged() -> None:
    assert sorted((it.switch, it.kind) for it in run(6, *map(stops, TWINS)).claims) == [(it, "down") for it in TWINS]


def test_a_pod_whose_tors_are_all_dead_gets_one_page(causes_paged) -> None:
    record = run(6, stops("tor-0-0"), stops(TOR))
    assert causes_paged(record) == [{("fault", "tor-0-0", TOR), ("fault", "leaf-0-0", "leaf-0-1")}]


def test_without_ip_in_ip_a_tor_that_dies_while_the_localizer_restarts_is_paged(causes_paged) -> None:
    restart = {"at": 3, "for": 1, "kind": "kill", "process": "analyzer-0"}
    record = run(11, NO_IP_IN_IP, restart, stops(TOR, at=3.5))
    assert causes_paged(record) == [{("fault", TOR), ("hosts_and_mirror", TOR)}]


def test_but_not_one_whose_mirror_stops_after_its_rack_went_off() -> None:
    assert not run(8, NO_IP_IN_IP, {"at": 0, "kind": "host_off", "rack": TOR}, stops(TOR, "mirror_off", 3.5)).alerts


def test_a_leaf_that_was_off_and_comes_back_dead_is_paged() -> None:
    record = run(12, stops("leaf-0-0", "switch_off") | {"for": 7}, stops("leaf-0-0", at=8))
    assert [(alert.switch, alert.seen_at > 8) for alert in record.firing] == [("leaf-0-0", True)]


def test_a_dead_tor_whose_other_leaf_is_off_is_paged_with_its_last_link() -> None:
    record = run(8, stops("leaf-0-0", "switch_off", 0), stops(TOR, at=3))
    assert [(alert.switch, alert.peer) for alert in record.firing] == [(TOR, "leaf-0-1")]
