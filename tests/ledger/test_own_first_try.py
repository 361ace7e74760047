"""A write is sent again when its answer is late. The repeat must not take the first try for somebody else's change."""

import time
from contextlib import ExitStack

import pytest

from hopsight.base.controls import Change
from hopsight.base.records import Maintenance
from hopsight.base.repairs import Label, Work
from hopsight.ledger.client import UNDATED, Ledger, LedgerUnavailable, Overtaken
from hopsight.ledger.etcd.calls import LEASED_KEY, Etcd, get_under, put, written
from hopsight.ledger.repairs.labels import LabelStore
from hopsight.ledger.repairs.works import change_works, read_works
from tests.ledger.conftest import Stores

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def one_store(tmp_path_factory):
    with ExitStack() as stack:
        yield Stores(tmp_path_factory.mktemp("stores"), stack, how_many=1)


@pytest.fixture
def ledger(one_store, monkeypatch) -> Ledger:
    """A client whose every transaction is made twice, and gets only the second answer."""
    twice = one_store.connect()
    call = twice.etcd.call
    monkeypatch.setattr(twice.etcd, "call", lambda *asked: call(*asked) and call(*asked))
    return twice


def test_maintenance_of_parts_is_started_and_ended(ledger):
    etcd, work = ledger.etcd, Work(switch="leaf-0", peer="tor-0", by="ada", at=time.time())
    assert change_works(etcd, read_works(etcd, time.time()), etcd.deadline(), [work], ())
    assert change_works(etcd, read_works(etcd, time.time()), etcd.deadline(), [], [("leaf-0", "tor-0")])


def test_an_undated_label_is_set_only_the_first_time(ledger):
    label = Label(name="job=1", hosts=("host-0",), by="ada", at=time.time())
    assert LabelStore(ledger.etcd).write(label, UNDATED)
    assert not LabelStore(ledger.etcd).write(label, UNDATED)


def test_an_undated_change_to_a_switchs_maintenance_is_made_only_the_first_time(ledger):
    ledger.end_maintenance("tor-1", UNDATED)
    with pytest.raises(Overtaken):
        ledger.start_maintenance(Maintenance(switch="tor-1", by="ada", at=time.time()), UNDATED)


def test_an_undated_pause_is_confirmed(ledger):
    assert ledger.change_controls(Change(action="pause", by="ada", at=time.time()), UNDATED).changes == 1


def test_a_repeat_that_comes_after_the_receipt_has_gone_is_not_told_that_nothing_was_written(one_store):
    etcd: Etcd = one_store.ledger.etcd
    write = [written(b"hopsight/test", 0)], [put(b"hopsight/test")], etcd.deadline()
    assert etcd.once(*write).succeeded
    one_store.eventually(lambda: not etcd.read(get_under(LEASED_KEY + b"/"))[0])
    with pytest.raises(LedgerUnavailable):
        etcd.once(*write)
