"""How far each analyzer's capture has got, as the owner of a round sees it.

A round's copies come through every analyzer. If one of them is paused or behind, its switches' copies are late, and
would seem lost. So each says in every `Copies` up to when it has passed on all that it received, and the owner waits.
"""

import math
from collections import Counter
from dataclasses import dataclass

from hopsight.cluster.liveness import LIVE_S
from hopsight.cluster.messages import Copies

HANDOVER_S = LIVE_S  # chosen: about as long as the network takes to send a lost analyzer's copies to the others


@dataclass
class Progress:
    until: float = -math.inf  # by this machine's clock
    number: int = 0
    overflows: int = 0


class Captures:
    def __init__(self, counters: Counter[str]) -> None:
        self._counters = counters
        self._progress: dict[str, Progress] = {}
        self._live: list[str] = []
        self.lost_until = -math.inf  # copies that came before then may have been lost by the analyzers themselves
        self._joined_at = math.inf  # when the handover that this analyzer's own start set off is over

    def hear(self, analyzer: str, copies: Copies, now: float) -> None:
        known = self._progress.get(analyzer)
        if known and copies.number > known.number + 1:
            self._counters["copy_messages_lost"] += copies.number - known.number - 1
        if known and (copies.number != known.number + 1 or copies.overflows != known.overflows):
            self.lost_until = max(self.lost_until, now)
        self._progress[analyzer] = Progress(now - copies.age_s, copies.number, copies.overflows)

    def complete_until(self, live: list[str], now: float) -> float:
        """The time before which every copy that the live analyzers received is here. One that was killed is no longer
        live within a few shuffles, since its connections close."""
        if live != self._live:  # switches and batches are changing hands
            self._live, self.lost_until = live, now + HANDOVER_S
            self._joined_at = self.lost_until if now < self._joined_at else self._joined_at
        return min((self._progress[name].until if name in self._progress else -math.inf for name in live), default=now)

    def joining_s(self, now: float) -> float:
        """The seconds for which this analyzer's start still leaves every analyzer's lost probes undecided."""
        return round(min(max(self._joined_at - now, 0.0), HANDOVER_S), 3)
