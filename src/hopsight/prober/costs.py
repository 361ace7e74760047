"""What the steady probes for a promise cost: packets, copies, bandwidth and machines."""

import math
from dataclasses import dataclass
from random import Random

import numpy as np

from hopsight.plan.rounds import NICS, RACKS, SWITCHES, Avoided, Plan
from hopsight.plan.site import Site
from hopsight.prober.baseline import BASELINE_S, BaselinePlanner
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_NONE
from hopsight.wire.probe import IP_BYTES, TCP_BYTES

FRAME_BYTES, SHORTEST_FRAME_BYTES = 38, 84  # Ethernet's header, checksum, preamble and gap; the least on a wire
ERSPAN_BYTES = 62  # a copy's outer IP, GRE and type III headers, and the mirrored frame's own header
# What one process is given, on UDP trains (docs/sizing.md).
PROBES_PER_PROBER, COPIES_PER_ANALYZER = 3_500_000, 1_600_000


@dataclass(frozen=True)
class Costs:
    """Rates are a second. Follow-up comes on top, within its allowance."""

    switches: int
    nics: int
    needed_through_a_switch: int
    mirrored_to_hosts: int
    unmirrored_to_hosts: int
    loopbacks: int
    follow_up_allowance: int
    copies: int
    probe_gbit: float
    copy_gbit: float
    probers: int  # with one to spare
    analyzers: int
    tor_floor: float  # the least loss that the least probed ToR would be alerted for in time


def costs_of(site: Site) -> Costs:
    fabric, rates, planner = site.fabric, site.rates, BaselinePlanner(site, Random(0))
    plan = Plan(0, planner.segments(0, 1, Avoided(), 1.0))
    rows, rate = plan.segments, plan.counts / BASELINE_S
    firsts = plan.probes(site.routing, np.cumsum(plan.counts) - plan.counts)  # a segment's probes are all one size
    is_loopback, layers = rows["kind"] == SWITCHES, firsts["hops"].astype(int)
    size = IP_BYTES * (1 + layers) + TCP_BYTES + firsts["payload"]

    by_level = [fabric.level == level for level in range(fabric.levels)]
    each_way = sum(np.mean((fabric.erspan[at] > 0) * (1 + (fabric.egress[at] == EGRESS_ALL))) for at in by_level)
    out, back = (
        each_way + np.mean(~np.isin(fabric.egress[by_level[end]], (EGRESS_NONE, EGRESS_ALL))) for end in (-1, 0)
    )
    marked = rate * rows["marked"]
    probe_copies, reply_copies = (
        marked * np.where(is_loopback, layers * each_way / fabric.levels, out),
        marked * back * ~is_loopback,
    )
    copies, overhead = probe_copies.sum() + reply_copies.sum(), ERSPAN_BYTES + FRAME_BYTES
    copy_bytes = probe_copies @ (size + overhead) + reply_copies.sum() * (IP_BYTES + TCP_BYTES + overhead)
    to_a_rack = ((planner.nic_rate - rates.census) * np.diff(fabric.rack_start)).min() / site.classes
    return Costs(
        switches=len(fabric),
        nics=len(fabric.nic_address),
        needed_through_a_switch=round(rates.needed),
        mirrored_to_hosts=round(rate[rows["kind"] == NICS].sum()),
        unmirrored_to_hosts=round(rate[rows["kind"] == RACKS].sum()),
        loopbacks=round(rate[is_loopback].sum()),
        follow_up_allowance=round(rates.follow_up),
        copies=round(copies),
        probe_gbit=round(float(rate @ np.maximum(size + FRAME_BYTES, SHORTEST_FRAME_BYTES)) * 8e-9, 2),
        copy_gbit=round(float(copy_bytes) * 8e-9, 2),
        probers=math.ceil(rate.sum() / PROBES_PER_PROBER) + 1,
        analyzers=math.ceil(copies / COPIES_PER_ANALYZER) + 1,
        tor_floor=min(1.0, site.promise.loss * rates.needed / max(float(to_a_rack), 1e-9)),
    )
