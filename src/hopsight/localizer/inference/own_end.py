"""A top switch that only one of several probers links to. No other prober's probes can tell it from that prober."""

import numpy as np

from hopsight.plan.site import Site
from hopsight.topology.domains import domain_at
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import UPPER, ports_of


def may_be_its_probers(site: Site, node: int, losses: np.ndarray, shares: np.ndarray) -> np.ndarray:
    """For each loss: whether it left the copies that it would have if the prober had dropped it, none on the way out
    or every one on the way home. If most of the fault's did, so may the rest have, but for a missing copy."""
    fabric = site.fabric
    if site.graph.level[node] != 0 or not len(ports_of(site.graph, node, UPPER)) == 1 < len(
        domain_at(fabric, node).probers
    ):
        return np.zeros(len(losses), bool)
    final = 2 * losses["hops"].astype(int) - 1 - (fabric.egress[node] == EGRESS_NONE)
    is_alike, events = (losses["last"] < 0) | (losses["last"] >= final), losses["events"] * (shares > 0.5)
    return np.asarray(is_alike | (events @ is_alike > events.sum() / 2))
