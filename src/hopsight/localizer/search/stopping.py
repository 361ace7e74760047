"""Whether a trial has counted enough of the right probes to end, or to begin its count again."""

import math

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import changed, new_fault
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.members import is_on_bundle, over_all_members
from hopsight.localizer.evidence.places import ALL, BY_ALL, PROBES
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.controls import lost_at_hosts
from hopsight.localizer.inference.even_uplinks import needs_count_by_uplink
from hopsight.localizer.inference.fit import probed_at_port, probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.tuning import (
    BACKGROUND,
    CLEAR_ODDS,
    COPY_MARGIN,
    ENOUGH,
    LEAST_EVENTS,
    LIMIT_SHARE,
    RECENT_S,
    SILENT_S,
    SMALL_SHARE,
)
from hopsight.topology.graph import BOUNCE, LOWER, UP


def odds_of_loss(events: float, probed: float, sought: float) -> float:
    """The odds of the `sought` rate against background."""
    return float(events * math.log(sought / BACKGROUND) - probed * (sought - BACKGROUND))


def is_due_second_count(trial: Trial) -> bool:
    """Whether a suspect that seems clear is counted once more, since the screen and its first losses both pointed to
    it. Its count may span a gap between two outages, or in the copies. Once cleared, its loss is taken for noise."""
    return trial.is_strong and trial.lost_at > trial.staged_at and not (trial.was_recounted or trial.is_congested)


def may_eat_replies(evidence: Evidence, trial: Trial) -> bool:
    """Whether a ToR's hosts seem to lose a few probes. It may be dropping their replies with the copies, which only
    loopbacks can show."""
    if trial.aim.way == BOUNCE or trial.is_promising or not evidence.can_loop[trial.node]:
        return False
    lost = lost_at_hosts(new_fault(trial.node), evidence.log.since(trial.first_row), 0.0)
    return bool(LEAST_EVENTS / 2 <= lost < ENOUGH)


def probes_through(evidence: Evidence, node: int) -> float:
    return float(evidence.places.own(node)[ALL, :, PROBES].sum())


def has_overrun_mirror(evidence: Evidence, trial: Trial, now: float) -> bool:
    """Whether the trial has counted far more probes than can have been copied, as when a policer is first met. Those
    would clear it, or make its loss read too low to page."""
    limit = evidence.policers.limits[COPIES, trial.node]
    if math.isinf(limit) or (trial.lead is not None and trial.lead["events"] > 2 * LEAST_EVENTS):
        return False
    return bool(
        probes_through(evidence, trial.node) > COPY_MARGIN * limit / LIMIT_SHARE * (now - trial.began_at + RECENT_S)
    )


def spans_start_of_gaps(evidence: Evidence, trial: Trial, now: float) -> bool:
    """Whether the trial's count began before its mirror was known to have gaps. The probes of the first gap were all
    counted, and what the switch lost of them seems dropped before its copy. Its loss would read too low, or not be
    proved."""
    if not (is_flickering := evidence.mirrors.is_flickering[trial.node]):
        trial.steady_at = now
    return bool(is_flickering and trial.is_promising and trial.steady_at >= trial.began_at)


def has_stopped(evidence: Evidence, trial: Trial) -> bool:
    """Whether the trial's losses were a burst, as when a policer is first met. Those can prove nothing now, and they
    would keep it from being cleared, or hide a quiet fault."""
    if trial.lead is None or not trial.is_promising or trial.lost_at < trial.began_at:
        return False
    missing = trial.lead["events"] * (probes_through(evidence, trial.node) / (trial.crossed_by_then + 1) - 1)
    gap_s = SILENT_S if trial.lead["pattern"] == OUTAGE else SILENT_S / 2  # a late prober's probes meet few outages
    return bool(trial.weighed_at - trial.lost_at > gap_s and missing > 2 * LEAST_EVENTS)


def has_enough(evidence: Evidence, trial: Trial, now: float) -> bool:
    """Whether more losses would add nothing, so that the count should begin again: the first may date from before a
    neighbour's fault was known. But a count by uplink takes many hundreds; and behind a policed mirror, where it
    takes seconds to count again, outages are told from the switch's own sound gear only by about twice as many."""
    is_full = evidence.news[trial.node] > 2 * ENOUGH and now - trial.began_at > 2
    if not is_full or trial.lead is None or trial.lead["events"] <= ENOUGH:
        return False
    is_outage = trial.fault is None and trial.lead["pattern"] == OUTAGE and trial.rival == trial.node
    if is_outage and trial.lead["events"] < 2 * ENOUGH and math.isfinite(evidence.policers.copy_limits_of(trial.node)):
        return False
    is_thin = trial.lead["events"] * trial.lead["rate"] < 2 * ENOUGH  # that count's odds are about half of this
    return not (trial.fault is None and is_thin and needs_count_by_uplink(evidence.known, trial.lead))


def _telling_probes(evidence: Evidence, followed: Followed) -> np.void:
    """The fault, narrowed to the probes that can show its end. Without loopbacks only replies go up, which are
    small, and it may have been shown on large probes alone."""
    fault = followed.fault
    telling = changed(over_all_members(evidence.places, fault), traffic=followed.traffic)
    if not followed.takes_small and (is_on_bundle(evidence.places, fault) or not evidence.can_loop_at(fault)):
        telling["sort"] |= followed.aim.cell & LARGE
    return telling


def count_telling(evidence: Evidence, followed: Followed, looks_shut: bool, now: float) -> float:
    """The probes that have crossed the fault's place, each as far as its loss would have been told."""
    fault = _telling_probes(evidence, followed)
    node, mirrors, counted = int(fault["node"]), evidence.mirrors, changed(fault)
    is_silent = evidence.has_silent_host(int(fault["port"]), now)  # it may be off, and then carries nothing
    count = probed_at_port if is_silent else probed_by
    if not mirrors.is_heard(now, node) and mirrors.in_view[node].max() < 1:
        counted["mode"] = EATEN  # one that was a little lossy before it stopped reads as policed
    looped = changed(counted, sort=counted["sort"] | PINNED)
    probed, loopbacks = count(evidence.places, counted), count(evidence.places, looped)
    if followed.aim.way != UP and evidence.needs_replies(fault):
        routed, (before, told) = probed - loopbacks, followed.count.routed
        if abs(routed - before) > SMALL_SHARE:  # and not by rounding
            told = min(told + max(routed - before, 0) * evidence.share_answering(fault, now), routed)
            followed.count.routed = routed, told
        probed = loopbacks + told
    return probed - loopbacks * looks_shut


def may_go_on_unnamed(evidence: Evidence, trial: Trial, followed: Followed, now: float) -> bool:
    """Whether the fault may go on in losses that are never weighed against it, where only routed probes can show it:
    runs that vanish at a ToR that sends no copies, and replies that a switch drops without a copy, since none says
    where they went next. The probes that get through are counted for it all the same."""
    fault, probed = followed.fault, followed.count.probed
    way, can_loop = followed.aim.way, evidence.can_loop_at(fault)
    if can_loop and (trial.node < evidence.site.fabric.first_tor or way == BOUNCE):
        return False
    unplaced = evidence.unplaced.since(trial.began_at)
    found = [(unplaced, could_lose(evidence.places, fault, unplaced))]
    leaves_no_copy = fault["mode"] == EATEN or not evidence.mirrors.is_heard(now, trial.node)
    if leaves_no_copy and not can_loop and way >> 1 == LOWER and fault["slot"] != BY_ALL:
        logged, is_there = evidence.log.since(trial.first_row), found[0][1] | evidence.lost_below(fault, unplaced, now)
        found = [(unplaced, is_there), (logged, evidence.lost_below(fault, logged, now))]
    events = sum(float(_in_units_of(fault, rows["loss"]) @ is_so) for rows, is_so in found if np.count_nonzero(is_so))
    is_beyond_chance = events > 1.5 and odds_against(events / max(probed, events), BACKGROUND, events) > CLEAR_ODDS
    return is_beyond_chance and any((rows["at"][is_so] > now - RECENT_S).any() for rows, is_so in found)


def _in_units_of(fault: np.void, losses: np.ndarray) -> np.ndarray:
    """Each loss's events, in runs if the fault takes whole runs. One stray probe is only a small part of one."""
    share = losses["together"] / losses["arrived"].clip(1)
    return losses["events"] * (share if fault["pattern"] in (OUTAGE, FLOWS) else 1)
