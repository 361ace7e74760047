"""What a cell tells the others of its switches, and what it makes of their word.

A loud fault must not stay unknown: when copies go missing, some of its losses seem to be other switches'. So while a
cell is not heard from, the others try its switches themselves, though they never name them.
"""

import math
from collections.abc import Iterator

import numpy as np

from hopsight.cluster.messages import SORTS
from hopsight.cluster.shared import Referral, Shared, SharedFault
from hopsight.localizer.evidence.known import FAULT, is_hit
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.places import ALL, BY_CHIP, BY_PORT, BY_SIDE, BY_WHOLE_CHIP, SIDE, WAY, side_at
from hopsight.localizer.inference.elsewhere import is_narrow
from hopsight.localizer.search.streams import SHORT_RUN
from hopsight.localizer.search.trial import Aim
from hopsight.localizer.watch import Watch
from hopsight.plan.rounds import SEGMENT, SWITCHES, segment
from hopsight.topology.folding import Folding
from hopsight.topology.graph import NONE, UPPER, WAYS, ports_of, side_of
from hopsight.topology.side_links import all_ports_of

REPEAT_S, LIFE_S = 0.5, 2.0  # chosen: word is repeated so often, and outlasts a standby's taking over
LINK_TEST_RUNS = 4  # chosen: a second, over a link that another cell has found blocked


class Sharing:
    def __init__(self, watch: Watch, folding: Folding, folded: np.ndarray) -> None:
        """Keeps `folded` up to date, which is `TruePaths.faults`."""
        self._folded, folded[:] = folded, 0
        self._watch, self._evidence, self._folding = watch, watch.evidence, folding
        self._graph, self._first_tor = watch.evidence.site.graph, watch.evidence.site.fabric.first_tor
        graph, is_link = self._graph, self._graph.far_port != NONE
        self._is_told = (np.arange(len(graph.level)) < self._first_tor) | (graph.level < 0)
        self._is_told[graph.peer[is_link & ~folding.owned[graph.owner]]] = True  # a ToR may be straight under a spine
        self._is_told &= folding.owned
        self._heard: dict[int, tuple[Shared, float]] = {}
        self._nothing, self._told = Shared(folding.cell, [], [], [], [], []), dict[range, Shared]()
        self._told_at, self._changes, self._checked_at = -math.inf, 0, math.inf
        cells = folding.cells
        self._cell_of = np.append(cells.of_switch[folding.switches], np.zeros(len(folding.fleet.prober_names), int))
        # A cell of pods hears from another only when that has a fault.
        self._expected = {*range(len(cells) if folding.cell < cells.uppers else cells.uppers)} - {folding.cell}
        self._silent: set[int] = set()

    def news(self, far_ends: list[int], now: float) -> list[tuple[Shared, range]]:
        """Messages, and the cells for each. `far_ends` are those of its lossy links that no alert names."""
        trials, nodes, graph = self._watch.trials, self._folding.nodes, self._graph
        if now < self._told_at + REPEAT_S and self._changes == trials.changes:
            return []
        is_due, self._changes, faults = now >= self._told_at + REPEAT_S, trials.changes, self._evidence.known.faults
        ports = self._evidence.links.having(State.blocked, State.shut, State.dead)
        ends = np.sort([graph.owner[ports], graph.peer[ports]], axis=0)[::-1]
        ends = ends[:, (ends[0] < self._first_tor) & self._is_told[ends].any(axis=0)]
        shared = Shared(
            self._folding.cell,
            self._in_fleet(faults.compress(self._folding.owned & (faults["rate"] > 0))),
            sorted({(lower, upper) for lower, upper in nodes[ends].T.tolist()}),
            [int(nodes[node]) for node in self._watch.dispatcher.avoided.spared if self._is_told[node]],
            sorted({int(nodes[n]) for n in (*far_ends, *self._beside_unseen(now)) if not self._folding.owned[n]}),
            [
                Referral(int(nodes[node]), int(nodes[graph.peer[aim.port]]), aim.way, aim.cell)
                for node, aim in trials.referred.items()
            ],
            tuple(int(nodes[node]) for node in self._watch.dispatcher.needing_copies if self._is_told[node]),
        )
        trials.referred.clear()
        cells, for_pods = self._folding.cells, shared
        if self._folding.cell >= cells.uppers:  # other pods' probes meet only its leaves
            leaves = [fault for fault in shared.faults if fault.switch < self._folding.fleet.first_tor]
            for_pods = self._nothing._replace(faults=leaves)
        told, self._told = self._told, {range(cells.uppers): shared, range(cells.uppers, len(cells)): for_pods}
        self._told_at = now if is_due else self._told_at
        return [
            (message, to)
            for to, message in self._told.items()
            if message != told.get(to, self._nothing) or (is_due and (message is shared or message.faults))
        ]

    def _in_fleet(self, faults: np.ndarray) -> list[SharedFault]:
        """It changes `faults`, which must be a copy."""
        peers, switches = [*map(self._peers_of, faults)], self._folding.nodes[faults["node"]].tolist()
        faults["place"] -= self._evidence.places.first[faults["node"]]
        return [*map(SharedFault, switches, peers, map(list, faults.tolist()))]

    def _peers_of(self, fault: np.void) -> list[int]:
        """The fleet's numbers for the far ends of a faulty link or chip."""
        if not is_narrow(fault):
            return []
        own = all_ports_of(self._graph, int(fault["node"]))
        ports = own[(self._evidence.places.of_port[own] == fault["place"] - (fault["slot"] & 1)).any(axis=1)]
        return [*self._folding.nodes[self._graph.peer[ports[self._graph.far_port[ports] != NONE]]].tolist()]

    def _beside_unseen(self, now: float) -> Iterator[int]:
        """The neighbours of each losing switch that sends no copies. What is lost at a switch that sends no copies may
        be lost on a link, by its other end."""
        for node, trial in self._watch.trials.items():
            is_losing = node < self._first_tor and (trial.fault is not None or trial.is_doubted)
            if is_losing and not self._evidence.mirrors.is_heard(now, node) and not self._evidence.is_dead(now, node):
                yield from self._graph.peer[all_ports_of(self._graph, node)].tolist()

    def hear(self, shared: Shared, now: float) -> None:
        before, trials = self._heard.get(shared.cell, (self._nothing,))[0], self._watch.trials
        self._heard[shared.cell] = shared, now
        if shared.tried != before.tried:
            tried = {switch for word, _ in self._heard.values() for switch in word.tried}
            self._watch.dispatcher.tried_elsewhere = self._here(tried)
        if shared.cell in self._silent:
            self._cover_for(self._silent - {shared.cell})
        old, new = ({fault.switch: fault for fault in word.faults} for word in (before, shared))
        for switch in sorted(switch for switch in old | new if old.get(switch) != new.get(switch)):
            node, fault = int(self._folding.node_of[switch]), new.get(switch)
            if self._folding.is_stand_in[node]:
                self._folded[switch] = _folded(fault, self._evidence.site.classes) if fault else 0
            else:
                trials.note_foreign(node, self._in_cell(node, fault) if fault else None, now)
        for switch, peer, way, sort in shared.referrals:
            if self._folding.owned[node := int(self._folding.node_of[switch])]:
                for port in self._ports_to(node, [peer])[:1].tolist():
                    trials.take_referral(node, Aim(way, sort, port), now)

    def forget_old(self, now: float) -> None:
        """Forgets what the other cells said too long ago. Call it at every tick. At first, the others get as long to be
        heard from as their word lasts."""
        self._checked_at = min(self._checked_at, now + LIFE_S)
        if now < self._checked_at + REPEAT_S / 2:
            return
        self._checked_at = now
        for cell in [cell for cell, (_, at) in self._heard.items() if now - at > LIFE_S]:
            self.hear(self._nothing._replace(cell=cell), now)
            del self._heard[cell]
        if (silent := self._expected - self._heard.keys()) != self._silent:
            self._cover_for(silent)

    def _cover_for(self, cells: set[int]) -> None:
        trials, self._silent = self._watch.trials, cells
        trials.may_try = self._folding.owned | (np.isin(self._cell_of, [*cells]) & ~self._folding.is_stand_in)
        for node in [node for node in trials if not trials.may_try[node]]:
            trials.end(node)

    def _here(self, switches: set[int]) -> list[int]:
        """The numbers of those that this cell has as themselves."""
        nodes = self._folding.node_of[sorted(switches)]
        return list(nodes[~self._folding.is_stand_in[nodes]].tolist())

    def _ports_to(self, node: int, peers: list[int]) -> np.ndarray:
        ports = all_ports_of(self._graph, node)
        return np.asarray(ports[np.isin(self._graph.peer[ports], self._here({*peers}))])

    def _in_cell(self, node: int, shared: SharedFault) -> np.void | None:
        """Another cell's fault in this cell's numbers; None if it is on links that this cell does not have. Of a line
        chip it may have one port, or a whole side."""
        places, fault = self._evidence.places, np.array([tuple(shared.fields)], FAULT)[0]
        fault["node"], fault["place"] = node, fault["place"] + places.first[node]
        if is_narrow(fault):
            if not len(ports := self._ports_to(node, shared.peers)):
                return None
            port, stage = int(ports[0]), int(fault["slot"]) & 1
            by_kind = dict(zip((BY_PORT, BY_CHIP, BY_WHOLE_CHIP), places.of_port[port].tolist(), strict=True))
            by_kind[BY_SIDE] = places.first[node] + SIDE + stage + side_of(self._graph, port)
            if by_kind[kind := int(fault["slot"]) - stage] == NONE:
                kind = BY_PORT if len(ports) == 1 else BY_SIDE
            fault["slot"], fault["place"] = kind + stage, by_kind[kind] + stage
            fault["port"] = port if kind == BY_PORT else NONE
        return fault

    def link_tests(self) -> np.ndarray:
        """Loopbacks for the links that other cells have found blocked. Loopbacks go round a link once any cell has
        found it blocked. This one must then send its own to see that."""
        graph, deaths, rows = self._graph, self._evidence.links.table["deaths"], []
        node_of, is_stand_in = self._folding.node_of, self._folding.is_stand_in
        for shared, _ in self._heard.values():
            ends = node_of[np.array(shared.blocked, int).reshape(-1, 2)]
            for lower, upper in ends[~is_stand_in[ends[:, 0]]].tolist():
                ports = ports_of(graph, lower, UPPER)
                port = ports.start + int(graph.peer[ports.start : ports.stop].searchsorted(upper))
                if not deaths[port] + deaths[graph.far_port[port]]:
                    rows.append(segment(SWITCHES, lower, LINK_TEST_RUNS, run=SHORT_RUN, visits=1, via=port))
        return np.array(rows, SEGMENT)

    def spared(self) -> list[int]:
        return self._here({switch for shared, _ in self._heard.values() for switch in shared.spared})

    def unsound(self) -> list[int]:
        """The cell's own switches that are not healthy, for a link to another cell that nobody answers for yet."""
        graph, owned, ports = self._graph, self._folding.owned, self._watch.surveyor.lossy_links.lossy
        ends = np.array([graph.owner[ports], graph.peer[ports]])
        is_open = (~owned[ends] & (self._evidence.known.faults["rate"][ends] == 0)).any(axis=0)
        told = self._here({switch for shared, _ in self._heard.values() for switch in shared.unsound})
        return [node for node in (*told, *ends[:, is_open].ravel().tolist()) if owned[node]]


def _folded(shared: SharedFault, classes: int) -> tuple:
    """A row of FOLDED_FAULT. One of a line chip, or of a host's port, explains nothing."""
    fault = np.array([tuple(shared.fields)], FAULT)[0]
    place, stage = int(fault["place"]), int(fault["slot"]) & 1
    sorts = sum(1 << sort for sort in range(SORTS * classes) if is_hit.py_func(fault, sort))
    if is_narrow(fault):
        on_link = len(shared.peers) == 1
        return fault["rate"] * on_link, (1 << WAYS) - 1, sorts, 2 * stage - 1, shared.peers[0] if on_link else NONE
    ways = (way for way in range(WAYS) if place in (ALL, WAY + way, SIDE + 2 * stage + side_at.py_func(way, stage)))
    return fault["rate"], sum(1 << way for way in ways), sorts, 0, shared.switch
