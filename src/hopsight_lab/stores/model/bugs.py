"""Faults that the guard has had, or that a small change would give it. The search must find each."""

from hopsight_lab.stores.model import steps
from hopsight_lab.stores.model.asking import Heard
from hopsight_lab.stores.model.state import STORES, Phase, State
from hopsight_lab.stores.model.steps import Model, Steps


class LoneStore(Model):
    """A round that times out is taken to have elected nobody, and the newest log then goes on by itself."""

    def time_out(self, state: State, me: int) -> State:
        return super().time_out(state, me).with_store(me, timed_out=True)

    def start_round(self, state: State, me: int) -> State:
        started, decision = super().start_round(state, me), state.stores[me].decision
        if not (decision and decision.stops[0][0] == me and state.stores[me].timed_out):
            return started
        return started.with_store(me, phase=Phase.serving, decision=None)._replace(leader=me)

    def writes(self, state: State) -> Steps:
        yield from super().writes(state)
        leader = state.leader
        if leader is not None and self.voters(state) == [leader] and state.stores[leader].timed_out:
            written = state.with_store(leader, in_use=state.stores[leader].in_use._replace(has_write=True))
            yield "confirms the write alone", leader, written._replace(confirmed=True)


class Learner(Model):
    """A store that copies has no vote. It never stands for election, so it goes on naming a leader that is gone."""

    def voters(self, state: State) -> list[int]:
        return [number for number in super().voters(state) if not self._is_learner(state, number)]

    def watch(self, state: State, me: int, heard: Heard) -> Steps:
        if self.is_led(state, me) or not self._is_learner(state, me):
            yield from super().watch(state, me, heard)

    @staticmethod
    def _is_learner(state: State, me: int) -> bool:
        return state.stores[me].phase == Phase.public and not state.stores[me].decision


class NoNewTerm(Model):
    """A store joins as soon as it finds a quorum."""

    def ask_for_new_term(self, state: State, me: int) -> Steps:
        yield "joins at once", me, state.with_store(me, phase=Phase.in_new_term, stop=0)


class EveryoneStarts(Model):
    """The store that a round leaves out starts too, so two stale logs are a majority."""

    def wait(self, state: State, me: int, heard: Heard) -> Steps:
        yield from super().wait(state, me, heard)
        if all(state.stores[other].phase == Phase.hidden for other in STORES if other != me):
            started = steps.stopped(state, me).with_store(me, in_use=state.stores[me].newest, first_answer=None)
            yield "starts too", me, started.with_store(me, phase=Phase.public)


BUGS = {"lone-store": LoneStore, "learner": Learner, "no-new-term": NoNewTerm, "everyone-starts": EveryoneStarts}
