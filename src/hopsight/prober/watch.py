"""The steady probes: one prober's share of the census, the scouts and the tours, half a second at a time."""

import math
from collections import defaultdict
from itertools import pairwise

import numpy as np

from hopsight.plan import NICS, RACKS, ROUTES, SEGMENT
from hopsight.rates import Rates
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import SOLO_VARIANTS, Tours
from hopsight.wire.probe import ID_BYTES, MAX_PAYLOAD

WATCH_S = 0.5
CENSUS_PAYLOAD = 512
LARGE_SHARE = 1 / 128  # of scouts fill the MTU, for faults that spare small packets


def share_of(items: range, position: int, probers: int) -> range:
    return items[len(items) * position // probers : len(items) * (position + 1) // probers]


class WatchPlanner:
    def __init__(self, fabric: Fabric, tours: Tours, rates: Rates) -> None:
        self._fabric, self._tours, self._rates = fabric, tours, rates
        self._due: defaultdict[tuple, float] = defaultdict(float)  # each stream's probes so far, with the fraction
        self._rows: list[tuple] = []
        self.racks, self._rounds = range(0), 0
        # Whether each NIC's scouts keep to one flow for a while. A known fault then raises one lead, or none, for
        # each flow that it harms, and the other flows watch their racks as well as ever.
        self.sticky = False
        self.boost = np.ones(len(fabric) - fabric.first_tor, np.float32)  # see messages.Advice

    def segments(self, position: int, probers: int, top_up: np.ndarray, most_probes: float, pace: float) -> np.ndarray:
        """`pace`, from 0 to 1, and `most_probes` hold back everything but the census."""
        fabric, rates, self._rows = self._fabric, self._rates, []
        self._rounds = self._rounds % 0xFFFF + 1
        self.racks = share_of(range(len(fabric) - fabric.first_tor), position, probers)
        nics = range(fabric.rack_start[self.racks.start], fabric.rack_start[self.racks.stop])
        upper = share_of(range(fabric.first_tor), position, probers)
        census = min(rates.census * len(nics), most_probes / WATCH_S)
        self._add("census", NICS, nics, census, True, CENSUS_PAYLOAD)
        self._add("mirror tests", ROUTES, _solo_rows(upper), rates.mirror_tests * len(upper), True, ID_BYTES)

        streams = [
            (f"scouts {run.start}", RACKS, run, rates.scouts * float(self.boost[run.start]) * len(run))
            for run in _equal_runs(self.boost, self.racks)
        ]
        for level, rows in enumerate(self._tours.sweeps):
            mine, switches = share_of(rows, position, probers), np.count_nonzero(fabric.level == level)
            rate = rates.across[level] * int(switches) / self._tours.crossings_per_sweep[level] * len(mine) / len(rows)
            streams.append((f"sweeps {level}", ROUTES, mine, rate))
        tors = range(fabric.first_tor + self.racks.start, fabric.first_tor + self.racks.stop)
        for run in (*_equal_runs(top_up, upper), *_equal_runs(top_up, tors)):
            streams.append((f"solos {run.start}", ROUTES, _solo_rows(run), float(top_up[run.start]) * len(run)))

        wanted = sum(rate for *_, rate in streams)
        sweeps = sum(rate for name, *_, rate in streams if name.startswith("sweeps"))
        room = max(0.0, most_probes / WATCH_S - census)
        pace = min(pace, room / max(wanted, 1.0))
        # Sweeps have less to spare than the rest (see rates.py), so they are the last to be shed.
        sweeps_pace = min(math.sqrt(pace), room / max(sweeps, 1.0))
        pace = min(pace, (room - sweeps_pace * sweeps) / max(wanted - sweeps, 1.0))
        for share, payload in ((1 - LARGE_SHARE, ID_BYTES), (LARGE_SHARE, MAX_PAYLOAD)):
            for name, kind, items, rate in streams:
                own_pace = sweeps_pace if name.startswith("sweeps") else pace
                self._add(name, kind, items, own_pace * rate * share, False, payload)
        return np.array(self._rows, SEGMENT)

    def _add(self, name: str, kind: int, items: range, rate: float, marked: bool, payload: int) -> None:
        cursor = int(self._due[name, payload])
        self._due[name, payload] += max(rate, 0.0) * WATCH_S
        if items and (count := int(self._due[name, payload]) - cursor):
            port = self._rounds if self.sticky and kind == RACKS else 0
            self._rows.append((kind, marked, payload, port, count, items.start, len(items), cursor, 0))


def _solo_rows(switches: range) -> range:
    return range(switches.start * SOLO_VARIANTS, switches.stop * SOLO_VARIANTS)


def _equal_runs(rates: np.ndarray, switches: range) -> list[range]:
    """The stretches of neighbouring switches, or racks, that want the same rate, other than none."""
    if not switches:
        return []
    edges = switches.start + 1 + np.flatnonzero(np.diff(rates[switches.start : switches.stop]))
    bounds = [switches.start, *edges.tolist(), switches.stop]
    return [range(start, stop) for start, stop in pairwise(bounds) if rates[start] > 0]
