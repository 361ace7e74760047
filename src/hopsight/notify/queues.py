"""Which message a webhook is sent next. No I/O.

Each switch has one ordered queue, whose first event is tried with backoff until the receiver accepts or rejects it.
Nothing is read into a failure: whether the receiver is down or cannot take that event, the queue waits.
"""

import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from enum import Enum, auto
from typing import NamedTuple

from hopsight.ledger.alerts.deliveries import Progress
from hopsight.notify.notifier import FIRST_RETRY_S, Undelivered

RETRY_S = 10.0  # chosen: the slowest pace of one queue
RETRIES_APART_S = 2.0  # chosen: over all queues, so that a receiver that is down is not flooded
ALL_WAIT_S = 2.0  # chosen: three retries, and longer than the usual limit on a rate
BUSY = {401, 429, 503}  # these speak of the receiver, so the other queues wait a moment, and keep the ledger's order


class Kind(Enum):
    news = auto()  # of a generation of the ledger
    event = auto()
    rejected = auto()  # an event that its queue has gone on without
    missed = auto()  # news of events that the archive has lost


class Turn(NamedTuple):
    kind: Kind
    position: int = 0
    switch: str = ""


@dataclass
class _Backoff:
    first_at: float  # when the first request that failed was sent
    wait_s: float = FIRST_RETRY_S / 2
    due_at: float = -math.inf
    holds_all: bool = False
    status: int | None = None  # of the last answer
    leads: bool = False  # of news: it is tried again just before each event


def heads(progress: Progress, firsts: Mapping[str, int], has_news: bool) -> Iterator[Turn]:
    """The messages that may be sent next. `firsts` has the position of each switch's next event."""
    if has_news:
        yield Turn(Kind.news)
    yield from (Turn(Kind.event, position, switch) for switch, position in firsts.items())
    yield from (Turn(Kind.rejected, old.position, old.switch) for old in progress.rejected)
    if progress.missed:
        yield Turn(Kind.missed, progress.missed[0][1])


class Queues:
    """What one api node knows of the messages that have failed."""

    def __init__(self) -> None:
        self._failed: dict[Turn, _Backoff] = {}
        self._retries_from = self._rejected_from = -math.inf  # the second: those that were set aside share one pace
        self._unwanted: set[str] = set()  # switches with several rejected events, whose next ones go after the others'
        self._behind_news: tuple[Turn | None, float] = None, -math.inf  # an event, and until when it may follow at once
        self._is_taking_events = False  # since the news first failed

    def is_new(self, turn: Turn | None) -> bool:
        """Whether no later event would go before it."""
        is_main = turn is not None and turn.kind in (Kind.news, Kind.event) and turn.switch not in self._unwanted
        return is_main and turn not in self._failed

    def is_failing(self, turn: Turn) -> bool:
        return turn in self._failed

    def failing_s(self, turn: Turn, now: float) -> float:
        return now - self._failed[turn].first_at if turn in self._failed else 0

    def next(self, turns: Collection[Turn], flying: Collection[Turn], now: float) -> tuple[float, Turn | None]:
        """When the next message is due, and which it is. New events go first, in the ledger's order, and then the
        retries that are due.

        A receiver that fails on news and events alike is down, and must get the news first when it is back. So an event
        then goes only just after another try of the news.
        """
        due_at, turn = self._next_by_itself(turns, flying, now)
        news, (behind, until) = self._failed.get(Turn(Kind.news)), self._behind_news
        if not news or flying:
            return due_at, turn
        if behind in turns and now < until:
            return now, behind
        is_alike = turn is not None and turn.kind == Kind.event and self._failed.get(turn, news).status == news.status
        self._behind_news = turn if is_alike and news.leads and not self._is_taking_events else None, -math.inf
        return due_at, Turn(Kind.news) if self._behind_news[0] else turn

    def _next_by_itself(
        self, turns: Collection[Turn], flying: Collection[Turn], now: float
    ) -> tuple[float, Turn | None]:
        self._failed = {turn: self._failed[turn] for turn in turns if turn in self._failed}
        busy = {turn.switch for turn in flying}
        rejected = Counter(turn.switch for turn in turns if turn.kind == Kind.rejected)
        self._unwanted = {switch for switch, events in rejected.items() if events > 1}
        ready = [turn for turn in turns if turn.switch not in busy]
        ready.sort(key=lambda turn: (turn.kind.value, turn.switch in self._unwanted, turn.position))
        first = next((turn for turn in ready if self._goes_first(turn)), None)
        if any(turn.kind == Kind.news for turn in flying) or (first and first.kind == Kind.news and flying):
            return math.inf, None  # the news closes every alert that it does not list, so it must overtake none
        if first:
            return self._failed[first].due_at if first in self._failed else now, first
        due = {turn: self._failed[turn].due_at if turn in self._failed else -math.inf for turn in ready}
        due = {turn: at for turn, at in due.items() if not (flying and turn.kind == Kind.news)}
        due |= {turn: max(at, self._rejected_from) for turn, at in due.items() if turn.kind == Kind.rejected}
        start = max(now, self._retries_from)
        turn = min(due, key=lambda it: (max(due[it], start), it.kind != Kind.event, due[it]), default=None)
        return (max(due[turn], start), turn) if turn else (math.inf, None)

    def _goes_first(self, turn: Turn) -> bool:
        backoff = self._failed.get(turn)
        return turn.kind in (Kind.news, Kind.event) and (not backoff or backoff.holds_all)

    def accepted(self, turn: Turn) -> None:
        self._failed.pop(turn, None)
        self._retries_from, self._is_taking_events = -math.inf, turn.kind == Kind.event or self._is_taking_events

    def rejected(self, turn: Turn, now: float, wait_s: float = RETRY_S) -> None:
        self._failed[turn._replace(kind=Kind.rejected)] = _Backoff(now, RETRY_S, now + wait_s)
        self._retries_from = now + RETRIES_APART_S * (turn.kind == Kind.rejected)
        self._is_taking_events = True

    def failed(self, turn: Turn, error: Undelivered, sent_at: float, now: float) -> None:
        is_news = turn.kind == Kind.news
        self._is_taking_events &= not is_news or turn in self._failed
        self._behind_news = self._behind_news[0] if is_news else None, now + RETRIES_APART_S
        backoff = self._failed.setdefault(turn, _Backoff(sent_at))
        backoff.status, backoff.leads = error.status, now - sent_at <= ALL_WAIT_S  # no page waits for news that hangs
        backoff.wait_s = min(2 * backoff.wait_s, RETRY_S)
        backoff.due_at = now + max(backoff.wait_s, 0 if turn.switch else 4 * (now - sent_at))  # all wait for news
        is_brief = backoff.due_at <= backoff.first_at + ALL_WAIT_S
        backoff.holds_all = is_brief and (is_news or error.status in BUSY)
        self._rejected_from = now + RETRY_S if turn.kind == Kind.rejected else self._rejected_from
        self._retries_from = now + min(backoff.wait_s, RETRIES_APART_S)
