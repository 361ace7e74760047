"""Tells whether two versions of a topology wire a switch alike. Only then does its past hold for today's paths."""

import hashlib
from collections import defaultdict

import numpy as np

from hopsight.topology.addresses import families_of, has_family
from hopsight.topology.cabling import Cabling
from hopsight.topology.dual_stack import FAMILIES


def identities_of(cabling: Cabling, joins_racks: np.ndarray) -> np.ndarray:
    """A number for each switch. It covers its uplinks, its hosts, and all else that decides where traffic went from
    there. The timeline stores these numbers, so a switch with only uplinks and IPv4 hosts must keep its own."""
    fabric, digests, further = cabling.fabric, [], _further_ties(cabling, joins_racks)
    above, links = [*map(fabric.names.__getitem__, cabling.upper.tolist())], cabling.uplinks.tolist()
    nics = fabric.nic_switch.searchsorted(np.arange(len(fabric) + 1, dtype=np.int32)).tolist()
    for at, name in enumerate(fabric.names):
        uppers, hosts = above[links[at] : links[at + 1]], fabric.nic_host[nics[at] : nics[at + 1]]
        digests.append(_digest([name, *sorted(uppers), *sorted(hosts), *sorted(further.get(name, ()))]))
    return np.frombuffer(b"".join(digests), "<u8")


def _digest(words: list[str]) -> bytes:
    return hashlib.blake2b("\0".join(words).encode(), digest_size=8).digest()


def _further_ties(cabling: Cabling, joins_racks: np.ndarray) -> dict[str, list[str]]:
    """Words for each switch's links that are not probed, for its ways to other buildings, and for its hosts that are
    probed in both families. A way between buildings may cross others, so each end of such a link stands for all."""
    fabric, names, found = cabling.fabric, cabling.fabric.names, defaultdict[str, list[str]](list)
    for switch, peer in zip(fabric.unprobed_switches, fabric.unprobed_peers, strict=True):
        found[switch].append(f"not probed: {peer}")
    ends = np.hstack([cabling.sideways[0], [cabling.upper[joins_racks], cabling.lower[joins_racks]]])
    cables = np.append(cabling.sideways[1], cabling.cables[joins_racks]).tolist()
    links = [[*sorted((names[a], names[b])), str(n)] for (a, b), n in zip(ends.T.tolist(), cables, strict=True)]
    of_all = _digest([word for link in sorted(links) for word in link]).hex()
    for switch in np.unique(ends).tolist():
        found[names[switch]].append(f"between buildings: {of_all}")
    if families_of(fabric) == FAMILIES:
        has_both = has_family(fabric, fabric.nic_address, 4) & has_family(fabric, fabric.nic_address, 6)
        tors = np.unique(fabric.nic_switch[has_both])
        for tor in tors.tolist():
            found[names[tor]].append("in both families")
        for nic in np.flatnonzero(~has_both & np.isin(fabric.nic_switch, tors)).tolist():
            found[names[fabric.nic_switch[nic]]].append(f"in one family: {fabric.nic_host[nic]}")
    return found
