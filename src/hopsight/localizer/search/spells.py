"""Carries each open alert's clean spell from one owner of a cell to the next, by way of the last view."""

from hopsight.base.records import Coverage
from hopsight.localizer.search.clean_spell import Gaps
from hopsight.localizer.search.trial import Trial
from hopsight.localizer.tuning import SILENT_S
from hopsight.topology.fabric import Fabric


class InheritedSpells:
    def __init__(self, fabric: Fabric, trials: dict[int, Trial], now: float) -> None:
        self._fabric, self._trials, self._started_at = fabric, trials, now
        self.unseen_s: dict[int, float] = {}  # for each trial before this began: the gaps in its clean spell
        self.restart_s = 0.0  # taken for such a gap, if this process is new and no other has been in charge meanwhile
        self._waiting: dict[int, tuple[float, Gaps, float]] = {}  # each with the time of the takeover

    def take_over(self, view: Coverage, now: float) -> None:
        """Carries on the clean spells in the former owner's view. A spell waits if its alert has not been read yet, or
        while new losses at its switch are being weighed."""
        is_new, self._waiting = now - self._started_at < SILENT_S, {}
        for name in view.clean_s.keys() & self._fabric.number.keys():
            node, seconds, gaps = self._fabric.number[name], view.clean_s[name], view.gaps.get(name, (0.0, 0.0))
            if not (trial := self._trials.get(node)) or trial.fault is None or trial.is_promising:
                self._waiting[node] = seconds, gaps, now
            # A standby knows only of the time since it began, and in that it must not have seen the fault.
            elif seconds > (own_s := trial.spell.seconds) and (is_new or not trial.was_seen):
                if unseen_s := self.unseen_s.pop(node, self.restart_s and self.restart_s + gaps[1]):
                    gaps = seconds - own_s * (not is_new), unseen_s
                inherit(trial, seconds, gaps, now)
        self.restart_s = 0.0

    def review(self, alerted: list[int], now: float) -> None:
        """A spell that has waited goes on if the fault was not seen meanwhile. The wait counts as a gap."""
        for node, (seconds, gaps, since) in list(self._waiting.items()):
            trial = self._trials.get(node)
            if (trial and trial.was_seen) or (node not in alerted and now - since > SILENT_S):
                del self._waiting[node]
            elif trial and trial.fault is not None and not trial.is_promising:
                del self._waiting[node]
                inherit(trial, seconds, (seconds, gaps[1] + now - since), now)


def inherit(trial: Trial, seconds: float, gaps: Gaps, now: float) -> None:
    """Gives the alert's faults a clean spell of that length, except a listed link that has since been seen to lose."""
    for followed in trial.faults:
        if seconds > (spell := followed.spell).seconds and not (
            followed.is_apart and followed.recurred_at > now - seconds
        ):
            spell.seconds, spell.gaps = seconds, gaps if gaps[1] else spell.gaps
