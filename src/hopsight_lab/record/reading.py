"""From a record's folder to a Record."""

import json
import math
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from hopsight.base.inputs import read_model
from hopsight.base.records import AlertEvent, Outcome
from hopsight_lab.record import files
from hopsight_lab.record.layout import Layout
from hopsight_lab.record.record import (
    NULL,
    Alert,
    Episode,
    Fate,
    Leg,
    Outcomes,
    Reading,
    Record,
    Run,
    SeenOutcomes,
    Wire,
)
from hopsight_lab.scenario.schema import load_scenario


def read_record(folder: Path) -> Record:
    scenario, run = load_scenario(folder / files.SCENARIO), read_model(folder / files.RUN, Run)
    layout, zero = Layout(scenario.fabric), run.started_at
    words = {"fate": list(Fate.__members__), "leg": list(Leg.__members__), "outcome": list(Outcome.__members__)}
    words["switch"] = layout.switches
    with ThreadPoolExecutor() as pool:
        paths = [folder / name for name in (files.WIRE, files.OUTCOMES, files.FINAL_OUTCOMES)]
        wire, outcomes, final_outcomes = pool.map(lambda path: sorted_columns(path, words, zero), paths)
    episodes = [
        Episode(
            index=row["index"],
            spec=scenario.events[row["index"]],
            start=row["started_at"] - zero,
            end=row["ended_at"] - zero,
            switches=layout.place_of(scenario.events[row["index"]]),
            on_host_port=layout.is_on_host_port(scenario.events[row["index"]]),
            matched=row.get("matched") or 0,
            overtaken=row.get("overtaken") or 0,
            nodes=tuple(row.get("nodes", ())),
        )
        for row in read_rows(folder / files.EVENTS)
    ]
    return Record(
        scenario=scenario,
        layout=layout,
        run=run,
        episodes=episodes,
        wire=Wire(**wire),
        outcomes=SeenOutcomes(**outcomes),
        final_outcomes=Outcomes(**final_outcomes),
        alerts=[_alert(row, zero) for row in read_rows(folder / files.ALERTS)],
        final_alerts=[_alert(row, zero) for row in read_rows(folder / files.FINAL_ALERTS)],
        acks=[(row["switch"], row["seq"]) for row in read_rows(folder / files.ACKS)],
        coverage=[_reading(row, zero) for row in read_rows(folder / files.COVERAGE)],
    )


def read_rows(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def _reading(row: dict[str, Any], zero: float) -> Reading:
    faulty, unobserved, partial = (frozenset(row[name]) for name in ("faulty", "unobserved", "partial"))
    caveats = (*row.get("untested", ()), *(notice["text"] for notice in row.get("notices", ())))
    return Reading(
        row["seen_at"] - zero, faulty, unobserved, partial, caveats=caveats, pauses=(*row.get("pauses", ()),)
    )


def _alert(row: dict[str, Any], zero: float) -> Alert:
    return Alert.of(AlertEvent.model_validate(row), row.get("seen_at", math.inf) - zero)


def sorted_columns(
    path: Path, words: dict[str, list[str]], zero: float, names: list[str] | None = None
) -> dict[str, np.ndarray]:
    """A file's columns, or those in `names`, sorted by probe ID. Each word becomes its place in `words`, and each time
    counts from `zero`."""
    worded = [name for name in pq.read_schema(path).names if name in words]
    table = pq.read_table(path, columns=names, read_dictionary=worded)
    order = np.argsort(table["probe_id"].to_numpy(), kind="stable")  # the quickest on long sorted runs
    columns = {}
    for name, column in zip(table.column_names, table.columns, strict=True):
        if name in words:
            known = pa.array(words[name])
            codes = [pc.index_in(chunk.dictionary, known).take(chunk.indices) for chunk in column.chunks]
            column = pa.chunked_array(codes, pa.int32())
        values = (column.fill_null(NULL) if column.null_count else column).to_numpy()[order]
        columns[name] = values - zero if name.endswith("_at") else values
    return columns
