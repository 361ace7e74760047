"""A switch that the topology lacks still carries routed probes, but no loopback visits it and its copies are not read.
What it loses is last seen at a neighbour whose listed links all pass their loopbacks, and so seems that one's own.
"""

import math

import numpy as np

from hopsight.cluster.messages import LARGE, SCATTERED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN, has_many_left, hops_at, last_hops, next_hops
from hopsight.localizer.evidence.mirrors import ANY_COPY, LOSSY_SHARE
from hopsight.localizer.evidence.places import LEAVING, PROBES, RUNS, WAY
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import COPY_MARGIN, ENOUGH, LOUD, RECENT_S, SILENT_S, WIDE_MARGIN
from hopsight.topology.graph import LOWER, UP, UPPER, is_above, ports_of


def may_have_gone_elsewhere(
    evidence: Evidence, rows: np.ndarray, named: np.ndarray, hop: np.void, rate: float, now: float
) -> bool:
    """Whether routed probes whose last copy is from that hop, and whose next hop no copy showed, may have gone to a
    switch that the topology lacks. `named` are the fault's other losses on that side of the switch."""
    graph, node, side = evidence.site.graph, int(hop["node"]), int(hop["way"]) & 1
    peers = graph.peer[ports_of(graph, node, side)]
    if not len(peers) or peers.max() >= len(evidence.site.fabric):
        return False
    tors = np.unique(hops_at(rows, rows["loss"]["outward_hops"])["node"]) if side == LOWER else ()
    if not all(is_above.py_func(graph, evidence.links.ancestors, node, tor) for tor in tors):
        return True  # no listed way leads from it to that rack
    # The rest of a long run shows where it went, even if the mirror there misses most of its copies. The switch's
    # own fault would take probes of those that are seen to go on, too.
    missing = np.where(evidence.mirrors.is_heard(now)[peers], evidence.mirrors.shares[peers, 0, ANY_COPY], 1)
    unseen, seen = (each["events"] @ has_many_left.py_func(each) for each in (rows["loss"], named))
    if seen < (seen + unseen) * np.mean(1 - missing) / 2 or _goes_on_unseen(evidence, hop, now):
        return True
    return rate > LOUD and _do_all_lose_alike(evidence, hop, graph.peer[ports_of(graph, peers[0], 1 - side)], now)


def _goes_on_unseen(evidence: Evidence, hop: np.void, now: float) -> bool:
    """Whether the listed neighbours copy fewer of the routed runs that pass that hop than their mirrors should. Either
    one more neighbour has its share, or those mirrors miss more than is known. A missing copy then places no loss."""
    site, places, mirrors, node = evidence.site, evidence.places, evidence.mirrors, int(hop["node"])
    ports = np.array(ports_of(site.graph, node, int(hop["way"]) & 1))
    counted = np.append(places.first[node] + WAY + hop["way"], places.of_port[ports, 0] + LEAVING)
    runs = RECENT_S * places.summed_rates(counted, RUNS, now, pinned=False)
    # The census is not counted by port, and comes a round at a time.
    census = 2 * RECENT_S * site.rates.census * evidence.links.nics_below[node]
    lost = _lost_unseen(evidence, hop, "runs", now)[node]
    peers, passed = site.graph.peer[ports], runs[0] - census - lost
    missing = np.where(mirrors.is_heard(now)[peers], mirrors.shares[peers, hop["cell"] & LARGE, ANY_COPY], 1)
    in_view = (1 - COPY_MARGIN * missing).clip(0).mean() * (len(ports) + 1 / 2) / (len(ports) + 1)
    return bool(passed > 0 and runs[1:].sum() < in_view * passed - math.sqrt(passed))


def _lost_unseen(evidence: Evidence, hop: np.void, unit: str, now: float) -> np.ndarray:
    """For each node, fading: the routed losses that were last seen on that hop's way through it, with no next hop."""
    logged = evidence.log.after(now - SILENT_S)
    last, ahead = last_hops(logged), next_hops(logged)
    is_like = (last["way"] == hop["way"]) & (ahead["node"] < 0) & (logged["loss"]["nic"] >= 0)
    lately = logged["loss"][unit] * np.exp((logged["at"] - now) / RECENT_S)
    return np.bincount(last["node"][is_like], lately[is_like], evidence.site.nodes)


def went_past_unseen(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """The routed losses that it is to have eaten, though its working mirror copied none of the rest of their runs.
    It is then on their path only because no other listed switch could be. If that is so of most losses that can show
    it, it is so of the others too."""
    fault, losses = weighing.fault, weighing.rows["loss"]
    if fault["mode"] != EATEN or evidence.mirrors.shares[fault["node"], :, ANY_COPY].max() > LOSSY_SHARE:
        return np.zeros(len(losses), bool)
    at_ingress = np.arange(len(losses)), (2 * weighing.hops - 2).clip(0, losses["due"].shape[1] - 1)
    was_followed = (losses["flags"] & SCATTERED > 0) & (losses["arrived"] > losses["together"])
    is_guessed, followed = (losses["nic"] >= 0) & (losses["due"][at_ingress] == 0), losses["events"] * was_followed
    return np.asarray(is_guessed & (was_followed | (followed @ is_guessed > followed.sum() / 2)))


def _do_all_lose_alike(evidence: Evidence, hop: np.void, nodes: np.ndarray, now: float) -> bool:
    """Whether all switches that lead where the hop's own does lose alike. Whole runs leave no other sign."""
    places, nodes = evidence.places, np.unique(nodes)
    lost = _lost_unseen(evidence, hop, "probes", now)[nodes]
    probed = RECENT_S * places.summed_rates(places.first[nodes] + WAY + hop["way"], PROBES, now, pinned=False)
    shares, is_own = lost / probed.clip(1), nodes == hop["node"]
    is_told = ~is_own & (probed * shares[is_own].sum() > 1)
    if not (is_told.any() and (WIDE_MARGIN**2 * shares[is_told] > shares[is_own].sum()).all()):
        return False
    is_tor = hop["node"] >= evidence.site.fabric.first_tor
    return not (is_tor and any(_keeps_to_listed_links(evidence, tor, now) for tor in nodes[is_told | is_own].tolist()))


def _keeps_to_listed_links(evidence: Evidence, tor: int, now: float) -> bool:
    """Whether a ToR's replies all take uplinks that the topology lists. One more leaf would get its share of that ToR's
    replies, whether it then lost them or not. So there is none if all but half of such a share are seen at the listed
    ones."""
    places, ports = evidence.places, ports_of(evidence.site.graph, tor, UPPER)
    counted = np.append(places.first[tor] + WAY + UP, places.of_port[ports, 0] + LEAVING)
    every, *listed = RECENT_S * places.summed_rates(counted, RUNS, now, pinned=False)
    return bool(len(ports) > 1 and every - sum(listed) + ENOUGH < every / (len(ports) + 1) / 2)
