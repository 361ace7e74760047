"""A prober: paces out its rounds of probes, and tells the analyzers what came back. It owns no socket or clock."""

import math
from collections import Counter
from dataclasses import dataclass, replace
from functools import partial
from typing import Protocol

import numpy as np

from hopsight import messages
from hopsight.messages import ANALYZER, LOCALIZER, PROBER, Clerk, Post
from hopsight.plan import TRACER_TAG, Plan
from hopsight.prober.allowance import Allowance
from hopsight.prober.batches import Batch, Batches
from hopsight.prober.flight import MAX_SLICES, Flights
from hopsight.prober.known import KnownFaults
from hopsight.prober.lookout import Lookout
from hopsight.prober.looks import LaterLooks
from hopsight.prober.pacer import NOTICE_S, Pacer
from hopsight.prober.pursuit import GLANCE, Focus, Pursuit
from hopsight.prober.rows import Round, unanswered
from hopsight.prober.watch import WATCH_S, WatchPlanner
from hopsight.records import MAX_BATCH
from hopsight.site import Site
from hopsight.wire.tokens import slot_of
from hopsight.wire.trains import Packets

SLICE_S, QUICK_SLICE_S = 0.02, 0.01  # waking is most of a small prober's cost, so only focus and large rounds are quick
BURST_SLICE, WATCH_SLICE = 2000, 40_000  # probes of one flow in a slice; probes that make a watch round's slices quick
FOCUS_SHARE, LONG_ROUND_S = 0.6, 0.15  # of `max_rate`, for one round; what is long at that rate
FOCUS_GAP_S = 0.04  # new leads gather for this long; evidence does not wait
COMMIT_AHEAD_S, SETTLE_S = 0.3, 0.7
GIVE_UP_S = 0.5  # a probe is overdue after this long, even if nothing sent later has been answered
MOST_SUSPECTS = 64  # from one slice
TRACE_WAIT_S = 0.8
EARLY_S = 0.004  # what is nearly due is done now, to save waking again


class Wire(Protocol):
    def now(self) -> float: ...
    def send(self, packets: Packets) -> bool: ...
    def receive(self) -> Packets | None: ...
    def overflows(self) -> int: ...


@dataclass
class Errand:
    """A focus round whose leads are waiting for it."""

    focus: Focus
    due_at: float = np.inf  # when it should be back, if the network is prompt
    back_at: float = np.inf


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
        self._batches = Batches(number, post, clerk, self._pursuit.most_at_once, self.counters)
        self._cap = Allowance(site.probing.max_rate, 0.1)
        self._focus_rate = FOCUS_SHARE * site.probing.max_rate
        self._top_up = np.zeros(len(fabric), np.float32)
        self._rounds: dict[int, Round] = {}  # until they are reported
        self._busy: dict[int, Round] = {}  # those still to be sent, looked over or concluded
        self._errands: dict[int, Errand] = {}
        self._ready_at = self._watch_ends_at = self._focused_at = self._reported_at = self._advised_at = 0.0
        self._watched_s, self._pacer = 0.0, Pacer(site.probing.headroom)
        self._last_sent_at = self._clear_until = 0.0  # the network has had time for all that was sent before the latter
        self.winding_down = False  # it begins nothing new

    def has_reported_all(self) -> bool:
        return self._batches.all_reported

    def tick(self, letters: list[tuple[str, tuple]]) -> float:
        """Returns when it next has something to do. Replies are read before letters: see messages.Heard."""
        self._hear()
        now, horizon = self._wire.now(), self._flights.horizon
        self._clear_until = now if horizon >= self._last_sent_at else horizon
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
        due += [back for errand in self._errands.values() if (back := errand.due_at) > now]
        return min([now + SLICE_S, *due])

    def expecting(self) -> bool:
        return any(errand.back_at < np.inf for errand in self._errands.values())

    def _hear(self) -> None:
        while packets := self._wire.receive():
            matched, useless = self._flights.hear(packets)
            self.counters["replies"] += matched
            self.counters["replies_discarded"] += useless

    def _was_smooth(self, sent: Round) -> bool:
        return self._pacer.hiccup_at < sent.starts_at - WATCH_S

    def _was_sound(self, sent: Round) -> bool:
        """Whether every reply that reached this machine was heard."""
        return self._own_drops() == sent.own_drops and self._pacer.deaf_at <= sent.starts_at + SLICE_S

    def _own_drops(self) -> int:
        return self._wire.overflows() + self.counters["sends_failed"]

    def _read(self, sender: str, message: tuple, now: float) -> None:
        in_charge = [sender] == self._post.live(LOCALIZER)[:1]
        match message:
            case messages.Traced(first, paths) if sent := self._rounds.get(first) or self._later.get(first):
                if sent.plan.has_evidence and self._was_sound(sent):
                    missing, _ = unanswered(sent.rows[: sent.plan.marked])
                    self._post.send(ANALYZER, sender, messages.Heard(first, missing, self._was_smooth(sent)))
                self._conclude(sent, paths)
            case messages.Hints(flows):
                for flow in flows:
                    self._pursuit.suspect(flow, now, loss=3 / GLANCE)
            case messages.Order(bursts) if Plan.of_bursts(0, bursts).fits(self._site.fabric, self._site.tours.table):
                self._pursuit.order(message, now)
            case messages.Advice(losing, top_up) if in_charge and len(top_up) == len(self._top_up):
                self._pursuit.known, self._top_up, self._advised_at = (
                    KnownFaults(self._site.fabric, losing),
                    top_up,
                    now,
                )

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
        if wanted and self._batches.room_for(1, now) and not self._backed_up():
            self._focused_at = now
            for focus in self._pursuit.next_rounds(now):
                self._begin_focus(focus, now)

    def _backed_up(self) -> bool:
        """Rounds that share a slow wire would all miss their deadlines, and one cut short is no evidence at all."""
        sending = (sent for sent in self._busy.values() if sent.plan.is_focus and sent.ended_at == np.inf)
        unsent = sum(sent.plan.count * (1 - sent.slices_sent / sent.slices) for sent in sending)
        return unsent > self._focus_rate * LONG_ROUND_S

    def _behind_s(self, now: float) -> float:
        sending = (sent for sent in self._busy.values() if not sent.plan.is_focus and sent.ended_at == np.inf)
        return max([0.0, *(now - sent.next_due_at for sent in sending)])

    def _watch_plan(self, now: float) -> Plan:
        probers, top_up = self._post.live(PROBER), self._top_up * (not self._pacer.congested)
        self._pacer.share_out(len(probers))
        if self._site.rates.capped:
            cost = float(top_up.sum()) * WATCH_S / len(probers)
            self._pursuit.probes.refill(now)
            top_up = top_up * self._pursuit.probes.spend(cost, reserve=0.8)
        most = min(MAX_BATCH - 4096, 0.9 * self._site.probing.max_rate * WATCH_S)
        self._planner.sticky = self._pursuit.swamped
        pace = self._pacer.pace_to_catch_up(self._behind_s(now), WATCH_S)
        segments = self._planner.segments(probers.index(self._post.name), len(probers), top_up, most, pace)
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
            self._errands[sent.first] = Errand(focus)
        else:
            self._pursuit.shed(len(focus.leads))

    def _begin(
        self, batch: Batch, plan: Plan, slices: int, slice_s: float, starts_at: float, again: bool = False
    ) -> Round | None:
        first = batch.id + batch.used
        rows = self._flights.claim(first, plan) if plan.count else None
        if rows is None:
            return None
        sent = Round(first, plan, slices, rows, slice_s, batch.deadline, starts_at, batch.owners[0], self._own_drops())
        self._rounds[first] = self._busy[first] = sent
        batch.rounds.append(sent)
        batch.used += plan.count
        if plan.marked:
            self._post.send(ANALYZER, sent.owner, messages.Expect(first, plan.encode(), again))
        return sent

    # While it is sent

    def _send(self, sent: Round, now: float) -> float:
        """Sends the next slice if it is due. Returns when the one after that is."""
        due = sent.next_due_at
        self._cap.refill(now)
        if now < due - EARLY_S or (now < sent.deadline and not self._cap.spend(sent.plan.count / sent.slices)):
            return max(due, now + 0.001)
        for packets, probes in self._flights.write(sent):
            if self._wire.now() > sent.deadline:
                self.counters["rounds_cut_short"] += 1
                self._flights.sent_at[slot_of(sent.first, sent.plan.round), sent.slices_sent] = self._wire.now()
                sent.ended_at, sent.own_drops = now, -1
                self._retire(sent)
                return np.inf
            self.counters["sends_failed"] += not self._wire.send(packets)
            self.counters["probes_sent"] += probes
        # Read after sending, so that a pause in the middle cannot make a prompt reply look late.
        self._flights.sent_at[slot_of(sent.first, sent.plan.round), sent.slices_sent] = sent_at = self._wire.now()
        sent.slices_sent, self._last_sent_at = sent.slices_sent + 1, sent_at
        if sent.slices_sent < sent.slices:
            return due + sent.slice_s
        sent.ended_at = sent_at
        if not sent.plan.is_focus:
            self._watch_ends_at += max(0.0, sent_at - due - WATCH_S)
        elif not (errand := self._errands[sent.first]).focus.looks_s:
            errand.due_at = sent_at + QUICK_SLICE_S
        return np.inf

    # Afterwards

    def _follow(self, sent: Round, now: float) -> None:
        if not sent.plan.is_focus:
            while sent.looked_over < sent.slices_sent and self._is_back(
                sent, sent.looked_over, sent.slices, NOTICE_S, now
            ):
                self._look_over(sent, now)
            if sent.looked_over == sent.slices:
                self._retire(sent)
        elif now >= sent.ended_at + min((errand := self._errands[sent.first]).focus.looks_s, default=0.0):
            if errand.back_at == np.inf and self._is_back(sent, 0, 1, QUICK_SLICE_S, now):
                errand.back_at = now
                self._later.keep(sent, errand.focus.looks_s[1:])
                if sent.plan.marked:
                    self._post.send(ANALYZER, sent.owner, messages.Sent(sent.first))
            if sent.plan.marked and sent.owner not in self._post.live(ANALYZER):
                self._pursuit.repeat(errand.focus, now)
                self._conclude(sent, [])
            elif now >= errand.back_at + TRACE_WAIT_S * bool(sent.plan.marked):
                self._conclude(sent, [])

    def _is_back(self, sent: Round, part: int, parts: int, least_s: float, now: float) -> bool:
        """Whether that share of a round has had its time. That is measured against later probes' replies, so that a
        slow network or a slow prober raises no suspicion."""
        sent_at = self._flights.sent_at.item(
            slot_of(sent.first, sent.plan.round), sent.slices * (part + 1) // parts - 1
        )
        if self._clear_until >= sent_at + self._pacer.notice_s - EARLY_S or now >= sent_at + GIVE_UP_S:
            return True
        return now >= sent_at + least_s - EARLY_S and not sent.lacks_a_train(part, parts)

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

    def _conclude(self, sent: Round, paths: list[list[int]]) -> None:
        if errand := self._errands.get(sent.first):
            bursts, leads, starts = errand.focus.bursts, errand.focus.leads, sent.plan.starts
            path_of = dict(zip((id(leads[at]) for at in sent.plan.tracers), paths, strict=False))
            for at, lead in leads.items():
                if bursts[at].tag != TRACER_TAG:
                    self._pursuit.learn(lead, sent.answered(starts[at], starts[at + 1]), path_of.get(id(lead)))
        self._retire(sent)

    def _retire(self, sent: Round) -> None:
        self._errands.pop(sent.first, None)
        self._busy.pop(sent.first, None)

    def _sum_up(self, sent: Round) -> messages.RoundReport:
        missing, late = unanswered(sent.rows)
        self._retire(sent)
        self._later.release(sent.first)
        del self._rounds[sent.first]
        sound = self._was_sound(sent)
        return messages.RoundReport(sent.first, sent.plan.encode(), missing, late, sound, self._was_smooth(sent))

    def _report_watch(self, now: float) -> None:
        elapsed, self._reported_at = now - self._reported_at, now
        self._pacer.review(self._flights.take_round_trip_s() + self._behind_s(now))
        self._pursuit.age(elapsed, self._pacer.congested)
        self.counters["pace_percent"] = round(100 * self._pacer.pace)
        if now - self._advised_at > 5:
            self._pursuit.known = KnownFaults(self._site.fabric)
        self.counters["replies_overflowed"] = self._wire.overflows()
        counts = self._lookout.take_counts(self._planner.racks, now)
        # Whole slices are counted, so their time is the truer measure unless some were never sent.
        seconds = np.float32(self._watched_s if abs(self._watched_s - elapsed) < 4 * SLICE_S else elapsed)
        racks, sweeps, solos = (count / seconds for count in counts)
        watch = messages.Watch(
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
