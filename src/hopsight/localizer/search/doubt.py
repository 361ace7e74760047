"""Whether a trial's losses are only what other switches' known faults would give."""

from hopsight.jit import kernel
from hopsight.localizer.evidence.known import Known, known_rate
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import COPIES_KEPT, FEW, KNOWN_MARGIN
from hopsight.topology.graph import NONE


def is_explained(known: Known, weighing: Weighing) -> bool:
    node, level = int(weighing.fault["node"]), known.places.graph.level
    # A reply that dies further up seems to die here if the copy between goes missing.
    astray = known.faults["rate"][level < level[node] - 1].max(initial=0.0) * FEW / COPIES_KEPT
    least = float(weighing.fault["rate"]) / KNOWN_MARGIN
    return weighing.margin < 0 and _unexplained(known, node, weighing.rows, weighing.shares, astray, least) < weighing.shares.sum() / 2


@kernel
def _unexplained(known, node, rows, shares, astray, least):
    total = 0.0
    for number, row in enumerate(rows):
        is_reply = row["loss"]["nic"] >= 0 and row["loss"]["outward_hops"] < row["seen_at"] < row["hops"] - 1
        is_astray = is_reply and row["path"][row["seen_at"] + 1]["node"] == NONE
        total += shares[number] * (known_rate(known, row, node) + astray * is_astray < least)
    return total
