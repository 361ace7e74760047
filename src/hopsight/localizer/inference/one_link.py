"""Losses that all lie on one link can prove only that link, since its far end would have left the same copies.

So where a whole switch cannot be proved, the link that has its losses is weighed instead. The one exception is a
control: a link takes all probes alike, so if it spares those that go another way through the switch, it is sound.
"""

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.cluster.messages import PINNED
from hopsight.localizer.evidence.known import Known, changed, link_stage, on_port, on_way
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, last_hops, next_hops, take
from hopsight.localizer.evidence.places import BY_CHIP, ENTERING, LEAVING
from hopsight.localizer.inference.fit import probed_by, routed_and_looped
from hopsight.localizer.inference.last_uplink import are_out_of_use, spares_way_down
from hopsight.localizer.inference.patterns import FLOWS, RANDOM
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.tuning import ENOUGH, LARGE_SHARE, LEAST_EVENTS, LOUD, RIVAL_ODDS, TINY_SHARE, WIDE_MARGIN
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, NONE, UPPER, Graph, first_tor_of, ports_of, side_of


def is_to_prober(graph: Graph, port: int) -> bool:
    return bool(graph.far_port[port] != NONE and graph.level[graph.peer[port]] < 0)


def as_link(known: Known, weighing: Weighing, port: int, stage: int) -> np.void:
    """The weighed fault, narrowed to that link, with the rate of all that it could have lost there."""
    link, is_there = on_port(known.places, weighing.fault, port, stage), weighing.own_hops["ports"][:, stage] == port
    lost = weighing.rows["loss"]["probes" if link["pattern"] == RANDOM else "runs"] @ is_there
    probed = max(probed_by(known.places, link), 1)
    return changed(link, probed=probed, rate=min(lost / probed, 1))


def weigh_as_link(known: Known, wide: Weighing, rows: np.ndarray, work: np.ndarray) -> Weighing | None:
    """Weighs the link with the most losses of a wide fault that a rival comes close to, if no other link of that side
    can show a loss, or if it loses far more than they do. The far end's other links can then clear the far end."""
    fault, graph, ports = wide.fault, known.places.graph, wide.own_hops["ports"][:, link_stage(wide.fault)]
    events = wide.rows["loss"]["events"] * (
        (ports != NONE) & (ports < graph.sides[-1]) & (graph.far_port[ports] != NONE)
    )
    if fault["slot"] >= BY_CHIP or graph.level[fault["node"]] < 0 or not events.any():
        return None
    to_rival = events * (graph.peer[ports] == wide.rival)
    port = int(np.bincount(ports + 1, to_rival if to_rival.any() else events).argmax()) - 1
    in_use = _in_use(known, np.array(ports_of(graph, int(fault["node"]), side_of(graph, port))))
    in_view = in_use[~_are_hidden(known, wide, in_use, rows)] if len(in_use) > 1 else in_use
    port = int(in_view[0]) if len(in_view) == 1 else port
    link, is_sole = as_link(known, wide, port, link_stage(fault)), len(in_use) == 1 and graph.peer[port] == wide.rival
    is_many = events @ (ports == port) >= 2 * LEAST_EVENTS
    if len(ports_of(graph, graph.peer[port])) == 1:  # a prober's only link is not told from its NIC
        return None
    if not (is_sole or (is_many and (len(in_view) == 1 or _is_far_worst(known, wide, link, events)))):
        return None
    # No copy shows which uplink a reply was to take that was lost with its whole run, so those say nothing either way.
    if (
        link["rate"] > LOUD
        and side_of(graph, port) == UPPER
        and known.can_loop[[fault["node"], graph.peer[port]]].all()
    ):
        rows = take(rows, ~are_among(np.arange(len(rows)), wide.numbers[ports == NONE]))
    if not (found := weigh(known, link, rows, work)):
        return None
    # It is the better lead even before it is proved, or the trial would end without the probes that could prove it.
    is_better = found.fault["events"] > fault["events"] and (is_sole or found.margin > 0)
    return found if is_better or found.margin > RIVAL_ODDS else None


def _in_use(known: Known, ports: np.ndarray) -> np.ndarray:
    """The ports, less those that lead to a prober that is down."""
    places, graph = known.places, known.places.graph
    is_used = places.total[places.of_port[ports, 0] + ENTERING].any(axis=(1, 2))
    return np.asarray(ports[is_used | (graph.level.take(graph.peer[ports], mode="clip") >= 0)])


def _are_hidden(known: Known, wide: Weighing, ports: np.ndarray, rows: np.ndarray) -> np.ndarray:
    """Which of those links cannot show the fault's loss: the far end is known to lose about as much, or is cut off from
    above; or the link is out of use."""
    fault, peers = wide.fault, known.places.graph.peer[ports].clip(max=len(known.faults) - 1)
    theirs, most = known.faults[peers], min(LOUD, WIDE_MARGIN * fault["rate"])
    is_hidden = (theirs["rate"] > 0) & (theirs["rate"] < most) & (theirs["slot"] < BY_CHIP)
    is_idle = are_out_of_use(known, ports) & (fault["mode"] == EATEN or spares_way_down(known, fault, rows))
    return np.asarray(is_hidden | is_idle | (known.beside[peers, UPPER] > LARGE_SHARE))


def _is_far_worst(known: Known, wide: Weighing, link: np.void, events: np.ndarray) -> bool:
    """Whether the link has most of the losses, and at a far higher rate than the rest of the wide fault. Where no
    loopback tests it, only a count may have put them there, and it must be as far above the whole."""
    ports, ends = wide.own_hops["ports"][:, link_stage(link)], [link["node"], known.places.graph.peer[link["port"]]]
    is_above_whole = link["rate"] > WIDE_MARGIN * wide.fault["rate"] and wide.fault["events"] > LEAST_EVENTS
    if not (is_above_whole or known.can_loop[ends].all()):
        return False
    is_there, losses = ports == link["port"], wide.rows["loss"]
    lost = losses["probes" if link["pattern"] == RANDOM else "runs"]
    probed_elsewhere = wide.fault["probed"] - link["probed"]
    is_worse = link["rate"] * probed_elsewhere > WIDE_MARGIN * (lost @ (~is_there & (ports != NONE)) + 1)
    return bool(is_worse and events @ is_there > events.sum() / 2)


def on_sole_link(known: Known, wide: Weighing) -> Weighing | None:
    """Puts a wide fault that has beaten its rivals on the one link that has all its many losses, if no place fits them
    better: they turned across the switch, or came from the only prober."""
    fault, graph, hops, events = wide.fault, known.places.graph, wide.own_hops, wide.sure_events
    least, stage = max((1 - TINY_SHARE) * events.sum(), ENOUGH), link_stage(fault)
    if fault["slot"] >= BY_CHIP or events.sum() < least:
        return None
    by_port = [np.bincount(hops["ports"][:, each] + 1, events, 2)[1:] for each in (ENTERING, LEAVING)]
    is_across = events @ (hops["way"] == ACROSS) >= least and fault["rate"] > LOUD
    stage = 1 - stage if is_across and by_port[stage].max() < least else stage
    port, uplinks = int(by_port[stage].argmax()), np.array(ports_of(graph, int(fault["node"]), UPPER), np.int64)
    is_from_prober = is_to_prober(graph, port) and fault["mode"] == EATEN and len(ports_of(graph, graph.peer[port])) > 1
    if by_port[stage].max() < least or not (is_across or (is_from_prober and len(_in_use(known, uplinks)) == 1)):
        return None
    return wide._replace(fault=as_link(known, wide, port, stage))


def spares_other_ways(known: Known, fault: np.void, port: int, way: int, logged: np.ndarray) -> bool:
    """Whether probes that cross the uplink at that port and take another way through its switch are lost far less than
    those of the way that has all the losses. For the loopbacks that turn at the switch those are the routed probes, and
    for any others they are those loopbacks. `logged` are all the losses since the fault's first."""
    places, graph, ends = known.places, known.places.graph, [port, known.places.graph.far_port[port]]
    # Loopbacks clear only one member of a bundle, and those that die on a blocked link are not logged.
    if places.is_bundle[port] or (known.links["state"][ends] >= State.blocked).any():
        return False
    # A black hole has one chance at each routed run, but at each loopback.
    link = on_port(places, fault, port, link_stage(fault), sort=fault["sort"] & ~PINNED, pattern=FLOWS)
    (routed, looped), last, losses = routed_and_looped(places, link), last_hops(logged), logged["loss"]
    is_there = are_among(last["ports"][:, LEAVING], ends)
    if way == BOUNCE:
        lost = losses["runs"] @ (is_there & (losses["nic"] >= 0))
        return bool(fault["mode"] == EATEN and routed * fault["rate"] > RIVAL_ODDS + WIDE_MARGIN * lost)
    if fault["node"] < first_tor_of(graph):  # not all its loopbacks turn at it, and a port's are not counted by way
        is_only_uplink = len(ports_of(graph, int(fault["node"]), UPPER)) == 1
        is_only_uplink &= way == DOWN  # a reply may have left by one that the topology lacks
        looped = probed_by(places, on_way(places, link, BOUNCE)) * is_only_uplink
    own_way = np.where(last["node"] == fault["node"], last["way"], next_hops(logged)["way"])
    lost = losses["probes"] @ (is_there & (own_way == BOUNCE))
    return bool(fault["pattern"] == RANDOM and looped * fault["rate"] > 2 * (RIVAL_ODDS + WIDE_MARGIN * lost))
