"""Gives each switch its coverage, and says which need marked probes to earn it."""

from collections.abc import Iterable
from itertools import compress

import numpy as np

from hopsight.base.caches import cached_method
from hopsight.base.records import OVERLAID, Coverage, Reason, Suspect, Tally, Wait
from hopsight.cluster.messages import Baseline, MirrorHealth
from hopsight.localizer.coverage.captures import Captures
from hopsight.localizer.coverage.healthy import LossBounds, best_of, is_disputed
from hopsight.localizer.coverage.lossy_links import LossyLinks
from hopsight.localizer.coverage.notices.notices import Notices
from hopsight.localizer.coverage.traffic import Traffic
from hopsight.localizer.coverage.uneven_links import UnevenLinks
from hopsight.localizer.coverage.uneven_twins import UnevenTwins
from hopsight.localizer.coverage.upper_hosts import UpperHostTest
from hopsight.localizer.evidence.baseline import ANSWERING_SHARE, MUTE_SHARE
from hopsight.localizer.evidence.damage import reached_damaged
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.mirrors import ANY_COPY, DARK_SHARE, LONE_COPY, LOSSY_SHARE
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.search.spells import InheritedSpells
from hopsight.localizer.search.trials import Trials
from hopsight.localizer.tuning import (
    ACTIVE_S,
    HEALTHY_ODDS,
    LEAST_COPIES,
    LOSSY_MIRROR,
    LOUD,
    RECENT_S,
    SILENT_S,
    WIDE_MARGIN,
    WINDOW_S,
)
from hopsight.plan.rounds import Avoided, join
from hopsight.prober.losses import SENT
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, LOWER, NONE, UPPER, ports_of
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.probe import IP_BYTES, MTU

URGENT_WEIGHT = 3  # chosen: further turns for a watch that is urgent
OVERRUN_SHARE = 0.75  # derived: of a mirror's copies; the most for which `Links` allows in telling shut from dead
MOST_WATCHES = 1000
MOST_SPARED_SHARE = 0.25  # chosen: of a line chip's ports on one side; the others still bring it most of its probes
BLIND = "hopsight is blind: {}. It has slowed down to the census, and can alert on nothing."
STOPPED = "hopsight is blind: no prober is sending, and it can alert on nothing. `hopsight status` says why."
OVERLOADED = "loss that is due only a warning, while a localizer is short of CPU"
CURABLE = Reason.watched, Reason.too_few_probes, Reason.loss_not_located  # by more probes
UNOBSERVED = np.array([reason.coverage == "unobserved" for reason in Reason])


def _is_at_work(told: Baseline) -> bool:
    """All the racks that it has probed lately may be in other cells."""
    return not told.deaf and bool(told.hosts[:, SENT].any() or told.idle_s < told.seconds)


class Surveyor:
    def __init__(self, evidence: Evidence, bounds: LossBounds, trials: Trials, now: float) -> None:
        self._site, self._evidence, self._bounds, self._trials = evidence.site, evidence, bounds, trials
        self._started_at, self._silent_at = now, np.full(self._site.nodes, -np.inf)
        self._has_chips = np.bincount(self._site.graph.owner, self._site.graph.chip)[: len(self._site.fabric)] > 0
        self._unwatched_at, self._lossy_at = self._silent_at.copy(), self._silent_at.copy()
        self._was_lossy = np.zeros(self._site.nodes, bool)  # in the last view
        self._were_off: set[int] = set()  # likewise
        self._overrun_at, self._relapsed_at = self._silent_at.copy(), self._silent_at.copy()
        self._damaged_at = self._silent_at.copy()  # when most probes last got to it damaged
        self._captures, self._upper_hosts = Captures(), UpperHostTest(evidence)
        self._with_unreached_chips = cached_method(self._find_unreached_chips, 1)
        self._all_probed = set[str](), -np.inf  # by which probers every rack last was, and when
        self.spells = InheritedSpells(self._site.fabric, trials, now)
        self.far_ends: list[int] = []  # of lossy links that no alert names
        self.traffic, self._alerted = Traffic(evidence), list[int]()  # the second as in the last view
        self._avoided = Avoided()  # likewise
        self.notices = Notices(evidence, trials, self.traffic.routed_at, now)
        self.lossy_links, self.uneven_links = LossyLinks(evidence, now), UnevenLinks(evidence)
        self.uneven_twins = UnevenTwins(evidence)
        self.watched: list[tuple[int, int, int]] = []  # see `Dispatcher.orders`

    def streams(self) -> np.ndarray:
        """The marked probes, as SEGMENT, that its notices and views need."""
        return join([self.notices.streams(), self.traffic.detours(self._alerted)])

    def hear(self, analyzer: str, health: MirrorHealth, now: float) -> None:
        self._captures.hear(analyzer, health, now)
        self.notices.moved[analyzer] = health.moved

    def take_over(self, view: Coverage, now: float) -> None:
        """From the view before its first. An alert's clean spell goes on, though only new probes can end it; and loss
        that had not been located keeps its notice until there has been time to see it again."""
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
        site, trials, (odds, clean) = self._site, self._trials, self._bounds.odds()
        self.spells.review(alerted, now)
        self._alerted, self._avoided = alerted, avoided
        odds[0, self._with_unreached_chips(avoided.spared)] = np.inf
        if any(trial.is_corrupting for trial in trials.values()):
            self._damaged_at[reached_damaged(self._evidence, now)] = now
        may_be_lossy, is_lossy = self._lossy_mirrors(now)
        reasons = self._reasons(odds, clean, may_be_lossy, alerted, maintenance, now)
        self._choose_watched(odds, clean, reasons, now)
        # A mirror's loss may be that of a single look, whose copies were held up on their way. So it takes two views.
        is_shown = is_lossy & (self._was_lossy | (now - self._lossy_at <= SILENT_S))
        # One gap is forgotten as soon as the mirror has mended. One that keeps having gaps is judged by its share.
        self._relapsed_at[is_lossy & ~self._was_lossy & (now - self._lossy_at < WINDOW_S)] = now
        is_shown |= may_be_lossy & (now - self._relapsed_at < WINDOW_S)
        if (is_shown != may_be_lossy).any():
            reasons = self._reasons(odds, clean, is_shown, alerted, maintenance, now)
        self._lossy_at[is_lossy], self._was_lossy = now, is_lossy
        self._upper_hosts.lay_over(reasons, now)
        notices, port_floors = self.notices.of(reasons, self.blindness(now), now)
        if (is_handed_over := self._handed_over(now)).any():
            reasons = self._reasons(odds, clean, is_shown, alerted, maintenance, now, is_handed_over)
            self._upper_hosts.lay_over(reasons, now)
        # A ToR that drops all for its hosts now and then looks like hosts that fall silent, whose probes count for
        # nothing. More probes would not tell the two apart, so this comes after the watches are chosen.
        of_tors, was_mute = reasons[site.fabric.first_tor :], now - self._evidence.baselines.muted_at < WINDOW_S
        of_tors[was_mute & (of_tors == Reason.watched)] = Reason.hosts_not_answering
        reasons[(now - self._damaged_at[: len(reasons)] < ACTIVE_S) & (reasons == Reason.watched)] = Reason.masked
        losing = np.array([site.fabric.number[it.switch] for it in notices if it.kind == "last_hop_loss"], int)
        reasons[losing[reasons[losing] == Reason.watched]] = Reason.last_hop_loss  # it may be that port's
        floors = self._bounds.floors(odds, clean)
        return Coverage(
            reasons,
            np.where(UNOBSERVED[reasons] | (reasons == Reason.loss_not_located), 1, floors).astype(np.float32),
            notices,
            port_floors=port_floors,
            unfound_s=self.notices.unfound_s(now),
            own_reasons=np.where(np.isin(reasons, OVERLAID), self._own_reasons, reasons),
            link_sightings=self.traffic.of_links(now),
            port_sightings=self.traffic.of_ports(now),
            rechecks={
                site.name_of(n): Tally(*trials.following.tally_of(trials[n]).tolist()) for n in alerted if n in trials
            },
            clean_s={site.name_of(node): trials[node].spell.seconds for node in alerted if node in trials},
            gaps={site.name_of(n): trials[n].spell.gaps for n in alerted if n in trials and trials[n].spell.has_gaps},
            peers=Tally(*self._evidence.take_background(RECENT_S)),
            topology=site.fabric.fingerprint,
            suspects=[
                Suspect(switch=site.name_of(n), waiting_for=wait.name, text=wait.value) for n, wait in waits.items()
            ],
            untested=self._untested(now),
            is_off=np.isin(np.arange(len(site.fabric)), [*self._were_off]),
            mirrored=self._evidence.would_show_death()[: len(site.fabric)],
        )

    def _handed_over(self, now: float) -> np.ndarray:
        """A prober stops telling of a rack when it plans a round without it, up to a second before the rack's next
        prober first tells of it. Such a rack counts as probed for as long as it would after its prober's death."""
        baselines = self._evidence.baselines
        fresh = baselines.fresh(now)
        is_own = self._site.scope.owned[: len(self._site.fabric)]
        is_told = ~is_own[self._site.fabric.first_tor :]
        for told in fresh.values():
            is_told[told.first_rack :][: len(told.racks)] = True
        if is_told.all() and baselines.is_probed[: len(is_own)][is_own].all():
            self._all_probed = {name for name, told in fresh.items() if len(told.racks)}, now
        probers, at = self._all_probed
        at_work = {name for name, told in fresh.items() if _is_at_work(told)}
        return np.asarray(~baselines.is_probed & (probers <= at_work and now - at < SILENT_S / 2))

    def _with_chips_beside(self, switches: Iterable[int]) -> list[int]:
        graph = self._site.graph
        peers = {peer for node in switches for peer in graph.peer[ports_of(graph, node)].tolist()}
        return [peer for peer in peers if peer < len(self._has_chips) and self._has_chips[peer]]

    def _above_avoided(self, faulty: list[int]) -> list[int]:
        """Loopbacks go round a switch that drops many of them, so none crosses its uppers on the way from it."""
        graph, switches = self._site.graph, len(self._site.fabric)
        avoided = [node for node in faulty if node in self._avoided.switches]
        return [peer for node in avoided for peer in graph.peer[ports_of(graph, node, UPPER)] if peer < switches]

    def _find_unreached_chips(self, spared: tuple[int, ...]) -> list[int]:
        """The switches with a line chip that the baseline may seldom cross, since it goes round those neighbours."""
        graph = self._site.graph
        if not (beside := self._with_chips_beside(spared)):
            return []
        ports = np.concatenate([np.arange(graph.sides[2 * node], graph.sides[2 * node + 2]) for node in beside])
        sides = np.searchsorted(graph.sides, ports, "right")
        parts = np.unique(sides * (int(graph.chip.max()) + 1) + graph.chip[ports], return_inverse=True)[1]
        shares = np.bincount(parts, np.isin(graph.peer[ports], spared)) / np.bincount(parts)
        return list(np.unique(graph.owner[ports[shares[parts] > MOST_SPARED_SHARE]]).tolist())

    def _lossy_mirrors(self, now: float) -> tuple[np.ndarray, np.ndarray]:
        """Those whose shares say so, which are watched; and those of them that have not mended since."""
        mirrors, is_policed = self._evidence.mirrors, np.isfinite(self._evidence.policers.limits[COPIES])
        is_high = (mirrors.shares[..., ANY_COPY] > LOSSY_SHARE).any(axis=1)
        for node in np.flatnonzero(is_policed & is_high).tolist():  # a policer lets some through in time
            due, missed = mirrors.copies_since(now - SILENT_S, node)
            is_dark = (
                missed > DARK_SHARE * due if due > LEAST_COPIES else mirrors.shares[node, 0, ANY_COPY] > DARK_SHARE
            )
            is_policed[node] = not is_dark
        strays = mirrors.shares[:, 0, LONE_COPY] > LOSSY_SHARE
        return (is_high & ~is_policed) | strays, (mirrors.misses_most() & ~is_policed) | strays

    def _reasons(
        self,
        odds: np.ndarray,
        clean: np.ndarray,
        is_lossy: np.ndarray,
        alerted: list[int],
        maintenance: list[int],
        now: float,
        is_handed_over: np.ndarray | bool = False,
    ) -> np.ndarray:
        evidence, trials, fabric, graph = self._evidence, self._trials, self._site.fabric, self._site.graph
        is_heard, is_bounded = evidence.mirrors.is_heard(now), self._bounds.is_bounded
        self._silent_at[~is_heard & (now - self._started_at > SILENT_S)] = now
        self._unwatched_at[
            [*np.flatnonzero(~evidence.baselines.is_probed[: len(fabric)] & ~is_bounded(clean)).tolist(), *maintenance]
        ] = now
        unbounded, troubled = ~is_bounded(odds), evidence.links.having(State.blocked, State.dead)
        drained = [node for node in alerted if self._are_faults_apart(node)]  # their own reasons are of the rest
        proved = {n: trial.fault for n, trial in trials.items() if trial.fault is not None and n not in drained}
        is_doubted = now - trials.doubted_at < ACTIVE_S
        is_doubted[drained] = False
        faults = evidence.known.faults
        is_dead, passing = (
            evidence.is_dead(now),
            evidence.baselines.passing,
        )  # no fault on a dead switch's links matters
        loud = np.flatnonzero(
            (faults["rate"] > LOUD) & (faults["port"] == NONE) & (faults["pattern"] != QUEUE) & ~is_dead
        ).tolist()
        troubled = troubled[
            ~np.isin([graph.owner[troubled], graph.peer[troubled]], np.flatnonzero(is_dead)).any(axis=0)
        ]
        is_short = np.append(
            np.zeros(fabric.first_tor, bool), evidence.baselines.is_short_of_replies(passing * ANSWERING_SHARE)
        )
        # What is lost at a switch with no mirror may be lost on a link, whose other end is then not sound either.
        unseen = [node for node, trial in trials.items() if trial.fault is not None or trial.is_doubted]
        unseen = [node for node in unseen if node < len(fabric) and not is_heard[node] and node not in alerted]
        beside = [peer for node in unseen for peer in graph.peer[ports_of(graph, node)] if peer < len(fabric)]
        reasons = np.full(self._site.nodes, Reason.watched, np.uint8)
        for reason, which in (  # the last that applies stands
            (Reason.loss_not_located, self.uneven_twins.lossy),
            (Reason.members_untested, evidence.links.is_hostless & self._site.is_bundled_upwards),
            (Reason.loss_not_located, np.flatnonzero(unbounded | is_disputed(odds, clean))),
            (Reason.loss_not_located, self._tors_cleared_unseen(odds)),
            (Reason.loss_not_located, self._bounds.losing_tops(odds)),
            (Reason.too_few_probes, np.flatnonzero(~is_bounded(clean) | (now - self._probed_since() < SILENT_S))),
            (Reason.loss_not_located, is_doubted),
            (Reason.loss_not_located, [*proved, *graph.owner[troubled], *graph.peer[troubled]]),
            (Reason.loss_not_located, [*beside, *self.far_ends, *evidence.full_size.in_doubt(now)]),
            (Reason.masked, [*self._with_chips_beside(loud), *self._above_avoided(loud)]),
            (Reason.congested, [node for node, fault in proved.items() if fault["pattern"] == QUEUE]),
            (Reason.last_hop_loss, np.flatnonzero(unbounded & self.notices.has_last_hop_loss(now))),
            (Reason.hosts_not_answering, np.flatnonzero(is_short & unbounded)),
            (
                Reason.hosts_not_answering,
                fabric.first_tor + np.flatnonzero(evidence.baselines.is_short_of_replies(passing * MUTE_SHARE)),
            ),
            (Reason.mirror_lossy, is_lossy | self._captures.are_swamped(now)),
            (Reason.mirror_silent, ~is_heard | (now - self._silent_at < SILENT_S)),
            (Reason.not_probed, ~(evidence.baselines.is_probed | is_handed_over)),
            (Reason.no_mirror_session, np.flatnonzero(fabric.erspan == 0)),
            (Reason.unreachable, self._off(now)),
        ):
            reasons[which] = reason
        self._own_reasons = reasons[: len(fabric)].copy()
        reasons[maintenance] = Reason.maintenance
        reasons[alerted] = Reason.alert_open
        # Either end may answer for a link. So a faulty switch does not put all its neighbours in doubt.
        links = self.lossy_links.lossy + self.uneven_links.lossy
        ends = np.array([graph.owner[links], graph.peer[links]])
        reasons[ends[:, (reasons[ends] == Reason.watched).all(axis=0)]] = Reason.loss_not_located
        return reasons[: len(fabric)]

    def _are_faults_apart(self, node: int) -> bool:
        """Whether each of its proved faults is on a link that is shut; or on a chip or a host's port, which the API
        judges by themselves."""
        known, states, graph = self._evidence.known, self._evidence.links.table["state"], self._site.graph
        return all(
            BY_CHIP <= fault["slot"] < BY_PORT
            or (fault["port"] != NONE and graph.peer[fault["port"]] >= self._site.nodes)
            or (fault["port"] != NONE and State.shut in states[[fault["port"], graph.far_port[fault["port"]]]])
            for fault in (known.faults[node], *known.others[node])
            if fault["rate"]
        )

    def _tors_cleared_unseen(self, odds: np.ndarray) -> np.ndarray:
        """The ToRs whose unmarked probes speak for the promised loss, where large ones leave no copies. Marked ones
        are then no better placed, and so cannot overrule them: the two must pass together."""
        first = self._site.fabric.first_tor
        is_open = (odds[0, first:] > HEALTHY_ODDS / 2) & (odds[:, first:].sum(axis=0) > -self._bounds.limit.clean)
        return first + np.flatnonzero(is_open.any(axis=(1, 2)) & self._evidence.links.lacks_large_copies())

    def _off(self, now: float) -> list[int]:
        evidence, is_heard = self._evidence, self._evidence.mirrors.is_heard(now)
        self._overrun_at[evidence.mirrors.shares[:, 0, ANY_COPY] > OVERRUN_SHARE] = now
        unreachable = {*evidence.unreachable} - self.notices.dark_pods(now).keys()  # their links seem shut at times
        were_off = evidence.links.were_off * (now - self._started_at < SILENT_S)  # lest another restart forget them
        away = (node for node in unreachable if not is_heard[node] and evidence.is_away(node, now))
        away = (node for node in away if evidence.is_shown_off(node, now))
        away = (node for node in away if node in self._were_off or self._would_show_dying(node, now))
        self._were_off = {*away, *(node for node in were_off if not is_heard[node])}
        if self._were_off:
            in_doubt = self._were_off.intersection(np.flatnonzero(self.traffic.may_forward_uncopied(now)).tolist())
            self._were_off -= {node for node in in_doubt if self._forwards_uncopied(node, now)}
        return sorted(self._were_off)

    def _would_show_dying(self, node: int, now: float) -> bool:
        """A switch is off, and not dead, if no routed probe dies on its way to it. That is known only while a switch
        above it has been copying a fair share of them. And one must pass loopbacks on, or all its links look shut."""
        graph, passed_at = self._site.graph, self._evidence.links.table["passed_at"]
        return bool(graph.level[node] == 0) or any(
            now - self._overrun_at[upper] > SILENT_S and passed_at[ports_of(graph, upper)].max() > now - ACTIVE_S
            for upper in graph.peer[ports_of(graph, node, UPPER)].tolist()
        )

    def _forwards_uncopied(self, node: int, now: float) -> bool:
        """Of one that may: whether the mirrors of all the other switches above its lower neighbours work."""
        graph, mirrors = self._site.graph, self._evidence.mirrors
        below = [lower for lower in graph.peer[ports_of(graph, node, LOWER)].tolist() if lower < len(self._site.fabric)]
        others = [*{peer for lower in below for peer in graph.peer[ports_of(graph, lower, UPPER)].tolist()} - {node}]
        return bool((mirrors.is_heard(now)[others] & (mirrors.shares[others, 0, ANY_COPY] < LOSSY_MIRROR)).all())

    def _probed_since(self) -> np.ndarray:
        """For each switch. The first probe may have come a little after the start, or the last view without any."""
        since = np.maximum(self._started_at, self._unwatched_at)[: len(self._site.fabric)]
        resumed_at = self._evidence.baselines.resumed_at
        return np.where(resumed_at - since < SILENT_S, np.maximum(since, resumed_at), since)

    def _choose_watched(self, odds: np.ndarray, clean: np.ndarray, reasons: np.ndarray, now: float) -> None:
        """Once begun, a watch goes on until its test has odds to spare. Those that will pass soonest come first."""
        ripe = min(max((now - self._started_at - 1) / self._bounds.window_s, 0), 1)
        best, needed, spare = best_of(odds), self._bounds.limit.clean * ripe, HEALTHY_ODDS * ripe
        near, ample = -needed - spare / 2, -needed - spare
        # A watch needs a head start, and the more so where the usual test has lost a probe to background.
        usual = min(float(np.median(odds[0] - clean[0])), HEALTHY_ODDS / 3)
        is_slipping = odds[0] > np.maximum(near - usual, clean[0] + HEALTHY_ODDS * 2 / 3 - 3 * usual)
        is_wanted = ((odds[0] > -needed) | is_slipping) & (best > ample)
        if not self._captures.are_swamped(now):  # then every mirror seems lossy, and more copies would keep it so
            is_wanted |= (reasons == Reason.mirror_lossy)[:, None, None]
        # Beside a loud fault unmarked probes earn little, and what they earned before will soon be out of date.
        if (self._evidence.known.faults["rate"][: self._site.fabric.first_tor] > LOUD).any():
            is_wanted |= (self._bounds.outlook() > near) & (odds[1] > ample)
        # Stalled hosts answer seconds late, so their ToR's watch cannot wait until its old odds have faded.
        is_wanted[self._evidence.stalled_tors(now), :, 0] = True
        is_wanted &= (~UNOBSERVED[reasons] & (reasons != Reason.alert_open) & (ripe > 0))[:, None, None]
        tests = np.argwhere(is_wanted)[
            np.argsort(np.where(best > -needed, best, 1e4 - best)[is_wanted], kind="stable")[:MOST_WATCHES]
        ]
        ways = np.where(tests[:, 0] < self._site.fabric.first_tor, ACROSS, np.array([DOWN, DOWN, BOUNCE])[tests[:, 2]])
        watches = list(zip(tests[:, 0].tolist(), ways.tolist(), tests[:, 1].tolist(), strict=True))
        # One that a loss or two would fail is listed again, to take what rate is spare, if marked probes are
        # clearing it.
        is_urgent = (
            (best > near)
            & (odds[1] < clean[1] / WIDE_MARGIN + HEALTHY_ODDS / 2)
            & np.isin(reasons, CURABLE)[:, None, None]
        )
        self.watched = [
            *dict.fromkeys(watches),
            *[*dict.fromkeys(compress(watches, is_urgent[tuple(tests.T)]))] * URGENT_WEIGHT,
        ]

    def _untested(self, now: float) -> list[str]:
        untested = [
            "traffic between the hosts of one rack",
            "large packets as they enter a ToR from a host, since a reset is small",
            f"loss between switches that spares packets of {MTU - IP_BYTES * MAX_HOPS:,} bytes, since loopbacks shrink",
            "loss on one link that is under its lower switch's floor times that switch's uplinks, or if that has none",
            "the ports of hosts that are off, and links that are shut",
            f"classes of traffic other than {', '.join(self._site.probing.classes)}",
        ]
        untested += [OVERLOADED] * self._trials.is_overloaded(now)
        unvisited = "east-west traffic, and large packets on their way up, at and beside switches that loopbacks"
        return untested + [f"{unvisited} cannot visit"] * (not self._evidence.can_loop.all())
