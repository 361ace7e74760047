"""A control for replies that a ToR loses in whole runs, where no loopback can test its uplinks.

No copy shows which uplink such a run was to take. But routing spreads the runs evenly, so a link or a leaf that took
them all would be short of that many among those that got through. And its outages would spare the flows that
took the other links in the same moment.
"""

import math

import numpy as np

from hopsight.cluster.messages import NEXT_LOST, NEXT_SPARED, PINNED
from hopsight.localizer.evidence.known import Known, is_hit
from hopsight.localizer.evidence.losses import SHOWN
from hopsight.localizer.evidence.places import BY_CHIP, LEAVING, RUNS, WAY
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ENOUGH, LARGE_SHARE, RIVAL_ODDS
from hopsight.topology.graph import NONE, UP, UPPER, first_tor_of, ports_of


def needs_count_by_uplink(known: Known, fault: np.void) -> bool:
    """Whether it may be such a fault. A bundle may get more than its share, and a dead member make up for that."""
    graph, node = known.places.graph, int(fault["node"])
    is_like = fault["mode"] == SHOWN and fault["pattern"] in (OUTAGE, FLOWS) and fault["slot"] < BY_CHIP
    if not is_like or len(ports := ports_of(graph, node, UPPER)) < 2 or known.places.is_bundle[ports].any():
        return False
    return not known.can_loop[[node, *graph.peer[ports]]].all() and node >= first_tor_of(graph)


def is_on_every_uplink(known: Known, weighing: Weighing) -> bool:
    """Whether the ToR's loss is on every uplink, or at least on more than half of them."""
    fault, rows, places, node = weighing.fault, weighing.rows, known.places, int(weighing.fault["node"])
    if not needs_count_by_uplink(known, fault):
        return False
    every, losses, ports = np.arange(len(rows)), rows["loss"], ports_of(places.graph, node, UPPER)
    is_lost = (losses["nic"] >= 0) & (rows["seen_at"] == losses["outward_hops"] + 1)
    is_lost &= (rows["path"]["node"][every, rows["seen_at"] + 1] == NONE) & (losses["together"] == losses["arrived"])
    cells = [cell for cell in range(places.total.shape[1]) if is_hit.py_func(fault, cell) and not cell & PINNED]
    passed = places.total[places.of_port[ports, 0] + LEAVING][:, cells, RUNS].sum(axis=1)
    lost = float(losses["runs"] @ is_lost)
    # Runs that got through with no leaf's copy may all have taken the other links, and hide that much of the gap.
    unseen = places.total[places.first[node] + WAY + UP, cells, RUNS].sum() - passed.sum() - lost
    if odds_of_shared_outages(passed, lost + max(unseen, 0), losses["moment"][is_lost]) > RIVAL_ODDS:
        return True
    return bool(losses["events"] @ is_lost >= ENOUGH and odds_of_even_loss(passed, lost - max(unseen, 0)) > RIVAL_ODDS)


def odds_of_shared_outages(passed: np.ndarray, unplaced: float, moments: np.ndarray) -> float:
    """The odds against the busiest link having had the losses, by how often the next flow was lost too. It is another
    flow, so it takes the same link only by chance. A whole switch's outage is still on for about half of the rest."""
    by_chance = (passed.max() + unplaced) / (passed.sum() + unplaced + 1e-9)
    if passed.sum() < ENOUGH * len(passed) or by_chance >= LARGE_SHARE:
        return -np.inf
    too, spared = (np.count_nonzero(moments & fate) for fate in (NEXT_LOST, NEXT_SPARED))
    return too * math.log((1 + by_chance) / 2 / by_chance) + spared * math.log(1 / 2)


def odds_of_even_loss(passed: np.ndarray, lost: float) -> float:
    """The odds against all lost runs being on the link that passed the fewest, or on up to half of the links."""
    total, links = float(passed.sum()), len(passed)
    if lost <= 0 or passed.min() < max(total / links / 2, ENOUGH):
        return -np.inf  # too few to show that routing spreads them evenly
    fewest, if_even = np.sort(passed).cumsum()[: links // 2], np.arange(1, links // 2 + 1) / links
    if_not = np.maximum((total + lost) * if_even - lost, 1) / total
    return float(min(fewest * np.log(if_even / if_not) + (total - fewest) * np.log((1 - if_even) / (1 - if_not))))
