"""How an alert names a part of a switch, and how that part is found again from those names."""

from functools import cached_property
from typing import Any
from weakref import WeakValueDictionary

import numpy as np

from hopsight.base.records import Part
from hopsight.plan.classes import as_now_named
from hopsight.plan.rounds import OVER_IPV6
from hopsight.plan.site import Site
from hopsight.topology.addresses import families_of
from hopsight.topology.cabling import Cabling
from hopsight.topology.graph import NONE, ports_of, side_of, side_ports
from hopsight.topology.side_links import all_ports_of
from hopsight.topology.tiers import tiers_over_servers

_cablings = WeakValueDictionary[int, Cabling]()  # by the fleet's `id`: all of a localizer's cells have one fleet


class Naming:
    def __init__(self, site: Site) -> None:
        self._site, self._fleet = site, site.scope.folding.fleet if site.scope.folding else site.fabric
        self._ports: dict[tuple, int] = {}  # by node and `Part.place`
        self._servers: dict[tuple[int, ...], int | None] = {}

    @cached_property
    def _cabling(self) -> Cabling:
        return _cablings.get(id(self._fleet)) or _cablings.setdefault(id(self._fleet), Cabling(self._fleet))

    def of_link(self, node: int, port: int) -> dict[str, Any]:
        """The fields of a `Part` for that port's link, or for the whole switch if the port is NONE."""
        site, graph = self._site, self._site.graph
        if port == NONE:
            return {"servers_affected": self.servers_below(node)}
        peer, members = int(graph.peer[port]), self._interfaces(port)
        return {
            "peer": site.name_of(peer),
            "servers_affected": self.servers_below(*self._lower_ends(node, port)),
            "interface": None if len(members) > 1 else members[0],
            "bundle": members if len(members) > 1 else [],
            "peer_interfaces": self._interfaces(int(graph.far_port[port])) if peer < len(site.fabric) else [],
        }

    def _interfaces(self, port: int) -> list[str]:
        """A port's interfaces: several for a bundle, which the graph has as one port."""
        fabric, row = self._site.fabric, int(self._site.listed[port])
        own = fabric.ports(int(self._site.graph.owner[port]))
        is_member = (fabric.port_kind[own] == fabric.port_kind[row]) & (fabric.port_peer[own] == fabric.port_peer[row])
        return [fabric.port_name[own.start + at] or f"port {at}" for at in np.flatnonzero(is_member).tolist()]

    def ports_named(self, node: int, event: Part) -> list[int]:
        """The ports to a part's peer, the likeliest first; or, if that has been renamed, the one with its interface. A
        part that names no link may still be followed at one."""
        site, ports = self._site, all_ports_of(self._site.graph, node).tolist()
        to_peer = [at for at in ports if site.name_of(site.graph.peer[at]) == (event.peer or event.signature_peer)]
        to_peer.sort(key=lambda at: event.interface not in self._interfaces(at))  # a host may have two NICs there
        named = {event.interface, *event.bundle}
        return to_peer or [at for at in ports if site.fabric.port_name[int(site.listed[at])] in named]

    def ports_to_probers(self, node: int) -> tuple[int, ...]:
        site = self._site
        return tuple(at for at in ports_of(site.graph, node) if len(site.fabric) <= site.graph.peer[at] < site.nodes)

    def port_of(self, node: int, part: Part) -> int:
        """A part's port; NONE unless it is a link that the topology has."""
        if (key := (node, part.place)) not in self._ports:
            self._ports[key] = next(iter(self.ports_named(node, part)), NONE) if part.peer else NONE
        return self._ports[key]

    def renamed(self, switch: str, part: Part) -> Part:
        """That part of the switch, with the names that its link and class have in this topology. If its peer's name is
        gone, and ports have none, it is the port at the same position."""
        if (traffic := as_now_named(part.traffic_class, self._site.probing)) != part.traffic_class:
            part = part.model_copy(update={"traffic_class": traffic})
        if not part.peer:
            return part
        site, node = self._site, self._site.fabric.number[switch]
        if (port := self.port_of(node, part)) == NONE and part.peer not in self._fleet.number:
            named = {part.interface, *part.bundle}
            ports = all_ports_of(site.graph, node).tolist()
            port = next((at for at in ports if named.intersection(self._interfaces(at))), NONE)
        return part if port == NONE else part.model_copy(update=self.of_link(node, port))

    def servers_of(self, node: int, parts: list[Part]) -> int | None:
        """The number of servers whose traffic can cross any of the parts, each counted once."""
        lower_ends = {end for part in parts for at in self._ports_in(node, part) for end in self._lower_ends(node, at)}
        if node in lower_ends:  # what else is below it adds nothing
            lower_ends &= {node, *self._site.graph.peer[side_ports(self._site.graph)].tolist()}
        return self.servers_below(*sorted(lower_ends))

    def _ports_in(self, node: int, part: Part) -> list[int]:
        """A part's ports, or NONE for the whole switch, and for a chip if the switch has servers above the racks."""
        graph = self._site.graph
        if part.peer or part.chip is None or self._site.name_of(node) in self._fleet.upper_switches:
            return [self.port_of(node, part)]
        return [port for port in ports_of(graph, node) if graph.chip[port] == part.chip] or [NONE]

    def _lower_ends(self, node: int, port: int) -> tuple[int, ...]:
        """The ends below which a part's servers hang. The servers at both ends of a side link are behind it."""
        graph = self._site.graph
        return (node, int(graph.peer[port])) if port >= graph.sides[-1] else (self._lower_end(node, port),)

    def _lower_end(self, node: int, port: int) -> int:
        """The end of that port's link that is nearer to the servers; NONE if the topology leaves that open."""
        if port == NONE:
            return node
        site, peer, cabling = self._site, int(self._site.graph.peer[port]), self._cabling
        if (link := cabling.link(site.name_of(node), site.name_of(peer))) is None:
            return peer if side_of(site.graph, port) else node
        ends = {self._fleet.names[tiers.lower[link]] for tiers in tiers_over_servers(cabling)}
        return NONE if len(ends) > 1 else node if site.name_of(node) in ends else peer

    def why_unproved(self, node: int, part: Part, dscps: list[int]) -> str | None:
        """The reason to give for an alert that ends though its link, or its class of traffic, was not probed."""
        peer = part.peer or (part.signature_peer if part.chip is None else None)
        if peer and not self.ports_named(node, part):
            return f"the topology no longer has its link to {peer}, and its other links are clean"
        if gone := sorted({*dscps} - {code for code, _ in self._site.dscps}):
            family, dscp = 6 if gone[0] >= OVER_IPV6 else 4, gone[0] % OVER_IPV6
            if family not in families_of(self._site.fabric):
                return f"IPv{family}, which it was losing, is no longer probed, and the other family is clean"
            return f"probing.classes no longer has DSCP {dscp}, which it was losing, and the other classes are clean"
        return None

    def servers_below(self, *ends: int) -> int | None:
        if ends not in self._servers:
            self._servers[ends] = self._count_servers(*ends)
        return self._servers[ends]

    def _count_servers(self, *ends: int) -> int | None:
        """How many servers hang below those ends. Each end is a switch, or a NIC as in `Graph.peer`. None if no probed
        host is below them, or if the topology does not show which are."""
        site, fleet, folding = self._site, self._fleet, self._site.scope.folding
        is_end = np.isin(folding.node_of[: len(fleet)] if folding else np.arange(len(fleet)), ends)
        readings = (tiers.below(np.flatnonzero(is_end)) for tiers in tiers_over_servers(self._cabling))
        is_below, *others = (each[fleet.target_switch] for each in readings)
        if NONE in ends or any((other != is_below).any() for other in others):
            return None
        hosts = fleet.target_host
        own = {site.name_of(end) for end in ends if end >= site.nodes}
        return len({hosts[nic] for nic in np.flatnonzero(is_below).tolist()} | own) or None
