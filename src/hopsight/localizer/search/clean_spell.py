"""For how long a proved fault's place has been probed without its loss."""

import math
from dataclasses import dataclass

from hopsight.localizer.tuning import ACTIVE_S, QUIET_S, RECENT_S, SILENT_S

LONGEST_QUIET_S = 50.0  # derived: the 60 s in which an alert is to resolve, less the 10 s in which loss may be noticed
NO_BREAK = 0.0, 0.0, -math.inf

Gaps = tuple[float, float]  # the spell's length at its last gap, and how long all its gaps took


@dataclass
class CleanSpell:
    """A gap is a time in which the loss might not have been seen. A flapping fault may have shown in it, so after one
    the spell must be whole again, as far as the deadline for an all-clear allows."""

    seconds: float = 0.0
    gaps: Gaps = (0.0, 0.0)
    gap_at: float = -math.inf  # when the last gap was counted
    probed_at: float = 0.0  # when probes last crossed the place
    probed: tuple[float, float] = (0.0, math.inf)  # how many have in this spell, and since when this localizer counts
    last_long: tuple[float, float] = (0.0, -math.inf)  # the last long spell, and when unproved losses ended it
    first_break: tuple[float, float, float] = NO_BREAK  # in the trial's count: the spell that ended, its gaps, and when

    @property
    def has_gaps(self) -> bool:
        return self.gaps[1] > 0 and self.seconds >= self.gaps[0]

    @property
    def is_due(self) -> bool:
        """Whether the deadline for an all-clear has come."""
        return self.seconds + self.gaps[1] > LONGEST_QUIET_S

    @property
    def is_long_enough(self) -> bool:
        return self.seconds > QUIET_S and (self.seconds - self.gaps[0] > QUIET_S or self.is_due)

    def unseen_s(self, now: float) -> float:
        """The length of all its gaps, if there is one just now; or else 0."""
        if not (self.seconds and self.probed_at and now - self.probed_at > SILENT_S):
            return 0.0
        return self.gaps[1] * (self.seconds >= self.gaps[0]) + now - self.probed_at - 1

    def note_probes(self, more: float, lapse: tuple[float, float], now: float) -> None:
        """Notes that `more` probes have crossed the place. A short gap does not show in them, since they may be few, or
        be told of late. So the start and end of the baseline's last `lapse` count too."""
        unseen_s, (since, until) = self.unseen_s(now), lapse
        self.probed = (self.probed[0] + more, min(self.probed[1], now)) if self.seconds else (more, now)
        if not unseen_s and self.probed_at and self.gap_at <= since and self.seconds > now - until:
            unseen_s = self.gaps[1] * self.has_gaps + max(until - since - 1, now - self.probed_at - 1, RECENT_S / 2)
        if unseen_s:
            self.gaps, self.gap_at = (self.seconds, unseen_s), now
        elif self.seconds < self.gaps[0]:
            self.gaps = 0.0, 0.0
        elif self.has_gaps and self.probed_at:  # or a stutter would put off the deadline
            self.gaps = self.gaps[0], self.gaps[1] + max(now - self.probed_at - 1, 0)
        self.seconds, self.probed_at = self.seconds + min(now - self.probed_at, 1), now

    def note_masking(self) -> None:
        """Losses that are most likely another cause's can only hide some of the fault's own, so they are a gap."""
        self.gaps = self.seconds, self.gaps[1] if self.has_gaps else RECENT_S / 2

    def end(self, count_began_at: float, now: float) -> None:
        """Ends the spell, for losses that are not yet proved to be the fault's."""
        if self.first_break[-1] < count_began_at:
            self.first_break = self.seconds, self.gaps[1] * self.has_gaps, now
        if self.seconds > ACTIVE_S:
            self.last_long = self.seconds, now
        self.seconds = 0.0

    def mend(self, count_began_at: float, now: float) -> None:
        """The few losses that ended it have grown into a count that shows them to be another cause's. So they are a
        gap, as they would have been had that been known at once."""
        seconds, gaps_s, broken_at = self.first_break
        if broken_at >= max(count_began_at, now - ACTIVE_S):
            self.seconds, self.first_break = max(self.seconds, seconds), NO_BREAK
            self.gaps = self.seconds, gaps_s + max(now - broken_at, RECENT_S / 2)

    def resume(self, now: float) -> None:
        """The losses that ended it have been proved a neighbour's. Some may have been the fault's own, so the place
        must still stay clean for a while."""
        seconds, broken_at = self.last_long
        if now - broken_at < 2 * ACTIVE_S:
            self.seconds = max(self.seconds, min(seconds, QUIET_S - 2 * ACTIVE_S))

    def start_again(self) -> None:
        """Ends the spell for good, after a new proof."""
        self.seconds, self.first_break, self.last_long = 0.0, NO_BREAK, (0.0, -math.inf)
