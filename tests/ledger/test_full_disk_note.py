"""A backup may hold the stores' note that their disks are full, which only their guards clear."""

from types import SimpleNamespace

import pytest

from hopsight.base.config import Archive
from hopsight.ledger.room import measure_room


@pytest.mark.parametrize(("is_outside", "refusal"), [(False, "probing is stopped: it is full"), (True, None)])
def test_it_stops_probing_only_with_our_own_stores(is_outside, refusal):
    note, status = SimpleNamespace(value=b"it is full"), SimpleNamespace(dbSizeInUse=0)
    etcd = SimpleNamespace(read=lambda *_: [[], [], [note], [], []], call=lambda *_: status)
    assert measure_room(etcd, Archive(), is_outside).refusal == refusal
