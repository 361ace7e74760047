"""The archive: Parquet files of seals, in a folder or an S3-compatible store, with a row for each batch."""

import functools
import time
import uuid
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

import numpy as np
import pyarrow as pa
import pyarrow.fs
import pyarrow.parquet as pq
from pydantic import BaseModel

from hopsight import config
from hopsight.ledger.disk import sync
from hopsight.ledger.etcd import LedgerUnavailable
from hopsight.records import Intent, Outcome, Seal, epoch_of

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
CACHED_ROW_GROUPS = 4


class ArchiveUnavailable(LedgerUnavailable):
    """The archive could not be read or written."""


class Segment(BaseModel, frozen=True):
    """One file: the seals at positions `first` to `last`."""

    first: int
    last: int
    archived_at: float  # a wall clock, for retention, where seconds of skew do not matter
    spans: tuple[tuple[int, int], ...]  # the lowest and highest batch of each epoch

    @classmethod
    def of(cls, first: int, batches: Sequence[int]) -> Self:
        by_epoch: dict[int, list[int]] = {}
        for batch in batches:
            by_epoch.setdefault(epoch_of(batch), []).append(batch)
        spans = tuple((min(group), max(group)) for group in by_epoch.values())
        return cls(first=first, last=first + len(batches) - 1, archived_at=time.time(), spans=spans)

    @property
    def file(self) -> str:
        return time.strftime(
            f"outcomes/%Y-%m-%d/%H%M%S-{self.first}-{self.last}.parquet", time.gmtime(self.archived_at)
        )

    def may_hold(self, batch: int) -> bool:
        return any(low <= batch <= high for low, high in self.spans)


def _as_archive_trouble(method):
    @functools.wraps(method)
    def guarded(self: "Archive", *arguments):
        try:
            return method(self, *arguments)
        except (OSError, pa.ArrowException) as error:
            raise ArchiveUnavailable(f"the archive at {self.location} cannot be used: {error}") from error

    return guarded


class Archive:
    """Thread-safe. Its methods raise ArchiveUnavailable."""

    def __init__(self, settings: config.Archive) -> None:
        self.location = settings.url or str(settings.path.absolute())
        # A feed that catches up reads one row group over several pages.
        self._row_group = functools.lru_cache(CACHED_ROW_GROUPS)(self._read_row_group)

    @functools.cached_property
    def _store(self) -> tuple[pyarrow.fs.FileSystem, str]:
        """Opened at first use, since opening S3 can fail."""
        if "://" in self.location:
            return pyarrow.fs.FileSystem.from_uri(self.location)
        return pyarrow.fs.LocalFileSystem(), self.location

    @_as_archive_trouble
    def write(self, segment: Segment, seals: Iterable[Seal]) -> None:
        """Returns once the whole file is durable. No reader ever sees a part of it."""
        files, root = self._store
        data, path = _parquet(segment, seals), f"{root}/{segment.file}"
        if isinstance(files, pyarrow.fs.LocalFileSystem):
            _write_durably(Path(path), data)
        else:
            with files.open_output_stream(path) as stream:
                stream.write(data)

    @_as_archive_trouble
    def remove(self, segment: Segment) -> None:
        files, root = self._store
        if files.get_file_info(f"{root}/{segment.file}").is_file:
            files.delete_file(f"{root}/{segment.file}")

    @_as_archive_trouble
    def dataset(self) -> "pyarrow.dataset.Dataset":
        """Every file as one table, read as it is scanned."""
        import pyarrow.dataset  # which no role needs

        files, root = self._store
        listing = files.get_file_info(pyarrow.fs.FileSelector(f"{root}/outcomes", allow_not_found=True, recursive=True))
        paths = sorted(file.path for file in listing if file.extension == "parquet")
        return pyarrow.dataset.dataset(paths, SCHEMA, "parquet", files)

    def seals(self, segment: Segment, first: int) -> Iterator[Seal]:
        """From position `first` to the segment's end."""
        for row in range(first - segment.first, segment.last + 1 - segment.first):
            yield self._seal(segment, row)

    @_as_archive_trouble
    def find(self, segment: Segment, batch: int) -> Seal | None:
        with self._open(segment) as file:
            rows = np.flatnonzero(file.read(["batch"], use_threads=False)["batch"].to_numpy() == np.uint64(batch))
        return self._seal(segment, int(rows[0])) if len(rows) else None

    def _open(self, segment: Segment) -> pq.ParquetFile:
        files, root = self._store
        return pq.ParquetFile(f"{root}/{segment.file}", filesystem=files, page_checksum_verification=True)

    @_as_archive_trouble
    def _read_row_group(self, segment: Segment, group: int) -> list[Seal]:
        with self._open(segment) as file:
            table = file.read_row_group(group, use_threads=False)
        plain = [table[name].to_pylist() for name in ("batch", "count", "plan", "usual", "paths")]
        lists = [[item.values.to_numpy() for item in table[name]] for name in ("exceptions", "outcomes")]
        return [
            Seal(Intent(batch, count, plan), Outcome(usual), exceptions, outcomes, paths)
            for batch, count, plan, usual, paths, exceptions, outcomes in zip(*plain, *lists, strict=True)
        ]

    def _seal(self, segment: Segment, row: int) -> Seal:
        group, offset = divmod(row, SEALS_PER_ROW_GROUP)
        return self._row_group(segment, group)[offset]


def _parquet(segment: Segment, seals: Iterable[Seal]) -> pa.Buffer:
    sink, remaining = pa.BufferOutputStream(), iter(seals)
    options = {"use_dictionary": False, "column_encoding": {"exceptions.list.element": "DELTA_BINARY_PACKED"}}
    with pq.ParquetWriter(sink, SCHEMA, compression="zstd", write_page_checksum=True, **options) as writer:
        for first in range(segment.first, segment.last + 1, SEALS_PER_ROW_GROUP):
            positions = range(first, min(first + SEALS_PER_ROW_GROUP, segment.last + 1))
            writer.write_table(_table(segment, positions, [next(remaining) for _ in positions]))
    return sink.getvalue()


def _table(segment: Segment, positions: range, seals: list[Seal]) -> pa.Table:
    offsets = np.cumsum([0, *(len(seal.exceptions) for seal in seals)], dtype=np.int32)
    columns = {
        "position": list(positions),
        "archived_at": [int(segment.archived_at * 1000)] * len(seals),
        "batch": [seal.intent.batch for seal in seals],
        "count": [seal.intent.count for seal in seals],
        "usual": [int(seal.usual) for seal in seals],
        "exceptions": pa.ListArray.from_arrays(offsets, np.concatenate([seal.exceptions for seal in seals])),
        "outcomes": pa.ListArray.from_arrays(offsets, np.concatenate([seal.outcomes for seal in seals])),
        "plan": [seal.intent.plan for seal in seals],
        "paths": [seal.paths for seal in seals],
    }
    return pa.table(columns, SCHEMA)


def _write_durably(path: Path, data: pa.Buffer) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    draft = path.with_name(f".{uuid.uuid4().hex}.draft")
    try:
        draft.write_bytes(data)
        sync(draft)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)
    for folder in path.parents[:4]:  # the day's, outcomes/, the archive and its parent: any of them may be new
        sync(folder)
