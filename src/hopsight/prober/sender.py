"""A prober's end of the wire: sends each slice when it is due, hears replies, and says when a slice should be back."""

from collections import Counter, deque
from typing import Protocol

import numpy as np

from hopsight.prober.allowance import Allowance
from hopsight.prober.flight import Flights
from hopsight.prober.pacer import DEAF_S, Pacer
from hopsight.prober.rows import Round
from hopsight.prober.watch import WATCH_S
from hopsight.wire.tokens import slot_of
from hopsight.wire.trains import Packets

SLICE_S, QUICK_SLICE_S = 0.02, 0.01  # waking is most of a small prober's cost, so only focus and large rounds are quick
EARLY_S = 0.004  # what is nearly due is done now, to save waking again
GIVE_UP_S = 0.5  # a probe is overdue after this long, even if nothing sent later has been answered
CAP_SAVED_S, CAP_RETRY_S = 0.1, 0.001
# All waits while a watch slice has had no answer at all for this long, and the watch itself while so many have none.
WINDOW_S, WINDOW_SLICES, HOLD_RETRY_S = 0.06, 3, 0.004
NEVER_SOUND = -1  # as a round's `own_drops`, it matches no count


class Wire(Protocol):
    def now(self) -> float: ...
    def send(self, packets: Packets) -> bool: ...
    def receive(self) -> Packets | None: ...
    def overflows(self) -> int: ...


class Sender:
    def __init__(self, wire: Wire, flights: Flights, pacer: Pacer, max_rate: int, counters: Counter[str]) -> None:
        self._wire, self._flights, self._pacer, self._counters = wire, flights, pacer, counters
        self._cap = Allowance(max_rate, CAP_SAVED_S)
        self._last_sent_at = self._moved_at = 0.0
        self._replies = 0
        self._clear_until = 0.0  # the network has had time for all that was sent before this
        self._unanswered: deque[float] = deque()  # when each watch slice beyond the horizon was sent

    def hear(self) -> float:
        """Reads every reply that is waiting. Returns the time after that."""
        before = self._flights.horizon
        while packets := self._wire.receive():
            matched, useless = self._flights.hear(packets)
            self._replies += matched + useless
            self._counters["replies"] += matched
            self._counters["replies_discarded"] += useless
        now, horizon = self._wire.now(), self._flights.horizon
        self._moved_at = now if horizon > before else self._moved_at  # garbage and stragglers do not move a queue
        self._clear_until = now if horizon >= self._last_sent_at else horizon
        while self._unanswered and self._unanswered[0] <= horizon:
            self._unanswered.popleft()
        return now

    def take_replies(self) -> int:
        """How many have come since the last call, in time or not."""
        replies, self._replies = self._replies, 0
        return replies

    def is_clogged(self, now: float, for_focus: bool = False) -> bool:
        """Whether probes are queueing on the way out. More would only lengthen the queue, until every reply is overdue
        and every flow looks dead. A wire that stays silent is cut, not slow, and there is no point in waiting."""
        if not self._unanswered or now - max(self._unanswered[0], self._moved_at) >= DEAF_S:
            return False
        return now - self._unanswered[0] > WINDOW_S or (len(self._unanswered) >= WINDOW_SLICES and not for_focus)

    def send_slice(self, sent: Round, now: float) -> float:
        """Sends the next slice if it is due, and returns when to call again. The last slice ends the round, and so
        does its deadline."""
        due, sent_at = sent.next_due_at, self._flights.sent_at[slot_of(sent.first, sent.plan.round)]
        if now < sent.deadline and self.is_clogged(now, sent.plan.is_focus):
            return max(due, now + HOLD_RETRY_S)
        self._cap.refill(now)
        if now < due - EARLY_S or (now < sent.deadline and not self._cap.spend(sent.plan.count / sent.slices)):
            return max(due, now + CAP_RETRY_S)
        for packets, probes in self._flights.write(sent):
            if self._wire.now() > sent.deadline:
                self._counters["rounds_cut_short"] += 1
                sent_at[sent.slices_sent] = self._wire.now()
                sent.ended_at, sent.own_drops = now, NEVER_SOUND
                return np.inf
            self._counters["sends_failed"] += not self._wire.send(packets)
            self._counters["probes_sent"] += probes
        # Read after sending, so that a pause in the middle cannot make a prompt reply look late.
        sent_at[sent.slices_sent] = self._last_sent_at = self._wire.now()
        if not sent.plan.is_focus:
            self._unanswered.append(self._last_sent_at)
        sent.slices_sent += 1
        if sent.slices_sent < sent.slices:
            return due + sent.slice_s
        sent.ended_at = self._last_sent_at
        return np.inf

    def is_back(self, sent: Round, part: int, parts: int, least_s: float, now: float) -> bool:
        """Whether that share of a round has had its time. That is measured against later probes' replies, so that a
        slow network or a slow prober raises no suspicion."""
        last_slice = sent.slices * (part + 1) // parts - 1
        sent_at = self._flights.sent_at.item(slot_of(sent.first, sent.plan.round), last_slice)
        if self._clear_until >= sent_at + self._pacer.notice_s - EARLY_S:
            return True
        if now >= sent_at + GIVE_UP_S and not self.is_clogged(now, for_focus=True):
            return True
        return now >= sent_at + least_s - EARLY_S and not sent.lacks_a_train(part, parts)

    def own_drops(self) -> int:
        return self._wire.overflows() + self._counters["sends_failed"]

    def was_sound(self, sent: Round) -> bool:
        """Whether every reply that reached this machine was heard."""
        return self.own_drops() == sent.own_drops and self._pacer.deaf_at <= sent.starts_at + SLICE_S

    def was_smooth(self, sent: Round) -> bool:
        """Whether there has been no sign, since just before it, of probes held up short of the first switch."""
        return self._pacer.hiccup_at < sent.starts_at - WATCH_S
