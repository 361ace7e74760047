"""The NICs that some of a plan's probes went to. It is far quicker than `Plan.probes`, which finds routes too."""

from dataclasses import replace

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.plan.rounds import SWITCHES, Avoided, Plan, Routing, item_of, join, key_of, pick
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE

UNKNOWN = -1  # in place of whether a probe was marked
_UNUSED = np.zeros(0, np.uint8)  # only a loopback's item depends on which switches are usable


def destinations(plan: Plan, fabric: Fabric, routing: Routing, indexes: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """For each of those indexes, which must ascend: its NIC, or NONE for a loopback; and whether it was marked. Nothing
    is known of a probe that is beyond its plan, or whose plan does not fit the fabric."""
    nics, marked = np.full(len(indexes), NONE, np.int32), np.full(len(indexes), UNKNOWN, np.int8)
    rounds = plan.rounds or (plan,)
    rows = join([each.segments for each in rounds])
    routed = pick(rows, rows["kind"] != SWITCHES)
    routed = pick(routed, np.argsort(routed["marked"] == 0, kind="stable"))  # as in any plan
    if not replace(plan, segments=routed, rounds=(), avoided=Avoided()).fits(fabric, routing.graph):
        return nics, marked
    if any(each.is_old for each in rounds):
        probes = plan.probes(routing, indexes[indexes < plan.count])
        nics[: len(probes)], marked[: len(probes)] = probes["nic"], probes["marked"]
    else:
        _fill(routing.graph, _UNUSED, rows, indexes.astype(np.int64), nics, marked)
    return nics, marked


@hot
def _fill(graph, is_usable, segments, indexes, nics, marked):
    at, start = 0, 0
    for row in segments:
        end = start + signed(row["runs"]) * signed(row["run"])
        while at < len(indexes) and indexes[at] < end:
            if row["kind"] != SWITCHES:
                nics[at] = item_of(graph, is_usable, row, key_of(row, (indexes[at] - start) // signed(row["run"])))
            marked[at] = row["marked"] != 0
            at += 1
        start = end
