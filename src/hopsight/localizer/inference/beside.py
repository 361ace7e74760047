"""Tests a fault that was fitted to one link against the links beside it, which a wider fault would hit too."""

import math
from enum import Enum

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import on_port
from hopsight.localizer.evidence.losses import EATEN, HOST, take
from hopsight.localizer.evidence.places import BY_PORT, BY_SIDE, PROBES
from hopsight.localizer.experiment.table import shared_stage
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.several_links import ports_beside, shows_loss
from hopsight.localizer.tuning import ACTIVE_S, ENOUGH, LEAST_EVENTS, PRECISE_ODDS, RIVAL_ODDS, WIDE_MARGIN
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import NONE, ports_of, side_of


class Beside(Enum):
    """What the other links of a faulty link's chip, or of its side of the switch, have shown."""

    spared = "some were probed enough, and lost far less; or there is no other"
    losing = "all that can show a loss have lately lost about as much"
    untested = "neither"


def links_beside(evidence: Evidence, fault: np.void, now: float, beyond: float = 0.0) -> Beside:
    """Losses are read from the log, since a link may have been weighed without those of the others. They are those of
    the last seconds, since one short count in a hundred has all of two equal links' losses on one. A link is
    left out if its far end is known to lose more than `beyond`."""
    graph, known, port, stage = evidence.site.graph, evidence.known, int(fault["port"]), int(fault["slot"]) & 1
    if port == NONE or graph.far_port[port] == NONE:
        return Beside.spared
    side = np.setdiff1d(ports_of(graph, int(fault["node"]), side_of(graph, port)), port)
    if not len(side):
        return Beside.spared
    side = side[shows_loss(known, side, beyond)]
    ports = on_chip if len(on_chip := np.intersect1d(side, ports_beside(graph, port))) else side
    events, shares = _lost_lately(evidence, fault, np.append(ports, port), now)
    is_losing = (events[:-1] > 1.5) & (WIDE_MARGIN * shares[:-1] > shares[-1])
    if is_losing.all() and events[:-1].sum() >= LEAST_EVENTS:
        return Beside.losing
    spared = sum(
        probed_by(known.places, on_port(known.places, fault, each, stage)) for each in ports[~is_losing].tolist()
    )
    odds = min(fault["events"], ENOUGH) * math.log1p(spared / max(fault["probed"], 1))
    return Beside.spared if odds > PRECISE_ODDS else Beside.untested


def may_be_wider(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether the links beside a bad one lose as much, and far more than their far ends are known to."""
    return links_beside(evidence, fault, now, fault["rate"] / WIDE_MARGIN**2) is Beside.losing


def is_placed_at(fault: np.void, rows: np.ndarray) -> np.ndarray:
    """For each row: whether its copies end just where the fault would end them."""
    hops = np.minimum(rows["seen_at"] + (fault["mode"] == EATEN), rows["hops"] - 1)
    return np.asarray(rows["path"]["node"][np.arange(len(rows)), hops] == fault["node"])


def keeps_to_one_neighbour(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether all that a wide fault could lately have lost lies on the link to one neighbour, though its
    other links were being probed in the same moments."""
    rows, step, stage = _latest_rows(evidence, now), int(fault["mode"] == EATEN), shared_stage(fault)
    rows = take(rows, could_lose(evidence.places, fault, rows) & is_placed_at(fault, rows))
    ports = np.unique(rows["path"]["ports"][np.arange(len(rows)), rows["seen_at"] + step, stage])
    if len(ports) != 1 or ports[0] == NONE or evidence.site.graph.far_port[ports[0]] == NONE:
        return False
    probed = rows["probed"][:, step, :, :, PROBES].sum(axis=2).clip(RUN)
    return bool(
        rows["loss"]["events"]
        @ np.log(probed[:, [fault["slot"], BY_SIDE + stage]].min(axis=1) / probed[:, BY_PORT + stage])
        > RIVAL_ODDS
    )


def _latest_rows(evidence: Evidence, now: float) -> np.ndarray:
    rows = evidence.log.since(0)
    return rows[np.searchsorted(rows["at"], now - ACTIVE_S) :]


def _lost_lately(evidence: Evidence, fault: np.void, ports: np.ndarray, now: float) -> tuple[np.ndarray, np.ndarray]:
    """For each port: the losses that the fault would have had there, and a measure of their rate."""
    rows, step, stage = _latest_rows(evidence, now), int(fault["mode"] == EATEN), int(fault["slot"]) & 1
    rows = take(rows, rows["path"]["node"][np.arange(len(rows)), rows["seen_at"] + step] == fault["node"])
    hops, losses = rows["path"][np.arange(len(rows)), rows["seen_at"] + step], rows["loss"]
    is_placed = (hops["weights"][:, fault["mode"]] == 1) & (hops["weights"][:, HOST] < 0.5) & (rows["is_deniable"] == 0)
    is_there = (hops["ports"][:, stage] == ports[:, None]) & is_placed
    probed = rows["probed"][:, step, BY_PORT + stage, :, PROBES].sum(axis=1).clip(RUN)
    return is_there @ losses["events"], is_there @ (losses["probes"] / probed)
