"""Which bundle took whole flows, where no copy shows their next hop.

A prober's pinned loopbacks may all take one member of a bundle, and then clear no other. But routing spreads
flows over a switch's links, evenly or by their members. If one link passes fewer than its share, by as many as are
lost, then those were sent its way. If each passes its share, they were lost in the switch. See journal/wirings.md.
"""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.base.caches import cached_method
from hopsight.cluster.messages import PINNED, SORTS
from hopsight.localizer.evidence.known import UNPINNED, Known, changed
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.links import Links
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.places import ENTERING, LEAVING, RUNS, Places
from hopsight.localizer.evidence.unnamed import find_unnamed, go_round, name_next_hop
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ALERT_ODDS,
    BLOCKING_DEATHS,
    DEAD_ODDS,
    GROSS_LOSS,
    LEAST_EVENTS,
    RECENT_S,
    SILENT_S,
    WIDE_MARGIN,
)
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, LOWER, NONE, UP, UPPER, Graph, is_above, ports_of, side_of

MEMORY_S = 2.0  # chosen: holds the 5,000 runs that tell one of 16 cables from the whole switch
JUDGED_EVERY_S = 0.1  # chosen: a fifth of the time over which the ports' rates are measured
UNDECIDED = -2  # as a `Choice.port`
Key = tuple[tuple[int, ...], int]  # the ports that routing chooses among, and a class of traffic


@dataclass
class Choice:
    """The marked runs that a switch has lately lost where it chooses among some links, and those that crossed each."""

    since: float
    lost_at: float
    judged_at: float
    crossed: np.ndarray  # fading; by ENTERING or LEAVING, and link
    lost: float = 0.0  # likewise
    just_lost: float = 0.0  # fading as `Places.recent` does
    port: int = UNDECIDED  # by which the lost runs left; NONE if by all alike
    may_be_a_member: bool = True  # or they are too few to be all that one carries


def has_bundle(site: Site, node: int) -> bool:
    """Whether a switch has one. In a cell's own fabric, links to several switches of one stand-in look like one."""
    return any(site.rates.bundled) and bool((site.cables[ports_of(site.graph, node)] > 1).any())


def is_on_bundle(places: Places, fault: np.void) -> bool:
    return bool(fault["port"] != NONE and places.is_bundle[fault["port"]])


def over_all_members(places: Places, fault: np.void) -> np.void:
    """A copy of the fault. If it is on a bundle, it is narrowed to the probes that spread over every member."""
    return changed(fault, sort=fault["sort"] & ~PINNED | UNPINNED if is_on_bundle(places, fault) else fault["sort"])


def way_over_link(graph: Graph, fault: np.void) -> int:
    """UP or DOWN: the direction in which a fault on one port takes packets."""
    return UP if (side_of(graph, fault["port"]) == UPPER) == (fault["slot"] & 1 == LEAVING) else DOWN


class Members:
    def __init__(self, site: Site, known: Known, in_view: np.ndarray, links: Links) -> None:
        self._site, self._known, self._places, self._in_view, self._links = site, known, known.places, in_view, links
        self._has_bundles, self._choices = bool(known.places.is_bundle.any()), dict[Key, Choice]()
        self._ports_for = cached_method(self._find_ports, 4096)

    def name(self, losses: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with the far end of such a bundle as their next hop."""
        for (ports, traffic), runs in self._by_choice(losses):
            choice = self._choices.get((ports, traffic))
            if not choice or now - choice.lost_at > SILENT_S:
                choice = self._choices[ports, traffic] = Choice(now, now, now, np.zeros((2, len(ports))))
            marked = losses[runs["number"][runs["is_marked"]]]
            choice.just_lost *= math.exp((choice.lost_at - now) / RECENT_S)
            choice.just_lost, choice.lost_at = choice.just_lost + float(marked["runs"].sum()), now
            if now - choice.judged_at > JUDGED_EVERY_S:
                self._judge(choice, np.array(ports), traffic, now)
            if choice.port >= 0 and self._may_be_dead([port for port in ports if port != choice.port]):
                choice.port = UNDECIDED
            graph = self._site.graph
            is_down = choice.port >= 0 and side_of(graph, choice.port) == LOWER
            if is_down and go_round(self._known, self._links.ancestors, graph.peer[choice.port], runs["tor"]).any():
                choice.port = UNDECIDED
            if choice.port >= 0:
                peer, side = int(graph.peer[choice.port]), side_of(graph, graph.far_port[choice.port])
                losses = name_next_hop(self._places, self._in_view, losses, runs, peer, side, now)
        return losses

    def _may_be_dead(self, ports: list[int]) -> bool:
        """Whether one of those links stops loopbacks and is not known to be shut, or leads to a switch that is proved
        to eat much of everything. A count then puts no run on another link."""
        links, theirs = self._links.table[ports], self._known.faults[self._site.graph.peer[ports]]
        is_stopping = (links["deaths"] >= BLOCKING_DEATHS) & (links["state"] != State.shut)
        is_eating = (theirs["rate"] > GROSS_LOSS) & (theirs["mode"] == EATEN) & (theirs["port"] == NONE)
        return bool((is_stopping | is_eating).any())

    def may_have_taken(self, losses: np.ndarray, now: float) -> np.ndarray:
        """For each loss: whether it lacks a next hop, and a dead member has been shown there or is still to be ruled
        out. That may take until half the promised time is up; an alert then lists the bundles as another cause."""
        is_so = np.zeros(len(losses), bool)
        for key, runs in self._by_choice(losses):
            if choice := self._choices.get(key):
                is_open = choice.port == UNDECIDED and choice.may_be_a_member and now - choice.since < ACTIVE_S
                is_so[runs["number"]] = is_open or choice.port >= 0
        return is_so

    def had_a_choice(self, losses: np.ndarray) -> np.ndarray:
        """For each loss: whether it is one to which `name` may have given its next hop."""
        unnamed, is_so = losses.copy(), np.zeros(len(losses), bool)
        unnamed["path"][np.arange(len(losses)), np.minimum((losses["last"] >> 1) + 1, losses["hops"] - 1)] = NONE
        for _, runs in self._by_choice(unnamed):
            is_so[runs["number"]] = True
        return is_so

    def _by_choice(self, losses: np.ndarray) -> list[tuple[Key, np.ndarray]]:
        """The UNNAMED runs, by the links that they may have taken next, if any is a bundle."""
        if not self._has_bundles:
            return []
        found, chosen = find_unnamed(np.ascontiguousarray(losses)), dict[Key, list[int]]()
        for at, (node, side, tor, traffic) in enumerate(found[["node", "side", "tor", "traffic"]].tolist()):
            if node != NONE and (ports := self._ports_for(node, tor if side == LOWER else NONE)):
                chosen.setdefault((ports, traffic), []).append(at)
        return [(key, found[those]) for key, those in chosen.items()]

    def _find_ports(self, node: int, tor: int) -> tuple[int, ...]:
        """The node's ports to that ToR, or with NONE to the probers; none without a choice or a bundle."""
        if tor != NONE and node >= self._site.fabric.first_tor:
            return ()  # a host comes next
        graph = self._site.graph
        ports = [
            port
            for port in ports_of(graph, node, UPPER if tor == NONE else LOWER)
            if tor == NONE or is_above.py_func(graph, self._links.ancestors, graph.peer[port], tor)
        ]
        return tuple(ports) if len(ports) > 1 and self._places.is_bundle[ports].any() else ()

    def _judge(self, choice: Choice, ports: np.ndarray, traffic: int, now: float) -> None:
        """Decides by which port the lost runs left. An answer stands until the counts speak for another."""
        places, seconds, choice.judged_at = self._places, now - choice.judged_at, now
        fade, routed = math.exp(-seconds / MEMORY_S), slice(SORTS * traffic, SORTS * traffic + PINNED)
        rates = places.rates(places.of_port[ports, 0] + [[ENTERING], [LEAVING]], now)[..., routed, RUNS].sum(axis=-1)
        choice.crossed = fade * choice.crossed + rates * min(seconds, RECENT_S)
        choice.lost = fade * choice.lost + choice.just_lost / RECENT_S * min(seconds, RECENT_S)
        # A link that is shut, or whose far end makes no copies, shows no probe coming the other way either.
        is_used = choice.crossed[ENTERING] > choice.crossed[ENTERING].max() / (2 * WIDE_MARGIN)
        (returned, passed), cables = choice.crossed[:, is_used], self._site.cables[ports[is_used]]
        choice.may_be_a_member = bool(2 * cables.sum() * (choice.lost + LEAST_EVENTS) > passed.sum())
        if len(passed) == 1 and choice.may_be_a_member and now - choice.since > 2 * RECENT_S:
            # By now any other link would have begun to read as dead, had it taken them.
            others, only = self._links.table[ports[~is_used]], int(ports[is_used][0])
            if ((others["state"] == State.shut) & (others["odds"] <= -DEAD_ODDS)).all() and places.is_bundle[only]:
                choice.port = only
        if len(passed) < 2:
            return
        odds = np.maximum(*(_odds_of_each(passed, choice.lost, shares) for shares in (np.ones(len(cables)), cables)))
        *_, second, best = np.argsort(odds)
        if odds[best] - odds[second] < ALERT_ODDS:
            return
        if best == len(passed):
            choice.port = NONE
        elif not any(lacks_alone(passed, choice.lost, best, shares) for shares in (np.ones(len(cables)), cables)):
            return
        elif 2 * (1 - returned[best] / returned.max()) < choice.lost / (choice.lost + passed[best]):
            choice.port = int(ports[is_used][best])  # or it lacks both ways, as with a lossy mirror at its far end


def _odds_of_each(passed: np.ndarray, lost: float, weights: np.ndarray) -> np.ndarray:
    """The log-likelihood of what the links passed: if all the lost runs were one link's, for each; and if they were
    every link's alike. Routing deals them out by those weights."""
    sent = passed + lost * np.vstack([np.eye(len(passed)), np.zeros(len(passed))])
    expected = sent.sum(axis=1, keepdims=True) * weights / weights.sum()
    return np.asarray(-(sent * np.log((sent + 1e-9) / (expected + 1e-9))).sum(axis=1))


def lacks_alone(passed: np.ndarray, lost: float, link: int, weights: np.ndarray) -> bool:
    """Whether that link lacks at least half of the lost runs, even beside the next shortest. Routing gives several
    links less if some racks cannot be reached by them."""
    return bool(np.delete(passed / weights, link).min() * weights[link] - passed[link] > lost / 2)
