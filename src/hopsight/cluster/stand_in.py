"""A node's ledger, for which the api nodes together stand in while none of them can reach it.

Operators pause probing only through an api node. So if every one of them says that it has lost the ledger and knows of
no later rule, there is no confirmed pause that a prober could have missed. See journal/without-the-ledger.md.
"""

import math
import threading
import time
from collections import deque
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import cached_property
from typing import Any

import httpx
from pydantic import BaseModel, Field

from hopsight.base.config import Config
from hopsight.base.controls import Controls
from hopsight.base.inputs import BadInput
from hopsight.base.records import (
    MAX_BATCH,
    AlertEvent,
    Coverage,
    Fenced,
    Intent,
    Maintenance,
    Owner,
    Publication,
    batch_id,
    epoch_of,
)
from hopsight.cluster.liveness import LedgerContact
from hopsight.ledger import admission, epochs, lent
from hopsight.ledger.alerts import unconfirmed
from hopsight.ledger.alerts.state import WITHOUT_LEDGER
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.lent import MayBorrow
from hopsight.ledger.lineage import Generation
from hopsight.ledger.repairs.known_works import NEVER, KnownWorks, Moment, WorksReading
from hopsight.security import tls
from hopsight.security.tokens import cluster_token

FOLDER = "/stand-in/"
ANSWER_S = 1.0  # derived: a batch is of use for little longer
EPOCHS_RESERVED = 4  # chosen: each lasts about four minutes
RESERVE_EVERY_S = 15.0  # chosen: at the longest. The probers together must take epochs no faster than the calendar


class Asked(BaseModel):
    """A request to an api node that stands in. With neither a batch nor an event, it only asks whether it does."""

    apis: list[str] = Field(description="all that the asker knows of")
    stamp: str | None = Field(None, description="of the rules by which a prober plans")
    last_batch: tuple[int, int, str] | None = Field(None, description="its ID, its capacity and its plan in hex")
    spent: dict[int, int] = Field({}, description="of earlier batches that have ended, how many IDs each has used")
    most_read: int | None = Field(None, description="with a batch: the largest `read_to` of all api nodes just now")
    have_all_restarted: bool = Field(False, description="with a batch: every api node has just said `has_restarted`")
    event: AlertEvent | None = None
    seqs: dict[str, int] = Field({}, description="of each switch, the last unconfirmed event that the asker has")
    is_starting: bool = Field(False, description="it only wants the events, whether or not the node stands in")
    sent_after: float | None = Field(None, description="the `at` of that node's last answer to the asker")
    is_rise: bool = Field(False, description="the event pages again")
    is_admitted: bool = Field(False, description="the first api node has taken the event")
    about: list[str] = Field([], description="the switches whose last alerts the asker wants")
    confirmed: list[AlertEvent] = Field([], description="the newest that the asker knows of those switches")
    clean_s: dict[str, float] = Field({}, description="of the asker's newest view, which the ledger may not get")
    works_at: Moment | None = Field(None, description="of the asker's maintenance, if it wants any newer")
    works: WorksReading | None = Field(None, description="the asker's, if that is newer than the node's")


class Answer(BaseModel):
    is_kept: bool
    latest: list[AlertEvent] = Field(description="of each switch with an unconfirmed event, and of the event's switch")
    events: list[AlertEvent] = Field(description="the unconfirmed ones after the asker's `seqs`")
    at: float | None = Field(None, description="by the node's own monotonic clock")
    confirmed: list[AlertEvent] = Field([], description="an `outline` of each alert that was asked `about`, as read")
    read_to: int | None = Field(None, description="how many of the feed's events the node has read")
    has_restarted: bool = Field(False, description="it has not read the ledger since, and so gives no `read_to`")
    works_at: Moment | None = None
    works: WorksReading | None = Field(None, description="the node's, if that is newer than the asker's")


def outline(events: Iterable[AlertEvent]) -> list[AlertEvent]:
    """What a page needs of one switch's events: its last firing, each growth since, and the last event."""
    kept: list[AlertEvent] = []
    for event in sorted({event.seq: event for event in events}.values(), key=lambda event: event.seq):
        paging = (it for it in kept if it.state == "firing" or (it.state == "updated" and it.grew))
        kept = [event] if event.state in ("firing", "resolved") else [*paging, event]
    return kept


class LedgerOrStandIn:
    """Has all of the ledger's methods, and turns to the api nodes while that is away. Thread-safe."""

    def __init__(self, ledger: Ledger, config: Config) -> None:
        self._ledger, self._config, self.contact = ledger, config, LedgerContact()
        self._epochs, self._reserve_at = deque[int](), -math.inf
        self._reserved_after: Generation | None = None  # the ledger's last loss of writes
        self._next_batch: int | None = None  # to be borrowed. An epoch lasts for as many outages as it can
        self._confirmed: dict[str, AlertEvent] | None = None  # each switch's last event, as last read from the ledger
        self._unconfirmed: dict[str, AlertEvent] | None = None  # the same at the api nodes, while they stand in
        self._unjoined: dict[str, list[AlertEvent]] = {}  # each switch's unconfirmed events, until the ledger has them
        self._changing_unjoined = threading.Lock()
        self._written: dict[
            str, list[AlertEvent]
        ] = {}  # an `outline` of what this node appended to each switch's alert
        self._works, self._works_at = KnownWorks(), dict[str, Moment | None]()  # the newest of any api node; each one's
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
        if (loss := self._ledger.rollbacks.lineage.last_loss) != self._reserved_after:  # it may have forgotten them
            self._reserved_after, self._epochs, self._next_batch, self._reserve_at = loss, deque(), None, -math.inf
        if len(self._epochs) < EPOCHS_RESERVED and time.monotonic() > self._reserve_at:
            self._reserve_at = time.monotonic() + RESERVE_EVERY_S
            threading.Thread(target=self._reserve_epoch, args=(self._epochs,), name="reserving", daemon=True).start()
        return accepted

    def _reserve_epoch(self, reserved: deque[int]) -> None:
        """Reserves one, and lets the next wait until the calendar has passed it."""
        ahead_s = 0
        with suppress(LedgerUnavailable):
            reserved.append(epoch := lent.reserve_epoch(self._ledger.etcd, today := epochs.by_calendar()))
            ahead_s = epoch - today
        self._reserve_at = time.monotonic() + min(ahead_s + 1, RESERVE_EVERY_S)

    def borrow_batches(self, plan: bytes, capacity: int, how_many: int, stamp: str, spent: dict[int, int]) -> list[int]:
        """The IDs of empty batches that every api node has on its disk. None is offered twice, whatever the answer.
        `spent` is as in `Asked`."""
        if self._next_batch is None and not self._epochs:
            raise LedgerUnavailable("this prober has no probe IDs left to use without the ledger")
        answers = self._ask_all(stamp=stamp)  # or each refusal would leave batches at some nodes that are never sent
        read = [answer.read_to for answer in answers if answer.read_to is not None]  # an earlier release does not say
        most_read = max(read, default=None) if len(read) == len(answers) else None
        first = self._next_batch or batch_id(self._epochs.popleft(), 0)
        batches = [
            it for it in range(first, first + how_many * MAX_BATCH, MAX_BATCH) if epoch_of(it) == epoch_of(first)
        ]
        self._next_batch = after if epoch_of(after := batches[-1] + MAX_BATCH) == epoch_of(first) else None
        of_all = {"most_read": most_read, "have_all_restarted": all(answer.has_restarted for answer in answers)}
        self._ask_all(stamp=stamp, last_batch=(batches[-1], capacity, plan.hex()), spent=spent, **of_all)
        return batches

    # For a localizer

    def maintenance(self) -> list[Maintenance]:
        """The switches' maintenance. While the api nodes stand in, it is the newest that any of them knows of."""
        if self._unconfirmed is not None:
            self.contact.failed_at = time.monotonic()  # their answers must not pass for steady touch with the ledger
            if self._works.moment == NEVER:
                raise LedgerUnavailable("the api nodes stand in for the ledger, and have not told of its maintenance")
            return [work for work in self._works.in_force() if not work.peer]
        return self._ledger.maintenance()

    def publish_coverage(self, view: Coverage, owner: Owner | None = None) -> Publication:
        """While the api nodes stand in, they are also told which open alerts have stopped losing. A page that gNMI
        holds back depends on that."""
        if self._unconfirmed is not None and view.clean_s:
            self._ask_some(self._config.api_urls, clean_s=view.clean_s)
        return self._ledger.publish_coverage(view, owner)

    def latest_alerts(self) -> dict[str, AlertEvent]:
        if self._unconfirmed is not None:
            with suppress(LedgerUnavailable):
                return self._latest_at_api_nodes()
            self._unconfirmed = None
        self._ask_some(self._config.api_urls if self._confirmed is None else (), is_starting=True)
        try:
            self._join()
            self._confirmed, self._works = self._ledger.latest_alerts(), KnownWorks()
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

    def append_alert(
        self, event: AlertEvent, generation: int | None = None, is_rise: bool = False, owner: Owner | None = None
    ) -> bool | Fenced:
        """Appends an event. Without the ledger the first api node admits it, once it has been told what the others and
        this node know. The others then keep what the first has kept."""
        if self._unconfirmed is None:
            won = self._ledger.append_alert(event, generation, is_rise, owner)
            if won is True and self._confirmed is not None:
                self._written[event.switch] = outline([*self._outline_of(event.switch), event])
                self._confirmed = self._confirmed | {event.switch: event}
            return won
        event = event.model_copy(update={"note": WITHOUT_LEDGER}) if event.state == "firing" else event
        about, (first, *others) = [event.switch, *filter(None, [admission.rival_of(event)])], self._config.api_urls
        confirmed = [known for switch in about for known in self._outline_of(switch)]
        confirmed += (known for answer in self._ask_some(others, about=about) for known in answer.confirmed)
        answer = self._ask(first, event=event, is_rise=is_rise, about=about, confirmed=confirmed)
        self._learn(answer.latest)
        if answer.is_kept:
            self._ask_some(others, event=event, is_admitted=True, confirmed=[*confirmed, *answer.confirmed])
        return answer.is_kept

    def _outline_of(self, switch: str) -> list[AlertEvent]:
        """What this node knows the ledger to have of that switch's last alert."""
        if not (last := (self._confirmed or {}).get(switch)):
            return []
        own = self._written.get(switch, [])
        is_unbroken = own and own[-1].seq + (last.state == "acknowledged") >= last.seq
        return outline([*(event for event in own if is_unbroken and event.seq < last.seq), last])

    def _ask_some(self, urls: Sequence[str], **asked: Any) -> list[Answer]:
        """The answers of those nodes that give one."""
        answers = []
        for url in urls:
            with suppress(LedgerUnavailable):
                answers.append(self._ask(url, **asked))
        return answers

    def _ask_all(self, **asked: Any) -> list[Answer]:
        if not self._config.apis:
            raise LedgerUnavailable("there is no api node to stand in for the ledger")
        return [self._ask(url, **asked) for url in self._config.api_urls]

    def _ask(self, url: str, **asked: Any) -> Answer:
        seqs = {switch: own[-1].seq for switch, own in self._unjoined.items()}
        if asked.get("stamp") is None:  # a localizer carries the maintenance from each api node to the others
            asked |= {"works_at": self._works.moment, "works": self._works.newer_than(self._works_at.get(url, NEVER))}
        try:
            body = Asked(apis=sorted(self._config.apis), seqs=seqs, sent_after=self._answered_at.get(url), **asked)
            reply = self._http.post(url + FOLDER, content=body.model_dump_json())
            if not reply.is_success:
                raise LedgerUnavailable(f"{url} does not stand in for the ledger: {reply.text[:200]}")
            answer = Answer.model_validate_json(reply.content)
        except (httpx.HTTPError, ValueError, BadInput) as error:
            raise LedgerUnavailable(f"{url} does not stand in for the ledger: {error}") from error
        self._answered_at[url], self._works_at[url] = answer.at, answer.works_at
        if answer.works:
            self._works.learn(answer.works)
        if answer.events:
            self._note_unjoined(answer.events)
        return answer

    @cached_property
    def _http(self) -> httpx.Client:
        https, token = self._config.security.https, cluster_token(self._config.secret())
        trust = tls.trusting(https.authority if https else None)
        return httpx.Client(timeout=ANSWER_S, verify=trust, trust_env=False, headers={"authorization": token})
