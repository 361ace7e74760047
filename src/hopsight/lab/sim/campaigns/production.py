"""Many faults on a fabric that is having an ordinary working day."""

from random import Random

from hopsight.lab.drill.checks.limits import RESOLVE_S
from hopsight.lab.sim.campaigns import draws, routine
from hopsight.lab.sim.campaigns.draft import Draft
from hopsight.lab.sim.campaigns.faults import SHAPES, draw_due, draw_loss

TIERS = ("tor", "tor", "tor", "leaf", "leaf", "spine", "spine", "border")
TRIES_PER_SWITCH = 8
SHORT_S, LONG_S = 12, 22  # enough to judge the alert's time; and its precision too
WHISPER_RATE, WHISPER_S = 0.0001, 60
WAITS_FOR_RESOLVE = 0.1  # the share of scenarios that run on until every alert must have resolved


def production(random: Random) -> Draft:
    return _with_faults(random, SHAPES, (SHORT_S, SHORT_S, LONG_S))


def links(random: Random) -> Draft:
    return _with_faults(random, {"link": 1, "port": 1}, (LONG_S,))


def whisper(random: Random) -> Draft:
    """Steady loss of 0.01%, on switches that lose next to nothing otherwise."""
    draft = Draft(random, WHISPER_S + 4)
    draft.noise.loss = random.choice(draws.QUIET_BACKGROUNDS)
    routine.add_routine(draft, routine.HARMLESS)
    for _ in range(TRIES_PER_SWITCH * len(draft.layout.switches)):
        when = {"at": draws.moment(random, 1, 4), "for": WHISPER_S, "within": WHISPER_S}
        draft.place(draw_loss(draft, switch=draft.pick(*TIERS), rate=WHISPER_RATE, **when))
    return draft


def _with_faults(random: Random, shapes: dict[str, int], lengths_s: tuple[int, ...]) -> Draft:
    """Faults begin in waves, which fits more of them in than any other order does."""
    draft, waves = Draft(random, 2 * LONG_S + 10), (1, 17, 28, 34, 42)
    routine.add_routine(draft, routine.EVERYTHING)
    for _ in range(TRIES_PER_SWITCH * len(draft.layout.switches)):
        lasts, wave = random.choice(lengths_s), random.choice(waves)
        when = {"at": min(draws.moment(random, wave, wave + 2), draft.duration - lasts), "for": lasts}
        [shape] = random.choices(list(shapes), list(shapes.values()))
        if fault := draw_due(draft, draft.pick(*TIERS), shape, when):
            draft.place(fault)
    if random.random() < WAITS_FOR_RESOLVE:
        draft.duration += RESOLVE_S - 10
    return draft
