"""Tells a black hole from other loss: a lost flow that is sent again dies again, in the same place."""

from dataclasses import dataclass, field

import numpy as np

from hopsight.jit import kernel
from hopsight.localizer.evidence.known import Known, acts_at, known_rate, unnamed_rate
from hopsight.localizer.evidence.links import State
from hopsight.localizer.evidence.losses import EATEN, HOST, LossLog, take
from hopsight.localizer.evidence.places import LEAVING
from hopsight.localizer.tuning import ACTIVE_S, FEW, LOUD, SILENT_S
from hopsight.messages import DEAD_FLOW, PINNED, UNMARKED
from hopsight.topology.graph import NONE

ROWS_KEPT = 1 << 13
NEARLY_ALL = 0.9  # chosen: of the repeats. Random loss takes so many only if it is of nearly every packet
HINDSIGHT_S = 1.0  # measured: a loud neighbour, which kills flows in the same places, is known by then


@dataclass
class _Tally:
    until: float
    asks_until: float = 0.0
    loudest: float = 0.0  # of the fault's estimates. One that takes in the pauses of a flapping fault is far too low
    repeated: float = 0.0
    died: float = 0.0
    halved: float = 0.0  # of whose repeat some probes were lost and some not, which no black hole does
    links: set[int] = field(default_factory=set)  # that they died on


class Flows:
    def __init__(self, known: Known) -> None:
        self._known, self._log, self._tallies = known, LossLog(ROWS_KEPT), dict[int, _Tally]()

    def add(self, rows: np.ndarray) -> None:
        self._log.add(take(rows, np.flatnonzero(rows["loss"]["flags"] & UNMARKED)))

    def count_afresh(self, node: int, now: float) -> None:
        """For a fault that has just become known."""
        since, last = now - 2 * SILENT_S, self._tallies.get(node)
        self._tallies[node] = _Tally(since, now + ACTIVE_S, last.loudest if last and last.until > since else 0.0)

    def needs_repeats(self, node: int, now: float) -> bool:
        return node in self._tallies and now < self._tallies[node].asks_until and self._tallies[node].died < 2 * FEW

    def is_black_hole(self, fault: np.void, by_runs: bool, now: float) -> bool:
        """Unless the fault takes whole runs, flows that all die on one link may be dying at its far end."""
        rows, rate = self._log.since(0), float(fault["rate"])
        tally = self._tallies.setdefault(int(fault["node"]), _Tally(now - SILENT_S))
        fault = np.array([fault])[0]
        fault["sort"] &= ~PINNED  # the trial may have sent only loopbacks
        until = max(tally.until, now - HINDSIGHT_S * (rate < LOUD))
        repeated, died, halved, links = _count(self._known, fault, rows, tally.until, until)
        tally.until, tally.repeated, tally.died = until, tally.repeated + repeated, tally.died + died
        tally.halved += halved
        tally.links.update(links.tolist())
        tally.loudest = max(tally.loudest, rate)
        if tally.died < FEW**2 * tally.halved:
            return False
        is_located = len(tally.links) > 1 or by_runs or fault["port"] != NONE
        # A count that began before a loud fault understates it; but then few of the repeats are of others' losses.
        share = max(1 / FEW**2 + 2 * tally.loudest, (1 - 1 / FEW) * (by_runs and rate > LOUD))
        return bool(is_located and tally.died > 1 + min(share, NEARLY_ALL) * tally.repeated)


@kernel
def _count(known, fault, rows, since, until):
    """Of the lost flows that it may have lost: how many were sent again, how many died there, how many were lost
    in part, and on which links they died."""
    repeated, died, links, stage = 0.0, 0, np.zeros(len(rows), np.int64), int(fault["mode"] != EATEN)
    halved = 0
    for number in range(len(rows) - 1, -1, -1):
        row = rows[number]
        if row["at"] <= since:
            break
        if row["at"] > until:
            continue
        is_dead, others = row["loss"]["flags"] & DEAD_FLOW != 0, known_rate(known, row, fault["node"])
        for at in range(row["hops"]):
            hop, last = row["path"][at], row["path"][row["seen_at"]]
            if not acts_at(known.places, fault, hop) or (is_dead and at != row["seen_at"] + 1 - stage):
                continue
            if not is_dead:
                repeated += fault["rate"] / (fault["rate"] + others)
                is_own = row["loss"]["nic"] < 0 or 0 <= at - row["loss"]["outward_hops"] <= 1  # and no far rack's
                halved += row["loss"]["arrived"] > 1 and is_own and others < fault["rate"] / FEW
                break
            port = last["ports"][LEAVING]
            is_troubled = fault["rate"] < LOUD and port != NONE and known.links[port]["state"] != State.passing
            is_here = hop["weights"][fault["mode"]] == 1 and hop["weights"][HOST] < 0.5 and not is_troubled
            if is_here and max(others + unnamed_rate(known, row), row["explained"] / FEW) < max(
                fault["rate"], LOUD / FEW
            ):
                repeated, links[died], died = repeated + 1, hop["ports"][stage], died + 1
    return repeated, died, halved, links[:died]
