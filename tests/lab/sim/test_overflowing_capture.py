"""An analyzer stutters, and its capture has room for only the first part of each pause. Meanwhile racks stall."""

from collections import Counter

import pytest

from hopsight.analyzer.analyzer import Analyzer
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation

FABRIC = {"pods": 4, "tors_per_pod": 3, "leaves_per_pod": 4, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 10}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "busy_hosts": 0.01}
ROOM_S, MENDED_AT, ALL_CLEAR_S = 0.3, 6, 60
STUTTER = {"at": 10, "for": 48, "kind": "pause", "process": "analyzer-1", "every": 2.5, "active": 1.5}
STALL = {"for": 20, "kind": "host_stall", "delay_ms": [200, 6000], "drop": 0.2}
STALLS = [STALL | {"at": 12 + 8 * pod, "rack": f"tor-{pod}-{tor}"} for pod in range(4) for tor in range(3)]
FAULTS = [
    {"at": 0, "for": MENDED_AT, "kind": "loss", "switch": f"leaf-{pod}-{pod}", "rate": rate, "direction": direction}
    for pod, (rate, direction) in enumerate([(0.001, "up"), (0.001, "down"), (0.01, "up"), (0.01, "down")])
]


def cramped_analyzer(site, receive, *rest, **named) -> Analyzer:
    """The simulator's own sockets never overflow."""
    ports, (name,), socket = receive.func.__self__, receive.args, Counter()

    def receive_what_fitted():
        ports.take_in()
        waiting, read_at, socket["read_at"] = ports._waiting[name], socket["read_at"], ports.agenda.now
        if read_at and ports.agenda.now - read_at > ROOM_S + 0.1:
            kept = [packets for packets in waiting if packets.trains["arrived_at"].min() < read_at + ROOM_S]
            socket["overflows"] += len(waiting) - len(kept)
            waiting.clear()
            waiting.extend(kept)
        return receive()

    return Analyzer(site, receive_what_fitted, *rest, lambda: socket["overflows"], **named)


@pytest.fixture
def resolved_at(monkeypatch):
    monkeypatch.setattr(simulation, "Analyzer", cramped_analyzer)

    def run(faults: list[dict], seed: int) -> dict[str, float]:
        fields = {"seed": seed, "duration": 70, "fabric": FABRIC, "noise": NOISE, "cluster": {"analyzers": 3}}
        record = simulation.Simulation(Scenario.model_validate(fields | {"events": [*faults, *STALLS, STUTTER]})).run()
        assert sorted(a.switch for a in record.alerts if a.state == "firing") == [fault["switch"] for fault in faults]
        return {alert.switch: alert.seen_at for alert in record.alerts if alert.state == "resolved"}

    return run


def test_the_alerts_of_mended_leaves_above_them_resolve_in_time(resolved_at) -> None:
    ends = resolved_at(FAULTS, 5)
    assert len(ends) == len(FAULTS) and max(ends.values()) < MENDED_AT + ALL_CLEAR_S
