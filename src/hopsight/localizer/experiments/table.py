"""Each trial's table of counts, and the loops that fill it in. `verdict.py` reads nothing else.

A lost probe is placed in a gap between two mirror points. One is the suspect's, so the loss has at most one other
possible owner: its *rival*, the neighbour across the gap. Each arm has a twin with the same route through that
neighbour, and a sibling in the suspect's place. If the neighbour is what loses probes, the twin loses as many.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.cluster.experiments import (
    AFTER,
    BEFORE,
    DAMAGED,
    DARK,
    DIED,
    DUE,
    DUE_BESIDE,
    ENTIRE,
    HOST,
    LONELY,
    LONG_PROBES,
    LONG_RUNS,
    MISSED,
    MISSED_BESIDE,
    NEXT,
    PARTIAL,
    PROBES,
    RUNS,
    SEVERAL,
    SINGLE,
    TAIL,
)
from hopsight.localizer.experiments.gear import (
    SETTLED_S,
    SILENT_S,
    first_port,
    has_large_copies,
    is_blocked,
    is_heard,
    is_of_reply,
    missed_share,
    port_to,
)
from hopsight.localizer.experiments.parts import hop_of
from hopsight.localizer.experiments.tags import (
    BELOW,
    OWN,
    OWN_PORT,
    ROUTED,
    SENDINGS,
    TWIN,
    UPLINK,
    has_large_probes,
    is_of_census,
    role_of,
    site_of,
)
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER

# A table's legs. A ToR's replies are counted twice: by the uplink that the rest of their run took, and all together.
OUT, BACK, POOLED, LEGS = range(4)
ENTRY, EXIT = BEFORE, AFTER  # the two ports of a passage. A gap's rival is at the port with the same number
# What a table counts, beside some of a reading's counts, which keep their numbers.
MISPLACED = NEXT  # losses that are expected there only because a copy is missing
KEPT = (RUNS, LONG_RUNS, PROBES, LONG_PROBES, DIED, SINGLE, SEVERAL, TAIL, ENTIRE, PARTIAL, DAMAGED, LONELY)
COUNTED = max(*KEPT, MISPLACED) + 1
# Beside a column for each port, a table has these. The first has the counts whose port is not known. The other two
# have only a control: loopbacks over a ToR's uplinks, for lost replies; and for its mirror being dark.
UNKNOWN, UPLINKS, MIRROR = -1, -2, -3

SPARED = 0.1  # chosen: of a faulty switch's loss, what its control is expected to show
MOST_RATIO = 3.0  # chosen: a control counts as at most so many times its arm, since their news do not come together
MOMENT_S = 0.12  # chosen: three rounds. Arms and controls are compared over about this long
LATELY_S = 4.0  # chosen: over which a trial counts the runs that it has lost whole and in part
PASS_ODDS = 2.0  # chosen: the most that one pass may say against a rival, so that no single moment decides
TAINT_ODDS, TAINT_S = -3.5, 1.5  # chosen: a rival that loses its control's probes is left out until it has stopped
MOST_MISSED = 0.4  # chosen: of a mirror's copies; a gap that ends at one that misses more is left out
UNSEEN_MISSED, UNSEEN_DUE = 3, 300  # derived: a mirror that has missed none of n copies may yet miss 3 in n
# Chosen: where a larger share dies just beyond a gap, too few get on to test its far mirror, whose every lapse then
# looks like loss in the gap.
MOST_NEXT = 0.35
BEYOND_S = 1.0  # chosen: over which the loss just beyond a gap is measured, and its far mirror's
BACKGROUND = 3e-5  # derived: the most that a sound switch loses, and half that for a rival whose twins seem spared
MOST_MISPLACED = 0.25  # chosen: a reading is left out if loss just beyond may have put so many losses in it
WITNESS_S = 0.06  # chosen: a round and a half. A run that died whole counts only if others got over its link so lately
SPELL_S = 0.07  # chosen: over a round, so that one moment is never two spells
FULL_SHARE, STEADY_SHARE = 0.22, 0.55  # chosen: of runs, the most that a full queue hits; and what a loud fault does
STEADY_PASS_ODDS = 5.0  # chosen: as PASS_ODDS
TWIN_LOSSES = 3  # chosen: after so many, a trial's twins are marked, to learn where they are lost
TWIN_LOSS = 1.5e-4  # derived: the most that the seven hops of a sound loopback lose
TWINS_MARKED_S = 1.5  # chosen: and they stay so until they have lost nothing beside the rival for so long
PROMISE_RATE, MOST_PROMISE = 1e-4, 12.0  # chosen: each gap has a running test of loss at that rate, with this ceiling
PROMISE_DRIFT = 0.5  # chosen: a second, so that a trial which gets no probes ends

FREE, TRYING, REFINING = range(3)
TRIAL = np.dtype(
    [
        ("began_at", "f8"),
        ("counted_from", "f8"),  # when its table was last cleared
        ("lost_at", "f8"),
        ("lingers_until", "f8"),
        ("twins_marked_until", "f8"),
        ("node", "i4"),
        ("promise", "f4"),  # the highest of its gaps
        ("twin_losses", "f4"),  # of unmarked twins, beyond what sound paths lose
        ("whole_runs", "f4"),  # lost, fading; and those that lost a part
        ("cut_runs", "f4"),
        ("long_probes", "f4"),  # these three are since it began
        ("lone_runs", "f4"),  # that lost what a queue seldom takes: one probe amid witnesses, or all
        ("mixed_runs", "f4"),  # and those with any other loss
        ("stage", "u1"),
        ("sending", "u1"),
        ("traffic", "u1"),
        ("has_news", "?"),
    ],
    align=True,
)
CONTROL = np.dtype(
    [
        ("tainted_until", "f8"),
        ("odds", "f4"),  # that the arms lose there and their controls do not, against both losing alike
        ("own", "f4"),  # probes of the moment
        ("control", "f4"),
        ("own_runs", "f4"),  # and their runs
        ("control_runs", "f4"),
        ("own_events", "f4"),  # since the last pass
        ("own_whole", "f4"),  # those of them that took a whole run
        ("control_events", "f4"),
    ],
    align=True,
)
STEADY = np.dtype([("odds", "f4"), ("gain", "f4")])  # that most long runs lose a probe; since the last pass
GAP = np.dtype(
    [
        ("spell_at", "f8"),
        ("whole_at", "f8"),
        ("spells", "i4"),
        ("whole_spells", "i4"),  # those in which a run was lost whole
        ("steady", "f4"),
        ("promise", "f4"),  # the log of the odds that probes are being lost in it. Its counts begin again under 0
        ("probes", "f4"),  # these two are the sums of its counts
        ("misplaced", "f4"),
        ("next", "f4"),  # these four fade: probes that were last seen at its far point,
        ("onward", "f4"),  # those that got further,
        ("missed", "f4"),  # those of them that left no copy there,
        ("stopped", "f4"),  # and how far the first exceed MOST_NEXT, in readings that were left out too
        ("has_news", "?"),
    ],
    align=True,
)


class Tables(NamedTuple):
    """All but the first are by slot. A port's column is its number less that of its switch's first."""

    slot_of: np.ndarray  # for each site, or NONE
    trials: np.ndarray  # TRIAL
    gaps: np.ndarray  # GAP, by leg and gap
    counts: np.ndarray  # by leg, gap, ENTRY or EXIT, column, and what is counted
    steady: np.ndarray  # STEADY, by leg, gap, ENTRY or EXIT, and column
    controls: np.ndarray  # CONTROL, by leg, gap and the rival's column
    uplinks: np.ndarray  # CONTROL, by column: what UPLINK arms have sent over it
    unpinned: np.ndarray  # scratch: the slots of the trials that share their probes

    @classmethod
    def of(cls, site: Site, slots: int) -> "Tables":
        columns = int(np.diff(site.graph.sides[::2])[: len(site.fabric)].max()) - MIRROR
        return cls(
            np.full((site.nodes, SENDINGS, site.classes), NONE, np.int32),
            np.zeros(slots, TRIAL),
            np.zeros((slots, LEGS, 2), GAP),
            np.zeros((slots, LEGS, 2, 2, columns, COUNTED), np.float32),
            np.zeros((slots, LEGS, 2, 2, columns), STEADY),
            np.zeros((slots, LEGS, 2, columns), CONTROL),
            np.zeros((slots, columns), CONTROL),
            np.zeros(slots, np.int64),
        )


@inner
def _columns(gear, node):
    return range(MIRROR, first_port(gear, node + 1, UPPER) - first_port(gear, node, UPPER))


@inner
def column_of(gear, node, other, nic):
    port = gear.graph.nic_port[nic] if other == HOST and nic != NONE else port_to(gear, node, other)
    return np.int64(UNKNOWN) if port == NONE else port - first_port(gear, node, UPPER)


@inner
def _clear_gap(gear, tables, slot, leg, gap):
    summary = tables.gaps[slot, leg, gap]
    summary["spells"] = summary["whole_spells"] = 0
    summary["steady"] = summary["promise"] = summary["probes"] = summary["misplaced"] = 0
    for column in _columns(gear, tables.trials[slot]["node"]):
        control = tables.controls[slot, leg, gap, column]
        control["odds"] = min(control["odds"], 0)
        for end in (ENTRY, EXIT):
            tables.counts[slot, leg, gap, end, column] = 0
            tables.steady[slot, leg, gap, end, column]["odds"] = 0


@hot
def clear(gear, tables, slot, now):
    """Its counts begin again. What its controls have lost is kept."""
    tables.trials[slot]["counted_from"], tables.trials[slot]["promise"] = now, 0
    for leg in range(LEGS):
        for gap in (BEFORE, AFTER):
            _clear_gap(gear, tables, slot, leg, gap)


@inner
def _fade(control, kept):
    control["own"], control["control"] = control["own"] * kept, control["control"] * kept
    control["own_runs"], control["control_runs"] = control["own_runs"] * kept, control["control_runs"] * kept
    control["own_events"] = control["own_whole"] = control["control_events"] = 0


@hot
def forget_controls(gear, tables, slot):
    for leg in range(LEGS):
        for gap in (BEFORE, AFTER):
            for column in _columns(gear, tables.trials[slot]["node"]):
                control = tables.controls[slot, leg, gap, column]
                control["odds"] = max(control["odds"], 0)
                control["tainted_until"] = 0
                _fade(control, 0.0)
                _fade(tables.uplinks[slot, column], 0.0)


@inner
def events_in(counts):
    """Runs with a loss that a token bucket does not explain."""
    return counts[SINGLE] + counts[SEVERAL] + counts[ENTIRE] + counts[PARTIAL]


@inner
def missed_at(gear, row, gap):
    """The share of its copies that the gap's far mirror misses."""
    counts, far = row["counts"][gap], row["ahead"] if gap == AFTER and row["ahead"] != HOST else row["node"]
    is_large = has_large_probes(row["arm"]) and not is_of_reply(gear, row)
    lately = missed_share(gear, far, is_large) if far != NONE else 0.0
    own = max(counts[MISSED] / (counts[DUE] + 10), counts[MISSED_BESIDE] / (counts[DUE_BESIDE] + 20))
    return max(lately, own) if far < gear.switches else 0.0


@inner
def is_readable(gear, row, gap, now):
    """Whether the losses there are the switch's or its rival's, and not those of a host, a mirror or sound gear."""
    node, counts = row["node"], row["counts"][gap]
    near, far = (node, row["ahead"]) if gap == AFTER else (row["behind"], node)
    if not counts[PROBES] or near == HOST or near == NONE or missed_at(gear, row, gap) > MOST_MISSED:  # noqa: SIM109
        return False
    misplaced = counts[NEXT] * max(missed_at(gear, row, gap), UNSEEN_MISSED / UNSEEN_DUE)
    if counts[DIED] <= counts[NEXT] and misplaced > MOST_MISPLACED:
        return False
    if counts[DAMAGED] and gap == BEFORE:  # a switch copies a probe as it came in
        return False
    if far == HOST:
        return gear.nodes[node]["has_egress"]
    if row["rack"] == NONE and now < gear.nodes[near]["overrun_until"]:
        return False
    if not counts[ENTIRE] or far == NONE:
        return True
    link = gear.links[port_to(gear, near, far)]
    # A link that routed probes cross is not shut, and a switch that ends no IP-in-IP would have copied these first.
    if gap == BEFORE and row["rack"] == NONE and link["routed_at"] > link["blocked_at"] + SETTLED_S:
        return is_heard(gear, node, now) and missed_share(gear, node, False) < MOST_MISSED
    return link["is_dead"] or now - (link["intact_at"] if row["rack"] == NONE else link["routed_at"]) < WITNESS_S


@inner
def _missed_lately(summary):
    return (summary["missed"] + UNSEEN_MISSED) / (summary["onward"] + UNSEEN_DUE)


@inner
def _misplaced_lately(summary):
    """The share of probes that seem lost in the gap, and were lost just beyond it."""
    return _missed_lately(summary) * summary["next"] / (summary["next"] + summary["onward"] + 1e-9)


@inner
def _add_compared(control, counts, events):
    control["own"], control["own_runs"] = control["own"] + counts[PROBES], control["own_runs"] + counts[RUNS]
    control["own_events"], control["own_whole"] = control["own_events"] + events, control["own_whole"] + counts[ENTIRE]


@hot
def _add_own(gear, tables, slot, row, leg, gap, now):
    counts, trial, missed = row["counts"][gap], tables.trials[slot], missed_at(gear, row, gap)
    hit = counts[SINGLE] + counts[SEVERAL] + counts[ENTIRE] * (counts[SEVERAL] > 0)
    steady = hit * math.log(STEADY_SHARE / FULL_SHARE)
    steady += (counts[LONG_RUNS] - hit) * math.log((1 - STEADY_SHARE) / (1 - FULL_SHARE))
    summary = tables.gaps[slot, leg, gap]
    missed = min(max(missed, _missed_lately(summary)), MOST_MISSED)
    misplaced = counts[NEXT] * missed / (1 - missed)
    summary["probes"], summary["misplaced"] = summary["probes"] + counts[PROBES], summary["misplaced"] + misplaced
    for end in (ENTRY, EXIT):
        other = row["ahead"] if end == EXIT else row["behind"]
        column = UNKNOWN if leg == POOLED and end == EXIT else column_of(gear, row["node"], other, row["nic"])
        # An arm for a whole rack names a NIC only where it lost something.
        sent_by = UNKNOWN if other == HOST and role_of(row["arm"]) != OWN_PORT else column
        for counted in KEPT:
            is_sent = counted <= LONG_PROBES
            tables.counts[slot, leg, gap, end, sent_by if is_sent else column, counted] += counts[counted]
        tables.counts[slot, leg, gap, end, column, MISPLACED] += misplaced
        tables.steady[slot, leg, gap, end, sent_by]["gain"] += steady
        if end == gap:
            _add_compared(tables.controls[slot, leg, gap, column], counts, events_in(counts))
    tables.steady[slot, leg, gap, ENTRY, UPLINKS]["gain"] += steady  # for all ports together
    for column in (UPLINKS, MIRROR):
        compared = counts[ENTIRE] if column == MIRROR else events_in(counts)
        _add_compared(tables.controls[slot, leg, gap, column], counts, compared)
    tables.controls[slot, leg, gap, MIRROR]["control_events"] += counts[DARK] * (
        counts[DARK] > 3 * missed**3 * counts[RUNS] + 1
    )
    if counts[ENTIRE] and now - summary["whole_at"] > SPELL_S:
        summary["whole_spells"], summary["whole_at"] = summary["whole_spells"] + 1, now
    events = events_in(counts) + counts[DAMAGED]
    if events:
        trial["has_news"] = tables.gaps[slot, leg, gap]["has_news"] = True
    rival = row["ahead"] if gap == AFTER else row["behind"]
    if rival < 0 or not gear.nodes[rival]["loss"]:
        each = math.log1p(PROMISE_RATE / (BACKGROUND / 2 + 2 * _misplaced_lately(summary)))
        summary["promise"] += each * (events + counts[ENTIRE]) - PROMISE_RATE * counts[PROBES]
    if leg != POOLED or rival == NONE:  # otherwise it has been counted by its uplink
        gaps = 4 if trial["sending"] == ROUTED else 2
        trial["whole_runs"] += counts[ENTIRE]
        trial["cut_runs"] += events - counts[ENTIRE]
        trial["long_probes"] += counts[LONG_PROBES] / gaps
        trial["lone_runs"] += counts[SINGLE] + counts[ENTIRE] + counts[DAMAGED]
        trial["mixed_runs"] += counts[SEVERAL] + counts[PARTIAL]


@inner
def _add_control(control, probes, runs, events):
    control["control"], control["control_runs"] = control["control"] + probes, control["control_runs"] + runs
    control["control_events"] += events


@inner
def _add_uplink(gear, tables, slot, leaf, probes, runs, events):
    _add_control(tables.uplinks[slot, column_of(gear, tables.trials[slot]["node"], leaf, NONE)], probes, runs, events)
    tables.controls[slot, POOLED, AFTER, UPLINKS]["control_events"] += events


@hot
def _read_own(gear, tables, slot, row, leg, gap, now):
    node, rival = row["node"], row["ahead"] if gap == AFTER else row["behind"]
    summary, counts = tables.gaps[slot, leg, gap], row["counts"][gap]
    summary["stopped"] += counts[NEXT] - MOST_NEXT * (counts[NEXT] + counts[DUE])
    if not is_readable(gear, row, gap, now):
        return
    summary["next"], summary["onward"] = summary["next"] + counts[NEXT], summary["onward"] + counts[DUE]
    summary["missed"] += counts[MISSED]
    for other in (row["behind"], row["ahead"]):  # a link's fault that has been shown must not hide another
        column = column_of(gear, node, other, row["nic"])
        is_lossy = column != UNKNOWN and gear.links[first_port(gear, node, UPPER) + column]["loss"] > 0
        if is_lossy and tables.trials[slot]["stage"] == TRYING:
            return
    column = column_of(gear, node, rival, NONE)
    if column != UNKNOWN and now < tables.controls[slot, leg, gap, column]["tainted_until"]:
        return
    # Late replies come one by one, so only the loopbacks that POOLED is compared with can tell a full queue.
    is_late = row["behind"] == HOST and gear.nodes[node]["is_slow"]
    if (column != UNKNOWN or rival == HOST or row["counts"][gap, DAMAGED]) and not is_late:
        _add_own(gear, tables, slot, row, leg, gap, now)
    if row["behind"] == HOST and now >= tables.controls[slot, POOLED, gap, UNKNOWN]["tainted_until"]:
        _add_own(gear, tables, slot, row, np.int64(POOLED), gap, now)


@inner
def _read_twin(gear, tables, slot, row, leg, gap, now):
    counts, rival = row["counts"][gap], row["ahead"] if gap == AFTER else row["behind"]
    column, events = column_of(gear, tables.trials[slot]["node"], rival, NONE), events_in(counts) + counts[TAIL]
    near = row["node"] if gap == AFTER else rival
    if near >= 0 and row["rack"] == NONE and now < gear.nodes[near]["overrun_until"]:
        return
    if events and (column != UNKNOWN or row["behind"] == HOST):
        tables.trials[slot]["twins_marked_until"] = now + TWINS_MARKED_S
    if column != UNKNOWN:
        _add_control(tables.controls[slot, leg, gap, column], counts[PROBES], counts[RUNS], events)
    is_left_out = column != UNKNOWN and now < tables.controls[slot, leg, gap, column]["tainted_until"]
    if row["behind"] == HOST and gap == AFTER and not is_left_out:
        _add_control(tables.controls[slot, POOLED, gap, UNKNOWN], counts[PROBES], counts[RUNS], events)


@inner
def _read_unpinned(gear, tables, slot, row, now):
    """Hashing deals routed probes out at random, so all of them serve every such trial: as its own or as its twins."""
    trial, leg = tables.trials[slot], BACK if is_of_reply(gear, row) else OUT
    is_alike = has_large_probes(row["arm"]) == has_large_copies(gear, np.int64(trial["node"]))
    is_alike = is_of_census(row["arm"]) or (is_alike and trial["node"] < gear.first_tor)
    is_alike &= trial["traffic"] == site_of(row["arm"])[2]
    for gap in range(2 if is_alike and gear.graph.level[row["node"]] == gear.graph.level[trial["node"]] else 0):
        if row["node"] == trial["node"]:
            _read_own(gear, tables, slot, row, leg, gap, now)
        else:
            _read_twin(gear, tables, slot, row, leg, gap, now)


@hot
def add_passages(gear, tables, passages, now):
    unpinned = 0
    for slot, trial in enumerate(tables.trials):
        if (
            trial["stage"] != FREE
            and trial["sending"] == ROUTED
            and (trial["node"] < gear.first_tor or gear.has_only_census)
        ):
            tables.unpinned[unpinned], unpinned = slot, unpinned + 1
    for row in passages:
        (node, sending, traffic), role = site_of(row["arm"]), role_of(row["arm"])
        if row["rack"] != NONE and (row["node"] < gear.first_tor or is_of_census(row["arm"])):
            for slot in tables.unpinned[: unpinned * (row["node"] != NONE and role in (OWN, TWIN))]:
                _read_unpinned(gear, tables, slot, row, now)
            continue
        slot = signed(tables.slot_of[node, sending, traffic])
        if slot == NONE or row["node"] == NONE or gear.graph.level[row["node"]] != gear.graph.level[node]:
            continue
        leg = BACK if is_of_reply(gear, row) else OUT
        if role == UPLINK:
            before, after = row["counts"][BEFORE], row["counts"][AFTER]
            _add_uplink(gear, tables, slot, row["ahead"], after[PROBES], after[RUNS], events_in(after) + after[TAIL])
            if events_in(after):
                tables.trials[slot]["twins_marked_until"] = now + TWINS_MARKED_S
            _add_control(tables.controls[slot, OUT, BEFORE, MIRROR], before[PROBES], before[RUNS], before[DARK])
        for gap in range(2 if role == OWN or role == OWN_PORT or role == TWIN else 0):  # noqa: SIM109
            if row["node"] == node:
                _read_own(gear, tables, slot, row, leg, gap, now)
            else:
                _read_twin(gear, tables, slot, row, leg, gap, now)


@hot
def add_tallies(gear, tables, tallies, now):
    """An unmarked control may have lost a probe anywhere on its way. Each counts as its rival's, which errs safely."""
    for row in tallies:
        (node, sending, traffic), role = site_of(row["arm"]), role_of(row["arm"])
        slot, lost = tables.slot_of[node, sending, traffic], row["unanswered"]
        trial = tables.trials[slot]
        if slot == NONE or (role != TWIN and role != UPLINK) or now < trial["twins_marked_until"]:
            continue
        hop, probes = gear.graph.level[node] + 2 * (sending == BELOW), row["answered"] + lost
        if role == UPLINK:
            _add_uplink(gear, tables, slot, hop_of(gear, row, hop + 1), probes, probes, lost)
        for gap in range(2 if role == TWIN else 0):
            column = column_of(gear, node, hop_of(gear, row, hop + 2 * gap - 1), NONE)
            _add_control(tables.controls[slot, OUT, gap, column], probes, probes, lost)
        trial["twin_losses"] = max(trial["twin_losses"] + lost - TWIN_LOSS * probes, 0)
        if trial["twin_losses"] > TWIN_LOSSES - 1:
            trial["twin_losses"], trial["twins_marked_until"] = 0, now + TWINS_MARKED_S
            forget_controls(gear, tables, slot)


@inner
def _odds_of_one(own, control):
    """Against the rival, from one loss of the arm's, where it and its control were exposed so much."""
    ratio = min(control / (own + 1e-9), MOST_RATIO)
    return math.log((1 + ratio) / (1 + SPARED * ratio))


@inner
def _compare(control, seconds, kept, now):
    """Returns whether the rival has just been found to lose its control's probes. An outage or a black hole takes a
    run whole, however long it is. So for those losses the two are compared by their runs, and not by their probes."""
    is_news = False
    if control["own_events"] or control["control_events"]:
        by_probes = _odds_of_one(control["own"], control["control"])
        by_runs = _odds_of_one(control["own_runs"], control["control_runs"])
        gain = control["own_whole"] * by_runs + (control["own_events"] - control["own_whole"]) * by_probes
        gain += control["control_events"] * (min(by_probes, by_runs) + math.log(SPARED))
        control["odds"] += min(gain, PASS_ODDS)
        if control["control_events"] and (control["odds"] <= TAINT_ODDS or now < control["tainted_until"]):
            is_news = now >= control["tainted_until"]
            control["odds"], control["tainted_until"] = TAINT_ODDS / 2, now + TAINT_S
    elif control["odds"] < 0 and now >= control["tainted_until"]:  # what a rival lost long ago says nothing now
        control["odds"] *= max(1 - seconds / LATELY_S, 0)
    _fade(control, kept)
    return is_news


@inner
def _weigh_uplinks(gear, tables, slot, kept, now):
    """Replies take any uplink that is open, so their control is only as good as that of the one probed least."""
    node, probes, runs, ways = tables.trials[slot]["node"], np.inf, np.inf, 0
    for port in range(first_port(gear, node, UPPER), first_port(gear, node, LOWER)):
        uplink = tables.uplinks[slot, port - first_port(gear, node, UPPER)]
        link, down = gear.links[port], gear.links[gear.graph.far_port[port]]
        is_routed = max(link["routed_at"], down["routed_at"]) > now - SILENT_S  # its leaf may end no IP-in-IP
        if not is_blocked(gear, port) or link["is_dead"] or is_routed:
            probes, runs, ways = min(probes, uplink["control"]), min(runs, uplink["control_runs"]), ways + 1
        _fade(uplink, kept)
    control = tables.controls[slot, POOLED, AFTER, UPLINKS]
    control["control"], control["control_runs"] = (probes * ways, runs * ways) if ways else (0.0, 0.0)


@inner
def _was_policed(gear, tables, slot, gap, column, now):
    """Whether the column holds what a policer of IP-in-IP dropped before it was noticed."""
    node = np.int64(tables.trials[slot]["node"])
    if column < 0 or tables.trials[slot]["sending"] == ROUTED or not tables.counts[slot, OUT, gap, gap, column, TAIL]:
        return False
    near = node if gap == AFTER else np.int64(gear.graph.peer[first_port(gear, node, UPPER) + column])
    return now < gear.nodes[near]["overrun_until"]


@inner
def _is_explained(gear, tables, slot, leg, gap, column):
    """Whether the column holds losses on a link whose fault another trial has since shown."""
    trial, counts = tables.trials[slot], tables.counts[slot, leg, gap]
    if column < 0 or trial["stage"] != TRYING or not counts[ENTRY, column, DIED] + counts[EXIT, column, DIED]:
        return False
    return gear.links[first_port(gear, trial["node"], UPPER) + column]["loss"] > 0


@inner
def _close_gap(gear, tables, slot, leg, gap, seconds, now):
    summary, kept = tables.gaps[slot, leg, gap], math.exp(-seconds / MOMENT_S)
    # Loss just beyond the gap that has ended would go on hiding loss in it.
    is_spoilt = summary["misplaced"] > 1 + 3 * _misplaced_lately(summary) * summary["probes"] or summary["stopped"] > 1
    for column in _columns(gear, tables.trials[slot]["node"]):
        if _compare(tables.controls[slot, leg, gap, column], seconds, kept, now) and column != MIRROR:
            is_spoilt |= column < 0 or events_in(tables.counts[slot, leg, gap, gap, column]) > 1
        is_spoilt |= _was_policed(gear, tables, slot, gap, column, now)
        is_spoilt |= _is_explained(gear, tables, slot, leg, gap, column)
        for end in (ENTRY, EXIT):
            steady = tables.steady[slot, leg, gap, end, column]
            steady["odds"], steady["gain"] = max(steady["odds"] + min(steady["gain"], STEADY_PASS_ODDS), 0), 0
            summary["steady"] = max(summary["steady"], steady["odds"])
    if summary["has_news"] and now - summary["spell_at"] > SPELL_S:
        summary["spells"], summary["spell_at"] = summary["spells"] + 1, now
    summary["has_news"], kept = False, math.exp(-seconds / BEYOND_S)
    summary["next"], summary["onward"] = summary["next"] * kept, summary["onward"] * kept
    summary["missed"], summary["stopped"] = summary["missed"] * kept, summary["stopped"] * kept
    summary["promise"] = min(summary["promise"], MOST_PROMISE) - PROMISE_DRIFT * seconds
    if is_spoilt or summary["promise"] < 0:
        _clear_gap(gear, tables, slot, leg, gap)


@hot
def close_pass(gear, tables, seconds, now):
    """Compares what the arms and their controls have lost since the last pass."""
    lately = math.exp(-seconds / LATELY_S)
    for slot, trial in enumerate(tables.trials):
        if trial["stage"] == FREE:
            continue
        if trial["sending"] == ROUTED:
            _weigh_uplinks(gear, tables, slot, math.exp(-seconds / MOMENT_S), now)
        trial["promise"] = 0
        for leg in range(LEGS if trial["sending"] == ROUTED else 1):
            for gap in (BEFORE, AFTER):
                _close_gap(gear, tables, slot, leg, gap, seconds, now)
                trial["promise"] = max(trial["promise"], tables.gaps[slot, leg, gap]["promise"])
        trial["lost_at"] = now if trial["has_news"] else trial["lost_at"]
        trial["whole_runs"], trial["cut_runs"] = trial["whole_runs"] * lately, trial["cut_runs"] * lately
        if gear.nodes[trial["node"]]["changed_at"] > trial["counted_from"] or not trial["promise"]:
            clear(gear, tables, slot, now)
