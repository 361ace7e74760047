"""A topology file as commit 5743450 numbered it. That release stored no topology, so its plans can be read only thus.

This is a stored format, and must never change: it shares no rule with today's building. The fingerprint in each plan
shows whether the result is the right one.
"""

from collections import Counter
from dataclasses import replace
from pathlib import Path

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import tables_of, without_collection
from hopsight.topology.schema import Switch, TopologyFile

NAMES_SHOWN = 8


@without_collection()
def load_unstored(path: Path) -> Fabric | None:
    """The file as that release built it; None if it could not have."""
    try:
        described = read_model(path, TopologyFile)
        return _built(described, _levels(described))
    except (BadInput, LookupError, ValueError, OSError):
        return None


def _levels(described: TopologyFile) -> dict[str, int]:
    ports, level, depth = {switch.name: switch.ports for switch in described.switches}, dict[str, int](), 0
    layer = {name for name, peers in ports.items() if not described.probers.keys().isdisjoint(peers)}
    while layer:
        level |= dict.fromkeys(layer, depth)
        layer, depth = {peer for name in layer for peer in ports[name] if peer in ports} - level.keys(), depth + 1
    return level


def _built(described: TopologyFile, level: dict[str, int]) -> Fabric:
    """Builds only the racks at the level of most, and the switches that lead to them, as that release did."""
    with_hosts = dict.fromkeys(s.name for s in described.switches if not described.hosts.keys().isdisjoint(s.ports))
    racks = Counter(level[name] for name in with_hosts)
    lowest, kept = max(racks, key=lambda depth: (racks[depth], depth)), set[str]()
    for switch in sorted(described.switches, key=lambda switch: -level[switch.name]):
        own = level[switch.name]
        if switch.name in with_hosts if own == lowest else any(p in kept and level[p] > own for p in switch.ports):
            kept.add(switch.name)
    switches, addresses, seen, peer_links = list[Switch](), list[str](), Counter[str](), list[str]()
    for switch in described.switches:
        own, ports = level[switch.name], []
        for port, peer in enumerate(switch.ports):
            if peer in described.hosts:
                seen[peer] += 1
                if own == lowest:
                    addresses.append(described.hosts[peer][seen[peer] - 1])
                    ports.append(port)
            elif peer in described.probers or (peer in kept and level[peer] != own):
                ports.append(port)
            elif switch.name in kept and peer in kept and switch.name < peer:
                peer_links.append(f"{switch.name} to {peer}")
        if switch.name in kept:
            switches.append(switch if len(ports) == len(switch.ports) else _with_ports(switch, ports))
    left_out = [switch.name for switch in described.switches if switch.name not in kept]
    above_racks = [name for name in with_hosts if name in kept and level[name] != lowest]
    empty, off_level = ([name for name in left_out if (name in with_hosts) == has] for has in (False, True))
    gaps = {
        "switches that lead to no rack with a host, and their links": empty,
        "switches whose hosts are at another level than most racks', with those hosts": off_level,
        "the ports of hosts that are above the racks, on": above_racks,
        "links between switches of one level": peer_links,
    }
    untested = [f"{what}: {_some([*dict.fromkeys(names)])}" for what, names in gaps.items() if names]
    tables = tables_of(sorted(switches, key=lambda switch: level[switch.name]), level, described.probers, addresses)
    return replace(tables, left_out=left_out, with_unprobed_hosts=above_racks, untested=untested)


def _with_ports(switch: Switch, ports: list[int]) -> Switch:
    names = [name or f"port {n}" for n, name in enumerate(switch.interfaces or [""] * len(switch.ports))]
    columns: dict[str, list] = {"ports": switch.ports, "chips": switch.chips, "interfaces": names}
    return switch.model_copy(update={name: [column[n] for n in ports] for name, column in columns.items() if column})


def _some(names: list[str]) -> str:
    return ", ".join(names[:NAMES_SHOWN]) + f" and {len(names) - NAMES_SHOWN} more" * (len(names) > NAMES_SHOWN)
