"""Each alert's loss over time, from the running totals in the localizer's views. Kept only in memory."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from hopsight.records import Coverage, Tally

FIRST_WIDTH_S = 5.0  # rechecks aim at one lost probe a second, and a point of fewer than five says little
MOST_POINTS = 120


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
    total: Tally
    read_at: float
    width_s: float = FIRST_WIDTH_S
    points: list[Point] = field(default_factory=list)  # replaced whole, since other threads read it

    def add(self, total: Tally, peers: Tally, now: float) -> None:
        point = Point(self.read_at, now, Tally(total.lost - self.total.lost, total.of - self.total.of), peers)
        self.total, self.read_at, points = total, now, self.points
        if min(point.own) < 0 or point.own.lost > point.own.of:  # another localizer's totals, or a restarted one's
            return
        if points and point.start - points[-1].start < self.width_s:
            self.points = [*points[:-1], points[-1].joined(point)]
            return
        if len(points) == MOST_POINTS:
            points = [first.joined(second) for first, second in zip(points[::2], points[1::2], strict=True)]
            self.width_s *= 2
        self.points = [*points, point]


class Curves:
    """For the last alert of each switch. Times are this node's wall clock, and only label the chart."""

    def __init__(self) -> None:
        self._curves: dict[str, Curve] = {}

    def add(self, view: Coverage, open_alerts: Mapping[str, int], now: float) -> None:
        """`open_alerts` gives the `seq` of each one's firing event."""
        for switch in view.rechecks.keys() & open_alerts.keys():
            curve = self._curves.get(switch)
            if curve and curve.seq == open_alerts[switch]:
                curve.add(view.rechecks[switch], view.peers, now)
            else:
                self._curves[switch] = Curve(open_alerts[switch], view.rechecks[switch], now)

    def points(self, switch: str, seq: int) -> list[Point]:
        curve = self._curves.get(switch)
        return [point for point in curve.points if point.own.of] if curve and curve.seq == seq else []
