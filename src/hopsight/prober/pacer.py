"""Notices when the prober or its own wire cannot keep up, and sheds scouts until it can. Coverage shows the cost."""

import numpy as np

NOTICE_S, LONGEST_NOTICE_S = 0.04, 0.25
LAGGING_S, BEHIND_S = 0.15, 0.25
CHOKED_S, SLOWEST_PACE = 0.4, 0.1


class Pacer:
    def __init__(self, headroom: float) -> None:
        self._promised_pace = min(1.0, 1.15 / headroom)  # only a wire that chokes takes the pace below this
        self.pace = 1.0  # the share of the planned scouts and tours to send
        self.notice_s = NOTICE_S  # a probe is overdue once one sent this much later has been answered
        self.hiccup_at = -np.inf  # the last sign that probes were held up or dropped before the first switch
        self.deaf_at = -np.inf  # when nothing at all had come back for a while, as when the prober is cut off
        self.congested = False
        self._hiccups, self._behind, self._was_slow = 0, False, False

    def observe(self, hiccups: int, horizon: float, now: float) -> None:
        """`hiccups` counts tours that came home overdue, which no host can have delayed, and trains that vanished."""
        if hiccups > self._hiccups and now - self.hiccup_at > self.notice_s:
            self.notice_s = min(1.3 * self.notice_s, LONGEST_NOTICE_S)
        if hiccups > self._hiccups or now - horizon > LAGGING_S:
            self._hiccups, self.hiccup_at = hiccups, now
        if now - horizon > CHOKED_S:
            self.deaf_at = now

    def finished_round(self, behind_s: float) -> None:
        self._behind = behind_s > BEHIND_S

    def review(self, horizon: float, now: float) -> None:
        """Twice a second. One slow moment is not congestion, nor is a wire that answers nothing at all."""
        slow = self.notice_s > 3 * NOTICE_S or LAGGING_S < now - horizon < 3.0 or self._behind
        choked = self.notice_s >= LONGEST_NOTICE_S or now - horizon > CHOKED_S or self._behind
        self.congested, self._was_slow, self._behind = slow and self._was_slow, slow, False
        if self.congested:
            spare = self.pace > self._promised_pace or not choked
            self.pace = max(min(self.pace, self._promised_pace) if spare else SLOWEST_PACE, 0.8 * self.pace)
        elif not slow:
            self.pace = min(1.0, self.pace + (0.02 if self.pace >= self._promised_pace else 0.1))
        self.notice_s = max(NOTICE_S, 0.7 * self.notice_s)
