"""What happened in a span of time: alerts, notices and maintenance, and how much of the fabric was healthy. No I/O."""

import math
from collections.abc import Iterable

import numpy as np

from hopsight.api.repair.recorder import Seen
from hopsight.api.repair.schema import CoveragePoint, Event, TimelineReport
from hopsight.api.repair.wiring import Wiring
from hopsight.ledger.repairs.stretch import SLOTS, SWITCH, Happening, Stretch, seconds_within
from hopsight.ledger.repairs.timeline import WIDTHS, finest_kept

MOST_POINTS, MOST_EVENTS = 120, 300


def widest_for(since: float, until: float, now: float) -> int:
    """The longest stretches whose slots are no longer than a point."""
    return max(width for width in WIDTHS if width <= max(SLOTS * _step(since, until), finest_kept(since, now)))


def _step(since: float, until: float) -> int:
    wanted = (until - since) / MOST_POINTS
    slot = max([1, *(width // SLOTS for width in WIDTHS if width // SLOTS <= 2 * wanted)])
    return slot * math.ceil(wanted / slot)


def timeline(
    wiring: Wiring, stretches: Iterable[Stretch], which: np.ndarray, text: str, since: float, until: float
) -> TimelineReport:
    """Of the switches that `which` marks; and of the events that have that text, in any case."""
    names = None if which.all() else {wiring.fabric.names[switch] for switch in np.flatnonzero(which).tolist()}
    step, seen, text = _step(since, until), Seen(np.zeros(len(which), SWITCH)), text.casefold()
    edges = [since, *range(int(since // step + 1) * step, math.ceil(until), step), until]
    is_unhealthy = np.zeros((len(edges) - 1, np.count_nonzero(which)), bool)

    def matters(happening: Happening) -> bool:
        is_here = names is None or any(end in names for place in happening.places for end in place[:2])
        return is_here and text in f"{happening.switch} {happening.kind} {happening.text}".casefold()

    for stretch in stretches:
        seen.add(stretch, which, since, until, matters)
        gaps = stretch.switches["gaps"][which]
        first, end = np.searchsorted(edges, [stretch.start, stretch.start + stretch.width]).tolist()
        for point in range(max(first - 1, 0), min(end, len(is_unhealthy))):
            is_unhealthy[point] |= gaps & stretch.slots_of(*edges[point : point + 2]) != 0
    found = sorted(seen.happenings.values(), key=lambda each: (each.source == "notice", -each.spans[-1][0]))
    return TimelineReport(
        since=since,
        until=until,
        switches=np.count_nonzero(which),
        events=[Event.of(each) for each in sorted(found[:MOST_EVENTS], key=lambda each: -each.spans[-1][0])],
        more_events=max(0, len(found) - MOST_EVENTS),
        coverage=[
            CoveragePoint(start=start, end=end, recorded_s=seconds_within(seen.recorded, start, end), unhealthy=count)
            for start, end, count in zip(edges, edges[1:], is_unhealthy.sum(axis=1).tolist(), strict=False)
        ],
    )
