"""The racks whose round trips stand out. A queue towards a host, or one that comes and goes, shows only so. No I/O."""

from collections.abc import Iterator, Sequence

import numpy as np

from hopsight.ledger.repairs.happening import Happening
from hopsight.topology.fabric import Fabric

SLOW_RACK = "slow_rack"
LEAST_RATIO, LEAST_EXCESS_S = 3, 0.005  # chosen: well beyond what busy hosts and a busy prober make racks differ by


def of_slow_racks(
    fabric: Fabric, classes: Sequence[str], seconds: np.ndarray, since: float, now: float
) -> Iterator[Happening]:
    """`seconds` is as from `Delays.seconds`. A rack is held against the median rack, and its own quickest class."""
    middle = np.maximum(np.isfinite(seconds).sum(axis=1, keepdims=True) - 1, 0) // 2
    of_most = np.take_along_axis(np.sort(seconds, axis=1), middle, axis=1)  # those that are not known sort last
    usual = np.fmin.reduce(np.fmin(seconds, of_most), axis=2, keepdims=True)
    is_slow = np.logical_or(*(seconds >= np.maximum(LEAST_RATIO * usual, usual + LEAST_EXCESS_S)))
    for rack in np.flatnonzero(is_slow.any(axis=1)).tolist():
        tor, queue = fabric.names[fabric.first_tor + rack], int(np.where(is_slow[rack], seconds[1, rack], 0).argmax())
        own_ms, usual_ms = 1000 * seconds[1, rack, queue], 1000 * usual[1, rack, 0]
        text = (
            f"round trips to the hosts of {tor} take {own_ms:.3g} ms at p99 in the class {classes[queue]}, and others "
            f"{usual_ms:.3g} ms: a queue on the way holds them, or the hosts do"
        )
        yield Happening("queue", tor, SLOW_RACK, SLOW_RACK, text, [[since, now]], [(tor, None, None, None)])
