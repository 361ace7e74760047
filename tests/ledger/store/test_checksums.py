"""A guard's checksums decide which store is replaced, so they must never fail for a sound one."""

import contextlib
import random
import threading
import time
from functools import partial

import pytest

from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import LedgerUnavailable, delete, delete_under, put, rpc
from hopsight.ledger.store import checksums, comparison, contents
from hopsight.ledger.store.disks import Copy

pytestmark = pytest.mark.cluster


def churn(etcd, done: threading.Event) -> None:
    """Keys are put again, deleted and compacted, several at a time."""
    draw = random.Random(0)
    while not done.wait(0.005):
        prefix = draw.choice([keys.SEAL_ORDER, keys.MEMBER, b"z/"])
        first, second, third = (b"%b%d" % (prefix, number) for number in draw.sample(range(300), 3))
        changes = [put(first, draw.randbytes(20)), put(second), delete(third)]
        with contextlib.suppress(LedgerUnavailable):
            revision = etcd.txn((), changes if draw.random() < 0.99 else [delete_under(first)]).header.revision
            if draw.random() < 0.005:
                etcd.call("KV/Compact", rpc.CompactionRequest(revision=revision))


def test_no_entry_of_a_sound_store_fails_whether_it_runs_or_was_killed(start_stores):
    stores, done = start_stores(how_many=1), threading.Event()
    copy, (member,) = Copy(stores.config.state_dir / "store-0/etcd"), stores.ledger.etcd.members
    checksums_now = partial(comparison.from_guards(stores.config), "store-0")
    writer = threading.Thread(target=churn, args=(stores.connect().etcd, done))
    writer.start()
    try:
        for _ in range(4):
            began = stores.eventually(checksums_now).first
            while not any(s.has_older and began <= s.first < s.last - 20 for s in checksums.saved(copy)):
                assert not any(map(stores.eventually(checksums_now).as_test(), contents.entries(member)))
                time.sleep(0.1)
            stores.supervisor.kill()
            assert not checksums.is_damaged(copy)
            stores.supervisor.start("store-0")
            stores.await_serving()
    finally:
        done.set()
        writer.join()
