"""A containerlab file as a topology. It gives only the wiring, so addresses and mirrors are ours to propose."""

from collections import defaultdict
from ipaddress import IPv4Address
from itertools import count
from pathlib import Path

from pydantic import BaseModel, Field

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import Mirror, Switch, TopologyFile

FIRST_PROBER, FIRST_SWITCH, FIRST_NIC = map(IPv4Address, ("10.0.0.1", "10.1.0.1", "10.2.0.1"))
HOST_KIND, ADDED_PROBER = "linux", "prober-0"


class _Node(BaseModel):
    kind: str | None = None
    group: str | None = None


class _Endpoint(BaseModel):
    node: str
    interface: str = ""


class _Link(BaseModel):
    endpoints: list[str | _Endpoint] = []  # a link to the outside has a single `endpoint` instead


class _Wiring(BaseModel):
    defaults: _Node = _Node()
    groups: dict[str, _Node | None] = {}
    nodes: dict[str, _Node | None] = Field(min_length=1)
    links: list[_Link]

    def kind_of(self, name: str) -> str | None:
        node = self.nodes[name] or _Node()
        return node.kind or (self.groups.get(node.group or "") or _Node()).kind or self.defaults.kind


class _Lab(BaseModel):
    topology: _Wiring


def import_containerlab(path: Path, probers: list[str]) -> TopologyFile:
    """A `linux` node is a host, unless it is one of `probers` or joins other `linux` nodes, as a router does.

    Without `probers`, one is added and linked to the switches farthest from the hosts.
    """
    wiring = read_model(path, _Lab).topology
    ports = _ports(wiring)
    if unknown := set(probers) - ports.keys():
        raise BadInput(f"{path}: topology.nodes: has no linked node {min(unknown)}")
    peers = {name: [peer for peer, _ in links] for name, links in ports.items()}
    linux = {name for name in ports if wiring.kind_of(name) == HOST_KIND} - set(probers)
    hosts = [name for name in ports if name in linux and (len(peers[name]) == 1 or linux.isdisjoint(peers[name]))]
    if not hosts:
        raise BadInput(f"{path}: topology.nodes: none is a host, of kind {HOST_KIND}")
    names = [name for name in ports if name not in {*hosts, *probers}]
    for name in _farthest(peers, set(hosts)) if not probers else ():
        ports[name].append((ADDED_PROBER, ""))
    switches = [
        Switch(
            name=name,
            address=str(FIRST_SWITCH + number),
            mac=(b"\x02\x00" + (FIRST_SWITCH + number).packed).hex(":"),
            mirror=Mirror(erspan=3, egress="none"),
            ports=[peer for peer, _ in ports[name]],
            interfaces=[interface for _, interface in ports[name]],
        )
        for number, name in enumerate(names)
    ]
    nics = (str(FIRST_NIC + number) for number in count())
    described = TopologyFile(
        switches=switches,
        hosts={host: [next(nics) for _ in ports[host]] for host in hosts},
        probers={name: str(FIRST_PROBER + number) for number, name in enumerate(probers or [ADDED_PROBER])},
    )
    try:
        build_fabric(described)
    except ValueError as error:
        raise BadInput(f"{path}: is not a Clos: {error}") from error
    return described


def _ports(wiring: _Wiring) -> dict[str, list[tuple[str, str]]]:
    """For each node, the node on each port and that port's own name. Links that leave the lab are left out."""
    ports = defaultdict(list)
    for link in wiring.links:
        ends = [
            end.partition(":")[::2] if isinstance(end, str) else (end.node, end.interface) for end in link.endpoints
        ]
        if len(ends) == 2 and all(node in wiring.nodes for node, _ in ends):
            for (node, interface), (peer, _) in (ends, ends[::-1]):
                ports[node].append((peer, interface))
    return {name: ports[name] for name in wiring.nodes if name in ports}


def _farthest(peers: dict[str, list[str]], layer: set[str]) -> set[str]:
    seen = set(layer)
    while following := {peer for name in layer for peer in peers[name]} - seen:
        layer, seen = following, seen | following
    return layer
