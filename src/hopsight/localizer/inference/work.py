"""Weighing is paid for in work that is counted, not timed, so that the simulator and a real node do the same.

Work is in seconds of a 3 GHz server core. `benchmarks/localizer_cpu.py` shows what it comes to on another.
"""

import numpy as np

# What each thing costs; all measured.
PER_STEP = 1.5e-9  # for one entry or row of a mixture, each time that a fit goes over it
PER_GAIN = 2e-8  # for one entry, when its cause's gain is worked out
PER_ENTRY = 1e-7  # for listing it
PER_ROW = 5e-6  # for reading its run, and for proposing a fault
PER_LOGGED = 6e-7  # for picking from the log
PER_WEIGHING = 5e-4

MOST_WORK = 0.3  # chosen: for all that is supposed of one switch at a time; half of what counts as a stall
PASS_WORK = 0.06  # chosen: after so much no other switch is begun, until the evidence that has come meanwhile is read
WORK_SHARE = 0.5  # chosen: of a core, over many passes
FIRST_ROWS = 400  # chosen: with more losses near a switch, a sample of about so many is weighed first
MOST_ROWS = 2000  # chosen: if one of each kind still makes so many, some kinds are left out and nothing can be proved


def allowance() -> np.ndarray:
    """The work that is left, as an array that compiled loops can count down."""
    return np.full(1, MOST_WORK)
