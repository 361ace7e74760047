"""The check before `healthy`: the last few seconds' probes must bound each part's loss under the promise's.

Each test is the likelihood ratio of a fifth of the promised loss against all of it. Only large probes whose path is
certain count in a part's favour. A lost one counts against every part that may have lost it, and the less so the more
is known to be lost there anyway. No half second counts for much, so a fault that comes and goes is not hidden by many
probes in one of its rests.
"""

import math

import numpy as np

from hopsight.base.jit import kernel
from hopsight.localizer.experiments.gear import LOUD
from hopsight.localizer.experiments.parts import EAST_WEST, FROM_ABOVE, HOSTS_LARGE, PARTS, TO_ABOVE
from hopsight.localizer.experiments.screen import LOG_ROWS, PERIOD_S, PERIODS, period_of, suspects_of
from hopsight.localizer.experiments.tags import ABOVE, BELOW, ROUTED, SENDINGS
from hopsight.localizer.experiments.verdict import QUIET_SHARE

HEALTHY_ODDS = 5.0  # derived from Poisson's tail: the promised loss then passes with a chance under 1 in 400
PERIOD_ODDS = 1.5  # derived: the most that one period earns, so that `healthy` takes four of them
OUTLOOK_PERIODS = 3


@kernel
def odds_of_health(gear, screen, promised, now):
    """By node, sending and class: the odds over the whole window; those if nothing had been lost; and those that a
    window like its last part would earn. They are infinite for a site that there is no need to test."""
    passed, gain = screen.passed, promised * (1 - QUIET_SHARE)
    lost, first = np.zeros_like(passed), max(screen.logged[0] - LOG_ROWS + 1, 0)  # the next row is scratch
    since = (int(now / PERIOD_S) - PERIODS) * PERIOD_S
    known_from = screen.log[first % LOG_ROWS]["at"] + PERIOD_S if first else since
    for number in range(screen.logged[0] - 1, first - 1, -1):
        loss = screen.log[number % LOG_ROWS]
        if loss["at"] < since:
            break
        if loss["floor"] > LOUD or not loss["is_steady"]:
            continue
        weight = math.log((promised + loss["floor"]) / (promised * QUIET_SHARE + loss["floor"])) * loss["probes"]
        for entry in screen.entries[: suspects_of(gear, loss, screen.entries)[0]]:
            if entry < lost.shape[1]:
                lost[period_of(loss["at"]), entry, loss["traffic"]] += weight
    by_entry = np.zeros((3, passed.shape[1], passed.shape[2]), np.float32)
    for age in range(PERIODS + 1):
        period, is_known = period_of(now - age * PERIOD_S), now - (age + 1) * PERIOD_S >= known_from - PERIOD_S
        for entry in range(passed.shape[1]):
            for traffic in range(passed.shape[2]):
                credit = gain * max(passed[period, entry, traffic], 0) * is_known
                odds = min(credit - lost[period, entry, traffic], PERIOD_ODDS)
                if odds < 0:  # by the baseline alone: a loss brings more probes, which must not make it count for less
                    odds *= PERIOD_ODDS / max(gain * screen.paces[entry, traffic] * PERIOD_S, PERIOD_ODDS)
                by_entry[0, entry, traffic] += odds
                by_entry[1, entry, traffic] += min(credit, PERIOD_ODDS)
                by_entry[2, entry, traffic] += odds * PERIODS / OUTLOOK_PERIODS * (0 < age <= OUTLOOK_PERIODS)
    found = np.full((3, gear.switches, SENDINGS, passed.shape[2]), np.inf, np.float32)
    for node in range(gear.switches):
        below, part = (ROUTED, HOSTS_LARGE) if node >= gear.first_tor else (BELOW, EAST_WEST)
        for which in range(3):
            for traffic in range(passed.shape[2]):
                odds = by_entry[which, node * PARTS : (node + 1) * PARTS, traffic]
                found[which, node, ABOVE, traffic] = min(odds[FROM_ABOVE], odds[TO_ABOVE])
                found[which, node, below, traffic] = odds[part]
    return found
