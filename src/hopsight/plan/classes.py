"""The classes of traffic as they are probed on one fabric: each once for each address family."""

import numpy as np

from hopsight.base.config import Probing
from hopsight.topology.addresses import families_of, has_family
from hopsight.topology.dual_stack import FAMILIES
from hopsight.topology.fabric import TO_SWITCH, Fabric
from hopsight.topology.graph import ACROSS, DOWN, UP, WAYS


def class_names(probing: Probing, fabric: Fabric) -> list[str]:
    return [*probing.in_families(families_of(fabric)).classes]


def parts_of(name: str) -> tuple[str, str]:
    """Splits a class, or an alert's `traffic_class`, into the configuration's name and the family. One may be empty."""
    traffic, _, family = name.rpartition("/")
    return (traffic, family) if family in ("IPv4", "IPv6") else (name, "")


def divisions(names: list[str]) -> list[dict[str, list[int]]]:
    """The ways to sort those classes into named groups: each alone; and, if they have both parts, by each part."""
    found = [{name: [at] for at, name in enumerate(names)}]
    for parts in zip(*map(parts_of, names), strict=True) if all(parts_of(names[0])) else ():
        found.append({part: [at for at, own in enumerate(parts) if own == part] for part in parts})
    return found


def is_within(name: str | None, wider: str | None) -> bool:
    """Whether a class is among those that an alert's `traffic_class` stands for."""
    return wider in (None, name, *parts_of(name or ""))


def as_now_named(name: str | None, probing: Probing) -> str | None:
    """An alert's `traffic_class`, as it would be given now. A family that is the only one probed is not named."""
    traffic, family = parts_of(name or "")
    return traffic or None if {f"IPv{it.family}" for it in probing.classes.values()} == {family} else name


def unprobed_families(fabric: Fabric) -> list[int]:
    """The families in which some switch or host has an address, and no probe is sent."""
    unprobed = (family for family in FAMILIES if family not in families_of(fabric))
    return [
        it
        for it in unprobed
        if any(has_family(fabric, keys, it).any() for keys in (fabric.address, fabric.target_address))
    ]


def racks_without(fabric: Fabric, probing: Probing) -> np.ndarray:
    """For each class and rack, whether none of its NICs has an address in that class's family."""
    racks, found = len(fabric) - fabric.first_tor, dict[int, np.ndarray]()
    for family in families_of(fabric):
        having = fabric.nic_switch[has_family(fabric, fabric.nic_address, family)]
        found[family] = np.bincount(having - fabric.first_tor, minlength=racks) == 0
    return np.array([found[traffic.family] for traffic in probing.classes.values()])


def upper_nics_with(fabric: Fabric, probing: Probing) -> np.ndarray:
    """For each class and each NIC above the racks, whether it has an address in that class's family."""
    addresses = fabric.target_address[len(fabric.nic_address) :]
    return np.array([has_family(fabric, addresses, traffic.family) for traffic in probing.classes.values()])


def idle_ways(fabric: Fabric, probing: Probing) -> tuple[np.ndarray, ...]:
    """The switches, ways and classes in which nothing has to be probed, as an index."""
    by_family = {family: without_traffic(fabric, family) for family in families_of(fabric)}
    return np.nonzero(np.stack([by_family[traffic.family] for traffic in probing.classes.values()], axis=-1))


def without_traffic(fabric: Fabric, family: int) -> np.ndarray:
    """For each switch and way, whether no packet of that family has reason to go so. A switch carries a family if it,
    or a switch or host below it, has an address in it."""
    if has_family(fabric, np.append(fabric.address, fabric.target_address), family).all():
        return np.zeros((len(fabric), WAYS), bool)
    has_own, has_below = has_family(fabric, fabric.address, family), np.zeros(len(fabric), bool)
    has_below[fabric.target_switch[has_family(fabric, fabric.target_address, family)]] = True
    owner, peer = np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start)), fabric.port_peer
    is_down, has_branch = (fabric.port_kind == TO_SWITCH) & (owner < peer), np.zeros(len(fabric), bool)
    for _ in range(fabric.levels):
        has_branch[owner[is_down][(has_own | has_below | has_branch)[peer[is_down]]]] = True
    is_idle = np.repeat(~(has_own | has_below | has_branch), WAYS).reshape(-1, WAYS)
    is_rack = (np.arange(len(fabric)) >= fabric.first_tor) & ~fabric.is_empty_rack
    is_idle[np.ix_(is_rack & ~has_below, (DOWN, UP))] = True
    is_idle[: fabric.first_tor, ACROSS] |= ~has_branch[: fabric.first_tor]
    return is_idle


def on_side_links(fabric: Fabric, probing: Probing, ends: np.ndarray) -> np.ndarray:
    """For each link and class, whether both of its `ends` have an address in that class's family."""
    addresses, families = fabric.address[ends], [traffic.family for traffic in probing.classes.values()]
    return np.array([has_family(fabric, addresses[0], it) & has_family(fabric, addresses[1], it) for it in families]).T
