"""Joins a tick's small looks into few. Reading a look has a fixed cost, and every prober's rounds may reach a cell."""

from collections import defaultdict

from hopsight.analyzer.by_cell import joined, summed
from hopsight.messages import Evidence
from hopsight.prober.caps import FOLLOW_UP_S


def merged(looks: list[Evidence]) -> list[Evidence]:
    """Rounds that began at about the same time read as one, from the first's start to the last's end."""
    by_age = defaultdict[int, list[Evidence]](list)
    for look in looks:
        by_age[int(look.age_s / (2 * FOLLOW_UP_S))].append(look)
    return [_as_one(by_age[age]) for age in sorted(by_age, reverse=True)]


def _as_one(looks: list[Evidence]) -> Evidence:
    if len(looks) == 1:
        return looks[0]
    whole, age_s = joined(looks), max(look.age_s for look in looks)
    seconds = age_s - min(look.age_s - look.seconds for look in looks)
    return Evidence(whole.losses, summed(whole.crossings), whole.looped, summed(whole.tallies), age_s, seconds)
