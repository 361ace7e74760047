"""Where two causes bring the same packets, an alert says what is true of both, and lists them.

`of_proof` is for a fault that has been proved at one switch. `groups` finds those that no proof can put on any one.
tests/lab/sim/test_same_packets.py shows the same bytes for each pair, and journal/two-causes.md has the reasons.
"""

from collections.abc import Iterable, Iterator
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Cause, CauseKind, Either
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.evidence.cuts import LISTED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import SHOWN, take
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.tuning import ACTIVE_S, FULL_SHARE, LOUD, SHUT_S, SILENT_S
from hopsight.plan.site import Site
from hopsight.topology.fabric import EGRESS_ALL
from hopsight.topology.graph import NONE, UPPER, ports_of, side_of

NAMED = 3  # chosen: switches that a sentence names
COUNTED_S = 2.0  # measured: by then the count of losses has mostly shown if two twins are both dead
ROUGHLY_ALL = 0.25  # measured: a count that began before a switch stopped may put its loss this low


class Group(NamedTuple):
    """Switches that have stopped, where nothing shows which switch is at fault."""

    stopped: list[int]
    above: list[int]  # that may instead be dropping everything for them
    either: Either
    rows: np.ndarray  # some of the losses

    @property
    def suspects(self) -> list[int]:
        """The likeliest first: one faulty switch is likelier than several."""
        return self.above + self.stopped if len(self.above) == 1 else self.stopped + self.above


def of_proof(evidence: Evidence, fault: np.void, rows: np.ndarray, now: float) -> Either | None:
    """None if the packets show the cause. `rows` are the losses that the alert lists."""
    site, graph, port = evidence.site, evidence.site.graph, int(fault["port"])
    if fault["pattern"] == QUEUE or (rows["loss"]["flags"] & CORRUPTED).any():
        return None
    is_link = port != NONE and graph.far_port[port] != NONE
    uplink = NONE if not is_link else port if side_of(graph, port) == UPPER else int(graph.far_port[port])
    node = int(graph.owner[uplink] if is_link else fault["node"])
    if node >= len(site.fabric):
        return None
    if fault["rate"] > ROUGHLY_ALL and (either := _of_total_loss(evidence, node, now)):
        if is_link:
            either.causes.append(
                _cause(site, "link", [node, graph.peer[uplink]], "the link between {} drops everything")
            )
        return either
    if (fault["pattern"], fault["mode"]) == (OUTAGE, SHOWN) and fault["rate"] <= FULL_SHARE:
        ends = [int(fault["node"])] + [int(graph.peer[port])] * bool(is_link)
        queue = _cause(site, "full_queue", ends, "a queue that drops nearly everything while it is full")
        return Either(causes=[_cause(site, "fault", ends, "short outages"), queue])
    if is_link and _leads_to_only_prober(evidence, uplink, now):
        link = _cause(site, "link", [node, graph.peer[uplink]], "the fault is on that link")
        return Either(causes=[link, _cause(site, "fault", [node], "anywhere in {}, which no other prober tests")])
    return None


def _of_total_loss(evidence: Evidence, node: int, now: float) -> Either | None:
    site, fabric, name = evidence.site, evidence.site.fabric, evidence.site.name_of(node)
    is_tor, others = node >= fabric.first_tor, list[Cause]()
    if node in evidence.links.stopped_tors:
        sound = _cause(site, "hosts_and_ip_in_ip", [node], "it ends no IP-in-IP and its hosts are off or silent")
        return Either(
            seen=f"nothing leaves {name}", causes=[_cause(site, "fault", [node], "it drops everything"), sound]
        )
    if is_tor and evidence.lifeless_at[node] > now - ACTIVE_S and _looks_dead_if_off(site, node):
        others.append(_cause(site, "switched_off", [node], "it was switched off"))
    if evidence.is_missed[node] and node not in evidence.gaps.dead and not evidence.mirrors.is_heard(now, node):
        text = "its mirror and its hosts stopped together" if is_tor else "the mirrors and hosts there stopped together"
        others += [_cause(site, "hosts_and_mirror", [node], text)] * (not _was_looped(evidence, node))
    seen = f"{name} and its {'rack' if is_tor else 'racks'} are unreachable"
    return Either(seen=seen, causes=[_cause(site, "fault", [node], "it is dead"), *others]) if others else None


def _was_looped(evidence: Evidence, node: int) -> bool:
    """Whether loopbacks came back through it for as long as anything passed it. Hosts and mirrors do not stop those."""
    looped_at = evidence.links.table["passed_at"][ports_of(evidence.site.graph, node, UPPER)].max()
    return bool(evidence.can_loop[node] or looped_at > max(evidence.mirrors.passed_at[node] - SHUT_S, 0))


def _looks_dead_if_off(site: Site, node: int) -> bool:
    """Probes that have no way left are dropped at the first switch. Only its egress copies show that they stayed."""
    above = site.graph.peer[ports_of(site.graph, node, UPPER)]
    return bool(site.graph.level[node] == 1 and (site.fabric.egress[above] != EGRESS_ALL).any())


def _leads_to_only_prober(evidence: Evidence, port: int, now: float) -> bool:
    return [*evidence.baselines.fresh(now)] == [evidence.site.name_of(evidence.site.graph.peer[port])]


def groups(evidence: Evidence, now: float) -> Iterator[Group]:
    yield from _twins(evidence, now)
    yield from _cut_off(evidence, now)


def _twins(evidence: Evidence, now: float) -> Iterator[Group]:
    """Routed probes die on their way to them, and no proved fault accounts for that."""
    site, twins, mirrors = evidence.site, evidence.twins, evidence.mirrors
    for pair in twins.losing():
        alike, above = twins.alike(pair[0]), site.graph.peer[ports_of(site.graph, pair[0], UPPER)].tolist()
        stopped = [node for node in alike if node in twins.stopped_at]
        if evidence.known.faults["rate"][alike + above].max() > ROUGHLY_ALL:
            continue
        if mirrors.passed_at[[*pair]].max() > now - COUNTED_S or not evidence.would_show_death()[[*pair]].all():
            continue
        logged = evidence.log.since(0)
        logged = logged[np.searchsorted(logged["at"], now - SILENT_S) :]
        losses, is_there = logged["loss"], logged["seen_at"] == site.graph.level[pair[0]]
        is_there &= (losses["nic"] >= 0) & (losses["together"] == losses["arrived"])
        rows = take(logged, np.flatnonzero(is_there & twins.may_have_gone_to(pair[0], logged))[-LISTED:])
        stopped.sort(key=lambda node: node not in pair)
        text = "one is dead and another was switched off"
        causes = [_cause(site, "fault", stopped, each) for each in (text, "more than one is dead")]
        yield Group(stopped, [], Either(seen=f"{_names(site, stopped)} are unreachable", causes=causes), rows)


def _cut_off(evidence: Evidence, now: float) -> Iterator[Group]:
    """All the switches below some others have stopped, and probes are still sent their way: see evidence/cuts.py."""
    site, cuts, rates, uppers = evidence.site, evidence.cuts, evidence.known.faults["rate"], dict[tuple, list[int]]()
    for upper in sorted(cuts.ends):
        if rates[upper] < ROUGHLY_ALL:
            uppers.setdefault(tuple(cuts.below(upper).tolist()), []).append(upper)
    for below, above in uppers.items():
        is_looped = evidence.can_loop[above].any() or all(_was_looped(evidence, node) for node in below)
        is_top = site.graph.level[above[0]] == 0
        is_gone = evidence.lifeless_at > now - ACTIVE_S if is_looped else evidence.is_missed
        is_gone = is_gone & evidence.would_show_death() & ((rates < LOUD) | ~evidence.is_dead(now))
        if len(stopped := [node for node in below if is_gone[node]]) < 2:
            continue
        drop = "{} drop" + "s" * (len(above) == 1) + " everything for them"
        causes = [_cause(site, "fault", stopped, "they are dead"), _cause(site, "fault", above, drop)]
        rows = np.concatenate([cuts.ends[upper].rows for upper in above])
        if is_top and not (rows["loss"]["last"] & 1).any():
            causes[0].text = "at least one of them is dead"
            causes.append(_cause(site, "switched_off", stopped, "they were all switched off"))
        if not is_looped:
            causes.append(_cause(site, "hosts_and_mirror", stopped, "their mirrors and hosts stopped together"))
        either = Either(seen=f"{_names(site, stopped)} are unreachable, with their racks", causes=causes)
        yield Group(stopped, above, either, take(rows, np.argsort(rows["at"], kind="stable")[-LISTED:]))


def _cause(site: Site, kind: CauseKind, nodes: Iterable[int], text: str) -> Cause:
    nodes = [int(node) for node in nodes]
    return Cause(kind=kind, switches=[*map(site.name_of, nodes)], text=text.format(_names(site, nodes)))


def _names(site: Site, nodes: list[int]) -> str:
    names = [*map(site.name_of, nodes)]
    *others, last = names if len(names) <= NAMED + 1 else [*names[:NAMED], f"{len(names) - NAMED} more"]
    return f"{', '.join(others)} and {last}" if others else last
