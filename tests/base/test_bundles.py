import copy
from dataclasses import dataclass
from typing import NamedTuple

import numba
import numpy as np
import pytest

from hopsight.base.bundles import Bundle


class Pair(NamedTuple):
    left: np.ndarray
    right: np.ndarray


@dataclass(frozen=True, eq=False)
class Inner(Bundle):
    pair: Pair
    strided: np.ndarray


@dataclass(frozen=True, eq=False)
class Outer(Bundle):
    inner: Inner
    records: np.ndarray


@numba.njit
def add_up(outer):
    inner = outer.inner
    outer.records[1]["sum"] += inner.pair.left.sum() + 10 * inner.pair.right[-1] + 100 * inner.strided[1, 1]


def example() -> Outer:
    inner = Inner(Pair(np.arange(3), np.arange(5)), np.arange(12, dtype=np.float32).reshape(3, 4)[::2, 1::2])
    return Outer(inner, np.zeros(2, [("flag", "u1"), ("sum", "f8")]))


def test_a_compiled_loop_reads_and_writes_the_arrays_themselves():
    add_up(outer := example())
    outer.inner.pair.left[:] = 0
    add_up(outer)
    assert outer.records["sum"].tolist() == [0, 1143 + 1140]


def test_a_copy_does_not_write_to_the_original():
    add_up(outer := example())
    add_up(other := copy.deepcopy(outer))
    assert (outer.records[1]["sum"], other.records[1]["sum"]) == (1143, 2 * 1143)


def test_a_member_that_is_no_array_is_refused():
    with pytest.raises(TypeError):
        numba.njit(lambda inner: len(inner.strided))(Inner(1.5, np.zeros(1)))
