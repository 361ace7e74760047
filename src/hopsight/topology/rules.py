"""What a topology must be for hopsight to watch it. Each rule yields every mistake that it finds, with a cure."""

import re
import socket
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Set
from itertools import chain, cycle

from hopsight.base.mistakes import Mistake, Place, did_you_mean
from hopsight.topology.dual_stack import Unpaired, families_in, ipv6_of, is_of_one_machine, out_of_reach
from hopsight.topology.schema import Switch, TopologyFile

MOST_CHIPS = 64
MOST_LEVELS = 5  # a prober in a rack of a three-tier Clos is so many switches from the other pods' hosts
NO_MACHINE = re.compile(r"(0|127|22[4-9]|23[0-9])\.|255\.255\.255\.255")  # unspecified, loopback, multicast, broadcast
GUESSES = 20  # each search for a like name goes through the whole fleet


def mistakes_in(described: TopologyFile) -> Iterator[Mistake]:
    yield from _names(described)
    yield from _addresses(described)
    yield from _ports(described)
    yield from _hosts(described)
    yield from _shape(described)


def levels_of(described: TopologyFile) -> dict[str, int]:
    """Each switch's distance from the probers, if it has one. A link counts even if only one end lists it. The peer
    link of a prober's ToR, which only bonded servers' traffic takes, does not."""
    linked: dict[str, set[str]] = {switch.name: set() for switch in described.switches}
    for switch in described.switches:
        for peer in linked.keys() & switch.ports:
            linked[switch.name].add(peer)
            linked[peer].add(switch.name)
    level: dict[str, int] = {}
    layer, depth = {s.name for s in described.switches if not described.probers.keys().isdisjoint(s.ports)}, 0
    for top in (switch for switch in described.switches if switch.name in layer):
        if bonded := {peer for peer in top.ports if len(described.hosts.get(peer, ())) == 1}:
            linked[top.name] -= {s.name for s in described.switches if not bonded.isdisjoint(s.ports)}
    while layer:
        level |= dict.fromkeys(layer, depth)
        layer, depth = set().union(*map(linked.__getitem__, layer)).difference(level), depth + 1
    return level


def split_by_domain(described: TopologyFile, level: dict[str, int]) -> list[TopologyFile]:
    """A topology for each domain (see `domains.py`), in the order of their first probers' names. Each keeps all the
    hosts. Switches without a level, and probers without a link, are in none."""
    tops = [switch for switch in described.switches if level.get(switch.name) == 0]
    linked = {name: [switch.name for switch in tops if name in switch.ports] for name in sorted(described.probers)}
    if len(level) == len(described.switches) and len(set(map(tuple, linked.values()))) == 1:
        return [described]
    depth, seen, parts = dict.fromkeys(linked, -1) | level, set[str](), []
    for switch in (switch for switch in described.switches if switch.name in level):
        for peer in (peer for peer in depth.keys() & switch.ports if depth[peer] != level[switch.name]):
            linked.setdefault(switch.name, []).append(peer)
            linked.setdefault(peer, []).append(switch.name)
    for prober in (name for name in sorted(described.probers) if linked[name]):
        own, layer = set[str](), {prober} - seen
        while layer:
            own |= layer
            layer = set().union(*map(linked.__getitem__, layer)) - own
        seen |= own
        probers = {name: address for name, address in described.probers.items() if name in own}
        switches = [switch for switch in described.switches if switch.name in own]
        parts += [described.model_copy(update={"switches": switches, "probers": probers})] * bool(own)
    return parts


def probers_through(described: TopologyFile) -> dict[str, dict[str, str]]:
    """For each switch, the probers whose probes can cross it: its own domain's, and those that test its side links."""
    parts = split_by_domain(described, levels_of(described))
    own = {switch.name: part.probers for part in parts for switch in part.switches}
    found = dict(own)
    for switch in described.switches if len(parts) > 1 else ():
        near = {name for peer in (switch.name, *switch.ports) for name in own.get(peer, ())}
        found[switch.name] = {name: address for name, address in described.probers.items() if name in near}
    return found


def bare_rails(described: TopologyFile, level: dict[str, int], partners: Collection[str]) -> set[str]:
    """The switches that have a prober and hosts, and no switch below them. Their hosts must not be bonded."""
    return {
        switch.name
        for switch in described.switches
        if level.get(switch.name) == 0
        and switch.name not in partners
        and not any(map(level.get, switch.ports))
        and not described.hosts.keys().isdisjoint(switch.ports)
    }


def bonded_hosts(described: TopologyFile) -> dict[tuple[str, str], set[str]]:
    """Each host and address of it that is on several switches, with those switches."""
    wired = Counter(chain.from_iterable(switch.ports for switch in described.switches))
    on_several = {peer: described.hosts.get(peer, []) for peer, ports in wired.items() if ports > 1}
    shared = {host: cycle(own) for host, own in on_several.items() if 0 < len(set(own)) < wired[host]}
    found = defaultdict[tuple[str, str], set[str]](set)
    for switch in described.switches if shared else ():
        for host in filter(shared.__contains__, switch.ports):
            found[host, next(shared[host])].add(switch.name)
    return {bond: switches for bond, switches in found.items() if len(switches) > 1}


def partners_in(described: TopologyFile) -> dict[str, set[str]]:
    """For each switch with a bonded host, itself and all the others that its hosts are bonded to."""
    found: dict[str, set[str]] = {}
    for switches in set(map(frozenset, bonded_hosts(described).values())):
        for name in switches:
            found.setdefault(name, set()).update(switches)
    return found


def racks_in(
    described: TopologyFile, partners: dict[str, set[str]], level: dict[str, int], foreign: Set[str] = frozenset()
) -> set[str]:
    """The switches whose hosts can be probed. Bonds must join them in pairs, each at one level. `foreign` are the
    addresses that are `out_of_reach`."""
    racks = {s.name for s in described.switches if not described.hosts.keys().isdisjoint(s.ports)}
    if foreign:
        nics = {host: cycle(own) for host, own in described.hosts.items() if own}
        racks = {
            s.name for s in described.switches for peer in s.ports if peer in nics and next(nics[peer]) not in foreign
        }
    tangled = (group for group in partners.values() if len(group) > 2 or len(set(map(level.get, group))) > 1)
    return racks.difference(*tangled)


def rack_level(racks: set[str], level: dict[str, int]) -> int:
    """The level that has the most racks; with none, the deepest."""
    counts = Counter(level[name] for name in racks if name in level) or Counter([max(level.values())])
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

    owners, other_of = dict[str, str](), dict[str, str | None]()
    for place, name, given in everyone():
        ipv6 = ipv6_of(given)
        if other_of.setdefault(given, ipv6) != ipv6 and owners.get(given) == name:
            yield Mistake(place, f"{given} is listed with two IPv6 addresses", "Give the same on each port of a bond")
        for address in (given, ipv6) if ipv6 and ipv6 != given else (given,):
            is_ipv6 = address == ipv6
            if not _is_address(socket.AF_INET6 if is_ipv6 else socket.AF_INET, address):
                has_prefix = _is_address(socket.AF_INET, address.partition("/")[0])
                cure = "Leave out the prefix length" if has_prefix else "Write it as 10.1.0.1 or 2001:db8::1"
                yield Mistake(place, f"not an {'IPv6' if is_ipv6 else 'IPv4'} address: {address}", cure)
            elif not is_of_one_machine(address) if is_ipv6 else NO_MACHINE.match(address):
                yield Mistake(place, f"{address} is no address that a switch routes to one machine", "Give its own")
            elif owners.setdefault(address, name) != name:  # a host may have one on several ports
                yield Mistake(place, f"{address} is used 2 times: {owners[address]} has it too", "Give each its own")
            elif is_ipv6 and address != given and other_of.setdefault(address, given) != given:
                yield Mistake(place, f"{address} is listed with two IPv4 addresses", "Give each NIC its own")
    nics = {address for addresses in described.hosts.values() for address in addresses}
    if not (families := families_in(described.probers.values())):
        yield Mistake(("probers",), "some have only IPv4, and some only IPv6", "Give them all an address in one family")
    elif nics and nics <= out_of_reach(described.probers, described.hosts, {}):
        problem = f"they have only IPv{min(families)}, and no host has that"
        yield Mistake(("probers",), problem, "Give each prober an address in the hosts' family")
    for host, own in described.hosts.items() if 6 in families else ():
        if isinstance(own, Unpaired):
            problem = f"has {len(own)} IPv4 addresses and {len(own.ipv6)} in IPv6, so it is not plain whose those are"
            cure = f'Give each NIC a list of its own, as in [[{own[0]}, "{own.ipv6[0]}"], [{own[1]}]]'
            yield Mistake(("hosts", host), problem, cure)


def _is_address(family: int, text: str) -> bool:
    try:
        return bool(socket.inet_pton(family, text))
    except (OSError, ValueError):
        return False


def _ports(described: TopologyFile) -> Iterator[Mistake]:
    switches = {switch.name: switch for switch in described.switches}
    links = {name: Counter(switch.ports) for name, switch in switches.items()}
    guesses, ends = GUESSES, described.hosts.keys() | described.probers.keys()
    macs = Counter(switch.mac.lower() for switch in described.switches)
    for number, switch in enumerate(described.switches):
        yield from _port_details(switch, number)
        name, has_own_mac = switch.name, macs[switch.mac.lower()] == 1
        for peer, count in Counter(switch.ports).items():
            if (has_own_mac and peer in links and count <= links[peer][name]) or peer in ends:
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
    wired = Counter(chain.from_iterable(switch.ports for switch in described.switches))
    if described.hosts and not any(described.hosts.values()) and not wired.keys() & described.hosts.keys():
        yield Mistake(("hosts",), "none has an address", "Give each its NICs' addresses")
    for host, addresses in described.hosts.items():
        if (ports := wired[host]) == len(addresses) or len(addresses) == 1 < ports:
            continue
        if not ports:
            cure = "Add it to its ToR's `ports`, or remove it"
        elif ports < len(addresses):
            cure = "Name it in `ports` once for each address, or remove an address"
        else:
            cure = "Give an address for each port, or one for a bond of them all"
        yield Mistake(("hosts", host), f"has {len(addresses)} addresses but is on {ports} ports", cure)


def _shape(described: TopologyFile) -> Iterator[Mistake]:
    """The mistakes in the fabric's shape. Each domain holds bare rails, or a Clos with its probers above the top level
    and most racks at the lowest."""
    level = levels_of(described)
    if not level:
        yield Mistake(
            ("probers",), "no switch links to a prober", "Add each to the `ports` of the switches that it links to"
        )
        return
    racks = racks_in(described, partners := partners_in(described), level)
    if partners and not racks:
        problem = "the switches that it is bonded to are no pair of ToRs at one level, and there is no other rack"
        cure = "List only servers that are bonded to such a pair, or have an address on each port"
        yield Mistake(("hosts", next(iter(bonded_hosts(described)))[0]), problem, cure)
    parts, bare = split_by_domain(described, level), bare_rails(described, level, partners)
    if not all(any(level[switch.name] or switch.name in bare for switch in part.switches) for part in parts):
        parts = [described.model_copy(update={"switches": [s for s in described.switches if s.name in level]})]
    for part in parts:
        own = {switch.name: level[switch.name] for switch in part.switches if switch.name not in bare}
        has_only_rails = len(own) < len(part.switches) and not any(own.values())
        if not has_only_rails and not 2 <= (levels := rack_level(racks, own) + 1) <= MOST_LEVELS:
            whose = "the probers" if len(parts) == 1 else min(part.probers)
            problem = f"{levels} levels from {whose} to the hosts, where 2 to {MOST_LEVELS} are needed"
            yield Mistake(("switches",), problem, "Link the probers to switches above the racks")
    for number, switch in enumerate(described.switches):
        place: Place = ("switches", number, "ports")
        if switch.name not in level:
            cure = "List its uplinks. If it is in a fabric of its own, link a prober to the top of that"
            yield Mistake(place, "no path leads to it from a prober", cure)
            continue
        if switch.name in switch.ports:
            yield Mistake((*place, switch.ports.index(switch.name)), "it is linked to itself", "Leave that port out")
    for name in (name for name in described.probers if not any(name in switch.ports for switch in described.switches)):
        yield Mistake(("probers", name), "no switch links to it", "Add it to its switches' `ports`")
    for part in parts:
        yield from _reach(part, {switch.name: level[switch.name] for switch in part.switches}, racks, bare)


def _reach(described: TopologyFile, level: dict[str, int], racks: set[str], bare: set[str]) -> Iterator[Mistake]:
    """The mistakes in where the probers are. A copy's hop is told from its switch's level, so a domain's probers must
    be equally far from its racks."""
    highest = [switch for switch in described.switches if level.get(switch.name) == 0]
    tops = {name: {s.name for s in highest if name in s.ports} for name in described.probers}
    if len(set(map(frozenset, tops.values()))) == 1:
        return
    lowest = rack_level(racks - bare, level)
    racks = {name for name in racks if level.get(name) == lowest} | (bare & level.keys())
    below: dict[str, set[str]] = {name: set() for name in level}
    for switch in (switch for switch in described.switches if switch.name in level):
        for peer in level.keys() & switch.ports:
            upper, lower = sorted((switch.name, peer), key=level.__getitem__)
            below[upper] |= {lower} if level[lower] > level[upper] else set()
    under = {name: _all_below(layer, below) for name, layer in tops.items()}
    for name, own in under.items():
        if not own or not (missed := racks - own):
            continue
        others = set().union(*(theirs for theirs in under.values() if racks.isdisjoint(own & theirs)))
        if own & racks and others & racks and (joining := own & others):
            first = min(joining, key=lambda switch: (level[switch], switch))
            problem = f"{first} joins its fabric to another prober's, and a switch can belong to only one"
            cure = f"Leave {', '.join(sorted(joining))} out of the file, with the ports that lead there"
            yield Mistake(("probers", name), problem, cure)
            continue
        alone = described.model_copy(update={"probers": {name: ""}})
        if unreached := missed - levels_of(alone).keys():
            cure = "Probers that share one fabric must share all: link it to that one too, or give each its own probers"
            yield Mistake(("probers", name), f"no path leads from it to {min(unreached)}", cure)
        else:
            problem = f"it is farther from {min(missed)} than another prober is"
            yield Mistake(("probers", name), problem, "Put all probers at one tier, and in racks of one depth")


def _all_below(tops: set[str], below: dict[str, set[str]]) -> set[str]:
    """Those switches, and all that lie further down from them."""
    found, layer = set[str](), tops
    while layer:
        found, layer = found | layer, set().union(*map(below.__getitem__, layer))
    return found
