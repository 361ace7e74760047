"""The separate fabrics of a topology, such as a front end, a back end and a second building. No I/O.

Each is a *domain*: some probers, and all the switches that lie below them. Those probers share its racks, and take over
from each other. Planes that have their probers in common are one domain, and a link within one level joins none.
"""

from typing import NamedTuple

import numpy as np

from hopsight.topology.fabric import TO_PROBER, TO_SWITCH, Fabric
from hopsight.topology.shortest import islands_of


class Domain(NamedTuple):
    probers: list[str]
    has_switch: np.ndarray  # for each of the topology's switches
    racks: range  # `topology/order.py` keeps them together


def domains_of(fabric: Fabric) -> list[Domain]:
    """The domains in the order of their racks. Worked out once for each Fabric."""
    if "domains" not in vars(fabric):
        vars(fabric)["domains"] = _find_domains(fabric)
    return list(vars(fabric)["domains"])


def domain_numbers(fabric: Fabric) -> np.ndarray:
    """For each switch and then each prober: its place in `domains_of`."""
    if "domain_numbers" not in vars(fabric):
        owned = [np.append(own.has_switch, np.isin(fabric.prober_names, own.probers)) for own in domains_of(fabric)]
        vars(fabric)["domain_numbers"] = np.argmax(owned, axis=0)
    return np.asarray(vars(fabric)["domain_numbers"])


def domain_at(fabric: Fabric, node: int) -> Domain:
    return domains_of(fabric)[int(domain_numbers(fabric)[node])]


def domain_of(fabric: Fabric, prober: int) -> Domain:
    return domain_at(fabric, len(fabric) + prober)


def _find_domains(fabric: Fabric) -> list[Domain]:
    switches, probers = len(fabric), np.array(fabric.prober_names)
    owner, to_prober = np.repeat(np.arange(switches), np.diff(fabric.port_start)), fabric.port_kind == TO_PROBER
    links = np.array([owner[to_prober], switches + fabric.port_peer[to_prober]])
    islands = islands_of(switches + len(probers), links)
    if len(set(islands[switches:].tolist())) == 1:
        return [Domain(fabric.prober_names, np.ones(switches, bool), range(switches - fabric.first_tor))]
    is_link = fabric.port_kind == TO_SWITCH
    islands = islands_of(len(islands), np.hstack([links, [owner[is_link], fabric.port_peer[is_link]]]))
    found = []
    for island in dict.fromkeys(of_racks := islands[fabric.first_tor : switches].tolist()):
        first, own = of_racks.index(island), islands == island
        found.append(
            Domain(probers[own[switches:]].tolist(), own[:switches], range(first, first + of_racks.count(island)))
        )
    return found
