"""From the names in an event to the data plane's nodes and links."""

import math
from functools import partial

import numpy as np

from hopsight.base.inputs import BadInput
from hopsight.topology.fabric import Fabric
from hopsight_lab.network.dataplane.tables import PROBER, Tables
from hopsight_lab.network.wiring import link_rows, port_ends
from hopsight_lab.scenario.conditions import Congestion, LinkDown, OnHosts, PfcStorm, ProberLoss, SwitchOff
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Garbage, LabEvent, Shape, SwitchFault

NO_LINKS = np.zeros(0, np.int64)


class Targets:
    def __init__(self, shape: Shape | FabricFile, fabric: Fabric, tables: Tables) -> None:
        self._shape, self._fabric, self._nodes = shape, fabric, tables.nodes
        self._link_rows = partial(link_rows, tables.nodes, tables.listed)
        # These take a second for a million hosts, which would hold up the events after the first surge.
        self._host_number = {host: nic for nic, host in enumerate(fabric.nic_host)}
        self._host_of = np.array([self._host_number[host] for host in fabric.nic_host], int)
        self._owner, self._peer = port_ends(fabric)

    def of(self, event: LabEvent, chance: np.random.Generator) -> tuple[np.ndarray, np.ndarray]:
        """The nodes that the event is on, in order, and its rows of `links`: for hosts, their ToRs' ports."""
        assert not isinstance(event, Garbage)
        if isinstance(event, ProberLoss):
            return np.array([self.node_named(event.prober)]), NO_LINKS
        if isinstance(event, OnHosts):
            nics = len(self._fabric) + self._nics(event, chance)
            return nics, self._link_rows(self._nodes["switch"][nics], nics)
        switches = self._switches(event.switch)
        if isinstance(event, Congestion):
            return switches, self._congested(event, switches, chance)
        if isinstance(event, PfcStorm):
            links = self._paused(event, int(switches[0]), chance)
            return distinct(self.owners(links)), links
        if isinstance(event, LinkDown | SwitchOff):
            return switches, self._shut(event, int(switches[0]))
        return switches, NO_LINKS

    def on_its_link(self, fault: SwitchFault) -> SwitchFault:
        """A fault on one link, with the `stage` at which packets of its direction cross that link, if it gave none.

        Raises BadInput if no packet could meet it.
        """
        if fault.peer is None:
            return fault
        fabric, switch = self._fabric, self._fabric.number[fault.switch]
        if fault.peer in fabric.number:
            is_below = fabric.level[fabric.number[fault.peer]] >= fabric.level[switch]
            is_linked = fabric.number[fault.peer] in self._peer[self._owner == switch]
        else:
            is_below = fault.peer not in fabric.prober_names
            is_linked = self.node_named(fault.peer, fault.switch) in self._peer[self._owner == switch]
        if not is_linked:
            raise BadInput(f"event: peer: {fault.switch} has no link to {fault.peer}")
        if fault.direction == "across" and not is_below:
            raise BadInput(f"event: direction: no east-west packet of {fault.switch} crosses its link to {fault.peer}")
        if fault.direction not in ("up", "down"):
            return fault
        stage = "egress" if is_below == (fault.direction == "down") else "ingress"
        if "stage" in fault.model_fields_set and fault.stage != stage:
            raise BadInput(f"event: stage: packets going {fault.direction} cross that link only at {stage}")
        return fault.model_copy(update={"stage": stage})

    def owners(self, links: np.ndarray) -> np.ndarray:
        """The switch that each of these rows of `links` belongs to."""
        return self._owner[links]

    def members(self, switch: str, peer: str) -> int:
        return self._shape.members(switch, peer)

    def node_named(self, name: str, switch: str | None = None) -> int:
        """The number of a switch, prober or host. A host stands for the link to its first NIC, on that switch if it has
        one there."""
        fabric = self._fabric
        if name in fabric.prober_names:
            return len(fabric) + len(fabric.nic_host) + fabric.prober_names.index(name)
        if name in fabric.number:
            return fabric.number[name]
        nics = self._nics_of(name)
        return len(fabric) + int(nics[np.argmax(fabric.nic_switch[nics] == fabric.number.get(switch or ""))])

    def _switches(self, glob: str) -> np.ndarray:
        return np.array([self._fabric.number[name] for name in self._shape.matching(glob)])

    def _nics(self, event: OnHosts, chance: np.random.Generator) -> np.ndarray:
        if event.host:
            return self._nics_of(event.host)
        is_in_rack = np.isin(self._fabric.nic_switch, self._switches(str(event.rack)))
        nics = np.flatnonzero(is_in_rack | is_in_rack[self._fabric.bond_mate])
        return nics[np.isin(self._host_of[nics], _share_of(distinct(self._host_of[nics]), event.share, chance))]

    def _nics_of(self, host: str) -> np.ndarray:
        if host not in self._host_number:
            raise BadInput(f"host: its rack is too small to have {host}")
        return np.flatnonzero(self._host_of == self._host_number[host])

    def _congested(self, event: Congestion, switches: np.ndarray, chance: np.random.Generator) -> np.ndarray:
        ports = np.flatnonzero(np.isin(self._owner, switches))
        here, there, tier = self._owner[ports], self._peer[ports], self._nodes["tier"]
        that_way = ((tier[there] >= tier[here]) == (event.direction == "down")) | (event.direction == "any")
        return _share_of(self._link_rows(here[that_way], there[that_way]), event.share, chance)

    def _paused(self, storm: PfcStorm, switch: int, chance: np.random.Generator) -> np.ndarray:
        """The storm's own port, and hop by hop those whose traffic goes on by a paused one. A NIC has no queue here, so
        the probes of one that is paused wait on their way to it instead, which gives the same round trips."""
        tier, switches = self._nodes["tier"], len(self._fabric)
        paused = last = {(switch, self.node_named(storm.peer, storm.switch))}
        for _ in range(storm.hops):
            feeding = set[tuple[int, int]]()
            for here, ahead in last:
                peers = self._peer[self._owner == here]
                goes_on = (
                    (peers != ahead) & (tier[peers] != PROBER) & (np.maximum(tier[peers], tier[ahead]) > tier[here])
                )
                feeding |= {(behind, here) for behind in peers[goes_on].tolist()}
            ports = np.array(sorted(feeding - paused), np.int64).reshape(-1, 2)
            of_switches = _share_of(ports[ports[:, 0] < switches], storm.share, chance)
            of_hosts = _share_of(ports[ports[:, 0] >= switches], storm.hosts, chance)
            last = {*map(tuple, of_switches.tolist())}
            paused = paused | last | {*map(tuple, of_hosts[:, ::-1].tolist())}
        return self._link_rows(*np.array(sorted(paused)).T)

    def _shut(self, event: LinkDown | SwitchOff, switch: int) -> np.ndarray:
        """The rows of both ends of each link that is shut, though only a switch has rows."""
        if isinstance(event, LinkDown):
            peers = np.array([self._fabric.number[event.peer]])
        else:
            peers = self._peer[self._owner == switch]
        far = peers[peers < len(self._fabric)]
        near_ends = self._link_rows(np.full_like(peers, switch), peers)
        return np.concatenate([near_ends, self._link_rows(far, np.full_like(far, switch))])


def distinct(numbers: np.ndarray) -> np.ndarray:
    """What np.unique gives, which is slow enough on a fleet's hosts to make the next event late."""
    return np.flatnonzero(np.bincount(numbers))


def _share_of(candidates: np.ndarray, share: float, chance: np.random.Generator) -> np.ndarray:
    return chance.choice(candidates, math.ceil(share * len(candidates) - 1e-9), replace=False)
