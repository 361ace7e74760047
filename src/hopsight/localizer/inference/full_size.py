"""A switch above the racks that drops only the very largest packets, as after a mistake in its MTU.

A loopback has shed 20 bytes at each switch before it, so only probes to hosts meet such a fault. Counted with those,
the loopbacks that it spares would thin its rate, and clear it.
"""

import math

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SCATTERED, SORTS
from hopsight.localizer.evidence.known import ANY, FAULT, UNPINNED, Known
from hopsight.localizer.evidence.losses import EATEN, SHOWN, take
from hopsight.localizer.evidence.places import BY_WAY, LEAVING, PROBES, WAY
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import LARGE_SHARE, LEAST_EVENTS, RIVAL_ODDS, TINY_SHARE, WIDE_MARGIN
from hopsight.topology.graph import DOWN, NONE, UPPER, first_tor_of, ports_of

FULL_SIZE = LARGE | UNPINNED  # as a fault's `sort`


def takes_only_full_size(fault: np.void | None) -> bool:
    return fault is not None and bool(fault["sort"] == FULL_SIZE and fault["port"] == NONE)


def weigh_as_full_size(known: Known, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """None unless its losses are nearly all of such probes, on several of its links. On a bundle, loopbacks may be
    spared for another reason."""
    places, graph = known.places, known.places.graph
    if node >= first_tor_of(graph) or not known.can_loop[node] or places.is_bundle[ports_of(graph, node)].any():
        return None
    for mode in (EATEN, SHOWN):
        hops = rows["path"][np.arange(len(rows)), np.minimum(rows["seen_at"] + (mode == EATEN), rows["hops"] - 1)]
        is_there = (hops["node"] == node) & (hops["weights"][:, mode] > 0.5)
        if is_there.any() and (fault := _supposed(known, mode, take(rows, is_there)["loss"], hops[is_there])):
            # Losses that only a count puts on it are not among the probes of the links to it, which then fit too well.
            links = places.of_port[graph.far_port[ports_of(graph, node, UPPER)], 0] + LEAVING
            found = weigh(known, fault[0], rows, work, links)
            return found if found and (found.margin > 0 or takes_only_full_size(known.faults[node])) else None
    return None


def _supposed(known: Known, mode: int, losses: np.ndarray, hops: np.ndarray) -> list[np.void]:
    """So many loopbacks must have passed that the same rate would have taken several. A mirror may fail to copy just
    those probes too, so the losses need witnesses: later probes of their runs that got further, or that none does."""
    places, node, events = known.places, int(hops["node"][0]), losses["events"]
    is_full = (hops["way"] == DOWN) & (hops["cell"] % SORTS == LARGE) & (losses["nic"] >= 0)
    own, others, classes = events @ is_full, events @ ~is_full, np.unique(losses["traffic"][is_full])
    if not own or others > TINY_SHARE * own + 1:
        return []
    counts = places.own(node)[WAY + DOWN, :, PROBES].reshape(-1, SORTS)[classes].sum(axis=0)
    routed, looped = max(counts[LARGE], 1), counts[PINNED + LARGE]
    rate = min(losses["probes"] @ is_full / routed, 1)
    is_shown = own > LEAST_EVENTS and (own - others) * math.log1p(looped / routed) > RIVAL_ODDS
    is_shown = is_shown and not any(_is_on_one(ports, events[is_full]) for ports in hops["ports"][is_full].T)
    is_witnessed = events @ (is_full & (losses["flags"] & SCATTERED > 0)) > own / WIDE_MARGIN
    is_shown = is_shown and (is_witnessed or (mode == EATEN and rate > LARGE_SHARE))
    fault, before = np.zeros(1, FAULT)[0], known.faults[node]
    fault["node"], fault["slot"], fault["place"], fault["port"] = node, BY_WAY, places.first[node] + WAY + DOWN, NONE
    fault["traffic"], fault["mode"] = classes[0] if len(classes) == 1 < places.total.shape[1] // SORTS else ANY, mode
    fault["sort"], fault["rate"] = FULL_SIZE, rate
    return [fault] * bool(is_shown or (takes_only_full_size(before) and before["mode"] == mode))


def _is_on_one(ports: np.ndarray, events: np.ndarray) -> bool:
    return bool(np.bincount(ports + 1, events, 2)[1:].max() > LARGE_SHARE * events.sum())
