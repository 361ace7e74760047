"""What happened in a span of time: alerts, notices and maintenance, and how much of the fabric was healthy. No I/O."""

import math
from collections.abc import Iterable, Sequence

import numpy as np

from hopsight.ledger.repairs.happening import ROW, Happening, Packed, add_happenings, hashes_of, joined, seconds_within
from hopsight.ledger.repairs.stretch import SLOTS, Stretch
from hopsight.ledger.repairs.timeline import WIDTHS, finest_kept
from hopsight.repair.happenings import as_of, cut_out_mitigations
from hopsight.repair.schema import CoveragePoint, Event, TimelineReport
from hopsight.repair.wiring import Wiring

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
    """The timeline of the switches that `which` marks, and of the events that have that text, in any case."""
    names = None if which.all() else hashes_of(wiring.fabric.names[switch] for switch in np.flatnonzero(which).tolist())
    step, recorded, candidates = _step(since, until), list[Sequence[float]](), []
    edges = [since, *range(int(since // step + 1) * step, math.ceil(until), step), until]
    is_unhealthy = np.zeros((len(edges) - 1, np.count_nonzero(which)), bool)
    for stretch in stretches:
        packed, gaps = stretch.packed or Packed.of(stretch.happenings.values()), stretch.switches["gaps"][which]
        candidates.append((packed, _matching(packed, names, text, since, until)))
        recorded += stretch.seen
        first, end = np.searchsorted(edges, [stretch.start, stretch.start + stretch.width]).tolist()
        for point in range(max(first - 1, 0), min(end, len(is_unhealthy))):
            is_unhealthy[point] |= gaps & stretch.slots_of(*edges[point : point + 2]) != 0
    (events, more), seen = _latest(candidates, until), joined(recorded)
    return TimelineReport(
        since=since,
        until=until,
        switches=np.count_nonzero(which),
        events=events,
        more_events=more,
        coverage=[
            CoveragePoint(start=start, end=end, recorded_s=seconds_within(seen, start, end), unhealthy=count)
            for start, end, count in zip(edges, edges[1:], is_unhealthy.sum(axis=1).tolist(), strict=False)
        ],
    )


def _matching(packed: Packed, names: np.ndarray | None, text: str, since: float, until: float) -> np.ndarray:
    rows, places = np.flatnonzero((packed.table["began"] <= until) & (since <= packed.table["ended"])), packed.places
    if names is not None:
        rows = np.intersect1d(rows, places["row"][np.isin(places["switch"], names) | np.isin(places["far_end"], names)])
    wanted = text.casefold()
    return (
        np.array([row for row in rows.tolist() if wanted in packed.rows[row].decode(errors="replace").casefold()], int)
        if text
        else rows
    )


def _latest(candidates: list[tuple[Packed, np.ndarray]], until: float) -> tuple[list[Event], int]:
    """The events that began last, with notices only after all others; and how many more there are."""
    table = np.concatenate([np.zeros(0, ROW), *(packed.table[rows] for packed, rows in candidates)])
    keys, first, inverse = np.unique(table["key"], return_index=True, return_inverse=True)
    began, found = table["began"][first], dict[tuple[str, str, str], Happening]()
    np.minimum.at(began, inverse, table["began"])
    kept = keys[np.lexsort((-began, table["is_notice"][first]))[:MOST_EVENTS]]
    for packed, rows in candidates:
        add_happenings(found, packed.unpacked(rows[np.isin(packed.table["key"][rows], kept)].tolist()))
    cut_out_mitigations(found)
    latest_first = sorted(found.values(), key=lambda each: -each.spans[0][0])
    return [Event.of(as_of(each, until)) for each in latest_first], len(keys) - len(kept)
