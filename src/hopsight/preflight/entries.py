"""Which ports marked probes are known to have entered by, without a copy."""

from collections import defaultdict
from collections.abc import Iterable

from hopsight.preflight.probes import Probe, Test
from hopsight.topology.fabric import Fabric
from hopsight.wire.probe import ACK, RST

Entry = tuple[str, str]  # a switch, and its neighbour on that port


def uncopied_entries(fabric: Fabric, prober: str, probes: Iterable[Probe]) -> dict[Entry, list[Probe]]:
    """The answered probes that entered by each port at which none was copied."""
    tried, copied = defaultdict[Entry, list[Probe]](list), set[Entry]()
    for probe in probes:
        if probe.answer and probe.answer_dscp == probe.dscps[0] and (found := _entry_of(fabric, prober, probe)):
            entry, is_copied = found
            tried[entry].append(probe)
            copied.update([entry] * is_copied)
    return {entry: through for entry, through in tried.items() if entry not in copied}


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
