"""What a missing reply means. docs/outcomes.md has the same table in words.

A copy that came proves where a packet was. One that did not come proves something only if its mirror can be shown to
have been working for that very probe: see hopsight.analyzer.mirrors.
"""

from typing import NamedTuple

import numpy as np

from hopsight.analyzer.join import BEATS, last_point
from hopsight.analyzer.mirrors import LEAVES, Counts, copies_large, is_lossy, is_on, is_unmeasured
from hopsight.analyzer.runs import never_got_to_tor, stopped_at_tor
from hopsight.base.jit import hot, kernel, signed, step
from hopsight.base.records import Outcome
from hopsight.plan.rounds import RUN
from hopsight.topology.fabric import EGRESS_NONE

# Where the trace of an unanswered, marked probe ends.
CHANGED, AT_HOST, SHORT_OF_HOST, MAYBE_AT_HOST, ON_WAY_HOME, AT_PROBER, JUST_REPLIED, NEVER_ENTERED = range(8)
OUTCOME_OF = np.array(
    [
        Outcome.network_timeout,  # its checksum no longer held, so the host rightly ignored it
        Outcome.host_timeout,  # it left its ToR for the host, and nothing came back in
        Outcome.network_timeout,  # it never showed at a mirror that was working
        Outcome.insufficient_evidence,  # it, or its reply, may have passed the ToR unseen
        Outcome.network_timeout,  # a reply or a loopback was under way, and the prober dropped nothing
        Outcome.insufficient_evidence,  # the prober itself may have dropped it
        Outcome.insufficient_evidence,  # a late reply may have come home just after the prober's report
        Outcome.insufficient_evidence,  # it and its neighbours left no trace, so it may never have been sent
    ],
    np.uint8,
)
COMPANY = 3  # chosen: probes on either side
RECENT_BEATS = 2  # chosen: half a second
CUT_OFF = 3  # chosen: probes at the end of a run; random loss seldom takes so many and no other
GAP_PROBES = 2 * RUN  # chosen: one outage, or one dead flow, takes no more of a rack's probes in a round


class Round(NamedTuple):
    """All that is known of a round when its batch is sealed."""

    segments: np.ndarray
    traces: np.ndarray
    unanswered: np.ndarray  # for each trace
    sound: bool  # as in the prober's report
    smooth: bool
    captured: bool  # every copy that reached an analyzer in time has been joined
    reported_beat: int
    beat: int  # now


@step
def _is_traceless(sent, index):
    return sent.unanswered[index] and not sent.traces[index]["seen"]


@step
def _vanish_singly(sent):
    """Whether probes were lost one by one before their first copy. The prober's own side drops whole trains, so it
    cannot take both neighbours of a probe in a run and leave the probe, or the reverse."""
    start = 0
    for row in sent.segments:
        for _ in range(row["runs"] if row["marked"] else 0):
            changes, stop = 0, start + signed(row["run"])
            for index in range(start + 1, stop):
                changes += _is_traceless(sent, index) != _is_traceless(sent, index - 1)
            if changes > 1:
                return True
            start = stop
    return False


@step
def _left_in_company(sent, start, stop):
    """Whether the probes on either side of this run all left a trace."""
    if start < COMPANY or stop + COMPANY > len(sent.traces):
        return False
    for offset in range(COMPANY):
        if _is_traceless(sent, start - 1 - offset) or _is_traceless(sent, stop + offset):
            return False
    return True


@step
def _is_cut_off(traces, start, stop, point):
    """Whether that point copied the start of the run, and then no more of it. A mirror's policer does that, and so does
    a host's: when both do, no answered probe shows it."""
    end = start
    while end < stop and traces[end]["seen"] >> point & 1:
        end += 1
    return start < end <= stop - CUT_OFF


@step
def _number_is_missing(traces, index, stop, ingress):
    """Whether the ToR, which numbers its copies, made just one between this probe's ingress copy and the next probe's.
    That is likely this one's egress copy, lost on its way here."""
    if index + 1 == stop or traces[index + 1]["seen"] >> ingress & 3 != 3:
        return False
    own, following = traces[index]["sequences"], traces[index + 1]["sequences"]
    in_order = signed(following[1]) - signed(following[0]) & 0xFF == 1
    return in_order and signed(following[0]) - signed(own[0]) & 0xFF == 2


@step
def _is_shown_by_numbers(run, place, egress):
    """Whether the ToR's sequence numbers show that the copy which this probe lacks was never made."""
    if egress == EGRESS_NONE:
        return never_got_to_tor(run, run["seen"], place)
    return stopped_at_tor(run, run["seen"], place)


@step
def _would_have_copied(counts, traces, switch, point, start, stop, later, is_large):
    """Whether the mirror would have copied the probe. `later` has the points that copied a later probe of the run."""
    if later >> point & 1:
        return not is_lossy(counts, switch, True)
    if is_lossy(counts, switch, False) or _is_cut_off(traces, start, stop, point):
        return False
    return is_on(counts, switch) and (not is_large or copies_large(counts, switch))


@step
def _ending_near_host(sent, counts, egress, index, start, stop, later, row):
    """Where a routed probe ended if there is no copy of its reply."""
    traces, last, is_large = sent.traces, last_point(sent.traces[index]["seen"]), row["large"] != 0
    to_host = 2 * signed(traces[index]["outward_hops"]) - 1
    tor = signed(traces[index]["path"][to_host >> 1])
    if not sent.captured:  # then only the ToR's numbers can show that a copy was never made
        is_inside = last == to_host - 1 and egress[tor] != EGRESS_NONE
        if not (is_inside and _is_shown_by_numbers(traces[start:stop], index - start, egress[tor])):
            return MAYBE_AT_HOST
    if last == to_host:  # this copy shows that the mirror was on, so only its reply's is in doubt
        return MAYBE_AT_HOST if is_lossy(counts, tor, later >> to_host + 1 & 1 != 0) else AT_HOST
    point = to_host - (egress[tor] == EGRESS_NONE)  # the last before the host
    if last == point or (last == to_host - 1 and _number_is_missing(traces, index, stop, last)):
        return MAYBE_AT_HOST
    is_told = not is_unmeasured(counts, tor) or _is_shown_by_numbers(traces[start:stop], index - start, egress[tor])
    if is_told and _would_have_copied(counts, traces, tor, point, start, stop, later, is_large):
        return SHORT_OF_HOST
    # A ToR that passes nothing leaves no copy due. Ingress copies of this probe and a later one show its mirror at
    # work.
    is_between = last == to_host - 1 and later >> last & 1 != 0 and not _is_cut_off(traces, start, stop, point)
    if is_told and is_between and not is_lossy(counts, tor, False):
        return SHORT_OF_HOST
    # If too few probes got as far as the ToR to test its mirror, then those of the switches above it must do.
    is_above = 0 <= to_host - 3 > last and not is_lossy(counts, tor, False)
    is_sure = is_above and _would_have_copied(counts, traces, LEAVES, to_host - 3, start, stop, later, is_large)
    return SHORT_OF_HOST if is_sure else MAYBE_AT_HOST


@step
def _ending(sent, counts, egress, index, start, stop, later, row, has_left):
    trace = sent.traces[index]
    last, is_routed = last_point(trace["seen"]), trace["nic"] >= 0
    if last < 0 and not has_left:
        return NEVER_ENTERED
    # A host answers a probe whose change kept the checksum, so such a change does not explain its silence.
    if last_point(trace["changed"]) > last_point(trace["intact"]) and (trace["spoilt"] or not is_routed):
        return CHANGED
    if is_routed and last < 2 * signed(trace["outward_hops"]):
        return _ending_near_host(sent, counts, egress, index, start, stop, later, row)
    since_reply = (sent.beat - signed(trace["reply_beat"])) % BEATS
    if is_routed and since_reply <= (sent.beat - sent.reported_beat) % BEATS + RECENT_BEATS:
        return JUST_REPLIED
    return ON_WAY_HOME if sent.sound and last < 2 * signed(trace["hops"]) - 1 else AT_PROBER


@hot
def judge(sent: Round, counts: Counts, egress: np.ndarray, outcomes: np.ndarray) -> None:
    """Fills in the outcome of each unanswered probe, at its index."""
    start, singly = 0, _vanish_singly(sent)
    for row in sent.segments:
        for _ in range(row["runs"] if row["marked"] else 0):
            later, stop = 0, start + signed(row["run"])
            for index in range(stop - 1, start - 1, -1):
                if sent.unanswered[index]:
                    has_left = sent.sound and sent.smooth and (singly or _left_in_company(sent, start, stop))
                    ending = _ending(sent, counts, egress, index, start, stop, later, row, has_left)
                    outcomes[index] = OUTCOME_OF[ending]
                later |= signed(sent.traces[index]["seen"])
            start = stop


@hot
def doubt_at_pairs(sent: Round, counts: Counts, partner: np.ndarray, outcomes: np.ndarray) -> None:
    """Doubts outcomes at bonded servers. A probe to a bonded server, or its reply, may have passed either ToR. So both
    mirrors must have been working."""
    for index, trace in enumerate(sent.traces):
        outward = signed(trace["outward_hops"])
        if not sent.unanswered[index] or trace["nic"] < 0 or trace["seen"] >> 2 * outward or trace["changed"]:
            continue
        tor, was_copied = signed(trace["path"][outward - 1]), trace["seen"] >> 2 * outward - 2 != 0
        if partner[tor] == tor or (was_copied and outcomes[index] != OUTCOME_OF[AT_HOST]):
            continue
        if is_lossy(counts, partner[tor], False) or (was_copied and not is_on(counts, partner[tor])):
            outcomes[index] = OUTCOME_OF[MAYBE_AT_HOST]


@kernel
def doubt_in_gaps(sent: Round, switches: int, outcomes: np.ndarray) -> None:
    """Doubts outcomes that rest on a dark mirror. A mirror that worked in the batch may have been dark in this round,
    just as its hosts were silent. So where many probes end above a ToR that copied nothing of the round, its missing
    copies show nothing."""
    has_copied, ended_above = np.zeros(switches, np.bool_), np.zeros(switches, np.int32)
    for index, trace in enumerate(sent.traces):
        if _is_short_of_tor(sent, outcomes, index):
            ended_above[trace["path"][signed(trace["outward_hops"]) - 1]] += 1
    if ended_above.max() <= GAP_PROBES:
        return
    for trace in sent.traces:
        for hop in range(trace["hops"]):
            if signed(trace["seen"]) >> 2 * hop & 3:
                has_copied[trace["path"][hop]] = True
    for index, trace in enumerate(sent.traces):
        if _is_short_of_tor(sent, outcomes, index):
            tor = trace["path"][signed(trace["outward_hops"]) - 1]
            if ended_above[tor] > GAP_PROBES and not has_copied[tor]:
                outcomes[index] = OUTCOME_OF[MAYBE_AT_HOST]


@step
def _is_short_of_tor(sent, outcomes, index):
    """Whether the probe's loss is put on the network, and its last copy is from the switch just above its ToR."""
    trace = sent.traces[index]
    if not sent.unanswered[index] or trace["nic"] < 0 or trace["changed"]:
        return False
    is_just_above = last_point(trace["seen"]) >> 1 == signed(trace["outward_hops"]) - 2
    return is_just_above and outcomes[index] == OUTCOME_OF[SHORT_OF_HOST]
