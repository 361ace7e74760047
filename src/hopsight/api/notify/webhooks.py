"""Sends every alert event to one URL, signed as Standard Webhooks describes.

While the receiver takes them, they go one at a time in the ledger's order. One that it fails on holds back only its own
switch's: see `turns` for whose turn it is, `patience` for how long, and `set_aside` for what then becomes of it.

Any api node may send, after claiming the attempt in the ledger. A node that dies or stalls between sending and saying
so causes a repeat, with the same `webhook-id`. Where the ledger began a generation, see `recoveries`.
"""

import math
import secrets
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Protocol

import structlog

from hopsight.api.notify import set_aside
from hopsight.api.notify.answers import REJECTIONS, TOO_MANY, UNKNOWN_TYPE, WAITS, Answer
from hopsight.api.notify.backlog import Backlog, refilled
from hopsight.api.notify.flights import Flights
from hopsight.api.notify.news_tries import Fate, NewsTries
from hopsight.api.notify.notifier import REQUEST_S, Notifier, Undelivered
from hopsight.api.notify.patience import DOWN_FOR_S, Verdict
from hopsight.api.notify.recoveries import Message, next_message, untold
from hopsight.api.notify.signing import read_key, signed_headers
from hopsight.api.notify.turns import RETRY_S, Turn, Turns
from hopsight.api.tracker import LostAlert
from hopsight.base.config import Webhook
from hopsight.base.records import AlertEvent
from hopsight.ledger.alerts.deliveries import Deliveries, Progress, Rejected
from hopsight.ledger.archive.alert_files import AlertHole
from hopsight.ledger.archive.files import ArchiveUnavailable
from hopsight.ledger.client import ALERTS_PER_READ
from hopsight.ledger.history import History
from hopsight.ledger.lineage import Generation, Lineage

CLAIM_S = REQUEST_S + 1.0  # a claim that has stood this long is taken over
CLAIM_POLL_S = 0.2
YIELD_S = 2 * CLAIM_POLL_S  # so that a node which was waiting for the claim has it first
LOSS_TOLD_S = 86_400.0
PUT_OFF_FOR_S = 30.0  # chosen: for so long, an event that gets 401, 429 or 503 is not set aside

log = structlog.get_logger()


class Clock(Protocol):
    """As the module `time`."""

    def monotonic(self) -> float: ...
    def time(self) -> float: ...
    def sleep(self, seconds: float, /) -> None: ...


class WebhookNotifier(Notifier):
    kind = "webhook"
    longest_retry_s = RETRY_S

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
        """Without `flights`, it waits for each answer."""
        super().__init__(name, hook)
        self._clock, self._flights = clock, flights
        self._url, self._key = str(hook.url), read_key(hook.secret_file)
        self._history, self._deliveries, self._lost_alerts = history, deliveries, lost_alerts
        self._backlog, self._turns, self._news = Backlog(), Turns(), NewsTries()
        self._seen: Progress | None = None
        self._seen_at, self._reached = 0.0, tuple[object, ...]()
        self._landed: tuple[Turn, Answer] | None = None  # until the ledger has it
        self._flown_at: dict[tuple[str, str], float] = {}  # when it first saw each of the record's `flying`
        self._had_answer = True  # this node's last request
        self._missed_due_at = self._refill_at = -math.inf

    def _step(self) -> None:
        """A claim is refused once the generation is over, so all that is read before one is of the same."""
        progress, lineage = self._deliveries.read(self.name), self._history.lineage()
        if progress is None:
            self._begin(lineage)
            return
        self._note(progress, now := self._clock.monotonic())
        if not (begun := untold(progress, lineage)):
            self._news = NewsTries()
        if progress.claimed and now - self._seen_at < CLAIM_S:
            self._pause(CLAIM_POLL_S)
        elif begun and now >= self._news.due_at:
            self._tell_of(begun, progress)
        elif begun and self._news.has_try_to_count and progress.accepted:
            self._news.has_try_to_count = False
            self._claiming(progress, partial(self._count_try_if_up, self._message_at(progress.accepted, lineage)[1]))
        else:
            self._take_turn(progress, lineage)

    def _note(self, progress: Progress, now: float) -> None:
        if progress != self._seen:
            self._seen, self._seen_at = progress, now
        self._flown_at = {flight: self._flown_at.get(flight, now) for flight in progress.flying.items()}
        reached = progress.position, progress.held, progress.told, progress.closed, progress.rejected
        is_newest_aside = any(old.position == progress.position or old.is_in_doubt for old in progress.rejected)
        if reached != self._reached and not is_newest_aside:
            self._clear_trouble()  # another node got it through, or it was given up
        self._reached = reached

    def _claiming(self, progress: Progress, change: Callable[[Progress], Progress]) -> None:
        """Does nothing if the record has changed since it was read."""
        if claim := self._deliveries.claim(self.name, progress):
            after = claim
            try:
                after = change(claim)
            finally:  # released after a failure too: another node may be able to reach the receiver
                changes = {field: value for field, value in after if value != getattr(claim, field)}
                self._deliveries.release(self.name, claim, changes)

    def _begin(self, lineage: Lineage) -> None:
        """It may only seem new, because the ledger has lost its record or was founded anew. So it is told of a loss
        that is recent, and otherwise which alerts are open."""
        recent = [
            each.id for each in lineage.generations if each.lost and self._clock.time() - each.id / 1000 < LOSS_TOLD_S
        ]
        told = max((each.id for each in lineage.generations if each.id < min(recent, default=math.inf)), default=0)
        alerts = self._history.alert_state()  # it hears of every alert that is open, but not of all history
        position = min((alerts.fired[switch] - 1 for switch in alerts.open), default=alerts.cursor)
        self._deliveries.begin(self.name, position, lineage.current.id, told, alerts.cursor, is_new=not recent)

    def _take_turn(self, progress: Progress, lineage: Lineage) -> None:
        self._landed = self._landed or (self._flights.landed() if self._flights else None)
        if self._landed:
            self._claiming(progress, partial(self._land, *self._landed))
            return
        due_at, turn = self._next(progress)
        while not (turn and turn.is_fresh) and self._read_ahead(progress):
            due_at, turn = self._next(progress)
        begins = min((g.alerts for g in lineage.after(progress.told) if g.alerts > progress.position), default=None)
        if not (turn and turn.is_fresh) and self._refill(progress):
            return
        if not turn or due_at > self._clock.monotonic():
            self._idle(progress, due_at)
        elif begins and turn.position > begins:  # the news of that generation comes first
            self._claiming(progress, lambda claim: self._backlog.passed_to(claim, begins))
        else:
            if not self._had_answer:  # if only its own path is broken, it would hold each event for seconds
                self._pause(YIELD_S)
            self._claiming(progress, partial(self._try, turn, lineage))

    def _next(self, progress: Progress) -> tuple[float, Turn | None]:
        return self._turns.next(progress, self._backlog.firsts(progress), self._flying, self._clock.monotonic())

    @property
    def _flying(self) -> set[str]:
        """From any node. Another's word is taken for as long as its claim would be."""
        theirs = {switch for (switch, _), at in self._flown_at.items() if self._clock.monotonic() - at < CLAIM_S}
        return theirs | self._flights.switches if self._flights else theirs

    def _idle(self, progress: Progress, due_at: float) -> None:
        if progress.missed and (now := self._clock.monotonic()) >= self._missed_due_at:
            self._missed_due_at = now + DOWN_FOR_S
            self._claiming(progress, self._tell_of_missed)
        elif self._deliveries.read(self.name) == progress:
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
        """The events of an alert that was open stay in the stores, among others that are only in the archive."""
        if many:
            with suppress(AlertHole, ArchiveUnavailable):
                return self._history.alerts(position, limit=ALERTS_PER_READ).events
        return self._history.alerts(position, limit=1).events

    def _skip(self, start: int, last: int, why: Exception, claim: Progress) -> Progress:
        log.warning(f"webhook {self.name} skips the events at {start + 1} to {last}: {why}")
        return set_aside.after_missing(self._backlog.passed_to(claim, last), max(start, claim.began) + 1, last)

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
            missing = partial(set_aside.after_missing, first=start + 1, last=last)
            self._claiming(progress, lambda claim: missing(refilled(claim, switch, [], last - start)))
        except ArchiveUnavailable:
            self._refill_at = self._clock.monotonic() + RETRY_S
        return True

    def _message_at(self, position: int, lineage: Lineage) -> tuple[AlertEvent, Message]:
        event = self._history.alerts(position - 1, limit=1).events[0]
        return event, Message.of(event, lineage.writer_of("alerts", position).id)

    def _try(self, turn: Turn, lineage: Lineage, claim: Progress) -> Progress:
        try:
            event, message = self._message_at(turn.position, lineage)
        except AlertHole as hole:
            return self._skip(turn.position - 1, turn.position, hole, claim)
        except ArchiveUnavailable as trouble:
            self._note_trouble(Undelivered(f"an event of {turn.switch} is in the archive: {trouble}"))
            self._turns.unreadable(turn, self._clock.monotonic())
            return claim
        is_history = not turn.is_repeat and set_aside.is_history(claim, turn.position, event)
        request = partial(self._ask, message.as_history() if is_history else message, event, claim.generation)
        answer = self._flights.ask(turn, request) if self._flights else request()
        if answer:
            return _landed(self._after(turn, answer, claim), turn)
        return claim.model_copy(update={"flying": claim.flying | {turn.switch: secrets.token_hex(4)}})

    def _ask(self, message: Message, event: AlertEvent, generation: int) -> Answer:
        return Answer(event, message.type.startswith("history."), generation, *self._attempt(message))

    def _land(self, turn: Turn, answer: Answer, claim: Progress) -> Progress:
        """Unless another node has settled that event meanwhile."""
        self._landed, is_first = None, self._backlog.firsts(claim).get(turn.switch) == turn.position
        is_awaited = turn.is_repeat or is_first or set_aside.entry_at(claim, turn.position)
        counts = is_awaited and answer.generation == claim.generation
        return _landed(self._after(turn, answer, claim) if counts else claim, turn)

    def _after(self, turn: Turn, answer: Answer, claim: Progress) -> Progress:
        """Raises the answer's error if the receiver could not be reached: every event then waits."""
        now, error, old = self._clock.monotonic(), answer.error, set_aside.entry_at(claim, turn.position)
        self._turns.unreached_at = now if error and not error.has_arrived else -math.inf
        if answer.is_history and old:
            return self._after_history(turn, old, error, claim)
        if error and not error.has_arrived:
            raise error
        if turn.is_repeat:
            is_up = self._turns.lanes[turn.switch].patience.after_repeat(error)
            self._turns.wait(turn.switch, now, 0 if is_up else None)
            if error and not is_up:
                self._note_trouble(error)
            return claim
        if error:
            return (
                self._after_retry(turn, answer, error, claim) if old else self._after_first(turn, answer, error, claim)
            )
        after = set_aside.after_acceptance(self._backlog.passed_to(claim, turn.position), turn.position, answer.event)
        self._turns.accepted(turn, after, self._flying)
        return self._logging_given_up(claim, after)

    def _after_history(self, turn: Turn, old: Rejected, error: Undelivered | None, claim: Progress) -> Progress:
        """No answer holds up an alert, or makes the receiver count as failing: it may not know the type."""
        is_answered = not error or error.status in REJECTIONS
        if error:
            self.counters["failed"] += 1
            self._turns.aside_failed(turn, old._replace(is_history=True), error.status, self._clock.monotonic())
        if error and is_answered:
            log.error(f"webhook {self.name} rejected the event at position {turn.position}, and will not get it again")
        return set_aside.after_history(claim, turn.position, is_answered=is_answered)

    def _after_first(self, turn: Turn, answer: Answer, error: Undelivered, claim: Progress) -> Progress:
        now, event, lane = self._clock.monotonic(), answer.event, self._turns.lanes[turn.switch]
        verdict = lane.patience.after_failure(error, answer.took_s, now, can_repeat=bool(claim.accepted))
        self._turns.first_failed(turn, error.status, now, is_last_try=verdict == Verdict.again_soon)
        is_in_the_way = event.state == "acknowledged" and self._backlog.has_later(claim, *turn[:2])
        passed = self._backlog.passed_to(claim, turn.position)
        if now - lane.put_off_at >= PUT_OFF_FOR_S and (lane.is_singled_out or is_in_the_way):
            after = set_aside.after_putting_off(passed, turn.position, event, is_in_doubt=not lane.is_singled_out)
        elif verdict in (Verdict.again_later, Verdict.again_soon):
            self._note_trouble(error)
            return claim
        else:
            how = {"crashed": verdict != Verdict.rejected, "is_in_doubt": verdict == Verdict.in_doubt}
            after = set_aside.after_refusal(passed, turn.position, event, now=self._clock.time(), **how)
        log.warning(f"webhook {self.name} rejected event {event.seq} of {event.switch}: {error}")
        return self._counting_refusal(turn, error, claim, after)

    def _after_retry(self, turn: Turn, answer: Answer, error: Undelivered, claim: Progress) -> Progress:
        (old,) = (old for old in claim.rejected if old.position == turn.position)
        self._turns.aside_failed(turn, old, error.status, self._clock.monotonic())
        if error.status in WAITS and turn.position not in claim.put_off:
            self._note_trouble(error)
            return claim
        how = {"crashed": error.status not in REJECTIONS, "is_in_doubt": False}
        after = set_aside.after_refusal(claim, turn.position, answer.event, now=self._clock.time(), **how)
        return self._counting_refusal(turn, error, claim, after)

    def _counting_refusal(self, turn: Turn, error: Undelivered, claim: Progress, after: Progress) -> Progress:
        in_doubt = {old.position for old in after.rejected if old.is_in_doubt}
        if turn.position in in_doubt:  # it has taken nothing since, so it may take nothing
            self._note_trouble(error)
        else:
            self.counters["failed"] += 1
            if not (in_doubt or any(lane.first not in (0, turn.position) for lane in self._turns.lanes.values())):
                self._clear_trouble()
        return self._logging_given_up(claim, after)

    def _logging_given_up(self, before: Progress, after: Progress) -> Progress:
        kept = {old.position for old in after.rejected} | {after.accepted}
        if given_up := sorted({old.position for old in before.rejected if old.passed_by != old.position} - kept):
            log.error(f"webhook {self.name} rejected the events at positions {given_up}, and will not get them again")
        return after

    def _tell_of(self, begun: list[Generation], progress: Progress) -> None:
        alerts = self._history.alert_reader.open_at(max(progress.position, progress.began * progress.is_new))
        message, sent = next_message(progress, begun, alerts, self._lost_alerts())
        self._claiming(progress, partial(self._tell, message, sent, self._clock.monotonic()))

    def _tell(self, news: Message, sent: Progress, asked_at: float, claim: Progress) -> Progress:
        if (
            self._clock.monotonic() - asked_at > CLAIM_S
        ):  # another may have sent it, and then alerts that it would close
            return claim
        error, took_s = self._attempt(news)
        if error and error.status not in REJECTIONS:
            now, is_recovery = self._clock.monotonic(), news.type == "ledger.recovered"
            if (fate := self._news.after_failure(error, took_s, now, is_recovery, claim.accepted)) == Fate.holds_back:
                raise error
            if fate == Fate.receiver_may_be_down:
                self._note_trouble(error)
            elif fate == Fate.put_off:
                self._clear_trouble()
            if fate != Fate.given_up:
                return claim
        if error:
            self.counters["failed"] += 1
            log.error(f"webhook {self.name} rejected {news.type}, so it may hold alerts that are lost: {error}")
        self._news = NewsTries()
        accepted = (
            0 if claim.rejected or claim.held else claim.accepted
        )  # a repeat must not reopen what this has closed
        return claim.model_copy(
            update={"told": sent.told, "is_new": False, "closed": sent.closed, "accepted": accepted}
        )

    def _count_try_if_up(self, repeat: Message, claim: Progress) -> Progress:
        """A receiver that refuses the news may have taken a later event, and gone down again. It is asked twice,
        since one of two backends may be down."""
        errors = (self._attempt(repeat)[0] for _ in range(2))
        if all(not error or error.status in (*REJECTIONS, TOO_MANY) for error in errors):
            self._news.count_try()
        return claim

    def _tell_of_missed(self, claim: Progress) -> Progress:
        """Like history, it holds up no event."""
        if error := self._attempt(Message.of_missed(*claim.missed[0], claim.generation))[0]:
            self.counters["failed"] += 1
            if error.status not in REJECTIONS | UNKNOWN_TYPE:
                return claim
        self._missed_due_at = -math.inf
        return claim.model_copy(update={"missed": claim.missed[1:]})

    def _attempt(self, message: Message) -> tuple[Undelivered | None, float]:
        """What went wrong, and how long it took."""
        asked_at, error = self._clock.monotonic(), None
        try:
            self._send(message)
        except Undelivered as failure:
            error = failure
        self._had_answer = not error or error.status is not None
        return error, self._clock.monotonic() - asked_at

    def _send(self, message: Message) -> None:
        body = message.body
        self._post(self._url, signed_headers(self._key, body, int(self._clock.time())), body)

    def _pause(self, seconds: float) -> None:
        self._clock.sleep(seconds)


def _landed(progress: Progress, turn: Turn) -> Progress:
    flying = {switch: token for switch, token in progress.flying.items() if switch != turn.switch}
    return progress.model_copy(update={"flying": flying})
