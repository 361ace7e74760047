"""While a drill fills a large machine, the probers, the lab and the other nodes each keep to cores of their own.

Left to itself, Linux wakes their threads on busy cores while a sixth of the machine idles. Kept apart, they send about
a fifth more probes (journal/full-machine.md). The shares follow what each part uses, so they fit any drill.
"""

import os
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from typing import Self

import numpy as np
import psutil

from hopsight.cluster.supervisor import Supervisor, cpu_seconds, group_members
from hopsight_lab.network.control import Lab

PROBERS, LAB, OTHERS = PARTS = range(3)
WEIGHTS = 1.0, 1.0, 1.12  # measured: for each part's use. Every alert waits for the other nodes, which cannot shed work
LEAST_CORES = 16  # chosen: with fewer, one core is too large a step
FULL, ROOMY = 0.78, 0.68  # measured: of the cores' time. From the first the parts are apart, down to the second
REVIEW_S = 1.0  # chosen
STARTING_S = 10.0  # chosen: a process may use every core for so long, since it loads, and sizes itself by their number


def shares_of(used: Sequence[float], cores: int) -> list[int]:
    """Each part's cores, given how many it uses. Each further core goes to the part that is then the shortest."""
    shares = [1 for _ in PARTS]
    for _ in range(cores - len(PARTS)):
        shares[max(PARTS, key=lambda part: WEIGHTS[part] * used[part] / (shares[part] + 0.5))] += 1
    return shares


def deal(cores: list[int], shares: list[int], processes: list[int]) -> list[list[int]]:
    """The cores of each process, part by part. If there are enough, each prober has one that no other may use."""
    dealt = []
    for part in PARTS:
        own, count = cores[sum(shares[:part]) :][: shares[part]], processes[part]
        has_one_each = part == PROBERS and count <= len(own)
        dealt += [[own[at], *own[count:]] if has_one_each else own for at in range(count)]
    return dealt


def confine(process: psutil.Process, cores: list[int]) -> None:
    """Keeps a process and all its threads to those cores. It may have just ended."""
    with suppress(psutil.Error):
        for thread in process.threads():
            with suppress(OSError):
                os.sched_setaffinity(thread.id, cores)


class CoreSharer:
    def __init__(self, nodes: Supervisor, lab: Lab) -> None:
        self._nodes, self._lab, self._cores = nodes, lab, sorted(os.sched_getaffinity(0))
        self._cpu_s: dict[psutil.Process, float] = {}
        self._used, self._reviewed_at, self._are_apart = np.zeros(len(PARTS)), time.monotonic(), False
        self._stolen_s = _stolen_s(self._cores)
        self._stopping, self._thread = threading.Event(), threading.Thread(target=self._run, name="cores", daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopping.set()
        self._thread.join()

    def _run(self) -> None:
        while len(self._cores) >= LEAST_CORES and not self._stopping.wait(REVIEW_S):
            self._review()

    def _parts(self) -> list[list[psutil.Process]]:
        names, parts = self._nodes.process_groups(), [[], self._lab.processes(), []]
        for group, members in group_members(names).items():
            parts[PROBERS if self._nodes.roles[names[group]] == "prober" else OTHERS] += members
        return parts

    def _review(self) -> None:
        parts, before_s, now = self._parts(), self._cpu_s, time.monotonic()
        self._cpu_s = {process: cpu_seconds([process]) for part in parts for process in part}
        used_s = np.array([sum(max(self._cpu_s[each] - before_s.get(each, 0), 0) for each in part) for part in parts])
        seconds, stolen_s = now - self._reviewed_at, _stolen_s(self._cores)
        given = 1 - (stolen_s - self._stolen_s) / (seconds * len(self._cores))
        self._used = (self._used + used_s / (seconds * max(given, 1 / len(self._cores)))) / 2
        self._reviewed_at, self._stolen_s = now, stolen_s
        were_apart = self._are_apart
        self._are_apart = self._used.sum() > (ROOMY if were_apart else FULL) * len(self._cores)
        if were_apart or self._are_apart:
            dealt = deal(self._cores, shares_of(self._used.tolist(), len(self._cores)), [*map(len, parts)])
            for process, own in zip(self._cpu_s, dealt, strict=True):
                confine(process, own if self._are_apart and _has_started(process) else self._cores)


def _stolen_s(cores: list[int]) -> float:
    """The time that a virtual machine's host has taken from those cores. No process is charged for that time, and none
    can use it."""
    return float(sum(times.steal for core, times in enumerate(psutil.cpu_times(percpu=True)) if core in cores))


def _has_started(process: psutil.Process) -> bool:
    with suppress(psutil.Error):
        return time.time() - process.create_time() > STARTING_S
    return False
