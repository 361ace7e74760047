"""What was seen of the fabric in one stretch of time. No I/O.

Two records of a stretch merge to the same result in any order, and however often. So each api node adds what it saw,
and a time that none of them saw stays unrecorded. Merging only ever makes a switch look worse.
"""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

import numpy as np

from hopsight.ledger import codec

SLOTS = 60  # of a stretch, a bit for each
STEPS_PER_DECADE = 10  # chosen: a stored bound is rounded up, by a quarter at most
# For each switch. `gaps`: the slots in which it was not healthy. `port_gaps`: those in which the loss at its hosts'
# ports had no bound. `reasons`: a bit for each Reason that it had. The floors are the highest outside those slots.
BITS, FLOORS = ("gaps", "port_gaps", "reasons"), ("floor", "port_floor")
SWITCH = np.dtype([*((name, "<u8") for name in BITS), *((name, "<f4") for name in FLOORS)])

Spans = Sequence[Sequence[float]]  # each from and until, by the wall clock; in order, and apart


class Happening(NamedTuple):
    """An alert, a notice or the like, with the times at which it held. Stored, so fields are only added at the end."""

    source: str  # alert, notice, maintenance, queue or rule
    switch: str
    tag: str  # tells it from the others of its source and switch
    kind: str  # an alert's severity, or a notice's kind
    text: str
    spans: Spans
    places: Sequence[Sequence[Any]]  # each a switch; its peer or None; the NIC's address or None; the loss or None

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


def seconds_within(spans: Spans, since: float, until: float) -> float:
    return sum(max(0.0, min(end, until) - max(start, since)) for start, end in spans)


def add_happenings(known: dict[tuple[str, str, str], Happening], more: Iterable[Happening]) -> None:
    """The words are those of whichever record goes further."""
    for new in more:
        if (old := known.setdefault(new.key, new)) is not new:
            later = new if new.spans[-1][1] >= old.spans[-1][1] else old
            known[new.key] = later._replace(spans=joined([*old.spans, *new.spans]))


@dataclass
class Stretch:
    start: int
    width: int  # in seconds
    topology: int
    switches: np.ndarray  # SWITCH
    seen: Spans = ()  # when an api node had a fresh view
    happenings: dict[tuple[str, str, str], Happening] = field(default_factory=dict)
    untested: Sequence[str] = ()

    def slots_of(self, since: float, until: float) -> np.uint64:
        """The bits of the slots that the time touches."""
        first, last = ((moment - self.start) * SLOTS / self.width for moment in (since, until))
        low, high = (int(min(max(edge, 0), SLOTS)) for edge in (np.floor(first), np.ceil(last)))
        return np.uint64((1 << max(low, high)) - (1 << low))

    def spans_of(self, slots: int) -> list[list[float]]:
        step = self.width / SLOTS
        return joined([self.start + n * step, self.start + (n + 1) * step] for n in range(SLOTS) if slots >> n & 1)

    def copy(self) -> "Stretch":
        return replace(self, switches=self.switches.copy(), happenings=dict(self.happenings))

    def widened(self, width: int) -> "Stretch":
        """As a part of the longer stretch in which it lies."""
        wide = replace(self.copy(), start=self.start // width * width, width=width)
        for name in ("gaps", "port_gaps") if width != self.width else ():
            wide.switches[name], step = 0, width / SLOTS
            for at in np.arange(self.start, self.start + self.width, step).tolist():
                is_hit = self.switches[name] & self.slots_of(at, at + step) != 0
                wide.switches[name][is_hit] |= wide.slots_of(at, at + step)
        return wide

    def take_in(self, other: "Stretch") -> None:
        for name in BITS:
            self.switches[name] |= other.switches[name]
        for name in FLOORS:
            self.switches[name] = np.maximum(self.switches[name], other.switches[name])
        self.seen = joined([*self.seen, *other.seen])
        self.untested = sorted({*self.untested, *other.untested})
        add_happenings(self.happenings, other.happenings.values())

    def encode(self) -> bytes:
        columns = {name: self.switches[name].tobytes() for name in BITS}
        columns |= {name: _steps_below_one(self.switches[name]).tobytes() for name in FLOORS}
        plain = {name: getattr(self, name) for name in ("start", "width", "topology", "seen", "untested")}
        return codec.pack(**columns, **plain, happenings=list(self.happenings.values()))

    @classmethod
    def decode(cls, stored: bytes) -> "Stretch":
        fields = codec.unpack(stored)
        switches = np.zeros(len(fields["floor"]), SWITCH)
        for name in BITS:
            switches[name] = np.frombuffer(fields[name], "<u8")
        for name in FLOORS:
            switches[name] = _FLOOR_OF_STEP[np.frombuffer(fields[name], np.uint8)]
        rows = (Happening._make(row[: len(Happening._fields)]) for row in fields["happenings"])
        head = fields["start"], fields["width"], fields["topology"]
        return cls(*head, switches, fields["seen"], {row.key: row for row in rows}, fields["untested"])


_FLOOR_OF_STEP = np.append(10 ** (-np.arange(255) / STEPS_PER_DECADE), 0)


def _steps_below_one(floors: np.ndarray) -> np.ndarray:
    """The allowance keeps a floor that was decoded on its own step."""
    return np.asarray(np.floor(1e-4 - STEPS_PER_DECADE * np.log10(floors.clip(1e-30, 1))).clip(0, 255), np.uint8)
