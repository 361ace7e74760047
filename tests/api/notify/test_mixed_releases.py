"""A webhook's record is shared with api nodes of 0.2.0, which write back only the fields that they know."""

import json

import pytest

from hopsight.ledger import keys
from hopsight.ledger.alerts.deliveries import Deliveries, Rejected, Spilled
from hopsight.ledger.etcd.calls import get, put

pytestmark = pytest.mark.cluster

KNOWN_THEN = "version", "position", "rejected", "held", "put_off", "accepted", "began", "told", "closed", "claimed"


def test_such_a_node_drops_none_of_the_events_that_had_no_room_in_the_record(desk):
    deliveries, key = Deliveries(desk.ledger.etcd), keys.named(keys.DELIVERY, "hook")
    deliveries.begin("hook", 0)
    rejected = Rejected(3, "b", crashed=True, passed_by=80), Rejected(70, "c")
    behind = {"position": 90, "rejected": rejected, "held": ((5, "a"),), "spilled": {"a": Spilled(6, 40)}}
    deliveries.release("hook", deliveries.claim("hook", deliveries.read("hook")), behind)
    assert {field: value for field, value in deliveries.read("hook") if field in behind} == behind

    stored = json.loads(desk.ledger.etcd.read(get(key))[0][0].value)
    desk.ledger.etcd.write(put(key, json.dumps({field: stored[field] for field in KNOWN_THEN}).encode()))
    after = deliveries.read("hook")
    assert (after.position, after.rejected) == (4, (Rejected(3, "b", crashed=True),))
