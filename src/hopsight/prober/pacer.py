"""Notices when the prober or its own wire cannot keep up, and sheds probes until it can. Coverage shows the cost."""

from hopsight.prober.tuning import EASY_DELAY_S, PACE_RISE, STEEPEST_FALL

FIRST_PACE, SLOWEST_PACE = 0.5, 0.01  # memory that has never been touched is slow, here and on the wire


class Pacer:
    def __init__(self) -> None:
        self.pace = FIRST_PACE  # see BaselinePlanner.segments
        self._probers, self._last_delay_s = 0, 0.0

    def share_out(self, probers: int) -> None:
        """A prober that takes over others' racks keeps its own rate at first."""
        if probers < self._probers:
            self.pace *= probers / self._probers
        self._probers = probers

    def review(self, delay_s: float) -> None:
        """Twice a second, with how late the prober is and how long its replies take. One slow moment is not overload."""
        lasting_s, self._last_delay_s = min(delay_s, self._last_delay_s), delay_s
        if lasting_s > EASY_DELAY_S:
            self.pace = max(SLOWEST_PACE, self.pace * max(STEEPEST_FALL, (EASY_DELAY_S / lasting_s) ** 0.25))
        elif delay_s <= EASY_DELAY_S:
            self.pace = min(1.0, self.pace + PACE_RISE)
