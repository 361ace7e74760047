"""The commands for real networks, on files that others wrote. HOPSIGHT_SAMPLES names the folder that has them."""

import contextlib
import json
import os
import re
import struct
from pathlib import Path

import pytest
import yaml
from scapy.contrib.erspan import ERSPAN_II, ERSPAN_III
from scapy.layers.inet import IP, TCP
from scapy.layers.inet6 import IPv6, IPv6ExtHdrDestOpt, IPv6ExtHdrFragment
from scapy.layers.l2 import GRE, Ether
from scapy.utils import rdpcap, wrpcap, wrpcapng
from typer.testing import CliRunner

from hopsight.base.inputs import BadInput
from hopsight.cli.main import app
from hopsight.topology.load import load_fabric
from hopsight.wire.pcap import read_pcap

SAMPLES = Path(os.environ.get("HOPSIGHT_SAMPLES", Path(__file__).parents[3] / "shared" / "samples"))
needs_samples = pytest.mark.skipif(not SAMPLES.is_dir(), reason=f"there are no samples in {SAMPLES}")


def hopsight(*arguments: object) -> str:
    return CliRunner().invoke(app, list(map(str, arguments)), catch_exceptions=False).stdout


def decode(*arguments: object) -> tuple[list[dict], list[dict]]:
    found = [json.loads(line) for line in hopsight("decode", "--json", *arguments).splitlines()]
    return [copy for copy in found if "erspan" in copy], [path for path in found if "out" in path]


def as_tcpdump_read(text: str) -> list[tuple]:
    """The copies of Ethernet frames over IPv4 that tcpdump printed: the packet, switch, type, sequence, and the inner
    TTL and addresses."""
    address, copies = r"(\d+\.\d+\.\d+\.\d+)", []
    for number, packet in re.findall(r"^ +(\d+)  \d{4}-(.*?)(?=^ +\d+  \d{4}-|\Z)", text, re.M | re.S):
        outer = re.search(rf"{address} > \S+ GREv0, Flags \S.*?(?:seq (\d+), )?length \d+\s+erspan type(\d)", packet)
        if outer and "ft unknown" not in packet:
            inner = re.search(rf"erspan[^\n]* IP \(.*?ttl (\d+),.*\n +{address}\S* > {address}", packet)
            seen = (int(inner[1]), inner[2], inner[3]) if inner else (None, None, None)
            copies.append((int(number), outer[1], int(outer[3]), outer[2] and int(outer[2]), *seen))
    return copies


@needs_samples
@pytest.mark.parametrize("capture", sorted(SAMPLES.glob("tcpdump/*.pcap")), ids=lambda path: path.stem)
def test_a_capture_decodes_as_tcpdump_decodes_it(capture: Path) -> None:
    reading = capture.with_suffix(".out")  # those without one hold no ERSPAN
    fields = ("packet", "switch", "erspan", "sequence", "ttl", "source", "destination")
    copies, paths = decode(capture)
    assert [tuple(map(copy.get, fields)) for copy in copies] == as_tcpdump_read(
        reading.read_text() if reading.exists() else ""
    )
    assert copies or not re.search(r"type-ii?-|ft-0", capture.name)
    assert paths == []


@needs_samples
def test_open_vswitch_copies_decode_as_scapy_decodes_them_and_form_paths() -> None:
    copies, paths = decode(SAMPLES / "ovs-clos.pcap", "--port", 9)
    expected = []
    for packet in rdpcap(str(SAMPLES / "ovs-clos.pcap")):
        kind, inner = 2 if ERSPAN_II in packet else 3 * (ERSPAN_III in packet), packet.getlayer(IP, 2)
        leg = "probe" if inner[TCP].flags.S else "reply"
        expected.append((packet[IP].src, kind, packet[GRE].sequence_number, inner.src, inner.dst, inner.ttl, leg))
    fields = ("switch", "erspan", "sequence", "source", "destination", "ttl", "leg")
    assert [tuple(map(copy.get, fields)) for copy in copies] == expected
    assert 6 * len(paths) == len(copies)
    for path in paths:
        assert path["out"][::2] == path["back"][::-2] == ["198.19.0.1", "198.19.0.2"]
        assert {path["out"][1], path["back"][1]} <= {"198.19.0.3", "198.19.0.4"}


def test_hops_are_put_in_order_and_named_and_any_truncation_is_survived(tmp_path: Path) -> None:
    topology, capture = imported(tmp_path, THREE_TIERS, "--prober", "station"), tmp_path / "copies.pcap"
    fabric, way = load_fabric(topology), ["core", "agg", "rack 1"]
    probe = TCP(sport=20000, dport=47011, flags="S") / (77).to_bytes(8)
    copies = [
        Ether() / IP(src=".".join(map(str, int(fabric.address[fabric.number[name]]).to_bytes(4))), dst="192.0.2.1")
        / GRE(proto=0x88BE, seqnum_present=1) / ERSPAN_II() / Ether(src="02:00:00:00:00:99", dst="02:00:00:00:00:98")
        / IP(src="10.0.0.1", dst="10.2.0.1", ttl=64 - hop) / probe
        for hop, name in enumerate(way)
    ]  # fmt: skip
    wrpcap(str(capture), [bytes(copy) for copy in reversed(copies)], linktype=1)
    assert [(path["probe_id"], path["out"]) for path in decode(capture, "--topology", topology)[1]] == [("77", way)]
    assert "out core > agg > rack 1; back unseen" in hopsight("decode", capture, "--topology", topology)

    whole = bytes(copies[0])
    wrpcap(str(capture), [whole[:length] for length in range(1, len(whole))], linktype=1)
    assert len(decode(capture)[0]) == len(whole) - (14 + 20 + 8 + 8 + 14)
    with pytest.raises(BadInput, match="is not a pcap"):
        decode(topology)


PROBE = IP(src="10.0.0.1", dst="10.2.0.1") / TCP(sport=20000, dport=47011, flags="S") / (77).to_bytes(8)
FRAME = Ether(src="02:00:00:00:00:99", dst="02:00:00:00:00:98") / PROBE
OUTER = Ether(src="02:00:00:00:00:97", dst="02:00:00:00:00:96") / IP(src="10.1.0.1", dst="192.0.2.1")


def test_a_spectrum_chips_copy_reads_as_type_1_whatever_its_header_holds(tmp_path: Path) -> None:
    spectrum = bytes(OUTER / GRE(proto=0x8949) / (os.urandom(22) + bytes(FRAME)))
    wrpcap(str(capture := tmp_path / "copies.pcap"), [spectrum, bytes(OUTER / GRE(proto=0x88BE) / FRAME)], linktype=1)
    first, second = decode(capture)[0]
    assert first == second | {"packet": 1} and first["probe_id"] == "77"
    wrpcap(str(capture), [spectrum[:length] for length in range(1, 14 + 20 + 4 + 22 + 14)], linktype=1)
    assert decode(capture)[0] == []


def test_a_pcapng_decodes_as_the_same_pcap_does_and_any_damage_is_survived(tmp_path: Path) -> None:
    packets = [OUTER / GRE(proto=0x88BE) / FRAME / bytes(padding) for padding in range(4)]
    wrpcap(str(old := tmp_path / "copies.pcap"), packets)
    wrpcapng(str(new := tmp_path / "copies.pcapng"), packets)
    assert decode(new) == decode(old) and len(decode(new)[0]) == 4
    whole = new.read_bytes()
    for at in range(len(whole)):
        for damaged in (whole[:at], whole[:at] + b"\x00" + whole[at + 1 :], whole[:at] + b"\xfc" + whole[at + 1 :]):
            new.write_bytes(damaged)
            with contextlib.suppress(BadInput):
                assert len(list(read_pcap(new))) <= 4


def test_each_section_of_a_pcapng_has_its_own_byte_order_and_interfaces(tmp_path: Path) -> None:
    def block(kind: int, body: bytes) -> bytes:
        return struct.pack(">II", kind, len(body) + 12) + body + struct.pack(">I", len(body) + 12)

    wrpcapng(str(capture := tmp_path / "copies.pcapng"), [FRAME])
    packet = bytes(PROBE)
    section = [block(0x0A0D0D0A, struct.pack(">IHHq", 0x1A2B3C4D, 1, 0, -1))]
    section += [block(1, struct.pack(">HHI", link, 0, 0)) for link in (101, 189)]  # raw IP, and USB
    section += [block(6, struct.pack(">5I", on, 0, 0, len(packet), len(packet)) + packet) for on in (1, 0)]
    section += [block(5, bytes(12)), block(3, struct.pack(">I", len(packet)) + packet)]
    capture.write_bytes(capture.read_bytes() + b"".join(section))
    assert list(read_pcap(capture)) == [packet, b"", packet, packet]


THREE_TIERS = {
    "defaults": {"kind": "linux"},
    "nodes": dict.fromkeys(("station", "core", "agg", "rack 1", "server")),
    "links": [
        {"endpoints": ["station:eth1", "core:eth1"]},
        {"type": "veth", "endpoints": [{"node": "core", "interface": "eth2"}, {"node": "agg", "interface": "eth1"}]},
        {"endpoints": ["agg:eth2", "rack 1:eth1"]},
        {"endpoints": ["rack 1:eth2", "server:eth1"]},
        {"endpoints": ["agg:eth3", "host:tap0"]},
    ],
}


def imported(folder: Path, wiring: dict, *options: str) -> Path:
    (folder / "lab.clab.yml").write_text(yaml.safe_dump({"name": "lab", "topology": wiring}))
    (folder / "topology.yaml").write_text(hopsight("import-containerlab", folder / "lab.clab.yml", *options))
    return folder / "topology.yaml"


@needs_samples
def test_the_containerlab_example_imports(tmp_path: Path) -> None:
    (topology := tmp_path / "topology.yaml").write_text(
        hopsight("import-containerlab", SAMPLES / "containerlab" / "clos01.clab.yml")
    )
    assert "from the probers down: 1 + 2" in hopsight("check", topology)
    fabric = load_fabric(topology)
    assert (fabric.names, fabric.nic_host) == (["spine", "leaf1", "leaf2"], ["client1", "client2"])


def test_check_says_what_is_not_probed() -> None:
    examples = Path(__file__).parents[2] / "drills" / "topologies"
    said = hopsight("check", examples / "two-ips-peer-link.yaml")
    assert "of one level: leaf1 to leaf2" in said and "warning" not in said


def test_check_says_that_one_fabrics_prober_keeps_ipv6_from_all(tmp_path: Path) -> None:
    text = (Path(__file__).parents[2] / "drills" / "topologies" / "fleets" / "two-buildings.yaml").read_text()
    text = text.replace("10.0.0.2", '[10.0.0.2, "2001:db8::2"]').replace("[10.4.1.1]", '[10.4.1.1, "2001:db8:4::1"]')
    (file := tmp_path / "topology.yaml").write_text(text)
    assert "not tested: IPv6, in every fabric" in hopsight("check", file)


def test_a_lab_that_is_no_clos_is_refused(tmp_path: Path) -> None:
    flat = {"nodes": {"a": {"kind": "ceos"}, "b": {"kind": "linux"}}, "links": [{"endpoints": ["a:eth1", "b:eth1"]}]}
    flat["nodes"] |= {"spine": {"kind": "ceos"}, "station": {"kind": "linux"}}
    flat["links"] += [{"endpoints": ["a:eth2", "spine:eth1"]}, {"endpoints": ["a:eth3", "station:eth1"]}]
    with pytest.raises(BadInput, match="is not a Clos: switches: 1 levels"):
        imported(tmp_path, flat, "--prober", "station")


def test_a_bare_frame_in_bridged_gre_is_a_copy(tmp_path: Path) -> None:
    packets = [
        OUTER / GRE(proto=0x6558) / FRAME,
        OUTER / GRE(proto=0x6558, seqnum_present=1, sequence_number=9) / FRAME,
    ]
    wrpcap(str(capture := tmp_path / "copies.pcap"), packets)
    found = [(copy["erspan"], copy["sequence"], copy["probe_id"]) for copy in decode(capture)[0]]
    assert found == [(1, None, "77"), (2, 9, "77")]


def test_copies_are_decoded_over_ipv6_and_any_truncation_is_survived(tmp_path: Path) -> None:
    outer, copy = Ether(src="02:00:00:00:00:97", dst="02:00:00:00:00:96"), GRE(proto=0x88BE) / FRAME
    packets = [
        outer / IPv6(src="2001:db8:1::1", dst="2001:db8:9::1", nh=47) / copy,
        outer / IPv6(src="2001:db8:1::2", dst="2001:db8:9::1") / IPv6ExtHdrDestOpt(nh=47) / copy,
        outer / IPv6(src="2001:db8:1::3", dst="2001:db8:9::1") / IPv6ExtHdrFragment(nh=47, offset=1) / copy,
    ]
    wrpcap(str(capture := tmp_path / "copies.pcap"), packets)
    assert [(path["probe_id"], path["out"]) for path in decode(capture)[1]] == [
        ("77", ["2001:db8:1::1", "2001:db8:1::2"])
    ]
    whole = bytes(packets[1])
    wrpcap(str(capture), [whole[:length] for length in range(1, len(whole))], linktype=1)
    assert len(decode(capture)[0]) == len(whole) - (14 + 40 + 8 + 4 + 14)


def test_check_names_the_racks_that_nic_cap_allows_too_few_probes() -> None:
    file = Path(__file__).parents[2] / "drills" / "topologies" / "fleets" / "two-buildings-full-rack.yaml"
    *_, last = CliRunner().invoke(app, ["check", str(file)]).stdout.splitlines()
    assert "up to 5 NICs" in last and last.endswith("to be sure of 10 s: a-tor1, a-tor2, b-tor1")
