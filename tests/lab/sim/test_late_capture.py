"""One analyzer's capture reads every copy late. Looks wait for it, so that costs time and no evidence."""

from collections import deque

import numpy as np
import pytest

from hopsight.analyzer.analyzer import Analyzer
from hopsight.analyzer.captures import Captures
from hopsight.localizer.coverage.survey import Surveyor
from hopsight.topology.load import build_fabric
from hopsight.wire.trains import Packets
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.ports import Ports
from hopsight_lab.sim.simulation import ZERO, Simulation

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
LATE, LATE_FROM, FAULTY, SOUND = "analyzer-1", 5, "tor-0-1", "tor-1-1"


def run_behind(monkeypatch: pytest.MonkeyPatch, behind_s: float, seed: int = 0, **more: object) -> Record:
    fault = {"kind": "loss", "rate": 0.001, "direction": "down", "switch": FAULTY, "at": 7}
    simulation = Simulation(
        Scenario.model_validate({"duration": 18, "seed": seed, "fabric": FABRIC, "events": [fault]} | more)
    )
    receive, hear_copies, hear_health, held = Ports.receive, Captures.hear, Surveyor.hear, deque()

    def lag_s(analyzer: str, now: float) -> float:
        return min(max(now - ZERO - LATE_FROM, 0), behind_s) * (analyzer == LATE)

    def receive_late(ports: Ports, node: str) -> Packets | None:
        if node != LATE:
            return receive(ports, node)
        while packets := receive(ports, node):
            held.append((ports.agenda.now, Packets(packets.data.copy(), packets.trains.copy())))
        return held.popleft()[1] if held and held[0][0] <= ports.agenda.now - lag_s(node, ports.agenda.now) else None

    def hear_late_copies(captures, analyzer, copies, now):
        hear_copies(captures, analyzer, copies._replace(age_s=copies.age_s + lag_s(analyzer, now)), now)

    def hear_late_health(surveyor, analyzer, health, now):
        counters = health.counters | {"capture_behind_seconds": lag_s(analyzer, now)}
        hear_health(surveyor, analyzer, health._replace(counters=counters), now)

    monkeypatch.setattr(Ports, "receive", receive_late)
    monkeypatch.setattr(Captures, "hear", hear_late_copies)
    monkeypatch.setattr(Surveyor, "hear", hear_late_health)
    return simulation.run()


def test_half_a_second_leaves_sound_switches_healthy_and_a_fault_paged_in_time(monkeypatch) -> None:
    record = run_behind(monkeypatch, 0.5)
    findings = findings_of(record, CAMPAIGN_CHECKS)
    assert [alert.switch for alert in record.firing] == [FAULTY]
    assert not findings.problems and not any(timing.late for timing in findings.timings)
    assert not [it.seen_at for it in record.coverage if LATE_FROM <= it.seen_at <= 18 and SOUND in it.not_healthy]


def test_one_of_many_captures_far_behind_costs_only_the_switches_that_it_captures(monkeypatch) -> None:
    tell_health, captured = Analyzer._tell_health, set()

    def tell_of_backlog(analyzer: Analyzer, now: float) -> None:
        if analyzer._peers.name == LATE:
            analyzer._least_backlog_s = 0.9 * (now > ZERO + LATE_FROM)
            captured.update(np.flatnonzero(analyzer._current.capture._is_heard).tolist())
        tell_health(analyzer, now)

    monkeypatch.setattr(Analyzer, "_tell_health", tell_of_backlog)
    record = run_behind(monkeypatch, 0.9, cluster={"analyzers": 11})
    findings, names = findings_of(record, CAMPAIGN_CHECKS), build_fabric(topology_of(record.scenario)).names
    assert 0 < len(captured) < len(names) / 2 and [alert.switch for alert in record.firing] == [FAULTY]
    assert not any(timing.late for timing in findings.timings)
    for reading in (it for it in record.coverage if 12 <= it.seen_at <= 18):
        assert reading.not_healthy == {FAULTY, *(names[switch] for switch in captured)}
