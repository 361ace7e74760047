"""Whether an update makes an alert graver than what it has paged for. This is the only place that decides it.

An alert *grows* when one of its parts is not covered by anything that the alert says, or said in the last 30 s:

- `scope`: another link, another chip, the whole switch after a part of it, or traffic that was said to be spared;
- `severity`: a warning becomes critical;
- `kind`: it becomes a black hole, corruption or a dead switch, or a fault after congestion;
- `loss`: the same arms lose ten times the lowest estimate since it last paged, and the two intervals are well apart.

What merely puts an alert right is no growth: a rate near its interval, the whole switch where that was listed as a
cause, or a better name for the same loss.

The update then says so in `grew`, and has the next `page`. Every reader goes by those two fields.
journal/growing-alerts.md has the reasons.
"""

import math
from collections.abc import Callable
from typing import get_args

from hopsight.base.records import AlertEvent, Growth, Part
from hopsight.localizer.evidence.flows import NEARLY_ALL
from hopsight.localizer.inference.experiment.repeats import AGREEING, change_in_loss
from hopsight.localizer.tuning import QUIET_S, WIDE_MARGIN
from hopsight.plan.classes import is_within

LOSS_GROWTH = 10  # chosen: an estimate may be out by a factor of 4, so a smaller rise may be only a correction
NARROWING_GROWTH = 100  # chosen: the same losses are a far larger share of one link's packets than of its switch's
INTERVAL_GAP = 1.5  # chosen: an alert is measured many times, and one interval in twenty misses the true rate
SETTLING_S = 10.0  # given: the time that a page has to become precise
GRAVEST_FIRST: tuple[Growth | None, ...] = (*get_args(Growth), None)


class Pages:
    """Remembers what each alert has lately stopped saying, so that a fault which comes and goes pages once."""

    def __init__(self, renamed: Callable[[str, Part], Part] = lambda _, part: part) -> None:
        """`renamed` gives a switch's part the names that it has now: the topology may have changed since it paged."""
        self._renamed = renamed
        self._said: dict[str, AlertEvent] = {}
        self._paged_at: dict[str, float] = {}
        self.lapsed_at: dict[str, float] = {}  # when each one's fault had last been gone for long
        self._former: dict[str, list[tuple[Part, float]]] = {}  # each with the time at which it was last said

    def note(self, latest: AlertEvent, now: float) -> None:
        """Takes a switch's last event, whoever wrote it. An acknowledgement is of what the alert then says, no more."""
        switch, before = latest.switch, self._said.get(latest.switch)
        if latest is before:
            return
        former = self._former.pop(switch, [])
        if before and latest.state == "updated" and latest.seq > before.seq:
            former = [(part, at) for part, at in former if now - at < QUIET_S]
            self._former[switch] = former + [(part, now) for part in before.all_parts]
        if latest.state == "firing" or latest.grew or (before and latest.page > before.page):
            self._paged_at[switch] = now if before or switch in self._paged_at else -math.inf
        self._said[switch] = latest

    def note_closed(self, switch: str) -> None:
        """Notes that the switch has no open alert, so that the next one seen is new, and not one just learnt of."""
        self.forget(switch)
        self._paged_at[switch] = -math.inf

    def forget(self, switch: str) -> None:
        for table in (self._said, self._paged_at, self.lapsed_at, self._former):
            table.pop(switch, None)

    def paged_at(self, switch: str) -> float:
        return self._paged_at.get(switch, -math.inf)

    def numbered(
        self,
        event: AlertEvent,
        said: AlertEvent | None,
        now: float,
        is_belied: bool = False,
        was_random: bool = False,
        was_lost: bool = False,
        paged_for: float = 0.0,
    ) -> AlertEvent:
        """The event with its `page`, `grew` and `paged_loss`.

        A direction, class or size is left out whenever it is not shown. So that is growth only if `said` `is_belied`,
        by lost probes that it says are spared, and not just after a page, while those are still being worked out.
        The fault `was_random` if repeats had ruled out a black hole. Its damage `was_lost` if the first page had
        counted such probes as lost, or if switches drop them all, as they do frames with bit errors.
        `paged_for` is what the fault's table now shows it to have been losing when it last paged. A first rate can be
        far lower: its count may have begun before the fault, or have left out the runs that were lost whole.
        """
        aliases = ["blackhole"] * (not was_random) + ["corruption"] * was_lost
        known = [part for part, at in self._former.get(event.switch, ()) if now - at < QUIET_S] if said else []
        known = [self._renamed(event.switch, part) for part in known + (said.all_parts if said else [])]
        known = [_read_again(part, paged_for) for part in known]
        is_new = now - self.paged_at(event.switch) < SETTLING_S
        is_second = said is not None and len(event.all_parts) > len(said.all_parts)
        # The switch was listed as a cause of the losses of that time, and not of any that begin long after their end.
        may_widen = now - self.lapsed_at.get(event.switch, -math.inf) > SETTLING_S
        parts, found = [], list[Growth | None]()
        for part in event.all_parts:
            wider = [old for old in known if old.width > part.width and (old.kind == "down" or not is_second)]
            place = self._renamed(event.switch, part).place
            rivals = wider + [old for old in known if old.place == place]
            rivals += [old for old in known if may_widen and part.width and _lists_its_switch(old)]
            growths = [_growth(old, part, is_new, is_belied, aliases) for old in rivals]
            found.append(max(growths, key=GRAVEST_FIRST.index, default="scope"))
            covering = [old for old, growth in zip(rivals, growths, strict=True) if not growth]
            lowest = max((_paged_loss(old, part) for old in covering if old.place == place), default=1.0)
            parts.append(part.model_copy(update={"paged_loss": min(lowest, _told_loss(part))}))
        if said and (said.severity, event.severity) == ("warning", "critical"):
            found.append("severity")
        grew = min(found, key=GRAVEST_FIRST.index) if said else None
        page = 1 if not said else max(said.page, 1) + 1 if grew else said.page
        numbers = {"page": page, "grew": grew, "paged_loss": parts[0].paged_loss, "parts": parts if event.parts else []}
        return event.model_copy(update=numbers)


def _lists_its_switch(part: Part) -> bool:
    """Whether the part names a link, and sets a fault of the switch alone against it as another cause. Beside only a
    queue, that fault is the one at the named port."""
    causes = part.either.causes if part.peer and part.either else []
    has_link = any(cause.kind == "link" for cause in causes)
    return has_link and any(cause.kind == "fault" and len(cause.switches) == 1 for cause in causes)


def _read_again(part: Part, paged_for: float) -> Part:
    return part.model_copy(update={"paged_loss": max(part.paged_loss or part.share_lost, paged_for)})


def _paged_loss(old: Part, new: Part) -> float:
    """The loss that `old` paged for, as it would have read with the probes of `new`."""
    correction = new.share_lost / max(old.share_lost * change_in_loss(old, new), 1e-12)
    return (old.paged_loss or old.share_lost) * (correction if old.share_lost and new.share_lost else 1)


def _told_loss(part: Part) -> float:
    """A part's estimate, or more if its interval reaches far above that, as when the count began before the fault."""
    return max(part.share_lost, part.loss.high / WIDE_MARGIN if part.loss else 0)


def _growth(old: Part, new: Part, is_new: bool, is_belied: bool, aliases: list[str]) -> Growth | None:
    """How `new` is graver than `old`, whose place is the same or holds it."""
    if is_belied and not is_new and _hits_more(old, new):
        return "scope"
    if (old.severity, new.severity) == ("warning", "critical"):
        return "severity"
    is_renamed = _is_renamed(old, new, is_new, aliases)
    is_graver_kind = new.kind not in (old.kind, "loss", "congestion") and old.kind != "down" and not is_renamed
    if is_graver_kind or old.kind == "congestion" != new.kind:
        return "kind"
    # A link that listed its switch as a cause stands for that only at the same loss. While no other link can be
    # compared with it, a rise is all that shows a fault to have spread.
    may_have_spread = old.width < new.width or (old.may_be_whole_switch and new.may_be_whole_switch and not new.bundle)
    factor = AGREEING if may_have_spread else NARROWING_GROWTH if old.width > new.width else LOSS_GROWTH
    has_risen = new.share_lost >= factor * _paged_loss(old, new) > 0
    return "loss" if has_risen and _is_rise_shown(old, new) else None


def _is_rise_shown(old: Part, new: Part) -> bool:
    """Whether a rise is beyond chance: two rates from a few losses or outages may be ten times apart by chance. The
    interval of the rate that was paged is taken to have been as wide as the last. A far greater rise pages however
    rough the two are."""
    if not (old.loss and new.loss) or new.share_lost >= WIDE_MARGIN * LOSS_GROWTH * _paged_loss(old, new):
        return True
    return new.loss.low > INTERVAL_GAP * old.loss.high * _paged_loss(old, new) / _told_loss(old)


def _is_renamed(old: Part, new: Part, is_new: bool, aliases: list[str]) -> bool:
    """Whether the new kind is only a better name for the same loss. It takes seconds of silence to show that total loss
    is a dead switch, and of repeats that loss is a black hole. A black hole or corruption is named only if it makes up
    most of the loss, so one that has just begun has doubled that. `aliases` are the kinds that the old loss may have
    been all along."""
    if new.kind == "down":
        return is_new and bool(old.loss and old.loss.high > 1 / 2)
    may_have_taken_all = old.loss and old.share_lost > 1 / 2 and old.loss.high >= NEARLY_ALL
    if new.kind == "blackhole" and (is_new or old.share_lost >= NEARLY_ALL or may_have_taken_all):
        return True
    factor = 2 * max(len(old.bundle), 1)  # a bundle's rate follows the share of the probes that took its bad member
    is_as_much = old.kind == "loss" and new.share_lost < factor * old.share_lost
    return is_as_much and new.kind in aliases


def _hits_more(old: Part, new: Part) -> bool:
    return (
        old.direction not in ("any", new.direction)
        or not is_within(new.traffic_class, old.traffic_class)
        or old.large_packets > new.large_packets
    )
