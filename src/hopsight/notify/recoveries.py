"""What a webhook is told when the ledger has begun a generation: see `ledger/lineage.py`.

The record of what it was sent goes back with the ledger, and if every node has been restarted nobody knows that it
did. So after any recovery it is told which alerts are open. An api node that remembers lost ones resolves those first.
"""

import json
from collections.abc import Mapping
from datetime import UTC, datetime
from typing import Any, NamedTuple

from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Progress
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.status.tracker import LostAlert
from hopsight.status.wording import describe_event

LOST = "the ledger went back and lost it. If the fault lasts, it is alerted again"
WENT_BACK = "The ledger was restored or has lost writes. Close every alert that is not listed as open."
RECOVERED = "The ledger was down, and no write is known to be lost. Close every alert that is not listed as open."
NEW = "This webhook is new to the ledger. Close every alert that is not listed as open."
# Only the localizers need these.
UNSENT: dict[str, Any] = dict.fromkeys(["signature_peer", "signature_missed", "signature_classes", "open_faults"], True)


class Message(NamedTuple):
    type: str
    at: float
    data: dict[str, Any]

    @classmethod
    def of(cls, event: AlertEvent, generation: int) -> "Message":
        """An event's message. Its `webhook-id` hashes all this, so an event must read the same in every release."""
        fields = event.model_dump(mode="json", exclude=UNSENT | {"parts": {"__all__": UNSENT}})
        for part in (fields, *fields["parts"]):
            if not part["arms"]:  # as in an event that was stored before alerts had any
                del part["arms"]
        if not event.has_unlocated_loss:
            del fields["has_unlocated_loss"]
        data = {"summary": describe_event(event), **fields, "generation": generation}
        return cls(f"alert.{event.state}", event.at, data)

    @classmethod
    def of_missed(cls, first: int, last: int, generation: int) -> "Message":
        summary = f"The archive has lost the feed's events {first} to {last}, which are of alerts that are over."
        data = {"summary": summary, "generation": generation, "first": first, "last": last}
        return cls("ledger.events_lost", generation / 1000, data)

    @property
    def body(self) -> bytes:
        timestamp = datetime.fromtimestamp(self.at, UTC).isoformat()
        return json.dumps({"type": self.type, "timestamp": timestamp, "data": self.data}).encode()

    def as_history(self) -> "Message":
        """The message with no `state` of its own, so that no receiver takes it for its switch's present state. It is
        for the events that ebbdb235 let others overtake."""
        which = {name: self.data[name] for name in ("switch", "seq", "generation")}
        data = {"summary": f"Sent late, and over since: {self.data['summary']}", **which, "event": self.data}
        return Message(self.type.replace("alert.", "history."), self.at, data)


def untold(progress: Progress, lineage: Lineage) -> list[Generation]:
    """The generations that began before the webhook's next event. A new webhook is first told of the one in which it
    began."""
    if progress.is_new:
        return [Generation(id=progress.told)]
    return [generation for generation in lineage.after(progress.told) if generation.alerts <= progress.position]


def next_message(
    progress: Progress, begun: list[Generation], alerts: AlertState, lost: Mapping[str, LostAlert]
) -> tuple[Message, Progress]:
    """The next message about a generation, and the progress once it is sent. `alerts` are as of the webhook's position,
    or of where a new one began."""
    newest = begun[-1]
    for switch, (generation, alert) in sorted(lost.items()):
        if progress.told <= generation < newest.id and switch not in alerts.open and switch not in progress.closed:
            end = {"seq": alert.last.seq + 1, "state": "resolved", "at": newest.id / 1000, "note": LOST, "evidence": []}
            closed = progress.model_copy(update={"closed": (*progress.closed, switch)})
            return Message.of(alert.claim.model_copy(update=end), generation), closed
    kind, summary = ("went_back", WENT_BACK) if any(each.lost for each in begun) else ("recovered", RECOVERED)
    still_open = [
        {"switch": alert.last.switch, "seq": alert.last.seq, "state": alert.state, "severity": alert.claim.severity}
        | {"summary": describe_event(alert.claim)}
        for alert in alerts.worst_first()
    ]
    data = {"summary": NEW if progress.is_new else summary, "generation": newest.id, "open": still_open}
    told = progress.model_copy(update={"told": newest.id, "closed": ()})
    return Message(f"ledger.{kind}", newest.id / 1000, data), told
