"""A trial counts one switch's marked probes from zero, until a fault is proved or it is cleared."""

import math
from dataclasses import dataclass, field
from enum import Enum
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Wait
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import QUEUE, RANDOM
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.other_links import OtherLink
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    CLEAR_ODDS,
    HEALTHY_ODDS,
    LEAST_EVENTS,
    LOUD,
    QUIET_S,
    RECENT_S,
    SILENT_S,
    SOUGHT,
    TINY_SHARE,
)
from hopsight.topology.graph import NONE

OVERDUE_ODDS = 4  # chosen: that a fault is gone, if its alert is overdue to resolve
LONGEST_QUIET_S = 50.0  # derived: the 60 s in which an alert is to resolve, less the 10 s in which loss may be noticed
NO_BREAK = 0.0, 0.0, -math.inf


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
class Aim:
    """The probes that are suspected."""

    way: int
    cell: int
    port: int = NONE
    side: int = NONE  # beyond which the neighbours could have lost the same probes
    to_prober: int = NONE  # a top switch's port, if all that it lost came from the prober there or went to it
    maybe_to_probers: tuple[int, ...] = ()  # any of which may be that port, if an alert of 0.2.0 does not say which
    only_port: int = NONE  # any port that nearly all its losses used, if the fault that fits best is wider


class Unmet(NamedTuple):
    """What a trial needs to follow a fault again."""

    fault: np.void
    aim: Aim
    takes_small: bool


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
    # Since its counts began
    began_at: float = 0.0
    first_row: int = 0
    weighed: float = 0.0  # of `Evidence.news`
    weighed_at: float = -math.inf
    lead: np.void | None = None  # the FAULT that fits best
    odds: float = 0.0  # of the loss that is sought, against background
    wait: Wait = Wait.losses
    rival: int = NONE
    is_explained: bool = False  # its lead, by other switches' known faults
    is_masked: bool = False  # a full queue, a policer or another switch's fault explains its lead's losses better
    is_elsewhere: bool = False  # its fault could not have had them, and they may be another switch's or sound gear's
    queue_shown_at: float = -math.inf  # when long runs last showed a full queue at its switch
    promising_since: float = math.inf
    crossed_by_then: float = 0.0  # marked probes, when its last loss was weighed
    was_dark: bool = False  # its mirror seemed to have stopped
    steady_at: float = -math.inf  # when its mirror was last known to have had no gap
    # Once a fault has been proved
    fault: np.void | None = None
    fault_aim: Aim | None = None
    spread_at: float = -math.inf  # when its losses last fitted the whole switch best, whichever way they went
    had_company: bool = False  # other ports of its side lost too, before its fault had stood on one
    placed_at: float = -math.inf  # when `fault` was first proved on its present port
    links: dict[int, OtherLink] = field(default_factory=dict)  # its other bad links, by port
    aside: np.void | None = None  # a fault on one port or chip, while `fault` is another and not both are links
    link_proof: Proof | None = None  # the latest that was of one port
    unmet: Unmet | None = None  # an earlier fault, which no probe could meet when `fault` took its place
    aside_aim: Aim | None = None
    aside_lost_at: float = -math.inf  # when it was last seen going on, if the alert gives its rate
    second_at: float = -math.inf  # when such another fault last seemed likely
    left_at: float = -math.inf  # when it began to leave a second bad link to that link's far end
    worked_on: np.void | None = None  # such a link, while its far end is in maintenance
    proof: Proof | None = None  # the latest, until the alert has been compared with it
    kind_checked_at: float = -math.inf  # when its alert's kind was last compared with the evidence
    lost_at: float = -math.inf  # when it last lost a probe
    recurred_at: float = -math.inf  # when one was last lost that may be its fault's
    has_one_stray: bool = False  # its lead's other losses are all from before its clean spell, of some seconds
    share_at_fault: float = 1.0  # of its lead's losses, those that may be at its fault's port or chip
    clean_s: float = 0.0  # for how long it has been probed since it was last shown to be going on
    gaps: tuple[float, float] = (0.0, 0.0)  # in that spell: `clean_s` at the last, and how long they all took
    gap_at: float = -math.inf  # when the last was counted
    broken_spell: tuple[float, float] = (0.0, -math.inf)  # the last long `clean_s`, and when unproved losses ended it
    first_break: tuple[float, float, float] = NO_BREAK  # in this count: the spell that ended, its gaps, and when
    is_corrupting: bool = False  # which it may take the switch's own copies to show
    takes_small: bool = False  # it has been shown to lose small probes too
    took_several_links: bool = False  # by its last proof
    needs_proof: bool = False  # anew, before it may explain others' losses again: it has been gone for long
    was_seen: bool = False  # going on, by this localizer; it may only have read the fault's alert
    was_critical: bool = False  # by a proof of this localizer
    was_proved: bool = False  # by this localizer, and as more than congestion
    probed: tuple[float, float] = (0.0, 0.0)  # its place, in these counts, and when that last grew
    routed: tuple[float, float] = (0.0, 0.0)  # the routed probes there, and those whose loss would have been told
    clean: float = 0.0  # the odds that it has ended
    retest_odds: float = math.inf  # the same, by probes like those that it took: see retest.py
    retested_at: float = -math.inf
    large_missed: float = 0.0  # how far more often large copies than small ones were missing, as it was first proved
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and probed; see `Trials.tally_of`
    tally_before: np.ndarray = field(default_factory=lambda: np.zeros(2))  # in the counts that are over
    _judged: tuple[np.void | None, bool] = field(default=(None, False), repr=False)  # a lead, and `is_promising`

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
        others = [self.aside, *(link.fault for link in self.links.values() if link.clean_s < ACTIVE_S)]
        faults = [fault for fault in (*others, self.fault) if fault is not None]
        return self.fault if is_loud else max(faults, key=lambda fault: fault["rate"])

    @property
    def further_links(self) -> list[np.void]:
        """The faults on links that go on beside `main_fault`, and explain losses as it does."""
        main, going_on = self.main_fault, [link.fault for link in self.links.values() if link.clean_s < ACTIVE_S]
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
        is_alone = now - max(self.placed_at, self.spread_at) > SILENT_S and not self.had_company
        return self.is_active(now) and not self.needs_proof and is_alone

    def resume_spell(self, culprit: int, now: float) -> None:
        """The losses that ended its clean spell have turned out to be that neighbour's. Some may have been its own, so
        it must still stay clean for a while."""
        seconds, broken_at = self.broken_spell
        if self.rival == culprit and now - broken_at < 2 * ACTIVE_S:
            self.clean_s = max(self.clean_s, min(seconds, QUIET_S - 2 * ACTIVE_S))

    def mend_spell(self) -> None:
        """The few losses that ended its clean spell have grown into a count that shows them to be another cause's. So
        they are a gap in that spell, as they would have been had that been known at once."""
        seconds, gaps_s, broken_at = self.first_break
        if (self.is_masked or self.is_elsewhere) and broken_at >= max(self.began_at, self.weighed_at - ACTIVE_S):
            self.clean_s, self.first_break = max(self.clean_s, seconds), NO_BREAK
            self.gaps = self.clean_s, gaps_s + max(self.weighed_at - broken_at, RECENT_S / 2)

    def break_spell(self, now: float) -> None:
        """New losses end its clean spell. If they are most likely another cause's, they can only hide some of its own.
        They then count as a gap, which puts off the all-clear no further than its deadline."""
        if self.is_masked or self.is_elsewhere:
            self.gaps = self.clean_s, self.gaps[1] if self.has_gaps else RECENT_S / 2
            return
        if self.first_break[-1] < self.began_at:
            self.first_break = self.clean_s, self.gaps[1] * self.has_gaps, now
        if self.clean_s > ACTIVE_S:
            self.broken_spell = self.clean_s, now
        self.clean_s = 0.0

    @property
    def has_gaps(self) -> bool:
        """In its present clean spell."""
        return self.gaps[1] > 0 and self.clean_s >= self.gaps[0]

    def unseen_s(self, now: float) -> float:
        """All the gaps in its clean spell, if there is one just now; or else 0."""
        if not (self.clean_s and self.probed[1] and now - self.probed[1] > SILENT_S):
            return 0.0
        return self.gaps[1] * (self.clean_s >= self.gaps[0]) + now - self.probed[1] - 1

    def note_probes(self, probed: float, gap: tuple[float, float], now: float) -> None:
        """More have crossed its fault's place. A short gap does not show in them, since they may be few, or be told of
        late. So the baseline's last `gap` counts too."""
        unseen_s, (since, until) = self.unseen_s(now), gap
        if not unseen_s and self.probed[1] and self.gap_at <= since and self.clean_s > now - until:
            unseen_s = self.gaps[1] * self.has_gaps + max(until - since - 1, now - self.probed[1] - 1, RECENT_S / 2)
        if unseen_s:
            self.gaps, self.gap_at = (self.clean_s, unseen_s), now
        elif self.clean_s < self.gaps[0]:
            self.gaps = 0.0, 0.0
        elif self.has_gaps and self.probed[1]:  # or a stutter would put off the deadline
            self.gaps = self.gaps[0], self.gaps[1] + max(now - self.probed[1] - 1, 0)
        self.clean_s, self.probed = self.clean_s + min(now - self.probed[1], 1), (probed, now)

    def may_have_two_faults(self, now: float) -> bool:
        """While the second is not yet proved."""
        return self.aside is None and now - self.second_at < ACTIVE_S / 2

    @property
    def is_retested(self) -> bool:
        return bool(self.retest_odds >= CLEAR_ODDS)

    @property
    def is_short_of_odds(self) -> bool:
        """Its fault has long been quiet, and its alert's deadline is near. After that there is no more hurry."""
        is_near = QUIET_S + ACTIVE_S < self.clean_s < LONGEST_QUIET_S + 2 * ACTIVE_S
        return self.fault is not None and is_near and self.clean < 3 * CLEAR_ODDS

    def is_unmet(self, now: float) -> bool:
        """Whether for some seconds no probe has been like those that its fault took."""
        is_unprobed = 0 < self.probed[1] < now - ACTIVE_S
        return is_unprobed or (self.clean_s > ACTIVE_S + SILENT_S and self.retest_odds < TINY_SHARE)

    def turn_to_unmet(self) -> None:
        """The whole switch has just had a clean spell, so that fault needs only a short one of its own."""
        assert self.unmet is not None
        (self.fault, self.aim, self.takes_small), self.fault_aim, self.unmet = self.unmet, self.unmet.aim, None
        self.clean_s, self.clean, self.retest_odds, self.gaps = QUIET_S - ACTIVE_S, 0.0, 0.0, (0.0, 0.0)

    def is_over(self, now: float) -> bool:
        return self.unmet is None and self.has_ended(now)

    def has_ended(self, now: float) -> bool:
        """Behind a policer the usual odds can take minutes. A loud fault would show at once, so in the end it is
        enough that the promised loss is ruled out as surely as for `healthy`. So it is for congestion, which takes the
        most probes to rule out, and is only a warning. A flapping fault may have shown in a gap, so after one the
        spell begins again, as far as the deadline for an all-clear allows."""
        is_plain = self.fault is not None and (self.fault["rate"] > LOUD or self.fault["pattern"] == QUEUE)
        is_overdue = is_plain and self.clean_s > QUIET_S + 2 * ACTIVE_S
        is_due = self.clean_s + self.gaps[1] > LONGEST_QUIET_S
        return (
            self.clean_s > QUIET_S
            and (self.clean_s - self.gaps[0] > QUIET_S or is_due)
            and self.clean >= (OVERDUE_ODDS if is_overdue else 3 * CLEAR_ODDS)
            and now - self.probed[1] < 1
            and self.is_retested
            and (not self.is_promising or (self.is_elsewhere and is_due))
            and all(link.is_over for link in self.links.values())
        )
