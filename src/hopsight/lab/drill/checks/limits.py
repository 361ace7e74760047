"""The numbers in the promises, and the room that the checks leave for chance."""

import math

OUTCOME_S = 10.0  # from a probe to its outcome
NOTICE_S = 10.0  # from a gap in coverage to its report
RECOVERY_S = 10.0  # a process that is back may take this long to be of use
AFTERMATH_S = 20.0  # a fault that has ended may still be alerted for this long
RESOLVE_S = 60.0
CENSUS_PER_NIC = 3.0  # marked probes a second


def fewest(mean: float) -> float:
    """Four standard deviations under a Poisson mean."""
    return mean - 4 * math.sqrt(mean)


def most(mean: float, deviations: float = 4) -> float:
    """The 2 is for small means, where the tail is longer than the deviation says."""
    return mean + deviations * math.sqrt(mean) + 2
