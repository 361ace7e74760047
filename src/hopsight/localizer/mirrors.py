"""How well each switch's mirror is working, from the analyzers' running counts and from single bursts."""

import numpy as np

from hopsight.localizer.boundaries import Path
from hopsight.messages import MirrorHealth
from hopsight.topology.fabric import Fabric

SILENT_S, HEALTH_LAG_S, MEMORY_S = 3.0, 0.7, 4.0
TELLING_PASSES, MURKY_SHARE = 16, 0.45  # in one burst: copies due, and the share of them missing
SOUND_SHARE, LOSSY_SHARE = 0.3, 0.6  # of copies missing in the running counts
# Measured in journal/healthy.md.
SWAMPED_SHARE, SWAMPED_S = 0.1, 2.0  # of the whole fleet's copies missing, so soon after a capture overflowed
SHORT_MEMORY_S = 2.0  # counts come late, and later still after a prober's pause: the long memory may miss the 10 s
FAR_BEHIND_S = 0.8  # no burst waits longer for its copies


class Mirrors:
    def __init__(self, fabric: Fabric) -> None:
        self._declared = fabric.erspan > 0
        self._heard_at, self._clear_at, self._murky_at, self._shown_at = np.full((4, len(fabric)), -np.inf)
        self._passed, self._missed = np.zeros((2, len(fabric)))
        self._lately = np.zeros((2, len(fabric)))  # the same two counts, with a shorter memory
        self.silent = np.ones(len(fabric), bool)
        self.bypassed = np.zeros(len(fabric), bool)  # packets have crossed it since it fell silent
        self._overflows: dict[str, float] = {}
        self._overflowed_at, self._behind_at, self._swamped = -np.inf, -np.inf, False

    def count(self, analyzer: str, health: MirrorHealth, now: float) -> None:
        overflows = health.counters.get("capture_overflowed", 0)
        if overflows > self._overflows.get(analyzer, overflows):
            self._overflowed_at = now
        self._overflows[analyzer] = overflows
        if health.counters.get("capture_behind_seconds", 0) > FAR_BEHIND_S:
            self._behind_at = now
        self._heard_at[health.copies > 0] = now - HEALTH_LAG_S
        self._passed += health.passed
        self._missed += health.missed
        self._lately += (health.passed, health.missed)

    def watch(self, path: Path, now: float) -> None:
        for switch, (passed, missed) in path.by_switch.items():
            if switch >= 0 and passed >= TELLING_PASSES:
                (self._murky_at if missed > MURKY_SHARE * passed else self._clear_at)[switch] = now
        if (dead_at := path.dead_at) is not None and dead_at >= 0 and path.trail.copies[dead_at] > path.trail.sent / 2:
            self._clear_at[path.switch_at(dead_at)] = now

    def note_life(self, paths: list[Path], sent_at: float) -> None:
        shown = [
            path.switch_at(point)
            for path in paths
            for point in path.points
            if 4 * path.trail.copies[point] > path.trail.sent
        ]
        self._shown_at[shown] = np.maximum(self._shown_at[shown], sent_at)

    def age(self, now: float, seconds: float, carrying: np.ndarray) -> None:
        self._passed *= np.exp(-seconds / MEMORY_S)
        self._missed *= np.exp(-seconds / MEMORY_S)
        self._lately *= np.exp(-seconds / SHORT_MEMORY_S)
        self.silent = self._heard_at < now - SILENT_S - HEALTH_LAG_S
        dropping = now - self._overflowed_at < SWAMPED_S and self._missed.sum() > SWAMPED_SHARE * self._passed.sum()
        self._swamped = dropping or now - self._behind_at < SWAMPED_S
        self.bypassed = self.silent & (self.bypassed | carrying)

    @property
    def lossy(self) -> np.ndarray:
        """A swamped capture costs whole bursts their copies, and nearly every path needs it: no mirror is sound."""
        return _are_lossy(self._passed, self._missed) | _are_lossy(*self._lately) | self._swamped

    @property
    def unproven(self) -> np.ndarray:
        """Too few copies were due to show that it is not lossy, as when a ToR's hosts have only just come back."""
        return self._missed > LOSSY_SHARE * self._passed - np.sqrt(self._passed) - 2

    @property
    def are_heard(self) -> bool:
        """If most seem silent, it is more likely this localizer that has just started, or was cut off."""
        return bool(2 * np.count_nonzero(self.silent & self._declared) <= np.count_nonzero(self._declared))

    def is_late(self, switch: int, passed: int, missed: int) -> bool:
        """Whether a burst missed many of its copies that, by the running counts, do arrive in the end."""
        murky = switch >= 0 and passed >= TELLING_PASSES and missed > MURKY_SHARE * passed
        return murky and not self.is_dark(switch) and self._missed[switch] < SOUND_SHARE * self._passed[switch]

    def is_dark(self, switch: int) -> bool:
        return bool(self.silent[switch] or not self._declared[switch])

    def clear(self, switch: int, since: float) -> bool:
        """Whether bursts since then have shown its copies arriving, and none has shown otherwise."""
        return switch >= 0 and self._clear_at[switch] >= since > self._murky_at[switch]

    def shown(self, switch: int, since: float) -> bool:
        """Whether a burst sent since then has had a fair share of its copies. `heard` also counts stragglers."""
        return self._shown_at[switch] >= since

    def heard(self, switch: int, since: float) -> bool:
        return self._declared[switch] and max(self._heard_at[switch], self._clear_at[switch]) >= since


def _are_lossy(passed: np.ndarray, missed: np.ndarray) -> np.ndarray:
    return missed > LOSSY_SHARE * passed + np.sqrt(passed) + 2
