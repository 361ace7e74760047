"""ToRs that drop all that is bound for their hosts, and its copies too.

No host answers, as in a rack that is off. But a ToR copies a probe as it enters, also if the host's port is down. So it
is no matter of the hosts if those probes keep ending just above a ToR whose mirror goes on copying loopbacks.
"""

import numpy as np

from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.mirrors import Mirrors
from hopsight.localizer.tuning import ENOUGH, LEAST_EVENTS, SILENT_S, WIDE_MARGIN


class StarvedRacks:
    def __init__(self, mirrors: Mirrors, reached_at: np.ndarray) -> None:
        """`reached_at` is for each ToR, when the last routed probe was sent that it copied. It is kept up to date."""
        self._mirrors, self._reached_at = mirrors, reached_at
        self._since, self._until, self._runs = np.full((3, len(reached_at)), -np.inf)  # of those that did not get to it
        self._census_at = np.full(len(reached_at), -np.inf)  # the last of those times that was a census round's
        self.were_reached = np.zeros(len(reached_at), bool)  # before this evidence began: see keeper.py
        self._watched: set[int] = set()
        self.tors: set[int] = set()
        self.untested: list[int] = []  # those that may be, but that too few loopbacks visit to tell

    def add(self, rows: np.ndarray, sent_at: float, is_census: bool) -> None:
        """`rows` are of probes for silent hosts that were last seen just above their ToR."""
        hops = rows["path"][np.arange(len(rows)), rows["loss"]["outward_hops"]]
        # A rack that was never reached may be one to which no route leads yet.
        reached_at = self._reached_at[hops["node"]]
        was_reached = np.isfinite(reached_at) | self.were_reached[hops["node"]]
        is_so = (hops["weights"][:, EATEN] == 1) & was_reached & (reached_at < sent_at)
        for tor, runs in zip(hops["node"][is_so].tolist(), rows["loss"]["runs"][is_so].tolist(), strict=True):
            if tor not in self._watched:
                self._watched.add(tor)
                self._since[tor], self._runs[tor] = sent_at, 0
            self._until[tor], self._runs[tor] = max(self._until[tor], sent_at), self._runs[tor] + runs
            self._census_at[tor] = max(self._census_at[tor], sent_at if is_census else -np.inf)

    def unreached(self, least_s: float, most_s: float) -> list[int]:
        """The ToRs that have copied no routed probe in time, while those ended just above them for so long."""
        tors = [tor for tor in self._watched if self._reached_at[tor] < self._since[tor]]
        return [tor for tor in tors if least_s < self._until[tor] - self._since[tor] <= most_s]

    def review(self, now: float) -> None:
        """Finds the starved ToRs. Each stays so until it copies such a probe again.

        Only the census tells of probes that did get to a silent rack, so its own must have ended short for half the
        time. While its prober is away, the few follow-up probes that lack a copy would seem to be all of them."""
        self._watched = {tor for tor in self._watched if self._reached_at[tor] < self._since[tor]}
        self.tors &= self._watched
        self.untested = []
        for tor in sorted(self._watched - self.tors):
            since, until = self._since[tor], self._until[tor]
            if until < max(since + SILENT_S / 2, now - SILENT_S) or self._runs[tor] < ENOUGH / 2:
                continue
            if self._census_at[tor] < since + SILENT_S / 4:
                continue
            due, missed = self._mirrors.copies_since(since, tor)
            if missed < due / WIDE_MARGIN:
                self.tors.add(tor) if due >= 2 * LEAST_EVENTS else self.untested.append(tor)
