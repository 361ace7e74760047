"""Weighs a suspect's marked losses again, with what the shadows have shown of its switch (`sightings.py`).

Those are other probes, so their odds add to the marked ones'. They count against each rival that they have ruled out,
and against no other: never against a rack's hosts or a bundle, and against the switch's own links, queues and policer
only as far as the sighting says. The marked losses must be like the shadows' in their place, their pattern and about
their rate.
"""

from functools import partial

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, changed, on_port, on_side
from hopsight.localizer.evidence.losses import place_at, take
from hopsight.localizer.evidence.members import has_bundle
from hopsight.localizer.evidence.places import (
    BY_ALL,
    BY_CHIP,
    ENTERING,
    LEAVING,
    OWN,
    RUNS,
    SLOTS,
    Places,
)
from hopsight.localizer.inference.controls import lost_at_hosts
from hopsight.localizer.inference.fit import best_fault
from hopsight.localizer.inference.patterns import QUEUE, RANDOM, unit_of
from hopsight.localizer.inference.rivals import DECAP_POLICER, FULL_QUEUE, KINDS, SOME_LINK, is_on_link
from hopsight.localizer.inference.shadows.causes import are_at
from hopsight.localizer.inference.shadows.sightings import Sighting
from hopsight.localizer.inference.weigh import Weighing, floors_of, weigh
from hopsight.localizer.tuning import CRITICAL_ODDS, FAULT_COST, LEAST_EVENTS, LOUD, RARE_COST, RIVAL_ODDS, WIDE_MARGIN
from hopsight.topology.graph import NONE, side_of


def weigh_as_sighted(
    evidence: Evidence, node: int, sighting: Sighting, weighing: Weighing | None, rows: np.ndarray, work: np.ndarray
) -> Weighing | None:
    """Weighs the switch with its sighting, if some marked losses are like the shadows'. `weighing` fits all the rows
    best, which may be what its hosts or a prober lose. So the best fit to the like ones alone is tried too."""
    if sighting.critical_odds <= 0:  # several neighbours that each lose too little to be sighted could give that one
        return None
    if sighting.rate > LOUD:  # it needs no help, and its first few marked losses may give far too low a rate
        return None
    if has_bundle(evidence.site, node):  # its loopbacks may all take one member, which says nothing of the others
        sighting = sighting._replace(is_wide=False, is_narrow=False)
    known, found = evidence.known, None
    if weighing and weighing.fault["pattern"] != QUEUE and weighing.supposed_rate < LOUD:
        found = _weigh(evidence, sighting, weighing.fault, weighing.supposed_rate, rows, work)
        if (
            found
            and found.fault["place"] == weighing.fault["place"]
            and found.margin < min(weighing.margin, RIVAL_ODDS)
        ):
            found = weighing._replace(sighting=found.sighting)
    if (best := found or weighing) and best.margin > RIVAL_ODDS:
        return found
    losses = rows["loss"]
    is_like = (losses["together"] == losses["arrived"]) if sighting.unit == RUNS else losses["together"] == 1
    is_like &= ((losses["nic"] >= 0) == sighting.is_routed) & could_lose(evidence.places, sighting.causes, rows)
    if len(like := take(rows, is_like)) < LEAST_EVENTS - 1:
        return found
    [supposed] = best_fault(evidence.places, node, like, floors_of(known, node, like), RANDOM)
    if supposed["odds"] == -np.inf or supposed["rate"] > LOUD:
        return found
    other = _weigh(evidence, sighting, supposed, supposed["rate"], rows, work)
    return other if other and other.margin > RIVAL_ODDS else found


def _weigh(
    evidence: Evidence, sighting: Sighting, supposed: np.void, rate: float, rows: np.ndarray, work: np.ndarray
) -> Weighing | None:
    places, fault = evidence.places, _as_sighted(evidence.places, sighting, supposed)
    if fault is None or work[0] <= 0:
        return None
    rows, fault["rate"] = take(rows, np.arange(len(rows))), rate
    rows["beyond"] *= LOUD  # nothing far ahead takes all that gets to it, or it would take the shadows too
    # One layer may stand for several faults, and then takes this one's losses at no further cost. But where no copy
    # shows a routed probe's next hop, only a layer stands for that.
    is_sure = sighting.is_wide and not sighting.is_routed and sighting.critical_odds > CRITICAL_ODDS
    layers = np.arange(places.first[-1], len(places.total)) if is_sure else NONE
    bundles = _bundle_places(evidence, rows) if sighting.is_routed else []
    found = weigh(evidence.known, fault, rows, work, layers, costs=partial(_costs, places, sighting, fault, bundles))
    if not found or not _are_alike(places, sighting, found):
        return None
    at_hosts = sighting.is_routed and lost_at_hosts(fault, evidence.log.since(0), float(found.rows["at"][0]))
    if bundles or at_hosts > 2 * found.fault["events"]:  # the shadows' rate may be mostly one member's, or the hosts'
        sighting = sighting._replace(critical_odds=0.0)
    return found._replace(sighting=sighting)


def _as_sighted(places: Places, sighting: Sighting, supposed: np.void) -> np.void | None:
    """The supposed fault, if it is about as wide as the sighting. A few marked losses may lie on one link by chance,
    and cannot show that the others are spared. So it is widened or narrowed, if the shadows are sure of that."""
    graph, fault, sighted = places.graph, changed(supposed), sighting.causes[0]["place"]
    first, port = places.first[fault["node"]], int(fault["port"])
    if sighting.is_narrow:  # the shadows have shown by those odds that it is not the whole switch
        fault["precise"] = max(RIVAL_ODDS, fault["precise"] if port != NONE else 0.0)
    if sighting.is_narrow and port == NONE:
        [leaving] = np.flatnonzero(places.of_port[:, 0] + LEAVING == sighted).tolist()
        is_own = graph.owner[leaving] == fault["node"]
        port, stage = (leaving, LEAVING) if is_own else (graph.far_port[leaving], ENTERING)
        fault = on_port(places, fault, port, stage)
        return fault if is_on_link.py_func(graph, fault) else None
    if not first <= sighted < first + OWN:
        ends = [end for end in (port, graph.far_port[port]) if NONE not in (port, end)]
        is_same = sighted in (fault["place"], *(places.of_port[ends, 0] + LEAVING))
        is_chip = not np.isin(sighted - np.arange(2), places.of_port[:, 0]).any()
        return fault if is_same or (is_chip and port == NONE) else None
    if fault["slot"] < BY_CHIP:
        return fault
    if not sighting.is_wide:
        return None
    if port == NONE:
        return changed(fault, place=first, slot=BY_ALL, precise=0.0)
    return on_side(places, fault, side_of(graph, port), fault["slot"] & 1, precise=0.0)


def _are_alike(places: Places, sighting: Sighting, weighing: Weighing) -> bool:
    fault, is_routed = weighing.fault, weighing.rows["loss"]["nic"] != NONE
    units = np.where(is_routed, *(unit_of.py_func(fault["pattern"], is_pinned) for is_pinned in (False, True)))
    is_like = could_lose(places, sighting.causes, weighing.rows) & (units == sighting.unit)
    return bool(
        2 * weighing.shares @ is_like > weighing.shares.sum() and 2 * WIDE_MARGIN * fault["rate"] > sighting.rate
    )


def _bundle_places(evidence: Evidence, rows: np.ndarray) -> list[int]:
    """Every place of each switch with a bundle on those losses' paths, and the layers. A bad member takes routed
    shadows, and may spare all the loopbacks that were to clear their way."""
    places, nodes = evidence.places, np.unique(rows["loss"]["path"]).tolist()
    nodes = [node for node in nodes if node != NONE and has_bundle(evidence.site, node)]
    layers = range(places.first[-1], len(places.total)) if nodes else ()
    return [*layers, *(place for node in nodes for place in range(places.first[node], places.first[node + 1]))]


def _costs(places: Places, sighting: Sighting, fault: np.void, bundles: list[int], rivals: np.ndarray) -> np.ndarray:
    """What to add to the fault's cost, and then to each rival's. What is left at its switch gets as much cheaper."""
    place, kind = np.divmod(rivals["key"], KINDS)
    is_inside, is_link = are_at(places, int(fault["node"]), place)
    is_link |= is_inside & (kind == SOME_LINK)
    is_out = ((kind == FULL_QUEUE) & sighting.is_no_queue) | ((kind == DECAP_POLICER) & sighting.is_no_policer)
    is_left = np.where(is_link, not sighting.is_wide, is_inside | np.isin(place, bundles)) & ~is_out
    return np.append(0, RIVAL_ODDS * ~is_left) - (FAULT_COST - RARE_COST)


@kernel
def could_lose(places, causes, rows):
    """For each row: whether its probe crossed the place of one of those causes, at any hop."""
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        for hop in row["path"][: row["hops"]]:
            for cause in causes[: len(causes) * (hop["node"] != NONE)]:
                is_hit = cause["traffic"] in (ANY, hop["cell"] // SORTS) and row["loss"]["large"] >= cause["large"]
                for slot in range(SLOTS * is_hit):
                    is_so[number] |= place_at(places, hop, slot) == cause["place"]
    return is_so
