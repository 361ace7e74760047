"""Losses from the time of a heavy fault that has since ended. A weighing knows only the faults that still go on."""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.weigh import Weighing
from hopsight.topology.graph import NONE


def may_be_of_ended_fault(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """For each loss: whether such a fault of another switch may have had it, on a known hop or on one that no copy
    showed. Otherwise what a switch was not blamed for while that fault lasted would be put on it afterwards."""
    rows, faults, first_tor = weighing.rows, evidence.heavy_faults, evidence.site.fabric.first_tor
    has_ended = (evidence.heavy_at >= rows["at"][0]) & (evidence.known.faults["rate"] == 0)
    has_ended[weighing.fault["node"]] = False
    path, is_so = rows["path"], np.zeros(len(rows), bool)
    for node in np.flatnonzero(has_ended).tolist():
        went_unseen = ((path["node"] == NONE) & (path["weights"].max(axis=-1) > 0.5)).any(axis=1) & (node < first_tor)
        is_so |= (rows["at"] <= evidence.heavy_at[node]) & (
            went_unseen | could_lose(evidence.places, faults[node], rows)
        )
    return is_so
