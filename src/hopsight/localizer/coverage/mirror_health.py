"""Whether each switch's mirror can be relied on: its copies must keep coming, and the analyzers must keep up."""

import math

import numpy as np

from hopsight.cluster import messages
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.mirrors import ANY_COPY, DARK_SHARE, LONE_COPY, LOSSY_SHARE
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.tuning import LEAST_COPIES, SILENT_S, WINDOW_S

BEHIND_S = 0.6  # derived: half of what a look waits for a capture. Until then no copy seems lost (journal/rounds.md)
MANY_CAPTURES = 10  # derived: with more for each that is swamped, most probes have no copy in any of those


class MirrorHealth:
    """Judges the mirrors, in arrays that have an entry for each node."""

    def __init__(self, evidence: Evidence, now: float) -> None:
        self._evidence, self._started_at = evidence, now
        self._swamped_until: dict[str, float] = {}
        self._overflows: dict[str, float] = {}
        self._captured: dict[str, np.ndarray] = {}  # for each analyzer, the addresses of those switches that it held up
        self._silent_at, self._lossy_at, self._relapsed_at, self._held_until = np.full(
            (4, evidence.site.nodes), -np.inf
        )
        self._was_lossy = np.zeros(evidence.site.nodes, bool)  # in the last view

    def hear(self, analyzer: str, health: messages.MirrorHealth, now: float) -> None:
        overflows = health.counters.get("copies_overflowed", 0)
        is_behind = health.counters.get("capture_behind_seconds", 0) > BEHIND_S
        if is_behind or overflows > self._overflows.get(analyzer, math.inf):
            before = self._captured[analyzer] if now < self._swamped_until.get(analyzer, now) else health.held_up
            self._captured[analyzer] = np.union1d(before, health.held_up)
            self._swamped_until[analyzer] = now + WINDOW_S  # its next report may be long in coming
        elif analyzer in self._swamped_until:
            self._swamped_until[analyzer] = min(self._swamped_until[analyzer], now + SILENT_S)
        self._overflows[analyzer] = overflows
        if len(health.of_one_family):
            switches = np.flatnonzero(np.isin(self._evidence.site.fabric.address, health.of_one_family))
            self._held_until[switches] = now + SILENT_S

    def swamped(self, now: float) -> np.ndarray:
        """The switches whose capture is behind or overflowing; and all of them, unless such captures are few."""
        behind = [self._captured[analyzer] for analyzer, until in self._swamped_until.items() if now < until]
        if not behind or len(self._overflows) <= MANY_CAPTURES * len(behind) or not all(map(len, behind)):
            return np.arange(len(self._was_lossy) * bool(behind))
        return np.flatnonzero(np.isin(self._evidence.site.fabric.address, np.concatenate(behind)))

    def silent(self, now: float) -> np.ndarray:
        """For each node, whether it sends no copies, or has only just begun to again."""
        is_heard = self._evidence.mirrors.is_heard(now)
        self._silent_at[~is_heard & (now - self._started_at > SILENT_S)] = now
        return np.asarray(~is_heard | (now - self._silent_at < SILENT_S))

    def lossy(self, now: float) -> tuple[np.ndarray, np.ndarray]:
        """Returns the mirrors that miss many copies, which are to be watched, and those of them that are not relied on.
        Call it once for each view. A single gap is forgiven: one look's copies may have been held up on their way, and
        a mirror may have mended since. One that has another gap is judged by its share."""
        mirrors, is_excused = self._evidence.mirrors, np.isfinite(self._evidence.policers.limits[COPIES])
        is_high = (mirrors.shares[..., ANY_COPY] > mirrors.lossy_share).any(axis=1)
        for node in np.flatnonzero(is_excused & is_high).tolist():  # a policer lets some through in time
            due, missed = mirrors.copies_since(now - SILENT_S, node)
            share = missed / due if due > LEAST_COPIES else mirrors.shares[node, 0, ANY_COPY]
            is_excused[node] = share <= DARK_SHARE
        strays = mirrors.shares[:, 0, LONE_COPY] > LOSSY_SHARE
        is_high, is_lossy = (is_high & ~is_excused) | strays, (mirrors.misses_most() & ~is_excused) | strays
        self._relapsed_at[is_lossy & ~self._was_lossy & (now - self._lossy_at < WINDOW_S)] = now
        is_lasting = is_lossy & (self._was_lossy | (now - self._lossy_at <= SILENT_S))
        self._lossy_at[is_lossy], self._was_lossy = now, is_lossy
        if mirrors.lossy_share < LOSSY_SHARE:  # on dual stack, a spell of one family's probes hides the other's loss
            self._held_until[is_lasting] = now + SILENT_S
        is_held = now < self._held_until
        return is_high | is_held, is_lasting | is_held | (is_high & (now - self._relapsed_at < WINDOW_S))
