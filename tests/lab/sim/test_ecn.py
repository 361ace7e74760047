"""Probes are ECN-capable in every layer, and a switch that marks them changes no outcome."""

import numpy as np
import pytest

from hopsight.wire.probe import IP_BYTES, IP_IN_IP
from hopsight.wire.trains import Packets, offsets_of
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation

ECT_0, CE = 2, 3
SHAPE = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 3}
FAULT = {"at": 1, "kind": "loss", "switch": "leaf-0-0", "rate": 0.02}


def mark(packets: Packets) -> set[int]:
    """Sets CE in each IP header, and mends its checksum. Returns the values that they had."""
    data, at, before = packets.data, np.array(offsets_of(packets.trains), int), set[int]()
    while len(at):
        before.update((data[at + 1] & 3).tolist())
        data[at + 1] |= CE
        data[at + 10] = data[at + 11] = 0
        total = (data[at[:, None] + np.arange(IP_BYTES)].astype(int) * np.tile([256, 1], IP_BYTES // 2)).sum(axis=1)
        data[at + 10], data[at + 11] = np.divmod(-total % 0xFFFF, 256)
        at = at[data[at + 9] == IP_IN_IP] + IP_BYTES
    return before


def test_a_run_in_which_every_probe_is_marked_has_the_same_alerts_and_coverage(monkeypatch: pytest.MonkeyPatch) -> None:
    def marking(network: Network, senders: np.ndarray, packets: Packets, *rest: object) -> None:
        sent_with.update(mark(packets))
        carry(network, senders, packets, *rest)

    scenario, carry, sent_with = Scenario(duration=6, fabric=SHAPE, events=[FAULT]), Network.carry_mixed, set[int]()
    plain = Simulation(scenario).run(until=6)
    monkeypatch.setattr(Network, "carry_mixed", marking)
    marked = Simulation(scenario).run(until=6)
    assert sent_with == {ECT_0}
    assert {(alert.switch, alert.kind) for alert in marked.claims} == {("leaf-0-0", "loss")}
    assert (marked.claims, marked.coverage) == (plain.claims, plain.coverage)
    assert marked.run.copies_sent == plain.run.copies_sent


@pytest.mark.parametrize("seconds", [4, 11])
def test_a_page_for_lost_replies_alone_lists_a_queue_with_wred(seconds: int) -> None:
    """Without IP-in-IP only resets go up, so a queue that is always busy and drops a few is then such a one."""
    no_ip_in_ip = {"at": 0, "kind": "decap_limit", "switch": "*", "per_second": 0}
    queue = {"at": 1, "kind": "congestion", "switch": "tor-0-1", "direction": "up", "rate": 0.01, "drop": 0.01}
    simulation = Simulation(Scenario(duration=seconds, fabric=SHAPE, events=[no_ip_in_ip, queue | {"queue_ms": 0.02}]))
    assert simulation.run(until=seconds).firing, "not paged by then"
    for _, alert in simulation.ledger.alerts:
        assert "WRED" in alert.either.causes[-1].text and not alert.congestion_ruled_out


def test_a_page_lists_no_queue_once_loopbacks_are_lost_there_too() -> None:
    fault = FAULT | {"switch": "tor-0-1", "direction": "up", "stage": "egress"}
    simulation = Simulation(Scenario(duration=8, fabric=SHAPE, events=[fault]))
    simulation.run(until=8)
    _, alert = simulation.ledger.alerts[-1]
    assert not alert.either and alert.congestion_ruled_out
