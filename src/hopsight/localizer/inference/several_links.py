"""Tells a few bad links from a fault of their whole switch. A fit is of one fault, so it takes them for the switch."""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.known import Known, changed, new_fault, on_port
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOP, HOST, take
from hopsight.localizer.evidence.places import BY_CHIP, BY_SIDE, ENTERING, LEAVING, side_at
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.one_link import as_link
from hopsight.localizer.inference.patterns import FLOWS, QUEUE
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import ENOUGH, LARGE_SHARE, NARROW_COST, RIVAL_ODDS, TINY_SHARE
from hopsight.topology.graph import NONE, Graph, ports_of, side_of
from hopsight.topology.side_links import all_ports_of

LEAST_EVENTS = 3.0  # derived: fewer, all on one port of 64, do not reach RIVAL_ODDS
STRAY_SHARE = 0.1  # chosen: of the losses on one side of a switch, what its sound links may have had
CLEAN_SHARE = 0.1  # chosen: of the quietest bad link's rate, what the sound ones may lose


class Split(NamedTuple):
    odds: float  # that only these ports of their side lose, against all of them alike
    stage: int
    ports: list[int]
    stray: float = 0.0  # the losses on the others


def one_link_of(
    known: Known, wide: Weighing, rows: np.ndarray, work: np.ndarray, port: int = NONE, has_stood: bool = False
) -> tuple[Weighing, bool]:
    """Returns one link weighed without the others' losses, if the losses lie on a few: `port`, if it is among them.
    Otherwise `wide` itself. Also whether more losses are needed to tell.

    `has_stood` says that `port` has for some seconds been known as the switch's one bad link.
    """
    fault = wide.fault
    if fault["port"] != NONE or fault["pattern"] in (QUEUE, FLOWS) or fault["events"] < LEAST_EVENTS:
        return wide, False
    hops, events = wide.own_hops, wide.rows["loss"]["events"] * wide.shares * min(1.0, ENOUGH / fault["events"])
    stages = (int(fault["slot"]) & 1,) if fault["slot"] >= BY_CHIP else (ENTERING, LEAVING)
    one_way = {stage: events * ~_lost_on_way_back(hops, events, stage) for stage in stages}
    split = max(_split(known, fault, hops, one_way[stage], stage, side) for stage in stages for side in (0, 1))
    if split.odds < RIVAL_ODDS and has_stood and port != NONE and (pair := _pair_of(known, wide, hops, port)):
        split, other = pair, sum(pair.ports) - port
        # Loopbacks go round a loud link, and then no fit tells the other from their whole side.
        if wide.own_events @ (hops["ports"][:, pair.stage] == other) > ENOUGH / 2:
            rows = _without_other_links(wide, rows, other, pair.stage)
            return _weigh_link(known, wide, rows, work, other, pair.stage) or wide, False
    # While a link is followed, the switch's sound ones get too few probes to show that they are.
    has_company = port in split.ports and len(split.ports) > 1 and split.stray < 0.5
    if split.odds < RIVAL_ODDS and not has_company:
        return wide, bool(split.odds > 0 and fault["events"] < ENOUGH / 2)
    port = port if port in split.ports else split.ports[0]
    rows = _without_other_links(wide, rows, port, split.stage)
    found = best_weighing(known, int(fault["node"]), rows, work=work) if len(rows) else None
    # What is left of another link's losses may fit best. So may a wider place, if no rate can tell it from the link.
    if found and found.fault["port"] != port and (len(split.ports) > 1 or _damages_more_than_counted(wide)):
        found = _weigh_link(known, wide, rows, work, port, split.stage)
    return (found, False) if found and found.fault["port"] == port else (wide, bool(fault["events"] < ENOUGH))


def _damages_more_than_counted(wide: Weighing) -> bool:
    """Whether the fault seems to damage nearly every probe. Damaged probes are logged before they are counted, so the
    rate of a wider place may then reach 1 as well, although its other links spare theirs."""
    is_damaged = wide.rows["loss"]["flags"] & CORRUPTED > 0
    return bool(wide.fault["rate"] > LARGE_SHARE and wide.shares @ is_damaged > wide.shares.sum() / 2)


def _weigh_link(
    known: Known, wide: Weighing, rows: np.ndarray, work: np.ndarray, port: int, stage: int
) -> Weighing | None:
    return weigh(known, changed(as_link(known, wide, port, stage), precise=RIVAL_ODDS), rows, work)


def loses_beside(known: Known, rows: np.ndarray, fault: np.void) -> bool:
    """Whether several of those losses would be a port's fault's own, were that fault on all of its side."""
    graph, port, stage = known.places.graph, int(fault["port"]), int(fault["slot"]) & 1
    hops = rows["path"][np.arange(len(rows)), rows["seen_at"] + (fault["mode"] == EATEN)]
    is_beside = are_among(hops["ports"][:, stage], ports_of(graph, int(fault["node"]), side_of(graph, port)))
    is_beside &= (hops["ports"] != port).all(axis=1) & (rows["explained"] == 0) & (rows["is_deniable"] == 0)
    is_beside &= (hops["weights"][:, fault["mode"]] > 0.5) & (hops["weights"][:, HOST] < TINY_SHARE)
    return bool(rows["loss"]["events"] @ is_beside > LEAST_EVENTS)


def _lost_on_way_back(hops: np.ndarray, events: np.ndarray, stage: int) -> np.ndarray:
    """Marks the hops that use a link only at the other stage, if nearly all of them use that one link either way. A
    link that loses both ways takes those too, so they say nothing against the other ports."""
    ports = hops["ports"]
    lost = np.bincount(ports.ravel() + 1, events.repeat(2), 2)[1:]
    is_on = ports == lost.argmax()
    is_back = is_on[:, 1 - stage] & ~is_on[:, stage]
    is_both_ways = min(events @ is_back, events @ is_on[:, stage]) >= LEAST_EVENTS
    return np.asarray(is_back & (is_both_ways and events @ is_on.any(axis=1) > (1 - STRAY_SHARE) * events.sum()))


def _without_other_links(wide: Weighing, rows: np.ndarray, port: int, stage: int) -> np.ndarray:
    ports, is_kept = wide.own_hops["ports"], np.ones(len(rows), bool)
    is_kept[wide.numbers[(ports[:, stage] != port) & ((wide.shares > 0.5) | (ports[:, 1 - stage] == port))]] = False
    return take(rows, np.flatnonzero(is_kept))


def _split(known: Known, fault: np.void, hops: np.ndarray, events: np.ndarray, stage: int, side: int) -> Split:
    """The likeliest few among the ports by which those hops entered, or left, on one side. At most half may be bad."""
    graph, none = known.places.graph, Split(-math.inf, stage, [])
    ports, lost = _lost_by_port(known, fault, all_ports_of(graph, int(fault["node"]), side), hops, events, stage, side)
    if not len(ports):
        return none
    bad = np.argsort(-lost)[: min(np.count_nonzero(lost > 1.5), (len(ports) + 1) // 2)]
    stray = lost.sum() - lost[bad].sum()
    if len(bad) in (0, len(ports)) or stray > STRAY_SHARE * lost.sum() + 1:
        return none
    if len(bad) > 1 and np.array_equal(np.sort(ports[bad]), np.intersect1d(ports, ports_beside(graph, ports[bad[0]]))):
        return none  # no other link of their chip was spared
    probed = np.maximum([probed_by(known.places, on_port(known.places, fault, at, stage)) for at in ports.tolist()], 1)
    spared = min(probed.sum(), float(fault["probed"])) - probed[bad].sum()  # only those that the wide fault would hit
    if spared < 1 or (stray - 1) / spared > CLEAN_SHARE * (lost[bad] / probed[bad]).min():
        return none
    mean = lost.sum() / (spared + probed[bad].sum())
    odds = lost[bad] @ np.log(lost[bad] / probed[bad] / mean) + stray * math.log(max(stray, 1e-9) / spared / mean)
    cost = len(bad) * NARROW_COST + math.log(math.comb(len(ports), len(bad)))
    return Split(float(odds - cost), stage, ports[bad].tolist(), float(stray))


@kernel
def _lost_by_port(known, fault, ports, hops, events, stage, side):
    """Those of a side's ports that lose or would show a loss, and the events of each. None, if the side has too few."""
    chips, lost, is_telling = known.places.graph.chip, np.zeros(len(ports)), np.zeros(len(ports), np.bool_)
    for number, hop in enumerate(hops):
        if side_at(signed(hop["way"]), stage) == side and hop["ports"][stage] != NONE and len(ports):
            lost[min(np.searchsorted(ports, hop["ports"][stage]), len(ports) - 1)] += events[number]
    if lost.sum() >= LEAST_EVENTS and len(ports) > 1:
        worst = ports[lost.argmax()]
        for at, port in enumerate(ports):
            is_beside = fault["slot"] < BY_CHIP or chips[port] == chips[worst]
            is_telling[at] = is_beside and (lost[at] > 1.5 or _shows_loss(known, port))
    return ports[is_telling], lost[is_telling]


def _pair_of(known: Known, wide: Weighing, hops: np.ndarray, port: int) -> Split | None:
    """Both links of a side, or of a chip on one side, that has only two, if the losses are theirs. No sound link is
    left to compare them with, but one lost alone at first. Were the second fault the whole side's or chip's, it would
    still be true that both links lose."""
    graph, fault, stage = known.places.graph, wide.fault, int(known.faults[wide.fault["node"]]["slot"]) & 1
    ports = ports_beside(graph, port)
    is_there = are_among(hops["ports"][:, stage], ports)
    if len(ports) != 2 or fault["slot"] - stage not in (BY_SIDE, BY_CHIP):
        return None
    if not all(_shows_loss.py_func(known, each) for each in ports):
        return None
    is_theirs = np.average(is_there, weights=wide.shares) > 1 - STRAY_SHARE
    return Split(math.inf, stage, ports.tolist()) if is_theirs else None


def ports_beside(graph: Graph, port: int) -> np.ndarray:
    """The port, and those that the next wider fault would hit: its line chip's on its side, or if it is the only such
    one, all of that side."""
    side = np.union1d(ports_of(graph, int(graph.owner[port]), side_of(graph, port)), port)
    on_chip = side[graph.chip[side] == graph.chip[port]]
    return on_chip if len(on_chip) > 1 else side


@inner
def _shows_loss(known, port):
    """Whether the link would show a loss: not if it is in doubt, or its losses would be put on its far end's fault."""
    peer = known.places.graph.peer[port]
    is_hidden = peer < len(known.faults) and known.faults[peer]["rate"] > 0
    return known.links[port]["state"] == State.passing.value and not is_hidden


def warm_up(known: Known) -> None:
    _lost_by_port(known, new_fault(0), np.zeros(0, np.int64), np.zeros(0, HOP), np.zeros(0), 0, 0)
