"""A switch with a fault on one port or chip may have another. The louder fits best, so the rest is weighed apart."""

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.losses import HOST, take
from hopsight.localizer.evidence.places import BY_CHIP, ENTERING, LEAVING, Places
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.several_links import one_link_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import RIVAL_ODDS, WIDE_MARGIN
from hopsight.topology.graph import NONE, Graph, ports_of, side_of
from hopsight.topology.side_links import all_ports_of


def ports_of_part(places: Places, fault: np.void) -> np.ndarray:
    graph, own = places.graph, all_ports_of(places.graph, int(fault["node"]))
    ports = own[(places.of_port[own] == fault["place"] - (fault["slot"] & 1)).any(axis=1)]
    return ports if fault["port"] != NONE else own[are_among(graph.chip[own], graph.chip[ports])]


def rows_elsewhere(places: Places, fault: np.void, rows: np.ndarray) -> np.ndarray:
    return take(rows, np.flatnonzero(~may_be_there(places, fault, rows)))


def may_be_there(places: Places, fault: np.void, rows: np.ndarray) -> np.ndarray:
    """Which rows can have been lost at its port, either way. Most probes cross two chips, so a chip takes only those
    that meet it at the fault's stage."""
    path, ports = rows["path"], ports_of_part(places, fault)
    sides, is_there = [*{side_of(places.graph, port) for port in ports.tolist()}], np.zeros(path.shape, bool)
    for stage in (ENTERING, LEAVING) if fault["port"] != NONE else (int(fault["slot"]) & 1,):
        port, side = path["ports"][..., stage], path["way"] >> 1 - stage & 1
        is_there |= are_among(port, ports) | ((port == NONE) & are_among(side, sides))
    is_there &= (path["node"] == fault["node"]) & (path["weights"] > 0).any(axis=-1)
    return np.asarray(is_there.any(axis=1))


def is_narrow(fault: np.void) -> bool:
    return bool(fault["slot"] >= BY_CHIP)


def _share_by_link(graph: Graph, wide: Weighing, port: int) -> float:
    """The share of a wide fault's probes that ECMP sent by that link, and whose losses were left out."""
    side, hops = side_of(graph, port), wide.own_hops
    could_take_it = ((hops["way"] >> 1 == side) | (hops["way"] & 1 == side)) & (wide.rows["loss"]["nic"] >= 0)
    links = len(ports_of(graph, graph.owner[port], side))
    return 1 / links if links > 1 and not is_narrow(wide.fault) and could_take_it.all() else 0.0


def weigh_elsewhere(known: Known, first: np.void, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """A second fault, if one is likely. Beside a bad chip, a link is left to its far end."""
    node, rows = int(first["node"]), rows_elsewhere(known.places, first, rows)
    is_next_to_copy = (rows["path"]["node"] == node) & (rows["path"]["weights"][..., :HOST] == 1).any(axis=-1)
    found = best_weighing(known, node, rows, work=work) if np.count_nonzero(is_next_to_copy.any(axis=1)) > 1 else None
    if not found or found.margin < -RIVAL_ODDS / 2:
        return None
    if first["port"] != NONE:
        found, is_unclear = one_link_of(known, found, rows, work)
        found.fault["precise"] *= not is_unclear
        in_view = 1 - _share_by_link(known.places.graph, found, int(first["port"]))
        found.fault["rate"], found.fault["probed"] = found.fault["rate"] / in_view, found.fault["probed"] * in_view
    elif is_on_link.py_func(known.places.graph, found.fault):
        return None
    if is_narrow(found.fault):
        ports, first_ports = (ports_of_part(known.places, fault) for fault in (found.fault, first))
        return None if are_among(ports, first_ports).any() else found
    return found if WIDE_MARGIN * found.fault["rate"] < first["rate"] else None  # or they are one wide fault
