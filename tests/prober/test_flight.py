"""The prober's packets, read by Scapy, and what it makes of the replies."""

import ipaddress
from collections import Counter

import numpy as np
import pytest
from scapy.layers.inet import IP, TCP

from hopsight.base.records import batch_id
from hopsight.cluster.messages import CHANGED, LATE, PROMPT, SLOW
from hopsight.plan.rounds import EVERY_MS, NICS, RACKS, STEP_S, SWITCHES, Plan, segment
from hopsight.prober.rows import SLICE_S, unanswered
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.wire.trains import pack

SIX = [segment(NICS, 1, 6, port=20000)]


def reset(probe: bytes, **changes) -> bytes:
    syn = IP(probe)
    fields = {"sport": syn.dport, "dport": syn.sport, "ack": (syn.seq + 1 + len(syn[TCP].payload)) % 2**32} | changes
    return bytes(IP(src=fields.pop("src", syn.dst), dst=syn.src) / TCP(flags="RA", **fields))


@pytest.mark.parametrize(
    ("kind", "first", "visits"), [(NICS, 1, 0), (RACKS, 2, 0), (SWITCHES, 2, 0), (SWITCHES, 12, 5)]
)
@pytest.mark.parametrize(("marked", "large"), [(True, False), (True, True), (False, True)])
def test_scapy_finds_every_layer_valid(site, write, kind, first, visits, marked, large):
    _, sent, probes, _ = write([segment(kind, first, 3, run=2, visits=visits, marked=marked, large=large)])
    for index, (probe, planned) in enumerate(zip(probes, sent.plan.probes(site.routing, np.arange(6)), strict=True)):
        packet, route = IP(probe), planned["route"][: planned["hops"]]
        layers = [packet.getlayer(IP, depth + 1) for depth in range(len(route) + 1)]
        assert [int(ipaddress.ip_address(layer.dst)) for layer in layers[:-1]] == site.fabric.address[route].tolist()
        assert {layer.tos >> 2 for layer in layers} == {site.probing.marks[0] * marked}
        assert (packet[TCP].flags, packet[TCP].sport, packet[TCP].dport) == ("S", planned["port"], site.probing.port)
        assert bytes(packet[TCP].payload)[:8] == (sent.first + index).to_bytes(8) and (len(probe) == 1500) == large
        for layer in (*layers, packet[TCP]):
            del layer.chksum
        for layer in layers:
            del layer.len
        assert bytes(packet) == probe


@pytest.mark.parametrize("runs", [7, 160, 5000])
@pytest.mark.parametrize("every", [1, EVERY_MS])
def test_probes_are_spread_evenly_over_the_steps_and_a_run_leaves_at_once(write, runs, every):
    times = np.array(write([segment(NICS, 1, runs, run=4, large=True, every=every)], slices=4).times).reshape(runs, 4)
    steps = np.round((times[:, 0] - 100) / STEP_S).astype(int)
    assert (times == times[:, :1]).all() and steps.max() < 4 * SLICE_STEPS
    turns = steps // every
    assert np.ptp(np.bincount(turns, minlength=4 * SLICE_STEPS // every)) <= 1 and np.ptp(np.diff(turns)) <= 1


def test_short_segments_do_not_all_leave_in_one_step(write):
    times = write([segment(NICS, 1, 1, key=key, every=1) for key in range(80)]).times
    assert max(Counter(times).values()) <= 4
    times = write([segment(NICS, 1, 1, key=key) for key in range(80)]).times  # these leave each millisecond
    assert list(Counter(times).values()) == [8] * 10


def test_only_a_true_reply_answers_and_one_after_a_second_is_late(write):
    flights, sent, probes, _ = write(SIX)
    forged = [reset(probes[2], ack=12345), reset(probes[3], dport=20001), reset(probes[4], src="192.0.2.1"), probes[5]]
    assert flights.hear(pack([reset(probes[0]), reset(probes[0]), *forged], 100.9), 1) == (1, 5)
    flights.hear(pack([reset(probes[1]), reset(probes[0])], 101.101 + SLICE_S), 1)
    assert [found.tolist() for found in unanswered(sent.rows)] == [[2, 3, 4, 5], [1]]


def test_a_host_is_not_blamed_for_a_reply_that_our_own_side_made_just_late(write):
    flights, sent, probes, _ = write(SIX)
    flights.hear(pack([reset(probe) for probe in probes], 101.03), 1)
    assert not any(len(found) for found in unanswered(sent.rows))


def test_a_host_is_not_blamed_for_a_late_reply_when_a_loopback_of_its_slice_was_late_too(write):
    flights, sent, probes, _ = write([*SIX, segment(SWITCHES, 0, 1, visits=1)])
    flights.hear(pack([*map(reset, probes[:6]), probes[6][20:]], 101.5), 1)
    assert set(sent.rows["state"].tolist()) == {LATE} and not any(len(found) for found in unanswered(sent.rows))


def test_a_reply_is_slow_only_if_a_later_probes_overtook_it_by_far(write):
    flights, sent, probes, _ = write(SIX)
    for index, at in ((0, 100.02), (5, 100.03), (1, 100.0301), (2, 100.032), (3, 100.06)):
        flights.hear(pack([reset(probes[index])], at), 1)
    assert sent.rows["state"][[0, 5, 1, 2, 3]].tolist() == [PROMPT, PROMPT, PROMPT, PROMPT, SLOW]


def test_a_probe_is_rebuilt_byte_for_byte_from_its_batchs_sealed_plan(site, write):
    rounds = [
        [segment(NICS, 1, 5, span=9, key=5), segment(RACKS, 0, 3, span=2, run=4, key=1 << 35)],
        [segment(SWITCHES, 2, 5, span=4, large=True, key=99)],
        [segment(SWITCHES, 10, 2, visits=3, run=2), segment(NICS, 2, 3, marked=False)],
    ]
    batch, plans, sent = batch_id(9, 77), [], []
    for number, rows in enumerate(rounds):
        written = write(rows, slices=2, first=batch + len(sent), round=number)
        plans, sent = [*plans, written.round.plan], sent + written.packets
    sealed, writer = Plan.decode(Plan.joined(plans).encode()), Writer(site, 0)
    assert [writer.packet_as_sent(sealed, batch + at) for at in range(len(sent))] == sent


def test_a_loopback_that_comes_home_changed_is_answered_but_noted(write):
    flights, sent, probes, _ = write([segment(SWITCHES, 0, 2, visits=1)])
    whole, changed = (probe[20:] for probe in probes)
    flights.hear(pack([whole, changed[:-4] + changed[-2:] + changed[-4:-2]], 100.011), 1)
    assert sent.rows["state"].tolist() == [PROMPT, CHANGED]
    assert not len(unanswered(sent.rows)[0])
