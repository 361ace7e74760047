"""Puts lost probes into a cell's numbers, and keeps their true paths, since an alert must not list a stand-in.

Only here is it known which of a stand-in's members a probe crossed. So this is also where their proved faults are
allowed for: an unmarked loss that one of them may have caused counts for less.
"""

import math

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import DEAD_FLOW, UNMARKED, cell_of
from hopsight.localizer.tuning import KNOWN_MARGIN, QUIET_SHARE
from hopsight.topology.folding import Folding
from hopsight.topology.graph import NONE
from hopsight.topology.routes import MAX_HOPS, way_of_hop

PATHS_KEPT = 1 << 15  # derived: as many as the log of losses has rows
# It has a bit for each way through its switch, and for each class and sort of probe, that it hits. If it is on a link,
# the hop so many `steps` on from that switch is its `peer`.
FOLDED_FAULT = np.dtype([("rate", "f4"), ("ways", "i4"), ("sorts", "i4"), ("steps", "i4"), ("peer", "i4")])


class TruePaths:
    def __init__(self, folding: Folding, promised_loss: float) -> None:
        self._folding, self._promised_loss, self._count = folding, promised_loss, 0
        self.faults = np.zeros(len(folding.node_of), FOLDED_FAULT)  # for each of the fleet's nodes
        self._ids = np.zeros(PATHS_KEPT, np.uint64)
        self._paths = np.zeros((PATHS_KEPT, MAX_HOPS + 1), np.int32)  # the last column is the NIC
        fabric = folding.fabric
        self._nic_of = fabric.rack_start[folding.node_of[folding.fleet.nic_switch] - fabric.first_tor]
        self._nic_of[folding.nics] = np.arange(len(folding.nics))

    def fold(self, losses: np.ndarray) -> np.ndarray:
        tables = self._folding.node_of, self._nic_of, self._folding.is_stand_in
        folded, self._count = _fold(*tables, losses, self._ids, self._paths, self._count)
        _discount(self._folding.fleet_graph, self.faults, self._promised_loss, losses, folded)
        return np.asarray(folded)

    def fold_shadows(self, rows: np.ndarray) -> np.ndarray:
        folded = rows.copy()
        folded["path"] = self._folding.node_of[rows["path"]]
        folded["nic"] = np.where(rows["nic"] < 0, rows["nic"], self._nic_of[rows["nic"].clip(0)])
        return folded

    def names(self, loss: np.void) -> list[str | None]:
        """The names of a folded loss's hops. None where no copy showed the switch, or where it has been forgotten."""
        folding, path = self._folding, loss["path"][: loss["hops"]]
        is_folded = (path != NONE) & folding.is_stand_in[path]
        switches = np.where(is_folded | (path == NONE), NONE, folding.nodes[path])
        if is_folded.any() and len(kept := np.flatnonzero(self._ids == loss["probe_id"])):
            switches[is_folded] = self._paths[kept[0], : len(path)][is_folded]
        return [None if switch == NONE else folding.fleet.names[switch] for switch in switches.tolist()]

    def host(self, loss: np.void) -> str | None:
        """The host that a folded loss was routed to. None if that has been forgotten."""
        fabric, nic = self._folding.fabric, int(loss["nic"])
        if self._folding.owned[fabric.nic_switch[nic]]:
            return fabric.nic_host[nic]
        kept = self._paths[self._ids == loss["probe_id"], -1]
        return self._folding.fleet.nic_host[int(kept[0])] if len(kept) else None


@kernel
def _fold(node_of, nic_of, is_stand_in, losses, ids, paths, count):
    folded = losses.copy()
    for number, loss in enumerate(folded):
        has_stand_in, path = False, loss["path"]
        for hop in range(loss["hops"]):
            if path[hop] != NONE:
                path[hop] = node_of[path[hop]]
                has_stand_in |= is_stand_in[path[hop]]
        loss["nic"] = nic_of[loss["nic"]] if loss["nic"] >= 0 else loss["nic"]
        if has_stand_in and loss["flags"] & (UNMARKED | DEAD_FLOW) != UNMARKED:
            ids[count % len(ids)], paths[count % len(ids), -1] = loss["probe_id"], losses[number]["nic"]
            for hop in range(loss["hops"]):
                paths[count % len(ids), hop] = losses[number]["path"][hop]
            count += 1
    return folded, count


@inner
def _known_rate(graph, faults, loss):
    path, outward, hops, rate = loss["path"], signed(loss["outward_hops"]), signed(loss["hops"]), 0.0
    for hop in range(hops):
        if path[hop] != NONE and faults[path[hop]]["rate"]:
            fault, way = faults[path[hop]], way_of_hop(graph, path, outward, hops, hop)
            sort = cell_of(signed(loss["traffic"]), loss["nic"] < 0, loss["large"] != 0 and hop < outward)
            is_hit = fault["ways"] >> way & fault["sorts"] >> sort & 1
            rate += fault["rate"] * is_hit * (path[hop + fault["steps"]] == fault["peer"])
    return rate


@kernel
def _discount(graph, faults, promised, losses, folded):
    """Discounts losses by as much as the check before `healthy` takes off for a known fault of that rate."""
    for number, loss in enumerate(losses):
        others = _known_rate(graph, faults, loss) / KNOWN_MARGIN if loss["flags"] == UNMARKED else 0.0
        if others:
            share = math.log((promised + others) / (QUIET_SHARE * promised + others)) / -math.log(QUIET_SHARE)
            folded[number]["runs"] *= share
            folded[number]["events"] *= share
