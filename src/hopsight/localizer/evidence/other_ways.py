"""Routed probes that seem to die on a blocked link, but may have gone another way that no loopback clears.

Those that vanish where a switch chooses among links are put on the link that stops loopbacks. That is only a guess if
a bundle is among the others, since one of its members may be dead, or if the link leads to one ToR of a bonded pair.
"""

import numpy as np

from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, next_hops
from hopsight.localizer.tuning import BLOCKING_DEATHS, GROSS_LOSS, LOUD, SHUT_S, SILENT_S, WIDE_MARGIN
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER, Graph, port_towards, ports_of


def dying_elsewhere(site: Site, table: np.ndarray, ports: np.ndarray) -> np.ndarray:
    """For each of those ports of a table of LINK: how many of its `dying` runs do not show that it is dead."""
    runs = np.zeros(len(ports))
    for at in np.flatnonzero(table["by_bundle"][ports] > 0).tolist():
        runs[at] = table["by_bundle"][ports[at]] * _dies_alone(site.graph, table, int(ports[at]))
    return runs


def may_be_partners(site: Site, table: np.ndarray, node: int, rows: np.ndarray) -> np.ndarray:
    """For each loss that is put on a switch: whether that is one ToR of a pair, which never copied the probe, while
    probes vanish on their way to its partner too. Nothing then shows which of the two it went to."""
    if node >= len(site.fabric) or (partner := int(site.fabric.partner[node])) == node:
        return np.zeros(len(rows), bool)
    links = table[site.graph.far_port[ports_of(site.graph, partner, UPPER)]]
    is_guessed = _is_tor_guessed(site.graph, rows["loss"])
    return np.asarray(is_guessed & ((links["deaths"] > 0) & (links["state"] != State.shut)).any())


def may_be_eaten_by_partner(site: Site, faults: np.ndarray, fault: np.void, rows: np.ndarray) -> np.ndarray:
    """For each loss on the way to one ToR of a pair, whose partner is proved to eat many probes with their copies:
    whether it may be one of those, or is of a loopback on a link that those make seem dead. `faults` are the proved."""
    if not site.fabric.has_bonds:
        return np.zeros(len(rows), bool)
    ahead = next_hops(rows)["node"]
    tors = np.where((ahead >= 0) & (ahead < len(site.fabric)), ahead, 0)
    theirs = faults[partners := site.fabric.partner[tors]]
    is_so = (partners != tors) & (partners != fault["node"]) & (theirs["mode"] == EATEN) & (theirs["rate"] > LOUD)
    is_so &= (tors != fault["node"]) | (fault["port"] != NONE)  # the whole ToR's fault shows on all its links
    is_looped = (rows["loss"]["nic"] < 0) & (rows["is_on_dead_link"] > 0)
    return np.asarray(is_so & (_is_tor_guessed(site.graph, rows["loss"]) | is_looped))


def show_on_one_link_only(site: Site, table: np.ndarray, fault: np.void, rows: np.ndarray) -> np.ndarray:
    """For each loss of a link's fault: whether it is put on one ToR of a pair only because its leaf's link to the other
    is shut. What that ToR loses by its other leaves is left out, so those are not shown to be spared."""
    is_so, graph = np.zeros(len(rows), bool), site.graph
    if site.fabric.has_bonds and fault["port"] != NONE and fault["rate"] < GROSS_LOSS:
        for at in np.flatnonzero(_is_tor_guessed(graph, rows["loss"])).tolist():
            turn = int(rows["loss"]["outward_hops"][at])
            leaf, tor = rows["path"]["node"][at, turn - 1 : turn + 1].tolist()
            port = NONE if leaf == NONE else port_towards(graph, leaf, LOWER, int(site.fabric.partner[tor]))
            is_so[at] = port != NONE and table["state"][port] in (State.blocked, State.shut)
    return is_so


def without_guesses(site: Site, rows: np.ndarray) -> np.ndarray:
    """A copy of the rows whose losses name no ToR that is only a guess, to be listed in an alert."""
    rows = rows.copy()
    for at in np.flatnonzero(_is_tor_guessed(site.graph, rows["loss"])).tolist():
        turn = int(rows["loss"]["outward_hops"][at])
        rows["loss"]["path"][at, turn - 1 : turn + 1] = NONE
    return rows


def _is_tor_guessed(graph: Graph, losses: np.ndarray) -> np.ndarray:
    """For each loss: whether it is of a run to a bonded server, which neither of the two ToRs copied."""
    is_bonded = (losses["nic"] >= 0) & (graph.bond_mate.take(losses["nic"], mode="clip") != losses["nic"])
    is_short = losses["last"] < 2 * losses["outward_hops"].astype(int) - 2
    return np.asarray(is_bonded & is_short & (losses["together"] == losses["arrived"]))


def _dies_alone(graph: Graph, table: np.ndarray, port: int) -> bool:
    """Whether routing goes round the links that stopped together with this one: its other direction, and the other
    links into its far end. One cause stopped them all, so they are all dead or all shut."""
    link, into = table[port], graph.far_port[ports_of(graph, graph.peer[port])]
    others = table[np.append(into[(into != NONE) & (into != port)], graph.far_port[port])]
    others = others[(others["deaths"] >= BLOCKING_DEATHS) & (abs(others["died_at"] - link["died_at"]) < SILENT_S)]
    is_dying = (others["state"] == State.dead).any() or WIDE_MARGIN**2 * others["dying"].sum() > link["dying"]
    return bool(len(others) and not is_dying)


def put_on_partners(site: Site, table: np.ndarray, losses: np.ndarray) -> np.ndarray | None:
    """The same losses, with the other ToR of a pair where the links' states belie the analyzer's guess; None if they
    belie none. An analyzer sees only a part of the probes, and forgets all when it restarts."""
    graph, outward, moved = site.graph, losses["outward_hops"].astype(int), None
    for at in np.flatnonzero(_is_tor_guessed(graph, losses) & (outward > 1)).tolist():
        turn, mate = int(outward[at]), int(graph.bond_mate[losses["nic"][at]])
        (leaf, tor), partner = losses["path"][at, turn - 2 : turn].tolist(), int(graph.owner[graph.nic_port[mate]])
        if leaf == NONE or partner == tor:
            continue
        own, other = (port_towards(graph, leaf, LOWER, each) for each in (tor, partner))
        if NONE not in (own, other) and _is_likelier(table[other], table[own]):
            moved = losses.copy() if moved is None else moved
            moved["path"][at, turn - 1 : turn + 1], moved["nic"][at] = partner, mate
    return moved


def _is_likelier(other: np.void, own: np.void) -> bool:
    """Whether the other of a leaf's two links to a pair took a probe: it is dead while this one passes loopbacks, or
    it stopped when routing was already going round this one."""
    if not own["deaths"]:
        return bool(other["state"] == State.dead)
    has_stopped = other["deaths"] > 0 and other["died_at"] > own["died_at"] + SHUT_S
    return bool(own["odds"] < 0 and has_stopped and other["state"] != State.shut)
