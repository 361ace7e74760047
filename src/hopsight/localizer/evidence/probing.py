"""Notes in each new loss how fast the places where it may have happened were being probed."""

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.cluster.messages import LARGE, SILENT_HOST
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import (
    ANY_SIZE,
    NEAR_HOPS,
    NEGLIGIBLE,
    heaviest,
    layer_ahead,
    near_hops,
    place_at,
)
from hopsight.localizer.evidence.places import (
    BY_LAYER,
    BY_PORT,
    BY_WAY,
    ENTERING,
    LEAVING,
    PROBES,
    RUNS,
    SLOTS,
    add_at,
    add_at_port,
    note_recent,
)
from hopsight.localizer.tuning import SILENT_S
from hopsight.topology.graph import NONE, UP, width

SURE_DEATHS = 4  # chosen: with so many runs lost in a row on its next link, a loopback is taken to have died there


@inner
def _note_any_link(places, links, hop, probed, now):
    """Fills the port's slot for a hop whose way out is not known, with what all its links would carry if each carried
    no more loopbacks than the least. Loopbacks may be going round the very link that is at fault."""
    counts, first = probed[BY_PORT + LEAVING], places.graph.sides[2 * hop["node"] + (hop["way"] & 1)]
    ports, least_probes, least_runs = width(places.graph, hop["node"], hop["way"] & 1), np.inf, np.inf
    for port in range(first, first + ports):
        if links[port]["state"] != State.shut:
            counts[1, PROBES] = counts[1, RUNS] = 0
            note_recent(places, places.of_port[port, 0] + LEAVING, signed(hop["cell"]), counts, now)
            is_troubled = links[port]["deaths"] or links[port]["blocked_at"] > now - SILENT_S
            if is_troubled and links[port]["state"] != State.dead:
                counts[1, PROBES] = counts[1, RUNS] = 0
            least_probes, least_runs = min(least_probes, counts[1, PROBES]), min(least_runs, counts[1, RUNS])
    for unit, least in ((PROBES, least_probes), (RUNS, least_runs)):
        counts[0, unit], counts[1, unit] = probed[BY_WAY, 0, unit], ports * least if least < np.inf else 0


@inner
def _is_in_use(link):
    """Whether routing may be using the link. One that may yet turn out to be shut does not count."""
    return link["state"] == State.dead or not link["deaths"]


@inner
def _note_choices(places, links, row, now):
    """Counts the links that a probe with no known next hop may have taken, and shares it among their far ends."""
    graph, hop, loss = places.graph, row["path"][row["seen_at"]], row["loss"]
    side = 2 * hop["node"] + (hop["way"] & 1)
    for port in range(graph.sides[side], graph.sides[side + 1]):
        row["choices"] += _is_in_use(links[port])
    # No loopback leaves a switch that ends no IP-in-IP. But a link by which they still get to it is not shut.
    for port in range(graph.sides[side], graph.sides[side + 1] if hop["way"] == UP and not row["choices"] else 0):
        row["choices"] += _is_in_use(links[graph.far_port[port]])
    for port in range(graph.sides[side], graph.sides[side + 1] if hop["way"] == UP else 0):
        if _is_in_use(links[port]):
            peer, far_port, share = signed(graph.peer[port]), signed(graph.far_port[port]), 1 / row["choices"]
            probes, runs = share * loss["probes"], share * loss["runs"]
            add_at(places, peer, UP, ENTERING, far_port, signed(hop["cell"]), probes, runs, 0.0, now)


@inner
def _note_probers_link(places, row):
    """Takes the count of a prober's link from its far end, since a prober's own probes are not counted by port."""
    for at in near_hops(row):
        node, other = row["path"][at]["node"], at + 1 if at == 0 else at - 1
        if node == NONE or places.graph.level[node] >= 0 or other < row["seen_at"]:
            continue
        if row["path"][other]["node"] != NONE and heaviest(row["path"][other]) >= NEGLIGIBLE:
            stage, probed = LEAVING if at == 0 else ENTERING, row["probed"]
            own, theirs = (
                probed[at - row["seen_at"], BY_PORT + stage],
                probed[other - row["seen_at"], BY_PORT + 1 - stage],
            )
            for pinned in range(2):
                for unit in (PROBES, RUNS):
                    own[pinned, unit] = max(own[pinned, unit], theirs[pinned, unit])


@hot
def note_probing(places, links, rows, now):
    for row in rows:  # the analyzers count a lost probe only as far as it is known to have got
        loss, counted = row["loss"], row["seen_at"] + 1
        if loss["nic"] >= 0 and row["seen_at"] <= loss["outward_hops"]:
            counted = min(counted, signed(loss["outward_hops"]))
        is_uncounted = loss["flags"] & SILENT_HOST != 0  # and one to a silent host nowhere
        counted = row["seen_at"] - 1 if is_uncounted else counted
        left_by = row["path"][row["seen_at"]]["ports"][LEAVING]
        has_died = loss["nic"] == NONE and links[left_by]["deaths"] >= SURE_DEATHS
        for hop in row["path"][counted + 1 : min(row["seen_at"] + NEAR_HOPS, row["hops"])]:
            for stage in range(2 * (hop["node"] != NONE and heaviest(hop) >= NEGLIGIBLE)):
                node, way, cell = signed(hop["node"]), signed(hop["way"]), signed(hop["cell"])
                port, probes, runs = signed(hop["ports"][stage]), loss["probes"], loss["runs"]
                if has_died:  # counted for the whole of a later switch, it would thin that one's other losses
                    add_at_port(places, stage, port, cell, probes, runs, now)
                else:
                    add_at(places, node, way, stage, port, cell, probes, runs, 1.0 * is_uncounted, now)
        last = row["seen_at"]
        if last + 1 < row["hops"] and row["path"][last + 1]["node"] == NONE != row["path"][last]["node"]:
            _note_choices(places, links, row, now)
    for row in rows:
        for at in near_hops(row):
            hop, probed, cell = row["path"][at], row["probed"][at - row["seen_at"]], signed(row["path"][at]["cell"])
            if hop["node"] == NONE:
                note_recent(places, layer_ahead(places, row["path"][at - 1]), cell, probed[BY_LAYER], now)
            elif heaviest(hop) >= NEGLIGIBLE:
                note_recent(places, places.first[hop["node"]], cell & ~LARGE, probed[ANY_SIZE], now)
                for slot in range(SLOTS):
                    note_recent(places, place_at(places, hop, slot), cell, probed[slot], now)
                if at + 1 < row["hops"] and row["path"][at + 1]["node"] == NONE:
                    _note_any_link(places, links, hop, probed, now)
        _note_probers_link(places, row)
