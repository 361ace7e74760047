"""The one check before an alert. It reads only evidence, and has no memory of how the suspect was found.

A supposed fault may be alerted only if
1. marked probes of several runs were lost at its place, and lately;
2. that is beyond background, by the false-alarm budget;
3. no other explanation comes close: other switches, hosts, probers, full queues, policers or missing copies; nor hosts
   and missing copies together;
4. its switch's mirror was working; and, if it is on one link, neither end has wider trouble.
It is `critical` only if the loss is also shown to be more than what never pages.
"""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.messages import BY_NEW_SWITCH, CORRUPTED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import SHOWN, take
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.ended import may_be_of_ended_fault
from hopsight.localizer.inference.link_faults import doubt_about_link, is_on_dead_links, widened
from hopsight.localizer.inference.listing import surest
from hopsight.localizer.inference.located import are_recent, for_neighbours, is_placed
from hopsight.localizer.inference.look_alikes import (
    had_a_mirror,
    is_like_a_deep_queue,
    lacks_witnesses,
    may_be_few_outages,
    may_be_hosts,
    may_be_its_queues,
    may_still_forward,
    spares_no_flow,
    was_overrun,
)
from hopsight.localizer.inference.neighbours import is_apart, lost_beside_known_way
from hopsight.localizer.inference.odds import odds_against, odds_of_critical, odds_of_own
from hopsight.localizer.inference.onward import loss_in_view, may_be_bound_for_bad_uplink
from hopsight.localizer.inference.outages import is_no_policer
from hopsight.localizer.inference.own_end import may_be_its_probers
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.inference.policed import (
    is_like_a_policer,
    is_like_an_overrun_policer,
    is_padded,
    may_be_policed,
)
from hopsight.localizer.inference.shapes import Shape, shape_of
from hopsight.localizer.inference.shared_outages import shares_outages_with_far_end
from hopsight.localizer.inference.stopped import (
    died_while_off,
    is_an_outage,
    is_shut_the_other_way,
    is_switched_off,
    may_be_flapping,
    may_be_twins,
    were_bound_for_the_dead,
    were_lost_with_their_pod,
    would_die_on_any_link,
)
from hopsight.localizer.inference.unlisted import went_past_unseen
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import (
    ALERT_ODDS,
    CLEAR_ODDS,
    CRITICAL_ODDS,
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


@dataclass(frozen=True)
class Proof:
    fault: np.void
    rows: np.ndarray  # the losses that are surest to be its own
    hops: np.ndarray  # at which each was lost
    critical_odds: float
    is_covered: bool  # if not, the loss is there but no alert may name the switch
    at: float
    lost_at: float  # of the latest of its losses
    sent_by: float  # several of them were sent about then, or later
    shape: Shape
    has_damage: bool  # it has changed some probes, even if those are not among `rows`
    takes_all_flows: bool  # in the moments in which it takes any, which a black hole does not

    @property
    def is_critical(self) -> bool:
        return self.critical_odds > CRITICAL_ODDS

    @property
    def delivers_damage(self) -> bool:
        """Whether a probe that it changed got all the way. Frames with bit errors never do."""
        losses = self.rows["loss"]
        end = np.where(losses["nic"] < 0, 2 * losses["hops"], 2 * losses["outward_hops"] - 2)
        return bool(((losses["flags"] & CORRUPTED > 0) & (losses["first_lost_after"] >= end)).any())


def check(evidence: Evidence, weighing: Weighing, now: float) -> Proof | Wait:
    site, fault, rows = evidence.site, weighing.fault, weighing.rows
    rate, events, is_congestion = float(fault["rate"]), float(fault["events"]), fault["pattern"] == QUEUE
    times = rows["at"][weighing.shares > 0.5]
    is_sighted = weighing.sighting is not None
    least_events = SURE * (LEAST_EVENTS - 1) if is_sighted else LEAST_EVENTS
    if events < least_events or len(times) < LEAST_EVENTS - 1 or now - times[-1] > SILENT_S:
        return Wait.losses
    least_odds = ALERT_ODDS + math.log(site.scope.fleet_nodes) - (RIVAL_ODDS + CLEAR_ODDS) * is_sighted
    if odds_of_own(weighing) < least_odds or rate < site.alerting.warning / 2:
        return Wait.losses
    if is_congestion and (
        odds_against(rate, site.alerting.congestion / 2, events) < RIVAL_ODDS or fault["clustering"] < WIDE_MARGIN
    ):
        return Wait.losses
    if is_congestion and was_overrun(evidence, int(fault["node"]), times[0]):
        return Wait.rival  # few of its losses are placed, so those of a loud fault seem to cluster
    is_dead = is_on_dead_links(evidence, weighing)
    # There are dozens of hosts' ports to each switch, and each has a queue and a host of its own to be taken for a
    # fault.
    is_at_host = fault["port"] != NONE and site.graph.far_port[fault["port"]] == NONE
    margin = weighing.margin + (evidence.upper_hosts.odds_for(fault, now) if weighing.rival == NONE else 0)
    if margin < RIVAL_ODDS * (1 + is_at_host) or (not is_congestion and weighing.supposed_rate > WIDE_MARGIN * rate):
        return Wait.rival
    if is_like_a_deep_queue(evidence, weighing, now) or may_still_forward(evidence, int(fault["node"]), now):
        return Wait.rival
    is_sure = (weighing.shares > SURE) & is_placed(evidence, weighing, now)  # the rest may be errors in others' rates
    is_sure &= ~died_while_off(evidence, weighing) & ~may_be_twins(evidence, weighing)
    is_sure &= ~were_bound_for_the_dead(evidence, weighing) & ~lost_beside_known_way(evidence, weighing)
    is_sure &= ~were_lost_with_their_pod(evidence, weighing) & ~may_be_bound_for_bad_uplink(evidence, weighing)
    is_sure &= ~went_past_unseen(evidence, weighing) & ~would_die_on_any_link(evidence, weighing)
    is_sure &= ~may_be_its_probers(site, int(fault["node"]), rows["loss"], weighing.shares)
    is_sure &= ~may_be_of_ended_fault(evidence, weighing) & (rows["loss"]["flags"] & BY_NEW_SWITCH == 0)
    is_sure &= ~evidence.members.may_have_taken(rows["loss"], now) & ~may_be_its_queues(evidence, weighing)
    is_sure &= is_apart(evidence, weighing, is_sure, for_neighbours(evidence, weighing, now), now)
    if rows["loss"]["events"][is_sure].sum() < max(least_events, events / WIDE_MARGIN**2):
        return Wait.rival
    if not is_dead and lacks_witnesses(evidence, weighing, is_sure):
        return Wait.rival
    is_sure &= are_recent(evidence, weighing, now)
    if not len(best := surest(evidence, weighing, is_sure)):
        return Wait.rival
    own = rows["loss"][(weighing.shares > SURE) & ~may_be_hosts(weighing)]
    is_like_gear = not is_dead and is_like_a_policer(own)
    is_overrun = not is_dead and weighing.supposed_rate > LOUD and is_like_an_overrun_policer(own)
    is_policed = (is_like_gear or is_overrun) and may_be_policed(evidence, weighing, now)
    is_policed = is_policed and not is_no_policer(evidence, weighing, now)
    if (is_policed and not is_an_outage(evidence, weighing)) or (not is_dead and is_padded(evidence, weighing)):
        return Wait.rival
    if (is_like_gear and may_be_flapping(evidence, weighing)) or (is_dead and is_switched_off(evidence, fault)):
        return Wait.link
    if is_shut_the_other_way(evidence, fault):  # even if it no longer reads as dead: its old losses still count
        return Wait.link
    least_s = (
        SILENT_S / 2
        if is_congestion or is_like_gear
        else SHUT_S
        if fault["pattern"] == OUTAGE and not is_dead
        else RECENT_S / 2
    )
    if times[-1] - times[0] < least_s or (
        not is_dead and may_be_few_outages(evidence, fault, rows["sent_by"][is_sure])
    ):
        return Wait.losses  # one burst, or a link in the moment of being shut
    if not is_dead and shares_outages_with_far_end(evidence, weighing):
        return Wait.far_end
    if wait := doubt_about_link(evidence, weighing, now):
        return wait
    rate, events = max((rate, events), loss_in_view(evidence, weighing))
    if np.isfinite(evidence.policers.limits[COPIES]).any():  # then many runs lack their last copies
        rate *= weighing.unseen
    critical_odds = -math.inf if is_congestion else odds_of_critical(site.alerting.critical, rate, events)
    critical_odds += max(weighing.sighting.critical_odds, 0.0) if weighing.sighting else 0.0
    is_covered = had_a_mirror(evidence, int(fault["node"]), fault["mode"] == SHOWN, now)
    return Proof(
        widened(evidence, weighing, now),
        take(rows, best),
        weighing.hops[best],
        critical_odds,
        is_covered,
        now,
        float(times[-1]),
        float(np.sort(rows["sent_by"][weighing.shares > 0.5])[1 - LEAST_EVENTS]),
        shape_of(weighing),
        bool(weighing.shares @ (rows["loss"]["flags"] & CORRUPTED > 0) > 0.5),
        spares_no_flow(weighing),
    )
