"""One flipped bit in a running store's database, which then changes what it writes, or is copied to another store."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from hopsight.lab.stores.trial import LONG_LOG
from hopsight.ledger import codec, keys
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd import get, put

pytestmark = pytest.mark.cluster


def flip_last_byte_of(stores, name: str, pattern: bytes) -> None:
    """In every copy of it, since all but one are in pages that are no longer used."""
    file = stores.config.state_dir / name / "etcd/member/snap/db"
    matches = stores.eventually(lambda: list(re.finditer(pattern, file.read_bytes(), re.DOTALL)))
    with file.open("r+b") as data:
        for match in matches:
            data.seek(match.end() - 1)
            data.write(bytes([match[0][-1] ^ 2]))


def call_comparison(stores) -> None:
    """As the leader does once a minute."""
    stores.eventually(lambda: stores.ledger.etcd.txn((), [put(keys.COMPARED, b"%f" % time.time())]))


def test_a_store_whose_damage_made_it_miss_a_write_is_replaced(stores):
    """Its revisions are then no longer those of the others."""
    sound, damaged, latest = stores.connect("store-0"), stores.connect("store-1"), keys.LATEST_ALERT + b"tor"
    assert sound.append_alert(stores.alert("tor", 1))
    flip_last_byte_of(stores, "store-1", re.escape(latest) + rb"\x10.\x18.\x20\x01")  # how often it was put
    stores.eventually(lambda: damaged.etcd.read(get(latest))[0][0].version != 1)
    assert sound.append_alert(stores.alert("tor", 2, "acknowledged"))
    call_comparison(stores)
    stores.eventually(lambda: len(damaged.alerts_after(0)) == 2)


def test_a_store_that_returns_keeps_its_disk_if_nothing_shows_which_of_the_others_is_sound(stores):
    stores.ledger.register("node", "10.0.0.1:7")
    flip_last_byte_of(stores, "store-1", rb"10\.0\.0\.1:7")
    stores.eventually(lambda: stores.connect("store-1").members() != {"node": "10.0.0.1:7"})
    stores.supervisor.restart("store-2")
    stores.await_complaint("store-0 and store-1 differ", "store-2")
    stores.supervisor.restart("store-0", "store-1")
    stores.await_serving()
    assert all(stores.connect(name).members() == {"node": "10.0.0.1:7"} for name in stores.names)


def test_a_store_that_returns_does_not_help_a_damaged_one_to_outvote_the_sound_one(stores):
    assert stores.ledger.append_alert(stores.alert("tor", 1))
    alerts = [*stores.ledger.alerts_after(0), stores.history().acknowledge("tor", "ada")]
    with ThreadPoolExecutor(8) as pool:  # so that a new copy is made from the leader's database, as it usually is
        list(pool.map(lambda _: stores.ledger.etcd.txn((), [put(b"filler")]), range(LONG_LOG)))
    sound = stores.leader()
    damaged, returning = (name for name in stores.names if name != sound)  # the return makes the first one leader
    flip_last_byte_of(stores, damaged, re.escape(codec.encode_alert(alerts[-1])[:-8]))
    with pytest.raises(LedgerUnavailable, match="damaged record"):
        stores.connect(damaged).alerts_after(0)

    stores.supervisor.restart(returning)
    stores.await_serving()
    call_comparison(stores)
    stores.eventually(lambda: all(stores.connect(name).alerts_after(0) == alerts for name in stores.names))
