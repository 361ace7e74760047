"""Replies that may have been lost one hop on: by a bad uplink that takes their copies too, or by a lossy leaf."""

import numpy as np

from hopsight.cluster.messages import PINNED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import is_hit
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.places import LEAVING, PROBES
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ENOUGH, LOUD, WIDE_MARGIN
from hopsight.topology.graph import NONE, UP, UPPER, ports_of

RATE_MARGIN = 4.0  # measured: behind policed mirrors, a third of the replies was read as up to 70%


def may_be_bound_for_bad_uplink(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """For each loss: whether it is of a reply that the next switch's bad uplinks could account for. No copy shows which
    uplink it was to take, so a fault that is known on one explains none of them by itself."""
    fault, rows = weighing.fault, weighing.rows
    ahead = rows["path"][np.arange(len(rows)), np.minimum(weighing.hops + 1, rows["hops"] - 1)]
    is_open = (ahead["node"] != NONE) & (ahead["node"] != fault["node"]) & (fault["mode"] == SHOWN)
    is_open &= (ahead["way"] == UP) & (ahead["ports"][:, LEAVING] == NONE) & (ahead["weights"][:, EATEN] > 0.5)
    nodes = np.unique(ahead["node"][is_open]).tolist()
    lossy = [node for node in nodes if RATE_MARGIN * _share_lost_on_uplinks(evidence, node) > fault["rate"]]
    return np.asarray(is_open & np.isin(ahead["node"], lossy))


def _share_lost_on_uplinks(evidence: Evidence, node: int) -> float:
    """Of all that a switch sends up. A link's fault counts both ways, whichever end it was proved from."""
    graph, faults = evidence.site.graph, evidence.known.faults
    ports = np.array(ports_of(graph, node, UPPER), np.int64)
    links, above = evidence.links.table[ports], faults[graph.peer[ports]]
    lost = faults[node]["rate"] * (faults[node]["port"] == ports)
    lost += above["rate"] * (above["port"] == graph.far_port[ports])
    lost += np.isin(links["state"], (State.blocked, State.dead)) | (links["is_eaten"] != 0)
    return float(lost.clip(max=1).sum() / max(len(ports), 1))


def loss_in_view(evidence: Evidence, weighing: Weighing) -> tuple[float, float]:
    """A ToR's rate and events, by the replies that go up to its sound leaves; or zeros. What it loses on the way to a
    far lossier leaf is put on that leaf, while the replies that get through there are counted for the ToR."""
    graph, places, fault, rows = evidence.site.graph, evidence.places, weighing.fault, weighing.rows
    own = rows["path"][np.arange(len(rows)), weighing.hops]
    is_reply = (rows["loss"]["nic"] >= 0) & (own["way"] == UP)
    if fault["node"] < evidence.site.fabric.first_tor or fault["port"] != NONE or fault["pattern"] != RANDOM:
        return 0.0, 0.0
    ports = np.array(ports_of(graph, int(fault["node"]), UPPER), np.int64)  # a prober has none
    sound = ports[evidence.known.faults["rate"][graph.peer[ports]] < max(LOUD, WIDE_MARGIN * fault["rate"])]
    if len(sound) in (0, len(ports)):
        return 0.0, 0.0
    is_like = [not cell & PINNED and is_hit.py_func(fault, cell) for cell in range(places.total.shape[1])]
    probed = places.total[places.of_port[sound, 0] + LEAVING][:, is_like, PROBES].sum()
    shares = weighing.shares * (is_reply & np.isin(own["ports"][:, LEAVING], sound))
    rate = min(rows["loss"]["probes"] @ shares / max(probed, ENOUGH), fault["rate"] * len(ports) / len(sound))
    return float(rate), float(rows["loss"]["events"] @ shares)
