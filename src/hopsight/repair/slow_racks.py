"""The racks whose round trips stand out. A queue towards a host, or one that comes and goes, shows only so. No I/O."""

from collections.abc import Sequence

import numpy as np

from hopsight.base.notice_kinds import SLOW_RACK
from hopsight.ledger.repairs.happening import Happening
from hopsight.topology.fabric import Fabric

LEAST_RATIO, LEAST_EXCESS_S = 3, 0.005  # chosen: well beyond what a busy prober makes racks differ by
LONGEST_QUEUE_S = 0.3  # chosen: no switch is thought to hold a packet for longer, so such a p99 is a stalled host's
HIDDEN_S = 60.0  # chosen: for so long a rack stays slow while nothing can be said of its p99


class SlowRacks:
    """Remembers the slow racks. Any thread may call it."""

    def __init__(self, classes: Sequence[str]) -> None:
        self._classes = classes
        self._known: dict[tuple[str, int], tuple[float, str]] = {}  # by ToR and class: when it last was slow, and how

    def class_of(self, happening: Happening) -> str:
        return self._classes[int(happening.tag.partition("/")[2])]

    def happenings(self, fabric: Fabric, seconds: np.ndarray, since: float, now: float) -> list[Happening]:
        """`seconds` is as from `Delays.seconds`. A rack is held against the median rack, and its own quickest class."""
        p50_s, p99_s = seconds
        seconds = np.array([p50_s, np.where(p99_s <= LONGEST_QUEUE_S, p99_s, np.nan)])
        middle = np.maximum(np.isfinite(seconds).sum(axis=1, keepdims=True) - 1, 0) // 2
        of_most = np.take_along_axis(np.sort(seconds, axis=1), middle, axis=1)  # those that are not known sort last
        usual = np.fmin.reduce(np.fmin(seconds, of_most), axis=2, keepdims=True)
        known = {
            (tor, queue): (at, text)
            for (tor, queue), (at, text) in self._known.items()
            if (rack := fabric.number.get(tor, -1) - fabric.first_tor) >= 0
            and np.isnan(seconds[1, rack, queue])
            and now < at + HIDDEN_S
        }
        for rank, rack, queue in np.argwhere(
            seconds >= np.maximum(LEAST_RATIO * usual, usual + LEAST_EXCESS_S)
        ).tolist():
            tor, own_ms = fabric.names[fabric.first_tor + rack], 1000 * seconds[rank, rack, queue]
            text = (
                f"round trips to the hosts of {tor} take {own_ms:,.1f} ms at {('p50', 'p99')[rank]} in the class "
                f"{self._classes[queue]}, and others {1000 * usual[rank, rack, 0]:,.1f} ms: a queue on the way holds "
                "them, or the hosts do"
            )
            known[tor, queue] = now, text
        self._known = known
        return [
            Happening("queue", tor, f"{SLOW_RACK}/{queue}", SLOW_RACK, text, [[since, now]], [(tor, None, None, None)])
            for (tor, queue), (_, text) in known.items()
        ]
