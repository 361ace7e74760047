"""Notices: each is true of the scenario, and each lasting condition of sound gear gets one in time."""

from collections import defaultdict
from collections.abc import Iterator
from itertools import groupby
from operator import itemgetter
from typing import Any, NamedTuple

import numpy as np

from hopsight_lab.checks.downtime import Downtime
from hopsight_lab.checks.either import TOGETHER_S, is_total, twins_of
from hopsight_lab.checks.limits import CRITICAL_RATE, EDGE_S, NOTICE_S
from hopsight_lab.network.churn import listed_elsewhere
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import Episode, Fault, Record

Notice = tuple[str, str]  # its kind and switch

HOSTS_LOSE = ("host_off", "host_down", "host_stall", "host_policer", "host_firewall")
NOTICE_OF = {
    "host_off": "hosts_off",
    "link_down": "link_shut",
    "switch_off": "unreachable",
    "maintenance": "maintenance",
    "decap_limit": "decap_limited",
}
LATE = ["hosts_overloaded", "slow_replies"]
LONG_QUEUE_MS = 5  # a prober gives a reply at least this long
MOST = 0.5  # a port that drops more than this may be taken for a silent host


class Owed(NamedTuple):
    what: str
    start: float
    end: float
    any_of: set[Notice]


def notices_true(record: Record) -> Iterator[str]:
    downtime, false_at = Downtime(record), defaultdict[Notice, list[float]](list)
    spans = defaultdict[Notice, list[tuple[float, float]]](list)
    for episode in record.episodes:
        is_asked_for = episode.spec.kind == "maintenance"  # and may show before it is confirmed
        start = min(episode.start, episode.spec.at) if is_asked_for else episode.start
        made_true = (_plainly_true if record.is_strict else _made_true)(record, episode)
        for notice in made_true | ({("blind", "")} if _stops_all_probes(record, episode) else set()):
            spans[notice].append((start, downtime.news_until(episode.end)))
    for notice, start, end in _for_unlisted_faults(record):
        spans[notice].append((start, downtime.news_until(end)))
    for tor, start, end in listed_elsewhere(record.scenario):
        spans["host_moved", tor].append((start, downtime.news_until(end)))
    always = {("host_moved", tor) for tor in record.misplaced_racks}
    always |= {(kind, tor) for kind in LATE for tor in record.layout.tiers["tor"] if record.scenario.noise.busy_hosts}
    for reading in record.coverage:
        for notice in sorted(reading.notices - always):
            now = reading.seen_at
            if now >= 0 and not any(start <= now and reading.asked_at <= end for start, end in spans[notice]):
                false_at[notice].append(now)
    for (kind, switch), times in false_at.items():
        yield f"`{kind}` at {switch or 'no switch'} has no cause, from {times[0]:.0f} s to {times[-1]:.0f} s"


def notices_in_time(record: Record) -> Iterator[str]:
    downtime = Downtime(record)
    for owed in _owed(record):
        if (due := downtime.deadline(owed.start, NOTICE_S)) > owed.end and not record.is_strict:
            continue
        seen = (r.seen_at for r in record.coverage if r.seen_at >= owed.start and r.notices & owed.any_of)
        first = next(seen, None)
        # The notice may have come at any time since the reading before.
        if first is None or first >= due + record.slack(EDGE_S):
            wanted = " or ".join(f"`{kind}` at {switch}" for kind, switch in sorted(owed.any_of))
            when = "never" if first is None else f"after {first - owed.start:.0f} s"
            yield f"{wanted} came {when}, for {owed.what}"


def _for_unlisted_faults(record: Record) -> Iterator[tuple[Notice, float, float]]:
    """While a faulty switch is missing from the topology, its loss can be put only near its twins."""
    for fault in record.faults:
        listings = ((fault.spec.switch in reading.unlisted, reading.seen_at) for reading in record.coverage)
        for lacks, readings in groupby(listings, itemgetter(0)):
            times = [seen_at for _, seen_at in readings]
            if lacks and (start := max(times[0], fault.start)) <= (end := min(times[-1], fault.end)):
                yield from ((("ambiguous_loss", twin), start, end) for twin in twins_of(record, fault.spec.switch))


def _may_blind(record: Record, failure: Episode[Any]) -> bool:
    """Whether a failure of nodes can leave switches unwatched. That of probers does only if it leaves some fabric with
    none."""
    if not all(node.startswith("prober") for node in failure.nodes):
        return True
    meanwhile = [it for it in record.episodes if it.start < failure.end and failure.start < it.end]
    out = {node for it in meanwhile for node in it.nodes}
    out |= {it.spec.prober for it in meanwhile if it.spec.kind == "prober_loss" and it.spec.rate == 1}
    everywhere = [name for name in record.scenario.cluster.names() if name.startswith("prober")]
    return any(out.issuperset(probers) for probers in (everywhere, *(own for own, _ in record.layout.fabrics)))


def _made_true(record: Record, episode: Episode[Any]) -> set[Notice]:
    spec, layout = episode.spec, record.layout
    if episode.nodes:  # a prober that is cut off from the fabric loses every probe
        cut = episode.nodes if spec.kind == "cut" and spec.peers == "lab" else ()
        losing = {("prober_loss", node) for node in cut if node.startswith("prober")}
        return losing | ({("blind", "")} if _may_blind(record, episode) else set())
    if _stops_all_copies(record, episode):
        return {("blind", "")}
    if spec.kind == "prober_loss":
        return {("prober_loss", spec.prober)}
    own = [NOTICE_OF[spec.kind]] if spec.kind in NOTICE_OF else []
    beside = []
    if spec.kind in HOSTS_LOSE:
        own += ["hosts_silent", "last_hop_loss"] + LATE * (spec.kind in ("host_stall", "host_policer"))
        own += ["host_port_silent"] * (spec.kind == "host_firewall" and _spares_other_ports(record, episode))
        own += ["hosts_off"] * (
            spec.kind in ("host_down", "host_firewall") and not record.scenario.fabric.mirror_egress
        )
    elif spec.kind == "switch_off":
        own, beside = [*own, "hosts_silent"], ["link_shut"]
    elif episode in record.alertable:
        own, beside = ["last_hop_loss"], ["unobserved_loss", "ambiguous_loss"]
        if spec.kind != "congestion" and _silences_hosts(record, episode):
            own += ["hosts_off", "hosts_silent", "host_port_silent"]
    near = layout.around(episode.switches) if beside else ()
    notices = {(kind, end) for kind in own for end in (episode.ends if spec.kind == "link_down" else episode.switches)}
    notices |= {(kind, switch) for kind in beside for switch in near}
    notices |= {("unreachable", switch) for switch in _cut_off_by(record, episode)}
    if episode in record.faults and is_total(episode):
        notices |= {("ambiguous_loss", twin) for twin in _twins_that_are_off(record, episode)}
    if spec.kind == "congestion" and spec.queue_ms >= LONG_QUEUE_MS:
        behind = episode.switches.union(*map(layout.below, episode.switches))
        notices |= {("slow_replies", tor) for tor in behind.intersection(layout.tiers["tor"])}
    if spec.kind == "pfc_storm":
        notices |= {("slow_replies", tor) for tor in layout.held_by(spec).intersection(layout.tiers["tor"])}
    if (episode in record.faults or spec.kind == "switch_off") and spec.switch in layout.only_switch_of:
        # The notice names that switch too, or says only that no reply reaches the prober.
        notices.add(("prober_loss", layout.only_switch_of[spec.switch]))
    return notices | ({("prober_loss", spec.peer)} if layout.tier_of(episode.peer or "") == "prober" else set())


def _plainly_true(record: Record, episode: Episode[Any]) -> set[Notice]:
    """Leaves out what an event can only be mistaken for. What befalls every rack excuses no loss or silence."""
    kind, own = episode.spec.kind, episode.switches
    singled_out = frozenset() if own >= {*record.layout.tiers["tor"]} else own
    only_at = {
        "hosts_off": _where_it_dropped(record, episode) if kind == "host_off" else (),
        "hosts_silent": singled_out if kind in (*HOSTS_LOSE, "switch_down") else (),
        "last_hop_loss": singled_out if kind != "host_off" else (),
        "unobserved_loss": own if kind != "congestion" else (),
        "ambiguous_loss": record.layout.number if kind != "congestion" else (),
    }
    return {(told, at) for told, at in _made_true(record, episode) if told not in only_at or at in only_at[told]}


def _cut_off_by(record: Record, episode: Episode[Any]) -> set[str]:
    """The switches that an event cuts off, besides one that is off: one whose last uplink it shuts; and what it keeps
    every loopback from passing, if no host is below that. A link counts as its upper end."""
    layout, spec = record.layout, episode.spec
    stops_all = spec.kind == "link_down" or (episode in record.faults and is_total(episode))
    if not stops_all and not (spec.kind == "decap_limit" and spec.per_second == 0):
        return set()
    if len(ends := sorted(episode.ends & layout.number.keys(), key=layout.number.__getitem__)) != 2 or not episode.peer:
        return set(filter(layout.is_hostless, episode.switches))
    upper, lower = ends
    if layout.are_side_by_side(upper, lower):  # no routed probe takes such a link
        return {upper}
    meanwhile = [
        e for e in record.of_kind("link_down", "switch_off") if e.start < episode.end and episode.start < e.end
    ]
    gone = {end for e in meanwhile if e.spec.kind == "switch_off" or lower in e.ends for end in e.ends} | {upper}
    is_last = all(near in gone for near in layout.neighbours(lower) if layout.number[near] < layout.number[lower])
    is_hostless = layout.is_hostless(lower)
    return {*[upper] * is_hostless, *[lower] * (is_last and (is_hostless or spec.kind == "link_down"))}


def _where_it_dropped(record: Record, episode: Episode[Any]) -> list[str]:
    numbers = np.unique(record.wire.switch[record.wire.harmed & (record.wire.event == episode.index)])
    return [record.layout.switches[number] for number in numbers]


def _twins_that_are_off(record: Record, fault: Fault) -> set[str]:
    """The switches that share a dead one's traffic, and went off as it stopped. Nothing shows which of them is the dead
    one."""
    off = record.of_kind("switch_off")
    off_then = {name for other in off if abs(other.start - fault.start) <= TOGETHER_S for name in other.switches}
    return off_then & twins_of(record, fault.spec.switch)


def _spares_other_ports(record: Record, firewall: Episode[Any]) -> bool:
    """Whether some host behind a rack's firewall has a port outside it. A rack's firewall is on the NICs under that
    ToR, and a server may have another elsewhere."""
    racks = ({*record.layout.racks_of(host)} for host in topology_of(record.scenario).hosts)
    return any(firewall.spec.rack in each and len(each) > 1 for each in racks)


def _stops_all_copies(record: Record, episode: Episode[Any]) -> bool:
    return episode in record.mirrors_off and episode.switches | record.layout.unmirrored == {*record.layout.switches}


def _stops_all_probes(record: Record, episode: Episode[Any]) -> bool:
    """Whether, with the like events of the same time, it takes everything at every top switch or at every prober."""
    stops: list[Episode[Any]] = [it for it in record.faults if is_total(it) and not it.peer and it.spec.chip is None]
    stops = [it for it in stops if it.spec.direction != "across"]
    stops += [it for it in record.of_kind("prober_loss") if it.spec.rate == 1]
    meanwhile = [it for it in stops if it.start < episode.end and episode.start < it.end]
    tops_left = {*next(iter(record.layout.tiers.values()))}.difference(*(it.switches for it in meanwhile))
    probers = {it.spec.prober for it in meanwhile if it.spec.kind == "prober_loss"}
    return episode in meanwhile and (not tops_left or len(probers) == record.scenario.cluster.probers)


def _silences_hosts(record: Record, fault: Fault) -> bool:
    faces_hosts = fault.on_host_port or not fault.peer
    return record.layout.tier_of(fault.spec.switch) == "tor" and fault.spec.rate > MOST and faces_hosts


def _owed(record: Record) -> Iterator[Owed]:
    for mistake in record.scenario.topology_mistakes:
        racks = {*record.layout.racks_of(mistake.name)} ^ {*record.layout.racks_of(mistake.other)}
        if racks and not all(_is_obscured(record, {rack}, 0) for rack in racks):
            what = f"the swap of {mistake.name} and {mistake.other}"
            yield Owed(what, 0, record.scenario.duration, {("host_moved", rack) for rack in racks})
    for episode in record.episodes:
        for any_of in _owed_for(record, episode):
            yield Owed(str(episode), episode.start, episode.end, any_of)


def _owed_for(record: Record, episode: Episode[Any]) -> Iterator[set[Notice]]:
    spec = episode.spec

    def is_in_view(*switches: str) -> bool:
        """Whether nothing else hides the event at those switches. In a strict record, an event at one named place is
        owed its notice whatever else happens there."""
        return (record.is_strict and len(episode.switches) == 1) or not _is_obscured(record, {*switches}, episode.start)

    if spec.kind == "maintenance":
        yield {("maintenance", spec.switch)}
    elif spec.kind == "host_off":
        # The lab chooses which hosts. Without egress copies, a host that is off looks like any silent one.
        kinds = ["hosts_off"] + ["hosts_silent"] * (not record.scenario.fabric.mirror_egress)
        for tor in filter(is_in_view, _where_it_dropped(record, episode)):
            yield {(kind, tor) for kind in kinds}
    elif record.scenario.probe_budget:
        return  # the rest take more probes than the base load
    elif spec.kind == "switch_off":
        yield {("unreachable", spec.switch), ("maintenance", spec.switch)}
    elif spec.kind == "link_down" and is_in_view(*episode.ends):
        is_unrouted = any(map(record.layout.is_hostless, episode.ends))
        kind = "unreachable" if is_unrouted or record.layout.are_side_by_side(spec.switch, spec.peer) else "link_shut"
        yield {(kind, end) for end in episode.ends}
    elif spec.kind == "decap_limit" and spec.per_second == 0:
        for switch in filter(is_in_view, sorted(episode.switches)):
            yield {("unreachable" if record.layout.is_hostless(switch) else "decap_limited", switch)}
    elif spec.kind == "prober_loss" and spec.rate >= CRITICAL_RATE and record.scenario.cluster.probers > 1:
        yield {("prober_loss", spec.prober)}


def _is_obscured(record: Record, switches: set[str], start: float) -> bool:
    """Whether one of them is away, faulty or without a sound mirror in the time allowed for a notice."""
    trouble = record.faults + record.mirror_trouble + record.of_kind("switch_off", "maintenance")
    meanwhile = (other for other in trouble if other.start < start + NOTICE_S and start < other.end)
    return bool(switches & record.layout.unmirrored) or any(switches & other.switches for other in meanwhile)
