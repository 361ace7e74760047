"""Loss of 0.1% that is due a page and does not get one in time. Each case has several faults or seeds, so that luck
cannot make it pass."""

from pathlib import Path

from hopsight_lab.scenario.schema import Scenario, load_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 3, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
MIRRORS = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 10_000, "burst": 250}
QUIET = {"at": 1, "kind": "loss", "rate": 0.001}


def under_policed_mirrors(events: list[dict], **fields: object) -> Scenario:
    fields |= {"duration": 11.5, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Scenario.model_validate({"events": [MIRRORS, *events], **fields})


def assert_in_time(scenario: Scenario, seeds: range) -> None:
    for seed in seeds:
        findings = findings_of(Simulation(scenario.model_copy(update={"seed": seed})).run())
        assert not findings.false_alerts
        assert not any(timing.late for timing in findings.timings), "a page was late"


def test_a_fabric_of_several_cells_pages_in_time_under_policed_mirrors() -> None:
    faults = [QUIET | {"switch": f"leaf-{pod}-{pod}", "direction": "down", "eats_mirror": True} for pod in range(2)]
    assert_in_time(under_policed_mirrors(faults, probing={"cell_size": 1}), range(3))


def test_tors_whose_hosts_police_their_replies_are_paged_in_time_for_black_holes_under_policed_mirrors() -> None:
    hosts = {"at": 0, "kind": "host_policer", "rack": "tor-*", "per_second": 300, "burst": 60}
    faults = [QUIET | {"kind": "blackhole", "switch": f"tor-{pod}-1", "direction": "up"} for pod in range(3)]
    assert_in_time(under_policed_mirrors([hosts, *faults]), range(3))


def test_four_lossy_spines_below_a_lossy_border_are_all_paged_in_time() -> None:
    assert_in_time(load_scenario(Path(__file__).parent / "scenarios" / "neighbours-1.yaml"), range(63500021, 63500025))
