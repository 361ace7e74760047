"""A suspect's marked probes are counted from zero, until a fault is proved or it is cleared."""

import math
from dataclasses import dataclass, field
from enum import Enum

import numpy as np

from hopsight.base.records import Wait
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import QUEUE, RANDOM
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.tuning import (
    BACKGROUND,
    CLEAR_ODDS,
    HEALTHY_ODDS,
    LEAST_EVENTS,
    LOUD,
)
from hopsight.topology.graph import NONE


class Stage(Enum):
    suspect = "it is probed hard, for the promised loss"
    lingering = "it was cleared, but is a suspect too often: its loss may come and go"
    quiet = "it is probed at leisure, for a warning's loss"
    proved = "it is probed hard, until the fault's extent and severity are settled too"
    followed = "it is probed just enough to see its fault change or end"

    @property
    def is_urgent(self) -> bool:
        """Whether a trial at this stage comes first for probes, and is weighed in every pass."""
        return self in (Stage.suspect, Stage.proved)


NEXT_STAGES = {  # any of the first three may also end
    Stage.suspect: {Stage.lingering, Stage.quiet, Stage.proved, Stage.followed},
    Stage.lingering: {Stage.suspect, Stage.quiet, Stage.proved, Stage.followed},
    Stage.quiet: {Stage.suspect, Stage.proved, Stage.followed},
    Stage.proved: {Stage.followed},
    Stage.followed: {Stage.proved},
}


def is_promising(lead: np.void) -> bool:
    return bool(lead["events"] > 1.5 and odds_against(lead["rate"], BACKGROUND, lead["events"]) > CLEAR_ODDS)


@dataclass
class Suspect:
    node: int
    stage: Stage
    aim: Aim
    staged_at: float
    suspected_at: float = math.nan  # when it last became a suspect, for the log
    cost_s: float = 0.0  # the work of its last weighing
    spent: float = 0.0  # marked probes a second, lately
    outage_at: float = -math.inf  # when it last seemed to have one, if they come often enough to be due a page
    is_screened: bool = True  # whether the screen still suspects it
    was_screened: bool = False  # and whether it ever did: a trial may be opened for a dead link instead
    is_strong: bool = False  # whether it does so far past its bar
    is_sure: bool = False  # and so far that a crowded fleet sends it all that a proof needs, at once
    sighted: Aim | None = None  # where the shadows show a loss at its switch that may be due a page
    was_recounted: bool = False  # it has seemed clear once, against the signs
    was_counted_again: bool = False  # after a first proof among many faults
    aimed_until: float = -math.inf  # its aim is not the screen's to change
    surest: tuple[int, float] = (NONE, 0.0)  # a lead's place, and the most that it has surely lost: see `has_fallen`
    # Since its counts began
    began_at: float = 0.0
    first_row: int = 0
    weighed: float = 0.0  # of `Evidence.news`
    weighed_at: float = -math.inf
    lead: np.void | None = None  # the FAULT that fits best
    wait: Wait = Wait.losses
    rival: int = NONE
    is_explained: bool = False  # its lead, by other switches' known faults
    promising_since: float = math.inf
    crossed_by_then: float = 0.0  # marked probes, when its last loss was weighed
    steady_at: float = -math.inf  # when its mirror was last known to have had no gap
    _judged: tuple[np.void | None, bool] = field(default=(None, False), repr=False)  # a lead, and `is_promising`

    def move(self, stage: Stage, now: float) -> None:
        if stage is not self.stage:
            assert stage in NEXT_STAGES[self.stage]
            self.stage, self.staged_at = stage, now

    def has_fallen(self, lead: np.void, sought: float) -> bool:
        """Whether the count spans the end of a louder loss. The mean would pass for a quiet fault that goes on."""
        place, least = self.surest if self.surest[0] == lead["place"] else (int(lead["place"]), 0.0)
        if lead["pattern"] == RANDOM and lead["rate"] < min(least / 2, sought):
            self.surest = NONE, 0.0
            return True
        if lead["pattern"] == RANDOM and lead["events"] > 2 * LEAST_EVENTS:
            self.surest = place, max(least, lead["rate"] * (1 - 2 / math.sqrt(lead["events"])))
        return False

    @property
    def is_promising(self) -> bool:
        if self._judged[0] is not self.lead:  # a pass asks a dozen times
            self._judged = self.lead, self.lead is not None and is_promising(self.lead)
        return self._judged[1]

    @property
    def nears_warning(self) -> bool:
        """Whether the suspect keeps losing a few marked probes, unlike a full queue, and lacks only more."""
        return self.stage is Stage.quiet and self.is_promising and self.wait is Wait.losses and not self.is_congested

    @property
    def is_loud(self) -> bool:
        return bool(self.lead is not None and self.is_doubted and self.lead["rate"] > LOUD)

    @property
    def is_sighted(self) -> bool:
        return self.sighted is not None

    @property
    def is_likely(self) -> bool:
        """Whether the suspect is likely to turn out faulty, by its own marked probes or by the baseline."""
        return self.is_promising or (self.stage is Stage.suspect and self.is_screened)

    @property
    def is_doubted(self) -> bool:
        """Whether the suspect has lost too much to read healthy."""
        return self.lead is not None and self.lead["events"] > LEAST_EVENTS - 1 and self._odds_of_lead() > HEALTHY_ODDS

    def _odds_of_lead(self) -> float:
        assert self.lead is not None
        return odds_against(self.lead["rate"], BACKGROUND, self.lead["events"])

    @property
    def is_congested(self) -> bool:
        return self.lead is not None and self.lead["pattern"] == QUEUE
