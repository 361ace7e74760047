"""The switches that the shadows have lately sighted (`inference/shadows/`), and where their trials should aim."""

import math

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.inference.shadows.sightings import Sighting, sightings_in
from hopsight.localizer.inference.shadows.window import Window
from hopsight.localizer.inference.work import MOST_WORK
from hopsight.localizer.search.screen import LOUDER
from hopsight.localizer.search.trial import Aim
from hopsight.localizer.tuning import QUIET_SHARE
from hopsight.plan.site import Site
from hopsight.topology.graph import BOUNCE, NONE, UPPER, side_of

READING_S = 0.3  # chosen: how often the shadows are explained, at most
READING_WORK, READING_SHARE = MOST_WORK / 2, 0.25  # chosen: what that may take each time; and of a core
KEPT_S = 2.0  # chosen: a sighting stands for so long. Near its bar it comes and goes, and marked losses are few


class Sighted(dict[int, Sighting]):
    """Each sighted node's latest sighting."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence, self._due_at, self._seen_at = evidence, -math.inf, dict[int, float]()
        self.window = Window({}, evidence.places, evidence.sought[LOUDER])  # as it was last explained
        self.likely: set[int] = set()  # the nodes in that explanation, sighted or not

    def review(self, now: float) -> bool:
        """Whether there may be news."""
        if now < self._due_at or not (self._evidence.shadows.spans or self):
            return False
        evidence = self._evidence
        evidence.shadows.forget_old(now)
        self.window = Window(evidence.shadows.spans, evidence.places, evidence.sought[LOUDER])
        work = np.full(1, READING_WORK)
        sightings, self.likely = sightings_in(self.window, QUIET_SHARE * evidence.site.alerting.critical, work)
        self._due_at = now + max(READING_S, (READING_WORK - float(work[0])) / READING_SHARE)
        self.update(sightings)
        self._seen_at |= dict.fromkeys(sightings, now)
        for node in [node for node in self if now - self._seen_at[node] > KEPT_S]:
            del self[node], self._seen_at[node]
        return True

    def aim_of(self, node: int) -> Aim | None:
        """An aim at large probes like the lost shadows. None unless a few marked losses may make a new page of it."""
        if not (sighting := self.get(node)) or sighting.rate < self._evidence.sought[LOUDER] / 2:
            return None
        site, places, way, port = self._evidence.site, self._evidence.places, sighting.way, NONE
        for each in np.flatnonzero((sighting.causes[0]["place"] - places.of_port[:, 0]) >> 1 == 0).tolist():
            port = each if site.graph.owner[each] == node else int(site.graph.far_port[each])
            way, peer = BOUNCE if side_of(site.graph, port) == UPPER else way, site.graph.peer[port]
            states = self._evidence.links.table["state"][[port, site.graph.far_port[port]]]
            if peer < site.nodes and (self._evidence.known.faults["rate"][peer] or states.max() >= State.blocked):
                return None
        return aim_at_way(site, node, way, sighting.traffic, port)


def aim_at_way(site: Site, node: int, way: int, traffic: int, port: int = NONE) -> Aim:
    return Aim(way, SORTS * traffic + LARGE + PINNED * (way == BOUNCE or node < site.fabric.first_tor), port)
