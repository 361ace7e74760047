"""The counts in a look's evidence: the probes that crossed each port, and the copies that each mirror missed."""

from typing import NamedTuple

import numpy as np

from hopsight.analyzer.families import new_spells, note_run
from hopsight.analyzer.join import is_planned
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import (
    CROSSING,
    CUT,
    CUT_SHORT,
    DUE,
    ENDINGS,
    FOR_LARGE,
    LOOPED,
    MISSED,
    STRAYED,
    TALLIES,
    UNCOPIED,
    VOUCHED,
    cell_of,
    crossing_key,
)
from hopsight.plan.rounds import BASELINE, RUN, is_over_ipv6
from hopsight.plan.site import Site
from hopsight.topology.fabric import mirrors_egress
from hopsight.topology.graph import NONE, UPPER, Graph, port_towards
from hopsight.topology.routes import is_pinned_at, ports_of_hop, side_towards, way_of_hop

UNLOOPED_S = 1.5  # chosen: three rounds of the census. What loopbacks found of a mirror before that is stale
LEAST_CUT = 8  # derived: where a tenth of the copies come late, chance takes so many in a row once in 10^8
CUT_S = 10.0  # chosen: after a mirror last cut a routed run short, such runs go on measuring it for this long


class Tallies(NamedTuple):
    graph: Graph
    egress: np.ndarray
    classes: int
    counts: np.ndarray  # probes and runs: the tallies, the ports that loopbacks got over, and then the crossings
    touched: np.ndarray  # how many of them are not 0, and which
    planned_at: np.ndarray  # for each node, when the last probe was sent that was planned to pass it, and did
    cut_at: np.ndarray  # and the last other run whose first copies came, but not its last
    by_family: np.ndarray  # see families.py

    @classmethod
    def of(cls, site: Site) -> "Tallies":
        ports = len(site.graph.peer)
        keys = site.nodes * TALLIES + ports + crossing_key(2 * (ports + site.nodes), 0, 0, site.classes)
        counts, touched = np.zeros((keys, 2), np.float32), np.zeros(keys + 2, np.int32)
        planned_at, cut_at = np.full((2, site.nodes), -np.inf)
        return cls(
            site.graph, site.fabric.egress, site.classes, counts, touched, planned_at, cut_at, new_spells(site.fabric)
        )

    def take(self) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The `crossings`, `looped` and `tallies` of messages.Evidence. All counts are 0 afterwards."""
        first_port = len(self.graph.level) * TALLIES
        self.touched[1 : 1 + self.touched.item(0)].sort()  # a localizer then meets each switch's counts in a row
        return _take(self.counts, self.touched, first_port, first_port + len(self.graph.peer))


@inner
def _add(tallies, key, probes, runs):
    if probes:
        count, touched = tallies.counts[np.uint64(key)], tallies.touched[0]
        tallies.touched[np.uint64(touched + 1)], tallies.touched[0] = key, touched + (count[0] == 0)
        count[0] += probes
        count[1] += runs


@inner
def tally(tallies, node, what, count):
    _add(tallies, node * TALLIES + what, count, 0.0)


@inner
def count_hops(tallies, row, trace, prober, first_hop, last_hop, probes):
    """Adds the probes to the count of each port between those hops. Hops -1 and `hops` are the prober. The baseline is
    spread evenly over each switch's ports, and too thinly to be worth counting for each."""
    graph, path, outward, hops = tallies.graph, trace["path"], signed(trace["outward_hops"]), signed(trace["hops"])
    base, runs = len(graph.level) * TALLIES + len(graph.peer), probes / row["run"]
    for hop in range(first_hop, last_hop + 1 if probes else first_hop):
        node, entry, leaving = signed(path[hop]) if 0 <= hop < hops else prober, NONE, NONE
        if node == NONE:
            continue
        way = way_of_hop(graph, path, outward, hops, hop)
        is_large = row["large"] != 0 and hop < outward + (outward == hops)
        cell = cell_of(signed(row["traffic"]), is_pinned_at(trace["nic"], hop, hops), is_large)
        if row["purpose"] != BASELINE:
            entry, leaving = ports_of_hop(graph, path, outward, hops, hop, node, way, prober, signed(trace["nic"]))
        if min(entry, leaving) == NONE:
            slot = 2 * (len(graph.peer) + node) + (way >> 1)
            _add(tallies, base + crossing_key(slot, way & 1, cell, tallies.classes), probes, runs)
        else:
            _add(tallies, base + crossing_key(2 * entry, way & 1, cell, tallies.classes), probes, runs)
            _add(tallies, base + crossing_key(2 * leaving + 1, way >> 1, cell, tallies.classes), probes, runs)


@inner
def count_passed(tallies, port):
    _add(tallies, len(tallies.graph.level) * TALLIES + port, int(port != NONE), 0.0)


@inner
def count_links(tallies, trace, prober, reach):
    """Counts the links that a run of loopbacks got over."""
    graph, behind = tallies.graph, prober
    for hop in range((reach >> 1) + 1):
        if not is_pinned_at(trace["nic"], hop - 1, signed(trace["hops"])):
            break
        node = signed(trace["path"][hop]) if hop < trace["hops"] else prober
        count_passed(tallies, port_towards(graph, behind, side_towards(graph, behind, node), node))
        behind = node


@inner
def _needs_routed_probes(tallies, switch, cut, sent_at):
    """Whether routed probes are to measure the switch's mirror. They cannot show the runs that it misses whole, so
    loopbacks do better. But where none gets through, a mirror that is overrun would go on reading sound. `cut` is how
    many copies it missed at the end of this run."""
    if sent_at < tallies.planned_at[switch] + UNLOOPED_S:
        return False
    if cut >= LEAST_CUT:
        tallies.cut_at[switch] = sent_at
    return sent_at < tallies.cut_at[switch] + CUT_S


@inner
def _after_first_copy(seen, passed, point):
    """The copies of a routed run that were due at that point after its first one there, and those that were missed.
    Only a copy shows that the run took this switch, so up to that one they are no fair sample."""
    due = missed = has_copied = 0
    for index in range(len(seen)):
        is_due, is_copied = has_copied * (passed[index] > point), signed(seen[index]) >> point & 1
        due, missed, has_copied = due + is_due, missed + is_due * (1 - is_copied), has_copied | is_copied
    return due, missed


@inner
def tally_copies(tallies, row, trace, seen, passed, sprayed, sent_at):
    """Counts the copies that were due and missed at each mirror for one run. `passed` has the point up to which each of
    its probes' copies were due."""
    for point in range(2 * trace["hops"]):
        hop, switch = point >> 1, signed(trace["path"][point >> 1])
        if switch == NONE or sprayed >> hop & 1:
            continue
        if point & 1 and not mirrors_egress(tallies.egress[switch], hop, trace["outward_hops"], trace["hops"]):
            continue
        due = missed = vouched = strayed = in_a_row = 0
        for index in range(len(seen)):
            if passed[index] > point and seen[index] >> point & 1:
                vouched, strayed, due, in_a_row = due, missed, due + 1, 0
            elif passed[index] > point:
                due, missed, in_a_row = due + 1, missed + 1, in_a_row + 1
        size = FOR_LARGE * (row["large"] != 0 and hop < trace["outward_hops"])
        tally(tallies, switch, size + VOUCHED, vouched)
        tally(tallies, switch, size + STRAYED, strayed)
        tally(tallies, switch, LOOPED, due * (trace["nic"] < 0 and is_planned(trace, hop) and not point & 1))
        is_cut_short = due > in_a_row > 1
        if not is_planned(trace, hop):
            if not _needs_routed_probes(tallies, switch, in_a_row * is_cut_short, sent_at):
                continue
            due, missed = _after_first_copy(seen, passed, point)
            in_a_row = min(in_a_row, missed)
        elif due:
            tallies.planned_at[switch] = max(tallies.planned_at[switch], sent_at)
            if len(tallies.by_family) and not point & 1 and not size:  # large copies may be too long to arrive
                note_run(tallies.by_family, switch, signed(is_over_ipv6(row)), missed < due)
        tally(tallies, switch, size + DUE, due)
        tally(tallies, switch, size + MISSED, missed)
        tally(tallies, switch, size + ENDINGS, int(due > 1))
        tally(tallies, switch, size + CUT, int(in_a_row > 1))
        tally(tallies, switch, size + CUT_SHORT, int(is_cut_short))


@inner
def _only_between(graph, lower, upper):
    """The one switch that joins those two; NONE if several do."""
    between, choices = NONE, 0
    for port in range(graph.sides[2 * lower + UPPER], graph.sides[2 * lower + UPPER + 1]):
        peer = signed(graph.peer[port])
        if peer != between and port_towards(graph, peer, UPPER, upper) != NONE:
            between, choices = peer, choices + 1
    return between if choices == 1 else NONE


@inner
def count_passes(tallies, row, trace, seen, prober, out, back):
    """Counts the hops of a run's probes that got through: `out` of them on the way out, and `back` on the way back. A
    switch that made no copy is known if they had no other way between the two that did. Nothing else shows that it
    still forwards, once it has lost its mirror and no loopback can visit it. Its links get the count only of a long
    run: a short one may lack a copy."""
    path, outward, hops, named = trace["path"], signed(trace["outward_hops"]), signed(trace["hops"]), 0
    for hop in range(1, hops - 1 if out + back else 0):
        if path[hop] == NONE and seen >> 2 * hop - 2 & 3 and seen >> 2 * hop + 2 & 3:
            step = 1 if hop < outward < hops else -1
            between = _only_between(tallies.graph, signed(path[hop + step]), signed(path[hop - step]))
            tally(tallies, between, UNCOPIED, int(between != NONE))
            if row["run"] >= RUN:
                path[hop], named = between, named | 1 << hop
    count_hops(tallies, row, trace, prober, -1, outward - 1, out)
    count_hops(tallies, row, trace, prober, outward, hops, back)
    for hop in range(hops if named else 0):
        path[hop] = NONE if named >> hop & 1 else path[hop]


@kernel
def _take(counts, touched, first_port, first_crossing):
    found, low, high = np.empty(touched[0], CROSSING), 0, signed(touched[0])
    for key in touched[1 : touched[0] + 1]:
        is_crossing = key >= first_crossing
        entry, low, high = found[low if is_crossing else high - 1], low + is_crossing, high - (not is_crossing)
        entry["key"], entry["probes"], entry["runs"] = (
            key - first_crossing * is_crossing,
            counts[key, 0],
            counts[key, 1],
        )
        counts[key] = 0
    touched[0] = 0
    while high < len(found) and found[high]["key"] >= first_port:
        high += 1
    ports = np.empty(high - low, np.int32)
    for number in range(len(ports)):
        ports[number] = found[low + number]["key"] - first_port
    return found[:low], ports, found[high:]
