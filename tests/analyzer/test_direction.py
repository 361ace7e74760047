"""An analyzer and `decode` agree on whether a copy was made as its packet entered a switch, or as it left."""

import numpy as np
import pytest
from scapy.contrib.erspan import ERSPAN_II, ERSPAN_III
from scapy.layers.inet import IP, TCP
from scapy.layers.l2 import GRE, Ether

from hopsight.analyzer.capture import DISCARDS, read_copies
from hopsight.analyzer.decode import Decoder
from hopsight.analyzer.direction import Gear
from hopsight.analyzer.senders import Senders
from hopsight.cluster.messages import COPY, EGRESS
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile
from hopsight.wire.trains import pack

PORT, PROBER, WEB = 47011, "10.0.0.1", "10.2.0.1"
SPINE, TOR, PLAIN, VLAN, SERVER = (f"02:00:00:00:00:0{number}" for number in range(1, 6))
ADDRESSES = {SPINE: "10.1.0.1", TOR: "10.1.0.2", PLAIN: "10.1.0.3"}
PORTS = {SPINE: ["prober", TOR, PLAIN], TOR: [SPINE, "web"], PLAIN: [SPINE, "db"]}
SWITCHES = [
    {"name": mac, "address": ADDRESSES[mac], "mac": mac, "ports": ports}
    | {"mirror": {"egress": "none" if mac == PLAIN else "edge"}}
    for mac, ports in PORTS.items()
]
FABRIC = build_fabric(
    TopologyFile(switches=SWITCHES, hosts={"web": [WEB], "db": ["10.2.1.1"]}, probers={"prober": PROBER})
)
PROBE = IP(src=PROBER, dst=WEB) / TCP(sport=20000, dport=PORT, flags="S") / bytes(8)
REPLY = IP(src=WEB, dst=PROBER) / TCP(sport=PORT, dport=20000, flags="RA", ack=9)
TYPE_1, BRIDGED, TYPE_2 = GRE(proto=0x88BE), GRE(proto=0x6558), GRE(proto=0x88BE, seqnum_present=1) / ERSPAN_II()
SAYS_IN, SAYS_OUT = (GRE(proto=0x22EB, seqnum_present=1) / ERSPAN_III(d=bit) for bit in (0, 1))


@pytest.mark.parametrize(
    ("switch", "header", "sender", "receiver", "packet", "is_leaving"),
    [
        pytest.param(TOR, SAYS_OUT, VLAN, SERVER, PROBE, True, id="by its bit, with the VLAN's MAC"),
        pytest.param(TOR, SAYS_IN, SERVER, VLAN, REPLY, False, id="a reply to the VLAN's MAC"),
        pytest.param(TOR, SAYS_IN, TOR, SERVER, PROBE, True, id="a session whose bit is always 0"),
        pytest.param(TOR, SAYS_OUT, SPINE, TOR, PROBE, False, id="a session whose bit is always 1"),
        pytest.param(TOR, TYPE_1, VLAN, SERVER, PROBE, True, id="type I to a host, with the VLAN's MAC"),
        pytest.param(TOR, BRIDGED, VLAN, SERVER, PROBE, True, id="bridged GRE likewise"),
        pytest.param(TOR, TYPE_2, SERVER, VLAN, REPLY, False, id="type II from a host"),
        pytest.param(TOR, TYPE_2, SPINE, VLAN, PROBE, False, id="from a switch, to another MAC of its own"),
        pytest.param(SPINE, TYPE_2, VLAN, SERVER, REPLY, True, id="to a prober on a VLAN"),
        pytest.param(SPINE, TYPE_2, SERVER, VLAN, PROBE, False, id="from a prober on a VLAN"),
        pytest.param(PLAIN, TYPE_2, VLAN, SERVER, PROBE, False, id="a MAC for each port, and no egress copies"),
    ],
)
def test_the_copy_shows_its_direction(switch, header, sender, receiver, packet, is_leaving) -> None:
    copy = bytes(IP(src=ADDRESSES[switch], dst="192.0.2.1") / header / Ether(src=sender, dst=receiver) / packet)
    records, tokens, discards = np.zeros(2, COPY), np.zeros(2, np.uint32), np.zeros(len(DISCARDS), np.int64)
    tables = Senders.of(FABRIC, FABRIC.address), Gear.of(FABRIC)
    assert read_copies(*pack([copy])[:2], *tables, PORT, records, tokens, 0, discards) == 1
    assert bool(records[0]["flags"] & EGRESS) == Decoder(PORT, FABRIC).decode(1, copy).egress == is_leaving
