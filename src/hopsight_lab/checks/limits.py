"""The numbers in the promises, and the room that the checks leave for chance."""

import math

OUTCOME_S = 10.0  # from a probe to its outcome
NOTICE_S = 10.0  # from a gap in coverage to its report
RECOVERY_S = 10.0  # a process that is back may take this long to be of use
AFTERMATH_S = 20.0  # a fault that has ended may still be alerted for this long
RESOLVE_S = 60.0
EDGE_S = 1.0  # slack at either end of an event, since a drill reads only so often
NARROW_S = 10.0  # from an alert's first word on a fault to its naming the part and the rate
MARKED_PER_NIC = 3.0  # probes a second
CRITICAL_RATE = 0.001  # from this up, loss must page
QUIET_RATE = 0.0002  # up to this, loss never pages and congestion raises no alert


def fewest(mean: float) -> float:
    """Four standard deviations under a Poisson mean."""
    return mean - 4 * math.sqrt(mean)


def most(mean: float, deviations: float = 4) -> float:
    """That many standard deviations over a Poisson mean, plus 2. The 2 is for small means, where the tail is longer
    than the deviation says."""
    return mean + deviations * math.sqrt(mean) + 2
