"""The lab's packets, judged by Scapy and by a real kernel."""

import shutil
import subprocess
import sys
from collections import Counter

import pytest
from scapy.contrib.erspan import ERSPAN_II, ERSPAN_III, ERSPAN_PlatformSpecific
from scapy.layers.inet import IP, TCP
from scapy.layers.l2 import GRE, Ether
from scapy.utils import checksum

# Runs in a network namespace of its own, where both addresses are on loopback.
ASK_THE_KERNEL = """
import socket, subprocess, sys
probe = bytes.fromhex(sys.argv[1])
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
for address in (probe[12:16], probe[16:20]):
    subprocess.run(["ip", "address", "add", socket.inet_ntoa(address), "dev", "lo"], check=True)
ear = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP)
ear.settimeout(0.5)
socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW).sendto(probe, (socket.inet_ntoa(probe[16:20]), 0))
try:
    while (heard := ear.recv(2048))[12:16] != probe[16:20]:
        pass
    print(heard.hex())
except TimeoutError:
    pass
"""
NAMESPACE = ["unshare", "--net", "--map-root-user"]


def kernel_reply(probe):
    if not (shutil.which("unshare") and shutil.which("ip")) or subprocess.run([*NAMESPACE, "true"]).returncode:
        pytest.skip("this account may not make a network namespace, or `unshare` or `ip` is missing")
    command = [*NAMESPACE, sys.executable, "-c", ASK_THE_KERNEL, probe.hex()]
    return bytes.fromhex(subprocess.run(command, check=True, capture_output=True, text=True).stdout)


def checksums_hold(packet):
    """Scapy works out every checksum afresh, and must arrive at the same bytes."""
    again = packet.copy()
    for layer in again.iterpayloads():
        if isinstance(layer, IP | TCP):
            del layer.chksum
    return bytes(again) == bytes(packet)


def frame_of(copy):
    """Scapy does not tell type 1, which has no header, from type 2."""
    gre = IP(copy)[GRE]
    return gre[Ether] if gre.seqnum_present else Ether(copy[24:])


@pytest.mark.parametrize("shape", [{}, {"marked": False, "payload_bytes": 8}, {"payload_bytes": 1460, "tos": 0xBB}])
def test_the_reset_is_the_one_that_linux_sends(rig, shape):
    probe = rig.probe(**shape)
    (reply,), _ = rig.send([probe])
    at_the_host = IP(reply)
    at_the_host.ttl += 4
    del at_the_host.chksum
    assert bytes(at_the_host) == kernel_reply(probe)


def test_neither_the_lab_nor_linux_answers_a_bad_checksum(rig):
    probe = rig.probe()[:-1] + b"\xff"
    assert rig.send([probe])[0] == []
    assert kernel_reply(probe) == b""


def test_a_reset_decodes_as_valid(rig):
    probe = IP(rig.probe(payload_bytes=512))
    (reply,), _ = rig.send([bytes(probe)])
    reset = IP(reply)
    assert checksums_hold(reset)
    assert (len(reply), reset.src, reset.dst, reset.tos, reset.ttl) == (40, probe.dst, probe.src, probe.tos, 60)
    assert (reset.sport, reset.dport, str(reset[TCP].flags)) == (probe.dport, probe.sport, "RA")
    assert reset.ack == (probe.seq + 1 + 512) % 2**32


@pytest.mark.parametrize("erspan", [1, 2, 3])
def test_every_copy_decodes_as_valid(rig_of, erspan):
    rig = rig_of(erspan=erspan)
    probe = rig.probe()
    _, copies = rig.send([probe])
    seen = Counter()
    for copy in copies:
        outer, frame = IP(copy), frame_of(copy)
        assert outer.len == len(copy)
        assert checksum(copy[:20]) == 0 and checksums_hold(frame[IP])
        assert (outer[GRE].proto, outer[GRE].seqnum_present) == (0x22EB if erspan == 3 else 0x88BE, erspan > 1)
        assert bytes(frame[TCP]) == probe[20:] or frame[TCP].flags == "RA"
        switch = rig.topology.switches[rig.fabric.number[rig.source(copy)]]
        assert switch.mac in (frame.src, frame.dst)
        seen[switch.tier, str(frame[TCP].flags), "in" if frame.dst == switch.mac else "out", frame.ttl] += 1
    assert seen == Counter(
        [
            *[("border", "S", "in", 64), ("spine", "S", "in", 63), ("spine", "S", "out", 62)],
            *[("leaf", "S", "in", 62), ("tor", "S", "in", 61), ("tor", "S", "out", 60)],
            *[("tor", "RA", "in", 64), ("leaf", "RA", "in", 63), ("spine", "RA", "in", 62)],
            *[("spine", "RA", "out", 61), ("border", "RA", "in", 61), ("border", "RA", "out", 60)],
        ]
    )


@pytest.mark.parametrize("erspan", [2, 3])
def test_a_copy_names_its_port_and_type_3_its_chip_direction_and_time(rig_of, erspan):
    rig = rig_of(erspan=erspan, noise={"clock_skew_ms": 200})
    rig.wait(100)
    _, copies = rig.send([rig.probe(host) for host in rig.topology.hosts])
    for copy in copies:
        switch, outer = rig.topology.switches[rig.fabric.number[rig.source(copy)]], IP(copy)
        leaving = outer[Ether].src == switch.mac
        neighbour_mac = outer[Ether].dst if leaving else outer[Ether].src
        neighbour = rig.names[".".join(str(int(octet, 16)) for octet in neighbour_mac.split(":")[2:])]
        port = outer[ERSPAN_II].index if erspan == 2 else outer[ERSPAN_PlatformSpecific].info1
        assert switch.ports[port] == neighbour
        if erspan == 3:
            header = outer[ERSPAN_III]
            assert (header.ver, header.d, header.hw) == (2, leaving, switch.chips[port] if switch.chips else 0)
            assert abs(header.timestamp / 10_000 - 100) <= 0.2001


def test_sequence_numbers_follow_the_order_in_which_a_switch_copied(rig_of):
    rig = rig_of(borders=1, leaves_per_pod=1, spines_per_plane=1, noise={"mirror_delay_ms": [5, 50]})
    _, copies = rig.send([rig.probe() for _ in range(20)], seconds=5)
    of_spine = [IP(copy) for copy in copies if rig.source(copy) == "spine-0-0"]
    numbers = [copy[GRE].sequence_number for copy in of_spine]
    assert numbers != sorted(numbers) == list(range(80))
    in_order = sorted(of_spine, key=lambda copy: copy[GRE].sequence_number)
    assert [copy[ERSPAN_III].d for copy in in_order] == [0, 1] * 40


def test_each_switch_removes_one_layer_and_its_copies_show_it(rig):
    via = ["border-1", "spine-1-0", "leaf-2-1", "tor-2-0", "leaf-2-0", "spine-0-1", "border-0"]
    loopback = rig.probe("prober-0", via)
    (back,), copies = rig.send([loopback])
    assert back[20:] == loopback[160:] and checksums_hold(IP(back))
    assert all(checksums_hold(frame_of(copy)[IP]) for copy in copies)
    entering = {rig.source(copy): frame_of(copy)[IP].len for copy in copies if not IP(copy)[ERSPAN_III].d}
    assert entering == {switch: len(loopback) - 20 * hop for hop, switch in enumerate(via)}
    assert rig.fates() == [("answered", None, None, -1)]
