"""etcd refuses a request for its size at every member and every time, which is no loss of the quorum."""

import pytest

from hopsight.ledger.etcd.calls import RequestTooLarge, put

pytestmark = pytest.mark.cluster


@pytest.mark.parametrize("megabytes", [8.1, 10])  # etcd refuses the first, and its gRPC server the second
def test_a_refusal_for_size_is_final(start_stores, megabytes):
    etcd = start_stores(how_many=1).ledger.etcd
    with pytest.raises(RequestTooLarge, match="too large for the ledger"):
        etcd.write(put(b"large", bytes(int(megabytes * 2**20))))
    etcd.write(put(b"small"))
