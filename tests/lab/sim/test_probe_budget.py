"""What is still found when the operator caps the fleet's probes."""

import numpy as np

from hopsight_lab.checks.coverage import overdue_never_healthy
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.simulation import Simulation

FABRIC = {"pods": 3, "tors_per_pod": 4, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800]}


def test_loss_far_above_the_floor_is_alerted_in_time_under_a_probe_budget() -> None:
    loss = {"kind": "loss", "rate": 0.05, "direction": "down"}
    later = [loss | {"at": 8, "switch": f"tor-{pod}-{tor}"} for pod in (1, 2) for tor in (2, 3)]
    fields = {"seed": 1, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "probe_budget": 150}
    events = [loss | {"at": 2, "switch": "tor-0-0"}, *later]
    findings = findings_of(Simulation(Scenario.model_validate(fields | {"duration": 20, "events": events})).run())
    assert not findings.false_alerts
    assert [timing.late for timing in findings.timings] == [False] * 5


def test_a_busy_host_that_is_seldom_probed_is_not_called_silent_but_one_that_is_off_is_told() -> None:
    fields = {"seed": 1, "fabric": FABRIC | {"hosts_per_tor": 30}, "cluster": {"analyzers": 1}, "probe_budget": 3}
    fields |= {"noise": NOISE | {"busy_hosts": 0.01}, "events": [{"at": 2, "kind": "host_off", "host": "host-0-0-1"}]}
    record = Simulation(Scenario.model_validate(fields | {"duration": 40})).run()
    assert not [problem for check, problem in findings_of(record).problems if check == "notices_true"]
    assert "tor-0-0" in {switch for reading in record.coverage for _, switch in reading.notices}


def test_no_second_is_over_the_budget_as_faults_begin() -> None:
    events = [{"at": 3, "kind": "loss", "rate": 0.05, "switch": f"tor-{pod}-0"} for pod in range(3)]
    fields = {"seed": 1, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "probe_budget": 400}
    record = Simulation(Scenario.model_validate(fields | {"duration": 8, "events": events})).run()
    sent_at = np.sort(record.wire.sent_at)
    assert 320 < (sent_at.searchsorted(sent_at + 1) - np.arange(len(sent_at))).max() / record.run.nics <= 400


def test_loss_of_large_packets_never_reads_healthy_though_max_gbit_allows_few() -> None:
    loss = {"at": 2, "kind": "loss", "rate": 0.001, "min_bytes": 1000}
    events = [loss | {"switch": "tor-0-1", "direction": "down", "stage": "egress"}, loss | {"switch": "leaf-1-0"}]
    events += [loss | {"switch": switch, "direction": "up", "stage": "egress"} for switch in ("tor-2-2", "spine-1-1")]
    fields = {"seed": 1, "fabric": FABRIC, "cluster": {"analyzers": 1}, "noise": NOISE, "probing": {"max_gbit": 0.02}}
    simulation = Simulation(Scenario.model_validate(fields | {"duration": 18, "events": events}))
    assert simulation.site.rates.large < simulation.site.rates.needed / 4
    assert not [*overdue_never_healthy(simulation.run(until=18))]
