"""Which probers lose probes themselves. Their steady loopbacks take the same routes, so each is the others' control."""

import math

import numpy as np

from hopsight.cluster.experiments import SEVERAL, SINGLE

MEMORY_S = 2.0  # chosen: over which each prober's losses are counted
LOSSY_ODDS, SOUND_ODDS = 9.0, 2.0  # chosen: for a prober losing far more than the others, to begin and to go on
MOST_SHARED = (
    3  # chosen: a spell in which all probers lose more, as on a link that is being shut, is scaled down to this
)
# Chosen: after a spell of IDLE_S with no loopback, losses do not count for SETTLING_S. The probers begin again at
# different moments, and the first may cross a faulty switch that the others then go round.
IDLE_S, SETTLING_S = 1.5, 2.0
MOST_AT_OWN_END = 40  # chosen: or heavy loss would linger
LEAST_RATIO = 2.0  # chosen: and only loss beyond so many times theirs counts, since routes are not quite the same


class Probers:
    def __init__(self, reach: np.ndarray, tops: int = 0) -> None:
        """`reach` is from `topology.reach`. A prober under other switches takes other routes, and is no control."""
        count, self._alike = len(reach), [(reach == own).all(axis=1).argmax() for own in reach]
        self._sent, self._lost = np.zeros((2, count))  # since the last review
        self._fading = np.zeros((2, count))  # the same two
        self.losses = np.zeros(count)  # the share that each is known to lose
        self._alone_s = np.zeros(count)  # since another last told of sending
        self.lossy_since = np.full(count, np.inf)
        # Fading: the marked loopbacks that each lost to each top switch and back, amid witnesses.
        self.at_own_end = np.zeros((count, tops))
        self._idle_s, self._sending_s = math.inf, 0.0

    def note_sent(self, prober: int, loopbacks: float) -> None:
        self._sent[prober] += loopbacks
        self._idle_s = 0.0 if loopbacks else self._idle_s

    def note_lost(self, losses: np.ndarray) -> None:
        steady = losses[(losses["arm"] == 0) & (losses["nic"] < 0)]
        self._lost += np.bincount(steady["prober"], steady["probes"], len(self._lost))

    def note_marked(self, losses: np.ndarray) -> None:
        rows = losses[(losses["hops"] == 1) & ((losses["shape"] == SINGLE) | (losses["shape"] == SEVERAL))]
        np.add.at(self.at_own_end, (rows["prober"], rows["path"][:, 0]), 1)

    def steady_loss(self, prober: int) -> float:
        """The share of its loopbacks that is lost anywhere."""
        return float(self._fading[1, prober] / (self._fading[0, prober] + 1))

    def review(self, seconds: float, now: float) -> None:
        self.at_own_end *= min(math.exp(-seconds / MEMORY_S), MOST_AT_OWN_END / (self.at_own_end.max(initial=0) + 1))
        self._idle_s += seconds
        self._sending_s = 0.0 if self._idle_s > IDLE_S else self._sending_s + seconds
        shared = np.median(np.sort(self._lost)[:-1]) if len(self._lost) > 1 else 0
        new = np.array([self._sent, self._lost]) * MOST_SHARED / max(shared, MOST_SHARED)
        is_alone = np.bincount(self._alike, self._sent)[self._alike] == self._sent
        self._alone_s = (self._alone_s + seconds) * is_alone
        has_control = ~is_alone | ((self.losses > 0) & (self._alone_s < IDLE_S))  # of the same moments
        self._fading = self._fading * math.exp(-seconds / MEMORY_S) + new
        self._fading[1] *= self._sending_s > SETTLING_S
        (sent, lost), self._sent[:], self._lost[:] = self._fading, 0, 0
        all_lost, all_sent = (np.bincount(self._alike, each)[self._alike] for each in (lost, sent))
        others = (all_lost - lost + 1) / (all_sent - sent + 1)
        expected = LEAST_RATIO * others * (sent + sent.max() / 2) / 1.5 + 1e-9
        odds = np.where(lost > expected, lost * np.log((lost + 1e-9) / expected) - lost + expected, 0)
        is_lossy = (odds > np.where(self.losses > 0, SOUND_ODDS, LOSSY_ODDS)) & has_control
        self.losses = np.where(is_lossy, lost / (sent + 1) - others, 0).clip(0, 1)
        self.lossy_since = np.where(is_lossy, np.minimum(self.lossy_since, now), np.inf)
