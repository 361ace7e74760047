"""Looks over each watch slice once the network has had time for it, and picks out the suspicious silences.

A busy host makes a run of late replies. A bad switch makes one missing reply between two prompt ones.
"""

import numpy as np

from hopsight.jit import hot
from hopsight.plan import Flow, share
from hopsight.prober.flight import Flights
from hopsight.prober.rows import ANSWERED, CHANGED, OUT, OVERDUE, SHORTEST_TRAIN, Round
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import LENGTH, SOLO_VARIANTS, WAYPOINTS, waypoints_of

DISTRUST_S = 0.5  # after a slow reply, a NIC's silences mean nothing for this long
MOST_SUSPECTS = 4096  # from one slice
DOWN, UP, ACROSS = range(3)

# `gap` is the ring row of a missing reply that followed a prompt one, which the next probe settles; or one of these.
AFTER_PROMPT, AFTER_SILENCE = -1, -2
# `raised` is the port of the NIC's last lead. That flow is being followed up, so its scouts count for nothing more.
NIC_STATE = np.dtype([("gap", "i4"), ("sent", "i4"), ("missing", "i4"), ("gap_payload", "u2"), ("raised", "u2")])
SUSPECT = np.dtype([("row", "i4"), ("target", "i4"), ("port", "u2"), ("payload", "u2")])


class Lookout:
    def __init__(self, fabric: Fabric, tours: np.ndarray, flights: Flights) -> None:
        self._fabric, self._tours, self._flights = fabric, tours, flights
        self._nics = np.zeros(len(fabric.nic_address), NIC_STATE)
        self._tours_home = np.zeros(len(tours), np.int32)
        self._suspects = np.zeros(MOST_SUSPECTS, SUSPECT)
        self.vanished_trains = 0
        self.forget()

    def forget(self) -> None:
        """After a break in probing, the rows that open gaps point at may belong to other rounds."""
        self._nics["gap"] = AFTER_SILENCE

    def look_over(self, sent: Round, now: float) -> tuple[np.ndarray, int]:
        """The suspects in the round's next slice, and how many more did not fit."""
        flights = self._flights
        found = _look_over(
            sent.plan.segments, sent.looked_over, sent.slices, flights.ring.offset(sent.first), flights.ring.rows,
            flights.slow_at, now - DISTRUST_S, self._nics, self._tours_home, self._suspects,
        )  # fmt: skip
        suspects = self._suspects[: min(found, MOST_SUSPECTS)]
        if found > 1:  # neighbours in a train vanish together when a buffer overflows: one lead does for them all
            firsts = np.flatnonzero(np.diff(suspects["row"], prepend=-2) != 1)
            lengths, suspects = np.diff(firsts, append=len(suspects)), suspects[firsts]
            self.vanished_trains += int(((lengths >= SHORTEST_TRAIN) & (suspects["target"] >= 0)).sum())
        return suspects.copy(), max(0, found - MOST_SUSPECTS)

    def thinned(self, suspects: np.ndarray, loud: list[int]) -> np.ndarray:
        """Of the tours that were lost through a loud known fault, one a slice is enough to look behind it."""
        tours = np.flatnonzero(suspects["target"] < 0)
        through = np.isin(self._tours[-1 - suspects["target"][tours], WAYPOINTS:], loud).any(axis=1)
        return np.delete(suspects, tours[through][1:])

    def flow(self, target: int, port: int, payload: int) -> Flow:
        if target >= 0:
            return Flow(port, payload, target)
        return Flow(port, payload, -1, waypoints_of(self._tours[-1 - target]))

    def take_counts(self, racks: range, now: float) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        """The `racks`, `sweeps` and `solos` of a Watch, as counts since the last call. Prompt replies between slow
        ones could have raised no lead, so they are left out."""
        fabric, slow = self._fabric, self._flights.slow_replies
        by_rack = np.zeros((len(racks), 3), np.float32)
        distrusted = np.flatnonzero(self._flights.slow_at > now - DISTRUST_S)
        self._nics["missing"][distrusted] = self._nics["sent"][distrusted]
        _sum_racks(self._nics, slow, fabric.rack_start[racks.start : racks.stop + 1], by_rack)
        crossings = np.zeros((2, len(fabric), 3), np.float32)
        _count_crossings(self._tours, self._tours_home, len(fabric) * SOLO_VARIANTS, fabric.level, crossings)
        return by_rack, crossings[0], crossings[1]


@hot
def _look_over(segments, part, parts, base, rows, slow_at, trusted_before, nics, tours_home, suspects):
    found = 0
    for segment in segments:
        low, high = share(segment, base, part, parts)
        for at in range(low, high):
            row = rows[np.uint64(at)]
            target, prompt = row["target"], row["state"] >= ANSWERED
            if target >= 0:
                nic = nics[np.uint32(target)]
                if row["port"] == nic["raised"]:
                    continue
                nic["sent"] += 1
                if prompt and nic["gap"] == AFTER_PROMPT:
                    continue
                gap, suspect, payload = nic["gap"], -1, nic["gap_payload"]
                if prompt and gap >= 0 and rows[gap]["state"] == OVERDUE and rows[gap]["target"] == target:
                    suspect = gap if slow_at[target] < trusted_before else -1
                    nic["raised"] = rows[gap]["port"]
                nic["gap"] = AFTER_PROMPT if prompt else at if gap == AFTER_PROMPT else AFTER_SILENCE
                nic["gap_payload"], nic["missing"] = segment["payload"], nic["missing"] + (not prompt)
            else:
                tours_home[-1 - target] += prompt
                suspect, payload = -1 if prompt and row["state"] != CHANGED else at, segment["payload"]
            if row["state"] == OUT:
                row["state"] = OVERDUE
            if suspect >= 0:
                if found < len(suspects):
                    entry = suspects[found]
                    entry["row"], entry["target"] = suspect, target
                    entry["port"], entry["payload"] = rows[suspect]["port"], payload
                found += 1
        base += segment["count"]
    return found


@hot
def _sum_racks(nics, slow, rack_start, by_rack):
    for rack in range(len(by_rack)):
        for nic in range(rack_start[rack], rack_start[rack + 1]):
            by_rack[rack, 0] += nics[nic]["sent"]
            by_rack[rack, 1] += nics[nic]["sent"] - nics[nic]["missing"]
            by_rack[rack, 2] += slow[nic]
    for nic in range(len(nics)):
        nics[nic]["sent"], nics[nic]["missing"], slow[nic] = 0, 0, 0


@hot
def _count_crossings(tours, tours_home, solo_rows, level, crossings):
    for row in range(len(tours)):
        home, last = tours_home[row], WAYPOINTS + tours[row, LENGTH] - 1
        if not home:
            continue
        tours_home[row], kind = 0, int(row < solo_rows)
        for at in range(WAYPOINTS, last + 1):
            switch = tours[row, at]
            from_below = at > WAYPOINTS and level[tours[row, at - 1]] > level[switch]
            to_below = at < last and level[tours[row, at + 1]] > level[switch]
            if from_below == to_below:  # a bounce tests only half of each direction, so only a ToR's counts
                if from_below or level[switch] == level[-1]:
                    crossings[kind, switch, ACROSS if from_below else DOWN] += home
            else:
                crossings[kind, switch, UP if from_below else DOWN] += home
