"""The whole archive as one table, for SQL. Each file is checked as the scan comes to it."""

import calendar
import contextlib
import itertools
import math
import time

import numpy as np
import pyarrow as pa
import pyarrow.dataset as ds
import pyarrow.parquet as pq

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.base.records import Outcome
from hopsight.ledger.archive import clock, owners
from hopsight.ledger.archive.files import SECONDS_PER_DAY, Archive, ArchiveUnavailable, Hole, Segment
from hopsight.ledger.archive.index import ArchiveIndex, Expired
from hopsight.ledger.archive.parquet import SCHEMA
from hopsight.ledger.archive.table import Decoder, seals_in, table_of
from hopsight.ledger.client import Ledger, LedgerUnavailable

CLOCKS_APART_S = 60.0  # chosen: those of the api nodes, which date the files
NO_LEDGER = (
    "the ledger cannot be reached, so the loss of the oldest or newest files would not show, "
    "and what was archived both before and after a restore counts twice"
)


class Scan:
    """`table` leaves out what is lost. Once it has been read, `holes` and `damaged_folders` say what that was.

    A ledger that was restored from a backup does not list the files written after that, and archives some of their
    batches again. Those files are read too. A batch that two files hold counts in the listed or the later one, unless
    it was still open in the backup, and so has its true outcomes only in the other.
    """

    def __init__(self, config: Config, stack: contextlib.ExitStack) -> None:
        self.holes: dict[int, Hole] = {}  # by first position
        self.caveat: str | None = None  # what could not be checked, as a sentence
        self.damaged_folders: set[str] = set()  # they may hold files of which the ledger knows nothing
        archive = Archive(config.archive, (unlistable := list[str]()).append)
        present, listed, self._read = archive.segments(), [], archive.read
        self._retention_days, self._clock = config.archive.retention_days, 0.0
        self.files_of_a_copy: set[str] = set()  # of this ledger, in another cluster
        try:
            etcd = stack.enter_context(contextlib.closing(Ledger(config))).etcd
            index, self._clock = ArchiveIndex(config, etcd), clock.read(etcd) or time.time()
            if listed := list(index.segments()):
                index.prove()
            self.files_of_a_copy = index.forked([*filter(self._is_kept, present)])
            present = [segment for segment in present if segment.file not in self.files_of_a_copy]
            present += filter(self._is_kept, index.unlisted_ends())
            self._read, owned = index.read, owners.for_reading(config, etcd)
        except ArchiveUnavailable:
            raise
        except (LedgerUnavailable, BadInput, OSError):  # it is down, or this machine has no certificate for it
            self.caveat, owned = NO_LEDGER, owners.without_ledger(config, [segment.owner for segment in present])
        self.files_of_others = sum(segment.owner not in owned for segment in present)
        present = [segment for segment in present if segment.owner in owned]
        self._segments = {segment.file: segment for segment in (*present, *listed)}
        # The newest file may be here too, if it is not trimmed yet. It repeats nothing, so nothing is left out of it.
        unlisted = (s for s in self._segments.values() if not s.spans and not self.caveat)
        self._listed, self._unlisted = (
            listed,
            sorted(unlisted, key=lambda segment: (segment.archived_at, segment.first)),
        )
        by_position = itertools.pairwise(sorted((segment.first, segment.last) for segment in self._unlisted))
        self._restored_twice = any(later[0] <= earlier[1] for earlier, later in by_position)
        self._batches: dict[str, dict[int, bool]] = {}  # by file
        ordered = sorted(self._segments.values(), key=lambda segment: segment.first)
        if self.caveat:  # otherwise the ledger lists every position, up to those of the unlisted files
            self._find_gaps(ordered)
        self._find_gaps_before_unlisted(ordered)
        expired_before = time.time() - self._retention_days * SECONDS_PER_DAY
        days = {folder: day for folder in unlistable if (day := _day_of(folder))[1] > expired_before}
        spans = {s.file: (int(s.archived_at), int(s.archived_at) + 1) for s in ordered} | days
        self._spans, self._stack = spans, stack
        self.table = self.table_as(SCHEMA, seals_in)

    def table_as(self, schema: pa.Schema, decode: Decoder) -> ds.Dataset:
        """The same files, as other rows than their seals."""
        return self._stack.enter_context(table_of(self._spans, self._open, schema, decode))

    def _is_kept(self, segment: Segment) -> bool:
        """Whether a file is still within its retention. An unlisted file has only the wall clock's time in its name,
        and the archive's clock may be far behind."""
        now = self._clock if segment.spans else max(self._clock, time.time())
        return not segment.is_older_than(self._retention_days, now)

    def _find_gaps(self, ordered: list[Segment]) -> None:
        """Notes a hole wherever positions are missing between two files. What came before a file may have expired,
        unless an older one is kept. A newer is of a new ledger."""
        reached, kept_since = 0, math.inf
        for segment in ordered:
            if segment.first > reached + 1 and kept_since <= segment.archived_at + CLOCKS_APART_S:
                self.holes[reached + 1] = Hole(reached + 1, segment.first - 1, "no file holds them")
            reached = max(reached, segment.last)
            kept_since = min(kept_since, segment.archived_at if self._is_kept(segment) else math.inf)

    def _find_gaps_before_unlisted(self, known: list[Segment]) -> None:
        """Notes the holes before the files that a restored ledger does not list. A restored ledger uses their positions
        again, so only a file that is no newer can be what came before."""
        firsts, lasts, times = np.array([(s.first, s.last, int(s.archived_at)) for s in known]).reshape(-1, 3).T
        are_kept = np.array([self._is_kept(segment) for segment in known], bool)
        for segment in filter(self._is_kept, self._unlisted):
            latest = segment.archived_at + CLOCKS_APART_S * (lasts == segment.first - 1)
            before = (firsts < segment.first) & (times <= latest)
            if are_kept[before].any() and (first := int(lasts[before].max()) + 1) < segment.first:
                self.holes.setdefault(first, Hole(first, segment.first - 1, "no file from before a restore holds them"))

    def _open(self, file: str) -> pa.Buffer:
        content = pa.BufferOutputStream()  # Arrow's own memory, which its threads can free without Python
        if (segment := self._segments.get(file)) is None:
            self.damaged_folders.add(file)
        if segment is None or (data := self._read_or_note(segment)) is None:
            pq.write_table(SCHEMA.empty_table(), content)
        elif (repeated := self._repeated(segment, data)) or segment.written_to:
            rows = pq.ParquetFile(pa.BufferReader(data)).read(use_threads=False)
            rows = rows.slice(0, segment.last + 1 - segment.first)  # the next file has any more
            pq.write_table(rows.filter([batch not in repeated for batch in rows["batch"].to_pylist()]), content)
        else:
            content.write(data)
        return content.getvalue()

    def _repeated(self, segment: Segment, data: bytes) -> set[int]:
        """The batches of a file that are counted in another."""
        own = _batches_in(data) if self._unlisted else {}
        if segment.spans:
            others = self._unlisted if not all(own.values()) else []
        else:
            spans = Segment.of(segment.first, list(own)).spans if own else ()
            others = [
                other
                for other in self._listed
                if any(low <= highest and lowest <= high for low, high in other.spans for lowest, highest in spans)
            ]
            others += [other for other in self._unlisted if other != segment] if self._restored_twice else []
        repeated = set[int]()
        for other in others:
            if other.file not in self._batches:
                theirs = self._read_or_note(other)
                self._batches[other.file] = _batches_in(theirs) if theirs else {}
            held, is_later = self._batches[other.file], _order_of(other) > _order_of(segment)
            repeated |= {batch for batch in own.keys() & held if (held[batch], is_later) > (own[batch], False)}
        return repeated

    def _read_or_note(self, segment: Segment) -> bytes | None:
        try:
            return self._read(segment)
        except Hole as hole:  # its traceback would keep the table open
            if segment.spans or self._is_kept(segment):  # the index has judged a listed one
                self.holes[hole.first] = Hole(hole.first, hole.last, hole.cause)
        except Expired:
            pass
        return None


def _batches_in(data: bytes) -> dict[int, bool]:
    """For each batch in a file, whether its prober reported on it."""
    rows = pq.ParquetFile(pa.BufferReader(data)).read(["batch", "usual"], use_threads=False).to_pydict()
    return {batch: usual != Outcome.insufficient_evidence for batch, usual in zip(*rows.values(), strict=True)}


def _order_of(segment: Segment) -> tuple[bool, float, int]:
    return bool(segment.spans), segment.archived_at, segment.first


def _day_of(folder: str) -> tuple[int, int]:
    """The times of the files in it. The folder of all days has any."""
    try:
        start = calendar.timegm(time.strptime(folder.rpartition("/")[2], "%Y-%m-%d"))
    except ValueError:
        return 0, int(time.time()) + SECONDS_PER_DAY
    return start, start + SECONDS_PER_DAY
