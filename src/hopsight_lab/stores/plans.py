"""A plan says which stores fail, how, and at which moment of a recovery.

It is steps joined by spaces: `HOW:WHO[@MOMENT[+MS]][/SECONDS]`, as in `kept:F empty:G@copying+60`.

HOW      `kept`, `empty` or `old`: a kill, and the disk that comes back. Or `pause`, or `cut`.
WHO      `L`, the leader at the start, or a follower, `F` or `G`. Or `S`, the store that reached the moment, or
         one of the other two, `X` and `Y`.
MOMENT   The step waits until a guard gets there, and holds that guard while it acts; or it acts MS later.
         A step without one happens together with the step before.
SECONDS  Until the store is back: by default 1 after a kill, and 4 otherwise.

The word `long` first makes the log so long that a new copy starts from a snapshot. `big400` puts 400 MB in the
ledger. With `first`, the steps happen during the very first start, and `L`, `F` and `G` are just the stores in order.
"""

import itertools
import random
import re
from typing import NamedTuple

KILLS = ("kept", "empty", "old")
HOWS = (*KILLS, "pause", "cut")
# In the order in which a guard gets there; `held_guard.py` says where each is.
JOINING = ("quorum", "new_term", "set_aside", "copying", "copying+60", "caught_up", "serving")
RESUMING = ("waiting", "round", "hidden", "hidden+700", "checked", "public", "public+300", "serving")
_STEP = re.compile(rf"({'|'.join(HOWS)}):([LFGSXY])(?:@(\w+)(?:\+(\d+))?)?(?:/([\d.]+))?")


class Step(NamedTuple):
    how: str
    who: str
    seconds: float


class Blow(NamedTuple):
    """Steps that happen together."""

    moment: str | None
    delay_s: float
    steps: list[Step]


class Plan:
    def __init__(self, text: str) -> None:
        self.text, self.blows = text, list[Blow]()
        self.is_long = self.is_first_start = False
        self.megabytes = 0
        for word in text.split():
            if step := _STEP.fullmatch(word):
                how, who, moment, delay_ms, seconds = step.groups()
                if moment not in (None, *JOINING, *RESUMING):
                    raise ValueError(f"{word}: there is no such moment")
                if moment or not self.blows:
                    self.blows.append(Blow(moment, int(delay_ms or 0) / 1000, []))
                self.blows[-1].steps.append(Step(how, who, float(seconds or (1 if how in KILLS else 4))))
            elif word.startswith("big"):
                self.megabytes = int(word.removeprefix("big"))
            elif word in ("long", "first"):
                self.is_long, self.is_first_start = self.is_long or word == "long", word == "first"
            else:
                raise ValueError(f"{word} is not a step of a plan")

    def count(self, *hows: str) -> int:
        return sum(step.how in hows for blow in self.blows for step in blow.steps)


def pairs() -> list[str]:
    """A second failure at each moment of a store's return, and then two or three at once. One disk is always left."""
    during = [f"{a}:F {b}:{who}@{moment}" for a, moment, b, who in itertools.product(KILLS, JOINING, HOWS, "LFG")]
    two = [f"{a}:{x} {b}:{y}" for a, b in itertools.product(HOWS, repeat=2) for x, y in ("LF", "FG")]
    three = [f"{a}:L {b}:F {c}:G" for a in HOWS for b, c in itertools.combinations_with_replacement(HOWS, 2)]
    return during + [plan for plan in two + three if plan.count("empty") < len("LFG")]


def triples(how_many: int, first_seed: int) -> list[str]:
    """Draws so many different plans of three failures."""
    drawn: dict[str, None] = {}
    seeds = itertools.count(first_seed)
    while len(drawn) < how_many:
        drawn[_triple(random.Random(next(seeds)))] = None
    return list(drawn)


def _triple(draw: random.Random) -> str:
    """Draws three failures. At most one disk is emptied, since two may wait for the operator by design."""
    while (hows := draw.choices(HOWS, (3, 1.5, 2, 1, 1), k=3)).count("empty") > 1 or hows[0] not in KILLS:
        pass
    first, second = draw.sample("LFG", 2)
    moments: tuple[str, ...]
    if draw.random() < 0.5:
        steps = [f"{hows[0]}:{first}", f"{hows[1]}:{second}"]
        moments = RESUMING + JOINING[:3] if hows[1] in KILLS else RESUMING[:1] + JOINING
    else:
        steps = [f"{hows[0]}:{first}", f"{hows[1]}:{draw.choice('LFG')}@{draw.choice(JOINING)}"]
        moments = ("",) * 5 + (RESUMING + JOINING[:3] if hows[1] in KILLS else JOINING[3:])
    moment = draw.choice(moments)
    third = draw.choice([who for who in "LFG" if moment or f":{who}" not in steps[1]])
    return " ".join(["long"] * (draw.random() < 0.1) + steps + [f"{hows[2]}:{third}" + (moment and f"@{moment}")])
