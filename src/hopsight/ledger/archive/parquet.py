"""One file of the archive, as bytes: Parquet, with a row for each batch and a SHA-256 of the whole in its footer.

Parquet's own checksums leave out the footer and the page headers, where one wrong bit can change every value read.
"""

import hashlib
from collections.abc import Iterable, Iterator

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from hopsight.base.records import Intent, Outcome, Seal

SCHEMA = pa.schema(
    [
        ("position", pa.int64()),
        ("archived_at", pa.timestamp("ms", "UTC")),
        ("batch", pa.uint64()),  # the ID of its first probe
        ("count", pa.uint32()),
        ("usual", pa.uint8()),  # an Outcome, that of every probe but the exceptions
        ("exceptions", pa.list_(pa.uint32())),  # indexes within the batch
        ("outcomes", pa.list_(pa.uint8())),
        ("plan", pa.binary()),
        ("paths", pa.binary()),
    ]
)
SEALS_PER_ROW_GROUP = 64
_CHECKSUM_LABEL, _CHECKSUM_DIGITS = b"hopsight-sha256:", 64


def encode(name: str, positions: range, archived_at: float, seals: Iterable[Seal]) -> bytearray:
    sink, remaining = pa.BufferOutputStream(), iter(seals)
    options = {"use_dictionary": False, "column_encoding": {"exceptions.list.element": "DELTA_BINARY_PACKED"}}
    with pq.ParquetWriter(sink, SCHEMA, compression="zstd", **options) as writer:
        for start in range(0, len(positions), SEALS_PER_ROW_GROUP):
            group = positions[start : start + SEALS_PER_ROW_GROUP]
            writer.write_table(_table(group, archived_at, [next(remaining) for _ in group]))
        writer.add_key_value_metadata({b"checksum": _CHECKSUM_LABEL + b"0" * _CHECKSUM_DIGITS})
    data = bytearray(sink.getvalue())
    place, checksum = _checksum(name, data)
    data[place] = checksum
    return data


def is_intact(name: str, data: bytes) -> bool:
    place, checksum = _checksum(name, data)
    return data[place] == checksum


def _checksum(name: str, data: bytes | bytearray) -> tuple[slice, bytes]:
    """The checksum's place in the file, and its value. It covers the name too, so that no file can pass for another."""
    start = data.rfind(_CHECKSUM_LABEL) + len(_CHECKSUM_LABEL)
    place, digest = slice(start, start + _CHECKSUM_DIGITS), hashlib.sha256(name.encode())
    digest.update(memoryview(data)[: place.start])
    digest.update(memoryview(data)[place.stop :])
    return place, digest.hexdigest().encode()


def time_of(data: pa.Buffer) -> pa.Scalar | None:
    """A file's `archived_at`, which is the same in every row. None if it has no rows."""
    times = pq.ParquetFile(pa.BufferReader(data)).read(["archived_at"], use_threads=False)["archived_at"]
    return times[0] if len(times) else None


def seals_from(data: bytes | pa.Buffer, row: int) -> Iterator[Seal]:
    """The seals from that row to the file's end, decoded as they are asked for."""
    file = pq.ParquetFile(pa.BufferReader(data))
    first_group, skipped = divmod(row, SEALS_PER_ROW_GROUP)
    for group in range(first_group, file.num_row_groups):
        yield from _seals_of(file, group)[skipped if group == first_group else 0 :]


def group_of(data: bytes, group: int) -> list[Seal]:
    """The seals of one row group, which is the least that can be decoded."""
    return _seals_of(pq.ParquetFile(pa.BufferReader(data)), group)


def _seals_of(file: pq.ParquetFile, group: int) -> list[Seal]:
    table = file.read_row_group(group, use_threads=False)
    plain = [table[name].to_pylist() for name in ("batch", "count", "plan", "usual", "paths")]
    lists = [[item.values.to_numpy() for item in table[name]] for name in ("exceptions", "outcomes")]
    return [
        Seal(Intent(batch, count, plan), Outcome(usual), exceptions, outcomes, paths)
        for batch, count, plan, usual, paths, exceptions, outcomes in zip(*plain, *lists, strict=True)
    ]


def find(data: bytes, batch: int) -> Seal | None:
    batches = pq.ParquetFile(pa.BufferReader(data)).read(["batch"], use_threads=False)["batch"]
    rows = np.flatnonzero(batches.to_numpy() == np.uint64(batch))
    return next(seals_from(data, int(rows[0]))) if len(rows) else None


def _table(positions: range, archived_at: float, seals: list[Seal]) -> pa.Table:
    offsets = np.cumsum([0, *(len(seal.exceptions) for seal in seals)], dtype=np.int32)
    columns = {
        "position": list(positions),
        "archived_at": [int(archived_at * 1000)] * len(seals),
        "batch": [seal.intent.batch for seal in seals],
        "count": [seal.intent.count for seal in seals],
        "usual": [int(seal.usual) for seal in seals],
        "exceptions": pa.ListArray.from_arrays(offsets, np.concatenate([seal.exceptions for seal in seals])),
        "outcomes": pa.ListArray.from_arrays(offsets, np.concatenate([seal.outcomes for seal in seals])),
        "plan": [seal.intent.plan for seal in seals],
        "paths": [seal.paths for seal in seals],
    }
    return pa.table(columns, SCHEMA)
