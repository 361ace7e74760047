"""Sends every alert event to one URL, signed as Standard Webhooks describes.

While the receiver takes them, they go one at a time in the ledger's order. One that it fails on holds back only its own
switch's: see `queues`.

Any api node may send, after claiming the attempt in the ledger. A node that dies or stalls between sending and saying
so causes a repeat, with the same `webhook-id`. Where the ledger began a generation, see `recoveries`.
"""

import hashlib
import math
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Protocol

import structlog

from hopsight.base.config import Webhook
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Deliveries, Progress
from hopsight.ledger.archive.alert_files import AlertHole
from hopsight.ledger.archive.files import ArchiveUnavailable
from hopsight.ledger.client import ALERTS_PER_READ
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Lineage
from hopsight.notify.backlog import Backlog, refilled
from hopsight.notify.flights import Answer, Flights
from hopsight.notify.notifier import Notifier, Undelivered
from hopsight.notify.progress import after_acceptance, after_missing, after_rejection, after_telling_missed, is_history
from hopsight.notify.queues import BUSY, RETRY_S, Kind, Queues, Turn, heads
from hopsight.notify.recoveries import Message, next_message, untold
from hopsight.notify.signing import read_key, signed_headers
from hopsight.status.tracker import LostAlert

ANSWER_S = 15.0  # given: Standard Webhooks asks for 15 to 30
CLAIM_S, RENEW_S = 6.0, 2.0  # chosen: a claim that has stood this long is taken over, so a node that waits renews it
CLAIM_POLL_S = 0.2
YIELD_S = 2 * CLAIM_POLL_S  # so that a node which was waiting for the claim has it first
UNREACHED_S = 60.0  # chosen: for a rejected event at a node that cannot connect, since a try holds the claim so long
LOSS_TOLD_S = 86_400.0
CLOSING_TRIED_S = 60.0  # chosen: for the rejected end of a lost alert, since the news that also closes it comes next
LONGEST_WAIT_S = 3600.0  # chosen: whatever `Retry-After` says
REJECTIONS = {400, 406, 409, 412, 413, 415, 417, 422, 424, 451}  # the message is at fault
GONE = 410

log = structlog.get_logger()


class Clock(Protocol):
    """The parts of the module `time` that a notifier uses."""

    def monotonic(self) -> float: ...
    def time(self) -> float: ...
    def sleep(self, seconds: float, /) -> None: ...


class WebhookNotifier(Notifier):
    kind = "webhook"
    longest_retry_s, answer_s = RETRY_S, ANSWER_S

    def __init__(
        self,
        name: str,
        hook: Webhook,
        history: History,
        deliveries: Deliveries,
        lost_alerts: Callable[[], dict[str, LostAlert]] = dict,
        clock: Clock = time,
        flights: Flights | None = None,
    ) -> None:
        """Without `flights`, the notifier waits for each answer."""
        super().__init__(name, hook)
        self._clock, self._flights = clock, flights
        self._url, self._key = str(hook.url), read_key(hook.secret_file)
        self._url_digest = hashlib.sha256(self._url.encode()).hexdigest()[:16]  # a URL may hold a secret
        self._history, self._deliveries, self._lost_alerts = history, deliveries, lost_alerts
        self._backlog, self._queues = Backlog(), Queues()
        self._seen: Progress | None = None
        self._seen_at = self._sent_at = self._refill_at = -math.inf
        self._waited_s = 0.0  # of what `Retry-After` asked for, before this node started
        self._own_claim: str | None = None
        self._landed: Answer | None = None  # until the ledger has it
        self._failing: Turn | None = None  # the message that `trouble` is about
        self._took_event = False  # while it fails on news of the ledger
        self._was_reached = True  # by this node's last request
        self._taken_at = math.inf  # since when another node has had the claim

    @property
    def is_up(self) -> bool | None:
        """None also while another node keeps the claim for longer than an answer may take. Only that one can say."""
        return None if super().is_up and self._is_shut_out else super().is_up

    @property
    def detour(self) -> str | None:
        """The trouble of the node that keeps the claim from this one."""
        return self._seen.trouble if self._seen and self._is_shut_out else None

    @property
    def _is_shut_out(self) -> bool:
        return self._clock.monotonic() - self._taken_at > ANSWER_S

    def _step(self) -> None:
        """Takes the webhook's next turn. A claim is refused once the generation is over, so all that is read before one
        is of the same."""
        progress, lineage = self._deliveries.read(self.name), self._history.lineage()
        if progress is None:
            self._begin(lineage)
            return
        if progress != self._seen:
            self._waited_s = (
                max(0, self._clock.time() - progress.asked_at) if progress.asked_at and not self._seen else 0
            )
            self._seen, self._seen_at = progress, self._clock.monotonic()
        unchanged_s = self._clock.monotonic() - self._seen_at
        self._landed = self._landed or (self._flights.landed() if self._flights else None)
        is_taken = progress.claimed not in (None, self._own_claim) and unchanged_s < CLAIM_S
        self._taken_at = min(self._taken_at, self._clock.monotonic()) if is_taken else math.inf
        left_s = progress.retry_after_s * (progress.asked_by in ("", self._url_digest)) - self._waited_s - unchanged_s
        if is_taken:
            self._pause(CLAIM_POLL_S)
        elif self._landed:
            self._claiming(progress, partial(self._after, self._landed))
        elif self._flying and unchanged_s > RENEW_S:
            self._claiming(progress, lambda claim: claim)
        elif left_s > 0:
            self.trouble = f"webhook {self.name} is not getting alerts: it asked to wait {progress.retry_after_s:.0f} s"
            self._failing = self._failing or Turn(Kind.event)
            self._pause(min(max(left_s, 0.001), CLAIM_POLL_S if self._flying else RETRY_S))
        else:
            self._take_turn(progress, lineage)

    @property
    def _flying(self) -> list[Turn]:
        return [*self._flights.flying] if self._flights else []

    def _claiming(self, progress: Progress, change: Callable[[Progress], Progress]) -> None:
        """Claims the webhook, unless the record has changed since it was read. The claim is kept while a request is in
        flight."""
        if claim := self._deliveries.claim(self.name, progress):
            after, self._own_claim = claim, claim.claimed
            try:
                after = change(claim)
            finally:  # released after a failure too: another node may be able to reach the receiver
                changes = {field: value for field, value in after if value != getattr(claim, field)}
                changes["claimed"] = claim.claimed if self._flying else None
                self._deliveries.release(
                    self.name, claim, changes | {"trouble": self.trouble if self._flying else None}
                )

    def _begin(self, lineage: Lineage) -> None:
        """Begins a webhook's record. It may only seem new, because the ledger has lost that or was founded anew. So it
        is told of a loss that is recent, and otherwise which alerts are open."""
        recent = [
            each.id for each in lineage.generations if each.lost and self._clock.time() - each.id / 1000 < LOSS_TOLD_S
        ]
        told = max((each.id for each in lineage.generations if each.id < min(recent, default=math.inf)), default=0)
        alerts = self._history.alert_state()  # it hears of every alert that is open, but not of all history
        position = min((alerts.fired[switch] - 1 for switch in alerts.open), default=alerts.cursor)
        self._deliveries.begin(self.name, position, lineage.current.id, told, alerts.cursor, is_new=not recent)

    def _take_turn(self, progress: Progress, lineage: Lineage) -> None:
        due_at, turn = self._next(progress, lineage)
        while not self._queues.is_new(turn) and self._read_ahead(progress):
            due_at, turn = self._next(progress, lineage)
        if not self._queues.is_new(turn) and self._refill(progress):
            return
        begins = min((g.alerts for g in lineage.after(progress.told) if g.alerts > progress.position), default=None)
        if not turn or due_at > self._clock.monotonic():
            self._idle(progress, due_at)
        elif self._flying and not self._may_overlap():
            self._pause(CLAIM_POLL_S)
        elif begins and turn.position > begins:  # the news of that generation comes first
            self._claiming(progress, lambda claim: self._backlog.passed_to(claim, begins))
        else:
            if not self._was_reached:  # if only its own path is broken, it would hold each event for seconds
                self._pause(YIELD_S)
            self._claiming(progress, partial(self._try, turn, lineage, self._clock.monotonic()))

    def _may_overlap(self) -> bool:
        """Whether a request may begin beside those in flight. A node that cannot connect must let go of its claim."""
        waited_s = self._clock.monotonic() - self._sent_at
        return self._was_reached and self._flights is not None and waited_s >= 2 * self._flights.usual_s

    def _next(self, progress: Progress, lineage: Lineage) -> tuple[float, Turn | None]:
        turns = [*heads(progress, self._backlog.firsts(progress), bool(untold(progress, lineage)))]
        if self._failing and self._failing not in turns:  # another node got it through
            self._failing = None
            self._clear_trouble()
        return self._queues.next(turns, self._flying, self._clock.monotonic())

    def _idle(self, progress: Progress, due_at: float) -> None:
        if self._deliveries.read(self.name) == progress:
            wait_s = min(due_at - self._clock.monotonic(), CLAIM_POLL_S if self._flying else RETRY_S)
            self._history.alerts(self._backlog.read_to, wait_s, limit=1)

    def _read_ahead(self, progress: Progress) -> bool:
        """Whether there were more events. No page waits for archived ones that are lost, or older than the webhook."""
        start = self._backlog.read_to
        try:
            self._backlog.add(self._events_after(start, many=bool(self._backlog.firsts(progress) or progress.spilled)))
        except AlertHole as hole:
            self._claiming(progress, partial(self._skip, start, self._history.last_moved_alert(start, hole.last), hole))
        except ArchiveUnavailable as trouble:
            if start >= progress.began:
                self._note_trouble(Undelivered(f"its next event is in the archive: {trouble}"))
                raise
            last = self._history.last_moved_alert(start, progress.began)
            self._claiming(progress, partial(self._skip, start, last, trouble))
        return self._backlog.read_to > start

    def _events_after(self, position: int, many: bool) -> list[AlertEvent]:
        """Reads the next events. The events of an alert that was open stay in the stores, among others that are only in
        the archive."""
        if many:
            with suppress(AlertHole, ArchiveUnavailable):
                return self._history.alerts(position, limit=ALERTS_PER_READ).events
        return self._history.alerts(position, limit=1).events

    def _skip(self, start: int, last: int, why: Exception, claim: Progress) -> Progress:
        log.warning(f"webhook {self.name} skips the events at {start + 1} to {last}: {why}")
        return after_missing(self._backlog.passed_to(claim, last), max(start, claim.began) + 1, last)

    def _refill(self, progress: Progress) -> bool:
        """Whether a switch whose spilled events are next has had some of them listed."""
        switch = min(progress.spilled.keys() - {switch for _, switch in progress.held}, default=None)
        if switch is None or self._clock.monotonic() < self._refill_at:
            return False
        try:
            start = progress.spilled[switch].after
            events = self._events_after(start, many=True)
            self._claiming(progress, lambda claim: refilled(claim, switch, events))
        except AlertHole as hole:
            last = self._history.last_moved_alert(start, hole.last)
            missing = partial(after_missing, first=start + 1, last=last)
            self._claiming(progress, lambda claim: missing(refilled(claim, switch, [], last - start)))
        except ArchiveUnavailable:
            self._refill_at = self._clock.monotonic() + RETRY_S
        return True

    def _try(self, turn: Turn, lineage: Lineage, asked_at: float, claim: Progress) -> Progress:
        try:
            message, settle = self._message_for(turn, lineage, claim)
        except AlertHole as hole:
            return self._skip(turn.position - 1, turn.position, hole, claim)
        except ArchiveUnavailable as trouble:
            self._fail(turn, Undelivered(f"it is in the archive: {trouble}"), asked_at)
            return claim
        if self._clock.monotonic() - asked_at > CLAIM_S:  # another may have sent it, and then later ones
            return claim
        request, self._sent_at = partial(self._ask, turn, message, claim.generation, settle), self._clock.monotonic()
        answer = self._flights.ask(turn, request) if self._flights else request()
        claim = claim.model_copy(update={"retry_after_s": 0})
        return self._after(answer, claim) if answer else claim

    def _message_for(
        self, turn: Turn, lineage: Lineage, claim: Progress
    ) -> tuple[Message, Callable[[Progress, bool], Progress]]:
        """A turn's message, and a function that notes its acceptance or rejection."""
        if turn.kind == Kind.news:
            alerts = self._history.alert_reader.open_at(max(claim.position, claim.began * claim.is_new))
            now = self._clock.monotonic()
            news, sent = next_message(claim, untold(claim, lineage), alerts, self._lost_alerts())
            told = {"told": sent.told, "is_new": False, "closed": sent.closed}
            is_last_try = news.type.startswith("alert.") and self._queues.failing_s(turn, now) > CLOSING_TRIED_S

            def settle(latest: Progress, is_accepted: bool) -> Progress:
                is_told = (is_accepted or is_last_try) and latest.told == claim.told
                return latest.model_copy(update=told) if is_told else latest

            return news, settle
        if turn.kind == Kind.missed:
            news = Message.of_missed(*claim.missed[0], claim.generation)
            return news, partial(after_telling_missed, claim.missed[0])
        event = self._history.alerts(turn.position - 1, limit=1).events[0]
        message = Message.of(event, lineage.writer_of("alerts", turn.position).id)
        return message.as_history() if is_history(claim, turn.position) else message, partial(self._settle, turn, event)

    def _settle(self, turn: Turn, event: AlertEvent, claim: Progress, is_accepted: bool) -> Progress:
        """Records an event's result, unless another api node has settled it meanwhile."""
        if turn not in heads(claim, self._backlog.firsts(claim), has_news=False):
            return claim
        passed = self._backlog.passed_to(claim, turn.position)
        if is_accepted:
            after = after_acceptance(passed, turn.position, turn.switch)
        else:
            after = after_rejection(passed, turn.position, event, self._clock.time())
            self._queues.rejected(turn, self._clock.monotonic())
        kept = {old.position for old in after.rejected} | ({turn.position} if is_accepted else set())
        if given_up := sorted({turn.position, *(old.position for old in claim.rejected)} - kept):
            log.error(f"webhook {self.name} rejected the events at positions {given_up}, and will not get them again")
        return after

    def _ask(self, turn: Turn, message: Message, generation: int, settle: Callable) -> Answer:
        sent_at, error = self._clock.monotonic(), None
        try:
            self._send(message)
        except Undelivered as failure:
            error = failure
        return Answer(turn, generation, settle, error, sent_at, self._clock.monotonic() - sent_at)

    def _after(self, answer: Answer, claim: Progress) -> Progress:
        """Raises the answer's error if the receiver could not be reached: every queue then waits."""
        turn, error, self._landed = answer.turn, answer.error, None
        self._was_reached = not error or error.has_arrived
        if error and not error.has_arrived:
            self._failing = turn
            if turn.kind == Kind.rejected:
                self._queues.rejected(turn, self._clock.monotonic(), UNREACHED_S)
            raise error
        if error and (wait_s := min(error.retry_after_s, LONGEST_WAIT_S)) > claim.retry_after_s:
            asked = {"retry_after_s": wait_s, "asked_at": self._clock.time(), "asked_by": self._url_digest}
            claim = claim.model_copy(update=asked)
        if error and error.status == GONE:
            self.stop()
            self._note_trouble(Undelivered(f"{error}, so it is sent nothing more until this api node is restarted"))
        elif error and error.status not in REJECTIONS:
            self._fail(turn, error, answer.sent_at)
        elif answer.generation == claim.generation:
            if error and not turn.switch:  # news is tried again, and holds up no event meanwhile
                self._fail(turn, error, answer.sent_at)
            elif error:
                self.counters["failed"] += 1
                log.warning(f"webhook {self.name} rejected {_in_words(turn)}: {error}")
            else:
                self._queues.accepted(turn)
                self._took_event = turn.kind == Kind.event and self._queues.is_failing(Turn(Kind.news))
            return answer.settle(claim, not error)
        return claim

    def _fail(self, turn: Turn, error: Undelivered, sent_at: float) -> None:
        """Notes a failed request. A receiver that knows only alerts is not failing."""
        self._queues.failed(turn, error, sent_at, self._clock.monotonic())
        may_be_down = error.status in (None, *BUSY) and not self._took_event
        if turn.kind == Kind.event or (turn.kind == Kind.news and may_be_down):
            self._failing = turn
            self._note_trouble(Undelivered(f"{error}, for {_in_words(turn)}"))
        else:
            self.counters["failed"] += 1

    def _clear_trouble(self) -> None:
        if not self._stopped.is_set():  # after a 410, a request that was in flight must not hide why it has stopped
            super()._clear_trouble()

    def _send(self, message: Message) -> None:
        body = message.body
        self._post(self._url, signed_headers(self._key, body, int(self._clock.time())), body)

    def _pause(self, seconds: float) -> None:
        self._clock.sleep(seconds)


def _in_words(turn: Turn) -> str:
    return f"the event of {turn.switch} at position {turn.position}" if turn.switch else "news of the ledger"
