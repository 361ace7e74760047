"""What hopsight needs of one switch, whatever its operating system. `sonic.py` and `eos.py` spell it."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field
from ipaddress import IPv4Interface, IPv6Interface, ip_address, ip_interface
from itertools import product

from hopsight.base.config import Probing
from hopsight.base.inputs import BadInput
from hopsight.topology.dual_stack import family_of, in_family, probed_addresses
from hopsight.topology.schema import Switch, TopologyFile

NAME = "hopsight"
UNTESTED = "hopsight probes (untested on hardware)"
COPY_DSCP, COPY_TTL = 0, 64  # never the probes' mark, or copies that cross the fabric would be copied again


@dataclass(frozen=True)
class Dialect:
    """How one operating system names its ports."""

    system: str
    port: re.Pattern[str]  # a space or a new line would begin another word, or command
    example: str
    own_name: Callable[[str], str]


@dataclass(frozen=True)
class Routed:
    """An interface that has addresses, or could have: a port, a subinterface, a VLAN or a loopback."""

    name: str
    prefixes: list[IPv4Interface | IPv6Interface]
    vrf: str = ""  # empty for the default one
    is_in_vxlan: bool = False


def prefixes_in(texts: Iterable[str]) -> list[IPv4Interface | IPv6Interface]:
    try:
        return [*map(ip_interface, texts)]
    except ValueError as error:
        raise BadInput(f"an interface's address: {error}") from error


@dataclass(frozen=True)
class Running:
    """What a switch's running configuration says of its ports and queues."""

    ports: set[str]  # with its bundles
    bundle_of: dict[str, str]
    traffic_classes: dict[int, str]  # by DSCP
    aliases: dict[str, str] = field(default_factory=dict)
    neighbours: dict[str, str] = field(default_factory=dict)  # by port
    management: list[str] = field(default_factory=list)  # the management ports' addresses, as 192.0.2.7/24
    hostname: str = ""
    default_classes: dict[int, str] = field(default_factory=dict)  # for the DSCPs that it does not print
    routed: dict[str, Routed] = field(default_factory=dict)  # without the management ports
    vlans: dict[str, list[str]] = field(default_factory=dict)  # by port, the interfaces of those that it carries
    rewriting: dict[str, list[str]] = field(default_factory=dict)  # by port, in words: what may change a DSCP there
    classes_with_wred: set[str] = field(default_factory=set)

    def class_of(self, dscp: int) -> str | None:
        return self.traffic_classes.get(dscp, self.default_classes.get(dscp))

    def routed_on(self, port: str) -> list[Routed]:
        names = [name for name in self.routed if name == port or name.startswith(f"{port}.")]
        return [self.routed[name] for name in (*names, *self.vlans.get(port, ())) if name in self.routed]

    def is_for_management(self, address: str) -> bool:
        try:
            return any(ip_address(address) in ip_interface(prefix).network for prefix in self.management)
        except ValueError as error:
            raise BadInput(f"its management address: {error}") from error


@dataclass(frozen=True)
class SwitchSetup:
    address: str  # the source of its copies
    analyzers: str
    probers: list[str]  # their addresses, in each family that is probed
    ends: dict[int, str]  # by family: where it ends IP-in-IP
    erspan: int
    matches: list[tuple[int, str, str]]
    entering: list[str]  # the interfaces whose arriving packets are copied
    leaving: list[str]
    traffic_classes: dict[int, int]  # by mark
    limit: int | None = None  # copies a second


@dataclass(frozen=True)
class Printout:
    """One switch's files, and what its operator has to know of them."""

    config: str
    undo: str
    decapsulation: str | None
    warnings: list[str]
    needs_undo: str | None = None  # why `config` may not be loaded before `undo` is


def mirror_matches(marks: Iterable[int], probers: Iterable[str]) -> list[tuple[int, str, str]]:
    """What a switch copies: a DSCP, and `src` or `dst` with a prober's address. Customers may use any DSCP."""
    return list(product(sorted(set(marks)), ("src", "dst"), probers))


def setup_of(
    switch: Switch,
    ports: list[str],
    topology: TopologyFile,
    analyzers: str,
    marks: Iterable[int],
    traffic_classes: dict[int, int],
) -> SwitchSetup:
    """The switch must have a `mirror`. `ports` are from `bound_ports`."""
    assert switch.mirror
    ends = zip(ports, switch.ports, strict=True)
    edge = [port for port, peer in ends if peer in topology.hosts or peer in topology.probers]
    if not (source := in_family(switch.address, family_of(analyzers))):
        raise BadInput(f"--to: {switch.name} has no IPv{family_of(analyzers)} address for its copies to come from")
    probers = probed_addresses(topology.probers.values())
    return SwitchSetup(
        address=source,
        analyzers=analyzers,
        probers=probers,
        ends={it: own for it in map(family_of, probers) if (own := in_family(switch.address, it))},
        erspan=switch.mirror.fullest_type,
        matches=mirror_matches(marks, probers),
        entering=list(dict.fromkeys(ports)),
        leaving=list(dict.fromkeys({"none": [], "edge": edge, "all": ports}[switch.mirror.egress])),
        traffic_classes=traffic_classes,
        limit=switch.mirror.limit,
    )


def bound_ports(switch: Switch, dialect: Dialect, running: Running | None, warnings: list[str]) -> list[str]:
    """For each of `ports`, the interface that a mirror is bound to: its bundle if it is in one, or else itself."""
    names = switch.interfaces or _unlisted_names(switch, dialect, running, warnings)
    listed = {member: bundle for bundle, members in switch.bundles.items() for member in members}
    bound, aliases = [], _aliases_meant(switch, running) if running else {}
    for peer, name in zip(switch.ports, names, strict=True):
        if running:
            port = aliases.get(name) or dialect.own_name(name)
            port = running.bundle_of.get(port, port)
        else:
            port = dialect.own_name(listed.get(name, name))
        if not dialect.port.fullmatch(port):
            raise BadInput(
                f"switches.{switch.name}.interfaces: {listed.get(name, name)!r} is no name that {dialect.system} has"
                f" for the port to {peer}. Write it as {dialect.example}"
            )
        if running and port not in running.ports:
            raise BadInput(f"switches.{switch.name}.interfaces: its running configuration has no {port}, to {peer}")
        bound.append(port)
    loose = Counter(peer for peer, name in zip(switch.ports, names, strict=True) if name not in listed)
    if not running and max(loose.values(), default=0) > 1:
        warnings.append("Parallel links are bound one by one. If they are a port channel, give `bundles` or --running.")
    return bound


def _aliases_meant(switch: Switch, running: Running) -> dict[str, str]:
    """The ports that the topology's names mean, where those are aliases. One port's alias may be another's name. The
    topology's other names, or the switch's neighbours, must then show which it means."""
    plain = {alias: port for alias, port in running.aliases.items() if alias not in running.ports}
    unclear = [name for name in switch.interfaces if name in running.ports and running.aliases.get(name, name) != name]
    if not unclear:
        return plain
    readings = [
        each
        for each in (running.aliases, {port: port for port in running.ports})
        if each.keys() >= {*switch.interfaces}
    ]
    if len(readings) > 1:
        ends = list(zip(switch.interfaces, switch.ports, strict=True))
        readings = [
            each for each in readings if all(running.neighbours.get(each[name], peer) == peer for name, peer in ends)
        ]
    if len(readings) != 1:
        raise BadInput(
            f"switches.{switch.name}.interfaces: {unclear[0]} is a port, and also the alias of"
            f" {running.aliases[unclear[0]]}. Use only names or only aliases, or give the switch its DEVICE_NEIGHBOR"
        )
    return readings[0]


def _unlisted_names(switch: Switch, dialect: Dialect, running: Running | None, warnings: list[str]) -> list[str]:
    if running is None:
        warnings.append(
            "The topology has no `interfaces`, so the ports' names are a guess. Add them, or give --running."
        )
        return [dialect.own_name(f"eth{number + 1}") for number in range(len(switch.ports))]
    free = {peer: [port for port, far in running.neighbours.items() if far == peer] for peer in set(switch.ports)}
    for peer, count in Counter(switch.ports).items():
        if len(free[peer]) < count:
            raise BadInput(f"switches.{switch.name}.interfaces: are needed, since nothing names the port to {peer}")
    return [free[peer].pop(0) for peer in switch.ports]


def queue_warnings(
    probing: Probing, given: Mapping[int, int], present: Mapping[int, str], option: str = ""
) -> list[str]:
    """A warning for each mark that is not known to share a queue with its class's own DSCP. `option` chooses that
    map."""
    warnings = []
    for label, traffic in probing.classes.items():
        wanted, marked = present.get(traffic.dscp), str(given.get(traffic.mark, present.get(traffic.mark)))
        if not wanted and traffic.mark in given:
            warnings.append(f"Check that DSCP {traffic.dscp} is in traffic class {marked}, where its mark is put.")
        elif marked != wanted:
            cure = f"give {option}--traffic-class {label}={wanted or 'N'}"
            warnings.append(f"DSCP {traffic.mark} must share a queue with DSCP {traffic.dscp}: {cure}.")
    return warnings
