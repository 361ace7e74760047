"""Plans and counts the loopbacks for links within one level, such as those between buildings.

Each end's probers send them, so a link stays tested while either building has one. They are large and unmarked, and
have rounds of their own: among the baseline's they would pass for tests of the switches' other ports. Their counts go
to `localizer/evidence/side_links.py`.
"""

from collections import defaultdict
from collections.abc import Callable

import numpy as np

from hopsight.cluster.messages import PROMPT, UNSENT, SideCounts
from hopsight.plan.classes import on_side_links
from hopsight.plan.rates import LOOPBACK_HEADROOM
from hopsight.plan.rounds import BOOST, SEGMENT, SWITCHES, Avoided, pick, segment
from hopsight.plan.site import Site
from hopsight.prober.rows import SLICE_S, Round
from hopsight.prober.tuning import VERIFY_SLICES
from hopsight.topology.graph import side_ports
from hopsight.topology.reach import reach_of
from hopsight.topology.routes import SIDE_PASSES

ROUND_S = VERIFY_SLICES * SLICE_S
HOME_S = 0.4  # chosen: by then a loopback is back, even from a full queue or from a building far away


def side_rate(site: Site) -> float:
    """Loopbacks a second from each end of each side link, in each class."""
    return min(LOOPBACK_HEADROOM * site.rates.needed, site.rates.large + site.rates.small) / SIDE_PASSES


class SideLinks:
    def __init__(self, site: Site, prober: int, seed: int) -> None:
        self._site, self._random, ports = site, np.random.default_rng(seed), side_ports(site.graph)
        self._name, self._reached = site.fabric.prober_names[prober], np.zeros((0, 0), bool)
        if len(ports):
            self._reached = reach_of(site.graph)
            ports = ports[self._reached[prober, site.graph.owner[ports]]]
        self._ports, self._next_slice = ports, 0
        self._has_class = on_side_links(
            site.fabric, site.probing, np.array([site.graph.owner[ports], site.graph.peer[ports]])
        )
        self._families = [traffic.family for traffic in site.probing.classes.values()]
        self._returned = defaultdict[int, set[int]](set)  # for each port, the families that have come back over it
        self._sent: list[Round] = []
        self._counts: list[SideCounts] = []

    def is_due(self, next_slice: int) -> bool:
        """Whether to plan a round. The last has then left."""
        if is_due := len(self._ports) > 0 and next_slice >= self._next_slice:
            self._next_slice = next_slice + VERIFY_SLICES
        return is_due

    def segments(self, avoided: Avoided, at_work: list[str], borrow: Callable[[float], float]) -> np.ndarray:
        """`borrow` gives what the allowance for follow-up can spare of so many probes."""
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
        segments, share = np.array(rows, SEGMENT), borrow(wanted.sum()) / max(wanted.sum(), 1e-9)
        segments["runs"] = share * wanted + self._random.random(len(rows))
        segments["key"] = self._random.integers(1 << 36, size=len(rows))
        return pick(segments, segments["runs"] > 0)

    def note_sent(self, sent: Round) -> None:
        self._sent.append(sent)

    def settle(self, was_sound: Callable[[Round], bool], now: float) -> None:
        """Call it before any round is released. One in which the prober may itself have dropped some is not counted."""
        while self._sent and now > self._sent[0].ended_at + HOME_S:
            if was_sound(sent := self._sent.pop(0)) and now < sent.ended_at + 2 * HOME_S:
                self._count(sent)

    def take_counts(self) -> tuple[SideCounts, ...]:
        counts, self._counts = tuple(self._counts), []
        return counts

    def _count(self, sent: Round) -> None:
        """The far end may end IP-in-IP in only one family, so the other's loss counts once one of it has returned."""
        names, graph, rows = self._site.fabric.names, self._site.graph, sent.plan.segments
        for row, own in zip(rows, np.split(sent.rows["state"], np.cumsum(sent.plan.counts)), strict=False):
            states = own[own != UNSENT]
            ends, lost = (names[row["first"]], names[graph.peer[row["via"]]]), int(np.count_nonzero(states < PROMPT))
            family, returned = self._families[row["traffic"]], self._returned[int(row["via"])]
            returned |= {family} if lost < len(states) else set()
            if family in returned or not returned:
                self._counts.append(SideCounts(*ends, int(row["traffic"]), len(states) - lost, lost))
