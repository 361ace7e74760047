"""A node's ledger, for which the api nodes together stand in while none of them can reach it.

Operators pause probing only through an api node. So if every one of them says that it has lost the ledger and knows of
no later rule, there is no confirmed pause that a prober could have missed. See journal/without-the-ledger.md.
"""

import math
import threading
import time
from collections import deque
from contextlib import suppress
from functools import cached_property
from typing import Any

import httpx
from pydantic import BaseModel, Field

from hopsight.base.config import Config
from hopsight.base.controls import Controls
from hopsight.base.inputs import BadInput
from hopsight.base.records import MAX_BATCH, AlertEvent, Fenced, Intent, Maintenance, batch_id, epoch_of
from hopsight.ledger import epochs, lent
from hopsight.ledger.alerts import unconfirmed
from hopsight.ledger.alerts.state import WITHOUT_LEDGER
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.lent import MayBorrow
from hopsight.security import tls
from hopsight.security.tokens import cluster_token

FOLDER = "/stand-in/"
ANSWER_S = 1.0  # derived: a batch is of use for little longer
EPOCHS_RESERVED = 4  # chosen: each lasts about four minutes
RESERVE_EVERY_S = 15.0  # chosen: so that the probers together take epochs no faster than the calendar brings them


class Asked(BaseModel):
    """A request to an api node that stands in. With neither a batch nor an event, it only asks whether it does."""

    apis: list[str] = Field(description="all that the asker knows of")
    stamp: str | None = Field(None, description="of the rules by which a prober plans")
    last_batch: tuple[int, int, str] | None = Field(None, description="its ID, its capacity and its plan in hex")
    event: AlertEvent | None = None
    seqs: dict[str, int] = Field({}, description="of each switch, the last unconfirmed event that the asker has")
    is_starting: bool = Field(False, description="it only wants the events, whether or not the node stands in")
    sent_after: float | None = Field(None, description="the `at` of that node's last answer to the asker")


class Answer(BaseModel):
    is_kept: bool
    latest: list[AlertEvent] = Field(description="of each switch with an unconfirmed event, and of the event's switch")
    events: list[AlertEvent] = Field(description="the unconfirmed ones after the asker's `seqs`")
    at: float | None = Field(None, description="by the node's own monotonic clock")


class LedgerOrStandIn:
    """Has all of the ledger's methods, and turns to the api nodes while that is away. Thread-safe."""

    def __init__(self, ledger: Ledger, config: Config) -> None:
        self._ledger, self._config = ledger, config
        self._epochs, self._reserved_at = deque[int](), -math.inf
        self._next_batch: int | None = None  # to be borrowed, in this outage
        self._confirmed: dict[str, AlertEvent] | None = None  # each switch's last event, as last read from the ledger
        self._unconfirmed: dict[str, AlertEvent] | None = None  # the same at the api nodes, while they stand in
        self._unjoined: dict[str, list[AlertEvent]] = {}  # each switch's unconfirmed events, until the ledger has them
        self._changing_unjoined = threading.Lock()
        self._answered_at: dict[
            str, float | None
        ] = {}  # by each api node's clock, which dates a request that is held up

    def __getattr__(self, name: str) -> Any:
        return getattr(self._ledger, name)

    # For a prober

    def new_epoch(self, prober: str, used_up: int = 0) -> int:
        try:
            return self._ledger.new_epoch(prober, used_up)
        except LedgerUnavailable as error:
            raise MayBorrow(str(error)) from error

    def commit_intent(self, intent: Intent, stamp: str = "", *later: Intent) -> bool | Controls:
        try:
            accepted = self._ledger.commit_intent(intent, stamp, *later)
        except LedgerUnavailable as error:
            raise MayBorrow(str(error)) from error
        self._next_batch = None
        if len(self._epochs) < EPOCHS_RESERVED and time.monotonic() > self._reserved_at + RESERVE_EVERY_S:
            self._reserved_at = time.monotonic()
            threading.Thread(target=self._reserve_epoch, name="reserving", daemon=True).start()
        return accepted

    def _reserve_epoch(self) -> None:
        with suppress(LedgerUnavailable):
            self._epochs.append(lent.reserve_epoch(self._ledger.etcd, epochs.by_calendar()))

    def borrow_batches(self, plan: bytes, capacity: int, how_many: int, stamp: str) -> list[int]:
        """The IDs of empty batches that every api node has on its disk. None is offered twice, whatever the answer."""
        if self._next_batch is None and not self._epochs:
            raise LedgerUnavailable("this prober has no probe IDs left to use without the ledger")
        self._ask_all(stamp=stamp)  # or each refusal would leave batches at some nodes that are never sent
        first = self._next_batch or batch_id(self._epochs.popleft(), 0)
        batches = [
            it for it in range(first, first + how_many * MAX_BATCH, MAX_BATCH) if epoch_of(it) == epoch_of(first)
        ]
        self._next_batch = after if epoch_of(after := batches[-1] + MAX_BATCH) == epoch_of(first) else None
        self._ask_all(stamp=stamp, last_batch=(batches[-1], capacity, plan.hex()))
        return batches

    # For a localizer

    def maintenance(self) -> list[Maintenance]:
        """The maintenance, which fails at once while the api nodes stand in. The ledger would make its caller wait for
        seconds, and an alert behind it."""
        if self._unconfirmed is not None:
            raise LedgerUnavailable("the api nodes stand in for the ledger")
        return self._ledger.maintenance()

    def latest_alerts(self) -> dict[str, AlertEvent]:
        if self._unconfirmed is not None:
            with suppress(LedgerUnavailable):
                return self._latest_at_api_nodes()
            self._unconfirmed = None
        for url in self._config.api_urls if self._confirmed is None else ():
            with suppress(LedgerUnavailable):
                self._ask(url, is_starting=True)
        try:
            self._join()
            self._confirmed = self._ledger.latest_alerts()
            return self._confirmed
        except LedgerUnavailable:
            with suppress(LedgerUnavailable):
                if self._confirmed is not None:
                    return self._latest_at_api_nodes()
            raise

    def _join(self) -> None:
        """Writes the alerts that were decided without the ledger into it. The api nodes may be slower to do so, and a
        localizer that read the ledger without them would fire anew."""
        unjoined = self._unjoined
        events = [event for own in unjoined.values() for event in own]
        unconfirmed.join(self._ledger, sorted(events, key=lambda event: event.at))
        with self._changing_unjoined:
            if self._unjoined is unjoined:
                self._unjoined = {}

    def _note_unjoined(self, events: list[AlertEvent]) -> None:
        with self._changing_unjoined:
            unjoined = dict(self._unjoined)
            for event in events:
                if not (own := unjoined.get(event.switch, [])) or own[-1].seq < event.seq:
                    unjoined[event.switch] = [*own, event]
            self._unjoined = unjoined

    def _latest_at_api_nodes(self) -> dict[str, AlertEvent]:
        self._learn([event for answer in self._ask_all() for event in answer.latest])
        return (self._confirmed or {}) | (self._unconfirmed or {})

    def _learn(self, events: list[AlertEvent]) -> None:
        known = dict(self._unconfirmed or {})
        for event in events:
            last = known.get(event.switch) or (self._confirmed or {}).get(event.switch)
            if not last or event.seq > last.seq:
                known[event.switch] = event
        self._unconfirmed = known

    def append_alert(self, event: AlertEvent, *conditions: Any) -> bool | Fenced:
        """Appends an event. Without the ledger, the first api node decides between two writers."""
        if self._unconfirmed is None:
            if (won := self._ledger.append_alert(event, *conditions)) is True and self._confirmed is not None:
                self._confirmed = self._confirmed | {event.switch: event}
            return won
        event = event.model_copy(update={"note": WITHOUT_LEDGER}) if event.state == "firing" else event
        first, *others = self._config.api_urls
        self._learn((answer := self._ask(first, event=event)).latest)
        for url in others if answer.is_kept else ():
            with suppress(LedgerUnavailable):
                self._ask(url, event=event)
        return answer.is_kept

    def _ask_all(self, **asked: Any) -> list[Answer]:
        if not self._config.apis:
            raise LedgerUnavailable("there is no api node to stand in for the ledger")
        return [self._ask(url, **asked) for url in self._config.api_urls]

    def _ask(self, url: str, **asked: Any) -> Answer:
        seqs = {switch: own[-1].seq for switch, own in self._unjoined.items()}
        try:
            body = Asked(apis=sorted(self._config.apis), seqs=seqs, sent_after=self._answered_at.get(url), **asked)
            reply = self._http.post(url + FOLDER, content=body.model_dump_json())
            if not reply.is_success:
                raise LedgerUnavailable(f"{url} does not stand in for the ledger: {reply.text[:200]}")
            answer = Answer.model_validate_json(reply.content)
        except (httpx.HTTPError, ValueError, BadInput) as error:
            raise LedgerUnavailable(f"{url} does not stand in for the ledger: {error}") from error
        self._answered_at[url] = answer.at
        if answer.events:
            self._note_unjoined(answer.events)
        return answer

    @cached_property
    def _http(self) -> httpx.Client:
        https, token = self._config.security.https, cluster_token(self._config.secret())
        trust = tls.trusting(https.authority if https else None)
        return httpx.Client(timeout=ANSWER_S, verify=trust, trust_env=False, headers={"authorization": token})
