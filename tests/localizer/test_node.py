"""Localizer nodes that share out cells, in virtual time. Their deciders only note what they are told."""

import math
from collections import Counter
from random import Random

from hopsight.base.config import Probing, Promise
from hopsight.cluster.holders import Holders
from hopsight.cluster.messages import LOCALIZER, PROBER, Resting
from hopsight.localizer.node import LocalizerNode
from hopsight.localizer.tuning import PASS_S, WINDOW_S
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, Shape
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ledger import MemoryLedger
from hopsight_lab.sim.nodes import Roster, SimulatedLedgerClient, SimulatedNode

SHAPE = Shape(pods=5, tors_per_pod=2, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=1)
SITE = Site.of(build_fabric(topology_of(Scenario(duration=1, fabric=SHAPE))), Promise(), Probing(cell_size=1), b"key")
CELLS = range(len(SITE.cells))


class Fleet:
    """One prober, which sends each cell a message ten times a second, and the localizers that are started."""

    def __init__(self, names: str) -> None:
        self.agenda, self.roster = Agenda(0), Roster()
        self.nodes: dict[str, LocalizerNode] = {}
        self.heard, self.starts, self.ticks = Counter[int](), Counter[int](), list[int]()
        self.failing, self.costs_s, self._spent_s = set[int](), dict[int, float](), 0.0
        prober = SimulatedNode(self.agenda, self.roster, PROBER, "prober")
        self.holders = Holders(prober, len(CELLS))
        prober.serve(self._report)
        for name in names:
            self.start(name)

    def _report(self, received: list[tuple[str, tuple]]) -> float:
        for letter in received:
            self.holders.open(*letter)
        self.holders.send(dict.fromkeys(() if received else CELLS, Resting(0)))
        return math.inf

    def start(self, name: str) -> None:
        fleet = self

        class Decider:
            def __init__(self, site, peers, *_) -> None:
                self._cell, self._began, self.in_charge, self.is_warm = peers.cell, fleet.agenda.now, False, False
                fleet.starts[peers.cell] += 1

            def tick(self, received, now) -> float:
                if self._cell in fleet.failing:
                    raise ZeroDivisionError
                fleet.ticks.append(self._cell)
                fleet.heard[self._cell] += len(received)
                fleet._spent_s += fleet.costs_s.get(self._cell, 0)
                self.is_warm = now - self._began > WINDOW_S
                return now + PASS_S

        peers = SimulatedNode(self.agenda, self.roster, LOCALIZER, name)
        ledger_client = SimulatedLedgerClient(self.agenda, MemoryLedger(self.agenda, print), peers, Random(0))
        node = self.nodes[name] = LocalizerNode(
            SITE, peers, ledger_client, ledger_client, Decider, lambda: self._spent_s, True
        )
        peers.serve(lambda received: node.tick(received, self.agenda.now))

    def kill(self, name: str) -> None:
        self.roster[LOCALIZER][name].killed = True
        del self.nodes[name]

    def run(self, seconds: float) -> list[set[str]]:
        """Returns each cell's holders."""
        self.agenda.run_until(self.agenda.now + seconds)
        return [{name for name, node in self.nodes.items() if cell in node.cells} for cell in CELLS]

    def warm_holders(self, cell: int) -> int:
        return sum(node.cells[cell].decider.is_warm for node in self.nodes.values() if cell in node.cells)


def test_senders_follow_the_cells_of_a_lost_localizer_and_no_other_cell_moves() -> None:
    fleet = Fleet("abcd")
    before = fleet.run(12)
    fleet.kill("b")
    after = fleet.run(1)
    assert all(old - {"b"} <= new and len(new) == 2 for old, new in zip(before, after, strict=True))
    assert after == [set(fleet.holders.of(cell)) for cell in CELLS] != before


def test_a_cell_keeps_two_warm_holders_while_localizers_come_back_and_join() -> None:
    fleet = Fleet("abcd")
    fleet.run(2)
    for name in "ab":
        fleet.kill(name)
    fleet.run(12)
    for name in "abe":
        fleet.start(name)
    for _ in range(150):
        holders = fleet.run(0.1)
        assert min(map(fleet.warm_holders, CELLS)) >= 2
    assert {len(names) for names in holders} == {2}
    assert {len(node.cells) for node in fleet.nodes.values()} == {3, 4}


def test_one_that_wakes_from_a_pause_does_not_take_the_cells_of_those_that_seem_dead() -> None:
    fleet = Fleet("abcd")
    before = fleet.run(12)
    fleet.roster[LOCALIZER]["a"].pause()
    fleet.run(4)
    fleet.starts.clear()
    fleet.roster[LOCALIZER]["a"].resume()
    assert fleet.run(4) == before and not fleet.starts


def test_an_error_in_one_cell_leaves_the_others_as_they_are() -> None:
    fleet = Fleet("a")
    fleet.run(2)
    fleet.failing.add(3)
    fleet.run(2)
    fleet.failing.clear()
    fleet.run(4)
    fleet.heard.clear()
    fleet.run(1)
    assert [cell for cell in CELLS if fleet.starts[cell] > 1] == [3]
    assert fleet.nodes["a"].counters["inference_errors"] == fleet.starts[3] - 1 < 10
    assert all(fleet.heard[cell] for cell in CELLS)


def test_overloaded_cells_take_turns_and_the_others_go_between() -> None:
    fleet = Fleet("a")
    fleet.costs_s = {0: 0.3, 1: 0.3}
    fleet.run(2)
    turns = []
    for turn in range(1, 5):
        fleet.ticks.clear()
        fleet.nodes["a"].tick([], fleet.agenda.now + 0.3 * turn)
        assert sorted(fleet.ticks[:-1]) == list(CELLS[2:])
        turns.append(fleet.ticks[-1])
    assert sorted(turns) == [0, 0, 1, 1]
