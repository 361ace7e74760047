"""What every prober, analyzer and localizer works out alike from the configuration and the topology."""

import zlib
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np

from hopsight.base.config import Alerting, Probing, Promise
from hopsight.plan.members import bundled_upwards
from hopsight.plan.rates import Rates, plan_rates
from hopsight.plan.rounds import NICS, RACKS, Routing, code_of, lacking_in
from hopsight.topology.addresses import families_of
from hopsight.topology.cells import Cells, divide
from hopsight.topology.domains import domain_of, domains_of
from hopsight.topology.fabric import TO_SWITCH, Fabric
from hopsight.topology.graph import NONE, UPPER, Graph, build_graph, sides_of_ports
from hopsight.topology.scope import Scope
from hopsight.wire.tokens import Tokens


@dataclass(frozen=True)
class Site:
    fabric: Fabric
    graph: Graph
    listed: np.ndarray  # for each of the graph's ports, its row in the fabric's tables
    routing: Routing
    promise: Promise
    alerting: Alerting
    probing: Probing
    rates: Rates
    tokens: Tokens
    scope: Scope

    @classmethod
    def of(
        cls, fabric: Fabric, promise: Promise, probing: Probing, secret: bytes, alerting: Alerting | None = None
    ) -> "Site":
        probing = probing.in_families(families_of(fabric))
        (graph, listed), rates = build_graph(fabric), plan_rates(promise, probing, fabric)
        if len(domains := domains_of(fabric)) > 1:  # each has its own plan, and the others must allow for the busiest
            rates = replace(rates, is_busy=any(plan_rates(promise, probing, fabric, it).is_busy for it in domains))
        alerting, scope = alerting or Alerting(), Scope.whole(fabric)
        routing = Routing(graph, lacking_in(fabric))
        return cls(fabric, graph, listed, routing, promise, alerting, probing, rates, Tokens(secret), scope)

    def seen_by(self, prober: int) -> "Site":
        """The site with the rates of that prober's own domain. Localizers rely on the length of the census's runs."""
        if (domain := domain_of(self.fabric, prober)).has_switch.all():
            return self
        rates = plan_rates(self.promise, self.probing, self.fabric, domain)
        return replace(self, rates=replace(rates, census_run=self.rates.census_run))

    @property
    def nodes(self) -> int:
        return len(self.graph.level)

    @property
    def classes(self) -> int:
        return len(self.probing.classes)

    @cached_property
    def dscps(self) -> list[tuple[int, int]]:
        """For each class, the `code_of` its unmarked probes and of its marked ones."""
        return [(code_of(it.dscp, it.family), code_of(it.mark, it.family)) for it in self.probing.classes.values()]

    @property
    def fingerprint(self) -> int:
        """Two nodes read each other's messages, and each other's probes, rightly only if this is equal."""
        return self.fabric.fingerprint ^ self.settings

    @property
    def settings(self) -> int:
        """What goes into that besides the topology. It is the same for all versions that nodes can change between."""
        cells = [len(self.cells), self.probing.cell_size] * (len(self.cells) > 1)
        probes = self.probing.port, self.dscps
        return zlib.crc32(repr((*probes, *cells)).encode())

    @cached_property
    def stamp(self) -> int:
        """A number that changes with what a probe's bytes depend on besides its plan: the secret and the probed
        port."""
        return self.tokens.seed(1 << 64 | self.probing.port) & 0xFFFF_FFFF | 1

    @cached_property
    def cells(self) -> Cells:
        return divide(self.fabric, self.graph, self.probing.cell_size)

    @cached_property
    def batching(self) -> int:
        """The factor by which a large fleet's follow-up rounds, shuffles and passes are longer. Much of their cost is
        the same whatever their size (journal/one-machine.md)."""
        return 2 if self.rates.is_busy and len(self.cells) > 1 else 1

    @cached_property
    def rack_of(self) -> np.ndarray:
        """The rack of each NIC."""
        return (self.fabric.nic_switch - self.fabric.first_tor).astype(np.int32)

    @cached_property
    def cables(self) -> np.ndarray:
        """For each port, the parallel links that it stands for."""
        fabric = self.fabric
        is_link = fabric.port_kind == TO_SWITCH
        owners = np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start))
        _, first, members = np.unique(
            np.where(is_link, owners * len(fabric) + fabric.port_peer, NONE), return_index=True, return_counts=True
        )
        by_row = np.ones(len(is_link) + 1)  # the last is for a prober's ports
        by_row[first[is_link[first]]] = members[is_link[first]]
        return np.asarray(by_row[self.listed])

    @cached_property
    def is_bundled_upwards(self) -> np.ndarray:
        """For each node: whether one of its uplinks is a bundle."""
        return np.append(bundled_upwards(self.fabric), np.zeros(self.nodes - len(self.fabric), bool))

    @cached_property
    def ways(self) -> np.ndarray:
        """For each port of a link: it carries at least one in so many of the flows between its lower switch and the
        level above, whether parallel links are hashed over as one or each for itself."""
        graph = self.graph
        cables, sides = self.cables, sides_of_ports(graph)
        ways = np.maximum(np.diff(graph.sides)[sides], np.bincount(sides, cables)[sides] / cables)
        return np.where(sides % 2 == UPPER, ways, ways[graph.far_port])

    def racks_of(self, segments: np.ndarray) -> np.ndarray:
        """The rack of each one's first item. Loopbacks get the number after the last rack's."""
        kind, first, beyond = segments["kind"], segments["first"], len(self.fabric.rack_start) - 1
        racks, to_nics = np.where(kind == RACKS, first, beyond), kind == NICS
        racks[to_nics] = self.rack_of[first[to_nics]]
        return racks

    def name_of(self, node: int) -> str:
        """The name of a switch, of a prober or, as in `Graph.peer`, of a NIC's host."""
        fabric = self.fabric
        if node < len(fabric):
            return fabric.names[node]
        return fabric.prober_names[node - len(fabric)] if node < self.nodes else fabric.nic_host[node - self.nodes]
