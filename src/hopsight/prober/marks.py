"""Marks each arm so that its copies are made, whatever the switches do to the DSCP as they take a layer off.

A switch that *keeps* the inner DSCP ("pipe") lets a mark begin at the next hop. One that copies the outer DSCP inward
("uniform") wipes that mark, so the mark must begin at that switch, or earlier. A switch is taken for such a one until a
*test* shows otherwise: a few probes with a mark only on the layer that it uncovers. So a switch of either kind costs
no evidence, only copies. journal/marks-by-segment.md has the reasons.
"""

import math

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.experiments import Unwrapping
from hopsight.plan.arms import ARM
from hopsight.plan.rounds import EVERY_MS, SWITCHES
from hopsight.topology.routes import MAX_HOPS

TEST_S = 1.0  # chosen: between the tests of a switch that is in use. A change of its mode may hide marks for so long
TEST_RUN = 4  # chosen: so that a lost probe or copy does not fail a test


class Marks:
    def __init__(self, switches: int) -> None:
        self.keeps, self._tested_at = np.zeros(switches, bool), np.full(switches, -math.inf)

    def hear(self, news: Unwrapping) -> None:
        for switches, keeps in ((news.overwrite, False), (news.keep, True)):
            self.keeps[switches[(switches >= 0) & (switches < len(self.keeps))]] = keeps

    def widen(self, arms: np.ndarray, now: float) -> np.ndarray:
        """Adds the marks that are needed. Returns the tests that are due, as further arms of one run each."""
        return np.asarray(_widen(arms, self.keeps, self._tested_at, now))


@kernel
def _widen(arms, keeps, tested_at, now):
    tests, filled = np.zeros(len(arms), ARM), 0
    for arm in arms:
        has_test = False
        for hop in range(signed(arm["hops"]) * arm["marked"] - 1, -1, -1):
            if arm["unmarked"] >> hop & 3 != 1:  # unless the mark begins with the layer that this switch uncovers
                continue
            switch = arm["route"][hop]
            if not has_test and now >= tested_at[switch] + TEST_S and _make_test(arm, hop, tests[filled]):
                tested_at[switch], filled, has_test = now, filled + 1, True
            arm["unmarked"] ^= (not keeps[switch]) << hop
    return tests[:filled]


@inner
def _make_test(arm, hop, test):
    """A loopback by the arm's own way, which a mirror copies just after that hop. False if there is none."""
    route, hops, depth = arm["route"], signed(arm["hops"]), max(hop, 1)
    is_loopback = arm["kind"] == SWITCHES
    if (hop + 1 if is_loopback else depth) >= hops:
        return False
    test["hops"] = hops if is_loopback else 2 * depth + 1
    for at in range(signed(test["hops"])):
        test["route"][at] = route[at if is_loopback else min(at, 2 * depth - at)]
    test["kind"], test["traffic"], test["marked"] = SWITCHES, arm["traffic"], True
    test["run"], test["every"], test["unmarked"] = TEST_RUN, EVERY_MS, (2 << MAX_HOPS) - 1 ^ 2 << hop
    test["foci"] = 2 << hop
    return True
