"""An analyzer: captures its share of the copies, and owns its share of the batches. It has no socket or clock."""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from heapq import heappop, heappush

import numpy as np

from hopsight import messages
from hopsight.analyzer.capture import Capture
from hopsight.analyzer.join import Join, beat_at
from hopsight.analyzer.paths import MOST_PATHS, PATH, keep_paths
from hopsight.analyzer.sealer import Sealer
from hopsight.analyzer.trails import lacks_copies, replies_seen, tracer_paths, trails_of
from hopsight.analyzer.verdict import judge, tally_mirrors, working_mirrors
from hopsight.messages import ANALYZER, LOCALIZER, PROBER, Clerk, Post
from hopsight.plan import Plan, flow_of
from hopsight.records import Intent, Outcome, Seal
from hopsight.site import Site
from hopsight.wire.trains import Packets

SHUFFLE_S, HEALTH_S, KEEP_S, LONGEST_WAIT_S = 0.015, 0.5, 7.0, 0.8
TRACER_WAIT_S, EVIDENCE_WAIT_S = 0.012, 0.027  # for copies, once the replies are in; later ones count as lost
LONGEST_STALL_S, STALL_MEMORY = 0.15, 0.995
READS_PER_TICK, MOST_HINTS = 1024, 32


@dataclass
class Owned:
    plan: Plan
    traces: np.ndarray
    expires_at: float
    told: np.ndarray | None  # if it is looked at again: for each probe, whether a look has told of its reply
    set_aside: np.ndarray | None = None  # the traces as they were when the prober said `Sent`


class Analyzer:
    def __init__(self, site: Site, receive: Callable[[], Packets | None], post: Post, clerk: Clerk) -> None:
        self._site, self._receive, self._post = site, receive, post
        self.counters: Counter[str] = Counter(copies_received=0)
        self._capture, self._join = Capture(site, self.counters), Join(site, self.counters)
        self._sealer = Sealer(post, clerk, self.counters)
        self._owned: dict[int, Owned] = {}
        self._passed, self._missed = np.zeros((2, len(site.fabric)), np.uint32)
        self._shuffle_at = self._health_at = 0.0
        self._usual_miss_share = 1.0  # of copies, fleet-wide; 1 until it has been measured
        self._backlog_s = 0.0  # the longest that copies have lately waited at any capture
        self._least_backlog_s, self._behind_s = np.inf, 0.0  # at this capture since its last word of health; before it
        self._stall_s = 0.0  # the longest that this process was lately kept waiting; others may be, too
        self._sent: list[tuple[float, float, str, int]] = []  # rounds to set aside once their copies can be in
        self._unheard = 0  # rounds set aside lately whose prober has not yet said what it heard

    def tick(self, letters: list[tuple[str, tuple]], now: float) -> float:
        """Returns when it next has something to do."""
        self._join.beat = beat_at(now)
        for _, message in letters:  # before any copy, or the first ones of a round would find no trace to join
            if isinstance(message, messages.Expect):
                self._expect(message, now)
        for _, message in letters:
            if isinstance(message, messages.Copies):
                self._join.add(message.records)
                self._backlog_s = max(self._backlog_s, min(message.backlog_s, LONGEST_WAIT_S))
        if now >= self._shuffle_at:
            self._stall_s = max(STALL_MEMORY * self._stall_s, min(now - self._shuffle_at, LONGEST_STALL_S))
            self._shuffle_at = now + SHUFFLE_S * self._read_copies(now)
        for sender, message in letters:
            match message:
                case messages.Sent(first) if first in self._owned:
                    self._await_copies(sender, first, now)
                case messages.Heard(first, missing, smooth) if first in self._owned:
                    self._tell_trails(first, missing, smooth, now)
                case messages.Report():
                    self._seal(sender, message, now)
        while self._sent and self._sent[0][0] <= now:
            self._set_aside(*heappop(self._sent)[1:], now)
        self._sealer.tick(now)
        if now >= self._health_at:
            self._health_at, self._unheard = now + HEALTH_S, 0
            self._tell_health()
            for first in [first for first, owned in self._owned.items() if owned.expires_at < now]:
                self._disown(first)
        return self._shuffle_at

    def expecting(self) -> bool:
        return self._unheard > 0

    def _read_copies(self, now: float) -> bool:
        """Whether it caught up."""
        for _ in range(READS_PER_TICK):
            if not (packets := self._receive()):
                break
            self._capture.read(packets)
            if self._capture.nearly_full:
                break
        backlog_s = max(0.0, now - float(packets.trains["arrived_at"][-1])) if packets else 0.0
        self._backlog_s = max(0.9 * self._backlog_s, min(backlog_s, LONGEST_WAIT_S))
        self._least_backlog_s = min(self._least_backlog_s, backlog_s)
        for owner, records in self._capture.shuffle(self._post.live(ANALYZER)):
            if owner == self._post.name:
                self._join.add(records)
            else:
                self._post.send(ANALYZER, owner, messages.Copies(records, backlog_s))
        return not packets

    def _expect(self, message: messages.Expect, now: float) -> None:
        plan = Plan.decode(message.plan)
        fits = plan.fits(self._site.fabric, self._site.tours.table) and message.first not in self._owned
        if fits and (traces := self._join.expect(message.first, plan)) is not None:
            told = np.zeros(len(traces), bool) if message.looked_at_again else None
            self._owned[message.first] = Owned(plan, traces, now + KEEP_S, told)
        else:
            self.counters["batches_not_traced"] += 1

    def _disown(self, first: int) -> None:
        self._join.release(first)
        del self._owned[first]

    def _await_copies(self, prober: str, first: int, now: float) -> None:
        due = now + (EVIDENCE_WAIT_S if self._owned[first].plan.has_evidence else TRACER_WAIT_S)
        due += self._backlog_s * (self._backlog_s > 2 * SHUFFLE_S)
        heappush(self._sent, (due, due + 3 * self._stall_s, prober, first))

    def _set_aside(self, latest: float, prober: str, first: int, now: float) -> None:
        if not (owned := self._owned.get(first)):
            return
        if now < latest and lacks_copies(owned.plan, owned.traces):
            heappush(self._sent, (now + SHUFFLE_S / 2, latest, prober, first))
            return
        if owned.plan.has_evidence:
            self._unheard += 1
            owned.set_aside = owned.traces.view(np.uint8).copy().view(owned.traces.dtype)
        paths = tracer_paths(self._site.fabric, owned.plan, owned.traces)
        self._post.send(PROBER, prober, messages.Traced(first, paths))

    def _tell_trails(self, first: int, missing: np.ndarray, smooth: bool, now: float) -> None:
        owned = self._owned[first]
        traces, owned.set_aside = owned.set_aside, None
        if traces is not None:
            self._unheard = max(0, self._unheard - 1)
            unanswered = _mask(missing, len(traces))
            trails = trails_of(self._site.fabric, first, owned.plan, traces, unanswered, smooth, owned.told)
            self._tell_localizers(messages.Trails(trails, now - (owned.expires_at - KEEP_S)))
            if owned.told is not None:
                owned.told = replies_seen(traces, unanswered)

    def _seal(self, prober: str, report: messages.Report, now: float) -> None:
        plans, exceptions, outcomes, paths = [], [np.zeros(0, np.uint32)], [np.zeros(0, np.uint8)], b""
        for part in report.rounds:
            owned, offset = self._owned.get(part.first), part.first - report.batch
            plans.append(owned.plan if owned else Plan.decode(part.plan))
            lost = np.full(len(part.missing), Outcome.insufficient_evidence, np.uint8)
            if owned:
                paths += self._judge_marked(prober, owned, part, lost, offset)
                if owned.told is None:
                    self._disown(part.first)
            exceptions += [part.missing + offset, part.late + offset]
            outcomes += [lost, np.full(len(part.late), Outcome.host_timeout, np.uint8)]
        plan, indexes = Plan.joined(plans), np.concatenate(exceptions)
        intent, order = Intent(report.batch, plan.count, plan.encode()), np.argsort(indexes, kind="stable")
        kept = paths[: MOST_PATHS * PATH.itemsize]
        seal = Seal(intent, Outcome.answered, indexes[order], np.concatenate(outcomes)[order], kept)
        if report.standby:
            self._sealer.stand_by(seal, now)
        else:
            self._sealer.seal(seal)

    def _judge_marked(
        self, prober: str, owned: Owned, report: messages.RoundReport, outcomes: np.ndarray, offset: int
    ) -> bytes:
        """Fills in the outcomes of the marked probes with no reply, and returns their paths."""
        fabric, plan, traces = self._site.fabric, owned.plan, owned.traces
        routes, lost = plan.route_table(self._site.tours.table), report.missing[report.missing < len(traces)]
        if plan.is_focus and not len(lost) and not (traces["checked"] & ~traces["intact"]).any():
            return b""
        unanswered, (passed, missed) = _mask(lost, len(traces)), np.zeros((2, len(fabric)), np.uint32)
        tally_mirrors(traces, unanswered, routes, fabric.egress, fabric.levels, passed, missed)
        if not plan.is_focus and (due := int(passed.sum())):  # quick to fall and slow to rise, so trouble is not usual
            change = missed.sum() / due - self._usual_miss_share
            self._usual_miss_share += change * (1.0 if self._usual_miss_share == 1 else 0.3 if change < 0 else 0.001)
        working = working_mirrors(passed, missed, self._usual_miss_share * (self._usual_miss_share < 1))
        judge(
            traces,
            unanswered,
            lost,
            report.sound,
            report.smooth,
            self._join.beat,
            fabric.egress,
            fabric.levels,
            working,
            outcomes,
        )
        by_network = outcomes[: len(lost)] == Outcome.network_timeout
        changed = np.flatnonzero(traces["checked"] & ~traces["intact"]).astype(np.uint32)
        harmed = np.union1d(lost[by_network], changed)
        if not plan.is_focus:
            self._passed += passed
            self._missed += missed
            self._hint(prober, plan, harmed)
        return keep_paths(
            traces, np.concatenate([harmed, np.setdiff1d(lost, harmed, True)]), routes, fabric.levels, offset
        )

    def _hint(self, prober: str, plan: Plan, harmed: np.ndarray) -> None:
        """The prober cannot see these for itself if the whole rack is silent, or if the host still answered."""
        fabric, tours = self._site.fabric, self._site.tours.table
        some = harmed[:: len(harmed) // MOST_HINTS + 1].tolist()
        if some:
            flows = [flow_of(plan.probes(fabric, tours, index, index + 1)[0], tours) for index in some]
            self._post.send(PROBER, prober, messages.Hints(flows))

    def _tell_health(self) -> None:
        if self._least_backlog_s < np.inf:
            self._behind_s, self._least_backlog_s = round(self._least_backlog_s, 3), np.inf
        counters = {**self.counters, "capture_behind_seconds": self._behind_s}
        self._tell_localizers(messages.MirrorHealth(self._join.copies, self._passed, self._missed, counters))
        self._join.copies, self._passed, self._missed = np.zeros((3, len(self._passed)), np.uint32)

    def _tell_localizers(self, message: tuple) -> None:
        for localizer in messages.active_localizers(self._post):
            self._post.send(LOCALIZER, localizer, message)


def _mask(indexes: np.ndarray, length: int) -> np.ndarray:
    mask = np.zeros(length, bool)
    mask[indexes[indexes < length]] = True
    return mask
