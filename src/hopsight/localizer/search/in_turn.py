"""Knows which trial is being worked on, so that an exception need stop only that one."""

import math
from collections.abc import Iterable, Iterator

from hopsight.localizer.search.trial import Trial

REST_S = 2.0  # chosen: after an error. Its switch stays in doubt for longer, and three errors fit in the promised time


class InTurn:
    def __init__(self) -> None:
        self._at_work: int | None = None
        self._rests_until: dict[int, float] = {}

    def __call__(self, trials: Iterable[Trial], now: float) -> Iterator[tuple[int, Trial]]:
        """Each that does not rest, with its node. Only an exception may end the loop over them early."""
        for trial in trials:
            if now >= self._rests_until.get(trial.node, -math.inf):
                self._at_work = trial.node
                yield trial.node, trial
        self._at_work = None

    def rest_failed(self, now: float) -> int | None:
        """Rests the trial that has raised an exception, and returns its node; None if no trial raised it."""
        node, self._at_work = self._at_work, None
        if node is not None:
            self._rests_until[node] = now + REST_S
        return node
