"""Each trial's table of counts, and the loops that fill it in. `verdict.py` reads nothing else.

A lost probe is placed in a gap between two mirror points. One is the suspect's, so the loss has at most one other
possible owner: its *rival*, the neighbour across the gap. Each arm has a twin with the same route through that
neighbour, and a sibling in the suspect's place. If the neighbour is what loses probes, the twin loses as many.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner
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
    first_port,
    is_blocked,
    is_heard,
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
KEPT = (RUNS, LONG_RUNS, PROBES, DIED, SINGLE, SEVERAL, TAIL, ENTIRE, PARTIAL, DAMAGED, LONELY)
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
LEAST_MISSED = 0.01  # derived: and each is taken to miss so many, since only its last 300 copies are counted
MOST_MISPLACED = 0.25  # chosen: a reading is left out if loss just beyond may have put so many losses in it
WITNESS_S = 0.06  # chosen: a round and a half. A run that died whole counts only if others got over its link so lately
SPELL_S = 0.07  # chosen: over a round, so that one moment is never two spells
FULL_SHARE, STEADY_SHARE = 0.22, 0.55  # chosen: of runs, the most that a full queue hits; and what a loud fault does
STEADY_PASS_ODDS = 5.0  # chosen: as PASS_ODDS
TWIN_LOSSES = 3  # chosen: after so many, a trial's twins are marked, to learn where they are lost
PROMISE_RATE, EVENT_PROMISE, MOST_PROMISE = 2e-4, 1.9, 12.0  # chosen: a running test of loss at that rate
PROMISE_DRIFT = 0.5  # chosen: a second, so that a trial which gets no probes ends

FREE, TRYING, REFINING = range(3)
TRIAL = np.dtype(
    [
        ("began_at", "f8"),
        ("counted_from", "f8"),  # when its table was last cleared
        ("lost_at", "f8"),
        ("lingers_until", "f8"),
        ("node", "i4"),
        ("promise", "f4"),  # the log of the odds that it is losing probes at all. Its table is cleared at 0
        ("twin_losses", "f4"),
        ("whole_runs", "f4"),  # lost, fading; and those that lost a part
        ("cut_runs", "f4"),
        ("long_probes", "f4"),  # these three are since it began
        ("lone_runs", "f4"),  # that lost what a queue seldom takes: one probe amid witnesses, or all
        ("mixed_runs", "f4"),  # and those with any other loss
        ("stage", "u1"),
        ("sending", "u1"),
        ("traffic", "u1"),
        ("has_news", "?"),
        ("has_lost", "u1", (LEGS, 2)),  # by leg and gap
    ],
    align=True,
)
CONTROL = np.dtype(
    [
        ("tainted_until", "f8"),
        ("odds", "f4"),  # that the arms lose there and their controls do not, against both losing alike
        ("own", "f4"),  # probes of the moment
        ("control", "f4"),
        ("own_events", "f4"),  # since the last pass
        ("control_events", "f4"),
    ],
    align=True,
)
STEADY = np.dtype([("odds", "f4"), ("gain", "f4")])  # that most long runs lose a probe; since the last pass
# `next` and `onward` are the probes that got to its far point, and were last seen there or were not; of all readings.
GAP = np.dtype(
    [("spell_at", "f8"), ("spells", "i4"), ("steady", "f4"), ("has_news", "?"), ("next", "f4"), ("onward", "f4")],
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
    uplinks: np.ndarray  # by column: the probes of the moment that UPLINK arms have sent over it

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
            np.zeros((slots, columns), np.float32),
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
    summary["spells"] = summary["steady"] = summary["next"] = summary["onward"] = 0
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


@hot
def forget_controls(gear, tables, slot):
    for leg in range(LEGS):
        for gap in (BEFORE, AFTER):
            for column in _columns(gear, tables.trials[slot]["node"]):
                control = tables.controls[slot, leg, gap, column]
                control["odds"] = max(control["odds"], 0)
                control["tainted_until"] = control["control_events"] = control["own_events"] = 0
                control["own"] = control["control"] = tables.uplinks[slot, column] = 0


@inner
def events_in(counts):
    """Runs with a loss that a token bucket does not explain."""
    return counts[SINGLE] + counts[SEVERAL] + counts[ENTIRE] + counts[PARTIAL]


@inner
def missed_at(gear, row, gap):
    """The share of its copies that the gap's far mirror misses."""
    counts, far = row["counts"][gap], row["ahead"] if gap == AFTER and row["ahead"] != HOST else row["node"]
    is_large = has_large_probes(row["arm"]) and (row["rack"] == NONE or row["hop"] < gear.levels)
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
    if counts[DIED] <= counts[NEXT] and counts[NEXT] * max(missed_at(gear, row, gap), LEAST_MISSED) > MOST_MISPLACED:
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
def _add_own(gear, tables, slot, row, leg, gap):
    counts, trial, missed = row["counts"][gap], tables.trials[slot], missed_at(gear, row, gap)
    hit = counts[SINGLE] + counts[SEVERAL] + counts[ENTIRE] * (counts[SEVERAL] > 0)
    steady = hit * math.log(STEADY_SHARE / FULL_SHARE)
    steady += (counts[LONG_RUNS] - hit) * math.log((1 - STEADY_SHARE) / (1 - FULL_SHARE))
    missed = max(missed, LEAST_MISSED)
    for end in (ENTRY, EXIT):
        other = row["ahead"] if end == EXIT else row["behind"]
        column = UNKNOWN if leg == POOLED and end == EXIT else column_of(gear, row["node"], other, row["nic"])
        # An arm for a whole rack names a NIC only where it lost something.
        sent_by = UNKNOWN if other == HOST and role_of(row["arm"]) != OWN_PORT else column
        for counted in KEPT:
            is_sent = counted <= PROBES
            tables.counts[slot, leg, gap, end, sent_by if is_sent else column, counted] += counts[counted]
        tables.counts[slot, leg, gap, end, column, MISPLACED] += counts[NEXT] * missed / (1 - missed)
        tables.steady[slot, leg, gap, end, sent_by]["gain"] += steady
        if end == gap:
            control = tables.controls[slot, leg, gap, column]
            control["own"] += counts[PROBES]
            control["own_events"] += events_in(counts)
    tables.steady[slot, leg, gap, ENTRY, UPLINKS]["gain"] += steady  # for all ports together
    for column in (UPLINKS, MIRROR):
        tables.controls[slot, leg, gap, column]["own"] += counts[PROBES]
        tables.controls[slot, leg, gap, column]["own_events"] += (
            counts[ENTIRE] if column == MIRROR else events_in(counts)
        )
    tables.controls[slot, leg, gap, MIRROR]["control_events"] += counts[DARK] * (
        counts[DARK] > 3 * missed**3 * counts[RUNS] + 1
    )
    events = events_in(counts) + counts[DAMAGED]
    if events:
        trial["has_lost"][leg, gap] = trial["has_news"] = tables.gaps[slot, leg, gap]["has_news"] = True
    if leg != POOLED:
        rival = row["ahead"] if gap == AFTER else row["behind"]
        is_known = rival >= 0 and gear.nodes[rival]["loss"] > 0
        beyond_chance = max(events + counts[ENTIRE] - 2 * counts[NEXT] * missed, 0) * (not is_known)
        gaps = 4 if trial["sending"] == ROUTED else 2
        trial["promise"] += EVENT_PROMISE * beyond_chance - PROMISE_RATE * counts[PROBES] / gaps
        trial["whole_runs"] += counts[ENTIRE]
        trial["cut_runs"] += events - counts[ENTIRE]
        trial["long_probes"] += counts[LONG_PROBES] / gaps
        trial["lone_runs"] += counts[SINGLE] + counts[ENTIRE] + counts[DAMAGED]
        trial["mixed_runs"] += counts[SEVERAL] + counts[PARTIAL]


@inner
def _add_control(control, probes, events):
    control["control"] += probes
    control["control_events"] += events


@inner
def _add_uplink(gear, tables, slot, leaf, probes, events):
    tables.uplinks[slot, column_of(gear, tables.trials[slot]["node"], leaf, NONE)] += probes
    tables.controls[slot, POOLED, AFTER, UPLINKS]["control_events"] += events


@inner
def _read_own(gear, tables, slot, row, leg, gap, now):
    node, rival = row["node"], row["ahead"] if gap == AFTER else row["behind"]
    tables.gaps[slot, leg, gap]["next"] += row["counts"][gap, NEXT]
    tables.gaps[slot, leg, gap]["onward"] += row["counts"][gap, DUE]
    if not is_readable(gear, row, gap, now):
        return
    for other in (row["behind"], row["ahead"]):  # a link's fault that has been shown must not hide another
        column = column_of(gear, node, other, row["nic"])
        is_lossy = column != UNKNOWN and gear.links[first_port(gear, node, UPPER) + column]["loss"] > 0
        if is_lossy and tables.trials[slot]["stage"] == TRYING:
            return
    column = column_of(gear, node, rival, NONE)
    if column != UNKNOWN and now < tables.controls[slot, leg, gap, column]["tainted_until"]:
        return
    if column != UNKNOWN or rival == HOST or row["counts"][gap, DAMAGED]:
        _add_own(gear, tables, slot, row, leg, gap)
    if row["behind"] == HOST and now >= tables.controls[slot, POOLED, gap, UNKNOWN]["tainted_until"]:
        _add_own(gear, tables, slot, row, POOLED, gap)


@inner
def _read_twin(gear, tables, slot, row, leg, gap, now):
    counts, rival = row["counts"][gap], row["ahead"] if gap == AFTER else row["behind"]
    column, events = column_of(gear, tables.trials[slot]["node"], rival, NONE), events_in(counts) + counts[TAIL]
    near = row["node"] if gap == AFTER else rival
    if near >= 0 and row["rack"] == NONE and near != rival and now < gear.nodes[near]["overrun_until"]:
        return
    if column != UNKNOWN:
        _add_control(tables.controls[slot, leg, gap, column], counts[PROBES], events)
    is_left_out = column != UNKNOWN and now < tables.controls[slot, leg, gap, column]["tainted_until"]
    if row["behind"] == HOST and gap == AFTER and not is_left_out:
        _add_control(tables.controls[slot, POOLED, gap, UNKNOWN], counts[PROBES], events)


@hot
def add_passages(gear, tables, passages, now):
    for row in passages:
        (node, sending, traffic), role = site_of(row["arm"]), role_of(row["arm"])
        slot = tables.slot_of[node, sending, traffic]
        if slot == NONE or row["node"] == NONE or gear.graph.level[row["node"]] != gear.graph.level[node]:
            continue
        leg = BACK if row["rack"] != NONE and row["hop"] >= gear.levels else OUT
        if role == UPLINK:
            before, after = row["counts"][BEFORE], row["counts"][AFTER]
            _add_uplink(gear, tables, slot, row["ahead"], after[PROBES], events_in(after) + after[TAIL])
            _add_control(tables.controls[slot, OUT, BEFORE, MIRROR], before[PROBES], before[DARK])
        for gap in range(2 if role == OWN or role == OWN_PORT or role == TWIN else 0):  # noqa: SIM109
            if row["node"] == node:
                _read_own(gear, tables, slot, row, leg, gap, now)
            else:
                _read_twin(gear, tables, slot, row, leg, gap, now)


@hot
def add_tallies(gear, tables, tallies):
    """An unmarked control may have lost a probe anywhere on its way. Each counts as its rival's, which errs safely."""
    for row in tallies:
        (node, sending, traffic), role = site_of(row["arm"]), role_of(row["arm"])
        slot, lost = tables.slot_of[node, sending, traffic], row["unanswered"]
        if slot == NONE or (role != TWIN and role != UPLINK) or tables.trials[slot]["twin_losses"] >= TWIN_LOSSES:
            continue
        hop, probes = gear.graph.level[node] + 2 * (sending == BELOW), row["answered"] + lost
        if role == UPLINK:
            _add_uplink(gear, tables, slot, hop_of(gear, row, hop + 1), probes, lost)
        for gap in range(2 if role == TWIN else 0):
            column = column_of(gear, node, hop_of(gear, row, hop + 2 * gap - 1), NONE)
            _add_control(tables.controls[slot, OUT, gap, column], probes, lost)
        tables.trials[slot]["twin_losses"] += lost
        if tables.trials[slot]["twin_losses"] >= TWIN_LOSSES:
            forget_controls(gear, tables, slot)


@inner
def _compare(control, kept, now):
    """Returns whether the rival has just been found to lose its control's probes."""
    is_news = False
    if control["own_events"] or control["control_events"]:
        ratio = min(control["control"] / (control["own"] + 1e-9), MOST_RATIO)
        each = math.log((1 + ratio) / (1 + SPARED * ratio))
        gain = (control["own_events"] + control["control_events"]) * each + control["control_events"] * math.log(SPARED)
        control["odds"] += min(gain, PASS_ODDS)
        if control["control_events"] and (control["odds"] <= TAINT_ODDS or now < control["tainted_until"]):
            is_news = now >= control["tainted_until"]
            control["odds"], control["tainted_until"] = TAINT_ODDS / 2, now + TAINT_S
    control["own"], control["control"] = control["own"] * kept, control["control"] * kept
    control["own_events"] = control["control_events"] = 0
    return is_news


@inner
def _weigh_uplinks(gear, tables, slot, kept):
    """Replies take any uplink that is open, so their control is only as good as that of the one probed least."""
    node, least, ways = tables.trials[slot]["node"], np.inf, 0
    for port in range(first_port(gear, node, UPPER), first_port(gear, node, LOWER)):
        column = port - first_port(gear, node, UPPER)
        if not is_blocked(gear, port) or gear.links[port]["is_dead"]:
            least, ways = min(least, tables.uplinks[slot, column]), ways + 1
        tables.uplinks[slot, column] *= kept
    tables.controls[slot, POOLED, AFTER, UPLINKS]["control"] = least * ways if ways else 0


@inner
def _close_gap(gear, tables, slot, leg, gap, kept, now):
    summary, is_spoilt = tables.gaps[slot, leg, gap], False
    for column in _columns(gear, tables.trials[slot]["node"]):
        if _compare(tables.controls[slot, leg, gap, column], kept, now) and column != MIRROR:
            is_spoilt |= column < 0 or events_in(tables.counts[slot, leg, gap, gap, column]) > 1
        for end in (ENTRY, EXIT):
            steady = tables.steady[slot, leg, gap, end, column]
            steady["odds"], steady["gain"] = max(steady["odds"] + min(steady["gain"], STEADY_PASS_ODDS), 0), 0
            summary["steady"] = max(summary["steady"], steady["odds"])
    if summary["has_news"] and now - summary["spell_at"] > SPELL_S:
        summary["spells"], summary["spell_at"] = summary["spells"] + 1, now
    summary["has_news"] = False
    if is_spoilt:
        _clear_gap(gear, tables, slot, leg, gap)
    return is_spoilt


@hot
def close_pass(gear, tables, seconds, now):
    """Compares what the arms and their controls have lost since the last pass."""
    kept, lately = math.exp(-seconds / MOMENT_S), math.exp(-seconds / LATELY_S)
    for slot, trial in enumerate(tables.trials):
        if trial["stage"] == FREE:
            continue
        if trial["sending"] == ROUTED:
            _weigh_uplinks(gear, tables, slot, kept)
        for leg in range(LEGS if trial["sending"] == ROUTED else 1):
            for gap in (BEFORE, AFTER):
                if _close_gap(gear, tables, slot, leg, gap, kept, now):
                    trial["promise"] = min(trial["promise"], EVENT_PROMISE)
        trial["lost_at"] = now if trial["has_news"] else trial["lost_at"]
        trial["promise"] = min(trial["promise"], MOST_PROMISE) - PROMISE_DRIFT * seconds
        trial["whole_runs"], trial["cut_runs"] = trial["whole_runs"] * lately, trial["cut_runs"] * lately
        is_outdated = gear.nodes[trial["node"]]["changed_at"] > trial["counted_from"]
        if is_outdated or trial["promise"] < 0:
            clear(gear, tables, slot, now)
