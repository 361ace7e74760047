"""Orders more unmarked probes for the ToRs that one more loss would keep from reading healthy.

A busy prober's baseline leaves each of a ToR's tests room for two lost probes in a window, and background takes a third
from one ToR in ten. Marked watches are too dear for so many. A top-up is probes like the baseline's, spread as evenly,
which count in the same test, with their losses. It makes up for background, and never for the promised loss.
"""

import numpy as np

from hopsight.localizer.coverage.healthy import LossBounds, best_of
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.policers import LOOPBACKS, REPLIES
from hopsight.localizer.tuning import HEALTHY_ODDS, RECENT_S, WATCH_RATE, WINDOW_S
from hopsight.plan.rounds import BOOST, RACKS, SEGMENT, SWITCHES, segment

MOST_SHARE = 0.25  # measured: of the baseline's large probes to racks (journal/top-ups.md)
LEAST_TELLING = 0.75  # chosen: of a rack's probes, the share whose loss must be told from a slow or silent host
KINDS = np.array(
    [
        segment(kind, 0, WATCH_RATE, purpose=BOOST, marked=False, large=True, visits=visits)
        for kind, visits in ((RACKS, 0), (SWITCHES, 1))
    ],
    SEGMENT,
)


class TopUps:
    def __init__(self, evidence: Evidence, bounds: LossBounds, now: float) -> None:
        self._site, self._evidence, self._bounds, self._started_at = evidence.site, evidence, bounds, now
        self._tors = slice(self._site.fabric.first_tor, len(self._site.fabric))
        racks = np.count_nonzero(self._site.scope.owned[self._tors])
        self._most = int(MOST_SHARE * racks * self._site.classes * self._site.rates.large / WATCH_RATE)
        self._period, self._streams = 0, KINDS[:0]

    def streams(self, now: float) -> np.ndarray:
        """Rows of SEGMENT. There are none while the baseline itself is too thin for switches to read healthy."""
        rates = self._site.rates
        if self._period != (period := int(now / RECENT_S)):
            is_of_use = self._most and rates.is_busy and not self._evidence.baselines.is_shed(now)
            self._period, self._streams = period, self._choose(now) if is_of_use else KINDS[:0]
        return self._streams

    def _choose(self, now: float) -> np.ndarray:
        """The tests nearest to the bar come first. One that speaks for the promised loss is left to the search."""
        tests = best_of(self._bounds.odds()[0][:, self._tors])
        odds = np.stack([np.maximum(tests[..., 0], tests[..., 1]), tests[..., 2]])  # by kind, rack and class
        ripe = min((now - self._started_at) / WINDOW_S, 1)
        needed = HEALTHY_ODDS + self._bounds.odds_of_a_loss - 2 * HEALTHY_ODDS * (1 - ripe)
        wanted = np.flatnonzero((-needed < odds) & (odds < 0) & self._are_possible()[..., None])
        wanted = wanted[np.argsort(abs(odds.ravel()[wanted] + HEALTHY_ODDS), kind="stable")[: self._most]]
        is_looped, racks, traffic = np.unravel_index(wanted, odds.shape)
        streams = KINDS.take(is_looped)
        streams["first"], streams["traffic"] = racks + is_looped * self._tors.start, traffic
        return streams

    def _are_possible(self) -> np.ndarray:
        """By kind and rack: whether the probes would meet no policer, and their loss would be noticed."""
        evidence, tors = self._evidence, self._tors
        are_told = np.stack([evidence.baselines.telling > LEAST_TELLING, evidence.can_loop[tors]])
        is_sound = self._site.scope.owned[tors] & (evidence.known.faults["rate"][tors] == 0)
        return np.asarray(are_told & np.isinf(evidence.policers.limits[[REPLIES, LOOPBACKS], tors]) & is_sound)
