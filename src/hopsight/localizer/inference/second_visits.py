"""A loopback that a switch eats on its second visit seems dropped on its first, if the copy between them is missing."""

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN, hops_at
from hopsight.localizer.evidence.mirrors import LONE_COPY
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import LOSSY_MIRROR


def echoes_of(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """For each of the fault's losses: how many others like it are expected to seem so. Only copies that go missing one
    by one count, since those that a policer takes go missing just when loopbacks come in a burst."""
    fault, rows = weighing.fault, weighing.rows
    between, before = (hops_at(rows, (weighing.hops - back).clip(0))["node"] for back in (1, 2))
    missing = evidence.mirrors.shares[between, 0, LONE_COPY].clip(max=LOSSY_MIRROR) ** rows["loss"]["together"]
    return np.asarray(weighing.shares * missing / (1 - missing) * (before == fault["node"]) * (fault["mode"] == EATEN))
