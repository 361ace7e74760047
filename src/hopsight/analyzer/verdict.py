"""What a missing reply means. docs/outcomes.md has the same table in words."""

import numpy as np

from hopsight.analyzer.join import BEATS, is_planned, last_point
from hopsight.jit import hot, signed, step
from hopsight.records import Outcome
from hopsight.topology.fabric import EGRESS_NONE, mirrors_egress

# Where the trace of an unanswered, marked probe ends.
CHANGED, AT_HOST, BEFORE_SURE_MIRROR, BEFORE_UNSURE_MIRROR, ON_WAY_HOME, AT_PROBER, JUST_REPLIED, NEVER_ENTERED = range(
    8
)
OUTCOME_OF = np.array(
    [
        Outcome.network_timeout,  # its payload changed, so the host rightly ignored it
        Outcome.host_timeout,  # it left its ToR for the host, and nothing came back in
        Outcome.network_timeout,  # it never showed at a mirror that was working
        Outcome.insufficient_evidence,  # it may have reached the host unseen
        Outcome.network_timeout,  # a reply or a loopback was under way, and the prober dropped nothing
        Outcome.insufficient_evidence,  # the prober itself may have dropped it
        Outcome.insufficient_evidence,  # a late reply may have come home just after the prober's report
        Outcome.insufficient_evidence,  # it and its neighbours left no trace, so it may never have been sent
    ],
    np.uint8,
)
SURE_PASSES, SURE_MISS_SHARE, MOST_USUAL_MISS_SHARE = 3, 0.035, 0.15
COMPANY, RECENT_BEATS = 3, 2
FAILING, WORKING, UNTESTED = range(3)


def working_mirrors(passed: np.ndarray, missed: np.ndarray, usual_miss_share: float) -> np.ndarray:
    """A missing copy means something only at a switch that, in this round, lost no more of them than is usual."""
    share = SURE_MISS_SHARE + 1.5 * min(usual_miss_share, MOST_USUAL_MISS_SHARE)
    working = (passed >= SURE_PASSES) & (missed <= 1 + share * passed) & (missed < passed // 2)
    return np.where(passed > 0, working, UNTESTED).astype(np.int8)


@hot
def tally_mirrors(traces, unanswered, egress, passed, missed):
    """For each switch that the plan put on a probe's way, counts the copies that are known to have been due."""
    for i in range(len(traces)):
        trace = traces[i]
        hops, outward, seen = signed(trace["hops"]), signed(trace["outward_hops"]), signed(trace["seen"])
        reached = last_point(seen) if unanswered[i] else 2 * hops
        for hop in range(hops):
            if is_planned(trace, hop):
                switch = trace["path"][hop]
                for point in range(2 * hop, 2 * hop + 1 + mirrors_egress(egress[switch], hop, outward, hops)):
                    passed[switch] += point < reached or (point == reached and trace["nic"] >= 0)
                    missed[switch] += point < reached and not seen >> point & 1


@step
def _left_in_company(traces, unanswered, i):
    """Our own side drops many probes in a row. So did those on either side of this one all leave a trace?"""
    if not COMPANY <= i < len(traces) - COMPANY:
        return False
    traceless = 0
    for other in range(i - COMPANY, i + COMPANY + 1):
        traceless += unanswered[other] and not traces[other]["seen"]
    return traceless == 1


@step
def _ending(traces, unanswered, i, sound, smooth, beat, egress, working):
    trace = traces[i]
    last, tor = last_point(trace["seen"]), trace["path"][trace["outward_hops"] - 1] if trace["nic"] >= 0 else -1
    host_side = 2 * signed(trace["outward_hops"]) - 1
    if last < 0:
        return BEFORE_SURE_MIRROR if sound and smooth and _left_in_company(traces, unanswered, i) else NEVER_ENTERED
    if last_point(trace["changed"]) > last_point(trace["intact"]):
        return CHANGED
    if tor >= 0 and last > host_side and (beat - signed(trace["reply_beat"])) % BEATS <= RECENT_BEATS:
        return JUST_REPLIED
    if tor < 0 or last > host_side:
        return ON_WAY_HOME if sound and last < 2 * signed(trace["hops"]) - 1 else AT_PROBER
    sure = working[tor] == WORKING
    if last == host_side:
        return AT_HOST if sure else BEFORE_UNSURE_MIRROR
    if last == host_side - 1 and egress[tor] == EGRESS_NONE:
        return BEFORE_UNSURE_MIRROR
    # If no probe of the round got as far as the ToR, it would take two silent mirrors in a row to mislead us.
    return BEFORE_SURE_MIRROR if sure or (working[tor] == UNTESTED and last < host_side - 3) else BEFORE_UNSURE_MIRROR


@hot
def judge(traces, unanswered, indexes, sound, smooth, beat, egress, working, outcomes):
    """The outcome of each marked probe in `indexes`, none of which was answered."""
    for at in range(len(indexes)):
        ending = _ending(traces, unanswered, signed(indexes[at]), sound, smooth, beat, egress, working)
        outcomes[at] = OUTCOME_OF[ending]
