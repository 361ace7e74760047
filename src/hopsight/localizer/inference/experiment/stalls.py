"""Leaves out of a ToR's table the moments in which its hosts dropped too many probes.

A probe that a host dropped seems lost in its ToR if the copies between are missing. A fifth of the probes times a
hundredth of the copies is ten times the loss that gets a warning.
"""

import numpy as np

from hopsight.cluster.messages import UNMARKED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import HOST, SHOWN, hops_at, last_hops
from hopsight.localizer.inference.experiment.counting import EVENTS, LOOPED, MOMENT, PROBES, UNSURE, WAY
from hopsight.localizer.tuning import WIDE_MARGIN
from hopsight.topology.graph import DOWN


def leave_out_stalls(
    evidence: Evidence,
    fault: np.void,
    rows: np.ndarray,
    hops: np.ndarray,
    times: np.ndarray,
    counts: np.ndarray,
    entries: np.ndarray,
) -> np.ndarray:
    """Takes the routed probes on their way down out of `counts` in those moments, and returns the other `entries`.
    `rows` are the table's losses, each at that one of its `hops`."""
    if fault["node"] < evidence.site.fabric.first_tor:
        return entries
    by_host = hops_at(rows, hops)["weights"][:, HOST]
    if not len(chances := by_host[(by_host > 0) & (by_host < 0.5)]):
        return entries
    logged = evidence.log.near(fault["node"], times[0])
    last = last_hops(logged)
    has_left = (last["node"] == fault["node"]) & (last["weights"][:, HOST] > 0.5) & (last["weights"][:, SHOWN] < 0.5)
    has_left &= logged["loss"]["flags"] & UNMARKED == 0
    if not has_left.any():
        return entries
    dropped = np.histogram(logged["sent_by"], np.append(times, np.inf), weights=logged["loss"]["probes"] * has_left)[0]
    down = counts[:, :, :, DOWN, :, 0]  # a view
    is_spoilt = chances.mean() * dropped > WIDE_MARGIN * fault["rate"] * down[PROBES].sum(axis=(1, 2, 3))
    unsure = down[UNSURE, is_spoilt] + down[EVENTS, is_spoilt]
    down[:, is_spoilt] = 0
    down[UNSURE, is_spoilt] = unsure
    cells = entries["cell"]
    return entries[~(is_spoilt[cells[:, MOMENT]] & (cells[:, WAY] == DOWN) & (cells[:, LOOPED] == 0))]
