import zlib
from collections import Counter

import numpy as np
import pytest

from hopsight.base.records import batch_id
from hopsight.plan.shards import TURNS, dealt_probers, owners

ANALYZERS = [f"analyzer-{number}" for number in range(40)]


def turns_of_forty(analyzers: list[str]) -> list[list[list[str]]]:
    dealt = dealt_probers(40, cells=39)
    return [[owners(analyzers, prober, batch_id(1, turn), dealt) for prober in range(40)] for turn in range(TURNS)]


@pytest.mark.parametrize("analyzers", [1, 30, 40])
def test_a_large_fleets_batches_are_shared_out_evenly(analyzers: int) -> None:
    pairs = [pair for turn in turns_of_forty(ANALYZERS[:analyzers]) for pair in turn]
    assert max(Counter(pair[0] for pair in pairs).values()) < len(pairs) / analyzers + 1
    assert {len(set(pair)) for pair in pairs} == {min(analyzers, 2)}


def test_losing_one_of_its_analyzers_moves_few_batches() -> None:
    before, after = (np.array(turns_of_forty(live))[..., 0] for live in (ANALYZERS, ANALYZERS[1:]))
    assert (before != after).mean() < 0.2


@pytest.mark.parametrize(("probers", "cells"), [(16, 7), (40, 1)])
def test_other_fleets_agree_with_the_last_release(probers: int, cells: int) -> None:
    shard = ((probers - 1) * 64 + 5) % 1024
    draws = {name: np.random.RandomState(zlib.crc32(name.encode())).random_sample(1024)[shard] for name in ANALYZERS}
    found = owners(ANALYZERS, probers - 1, batch_id(1, 5), dealt_probers(probers, cells))
    assert found == sorted(draws, key=draws.get)[:2]
