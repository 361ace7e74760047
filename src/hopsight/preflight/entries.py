"""Which ports marked probes are known to have entered by, without a copy."""

from collections import Counter, defaultdict
from collections.abc import Iterable

from hopsight.preflight.probes import Probe, Test
from hopsight.topology.fabric import TO_NIC, TO_OWN_LEVEL, TO_PROBER, TO_SWITCH, Fabric
from hopsight.wire.probe import ACK, RST

Entry = tuple[str, str]  # a switch, and its neighbour on that port


def uncopied_entries(fabric: Fabric, prober: str, probes: Iterable[Probe]) -> dict[Entry, list[Probe]]:
    """The answered probes that entered by each port at which none was copied."""
    tried, copied = _entries(fabric, prober, probes)
    return {entry: through for entry, through in tried.items() if entry not in copied}


def unshown_entries(fabric: Fabric, prober: str, probes: Iterable[Probe], switches: Iterable[int]) -> list[Entry]:
    """The ports of those switches at which no copy is known to have been made. No probe can be aimed at one of several
    parallel links, at a link that is not probed, or without IP-in-IP at any link. Each prober tests its own."""
    copied, found = _entries(fabric, prober, probes)[1], list[Entry]()
    names = {
        TO_SWITCH: fabric.names,
        TO_OWN_LEVEL: fabric.names,
        TO_NIC: fabric.nic_host,
        TO_PROBER: fabric.prober_names,
    }
    others = defaultdict[str, list[str]](list)
    for switch, peer in zip(fabric.unprobed_switches, fabric.unprobed_peers, strict=True):
        others[switch].append(peer)
    for name, rows in ((fabric.names[switch], fabric.ports(switch)) for switch in switches):
        links = Counter(zip(fabric.port_kind[rows].tolist(), fabric.port_peer[rows].tolist(), strict=True))
        peers = [(names[kind][peer], count) for (kind, peer), count in links.items()]
        peers = [(peer, count) for peer, count in peers if peer == prober or peer not in fabric.prober_names]
        unshown = [peer for peer, count in peers if count > 1 or (name, peer) not in copied]
        found += [(name, peer) for peer in dict.fromkeys(unshown + others[name])]
    return found


def _entries(fabric: Fabric, prober: str, probes: Iterable[Probe]) -> tuple[dict[Entry, list[Probe]], set[Entry]]:
    """The answered probes by each port, and the ports at which some was copied."""
    tried, copied = defaultdict[Entry, list[Probe]](list), set[Entry]()
    for probe in probes:
        if probe.answer and probe.answer_dscp == probe.dscps[0] and (found := _entry_of(fabric, prober, probe)):
            entry, is_copied = found
            tried[entry].append(probe)
            copied.update([entry] * is_copied)
    return tried, copied


def _entry_of(fabric: Fabric, prober: str, probe: Probe) -> tuple[Entry, bool] | None:
    """The port that it tests, if any, and whether it was copied there."""
    if probe.test == Test.entry:
        switch = fabric.names[probe.route[-1]]
        peer = fabric.names[probe.route[0]] if len(probe.route) > 1 else prober
        return (switch, peer), any(seen.switch == switch and seen.layers == 1 for seen in probe.sightings)
    if probe.nic is None or probe.answer != RST | ACK:
        return None
    own = fabric.target_switch[probe.nic]
    if not any(seen.switch == fabric.names[own] for seen in probe.sightings):
        return None  # it was not marked, or its host is elsewhere
    first_hops = {fabric.names[own], fabric.names[fabric.partner[own]]}
    is_copied = any(seen.is_reply and not seen.reads_leaving and seen.switch in first_hops for seen in probe.sightings)
    return (fabric.names[own], fabric.target_host[probe.nic]), is_copied
