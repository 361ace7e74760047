"""What hopsight.runtime is to a real node: its post, its ledger calls and its sleep. Computing takes no time."""

import math
from collections.abc import Callable
from functools import partial
from random import Random
from typing import Any

from hopsight.lab.sim.agenda import Agenda
from hopsight.lab.sim.ledger import MemoryLedger
from hopsight.ledger.client import LedgerUnavailable

LETTER_S, LEDGER_CALL_S = 0.001, (0.002, 0.008)
SHORTEST_SLEEP_S, LONGEST_SLEEP_S = 0.0005, 0.1

Letters = list[tuple[str, tuple]]


class SimulatedNode:
    """It is its own Post. `roster` has every node by role and name, and all of them are always live."""

    def __init__(self, agenda: Agenda, roster: dict[str, dict[str, "SimulatedNode"]], role: str, name: str) -> None:
        self.name, self._agenda, self._roster = name, agenda, roster
        self._letters: Letters = []
        self._wakes_at = math.inf
        roster.setdefault(role, {})[name] = self

    def serve(self, tick: Callable[[Letters], float]) -> None:
        self._tick = tick
        self.wake(self._agenda.now)

    def live(self, role: str) -> list[str]:
        return sorted(self._roster[role])

    def send(self, role: str, name: str, message: tuple) -> None:
        self._agenda.at(self._agenda.now + LETTER_S, partial(self._roster[role][name]._receive, self.name, message))

    def _receive(self, sender: str, message: tuple) -> None:
        self._letters.append((sender, message))
        self.wake(self._agenda.now)

    def wake(self, moment: float) -> None:
        if moment < self._wakes_at:
            self._wakes_at = moment
            self._agenda.at(moment, partial(self._run, moment))

    def _run(self, planned_for: float) -> None:
        if planned_for == self._wakes_at:  # or something woke it sooner
            letters, self._letters, self._wakes_at, now = self._letters, [], math.inf, self._agenda.now
            self.wake(min(max(self._tick(letters), now + SHORTEST_SLEEP_S), now + LONGEST_SLEEP_S))


class SimulatedClerk:
    """Like the real one, it makes one call at a time."""

    def __init__(self, agenda: Agenda, ledger: MemoryLedger, node: SimulatedNode, random: Random) -> None:
        self._agenda, self._ledger, self._node, self._random = agenda, ledger, node, random
        self._free_at = 0.0

    def ask(self, method: str, *args: object, then: Callable[[Any], None], by: float = math.inf) -> None:
        def answer() -> None:
            then(getattr(self._ledger, method)(*args) if begins_at <= by else LedgerUnavailable("held up"))
            self._node.wake(self._agenda.now)

        begins_at = max(self._free_at, self._agenda.now)
        self._free_at = begins_at + self._random.uniform(*LEDGER_CALL_S)
        self._agenda.at(self._free_at, answer)
