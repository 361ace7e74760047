"""What is left of a fabric without some of its parts: each rack's paths to the top, and who reaches whom. No I/O."""

from functools import cached_property

import numpy as np

from hopsight.repair.wiring import Wiring
from hopsight.topology.shortest import parted_among
from hopsight.topology.tiers import Tiers


class Remains:
    """A ToR's own absence costs it no path, only its hosts."""

    def __init__(self, wiring: Wiring, tiers: Tiers, is_there: np.ndarray) -> None:
        """`is_there` has an entry for each of `Wiring.positions`."""
        self._wiring, self._tiers, size = wiring, tiers, len(wiring.fabric)
        has_switch, has_link, self._has_nic = np.split(is_there, [size, size + len(wiring.lower)])
        self._has_switch, self._has_link = has_switch, has_link & has_switch[tiers.upper]
        self.paths = self.paths_over(wiring.cables)  # from each switch to the top
        self._is_reached = has_switch & (self.paths > 0)

    def paths_over(self, cables: np.ndarray) -> np.ndarray:
        """What `paths` would be if each link had only so many cables."""
        tiers, cables = self._tiers, cables * self._has_link
        paths = (self._has_switch & tiers.is_top).astype(float)
        for links in tiers.layers:
            paths += np.bincount(tiers.lower[links], paths[tiers.upper[links]] * cables[links], len(paths))
        return np.asarray(paths)

    @cached_property
    def links(self) -> np.ndarray:
        """How many links each switch has to other switches, above or below it."""
        ends = np.array([self._tiers.lower, self._tiers.upper])
        return np.bincount(ends[:, self._has_link & self._has_switch[ends[0]]].ravel(), minlength=len(self.paths))

    @cached_property
    def uplinks(self) -> np.ndarray:
        """How many uplinks each switch has that lead to the top."""
        return np.bincount(self._tiers.lower, self._leads_up, len(self.paths))

    @cached_property
    def ports(self) -> np.ndarray:
        """How many ports each host has that lead to the top."""
        return np.bincount(self._wiring.host_of_nic, self.nics)

    @cached_property
    def nics(self) -> np.ndarray:
        """For each NIC, whether it leads to the top."""
        return np.asarray(self._has_nic & self._is_reached[self._wiring.fabric.nic_switch])

    @cached_property
    def tops(self) -> np.ndarray:
        """For each switch, a bit for each switch at the top that it reaches."""
        tiers, count = self._tiers, int(self._tiers.is_top.sum())
        tops = np.zeros((len(self.paths), words := -(-count // 64)), np.uint64)
        tops[tiers.is_top] = np.packbits(np.eye(count, 64 * words, dtype=bool), axis=1).view(np.uint64)
        for links in (links[self._has_link[links]] for links in tiers.layers):
            np.bitwise_or.at(tops, tiers.lower[links], tops[tiers.upper[links]])
        return tops

    @cached_property
    def _leads_up(self) -> np.ndarray:
        return np.asarray(self._has_link & (self.paths[self._tiers.upper] > 0))

    def above(self, switches: np.ndarray, is_end: np.ndarray | None = None) -> tuple[np.ndarray, np.ndarray]:
        """For each switch, and for each link: whether it is on a path from those to the top, or to the first end."""
        tiers, is_reached = self._tiers, np.isin(np.arange(len(self.paths)), switches)
        is_taken = self._leads_up & (True if is_end is None else ~is_end[tiers.lower])
        for links in tiers.layers[::-1]:
            is_taken[links] &= is_reached[tiers.lower[links]]
            is_reached[tiers.upper[links[is_taken[links]]]] = True
        return is_reached, is_taken

    def detoured(self, before: "Remains", racks: np.ndarray, others: np.ndarray) -> tuple[int, int] | None:
        """One of those racks and one of the others, which have paths left, but now no shortest one to each other."""
        racks, others = (tors[self.paths[tors] > 0] for tors in (racks, others))
        return parted_among(self._wiring, racks, others, before._has_link, self._has_link) if len(racks) else None

    def parted(self, before: "Remains", racks: np.ndarray, others: np.ndarray) -> tuple[int, int] | None:
        """One of those racks and one of the others, which had a switch above them both, and which now have none."""

        def distinct(tors: np.ndarray) -> np.ndarray:
            return tors[np.unique(np.hstack([self.tops[tors], before.tops[tors]]), axis=0, return_index=True)[1]]

        if not (len(racks := racks[self.paths[racks] > 0]) and len(others)):
            return None
        others = distinct(others)
        for rack in distinct(racks).tolist():
            met, meets = ((each.tops[others] & each.tops[rack]).any(axis=1) for each in (before, self))
            if (met & ~meets).any():
                return rack, int(others[np.argmax(met & ~meets)])
        return None
