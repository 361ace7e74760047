"""An indexed log finds just the rows that a search of all would."""

import numpy as np
import pytest

from hopsight.localizer.evidence.index import IndexedLog
from hopsight.topology.graph import NONE

KEYS, WIDTH, ROOM = 12, 3, 64
ROW = np.dtype([("at", "f8"), ("keys", "i4", WIDTH)], align=True)


@pytest.mark.parametrize("seed", range(3))
def test_rows_are_found_by_their_keys_while_older_ones_are_forgotten(seed):
    """Some keys are so rare that their last row is long gone. Some rows have a key twice, and some batches overflow."""
    random, log = np.random.default_rng(seed), IndexedLog(ROOM, ROW, KEYS, lambda rows: rows["keys"])
    for at in range(300):
        rows = np.zeros(random.choice([0, 1, 3, 9, ROOM]), ROW)
        rows["at"], rows["keys"] = at, random.geometric(0.5, (len(rows), WIDTH)).clip(max=KEYS) - 1 + NONE
        log.add(rows)
        keys, since = random.choice(KEYS, random.integers(3)), at - random.integers(20)
        first = log.end - random.integers(2 * ROOM)
        every = log.since(first)
        has_key = np.isin(every["keys"], keys).any(axis=1)
        assert log.find(keys, first).tolist() == np.flatnonzero(has_key).tolist()
        assert log.having(keys, since, first).tobytes() == every.compress(has_key & (every["at"] >= since)).tobytes()
    assert log.first > 10 * ROOM
