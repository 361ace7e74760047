"""Direct tests of the probes that should have been spared if a supposed fault is what it seems. They read the whole
log, with the losses of known faults, so they hold even where those faults are not as they were thought to be."""

import math

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import LARGE, PINNED, SCATTERED, SORTS, TAIL
from hopsight.localizer.evidence.known import acts_at, is_hit, known_rate, unnamed_rate
from hopsight.localizer.evidence.link_counts import State, worst_link
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN, near_hops
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import BY_PORT, BY_SIDE, ENTERING, LEAVING, place_of, total_at
from hopsight.localizer.inference.patterns import RANDOM, unit_of
from hopsight.localizer.tuning import (
    DEAD_ODDS,
    DEEPEST_DROP,
    GROSS_LOSS,
    LEAST_EVENTS,
    LOSSY_MIRROR,
    LOUD,
    RECENT_S,
    RIVAL_ODDS,
    STRAY_SHAPE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import NONE, port_towards, side_of, width

ECHO_HOPS = 4  # chosen: hops before its last copy at which a loss is looked for


@inner
def _may_be_dead(known, port):
    """Whether routed probes may be dying where loopbacks do: on that link, or on another to the same switch. A link
    that was shut and has come up dead takes a second to read so, and meanwhile its odds rise."""
    graph, link = known.places.graph, known.links[port]
    is_dead = link["state"] == State.shut and link["odds"] > 1 - DEAD_ODDS
    for far_port in range(graph.sides[2 * graph.peer[port]], graph.sides[2 * graph.peer[port] + 2]):
        is_dead |= graph.far_port[far_port] != NONE and known.links[graph.far_port[far_port]]["state"] == State.dead
    return is_dead and link["state"] >= State.blocked


@kernel
def is_side_clear(known, shares, fault, hop, events, logged, is_even):
    """Whether `events` routed losses, last copied at that hop and with no known next hop, are its switch's own.
    Loopbacks must be crossing every link that they could have taken, unless the loss `is_even` over those. And they
    must be more than echoes of losses further on, or than several switches beside it lose in the same way."""
    places, node, side, lost = known.places, signed(hop["node"]), signed(hop["way"]) & 1, 0.0
    first, links, cell = places.graph.sides[2 * node + side], width(places.graph, node, side), hop["cell"] | PINNED
    by_known, least, unit = known.beside[node, side], np.inf, unit_of(fault["pattern"], True)
    for port in range(first, first + links):
        place = place_of(places, node, signed(hop["way"]), port, BY_PORT + LEAVING)
        looped = total_at(places, place, cell | LARGE, unit) + total_at(places, place, cell, unit) * (not cell & LARGE)
        peer = min(places.graph.peer[port], len(shares) - 1)
        by_known += known.beside[peer, side] * shares[peer, 0, ANY_COPY] / links  # only loopbacks go round a loud fault
        by_known += (places.graph.far_port[port] != NONE and _may_be_dead(known, port)) / links
        for onward in range(places.graph.sides[2 * peer + side], places.graph.sides[2 * peer + side + 1]):
            state = known.links[onward]["state"]  # routed probes go round one that is shut, and it may be so for good
            by_known += fault["pattern"] != RANDOM and state >= State.blocked and state != State.shut
            # However runs are sprayed.
            is_eaten = known.links[onward]["is_eaten"] or known.links[onward]["eaten"] > LEAST_EVENTS
            by_known += is_eaten / links / width(places.graph, peer, side)
        least = least if known.links[port]["state"] == State.shut else min(least, looped)
        far_port = places.graph.far_port[port]
        looks_shut = far_port != NONE and known.links[far_port]["state"] == State.shut
        looks_shut |= known.links[port]["state"] == State.shut
        if looks_shut and fault["pattern"] != RANDOM and total_at(places, place, cell & ~PINNED, unit) > events:
            least = 0.0  # routed probes cross it, so its far end only has no IP-in-IP, and may have taken whole runs
    alike = np.zeros(len(shares))  # such losses at each other switch that leads to the same ones
    for row in logged:
        last, events_there = row["path"][row["seen_at"]], row["loss"]["events"]
        if row["loss"]["nic"] == NONE:
            is_like = last["cell"] // SORTS == cell // SORTS and last["cell"] & LARGE >= cell & LARGE
            lost += events_there * (is_like and last["node"] == node and last["way"] & 1 == side)
        elif last["way"] == hop["way"] and last["node"] != node and not known_rate(known, row, node):
            is_alike = port_towards(places.graph, signed(last["node"]), side, signed(places.graph.peer[first])) != NONE
            alike[last["node"]] += events_there * (is_alike and row["path"][row["seen_at"] + 1]["node"] == NONE)
    echoes = echoes_at(shares, hop, logged) + (alike.sum() - alike.max()) / 2
    expected = least * links * fault["rate"]
    are_links_clear = is_even or (expected > LEAST_EVENTS + WIDE_MARGIN * lost and lost < events / WIDE_MARGIN + 1)
    return are_links_clear and events > WIDE_MARGIN * echoes and fault["rate"] > WIDE_MARGIN * by_known


@kernel
def echoes_at(shares, hop, logged):
    """How many routed losses would seem to be at that hop, with its way out, only for lack of their later copies."""
    echoes = 0.0
    for row in logged:
        odds = 1.0 * (row["loss"]["nic"] != NONE)
        for at in range(row["seen_at"], max(row["seen_at"] - ECHO_HOPS, 0), -1):
            here, before = row["path"][at], row["path"][at - 1]
            missing = shares[here["node"], here["cell"] & LARGE, ANY_COPY]
            odds *= missing / (1.01 - missing) if here["node"] != NONE else 1.0
            is_there = before["node"] == hop["node"] and before["way"] == hop["way"]
            if is_there and not NONE != hop["ports"][LEAVING] != before["ports"][LEAVING]:
                echoes += row["loss"]["events"] * odds
    return echoes


@kernel
def lost_at_hosts(fault, logged, since):
    """The probes that got through a ToR, or its one port, and were not answered. Some of them lack a copy by chance."""
    lost = 0.0
    for row in logged[np.searchsorted(logged["at"], since - RECENT_S) :]:
        hop = row["path"][row["loss"]["outward_hops"]]
        if hop["node"] == fault["node"] and hop["weights"][HOST] > 0.5 and is_hit(fault, hop["cell"]):
            lost += row["loss"]["probes"] * (fault["port"] == NONE or fault["port"] == hop["ports"][LEAVING])
    return lost


@kernel
def routed_lost_at(graph, port, logged, since):
    """The whole runs of routed probes that were last seen where they may have left by that port."""
    lost = 0.0
    for row in logged:
        last, loss = row["path"][row["seen_at"]], row["loss"]
        if row["at"] >= since and loss["nic"] >= 0 and loss["together"] == loss["arrived"]:
            is_there = last["node"] == graph.owner[port] and last["way"] & 1 == side_of(graph, port)
            lost += loss["events"] * (is_there and not NONE != last["ports"][LEAVING] != port)
    return lost


@kernel
def outage_odds(known, fault, logged, since, missing):
    """The odds of an outage against a queue that drops DEEPEST_DROP, by the runs that were lost whole or for the most
    part. It reads past the start of the trial's count, or a queue that lasts would get chance after chance.

    Half of the short runs that a queue spoils in part lose their end, and at a ToR so do those that a host cuts, if its
    egress copies are `missing`. Those count as far as they are more than the hosts' share.

    A queue has a new chance to spare each run, even in one moment, so each counts. But where the switch's mirror misses
    many copies, those that it spoils in part may go unseen, and the runs of one moment count as one.

    A run that another switch's known fault may have lost is left out, unless that is far less likely than this one."""
    odds = by_ends = ends = by_hosts = 0.0
    is_lossy = min(missing, known.missing[fault["node"], :, ANY_COPY].max()) >= LOSSY_MIRROR
    for row in logged:
        loss, hop = row["loss"], row["path"][row["seen_at"]]
        may_be_hosts = hop["weights"][HOST] > 0.5
        if row["at"] < since or not acts_at(known.places, fault, hop) or (may_be_hosts and not loss["flags"] & TAIL):
            continue
        by_hosts += loss["events"] * (may_be_hosts and hop["weights"][SHOWN] < 0.5)
        if hop["weights"][SHOWN] < 0.5 or known_rate(known, row, fault["node"]) > STRAY_SHAPE * fault["rate"]:
            continue
        whole = DEEPEST_DROP ** loss["arrived"] / (1 - (1 - DEEPEST_DROP) ** loss["arrived"])
        runs = loss["events"] if is_lossy else loss["probes"] / loss["together"]
        if loss["together"] == loss["arrived"]:
            odds -= runs * math.log(whole)
        elif 2 * loss["together"] >= loss["arrived"] and (loss["nic"] >= 0 or loss["flags"] & SCATTERED):
            against = runs * math.log(STRAY_SHAPE / (1 + STRAY_SHAPE - whole))
            odds, by_ends = odds + against * (not may_be_hosts), by_ends + against * may_be_hosts
            ends += loss["events"] * may_be_hosts
    return odds + (
        by_ends * max(1 - WIDE_MARGIN * missing * by_hosts / ends, 0.0) if ends and missing < LOSSY_MIRROR else 0.0
    )


@inner
def _other_links(row, at, stage, unit, is_routed_too):
    """How many probes lately used the other links of that hop's side, for each that used its own."""
    probed = row["probed"][at - row["seen_at"], :, :, unit]
    side = probed[BY_SIDE + stage, 1] + probed[BY_SIDE + stage, 0] * is_routed_too
    own = probed[BY_PORT + stage, 1] + probed[BY_PORT + stage, 0]
    return max(side - probed[BY_PORT + stage, 1] - probed[BY_PORT + stage, 0] * is_routed_too, 0.0) / max(own, 1.0)


@inner
def _may_have_gone_to(known, row, peer, side, but):
    """Whether another neighbour of that far end lost the run whole, by an unknown link and for no known reason."""
    loss, last = row["loss"], row["path"][row["seen_at"]]
    if loss["together"] < loss["arrived"] or row["path"][row["seen_at"] + 1]["node"] != NONE or last["node"] == but:
        return False
    port = port_towards(known.places.graph, signed(last["node"]), 1 - side, peer)
    return last["way"] & 1 != side and port != NONE and not known_rate(known, row, peer) + unnamed_rate(known, row)


@kernel
def is_far_end_clear(known, fault, rows, hops, events, logged, is_tor):
    """Whether the far end of a faulty link has been probed by its other links, and loses far less there. Were the fault
    that switch's, chance could spare all of its links but any one. Where only a count put whole runs on this link,
    those that its neighbours lose on an unknown link count against the far end too."""
    graph, far_port = known.places.graph, known.places.graph.far_port[fault["port"]]
    peer, side, expected, lost = signed(graph.owner[far_port]), side_of(graph, far_port), 0.0, 0.0
    stage, mode, step = (LEAVING, SHOWN, -1) if fault["mode"] == EATEN else (ENTERING, EATEN, 1)
    # A routed probe that is lost on leaving it shows by which link only if there was just one to take, or if the rest
    # of its run got through. Where loopbacks go, those are surer.
    is_routed_too = stage == ENTERING or is_tor or (fault["pattern"] == RANDOM and not known.can_loop[peer])
    for number, row in enumerate(rows):
        if 0 <= hops[number] + step - row["seen_at"] < len(row["probed"]):
            unit = unit_of(fault["pattern"], True)
            expected += events[number] * _other_links(
                row, hops[number] + step, stage, unit, is_routed_too and fault["sort"] < PINNED
            )
    is_inferred = mode == EATEN and fault["pattern"] != RANDOM
    is_inferred &= not (known.can_loop[fault["node"]] and known.can_loop[peer])
    for row in logged:
        if row["at"] < rows[0]["at"] - RECENT_S:
            continue
        if is_inferred and _may_have_gone_to(known, row, peer, side, signed(fault["node"])):
            lost += row["loss"]["events"] * is_hit(fault, row["path"][row["seen_at"]]["cell"])
        for at in near_hops(row):
            hop = row["path"][at]
            port = hop["ports"][stage]
            is_at_far_end = hop["node"] == peer and hop["weights"][mode] > 0.5
            if is_at_far_end and NONE != port != far_port and side_of(graph, port) == side:
                is_blocked = worst_link(known.links, row) and fault["rate"] < GROSS_LOSS
                is_anothers = is_blocked or known_rate(known, row, peer) > LOUD
                lost += row["loss"]["events"] * (is_hit(fault, hop["cell"]) and not is_anothers)
    links = width(graph, peer, side)
    return links == 1 or expected > RIVAL_ODDS + math.log(links) + WIDE_MARGIN * lost
