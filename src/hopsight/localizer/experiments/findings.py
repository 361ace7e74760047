"""Fits a new finding in with the faults that its switch is already known to have."""

import math

import numpy as np

from hopsight.localizer.experiments.faults import Fault, Faults
from hopsight.localizer.experiments.gear import Gear
from hopsight.localizer.experiments.verdict import Place, Sort
from hopsight.localizer.growth import SETTLING_S
from hopsight.topology.graph import NONE, ports_of, side_of

ALIKE_FACTOR = 4.0  # given: by which an estimate of a rate may be out


def take_in(gear: Gear, faults: Faults, known: Fault | None, new: Fault, refined: list[Fault], now: float) -> Fault:
    """Returns the fault that now stands for it. `refined` are those that have a trial."""
    others = faults.at(new.node)
    # A trial may come on another link; or on a bad link of a switch whose fault was shown to be all over it.
    is_placed = known and (known.port != NONE or (known.finding.is_settled and known.proved_at > -math.inf))
    if known and is_placed and new.port != NONE and known.finding.place.chip == NONE and known.is_active(now):
        known = None
    known = next((it for it in others if it.port == new.port), known)
    if known and known in others:
        _renew(known, new, now)
    elif wide := next((it for it in others if it.is_merged and it.is_active(now) and _are_alike(it, new)), None):
        _renew(known := wide, new, now)
    else:
        faults.add(known := new)
        _merge_links(gear, faults, new, now)
    faults.note_changed(known)
    for other in faults.at(new.node) if known.port == NONE else ():  # it may first have shown on one link
        if other is not known and other.finding.rate < ALIKE_FACTOR * known.finding.rate and other not in refined:
            faults.remove(other)
    return known


def _renew(known: Fault, new: Fault, now: float) -> None:
    """A severity is not taken back. Nor is a place that has been told, until another is settled."""
    old, found, was_active = known.finding, new.finding, known.is_active(now)
    is_queue, was_queue = found.sort is Sort.queue, old.sort is Sort.queue
    if not was_active or is_queue != was_queue:
        known.flows, known.found_at, known.replays = None, now, 0 * known.replays
    is_there = (new.port, found.place.chip) == (known.port, old.place.chip)
    may_move = found.is_settled or not known.said or found.is_critical > old.is_critical or is_queue < was_queue
    may_move |= known.may_be_wider
    may_move &= not (known.is_merged and new.port != NONE and _are_alike(known, new))
    if (is_there or may_move) and (not is_queue or was_queue or not known.said):
        known.site, known.leg, known.gap, known.port = new.site, new.leg, new.gap, new.port
        known.finding = found._replace(is_critical=found.is_critical or (old.is_critical and not is_queue))
        known.proved_at, known.counted_from, known.cleared, known.listed = (
            now,
            new.counted_from,
            new.cleared,
            new.listed,
        )
        known.is_merged &= known.port == NONE
    elif known.is_merged and known.site == new.site and not is_queue:
        known.finding = old._replace(is_critical=found.is_critical or old.is_critical)
        known.proved_at, known.counted_from = now, new.counted_from
    known.growth = 0
    if was_queue or not is_queue or not known.said:  # a full queue does not keep a fault's alert open
        known.note_seen(now)


def _are_alike(one: Fault, other: Fault) -> bool:
    rates = one.finding.rate, other.finding.rate
    return one.finding.sort is other.finding.sort and max(rates) < ALIKE_FACTOR * min(rates)


def _merge_links(gear: Gear, faults: Faults, new: Fault, now: float) -> None:
    """Links that begin to lose alike at about one time have one cause, if one fits: the switch's queues, a line chip
    that they share, or the switch itself if it has no other link on that side."""
    graph = gear.graph
    links = [it for it in faults.at(new.node) if it.port != NONE and now - it.found_at < SETTLING_S]
    links = [it for it in links if _are_alike(it, new)]
    if new.port == NONE or len(ports := [it.port for it in links]) < 2:
        return
    beside = np.array(ports_of(graph, new.node, side_of(graph, new.port)))
    is_open = np.isinf(
        gear.links["blocked_at"][[beside, np.where(graph.far_port[beside] < 0, beside, graph.far_port[beside])]]
    )
    is_own = any(it.finding.place.end != it.gap for it in links)  # then no far end can be the cause
    if gear.nodes["has_chips"][new.node] and len({*graph.chip[ports].tolist()}) == 1 and new.finding.sort != Sort.queue:
        place = Place(new.finding.place.end, chip=int(graph.chip[new.port]))
    elif new.finding.sort is Sort.queue or (is_own and {*beside[is_open.all(axis=0)].tolist()} <= {*ports}):
        place = Place()
    else:
        return
    new.port, new.finding, new.is_merged = NONE, new.finding._replace(place=place, is_settled=False), True
    for link in links:
        if link is not new:
            faults.remove(link)
