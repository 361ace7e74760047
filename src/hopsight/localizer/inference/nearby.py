"""Picks out the losses that bear on one switch: those that it could have had, and those of its rivals.

What a loud fault that is already known could have lost says nothing of any other.
"""

import numpy as np

from hopsight.jit import inner, kernel, signed
from hopsight.localizer.evidence.known import Known, known_rate
from hopsight.localizer.evidence.links import State, may_be_shut_out, worst_link
from hopsight.localizer.evidence.losses import heaviest, layer_ahead, near_hops, place_at, take, weight_of
from hopsight.localizer.evidence.places import BY_LAYER, ENTERING, LEAVING
from hopsight.localizer.tuning import BACKGROUND, ENOUGH, FEW, LARGE_FLEET, LOUD, STRAY_SHAPE
from hopsight.messages import SCATTERED
from hopsight.topology.graph import NONE


def rows_near(known: Known, node: int, logged: np.ndarray) -> np.ndarray:
    """At most ENOUGH of each kind from each switch; each then stands for several."""
    numbers, stands_for = _sample(*_pick(known, node, logged), 2 if len(known.faults) > LARGE_FLEET else ENOUGH)
    rows = take(logged, numbers)
    for field in ("probes", "runs", "events"):
        rows["loss"][field] *= stands_for
    return rows


@inner
def may_be_at(row, node):
    is_there = False
    for at in near_hops(row):
        is_there |= row["path"][at]["node"] == node and weight_of(row["path"][at]) > STRAY_SHAPE
    return is_there


@inner
def _widest(places, row, at):
    """The places that hold all the others at that hop."""
    hop = row["path"][at]
    if heaviest(hop) < STRAY_SHAPE:
        return signed(NONE), signed(NONE), signed(NONE)
    if hop["node"] == NONE:
        return signed(layer_ahead(places, row["path"][at - 1])), signed(NONE), signed(NONE)
    if weight_of(hop) < 1 / FEW:
        return signed(places.first[hop["node"]]), signed(NONE), signed(NONE)
    layers = place_at(places, hop, BY_LAYER + ENTERING), place_at(places, hop, BY_LAYER + LEAVING)
    return signed(places.first[hop["node"]]), signed(layers[0]), signed(layers[1])


@kernel
def _pick(known, node, rows):
    places, near, numbers, kinds = known.places, {signed(NONE)}, [0][:0], [0][:0]
    for row in rows:
        for at in near_hops(row) if may_be_at(row, node) else range(0):
            near.update(_widest(places, row, at))
    near.discard(NONE)
    # A large fleet has many known faults at once. Their losses support no rival, and would be most of the work.
    most_known = FEW * BACKGROUND if len(places.graph.level) > LARGE_FLEET else LOUD
    for number, row in enumerate(rows):
        is_wanted, last, loss = False, row["path"][row["seen_at"]], row["loss"]
        for at in near_hops(row):
            for place in _widest(places, row, at):
                is_wanted |= place in near
        if not is_wanted or known_rate(known, row, node) > (LOUD if may_be_at(row, node) else most_known):
            continue
        row["is_deniable"] = may_be_shut_out(known.links, row)
        row["is_on_dead_link"] = (
            loss["nic"] < 0 and known.links[last["ports"][LEAVING]]["state"] == State.dead and not row["is_deniable"]
        )
        if not row["is_deniable"] or worst_link(known.links, row):
            kind = (loss["flags"] & ~SCATTERED) * 8 + (loss["last"] & 1) * 4 + (loss["limit"] < 2 * loss["hops"]) * 2
            numbers.append(number)
            kinds.append(
                (signed(last["node"]) * 4 + last["way"]) * 32768
                + 2 * (kind + may_be_at(row, node))
                + row["is_deniable"]
            )
    return np.array(numbers), np.array(kinds)


@kernel
def _sample(numbers, kinds, most_elsewhere):
    """In a large fleet dozens of switches bear on one, and a few losses of each kind must do for those."""
    order, stands_for, start = np.argsort(kinds, kind="mergesort"), np.zeros(len(numbers)), 0
    for stop in range(1, len(order) + 1):
        if stop == len(order) or kinds[order[stop]] != kinds[order[start]]:
            kept = min(stop - start, ENOUGH if kinds[order[start]] & 2 else most_elsewhere)
            for turn in range(kept):
                stands_for[order[stop - 1 - turn * (stop - start) // kept]] = (stop - start) / kept
            start = stop
    return numbers[stands_for > 0], stands_for[stands_for > 0]
