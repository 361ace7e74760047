"""The routes by which operators pause probing, and limit or exclude pods, racks and hosts."""

import asyncio
import time
from collections.abc import AsyncIterator

from anyio.to_thread import run_sync
from fastapi import APIRouter, Depends, FastAPI, HTTPException, Response

from hopsight.api.auth import Caller
from hopsight.api.readers.turns import LISTS
from hopsight.api.routes import ApiNode, AsOf, Node, problems
from hopsight.base.controls import Change, Controls, Place, TooManyRules
from hopsight.ledger.client import LedgerUnavailable
from hopsight.plan.deadlines import CONFIRM_AFTER_S
from hopsight.status.schema import AS_OF_HEADER, ProbingReport, ProbingRequest

NOT_STORED = "the change may not be stored, but while the ledger is away no probe leaves; ask again once it is back"

router = APIRouter()


def with_probing(app: FastAPI) -> FastAPI:
    app.include_router(router)
    return app


@router.get("/probing", responses=problems(503), dependencies=LISTS.for_route)
def probing(node: Node, response: Response) -> ProbingReport:
    """Whether probing is paused, the rules, and who changed what. The header `Hopsight-As-Of` has the `as_of`."""
    response.headers[AS_OF_HEADER] = str(node.ledger.revision())
    return _report(node, node.ledger.read_controls())


async def _stopping_without_the_ledger(node: Node, asked: ProbingRequest) -> AsyncIterator[None]:
    """Wraps a change of the rules on probing. A restriction that cannot be stored still stops every prober that goes on
    without the ledger."""
    if asked.action in ("resume", "lift"):
        yield
        return
    try:
        with node.stand_in.restricting():
            yield
    except LedgerUnavailable as error:
        raise LedgerUnavailable(f"{error}; {NOT_STORED}") from error


@router.post("/probing", responses=problems(404, 409, 428, 503), dependencies=[Depends(_stopping_without_the_ledger)])
async def change_probing(node: Node, asked: ProbingRequest, caller: Caller, as_of: AsOf) -> ProbingReport:
    """From 2 s after this answer no probe leaves against it, even from a prober that is cut off. Safe to repeat."""
    by = caller.name if caller else asked.by
    change = Change(action=asked.action, places=asked.places, limit=asked.limit, by=by, note=asked.note, at=time.time())
    report = await run_sync(_change, node, change, as_of)
    await asyncio.sleep(CONFIRM_AFTER_S)
    return report


def _change(node: ApiNode, change: Change, as_of: int) -> ProbingReport:
    if change.places:
        _refuse_unknown(node, change)
    try:
        return _report(node, node.ledger.change_controls(change, as_of))
    except TooManyRules as error:
        raise HTTPException(409, str(error)) from error


def _refuse_unknown(node: ApiNode, change: Change) -> None:
    """Answers 404 for a pod, rack or host that the topology lacks. A rule may outlast its place in the topology, and
    can then still be lifted."""
    fabric, scopes = node.fabric, {place.scope for place in change.places}
    racks = fabric.names[fabric.first_tor :] + fabric.upper_switches
    listed = {"pod": [fabric.pods[fabric.number[name]] for name in racks], "rack": racks, "host": fabric.target_host}
    known = {scope: set(listed[scope]) - {""} for scope in scopes}
    ruled = {rule.place for rule in node.ledger.read_controls().rules} if change.action == "lift" else set[Place]()
    for place in change.places:
        if place.name not in known[place.scope] and place not in ruled:
            hint = "; a rack goes by the name of its ToR" * (place.scope == "rack")
            raise HTTPException(404, f"the topology has no probed {place.scope} {place.name}{hint}")


def _report(node: ApiNode, controls: Controls) -> ProbingReport:
    changes = node.ledger.controls.last_changes(controls)
    return ProbingReport(paused=controls.paused, rules=list(controls.rules), changes=changes)
