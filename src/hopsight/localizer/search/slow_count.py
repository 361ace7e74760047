"""Orders more unmarked probes for the ToRs that have begun to lose as a warning's fault would.

At the baseline's rate such a fault takes a probe every few seconds, and the screen needs five or more. Marked probes
are too dear for each ToR that has lost two. Unmarked ones take it to the screen's bar, or back down, in a few seconds.
journal/slow-count.md has the working.
"""

import numpy as np

from hopsight.localizer.bounds.healthy import LossBounds
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.search.screen import QUIETER, Screen
from hopsight.localizer.search.top_ups import KINDS, are_possible, streams_for
from hopsight.localizer.tuning import LEAST_EVENTS, RECENT_S, WINDOW_S
from hopsight.topology.graph import BOUNCE, DOWN, UP

LEAST_ODDS = 1.8  # derived: just over what one loss gives
RATE = 6000  # chosen: for each test; the sought loss then takes one in under two seconds
MOST_SHARE = 0.1  # chosen: of the baseline's probes to racks


class SlowCount:
    def __init__(self, evidence: Evidence, screen: Screen, bounds: LossBounds) -> None:
        self._evidence, self._screen, self._bounds, site = evidence, screen, bounds, evidence.site
        self._tors = slice(site.fabric.first_tor, len(site.fabric))
        each = site.classes * (site.rates.large + site.rates.small)
        self._most_tests = max(round(MOST_SHARE * each * np.count_nonzero(site.scope.owned[self._tors]) / RATE), 1)
        self._period, self._streams = 0, KINDS[:0]

    def streams(self, now: float) -> np.ndarray:
        """Rows of SEGMENT."""
        if self._period != (period := int(now / RECENT_S)):
            self._period, self._streams = period, self._choose() if self._is_background_quiet() else KINDS[:0]
        return self._streams

    def _is_background_quiet(self) -> bool:
        """Where most paths lose nearly as much as is sought, more probes on them would tell nothing."""
        lost = self._bounds.unheard.heard[self._tors, UP].clip(max=LEAST_EVENTS).sum()
        return bool(
            lost < self._evidence.sought[QUIETER] / 3 * WINDOW_S * self._evidence.baselines.rates[self._tors, UP].sum()
        )

    def _choose(self) -> np.ndarray:
        """The extra probes for the ToRs that may have very slight loss, the likeliest first. One that is being tried
        has marked probes instead."""
        by_way = self._screen.odds_now(self._tors, QUIETER)
        odds = np.stack([np.maximum(by_way[:, DOWN], by_way[:, UP]), by_way[:, BOUNCE]])
        is_free = are_possible(self._evidence) & ~self._evidence.places.is_tried[self._tors]
        wanted = np.flatnonzero((odds > LEAST_ODDS) & (odds < self._screen.tables.needed + 1) & is_free[..., None])
        wanted = wanted[np.argsort(-odds.ravel()[wanted], kind="stable")[: self._most_tests]]
        return streams_for(self._evidence.site, wanted, np.full(len(wanted), RATE))
