"""A few packets of one train, where their sender left them."""

from typing import NamedTuple

import numba
import numpy as np

from hopsight.base.jit import inner
from hopsight.wire.octets import copy_bytes
from hopsight_lab.network.dataplane.tables import KEPT_TAILS

TAIL_PLACE_BITS = 11  # a prober's tails lie 2,048 bytes apart

# For a large step that becomes part of its caller. As an `inner` one, all that it calls would be compiled once more.
pasted = numba.njit(inline="always")


class Lot(NamedTuple):
    data: np.ndarray
    start: int
    packets: int
    size: int
    stride: int
    tail: int  # so many bytes at each one's end lie elsewhere
    tails: np.ndarray  # and where


@inner
def start_of(lot, packet):
    return lot.start + packet * lot.stride


@inner
def tail_slot(at):
    """A tail's row in a table of what is known of tails."""
    return np.uint64(at >> TAIL_PLACE_BITS & KEPT_TAILS - 1)


@inner
def forget_tails(table):
    """Forgets the known tails, since their sender may have written others in the same places."""
    for known in table:
        known.length = 0


@inner
def copy_packet(target, to, lot, packet, skipped):
    """Copies all of a packet but its first `skipped` bytes, which are no part of its tail."""
    head = lot.size - lot.tail - skipped
    copy_bytes(target, to, lot.data, start_of(lot, packet) + skipped, head)
    if lot.tail:
        copy_bytes(target, to + head, lot.data, lot.tails[packet], lot.tail)
