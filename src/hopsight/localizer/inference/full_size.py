"""A switch above the racks that drops only the very largest packets, as after a mistake in its MTU.

A loopback has shed 20 bytes at each switch before it, so only probes to hosts meet such a fault. Counted with those,
the loopbacks that it spares would thin its rate, and clear it.
"""

import math

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SCATTERED, SORTS
from hopsight.localizer.evidence.known import ANY, UNPINNED, Known, new_fault, on_port, on_way
from hopsight.localizer.evidence.losses import EATEN, SHOWN, hops_at, take
from hopsight.localizer.evidence.places import ENTERING, LEAVING, PROBES, WAY
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import (
    LARGE_SHARE,
    LEAST_EVENTS,
    RARE_COST,
    RIVAL_ODDS,
    SMALL_SHARE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UPPER, first_tor_of, ports_of

FULL_SIZE = LARGE | UNPINNED  # as a fault's `sort`


def takes_only_full_size(fault: np.void | None) -> bool:
    return fault is not None and bool(fault["sort"] == FULL_SIZE and fault["port"] == NONE)


def weigh_as_full_size(known: Known, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs such a fault if nearly all the switch's losses are of full-size probes, on several of its links; or at a
    ToR, on one uplink. On a bundle, loopbacks may be spared for another reason."""
    places, graph = known.places, known.places.graph
    is_tor = node >= first_tor_of(graph)
    if graph.level[node] < 0 or not known.can_loop[node] or places.is_bundle[ports_of(graph, node)].any():
        return None
    for mode in (EATEN,) if is_tor else (EATEN, SHOWN):
        hops = hops_at(rows, rows["seen_at"] + (mode == EATEN))
        is_there = (hops["node"] == node) & (hops["weights"][:, mode] > 0.5)
        may_be = np.count_nonzero(is_there & _are_full_size(rows["loss"], hops))
        if may_be and (fault := _supposed(known, mode, take(rows, is_there)["loss"], take(hops, is_there))):
            # Losses that only a count puts on it are not among the probes of the links to it, which then fit too well.
            links = places.of_port[graph.far_port[ports_of(graph, node, UPPER)], 0] + LEAVING
            found = weigh(known, fault[0], rows, work, links)
            least = -RARE_COST * is_tor  # its leaf fits as well until it has had controls, which only a rival gets
            return found if found and (found.margin > least or takes_only_full_size(known.faults[node])) else None
    return None


def _are_full_size(losses: np.ndarray, hops: np.ndarray) -> np.ndarray:
    return np.asarray((hops["way"] == DOWN) & (hops["cell"] % SORTS == LARGE) & (losses["nic"] >= 0))


def _supposed(known: Known, mode: int, losses: np.ndarray, hops: np.ndarray) -> list[np.void]:
    """The fault, if so many loopbacks have passed that the same rate would have taken several. A mirror may fail to
    copy just those probes too, so the losses need witnesses: later probes of their runs that got further."""
    places, node, events = known.places, int(hops["node"][0]), losses["events"]
    is_full = _are_full_size(losses, hops)
    own, others = events @ is_full, events @ ~is_full
    if not own or others > TINY_SHARE * own + 1:
        return []
    classes = np.unique(losses["traffic"][is_full])
    counts, is_tor = places.own(node)[..., PROBES], node >= first_tor_of(places.graph)
    routed = max(counts[WAY + DOWN, SORTS * classes + LARGE].sum(), 1)
    looped = counts[WAY + (BOUNCE if is_tor else DOWN), SORTS * classes + PINNED + LARGE].sum()
    rate = min(losses["probes"] @ is_full / routed, 1)
    is_shown = own > LEAST_EVENTS and (own - others) * math.log1p(looped / routed) > RIVAL_ODDS
    if is_tor:
        return _on_uplink(known, losses[is_full], hops[is_full]) if is_shown else []
    is_shown = is_shown and not any(_is_on_one(ports, events[is_full]) for ports in hops["ports"][is_full].T)
    is_witnessed = events @ (is_full & (losses["flags"] & SCATTERED > 0)) > own / WIDE_MARGIN
    is_shown = is_shown and (is_witnessed or (mode == EATEN and rate > LARGE_SHARE))
    before, traffic = known.faults[node], classes[0] if len(classes) == 1 < places.total.shape[1] // SORTS else ANY
    fault = on_way(places, new_fault(node, traffic=traffic, mode=mode, sort=FULL_SIZE, rate=rate), DOWN)
    return [fault] * bool(is_shown or (takes_only_full_size(before) and before["mode"] == mode))


def _on_uplink(known: Known, losses: np.ndarray, hops: np.ndarray) -> list[np.void]:
    places, ports = known.places, hops["ports"][:, ENTERING]
    fault = on_port(places, new_fault(hops["node"][0], mode=EATEN, sort=FULL_SIZE), ports[0], ENTERING)
    fault["rate"] = min(losses["probes"].sum() / max(probed_by(places, fault), 1), 1)
    return [fault] * bool(ports[0] != NONE and (ports == ports[0]).all() and spares_other_uplinks(known, fault, hops))


def _is_on_one(ports: np.ndarray, events: np.ndarray) -> bool:
    return bool(np.bincount(ports + 1, events, 2)[1:].max() > LARGE_SHARE * events.sum())


def spares_other_uplinks(known: Known, fault: np.void, hops: np.ndarray) -> bool:
    """Whether nearly all probes that vanished on one link down to a switch were full-size, and it gets a good share of
    those by other links. That loopbacks pass the link then does not put the loss in the switch."""
    places, ports = known.places, np.array(ports_of(known.places.graph, int(fault["node"]), UPPER), np.int64)
    if np.mean(hops["cell"] & LARGE) < LARGE_SHARE:
        return False
    came = places.total[places.of_port[ports, 0] + ENTERING, LARGE::SORTS, PROBES].sum(axis=1)
    is_other = ~np.isin(ports, hops["ports"][:, ENTERING]) & (known.faults["rate"][places.graph.peer[ports]] == 0)
    return bool(came[is_other].sum() > SMALL_SHARE * came.sum())
