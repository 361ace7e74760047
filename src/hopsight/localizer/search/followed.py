"""A proved fault, and how far probes have shown it to be over. A switch's alert resolves only when all of them are."""

import math
from dataclasses import dataclass, field

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.known import ANY
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.clean_spell import LONGEST_QUIET_S, CleanSpell
from hopsight.localizer.tuning import ACTIVE_S, CLEAR_ODDS, LOUD, QUIET_S
from hopsight.topology.graph import NONE

OVER_ODDS = 3 * CLEAR_ODDS  # chosen: that a fault is gone
OVERDUE_ODDS = 4  # chosen: the same, if its alert is overdue to resolve
CHANGE = 4  # given: the factor to which an alert's rate is right


@dataclass
class Count:
    """What a fault's place has shown since its trial's count began."""

    probed: float = 0.0
    unseen: float = 0.0  # probes that are left out, since they could not have shown the fault
    routed: tuple[float, float] = (0.0, 0.0)  # the routed probes there, and those whose loss would have been told
    share_of_lead: float = 1.0  # of the weighed losses, those that may be at its place
    odds: float = 0.0  # that it goes on
    untested: float = 0.0  # of the `probed`, those that came while the trial rested, and are not yet in the odds


@dataclass(eq=False)
class Followed:
    fault: np.void
    aim: Aim
    proof: Proof | None = None  # the latest; none if it was read from an alert
    proved_at: float = -math.inf  # first
    placed_at: float = -math.inf  # when it last became the weighed fault, on its present port
    had_company: bool = False  # other ports of its side lost too, before it had stood on one
    takes_small: bool = False  # it has been shown to lose small probes too
    took_several_links: bool = False  # by its last proof
    large_missed: float = 0.0  # how far more often large copies than small ones were missing, as it was first proved
    # How the alert tells of it, while another fault is weighed
    is_part: bool = False  # it is a link, and is listed
    widens_alert: bool = False  # it is a port or a chip, and the alert names the whole switch for the two
    is_stored: bool = False  # with the alert, perhaps as an earlier proof had it
    listed_at: float = -math.inf
    has_changed: bool = False  # it loses far more, or far less, than was proved, so it must be weighed again
    counted_rate: float | None = None  # by the log
    tally: np.ndarray = field(default_factory=lambda: np.zeros(2))  # lost and probed, until that can be told
    # Whether it goes on
    count: Count = field(default_factory=Count)
    next_row: int = 0  # of the log
    is_elsewhere: bool = False  # it could not have had the weighed losses, which may be another cause's
    has_one_stray: bool = False  # all but one of those are from before its clean spell, of some seconds
    recurred_at: float = -math.inf  # when a probe was last lost that may be its own
    unused_at: float = -math.inf  # when its link or host was last out of use, or may have been
    spell: CleanSpell = field(default_factory=CleanSpell)
    clean: float = 0.0  # the odds that it has ended
    retest_odds: float = math.inf  # the same, by probes like those that it took: see retest.py
    retested_at: float = -math.inf
    tested_at: float = math.inf  # when its losses were last set against its probes, if its trial has rested since
    class_odds: dict[int, float] = field(default_factory=dict)  # likewise, for each class that it once lost alone

    @property
    def port(self) -> int:
        return int(self.fault["port"])

    @property
    def key(self) -> tuple[int, ...]:
        """Two faults with the same key are followed by the same probes."""
        fault = self.fault
        return (self.port,) if self.port != NONE else (fault["place"], fault["traffic"], fault["sort"] & LARGE)

    @property
    def took_routed(self) -> bool:
        """Whether the fault has been shown to lose probes for hosts, and not only loopbacks."""
        return not self.aim.cell & PINNED or bool(self.proof and (self.proof.rows["loss"]["nic"] >= 0).sum() > 1)

    @property
    def is_apart(self) -> bool:
        """Whether the fault's losses are kept out of the trial's weighing, which is of another fault."""
        return self.is_part or self.widens_alert

    @property
    def is_going_on(self) -> bool:
        return self.spell.seconds < ACTIVE_S

    @property
    def traffic(self) -> int:
        """The class whose probes show its end. One that fits every class may have lost only those that it was sent."""
        return self.aim.cell // SORTS if self.fault["traffic"] == ANY else int(self.fault["traffic"])

    @property
    def untested_classes(self) -> list[int]:
        """The other classes that it lost under an earlier proof, and in which it is not yet shown to be over."""
        return [traffic for traffic, odds in self.class_odds.items() if odds < CLEAR_ODDS and traffic != self.traffic]

    @property
    def is_retested(self) -> bool:
        return bool(self.retest_odds >= CLEAR_ODDS and not self.untested_classes)

    @property
    def is_short_of_odds(self) -> bool:
        """Whether the fault has long been quiet, is not yet shown to be over, and nears its alert's deadline."""
        return QUIET_S + ACTIVE_S < self.spell.seconds < LONGEST_QUIET_S + 2 * ACTIVE_S and self.clean < OVER_ODDS

    def is_over(self, now: float) -> bool:
        """Whether the fault is shown to have ended. Behind a policer the usual odds can take minutes. A loud fault
        would show at once, so in the end it is enough that the promised loss is ruled out as surely as for `healthy`.
        So it is for congestion, which takes the most probes to rule out, and is only a warning."""
        is_plain = self.fault["rate"] > LOUD or self.fault["pattern"] == QUEUE
        odds = OVERDUE_ODDS if is_plain and self.spell.seconds > QUIET_S + 2 * ACTIVE_S else OVER_ODDS
        is_fresh = now - min(self.spell.probed_at, self.tested_at) < 1
        return self.spell.is_long_enough and self.clean >= odds and is_fresh and self.is_retested

    def weigh(self) -> None:
        """Makes this the fault that its trial weighs."""
        self.is_part = self.widens_alert = self.has_changed = False
        self.counted_rate, self.tally = None, np.zeros(2)

    def note_going_on(self) -> None:
        self.spell.seconds = self.clean = 0.0
