"""etcd refuses a request for its size at every member and every time, which is no loss of the quorum."""

import os
from contextlib import suppress

import pytest

from hopsight.ledger import topologies
from hopsight.ledger.etcd.calls import LedgerUnavailable, RequestTooLarge, put

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("megabytes", [8.1, 10])  # etcd refuses the first, and its gRPC server the second
def test_a_refusal_for_size_is_final(start_stores, megabytes):
    etcd = start_stores(how_many=1).ledger.etcd
    with pytest.raises(RequestTooLarge, match="too large for the ledger"):
        etcd.write(put(b"large", bytes(int(megabytes * 2**20))))
    etcd.write(put(b"small"))


def test_a_topology_is_stored_though_every_try_is_cut_short(start_stores, monkeypatch):
    """As at a large fleet's first start, where all the probers send it at once."""
    etcd, encoded, sent = start_stores(how_many=1).ledger.etcd, os.urandom(6 * topologies.PART_BYTES), []
    txn = etcd.txn

    def lose_every_second_part(when, then, *otherwise):
        reply = txn(when, then, *otherwise)
        sent.extend(each for each in then if each.ByteSize() > topologies.PART_BYTES)
        if then[0].ByteSize() > topologies.PART_BYTES and len(sent) % 2 == 0:
            raise LedgerUnavailable("no answer")
        return reply

    monkeypatch.setattr(etcd, "txn", lose_every_second_part)
    for _ in range(4):
        with suppress(LedgerUnavailable):
            topologies.store(etcd, 7, encoded)
    assert len(sent) == 6 and topologies._read(etcd, 7) == encoded
