"""Back-pressure. While the archive is away, probers first send less, so that probing and alerts go on for longer.
Then intents are refused, long before etcd is full, so that seals and alerts always have room. See journal/age.md.
"""

import contextlib
import random
import time
from collections import deque
from dataclasses import dataclass

from hopsight.base.config import Archive
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Etcd, NotPermitted, end_of, found, get, rpc, times_written
from hopsight.ledger.etcd.channels import CallFailed
from hopsight.ledger.keys import EVENTS_PER_PACK

MOST_BYTES = 6 * 2**30  # three quarters of the stores' quota, at which etcd refuses every write for good
FULL_RATE_BYTES = 2**30  # chosen: probers send at their full rate while the backlog is smaller
SPARING_BYTES = 2 * 2**30  # chosen: the last part of `backlog_mb`, which they fill at a lower rate
ALERTS_SAMPLED = 32
PAGE_BYTES = 4096
ENTRY_BYTES = 100  # that etcd adds to a value: its key, revisions and place in a page
HISTORY_S, COMPACT_S = 10.0, 1.0  # our own stores keep old revisions for as long
COMPACT_FROM_BYTES = 256 * 2**20  # chosen: an eighth of etcd's default quota
MOST_MARKS = 360  # chosen: an hour, which takes under ten halvings


@dataclass(frozen=True)
class Room:
    used_bytes: int
    backlog_bytes: int  # those that archiving the outcomes would free
    unarchived_seals: int
    refusal: str | None  # why probing is stopped, as a sentence for the operator
    shortage: str | None = None  # why seals are brief, likewise

    def fullness(self, limits: Archive) -> float:
        """How full the ledger is. Probing stops at 1."""
        backlog = max(self.backlog_bytes / (limits.backlog_mb << 20), self.unarchived_seals / limits.backlog_seals)
        return max(backlog, self.used_bytes / MOST_BYTES)


def measure_room(etcd: Etcd, limits: Archive, is_outside: bool = False) -> Room:
    """`is_outside` is for an etcd that someone else runs."""
    counter, trimmed, disk_full, alerts, moved = etcd.read(
        *map(get, (keys.SEAL_COUNTER, keys.TRIMMED, keys.DISK_FULL, keys.ALERT_COUNTER, keys.ALERTS_MOVED))
    )
    unarchived = times_written(counter) - keys.number_held(trimmed)
    backlog_bytes = used_bytes = 0
    with contextlib.suppress(NotPermitted):  # the count of batches still bounds the backlog
        backlog_bytes = used_bytes = etcd.call("Maintenance/Status", rpc.StatusRequest()).dbSizeInUse
    if used_bytes > (limits.backlog_mb << 20) / 10:  # below that it is not worth a read
        singly = range(keys.number_held(moved) + 1, times_written(alerts) + 1)
        packs = range(EVENTS_PER_PACK, singly.start, EVENTS_PER_PACK)
        of_alerts = _bytes_of(etcd, keys.ALERT, singly, 2) + _bytes_of(etcd, keys.ALERTS_PACK, packs, 1, PAGE_BYTES)
        backlog_bytes = max(0, used_bytes - of_alerts)
    refusal, cure = None, f"check that an api node is running and can write to {limits.url or limits.path}"
    cure += ", and that etcd compacts itself: hopsight does not do so for one that others use" * is_outside
    if disk_full and not is_outside:  # there it is from a backup, and no guard would clear it
        refusal = f"probing is stopped: {keys.text_of(disk_full[0].value)}"
    elif unarchived >= limits.backlog_seals or backlog_bytes >= limits.backlog_mb << 20:
        held = f"the ledger holds {used_bytes >> 20} MB, with {unarchived} batches not yet archived"
        refusal = f"probing is stopped: {held}; {cure}"
    elif used_bytes >= MOST_BYTES:
        refusal = f"probing is stopped: with its alerts the ledger holds {used_bytes >> 20} MB, which is near its quota"
    shortage = None
    if backlog_bytes >= max(FULL_RATE_BYTES, (limits.backlog_mb << 20) - SPARING_BYTES):
        shortage = (
            f"fewer probes are being sent, so slight loss is alerted late or not at all: the ledger holds "
            f"{used_bytes >> 20} MB; {cure}"
        )
    return Room(used_bytes, backlog_bytes, unarchived, refusal, shortage)


class Compactor:
    """Compacts an etcd that someone else runs, which by default keeps every old revision. If it compacts, this need
    not.

    A compaction takes the old revisions of all keys. So an etcd that may have others' keys is never compacted, and
    probing gives way if it fills up. Each compaction takes the older half of the history.
    """

    def __init__(self, etcd: Etcd, limits: Archive) -> None:
        self._etcd, self._limits, self._is_shared = etcd, limits, False
        self._revisions, self._due_at = deque[int](maxlen=MOST_MARKS), 0.0  # one for each HISTORY_S

    def step(self) -> None:
        """Compacts an etcd that has only hopsight's keys, when that is due. Raises LedgerUnavailable."""
        if self._is_shared or time.monotonic() < self._due_at:
            return
        outside = (b"\0", keys.ROOT), (end_of(keys.ROOT), b"\0")
        try:
            reply = self._etcd.txn((), [get(first, range_end=end, limit=1, keys_only=True) for first, end in outside])
            members = self._etcd.call("Cluster/MemberList", rpc.MemberListRequest()).members
        except NotPermitted:
            self._is_shared = True
            return
        self._revisions.append(reply.header.revision)
        is_proxy = not all(member.peerURLs for member in members)  # which lists itself, and may hide a namespace
        self._is_shared = is_proxy or any(found(reply))  # for good, since the others' keys may come and go
        self._due_at, most = time.monotonic() + HISTORY_S, min(COMPACT_FROM_BYTES, (self._limits.backlog_mb << 20) / 4)
        is_due = not self._is_shared and len(self._revisions) > 1
        if is_due and measure_room(self._etcd, self._limits).backlog_bytes > most:
            *_, old = (self._revisions.popleft() for _ in range(len(self._revisions) // 2))
            for member in self._etcd.members:
                with contextlib.suppress(CallFailed):  # also if another has compacted further
                    member.call("KV/Compact", rpc.CompactionRequest(revision=old), COMPACT_S)
                    return


def _bytes_of(etcd: Etcd, prefix: bytes, numbers: range, times: int, beside: int = ENTRY_BYTES) -> int:
    """What those records take at most, by a sample, if each takes `times` its value and what lies `beside` that.
    A page of the database that small ones share may be half empty, and so may the last page of a large one."""
    count = len(numbers)
    sampled = random.Random(0).sample(numbers, min(count, ALERTS_SAMPLED))
    sample = etcd.read(*(get(keys.numbered(prefix, number)) for number in sampled)) if count else []
    return times * count * sum(len(keys.value_held(record)) + beside for record in sample) // max(len(sample), 1)
