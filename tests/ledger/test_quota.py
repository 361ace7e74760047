"""An etcd that reaches its quota refuses every write for good, also those that would make room."""

import secrets
from dataclasses import replace
from functools import partial

import numpy as np
import pytest
from pydantic import ValidationError

from hopsight.base.config import Archive
from hopsight.base.records import Outcome, Seal
from hopsight.ledger import keys
from hopsight.ledger import room as ledger_room
from hopsight.ledger.etcd.calls import put
from hopsight.ledger.store.node import FLAGS


def test_the_backlog_cannot_be_allowed_to_reach_the_quota():
    with pytest.raises(ValidationError, match="backlog_mb"):
        Archive(backlog_mb=FLAGS["quota-backend-bytes"] >> 20)


@pytest.mark.cluster
def test_alerts_do_not_stop_probing_but_a_backlog_beside_them_does(start_stores):
    """Archiving would never free them."""
    stores = start_stores(how_many=1, backlog_mb=2)
    for seq in range(1, 301):
        event = stores.alert("tor", seq).model_copy(update={"note": secrets.token_hex(8000)})
        assert stores.eventually(partial(stores.ledger.append_alert, event))
    room = stores.eventually(lambda: (room := stores.ledger.room()).used_bytes > 2 << 20 and room)

    def has_room() -> bool:
        """etcd counts the pages that a compaction freed only at a later write. In a cluster, views keep coming."""
        stores.ledger.register("prober/prober-0", "127.0.0.1:1")
        return not stores.ledger.room().refusal

    stores.eventually(has_room)  # once the replaced `latest` events are compacted
    for number in range(2 + (room.used_bytes >> 20)):
        stores.ledger.etcd.write(put(keys.numbered(keys.SEAL, number), secrets.token_bytes(1 << 20)))
    assert "not yet archived" in stores.eventually(lambda: stores.ledger.room().refusal)


@pytest.mark.cluster
def test_before_probing_stops_probers_send_less_and_every_outcome_stays_true(start_stores, monkeypatch):
    monkeypatch.setattr(ledger_room, "FULL_RATE_BYTES", 2 << 20)
    stores = start_stores(how_many=1, backlog_mb=4)
    lost, outcomes = np.array([3, 5], np.uint32), np.array([Outcome.host_timeout, Outcome.network_timeout], np.uint8)
    intents = [replace(seal.intent, plan=b"with its rounds") for seal in stores.open_batches(2)]
    whole, later = (Seal(intent, Outcome.answered, lost, outcomes, b"paths") for intent in intents)
    assert stores.ledger.seal(whole) and not stores.ledger.is_short_of_room()
    for number in range(80):  # 2.5 MB in small values, since etcd counts a value twice while its page is rewritten
        stores.ledger.etcd.write(put(keys.numbered(keys.SEAL, number), secrets.token_bytes(1 << 15)))
    assert "fewer probes" in stores.eventually(lambda: stores.ledger.room().shortage)
    assert stores.connect().is_short_of_room()
    assert stores.connect().seal(later) and not stores.ledger.room().refusal
    read = [stores.history().find_seal(intent.batch) for intent in intents]
    assert [(seal.usual.name, seal.exceptions.tolist(), seal.intent.plan) for seal in read] == [
        ("answered", [3, 5], b"with its rounds"),
        ("answered", [3, 5], b"with its rounds"),
    ]
