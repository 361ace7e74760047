"""Gives each cell its own evidence. The counts are in the numbers of its own small fabric (`topology/folding.py`).
The losses keep the fleet's, since alerts list their paths.

A cell of pods hears of the probes that were aimed at it, and of those that it ordered. The cells above the pods hear
of the baseline, as sums, and of what is ordered for a switch above the racks. Who hears of a probe never depends on
what became of it, so each cell's counts and losses belong together.
"""

from collections import defaultdict
from typing import Any, NamedTuple

import numpy as np

from hopsight.analyzer.carried import carried_ports
from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import expect_trace
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import CROSSING, SORTS, TALLIES, Evidence, MirrorHealth
from hopsight.plan.rounds import REPEAT, SWITCHES, Plan, join
from hopsight.plan.site import Site
from hopsight.topology.folding import Folding, foldings_of
from hopsight.topology.graph import LOWER, NONE, Graph, is_sideways, port_towards, side_of

# A run's audience is a cell's number, for that cell and all those above the pods; or one of these.
ON_ITS_PATH = -1  # the repeat of a loopback, for each cell that it visited
# Less a cell's number, for that cell alone. Most of what it orders is for its ToRs, and of no use to the cells above.
# And no other cell has counted the unmarked probes that it orders.
ONLY = -2


class Tables(NamedTuple):
    """What the compiled loops need of one cell. `owned` and `by_port` are for each of its nodes."""

    fleet: Graph
    graph: Graph
    node_of: np.ndarray
    owned: np.ndarray
    by_port: np.ndarray  # or else its probes are summed for each way through it
    is_upper: bool


class EvidenceByCell:
    def __init__(self, site: Site, summarizer: Summarizer, foldings: list[Folding] | None = None) -> None:
        self._site, self._cells, self._summarizer = site, site.cells, summarizer
        self._foldings = foldings or foldings_of(site.fabric, site.graph, site.cells)
        self._tables = [_tables_of(folding, cell < site.cells.uppers) for cell, folding in enumerate(self._foldings)]
        self._cell_of_port = site.cells.of_link(site.graph, np.arange(len(site.graph.peer))).astype(np.int16)

    def evidence(self, plan: Plan, traces: np.ndarray, *look: Any) -> dict[int, Evidence]:
        """The evidence for each cell that has news. The arguments are those of `Summarizer.evidence`."""
        cells = self._cells
        if len(cells) == 1:
            found = {0: self._summarizer.evidence(plan, traces, *look)}
        else:
            tables = self._site.graph.level, self._site.fabric.first_tor, cells.of_switch, cells.is_sampled
            audiences = _audiences(*tables, cells.uppers, plan.segments, traces)
            found = self._share_out(self._summarizer.by_audience(audiences, plan, traces, *look))
        found = {cell: evidence for cell, evidence in found.items() if len(evidence.losses) or len(evidence.tallies)}
        carried, uncopied = carried_ports(self._site, plan, traces, look[1].states)
        return self._with_ports(self._with_ports(found, "carried", carried), "uncopied", uncopied)

    def _with_ports(self, found: dict[int, Evidence], field: str, ports: np.ndarray) -> dict[int, Evidence]:
        """Adds the ports to the cells' evidence as `field`. Only the cell of a link's lower end hears of it."""
        if not len(ports):
            return found
        cells = self._cell_of_port.take(ports)
        for cell, look in found.items():
            own: Any = ports.compress(cells == cell)
            if self._tables and len(own):
                own = _fold_counts(self._tables[cell], 1, look.crossings[:0], own, look.tallies[:0])[1]
            found[cell] = look._replace(**{field: own})
        return found

    def _share_out(self, by_audience: dict[int, Evidence]) -> dict[int, Evidence]:
        uppers, parts = range(self._cells.uppers), defaultdict[int, list[Evidence]](list)
        for audience, part in by_audience.items():
            if audience == ON_ITS_PATH:
                for cell, losses in _by_cell_on_path(self._cells.of_switch, len(self._cells), part.losses):
                    parts[cell].append(Evidence(losses, *part[1:]))
            else:
                for cell in [ONLY - audience] if audience <= ONLY else {*uppers, audience}:
                    parts[cell].append(part)
        return {cell: self._fold(cell, _joined(own)) for cell, own in parts.items()}

    def warm_up(self, losses: np.ndarray) -> None:
        """Compiles the loop that only a repeated loopback needs."""
        _by_cell_on_path(self._cells.of_switch, len(self._cells), losses)

    def _fold(self, cell: int, look: Evidence) -> Evidence:
        if not len(look.crossings) + len(look.looped) + len(look.tallies):
            return look
        crossings, looped, tallies = _fold_counts(self._tables[cell], SORTS * self._site.classes, *look[1:4])
        return Evidence(look.losses, crossings, looped, tallies, look.age_s, look.seconds)

    def health(self, health: MirrorHealth) -> dict[int, MirrorHealth]:
        """Divides a report on the mirrors among the cells. A NIC that has moved is told of to the cell that should have
        it. Its new ToR keeps the fleet's number."""
        if len(self._cells) == 1:
            return {0: health}
        found, heard = {}, np.flatnonzero(health.copies)
        copies = health.copies[heard].astype(float)
        for cell, folding in enumerate(self._foldings):
            sums = np.bincount(folding.node_of[heard], copies, len(folding.switches)).astype(health.copies.dtype)
            found[cell] = health._replace(copies=sums, moved=[])
        for nic, tor in health.moved:
            cell = int(self._cells.of_switch[self._site.fabric.nic_switch[nic]])
            found[cell].moved.append((int(self._foldings[cell].nics.searchsorted(nic)), tor))
        return found


def _joined(looks: list[Evidence]) -> Evidence:
    """Several looks' evidence as one, with the times of the first."""
    if len(looks) == 1:
        return looks[0]
    losses, crossings, looped, tallies = (join([*each]) for each in zip(*(look[:4] for look in looks), strict=True))
    return Evidence(losses, crossings, looped, tallies, looks[0].age_s, looks[0].seconds)


def _tables_of(folding: Folding, is_upper: bool) -> Tables:
    graph, by_port = folding.graph, folding.owned | (not is_upper)
    by_port[graph.peer[folding.owned[graph.owner] & (graph.far_port != NONE)]] = True
    return Tables(folding.fleet_graph, graph, folding.node_of, folding.owned, by_port, is_upper)


@kernel
def _audiences(level, first_tor, cell_of, is_sampled, uppers, segments, traces):
    found, filled, start = np.zeros(len(traces), np.int32), 0, 0
    for row in segments:
        ordered_by = signed(row["ordered_by"])
        for _ in range(row["runs"] * row["marked"]):
            for index in range(start, start + row["run"]):
                expect_trace(traces, index)
            trace, turn = traces[start], 0
            planned = (signed(trace["hops"]) + 1) // 2 if row["routed_home"] else signed(trace["hops"])
            while turn + 1 < planned and level[trace["path"][turn + 1]] > level[trace["path"][turn]]:
                turn += 1
            target = trace["path"][turn if row["kind"] == SWITCHES else signed(trace["outward_hops"])]
            is_for_tor = row["kind"] != SWITCHES or row["first"] >= first_tor
            if (is_for_tor and ordered_by >= uppers) or (row["purpose"] == REPEAT and ordered_by != NONE):
                found[filled] = ONLY - ordered_by
            elif row["purpose"] == REPEAT and row["kind"] == SWITCHES:
                found[filled] = ON_ITS_PATH
            elif row["kind"] != SWITCHES and ordered_by == NONE and not is_sampled[target]:
                found[filled] = ONLY - cell_of[target]
            else:
                found[filled] = ordered_by if ordered_by >= uppers else cell_of[target] * (cell_of[target] >= uppers)
            filled, start = filled + 1, start + row["run"]
    return found[:filled]


@kernel
def _by_cell_on_path(cell_of, cells, losses):
    is_on_path = np.zeros((cells, len(losses)), np.bool_)
    for number, loss in enumerate(losses):
        for switch in loss["path"][: loss["hops"]]:
            is_on_path[cell_of[switch], number] |= switch != NONE
    return [(cell, losses[is_on_path[cell]]) for cell in range(cells) if is_on_path[cell].any()]


@inner
def _port_in_cell(tables, port):
    """A port's number in the cell's fabric; NONE for a link within one level that the cell lacks."""
    fleet, graph = tables.fleet, tables.graph
    owner, peer = signed(fleet.owner[port]), signed(fleet.peer[port])
    node = signed(tables.node_of[owner])
    if tables.owned[node] and not is_sideways(fleet, port):
        return graph.sides[2 * node] + port - fleet.sides[2 * owner]
    if peer >= len(tables.node_of):
        return signed(graph.sides[2 * node + LOWER])
    return port_towards(graph, node, side_of(fleet, port), signed(tables.node_of[peer]))


@inner
def _crossing_in_cell(tables, sorts, key):
    """Translates a `messages.crossing_key` into the cell's numbers. NONE for the second of a hop's two keys, where one
    does for both."""
    fleet, (rest, sort) = tables.fleet, divmod(key, sorts)
    port, way = rest >> 2, rest & 3
    node = signed(tables.node_of[fleet.owner[port] if port < len(fleet.peer) else port - len(fleet.peer)])
    if port < len(fleet.peer):
        if tables.by_port[node]:
            own = _port_in_cell(tables, port)
            return signed(NONE) if own == NONE else (4 * own + way) * sorts + sort
        if way & 2:
            return signed(NONE)
        way += 2 * side_of(fleet, port)
    return (4 * (len(tables.graph.peer) + node) + way) * sorts + sort


@kernel
def _summed(counts):
    """Sums the counts into one row for each key but NONE, in the order in which the keys first come."""
    size, filled = 16, 0
    while size < 2 * len(counts):
        size *= 2
    row_at = np.full(size, NONE, np.int32)
    for count in counts:
        if count["key"] == NONE:
            continue
        slot = signed(count["key"]) * 0x4F1BBCDD >> 20 & size - 1
        while row_at[slot] != NONE and counts[row_at[slot]]["key"] != count["key"]:
            slot = slot + 1 & size - 1
        if row_at[slot] == NONE:
            counts[filled], row_at[slot], filled = count, filled, filled + 1
        else:
            counts[row_at[slot]]["probes"] += count["probes"]
            counts[row_at[slot]]["runs"] += count["runs"]
    return counts[:filled]


@kernel
def _fold_counts(tables, sorts, crossings, looped, tallies):
    crossings, ports, tallies = crossings.copy(), np.zeros(len(looped), CROSSING), tallies.copy()
    for crossing in crossings:
        crossing["key"] = _crossing_in_cell(tables, sorts, signed(crossing["key"]))
    for number, port in enumerate(looped):
        ports[number]["key"] = _port_in_cell(tables, signed(port))
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        tally["key"] = tables.node_of[node] * TALLIES + what
    # In a cell of pods too few keys coincide to be worth it, and none is NONE without side links.
    if tables.is_upper or is_sideways(tables.fleet, len(tables.fleet.peer) - 1):
        crossings, ports = _summed(crossings), _summed(ports)
    return crossings, ports["key"].copy(), _summed(tallies)
