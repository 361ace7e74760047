"""Hosts that are really under a ToR of another cell, which a cell's small fabric cannot name."""

from hopsight.base.records import Notice
from hopsight.cluster.messages import MirrorHealth
from hopsight.topology.folding import Folding


class Strays:
    def __init__(self, folding: Folding) -> None:
        self._folding = folding
        self._moved_to: dict[str, str] = {}  # the ToR of each such host

    def folded(self, health: MirrorHealth) -> MirrorHealth:
        """Puts moved hosts into the cell's numbers. A stray counts as under its listed ToR until it is `named`."""
        folding, fabric, moved = self._folding, self._folding.fabric, []
        for nic, tor in health.moved:
            if is_own := folding.owned[folding.node_of[tor]]:
                self._moved_to.pop(fabric.nic_host[nic], None)
            else:
                self._moved_to[fabric.nic_host[nic]] = folding.fleet.names[tor]
            moved.append((nic, int(folding.node_of[tor] if is_own else fabric.nic_switch[nic])))
        return health._replace(moved=moved)

    def named(self, notices: list[Notice]) -> list[Notice]:
        tors = [notice.kind == "host_moved" and self._moved_to.get(notice.peer or "") for notice in notices]
        return [it.model_copy(update={"switch": tor}) if tor else it for it, tor in zip(notices, tors, strict=True)]
