"""The faults worth supposing in a switch, and which of them weighs most.

The fault that fits best is weighed first. Each of REFINEMENTS may then move it to a part of the switch that fits its
own losses better. If a rival still comes close, SECOND_TRIES look for a fault that can be proved all the same.
"""

import math
from collections.abc import Callable

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.cluster.messages import CORRUPTED, PINNED
from hopsight.localizer.evidence.known import Known, changed, on_port, on_way
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN, take
from hopsight.localizer.evidence.places import BY_ALL, BY_CHIP, BY_PORT, ENTERING, LEAVING, SIDE, Places
from hopsight.localizer.inference.even_uplinks import is_on_every_uplink
from hopsight.localizer.inference.fit import best_fault, probed_at_port, probed_by
from hopsight.localizer.inference.full_size import weigh_as_full_size
from hopsight.localizer.inference.last_uplink import last_uplink, loses_alike_at_hosts, only_looped_uplink
from hopsight.localizer.inference.one_link import is_to_prober, on_sole_link, spares_other_ways, weigh_as_link
from hopsight.localizer.inference.own_links import weigh_as_chip, weigh_as_whole_side
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.uncopied import copied_rows, short_of_probers
from hopsight.localizer.inference.weigh import Weighing, floors_of, if_clear_of_rivals, weigh
from hopsight.localizer.inference.work import allowance
from hopsight.localizer.tuning import (
    BLOCKING_DEATHS,
    ENOUGH,
    GROSS_LOSS,
    KNOWN_MARGIN,
    LARGE_SHARE,
    LEAST_EVENTS,
    PRECISE_ODDS,
    RIVAL_ODDS,
    SURE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UPPER, ports_of, side_of

MOST_TRIES = 3


def best_weighing(
    known: Known,
    node: int,
    rows: np.ndarray,
    is_congestion: bool = False,
    least: float = 0,
    work: np.ndarray | None = None,
) -> Weighing | None:
    """Weighs the fault that fits best, once other causes have had their share. `rows` are from `samples_near`.
    `least` is the rate of the likeliest fault, where congestion is supposed instead. `work` is counted down."""
    work = allowance() if work is None else work
    first, best = _weigh_best_fits(known, node, rows, QUEUE if is_congestion else RANDOM, least, work)
    if is_congestion:
        return best
    if found := _on_way_back_up(known, node, rows, work) or weigh_as_full_size(known, node, rows, work):
        return found
    if not (first and best):
        return None
    for refine in REFINEMENTS:
        best = (work[0] > 0 and refine(known, best, rows, work)) or best
    if best.margin >= RIVAL_ODDS:
        return _dead_way_in(known, best) or _dead_way_out(known, best) or on_sole_link(known, best) or best
    for attempt in SECOND_TRIES:
        for weighing in (best,) if first is best else (first, best):
            if work[0] > 0 and (found := attempt(known, weighing, rows, work)):
                return found
    return best


def _weigh_best_fits(
    known: Known, node: int, rows: np.ndarray, pattern: int, least: float, work: np.ndarray
) -> tuple[Weighing | None, Weighing | None]:
    """Weighs the faults that best fit the losses. Whenever rivals take much of a fit's losses, the rest are fitted
    again. Returns the first weighing, and the one that keeps the most losses."""
    others, first, best = floors_of(known, node, rows), None, None
    for _ in range(MOST_TRIES):
        [supposed] = best_fault(known.places, node, rows, others, pattern)
        # One that was supposed far too loud, for what its hosts lose, cannot be proved. As many losses are then enough.
        is_misread = bool(best and pattern != QUEUE and _is_misread(best))
        fewest = (best.fault["events"] * LARGE_SHARE if is_misread else best.fault["events"] + 1) if best else 0
        if supposed["odds"] == -np.inf or supposed["events"] < fewest:
            break
        supposed["rate"] = max(supposed["rate"], least)
        if not (found := weigh(known, supposed, rows, work)):
            break
        first = first or found
        is_provable = is_misread and found.margin > RIVAL_ODDS and not _is_misread(found)
        if not best or found.fault["events"] > best.fault["events"] * (LARGE_SHARE if is_provable else 1):
            best = found
        if found.fault["events"] > LARGE_SHARE * supposed["events"] or work[0] <= 0:
            break
        others[found.numbers] = np.maximum(others[found.numbers], found.others)
    return first, best


def _is_misread(weighing: Weighing) -> bool:
    """Whether the fault's runs were read at a far higher rate than its own losses turned out to have."""
    return bool(
        weighing.fault["events"] > LEAST_EVENTS and weighing.supposed_rate > WIDE_MARGIN * weighing.fault["rate"]
    )


def _fit_to(known: Known, node: int, rows: np.ndarray) -> np.void:
    """The fault that best fits those losses alone."""
    fault: np.void = best_fault(known.places, node, rows, floors_of(known, node, rows), RANDOM)[0]
    return fault


def _on_way_back_up(known: Known, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs a ToR that eats the loopbacks which turn at it, all by one uplink. That link would have taken routed
    probes too, so once those are shown to be spared it is no rival."""
    if (port := only_looped_uplink(known, node)) == NONE or not (is_looped := rows["loss"]["nic"] < 0).any():
        return None
    fault, places = _fit_to(known, node, take(rows, is_looped)), known.places
    if fault["odds"] <= 0 or not spares_other_ways(known, fault, port, BOUNCE, rows):
        return None
    turning = on_way(places, fault, BOUNCE, sort=fault["sort"] & ~PINNED, precise=RIVAL_ODDS)
    found = weigh(known, turning, rows, work, places.of_port[places.graph.far_port[port], 0] + LEAVING)
    return found if found and found.margin > 0 else None


def _if_copies_were_missed(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs a switch whose own mirror misses copies. A switch whose mirror misses most copies seems to eat them, and
    nothing can prove that. This weighs the fault that fits the losses which it did copy."""
    node, is_unproved = int(weighing.fault["node"]), weighing.margin < RIVAL_ODDS and weighing.fault["mode"] == EATEN
    if not is_unproved or not len(copied := copied_rows(known, node, rows)):
        return None
    shown = _fit_to(known, node, copied)
    found = weigh(known, shown, rows, work) if shown["odds"] > 0 and shown["mode"] == SHOWN else None
    return found if found and found.margin > weighing.margin and found.fault["events"] > LEAST_EVENTS / 2 else None


def _at_place_of_own(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs the part of the switch that fits the fault's own losses, if it loses far more there. The first fit counts
    every probe of a run, and those that other causes took. One run that a policer cuts elsewhere in the switch can so
    make it too wide, and its rate is then thinned by probes that never met the fault."""
    fault, own, node = weighing.fault, weighing.rows, int(weighing.fault["node"])
    # The losses of a full queue at the switch would hold up the proof itself.
    is_beside_queue = weighing.is_queueing and fault["events"] > LEAST_EVENTS
    is_due = weighing.margin >= RIVAL_ODDS or (is_beside_queue and fault["slot"] == BY_ALL)
    if not is_due or fault["slot"] >= BY_CHIP:
        return None
    probes = own["loss"]["probes"].astype(float)
    if fault["pattern"] == RANDOM and weighing.shares @ probes > SURE * probes.sum():
        return None
    others = np.maximum(floors_of(known, node, own), weighing.others)
    [part] = best_fault(known.places, node, own, others, int(fault["pattern"]))
    is_plain = part["slot"] < BY_PORT and part["sort"] & PINNED <= fault["sort"] and part["precise"] > PRECISE_ODDS
    is_worse = part["events"] > LARGE_SHARE * fault["events"] and part["rate"] > KNOWN_MARGIN * fault["rate"]
    found = weigh(known, part, rows, work) if is_plain and is_worse else None
    return found if found and found.margin > min(weighing.margin, RIVAL_ODDS) and not _is_misread(found) else None


def _at_place_of_damage(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs the chip or link that fits the damaged probes, if those are most of what is surely the fault's. They prove
    it alone. A wider fault would win by taking a share of any plain loss that passes by, whoever's that is."""
    fault, is_sure, is_damaged = weighing.fault, weighing.shares > SURE, weighing.rows["loss"]["flags"] & CORRUPTED > 0
    if fault["slot"] >= BY_PORT or is_damaged.all() or 2 * np.count_nonzero(is_sure & is_damaged) <= is_sure.sum():
        return None
    narrow = _fit_to(known, int(fault["node"]), take(weighing.rows, is_damaged))
    is_other = narrow["slot"] >= BY_CHIP and narrow["place"] != fault["place"] and narrow["odds"] > 0
    return if_clear_of_rivals(weigh(known, narrow, rows, work)) if is_other else None


def _dead_way_in(known: Known, weighing: Weighing) -> Weighing | None:
    """Puts a whole switch's losses on the one link by which they came in, if most routed probes die there and none that
    came by the others. Loopbacks that die whole are counted at once, but weighed only when no link can be shut, and so
    the link fits worse than a way that they do not take. No far end can have lost these."""
    fault, places, losses = weighing.fault, known.places, weighing.rows["loss"]
    ports, is_routed, events = weighing.own_hops["ports"][:, ENTERING], losses["nic"] >= 0, losses["events"]
    if fault["slot"] >= BY_CHIP or fault["mode"] != SHOWN or not (is_routed & (ports != NONE)).any():
        return None
    graph, port = places.graph, int(np.bincount(ports[ports != NONE]).argmax())
    elsewhere, unknown = events @ ((ports != port) & (ports != NONE)), events @ (ports == NONE)
    if graph.far_port[port] == NONE or is_to_prober(graph, port) or elsewhere > events.sum() / ENOUGH:
        return None
    side = ports_of(graph, int(fault["node"]), side_of(graph, port))
    own, unit = max(_routed_into(places, fault, port, probed_by), 1), "probes" if fault["pattern"] == RANDOM else "runs"
    others = sum(_routed_into(places, fault, each, probed_at_port) for each in side if each != port)
    rate = (losses[unit] * weighing.shares) @ (is_routed & are_among(ports, (port, NONE))) / own
    odds = min(events @ (is_routed & (ports == port)) - unknown, ENOUGH) * math.log1p(others / own)
    link = on_port(places, fault, port, ENTERING, rate=min(rate, 1), probed=own, precise=odds)
    return weighing._replace(fault=link) if rate > 1 / 2 and odds > RIVAL_ODDS else None


def _routed_into(places: Places, fault: np.void, port: int, count: Callable[[Places, np.void], float]) -> float:
    """The routed probes that came in by that port, of those that the fault hits."""
    link = on_port(places, fault, port, ENTERING)
    return count(places, link) - count(places, changed(link, sort=fault["sort"] | PINNED))


def _dead_way_out(known: Known, weighing: Weighing) -> Weighing | None:
    """Puts a switch's losses on the one uplink on which all loopbacks die, if all may have been bound for it and the
    other uplinks pass theirs. No copy shows which one a lost reply was to take, so the whole way up fits better."""
    fault, graph = weighing.fault, known.places.graph
    if fault["slot"] >= BY_PORT or (fault["mode"], fault["pattern"]) != (SHOWN, OUTAGE):
        return None
    side = np.array(ports_of(graph, int(fault["node"]), UPPER), np.int64)  # a prober has none
    links = known.links[side]
    is_stopped = links["deaths"] >= BLOCKING_DEATHS
    if np.count_nonzero(is_stopped) != 1 or len(side) < 2 or links["state"][is_stopped][0] == State.shut:
        return None
    hops, port, events = weighing.own_hops, int(side[is_stopped][0]), weighing.own_events
    is_there = (hops["way"] & 1 == UPPER) & are_among(hops["ports"][:, LEAVING], (port, NONE))
    has_passed = links["passed_at"] > links["died_at"][is_stopped][0]
    if events @ ~is_there > events.sum() / ENOUGH or not has_passed[~is_stopped].all() or is_to_prober(graph, port):
        return None
    if fault["rate"] <= GROSS_LOSS / len(side) or events @ (weighing.rows["loss"]["nic"] >= 0) <= LEAST_EVENTS:
        return None
    lost = fault["probed"] * fault["rate"]
    link = on_port(known.places, fault, port, LEAVING, probed=lost, rate=1, precise=2 * RIVAL_ODDS)
    return weighing._replace(fault=link, supposed_rate=1.0)


def _without_probers(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Where the rival is a prober, weighs again with the chance that so many replies got that far uncopied."""
    is_due = weighing.rival != NONE and known.places.graph.level[weighing.rival] < 0
    if not is_due or weighing.fault["events"] <= ENOUGH:
        return None
    return if_clear_of_rivals(weigh(known, weighing.fault, short_of_probers(known, rows), work))


def _without_uplinks(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs a ToR without its uplinks as rivals, once a count of its replies has cleared those. One stray
    loss whose leaf is known would let that link's far end claim all the others."""
    if not is_on_every_uplink(known, weighing):
        return None
    places, node = known.places, int(weighing.fault["node"])
    far_ends = places.of_port[places.graph.far_port[ports_of(places.graph, node, UPPER)], 0] + ENTERING
    uplinks = np.append(far_ends, places.first[node] + SIDE + 2 * LEAVING + UPPER)
    return if_clear_of_rivals(weigh(known, weighing.fault, rows, work, uplinks))


def _by_telling_part(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs the part of a ToR's fault that can be told from its rivals. A fault of a ToR with one working uplink may
    be proved by a part of it. That is the link, if the hosts seem to lose just as much. Or else it is the way to the
    hosts, whose losses the link's may far outnumber."""
    fault, places = weighing.fault, known.places
    if (port := last_uplink(known, fault)) == NONE:
        return None
    is_alike = loses_alike_at_hosts(known, weighing)
    part = on_port(places, fault, port, LEAVING) if is_alike else on_way(places, fault, DOWN)
    found = if_clear_of_rivals(weigh(known, part, rows, work)) if is_alike or fault["slot"] == BY_ALL else None
    return weighing._replace(margin=found.margin) if found else None


REFINEMENTS = _if_copies_were_missed, _at_place_of_own, _at_place_of_damage
SECOND_TRIES = weigh_as_chip, _without_probers, _without_uplinks, _by_telling_part, weigh_as_whole_side, weigh_as_link
