"""The message in which a prober tells what became of its *shadows*.

Those are the probes that a trial wants and that a policed mirror could not copy. They are sent unmarked, in the same
runs. No lost one is sent again, so they cost no copy at all.
"""

from typing import NamedTuple

import numpy as np

from hopsight.topology.fabric import Fabric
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
    """Prober to localizers: one round's shadows, of those that one cell ordered, in the fleet's numbers."""

    rows: np.ndarray  # SHADOW
    age_s: float = 0.0  # since they were sent

    def fits(self, fabric: Fabric, classes: int) -> bool:
        """Whether all the message's numbers are that fabric's. Compiled loops rely on it."""
        rows, is_looped = self.rows, self.rows["nic"] < 0
        is_known = (rows["nic"] < len(fabric.nic_switch)) & (rows["traffic"] < classes) & (rows["large"] < 2)
        is_known &= (rows["fate"] <= PASSED) & (rows["hops"] <= MAX_HOPS) & (is_looped == (rows["hops"] > 0))
        return bool(is_known.all() and ((rows["path"] >= 0) & (rows["path"] < len(fabric))).all())
