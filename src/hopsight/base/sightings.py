"""How a view says when each link and host port was last seen to carry traffic: one byte for each.

The low bits are the age, and the high two say which ways anything has lately passed. A switch has one row of bytes
for its uplinks and one for its hosts' ports. A row starts with a checksum of the addresses at their far ends, so it
can be read in any version of the topology that wires the switch alike, and in no other.
"""

import zlib
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

AGE_STEP_S = 0.25
NEVER, WENT_DOWN, WENT_UP = 0x3F, 0x40, 0x80  # the first is also the mask of the age
STOPPED = NEVER - 1  # in place of a link's age: loopbacks that are sent up it die there
UNCOPIED = NEVER - 2  # likewise: its upper end sends no copies, and routed probes pass some such switch there
KEY_BYTES = 4


def age_codes(ages_s: np.ndarray) -> np.ndarray:
    """Each age as one byte, rounded up so that nothing seems newer than it is."""
    steps = np.ceil(ages_s / AGE_STEP_S).clip(0)
    return np.where(steps < UNCOPIED, steps, NEVER).astype(np.uint8)


def age_in(codes: np.ndarray) -> np.ndarray:
    return codes & NEVER


def ages_of(codes: np.ndarray) -> np.ndarray:
    return np.where(age_in(codes) >= UNCOPIED, np.inf, age_in(codes) * AGE_STEP_S)


class Rows:
    """Switch s has the entries `starts[s]:starts[s + 1]`, which lead to those `addresses`."""

    def __init__(self, addresses: np.ndarray, starts: np.ndarray) -> None:
        self._spans, addresses = [*pairwise(starts.tolist())], addresses.astype("<u4")
        self._slices = [slice(*span) for span in self._spans]
        self._keys = [zlib.crc32(addresses[start:stop].data).to_bytes(KEY_BYTES) for start, stop in self._spans]
        self._lengths = [KEY_BYTES + stop - start for start, stop in self._spans]
        self._all_keys, self._is_key = b"".join(self._keys), np.zeros(sum(self._lengths), bool)
        self._is_key[np.cumsum([0, *self._lengths])[:-1, None] + np.arange(KEY_BYTES)] = True

    def packed(self, codes: np.ndarray) -> np.ndarray:
        """A row for each switch."""
        data = codes.astype(np.uint8).tobytes()
        return np.fromiter(map(bytes.__add__, self._keys, map(data.__getitem__, self._slices)), object)

    def unpacked(self, rows: Sequence[bytes] | np.ndarray) -> np.ndarray:
        """The codes. A view of an older release has no rows."""
        if [*map(len, rows)] == self._lengths:
            whole = np.frombuffer(b"".join(rows), np.uint8)
            if whole[self._is_key].tobytes() == self._all_keys:  # as nearly always, and four times as fast
                return whole[~self._is_key]
        parts = (
            row[KEY_BYTES:] if row.startswith(key) and len(row) == KEY_BYTES + b - a else bytes([NEVER]) * (b - a)
            for row, key, (a, b) in zip(
                rows if len(rows) else [b""] * len(self._keys), self._keys, self._spans, strict=True
            )
        )
        return np.frombuffer(b"".join(parts), np.uint8)


class LinkRows(Rows):
    """The rows for links in any order, each given by its later switch and the other's address. A switch's row keeps
    that order: its uplinks, and then its links to earlier switches of its own level."""

    def __init__(self, switches: np.ndarray, addresses: np.ndarray, size: int) -> None:
        self._order = np.argsort(switches, kind="stable")
        super().__init__(addresses[self._order], switches[self._order].searchsorted(np.arange(size + 1)))

    def packed(self, codes: np.ndarray) -> np.ndarray:
        return super().packed(codes[self._order])

    def unpacked(self, rows: Sequence[bytes] | np.ndarray) -> np.ndarray:
        codes = np.empty(len(self._order), np.uint8)
        codes[self._order] = super().unpacked(rows)
        return codes
