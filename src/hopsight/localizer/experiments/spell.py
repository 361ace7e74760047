"""For how long a fault's place has been probed without its loss."""

import math
from dataclasses import dataclass

QUIET_S = 30.0  # chosen: an alert resolves after this long without its loss, so a flapping fault is one alert
LONGEST_QUIET_S = 50.0  # derived: the 60 s in which an alert is to resolve, less the 10 s in which loss may be noticed
PROBED_S = 0.5  # chosen: over two of a standby's passes. A longer time without probes is a gap


@dataclass
class CleanSpell:
    seconds: float = 0.0
    before_gap_s: float = 0.0  # those of them before the last gap in the probes
    gaps_s: float = 0.0  # how long all its gaps took
    spared: float = 0.0  # the probes that the fault would have lost in it
    probed_at: float = -math.inf

    def add(self, spared: float, now: float) -> None:
        if PROBED_S < (idle_s := now - self.probed_at) < math.inf:
            self.note_gap(idle_s - PROBED_S)
        self.seconds, self.spared, self.probed_at = self.seconds + min(idle_s, PROBED_S), self.spared + spared, now

    def note_gap(self, seconds: float) -> None:
        self.before_gap_s, self.gaps_s = self.seconds, self.gaps_s + seconds

    def take_over(self, seconds: float, gaps: tuple[float, float], unseen_s: float) -> None:
        """From another localizer's spell. If it is not 0, nobody saw anything for `unseen_s` between that and this."""
        if seconds > (own_s := self.seconds):
            self.seconds, (self.before_gap_s, self.gaps_s) = seconds, gaps
            if unseen_s:
                self.note_gap(unseen_s)
                self.seconds += own_s

    @property
    def is_long_enough(self) -> bool:
        """A flapping fault may have shown in a gap. So after one it begins again, as far as its deadline allows."""
        is_due = self.seconds > QUIET_S and self.seconds + self.gaps_s > LONGEST_QUIET_S
        return self.seconds - self.before_gap_s > QUIET_S or is_due
