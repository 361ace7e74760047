"""A trial counts one switch's marked probes from zero, until a fault is proved or it is cleared."""

import math
from dataclasses import dataclass, field
from enum import Enum

import numpy as np

from hopsight.base.records import Wait
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import QUEUE, RANDOM
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.clean_spell import CleanSpell
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    CLEAR_ODDS,
    HEALTHY_ODDS,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    SILENT_S,
    SOUGHT,
)
from hopsight.topology.graph import NONE


class Stage(Enum):
    suspect = "it is probed hard, for the promised loss"
    lingering = "it was cleared, but is a suspect too often: its loss may come and go"
    quiet = "it is probed at leisure, for a warning's loss"
    proved = "it is probed hard, until the fault's extent and severity are settled too"
    followed = "it is probed just enough to see its fault change or end"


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
class Trial:
    node: int
    stage: Stage
    aim: Aim
    staged_at: float
    cost_s: float = 0.0  # the work of its last weighing
    spent: float = 0.0  # marked probes a second, lately
    outage_at: float = -math.inf  # when it last seemed to have one, if they come often enough to be due a page
    is_screened: bool = True  # whether the screen still suspects it
    was_screened: bool = False  # and whether it ever did: a trial may be opened for a dead link instead
    is_strong: bool = False  # whether it does so far past its bar
    sighted: Aim | None = None  # where the shadows show a loss at its switch that may be due a page
    was_recounted: bool = False  # it has seemed clear once, against the signs
    aimed_until: float = -math.inf  # its aim is not the screen's to change
    surest: tuple[int, float] = (NONE, 0.0)  # a lead's place, and the most that it has surely lost: see `has_fallen`
    arms: list[tuple[Aim, float]] = field(default_factory=list)  # of its alert's experiment, with their probes a second
    arms_until: float = -math.inf
    # Since its counts began
    began_at: float = 0.0
    first_row: int = 0
    weighed: float = 0.0  # of `Evidence.news`
    weighed_at: float = -math.inf
    lead: np.void | None = None  # the FAULT that fits best
    wait: Wait = Wait.losses
    rival: int = NONE
    is_explained: bool = False  # its lead, by other switches' known faults
    is_masked: bool = False  # a full queue, a policer or another switch's fault explains its lead's losses better
    queue_shown_at: float = -math.inf  # when long runs last showed a full queue at its switch
    promising_since: float = math.inf
    crossed_by_then: float = 0.0  # marked probes, when its last loss was weighed
    was_dark: bool = False  # its mirror seemed to have stopped
    steady_at: float = -math.inf  # when its mirror was last known to have had no gap
    # Once a fault has been proved
    faults: list[Followed] = field(default_factory=list)  # that which is weighed comes first
    adopted: set[tuple[int, ...]] = field(default_factory=set)  # the keys of those that are stored with its alert
    spread_at: float = -math.inf  # when its losses last fitted the whole switch best, whichever way they went
    second_at: float = -math.inf  # when a second fault last seemed likely
    left_at: float = -math.inf  # when it began to leave a second bad link to that link's far end
    worked_on: np.void | None = None  # such a link, while its far end is in maintenance
    proof: Proof | None = None  # the latest, until the alert has been compared with it
    kind_checked_at: float = -math.inf  # when its alert's kind was last compared with the evidence
    lost_at: float = -math.inf  # when it last lost a probe
    is_corrupting: bool = False  # which it may take the switch's own copies to show
    needs_proof: bool = False  # anew, before it may explain others' losses again: it has been gone for long
    was_seen: bool = False  # going on, by this localizer; it may only have read the fault's alert
    was_critical: bool = False  # by a proof of this localizer
    was_proved: bool = False  # by this localizer, and as more than congestion
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and probed; see `Trials.tally_of`
    tally_before: np.ndarray = field(default_factory=lambda: np.zeros(2))  # in the counts that are over
    _judged: tuple[np.void | None, bool] = field(default=(None, False), repr=False)  # a lead, and `is_promising`

    @property
    def fault(self) -> np.void | None:
        """The proved fault that is weighed."""
        return self.faults[0].fault if self.faults else None

    @property
    def fault_aim(self) -> Aim | None:
        return self.faults[0].aim if self.faults else None

    @property
    def links(self) -> dict[int, Followed]:
        """The other bad links that its alert lists, by port."""
        return {followed.port: followed for followed in self.faults if followed.is_part}

    @property
    def aside(self) -> np.void | None:
        """A fault of one port or chip for which, beside the weighed one, its alert names the whole switch."""
        return next((followed.fault for followed in self.faults if followed.widens_alert), None)

    @property
    def spell(self) -> CleanSpell:
        """The shortest clean spell of any of its faults."""
        return min((followed.spell for followed in self.faults), key=lambda spell: spell.seconds, default=CleanSpell())

    def move(self, stage: Stage, now: float) -> None:
        if stage is not self.stage:
            assert stage in NEXT_STAGES[self.stage]
            self.stage, self.staged_at = stage, now

    def note_sighting(self, aim: Aim | None, now: float) -> None:
        self.sighted = None if self.is_loud else aim
        if aim and self.fault is None and not self.is_promising:
            self.aim, self.aimed_until = aim, now + RECENT_S

    def has_fallen(self, lead: np.void) -> bool:
        """Whether its count spans the end of a louder loss. The mean would pass for a quiet fault that goes on."""
        place, least = self.surest if self.surest[0] == lead["place"] else (int(lead["place"]), 0.0)
        if lead["pattern"] == RANDOM and lead["rate"] < min(least / 2, SOUGHT[0]):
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
    def is_loud(self) -> bool:
        return bool(self.lead is not None and self.is_doubted and self.lead["rate"] > LOUD)

    @property
    def is_sighted(self) -> bool:
        return self.sighted is not None

    @property
    def is_likely(self) -> bool:
        """To turn out faulty, by its own marked probes or by the baseline."""
        return self.is_promising or (self.stage is Stage.suspect and self.is_screened)

    @property
    def main_fault(self) -> np.void | None:
        """The one by which other switches' losses are explained."""
        if self.fault is None or (self.aside is None and not self.links):
            return self.fault
        is_loud = self.fault["port"] == NONE and self.fault["rate"] > LOUD
        others = [self.aside, *(link.fault for link in self.links.values() if link.is_going_on)]
        faults = [fault for fault in (*others, self.fault) if fault is not None]
        return self.fault if is_loud else max(faults, key=lambda fault: fault["rate"])

    @property
    def further_links(self) -> list[np.void]:
        """The faults on links that go on beside `main_fault`, and explain losses as it does."""
        main, going_on = self.main_fault, [link.fault for link in self.links.values() if link.is_going_on]
        faults = [*going_on, self.fault] if going_on and self.fault is not None else []
        return [fault for fault in faults if fault is not main and fault["port"] != NONE]

    @property
    def bad_chip(self) -> np.void | None:
        """Its first fault, if that is of a line chip."""
        first = self.fault if self.aside is None else self.aside
        return first if first is not None and BY_CHIP <= first["slot"] < BY_PORT else None

    @property
    def may_page(self) -> bool:
        """Whether it is likely to end in a new page. Where probes are short, such trials come first."""
        is_open = self.stage in (Stage.suspect, Stage.proved) and (self.needs_proof or not self.was_critical)
        return is_open and not self.is_everyday and (self.is_strong or self.is_promising)

    @property
    def is_doubted(self) -> bool:
        """It has lost too much to read healthy."""
        return self.lead is not None and self.lead["events"] > LEAST_EVENTS - 1 and self._odds_of_lead() > HEALTHY_ODDS

    def _odds_of_lead(self) -> float:
        assert self.lead is not None
        return odds_against(self.lead["rate"], BACKGROUND, self.lead["events"])

    @property
    def is_congested(self) -> bool:
        return self.lead is not None and self.lead["pattern"] == QUEUE

    @property
    def is_everyday(self) -> bool:
        """Whether it is taken for congested. A fault's first losses may look so too, as when an outage cuts a run. So
        one that the screen suspects strongly is not, until that has been proved."""
        return self.is_congested and not (self.is_strong and self.fault is None)

    def is_active(self, now: float) -> bool:
        """Whether its fault is losing probes now. A loud one would soon have lost another."""
        return self.fault is not None and now - self.lost_at < min(ACTIVE_S, 1 + 0.01 / self.fault["rate"]) + 1

    def has_stood(self, now: float) -> bool:
        """Whether its fault has for some seconds been on the same port, with no sign of loss all over the switch."""
        if not self.is_active(now) or self.needs_proof:
            return False
        return now - max(self.faults[0].placed_at, self.spread_at) > SILENT_S and not self.faults[0].had_company

    def may_have_two_faults(self, now: float) -> bool:
        """While the second is not yet proved."""
        return self.aside is None and now - self.second_at < ACTIVE_S / 2

    def is_over(self, now: float) -> bool:
        """Whether its alert may resolve. Losses that are still being weighed put that off: until the deadline, if none
        of the faults could have had them."""
        weighed = (followed for followed in self.faults if not followed.is_apart)
        is_in_doubt = self.is_promising and not all(it.is_elsewhere and it.spell.is_due for it in weighed)
        return bool(self.faults) and not is_in_doubt and all(followed.is_over(now) for followed in self.faults)
