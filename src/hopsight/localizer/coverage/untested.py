"""What the probes do not test. Some of it no probe can, and a view lists that. The rest lies beside a faulty switch,
which loopbacks go round, and the switches that it concerns are not called healthy."""

from collections.abc import Iterable

import numpy as np

from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.tuning import LOUD
from hopsight.plan.classes import parts_of, unprobed_families
from hopsight.plan.rounds import Avoided
from hopsight.plan.site import Site
from hopsight.prober.small_racks import caveat, small_racks
from hopsight.topology.addresses import families_of
from hopsight.topology.graph import NONE, UPPER, ports_of
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.layout import LAYOUTS
from hopsight.wire.probe import MTU

MOST_SPARED_SHARE = 0.25  # chosen: of a line chip's ports on one side; the others still bring it most of its probes
OVERLOADED = "loss that is due only a warning, while a localizer is short of CPU"
UNVISITED = "east-west traffic, and large packets on their way up, at and beside switches that loopbacks cannot visit"


def sentences(evidence: Evidence, is_overloaded: bool) -> list[str]:
    """A view's `untested`."""
    site, fabric, probed = evidence.site, evidence.site.fabric, families_of(evidence.site.fabric)
    queues = {parts_of(name)[0] or f"that of DSCP {it.dscp}": None for name, it in site.probing.classes.items()}
    smallest = MTU - LAYOUTS[max(probed)].header_bytes * MAX_HOPS
    always = [
        "traffic between the hosts of one rack",
        "large packets as they enter a ToR from a host, since a reset is small",
        f"loss between switches that spares packets of {smallest:,} bytes, since loopbacks shrink",
        "loss on one link that is under its lower switch's floor times that switch's uplinks, or if that has no floor",
        "the ports of hosts that are off, and links that are shut",
        f"classes of traffic other than {', '.join(queues)}",
    ]
    if len(small_racks(fabric, site.promise, site.probing)):
        always.append(caveat(site.promise, site.probing))
    always += [f"IPv{it}, in which some prober has no address" for it in unprobed_families(fabric)]
    return always + [OVERLOADED] * is_overloaded + [UNVISITED] * (not evidence.can_loop.all())


def masked(evidence: Evidence, avoided: Avoided, now: float) -> list[int]:
    """The switches that a loud neighbour keeps from being tested in full. Beside a switch that drops many probes, a
    line chip may get none. And if loopbacks go round that switch, none crosses those above it on the way from there."""
    site, faults = evidence.site, evidence.known.faults
    is_loud = (faults["rate"] > LOUD) & (faults["port"] == NONE) & (faults["pattern"] != QUEUE) & ~evidence.is_dead(now)
    loud = np.flatnonzero(is_loud).tolist()
    above = _neighbours(site, set(loud).intersection(avoided.switches), UPPER)
    return [*above, *_with_chips(site, _neighbours(site, loud))]


def with_unreached_chips(site: Site, spared: tuple[int, ...]) -> list[int]:
    """The switches with a line chip that the baseline may seldom cross, since it goes round those neighbours."""
    graph = site.graph
    if not (beside := _with_chips(site, _neighbours(site, spared))):
        return []
    ports = np.concatenate([ports_of(graph, node) for node in beside])
    sides = np.searchsorted(graph.sides, ports, "right")
    parts = np.unique(sides * (int(graph.chip.max()) + 1) + graph.chip[ports], return_inverse=True)[1]
    shares = np.bincount(parts, np.isin(graph.peer[ports], spared)) / np.bincount(parts)
    return list(np.unique(graph.owner[ports[shares[parts] > MOST_SPARED_SHARE]]).tolist())


def _neighbours(site: Site, nodes: Iterable[int], side: int | None = None) -> set[int]:
    """The switches next to those nodes."""
    peers = (peer for node in nodes for peer in site.graph.peer[ports_of(site.graph, node, side)].tolist())
    return {peer for peer in peers if peer < len(site.fabric)}


def _with_chips(site: Site, switches: Iterable[int]) -> list[int]:
    return [switch for switch in switches if site.graph.chip[ports_of(site.graph, switch)].any()]
