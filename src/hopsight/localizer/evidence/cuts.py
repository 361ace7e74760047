"""Places beyond which no routed probe gets any more, so that whole pods are cut off.

All their hosts are then silent, and a probe for a silent host is ordinarily evidence against no switch. But hosts do
not explain why its copies keep ending far above them. Nor does gear that is off: routing would not send it that way.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from hopsight.base.jit import kernel
from hopsight.cluster.messages import SILENT_HOST, UNMARKED
from hopsight.localizer.evidence.losses import take
from hopsight.localizer.evidence.mirrors import Mirrors
from hopsight.localizer.tuning import SILENT_S
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, ports_of

LISTED = 8  # chosen: lost probes that an alert lists
LEAST_PROBES = 40  # chosen: far more than missing copies could end in one place, while no copy came from beyond it
BREAK_S = SILENT_S / 2  # derived: three rounds of the census


@dataclass
class Ending:
    """Probes for silent hosts that have kept ending in one place."""

    since: float
    until: float
    probes: float
    rows: np.ndarray  # the latest

    def is_lasting(self, now: float) -> bool:
        return self.probes >= LEAST_PROBES and self.until > max(self.since + BREAK_S, now - BREAK_S)


class Cuts:
    def __init__(self, site: Site, mirrors: Mirrors, now: float) -> None:
        self._site, self._mirrors, self._began_at = site, mirrors, now
        self._last_seen: dict[int, Ending] = {}  # by the switch that last copied them
        self._bound_for: dict[int, Ending] = {}  # by their next switch, if that is known and above the racks
        self._seen_at = np.full(site.nodes, -np.inf)  # when one last ended at each
        self.ends: dict[int, Ending] = {}  # the switches at which they end, and below which nothing passes any switch
        self.beyond: set[int] = set()  # the switches just below those
        self.eating: set[int] = set()  # switches that they are sent to and that copy none, with nothing passing below

    def add(self, rows: np.ndarray, now: float) -> None:
        if not len(which := _ended_short(self._site.graph, self._mirrors.passed_at, now - BREAK_S, rows)):
            return
        nodes, seen_at = rows["path"]["node"], rows["seen_at"]
        for endings, step in ((self._last_seen, 0), (self._bound_for, 1)):
            places = nodes[which, seen_at[which] + step]
            for node in {*places[(places != NONE) & (places < self._site.fabric.first_tor)].tolist()}:
                own, ending = which[places == node], endings.setdefault(node, Ending(now, now, 0.0, rows[:0]))
                ending.probes += float(rows["loss"]["probes"][own].sum())
                ending.until = now
                if not step and (len(ending.rows) < LISTED or node in self.ends):
                    ending.rows = np.concatenate([ending.rows, take(rows, own[-LISTED:])])[-LISTED:]
        self._seen_at[nodes[which, seen_at[which]]] = now

    def review(self, would_show_death: Callable[[], np.ndarray], late_reply_at: np.ndarray, now: float) -> None:
        """Finds the cuts. A late reply shows that its ToR forwards, though it makes no copies. Both arrays are by
        node."""
        for endings in (self._last_seen, self._bound_for):
            for node in [node for node, ending in endings.items() if ending.until < now - SILENT_S]:
                del endings[node]
        alive_at = {
            node: max(self._mirrors.passed_at[below].max(), late_reply_at[below].max(), self._began_at)
            for node in (*self._last_seen, *self._bound_for)
            if len(below := self.below(node))
        }
        dark = {node for node, at in alive_at.items() if at < now - SILENT_S}
        self.ends = {node: it for node, it in self._last_seen.items() if node in dark and it.is_lasting(now)}
        self.beyond = {lower for node in self.ends for lower in self.below(node).tolist()}
        self.eating = {
            node
            for node, it in self._bound_for.items()
            if node in dark and it.is_lasting(now) and would_show_death()[node]
            if self._seen_at[node] < alive_at[node] + BREAK_S  # or only its mirror has stopped since
        }

    def below(self, node: int) -> np.ndarray:
        graph = self._site.graph
        peers = graph.peer[(ports := ports_of(graph, node, LOWER)).start : ports.stop]
        return np.asarray(peers[peers < len(self._site.fabric)])


@kernel
def _ended_short(graph, passed_at, since, rows):
    """The marked probes for silent hosts that did not get to their ToR, which nothing has passed since then. Those for
    a rack that is off end at the first switch, whose neighbours go on passing others, and are left out."""
    is_short = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        path, seen_at, at_tor = row["path"], row["seen_at"], row["loss"]["outward_hops"]
        if row["loss"]["flags"] & (SILENT_HOST | UNMARKED) != SILENT_HOST or not 0 < seen_at < at_tor:
            continue
        side, is_unnamed = 2 * path[seen_at]["node"] + LOWER, path[seen_at + 1]["node"] == NONE
        is_short[number] = side > 0 and passed_at[path[at_tor]["node"]] < since
        for port in range(graph.sides[side], graph.sides[side + 1] * (is_short[number] and is_unnamed)):
            if passed_at[graph.peer[port]] >= since:
                is_short[number] = False
                break
    return np.flatnonzero(is_short)
