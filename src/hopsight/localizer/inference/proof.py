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
from hopsight.cluster.messages import (
    AMID_COPIES,
    CORRUPTED,
    NEXT_LOST,
    NEXT_SPARED,
    PINNED,
    SCATTERED,
    SLOW_HOST,
    TAIL,
    WHOLE_RUN,
)
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, FAULT, is_hit
from hopsight.localizer.evidence.links import State
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN, take
from hopsight.localizer.evidence.mirrors import ANY_COPY, DARK_SHARE
from hopsight.localizer.evidence.places import BY_ALL, BY_CHIP, BY_PORT, BY_SIDE, ENTERING, LEAVING, PROBES, SIDE
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.inference.controls import (
    is_far_end_clear,
    is_link_clear,
    is_side_clear,
    lost_at_hosts,
    outage_odds,
    routed_lost_at,
)
from hopsight.localizer.inference.elsewhere import rows_elsewhere
from hopsight.localizer.inference.ended import may_be_of_ended_fault
from hopsight.localizer.inference.extent import Extent, extent_of
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.last_uplink import (
    last_uplink,
    loses_alike_at_hosts,
    on_uplink,
    only_looped_uplink,
    spares_loopbacks,
    spares_routed_probes,
)
from hopsight.localizer.inference.neighbours import (
    do_top_switches_lose_alike,
    has_twins,
    is_apart,
    lost_beside_known_way,
    odds_of_hidden_links,
    policed_apart,
)
from hopsight.localizer.inference.onward import loss_in_view, may_be_bound_for_bad_uplink
from hopsight.localizer.inference.own_end import may_be_its_probers
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM, unit_of
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.shared_outages import shares_outages_with_far_end
from hopsight.localizer.inference.unlisted import may_have_gone_elsewhere, went_past_unseen
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.inference.witnesses import were_loopbacks_copied
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ALERT_ODDS,
    BACKGROUND,
    CRITICAL_ODDS,
    DEAD_ODDS,
    DEEP_DROP,
    ENOUGH,
    FEW,
    FULL_SHARE,
    LOUD,
    PRECISE_ODDS,
    QUIET_SHARE,
    RECENT_S,
    RIVAL_ODDS,
    SHUT_S,
    SILENT_S,
    STRAY_SHAPE,
    SURE,
)
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import ACROSS, DOWN, NONE, UP, UPPER, ports_of, side_of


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
    extent: Extent
    has_damage: bool  # it has changed some probes, even if those are not among `rows`
    takes_all_flows: bool  # in the moments in which it takes any, which a black hole does not

    @property
    def is_critical(self) -> bool:
        return self.critical_odds > CRITICAL_ODDS


def odds_against(rate: float, other: float, events: float) -> float:
    """Of so many losses at that rate, against a lower one."""
    ratio = max(rate / other, 1.0)
    return events * (math.log(ratio) - 1 + 1 / ratio)


def _critical_odds(critical: float, rate: float, events: float) -> float:
    """For the critical loss or half of it, against what never pages. It is a true likelihood ratio, so it may be looked
    at as often as one likes."""
    quiet = QUIET_SHARE * critical
    odds = [events * (math.log(loud / quiet) - (loud - quiet) / rate) for loud in (critical, critical / 2)]
    return float(np.logaddexp.reduce(odds)) - math.log(2)


def _odds_of_own(weighing: Weighing) -> float:
    """Against background. A small share of each of a known fault's many losses is only an error in that one's rate, and
    would lift a sound switch's few above it. So would a row that stands for many, which may have been unlike it."""
    fault, events = weighing.fault, weighing.rows["loss"]["events"] * weighing.shares
    own = 1 - events[(weighing.rows["explained"] > 0) & (weighing.shares < 0.5)].sum() / events.sum()
    most = FEW / 2 * weighing.shares.sum()
    return odds_against(own * float(fault["rate"]), BACKGROUND, own * min(float(fault["events"]), most))


def check(evidence: Evidence, weighing: Weighing, now: float) -> Proof | Wait:
    site, fault, rows = evidence.site, weighing.fault, weighing.rows
    rate, events, is_congestion = float(fault["rate"]), float(fault["events"]), fault["pattern"] == QUEUE
    times = rows["at"][weighing.shares > 0.5]
    if events < FEW or len(times) < FEW - 1 or now - times[-1] > SILENT_S:
        return Wait.losses
    if _odds_of_own(weighing) < ALERT_ODDS + math.log(site.scope.fleet_nodes) or rate < site.alerting.warning / 2:
        return Wait.losses
    if is_congestion and (
        odds_against(rate, site.alerting.congestion / 2, events) < RIVAL_ODDS or fault["clustering"] < FEW
    ):
        return Wait.losses
    if is_congestion and _was_overrun(evidence, int(fault["node"]), times[0]):
        return Wait.rival  # few of its losses are placed, so those of a loud fault seem to cluster
    is_dead = _is_on_dead_links(evidence, weighing)
    # There are dozens of hosts' ports to each switch, and each has a queue and a host of its own to be taken for a
    # fault.
    is_at_host = fault["port"] != NONE and site.graph.far_port[fault["port"]] == NONE
    margin = weighing.margin + (evidence.upper_hosts.odds_for(fault, now) if weighing.rival == NONE else 0)
    if margin < RIVAL_ODDS * (1 + is_at_host) or (not is_congestion and weighing.supposed_rate > FEW * rate):
        return Wait.rival
    if _is_like_a_deep_queue(evidence, weighing, now) or _may_still_forward(evidence, int(fault["node"]), now):
        return Wait.rival
    is_sure = (weighing.shares > SURE) & _is_located(evidence, weighing, now)  # the rest may be errors in others' rates
    is_sure &= ~_died_while_off(evidence, weighing) & ~_may_be_twins(evidence, weighing)
    is_sure &= ~_were_bound_for_the_dead(evidence, weighing) & ~lost_beside_known_way(evidence, weighing)
    is_sure &= ~_were_lost_with_their_pod(evidence, weighing) & ~may_be_bound_for_bad_uplink(evidence, weighing)
    is_sure &= ~went_past_unseen(evidence, weighing) & ~_would_die_on_any_link(evidence, weighing)
    is_sure &= ~may_be_its_probers(site, int(fault["node"]), rows["loss"], weighing.shares)
    is_sure &= ~may_be_of_ended_fault(evidence, weighing)
    is_sure &= ~evidence.members.may_have_taken(rows["loss"], now)
    is_sure &= is_apart(evidence, weighing, is_sure, _for_neighbours(evidence, weighing, now), now)
    if rows["loss"]["events"][is_sure].sum() < max(FEW, events / FEW**2):
        return Wait.rival
    if not is_dead and _lacks_witnesses(evidence, weighing, is_sure):
        return Wait.rival
    is_sure &= rows["at"] > now - ACTIVE_S - SILENT_S * (rate < site.alerting.critical)
    if not len(best := _surest(evidence, weighing, is_sure)):
        return Wait.rival
    own = rows["loss"][(weighing.shares > SURE) & ~_may_be_hosts(weighing)]
    is_like_gear = not is_dead and _is_like_a_policer(own)
    is_overrun = not is_dead and weighing.supposed_rate > LOUD and _is_like_an_overrun_policer(own)
    is_policed = (is_like_gear or is_overrun) and _may_be_policed(evidence, weighing, now)
    if (is_policed and not _is_an_outage(evidence, weighing)) or (not is_dead and _is_padded(evidence, weighing)):
        return Wait.rival
    if (is_like_gear and _may_be_flapping(evidence, weighing)) or (is_dead and _is_switched_off(evidence, fault)):
        return Wait.link
    if _is_shut_the_other_way(evidence, fault):  # even if it no longer reads as dead: its old losses still count
        return Wait.link
    least_s = (
        SILENT_S / 2
        if is_congestion or is_like_gear
        else SHUT_S
        if fault["pattern"] == OUTAGE and not is_dead
        else RECENT_S / 2
    )
    if times[-1] - times[0] < least_s or (
        not is_dead and _may_be_few_outages(evidence, fault, rows["sent_by"][is_sure])
    ):
        return Wait.losses  # one burst, or a link in the moment of being shut
    if not is_dead and shares_outages_with_far_end(evidence, weighing):
        return Wait.far_end
    if wait := _doubt_about_link(evidence, weighing, now):
        return wait
    rate, events = max((rate, events), loss_in_view(evidence, weighing))
    if np.isfinite(evidence.policers.limits[COPIES]).any():  # then many runs lack their last copies
        rate *= weighing.unseen
    critical_odds = -math.inf if is_congestion else _critical_odds(site.alerting.critical, rate, events)
    is_covered = _is_covered(evidence, int(fault["node"]), fault["mode"] == SHOWN, now)
    return Proof(
        _widened(evidence, weighing, now),
        take(rows, best),
        weighing.hops[best],
        critical_odds,
        is_covered,
        now,
        float(times[-1]),
        float(np.sort(rows["sent_by"][weighing.shares > 0.5])[1 - FEW]),
        extent_of(evidence, weighing),
        bool(weighing.shares @ (rows["loss"]["flags"] & CORRUPTED > 0) > 0.5),
        _takes_all_flows(weighing),
    )


def _may_be_few_outages(evidence: Evidence, fault: np.void, sent_by: np.ndarray) -> bool:
    """One outage is an event in each round that meets it, and a large fleet has many under way. By chance it takes
    the probes of one link and not the controls, and a whole switch's fault then seems to be that link's."""
    is_on_a_port = fault["pattern"] == OUTAGE and fault["port"] != NONE
    spells = len(np.unique(sent_by // (RECENT_S / 2))) if is_on_a_port and evidence.site.rates.is_busy else FEW
    return spells < FEW


def _takes_all_flows(weighing: Weighing) -> bool:
    """The flow that was sent next after one of its losses was lost too, in more than half of them and beyond chance."""
    lost, spared = (weighing.shares @ (weighing.rows["loss"]["moment"] & fate > 0) for fate in (NEXT_LOST, NEXT_SPARED))
    return bool(lost - spared > 2 * math.sqrt(lost + spared))


def _was_overrun(evidence: Evidence, node: int, since: float) -> bool:
    """Its mirror. Until a policer is known there, that takes most of its copies."""
    missing = evidence.mirrors.shares_with_gaps(since, np.array([node]))[node, :, ANY_COPY].max()
    return bool(missing > 1 / (FEW if np.isfinite(evidence.policers.limits[COPIES, node]) else 2))


def _is_like_a_deep_queue(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """One that drops most of what meets it takes many short runs whole, as an outage does; but it spares some
    probes."""
    fault, losses = weighing.fault, weighing.rows["loss"]
    if fault["pattern"] != OUTAGE or fault["mode"] == EATEN or fault["rate"] > FULL_SHARE:
        return False
    # Only many runs tell a yet deeper one from an outage, so that is asked where they come fast.
    known, times = evidence.known.faults[fault["node"]], weighing.rows["at"]
    until = times[-1] if known["rate"] and known["pattern"] == QUEUE else now  # a queue that has drained was no slower
    is_fast = fault["events"] > ENOUGH / FEW * (until - times[0])
    has_egress = fault["node"] < len(evidence.site.fabric) and evidence.site.fabric.egress[fault["node"]] != EGRESS_NONE
    missing = float(evidence.mirrors.shares[fault["node"], :, ANY_COPY].max()) if has_egress else 1.0
    if is_fast and outage_odds(evidence.known, fault, evidence.log.since(0), now - 2 * ACTIVE_S, missing) < RIVAL_ODDS:
        return True
    sizes = losses["arrived"].astype(float)
    whole = DEEP_DROP**sizes / (1 - (1 - DEEP_DROP) ** sizes)
    is_whole = losses["together"] == losses["arrived"]
    odds = np.log(np.where(is_whole, 1 / whole, STRAY_SHAPE / (1 + STRAY_SHAPE - whole)))
    # The runs that it spoils in part have been put on other causes, so here they count in full.
    is_most = (2 * losses["together"] >= sizes) & (weighing.rows["explained"] == 0) & ~_fits_a_policer(losses)
    return bool((losses["events"] * np.where(is_whole, weighing.shares, is_most)) @ odds < PRECISE_ODDS)


def _may_still_forward(evidence: Evidence, node: int, now: float) -> bool:
    """A ToR whose processor hangs sends no copies and ends no IP-in-IP, but it forwards. Above stalled hosts only
    their late replies tell it from a dead one. A localizer that has never heard it waits until those can have come."""
    links, mirrors = evidence.links, evidence.mirrors
    if math.isinf(mirrors.copied_at[node]) and mirrors.working_at[node] > now - ACTIVE_S:
        return node >= evidence.site.fabric.first_tor
    into = links.having(State.dead)[evidence.site.graph.peer[links.having(State.dead)] == node]
    is_dark = mirrors.copied_at[node] < links.table["died_at"][into].max(initial=-math.inf) + SILENT_S / 2
    return bool(is_dark and evidence.baselines.late_reply_at[node] > now - SILENT_S / 2)


def _are_unwitnessed(rows: np.ndarray) -> np.ndarray:
    """The runs that only their ToR's missing copies keep from being their hosts' losses, while nothing shows that its
    mirror was working in that moment."""
    losses = rows["loss"]
    is_short_of_tor = (losses["nic"] >= 0) & (rows["seen_at"] + 1 == losses["outward_hops"])
    is_whole = (losses["arrived"] == losses["together"]) & (losses["flags"] & CORRUPTED == 0)
    return np.asarray(is_short_of_tor & is_whole & (losses["moment"] & AMID_COPIES == 0))


def _lacks_witnesses(evidence: Evidence, weighing: Weighing, is_sure: np.ndarray) -> bool:
    """A weighing takes hosts and mirrors to fail apart from each other. They need not, so any number of such runs
    prove nothing by themselves. The same switch must also have such losses that are witnessed, or that go to no host.
    Of a ToR that passes nothing there can be none."""
    fault, rows, node = weighing.fault, weighing.rows, int(weighing.fault["node"])
    events = rows["loss"]["events"] * is_sure
    witnessed = events @ ~_are_unwitnessed(rows)
    if evidence.is_missed[node] or 2 * witnessed >= events.sum():
        return False
    due, missed = evidence.mirrors.copies_since(rows["sent_by"][0], node)
    if fault["rate"] > SURE and node >= evidence.site.fabric.first_tor and due >= 2 * FEW and missed < due / FEW:
        return False  # it takes nearly all of some traffic, and its mirror has been copying the rest all the while
    vanished = take(rows, np.flatnonzero(is_sure & _are_unwitnessed(rows)))
    if node >= evidence.site.fabric.first_tor and were_loopbacks_copied(evidence.history, node, vanished):
        return False
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], rows["at"][0]) :]
    losses, at = logged["loss"], np.minimum(logged["seen_at"] + (fault["mode"] == EATEN), logged["hops"] - 1)
    hops = logged["path"][np.arange(len(logged)), at]
    is_alike = (hops["node"] == node) & (losses["flags"] & WHOLE_RUN > 0)
    is_alike &= (hops["weights"][:, fault["mode"]] > 0.5) & (hops["weights"][:, HOST] < 0.5)
    is_alike &= (logged["is_deniable"] == 0) & ~may_be_policers(evidence, logged) & ~_are_unwitnessed(logged)
    return bool(losses["events"] @ is_alike + witnessed * (fault["pattern"] == RANDOM) < FEW - 1)


def _may_be_hosts(weighing: Weighing) -> np.ndarray:
    return weighing.rows["path"]["weights"][np.arange(len(weighing.rows)), weighing.hops, HOST] > 0.5


def _is_located(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """Which losses neither a host nor one neighbour could have had instead. Those that lie between two switches count
    against a whole switch only if they lie on several of its links, or if `controls` clears those links."""
    fault, rows, every = weighing.fault, weighing.rows, np.arange(len(weighing.rows))
    step, events = -1 if fault["mode"] == EATEN else 1, rows["loss"]["events"].astype(float) * (weighing.shares > SURE)
    own, beside = (
        rows["path"][every, weighing.hops],
        rows["path"][every, np.minimum(weighing.hops + step, rows["hops"] - 1)],
    )
    is_shared = (beside["weights"][:, :HOST].max(axis=1) > 0.5) & (beside["node"] != own["node"])
    is_located, unnamed = ~_may_be_hosts(weighing), is_shared & (beside["node"] == NONE)
    known, logged, own_events = evidence.known, evidence.log.since(0), rows["loss"]["events"] * weighing.shares
    if (by_host := is_located & (own["weights"][:, HOST] > 0)).any():
        is_located[by_host] = _are_beyond_hosts(weighing, own, by_host, logged)[by_host]
    if is_on_link.py_func(evidence.site.graph, fault) and is_shared.any():
        is_tor = bool(fault["node"] >= evidence.site.fabric.first_tor)
        # Most may have been dropped inside it, before its egress copy. But if the far end eats them, the few that lack
        # that copy by chance are the surest, so the others count too.
        if all(each @ ~is_shared > FEW * (each @ is_shared) for each in (events, own_events)):
            return is_located & ~is_shared
        # Links to other switches with a proved fault accuse the far end, so it may also be cleared by the rest alone.
        for hidden_from in (max(LOUD, FEW * fault["rate"]), fault["rate"] / FEW):
            share, in_view = _other_links_in_view(evidence, fault, rows["at"][0], now, hidden_from)
            if is_far_end_clear(known, fault, rows, weighing.hops, share * events * is_shared, in_view, is_tor):
                return is_located
        return np.zeros(len(rows), bool)
    # Policers cut runs on every link, and a share of those would make one neighbour's random loss seem spread.
    least = SURE * (may_be_policers(evidence, rows) & (fault["pattern"] == RANDOM))
    # A loss that is as likely another's shows nothing: that neighbour may lose as much on all its links.
    likelier = rows["loss"]["events"] * (2 * weighing.shares - 1).clip(0) * (weighing.shares > least)
    by_neighbour = np.sort(np.bincount(beside["node"] + 1, likelier * is_shared, 3)[1:])
    is_spread = by_neighbour[:-1].sum() > max(FEW / 2, by_neighbour[-1] / FEW)
    if is_spread and fault["slot"] < BY_CHIP:
        is_spread = _spares_few_links(evidence, own[is_shared & ~unnamed], beside[is_shared & ~unnamed], step)
        is_spread &= _are_far_ends_probed(evidence, weighing, events * (is_shared & ~unnamed), step)
    at_prober = beside["node"] >= len(evidence.site.fabric)
    if is_spread and own_events @ at_prober > own_events.sum() / 2:
        is_spread = not do_top_switches_lose_alike(evidence, fault, now)
    on_one = is_shared & ~unnamed & (fault["port"] == NONE and not is_spread)
    is_located &= (
        ~on_one
        | _are_replies_alone(evidence, weighing, own, events * on_one)
        | _are_probes_alone(evidence, weighing, own, events * on_one)
        | _is_on_both_sides(evidence, weighing, events * on_one)
        | _were_eaten_as_they_turned(evidence, weighing, events * on_one)
    )
    # If most may be one neighbour's, so may the few that lack this switch's egress copy, though those seem the surest.
    if step > 0 and not is_spread and own_events @ (is_shared & ~unnamed) > FEW / 2 * (own_events @ ~is_shared):
        is_located &= is_shared | (beside["node"] == own["node"]) | (beside["weights"][:, EATEN] == 0)
    # Some of a prober's own losses lack their last copy by chance, and then seem to be the top switch's alone.
    by_chance = beside["weights"][:, :HOST].max(axis=1)
    if not is_spread and (alone := at_prober & ~is_shared & (events > 0)).any():
        lost, missing = events[alone].sum(), by_chance[alone].mean()
        echoes = rows["loss"]["events"][at_prober & is_shared].sum() * missing / (1 - missing)
        is_located[alone] &= not echoes or odds_against(lost, FEW * echoes, lost) > RIVAL_ODDS
    for side in {*(own["way"][unnamed] & 1).tolist()}:
        those = np.flatnonzero(unnamed & (own["way"] & 1 == side))
        hop, since = own[those[-1]], rows["at"][those[0]]
        # A fault beyond its neighbours seems to be here while their mirrors are dark. Those may have mended since.
        peers = evidence.site.graph.peer[ports_of(evidence.site.graph, int(hop["node"]), side)]
        peers = peers[peers < len(evidence.site.fabric)]
        shares = evidence.mirrors.shares_with_gaps(since - RECENT_S, peers[known.beside[peers, side] > LOUD / FEW])
        is_located[those] &= is_side_clear(known, shares, fault, hop, events[those].sum(), logged, since)
        # Loopbacks that have only just begun to pass a neighbour do not clear it of what was lost before.
        far_ports = evidence.site.graph.far_port[ports_of(evidence.site.graph, int(hop["node"]), side)]
        links = evidence.links.table[far_ports[far_ports != NONE]]
        is_located[those] &= rows["sent_by"][those] > links["blocked_at"][links["state"] < State.blocked].max(initial=0)
    # A fault of the port that they came in by does not show where they were going either.
    going_up = (unnamed | (is_shared & (fault["port"] != NONE))) & (own["way"] == UP) & (rows["loss"]["nic"] >= 0)
    if step > 0 and going_up.any() and _went_to_one(evidence, int(fault["node"]), now):
        is_located &= ~going_up
    for side in {*(own["way"][beside["node"] == NONE] & 1).tolist()} if step > 0 else ():
        those = np.flatnonzero((beside["node"] == NONE) & (own["way"] & 1 == side))  # some only lack an egress copy
        is_located[those] &= not may_have_gone_elsewhere(
            evidence, take(rows, those), own[those[-1]], fault["rate"], now
        )
    # If most of them may be one prober's own, so may the rest, with a copy missing.
    is_probers = not is_spread and own_events[at_prober & is_shared].sum() > own_events[at_prober & ~is_shared].sum()
    return is_located & ~(at_prober & is_probers)


def _are_beyond_hosts(weighing: Weighing, own: np.ndarray, by_host: np.ndarray, logged: np.ndarray) -> np.ndarray:
    """Which of those losses are more than missing copies would make of the hosts' own. What one or two stalled hosts
    lose says nothing of the probes for the others, so those are also compared by themselves."""
    fault, losses, since = weighing.fault, weighing.rows["loss"], weighing.rows["at"][0]

    def among(those: np.ndarray, logged: np.ndarray) -> np.ndarray:
        at_hosts, lost = lost_at_hosts(fault, logged, since), (losses["probes"] * weighing.shares)[those].sum()
        is_down = fault["pattern"] != RANDOM and at_hosts > lost  # then no reply vouches for whole runs of copies
        is_more = those.any() and lost > FEW / 2 * at_hosts * own["weights"][those, HOST].mean()
        return those & bool(is_more and not (is_down and fault["rate"] > LOUD))

    if (found := among(by_host, logged)).any():
        return found
    lately = logged[np.searchsorted(logged["at"], since - RECENT_S) :]
    nics, tors = lately["loss"]["nic"], lately["path"]["node"][np.arange(len(lately)), lately["loss"]["outward_hops"]]
    is_slow = (tors == fault["node"]) & (lately["loss"]["flags"] & SLOW_HOST > 0)
    if len(slow := np.unique(nics[is_slow])) > FEW / 2 or len({*losses["nic"][by_host].tolist()}) < FEW + len(slow):
        return found
    return among(by_host & ~np.isin(losses["nic"], slow), take(lately, ~np.isin(nics, slow)))


def _went_to_one(evidence: Evidence, node: int, now: float) -> bool:
    """Of the replies that were lately last seen at that switch: whether those whose next hop is known were nearly all
    bound for one neighbour, though routing uses others too. Then so were the rest, unless they are far more. It may eat
    them on a way through it that the loopbacks do not take."""
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], now - ACTIVE_S) :]
    losses, last = logged["loss"], logged["path"][np.arange(len(logged)), logged["seen_at"]]
    is_there = (last["node"] == node) & (last["way"] == UP) & (losses["nic"] >= 0) & (logged["explained"] == 0)
    if not len(those := np.flatnonzero(is_there)):
        return False
    ahead = logged["path"]["node"][those, logged["seen_at"][those] + 1]
    unnamed, *named = np.bincount(ahead + 1, losses["events"][those], 2).tolist()
    in_use = evidence.links.table["state"][ports_of(evidence.site.graph, node, UPPER)] < State.blocked
    return bool(in_use.sum() > 1 and max(named) > max(FEW * (sum(named) - max(named)) + 1, unnamed / FEW**2))


def _other_links_in_view(
    evidence: Evidence, fault: np.void, since: float, now: float, hidden_from: float
) -> tuple[float, np.ndarray]:
    """The far end is not cleared by a link whose losses are put on a proved fault: its own on that link, or one of
    the switch there that loses more than `hidden_from`. Nor is it accused by those, or by one other link that plainly
    loses too. This is the share of the probes on its other links that the remaining ones have, and the losses apart
    from the hidden links'."""
    graph, places, faults = evidence.site.graph, evidence.places, evidence.known.faults
    far_port, theirs = int(graph.far_port[fault["port"]]), faults[graph.peer[fault["port"]]]
    others = np.setdiff1d(ports_of(graph, graph.owner[far_port], side_of(graph, far_port)), far_port)
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], since - RECENT_S) :]
    if (is_hidden := faults["rate"][graph.peer[others]] > hidden_from).any():
        left_by = logged["path"]["ports"][np.arange(len(logged)), logged["seen_at"], LEAVING]
        ways_out = others if fault["mode"] == EATEN else graph.far_port[others]
        is_hidden &= np.isin(ways_out, left_by)
        if hidden_from < fault["rate"]:  # `controls` leaves out only the losses of heavy faults
            is_hidden &= faults["slot"][graph.peer[others]] < BY_CHIP
            logged = take(logged, ~np.isin(left_by, ways_out[is_hidden]))
    stage = LEAVING if fault["mode"] == EATEN else ENTERING
    if not theirs["rate"] and len(others) > 2 and not (is_hidden.any() or graph.chip[others].any()):
        theirs = _lossiest_link(evidence, others.tolist(), stage, logged)
    if theirs["rate"] and theirs["port"] in others and len(others) > 1:
        is_hidden, logged = is_hidden | (others == theirs["port"]), rows_elsewhere(places, theirs, logged)
    if not is_hidden.any():
        return 1.0, logged
    is_like = [is_hit.py_func(fault, cell) for cell in range(places.total.shape[1])]
    probed = places.rates(places.of_port[others, 0] + stage, now)[:, is_like, PROBES].sum(axis=1)
    return float(probed[~is_hidden].sum() / (probed.sum() + 1)), logged


def _for_neighbours(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """The losses by which they are measured. One other bad link does not make a link's far end a loud neighbour."""
    if is_on_link.py_func(evidence.site.graph, weighing.fault):
        hidden_from = max(LOUD, FEW * weighing.fault["rate"])
        return _other_links_in_view(evidence, weighing.fault, now - SILENT_S, now, hidden_from)[1]
    return evidence.log.since(0)


def _lossiest_link(evidence: Evidence, ports: list[int], stage: int, logged: np.ndarray) -> np.void:
    """Of those ports of one switch, as a fault; with no rate unless it has lost many."""
    fault, path = np.zeros(1, FAULT)[0], logged["path"]
    is_there = path["weights"][..., SHOWN if stage == LEAVING else EATEN] > 0.5
    lost = [logged["loss"]["events"] @ (is_there & (path["ports"][..., stage] == port)).any(axis=1) for port in ports]
    port = ports[int(np.argmax(lost))]
    fault["node"], fault["port"], fault["slot"] = evidence.site.graph.owner[port], port, BY_PORT + stage
    fault["place"], fault["rate"] = evidence.places.of_port[port, 0] + stage, max(lost) > ENOUGH / FEW
    return fault


def _are_replies_alone(evidence: Evidence, weighing: Weighing, own: np.ndarray, events: np.ndarray) -> np.ndarray:
    """Which of those losses, on one link, are a ToR's replies that it dropped before they got to that link. Where its
    other links lead to a loud fault, nothing else can show that."""
    fault, rows, ports = weighing.fault, weighing.rows, own["ports"][:, LEAVING]
    are_so = (events > 0) & (rows["loss"]["nic"] >= 0) & (own["way"] == UP) & (ports != NONE)
    are_so &= ~evidence.places.is_bundle[ports]  # loopbacks clear only the one member that they take
    is_like = fault["node"] >= evidence.site.fabric.first_tor and (fault["mode"], fault["pattern"]) == (SHOWN, RANDOM)
    if not is_like or events[are_so].sum() < FEW:
        return np.zeros(len(rows), bool)
    are_so &= ports == np.bincount(ports[are_so]).argmax()
    hop, since, logged = own[are_so][-1], rows["at"][are_so][0], evidence.log.since(0)
    shares = evidence.mirrors.shares
    return are_so & is_link_clear(evidence.known, shares, fault, hop, events[are_so].sum(), logged, since)


def _are_probes_alone(evidence: Evidence, weighing: Weighing, own: np.ndarray, events: np.ndarray) -> np.ndarray:
    """The same for the probes that a switch drops on their way down with their copies, where one uplink brings all."""
    rows, logged = weighing.rows, evidence.log.since(0)
    if not (are_so := (events > 0) & (own["way"] == DOWN)).any():
        return np.asarray(are_so)
    lately = logged[np.searchsorted(logged["at"], rows["at"][0] - RECENT_S) :]
    return np.asarray(are_so & spares_loopbacks(evidence.known, weighing.fault, own[are_so], lately))


def _is_on_both_sides(evidence: Evidence, weighing: Weighing, events: np.ndarray) -> bool:
    """Whether those losses, on a ToR's last uplink, go with as many at its hosts, and its leaf loses on no other."""
    known, fault, rows, hops = evidence.known, weighing.fault, weighing.rows, weighing.hops
    if (
        not events.any()
        or (port := last_uplink(known, fault)) == NONE
        or not loses_alike_at_hosts(known, fault, rows, hops)
    ):
        return False
    return bool(
        is_far_end_clear(known, on_uplink(known, fault, port), rows, hops, events, evidence.log.since(0), False)
    )


def _were_eaten_as_they_turned(evidence: Evidence, weighing: Weighing, events: np.ndarray) -> bool:
    """Whether those loopbacks are all that a ToR's only looped uplink loses, and its leaf loses no others."""
    known, fault, rows, logged = evidence.known, weighing.fault, weighing.rows, evidence.log.since(0)
    lately = logged[np.searchsorted(logged["at"], rows["at"][0]) :]
    if not events.any() or not spares_routed_probes(known, fault, lately):
        return False
    link = np.array([fault])[0]
    link["port"], link["sort"] = only_looped_uplink(known, int(fault["node"])), fault["sort"] | PINNED
    return bool(is_far_end_clear(known, link, rows, weighing.hops, events, logged, False))


def _may_be_eaten_as_they_turn(evidence: Evidence, weighing: Weighing) -> bool:
    """For a fault on the way down a ToR's only looped uplink, until it has taken routed probes too."""
    graph, fault, losses = evidence.site.graph, weighing.fault, weighing.rows["loss"]
    port = int(fault["port"] if fault["mode"] == EATEN else graph.far_port[fault["port"]])
    if only_looped_uplink(evidence.known, int(graph.owner[port])) != port:
        return False
    return bool(losses["events"] @ (weighing.shares * (losses["nic"] >= 0)) < FEW / 2)


def _are_far_ends_probed(evidence: Evidence, weighing: Weighing, events: np.ndarray, step: int) -> bool:
    """Quiet loss on two links may be one link's fault, and a fault of the other's far end that has not yet shown on
    its other links. So each far end must have had its chance there. The baseline soon gives it that anyway."""
    graph, fault, rows = evidence.site.graph, weighing.fault, weighing.rows
    stage, those = ENTERING if step > 0 else LEAVING, np.flatnonzero(events)
    far = np.minimum(weighing.hops + step, rows["hops"] - 1)[those]
    hops = rows["path"][those, far]
    if fault["rate"] > LOUD or len({*hops["node"].tolist()}) != 2 or np.ptp(rows["at"][those]) > SILENT_S / 2:
        return True
    counts = rows["probed"][
        those, (far - rows["seen_at"][those]).clip(0), :, :, unit_of.py_func(fault["pattern"], True)
    ]
    own, side = counts[:, BY_PORT + stage].sum(axis=1), counts[:, BY_SIDE + stage, 1]
    expected = events[those] * (side - counts[:, BY_PORT + stage, 1]).clip(0) / own.clip(1)
    for peer in {*hops["node"].tolist()}:
        is_theirs = hops["node"] == peer
        port = hops["ports"][is_theirs, stage].max()
        can_tell = peer < len(evidence.site.fabric) and port != NONE and evidence.can_loop[peer]
        if can_tell and has_twins(graph, port) and expected[is_theirs].sum() < RIVAL_ODDS:
            return False
    return True


def _spares_few_links(evidence: Evidence, own: np.ndarray, beside: np.ndarray, step: int) -> bool:
    """With several losses for each link, a fault of the whole switch would have shown on nearly all that are in use."""
    graph, sides = evidence.site.graph, own["way"] & 1 if step > 0 else own["way"] >> 1
    ports = np.array(ports_of(graph, own["node"][0], side := int(np.bincount(sides).argmax())))
    states = evidence.links.table["state"]
    is_shut_in = np.isin(states[graph.far_port[ports]], (State.blocked, State.shut)) & (step < 0)
    peers = graph.peer[ports][(states[ports] < State.blocked) & ~is_shut_in]
    peers = peers[peers < evidence.site.nodes]
    peers = peers[evidence.can_loop[peers] & (evidence.known.faults["rate"][peers] == 0)]
    lossy = beside["node"][sides == side]
    chips = graph.chip[ports[np.isin(graph.peer[ports], lossy)]]
    if len(chips) > 1 and chips.min() == chips.max():  # a fault of one chip, in one direction, has no place of its own
        peers = np.intersect1d(peers, graph.peer[ports[graph.chip[ports] == chips[0]]])
    return len(lossy) < (FEW - 1) * len(peers) or np.isin(peers, lossy).sum() >= (1 - 1 / FEW) * len(peers)


def _fits_a_policer(losses: np.ndarray) -> np.ndarray:
    """One takes only loopbacks, from some probe of their run to its end."""
    return (losses["nic"] < 0) & (losses["flags"] & (SCATTERED | CORRUPTED) == 0)


def may_be_policers(evidence: Evidence, rows: np.ndarray) -> np.ndarray:
    """For each row: whether a known policer may have taken it, at its last copy's switch or at the next."""
    hops = np.minimum(rows["seen_at"][:, None] + (0, 1), rows["hops"][:, None] - 1)
    limits = evidence.policers.limits[LOOPBACKS, np.take_along_axis(rows["path"]["node"], hops, axis=1)]
    return _fits_a_policer(rows["loss"]) & np.isfinite(limits).any(axis=1)


def may_be_policed_further_on(evidence: Evidence, rows: np.ndarray) -> np.ndarray:
    """The same at a later switch, which it may well have reached unseen, since the mirrors between were overrun."""
    path = rows["path"]
    is_there = np.isfinite(evidence.policers.limits[LOOPBACKS, path["node"]]) & (path["weights"][..., SHOWN] > 0.5)
    return _fits_a_policer(rows["loss"]) & is_there.any(axis=1)


def _is_like_an_overrun_policer(losses: np.ndarray) -> bool:
    """It takes most runs whole. But it spends each token as it comes, so it may spare only the second of a pair."""
    is_stray = (losses["nic"] < 0) & (losses["arrived"] == 2) & (losses["flags"] & SCATTERED > 0)
    is_mostly_whole = 2 * losses["probes"] @ (losses["together"] == losses["arrived"]) > losses["probes"].sum()
    return bool(is_mostly_whole and _is_like_a_policer(losses[~is_stray]))


def _is_like_a_policer(losses: np.ndarray) -> bool:
    is_like = _fits_a_policer(losses)
    return bool(losses["events"][~is_like].sum() < max(FEW - 1, losses["events"].sum() / FEW**2))


def _may_be_policed(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Policers below a switch cannot have taken what it ate from above, so enough of those losses may do alone."""
    is_eaten, is_sure = weighing.fault["mode"] == EATEN, weighing.shares > SURE
    if is_eaten and _drops_copied_ones_too(evidence, weighing):
        return True
    samples = [take(weighing.rows, is_sure)]
    if is_eaten and evidence.policers.are_any_known:
        ways = weighing.rows["path"]["way"][np.arange(len(is_sure)), weighing.hops]
        from_above = take(weighing.rows, is_sure & (ways >> 1 == UPPER))
        samples += [from_above] * bool(from_above["loss"]["events"].sum() > ENOUGH)
    return all(_may_be_policed_at(evidence, weighing, rows, now) for rows in samples)


def _may_be_policed_at(evidence: Evidence, weighing: Weighing, rows: np.ndarray, now: float) -> bool:
    """At the switches that last copied those losses; or, if only loopbacks are lost, at its neighbours."""
    nodes, events = rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]], rows["loss"]["events"]
    is_limited = np.isfinite(evidence.policers.limits[LOOPBACKS])
    graph = evidence.site.graph
    peers = graph.peer[ports_of(graph, int(weighing.fault["node"]))]
    if weighing.fault["sort"] & PINNED and is_limited[peers[peers < len(is_limited)]].sum() > 1:
        return True  # its other neighbours are likely to police too, and short runs teach no limit
    is_beside = np.isin(np.arange(len(is_limited)), nodes)
    apart = policed_apart(evidence.known, weighing.fault["node"], is_beside, evidence.log.since(0), rows["at"][0])
    if apart > max(FEW, events.sum() / FEW):
        return True  # though no limit may be known yet
    policed = [node for node in {*nodes.tolist()} if is_limited[node] or evidence.links.has_newly_blocked(node, now)]
    is_most = 2 * len(policed) > is_beside.sum() or 2 * events[np.isin(nodes, policed)].sum() > events.sum()
    return is_most or (weighing.fault["mode"] == SHOWN and not weighing.spares_loopbacks)


def _is_padded(evidence: Evidence, weighing: Weighing) -> bool:
    """Much of what it lost may be its own known policer's, and routed probes lose far less. Those then show some
    other cause, such as a full queue, and not that the loopbacks were a fault's."""
    fault, losses = weighing.fault, weighing.rows["loss"]
    if np.isinf(evidence.policers.limits[LOOPBACKS, fault["node"]]) or fault["pattern"] != RANDOM:
        return False
    lost, looped = losses["probes"] * weighing.shares, np.array([fault])[0]
    looped["sort"] |= PINNED
    policed, loopbacks = lost @ _fits_a_policer(losses), probed_by(evidence.places, looped)
    if_alike = policed * (probed_by(evidence.places, fault) / max(loopbacks, 1) - 1)
    is_much = policed > max(SURE * lost @ (losses["nic"] < 0), lost.sum() / FEW, ENOUGH)
    return bool(is_much and FEW * lost @ (losses["nic"] >= 0) + ENOUGH < if_alike)


def _drops_copied_ones_too(evidence: Evidence, weighing: Weighing) -> bool:
    """For a switch that seems to eat loopbacks. A burst that empties its policer of IP-in-IP goes on to empty its
    mirror's. Those that passed were all copied, so the mirror reads sound, and the rest of the burst seems eaten. Only
    the ones between, which it copied and then dropped, tell of that."""
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], weighing.rows["at"][0]) :]
    losses, last = logged["loss"], logged["path"][np.arange(len(logged)), logged["seen_at"]]
    is_there = (last["node"] == weighing.fault["node"]) & (last["way"] >> 1 == UPPER)
    copied = losses[is_there & (logged["explained"] < LOUD) & _fits_a_policer(losses)]
    eaten = weighing.rows["loss"]["probes"] @ weighing.shares
    return bool(len(copied) >= FEW and copied["probes"].sum() > eaten / ENOUGH)


def _may_be_flapping(evidence: Evidence, weighing: Weighing) -> bool:
    """A link that is shut for moments kills the loopbacks that are pinned to it, of every class and size, and nothing
    else: routing goes round it."""
    graph, rows, fault = evidence.site.graph, weighing.rows, weighing.fault
    if fault["pattern"] != OUTAGE:
        return False
    ports = rows["path"]["ports"][np.arange(len(rows)), weighing.hops - (fault["mode"] == EATEN), LEAVING]
    by_port = np.bincount(ports + 1, rows["loss"]["events"] * weighing.shares)
    is_on_one = by_port.max() > (1 - 1 / FEW) * by_port.sum()
    ports = np.flatnonzero(by_port > by_port.max() / (2 if is_on_one else FEW**2)) - 1
    if NONE in ports or NONE in graph.far_port[ports]:
        return False
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], rows["at"][0]) :]
    losses, last = logged["loss"], logged["path"][np.arange(len(logged)), logged["seen_at"]]
    is_whole, left_by = losses["together"] == losses["arrived"], last["ports"][:, LEAVING]
    at_tor = is_whole & (losses["nic"] >= 0) & (last["node"] >= evidence.site.fabric.first_tor)
    at_tor &= np.isin(last["node"], graph.peer[ports])
    is_across = rows["path"]["way"][np.arange(len(rows)), weighing.hops] == ACROSS
    if is_on_one and fault["events"] > ENOUGH and is_across[weighing.shares > SURE].all():
        # No routed probe turns there. But a link that flaps would also take the loopbacks that come down to it.
        is_down = is_whole & (losses["nic"] < 0) & (last["way"] == DOWN) & np.isin(left_by, ports)
        if fault["mode"] == SHOWN and np.count_nonzero(is_down) < FEW:
            return False
    if not is_on_one:
        # Several links may flap, and then loopbacks die on their way down too. No routed probe need show a fault
        # across a switch, and those whose replies a ToR eats seem lost by its hosts.
        is_down = is_whole & (losses["nic"] < 0) & (last["way"] == DOWN) & (left_by != NONE)
        is_down &= (last["node"] == fault["node"]) | (graph.peer[left_by] == fault["node"])
        by_hosts = np.count_nonzero(at_tor & (losses["flags"] & SLOW_HOST == 0))
        # They would about as often. Missing copies put a few of any loss on the way down.
        if fault["port"] != NONE or np.count_nonzero(is_down) < max(FEW, len(rows) / (2 * FEW)) or by_hosts > FEW:
            return False
        # Of a loud fault's runs only a few have rows, so there it is the runs that must be counted.
        is_few = 2 * FEW * (losses["runs"] @ is_down) < rows["loss"]["runs"] @ (weighing.shares * is_across)
        if is_few and fault["rate"] > 1 / 2:
            return False
        ports = np.union1d(ports, left_by[is_down])
    # What hosts drop seems lost on the link whenever their ToR's copies go missing.
    missing = evidence.mirrors.shares[last["node"][at_tor], 0, ANY_COPY] ** np.minimum(losses["together"][at_tor], 2)
    routed = sum(routed_lost_at(graph, port, logged, rows["at"][0]) for port in ports.tolist())
    extent = extent_of(evidence, weighing)
    is_by_chance = routed < FEW / 2 + FEW * (losses["events"][at_tor] @ missing)
    return bool(is_by_chance and extent.traffic == ANY and not extent.spares_small)


def _is_an_outage(evidence: Evidence, weighing: Weighing) -> bool:
    """Both take whole runs of loopbacks. But a policer that lets many through runs dry in mid-run about as often, and
    it takes no routed probe. Those need not show whose fault they are: they may seem lost by hosts, or on any link."""
    fault, rows = weighing.fault, take(weighing.rows, np.flatnonzero(weighing.shares > SURE))
    if fault["pattern"] != OUTAGE or fault["rate"] > 1 - 1 / FEW:
        return False
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], rows["at"][0]) :]
    losses, every, nodes = logged["loss"], np.arange(len(logged)), logged["path"]["node"]
    is_there = np.isin(nodes[every, logged["seen_at"]], rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]])
    if fault["mode"] == EATEN:
        ahead = nodes[every, np.minimum(logged["seen_at"] + 1, logged["hops"] - 1)]
        is_there &= (losses["nic"] < 0) | (ahead == NONE) | (ahead == fault["node"])
    whole, tails, routed = (
        np.count_nonzero(is_there & ((losses["nic"] < 0) == is_looped) & (losses["flags"] & shape > 0))
        for is_looped, shape in ((True, WHOLE_RUN), (True, TAIL), (False, WHOLE_RUN))
    )
    return bool(whole > ENOUGH + FEW**2 * tails and routed > ENOUGH / FEW)


def _is_switched_off(evidence: Evidence, fault: np.void) -> bool:
    """Routing goes round nearly all the links from above to the switch, or to the far end of its link. Those carry
    many routed probes. Each of its other links carries few, and beside a loud fault some seem dead by chance. Or
    it may be the one that is off, of two that stopped at once."""
    return bool(np.isin(_ends_of(evidence, fault), [*evidence.links.avoided(), *evidence.twins.nodes()]).any())


def _ends_of(evidence: Evidence, fault: np.void) -> list[int]:
    graph = evidence.site.graph
    return [int(fault["node"])] + [int(graph.peer[fault["port"]])] * bool(is_on_link.py_func(graph, fault))


def _died_while_off(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The loopbacks that died on their way to a switch while routing went round it. Some of its links may have read as
    dead then, and once it is back nothing else says that it was off."""
    rows, losses = weighing.rows, weighing.rows["loss"]
    back_by_s = RECENT_S / 2 * (not _is_on_dead_links(evidence, weighing))  # its return is told of a review late
    was_off = rows["sent_by"] < evidence.avoided_at[_ends_of(evidence, weighing.fault)].max() + back_by_s
    return np.asarray(was_off & (losses["nic"] < 0) & (losses["together"] == losses["arrived"]))


def _would_die_on_any_link(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """For a fault on a link: the loopbacks, if they stopped passing it no later than all the others of its side, which
    read as shut. Those switches end no IP-in-IP, and the routed probes that made it seem dead may have died on any."""
    graph, fault = evidence.site.graph, weighing.fault
    if not is_on_link.py_func(graph, fault):
        return np.zeros(len(weighing.rows), bool)
    port = int(fault["port"] if fault["slot"] & 1 == LEAVING else graph.far_port[fault["port"]])
    table = evidence.links.table
    others = table[[at for at in ports_of(graph, graph.owner[port], side_of(graph, port)) if at != port]]
    is_so = len(others) > 1 and (others["state"] == State.shut).all()
    is_so = is_so and table["passed_at"][port] < others["passed_at"].max() + SHUT_S
    return np.asarray((weighing.rows["loss"]["nic"] < 0) & is_so)


def _may_be_twins(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The losses that were bound for other switches, or may have been, while those had stopped together. Until one of
    them is proved, no known fault explains these."""
    rows, losing_at = weighing.rows, evidence.twins.losing_at
    is_so, twins = np.zeros(len(rows), bool), np.flatnonzero(losing_at >= rows["sent_by"].min())
    if not len(twins) or weighing.fault["node"] in twins:
        return is_so
    for twin in twins.tolist():
        is_so |= evidence.twins.may_have_gone_to(twin, rows) & (rows["sent_by"] <= losing_at[twin] + RECENT_S)
    return is_so


def _were_bound_for_the_dead(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The losses that the next switch may have had, and that are from a time when it showed no sign of life. Switches
    that share their power die together, so it counts for nothing that one fault here would explain them all.
    Nor is a port shown to eat a few of the probes that die one hop on in any case: only their copies are missing."""
    graph, fault, rows = evidence.site.graph, weighing.fault, weighing.rows
    is_to_a_switch = fault["slot"] == BY_PORT + LEAVING and graph.far_port[fault["port"]] != NONE
    if fault["mode"] == EATEN and is_to_a_switch and fault["rate"] < 1 / 2:
        return np.asarray(rows["sent_by"] < evidence.lifeless_at[graph.peer[fault["port"]]] + RECENT_S)
    if fault["mode"] != SHOWN:
        return np.zeros(len(rows), bool)
    every, sent_by = np.arange(len(rows)), rows["sent_by"]
    ahead = rows["path"][every, np.minimum(weighing.hops + 1, rows["hops"] - 1)]
    peers, into = ahead["node"], graph.peer[evidence.links.having(State.dead)]
    was_dead = sent_by < evidence.lifeless_at[peers] + RECENT_S
    was_dead |= np.isin(peers, into) & (evidence.mirrors.passed_at[peers] < sent_by)  # its other links may be untried
    was_dead &= fault["port"] == NONE or peers != graph.peer[fault["port"]]  # an alert for a link names its far end
    return np.asarray(was_dead & (peers != NONE) & (ahead["weights"][:, EATEN] > 0.5))


def _were_lost_with_their_pod(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The losses between a leaf and a ToR, from a time when all of that pod lost such probes. A warning of
    congestion pages nobody, and a full queue is known by other signs."""
    rows, is_shown = weighing.rows, weighing.fault["mode"] == SHOWN
    every, below = np.arange(len(rows)), np.minimum(weighing.hops + is_shown, rows["hops"] - 1)
    weights = rows["path"]["weights"]
    is_between = weights[every, below, EATEN] > weights[every, below - 1, SHOWN] / 2
    is_so = is_between & evidence.pods.were_cut_off(rows, below)
    # Some of so many lack the leaf's copy too, and so seem to end a hop sooner.
    beyond = np.minimum(below + 1, rows["hops"] - 1)
    is_so |= (weighing.fault["rate"] < FEW * weights[every, beyond, EATEN]) & evidence.pods.were_cut_off(rows, beyond)
    return np.asarray(is_so & (weighing.fault["pattern"] != QUEUE))


def _is_shut_the_other_way(evidence: Evidence, fault: np.void) -> bool:
    """A link on which loopbacks die both ways is shut both ways, or dead both ways. If routing goes round it one way,
    then the routed probes that seem to die the other way are those of another troubled link beside it."""
    graph, table = evidence.site.graph, evidence.links.table
    if not is_on_link.py_func(graph, fault):
        return False
    ends = int(fault["port"]), int(graph.far_port[fault["port"]])
    for port, back in (ends, ends[::-1]):
        beside = table[ports_of(graph, graph.owner[port], side_of(graph, port))]
        is_avoided = table[back]["odds"] < -DEAD_ODDS / 2 and table[back]["state"] != State.dead
        if is_avoided and table[back]["shown"] >= FEW and np.count_nonzero(beside["state"] >= State.blocked) > 1:
            return True
    return False


def _surest(evidence: Evidence, weighing: Weighing, is_sure: np.ndarray) -> np.ndarray:
    """As many rows as can be listed with hardly a chance that two are another's; none if three cannot. Those that a
    known policer may have taken give way to those that told the fault from it. So do those that may be from
    before the fault began, and those that a known fault may have taken, whose rate is only an estimate."""
    rows, mode, every = weighing.rows, weighing.fault["mode"], np.arange(len(weighing.rows))
    weights, own = rows["path"]["weights"], rows["path"]["weights"][every, weighing.hops, mode]
    doubts = 1 - weighing.shares * own + STRAY_SHAPE / FEW * (weights.sum(axis=(1, 2)) - own)
    is_clear, is_like = doubts < 2 * (1 - SURE), _fits_a_policer(rows["loss"])
    if np.count_nonzero(is_fit := is_clear & is_sure) < FEW - 1:
        return every[:0]
    is_policed = is_like & np.isfinite(
        evidence.policers.limits[LOOPBACKS, rows["path"]["node"][every, rows["seen_at"]]]
    )
    if (is_fit & is_policed).any():
        is_fit |= is_clear & ~is_like & ~_may_be_hosts(weighing) & (rows["at"] >= rows["at"][is_fit][0])
    doubts += (1 - SURE) * (2 * is_policed + ~is_sure)
    listed = max(FEW - 1, int(np.count_nonzero(np.cumsum(np.sort(doubts[is_fit])[: 2 * FEW]) < STRAY_SHAPE / 2)))
    by_known = rows["explained"] / (rows["explained"] + weighing.fault["rate"])
    doubts += (1 - SURE) * ((rows["at"] < _likely_onset(rows["at"][is_fit])) / 2 + by_known + _way_left(rows))
    return np.sort(every[is_fit][np.argsort(doubts[is_fit], kind="stable")][:listed])


def _way_left(rows: np.ndarray) -> np.ndarray:
    """For damaged probes, the share of their way on which they may have been lost too, by another switch."""
    losses = rows["loss"]
    end = np.where(losses["nic"] < 0, 2 * losses["hops"], 2 * losses["outward_hops"] - 2)
    return np.asarray((losses["flags"] & CORRUPTED > 0) * (1 - losses["first_lost_after"] / end).clip(0))


def _likely_onset(times: np.ndarray) -> float:
    """The end of the last lull among the first half of its losses, in which it should have had several more."""
    later = np.arange(1, len(times) // 2 + 1)
    is_lull = np.diff(times)[later - 1] * (len(times) - later) > FEW / 2 * (times[-1] - times[later])
    return float(times[later[is_lull]].max(initial=times[0]))


def _dead_ports(evidence: Evidence, node: int) -> list[int]:
    graph, dead = evidence.site.graph, evidence.links.having(State.dead)
    return sorted({*dead[graph.owner[dead] == node].tolist(), *graph.far_port[dead[graph.peer[dead] == node]].tolist()})


def _is_on_dead_links(evidence: Evidence, weighing: Weighing) -> bool:
    """No policer and no shut link took those. But a dead neighbour says nothing of what is lost on the other links."""
    rows = weighing.rows
    looped = rows["loss"]["events"] * (weighing.shares > SURE) * (rows["loss"]["nic"] < 0)
    is_most = 2 * looped @ rows["is_on_dead_link"] >= looped.sum()
    return bool(is_most and _dead_ports(evidence, int(weighing.fault["node"])))


def _widened(evidence: Evidence, weighing: Weighing, now: float) -> np.void:
    """Dead links to switches that have no other are one fault of this switch, or of a chip, if they are most of its
    links. So is one lossy link, if the links that are hidden beside it lose too."""
    graph, places, fault = evidence.site.graph, evidence.places, np.array([weighing.fault])[0]
    ports, by_detour = _dead_ports(evidence, fault["node"]), evidence.links.out_of_reach()
    ports = [at for at in ports if len(_dead_ports(evidence, graph.peer[at])) == 1 or graph.far_port[at] in by_detour]
    ports = [at for at in ports if at == fault["port"] or graph.peer[at] not in evidence.lifeless]
    if _is_still_dead(evidence, fault):
        fault["place"] = places.first[fault["node"]]
        fault["slot"], fault["port"], fault["precise"] = BY_ALL, NONE, np.inf
    elif len(ports) > 1 and fault["port"] in ports and _are_most_links(evidence, ports):
        is_chip = graph.chip[ports_of(graph, fault["node"])].any() and len({*graph.chip[ports].tolist()}) == 1
        stage, port = fault["slot"] & 1, fault["port"]
        whole_side = places.first[fault["node"]] + SIDE + 2 * stage + side_of(graph, port)
        fault["place"] = places.of_port[port, 1] + stage if is_chip else whole_side
        fault["slot"], fault["port"], fault["precise"] = (BY_CHIP if is_chip else BY_SIDE) + stage, NONE, np.inf
    elif (odds := odds_of_hidden_links(evidence, weighing, now)) > RIVAL_ODDS:
        stage, side = fault["slot"] & 1, side_of(graph, fault["port"])
        fault["place"] = places.first[fault["node"]] + SIDE + 2 * stage + side
        fault["slot"], fault["port"], fault["precise"] = BY_SIDE + stage, NONE, np.inf
    elif odds >= 0:
        fault["precise"] = 0
    elif fault["port"] in ports and _do_detours_pass(evidence, int(fault["port"]), now):
        fault["precise"] = np.inf
    return fault


def _are_most_links(evidence: Evidence, ports: list[int]) -> bool:
    """More than half of those that their line chips have on the first one's side."""
    graph = evidence.site.graph
    beside = ports_of(graph, graph.owner[ports[0]], side_of(graph, ports[0]))
    return bool(2 * len(ports) > np.isin(graph.chip[beside], graph.chip[ports]).sum())


def _is_still_dead(evidence: Evidence, fault: np.void) -> bool:
    """A switch that was proved dead, and has shown no sign of life. A neighbour's fault that begins now takes over the
    losses on one of its links, and what is left fits the other. That does not show that the switch is back."""
    before = evidence.known.faults[fault["node"]]
    was_dead = (before["mode"], before["port"]) == (EATEN, NONE) and before["rate"] > 1 / 2
    return bool(was_dead and fault["mode"] == EATEN and fault["port"] != NONE and fault["node"] in evidence.lifeless)


def _do_detours_pass(evidence: Evidence, port: int, now: float) -> bool:
    """Into that port's switch, over links that nothing else tests. Too few are sent to count in a weighing."""
    graph, links = evidence.site.graph, evidence.links
    into = [at for at in links.out_of_reach() if graph.peer[at] == graph.owner[port]]
    return bool(into and links.table["passed_at"][into].min() > now - SHUT_S)


def _doubt_about_link(evidence: Evidence, weighing: Weighing, now: float) -> Wait | None:
    """One link of a line chip is not told from the chip, so such a link is named from the end that has chips."""
    graph, fault, node = evidence.site.graph, weighing.fault, int(weighing.fault["node"])
    if fault["slot"] >= BY_CHIP and evidence.links.is_unsettled(node):
        return Wait.link
    if not is_on_link.py_func(graph, fault) or (weighing.rows["loss"]["flags"] & CORRUPTED).all():
        return None
    if not _is_on_dead_links(evidence, weighing) and _may_be_eaten_as_they_turn(evidence, weighing):
        return Wait.link
    far_port = graph.far_port[fault["port"]]
    peer = int(graph.peer[fault["port"]])
    if far_port in (dead := _dead_ports(evidence, peer)) and len(dead) > 1:
        return Wait.far_end
    theirs, has_chips = evidence.known.faults[peer], [graph.chip[ports_of(graph, end)].any() for end in (node, peer)]
    if theirs["rate"] and theirs["port"] not in (NONE, far_port) and not has_chips[1]:
        return None
    if theirs["rate"] > fault["rate"] / FEW**2 or (has_chips == [False, True] and evidence.mirrors.is_heard(now)[peer]):
        return Wait.far_end
    return Wait.link if evidence.links.is_unsettled(peer) else None


def _is_covered(evidence: Evidence, node: int, is_shown: bool, now: float) -> bool:
    """A dead switch takes its mirror with it. One whose mirror had stopped before, while it still passed probes, was
    not covered. Loopbacks may have been going round it, so the first of them to die can be seconds late. A gap
    in a mirror takes nothing from the losses that its own copies have shown."""
    links, mirrors = evidence.links, evidence.mirrors
    if evidence.is_missed[node]:
        return True
    into = links.having(State.dead)[evidence.site.graph.peer[links.having(State.dead)] == node]
    since, worked_at = links.table["died_at"][into].min(initial=now), mirrors.copied_at[node]
    if len(into):
        looped_at = links.table["passed_at"][ports_of(evidence.site.graph, node)].max()
        since, worked_at = min(since, max(looped_at, mirrors.passed_at[node])), mirrors.working_at[node]
    is_lit = mirrors.shares[node, 0, ANY_COPY] < DARK_SHARE or (is_shown and mirrors.is_flickering[node])
    return bool(worked_at > since - SILENT_S / 2 and is_lit)
