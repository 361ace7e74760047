"""The routes for drains and maintenance."""

import asyncio
import math
import time
from collections.abc import Collection
from functools import partial
from itertools import chain
from typing import Annotated

from anyio import move_on_after
from anyio.to_thread import run_sync
from fastapi import APIRouter, HTTPException, Query, Request, Response

from hopsight.api.auth import Caller
from hopsight.api.readers.turns import CLIENT_GONE, LISTS, OUTSIDE, QUESTIONS, WORKS
from hopsight.api.routes import ApiNode, AsOf, Node, number_of, problems
from hopsight.base.records import Maintenance
from hopsight.base.repairs import Work
from hopsight.ledger.client import UNDATED, LedgerUnavailable, Overtaken
from hopsight.ledger.etcd.calls import LEASE_S
from hopsight.ledger.repairs.works import MOST_PARTS, change_works, read_works
from hopsight.repair.absences import absences
from hopsight.repair.drain_schema import EVIDENCE_S, DrainReport, StartedMaintenance, WorksReport, WorksRequest
from hopsight.repair.drains import at_last, check_drain, settled
from hopsight.repair.ending import left_of_hosts, named_to_end
from hopsight.repair.members import UNKNOWN, Members
from hopsight.repair.parts import Parts
from hopsight.repair.patterns import BadQuestion
from hopsight.repair.wiring import NotFound, Place, by_its_host
from hopsight.status.schema import AS_OF_HEADER, MaintenanceRequest

BUSY = "other changes of maintenance keep coming first; ask again"
UNCONFIRMED = "hopsight cannot say that it is safe: new probes could not be read. Ask `drain-check`."
NOT_AWAITED = "hopsight cannot say that it is safe: it has not waited for new probes. Ask `drain-check`."
TOO_MANY = f"give at most {MOST_PARTS:,} parts at a time"
LOOK_S = 0.1
MEMBERS_S = 2.0  # derived: for Prometheus, within the time that new probes take anyway
Named = Annotated[list[str], Query(description="each is SWITCH, SWITCH:PEER or SWITCH:INTERFACE, or a pattern")]

router = APIRouter(tags=["repair"])


@router.get("/drain-check", responses=problems(400, 404, 503))
async def drain_check(node: Node, parts: Named, request: Request) -> DrainReport:
    """May these parts be drained together? It reserves nothing: for that, see `POST /maintenance`.

    `safe` rests only on probes that were sent after the question, so it takes 2 to 7 s.
    """
    return (await _await_evidence(node, parts, request, time.monotonic()))[0]


async def _await_evidence(
    node: ApiNode, parts: list[str], request: Request, asked_at: float
) -> tuple[DrainReport, Members]:
    """Waits for new probes to settle a drain check, and holds no turn meanwhile."""
    members: Members = UNKNOWN
    if members_near := node.repairs.members_near:
        async with QUESTIONS.turn(request):
            near = node.repairs.wiring(node.fabric), await run_sync(_named, node, parts)

    def look(works: Collection[Work]) -> DrainReport | None:
        return settled(partial(_check, node, _named(node, parts), works, members=members), asked_at, time.monotonic())

    while True:
        if members_near:  # each time, since only a scrape after the question counts
            with move_on_after(min(MEMBERS_S, asked_at + EVIDENCE_S - time.monotonic())):
                async with OUTSIDE.turn(request):
                    members = await run_sync(members_near, *near, abandon_on_cancel=True)
        viewed_at = max(node.tracker.picture().made_after, asked_at)
        async with WORKS.turn(request):
            works = await run_sync(read_works, node.ledger.etcd, time.time())
        async with QUESTIONS.turn(request):
            if report := await run_sync(look, works.in_force.values()):
                return report, members
        while node.tracker.picture().made_after <= viewed_at and time.monotonic() <= asked_at + EVIDENCE_S:
            await asyncio.sleep(LOOK_S)


def _named(node: ApiNode, parts: list[str]) -> list[Place]:
    if len(parts) > MOST_PARTS or len(places := node.repairs.wiring(node.fabric).named(parts)) > MOST_PARTS:
        raise BadQuestion(TOO_MANY)
    return places


def _check(
    node: ApiNode, places: list[Place], works: Collection[Work], since: float = -math.inf, members: Members = UNKNOWN
) -> DrainReport:
    picture, alerts = node.tracker.confirmed_picture()
    known = node.repairs.labels(picture.fabric)
    if gone := [place.switch for place in places if place.switch not in known.wiring.unprobed.number]:
        raise NotFound(f"{gone[0]} has just left the topology")
    parts, least = Parts(picture, known.wiring, alerts), node.config.repair.least_paths
    absent = absences(parts, works, node.repairs.delays.pauses(picture, time.monotonic()))
    return check_drain(known, parts, absent, dict.fromkeys(places), least, since, members, works)


@router.get("/maintenance", responses=problems(503), dependencies=LISTS.for_route, response_model_exclude_none=True)
def maintenance(
    node: Node, response: Response, links: Annotated[bool, Query(description="list those too")] = False
) -> list[Work]:
    """The switches in maintenance. The header `Hopsight-As-Of` has the `as_of` for a change."""
    response.headers[AS_OF_HEADER] = str(node.ledger.revision())
    return [work for work in read_works(node.ledger.etcd, time.time()).in_force.values() if links or not work.peer]


@router.post("/maintenance", responses=problems(400, 404, 409, 428, 503))
async def start_works(node: Node, asked: WorksRequest, caller: Caller, as_of: AsOf, request: Request) -> WorksReport:
    """Puts all of the parts in maintenance, if draining them is safe beside all that is there already; or else 409.

    The check and the start are one step, at whichever api nodes two requests arrive. Safe to repeat.
    It waits for new evidence, as `GET /drain-check` does. If forced, the maintenance begins before that wait.
    """
    asked_at = time.monotonic()
    if asked.force:
        begun = await run_sync(_start_works, node, asked, caller, as_of, -math.inf, {})
        if _may_prove_safe(node, begun.drain):
            begun.drain = await _confirmed(node, begun.drain, request, asked_at)
        return begun
    _, members = await _await_evidence(node, asked.parts, request, asked_at)
    if await request.is_disconnected():
        raise HTTPException(CLIENT_GONE)
    return await run_sync(_start_works, node, asked, caller, as_of, asked_at, members)


def _may_prove_safe(node: ApiNode, report: DrainReport) -> bool:
    """Whether waiting for probes or for link states could show the drain to be safe."""
    return report.verdict == "safe" or (report.verdict == "unknown" and node.repairs.members_near is not None)


async def _confirmed(node: ApiNode, report: DrainReport, request: Request, asked_at: float) -> DrainReport:
    """Judges a drain whose maintenance has just begun. The maintenance has begun, so no failure to judge it may read as
    a refusal."""
    try:
        return (await _await_evidence(node, report.parts, request, asked_at))[0]
    except (HTTPException, LedgerUnavailable, NotFound, BadQuestion):
        return report.model_copy(update={"verdict": "unknown", "answer": UNCONFIRMED})


def _start_works(
    node: ApiNode, asked: WorksRequest, caller: Caller, as_of: int, asked_at: float, members: Members
) -> WorksReport:
    with node.stand_in.changing_maintenance(places := _named(node, asked.parts)):
        return _commit_works(node, places, asked, caller, as_of, asked_at, members)


def _commit_works(
    node: ApiNode,
    places: list[Place],
    asked: WorksRequest,
    caller: Caller,
    as_of: int,
    asked_at: float,
    members: Members,
) -> WorksReport:
    etcd, signed = node.ledger.etcd, asked.model_dump(include={"by", "note", "for_s"})
    signed |= {"by": caller.name} if caller else {}
    deadline, since, give_up_at = etcd.deadline(), node.ledger.revision_at(as_of), time.monotonic() + LEASE_S
    while time.monotonic() < give_up_at:
        read = read_works(etcd, now := time.time(), since)
        wanted = [read.begun(Work(switch=place.switch, peer=place.peer, at=now, **signed)) for place in places]
        report = at_last(partial(_check, node, places, read.in_force.values(), members=members), asked_at)
        if read.changed.intersection(places):
            standing = [read.in_force[place] for place in places if place in read.in_force and place in read.changed]
            if as_of == UNDATED or [work.model_copy(update={"at": now}) for work in standing] != wanted:
                raise Overtaken("the maintenance of one of those parts was changed meanwhile")
            return WorksReport(started=standing, drain=report)
        if report.verdict != "safe" and not asked.force:
            raise HTTPException(503 if report.stale and report.verdict == "unknown" else 409, report.answer)
        if change_works(etcd, read, deadline, wanted, ()):
            return WorksReport(started=wanted, drain=report)
    raise LedgerUnavailable(BUSY)


@router.delete("/maintenance", status_code=204, responses=problems(400, 404, 409, 428, 503))
def end_works(node: Node, parts: Named, as_of: AsOf) -> None:
    """Takes the parts out of maintenance. If one still drops packets, an alert follows."""
    etcd = node.ledger.etcd
    deadline, since, give_up_at = etcd.deadline(), node.ledger.revision_at(as_of), time.monotonic() + LEASE_S
    while time.monotonic() < give_up_at:
        read = read_works(etcd, time.time(), since)
        wiring, recorded = node.repairs.wiring(node.fabric), {*map(Place._make, {*read.in_force, *read.changed})}
        places = named_to_end(parts, wiring, recorded)
        if len(places - recorded) > MOST_PARTS:
            raise BadQuestion(TOO_MANY)
        places |= {port for port in recorded if by_its_host(port) in places}  # the host may have lost a NIC since
        # One record may stand for all of a host's ports.
        places |= {port for place in places for port in wiring.ports_in(place)}
        left = left_of_hosts(places, wiring, read.in_force)
        places |= left.keys()
        if restarted := places & read.changed & (places if as_of == UNDATED else read.in_force.keys()):
            raise Overtaken(f"{Place(*min(restarted, key=str))} was put in maintenance meanwhile")
        with node.stand_in.changing_maintenance(places):
            if change_works(etcd, read, deadline, [*chain(*left.values())], places - read.changed):
                return
    raise LedgerUnavailable(BUSY)


@router.put("/maintenance/{switch:path}", responses=problems(404, 409, 428, 503))
async def start_maintenance(
    node: Node,
    switch: str,
    asked: MaintenanceRequest,
    caller: Caller,
    as_of: AsOf,
    request: Request,
    wait: Annotated[bool | None, Query(description="for new probes. Without them there is always a `warning`")] = None,
) -> StartedMaintenance:
    """From now until it expires, the switch raises no new alert. An open one stays until it is clean.

    An answer without a `warning` rests only on probes that were sent after the request, so it takes 2 to 7 s.
    By default a request with `as_of` does not wait, since the Python client sends that and allows a second.
    """
    asked_at, by = time.monotonic(), caller.name if caller else asked.by
    number_of(switch, node.fabric)
    wanted = Maintenance(switch=switch, by=by, note=asked.note, at=time.time(), for_s=asked.for_s, is_timed=True)

    def begin() -> tuple[Maintenance, DrainReport]:
        with node.stand_in.changing_maintenance([Place(switch)]):
            work = node.ledger.start_maintenance(wanted, as_of)
        return work, _check(node, [Place(switch)], node.repairs.works)

    work, report = await run_sync(begin)
    if ("as_of" not in request.query_params if wait is None else wait) and _may_prove_safe(node, report):
        report = await _confirmed(node, report, request, asked_at)
    elif report.verdict == "safe":
        return StartedMaintenance(**dict(work), warning=NOT_AWAITED)
    return StartedMaintenance(**dict(work), warning=None if report.verdict == "safe" else report.answer)


@router.delete("/maintenance/{switch:path}", status_code=204, responses=problems(404, 409, 428, 503))
def end_maintenance(node: Node, switch: str, as_of: AsOf) -> None:
    """If the switch still drops packets, an alert follows."""
    if all(work.switch != switch for work in node.ledger.maintenance()):  # it may have left the topology
        number_of(switch, node.fabric)
    with node.stand_in.changing_maintenance([Place(switch)]):
        node.ledger.end_maintenance(switch, as_of)
