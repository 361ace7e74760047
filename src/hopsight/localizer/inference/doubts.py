"""The ten doubts that stand between a weighed fault and its proof. DOUBTS lists them in their order.

Four of them say when a loss counts: its path is known, its rivals were spared at that moment, its mirror had witnesses
then, and it is of the probes that were counted. journal/doubts.md says which rules were deleted, and on what evidence.
"""

import math
from collections.abc import Callable
from functools import cached_property

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.messages import BY_NEW_SWITCH
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import last_hops
from hopsight.localizer.evidence.other_ways import may_be_eaten_by_partner, show_on_one_link_only
from hopsight.localizer.inference import link_faults, look_alikes, policed, stopped
from hopsight.localizer.inference.listing import surest
from hopsight.localizer.inference.located import for_neighbours, is_placed
from hopsight.localizer.inference.neighbours import is_apart, may_be_of_heavy_fault
from hopsight.localizer.inference.odds import odds_against, odds_of_own
from hopsight.localizer.inference.one_tunnel import may_end_one_family
from hopsight.localizer.inference.other_tops import are_lost_at_every_top
from hopsight.localizer.inference.outages import is_no_policer
from hopsight.localizer.inference.own_end import may_be_its_probers
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.inference.shared_outages import shares_outages_with_far_end
from hopsight.localizer.inference.unlisted import went_past_unseen
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ALERT_ODDS,
    CLEAR_ODDS,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    RIVAL_ODDS,
    SHUT_S,
    SILENT_S,
    SURE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import NONE


class Case:
    """A weighed fault, and what several doubts read of it. The arrays of truth values have one for each of its rows."""

    def __init__(self, evidence: Evidence, weighing: Weighing, now: float) -> None:
        self.evidence, self.weighing, self.now, self.fault = evidence, weighing, now, weighing.fault
        self.rate, self.events = float(self.fault["rate"]), float(self.fault["events"])
        self.is_congestion = bool(self.fault["pattern"] == QUEUE)
        self.times = weighing.rows["at"][weighing.shares > 0.5]  # of the losses that are likelier its own than not
        self.least_events = SURE * (LEAST_EVENTS - 1) if weighing.sighting else LEAST_EVENTS

    @cached_property
    def is_dead(self) -> bool:
        return link_faults.is_on_dead_links(self.evidence, self.weighing)

    @cached_property
    def placed(self) -> np.ndarray:
        return _with_known_path(self.evidence, self.weighing, self.now)

    @cached_property
    def counted(self) -> np.ndarray:
        return _with_rivals_spared(self.evidence, self.weighing, self.placed, self.now)

    @cached_property
    def recent(self) -> np.ndarray:
        """Which losses count, and can be of a fault that goes on. A quiet fault's losses come further apart."""
        since = self.now - ACTIVE_S - SILENT_S * (self.rate < self.evidence.site.alerting.critical)
        return np.asarray(self.counted & (self.weighing.rows["at"] > since))

    @cached_property
    def listed(self) -> np.ndarray:
        """The numbers of the rows that an alert would list."""
        return surest(self.evidence, self.weighing, self.recent)

    @cached_property
    def own_losses(self) -> np.ndarray:
        return self.weighing.rows["loss"][(self.weighing.shares > SURE) & ~look_alikes.may_be_hosts(self.weighing)]

    @cached_property
    def are_only_loopbacks(self) -> bool:
        """Whether the fault takes little but runs of loopbacks to their end, as a policer or a shut link does."""
        return not self.is_dead and policed.is_like_a_policer(self.own_losses)

    def are_too_few(self, which: np.ndarray) -> bool:
        events = self.weighing.rows["loss"]["events"][which].sum()
        return bool(events < max(self.least_events, self.events / WIDE_MARGIN**2))


def _with_known_path(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """The losses that copies and controls put at this very place. A smaller share may be an error in another's rate."""
    losses = weighing.rows["loss"]
    is_so = (weighing.shares > SURE) & is_placed(evidence, weighing, now)
    is_so &= ~went_past_unseen(evidence, weighing) & (losses["flags"] & BY_NEW_SWITCH == 0)
    is_so &= ~may_be_its_probers(evidence.site, int(weighing.fault["node"]), losses, weighing.shares)
    is_so &= ~may_be_eaten_by_partner(evidence.site, evidence.known.faults, weighing.fault, weighing.rows)
    is_so &= ~show_on_one_link_only(evidence.site, evidence.links.table, weighing.fault, weighing.rows)
    return np.asarray(is_so & ~evidence.members.may_have_taken(losses, now))


def _with_rivals_spared(evidence: Evidence, weighing: Weighing, placed: np.ndarray, now: float) -> np.ndarray:
    """Which of the `placed` losses are from a moment in which nothing nearby was off, dead, cut off or far lossier."""
    is_so = placed & ~stopped.died_while_off(evidence, weighing) & ~may_be_of_heavy_fault(evidence, weighing)
    is_so &= ~stopped.were_bound_for_the_dead(evidence, weighing) & ~_may_have_been_refused(evidence, weighing)
    is_so &= ~stopped.were_lost_with_their_pod(evidence, weighing) & ~are_lost_at_every_top(evidence, weighing, now)
    return np.asarray(is_so & is_apart(evidence, weighing, is_so, for_neighbours(evidence, weighing, now), now))


def _may_have_been_refused(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """Which losses are of loopbacks that were last copied by another switch, one that lets no loopback through.
    That holds even while a link of it reads dead, since it would have stopped them all the same."""
    last = last_hops(weighing.rows)["node"]
    is_at_other = (last != weighing.fault["node"]) & ~evidence.can_loop[last]
    return np.asarray(is_at_other & policed.fits_a_policer(weighing.rows["loss"]))


def may_be_background(case: Case) -> bool:
    """Whether too few runs have lately lost probes there, for the false-alarm budget or for a warning."""
    site, weighing = case.evidence.site, case.weighing
    if case.events < case.least_events or len(case.times) < LEAST_EVENTS - 1 or case.now - case.times[-1] > SILENT_S:
        return True
    least_odds = ALERT_ODDS + math.log(site.scope.fleet_nodes) - (RIVAL_ODDS + CLEAR_ODDS) * bool(weighing.sighting)
    if odds_of_own(weighing) < least_odds or case.rate < site.alerting.warning / 2:
        return True
    is_slight = odds_against(case.rate, site.alerting.congestion / 2, case.events) < RIVAL_ODDS
    return case.is_congestion and bool(is_slight or case.fault["clustering"] < WIDE_MARGIN)


def has_a_rival(case: Case) -> bool:
    """Whether an explanation without this switch comes close. A host's port needs twice the odds: a switch has dozens,
    and each has a queue and a host of its own."""
    evidence, weighing, port = case.evidence, case.weighing, case.fault["port"]
    is_at_host = port != NONE and evidence.site.graph.far_port[port] == NONE
    by_own_hosts = evidence.upper_hosts.odds_for(case.fault, case.now) if weighing.rival == NONE else 0
    return bool(weighing.margin + by_own_hosts < RIVAL_ODDS * (1 + is_at_host))


def is_of_other_probes(case: Case) -> bool:
    """Whether the runs were read at a rate that the fault's losses do not bear out, or a policer pads out its count."""
    is_misread = not case.is_congestion and case.weighing.supposed_rate > WIDE_MARGIN * case.rate
    return is_misread or (not case.is_dead and policed.is_padded(case.evidence, case.weighing))


def lacks_known_paths(case: Case) -> bool:
    """Whether most losses may have been on one link, at a neighbour, at a host, or at a switch not in the topology."""
    return case.are_too_few(case.placed)


def lacks_spared_rivals(case: Case) -> bool:
    """Whether most placed losses are from moments of trouble nearby, or too few are sure and recent enough to list."""
    return case.are_too_few(case.counted) or not len(case.listed)


def lacks_witnesses(case: Case) -> bool:
    """Whether only a mirror's silence tells the losses from the hosts', with no sign that this mirror was working."""
    if look_alikes.may_still_forward(case.evidence, int(case.fault["node"]), case.now):
        return True
    return not case.is_dead and look_alikes.rests_on_unwitnessed_runs(case.evidence, case.weighing, case.counted)


def may_be_sound_gear(case: Case) -> bool:
    """Whether a deep queue or a policer of IP-in-IP, for which the weighing does not allow, would leave such runs."""
    evidence, weighing, now = case.evidence, case.weighing, case.now
    if look_alikes.is_like_a_deep_queue(evidence, weighing, now) or may_end_one_family(evidence, weighing, now):
        return True
    is_loud = not case.is_dead and weighing.supposed_rate > LOUD
    is_like = case.are_only_loopbacks or (is_loud and policed.is_like_an_overrun_policer(case.own_losses))
    is_policed = is_like and policed.may_be_policed(evidence, weighing, now)
    return is_policed and not is_no_policer(evidence, weighing, now) and not stopped.is_an_outage(evidence, weighing)


def may_be_one_burst(case: Case) -> bool:
    """Whether the losses span no more time than one burst does, or than a link takes to be shut. One outage of a whole
    switch may by chance take the probes of one link alone, so a link needs several."""
    is_outage = case.fault["pattern"] == OUTAGE and not case.is_dead
    least_s = SILENT_S / 2 if case.is_congestion or case.are_only_loopbacks else SHUT_S if is_outage else RECENT_S / 2
    spells = len(np.unique(case.weighing.rows["sent_by"][case.recent] // (RECENT_S / 2)))
    is_of_few = is_outage and case.fault["port"] != NONE and spells < LEAST_EVENTS
    return bool(is_of_few or case.times[-1] - case.times[0] < least_s)


def has_unclear_links(case: Case) -> bool:
    """Whether the links that lose may be shut or flapping, or may be only part of a wider fault."""
    evidence, weighing, fault = case.evidence, case.weighing, case.fault
    if case.are_only_loopbacks and stopped.may_be_flapping(evidence, weighing):
        return True
    if (case.is_dead and stopped.is_switched_off(evidence, fault)) or stopped.is_shut_the_other_way(evidence, fault):
        return True
    return link_faults.may_be_on_more_links(evidence, weighing, case.now)


def may_be_far_ends(case: Case) -> bool:
    """Whether the fault is on one link, whose other end has wider trouble or can tell more of it."""
    if not case.is_dead and shares_outages_with_far_end(case.evidence, case.weighing):
        return True
    return link_faults.is_left_to_far_end(case.evidence, case.weighing, case.now)


DOUBTS: tuple[tuple[Callable[[Case], bool], Wait], ...] = (
    (may_be_background, Wait.losses),
    (has_a_rival, Wait.rival),
    (is_of_other_probes, Wait.rival),
    (lacks_known_paths, Wait.rival),
    (lacks_spared_rivals, Wait.rival),
    (lacks_witnesses, Wait.rival),
    (may_be_sound_gear, Wait.rival),
    (may_be_one_burst, Wait.losses),
    (has_unclear_links, Wait.link),
    (may_be_far_ends, Wait.far_end),
)


def first_doubt(case: Case) -> Wait | None:
    """What the first doubt that holds waits for. Each may take for granted that those before it do not hold."""
    return next((wait for holds, wait in DOUBTS if holds(case)), None)
