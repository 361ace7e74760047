"""Which analyzer owns a batch. Probers and captures work it out alike, from who is live."""

import zlib
from functools import lru_cache

import numpy as np

from hopsight.base.jit import step
from hopsight.wire.tokens import ROUNDS_PER_BATCH, SLOTS, slot_of


@lru_cache(maxsize=16)
def ranking(analyzers: tuple[str, ...]) -> np.ndarray:
    """For each shard, the analyzers' positions, owner first. Losing one analyzer moves only its own shards."""
    draws = [np.random.RandomState(zlib.crc32(name.encode())).random_sample(SLOTS) for name in analyzers]
    return np.ascontiguousarray(np.argsort(np.array(draws).T, axis=1))


@step
def shard_of(prober, slot):
    return (slot + SLOTS * prober) // ROUNDS_PER_BATCH % SLOTS


def owners(analyzers: list[str], prober: int, batch: int) -> list[str]:
    """The owner, and then the standby if there is one."""
    return [analyzers[at] for at in ranking(tuple(analyzers))[shard_of.py_func(prober, slot_of(batch)), :2]]
