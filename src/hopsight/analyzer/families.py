"""On dual stack, finds the mirrors that copy only one family, as when a switch lacks the rule for the other.

A mirror's share of missed copies does not show that while most of its marked probes are of the family that it copies.
"""

import numpy as np

from hopsight.base.jit import inner
from hopsight.topology.addresses import families_of
from hopsight.topology.fabric import Fabric

LEAST_RUNS = 8  # chosen: of each family. A mirror that misses a tenth of its copies gets that far once in 10^8
COPIED_PER_MISSED = 4  # chosen: a mirror that misses more of the other family's runs is merely lossy
# Since a switch last copied a run of one family: that family's runs, and those of the other that it copied and missed.
UNCOPIED, OTHERS_COPIED, OTHERS_MISSED = COUNTS = range(3)


def new_spells(fabric: Fabric) -> np.ndarray:
    """COUNTS by switch and whether IPv6. It is empty unless both families are probed."""
    return np.zeros((len(fabric) * (len(families_of(fabric)) > 1), 2, len(COUNTS)), np.int64)


@inner
def note_run(spells, switch, is_ipv6, is_copied):
    """Notes a run that is known to have passed the switch."""
    own, other = spells[switch, is_ipv6], spells[switch, 1 - is_ipv6]
    if is_copied:
        own[:] = 0
    else:
        own[UNCOPIED] += 1
    other[OTHERS_COPIED if is_copied else OTHERS_MISSED] += other[UNCOPIED] > 0


def copying_one_family(spells: np.ndarray) -> np.ndarray:
    """The switches that have long copied none of one family's runs, and meanwhile most of the other's."""
    least_copied = np.maximum(LEAST_RUNS, COPIED_PER_MISSED * spells[..., OTHERS_MISSED])
    return np.flatnonzero(((spells[..., UNCOPIED] >= LEAST_RUNS) & (spells[..., OTHERS_COPIED] >= least_copied)).any(1))
