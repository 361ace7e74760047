"""Cuts the arms' rates down to what the policers and the cell's allowance leave, serving the most urgent first.

An arm and its twin are cut alike, so each stays the other's control.
"""

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.localizer.experiments.gear import COPIES, DECAP, REPLIES, first_port
from hopsight.localizer.experiments.stems import draw
from hopsight.localizer.experiments.tags import OWN, ROUTED, role_of, site_of
from hopsight.plan.rounds import NICS, SWITCHES
from hopsight.topology.graph import LOWER, UPPER

MOST_SHARE = 0.85  # chosen: of what is left of a limit, the most that one wish takes, so that the next is not starved
LEAST_ROOM = 0.15  # chosen: of a limit, what arms may take even if the baseline takes it all
LEAST_SHARE = 0.01  # chosen: an arm that would get less of its wish is left out
FOREIGN_SHARE = 0.4  # chosen: of the limit of another cell's switch, which that cell and others use too
LOAD_WEIGHT = 0.4  # chosen: of each order, in the running average of what a policer is offered
MOST_LOADS = 64
ROOM, WANTED, TAKEN, IS_NEEDED = range(4)  # the rows of the scratch array. Its last two columns are the allowances


@inner
def _put(loads, weights, count, entry, weight):
    loads[count], weights[count] = entry, weight
    return count + 1


@hot
def _loads_of(gear, arm, loads, weights, dice):
    """The policers that each probe takes a token from, and how many. A reply's way is drawn at random. The weight is
    negative for a mirror that copies the probe only in passing, and that the arm itself can do without."""
    nodes, graph, count = len(gear.nodes), gear.graph, 0
    count = _put(loads, weights, count, 3 * nodes + arm["marked"], 1.0)
    for hop in range(arm["hops"]):
        node = np.int64(arm["route"][hop])
        count = _put(loads, weights, count, DECAP * nodes + node, 1.0)
        copies_leaving = gear.nodes[node]["has_egress"] and node < gear.first_tor and hop + 1 < arm["hops"]
        copies = int(not arm["unmarked"] >> hop & 1) + int(copies_leaving and not arm["unmarked"] >> hop + 1 & 1)
        if arm["marked"] and copies:
            count = _put(loads, weights, count, COPIES * nodes + node, 1.0 * copies)
    if arm["kind"] == SWITCHES:
        return count
    node = np.int64(graph.owner[graph.nic_port[arm["first"]]] if arm["kind"] == NICS else gear.first_tor + arm["first"])
    nics = 1 if arm["kind"] == NICS else first_port(gear, node, LOWER + 1) - first_port(gear, node, LOWER)
    count = _put(loads, weights, count, REPLIES * nodes + node, -1 / nics)
    for level in range(gear.levels - 1, -1, -1):
        if not arm["marked"]:
            break
        is_passing = arm["hops"] > 0 and level < gear.levels - 2
        copies = (1 if arm["hops"] and node < gear.first_tor else 2) + gear.nodes[node]["has_egress"]
        count = _put(loads, weights, count, COPIES * nodes + node, -1.0 * copies if is_passing else 1.0 * copies)
        first, end = first_port(gear, node, UPPER), first_port(gear, node, LOWER)
        node = np.int64(graph.peer[first + int(draw(dice) * (end - first))])
    return count


@inner
def _binds(scratch, entry, weight):
    return weight > 0 or scratch[IS_NEEDED, entry] > 0


@hot
def _serve(gear, arms, scratch, loads, weights, counts):
    """The arms of one wish."""
    for at, arm in enumerate(arms):
        for place in range(counts[at]):
            scratch[WANTED, loads[at, place]] += arm["rate"] * abs(weights[at, place])
    start = 0
    for stop in range(1, len(arms) + 1):
        if stop < len(arms) and arms[stop]["group"] == arms[start]["group"]:
            continue
        share = 1.0
        for at in range(start, stop):
            for place in range(counts[at]):
                entry = loads[at, place]
                if _binds(scratch, entry, weights[at, place]):
                    share = min(share, MOST_SHARE * max(scratch[ROOM, entry], 0) / (scratch[WANTED, entry] + 1e-9))
        for at in range(start, stop):
            arms[at]["rate"] *= share * (share > LEAST_SHARE)
        start = stop
    for at, arm in enumerate(arms):
        for place in range(counts[at]):
            entry, taken = loads[at, place], arm["rate"] * abs(weights[at, place])
            scratch[WANTED, entry] = 0
            scratch[TAKEN, entry] += taken
            scratch[ROOM, entry] -= taken * _binds(scratch, entry, weights[at, place])


@hot
def share_out(gear, arms, owners, promising, unmarked, marked, most_to_nic, scratch, loads, weights, counts, dice):
    """The arms are in order of urgency, and the first so many are `promising`: replies must not overrun the mirrors
    that those need. `unmarked` and `marked` are the allowances. Returns how many arms are left."""
    nodes = len(gear.nodes)
    scratch[:] = 0
    scratch[ROOM, 3 * nodes], scratch[ROOM, 3 * nodes + 1] = unmarked, marked
    for kind in (DECAP, COPIES):
        for node in range(nodes):
            policer = gear.policers[kind, node]
            room = max(policer["limit"] - policer["steady"], LEAST_ROOM * policer["limit"])
            scratch[ROOM, kind * nodes + node] = room * (1.0 if gear.nodes[node]["is_tried"] else FOREIGN_SHARE)
    for at, arm in enumerate(arms):
        counts[at] = _loads_of(gear, arm, loads[at], weights[at], dice)
        is_trial = at < promising and arm["marked"] and role_of(arm["number"]) == OWN
        if is_trial and (site_of(arm["number"])[1] != ROUTED or not arm["hops"]):
            for place in range(counts[at]):
                scratch[IS_NEEDED, loads[at, place]] += weights[at, place] > 0
    start = kept = 0
    for stop in range(1, len(arms) + 1):
        if stop == len(arms) or owners[stop] != owners[start]:
            _serve(gear, arms[start:stop], scratch, loads[start:stop], weights[start:stop], counts[start:stop])
            start = stop
    for at in range(len(arms)):
        if arms[at]["rate"] > 0:
            arms[kept], kept = arms[at], kept + 1
    for kind in (DECAP, COPIES, REPLIES):
        for node in range(nodes):
            policer, taken = gear.policers[kind, node], scratch[TAKEN, kind * nodes + node]
            taken = min(taken, most_to_nic, policer["limit"]) if kind == REPLIES else taken
            policer["load"] += LOAD_WEIGHT * (taken - policer["load"])
    return kept
