"""The prober's packets, read by Scapy, and what it makes of the replies."""

import ipaddress
from dataclasses import replace

import numpy as np
import pytest
from scapy.layers.inet import IP, TCP

from hopsight.plan import NICS, SEGMENT, Burst, Flow, Plan
from hopsight.prober.flight import Flights
from hopsight.prober.lookout import Lookout
from hopsight.prober.rows import Round, unanswered
from hopsight.prober.writer import Writer
from hopsight.records import batch_id
from hopsight.wire.tokens import slot_of
from hopsight.wire.trains import pack, unpack

BATCH = batch_id(9, 77)


def fly(site, plan):
    flights = Flights(site.fabric, site.tours.table, site.probing, site.tokens, 0)
    batch = Round(BATCH, plan, 1, flights.claim(BATCH, plan))
    flights.sent_at[slot_of(BATCH), 0] = 100.0
    return flights, batch, [packet for packets, _ in flights.write(batch) for packet in unpack(packets)]


def reset(probe: bytes, **changes) -> bytes:
    syn = IP(probe)
    fields = {"sport": syn.dport, "dport": syn.sport, "ack": (syn.seq + 1 + len(syn[TCP].payload)) % 2**32} | changes
    return bytes(IP(src=fields.pop("src", syn.dst), dst=syn.src) / TCP(flags="RA", **fields))


@pytest.mark.parametrize("flow", [Flow(20000, 8, 1), Flow(65535, 1460, 2), Flow(30000, 1460, -1, (0, 2, 1))])
@pytest.mark.parametrize("marked", [True, False])
def test_scapy_finds_every_layer_valid(site, flow, marked):
    _, _, probes = fly(site, Plan.of_bursts(0, [Burst(flow, 16, marked)]))
    for index, probe in enumerate(probes):
        packet = IP(probe)
        layers = [packet.getlayer(IP, depth + 1) for depth in range(len(flow.waypoints) + 1)]
        assert [int(ipaddress.ip_address(layer.dst)) for layer in layers[:-1]] == site.fabric.address[
            list(flow.waypoints)
        ].tolist()
        assert {layer.tos >> 2 for layer in layers} == {site.probing.dscp * marked}
        assert (packet[TCP].flags, packet[TCP].sport, packet[TCP].dport) == ("S", flow.port, site.probing.port)
        assert bytes(packet[TCP].payload)[:8] == (BATCH + index).to_bytes(8) and len(probe) <= 1500
        for layer in (*layers, packet[TCP]):
            del layer.chksum
        for layer in layers:
            del layer.len
        assert bytes(packet) == probe


def test_only_a_true_reply_answers_and_one_after_a_second_is_late(site):
    flights, batch, probes = fly(site, Plan.of_bursts(0, [Burst(Flow(20000, 8, 1), 6)]))
    forged = [reset(probes[2], ack=12345), reset(probes[3], dport=20001), reset(probes[4], src="192.0.2.1"), probes[5]]
    assert flights.hear(pack([reset(probes[0]), reset(probes[0]), *forged], 100.9)) == (1, 5)
    flights.hear(pack([reset(probes[1]), reset(probes[0])], 101.2))
    assert [found.tolist() for found in unanswered(batch.rows)] == [[2, 3, 4, 5], [1]]


def test_a_host_is_not_blamed_for_a_reply_that_our_own_side_made_just_late(site):
    flights, batch, probes = fly(site, Plan.of_bursts(0, [Burst(Flow(20000, 8, 1), 6)]))
    flights.hear(pack([reset(probe) for probe in probes], 101.03))
    assert not any(len(found) for found in unanswered(batch.rows))


@pytest.mark.parametrize(("silent", "suspects"), [([4], [4]), ([4, 5], []), ([8, 9], []), ([2, 6], [2, 6])])
def test_only_a_silence_between_prompt_replies_is_suspect(site, silent, suspects):
    flights, batch, probes = fly(site, Plan(0, 1, np.array([(NICS, 0, 8, 0, 10, 3, 1, 0, 0)], SEGMENT)))
    flights.hear(pack([reset(probe) for index, probe in enumerate(probes) if index not in silent], 100.001))
    found, _ = Lookout(site.fabric, site.tours.table, flights).look_over(batch, 100.1)
    assert found["port"].tolist() == [IP(probes[index]).sport for index in suspects]


def test_a_probe_is_rebuilt_byte_for_byte_from_its_batchs_sealed_plan(site):
    flights = Flights(site.fabric, site.tours.table, site.probing, site.tokens, 0)
    flows = [Flow(20000, 8, 1), Flow(30000, 1460, -1, (0, 2, 1)), Flow(40000, 512, -1, (1, 3, 0))]
    rounds = [replace(Plan.of_bursts(0, [Burst(flow, 5)]), round=number) for number, flow in enumerate(flows)]
    sent = []
    for plan in rounds:
        first = BATCH + len(sent)
        for packets, _ in flights.write(Round(first, plan, 1, flights.claim(first, plan))):
            sent += unpack(packets)
    sealed = Plan.decode(Plan.joined(rounds).encode())
    writer = Writer(site.fabric, site.tours.table, site.probing, site.tokens, 0)
    assert [writer.packet_as_sent(sealed, BATCH + at) for at in range(15)] == sent


def test_a_tour_that_comes_home_changed_is_answered_but_suspect(site):
    flights, batch, probes = fly(site, Plan.of_bursts(0, [Burst(Flow(30000, 8, -1, (0,)), 2)]))
    whole, changed = (probe[20:] for probe in probes)
    flights.hear(pack([whole, changed[:-4] + changed[-2:] + changed[-4:-2]], 100.001))
    assert batch.answered(0, 2).tolist() == [True, False]
    assert not len(unanswered(batch.rows)[0])
