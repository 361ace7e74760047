"""Archive files as a table that DuckDB can scan, in which Python code gives each file's content.

Arrow's threads must never call Python. They may do so while holding a lock for which pyarrow waits without releasing
the interpreter, and the process then hangs for good. So Python's own threads read the files, and Arrow only decodes.
"""

from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice
from types import SimpleNamespace

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

from hopsight.ledger.archive.parquet import SCHEMA

READ_AHEAD = 4  # chosen: files, as in Arrow's own scans
_FORMAT, _UNUSED = ds.ParquetFileFormat(), pyarrow.fs.LocalFileSystem()
Decoder = Callable[[pa.Buffer, list[str], ds.Expression | None], Iterable[pa.RecordBatch]]


def seals_in(file: pa.Buffer, columns: list[str], condition: ds.Expression | None) -> Iterable[pa.RecordBatch]:
    batches: Iterable[pa.RecordBatch] = _FORMAT.make_fragment(file).to_batches(SCHEMA, columns, condition)
    return batches


@contextmanager
def table_of(
    spans: Mapping[str, tuple[int, int]], read: Callable[[str], pa.Buffer], schema: pa.Schema, decode: Decoder
) -> Iterator[ds.Dataset]:
    """`spans` has the first and the last second of each file's `archived_at`. `decode` gives a file's rows that meet
    a condition, with those of the schema's columns that are asked for."""

    class Table(ds.FileSystemDataset):
        def scanner(
            self, columns: list[str] | None = None, filter: ds.Expression | None = None, **_: object
        ) -> SimpleNamespace:
            """A scanner with only the two methods that are used."""
            names = schema.names if columns is None else columns
            files = _read_ahead(pool, read, [fragment.path for fragment in self.get_fragments(filter)])
            batches = (batch for file in files for batch in decode(file, names, filter))
            reader = pa.RecordBatchReader.from_batches(pa.schema([*map(schema.field, names)]), batches)
            return SimpleNamespace(to_reader=lambda: reader, to_table=reader.read_all)

    fragments = [_FORMAT.make_fragment(file, _UNUSED, _between(*span)) for file, span in spans.items()]
    with ThreadPoolExecutor(READ_AHEAD) as pool:
        yield Table(fragments, schema, _FORMAT, _UNUSED)


def may_match(schema: pa.Schema, condition: ds.Expression | None, known: ds.Expression) -> bool:
    """False only if no row of which so much is `known` can meet the condition."""
    rows = ds.FileSystemDataset([_FORMAT.make_fragment("rows", _UNUSED, known)], schema, _FORMAT, _UNUSED)
    return any(True for _ in rows.get_fragments(condition))


def owned(values: np.ndarray, is_null: np.ndarray | None = None) -> pa.Array:
    """A copy in Arrow's own memory, which any thread can free without Python."""
    return pa.concat_arrays([pa.array(values, mask=is_null)])


def _read_ahead(pool: ThreadPoolExecutor, read: Callable[[str], pa.Buffer], files: list[str]) -> Iterator[pa.Buffer]:
    reads = (pool.submit(read, file) for file in files)
    begun = deque(islice(reads, READ_AHEAD))
    while begun:
        yield begun.popleft().result()
        begun.extend(islice(reads, 1))


def _between(first_s: int, last_s: int) -> ds.Expression:
    """Lets a query that bounds `archived_at` pass over the file without reading it."""
    column = ds.field("archived_at")
    start, end = (pa.scalar(1000 * at, SCHEMA.field("archived_at").type) for at in (first_s, last_s))
    return (column >= start) & (column <= end)
