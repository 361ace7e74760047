"""Finds the racks that answer nothing at all for a moment.

Their probes of that moment are not called lost, since hosts may stall. But a ToR that keeps dropping all for its hosts
looks the same, so it must not read healthy by the probes between its spells.
"""

import numpy as np

LOOK_S = 0.05  # derived: two looks fit in any spell that is too long for its probes to be called lost
LEAST_PROBES = 40  # chosen: where a third of the probes are answered, chance takes so many in a row once in 10^7


class MuteSpells:
    def __init__(self, racks: int) -> None:
        self._counted = np.zeros((racks, 2), np.int32)  # at the last look
        self._in_a_row = np.zeros(racks, np.int32)  # the probes of the looks since its last reply
        self._muted, self._muted_before = np.zeros((2, racks), np.int32)  # the most of those, by report

    def look(self, counts: np.ndarray, is_looping: bool) -> None:
        """Counts how many probes in a row each rack has left unanswered. `counts` has each rack's probes and prompt
        replies since the last report. If nothing at all has come back, the trouble is the prober's."""
        sent, answered = (counts - self._counted).T
        self._counted[:] = counts
        self._in_a_row = (self._in_a_row + sent) * (answered == 0) * bool(is_looping or answered.any())
        np.maximum(self._muted, self._in_a_row, out=self._muted)

    def take(self, late: np.ndarray) -> np.ndarray:
        """For each rack, whether it had a spell before the last report, for which its `late` replies have not made up.
        Those that were only held up, as in a queue, have come by now."""
        was_mute = self._muted_before - 2 * late >= LEAST_PROBES
        self._muted_before[:] = self._muted - 2 * late
        self._muted[:] = self._counted[:] = 0
        return np.asarray(was_mute)
