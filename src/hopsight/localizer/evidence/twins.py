"""Two switches that share their traffic and stop in the same moment. One may be dead and the other switched off.

Without egress copies from above, nothing shows which one a lost routed probe was sent to. If one is off, as many die
as pass each of the switches that still work; if both are dead, twice as many. Until that shows, neither can be named.
If they stopped a little apart, and routed probes were dying before the second did, then the first is dead and
only the second waits for the count. If they stopped long apart nothing waits, but the count goes on: it is all that can
show that the one which was off has come back dead.
"""

import math
from collections.abc import Iterable, Iterator

import numpy as np

from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.links import Links
from hopsight.localizer.evidence.losses import last_hops, next_hops
from hopsight.localizer.evidence.places import ENTERING, LEAVING, RUNS, Places
from hopsight.localizer.evidence.pods import TOLD_S
from hopsight.localizer.tuning import DEAD_ODDS, LEAST_EVENTS, RECENT_S, SHUT_S, SIGMAS, SILENT_S
from hopsight.plan.site import Site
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
        self.stopped_at: dict[int, float] = {}
        self.not_off: list[int] = []  # of those that stopped long apart: so many die that routing must be using both
        self._apart, self._both_used = set[Pair](), set[Pair]()
        self._dead_since: dict[int, float] = {}  # the review in which a link to each that has stopped first read dead
        self._may_be_off: dict[Pair, list[int]] = {}  # of each, by the order in which they stopped
        self._waiting: list[int] = []  # those that stopped just after their twin died, and those of `_left_at`
        self._left_at: dict[int, float] = {}  # when it or its twin came back, if the two were in doubt until then

    def nodes(self) -> list[int]:
        return [node for pair in self.in_doubt for node in pair] + self._waiting

    def losing(self) -> list[Pair]:
        """The pairs in doubt at which routed probes are dying, so that they are not both merely off."""
        return [pair for pair in self.in_doubt if self._runs[pair][0] > max(self._runs[pair][1] / 2, LEAST_EVENTS)]

    def twin_of(self, node: int) -> int:
        """The other switch of a pair that are both taken for dead; otherwise NONE."""
        return next((sum(pair) - node for pair in self.both_dead if node in pair), NONE)

    def may_have_gone_to(self, twin: int, rows: np.ndarray) -> np.ndarray:
        """For each loss: whether that was its next hop, or could have been."""
        graph, last, ahead = self._site.graph, last_hops(rows), next_hops(rows)["node"]
        facing = [2 * graph.peer[port] + 1 - side_of(graph, port) for port in ports_of(graph, twin)]
        return np.asarray((ahead == twin) | ((ahead == NONE) & np.isin(2 * last["node"] + (last["way"] & 1), facing)))

    def review(self, now: float) -> None:
        """Brings the pairs up to date. Call it before `Links.review`, which clears the counts that it reads."""
        self.stopped_at = stopped_at = self._stopped()
        self._note_dead(stopped_at)
        self._judge_afresh(now)
        seconds, self._reviewed_at, table, runs = now - self._reviewed_at, now, self._links.table, {}
        apart = set[Pair]()
        for pair, working, is_together in self._pairs(stopped_at):
            apart |= set() if is_together else {pair}
            down, lately = self._links_down_to([*pair]), self._passed_lately(pair[0], working, now)
            runs[pair] = np.array([0, 0, lately])
            if (before := self._runs.get(pair)) is None or is_together == (pair in self._apart):
                self._may_be_off[pair] = self._by_order(pair, stopped_at) * is_together
                self._keep_first_claim(pair)
                continue
            news = table["dying"][down].sum(), max(lately - before[2] * math.exp(-seconds / RECENT_S), 0)
            runs[pair][:2] = dying, passed = before[:2] * math.exp(-seconds / SILENT_S) + news
            if dying > max(BOTH_DEAD * passed, passed + SIGMAS * math.sqrt(dying + passed)):
                (self.both_dead if is_together else self._both_used).add(pair)
            elif dying < BOTH_DEAD * passed:
                self._both_used.discard(pair)
        self._runs, self.both_dead, self._both_used = runs, self.both_dead & runs.keys(), self._both_used & apart
        self.not_off, self._apart = [node for pair in self._both_used for node in pair], apart
        self._may_be_off = {pair: self._may_be_off[pair] for pair in runs}
        together = [pair for pair in runs if len(self._may_be_off[pair]) == 2]
        self.in_doubt = [pair for pair in together if pair not in self.both_dead]
        later = [(pair, node) for pair in runs.keys() - {*together} - self.both_dead for node in self._may_be_off[pair]]
        self._waiting = [node for pair, node in later if self._may_all_be_twins(pair, node, now)] + [*self._left_at]

    def _may_all_be_twins(self, pair: Pair, second: int, now: float) -> bool:
        """Whether the one that died first may account for all the routed probes that die. The second's own links cannot
        say: no copy shows which of the two a probe was sent to, so the deaths that they count are guesses."""
        ports = self._site.graph.far_port[ports_of(self._site.graph, sum(pair) - second)]
        is_still_dead = (self._links.table["state"][ports[ports != NONE]] == State.dead).any()
        dying, passed = self._runs[pair][:2]
        return bool(now - self.stopped_at[second] < SILENT_S or (is_still_dead and dying < BOTH_DEAD * passed))

    def _keep_first_claim(self, pair: Pair) -> None:
        """Keeps the links of a twin that is known to have died first from seeming avoided. One may seem avoided, since
        its deaths are told of late, and all later ones would then be put on the second switch."""
        if len(self._may_be_off[pair]) == 1:
            table, ports = self._links.table, self._links_down_to([sum(pair) - self._may_be_off[pair][0]])
            ports = ports[table["state"][ports] != State.shut]
            table["odds"][ports] = table["odds"][ports].clip(min=0)

    def _judge_afresh(self, now: float) -> None:
        """Resets the evidence on the links of two switches that stopped together, once one is back. The deaths that
        made a switch's links read as dead may all have been its twin's. So once either is back they are forgotten, with
        those that are still to be told of."""
        graph, table = self._site.graph, self._links.table
        for pair in self.in_doubt:
            if not self.stopped_at.keys() >= {*pair}:
                self._left_at |= dict.fromkeys(pair, now)
        self._left_at = {node: at for node, at in self._left_at.items() if now < at + TOLD_S}
        for node in self._left_at:
            ports = np.append(ports_of(graph, node), graph.far_port[ports_of(graph, node)])
            table["odds"][ports] = table["odds"][ports].clip(max=0)
            table["state"][ports[table["state"][ports] == State.dead]] = State.blocked

    def _note_dead(self, stopped: Iterable[int]) -> None:
        states, before = self._links.table["state"], self._dead_since
        dead = [node for node in stopped if node in before or (states[self._links_down_to([node])] == State.dead).any()]
        self._dead_since = {node: before.get(node, self._reviewed_at) for node in dead}

    def _by_order(self, pair: Pair, stopped_at: dict[int, float]) -> list[int]:
        """Which of the pair must wait for the count. Neither, if routing was seen to go round the first."""
        first, second = sorted(pair, key=stopped_at.__getitem__)
        if (apart_s := stopped_at[second] - stopped_at[first]) < RECENT_S / 2:
            return [*pair]
        if self._dead_since.get(first, math.inf) < stopped_at[second] + RECENT_S / 2:  # no death is told of sooner
            return [second]
        was_avoided = (self._links.table["odds"][self._links_down_to([first])] < -DEAD_ODDS / 2).any()
        return [] if was_avoided or apart_s > SHUT_S else [*pair]

    def _pairs(self, stopped_at: dict[int, float]) -> Iterator[tuple[Pair, list[int], bool]]:
        """Each stopped pair, the working switches that share its traffic, and whether it stopped at once."""
        for node, at in stopped_at.items() if len(stopped_at) > 1 else ():
            alike = self.alike(node)
            apart_s = {each: abs(stopped_at[each] - at) for each in alike if each in stopped_at}
            within_s = 2 * SHUT_S if len(apart_s) == 2 else RECENT_S / 2
            twins = [each for each in apart_s if apart_s[each] < within_s]
            working = [each for each in alike if each not in stopped_at]
            if len(twins) == 2 and node == twins[0] and working:
                yield (node, twins[1]), working, True
            elif len(apart_s) == 2 and node == min(apart_s) and working:
                yield (node, max(apart_s)), working, False

    def _stopped(self) -> dict[int, float]:
        """When loopbacks began to die on their way to each switch that none now reaches."""
        graph, fabric, table, found = self._site.graph, self._site.fabric, self._links.table, {}
        ports = self._links.troubled
        is_down = graph.level[graph.peer[ports]] > graph.level[graph.owner[ports]]
        nodes = np.unique(graph.peer[ports[is_down]])
        first_links = table[graph.far_port[graph.sides[2 * nodes]]]  # most switches with a troubled link pass on others
        for node in nodes[(nodes < fabric.first_tor) & (first_links["deaths"] > 0)].tolist():
            down = self._links_down_to([node])
            has_copies = graph.level[node] > 0 and (fabric.egress[graph.owner[down]] == EGRESS_ALL).any()
            if (table["deaths"][down] > 0).all() and not has_copies:
                found[node] = float(table["died_at"][down].min())
        return found

    def _links_down_to(self, nodes: list[int]) -> np.ndarray:
        graph = self._site.graph
        return graph.far_port[[port for node in nodes for port in ports_of(graph, node, UPPER)]]

    def alike(self, node: int) -> list[int]:
        """The switches over which one above this spreads the same probes, itself included."""
        graph, ancestors = self._site.graph, self._links.ancestors
        beside = np.unique(graph.peer[ports_of(graph, graph.owner[self._links_down_to([node])[0]], LOWER)])
        beside = beside[beside < len(ancestors)]  # a shallow rack's ToR shares its probes with no leaf
        return list(beside[(ancestors[beside] & ancestors[node]).any(axis=1)].tolist())

    def _passed_lately(self, node: int, working: list[int], now: float) -> float:
        """The routed runs that the switches above that one have sent to one of those, fading over RECENT_S."""
        graph, places, ports = self._site.graph, self._places, self._links_down_to(working)
        ports = ports[np.isin(graph.owner[ports], graph.owner[self._links_down_to([node])])]
        is_top = graph.level[node] == 0  # a prober's probes are counted only at the far end of its links
        counted = places.of_port[graph.far_port[ports], 0] + ENTERING if is_top else places.of_port[ports, 0] + LEAVING
        return RECENT_S * float(places.summed_rates(counted, RUNS, now, pinned=False).sum()) / len(working)
