"""Damage is placed at the first changed copy, so a probe that arrives damaged shows nothing of the later hops."""

import numpy as np

from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import take
from hopsight.localizer.evidence.places import ALL, PROBES
from hopsight.localizer.tuning import LARGE_SHARE, RECENT_S, SILENT_S


def reached_damaged(evidence: Evidence, now: float) -> np.ndarray:
    """The nodes that most marked probes get to with damage from an earlier switch."""
    rows = evidence.log.after(now - SILENT_S)
    rows = take(rows, rows["loss"]["flags"] & CORRUPTED > 0)
    hops, paths = np.arange(rows["path"].shape[1]), rows["path"]["node"]
    which, at = np.nonzero((rows["seen_at"][:, None] < hops) & (hops < rows["hops"][:, None]) & (paths >= 0))
    weights = np.exp((rows["at"] - now) / RECENT_S) * rows["loss"]["probes"] / RECENT_S  # as counts fade
    nodes, visits = np.unique(paths[which, at], return_inverse=True)
    crossed = evidence.places.summed_rates(evidence.places.first[nodes] + ALL, PROBES, now)
    return np.asarray(nodes[np.bincount(visits, weights[which]) > LARGE_SHARE * crossed])
