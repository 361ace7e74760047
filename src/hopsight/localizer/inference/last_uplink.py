"""A ToR with one working uplink. That link could have lost all that the ToR loses on its way up, and without egress
copies its hosts could have lost the rest. But two causes would hardly lose just the same share.

Or with one uplink that loopbacks can take, since its other leaves end no IP-in-IP. They then come and go by that link,
and only the routed probes that come down it tell the link's loss from what the ToR eats on its way up.
"""

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SLOW_HOST, TAIL, WHOLE_RUN
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_WAY, ENTERING, LEAVING, PROBES, RUNS, WAY
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import FLOWS, RANDOM
from hopsight.localizer.tuning import ENOUGH, KNOWN_MARGIN, LEAST_EVENTS, RIVAL_ODDS, WIDE_MARGIN
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UPPER, Graph, first_tor_of, ports_of


def _is_tor(graph: Graph, node: int) -> bool:
    return bool(node >= first_tor_of(graph) and graph.level[node] >= 0)


def last_uplink(known: Known, fault: np.void) -> int:
    """Its port, for a fault of such a ToR that is on no one port; or NONE."""
    graph, node = known.places.graph, int(fault["node"])
    if fault["slot"] >= BY_CHIP or fault["mode"] != SHOWN or not _is_tor(graph, node):
        return NONE
    ports = [port for port in ports_of(graph, node, UPPER) if known.links["state"][port] < State.shut]
    ports = [port for port in ports if not known.is_bypassed[graph.peer[port]]]
    return ports[0] if len(ports) == 1 else NONE


def only_looped_uplink(known: Known, node: int) -> int:
    """Its port, for a ToR whose other uplinks look shut though routed probes come down them; or NONE."""
    places, graph = known.places, known.places.graph
    if not _is_tor(graph, node):
        return NONE
    ports = np.array(ports_of(graph, node, UPPER))
    is_open = np.maximum(known.links["state"][ports], known.links["state"][graph.far_port[ports]]) < State.blocked
    if np.count_nonzero(is_open) != 1 or len(ports) == 1:
        return NONE
    is_routed = np.arange(places.recent.shape[1]) & PINNED == 0
    entering = places.of_port[ports, 0] + ENTERING
    routed = places.rates(entering, float(places.updated_at[entering].max()))[:, is_routed, RUNS].sum(axis=1)
    return int(ports[is_open][0]) if routed[~is_open].sum() > routed[is_open].sum() / WIDE_MARGIN else NONE


def spares_loopbacks(known: Known, fault: np.void, hops: np.ndarray, rows: np.ndarray) -> bool:
    """For probes that a switch seems to have eaten on their way down at those `hops`, all as they came by one link:
    whether loopbacks like them that come by that link and turn at the switch are spared. The link and its far end would
    take both alike. `rows` are all the losses since the first of them."""
    places, node, port = known.places, int(fault["node"]), int(hops["ports"][-1, ENTERING])
    is_like, is_tor = (
        (fault["slot"], fault["mode"], fault["pattern"]) == (BY_WAY, EATEN, RANDOM),
        _is_tor(places.graph, node),
    )
    if (
        not is_like
        or port == NONE
        or places.is_bundle[port]
        or not (is_tor or len(ports_of(places.graph, node, UPPER)) == 1)
    ):
        return False
    cell = int(hops["cell"][-1]) | PINNED
    cells, place = (
        [*{cell, cell | LARGE}],
        places.of_port[port, 0] + ENTERING if is_tor else places.first[node] + WAY + BOUNCE,
    )
    ahead = rows["path"][np.arange(len(rows)), np.minimum(rows["seen_at"] + 1, rows["hops"] - 1)]
    is_there = (ahead["ports"][:, ENTERING] == port) & (ahead["way"] == BOUNCE) & np.isin(ahead["cell"], cells)
    expected, lost = places.total[place, cells, PROBES].sum() * fault["rate"], rows["loss"]["probes"] @ is_there
    if known.links["state"][places.graph.far_port[port]] >= State.blocked:
        return False  # they are counted as they die on that link, and are not among the losses
    is_on_one = len(hops) >= 2 * LEAST_EVENTS and (hops["ports"][:, ENTERING] == port).all()
    return bool(is_on_one and expected > 2 * RIVAL_ODDS + 2 * WIDE_MARGIN * lost)


def spares_routed_probes(known: Known, fault: np.void, rows: np.ndarray) -> bool:
    """For a ToR's fault that eats copies: whether those that come down its only looped uplink are lost far less."""
    if fault["mode"] != EATEN or (port := only_looped_uplink(known, int(fault["node"]))) == NONE:
        return False
    every, looped = np.array([fault, fault])
    every["place"] = looped["place"] = known.places.of_port[port, 0] + ENTERING
    every["pattern"] = looped["pattern"] = FLOWS  # a black hole has one chance at each run
    every["sort"], looped["sort"] = fault["sort"] & ~PINNED, fault["sort"] | PINNED
    last = rows["path"][np.arange(len(rows)), rows["seen_at"]]
    is_there = last["ports"][:, LEAVING] == known.places.graph.far_port[port]
    is_routed, loopbacks = rows["loss"]["nic"] >= 0, probed_by(known.places, looped)
    lost = rows["loss"]["events"] @ (is_there & ~is_routed)
    expected = lost * (probed_by(known.places, every) - loopbacks) / max(loopbacks, 1)
    return bool(expected > RIVAL_ODDS + WIDE_MARGIN * (rows["loss"]["runs"] @ (is_there & is_routed)))


def are_out_of_use(known: Known, ports: np.ndarray) -> np.ndarray:
    """For each port of a switch: whether it is an uplink that is shut, or routing goes round its far end."""
    graph = known.places.graph
    is_upper = ports < graph.sides[2 * graph.owner[ports] + 1]
    return np.asarray(is_upper & ((known.links["state"][ports] == State.shut) | known.is_bypassed[graph.peer[ports]]))


def is_last_way_down(known: Known, port: int) -> bool:
    """Whether its link is the only one in use down to its far end."""
    graph, far_port = known.places.graph, known.places.graph.far_port[port]
    uplinks = np.array(ports_of(graph, graph.peer[port], UPPER) if far_port != NONE else [], int)
    return bool(far_port in uplinks and are_out_of_use(known, uplinks[uplinks != far_port]).all())


def on_way(known: Known, fault: np.void, way: int) -> np.void:
    """The part of a fault that is on that way through its switch."""
    part = np.array([fault])[0]
    part["slot"], part["place"] = BY_WAY, known.places.first[fault["node"]] + WAY + way
    return part


def on_uplink(known: Known, fault: np.void, port: int) -> np.void:
    part = np.array([fault])[0]
    part["slot"], part["port"], part["place"] = BY_PORT + LEAVING, port, known.places.of_port[port, 0] + LEAVING
    return part


def spares_way_down(known: Known, fault: np.void, rows: np.ndarray) -> bool:
    """Whether the probes that go on down from its switch, or to its hosts, are shown to be lost far less. Until then
    their losses may yet show that it is the whole switch."""
    last, down = rows["path"][np.arange(len(rows)), rows["seen_at"]], on_way(known, fault, DOWN)
    down["sort"] &= ~PINNED
    is_there = (last["node"] == fault["node"]) & (last["way"] == DOWN) & (rows["loss"]["flags"] < SLOW_HOST)
    expected = probed_by(known.places, down) * fault["rate"]
    return bool(expected > RIVAL_ODDS + WIDE_MARGIN * (rows["loss"]["probes"] @ is_there))


def loses_alike_at_hosts(known: Known, fault: np.void, rows: np.ndarray, hops: np.ndarray) -> bool:
    """Whether prompt hosts seem to drop at random, and just as much as is lost of the loopbacks that turn at it."""
    own, losses, rates = rows["path"][np.arange(len(rows)), hops], rows["loss"], []
    is_at_hosts = (own["way"] == DOWN) & (own["weights"][:, HOST] > 0.5) & (losses["flags"] < SLOW_HOST)
    for way, is_there in ((DOWN, is_at_hosts), (BOUNCE, own["way"] == BOUNCE)):
        is_there = is_there & (own["weights"][:, SHOWN] > 0.5)
        is_amid_run = losses["flags"] & (TAIL | WHOLE_RUN) == 0  # as neither a policer nor a stall leaves it
        if fault["pattern"] != RANDOM or losses["events"] @ (is_there & is_amid_run) < ENOUGH / 2:
            return False
        rates.append(losses["probes"] @ is_there / max(probed_by(known.places, on_way(known, fault, way)), 1))
    return bool(max(rates) < KNOWN_MARGIN * min(rates))
