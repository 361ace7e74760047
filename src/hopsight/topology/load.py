"""From a topology file to a Fabric, refusing one that breaks the rules of `rules.py`."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path

import numpy as np

from hopsight.base.inputs import BadInput, read_model
from hopsight.topology.addresses import Keys
from hopsight.topology.fabric import TO_NIC, TO_OWN_LEVEL, TO_PROBER, TO_SWITCH, Fabric, addresses_of, unless_all_zero
from hopsight.topology.order import in_order
from hopsight.topology.rules import levels_of, mistakes_in
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.topology.watchable import watchable


@contextmanager
def without_collection() -> Iterator[None]:
    """Turns the garbage collector off meanwhile. A topology is millions of lists and has no cycles. Looking for some
    took a quarter of the time to load it."""
    was_enabled = gc.isenabled()
    gc.disable()
    try:
        yield
    finally:
        if was_enabled:
            gc.enable()


@without_collection()
def load_fabric(path: Path) -> Fabric:
    described = read_model(path, TopologyFile)
    try:
        return build_fabric(described)
    except ValueError as error:
        raise BadInput(f"{path}: {error}") from error


def build_fabric(described: TopologyFile) -> Fabric:
    """Raises ValueError for the first mistake. `hopsight check` lists them all."""
    if mistake := next(mistakes_in(described), None):
        section, *rest = mistake.place
        if section == "switches" and rest:
            rest[0] = described.switches[int(rest[0])].name
        field = ".".join(step for step in (section, *rest) if isinstance(step, str))
        raise ValueError(f"{field}: {mistake.problem}. {mistake.cure}")
    return fabric_of(described)


@without_collection()
def fabric_of(described: TopologyFile) -> Fabric:
    """Builds a topology that is known to keep the rules."""
    part, keys = watchable(described), Keys(described)
    described, level = keys.in_place_of_addresses(part.clos), levels_of(part.clos)
    switches = in_order(described, level)
    addresses = _addresses_by_switch(described)
    return replace(
        tables_of(switches, level, described.probers, [each for s in switches for each in addresses[s.name]]),
        left_out=part.left_out,
        with_unprobed_hosts=part.with_unprobed_hosts,
        untested=part.untested,
        upper_hosts=[nic.host for nic in part.upper_nics],
        upper_addresses=[keys.of(nic.address) for nic in part.upper_nics],
        upper_switches=[nic.switch for nic in part.upper_nics],
        unprobed_switches=[port.switch for port in part.unprobed_ports],
        unprobed_interfaces=[port.interface for port in part.unprobed_ports],
        unprobed_peers=[port.peer for port in part.unprobed_ports],
        ipv6_keys=keys.ipv6_keys,
        ipv6=keys.ipv6,
    )


def tables_of(switches: list[Switch], level: dict[str, int], probers: dict[str, str], addresses: list[str]) -> Fabric:
    """Numbers the switches and their ports in the order given. `addresses` are of the NICs on those ports."""
    peers = {switch.name: (TO_SWITCH, number) for number, switch in enumerate(switches)}
    peers |= {name: (TO_PROBER, number) for number, name in enumerate(probers)}
    ports: list[tuple[int, int]] = []
    nics: list[tuple[str, int]] = []
    for number, switch in enumerate(switches):
        for peer in switch.ports:
            if level.get(peer) == level[switch.name]:
                ports.append((TO_OWN_LEVEL, peers[peer][1]))
            elif peer in peers:
                ports.append(peers[peer])
            else:
                ports.append((TO_NIC, len(nics)))
                nics.append((peer, number))
    return Fabric(
        names=[s.name for s in switches],
        tiers=[s.tier or f"level {level[s.name]}" for s in switches],
        pods=[s.pod for s in switches],
        level=np.array([level[s.name] for s in switches], np.int8),
        address=addresses_of(s.address for s in switches),
        mac=np.array([int(s.mac.replace(":", ""), 16) for s in switches], np.int64),
        erspan=np.array([s.mirror.fullest_type if s.mirror else 0 for s in switches], np.int8),
        egress=np.array([("none", "edge", "all").index(s.mirror.egress) if s.mirror else 0 for s in switches], np.int8),
        mirror_limit=unless_all_zero(np.array([(s.mirror and s.mirror.limit) or 0 for s in switches], np.int32)),
        port_start=np.cumsum([0, *(len(s.ports) for s in switches)]).astype(np.int32),
        port_kind=np.array([kind for kind, _ in ports], np.int8),
        port_peer=np.array([peer for _, peer in ports], np.int32),
        port_chip=np.array([chip for s in switches for chip in s.chips or [0] * len(s.ports)], np.int8),
        port_name=[name for s in switches for name in s.interfaces or [""] * len(s.ports)],
        nic_address=addresses_of(addresses),
        nic_switch=np.array([switch for _, switch in nics], np.int32),
        nic_host=[host for host, _ in nics],
        prober_names=list(probers),
        prober_address=addresses_of(probers.values()),
        left_out=[],
        with_unprobed_hosts=[],
        untested=[],
    )


def _addresses_by_switch(clos: TopologyFile) -> dict[str, Iterator[str]]:
    """The addresses of the NICs on each switch's ports. A host's addresses go to its ports in the order of the file."""
    left = {host: iter(addresses) for host, addresses in clos.hosts.items()}
    return {switch.name: iter([next(left[peer]) for peer in switch.ports if peer in left]) for switch in clos.switches}
