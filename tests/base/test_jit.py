"""Steps get no machine code of their own unless Python calls them."""

import numba
import numpy as np
import pytest

from hopsight.base import linking
from hopsight.base.jit import step


@step
def plus(number, more):
    return number + more


@numba.njit(no_cpython_wrapper=True, no_cfunc_wrapper=True)
def checked(number):
    if number < 0:
        raise ValueError(number)
    return number


def test_the_release_of_numba_that_is_tested_is_the_one_whose_insides_are_known():
    assert numba.version_info.short == linking.KNOWN_RELEASE


def test_a_step_is_compiled_once_for_all_constants_and_for_python_only_when_python_calls_it():
    assert numba.njit(lambda number: plus(number, 1) * plus(number, 2))(3) == 20
    (twin,) = numba.typeof(plus).dispatcher.overloads.values()
    assert not twin.library._has_machine_code and not plus.signatures
    assert plus(3, 4) == 7


def test_an_error_whose_message_is_made_at_run_time_comes_through_a_function_without_machine_code():
    @numba.njit(no_cpython_wrapper=True, no_cfunc_wrapper=True)
    def fill(array, values):
        array[:] = values

    with pytest.raises(ValueError, match="cannot assign slice"):
        numba.njit(lambda array, values: fill(array, values))(np.zeros(2), np.zeros(3))
    with pytest.raises(ValueError, match="-7"):
        numba.njit(lambda number: fill(np.zeros(1), np.zeros(1)) or checked(number))(-7)
