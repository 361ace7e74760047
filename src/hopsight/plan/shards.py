"""Which analyzer owns a batch. Probers and captures work it out alike, from who is live."""

import math
import zlib
from functools import lru_cache

import numpy as np

from hopsight.base.jit import step
from hopsight.wire.tokens import ROUNDS_PER_BATCH, SLOTS, slot_of

TURNS = SLOTS // ROUNDS_PER_BATCH  # a prober's shards, which its batches take in turn
SHARDS = 256 * TURNS  # chosen: so many probers can have shards of their own
FEW_PROBERS = SLOTS // TURNS  # derived: with more, some that draw lots would load the same analyzers in step
SCATTER = 39  # chosen: coprime to TURNS, so a prober with two analyzers goes to and fro between them


def dealt_probers(probers: int, cells: int) -> int:
    """The `dealt` of a fleet. One that may have nodes from before there were cells must go on drawing lots."""
    return min(probers, SHARDS // TURNS) * (probers > FEW_PROBERS and cells > 1)


@lru_cache(maxsize=16)
def ranking(analyzers: tuple[str, ...], dealt: int = 0) -> np.ndarray:
    """For each shard, the positions of its owner and any standby. They are drawn by lot, so losing one analyzer moves
    only its own shards. But among dozens, one always draws four times its share, and all wait for it. So there the
    `dealt` probers are shared out evenly, though a loss then moves a few others' shards too (journal/million.md)."""
    draws = np.array([np.random.RandomState(zlib.crc32(name.encode())).random_sample(SLOTS) for name in analyzers]).T
    ranks = _evenly(draws[:dealt]) if dealt else np.argsort(draws, axis=1)[:, :2]
    return np.resize(ranks, (SHARDS, ranks.shape[1]))


def _evenly(draws: np.ndarray) -> np.ndarray:
    """The pair of a prober and an analyzer with the lowest draw goes first, for as many turns as both have left."""
    probers, analyzers = draws.shape
    favourites, ranks = np.argsort(draws, axis=1)[:, :2], np.zeros((probers, TURNS, min(analyzers, 2)), np.int64)
    given, room = [0] * probers, [math.ceil(TURNS * probers / analyzers)] * analyzers
    for prober, owner in (divmod(pair, analyzers) for pair in np.argsort(draws, axis=None).tolist()):
        if turns := min(TURNS - given[prober], room[owner]):
            standbys = [other for other in favourites[prober] if other != owner]
            ranks[prober, (given[prober] + np.arange(turns)) * SCATTER % TURNS] = owner, *standbys[:1]
            given[prober], room[owner] = given[prober] + turns, room[owner] - turns
    return ranks.reshape(probers * TURNS, -1)


@step
def shard_of(prober, slot):
    return (slot + SLOTS * prober) // ROUNDS_PER_BATCH % SHARDS


def owners(analyzers: list[str], prober: int, batch: int, dealt: int = 0) -> list[str]:
    """The owner, and then the standby if there is one."""
    return [analyzers[at] for at in ranking(tuple(analyzers), dealt)[shard_of.py_func(prober, slot_of(batch)), :2]]
