"""The topology as people ask about it: pods by tiers, names to search, and which servers lie under what."""

import hashlib
from collections import defaultdict
from collections.abc import Iterable
from itertools import islice

import numpy as np

from hopsight.api.web.schema import Match, Nic, Pod, Row
from hopsight.topology.addresses import address_text, keys_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.names import interface_of_nic, number_hosts

MOST_MATCHES = 20


class TopologyIndex:
    def __init__(self, fabric: Fabric) -> None:
        self.fabric = fabric
        shown = fabric.names, fabric.tiers, fabric.pods, fabric.left_out
        self.version = hashlib.sha256(repr(shown).encode()).hexdigest()[:12]
        self._hosts, self._nic_host = number_hosts(fabric)
        # Each as one string, so that a search of 200,000 names is no loop in Python.
        self._names = {"switch": fabric.names, "host": list(self._hosts), "pod": sorted(set(fabric.pods) - {""})}
        self._spellings = {kind: _lines(names) for kind, names in self._names.items()}
        self._servers: dict[int, int] = {}
        rows: defaultdict[str, defaultdict[str, list[int]]] = defaultdict(lambda: defaultdict(list))
        for number, (pod, tier) in enumerate(zip(fabric.pods, fabric.tiers, strict=True)):
            rows[pod][tier].append(number)
        self.pods = [
            Pod(name=pod, rows=[Row(tier=tier, switches=switches) for tier, switches in tiers.items()])
            for pod, tiers in rows.items()
        ]

    def servers_under(self, switch: int) -> int:
        if switch not in self._servers:
            is_under = np.zeros(len(self.fabric), bool)
            is_under[list(_reach({switch}, self.fabric.below))] = True
            self._servers[switch] = int(np.count_nonzero(np.bincount(self._nic_host[is_under[self.fabric.nic_switch]])))
        return self._servers[switch]

    def hosts_on(self, switch: int) -> list[str]:
        start, stop = np.searchsorted(self.fabric.nic_switch, [switch, switch + 1]).tolist()
        return list(dict.fromkeys(self.fabric.nic_host[start:stop]))

    def has_host(self, name: str) -> bool:
        return name in self._hosts

    def nics_of(self, host: str) -> list[Nic]:
        fabric = self.fabric
        return [
            Nic(
                address=address_text(fabric, fabric.nic_address[nic]),
                switch=fabric.names[fabric.nic_switch[nic]],
                interface=interface_of_nic(fabric, nic),
            )
            for nic in np.flatnonzero(self._nic_host == self._hosts.get(host, -1)).tolist()
        ]

    def search(self, text: str) -> list[Match]:
        """Searches by a probe's ID, an address, or any part of a name. Exact matches come first."""
        text, fabric = text.strip().lower(), self.fabric
        found: list[tuple[str, str, bool]] = []
        key = keys_of(fabric, [text])
        found += [("switch", fabric.names[at], True) for at in np.flatnonzero(fabric.address == key)]
        found += [("host", fabric.nic_host[at], True) for at in np.flatnonzero(fabric.nic_address == key)]
        for kind, spelling in self._spellings.items():
            exact = [*_find(spelling, f"\n{text}\n")]
            for at in dict.fromkeys([*exact, *islice(_find(spelling, text), MOST_MATCHES)]):
                found.append((kind, self._names[kind][at], at in exact))
        if text.isascii() and text.isdigit() and int(text) < 2**64:
            found.append(("probe", text, not found))
        found.sort(key=lambda match: not match[2])
        return [Match.model_validate({"kind": k, "name": name, "exact": e}) for k, name, e in found[:MOST_MATCHES]]


def _lines(names: Iterable[str]) -> str:
    return "\n" + "\n".join(names).lower() + "\n"


def _find(lines: str, text: str) -> Iterable[int]:
    """The numbers of the lines that hold the text."""
    line, counted = -1, 0
    while text.strip() and (at := lines.find(text, counted)) >= 0:
        line, counted = line + lines.count("\n", counted, at + 1), at + 1
        yield line


def _reach(layer: set[int], neighbours: list[list[int]]) -> set[int]:
    reached = set(layer)
    while layer := set().union(*(neighbours[switch] for switch in layer)):
        reached |= layer
    return reached
