"""How much of a link's controls were sent while its loss went on.

Counts of probes fade slowly. When a loss has just begun, its suspect is probed hard, while the count of its far end's
other links is still mostly of probes from before. Those were spared whoever is at fault.
"""

import numpy as np

from hopsight.localizer.evidence.losses import EATEN, NEAR_HOPS
from hopsight.localizer.evidence.places import BY_PORT, BY_SIDE, ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import RECENT_S


def controls_since_onset(weighing: Weighing, is_counted: np.ndarray) -> np.ndarray:
    """For each loss that `is_counted`: the share of the far end's other probes, for each on this link, that came after
    the first such loss. A row has the counts for its own class and size, so it is compared with the first that is like
    it. That one is taken to have had steady controls."""
    stage, step = (LEAVING, -1) if weighing.fault["mode"] == EATEN else (ENTERING, 1)
    rows, those = weighing.rows, np.flatnonzero(is_counted)
    at, far = rows["at"][those], (weighing.hops + step - rows["seen_at"])[those].clip(0, NEAR_HOPS - 1)
    own, side = (rows["probed"][those, far, slot + stage, :, PROBES].sum(axis=1) for slot in (BY_PORT, BY_SIDE))
    _, firsts, like = np.unique(weighing.own_hops["cell"][those], return_index=True, return_inverse=True)
    fade = np.exp((at[first := firsts[like]] - at) / RECENT_S)
    new_own, new_others = (1 - fade * counts[first] / counts.clip(1) for counts in (own, side - own))
    if_steady, shares = 1 - np.exp((at[:1] - at) / RECENT_S), np.zeros(len(rows))
    shares[those] = np.where((fade < 1) & (new_own > 0), (new_others / new_own.clip(1e-9)).clip(0, 1), if_steady)
    return shares
