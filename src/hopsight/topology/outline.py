"""A topology in a few figures, and whether a configuration suits it."""

import numpy as np
from pydantic import BaseModel

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.topology.fabric import EGRESS_NONE, TO_PROBER, Fabric
from hopsight.wire.uplinks import Uplink


class Outline(BaseModel):
    fingerprint: int
    switches_by_level: list[int]
    hosts: int
    nics: int
    probers: list[str]
    unmirrored: list[str]
    tors_without_egress_mirror: int
    untested: list[str] = []
    tops_without_every_rack: list[str] = []

    @classmethod
    def of(cls, fabric: Fabric) -> "Outline":
        return cls(
            fingerprint=fabric.fingerprint,
            switches_by_level=np.bincount(fabric.level).tolist(),
            hosts=len(set(fabric.target_host)),
            nics=len(fabric.target_host),
            probers=fabric.prober_names,
            unmirrored=[fabric.names[switch] for switch in np.flatnonzero(fabric.erspan == 0)],
            tors_without_egress_mirror=int(np.count_nonzero(fabric.egress[fabric.first_tor :] == EGRESS_NONE)),
            untested=fabric.untested,
            tops_without_every_rack=_tops_without_every_rack(fabric),
        )


def _tops_without_every_rack(fabric: Fabric) -> list[str]:
    """The top-level switches that have no way down to a rack which another switch of their prober has."""
    tops: list[frozenset[int]] = []
    for switch, above in enumerate(fabric.above):
        tops.append(frozenset().union(*(tops[upper] for upper in above)) or frozenset([switch]))
    of_racks = {tops[tor] for tor in np.unique(fabric.nic_switch).tolist()}
    linked = (frozenset(tops_of(fabric, prober)) for prober in fabric.prober_names)
    lacking = {top for own in linked for above in of_racks if own & above for top in own - above}
    return [fabric.names[top] for top in sorted(lacking)]


def tops_of(fabric: Fabric, prober: str) -> list[int]:
    """The switches that it links to."""
    rows = np.flatnonzero((fabric.port_kind == TO_PROBER) & (fabric.port_peer == fabric.prober_names.index(prober)))
    return sorted(set((np.searchsorted(fabric.port_start, rows, side="right") - 1).tolist()))


def uplinks_of(config: Config, prober: str, fabric: Fabric) -> list[Uplink]:
    """The configuration may have more, to switches that have left the topology."""
    named = config.probers[prober].uplinks
    tops = tops_of(fabric, prober)
    return [Uplink(named[fabric.names[top]], int(fabric.address[top]), int(fabric.mac[top])) for top in tops]


def check_prober(config: Config, name: str, fabric: Fabric) -> None:
    if name not in fabric.prober_names:
        raise BadInput(f"{config.topology}: probers: has no {name}")
    top, uplinks = [fabric.names[switch] for switch in tops_of(fabric, name)], config.probers[name].uplinks
    if uplinks and not set(uplinks) >= set(top):
        raise BadInput(f"{config.path}: probers.{name}.uplinks: needs one for each of {', '.join(top)}")
