"""Sees that every batch gets a seal. The ledger lets only the first one stand, so racing is harmless.

The owner seals as soon as the prober reports. The standby does if the batch is still open a little later.
Failing both, any analyzer seals it as unknown. Ages are read from this machine's clock alone.
"""

from collections import Counter, deque
from functools import partial

import numpy as np

from hopsight.base.records import Intent, OpenBatch, Outcome, Seal
from hopsight.cluster.messages import ANALYZER, LedgerClient, Peers
from hopsight.plan.deadlines import ABANDONED_S, ORPHAN_S, STAGGER_S, STANDBY_S, SURVEY_S

MOST_WAITING = 20_000  # and as many in reserve; a batch whose seal is dropped is given up like any other
LONG_QUEUE = 256  # chosen: a second's writes. Beyond it the newest go first, since they can still be in time
UNOPENED_S = 60.0  # chosen: the api nodes open the batches that they have lent some moments after the ledger is back
PROMPT_ANALYZERS, LATER_TURNS = 4, 2  # chosen: see `Sealer._turn`, and journal/million.md
_NONE = np.zeros(0, np.uint32), np.zeros(0, np.uint8)


class Sealer:
    def __init__(self, peers: Peers, ledger_client: LedgerClient, counters: Counter[str]) -> None:
        self._peers, self._ledger_client, self._counters = peers, ledger_client, counters
        self._waiting: deque[Seal] = deque()
        self._in_reserve: dict[int, tuple[float, Seal]] = {}
        self._refused: dict[int, tuple[float, Seal]] = {}  # their batches were sealed, or else are not yet open
        self._unneeded: dict[int, tuple[float, Seal]] = {}  # the same for those in reserve
        self._now, self._failed_at = 0.0, -np.inf
        self._open_since: dict[int, float] = {}
        self._overdue: deque[tuple[float, int]] = deque()  # when each open batch is to be given up, soonest first
        self._adopted: set[int] = set()
        self._survey: tuple[float, list[OpenBatch]] | None = None  # when it was asked for; it waits for a tick's `now`
        self._reading, self._writing, self._survey_at = 0, 0, 0.0

    def seal(self, seal: Seal) -> None:
        self._adopted.add(seal.intent.batch)
        self._waiting.append(seal)
        if len(self._waiting) > MOST_WAITING:
            self._adopted.discard(self._waiting.popleft().intent.batch)

    def stand_by(self, seal: Seal, now: float) -> None:
        self._in_reserve[seal.intent.batch] = now + STANDBY_S, seal
        if len(self._in_reserve) > MOST_WAITING:
            del self._in_reserve[next(iter(self._in_reserve))]

    @property
    def is_idle(self) -> bool:
        """Whether the sealer holds no seal that would be lost with it."""
        return not (self._waiting or self._in_reserve or self._reading or self._writing)

    def has_open_from(self, moment: float) -> bool:
        """Whether a batch that was listed by then is still open. After a restart its wait would begin afresh."""
        return any(listed_at <= moment for listed_at in self._open_since.values())

    def tick(self, now: float) -> None:
        self._now = now
        if self._survey:
            self._take_stock(*self._survey, now)
            self._survey = None
        # A few at a time: their reads would hold up every write, and their seals push out those that know the outcomes.
        while self._overdue and self._overdue[0][0] <= now and len(self._waiting) + self._reading < LONG_QUEUE:
            self._give_up(self._overdue.popleft()[1])
        while self._waiting and self._writing < 4:
            seal = self._waiting.pop() if len(self._waiting) > LONG_QUEUE else self._waiting.popleft()
            self._writing += 1
            self._ledger_client.ask("seal", seal, then=partial(self._written, seal))
        if now >= self._survey_at:
            self._survey_at = np.inf
            self._ledger_client.ask("open_batches", then=partial(self._surveyed, now))

    @property
    def _turn(self) -> int:
        """How many turns this analyzer waits. Later ones wait longer, or all would ask a slow ledger for every
        batch."""
        analyzers = self._peers.live(ANALYZER)
        place = analyzers.index(self._peers.name) if self._peers.name in analyzers else len(analyzers)
        return min(place, 2) + LATER_TURNS * max(place + 1 - PROMPT_ANALYZERS, 0)

    def _written(self, seal: Seal, won: bool | Exception) -> None:
        self._writing -= 1
        if isinstance(won, Exception):
            self._waiting.appendleft(seal)
            self._failed_at = self._now
        else:
            if not won and self._now < self._failed_at + UNOPENED_S and len(self._refused) < MOST_WAITING:
                self._refused[seal.intent.batch] = self._now, seal
            self._counters["seals_written" if won else "seals_forestalled"] += 1

    def _surveyed(self, asked_at: float, batches: list[OpenBatch] | Exception) -> None:
        self._survey_at = asked_at + SURVEY_S * (2 if self._turn else 1)
        if not isinstance(batches, Exception):
            self._survey = asked_at, batches

    def _take_stock(self, asked_at: float, batches: list[OpenBatch], now: float) -> None:
        self._open_since = {batch: self._open_since.get(batch, now) for batch, _ in batches}
        self._adopted &= self._open_since.keys() | {seal.intent.batch for seal in self._waiting}
        self._unneeded = {batch: kept for batch, kept in self._unneeded.items() if now < kept[0] + UNOPENED_S}
        for batch, (due, seal) in list(self._in_reserve.items()):
            if due <= asked_at:
                del self._in_reserve[batch]
                if batch in self._open_since:
                    self.seal(seal)
                elif now < self._failed_at + UNOPENED_S and len(self._unneeded) < MOST_WAITING:
                    self._unneeded[batch] = now, seal
        for batch, (refused_at, seal) in list(self._refused.items()):
            is_open = batch in self._open_since and asked_at > refused_at
            if is_open or now > refused_at + UNOPENED_S:
                del self._refused[batch]
            if is_open:
                self.seal(seal)
        stagger_s = STAGGER_S * self._turn
        deadlines = (
            (self._open_since[batch] + (ABANDONED_S if abandoned else ORPHAN_S) + stagger_s, batch)
            for batch, abandoned in batches
        )
        self._overdue = deque(sorted(deadlines))

    def _give_up(self, batch: int) -> None:
        if batch in self._in_reserve:
            self.seal(self._in_reserve.pop(batch)[1])
        elif batch in self._unneeded:
            self.seal(self._unneeded.pop(batch)[1])
        elif batch not in self._adopted:
            self._adopted.add(batch)
            self._reading += 1
            self._ledger_client.ask("read_intent", batch, then=partial(self._adopt, batch))

    def _adopt(self, batch: int, intent: Intent | Exception | None) -> None:
        self._reading -= 1
        if isinstance(intent, Intent):
            self._counters["batches_orphaned"] += 1
            self.seal(Seal(intent, Outcome.insufficient_evidence, *_NONE))
        else:
            self._adopted.discard(batch)
