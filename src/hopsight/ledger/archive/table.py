"""Archive files as a table that DuckDB can scan, in which Python code gives each file's content.

Arrow's threads must never call Python. They may do so while holding a lock for which pyarrow waits without releasing
the interpreter, and the process then hangs for good. So Python's own threads read the files, and Arrow only decodes.
"""

from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from itertools import islice
from types import SimpleNamespace

import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.fs

from hopsight.ledger.archive.parquet import SCHEMA

READ_AHEAD = 4  # chosen: files, as in Arrow's own scans
_FORMAT = ds.ParquetFileFormat()


@contextmanager
def table_of(spans: Mapping[str, tuple[int, int]], read: Callable[[str], pa.Buffer]) -> Iterator[ds.Dataset]:
    """`spans` has the first and the last second of each file's `archived_at`."""

    class Table(ds.FileSystemDataset):
        def scanner(
            self, columns: list[str] | None = None, filter: ds.Expression | None = None, **_: object
        ) -> SimpleNamespace:
            """With only the two ways to read one that are used."""
            schema = SCHEMA if columns is None else pa.schema([SCHEMA.field(name) for name in columns])
            files = _read_ahead(pool, read, [fragment.path for fragment in self.get_fragments(filter)])
            batches = (
                batch for file in files for batch in _FORMAT.make_fragment(file).to_batches(SCHEMA, columns, filter)
            )
            reader = pa.RecordBatchReader.from_batches(schema, batches)
            return SimpleNamespace(to_reader=lambda: reader, to_table=reader.read_all)

    unused = pyarrow.fs.LocalFileSystem()
    fragments = [_FORMAT.make_fragment(file, unused, _between(*span)) for file, span in spans.items()]
    with ThreadPoolExecutor(READ_AHEAD) as pool:
        yield Table(fragments, SCHEMA, _FORMAT, unused)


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
