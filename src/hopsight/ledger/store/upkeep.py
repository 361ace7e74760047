"""Looking after the disks of a cluster that is serving."""

import contextlib
import secrets
import time
from collections.abc import Mapping

from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import Member, Message, delete, put, rpc, unchanged_since
from hopsight.ledger.store import comparison, contents, sickness
from hopsight.ledger.store.rules import Reports

CALL_S = 1.0
DEFRAGMENT_S = 30.0
WASTE_BYTES = 256 * 2**20
LIVE_BYTES = 128 * 2**20
COMPARE_S = 60.0


class Comparisons:
    """From time to time the leader names a revision, and every store looks whether it is damaged there."""

    def __init__(self, name: str, others: Mapping[str, Member], checksums_of: comparison.ChecksumsOf) -> None:
        self._name, self._others, self._checksums_of = name, others, checksums_of
        self._seen, self._call_at = "", time.monotonic() + COMPARE_S
        self.trusted_database = 0  # the ID of one that was compared with all, or copied while no store differed
        self._called_for = 0

    def must_be_replaced(self, member: Member, status: Message, database: int) -> bool:
        """Raises CallFailed, and then looks again the next time."""
        is_due = status.leader == status.header.member_id and time.monotonic() > self._call_at
        if is_due or database not in (
            self.trusted_database,
            self._called_for,
        ):  # a leader's snapshot has the leader's damage
            contents.call_comparison(member, keys.COMPARED, secrets.token_hex(8))
            self._call_at, self._called_for = time.monotonic() + COMPARE_S, database
        occasion, _ = contents.last_comparison(member, keys.COMPARED)
        if occasion == self._seen or not self._others:
            return False
        members = {self._name: member, **self._others}
        sums, quorum = comparison.compare(members, call=False), len(members) // 2 + 1
        if self._name not in sums:
            return False
        replaced: list[str] = []
        if len(sums) > quorum:  # or the others could not go on without us
            with contextlib.suppress(comparison.StoresDiffer):
                sound, damaged = comparison.judge(members, sums, self._checksums_of)
                replaced = damaged if len(sound) >= quorum else damaged[:1]
                if len(sums) == len(members) and self._name in sound:
                    self.trusted_database = database
        self._seen = occasion
        return self._name in replaced


class SyncTimes:
    """How long etcd's fsyncs have taken between two readings of its totals."""

    def __init__(self) -> None:
        self._seconds = self._count = 0.0

    def mean_ms(self, seconds: float, count: float) -> float:
        """0 if there were none, or etcd has been restarted."""
        took_s, syncs = seconds - self._seconds, count - self._count
        self._seconds, self._count = seconds, count
        return 1000 * took_s / syncs if syncs > 0 and took_s > 0 else 0


def hand_lead_to(leader: Member, heir: Member) -> None:
    heir_id = heir.call("Maintenance/Status", rpc.StatusRequest(), CALL_S).header.member_id
    leader.call("Maintenance/MoveLeader", rpc.MoveLeaderRequest(targetID=heir_id), CALL_S)


def flag_full_disks(leader: Member, reports: Reports, min_free_mb: int) -> None:
    """Stops probing while too many stores are short of disk, so that seals and alerts still have room."""
    sentence = (sickness.why_probing_stops(reports, min_free_mb) or "").encode() or None
    reply = leader.call("KV/Range", rpc.RangeRequest(key=keys.DISK_FULL), CALL_S)
    if sentence != (reply.kvs[0].value if reply.kvs else None):
        # A flag that was held up, set and cleared meanwhile, would find the key absent again: so changes are counted.
        change = [put(keys.DISK_FULL, sentence) if sentence else delete(keys.DISK_FULL), put(keys.DISK_CHECKED)]
        untouched = unchanged_since(keys.DISK_CHECKED, reply.header.revision)
        leader.call("KV/Txn", rpc.TxnRequest(compare=[untouched], success=change), CALL_S)


def shrink(member: Member, status: Message) -> None:
    """Defragments the database. etcd reuses freed pages, so its file grows only with a backlog. Gives the space back
    once that has drained.

    A member answers nothing while it copies what is live, so this waits until that is little.
    """
    if status.dbSize - status.dbSizeInUse > WASTE_BYTES and status.dbSizeInUse < LIVE_BYTES:
        member.call("Maintenance/Defragment", rpc.DefragmentRequest(), DEFRAGMENT_S)
