"""The archive's seals, spelt out as a row for each probe. Only the columns that a query reads are worked out."""

from collections.abc import Iterable, Iterator
from itertools import groupby
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds

from hopsight.api.targets import FIELDS, NAME, Targets, named
from hopsight.base.records import Outcome, Seal
from hopsight.ledger.archive import parquet
from hopsight.ledger.archive.table import may_match, owned
from hopsight.plan.rounds import Plan

_OF_SEAL = pa.schema([parquet.SCHEMA.field("archived_at"), ("probe_id", pa.uint64()), ("outcome", NAME)])
SCHEMA = pa.schema([*_OF_SEAL, *FIELDS])
ROWS_AT_ONCE = 1 << 18  # measured: DuckDB reads all the hosts' names anew for each batch of rows
_OUTCOMES = pa.array([outcome.name for outcome in Outcome])


class _Probes(NamedTuple):
    """Some of one seal's probes."""

    batch: int
    plan: Plan | None  # if it is needed
    indexes: np.ndarray
    outcomes: np.ndarray


def probes_in(
    targets: Targets, least: Outcome, file: pa.Buffer, columns: list[str], condition: ds.Expression | None
) -> Iterator[pa.RecordBatch]:
    """The rows for one file's probes that meet the condition, and whose outcome is `least` or a later one."""
    archived_at = parquet.time_of(file)
    if archived_at is None or not may_match(SCHEMA, condition, ds.field("archived_at") == archived_at):
        return
    of_seal = [name for name in _OF_SEAL.names if name in columns or _reads(condition, name)]
    of_target = [field.name for field in FIELDS if field.name in columns or _reads(condition, field.name)]
    seals = parquet.seals_from(file, 0)
    if _reads(condition, "probe_id"):
        seals = (seal for seal in seals if may_match(SCHEMA, condition, _of_its_probes(seal)))
    probes = (some for seal in seals for some in _spelt_out(seal, least, bool(of_target)))
    for _, of_topology in groupby(probes, lambda some: some.plan and some.plan.topology):
        for parts in _gathered(of_topology):
            found = targets.of([(it.plan, it.indexes) for it in parts if it.plan], of_target) if of_target else {}
            found |= {name: _column(name, parts, archived_at) for name in of_seal or ["outcome"] * (not found)}
            rows = pa.RecordBatch.from_pydict(found)
            if condition is None:
                yield rows.select(columns)
            else:
                yield from pa.table(rows).filter(condition).select(columns).to_batches()


def _reads(condition: ds.Expression | None, column: str) -> bool:
    try:
        ds.Scanner.from_batches([], schema=SCHEMA.remove(SCHEMA.get_field_index(column)), filter=condition)
    except pa.ArrowInvalid:
        return True
    return False


def _of_its_probes(seal: Seal) -> ds.Expression:
    first, end = (pa.scalar(seal.intent.batch + offset, pa.uint64()) for offset in (0, seal.intent.count))
    return (ds.field("probe_id") >= first) & (ds.field("probe_id") < end)


def _spelt_out(seal: Seal, least: Outcome, with_plan: bool) -> Iterator[_Probes]:
    """A seal's probes, one by one, whose outcome is at least `least`. A seal lists only the probes whose outcome is not
    its usual one."""
    indexes, outcomes = seal.exceptions, seal.outcomes
    if seal.usual >= least:
        indexes, outcomes = np.arange(seal.intent.count, dtype=np.uint32), np.full(seal.intent.count, seal.usual, "u1")
        outcomes[seal.exceptions] = seal.outcomes
    if not (is_wanted := outcomes >= least).all():
        indexes, outcomes = indexes[is_wanted], outcomes[is_wanted]
    plan = Plan.decode(seal.intent.plan) if with_plan and len(indexes) else None
    for start in range(0, len(indexes), ROWS_AT_ONCE):
        yield _Probes(seal.intent.batch, plan, *(of[start : start + ROWS_AT_ONCE] for of in (indexes, outcomes)))


def _gathered(probes: Iterable[_Probes]) -> Iterator[list[_Probes]]:
    parts, rows = [], 0
    for some in probes:
        parts.append(some)
        if (rows := rows + len(some.indexes)) >= ROWS_AT_ONCE:
            yield parts
            parts, rows = [], 0
    if parts:
        yield parts


def _column(name: str, parts: list[_Probes], archived_at: pa.Scalar) -> pa.Array:
    if name == "archived_at":
        return pa.repeat(archived_at, sum(len(it.indexes) for it in parts))
    if name == "probe_id":
        return owned(np.concatenate([it.indexes + np.uint64(it.batch) for it in parts]))
    return named(np.concatenate([it.outcomes for it in parts], dtype=np.int32), _OUTCOMES)
