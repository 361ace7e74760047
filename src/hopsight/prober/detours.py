"""A tour that goes round the switches known to be losing packets, so that it tests all its others."""

from random import Random

from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import pick


def detour(fabric: Fabric, tour: tuple[int, ...], avoided: set[int], random: Random) -> tuple[int, ...] | None:
    """The same ups and downs, through the same switches wherever it can. None if there is no way round."""
    sound = [at for at, switch in enumerate(tour) if switch not in avoided]
    if not sound:
        return None
    # Starting from the lowest switch keeps the tour in its pod.
    path, anchor = list(tour), max(sound, key=lambda at: fabric.level[tour[at]])
    for at in (*range(anchor + 1, len(tour)), *range(anchor - 1, -1, -1)):
        beside = path[at - 1 if at > anchor else at + 1]
        neighbours = (fabric.below if fabric.level[tour[at]] > fabric.level[beside] else fabric.above)[beside]
        if tour[at] in avoided or tour[at] not in neighbours:
            if not (others := [switch for switch in neighbours if switch not in avoided]):
                return None
            path[at] = pick(others, random)
    return tuple(path)
