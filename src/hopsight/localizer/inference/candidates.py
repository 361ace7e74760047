"""The faults worth supposing in a switch, and which of them weighs most."""

import math
from collections.abc import Callable

import numpy as np

from hopsight.cluster.messages import CORRUPTED, PINNED
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN, take
from hopsight.localizer.evidence.places import BY_ALL, BY_CHIP, BY_PORT, ENTERING, LEAVING, SIDE, Places
from hopsight.localizer.inference.even_uplinks import is_on_every_uplink
from hopsight.localizer.inference.fit import best_fault, probed_at_port, probed_by
from hopsight.localizer.inference.full_size import weigh_as_full_size
from hopsight.localizer.inference.last_uplink import (
    are_out_of_use,
    last_uplink,
    loses_alike_at_hosts,
    on_uplink,
    on_way,
    only_looped_uplink,
    spares_routed_probes,
    spares_way_down,
)
from hopsight.localizer.inference.own_links import (
    weigh_as_chip,
    weigh_as_one_link,
    weigh_as_rivals_link,
    weigh_as_whole_side,
)
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.uncopied import copied_rows, short_of_probers
from hopsight.localizer.inference.weigh import Weighing, floors_of, weigh
from hopsight.localizer.inference.work import allowance
from hopsight.localizer.tuning import (
    BLOCKING_DEATHS,
    ENOUGH,
    GROSS_LOSS,
    KNOWN_MARGIN,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    PRECISE_ODDS,
    RIVAL_ODDS,
    SURE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import BOUNCE, DOWN, LOWER, NONE, UPPER, Graph, ports_of, side_of

MOST_TRIES = 3


def best_weighing(
    known: Known,
    node: int,
    rows: np.ndarray,
    is_congestion: bool = False,
    least: float = 0,
    work: np.ndarray | None = None,
) -> Weighing | None:
    """Of the fault that fits best, once other causes have had their share. `rows` are from `nearby.rows_near`.
    `least` is the rate of the likeliest fault, where congestion is supposed instead. `work` is counted down."""
    work = allowance() if work is None else work
    others, first, weighing = floors_of(known, node, rows), None, None
    for _ in range(MOST_TRIES):
        [supposed] = best_fault(known.places, node, rows, others, QUEUE if is_congestion else RANDOM)
        # One that was supposed far too loud, for what its hosts lose, cannot be proved. As many losses are then enough.
        is_misread = bool(weighing and not is_congestion and _is_misread(weighing))
        fewest = (weighing.fault["events"] * 0.75 if is_misread else weighing.fault["events"] + 1) if weighing else 0
        if supposed["odds"] == -np.inf or supposed["events"] < fewest:
            break
        supposed["rate"] = max(supposed["rate"], least)
        if not (found := weigh(known, supposed, rows, work)):
            break
        first = first or found
        is_provable = is_misread and found.margin > RIVAL_ODDS and not _is_misread(found)
        if not weighing or found.fault["events"] > weighing.fault["events"] * (0.75 if is_provable else 1):
            weighing = found
        if found.fault["events"] > 0.75 * supposed["events"] or work[0] <= 0:
            break
        others[found.numbers] = np.maximum(others[found.numbers], found.others)
    if not is_congestion and (found := _on_way_back_up(known, node, rows, work)) and found.margin > 0:
        return found
    if not is_congestion and (found := weigh_as_full_size(known, node, rows, work)):
        return found
    if weighing and weighing.margin < RIVAL_ODDS and not is_congestion and work[0] > 0:
        weighing = _if_copies_were_missed(known, weighing, rows, work) or weighing
    if weighing and not is_congestion and work[0] > 0 and (part := _place_of_own(known, weighing)):
        found = weigh(known, part[0], rows, work)
        least = min(weighing.margin, RIVAL_ODDS)
        weighing = found if found and found.margin > least and not _is_misread(found) else weighing
    if weighing and not is_congestion and work[0] > 0 and (damaging := _place_of_damage(known, weighing)):
        found = weigh(known, damaging[0], rows, work)
        weighing = found if found and found.margin > RIVAL_ODDS else weighing
    if weighing and weighing.margin >= RIVAL_ODDS and not is_congestion and (link := _dead_way_in(known, weighing)):
        weighing = weighing._replace(fault=link[0])
    if weighing and weighing.margin >= RIVAL_ODDS and not is_congestion and (link := _dead_way_out(known, weighing)):
        weighing = weighing._replace(fault=link[0], supposed_rate=1.0)
    if weighing and weighing.margin >= RIVAL_ODDS and not is_congestion and (link := _only_way_in(known, weighing)):
        weighing = weighing._replace(fault=link[0])
    if weighing and not is_congestion and work[0] > 0:
        weighing = (
            weigh_as_one_link(known, weighing, rows, work) or weigh_as_chip(known, weighing, rows, work) or weighing
        )
    if not (first and weighing) or weighing.margin >= RIVAL_ODDS or is_congestion or work[0] <= 0:
        return weighing
    if weighing.rival != NONE and known.places.graph.level[weighing.rival] < 0 and weighing.fault["events"] > ENOUGH:
        found = weigh(known, weighing.fault, short_of_probers(known, rows), work)
        if found and found.margin > RIVAL_ODDS:
            return found
    if is_on_every_uplink(known, weighing):
        found = weigh(known, weighing.fault, rows, work, known.places.first[node] + SIDE + 2 * LEAVING + UPPER)
        if found and found.margin > RIVAL_ODDS:
            return found
    if part := _telling_part(known, first):
        found = weigh(known, part[0], rows, work)
        if found and found.margin > RIVAL_ODDS:
            return first._replace(margin=found.margin)
    if found := weigh_as_rivals_link(known, first, rows, work) or weigh_as_whole_side(known, first, rows, work):
        return found
    if first is not weighing and (found := weigh_as_chip(known, first, rows, work)):
        return found
    if link := _worst_link(known, weighing):
        found = weigh(known, link[0], rows, work)
        return found if found and found.margin > RIVAL_ODDS else weighing
    is_on_one_side = spares_way_down(known, first.fault, rows)
    link = _link_in_view(known, weighing, is_on_one_side) or _link_in_view(known, first, is_on_one_side)
    if link and (found := weigh(known, link[0], rows, work)) and found.margin > RIVAL_ODDS:
        return found
    # A lone link's far end takes all its losses, and then the later tries fit only scraps. The link is the better lead
    # even before it is proved, or the trial would be cleared without the probes that could prove it.
    link = _only_link(known, first) or _only_link(known, weighing)
    found = weigh(known, link[0], rows, work) if link else None
    if found and (found.margin > RIVAL_ODDS or found.fault["events"] > weighing.fault["events"]):
        return found
    return weighing


def _is_misread(weighing: Weighing) -> bool:
    return bool(
        weighing.fault["events"] > LEAST_EVENTS and weighing.supposed_rate > WIDE_MARGIN * weighing.fault["rate"]
    )


def _on_way_back_up(known: Known, node: int, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Of a ToR that eats the loopbacks which turn at it, all by one uplink. That link would have taken routed probes
    too, so once those are shown to be spared it is no rival."""
    if (port := only_looped_uplink(known, node)) == NONE or not (is_looped := rows["loss"]["nic"] < 0).any():
        return None
    looped = take(rows, np.flatnonzero(is_looped))
    [fault] = best_fault(known.places, node, looped, floors_of(known, node, looped), RANDOM)
    if fault["odds"] <= 0 or not spares_routed_probes(known, fault, rows):
        return None
    turning = on_way(known, fault, BOUNCE)
    turning["port"], turning["sort"], turning["precise"] = NONE, fault["sort"] & ~PINNED, RIVAL_ODDS
    return weigh(known, turning, rows, work, known.places.of_port[known.places.graph.far_port[port], 0] + LEAVING)


def _if_copies_were_missed(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """A switch whose mirror misses most copies seems to eat them, and nothing can prove that. The losses that it did
    copy may."""
    node = int(weighing.fault["node"])
    if weighing.fault["mode"] != EATEN or not len(copied := copied_rows(known, node, rows)):
        return None
    [shown] = best_fault(known.places, node, copied, floors_of(known, node, copied), RANDOM)
    found = weigh(known, shown, rows, work) if shown["odds"] > 0 and shown["mode"] == SHOWN else None
    return found if found and found.margin > weighing.margin and found.fault["events"] > LEAST_EVENTS / 2 else None


def _place_of_own(known: Known, weighing: Weighing) -> list[np.void]:
    """The part of its switch that fits its own losses, if it loses far more there. The first fit counts every probe
    of a run, and those that other causes took. One run that a policer cuts elsewhere in the switch can so make it
    too wide, and its rate is then thinned by probes that never met the fault."""
    fault, rows, node = weighing.fault, weighing.rows, int(weighing.fault["node"])
    is_all_own = np.average(weighing.shares, weights=rows["loss"]["probes"]) > SURE
    # The losses of a full queue at the switch would hold up the proof itself.
    is_beside_queue = weighing.is_queueing and fault["events"] > LEAST_EVENTS
    is_due = weighing.margin >= RIVAL_ODDS or (is_beside_queue and fault["slot"] == BY_ALL)
    if not is_due or fault["slot"] >= BY_CHIP or (is_all_own and fault["pattern"] == RANDOM):
        return []
    others = np.maximum(floors_of(known, node, rows), weighing.others)
    [part] = best_fault(known.places, node, rows, others, int(fault["pattern"]))
    is_plain = part["slot"] < BY_PORT and part["sort"] & PINNED <= fault["sort"] and part["precise"] > PRECISE_ODDS
    is_worse = part["events"] > 0.75 * fault["events"] and part["rate"] > KNOWN_MARGIN * fault["rate"]
    return [part] * bool(is_plain and is_worse)


def _place_of_damage(known: Known, weighing: Weighing) -> list[np.void]:
    """The narrower fault that fits its damaged probes, if those are most of what is surely its own. They prove it
    alone. A wider fault would then win by taking a share of any plain loss that passes by, whoever's that is."""
    fault, rows, is_sure = weighing.fault, weighing.rows, weighing.shares > SURE
    is_damaged = rows["loss"]["flags"] & CORRUPTED > 0
    if fault["slot"] >= BY_PORT or is_damaged.all() or 2 * np.count_nonzero(is_sure & is_damaged) <= is_sure.sum():
        return []
    damaged, node = take(rows, np.flatnonzero(is_damaged)), int(fault["node"])
    [narrow] = best_fault(known.places, node, damaged, floors_of(known, node, damaged), RANDOM)
    return [narrow] * bool(narrow["slot"] >= BY_CHIP and narrow["place"] != fault["place"] and narrow["odds"] > 0)


def _dead_way_in(known: Known, weighing: Weighing) -> list[np.void]:
    """The one link by which a whole switch's losses came in, if most routed probes die there and none that came by the
    others. Loopbacks that die whole are counted at once, but weighed only when no link can be shut, and so the link
    fits worse than a way that they do not take. Routed probes have no such wait. No far end can have lost these."""
    fault, places, rows = np.array([weighing.fault])[0], known.places, weighing.rows
    ports = rows["path"]["ports"][np.arange(len(rows)), weighing.hops, ENTERING]
    is_routed, events = rows["loss"]["nic"] >= 0, rows["loss"]["events"]
    if fault["slot"] >= BY_CHIP or fault["mode"] != SHOWN or not (is_routed & (ports != NONE)).any():
        return []
    graph, port = places.graph, int(np.bincount(ports[ports != NONE]).argmax())
    is_there = is_routed & (ports == port)
    elsewhere, unknown = events @ ((ports != port) & (ports != NONE)), events @ (ports == NONE)
    if graph.far_port[port] == NONE or _is_to_prober(graph, port) or elsewhere > events.sum() / ENOUGH:
        return []
    side = np.array(ports_of(graph, int(fault["node"]), side_of(graph, port)))
    own, unit = max(_routed_into(places, fault, port, probed_by), 1), "probes" if fault["pattern"] == RANDOM else "runs"
    others = sum(_routed_into(places, fault, each, probed_at_port) for each in side[side != port].tolist())
    rate = (rows["loss"][unit] * weighing.shares) @ (is_routed & np.isin(ports, (port, NONE))) / own
    odds = min(events @ is_there - unknown, ENOUGH) * math.log1p(others / own)
    fault["slot"], fault["port"], fault["place"] = BY_PORT + ENTERING, port, places.of_port[port, 0] + ENTERING
    fault["rate"], fault["probed"], fault["precise"] = min(rate, 1), own, odds
    return [fault] * bool(rate > 1 / 2 and odds > RIVAL_ODDS)


def _dead_way_out(known: Known, weighing: Weighing) -> list[np.void]:
    """The one uplink on which all loopbacks die, if all of a switch's losses may have been bound for it and its other
    uplinks pass theirs. No copy shows which one a lost reply was to take, so its whole way up fits those better."""
    fault, graph, rows = np.array([weighing.fault])[0], known.places.graph, weighing.rows
    if fault["slot"] >= BY_PORT or (fault["mode"], fault["pattern"]) != (SHOWN, OUTAGE):
        return []
    side = np.array(ports_of(graph, int(fault["node"]), UPPER), np.int64)  # a prober has none
    links = known.links[side]
    is_stopped = links["deaths"] >= BLOCKING_DEATHS
    if np.count_nonzero(is_stopped) != 1 or len(side) < 2 or links["state"][is_stopped][0] == State.shut:
        return []
    hops, port = rows["path"][np.arange(len(rows)), weighing.hops], int(side[is_stopped][0])
    is_there = (hops["way"] & 1 == UPPER) & np.isin(hops["ports"][:, LEAVING], (port, NONE))
    events, has_passed = rows["loss"]["events"] * weighing.shares, links["passed_at"] > links["died_at"][is_stopped][0]
    if events @ ~is_there > events.sum() / ENOUGH or not has_passed[~is_stopped].all() or _is_to_prober(graph, port):
        return []
    fault["slot"], fault["port"], fault["place"] = BY_PORT + LEAVING, port, known.places.of_port[port, 0] + LEAVING
    fault["probed"], fault["rate"], fault["precise"] = fault["probed"] * fault["rate"], 1, 2 * RIVAL_ODDS
    return [fault] * bool(
        weighing.fault["rate"] > GROSS_LOSS / len(side) and events @ (rows["loss"]["nic"] >= 0) > LEAST_EVENTS
    )


def _routed_into(places: Places, fault: np.void, port: int, count: Callable[[Places, np.void], float]) -> float:
    """The routed probes that came in by that port, of those that the fault hits."""
    every, looped = np.array([fault, fault])
    every["place"] = looped["place"] = places.of_port[port, 0] + ENTERING
    looped["sort"] |= PINNED
    return count(places, every) - count(places, looped)


def _telling_part(known: Known, weighing: Weighing) -> list[np.void]:
    """Of a fault of a ToR with one working uplink, the part that may prove it alone. That is the link, if the hosts
    seem to lose just as much. Or else it is the way to the hosts, whose losses the link's may far outnumber."""
    fault = weighing.fault
    if (port := last_uplink(known, fault)) == NONE:
        return []
    if loses_alike_at_hosts(known, fault, weighing.rows, weighing.hops):
        return [on_uplink(known, fault, port)]
    return [on_way(known, fault, DOWN)] * bool(fault["slot"] == BY_ALL)


def _only_link(known: Known, weighing: Weighing) -> list[np.void]:
    """The link to its rival, if that is all of one side: a ToR's one uplink, or a top switch's to the only prober. No
    second link can then show that the loss is the switch's, but the rival's other links can show that it is the
    link's. A prober with one link is not told from that link."""
    fault, graph = np.array([weighing.fault])[0], known.places.graph
    sides = (_in_use(known, ports_of(graph, int(fault["node"]), side)) for side in (UPPER, LOWER))
    port = next((ports[0] for ports in sides if len(ports) == 1 and graph.peer[ports[0]] == weighing.rival), NONE)
    if port == NONE or fault["slot"] >= BY_CHIP or graph.level[fault["node"]] < 0:
        return []
    stage = LEAVING if fault["mode"] == SHOWN else ENTERING
    fault["slot"], fault["port"], fault["place"] = BY_PORT + stage, port, known.places.of_port[port, 0] + stage
    # Its rate so far is only what the rival left it. But the rival is the far end of this link, so all is its own.
    rows, fault["pattern"] = weighing.rows, RANDOM
    lost = rows["loss"]["probes"][rows["path"]["ports"][np.arange(len(rows)), weighing.hops, stage] == port].sum()
    fault["rate"] = min(lost / max(probed_by(known.places, fault), 1), 1)
    return [fault] * (len(ports_of(graph, weighing.rival)) > 1)


def _only_way_in(known: Known, weighing: Weighing) -> list[np.void]:
    """A top switch's link from the only prober, if all that it eats came that way. However well the whole switch fits,
    losses on one link can prove only that link."""
    fault, rows = weighing.fault, weighing.rows
    if fault["mode"] != EATEN or known.places.graph.level[fault["node"]] != 0:
        return []
    events = rows["loss"]["events"] * (weighing.shares > SURE)
    is_so = events @ (weighing.hops > 1) < events.sum() / WIDE_MARGIN**2 and events.sum() > ENOUGH
    return [link for link in _only_link(known, weighing) if is_so and link["pattern"] == fault["pattern"]]


def _in_use(known: Known, ports: range) -> list[int]:
    """All but those to probers that are down."""
    places, graph = known.places, known.places.graph
    is_used = places.total[places.of_port[ports, 0] + ENTERING].any(axis=(1, 2))
    return [port for port, used in zip(ports, is_used, strict=True) if used or not _is_to_prober(graph, port)]


def _is_to_prober(graph: Graph, port: int) -> bool:
    return bool(graph.far_port[port] != NONE and graph.level[graph.peer[port]] < 0)


def _worst_link(known: Known, weighing: Weighing) -> list[np.void]:
    """Of a whole switch's links, one that has most of its losses, and so many that its far end has been given them."""
    fault, graph, rows = np.array([weighing.fault])[0], known.places.graph, weighing.rows
    stage, theirs = LEAVING if fault["mode"] == SHOWN else ENTERING, rows["loss"]["events"] * (1 - weighing.shares)
    ports = rows["path"]["ports"][np.arange(len(rows)), weighing.hops, stage]
    each, which = np.unique(ports, return_inverse=True)
    port = each[np.bincount(which, theirs).argmax()]
    is_most = theirs[ports == port].sum() > max(rows["loss"]["events"].sum() / 2, ENOUGH / 2)
    if fault["slot"] >= BY_CHIP or port == NONE or not is_most or graph.far_port[port] == NONE:
        return []
    fault["slot"], fault["port"], fault["place"] = BY_PORT + stage, port, known.places.of_port[port, 0] + stage
    lost, probed = rows["loss"]["probes"], max(probed_by(known.places, fault), 1)
    fault["rate"] = min(lost[ports == port].sum() / probed, 1)
    elsewhere = lost[(ports != port) & (ports != NONE)].sum() / max(weighing.fault["probed"] - probed, 1)
    return [fault] * bool(
        fault["rate"] > WIDE_MARGIN * max(weighing.fault["rate"], elsewhere) > 0
        and weighing.fault["events"] > LEAST_EVENTS
    )


def _link_in_view(known: Known, weighing: Weighing, is_on_one_side: bool) -> list[np.void]:
    """The one link of a side that no known fault hides: each other leads to a switch that loses about as much, or that
    is cut off from above; or it is shut. No weighing can then tell the whole switch from that link, but the link can be
    proved."""
    fault, graph, rows = np.array([weighing.fault])[0], known.places.graph, weighing.rows
    stage = LEAVING if fault["mode"] == SHOWN else ENTERING
    ports = rows["path"]["ports"][np.arange(len(rows)), weighing.hops, stage]
    port = ports[weighing.shares.argmax()]
    if fault["slot"] >= BY_CHIP or fault["events"] < 2 * LEAST_EVENTS or port == NONE or graph.far_port[port] == NONE:
        return []
    side = np.array(ports_of(graph, int(fault["node"]), side_of(graph, port)))
    theirs = known.faults[graph.peer[side]]
    is_hidden = (
        (theirs["rate"] > 0) & (theirs["rate"] < min(LOUD, WIDE_MARGIN * fault["rate"])) & (theirs["slot"] < BY_CHIP)
    )
    is_hidden |= known.beside[graph.peer[side], UPPER] > LARGE_SHARE
    is_hidden |= are_out_of_use(known, side) & (fault["mode"] == EATEN or is_on_one_side)
    if len(side) < 2 or len(in_view := side[~is_hidden]) != 1 or _is_to_prober(graph, port := in_view[0]):
        return []
    fault["slot"], fault["port"], fault["place"] = BY_PORT + stage, port, known.places.of_port[port, 0] + stage
    fault["pattern"] = RANDOM
    fault["rate"] = min(rows["loss"]["probes"][ports == port].sum() / max(probed_by(known.places, fault), 1), 1)
    return [fault] * bool(fault["rate"])
