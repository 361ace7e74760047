"""What a trial's latest weighing says of where to look next."""

import math

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.messages import HELD, LARGE, PINNED, SCATTERED, SLOW_HOST, TAIL, WHOLE_RUN
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, changed
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN, hops_at, last_hops, take
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_SIDE, ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.elsewhere import is_narrow, may_be_there, weigh_elsewhere
from hopsight.localizer.inference.experiment.table import shared_stage
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.last_uplink import is_last_way_down
from hopsight.localizer.inference.look_alikes import may_be_hosts
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.policed import fits_a_policer, may_be_policers
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.retest import only_port
from hopsight.localizer.search.screen import LOUDER, QUIETER
from hopsight.localizer.search.suspect import is_promising
from hopsight.localizer.search.trial import Aim, Trial
from hopsight.localizer.tuning import (
    ACTIVE_S,
    CLEAR_ODDS,
    ENOUGH,
    GROSS_LOSS,
    KNOWN_MARGIN,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    QUIET_S,
    RECENT_S,
    RIVAL_ODDS,
    SILENT_S,
    SMALL_SHARE,
    SURE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import BOUNCE, NONE, UP, UPPER


def is_past_burst(weighing: Weighing, now: float) -> bool:
    """Whether the lead is of whole runs that another cause explains better, and that have all but stopped. They would
    go on being the best fit, and hide a quiet fault for as long as they were counted."""
    if weighing.margin >= 0 or weighing.fault["pattern"] != OUTAGE or not is_promising(weighing.fault):
        return False
    events = weighing.own_events
    return bool(
        events[weighing.rows["at"] > now - SILENT_S / 2].sum() < (events.sum() - LEAST_EVENTS / 2) / WIDE_MARGIN
    )


def aim_at(weighing: Weighing) -> Aim:
    """Aims at probes like the last that the suspect surely lost, and at small ones if it has lost some. One that a host
    may have lost proves nothing, so any other comes first."""
    fault, is_own = weighing.fault, weighing.shares >= weighing.shares.max() / 2
    is_telling = is_own & ~may_be_hosts(weighing)
    number = np.flatnonzero(is_telling if is_telling.any() else is_own)[-1]
    row, at = weighing.rows[number], weighing.hops[number]
    hop, stage = row["path"][at], int(fault["slot"]) & 1
    way, cell = int(hop["way"]), int(hop["cell"])
    if fault["slot"] >= BY_SIDE and cell & PINNED and way >> 1 - stage & 1 == UPPER:
        way = BOUNCE  # which is enough to test the side that faces the probers
    weights = weighing.shares + 1e-9
    is_large = weights @ weighing.rows["loss"]["large"] > 0.75 * weights.sum() or fault["sort"] & LARGE
    side = int(hop["way"]) >> 1 if fault["mode"] == EATEN else int(hop["way"]) & 1
    is_shared = (
        row["path"][at + (-1 if fault["mode"] == EATEN else 1) if at < row["hops"] - 1 else at]["weights"][:2].max()
        > 0.5
    )
    port = int(hop["ports"][stage]) if fault["slot"] >= BY_CHIP and fault["events"] > LEAST_EVENTS - 1 else NONE
    cell, side = cell if is_large else cell & ~LARGE, side if is_shared else NONE
    return Aim(way, cell, port, side, _port_to_only_prober(weighing), only_port=only_port(weighing))


def _port_to_only_prober(weighing: Weighing) -> int:
    """The port to the one prober whose probes alone the fault takes, or NONE. No fault is fitted to such a link."""
    hops, ports, is_own = weighing.hops, weighing.own_hops["ports"], weighing.shares > 0.5
    is_first, is_last = hops == 1, hops == weighing.rows["hops"] - 2
    if not np.count_nonzero(is_first | is_last):
        return NONE
    ports = np.where(is_first, ports[:, ENTERING], np.where(is_last, ports[:, LEAVING], NONE))[is_own]
    counts = np.bincount(ports + 1, minlength=1)
    return int(counts.argmax()) - 1 if counts.max() >= max(SURE * len(ports), LEAST_EVENTS) else NONE


def needs_far_end(evidence: Evidence, trial: Trial) -> bool:
    """Whether the far end of the lead's link must be tried too, since it could always have lost the same probes."""
    lead, port = trial.lead, trial.aim.port
    if lead is None or trial.wait is not Wait.rival:
        return lead is not None and trial.wait is Wait.far_end
    is_rivals = NONE != lead["port"] == port and evidence.site.graph.peer[port] == trial.rival
    if not (is_rivals and trial.is_doubted):
        return False
    # Without loopbacks the screen hears nothing of a switch that eats whole runs, since no copy shows their way.
    is_unscreened = lead["rate"] > SURE and not evidence.can_loop[trial.rival]
    return bool(is_unscreened or is_last_way_down(evidence.known, port))


def is_taken_on_way_home(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether a top switch or prober with no known fault is given a suspect's many losses. Behind a policed mirror it
    fits as well for as long as the suspect's probes are all that cross it, so it must be tried too."""
    rival, is_next_to_copy = weighing.rival, weighing.own_hops["weights"][:, SHOWN] == 1
    if rival == NONE or evidence.site.graph.level[rival] > 0 or evidence.known.faults["rate"][rival]:
        return False
    is_scattered = weighing.rows["loss"]["flags"] & SCATTERED > 0
    is_many = weighing.rows["loss"]["events"] @ (is_next_to_copy & is_scattered) > ENOUGH / WIDE_MARGIN
    return bool(is_many and weighing.fault["mode"] == SHOWN and evidence.policers.limit_any_mirror)


def may_be_worse_for_large(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether a fault that reads as a warning's may be due a page for its large probes, as with bit errors."""
    fault, critical = changed(weighing.fault), evidence.site.alerting.critical
    if fault["pattern"] != RANDOM or fault["rate"] > critical / 2 or fault["sort"] & LARGE:
        return False
    hops = weighing.own_hops
    if fault["node"] >= evidence.site.fabric.first_tor and (hops["way"] == UP).all():
        return False  # a reply is always small
    fault["sort"] |= LARGE
    lost = weighing.rows["loss"]["probes"] @ (weighing.shares * (hops["cell"] & LARGE > 0))
    spared = probed_by(evidence.places, fault) * (critical - fault["rate"])
    return bool(lost * math.log(critical / fault["rate"]) - spared > -2 * CLEAR_ODDS)


def _is_placed_at(fault: np.void, rows: np.ndarray) -> np.ndarray:
    """For each row: whether its copies end just where the fault would end them."""
    return np.asarray(hops_at(rows, rows["seen_at"] + (fault["mode"] == EATEN))["node"] == fault["node"])


def _keeps_to_one_neighbour(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether all that a wide fault could lately have lost lies on the link to one neighbour, though its
    other links were being probed in the same moments."""
    step, stage = int(fault["mode"] == EATEN), shared_stage(fault)
    rows = evidence.log.near(fault["node"], now - ACTIVE_S)
    rows = take(rows, could_lose(evidence.places, fault, rows) & _is_placed_at(fault, rows))
    ports = np.unique(rows["path"]["ports"][np.arange(len(rows)), rows["seen_at"] + step, stage])
    if len(ports) != 1 or ports[0] == NONE or evidence.site.graph.far_port[ports[0]] == NONE:
        return False
    probed = rows["probed"][:, step, :, :, PROBES].sum(axis=2).clip(RUN)
    return bool(
        rows["loss"]["events"]
        @ np.log(probed[:, [fault["slot"], BY_SIDE + stage]].min(axis=1) / probed[:, BY_PORT + stage])
        > RIVAL_ODDS
    )


def _may_be_own(evidence: Evidence, followed: Followed, lead: np.void, rows: np.ndarray) -> np.ndarray:
    """For each row: whether the fault could have lost it, were it to hit every class and size.

    The last probe of a run could have been lost anywhere beyond its last copy, so it counts only if its copies end at
    the fault. A policer, which a new owner may have yet to learn of, cuts runs of loopbacks short and takes nothing
    else. Quiet random loss does not cut runs, and a fault that took routed probes would take those again.
    """
    fault = followed.fault
    wide, losses = changed(fault, traffic=ANY, sort=0), rows["loss"]
    is_like = _is_placed_at(wide, rows) | (losses["flags"] & TAIL == 0)
    if fault["pattern"] == RANDOM and fault["rate"] < LOUD and lead["rate"] < GROSS_LOSS:
        is_like &= ~fits_a_policer(losses) | (losses["together"] == 1)
    elif fault["pattern"] == OUTAGE and followed.took_routed and lead["rate"] < GROSS_LOSS:
        is_like &= ~fits_a_policer(losses)
    return np.asarray(could_lose(evidence.places, wide, rows) & is_like)


def _is_elsewhere(evidence: Evidence, trial: Trial, followed: Followed, weighing: Weighing, sought: float) -> bool:
    """Whether a new lead says nothing of the fault. The fault's own losses are counted from the log, since a weighing
    holds only those that its lead could have had."""
    pattern, by_policer = weighing.fault["pattern"], weighing.shares @ fits_a_policer(weighing.rows["loss"])
    is_like_gear = pattern == QUEUE or (pattern == OUTAGE and by_policer > LARGE_SHARE * weighing.shares.sum())
    if weighing.margin >= RIVAL_ODDS and not is_like_gear:
        return False
    fault, logged = followed.fault, evidence.log.near(followed.fault["node"], first=trial.first_row)
    is_own = _may_be_own(evidence, followed, weighing.fault, logged)
    lost = float(logged["loss"]["probes" if fault["pattern"] == RANDOM else "events"] @ is_own)
    return bool(lost <= min(SMALL_SHARE * weighing.fault["events"], sought / 2 * probed_by(evidence.places, fault)))


def is_of_another_kind(evidence: Evidence, fault: np.void, weighing: Weighing) -> bool:
    """Whether whole runs are being lost, perhaps by another switch, where the fault took a probe here and there."""
    lead = weighing.fault
    is_unlike = (fault["pattern"], lead["pattern"]) == (RANDOM, OUTAGE) and weighing.margin < RIVAL_ODDS
    is_light = max(fault["rate"], lead["rate"]) < GROSS_LOSS
    return bool(is_unlike and is_light and evidence.flows.rules_out_black_hole(int(fault["node"])))


def is_of_slow_hosts(weighing: Weighing) -> bool:
    """Whether the lead is unproved, and most of its probes were for hosts that are known to be slow just now."""
    losses = weighing.rows["loss"]
    of_slow = losses["probes"] @ (weighing.shares * (losses["flags"] & SLOW_HOST > 0))
    return bool(weighing.margin < 0 and of_slow > LARGE_SHARE * (losses["probes"] @ weighing.shares))


def note_recurrence(evidence: Evidence, trial: Trial, followed: Followed, weighing: Weighing, sought: float) -> None:
    """Notes how much of a new lead may be the followed fault's. A port's few probes must not be set against the whole
    switch's background. Nor does random loss go on just because a policer beside it takes whole runs."""
    fault, rows, spell_s = followed.fault, weighing.rows, followed.spell.seconds
    events = weighing.own_events
    is_there = may_be_there(evidence.places, fault, rows) if is_narrow(fault) else np.ones(len(rows), bool)
    followed.is_elsewhere = trial.is_promising and _is_elsewhere(evidence, trial, followed, weighing, sought)
    is_unproved = trial.is_promising and weighing.margin < RIVAL_ODDS
    if is_unproved and followed.took_several_links and _keeps_to_one_neighbour(evidence, fault, trial.weighed_at):
        followed.is_elsewhere, is_there[:] = True, False
    elif followed.is_short_of_odds and not trial.is_promising:  # nor one way's probes against the strays of all ways
        is_there &= could_lose(evidence.places, fault, rows)
    elif followed.is_elsewhere and spell_s > QUIET_S:
        is_there &= _may_be_own(evidence, followed, weighing.fault, rows)
    if weighing.fault["pattern"] == OUTAGE != fault["pattern"] and fault["rate"] < 1 / 2:
        is_there &= events @ may_be_policers(evidence, rows) < LARGE_SHARE * events.sum()
    followed.count.share_of_lead = float(events[is_there].sum() / events.sum()) if events.sum() else 1.0
    if fault["node"] < evidence.site.fabric.first_tor and evidence.can_loop_at(fault):
        # With its ToR's copies lost, a stalled host's probe seems lost here. A fault would take loopbacks too.
        is_there &= rows["loss"]["flags"] & SLOW_HOST == 0
    in_spell = events @ (rows["at"] > trial.weighed_at - spell_s)
    followed.has_one_stray = bool(spell_s > SILENT_S and in_spell < 1.5)
    followed.recurred_at = rows["at"][is_there & (weighing.shares > TINY_SHARE)].max(initial=-math.inf)


def has_losses_unlike_a_queues(evidence: Evidence, followed: Followed, worked_on: np.void | None) -> bool:
    """Whether in its clean spell, and beyond background, long runs have lost at the fault's place what it
    takes and a full queue seldom does: just one probe, or all. A weighing holds only the losses that fit best, which
    are the queue's, and so the fault would seem to have ended."""
    fault, (probed, since) = followed.fault, followed.spell.probed
    if fault["pattern"] == QUEUE or followed.is_going_on:
        return False
    rows = evidence.log.near(fault["node"], since)
    losses = rows["loss"]
    is_plain = (losses["arrived"] > RUN / 2) & (losses["flags"] & (HELD | SLOW_HOST) == 0)
    is_plain &= last_hops(rows)["weights"][:, HOST] < 0.5
    if worked_on is not None:
        is_plain &= ~could_lose(evidence.places, worked_on, rows)
    rows = take(rows, np.flatnonzero(is_plain & (rows["explained"] < KNOWN_MARGIN * fault["rate"])))
    rows = take(rows, could_lose(evidence.places, fault, rows))
    is_whole = (rows["loss"]["flags"] & WHOLE_RUN > 0) & ~may_be_policers(evidence, rows)
    if fault["pattern"] != RANDOM and len(np.unique(rows["at"][is_whole] // RECENT_S)) >= LEAST_EVENTS:
        return True
    # A black hole takes loopbacks one by one, since each is a flow of its own.
    by_probes = (fault["pattern"] == RANDOM) | ((fault["pattern"] == FLOWS) & (rows["loss"]["nic"] < 0))
    lone = np.count_nonzero(by_probes & (rows["loss"]["together"] == 1))
    return bool(lone >= max(2 * LEAST_EVENTS, evidence.sought[QUIETER] * probed))


def second_fault(
    evidence: Evidence, trial: Trial, lead: np.void, rows: np.ndarray, work: np.ndarray
) -> Weighing | None:
    """What a faulty switch seems to lose apart from the port or chip that fits best, if that may be due a page."""
    if trial.fault is None or trial.aside is not None or not is_narrow(lead) or work[0] <= 0:
        return None
    found = weigh_elsewhere(evidence.known, trial.fault if is_narrow(trial.fault) else lead, rows, work)
    return found if found and is_promising(found.fault) and found.fault["rate"] > evidence.sought[LOUDER] / 2 else None
