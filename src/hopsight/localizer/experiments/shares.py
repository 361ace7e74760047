"""The experiment on switches that have stopped: does routing still send them their share of the probes?

No loopback can tell, since it is pinned and dies at a switch that is off too. So marked probes are routed to the racks
below. Hashing spreads them evenly over equal ways, and the switches that still work are the control: for each stopped
one that is still in use, as many replies die as pass one of those.
"""

from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np

from hopsight.cluster.experiments import AFTER, BEFORE, DIED, DUE, ENTIRE, LOST_PROBE, MISSED, PARTIAL, PROBES
from hopsight.localizer.experiments.gear import Gear
from hopsight.topology.graph import LOWER, NONE, UPPER, ports_of

RUN = 2  # derived: the fewest probes of one flow that tell a dead way, which takes them all, from heavy loss
MOST_LISTED = 8  # chosen


class Setting(NamedTuple):
    """Stopped switches that share their traffic, and those around them. A count holds for only one setting."""

    stopped: tuple[int, ...]
    working: tuple[int, ...]  # that share it too
    above: tuple[int, ...]  # these two have only neighbours that work. The first may be probers
    below: tuple[int, ...]
    beside: tuple[int, ...]  # all that are just below those above, if none of them works

    @classmethod
    def of(cls, gear: Gear, node: int, is_stopped: np.ndarray) -> "Setting":
        """`is_stopped` is by node."""

        def neighbours(nodes: np.ndarray, side: int) -> np.ndarray:
            found = np.unique(np.concatenate([nodes[:0], *(gear.neighbours(each, side) for each in nodes.tolist())]))
            return np.asarray(found[found < len(is_stopped)])

        lower = neighbours(alike := np.array([node]), LOWER)
        alike = neighbours(lower[:1], UPPER) if len(lower) else alike
        if len(lower) and is_stopped[alike].all() and gear.graph.level[node] > 0:  # then only probes show the shares
            lower = lower[:0]
            wider = neighbours((upper := gear.neighbours(node, UPPER))[~is_stopped[upper]][:1], LOWER)
            wider = wider[wider < gear.first_tor]
            alike = np.union1d(alike, wider[(gear.ancestors[wider] & gear.ancestors[node]).any(axis=1)])
        stopped, working = alike[is_stopped[alike]], alike[~is_stopped[alike]]
        above = (upper := neighbours(stopped, UPPER))[~is_stopped[upper]]
        beside = neighbours(above, LOWER)
        parts = stopped, working, above, lower[~is_stopped[lower]], beside[: len(beside) * is_stopped[beside].all()]
        return cls(*(tuple(part.tolist()) for part in parts))


@dataclass
class Count:
    """Of probes and replies, since `began_at`."""

    setting: Setting
    began_at: float
    sent: float = 0.0
    unrouted: float = 0.0  # that the first switch copied, and no other
    # By the neighbour above: those that got to it, and those that were last seen there.
    down: dict[int, np.ndarray] = field(default_factory=dict)
    # Replies that left a neighbour below, or if there is none, probes that left one above: those that died at once,
    # and those that passed one working switch.
    died: float = 0.0
    each: float = 0.0
    unnamed: float = 0.0  # that passed a switch which did not copy them
    looped: float = 0.0  # loopbacks that passed a ToR which copies no routed probe, and those that it did not copy
    uncopied: float = 0.0
    whole_runs: float = 0.0
    cut_runs: float = 0.0
    probes: np.ndarray = field(default_factory=lambda: np.zeros(0, LOST_PROBE))  # some that died, each way
    replies: np.ndarray = field(default_factory=lambda: np.zeros(0, LOST_PROBE))

    def add(self, gear: Gear, rows: np.ndarray, losses: np.ndarray) -> None:
        setting, level = self.setting, int(gear.graph.level[self.setting.stopped[0]])
        loops, rows = rows["counts"][rows["rack"] == NONE, BEFORE].sum(axis=0).tolist(), rows[rows["rack"] != NONE]
        self.looped, self.uncopied, losses = (
            self.looped + loops[DUE],
            self.uncopied + loops[MISSED],
            losses[losses["nic"] != NONE],
        )
        after, is_first = rows["counts"][:, AFTER], rows["hop"] == 0
        self.sent += float(rows["counts"][is_first, BEFORE, PROBES].sum())
        self.unrouted += float(after[is_first, DIED].sum())
        for upper in setting.above:
            is_there = (
                (rows["node"] == upper) & (rows["hop"] == level - 1) if level else is_first & (rows["behind"] == upper)
            )
            counts = rows["counts"][is_there, AFTER if level else BEFORE].sum(axis=0)
            self.down[upper] = self.down.get(upper, 0) + counts[[PROBES, DIED]]
        is_reply = rows["hop"] > gear.graph.level[gear.first_tor + rows["rack"]]
        is_shared = is_reply if setting.below else rows["hop"] == level - 1
        for node in {*rows["node"][is_shared].tolist()}.intersection(
            setting.below or setting.above * bool(setting.working)
        ):
            counts = after[is_there := is_shared & (rows["node"] == node)].sum(axis=0).tolist()
            self.died += counts[DIED]
            self.each += (counts[PROBES] - counts[DIED]) / self._ways_from(gear, node)
            self.whole_runs, self.cut_runs = self.whole_runs + counts[ENTIRE], self.cut_runs + counts[PARTIAL]
            unnamed = after[is_there & (rows["ahead"] == NONE)].sum(axis=0)
            self.unnamed += float(unnamed[PROBES] - unnamed[DIED])
        hops = losses["last"] >> 1
        self.probes = np.append(self.probes, losses[hops == level - 1])[-8 * MOST_LISTED :]
        self.replies = np.append(self.replies, losses[hops == losses["hops"].astype(int) - level - 2])[-MOST_LISTED:]
        self.replies = self.replies if setting.below else self.probes[-MOST_LISTED:]

    def _ways_from(self, gear: Gear, node: int) -> int:
        """Its links to the working switches, but for any that is shut."""
        ports = np.array(ports_of(gear.graph, node))
        blocked_at = gear.links["blocked_at"][[ports, gear.graph.far_port[ports]]].min(axis=0)
        is_used = np.isinf(blocked_at) | (gear.links["routed_at"][ports] > blocked_at)
        return int(np.sum(is_used & np.isin(gear.graph.peer[ports], self.setting.working))) or 1

    def going_down(self) -> tuple[float, float]:
        """The sums of `down`."""
        arrived, died = sum(self.down.values(), np.zeros(2)).tolist()
        return arrived, died
