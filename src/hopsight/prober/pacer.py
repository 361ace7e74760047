"""Notices when the prober or its own wire cannot keep up, and sheds scouts until it can. Coverage shows the cost."""

import numpy as np

NOTICE_S, LONGEST_NOTICE_S = 0.03, 0.45
LAGGING_S, DEAF_S = 0.15, 0.4
# A pursuit meets the delay about five times, so a tenth of the scouts is worth some 20 ms of it.
EASY_DELAY_S, CONGESTED_DELAY_S, CHOKED_DELAY_S = 0.04, 0.1, 0.25
SLOWEST_PACE, QUICK_RISE, SLOW_RISE, STEEPEST_FALL = 0.05, 0.15, 0.08, 0.7
WIRE_RISE = 1.2


class Pacer:
    def __init__(self, headroom: float) -> None:
        self._promised_pace = min(1.0, 1.35 / headroom)  # only a wire that chokes takes the pace below this
        # Memory that has never been touched is slow, here and on the wire. So it starts slowly.
        self.pace = self._promised_pace  # the share of the planned scouts and tours to send
        self._safe_pace = 1.0  # up to here it rises quickly
        self.notice_s = NOTICE_S  # the longest that a train is waited for once later ones have been answered
        self.hiccup_at = -np.inf  # the last sign that probes were held up or dropped before the first switch
        self.deaf_at = -np.inf  # when nothing at all had come back for a while, as when the prober is cut off
        self.congested = False
        self.wire_rate, self._reply_rate = np.inf, 0.0  # what a congested wire was last seen to carry, and slowly more
        self._hiccups, self._probers, self._last_delay_s = 0, 0, 0.0

    def observe(self, hiccups: int, slowest_trip_s: float, horizon: float, now: float) -> None:
        """`hiccups` counts tours that came home overdue, which no host can have delayed, and trains that vanished."""
        self.notice_s = min(max(self.notice_s, 2 * slowest_trip_s), LONGEST_NOTICE_S)
        if hiccups > self._hiccups or now - horizon > LAGGING_S:
            self._hiccups, self.hiccup_at = hiccups, now
        if now - horizon > DEAF_S:
            self.deaf_at = now

    def share_out(self, probers: int) -> None:
        """A prober that takes over others' racks keeps its rate at first, as far as the promise allows."""
        if self._probers and probers != self._probers:
            least = min(self.pace, self._promised_pace)
            self.pace, self._safe_pace = min(1.0, max(least, self.pace * probers / self._probers)), 1.0
        self._probers = probers

    def pace_to_catch_up(self, behind_s: float, round_s: float) -> float:
        """For the next round alone, of a prober that is that late with those before it."""
        return self.pace * min(1.0, max(0.2, 1 - (behind_s - CONGESTED_DELAY_S) / round_s))

    def review(self, round_trip_s: float, behind_s: float, reply_rate: float) -> None:
        """Twice a second, with the tours' mean round trip and the prober's own lateness. One slow moment is not
        congestion."""
        latest_s = round_trip_s + behind_s
        delay_s, self._last_delay_s = min(latest_s, self._last_delay_s), latest_s
        self.congested = delay_s > CONGESTED_DELAY_S
        self._reply_rate += (reply_rate - self._reply_rate) / 3
        self.wire_rate = self._reply_rate if self.congested else max(self.wire_rate * WIRE_RISE, reply_rate)
        if delay_s > EASY_DELAY_S:
            spare = self.pace > self._promised_pace or min(delay_s, round_trip_s) < CHOKED_DELAY_S
            least = min(self.pace, self._promised_pace) if spare else SLOWEST_PACE
            self.pace = max(least, self.pace * max(STEEPEST_FALL, (EASY_DELAY_S / delay_s) ** 0.15))
            self._safe_pace = max(self.pace, self._promised_pace)
        if latest_s <= EASY_DELAY_S or (self.pace < self._promised_pace and not self.congested):
            self.pace = min(1.0, self.pace + (QUICK_RISE if self.pace < self._safe_pace else SLOW_RISE))
        self.notice_s = max(NOTICE_S, 0.85 * self.notice_s)
