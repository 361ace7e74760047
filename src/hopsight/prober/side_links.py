"""Plans and counts the loopbacks for links within one level, such as those between buildings.

Each end's probers send them, so a link stays tested while either building has one. They are large and unmarked, and
have rounds of their own: among the baseline's they would pass for tests of the switches' other ports. Their counts go
to `localizer/evidence/side_links.py`.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import Self

import numpy as np

from hopsight.cluster.messages import PROMPT, UNSENT, SideCounts
from hopsight.plan.classes import on_side_links
from hopsight.plan.rates import LOOPBACK_HEADROOM, counted_rate
from hopsight.plan.rounds import BOOST, SWITCHES, Avoided, segment
from hopsight.plan.site import Site
from hopsight.prober.counted_rounds import ROUND_S, CountedRounds
from hopsight.prober.rows import Round
from hopsight.topology.graph import side_ports
from hopsight.topology.reach import reach_of
from hopsight.topology.routes import SIDE_PASSES

HOME_S = 0.4  # chosen: by then a loopback is back, even from a full queue or from a building far away
Ends = tuple[str, str]  # of a link: the switch that a loopback crosses it from, and its peer


def side_rate(site: Site) -> float:
    """Loopbacks a second from each end of each side link, in each class."""
    return counted_rate(site.promise, site.rates, LOOPBACK_HEADROOM) / SIDE_PASSES


class SideLinks(CountedRounds[SideCounts]):
    def __init__(self, site: Site, prober: int, seed: int) -> None:
        ports, self._reached = side_ports(site.graph), np.zeros((0, 0), bool)
        if len(ports):
            self._reached = reach_of(site.graph)
            ports = ports[self._reached[prober, site.graph.owner[ports]]]
        super().__init__(site, prober, seed, len(ports) > 0, HOME_S)
        self._ports = ports
        self._has_class = on_side_links(
            site.fabric, site.probing, np.array([site.graph.owner[ports], site.graph.peer[ports]])
        )
        self._families = [traffic.family for traffic in site.probing.classes.values()]
        self._returned = defaultdict[Ends, set[int]](set)  # the families that have come back over each link
        self._earlier: dict[int, list[Ends]] = {}  # by round of an earlier topology: each segment's link

    def take_over(self, old: Self) -> None:
        super().take_over(old)
        self._returned, self._earlier = old._returned, {sent.first: old._links_of(sent) for sent in self._sent}

    def _links_of(self, sent: Round) -> list[Ends]:
        if sent.first in self._earlier:
            return self._earlier[sent.first]
        names, peer = self._site.fabric.names, self._site.graph.peer
        return [(names[row["first"]], names[peer[row["via"]]]) for row in sent.plan.segments]

    def segments(self, avoided: Avoided, at_work: list[str], borrow: Callable[[float], float]) -> np.ndarray:
        site, graph, names = self._site, self._site.graph, self._site.fabric.prober_names
        ends = np.array([graph.owner[self._ports], graph.peer[self._ports]])
        is_spoilt = np.logical_or(*np.isin(ends, avoided.switches + avoided.spared))
        links, classes = np.nonzero(self._has_class & ~is_spoilt[:, None])
        ports = self._ports[links]
        senders = self._reached[np.isin(names, [*at_work, self._name])][:, graph.owner[ports]].sum(axis=0)
        wanted = ROUND_S * side_rate(site) / senders
        rows = [
            segment(SWITCHES, graph.owner[port], 0, purpose=BOOST, marked=False, traffic=traffic, large=True, via=port)
            for port, traffic in zip(ports, classes.tolist(), strict=True)
        ]
        return self._afforded(rows, wanted, borrow)

    def _count(self, sent: Round) -> None:
        """Counts a round's loopbacks over each side link. The far end may end IP-in-IP in only one family, so the
        other's loss counts once one of it has returned."""
        by_segment = np.split(sent.rows["state"], np.cumsum(sent.plan.counts))
        for row, ends, own in zip(sent.plan.segments, self._links_of(sent), by_segment, strict=False):
            states = own[own != UNSENT]
            lost = int(np.count_nonzero(states < PROMPT))
            family, returned = self._families[row["traffic"]], self._returned[ends]
            returned |= {family} if lost < len(states) else set()
            if family in returned or not returned:
                self._counts.append(SideCounts(*ends, int(row["traffic"]), len(states) - lost, lost))
