"""The timeline's alerts, notices and the like. No I/O.

A large fleet has thousands at any time, and a question is about a few. So they are stored with an index, and each is
decoded only if it is wanted.
"""

import zlib
from collections.abc import Iterable, Iterator, Sequence
from itertools import compress
from typing import Any, NamedTuple

import google_crc32c
import msgpack
import numpy as np

ROW = np.dtype([("key", "<u8"), ("began", "<f8"), ("ended", "<f8"), ("is_notice", "?")])
PLACE = np.dtype([("row", "<u4"), ("switch", "<u4"), ("far_end", "<u4")])  # hashes; the last of its peer, if it has one

EVERYWHERE = "*"  # in place of a switch, for what bears on all paths

Spans = Sequence[Sequence[float]]  # each from and until, by the wall clock; in order, and apart


class Happening(NamedTuple):
    """An alert, a notice or the like, with the times at which it held. Stored, so fields are only added at the end."""

    source: str  # alert, notice, maintenance, queue, rule or clock
    switch: str
    tag: str  # tells it from the others of its source and switch
    kind: str  # an alert's severity, or a notice's kind
    text: str
    spans: Spans
    # Each a switch; its peer or None; the NIC's address or None; the loss or None; and perhaps from when until when.
    places: Sequence[Sequence[Any]]
    # For each time at which an alert became graver, in order: that time, and its `kind` and `text` until then.
    earlier: Sequence[Sequence[Any]] = ()

    @property
    def key(self) -> tuple[str, str, str]:
        return self.source, self.switch, self.tag


def joined(spans: Iterable[Sequence[float]]) -> list[list[float]]:
    merged: list[list[float]] = []
    for start, end in sorted(map(tuple, spans)):
        if merged and start <= merged[-1][1]:
            merged[-1][1] = max(merged[-1][1], end)
        else:
            merged.append([start, end])
    return merged


def without(spans: Spans, gaps: Spans) -> Spans:
    left, at = [], 0
    for start, end in spans:
        while at < len(gaps) and gaps[at][1] < end:
            left.append([start, gaps[at][0]])
            start, at = max(start, gaps[at][1]), at + 1
        left.append([start, min(end, gaps[at][0]) if at < len(gaps) else end])
    return [span for span in left if span[0] < span[1]]


def seconds_within(spans: Spans, since: float, until: float) -> float:
    return sum(max(0.0, min(end, until) - max(start, since)) for start, end in spans)


def add_happenings(known: dict[tuple[str, str, str], Happening], more: Iterable[Happening]) -> None:
    """The words are those of whichever record goes further."""
    parts, spans = None, list[list[float]]()
    for new in more:
        if (old := known.setdefault(key := new.key, new)) is not new:
            if parts != (old.spans, new.spans):  # most notices stand all the while, and so have the same
                parts, spans = (old.spans, new.spans), joined([*old.spans, *new.spans])
            later = new if new.spans[-1][1] >= old.spans[-1][1] else old
            places = _begun_first(later, old if later is new else new)
            known[key] = Happening(*key, later.kind, later.text, spans, places, later.earlier)


def _begun_first(later: Happening, earlier: Happening) -> Sequence[Sequence[Any]]:
    """The later one's places. A node that has just started may not know when each was first named."""
    if later.source != "alert":
        return later.places
    began = {tuple(place[:3]): place[4] for place in earlier.places if place[4:]}
    return [(*it[:4], min(it[4], began.get(tuple(it[:3]), it[4])), it[5]) if it[4:] else it for it in later.places]


def hashes_of(names: Iterable[str]) -> np.ndarray:
    return np.fromiter(map(zlib.crc32, map(str.encode, names)), np.uint32)


class Packed(NamedTuple):
    rows: list[bytes]
    table: np.ndarray  # ROW
    places: np.ndarray  # PLACE

    @classmethod
    def of(cls, happenings: Iterable[Happening]) -> "Packed":
        rows, table, places, pack = list[bytes](), [], [], msgpack.Packer().pack
        for each in happenings:
            for switch, peer, *_ in each.places:
                places.append((len(rows), zlib.crc32(switch.encode()), zlib.crc32((peer or switch).encode())))
            key = "\0".join(each.key).encode()
            table.append(
                (
                    zlib.crc32(key) << 32 | google_crc32c.value(key),
                    each.spans[0][0],
                    each.spans[-1][1],
                    each.source == "notice",
                )
            )
            rows.append(pack(each))
        return cls(rows, np.array(table, ROW), np.array(places, PLACE))

    def unpacked(self, rows: Iterable[int]) -> Iterator[Happening]:
        return (Happening(*msgpack.unpackb(self.rows[row], use_list=False)[: len(Happening._fields)]) for row in rows)

    def ending_at(self, names: set[int]) -> Iterator[Happening]:
        """Yields each happening at one of those switches or on a link to one of those peers, and perhaps others."""
        is_wanted = map(names.__contains__, self.places["far_end"].tolist())
        return self.unpacked(dict.fromkeys(compress(self.places["row"].tolist(), is_wanted)))
