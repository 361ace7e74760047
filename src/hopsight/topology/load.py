"""From a topology file to a Fabric, refusing anything that is not a Clos of two to four levels."""

import socket
from collections import Counter
from pathlib import Path

import numpy as np

from hopsight.inputs import BadInput, read_model
from hopsight.topology.fabric import MAX_LEVELS, TO_NIC, TO_PROBER, TO_SWITCH, Fabric
from hopsight.topology.schema import Switch, TopologyFile


def load_fabric(path: Path) -> Fabric:
    described = read_model(path, TopologyFile)
    try:
        return build_fabric(described)
    except ValueError as error:
        raise BadInput(f"{path}: {error}") from error


def build_fabric(described: TopologyFile) -> Fabric:
    _once([*(s.name for s in described.switches), *described.hosts, *described.probers], "name")
    level = _levels(described)
    switches = sorted(described.switches, key=lambda switch: level[switch.name])
    peers = {switch.name: (TO_SWITCH, number) for number, switch in enumerate(switches)}
    peers |= {name: (TO_PROBER, number) for number, name in enumerate(described.probers)}
    ports: list[tuple[int, int]] = []
    nics: list[tuple[str, str, int]] = []
    wired: Counter[str] = Counter()
    for number, switch in enumerate(switches):
        for peer in switch.ports:
            if peer in peers:
                ports.append(peers[peer])
            elif wired[peer] < len(described.hosts.get(peer, ())):
                ports.append((TO_NIC, len(nics)))
                nics.append((peer, described.hosts[peer][wired[peer]], number))
                wired[peer] += 1
            else:
                raise ValueError(f"switches.{switch.name}.ports: {peer} is no switch, prober or free NIC of a host")
    for host, addresses in described.hosts.items():
        if wired[host] != len(addresses):
            raise ValueError(f"hosts.{host}: has {len(addresses)} addresses but is on {wired[host]} ports")
    _once([*(s.address for s in switches), *(nic[1] for nic in nics), *described.probers.values()], "address")
    return Fabric(
        names=[s.name for s in switches],
        tiers=[s.tier or f"level {level[s.name]}" for s in switches],
        pods=[s.pod for s in switches],
        level=np.array([level[s.name] for s in switches], np.int8),
        address=_addresses({f"switches.{s.name}.address": s.address for s in switches}),
        mac=np.array([int(s.mac.replace(":", ""), 16) for s in switches], np.int64),
        erspan=np.array([s.mirror.erspan if s.mirror else 0 for s in switches], np.int8),
        egress=np.array([("none", "edge", "all").index(s.mirror.egress) if s.mirror else 0 for s in switches], np.int8),
        port_start=np.cumsum([0, *(len(s.ports) for s in switches)]).astype(np.int32),
        port_kind=np.array([kind for kind, _ in ports], np.int8),
        port_peer=np.array([peer for _, peer in ports], np.int32),
        port_chip=np.array([chip for s in switches for chip in _chips(s)], np.int8),
        port_name=[name for s in switches for name in s.interfaces or [""] * len(s.ports)],
        nic_address=_addresses({f"hosts.{host}: {address}": address for host, address, _ in nics}),
        nic_switch=np.array([switch for _, _, switch in nics], np.int32),
        nic_host=[host for host, _, _ in nics],
        prober_names=list(described.probers),
        prober_address=_addresses({f"probers.{name}": address for name, address in described.probers.items()}),
    )


def _levels(described: TopologyFile) -> dict[str, int]:
    """Each switch's distance from the probers."""
    wiring = {switch.name: set(switch.ports) for switch in described.switches}
    level: dict[str, int] = {}
    layer = top = {name for name, peers in wiring.items() if not peers.isdisjoint(described.probers)}
    depth = 0
    while layer:
        level |= dict.fromkeys(layer, depth)
        layer = {peer for name in layer for peer in wiring[name] if peer in wiring and peer not in level}
        depth += 1
    if not 2 <= depth <= MAX_LEVELS:
        raise ValueError(f"switches: {depth} levels from the probers to the hosts, where 2 to {MAX_LEVELS} are needed")
    for name, peers in wiring.items():
        problem = None
        if name not in level:
            problem = "no path leads to it from a prober"
        elif name in top and not peers.issuperset(described.probers):
            problem = "a switch that links to one prober must link to all"
        elif stray := [p for p in peers if p in wiring and (name not in wiring[p] or level.get(p) == level[name])]:
            problem = f"the link to {min(stray)} must be listed at both ends and join two levels"
        elif any(peer in described.hosts for peer in peers) != (level[name] == depth - 1):
            problem = "the lowest level, and no other, must have hosts"
        elif level[name] < depth - 1 and all(level.get(peer, 0) <= level[name] for peer in peers):
            problem = "no path leads from it down to a host"
        if problem:
            raise ValueError(f"switches.{name}.ports: {problem}")
    return level


def _chips(switch: Switch) -> list[int]:
    if switch.chips and (len(switch.chips) != len(switch.ports) or not all(0 <= c < 64 for c in switch.chips)):
        raise ValueError(f"switches.{switch.name}.chips: needs a number from 0 to 63 for each port")
    return switch.chips or [0] * len(switch.ports)


def _addresses(by_field: dict[str, str]) -> np.ndarray:
    packed = bytearray()
    for field, address in by_field.items():
        try:
            packed += socket.inet_pton(socket.AF_INET, address)
        except OSError:
            raise ValueError(f"{field}: not an IPv4 address") from None
    return np.frombuffer(packed, ">u4").astype(np.uint32)


def _once(values: list[str], what: str) -> None:
    value, times = Counter(values).most_common(1)[0]
    if times > 1:
        raise ValueError(f"{what}: {value} is used {times} times")
