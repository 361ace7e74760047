"""The entries in a backup, or in a stopped etcd's database, read from the file.

It is a bbolt file: a B+ tree of buckets, in pages. The bucket `key` has an entry for each revision that is still kept.
"""

import os
import struct
from collections.abc import Callable, Iterator
from pathlib import Path

from aetcd.rpc import kv_pb2

from hopsight.ledger.etcd.calls import Message

_PAGE = struct.Struct("<8xHH4x")  # kind, elements
_META = struct.Struct("<24xI4xQ24xQ")  # page size, root page, transaction
_BRANCH, _LEAF = struct.Struct("<8xQ"), struct.Struct("<4xIII")  # child page; offset, sizes of key and value
_BUCKET = struct.Struct("<Q8x")  # root page, or 0 if its only page follows
_IS_BRANCH, _IS_LEAF = 1, 2
_DELETED = b"t"  # after the 17 bytes of a revision
_KeyValue: Message = vars(kv_pb2)["KeyValue"]

Read = Callable[[int, int], bytes]  # from that offset, so many bytes


class Unreadable(Exception):
    pass


def entries(path: Path) -> Iterator[Message]:
    """The entries as a client would have got them, including those that were since replaced. Raises Unreadable."""
    return (entry for _, entry, is_deleted in changes(path) if not is_deleted)


def changes(path: Path) -> Iterator[tuple[int, Message, bool]]:
    """Yields each change in order: its revision, its entry, and whether it deleted that key. Raises Unreadable."""
    try:
        with path.open("rb") as file:  # not mapped, since a bad sector would then be a signal
            end = os.fstat(file.fileno()).st_size

            def read(at: int, count: int) -> bytes:
                return os.pread(file.fileno(), min(count, end), at)

            size = _META.unpack(read(0, _META.size))[0]
            _, root, _ = max((_META.unpack(read(at, _META.size)) for at in (0, size)), key=lambda meta: meta[2])
            bucket = dict(_pairs(read, root * size, size))[b"key"]
            (root,) = _BUCKET.unpack_from(bucket)
            source: Read = read if root else lambda at, count: bucket[at : at + count]
            for revision, entry in _pairs(source, root * size or _BUCKET.size, size):
                yield int.from_bytes(revision[:8]), _KeyValue.FromString(entry), revision[17:] == _DELETED
    except Exception as error:  # a damaged file can fail in any way
        raise Unreadable(f"{path} cannot be read as a database: {error}") from error


def _pairs(read: Read, page: int, page_size: int) -> Iterator[tuple[bytes, bytes]]:
    kind, count = _PAGE.unpack(read(page, _PAGE.size))
    if kind not in (_IS_BRANCH, _IS_LEAF):
        raise ValueError(f"no page of a tree is at byte {page}")
    elements = read(page + _PAGE.size, count * _LEAF.size)
    for at in range(0, count * _LEAF.size, _LEAF.size):
        if kind == _IS_BRANCH:
            yield from _pairs(read, _BRANCH.unpack_from(elements, at)[0] * page_size, page_size)
        else:
            offset, key_size, value_size = _LEAF.unpack_from(elements, at)
            pair = read(page + _PAGE.size + at + offset, key_size + value_size)
            yield pair[:key_size], pair[key_size:]
