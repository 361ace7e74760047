"""Picks out the losses that bear on one switch: those that it could have had, and those of its rivals.

What a loud fault that is already known could have lost says nothing of any other.
"""

from collections.abc import Iterator

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import CORRUPTED, SCATTERED
from hopsight.localizer.budget import between, crowding_of
from hopsight.localizer.evidence.index import LAYER_WEIGHT, PlacedLog, widest
from hopsight.localizer.evidence.known import Known, known_rate
from hopsight.localizer.evidence.link_counts import State, may_be_shut_out, worst_link
from hopsight.localizer.evidence.losses import NEAR_HOPS, heaviest, near_hops, take, weight_of
from hopsight.localizer.evidence.places import LEAVING
from hopsight.localizer.inference.work import FIRST_ROWS, MOST_ROWS
from hopsight.localizer.tuning import (
    BACKGROUND,
    ENOUGH,
    LARGE_SHARE,
    LOUD,
    RECENT_S,
    SEARCH_STEP,
    STRAY_SHAPE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import NONE, width

FEWER_OF_A_KIND = 20, 10, 5, 2, 1
LEAST_RIVAL_SHARE = 0.25  # chosen: a far rival that could have had fewer of a switch's losses cannot clear it


def samples_near(
    known: Known, node: int, log: PlacedLog, first_row: int, overrun_at: np.ndarray, are_many: bool = False
) -> Iterator[np.ndarray]:
    """Samples of the losses that bear on this switch, from that row on. Each has at most ENOUGH losses of each kind
    from each switch, which then stand for several.

    Where mirrors miss copies, every loss in the fabric may be anybody's. A small sample then comes first, which is
    enough to see that they are others'. It is too lumpy to rule those out, so a proof must rest on the last.
    `overrun_at` is when each node's policer of IP-in-IP last was. Where faults `are_many`, any fleet counts as crowded.
    """
    crowding, logged, places = max(crowding_of(len(known.faults)), float(are_many)), log.since(first_row), known.places
    rivals = _rival_places(places, node, logged, log.find([places.first[node]], first_row), crowding)
    picked, kinds, is_beside = _pick(known, node, logged, log.find(rivals, first_row), overrun_at, crowding)
    # In a large fleet dozens of switches bear on one, and a few losses of each kind must do for those.
    most = np.where(kinds & 2, ENOUGH, round(between(ENOUGH, 2, crowding)))
    sample = _sample(picked, kinds, most)
    for limit in (FIRST_ROWS, MOST_ROWS) if len(sample[0]) > FIRST_ROWS else (MOST_ROWS,):
        numbers, stands_for = sample
        for each in FEWER_OF_A_KIND:
            if len(numbers) >= limit:  # those next to the switch are thinned last
                fewer = most.clip(max=each * SEARCH_STEP**is_beside)
                numbers, stands_for = _sample(picked, 2 * kinds + is_beside, fewer)
        if len(numbers) > MOST_ROWS:
            kept = np.linspace(0, len(numbers) - 1, MOST_ROWS).astype(int)
            numbers, stands_for = numbers[kept], stands_for[kept] * len(numbers) / MOST_ROWS
        rows = take(logged, numbers)
        for field in ("probes", "runs", "events"):
            rows["loss"][field] *= stands_for
        yield rows


@inner
def may_be_at(row, node):
    is_there = False
    for at in near_hops(row):
        is_there |= row["path"][at]["node"] == node and weight_of(row["path"][at]) > STRAY_SHAPE
    return is_there


@inner
def _may_have_gone_to_dead(known, row):
    """A whole run, whose next hop no copy showed and may be one that is known to drop nearly all. Such runs would
    outnumber the switch's own losses, and set the pattern that those are read by."""
    last, loss = row["path"][row["seen_at"]], row["loss"]
    if loss["together"] < loss["arrived"] or row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]["node"] != NONE:
        return False
    node, side = signed(last["node"]), signed(last["way"]) & 1
    share = known.beside[node, side]
    return share > LOUD and share * width(known.places.graph, node, side) > LARGE_SHARE


@kernel
def _rival_places(places, node, rows, numbers, crowding):
    """The places that could have had the node's losses. A loss at the end of a run could be any switch's on its way
    home, and in a large fleet those have hundreds of others. So a place that is two or more hops from the last copy
    counts only if some of the node's losses could have got as far: the more `crowding`, the more of them."""
    own = [number for number in numbers if may_be_at(rows[number], node)]
    reach, total, near = np.zeros((NEAR_HOPS, 2)), 0.0, {signed(NONE)}  # `reach`: to a hop; to a layer there
    for turn in range(2):
        least = total * LEAST_RIVAL_SHARE * crowding
        for number in own:
            row = rows[number]
            total += row["loss"]["events"] * (not turn)
            for at in near_hops(row):
                hops, (place, entering, leaving) = at - row["seen_at"], widest(places, row, at)
                if not turn:
                    reach[hops, 0] += row["loss"]["events"] * (heaviest(row["path"][at]) >= STRAY_SHAPE)
                    reach[hops, 1] += row["loss"]["events"] * (weight_of(row["path"][at]) >= LAYER_WEIGHT)
                    continue
                is_layer_near = hops < 2 or reach[hops, 1] >= least
                if is_layer_near or (reach[hops, 0] >= least and row["path"][at]["node"] != NONE):
                    near.add(place)
                if is_layer_near:
                    near.update((entering, leaving))
    near.add(signed(places.first[node]) if own else signed(NONE))
    near.discard(NONE)
    return np.array(list(near))


@inner
def _may_be_policed(row, overrun_at):
    """Loopbacks that were on their way through a policer while it was overrun are no evidence against any switch.
    They would outnumber a quiet fault's losses, and take most of the work."""
    if row["loss"]["nic"] >= 0 or row["loss"]["flags"] & (SCATTERED | CORRUPTED):
        return False
    is_so = False
    for hop in row["path"][row["seen_at"] : row["hops"]]:
        is_so |= row["sent_by"] < overrun_at[hop["node"]] + RECENT_S / 2
    return is_so


@kernel
def _pick(known, node, rows, near, overrun_at, crowding):
    """Of the rows that are `near`: those that are evidence, each one's kind, and whether it is beside the node."""
    numbers, kinds, is_beside = [0][:0], [0][:0], [0][:0]
    # A large fleet has many known faults at once. Their losses support no rival, and would be most of the work.
    most_known = LOUD ** (1 - crowding) * (WIDE_MARGIN * BACKGROUND) ** crowding
    for number in near:
        row = rows[number]
        last, loss = row["path"][row["seen_at"]], row["loss"]
        if known_rate(known, row, node) > (LOUD if may_be_at(row, node) else most_known):
            continue
        if (last["node"] == node and _may_have_gone_to_dead(known, row)) or _may_be_policed(row, overrun_at):
            continue
        is_nearly_dead = known.is_nearly_dead[last["node"]]
        row["is_deniable"] = not is_nearly_dead and may_be_shut_out(known.links, row)
        is_dead = is_nearly_dead or known.links[last["ports"][LEAVING]]["state"] == State.dead
        row["is_on_dead_link"] = loss["nic"] < 0 and is_dead and not row["is_deniable"]
        if not row["is_deniable"] or worst_link(known.links, row):
            kind = (loss["flags"] & ~SCATTERED) * 8 + (loss["last"] & 1) * 4 + (loss["limit"] < 2 * loss["hops"]) * 2
            ahead = row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]["node"]
            # One that was bound for a sound neighbour must not stand for those that a loud one ate unseen.
            kind = 2 * (kind + (last["node"] == node and ahead == NONE))
            numbers.append(number)
            is_beside.append(int(node in (last["node"], ahead)))
            kinds.append(
                (signed(last["node"]) * 4 + last["way"]) * 32768
                + 2 * (kind + may_be_at(row, node))
                + row["is_deniable"]
            )
    return np.array(numbers), np.array(kinds), np.array(is_beside)


@kernel
def _sample(numbers, kinds, most):
    """An even sample of each kind of loss, and how many each one stands for. `most` is, for each row, how many of its
    kind to keep."""
    order, stands_for, start = np.argsort(kinds, kind="mergesort"), np.zeros(len(numbers)), 0
    for stop in range(1, len(order) + 1):
        if stop == len(order) or kinds[order[stop]] != kinds[order[start]]:
            kept = min(stop - start, most[order[start]])
            for turn in range(kept):
                stands_for[order[stop - 1 - turn * (stop - start) // kept]] = (stop - start) / kept
            start = stop
    return numbers[stands_for > 0], stands_for[stands_for > 0]
