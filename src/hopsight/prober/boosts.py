"""A boost is a few thousand more probes where one was lost. A fault soon loses another of them; background does not."""

from collections import Counter

import numpy as np

from hopsight.jit import kernel, signed
from hopsight.messages import COUNT, SORTS, cell_of
from hopsight.plan import BOOST, EVERY_MS, NICS, RACKS, SEGMENT, SWITCHES
from hopsight.prober.tuning import BOOST_DROPS, LARGE_BOOST, NIC_BOOST, SAVED_BOOSTS, TRIED_RATE
from hopsight.site import Site
from hopsight.topology.graph import DOWN, UP, WAYS

KIND, FIRST, MARKED, LARGE = ((SEGMENT.names or ()).index(name) for name in ("kind", "first", "marked", "large"))


class Boosts:
    def __init__(self, site: Site, counters: Counter[str]) -> None:
        self._site, self._counters, racks = site, counters, len(site.fabric.rack_start) - 1
        self._size = BOOST_DROPS / site.promise.loss
        self._credit_s = (SAVED_BOOSTS - 0.5) * self._size / site.rates.needed
        self._owed_until, self._is_tried = np.zeros(racks), np.zeros(racks, bool)
        self.left: dict[tuple, float] = {}  # for each row of SEGMENT, the runs still to be sent

    def give_way(self, ordered: np.ndarray) -> None:
        """A rack for which many probes a second are ordered gets no boost, which would take their room."""
        self._is_tried = ordered > TRIED_RATE

    def add_routes(self, flows: np.ndarray) -> None:
        flows["purpose"], flows["stride"] = BOOST, 0
        self.left.update(zip(flows.tolist(), flows["runs"].tolist(), strict=True))

    def add_racks(self, lost: np.ndarray, now: float) -> None:
        """For lost probes to NICs. Over time a rack's boosts add up to no more than the promise's own rate."""
        racks = self._site.rack_of[lost["first"]]
        for at in np.flatnonzero((self._owed_until[racks] < now + self._credit_s) & ~self._is_tried[racks]).tolist():
            if self._owed_until[rack := racks[at]] < now + self._credit_s:
                self._owed_until[rack] = max(self._owed_until[rack], now) + self._size / self._site.rates.needed
                self._add(lost[at].copy(), rack)

    def _add(self, flow: np.void, rack: int) -> None:
        """Where the baseline is thin, a fault that survives its first boost is slow to get another."""
        whole = (LARGE_BOOST if flow["large"] else 1.1) if self._site.crowd else 1 - NIC_BOOST
        flow["purpose"], flow["every"], flow["stride"], flow["key"], flow["port"] = BOOST, EVERY_MS, 1, 0, 0
        for kind, first, share in ((RACKS, rack, whole), (NICS, int(flow["first"]), NIC_BOOST)):
            flow["kind"], flow["first"] = kind, first
            row = tuple(flow.item())
            self.left[row] = self.left.get(row, 0.0) + share * self._size
        self._counters["boosts"] += 1

    def wanted(self) -> tuple[np.ndarray, np.ndarray]:
        """Their segments, the marked ones first, and the runs that each has left."""
        self.left = dict(sorted(self.left.items(), key=lambda item: (-item[0][MARKED], item[0][LARGE])))
        return np.array(list(self.left), SEGMENT), np.array(list(self.left.values()))

    def spend(self, sent: np.ndarray, seconds: float) -> None:
        """What a cap holds back is not kept for long, since it would come too late to help."""
        for row, runs in zip(list(self.left), sent.tolist(), strict=True):
            self.left[row] -= max(runs, (NIC_BOOST if row[KIND] == NICS else 1) * self._size * seconds)
            if self.left[row] < 1 or (row[KIND] == RACKS and self._is_tried[row[FIRST]]):
                del self.left[row]


def crossings_of(site: Site, segments: np.ndarray) -> np.ndarray:
    """The `crossings` of messages.Boosted."""
    return _crossings(site.fabric.first_tor, site.rack_of, segments, site.classes)


@kernel
def _crossings(first_tor, rack_of, segments, classes):
    found, filled = np.zeros(2 * len(segments), COUNT), 0
    for row in segments:
        if row["purpose"] == BOOST and row["kind"] != SWITCHES:
            rack = signed(row["first"] if row["kind"] == RACKS else rack_of[row["first"]])
            for way in (DOWN, UP):
                node, large = first_tor + rack, row["large"] != 0 and way == DOWN  # a reply is always small
                found[filled]["key"] = (node * WAYS + way) * classes * SORTS + cell_of(row["traffic"], False, large)
                found[filled]["probes"], filled = row["runs"], filled + 1
    return found[:filled]
