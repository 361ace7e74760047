"""A prober: commits each batch, paces it out, and tells the analyzers what came back. It owns no socket or clock."""

from collections import Counter
from dataclasses import dataclass
from functools import partial
from typing import Protocol

import numpy as np

from hopsight import messages
from hopsight.messages import ANALYZER, LOCALIZER, PROBER, Clerk, Post
from hopsight.plan import TRACER_TAG, Plan
from hopsight.prober.allowance import Allowance
from hopsight.prober.flight import ANSWERED, MAX_SLICES, Batch, Flights, unanswered
from hopsight.prober.lookout import Lookout
from hopsight.prober.pursuit import GLANCE, Focus, Pursuit
from hopsight.prober.watch import WATCH_S, WatchPlanner
from hopsight.records import MAX_BATCH, NUMBER_BITS, Intent, batch_id
from hopsight.shards import owners
from hopsight.site import Site
from hopsight.wire.tokens import slot_of
from hopsight.wire.trains import Packets

SLICE_S = 0.02
BURST_SLICE = 1400  # probes of one flow in a slice
FOCUS_GAP_S = 0.04  # between focus batches, each of which is two writes to the ledger
COMMIT_AHEAD_S, SEND_WITHIN_S = 0.2, 2.0
NOTICE_S = 0.04  # a probe is overdue once one sent this much later has been answered
GIVE_UP_S = 0.5  # or after this long in any case
LAGGING_S = 0.15
TRACE_WAIT_S, LINGER_S, REPORT_AFTER_S, SETTLE_S = 0.1, 1.7, 2.0, 0.7


class Wire(Protocol):
    def now(self) -> float: ...
    def send(self, packets: Packets) -> bool: ...
    def receive(self) -> Packets | None: ...
    def overflows(self) -> int: ...


@dataclass
class Errand:
    """A focus batch whose leads are waiting for it."""

    focus: Focus
    back_at: float = np.inf


class Prober:
    def __init__(self, site: Site, number: int, wire: Wire, post: Post, clerk: Clerk) -> None:
        self._site, self._number, self._wire, self._post, self._clerk = site, number, wire, post, clerk
        fabric, tours = site.fabric, site.tours
        self._flights = Flights(fabric, tours.table, site.probing, site.tokens, number)
        self._lookout = Lookout(fabric, tours.table, self._flights)
        self._planner = WatchPlanner(fabric, tours, site.rates, site.probing.mark_all)
        self._pursuit = Pursuit(fabric, site.rates, site.promise.loss, site.tokens.seed(number))
        self._cap = Allowance(site.probing.max_rate, 0.1)
        self._top_up = np.zeros(len(fabric), np.float32)
        self._batches: dict[int, Batch] = {}
        self._errands: dict[int, Errand] = {}
        self._next_id: int | None = None
        self._commits = 0  # calls to the ledger that have not come back
        self._ready_at = self._watch_ends_at = self._focus_at = self._reported_at = self._advised_at = 0.0
        self._watched_s, self._pace = 0.0, 1.0
        self._notice_s, self._hiccup_at, self._hiccups = NOTICE_S, -np.inf, 0
        self.counters: Counter[str] = self._pursuit.counters

    def tick(self, letters: list[tuple[str, tuple]]) -> float:
        """Returns when it next has something to do. Replies are read before letters: see messages.Heard."""
        while packets := self._wire.receive():
            matched, useless = self._flights.hear(packets)
            self.counters.update(replies=matched, replies_discarded=useless)
        now = self._wire.now()
        self._mind_the_wire(now)
        for sender, message in letters:
            self._read(sender, message, now)
        for batch in list(self._batches.values()):
            self._follow(batch, now)
        self._plan(now)
        due = [self._send(batch, now) for batch in list(self._batches.values())]
        if now - self._reported_at >= WATCH_S:
            self._report_watch(now)
        return min(now + SLICE_S, np.inf if self._pursuit.idle else max(self._focus_at, now + SLICE_S / 4), *due)

    def _mind_the_wire(self, now: float) -> None:
        """A probe that leaves no trace at all may have been held up or dropped on our side of the first switch."""
        hiccups = self._flights.slow_tours + self._lookout.vanished_trains
        if hiccups > self._hiccups and now - self._hiccup_at > self._notice_s:
            self._notice_s = min(1.3 * self._notice_s, GIVE_UP_S / 2)
        if hiccups > self._hiccups or now - self._flights.horizon > LAGGING_S:
            self._hiccups, self._hiccup_at = hiccups, now

    def _was_smooth(self, batch: Batch) -> bool:
        return self._hiccup_at < batch.starts_at - WATCH_S

    def _read(self, sender: str, message: tuple, now: float) -> None:
        in_charge = [sender] == self._post.live(LOCALIZER)[:1]
        match message:
            case messages.Traced(batch, paths) if batch in self._batches:
                sent = self._batches[batch]
                missing, _ = unanswered(sent.rows[: sent.plan.marked])
                if self._own_drops() == sent.own_drops:
                    self._post.send(ANALYZER, sender, messages.Heard(batch, missing, self._was_smooth(sent)))
                self._conclude(sent, paths)
            case messages.Hints(flows):
                for flow in flows:
                    self._pursuit.suspect(flow, now, loss=3 / GLANCE)
            case messages.Order(bursts) if Plan.of_bursts(0, bursts).fits(self._site.fabric, self._site.tours.table):
                self._pursuit.order(message, now)
            case messages.Advice(losing, top_up) if in_charge and len(top_up) == len(self._top_up):
                self._pursuit.losing, self._top_up, self._advised_at = set(losing), top_up, now

    # Before a batch is sent

    def _plan(self, now: float) -> None:
        if not self._post.live(ANALYZER):
            self._ready_at = now + SETTLE_S  # long enough to hear the other probers too, and take only our share
        if now < self._ready_at or self._commits:
            return
        if self._next_id is None:
            self._commits += 1
            self._clerk.ask("new_epoch", self._post.name, then=self._take_epoch)
            return
        if now >= self._watch_ends_at - COMMIT_AHEAD_S:
            self._commit(self._watch_plan(now), round(WATCH_S / SLICE_S), now)
        if now >= self._focus_at and not self._pursuit.idle:
            for focus in self._pursuit.next_batches(now):
                self._plan_focus(focus, now)

    def _watch_plan(self, now: float) -> Plan:
        probers, top_up = self._post.live(PROBER), self._top_up
        if self._site.rates.capped:
            cost = float(top_up.sum()) * WATCH_S / len(probers)
            self._pursuit.probes.refill(now)
            top_up = top_up * self._pursuit.probes.spend(cost, reserve=0.8)
        most = min(MAX_BATCH - 4096, 0.9 * self._site.probing.max_rate * WATCH_S)
        segments = self._planner.segments(probers.index(self._post.name), len(probers), top_up, most, self._pace)
        return Plan(self._number, self._site.tokens.seed(self._next_id or 0), segments)

    def _plan_focus(self, focus: Focus, now: float) -> None:
        slices = min(MAX_SLICES, -(-max(burst.probes for burst in focus.bursts) // BURST_SLICE))
        if batch := self._commit(Plan.of_bursts(self._number, focus.bursts), slices, now):
            self._errands[batch.id] = Errand(focus)
        self._focus_at = now + FOCUS_GAP_S

    def _commit(self, plan: Plan, slices: int, now: float) -> Batch | None:
        rows = self._flights.claim(self._next_id, plan.count) if self._next_id and plan.count else None
        if rows is None or self._next_id is None:
            return None
        batch = Batch(self._next_id, plan, plan.encode(), slices, rows, now + SEND_WITHIN_S)
        self._batches[batch.id], self._commits = batch, self._commits + 1
        self._next_id += MAX_BATCH
        if self._next_id // MAX_BATCH % (1 << NUMBER_BITS) == 0:
            self._next_id = None
        batch.owners = owners(self._post.live(ANALYZER), self._number, batch.id)
        if plan.marked:
            self._post.send(ANALYZER, batch.owners[0], messages.Expect(batch.id, batch.encoded))
        self._clerk.ask("commit_intent", Intent(batch.id, plan.count, batch.encoded), then=partial(self._begin, batch))
        return batch

    def _take_epoch(self, epoch: int | Exception) -> None:
        self._commits -= 1
        self._next_id = batch_id(epoch, 0) if isinstance(epoch, int) else None

    def _begin(self, batch: Batch, accepted: bool | Exception) -> None:
        now, self._commits = self._wire.now(), self._commits - 1
        if accepted is not True:
            self.counters["batches_refused"] += 1
            self._ready_at = now + (WATCH_S if accepted is False else 0)
            self._drop(batch)
            return
        batch.starts_at, batch.own_drops = now, self._own_drops()
        if not batch.plan.is_focus:
            if now > self._watch_ends_at + WATCH_S:
                self._lookout.forget()
            batch.starts_at = max(now, self._watch_ends_at)
            self._watch_ends_at = batch.starts_at + WATCH_S

    # While it is sent

    def _send(self, batch: Batch, now: float) -> float:
        """Sends the next slice if it is due. Returns when the one after that is."""
        due = batch.starts_at + batch.sent * SLICE_S
        if batch.ended_at < np.inf:
            return np.inf
        self._cap.refill(now)
        if now < due - SLICE_S / 8 or (now < batch.deadline and not self._cap.spend(batch.plan.count / batch.slices)):
            return max(due, now + 0.001)
        for packets in self._flights.write(batch):
            if self._wire.now() > batch.deadline:
                self.counters["batches_cut_short"] += 1
                batch.ended_at, batch.own_drops = now, -1
                return np.inf
            self.counters["sends_failed"] += not self._wire.send(packets)
            self.counters["probes_sent"] += int(packets.trains["count"].sum())
        # Read after sending, so that a pause in the middle cannot make a prompt reply look late.
        self._flights.sent_at[slot_of(batch.id), batch.sent] = sent_at = self._wire.now()
        batch.sent += 1
        if batch.sent < batch.slices:
            return due + SLICE_S
        batch.ended_at = sent_at
        if not batch.plan.is_focus:  # a prober that falls behind sheds scouts, and coverage shows it
            behind_s = sent_at - due
            self._pace = max(0.05, self._pace * 0.8) if behind_s > WATCH_S / 2 else min(1.0, self._pace * 1.1)
            self._watch_ends_at += max(0.0, behind_s - WATCH_S)
        return np.inf

    def _own_drops(self) -> int:
        return self._wire.overflows() + self.counters["sends_failed"]

    # Afterwards

    def _follow(self, batch: Batch, now: float) -> None:
        if not batch.plan.is_focus:
            while batch.looked_over < batch.sent and self._had_time(batch, batch.looked_over, now):
                self._look_over(batch, now)
        elif (errand := self._errands.get(batch.id)) and batch.sent == batch.slices:
            waited = now >= batch.ended_at + LINGER_S * errand.focus.linger
            if errand.back_at == np.inf and waited and self._had_time(batch, batch.slices - 1, now):
                errand.back_at = now
                if batch.plan.marked:
                    self._post.send(ANALYZER, batch.owners[0], messages.Sent(batch.id))
            if now >= errand.back_at + TRACE_WAIT_S * (TRACER_TAG in batch.plan.segments["tag"]):
                self._conclude(batch, [])
        if now >= batch.ended_at + REPORT_AFTER_S:
            missing, late = unanswered(batch.rows)
            sound = self._own_drops() == batch.own_drops
            report = messages.Report(batch.id, batch.encoded, missing, late, sound, self._was_smooth(batch), False)
            live = self._post.live(ANALYZER)
            heirs = batch.owners + (owners(live, self._number, batch.id) if live else [])
            for rank, owner in enumerate([owner for owner in dict.fromkeys(heirs) if owner in live][:2]):
                self._post.send(ANALYZER, owner, report._replace(standby=rank > 0))
            self._drop(batch)

    def _had_time(self, batch: Batch, part: int, now: float) -> bool:
        """Measured against later probes' replies, so that a slow network or a slow prober raises no suspicion."""
        sent_at = self._flights.sent_at[slot_of(batch.id), part]
        return self._flights.horizon >= sent_at + self._notice_s - SLICE_S / 4 or now >= sent_at + GIVE_UP_S

    def _look_over(self, batch: Batch, now: float) -> None:
        suspects, overflow = self._lookout.look_over(batch, now)
        batch.looked_over, self._watched_s = batch.looked_over + 1, self._watched_s + SLICE_S
        if len(suspects) > 256:
            suspects, overflow = suspects[:: len(suspects) // 128], overflow + len(suspects) - 128
        self._pursuit.shed(overflow)
        for _, target, port, payload in suspects.tolist():
            self._pursuit.suspect(self._lookout.flow(target, port, payload), now)

    def _conclude(self, batch: Batch, paths: list[list[int]]) -> None:
        if not (errand := self._errands.pop(batch.id, None)):
            return
        bursts, leads, starts = errand.focus.bursts, errand.focus.leads, batch.plan.starts
        traced = [id(leads[at]) for at, burst in enumerate(bursts) if burst.tag == TRACER_TAG]
        path_of = dict(zip(traced, paths, strict=False))
        for at, lead in leads.items():
            if not bursts[at].marked:
                answered = batch.rows["state"][starts[at] : starts[at + 1]] >= ANSWERED
                self._pursuit.learn(lead, answered, path_of.get(id(lead)))

    def _drop(self, batch: Batch) -> None:
        self._flights.ring.release(batch.id)
        self._errands.pop(batch.id, None)
        del self._batches[batch.id]

    def _report_watch(self, now: float) -> None:
        elapsed, self._reported_at = now - self._reported_at, now
        self._pursuit.age(elapsed, congested=self._notice_s > 3 * NOTICE_S or now - self._flights.horizon > LAGGING_S)
        self._notice_s = max(NOTICE_S, 0.8 * self._notice_s)
        if now - self._advised_at > 5:
            self._pursuit.losing = set()
        self.counters["replies_overflowed"] = self._wire.overflows()
        counts = self._lookout.take_counts(self._planner.racks)
        # Whole slices are counted, so their time is the truer measure unless some were never sent.
        seconds = np.float32(self._watched_s if abs(self._watched_s - elapsed) < 4 * SLICE_S else elapsed)
        racks, sweeps, solos = (count / seconds for count in counts)
        watch = messages.Watch(
            self._planner.racks.start, racks, sweeps, solos, self._pursuit.followed, dict(self.counters)
        )
        self._watched_s = 0.0
        for localizer in messages.active_localizers(self._post):
            self._post.send(LOCALIZER, localizer, watch)
