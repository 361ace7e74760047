"""What is said when the probes that would test a part, or its rivals, are not being sent or answered."""

import pytest

from hopsight_lab.checks import detection, evidence, notices
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
OF_PAGES = [evidence.no_false_alerts, evidence.alert_evidence, detection.alerts_in_time]


def run(duration: int, *events: dict, **fabric: int) -> Record:
    fields = {"seed": 1, "duration": duration, "fabric": FABRIC | fabric, "events": events}
    simulation = Simulation(Scenario.model_validate(fields))
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(simulation, "_length_s", lambda: duration)
        return simulation.run()


@pytest.mark.parametrize("restarted", [0, 3], ids=["the same localizers", "new localizers"])
def test_the_alert_for_a_link_to_a_prober_stays_open_when_that_prober_dies(restarted: int) -> None:
    fault = {"at": 1, "kind": "loss", "switch": "border-0", "peer": "prober-0", "rate": 0.05}
    restarts = [{"at": 8, "for": 1, "kind": "kill", "process": f"analyzer-{n}"} for n in range(restarted)]
    record = run(58, fault, {"at": 6, "kind": "kill", "process": "prober-0"}, *restarts, pods=1, spines_per_plane=1)
    assert [alert.switch for alert in record.firing] == ["border-0"]
    assert [str(alert) for alert in record.alerts if alert.state == "resolved"] == []


def test_the_alert_for_a_link_to_a_prober_stays_open_when_that_probers_nic_stops_receiving() -> None:
    fault = {"at": 1, "kind": "loss", "switch": "border-0", "peer": "prober-0", "rate": 0.01}
    deaf = {"at": 6, "kind": "prober_loss", "prober": "prober-0", "rate": 1, "direction": "up"}
    record = run(58, fault, deaf, pods=1, spines_per_plane=1)
    assert [alert.switch for alert in record.firing] == ["border-0"]
    assert [str(alert) for alert in record.alerts if alert.state == "resolved"] == []


def test_a_dead_tor_is_paged_though_it_is_the_only_one_of_its_pod() -> None:
    excluded = {"at": 0, "kind": "rack_excluded", "switch": "tor-1-1"}
    record = run(15, excluded, {"at": 4, "kind": "switch_down", "switch": "tor-1-0"}, pods=4)
    assert [alert.switch for alert in record.firing] == ["tor-1-0"]
    assert findings_of(record, OF_PAGES).problems == []


def test_a_pods_only_tor_is_paged_when_its_leaves_drop_everything_for_it() -> None:
    drops = {"at": 4, "kind": "loss", "rate": 1, "direction": "down", "stage": "egress"}
    record = run(15, drops | {"switch": "leaf-1-0"}, drops | {"switch": "leaf-1-1"}, pods=4, tors_per_pod=1)
    assert record.firing and findings_of(record, OF_PAGES).problems == []


def test_a_dead_spine_is_not_taken_for_one_that_is_off_where_no_host_answers() -> None:
    firewalls = {"at": 0, "kind": "host_firewall", "rack": "tor-*"}
    record = run(17, firewalls, {"at": 6, "kind": "switch_down", "switch": "spine-0-0"}, hosts_per_tor=20)
    assert [alert.switch for alert in record.firing] == ["spine-0-0"]
    assert findings_of(record, [*OF_PAGES, notices.notices_true]).problems == []
