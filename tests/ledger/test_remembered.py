"""What localizers cannot measure again, in real stores."""

from collections import ChainMap

import msgpack
import numpy as np
import zstandard

from hopsight.base.records import Coverage, LostWrites, Owner, Publication, Reason
from hopsight.ledger import codec, keys
from hopsight.ledger.etcd.calls import get, put
from hopsight.ledger.remembered import Fact, Memory
from hopsight.ledger.rollback import note_loss

KEY = keys.named(keys.MEMORY, "")


def record_of(*facts: int) -> bytes:
    return Memory(["a", "b"], np.array(facts), np.array([1, 2]), np.zeros((2, 2))).encode()


def publish(ledger, record: bytes, after_revision: int = 0) -> Publication:
    return ledger.publish_coverage(Coverage(np.zeros(2), np.ones(2), after_revision=after_revision, memory=record))


def facts_in(ledger) -> list[dict[str, int]]:
    return [dict(zip(memory.names, memory.facts.tolist(), strict=True)) for memory in ledger.read_memories()]


def test_a_localizers_memory_is_written_only_with_a_view_that_is_not_refused(stores):
    old, new = stores.ledger, stores.connect()
    assert facts_in(new) == []
    seen = publish(old, record_of(0, 1)).revision
    refusal = publish(new, record_of(1, 0))
    assert facts_in(new) == [{"a": 0, "b": 1}]
    assert publish(new, record_of(1, 0), refusal.revision).view is None
    refusal = publish(old, record_of(0, 1), seen)
    assert facts_in(old) == [{"a": 1, "b": 0}]
    seen = publish(old, record_of(0, 1), refusal.revision).revision
    assert publish(old, b"", seen).view is None
    assert facts_in(new) == [{"a": 0, "b": 1}]


def test_a_localizers_memory_is_not_written_with_every_view(stores):
    publish(stores.ledger, record_of(0, 1), publish(stores.ledger, record_of(0, 1)).revision)
    assert stores.ledger.etcd.read(get(KEY))[0][0].version == 1


def test_a_localizers_memory_outlives_a_loss_of_writes_and_then_says_so(stores):
    publish(stores.ledger, record_of(0, 1))
    note_loss(stores.ledger.etcd, LostWrites(text="restored"))
    assert [memory.is_outdated for memory in stores.ledger.read_memories()] == [True]
    publish(stores.connect(), record_of(0, 1))
    assert [memory.is_outdated for memory in stores.ledger.read_memories()] == [False]


def publish_cell(ledger, topology: int, cell: int, **facts: int) -> None:
    """One of two cells."""
    record = Memory([*facts], np.array([*facts.values()]), np.zeros(len(facts)), np.zeros((len(facts), 2))).encode()
    fields = {"topology": topology, "cell_size": 1, "after_revision": ledger.read_coverage()[0].revision}
    view = Coverage(np.zeros(len(facts)), np.ones(len(facts)), memory=record, **fields)
    assert ledger.publish_coverage(view, Owner(cell, 2, 1, "analyzer-0")).view is None


def test_a_cell_that_starts_late_after_a_renumbering_finds_its_switches(stores):
    ledger = stores.ledger
    publish(ledger, record_of(1, 2))
    publish_cell(ledger, 7, 0, a=1)
    assert ChainMap(*facts_in(ledger)[::-1]) == {"a": 1, "b": 2}
    publish_cell(ledger, 7, 1, b=3)
    publish_cell(ledger, 8, 0, b=4)
    assert ChainMap(*facts_in(ledger)[::-1]) == {"a": 1, "b": 4}
    publish_cell(ledger, 8, 1, a=5)
    facts_in(ledger)
    assert facts_in(ledger) == [{"b": 4}, {"a": 5}], "the older records are gone"


def test_one_that_is_damaged_or_of_a_later_version_is_passed_over():
    assert Memory.decode(record_of(0, 1)[:-1]) is Memory.decode(codec.pack(version=2, other="fields")) is None


def listed(*items: object) -> bytes:
    return zstandard.compress(msgpack.packb(items))


def test_the_last_release_kept_it_in_its_view(stores):
    reasons = bytes([Reason.unreachable, Reason.maintenance, Reason.watched, Reason.mirror_silent])
    mirrored, floors = bytes([1, 0, 1, 0]), bytes(16)
    view = listed(reasons, floors, [], {}, {}, (0, 0), 7, 0, 0.0, {}, [], [], mirrored, [], [], {}, ["in work"])
    names = listed(7, ["off 1", "in work 2", "sound 3", "unheard 4"])
    stores.ledger.etcd.txn((), [put(b"hopsight/coverage", view), put(b"hopsight/coverage-names", names)])
    wanted = {"off": Fact.off | Fact.mirrored, "in work": Fact.off, "sound": Fact.reached | Fact.mirrored, "unheard": 0}
    assert facts_in(stores.ledger) == [wanted]
    assert stores.ledger.read_memories()[0].addresses.tolist() == [1, 2, 3, 4]
    publish_cell(stores.ledger, 7, 0, off=0)
    assert facts_in(stores.ledger) == [wanted, {"off": 0}], "a cell that starts after the first has written"
