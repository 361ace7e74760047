"""Visits every state, nearest first, so that what it finds comes with a shortest way there."""

from array import array
from collections.abc import Iterator
from dataclasses import dataclass

from hopsight_lab.stores.model.state import Phase, State
from hopsight_lab.stores.model.steps import Model, Steps

LOST = "a confirmed write is lost"
STANDSTILL = "the stores stand still for good, though they could safely go on"
FORGOTTEN = "a store runs with a shorter log than its leader counts on"


@dataclass(frozen=True)
class Finding:
    states: int
    problem: str | None = None
    way_there: tuple[str, ...] = ()


def search(model: Model, beginnings: list[State]) -> Finding:
    states, numbers = list(beginnings), {state: number for number, state in enumerate(beginnings)}
    parents = array("i", [-1] * len(states))
    recovers_from: list[list[int]] = [[] for _ in states]  # the states that reach each by one step of recovery
    for number, state in enumerate(states):
        for is_recovery, _, following in _steps(model, state):
            if (known := numbers.setdefault(following, len(states))) == len(states):
                states.append(following)
                parents.append(number)
                recovers_from.append([])
                if problem := _problem(following):
                    return Finding(len(states), problem, _way_to(model, known, states, parents))
            if is_recovery:
                recovers_from[known].append(number)
    can_rest = [number for number, state in enumerate(states) if model.is_at_rest(state)]
    reached = set(can_rest)
    for number in can_rest:
        earlier = set(recovers_from[number]) - reached
        can_rest += earlier
        reached |= earlier
    stuck = next((number for number in range(len(states)) if number not in reached), None)
    return (
        Finding(len(states))
        if stuck is None
        else Finding(len(states), STANDSTILL, _way_to(model, stuck, states, parents))
    )


def _steps(model: Model, state: State) -> Iterator[tuple[bool, tuple[str, int], State]]:
    for what, store, following in model.recovery(state):
        yield True, (what, store), following.simplified()
    others: list[Steps] = [model.writes(state)] * (not state.confirmed and not state.write_survives)
    for what, store, following in (step for steps in others for step in steps):
        yield False, (what, store), following.simplified()
    for what, store, following in model.failures(state) if state.failures_left else ():
        # Only the loss of two disks excuses a write's. Then there is nothing to save, and another write is followed.
        is_beyond_saving = following.disks_lost > 1 and not following.write_survives
        yield (
            False,
            (what, store),
            following._replace(confirmed=following.confirmed and not is_beyond_saving).simplified(),
        )


def _problem(state: State) -> str | None:
    if state.confirmed and not state.write_survives:
        return LOST
    if state.leader is None:
        return None
    led = state.stores[state.leader].in_use
    if state.confirmed and not led.has_write and any(store.phase >= Phase.public for store in state.stores):
        return LOST
    followers = (state.stores[number] for number in state.followed)
    return FORGOTTEN if any(store.runs and store.in_use.log_term < led.log_term for store in followers) else None


def _way_to(model: Model, number: int, states: list[State], parents: "array[int]") -> tuple[str, ...]:
    way = []
    while (parent := parents[number]) >= 0:
        what, store = next(step for _, step, following in _steps(model, states[parent]) if following == states[number])
        way.append(f"store-{store} {what}")
        number = parent
    return tuple(reversed(way))
