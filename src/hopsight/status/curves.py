"""Each alert's loss over time, from the running totals in the localizer's views.

Each api node draws its own, and saves it in the ledger for the nodes that start later.
"""

import math
import threading
from collections.abc import Collection, Mapping
from dataclasses import dataclass, field, replace
from functools import reduce

from hopsight.base.records import Coverage, Tally
from hopsight.ledger import ages, codec, keys
from hopsight.ledger.archive.index import as_read
from hopsight.ledger.etcd.calls import Etcd, get, get_under, put
from hopsight.ledger.rollback import in_generation

FIRST_WIDTH_S = 5.0  # rechecks aim at one lost probe a second, and a point of fewer than five says little
MOST_POINTS = 120
SAVED_AT_ONCE = 64  # with more open alerts than this allows, each is saved less often


@dataclass(frozen=True)
class Point:
    start: float
    end: float
    own: Tally
    peers: Tally  # a running average already, so the newest stands for the whole stretch

    def joined(self, later: "Point") -> "Point":
        return replace(later, start=self.start, own=Tally(self.own.lost + later.own.lost, self.own.of + later.own.of))


@dataclass
class Curve:
    seq: int
    total: Tally | None = None
    read_at: float = 0.0
    width_s: float = FIRST_WIDTH_S
    points: list[Point] = field(default_factory=list)  # replaced whole, since other threads read it
    saved_to: float | None = None  # the end of the last point when it was last compared with the ledger's

    @property
    def end(self) -> float:
        return self.points[-1].end if self.points else -math.inf

    def take_in(self, saved: "Curve") -> None:
        """What that has from before and after this one's own points."""
        start = self.points[0].start if self.points else math.inf
        before = [point for point in saved.points if point.end <= start]
        after = [point for point in saved.points[len(before) :] if point.start >= self.end]
        self.points, self.width_s = [*before, *self.points, *after], max(self.width_s, saved.width_s)
        self.total = None if after else self.total

    def add(self, total: Tally, peers: Tally, now: float) -> None:
        if self.total is None:
            self.total, self.read_at = total, now
            return
        point = Point(self.read_at, now, Tally(total.lost - self.total.lost, total.of - self.total.of), peers)
        self.total, self.read_at, points = total, now, self.points
        if min(point.own) < 0 or point.own.lost > point.own.of:  # another localizer's totals, or a restarted one's
            return
        if points and point.start - points[-1].start < self.width_s:
            self.points = [*points[:-1], points[-1].joined(point)]
            return
        if len(points) >= MOST_POINTS:
            points = [reduce(Point.joined, points[at : at + 2]) for at in range(0, len(points), 2)]
            self.width_s *= 2
        self.points = [*points, point]


def _encode(curve: Curve) -> bytes:
    return codec.pack(
        seq=curve.seq, width_s=curve.width_s, points=[(p.start, p.end, p.own, p.peers) for p in curve.points]
    )


def _decode(stored: bytes) -> Curve:
    fields = codec.unpack(stored, "seq width_s points")
    points = [Point(start, end, Tally(*own), Tally(*peers)) for start, end, own, peers, *_ in fields["points"]]
    return Curve(fields["seq"], width_s=fields["width_s"], points=points)


class Curves:
    """The curve of each switch's last alert. Times are this node's wall clock, and only label the chart."""

    def __init__(self) -> None:
        self._curves: dict[str, Curve] = {}
        self._lock = threading.Lock()

    def add(self, view: Coverage, open_alerts: Mapping[str, int], now: float) -> None:
        """`open_alerts` gives the `seq` of each one's firing event."""
        with self._lock:
            for switch in view.rechecks.keys() & open_alerts.keys():
                self._of(switch, open_alerts[switch]).add(view.rechecks[switch], view.peers, now)

    def _of(self, switch: str, seq: int) -> Curve:
        if switch not in self._curves or self._curves[switch].seq != seq:
            self._curves[switch] = Curve(seq)
        return self._curves[switch]

    def save(self, etcd: Etcd, generation: int) -> None:
        """Saves the curves that have grown by a point, unless another node has saved as much. Raises
        LedgerUnavailable."""
        with self._lock:
            behind_s = {switch: own.end - (own.saved_to or 0) - own.width_s for switch, own in self._curves.items()}
        if due := sorted((switch for switch in behind_s if behind_s[switch] >= 0), key=behind_s.__getitem__):
            self._exchange(etcd, due[-SAVED_AT_ONCE:], generation)

    def load(self, etcd: Etcd, switch: str, seq: int) -> None:
        """What other nodes saved of that alert's curve, if this one has not read that yet. Raises LedgerUnavailable."""
        with self._lock:
            curve = self._of(switch, seq)
        if curve.saved_to is None:
            self._exchange(etcd, [switch], None)

    def _exchange(self, etcd: Etcd, switches: list[str], generation: int | None) -> None:
        """Merges those switches' curves with the saved ones, and saves them unless `generation` is None."""
        names, unchanged, puts = [keys.named(keys.CURVE, switch) for switch in switches], [], []
        for switch, key, stored in zip(switches, names, etcd.read(*map(get, names)), strict=True):
            saved = _decode(stored[0].value) if stored else Curve(0)
            with self._lock:
                curve = self._curves[switch]
                if saved.seq == curve.seq:
                    curve.take_in(saved)
                curve.saved_to = max(curve.end, 0)
                if generation is not None and (curve.seq, curve.end) > (saved.seq, saved.end + curve.width_s / 2):
                    unchanged.append(as_read(key, stored))
                    puts.append(put(key, _encode(curve)))
        if generation is not None and puts:
            etcd.txn([*unchanged, in_generation(generation)], puts)

    def expire(self, etcd: Etcd, alerting: Collection[str], retention_s: float) -> None:
        """Drops the curves that have not grown for so long, but for those of open alerts. Raises LedgerUnavailable."""
        old = ages.records_aged(etcd, keys.CURVE, retention_s)
        ages.drop_unchanged(etcd, (entry for entry in old if keys.name_in(keys.CURVE, entry.key) not in alerting))
        (stored,) = etcd.read(get_under(keys.CURVE, keys_only=True))
        kept = {*alerting, *(keys.name_in(keys.CURVE, entry.key) for entry in stored)}
        with self._lock:
            for switch, curve in self._curves.items():
                if curve.saved_to and switch not in kept:
                    curve.points = []

    def points(self, switch: str, seq: int) -> list[Point]:
        curve = self._curves.get(switch)
        return [point for point in curve.points if point.own.of] if curve and curve.seq == seq else []
