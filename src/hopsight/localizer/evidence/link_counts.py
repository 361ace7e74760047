"""What is counted for each link on which loopbacks die, and the compiled loops that count it."""

import math
from enum import IntEnum

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.base.memory import expect
from hopsight.cluster.messages import (
    CORRUPTED,
    DELIVERED,
    LARGE,
    PINNED,
    REPLIED,
    ROUTED,
    SCATTERED,
    SILENT_HOST,
    TAIL,
    TALLIES,
    UNDELIVERED,
    UNMARKED,
)
from hopsight.localizer.evidence.losses import NEAR_HOPS, SHOWN, is_placed
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY
from hopsight.localizer.evidence.places import AHEAD, LEAVING, RUNS
from hopsight.localizer.tuning import (
    BLOCKING_DEATHS,
    DEAD_ODDS,
    DEAD_SHARE,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOSSY_MIRROR,
    PRIOR_COUNT,
    RECENT_S,
    SHUT_S,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.topology.fabric import EGRESS_ALL
from hopsight.topology.graph import LOWER, NONE, UPPER, is_above, side_of, width

SHOWN_ODDS = 4  # chosen: against a link's losses being eaten, for each that left its copy


class State(IntEnum):
    passing = 0
    doubted = 1  # a run has died on it, and none has got over it since
    blocked = 2  # so it has been for SHUT_S
    shut = 3  # and routed probes do not die there. A switch that ends no IP-in-IP looks the same
    dead = 4


# `deaths` are the runs of loopbacks since `died_at`, with none passing. `odds` are for dead against shut, from the
# routed runs that are `dying`. `lost` is of loopbacks, in runs, fading. A death counts for each link that missing
# copies leave possible; `shown_at` is the latest whose last copy was from this link's own switch. `eaten` are the odds
# that the runs bound for it vanish in that switch, copy and all; once that is sure, it `is_eaten` until one passes.
# Of the last few deaths that its switch has `shown`, some had `left` it, by their egress copies. Where none had, the
# routed runs that had are `beyond` this link, and died on another. `unseen` of the dying runs may have gone on
# by another link, past mirrors that were dark, and those `by_bundle` may have taken a bundle that passes loopbacks.
LINK = np.dtype(
    [("state", "i8")]
    + [
        (name, "f8")
        for name in ("passed_at", "died_at", "deaths", "blocked_at", "dead_at", "shown_at", "dying", "odds", "lost")
    ]
    + [(name, "f8") for name in ("shown", "left", "beyond", "unseen", "by_bundle", "eaten")]
    + [("is_eaten", "i8")]
)
EATEN_ODDS = 2 * SHOWN_ODDS

# Of the `links` that share a link's routed probes, with itself: routing is known to use the `working` ones, whose
# shares of loss add up to `lossy`, and the `unsettled` ones may be shut or dead. `dying` is of all, and `claimed` is
# of those over which this link has the first claim.
BESIDE = np.dtype([(name, "f8") for name in ("links", "working", "lossy", "unsettled", "dying", "claimed")])


@kernel
def find_cut_off(graph, links, troubled, side):
    """Finds the switches as `Links.cut_off` does, but may list one several times."""
    found, count = np.zeros(len(troubled), np.int64), 0
    for port in troubled:
        if side_of(graph, port) != side or not State.blocked.value <= links[port]["state"] <= State.shut.value:
            continue
        node = graph.peer[port] if side == LOWER else graph.owner[port]
        for own in range(graph.sides[2 * node + UPPER], graph.sides[2 * node + UPPER + 1]):
            up, down = links[own]["state"], links[graph.far_port[own]]["state"]
            if (down if side == LOWER else max(up, down)) < State.blocked.value or max(up, down) == State.dead.value:
                break
        else:
            found[count], count = node, count + 1
    return found[:count]


@inner
def _lead_alike(graph, ancestors, port, other):
    """Whether routing spreads the same probes over both, of two links on one side."""
    peer, other_peer = graph.peer[port], graph.peer[other]
    is_alike = side_of(graph, port) == UPPER or peer == other_peer
    if not is_alike and max(peer, other_peer) < len(ancestors):
        for word in range(ancestors.shape[1]):
            is_alike |= ancestors[peer, word] & ancestors[other_peer, word] != 0
    return is_alike


@inner
def _last_copy(link):
    """The last copy of what dies on the link: 1 for its switch's egress copy, 0 for the ingress copy, and NONE until
    that is known. A port that is down makes no egress copy, and one that leads to a dead switch does."""
    return NONE if link["shown"] < LEAST_EVENTS / 2 else int(link["left"] > link["shown"] / WIDE_MARGIN)


@inner
def _has_first_claim(link, other):
    """Whether dying routed probes are put on this link before the other, where loopbacks die on both: it was dead well
    before the other stopped, or the other had stopped earlier and no routed probes died then."""
    if not (link["deaths"] and other["deaths"]) or link["state"] == State.shut:
        return False
    if link["died_at"] < other["died_at"]:
        return link["state"] == State.dead and link["died_at"] < other["died_at"] - SHUT_S
    return other["odds"] < -DEAD_ODDS / 2 and other["died_at"] < link["died_at"] - RECENT_S / 2


@inner
def _leads_to_dead(graph, faults, link, port, beside):
    """Whether the link's far end is proved to drop nearly all. It may read as shut all the same, on its few probes."""
    return (
        link["deaths"] >= BLOCKING_DEATHS
        and graph.peer[port] != graph.peer[beside]
        and faults[graph.peer[port]] > LARGE_SHARE
    )


@inner
def _share_lost(places, lost, faults, port, now):
    """The share of loopbacks that the link has lately lost. Those go round a known fault, and then its rate must do.
    Small shares count as none: on dozens of links, missing copies alone would add up to a loud fault."""
    place, looped = places.of_port[port, 0] + LEAVING, 0.0
    for cell in range(places.recent.shape[1]):
        looped += places.recent[place, cell, RUNS] * (cell & PINNED != 0)
    looped *= math.exp((places.updated_at[place] - now) / RECENT_S)
    known = faults[places.graph.peer[port]]
    share = min((lost[port] + PRIOR_COUNT * known) / (looped + PRIOR_COUNT), 1.0)
    return share * (share > DEAD_SHARE / 2 and (lost[port] > LEAST_EVENTS or known > 0))


@kernel
def sum_up_beside(places, links, ancestors, lost, faults, ports, now):
    graph, found = places.graph, np.zeros(len(ports), BESIDE)
    for number, port in enumerate(ports):
        side, own, sums = 2 * graph.owner[port] + side_of(graph, port), links[port], found[number]
        sums["links"], sums["unsettled"], sums["dying"] = 1, 1, own["dying"]
        for other in range(graph.sides[side], graph.sides[side + 1]):
            link = links[other]
            if other == port or not _lead_alike(graph, ancestors, port, other):
                continue
            sums["links"] += 1
            if link["deaths"] >= BLOCKING_DEATHS and NONE != _last_copy(own) != _last_copy(link) != NONE:
                sums["working"] += 1  # the copies tell what dies on the one from what dies on the other
                continue
            sums["dying"], is_second = sums["dying"] + link["dying"], _has_first_claim(own, link)
            if _has_first_claim(link, own) or _leads_to_dead(graph, faults, link, other, port):
                sums["lossy"], sums["working"] = sums["lossy"] + 1, sums["working"] + 1
            elif is_second or (link["deaths"] >= BLOCKING_DEATHS and link["passed_at"] < now - RECENT_S):
                sums["unsettled"] += link["state"] != State.shut
                sums["claimed"] += link["dying"] * is_second
            else:
                sums["lossy"] += _share_lost(places, lost, faults, other, now)
                sums["working"] += 1
    return found


@inner
def is_swallowed(loss):
    """The only reply to its run, and last copied as it came into its ToR."""
    is_lone = (loss["flags"] == 0) & (loss["runs"] < loss["probes"])
    return is_lone & (loss["nic"] >= 0) & (loss["last"] == 2 * loss["outward_hops"])


@kernel
def swallowing_tors(rows):
    tors, filled = np.empty(len(rows), np.int64), 0
    for row in rows:
        if is_swallowed(row["loss"]):
            tors[filled], filled = row["loss"]["path"][row["loss"]["outward_hops"]], filled + 1
    return tors[:filled]


@hot
def note_racks(tallies, replied_at, reached_at, reached_since, routed_at, sent_at, gap_s):
    """Notes when each ToR was last probed, reached and answered. Up to `gap_s` may pass between two of its probes."""
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if 0 <= node < len(replied_at) and what == ROUTED:
            routed_at[node] = max(routed_at[node], sent_at)
        if 0 <= node < len(replied_at) and what in (REPLIED, DELIVERED, UNDELIVERED):
            reached_since[node] = reached_since[node] if sent_at < reached_at[node] + gap_s else sent_at
            reached_at[node] = max(reached_at[node], sent_at)
            replied_at[node] = max(replied_at[node], sent_at) if what == REPLIED else replied_at[node]


@hot
def note_passed(links, ports, sent_at):
    for number, port in enumerate(ports):
        expect(links, signed(ports[min(number + 4 * AHEAD, len(ports) - 1)]))
        if 0 <= port < len(links):
            links[port]["passed_at"] = max(links[port]["passed_at"], sent_at)
            if sent_at >= links[port]["died_at"] - RECENT_S / 2:
                links[port]["deaths"], links[port]["eaten"], links[port]["is_eaten"] = 0, 0, False


@inner
def _pinned_until(row):
    """The first hop that a run of loopbacks, all lost in one place, was not to leave by a pinned link. For any other
    row, 0."""
    loss = row["loss"]
    if loss["nic"] >= 0 or not is_placed(row) or loss["flags"] & (SCATTERED | TAIL | CORRUPTED):
        return 0
    return signed(row["hops"]) - 1 if loss["nic"] == NONE else signed(row["hops"]) >> 1


@inner
def _may_end_on_link(row, at):
    return at < row["hops"] - 1 and row["path"][at]["weights"][SHOWN] > 0.5


@inner
def may_be_shut_out(links, row):
    """Whether a shut link may have taken a run of loopbacks. That is so until each link that it may have died on has
    passed another, or is dead. If it was bound for a link in trouble, all that is odd about it is a missing copy."""
    for at in range(row["seen_at"], _pinned_until(row)):
        link, is_likely = links[row["path"][at]["ports"][LEAVING]], _may_end_on_link(row, at)
        is_likely &= at == row["seen_at"] or not link["is_eaten"]
        if is_likely and link["dead_at"] > row["sent_by"] - SHUT_S:
            return False
        has_passed = link["passed_at"] >= row["sent_by"] or not (is_likely or link["deaths"])
        if not has_passed or link["blocked_at"] > row["sent_by"] - SHUT_S:
            return True
    return False


@inner
def worst_link(links, row):
    """The state of the worst link that a run of loopbacks was still to cross."""
    state = State.passing.value
    for at in range(row["seen_at"], _pinned_until(row)):
        link = links[row["path"][at]["ports"][LEAVING]]
        state = max(state, link["state"] * (link["deaths"] >= BLOCKING_DEATHS))
    return state


@inner
def cannot_copy_large(missing, nodes):
    """Whether a mirror misses far more large copies than small ones, and so may miss all of the largest."""
    small = missing[nodes, 0, ANY_COPY]
    return (small < LOSSY_MIRROR) & (missing[nodes, LARGE, ANY_COPY] > small + LOSSY_MIRROR)


@inner
def _chance_uncopied(missing, node, loss):
    return 1.0 if loss["large"] and cannot_copy_large(missing, node) else missing[node, 0, ANY_COPY]


@inner
def _chance_unseen(graph, links, ancestors, missing, row):
    """The chance that a probe on its way down got to its host by a link that works, and left no further copy."""
    loss, node = row["loss"], signed(row["path"][row["seen_at"]]["node"])
    tor, to_go = signed(row["path"][loss["outward_hops"]]["node"]), signed(loss["outward_hops"]) - row["seen_at"]
    at_tor, worst = _chance_uncopied(missing, tor, loss), 0.0
    if to_go < 2:
        return 0.0
    for port in range(graph.sides[2 * node + LOWER], graph.sides[2 * node + LOWER + 1]):
        peer = signed(graph.peer[port])
        if not links[port]["deaths"] and is_above(graph, ancestors, peer, tor):
            worst = max(worst, _chance_uncopied(missing, peer, loss))
            # A ToR's mirror can read sound by loopbacks, which have shrunk by the time that they get there.
            at_tor = 1.0 if loss["large"] and cannot_copy_large(missing, peer) else at_tor
    return min(worst, at_tor) ** to_go if at_tor >= 1 / 2 else 0.0


@inner
def _note_dying(graph, is_bundle, links, ancestors, egress, missing, has_a_way, row):
    """Counts a lost run against the troubled links on its way. A routed run counts in equal shares for each troubled
    link that it may have taken; for a shut one only if there is no other; and last of all for one on which loopbacks
    leave other copies than it did."""
    hop, tor = row["path"][row["seen_at"]], signed(row["path"][row["loss"]["outward_hops"]]["node"])
    node, side, last, choices, best = signed(hop["node"]), hop["way"] & 1, row["loss"]["last"] & 1, 0, 3
    if node == NONE:
        return
    # Where a rack has no way left, its probes are dropped at the first switch. If that is next to the ToR, a dead ToR
    # looks just the same but for the egress copies, and must not pass for one that is out of service.
    if graph.level[node] == 0 and side == LOWER and row["loss"]["flags"] & SILENT_HOST and not has_a_way[tor]:
        has_stayed = not last and egress[node] == EGRESS_ALL and missing[node, 0, LONE_COPY] < LOSSY_MIRROR
        if has_stayed or graph.level[tor] > 1:
            return
    loss, unseen = row["loss"], _chance_unseen(graph, links, ancestors, missing, row)
    # A run counts as replied to if any of it was. So it has died if all its replies have, however few those were.
    is_all = loss["last"] >= 2 * loss["outward_hops"] and not loss["flags"] & (SCATTERED | TAIL)
    runs = loss["probes"] / loss["together"] if is_all else loss["runs"]
    has_bundle = False
    for turn in range(2):
        for port in range(graph.sides[2 * node + side], graph.sides[2 * node + side] + width(graph, node, side)):
            link = links[port]
            if not (link["deaths"] or is_bundle[port]) or NONE != hop["ports"][LEAVING] != port:
                continue
            if side == LOWER and not is_above(graph, ancestors, signed(graph.peer[port]), tor):
                continue
            has_bundle |= is_bundle[port] and link["state"] <= State.doubted.value
            if not link["deaths"]:
                continue
            is_unlike = NONE != _last_copy(link) != last
            rank = 2 * is_unlike + (link["state"] == State.shut)
            if not turn and rank <= best:
                choices, best = 1 + choices * (rank == best), rank
            elif turn and rank == best:
                link["dying"] += runs / choices
                link["unseen"] += runs / choices * unseen
                link["by_bundle"] += runs / choices * has_bundle
                link["beyond"] += runs / choices * (is_unlike and last == 1)


@hot
def note_eaten(links, missing, rows):
    """Adds to the odds that a link's runs vanish in its own switch. A run with no copy there counts by how likely it
    was to leave one, and one with a copy counts against. Whatever a policer takes, some copies get through it."""
    for row in rows:
        for at in range(row["seen_at"], min(row["seen_at"] + 2, _pinned_until(row))):
            hop, loss = row["path"][at], row["loss"]
            link = links[hop["ports"][LEAVING]]
            if not (link["deaths"] or link["is_eaten"]):
                continue
            if at == row["seen_at"]:
                odds = -SHOWN_ODDS * loss["events"]
            elif hop["weights"][SHOWN] < TINY_SHARE:
                odds = loss["runs"]
            else:
                odds = loss["events"] * (1 - missing[hop["node"], hop["cell"] & LARGE, ANY_COPY])
            link["eaten"] = min(max(link["eaten"] + odds, 0.0), 2 * EATEN_ODDS)
            link["is_eaten"] *= link["eaten"] > 0


@hot
def note_deaths(graph, links, lost, has_vanished, rows, sent_at, hits):
    found = 0
    for row in rows:
        loss, last = row["loss"], row["path"][row["seen_at"]]
        if loss["nic"] == NONE and not loss["flags"] & UNMARKED:
            lost[2 * last["node"] + (last["way"] & 1)] += loss["runs"]
        for at in range(row["seen_at"], min(row["seen_at"] + NEAR_HOPS, _pinned_until(row))):
            port, onward = (
                row["path"][at]["ports"][LEAVING],
                row["path"][min(at + 1, row["hops"] - 2)]["ports"][LEAVING],
            )
            link = links[port]
            if not _may_end_on_link(row, at) or link["passed_at"] >= sent_at or link["is_eaten"]:
                continue
            is_doomed = NONE != onward != port and links[onward]["state"] == State.shut
            if not link["deaths"] and is_doomed and not has_vanished[graph.owner[onward]]:
                continue  # it would have died there, and only a copy is missing
            if not link["deaths"]:
                link["died_at"], link["shown"], link["left"] = row["sent_by"], 0, 0
            if at == row["seen_at"]:  # a port that was down may come up, and lead to a dead switch
                kept = 1 - 1 / link["shown"] if link["shown"] >= 2 * LEAST_EVENTS else 1.0
                link["shown"], link["left"] = kept * link["shown"] + 1, kept * link["left"] + (loss["last"] & 1)
            link["deaths"] += max(loss["runs"], 1)
            link["shown_at"] = row["sent_by"] if at == row["seen_at"] else link["shown_at"]
            link["lost"] += loss["runs"] * (at == row["seen_at"] and not loss["flags"] & UNMARKED)
            hits[found], found = port, found + 1
    return found


@hot
def note_routed(graph, is_bundle, links, ancestors, egress, missing, has_a_way, rows):
    for row in rows:
        if row["loss"]["nic"] >= 0 and not row["loss"]["flags"] & (UNMARKED | CORRUPTED):
            _note_dying(graph, is_bundle, links, ancestors, egress, missing, has_a_way, row)


@hot
def note_lost(lost_by_port, rows):
    for row in rows:
        loss, port = row["loss"], row["path"][row["seen_at"]]["ports"][LEAVING]
        if loss["nic"] == NONE and not loss["flags"] & UNMARKED and port != NONE:
            lost_by_port[port] += loss["runs"]
