"""A stopped etcd's write-ahead log, in its files: how far it goes, whether it is damaged, and its entries.

etcd would find most damage too, but it mends some by cutting the log short, and so must not be the first to look.
A log is a row of frames: 8 bytes of length, then a Protocol Buffers record of a type, a running checksum and data.
"""

import hashlib
import mmap
import os
import re
import struct
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import google_crc32c

from hopsight.ledger.disk import UNREADABLE, in_memory, sync, unless_unreadable

LogEnd = tuple[int, int]  # (term, index) of the last entry: Raft's own order of which log is newer
FOUNDING_TERM = 1  # its entries only list the members
LOG_BYTES = 2 * 64_000_000  # etcd reserves a log file and its successor

_METADATA, _ENTRY, _STATE, _CHECKSUM, _SNAPSHOT = 1, 2, 3, 4, 5  # types of record
_FRAME, _PADDED, _SECTOR = struct.Struct("<Q"), 0x80, 512
_NUMBER = rb"([\x80-\xff]{0,9}[\x00-\x7f])"
_RECORD = re.compile(rb"\x08([\x01-\x05])\x10%b(?:\x1a%b)?" % (_NUMBER, _NUMBER))
# The checksum does not cover a record's type, so the data must also have that type's shape.
_SHAPES = {
    _METADATA: re.compile(rb"\x08%b\x10%b\Z" % (_NUMBER, _NUMBER)),  # member, cluster
    _ENTRY: re.compile(rb"\x08[\x00\x01]\x10%b\x18%b" % (_NUMBER, _NUMBER)),  # term, index
    _STATE: re.compile(rb"\x08(?!\x00)%b\x10%b\x18%b\Z" % (_NUMBER, _NUMBER, _NUMBER)),  # term, vote, commit
    _CHECKSUM: re.compile(rb"\Z"),
    _SNAPSHOT: re.compile(rb"\x08%b\x10%b(?:\Z|\x1a)" % (_NUMBER, _NUMBER)),  # index, term
}


@dataclass(frozen=True)
class Log:
    end: LogEnd | None  # None if it holds nothing
    damage: str | None  # where, if anywhere. `end` is then that of the records which can still be read
    committed: int = 0  # an index that it knows to be
    is_unread: bool = False  # the damage is an error from the disk, which may pass


NO_LOG = Log(None, None)


class Entry(NamedTuple):
    term: int
    position: int  # its index in the log
    record: bytes  # empty if it fails its checksum, or is a snapshot, which stands for all the entries up to there


def read_log(data_dir: Path) -> Log:
    files, end, damage, committed, is_unread = _files(data_dir), (0, 0), None, 0, False
    if not files and any(data_dir.glob("member/snap/*")):
        damage = f"{data_dir} has a database but no log"
    for path in reversed(files):  # etcd itself refuses to start on damage in any but the last
        file = _LogFile(path)
        end, damage, is_unread = max(end, file.end), damage or file.damage, is_unread or file.is_unread
        committed = max([committed, *file.numbers(_STATE)[2:]])
        if _ENTRY in file.last:
            break
    return Log(end if any(end) else None, damage, 0 if damage else min(committed, end[1]), is_unread)


def last_entries(data_dir: Path) -> list[Entry]:
    """The log's last entries, as far back as they follow each other without a gap."""
    entries = list[Entry]()
    for path in _files(data_dir):
        _LogFile(path, entries)
    return entries


def append(data_dir: Path, entries: Sequence[Entry]) -> None:
    """Appends entries to a sound log, as its etcd would for a leader: they overrule any in their places. All are added,
    or none."""
    path = _files(data_dir)[-1]
    file = _LogFile(path)
    term, vote, committed = file.numbers(_STATE) or (0, 0, 0)
    term, vote = (term, vote) if term >= entries[-1].term else (entries[-1].term, 0)
    state = b"\x08%b\x10%b\x18%b" % (_encode(term), _encode(vote), _encode(committed))
    added = _frames([*((_ENTRY, entry.record) for entry in entries), (_STATE, state)], file.checksum)
    unfinished = data_dir / "longer-log"
    with path.open("rb") as old, unfinished.open("wb") as new:
        new.write(old.read(file.length) + added)
        new.truncate(max(path.stat().st_size, new.tell()))
    unfinished.chmod(0o600)
    sync(unfinished)
    unfinished.rename(path)
    sync(path.parent)


def begin(data_dir: Path, member: int, cluster: int) -> None:
    """A log with no entries, as an empty etcd writes once it knows who it is."""
    who, nowhere = b"\x08%b\x10%b" % (_encode(member), _encode(cluster)), b"\x08\x00\x10\x00"
    unfinished = data_dir / "member/wal.tmp"
    for folder in (data_dir, unfinished.parent, unfinished):
        folder.mkdir(mode=0o700, exist_ok=True)
    with (path := unfinished / f"{0:016x}-{0:016x}.wal").open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, LOG_BYTES // 2)
        file.write(_frames([(_CHECKSUM, b""), (_METADATA, who), (_SNAPSHOT, nowhere)], 0))
    path.chmod(0o600)
    sync(path)
    sync(unfinished)
    unfinished.rename(unfinished.with_name("wal"))
    sync(unfinished.parent)
    sync(data_dir)


def _frames(records: Sequence[tuple[int, bytes]], checksum: int) -> bytes:
    """Each is a type and a body. The running checksum goes on from that one."""
    frames = bytearray()
    for kind, body in records:
        checksum = google_crc32c.extend(checksum, body)
        data = b"\x1a%b%b" % (_encode(len(body)), body) if body else b""
        record = b"\x08%c\x10%b%b" % (kind, _encode(checksum), data)
        padding = -len(record) % _FRAME.size
        frames += _FRAME.pack(len(record) | (_PADDED | padding if padding else 0) << 56) + record + bytes(padding)
    return bytes(frames)


def cluster_ids(data_dir: Path) -> Iterator[tuple[Path, int, bytes]]:
    """Each file, the offset of the cluster's ID in its second record, and that ID, still encoded."""
    for path in _files(data_dir):
        with unless_unreadable(), path.open("rb") as file:  # etcd does not read the oldest, and refuses any other
            head = file.read(_SECTOR).ljust(_SECTOR, b"\0")
            first = _framed(head, 0)
            second = first and first[1] < _SECTOR // 2 and _framed(head, first[1] + -first[1] % _FRAME.size)
            if second and (shape := _SHAPES[_METADATA].match(head, second[0].end(), second[1])):
                yield path, shape.start(2), shape[2]


def _files(data_dir: Path) -> list[Path]:
    return sorted(data_dir.glob("member/wal/*.wal"))


class _SoundStart(NamedTuple):
    """The part of a file that was read and found sound."""

    length: int
    digest: bytes
    last: dict[int, tuple[bytes, ...]]
    checksum: int


# For each log's folder. A recovery reads a log many times, and hashing its bytes is far quicker than parsing them.
_sound_starts: dict[Path, _SoundStart] = {}


def _digest(data: mmap.mmap, length: int) -> bytes:
    with memoryview(data) as whole, whole[:length] as start:
        return hashlib.sha256(start).digest()


class _LogFile:
    def __init__(self, path: Path, entries: list[Entry] | None = None) -> None:
        """`entries` are those of the files before, and are kept up to date."""
        self._entries = entries
        self.last: dict[int, tuple[bytes, ...]] = {}  # the numbers in the last record of each type, still encoded
        self.length = self.checksum = 0  # at the end of the last sound record
        self.damage: str | None = None
        self.is_unread = False
        try:
            if path.stat().st_size:
                with in_memory(path) as data:
                    self._read(path, data)
        except OSError as error:
            if error.errno not in UNREADABLE:
                raise
            self.damage, self.is_unread = f"{path} cannot be read: {error.strerror}", True
        if _METADATA not in self.last and not self.is_unread:
            self.damage = f"{path} has no header"

    @property
    def end(self) -> LogEnd:
        """The last entry overrules any before it. A snapshot from the leader can be newer."""
        (term, index), snapshot = self.numbers(_ENTRY) or (0, 0), self.numbers(_SNAPSHOT) or (0, 0)
        return max((term, index), (snapshot[1], snapshot[0]))

    def numbers(self, kind: int) -> list[int]:
        return [_decode(number) for number in self.last.get(kind, ())]

    def _read(self, path: Path, data: mmap.mmap) -> None:
        known = _sound_starts.get(path.parent) if self._entries is None else None
        if known and known.digest == _digest(data, known.length):
            self.length, self.last, self.checksum = known.length, dict(known.last), known.checksum
        skipped = self.length
        self._read_from(path, data, skipped)
        if self._entries is None and not self.damage and self.length > skipped:
            start = _SoundStart(self.length, _digest(data, self.length), dict(self.last), self.checksum)
            _sound_starts[path.parent] = start

    def _read_from(self, path: Path, data: mmap.mmap, offset: int) -> None:
        while offset + _FRAME.size < len(data):
            if self._take(data, offset):
                offset = self.length
            elif _is_unfinished(data, offset):
                return
            else:
                self.damage = self.damage or f"{path} is damaged at byte {offset}"
                self._pass_over(data, offset)
                following = _RECORD.search(data, offset + _FRAME.size + 1)
                offset = following.start() - _FRAME.size if following else len(data)

    def _take(self, data: mmap.mmap, offset: int) -> bool:
        """Notes the record, if it is sound. Past damage the running checksum is lost, and the shape must do."""
        if not (framed := _framed(data, offset)):
            return False
        record, end = framed
        kind, checksum, body = record[1][0], _decode(record[2]), data[record.end() : end]
        is_intact = not offset or checksum == google_crc32c.extend(self.checksum, body)
        shape = None if kind == _METADATA and kind in self.last else _SHAPES[kind].match(body)
        if not (is_intact or self.damage) or not shape:
            return False
        self.last[kind], self.checksum, self.length = shape.groups(), checksum, end + -end % _FRAME.size
        if self._entries is not None:
            _note(self._entries, kind, shape, is_intact)
        return True

    def _pass_over(self, data: mmap.mmap, offset: int) -> None:
        """Skips a damaged record. A damaged record that has kept its shape still has its place, and the checksum that
        the next begins from."""
        if self._entries is None:
            return
        if framed := _framed(data, offset):
            record, end = framed
            if shape := _SHAPES[record[1][0]].match(data[record.end() : end]):
                self.checksum = _decode(record[2])
                return _note(self._entries, record[1][0], shape, is_intact=False)
        self._entries.clear()


def _note(entries: list[Entry], kind: int, shape: re.Match[bytes], is_intact: bool) -> None:
    if kind not in (_ENTRY, _SNAPSHOT):
        return
    term, position = map(_decode, shape.groups() if kind == _ENTRY else reversed(shape.groups()))
    at = position - entries[0].position if entries else -1
    if not is_intact:
        entries[:] = [*entries, Entry(term, position, b"")] if kind == _ENTRY and at == len(entries) else []
    elif kind == _ENTRY:
        entries[at if 0 <= at <= len(entries) else 0 :] = [Entry(term, position, shape.string)]
    elif not entries or at >= len(entries) or (at >= 0 and entries[at].term != term):  # a leader's, and not its own
        entries[:] = [Entry(term, position, b"")]


def _framed(data: mmap.mmap | bytes, offset: int) -> tuple[re.Match[bytes], int] | None:
    """A record's head and where it ends, if the frame and the record agree on that."""
    (frame,), start = _FRAME.unpack_from(data, offset), offset + _FRAME.size
    end, record = start + (frame & (1 << 56) - 1), _RECORD.match(data, start)
    padding = -end % _FRAME.size
    if record is None or end != record.end() + _decode(record[3] or b"\0"):
        return None
    return (record, end) if frame >> 56 == (_PADDED | padding if padding else 0) else None


def _is_unfinished(data: mmap.mmap, offset: int) -> bool:
    """Whether the log ends here: in the file's unused rest, or in a write that a crash cut short at a sector."""
    framed = _framed(data, offset)
    end = framed[1] if framed else offset + 4 * _FRAME.size  # the longest frame and head
    if not any(data[offset + _FRAME.size : offset + _SECTOR]):
        return True
    rest_of_sector = data[offset : offset + -offset % _SECTOR]
    if len(rest_of_sector) > _FRAME.size and not any(rest_of_sector):  # sectors reach a disk in any order
        return True
    sectors = range(offset + -offset % _SECTOR, end, _SECTOR)  # one past the end of the file is empty too
    return any(not any(data[start : start + _SECTOR]) for start in sectors)


def _decode(number: bytes) -> int:
    value = 0
    for byte in reversed(number):
        value = value << 7 | byte & 0x7F
    return value


def _encode(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode(value >> 7)
