"""How much of a link's controls were sent while its loss went on.

Counts of probes fade slowly. When a loss has just begun, its suspect is probed hard, while the count of its far end's
other links is still mostly of probes from before. Those were spared whoever is at fault.
"""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN, NEAR_HOPS, SHOWN, hops_at
from hopsight.localizer.evidence.places import BY_PORT, BY_SIDE, ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import RECENT_S
from hopsight.topology.graph import NONE, ports_of, side_of


def controls_since_onset(weighing: Weighing, is_counted: np.ndarray) -> np.ndarray:
    """For each loss that `is_counted`: the share of the far end's other probes, for each on this link, that came after
    the first such loss. A row has the counts for its own class and size, so it is compared with the first that is like
    it. That one is taken to have had steady controls."""
    rows, those = weighing.rows, np.flatnonzero(is_counted)
    at, (own, side) = rows["at"][those], _probed_at_far_end(weighing, those)
    _, firsts, like = np.unique(weighing.own_hops["cell"][those], return_index=True, return_inverse=True)
    fade = np.exp((at[first := firsts[like]] - at) / RECENT_S)
    new_own, new_others = (1 - fade * counts[first] / counts.clip(1) for counts in (own, side - own))
    if_steady, shares = 1 - np.exp((at[:1] - at) / RECENT_S), np.zeros(len(rows))
    shares[those] = np.where((fade < 1) & (new_own > 0), (new_others / new_own.clip(1e-9)).clip(0, 1), if_steady)
    return shares


def share_in_view_then(evidence: Evidence, weighing: Weighing, in_view: np.ndarray) -> float:
    """The share of the far end's other probes that took links whose losses are `in_view`, at the time of the fault's
    losses. A link that was then probed hard, and lost probes that are now put on another fault, clears nothing. Its own
    losses show how hard."""
    graph, fault, times = evidence.site.graph, weighing.fault, weighing.rows["at"]
    near, stage, mode = (0, LEAVING, SHOWN) if fault["mode"] == EATEN else (1, ENTERING, EATEN)
    far_port = int(graph.far_port[fault["port"]])

    def ports_in(rows: np.ndarray) -> np.ndarray:
        hops = hops_at(rows, rows["seen_at"] + near)
        is_there = (hops["node"] == graph.owner[far_port]) & (hops["weights"][:, mode] > 0.5)
        return np.where(is_there & (rows["at"] < times[-1] + RECENT_S), hops["ports"][:, stage], NONE)

    ports = ports_in(logged := evidence.log.after(times[0] - RECENT_S))
    side = ports_of(graph, graph.owner[far_port], side_of(graph, far_port))
    hidden = np.setdiff1d(np.intersect1d(ports, side), np.append(ports_in(in_view), far_port))
    probed = logged["probed"][:, near, BY_PORT + stage, :, PROBES].sum(axis=1)
    own, whole = _probed_at_far_end(weighing, np.arange(len(times)))
    return max(1 - sum(float(probed[ports == port].mean()) for port in hidden) / max(np.mean(whole - own), 1), 0.0)


def _probed_at_far_end(weighing: Weighing, those: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For those losses, the recent probes on their link, and on all of its far end's links on that side."""
    stage, step = (LEAVING, -1) if weighing.fault["mode"] == EATEN else (ENTERING, 1)
    far = (weighing.hops + step - weighing.rows["seen_at"])[those].clip(0, NEAR_HOPS - 1)
    counts = weighing.rows["probed"][those, far, :, :, PROBES].sum(axis=2)
    return counts[:, BY_PORT + stage], counts[:, BY_SIDE + stage]
