"""The quick reader of usual copies gives what the reader of any copy gives, whatever the bytes."""

from ipaddress import IPv4Address

import numpy as np
import pytest
from scapy.contrib.erspan import ERSPAN_II, ERSPAN_III
from scapy.layers.inet import IP, TCP
from scapy.layers.l2 import GRE, Ether

from hopsight.analyzer.capture import DISCARDS, read_any_copy, read_copies
from hopsight.analyzer.direction import Gear
from hopsight.analyzer.senders import Senders
from hopsight.cluster.messages import COPY
from hopsight.wire.probe import PATTERN_COUNT, PATTERNS
from hopsight.wire.trains import pack

OTHER_MAC = "06:00:00:00:00:01"
NUMBERED = {"seqnum_present": 1, "sequence_number": 0x1234}
HEADERS = {
    "I": bytes(GRE(proto=0x88BE)),
    "II": bytes(GRE(proto=0x88BE, **NUMBERED) / ERSPAN_II()),
    "III": bytes(GRE(proto=0x22EB, **NUMBERED) / ERSPAN_III(timestamp=987_654_321, gra=1)),
    "III with a subheader": bytes(GRE(proto=0x22EB, **NUMBERED) / ERSPAN_III(timestamp=77, gra=0, o=1)) + bytes(8),
}


@pytest.mark.parametrize("erspan", HEADERS)
@pytest.mark.parametrize("kind", ["probe", "reply", "loopback with a pattern"])
@pytest.mark.parametrize("own_end", ["src", "dst"])
def test_both_readers_agree_with_any_one_bit_flipped_and_at_any_length(site, erspan, kind, own_end) -> None:
    fabric, port = site.fabric, site.probing.port
    numbers = fabric.prober_address[1], fabric.nic_address[3], fabric.address[5]
    prober, nic, switch = (str(IPv4Address(int(number))) for number in numbers)
    probe = IP(src=prober, dst=nic) / TCP(sport=20000, dport=port, flags="S", seq=2**32 - 3) / b"probe id"
    reply = IP(src=nic, dst=prober) / TCP(sport=port, dport=20000, flags="RA", ack=9)
    pattern = PATTERNS.reshape(PATTERN_COUNT, -1)[ord("d") % PATTERN_COUNT, 8:148].tobytes()
    loopback = IP(src=prober, dst=switch) / IP(src=prober, dst=nic) / probe / pattern
    frame = Ether(**{"src": OTHER_MAC, "dst": OTHER_MAC, own_end: int(fabric.mac[5]).to_bytes(6).hex(":")})
    outer = IP(src=switch, dst="192.0.2.1", proto="gre")
    copy = bytes(outer / (HEADERS[erspan] + bytes(frame / {"probe": probe, "reply": reply}.get(kind, loopback))))
    flipped = [(int.from_bytes(copy) ^ 1 << bit).to_bytes(len(copy)) for bit in range(8 * len(copy))]
    data, each, *_ = pack([*((copy + bytes(8))[:size] for size in range(len(copy) + 8)), *flipped])
    trains = each[: -len(flipped) + 1].copy()
    trains["count"][-1] = len(flipped)

    tables = Senders.of(fabric, fabric.address), Gear.of(fabric), port
    records, tokens = np.zeros((2, len(each)), COPY), np.zeros((2, len(each)), np.uint32)
    discards, held = np.zeros((2, len(DISCARDS)), np.int64), 0
    for at, size in each[["offset", "size"]].tolist():
        held += read_any_copy(data, at, at + size, *tables, records[0, held:], tokens[0, held:], discards[0])
    assert read_copies(data, trains, *tables, records[1], tokens[1], 0, discards[1]) == held > len(flipped) / 2
    assert all(np.array_equal(*both) for both in (records, tokens, discards))
