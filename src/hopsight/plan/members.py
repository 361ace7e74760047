"""Where a fabric has bundles, whose members only probes with varied ports can be relied on to spread over."""

import numpy as np

from hopsight.topology.fabric import TO_SWITCH, Fabric


def bundled_upwards(fabric: Fabric) -> np.ndarray:
    """For each switch: whether it has parallel links to one switch of the level above."""
    owners = np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start))[fabric.port_kind == TO_SWITCH]
    peers = fabric.port_peer[fabric.port_kind == TO_SWITCH]
    uplinks = np.sort((owners * len(fabric) + peers)[fabric.level[peers] < fabric.level[owners]])
    is_so = np.zeros(len(fabric), bool)
    is_so[uplinks[1:][uplinks[1:] == uplinks[:-1]] // len(fabric)] = True
    return is_so
