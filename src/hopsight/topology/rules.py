"""What a topology must be for hopsight to watch it. Each rule yields every mistake that it finds, with a cure."""

import re
import socket
from collections import Counter
from collections.abc import Iterator

from hopsight.base.mistakes import Mistake, Place, did_you_mean
from hopsight.topology.fabric import MAX_LEVELS
from hopsight.topology.schema import Switch, TopologyFile

MOST_CHIPS = 64
NO_MACHINE = re.compile(r"(0|127|22[4-9]|23[0-9])\.|255\.255\.255\.255")  # unspecified, loopback, multicast, broadcast
GUESSES = 20  # each search for a like name goes through the whole fleet


def mistakes_in(described: TopologyFile) -> Iterator[Mistake]:
    yield from _names(described)
    yield from _addresses(described)
    yield from _ports(described)
    yield from _hosts(described)
    yield from _shape(described)


def levels_of(described: TopologyFile) -> dict[str, int]:
    """Each switch's distance from the probers, if it has one. A link counts even if only one end lists it."""
    linked: dict[str, set[str]] = {switch.name: set() for switch in described.switches}
    for switch in described.switches:
        for peer in linked.keys() & switch.ports:
            linked[switch.name].add(peer)
            linked[peer].add(switch.name)
    level: dict[str, int] = {}
    layer, depth = {s.name for s in described.switches if not described.probers.keys().isdisjoint(s.ports)}, 0
    while layer:
        level |= dict.fromkeys(layer, depth)
        layer, depth = {peer for name in layer for peer in linked[name] if peer not in level}, depth + 1
    return level


def rack_level(described: TopologyFile, level: dict[str, int]) -> int:
    """The level that has the most switches with hosts."""
    racks = (s.name for s in described.switches if s.name in level and not described.hosts.keys().isdisjoint(s.ports))
    counts = Counter(map(level.__getitem__, racks)) or Counter(level.values())
    return max(counts, key=lambda depth: (counts[depth], depth))


def _names(described: TopologyFile) -> Iterator[Mistake]:
    kind_of = dict.fromkeys(described.hosts, "host")
    for name in described.probers:
        if name in kind_of:
            yield Mistake(("probers", name), f"{name} is also a host", "A prober is listed under `probers` alone")
        kind_of[name] = "prober"
    for number, switch in enumerate(described.switches):
        if other := kind_of.get(switch.name):
            yield Mistake(("switches", number, "name"), f"a {other} is already called {switch.name}", "Rename one")
        kind_of[switch.name] = "switch"


def _addresses(described: TopologyFile) -> Iterator[Mistake]:
    def everyone() -> Iterator[tuple[Place, str, str]]:
        yield from ((("probers", name), name, address) for name, address in described.probers.items())
        for host, addresses in described.hosts.items():
            yield from ((("hosts", host, nic), host, address) for nic, address in enumerate(addresses))
        yield from ((("switches", n, "address"), s.name, s.address) for n, s in enumerate(described.switches))

    owners: dict[str, str] = {}
    for place, name, address in everyone():
        if not _is_address(socket.AF_INET, address):
            bare = address.partition("/")[0]
            if _is_address(socket.AF_INET6, bare):
                yield Mistake(place, f"{address} is IPv6, which hopsight cannot probe yet", "Give an IPv4 address")
            else:
                cure = "Leave out the prefix length" if _is_address(socket.AF_INET, bare) else "Write it as 10.1.0.1"
                yield Mistake(place, f"not an IPv4 address: {address}", cure)
        elif NO_MACHINE.match(address):
            yield Mistake(place, f"{address} is no address that a switch routes to one machine", "Give its own")
        elif address in owners:
            yield Mistake(place, f"{address} is used 2 times: {owners[address]} has it too", "Give each its own")
        else:
            owners[address] = name


def _is_address(family: int, text: str) -> bool:
    try:
        return bool(socket.inet_pton(family, text))
    except (OSError, ValueError):
        return False


def _ports(described: TopologyFile) -> Iterator[Mistake]:
    switches = {switch.name: switch for switch in described.switches}
    links = {name: Counter(switch.ports) for name, switch in switches.items()}
    guesses = GUESSES
    for number, switch in enumerate(described.switches):
        yield from _port_details(switch, number)
        for peer, count in Counter(switch.ports).items():
            if peer in described.hosts or peer in described.probers:
                continue
            place = ("switches", number, "ports", switch.ports.index(peer))
            if peer not in switches:
                known = [*switches, *described.hosts, *described.probers] if (guesses := guesses - 1) >= 0 else []
                cure = did_you_mean(peer, known) or "Add it to the file, or leave this port out"
                yield Mistake(place, f"{peer} is no switch, host or prober", cure)
            elif count > (back := links[peer][switch.name]):
                problem = f"the link to {peer} must be listed at both ends"
                problem += f": it is here {count} times, and there {back}" * (back > 0)
                yield Mistake(place, problem, f"Add {switch.name} to the ports of {peer}, or remove it here")
            elif switch.name > peer and switch.mac and switch.mac.lower() == switches[peer].mac.lower():
                problem = f"its neighbour {peer} has the same MAC, so a copy would not show which way a packet went"
                yield Mistake(("switches", number, "mac"), problem, "Give the switch's own, not a shared gateway MAC")


def _port_details(switch: Switch, number: int) -> Iterator[Mistake]:
    ports = len(switch.ports)
    for field, values in (("chips", switch.chips), ("interfaces", switch.interfaces)):
        if values and len(values) != ports:
            problem = f"has {len(values)} entries for {ports} ports"
            yield Mistake(("switches", number, field), problem, "Give one for each port, in the order of `ports`")
    for member, count in Counter(member for members in switch.bundles.values() for member in members).items():
        if count > 1:
            yield Mistake(("switches", number, "bundles"), f"{member} is listed {count} times", "Keep it in one bundle")
    if switch.chips and not 0 <= min(switch.chips) <= max(switch.chips) < MOST_CHIPS:
        yield Mistake(("switches", number, "chips"), "a chip is out of range", "Number them from 0 to 63")


def _hosts(described: TopologyFile) -> Iterator[Mistake]:
    wired = Counter(peer for switch in described.switches for peer in switch.ports)
    if described.hosts and not any(described.hosts.values()) and not wired.keys() & described.hosts.keys():
        yield Mistake(("hosts",), "none has an address", "Give each its NICs' addresses")
    for host, addresses in described.hosts.items():
        if (ports := wired[host]) == len(addresses):
            continue
        if not ports:
            cure = "Add it to its ToR's `ports`, or remove it"
        elif ports < len(addresses):
            cure = "Name it in `ports` once for each address, or remove an address"
        else:
            cure = "Give an address for each port. A server bonded to two ToRs under one address cannot be watched yet"
        yield Mistake(("hosts", host), f"has {len(addresses)} addresses but is on {ports} ports", cure)


def _shape(described: TopologyFile) -> Iterator[Mistake]:
    """It must hold a Clos, with the probers above its top level and most racks at its lowest."""
    level = levels_of(described)
    if not level:
        yield Mistake(("probers",), "no switch links to a prober", "Add each to the `ports` of every top-level switch")
        return
    lowest = rack_level(described, level)
    if not 2 <= lowest + 1 <= MAX_LEVELS:
        problem = f"{lowest + 1} levels from the probers to the hosts, where 2 to {MAX_LEVELS} are needed"
        yield Mistake(("switches",), problem, "Link the probers to the top level, and to no other")
    for number, switch in enumerate(described.switches):
        place: Place = ("switches", number, "ports")
        if (own := level.get(switch.name)) is None:
            yield Mistake(place, "no path leads to it from a prober", "List its uplinks")
            continue
        if own == 0 and (absent := described.probers.keys() - switch.ports):
            problem = "a switch that links to one prober must link to all"
            yield Mistake(place, problem, f"Cable {', '.join(sorted(absent))} to it too")
        if switch.name in switch.ports:
            yield Mistake((*place, switch.ports.index(switch.name)), "it is linked to itself", "Leave that port out")
