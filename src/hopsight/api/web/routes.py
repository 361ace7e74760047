"""The console's page, and a route for each of its views. Most read only memory."""

import time
from dataclasses import replace
from pathlib import Path
from typing import Annotated, Any

from anyio.to_thread import run_sync
from fastapi import APIRouter, Depends, FastAPI, HTTPException, Query, Request, Response
from fastapi.responses import FileResponse
from fastapi.staticfiles import StaticFiles

from hopsight.api.readers.turns import FROM_MEMORY, LOOKUPS, PAST_ALERTS, QUESTIONS
from hopsight.api.routes import Node, number_of, problems, status
from hopsight.api.web import maps
from hopsight.api.web.schema import (
    AlertView,
    HostView,
    Injection,
    Layout,
    MapView,
    Match,
    Overview,
    PortLine,
    SwitchView,
)
from hopsight.api.web.topology_index import TopologyIndex
from hopsight.api.web.unconfirmed import with_unconfirmed
from hopsight.api.web.views import MEANINGS, Views
from hopsight.base.inputs import BadInput
from hopsight.base.lab_socket import LabError, ask_lab
from hopsight.base.records import batch_of
from hopsight.ledger.alerts.state import Alert, AlertState
from hopsight.ledger.topologies import NOT_STORED
from hopsight.repair.wiring import Place, Wiring
from hopsight.status.coverage import WHY_LEFT_OUT
from hopsight.status.wording import STALE

STATIC = Path(__file__).with_name("static")
PCAPNG = "application/x-pcapng"
PAGE_HEADERS = {
    "Cache-Control": "no-cache",  # or a browser could mix the modules of two releases
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
}

router = APIRouter(prefix="/console", tags=["console"])
from_memory = APIRouter(prefix="/console", tags=["console"], dependencies=FROM_MEMORY.for_route)


class _Assets(StaticFiles):
    def file_response(self, *args: Any, **options: Any) -> Response:
        response = super().file_response(*args, **options)
        response.headers.update(PAGE_HEADERS)
        return response


def with_console(app: FastAPI) -> FastAPI:
    app.state.topology_index = TopologyIndex(app.state.node.fabric)
    app.include_router(from_memory)
    app.include_router(router)
    app.add_route("/", lambda _: FileResponse(STATIC / "index.html", headers=PAGE_HEADERS), include_in_schema=False)
    app.mount("/static", _Assets(directory=STATIC))
    return app


async def _views(request: Request, node: Node) -> Views:
    state, picture = request.app.state, node.tracker.picture()
    if state.topology_index.fabric is not picture.fabric:
        state.topology_index = TopologyIndex(picture.fabric)
    alerts, unconfirmed = await run_sync(_alerts, node) if node.stand_in.events else (node.tracker.alerts, frozenset())
    mitigated = node.repairs.mitigated(picture, node.tracker.alerts)
    return Views(state.topology_index, picture, alerts, time.time(), mitigated, unconfirmed)


def _alerts(node: Node) -> tuple[AlertState, frozenset[str]]:
    return with_unconfirmed(node.tracker.alerts, node.stand_in.alerts())


Moment = Annotated[Views, Depends(_views)]


async def _views_of_switch(request: Request, node: Node, switch: str) -> Views:
    async with PAST_ALERTS.turn(request):
        alerts = await run_sync(node.tracker.with_past, node.tracker.alerts, switch)
    views = await _views(request, node)
    return views if views.unconfirmed else replace(views, alerts=alerts)


WithPast = Annotated[Views, Depends(_views_of_switch)]


async def _alert(views: WithPast, switch: str, seq: int) -> Alert:
    for alert in views.alerts.alerts_of(switch):
        if alert.fired.seq == seq:
            return alert
    if views.picture.stale or views.alerts.lacking:
        raise HTTPException(503, views.alerts.lacking or STALE)
    raise HTTPException(404, f"alert {seq} is not among the latest of {switch}")


NamedAlert = Annotated[Alert, Depends(_alert)]


@from_memory.get("/layout")
async def layout(node: Node, views: Moment) -> Layout:
    apis, lab = node.config.api_urls, node.config.lab is not None
    topology_index = views.topology_index
    return Layout(
        version=topology_index.version,
        names=topology_index.fabric.names,
        left_out=topology_index.fabric.left_out,
        why_left_out=WHY_LEFT_OUT,
        pods=topology_index.pods,
        meanings=MEANINGS,
        apis=apis,
        lab=lab,
    )


@from_memory.get("/overview")
async def overview(node: Node, views: Moment) -> Overview:
    """All that the first page shows. Every open page asks for it a few times a second."""
    health = await status(node)
    found = views.overview([*health.waiting_for, *health.troubles])
    found.queues = node.repairs.delays.queues(views.picture, time.monotonic())
    found.pauses = node.repairs.delays.pauses(views.picture, time.monotonic())
    return found


@from_memory.get("/search")
async def search(views: Moment, q: Annotated[str, Query(max_length=200)]) -> list[Match]:
    return views.topology_index.search(q)


@router.get("/switch", responses=problems(404))
async def switch_view(request: Request, node: Node, name: str) -> SwitchView:
    views = await _views_of_switch(request, node, name)
    return views.switch(number_of(name, views.topology_index.fabric))


@router.get("/map", responses=problems(404), dependencies=QUESTIONS.for_route)
def map_view(node: Node, pod: str = "") -> MapView:
    wiring, states = _links(node)
    return maps.map_of(wiring, pod, states)


@router.get("/ports", responses=problems(404), dependencies=QUESTIONS.for_route)
def ports(node: Node, name: str) -> list[PortLine]:
    wiring, states = _links(node)
    return maps.ports_of(wiring, number_of(name, wiring.fabric), states)


def _links(node: Node) -> tuple[Wiring, dict[Place, str]]:
    picture, repairs = node.tracker.picture(), node.repairs
    wiring, now = repairs.wiring(picture.fabric), time.monotonic()
    queues = repairs.delays.queues(picture, now) + repairs.delays.pauses(picture, now)
    return wiring, maps.link_states(wiring, picture, _alerts(node)[0], repairs.works, queues)


@router.get("/host", responses=problems(404), dependencies=QUESTIONS.for_route)
def host_view(node: Node, views: Moment, name: str) -> HostView:
    """Is it the network? The verdict is that of `/between` for this host."""
    others = node.repairs.besides_alerts(views.picture, views.now, views.now)
    if view := views.host(name, node.repairs.labels(views.picture.fabric), others, node.config.probing.has_lossless):
        return view
    raise HTTPException(404, f"the topology has no host {name}")


@router.get("/alert", responses=problems(404, 503))
async def alert_view(node: Node, views: WithPast, alert: NamedAlert) -> AlertView:
    return views.alert(alert, node.tracker.curves)


@router.get(
    "/alert.pcapng",
    response_class=Response,
    responses={200: {"content": {PCAPNG: {}}}} | problems(404, 410, 503),
    dependencies=LOOKUPS.for_route,
)
def alert_capture(node: Node, alert: NamedAlert) -> Response:
    """The alert's probes at each mirror that saw them: rebuilt from the sealed plans, not captured."""
    from hopsight.api.web.evidence import capture_of  # loads the prober, which no other route needs
    from hopsight.plan.rounds import Plan
    from hopsight.plan.site import Site

    claim, config = alert.evidenced, node.config
    seals = {batch: node.history.find_seal(batch) for batch in {batch_of(int(p.probe_id)) for p in claim.evidence}}
    planned_under = {Plan.decode(seal.intent.plan).topology for seal in seals.values() if seal}
    sites = {
        fingerprint: Site.of(fabric, config.promise, config.probing, config.secret())
        for fingerprint in planned_under
        if (fabric := node.tracker.fabric_of(fingerprint))
    }
    if capture := capture_of(claim, seals, sites):
        return Response(capture, media_type=PCAPNG)
    if planned_under - sites.keys():
        raise HTTPException(404, f"its probes were {NOT_STORED}")
    if sites:
        raise HTTPException(404, "its probes were sent with another secret, port or version, or were never reported")
    if not seals:
        raise HTTPException(404, "the alert lists no probes")
    raise HTTPException(404, "its probes have no outcome yet, which takes a few seconds, or are past their retention")


def _ask_lab(node: Node, verb: str, **arguments: object) -> Any:
    if node.config.lab is None:
        raise HTTPException(404, "this cluster has no lab")
    try:
        return ask_lab(node.config.lab, verb, **arguments)
    except (BadInput, LabError) as error:
        raise HTTPException(409, str(error)) from error


@router.get("/lab/events", responses=problems(404, 409), dependencies=LOOKUPS.for_route)
def lab_events(node: Node) -> dict[int, dict[str, Any]]:
    """The lab's events that are under way, by index."""
    return _ask_lab(node, "active")


@router.post("/lab/events", responses=problems(404, 409))
def begin_lab_event(node: Node, injection: Injection) -> int:
    return _ask_lab(node, "inject", fields=injection.fields | {"at": 0})


@router.delete("/lab/events/{index}", status_code=204, responses=problems(404, 409))
def end_lab_event(node: Node, index: int) -> None:
    _ask_lab(node, "end", index=index)
