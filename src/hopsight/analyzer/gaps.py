"""What became of one run of marked probes at each gap of its way. `cluster/experiments.py` says what a gap is.

Nothing here has a memory or a model. Each mask has a bit for each probe of the run.
"""

import numpy as np

from hopsight.analyzer.join import last_point
from hopsight.base.jit import inner, signed
from hopsight.cluster.experiments import DAMAGED, DIED, ENTIRE, LONG, SEVERAL, SINGLE, TAIL
from hopsight.cluster.messages import CHANGED, LOST, PROMPT, UNSENT
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import NONE
from hopsight.topology.routes import MAX_HOPS

AGREEING = 6  # chosen: so many probes of a run that all met one switch show that the others were sent to it too
START, HOME = -1, 2 * MAX_HOPS  # as mirror points: before all others, and after them
UNANSWERED, ANSWERED = 1, 2  # in a trace's `told`: how it stood when it was last read
# `turn` is the first point of a reply, and beyond HOME for a loopback. Of its probes, those that are `fresh` have news
# at this look; and those that are `vouched` for went unanswered between prompt replies from their NIC.
RUN = np.dtype(
    [(name, "i8") for name in ("start", "length", "nic", "outward", "hops", "turn", "gaps", "is_later")]
    + [(name, "i8") for name in ("fresh", "replied", "vouched", "damaged")]
    + [("path", "i8", MAX_HOPS)]
)
# It lies between the points `near` and `far`. Its probes are those that: `reached` it; were last seen in it, which
# `ended`; count as having `died` in it; were last seen in the `next` gap; were `copied` at its far point; `passed` the
# next gap too; and were `spoilt` in it. A gap that tells nothing has none that reached it.
GAP = np.dtype(
    [(name, "i8") for name in ("near", "far", "shape")]
    + [(name, "i8") for name in ("reached", "ended", "died", "next", "copied", "passed", "spoilt")]
)
MOST_GAPS = MAX_HOPS + 3  # derived: one after each ingress, the start, the ToR's egress, and HOME


@inner
def ones(mask):
    count = 0
    while mask:
        mask, count = mask & mask - 1, count + 1
    return count


@inner
def begin_run(run, traces, seen, states, start, length):
    """Whether it has news. At a later look, only the replies that have come since the last are."""
    first = traces[start]
    run["start"], run["length"], run["nic"], run["is_later"] = start, length, first["nic"], first["told"] != 0
    run["outward"], run["hops"] = first["outward_hops"], first["hops"]
    run["turn"] = 2 * run["outward"] if run["nic"] >= 0 else HOME + 4
    if run["is_later"] and run["nic"] < 0:
        return False
    fresh, replied, vouched, is_sent = 0, 0, 0, True
    for i in range(length):
        trace, state = traces[start + i], states[start + i]
        has_replied = state >= PROMPT or signed(seen[start + i]) >> run["turn"] != 0
        fresh |= (not run["is_later"] or (has_replied and trace["told"] == UNANSWERED)) << i
        replied, vouched = replied | has_replied << i, vouched | (state == LOST) << i
        trace["told"], is_sent = ANSWERED if has_replied else UNANSWERED, is_sent and state != UNSENT
    run["fresh"], run["replied"], run["vouched"] = fresh, replied, vouched
    return fresh != 0 and is_sent


@inner
def _agreed_switch(run, traces, hop):
    """NONE unless enough of the run's probes met one switch at that hop, and none met another."""
    found, agreeing = signed(NONE), 0
    for at in range(run["start"], run["start"] + run["length"]):
        met = signed(traces[at]["path"][hop])
        if met != NONE:
            if agreeing and met != found:
                return signed(NONE)
            found, agreeing = met, agreeing + 1
    is_agreed = agreeing >= min(AGREEING, run["length"])
    return found if is_agreed else NONE


@inner
def _open_gap(run, gaps, near):
    gap = gaps[run["gaps"]]
    gap["near"], gap["far"], gap["ended"], gap["copied"], gap["spoilt"] = near, HOME, 0, 0, 0
    if run["gaps"]:
        gaps[run["gaps"] - 1]["far"] = near
    run["gaps"] += 1


@inner
def lay_out_gaps(run, gaps, traces, unmarked_layers, egress):
    """After the last comes one more, from HOME, in which the probes that came home end."""
    run["gaps"] = 0
    _open_gap(run, gaps, START)
    for hop in range(run["hops"]):
        planned = signed(traces[run["start"]]["path"][hop])
        run["path"][hop] = planned if run["nic"] < 0 else _agreed_switch(run, traces, hop)
        if not unmarked_layers >> hop & 1:
            _open_gap(run, gaps, 2 * hop)
        if 2 * hop + 2 == run["turn"] and egress[planned] != EGRESS_NONE:
            _open_gap(run, gaps, 2 * hop + 1)
    _open_gap(run, gaps, HOME)
    run["gaps"] -= 1


@inner
def _note_damage(run, gaps, i, changed, intact):
    """It was spoilt in the first gap by whose far point it is changed, if it was intact at the near one."""
    run["damaged"] |= 1 << i
    for gap in gaps[: run["gaps"]]:
        if changed & (2 << gap["far"]) - 1:
            gap["spoilt"] |= (gap["near"] == START or intact >> gap["near"] & 1 != 0) << i
            return


@inner
def place_probes(run, gaps, traces, seen, states):
    """Notes where each was copied, where it was last seen, and where it was changed."""
    run["damaged"], count = 0, run["gaps"]
    for i in range(run["length"]):
        if not run["fresh"] >> i & 1:
            continue
        at = run["start"] + i
        points, last = signed(seen[at]) | signed(states[at] >= PROMPT) << HOME, 0
        for place in range(count):
            gaps[place]["copied"] |= (points >> gaps[place]["far"] & 1) << i
            last += points >> gaps[place]["far"] != 0
        gaps[last]["ended"] |= 1 << i
        changed = signed(traces[at]["changed"]) | signed(states[at] == CHANGED) << HOME
        if changed:
            _note_damage(run, gaps, i, changed, signed(traces[at]["intact"]))


@inner
def shape_of(reached, died, witnesses, length):
    """DIED if it has none of the named shapes. A policer's token may come in the middle of a run, so one stray probe
    that passes shows nothing."""
    first = died & -died
    if not died or (died == reached and died == first):
        return DIED
    if died == reached:
        return ENTIRE
    if length < LONG:
        return DIED
    if ones(witnesses & -first) < 2:
        return DIED if ones(died) < 3 else ENTIRE if first == reached & -reached else TAIL
    if died != first:
        return SEVERAL
    return DIED if (first << 1 | first >> 1) & reached & ~witnesses else SINGLE


@inner
def _is_host_answering(run, gaps, is_large):
    """Only then is a probe's silence the network's. Small single probes are just counted."""
    if run["nic"] < 0 or (run["length"] == 1 and not is_large) or run["vouched"] == run["fresh"]:
        return True
    for gap in gaps[: run["gaps"]]:
        if gap["far"] == run["turn"]:
            return run["replied"] != 0 and ones(gap["ended"] & ~run["damaged"]) < 2
    return False


@inner
def _with_no_egress_copy(run, traces, seen, probes):
    """Those of the probes for which the ToR, by its own numbering, made too few copies between its neighbours'."""
    found, ingress = 0, run["turn"] - 2
    for i in range(1, run["length"] - 1):
        at = run["start"] + i
        if probes >> i & 1 and signed(seen[at - 1] & seen[at + 1]) >> ingress & 3 == 3:
            before, after = traces[at - 1]["sequences"], traces[at + 1]["sequences"]
            in_turn = signed(before[1]) - signed(before[0]) & 0xFF == signed(after[1]) - signed(after[0]) & 0xFF == 1
            found |= (in_turn and 0 < signed(after[0]) - signed(before[1]) & 0xFF < 3) << i
    return found


@inner
def _doubt_near_silent_host(run, gaps, place, traces, seen, erspan, is_large):
    """With no reply to show that a probe passed, a lost copy would look like a lost probe. So at the ToR only its
    numbering of its copies shows a loss; and at the host, only the shape that a policer leaves. A run of small probes
    that left no copy at the ToR at all is just counted, since that is how a dead ToR shows."""
    gap, to_tor = gaps[place], run["turn"] - 2
    if gap["far"] == run["turn"]:
        gap["died"], gap["reached"] = 0, gap["reached"] * (gap["shape"] == TAIL)
        return
    if gap["far"] == to_tor and gap["shape"] == ENTIRE and not is_large:
        return
    last = gaps[place + (gap["far"] == to_tor)]
    has_egress_copies = last["far"] == to_tor + 1 and last["copied"] != 0
    if run["length"] < LONG or not has_egress_copies or erspan[run["path"][run["outward"]]] < 2:
        gap["reached"], gap["spoilt"] = 0, 0
        return
    gap["died"], gap["next"] = _with_no_egress_copy(run, traces, seen, gap["died"]), 0
    gap["shape"] = shape_of(gap["reached"], gap["died"], gap["copied"], run["length"])


@inner
def weigh_gaps(run, gaps, traces, seen, erspan, is_large):
    """Decides which probes count as having died in each, and in what shape."""
    onward, sound, is_answering = run["fresh"], ~run["damaged"], _is_host_answering(run, gaps, is_large)
    for place in range(run["gaps"]):
        gap, following = gaps[place], gaps[place + 1]["ended"] * (gaps[place]["far"] != HOME)
        gap["reached"], onward = onward * (not run["is_later"] or gap["near"] >= run["turn"]), onward & ~gap["ended"]
        gap["died"], gap["next"], gap["passed"] = gap["ended"] & sound, following & sound, onward & ~following
        gap["shape"] = shape_of(gap["reached"], gap["died"], gap["copied"], run["length"])
        if run["is_later"] and run["length"] >= LONG and ones(gap["died"]) == 1:
            gap["shape"] = SINGLE  # replies that come one by one have no order
        if not is_answering and run["turn"] - 2 <= gap["far"] <= run["turn"]:
            _doubt_near_silent_host(run, gaps, place, traces, seen, erspan, is_large)
        if gap["spoilt"]:
            gap["shape"], gap["died"] = DAMAGED, gap["spoilt"]


@inner
def first_of(mask):
    """The first of those probes."""
    return last_point(mask & -mask)
