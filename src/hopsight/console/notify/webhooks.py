"""Sends every alert event to one URL, in the ledger's order, signed as Standard Webhooks describes.

An event is sent only once the one before it was accepted. Any api node may send it, after claiming it in the ledger.
A node that dies or stalls between sending and saying so causes a repeat, with the same `webhook-id`.
"""

import base64
import binascii
import hashlib
import hmac
import json
import time
from datetime import UTC, datetime
from pathlib import Path

from hopsight.config import Webhook, read_secret
from hopsight.console.notify.courier import REQUEST_S, Courier
from hopsight.console.wording import describe_event
from hopsight.inputs import BadInput
from hopsight.ledger.deliveries import Deliveries, Progress
from hopsight.ledger.history import History
from hopsight.records import AlertEvent

IDLE_S = 30.0
CLAIM_S = REQUEST_S + 1.0  # a claim that has stood this long is taken over
CLAIM_POLL_S = 0.2
SHORTEST_KEY_BYTES = 24


class WebhookCourier(Courier):
    kind = "webhook"
    longest_retry_s = 10.0

    def __init__(self, name: str, hook: Webhook, history: History, deliveries: Deliveries) -> None:
        super().__init__(name, hook)
        self._url, self._key = str(hook.url), _read_key(hook.secret_file)
        self._history, self._deliveries = history, deliveries
        self._seen: Progress | None = None
        self._seen_at = 0.0
        self._tried_after: int | None = None  # the position after which this node last tried

    def _step(self) -> None:
        progress = self._deliveries.read(self.name)
        if progress is None:
            self._deliveries.begin(self.name, self._before_open_alerts())
            return
        if progress != self._seen:
            self._seen, self._seen_at = progress, time.monotonic()
        if progress.position != self._tried_after:
            self._clear_trouble()  # another node got it through
        if progress.claimed and time.monotonic() - self._seen_at < CLAIM_S:
            self._stopped.wait(CLAIM_POLL_S)
        elif (events := self._history.alerts(progress.position, IDLE_S, limit=1).events) and (
            claim := self._deliveries.claim(self.name, progress)
        ):
            self._deliver(events[0], claim)

    def _deliver(self, event: AlertEvent, claim: Progress) -> None:
        body = _payload(event)
        self._tried_after = position = claim.position
        try:
            self._post(self._url, _signed_headers(self._key, body, int(time.time())), body)
            position += 1
        finally:  # released after a failure too: another node may be able to reach the receiver
            self._deliveries.release(self.name, claim, position)

    def _before_open_alerts(self) -> int:
        """Where a new webhook starts: it hears of every alert that is open, but not of all history."""
        opened_after: dict[str, int] = {}
        cursor = 0
        while events := self._history.alerts(cursor).events:
            for event in events:
                if event.state == "firing":
                    opened_after[event.switch] = cursor
                elif event.state == "resolved":
                    opened_after.pop(event.switch, None)
                cursor += 1
        return min(opened_after.values(), default=cursor)


def _signed_headers(key: bytes, body: bytes, sent_at: int) -> dict[str, str]:
    """The ID comes from the body, so it is the same on every attempt and from every node."""
    message_id = f"msg_{hashlib.sha256(body).hexdigest()[:32]}"
    signature = hmac.digest(key, f"{message_id}.{sent_at}.".encode() + body, "sha256")
    return {
        "webhook-id": message_id,
        "webhook-timestamp": str(sent_at),
        "webhook-signature": f"v1,{base64.b64encode(signature).decode()}",
    }


def _payload(event: AlertEvent) -> bytes:
    data = {"summary": describe_event(event), **event.model_dump(mode="json", exclude={"recheck"})}
    timestamp = datetime.fromtimestamp(event.at, UTC).isoformat()
    return json.dumps({"type": f"alert.{event.state}", "timestamp": timestamp, "data": data}).encode()


def _read_key(path: Path) -> bytes:
    try:
        key = base64.b64decode(read_secret(path, "secret_file").removeprefix(b"whsec_"), validate=True)
    except binascii.Error:
        key = b""
    if len(key) < SHORTEST_KEY_BYTES:
        raise BadInput(f"{path}: secret_file: expected whsec_ and at least {SHORTEST_KEY_BYTES} bytes in base64")
    return key
