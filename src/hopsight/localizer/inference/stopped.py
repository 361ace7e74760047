"""Whether a suspect's losses could be due to a link that is shut or flaps, or to a switch that is off or dead."""

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.cluster.messages import SLOW_HOST, TAIL, WHOLE_RUN
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN, hops_at, last_hops, next_hops, take
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import BY_PORT, LEAVING
from hopsight.localizer.inference.controls import routed_lost_at
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.link_faults import is_on_dead_links
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.second_visits import echoes_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import DEAD_ODDS, ENOUGH, LARGE_SHARE, LEAST_EVENTS, RECENT_S, SURE, WIDE_MARGIN
from hopsight.topology.graph import ACROSS, DOWN, NONE, ports_of, side_of


def may_be_flapping(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether a link that keeps being shut would explain the losses. A link that is shut for moments kills the
    loopbacks that are pinned to it, of every class and size, and nothing else: routing goes round it."""
    graph, rows, fault = evidence.site.graph, weighing.rows, weighing.fault
    if fault["pattern"] != OUTAGE:
        return False
    ports = hops_at(rows, weighing.hops - (fault["mode"] == EATEN))["ports"][:, LEAVING]
    were_up = evidence.links.steady.were_up(ports, rows["sent_by"]) & (ports != NONE)
    if np.average(were_up, weights=rows["loss"]["events"] * weighing.shares) > 1 / 2:
        return False
    by_port = np.bincount(ports + 1, rows["loss"]["events"] * weighing.shares)
    is_on_one = by_port.max() > LARGE_SHARE * by_port.sum()
    ports = np.flatnonzero(by_port > by_port.max() / (2 if is_on_one else LEAST_EVENTS**2)) - 1
    if NONE in ports or NONE in graph.far_port[ports]:
        return False
    logged = evidence.log.after(rows["at"][0])
    losses, last = logged["loss"], last_hops(logged)
    is_whole, left_by = losses["together"] == losses["arrived"], last["ports"][:, LEAVING]
    at_tor = is_whole & (losses["nic"] >= 0) & (last["node"] >= evidence.site.fabric.first_tor)
    at_tor &= are_among(last["node"], graph.peer[ports])
    is_across = weighing.own_hops["way"] == ACROSS
    if is_on_one and fault["events"] > ENOUGH and is_across[weighing.shares > SURE].all():
        # No routed probe turns there. But a link that flaps would also take the loopbacks that come down to it.
        is_down = is_whole & (losses["nic"] < 0) & (last["way"] == DOWN) & are_among(left_by, ports)
        if fault["mode"] == SHOWN and np.count_nonzero(is_down) < LEAST_EVENTS:
            return False
        # And it would take them before they came back up it.
        is_down = is_whole & (losses["nic"] < 0) & are_among(left_by, graph.far_port[ports])
        if fault["mode"] == EATEN and 2 * WIDE_MARGIN * (losses["runs"] @ is_down) < rows["loss"]["runs"].sum():
            return False
    if not is_on_one:
        # Several links may flap, and then loopbacks die on their way down too. No routed probe need show a fault
        # across a switch, and those whose replies a ToR eats seem lost by its hosts.
        is_down = is_whole & (losses["nic"] < 0) & (last["way"] == DOWN) & (left_by != NONE)
        is_down &= (last["node"] == fault["node"]) | (graph.peer[left_by] == fault["node"])
        by_hosts = np.count_nonzero(at_tor & (losses["flags"] & SLOW_HOST == 0))
        # They would about as often. Missing copies put a few of any loss on the way down.
        if (
            fault["port"] != NONE
            or np.count_nonzero(is_down) < max(LEAST_EVENTS, len(rows) / (2 * WIDE_MARGIN))
            or losses["runs"] @ is_down < 2 * rows["loss"]["runs"] @ echoes_of(evidence, weighing)
            or (by_hosts > LEAST_EVENTS and fault["node"] >= evidence.site.fabric.first_tor)
        ):
            return False
        # Of a loud fault's runs only a few have rows, so there it is the runs that must be counted.
        is_few = 2 * WIDE_MARGIN * (losses["runs"] @ is_down) < rows["loss"]["runs"] @ (weighing.shares * is_across)
        if is_few and fault["rate"] > 1 / 2:
            return False
        ports = np.union1d(ports, left_by[is_down])
    # What hosts drop seems lost on the link whenever their ToR's copies go missing.
    missing = evidence.mirrors.shares[last["node"][at_tor], 0, ANY_COPY] ** np.minimum(losses["together"][at_tor], 2)
    routed = sum(routed_lost_at(graph, port, logged, rows["at"][0]) for port in ports.tolist())
    is_by_chance = routed < LEAST_EVENTS / 2 + WIDE_MARGIN * (losses["events"][at_tor] @ missing)
    if not is_by_chance:
        return False
    found = Findings(evidence, fault, float(logged["at"][-1])).of  # no shut link spares a class or a size
    return not (found["class"].shown or found["size"].shown)


def is_an_outage(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether the loss is an outage, and not a policer's. Both take whole runs of loopbacks. But a policer that lets
    many through runs dry in mid-run about as often, and it takes no routed probe. Those need not show whose fault they
    are: they may seem lost by hosts, or on any link."""
    fault, rows = weighing.fault, take(weighing.rows, np.flatnonzero(weighing.shares > SURE))
    if fault["pattern"] != OUTAGE or fault["rate"] > LARGE_SHARE:
        return False
    logged = evidence.log.after(rows["at"][0])
    losses, is_there = logged["loss"], are_among(last_hops(logged)["node"], last_hops(rows)["node"])
    if fault["mode"] == EATEN:
        is_there &= (losses["nic"] < 0) | are_among(next_hops(logged)["node"], (NONE, fault["node"]))
    whole, tails, routed = (
        np.count_nonzero(is_there & ((losses["nic"] < 0) == is_looped) & (losses["flags"] & shape > 0))
        for is_looped, shape in ((True, WHOLE_RUN), (True, TAIL), (False, WHOLE_RUN))
    )
    return bool(whole > ENOUGH + WIDE_MARGIN**2 * tails and routed > ENOUGH / WIDE_MARGIN)


def is_switched_off(evidence: Evidence, fault: np.void) -> bool:
    """Whether the switch, or the far end of its link, is off and not dead. Routing goes round nearly all the links from
    above to the switch, or to the far end of its link. Those carry many routed probes. Each of its other links carries
    few, and beside a loud fault some seem dead by chance. Or it may be the one that is off, of two that stopped at
    once."""
    ends, links = _ends_of(evidence, fault), evidence.links
    # Below switches that end no IP-in-IP every link looks shut.
    avoided = [end for end in np.intersect1d(ends, links.avoided()).tolist() if not links.steady.lead_down_to(end)]
    is_avoided = are_among(ends, [*avoided, *evidence.twins.nodes()]).any()
    return bool(is_avoided) or any(links.do_replies_go_round(end) for end in ends if end in evidence.lifeless)


def _ends_of(evidence: Evidence, fault: np.void) -> list[int]:
    graph = evidence.site.graph
    return [int(fault["node"])] + [int(graph.peer[fault["port"]])] * bool(is_on_link.py_func(graph, fault))


def died_while_off(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The loopbacks that died on their way to a switch while routing went round it. Some of its links may have read as
    dead then, and once it is back nothing else says that it was off. Its bonded servers may go on sending it their
    replies, and probes that its partner lost may have been put on it, so for one ToR of a pair those count too."""
    rows, losses = weighing.rows, weighing.rows["loss"]
    back_by_s = RECENT_S / 2 * (not is_on_dead_links(evidence, weighing))  # its return is told of a review late
    ends, partner = _ends_of(evidence, weighing.fault), evidence.site.fabric.partner
    back = [end for end in ends if end not in evidence.lifeless]  # until then `is_switched_off` knows of its replies
    off_at = max([*evidence.avoided_at[ends], *evidence.gone_round_at[back]])
    was_off = rows["sent_by"] < off_at + back_by_s
    is_paired = any(end < len(partner) and partner[end] != end for end in ends)
    return np.asarray(was_off & ((losses["nic"] < 0) | is_paired) & (losses["together"] == losses["arrived"]))


def were_bound_for_the_dead(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The losses that the next switch may have had, and that are from a time when it showed no sign of life. Switches
    that share their power die together, so it counts for nothing that one fault here would explain them all.
    Nor is a port shown to eat a few of the probes that die one hop on in any case: only their copies are missing."""
    graph, fault, rows = evidence.site.graph, weighing.fault, weighing.rows
    is_to_a_switch = fault["slot"] == BY_PORT + LEAVING and graph.far_port[fault["port"]] != NONE
    if fault["mode"] == EATEN and is_to_a_switch and fault["rate"] < 1 / 2:
        return np.asarray(rows["sent_by"] < evidence.lifeless_at[graph.peer[fault["port"]]] + RECENT_S)
    if fault["mode"] != SHOWN:
        return np.zeros(len(rows), bool)
    sent_by, ahead = rows["sent_by"], hops_at(rows, weighing.hops + 1)
    peers, into = ahead["node"], graph.peer[evidence.links.having(State.dead)]
    was_dead = sent_by < evidence.lifeless_at[peers] + RECENT_S
    was_dead |= are_among(peers, into) & (evidence.mirrors.passed_at[peers] < sent_by)  # its other links may be untried
    if fault["port"] != NONE:
        # An alert for a link names its far end. But a ToR that has stopped gets its own, as does a switch whose
        # other links are dead too.
        is_due = (peers >= evidence.site.fabric.first_tor) | (np.count_nonzero(into == graph.peer[fault["port"]]) > 1)
        is_due &= (sent_by < evidence.lifeless_at[peers] + RECENT_S) & evidence.would_show_death()[peers]
        was_dead &= (peers != graph.peer[fault["port"]]) | is_due
    return np.asarray(was_dead & (peers != NONE) & (ahead["weights"][:, EATEN] > 0.5))


def were_lost_with_their_pod(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The losses between a leaf and a ToR, from a time when all of that pod lost such probes. A warning of
    congestion pages nobody, and a full queue is known by other signs."""
    rows, is_shown = weighing.rows, weighing.fault["mode"] == SHOWN
    every, below = np.arange(len(rows)), np.minimum(weighing.hops + is_shown, rows["hops"] - 1)
    weights = rows["path"]["weights"]
    is_between = weights[every, below, EATEN] > weights[every, below - 1, SHOWN] / 2
    is_so = is_between & evidence.pods.were_cut_off(rows, below)
    # Some of so many lack the leaf's copy too, and so seem to end a hop sooner.
    beyond = np.minimum(below + 1, rows["hops"] - 1)
    is_so |= (weighing.fault["rate"] < WIDE_MARGIN * weights[every, beyond, EATEN]) & evidence.pods.were_cut_off(
        rows, beyond
    )
    return np.asarray(is_so & (weighing.fault["pattern"] != QUEUE))


def is_shut_the_other_way(evidence: Evidence, fault: np.void) -> bool:
    """Whether the fault's link is known to be shut in the other direction. A link on which loopbacks die both ways is
    shut both ways, or dead both ways. If routing goes round it one way, then the routed probes that seem to die the
    other way are those of another troubled link beside it."""
    graph, table = evidence.site.graph, evidence.links.table
    if not is_on_link.py_func(graph, fault):
        return False
    ends = int(fault["port"]), int(graph.far_port[fault["port"]])
    for port, back in (ends, ends[::-1]):
        beside = table[ports_of(graph, graph.owner[port], side_of(graph, port))]
        is_avoided = table[back]["odds"] < -DEAD_ODDS / 2 and table[back]["state"] != State.dead
        if (
            is_avoided
            and table[back]["shown"] >= LEAST_EVENTS
            and np.count_nonzero(beside["state"] >= State.blocked) > 1
        ):
            return True
    return False
