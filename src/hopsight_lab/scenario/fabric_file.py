"""A scenario's fabric when it comes from a topology file. It answers the same questions as `scenario.Shape`."""

import fnmatch
from collections import Counter, defaultdict
from functools import cached_property
from pathlib import Path
from typing import Self

from pydantic import Field, model_validator

from hopsight.base.inputs import Strict
from hopsight.topology.check import check_files
from hopsight.topology.load import fabric_of
from hopsight.topology.order import in_order, tors_in
from hopsight.topology.rules import levels_of, mistakes_in, partners_in, split_by_domain
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.topology.watchable import Watchable, watchable

# The checks' words for the levels, whatever the file calls them.
TIERS = {2: ("border", "tor"), 3: ("border", "leaf", "tor"), 4: ("border", "spine", "leaf", "tor")}
TIERS[5] = ("border", "spine", "spine", "leaf", "tor")


class FabricFile(Strict):
    file: Path | None = Field(None, description="anything that `hopsight check` accepts; from the scenario's folder")
    wiring: TopologyFile | None = Field(None, description="or the contents of such a file")

    @model_validator(mode="after")
    def _one_sound_topology(self) -> Self:
        if (self.file is None) == (self.wiring is None):
            raise ValueError("file: give either `file` or `wiring`")
        for mistake in mistakes_in(self.wiring) if self.wiring else ():
            raise ValueError(f"wiring: {'.'.join(map(str, mistake.place))}: {mistake.problem}")
        return self

    @cached_property
    def topology(self) -> TopologyFile:
        """The file's topology, whose probers take the names of the lab's machines, prober-0 onwards."""
        described = self.wiring.model_copy(deep=True) if self.wiring else check_files(self.file, None)[1]
        machines = {name: f"prober-{number}" for number, name in enumerate(described.probers)}
        described.probers = {machines[name]: address for name, address in described.probers.items()}
        for switch in described.switches:
            switch.ports = [machines.get(peer, peer) for peer in switch.ports]
        return described

    @cached_property
    def _part(self) -> Watchable:
        """The part of the topology that probes can reach, which is all that the lab has."""
        return watchable(self.topology)

    @cached_property
    def _domains(self) -> list[TopologyFile]:
        return split_by_domain(self._part.clos, levels_of(self._part.clos))

    @cached_property
    def fabrics(self) -> list[tuple[list[str], frozenset[str]]]:
        """The probers of each, and its switches."""
        return [([*part.probers], frozenset(switch.name for switch in part.switches)) for part in self._domains]

    @cached_property
    def levels(self) -> dict[str, int]:
        return levels_of(self._part.clos)

    @property
    def never_healthy(self) -> list[str]:
        return self._part.with_unprobed_hosts

    @property
    def upper_nics(self) -> int:
        """How many NICs are above the racks. They are numbered after the racks', and get no marked probes."""
        return len(self._part.upper_nics)

    @cached_property
    def empty_racks(self) -> set[str]:
        return {name for name, tier in self._tiers.items() if tier == "tor"}.difference(*self._racks.values())

    def is_hostless(self, switch: str) -> bool:
        """An empty rack's ToR, or any switch of a topology with no hosts."""
        return switch in self.empty_racks or not self._racks

    @cached_property
    def bond_mates(self) -> list[int]:
        return [*fabric_of(self.topology).bond_mate.tolist()]

    @cached_property
    def partners(self) -> dict[str, set[str]]:
        return partners_in(self._part.clos)

    @cached_property
    def only_switch_of(self) -> dict[str, str]:
        """The switches that are one prober's only way in and link to no other, each with that prober. There are none
        if it is the only prober."""
        probers = self._part.clos.probers.keys()
        tops = {s.name: probers & s.ports for s in self._part.clos.switches if len(probers) > 1}
        links = Counter(prober for linked in tops.values() for prober in linked)
        return {top: min(linked) for top, linked in tops.items() if len(linked) == 1 == links[min(linked)]}

    @cached_property
    def _switches(self) -> dict[str, Switch]:
        return {switch.name: switch for switch in in_order(self._part.clos)}

    @cached_property
    def _tiers(self) -> dict[str, str]:
        level = levels_of(self._part.clos)
        words = dict[str, tuple[str, ...]]()
        for part in self._domains:
            depth = max(level[switch.name] for switch in part.switches)
            words |= {switch.name: TIERS[max(depth + 1, 2)] for switch in part.switches}
        others = dict.fromkeys(self._racks, "host") | dict.fromkeys(self._part.clos.probers, "prober")
        tors = dict.fromkeys(tors_in(self._part.clos, level), "tor")
        return {name: words[name][depth] for name, depth in level.items()} | tors | others

    @cached_property
    def _racks(self) -> dict[str, list[str]]:
        """For each host, the switch of each of its NICs."""
        racks = defaultdict(list)
        for switch in self._part.clos.switches:
            for host in filter(self._part.clos.hosts.__contains__, switch.ports):
                racks[host].append(switch.name)
        for nic in self._part.upper_nics:
            racks[nic.host].append(nic.switch)
        return racks

    @cached_property
    def unmirrored(self) -> list[str]:
        return [switch.name for switch in self._part.clos.switches if switch.mirror is None]

    @cached_property
    def mirror_egress(self) -> bool:
        """Whether every ToR that mirrors also copies what leaves for its hosts."""
        return self.egress_copies("tor") > 0

    @property
    def nics_per_host(self) -> int:
        """The fewest that a host has on one of its ToRs."""
        return min(count for tors in self._racks.values() for count in Counter(tors).values()) if self._racks else 0

    @property
    def smallest_rack_nics(self) -> int:
        return min(Counter(tor for tors in self._racks.values() for tor in tors).values(), default=0)

    def egress_copies(self, tier: str) -> int:
        """The egress copies of a probe to a host and its reply, at the switch of that tier which makes the fewest."""
        copies = {"none": 0, "edge": int(tier in ("border", "tor")), "all": 2}
        mirrors = (switch.mirror for switch in self._part.clos.switches if self._tiers[switch.name] == tier)
        return min((copies[mirror.egress] for mirror in mirrors if mirror), default=0)

    def switches(self) -> list[str]:
        return list(self._switches)

    def has(self, name: str) -> bool:
        return name in self._switches or name in self._racks

    def tier_of(self, name: str) -> str:
        return self._tiers.get(name, "")

    def racks_of(self, host: str) -> list[str]:
        return self._racks[host]

    def has_chip(self, switch: str, chip: int) -> bool:
        return chip in (self._switches[switch].chips or [0])

    def members(self, switch: str, peer: str) -> int:
        return self._switches[switch].ports.count(peer) * (peer in self._switches)

    def linked(self, switch: str) -> list[str]:
        return [peer for peer in dict.fromkeys(self._switches[switch].ports) if peer in self._switches]

    def matching(self, glob: str) -> list[str]:
        return [glob] if glob in self._switches else fnmatch.filter(self._switches, glob)
