"""What was seen of the fabric in one stretch of time. No I/O.

Two records of a stretch merge to the same result in any order, and however often. So each api node adds what it saw,
and a time that none of them saw stays unrecorded. Merging only ever makes a switch look worse.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from typing import NamedTuple

import numpy as np

from hopsight.ledger import codec
from hopsight.ledger.repairs.happening import PLACE, ROW, Happening, Packed, Spans, add_happenings, joined

SLOTS = 60  # of a stretch, a bit for each
STEPS_PER_DECADE = 10  # chosen: a stored bound is rounded up, by a quarter at most
# For each switch. `gaps`: the slots in which it was not healthy. `port_gaps`: those in which the loss at its hosts'
# ports had no bound. `reasons`: a bit for each Reason that it had. The floors are the highest outside those slots.
BITS, FLOORS = ("gaps", "port_gaps", "reasons"), ("floor", "port_floor")
SWITCH = np.dtype([*((name, "<u8") for name in BITS), *((name, "<f4") for name in FLOORS)])
LINK_UNSEEN = np.uint64(1 << 62)  # among the `reasons`: an uplink was seen neither to carry traffic nor to be out
REWIRED = np.uint64(1 << 63)  # among a switch's `reasons`: the topology then lacked it, or wired it otherwise


class Filed(NamedTuple):
    """How far the alert feed had come when a node last noted its alerts."""

    at: float = 0.0
    cursor: int = 0
    loss: int = 0  # the ledger's last generation that began with lost writes, after which positions are used again


@dataclass
class Stretch:
    start: int
    width: int  # in seconds
    topology: int
    switches: np.ndarray  # SWITCH
    seen: Spans = ()  # when an api node had a fresh view
    happenings: dict[tuple[str, str, str], Happening] = field(default_factory=dict)
    untested: Sequence[str] = ()
    packed: Packed | None = None  # in place of `happenings`, in one that was read from the ledger
    filed: Filed = field(default_factory=Filed)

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
        """This stretch as a part of the longer one in which it lies."""
        wide = replace(self.copy(), start=self.start // width * width, width=width)
        for name in ("gaps", "port_gaps") if width != self.width else ():
            wide.switches[name], step = 0, width / SLOTS
            for at in np.arange(self.start, self.start + self.width, step).tolist():
                is_hit = self.switches[name] & self.slots_of(at, at + step) != 0
                wide.switches[name][is_hit] |= wide.slots_of(at, at + step)
        return wide

    def renumber(self, then: np.ndarray | None, now: np.ndarray) -> None:
        """Renumbers the switches from the identities `then` to those of `now`. New ones count as unseen."""
        switches = np.zeros(len(now), SWITCH)
        seen = np.bitwise_or.reduce([np.uint64(0), *(self.slots_of(*span) for span in self.seen)])
        switches["gaps"], switches["port_gaps"], switches["reasons"] = seen, seen, REWIRED
        if then is not None:
            _, old, new = np.intersect1d(then, now, assume_unique=True, return_indices=True)
            switches[new] = self.switches[old]
        self.switches = switches

    def take_in(self, other: "Stretch") -> None:
        for name in BITS:
            self.switches[name] |= other.switches[name]
        for name in FLOORS:
            self.switches[name] = np.maximum(self.switches[name], other.switches[name])
        self.seen, self.filed = joined([*self.seen, *other.seen]), max(self.filed, other.filed)
        self.untested = sorted({*self.untested, *other.untested})
        add_happenings(self.happenings, other.happenings.values())
        if other.packed:
            add_happenings(self.happenings, other.packed.unpacked(range(len(other.packed.rows))))

    def encode(self) -> bytes:
        columns = {name: self.switches[name].tobytes() for name in BITS}
        columns |= {name: _steps_below_one(self.switches[name]).tobytes() for name in FLOORS}
        plain = {name: getattr(self, name) for name in ("start", "width", "topology", "seen", "untested", "filed")}
        rows, table, places = self.packed or Packed.of(self.happenings.values())
        return codec.pack(**columns, **plain, rows=rows, table=table.tobytes(), places=places.tobytes())

    @classmethod
    def decode(cls, stored: bytes) -> "Stretch":
        fields = codec.unpack(stored)
        switches = np.zeros(len(fields["floor"]), SWITCH)
        for name in BITS:
            switches[name] = np.frombuffer(fields[name], "<u8")
        for name in FLOORS:
            switches[name] = _FLOOR_OF_STEP[np.frombuffer(fields[name], np.uint8)]
        packed = Packed(fields["rows"], np.frombuffer(fields["table"], ROW), np.frombuffer(fields["places"], PLACE))
        head = fields["start"], fields["width"], fields["topology"]
        return cls(*head, switches, fields["seen"], {}, fields["untested"], packed, Filed(*fields.get("filed", ())))


_FLOOR_OF_STEP = np.append(10 ** (-np.arange(255) / STEPS_PER_DECADE), 0)


def _steps_below_one(floors: np.ndarray) -> np.ndarray:
    """Each floor as a step on a logarithmic scale. A small allowance keeps a floor that was decoded on its own step."""
    return np.asarray(np.floor(1e-4 - STEPS_PER_DECADE * np.log10(floors.clip(1e-30, 1))).clip(0, 255), np.uint8)
