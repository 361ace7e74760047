"""Ways in which real fabrics differ from a plain Clos. Each function rewires a generated topology in place."""

from itertools import groupby
from random import Random

from hopsight.topology.schema import Switch, TopologyFile


def bundle_links(topology: TopologyFile, random: Random) -> None:
    """The links below some tiers become bundles of two to four members."""
    switches = {switch.name: switch for switch in topology.switches}
    order = list(switches)
    tiers = random.sample(["border", "spine", "leaf"], random.randint(1, 3))
    members = {tier: random.choice([2, 2, 3, 4]) for tier in tiers}
    for upper in topology.switches:
        for lower in [peer for peer in upper.ports if peer in order[order.index(upper.name) :]]:
            more = members.get(upper.tier, 1) - 1
            upper.ports += [lower] * more
            switches[lower].ports += [upper.name] * more


def bond_servers(topology: TopologyFile, random: Random) -> None:
    """In each pod some pairs of ToRs share their servers, each of which has one address."""
    for tors in _tors_by_pod(topology):
        pairs = list(zip(tors[::2], tors[1::2], strict=False))
        for one, other in random.sample(pairs, random.randint(1, len(pairs))):
            ours, theirs = _hosts_of(one, topology), _hosts_of(other, topology)
            one.ports += theirs
            other.ports += ours


def empty_racks(topology: TopologyFile, random: Random) -> None:
    """In each pod a ToR has no servers yet."""
    for tors in _tors_by_pod(topology):
        _remove_hosts(random.choice(tors), topology)


def rack_probers(topology: TopologyFile, random: Random) -> None:
    """There are no borders. Each prober is a server in a rack of another pod, alone or beside others."""
    gone = {switch.name for switch in topology.switches if switch.tier == "border"}
    topology.switches = [switch for switch in topology.switches if switch.name not in gone]
    for switch in topology.switches:
        switch.ports = [peer for peer in switch.ports if peer not in gone]
    for prober, tors in zip(topology.probers, _tors_by_pod(topology), strict=False):
        (tor := random.choice(tors)).ports.append(prober)
        if random.random() < 0.5:
            _remove_hosts(tor, topology)


def split_in_two(topology: TopologyFile) -> None:
    """Splits the topology into fabrics that share nothing. The second gets half of the probers, borders, pods, and each
    plane's spines."""
    second = _second_half(topology)
    for switch in topology.switches:
        switch.ports = [it for it in switch.ports if it in topology.hosts or (it in second) == (switch.name in second)]


def join_buildings(topology: TopologyFile, random: Random) -> list[tuple[str, str]]:
    """Links the two fabrics of `split_in_two`. Returns the links, of which each switch has one at most."""
    second, tier = _second_half(topology), random.choice(["border", "border", "spine", "leaf"])
    alike = [switch for switch in topology.switches if switch.tier == tier]
    pairs = [*zip(*([it for it in alike if (it.name in second) == half] for half in (False, True)), strict=True)]
    for one, other in pairs:
        one.ports.append(other.name)
        other.ports.append(one.name)
    return [(one.name, other.name) for one, other in pairs]


def flatten_second_fabric(topology: TopologyFile, top: str) -> None:
    """Takes all above that tier from `split_in_two`'s second fabric, and links the probers to each of its switches."""
    second, order = _second_half(topology), ["border", "spine", "leaf", "tor"]
    gone = {it.name for it in topology.switches if it.name in second and order.index(it.tier) < order.index(top)}
    topology.switches = [switch for switch in topology.switches if switch.name not in gone]
    for switch in topology.switches:
        switch.ports = [peer for peer in switch.ports if peer not in gone]
        if switch.tier == top and switch.name in second:
            switch.ports += sorted(second & topology.probers.keys())


def remove_all_hosts(topology: TopologyFile) -> None:
    for switch in topology.switches:
        _remove_hosts(switch, topology)


def _second_half(topology: TopologyFile) -> set[str]:
    """The second half of a Clos with four borders, four pods and four spines in each plane."""
    second = {*[*topology.probers][len(topology.probers) // 2 :]}
    for switch in topology.switches:
        numbers = switch.name.split("-")[1:]
        second |= {switch.name} if int(numbers[-1 if switch.tier == "spine" else 0]) >= 2 else set()
    return second


def _tors_by_pod(topology: TopologyFile) -> list[list[Switch]]:
    tors = (switch for switch in topology.switches if switch.tier == "tor")
    return [list(pod) for _, pod in groupby(tors, lambda tor: tor.pod)]


def _hosts_of(tor: Switch, topology: TopologyFile) -> list[str]:
    return [peer for peer in tor.ports if peer in topology.hosts]


def _remove_hosts(tor: Switch, topology: TopologyFile) -> None:
    hosts = _hosts_of(tor, topology)
    tor.ports = [peer for peer in tor.ports if peer not in hosts]
    for host in hosts:
        del topology.hosts[host]
