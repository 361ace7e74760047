"""Puts the model's questions to the real rules."""

import functools
import re

from hopsight.ledger.store import advice, rules
from hopsight.ledger.store.rules import Report, Reports, Round
from hopsight_lab.stores.model.state import Decision, Phase, Said, Store

Heard = tuple[Said | None, ...]


@functools.cache
def said_by(store: Store) -> Said | None:
    if store.phase == Phase.down:
        return None
    state = "serving" if store.phase == Phase.serving else "starting"
    said = Said(state, first_start=store.first_start, gone=store.gone)
    if store.phase == Phase.decided:
        return said._replace(stop=store.stop)
    if store.phase == Phase.waiting:
        return said._replace(state="waiting", stop=store.stop, copy=store.newest._replace(term=0))
    if store.decision:
        return said._replace(stop=store.stop, decision=store.decision, has_digest=store.phase != Phase.hidden)
    return said


def _round(decision: Decision) -> Round:
    stops = {str(number): str(stop) for number, stop in decision.stops}
    return Round(stops=stops, generation=decision.generation, empty=list(map(str, decision.empty)))


@functools.cache
def _report(said: Said) -> Report:
    copy = said.copy
    return Report.model_validate(
        {
            "state": said.state,
            "stop": str(said.stop),
            "generation": copy.generation,
            "log_end": (copy.log_term, 1 + copy.has_write) if copy.log_term else None,
            "unserved": copy.unserved,
            "first_start": said.first_start,
            "round": said.decision and _round(said.decision),
            "digest": "the same" if said.has_digest else None,
            "gone": list(map(str, said.gone)),
        }
    )


def _reports(heard: Heard) -> Reports:
    return {str(number): said and _report(said) for number, said in enumerate(heard)}


@functools.cache
def round_to_start(heard: Heard, me: int) -> Decision | None:
    decided = rules.round_to_start(_reports(heard), str(me))
    if not decided:
        return None
    stops = tuple((int(name), int(stop)) for name, stop in decided.stops.items())
    return Decision(stops, decided.generation, tuple(map(int, decided.empty)))


@functools.cache
def has_all_digests(heard: Heard, decision: Decision) -> bool:
    return len(rules.digests(_reports(heard), _round(decision))) == len(decision.stops)


@functools.cache
def is_void(heard: Heard, decision: Decision) -> bool:
    return rules.is_void(_reports(heard), _round(decision))


@functools.cache
def is_held_gone(heard: Heard, me: int) -> bool:
    return rules.is_held_gone(_reports(heard), str(me))


@functools.cache
def must_stop(heard: Heard) -> bool:
    return rules.must_stop(_reports(heard))


@functools.cache
def commands_advised(heard: Heard) -> tuple[tuple[int, ...], bool]:
    """The stores that the operator is told to give up, and whether a backup is the only way on."""
    text = advice.why_waiting(_reports(heard))
    to_give_up = tuple(map(int, re.findall(r"give-up-store (\d)", text)))
    return to_give_up, not to_give_up and advice.RESTORE in text
