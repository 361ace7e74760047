"""Sums up each marked burst: its one path, how well each mirror on it worked, and where its probes went missing."""

import math

import numpy as np

from hopsight.analyzer.join import hop_count, last_point, switch_at
from hopsight.jit import hot, signed, step
from hopsight.messages import Break, Trail
from hopsight.plan import ROUTES, TRACER_TAG, Flow, Plan
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import MAX_HOPS, NIC, waypoints_of

GLIMPSE = 64  # probes of a burst that are enough to tell whether its copies are in
IDS_PER_BREAK = 8
BUNCHED = 1.86  # independent drops are more uneven than this in one burst of forty
COPIES, PASSED, MISSED, ENDS = range(4)
CASUALTY = np.dtype([("point", "i2"), ("until", "i2"), ("skipped", "?"), ("index", "i4")], align=True)


def path_of(traces: np.ndarray, routes: np.ndarray, levels: int) -> list[int] | None:
    """The switch at each hop of one flow's probes. None if they did not all go the same way."""
    path = np.full(MAX_HOPS, -1, np.int64)
    hops = _find_path(traces, routes, levels, path)
    return path[:hops].tolist() if hops else None


def tracer_paths(fabric: Fabric, plan: Plan, traces: np.ndarray) -> list[list[int]]:
    """Beyond a flow's last copy they are -1, even where the plan says which switch is next."""
    assert plan.routes is not None
    paths = []
    for own in (traces[plan.starts[at] : plan.starts[at + 1]] for at in plan.tracers):
        path, reached = path_of(own, plan.routes, fabric.levels) or [], (int(own["seen"].max()).bit_length() + 1) // 2
        paths.append(path[:reached] + [-1] * (len(path) - reached))
    return paths


def replies_seen(traces: np.ndarray, unanswered: np.ndarray) -> np.ndarray:
    """For each probe, whether its reply has been heard or copied."""
    return ~unanswered | (traces["seen"] >> 2 * traces["outward_hops"] > 0)


def lacks_copies(plan: Plan, traces: np.ndarray) -> bool:
    """Whether some hop has shown few of a burst's probes, though they are known to have passed it."""
    return _lacks_copies(plan.segments, traces)


def trails_of(
    fabric: Fabric,
    first_id: int,
    plan: Plan,
    traces: np.ndarray,
    unanswered: np.ndarray,
    smooth: bool,
    told: np.ndarray | None = None,
) -> list[Trail]:
    """For a round that is looked at more than once, `told` is `replies_seen` at the look before."""
    assert plan.routes is not None
    trails, routes = [], plan.routes
    for at, (kind, marked, payload, port, count, first, _, _, tag) in enumerate(plan.segments.tolist()):
        span = slice(plan.starts[at], plan.starts[at + 1])
        if not marked or tag == TRACER_TAG or not (path := path_of(traces[span], routes, fabric.levels)):
            continue
        nic, waypoints = (int(routes[first, NIC]), waypoints_of(routes[first])) if kind == ROUTES else (first, ())
        flow = Flow(port, payload, nic, waypoints)
        earlier = np.zeros(count, bool) if told is None else told[span]
        if earlier.all() or (flow.nic < 0 and earlier.any()):
            continue
        points, casualties = np.zeros((4, 2 * len(path) + 1), np.int64), np.empty(count, CASUALTY)
        tor = fabric.nic_switch[flow.nic]
        numbered = 1 + bool(fabric.egress[tor]) if flow.nic >= 0 and fabric.erspan[tor] >= 2 else 0
        sent, found, pairs, false_skips = _tally(
            traces[span], unanswered[span], earlier, numbered, smooth, points, casualties
        )
        copies, passed, missed, ends = points.tolist()
        trails.append(
            Trail(
                plan.prober, flow, tag, sent, count - int(np.count_nonzero(unanswered[span])), path,
                int(traces[span.start]["outward_hops"]), copies, passed, missed,
                _breaks(casualties[:found], first_id + span.start, count), pairs, false_skips, ends,
                0 if told is None else first_id + span.start, int(np.count_nonzero(earlier & ~unanswered[span])),
            )
        )  # fmt: skip
    return trails


def _breaks(casualties: np.ndarray, first_id: int, probes: int) -> list[Break]:
    if not len(casualties):
        return []
    kinds, breaks = (casualties["point"] * 64 + casualties["until"]) * 2 + casualties["skipped"], []
    for kind in np.unique(kinds):
        alike = casualties[kinds == kind]
        (point, until, skipped, _), indexes = alike[0].tolist(), alike["index"]
        runs, unevenness = _spacing(np.ascontiguousarray(indexes), probes)
        ids = [first_id + index for index in indexes[:IDS_PER_BREAK].tolist()]
        breaks.append(Break(point, until, len(indexes), runs, ids, skipped, unevenness > BUNCHED))
    return breaks


@hot
def _spacing(indexes, probes):
    """How many runs the rising indexes make, and Kuiper's measure of how unevenly they lie in the burst."""
    count, runs, most, least = len(indexes), 0, -1.0, 1.0
    for i in range(count):
        runs += i == 0 or indexes[i] - indexes[i - 1] > 1
        ahead = i / count - indexes[i] / probes
        most, least = max(most, ahead), min(least, ahead)
    root = math.sqrt(count)
    return runs, (most - least + 1 / count) * (root + 0.155 + 0.24 / root)


@hot
def _find_path(traces, routes, levels, path):
    hops = hop_count(traces[0], levels)
    for trace in traces:
        for hop in range(hops):
            switch = switch_at(trace, hop, routes)
            if switch >= 0 and path[hop] >= 0 and switch != path[hop]:
                return 0
            path[hop] = max(path[hop], switch)
    return hops


@hot
def _lacks_copies(segments, traces):
    start = 0
    for segment in segments:
        burst, start = traces[start : start + segment["count"]], start + segment["count"]
        passed = 0
        for hop in range(MAX_HOPS - 1, -1, -1) if len(burst) else range(0):
            copies = 0
            for i in range(0, len(burst), 1 + len(burst) // GLIMPSE):
                copies += signed(burst[i]["seen"]) >> 2 * hop & 1
            passed = max(passed, copies) if hop else len(range(0, len(burst), 1 + len(burst) // GLIMPSE))
            if passed and (not copies or (segment["tag"] != TRACER_TAG and 2 * copies < passed)):
                return True
    return False


@step
def _no_room_between(before, after, tor_in, copies):
    """Whether the ToR's numbers leave no room for the `copies` of a probe that it passed on between these two."""
    every = (1 << copies) - 1
    if signed(before["seen"]) >> tor_in & every != every or not signed(after["seen"]) >> tor_in & 1:
        return False
    return copies <= (signed(after["sequence"]) - signed(before["sequence"])) & 0xFFFF < 2 * copies


@hot
def _tally(traces, unanswered, told, numbered, smooth, points, casualties):
    """Returns the probes that entered the fabric, the casualties among them, and a Trail's `numbered` and
    `false_skips`. The argument `numbered` is how many numbered copies the ToR makes of a probe that it passes on."""
    count, tor_in = len(traces), 2 * signed(traces[0]["outward_hops"]) - 2
    traceless, outward = 0, (4 << tor_in) - 1
    for i in range(count):
        traceless += unanswered[i] and not traces[i]["seen"]
        if not unanswered[i] and not traces[i]["seen"]:  # copies go missing all together, so no trace is no clue
            smooth = False
    sent = found = pairs = false_skips = 0
    for i in range(count):
        trace, seen = traces[i], signed(traces[i]["seen"])
        if unanswered[i] and (told[i] or not (seen or smooth)):
            continue
        if unanswered[i] and not seen and traceless < count:
            # Neighbours with no trace at all were dropped together on our side, before any switch had them.
            before = i > 0 and unanswered[i - 1] and not traces[i - 1]["seen"]
            if before or (i + 1 < count and unanswered[i + 1] and not traces[i + 1]["seen"]):
                continue
        sent += 1
        last = last_point(seen)
        if not unanswered[i]:
            points[ENDS, last_point(seen & outward)] += 1
            points[ENDS, last] += last > tor_in + 1
        for point in range(points.shape[1] - 1):
            copied, passed = seen >> point & 1, point < last or not unanswered[i]
            points[COPIES, point] += copied
            points[PASSED, point] += passed
            points[MISSED, point] += passed & (1 - copied)
        # If the next probe's ingress copy has the very next number, the ToR made no copy in between.
        skipped = False
        if numbered and i + 1 < count and (seen & signed(traces[i + 1]["seen"])) >> tor_in & 1:
            skipped = numbered == 2 and (signed(traces[i + 1]["sequence"]) - signed(trace["sequence"])) & 0xFFFF == 1
            if seen >> (tor_in + numbered - 1):
                pairs, false_skips = pairs + 1, false_skips + skipped
        skipped &= last == tor_in
        if numbered and 0 < i < count - 1 and _no_room_between(traces[i - 1], traces[i + 1], tor_in, numbered):
            false_skips += last >= tor_in + numbered - 1
            skipped |= tor_in - 2 <= last < tor_in
        good, changed = last_point(trace["intact"]), signed(trace["checked"] & ~trace["intact"])
        casualty = casualties[found]
        if changed >> (good + 1):
            first_bad = changed >> (good + 1) << (good + 1)
            until = max(1, last_point(first_bad & -first_bad))
            casualty["point"], casualty["until"], casualty["skipped"] = good, until, False
        elif unanswered[i]:
            casualty["point"], casualty["until"], casualty["skipped"] = last, 0, skipped
        else:
            continue
        casualty["index"], found = i, found + 1
    return sent, found, pairs, false_skips
