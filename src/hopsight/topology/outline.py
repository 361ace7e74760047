"""A topology in a few figures, and whether a configuration suits it."""

import numpy as np
from pydantic import BaseModel

from hopsight.config import Config
from hopsight.inputs import BadInput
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
        )


def check_prober(config: Config, name: str, fabric: Fabric) -> None:
    if name not in fabric.prober_names:
        raise BadInput(f"{config.topology}: probers: has no {name}")
    top, uplinks = fabric.names[: np.count_nonzero(fabric.level == 0)], config.probers[name].uplinks
    if uplinks and set(uplinks) != set(top):
        raise BadInput(f"{config.path}: probers.{name}.uplinks: needs one for each of {', '.join(top)}")
