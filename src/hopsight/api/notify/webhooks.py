"""Sends every alert event to one URL, in the ledger's order, signed as Standard Webhooks describes.

An event is sent only once the one before it was accepted or rejected. A rejected one is tried again on the side, until
a later event of its switch is accepted, so each switch's events still come in order.

A crash (see `answers`) may be about the event or the receiver. So the event that was accepted last is repeated: if that
goes through and the new one still does not, it is rejected. Without that sign it is set aside in doubt, and its
switch's later events wait behind it. Either way it is kept until the receiver takes it: see `set_aside`.
An event that the receiver keeps putting off is set aside only if it takes a later one: see `passing`.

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
from collections import Counter
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from typing import Protocol

import structlog

from hopsight.api.notify import passing, set_aside
from hopsight.api.notify.answers import BUSY, REJECTIONS, TOO_MANY, UNKNOWN_TYPE, WAITS, is_crash
from hopsight.api.notify.notifier import REQUEST_S, Notifier, Undelivered
from hopsight.api.notify.recoveries import Message, next_message, untold
from hopsight.api.notify.set_aside import LAST_TRIES, MOST_ASIDE
from hopsight.api.tracker import LostAlert
from hopsight.base.config import Webhook, read_secret
from hopsight.base.inputs import BadInput
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Deliveries, Progress, Rejected
from hopsight.ledger.archive.alert_files import AlertHole
from hopsight.ledger.archive.files import ArchiveUnavailable
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation, Lineage

CLAIM_S = REQUEST_S + 1.0  # a claim that has stood this long is taken over
CLAIM_POLL_S = 0.2
YIELD_S = 2 * CLAIM_POLL_S  # so that a node which was waiting for the claim has it first
SHORTEST_KEY_BYTES = 24

CRASHING_FOR_S = 30.0  # a crash may be about the event or the receiver, so the event first gets some time
DOWN_FOR_S = 600.0  # and so much, if the repeat gets it too: some receivers crash on any repeat
LIMITED_S = 1.1  # TOO_MANY and BUSY may be a limit on its rate, commonly of one a second
RECOVERED_TRIED_S = 1.5  # a receiver may know only alerts, and after a mere outage no page should wait long
RETRY_REJECTED_S, RETRY_UNANSWERED_S = 10.0, 60.0  # the latter may hold every other event for REQUEST_S
LOSS_TOLD_S = 86_400.0
PUT_OFF_FOR_S = 30.0  # between two tries of a later event, while one gets 401, 429 or 503
CHANGING = "position", "rejected", "held", "accepted", "put_off"  # the fields of `Progress` that a delivery changes

log = structlog.get_logger()


class Clock(Protocol):
    """As the module `time`."""

    def monotonic(self) -> float: ...
    def time(self) -> float: ...
    def sleep(self, seconds: float, /) -> None: ...


class WebhookNotifier(Notifier):
    kind = "webhook"
    longest_retry_s = 10.0

    def __init__(
        self,
        name: str,
        hook: Webhook,
        history: History,
        deliveries: Deliveries,
        lost_alerts: Callable[[], dict[str, LostAlert]] = dict,
        clock: Clock = time,
    ) -> None:
        super().__init__(name, hook)
        self._clock = clock
        self._url, self._key = str(hook.url), _read_key(hook.secret_file)
        self._history, self._deliveries, self._lost_alerts = history, deliveries, lost_alerts
        self._seen: Progress | None = None
        self._seen_at, self._reached = 0.0, tuple[object, ...]()
        self._tried_after: tuple[object, ...] | None = None  # the `_place` at which this node last tried
        self._crashed_at, self._crashing_s = math.inf, 0.0  # its last answer there if a crash, and how long those stood
        self._wants_repeat = self._took_repeat = False  # there, to learn whether the receiver is up
        self._was_down = self._was_busy = False  # by its answers there: to a repeat, and to the last new event
        self._unanswered_at = -math.inf  # if this node's last request was
        self._failed_after_s = 0.0  # how long that request took, if it failed
        self._crashes_since_repeat = Counter[int | None]()  # by status
        self._tries_left = math.inf  # for news of the ledger
        self._repeats_until = math.inf
        self._put_off_until: float | None = None  # news of the ledger that keeps failing lets events pass
        self._has_try_to_count = False
        self._put_off_after = 0  # the event that had been accepted last by then
        self._rejected_at: dict[int, float] = {}  # when this node last tried each rejected event
        self._seldom_at = -math.inf  # when it last failed with one that has had its last tries
        self._leading_to: tuple[int, int] | None = None  # the position reached, and that of the event to be sent
        self._led_by: set[int] = set()  # the rejected events that have just had their try before it
        self._cut_short: set[int] = set()  # those whose last turn ended before it reached them
        self._stuck_at, self._pass_at = 0, math.inf  # the event that was last put off, and when to try to pass it
        self._passes_tried = 0

    def _step(self) -> None:
        """A claim is refused once the generation is over, so all that is read before one is of the same."""
        progress, lineage = self._deliveries.read(self.name), self._history.lineage()
        if progress is None:
            self._begin(lineage)
            return
        if progress != self._seen:
            self._seen, self._seen_at = progress, self._clock.monotonic()
        reached = progress.position, progress.told, progress.closed, progress.rejected
        is_newest_aside = any(old.position == progress.position or old.is_in_doubt for old in progress.rejected)
        if (_place(progress) != self._tried_after or reached != self._reached) and not is_newest_aside:
            self._clear_trouble()  # another node got it through, or it was given up
        self._reached = reached
        if not untold(progress, lineage):
            self._put_off_until, self._tries_left = None, math.inf
        self._wants_repeat &= self._clock.monotonic() < self._repeats_until
        if progress.claimed and self._clock.monotonic() - self._seen_at < CLAIM_S:
            self._pause(CLAIM_POLL_S)
        elif (begun := untold(progress, lineage)) and self._clock.monotonic() >= (self._put_off_until or 0):
            self._tell_of(begun, progress)
        elif begun and self._has_try_to_count and progress.accepted:
            self._count_try_if_up(progress, lineage.writer_of("alerts", progress.accepted).id)
        elif self._wants_repeat and self._tried_after == _place(progress) and progress.accepted:
            self._repeat(progress, lineage.writer_of("alerts", progress.accepted).id)
        elif (due := self._next(progress)) and (claim := self._claim_in_turn(progress)):
            led_by, self._led_by = self._led_by, set()
            try:
                self._deliver(*due, claim, lineage.writer_of("alerts", due[0]).id)
            except Undelivered as error:
                if error.status == TOO_MANY:  # or those that lead would use up its limit every time
                    self._led_by = led_by
                self._was_busy = error.status == BUSY
                if error.status in WAITS and self._is_time_to_pass(due[0], progress) and self._pass(due, lineage):
                    return
                raise
            if self._leading_to != (progress.position, due[0]):
                self._led_by = led_by | {due[0]}
                self._pause(LIMITED_S * self._was_busy)

    def _is_time_to_pass(self, position: int, progress: Progress) -> bool:
        """A receiver that is known to put off single events is given no time."""
        now, is_picky = self._clock.monotonic(), any(old.position in progress.put_off for old in progress.rejected)
        if position != self._stuck_at:
            self._stuck_at, self._pass_at = position, now + PUT_OFF_FOR_S
        if is_due := is_picky or now >= self._pass_at:
            self._pass_at = now + PUT_OFF_FOR_S
        return is_due

    def _pass(self, stuck: tuple[int, AlertEvent], lineage: Lineage) -> bool:
        """Whether a later event was accepted. Each attempt takes another, since several may be put off."""
        progress = self._deliveries.read(self.name)
        if not progress or len(progress.held) + len(progress.rejected) >= MOST_ASIDE:
            return False
        if stuck[0] <= progress.position and stuck[0] not in {*dict(progress.held), *(r[0] for r in progress.rejected)}:
            return False  # another node has got it through
        held_back = set_aside.held_back(progress)
        freed = [position for position, switch in progress.held if switch not in held_back][: passing.LOOKED_AHEAD]
        new = self._history.alerts(progress.position, limit=passing.LOOKED_AHEAD).events
        waiting = [*((at, self._event_at(at)) for at in freed), *enumerate(new, progress.position + 1)]
        others = passing.candidates(progress, stuck, waiting)
        if not others or self._history.lineage().current.id != lineage.current.id:
            return False
        if not (claim := self._deliveries.claim(self.name, progress)):
            return False
        (position, event), after = others[-1 - self._passes_tried % len(others)], claim
        self._passes_tried += 1
        try:
            self._send(Message.of(event, lineage.writer_of("alerts", position).id))
            after = passing.after_passing(claim, stuck, waiting, (position, event), self._clock.time())
            self._rejected_at[stuck[0]], self._passes_tried = self._clock.monotonic(), 0
            log.warning(f"webhook {self.name} keeps putting off event {stuck[1].seq} of {stuck[1].switch}")
        except Undelivered:
            return False
        finally:
            self._deliveries.release(self.name, claim, {field: getattr(after, field) for field in CHANGING})
        return True

    def _claim_in_turn(self, progress: Progress) -> Progress | None:
        """A node that had no answer goes last. If only its own path is broken, it would hold each event for seconds."""
        if self._unanswered_at > -math.inf:
            self._pause(YIELD_S)
        return self._deliveries.claim(self.name, progress)

    def _begin(self, lineage: Lineage) -> None:
        """It may only seem new, because the ledger has lost its record. So it is told of a loss that is recent."""
        recent = [
            each.id for each in lineage.generations if each.lost and self._clock.time() - each.id / 1000 < LOSS_TOLD_S
        ]
        told = max((each.id for each in lineage.generations if each.id < min(recent, default=math.inf)), default=0)
        alerts = self._history.alert_state()  # it hears of every alert that is open, but not of all history
        position = min((alerts.fired[switch] - 1 for switch in alerts.open), default=alerts.cursor)
        self._deliveries.begin(self.name, position, lineage.current.id, told, alerts.cursor)

    def _tell_of(self, begun: list[Generation], progress: Progress) -> None:
        alerts = self._history.alert_reader.open_at(progress.position)
        message, sent = next_message(progress, begun, alerts, self._lost_alerts())
        asked_at = self._clock.monotonic()
        if not (claim := self._deliveries.claim(self.name, progress)):
            return
        if (
            self._clock.monotonic() - asked_at > CLAIM_S
        ):  # another may have sent this, and then alerts that it would close
            return
        self._tried_after, reached = _place(progress), progress
        try:
            self._send(message)
            reached = sent
        except Undelivered as error:
            if error.status not in REJECTIONS and self._put_off(message, progress, error):
                return
            self.counters["failed"] += 1
            log.error(f"webhook {self.name} rejected {message.type}, so it may hold alerts that are lost: {error}")
            reached = sent
        finally:  # a repeat must not reopen an alert whose end is set aside, and which this has closed
            accepted = 0 if reached != progress and progress.rejected else progress.accepted
            changes = {"told": reached.told, "closed": reached.closed, "accepted": accepted}
            self._deliveries.release(self.name, claim, changes)
        self._forget_crashes()
        self._put_off_until, self._tries_left, self._has_try_to_count = None, math.inf, False

    def _put_off(self, news: Message, progress: Progress, error: Undelivered) -> bool:
        """Lets later events pass the news. False if it has had its last try. Raises the error if they must wait."""
        is_recovery, was_put_off = news.type == "ledger.recovered", self._put_off_until is not None
        for_s = RECOVERED_TRIED_S if is_recovery else CRASHING_FOR_S
        if not ((was_put_off and error.has_arrived) or self._has_lasted(error.has_arrived, for_s)):
            raise error
        if self._tries_left <= 0 and is_crash(error):
            return False
        self._put_off_after = self._put_off_after if was_put_off else progress.accepted
        is_up = progress.accepted != self._put_off_after
        self._has_try_to_count = is_up and is_crash(error)
        has_timed_out = self._failed_after_s >= REQUEST_S
        self._put_off_until = self._clock.monotonic() + (RETRY_UNANSWERED_S if has_timed_out else RETRY_REJECTED_S)
        may_be_down = error.status in WAITS or not (is_recovery or error.status in UNKNOWN_TYPE)
        if may_be_down and not is_up:
            self._note_trouble(error)
        elif not was_put_off:
            self._forget_crashes()
            self._clear_trouble()
        return True

    def _count_try_if_up(self, progress: Progress, generation: int) -> None:
        """A receiver that refuses the news may have taken a later event, and gone down again."""
        event, self._has_try_to_count = self._event_at(progress.accepted), False
        if not (claim := self._deliveries.claim(self.name, progress)):
            return
        try:
            self._send(Message.of(event, generation))
        except Undelivered as error:
            if error.status not in (*REJECTIONS, TOO_MANY):
                return
        finally:
            self._deliveries.release(self.name, claim, {})
        self._tries_left = min(self._tries_left, LAST_TRIES) - 1

    def _forget_crashes(self) -> None:
        self._crashed_at, self._crashing_s, self._repeats_until = math.inf, 0.0, math.inf
        self._wants_repeat = self._took_repeat = self._was_down = False

    def _repeat(self, progress: Progress, generation: int) -> None:
        event = self._event_at(progress.accepted)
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
            self._wants_repeat, self._took_repeat, self._crashes_since_repeat = False, True, Counter()

    def _event_at(self, position: int) -> AlertEvent:
        return self._history.alerts(position - 1, limit=1).events[0]

    def _next(self, progress: Progress) -> tuple[int, AlertEvent] | None:
        """New events come first, but each just after its switch's that crashed it: the receiver may be back."""
        self._rejected_at = {old.position: self._rejected_at.get(old.position, -math.inf) for old in progress.rejected}
        due = self._due_again(progress)
        new = self._first_untried(progress, 0 if due else RETRY_REJECTED_S)
        if not new and not due:
            return None
        if not new and (retry := max(due)).is_history:
            return retry.position, self._event_at(retry.position)
        position, switch = (new[0], new[1].switch) if new else max(due)[:2]
        if self._leading_to != (progress.position, position):
            self._end_turn_cut_short(progress)
            self._leading_to, self._led_by = (progress.position, position), set()
        earlier = {
            old.position
            for old in progress.rejected
            if old.switch == switch and old.position < position and (old.crashed or old.is_in_doubt or not new)
            if not old.is_history and not (old.tries_left == 0 and position in self._cut_short)
        }
        position = min(earlier - self._led_by, default=position)
        return new if new and new[0] == position else (position, self._event_at(position))

    def _end_turn_cut_short(self, progress: Progress) -> None:
        """Or an event with many before it would always be next, and never reached between two new ones. It keeps its
        place once, and is then not led by those that have had their last tries."""
        self._cut_short &= self._rejected_at.keys()
        if self._leading_to and self._led_by and (old := set_aside.entry_at(progress, self._leading_to[1])):
            if old.tries_left == 0 and old.position in self._cut_short:
                self._rejected_at[old.position] = self._seldom_at = self._clock.monotonic()
            self._cut_short.add(old.position)

    def _due_again(self, progress: Progress) -> list[Rejected]:
        """Those that have had their last tries take turns, since they may be many and stay for good."""
        since = self._clock.monotonic() - RETRY_REJECTED_S
        due = [old for old in progress.rejected if self._rejected_at[old.position] < since]
        if self._clock.monotonic() < self._unanswered_at + RETRY_UNANSWERED_S:
            due = [old for old in due if old.is_in_doubt or (old.crashed and old.tries_left != 0)]
        seldom = sorted((old for old in due if old.tries_left == 0), key=lambda old: self._rejected_at[old.position])
        return [old for old in due if old.tries_left != 0] + seldom[: self._seldom_at < since]

    def _first_untried(self, progress: Progress, wait_s: float) -> tuple[int, AlertEvent] | None:
        held_back = set_aside.held_back(progress)
        if freed := next((position for position, switch in progress.held if switch not in held_back), None):
            return freed, self._event_at(freed)
        if len(progress.held) + len(progress.rejected) >= MOST_ASIDE:
            self._pause(wait_s)
            return None
        try:
            events = self._history.alerts(progress.position, wait_s, limit=1).events
        except AlertHole as hole:
            self._pass_moved(progress, hole.last, hole)
            return None
        except ArchiveUnavailable as trouble:
            if progress.position < progress.began:
                self._pass_moved(progress, progress.began, trouble)
                return None
            self._tried_after = _place(progress)
            self._note_trouble(Undelivered(f"its next event is in the archive: {trouble}", was_sent=False))
            raise
        return (progress.position + 1, events[0]) if events else None

    def _pass_moved(self, progress: Progress, last: int, why: Exception) -> None:
        """No page waits for archived events that are lost, or that are older than the webhook."""
        position = self._history.last_moved_alert(progress.position, last)
        if claim := self._deliveries.claim(self.name, progress):
            log.warning(f"webhook {self.name} skips the events at {progress.position + 1} to {position}: {why}")
            self._deliveries.release(self.name, claim, {"position": position})

    def _deliver(self, position: int, event: AlertEvent, claim: Progress, generation: int = 0) -> None:
        if self._tried_after != _place(claim):
            self._tried_after = _place(claim)
            self._forget_crashes()
        after, was_history = claim, set_aside.is_history(claim, position, event)
        try:
            if position > claim.position and event.switch in set_aside.held_back(claim):
                after = set_aside.after_holding(claim, position, event.switch)
            elif was_history:
                is_answered = self._send_history(position, Message.of(event, generation))
                after = set_aside.after_history(claim, position, is_answered=is_answered)
            else:
                self._send(Message.of(event, generation))
                after = set_aside.after_acceptance(claim, position, event)
                self._rejected_at |= {old.position: -math.inf for old in after.rejected if old.passed_by == position}
        except Undelivered as error:
            after = self._after_refusal(position, event, claim, error)
        finally:  # released after a failure too: another node may be able to reach the receiver
            self._deliveries.release(self.name, claim, {field: getattr(after, field) for field in CHANGING})
        kept = {old.position for old in after.rejected} | {after.accepted, position * was_history}
        if given_up := sorted({old.position for old in claim.rejected if old.passed_by != old.position} - kept):
            log.error(f"webhook {self.name} rejected the events at positions {given_up}, and will not get them again")

    def _send_history(self, position: int, message: Message) -> bool:
        """Whether it was accepted or rejected. No other answer holds up an alert, or makes the receiver count as
        failing: it may not know the type."""
        try:
            self._send(message.as_history())
        except Undelivered as error:
            self.counters["failed"] += 1
            if error.status not in REJECTIONS:
                self._rejected_at[position] = self._seldom_at = self._clock.monotonic()
                return False
            log.error(f"webhook {self.name} rejected the event at position {position}, and will not get it again")
        return True

    def _after_refusal(self, position: int, event: AlertEvent, claim: Progress, error: Undelivered) -> Progress:
        """Raises the error if that is about the receiver."""
        is_retry, crashed = set_aside.entry_at(claim, position) is not None, is_crash(error)
        crashed |= is_retry and error.status in WAITS and position in claim.put_off
        if not (error.status in REJECTIONS or (crashed if is_retry else self._has_lasted(crashed, CRASHING_FOR_S))):
            raise error
        is_in_doubt = crashed and not (is_retry or self._took_repeat)
        if is_in_doubt and claim.accepted and self._clock.monotonic() < self._repeats_until:
            self._repeats_until = min(self._repeats_until, self._clock.monotonic() + DOWN_FOR_S - CRASHING_FOR_S)
            self._wants_repeat = True
            self._note_trouble(error)
            return claim
        if not is_retry:
            self._crashes_since_repeat[error.status] += 1
            if crashed and not is_in_doubt and self._crashes_since_repeat[error.status] < LAST_TRIES:
                self._pause(LIMITED_S)
                return claim
            log.warning(f"webhook {self.name} rejected event {event.seq} of {event.switch}: {error}")
        self._rejected_at[position] = self._clock.monotonic()
        after = set_aside.after_refusal(
            claim, position, event, crashed=crashed, is_in_doubt=is_in_doubt, now=self._clock.time()
        )
        has_own_turn = self._leading_to == (claim.position, position)  # those that lead are a part of another's
        self._cut_short.discard(position * has_own_turn)
        if has_own_turn and any(old.position == position and old.tries_left == 0 for old in claim.rejected):
            self._seldom_at = self._clock.monotonic()
        in_doubt = {old.position for old in after.rejected if old.is_in_doubt}
        if position in in_doubt:  # it has taken nothing since, so it may take nothing
            self._note_trouble(error)
        else:
            self.counters["failed"] += 1
            leads_new = is_retry and self._leading_to and not set_aside.entry_at(claim, self._leading_to[1])
            if not (in_doubt or leads_new):  # the new event's own failures count, and slow its retries
                self._clear_trouble()
        return after

    def _send(self, message: Message) -> None:
        timestamp = datetime.fromtimestamp(message.at, UTC).isoformat()
        body = json.dumps({"type": message.type, "timestamp": timestamp, "data": message.data}).encode()
        asked_at, self._unanswered_at, self._failed_after_s = self._clock.monotonic(), -math.inf, 0.0
        try:
            self._post(self._url, _signed_headers(self._key, body, int(self._clock.time())), body)
        except Undelivered as error:
            if error.status is None:
                self._unanswered_at = self._clock.monotonic()
            self._failed_after_s = self._clock.monotonic() - asked_at
            raise

    def _has_lasted(self, is_failing: bool, for_s: float) -> bool:
        """Counts the time from each such failure to the next answer, and that which the first took."""
        now = self._clock.monotonic()
        self._crashing_s += max(self._failed_after_s * is_failing, now - self._crashed_at)
        self._crashed_at = now if is_failing else math.inf
        return is_failing and self._crashing_s > for_s

    def _pause(self, seconds: float) -> None:
        self._clock.sleep(seconds)


def _place(progress: Progress) -> tuple[object, ...]:
    """It changes whenever an event has had its turn."""
    return progress.position, progress.held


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
