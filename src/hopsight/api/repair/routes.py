"""The routes for labels, `between`, an alert's impact and counters, the timeline and delay."""

import math
import time
from contextlib import suppress
from itertools import filterfalse
from typing import Annotated

import numpy as np
from fastapi import APIRouter, Depends, HTTPException, Path, Query, Response
from fastapi.responses import PlainTextResponse

from hopsight.api import metrics
from hopsight.api.auth import Caller
from hopsight.api.readers.turns import LISTS, OUTSIDE, PAGES, QUESTIONS, SPANS
from hopsight.api.routes import ApiNode, AsOf, Node, problems
from hopsight.api.series import RackSeries
from hopsight.base.repairs import LABEL_PATTERN, Label, LabelImport
from hopsight.ledger.alerts.state import Alert
from hopsight.ledger.client import LedgerUnavailable, Overtaken
from hopsight.ledger.repairs.labels import LabelTooLarge
from hopsight.repair import between, happenings, past_labels, timeline
from hopsight.repair.absences import exposed_places
from hopsight.repair.labels import NO_IPV6, Labels
from hopsight.repair.paths import Paths
from hopsight.repair.patterns import BadQuestion
from hopsight.repair.port_counters import ends_of
from hopsight.repair.schema import (
    IMPORT_ID_PATTERN,
    BetweenReport,
    CounterReport,
    DelayTable,
    Impact,
    ImportCommit,
    ImportReport,
    ImportRequest,
    LabelReport,
    LabelRequest,
    TimelineReport,
)
from hopsight.repair.times import moment_of
from hopsight.repair.wiring import NotFound
from hopsight.status.schema import AS_OF_HEADER
from hopsight.status.wording import listed

MOST_UNKNOWN_SHOWN = 20
SETTLE_S = 1.0  # chosen: well within a client's patience. The rest of a large import is settled after the answer
Time = Annotated[
    str, Query(max_length=64, description="an age such as 2h, an ISO time (UTC by default) or Unix seconds")
]
LabelName = Annotated[str, Path(pattern=LABEL_PATTERN, description="KEY=VALUE")]

router = APIRouter(tags=["repair"])


@router.get("/labels", responses=problems(503), dependencies=LISTS.for_route)
def labels(
    node: Node, response: Response, name: Annotated[str, Query(description="only this one")] = ""
) -> list[LabelReport]:
    """The hosts' labels. The header `Hopsight-As-Of` has the `as_of` for a change."""
    response.headers[AS_OF_HEADER] = str(node.ledger.revision())
    node.repairs.label_store.read()
    known = node.repairs.labels(node.fabric)
    return [_label_report(known, known.labels[each]) for each in known.names if name in ("", each)]


@router.put("/labels/dry-run", responses=problems(400, 503))
def match_import(node: Node, asked: ImportRequest) -> ImportReport:
    """Which hosts an inventory's names mean, and which would lose a label by its import. It changes nothing."""
    node.repairs.label_store.settle_import(SETTLE_S)  # now, or the next import would take that for a later change
    node.repairs.label_store.read()
    return node.repairs.labels(node.fabric).match_import(_printable(asked.hosts), set(asked.keys))


@router.put("/labels/imports/{import_id}", status_code=204, responses=problems(400, 409, 428, 503))
def commit_import(
    node: Node,
    import_id: Annotated[str, Path(pattern=IMPORT_ID_PATTERN)],
    asked: ImportCommit,
    caller: Caller,
    as_of: AsOf,
) -> None:
    """Replaces all labels that have those keys by the ones that were set with this `import_id`: all of them at once, or
    none. Safe to repeat."""
    store, by = node.repairs.label_store, caller.name if caller else asked.by
    record = LabelImport(id=import_id, keys=frozenset(asked.keys), by=by, at=time.time())
    if not store.commit_import(record, asked.labels, node.ledger.revision_at(as_of)):
        raise Overtaken("a label with one of those keys was changed meanwhile, or the import lacks some of its labels")
    with suppress(LedgerUnavailable):
        store.settle_import(SETTLE_S)


def _printable(names: list[str]) -> list[str]:
    for name in filterfalse(str.isprintable, names):
        raise BadQuestion(f"{name[:100]!a}: is not a host's name")
    return names


@router.put("/labels/{name:path}", responses=problems(400, 404, 409, 428, 503))
def set_label(node: Node, name: LabelName, asked: LabelRequest, caller: Caller, as_of: AsOf) -> LabelReport:
    """Gives the label to these hosts, and to no others. A host may have several values of one key. Safe to repeat."""
    known = node.repairs.fresh_labels(node.tracker.picture())
    chosen = known.select_devices(asked.hosts) if asked.literal else known.select(asked.hosts)
    is_replaced = asked.literal and name in known.labels  # by an inventory, whose hosts for it may be yet to come
    if not (len(chosen.hosts) or any(map(known.is_listed, chosen.unknown)) or is_replaced):
        raise NotFound(_none_of(chosen.unknown))
    hosts = sorted([*(known.wiring.hosts[host] for host in chosen.hosts.tolist()), *_printable(chosen.unknown)])
    label = Label(
        name=name, hosts=tuple(hosts), by=caller.name if caller else asked.by, note=asked.note, at=time.time()
    )
    _write(node, label, as_of, asked.import_id)
    return _label_report(known, label)


@router.delete("/labels/{name:path}", status_code=204, responses=problems(409, 428, 503))
def remove_label(node: Node, name: LabelName, caller: Caller, as_of: AsOf) -> None:
    _write(node, Label(name=name, hosts=(), by=caller.name if caller else "", at=time.time()), as_of)


def _write(node: ApiNode, label: Label, as_of: int, import_id: str | None = None) -> None:
    try:
        if import_id:
            node.repairs.label_store.stage(label, import_id)
        elif not node.repairs.label_store.write(label, node.ledger.revision_at(as_of)):
            raise Overtaken(f"the label {label.name} was changed meanwhile")
    except LabelTooLarge as error:
        raise BadQuestion(str(error)) from error


def _label_report(known: Labels, label: Label) -> LabelReport:
    is_whole = known.labels.get(label.name) is label and len(known.members[label.name]) == len(label.hosts)
    unknown = [] if is_whole else [host for host in label.hosts if not known.is_host(host)]
    counts = {"hosts": len(label.hosts) - len(unknown), "unknown_hosts": unknown[:MOST_UNKNOWN_SHOWN]}
    return LabelReport.model_validate(label.model_dump(exclude={"hosts"}) | counts)


def _none_of(unknown: list[str]) -> str:
    has_ipv6 = any(name.count(":") > 1 for name in unknown)
    return f"there is no probed host or label {listed(unknown)}".rstrip() + f". {NO_IPV6}" * has_ipv6


async def _arrival() -> float:
    """When the request arrived, before it waited for its turn."""
    return time.monotonic()


@router.get("/between", responses=problems(400, 404, 503), dependencies=[Depends(_arrival), *SPANS.for_route])
def is_it_the_network(
    node: Node,
    asked_at: Annotated[float, Depends(_arrival)],
    hosts: Annotated[
        list[str], Query(description="names, ranges such as gpu[01-64], globs, addresses, ToRs or labels")
    ],
    since: Time = "",
    until: Time = "",
    during: Annotated[str, Query(max_length=200, description="a label, for the span from its start to its end")] = "",
) -> BetweenReport:
    """Is it the network? What was seen on the paths among these hosts: now, or from `since` on. A label then means the
    hosts that had it at the time."""
    if during and (since or until):
        raise BadQuestion("during: give that, or `since` and `until`")
    span = _span(node, since, until, asked_at) if since or until else _span_of_label(node, during) if during else None
    if not span:
        picture, alerts, known = node.repairs.confirmed(asked_at)
    else:
        known = node.repairs.fresh_labels(node.tracker.picture())
        histories = node.repairs.label_store.histories(past_labels.labels_named(known, hosts))
        known = past_labels.as_during(known, histories, span)
    if not len((chosen := known.select(hosts)).hosts):
        raise NotFound(_none_of(chosen.unknown))
    has_lossless = node.config.probing.has_lossless
    if not span:
        now = time.time()
        return between.at_present(
            known, chosen, picture, alerts, node.repairs.at_present(picture, now), now, has_lossless
        )
    paths = Paths(known.wiring, chosen.hosts, chosen.uppers, chosen.unprobed)
    seen = node.repairs.seen_in(known.wiring, paths.switches | paths.hosts, span, paths.meets)
    report = between.answer(known, chosen, paths, seen, span, is_stale=False, has_lossless=has_lossless)
    if during and past_labels.was_set_before(node.repairs.label_store.histories([during])[during], span[0]):
        report.answer += f" {during} was also set and removed before this span: ask about that time with `since`."
    return report


def _span_of_label(node: ApiNode, name: str) -> tuple[float, float]:
    if not (life := past_labels.life_of(node.repairs.label_store.histories([name])[name])):
        raise NotFound(f"no host has or had the label {name}")
    if not life[0] < (end := min(life[1], node.repairs.note())):
        raise BadQuestion(f"during: by this node's clock, {name} has lasted no time")
    return life[0], end


def _span(node: ApiNode, since: str, until: str, asked_at: float = math.inf) -> tuple[float, float]:
    now = node.repairs.note(asked_at)
    try:
        start, end = (moment_of(text, now) if text else now for text in (since, until))
    except ValueError as error:
        raise BadQuestion(str(error)) from error
    if not 0 < start < min(end, now):
        raise BadQuestion("since: give a time in the past, and before `until`")
    return start, min(end, now)


@router.get("/timeline", responses=problems(400, 404, 503), dependencies=SPANS.for_route)
def read_timeline(
    node: Node,
    since: Time = "1h",
    until: Time = "",
    where: Annotated[str, Query(max_length=500, description="a pod, or a name or pattern of switches")] = "",
    text: Annotated[
        str, Query(max_length=200, description="only the events that have it, such as a ticket's number")
    ] = "",
) -> TimelineReport:
    """Alerts, notices, maintenance and coverage over a span."""
    span, wiring, now = _span(node, since, until), node.repairs.wiring(node.fabric), time.time()
    which = np.array([where in ("", pod) for pod in wiring.fabric.pods])
    if not which.any():
        which[[wiring.fabric.number[place.switch] for place in wiring.named_and_probed(where)]] = True
    stretches = node.repairs.recorder.stretches(wiring, *span, now, timeline.widest_for(*span, now))
    return timeline.timeline(wiring, stretches, which, text, *span)


@router.get("/impact", responses=problems(404, 503), dependencies=QUESTIONS.for_route)
def impact(node: Node, switch: str, limit: Annotated[int | None, Query(ge=0, le=10**7)] = None) -> Impact:
    """The servers and labels that are now behind the parts which the switch's last alert names."""
    claim, known = last_alert(node, switch).claim, node.repairs.fresh_labels(node.tracker.picture())
    places = happenings.faulty_places(claim, known.wiring)
    hosts, uppers = known.wiring.hosts_behind(exposed := exposed_places(claim, known.wiring))
    all_hosts, all_uppers = known.wiring.hosts_behind(exposed, or_may_be=True)
    number = known.wiring.fabric.number.get(switch)
    return Impact(
        switch=switch,
        parts=[*map(str, places)],
        ends=ends_of(claim, known.wiring),
        count=len(hosts) + len(uppers),
        are_listed=not (number is not None and known.wiring.lists_no_servers[number]),
        perhaps=len(all_hosts) + len(all_uppers) - len(hosts) - len(uppers),
        servers=[*(known.wiring.hosts[host] for host in hosts[:limit].tolist()), *uppers][:limit],
        labels=dict([*known.among(hosts, uppers).items()][:limit]),
    )


@router.get("/delay", dependencies=QUESTIONS.for_route)
def delay(node: Node) -> DelayTable:
    """Round trips from the probers to each rack's hosts, in each class; and the ports with a standing queue."""
    return node.repairs.delays.table(node.tracker.picture(), time.monotonic())


@router.get("/metrics/racks", response_class=PlainTextResponse, dependencies=PAGES.for_route)
def rack_metrics(node: Node) -> Response:
    """Each rack's round trips, for Prometheus. They are apart from `/metrics`, since a large fleet has many."""
    return Response(metrics.render(RackSeries(node.tracker.picture(), node.repairs)), media_type=metrics.MEDIA_TYPE)


@router.get("/port-counters", responses=problems(404, 503), dependencies=OUTSIDE.for_route)
def port_counters(node: Node, switch: str) -> CounterReport:
    """The link state and counters of the ports of the switch's last alert, by gNMI or else by your Prometheus."""
    gnmi, prometheus, found = node.repairs.gnmi, node.repairs.prometheus, CounterReport()
    if gnmi:
        found = gnmi.report(last_alert(node, switch), node.repairs.wiring(node.fabric))
    if prometheus and (found.trouble or not gnmi):
        found = prometheus.report(last_alert(node, switch).claim, node.repairs.wiring(node.fabric))
    return found


def last_alert(node: ApiNode, switch: str) -> Alert:
    alerts = node.tracker.confirmed_picture()[1]
    alerts = alerts if switch in alerts.last else node.tracker.with_past(alerts, switch)
    if switch not in alerts.last:
        raise HTTPException(404, f"this api node knows of no alert on {switch}")
    return alerts.last[switch]
