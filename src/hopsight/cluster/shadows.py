"""The message in which a prober tells what became of its *shadows*.

Those are the probes that a trial wants and that a policed mirror could not copy. They are sent unmarked, in the same
runs. No lost one is sent again, so they cost no copy at all.
"""

from typing import NamedTuple

import numpy as np

from hopsight.topology.routes import MAX_HOPS

# A shadow's segment has a key from here up. No other ordered segment has.
SHADOW_KEYS = 1 << 40
# A row stands for runs that were SENT by that way, whatever became of them. Or it is one run that lost a LONE probe,
# or was lost WHOLE, or lost SEVERAL as at a full queue, or its END as at a policer.
# Of a stream that lost far too many to show a quiet fault, only the ends are told, and the runs that PASSED.
SENT, LONE, WHOLE, SEVERAL, END, PASSED = range(6)
# Only a loopback has a `path`.
SHADOW = np.dtype(
    [
        ("nic", "i4"),
        ("runs", "f4"),
        ("run", "u1"),
        ("fate", "u1"),
        ("traffic", "u1"),
        ("large", "u1"),
        ("hops", "u1"),
        ("path", "i4", MAX_HOPS),
    ],
    align=True,
)


class Shadowed(NamedTuple):
    """Prober to localizers: one round's shadows."""

    rows: np.ndarray  # SHADOW
    age_s: float = 0.0  # since they were sent
