"""A containerlab file as a topology. It gives only the wiring, so addresses and mirrors are ours to propose."""

import os
import re
from collections import defaultdict
from collections.abc import Collection, Iterator
from ipaddress import IPv4Address, IPv4Interface, IPv6Address, IPv6Interface
from itertools import count
from pathlib import Path
from typing import Annotated, Literal

from pydantic import AfterValidator, BaseModel, Field, model_validator

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology import containerlab_kinds as kinds
from hopsight.topology.dual_stack import DualStack, families_in, one_address
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import Mirror, Switch, TopologyFile
from hopsight.topology.systems import system_of

FIRST_PROBER, FIRST_SWITCH, FIRST_NIC = map(IPv4Address, ("10.0.0.1", "10.1.0.1", "10.2.0.1"))
UNIQUE_LOCAL = IPv6Address("fd00::")
ADDED_PROBER = "prober-0"
ROUTER_IMAGE = re.compile(r"\b(frr|frrouting|quagga|bird|cumulus|vyos|sonic)\b", re.IGNORECASE)
VARIABLE = re.compile(r"\$(\w+)|\$\{(\w+)(?:(:?)([-=+])([^}]*))?\}")

Ports = dict[str, list[tuple[str, str]]]  # for each node, the node on each port and that port's own name


def _with_values(text: str) -> str:
    """Puts in the environment's variables as containerlab does, in the shell's notation."""

    def value(found: re.Match[str]) -> str:
        plain, braced, colon, operator, other = found.groups()
        given = os.environ.get(plain or braced)
        is_set = bool(given) if colon else given is not None
        if operator == "+":
            return _with_values(other) * is_set
        return _with_values(other) if operator and not is_set else given or found[0]

    return VARIABLE.sub(value, text)


_Text = Annotated[str, AfterValidator(_with_values)]
_Address = IPv4Interface | Literal[""] | None
_Ipv6Address = IPv6Interface | Literal[""] | None


class _Section(BaseModel, coerce_numbers_to_str=True):
    @model_validator(mode="before")
    @classmethod
    def _without_empty_keys(cls, given: object) -> object:
        """Drops keys with no value, as when all that was under one has been commented out."""
        return {key: value for key, value in given.items() if value is not None} if isinstance(given, dict) else given


class _Node(_Section):
    kind: _Text | None = None
    group: _Text | None = None
    image: _Text | None = None


class _Endpoint(_Section):
    node: str
    interface: str = ""
    ipv4: _Address = None
    ipv6: _Ipv6Address = None


class _Link(_Section):
    endpoints: list[str | _Endpoint] = []
    endpoint: _Endpoint | None = None  # instead, for a link to the outside
    ipv4: list[_Address] = []
    ipv6: list[_Ipv6Address] = []

    @property
    def addresses(self) -> dict[tuple[str, str], str]:
        """The addresses by node and interface, for the ends that have one."""
        given = [*zip(self.ends, self.ipv4, strict=False), *zip(self.ends, self.ipv6, strict=False)]
        endpoints = (end for end in self.endpoints if not isinstance(end, str))
        given += [((end.node, end.interface), address) for end in endpoints for address in (end.ipv4, end.ipv6)]
        by_family = defaultdict[tuple[str, str], dict[int, str]](dict)
        for end, address in given:
            if address:
                by_family[end][address.version] = str(address.ip)
        return {end: one_address([*own.values()]) for end, own in by_family.items()}

    @property
    def ends(self) -> list[tuple[str, str]]:
        return [
            end.partition(":")[::2] if isinstance(end, str) else (end.node, end.interface) for end in self.endpoints
        ]


class _Wiring(_Section):
    defaults: _Node = _Node()
    kinds: dict[str, _Node | None] = {}
    groups: dict[str, _Node | None] = {}
    nodes: dict[str, _Node | None] = Field(min_length=1)
    links: list[_Link]

    def _with_group(self, name: str) -> tuple[_Node, _Node]:
        node = self.nodes[name] or _Node()
        return node, self.groups.get(node.group or "") or _Node()

    def kind_of(self, name: str) -> str:
        node, group = self._with_group(name)
        return node.kind or group.kind or self.defaults.kind or ""

    def image_of(self, name: str) -> str:
        node, group = self._with_group(name)
        return (
            node.image
            or group.image
            or (self.kinds.get(self.kind_of(name)) or _Node()).image
            or self.defaults.image
            or ""
        )


class _Lab(BaseModel):
    topology: _Wiring


def import_containerlab(
    path: Path, probers: list[str], switches: Collection[str] = (), hosts: Collection[str] = ()
) -> tuple[TopologyFile, list[str]]:
    """The topology, and a line for all that was left out or guessed. Without `probers`, one is added above the top
    level."""
    wiring, notes, told = read_model(path, _Lab).topology, list[str](), [*probers, *switches, *hosts]
    if twice := {name for name in told if told.count(name) > 1}:
        raise BadInput(f"{min(twice)}: name it once, as --prober, --switch or --host")
    ports = _ports(wiring, set(told), notes)
    if unknown := set(told) - ports.keys():
        raise BadInput(f"{path}: topology.nodes: has no linked node {min(unknown)}")
    servers = _hosts(wiring, ports, {*probers, *switches}, set(hosts), notes)
    if not servers:
        raise BadInput(f"{path}: topology.nodes: none is a host, such as one of kind linux. Name them with --host")
    names = [name for name in ports if name not in {*servers, *probers}]
    if not probers:
        tops = _tops(ports, names, servers)
        notes.append(
            f"guessed: {ADDED_PROBER} is added, on a free port of {', '.join(tops)}. Or name one with --prober"
        )
        for name in tops:
            ports[name].append((ADDED_PROBER, _free_port([interface for _, interface in ports[name]])))
    # A topology gives a host's addresses to its ports in the order of the switches.
    cabled = {host: [port for name in names for peer, port in ports[host] if peer == name] for host in servers}
    notes += [f"left out: {host}: it links to no switch" for host in servers if not cabled[host]]
    given = {end: address for link in wiring.links for end, address in link.addresses.items()}
    taken = {*given.values()}
    families = {family for end, own in given.items() if end[0] in servers for family in families_in([own])} or {4}
    for_probers, for_switches, nics = (_free_from(first, taken) for first in (FIRST_PROBER, FIRST_SWITCH, FIRST_NIC))
    notes += [
        f"left out: {given[end]}, at {':'.join(end)}: only hosts' are read" for end in given if end[0] not in servers
    ]
    if dells := [name for name in names if wiring.kind_of(name) == "dell_sonic"]:
        notes.append(f"guessed: eth2 is Ethernet1 at {', '.join(dells)}, as with Dell's default HwSKU")
    described = TopologyFile.model_construct(
        switches=[_switch(name, wiring.kind_of(name), next(for_switches), families, ports[name]) for name in names],
        hosts={
            host: [given.get((host, port)) or _made_up(next(nics), families) for port in cables]
            for host, cables in cabled.items()
            if cables
        },
        probers={name: _made_up(next(for_probers), families) for name in probers or [ADDED_PROBER]},
    )
    try:
        fabric = build_fabric(described)
    except ValueError as error:
        raise BadInput("\n".join([*notes, f"{path}: is not a Clos: {error}"])) from error
    return described, notes + [f"not tested: {sentence}" for sentence in fabric.untested]


def _free_from(first: IPv4Address, taken: set[str]) -> Iterator[IPv4Address]:
    return (first + number for number in count() if str(first + number) not in taken)


def _made_up(address: IPv4Address, families: set[int]) -> str:
    """A made-up address in the families that the lab gives its hosts."""
    ipv6 = str(UNIQUE_LOCAL + int(address))
    return str(address) if 6 not in families else DualStack(str(address), ipv6) if 4 in families else ipv6


def _switch(name: str, kind: str, address: IPv4Address, families: set[int], ports: list[tuple[str, str]]) -> Switch:
    """A switch for a containerlab node. SONiC and EOS have their own names for a container's interfaces, and mostly do
    not number their copies."""
    own_name = kinds.PORT_NAMES.get(kind)
    switch = Switch(
        name=name,
        address=_made_up(address, families),
        mac=(b"\x02\x00" + address.packed).hex(":"),
        mirror=Mirror(erspan=1, egress="none") if own_name else Mirror(egress="none"),
        ports=[peer for peer, _ in ports],
        interfaces=[own_name(interface) if own_name else interface for _, interface in ports],
    )
    return switch.model_copy(update={"os": system}) if (system := system_of(kind)) else switch


def _ports(wiring: _Wiring, told: set[str], notes: list[str]) -> Ports:
    ports: Ports = defaultdict(list)
    bridges = {name for name in wiring.nodes if wiring.kind_of(name) in kinds.BRIDGES} - told
    for link in wiring.links:
        ends = link.ends
        if link.endpoint:
            notes.append(f"left out: the link at {link.endpoint.node}:{link.endpoint.interface}: it leaves the lab")
        elif strangers := [node for node, _ in ends if node not in wiring.nodes]:
            notes.append(f"left out: the link {' to '.join(map(':'.join, ends))}: {strangers[0]} is no node of the lab")
        elif len(ends) == 2 and bridges.isdisjoint(node for node, _ in ends):
            for (node, interface), (peer, _) in (ends, ends[::-1]):
                ports[node].append((peer, interface))
    for name in wiring.nodes:
        if name not in ports:
            why = "it is a bridge, which does not route" if name in bridges else "it links to no switch or host"
            notes.append(f"left out: {name}: {why}")
    return {name: ports[name] for name in wiring.nodes if name in ports}


def _hosts(wiring: _Wiring, ports: Ports, others: set[str], given: set[str], notes: list[str]) -> list[str]:
    """The nodes that are hosts. A node of a general kind is a router if its image is one's. Where no image is, it is
    taken for a router if it has several links, and one of them to another such node."""
    unknown = {name for name in ports if not kinds.is_known(wiring.kind_of(name))}
    general = unknown | {name for name in ports if wiring.kind_of(name) in kinds.GENERAL}
    routers = {name for name in general if ROUTER_IMAGE.search(wiring.image_of(name))}
    hosts = given | {name for name in ports if wiring.kind_of(name) in kinds.TESTERS} - others
    guessed = [name for name in ports if name in general - others - given]
    for name in guessed:
        peers = {peer for peer, _ in ports[name]}
        is_router = name in unknown or (
            name in routers if routers else not peers.isdisjoint(general - unknown - others)
        )
        if len(peers) == 1 or not is_router:
            hosts.add(name)
        if len(peers) > 1 or name in routers | unknown:
            taken, other = ("host", "switch") if name in hosts else ("switch", "host")
            notes.append(f"guessed: {name} is a {taken}. If not, give --{other} {name}")
    # Servers that speak BGP run a router's image too. With no host on it, such a node is wired just as a spine is.
    is_image_shared = not routers.isdisjoint(hosts.intersection(guessed))
    for_sure = ports.keys() - general - hosts
    unclear = [
        name
        for name in guessed
        if name in routers - hosts
        and hosts.isdisjoint(peers := {peer for peer, _ in ports[name]})
        and (is_image_shared or peers <= for_sure)
    ]
    if unclear:
        raise BadInput(
            f"{', '.join(unclear)}: may be a switch, or a server that runs a router's image. Name each with --switch "
            "or --host"
        )
    return [name for name in ports if name in hosts]


def _tops(ports: Ports, switches: list[str], hosts: list[str]) -> list[str]:
    """The highest switch that is above the most racks, and those at its height that share a rack with it. Then
    the same for the racks that no link joins to those, as in another plane."""
    layer = {name for name in switches if any(peer in hosts for peer, _ in ports[name])}
    racks, height = {name: {name} for name in layer}, dict.fromkeys(layer, 0)
    while layer:
        above = defaultdict[str, set[str]](set)
        for name in layer:
            for peer in {peer for peer, _ in ports[name] if peer in switches and peer not in racks}:
                above[peer] |= racks[name]
                height[peer] = height[name] + 1
        layer, racks = set(above), racks | above
    tops = set[str]()
    while reached := [name for name in switches if name in racks and (height[name] or not tops)]:
        best = max(reached, key=lambda name: (len(racks[name]), height[name]))
        layer = {name for name in reached if height[name] == height[best] and racks[name] & racks[best]}
        tops |= layer
        while layer:
            racks = {name: own for name, own in racks.items() if name not in layer}
            layer = {peer for name in layer for peer, _ in ports[name] if peer in racks}
    return [name for name in switches if name in tops]


def _free_port(taken: list[str]) -> str:
    """A port's name one beyond the highest, and spelt like it."""
    numbered = [found for name in taken if (found := re.fullmatch(r"(.*?)(\d+)", name))]
    highest = max(numbered, key=lambda found: int(found[2]), default=None)
    if highest is None:
        return "eth1"
    return f"{highest[1]}{int(highest[2]) + 1}"
