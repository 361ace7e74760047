"""Faults on all the links of a line chip or of one side, where a fault on each link would fit about as well."""

import numpy as np

from hopsight.localizer.evidence.known import Known, changed, link_stage
from hopsight.localizer.evidence.losses import SHOWN
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, LEAVING
from hopsight.localizer.inference.one_link import as_link
from hopsight.localizer.inference.weigh import Weighing, if_clear_of_rivals, weigh
from hopsight.localizer.tuning import ENOUGH, KNOWN_MARGIN, LEAST_EVENTS, LOUD, SURE
from hopsight.topology.graph import NONE, UPPER, side_of, width
from hopsight.topology.side_links import all_ports_of


def weigh_as_chip(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs a chip whose links all lose alike without those links as rivals. With few ports they fit nearly as well,
    but a chip's links are named from its own switch too. The switches at their far ends are still rivals."""
    fault, places = weighing.fault, known.places
    is_chip = BY_CHIP <= fault["slot"] < BY_PORT and fault["slot"] & 1 == link_stage(fault)
    if not is_chip or weighing.supposed_rate < LOUD:
        return None
    if weighing.rows["loss"]["events"].sum() < ENOUGH:
        return None
    if NONE in (far_ports := places.graph.far_port[_ports_of_chip(known, fault)]) or not lose_alike(known, weighing):
        return None
    graph, cleared = places.graph, [places.of_port[far_ports, 0] + 1 - link_stage(fault)]
    peers = graph.owner[far_ports].tolist()
    lone = [peer for peer in peers if graph.level[peer] > graph.level[fault["node"]] and width(graph, peer, UPPER) == 1]
    if len(lone) < len(peers):  # nothing can clear a switch that has no other uplink, and the other links show the chip
        cleared += [np.arange(places.first[peer], places.first[peer + 1]) for peer in lone]
    supposed = changed(fault, rate=weighing.supposed_rate)
    return if_clear_of_rivals(weigh(known, supposed, rows, work, np.concatenate(cleared)))


def weigh_as_whole_side(known: Known, wide: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs a switch without its links as rivals, if no loopback gets to it and it eats all that comes in by most
    links of one side. Only a count puts those runs on the links (evidence/uplinks.py), and they are not among the
    links' probes. So a fault on each link would fit far better than it can."""
    fault, graph = wide.fault, known.places.graph
    if fault["slot"] >= BY_CHIP or fault["mode"] == SHOWN or wide.supposed_rate < SURE or known.can_loop[fault["node"]]:
        return None
    ports = np.flatnonzero(np.bincount(_ports_of(wide) + 1, wide.rows["loss"]["events"], 2)[1:] > 2 * LEAST_EVENTS)
    if len(ports) < 2 or 2 * len(ports) <= width(graph, int(fault["node"]), side_of(graph, ports[0])):
        return None
    links = known.places.of_port[graph.far_port[ports], 0] + LEAVING
    return if_clear_of_rivals(weigh(known, changed(fault, rate=wide.supposed_rate), rows, work, links))


def lose_alike(known: Known, weighing: Weighing) -> bool:
    """Whether a faulty chip has several links, and each has lost many probes, at about the same rate."""
    ports, lost_at = _ports_of_chip(known, weighing.fault).tolist(), _ports_of(weighing)
    events = weighing.rows["loss"]["events"]
    if len(ports) < 2 or any(events @ (lost_at == port) < 2 * LEAST_EVENTS for port in ports):
        return False
    rates = [float(as_link(known, weighing, port, link_stage(weighing.fault))["rate"]) for port in ports]
    return max(rates) <= KNOWN_MARGIN * min(rates)


def _ports_of_chip(known: Known, fault: np.void) -> np.ndarray:
    ports = all_ports_of(known.places.graph, int(fault["node"]))
    return np.asarray(ports[(known.places.of_port[ports, 1:] == fault["place"] - link_stage(fault)).any(axis=1)])


def _ports_of(weighing: Weighing) -> np.ndarray:
    """The port of the link on which each of its losses may have been."""
    return np.asarray(weighing.own_hops["ports"][:, link_stage(weighing.fault)])
