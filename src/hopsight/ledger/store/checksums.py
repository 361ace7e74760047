"""The checksums that etcd's database lacks. When stores differ, they show which one has changed.

A guard watches its own etcd, which tells of each entry as it applies it, before any disk has held it. An entry never
changes. So a live one that is no newer than the last which was told of, and whose checksum is not known, is damaged.
"""

import contextlib
import struct
import threading
from collections.abc import Callable, Iterator, Sequence
from typing import BinaryIO, NamedTuple

import google_crc32c
import msgpack

from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Member, Message, end_of, rpc
from hopsight.ledger.etcd.channels import CallFailed, Connection
from hopsight.ledger.store import contents, database
from hopsight.ledger.store.disks import Copy

CALL_S, RETRY_S, WATCH_S = 1.0, 0.5, 3600.0
SAVE_S = 4.0
SETTLE_S = 1.0  # twice what etcd takes to commit its database

_FRAME = struct.Struct("<II")  # the length and the checksum of what follows


class Checksums(NamedTuple):
    """The checksums of at least those entries that were live at the revision `last`."""

    first: int = 0  # those after this revision were seen as they were applied
    last: int = 0
    has_older: bool = False  # the others were read soon after, but for seals, which are large and soon leave
    values: Sequence[int] = ()

    def as_test(self) -> Callable[[Message], bool]:
        """Whether an entry of the same store, which was live at `last` or is live later, is damaged."""
        known = set(self.values)

        def is_covered(entry: Message) -> bool:
            is_older = entry.mod_revision <= self.first
            return (
                self.has_older and not entry.key.startswith(keys.SEAL) if is_older else entry.mod_revision <= self.last
            )

        return lambda entry: is_covered(entry) and _checksum(entry) not in known


class Recorder:
    """Records the checksums of a running etcd's database, on threads, from a revision at which it is taken as sound."""

    def __init__(self, member: Member, copy: Copy, revision: int) -> None:
        self._member, self._file = Member(member.address, member.tls), copy.checksums
        self.database_id = copy.database_id
        self._lock, self._closed = threading.RLock(), threading.Event()
        self._connection = Connection(member.address, member.tls)
        self._unsaved: list[bytes] = []  # a frame for each change since the last save began
        self._output: BinaryIO | None = None
        self._begin_at(revision)
        for task in (self._follow, self._save):
            threading.Thread(target=task, name="checksums", daemon=True).start()

    def checksums(self) -> Checksums:
        with self._lock:
            values = [*(self._older or ()), *self._newer.values()]
            has_older = self._older is not None and self._last >= self._older_read_by
            return Checksums(self._first, self._last, has_older, values)

    def close(self) -> None:
        """Stops recording. No file is written after this."""
        with self._lock:
            self._closed.set()
            self._write_to(None)
        self._connection.close()
        self._member.close()

    def _begin_at(self, revision: int) -> None:
        with self._lock:
            self._first = self._last = self._older_read_by = revision
            self._older: list[int] | None = None
            self._newer: dict[bytes, int] = {}

    def _follow(self) -> None:
        while not self._closed.is_set():
            with contextlib.suppress(CallFailed), contextlib.closing(self._connection):
                if not self._watch():
                    self._begin_at(self._revision())
            self._closed.wait(RETRY_S)
            with self._lock:
                if not self._closed.is_set():
                    self._connection = Connection(self._member.address, self._member.tls)

    def _watch(self) -> bool:
        """Follows etcd's changes. False if a revision was missed."""
        watch = rpc.WatchCreateRequest(key=b"\0", range_end=b"\0", start_revision=self._last + 1)
        request = rpc.WatchRequest(create_request=watch).SerializeToString()
        for message in self._connection.replies("/etcdserverpb.Watch/Watch", request, WATCH_S):
            reply = rpc.WatchResponse.FromString(message)
            with self._lock:
                before = self._last
                if reply.canceled or not all(map(self._note, reply.events)):
                    return False
                frame = _framed(Checksums(before, self._last, False, [_checksum(event.kv) for event in reply.events]))
                self._unsaved.append(frame)
                if self._output:
                    with contextlib.suppress(OSError):
                        self._output.write(frame)
        return True

    def _note(self, event: Message) -> bool:
        if event.kv.mod_revision - self._last not in (0, 1):
            return False
        self._last = event.kv.mod_revision
        if event.type == event.DELETE:
            self._newer.pop(event.kv.key, None)
        else:
            self._newer[event.kv.key] = _checksum(event.kv)
        return True

    def _save(self) -> None:
        """Saves all the checksums once the database has got as far, and then each change. An old or torn file only
        shows less."""
        while not self._closed.is_set():
            with contextlib.suppress(CallFailed):
                self._read_older()
            with self._lock:
                whole, self._unsaved = self.checksums(), []
            self._closed.wait(SETTLE_S)
            with self._lock, contextlib.suppress(OSError):
                if not self._closed.is_set():
                    (unfinished := self._file.with_suffix(".part")).write_bytes(
                        _framed(whole) + b"".join(self._unsaved)
                    )
                    unfinished.rename(self._file)
                    self._write_to(self._file.open("ab", buffering=0))
            self._closed.wait(SAVE_S)

    def _write_to(self, output: BinaryIO | None) -> None:
        if self._output:
            self._output.close()
        self._output = output

    def _read_older(self) -> None:
        if self._older is None:
            first, parts = self._first, [(b"\0", keys.SEAL), (end_of(keys.SEAL), b"\0")]
            older = [_checksum(entry) for part in parts for entry in contents.entries(self._member, *part)]
            read_by = self._revision()
            with self._lock:
                if first == self._first:
                    self._older, self._older_read_by = older, read_by

    def _revision(self) -> int:
        return self._member.call("Maintenance/Status", rpc.StatusRequest(), CALL_S).header.revision


def is_damaged(copy: Copy) -> bool:
    return any(True for _ in damaged_entries(copy))


def damaged_entries(copy: Copy) -> Iterator[Message]:
    """The entries in a stopped store's database that fail a checksum: a record's own, or one that its guard saved."""
    (whole, *changes), live, revision = saved(copy) or [Checksums()], dict[bytes, Message | None](), 0
    fails = whole.as_test()
    later = {at: change.values for change in changes for at in range(change.first + 1, change.last + 1)}
    with contextlib.suppress(database.Unreadable):
        for revision, entry, is_deleted in database.changes(copy.database):
            is_unknown = revision in later and _checksum(entry) not in later[revision]
            if not is_deleted and (is_unknown or contents.is_damaged_record(entry)):
                yield entry
            if revision <= whole.last:
                is_bad = not is_deleted and (entry.mod_revision != revision or fails(entry))
                live[entry.key] = entry if is_bad else None
        if revision >= whole.last:
            yield from (entry for entry in live.values() if entry is not None)


def saved(copy: Copy) -> list[Checksums]:
    """The saved checksums: first all of them at one revision, and then those of each change."""
    frames = []
    with contextlib.suppress(OSError, MemoryError, struct.error), copy.checksums.open("rb") as file:
        while True:
            length, checksum = _FRAME.unpack(file.read(_FRAME.size))
            if not length or google_crc32c.value(packed := file.read(length)) != checksum:
                break
            frames.append(Checksums(*msgpack.unpackb(packed)))
    return frames


def _framed(checksums: Checksums) -> bytes:
    packed = msgpack.packb(checksums)
    return _FRAME.pack(len(packed), google_crc32c.value(packed)) + packed


def _checksum(entry: Message) -> int:
    return google_crc32c.value(entry.SerializeToString())
