"""The archive's files, in a folder or an S3-compatible store.

    outcomes/DAY/TIME-FIRST-LAST.OWNER.parquet    the seals at those positions, of that ledger: see owners.py
    alerts/FIRST-LAST-DIGEST.OWNER.jsonl.zst      the alert events at those positions: see alert_files.py
    topologies/FINGERPRINT                        a topology under which some were planned: see topologies.py
    identity/ID/POSITION                          empty: this is the archive with that ID, written up to that position
    identity/ID/clock.MILLISECONDS                empty: the archive's clock, when a file was last dropped for its age
    spare/...                                     as the first three, where the file system has damaged the usual place
    spare-identity-ID/...                         as `identity`, where it has damaged the folder `identity`

POSITION tells the archive from a bare mount point, from another machine's own folder and from an old copy.
The clock outlasts a restore, which brings back the ledger's entries for such files and sets that clock back.
"""

import calendar
import contextlib
import errno
import functools
import math
import os
import re
import time
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Self

import pyarrow as pa
import pyarrow.fs
from pydantic import AliasChoices, BaseModel, Field

from hopsight.base import config
from hopsight.base.records import Seal, epoch_of
from hopsight.ledger import codec
from hopsight.ledger.archive import parquet
from hopsight.ledger.archive.owners import ID_PATTERN, UNSIGNED, signature
from hopsight.ledger.disk import sync
from hopsight.ledger.etcd.calls import LedgerUnavailable
from hopsight.ledger.lineage import Feed

SECONDS_PER_DAY = 86_400
DAMAGE = {errno.EIO, errno.EUCLEAN, errno.EBADMSG}  # of the disk, or of what the file system knows of one file
_BAD_PLACE = {*DAMAGE, errno.ENOTDIR, errno.EEXIST}  # a damaged folder may read as a file
_CLOCK, _SPARE, _SPARE_IDENTITY = "clock.", "spare/", "spare-identity-"
_FILE_TIME = "%Y-%m-%d/%H%M%S"
_FILE_NAME = re.compile(rf"outcomes/(\d{{4}}-\d\d-\d\d/\d{{6}})-(\d+)-(\d+)(?:\.({ID_PATTERN}))?\.parquet$")


class ArchiveUnavailable(LedgerUnavailable):
    """The archive could not be read or written. That says nothing of what it holds."""


class Hole(Exception):
    """The outcomes at positions `first` to `last` were confirmed, and the archive no longer has them."""

    feed: Feed = "seals"
    what = "outcomes"

    def __init__(self, first: int, last: int, cause: str) -> None:
        super().__init__(f"the {self.what} at positions {first} to {last} are lost from the archive: {cause}")
        self.first, self.last, self.cause = first, last, cause
        self.cursor = str(last)  # from which a reader of the feed goes on


class Segment(BaseModel, frozen=True, serialize_by_alias=True):
    """One file: the seals at positions `first` to `last`."""

    first: int
    last: int
    # A wall clock, for its name and for queries. It is stored as `named_at`, so that a release which does not know the
    # `owner` refuses the record, and does not take the file for lost.
    archived_at: float = Field(validation_alias=AliasChoices("archived_at", "named_at"), serialization_alias="named_at")
    owner: str = UNSIGNED
    spans: tuple[tuple[int, int], ...] = ()  # the lowest and highest batch of each epoch
    kept_from: float | None = None  # by the archive's clock, for retention
    written_to: int | None = None  # if the file goes on past `last`, with seals that the next file holds too

    @classmethod
    def of(cls, first: int, batches: Sequence[int], kept_from: float | None = None, owner: str = UNSIGNED) -> Self:
        by_epoch: dict[int, list[int]] = {}
        for batch in batches:
            by_epoch.setdefault(epoch_of(batch), []).append(batch)
        spans = tuple((min(group), max(group)) for group in by_epoch.values())
        last = first + len(batches) - 1
        return cls(first=first, last=last, archived_at=time.time(), owner=owner, spans=spans, kept_from=kept_from)

    def encode(self) -> bytes:
        """The record for the ledger. It has a checksum, since files are deleted and named by what it says."""
        return codec.encode_plain(self)

    @classmethod
    def decode(cls, record: bytes) -> Self:
        return codec.decode_plain(cls, record)

    @property
    def file(self) -> str:
        moment = time.strftime(_FILE_TIME, time.gmtime(self.archived_at))
        return f"outcomes/{moment}-{self.first}-{self.written_to or self.last}{signature(self.owner)}.parquet"

    def may_hold(self, batch: int) -> bool:
        return any(low <= batch <= high for low, high in self.spans)

    def is_older_than(self, days: float, now: float) -> bool:
        """Whether the file is that old. `now` is by the archive's clock."""
        return now - (self.archived_at if self.kept_from is None else self.kept_from) >= days * SECONDS_PER_DAY


def _as_archive_trouble(method):
    @functools.wraps(method)
    def guarded(self: "Archive", *arguments):
        try:
            return method(self, *arguments)
        except (OSError, pa.ArrowException) as error:
            raise ArchiveUnavailable(f"the archive at {self.location} cannot be used: {error}") from error

    return guarded


def _raise_unless_missing(error: OSError) -> None:
    if not isinstance(error, FileNotFoundError | NotADirectoryError):
        raise error


@contextlib.contextmanager
def _unless_missing_or_damaged() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not (isinstance(error, FileNotFoundError) or error.errno in _BAD_PLACE):
            raise


def _folder_of(identity: str) -> str:
    return identity if identity.startswith(_SPARE_IDENTITY) else f"identity/{identity}"


class Archive:
    """Reads and writes the archive's files. Thread-safe. Its methods raise ArchiveUnavailable."""

    def __init__(self, settings: config.Archive, on_damaged_folder: Callable[[str], object] = lambda _: None) -> None:
        self.location, self._on_damaged_folder = settings.url or str(settings.path.absolute()), on_damaged_folder

    @functools.cached_property
    def _store(self) -> tuple[pyarrow.fs.FileSystem, str]:
        """Opened at first use, since opening S3 can fail."""
        if "://" in self.location:
            return pyarrow.fs.FileSystem.from_uri(self.location)
        return pyarrow.fs.LocalFileSystem(), self.location

    @_as_archive_trouble
    def new_identity(self, position: int) -> str:
        """An ID that only this place has, so whoever else finds it shares the place."""
        (files, root), identity = self._store, uuid.uuid4().hex
        if isinstance(files, pyarrow.fs.LocalFileSystem):
            try:
                Path(root, _folder_of(identity)).mkdir(parents=True)
            except OSError as error:
                if error.errno not in _BAD_PLACE:
                    raise
                Path(root, identity := _SPARE_IDENTITY + identity).mkdir()
        self._put(identity, f"{_folder_of(identity)}/{position}", b"")
        return identity

    @_as_archive_trouble
    def reaches(self, identity: str, position: int) -> bool:
        """Whether this is the archive with that ID, and has been written at least up to that position."""
        try:
            return any(mark >= position for mark in self._marks(identity))
        except OSError as error:
            if error.errno not in DAMAGE:
                raise
            raise ArchiveUnavailable(
                f"the disk has damaged the folder {_folder_of(identity)} of the archive at {self.location}: "
                "repair the file system, or run `hopsight give-up-archive`, which keeps the files that are there"
            ) from error

    @_as_archive_trouble
    def write(self, identity: str, segment: Segment, seals: Iterable[Seal]) -> None:
        """Returns once the whole file is durable and has been read back. No reader ever sees a part of it."""
        positions = range(segment.first, segment.last + 1)
        data = parquet.encode(segment.file, positions, segment.archived_at, seals)
        self.write_file(identity, segment.file, data)
        try:
            self.read(segment)
        except Hole as hole:
            raise OSError(f"{hole.cause}, although it was just written") from hole
        self._put(identity, f"{_folder_of(identity)}/{segment.last}", b"")
        for mark in self._marks(identity):
            if mark < segment.first - 1:  # one who is listing them just now may see only the one before
                self._delete(f"{_folder_of(identity)}/{mark}")

    @_as_archive_trouble
    def read(self, segment: Segment) -> bytes:
        """The file, exactly as it was written. Raises Hole if this place does not have that."""
        try:
            return self._read(segment, segment.file)
        except Hole:
            with contextlib.suppress(Hole):
                return self._read(segment, _SPARE + segment.file)
            raise

    def _read(self, segment: Segment, name: str) -> bytes:
        files, root = self._store
        try:
            with files.open_input_file(f"{root}/{name}") as file:
                data = file.read()
        except OSError as error:
            if not (isinstance(error, FileNotFoundError | NotADirectoryError) or error.errno in DAMAGE):
                raise
            state = "cannot be read from its disk" if error.errno in DAMAGE else "is missing"
            raise Hole(segment.first, segment.last, f"{segment.file} {state}") from error
        if not parquet.is_intact(segment.file, data):
            raise Hole(segment.first, segment.last, f"{segment.file} is damaged")
        return data

    @_as_archive_trouble
    def write_file(self, identity: str, name: str, data: bytes) -> None:
        """Writes a file under its fixed name, or to a spare place if the file system has damaged that one."""
        try:
            self._put(identity, name, data)
        except OSError as error:
            if error.errno not in _BAD_PLACE:
                raise
            self._put(identity, _SPARE + name, data)

    @_as_archive_trouble
    def read_file(self, name: str) -> bytes | None:
        """A file's bytes; None if it is missing, or its disk cannot read it."""
        files, root = self._store
        for place in (name, _SPARE + name):
            with _unless_missing_or_damaged(), files.open_input_file(f"{root}/{place}") as file:
                return file.read()
        return None

    @_as_archive_trouble
    def files_in(self, folder: str) -> list[str]:
        """`on_damaged_folder` hears of one that cannot be listed."""
        return [*dict.fromkeys(f"{folder}/{path.name}" for path in self._list_with_spares(folder))]

    @_as_archive_trouble
    def remove_file(self, name: str) -> None:
        """A file that the file system has damaged cannot be deleted, and must not keep all later ones too."""
        for place in (name, _SPARE + name):
            with _unless_missing_or_damaged():
                self._delete(place)

    def remove(self, segment: Segment) -> None:
        self.remove_file(segment.file)

    @_as_archive_trouble
    def note_clock(self, identity: str, now: float) -> None:
        """Records the clock's time in the archive itself. A full archive may have no room even for this, and must still
        drop its files."""
        earlier, now_ms = self._clocks(identity), math.ceil(now * 1000)
        with contextlib.suppress(OSError):
            self._put(identity, f"{_folder_of(identity)}/{_CLOCK}{now_ms}", b"")
            for mark in sorted({*earlier, now_ms})[:-2]:  # as in `write`, the one before stays
                self._delete(f"{_folder_of(identity)}/{_CLOCK}{mark}")

    @_as_archive_trouble
    def noted_clock(self, identity: str) -> float:
        return max(self._clocks(identity), default=0) / 1000

    def _clocks(self, identity: str) -> list[int]:
        names = (path.name for path in self._list(_folder_of(identity)))
        return [int(name.removeprefix(_CLOCK)) for name in names if name.startswith(_CLOCK)]

    @_as_archive_trouble
    def segments(self, *moments: float) -> list[Segment]:
        """Every ledger's files, as far as their names describe them. `on_damaged_folder` hears of the rest. With
        `moments`, only the files of their days."""
        days = {time.strftime(_FILE_TIME, time.gmtime(moment)).partition("/")[0] for moment in moments}
        folders = [f"outcomes/{day}" for day in days] or ["outcomes"]
        paths = [path for folder in folders for path in self._list_with_spares(folder)]
        names = dict.fromkeys(name.groups(UNSIGNED) for path in paths if (name := _FILE_NAME.search(path.as_posix())))
        return [
            Segment(
                first=int(first),
                last=int(last),
                archived_at=calendar.timegm(time.strptime(moment, _FILE_TIME)),
                owner=owner,
            )
            for moment, first, last, owner in names
        ]

    def _list_with_spares(self, folder: str) -> list[Path]:
        def pass_over(error: OSError) -> None:
            if error.errno in DAMAGE:
                self._on_damaged_folder(Path(error.filename).relative_to(self._store[1]).as_posix())
            else:
                _raise_unless_missing(error)

        return [*self._list(folder, pass_over), *self._list(_SPARE + folder, pass_over)]

    def _marks(self, identity: str) -> list[int]:
        return [int(path.name) for path in self._list(_folder_of(identity)) if path.name.isdigit()]

    def _list(self, folder: str, on_error: Callable[[OSError], None] = _raise_unless_missing) -> list[Path]:
        files, root = self._store
        if isinstance(files, pyarrow.fs.LocalFileSystem):  # Arrow looks at each file, and fails if one is damaged
            walk = os.walk(Path(root, folder), onerror=on_error, followlinks=True)
            return [Path(parent, name) for parent, _, names in walk for name in names]
        everything = pyarrow.fs.FileSelector(f"{root}/{folder}", allow_not_found=True, recursive=True)
        return [Path(file.path) for file in files.get_file_info(everything)]

    def _delete(self, name: str) -> None:
        files, root = self._store
        with contextlib.suppress(FileNotFoundError):
            files.delete_file(f"{root}/{name}")

    def _put(self, identity: str, name: str, data: bytes | bytearray) -> None:
        files, root = self._store
        if not isinstance(files, pyarrow.fs.LocalFileSystem):
            with files.open_output_stream(f"{root}/{name}") as stream:
                stream.write(data)
            return
        # The draft's folder exists only in the true archive. So whenever that is unmounted, the write or the
        # rename fails, and the file cannot land under the mount point.
        draft, path = Path(root, _folder_of(identity), f".{uuid.uuid4().hex}.draft"), Path(root, name)
        try:
            draft.write_bytes(data)
            sync(draft)
            if path.parent != draft.parent:  # which must never be made anew
                path.parent.mkdir(parents=True, exist_ok=True)
            draft.replace(path)
        finally:
            draft.unlink(missing_ok=True)
        for folder in path.parents[: 2 + name.count("/")]:  # up to the archive's parent: any of them may be new
            sync(folder)
