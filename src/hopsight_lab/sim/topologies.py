"""The topologies that are applied during a simulation, and each node's way of taking them in."""

from collections.abc import Callable

from hopsight.base.controls import Applied
from hopsight.base.inputs import BadInput
from hopsight.cluster.rollout import Rollout
from hopsight.cluster.versions import Version, Versions
from hopsight.plan.site import Site
from hopsight.topology.fabric import Fabric
from hopsight.topology.steps import is_small_step
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.nodes import Letters, SimulatedNode

PREPARING_S = 0.3  # measured: a node's fetching and preparing of a topology of 1,200 switches

Tick = Callable[[Letters], float]


class Topologies:
    def __init__(self, agenda: Agenda, first: Site, site_of: Callable[[Fabric], Site]) -> None:
        self._agenda, self._site_of, self._base, self.latest = agenda, site_of, first.fabric.fingerprint, first
        self._sites = {self._base: first}

    def apply(self, fabric: Fabric) -> None:
        if not is_small_step(self.latest.fabric, fabric, self.latest.probing.cell_size):
            raise BadInput("topology_churn: one change would restart the nodes, which only a drill can do")
        self.latest = self._sites[fabric.fingerprint] = self._site_of(fabric)

    def applied(self) -> Applied:
        latest, steps = self.latest.fabric.fingerprint, tuple(self._sites)
        return Applied(by="lab", at=0, number=len(steps), fingerprint=latest, base=self._base, steps=steps)

    def fabric(self, fingerprint: int) -> Fabric:
        return self._sites[fingerprint].fabric

    def at_start(self) -> Versions:
        """The versions for a node that starts now."""
        return Versions(self.latest, self._base)

    def taking_in(self, node: SimulatedNode, versions: Versions, tick: Tick) -> Tick:
        """The node's tick, with what a real node's shell does before it."""
        ready_at: dict[int, float] = {}

        def fetch(fingerprint: int) -> Version | None:
            if self._agenda.now < ready_at.setdefault(fingerprint, self._agenda.now + PREPARING_S):
                return None
            del ready_at[fingerprint]
            is_cut_off = node.liveness.ledger.stranded(self._agenda.now)
            return None if is_cut_off else versions.build(self._sites[fingerprint])

        def with_rollout(received: Letters) -> float:
            rollout.tick(received, self.latest.fabric.fingerprint, self._agenda.now)
            return tick(received)

        rollout = Rollout(versions, node, node.liveness.label.partition("/")[0], fetch)
        return with_rollout
