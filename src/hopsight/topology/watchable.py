"""The Clos inside a topology, which is what gets probed; and all the rest, which coverage has to own up to.

No shortest path from a prober to a host of that Clos crosses the rest, so leaving it out moves no probe.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cache
from itertools import groupby
from typing import NamedTuple

from hopsight.topology.dual_stack import out_of_reach
from hopsight.topology.rules import (
    MOST_LEVELS,
    bare_rails,
    bonded_hosts,
    levels_of,
    partners_in,
    rack_level,
    racks_in,
    split_by_domain,
)
from hopsight.topology.schema import Switch, TopologyFile

NAMES_SHOWN = 8
OFF_LEVEL = "switches behind a rack or too deep, at another level than most racks', with those hosts"
PAIRED = "switches that servers' bonds join otherwise than in pairs of ToRs, with their hosts"
NO_HOSTS = (
    "servers' ports, the routes to servers, any overlay, and whether a part that passes nothing is off or dead, since "
    "only loopbacks test the fabric of"
)
PEER_LINKS = "links between switches of one level"
BONDED = "the ports of servers that are bonded otherwise than to a pair of ToRs, on"
OTHER_FAMILY = "switches and hosts that have no address in the probers' family"


class UpperNic(NamedTuple):
    """A NIC on a switch above the racks."""

    host: str
    address: str
    switch: str


class UnprobedPort(NamedTuple):
    switch: str
    interface: str
    peer: str  # a switch or a host


@dataclass
class Watchable:
    clos: TopologyFile
    left_out: list[str] = field(default_factory=list)  # switches that no probe crosses
    off_level: list[str] = field(
        default_factory=list
    )  # those of them that have hosts, but are too deep or behind a rack
    upper_nics: list[UpperNic] = field(default_factory=list)
    with_unprobed_hosts: list[str] = field(default_factory=list)  # for their bonds, or for their family
    peer_links: list[str] = field(default_factory=list)  # those within one level that are not probed
    side_bundles: list[str] = field(default_factory=list)
    hostless: list[str] = field(default_factory=list)  # the first prober of each domain in which no host is probed
    paired: list[str] = field(default_factory=list)  # those of `left_out` whose hosts' bonds join no plain pair of ToRs
    unprobed_ports: list[UnprobedPort] = field(default_factory=list)
    other_family: list[str] = field(default_factory=list)  # those of `left_out`, and hosts, that no prober can address
    bonded: list[str] = field(default_factory=list)  # those of `with_unprobed_hosts` that are so for their bonds

    @property
    def untested(self) -> list[str]:
        told, rack = (
            {*self.off_level, *self.paired, *self.other_family},
            "that is probed" if self.paired else "with a host",
        )
        uppers = [nic.switch for nic in self.upper_nics]
        gaps = {
            f"switches that lead to no rack {rack}, and their links": [n for n in self.left_out if n not in told],
            NO_HOSTS: self.hostless,
            OFF_LEVEL: self.off_level,
            PAIRED: self.paired,
            BONDED: self.bonded,
            OTHER_FAMILY: self.other_family,
            "single ports of hosts above the racks, which are tested only together, on": uppers,
            PEER_LINKS: self.peer_links,
            "single members of the bundles within one level, which are probed as one link": self.side_bundles,
        }
        return [f"{what}: {some(names)}" for what, names in gaps.items() if names]


def has_unprobed_hosts(untested: list[str]) -> bool:
    """Whether some hosts are not probed, by a topology's `untested`, which is all that a stored one has of them."""
    return any(sentence.startswith((OFF_LEVEL, PAIRED, BONDED, OTHER_FAMILY)) for sentence in untested)


def _probed(
    described: TopologyFile, level: dict[str, int], racks: set[str], partners: dict[str, set[str]]
) -> tuple[set[str], set[str]]:
    """The switches that probes cross, and those of them that are ToRs. A switch with hosts is a ToR unless it leads
    to other racks; but at the level of most racks, or below, it always is, and what lies behind it is left out."""
    bare, switches = bare_rails(described, level, partners), sorted(described.switches, key=lambda s: level[s.name])
    usual = rack_level(racks - bare, {switch.name: level[switch.name] for switch in switches})
    behind, kept, tors = set[str](), set[str](), set[str]()
    for switch in (switch for switch in switches if level[switch.name] > usual):
        uppers = {peer for peer in switch.ports if level.get(peer) == level[switch.name] - 1}
        if level[switch.name] >= MOST_LEVELS or uppers & racks or uppers & behind:
            behind.add(switch.name)
    for depth, layer in groupby(reversed(switches), lambda switch: level[switch.name]):
        leads_on = {switch.name: not kept.isdisjoint(switch.ports) for switch in layer}
        ends = {name for name in leads_on.keys() & racks - behind if depth and not leads_on[name]}
        tors |= {name for name in ends if ends.issuperset(partners.get(name, ()))}
        kept |= tors | {name for name in leads_on if leads_on[name]}
    deepest = max(map(level.__getitem__, tors), default=MOST_LEVELS - 1)
    if not tors:  # loopbacks alone test it
        kept = {s.name for s in switches if level[s.name] == 0 and 1 in map(level.get, s.ports)}
    return kept | _dead_ends(switches, level, kept - tors, kept, deepest) | bare, tors | bare


def _dead_ends(
    switches: list[Switch], level: dict[str, int], passable: set[str], kept: set[str], deepest: int
) -> set[str]:
    """The other switches that loopbacks can visit, such as empty racks' ToRs: those that are no deeper than the
    deepest rack, and behind no ToR with hosts. `switches` are in order of level."""
    found = set[str]()
    for switch in (s for s in switches if s.name not in kept and 0 < level[s.name] <= deepest):
        if passable.issuperset(peer for peer in switch.ports if level.get(peer) == level[switch.name] - 1):
            found.add(switch.name)
            passable.add(switch.name)
    return found


def _without_foreign_ends(
    described: TopologyFile, level: dict[str, int], kept: set[str], tors: set[str], foreign: set[str]
) -> set[str]:
    """The kept switches, less the dead ends that lack the probers' address family. No loopback can be addressed to a
    switch of another family. So it stays only if other probes cross it."""
    for switch in sorted(described.switches, key=lambda switch: -level[switch.name]) if foreign else ():
        is_end = switch.name not in tors and not _leads_on(switch, level, kept)
        if switch.address in foreign and is_end and level[switch.name]:
            kept.discard(switch.name)
    return kept


def watchable(described: TopologyFile) -> Watchable:
    """Splits a valid topology into its Clos and the rest."""
    level, partners = levels_of(described), partners_in(described)
    foreign = out_of_reach(described.probers, described.hosts, {s.name: s.address for s in described.switches})
    racks, kept, tors, hostless = racks_in(described, partners, level, foreign), set[str](), set[str](), list[str]()
    for part in split_by_domain(described, level):
        crossed, ends = _probed(part, level, racks, partners)
        kept, tors, hostless = kept | crossed, tors | ends, hostless + [min(part.probers)] * (not ends)
    kept = _without_foreign_ends(described, level, kept, tors, foreign)
    found, switches, hosts, seen = Watchable(described, hostless=hostless), [], dict[str, list[str]](), dict[str, int]()
    depth_of, addresses_of = {name: level[name] for name in kept}.get, described.hosts.get
    bonds, by_name = cache(lambda: bonded_hosts(described)), {switch.name: switch for switch in described.switches}
    is_above_racks = cache(lambda name: name in kept and _leads_on(by_name[name], level, kept))
    for switch in described.switches:
        own, is_kept, ports, addresses = level[switch.name], switch.name in kept, [], set[str]()
        probed = set[str]()  # its hosts above the racks
        for port, peer in enumerate(switch.ports):
            if abs(depth_of(peer, own) - own) == 1:
                ports.append(port)
            elif listed := addresses_of(peer):
                seen[peer] = place = seen.get(peer, -1) + 1
                address = listed[place % len(listed)]
                if address in foreign:
                    found.other_family.append(peer)
                    found.with_unprobed_hosts += [switch.name] * (
                        is_kept and switch.name not in found.with_unprobed_hosts[-1:]
                    )
                elif switch.name in tors and address not in addresses:  # a bond is one NIC on each of its ToRs
                    addresses.add(address)
                    hosts.setdefault(peer, []).append(address)
                    ports.append(port)
                elif is_kept and address not in addresses:
                    addresses.add(address)
                    if (switch.name in partners and (peer, address) in bonds()) or not _leads_on(switch, level, kept):
                        found.with_unprobed_hosts += [switch.name] * (switch.name not in found.with_unprobed_hosts[-1:])
                        found.bonded.append(switch.name)
                    else:
                        found.upper_nics.append(UpperNic(peer, address, switch.name))
                        probed.add(peer)
            elif peer in described.probers:
                ports.append(port)
            elif depth_of(peer) == own and is_above_racks(switch.name) and is_above_racks(peer):
                ports.append(port)
                if switch.name < peer and switch.ports.count(peer) > 1:
                    found.side_bundles.append(f"{switch.name} to {peer}")
            elif is_kept and peer in kept and switch.name < peer:
                found.peer_links.append(f"{switch.name} to {peer}")
        if not is_kept or len(ports) < len(switch.ports):
            probed.update(described.probers, (switch.ports[port] for port in ports if is_kept))
            named = zip(_port_names(switch, {}), switch.ports, strict=True)
            found.unprobed_ports += [UnprobedPort(switch.name, *port) for port in named if port[1] not in probed]
        if not is_kept:
            found.left_out.append(switch.name)
            if switch.address in foreign:
                found.other_family.append(switch.name)
            elif not described.hosts.keys().isdisjoint(switch.ports):
                (found.off_level if switch.name in racks else found.paired).append(switch.name)
            continue
        is_whole = len(ports) == len(switch.ports) and not switch.bundles
        switches.append(switch if is_whole else _with_ports(switch, ports, _port_names(switch, described.hosts)))
    found.clos = TopologyFile.model_construct(switches=switches, hosts=hosts, probers=described.probers)
    return found


def _leads_on(switch: Switch, level: dict[str, int], kept: set[str]) -> bool:
    return any(peer in kept and level[peer] == level[switch.name] + 1 for peer in switch.ports)


def _port_names(switch: Switch, hosts: dict[str, list[str]]) -> list[str]:
    """The name of each of a switch's ports. A port without a name is known by its place in the file, which it must
    keep. A host's bond is one port, and is not called after one member, since no probe shows which it took."""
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
