"""How far a stopped etcd's write-ahead log goes, read from its files."""

import mmap
import struct
from pathlib import Path

LogEnd = tuple[int, int]  # (term, index) of the last entry: Raft's own order of which log is newer

_ENTRY, _SNAPSHOT = 2, 5  # types of record
_LENGTH = struct.Struct("<Q")


def log_end(data_dir: Path) -> LogEnd | None:
    """None if the disk holds nothing that a leader ever wrote: term 1 is only the list of founding members."""
    snapshot = (0, 0)
    for path in sorted(data_dir.glob("member/wal/*.wal"), reverse=True):
        entry, newest_snapshot = _last_records(path)
        snapshot = max(snapshot, newest_snapshot)
        if entry:
            snapshot = max(snapshot, entry)
            break
    return snapshot if snapshot[0] > 1 else None


def _last_records(path: Path) -> tuple[LogEnd | None, LogEnd]:
    """A file's last entry, which overrules any before it, and its newest snapshot."""
    entries, snapshots = [], []
    if path.stat().st_size == 0:
        return None, (0, 0)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        offset = 0
        while offset + _LENGTH.size < len(data):
            (frame,) = _LENGTH.unpack_from(data, offset)
            start, length, padding = offset + _LENGTH.size, frame & (1 << 56) - 1, frame >> 56 & 7
            if length < 2 or start + length > len(data):  # the unused rest of the file, or a torn write
                break
            if data[start + 1] == _ENTRY:
                entries.append(start)
            elif data[start + 1] == _SNAPSHOT:
                snapshots.append(start)
            offset = start + length + padding
        last = next(filter(None, (_position(data, start, 2, 3) for start in reversed(entries))), None)
        return last, max(filter(None, (_position(data, start, 2, 1) for start in snapshots)), default=(0, 0))


def _position(data: mmap.mmap, start: int, term_field: int, index_field: int) -> LogEnd | None:
    """Reads the numbers at the front of the message that a record wraps. None if a torn write cut them off."""
    head = data[start : start + 64]
    _, offset = _leading_numbers(head, 0)  # the record's type and checksum
    _, offset = _varint(head, offset + 1)  # the length of the message
    fields, _ = _leading_numbers(head, offset)
    return (fields[term_field], fields[index_field]) if fields.get(term_field) and fields.get(index_field) else None


def _leading_numbers(data: bytes, offset: int) -> tuple[dict[int, int], int]:
    """Protocol Buffers fields, for as long as they are integers in rising order."""
    fields: dict[int, int] = {}
    while offset < len(data) and data[offset] & 7 == 0 and (field := data[offset] >> 3) > max(fields, default=0):
        fields[field], offset = _varint(data, offset + 1)
    return fields, offset


def _varint(data: bytes, offset: int) -> tuple[int, int]:
    value = 0
    for size, byte in enumerate(data[offset:]):
        value |= (byte & 0x7F) << 7 * size
        if byte < 0x80:
            return value, offset + size + 1
    return 0, len(data)
