"""The part of a topology file that a change bears on, as a small topology of its own.

It has the *touched* switches whole. Around them it has their neighbours, and from each of those one way up to the
probers and one down to a rack. If it keeps the rules, and all of those keep their levels in it, then so it is with the
whole file. journal/cost-of-a-change.md has the argument.
"""

import operator
from collections.abc import Iterator
from itertools import chain, compress, filterfalse, repeat
from typing import Any, NamedTuple

import numpy as np

from hopsight.topology.fabric import TO_SWITCH, Fabric
from hopsight.topology.names import dotted
from hopsight.topology.schema import TopologyFile

MOST_TOUCHED = 1000  # measured: with more switches than this, checking the whole file is hardly slower
FIRST_MADE_UP = 0xF0000001  # 240.0.0.1, which is reserved: for the one host of each ToR that is not touched

Entry = dict[str, Any]


class NotLocal(Exception):
    """Only a check of the whole file can tell what the change does."""


class Parsed(NamedTuple):
    """A topology file as it was read, before any check."""

    switches: dict[str, Entry]
    hosts: dict[str, list[str]]
    rest: dict[str, Any]  # the other sections

    @classmethod
    def of(cls, data: Any) -> "Parsed":
        switches = {entry["name"]: entry for entry in data["switches"]}
        if len(switches) < len(data["switches"]):
            raise NotLocal("two switches have one name")
        if str in set(map(type, (hosts := data.get("hosts", {})).values())):
            hosts = {host: [own] if isinstance(own, str) else own for host, own in hosts.items()}
        return cls(switches, hosts, {key: own for key, own in data.items() if key not in cls._fields[:2]})


def touched_by(old: Parsed, new: Parsed) -> set[str]:
    """The switches that are new, changed or gone, or that have such a host; and all that share a host with those."""
    if repr(old.rest) != repr(new.rest):  # the probers' order counts too
        raise NotLocal("the probers have changed")
    switches, hosts = _changed(old.switches, new.switches), _changed(old.hosts, new.hosts)
    _check_unique(new, switches, hosts)
    touched, sought, found = set(switches), set[str](), hosts | (switches - new.switches.keys())
    while True:
        if len(touched) > MOST_TOUCHED:
            raise NotLocal("too much has changed")
        found |= {peer for it in (old, new) for peer in _peers(it, touched) if peer in it.hosts}
        if not (found := found - sought):
            return touched
        touched |= {name for name, entry in new.switches.items() if not found.isdisjoint(entry["ports"])}
        sought |= found


def excerpt_of(old: Parsed, new: Parsed, fabric: Fabric, touched: set[str]) -> TopologyFile:
    """The excerpt around the touched switches. `fabric` is the old file's."""
    peers = {peer for it in (old, new) for peer in _peers(it, touched) if peer in new.switches}
    with_odd_hosts = fabric.with_unprobed_hosts + fabric.upper_switches
    if not (touched | peers).isdisjoint(fabric.left_out) or not touched.isdisjoint(with_odd_hosts):
        raise NotLocal("it is beside a part that is not probed")
    around = _with_ways(fabric, {fabric.number[name] for name in peers - touched}, touched)
    shown, probers = touched | {fabric.names[switch] for switch in around}, new.rest["probers"]
    hosts = {host: new.hosts[host] for host in _peers(new, touched) if host in new.hosts}
    hosts |= {host: new.hosts[host] for host in _peers(old, touched) if host in new.hosts}
    if len(new.hosts) - len(hosts) != len(old.hosts) - len({*_peers(old, touched)} & old.hosts.keys()):
        raise NotLocal("a host is on no port")
    entries = []
    for name in filter(shown.__contains__, new.switches):
        entries.append(entry := new.switches[name])
        if name not in touched:
            ports, switch = [peer for peer in entry["ports"] if peer in shown], fabric.number[name]
            if switch >= fabric.first_tor and not fabric.is_empty_rack[switch]:
                ports.append(host := f"\0{switch}")
                hosts[host] = [dotted(FIRST_MADE_UP + switch)]
            ports += probers if fabric.level[switch] == 0 else []
            entries[-1] = {field: entry[field] for field in ("name", "address", "mac", "mirror")} | {"ports": ports}
    return TopologyFile.model_validate(new.rest | {"switches": entries, "hosts": hosts})


def _changed(old: dict[str, Any], new: dict[str, Any]) -> set[str]:
    changed = set(compress(new, map(operator.ne, new.values(), map(old.get, new, repeat(NotImplemented)))))
    has_all = len(new) - len(changed.difference(filter(old.__contains__, changed))) == len(old)
    return changed if has_all else changed.union(filterfalse(new.__contains__, old))


def _peers(parsed: Parsed, switches: set[str]) -> Iterator[str]:
    return chain.from_iterable(parsed.switches[name]["ports"] for name in switches if name in parsed.switches)


def _check_unique(new: Parsed, switches: set[str], hosts: set[str]) -> None:
    """Whether what has changed takes a name or an address from anything else, which an excerpt would not show."""
    if any(name in new.switches and name in new.hosts for name in switches | hosts):
        raise NotLocal("a switch and a host have one name")
    of_switches = {name: entry["address"] for name, entry in new.switches.items()}
    taken = [of_switches[name] for name in switches if name in of_switches]
    taken += chain.from_iterable(new.hosts.get(host, ()) for host in hosts)
    if sum(map({*taken}.__contains__, chain(of_switches.values(), *new.hosts.values()))) > len(taken):
        raise NotLocal("an address is used twice")


def _with_ways(fabric: Fabric, switches: set[int], touched: set[str]) -> set[int]:
    """The switches, with one way up and one way down from each, as far as one avoids the touched switches."""
    found, is_free = set(switches), np.ones(len(fabric), bool)
    is_free[[fabric.number[name] for name in touched if name in fabric.number]] = False
    for step_down in (-1, 1):
        waiting, seen = list(switches), set(switches)
        while waiting:
            ports = fabric.ports(switch := waiting.pop())
            peers = fabric.port_peer[ports][fabric.port_kind[ports] == TO_SWITCH]
            peers = peers[is_free[peers] & (fabric.level[peers] == fabric.level[switch] + step_down)]
            if len(peers) and (peer := int(peers.min())) not in seen:
                seen.add(peer)
                waiting.append(peer)
        found |= seen
    return found
