import itertools

import numpy as np
import pytest

from hopsight.localizer.crossings import BUCKETS, COLUMNS, FLOWS, LARGE, OUTWARD, PROBES, SWITCH, TRAITS, Crossings

VALUES = [-1, 0, 1, BUCKETS - 1, BUCKETS + 1]  # some share a bucket


@pytest.mark.parametrize(("column", "outward_only"), [(PROBES, False), (FLOWS, True)])
def test_exposure_is_the_plain_sum_over_matching_crossings(column: int, outward_only: bool) -> None:
    chance, crossings = np.random.default_rng(1), Crossings(3)
    rows = chance.integers(0, 1000, (300, COLUMNS))
    rows[:, SWITCH], rows[:, TRAITS:] = chance.integers(0, 3, 300), chance.choice(VALUES, (300, COLUMNS - TRAITS))
    rows[:, [OUTWARD, LARGE]] %= 2
    ages_s = chance.choice([0, 0, 0.75, 30.25], 300)
    for second, row in enumerate(rows.tolist()):
        crossings.add([tuple(row)], second, second - ages_s[second])
    theories, times = list(itertools.product(range(3), range(2), range(8), VALUES, range(2))), [0, 99.5, 299, 300]

    def plain(switch: int, side: int, trait: int, value: int, large_only: int, since: float) -> int:
        match = (rows[:, SWITCH] == switch) & (rows[:, TRAITS + trait] == value) & (np.arange(300) - ages_s >= since)
        return rows[match & (rows[:, LARGE] >= large_only) & (rows[:, OUTWARD] >= outward_only), column + side].sum()

    found = crossings.exposure(np.array(theories), np.array(times), column, outward_only)
    assert found.tolist() == [[plain(*theory, since) for since in times] for theory in theories]
