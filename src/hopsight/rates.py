"""From the promise and the topology to probes a second."""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.config import Probing, Promise
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import Tours

CENSUS_SLACK = 1.01  # for the slices that a busy prober skips
MIRROR_TESTS_PER_SWITCH = 5.0  # marked tours a second; only a pinned probe shows which switch lost a copy
PURSUIT_S = 2.0  # set aside for getting from a first missing reply to a durable alert
PURSUIT_SUCCESS = 0.95  # the share of a fault's missing replies that lead there
FLEET_MARKED_FOCUS, LEAST_MARKED_FOCUS, LEAST_UNMARKED_FOCUS = 500_000, 120_000, 400_000


@dataclass(frozen=True)
class Rates:
    """All in probes a second."""

    needed: float  # through a switch, in each direction, to keep the promise
    census: float  # for each NIC
    scouts: float  # for each rack, on top of its census, less whatever that census is
    mirror_tests: float  # for each switch above the ToRs
    across: list[float]  # east-west through each switch, by level
    focus: float  # the fleet's allowance for following up, marked or not
    marked_focus: float  # how much of that may be marked for leads, and as much again by order of the localizer
    focus_saved_s: float  # how long an unspent allowance keeps
    capped: bool  # whether `focus` is all that an operator's budget leaves

    def rack_rate(self, nics: np.ndarray) -> np.ndarray:
        return self.census * nics + self.scouts


def needed_rate(promise: Promise) -> float:
    """The rate at which a fault drops no probe in the time available only with the promise's chance of a miss."""
    return math.log(1 / promise.miss_chance) / (promise.loss * (promise.seconds - PURSUIT_S) * PURSUIT_SUCCESS)


def plan_rates(promise: Promise, probing: Probing, fabric: Fabric, tours: Tours) -> Rates:
    needed, nics, racks = needed_rate(promise), len(fabric.nic_address), len(fabric) - fabric.first_tor
    goal, probers = needed * probing.headroom, len(fabric.prober_address)
    census = CENSUS_SLACK * probing.census
    scouts = max(0.0, goal - census * int(np.diff(fabric.rack_start).min()))
    marked_focus = min(max(FLEET_MARKED_FOCUS * racks / 10_000, LEAST_MARKED_FOCUS * probers), 50 * goal * racks)
    focus = max(0.25 * scouts * racks, LEAST_UNMARKED_FOCUS * probers)
    sweeps_per_crossing = [np.count_nonzero(fabric.level == n) / k for n, k in enumerate(tours.crossings_per_sweep)]
    steady = census * nics + scouts * racks + goal * sum(sweeps_per_crossing)
    steady += MIRROR_TESTS_PER_SWITCH * fabric.first_tor
    focus = min(focus, max(probing.max_rate * probers - steady, probing.max_rate * probers / 4))
    marked_focus = min(marked_focus, focus)
    if probing.budget is None or probing.budget * nics >= steady + focus:
        across = [needed * math.sqrt(probing.headroom)] * len(sweeps_per_crossing)  # a sweep costs several scouts
        return Rates(needed, census, scouts, MIRROR_TESTS_PER_SWITCH, across, focus, marked_focus, 0.5, False)

    # Under a cap: the census first, then a share for focus, without which nothing is ever alerted. The rest
    # brings whole levels up to the promise from the top, where one switch's fault hurts the most servers.
    census = min(census, 0.985 * probing.budget)
    spare = (probing.budget - census) * nics
    mirror_tests = min(MIRROR_TESTS_PER_SWITCH, 0.05 * spare / fabric.first_tor)
    focus = min(focus, 0.35 * spare)
    left = spare - focus - mirror_tests * fabric.first_tor
    across = []
    for cost in sweeps_per_crossing:
        across.append(1.1 * needed if 1.1 * needed * cost <= left else 0.0)
        left -= across[-1] * cost
    wanted = scouts * racks + sum((goal - rate) * cost for rate, cost in zip(across, sweeps_per_crossing, strict=True))
    share = min(1.0, left / max(wanted, 1.0))
    across = [rate + share * (goal - rate) for rate in across]
    saved_s = min(10.0, probing.budget * nics / focus)  # so the cap is passed by one second's worth at most
    return Rates(needed, census, share * scouts, mirror_tests, across, focus, marked_focus, saved_s, True)
