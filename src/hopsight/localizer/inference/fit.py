"""Which fault in a switch fits its trial's losses best? This is a proposal, which `proof` may refuse."""

import math

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import CORRUPTED, LARGE, PINNED, SORTS
from hopsight.localizer.evidence.known import ANY, FAULT, UNPINNED, acts_at, cells_hit, changed, is_hit
from hopsight.localizer.evidence.losses import EATEN, NEGLIGIBLE, SHOWN, near_hops, place_at, weight_of
from hopsight.localizer.evidence.places import (
    ALL,
    BY_CHIP,
    BY_LAYER,
    BY_PORT,
    BY_SIDE,
    LEAVING,
    PROBES,
    Places,
    total_at,
)
from hopsight.localizer.inference.patterns import QUEUE, unit_of
from hopsight.localizer.tuning import BACKGROUND, ENOUGH, LEAST_EVENTS, NARROW_COST
from hopsight.topology.graph import NONE

WIDE, CHIP, LINK = range(3)
NEAR_BACKGROUND = 15 * BACKGROUND  # derived: above it, four steps bring the odds of a few losses within 0.01


@inner
def hop_hit(places, fault, row):
    """The hop at which the fault is likeliest to have lost the probe, or NONE. A hop counts if it is next to the last
    copy, or if all between are known and their mirrors were working."""
    best, weight, mode = NONE, NEGLIGIBLE, fault["mode"]
    for at in near_hops(row):
        hop = row["path"][at]
        if hop["node"] == NONE or row["is_deniable"]:
            break
        is_told = hop["weights"][mode] < 0.5 or is_next_to_copy(row, at, mode)
        if is_told and hop["weights"][mode] > weight and acts_at(places, fault, hop):
            best, weight = at, hop["weights"][mode]
    return best


@inner
def is_next_to_copy(row, at, mode):
    """Whether the loss's copies end just where a fault at that hop would end them. Damage places itself."""
    return at == row["seen_at"] + (mode == EATEN) or row["loss"]["flags"] & CORRUPTED != 0


@inner
def size_of(loss, pattern):
    """How many probes or runs were lost, whichever the pattern counts."""
    return loss["probes"] if unit_of(pattern, loss["nic"] == NONE) == PROBES else loss["runs"]


@hot
def probed_by(places, fault):
    """The probes or runs that have crossed the fault's place since its trial began. What it eats with the copy is
    placed by the hop before, so the probes that its own mirror did not copy count too."""
    probed, node = 0.0, signed(fault["node"])
    for cell in range(places.total.shape[1]):
        if is_hit(fault, cell):
            left_out = places.left_out[node, cell] / (places.total[places.first[node] + ALL, cell, PROBES] + 1e-9)
            total = total_at(places, fault["place"], cell, unit_of(fault["pattern"], cell & PINNED != 0))
            probed += total * (1 + left_out * (fault["mode"] == EATEN))
    return probed


def routed_and_looped(places: Places, fault: np.void) -> tuple[float, float]:
    """`probed_by`, in two parts: the routed probes, and the pinned loopbacks."""
    looped = probed_by(places, changed(fault, sort=fault["sort"] | PINNED))
    return probed_by(places, fault) - looped, looped


def probed_at_port(places: Places, fault: np.void) -> float:
    """`probed_by`, without its port's share of the probes that were not counted by port."""
    cells = np.flatnonzero(cells_hit(places, fault)).tolist()
    units = [unit_of.py_func(fault["pattern"], cell & PINNED != 0) for cell in cells]
    return float(places.total[fault["place"], cells, units].sum())


@inner
def narrowness(fault):
    """What it costs in odds to have chosen so particular a fault."""
    choices = (fault["traffic"] != ANY) + (fault["sort"] & LARGE != 0) + (fault["sort"] >= PINNED)
    return NARROW_COST * (choices + (fault["slot"] >= BY_CHIP) + (fault["slot"] >= BY_PORT))


@inner
def _shares_at(rate, fault, rows, near, others, weights):
    """What a fault of that rate would take of the rows: in its own units, and in events."""
    lost = events = 0.0
    for number in near:
        if weights[number]:
            ratio = rate * weights[number] / others[number]
            lost += size_of(rows[number]["loss"], fault["pattern"]) * ratio / (1 + ratio)
            events += rows[number]["loss"]["events"] * ratio / (1 + ratio)
    return lost, events


@inner
def _gain_at(rate, fault, rows, near, others, weights):
    gain = 0.0
    for number in near:
        if weights[number]:
            ratio = rate * weights[number] / others[number]
            gain += size_of(rows[number]["loss"], fault["pattern"]) * math.log1p(ratio)
    return gain


@hot
def _fit(places, fault, rows, near, others, scale, weights):
    """Fills in the fault's rate, events and odds. `near` are the numbers of the rows that have its node among their
    near hops. `others` is each row's rate by other causes."""
    fault["probed"], before, rate, lost, hits = probed_by(places, fault), 1.0, 1.0, 0.0, 0
    probed = max(fault["probed"], 1.0)
    for number in near:
        at = hop_hit(places, fault, rows[number])
        weights[number] = 0.0 if at == NONE else rows[number]["path"][at]["weights"][fault["mode"]]
        hits += at != NONE
    for _ in range(4):
        lost, fault["events"] = _shares_at(rate, fault, rows, near, others, weights)
        before, rate = rate, min(lost / probed, 1.0)
    fault["rate"], fault["odds"] = rate, scale * (_gain_at(before, fault, rows, near, others, weights) - lost)
    # Near background four steps stop short. A loss that other causes explain in full never settles, and is left so.
    is_rough = 0 < rate < NEAR_BACKGROUND and hits <= 2 * LEAST_EVENTS and len(rows) <= ENOUGH
    for _ in range(ENOUGH * is_rough):
        before, rate = rate, _shares_at(rate, fault, rows, near, others, weights)[0] / probed
        if before - rate < rate / 1000:
            gain = _gain_at(before, fault, rows, near, others, weights)
            fault["rate"], fault["odds"] = rate, scale * (gain - before * probed)
            break
    fault["odds"] -= narrowness(fault)


@kernel
def best_fault(places, node, rows, others, pattern):
    """The fault in that node that fits the rows best, in an array of one. Its `precise` is the odds by which it beats
    the best of another extent: the switch, one chip or one link."""
    graph, has_classes, faults = places.graph, places.total.shape[1] > SORTS, np.zeros(4, FAULT)
    fault, tried, weights = faults[3], {(0, 0, 0)}, np.zeros(len(rows))
    fault["node"], fault["pattern"], is_congestion = node, pattern, pattern == QUEUE
    faults["odds"][:] = -np.inf
    telling, events, probes = np.zeros(len(rows)), 0.0, 1e-9
    is_near = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        for at in near_hops(row):
            is_near[number] |= row["path"][at]["node"] == node
        for hop in row["path"][row["seen_at"] : min(row["seen_at"] + 2, row["hops"])]:
            telling[number] += (hop["node"] == node and weight_of(hop) == 1 and not row["is_deniable"]) / others[number]
    chosen, near = np.flatnonzero(telling > telling.max() / ENOUGH), np.flatnonzero(is_near)
    for each in chosen:
        events, probes = events + rows[each]["loss"]["events"], probes + size_of(rows[each]["loss"], pattern)
    for each in chosen[:: 1 + len(chosen) // (ENOUGH // 4)]:
        row = rows[each]
        for hop in row["path"][row["seen_at"] : min(row["seen_at"] + 2, row["hops"])]:
            for slot in range(BY_LAYER * (hop["node"] == node)):
                port = signed(hop["ports"][slot & 1]) if slot >= BY_PORT else NONE
                fault["slot"], fault["place"], fault["port"] = slot, place_at(places, hop, slot), port
                if fault["place"] == NONE or (is_congestion and slot != BY_SIDE + LEAVING):
                    continue
                is_link = port != NONE and graph.far_port[port] != NONE
                if is_link and min(graph.level[graph.peer[port]], graph.level[node]) < 0:
                    continue  # a prober's link is not told from its NIC
                is_bundle = port != NONE and places.is_bundle[port]
                for option in range(16 if has_classes else 8):
                    fault["mode"], fault["sort"] = EATEN if option & 1 else SHOWN, option >> 1 & (LARGE | PINNED)
                    if is_bundle and fault["sort"] & PINNED and not hop["cell"] & PINNED:
                        fault["sort"] += UNPINNED - PINNED
                    fault["traffic"] = hop["cell"] // SORTS if option & 8 else ANY
                    key = signed(fault["place"]), option + 16 * fault["sort"], signed(fault["traffic"])
                    if hop["weights"][fault["mode"]] < 1 or not is_hit(fault, hop["cell"]) or key in tried:
                        continue
                    if is_congestion and (fault["mode"] == EATEN or fault["sort"]):
                        continue
                    tried.add(key)
                    _fit(places, fault, rows, near, others, min(events, ENOUGH) / probes, weights)
                    extent = LINK if slot >= BY_PORT else CHIP if slot >= BY_CHIP else WIDE
                    if fault["odds"] > faults[extent]["odds"]:
                        faults[extent] = fault
    order = np.argsort(-faults["odds"][:3])
    best = faults[order[0] : order[0] + 1]
    runner_up = faults[LINK if order[0] == WIDE else order[1]]
    best[0]["precise"] = best[0]["odds"] - max(runner_up["odds"], 0.0)
    return best
