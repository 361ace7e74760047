"""Whether several faulty neighbours could be passing for one faulty switch.

Each further fault costs an explanation a whole penalty, as if faults were independent, so one switch beats three of
its neighbours with no evidence at all. But neighbours share software, power and age. So a switch must also beat a
*huddle*: one theory that says the same of several neighbours. Only probes can do that: ones that cross those
neighbours some other way and are not harmed, or that are harmed on the way to too many of them.
"""

import math

import numpy as np

from hopsight.localizer.blame import CHIP_IN, PENALTIES, Inquiry
from hopsight.localizer.boundaries import LIKELY, Clue
from hopsight.topology.fabric import Fabric

HUDDLE_PENALTY = 3.0  # on top of one theory's
SMALL_MESH = 8  # links


def rivals_of(switch: int, clues: list[Clue]) -> set[int]:
    return {rival for clue in clues for rival in clue.likely if rival >= 0} - {switch}


def margin_over_huddles(fabric: Fabric, inquiry: Inquiry, switch: int, known: set[int]) -> float:
    """What the best explanation loses if huddles stand in for the switch. The `known` are at fault already."""
    score, faults = inquiry.explain_either_way(fabric.level)
    at_fault = known | {inquiry.theory(fault).switch for fault in faults} | {switch}
    members, ruled_out = [], inquiry.about(switch)
    for side, back in ((fabric.above[switch], fabric.below), (fabric.below[switch], fabric.above)):
        fitting = sorted(fit for neighbour in side if (fit := _fit(inquiry, switch, neighbour)))
        twins = {twin for neighbour in side for twin in back[neighbour]}
        # With no sound way round, all of one side look just like all of the other. Then the fewer faults win.
        if side and len(fitting) == len(side) and twins <= at_fault:
            ruled_out |= inquiry.about(inquiry.switch[fitting.pop(0)[1]])
        cost = math.log(max(1.0, len(side) * len(twins) / SMALL_MESH))
        members += [(gain, row, cost) for gain, row in fitting]
    if len(members) < 2:
        return math.inf
    _, rows, costs = zip(*sorted(members, reverse=True), strict=True)
    penalties = PENALTIES.min() + HUDDLE_PENALTY + np.cumsum(costs) - costs[0]
    return score - inquiry.explain_jointly(list(rows), penalties, ~ruled_out)


def _fit(inquiry: Inquiry, switch: int, neighbour: int) -> tuple[float, int] | None:
    """The gain and row of the best theory about the whole neighbour that takes in clues which fit the switch too."""
    shared = [switch in clue.likely and not clue.is_closed for clue in inquiry.clues]
    allowed = inquiry.about(neighbour) & (inquiry.trait < CHIP_IN)
    covered = (inquiry.weights[:, shared] >= LIKELY).sum(axis=1) * allowed
    fault = inquiry.strongest((covered > 0) & (covered == covered.max()))
    return fault and (fault.gain, fault.theory)
