"""A top switch that is its probers' only way in, and that the other probers never cross.

When it dies those probers hear nothing, and so give no evidence. Their own links failing would bring the same packets.
"""

from collections.abc import Iterator

import numpy as np

from hopsight.cluster.messages import Baseline
from hopsight.localizer.inference.causes import Group, with_its_probers
from hopsight.plan.site import Site
from hopsight.topology.graph import UPPER, ports_of


def stopped_with_probers(site: Site, baselines: dict[str, Baseline], has_stopped: np.ndarray) -> Iterator[Group]:
    """`has_stopped` says of each switch whether its mirror used to work, and now sends nothing. If no prober at all
    gets a reply, hopsight is blind, and pages for that."""
    graph, vanished = site.graph, {name: it.vanished for name, it in baselines.items() if it.deaf and it.vanished}
    if not vanished or all(baseline.deaf for baseline in baselines.values()):
        return
    for top in np.flatnonzero((site.fabric.level == 0) & has_stopped[: len(site.fabric)]).tolist():
        probers = [node for node in graph.peer[ports_of(graph, top, UPPER)].tolist() if site.name_of(node) in baselines]
        if probers and all(site.name_of(node) in vanished and len(ports_of(graph, node)) == 1 for node in probers):
            yield with_its_probers(site, top, probers, vanished[site.name_of(probers[0])])
