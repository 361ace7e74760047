"""A ToR with one working uplink. That link could have lost all that the ToR loses on its way up, and without egress
copies its hosts could have lost the rest. But two causes would hardly lose just the same share.

Or with one uplink that loopbacks can take, since its other leaves end no IP-in-IP. They then come and go by that link,
and only the routed probes that come down it tell the link's loss from what the ToR eats on its way up.
"""

import numpy as np

from hopsight.cluster.messages import PINNED, SLOW_HOST, TAIL, WHOLE_RUN
from hopsight.localizer.evidence.known import Known, on_way
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import HOST, SHOWN, last_hops
from hopsight.localizer.evidence.places import BY_CHIP, ENTERING, RUNS
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ENOUGH, KNOWN_MARGIN, RIVAL_ODDS, WIDE_MARGIN
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UPPER, Graph, first_tor_of, ports_of


def _is_tor(graph: Graph, node: int) -> bool:
    return bool(node >= first_tor_of(graph) and graph.level[node] >= 0)


def last_uplink(known: Known, fault: np.void) -> int:
    """The one working uplink of a ToR that drops probes on no one port or chip; otherwise NONE."""
    graph, node = known.places.graph, int(fault["node"])
    if fault["slot"] >= BY_CHIP or fault["mode"] != SHOWN or not _is_tor(graph, node):
        return NONE
    ports = np.array(ports_of(graph, node, UPPER), np.int64)
    ports = ports[(known.links["state"][ports] < State.shut.value) & ~known.is_bypassed[graph.peer[ports]]]
    return int(ports[0]) if len(ports) == 1 else NONE


def only_looped_uplink(known: Known, node: int) -> int:
    """The one open uplink of a ToR whose others look shut, though routed probes come down them; otherwise NONE."""
    places, graph = known.places, known.places.graph
    if not _is_tor(graph, node):
        return NONE
    ports = np.array(ports_of(graph, node, UPPER))
    is_open = np.maximum(known.links["state"][ports], known.links["state"][graph.far_port[ports]]) < State.blocked
    if np.count_nonzero(is_open) != 1 or len(ports) == 1:
        return NONE
    entering = places.of_port[ports, 0] + ENTERING
    routed = places.summed_rates(entering, RUNS, float(places.updated_at[entering].max()), pinned=False)
    return int(ports[is_open][0]) if routed[~is_open].sum() > routed[is_open].sum() / WIDE_MARGIN else NONE


def are_out_of_use(known: Known, ports: np.ndarray) -> np.ndarray:
    """For each port of a switch: whether it is an uplink that is shut, or routing goes round its far end."""
    graph = known.places.graph
    is_upper = ports < graph.sides[2 * graph.owner[ports] + 1]
    return np.asarray(is_upper & ((known.links["state"][ports] == State.shut) | known.is_bypassed[graph.peer[ports]]))


def is_last_way_down(known: Known, port: int) -> bool:
    """Whether the port's link is the only one in use down to its far end."""
    graph, far_port = known.places.graph, known.places.graph.far_port[port]
    uplinks = np.array(ports_of(graph, graph.peer[port], UPPER) if far_port != NONE else [], int)
    return bool(far_port in uplinks and are_out_of_use(known, uplinks[uplinks != far_port]).all())


def spares_way_down(known: Known, fault: np.void, rows: np.ndarray) -> bool:
    """Whether the probes that go on down from its switch, or to its hosts, are shown to be lost far less. Until then
    their losses may yet show that it is the whole switch."""
    last, down = last_hops(rows), on_way(known.places, fault, DOWN, sort=fault["sort"] & ~PINNED)
    is_there = (last["node"] == fault["node"]) & (last["way"] == DOWN) & (rows["loss"]["flags"] < SLOW_HOST)
    expected = probed_by(known.places, down) * fault["rate"]
    return bool(expected > RIVAL_ODDS + WIDE_MARGIN * (rows["loss"]["probes"] @ is_there))


def loses_alike_at_hosts(known: Known, weighing: Weighing) -> bool:
    """Whether prompt hosts seem to drop at random, and just as much as is lost of the loopbacks that turn at it."""
    fault, own, losses, rates = weighing.fault, weighing.own_hops, weighing.rows["loss"], []
    is_at_hosts = (own["way"] == DOWN) & (own["weights"][:, HOST] > 0.5) & (losses["flags"] < SLOW_HOST)
    for way, is_there in ((DOWN, is_at_hosts), (BOUNCE, own["way"] == BOUNCE)):
        is_there = is_there & (own["weights"][:, SHOWN] > 0.5)
        is_amid_run = losses["flags"] & (TAIL | WHOLE_RUN) == 0  # as neither a policer nor a stall leaves it
        if fault["pattern"] != RANDOM or losses["events"] @ (is_there & is_amid_run) < ENOUGH / 2:
            return False
        rates.append(losses["probes"] @ is_there / max(probed_by(known.places, on_way(known.places, fault, way)), 1))
    return bool(max(rates) < KNOWN_MARGIN * min(rates))
