"""Whole runs in virtual time, with and without an attacker at the probers' and the analyzers' ports.

The attacker knows the topology, the closed port and every flow in use, and records all that arrives. It lacks the
secret. The runs are deterministic, so it has had an effect if they differ in any outcome or alert.
"""

from collections import Counter, defaultdict
from random import Random

import pytest

from hopsight.base.records import Outcome
from hopsight.cluster.messages import Copies
from hopsight.wire.probe import ACK, IP_BYTES, RST, SYN, TCP_BYTES
from hopsight.wire.trains import Packets, pack, unpack
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim import simulation
from hopsight_lab.sim.nodes import SimulatedNode
from hopsight_lab.sim.ports import Ports

OVERHEARD, FORGED = 4, 12  # for each delivery
SCENARIO = {
    "seed": 4,
    "duration": 12,
    "fabric": {
        "pods": 2,
        "tors_per_pod": 2,
        "leaves_per_pod": 2,
        "spines_per_plane": 2,
        "borders": 2,
        "hosts_per_tor": 4,
    },
    "noise": {"mirror_loss": 0.01, "mirror_delay_ms": [5, 200], "busy_hosts": 0.01},
    "events": [{"at": 2, "for": 6, "kind": "loss", "switch": "tor-0-1", "rate": 0.01, "direction": "down"}],
}


class Attacker:
    def __init__(self, closed_port: int) -> None:
        self.sent: Counter[str] = Counter()
        self._port, self._chance = closed_port.to_bytes(2), Random(1)
        self._recorded: defaultdict[str, list[bytes]] = defaultdict(list)  # by role

    def add_to(self, node: str, true: Packets) -> Packets:
        packets, recorded, chance = unpack(true), self._recorded[node.partition("-")[0]], self._chance
        recorded += chance.choices(packets, k=OVERHEARD)
        for _ in range(FORGED):
            # Half are of what has only just arrived, whose batch is still open. The rest are of any age.
            packet = chance.choice(recorded[-OVERHEARD:] if chance.getrandbits(1) else recorded)
            forge = chance.choice((self._replay, self._guess_token, self._change_flow, self._pose_as_stranger))
            packets.append(forge(bytearray(packet), self._tcp_header_of(packet)))
            self.sent[forge.__name__] += 1
        return pack(packets, true.trains["arrived_at"][0])

    def _tcp_header_of(self, packet: bytes) -> int:
        for at in range(IP_BYTES, len(packet) - TCP_BYTES + 1, 2):
            port, flags = packet[at : at + 4], packet[at + 13]
            if (port[:2], flags) == (self._port, RST | ACK) or (port[2:], flags) == (self._port, SYN):
                return at
        raise AssertionError("not one of ours")

    def _replay(self, packet: bytearray, tcp: int) -> bytes:
        return packet

    def _guess_token(self, packet: bytearray, tcp: int) -> bytes:
        """Half the guesses lie next to a true token, which would be the next probe's if tokens were counted."""
        at = tcp + (4 if packet[tcp + 13] == SYN else 8)
        step = self._chance.choice((self._chance.randint(1, 64), self._chance.getrandbits(32)))
        packet[at : at + 4] = ((int.from_bytes(packet[at : at + 4]) + step) % 2**32).to_bytes(4)
        return _corrupt(packet, tcp)

    def _change_flow(self, packet: bytearray, tcp: int) -> bytes:
        packet[tcp + (1 if packet[tcp + 13] == SYN else 3)] ^= self._chance.randint(1, 255)
        return _corrupt(packet, tcp)

    def _pose_as_stranger(self, packet: bytearray, tcp: int) -> bytes:
        packet[12:16] = bytes([203, 0, 113, self._chance.getrandbits(8)])
        return _corrupt(packet, tcp)


def _corrupt(packet: bytearray, tcp: int) -> bytes:
    """If such a copy were believed, it would be evidence against its switch."""
    if len(packet) > tcp + TCP_BYTES:
        packet[-1] ^= 0xFF
    return packet


class SteadyNode(SimulatedNode):
    """Copies wait for its next tick. Any more of them, true or not, would wake it sooner and shift the whole run."""

    def _receive(self, sender: str, message: tuple) -> None:
        if isinstance(message, Copies):
            self._received.append((sender, message))
        else:
            super()._receive(sender, message)


def run(monkeypatch: pytest.MonkeyPatch, attacker: Attacker | None) -> tuple[dict, list]:
    class AttackedPorts(Ports):
        def receive(self, node: str) -> Packets | None:
            true = super().receive(node)
            return attacker.add_to(node, true) if attacker and true else true

    monkeypatch.setattr(simulation, "Ports", AttackedPorts)
    monkeypatch.setattr(simulation, "SimulatedNode", SteadyNode)
    simulated = simulation.Simulation(Scenario.model_validate(SCENARIO))
    record = simulated.run()
    outcomes = {
        seal.intent.batch: (seal.intent.count, seal.usual, seal.exceptions.tolist(), seal.outcomes.tolist())
        for _, seal in simulated.seals
    }
    return outcomes, [(alert.switch, alert.state, alert.kind, alert.seen_at, alert.evidence) for alert in record.alerts]


def test_forged_and_replayed_copies_and_replies_change_no_outcome_and_no_alert(site, monkeypatch):
    attacker = Attacker(site.probing.port)
    outcomes, alerts = run(monkeypatch, None)
    assert alerts[0][:3] == ("tor-0-1", "firing", "loss")
    assert any(Outcome.network_timeout in exceptions for *_, exceptions in outcomes.values())
    attacked_outcomes, attacked_alerts = run(monkeypatch, attacker)
    assert len(attacker.sent) == 4 and min(attacker.sent.values()) > 10_000
    assert attacked_alerts == alerts
    assert attacked_outcomes == outcomes
