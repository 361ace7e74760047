"""Puts lost probes into a cell's numbers, and keeps their true paths, since an alert must not list a stand-in."""

import numpy as np

from hopsight.jit import kernel
from hopsight.messages import DEAD_FLOW, UNMARKED
from hopsight.topology.folding import Folding
from hopsight.topology.graph import NONE
from hopsight.topology.routes import MAX_HOPS

PATHS_KEPT = 1 << 15  # derived: as many as the log of losses has rows


class TruePaths:
    def __init__(self, folding: Folding) -> None:
        self._folding, self._count = folding, 0
        self._ids, self._paths = np.zeros(PATHS_KEPT, np.uint64), np.zeros((PATHS_KEPT, MAX_HOPS), np.int32)
        fabric = folding.fabric
        self._nic_of = fabric.rack_start[folding.node_of[folding.fleet.nic_switch] - fabric.first_tor]
        self._nic_of[folding.nics] = np.arange(len(folding.nics))

    def fold(self, losses: np.ndarray) -> np.ndarray:
        tables = self._folding.node_of, self._nic_of, self._folding.is_stand_in
        folded, self._count = _fold(*tables, losses, self._ids, self._paths, self._count)
        return np.asarray(folded)

    def names(self, loss: np.void) -> list[str | None]:
        """Of a folded loss's hops. None where no copy showed the switch, or where it has been forgotten."""
        folding, path = self._folding, loss["path"][: loss["hops"]]
        is_folded = (path != NONE) & folding.is_stand_in[path]
        switches = np.where(is_folded | (path == NONE), NONE, folding.nodes[path])
        if is_folded.any() and len(kept := np.flatnonzero(self._ids == loss["probe_id"])):
            switches[is_folded] = self._paths[kept[0], : len(path)][is_folded]
        return [None if switch == NONE else folding.fleet.names[switch] for switch in switches.tolist()]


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
            ids[count % len(ids)] = loss["probe_id"]
            for hop in range(loss["hops"]):
                paths[count % len(ids), hop] = losses[number]["path"][hop]
            count += 1
    return folded, count
