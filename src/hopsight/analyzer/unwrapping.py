"""Reads a prober's tests of what switches do to the inner DSCP. `prober/marks.py` sends them."""

import numpy as np

from hopsight.analyzer.join import last_point
from hopsight.base.jit import kernel, signed
from hopsight.cluster.experiments import Unwrapping
from hopsight.cluster.messages import PROMPT
from hopsight.plan.rounds import OF_ARM, Plan
from hopsight.topology.graph import NONE


def unwrapping_in(plan: Plan, traces: np.ndarray, seen: np.ndarray, states: np.ndarray) -> Unwrapping | None:
    """None if the round has no test that shows anything."""
    keep, overwrite = _read_tests(plan.segments, plan.arms, traces, seen, states)
    return Unwrapping(keep, overwrite) if len(keep) or len(overwrite) else None


@kernel
def _read_tests(segments, arms, traces, seen, states):
    """A copy shows that the switch kept the mark. If probes came home without one, it did not, or a mirror is off."""
    switches, keeps, filled, start = np.zeros(len(arms), np.int32), np.zeros(len(arms), np.bool_), 0, 0
    for row in segments:
        stop = start + signed(row["runs"]) * row["run"] * row["marked"]
        if row["purpose"] == OF_ARM and row["ordered_by"] == NONE and filled < len(arms) and start < stop:
            hop = last_point(arms[row["via"]]["foci"])
            switches[filled] = traces[start]["path"][hop - 1]
            keeps[filled] = (seen[start:stop] >> 2 * hop & 1).any()
            filled += keeps[filled] or (states[start:stop] >= PROMPT).any()
        start = stop
    return switches[:filled][keeps[:filled]], switches[:filled][~keeps[:filled]]
