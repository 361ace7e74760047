"""Joins what each machine wrote into one record, like that of a drill on one machine."""

import json
import shutil
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import chain
from pathlib import Path
from typing import Any, Literal

import pyarrow.parquet as pq
import yaml

from hopsight.base.inputs import BadInput, Strict, read_model
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import build_fabric
from hopsight_lab.drill.runner import copies_received
from hopsight_lab.fleet.clients import READINGS
from hopsight_lab.fleet.machine import PACKED_WIRE, PART, Part
from hopsight_lab.fleet.packing import unpack
from hopsight_lab.fleet.plan import FleetPlan
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record import files
from hopsight_lab.record.record import Run

MACHINES = "machines.jsonl"


class Outage(Strict):
    """Done to a machine from outside: `kill` for a power loss or its destruction, `cut` for a partition."""

    kind: Literal["kill", "cut"]
    machine: str
    started_at: float
    ended_at: float


def gather(plan: FleetPlan, found_in: Path, outages: list[Outage], out: Path) -> list[Part]:
    """`found_in` holds, at any depth, the folders that the machines and the clients wrote."""
    paths, readings = sorted(found_in.rglob(PART)), next(found_in.rglob(READINGS), None)
    parts = [read_model(path, Part) for path in paths]
    if missing := {*plan.addresses().values()} - {part.address for part in parts}:
        raise BadInput(f"{found_in}: has no {PART} from {min(missing)}")
    if readings is None:
        raise BadInput(f"{found_in}: has no {READINGS} from the clients")
    out.mkdir(parents=True, exist_ok=True)
    shutil.unpack_archive(readings, out)
    for path in paths:
        shutil.copytree(path.with_name(files.LOGS), out / files.LOGS, dirs_exist_ok=True)
    wires = [path.with_name(PACKED_WIRE) for path, part in zip(paths, parts, strict=True) if part.recording]
    fabric = build_fabric(topology_of(plan.scenario))
    _write_wire(wires, fabric, out / files.WIRE)
    _write_events(plan, parts, outages, out)
    (out / files.RUN).write_text(_run(parts, out).model_dump_json(indent=2))
    (out / MACHINES).write_text("".join(part.model_dump_json(exclude={"events"}) + "\n" for part in parts))
    return parts


def _write_wire(packed: list[Path], fabric: Fabric, path: Path) -> None:
    """One machine's rows at a time, since a million NICs leave hundreds of millions."""
    tables = (unpack(each.read_bytes(), fabric) for each in packed)
    with pq.ParquetWriter(path, (first := next(tables)).schema) as writer:
        for table in chain([first], tables):
            writer.write_table(table)


def _write_events(plan: FleetPlan, parts: list[Part], outages: list[Outage], out: Path) -> None:
    """Writes the record's events. An event lasts from its start in any share of the lab to its end in all. Outages are
    added to the scenario."""
    reports = defaultdict(list)
    for report in (report for part in parts for report in part.events):
        reports[report["index"]].append(report)
    rows = [_joined(reports[index]) for index in sorted(reports)]
    scenario = plan.scenario.model_dump(mode="json", exclude_unset=True)
    events = scenario.setdefault("events", [])
    for outage in outages:
        at, lasts = round(outage.started_at - plan.zero, 2), round(outage.ended_at - outage.started_at, 2)
        for node in plan.nodes_on(outage.machine):
            rows.append({"index": len(events), "nodes": [node]} | outage.model_dump(include={"started_at", "ended_at"}))
            events.append({"at": at, "for": lasts, "kind": outage.kind, "process": node})
    (out / files.SCENARIO).write_text(yaml.safe_dump(scenario, sort_keys=False, default_flow_style=None, width=200))
    (out / files.EVENTS).write_text("".join(json.dumps(row) + "\n" for row in rows))


def _joined(reports: list[dict[str, Any]]) -> dict[str, Any]:
    rules: dict[str, Callable[..., float]] = {"started_at": min, "ended_at": max, "matched": sum, "overtaken": sum}
    return reports[0] | {name: rule(r[name] for r in reports) for name, rule in rules.items() if name in reports[0]}


def _run(parts: list[Part], out: Path) -> Run:
    recordings = [part.recording for part in parts if part.recording]
    started_at, ended_at = min(each.started_at for each in recordings), max(each.ended_at for each in recordings)
    worst_wait_ms = max(part.lab.get("worst_wait_ms", 0) for part in parts)
    return Run(
        started_at=started_at,
        ended_at=ended_at,
        nics=recordings[0].nics,
        probes_sent=sum(each.probes_sent for each in recordings),
        copies_sent=sum(each.copies_sent for each in recordings),
        copies_received=copies_received(out / files.COUNTERS, started_at, ended_at),
        cpu_seconds=_totals(part.cpu_seconds for part in parts),
        peak_rss_mb=_totals(part.peak_rss_mb for part in parts),
        crashes=[log for part in parts for log in part.crashes],
        tracebacks=files.tracebacks_in(out / files.LOGS),
        lab=_totals(part.lab for part in parts) | {"worst_wait_ms": worst_wait_ms},
        localizer_cores=_totals(part.localizer_cores for part in parts),
    )


def _totals(amounts: Iterable[dict[str, float]]) -> dict[str, float]:
    totals: Counter[str] = Counter()
    for each in amounts:
        totals.update(each)
    return dict(totals)
