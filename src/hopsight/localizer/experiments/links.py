"""Which links pass no loopback, and which of those are dead.

A loopback is pinned, so it dies alike on a link that is shut, at a switch that ends no IP-in-IP, and on a link that is
dead. Routed probes are the control: routing goes round the first two, and not round the last.
"""

import math

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import (
    AFTER,
    BEFORE,
    DIED,
    DUE,
    ENTIRE,
    HOST,
    LONG,
    MISSED,
    NEXT,
    PARTIAL,
    PROBES,
    RUNS,
    TAIL,
)
from hopsight.localizer.experiments.gear import (
    LOUD,
    Gear,
    first_port,
    is_heard,
    is_of_reply,
    missed_share,
    port_to,
)
from hopsight.localizer.experiments.tags import ABOVE, BELOW, ROUTED, SURVEY, role_of
from hopsight.topology.graph import LOWER, NONE, UPPER, is_above

BLOCKING_RUNS, BLOCKING_S = 4, 0.12  # chosen: so many die, over three rounds, with none passing; an outage is shorter
DEAD_PROBES, DEAD_S = 10, 0.5  # chosen: so many routed ones die, for longer than routing takes to go round a shut link
DEAD_SHARE = 0.5  # chosen: and at least this share of those that hashing would give the link
DEATHS_FADE_S = 1.5  # chosen: strays must not add up
REACHED_S = 0.3  # chosen: under DEAD_S. Probes for a rack that nothing reaches die anywhere, for want of a route
DEAD_SCORE = 60.0  # chosen: added for a dead link, whose trial must come before all those that it has set off
CLEAR_SCORE = 4.0  # chosen: a switch with a higher score in the screen may be what is killing routed probes
CLEAR_MISSED = 0.4  # chosen: so may anything beyond a mirror that misses more


@inner
def _note_passed(gear, port, now):
    link = gear.links[port]
    if link["blocked_at"] < np.inf:
        gear.nodes[gear.graph.owner[port]]["changed_at"] = gear.nodes[gear.graph.peer[port]]["changed_at"] = now
        link["is_dead"] = False
    link["looped_at"], link["deaths"], link["dying_at"], link["blocked_at"] = now, 0, np.inf, np.inf


@inner
def _note_pinned(gear, port, counts, now):
    link = gear.links[port]
    if counts[DUE] + counts[NEXT]:
        _note_passed(gear, port, now)
        if counts[DUE] + counts[NEXT] >= LONG and not counts[TAIL] + counts[PARTIAL]:
            link["intact_at"] = now
    elif counts[ENTIRE]:
        link["deaths"], link["dying_at"] = link["deaths"] + counts[ENTIRE], min(link["dying_at"], now)
        if link["deaths"] >= BLOCKING_RUNS and now - link["dying_at"] >= BLOCKING_S and link["blocked_at"] == np.inf:
            link["blocked_at"] = now
            gear.nodes[gear.graph.owner[port]]["changed_at"] = gear.nodes[gear.graph.peer[port]]["changed_at"] = now


@inner
def _leads_on(gear, port, side, tor):
    """Whether routing may take a probe for that ToR, or its reply, out by the port."""
    peer = gear.graph.peer[port]
    return side == UPPER or is_above(gear.graph, gear.ancestors, peer, tor)


@inner
def _is_stopped(link, now):
    return link["blocked_at"] < np.inf and now - link["routed_at"] > REACHED_S


@inner
def _is_clear(gear, node, now):
    state = gear.nodes[node]
    is_sound = state["loss"] < LOUD and state["suspicion"] < CLEAR_SCORE
    return is_sound and is_heard(gear, node, now) and missed_share(gear, node, False) < CLEAR_MISSED


@inner
def _would_show_life(gear, port):
    """A ToR that ends no IP-in-IP looks dead once its hosts and its mirror have both stopped."""
    peer, since = gear.graph.peer[port], gear.links[port]["dying_at"]
    if not gear.first_tor <= peer < gear.switches:
        return True
    for uplink in range(first_port(gear, peer, UPPER), first_port(gear, peer, LOWER)):
        if gear.links[uplink]["dying_at"] > since - DEAD_S:
            return True
    return False


@inner
def _note_routed_deaths(gear, node, side, tor, counts, now):
    """No copy shows which way they were sent. They count for a blocked link if it is the only one that they could have
    taken, and nothing else there could have killed them; or for all, if all are blocked."""
    # Where answered probes lack their copies, those for silent hosts seem to have died.
    ways, stopped, died = 0, 0, max(counts[DIED] - counts[MISSED], 0)
    are_others_clear = gear.nodes[node]["loss"] < LOUD
    for port in range(first_port(gear, node, side), first_port(gear, node, side + 1)):
        if _leads_on(gear, port, side, tor):
            is_stopped = _is_stopped(gear.links[port], now)
            ways, stopped = ways + 1, stopped + is_stopped
            are_others_clear &= is_stopped or (
                _is_clear(gear, gear.graph.peer[port], now) and gear.links[port]["loss"] < LOUD
            )
    if stopped != ways and not (stopped == 1 and are_others_clear):
        return
    for port in range(first_port(gear, node, side), first_port(gear, node, side + 1)):
        link = gear.links[port]
        if _leads_on(gear, port, side, tor) and _is_stopped(link, now) and _would_show_life(gear, port):
            _add_routed_deaths(link, died / stopped, counts[PROBES] / ways, now)


@inner
def _add_routed_deaths(link, died, share, now):
    link["routed_deaths"], link["routed_share"] = link["routed_deaths"] + died, link["routed_share"] + share
    link["routed_dying_at"] = min(link["routed_dying_at"], now if died else np.inf)
    is_enough = link["routed_deaths"] >= max(DEAD_PROBES, DEAD_SHARE * link["routed_share"])
    link["is_dead"] |= is_enough and now - link["routed_dying_at"] >= DEAD_S


@inner
def _note_routed(gear, row, now):
    node, tor, after = row["node"], gear.first_tor + row["rack"], row["counts"][AFTER]
    for gap in (BEFORE, AFTER):
        port = port_to(gear, node, row["ahead"]) if gap == AFTER else port_to(gear, row["behind"], node)
        if port != NONE and row["counts"][gap, DUE] + row["counts"][gap, NEXT]:
            link = gear.links[port]
            link["routed_at"], link["routed_dying_at"], link["is_dead"] = now, np.inf, False
            link["routed_deaths"] = link["routed_share"] = 0
        elif port != NONE and gap == AFTER and 0 < row["hop"] < gear.graph.level[tor] - 1:  # see `ways.py`
            _add_routed_deaths(gear.links[port], after[RUNS] * 1.0, after[RUNS] * 1.0, now)
    if node != NONE and after[PROBES] > after[DIED]:
        gear.nodes[node]["routed_at"] = now
    if role_of(row["arm"]) != SURVEY:
        return
    has_route, is_outward = now - gear.nodes[tor]["routed_at"] < REACHED_S, not is_of_reply(gear, row)
    if row["hop"] == 0 and has_route and gear.nodes[row["behind"]]["changed_at"] > -np.inf:
        _note_routed_deaths(gear, row["behind"], LOWER, tor, row["counts"][BEFORE], now)
    is_beside_blocked = node != NONE and gear.nodes[node]["changed_at"] > -np.inf
    # A switch below the top is sent only what it has a route for.
    if is_beside_blocked and row["ahead"] != HOST and (has_route or row["hop"] > 0):
        _note_routed_deaths(gear, node, LOWER if is_outward else UPPER, tor, after, now)


@hot
def note_passages(gear, passages, now):
    for row in passages:
        if row["rack"] != NONE:
            _note_routed(gear, row, now)
            continue
        node, after = row["node"], row["counts"][AFTER]
        _note_pinned(gear, port_to(gear, row["behind"], node), row["counts"][BEFORE], now)
        _note_pinned(gear, port_to(gear, node, row["ahead"]), after, now)
        if after[DUE] + after[NEXT]:
            gear.nodes[node]["looped_at"] = now


@hot
def note_tallies(gear, tallies, now):
    """An unmarked loopback that came home got over every link of its route."""
    for row in tallies:
        behind = prober = np.int64(gear.switches + row["prober"])
        for hop in range(row["hops"] + 1 if row["rack"] == NONE and row["answered"] else 0):
            node = np.int64(row["path"][hop]) if hop < row["hops"] else prober
            port = port_to(gear, behind, node)
            if port != NONE:
                _note_passed(gear, port, now)
            gear.nodes[behind]["looped_at"], behind = now, node


@hot
def fade_deaths(gear, seconds):
    kept = math.exp(-seconds / DEATHS_FADE_S)
    for link in gear.links:
        if link["routed_share"]:
            link["routed_deaths"], link["routed_share"] = link["routed_deaths"] * kept, link["routed_share"] * kept
            if link["routed_deaths"] < 0.5:
                link["routed_dying_at"] = np.inf
                link["is_dead"] &= link["blocked_at"] < np.inf


@hot
def suspect_blocked(gear, ports, scores, new_s, score, now):
    """Gives that score to both ends of those links that have just been blocked, or are dead with no fault known."""
    for port in ports:
        link = gear.links[port]
        if link["blocked_at"] == np.inf or not (now - link["blocked_at"] < new_s or link["is_dead"]):
            continue
        near, far = gear.graph.owner[port], gear.graph.peer[port]
        lower, upper = (near, far) if gear.graph.level[near] > gear.graph.level[far] else (far, near)
        if not (link["loss"] or gear.nodes[lower]["loss"] > LOUD or gear.nodes[upper]["loss"] > LOUD):
            scores[lower, ABOVE, 0] = max(scores[lower, ABOVE, 0], score + DEAD_SCORE * link["is_dead"])
            scores[upper, BELOW, 0] = max(scores[upper, BELOW, 0], (score + DEAD_SCORE / 2) * link["is_dead"])


def suspect_dead_ways(gear: Gear, scores: np.ndarray, score: float) -> None:
    """The same for a link on which only routed probes are known to die, at each end that no loopback can visit."""
    ports = np.flatnonzero(gear.links["is_dead"])
    ports = ports[np.isinf(gear.links["blocked_at"][ports]) & (gear.links["loss"][ports] == 0)]
    ends = np.array([gear.graph.owner[ports], gear.graph.peer[ports]])
    ends = ends[:, (gear.nodes["loss"][ends] < LOUD).all(axis=0)]
    scores[ends[np.isinf(gear.nodes["cost"][ends])], ROUTED, 0] = score + DEAD_SCORE
