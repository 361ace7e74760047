"""What hopsight needs of one switch, whatever its operating system. `sonic.py` and `eos.py` spell it."""

from collections.abc import Iterable
from dataclasses import dataclass
from itertools import product

from hopsight.topology.schema import Switch, TopologyFile

NAME = "hopsight"
UNTESTED = "hopsight probes (untested on hardware)"
COPY_DSCP, COPY_TTL = 0, 64  # never the probes' mark, or copies that cross the fabric would be copied again


@dataclass(frozen=True)
class SwitchSetup:
    address: str  # the source of its copies, and where it ends IP-in-IP
    analyzers: str
    erspan: int
    matches: list[tuple[int, str, str]]
    entering: list[str]  # the interfaces whose arriving packets are copied
    leaving: list[str]
    traffic_classes: dict[int, int]  # by mark


def mirror_matches(marks: Iterable[int], probers: Iterable[str]) -> list[tuple[int, str, str]]:
    """What a switch copies: a DSCP, and `src` or `dst` with a prober's address. Customers may use any DSCP."""
    return list(product(sorted(set(marks)), ("src", "dst"), probers))


def setup_of(
    switch: Switch, topology: TopologyFile, analyzers: str, marks: Iterable[int], traffic_classes: dict[int, int]
) -> SwitchSetup:
    """The switch must have a `mirror` and its `interfaces`."""
    assert switch.mirror
    edge_peers = {*topology.hosts, *topology.probers}
    named = {interface: peer for peer, interface in zip(switch.ports, switch.interfaces, strict=True)}
    leaving = {"none": [], "edge": [port for port, peer in named.items() if peer in edge_peers], "all": list(named)}
    return SwitchSetup(
        address=switch.address,
        analyzers=analyzers,
        erspan=switch.mirror.erspan,
        matches=mirror_matches(marks, topology.probers.values()),
        entering=list(named),
        leaving=leaving[switch.mirror.egress],
        traffic_classes=traffic_classes,
    )
