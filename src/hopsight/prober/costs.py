"""What the steady probes for a promise cost: packets, copies, bandwidth, cores and storage."""

import math
from dataclasses import dataclass
from random import Random
from typing import NamedTuple

import numpy as np

from hopsight.cluster.holders import localizers_each
from hopsight.plan.rates import CORE_RATE, FOLLOW_UP_SHARE, large_per_second, plan_rates
from hopsight.plan.rounds import NICS, OVER_IPV6, RACKS, SEGMENT, SWITCHES, Avoided, Plan, join, segment
from hopsight.plan.site import Site
from hopsight.prober.baseline import BASELINE_S, BaselinePlanner
from hopsight.prober.side_links import side_rate
from hopsight.topology.domains import Domain, domains_of
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_NONE, Fabric
from hopsight.topology.graph import side_ports
from hopsight.topology.multipath import Multipath
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.layout import IPV4, IPV6
from hopsight.wire.probe import TCP_BYTES

FRAME_BYTES, SHORTEST_FRAME_BYTES = 38, 84  # Ethernet's header, checksum, preamble and gap; the least on a wire
ERSPAN_BYTES = 62  # a copy's outer IP, GRE and type III headers, and the mirrored frame's own header
DAY_S = 86_400

# All these are measured, and docs/sizing.md says how.
PROBES_PER_PROBER, COPIES_PER_ANALYZER = 3_500_000, 1_600_000  # steady; that leaves a process room for follow-up
PROBE_S, COPY_S = 165e-9, 250e-9  # of CPU, on shared rings
VETH_PROBE_S, VETH_COPY_S = 1800e-9, 1400e-9  # more, where the kernel copies each packet
PROCESS_CORES, LOCALIZER_CORES, LEDGER_CORES = 0.25, 0.35, 1.1  # the last is for the stores and the api nodes together
ARCHIVED_BYTES_PER_PROBER, ARCHIVED_BYTES_UNANSWERED, ARCHIVED_BYTES_FOLLOW_UP = 1000, 1.25, 0.2  # the first, a second
UNANSWERED_SHARE = 0.01  # chosen: of the probes, for hosts that are off or stalled


@dataclass(frozen=True)
class MirrorLoad:
    """Copies a second from one switch of a tier."""

    tier: str
    steady: int  # from the busiest
    peak: int | None  # the highest of their limits, which their policers keep; None if one has no limit
    least_spare: int | None  # that a limit leaves for follow-up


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
    copies: int  # while no probe and no copy is lost
    most_copies: int  # with the whole allowance of follow-up spent on the probes that are copied most
    probe_gbit: float
    copy_gbit: float
    probers: int  # with one to spare in each fabric
    analyzers: int
    tor_floor: float  # the least loss that the least probed ToR would be alerted for in time
    classes: int
    probers_listed: int  # in the topology
    large_share: float  # of the large probes that the promise needs, those that fit under the caps
    prober_gbit: float  # out of the busiest of those probers
    host_probes: int  # for the busiest host
    host_mbit: float
    nic_cap: int
    prober_cores: float
    analyzer_cores: float
    copying_cores: float  # more for the two, on interfaces without zero-copy
    localizers: int
    other_cores: float  # theirs, the stores' and the api nodes'
    archive_gb_a_day: float
    most_archive_gb_a_day: float  # with the whole allowance of follow-up spent
    mirrors: list[MirrorLoad]  # for each tier


class _Steady(NamedTuple):
    """One domain's steady probes, as if a single prober sent them."""

    domain: Domain
    site: Site
    plan: Plan
    to_racks: np.ndarray  # unmarked probes a second in each class, for each of its racks that has hosts


def _steady(site: Site, domain: Domain) -> _Steady:
    site, racks = site.seen_by(prober := site.fabric.prober_names.index(domain.probers[0])), list(domain.racks)
    planner, sizes = BaselinePlanner(site, Random(0), prober), np.diff(site.fabric.rack_start)[racks]
    rows, ports = planner.segments(0, 1, Avoided(), 1.0, racks=domain.racks), side_ports(site.graph)
    sideways = [
        segment(
            SWITCHES,
            site.graph.owner[port],
            BASELINE_S * site.classes * side_rate(site),
            marked=False,
            large=True,
            via=port,
        )
        for port in ports[domain.has_switch[site.graph.owner[ports]]]
    ]
    to_racks = ((planner.nic_rate[racks] - site.rates.census) * sizes)[sizes > 0] / site.classes
    return _Steady(domain, site, Plan(0, join([rows, np.array(sideways, SEGMENT)])), to_racks)


def _probers_for_promise(site: Site, domain: Domain) -> int:
    """How many probers the promise needs. The planned rates are cut to fit the probers that there are, so they do not
    show how many it would take."""
    probing, racks = site.probing, len(domain.racks)
    uncapped = probing.model_copy(update={"max_rate": 10**15, "max_gbit": 10**15, "headroom": 1})
    rates = plan_rates(site.promise, uncapped, site.fabric, domain)
    large = site.classes * (rates.large * racks + rates.large_loopbacks)
    probes = large + rates.census * domain.has_switch[site.fabric.nic_switch].sum()
    return math.ceil(
        max(large / large_per_second(probing), probes / ((1 - FOLLOW_UP_SHARE) * min(probing.max_rate, CORE_RATE)))
    )


def _to_busiest_host(fabric: Fabric, rows: np.ndarray, amounts: np.ndarray) -> float:
    """The most that any one host gets. Each segment's amount is spread evenly over its NICs, or over its racks and then
    over the NICs of each."""
    sizes = np.diff(fabric.rack_start)
    by_kind = {NICS: np.zeros(sizes.sum()), RACKS: np.zeros(len(sizes))}
    for (kind, first, span), amount in zip(rows[["kind", "first", "span"]].tolist(), amounts, strict=True):
        if kind in by_kind:
            by_kind[kind][first : first + span] += amount / span
    to_nics = by_kind[NICS] + np.repeat(by_kind[RACKS] / sizes.clip(1), sizes)
    return float(np.bincount(np.unique(fabric.nic_host, return_inverse=True)[1], to_nics).max(initial=0))


def _mirror_loads(site: Site) -> list[MirrorLoad]:
    """Each tier's steady copies beside its mirrors' limit. The census crosses a switch down and back. The mirror tests
    are few, and are counted as if they went with it."""
    fabric, rates, sizes = site.fabric, site.rates, np.diff(site.fabric.rack_start)
    crossing = Multipath(fabric).spread(rates.census * sizes + rates.mirror_tests * len(fabric) / max(len(sizes), 1))
    steady = crossing * (2 + (fabric.egress != EGRESS_NONE) + (fabric.egress == EGRESS_ALL))
    tiers, loads = np.array(fabric.tiers), []
    for tier in dict.fromkeys(tiers[fabric.erspan > 0].tolist()):
        is_in = (tiers == tier) & (fabric.erspan > 0)
        limits = fabric.stated_limits[is_in]
        spare = round((limits - steady[is_in])[limits > 0].min()) if limits.any() else None
        loads.append(MirrorLoad(tier, round(steady[is_in].max()), int(limits.max()) if limits.all() else None, spare))
    return loads


def costs_of(site: Site, analyzers_listed: int = 0) -> Costs:
    """The cores are for the topology's probers, and for the analyzers that are listed, or else needed."""
    fabric, rates, parts = site.fabric, site.rates, [_steady(site, domain) for domain in domains_of(site.fabric)]
    plan = Plan(0, join([part.plan.segments for part in parts]))
    part_of = np.repeat(np.arange(len(parts)), [len(part.plan.segments) for part in parts])
    rows, rate = plan.segments, plan.counts / BASELINE_S
    rows["dscp"] = np.array(site.dscps)[rows["traffic"], rows["marked"]]
    header = np.where(rows["dscp"] >= OVER_IPV6, IPV6.header_bytes, IPV4.header_bytes)
    firsts = plan.probes(site.routing, np.cumsum(plan.counts) - plan.counts)  # a segment's probes are all one size
    is_loopback, layers = rows["kind"] == SWITCHES, firsts["hops"].astype(int)
    size = header * (1 + layers) + TCP_BYTES + firsts["payload"]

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
    copy_bytes = probe_copies @ (size + overhead) + reply_copies @ (header + TCP_BYTES + overhead)
    to_a_rack = min(part.to_racks.min() if len(part.to_racks) else part.site.rates.large for part in parts)
    follow_up, large = sum(it.site.rates.follow_up for it in parts), min(it.site.rates.large for it in parts)
    needed = (
        max(math.ceil(sent / PROBES_PER_PROBER), _probers_for_promise(part.site, part.domain)) + 1
        for part, sent in zip(parts, np.bincount(part_of, rate), strict=True)
    )
    probes, probers = float(rate.sum()), len(fabric.prober_names)
    bits = 8 * rate * np.maximum(size + FRAME_BYTES, SHORTEST_FRAME_BYTES)
    analyzers_needed = math.ceil(copies / COPIES_PER_ANALYZER) + 1
    analyzers = analyzers_listed or analyzers_needed
    localizers = analyzers * localizers_each(len(fabric), site.probing.cell_size, analyzers)
    archived = ARCHIVED_BYTES_PER_PROBER * probers + ARCHIVED_BYTES_UNANSWERED * UNANSWERED_SHARE * probes
    return Costs(
        switches=len(fabric),
        nics=len(fabric.nic_address),
        needed_through_a_switch=round(rates.needed),
        mirrored_to_hosts=round(rate[rows["kind"] == NICS].sum()),
        unmirrored_to_hosts=round(rate[rows["kind"] == RACKS].sum()),
        loopbacks=round(rate[is_loopback].sum()),
        follow_up_allowance=round(follow_up),
        copies=round(copies),
        most_copies=round(copies + follow_up * MAX_HOPS * (1 + (fabric.egress != EGRESS_NONE).any())),
        probe_gbit=round(float(bits.sum()) / 1e9, 2),
        copy_gbit=round(float(copy_bytes) * 8e-9, 2),
        probers=sum(needed),
        analyzers=analyzers_needed,
        tor_floor=min(1.0, site.promise.loss * rates.needed / max(float(to_a_rack), 1e-9)),
        classes=site.classes,
        probers_listed=probers,
        large_share=round(min(1.0, large / rates.needed), 2),
        prober_gbit=round(
            float((np.bincount(part_of, bits) / [len(it.domain.probers) for it in parts]).max()) / 1e9, 2
        ),
        host_probes=round(_to_busiest_host(fabric, rows, rate)),
        host_mbit=round(_to_busiest_host(fabric, rows, bits) / 1e6, 2),
        nic_cap=site.probing.nic_cap,
        prober_cores=round(PROCESS_CORES * probers + PROBE_S * probes, 1),
        analyzer_cores=round(PROCESS_CORES * analyzers + COPY_S * float(copies), 1),
        copying_cores=round(VETH_PROBE_S * probes + VETH_COPY_S * float(copies), 1),
        localizers=localizers,
        other_cores=round(LOCALIZER_CORES * localizers + LEDGER_CORES, 1),
        archive_gb_a_day=round(archived * DAY_S / 1e9, 1),
        most_archive_gb_a_day=round((archived + ARCHIVED_BYTES_FOLLOW_UP * follow_up) * DAY_S / 1e9, 1),
        mirrors=_mirror_loads(site),
    )
