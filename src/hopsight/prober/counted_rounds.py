"""Rounds of unmarked probes that are apart from the baseline's, and whose replies the prober only counts."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import Generic, Self, TypeVar

import numpy as np

from hopsight.plan.rounds import SEGMENT, pick
from hopsight.plan.site import Site
from hopsight.prober.rows import SLICE_S, Round
from hopsight.prober.tuning import VERIFY_SLICES

ROUND_S = VERIFY_SLICES * SLICE_S
Counts = TypeVar("Counts")


class CountedRounds(ABC, Generic[Counts]):
    def __init__(self, site: Site, prober: int, seed: int, has_targets: bool, waits_s: float) -> None:
        """A round is counted `waits_s` after its last probe has left."""
        self._site, self._name, self._random = site, site.fabric.prober_names[prober], np.random.default_rng(seed)
        self._has_targets, self._waits_s, self._next_slice = has_targets, waits_s, 0
        self._sent: list[Round] = []
        self._counts: list[Counts] = []

    def take_over(self, old: Self) -> None:
        """Continues the rounds and counts of the one for the previous topology."""
        self._sent, self._counts, self._next_slice, self._random = old._sent, old._counts, old._next_slice, old._random

    def is_due(self, next_slice: int) -> bool:
        """Whether to plan a round. The last has then left."""
        if is_due := self._has_targets and next_slice >= self._next_slice:
            self._next_slice = next_slice + VERIFY_SLICES
        return is_due

    def note_sent(self, sent: Round) -> None:
        self._sent.append(sent)

    def settle(self, was_sound: Callable[[Round], bool], now: float) -> None:
        """Counts the rounds that are due, except any in which the prober may itself have dropped probes. Call it before
        any round is released."""
        while self._sent and now > self._sent[0].ended_at + self._waits_s:
            if was_sound(sent := self._sent.pop(0)) and now < sent.ended_at + 2 * self._waits_s:
                self._count(sent)

    def take_counts(self) -> tuple[Counts, ...]:
        counts, self._counts = tuple(self._counts), []
        return counts

    def _afforded(self, rows: list[tuple], wanted: np.ndarray, borrow: Callable[[float], float]) -> np.ndarray:
        """The rows as SEGMENT, on new flows, each with the same share of its `wanted` runs. `borrow` gives what the
        allowance for follow-up can spare of so many probes."""
        segments, share = np.array(rows, SEGMENT), borrow(wanted.sum()) / max(wanted.sum(), 1e-9)
        segments["runs"] = share * wanted + self._random.random(len(rows))
        segments["key"] = self._random.integers(1 << 36, size=len(rows))
        return pick(segments, segments["runs"] > 0)

    @abstractmethod
    def _count(self, sent: Round) -> None:
        """Adds what became of its probes to `_counts`."""
