"""Imports and single changes of labels on real stores, by api nodes that die between two commits."""

import itertools
import random
from collections.abc import Callable
from contextlib import suppress
from functools import partial

import pytest

from hopsight.base.repairs import Label, LabelImport
from hopsight.ledger.etcd.calls import Etcd, LedgerUnavailable
from hopsight.ledger.repairs import labels
from hopsight.ledger.repairs.labels import LabelStore
from hopsight.repair.past_labels import spells_of

pytestmark = pytest.mark.cluster

Hosts = dict[str, tuple[str, ...]]


class Interrupted(Etcd):
    """Something happens before its nth transaction."""

    def __init__(self, etcd: Etcd, nth: int, happens: Callable[[], object]) -> None:
        self.__dict__ |= etcd.__dict__
        self._left, self._happens = nth, happens

    def txn(self, *parts):
        self._left -= 1
        if self._left == -1:
            self._happens()
        return super().txn(*parts)


def die() -> None:
    raise LedgerUnavailable("it has died")


def revision_of(stores) -> int:
    return stores.ledger.revision_at(stores.ledger.revision())


def hosts_in(store: LabelStore) -> Hosts:
    return {name: label.hosts for name, label in store.read().items()}


def commit(store: LabelStore, wanted: Hosts, import_id: str, since: int, at: float = 1) -> bool:
    for name, hosts in wanted.items():
        store.stage(Label(name=name, hosts=hosts, by="me", at=at), import_id)
    return store.commit_import(LabelImport(id=import_id, keys={"team"}, by="me", at=at), len(wanted), since)


@pytest.fixture(autouse=True)
def two_at_a_time(monkeypatch):
    monkeypatch.setattr(labels, "READ_AT_ONCE", 2)


def test_wherever_a_writer_dies_its_change_is_whole_or_absent_and_the_history_says_which(stores):
    draw, etcd, revision = random.Random(84700002), stores.ledger.etcd, partial(revision_of, stores)
    follower, names, past = LabelStore(etcd), [*(f"team={n}" for n in range(5)), "job=1", "teams=0"], [{}]
    for now in range(1, 150):
        store, before = LabelStore(Interrupted(etcd, draw.randrange(25), die)), past[-1]
        drawn = {name: tuple(sorted(draw.sample("abcdef", draw.randint(1, 3)))) for name in draw.sample(names, 4)}
        is_confirmed = False
        with suppress(LedgerUnavailable):
            if draw.random() < 0.5:
                name, hosts = draw.choice([*drawn.items(), (draw.choice(names), ())])
                after = {name: hosts for name, hosts in (before | {name: hosts}).items() if hosts}
                assert (is_confirmed := store.write(Label(name=name, hosts=hosts, by="me", at=now), revision()))
            else:
                wanted = {name: hosts for name, hosts in drawn.items() if name.startswith("team=")}
                after = {name: hosts for name, hosts in before.items() if not name.startswith("team=")} | wanted
                store.settle_import()
                assert (is_confirmed := commit(store, wanted, str(now), revision(), now))
                store.settle_import()
        past.append(hosts_in(follower))
        assert past[-1] == hosts_in(LabelStore(etcd)) and past[-1] in (after, after if is_confirmed else before)
    for name, history in follower.histories(names).items():
        first = next(now for now, state in enumerate(past) if name in state)
        for now in range(first, len(past)):
            had = [sorted(spell.hosts) for spell in spells_of(history) if spell.start < now + 0.5 < spell.end]
            assert had == ([[*past[now][name]]] if name in past[now] else had and [[]]), (name, now)


def test_a_reader_sees_all_of_an_import_or_none_wherever_that_overtakes_it(stores):
    writer = LabelStore(etcd := stores.ledger.etcd)

    def everyone_to(host: str, settles: bool = True) -> None:
        writer.settle_import()
        assert commit(writer, {f"team={n}": (host,) for n in range(5)}, host, revision_of(stores))
        writer.settle_import(60 * settles)

    for nth, settles in itertools.product(range(5), (False, True)):
        everyone_to(f"old-{nth}-{settles}", settles)
        seen = hosts_in(LabelStore(Interrupted(etcd, nth, lambda: everyone_to(f"new-{nth}-{settles}"))))  # noqa: B023
        assert len(seen) == 5 and len({*seen.values()}) == 1


@pytest.mark.parametrize("settles", [False, True])
def test_neither_a_late_import_nor_its_repeat_undoes_a_later_change_nor_does_a_late_change_undo_it(stores, settles):
    store, revision, wanted = LabelStore(stores.ledger.etcd), partial(revision_of, stores), {"team=a": ("x",)}
    long_ago = revision()
    assert store.write(Label(name="team=b", hosts=("y",), by="me", at=1), long_ago)
    assert not commit(store, wanted, "late", long_ago) and hosts_in(store) == {"team=b": ("y",)}
    assert commit(store, wanted, "timely", before := revision())
    after = revision()
    store.settle_import(60 * settles)
    assert not store.write(Label(name="team=b", hosts=("y",), by="me", at=1), before)
    assert store.write(Label(name="team=a", hosts=("z",), by="me", at=2), after)
    assert commit(store, wanted, "timely", before)
    store.settle_import()
    assert hosts_in(store) == {"team=a": ("z",)}


def test_hosts_that_a_label_had_briefly_count_though_the_clocks_that_dated_them_differ(stores):
    store = LabelStore(stores.ledger.etcd)
    for at, host in ((10, "a"), (23, "b"), (21, "c"), (22, "d")):  # the second node's clock is 3 s ahead
        assert store.write(Label(name="job=1", hosts=(host,), by="me", at=at), revision_of(stores))
    spells = spells_of(store.histories(["job=1"])["job=1"])
    assert "c" in {host for spell in spells if spell.start < 22.5 and spell.end > 20 for host in spell.hosts}
