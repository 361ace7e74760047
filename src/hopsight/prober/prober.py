"""A prober: plans its rounds of probes, sees them through, and tells the analyzers what came back. It has no socket."""

import math
from collections import Counter
from dataclasses import replace
from functools import partial

import numpy as np

from hopsight import messages
from hopsight.messages import ANALYZER, LOCALIZER, PROBER, Clerk, Post
from hopsight.plan import Plan
from hopsight.prober.batches import Batch, Batches
from hopsight.prober.errands import Errands
from hopsight.prober.flight import MAX_SLICES, Flights
from hopsight.prober.known import KnownFaults
from hopsight.prober.leads import GLANCE, Focus
from hopsight.prober.lookout import Lookout
from hopsight.prober.looks import LaterLooks
from hopsight.prober.pacer import NOTICE_S, Pacer
from hopsight.prober.pursuit import Pursuit
from hopsight.prober.rows import Round, unanswered
from hopsight.prober.sender import EARLY_S, QUICK_SLICE_S, SLICE_S, Sender, Wire
from hopsight.prober.watch import WATCH_S, WatchPlanner
from hopsight.records import MAX_BATCH
from hopsight.site import Site

BURST_SLICE, WATCH_SLICE = 2000, 40_000  # probes of one flow in a slice; probes that make a watch round's slices quick
FOCUS_SHARE, LONG_ROUND_S = 0.6, 0.15  # of `max_rate`, for one round; what is long at that rate
FOCUS_GAP_S = 0.04  # new leads gather for this long; evidence does not wait
COMMIT_AHEAD_S, SETTLE_S = 0.3, 0.7
MOST_SUSPECTS = 64  # from one slice
HINTED_LOSS = 3 / GLANCE  # what the bursts are sized for when an analyzer points out a flow
ADVICE_LIFE_S = 5.0


class Prober:
    def __init__(self, site: Site, number: int, wire: Wire, post: Post, clerk: Clerk) -> None:
        self._site, self._number, self._wire, self._post = site, number, wire, post
        fabric, tours = site.fabric, site.tours
        self._flights = Flights(fabric, tours.table, site.probing, site.tokens, number)
        self._lookout = Lookout(fabric, tours.table, self._flights)
        self._later = LaterLooks(self._flights.ring)
        self._planner = WatchPlanner(fabric, tours, site.rates)
        self._pursuit = Pursuit(fabric, site.rates, site.promise.loss, site.tokens.seed(number))
        self.counters: Counter[str] = self._pursuit.counters
        self._batches = Batches(number, post, clerk, self._pursuit.purse.most_at_once, self.counters)
        self._pacer = Pacer(site.probing.headroom)
        self._sender = Sender(wire, self._flights, self._pacer, site.probing.max_rate, self.counters)
        self._errands = Errands(self._pursuit, self._sender, self._later, post)
        self._focus_rate = FOCUS_SHARE * site.probing.max_rate
        self._top_up = np.zeros(len(fabric), np.float32)
        self._rounds: dict[int, Round] = {}  # until they are reported
        self._busy: dict[int, Round] = {}  # those still to be sent, looked over or concluded
        self._ready_at = self._watch_ends_at = self._focused_at = self._reported_at = self._advised_at = 0.0
        self._watched_s, self._full_round = 0.0, 1.0  # the latter in probes, had the last not been cut to catch up
        self.winding_down = False  # it begins nothing new

    def has_reported_all(self) -> bool:
        return self._batches.all_reported

    def tick(self, letters: list[tuple[str, tuple]]) -> float:
        """Returns when it next has something to do. Replies are read before letters: see messages.Heard."""
        now, horizon = self._sender.hear(), self._flights.horizon
        hiccups = self._flights.slow_tours + self._lookout.vanished_trains
        self._pacer.observe(hiccups, self._flights.slowest_trip_s, horizon, now)
        for sender, message in letters:
            self._read(sender, message, now)
        for sent in list(self._busy.values()):
            self._follow(sent, now)
        for sent in self._later.due(now):
            self._post.send(ANALYZER, sent.owner, messages.Sent(sent.first))
        self._plan(now)
        due = [self._send(sent, now) for sent in list(self._busy.values()) if sent.ended_at == np.inf]
        self._batches.report_finished(now, self._sum_up)
        if now - self._reported_at >= WATCH_S:
            self._report_watch(now)
        return min([now + SLICE_S, *due, *self._errands.due_after(now)])

    def expecting(self) -> bool:
        return self._errands.awaiting_traces

    def _read(self, sender: str, message: tuple, now: float) -> None:
        in_charge = [sender] == self._post.live(LOCALIZER)[:1]
        match message:
            case messages.Traced(first, paths) if sent := self._rounds.get(first) or self._later.get(first):
                if sent.plan.has_evidence and self._sender.was_sound(sent):
                    missing, _ = unanswered(sent.rows[: sent.plan.marked])
                    self._post.send(ANALYZER, sender, messages.Heard(first, missing, self._sender.was_smooth(sent)))
                elif sent.plan.has_evidence:
                    self._errands.repeat(sent, now)
                self._errands.conclude(sent, paths)
                self._retire(sent)
            case messages.Hints(flows):
                for flow in flows:
                    self._pursuit.suspect(flow, now, loss=HINTED_LOSS)
            case messages.Order(bursts) if Plan.of_bursts(0, bursts).fits(self._site.fabric, self._site.tours.table):
                self._pursuit.order(message, now)
            case messages.Advice(losing, top_up, boost) if in_charge and len(top_up) == len(self._top_up):
                self._pursuit.known = KnownFaults(self._site.fabric, losing)
                self._top_up, self._planner.boost, self._advised_at = top_up, boost, now

    # Before a round is sent

    def _plan(self, now: float) -> None:
        if not self._post.live(ANALYZER):
            self._ready_at = now + SETTLE_S  # long enough to hear the other probers too, and take only our share
        if now < self._ready_at or self.winding_down:
            return
        if now >= self._watch_ends_at - COMMIT_AHEAD_S and self._batches.ready(now):
            plan = self._watch_plan(now)
            self._batches.commit(plan, plan.count, now, partial(self._begin_watch, plan))
        elif self._batches.ready(now):
            self._batches.keep_focus_room(now)
        gathered = now >= self._focused_at + FOCUS_GAP_S - EARLY_S
        wanted = self._pursuit.urgent or (gathered and not self._pursuit.idle)
        if wanted and self._batches.room_for(1, now) and not self._backed_up(now):
            self._focused_at = now
            for focus in self._pursuit.next_rounds(now):
                self._begin_focus(focus, now)

    def _backed_up(self, now: float) -> bool:
        """Rounds that share a slow wire would all miss their deadlines, and one cut short is no evidence at all."""
        unsent = sum(sent.unsent for sent in self._busy.values() if sent.plan.is_focus)
        return unsent > self._focus_rate * LONG_ROUND_S or self._sender.is_clogged(now, for_focus=True)

    def _behind_s(self, now: float) -> float:
        """By the probes still to send, not by the clock: a round that was cut down to catch up has done its part."""
        unsent = sum(sent.unsent for sent in self._busy.values() if not sent.plan.is_focus)
        return max(0.0, WATCH_S * unsent / self._full_round - max(0.0, self._watch_ends_at - now))

    def _watch_plan(self, now: float) -> Plan:
        probers, top_up = self._post.live(PROBER), self._top_up * (not self._pacer.congested)
        self._pacer.share_out(len(probers))
        self._pursuit.purse.share_out(len(probers))
        if self._site.rates.capped:
            cost = float(top_up.sum()) * WATCH_S / len(probers)
            self._pursuit.purse.probes.refill(now)
            top_up = top_up * self._pursuit.purse.probes.spend(cost, reserve=0.8)
        most = min(MAX_BATCH - 4096, 0.9 * self._site.probing.max_rate * WATCH_S)
        self._planner.sticky = self._pursuit.swamped
        pace = self._pacer.pace_to_catch_up(self._behind_s(now), WATCH_S)
        segments = self._planner.segments(probers.index(self._post.name), len(probers), top_up, most, pace)
        self._full_round = max(1.0, float(segments["count"].sum()) * self._pacer.pace / pace)
        return Plan(
            self._number, self._pursuit.random.getrandbits(56), segments, topology=self._site.fabric.fingerprint
        )

    def _begin_watch(self, plan: Plan, batch: Batch) -> None:
        now = self._wire.now()
        if now > self._watch_ends_at + WATCH_S:
            self._lookout.forget()
        starts_at = max(now, self._watch_ends_at)
        self._watch_ends_at = starts_at + WATCH_S
        slice_s = QUICK_SLICE_S if plan.count * SLICE_S / WATCH_S > WATCH_SLICE else SLICE_S
        self._begin(batch, plan, round(WATCH_S / slice_s), slice_s, starts_at)

    def _begin_focus(self, focus: Focus, now: float) -> None:
        plan = replace(Plan.of_bursts(self._number, focus.bursts), topology=self._site.fabric.fingerprint)
        seconds, longest = plan.count / self._focus_rate, max(burst.probes for burst in focus.bursts)
        slices = min(MAX_SLICES, math.ceil(max(longest / BURST_SLICE, seconds / QUICK_SLICE_S)))
        batch = self._batches.room_for(plan.count, now, newest=seconds > LONG_ROUND_S)
        slice_s, again = max(QUICK_SLICE_S, seconds / slices), len(focus.looks_s) > 1
        if batch and (sent := self._begin(batch, replace(plan, round=len(batch.rounds)), slices, slice_s, now, again)):
            self._errands.begin(sent, focus)
        else:
            self._pursuit.shed(len(focus.leads))

    def _begin(
        self, batch: Batch, plan: Plan, slices: int, slice_s: float, starts_at: float, again: bool = False
    ) -> Round | None:
        first = batch.id + batch.used
        rows = self._flights.claim(first, plan) if plan.count else None
        if rows is None:
            return None
        owner, own_drops = batch.owners[0], self._sender.own_drops()
        sent = Round(first, plan, slices, rows, slice_s, batch.deadline, starts_at, owner, own_drops)
        self._rounds[first] = self._busy[first] = sent
        batch.rounds.append(sent)
        batch.used += plan.count
        if plan.marked:
            self._post.send(ANALYZER, sent.owner, messages.Expect(first, plan.encode(), again))
        return sent

    # While it is sent

    def _send(self, sent: Round, now: float) -> float:
        """Sends the next slice if it is due. Returns when the one after that is."""
        due, next_at = sent.next_due_at, self._sender.send_slice(sent, now)
        if sent.ended_at == np.inf:
            return next_at
        if sent.slices_sent < sent.slices:  # it was cut short
            self._retire(sent)
        elif sent.plan.is_focus:
            self._errands.note_sent(sent)
        else:
            self._watch_ends_at += max(0.0, sent.ended_at - due - WATCH_S)
        return np.inf

    # Afterwards

    def _follow(self, sent: Round, now: float) -> None:
        if sent.plan.is_focus:
            is_over = self._errands.follow(sent, now)
        else:
            while sent.looked_over < sent.slices_sent and self._next_slice_is_back(sent, now):
                self._look_over(sent, now)
            is_over = sent.looked_over == sent.slices
        if is_over:
            self._retire(sent)

    def _next_slice_is_back(self, sent: Round, now: float) -> bool:
        return self._sender.is_back(sent, sent.looked_over, sent.slices, NOTICE_S, now)

    def _look_over(self, sent: Round, now: float) -> None:
        suspects, overflow = self._lookout.look_over(sent, now)
        sent.looked_over, self._watched_s = sent.looked_over + 1, self._watched_s + sent.slice_s
        if not len(suspects):
            return
        if self._pursuit.swamped:
            suspects = self._lookout.thinned(suspects, self._pursuit.known.loud)
        taken = suspects[:: len(suspects) // MOST_SUSPECTS + 1]
        self._pursuit.shed(overflow + len(suspects) - len(taken))
        for _, target, port, payload in taken.tolist():
            self._pursuit.suspect(self._lookout.flow(target, port, payload), now)

    def _retire(self, sent: Round) -> None:
        self._errands.forget(sent)
        self._busy.pop(sent.first, None)

    def _sum_up(self, sent: Round) -> messages.RoundReport:
        missing, late = unanswered(sent.rows)
        self._retire(sent)
        self._later.release(sent.first)
        del self._rounds[sent.first]
        sound, smooth = self._sender.was_sound(sent), self._sender.was_smooth(sent)
        return messages.RoundReport(sent.first, sent.plan.encode(), missing, late, sound, smooth)

    def _report_watch(self, now: float) -> None:
        elapsed, self._reported_at = now - self._reported_at, now
        self._pacer.review(
            self._flights.take_round_trip_s(), self._behind_s(now), self._sender.take_replies() / elapsed
        )
        self._pursuit.purse.fit(self._pacer.wire_rate)
        self._pursuit.age(elapsed, self._pacer.congested)
        self.counters["pace_percent"] = round(100 * self._pacer.pace)
        if now - self._advised_at > ADVICE_LIFE_S:
            self._pursuit.known = KnownFaults(self._site.fabric)
        self.counters["replies_overflowed"] = self._wire.overflows()
        counts = self._lookout.take_counts(self._planner.racks, now)
        # Whole slices are counted, so their time is the truer measure unless some were never sent.
        seconds = np.float32(self._watched_s if abs(self._watched_s - elapsed) < 4 * SLICE_S else elapsed)
        racks, sweeps, solos = (count / seconds for count in counts)
        watch = messages.Watch(
            float(seconds),
            self._planner.racks.start,
            racks,
            sweeps,
            solos,
            self._pacer.pace,
            self._pursuit.followed,
            dict(self.counters),
        )
        self._watched_s = 0.0
        for localizer in messages.active_localizers(self._post):
            self._post.send(LOCALIZER, localizer, watch)
