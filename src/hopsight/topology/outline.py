"""A topology in a few figures, and whether a configuration suits it."""

import numpy as np
from pydantic import BaseModel

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.topology.fabric import EGRESS_NONE, Fabric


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
            hosts=len(set(fabric.nic_host)),
            nics=len(fabric.nic_host),
            probers=fabric.prober_names,
            unmirrored=[fabric.names[switch] for switch in np.flatnonzero(fabric.erspan == 0)],
            tors_without_egress_mirror=int(np.count_nonzero(fabric.egress[fabric.first_tor :] == EGRESS_NONE)),
            untested=fabric.untested,
            tops_without_every_rack=_tops_without_every_rack(fabric),
        )


def _tops_without_every_rack(fabric: Fabric) -> list[str]:
    """The top-level switches from which some rack cannot be reached by going only down."""
    tops: list[frozenset[int]] = []
    for switch, above in enumerate(fabric.above):
        tops.append(frozenset().union(*(tops[upper] for upper in above)) or frozenset([switch]))
    over_all = frozenset.intersection(*tops[fabric.first_tor :])
    return [fabric.names[top] for top in np.flatnonzero(fabric.level == 0).tolist() if top not in over_all]


def check_prober(config: Config, name: str, fabric: Fabric) -> None:
    if name not in fabric.prober_names:
        raise BadInput(f"{config.topology}: probers: has no {name}")
    top, uplinks = fabric.names[: np.count_nonzero(fabric.level == 0)], config.probers[name].uplinks
    if uplinks and not set(uplinks) >= set(top):
        raise BadInput(f"{config.path}: probers.{name}.uplinks: needs one for each of {', '.join(top)}")
