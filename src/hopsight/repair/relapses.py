"""Withdraws a verification's pass, and pages again, if the fault comes back before its alert has resolved.

The alert never closed, so the localizer has no news to tell. But whoever saw the pass takes the part for mended.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from hopsight.base.records import Loss, Tally
from hopsight.ledger import codec
from hopsight.ledger.alerts.state import Alert
from hopsight.ledger.client import Ledger
from hopsight.ledger.repairs import verifications
from hopsight.repair.verify_doubts import CLEAN_S
from hopsight.repair.verify_schema import VerifyReport
from hopsight.status.tracker import Tracker

LEAST_LOSSY_LOOKS = 3  # chosen: one may be a stray loss, and another the totals of a localizer that has taken over
LOSSY_LOOKS_APART = 20  # chosen: the passes are read again, since a node that was paused may have missed a clean spell


@dataclass
class LossySpell:
    """The time since the probes that follow an alert were last clean."""

    total: Tally  # of those probes, at the last look
    lossy_looks: int = 0
    due_at_look: int = LEAST_LOSSY_LOOKS
    lately: Tally = field(default_factory=Tally)  # since the passes were last read

    def look(self, total: Tally) -> None:
        lost, of = total.lost - self.total.lost, total.of - self.total.of
        if 0 <= lost <= of:  # or else they are another localizer's
            self.lossy_looks += lost > 0
            self.lately = Tally(self.lately.lost + lost, self.lately.of + of)
        self.total = total


class Relapses:
    """Every api node runs one. They agree through the ledger, so a relapse pages once."""

    def __init__(self, ledger: Ledger, tracker: Tracker) -> None:
        self._ledger, self._tracker = ledger, tracker
        self.hand_over: Callable[[str], None] = lambda switch: None  # see `StandIn.hand_over`
        self._spells: dict[str, LossySpell] = {}  # by switch

    def watch(self) -> None:
        """Looks for faults that are back after a passed verification. Raises LedgerUnavailable."""
        picture, alerts = self._tracker.picture(), self._tracker.alerts
        lossy = (name for name in picture.rechecks.keys() & alerts.open if picture.clean_s.get(name, 0) < CLEAN_S)
        self._spells = {name: self._spells.get(name) or LossySpell(picture.rechecks[name]) for name in lossy}
        for name, spell in self._spells.items():
            spell.look(picture.rechecks[name])
        due = {name: spell for name, spell in self._spells.items() if spell.lossy_looks >= spell.due_at_look}
        if not due:
            return
        reports = [codec.decode_model(VerifyReport, result) for result in verifications.results(self._ledger.etcd)]
        for name, spell in due.items():
            if self._handle(alerts.last[name], reports, alerts.lineage.current.id, spell.lately):
                spell.due_at_look, spell.lately = spell.lossy_looks + LOSSY_LOOKS_APART, Tally()

    def _handle(self, alert: Alert, reports: list[VerifyReport], generation: int, lately: Tally) -> bool:
        """Withdraws the passes and pages again. False if the ledger refuses the page for now, as in maintenance."""
        switch = alert.fired.switch
        passes = [report for report in reports if report.open_alerts.get(switch, 0) >= alert.fired.seq]
        for report in passes:
            if report.verdict == "passed":
                answer = f"Withdrawn: it passed, but since then the fault that is alerted on {switch} has come back."
                withdrawn = report.model_copy(update={"verdict": "unknown", "answer": answer, "bound": 1.0})
                verifications.revise(self._ledger.etcd, report.id, codec.encode_model(withdrawn))
        if all(report.open_alerts[switch] < alert.raised.seq for report in passes):
            return True
        claim, update = alert.claim, {"seq": alert.last.seq + 1, "state": "updated", "at": time.time()}
        if claim.loss and not claim.parts:  # of several parts, the probes do not say which they follow
            update |= {"loss": Loss.measured(*lately), "arms": [arm for arm in claim.arms if arm.compares != "rate"]}
        event = claim.model_copy(update=update | {"page": max(claim.page, 1) + 1, "grew": "relapse", "note": None})
        self.hand_over(switch)
        return self._ledger.append_alert(event, generation, is_rise=True) is True
