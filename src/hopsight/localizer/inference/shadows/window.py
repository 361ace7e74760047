"""The shadows of the last few seconds in one piece, and the odds that they give of loss on a way through a switch."""

import numpy as np

from hopsight.cluster.messages import LARGE, SORTS
from hopsight.cluster.shadows import SHADOW, WHOLE
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.evidence.places import PROBES, WAY, Places
from hopsight.localizer.evidence.shadows import SPANS, VISIT, Span
from hopsight.localizer.inference.shadows.causes import FLOOR
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.rounds import join
from hopsight.topology.graph import WAYS


class Window:
    def __init__(self, by_number: dict[int, Span], places: Places, sought: float) -> None:
        self._sought = sought
        self.places, self._numbers = places, sorted(by_number)
        spans, classes = [by_number[number] for number in self._numbers], places.total.shape[1] // SORTS
        self.losses = join([np.zeros(0, SHADOW), *(losses for span in spans for losses in span.losses)])
        self.span_of = np.repeat(np.arange(len(spans)), counts := [span.count for span in spans])  # for each loss
        self.others = np.full(len(self.losses), FLOOR)  # each one's rate by background and by what has been sighted
        visits = [join(span.visits) for span in spans]
        for each, before in zip(visits, np.cumsum([0, *counts]).tolist(), strict=False):
            each["loss"] += before
        every = join([np.zeros(0, VISIT), *visits])
        self.visits = every.take(np.argsort(every["place"], kind="stable"))  # place p has `starts[p]:starts[p + 1]`
        visited = np.bincount(every["place"], minlength=len(places.total) * bool(spans))
        self.starts, self._ways = np.append(0, visited.cumsum()), places.first[:-1, None] + WAY + np.arange(WAYS)
        # Few of a large fabric's places have had a loss. Only those, and the ways through switches, have a column.
        kept, self.column = np.union1d(np.flatnonzero(visited), self._ways), np.zeros(len(places.total), np.int32)
        self.column[kept] = np.arange(len(kept))
        crossed = np.array([span.crossed.take(kept, axis=0) for span in spans], np.float32)
        self.crossed = crossed.reshape(len(spans), len(kept), classes, 2, 2)  # by span, and then as in one

    def weights_at(self, place: int, traffic: int, large: int, first: int, last: int = SPANS) -> np.ndarray:
        """For each loss: how often it crossed the place, if of that class and those spans, and that large."""
        visits = self.visits[self.starts[place] : self.starts[place + 1]]
        spans, classes = self.span_of[visits["loss"]], self.losses["traffic"][visits["loss"]]
        is_like = ((classes == traffic) | (traffic == ANY)) & (visits["large"] >= large)
        is_like &= (first <= spans) & (spans <= last)
        return np.bincount(visits["loss"], visits["weight"] * is_like, len(self.losses))

    def odds_of_loss(self, node: int, way: int, cell: int, unit: int, since: float) -> float:
        """The odds of the loss that is sought against none, by those that have taken that way since then."""
        if (first := self._first_span(since)) == len(self.crossed):
            return 0.0
        place, traffic, large = self.places.first[node] + WAY + way, cell // SORTS, cell & LARGE
        gains = np.log1p(self._sought * self.weights_at(place, traffic, large, first) / self.others)
        probed = self.crossed[first:, self.column[place], traffic, large:, unit].sum()
        return float(gains @ (self.losses["fate"] <= WHOLE) - self._sought * probed)

    def odds_by_way(self, since: float) -> np.ndarray:
        """A quick estimate of `odds_of_loss` for every node, way and class."""
        ways, first = self.column[self._ways], self._first_span(since)
        visits, losses, (_, places, classes, *_) = self.visits, self.visits["loss"], self.crossed.shape
        gains = np.log1p(self._sought * visits["weight"] / self.others[losses])
        gains *= ((self.losses["fate"] <= WHOLE) & (self.span_of >= first))[losses]
        gains = np.bincount(
            self.column[visits["place"]] * classes + self.losses["traffic"][losses], gains, places * classes
        )
        probed = self.crossed[first:, ways][..., PROBES].sum(axis=(0, -1))
        return np.asarray(gains.reshape(places, classes)[ways] - self._sought * probed)

    def _first_span(self, since: float) -> int:
        """The number of the first span that lies mostly after that time."""
        return int(np.searchsorted(self._numbers, since / RECENT_S - 0.5))
