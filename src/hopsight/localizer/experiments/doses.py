"""Cuts the arms' rates down to what the policers and the cell's allowance leave.

All arms grow together until they have their wish or meet a limit, and each step of rank doubles an arm's pace. So the
likeliest fault gets most of what is scarce, and no other waits for ever behind a trial that is getting nowhere.
An arm and its twin are cut alike, so each stays the other's control.
"""

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.localizer.experiments.gear import COPIES, DECAP, REPLIES, first_port
from hopsight.localizer.experiments.stems import draw
from hopsight.localizer.experiments.tags import OWN, ROUTED, role_of, site_of
from hopsight.plan.rounds import NICS, SWITCHES
from hopsight.topology.graph import LOWER, UPPER

TOP_RANK = 12  # chosen: for the few probes that are never cut
SPARE_RANK = 2  # chosen: the highest, for what an arm wishes for beyond its need
LEAST_ROOM = 0.15  # chosen: of a limit, what arms may take even if the baseline takes it all
LEAST_SHARE = 0.005  # chosen: an arm that would get less of its wish is left out
FOREIGN_SHARE = 0.4  # chosen: of the limit of another cell's switch, which that cell and others use too
LOAD_WEIGHT = 0.4  # chosen: of each order, in the running average of what a policer is offered
MOST_LOADS = 64
ROOM, WANTED, TAKEN, IS_NEEDED = range(4)  # the rows of the scratch array. Its last two columns are the allowances
# The rows of `shares`, by arm: its pace; the shares of its wish that it needs, has, and asks for; and how much fits.
PACE, NEED, GIVEN, ASKED, GRANTED = range(5)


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
    lowest = np.int64(graph.level[node])
    for level in range(lowest, -1, -1):
        if not arm["marked"]:
            break
        is_passing = arm["hops"] > 0 and level < lowest - 1
        copies = (1 if arm["hops"] and node < gear.first_tor else 2) + gear.nodes[node]["has_egress"]
        count = _put(loads, weights, count, COPIES * nodes + node, -1.0 * copies if is_passing else 1.0 * copies)
        first, end = first_port(gear, node, UPPER), first_port(gear, node, LOWER)
        node = np.int64(graph.peer[first + int(draw(dice) * (end - first))])
    return count


@inner
def _binds(scratch, entry, weight):
    return weight > 0 or scratch[IS_NEEDED, entry] > 0


@hot
def _grow(arms, step, shares, scratch, loads, weights, counts):
    """Each arm asks for `step` times its pace, as a share of its wish, and gets what there is room for."""
    for at, arm in enumerate(arms):
        paced, spare = shares[PACE, at] * step, min(shares[PACE, at], 2.0**SPARE_RANK) * step
        due = min(max(min(paced, shares[NEED, at]), spare), 1)
        shares[ASKED, at] = (due - shares[GIVEN, at]) * (shares[GRANTED, at] > 0)
        for place in range(counts[at] if shares[ASKED, at] else 0):
            entry, weight = loads[at, place], weights[at, place]
            scratch[WANTED, entry] += shares[ASKED, at] * arm["rate"] * abs(weight) * _binds(scratch, entry, weight)
    start, granted = 0, 1.0
    for at in range(len(arms)):
        for place in range(counts[at] if shares[ASKED, at] else 0):
            entry = loads[at, place]
            if _binds(scratch, entry, weights[at, place]):
                granted = min(granted, max(scratch[ROOM, entry] - 1, 0) / (scratch[WANTED, entry] + 1e-9))
        if at + 1 == len(arms) or arms[at + 1]["group"] != arms[start]["group"]:
            shares[GRANTED, start : at + 1] = granted * (shares[GRANTED, at] > 0)
            start, granted = at + 1, 1.0
    for at, arm in enumerate(arms):
        share = shares[ASKED, at] * shares[GRANTED, at]
        shares[GIVEN, at] += share
        for place in range(counts[at] if shares[ASKED, at] else 0):
            entry, taken = loads[at, place], share * arm["rate"] * abs(weights[at, place])
            scratch[WANTED, entry] = 0
            scratch[TAKEN, entry] += taken
            scratch[ROOM, entry] -= taken * _binds(scratch, entry, weights[at, place])


@hot
def share_out(gear, arms, likely, unmarked, marked, most_to_nic, shares, scratch, loads, weights, counts, dice):
    """Replies must not overrun the mirrors that the trials from rank `likely` up need. `unmarked` and `marked` are the
    allowances. `shares` has each arm's PACE and NEED. Returns how many arms are left."""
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
        is_trial = shares[PACE, at] >= 2**likely and arm["marked"] and role_of(arm["number"]) == OWN
        if is_trial and (site_of(arm["number"])[1] != ROUTED or not arm["hops"]):
            for place in range(counts[at]):
                scratch[IS_NEEDED, loads[at, place]] += weights[at, place] > 0
    shares[GIVEN, : len(arms)], shares[GRANTED, : len(arms)], kept = 0, 1, 0
    for level in range(TOP_RANK + 2, -2, -1):
        _grow(arms, 0.5**level, shares, scratch, loads, weights, counts)
    for at in range(len(arms)):
        arms[at]["rate"] *= shares[GIVEN, at]
        if shares[GIVEN, at] > LEAST_SHARE:
            arms[kept], kept = arms[at], kept + 1
    for kind in (DECAP, COPIES, REPLIES):
        for node in range(nodes):
            policer, taken = gear.policers[kind, node], scratch[TAKEN, kind * nodes + node]
            taken = min(taken, most_to_nic, policer["limit"]) if kind == REPLIES else taken
            policer["load"] += LOAD_WEIGHT * (taken - policer["load"])
    return kept
