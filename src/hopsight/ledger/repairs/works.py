"""The maintenance of many switches and links at once, on condition that nobody else has changed any meanwhile.

That condition is what keeps two drains apart: each is judged with all that was started before it.
"""

from collections.abc import Collection, Sequence
from typing import NamedTuple

from hopsight.base.records import LONGEST_MAINTENANCE_S
from hopsight.base.repairs import Work
from hopsight.ledger import ages, codec, keys
from hopsight.ledger.etcd.calls import (
    Etcd,
    Message,
    delete,
    end_of,
    found,
    get,
    get_under,
    put,
    rpc,
    times_written,
    unchanged_since,
)
from hopsight.ledger.repairs.ended import Ended, noting_ends

OPERATIONS_IN_GROUP = 30  # derived: etcd allows 128, less those of the enclosing transactions, so these nest four deep
MOST_PARTS = 1000  # chosen: for one request to start or check

Place = tuple[str, str | None]  # a switch, and for a link its peer


class Works(NamedTuple):
    in_force: dict[Place, Work]
    changed: set[Place]  # started or ended after the revision that the reader gave
    revision: int
    alert_events: int  # in the feed
    ended: Sequence[Ended] = ()

    def begun(self, work: Work) -> Work:
        """A maintenance as it is to be stored. A link's maintenance that is only extended keeps its beginning."""
        if not work.peer:
            return work.model_copy(update={"is_timed": True})
        earlier = self.in_force.get((work.switch, work.peer))
        since, after = (earlier.since or earlier.at, earlier.after_event) if earlier else (work.at, self.alert_events)
        return work.model_copy(update={"is_timed": True, "since": since, "after_event": after})


def read_works(etcd: Etcd, now: float, since: int | None = None) -> Works:
    changes = [] if since is None else [get_under(keys.MAINTENANCE_CHANGED, min_mod_revision=since + 1)]
    listings = map(get_under, (keys.MAINTENANCE, keys.LINK_MAINTENANCE, keys.LINK_MAINTENANCE_ENDED))
    reply = etcd.txn((), [*listings, get(keys.ALERT_COUNTER), *changes])
    switches, links, ends, counter, *changed = found(reply)
    works = (codec.decode_plain(Work, entry.value) for entry in (*switches, *links))
    names = (keys.name_in(keys.MAINTENANCE_CHANGED, entry.key).partition("\0") for each in changed for entry in each)
    in_force = {(work.switch, work.peer): work for work in works if work.is_in_force(now)}
    places = {(switch, peer or None) for switch, _, peer in names}
    ended = [codec.decode_plain(Ended, entry.value) for entry in ends]
    return Works(in_force, places, reply.header.revision, times_written(counter), ended)


def change_works(etcd: Etcd, read: Works, deadline: Message, started: Sequence[Work], ended: Collection[Place]) -> bool:
    """Starts and ends maintenance, all or nothing. False if any maintenance has changed since it was `read`."""
    writes = {(work.switch, work.peer): put(_key(work.switch, work.peer), codec.encode_plain(work)) for work in started}
    writes |= {place: delete(_key(*place)) for place in ended}
    operations = [*writes.values(), *(put(keys.named(keys.MAINTENANCE_CHANGED, _name(*place))) for place in writes)]
    ends = noting_ends(etcd, (read.in_force[it] for it in ended if it in read.in_force), read.alert_events)
    untouched = unchanged_since(keys.MAINTENANCE_CHANGED, read.revision)
    untouched.range_end = end_of(keys.MAINTENANCE_CHANGED)
    if not etcd.once([untouched], _nested([*operations, *ends[:MOST_PARTS]]), deadline).succeeded:
        return False
    # No more fit into one request. Without its record, a link's alert only pages sooner.
    for start in range(MOST_PARTS, len(ends), MOST_PARTS):
        etcd.txn((), _nested(ends[start : start + MOST_PARTS]))
    return True


def _nested(operations: list[Message]) -> list[Message]:
    while len(operations) > OPERATIONS_IN_GROUP:
        operations = [
            rpc.RequestOp(request_txn=rpc.TxnRequest(success=operations[start : start + OPERATIONS_IN_GROUP]))
            for start in range(0, len(operations), OPERATIONS_IN_GROUP)
        ]
    return operations


def forget_old_works(etcd: Etcd) -> None:
    """Drops what is left of those that must have ended. No request is held up for so long."""
    for prefix in (keys.MAINTENANCE_CHANGED, keys.MAINTENANCE_LEFT):
        ages.drop_unchanged(etcd, ages.records_aged(etcd, prefix, LONGEST_MAINTENANCE_S))


def _name(switch: str, peer: str | None) -> str:
    return f"{switch}\0{peer}" if peer else switch


def _key(switch: str, peer: str | None) -> bytes:
    return keys.named(keys.LINK_MAINTENANCE if peer else keys.MAINTENANCE, _name(switch, peer))
