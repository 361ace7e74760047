"""Evidence and notices that were false beside a loud fault."""

import pytest

from hopsight_lab.checks.evidence import alert_evidence
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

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
    """The ToR makes one copy of each reply, and in a fabric of two levels the border's is the only other."""
    fabric = FABRIC | {"levels": 2, "pods": 1, "tors_per_pod": 8, "mirror_egress": False}
    noise = {"mirror_loss": 0.014, "mirror_delay_ms": [20, 1500]}
    run = simulation(6, {"at": 2, "kind": "loss", "switch": "border-1", "rate": 0.12}, fabric=fabric, noise=noise)
    assert {alert.switch for alert in run.run().claims} == {"border-1"}
    assert not run.noticed


@pytest.mark.parametrize(
    ("fault", "notices"),
    [
        ({"kind": "prober_loss", "prober": "prober-0"}, {("prober_loss", "prober-0")}),
        ({"kind": "loss", "switch": "border-1"}, set()),
    ],
)
def test_the_only_probers_own_loss_gets_its_notice(fault: dict, notices: set) -> None:
    fault = fault | {"at": 0.5, "rate": 0.002, "direction": "up"}
    fabric = FABRIC | {"levels": 2, "pods": 1, "tors_per_pod": 6}
    run = simulation(6, fault, fabric=fabric, cluster={"analyzers": 1, "probers": 1})
    run.run()
    assert run.noticed == notices


def test_racks_that_are_off_or_silent_get_their_notices_while_the_probers_fail_in_turn() -> None:
    racks = [{"at": 1, "kind": "host_off", "rack": "tor-0-1"}, {"at": 1, "kind": "host_down", "rack": "tor-1-1"}]
    pauses = [{"at": 2 + 3 * turn, "for": 2, "kind": "pause", "process": f"prober-{turn % 2}"} for turn in range(3)]
    record = simulation(11, *racks, *pauses, fabric=FABRIC | {"leaves_per_pod": 2}).run(until=11)
    assert {("hosts_off", "tor-0-1"), ("hosts_silent", "tor-1-1")} <= next(
        reading.notices for reading in record.coverage if reading.seen_at == 11
    )


def test_an_alert_for_corruption_lists_no_probe_that_another_switch_then_dropped() -> None:
    no_decap = {"at": 0, "kind": "decap_limit", "switch": "leaf-*", "per_second": 0, "burst": 1}
    fault = {"at": 0.5, "kind": "corruption", "switch": "border-0", "rate": 0.85, "keeps_checksum": True}
    record = simulation(2, no_decap, fault).run()
    assert "border-0" in {alert.switch for alert in record.claims}
    assert not [problem for problem in alert_evidence(record) if "border-0" in problem]


def test_a_tor_that_drops_all_but_the_smallest_packets_is_not_said_to_lack_ip_in_ip() -> None:
    fault = {"at": 1, "kind": "loss", "switch": "tor-1-0", "rate": 1, "direction": "down", "min_bytes": 128}
    run = simulation(9, fault)
    assert {alert.switch for alert in run.run().claims} == {"tor-1-0"}
    assert ("decap_limited", "tor-1-0") not in run.noticed
