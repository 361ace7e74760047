"""Probers behind a wire that suddenly carries less than they have planned, and queues the rest."""

from functools import partial

import pytest

from hopsight.cluster.messages import ANALYZER, DEAD_FLOW, UNMARKED, Evidence
from hopsight.localizer.watch import Watch
from hopsight.wire.trains import Packets
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation
from hopsight_lab.sim.findings import findings_of
from hopsight_lab.sim.nodes import SimulatedNode
from hopsight_lab.sim.ports import Ports, SimulatedWire

FABRIC = {"pods": 2, "tors_per_pod": 24, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
WIDE, NARROW, NARROWS_AT = 2e6, 110_000, 2.0  # packets a second; the plan is for about 280,000


@pytest.fixture
def waits_s(monkeypatch: pytest.MonkeyPatch) -> list[float]:
    waits: list[float] = []

    class NarrowWire(SimulatedWire):
        def __init__(self, ports: Ports, prober: str) -> None:
            super().__init__(ports, prober)
            self._free_at = 0.0

        def send(self, packets: Packets) -> bool:
            now, count = self.now(), int(packets.trains["count"].sum())
            self._free_at = max(self._free_at, now) + count / (NARROW if now > simulation.ZERO + NARROWS_AT else WIDE)
            waits.append(self._free_at - now)
            queued = Packets(packets.data.copy(), packets.trains.copy())
            self._ports.agenda.at(self._free_at, partial(super().send, queued))
            return True

    monkeypatch.setattr(simulation, "SimulatedWire", NarrowWire)
    return waits


def scenario(analyzers: int = 1) -> Scenario:
    faults = [
        {"at": 2 + turn, "for": 10, "kind": "loss", "switch": f"tor-{turn % 2}-{turn}", "rate": 0.001}
        for turn in range(4)
    ]
    cluster = {"probers": 1, "analyzers": analyzers}
    return Scenario.model_validate({"duration": 15, "fabric": FABRIC, "cluster": cluster, "events": faults})


def test_the_queue_stays_short_and_faults_are_still_found(waits_s: list[float]) -> None:
    findings = findings_of(simulation.Simulation(scenario()).run())
    assert max(waits_s) < 0.4
    assert not findings.false_alerts and not any(timing.late for timing in findings.timings)


@pytest.mark.usefixtures("waits_s")
def test_a_round_whose_owner_goes_is_not_taken_for_a_dead_flow(monkeypatch: pytest.MonkeyPatch) -> None:
    flags, live, read = [], SimulatedNode.live, Watch.read

    def now_and_then(node: SimulatedNode, role: str) -> list[str]:
        names = live(node, role)
        return [names[int(node._agenda.now * 2) % 2]] if role == ANALYZER and node.name == "prober-0" else names

    def noted(watch: Watch, sender: str, message: tuple, now: float) -> None:
        flags.extend(message.losses["flags"].tolist() if isinstance(message, Evidence) else ())
        read(watch, sender, message, now)

    monkeypatch.setattr(SimulatedNode, "live", now_and_then)
    monkeypatch.setattr(Watch, "read", noted)
    simulation.Simulation(scenario(analyzers=2)).run()
    assert sum(bool(each & UNMARKED) for each in flags) > 10 and not any(each & DEAD_FLOW for each in flags)
