"""A changed file's Fabric, from the last file's and an excerpt. It is what a build of the whole file would give."""

from collections.abc import Iterator
from dataclasses import fields, replace
from itertools import pairwise
from typing import Any

import numpy as np

from hopsight.topology.domains import domains_of
from hopsight.topology.excerpt import NotLocal, Parsed, excerpt_of, touched_by
from hopsight.topology.fabric import TO_NIC, TO_OWN_LEVEL, TO_SWITCH, Fabric, unless_all_zero
from hopsight.topology.load import build_fabric
from hopsight.topology.outline import tops_of

BY_SWITCH = "names", "tiers", "pods", "level", "address", "mac", "erspan", "egress", "mirror_limit"
BY_PORT, BY_NIC = ("port_kind", "port_peer", "port_chip", "port_name"), ("nic_address", "nic_host")
UNCHANGED = "prober_names", "prober_address", "left_out", "with_unprobed_hosts", "untested"
UPPER_NICS = "upper_hosts", "upper_addresses", "upper_switches"  # unchanged too
UNPROBED_PORTS = "unprobed_switches", "unprobed_interfaces", "unprobed_peers"  # and so are these


def changed_fabric(old: Parsed, fabric: Fabric, new: Parsed) -> Fabric:
    """`fabric` is the old file's. Raises NotLocal; and for a file with mistakes, whatever those lead to."""
    if len(fabric.ipv6):
        raise NotLocal("it has IPv6 addresses, whose keys may depend on each other")
    touched = touched_by(old, new)
    if [name for name in old.switches if name in new.switches] != [it for it in new.switches if it in old.switches]:
        raise NotLocal("the switches are in another order")
    if not touched and old.hosts.keys() == new.hosts.keys():
        return fabric
    if len(domains_of(fabric)) > 1 or not (fabric.level[fabric.first_tor :].all() and old.hosts and new.hosts):
        raise NotLocal("it has several fabrics, or no hosts")
    part = build_fabric(excerpt_of(old, new, fabric, touched))
    _check_places(fabric, part)
    if TO_OWN_LEVEL in fabric.port_kind or TO_OWN_LEVEL in part.port_kind:
        raise NotLocal("it has side links")
    if _unprobed_ports(fabric, touched) != _unprobed_ports(part, touched):
        raise NotLocal("the links that are not probed have changed")
    has_same_links = sorted(_links(old, touched)) == sorted(_links(new, touched))
    found = _spliced(fabric, part, touched, fabric.names if has_same_links else _in_order(new, fabric, part))
    if _tops(found) != _tops(fabric):
        raise NotLocal("the probers' links have changed")
    return found


def _check_places(fabric: Fabric, part: Fabric) -> None:
    if part.left_out or part.with_unprobed_hosts or part.upper_hosts:
        raise NotLocal("a part of it would not be probed")
    for number, name in enumerate(part.names):
        if (before := fabric.number.get(name)) is None:
            continue
        if fabric.level[before] != part.level[number] or (before >= fabric.first_tor) != (number >= part.first_tor):
            raise NotLocal("a switch has moved to another level")


def _links(parsed: Parsed, switches: set[str]) -> Iterator[tuple[str, str]]:
    for name in sorted(switches & parsed.switches.keys()):
        yield from ((name, peer) for peer in parsed.switches[name]["ports"] if peer in parsed.switches)


def _unprobed_ports(fabric: Fabric, switches: set[str]) -> list[tuple[str, ...]]:
    ports = zip(*(getattr(fabric, column) for column in UNPROBED_PORTS), strict=True)
    return [port for port in ports if port[0] in switches]


def _tops(fabric: Fabric) -> list[frozenset[str]]:
    return [frozenset(fabric.names[top] for top in tops_of(fabric, prober)) for prober in fabric.prober_names]


def _in_order(new: Parsed, fabric: Fabric, part: Fabric) -> list[str]:
    """The switches in the order of `order.in_order`. Raises NotLocal if that would depend on all links."""
    level, rack_levels = dict[str, int](), set[int]()
    for each in (fabric, part):
        level |= zip(each.names, each.level.tolist(), strict=True)
        rack_levels.update(each.level[each.first_tor :].tolist())
    names = sorted((name for name in new.switches if name in level), key=level.__getitem__)
    racks = sum(level[name] in rack_levels for name in names) - fabric.is_empty_rack.sum() - part.is_empty_rack.sum()
    odd = {*fabric.left_out, *fabric.with_unprobed_hosts, *fabric.upper_switches}  # may have hosts at another level
    if len(rack_levels) > 1 or len({*_tops(fabric)}) > 1 or racks <= len(odd):
        raise NotLocal("the racks or the probers are not all alike")
    return names


def _spliced(fabric: Fabric, part: Fabric, touched: set[str], names: list[str]) -> Fabric:
    """The touched switches' rows are those of `part`. Here the two fabrics are numbered one after the other."""
    source = np.array([len(fabric) + part.number[name] if name in touched else fabric.number[name] for name in names])
    number = {name: number for number, name in enumerate(names)}
    pieces = [
        replace(each, port_peer=_peers_among(number, each), mirror_limit=each.stated_limits) for each in (fabric, part)
    ]
    starts = [
        {
            BY_SWITCH: np.arange(len(each) + 1),
            BY_PORT: each.port_start,
            BY_NIC: each.nic_switch.searchsorted(np.arange(len(each) + 1, dtype=np.int32)),
        }
        for each in pieces
    ]
    edges = [0, *(np.flatnonzero((np.diff(source) != 1) | (source[1:] == len(fabric))) + 1), len(source)]
    stretches = [(int(source[at] >= len(fabric)), source[at], end - at) for at, end in pairwise(edges)]
    columns: dict[str, Any] = {}
    for group in (BY_SWITCH, BY_PORT, BY_NIC):
        rows = [(n, starts[n][group][at - n * len(fabric) :][[0, count]]) for n, at, count in stretches]
        for field in group:
            columns[field] = _joined([getattr(pieces[n], field)[first:end] for n, (first, end) in rows])
    ports, nics = (np.concatenate([np.diff(own[group]) for own in starts])[source] for group in (BY_PORT, BY_NIC))
    columns["port_start"] = np.append(0, np.cumsum(ports)).astype(np.int32)
    columns["mirror_limit"] = unless_all_zero(columns["mirror_limit"])
    columns["nic_switch"] = np.repeat(np.arange(len(names), dtype=np.int32), nics)
    columns["port_peer"][columns["port_kind"] == TO_NIC] = np.arange(nics.sum())
    others = {field.name for field in fields(Fabric)}.difference(columns, UNCHANGED, UPPER_NICS, UNPROBED_PORTS)
    if any(len(getattr(each, field)) for each in pieces for field in others):
        raise NotLocal("it has tables that cannot be spliced")
    return replace(fabric, **columns)


def _peers_among(number: dict[str, int], fabric: Fabric) -> np.ndarray:
    table = np.array([number.get(name, -1) for name in fabric.names], np.int32)
    return np.where(fabric.port_kind == TO_SWITCH, table.take(fabric.port_peer, mode="clip"), fabric.port_peer)


def _joined(parts: list[Any]) -> Any:
    if isinstance(parts[0], np.ndarray):
        return np.concatenate(parts)
    found = list[str]()
    for part in parts:
        found += part
    return found
