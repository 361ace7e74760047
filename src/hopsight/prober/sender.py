"""A prober's end of the wire: sends each slice when it is due, hears replies, and says when a slice should be back."""

import math
from collections import Counter, deque
from concurrent.futures import Future
from typing import NamedTuple, Protocol

from hopsight.prober.flight import Flights
from hopsight.prober.outlet import Outlet, Sent, Slice
from hopsight.prober.rows import SLICE_S, SLICES_KEPT, Round
from hopsight.prober.tuning import DEAF_S, LONGEST_DEBT_S, SLICE_STEPS, THREADED_WINDOW_S, WINDOW_S
from hopsight.wire.trains import Packets, Refused

EARLY_S, HOLD_S = 0.001, 0.002  # a slice is written this long before it is due; one that is held is tried again
# Measured: threads get each slice just after the last but one has begun. They then send evenly while the prober is held
# up, and so meet short outages. Any earlier would only delay follow-up (journal/what-the-probers-send.md).
THREADED_EARLY_S = 2 * SLICE_S - EARLY_S
THREADED_SLICES = 3  # derived: in their hands at most. They hurry only if another waits as they begin one
WINDOW_SLICES = round(WINDOW_S / SLICE_S)
NEVER_SOUND = -1  # as a round's `own_drops`, it matches no count


class Wire(Protocol):
    def now(self) -> float: ...
    def send(self, packets: Packets) -> bool | Refused: ...
    def receive(self) -> Packets | None: ...
    def overflows(self) -> int: ...


class SentSlice(NamedTuple):
    ended_at: float
    probes: int
    late_s: float


class Sender:
    def __init__(
        self,
        wire: Wire,
        flights: Flights,
        outlets: list[Outlet],
        counters: Counter[str],
        max_rate: float = math.inf,
        is_threaded: bool = False,
    ) -> None:
        """If `is_threaded`, or if there are several, each outlet sends from a thread of its own. The prober then does
        its other work while a slice leaves, where that work would hold up the next slice and bunch its probes."""
        self._is_threaded = is_threaded or len(outlets) > 1
        self._window_slices = round(THREADED_WINDOW_S / SLICE_S) if self._is_threaded else WINDOW_SLICES
        self._in_hand = THREADED_SLICES if self._is_threaded else 1
        self.ahead_s = self._in_hand * SLICE_S
        self._early_s = THREADED_EARLY_S if self._is_threaded else EARLY_S
        self._wire, self._flights, self._outlets, self._counters = wire, flights, outlets, counters
        self._max_rate, self._last_second, self._probes_in_second = max_rate, deque[SentSlice](), 0
        self._under_way = deque[tuple[Slice, float, list[Future[Sent]]]]()
        self.next_slice, self.due_at = 0, -math.inf
        self.free_at = -math.inf  # when it last stopped waiting for its threads; no slice has begun sooner since
        self._moved_at = self._deaf_at = self._held_at = -math.inf
        self._unanswered: list[int] = []  # the slices with any probe, beyond the newest that has had an answer
        self.blind_failures = 0  # sends of which it is not known which probes they lost

    def hear(self) -> float:
        """Reads every reply that is waiting. Returns the time after that."""
        flights = self._flights
        self._collect()
        before = flights.newest_step
        while packets := self._wire.receive():
            matched, useless = flights.hear(packets, self.next_slice)
            self._counters["replies"] += matched
            self._counters["replies_discarded"] += useless
        now = self._wire.now()
        if flights.newest_step > before:  # garbage and stragglers do not move a queue
            self._moved_at, newest = now, flights.newest_step // SLICE_STEPS
            self._unanswered = [number for number in self._unanswered if number > newest]
        elif self._unanswered and now - max(self._sent_at(self._unanswered[0]), self._moved_at) > DEAF_S:
            self._deaf_at, self._unanswered[1:-1] = now, []
        return now

    def _sent_at(self, number: int) -> float:
        return self._flights.sent_at.item(number % SLICES_KEPT)

    @property
    def heard_at(self) -> float:
        return self._moved_at

    def is_deaf(self) -> bool:
        return self._deaf_at > self._moved_at

    def delay_s(self, now: float) -> float:
        """How late the prober is, and for how long a slice has now gone unanswered."""
        waited_s = now - self._sent_at(self._unanswered[0]) if self._unanswered and not self.is_deaf() else 0.0
        return self._behind_s(now) + max(0.0, waited_s)

    def _behind_s(self, now: float) -> float:
        waiting = max(len(self._under_way) - 1, 0)
        return max(0.0, now - self.due_at + waiting * SLICE_S)

    def late_s(self, now: float) -> float:
        """The most that it has been behind in the last second, of the time that it makes up for."""
        return min(LONGEST_DEBT_S, max(0.0, self._behind_s(now), *(sent.late_s for sent in self._last_second)))

    def _would_pass_max_rate(self, rounds: list[Round], now: float) -> bool:
        while self._last_second and self._last_second[0].ended_at < max(now, self.due_at - SLICE_S) - 1:
            self._probes_in_second -= self._last_second.popleft().probes
        gone = self._probes_in_second + sum(sent.most_in_slice for work, *_ in self._under_way for sent in work.rounds)
        return bool(rounds) and gone > 0 and gone + sum(sent.most_in_slice for sent in rounds) > self._max_rate

    def send_slice(self, rounds: list[Round], now: float) -> float:
        """Sends the rounds' next slice if it is due, and returns when to call again.

        It waits while probes are queueing on the way out. More would only lengthen the queue, until every reply is
        overdue. A wire that stays silent is cut, not slow, and there is no point in waiting for it.
        """
        if now < self.due_at - self._early_s:
            return self.due_at - self._early_s
        if self._under_way:
            rounds = [sent for sent in rounds if self._is_unfinished(sent)]
            self._collect(self._in_hand - 1 if rounds else 0)
            now = self.free_at = self._wire.now()
        debt_s = LONGEST_DEBT_S - (self.ahead_s - SLICE_S)  # what its threads have in hand is owed too
        self.due_at = max(self.due_at, now - debt_s * bool(rounds))
        for sent in rounds:
            if now + SLICE_S > sent.deadline and sent.ended_at == math.inf:
                self._cut_short(sent, now)
        rounds = [sent for sent in rounds if sent.ended_at == math.inf]
        if rounds and len(self._unanswered) >= self._window_slices and not self.is_deaf():
            self._held_at = now
            self._counters["sends_held"] += 1
            return now + HOLD_S
        if self._would_pass_max_rate(rounds, now):
            return now + HOLD_S
        if rounds:
            self._send(rounds, now)
        self.next_slice, self.due_at = self.next_slice + 1, self.due_at + SLICE_S
        return self.due_at - self._early_s

    def _send(self, rounds: list[Round], now: float) -> None:
        """Sends one slice. Other threads may still be at this slice until the next is due. Meanwhile none of its
        replies is late."""
        work = Slice(rounds, self.next_slice, self.due_at)
        self._flights.sent_at[work.number % SLICES_KEPT] = math.inf
        if not self._is_threaded:
            self._finish(work, now, [self._outlets[0].send(work)])
            return
        steady = work._replace(rounds=[sent for sent in rounds if sent.is_baseline])
        others = [outlet.send_in_background(steady) for outlet in self._outlets[1:] if steady.rounds]
        began_at = max(now, work.due_at - SLICE_S)
        self._under_way.append((work, began_at, [self._outlets[0].send_in_background(work), *others]))

    def _is_unfinished(self, sent: Round) -> bool:
        """Whether the round has slices that no thread has been given."""
        return sent.slices_sent + sum(sent in work.rounds for work, *_ in self._under_way) < sent.slices

    def finish_slice(self) -> None:
        """Waits for any thread that is still sending."""
        self._collect(0)

    def _collect(self, most_left: float = math.inf) -> None:
        """Takes note of the slices that have left. It waits until no more than so many have not."""
        while self._under_way and (len(self._under_way) > most_left or all(it.done() for it in self._under_way[0][2])):
            work, began_at, parts = self._under_way.popleft()
            self._finish(work, began_at, [part.result() for part in parts])

    def _finish(self, work: Slice, began_at: float, parts: list[Sent]) -> None:
        probes = sum(part.probes for part in parts)
        self._counters["probes_sent"] += probes
        self._counters["sends_failed"] += sum(part.failures for part in parts)
        self.blind_failures += sum(part.blind_failures for part in parts)
        # Read after sending, so that a pause in the middle cannot make a prompt reply look late.
        ended_at = max(work.due_at + SLICE_S, *(part.ended_at for part in parts))
        self._flights.sent_at[work.number % SLICES_KEPT] = ended_at
        self._last_second.append(SentSlice(ended_at, probes, ended_at - SLICE_S - work.due_at))
        self._probes_in_second += probes
        if probes and work.number > self._flights.newest_step // SLICE_STEPS:
            self._unanswered.append(work.number)
        for sent in work.rounds:
            if not all(part.is_whole for part in parts):
                self._cut_short(sent, began_at)
            sent.late_steps[sent.slices_sent] = parts[0].late_steps  # that outlet has all the marked probes
            sent.started_at, sent.slices_sent = min(sent.started_at, began_at), sent.slices_sent + 1
            if sent.slices_sent == sent.slices:
                sent.ended_at = ended_at

    def _cut_short(self, sent: Round, now: float) -> None:
        self._counters["rounds_cut_short"] += 1
        sent.ended_at, sent.own_drops = now, NEVER_SOUND

    def is_back(self, number: int, now: float) -> bool:
        """Whether that slice has had its time. That is measured against later probes' replies, so that a slow network
        or a slow prober raises no suspicion."""
        return self._flights.newest_step >= (number + 1.5) * SLICE_STEPS or now > self._sent_at(number) + 2 * DEAF_S

    def own_drops(self) -> int:
        return self._wire.overflows() + self._counters["sends_failed"]

    def was_sound(self, sent: Round) -> bool:
        """Whether every reply that reached this machine was heard."""
        return self.own_drops() == sent.own_drops and self._deaf_at <= sent.started_at

    def is_evidence(self, sent: Round) -> bool:
        """Whether the localizers are to hear of it. Probes that are known to have been refused, or whose replies
        may have overflowed, spoil nothing: they are left out."""
        is_whole = sent.own_drops != NEVER_SOUND and self._deaf_at <= sent.started_at
        return is_whole and self.blind_failures == sent.blind_failures

    def was_smooth(self, sent: Round) -> bool:
        """Whether there has been no sign, since just before it, of probes held up short of the first switch."""
        return max(self._held_at, self._deaf_at) < sent.started_at - DEAF_S
