"""Puts each probe to a bonded server on the ToRs that it really crossed, before any evidence is made of it.

A leaf hashes such a probe to either ToR of the pair, and the server hashes its reply to either, whatever the plan
says. Copies mostly show which. A probe that left none at a ToR is put on one only by what other probes show, and is
otherwise no evidence at all. journal/wirings.md has the reasons.
"""

from typing import NamedTuple

import numpy as np

from hopsight.analyzer.join import PEER_HOP, is_planned, last_point
from hopsight.base.jit import hot, inner, signed
from hopsight.cluster.messages import OVERDUE, PROMPT, UNSENT, BondShares, Heard
from hopsight.plan.rounds import REPEAT, Plan
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, UPPER, Graph, port_towards
from hopsight.topology.renumbering import Renumbering, carry
from hopsight.topology.routes import nic_at
from hopsight.wire.octets import mix

BOTH = -2  # as a run's ToR
# A way into a ToR: one uplink, or all of them. Since a probe was last copied there, `unseen` runs were copied by
# neither ToR, less SPARED for each of the `idle` runs that the other copied. It `was_avoided` if routing went round it
# when the other last copied one. `vanished` loopbacks, fading, have died on it since the last that passed.
WAY = np.dtype([("unseen", "f4"), ("idle", "f4"), ("vanished", "f4"), ("was_avoided", "?")], align=True)
# Fading, for each switch: the loopbacks that were sent into it, and those that vanished there; the same for the routed
# runs into its pair; and those of them that were answered though neither ToR copied them.
LOOPED, LOOPED_LOST, ROUTED, ROUTED_LOST, UNCOPIED = range(5)
MIRROR_OFF_SHARE = 0.1  # chosen: with fewer of those, they only lack their copies by chance
ALIKE = 4  # chosen: one cause may take so many times more of routed probes than of loopbacks, by chance
SPARED = 0.4  # chosen: so `unseen` grows only if nearly a third of the runs vanish, as when one ToR takes its half
ENOUGH_UNSEEN, ENOUGH_IDLE = 12, 24  # chosen: a ToR that works misses so many flows in a row once in 10^7
LEAST_LOOPBACKS, HALF_LIFE_S = 2.5, 2.0  # chosen: more than one burst of background takes
SPRAYED_RUNS = 16  # chosen: so many probes must follow the first of their run before a pair counts as not sprayed over
ANSWERED, OUT, BACK = range(3)  # the columns of `BondShares.runs`


class Pairs(NamedTuple):
    graph: Graph
    partner: np.ndarray
    ways: np.ndarray  # WAY: for each port, and then for each switch
    sprayed: np.ndarray  # for the first ToR of each pair: above 0 if one run's probes may go to both
    lately: np.ndarray  # see LOOPED
    runs: np.ndarray  # as in BondShares, for each switch


class Bonds:
    def __init__(self, site: Site) -> None:
        fabric, graph = site.fabric, site.graph
        ways, sprayed = np.zeros(len(graph.peer) + len(fabric), WAY), np.full(len(fabric), SPRAYED_RUNS)
        lately, runs = np.zeros((len(fabric), UNCOPIED + 1)), np.zeros((len(fabric), 3), np.int32)
        self._pairs = Pairs(graph, fabric.partner, ways, sprayed, lately, runs)

    def take_over(self, old: "Bonds", change: Renumbering) -> None:
        carry(change.places[: len(old._pairs.ways)], old._pairs.ways, self._pairs.ways)
        carry(change.switches, old._pairs.sprayed, self._pairs.sprayed)

    def place(self, plan: Plan, traces: np.ndarray, heard: Heard, is_first_look: bool) -> Heard:
        """Corrects the traces. In what it returns, the runs that cannot be placed were never sent."""
        states = heard.states.copy()
        if is_first_look:
            _learn(self._pairs, plan.segments, traces, states)
        _place(self._pairs, plan.segments, traces, states)
        return heard._replace(states=states)

    def take_shares(self) -> BondShares:
        runs = self._pairs.runs
        tors = np.flatnonzero(runs[:, ANSWERED]).astype(np.int32)
        shares, runs[tors] = BondShares(tors, runs[tors]), 0
        return shares

    def fade(self, seconds: float) -> None:
        for counts in (self._pairs.lately, self._pairs.ways["vanished"]):
            counts *= 0.5 ** (seconds / HALF_LIFE_S)


@inner
def _copied_by(run, hop):
    """The switch that copied the run at that hop; or NONE, or BOTH."""
    found = signed(NONE)
    for trace in run:
        if trace["seen"] >> 2 * hop & 3:
            found = signed(trace["path"][hop]) if found == NONE or found == trace["path"][hop] else signed(BOTH)
    return found


@inner
def _paired_tor(pairs, trace):
    """The ToR of a probe's NIC; NONE unless that ToR has a partner."""
    tor = signed(pairs.graph.owner[pairs.graph.nic_port[trace["nic"]]]) if trace["nic"] >= 0 else signed(NONE)
    return tor if tor != NONE and pairs.partner[tor] != tor else signed(NONE)


@inner
def _leaf_of(run):
    leaf = signed(NONE)
    for trace in run:
        leaf = max(leaf, signed(trace["path"][trace["outward_hops"] - 2]))
    return leaf


@inner
def _way_into(pairs, tor, leaf):
    """The port by which that leaf reaches the ToR, or an index for any leaf if it is NONE. NONE if they have no
    link."""
    return len(pairs.graph.peer) + tor if leaf == NONE else port_towards(pairs.graph, tor, UPPER, leaf)


@inner
def _note_run(pairs, tor, leaf, entered):
    number = _way_into(pairs, tor, leaf)
    if number != NONE:
        way = pairs.ways[number]
        if entered == NONE:
            way["unseen"] = min(way["unseen"] + 1.0, 2.0 * ENOUGH_UNSEEN)
        elif entered == pairs.partner[tor]:
            way["unseen"], way["idle"] = max(way["unseen"] - SPARED, 0.0), way["idle"] + 1
            way["was_avoided"] = way["idle"] >= ENOUGH_IDLE and way["unseen"] < ENOUGH_UNSEEN
            way["vanished"] *= not way["was_avoided"]
        else:
            way["unseen"], way["idle"], way["was_avoided"] = 0, 0, False


@inner
def _lacks_a_mirror(pairs, tor):
    """Whether one ToR of the pair has lately been passing probes without copying them."""
    return pairs.lately[tor, UNCOPIED] > MIRROR_OFF_SHARE * pairs.lately[tor, ROUTED]


@inner
def _note_loopbacks(pairs, run, states):
    """Counts the loopbacks that pass or vanish on their way to a paired ToR. A link that is shut loses all its
    loopbacks, and it takes a while to show that routed probes go round it. So those that vanish count only once the
    link has passed another. Some of those that are lost just after the ToR lack its copy, and seem to vanish too; and
    all of them do in a gap of its mirror."""
    for hop in range(1, run[0]["hops"]):
        if not is_planned(run[0], hop):
            break
        leaf, tor = signed(run[0]["path"][hop - 1]), signed(run[0]["path"][hop])
        for place in range(len(run) if pairs.partner[tor] != tor and _standing(pairs, tor, leaf) else 0):
            reach = hop if states[place] >= PROMPT else last_point(run[place]["seen"]) >> 1
            is_lost = OVERDUE <= states[place] < PROMPT
            way = pairs.ways[_way_into(pairs, tor, leaf)]
            way["vanished"] += reach == hop - 1 and is_lost
            if reach >= hop:
                way["vanished"] *= not _lacks_a_mirror(pairs, tor)
                pairs.lately[tor, LOOPED] += way["vanished"] + 1
                pairs.lately[tor, LOOPED_LOST] += way["vanished"]
                way["vanished"] = 0
            pairs.lately[tor, LOOPED_LOST] -= MIRROR_OFF_SHARE * (reach == hop and is_lost)


@inner
def _note_spraying(pairs, run, pair, entered):
    is_whole = True
    for trace in run:
        is_whole &= trace["seen"] >> 2 * (trace["outward_hops"] - 1) & 3 != 0
    if entered == BOTH:
        pairs.sprayed[pair] = min(pairs.sprayed[pair] + SPRAYED_RUNS, 8 * SPRAYED_RUNS)
    elif is_whole:
        pairs.sprayed[pair] = max(pairs.sprayed[pair] + 1 - len(run), 0)


@inner
def _is_answered(states):
    is_answered = False
    for state in states:
        is_answered |= state >= PROMPT
    return is_answered


@hot
def _learn(pairs, segments, traces, states):
    stop = 0
    for row in segments:
        for _ in range(row["runs"] * row["marked"]):
            start, stop = stop, stop + signed(row["run"])
            run, is_answered = traces[start:stop], _is_answered(states[start:stop])
            nic, outward, tor = run[0]["nic"], signed(run[0]["outward_hops"]), _paired_tor(pairs, run[0])
            if nic < 0:
                _note_loopbacks(pairs, run, states[start:stop])
            if tor == NONE:
                continue
            other, entered, leaf = signed(pairs.partner[tor]), _copied_by(run, outward - 1), _leaf_of(run)
            _note_spraying(pairs, run, min(tor, other), entered)
            has_arrived = is_answered or entered != NONE or _copied_by(run, outward - 2) != NONE
            for each in (tor, other):
                # A repeat is a flow that was chosen for having been lost, so it says nothing of shares.
                if has_arrived and (row["purpose"] != REPEAT or entered == each):
                    _note_run(pairs, each, signed(NONE), entered)
                    if leaf != NONE:
                        _note_run(pairs, each, leaf, entered)
                if has_arrived and row["purpose"] != REPEAT:
                    pairs.lately[each, ROUTED] += 1
                    pairs.lately[each, ROUTED_LOST] += entered == NONE and not is_answered
                    pairs.lately[each, UNCOPIED] += entered == NONE and is_answered
                if is_answered and pairs.graph.bond_mate[nic] != nic and row["purpose"] != REPEAT:
                    pairs.runs[each, ANSWERED] += 1
                    pairs.runs[each, OUT] += _copied_by(run[:1], outward - 1) == each
                    pairs.runs[each, BACK] += _copied_by(run[:1], outward) == each


@inner
def _standing(pairs, tor, leaf):
    """2 if the runs that nobody copies seem to go that way, 0 if none goes that way, and else 1."""
    number = _way_into(pairs, tor, leaf)
    if number == NONE:
        return 0
    link, whole = pairs.ways[number], pairs.ways[_way_into(pairs, tor, signed(NONE))]
    if max(link["unseen"], whole["unseen"]) >= ENOUGH_UNSEEN:
        return 2
    return int(max(link["idle"] - 4 * link["unseen"], whole["idle"] - 4 * whole["unseen"]) < ENOUGH_IDLE)


@inner
def _was_avoided(pairs, tor, leaf):
    link, whole = pairs.ways[_way_into(pairs, tor, leaf)], pairs.ways[_way_into(pairs, tor, signed(NONE))]
    return link["was_avoided"] or whole["was_avoided"]


@inner
def _share_lost(lately):
    """The share of loopbacks lost on their way into a ToR; 0 if too little to be what the routed probes meet."""
    share, of_routed = lately[LOOPED_LOST] / (lately[LOOPED] + 1), lately[ROUTED_LOST] / (lately[ROUTED] + 1)
    return share * (lately[LOOPED_LOST] > LEAST_LOOPBACKS and ALIKE * share > of_routed)


@inner
def _likely_tor(pairs, tor, leaf, flow):
    """The likelier ToR of a probe that neither of the pair copied; NONE if nothing tells. Where loopbacks vanish on
    their way to both, as when the leaf is at fault, such probes are dealt out as those are."""
    one, other = min(tor, signed(pairs.partner[tor])), max(tor, signed(pairs.partner[tor]))
    ones, others, luck = _standing(pairs, one, leaf), _standing(pairs, other, leaf), (mix(flow) & 0xFFFF) / 0x10000
    if min(ones, others) == 2 and _was_avoided(pairs, one, leaf) != _was_avoided(pairs, other, leaf):
        return other if _was_avoided(pairs, one, leaf) else one
    if ones != others:
        return one if ones > others else other
    if ones == 2:
        return one if luck < 0.5 else other
    at_one, at_other = _share_lost(pairs.lately[one]), _share_lost(pairs.lately[other])
    return signed(NONE) if not at_one + at_other else one if luck * (at_one + at_other) < at_one else other


@inner
def _place_run(pairs, run, states, tor):
    """Puts a run on the ToRs that it crossed, and returns whether it is evidence."""
    outward, leaf, is_evidence = signed(run[0]["outward_hops"]), _leaf_of(run), True
    entered, returned = _copied_by(run, outward - 1), _copied_by(run, outward)
    is_agreed = entered >= 0 and not pairs.sprayed[min(tor, pairs.partner[tor])]
    for place in range(len(run)):
        trace, path = run[place], run[place]["path"]
        if not trace["seen"] >> 2 * (outward - 1) & 3:
            last = 2 * outward if states[place] >= PROMPT else last_point(trace["seen"])
            has_passed = last >= 2 * outward
            likely = _likely_tor(pairs, tor, leaf, signed(trace["flow"]) + place * (entered != NONE))
            if has_passed and not _lacks_a_mirror(pairs, tor):
                likely = signed(NONE)  # or a dead ToR would seem to have passed it
            likely = entered if is_agreed or (entered >= 0 and has_passed) else likely
            # Those that vanish below the leaf are left out, so the few of them that lack its copy must be too.
            is_lost_above = last < 2 * (outward - 2) and pairs.lately[tor, ROUTED_LOST] < LEAST_LOOPBACKS
            is_evidence &= likely != NONE or is_lost_above or (has_passed and entered == BOTH)
            path[outward - 1] = likely if likely != NONE else entered if entered >= 0 else tor
        if not trace["seen"] >> 2 * outward & 3:
            path[outward] = returned if returned >= 0 else path[outward - 1]
        trace["nic"] = nic_at(pairs.graph, path[outward - 1], signed(trace["nic"]))
        is_own = pairs.graph.owner[pairs.graph.nic_port[trace["nic"]]] == path[outward - 1]
        is_evidence &= is_own and path[PEER_HOP] == NONE
    return is_evidence


@hot
def _place(pairs, segments, traces, states):
    """Puts each run to a bonded server on the ToR that it crossed, and sets aside those that cannot be placed. A repeat
    still tells that its flow lost a probe, though not where."""
    stop = 0
    for row in segments:
        for _ in range(row["runs"] * row["marked"]):
            start, stop = stop, stop + signed(row["run"])
            tor = _paired_tor(pairs, traces[start])
            if tor != NONE and not _place_run(pairs, traces[start:stop], states[start:stop], tor):
                for index in range(start, stop):
                    states[index] = PROMPT if row["purpose"] == REPEAT else UNSENT
