"""Orders more unmarked probes for the ToRs that are about to stop reading healthy for want of a few.

A busy prober's baseline leaves a ToR's tests little to spare. A boost makes up for each lost probe, but not for hosts
that are off, nor for a boost that was cut short. Marked watches are too dear for so many. A top-up is probes like the
baseline's, spread as evenly, which count in the same test, with their losses: it never makes up for the promised loss.
"""

import numpy as np

from hopsight.localizer.bounds.healthy import TOR_TESTS, LossBounds, best_of
from hopsight.localizer.bounds.loss_limit import LOSS_COST
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.mirrors import LOSSY_SHARE
from hopsight.localizer.evidence.policers import LOOPBACKS, REPLIES
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.rounds import BOOST, RACKS, SEGMENT, SWITCHES, segment
from hopsight.plan.site import Site
from hopsight.topology.graph import BOUNCE

MARGIN = 1.0  # derived: in odds, about what two periods' probes earn; a test with a new loss must do without those
MOST_SHARE = 0.2  # measured: of the baseline's large probes to racks (journal/earned-healthy.md)
LEAST_TELLING = 0.75  # chosen: of a rack's probes, the share whose loss must be told from a slow or silent host
# Derived: so many tests have had no boost, even with a fault at a border. The median one has, and by its measure all
# the rest would be topped up just when probes are shortest (journal/full-machine.md).
UNBOOSTED_SHARE = 0.25
LOOPED = TOR_TESTS.index(BOUNCE)
KINDS = np.array(
    [
        segment(kind, 0, 0, purpose=BOOST, marked=False, large=True, visits=visits)
        for kind, visits in ((RACKS, 0), (SWITCHES, 1))
    ],
    SEGMENT,
)


class TopUps:
    def __init__(self, evidence: Evidence, bounds: LossBounds) -> None:
        self._site, self._evidence, self._bounds = evidence.site, evidence, bounds
        self._tors = slice(self._site.fabric.first_tor, len(self._site.fabric))
        racks = np.count_nonzero(self._site.scope.owned[self._tors])
        self._most = MOST_SHARE * racks * self._site.classes * self._site.rates.large  # probes a second
        self._period, self._streams = 0, KINDS[:0]
        self._is_covered = np.zeros(self._site.nodes, bool)  # by unmarked probes, so that it needs no marked watch

    def streams(self, now: float) -> np.ndarray:
        """Rows of SEGMENT."""
        if self._period != (period := int(now / RECENT_S)) and self._most and self._site.rates.is_busy:
            self._period, self._streams = period, self._choose(now)
        return self._streams

    def others(self, watched: list[tuple[int, int, int]]) -> list[tuple[int, int, int]]:
        """The watched tests, by node, way and class, that need marked probes because top-ups cannot stand in."""
        is_covered = self._is_covered.tolist()
        return [each for each in watched if not is_covered[each[0]]]

    def _choose(self, now: float) -> np.ndarray:
        """The extra probes for the ToRs that lack a few to read healthy. Each gets in one period what it will lack in a
        second. The tests nearest to the bar come first, and one that speaks for the promised loss is left to the
        search. None gets more to spare than the baseline gives."""
        odds, clean = (each[:, self._tors] for each in self._bounds.odds(is_whole=True))
        is_own, expiring = self._site.scope.owned[self._tors], self._bounds.expiring()[self._tors]
        odds[0] += np.median(expiring[is_own], axis=0) - expiring
        if self._site.batching > 1:  # a lost loopback's boost is on its way, and a large fleet cannot afford both
            odds[0, ..., LOOPED] -= LOSS_COST * (self._bounds.newest()[self._tors, :, LOOPED] > 0)
        odds, bar = _by_kind(best_of(odds)), self._bounds.limit.clean
        ripe = min((now - self._bounds.started_at) / self._bounds.window_s, 1)
        usual = np.quantile(-_by_kind(clean[0, is_own]), UNBOOSTED_SHARE, axis=(1, 2), keepdims=True)
        needed = np.minimum(bar * (2 * ripe - 1) + MARGIN, usual - MARGIN / 2) * (usual > bar * ripe)
        self._note_covered(is_possible := are_possible(self._evidence))
        wanted = np.flatnonzero((-needed < odds) & (odds < 0) & is_possible[..., None])
        wanted = wanted[np.argsort(abs(odds.ravel()[wanted] + bar), kind="stable")]
        rates = (odds + needed).ravel()[wanted].clip(MARGIN, LOSS_COST + MARGIN) / (self._site.promise.loss * RECENT_S)
        wanted = wanted[np.cumsum(rates) <= self._most]
        return streams_for(self._site, wanted, rates[: len(wanted)])

    def _note_covered(self, is_possible: np.ndarray) -> None:
        """Notes the switches for which top-ups stand in for marked probes. Above its ToRs a cell has marked probes for
        only two switches of hundreds, all of which get many times the unmarked ones that they need."""
        evidence, is_covered = self._evidence, self._is_covered
        is_covered[: self._tors.start] = bool(self._site.scope.folding)
        is_covered[self._tors] = is_possible[0]
        is_covered &= evidence.is_below_closed | (evidence.can_loop & np.isinf(evidence.policers.limits[LOOPBACKS]))
        is_covered &= evidence.mirrors.shares.max(axis=(1, 2)) < LOSSY_SHARE


def are_possible(evidence: Evidence) -> np.ndarray:
    """For each kind and rack, whether more probes would meet no policer, and their loss would be noticed."""
    tors = slice(evidence.site.fabric.first_tor, len(evidence.site.fabric))
    are_told = np.stack([evidence.baselines.telling > LEAST_TELLING, evidence.can_loop[tors]])
    is_sound = evidence.site.scope.owned[tors] & (evidence.known.faults["rate"][tors] == 0)
    return np.asarray(are_told & np.isinf(evidence.policers.limits[[REPLIES, LOOPBACKS], tors]) & is_sound)


def streams_for(site: Site, tests: np.ndarray, rates: np.ndarray) -> np.ndarray:
    """Rows of SEGMENT. `tests` are flat indexes by kind, rack and class."""
    first_tor = site.fabric.first_tor
    is_looped, racks, traffic = np.unravel_index(tests, (len(KINDS), len(site.fabric) - first_tor, site.classes))
    streams = KINDS.take(is_looped)
    streams["runs"], streams["first"], streams["traffic"] = rates, racks + is_looped * first_tor, traffic
    streams["routed_home"] = is_looped & site.is_bundled_upwards[first_tor + racks]
    return streams


def _by_kind(tests: np.ndarray) -> np.ndarray:
    """Rearranges odds by rack, class and test into odds by kind, rack and class."""
    return np.stack([np.maximum(tests[..., 0], tests[..., 1]), tests[..., LOOPED]])
