"""A topology's links between switches, as arrays."""

from collections.abc import Iterable
from functools import cached_property

import numpy as np

from hopsight.topology.fabric import TO_OWN_LEVEL, TO_SWITCH, Fabric


class Cabling:
    """Parallel links are one link of several `cables`. Links are in order of their end further from the probers."""

    def __init__(self, fabric: Fabric) -> None:
        self.fabric, size = fabric, len(fabric)
        is_link = fabric.port_kind == TO_SWITCH
        owner, peer = np.repeat(np.arange(size), np.diff(fabric.port_start))[is_link], fabric.port_peer[is_link]
        is_up = fabric.level[peer] < fabric.level[owner]
        self._keys, self.cables = np.unique((owner * size + peer)[is_up], return_counts=True)
        self.lower, self.upper = np.divmod(self._keys, size)
        self.uplinks = np.searchsorted(self.lower, np.arange(size + 1))  # switch s has links uplinks[s]:uplinks[s + 1]
        levels = fabric.level[self.lower]
        self.layers = [np.flatnonzero(levels == level) for level in np.unique(levels)]  # of links, from the top down

    @cached_property
    def sideways(self) -> tuple[np.ndarray, np.ndarray]:
        """The probed links within one level, which are in none of the other tables: a row for the earlier end of each
        and one for the later; and their cables."""
        fabric, rows = self.fabric, np.flatnonzero(self.fabric.port_kind == TO_OWN_LEVEL)
        owner, peer = fabric.port_start.searchsorted(rows, "right") - 1, fabric.port_peer[rows]
        keys, cables = np.unique((owner * len(fabric) + peer)[owner < peer], return_counts=True)
        return np.array(np.divmod(keys, len(fabric))), cables

    @cached_property
    def has_hosts(self) -> np.ndarray:
        """For each switch, whether it has hosts, whatever its level."""
        fabric, has_hosts = self.fabric, np.zeros(len(self.fabric), bool)
        has_hosts[fabric.target_switch] = has_hosts[[fabric.number[name] for name in fabric.with_unprobed_hosts]] = True
        return has_hosts

    def link(self, one: str, other: str) -> int | None:
        """The number of the link between two switches, or None."""
        ends = [self.fabric.number.get(name, -1) for name in (one, other)]
        for lower, upper in (ends, ends[::-1]) if min(ends) >= 0 else ():
            at = int(np.searchsorted(self._keys, key := lower * len(self.fabric) + upper))
            if at < len(self._keys) and self._keys[at] == key:
                return at
        return None


def spread(
    size: int, switches: Iterable[int], layers: list[np.ndarray], near: np.ndarray, far: np.ndarray
) -> np.ndarray:
    """For each switch, whether it is one of those, or is reached from one by the links of each layer in turn."""
    reached = np.zeros(size, bool)
    reached[list(switches)] = True
    for links in layers:
        reached[far[links[reached[near[links]]]]] = True
    return reached
