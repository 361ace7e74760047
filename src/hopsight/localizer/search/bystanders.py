"""Whose loss a newly proved fault may account for. The screen forgets theirs, and must keep everybody else's."""

from collections.abc import Sequence

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.topology.graph import NONE


def is_in_pod(evidence: Evidence, node: int) -> bool:
    """Whether the node is a leaf or a ToR, below some other switch."""
    return bool(evidence.site.graph.level[node] >= max(evidence.site.fabric.levels - 2, 1))


def sharing_paths(evidence: Evidence, area_of: Sequence[int], node: int, are_many: bool) -> np.ndarray:
    """The nodes that may have seemed to lose because of this one. A pod's fault takes nothing from other pods' ToRs,
    and a ToR's takes nothing from other racks. Where faults `are_many`, a rack that also loses by way of other leaves
    is likely to have one of its own."""
    site, nodes = evidence.site, np.arange(evidence.site.nodes)
    if node == NONE or not is_in_pod(evidence, node):
        return nodes
    is_tor = (site.fabric.first_tor <= nodes) & (nodes < len(site.fabric))
    is_so = ~is_tor | (nodes == node if is_tor[node] else np.equal(area_of, area_of[node]))
    if are_many and not is_tor[node]:
        is_so[evidence.flows.losing_racks(node)] = False
    return np.flatnonzero(is_so)
