"""Small probes for the NICs that answer only now and then, though always promptly.

A probe is called lost only between two prompt replies (losses.py). Where nearly all of the baseline is large, a port
that drops large packets leaves its NIC too few replies for that. Yet the census keeps the NIC from being called silent.
"""

import numpy as np

from hopsight.plan.rates import kept_at
from hopsight.plan.rounds import NICS, SEGMENT, segment
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.tuning import ESCORT_S, ESCORTS_IN_GAP, MOST_ESCORTED, SILENT_S


class Escorts:
    def __init__(self, site: Site, flights: Flights) -> None:
        self._site, self._flights = site, flights
        # For each NIC: its last reply that a long gap followed, and until when it is escorted.
        self._lone_at, self._until = np.full((2, len(site.rack_of)), -np.inf)

    def note_lost(self, flows: np.ndarray, now: float) -> None:
        """Extends the escorts of the NICs that lost large probes. An escort goes on for as long as it shows large
        probes to be lost."""
        nics = flows["first"][(flows["kind"] == NICS) & (flows["large"] > 0)]
        self._until[nics[self._until[nics] > now]] = now + ESCORT_S

    def streams(self, racks: range, sent: np.ndarray, gap_s: float, pace: float, now: float) -> np.ndarray:
        """The escorts to send now, as SEGMENT rows. Each rack was `sent` so many probes a second. A loss is found in a
        gap of up to `gap_s`."""
        flights, own = self._flights, slice(*self._site.fabric.rack_start[[racks.start, racks.stop]])
        prompt_at, looked_until = flights.prompt_at[own], flights.prompt_at[own].max(initial=flights.prompt_at[-1])
        nics = own.start + np.flatnonzero((self._lone_at[own] < prompt_at) & (prompt_at < looked_until - gap_s))
        is_again = self._lone_at[nics] > np.maximum(flights.nics["slow_at"][nics], now - SILENT_S)
        is_needed = self._rely_on_large(racks, sent * gap_s, pace)[self._site.rack_of[nics] - racks.start]
        self._until[nics[is_again & is_needed]], self._lone_at[nics] = now + ESCORT_S, flights.prompt_at[nics]
        escorted = own.start + np.flatnonzero(self._until[own] > now)
        escorted = escorted[np.argsort(-self._until[escorted], kind="stable")[:MOST_ESCORTED]]
        return np.array([segment(NICS, nic, ESCORTS_IN_GAP / gap_s) for nic in escorted.tolist()], SEGMENT)

    def _rely_on_large(self, racks: range, in_gap: np.ndarray, pace: float) -> np.ndarray:
        """For each rack: whether its NICs get two probes in each gap, but not two small ones."""
        rates, sizes = self._site.rates, np.diff(self._site.fabric.rack_start[racks.start : racks.stop + 1])
        small, large = kept_at(rates, rates.small, rates.large, pace)
        return np.asarray((in_gap > 2 * sizes) & (in_gap * small < 2 * sizes * (small + large)))
