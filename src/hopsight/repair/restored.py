"""Pages again for an alert that a restore has brought back, once its fault is found, unless it never ended.

Its resolution may be among the lost writes. Its receivers then hold it for over, and its acknowledgement was for an
earlier fault. Receivers hear of an end only from an api node, so it takes all of those to rule that out: one that saw
no end may have been cut off before it. Each that ran across the loss, and saw none, notes so in the ledger.
"""

import math
import time
from collections.abc import Callable, Iterable

from hopsight.ledger import keys
from hopsight.ledger.alerts.state import FOUND_AGAIN, Alert, AlertState
from hopsight.ledger.client import Ledger
from hopsight.ledger.etcd.calls import get, put
from hopsight.ledger.rollback import in_generation
from hopsight.status.tracker import Tracker

LOOK_S = 0.25  # chosen: a page waits for the next look, which reads nothing unless there is such an alert
OTHERS_S = 8.0  # chosen: for the other nodes to find the restored ledger; several tries, and under the 10 s for a page


class RestoredAlerts:
    """Every api node runs one, on one thread. They agree through the ledger, so an alert pages again once."""

    def __init__(self, ledger: Ledger, tracker: Tracker, node: str, apis: Iterable[str]) -> None:
        self._ledger, self._tracker, self._node, self._apis = ledger, tracker, node, {node, *apis}
        self.hand_over: Callable[[str], None] = lambda switch: None  # see `StandIn.hand_over`
        self._lasted: set[tuple[int, str]] = set()  # each switch after the ID of the loss that its alert outlasted
        self._refused: set[tuple[int, str]] = set()  # the ledger has refused their new page, as in maintenance
        self._noted_at: dict[tuple[int, str], float] = {}  # when this node noted that it saw no end

    def keep_their_page(self, alerts: AlertState) -> set[str]:
        """The switches whose restored alert is not about to get a new page. Thread-safe."""
        return {switch for loss, switch in self._lasted | self._refused if loss == _last_loss(alerts)}

    def watch(self) -> None:
        """Raises LedgerUnavailable."""
        alerts = self._tracker.alerts
        before, loss = self._tracker.before_going_back or AlertState(), _last_loss(alerts)
        for switch in sorted(alerts.restored() - {switch for each, switch in self._lasted if each == loss}):
            has_ended = _has_ended(alerts.last[switch], before)
            if (
                not has_ended
                and (loss, switch) not in self._noted_at
                and self._saw_it_last(alerts.last[switch], before)
            ):
                note = put(_key(switch, self._node), keys.checked_digits(loss))
                self._ledger.etcd.txn([in_generation(alerts.lineage.current.id)], [note])
                self._noted_at[loss, switch] = time.monotonic()
            awaits_others = time.monotonic() < self._noted_at.get((loss, switch), -math.inf) + OTHERS_S
            if not (awaits_others or switch in self._tracker.picture().standing):
                continue
            if not has_ended and self._did_all_see_it_last(switch, loss):
                self._lasted |= {(loss, switch)}
            elif awaits_others:
                continue
            elif not self._page(alerts, switch) and switch in self._tracker.confirmed_alerts().restored():
                self._refused |= {(loss, switch)}

    def _did_all_see_it_last(self, switch: str, loss: int) -> bool:
        notes = self._ledger.etcd.read(*(get(_key(switch, node)) for node in self._apis))
        return all(keys.number_held(note) == loss for note in notes)

    def _saw_it_last(self, alert: Alert, before: AlertState) -> bool:
        """Whether this node knew the alert just before the loss, with no doubt left from an earlier one."""
        switch = alert.fired.switch
        is_sure = switch not in before.restored() or (_last_loss(before), switch) in self._lasted
        return is_sure and switch in before.open and before.last[switch].fired == alert.fired

    def _page(self, alerts: AlertState, switch: str) -> bool:
        alert = alerts.last[switch]
        update = {"seq": alert.last.seq + 1, "state": "updated", "at": time.time(), "note": FOUND_AGAIN}
        event = alert.claim.model_copy(update=update | {"page": max(alert.claim.page, 1) + 1, "grew": "relapse"})
        self.hand_over(switch)
        return self._ledger.append_alert(event, alerts.lineage.current.id, is_rise=True) is True


def _key(switch: str, node: str) -> bytes:
    return keys.named(keys.OUTLASTED, f"{switch} {node}")


def _has_ended(alert: Alert, before: AlertState) -> bool:
    """Whether the lost events told of the alert's end, or of a return of its fault."""
    lost = (event for own in before.alerts_of(alert.fired.switch) for event in own.events if event.seq > alert.last.seq)
    return any(event.state in ("resolved", "firing") or event.grew == "relapse" for event in lost)


def _last_loss(alerts: AlertState) -> int:
    return loss.id if (loss := alerts.lineage.last_loss) else 0
