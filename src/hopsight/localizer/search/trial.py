"""A trial: the count of a suspect's marked probes, with the faults that it has proved."""

import math
from dataclasses import dataclass, field

import numpy as np

from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.clean_spell import CleanSpell
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.suspect import Stage, Suspect
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ENOUGH,
    LOUD,
    RECENT_S,
    SILENT_S,
)
from hopsight.topology.graph import NONE


@dataclass
class Trial(Suspect):
    faults: list[Followed] = field(default_factory=list)  # that which is weighed comes first
    adopted: set[tuple[int, ...]] = field(default_factory=set)  # the keys of those that are stored with its alert
    spread_at: float = -math.inf  # when its losses last fitted the whole switch best, whichever way they went
    second_at: float = -math.inf  # when a second fault last seemed likely
    unlocated: tuple[float, float] = (-math.inf, -math.inf)  # the latest spell of loss that none of its faults explains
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
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and probed; see `Following.tally_of`
    tally_before: np.ndarray = field(default_factory=lambda: np.zeros(2))  # in the counts that are over
    arms: list[tuple[Aim, float]] = field(default_factory=list)  # of its alert's experiment, with their probes a second
    arms_until: float = -math.inf
    is_masked: bool = False  # a full queue, a policer or another switch's fault explains its lead's losses better
    turn_at: float = -math.inf  # when a pass last looked at it: see `takes_turn`
    queue_shown_at: float = -math.inf  # when long runs last showed a full queue at its switch

    @property
    def fault(self) -> np.void | None:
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

    def note_sighting(self, aim: Aim | None, now: float) -> None:
        self.sighted = None if self.is_loud else aim
        if aim and self.fault is None and not self.is_promising:
            self.aim, self.aimed_until = aim, now + RECENT_S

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
        """The trial's first fault, if that is of a line chip."""
        first = self.fault if self.aside is None else self.aside
        return first if first is not None and BY_CHIP <= first["slot"] < BY_PORT else None

    @property
    def may_page(self) -> bool:
        """Whether the trial is likely to end in a new page. Where probes are short, such trials come first."""
        is_open = self.stage in (Stage.suspect, Stage.proved) and (self.needs_proof or not self.was_critical)
        return is_open and not self.is_everyday and (self.is_strong or self.is_promising)

    @property
    def is_pressing(self) -> bool:
        """Whether it is all but sure to page, and not stuck, so that a large fleet spares it nothing."""
        return self.is_sure and self.may_page and self.weighed < ENOUGH

    @property
    def is_everyday(self) -> bool:
        """Whether the suspect is taken for congested. A fault's first losses may look so too, as when an outage cuts a
        run. So one that the screen suspects strongly is not, until that has been proved."""
        return self.is_congested and not (self.is_strong and self.fault is None)

    def is_active(self, now: float) -> bool:
        """Whether the trial's fault is losing probes now. A loud one would soon have lost another."""
        return self.fault is not None and now - self.lost_at < min(ACTIVE_S, 1 + 0.01 / self.fault["rate"]) + 1

    def has_stood(self, now: float) -> bool:
        """Whether the fault has for some seconds been on one port, with no sign of loss all over the switch."""
        if not self.is_active(now) or self.needs_proof:
            return False
        return now - max(self.faults[0].placed_at, self.spread_at) > SILENT_S and not self.faults[0].had_company

    def may_have_two_faults(self, now: float) -> bool:
        """Whether a second fault is suspected, and not yet proved."""
        return self.aside is None and now - self.second_at < ACTIVE_S / 2

    def is_over(self, now: float) -> bool:
        """Whether the trial's alert may resolve. Losses that are still being weighed put that off: until the deadline,
        if none of the faults could have had them."""
        weighed = (followed for followed in self.faults if not followed.is_apart)
        is_in_doubt = self.is_promising and not all(it.is_elsewhere and it.spell.is_due for it in weighed)
        return bool(self.faults) and not is_in_doubt and all(followed.is_over(now) for followed in self.faults)
