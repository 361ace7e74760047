"""Two switches that share their traffic and stop in the same moment. One may be dead and the other switched off.

Without egress copies from above, nothing shows which one a lost routed probe was sent to. If one is off, as many die
as pass each of the switches that still work; if both are dead, twice as many. Until that shows, neither can be named.
But if one was in maintenance as they stopped, that is the one that is off.
"""

import math
from collections.abc import Container, Iterator

import numpy as np

from hopsight.localizer.evidence.links import Links
from hopsight.localizer.evidence.places import LEAVING, RUNS, Places
from hopsight.localizer.tuning import ACTIVE_S, FEW, RECENT_S, SHUT_S, SILENT_S
from hopsight.messages import PINNED
from hopsight.site import Site
from hopsight.topology.fabric import EGRESS_ALL
from hopsight.topology.graph import LOWER, NONE, UPPER, ports_of, side_of

Pair = tuple[int, int]
BOTH_DEAD = 1.7  # measured: for each run that is counted as passing, 1.2 die if one is off, and 2.4 if both are dead


class Twins:
    def __init__(self, site: Site, links: Links, places: Places, now: float) -> None:
        self._site, self._links, self._places, self._reviewed_at = site, links, places, now
        # Fading: the routed runs that have died on their way to each pair, and that passed one working switch;
        # and `_passed_lately` at the last review.
        self._runs: dict[Pair, np.ndarray] = {}
        self.both_dead: set[Pair] = set()
        self.in_doubt: list[Pair] = []
        self.in_maintenance: Container[str] = ()
        self._worked_on: dict[Pair, list[int]] = {}  # those of each that were in maintenance as they stopped
        self.off: dict[int, int] = {}  # by the switch that is taken for dead: its twin
        self.losing_at = np.full(site.nodes, -np.inf)  # when each was last of a pair that may not both have been off

    def nodes(self) -> list[int]:
        return [node for pair in self.in_doubt for node in pair]

    def losing(self) -> list[Pair]:
        """Of those in doubt, the ones that are not both merely off."""
        return [pair for pair in self.in_doubt if self._runs[pair][0] > max(self._runs[pair][1] / 2, FEW)]

    def twin_of(self, node: int) -> int:
        """Of one that is taken for dead; or else NONE."""
        return next((sum(pair) - node for pair in self.both_dead if node in pair), self.off.get(node, NONE))

    def may_have_gone_to(self, twin: int, rows: np.ndarray) -> np.ndarray:
        """For each loss: whether that was its next hop, or could have been."""
        graph, every = self._site.graph, np.arange(len(rows))
        last = rows["path"][every, rows["seen_at"]]
        ahead = rows["path"]["node"][every, np.minimum(rows["seen_at"] + 1, rows["hops"] - 1)]
        facing = [2 * graph.peer[port] + 1 - side_of(graph, port) for port in ports_of(graph, twin)]
        return np.asarray((ahead == twin) | ((ahead == NONE) & np.isin(2 * last["node"] + (last["way"] & 1), facing)))

    def review(self, now: float) -> None:
        """Before that of the links, which clears their counts."""
        seconds, self._reviewed_at, table, runs = now - self._reviewed_at, now, self._links.table, {}
        for pair, working in self._pairs():
            down, lately = self._links_down_to([*pair]), self._passed_lately(pair[0], working, now)
            runs[pair] = np.array([0, 0, lately])
            if (before := self._runs.get(pair)) is None:
                self._worked_on[pair] = self._stopped_in_maintenance(pair)
                continue
            news = table["dying"][down].sum(), max(lately - before[2] * math.exp(-seconds / RECENT_S), 0)
            runs[pair][:2] = dying, passed = before[:2] * math.exp(-seconds / SILENT_S) + news
            if dying > max(BOTH_DEAD * passed, passed + FEW * math.sqrt(dying + passed)):
                self.both_dead.add(pair)
        self._runs, self.both_dead = runs, self.both_dead & runs.keys()
        self._worked_on = {pair: self._worked_on[pair] for pair in runs}
        self.in_doubt = [pair for pair in runs if pair not in self.both_dead]
        self._settle(now)
        self.losing_at[[node for pair, (dying, passed, _) in runs.items() if dying >= passed / 2 for node in pair]] = (
            now
        )

    def _stopped_in_maintenance(self, pair: Pair) -> list[int]:
        """If they were never seen to work, the work may be on one that died long ago."""
        has_worked = all(self._links.table["passed_at"][self._links_down_to([node])].max() > 0 for node in pair)
        return [node for node in pair if has_worked and self._site.name_of(node) in self.in_maintenance]

    def _settle(self, now: float) -> None:
        """Once there has been time to show that both are dead. The other's links are then judged as any are."""
        before, self.off = self.off, {}
        for pair in [pair for pair in self.in_doubt if len(self._worked_on[pair]) == 1]:
            [off], stopped_at = self._worked_on[pair], self._links.table["died_at"][self._links_down_to([*pair])].min()
            other = sum(pair) - off
            if other in before or (pair in self.losing() and 2 * SHUT_S < now - stopped_at < ACTIVE_S):
                self.off[other] = off
                self.in_doubt.remove(pair)
                self._links.note_off(off)

    def _pairs(self) -> Iterator[tuple[Pair, list[int]]]:
        """Each with the switches that share its traffic and still work, if any do."""
        stopped_at = self._stopped()
        for node, at in stopped_at.items() if len(stopped_at) > 1 else ():
            alike = self._alike(node)
            twins = [each for each in alike if abs(stopped_at.get(each, math.inf) - at) < RECENT_S / 2]
            working = [each for each in alike if each not in stopped_at]
            if len(twins) == 2 and node == twins[0] and working:
                yield (node, twins[1]), working

    def _stopped(self) -> dict[int, float]:
        """When loopbacks began to die on their way to each switch that none now reaches."""
        graph, fabric, table, found = self._site.graph, self._site.fabric, self._links.table, {}
        ports = self._links.troubled
        nodes = np.unique(graph.peer[ports[graph.level[graph.peer[ports]] > graph.level[graph.owner[ports]]]])
        for node in nodes[(nodes < fabric.first_tor) & (graph.level[nodes] > 0)].tolist():
            down = self._links_down_to([node])
            if (table["deaths"][down] > 0).all() and (fabric.egress[graph.owner[down]] != EGRESS_ALL).all():
                found[node] = float(table["died_at"][down].min())
        return found

    def _links_down_to(self, nodes: list[int]) -> np.ndarray:
        graph = self._site.graph
        return graph.far_port[[port for node in nodes for port in ports_of(graph, node, UPPER)]]

    def _alike(self, node: int) -> list[int]:
        """With itself: those over which a switch above it spreads the same probes."""
        graph, ancestors = self._site.graph, self._links.ancestors
        beside = np.unique(graph.peer[ports_of(graph, graph.owner[self._links_down_to([node])[0]], LOWER)])
        return list(beside[(ancestors[beside] & ancestors[node]).any(axis=1)].tolist())

    def _passed_lately(self, node: int, working: list[int], now: float) -> float:
        """The routed runs that the switches above that one have sent to one of those, fading over RECENT_S."""
        graph, places, ports = self._site.graph, self._places, self._links_down_to(working)
        ports = ports[np.isin(graph.owner[ports], graph.owner[self._links_down_to([node])])]
        rates = places.rates(places.of_port[ports, 0] + LEAVING, now)
        return RECENT_S * float(rates[:, np.arange(rates.shape[1]) & PINNED == 0, RUNS].sum()) / len(working)
