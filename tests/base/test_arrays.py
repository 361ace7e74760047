import numpy as np
import pytest

from hopsight.base.arrays import FEW_PAIRS, are_among


@pytest.mark.parametrize("items", [3, [], np.arange(6).reshape(2, 3), np.arange(FEW_PAIRS)])
@pytest.mark.parametrize("others", [[], 3, (1, 3), range(2, 5), np.array([[0], [5]])])
def test_are_among_answers_as_numpy_does(items, others):
    found, expected = are_among(items, others), np.isin(items, others)
    assert (found.dtype, found.shape, found.tolist()) == (expected.dtype, expected.shape, expected.tolist())
