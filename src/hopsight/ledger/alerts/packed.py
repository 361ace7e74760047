"""The ledger's own copy of the alert events that have moved to the archive, compressed a hundred at a time.

So any snapshot of the ledger holds every alert, wherever it is taken: see journal/whole-backups.md.
"""

from collections.abc import Iterable

import zstandard

from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Message, get, put
from hopsight.ledger.keys import EVENTS_PER_PACK

ZSTD_LEVEL = 9  # chosen: they are written once, and kept for ever


def writes_of(after: int, lines: list[bytes]) -> list[Message]:
    """`lines` are the JSON of the events that follow the position `after`. Each write is for a transaction."""
    compress = zstandard.ZstdCompressor(ZSTD_LEVEL, write_checksum=True).compress
    return [
        put(_key_of(after + start + 1), compress(b"\n".join(lines[start : start + EVENTS_PER_PACK])))
        for start in range(0, len(lines), EVENTS_PER_PACK)
    ]


def read_of(first: int, last: int) -> Message:
    """The read of the packs that hold those positions."""
    return get(_key_of(first), range_end=_key_of(last) + b"\0")


def lines_in(packs: Iterable[Message]) -> dict[int, bytes]:
    """The packs' events as lines of JSON, by position. Raises LedgerUnavailable if one is damaged."""
    return {
        position: line
        for pack in packs
        for position, line in enumerate(
            codec.json_of(pack.value).split(b"\n"), keys.number_in(pack.key) - EVENTS_PER_PACK + 1
        )
    }


def pages_without_packs(stored_keys: Iterable[bytes]) -> list[int]:
    """The last positions of the pages that only the archive has. The last pack of a page is written last."""
    stored = set(stored_keys)
    filed = (keys.number_in(key) for key in stored if key.startswith(keys.ALERTS_FILE))
    return sorted(end for end in filed if _key_of(end) not in stored)


def _key_of(position: int) -> bytes:
    return keys.numbered(keys.ALERTS_PACK, -(-position // EVENTS_PER_PACK) * EVENTS_PER_PACK)
