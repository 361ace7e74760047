"""A prober's end of the wire: sends each slice when it is due, hears replies, and says when a slice should be back."""

import math
from collections import Counter
from typing import Protocol

from hopsight.prober.flight import Flights
from hopsight.prober.rows import SLICE_S, SLICES_KEPT, Round
from hopsight.prober.tuning import DEAF_S, SLICE_STEPS, WINDOW_S
from hopsight.prober.writer import Writer
from hopsight.wire.trains import Packets

EARLY_S, HOLD_S = 0.001, 0.002  # a slice is written this long before it is due; one that is held is tried again
LONGEST_DEBT_S = 0.4  # a prober that is later than this gives up the time, or it would exceed `nic_cap` catching up
WINDOW_SLICES = round(WINDOW_S / SLICE_S)
NEVER_SOUND = -1  # as a round's `own_drops`, it matches no count


class Wire(Protocol):
    def now(self) -> float: ...
    def send(self, packets: Packets) -> bool: ...
    def receive(self) -> Packets | None: ...
    def overflows(self) -> int: ...


class Sender:
    def __init__(self, wire: Wire, flights: Flights, writer: Writer, counters: Counter[str]) -> None:
        self._wire, self._flights, self._writer, self._counters = wire, flights, writer, counters
        self.next_slice, self.due_at = 0, -math.inf
        self._moved_at = self._deaf_at = self._held_at = -math.inf
        self._unanswered: list[int] = []  # the slices with any probe, beyond the newest that has had an answer

    def hear(self) -> float:
        """Reads every reply that is waiting. Returns the time after that."""
        flights = self._flights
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

    def is_deaf(self) -> bool:
        return self._deaf_at > self._moved_at

    def delay_s(self, now: float) -> float:
        """How late the prober is, and for how long a slice has now gone unanswered."""
        waited_s = now - self._sent_at(self._unanswered[0]) if self._unanswered and not self.is_deaf() else 0.0
        return max(0.0, now - self.due_at) + max(0.0, waited_s)

    def send_slice(self, rounds: list[Round], now: float) -> float:
        """Sends the rounds' next slice if it is due, and returns when to call again.

        It waits while probes are queueing on the way out. More would only lengthen the queue, until every reply is
        overdue. A wire that stays silent is cut, not slow, and there is no point in waiting for it.
        """
        if now < self.due_at - EARLY_S:
            return self.due_at - EARLY_S
        self.due_at = max(self.due_at, now - LONGEST_DEBT_S * bool(rounds))
        for sent in rounds:
            if now + SLICE_S > sent.deadline:
                self._cut_short(sent, now)
        rounds = [sent for sent in rounds if sent.ended_at == math.inf]
        if rounds and len(self._unanswered) >= WINDOW_SLICES and not self.is_deaf():
            self._held_at = now
            return now + HOLD_S
        if rounds:
            self._send(rounds, now)
        self.next_slice, self.due_at = self.next_slice + 1, self.due_at + SLICE_S
        return self.due_at - EARLY_S

    def _send(self, rounds: list[Round], now: float) -> None:
        deadline, number, before = min(sent.deadline for sent in rounds), self.next_slice, self._counters["probes_sent"]
        for packets, probes in self._writer.slice(rounds, number, self._flights.ring.rows, self.due_at):
            if self._wire.now() > deadline:  # it was paused
                for sent in rounds:
                    self._cut_short(sent, now)
                break
            self._counters["sends_failed"] += not self._wire.send(packets)
            self._counters["probes_sent"] += probes
        # Read after sending, so that a pause in the middle cannot make a prompt reply look late.
        ended_at = self._flights.sent_at[number % SLICES_KEPT] = max(self._wire.now(), self.due_at + SLICE_S)
        if self._counters["probes_sent"] > before:
            self._unanswered.append(number)
        for sent in rounds:
            sent.started_at, sent.slices_sent = min(sent.started_at, now), sent.slices_sent + 1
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

    def was_smooth(self, sent: Round) -> bool:
        """Whether there has been no sign, since just before it, of probes held up short of the first switch."""
        return max(self._held_at, self._deaf_at) < sent.started_at - DEAF_S
