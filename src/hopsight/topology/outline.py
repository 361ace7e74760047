"""A topology in a few figures, and whether a configuration suits it."""

from itertools import product

import numpy as np
from pydantic import BaseModel

from hopsight.base.config import Config
from hopsight.base.inputs import BadInput
from hopsight.topology.addresses import checks_of
from hopsight.topology.cabling import Cabling
from hopsight.topology.domains import domains_of
from hopsight.topology.fabric import EGRESS_NONE, TO_PROBER, TO_SWITCH, Fabric
from hopsight.topology.tiers import tiers_over_servers
from hopsight.wire.uplinks import Uplink


class FabricOutline(BaseModel):
    probers: list[str]
    switches_by_level: list[int]
    nics: int


class Outline(BaseModel):
    fingerprint: int
    switches_by_level: list[int]
    hosts: int
    nics: int
    probers: list[str]
    unmirrored: list[str]
    tors_without_egress_mirror: int
    untested: list[str] = []
    tops_without_every_rack: list[str] = []  # no probe for such a rack is sent to them
    is_top_known: bool = True  # whether it shows which servers are behind each switch
    fabrics: list[FabricOutline] = []  # each has its own probers

    @classmethod
    def of(cls, fabric: Fabric) -> "Outline":
        return cls(
            fingerprint=fabric.fingerprint,
            switches_by_level=np.bincount(fabric.level).tolist(),
            hosts=len(set(fabric.target_host)),
            nics=len(fabric.target_host),
            probers=fabric.prober_names,
            unmirrored=[fabric.names[switch] for switch in np.flatnonzero(fabric.erspan == 0)],
            tors_without_egress_mirror=int(np.count_nonzero(fabric.egress[fabric.first_tor :] == EGRESS_NONE)),
            untested=fabric.untested,
            tops_without_every_rack=_tops_without_every_rack(fabric),
            is_top_known=len(tiers_over_servers(Cabling(fabric))) == 1,
            fabrics=[
                FabricOutline(
                    probers=domain.probers,
                    switches_by_level=np.bincount(fabric.level[domain.has_switch]).tolist(),
                    nics=int(domain.has_switch[fabric.target_switch].sum()),
                )
                for domain in domains_of(fabric)
            ],
        )


def _tops_without_every_rack(fabric: Fabric) -> list[str]:
    """The top-level switches from which some rack of their own domain cannot be reached by going only down."""
    tops = set[int]()
    for domain in domains_of(fabric):
        own = fabric.nic_address[domain.has_switch[fabric.nic_switch]]
        pairs = (zip(tops_of(fabric, name), hosts_not_below(fabric, name), strict=True) for name in domain.probers)
        tops |= {top for each in pairs for top, hosts in each if np.isin(hosts, own).any()}
    return [fabric.names[top] for top in sorted(tops)]


def hosts_not_below(fabric: Fabric, prober: str) -> list[np.ndarray]:
    """For each of its uplinks, the addresses of the hosts that are not straight down from there. Their probes would go
    by way of another rack, and seem to end in it."""
    tops = tops_of(fabric, prober)
    is_below = np.equal.outer(np.arange(len(fabric)), tops)
    is_link, owner = fabric.port_kind == TO_SWITCH, np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start))
    is_down = is_link & (owner < fabric.port_peer)
    upper, lower, bits = owner[is_down], fabric.port_peer[is_down], np.packbits(is_below, axis=1)
    for level, column in product(range(fabric.levels - 1), bits.T):
        links = fabric.level[upper] == level
        np.bitwise_or.at(column, lower[links], column[upper[links]])
    if (bits[fabric.target_switch] == np.packbits(np.ones(len(tops), bool))).all():
        return [fabric.target_address[:0]] * len(tops)
    of_nics = np.unpackbits(bits[fabric.target_switch], axis=1, count=len(tops)).T
    of_nics[:, : len(fabric.bond_mate)] |= of_nics[:, fabric.bond_mate]
    return [fabric.target_address[reached == 0] for reached in of_nics]


def barred_checks(fabric: Fabric, prober: str) -> list[np.ndarray]:
    """The same hosts, as a sender knows them in each family."""
    return [checks_of(fabric, keys).ravel() for keys in hosts_not_below(fabric, prober)]


def tops_of(fabric: Fabric, prober: str) -> list[int]:
    """The switches that the prober links to."""
    rows = np.flatnonzero((fabric.port_kind == TO_PROBER) & (fabric.port_peer == fabric.prober_names.index(prober)))
    return sorted(set((np.searchsorted(fabric.port_start, rows, side="right") - 1).tolist()))


def uplinks_of(config: Config, prober: str, fabric: Fabric) -> list[Uplink]:
    """A prober's uplinks in this topology. The configuration may have more, to switches that have left the topology."""
    named = config.probers[prober].uplinks
    tops = tops_of(fabric, prober)
    columns = (
        fabric.address[tops].tolist(),
        fabric.mac[tops].tolist(),
        checks_of(fabric, fabric.address[tops])[-1].tolist(),
    )
    return [Uplink(named[fabric.names[top]], *own) for top, *own in zip(tops, *columns, strict=True)]


def check_prober(config: Config, name: str, fabric: Fabric) -> None:
    if name not in fabric.prober_names:
        raise BadInput(f"{config.topology}: probers: has no {name}")
    top, uplinks = [fabric.names[switch] for switch in tops_of(fabric, name)], config.probers[name].uplinks
    if uplinks and not set(uplinks) >= set(top):
        raise BadInput(f"{config.path}: probers.{name}.uplinks: needs one for each of {', '.join(top)}")
