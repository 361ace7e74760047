"""Finds where two causes bring the same packets. `localizer/inference/causes.py` has the words for them.

`of_proof` is for a fault that has been proved at one switch. `Stopped` finds those that no proof can put on any one.
"""

from collections.abc import Iterator
from itertools import compress

import numpy as np

from hopsight.base.records import Either
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.cuts import LEAST_PROBES, LISTED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN, take
from hopsight.localizer.evidence.other_ways import without_guesses
from hopsight.localizer.inference import causes
from hopsight.localizer.inference.causes import Group
from hopsight.localizer.inference.neighbours import could_lose, hidden_links
from hopsight.localizer.inference.own_switches import stopped_with_probers
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE, QUEUE
from hopsight.localizer.tuning import ACTIVE_S, LOUD, PRECISE_ODDS, SHUT_S, SILENT_S
from hopsight.topology.domains import domain_at
from hopsight.topology.graph import LOWER, NONE, UPPER, ports_of, side_of

COUNTED_S = 2.0  # measured: by then the count of losses has mostly shown if two twins are both dead
ROUGHLY_ALL = 0.25  # measured: a count that began before a switch stopped may put its loss this low


def of_proof(evidence: Evidence, fault: np.void, rows: np.ndarray, hops: np.ndarray, now: float) -> Either | None:
    """The causes that fit a proved fault alike; None if the packets show which it is. `rows` are the losses that the
    alert lists, each lost at one of `hops`."""
    site, graph, port = evidence.site, evidence.site.graph, int(fault["port"])
    if fault["pattern"] == QUEUE or (rows["loss"]["flags"] & CORRUPTED).any():
        return None
    is_link = port != NONE and graph.far_port[port] != NONE
    uplink = NONE if not is_link else port if side_of(graph, port) == UPPER else int(graph.far_port[port])
    node = int(graph.owner[uplink] if is_link else fault["node"])
    if node >= len(site.fabric):
        return None
    if fault["rate"] > ROUGHLY_ALL:
        either = _of_total_loss(evidence, node, now)
        is_missed = node >= site.fabric.first_tor and evidence.is_missed[node]
        is_unreached = (is_missed or _is_lifeless_tor(evidence, node, now)) and node not in evidence.starved.tors
        if port == NONE and fault["mode"] == EATEN and (is_unreached or _is_only_way_in(evidence, node)):
            return causes.or_dead_links(site, either, node, graph.peer[ports_of(graph, node, UPPER)].tolist())
        if either:
            return causes.or_dead_links(site, either, node, [graph.peer[uplink]]) if is_link else either
        if is_link and is_unreached:  # its other uplinks are out of use
            return causes.link_or_switch(site, node, graph.peer[uplink])
    if is_link and _leads_to_only_prober(evidence, uplink, now):
        return causes.link_to_only_prober(site, node, graph.peer[uplink])
    if is_link and fault["precise"] <= PRECISE_ODDS and hidden_links(evidence, fault, now):
        return causes.link_or_switch(site, int(fault["node"]), graph.peer[port])
    if port == NONE and fault["mode"] == SHOWN and (peers := _beyond_bundles(evidence, rows, hops)):
        return causes.switch_or_bundle(site, node, peers)
    only, *others = ports_of(graph, node, UPPER)
    if others or graph.level[node] == 0 or node >= site.fabric.first_tor or node in evidence.lifeless:
        return None
    crossed = rows["path"]["ports"][np.arange(len(rows)), hops] == only
    return causes.link_or_switch(site, node, graph.peer[only]) if is_link or crossed.any(axis=1).all() else None


def like_a_queue(evidence: Evidence, fault: np.void, rows: np.ndarray, now: float) -> str | None:
    """The sound queue that would lose the same probes after their copies, if any. One that drops everything while it
    is full takes whole runs. One with WRED may take only replies, since Linux's resets are not ECN-capable."""
    if fault["mode"] != SHOWN or fault["pattern"] in (QUEUE, FLOWS) or (rows["loss"]["flags"] & CORRUPTED).any():
        return None
    if fault["pattern"] == OUTAGE:
        return causes.FULL_QUEUE
    logged = evidence.log.near(fault["node"], now - 2 * ACTIVE_S)
    is_capable = (logged["loss"]["nic"] < 0) | (logged["seen_at"] <= logged["loss"]["outward_hops"])
    of_replies = (rows["loss"]["nic"] >= 0).all() and (rows["seen_at"] > rows["loss"]["outward_hops"]).all()
    are_spared = of_replies and np.count_nonzero(could_lose(evidence.places, fault, logged) & is_capable) < 2
    return causes.WRED if are_spared else None


def _beyond_bundles(evidence: Evidence, rows: np.ndarray, hops: np.ndarray) -> list[int]:
    """The switches that a bundle may have taken those probes to, if no copy shows where any of them went next.
    Loopbacks clear only one member of each."""
    own, ahead = (rows["path"][np.arange(len(rows)), np.minimum(hops + step, rows["hops"] - 1)] for step in (0, 1))
    is_guessed = evidence.members.had_a_choice(rows["loss"])
    if not len(rows) or ((ahead["node"] != NONE) & ~is_guessed).any():
        return []
    ports = ports_of(evidence.site.graph, int(own["node"][0]), int(own["way"][0]) & 1)
    is_in_use = evidence.links.table["state"][ports] != State.shut
    return [*evidence.site.graph.peer[ports][evidence.places.is_bundle[ports] & is_in_use].tolist()]


def _of_total_loss(evidence: Evidence, node: int, now: float) -> Either | None:
    site = evidence.site
    if node in evidence.links.stopped_tors:
        return causes.swallowing_tor(site, node)
    if node in evidence.starved.tors and evidence.mirrors.is_heard(now, node):
        return causes.unreached_rack(site, node)
    if node in evidence.gaps.dead and (twins := evidence.gaps.twins_of(node)):
        return causes.silent_beside_twins(site, node, twins)
    is_missed = evidence.is_missed[node] and node not in evidence.gaps.dead and not evidence.mirrors.is_heard(now, node)
    may_be_off = bool(_is_lifeless_tor(evidence, node, now) and causes.looks_dead_if_off(site, node))
    may_be_hosts = is_missed and not _was_looped(evidence, node)
    if node >= site.fabric.first_tor and node in evidence.lifeless:
        # Loopbacks may have died in it before, and only lack its copy now.
        was_seen = np.isfinite(evidence.mirrors.passed_at[node])
        may_be_hosts |= evidence.were_unlooped[node] or (was_seen and not _looped_to_the_end(evidence, node))
    return causes.unreachable(site, node, may_be_off, bool(may_be_hosts))


def _is_lifeless_tor(evidence: Evidence, node: int, now: float) -> bool:
    site = evidence.site
    is_untried = site.graph.level[node] < site.fabric.levels - 1  # its cell does not try the switches above
    is_silent = is_untried and evidence.mirrors.passed_at[node] < now - SHUT_S
    return bool(node >= site.fabric.first_tor and (is_silent or evidence.lifeless_at[node] > now - ACTIVE_S))


def _is_only_way_in(evidence: Evidence, node: int) -> bool:
    """Whether a switch that nothing passes has no twin, by which probes could try it from below."""
    graph = evidence.site.graph
    if node >= evidence.site.fabric.first_tor or not graph.level[node] or node not in evidence.lifeless:
        return False
    below = graph.peer[ports_of(graph, node, LOWER)]
    return {len(ports_of(graph, lower, UPPER)) for lower in below[below < len(evidence.site.fabric)]} == {1}


def _was_looped(evidence: Evidence, node: int) -> bool:
    """Whether loopbacks came back through it for as long as anything passed it. Hosts and mirrors do not stop those."""
    looped_at = evidence.links.table["passed_at"][ports_of(evidence.site.graph, node, UPPER)].max()
    return bool(evidence.can_loop[node] or looped_at > max(evidence.mirrors.passed_at[node] - SHUT_S, 0))


def _leads_to_only_prober(evidence: Evidence, port: int, now: float) -> bool:
    return [*evidence.baselines.fresh_at(peer := evidence.site.graph.peer[port], now)] == [evidence.site.name_of(peer)]


class Stopped:
    """Finds the switches that have stopped: see `groups.Stops`."""

    def __init__(self, evidence: Evidence) -> None:
        self._evidence = evidence

    def groups(self, now: float) -> Iterator[Group]:
        yield from _twins(self._evidence, now)
        yield from (pods := [*_cut_off(self._evidence, now)])
        yield from _cut_off_alone(self._evidence, {node for group in pods for node in group.stopped}, now)
        site, mirrors = self._evidence.site, self._evidence.mirrors
        has_stopped = mirrors.were_working() & (mirrors.copied_at < now - COUNTED_S)
        yield from stopped_with_probers(site, self._evidence.baselines.fresh(now), has_stopped)
        yield from _stopped_rails(self._evidence, has_stopped, now)

    def is_forwarding(self, node: int, now: float) -> bool:
        return bool(self._evidence.mirrors.passed_at[node] > now - SILENT_S)

    def is_off(self, node: int, now: float) -> bool:
        evidence = self._evidence
        return node in evidence.unreachable and evidence.is_away(node, now) and evidence.is_shown_off(node, now)


def _twins(evidence: Evidence, now: float) -> Iterator[Group]:
    """The groups of twins on the way to which routed probes die, while no proved fault accounts for that."""
    site, twins, mirrors = evidence.site, evidence.twins, evidence.mirrors
    for pair in twins.losing():
        alike, above = twins.alike(pair[0]), site.graph.peer[ports_of(site.graph, pair[0], UPPER)].tolist()
        stopped = [node for node in alike if node in twins.stopped_at]
        if evidence.known.faults["rate"][alike + above].max() > ROUGHLY_ALL:
            continue
        if mirrors.passed_at[[*pair]].max() > now - COUNTED_S or not evidence.would_show_death()[[*pair]].all():
            continue
        logged = evidence.log.after(now - SILENT_S)
        losses, is_there = logged["loss"], logged["seen_at"] == site.graph.level[pair[0]]
        is_there &= (losses["nic"] >= 0) & (losses["together"] == losses["arrived"])
        rows = take(logged, np.flatnonzero(is_there & twins.may_have_gone_to(pair[0], logged))[-LISTED:])
        stopped.sort(key=lambda node: node not in pair)
        yield causes.stopped_twins(site, stopped, rows)


def _stopped_rails(evidence: Evidence, has_stopped: np.ndarray, now: float) -> Iterator[Group]:
    """Each bare rail that nothing gets to, while its probers still reach another switch. One alone is proved dead
    sooner. But once most of them are, a fault of the prober fits too well for that."""
    site, graph, rates = evidence.site, evidence.site.graph, evidence.known.faults["rate"]
    for rail in evidence.lifeless:
        if rail < site.fabric.first_tor or graph.level[rail] or not has_stopped[rail] or rates[rail] > ROUGHLY_ALL:
            continue
        others = np.flatnonzero(domain_at(site.fabric, rail).has_switch)
        if evidence.mirrors.passed_at[others].max() > now - COUNTED_S / 2:
            logged = evidence.log.after(now - SILENT_S)
            rows = take(logged, np.flatnonzero((logged["seen_at"] == 0) & (logged["path"]["node"][:, 1] == rail)))
            probers = graph.peer[ports_of(graph, rail, UPPER)].tolist()
            yield causes.with_its_probers(site, rail, probers, ())._replace(rows=rows[-LISTED:])


def _cut_off(evidence: Evidence, now: float) -> Iterator[Group]:
    """The groups of switches that have all stopped below others, while probes are still sent their way: see cuts.py."""
    site, cuts, rates, uppers = evidence.site, evidence.cuts, evidence.known.faults["rate"], dict[tuple, list[int]]()
    for upper in sorted(cuts.ends):
        if rates[upper] < ROUGHLY_ALL:
            uppers.setdefault(tuple(cuts.below(upper).tolist()), []).append(upper)
    for below, above in uppers.items():
        is_looped = evidence.can_loop[above].any() or all(_was_looped(evidence, node) for node in below)
        is_top = site.graph.level[above[0]] == 0
        is_gone = evidence.lifeless_at > now - ACTIVE_S if is_looped else evidence.is_missed
        if is_looped:
            is_gone[[*below]] |= [_stops_loopbacks(evidence, node) for node in below]
        is_gone = is_gone & evidence.would_show_death() & ((rates < LOUD) | ~evidence.is_dead(now))
        if len(stopped := [node for node in below if is_gone[node] and not _is_off(evidence, node, now)]) < 2:
            continue
        rows = np.concatenate([cuts.ends[upper].rows for upper in above])
        may_be_off = bool(is_top and not (rows["loss"]["last"] & 1).any())
        rows = take(rows, np.argsort(rows["at"], kind="stable")[-LISTED:])
        if site.fabric.has_bonds:
            was_off = evidence.avoided_at[stopped] > now - SILENT_S
            stopped = [*compress(stopped, ~was_off | (site.fabric.partner[stopped] == stopped))] or stopped
        if len(stopped) == 1:
            yield causes.cut_off_alone(site, stopped[0], above, rows)
        else:
            yield causes.cut_off(site, stopped, above, without_guesses(site, rows), may_be_off, not is_looped)


def _cut_off_alone(evidence: Evidence, in_groups: set[int], now: float) -> Iterator[Group]:
    """Each other ToR that has stopped for good, while probes for it keep getting to its leaves. A proof mostly comes
    long before. But none can unless another ToR of its pod clears the leaves."""
    site, graph, faults = evidence.site, evidence.site.graph, evidence.known.faults
    rates, (rows, tors) = faults["rate"], _ended_above_tors(evidence, now)
    if not len(rows):
        return
    is_due = np.bincount(tors.clip(0), rows["loss"]["probes"], site.nodes) >= LEAST_PROBES
    is_due &= graph.level >= 2  # just below the top, one that is off looks the same
    is_gone = evidence.is_gone(now)
    for tor in np.flatnonzero(is_due & (is_gone | _are_long_silent(evidence, now))).tolist():
        above = graph.peer[ports_of(graph, tor, UPPER)].tolist()
        in_use = graph.owner[_ways_in(evidence, tor)]
        is_proved = rates[in_use].max(initial=0) > ROUGHLY_ALL or (rates[tor] > LOUD and faults["mode"][tor] == EATEN)
        if not (is_proved or tor in in_groups) and _has_stopped(evidence, tor, is_gone[tor]):
            own = take(rows, tors == tor)[-LISTED:]
            may_be_hosts = bool(evidence.were_unlooped[tor]) or not _looped_to_the_end(evidence, tor)
            yield causes.cut_off_alone(site, tor, above, own, may_be_hosts)


def _ended_above_tors(evidence: Evidence, now: float) -> tuple[np.ndarray, np.ndarray]:
    """The probes for silent hosts that have lately got as far as a leaf, and the ToR that each was for."""
    rows = evidence.short_of_tor.after(now - SILENT_S)
    return rows, rows["path"]["node"][np.arange(len(rows)), rows["loss"]["outward_hops"]]


def _is_off(evidence: Evidence, node: int, now: float) -> bool:
    """Whether the node is a ToR that routing goes round, so that its leaves get probes only for its fellows."""
    fabric = evidence.site.fabric
    if node < fabric.first_tor or fabric.level[node] < 2 or _is_bonded(evidence, node):
        return False
    is_shut = (evidence.links.table["state"][_ways_in(evidence, node)] == State.shut).all()
    return bool(is_shut and node not in _ended_above_tors(evidence, now)[1])


def _is_bonded(evidence: Evidence, tor: int) -> bool:
    """Whether the ToR has a partner, to which a probe that ends at a leaf may have been on its way."""
    return bool(evidence.site.fabric.has_bonds and evidence.site.fabric.partner[tor] != tor)


def _are_long_silent(evidence: Evidence, now: float) -> np.ndarray:
    """For each node: whether its mirror used to work, and for long nothing has shown that it forwards."""
    mirrors = evidence.mirrors
    is_silent = np.maximum(mirrors.passed_at, mirrors.working_at) < now - 2 * SILENT_S
    return np.asarray(is_silent & (evidence.baselines.late_reply_at < now - SILENT_S) & evidence.would_show_death())


def _has_stopped(evidence: Evidence, tor: int, is_gone: bool) -> bool:
    """Whether a silent ToR has stopped. Unless it `is_gone`, routing went round it at first, so it may be back from a
    restart before its mirror and its hosts. Then loopbacks must die on a link to it, as its routed probes do."""
    has_dead_link = (evidence.links.table["state"][_ways_in(evidence, tor)] == State.dead).any()
    if _is_bonded(evidence, tor) and not _looped_to_the_end(evidence, tor):
        is_gone = False
    return bool((is_gone or has_dead_link) if _stops_loopbacks(evidence, tor) else is_gone and evidence.is_missed[tor])


def _ways_in(evidence: Evidence, node: int) -> np.ndarray:
    """The ports that lead down to the node, but for those of switches that are themselves off or dead."""
    graph = evidence.site.graph
    ports = graph.far_port[ports_of(graph, node, UPPER)]
    return np.asarray(ports[~np.isin(graph.owner[ports], evidence.lifeless)])


def _stops_loopbacks(evidence: Evidence, node: int) -> bool:
    """Whether loopbacks have died on each way into the node, and nothing has passed it since."""
    links = evidence.links.table[_ways_in(evidence, node)]
    has_passed = evidence.mirrors.passed_at[node] >= links["died_at"].max(initial=-np.inf)
    return bool(node in evidence.lifeless or (links["deaths"].all() and not has_passed))


def _looped_to_the_end(evidence: Evidence, tor: int) -> bool:
    """Whether loopbacks came back through it until it stopped, and die now. A mirror and hosts do not stop those."""
    looped_at = evidence.links.table["passed_at"][ports_of(evidence.site.graph, tor, UPPER)].max()
    return bool(looped_at > max(evidence.mirrors.passed_at[tor] - ACTIVE_S, 0) and _stops_loopbacks(evidence, tor))
