"""The routes by which a topology is applied to the whole cluster."""

import functools
import time
from collections.abc import AsyncIterator
from tempfile import SpooledTemporaryFile
from typing import IO, Annotated

from anyio.to_thread import run_sync
from fastapi import APIRouter, Depends, FastAPI, HTTPException, Query, Request, Response

from hopsight.api.auth import Caller
from hopsight.api.readers.turns import LISTS, Queue
from hopsight.api.routes import ApiNode, AsOf, Node, problems
from hopsight.api.topology_worker import TopologyWorker, WorkerFailed
from hopsight.base.controls import Applied, Signed
from hopsight.base.inputs import BadInput
from hopsight.cluster.readable import beyond_first_form, in_first_form, nodes_behind
from hopsight.ledger import applied
from hopsight.ledger.client import Overtaken
from hopsight.status.schema import AS_OF_HEADER, TopologyReport
from hopsight.topology.fabric import Fabric
from hopsight.topology.replace import MOST_REMOVED
from hopsight.topology.steps import is_small_step

router = APIRouter()
IN_MEMORY_BYTES = 1 << 20
ONE_AT_A_TIME = Queue(1)
worker_for = functools.cache(TopologyWorker)  # by the configuration's file
FILE_AS_BODY = {"requestBody": {"required": True, "content": {"application/json": {}, "application/yaml": {}}}}


def with_topology(app: FastAPI) -> FastAPI:
    app.include_router(router)
    return app


@router.get("/topology", responses=problems(503), dependencies=LISTS.for_route)
def topology(node: Node, response: Response) -> TopologyReport:
    """Which topology is being watched, and which was last applied. The header `Hopsight-As-Of` has the `as_of`."""
    response.headers[AS_OF_HEADER] = str(node.ledger.revision())
    return _report(node, node.ledger.read_applied())


async def _body(request: Request) -> AsyncIterator[IO[bytes]]:
    """The request's body in a file, since it may be of hundreds of megabytes."""
    with SpooledTemporaryFile(IN_MEMORY_BYTES) as file:
        async for piece in request.stream():
            try:
                await run_sync(file.write, piece)
            except OSError as error:
                raise HTTPException(503, f"this api node cannot hold the file: {error.strerror}") from error
        yield file


Body = Annotated[IO[bytes], Depends(_body)]  # before `AsOf`, whose look for a client that has hung up would eat it


@router.put("/topology", responses=problems(409, 428, 503), openapi_extra=FILE_AS_BODY)
async def apply_topology(
    node: Node,
    request: Request,
    caller: Caller,
    body: Body,
    as_of: AsOf,
    by: Annotated[str, Query(min_length=1, max_length=100, description="with a token, its holder is recorded instead")],
    note: Annotated[str, Query(max_length=2000)] = "",
    allow_removals: Annotated[bool, Query(description="even of over a tenth of the switches or hosts")] = False,
) -> TopologyReport:
    """Checks a topology file, and answers once the ledger has it. The nodes then change to it. Safe to repeat.

    If the file has mistakes, the answer is 422, with a line for each.
    """
    suffix = ".json" if "json" in request.headers.get("content-type", "") else ".yaml"
    signed = Signed(by=caller.name if caller else by, note=note, at=time.time())
    async with ONE_AT_A_TIME.turn(request):
        new = await run_sync(_built, node, body, suffix)
        return await run_sync(_apply, node, new, signed, allow_removals, as_of)


def _built(node: ApiNode, text: IO[bytes], suffix: str) -> Fabric:
    try:
        return worker_for(node.config.path).build(text, suffix)
    except BadInput as mistakes:
        raise HTTPException(422, str(mistakes)) from mistakes
    except WorkerFailed as error:
        raise HTTPException(503, "the check could not run") from error


def _apply(node: ApiNode, new: Fabric, signed: Signed, allow_removals: bool, as_of: int) -> TopologyReport:
    filed, running = node.tracker.filed, node.fabric
    new, signed = _for_running_nodes(node, new, signed)
    since, replaced = node.ledger.revision_at(as_of), [running.fingerprint, filed]
    before = _last_applied(node) or running
    if not allow_removals:
        _refuse_large_removals(before, new)
    after = before.fingerprint * is_small_step(before, new, node.config.probing.cell_size)
    if last := applied.apply(node.ledger.etcd, new, signed, replaced, since, after):
        return _report(node, last)
    raise Overtaken("somebody has applied another topology meanwhile: see `hopsight topology show`, and ask again")


def _for_running_nodes(node: ApiNode, new: Fabric, signed: Signed) -> tuple[Fabric, Signed]:
    """The topology in a form that every node can read, or else 409. The ledger's last views say which nodes run, since
    an api node that has just started has no picture yet."""
    if not (beyond := beyond_first_form(new)) and in_first_form(new) is new:
        return new, signed
    published = node.ledger.read_coverage()[0]
    views = [view for view in (published.view, *published.others.values()) if view]
    behind = {
        name for it in views for name in nodes_behind(it.nodes, node.tracker.fabric_of(it.topology) or node.fabric)
    }
    if not behind:
        return new, signed
    earlier = f"{min(behind)} runs an earlier release"
    if beyond:
        cure = f"which may not read a topology with {' and '.join(beyond)}. Upgrade every node first"
        raise HTTPException(409, f"nothing was applied, since {earlier}, {cure}")
    lacks = f"stored without its unprobed ports and addresses, since {earlier}: apply it again after the upgrade"
    return in_first_form(new), signed.model_copy(update={"note": "; ".join(filter(None, (signed.note, lacks)))})


def _last_applied(node: ApiNode) -> Fabric | None:
    """The topology that was last applied. The nodes are to run that, though this one may not yet have seen them do
    so."""
    last = node.ledger.read_applied()
    return node.tracker.fabric_of(last.fingerprint) if last else None


def _refuse_large_removals(old: Fabric, new: Fabric) -> None:
    """Answers 409 if too many switches or hosts would go. The alerts of the switches that go are resolved, so a file
    that was cut short must not pass."""
    for what, before, after in (
        ("switches", {*old.names, *old.left_out}, new.names + new.left_out),
        ("hosts", set(old.nic_host), new.nic_host),
    ):
        if len(gone := before.difference(after)) > max(1, MOST_REMOVED * len(before)):
            count = f"{len(gone)} of {len(before)} {what} would go, such as {min(gone)}"
            raise HTTPException(409, f"nothing was applied, since {count}. If that is right, give --allow-removals")


def _report(node: ApiNode, last: Applied | None) -> TopologyReport:
    picture = node.tracker.picture()
    fabric = picture.fabric
    return TopologyReport(
        stale=picture.stale,
        fingerprint=fabric.fingerprint,
        switches=len(fabric) + len(fabric.left_out),
        nics=len(fabric.nic_host),
        applied=last if last and last.number else None,
    )
