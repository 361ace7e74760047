"""The labels as they fall on one topology's hosts, and hosts by name, pattern, address or label. No I/O."""

import fnmatch
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from hopsight.base.repairs import Label
from hopsight.repair.patterns import Matcher, is_glob
from hopsight.repair.schema import ImportReport
from hopsight.repair.wiring import Wiring
from hopsight.topology.addresses import NO_KEY, address_text, families_of, keys_of
from hopsight.topology.fabric import addresses_of
from hopsight.topology.watchable import has_unprobed_hosts

NO_IPV6 = "An IPv6 address names a host only if the topology lists it."


class Selection(NamedTuple):
    hosts: np.ndarray  # their numbers
    unknown: list[str]  # the terms that name no probed host, and the hosts that have a port that is not measured
    uppers: Sequence[int] = ()  # those of their NICs that are on switches above the racks
    unprobed: Sequence[str] = ()  # those of them that have a port which no probe crosses
    unprobed_families: Sequence[int] = ()  # in which some were given by address, though no probe is sent in them


class Labels:
    def __init__(self, wiring: Wiring, labels: Mapping[str, Label], before: "Labels | None" = None) -> None:
        """What has not changed is taken from `before`."""
        self.wiring, self.labels, self.names = wiring, labels, sorted(labels)
        self.members: dict[str, np.ndarray] = {}
        for name in self.names:
            if before and before.wiring is wiring and before.labels.get(name) is labels[name]:
                self.members[name] = before.members[name]
            else:
                numbers = map(wiring.host_number.get, labels[name].hosts)
                self.members[name] = np.array([number for number in numbers if number is not None], np.int32)
        hosts = np.concatenate([np.zeros(0, np.int32), *self.members.values()])
        order = np.argsort(hosts, kind="stable")
        # Host h has the labels _of_hosts[_first[h] : _first[h + 1]].
        self._of_hosts = np.repeat(np.arange(len(labels)), [*map(len, self.members.values())])[order]
        self._first = np.append(0, np.cumsum(np.bincount(hosts, minlength=len(wiring.hosts) if labels else 0)))
        self._uppers = set(wiring.fabric.upper_hosts)
        self._unprobed = wiring.unprobed.switches_of if wiring.fabric.unprobed_peers else {}
        self._of_uppers = {host: list[int]() for host in (*self._uppers, *self._unprobed)}
        for number, name in enumerate(self.names):
            if len(self.members[name]) < len(labels[name].hosts):
                for host in self._of_uppers.keys() & labels[name].hosts:
                    self._of_uppers[host].append(number)

    def is_host(self, name: str) -> bool:
        """Whether the host is probed, in a rack or above them."""
        return name in self.wiring.host_number or name in self._uppers

    def among(self, hosts: np.ndarray, uppers: Iterable[str] = ()) -> dict[str, int]:
        """How many of those hosts have each label, the commonest first. `uppers` are in no probed rack."""
        if not self.labels:
            return {}
        sizes = self._first[hosts + 1] - self._first[hosts]
        rows = np.repeat(self._first[hosts + 1] - np.cumsum(sizes), sizes) + np.arange(sizes.sum())
        of_uppers = np.array([label for host in uppers for label in self._of_uppers[host]], int)
        counts = np.bincount(np.append(self._of_hosts[rows], of_uppers))
        order = np.argsort(-counts, kind="stable")[: np.count_nonzero(counts)]
        return {self.names[label]: int(counts[label]) for label in order.tolist()}

    def select(self, entries: Iterable[str]) -> Selection:
        """An entry is a label, or a list of names, ranges, globs, addresses, ToRs and labels."""
        known, entries = self.wiring.host_number, list(entries)
        whole = {entry: None for entry in entries if entry in self.members or entry in known}
        matcher = Matcher(len(self.wiring.fabric.nic_host))
        terms = dict.fromkeys([*whole, *matcher.expanded(" ".join(entry for entry in entries if entry not in whole))])
        if meant := self._meant(terms):
            terms = dict.fromkeys(meant.get(term, term) for term in terms)
        is_chosen, unknown = np.zeros(len(known), bool), []
        is_chosen[[known[term] for term in terms if term in known]] = True
        others = [term for term in terms if term not in known]
        addressed = self._by_address(others)
        for term in others:
            if len(hosts := addressed.get(term) or self._hosts_of(term, matcher)):
                is_chosen[hosts] = True
            else:
                unknown.append(term)
            if term in self.members and 0 < len(hosts) < len(self.labels[term].hosts):
                unknown += [host for host in self.labels[term].hosts if host not in known]
        uppers, fabric = self._upper_nics({*terms, *unknown}, is_chosen), self.wiring.fabric
        unprobed = self._with_unprobed_ports({*terms, *unknown}, is_chosen)
        unknown += unprobed
        unknown += [fabric.upper_hosts[nic] for nic in uppers]
        unknown += [term for term in others if self._may_mean_more(term)]
        families = sorted({6 if ":" in address else 4 for address in addressed}.difference(families_of(fabric)))
        return Selection(np.flatnonzero(is_chosen), [*dict.fromkeys(unknown)], uppers, unprobed, families)

    def is_listed(self, name: str) -> bool:
        """Whether the topology has that host, probed or not."""
        return name in self.wiring.host_number or name in self._of_uppers

    def _meant(self, terms: Collection[str]) -> dict[str, str]:
        """The host for each term that is a host's name or address in another spelling."""
        switches, named = self.wiring.unprobed.number, set(filter(self.is_listed, terms))
        others = [it for it in terms if not (it in named or it in switches or it in self.members or is_glob(it))]
        return self.wiring.host_names.meant(others, named) if others else {}

    def match_import(self, names: list[str], keys: set[str]) -> ImportReport:
        wiring, meant = self.wiring, self._meant(names)
        fabric, switches = wiring.fabric, wiring.unprobed.number
        by_address = {address: fabric.upper_hosts[nic] for nic, address in self._upper_addresses()}
        by_address |= {address: wiring.hosts[host] for address, (host,) in self._by_address([*meant.values()]).items()}
        hosts = {name: by_address.get(own := meant.get(name, name), own) for name in names}
        labelled = {
            host for name, label in self.labels.items() if name.partition("=")[0] in keys for host in label.hosts
        }
        return ImportReport(
            meant={name: host for name, host in hosts.items() if host != name},
            switches=[name for name in hosts if name in switches],
            unmatched=[name for name, host in hosts.items() if not (self.is_listed(host) or name in switches)],
            left_out=sorted(filter(self.is_listed, labelled.difference(hosts.values()))),
        )

    def _with_unprobed_ports(self, terms: set[str], is_chosen: np.ndarray) -> list[str]:
        """The hosts with ports that are not probed, among those that the terms mean or that are chosen."""
        if not self._unprobed:
            return []
        known, switches = self.wiring.host_number, self.wiring.unprobed.names
        terms = self._with_matches(terms, self._unprobed)
        return [
            host
            for host, own in self._unprobed.items()
            if host in terms or any(switches[at] in terms for at in own) or (host in known and is_chosen[known[host]])
        ]

    def _with_matches(self, terms: set[str], hosts: Collection[str]) -> set[str]:
        globs = (term for term in terms if is_glob(term) and term not in self.members)
        return terms.union(*(fnmatch.filter(hosts, glob) for glob in globs))

    def _upper_nics(self, terms: set[str], is_chosen: np.ndarray) -> list[int]:
        """The NICs above the racks that those terms mean, or that belong to the chosen hosts."""
        fabric, known = self.wiring.fabric, self.wiring.host_number
        terms = self._with_matches(terms, fabric.upper_hosts)
        addressed = {nic for nic, address in self._upper_addresses() if address in terms}
        return [
            nic
            for nic, (host, switch) in enumerate(zip(fabric.upper_hosts, fabric.upper_switches, strict=True))
            if nic in addressed or host in terms or switch in terms or (host in known and is_chosen[known[host]])
        ]

    def _upper_addresses(self) -> list[tuple[int, str]]:
        """Each NIC above the racks, with each of its addresses."""
        keys = enumerate(addresses_of(self.wiring.fabric.upper_addresses))
        return [(nic, address_text(self.wiring.fabric, key, family)) for nic, key in keys for family in (4, 6)]

    def _may_mean_more(self, term: str) -> bool:
        """Whether the term may also stand for hosts that are not probed, whose names an api node does not have."""
        fabric = self.wiring.fabric
        if term in self.members or not is_glob(term):
            return term in fabric.with_unprobed_hosts
        return has_unprobed_hosts(fabric.untested)

    def select_devices(self, names: list[str]) -> Selection:
        """The hosts that an inventory's names mean, passing over switches. An inventory lists switches too, and a ToR's
        owner is not that of its servers."""
        known, switches = self.wiring.host_number, self.wiring.fabric.number
        others = [name for name in dict.fromkeys(names) if name not in known and name not in switches]
        addressed = self._by_address(others)
        hosts = [*(known[name] for name in names if name in known), *(host for (host,) in addressed.values())]
        return Selection(np.unique(np.array(hosts, int)), [name for name in others if name not in addressed])

    def _hosts_of(self, term: str, matcher: Matcher) -> list[int] | np.ndarray:
        wiring = self.wiring
        if term in self.members:
            return self.members[term]
        if term in wiring.fabric.number:
            return wiring.host_of_nic[wiring.nics_under(wiring.fabric.number[term])]
        return [wiring.host_number[host] for host in matcher.globbed(term, wiring.hosts)] if is_glob(term) else []

    def _by_address(self, terms: list[str]) -> dict[str, list[int]]:
        keys, addresses = keys_of(self.wiring.fabric, terms), self.wiring.fabric.nic_address
        nics = np.flatnonzero(np.isin(addresses, keys[keys != NO_KEY])).tolist() if keys.any() else []
        hosts = {int(addresses[nic]): [int(self.wiring.host_of_nic[nic])] for nic in nics}
        return {term: hosts[key] for term, key in zip(terms, keys.tolist(), strict=True) if key in hosts}
