"""What the search can afford. Every fleet has the same rules, and its size sets only these numbers.

The allowance of marked probes is the same for 40 switches as for 7,000, and a decider has one core, while the suspects
that background makes grow with the fleet. So each number runs from what a roomy fabric can spare to what a crowded
one can. journal/one-set-of-rules.md has the working.
"""

import math
from typing import NamedTuple

from hopsight.localizer.tuning import FULL_RATE, QUIET_RATE, SEARCH_STEP, WATCH_RATE, WIDE_MARGIN, sought_under
from hopsight.plan.site import Site

ROOMY = 250  # derived: switches; the least allowance can try each of so many once within the promised time
CROWDED = 1000  # measured: switches; with more, background keeps every trial that is in no hurry open
SWITCHES_PER_WEAK = 300  # chosen: in a crowded fleet, for each trial at a time of a weak suspect
SHADOWS_RATE = 120_000  # chosen: for each cell of a crowded fleet; 3% of what its baseline sends
MANY_FAULTS = 48  # measured: a decider has the time to look closely at so many; twice a busy day's in one cell
EVERYDAY_PROBES = 20_000  # derived: the promised loss takes 20 of them


class Budget(NamedTuple):
    """Rates are marked probes a second. A limit that the fleet has no need of is infinite."""

    crowding: float  # 0 up to ROOMY switches, and 1 from CROWDED
    slack: float  # how many times a crowded fleet's limits it can afford
    weak_places: float  # how many weak suspects are tried at a time
    quiet_rate: float  # for each need that is in no hurry
    shadow_rate: float  # unmarked, for all shadows together
    top_rate: float  # for a top switch that has lost nothing; the census and all other trials cross it too
    dosed_rate: float  # for a suspect that has been sent what it needs, and has lost nothing
    everyday_rate: float  # for a switch that is taken for congested
    everyday_probes: float  # and in all. After so many, a fault beside its full queue would have shown
    bystander_loss: float  # the most that the screen puts on a switch above the racks that is merely suspected
    boost_rate: float  # for the marked boosts of routes

    @classmethod
    def of(cls, site: Site) -> "Budget":
        crowding = crowding_of(site.scope.fleet_nodes)
        slack = 1 / crowding if crowding else math.inf
        fewest_places = max(float(site.scope.owned.sum()) / SWITCHES_PER_WEAK, 2)
        return cls(
            crowding,
            slack,
            weak_places=between(1 + site.rates.marked / FULL_RATE, fewest_places, crowding),
            quiet_rate=between(QUIET_RATE, QUIET_RATE / SEARCH_STEP, crowding),
            shadow_rate=between(site.rates.marked, min(SHADOWS_RATE, site.rates.follow_up / 2), crowding),
            top_rate=slack * WATCH_RATE,
            dosed_rate=slack * FULL_RATE / (SEARCH_STEP - 1),
            everyday_rate=slack * FULL_RATE / SEARCH_STEP,
            everyday_probes=slack * EVERYDAY_PROBES,
            bystander_loss=slack * sought_under(site.promise.loss)[0] / WIDE_MARGIN,
            boost_rate=slack * site.rates.marked / 2,
        )


def crowding_of(nodes: int) -> float:
    """How crowded a fleet is, from 0 to 1. No compiled loop may call this: it would cache sizes that sweeps change."""
    return min(max((nodes - ROOMY) / (CROWDED - ROOMY), 0.0), 1.0)


def between(roomy: float, crowded: float, crowding: float) -> float:
    return (1 - crowding) * roomy + crowding * crowded
