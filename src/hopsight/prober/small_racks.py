"""The racks to which `nic_cap` allows too few probes for the promised loss to be paged in time.

Only probes to a rack's hosts meet loss on its ToR's way down to them. journal/bugs/FLEET1.md has the arithmetic.
"""

import numpy as np

from hopsight.base.config import Probing, Promise
from hopsight.plan.rates import FOLLOW_UP_S
from hopsight.topology.fabric import Fabric

FEW_DROPS = 80  # measured: in time, at the whole cap. With 64, one page in fifty is late, as the baseline keeps a third


def most_nics(promise: Promise, probing: Probing) -> int:
    """The size of the largest such rack. A NIC that is bonded to two ToRs counts half for each."""
    return int(FEW_DROPS / (promise.loss * (promise.seconds - FOLLOW_UP_S) * probing.nic_cap))


def small_racks(fabric: Fabric, promise: Promise, probing: Probing) -> np.ndarray:
    """The numbers of their ToRs."""
    tors = np.arange(fabric.first_tor, len(fabric))
    nics = np.diff(fabric.rack_start) / (1 + (fabric.partner[tors] != tors))
    return np.asarray(tors[(nics > 0) & (nics <= most_nics(promise, probing))])


def caveat(promise: Promise, probing: Probing) -> str:
    most = most_nics(promise, probing)
    return (
        f"how soon loss towards the hosts of a rack with {f'up to {most} NICs' if most > 1 else 'one NIC'} is paged,"
        f" since probing.nic_cap allows too few probes to be sure of {promise.seconds:g} s"
    )
