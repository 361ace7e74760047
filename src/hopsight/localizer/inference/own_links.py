"""Faults that lie on one link of a switch, or on all the links of a line chip, where the best fit cannot be proved."""

import numpy as np

from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.losses import SHOWN, take
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_WAY, ENTERING, LEAVING, WAY
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import (
    ENOUGH,
    KNOWN_MARGIN,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    RIVAL_ODDS,
    SURE,
    TINY_SHARE,
)
from hopsight.topology.graph import ACROSS, NONE, UPPER, ports_of, side_of, width
from hopsight.topology.side_links import all_ports_of


def weigh_as_one_link(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """For a fault that takes only the probes that turn across a switch, and only on one link. No place is that narrow,
    and the whole way across fits best. But losses on one link can prove only that link."""
    fault, graph = weighing.fault, known.places.graph
    is_across = fault["slot"] == BY_WAY and fault["place"] == known.places.first[fault["node"]] + WAY + ACROSS
    if not is_across or weighing.margin < RIVAL_ODDS or fault["rate"] < LOUD:
        return None
    events = np.bincount(_ports_of(weighing) + 1, weighing.rows["loss"]["events"] * (weighing.shares > SURE))
    port = int(events.argmax()) - 1
    if port == NONE or graph.far_port[port] == NONE or events.max() < max((1 - TINY_SHARE) * events.sum(), ENOUGH):
        return None
    found = weigh(known, _on_link(known, weighing, port), rows, work)
    return found if found and found.margin > 0 else None


def weigh_as_rivals_link(known: Known, wide: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """For a fault of a whole side or way, whose losses one neighbour fits better. No copy shows which link a routed run
    was to take that was lost whole, so under heavy loss no link fits best; those runs are left out here. And no fault
    is ever fitted to a prober's link, though the prober's other links can clear it."""
    graph, node = known.places.graph, int(wide.fault["node"])
    if wide.fault["slot"] >= BY_CHIP or wide.rival in (NONE, node) or graph.level[node] < 0:
        return None
    if graph.level[wide.rival] < 0:  # a prober's only link is not told from its NIC
        is_due = len(ports_of(graph, wide.rival)) > 1 and width(graph, node, UPPER) > 1
    else:
        is_due = wide.margin < 0 and wide.supposed_rate > LOUD and bool(known.can_loop[[node, wide.rival]].all())
        # Uplinks only: loopbacks that a switch below eats as they turn seem to die on the link down to it.
        is_due &= bool(graph.level[wide.rival] < graph.level[node])
    if not is_due:
        return None
    events = np.bincount(_ports_of(wide) + 1, wide.rows["loss"]["events"], 2)[1:]
    port = int(events.argmax())
    if events[port] < max(LARGE_SHARE * events.sum(), LEAST_EVENTS) or graph.peer[port] != wide.rival:
        return None
    is_kept = np.ones(len(rows), bool)
    is_kept[wide.numbers[_ports_of(wide) == NONE]] = False
    found = weigh(known, _on_link(known, wide, port), take(rows, is_kept), work)
    return found if found and found.margin > 0 else None


def weigh_as_chip(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """For a chip whose links all lose alike. With few ports, a fault on each link fits nearly as well. But those are no
    rivals: a chip's links are named from its own switch too. The switches at their far ends still are."""
    fault, places = weighing.fault, known.places
    is_chip = BY_CHIP <= fault["slot"] < BY_PORT and fault["slot"] & 1 == _stage_of(fault)
    if not is_chip or weighing.margin >= RIVAL_ODDS or weighing.supposed_rate < LOUD:
        return None
    if weighing.rows["loss"]["events"].sum() < ENOUGH:
        return None
    if NONE in (far_ports := places.graph.far_port[_ports_of_chip(known, fault)]) or not lose_alike(known, weighing):
        return None
    supposed = np.array([fault])[0]
    supposed["rate"] = weighing.supposed_rate
    graph, cleared = places.graph, [places.of_port[far_ports, 0] + 1 - _stage_of(fault)]
    peers = graph.owner[far_ports].tolist()
    lone = [peer for peer in peers if graph.level[peer] > graph.level[fault["node"]] and width(graph, peer, UPPER) == 1]
    if len(lone) < len(peers):  # nothing can clear a switch that has no other uplink, and the other links show the chip
        cleared += [np.arange(places.first[peer], places.first[peer + 1]) for peer in lone]
    found = weigh(known, supposed, rows, work, np.concatenate(cleared))
    return found if found and found.margin > RIVAL_ODDS else None


def weigh_as_whole_side(known: Known, wide: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """The same for a switch that no loopback gets to, and that eats all that comes in by most links of one side. Only a
    count puts those runs on the links (evidence/uplinks.py), and they are not among the links' probes. So a fault on
    each link would fit far better than it can."""
    fault, graph = np.array([wide.fault])[0], known.places.graph
    if fault["slot"] >= BY_CHIP or fault["mode"] == SHOWN or wide.supposed_rate < SURE or known.can_loop[fault["node"]]:
        return None
    ports = np.flatnonzero(np.bincount(_ports_of(wide) + 1, wide.rows["loss"]["events"], 2)[1:] > 2 * LEAST_EVENTS)
    if len(ports) < 2 or 2 * len(ports) <= width(graph, int(fault["node"]), side_of(graph, ports[0])):
        return None
    fault["rate"] = wide.supposed_rate
    found = weigh(known, fault, rows, work, known.places.of_port[graph.far_port[ports], 0] + LEAVING)
    return found if found and found.margin > RIVAL_ODDS else None


def lose_alike(known: Known, weighing: Weighing) -> bool:
    """For a chip's fault: whether it has several links, and each has lost many probes, at about the same rate."""
    ports, lost_at, events = (
        _ports_of_chip(known, weighing.fault).tolist(),
        _ports_of(weighing),
        weighing.rows["loss"]["events"],
    )
    if len(ports) < 2 or any(events @ (lost_at == port) < 2 * LEAST_EVENTS for port in ports):
        return False
    rates = [float(_on_link(known, weighing, port)["rate"]) for port in ports]
    return max(rates) <= KNOWN_MARGIN * min(rates)


def _ports_of_chip(known: Known, fault: np.void) -> np.ndarray:
    ports = all_ports_of(known.places.graph, int(fault["node"]))
    return np.asarray(ports[(known.places.of_port[ports, 1:] == fault["place"] - _stage_of(fault)).any(axis=1)])


def _stage_of(fault: np.void) -> int:
    """At which it cannot be told from the far end of a link."""
    return LEAVING if fault["mode"] == SHOWN else ENTERING


def _ports_of(weighing: Weighing) -> np.ndarray:
    """For each of its losses, at that stage."""
    every = np.arange(len(weighing.rows))
    return np.asarray(weighing.rows["path"]["ports"][every, weighing.hops, _stage_of(weighing.fault)])


def _on_link(known: Known, weighing: Weighing, port: int) -> np.void:
    """Its fault, narrowed to that port, with the rate of all that it could have lost there."""
    link: np.void = np.array([weighing.fault])[0]
    stage = _stage_of(link)
    link["slot"], link["port"], link["place"] = BY_PORT + stage, port, known.places.of_port[port, 0] + stage
    lost = weighing.rows["loss"]["probes" if link["pattern"] == RANDOM else "runs"] @ (_ports_of(weighing) == port)
    link["rate"] = min(lost / max(probed_by(known.places, link), 1), 1)
    return link
