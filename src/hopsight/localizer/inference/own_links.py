"""Faults that lie on one link of a switch, or on all the links of a line chip, where the best fit cannot be proved."""

import numpy as np

from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.losses import SHOWN
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_WAY, ENTERING, LEAVING, WAY
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import ENOUGH, KNOWN_MARGIN, LOUD, RIVAL_ODDS, SURE, TINY_SHARE
from hopsight.topology.graph import ACROSS, NONE, ports_of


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


def weigh_as_chip(known: Known, weighing: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """For a chip whose links all lose alike. With few ports, a fault on each link fits nearly as well. But those are no
    rivals: a chip's links are named from its own switch too. The switches at their far ends still are."""
    fault, places = weighing.fault, known.places
    is_chip = BY_CHIP <= fault["slot"] < BY_PORT and fault["slot"] & 1 == _stage_of(fault)
    if not is_chip or weighing.margin >= RIVAL_ODDS or fault["rate"] < LOUD or fault["events"] < ENOUGH:
        return None
    ports = np.array(ports_of(places.graph, int(fault["node"])))
    ports = ports[(places.of_port[ports, 1:] == fault["place"] - _stage_of(fault)).any(axis=1)]
    if fault["pattern"] != RANDOM or len(ports) < 2 or NONE in (far_ports := places.graph.far_port[ports]):
        return None
    rates = [float(_on_link(known, weighing, port)["rate"]) for port in ports.tolist()]
    if max(rates) > KNOWN_MARGIN * min(rates):
        return None
    supposed = np.array([fault])[0]
    supposed["rate"] = weighing.supposed_rate
    found = weigh(known, supposed, rows, work, places.of_port[far_ports, 0] + 1 - _stage_of(fault))
    return found if found and found.margin > RIVAL_ODDS else None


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
