"""What the losses that are surely a fault's own look like, for naming its kind and for following it."""

from collections import Counter
from typing import NamedTuple

import numpy as np

from hopsight.cluster.messages import LARGE, SCATTERED, WHOLE_RUN
from hopsight.localizer.inference.experiment.table import shared_stage
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import GROSS_LOSS, LEAST_EVENTS, SURE, TINY_SHARE
from hopsight.topology.graph import NONE


class Shape(NamedTuple):
    takes_small: bool
    takes_several_links: bool  # of those whose far ends could have lost the same probes
    splits_flows: bool  # it takes some probes of a flow and spares later ones, which no black hole does
    takes_all_flows: bool  # of a run of loopbacks, mostly. Each has its own, so no black hole does


def shape_of(weighing: Weighing) -> Shape:
    fault, sure = weighing.fault, np.flatnonzero(weighing.shares > SURE)
    losses, hops = weighing.rows.take(sure)["loss"], weighing.own_hops.take(sure)
    on_port = Counter(hops["ports"][:, shared_stage(fault)].tolist())
    return Shape(
        bool(losses["events"] @ (hops["cell"] & LARGE == 0) >= LEAST_EVENTS / 2),
        sum(port != NONE and count > 1 for port, count in on_port.items()) > 1,
        _splits_flows(losses),
        _takes_all_flows(fault, losses),
    )


def _splits_flows(losses: np.ndarray) -> bool:
    """Whether some probes of a flow are lost and others spared, more often than background would do that. Only a routed
    run is one flow, and one that was sprayed has `arrived` 1."""
    is_one_flow = (losses["nic"] != NONE) & (losses["arrived"] > 1)
    is_split, probes = is_one_flow & (losses["flags"] & SCATTERED > 0), losses["probes"]
    return bool(np.count_nonzero(is_split) >= LEAST_EVENTS and probes @ is_split > TINY_SHARE * (probes @ is_one_flow))


def _takes_all_flows(fault: np.void, losses: np.ndarray) -> bool:
    """Whether the fault loses whole runs of loopbacks on any flow, unlike a black hole. A short run may be lost whole
    by chance, unless the fault takes runs whole as a rule. Heavy loss is told by its repeats alone."""
    if fault["rate"] > GROSS_LOSS / 2:
        return False
    is_long = (losses["nic"] == NONE) & (losses["arrived"] >= (2 if fault["pattern"] == OUTAGE else LEAST_EVENTS))
    flags = losses["flags"][is_long]
    return bool(np.count_nonzero(flags & WHOLE_RUN) > max(1, len(flags) / 2))
