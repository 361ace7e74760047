"""One of three running stores gives a record with a flipped bit, until it is replaced. No client acts on it."""

import time
from collections.abc import Callable
from contextlib import closing, contextmanager, suppress

import pytest

from hopsight.base.records import Maintenance
from hopsight.ledger import keys
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.ledger.alerts.routed import first_labels, stored_labels
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import Ledger, LedgerUnavailable
from hopsight.ledger.etcd.calls import Member, found, put
from hopsight.ledger.history import History

pytestmark = pytest.mark.cluster


class Flip:
    """Changes a field of one key's entry, in the answers of the store that a new client asks first."""

    def __init__(self, stores, key: bytes, field: str = "value") -> None:
        self._stores, self._key, self._field = stores, key, field

    @contextmanager
    def to(self, change: Callable):
        call, address = Member.call, self._stores.config.etcd_endpoints[0]

        def spoilt(member: Member, method: str, *more):
            reply = call(member, method, *more)
            listings = found(reply) if method == "KV/Txn" else [reply.kvs] if method == "KV/Range" else []
            for entry in (it for stored in listings for it in stored if it.key.startswith(self._key)):
                if member.address == address:
                    setattr(entry, self._field, change(getattr(entry, self._field)))
            return reply

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Member, "call", spoilt)
            yield

    def spoils_no_reading(self, read: Callable[[Ledger], object]) -> None:
        """For a bit of each byte, a new client reads the truth, at the second try if not at the first."""
        truth, sizes = read(self._stores.ledger), []
        with self.to(lambda stored: sizes.append(len(stored)) or stored):
            read(self._stores.connect())
        for at in range(max(sizes)):
            with self.to(lambda stored, at=at: flipped(stored, at)):
                ledger, got = Ledger(self._stores.config), []
                with suppress(LedgerUnavailable):
                    got.append(read(ledger))
                got.append(read(ledger))
                ledger.close()
            assert got == [truth] * len(got), f"at byte {at}"


def flipped(stored: bytes, at: int) -> bytes:
    return stored[:at] + bytes([stored[at] ^ 1 << at % 8]) + stored[at + 1 :] if at < len(stored) else stored


def test_no_flipped_bit_in_a_record_is_believed_or_keeps_a_client_from_the_truth(stores):
    ledger = stores.ledger
    ledger.start_maintenance(Maintenance(switch="a", by="ann", at=time.time(), is_timed=True))
    Deliveries(ledger.etcd).begin("hook", 1234)
    first_labels(ledger.etcd, [({"switch": "b"}, {"team": "storage"})])
    ledger.register("analyzer/a", "10.0.0.1:7000")
    assert all(ledger.append_alert(stores.alert("b", seq, "updated" if seq > 1 else "firing")) for seq in (1, 2, 3))
    stores.seal_batches(3)
    Archiver(stores.config, ledger).archive_next()
    for key, read in (
        (keys.MAINTENANCE, Ledger.maintenance),
        (keys.DELIVERY, lambda own: Deliveries(own.etcd).read("hook")),
        (keys.ROUTED, lambda own: stored_labels(own.etcd)),
        (keys.MEMBER, Ledger.members),
        (keys.ALERT, Ledger.latest_alerts),
        (keys.TRIMMED, lambda own: own.room().unarchived_seals),
    ):
        Flip(stores, key).spoils_no_reading(read)
    Flip(stores, keys.MEMBER, "key").spoils_no_reading(Ledger.members)
    Flip(stores, keys.numbered(keys.ALERT, 2), "key").spoils_no_reading(lambda own: own.alerts_after(0))


def test_a_record_of_an_earlier_release_that_cannot_be_decoded_is_read_from_another_store(stores):
    work = Maintenance(switch="a", by="ann", at=time.time())
    stores.ledger.etcd.write(put(keys.named(keys.MAINTENANCE, "a"), work.model_dump_json().encode()))
    with Flip(stores, keys.MAINTENANCE).to(lambda stored: stored.replace(b'"by"', b'"cy"')):
        with pytest.raises(LedgerUnavailable, match="damaged"):
            (ledger := stores.connect()).maintenance()
        assert ledger.maintenance() == [work]


def test_no_entry_is_left_behind_for_a_damaged_hint(stores):
    sealed = stores.seal_batches(3)
    with Flip(stores, keys.order_entry(2, sealed[2]), "key").to(lambda _: keys.order_entry(3, sealed[2])):
        (archiver := Archiver(stores.config, stores.connect())).archive_next()
    archiver.archive_next()
    sealed += stores.seal_batches(1)
    assert stores.feed()[0] == sealed


def test_a_damaged_count_of_writes_is_not_believed(stores):
    assert stores.ledger.append_alert(stores.alert("a", 1))
    with Flip(stores, keys.ALERT_COUNTER, "version").to(lambda count: count ^ 4):
        assert stores.connect().alert_news(0)[1] == 1, "it believes the count"


def test_a_damaged_count_of_seals_is_not_believed(stores):
    stores.seal_batches(1)
    flipping = Flip(stores, keys.SEAL_COUNTER, "version").to(lambda count: count ^ 4)
    with flipping, closing(History(stores.config, stores.connect())) as history:
        assert history.outcomes_end() == 1, "it believes the count"
