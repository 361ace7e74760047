"""Turns what each experiment wishes for into arms. They are drawn anew for each order, so all ports get their turn."""

import math

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import DAMAGED, LONG, PROBES
from hopsight.localizer.experiments.gear import DECAP, SETTLED_S, first_port, has_large_copies, is_blocked, is_heard
from hopsight.localizer.experiments.parts import EAST_WEST, FROM_ABOVE, PARTS, link_entry
from hopsight.localizer.experiments.screen import score_of
from hopsight.localizer.experiments.stems import (
    QUIET,
    SPOILT,
    draw,
    lay_loop,
    lay_stem,
    lay_way_to_hosts,
    shape,
    sibling_of,
    tor_below,
)
from hopsight.localizer.experiments.table import BACK, ENTRY, EXIT, OUT, events_in
from hopsight.localizer.experiments.tags import ABOVE, OWN, OWN_PORT, ROUTED, SURVEY, TWIN, UPLINK, tag_of
from hopsight.plan.arms import LONGEST_RUN
from hopsight.plan.rounds import RACKS
from hopsight.topology.graph import LOWER, NONE, UPPER

SHORT_RUN = 3  # derived: the fewest that a queue which drops 30% takes whole in under 5% of the runs that it hits
HOST_RUN = 24  # chosen: a host that is policed to 300 replies a second still answers so many together
FOCUS = 3.0  # chosen: the weight of a port's losses beyond its share, against the draws that are spread evenly
SCARCE_TWIN_RATIO = 0.7  # derived: the ten losses that make a fault critical then also clear its rivals
PORT_RATE = 1200.0  # chosen: for one NIC; about what the usual `nic_cap` leaves
NEW_BLOCK_S = 2.5  # chosen: for so long a blocked link is tested hard, in case it is dead
TEST_RATES = 400.0, 24.0  # chosen: over a link on which loopbacks die, at first and afterwards
CHECK_RATES = 80.0, 4.0  # chosen: single routed probes a second that would take it, likewise
MOST_TESTS, MOST_CHECK_RATE = 48, 15_000.0
MOST_ARMS_OF_WISH = 160

NO_CONTROL, UNMARKED, MARKED = range(3)
TURNS, GOES_DOWN, GOES_UP = range(3)  # a loopback at its switch
WISH = np.dtype(
    [
        ("node", "i4"),
        ("rate", "f4"),
        ("rank", "f4"),  # see `doses.py`
        ("long_share", "f4"),  # of its probes, those in long runs
        ("twin_ratio", "f4"),  # a twin has so many times its arm's probes
        ("port", "i4"),  # that all its probes are to take, or NONE
        ("end", "i1"),  # and whether as their ENTRY or EXIT
        ("chip", "i1"),  # the same for a line chip
        ("sending", "u1"),
        ("traffic", "u1"),
        ("role", "u1"),
        ("flow", "u1"),  # as in a tag
        ("through", "u1"),  # TURNS, as its `sending` says; or GOES_DOWN or GOES_UP
        ("ways", "u1"),
        ("is_marked", "?"),
        ("is_single", "?"),  # its probes are not sent in runs
        ("is_small", "?"),
        ("is_refining", "?"),  # it is for a fault that has been shown, so it does not go round that
        ("twins", "u1"),  # NO_CONTROL, UNMARKED or MARKED
        ("uplinks", "u1"),  # the same
    ],
    align=True,
)


@inner
def _usefulness(gear, wish, port, now):
    """How much a way by that port can show, from 0 to 1."""
    graph, link = gear.graph, gear.links[port]
    peer = graph.peer[port]
    if peer >= len(gear.nodes):
        return 1.0
    back, near = gear.links[graph.far_port[port]], gear.nodes[peer]
    if wish["sending"] == ROUTED:
        is_open = back["blocked_at"] == np.inf
    elif is_blocked(gear, port):
        is_new = now - min(link["blocked_at"], back["blocked_at"]) < NEW_BLOCK_S
        is_open = wish["is_marked"] and wish["role"] != SURVEY and (is_new or link["is_dead"] or back["is_dead"])
    else:
        is_open = True
    if not is_open or near["cost"] == np.inf or (wish["is_marked"] and not is_heard(gear, peer, now)):
        return 0.0
    worst = max(near["cost"], SPOILT * (link["loss"] > 0 and not wish["is_refining"]))
    return 1.0 if worst < QUIET else 0.005 if worst >= SPOILT else 0.3 if wish["is_marked"] else 0.02


@inner
def _lost_by(gear, tables, wish, port, leg, end):
    """The runs that the site's trial has lost on their way in or out by that port, and the probes that it has sent."""
    slot, events, probes = tables.slot_of[wish["node"], wish["sending"], wish["traffic"]], 0.0, 0.0
    for gap in range(2 if slot != NONE else 0):
        counts = tables.counts[slot, leg, gap, end, port - first_port(gear, wish["node"], UPPER)]
        events, probes = events + events_in(counts) + counts[DAMAGED], probes + counts[PROBES]
    return events, probes


@inner
def _clearness(gear, tables, wish, port):
    """Under 1 where the twins are lost too. That neighbour's own trial needs its mirror more."""
    slot, odds = tables.slot_of[wish["node"], wish["sending"], wish["traffic"]], 0.0
    for gap in range(2 if slot != NONE else 0):
        odds = min(odds, tables.controls[slot, OUT, gap, port - first_port(gear, wish["node"], UPPER)]["odds"])
    return math.exp(odds)


@hot
def _draw_port(gear, screen, tables, wish, side, end, now, dice):
    """More of the draws go by the links that are suspected. Returns NONE if no port is of use."""
    node, traffic = np.int64(wish["node"]), wish["traffic"]
    first, stop = first_port(gear, node, side), first_port(gear, node, side + 1)
    if first <= wish["port"] < stop and (wish["end"] == end or wish["sending"] == ROUTED):
        return np.int64(wish["port"])
    suspected = 30 + math.exp(screen.scores[node * PARTS + (FROM_ABOVE if side == UPPER else EAST_WEST), traffic])
    lost = sent = 1.0
    for port in range(first, stop):
        events, probes = _lost_by(gear, tables, wish, port, OUT, end)
        lost, sent = lost + events, sent + probes
        suspected += math.exp(score_of(screen, link_entry(gear, port), traffic))
    chosen, total = np.int64(NONE), 0.0
    for port in range(first, stop):
        weight = 1 / (stop - first) + math.exp(score_of(screen, link_entry(gear, port), traffic)) / suspected
        events, probes = _lost_by(gear, tables, wish, port, OUT, end)
        weight += FOCUS * max(events - 1 - lost * probes / sent, 0) / lost
        weight *= _usefulness(gear, wish, port, now) * _clearness(gear, tables, wish, port)
        weight *= wish["chip"] == NONE or wish["end"] != end or gear.graph.chip[port] == wish["chip"]
        total += weight
        chosen = np.int64(port) if weight > 0 and draw(dice) * total <= weight else chosen
    return chosen


@inner
def _is_large(gear, wish, one, two, three):
    is_uncopied = False
    for node in (np.int64(one), np.int64(two), np.int64(three)):
        is_uncopied |= gear.nodes[node]["copies_only_small"]
    return not wish["is_small"] and not (wish["is_marked"] and is_uncopied)


@inner
def _add_runs(arms, count, wish, role, rate, is_large, long_run):
    """Shapes the way that `arms[count]` has been laid along into its long runs and its short ones."""
    model = count
    for is_long in (False, True):
        share = wish["long_share"] if is_long else 1 - wish["long_share"]
        if share > 0:
            arms[count] = arms[model]
            tag = tag_of(wish["node"], wish["sending"], wish["traffic"], role, is_long, is_large, wish["flow"])
            run = long_run if is_long else 1 if wish["is_single"] else SHORT_RUN
            shape(arms[count], tag, rate * share, run, wish["is_marked"])
            count += 1
    return count


@hot
def _add_loop(gear, screen, tables, wish, arms, count, now, dice):
    node, side, peers = np.int64(wish["node"]), UPPER if wish["sending"] == ABOVE else LOWER, gear.graph.peer
    goes_down, goes_up = wish["through"] == GOES_DOWN, wish["through"] == GOES_UP
    entry = _draw_port(gear, screen, tables, wish, UPPER if goes_down else LOWER if goes_up else side, ENTRY, now, dice)
    leaving = _draw_port(
        gear, screen, tables, wish, LOWER if goes_down else UPPER if goes_up else side, EXIT, now, dice
    )
    if entry == NONE or leaving == NONE:
        return count
    behind, ahead = np.int64(peers[entry]), np.int64(peers[leaving])
    if min(behind, ahead) >= gear.switches:  # a loopback returns to its own prober
        behind = ahead = ahead if wish["end"] == EXIT else behind
    hop = lay_loop(gear, arms[count], behind, node, ahead, dice)
    if hop == NONE:
        return count
    model, rate, is_large = count, wish["rate"] / wish["ways"], _is_large(gear, wish, behind, node, ahead)
    count = _add_runs(arms, count, wish, wish["role"], rate, is_large, LONGEST_RUN)
    sibling = sibling_of(gear, behind, node, ahead, True, screen.opens_at, now, dice) if wish["twins"] else NONE
    # Where no switch ends IP-in-IP a sibling still copies the probe as it comes in, which a dead switch does not.
    must_mark = sibling == NONE and wish["twins"] and gear.links[gear.graph.far_port[entry]]["is_dead"]
    if must_mark:
        sibling = sibling_of(gear, behind, node, ahead, False, screen.opens_at, now, dice)
    if sibling == NONE:
        return count
    arms[count] = arms[model]
    arms[count]["route"][hop], sparing = sibling, min(wish["twin_ratio"], SCARCE_TWIN_RATIO)
    if wish["twins"] == MARKED or must_mark:
        return _add_runs(arms, count, wish, TWIN, rate * sparing, is_large, LONGEST_RUN)
    is_scarce = min(gear.policers[DECAP, behind]["limit"], gear.policers[DECAP, sibling]["limit"]) < np.inf
    tag = tag_of(node, wish["sending"], wish["traffic"], TWIN, False, is_large, wish["flow"])
    shape(arms[count], tag, rate * (sparing if is_scarce else wish["twin_ratio"]), 1, False)
    return count + 1


@hot
def _add_way_to_rack(gear, screen, tables, wish, arms, count, nic, rate, now, dice):
    tor = np.int64(wish["node"])
    port = (
        _draw_port(gear, screen, tables, wish, UPPER, ENTRY, now, dice)
        if wish["is_marked"] and wish["role"] != SURVEY
        else NONE
    )
    leaf = np.int64(gear.graph.peer[port]) if port != NONE else np.int64(NONE)
    lay_way_to_hosts(gear, arms[count], leaf, tor, nic, dice)
    any_leaf = leaf if leaf != NONE else np.int64(gear.graph.peer[first_port(gear, tor, UPPER)])
    model, is_large = count, _is_large(gear, wish, any_leaf, tor, tor)
    role = OWN_PORT if nic != NONE and wish["role"] == OWN else wish["role"]
    count = _add_runs(arms, count, wish, role, rate, is_large, HOST_RUN)
    sibling = sibling_of(gear, any_leaf, tor, any_leaf, False, screen.opens_at, now, dice) if wish["twins"] else NONE
    if sibling == NONE:
        return count
    arms[count] = arms[model]
    arms[count]["kind"], arms[count]["first"] = RACKS, sibling - gear.first_tor
    return _add_runs(arms, count, wish, TWIN, rate * SCARCE_TWIN_RATIO, is_large, HOST_RUN)


@hot
def _add_unpinned(gear, screen, wish, arms, count, now, dice):
    """For a switch above the racks that no loopback can test. Hashing deals the runs out to it and to its siblings,
    which are its twins, and the copies show which took each. A rack under a sibling gives the rest their twins.
    If only the switches below it end no IP-in-IP, the runs are pinned as far as it, and their twins to a sibling."""
    node, above = np.int64(wish["node"]), np.int64(gear.graph.peer[first_port(gear, wish["node"], UPPER)])
    below = np.int64(gear.graph.peer[first_port(gear, node, LOWER)])
    is_large, is_pinned = not wish["is_small"] and has_large_copies(gear, node), gear.nodes[node]["cost"] < QUIET
    is_pinned &= gear.policers[DECAP, node]["limit"] == np.inf
    for role in (np.int64(wish["role"]), TWIN):
        under = node
        if role == TWIN:
            under = sibling_of(gear, above, node, below if is_pinned else above, is_pinned, screen.opens_at, now, dice)
        if under != NONE and (role != TWIN or (wish["twins"] and (is_pinned or below >= gear.first_tor))):
            arm, level = arms[count], np.int64(gear.graph.level[under])
            lay_way_to_hosts(gear, arm, np.int64(NONE), tor_below(gear, under, dice), np.int64(NONE), dice)
            if is_pinned and lay_stem(gear, under, np.int64(NONE), arm["route"], level, -1, dice) != NONE:
                arm["hops"] = level + 1
            count = _add_runs(arms, count, wish, role, wish["rate"] / wish["ways"], is_large, HOST_RUN)
    return count


@hot
def _add_uplinks(gear, wish, arms, count, dice):
    """Small, as replies are."""
    tor = np.int64(wish["node"])
    first, end = first_port(gear, tor, UPPER), first_port(gear, tor, LOWER)
    for port in range(first, end):
        leaf = np.int64(gear.graph.peer[port])
        if not is_blocked(gear, port) and lay_loop(gear, arms[count], leaf, tor, leaf, dice) != NONE:
            is_marked, run = wish["uplinks"] == MARKED, LONG if draw(dice) < wish["long_share"] else SHORT_RUN
            tag = tag_of(tor, ROUTED, wish["traffic"], UPLINK, is_marked, False, 0)
            shape(arms[count], tag, wish["rate"] / (end - first), run if is_marked else 1, is_marked)
            count += 1
    return count


@hot
def _suspected_nic(gear, screen, tables, wish):
    """With its rate, and that of the rest of the rack."""
    tor, traffic = np.int64(wish["node"]), wish["traffic"]
    first, end = first_port(gear, tor, LOWER), first_port(gear, tor, LOWER + 1)
    if first <= wish["port"] < end:
        return np.int64(gear.graph.peer[wish["port"]] - len(gear.nodes)), wish["rate"] * 1.0, 0.0
    best, lost = first, 0.0
    for port in range(first, end):
        is_higher = screen.scores[link_entry(gear, port), traffic] > screen.scores[link_entry(gear, best), traffic]
        best = port if is_higher else best
        lost += _lost_by(gear, tables, wish, port, OUT, EXIT)[0] + _lost_by(gear, tables, wish, port, BACK, ENTRY)[0]
    own = _lost_by(gear, tables, wish, best, OUT, EXIT)[0] + _lost_by(gear, tables, wish, best, BACK, ENTRY)[0]
    is_suspected = score_of(screen, link_entry(gear, best), traffic) > 0.5 and (
        wish["is_refining"] or not gear.links[best]["loss"]
    )
    rate = min(PORT_RATE, wish["rate"] / 2) * is_suspected
    rest, is_alone = wish["rate"] - rate, is_suspected and own >= max(3, 0.7 * lost)
    return np.int64(gear.graph.peer[best] - len(gear.nodes)), rate, min(rest, 2 * PORT_RATE) if is_alone else rest


@hot
def design(gear, screen, tables, wishes, arms, owners, now, dice):
    """Fills `arms`, and gives each its wish's number in `owners`. An arm and its twin are of one group. Returns how
    many there are."""
    count = group = 0
    for number, wish in enumerate(wishes):
        if count + MOST_ARMS_OF_WISH > len(arms):
            break
        is_at_hosts = wish["sending"] == ROUTED and wish["node"] >= gear.first_tor
        nic, nic_rate, rest = _suspected_nic(gear, screen, tables, wish) if is_at_hosts else (np.int64(NONE), 0.0, 0.0)
        for way in range(wish["ways"] + 2 * is_at_hosts):
            start, rate = count, nic_rate if way == wish["ways"] else rest / wish["ways"]
            if not is_at_hosts and wish["sending"] == ROUTED:
                count = _add_unpinned(gear, screen, wish, arms, count, now, dice)
            elif not is_at_hosts:
                count = _add_loop(gear, screen, tables, wish, arms, count, now, dice)
            elif way == wish["ways"] + 1:
                count = _add_uplinks(gear, wish, arms, count, dice) if wish["uplinks"] else count
            elif rate > 0:
                to = nic if way == wish["ways"] else np.int64(NONE)
                count = _add_way_to_rack(gear, screen, tables, wish, arms, count, to, rate, now, dice)
            for at in range(start, count):
                arms[at]["group"], owners[at] = group, number
            group += 1
    return count


@inner
def _ways_over(gear, upper, tor):
    """One in how many of a rack's routed probes take a given link down from that node."""
    ways, node = 1, tor
    while gear.graph.level[node] > gear.graph.level[upper]:
        first, end = first_port(gear, node, UPPER), first_port(gear, node, LOWER)
        ways = (
            ways * (end - first)
            if gear.graph.level[upper] >= 0
            else end - first
            if gear.graph.level[node] == 1
            else ways
        )
        node = np.int64(gear.graph.peer[first])
    return ways


@hot
def design_tests(gear, classes, arms, now, dice):
    """For links on which loopbacks die: small loopbacks, in each class, that show whether anything gets over them; and
    routed probes, which die there too only if the link is dead. Returns how many arms there are."""
    graph, count, dying, checked = gear.graph, 0, 0, np.int64(NONE)
    for link in gear.links:
        dying += link["dying_at"] < np.inf
    for port in range(len(gear.links) if dying else 0):
        lower, upper, down = np.int64(graph.owner[port]), np.int64(graph.peer[port]), graph.far_port[port]
        if down == NONE or port >= first_port(gear, lower, LOWER):
            continue
        since = min(gear.links[port]["dying_at"], gear.links[down]["dying_at"])
        is_new = now - since < NEW_BLOCK_S
        if since == np.inf or count + classes >= len(arms) or draw(dice) * dying > MOST_TESTS * (1 + is_new):
            continue
        if gear.nodes[upper]["cost"] < np.inf and lay_loop(gear, arms[count], upper, lower, upper, dice) != NONE:
            is_urgent = is_new or not is_blocked(gear, port)
            model, rate = count, TEST_RATES[0] if is_urgent else TEST_RATES[1] / classes
            for traffic in range(classes):
                arms[count] = arms[model]
                shape(
                    arms[count],
                    tag_of(lower, ABOVE, traffic, SURVEY, True, False, 0),
                    rate,
                    LONG if is_urgent else 2,
                    True,
                )
                arms[count]["group"], count = -1 - model, count + 1
        routed_at = min(gear.links[port]["routed_at"], gear.links[down]["routed_at"])
        is_routed_over = routed_at > max(since + 3 * SETTLED_S, now - NEW_BLOCK_S)
        if is_blocked(gear, port) and lower != checked and not is_routed_over:
            tor, checked = tor_below(gear, lower, dice), lower
            lay_way_to_hosts(gear, arms[count], np.int64(NONE), tor, np.int64(NONE), dice)
            rate = min((CHECK_RATES[0] if is_new else CHECK_RATES[1]) * _ways_over(gear, upper, tor), MOST_CHECK_RATE)
            shape(arms[count], tag_of(tor, ROUTED, 0, SURVEY, True, False, 0), rate, 1, True)
            arms[count]["group"], count = -1 - count, count + 1
    return count
