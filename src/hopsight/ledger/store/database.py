"""The entries in a backup, or in a stopped etcd's database, read from the file.

It is a bbolt file: a B+ tree of buckets, in pages. The bucket `key` has an entry for each revision that is still kept.
"""

import mmap
import struct
from collections.abc import Iterator
from pathlib import Path

from aetcd.rpc import kv_pb2

from hopsight.ledger.disk import mapped
from hopsight.ledger.etcd import Message

_PAGE = struct.Struct("<8xHH4x")  # kind, elements
_META = struct.Struct("<24xI4xQ24xQ")  # page size, root page, transaction
_BRANCH, _LEAF = struct.Struct("<8xQ"), struct.Struct("<4xIII")  # child page; offset, sizes of key and value
_BUCKET = struct.Struct("<Q8x")  # root page, or 0 if its only page follows
_IS_BRANCH, _IS_LEAF = 1, 2
_DELETED = b"t"  # after the 17 bytes of a revision
_KeyValue: Message = vars(kv_pb2)["KeyValue"]


class Unreadable(Exception):
    pass


def entries(path: Path) -> Iterator[Message]:
    """As a client would have got them, those that were since replaced included. Raises Unreadable."""
    return (entry for _, entry, is_deleted in changes(path) if not is_deleted)


def changes(path: Path) -> Iterator[tuple[int, Message, bool]]:
    """In order: each one's revision, its entry, and whether it deleted that key. Raises Unreadable."""
    try:
        with mapped(path) as data:
            size = _META.unpack_from(data)[0]
            _, root, _ = max((_META.unpack_from(data, at) for at in (0, size)), key=lambda meta: meta[2])
            bucket = dict(_pairs(data, root * size, size))[b"key"]
            (root,) = _BUCKET.unpack_from(bucket)
            for revision, entry in _pairs(data, root * size, size) if root else _pairs(bucket, _BUCKET.size, size):
                yield int.from_bytes(revision[:8]), _KeyValue.FromString(entry), revision[17:] == _DELETED
    except Exception as error:  # a damaged file can fail in any way
        raise Unreadable(f"{path} cannot be read as a database: {error}") from error


def _pairs(data: mmap.mmap | bytes, page: int, page_size: int) -> Iterator[tuple[bytes, bytes]]:
    kind, count = _PAGE.unpack_from(data, page)
    if kind not in (_IS_BRANCH, _IS_LEAF):
        raise ValueError(f"no page of a tree is at byte {page}")
    for element in range(page + _PAGE.size, page + _PAGE.size + count * _LEAF.size, _LEAF.size):
        if kind == _IS_BRANCH:
            yield from _pairs(data, _BRANCH.unpack_from(data, element)[0] * page_size, page_size)
        else:
            offset, key_size, value_size = _LEAF.unpack_from(data, element)
            value_at = element + offset + key_size
            yield data[element + offset : value_at], data[value_at : value_at + value_size]
