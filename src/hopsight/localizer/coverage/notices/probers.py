"""Probers that lose probes themselves."""

import math
from collections.abc import Iterator

import numpy as np

from hopsight.base.jit import hot
from hopsight.base.records import CUT_OFF, Wait
from hopsight.cluster.messages import SCATTERED, UNMARKED
from hopsight.localizer.coverage.notices.check import Finding
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.search.lossy_probers import to_stand_down
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, QUIET_SHARE, SILENT_S, TINY_SHARE
from hopsight.plan.site import Site
from hopsight.topology.domains import Domain, domain_at, domains_of
from hopsight.topology.graph import NONE, UPPER, ports_of

TIMES_THE_OTHERS = 3  # chosen: a prober's losses count only beyond so many times the mean of the others'
BEYOND_CHANCE = 4  # chosen: losses by way of one border
WITH_ITS_SWITCH = "probes are lost by its NIC, its cable or {}, which no other prober tests"
ON_ONE_LINK = "probes are lost only on its link with {}: at its own port, in the cable, or at that switch"
ON_ALL_LINKS = "probes are lost alike on all its links: likely by its NIC or machine, or else by all their switches"


class Probers:
    def __init__(self, evidence: Evidence, trials: Trials) -> None:
        self._site, self._evidence, self._trials, self._faded_at = evidence.site, evidence, trials, -math.inf
        # Fading: the loopbacks that each prober lost to each border and back, from amid their runs as no policer would.
        self._bounced = np.zeros(
            (len(self._site.fabric.prober_names), np.flatnonzero(self._site.fabric.level == 0)[-1] + 1)
        )
        self._at_top = np.zeros((self._bounced.shape[1], 2))  # from and until when each border seemed to lose theirs
        self.alone_at = np.full(self._site.nodes, -np.inf)  # when it last lost probes with no sound prober beside it
        self._only_top = _unshared_tops(self._site)
        self._lost = np.zeros(
            (len(self._bounced), 2)
        )  # fading: each one's marked losses further on, and at its own end

    def add(self, rows: np.ndarray) -> None:
        _count_bounced(rows, self._bounced)
        _count_by_end(rows if self._only_top else rows[:0], self._lost)  # always called, so the warm-up compiles it

    def fade(self, now: float) -> None:
        """Lets the counts of losses fade. A standby does so too, or it would tell of long past losses as it took
        over."""
        fade, self._faded_at = math.exp((self._faded_at - now) / ACTIVE_S), now
        self._bounced *= min(fade, 2 * ENOUGH / (self._bounced.sum() + 1))  # or heavy loss would linger
        self._lost *= min(fade, 4 * ENOUGH / (self._lost.sum() + 1))

    def find(self, now: float) -> Iterator[Finding]:
        """Where the borders' mirrors are too lossy for a proof, it is enough to lose far more than the other probers
        do, by way of several borders. A prober's trial has all of them bounce the same probes."""
        self.fade(now)
        for domain in domains_of(self._site.fabric):
            yield from self._find_in(domain, now)

    def _find_in(self, domain: Domain, now: float) -> Iterator[Finding]:
        fabric = self._site.fabric
        nodes = len(fabric) + np.flatnonzero(np.isin(fabric.prober_names, domain.probers))
        baselines, bounced = self._evidence.baselines.fresh_at(nodes[0], now), self._bounced[nodes - len(fabric)]
        if self._do_all_lose(np.flatnonzero(domain.has_switch & (fabric.level == 0)), now):
            is_losing = bounced.sum(axis=1) >= bounced.sum(axis=1).max() / TIMES_THE_OTHERS
            self.alone_at[nodes[is_losing & np.isin(domain.probers, [*baselines])]] = now
        stopped = [node for node in self._evidence.lifeless if node >= fabric.first_tor and domain.has_switch[node]]
        may_be_alike = fabric.level[stopped].all()  # a bare rail that has stopped is paged for itself
        for node, lost in zip(nodes.tolist(), bounced, strict=True):
            excess = np.sort(lost - TIMES_THE_OTHERS * (bounced.sum(axis=0) - lost) / max(len(bounced) - 1, 1))
            if (trial := self._trials.get(node)) and self._is_alone_in_losing(trial, lost, now):
                self.alone_at[node] = now
            own, has_peers = baselines.get(self._site.name_of(node)), len(baselines) == len(bounced) > 1
            is_spared = self._site.name_of(node) in to_stand_down(self._evidence, now)
            # One that has just woken, or has sent nothing, is deaf only by what it knew before.
            if own and own.deaf and not len(own.racks) and own.idle_s < min(own.seconds, SILENT_S):
                yield Finding("prober_loss", node, CUT_OFF)
            elif text := self._evidence.baselines.own_drops(self._site.name_of(node), now):
                yield Finding("prober_loss", node, text)
            elif trial and trial.fault is not None and trial.is_active(now):
                text = f"its own NIC or machine loses about {trial.fault['rate']:.2%} of probes"
                if (top := self._only_lossy_link(node, lost)) != NONE:
                    text = ON_ONE_LINK.format(fabric.names[top])
                text += ", so the others probe its racks" * bool(own and not len(own.racks) and is_spared)
                yield Finding("prober_loss", node, text)
            elif has_peers and excess.sum() > 2 * BEYOND_CHANCE and excess[:-1].sum() > BEYOND_CHANCE / 2:
                yield Finding("prober_loss", node, "its own NIC or machine loses probes")
            elif (top := self._only_top.get(node, NONE)) != NONE and self._loses_before(top, node - len(fabric)):
                text = WITH_ITS_SWITCH.format(fabric.names[top])
                yield Finding("prober_loss", node, text)
            elif self.alone_at[node] == now and may_be_alike:
                yield Finding("prober_loss", node, ON_ALL_LINKS)

    def _only_lossy_link(self, prober: int, bounced: np.ndarray) -> int:
        """The one top switch by way of which a prober lost nearly all those loopbacks; or NONE."""
        is_on_one = bounced.max() > BEYOND_CHANCE and bounced.sum() - bounced.max() < TINY_SHARE * bounced.max()
        return int(bounced.argmax()) if is_on_one and len(ports_of(self._site.graph, prober)) > 1 else NONE

    def _loses_before(self, top: int, prober: int) -> bool:
        """Whether probes vanish between a prober and its only switch. What a prober's only switch drops with its copies
        leaves the same trace as what the prober drops. So do a few of the losses further on, whose first copy went
        missing."""
        self._lost[prober] *= not self._evidence.known.faults["rate"][top]  # or they would outlast its alert
        further_on, at_own_end = self._lost[prober]
        return bool(at_own_end > 2 * BEYOND_CHANCE + further_on)

    def refutes(self, finding: Finding, now: float) -> bool:
        """Whether the evidence ends that finding. A prober says in every report whether it is cut off."""
        return finding.text == CUT_OFF

    def _do_all_lose(self, tops: np.ndarray, now: float) -> bool:
        """Whether all those top switches lose on their links to the probers, and none can be told from the probers."""
        for top in tops.tolist():
            trial = self._trials.get(top)
            if (
                trial
                and trial.fault is None
                and trial.lead is not None
                and trial.lead["rate"] > QUIET_SHARE * self._site.promise.loss
                and trial.is_doubted
                and trial.aim.side == UPPER
            ):
                since, until = self._at_top[top]
                self._at_top[top] = since if now - until < SILENT_S else now, now
        since, until = self._at_top[tops].T
        return bool(len(since) > 1 and (until - since > SILENT_S / 2).all() and (now - until < SILENT_S / 2).all())

    def _is_alone_in_losing(self, trial: Trial, bounced: np.ndarray, now: float) -> bool:
        """Whether a lone prober's only rival is that all the borders lose alike on their links to it. No proof can rule
        that out."""
        is_stuck = trial.wait is Wait.rival and trial.rival == NONE and now - trial.promising_since > SILENT_S
        is_alike = np.count_nonzero(bounced > max(BEYOND_CHANCE, bounced.max() / BEYOND_CHANCE)) > 1
        is_explained = self._evidence.known.faults["rate"][
            self._site.graph.peer[ports_of(self._site.graph, trial.node)]
        ].any()
        return bool(
            len(self._evidence.baselines.fresh_at(trial.node, now)) == 1 and is_stuck and is_alike and not is_explained
        )


def _unshared_tops(site: Site) -> dict[int, int]:
    """The switch of each prober that has only one, and shares it with none of its domain's other probers."""
    graph, probers = site.graph, range(len(site.fabric), site.nodes)
    tops = {at: graph.peer[ports_of(graph, at)].tolist() for at in probers if domain_at(site.fabric, at).probers[1:]}
    return {node: own[0] for node, own in tops.items() if len(own) == len(ports_of(graph, own[0], UPPER)) == 1}


@hot
def _count_bounced(rows, bounced):
    for row in rows:
        loss = row["loss"]
        if loss["hops"] == 1 and loss["flags"] & SCATTERED and not loss["flags"] & UNMARKED:
            bounced[loss["prober"], loss["path"][0]] += loss["events"]


@hot
def _count_by_end(rows, lost):
    """Counts each prober's losses by whether they were at its own end. A loss is at its prober's own end if it was last
    seen at its last switch; or at none, though the first copied the rest of its run."""
    for row in rows:
        loss = row["loss"]
        if loss["flags"] & SCATTERED and not loss["flags"] & UNMARKED:
            is_unseen = loss["last"] < 0 and 2 * loss["missed"][0] < loss["due"][0]
            lost[loss["prober"], int(is_unseen or loss["last"] >= 2 * (loss["hops"] - 1))] += loss["events"]
