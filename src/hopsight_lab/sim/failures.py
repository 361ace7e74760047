"""Kills, pauses and cuts off simulated machines as a scenario says, and brings them back."""

from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random

from hopsight.cluster.messages import ANALYZER
from hopsight_lab.network.anycast import CHECK_EVERY_S, PATIENCE_S
from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import Machines, ProcessFailure
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.links import LAB, Links
from hopsight_lab.sim.nodes import Roster, SimulatedNode
from hopsight_lab.sim.quorum import Quorum

START_UP_S = (0.5, 3.0)  # from a process's launch until it does its work


class Failures:
    """Failures may overlap on one machine. It comes back from each kind when the last of that kind ends.

    Only stores have a disk, and what theirs comes back with is left to the drills: here the ledger forgets nothing.
    """

    def __init__(self, agenda: Agenda, machines: Machines, seed: int, start: Callable[[str], None]) -> None:
        """`start` starts a machine's processes, with new nodes in `roster`."""
        self._agenda, self._machines, self._start = agenda, machines.names(), start
        self._random = Random(f"failures {seed}")
        self.roster: Roster = {}
        self.links = Links(self._random)
        self.quorum = Quorum(agenda, [name for name in self._machines if name.startswith("store")], self._random)
        self.struck: dict[int, tuple[str, ...]] = {}  # by the event's index
        self._active: Counter[tuple[str, str]] = Counter()  # by kind and machine

    def begin(self, index: int, event: ProcessFailure) -> None:
        groups = {"all": self._machines, "store-leader": [self.quorum.leader]}
        self.struck[index] = tuple(groups.get(event.process, [event.process]))
        for machine in self.struck[index]:
            self._active[event.kind, machine] += 1
            if event.kind in ("cut", "flaky"):
                self.links.begin(machine, event)
            if machine.startswith("store") and event.is_total:
                self.quorum.fail(machine)
            for node in self._nodes_on(machine):
                node.killed |= event.kind == "kill"
                if event.kind == "pause":
                    node.pause()

    def end(self, index: int, event: ProcessFailure) -> None:
        for machine in self.struck[index]:
            start_up_s = self._random.uniform(*START_UP_S) if event.kind == "kill" else 0
            self._agenda.at(self._agenda.now + start_up_s, partial(self._bring_back, machine, event))

    def _bring_back(self, machine: str, event: ProcessFailure) -> None:
        self._active[event.kind, machine] -= 1
        if event.kind in ("cut", "flaky"):
            self.links.end(machine, event)
        if machine.startswith("store") and event.is_total:
            self.quorum.recover(machine)
        if not self._active["kill", machine] and not self._active["pause", machine]:
            if any(node.killed for node in self._nodes_on(machine)):
                self._start(machine)
            for node in self._nodes_on(machine):
                node.resume()

    def _nodes_on(self, machine: str) -> list[SimulatedNode]:
        return [node for nodes in self.roster.values() for node in nodes.values() if node.machine == machine]

    def steer_copies(self, network: Network, take_in_packets: Callable[[], None]) -> None:
        """Starts the management path's health check, which moves a silent analyzer's switches to the others."""
        heard_at = dict.fromkeys(network.analyzers, self._agenda.now)

        def check() -> None:
            take_in_packets()  # or, with every node stopped, they would seem to arrive when the first is back
            now, links = self._agenda.now, self.links
            for name, node in self.roster[ANALYZER].items():
                if node.is_running and links.is_open(LAB, name) and links.is_open(name, LAB):
                    heard_at[name] = now
            network.steer([name for name, at in heard_at.items() if now - at < PATIENCE_S])
            self._agenda.at(now + CHECK_EVERY_S, check)

        check()
