"""One flipped bit in a number that clients act on, and would write back to the sound stores."""

import mmap
import re
import time
from contextlib import suppress
from functools import partial

import pytest

from hopsight.ledger import keys
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import get, rpc
from hopsight.ledger.lineage import Lineage
from hopsight.ledger.rollback import note_recovery

pytestmark = pytest.mark.cluster


def flip(stores, key: bytes, after: bytes = b"") -> None:
    """Damages a value in the first store, which clients ask first. The digit that follows `after` in the key's value
    changes."""
    (stored,) = stores.eventually(lambda: stores.ledger.etcd.read(get(key))[0])
    entry, member = stored.SerializeToString(), stores.ledger.etcd.members[0]
    offset = entry.index(stored.value) + stored.value.index(after) + len(after)
    database = stores.config.state_dir / "store-0/etcd/member/snap/db"

    def is_flipped() -> bool:
        with database.open("r+b") as file, mmap.mmap(file.fileno(), 0) as data:
            for start in [match.start() for match in re.finditer(re.escape(entry), data)]:
                data[start + offset] ^= 1
        member.call("KV/Put", rpc.PutRequest(key=b"filler"), 5)  # an idle etcd serves its last writes from memory
        time.sleep(1)  # and a commit that was under way may bring a sound copy back
        return member.call("KV/Range", rpc.RangeRequest(key=key), 5).kvs[0].value != stored.value

    stores.eventually(is_flipped)


def new_generation(stores) -> Lineage:
    """Begins a generation after the stores' last comparison, so that for a minute they do not find its damage."""
    stores.eventually(lambda: note_recovery(stores.ledger.etcd, "an outage") or True)
    return stores.eventually(stores.ledger.rollbacks.check)


def fail_over(ledger) -> None:
    ledger.etcd._preferred = 1


def test_a_damaged_clock_deletes_no_file(start_stores):
    stores = start_stores(file_seconds=1e-6)
    sealed = stores.seal_batches(2)
    archiver = Archiver(stores.config, stores.ledger)
    stores.eventually(lambda: archiver._work() or stores.ledger.room().unarchived_seals == 0)
    flip(stores, keys.ARCHIVE_CLOCK)
    with suppress(LedgerUnavailable):
        Archiver(stores.config, stores.connect("store-0"))._work()
    assert len(list(stores.config.archive.path.rglob("*.parquet"))) == 1
    assert stores.eventually(stores.feed)[0] == sealed


def test_a_damaged_epoch_does_not_use_up_the_probe_ids(stores):
    first, prober = stores.eventually(lambda: stores.ledger.new_epoch("prober-0")), stores.connect()
    flip(stores, keys.LAST_EPOCH)
    with suppress(LedgerUnavailable):
        prober.new_epoch("prober-0")
    fail_over(prober)
    assert first < stores.eventually(lambda: prober.new_epoch("prober-0")) < first + 1000


def test_a_damaged_generation_is_no_loss_of_writes(stores):
    lineage, node = new_generation(stores), stores.connect()
    flip(stores, keys.GENERATION)
    with suppress(LedgerUnavailable):
        node.members()
    fail_over(node)
    assert stores.eventually(node.rollbacks.check) == lineage


def test_a_damaged_record_of_a_generation_is_not_kept(stores):
    lineage, node = new_generation(stores), stores.connect()
    flip(stores, keys.numbered(keys.LINEAGE, lineage.current.id), b'"alerts":')
    with suppress(LedgerUnavailable):
        node.members()
    fail_over(node)
    assert stores.eventually(node.rollbacks.check) == lineage


def test_the_stores_recover_from_an_outage_beside_a_damaged_generation(stores):
    stores.eventually(partial(stores.ledger.append_alert, stores.alert("tor", 1)))
    new_generation(stores)
    flip(stores, keys.GENERATION)
    stores.supervisor.restart(*stores.names)
    stores.await_serving()
    for name in stores.names:
        alone = stores.connect(name)
        assert len(stores.eventually(partial(alone.alerts_after, 0))) == 1
        assert not any(generation.lost for generation in stores.eventually(alone.rollbacks.check).generations)
