"""The console's page, and a route for each of its views. All but the capture and the lab's read only memory."""

import time
from pathlib import Path
from typing import Annotated, Any

from fastapi import APIRouter, Depends, FastAPI, HTTPException, Query, Request, Response
from fastapi.responses import FileResponse
from fastapi.staticfiles import StaticFiles

from hopsight.console.api import Node, number_of, problems, status
from hopsight.console.web.atlas import Atlas
from hopsight.console.web.schema import AlertView, HostView, Injection, Layout, Match, Overview, SwitchView
from hopsight.console.web.views import MEANINGS, Views
from hopsight.inputs import BadInput
from hopsight.lab_socket import LabError, ask_lab
from hopsight.records import AlertEvent, batch_of
from hopsight.wire.tokens import Tokens

STATIC = Path(__file__).with_name("static")
PCAPNG = "application/x-pcapng"
PAGE_HEADERS = {
    "Cache-Control": "no-cache",  # or a browser could mix the modules of two releases
    "Content-Security-Policy": "default-src 'self'; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
}

router = APIRouter(prefix="/console", tags=["console"])


class _Assets(StaticFiles):
    def file_response(self, *args: Any, **options: Any) -> Response:
        response = super().file_response(*args, **options)
        response.headers.update(PAGE_HEADERS)
        return response


def with_console(app: FastAPI) -> FastAPI:
    app.state.atlas = Atlas(app.state.node.fabric)
    app.include_router(router)
    app.add_route("/", lambda _: FileResponse(STATIC / "index.html", headers=PAGE_HEADERS), include_in_schema=False)
    app.mount("/static", _Assets(directory=STATIC))
    return app


async def _views(request: Request, node: Node) -> Views:
    return Views(request.app.state.atlas, node.tracker.picture(), node.tracker.board, time.time())


Moment = Annotated[Views, Depends(_views)]


async def _story(views: Moment, switch: str, seq: int) -> list[AlertEvent]:
    for story in views.board.stories(switch):
        if story[0].seq == seq:
            return story
    raise HTTPException(404, f"alert {seq} is not among the latest of {switch}")


Story = Annotated[list[AlertEvent], Depends(_story)]


@router.get("/layout")
async def layout(node: Node, views: Moment) -> Layout:
    apis, lab = node.config.api_urls, node.config.lab is not None
    atlas = views.atlas
    return Layout(
        version=atlas.version, names=atlas.fabric.names, pods=atlas.pods, meanings=MEANINGS, apis=apis, lab=lab
    )


@router.get("/overview")
async def overview(node: Node, views: Moment) -> Overview:
    """All that the first page shows. Every open page asks for it a few times a second."""
    health = await status(node)
    return views.overview([*health.waiting_for, *health.troubles])


@router.get("/search")
async def search(views: Moment, q: Annotated[str, Query(max_length=200)]) -> list[Match]:
    return views.atlas.search(q)


@router.get("/switch", responses=problems(404))
async def switch_view(views: Moment, name: str) -> SwitchView:
    return views.switch(number_of(name, views.atlas.fabric))


@router.get("/host", responses=problems(404))
async def host_view(views: Moment, name: str) -> HostView:
    """Is it the network?"""
    if view := views.host(name):
        return view
    raise HTTPException(404, f"the topology has no host {name}")


@router.get("/alert", responses=problems(404))
async def alert_view(node: Node, views: Moment, story: Story) -> AlertView:
    return views.alert(story, node.tracker.curves)


@router.get(
    "/alert.pcapng", response_class=Response, responses={200: {"content": {PCAPNG: {}}}} | problems(404, 410, 503)
)
def alert_capture(node: Node, story: Story) -> Response:
    """The alert's probes at each mirror that saw them: rebuilt from the sealed plans, not captured."""
    from hopsight.console.web.evidence import capture_of  # loads the prober, which no other route needs

    firing, config = story[0], node.config
    seals = {batch: node.history.find_seal(batch) for batch in {batch_of(int(p.probe_id)) for p in firing.evidence}}
    if capture := capture_of(firing, seals, node.fabric, config.probing, Tokens(config.secret())):
        return Response(capture, media_type=PCAPNG)
    raise HTTPException(404, "its probes have no outcome yet, which takes a few seconds, or are past their retention")


def _ask_lab(node: Node, verb: str, **arguments: object) -> Any:
    if node.config.lab is None:
        raise HTTPException(404, "this cluster has no lab")
    try:
        return ask_lab(node.config.lab, verb, **arguments)
    except (BadInput, LabError) as error:
        raise HTTPException(409, str(error)) from error


@router.get("/lab/events", responses=problems(404, 409))
def lab_events(node: Node) -> dict[int, dict[str, Any]]:
    """The lab's events that are under way, by index."""
    return _ask_lab(node, "active")


@router.post("/lab/events", responses=problems(404, 409))
def begin_lab_event(node: Node, injection: Injection) -> int:
    return _ask_lab(node, "inject", fields=injection.fields | {"at": 0})


@router.delete("/lab/events/{index}", status_code=204, responses=problems(404, 409))
def end_lab_event(node: Node, index: int) -> None:
    _ask_lab(node, "end", index=index)
