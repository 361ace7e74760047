"""Controls for probes that vanish just above a ToR: did its mirror miss them, and its hosts drop them?"""

import numpy as np

from hopsight.cluster.messages import PINNED, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.history import History
from hopsight.localizer.evidence.losses import HOST
from hopsight.localizer.evidence.places import RUNS
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import RECENT_S, WIDE_MARGIN
from hopsight.topology.graph import BOUNCE, DOWN

LEAST_OUTAGES = 10  # chosen: loopbacks may all miss a few short spells by chance, but not so many
LEAST_EXPECTED = 40  # derived: a dark mirror would leave under a quarter of so many runs uncopied once in 10^8
MOST_FOUND = 0.25  # chosen: of those expected; copies that are lost one by one cut a few runs too


def were_loopbacks_copied(history: History, node: int, vanished: np.ndarray) -> bool:
    """A mirror that was dark for that share of the routed runs would have missed as large a share of the loopbacks
    that turned at its ToR in the same seconds. `vanished` are the rows of those runs."""
    if not len(vanished):
        return False
    first, last, losses = float(vanished["at"][0]), float(vanished["at"][-1]), vanished["loss"]
    began, counts = history.between(node, first, last)
    is_counted = (vanished["at"] > began) & (losses["arrived"] > 1)  # only such runs can be seen to be cut
    is_pinned = np.arange(counts.shape[1]) & PINNED > 0
    lost, routed = losses["runs"] @ is_counted, counts[DOWN, ~is_pinned, RUNS].sum()
    expected = counts[BOUNCE, is_pinned, RUNS].sum() * lost / max(routed, lost, 1)
    is_enough = losses["events"] @ is_counted >= LEAST_OUTAGES and expected >= LEAST_EXPECTED
    return bool(is_enough and history.cut_between(node, first, last) < MOST_FOUND * expected)


def may_be_hosts_uncopied(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """For each loss of a switch above the ToRs: whether it is one of no more than missing copies would make of what
    hosts drop, among the probes that the same switch passes on to them. A policer's losses look different."""
    rows, node = weighing.rows, weighing.fault["node"]
    turn = rows["loss"]["outward_hops"]
    at_tor = rows["path"][np.arange(len(rows)), turn]
    is_so = (at_tor["weights"][:, HOST] > 0) & (weighing.hops < turn) & (rows["loss"]["flags"] & TAIL == 0)
    if not is_so.any():
        return np.asarray(is_so)
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], rows["at"][0] - RECENT_S) :]
    every, losses = np.arange(len(logged)), logged["loss"]
    ends = logged["path"][every, losses["outward_hops"]]
    is_hosts = (logged["seen_at"] == losses["outward_hops"]) & (ends["weights"][:, HOST] > 0.5)
    is_hosts &= (logged["path"]["node"][:, weighing.hops[is_so][0]] == node) & (losses["flags"] & TAIL == 0)
    for tor in np.intersect1d(at_tor["node"][is_so], ends["node"][is_hosts]).tolist():
        those, dropped = is_so & (at_tor["node"] == tor), losses["probes"] @ (is_hosts & (ends["node"] == tor))
        echoes = dropped * at_tor["weights"][those, HOST].mean()
        is_so[those] = rows["loss"]["probes"] @ (weighing.shares * those) < WIDE_MARGIN / 2 * echoes
    return np.asarray(is_so & np.isin(at_tor["node"], ends["node"][is_hosts]))
