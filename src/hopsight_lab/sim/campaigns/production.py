"""Many faults on a fabric that is having an ordinary working day."""

from random import Random
from typing import Any

from hopsight_lab.checks.limits import QUIET_RATE, RESOLVE_S
from hopsight_lab.sim.campaigns import draws, due, routine
from hopsight_lab.sim.campaigns.draft import Draft
from hopsight_lab.sim.campaigns.faults import LOUD_SHAPES, SHAPES, draw_due, draw_loss

TIERS = ("tor", "tor", "tor", "leaf", "leaf", "spine", "spine", "border")
TRIES_PER_SWITCH = 8
SHORT_S, LONG_S = 12, 22  # enough to judge the alert's time; and its precision too
DAY_S = 2 * LONG_S + 10
WHISPER_RATE, WHISPER_S = 0.0001, 60
SURGE_AT_FAULT = 0.15  # how often all the hosts are stalled behind a fault at their ports
WAITS_FOR_RESOLVE = 0.1  # the share of scenarios that run on until every alert must have resolved


def production(random: Random) -> Draft:
    return with_faults(working_day(random), SHAPES, (SHORT_S, SHORT_S, LONG_S))


def links(random: Random) -> Draft:
    return with_faults(working_day(random), {"link": 1, "port": 1}, (LONG_S,))


def loud(random: Random) -> Draft:
    """Faults that take from 1% to all of the packets, on whole switches, chips and links."""
    draft = working_day(random, spine_chips=random.choice([2, 4]))
    return with_faults(draft, LOUD_SHAPES, (SHORT_S, SHORT_S, LONG_S), loud=True)


def whisper(random: Random) -> Draft:
    """Steady loss of 0.01%, on switches that lose next to nothing otherwise."""
    draft = Draft(random, WHISPER_S + 4)
    draft.noise.loss = random.choice(draws.QUIET_BACKGROUNDS)
    routine.add_routine(draft, routine.HARMLESS)
    for _ in range(TRIES_PER_SWITCH * len(draft.layout.switches)):
        when = {"at": draws.moment(random, 1, 4), "for": WHISPER_S, "within": WHISPER_S}
        draft.place(draw_loss(draft, switch=draft.pick(*TIERS), rate=WHISPER_RATE, **when))
    return draft


def never_pages(random: Random) -> Draft:
    """Steady loss of 0.02%, the most that may never page, for long enough that chance could make it look worse."""
    draft = Draft(random, WHISPER_S + 4)
    routine.add_routine(draft, routine.HARMLESS)
    for _ in range(TRIES_PER_SWITCH * len(draft.layout.switches)):
        when = {"at": draws.moment(random, 1, 4), "for": WHISPER_S, "expect": "either"}
        draft.place(draw_loss(draft, switch=draft.pick(*TIERS), rate=QUIET_RATE, **when))
    return draft


def working_day(random: Random, **shape: Any) -> Draft:
    draft = Draft(random, DAY_S, **shape)
    routine.add_routine(draft, routine.EVERYTHING)
    return draft


def with_faults(draft: Draft, shapes: dict[str, int], lengths_s: tuple[int, ...], loud: bool = False) -> Draft:
    """Fills the draft with faults. Faults begin in waves, which fits more of them in than any other order does."""
    random, waves = draft.random, (1, 17, 28, 34, 42)
    for _ in range(TRIES_PER_SWITCH * len(draft.layout.switches)):
        lasts, wave = random.choice(lengths_s), random.choice(waves)
        when = {"at": min(draws.moment(random, wave, wave + 2), draft.duration - lasts), "for": lasts}
        [shape] = random.choices(list(shapes), list(shapes.values()))
        if fault := draw_due(draft, draft.pick(*TIERS), shape, when, loud):
            draft.place(fault)
    for fault in filter(due.at_host_ports, draft.faults):
        if random.random() < SURGE_AT_FAULT:
            at = draws.moment(random, fault.at - 5, fault.at + 1)
            draft.add(draws.draw_surge(random, fault.switch, at, fault.within + 5).model_copy(update={"share": 1}))
    if random.random() < WAITS_FOR_RESOLVE:
        draft.duration += RESOLVE_S - 10
    return draft
