"""The Clos inside a topology, which is what gets probed; and all the rest, which coverage has to own up to.

No shortest path from a prober to a host of that Clos crosses the rest, so leaving it out moves no probe.
"""

from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field

from hopsight.topology.rules import levels_of, rack_level
from hopsight.topology.schema import Switch, TopologyFile

NAMES_SHOWN = 8


@dataclass
class Watchable:
    clos: TopologyFile
    left_out: list[str] = field(default_factory=list)  # switches that lead to no rack with a host
    off_level: list[str] = field(default_factory=list)  # those of them that have hosts, but not at the racks' level
    with_unprobed_hosts: list[str] = field(default_factory=list)  # switches above the racks
    peer_links: list[str] = field(default_factory=list)

    @property
    def untested(self) -> list[str]:
        off_level = set(self.off_level)
        gaps = {
            "switches that lead to no rack with a host, and their links": [
                name for name in self.left_out if name not in off_level
            ],
            "switches whose hosts are at another level than most racks', with those hosts": self.off_level,
            "the ports of hosts that are above the racks, on": self.with_unprobed_hosts,
            "links between switches of one level": self.peer_links,
        }
        return [f"{what}: {some(names)}" for what, names in gaps.items() if names]


def watchable(described: TopologyFile) -> Watchable:
    """For a topology that keeps the rules."""
    level = levels_of(described)
    lowest, kept = rack_level(described, level), set[str]()
    for switch in sorted(described.switches, key=lambda switch: -level[switch.name]):
        own = level[switch.name]
        has_hosts = not described.hosts.keys().isdisjoint(switch.ports)
        if has_hosts if own == lowest else any(peer in kept and level[peer] > own for peer in switch.ports):
            kept.add(switch.name)
    found, switches, hosts, seen = Watchable(described), [], dict[str, list[str]](), Counter[str]()
    for switch in described.switches:
        own, is_kept, ports = level[switch.name], switch.name in kept, []
        for port, peer in enumerate(switch.ports):
            if peer in described.hosts:
                seen[peer] += 1
                if own == lowest:
                    hosts.setdefault(peer, []).append(described.hosts[peer][seen[peer] - 1])
                    ports.append(port)
            elif peer in described.probers or (peer in kept and level[peer] != own):
                ports.append(port)
            elif is_kept and peer in kept and switch.name < peer:
                found.peer_links.append(f"{switch.name} to {peer}")
        if not is_kept:
            found.left_out.append(switch.name)
            found.off_level += [switch.name] * (not described.hosts.keys().isdisjoint(switch.ports))
            continue
        if own != lowest and not described.hosts.keys().isdisjoint(switch.ports):
            found.with_unprobed_hosts.append(switch.name)
        switches.append(switch if len(ports) == len(switch.ports) else _with_ports(switch, ports))
    found.clos = TopologyFile.model_construct(switches=switches, hosts=hosts, probers=described.probers)
    return found


def _with_ports(switch: Switch, ports: list[int]) -> Switch:
    """A port without a name is known by its place in the file, which it must keep."""
    columns: dict[str, Sequence[object]] = {
        "ports": switch.ports,
        "chips": switch.chips,
        "interfaces": [name or f"port {n}" for n, name in enumerate(switch.interfaces or [""] * len(switch.ports))],
    }
    return switch.model_copy(update={name: [column[n] for n in ports] for name, column in columns.items() if column})


def some(names: list[str]) -> str:
    names = list(dict.fromkeys(names))
    return ", ".join(names[:NAMES_SHOWN]) + f" and {len(names) - NAMES_SHOWN} more" * (len(names) > NAMES_SHOWN)
