"""What the steady probes for a promise cost: packets, copies, bandwidth and machines."""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.plan import ROUTES, Plan
from hopsight.prober.watch import WATCH_S, WatchPlanner
from hopsight.site import Site
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_NONE
from hopsight.topology.routes import LENGTH
from hopsight.wire.probe import IP_BYTES, MTU, TCP_BYTES

FRAME_BYTES, SHORTEST_FRAME_BYTES = 38, 84  # Ethernet's header, checksum, preamble and gap; the least on a wire
ERSPAN_BYTES = 62  # a copy's outer IP, GRE and type III headers, and the mirrored frame's own header
# What one process is given, at about two thirds of a core on UDP trains (docs/sizing.md).
PROBES_PER_PROBER, COPIES_PER_ANALYZER = 4_000_000, 2_500_000


@dataclass(frozen=True)
class Costs:
    """Rates are a second. Focus comes on top, within its allowance."""

    switches: int
    nics: int
    needed_through_a_switch: int
    census: int
    scouts: int
    tours: int
    focus_allowance: int
    copies: int
    probe_gbit: float
    copy_gbit: float
    probers: int  # with one to spare
    analyzers: int
    tor_floor: float  # the least loss that the worst watched ToR would be alerted for in time


def costs_of(site: Site) -> Costs:
    fabric, rates, tours = site.fabric, site.rates, site.tours.table
    planner = WatchPlanner(fabric, site.tours, rates)
    plan = Plan(0, 0, planner.segments(0, 1, np.zeros(len(fabric)), math.inf, 1.0))
    rows = plan.segments
    rate, is_tour = rows["count"] / WATCH_S, rows["kind"] == ROUTES
    layers = np.array([tours[row["first"] :][: row["span"], LENGTH].mean() for row in rows]) * is_tour
    size = np.minimum(IP_BYTES * (1 + layers) + TCP_BYTES + rows["payload"], MTU)

    by_level = [fabric.level == level for level in range(fabric.levels)]
    each_way = sum(np.mean((fabric.erspan[at] > 0) * (1 + (fabric.egress[at] == EGRESS_ALL))) for at in by_level)
    out, back = (
        each_way + np.mean(~np.isin(fabric.egress[by_level[end]], (EGRESS_NONE, EGRESS_ALL))) for end in (-1, 0)
    )
    marked = rate * rows["marked"]
    probe_copies, reply_copies = (
        marked * np.where(is_tour, layers * each_way / fabric.levels, out),
        marked * back * ~is_tour,
    )
    copies, overhead = probe_copies.sum() + reply_copies.sum(), ERSPAN_BYTES + FRAME_BYTES
    copy_bytes = probe_copies @ (size + overhead) + reply_copies.sum() * (IP_BYTES + TCP_BYTES + overhead)
    census = rates.census * len(fabric.nic_address)
    return Costs(
        switches=len(fabric),
        nics=len(fabric.nic_address),
        needed_through_a_switch=round(rates.needed),
        census=round(census),
        scouts=round(rates.scouts * (len(fabric) - fabric.first_tor)),
        tours=round(rate[is_tour].sum()),
        focus_allowance=round(rates.focus),
        copies=round(copies),
        probe_gbit=round(rate @ np.maximum(size + FRAME_BYTES, SHORTEST_FRAME_BYTES) * 8e-9, 2),
        copy_gbit=round(copy_bytes * 8e-9, 2),
        probers=math.ceil(rate.sum() / PROBES_PER_PROBER) + 1,
        analyzers=math.ceil(copies / COPIES_PER_ANALYZER) + 1,
        tor_floor=min(1.0, site.promise.loss * rates.needed / rates.rack_rate(np.diff(fabric.rack_start)).min()),
    )
