"""What localizers cannot measure again, in real stores."""

import numpy as np

from hopsight.base.records import Coverage, LostWrites, Publication, Reason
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


def test_it_is_written_only_with_a_view_that_is_not_refused(stores):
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


def test_it_is_not_written_with_every_view(stores):
    publish(stores.ledger, record_of(0, 1), publish(stores.ledger, record_of(0, 1)).revision)
    assert stores.ledger.etcd.read(get(KEY))[0][0].version == 1


def test_it_outlives_a_loss_of_writes_and_then_says_so(stores):
    publish(stores.ledger, record_of(0, 1))
    note_loss(stores.ledger.etcd, LostWrites(text="restored"))
    assert [memory.is_outdated for memory in stores.ledger.read_memories()] == [True]
    publish(stores.connect(), record_of(0, 1))
    assert [memory.is_outdated for memory in stores.ledger.read_memories()] == [False]


def test_one_that_is_damaged_or_of_a_later_version_is_passed_over():
    assert Memory.decode(record_of(0, 1)[:-1]) is Memory.decode(codec.pack(2, "other fields")) is None


def test_the_last_release_kept_it_in_its_view(stores):
    reasons = bytes([Reason.out_of_service, Reason.maintenance, Reason.watched, Reason.mirror_silent])
    mirrored, floors = bytes([1, 0, 1, 0]), bytes(16)
    view = codec.pack(reasons, floors, [], {}, {}, (0, 0), 7, 0, 0.0, {}, [], [], mirrored, [], [], {}, ["in work"])
    names = codec.pack(7, ["off 1", "in work 2", "sound 3", "unheard 4"])
    stores.ledger.etcd.txn((), [put(b"hopsight/coverage", view), put(b"hopsight/coverage-names", names)])
    wanted = {"off": Fact.off | Fact.mirrored, "in work": Fact.off, "sound": Fact.reached | Fact.mirrored, "unheard": 0}
    assert facts_in(stores.ledger) == [wanted]
    assert stores.ledger.read_memories()[0].addresses.tolist() == [1, 2, 3, 4]
