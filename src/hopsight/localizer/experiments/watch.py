"""All that this decider builds up from evidence, and drops when that may have gone stale."""

from collections import defaultdict

import numpy as np

from hopsight.cluster import messages
from hopsight.cluster.experiments import LOST_PROBE, PASSAGE, TALLY, ArmOrders, Census, Readings, Unmarked
from hopsight.localizer.coverage.captures import Captures
from hopsight.localizer.decider import Received
from hopsight.localizer.experiments import links, policers, screen, table, ways
from hopsight.localizer.experiments.design import NEW_BLOCK_S
from hopsight.localizer.experiments.extent import Extents
from hopsight.localizer.experiments.faults import Faults
from hopsight.localizer.experiments.gear import COPIES, DECAP, LOUD, REPLIES, SILENT_S, Gear
from hopsight.localizer.experiments.health import HEALTHY_ODDS, odds_of_health
from hopsight.localizer.experiments.notices.host_watch import HostWatch
from hopsight.localizer.experiments.notices.pods import Pods
from hopsight.localizer.experiments.orders import LIKELY_RANK, MARKED_WATCH_RATE, WATCH_RATE, Dispatcher
from hopsight.localizer.experiments.parts import EAST_WEST, HOSTS, PARTS, sum_up_known_loss
from hopsight.localizer.experiments.probers import Probers
from hopsight.localizer.experiments.screen import HOP_LOSSES, NOISY, PERIOD_S, PERIODS, Screen
from hopsight.localizer.experiments.stopped import Stopped
from hopsight.localizer.experiments.tags import ABOVE, BELOW, ROUTED
from hopsight.localizer.experiments.trials import Trials
from hopsight.localizer.experiments.unmirrored import Unmirrored
from hopsight.plan.rounds import Avoided, join
from hopsight.plan.site import Site
from hopsight.prober.losses import ANSWERED, ANSWERED_SLOWLY, SENT
from hopsight.topology.graph import LOWER, NONE, UPPER
from hopsight.topology.reach import reach_of

BACKGROUND_PERIODS = 4  # chosen: background is the least loss of any such spell among the last eight
TAKEN_BACK_S = 4.0  # chosen: what is newly known to lose probes may have done so for this long
SLOW_SHARE, PROMPT_SHARE, MUTE_SHARE = 0.15, 0.85, 0.5  # chosen: of a rack's probes, see `gear.NODE`
WATCH_MARGINS = 1.3, 1.7  # chosen: times HEALTHY_ODDS, at which a watch begins and ends
SPARING_MARGIN = 1.8  # chosen: the baseline goes round a policer whose limit is under so many times its need


class Watch:
    def __init__(self, site: Site, now: float) -> None:
        self.site, self.began_at, self.gear = site, now, Gear.of(site, now)
        self.screen, self.faults = Screen.of(site), Faults(site, self.gear)
        self.trials = Trials(site, self.gear, self.screen, self.faults)
        self.probers = Probers(reach_of(site.graph), int(np.sum(site.fabric.level == 0)))
        self.extents, self.hosts = Extents(site, self.gear, self.faults), HostWatch(site, self.gear, now)
        self.stopped = Stopped(site, self.gear, self.faults, self.hosts.baselines, now)
        self.lossy_pods = Pods(self.gear, self.screen.pod_of, site.classes)
        self.unmirrored = Unmirrored(self.gear, site.classes)
        self._dispatcher = Dispatcher(site, self.gear, self.screen, self.trials, self.faults, self.extents)
        self.reports: dict[str, tuple[messages.Baseline, float]] = {}  # each prober's last, and when
        self.moved: dict[str, list[tuple[int, int]]] = {}  # by analyzer; see `MirrorHealth`
        self.foreign: dict[tuple[int, int], float] = {}  # what other cells' faults lose, by node and port or NONE
        self.health = odds_of_health(self.gear, self.screen, site.promise.loss, now)
        self.scores = self.screen.sites.copy()  # the screen's, each moved to a site that can be tested
        self.is_unpinnable = np.zeros((site.nodes, BELOW + 1), bool)  # by node and sending
        self.avoided, self._troubled = Avoided(), np.zeros(0, np.int64)  # the ports that are blocked or lossy
        self._watched, self._pods = np.zeros_like(self.scores), np.zeros((len(self.screen.racks), 4))
        self._spared = np.zeros(site.nodes, bool)  # for their policers
        self._known: dict[tuple[int, int], float] = {}
        self._numbers: dict[str, int] = {}  # of each prober's last Unmarked
        self._is_overrun, self.captures = False, Captures()
        self._copies: dict[str, tuple[np.ndarray, float]] = {}  # each analyzer's last rates, and when
        self._steady = np.zeros((8 * BACKGROUND_PERIODS, 2))  # by period, the latest first: loopbacks lost, and hops
        self._has_gap: set[str] = set()
        self._at, self._period, self._changed_at = now, int(now / PERIOD_S), -np.inf
        fabric = site.fabric
        copies = (2 + self.gear.nodes["has_egress"][: len(fabric)]) * site.rates.census * len(fabric.nic_address)
        self.gear.policers["steady"][COPIES, : len(fabric)] = copies / np.bincount(fabric.level)[fabric.level]

    # Evidence

    def read(self, received: Received, now: float) -> None:
        """The rows of all the messages are read together."""
        gear, rows = self.gear, defaultdict[str, list[np.ndarray]](list)
        if self._period != int(now / PERIOD_S):
            self._begin_period(now)
        for sender, message in received:
            match message:
                case Readings():
                    rows["passages"].append(message.passages)
                    rows["marked"].append(message.losses)
                case Unmarked():
                    rows["tallies"].append(message.tallies)
                    rows["unmarked"].append(message.losses)
                    if message.number > self._numbers.get(sender, message.number) + 1:
                        self._has_gap.add(sender)
                    self._numbers[sender] = message.number
                case Census():
                    policers.note_census(gear, message.mirrors, now)
                    passed, lost = (
                        ways.as_arms(message) if gear.has_only_census else (message.passages, message.damaged)
                    )
                    rows["passages"].append(passed)
                    rows["marked"].append(lost)
                    self.hosts.add_census(message, now)
                    self.stopped.life.add_census(message, now)
                case messages.Baseline() if sender in self.site.fabric.prober_names:
                    self._read_baseline(sender, message, now)
                case messages.MirrorHealth() if len(message.copies) == gear.switches:
                    gear.nodes["copied_at"][np.flatnonzero(message.copies)], self.moved[sender] = now, message.moved
                    self.captures.hear(sender, message, now)
                    self._copies[sender] = message.copies / messages.HEALTH_S, now
                    fresh = (rates for rates, at in self._copies.values() if now - at < 1.5 * messages.HEALTH_S)
                    policers.note_copy_rates(gear, sum(fresh, np.zeros(gear.switches)))
        if rows["tallies"] and len(tallies := join([np.zeros(0, TALLY), *rows["tallies"]])):
            links.note_tallies(gear, tallies, now)
            policers.note_tallies(gear, tallies)
            screen.add_tallies(gear, self.screen, tallies, now)
            table.add_tallies(gear, self.trials.tables, tallies, now)
            self.hosts.add_tallies(tallies)
            self.unmirrored.add_tallies(tallies)
        if rows["passages"] and len(passages := join([np.zeros(0, PASSAGE), *rows["passages"]])):
            ways.complete_passages(gear, passages)
            links.note_passages(gear, passages, now)
            policers.note_passages(gear, passages, now)
            self._is_overrun |= policers.review(gear, 0.0, now)  # before its losses can count as a switch's
            screen.add_passages(gear, self.screen, passages, now)
            table.add_passages(gear, self.trials.tables, passages, now)
            self.faults.read(passages, now)
            self.extents.read(passages, now)
            self.hosts.add_passages(passages)
            self.lossy_pods.add_passages(passages, now)
        self.stopped.add(rows["passages"], rows["marked"])
        for kind in ("marked", "unmarked"):
            if rows[kind] and len(losses := join([np.zeros(0, LOST_PROBE), *rows[kind]])):
                ways.complete_losses(gear, losses)
                screen.add_losses(gear, self.screen, losses, kind == "marked", self.trials.tables.slot_of, now)
                self.hosts.add_losses(losses, kind == "marked")
                self._steady[0, 0] += (
                    losses["probes"] @ ((losses["arm"] == 0) & (losses["nic"] == NONE)) * (kind != "marked")
                )
                if kind == "marked":
                    self.trials.note_losses(losses, now)
                    self.probers.note_marked(losses)
                else:
                    self.probers.note_lost(losses)

    def _read_baseline(self, prober: str, report: messages.Baseline, now: float) -> None:
        self.reports[prober] = report, now
        self.hosts.baselines.hear(prober, report, now)
        if prober in self._has_gap:  # some of its losses were not told
            self._has_gap.remove(prober)
        else:
            screen.add_baseline(self.gear, self.screen, report.loopbacks, report.first_rack, report.racks, now)
            self._steady[0, 1] += report.loopbacks["probes"].sum()
            self.probers.note_sent(self.site.fabric.prober_names.index(prober), report.loopbacks["probes"].sum() / 12)
        tors = self.gear.nodes[self.gear.first_tor + report.first_rack :][: len(report.hosts)]
        sent, prompt, slow = report.hosts[:, [SENT, ANSWERED, ANSWERED_SLOWLY]].T
        is_mute = tors["is_mute"] = (prompt < MUTE_SHARE * sent) & (not report.deaf)  # then it may be the prober
        tors["silenced_at"] = np.where((sent > 0) & (prompt + slow == 0), np.minimum(tors["silenced_at"], now), np.inf)
        tors["is_slow"] = ((slow > SLOW_SHARE * sent) & (prompt < PROMPT_SHARE * sent)) | (is_mute & (slow > 10))

    # Each pass

    def advance(self, now: float) -> None:
        gear, seconds, self._at = self.gear, now - self._at, now
        is_overrun, self._is_overrun = self._is_overrun | policers.review(gear, seconds, now), False
        self.faults.review(now)
        self.extents.review(seconds, now)
        changed_at = gear.nodes["changed_at"].max()
        if self._note_known(now) | is_overrun | (changed_at > self._changed_at):
            self._changed_at = changed_at
            screen.take_back(gear, self.screen, now - TAKEN_BACK_S)
            self._avoid()
        screen.advance(gear, self.screen, self._pods, seconds)
        self.scores = scores = self.screen.sites.copy()
        links.suspect_blocked(gear, self._troubled, scores, NEW_BLOCK_S, self.screen.opens_at + 1, now)
        links.suspect_dead_ways(gear, scores, self.screen.opens_at)
        if self.is_unpinnable.any():
            moved = scores[:, : BELOW + 1] * self.is_unpinnable[..., None]
            scores[:, ROUTED] = np.maximum(scores[:, ROUTED], moved.max(axis=1))
            scores[:, : BELOW + 1] -= moved
        self.trials.advance(scores, self.health[0] < 0, seconds, now)

    def _note_known(self, now: float) -> bool:
        """Whether what is known to lose probes has changed."""
        gear, graph = self.gear, self.site.graph
        known = self.foreign | {(it.node, it.port): it.finding.rate for it in self.faults if it.is_active(now)}
        known |= {
            (gear.switches + at, NONE): self.probers.losses[at] for at in np.flatnonzero(self.probers.losses).tolist()
        }
        known |= {(node, NONE): rate for node, rate in self.unmirrored.losses.items()}
        if known == self._known:
            return False
        for (node, port), rate in (dict.fromkeys(self._known, 0.0) | known).items():
            if port == NONE:
                gear.nodes["loss"][node] = rate
            else:
                gear.links["loss"][[port, port if graph.far_port[port] == NONE else graph.far_port[port]]] = rate
        sum_up_known_loss(gear)
        is_news, self._known = known.keys() != self._known.keys(), known
        return is_news

    def _avoid(self) -> None:
        """What the baseline's loopbacks go round. Quiet loss is left in where that is a switch's last way."""
        gear, graph = self.gear, self.site.graph
        self._troubled = ports = np.flatnonzero(np.isfinite(gear.links["blocked_at"]) | (gear.links["loss"] > 0))
        ends = np.array([graph.owner[ports], graph.peer[ports]])
        to_probers = ports[(ends.max(axis=0) >= gear.switches) & (ends.max(axis=0) < self.site.nodes)]
        closed = {*np.minimum(graph.owner[to_probers], graph.peer[to_probers]).tolist()}
        spared = {*np.flatnonzero(self._spared).tolist()}
        for node in sorted(
            np.flatnonzero(gear.nodes["loss"][: gear.switches]).tolist(), key=lambda it: -gear.nodes["loss"][it]
        ):
            lower = gear.neighbours(node, LOWER) if node < gear.first_tor else ()
            is_needed = any({*gear.neighbours(low, UPPER).tolist()} <= {node, *closed, *spared} for low in lower)
            spared |= {node} if gear.nodes["loss"][node] > LOUD or not is_needed else set()
        between = ports[ends.max(axis=0) < gear.switches].tolist()
        self.avoided = Avoided(tuple(between), tuple(sorted(closed)), tuple(sorted(spared - closed)))

    # Each period

    def _begin_period(self, now: float) -> None:
        gear, site, nodes = self.gear, self.site, self.gear.nodes
        for period in range(self._period + 1, int(now / PERIOD_S) + 1):
            screen.begin_period(gear, self.screen, (period + 0.5) * PERIOD_S)
        self._period = int(now / PERIOD_S)
        self.hosts.review(now)
        lost, hops = self._steady.reshape(-1, BACKGROUND_PERIODS, 2).sum(axis=1).T
        self.screen.hop_loss[0] = np.clip(((lost + 2) / (hops + 1)).min(), *HOP_LOSSES)
        self._steady = np.vstack([[0, 0], self._steady[:-1]])
        links.fade_deaths(gear, PERIOD_S)
        self.stopped.review(now)
        self.unmirrored.review(self.screen.sites > self.screen.opens_at, PERIOD_S, now)
        self.lossy_pods.fade(PERIOD_S)
        self.probers.review(PERIOD_S, now)
        self.health = odds_of_health(gear, self.screen, site.promise.loss, now)
        tors, decap = slice(gear.first_tor, gear.switches), gear.policers[DECAP]
        paces = self.screen.paces[HOSTS : gear.switches * PARTS : PARTS][tors].sum(axis=1)
        gear.policers["steady"][REPLIES, tors] = paces / np.diff(site.fabric.rack_start)
        self._spared = np.isfinite(decap["limit"]) & (
            self._spared | (decap["limit"] < SPARING_MARGIN * decap["steady"])
        )
        self._spared &= decap["limit"] < 5 * site.classes * site.rates.needed * 2.0 ** (
            gear.levels - 1 - site.graph.level
        )
        self._avoid()

        is_settled = now - nodes["changed_at"] > NEW_BLOCK_S
        self.is_unpinnable[:, ABOVE] = np.isinf(nodes["cost"]) & is_settled & (now - nodes["routed_at"] < SILENT_S)
        if np.isinf(nodes["cost"][: gear.switches]).any() or self.is_unpinnable.any():
            for node in range(gear.first_tor):
                is_cut_off = np.isinf(nodes["cost"][gear.neighbours(node, LOWER)]).all()
                self.is_unpinnable[node, BELOW] = is_cut_off and now - nodes["routed_at"][node] < SILENT_S
        self.is_unpinnable[: gear.switches] |= gear.has_only_census
        self._choose_watched(now)

    def _choose_watched(self, now: float) -> None:
        gear, nodes, (odds, clean, outlook) = self.gear, self.gear.nodes, self.health
        ripe, watched = min((now - self.began_at - 1.5) / (PERIODS * PERIOD_S), 1), self._watched[: gear.switches]
        is_short = (odds < np.where(watched > 0, *WATCH_MARGINS[::-1]) * HEALTHY_ODDS * ripe) | (outlook < HEALTHY_ODDS)
        is_short &= (odds > -2 * HEALTHY_ODDS) | (clean < 2 * HEALTHY_ODDS)  # no more probes make up for heavy loss
        watched[:] = WATCH_RATE * (is_short & (ripe > 0)) * (1 + (odds < 0))
        # Where the baseline goes round the switches below, nothing else would find a fault in time.
        above_racks = watched[: gear.first_tor, BELOW]
        is_left_out = self.screen.paces[EAST_WEST : gear.first_tor * PARTS : PARTS] < WATCH_RATE / 2
        above_racks[is_left_out & self._spared.any()] = MARKED_WATCH_RATE
        watched[:, : BELOW + 1] *= ~self.is_unpinnable[: gear.switches, :, None]
        # Where unmarked probes show nothing, or loopbacks cannot go, marked probes to hosts must find the faults.
        tors = slice(gear.first_tor, gear.switches)
        is_noisy = (self.screen.rack_floors > NOISY) | ((now < nodes["noisy_until"]) | nodes["is_slow"])[tors, None]
        is_noisy |= (nodes["is_mute"] & nodes["has_egress"] & (now - nodes["copied_at"] < SILENT_S))[tors, None]
        if len(unpinnable := np.flatnonzero(self.is_unpinnable[: gear.first_tor].any(axis=1))):
            is_below = np.unpackbits(np.bitwise_or.reduce(gear.ancestors[unpinnable]).view(np.uint8), bitorder="little")
            is_noisy |= is_below[tors, None] > 0
        marked = MARKED_WATCH_RATE * (1 + 3 * nodes["is_slow"][tors, None])  # slow hosts answer only a part in time
        watched[tors, ROUTED] = np.where(is_noisy, marked, watched[tors, ROUTED])

    def orders(self, now: float) -> ArmOrders:
        limits = self.gear.policers["limit"][REPLIES, self.gear.first_tor : self.gear.switches]
        limited = tuple(
            (rack, float(limits[rack].round(-1)))
            for rack in np.flatnonzero(limits < self.site.probing.nic_cap).tolist()
        )
        arms = join(
            [
                self._dispatcher.arms(self.scores, self._watched, self.unmirrored.wishes(LIKELY_RANK), now),
                self.hosts.arms,
                self.stopped.arms,
            ]
        )
        return ArmOrders(arms, self.avoided, limited)
