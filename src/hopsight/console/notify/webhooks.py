"""Sends every alert event to one URL, in the ledger's order, signed as Standard Webhooks describes.

An event is sent only once the one before it was accepted or rejected. A rejected one is tried again on the side, until
a later event of its switch is accepted, so each switch's events still come in order.

A 500 may be about the event or the receiver. So the event that was accepted last is repeated: if that goes through and
the new one still does not, it is rejected. Without that sign it is set aside in doubt, and has a last try just before
its switch's next.

Any api node may send, after claiming the attempt in the ledger. A node that dies or stalls between sending and saying
so causes a repeat, with the same `webhook-id`. Where the ledger began a generation, see `recoveries`.
"""

import base64
import binascii
import hashlib
import hmac
import json
import math
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path

import structlog

from hopsight.config import Webhook, read_secret
from hopsight.console.notify.courier import REQUEST_S, Courier, Undelivered
from hopsight.console.notify.recoveries import Message, next_message, untold
from hopsight.console.tracker import LostAlert
from hopsight.inputs import BadInput
from hopsight.ledger.alert_state import AlertState
from hopsight.ledger.deliveries import Deliveries, Progress, Rejected
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation, Lineage
from hopsight.records import AlertEvent

CLAIM_S = REQUEST_S + 1.0  # a claim that has stood this long is taken over
CLAIM_POLL_S = 0.2
SHORTEST_KEY_BYTES = 24

# Any other answer, such as 401, 404, 429 or 503, is about the receiver, and the next event would get it too.
REJECTIONS = {400, 406, 409, 412, 413, 415, 417, 422, 424, 451}
CRASH, CRASHING_FOR_S = 500, 30.0  # this may be about either, so the event first gets some time
DOWN_FOR_S = 600.0  # and so much, if the repeat gets it too: some receivers crash on any repeat
TOO_MANY, BUSY, LIMITED_S = 429, 503, 1.1  # either may be a limit on its rate, commonly of one a second
LAST_TRIES = 6  # once the receiver has taken something else: a part of it may still be down
# A receiver that knows only alerts may answer so to news of the ledger. After a mere outage, no page waits long.
UNKNOWN_TYPE, RECOVERED_TRIED_S = {404, 405, CRASH, 501}, 1.5
RETRY_REJECTED_S = 10.0
LOSS_TOLD_S = 86_400.0
MOST_REJECTED, REJECTED_KEPT_S = 100, 86_400.0

log = structlog.get_logger()


class WebhookCourier(Courier):
    kind = "webhook"
    longest_retry_s = 10.0

    def __init__(
        self,
        name: str,
        hook: Webhook,
        history: History,
        deliveries: Deliveries,
        lost_alerts: Callable[[], dict[str, LostAlert]] = dict,
    ) -> None:
        super().__init__(name, hook)
        self._url, self._key = str(hook.url), _read_key(hook.secret_file)
        self._history, self._deliveries, self._lost_alerts = history, deliveries, lost_alerts
        self._seen: Progress | None = None
        self._seen_at, self._reached = 0.0, tuple[object, ...]()
        self._tried_after: int | None = None  # the position after which this node last tried
        self._crashed_at, self._crashing_s = math.inf, 0.0  # its last answer there if CRASH, and how long those stood
        self._wants_repeat = self._took_repeat = False  # there, to learn whether the receiver is up
        self._was_down = self._was_busy = False  # by its answers there: to a repeat, and to the last new event
        self._crashes_since_repeat, self._tries_left = 0, math.inf  # the latter for news of lost writes
        self._repeats_until = math.inf
        self._put_off_until: float | None = None  # news of lost writes that keeps getting CRASH lets events pass
        self._rejected_at: dict[int, float] = {}  # when this node last tried each rejected event
        self._leading_to: tuple[int, int] | None = None  # the position reached, and that of the event to be sent
        self._led_by: set[int] = set()  # the rejected events that have just had their try before it

    def _step(self) -> None:
        """A claim is refused once the generation is over, so all that is read before one is of the same."""
        progress, lineage = self._deliveries.read(self.name), self._history.lineage()
        if progress is None:
            self._begin(lineage)
            return
        if progress != self._seen:
            self._seen, self._seen_at = progress, time.monotonic()
        reached = progress.position, progress.told, progress.closed, progress.rejected
        is_newest_aside = any(old.position == progress.position for old in progress.rejected)
        if (progress.position != self._tried_after or reached != self._reached) and not is_newest_aside:
            self._clear_trouble()  # another node got it through, or it was given up
        self._reached = reached
        if not untold(progress, lineage):
            self._put_off_until, self._tries_left = None, math.inf
        self._wants_repeat &= time.monotonic() < self._repeats_until
        if progress.claimed and time.monotonic() - self._seen_at < CLAIM_S:
            self._stopped.wait(CLAIM_POLL_S)
        elif (begun := untold(progress, lineage)) and time.monotonic() >= (self._put_off_until or 0):
            self._tell_of(begun, progress)
        elif self._wants_repeat and self._tried_after == progress.position and progress.accepted:
            self._repeat(progress, lineage.writer_of("alerts", progress.accepted).id)
        elif (due := self._next(progress)) and (claim := self._deliveries.claim(self.name, progress)):
            led_by, self._led_by = self._led_by, set()
            try:
                self._deliver(*due, claim, lineage.writer_of("alerts", due[0]).id)
            except Undelivered as error:
                if error.status == TOO_MANY:  # or those that lead would use up its limit every time
                    self._led_by = led_by
                self._was_busy = error.status == BUSY
                raise
            if self._leading_to != (progress.position, due[0]):
                self._led_by = led_by | {due[0]}
                self._stopped.wait(LIMITED_S * self._was_busy)

    def _begin(self, lineage: Lineage) -> None:
        """It may only seem new, because the ledger has lost its record. So it is told of a loss that is recent."""
        recent = [each.id for each in lineage.generations if each.lost and time.time() - each.id / 1000 < LOSS_TOLD_S]
        told = max((each.id for each in lineage.generations if each.id < min(recent, default=math.inf)), default=0)
        self._deliveries.begin(self.name, self._before_open_alerts(), lineage.current.id, told)

    def _tell_of(self, begun: list[Generation], progress: Progress) -> None:
        alerts = self._alerts_at(progress.position)
        message, sent = next_message(progress, begun, alerts, self._lost_alerts())
        asked_at = time.monotonic()
        if not (claim := self._deliveries.claim(self.name, progress)):
            return
        if time.monotonic() - asked_at > CLAIM_S:  # another may have sent this, and then alerts that it would close
            return
        self._tried_after, reached = progress.position, progress
        try:
            self._send(message)
            reached = sent
        except Undelivered as error:
            statuses = UNKNOWN_TYPE if message.type.startswith("ledger.") else {CRASH}
            for_s = RECOVERED_TRIED_S if message.type == "ledger.recovered" else CRASHING_FOR_S
            is_in_doubt = error.status == CRASH and message.type != "ledger.recovered"
            was_put_off = is_in_doubt and self._put_off_until is not None
            if not (error.status in REJECTIONS or was_put_off or self._keeps_answering(error, statuses, for_s)):
                raise
            self._tries_left = min(self._tries_left - 1, LAST_TRIES if was_put_off and progress.accepted else math.inf)
            if is_in_doubt and self._tries_left > 0 and time.time() - message.at < LOSS_TOLD_S:
                self._put_off_until = time.monotonic() + RETRY_REJECTED_S
                if math.isinf(self._tries_left):
                    self._note_trouble(error)
                return
            self.counters["failed"] += 1
            log.error(f"webhook {self.name} rejected {message.type}, so it may hold alerts that are lost: {error}")
            reached = sent
        finally:
            self._deliveries.release(self.name, claim, {"told": reached.told, "closed": reached.closed, "accepted": 0})
        self._forget_crashes()
        self._put_off_until, self._tries_left = None, math.inf

    def _forget_crashes(self) -> None:
        self._crashed_at, self._crashing_s, self._repeats_until = math.inf, 0.0, math.inf
        self._wants_repeat = self._took_repeat = self._was_down = False

    def _repeat(self, progress: Progress, generation: int) -> None:
        event = self._history.alerts(progress.accepted - 1, limit=1).events[0]
        if not (claim := self._deliveries.claim(self.name, progress)):
            return
        try:
            self._send(Message.of(event, generation))
        except Undelivered as error:
            if error.status not in REJECTIONS:
                self._wants_repeat = error.status in (TOO_MANY, BUSY)
                self._was_down |= not self._wants_repeat
                raise
        finally:
            self._deliveries.release(self.name, claim, {})
        if self._was_down:  # so the 500s until now said nothing about the event, and a part of it may be down still
            self._crashed_at, self._crashing_s, self._wants_repeat, self._was_down = math.inf, 0.0, False, False
        else:
            self._wants_repeat, self._took_repeat, self._crashes_since_repeat = False, True, 0

    def _alerts_at(self, position: int) -> AlertState:
        alerts = AlertState()
        while events := self._history.alerts(alerts.cursor).events[: position - alerts.cursor]:
            alerts = alerts.followed_by(events)
        return alerts

    def _next(self, progress: Progress) -> tuple[int, AlertEvent] | None:
        """New events come first, but each just after its switch's that are in doubt: the receiver may be back."""
        self._rejected_at = {old.position: self._rejected_at.get(old.position, -math.inf) for old in progress.rejected}
        due = [
            old for old in progress.rejected if time.monotonic() - self._rejected_at[old.position] > RETRY_REJECTED_S
        ]
        new = self._history.alerts(progress.position, 0 if due else RETRY_REJECTED_S, limit=1).events
        if not new and not due:
            return None
        position, switch = (progress.position + 1, new[0].switch) if new else max(due)[:2]
        if self._leading_to != (progress.position, position):
            self._leading_to, self._led_by = (progress.position, position), set()
        earlier = {
            old.position
            for old in progress.rejected
            if old.switch == switch and old.position < position and (old.is_in_doubt or not new)
        }
        position = min(earlier - self._led_by, default=position)
        is_new = position > progress.position
        return position, (new if is_new else self._history.alerts(position - 1, limit=1).events)[0]

    def _deliver(self, position: int, event: AlertEvent, claim: Progress, generation: int = 0) -> None:
        reached, rejected, accepted = claim.position, claim.rejected, claim.accepted
        if self._tried_after != reached:
            self._tried_after = reached
            self._forget_crashes()
        try:
            self._send(Message.of(event, generation))
            reached, accepted = max(reached, position), position
            if passed := [old.position for old in rejected if old.switch == event.switch and old.position < position]:
                log.error(f"webhook {self.name} took a later event of {event.switch}, and will not be sent {passed}")
            rejected = tuple(old for old in rejected if old.switch != event.switch or old.position > position)
        except Undelivered as error:
            is_retry = position <= reached
            keeps_crashing = error.status == CRASH if is_retry else self._keeps_crashing(error)
            if not (error.status in REJECTIONS or keeps_crashing):
                raise
            was_in_doubt = Rejected(position, event.switch, True) in rejected and accepted < position
            is_in_doubt = error.status == CRASH and (was_in_doubt if is_retry else not self._took_repeat)
            if is_in_doubt and not is_retry and accepted and time.monotonic() < self._repeats_until:
                self._repeats_until = min(self._repeats_until, time.monotonic() + DOWN_FOR_S - CRASHING_FOR_S)
                self._wants_repeat = True
                self._note_trouble(error)
                return
            self._crashes_since_repeat += not is_retry
            if error.status == CRASH and not (is_retry or is_in_doubt) and self._crashes_since_repeat < LAST_TRIES:
                self._stopped.wait(LIMITED_S)
                return
            if not is_retry:
                log.warning(f"webhook {self.name} rejected event {event.seq} of {event.switch}: {error}")
            reached = max(reached, position)
            rejected = self._set_aside(Rejected(position, event.switch, is_in_doubt), event, rejected)
            if is_in_doubt:  # it has taken nothing newer, so it may take nothing
                self._note_trouble(error)
            else:
                self.counters["failed"] += 1
                if not any(old.is_in_doubt and old.position > accepted for old in rejected):
                    self._clear_trouble()
        finally:  # released after a failure too: another node may be able to reach the receiver
            changes = {"position": reached, "rejected": rejected, "accepted": accepted}
            self._deliveries.release(self.name, claim, changes)

    def _send(self, message: Message) -> None:
        timestamp = datetime.fromtimestamp(message.at, UTC).isoformat()
        body = json.dumps({"type": message.type, "timestamp": timestamp, "data": message.data}).encode()
        self._post(self._url, _signed_headers(self._key, body, int(time.time())), body)

    def _keeps_crashing(self, error: Undelivered) -> bool:
        return self._keeps_answering(error, {CRASH}, CRASHING_FOR_S)

    def _keeps_answering(self, error: Undelivered, statuses: set[int], for_s: float) -> bool:
        now = time.monotonic()
        self._crashing_s += max(0.0, now - self._crashed_at)
        self._crashed_at = now if error.status in statuses else math.inf
        return error.status in statuses and self._crashing_s > for_s

    def _set_aside(self, this: Rejected, event: AlertEvent, rejected: tuple[Rejected, ...]) -> tuple[Rejected, ...]:
        self._rejected_at[this.position] = time.monotonic()
        kept = sorted([*(old for old in rejected if old.position != this.position), this])
        given_up = [this] if time.time() - event.at > REJECTED_KEPT_S else kept[:-MOST_REJECTED]
        for old in given_up:
            log.error(f"webhook {self.name} will not be sent the event at position {old.position} again")
        return tuple(old for old in kept if old not in given_up)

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


def _read_key(path: Path) -> bytes:
    try:
        key = base64.b64decode(read_secret(path, "secret_file").removeprefix(b"whsec_"), validate=True)
    except binascii.Error:
        key = b""
    if len(key) < SHORTEST_KEY_BYTES:
        raise BadInput(f"{path}: secret_file: expected whsec_ and at least {SHORTEST_KEY_BYTES} bytes in base64")
    return key
