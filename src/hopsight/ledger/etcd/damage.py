"""How to tell that a store's answer is damaged. etcd's database has no checksums, so the records have their own.

A compressed record is checked as it is decoded: see `codec`. The others are checked here, in every answer.
"""

import re
import zlib
from typing import Any

# Clients act on the values under this, and write them back to every store. So each ends with a checksum.
CHECKED = b"hopsight/checked/"
TRIMMED_KEY = b"hopsight/trimmed"  # so does this number, unless an earlier release wrote it
# The feed's end is how often this was put. Its value has that count too, unless an earlier release put it last.
ALERT_COUNTER_KEY = b"hopsight/alerts"
# A record in plain JSON has its checksum as a last field, which earlier releases pass over, and do not write.
_FIELD = re.compile(rb',"checksum":"([0-9a-f]{8})"}')
_FIELD_BYTES = len(',"checksum":"01234567"}')


def with_checksum(value: bytes) -> bytes:
    """The value with a checksum after it, so that it sorts as before among values of one length."""
    return b"%b#%08x" % (value, zlib.crc32(value))


def without_checksum(value: bytes) -> bytes:
    return value.partition(b"#")[0]


def with_checksum_field(record: bytes) -> bytes:
    return b'%b,"checksum":"%08x"}' % (record[:-1], zlib.crc32(record[:-1]))


def fails_checksum(entry: Any) -> bool:
    key, value = entry.key, entry.value
    if key.startswith(CHECKED) or (key == TRIMMED_KEY and not value.isdigit()):
        return value != with_checksum(without_checksum(value))
    field = value.startswith(b'{"') and _FIELD.fullmatch(value[-_FIELD_BYTES:])
    return bool(field and int(field[1], 16) != zlib.crc32(value[:-_FIELD_BYTES]))


def is_damaged(request: Any, reply: Any) -> bool:
    """Whether the reply to a transaction has a value that fails its checksum, or a key that is out of place."""
    operations = request.success if reply.succeeded else request.failure
    for operation, response in zip(operations, reply.responses, strict=False):
        if response.HasField("response_txn"):
            if is_damaged(operation.request_txn, response.response_txn):
                return True
        elif (stored := response.response_range.kvs) and _is_damaged_listing(operation.request_range, stored):
            return True
    return False


def _is_damaged_listing(asked: Any, stored: Any) -> bool:
    keys = [entry.key for entry in stored]
    end = asked.range_end or asked.key + b"\0"
    if min(keys) < asked.key or (max(keys) >= end and end != b"\0") or len(set(keys)) < len(keys):
        return True
    if not (asked.sort_target or asked.sort_order) and keys != sorted(keys):
        return True
    if keys[0] == ALERT_COUNTER_KEY and stored[0].value not in (b"", b"%d" % stored[0].version):
        return True
    if asked.keys_only or (stored[0].value[:1] != b"{" and not keys[0].startswith((CHECKED, TRIMMED_KEY))):
        return False  # a listing has records of one kind
    return any(map(fails_checksum, stored))
