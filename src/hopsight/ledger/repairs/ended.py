"""The links whose maintenance has just ended. Their alerts may stay held back: see `repair/held_back.py`."""

import time
from collections.abc import Iterable

from pydantic import BaseModel

from hopsight.base.repairs import Work
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import Etcd, Message, rpc

KEPT_S = 60  # derived: as long as a hold can outlast its maintenance. etcd counts it, so no machine's clock does


class Ended(BaseModel):
    work: Work
    at: float  # its writer's wall clock
    alert_events: int  # in the feed by then


def noting_ends(etcd: Etcd, works: Iterable[Work], alert_events: int) -> list[Message]:
    """The writes that go with the deletion of those. Raises LedgerUnavailable."""
    brief = (work.model_copy(update={"note": ""}) for work in works if work.peer)  # many must fit into one request
    links = [Ended(work=work, at=time.time(), alert_events=alert_events) for work in brief]
    lease = etcd.call("Lease/LeaseGrant", rpc.LeaseGrantRequest(TTL=KEPT_S)).ID if links else 0
    records = {keys.named(keys.LINK_MAINTENANCE_ENDED, end.work.part): codec.encode_plain(end) for end in links}
    return [rpc.RequestOp(request_put=rpc.PutRequest(key=key, value=end, lease=lease)) for key, end in records.items()]
