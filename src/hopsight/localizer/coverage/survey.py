"""Gives each switch its coverage: it is healthy unless one of the causes in `Surveyor._causes` applies to it."""

from functools import lru_cache, partial

import numpy as np

from hopsight.base.records import OVERLAID, Coverage, Notice, Reason, Suspect, Tally, Wait
from hopsight.cluster import messages
from hopsight.localizer.bounds.healthy import LossBounds
from hopsight.localizer.coverage import untested
from hopsight.localizer.coverage.lossy_links import LossyLinks
from hopsight.localizer.coverage.mirror_health import MirrorHealth
from hopsight.localizer.coverage.notices.notices import Notices
from hopsight.localizer.coverage.side_links import SideLinkTest
from hopsight.localizer.coverage.traffic import Traffic
from hopsight.localizer.coverage.uneven_links import UnevenLinks
from hopsight.localizer.coverage.uneven_twins import UnevenTwins
from hopsight.localizer.coverage.unreachable import Unreachable
from hopsight.localizer.coverage.upper_hosts import UpperHostTest
from hopsight.localizer.coverage.watches import UNOBSERVED, choose_watches
from hopsight.localizer.evidence.baseline import ANSWERING_SHARE, MUTE_SHARE
from hopsight.localizer.evidence.damage import reached_damaged
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.search.spells import InheritedSpells
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import ACTIVE_S, QUIET_S, RECENT_S, SILENT_S, WINDOW_S
from hopsight.plan.rounds import Avoided, join
from hopsight.prober.losses import SENT
from hopsight.topology.graph import NONE, ports_of

BLIND = "hopsight is blind: {}. It has slowed down to the census, and can alert on nothing."
STOPPED = "hopsight is blind: no prober is sending, and it can alert on nothing. `hopsight status` says why."

Causes = list[tuple[Reason, np.ndarray | list[int]]]  # each with the nodes that have it. The last that applies stands


def _is_at_work(told: messages.Baseline) -> bool:
    """Whether a prober is probing, even if all the racks that it has lately probed are in other cells."""
    return not told.deaf and bool(told.hosts[:, SENT].any() or told.idle_s < told.seconds)


class Surveyor:
    def __init__(self, evidence: Evidence, bounds: LossBounds, trials: Trials, now: float) -> None:
        self._site, self._evidence, self._bounds, self._trials = evidence.site, evidence, bounds, trials
        # When each node was last unprobed or in maintenance; and when most probes last got to it damaged.
        self._unwatched_at, self._damaged_at = np.full((2, self._site.nodes), -np.inf)
        self._mirrors, self._upper_hosts = MirrorHealth(evidence, now), UpperHostTest(evidence)
        self._side_links = SideLinkTest(evidence)
        self._with_unreached_chips = lru_cache(1)(partial(untested.with_unreached_chips, self._site))
        self._all_probed = set[str](), -np.inf  # by which probers every rack last was, and when
        self.spells = InheritedSpells(self._site.fabric, trials, now)
        self.far_ends: list[int] = []  # of lossy links that no alert names
        self.traffic, self._alerted = Traffic(evidence), list[int]()  # the second as in the last view
        self._unreachable = Unreachable(evidence, self.traffic, now)
        self.notices = Notices(evidence, trials, self.traffic.routed_at, now)
        self.lossy_links, self.uneven_links = LossyLinks(evidence, now), UnevenLinks(evidence)
        self.uneven_twins = UnevenTwins(evidence)
        self.watched: list[tuple[int, int, int]] = []  # see `Dispatcher.orders`

    def streams(self) -> np.ndarray:
        """The marked probes, as SEGMENT, that its notices and views need."""
        return join([self.notices.streams(), self.traffic.detours(self._alerted)])

    def hear(self, analyzer: str, health: messages.MirrorHealth, now: float) -> None:
        self._mirrors.hear(analyzer, health, now)
        self.notices.moved[analyzer] = health.moved

    def take_over(self, view: Coverage, now: float) -> None:
        """Continues from the last owner's view. An alert's clean spell goes on, though only new probes can end it; and
        loss that had not been located keeps its notice until there has been time to see it again."""
        self.notices.take_over(view, now)
        self.spells.take_over(view, now)

    def blindness(self, now: float) -> str | None:
        baselines = self._evidence.baselines.fresh(now).values()
        if baselines and all(baseline.deaf for baseline in baselines):
            return BLIND.format("no reply reaches any prober")
        if baselines and self._evidence.has_no_copies(now):
            is_sending = now - self._evidence.baselines.sent_at < SILENT_S / 2
            return BLIND.format("no mirror copy reaches any analyzer") if is_sending else STOPPED
        return None

    def report(
        self, alerted: list[int], maintenance: list[int], waits: dict[int, Wait], avoided: Avoided, now: float
    ) -> Coverage:
        site, evidence, trials, (odds, clean) = self._site, self._evidence, self._trials, self._bounds.odds()
        self.spells.review(alerted, now)
        self._alerted = alerted
        odds[0, self._with_unreached_chips(avoided.spared)] = np.inf
        causes = self._causes(odds, clean, maintenance, avoided, now)
        (may_be_lossy, is_lossy), swamped = self._mirrors.lossy(now), self._mirrors.swamped(now)
        is_silent, unreachable = self._mirrors.silent(now), self._unreachable.review(self.notices.dark_pods(now), now)

        def reasons_if(is_lossy: np.ndarray, is_probed: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
            unseen: Causes = [
                (Reason.mirror_lossy, np.union1d(np.flatnonzero(is_lossy), swamped)),
                (Reason.mirror_silent, is_silent),
                (Reason.not_probed, ~is_probed),
                (Reason.no_mirror_session, np.flatnonzero(site.fabric.erspan == 0)),
                (Reason.unreachable, unreachable),
            ]
            return self._reasons(causes + unseen, maintenance)

        is_probed = evidence.baselines.is_probed
        reasons, _ = reasons_if(may_be_lossy, is_probed)
        self.watched = choose_watches(evidence, self._bounds, odds, clean, reasons, bool(len(swamped)), now)
        reasons, own_reasons = reasons_if(is_lossy, is_probed)
        self._upper_hosts.lay_over(reasons, now)
        notices, port_floors = self.notices.of(reasons, self.blindness(now), now)
        if (is_handed_over := self._handed_over(now)).any():
            reasons, own_reasons = reasons_if(is_lossy, is_probed | is_handed_over)
            self._upper_hosts.lay_over(reasons, now)
        self._side_links.lay_over(reasons, now)
        for reason, which in self._incurable(notices, now):
            reasons[which[reasons[which] == Reason.watched]] = reason
        floors = self._bounds.floors(odds, clean)
        return Coverage(
            reasons,
            np.where(UNOBSERVED[reasons] | (reasons == Reason.loss_not_located), 1, floors).astype(np.float32),
            notices,
            port_floors=port_floors,
            unfound_s=self.notices.unfound_s(now),
            own_reasons=np.where(np.isin(reasons, OVERLAID), own_reasons, reasons),
            link_sightings=self.traffic.of_links(self._side_links.shown_sound_at(now), now),
            port_sightings=self.traffic.of_ports(now),
            rechecks={
                site.name_of(n): Tally(*trials.following.tally_of(trials[n]).tolist()) for n in alerted if n in trials
            },
            clean_s={site.name_of(node): trials[node].spell.seconds for node in alerted if node in trials},
            gaps={site.name_of(n): trials[n].spell.gaps for n in alerted if n in trials and trials[n].spell.has_gaps},
            peers=Tally(*evidence.take_background(RECENT_S)),
            topology=site.fabric.fingerprint,
            suspects=[
                Suspect(switch=site.name_of(n), waiting_for=wait.name, text=wait.value) for n, wait in waits.items()
            ],
            untested=untested.sentences(evidence, trials.is_overloaded(now)),
            is_off=np.isin(np.arange(len(site.fabric)), unreachable),
            mirrored=evidence.would_show_death()[: len(site.fabric)],
        )

    def _causes(
        self, odds: np.ndarray, clean: np.ndarray, maintenance: list[int], avoided: Avoided, now: float
    ) -> Causes:
        """The causes for which switches are `partial`, other than a lossy mirror."""
        evidence, bounds, baselines, tors = (
            self._evidence,
            self._bounds,
            self._evidence.baselines,
            self._site.fabric.first_tor,
        )
        is_thin, is_unbounded = ~bounds.is_bounded(clean), ~bounds.is_bounded(odds)
        self._unwatched_at[[*np.flatnonzero(~baselines.is_probed[: len(is_thin)] & is_thin).tolist(), *maintenance]] = (
            now
        )
        drained = [node for node in self._alerted if self._are_faults_apart(node)]  # their own reasons are of the rest
        proved = {n: trial.fault for n, trial in self._trials.items() if trial.fault is not None and n not in drained}
        is_short, is_mute = (
            baselines.is_short_of_replies(baselines.passing * it) for it in (ANSWERING_SHARE, MUTE_SHARE)
        )
        return [
            (Reason.loss_not_located, self.uneven_twins.lossy),
            (Reason.members_untested, evidence.links.is_hostless & self._site.is_bundled_upwards),
            (Reason.loss_not_located, np.flatnonzero(is_unbounded | bounds.is_disputed(odds, clean))),
            (Reason.too_few_probes, np.flatnonzero(is_thin | (now - self._probed_since() < SILENT_S))),
            (Reason.loss_not_located, [*proved, *self._in_doubt(drained, now)]),
            (Reason.masked, untested.masked(evidence, avoided, now)),
            (Reason.congested, [node for node, fault in proved.items() if fault["pattern"] == QUEUE]),
            (Reason.last_hop_loss, np.flatnonzero(is_unbounded & self.notices.has_last_hop_loss(now))),
            (Reason.hosts_not_answering, tors + np.flatnonzero(is_mute | (is_short & is_unbounded[tors:]))),
        ]

    def _in_doubt(self, drained: list[int], now: float) -> list[int]:
        """The nodes that may have a fault which is not yet theirs by proof. Either end may answer for a link, also for
        one at a switch whose losses no mirror shows. No fault on a dead switch's links matters."""
        evidence, trials, graph, switches = self._evidence, self._trials, self._site.graph, len(self._site.fabric)
        is_doubted = (now - trials.doubted_at < ACTIVE_S) | (now - trials.quietly_lost_at < QUIET_S)
        doubted = [node for node in np.flatnonzero(is_doubted).tolist() if node not in drained]
        troubled, is_heard = evidence.links.having(State.blocked, State.dead), evidence.mirrors.is_heard(now)
        ends = np.array([graph.owner[troubled], graph.peer[troubled]])
        ends = ends[:, ~np.isin(ends, np.flatnonzero(evidence.is_dead(now))).any(axis=0)]
        unseen = [node for node, trial in trials.items() if trial.fault is not None or trial.is_doubted]
        unseen = [node for node in unseen if node < switches and not is_heard[node] and node not in self._alerted]
        beside = [peer for node in unseen for peer in graph.peer[ports_of(graph, node)] if peer < switches]
        return [*doubted, *ends.ravel().tolist(), *beside, *self.far_ends, *evidence.full_size.in_doubt(now)]

    def _reasons(self, causes: Causes, maintenance: list[int]) -> tuple[np.ndarray, np.ndarray]:
        """Each switch's reason, and the one that it would have without alerts and maintenance."""
        graph, switches = self._site.graph, len(self._site.fabric)
        reasons = np.full(self._site.nodes, Reason.watched, np.uint8)
        for reason, which in causes:
            reasons[which] = reason
        own_reasons = reasons[:switches].copy()
        reasons[maintenance] = Reason.maintenance
        reasons[self._alerted] = Reason.alert_open
        # Either end may answer for a link. So a faulty switch does not put all its neighbours in doubt.
        links = self.lossy_links.lossy + self.uneven_links.lossy
        ends = np.array([graph.owner[links], graph.peer[links]])
        reasons[ends[:, (reasons[ends] == Reason.watched).all(axis=0)]] = Reason.loss_not_located
        return reasons[:switches], own_reasons

    def _incurable(self, notices: list[Notice], now: float) -> list[tuple[Reason, np.ndarray]]:
        """Causes that spoil a test that has passed, and that more probes would not remove. A ToR that drops all for
        its hosts now and then looks like hosts that fall silent, whose probes count for nothing. A probe that arrives
        damaged shows no further damage. And loss at one host's port may be the ToR's."""
        evidence, fabric = self._evidence, self._site.fabric
        if any(trial.is_corrupting for trial in self._trials.values()):
            self._damaged_at[reached_damaged(evidence, now)] = now
        losing = [fabric.number[notice.switch] for notice in notices if notice.kind == "last_hop_loss"]
        return [
            (
                Reason.hosts_not_answering,
                fabric.first_tor + np.flatnonzero(now - evidence.baselines.muted_at < WINDOW_S),
            ),
            (Reason.masked, np.flatnonzero(now - self._damaged_at[: len(fabric)] < ACTIVE_S)),
            (Reason.last_hop_loss, np.array(losing, int)),
            (Reason.loss_not_located, self._unreachable.ends_of_one_way_links(notices, now)),
        ]

    def _handed_over(self, now: float) -> np.ndarray:
        """Marks racks that are changing hands. A prober stops telling of a rack when it plans a round without it, up to
        a second before the rack's next prober first tells of it. Such a rack counts as probed for as long as it would
        after its prober's death."""
        baselines = self._evidence.baselines
        fresh = baselines.fresh(now)
        is_own = self._site.scope.owned[: len(self._site.fabric)]
        is_told = ~is_own[self._site.fabric.first_tor :]
        for told in fresh.values():
            is_told[told.own_racks()] = True
        if is_told.all() and baselines.is_probed[: len(is_own)][is_own].all():
            self._all_probed = {name for name, told in fresh.items() if len(told.racks)}, now
        probers, at = self._all_probed
        at_work = {name for name, told in fresh.items() if _is_at_work(told)}
        return np.asarray(~baselines.is_probed & (probers <= at_work and now - at < SILENT_S / 2))

    def _are_faults_apart(self, node: int) -> bool:
        """Whether each of the switch's proved faults is on a link that is shut; or on a chip or a host's port, which
        the API judges by themselves."""
        known, states, graph = self._evidence.known, self._evidence.links.table["state"], self._site.graph
        return all(
            BY_CHIP <= fault["slot"] < BY_PORT
            or (fault["port"] != NONE and graph.peer[fault["port"]] >= self._site.nodes)
            or (fault["port"] != NONE and State.shut in states[[fault["port"], graph.far_port[fault["port"]]]])
            for fault in (known.faults[node], *known.others[node])
            if fault["rate"]
        )

    def _probed_since(self) -> np.ndarray:
        """Since when each switch has been probed. The first probe may have come a little after the start, or the last
        view without any."""
        since = np.maximum(self._bounds.started_at, self._unwatched_at)[: len(self._site.fabric)]
        resumed_at = self._evidence.baselines.resumed_at
        return np.where(resumed_at - since < SILENT_S, np.maximum(since, resumed_at), since)
