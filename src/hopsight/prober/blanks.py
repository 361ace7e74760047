"""A writer's memory: room for any packets, and then lots of large probes of which only the heads are written again.

The first lot is for a socket that copies. Any others are lent to the kernel (wire/lending.py), each until replies show
that its probes have gone.
"""

import math

import numpy as np

from hopsight.wire.probe import MTU, blank_probes

BUFFER_BYTES, BLANKS = 768 << 10, 2048  # the buffer stays in a core's second cache; the probes in a lot
BLANKS_AT = BUFFER_BYTES + 2 * MTU
LENT_FROM = BLANKS_AT + BLANKS * MTU
LENT_LOTS = 48  # derived: six slices of a sending thread's most
SAFE_SLICES = 3  # chosen: two threads' packets may overtake each other on the way out, but not by this much


class Blanks:
    def __init__(self, lent_lots: int) -> None:
        self.data = np.zeros(LENT_FROM + lent_lots * BLANKS * MTU, np.uint8)
        self.data[BLANKS_AT:].reshape(1 + lent_lots, -1)[:] = blank_probes(BLANKS)
        self._sent_in = [-math.inf] * lent_lots

    def take(self, number: int, answered: int) -> int:
        """Where a lot starts that slice `number` may use. `answered` is the newest slice that has had a reply."""
        for lot, sent_in in enumerate(self._sent_in):
            if sent_in + SAFE_SLICES <= answered:
                self._sent_in[lot] = number
                return LENT_FROM + lot * BLANKS * MTU
        return BLANKS_AT
