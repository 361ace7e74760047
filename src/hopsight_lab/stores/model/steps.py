"""Everything that can happen next: a step of Raft, of a guard or of the operator, a client's write, or a failure."""

from collections.abc import Iterator
from itertools import permutations

from hopsight_lab.stores.model import asking
from hopsight_lab.stores.model.asking import Heard
from hopsight_lab.stores.model.state import CURRENT, FORMER, STORES, Copy, Phase, State, Store

Steps = Iterator[tuple[str, int, State]]  # what happens, to which store, and the state after it


def heard_in(state: State) -> Heard:
    return tuple(map(asking.said_by, state.stores))


class Model:
    """`bugs.py` overrides single methods."""

    def recovery(self, state: State) -> Steps:
        yield from self.raft(state)
        heard = heard_in(state)
        for me in STORES:
            yield from self.guard(state, me, heard)
        yield from self.operator(state, heard)

    def voters(self, state: State) -> list[int]:
        return [number for number in STORES if state.stores[number].runs]

    def is_led(self, state: State, me: int) -> bool:
        return state.leader is not None and len(self.voters(state)) > 1

    def raft(self, state: State) -> Steps:
        stores, leader = state.stores, state.leader
        if leader is None:
            for candidate, voter in permutations(self.voters(state), 2):
                own, other, decision = stores[candidate].in_use, stores[voter].in_use, stores[candidate].decision
                knows_members = own.log_term or (decision and len(decision.empty) == len(decision.stops))
                if knows_members and own.rank[1:] >= other.rank[1:]:
                    yield "is elected", candidate, _elected(state, candidate, voter)
            return
        for number in STORES:
            if stores[number].runs and stores[number].in_use.term > stores[leader].in_use.term:
                yield "is in a later term than the leader", number, state._replace(leader=None, followed=())
            elif stores[number].runs and not _is_caught_up(state, number):
                yield "catches up", number, _caught_up(state, number)

    def writes(self, state: State) -> Steps:
        """The steps in which a write is confirmed, once the leader and one follower hold it. A write that is never
        confirmed may be lost, so it is left out."""
        if (leader := state.leader) is None or all(store.phase < Phase.public for store in state.stores):
            return
        written = state.with_store(leader, in_use=state.stores[leader].in_use._replace(has_write=True))
        for follower in self.voters(state):
            if follower != leader and _is_caught_up(state, follower):
                yield (
                    "and the leader confirm the write",
                    follower,
                    _caught_up(written, follower)._replace(confirmed=True),
                )

    def guard(self, state: State, me: int, heard: Heard) -> Steps:
        store, decision = state.stores[me], state.stores[me].decision
        if store.phase == Phase.down:
            yield "is back", me, stopped(state, me)
        elif store.phase == Phase.waiting:
            yield from self.wait(state, me, heard)
        elif store.phase == Phase.decided:
            yield from self.look_again(state, me, heard)
        elif store.phase == Phase.asking:
            yield from self.ask_for_new_term(state, me)
        elif store.phase == Phase.in_new_term:
            yield (
                "sets its copy aside",
                me,
                _with_room(state, me).with_store(me, phase=Phase.set_aside),
            )
        elif store.phase == Phase.set_aside:
            joining = {"in_use": Copy(store.generation), "generation": 0, "first_start": 0}
            yield "starts on a new copy", me, state.with_store(me, phase=Phase.public, **joining)
        elif store.phase == Phase.checked:
            served = store.in_use._replace(unserved=False)
            gone = tuple(number for number in store.gone if decision and number not in dict(decision.stops))
            opened = state.with_store(me, phase=Phase.public, in_use=served, first_start=0, gone=gone)
            yield "opens to clients", me, opened
        elif store.phase >= Phase.public:
            yield from self.watch(state, me, heard)
        elif decision and asking.has_all_digests(heard, decision):
            yield "agrees with the other starter", me, state.with_store(me, phase=Phase.checked)
        elif decision and asking.is_void(heard, decision):
            yield "finds its round void", me, stopped(state, me)
        elif decision and store.phase == Phase.hidden and _can_answer(state, me):
            is_first = store.in_use.generation != decision.generation
            copy = store.in_use._replace(generation=decision.generation, unserved=True) if is_first else store.in_use
            yield "makes its digest", me, state.with_store(me, phase=Phase.digested, in_use=copy)

    def wait(self, state: State, me: int, heard: Heard) -> Steps:
        if decision := asking.round_to_start(heard, me):
            yield "decides on a round", me, state.with_store(me, phase=Phase.decided, decision=decision)
        if self.has_quorum_without(state, me) and not asking.is_held_gone(heard, me):
            generation = max(other.in_use.generation for other in state.stores if other.phase == Phase.serving)
            yield "finds a quorum", me, state.with_store(me, phase=Phase.asking, generation=generation)

    def look_again(self, state: State, me: int, heard: Heard) -> Steps:
        """A guard's last look before it starts. Here the two answers may be of different moments."""
        store, first, seen = state.stores[me], _first_asked_by(me), list(heard)
        seen[me], seen[first] = asking.said_by(store._replace(phase=Phase.waiting)), store.first_answer or heard[first]
        looked = state.with_store(me, first_answer=None)
        if asking.round_to_start(tuple(seen), me) != store.decision:
            yield "finds that things have changed", me, stopped(looked, me)
            return
        yield "starts with a bare majority", me, self.start_round(looked, me)
        if not store.first_answer and (said := heard[first]) and said.state == "waiting":
            yield "hears the first store", me, state.with_store(me, first_answer=said)

    def has_quorum_without(self, state: State, me: int) -> bool:
        return self.is_led(state, me) and any(store.phase == Phase.serving for store in state.stores)

    def ask_for_new_term(self, state: State, me: int) -> Steps:
        others = [number for number in STORES if number != me]
        leader = state.leader
        if (
            leader is not None
            and others == self.voters(state)
            and all(state.stores[n].phase >= Phase.public for n in others)
        ):
            (heir,) = set(others) - {leader}
            moved = _caught_up(_elected(_caught_up(state, heir), heir, leader), leader)
            yield "sees the others commit in a new term", me, moved.with_store(me, phase=Phase.in_new_term, stop=0)
        else:
            yield "could not join yet", me, state.with_store(me, phase=Phase.waiting, generation=0)

    def start_round(self, state: State, me: int) -> State:
        store, decision = state.stores[me], state.stores[me].decision
        assert decision
        if me in decision.empty:
            return _with_room(state, me).with_store(me, phase=Phase.hidden)
        aside = store.aside if store.newest == store.in_use else Copy()
        return state.with_store(me, phase=Phase.hidden, in_use=store.newest, aside=aside)

    def watch(self, state: State, me: int, heard: Heard) -> Steps:
        if not self.is_led(state, me):
            if asking.must_stop(heard):
                yield "stops, having no quorum", me, stopped(state, me)
        elif state.stores[me].phase == Phase.public and _can_answer(state, me):
            yield "serves", me, state.with_store(me, phase=Phase.serving, aside=Copy(), emptied=False)
        elif state.stores[me].phase == Phase.serving and any(heard[number] for number in state.stores[me].gone):
            silent = tuple(number for number in state.stores[me].gone if not heard[number])
            yield "takes back the others", me, state.with_store(me, gone=silent)

    def operator(self, state: State, heard: Heard) -> Steps:
        if self.may_need_operator(state) and (named := asking.commands_advised(heard)[0]):
            kept = max(set(STORES) - set(named), key=lambda number: state.stores[number].newest.rank)
            named = tuple(sorted({*named, *state.stores[kept].gone}))
            yield "is told that the others are given up", kept, state.with_store(kept, gone=named)

    @staticmethod
    def may_need_operator(state: State) -> bool:
        """Whether two disks are empty, so that nothing shows whether the third was up to date."""
        stores = state.stores
        is_stopped = all(store.phase == Phase.waiting for store in stores)
        generation = max(1, *(store.newest.generation for store in stores))
        lacking = sum(store.emptied or store.newest.generation < generation for store in stores)
        return is_stopped and lacking > 1 and any(store.emptied for store in stores)

    def is_at_rest(self, state: State) -> bool:
        if self.may_need_operator(state) and not any(store.newest.log_term for store in state.stores):
            return asking.commands_advised(heard_in(state))[1]
        return state.leader is not None and all(store.phase == Phase.serving for store in state.stores)

    def failures(self, state: State) -> Steps:
        state = state._replace(failures_left=state.failures_left - 1)
        all_killed = state
        for me, store in enumerate(state.stores):
            all_killed = _killed(all_killed, me, store)
            yield "FAILS: it is killed", me, _killed(state, me, store)
            lost = state._replace(disks_lost=min(state.disks_lost + 1, 2))
            yield "FAILS: its disk is emptied", me, _killed(lost, me, Store(emptied=True))
            if state.old_disk:
                yield "FAILS: its disk is an old one", me, _killed(lost, me, Store(in_use=state.old_disk))
            if store.phase == Phase.hidden:
                yield "FAILS: it is held up until its round times out", me, self.time_out(state, me)
        if state.leader is not None:
            yield "FAILS: it is held up until it is deposed", state.leader, state._replace(leader=None, followed=())
        yield "FAILS: it is killed, and so are the others", 0, all_killed

    def time_out(self, state: State, me: int) -> State:
        return stopped(state, me)


def stopped(state: State, me: int) -> State:
    """The state with that store stopped anew, so that what the others know of it is out of date."""
    for number, store in enumerate(state.stores):
        if store.decision:
            stops = tuple((starter, FORMER if starter == me else stop) for starter, stop in store.decision.stops)
            state = state.with_store(number, decision=store.decision._replace(stops=stops))
        if store.first_answer and me == _first_asked_by(number):
            state = state.with_store(number, first_answer=store.first_answer._replace(stop=FORMER))
    return state.with_store(me, phase=Phase.waiting, stop=CURRENT, decision=None)


def _killed(state: State, me: int, disk: Store) -> State:
    """The state after a store is killed, and left with that disk. A store that is down differs from one that is slow
    only if it has been given up, and is not waited for."""
    marks = {"first_start": disk.first_start, "gone": disk.gone, "emptied": disk.emptied}
    state = stopped(state.with_store(me, **Store(in_use=disk.in_use, aside=disk.aside)._asdict() | marks), me)
    return state.with_store(me, phase=Phase.down) if any(me in store.gone for store in state.stores) else state


def _first_asked_by(me: int) -> int:
    return 0 if me else 1


def _with_room(state: State, me: int) -> State:
    return state.with_store(me, in_use=Copy(), aside=state.stores[me].newest)


def _elected(state: State, candidate: int, voter: int) -> State:
    own, other = state.stores[candidate].in_use, state.stores[voter].in_use
    term = max(own.term, other.term, 1) + 1
    state = state.with_store(candidate, in_use=own._replace(term=term, log_term=term))
    return state.with_store(voter, in_use=other._replace(term=term))._replace(leader=candidate, followed=())


def _is_caught_up(state: State, me: int) -> bool:
    return state.leader is not None and state.stores[me].in_use.rank[1:] == state.stores[state.leader].in_use.rank[1:]


def _can_answer(state: State, me: int) -> bool:
    """Whether this store can answer a client. etcd answers once an entry of its own is committed and applied."""
    return _is_caught_up(state, me) and sum(s.runs and _is_caught_up(state, n) for n, s in enumerate(state.stores)) > 1


def _caught_up(state: State, me: int) -> State:
    assert state.leader is not None
    led = state.stores[state.leader].in_use
    copy = state.stores[me].in_use._replace(log_term=led.log_term, has_write=led.has_write, term=led.term)
    return state.with_store(me, in_use=copy)._replace(followed=tuple(sorted({*state.followed, me})))
