"""A prober's own kernel refuses some of its probes, or has no room for some replies."""

import numpy as np
import pytest
from false_statements import with_events

from hopsight.base.records import Reason
from hopsight.localizer.publisher import Publisher
from hopsight.wire.trains import Packets, Refused
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation
from hopsight_lab.sim.ports import Ports, SimulatedWire

FABRIC = {"pods": 1, "tors_per_pod": 3, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 8}
TROUBLE_AT, FAULT_AT, END = 1, 8, 18
OWN_DROPS = {"at": TROUBLE_AT, "kind": "prober_loss", "prober": "prober-0", "rate": 0.01}
pytestmark = pytest.mark.truth.with_args(with_events(OWN_DROPS))
FAULTS = [
    {"at": FAULT_AT, "kind": "loss", "switch": "leaf-0-1", "rate": 0.01, "direction": "down"},
    {"at": FAULT_AT, "kind": "loss", "switch": "tor-0-1", "rate": 0.02, "direction": "down"},
]


def one_by_one(packets: Packets) -> np.ndarray:
    counts = packets.trains["count"]
    trains = np.repeat(packets.trains, counts)
    trains["offset"] += trains["size"] * (np.arange(len(trains)) - np.repeat(np.cumsum(counts) - counts, counts))
    trains["count"] = 1
    return trains


class TroubledWire(SimulatedWire):
    def __init__(self, ports: Ports, prober: str) -> None:
        super().__init__(ports, prober)
        self._dropped = 0

    def is_troubled(self) -> bool:
        return self._prober == "prober-0" and self.now() > simulation.ZERO + TROUBLE_AT


class SmallMtu(TroubledWire):
    """One of the prober's two uplinks has a small MTU."""

    def refuses(self, trains: np.ndarray, on_uplink: np.ndarray) -> np.ndarray:
        return on_uplink & (trains["size"] > 1450)

    def send(self, packets: Packets) -> bool | Refused:
        if not self.is_troubled():
            return super().send(packets)
        trains, data = one_by_one(packets), packets.data
        at = trains["offset"]
        is_refused = self.refuses(trains, np.where(data[at + 9] == 4, data[at + 19], data[at + 21]) % 2 == 0)
        super().send(Packets(data, trains[~is_refused]))
        return Refused(at[is_refused].tolist()) if is_refused.any() else True


class FullQueue(SmallMtu):
    """One uplink has room for only the first part of what is sent at each moment."""

    def refuses(self, trains: np.ndarray, on_uplink: np.ndarray) -> np.ndarray:
        queued = np.cumsum(trains["size"] * on_uplink)
        ahead = np.append(0, queued)[np.searchsorted(trains["arrived_at"], trains["arrived_at"])]
        return on_uplink & (queued - ahead > 8000)


class UntoldRefusals(SmallMtu):
    def send(self, packets: Packets) -> bool:
        return bool(super().send(packets))


class FullSocket(TroubledWire):
    EVERY_S, FULL_S = 0.05, 0.001

    def receive(self) -> Packets | None:
        if (packets := super().receive()) and self.is_troubled():
            is_dropped = packets.trains["arrived_at"] % self.EVERY_S < self.FULL_S
            self._dropped += int(is_dropped.sum())
            return Packets(packets.data, packets.trains[~is_dropped])
        return packets

    def overflows(self) -> int:
        return self._dropped


class LongFullSocket(FullSocket):
    """Taken for loss, this would fit the borders as well as the prober."""

    EVERY_S, FULL_S = 0.3, 0.06


class EverFullSocket(TroubledWire):
    """A socket that drops something in every tick, though here none of the replies."""

    def overflows(self) -> int:
        return int(1000 * self.now()) * self.is_troubled()


def run(monkeypatch, wire: type, events: list[dict], probers: int = 1, seed: int = 9230000, **more: object):
    """Who was alerted; when each switch last read healthy; and the last notices."""
    healthy_at, notices, publish = {}, set(), Publisher.publish

    def noted(publisher, view, now):
        for switch in np.flatnonzero(view.reasons == Reason.watched).tolist():
            healthy_at[simulated.site.name_of(switch)] = now - simulation.ZERO
        notices.clear()
        notices.update((notice.kind, notice.switch) for notice in view.notices)
        publish(publisher, view, now)

    monkeypatch.setattr(simulation, "SimulatedWire", wire)
    monkeypatch.setattr(Publisher, "publish", noted)
    fields = {"seed": seed, "duration": END, "fabric": FABRIC, "cluster": {"probers": probers, "analyzers": 1}}
    simulated = simulation.Simulation(Scenario.model_validate(fields | {"events": events} | more))
    record = simulated.run()
    return {alert.switch: alert.seen_at for alert in reversed(record.alerts)}, healthy_at, notices


@pytest.mark.parametrize("wire", [SmallMtu, FullQueue, FullSocket, LongFullSocket])
def test_the_only_prober_still_finds_lossy_switches_and_is_said_to_be_in_trouble(monkeypatch, wire) -> None:
    alerted, healthy_at, notices = run(monkeypatch, wire, FAULTS)
    assert alerted.keys() == {"leaf-0-1", "tor-0-1"} and all(FAULT_AT < at < FAULT_AT + 10 for at in alerted.values())
    assert all(healthy_at.get(switch, 0) < FAULT_AT + 3 for switch in alerted)
    assert notices == {("prober_loss", "prober-0")}


def test_probes_whose_losses_no_localizer_hears_of_make_no_switch_healthy(monkeypatch) -> None:
    _, healthy_at, notices = run(monkeypatch, UntoldRefusals, FAULTS)
    assert max(healthy_at.values(), default=0) < FAULT_AT + 3 and ("prober_loss", "prober-0") in notices


def test_a_socket_that_overflows_without_a_break_makes_no_switch_healthy(monkeypatch) -> None:
    _, healthy_at, notices = run(monkeypatch, EverFullSocket, FAULTS)
    assert max(healthy_at.values(), default=0) < FAULT_AT and notices == {("prober_loss", "prober-0")}


def test_the_only_prober_finds_lossy_switches_though_its_socket_overflows_without_a_break(monkeypatch) -> None:
    assert run(monkeypatch, EverFullSocket, FAULTS)[0].keys() == {"leaf-0-1", "tor-0-1"}
