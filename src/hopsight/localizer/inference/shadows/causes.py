"""Every cause that could have lost several shadows: a place, for some class and size, over some stretch of time."""

import math

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.places import LEAVING, OWN, Places
from hopsight.localizer.inference.explain import BARRED
from hopsight.localizer.tuning import BACKGROUND, CLEAR_ODDS, FAULT_COST, LEAST_EVENTS, NARROW_COST, RARE_COST
from hopsight.topology.graph import NONE, ports_of

FLOOR = 4 * BACKGROUND  # chosen: what a sound path loses
# It acts from span `first` to span `last`, in which `probed` crossed its place. It `goes_on` if that is a recent span.
CAUSE = np.dtype(
    [*((name, "i8") for name in ("place", "traffic", "large", "first", "last", "goes_on")), ("probed", "f8")]
)


def link_places(places: Places, node: int) -> np.ndarray:
    """The places of both ends of the node's links, in both directions."""
    ports = np.array(ports_of(places.graph, node))
    ports = ports[places.graph.far_port[ports] != NONE]
    entering = places.of_port[np.append(ports, places.graph.far_port[ports]), 0]
    return np.append(entering, entering + LEAVING)


def nodes_at(places: Places, place: int) -> list[int]:
    """The node that has that place, and for a link the one at its far end. A layer has none."""
    if place >= places.first[-1]:
        return []
    ports = ports_of(places.graph, node := int(np.searchsorted(places.first, place, "right")) - 1)
    peers = places.graph.peer[ports][places.of_port[ports, 0] + LEAVING == place]
    return [node, *peers[peers < len(places.graph.level)].tolist()]


def are_at(places: Places, node: int, which: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each of those places: whether it is inside the node, and whether it is one of its links."""
    is_link = np.isin(which, link_places(places, node))
    return (places.first[node] <= which) & (which < places.first[node + 1]) & ~is_link, is_link


@kernel
def _best_stretch(lost, probed):
    """The spans in which a place's loss stands out most from that in its others, and by what odds."""
    best, all_lost, all_probed = (0.0, 0, 0), lost.sum(), probed.sum()
    for first in range(len(lost)):
        inside = crossed = 0.0
        for last in range(first, len(lost)):
            inside, crossed = inside + lost[last], crossed + probed[last]
            if inside * all_probed > all_lost * crossed > 0 and all_probed - crossed > 1:
                outside = all_lost - inside + 1e-9
                odds = inside * math.log(inside / crossed) + outside * math.log(outside / (all_probed - crossed))
                odds -= all_lost * math.log(all_lost / all_probed)
                best = (odds, first, last) if odds > best[0] else best
    return best


@kernel
def list_causes(first_place, visits, starts, row_of, span_of, classes, column, crossed, unit, sampled):
    """The causes that could have lost several shadows, after a cause 0 that is none; and their `Mixture` fields."""
    spans, causes = len(crossed), np.zeros(1 + 4 * (1 + crossed.shape[2]) * np.count_nonzero(np.diff(starts)), CAUSE)
    ends, costs, count, filled = np.zeros(len(causes) + 1, np.int64), np.full(len(causes), BARRED), 1, 0
    rows, chances = np.empty(8 * len(visits), np.int64), np.empty(8 * len(visits))
    lost, probed, causes[0]["place"] = np.zeros(spans), np.zeros(spans), NONE
    for place in np.flatnonzero(np.diff(starts) >= LEAST_EVENTS - 1):
        own = visits[starts[place] : starts[place + 1]]
        node = np.searchsorted(first_place, place, "right") - 1
        is_rare = node == len(first_place) - 1 or place - first_place[node] >= OWN
        for option in range(2 * (1 + crossed.shape[2] * (crossed.shape[2] > 1))):
            traffic, large, hits, lost[:], probed[:] = (option >> 1) + ANY, option & 1, 0, 0.0, 0.0
            for span, each, size in np.ndindex(spans, crossed.shape[2], 2):
                is_like = traffic in (ANY, each) and size >= large
                probed[span] += sampled * crossed[span, column[place], each, size, unit] * is_like
            for visit in own:
                loss = signed(visit["loss"])
                if row_of[loss] != NONE and traffic in (ANY, classes[loss]) and visit["large"] >= large:
                    lost[span_of[loss]], hits = lost[span_of[loss]] + visit["weight"], hits + 1
            if hits < LEAST_EVENTS - 1 or lost.sum() < FLOOR * probed.sum():
                continue
            odds, begins, stops = _best_stretch(lost, probed)
            for is_part in range(1 + int(odds > CLEAR_ODDS)):
                cause, first, last = causes[count], begins * is_part, stops if is_part else spans - 1
                cause["place"], cause["traffic"], cause["large"] = place, traffic, large
                cause["first"], cause["last"], cause["goes_on"] = first, last, last >= spans - 2
                cause["probed"] = max(probed[first : last + 1].sum(), lost[first : last + 1].sum())
                costs[count] = FAULT_COST + RARE_COST * is_rare + NARROW_COST * ((traffic != ANY) + large + is_part)
                for visit in own:
                    loss = signed(visit["loss"])
                    is_like = row_of[loss] != NONE and traffic in (ANY, classes[loss]) and visit["large"] >= large
                    if is_like and first <= span_of[loss] <= last:
                        if filled == ends[count] or rows[filled - 1] != row_of[loss]:
                            rows[filled], chances[filled], filled = row_of[loss], 0.0, filled + 1
                        chances[filled - 1] += visit["weight"] / cause["probed"]
                count, ends[count] = count + 1, filled
    return causes[:count], ends[: count + 1], rows[:filled], chances[:filled], costs[:count]
