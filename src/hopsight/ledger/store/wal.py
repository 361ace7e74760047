"""A stopped etcd's write-ahead log, read from its files: how far it goes, and whether it is damaged.

etcd would find most damage too, but it mends some by cutting the log short, and so must not be the first to look.
A log is a row of frames: 8 bytes of length, then a Protocol Buffers record of a type, a running checksum and data.
"""

import mmap
import re
import struct
from dataclasses import dataclass
from pathlib import Path

import google_crc32c

LogEnd = tuple[int, int]  # (term, index) of the last entry: Raft's own order of which log is newer
FOUNDING_TERM = 1  # its entries only list the members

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


NO_LOG = Log(None, None)


def read_log(data_dir: Path) -> Log:
    files, end, damage, committed = _files(data_dir), (0, 0), None, 0
    if not files and any(data_dir.glob("member/snap/*")):
        damage = f"{data_dir} has a database but no log"
    for path in reversed(files):  # etcd itself refuses to start on damage in any but the last
        file = _LogFile(path)
        end, damage = max(end, file.end), damage or file.damage
        committed = max([committed, *file.numbers(_STATE)[2:]])
        if _ENTRY in file.last:
            break
    return Log(end if any(end) else None, damage, 0 if damage else min(committed, end[1]))


def _files(data_dir: Path) -> list[Path]:
    return sorted(data_dir.glob("member/wal/*.wal"))


class _LogFile:
    def __init__(self, path: Path) -> None:
        self.last: dict[int, tuple[bytes, ...]] = {}  # the numbers in the last record of each type, still encoded
        self.length = self.checksum = 0  # at the end of the last sound record
        self.damage: str | None = None
        if path.stat().st_size:
            with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
                self._read(path, data)
        if _METADATA not in self.last:
            self.damage = f"{path} has no header"

    @property
    def end(self) -> LogEnd:
        """The last entry overrules any before it. A snapshot from the leader can be newer."""
        (term, index), snapshot = self.numbers(_ENTRY) or (0, 0), self.numbers(_SNAPSHOT) or (0, 0)
        return max((term, index), (snapshot[1], snapshot[0]))

    def numbers(self, kind: int) -> list[int]:
        return [_decode(number) for number in self.last.get(kind, ())]

    def _read(self, path: Path, data: mmap.mmap) -> None:
        offset = 0
        while offset + _FRAME.size < len(data):
            if self._take(data, offset):
                offset = self.length
            elif _is_unfinished(data, offset):
                return
            else:
                self.damage = self.damage or f"{path} is damaged at byte {offset}"
                following = _RECORD.search(data, offset + _FRAME.size + 1)
                offset = following.start() - _FRAME.size if following else len(data)

    def _take(self, data: mmap.mmap, offset: int) -> bool:
        """Notes the record, if it is sound. Past damage the running checksum is lost, and the shape must do."""
        if not (framed := _framed(data, offset)):
            return False
        record, end = framed
        kind, checksum, body = record[1][0], _decode(record[2]), data[record.end() : end]
        expected = google_crc32c.extend(self.checksum, body) if offset and not self.damage else checksum
        shape = None if kind == _METADATA and kind in self.last else _SHAPES[kind].match(body)
        if checksum != expected or not shape:
            return False
        self.last[kind], self.checksum, self.length = shape.groups(), checksum, end + -end % _FRAME.size
        return True


def _framed(data: mmap.mmap, offset: int) -> tuple[re.Match[bytes], int] | None:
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
