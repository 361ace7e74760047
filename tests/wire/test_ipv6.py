"""IPv6 probes, replies and copies as bytes, judged by Scapy, from a prober through the lab to an analyzer."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6

from hopsight.analyzer.capture import Capture
from hopsight.analyzer.decode import Decoder, hop_paths
from hopsight.analyzer.join import Join
from hopsight.base.config import Probing, Promise
from hopsight.base.records import batch_id
from hopsight.cluster.messages import PROMPT, UNSENT
from hopsight.plan.rounds import NICS, RACKS, SWITCHES, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.addresses import address_text
from hopsight.topology.load import build_fabric
from hopsight.wire.trains import pack, unpack
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import Scenario

SHAPE = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 3}
FIRST, FIRST_LEAF, FIRST_TOR = batch_id(9, 77), 6, 10


class Trip:
    """One round, there and back."""

    def __init__(self, rows: list[tuple], **shape: object) -> None:
        scenario = Scenario(duration=9, fabric=SHAPE | shape)
        self.site = site = Site.of(build_fabric(topology_of(scenario)), Promise(), Probing(max_rate=9999), b"secret")
        self.plan, self.flights = replace(Plan.of(0, rows), steps=SLICE_STEPS), Flights(site, 0)
        segments = self.plan.segments
        segments["dscp"] = np.array(site.dscps)[segments["traffic"], segments["marked"]]
        self.round, self.writer, network = (
            self.flights.claim(FIRST, self.plan),
            Writer(site, 0),
            Network(scenario, site.fabric),
        )
        self.probes = [
            it for lot, _ in self.writer.slice([self.round], 0, self.flights.ring.rows, 0.0) for it in unpack(lot)
        ]
        network.carry("prober-0", pack(self.probes), 0.0)
        arrived = [(node, packet) for node, lot in network.due(0.1) for packet in unpack(lot)]
        self.replies = [packet for node, packet in arrived if node == "prober-0"]
        self.copies = [packet for node, packet in arrived if node.startswith("analyzer")]

    def answered(self, replies: list[bytes] | None = None) -> int:
        return self.flights.hear(pack(self.replies if replies is None else replies), 1)[0]


def every_kind(traffic: int) -> list[tuple]:
    aims = [(RACKS, 0, 4, 0), (SWITCHES, 0, 2, 1), (SWITCHES, FIRST_LEAF, 4, 0), (SWITCHES, FIRST_TOR, 4, 5)]
    return [
        segment(kind, first, 8, span=span, visits=visits, traffic=traffic, large=large, run=2)
        for kind, first, span, visits in aims
        for large in (False, True)
    ]


def test_a_probe_is_what_scapy_would_write_and_fills_the_mtu_if_large() -> None:
    trip = Trip(every_kind(0), families=[6])
    for packet in trip.probes:
        layer = rebuilt = IPv6(packet)
        while isinstance(layer, IPv6):
            assert (layer.tc, layer.src, layer.fl > 0) == (1 << 2 | 2, "2001:db8:a00::1", layer.nh == 6)
            del layer.plen
            layer = layer.payload
        del rebuilt[TCP].chksum
        assert bytes(rebuilt) == packet and (len(packet) == 1500 or len(layer.payload) == 8)
    assert len(trip.probes) == trip.plan.count


def test_a_flow_has_one_label_and_flows_have_different_ones() -> None:
    rows = [segment(NICS, 0, 20, port=20_000, large=True), segment(NICS, 0, 20, port=20_000), segment(NICS, 0, 200)]
    flows = {(packet[TCP].sport, packet.fl) for packet in map(IPv6, Trip(rows, families=[6]).probes)}
    assert len(flows) == len({port for port, _ in flows}) == len({label for _, label in flows}) > 190


@pytest.mark.parametrize(("families", "rows"), [([6], every_kind(0)), ([4, 6], every_kind(0) + every_kind(1))])
def test_every_probe_is_answered_and_every_copy_is_joined_to_it_unchanged(families: list[int], rows: list) -> None:
    trip, counters = Trip(rows, families=families), Counter[str]()
    assert trip.answered() == trip.plan.count and (trip.round.rows["state"] == PROMPT).all()
    assert {copy[0] >> 4 for copy in trip.copies} == {min(families)}
    capture, join = Capture(trip.site, counters), Join(trip.site, counters)
    traces = join.expect(FIRST, trip.plan)
    capture.read(pack(trip.copies))
    join.add(capture.shuffle(["analyzer"])[0][1])
    assert +counters == {"copies_received": len(trip.copies), "copies_joined": len(trip.copies)}
    assert (traces["seen"] == traces["intact"]).all() and not traces["changed"].any()
    ingress = (4 ** traces["hops"].astype(np.int64) - 1) // 3
    assert (traces["seen"] & ingress == ingress).all()


def test_a_reset_is_sound_and_counts_only_from_the_probed_host_to_this_prober() -> None:
    trip = Trip([segment(NICS, 0, 1, traffic=1)], families=[4, 6])
    (reset,) = trip.replies
    rebuilt = IPv6(reset)
    del rebuilt[TCP].chksum
    assert (bytes(rebuilt), rebuilt.tc, len(reset)) == (reset, 1 << 2, 60)
    for at in range(8, 40):
        assert not trip.answered([reset[:at] + bytes([reset[at] ^ 1]) + reset[at + 1 :]])
    assert not trip.answered([reset[:size] for size in range(1, 60)])
    assert trip.answered() == 1


def test_no_probe_goes_to_or_by_what_lacks_its_family() -> None:
    rows = [segment(RACKS, 0, 120, span=4, traffic=traffic) for traffic in (0, 1)]
    rows += [segment(SWITCHES, FIRST_LEAF, 50, span=4, visits=6, traffic=traffic) for traffic in (0, 1)]
    rows += [segment(SWITCHES, FIRST_TOR, 5, visits=1, traffic=1)]
    trip = Trip(
        rows, families=[4, 6], ipv4_only=["*-0-0-*", "tor-0-0", "leaf-0-0"], ipv6_only=["host-1-1-2", "leaf-1-1"]
    )
    unsent = np.add.reduceat(trip.round.rows["state"] == UNSENT, np.cumsum(trip.plan.counts) - trip.plan.counts)
    assert unsent.tolist() == [10, 30, 0, 0, 5]
    assert trip.answered() == len(trip.probes) == trip.plan.count - unsent.sum()
    assert not any(IP(packet).dst.startswith(("22", "23")) for packet in trip.probes if packet[0] >> 4 == 4)


def test_decode_gives_the_hops_of_a_probe_by_its_ipv6_addresses() -> None:
    trip = Trip([segment(NICS, 0, 1)], families=[6])
    decoder = Decoder(trip.site.probing.port, trip.site.fabric)
    (path,) = hop_paths(decoder.decode(number, copy) for number, copy in enumerate(trip.copies))
    assert (path.prober, path.target, path.out[-1], len(path.back)) == (
        "2001:db8:a00::1",
        address_text(trip.site.fabric, trip.site.fabric.nic_address[0]),
        "tor-0-0",
        4,
    )
    assert trip.writer.packet_as_sent(trip.plan, FIRST) == trip.probes[0]
