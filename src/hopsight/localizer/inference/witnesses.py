"""A control for runs that vanish just above a ToR: was its mirror dark while its hosts dropped them?"""

import numpy as np

from hopsight.cluster.messages import PINNED
from hopsight.localizer.evidence.history import History
from hopsight.localizer.evidence.places import RUNS
from hopsight.topology.graph import BOUNCE, DOWN

LEAST_OUTAGES = 10  # chosen: loopbacks may all miss a few short spells by chance, but not so many
LEAST_EXPECTED = 40  # derived: a dark mirror would leave under a quarter of so many runs uncopied once in 10^8
MOST_FOUND = 0.25  # chosen: of those expected; copies that are lost one by one cut a few runs too


def were_loopbacks_copied(history: History, node: int, vanished: np.ndarray) -> bool:
    """Whether the ToR's mirror copied its loopbacks while the `vanished` runs were lost. Had it been dark for that
    share of the routed runs, it would have missed as large a share of the loopbacks in the same seconds."""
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
