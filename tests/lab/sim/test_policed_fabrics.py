"""Gear that polices IP-in-IP or its mirror leaves few probes to find a fault with, or to earn `healthy`."""

import pytest

from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.campaigns import draw_scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
EATS = {"at": 1, "kind": "loss", "rate": 0.001, "eats_mirror": True}
DECAP = {"at": 0, "kind": "decap_limit", "switch": "tor-*", "per_second": 3000, "burst": 300}
MIRRORS = {"at": 0, "kind": "mirror_limit", "switch": "*", "per_second": 20_000, "burst": 500}


def run(events: list[dict], duration: float) -> Record:
    fields = {"fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE}
    return Simulation(Scenario.model_validate({"duration": duration, "events": events, **fields})).run()


@pytest.mark.parametrize(
    ("policer", "fault"),
    [
        pytest.param(
            DECAP | {"switch": "tor-0-*", "per_second": 1000, "burst": 100},
            EATS | {"switch": "tor-0-1", "direction": "up"},
            id="in a policed pod",
        ),
        pytest.param(
            MIRRORS | {"per_second": 10_000, "burst": 250},
            EATS | {"switch": "leaf-0-1", "direction": "down"},
            id="behind policed mirrors",
        ),
    ],
)
def test_the_promised_loss_is_alerted_in_time(policer: dict, fault: dict) -> None:
    [timing] = findings_of(run([policer, fault], 11.5)).timings
    assert not timing.late


@pytest.mark.parametrize("seed", range(3))
def test_a_leaf_is_not_paged_as_a_whole_for_two_of_its_three_links_down(seed: int) -> None:
    links = [EATS | {"switch": f"tor-0-{tor}", "peer": "leaf-0-0", "rate": 0.003} for tor in range(2)]
    fields = {"seed": seed, "duration": 7, "fabric": FABRIC, "noise": NOISE}
    scenario = Scenario.model_validate(fields | {"events": [MIRRORS | {"per_second": 5000, "burst": 200}, *links]})
    assert all({alert.switch, alert.peer} & {"tor-0-0", "tor-0-1"} for alert in Simulation(scenario).run().claims)


def test_a_sound_fabric_with_policers_reads_healthy() -> None:
    assert not findings_of(run([DECAP, MIRRORS], 16)).problems


def test_sound_switches_read_healthy_while_a_fault_waits_for_its_copies() -> None:
    events = [MIRRORS | {"per_second": 10_000, "burst": 250}, EATS | {"switch": "leaf-0-1", "direction": "down"}]
    assert "healthy_when_quiet" not in {problem.check for problem in findings_of(run(events, 11.5)).problems}


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(4100062, id="by other trials"),
        pytest.param(4100074, id="by the repeats of its losses"),
        pytest.param(4100048, id="by those of loopbacks"),
        pytest.param(4100079, id="and its losses seem to cluster"),
    ],
)
def test_loud_loss_is_alerted_as_such_though_its_switchs_mirror_is_overrun(seed: int) -> None:
    findings = findings_of(Simulation(draw_scenario("beside-loud", seed)).run())
    assert not findings.false_alerts and not findings.timings[0].late


def test_leaves_get_no_notice_for_what_their_tors_drop_with_a_bucket_of_one_packet() -> None:
    fabric, noise = FABRIC | {"tors_per_pod": 2, "hosts_per_tor": 8}, NOISE | {"busy_hosts": 0}
    fields = {"seed": 1, "duration": 35, "fabric": fabric, "noise": noise}
    record = Simulation(Scenario.model_validate(fields | {"events": [DECAP | {"switch": "tor-0-*", "burst": 1}]})).run()
    assert {kind for reading in record.coverage for kind, _ in reading.notices} <= {"decap_limited"}
