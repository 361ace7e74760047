"""The Clos inside a topology, which is what gets probed; and all the rest, which coverage has to own up to.

No shortest path from a prober to a host of that Clos crosses the rest, so leaving it out moves no probe.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field

from hopsight.topology.rules import levels_of, rack_level, racks_in
from hopsight.topology.schema import Switch, TopologyFile

NAMES_SHOWN = 8


@dataclass
class Watchable:
    clos: TopologyFile
    left_out: list[str] = field(default_factory=list)  # switches that lead to no rack with a host
    off_level: list[str] = field(default_factory=list)  # those of them that have hosts, but not at the racks' level
    with_unprobed_hosts: list[str] = field(default_factory=list)  # switches above the racks
    peer_links: list[str] = field(default_factory=list)
    paired: list[str] = field(default_factory=list)  # those of `left_out` that have a host bonded to another switch

    @property
    def untested(self) -> list[str]:
        told, rack = {*self.off_level, *self.paired}, "that is probed" if self.paired else "with a host"
        gaps = {
            f"switches that lead to no rack {rack}, and their links": [n for n in self.left_out if n not in told],
            "switches whose hosts are at another level than most racks', with those hosts": self.off_level,
            "switches with a server that is bonded to two of them under one address, with all their hosts": self.paired,
            "the ports of hosts that are above the racks, on": self.with_unprobed_hosts,
            "links between switches of one level": self.peer_links,
        }
        return [f"{what}: {some(names)}" for what, names in gaps.items() if names]


def watchable(described: TopologyFile) -> Watchable:
    """For a topology that keeps the rules."""
    level, racks = levels_of(described), racks_in(described)
    lowest, kept = rack_level(racks, level), set[str]()
    for switch in sorted(described.switches, key=lambda switch: -level[switch.name]):
        own = level[switch.name]
        if switch.name in racks if own == lowest else any(peer in kept and level[peer] > own for peer in switch.ports):
            kept.add(switch.name)
    found, switches, hosts, seen = Watchable(described), [], dict[str, list[str]](), Counter[str]()
    for switch in described.switches:
        own, is_kept, ports = level[switch.name], switch.name in kept, []
        for port, peer in enumerate(switch.ports):
            if peer in described.hosts:
                seen[peer] += 1
                if own == lowest and is_kept and seen[peer] <= len(described.hosts[peer]):  # a bond is one NIC
                    hosts.setdefault(peer, []).append(described.hosts[peer][seen[peer] - 1])
                    ports.append(port)
            elif peer in described.probers or (peer in kept and level[peer] != own):
                ports.append(port)
            elif is_kept and peer in kept and switch.name < peer:
                found.peer_links.append(f"{switch.name} to {peer}")
        if not is_kept:
            found.left_out.append(switch.name)
            if not described.hosts.keys().isdisjoint(switch.ports):
                (found.off_level if switch.name in racks else found.paired).append(switch.name)
            continue
        if own != lowest and not described.hosts.keys().isdisjoint(switch.ports):
            found.with_unprobed_hosts.append(switch.name)
        is_whole = len(ports) == len(switch.ports) and not switch.bundles
        switches.append(switch if is_whole else _with_ports(switch, ports, _port_names(switch, described.hosts)))
    found.clos = TopologyFile.model_construct(switches=switches, hosts=hosts, probers=described.probers)
    return found


def _port_names(switch: Switch, hosts: dict[str, list[str]]) -> list[str]:
    """A port without a name is known by its place in the file, which it must keep. A host's bond is one port, and is
    not called after one member, since no probe shows which it took."""
    names = [name or f"port {n}" for n, name in enumerate(switch.interfaces or [""] * len(switch.ports))]
    bundle_of = {member: bundle for bundle, members in switch.bundles.items() if members[1:] for member in members}
    members = defaultdict[str, list[str]](list)
    for peer, name in zip(switch.ports, names, strict=True):
        members[peer].append(name)
    for port, peer in enumerate(switch.ports):
        if peer in hosts:
            names[port] = bundle_of.get(names[port]) or (names[port] if hosts[peer][1:] else " or ".join(members[peer]))
    return names


def _with_ports(switch: Switch, ports: list[int], names: list[str]) -> Switch:
    columns: dict[str, Sequence[object]] = {"ports": switch.ports, "chips": switch.chips, "interfaces": names}
    return switch.model_copy(update={name: [column[n] for n in ports] for name, column in columns.items() if column})


def some(names: list[str]) -> str:
    names = list(dict.fromkeys(names))
    return ", ".join(names[:NAMES_SHOWN]) + f" and {len(names) - NAMES_SHOWN} more" * (len(names) > NAMES_SHOWN)
