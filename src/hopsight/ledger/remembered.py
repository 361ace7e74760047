"""What localizers have seen of each switch and cannot measure again, and how the ledger keeps it.

The record goes by name, so that it holds in another topology. It is written with a view of coverage, under the same
fence, but in a key of its own: it seldom changes, and it outlives a restore, which deletes the views.

Each division of the fabric into cells has keys of its own. So after a change, no cell overwrites what another has yet
to read, and the old records go only once every new cell has written its own.
"""

import math
import time
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass
from enum import IntFlag

import numpy as np

from hopsight.base.records import Coverage, Reason
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import (
    Etcd,
    LedgerUnavailable,
    Message,
    delete,
    get,
    get_under,
    put,
    unchanged_since,
    written,
)

DELETED_AT_ONCE = 32  # chosen: etcd takes at most 128 operations in a transaction
REWRITE_S = 5.0  # chosen: an unchanged record is written again so often, since the ledger may have gone back


class Fact(IntFlag):
    mirrored = 1  # its mirror worked for as long as it was seen to pass probes
    reached = 2  # a ToR: probes for its hosts have got to it, so a route leads there
    off = 4  # above the racks: it is out of service
    forwarded = 8  # a ToR: it returned loopbacks and its hosts' replies, and neither has stopped without the other
    dead = 16  # it has stopped where no loopback gets, and is still sent its share of routed probes
    unlooped = 32  # when it was last seen to forward, no loopback could get to it and back


@dataclass(frozen=True)
class Memory:
    """Each array has a row for each name."""

    names: list[str]
    facts: np.ndarray  # uint8, Fact
    addresses: np.ndarray  # uint32. With another address, it is another mirror session
    racks: np.ndarray  # uint32: the lowest and highest address of a ToR's NICs. Other addresses need another route
    is_outdated: bool = False  # the ledger has lost writes since, so a switch may have changed unseen

    def encode(self) -> bytes:
        addresses, racks = (array.astype("<u4").tobytes() for array in (self.addresses, self.racks))
        return codec.pack(
            names=self.names, facts=self.facts.astype(np.uint8).tobytes(), addresses=addresses, racks=racks
        )

    @classmethod
    def decode(cls, data: bytes, is_outdated: bool = False) -> "Memory | None":
        """Decodes a record; None if it is damaged or of a later version. A localizer then starts as on a new ledger."""
        try:
            fields = codec.unpack(data, "version names facts addresses racks")
        except LedgerUnavailable:
            return None
        names, facts, addresses, racks = (fields[name] for name in ("names", "facts", "addresses", "racks"))
        ranges = np.frombuffer(racks, "<u4").reshape(-1, 2)
        return cls(names, np.frombuffer(facts, np.uint8), np.frombuffer(addresses, "<u4"), ranges, is_outdated)


class MemoryWrites:
    """Leaves out of a client's transactions the records that it has just written."""

    def __init__(self) -> None:
        self._written: dict[str, tuple[bytes, float]] = {}  # for each cell: a record, and when
        self._sent: dict[str, tuple[bytes, float]] = {}  # the same, should the transaction under way succeed

    def puts(self, cell: str, record: bytes) -> list[Message]:
        """The writes to add to the transaction that stores the cell's view. If that succeeds, call `confirm`."""
        self._sent[cell] = last, at = self._written.pop(cell, (b"", -math.inf))
        if not record or (record == last and time.monotonic() < at + REWRITE_S):
            return []
        self._sent[cell] = record, time.monotonic()
        return [put(keys.named(keys.MEMORY, cell), record)]

    def confirm(self, cell: str) -> None:
        self._written[cell] = self._sent[cell]


def memory_name(view: Coverage, cell: int, cells: int) -> str:
    return f"{view.topology}-{view.cell_size}-{cells}/{cell}" if cells > 1 else ""


def _superseded(stored: Sequence[Message]) -> list[Message]:
    """The records that are older than every record of some division, all of whose cells have one."""
    revisions = defaultdict(list)
    for entry in stored:
        revisions[keys.name_in(keys.MEMORY, entry.key).rpartition("/")[0]].append(entry.mod_revision)
    whole = (min(each) for division, each in revisions.items() if len(each) >= int(division.rpartition("-")[2] or 1))
    since = max(whole, default=0)
    return [entry for entry in stored if entry.mod_revision < since]


def read_memories(etcd: Etcd) -> list[Memory]:
    """Every cell's record, the last written last. It also removes those that are no longer needed."""
    stored, lost, *old_view = etcd.read(
        get_under(keys.MEMORY), *map(get, (keys.LOST, keys.COVERAGE, keys.COVERAGE_NAMES))
    )
    if not stored:
        memories, key = _from_old_view(*old_view), keys.named(keys.MEMORY, "")
        for found in memories:  # the first cell's view will replace that one, perhaps before another cell has started
            etcd.txn([written(key, 0)], [put(key, found.encode())])
        return memories
    if old := _superseded(stored)[:DELETED_AT_ONCE]:
        etcd.txn([unchanged_since(entry.key, entry.mod_revision) for entry in old], [delete(it.key) for it in old])
    lost_at, in_order = lost[0].mod_revision if lost else 0, sorted(stored, key=lambda entry: entry.mod_revision)
    return [memory for entry in in_order if (memory := Memory.decode(entry.value, entry.mod_revision < lost_at))]


def _from_old_view(view: Sequence[Message], listing: Sequence[Message]) -> list[Memory]:
    """Reads the form from before there was such a record, when the view said which mirrors worked and which switches
    were off. A second key listed each switch as "name address"."""
    if not (view and listing and codec.is_intact(view[0].value) and codec.is_intact(listing[0].value)):
        return []
    coverage, (topology, listed) = codec.decode_coverage(view[0].value), codec.unpack(listing[0].value)["items"]
    if topology != coverage.topology or len(listed) != len(coverage.mirrored):
        return []
    names, addresses = zip(*(entry.rsplit(" ", 1) for entry in listed), strict=True)
    is_off = (coverage.reasons == Reason.unreachable) | np.isin(names, codec.off_in_old_view(view[0].value))
    is_healthy = coverage.reasons == Reason.watched  # so its hosts were answering
    facts = Fact.mirrored.value * coverage.mirrored | Fact.off.value * is_off | Fact.reached.value * is_healthy
    any_rack = np.tile(np.array([0, 2**32 - 1], np.uint32), (len(names), 1))
    return [Memory([*names], facts.astype(np.uint8), np.array(addresses).astype(np.uint32), any_rack)]
