"""The few eBPF instructions that turn our packets aside to a socket, and leave all others to the kernel.

They are loaded by `bpf()` itself, so no compiler or library is needed.
"""

import os
import socket
import struct
from collections.abc import Callable
from contextlib import ExitStack
from ipaddress import ip_address
from itertools import chain

import psutil

from hopsight.wire.bpf import bpf
from hopsight.wire.erspan import ERSPAN_1_OR_2, ERSPAN_3, ETHERNET_BYTES, SPECTRUM
from hopsight.wire.layout import IPV4, IPV6, PLAIN_IPV4, Layout
from hopsight.wire.probe import GRE, TCP
from hopsight.wire.rings import CHUNK_BYTES

MAP_CREATE, MAP_UPDATE, PROG_LOAD, LINK_CREATE = 0, 2, 5, 28
SOCKET_MAP, XDP_PROGRAM, XDP_HOOK, HAS_FRAGS = 17, 6, 37, 32
COPY, SET, ADD, AND, SHIFT_RIGHT, TO_BIG_ENDIAN = 0xBF, 0xB7, 0x07, 0x57, 0x77, 0xDC
LOAD_8, LOAD_16, LOAD_32, STORE_32, LOAD_MAP = 0x71, 0x69, 0x61, 0x63, 0x18
IF_PAST, IF_OVER, IF_IS, IF_NOT, GO, CALL, EXIT = 0x2D, 0x26, 0x16, 0x56, 0x05, 0x85, 0x95
CLOCK, REDIRECT, XDP_PASS, XDP_REDIRECT = 5, 51, 2, 4
RESULT, VALUE, CONTEXT, FRAME = 0, 2, 6, 7  # registers
LONGEST_PACKET = CHUNK_BYTES - 256 - ETHERNET_BYTES  # the kernel keeps so much of each chunk
LONGEST_WITHOUT_COPY = 1408 - ETHERNET_BYTES  # newer kernels then keep 320 bytes more, and round down to 128
STAMP_BITS = 10  # a frame's first word becomes the time of its arrival, in units of so many bits of nanoseconds
IP = ETHERNET_BYTES

# An operation, a target register, a source register, an offset or a label to jump to, and an operand. Or else a label.
Step = tuple[int, int, int, int | str, int] | str
Wanted = Callable[[Layout], list[Step]]  # for a packet of that family: the steps that go to `take` or to `leave`


def _test(load: int, at: int, jump: int, value: int, label: str = "leave") -> list[Step]:
    to_number = [(TO_BIG_ENDIAN, VALUE, 0, 0, 16 if load == LOAD_16 else 32)] * (load != LOAD_8)
    return [(load, VALUE, FRAME, at, 0), *to_number, (jump, VALUE, 0, label, value)]


def _only_for(layout: Layout, addresses: list[str]) -> list[Step]:
    """Leaves any packet that is addressed to none of them."""
    steps, ours = list[Step](), f"ours in {layout.version}"
    for own in {it.packed for it in map(ip_address, addresses) if it.version == layout.version}:
        for at in range(0, len(own), 4):
            steps += _test(LOAD_32, IP + layout.destination_at + at, IF_NOT, int.from_bytes(own[at:][:4]), own.hex())
        steps += [(GO, 0, 0, ours, 0), own.hex()]
    return [*steps, (GO, 0, 0, "leave", 0), ours] if steps else []


def replies_to(addresses: list[str], port: int) -> Wanted:
    """Resets, and loopbacks that have come home."""

    def wanted(layout: Layout) -> list[Step]:
        ports, is_ours = IP + layout.header_bytes, _only_for(layout, addresses)
        from_or_to = chain(*(_test(LOAD_16, at, IF_IS, port, "take") for at in (ports, ports + 2)))
        return is_ours and [*_test(LOAD_8, IP + layout.protocol_at, IF_NOT, TCP), *is_ours, *from_or_to]

    return wanted


def mirror_copies() -> Wanted:
    """A filter for copies to an address that this machine has now. Plain bridged GRE may be somebody's tunnel."""
    known = (each for listed in psutil.net_if_addrs().values() for each in listed)
    own = [
        each.address for each in known if each.family in (socket.AF_INET, socket.AF_INET6) and "%" not in each.address
    ]

    def wanted(layout: Layout) -> list[Step]:
        kind_at, is_ours = IP + layout.header_bytes + 2, _only_for(layout, own)
        kinds = chain(*(_test(LOAD_16, kind_at, IF_IS, kind, "take") for kind in (ERSPAN_1_OR_2, ERSPAN_3, SPECTRUM)))
        return is_ours and [*_test(LOAD_8, IP + layout.protocol_at, IF_NOT, GRE), *is_ours, *kinds]

    return wanted


def _sort_out(layout: Layout, wanted: Wanted, longest: int) -> list[Step]:
    """Goes on only with a frame of another family."""
    other = f"not {layout.version}"
    is_whole: list[Step] = [
        *_test(LOAD_8, IP, IF_NOT, PLAIN_IPV4),
        (LOAD_16, VALUE, FRAME, IP + 6, 0), (AND, VALUE, 0, 0, socket.htons(0x3FFF)), (IF_NOT, VALUE, 0, "leave", 0),
    ]  # fmt: skip
    steps = wanted(layout)
    return steps and [
        *_test(LOAD_16, IP - 2, IF_NOT, layout.ether_type, other),
        (COPY, VALUE, FRAME, 0, 0), (ADD, VALUE, 0, 0, IP + layout.header_bytes + 4), (IF_PAST, VALUE, 3, "leave", 0),
        *_test(LOAD_16, IP + layout.length_at, IF_OVER, longest - layout.uncounted_bytes),
        *is_whole * (layout == IPV4),  # a fragment of IPv6 has another protocol
        *steps, (GO, 0, 0, "leave", 0), other,
    ]  # fmt: skip


def _assemble(wanted: Wanted, sockets: int, interface_index: int, longest: int) -> bytes:
    steps: list[Step] = [
        (COPY, CONTEXT, 1, 0, 0), (LOAD_32, FRAME, CONTEXT, 0, 0), (LOAD_32, 3, CONTEXT, 4, 0),  # its start and end
        (COPY, VALUE, FRAME, 0, 0), (ADD, VALUE, 0, 0, IP), (IF_PAST, VALUE, 3, "leave", 0),
        # A bond hands its program to its members, whose frames the kernel would drop on their way to its socket.
        (LOAD_32, VALUE, CONTEXT, 12, 0), (IF_NOT, VALUE, 0, "leave", interface_index),
        *_sort_out(IPV4, wanted, longest), *_sort_out(IPV6, wanted, longest), (GO, 0, 0, "leave", 0),
        "take", (LOAD_MAP, 1, 1, 0, sockets), (0, 0, 0, 0, 0), (LOAD_32, 2, CONTEXT, 16, 0), (SET, 3, 0, 0, XDP_PASS),
        (CALL, 0, 0, 0, REDIRECT), (IF_NOT, RESULT, 0, "leave", XDP_REDIRECT),  # its queue has no socket
        (CALL, 0, 0, 0, CLOCK), (SHIFT_RIGHT, RESULT, 0, 0, STAMP_BITS), (STORE_32, FRAME, RESULT, 0, 0),
        (SET, RESULT, 0, 0, XDP_REDIRECT), (EXIT, 0, 0, 0, 0),
        "leave", (SET, RESULT, 0, 0, XDP_PASS), (EXIT, 0, 0, 0, 0),
    ]  # fmt: skip
    labels, instructions = {}, list[tuple[int, int, int, int | str, int]]()
    for step in steps:
        if isinstance(step, str):
            labels[step] = len(instructions)
        else:
            instructions.append(step)
    return b"".join(
        struct.pack("<BBhI", code, source << 4 | target, labels[to] - at - 1 if isinstance(to, str) else to, operand)
        for at, (code, target, source, to, operand) in enumerate(instructions)
    )


def attach(interface_index: int, wanted: Wanted, queues: list[socket.socket], is_zero_copy: bool) -> int:
    """Returns a file. The program is taken off when that is closed, however this process ends."""
    with ExitStack() as files:
        files.callback(os.close, sockets := bpf(MAP_CREATE, "IIII", SOCKET_MAP, 4, 4, len(queues)))
        for number, queue in enumerate(queues):
            bpf(MAP_UPDATE, "IQQQ", sockets, struct.pack("I", number), struct.pack("I", queue.fileno()), 0)
        code = _assemble(wanted, sockets, interface_index, LONGEST_WITHOUT_COPY if is_zero_copy else LONGEST_PACKET)
        program = bpf(PROG_LOAD, "IIQQIIQII", XDP_PROGRAM, len(code) // 8, code, b"", 0, 0, 0, 0, HAS_FRAGS)
        files.callback(os.close, program)
        return bpf(LINK_CREATE, "IIII", program, interface_index, XDP_HOOK, 0)
