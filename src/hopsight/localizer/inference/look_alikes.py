"""Whether a suspect's losses could be those of its hosts, a deep queue or a mirror that has stopped."""

import math

import numpy as np

from hopsight.cluster.messages import AMID_COPIES, CORRUPTED, NEXT_LOST, NEXT_SPARED, SCATTERED, WHOLE_RUN
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, take
from hopsight.localizer.evidence.mirrors import ANY_COPY, DARK_SHARE
from hopsight.localizer.inference.controls import outage_odds
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE, RANDOM
from hopsight.localizer.inference.policed import may_be_policers
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.inference.witnesses import were_loopbacks_copied
from hopsight.localizer.tuning import (
    ACTIVE_S,
    FULL_SHARE,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    RIVAL_ODDS,
    SILENT_S,
    SURE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import ports_of


def spares_no_flow(weighing: Weighing) -> bool:
    """The flow that was sent next after one of its losses was lost too, in more than half of them and beyond chance."""
    lost, spared = (weighing.shares @ (weighing.rows["loss"]["moment"] & fate > 0) for fate in (NEXT_LOST, NEXT_SPARED))
    return bool(lost - spared > 2 * math.sqrt(lost + spared))


def is_like_a_deep_queue(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """A queue that drops most of what meets it takes many short runs whole, as an outage does; but it spares some
    probes. No queue that is weighed drops so many, so a quiet fault can win the runs that it spoils in part, though
    that would hardly ever take two probes of one run."""
    fault, losses = weighing.fault, weighing.rows["loss"]
    routed_whole = (losses["events"] * weighing.shares) @ ((losses["nic"] >= 0) & (losses["flags"] & WHOLE_RUN > 0))
    # A black hole takes routed runs just as an outage does.
    is_like_outage = fault["pattern"] == FLOWS and weighing.is_queueing and routed_whole > LARGE_SHARE * fault["events"]
    pattern = OUTAGE if is_like_outage else fault["pattern"]
    if pattern in (RANDOM, FLOWS) and fault["mode"] != EATEN and fault["rate"] < LOUD:
        is_spoiled = (losses["together"] > RUN / 2) & (losses["flags"] & SCATTERED > 0) & (weighing.shares > 0.5)
        return bool(fault["clustering"] > WIDE_MARGIN**2 and np.count_nonzero(is_spoiled) > 1)
    if pattern != OUTAGE or fault["mode"] == EATEN or fault["rate"] > FULL_SHARE:
        return False
    has_egress = fault["node"] < len(evidence.site.fabric) and evidence.site.fabric.egress[fault["node"]] != EGRESS_NONE
    missing = float(evidence.mirrors.shares[fault["node"], :, ANY_COPY].max()) if has_egress else 1.0
    odds = outage_odds(evidence.known, fault, evidence.log.since(0), now - 2 * ACTIVE_S, missing)
    # Under policed mirrors few runs are marked. Where the shadows have ruled a queue out, those need only agree.
    return bool(odds < (0 if weighing.sighting and weighing.sighting.is_no_queue else RIVAL_ODDS))


def may_still_forward(evidence: Evidence, node: int, now: float) -> bool:
    """Whether a ToR that seems dead may still be forwarding. A ToR whose processor hangs sends no copies and ends no
    IP-in-IP, but it forwards. Above stalled hosts only their late replies tell it from a dead one. A localizer that has
    never heard it waits until those can have come."""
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


def rests_on_unwitnessed_runs(evidence: Evidence, weighing: Weighing, is_sure: np.ndarray) -> bool:
    """Whether the fault rests only on runs during which nothing showed its mirror to work. A weighing takes hosts and
    mirrors to fail apart from each other. They need not, so any number of such runs prove nothing by themselves. The
    same switch must also have such losses that are witnessed, or that go to no host. Of a ToR that passes nothing there
    can be none."""
    fault, rows, node = weighing.fault, weighing.rows, int(weighing.fault["node"])
    events = rows["loss"]["events"] * is_sure
    witnessed = events @ ~_are_unwitnessed(rows)
    if evidence.is_missed[node] or 2 * witnessed >= events.sum():
        return False
    due, missed = evidence.mirrors.copies_since(rows["sent_by"][0], node)
    if (
        fault["rate"] > SURE
        and node >= evidence.site.fabric.first_tor
        and due >= 2 * LEAST_EVENTS
        and missed < due / WIDE_MARGIN
    ):
        return False  # it takes nearly all of some traffic, and its mirror has been copying the rest all the while
    vanished = take(rows, np.flatnonzero(is_sure & _are_unwitnessed(rows)))
    if node >= evidence.site.fabric.first_tor and were_loopbacks_copied(evidence.history, node, vanished):
        return False
    logged = evidence.log.after(rows["at"][0])
    losses, at = logged["loss"], np.minimum(logged["seen_at"] + (fault["mode"] == EATEN), logged["hops"] - 1)
    hops = logged["path"][np.arange(len(logged)), at]
    is_alike = (hops["node"] == node) & (losses["flags"] & WHOLE_RUN > 0)
    is_alike &= (hops["weights"][:, fault["mode"]] > 0.5) & (hops["weights"][:, HOST] < 0.5)
    is_alike &= (logged["is_deniable"] == 0) & ~may_be_policers(evidence, logged) & ~_are_unwitnessed(logged)
    return bool(losses["events"] @ is_alike + witnessed * (fault["pattern"] == RANDOM) < LEAST_EVENTS - 1)


def may_be_hosts(weighing: Weighing) -> np.ndarray:
    return weighing.rows["path"]["weights"][np.arange(len(weighing.rows)), weighing.hops, HOST] > 0.5


def had_a_mirror(evidence: Evidence, node: int, is_shown: bool, now: float) -> bool:
    """Whether the switch's mirror worked until it died. A dead switch takes its mirror with it. One whose mirror had
    stopped before, while it still passed probes, was not covered. Loopbacks may have been going round it, so the first
    of them to die can be seconds late. A gap in a mirror takes nothing from the losses that its own copies have
    shown."""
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
