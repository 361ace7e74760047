"""Whether a trial's losses are only what other switches' known faults would give."""

import math

from hopsight.base.jit import kernel
from hopsight.localizer.evidence.known import Known, known_rate
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import GROSS_LOSS, KNOWN_MARGIN


def is_explained(known: Known, weighing: Weighing) -> bool:
    node, level = int(weighing.fault["node"]), known.places.graph.level
    # A reply that a dead switch takes further up seems to die here if the copies between go missing.
    is_dead_above = bool(known.faults["rate"][level < level[node] - 1].max(initial=0.0) > GROSS_LOSS)
    least = float(weighing.fault["rate"]) / KNOWN_MARGIN if weighing.margin < 0 else math.inf
    return bool(
        unexplained(known, node, weighing.rows, weighing.shares, is_dead_above, least) < weighing.shares.sum() / 2
    )


@kernel
def unexplained(known, node, rows, shares, is_dead_above, least):
    total = 0.0
    for number, row in enumerate(rows):
        is_reply = row["loss"]["nic"] >= 0 and row["loss"]["outward_hops"] < row["seen_at"] < row["hops"] - 1
        total += shares[number] * (known_rate(known, row, node) < least and not (is_reply and is_dead_above))
    return total
