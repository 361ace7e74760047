"""The HTTP API. Any node gives the same answers, and a cursor from one is good at all.

A route that reads the ledger is a plain function, which runs in a thread. One that reads only memory is async, and
its answer says whether it is `stale`. Every route that only reads takes a turn: see `readers/`.
"""

import asyncio
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any

from anyio import from_thread
from anyio.to_thread import run_sync
from fastapi import APIRouter, Depends, FastAPI, HTTPException, Path, Query, Request, Response
from fastapi.exceptions import RequestValidationError
from fastapi.responses import JSONResponse, PlainTextResponse
from starlette.types import ASGIApp

from hopsight.api import arrow, metrics
from hopsight.api.auth import DOCUMENTED, Auth, Caller, LocalAuth
from hopsight.api.readers.feeds import AlertFeed, OutcomeFeed
from hopsight.api.readers.followers import MAX_WAIT_S, MOST_EVENTS, Followers
from hopsight.api.readers.long_bodies import LabelLimit
from hopsight.api.readers.turns import (
    CLIENT_GONE,
    FROM_LEDGER,
    FROM_MEMORY,
    LISTS,
    LOOKUPS,
    NEWEST_PAGES,
    PAGES,
    PAST_ALERTS,
    PICTURES,
    SWITCHES,
)
from hopsight.api.readers.unsent import UnsentLimit
from hopsight.api.series import FabricSeries
from hopsight.api.trace import trace
from hopsight.base.config import Config
from hopsight.base.logs import end_process
from hopsight.base.records import AlertEvent
from hopsight.base.versions import NewerRecord
from hopsight.ledger.alerts.state import AlertState
from hopsight.ledger.archive.files import Hole
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import UNDATED, Ledger, LedgerUnavailable, Overtaken
from hopsight.ledger.etcd.calls import RequestTooLarge
from hopsight.ledger.history import History, NotOpen, SeqUsedAgain
from hopsight.ledger.lineage import CURSOR_PATTERN, BadCursor, Lineage, WentBack
from hopsight.ledger.outcomes import Selection
from hopsight.notify.notifier import Notifier
from hopsight.notify.notifiers import troubles_with_notices
from hopsight.repair.keeper import RepairKeeper
from hopsight.repair.patterns import most_names
from hopsight.security.tokens import Roster
from hopsight.stand_in.stand_in import StandIn
from hopsight.status.coverage import WHY_LEFT_OUT, Picture
from hopsight.status.schema import (
    Acknowledgement,
    AlertPage,
    CoverageReport,
    HoleReport,
    OpenAlerts,
    ProbeReport,
    Problem,
    Status,
    SwitchCoverage,
    SwitchReport,
    WentBackReport,
)
from hopsight.status.tracker import Tracker
from hopsight.topology.fabric import Fabric

_STATUS_CODES = {
    RequestTooLarge: 400,
    LedgerUnavailable: 503,
    NewerRecord: 503,
    NotOpen: 409,
    Overtaken: 409,
    BadCursor: 410,
    Hole: 410,
    SeqUsedAgain: 428,
}
_MEANINGS = {
    400: "A sample, a partition, a time or a pattern makes no sense; or the request asks for too much.",
    401: "The token is missing, unknown or revoked.",
    403: "The token is a viewer's, and this needs an operator's.",
    404: "There is no such switch, link or host; or the probe has no outcome yet or is past its retention.",
    409: "There is no such open alert, or it became critical meanwhile; or another change came first.",
    410: "The ledger `went_back`; the cursor is past the feed's end or its retention; or the archive has a `hole`.",
    428: "The request does not say what its client had seen (`as_of`, `seq`), and might undo a later change.",
    503: "This node cannot reach the ledger or the archive. Try another; every request is safe to repeat.",
}
NEEDS_AS_OF = (
    "this has been changed before, and a request that was held up on its way could undo that. "
    "Say what you have seen: pass the header `Hopsight-As-Of` of a GET of the same listing as `?as_of=`"
)
NEEDS_SEQ = (
    "this switch has paged before, and a request that was held up on its way could take an alert that nobody has seen. "
    "Say what you have seen: give the `seq` and `at` of the alert's last event"
)


@dataclass(frozen=True)
class ApiNode:
    name: str
    config: Config
    history: History
    tracker: Tracker
    archiver: Archiver
    ledger: Ledger
    notifiers: list[Notifier]
    repairs: RepairKeeper
    alert_feed: AlertFeed
    outcome_feed: OutcomeFeed
    stand_in: StandIn
    warners: list[Notifier]  # which send the notices

    @property
    def fabric(self) -> Fabric:
        """The present topology. It may change at any moment, so a picture's numbers go with the picture's own."""
        return self.tracker.fabric

    def status(self) -> Status:
        reported = [
            self.tracker.certificate_trouble,
            self.tracker.trouble,
            self.stand_in.trouble,
            *self.tracker.disk_troubles,
            self.tracker.unsteadiness and f"this api node is not reliable, since {self.tracker.unsteadiness}",
            self.tracker.loss and self.tracker.loss.text,
            self.archiver.trouble,
            self.archiver.loss,
            self.repairs.gnmi and self.repairs.gnmi.trouble,
            *(notifier.trouble or notifier.detour for notifier in self.notifiers),
            *troubles_with_notices(self.notifiers, self.warners),
        ]
        troubles = [trouble for trouble in reported if trouble]
        picture, expected = self.tracker.picture(), [*self.config.probers, *self.config.analyzers]
        if picture.cell_count > 1:  # then every localizer has a share of the work
            expected += [f"localizer/{name}" for name in self.config.localizers]
        return picture.status(self.name, expected, troubles)


async def _node(request: Request) -> ApiNode:
    return request.app.state.node


Node = Annotated[ApiNode, Depends(_node)]
Cursor = Annotated[str, Query(pattern=f"^({CURSOR_PATTERN})?$", description="from the last page; empty for the start")]
WaitS = Annotated[float, Query(ge=0, le=MAX_WAIT_S, description="how long to wait if nothing follows the cursor")]

router = APIRouter()


def create_app(node: ApiNode) -> FastAPI:
    app = FastAPI(
        title="hopsight",
        summary="Which switch is dropping packets, on what evidence, and what cannot be seen.",
        version="1",
        docs_url=None,  # both pages would load their scripts from the internet
        redoc_url=None,
        lifespan=_lifespan,
        dependencies=[DOCUMENTED],
        responses=problems(401, 403),
        exception_handlers={**dict.fromkeys(_STATUS_CODES, _explain), RequestValidationError: _explain_invalid},
    )
    app.state.node = node
    app.include_router(router)
    return app


def served(app: FastAPI, node: ApiNode) -> ASGIApp:
    """What stands in front of the routes. It is outside the framework, whose own layers a follower need not pay for."""
    bounded = LabelLimit(UnsentLimit(app), lambda: most_names(len(node.fabric.nic_host)))
    front = Followers(bounded, node.alert_feed)
    if tokens_file := node.config.security.tokens_file:
        return Auth(front, Roster(tokens_file, node.config.find_tokens_file))
    console = node.config.notify.console_url
    return LocalAuth(front, [console.host] if console and console.host else [])


@asynccontextmanager
async def _lifespan(app: FastAPI) -> AsyncIterator[None]:
    node = app.state.node
    following = asyncio.create_task(_or_end(node.alert_feed.follow))
    yield
    following.cancel()


async def _or_end(work: Callable[[], Awaitable[None]]) -> None:
    try:
        await work()
    except Exception as error:
        end_process(work.__name__, error)


async def _explain(_: Request, error: Exception) -> Response:
    code = next(code for kind, code in _STATUS_CODES.items() if isinstance(error, kind))
    problem = Problem(detail=str(error))
    if isinstance(error, Hole):
        problem.hole = HoleReport(batches=error.last + 1 - error.first, cursor=error.cursor)
    if isinstance(error, WentBack):
        problem.went_back = WentBackReport(cursor=error.cursor, void=error.void)
    return JSONResponse(problem.model_dump(exclude_none=True), code)


async def _explain_invalid(_: Request, error: RequestValidationError) -> Response:
    """Answers 422 as the framework does, but leaves out the value, which may be one that JSON cannot hold."""
    mistakes = [{part: mistake[part] for part in ("type", "loc", "msg")} for mistake in error.errors()]
    return JSONResponse({"detail": mistakes}, 422)


def problems(*codes: int) -> dict[int | str, dict[str, Any]]:
    return {code: {"model": Problem, "description": _MEANINGS[code]} for code in codes}


def number_of(switch: str, fabric: Fabric) -> int:
    if switch in fabric.left_out:
        raise HTTPException(404, f"{switch} is unobserved: {WHY_LEFT_OUT}")
    if switch not in fabric.number:
        raise HTTPException(404, f"the topology has no switch {switch}")
    return fabric.number[switch]


@router.get("/status", dependencies=FROM_MEMORY.for_route)
async def status(node: Node) -> Status:
    """Whether hopsight itself is working."""
    return node.status()


@router.get("/metrics", response_class=PlainTextResponse, dependencies=FROM_LEDGER.for_route)
def prometheus_metrics(node: Node) -> Response:
    """Every role's metrics, for Prometheus. Scrape each api node."""
    tracker = node.tracker
    scrape = metrics.Scrape(
        node.config,
        node.ledger,
        node.status(),
        tracker.picture(),
        tracker.alerts,
        node.notifiers,
        node.archiver,
        node.warners,
    )
    fabric = FabricSeries(scrape.picture, scrape.alerts, node.repairs)
    expiries = metrics.Expiries(tracker.expiry_times)
    return Response(metrics.render(scrape, fabric, expiries), media_type=metrics.MEDIA_TYPE)


async def _confirmed_picture(node: ApiNode, request: Request) -> tuple[Picture, AlertState]:
    """The confirmed picture, which may wait out an election. A node that is stale already answers at once."""
    async with FROM_MEMORY.turn(request):
        if (picture := node.tracker.picture()).stale:
            return picture, node.tracker.alerts
    async with PICTURES.turn(request):
        return await run_sync(node.tracker.confirmed_picture)


@router.get("/coverage")
async def coverage(node: Node, request: Request) -> CoverageReport:
    """The switches that are not healthy. Nothing is healthy on an analysis more than 3 s old."""
    picture, _ = await _confirmed_picture(node, request)
    return picture.report()


@router.get("/switches", response_model=list[SwitchCoverage], dependencies=SWITCHES.for_route)
def switches(node: Node) -> Response:
    """Each switch's coverage, with its reason and floor."""
    return Response(node.tracker.confirmed_picture()[0].switches_json, media_type="application/json")


@router.get("/switches/{switch:path}", responses=problems(404))
async def one_switch(node: Node, request: Request, switch: str) -> SwitchReport:
    """One switch's coverage, notices and last alert; or if probes are being lost near it, why it has none yet."""
    picture, alerts = await _confirmed_picture(node, request)
    if switch not in alerts.last:
        async with PAST_ALERTS.turn(request):
            alerts = await run_sync(node.tracker.with_past, alerts, switch)
        picture = after if (after := node.tracker.picture()).stale else picture
    alert = alerts.last.get(switch)
    is_left_out = switch in picture.fabric.left_out
    return SwitchReport(
        **(picture.left_out(switch) if is_left_out else picture.switch(number_of(switch, picture.fabric))).model_dump(),
        alerts=list(alert.events) if alert else [],
        mitigated=node.repairs.mitigated(picture, alerts).get(switch),
        lacking=alerts.lacking,
        notices=picture.notices_on(switch),
        pauses=[it for it in node.repairs.delays.pauses(picture, time.monotonic()) if switch in (it.switch, it.peer)],
        suspect=picture.suspect(switch),
        untested=picture.untested,
    )


@router.get("/alerts", responses=problems(503), dependencies=LISTS.for_route)
def open_alerts(node: Node) -> OpenAlerts:
    """The events of the open alerts, worst first, and the cursor from which the feed continues them."""
    alerts = node.tracker.confirmed_alerts()
    events = [event for alert in alerts.worst_first() for event in alert.events]
    cursor, mitigated = (
        node.history.cursors.cursor(alerts.lineage, "alerts", alerts.cursor),
        node.repairs.mitigated(node.tracker.picture(), alerts),
    )
    return OpenAlerts(events=events, cursor=cursor, caught_up=True, mitigated=mitigated)


@router.get("/unconfirmed-alerts")
async def unconfirmed_alerts(node: Node) -> list[AlertEvent]:
    """The events that were decided while the ledger was away, and that it does not have yet. They come in the feed
    later, unless it has newer ones by then. This needs no ledger."""
    return node.stand_in.events


@router.post("/alerts/{switch:path}/ack", responses=problems(404, 409, 428, 503))
async def acknowledge(node: Node, request: Request, switch: str, ack: Acknowledgement, caller: Caller) -> AlertEvent:
    """Answers once the acknowledgement is durable. A repeat returns the first, unless the alert has grown since."""
    if switch not in node.fabric.number and switch not in (await run_sync(node.tracker.confirmed_alerts)).open:
        number_of(switch, node.fabric)  # but an alert may outlast its switch's place in the topology
    await run_sync(node.stand_in.hand_over, switch)
    by = caller.name if caller else ack.by
    seq, at = await _last_seen(node, request, switch) if ack.seq is None else (ack.seq, ack.at)
    return await run_sync(node.history.acknowledge, switch, by, ack.note or None, seq, node.tracker.alerts, at)


async def _last_seen(node: ApiNode, request: Request, switch: str) -> tuple[int, float | None]:
    """The `seq` and `at` for an acknowledgement that gives none. It can take only its switch's first page."""
    alerts = await run_sync(node.tracker.confirmed_alerts)
    await _drop_if_abandoned(request)
    if switch not in alerts.open:
        raise NotOpen(f"{switch} has no open alert")
    alert = alerts.last[switch]
    if not alert.acknowledgement and (alert.raised.seq > 1 or alerts.lineage.last_loss):  # a loss may hide a page
        raise HTTPException(428, NEEDS_SEQ)
    return alert.last.seq, alert.last.at


async def _as_of(
    node: Node,
    request: Request,
    as_of: Annotated[
        int | None,
        Query(ge=0, lt=2**62, description="the header `Hopsight-As-Of` of a GET. No later change is undone"),
    ] = None,
) -> AsyncIterator[int]:
    """The moment as of which a change was asked for. A request without one may be of any age, so it counts as older
    than every change."""
    await run_sync(node.ledger.revision)  # a node that is cut off waits here, while its client may give up
    await _drop_if_abandoned(request)
    try:
        yield as_of or UNDATED
    except Overtaken as error:
        if as_of:
            raise
        raise HTTPException(428, NEEDS_AS_OF) from error


async def _drop_if_abandoned(request: Request) -> None:
    if await request.is_disconnected():
        raise HTTPException(CLIENT_GONE)


AsOf = Annotated[int, Depends(_as_of)]


@router.get("/probes/{probe_id}", responses=problems(404, 410, 503), dependencies=LOOKUPS.for_route)
def probe(node: Node, probe_id: Annotated[int, Path(ge=0, lt=2**64)]) -> ProbeReport:
    """One probe's outcome and path."""
    seal = node.history.in_one_generation(lambda _: node.history.find_seal(probe_id))
    events = node.history.alert_reader.may_list(node.tracker.confirmed_alerts(), probe_id)
    if report := trace(probe_id, seal, events, node.tracker.fabric_of):
        return report
    raise HTTPException(404, f"probe {probe_id} was never planned, has no outcome yet, or is past its retention")


@router.get("/feeds/alerts", response_model=AlertPage, responses=problems(410, 503))
async def alert_feed(node: Node, request: Request, cursor: Cursor = "", wait_s: WaitS = 0) -> Response:
    """Alert events in the order of their commits, each once. A waiting request returns at the next commit.

    If the ledger has gone back since the cursor was given, the answer is 410, and `went_back` says where to go on.
    So too if the archive has lost old events, with the cursor that goes past the `hole`.
    """
    feed = node.alert_feed
    await feed.await_events(cursor, wait_s)
    if not (page := feed.recent_page(cursor, MOST_EVENTS)):
        async with FROM_LEDGER.turn(request):
            page = await feed.page(cursor)
    return Response(page, media_type="application/json")


@router.get(
    "/feeds/outcomes",
    response_class=Response,
    responses={200: {"content": {arrow.MEDIA_TYPE: {}}}} | problems(400, 410, 503),
)
async def outcome_feed(
    node: Node,
    request: Request,
    cursor: Cursor = "",
    wait_s: WaitS = 0,
    sample: Annotated[int, Query(description="only probes whose ID is a multiple of this")] = 1,
    partition: int = 0,
    partitions: Annotated[int, Query(description="the partitions hold every outcome once between them")] = 1,
    # Gains a shorter feed, as most probes in a row are answered; by how much was not measured. Off because the
    # reader must then spell the IDs out. Turn it on to read every outcome of a large fleet, as our own client does. No
    # journal entry weighs it; journal/bugs/C18.md has the bound on such a page.
    ranges: Annotated[bool, Query(description="a row for each `count` probes in a row with one outcome")] = False,
) -> Response:
    """Each probe's outcome once, as an Arrow stream of `probe_id` and `outcome`.

    The header `Hopsight-Cursor` resumes after the page, and `Hopsight-Caught-Up` says if the feed held nothing more.
    Outcomes that the archive has lost are never skipped: the answer is 410, with the cursor that goes past the `hole`.
    It is also 410 if the ledger has gone back since the cursor was given, and `went_back` then says where to go on.
    """
    try:
        selection = Selection(partition, partitions, sample, ranges)
    except ValueError as error:
        raise HTTPException(400, str(error)) from error
    await node.outcome_feed.await_outcomes(cursor, wait_s)
    queue = NEWEST_PAGES if await node.outcome_feed.is_keeping_up(cursor) else PAGES
    async with queue.turn(request):
        make = partial(_outcome_page, node.history, request, cursor, selection)
        return await run_sync(node.history.in_one_generation, make)


def _outcome_page(history: History, request: Request, cursor: str, selection: Selection, lineage: Lineage) -> Response:
    check_reader = partial(from_thread.run, _drop_if_abandoned, request)
    page = history.outcomes(history.cursors.position(lineage, "seals", cursor), selection, check_reader)
    reached = history.cursors.cursor(lineage, "seals", page.cursor)
    headers = {arrow.CURSOR_HEADER: reached, arrow.CAUGHT_UP_HEADER: "false" if page.more else "true"}
    return Response(arrow.encode(page.table), headers=headers, media_type=arrow.MEDIA_TYPE)
