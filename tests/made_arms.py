"""Arms, written by the names of their switches."""

from collections.abc import Iterable

import numpy as np

from hopsight.plan.arms import ANY_PROBER, ARM
from hopsight.plan.rounds import EVERY_MS, RACKS, SWITCHES, segments_of
from hopsight.plan.site import Site
from hopsight.topology.graph import UPPER, ports_of


def stem_of(site: Site, switch: int, choice: int = 0) -> list[int]:
    """From a top switch down to this one."""
    stem = [switch]
    while site.graph.level[stem[0]]:
        ports = ports_of(site.graph, stem[0], UPPER)
        stem.insert(0, int(site.graph.peer[ports[choice % len(ports)]]))
    return stem


def loop_at(site: Site, switch: int) -> list[int]:
    """Down to it one way, and up another."""
    return stem_of(site, switch) + stem_of(site, switch, 1)[-2::-1]


def arm(route: list[int], marks: Iterable[int] | None = None, foci: Iterable[int] = (), **fields: float) -> np.ndarray:
    """A table of one. `marks` are its marked layers; by default all. With `first` it goes on to that rack."""
    row = np.zeros(1, ARM)
    row["route"][0, : len(route)], row["hops"], row["foci"] = route, len(route), sum(1 << hop for hop in foci)
    row["unmarked"] = 0 if marks is None else sum(1 << layer for layer in set(range(len(route) + 1)) - set(marks))
    usual = {"number": 1, "kind": RACKS if "first" in fields else SWITCHES, "prober": ANY_PROBER, "marked": 1}
    for name, value in (usual | {"run": 1, "every": EVERY_MS} | fields).items():
        row[name] = value
    return row


def rows_of(arms: np.ndarray, runs: int) -> list[tuple]:
    segments = segments_of(arms)
    segments["runs"] = runs
    return segments.tolist()
