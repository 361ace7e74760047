"""The cleanest ways from a prober to a switch, and the rows of ARM that take them."""

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import LONG
from hopsight.localizer.experiments.gear import DECAP, LOUD, first_port, is_blocked, port_to, side_towards
from hopsight.plan.arms import ANY_PROBER
from hopsight.plan.rounds import EVERY_MS, NICS, RACKS, SWITCHES
from hopsight.topology.graph import LOWER, NONE, UPPER
from hopsight.wire.octets import mix

# What it costs to cross something. All are chosen, and only their order counts.
CHANCE, STAND_IN, POLICED, SUSPECTED, QUIET, DETOUR, SPOILT = 0.25, 0.3, 0.4, 0.7, 2.0, 50.0, 100.0
# Chosen: short runs are sent at every step, to meet short outages. That costs system calls, so single probes are only
# from this rate up.
SPREAD_RATE = 2000


@inner
def draw(dice):
    """A number from 0 to 1. `dice` has one element."""
    dice[0] += 1
    return (mix(dice[0]) & 0xFFFFFF) / 0x1000000


@inner
def _cost_of_loss(loss):
    return SPOILT if loss > LOUD else QUIET if loss > 0 else 0.0


@inner
def link_cost(gear, port):
    return np.inf if is_blocked(gear, port) else _cost_of_loss(gear.links[port]["loss"])


@inner
def own_cost(gear, node, suspected_from, now):
    state = gear.nodes[node]
    cost = np.inf if state["is_away"] else _cost_of_loss(state["loss"]) + QUIET * (now < state["overrun_until"])
    cost += SUSPECTED * (state["suspicion"] > suspected_from) + STAND_IN * state["is_stand_in"]
    return cost + POLICED * (gear.policers[DECAP, node]["limit"] < np.inf)


@hot
def price(gear, suspected_from, now):
    """Sets each node's `cost`. It is infinite for a switch that no loopback can visit."""
    for node in range(gear.switches, len(gear.nodes)):
        gear.nodes[node]["cost"] = own_cost(gear, node, np.inf, now)
    for node in range(gear.switches):  # in order of level
        least = np.inf
        for port in range(first_port(gear, node, UPPER), first_port(gear, node, LOWER)):
            least = min(least, link_cost(gear, port) + gear.nodes[gear.graph.peer[port]]["cost"])
        gear.nodes[node]["cost"] = least + own_cost(gear, node, suspected_from, now)


@inner
def step_up(gear, node, without, dice):
    """The cheapest neighbour above, which is `without` only as a last resort."""
    best, least = np.int64(NONE), np.inf
    for port in range(first_port(gear, node, UPPER), first_port(gear, node, LOWER)):
        up = np.int64(gear.graph.peer[port])
        cost = link_cost(gear, port) + gear.nodes[up]["cost"] + DETOUR * (up == without) + CHANCE * draw(dice)
        best, least = (up, cost) if cost < least else (best, least)
    return best


@inner
def lay_stem(gear, node, without, route, at, step, dice):
    """Puts the node at that hop, and its way up at the hops a `step` on from there. Returns its top switch."""
    for level in range(gear.graph.level[node], -1, -1):
        route[at], at = node, at + step
        node = step_up(gear, node, without, dice) if level else node
        if node == NONE:
            break
    return node


@hot
def lay_loop(gear, arm, behind, node, ahead, dice):
    """A loopback that is marked from `behind` to `ahead`. Returns the hop of `node`, or NONE if there is no way."""
    hop, back = np.int64(gear.graph.level[behind]) + 1, np.int64(gear.graph.level[ahead]) + 1
    arm["route"][hop], arm["hops"], arm["kind"], arm["prober"] = node, hop + 1 + back, SWITCHES, ANY_PROBER
    arm["unmarked"], arm["foci"] = 0x1FFFF & ~(7 << hop >> 1), 1 << hop
    if max(behind, ahead) >= gear.switches:
        arm["prober"] = max(behind, ahead) - gear.switches
    top = lay_stem(gear, behind, node, arm["route"], hop - 1, -1, dice)
    if top == NONE or lay_stem(gear, ahead, node, arm["route"], hop + 1, 1, dice) == NONE:
        return np.int64(NONE)
    if arm["prober"] != ANY_PROBER:
        return hop
    for port in range(first_port(gear, top, UPPER), first_port(gear, top, LOWER)):
        if gear.nodes[gear.graph.peer[port]]["loss"] or link_cost(gear, port):
            prober = step_up(gear, top, np.int64(NONE), dice)
            arm["prober"] = prober - gear.switches
            return hop if prober != NONE else prober
    return hop


@hot
def lay_way_to_hosts(gear, arm, leaf, tor, nic, dice):
    """By way of that leaf, and marked from there on; or else by whatever way hashing picks, and marked all along."""
    arm["kind"], arm["first"] = (RACKS, tor - gear.first_tor) if nic == NONE else (NICS, nic)
    levels = np.int64(gear.graph.level[tor]) + 1
    arm["hops"], arm["unmarked"], arm["foci"], arm["prober"] = 0, 0, (1 << 2 * levels) - 1, ANY_PROBER
    if leaf != NONE and lay_stem(gear, leaf, np.int64(NONE), arm["route"], levels - 2, -1, dice) != NONE:
        arm["hops"], arm["unmarked"], arm["foci"] = levels - 1, (1 << levels - 2) - 1, 3 << levels - 1


@hot
def sibling_of(gear, behind, node, ahead, is_pinned, suspected_from, now, dice):
    """The cleanest other switch that joins those two as `node` does, or NONE."""
    best, least, side = np.int64(NONE), SPOILT, side_towards(gear, behind, node)
    for port in range(first_port(gear, behind, side), first_port(gear, behind, side + 1)):
        other = np.int64(gear.graph.peer[port])
        onward = port_to(gear, other, ahead)
        if other == node or onward == NONE:
            continue
        state, cost = gear.nodes[other], own_cost(gear, other, suspected_from, now) + CHANCE * draw(dice)
        if is_pinned:
            cost += link_cost(gear, port) + link_cost(gear, onward)
        else:
            is_open = gear.links[port]["blocked_at"] == np.inf
            cost += DETOUR * (state["is_mute"] or state["is_slow"]) + (0 if is_open else DETOUR)
        best, least = (other, cost) if cost < least else (best, least)
    return best


@hot
def tor_below(gear, node, dice):
    """Any, but one whose hosts answer if a few draws find one."""
    tor = node
    for _ in range(4):
        tor = node
        while tor < gear.first_tor:
            first, end = first_port(gear, tor, LOWER), first_port(gear, tor, LOWER + 1)
            tor = np.int64(gear.graph.peer[first + int(draw(dice) * (end - first))])
        if not (gear.nodes[tor]["is_mute"] or gear.nodes[tor]["is_slow"]):
            break
    return tor


@inner
def shape(arm, tag, rate, run, is_marked):
    arm["number"], arm["rate"], arm["run"], arm["marked"] = tag, rate, run, is_marked
    arm["traffic"], arm["large"], arm["port"] = tag >> 8 & 3, tag >> 3 & 1, 0
    arm["every"] = 1 if run < LONG and rate > (SPREAD_RATE if run == 1 else 0) else EVERY_MS
