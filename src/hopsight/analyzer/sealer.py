"""Sees that every batch gets a seal. The ledger lets only the first one stand, so racing is harmless.

The owner seals as soon as the prober reports. The standby does if the batch is still open a little later.
Failing both, any analyzer seals it as unknown. Ages are read from this machine's clock alone.
"""

from collections import Counter, deque
from functools import partial

import numpy as np

from hopsight.messages import ANALYZER, Clerk, Post
from hopsight.records import Intent, Outcome, Seal

SURVEY_S, STANDBY_S, ORPHAN_S, ORPHAN_STAGGER_S = 1.0, 0.5, 5.9, 0.3
HEAD_START_S = 1.0  # for batches open when this process starts: after a full restart, they have waited already
MOST_WAITING = 20_000
_NONE = np.zeros(0, np.uint32), np.zeros(0, np.uint8)


class Sealer:
    def __init__(self, post: Post, clerk: Clerk, counters: Counter[str]) -> None:
        self._post, self._clerk, self._counters = post, clerk, counters
        self._waiting: deque[Seal] = deque(maxlen=MOST_WAITING)
        self._in_reserve: dict[int, tuple[float, Seal]] = {}
        self._open_since: dict[int, float] = {}
        self._adopted: set[int] = set()
        self._writing, self._survey_at, self._now = 0, 0.0, 0.0
        self._head_start_s = HEAD_START_S

    def seal(self, seal: Seal) -> None:
        self._waiting.append(seal)

    def stand_by(self, seal: Seal, now: float) -> None:
        self._in_reserve[seal.intent.batch] = now + STANDBY_S, seal

    def tick(self, now: float) -> None:
        self._now = now
        while self._waiting and self._writing < 4:
            self._writing, seal = self._writing + 1, self._waiting.popleft()
            self._clerk.ask("seal", seal, then=partial(self._written, seal))
        if now >= self._survey_at:
            self._survey_at = np.inf
            self._clerk.ask("open_batches", then=partial(self._surveyed, now))

    def _written(self, seal: Seal, won: bool | Exception) -> None:
        self._writing -= 1
        if isinstance(won, Exception):
            self._waiting.appendleft(seal)
        else:
            self._counters["seals_written" if won else "seals_forestalled"] += 1

    def _surveyed(self, asked_at: float, batches: list[int] | Exception) -> None:
        now, self._survey_at = self._now, self._now + SURVEY_S
        if isinstance(batches, Exception):
            return
        self._open_since = {batch: self._open_since.get(batch, now - self._head_start_s) for batch in batches}
        self._head_start_s = 0.0
        self._adopted &= self._open_since.keys()
        for batch, (due, seal) in list(self._in_reserve.items()):
            if batch not in self._open_since or due <= asked_at:
                del self._in_reserve[batch]
                if batch in self._open_since:
                    self._adopted.add(batch)
                    self.seal(seal)
        analyzers = self._post.live(ANALYZER)
        turn = analyzers.index(self._post.name) if self._post.name in analyzers else 0
        for batch, since in self._open_since.items():
            if now - since >= ORPHAN_S + ORPHAN_STAGGER_S * min(turn, 2) and batch not in self._adopted:
                self._adopted.add(batch)
                self._clerk.ask("read_intent", batch, then=partial(self._adopt, batch))

    def _adopt(self, batch: int, intent: Intent | Exception | None) -> None:
        if isinstance(intent, Intent):
            self._counters["batches_orphaned"] += 1
            self.seal(Seal(intent, Outcome.insufficient_evidence, *_NONE))
        else:
            self._adopted.discard(batch)
