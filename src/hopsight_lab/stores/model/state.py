"""A state of the model: three stores, their leader, and the one write that is followed."""

import functools
from enum import IntEnum
from typing import NamedTuple

STORES = range(3)
CURRENT, FORMER = 1, 2  # of a store's stop, all that matters is whether it has stopped again since


class Phase(IntEnum):
    """Where a guard is in its loop."""

    down = 0
    waiting = 1
    decided = 2  # on a round. It has said that it starts, and looks again
    asking = 3  # the others, for a new term
    in_new_term = 4
    set_aside = 5
    checked = 6  # between its hidden etcd and its public one
    hidden = 7  # from here on, etcd runs
    digested = 8
    public = 9  # from here on, clients can reach it
    serving = 10


class Copy(NamedTuple):
    generation: int = 0
    log_term: int = 0  # of its last entry; 0 if it has none
    has_write: bool = False
    term: int = 0  # the highest in which it has voted or followed
    unserved: bool = False

    @property
    def rank(self) -> tuple[int, int, bool]:
        return self.generation, self.log_term, self.has_write


class Decision(NamedTuple):
    """A Round that can be hashed."""

    stops: tuple[tuple[int, int], ...]  # store, stop
    generation: int
    empty: tuple[int, ...]


class Said(NamedTuple):
    """A Report that can be hashed."""

    state: str
    stop: int = 0
    copy: Copy = Copy()
    decision: Decision | None = None
    has_digest: bool = False
    first_start: int = 0
    gone: tuple[int, ...] = ()


class Store(NamedTuple):
    phase: Phase = Phase.down
    in_use: Copy = Copy()
    aside: Copy = Copy()
    stop: int = 0
    decision: Decision | None = None
    first_answer: Said | None = None  # it asks the others in turn, so the first answer can be out of date
    generation: int = 0  # that it is joining
    first_start: int = 0
    gone: tuple[int, ...] = ()
    emptied: bool = False  # and it has not served since
    timed_out: bool = False  # in its last round. Only a bug looks at this

    @property
    def runs(self) -> bool:
        return self.phase >= Phase.hidden

    @property
    def newest(self) -> Copy:
        """A copy that belongs to no generation yet counts as none."""
        copy = max(self.in_use, self.aside, key=lambda copy: copy.rank)
        return copy if copy.generation else Copy()


class State(NamedTuple):
    stores: tuple[Store, ...]
    failures_left: int
    leader: int | None = None
    followed: tuple[int, ...] = ()  # the stores whose logs the leader believes to match its own
    confirmed: bool = False
    disks_lost: int = 0  # up to 2
    old_disk: Copy | None = None  # what each held at the start

    def with_store(self, number: int, **changes: object) -> "State":
        store = self.stores[number]._replace(**changes)  # type: ignore[arg-type]
        state = self._replace(stores=(*self.stores[:number], store, *self.stores[number + 1 :]))
        return state._replace(leader=None, followed=()) if number == self.leader and not store.runs else state

    @property
    def write_survives(self) -> bool:
        return any(copy.has_write and copy.generation for s in self.stores for copy in (s.in_use, s.aside))

    def simplified(self) -> "State":
        """The state without what can no longer matter, so that states which differ in nothing else are searched
        once."""
        is_comparing = any(Phase.decided <= store.phase <= Phase.digested and store.decision for store in self.stores)
        return self._replace(stores=_simplified(self.stores, is_comparing))


@functools.lru_cache(2**20)
def _simplified(stores: tuple[Store, ...], is_comparing: bool) -> tuple[Store, ...]:
    def without_leftovers(store: Store) -> Store:
        if store.aside.rank <= store.in_use.rank:
            store = store._replace(aside=Copy())
        return store._replace(decision=None, stop=0) if store.phase == Phase.serving and not is_comparing else store

    def renumbered(copy: Copy) -> Copy:
        return copy._replace(term=terms.index(copy.term), log_term=terms.index(copy.log_term))

    stores = tuple(map(without_leftovers, stores))
    copies = [copy for store in stores for copy in (store.in_use, store.aside)]
    terms = sorted({0, 1, *(copy.term for copy in copies), *(copy.log_term for copy in copies)})  # only order matters
    if terms[-1] == len(terms) - 1:
        return stores
    return tuple(s._replace(in_use=renumbered(s.in_use), aside=renumbered(s.aside)) for s in stores)


def beginnings(failures: int) -> dict[str, list[State]]:
    disk = Copy(generation=1, log_term=1, term=1)
    serving = (Store(Phase.serving, disk),) * len(STORES)
    empty = State((Store(Phase.waiting, stop=CURRENT),) * len(STORES), failures)
    return {
        "a serving ledger": [
            State(serving, failures, leader, tuple(set(STORES) - {leader}), old_disk=disk) for leader in STORES
        ],
        "a first start": [empty.with_store(number, first_start=1) for number in STORES],
        "a restore": [empty.with_store(number, in_use=disk._replace(unserved=True)) for number in STORES],
    }
