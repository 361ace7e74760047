"""The published rule, from our notes on ByteTracker (SIGCOMM 2025), reading the same seals as our own ledger.

Of three probes to one NIC, one or two lost means the network and three means the host. The last switch to
mirror a lost probe is marked, and five marks alert. Where the notes are silent, the rule gets the kinder
reading: a late reply is not a lost one, and marks are forgotten after a minute.
"""

from collections import Counter, defaultdict

import numpy as np

from hopsight.analyzer.paths import PATH
from hopsight.deadlines import REPORT_AFTER_S
from hopsight.plan import NICS, Plan
from hopsight.prober.flight import HOST_TIMEOUT_S
from hopsight.records import Seal

TRIPLE, MARKS_TO_ALERT, MARK_LIFE_S = 3, 5, 60.0


class Baseline:
    """By itself the rule has only the census. `with_bursts` also gives it our marked bursts, in threes."""

    def __init__(self, with_bursts: bool) -> None:
        self._with_bursts = with_bursts
        self._lost: list[tuple[float, tuple[int, ...], int]] = []  # when it timed out, its triple, the last switch

    def read(self, sealed_at: float, seal: Seal) -> None:
        if not seal.paths or ((plan := Plan.decode(seal.intent.plan)).is_focus and not self._with_bursts):
            return
        paths = np.frombuffer(seal.paths, PATH)
        for path in paths[np.isin(paths["index"], seal.exceptions) & (paths["seen"] > 0)]:
            at = int(np.searchsorted(plan.starts, path["index"], side="right")) - 1
            segment, offset = plan.segments[at], int(path["index"]) - plan.starts[at]
            if segment["kind"] == NICS:
                lap, nic = divmod(int(segment["cursor"]) + offset, int(segment["span"]))
                triple = (seal.intent.batch * plan.is_focus, at, int(segment["first"]) + nic, lap // TRIPLE)
                last = int(path["switches"][(int(path["seen"]).bit_length() - 1) // 2])
                self._lost.append((sealed_at - REPORT_AFTER_S + HOST_TIMEOUT_S, triple, last))

    def alerts(self) -> list[tuple[float, int]]:
        """The time and the switch of each, oldest first. A switch's marks start afresh after each."""
        lost_of, marks, alerts = Counter(triple for _, triple, _ in self._lost), defaultdict[int, list[float]](list), []
        for at, triple, switch in sorted(self._lost):
            if lost_of[triple] < TRIPLE:
                marks[switch] = [*(mark for mark in marks[switch] if at - mark < MARK_LIFE_S), at]
                if len(marks[switch]) == MARKS_TO_ALERT:
                    alerts.append((at, switch))
                    marks[switch] = []
        return alerts
