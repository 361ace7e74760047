"""The stores, as far as a caller can tell: the ledger answers while most of them are up and one of those leads."""

import math
from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from hopsight_lab.sim.agenda import Agenda

ELECTION_S = (0.3, 1.75)  # up to the longest measured: journal/ledger.md
LAST_ANSWERS_S = 0.05  # far more than is real, so that calls are often caught halfway
NEXT_MEMBER_S = 0.2  # a call to a failed follower times out, and goes to the next


class Quorum:
    def __init__(self, agenda: Agenda, stores: list[str], random: Random) -> None:
        self._agenda, self._stores, self._random = agenda, stores, random
        self._failed: Counter[str] = Counter()
        self._held: list[Callable[[], object]] = []
        self.leader, self.answers_at = random.choice(stores), -math.inf
        self._stalled_at = -math.inf

    @property
    def answered_until(self) -> float:
        return math.inf if self._agenda.now >= self.answers_at else self._stalled_at + LAST_ANSWERS_S

    def up(self) -> list[str]:
        return [store for store in self._stores if not self._failed[store]]

    def fail(self, store: str) -> None:
        self._failed[store] += 1
        self.stall(NEXT_MEMBER_S)
        self._elect()

    def recover(self, store: str) -> None:
        self._failed[store] -= 1
        self._elect()

    def stall(self, seconds: float) -> None:
        if self._agenda.now >= self.answers_at:
            self._stalled_at = self._agenda.now
        self.answers_at = max(self.answers_at, self._agenda.now + seconds)

    def hold(self, write: Callable[[], object], until: float) -> None:
        """A store has taken a call whose caller has given up. It takes effect then, or when a quorum is back."""
        self._agenda.at(until, partial(self._release, write))

    def _elect(self) -> None:
        if 2 * len(up := self.up()) <= len(self._stores):
            self.answers_at = math.inf
        elif self.leader not in up or self.answers_at == math.inf:
            self.leader, self.answers_at = self._random.choice(up), self._agenda.now + self._random.uniform(*ELECTION_S)
            self._agenda.at(self.answers_at, self._release)

    def _release(self, *writes: Callable[[], object]) -> None:
        self._held += writes
        if self._agenda.now >= self.answers_at:
            held, self._held = self._held, []
            for write in held:
                write()
        elif self.answers_at < math.inf:
            self._agenda.at(self.answers_at, self._release)
