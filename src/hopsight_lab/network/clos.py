"""The topology file of a scenario's fabric, and that file as the system is given it."""

import fnmatch
import random
import socket
from ipaddress import IPv6Address

from hopsight.base.inputs import BadInput
from hopsight.topology.dual_stack import DualStack
from hopsight.topology.load import without_collection
from hopsight.topology.schema import Mirror, Switch, TopologyFile
from hopsight_lab.scenario.conditions import SwitchLimit
from hopsight_lab.scenario.schema import Scenario, Shape

# Made-up addresses in 10.0.0.0/8. They are dense, so the lab's switches look them up in a plain array.
FIRST_PROBER, FIRST_SWITCH, FIRST_RACK = 0x0A000001, 0x0A000101, 0x0A020000
DOCUMENTATION = 0x2001_0DB8  # the first 32 bits of the IPv6 addresses


@without_collection()
def topology_of(scenario: Scenario) -> TopologyFile:
    topology = _without_limits(scenario)
    for event in scenario.events if scenario.states_limits else ():
        if isinstance(event, SwitchLimit) and event.kind == "mirror_limit":
            for switch in topology.switches:
                if switch.mirror and fnmatch.fnmatch(switch.name, event.switch):
                    switch.mirror = switch.mirror.model_copy(update={"limit": round(event.per_second)})
    return topology


def _without_limits(scenario: Scenario) -> TopologyFile:
    shape, chance = scenario.fabric, random.Random(scenario.seed)
    if not isinstance(shape, Shape):
        return shape.topology.model_copy(deep=True)
    names = shape.switches()
    probers = {
        f"prober-{n}": address_of(shape, f"prober-{n}", FIRST_PROBER + n) for n in range(scenario.cluster.probers)
    }
    racks = _racks(shape, [name for name in names if name.startswith("tor")], chance)
    unmirrored = {name for glob in shape.unmirrored for name in fnmatch.filter(names, glob)}
    switches = []
    for number, name in enumerate(names):
        tier, *place = name.split("-")
        ports = shape.linked(name) * shape.parallel_links
        ports += probers if tier == "border" else [host for host, nics in racks.get(name, {}).items() for _ in nics]
        chance.shuffle(ports)
        switches.append(
            Switch(
                name=name,
                address=address_of(shape, name, FIRST_SWITCH + number),
                mac=mac_of(FIRST_SWITCH + number).to_bytes(6).hex(":"),
                tier=tier,
                pod=f"pod-{place[0]}" if tier in ("leaf", "tor") else "",
                mirror=None if name in unmirrored else _mirror(shape, tier),
                ports=ports,
                chips=_deal_chips(ports, shape.spine_chips) if tier == "spine" and shape.spine_chips > 1 else [],
            )
        )
    hosts = {host: nics for rack in racks.values() for host, nics in rack.items()}
    return TopologyFile(switches=switches, hosts=hosts, probers=probers)


def topology_as_told(scenario: Scenario) -> TopologyFile:
    """The true topology, but for the scenario's `topology_mistakes`. A host keeps its addresses."""
    told = topology_of(scenario)
    for index, mistake in enumerate(scenario.topology_mistakes):
        swapped = {mistake.name: mistake.other, mistake.other: mistake.name}
        if missing := swapped.keys() - told.hosts.keys():
            raise BadInput(f"topology_mistakes.{index}: its rack is too small to have {min(missing)}")
        for switch in told.switches:
            switch.ports = [swapped.get(peer, peer) for peer in switch.ports]
    return told


def mac_of(address: int) -> int:
    """A locally administered MAC for each address."""
    return 0x0200 << 32 | address


def address_of(shape: Shape, name: str, number: int) -> str:
    """The address of a switch, host or prober, in its families. Its IPv6 address is made of its IPv4 one."""
    ipv4, families = socket.inet_ntoa(number.to_bytes(4)), shape.families_of(name)
    if 6 not in families:
        return ipv4
    ipv6 = str(IPv6Address(DOCUMENTATION << 96 | number >> 16 << 80 | number & 0xFFFF))
    return DualStack(ipv4, ipv6) if 4 in families else ipv6


def _racks(shape: Shape, tors: list[str], chance: random.Random) -> dict[str, dict[str, list[str]]]:
    """Each ToR's hosts and their addresses. A rack has a subnet of its own."""
    nics = shape.nics_per_host
    subnet_size = 1 << (shape.hosts_per_tor[1] * nics + 1).bit_length()
    return {
        tor: {
            name: [
                address_of(shape, name, FIRST_RACK + rack * subnet_size + 1 + host * nics + nic) for nic in range(nics)
            ]
            for host in range(chance.randint(*shape.hosts_per_tor))
            for name in [f"{tor.replace('tor', 'host')}-{host}"]
        }
        for rack, tor in enumerate(tors)
    }


def _mirror(shape: Shape, tier: str) -> Mirror:
    if not shape.mirror_egress or tier == "leaf":
        return Mirror(erspan=shape.erspan, egress="none")
    return Mirror(erspan=shape.erspan, egress="all" if tier == "spine" else "edge")


def _deal_chips(ports: list[str], chips: int) -> list[int]:
    """Each port's line chip. Leaf-facing ports go to the chips in turn, and so do border-facing ones."""
    dealt, found = {True: 0, False: 0}, []
    for peer in ports:
        side = peer.startswith("leaf")
        found.append(dealt[side] % chips)
        dealt[side] += 1
    return found
