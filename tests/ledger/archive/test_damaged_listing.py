"""One running store gives a record with a flipped bit, until it is replaced. The archiver must not act on it."""

import time
from contextlib import contextmanager, suppress

import pytest

from hopsight.ledger import keys
from hopsight.ledger.archiver import Archiver
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.etcd.calls import Member, found

pytestmark = pytest.mark.cluster


@pytest.fixture
def stores(start_stores):
    return start_stores(how_many=1)


@contextmanager
def damaged(prefix: bytes, part: str, old: bytes, new: bytes, only: str = ""):
    """Changes the `key` or the `value` of the records under the prefix, in every answer, or `only` in one store's."""
    call = Member.call

    def spoilt(*asked):
        reply = call(*asked)
        is_spoilt = asked[1] == "KV/Txn" and only in ("", asked[0].address)
        for entry in (
            it for stored in (found(reply) if is_spoilt else ()) for it in stored if it.key.startswith(prefix)
        ):
            setattr(entry, part, getattr(entry, part).replace(old, new))
        return reply

    with pytest.MonkeyPatch.context() as patch, suppress(LedgerUnavailable):
        patch.setattr(Member, "call", spoilt)
        yield


def test_no_file_is_dropped_for_a_damaged_time(stores):
    sealed, archiver = stores.seal_batches(3), Archiver(stores.config, stores.ledger)
    archiver.archive_next()
    with damaged(keys.SEGMENT, "value", b'"kept_from":null', b'"kept_from":1000'):
        archiver.expire(time.time())
    assert stores.feed()[0] == sealed


def test_no_file_is_listed_anew_for_a_damaged_end(stores):
    sealed, archiver = stores.seal_batches(2), Archiver(stores.config, stores.ledger)
    archiver.archive_next()
    sealed += stores.seal_batches(3)
    with damaged(keys.LAST_SEGMENT, "value", b'"last":2', b'"last":3'):
        archiver.archive_next()
    archiver.archive_next()
    assert stores.feed()[0] == sealed


def test_archiving_goes_on_once_a_damaged_key_is_gone(stores):
    sealed, archiver = stores.seal_batches(3), Archiver(stores.config, stores.ledger)
    with damaged(keys.SEAL_ORDER, "key", keys.digits(sealed[0]), keys.digits(sealed[0] + 1)):
        archiver.archive_next()
    for _ in range(2):
        archiver.archive_next()
    assert not stores.ledger.room().unarchived_seals
    assert stores.feed()[0] == sealed and stores.history().find_seal(sealed[0])


def test_a_reader_is_refused_and_not_kept_for_ever_while_a_key_is_damaged(stores):
    sealed, history = stores.seal_batches(3), stores.history()
    flipped = damaged(keys.SEAL_ORDER, "key", keys.digits(sealed[0]), keys.digits(sealed[0] + 1))
    with flipped, pytest.raises(LedgerUnavailable, match="does not have"):
        history.outcomes()
    assert stores.feed(0, history)[0] == sealed


def test_a_reader_gets_a_damaged_record_from_another_store(start_stores):
    stores = start_stores()
    sealed, history, read = stores.seal_batches(3), stores.history(), []
    Archiver(stores.config, stores.ledger).archive_next()
    for address in stores.config.etcd_endpoints:
        with damaged(keys.SEGMENT, "value", b'"last":3', b'"last":2', only=address):
            read += stores.feed(0, history)[0]
    assert read == sealed * 3
