"""A drill that fills a large machine keeps its probers, its lab and its other nodes on separate cores."""

from dataclasses import dataclass
from types import SimpleNamespace

import pytest

from hopsight_lab.cluster import cores
from hopsight_lab.cluster.cores import CoreSharer, deal, shares_of

MACHINE = list(range(100, 132))


@pytest.mark.parametrize(
    ("used", "shares"), [((7, 11.5, 9.3), [8, 13, 11]), ((1, 5, 20), [1, 6, 25]), ((0, 0, 30), [1, 1, 30])]
)
def test_the_shares_follow_what_each_part_uses(used, shares):
    assert shares_of(used, 32) == shares


def test_where_every_part_is_full_the_nodes_that_cannot_shed_work_gain_a_core():
    assert shares_of((7.4, 12, 11), 32) == [8, 12, 12]


def test_probers_have_a_core_each_if_there_are_enough():
    assert deal([0, 1, 2, 5, 6], [3, 1, 1], [2, 2, 1]) == [[0, 2], [1, 2], [5], [5], [6]]
    assert deal([0, 1, 2, 5, 6], [2, 1, 2], [3, 1, 1]) == [[0, 1], [0, 1], [0, 1], [2], [5, 6]]


@dataclass(eq=False)
class Process:
    started_at: float = 0.0
    cpu_s: float = 0.0

    def create_time(self) -> float:
        return self.started_at


def test_the_parts_are_apart_only_while_the_machine_is_full_and_a_starting_node_has_every_core(monkeypatch):
    parts, clock, allowed = [[Process()], [Process()], [Process()]], [100.0], {}
    monkeypatch.setattr(cores, "time", SimpleNamespace(time=lambda: clock[0], monotonic=lambda: clock[0]))
    monkeypatch.setattr(cores, "os", SimpleNamespace(sched_getaffinity=lambda _: MACHINE))
    monkeypatch.setattr(cores, "cpu_seconds", lambda processes: processes[0].cpu_s)
    monkeypatch.setattr(cores, "confine", allowed.__setitem__)
    monkeypatch.setattr(CoreSharer, "_parts", lambda _: parts)
    stolen = SimpleNamespace(seconds=0.0, cores=0)
    monkeypatch.setattr(cores, "_stolen_s", lambda _: stolen.seconds)
    sharer = CoreSharer(None, None)

    def after(seconds: int, *used: float) -> list[list[int]]:
        for _ in range(seconds):
            clock[0] += 1
            stolen.seconds += stolen.cores
            for part, own in zip(parts, used, strict=True):
                part[0].cpu_s += own
            sharer._review()
        return [allowed.get(process, MACHINE) for part in parts for process in part]

    apart = [MACHINE[:8], MACHINE[8:21], MACHINE[21:]]
    assert after(8, 5, 8, 8) == [MACHINE] * 3
    assert after(8, 7, 11.5, 9.3) == apart
    parts[-1].append(Process(clock[0]))
    assert after(8, 7, 11.5, 9.3) == [*apart, MACHINE]
    assert after(8, 7, 11.5, 9.3) == [*apart, apart[-1]]
    assert after(8, 5, 8, 8) == [MACHINE] * 4
    stolen.cores = 16
    assert after(8, 3.5, 5.75, 4.65) == [*apart, apart[-1]], "what its host takes of the machine is not free"
