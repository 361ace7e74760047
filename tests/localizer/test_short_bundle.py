"""Which of a switch's bundles took the runs that vanished after it."""

import numpy as np

from hopsight.localizer.evidence.members import lacks_alone

EVEN = np.ones(6)


def test_one_that_is_short_by_the_lost_runs_took_them() -> None:
    assert lacks_alone(np.array([2041, 1991, 2083, 1740, 2014, 2036]), 279, 3, EVEN)


def test_the_shortest_of_several_that_routing_gives_less_did_not() -> None:
    assert not lacks_alone(np.array([2041, 1991, 2083, 1346, 1421, 1418]), 279, 3, EVEN)
