"""Where two causes bring the same packets, an alert says what is true of both, and lists them. These are its words.

tests/lab/sim/test_same_packets.py shows the same bytes for each pair, and journal/two-causes.md has the reasons.
"""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from hopsight.base.records import Cause, CauseKind, Either
from hopsight.plan.site import Site
from hopsight.topology.fabric import EGRESS_ALL
from hopsight.topology.graph import NONE, UPPER, ports_of

NAMED = 3  # chosen: switches that a sentence names
MIRROR_AND_HOSTS = "its mirror and its hosts stopped together"
FULL_QUEUE = "a queue that drops whole runs of packets while it is full"
NO_DELAY = "; only one that is always full, and too short to delay packets, would look the same"
WRED = "a busy queue with WRED that drops the hosts' resets, which are not ECN-capable"


class Group(NamedTuple):
    """Switches that have stopped, where nothing shows which switch is at fault."""

    stopped: list[int]
    above: list[int]  # that may instead be dropping everything for them
    either: Either
    rows: np.ndarray  # some of the losses
    vanished: tuple[int, ...] = ()  # or else the IDs of probes that no switch copied

    @property
    def suspects(self) -> list[int]:
        """The likeliest first: one faulty switch is likelier than several."""
        return self.above + self.stopped if len(self.above) == 1 else self.stopped + self.above


def swallowing_tor(site: Site, tor: int) -> Either:
    """The causes for a ToR that copies all that it is sent, and from which nothing comes back."""
    sound = _cause(site, "hosts_and_ip_in_ip", [tor], "it ends no IP-in-IP and its hosts are off or silent")
    causes = [_cause(site, "fault", [tor], "it drops everything"), sound]
    return Either(seen=f"nothing leaves {site.name_of(tor)}", causes=causes)


def unreached_rack(site: Site, tor: int) -> Either:
    """The causes for a ToR that copies loopbacks, and no probe for its hosts. Some ToRs drop those before they copy if
    the hosts' ports are down, and some withdraw the rack's route from leaves that keep a summary."""
    fault = _cause(site, "fault", [tor], "it drops everything for its hosts")
    causes = [fault, _cause(site, "rack_off", [tor], "its whole rack was switched off")]
    return Either(seen=f"nothing reaches the hosts of {site.name_of(tor)}", causes=causes)


def silent_beside_twins(site: Site, node: int, twins: list[int]) -> Either:
    """The two causes for a switch that has fallen silent beside others that share its traffic. No copy shows which of
    them a lost probe was sent to. Only the count and the timing put the losses on it."""
    text = f"it or its mirror was switched off just as {_names(site, twins, 'or')} began to drop that many"
    causes = [_cause(site, "fault", [node], "it is dead"), _cause(site, "fault", twins, text)]
    return Either(seen=f"{site.name_of(node)} has fallen silent, and its share of the probes is lost", causes=causes)


def back_amid_losses(site: Site, node: int, twins: list[int]) -> Either:
    """The causes for a dead switch that forwards again, while probes still vanish at it or at its twins."""
    causes = [_cause(site, "fault", nodes, "the fault is in {}") for nodes in ([node], twins) if nodes]
    return Either(seen=f"{site.name_of(node)} forwards again, but probes still vanish at its level", causes=causes)


def back_with_earlier_fault(site: Site, node: int) -> Either:
    earlier = _cause(site, "fault", [node], "the fault that it had before is not yet shown to be over")
    return Either(seen=f"{site.name_of(node)} forwards again", causes=[earlier])


def unreachable(site: Site, node: int, may_be_off: bool, may_be_hosts: bool) -> Either | None:
    """The causes for an unreachable switch; None if it can only be dead."""
    is_tor = node >= site.fabric.first_tor
    text = MIRROR_AND_HOSTS if is_tor else "the mirrors and hosts there stopped together"
    others = [_cause(site, "switched_off", [node], "it was switched off or its uplinks shut")] * may_be_off
    others += [_cause(site, "hosts_and_mirror", [node], text)] * may_be_hosts
    seen = f"{site.name_of(node)} and its {'rack' if is_tor else 'racks'} are unreachable"
    return Either(seen=seen, causes=[_cause(site, "fault", [node], "it is dead"), *others]) if others else None


def or_dead_links(site: Site, either: Either | None, node: int, above: list[int]) -> Either:
    """Adds the switch's dead uplinks to the causes. A switch that no probe gets to looks dead, though the fault may be
    at the upper end of each way in."""
    links = f"its link with {_names(site, above)} drops" if len(above) == 1 else "all its uplinks drop"
    dead_links = _cause(site, "link", [node, *above], f"{links} everything")
    return _with(either or Either(causes=[_cause(site, "fault", [node], "the fault is its own")]), dead_links)


def or_queue(site: Site, either: Either | None, fault: np.void, queue: str | None) -> Either | None:
    """Adds that queue to the causes of a fault's losses, unless they are not said to be its switch's at all."""
    if not queue or (either and either.seen):
        return either
    is_link = fault["port"] != NONE and site.graph.far_port[fault["port"]] != NONE
    ends = [fault["node"], *[site.graph.peer[fault["port"]]] * bool(is_link)]
    own = _cause(site, "fault", ends, "outages" if queue == FULL_QUEUE else "a fault")
    return _with(either or Either(causes=[own]), _cause(site, "full_queue", ends, queue))


def link_to_only_prober(site: Site, node: int, prober: int) -> Either:
    link = _cause(site, "link", [node, prober], "the fault is on that link")
    return Either(causes=[link, _cause(site, "fault", [node], "anywhere in {}, which no other prober tests")])


def link_or_switch(site: Site, node: int, peer: int) -> Either:
    """The two causes for a link that no other link on its side could be compared with."""
    link = _cause(site, "link", [node, peer], "the fault is on the link between {}")
    return Either(
        causes=[link, _cause(site, "fault", [node], "in {} itself: no other link on that side could be tested")]
    )


def switch_or_bundle(site: Site, node: int, peers: list[int]) -> Either:
    """The two causes for loss at a switch with bundles. A dead member in each bundle takes the same flows as a fault of
    the switch."""
    text = f"on members of its bundles with {_names(site, peers, 'or')}"
    member = Cause(kind="link", switches=[*map(site.name_of, (node, *peers))], text=text)
    causes = [_cause(site, "fault", [node], "the fault is in {}"), member]
    return Either(seen=f"packets are lost at {site.name_of(node)} or on its bundles", causes=causes)


def stopped_twins(site: Site, stopped: list[int], rows: np.ndarray) -> Group:
    """The group for stopped switches that share their traffic, some of which dies."""
    texts = "one is dead and another was switched off", "more than one is dead"
    causes = [_cause(site, "fault", stopped, text) for text in texts]
    return Group(stopped, [], Either(seen=f"{_names(site, stopped)} are unreachable", causes=causes), rows)


def cut_off(
    site: Site, stopped: list[int], above: list[int], rows: np.ndarray, may_be_off: bool, may_be_hosts: bool
) -> Group:
    """The group for stopped switches that are all that lies just below others, which still get probes for them."""
    drop = "{} drop" + "s" * (len(above) == 1) + " everything for them"
    causes = [_cause(site, "fault", stopped, "they are dead"), _cause(site, "fault", above, drop)]
    if may_be_off:
        causes[0].text = "at least one of them is dead"
        causes.append(_cause(site, "switched_off", stopped, "they were all switched off"))
    if may_be_hosts:
        causes.append(_cause(site, "hosts_and_mirror", stopped, "their mirrors and hosts stopped together"))
    either = Either(seen=f"{_names(site, stopped)} are unreachable, with their racks", causes=causes)
    return Group(stopped, above, either, rows)


def cut_off_alone(site: Site, tor: int, above: list[int], rows: np.ndarray, may_be_hosts: bool = False) -> Group:
    """The group for one stopped ToR, for which the switches above are still sent probes."""
    drop = "{} drop" + "s" * (len(above) == 1) + " everything for it"
    causes = [_cause(site, "fault", [tor], "it is dead"), _cause(site, "fault", above, drop)]
    causes += [_cause(site, "hosts_and_mirror", [tor], MIRROR_AND_HOSTS)] * may_be_hosts
    return Group([tor], [], Either(seen=f"{site.name_of(tor)} and its rack are unreachable", causes=causes), rows)


def with_its_probers(site: Site, top: int, probers: list[int], vanished: tuple[int, ...]) -> Group:
    """The group for a top switch that is some probers' only way in, and that no other prober's probes cross."""
    names, its = _names(site, probers), "its link" if len(probers) == 1 else "their links"
    causes = [
        _cause(site, "fault", [top], "it is dead"),
        _cause(site, "switched_off", [top], "it was switched off"),
        Cause(kind="prober_link", switches=[site.name_of(top)], text=f"{names} lost {its} to it"),
    ]
    seen = f"{site.name_of(top)} is unreachable from {names}, and no other prober tests it"
    return Group([top], [], Either(seen=seen, causes=causes), np.zeros(0), vanished)


def looks_dead_if_off(site: Site, node: int) -> bool:
    """Probes that have no way left are dropped at the first switch. Only its egress copies show that they stayed.
    Those for a bare rail are dropped by their prober."""
    above, level = site.graph.peer[ports_of(site.graph, node, UPPER)], site.graph.level[node]
    return bool(level == 0 or (level == 1 and (site.fabric.egress[above] != EGRESS_ALL).any()))


def _with(either: Either, cause: Cause) -> Either:
    return Either(seen=either.seen, causes=[*either.causes, cause])


def _cause(site: Site, kind: CauseKind, nodes: Iterable[int], text: str) -> Cause:
    nodes = [int(node) for node in nodes]
    return Cause(kind=kind, switches=[*map(site.name_of, nodes)], text=text.format(_names(site, nodes)))


def _names(site: Site, nodes: list[int], joiner: str = "and") -> str:
    names = [*map(site.name_of, nodes)]
    *others, last = names if len(names) <= NAMED + 1 else [*names[:NAMED], f"{len(names) - NAMED} more"]
    return f"{', '.join(others)} {joiner} {last}" if others else last
