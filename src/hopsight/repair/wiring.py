"""A topology's links and hosts as arrays, and its parts by the names that people give them."""

import re
from collections.abc import Collection, Iterable
from functools import cached_property
from typing import NamedTuple

import numpy as np

from hopsight.base.caches import cached_method
from hopsight.base.sightings import LinkRows, Rows
from hopsight.repair.host_names import HostNames
from hopsight.repair.identities import identities_of
from hopsight.repair.patterns import NAME_STEPS, PORT_STEPS, Matcher, split_term
from hopsight.topology.addresses import address_text, keys_of
from hopsight.topology.cabling import Cabling, spread
from hopsight.topology.domains import domains_of
from hopsight.topology.fabric import TO_NIC, TO_OWN_LEVEL, TO_SWITCH, Fabric
from hopsight.topology.names import interface_of, interface_of_nic, number_hosts
from hopsight.topology.shortest import ways_among
from hopsight.topology.tiers import Tiers, tiers_over_servers
from hopsight.topology.unprobed import Unprobed

PLACES_CACHED = 1 << 15  # chosen: more than are ever out at once
ADDRESS_OF_PORT = re.compile(r"/(\d+(\.\d+){3}|[0-9a-f]*(:[0-9a-f.]*){2,})$")  # as `address_text` writes either family
WAYS_CACHED = 256  # chosen: jobs that are polled; each takes up to 100 kB at 12,000 switches


class NotFound(Exception):
    """The topology has no such part, host or label."""


class Place(NamedTuple):
    """A switch; or its link to `peer`, which is a switch below it, a later one of its level, or a host.

    Where a host has several NICs on one ToR, the `peer` for one of them is HOST/ADDRESS.
    """

    switch: str
    peer: str | None = None

    def __str__(self) -> str:
        return f"{self.switch}:{self.peer}" if self.peer else self.switch


def by_its_host(place: Place) -> Place:
    """The same, unless it is one of a host's several ports."""
    return Place(place.switch, place.peer and ADDRESS_OF_PORT.sub("", place.peer))


class Wiring(Cabling):
    def __init__(self, fabric: Fabric) -> None:
        super().__init__(fabric)
        self.positions = cached_method(self._positions, PLACES_CACHED)
        self.nics_with = cached_method(self._nics_with, PLACES_CACHED)
        self._packed_ways = cached_method(self._pack_ways, WAYS_CACHED)

    @cached_property
    def _numbered_hosts(self) -> tuple[dict[str, int], np.ndarray]:
        """Numbers the hosts only once needed: it takes long, and most topologies are replaced before anybody asks."""
        return number_hosts(self.fabric)

    @cached_property
    def host_number(self) -> dict[str, int]:
        return self._numbered_hosts[0]

    @cached_property
    def host_of_nic(self) -> np.ndarray:
        return self._numbered_hosts[1]

    @cached_property
    def hosts(self) -> list[str]:
        return list(self.host_number)

    @cached_property
    def host_names(self) -> HostNames:
        return HostNames([*self.hosts, *self.fabric.upper_hosts, *self.unprobed.switches_of])

    @cached_property
    def unprobed(self) -> Unprobed:
        return Unprobed(self)

    def is_unprobed(self, place: Place) -> bool:
        """Whether the topology lists it, and no probe is aimed at it."""
        if not place.peer:
            return place.switch in self.fabric.left_out
        return any(peer == place.peer for _, peer in self.unprobed.ports.get(place.switch, ()))

    @cached_property
    def link_rows(self) -> LinkRows:
        """The rows for the links, and then for the side links."""
        earlier, later = np.hstack([[self.upper, self.lower], self.sideways[0]])
        return LinkRows(later, self.fabric.address[earlier], len(self.fabric))

    @cached_property
    def side_places(self) -> list[Place]:
        return [Place(self.fabric.names[one], self.fabric.names[other]) for one, other in self.sideways[0].T.tolist()]

    @cached_property
    def port_rows(self) -> Rows:
        return Rows(self.fabric.nic_address, self.fabric.nic_switch.searchsorted(np.arange(len(self.fabric) + 1)))

    def place_at(self, position: int) -> Place:
        """The reverse of `positions`."""
        fabric, link = self.fabric, position - len(self.fabric)
        if (nic := link - len(self.lower)) >= 0:
            return Place(fabric.names[fabric.nic_switch[nic]], fabric.nic_host[nic])
        return self.place_of_link(link) if link >= 0 else Place(fabric.names[position])

    def _positions(self, place: Place) -> list[int]:
        """Where the part is in a list of all switches, then all links, and then all NICs."""
        switches, number = len(self.fabric), self.fabric.number.get(place.switch)
        if number is None or not place.peer:
            return [] if number is None else [number]
        if (link := self.link(place.switch, place.peer)) is not None:
            return [switches + link]
        return [switches + len(self.lower) + nic for nic in self.nics_at(place)]

    def _nics_with(self, tor: str, address: str) -> list[int]:
        nics, (key,) = self.nics_under(self.fabric.number.get(tor, -1)), keys_of(self.fabric, [address])
        return [nic for nic in nics if self.fabric.nic_address[nic] == key]

    def links_among(self, switches: np.ndarray) -> np.ndarray:
        """For each link: whether a shortest way between two of those takes it. The last answers are kept."""
        packed = self._packed_ways(switches.astype(np.int32).tobytes())
        return np.unpackbits(packed, count=len(self.lower)).astype(bool)

    def _pack_ways(self, switches: bytes) -> np.ndarray:
        return np.packbits(ways_among(self, np.frombuffer(switches, np.int32)).has_link)

    def has(self, place: Place) -> bool:
        """Whether the topology has that switch, or its link to any switch, host or prober of that name."""
        if not place.peer:
            return place.switch in self.fabric.number
        uppers = zip(self.fabric.upper_switches, self.fabric.upper_hosts, strict=True)
        return bool(self.interfaces(place.switch, place.peer)) or place in set(uppers)

    def place_of_link(self, link: int) -> Place:
        return Place(self.fabric.names[self.upper[link]], self.fabric.names[self.lower[link]])

    def place(self, switch: str, peer: str | None, interface: str | None = None) -> Place:
        """The same from either end of a link. The switch's `interface` tells one host's ports apart."""
        if peer and (link := self.link(switch, peer)) is not None:
            return self.place_of_link(link)
        if (
            peer
            and (self.fabric.unprobed_peers or self.side_places)
            and (link := self.unprobed.link(switch, peer)) is not None
        ):
            return Place(*self.unprobed.ends_of(link))
        nics = self.nics_at(Place(switch, peer)) if peer and interface else []
        own = (self._port_of(nic) for nic in nics if nics[1:] and interface_of_nic(self.fabric, nic) == interface)
        return next(own, Place(switch, peer))

    def ports_in(self, place: Place) -> list[Place]:
        """A place for each NIC, if this is a host's link; or else the place itself."""
        return [*map(self.place_of_nic, self.nics_at(place) if place.peer else ())] or [place]

    def place_of_nic(self, nic: int) -> Place:
        port = self._port_of(nic)
        return port if self.nics_at(link := by_its_host(port))[1:] else link

    def _port_of(self, nic: int) -> Place:
        fabric = self.fabric
        return Place(
            fabric.names[fabric.nic_switch[nic]],
            f"{fabric.nic_host[nic]}/{address_text(fabric, fabric.nic_address[nic])}",
        )

    def nics_under(self, tor: int) -> range:
        rack = tor - self.fabric.first_tor
        return range(*self.fabric.rack_start[rack : rack + 2].tolist()) if rack >= 0 else range(0)

    def nics_at(self, place: Place) -> list[int]:
        """The NICs of the host at a link's lower end, if that is a host."""
        nics = self.nics_under(self.fabric.number.get(place.switch, -1))
        host = by_its_host(place).peer
        own = [nic for nic in nics if self.fabric.nic_host[nic] in (host, place.peer)]
        return [nic for nic in own if self.fabric.nic_host[nic] == place.peer or self._port_of(nic) == place]

    def ports(self, switch: int) -> list[tuple[str, str]]:
        """Each one's interface, and the switch, host or prober that it leads to."""
        fabric, rows = self.fabric, self.fabric.ports(switch)
        names = {TO_SWITCH: fabric.names, TO_OWN_LEVEL: fabric.names, TO_NIC: fabric.nic_host}
        peers = zip(fabric.port_kind[rows].tolist(), fabric.port_peer[rows].tolist(), strict=True)
        return [
            (interface_of(fabric, switch, row), names.get(kind, fabric.prober_names)[peer])
            for row, (kind, peer) in enumerate(peers, rows.start)
        ]

    def interfaces(self, switch: str, peer: str) -> list[str]:
        fabric = self.fabric
        if (number := fabric.number.get(switch)) is None:
            return []
        if peer not in fabric.number:
            return [interface for interface, far_end in self.ports(number) if far_end == peer]
        rows = fabric.ports(number)
        is_link = np.isin(fabric.port_kind[rows], (TO_SWITCH, TO_OWN_LEVEL))
        found = np.flatnonzero(is_link & (fabric.port_peer[rows] == fabric.number[peer]))
        return [interface_of(fabric, number, rows.start + row) for row in found.tolist()]

    def above(self, switches: Iterable[int]) -> np.ndarray:
        """For each switch, whether it is one of those or on the probers' way to one."""
        return spread(len(self.fabric), switches, self.layers[::-1], self.lower, self.upper)

    @cached_property
    def leads_to_hosts(self) -> np.ndarray:
        """For each switch: whether probes that are routed to a rack's hosts can cross it."""
        return self.above(np.unique(self.fabric.nic_switch))

    @cached_property
    def joins_racks(self) -> np.ndarray:
        """For each link: whether it leads down to no host, and yet lies on a shortest way between two racks, as the
        links of a core do if the probers are below that."""
        is_so = ~self.leads_to_hosts[self.lower] & self.has_hosts.any()
        return np.asarray(is_so & self.links_among(np.flatnonzero(self.has_hosts))) if is_so.any() else is_so

    @cached_property
    def is_dead_end(self) -> np.ndarray:
        """For each switch: whether the topology lists no host on it, no switch below it, and no traffic through it. It
        is an empty rack's ToR, or serves what the topology leaves out, as a border leaf does."""
        is_so = ~self.has_hosts & (self.fabric.level > 0)
        is_so[self.upper] = is_so[self.lower[self.joins_racks]] = False
        return np.asarray(is_so)

    @cached_property
    def is_edge(self) -> np.ndarray:
        """For each switch: whether traffic may begin or end there, so that a drain must leave it its paths."""
        return np.asarray(self.has_hosts | self.is_dead_end)

    @cached_property
    def lists_no_servers(self) -> np.ndarray:
        """For each switch: whether it is of an underlay, whose servers the topology leaves out."""
        is_so = np.ones(len(self.fabric), bool)
        for domain in domains_of(self.fabric):
            is_so &= ~(domain.has_switch & domain.has_switch[self.fabric.nic_switch].any())
        return is_so

    def hosts_behind(self, places: Collection[Place], or_may_be: bool = False) -> tuple[np.ndarray, list[str]]:
        """Surely under any of those parts: the numbers of the hosts in racks, and the names of the others."""
        (numbers, names), *others = (self._hosts_under(places, tiers) for tiers in tiers_over_servers(self))
        for more_numbers, more_names in others:
            numbers = np.union1d(numbers, more_numbers) if or_may_be else np.intersect1d(numbers, more_numbers)
            names = sorted({*names, *more_names} if or_may_be else {*names} & {*more_names})
        return numbers, names

    def _hosts_under(self, places: Iterable[Place], tiers: Tiers) -> tuple[np.ndarray, list[str]]:
        fabric, nics, ends, named = self.fabric, list[int](), [], set(places)
        for place in named:
            if (link := self.link(place.switch, place.peer) if place.peer else None) is not None:
                ends.append(int(tiers.lower[link]))
            elif (end := fabric.number.get(place.peer or place.switch)) is not None:
                ends += [end, fabric.number[place.switch]] if place in self.side_places else [end]
            else:
                nics += self.nics_at(place)
        is_below, is_behind = tiers.below(ends), np.zeros(len(self.hosts), bool)
        is_behind[self.host_of_nic[nics]] = is_behind[self.host_of_nic[is_below[fabric.nic_switch]]] = True
        ports = zip(fabric.upper_switches, fabric.upper_hosts, strict=True)
        uppers = {host for switch, host in ports if is_below[fabric.number[switch]] or (switch, host) in named}
        uppers |= self.unprobed.hosts_behind(np.flatnonzero(is_below)) if fabric.unprobed_peers else set()
        is_behind[[self.host_number[host] for host in uppers if host in self.host_number]] = True
        return np.flatnonzero(is_behind), sorted(host for host in uppers if host not in self.host_number)

    def named(self, terms: Iterable[str], matcher: Matcher | None = None) -> list[Place]:
        """Each term is SWITCH, SWITCH:PEER or SWITCH:INTERFACE, and each of those may be a pattern. Some of the parts
        may not be probed."""
        places, matcher = dict[Place, None](), matcher or Matcher(len(self.fabric.nic_host))
        ports: dict[str, list[tuple[str, str]]] = {}
        for term in dict.fromkeys(terms):
            near, far = split_term(term, self.unprobed.number)
            if not (switches := matcher.matching(near, self.unprobed.number)):
                raise NotFound(f"the topology has no switch {near}")
            matcher.spend(NAME_STEPS * len(switches))
            if by_its_host(port := Place(near, far)) != port and self.nics_at(port):
                places |= dict.fromkeys(self.ports_in(port))
                continue
            found = map(Place, switches) if far is None else self._links(switches, near, far, matcher, ports)
            places |= dict.fromkeys(found)
        return list(places)

    def named_and_probed(self, term: str) -> list[Place]:
        """The probed places among those that `named` gives. Raises NotFound if there are none."""
        if not (places := [place for place in self.named([term]) if not self.is_unprobed(place)]):
            raise NotFound(f"{term} is in the topology, but no probe is aimed at it: see `hopsight check`")
        return places

    def _links(
        self, switches: list[str], near: str, far: str, matcher: Matcher, listed: dict[str, list[tuple[str, str]]]
    ) -> list[Place]:
        """`listed` has the ports of the switches that the request's earlier terms named."""
        number, unprobed = self.fabric.number, self.unprobed.ports
        rows = {switch: self.fabric.ports(number[switch]) for switch in switches if switch in number}
        matcher.spend(
            sum((NAME_STEPS if it in listed else PORT_STEPS) * int(own.stop - own.start) for it, own in rows.items())
        )
        listed |= {switch: self.ports(number[switch]) for switch in rows if switch not in listed}
        matcher.spend(NAME_STEPS * sum(len(unprobed.get(switch, ())) for switch in switches))
        ports = [(it, *port) for it in switches for port in (*listed.get(it, ()), *unprobed.get(it, ()))]
        ports = [port for port in ports if port[2] not in self.fabric.prober_names]
        wanted = set(matcher.matching(far, dict.fromkeys(name for _, *names in ports for name in names)))
        if not wanted:
            raise NotFound(f"{near} has no link to a switch or host {far}, and no such interface")
        chosen = (port for port in ports if not wanted.isdisjoint(port[1:]))
        return [self.place(switch, peer, None if peer in wanted else own) for switch, own, peer in chosen]

    @cached_property
    def groups(self) -> tuple[list[tuple[str, str]], np.ndarray]:
        """Each pod and tier that has switches, and for each switch the number of its own."""
        numbers: dict[tuple[str, str], int] = {}
        own = [
            numbers.setdefault(group, len(numbers)) for group in zip(self.fabric.pods, self.fabric.tiers, strict=True)
        ]
        return [*numbers], np.array(own)

    @cached_property
    def identities(self) -> np.ndarray:
        """A number for each switch, which is the same in any topology that wires it alike."""
        return identities_of(self, self.joins_racks)
