"""Ends IP-in-IP inside the kernel, with a dozen eBPF instructions: many kernels are built without `ipip`."""

import os
import struct
from ipaddress import ip_address
from pathlib import Path

from hopsight.wire.bpf import bpf
from hopsight.wire.erspan import ETHERNET_BYTES
from hopsight.wire.layout import LAYOUTS
from hopsight_lab.network.namespaces import Unavailable

PROG_LOAD, OBJ_PIN, TC_CLASSIFIER = 5, 6, 3
COPY, SET, LOAD_BYTE, LOAD_WORD, SKIP_UNLESS, CALL, EXIT = 0xBF, 0xB7, 0x30, 0x20, 0x56, 0x85, 0x95
SKB_ADJUST_ROOM, AFTER_THE_MACS = 50, 1


def _program(address: str) -> list[tuple[int, int, int, int, int]]:
    """Operation, target register, source register, instructions to skip, operand."""
    layout, words = LAYOUTS[ip_address(address).version], struct.iter_unpack("!I", ip_address(address).packed)
    wanted = [(LOAD_BYTE, layout.protocol_at, layout.tunnel)]
    wanted += [(LOAD_WORD, layout.destination_at + 4 * number, word) for number, (word,) in enumerate(words)]
    tests = [
        step
        for later, (load, place, value) in zip(reversed(range(len(wanted))), wanted, strict=True)
        for step in ((load, 0, 0, 0, ETHERNET_BYTES + place), (SKIP_UNLESS, 0, 0, 5 + 2 * later, value))
    ]
    return [
        (COPY, 6, 1, 0, 0),  # the loads find the packet in register 6
        *tests,
        (COPY, 1, 6, 0, 0),
        (SET, 2, 0, 0, -layout.header_bytes),
        (SET, 3, 0, 0, AFTER_THE_MACS),
        (SET, 4, 0, 0, 0),
        (CALL, 0, 0, 0, SKB_ADJUST_ROOM),
        (SET, 0, 0, 0, 0),  # the packet goes on to be routed
        (EXIT, 0, 0, 0, 0),
    ]


def pin_unwrapper(address: str, path: Path) -> None:
    """Leaves at `path`, on a bpf file system, a tc filter that takes off a layer addressed to `address`."""
    steps = [
        struct.pack("<BBhI", operation, source << 4 | target, skip, operand & 0xFFFFFFFF)
        for operation, target, source, skip, operand in _program(address)
    ]
    try:
        loaded = bpf(PROG_LOAD, "IIQQ", TC_CLASSIFIER, len(steps), b"".join(steps), b"")
        try:
            bpf(OBJ_PIN, "QI", bytes(path), loaded)
        finally:
            os.close(loaded)
    except OSError as error:
        raise Unavailable(error.strerror) from error
