"""The order in which a Fabric numbers its switches."""

from hopsight.topology.rules import levels_of, split_by_domain
from hopsight.topology.schema import Switch, TopologyFile


def tors_in(clos: TopologyFile, level: dict[str, int]) -> set[str]:
    """The switches that have hosts, or else nothing below them."""
    return {
        switch.name
        for switch in clos.switches
        if not clos.hosts.keys().isdisjoint(switch.ports)
        or all(level.get(peer, -1) <= level[switch.name] for peer in switch.ports)
    }


def in_order(clos: TopologyFile, level: dict[str, int] | None = None) -> list[Switch]:
    """Level by level, and then the ToRs; within each of those, domain by domain."""
    level = level or levels_of(clos)
    parts = [_above_and_tors(part, level) for part in split_by_domain(clos, level)]
    above = sorted((switch for own, _ in parts for switch in own), key=lambda switch: level[switch.name])
    return above + [tor for _, tors in parts for tor in tors]


def _above_and_tors(clos: TopologyFile, level: dict[str, int]) -> tuple[list[Switch], list[Switch]]:
    """Orders one domain's switches above the racks, and its ToRs. A prober takes one stretch of the ToRs, so a rack
    that not all probers reach goes in the middle of the stretch of the first that does. Otherwise the file's order
    stands."""
    switches = sorted(clos.switches, key=lambda switch: level[switch.name])
    names = tors_in(clos, level)
    above, tors = [s for s in switches if s.name not in names], [s for s in switches if s.name in names]
    if level[tors[0].name] == level[tors[-1].name]:
        return above, tors
    reached_by = {name: {name} for name in clos.probers}
    for switch in switches:
        uppers = (peer for peer in switch.ports if peer in reached_by and level.get(peer, -1) < level[switch.name])
        reached_by[switch.name] = set().union(*map(reached_by.__getitem__, uppers))
    probers = sorted(clos.probers)
    shared = [tor.name for tor in tors if len(reached_by[tor.name]) == len(probers)]
    place = {tor.name: (probers.index(min(reached_by[tor.name])) + 0.5) / len(probers) for tor in tors}
    place |= {name: (number + 0.25) / len(shared) for number, name in enumerate(shared)}
    return above, sorted(tors, key=lambda tor: place[tor.name])
