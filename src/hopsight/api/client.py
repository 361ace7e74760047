"""The HTTP API's client. It moves to the next API node when one is dead, paused, cut off or refuses the token."""

import queue
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, Self, TypeVar
from urllib.parse import quote

import httpx
import pyarrow as pa
from pydantic import HttpUrl

from hopsight.api import arrow
from hopsight.api.sql_answers import QUERY_S, QueryAnswer
from hopsight.base.config import Config, is_loopback_host
from hopsight.base.inputs import BadInput
from hopsight.base.records import MAINTENANCE_S, AlertEvent, Maintenance
from hopsight.ledger.outcomes import Selection
from hopsight.plan.deadlines import CONFIRM_AFTER_S
from hopsight.security import tls
from hopsight.status.schema import (
    AS_OF_HEADER,
    Acknowledgement,
    AlertPage,
    CoverageReport,
    HoleReport,
    OpenAlerts,
    ProbeReport,
    ProbingReport,
    ProbingRequest,
    Status,
    SwitchCoverage,
    SwitchReport,
    TopologyReport,
    WentBackReport,
)

ALERT_POLL_S, STOP_CHECK_S = 5.0, 0.25
# How long past its due time an answer may be, before the next node is asked.
PATIENCE_S, BULK_PATIENCE_S = 0.5, 1.0
MAX_PATIENCE_S = 8.0
SLOW_PATH_PATIENCE_S = 4.0  # chosen: for a connection, TLS and the answer, over a bad VPN
CHECK_S = 300.0  # chosen: checking a topology of 12,000 switches takes over a minute in YAML
RETRY_PAUSE_S, DENIED_PAUSE_S = 0.1, 1.0
NO_ALERT_SEQ = 2**62  # which leaves it to the API to say why nothing can be acknowledged
# Seals never stop coming, so a follower that did not rest would cost the API a request for each.
OUTCOME_REST_S = 0.4
OUTCOMES = "/feeds/outcomes"
MOST_REQUEST_BYTES = 63 << 10  # derived: an api node takes 64 kB, with the headers
LONG_BODIES = "/topology", "/labels/"  # it takes more if these are put
TOO_LONG = "that is too long for one request: an api node takes 64 kB, so ask for less at a time"
PROXY_REFUSALS = 404, 408, 429  # from a proxy, these say nothing of the request, or of the other nodes
MEDIA_TYPES = "application/json", arrow.MEDIA_TYPE


class ApiUnavailable(Exception):
    """No API node gave an answer."""


class Refused(Exception):
    """The API said no: an unknown switch or probe, no alert to acknowledge, a bad cursor, or the wrong token."""


class Missing(Refused):
    """There is no such thing."""


class Conflict(Refused):
    """It cannot be done beside what holds now."""


class Denied(Refused):
    """A node refused the token, and no other took it. Each has its own copy of the tokens file."""


class Lost(Refused):
    """The archive has a hole: it has lost records that were asked for. `cursor` resumes the feed after them."""

    def __init__(self, detail: str, hole: HoleReport) -> None:
        super().__init__(detail)
        self.batches, self.cursor = hole.batches, hole.cursor


class WentBack(Refused):
    """The ledger has lost writes. `cursor` resumes the feed, and the `void` positions read beyond it do not stand."""

    def __init__(self, detail: str, report: WentBackReport) -> None:
        super().__init__(detail)
        self.cursor, self.void = report.cursor, report.void


@dataclass(frozen=True)
class OutcomePage:
    table: pa.Table  # probe_id (uint64), outcome (a dictionary of names); a sampled page may have no rows
    cursor: str
    caught_up: bool


OnHole = Callable[[Lost], object] | None
OnGoingBack = Callable[[WentBack], object] | None
Page = TypeVar("Page", AlertPage, OutcomePage)


class Client:
    """Calls the API. Thread-safe. A call tries each node once, starting with the last that answered, then raises
    ApiUnavailable."""

    def __init__(
        self, addresses: Iterable[str], token: str | None = None, authority: Path | None = None, patient: bool = False
    ) -> None:
        """With an `authority`, that alone is trusted.

        `patient` is for a caller that asks only once: if no node answers, the silent ones get a second, longer try.
        """
        self._urls = [_url_of(address, token, authority) for address in addresses]
        self._client_of = partial(Client, token=token, authority=authority)
        self._preferred, self._is_patient = 0, patient
        self._stretched_s: dict[str, float] = {}  # by path: the patience for the next try
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._http = httpx.Client(trust_env=False, headers=headers, verify=tls.trusting(authority))

    @classmethod
    def of(cls, config: Config, token: str | None = None, patient: bool = False) -> Self:
        return cls(config.api_urls, token, config.security.https.authority if config.security.https else None, patient)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._http.close()

    def status(self) -> Status:
        """The cluster's status. Like coverage, it is stale only if it is so at every node that answers."""
        return Status.model_validate(self._freshest("/status"))

    def coverage(self) -> CoverageReport:
        return CoverageReport.model_validate(self._freshest("/coverage"))

    def switches(self) -> list[SwitchCoverage]:
        rows = self.ask("GET", "/switches", good=lambda reply: not reply.json()[0]["stale"]).json()
        return [SwitchCoverage.model_validate(row) for row in rows]

    def switch(self, name: str) -> SwitchReport:
        return SwitchReport.model_validate(self._freshest(f"/switches/{in_path(name)}"))

    def probe(self, probe_id: int) -> ProbeReport:
        return ProbeReport.model_validate(self.ask("GET", f"/probes/{probe_id}", MAX_PATIENCE_S).json())

    def alerts(self) -> OpenAlerts:
        """The events of the open alerts, and the feed's cursor at that moment."""
        return OpenAlerts.model_validate(self.ask("GET", "/alerts").json())

    def ack(self, switch: str, by: str, note: str = "", seq: int | None = None, at: float | None = None) -> AlertEvent:
        """Returns the durable `acknowledged` event. Safe to repeat. `seq` and `at` are the last seen event's."""
        if seq is None:  # or a paused node would acknowledge whichever alert is open when it wakes
            seen = [(event.seq, event.at) for event in self.alerts().events if event.switch == switch]
            seq, at = seen[-1] if seen else (NO_ALERT_SEQ, None)
        body = Acknowledgement(by=by, note=note, seq=seq, at=at).model_dump()
        path = f"/alerts/{in_path(switch)}/ack"
        return AlertEvent.model_validate(self.ask("POST", path, BULK_PATIENCE_S, json=body).json())

    def maintenance(self) -> list[Maintenance]:
        return [Maintenance.model_validate(work) for work in self.ask("GET", "/maintenance").json()]

    def start_maintenance(self, switch: str, by: str, note: str = "", for_s: float = MAINTENANCE_S) -> Maintenance:
        reply = self._change_maintenance("PUT", switch, json={"by": by, "note": note, "for_s": for_s})
        return Maintenance.model_validate(reply.json())

    def end_maintenance(self, switch: str) -> None:
        self._change_maintenance("DELETE", switch)

    def _change_maintenance(self, method: str, switch: str, **request: Any) -> httpx.Response:
        """A paused node carries out our request when it wakes, so the request says what it must not undo."""
        as_of = self.ask("GET", "/maintenance", BULK_PATIENCE_S).headers[AS_OF_HEADER]
        path = f"/maintenance/{in_path(switch)}"
        return self.ask(method, path, BULK_PATIENCE_S, params={"as_of": as_of}, **request)

    def query(self, sql: str) -> QueryAnswer:
        asked = {"sql": sql.encode(errors="replace").decode()}
        return QueryAnswer.model_validate(self.ask("GET", "/query", MAX_PATIENCE_S, QUERY_S, params=asked).json())

    def unconfirmed_alerts(self) -> list[AlertEvent]:
        """The events that were decided while the ledger was away, and that it does not have yet."""
        return [*map(AlertEvent.model_validate, self.ask("GET", "/unconfirmed-alerts").json())]

    def probing(self) -> ProbingReport:
        return ProbingReport.model_validate(self.ask("GET", "/probing", BULK_PATIENCE_S).json())

    def change_probing(self, asked: ProbingRequest) -> ProbingReport:
        """Changes the rules on probing. From 2 s after it returns, no probe leaves against the change. Safe to
        repeat."""

        def post(**as_of: str) -> ProbingReport:
            body = asked.model_dump()
            reply = self.ask("POST", "/probing", BULK_PATIENCE_S, CONFIRM_AFTER_S, params=as_of, json=body)
            return ProbingReport.model_validate(reply.json())

        try:
            as_of = self.ask("GET", "/probing", BULK_PATIENCE_S).headers[AS_OF_HEADER]
        except ApiUnavailable:
            if asked.action not in ("resume", "lift"):
                with suppress(Refused):
                    return post()  # even if it fails, it stops the probes that go on without the ledger
            raise
        return post(as_of=as_of)

    def topology(self) -> TopologyReport:
        return TopologyReport.model_validate(self._freshest("/topology"))

    def apply_topology(
        self, text: bytes, is_json: bool, by: str, note: str = "", allow_removals: bool = False
    ) -> TopologyReport:
        """Returns once the ledger has it, before the nodes have changed to it. Safe to repeat."""
        as_of = self.ask("GET", "/topology", BULK_PATIENCE_S).headers[AS_OF_HEADER]
        query = {"as_of": as_of, "by": by, "note": note, "allow_removals": allow_removals}
        request: dict[str, Any] = {
            "params": query,
            "content": text,
            "headers": {"content-type": f"application/{'json' if is_json else 'yaml'}"},
        }
        return TopologyReport.model_validate(self.ask("PUT", "/topology", BULK_PATIENCE_S, CHECK_S, **request).json())

    def alert_page(self, cursor: str = "", wait_s: float = 0) -> AlertPage:
        query = {"cursor": cursor, "wait_s": wait_s}
        return AlertPage.model_validate(self.ask("GET", "/feeds/alerts", PATIENCE_S, wait_s, params=query).json())

    def outcome_page(
        self,
        cursor: str = "",
        wait_s: float = 0,
        sample: int = 1,
        partition: int = 0,
        partitions: int = 1,
        on_hole: OnHole = None,
    ) -> OutcomePage:
        """The next page of outcomes. At a hole in the archive it raises Lost; or tells `on_hole`, and gives an empty
        page that goes past it."""
        selection = {"sample": sample, "partition": partition, "partitions": partitions, "ranges": sample == 1}
        query = {"cursor": cursor, "wait_s": wait_s, **selection}
        try:
            reply = self.ask("GET", OUTCOMES, BULK_PATIENCE_S, wait_s, params=query)
        except Lost as hole:
            if on_hole is None:
                raise
            on_hole(hole)
            return OutcomePage(Selection().table([]), hole.cursor, caught_up=False)
        caught_up = reply.headers[arrow.CAUGHT_UP_HEADER] == "true"
        return OutcomePage(arrow.decode(reply.content), reply.headers[arrow.CURSOR_HEADER], caught_up)

    def follow_alerts(
        self,
        cursor: str = "",
        stop: threading.Event | None = None,
        on_going_back: OnGoingBack = None,
        on_hole: OnHole = None,
    ) -> Iterator[AlertEvent]:
        """Every event after the cursor, once each, through any outage, until `stop` is set.

        If the ledger goes back it raises WentBack; or tells `on_going_back`, and goes on from what still stands.
        At a hole in the archive it raises Lost; or tells `on_hole`, and goes past it.
        """
        while True:
            try:
                yield from self._race_for_alerts(cursor, stop)
                return
            except WentBack as news:
                cursor = _tell(news, on_going_back)
            except Lost as hole:
                cursor = _tell(hole, on_hole)

    def _race_for_alerts(self, cursor: str, stop: threading.Event | None) -> Iterator[AlertEvent]:
        nodes = [self._client_of([url]) for url in self._urls]
        race = _AlertRace(nodes, partial(self._client_of, self._urls, patient=True), cursor)
        try:
            while stop is None or not stop.is_set():
                try:
                    page = race.pages.get(timeout=STOP_CHECK_S)
                except queue.Empty:
                    continue
                if isinstance(page, Refused):
                    raise page
                yield from page.events
        finally:
            race.over.set()

    def follow_outcomes(
        self,
        cursor: str = "",
        stop: threading.Event | None = None,
        sample: int = 1,
        partition: int = 0,
        partitions: int = 1,
        on_hole: OnHole = None,
        on_going_back: OnGoingBack = None,
    ) -> Iterator[OutcomePage]:
        """Every outcome after the cursor, once each, until `stop` is set. Otherwise as `follow_alerts`."""
        stop = stop or threading.Event()
        while not stop.is_set():
            try:
                page = self.outcome_page(cursor, 0, sample, partition, partitions, on_hole)
            except ApiUnavailable:
                stop.wait(RETRY_PAUSE_S)
                continue
            except WentBack as news:
                cursor = _tell(news, on_going_back)
                continue
            if page.cursor != cursor:
                cursor = page.cursor
                yield page
            if page.caught_up:
                stop.wait(OUTCOME_REST_S)

    def read_alerts(self, cursor: str = "", on_hole: OnHole = None) -> Iterator[AlertEvent]:
        """Every event after the cursor, up to the feed's present end. `on_hole` is as in `follow_alerts`."""
        while True:
            try:
                for page in _read(self.alert_page, cursor):
                    yield from page.events
                return
            except Lost as hole:
                cursor = _tell(hole, on_hole)

    def read_outcomes(
        self, cursor: str = "", sample: int = 1, partition: int = 0, partitions: int = 1, on_hole: OnHole = None
    ) -> Iterator[OutcomePage]:
        """Ends once it has caught up with the feed."""
        return _read(lambda at: self.outcome_page(at, 0, sample, partition, partitions, on_hole), cursor)

    def _freshest(self, path: str) -> dict[str, Any]:
        return self.ask("GET", path, good=lambda reply: not reply.json()["stale"]).json()

    def ask(
        self,
        method: str,
        path: str,
        patience_s: float = PATIENCE_S,
        wait_s: float = 0,
        good: Callable[[httpx.Response], bool] = lambda _: True,
        **request: Any,
    ) -> httpx.Response:
        """The first answer that is `good`, or else any. `wait_s` is how long it is due to take."""
        _refuse_if_too_long(method, path, request)
        least_s, patience_s = patience_s, self._stretched_s.pop(path, patience_s)
        first, second_best, denial, problems = self._preferred, None, None, {}
        tries = [((first + turn) % len(self._urls), patience_s) for turn in range(len(self._urls))]
        silent_s, is_token_good = 0.0, False
        for node, allowed_s in tries:
            try:
                reply = self._http.request(method, self._urls[node] + path, timeout=wait_s + allowed_s, **request)
            except httpx.TransportError as error:
                problems[node] = str(error)
                if isinstance(error, httpx.TimeoutException):
                    silent_s = allowed_s
                    if self._is_patient and allowed_s < SLOW_PATH_PATIENCE_S:
                        tries.append((node, SLOW_PATH_PATIENCE_S))
                continue
            if reply.is_server_error:
                problems[node] = _detail(reply)
                is_token_good |= reply.status_code == 503 and reply.headers.get("content-type") in MEDIA_TYPES
            elif reply.status_code in (401, 403):
                problems[node] = denial = _detail(reply)
            elif reply.status_code in PROXY_REFUSALS and reply.headers.get("content-type") not in MEDIA_TYPES:
                problems[node] = f"something before it answers {reply.status_code} {reply.reason_phrase}"
            elif reply.is_client_error:
                raise _refusal(reply)
            elif reply.status_code != 204 and reply.headers.get("content-type") not in MEDIA_TYPES:
                problems[node] = "its answer is not an API node's"  # a proxy's login page, say
            elif good(reply):
                self._preferred = node
                if least_s < (needed_s := 2 * (reply.elapsed.total_seconds() - wait_s)) and path == OUTCOMES:
                    self._stretched_s[path] = min(needed_s, MAX_PATIENCE_S)  # or the next page would be made in vain
                return reply
            else:
                second_best = reply
        if second_best is not None:
            return second_best
        if silent_s:  # the nodes may only be slow, and asking as briefly again would never succeed
            self._stretched_s[path] = min(2 * patience_s, MAX_PATIENCE_S)
        if denial is not None and not is_token_good and not 0 < silent_s < SLOW_PATH_PATIENCE_S:
            raise Denied(denial)
        raise ApiUnavailable("; ".join(f"{self._urls[node]}: {problem}" for node, problem in problems.items()))


def _refuse_if_too_long(method: str, path: str, request: dict[str, Any]) -> None:
    """An api node hangs up on such a request, which would read as a failure of that node."""
    is_body_counted = "json" in request and not (method == "PUT" and path.startswith(LONG_BODIES))
    body = httpx.Request(method, "/", json=request["json"]).content if is_body_counted else b""
    if len(path) + len(str(httpx.QueryParams(request.get("params")))) + len(body) > MOST_REQUEST_BYTES:
        raise BadInput(TOO_LONG)


def _url_of(address: str, token: str | None, authority: Path | None) -> str:
    """An address as a URL. No scheme means HTTPS if there is an authority, or if a token would leave this machine."""
    is_secure = authority or (token and not is_loopback_host(address.partition(":")[0]))
    url = address.rstrip("/") if "://" in address else f"{'https' if is_secure else 'http'}://{address}"
    try:
        HttpUrl(url)
    except ValueError as error:
        raise BadInput(f"{address}: expected an API node's HOST:PORT, or its URL") from error
    return url


def in_path(name: str) -> str:
    """Quotes a name for a URL's path, dots included, since `.` and `..` would lead to another route."""
    return quote(name, safe="", errors="replace").replace(".", "%2E")


def _refusal(reply: httpx.Response) -> Refused:
    with suppress(ValueError, KeyError, TypeError):
        return Lost(_detail(reply), HoleReport.model_validate(reply.json()["hole"]))
    with suppress(ValueError, KeyError, TypeError):
        return WentBack(_detail(reply), WentBackReport.model_validate(reply.json()["went_back"]))
    return {404: Missing, 409: Conflict}.get(reply.status_code, Refused)(_detail(reply))


def _tell(news: WentBack | Lost, listener: Callable[[Any], object] | None) -> str:
    if listener is None:
        raise news
    listener(news)
    return news.cursor


def _detail(reply: httpx.Response) -> str:
    try:
        return str(reply.json()["detail"])
    except (ValueError, KeyError, TypeError):
        return reply.reason_phrase


class _AlertRace:
    """Keeps a poll waiting at every node. A paused node looks like a quiet one, so waiting at one would be late."""

    def __init__(self, nodes: list[Client], client_of_all: Callable[[], Client], cursor: str) -> None:
        self.pages: queue.SimpleQueue[AlertPage | Refused] = queue.SimpleQueue()
        self.over = threading.Event()
        self._cursor, self._lock, self._client_of_all = cursor, threading.Lock(), client_of_all
        for node in nodes:
            threading.Thread(target=self._poll, args=(node,), name="alert-poll", daemon=True).start()

    def _poll(self, node: Client) -> None:
        with node:
            while not self.over.is_set():
                cursor = self._cursor
                try:
                    self._offer(cursor, self._next_page(node, cursor))
                except ApiUnavailable:
                    self.over.wait(RETRY_PAUSE_S)
                except (WentBack, Lost) as news:
                    self._offer(cursor, news)
                except Refused as refusal:
                    self.pages.put(refusal)
                    return

    def _next_page(self, node: Client, cursor: str) -> AlertPage:
        with suppress(Denied):
            return node.alert_page(cursor, ALERT_POLL_S)
        self.over.wait(DENIED_PAUSE_S)
        with self._client_of_all() as everyone:  # the race goes on if any of them takes the token
            return everyone.alert_page(cursor)

    def _offer(self, asked_from: str, page: AlertPage | WentBack | Lost) -> None:
        """Passes on the first answer for a cursor. A node that lost the race asks again from the winner's end."""
        with self._lock:
            if asked_from == self._cursor:
                self._cursor = page.cursor
                self.pages.put(page)


def _read(fetch: Callable[[str], Page], cursor: str, give_up_s: float = 30) -> Iterator[Page]:
    answered_at = time.monotonic()
    while True:
        try:
            page = fetch(cursor)
        except ApiUnavailable:
            if time.monotonic() - answered_at > give_up_s:
                raise
            time.sleep(RETRY_PAUSE_S)
            continue
        yield page
        if page.caught_up:
            return
        cursor, answered_at = page.cursor, time.monotonic()
