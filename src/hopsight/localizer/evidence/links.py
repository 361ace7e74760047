"""Links on which loopbacks die. Each way over a link is judged apart, under the port that it leaves by.

Routing goes round a link that is shut, but a loopback is pinned to it and dies there. So loopbacks alone prove nothing:
the link is *dead*, which is a fault, only if the routed probes that would cross it die too.

Near a rack those look like the hosts' own silence. There it is enough that the replies stopped just when the loopbacks
did, on all of the ToR's links, while probes went on reaching it.
"""

import math

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.cluster import messages
from hopsight.cluster.messages import REPLIED, ROUTED
from hopsight.localizer.evidence.crossed import CrossedUplinks
from hopsight.localizer.evidence.link_counts import (
    EATEN_ODDS,
    LINK,
    State,
    cannot_copy_large,
    find_cut_off,
    note_deaths,
    note_eaten,
    note_lost,
    note_passed,
    note_racks,
    note_routed,
    sum_up_beside,
    swallowing_tors,
)
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY
from hopsight.localizer.evidence.other_ways import dying_elsewhere
from hopsight.localizer.evidence.places import LEAVING, RUNS, SIDE, WAY, Places
from hopsight.localizer.evidence.steady_links import SteadyLinks
from hopsight.localizer.evidence.ways_home import WaysHome
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BLOCKING_DEATHS,
    COPY_MARGIN,
    DEAD_ODDS,
    DEAD_SHARE,
    GROSS_LOSS,
    LARGE_SHARE,
    LEAST_EVENTS,
    QUIET_S,
    RECENT_S,
    SHUT_S,
    SILENT_S,
    SMALL_SHARE,
)
from hopsight.plan.rates import CENSUS_RUNS
from hopsight.plan.site import Site
from hopsight.topology.graph import DOWN, LOWER, UPPER, ancestry, ports_of, side_of
from hopsight.topology.multipath import Multipath


def _longest_gap_s(site: Site) -> float:
    """The longest time between two rounds in which the census visits a rack. It takes the NICs in turn, and shares its
    rate among the classes of traffic, so with more classes it comes round less often."""
    turn_s = site.classes * CENSUS_RUNS[0] / max(site.rates.census - site.rates.large_census, 1e-9)
    return 2 * SHUT_S + RECENT_S * max(math.ceil(min(turn_s, SILENT_S) / RECENT_S) - 2, 0)


class Links:
    def __init__(self, site: Site, multipath: Multipath, places: Places, missing: np.ndarray, now: float) -> None:
        """`missing` are the mirrors' shares, which they keep up to date."""
        self._site, self._multipath, self._places, self._reviewed_at = site, multipath, places, now
        self._missing, self._policed = missing, np.zeros(site.nodes)  # the share of copies lately lost to policers
        self.table, self.ancestors = np.zeros(len(site.graph.peer), LINK), ancestry(site.graph, site.fabric.first_tor)
        self._lost = np.zeros(2 * site.nodes)  # loopbacks lost on leaving each side of each node, as in LINK
        self._lost_by_port = np.zeros(len(self.table))  # the same, for links that pass others too
        self.troubled = np.zeros(0, np.int64)  # the ports that are not passing
        self._fresh: set[int] = set()
        self._crossed, self.steady = CrossedUplinks(places), SteadyLinks(site)
        self._was_loud = np.zeros(site.nodes, bool)  # its known fault has taken much, and goes on
        self._dead_since: dict[int, float] = {}
        self.tries = np.zeros(len(self.table), np.int32)  # the reviews that found new deaths, since one last passed
        # For each node: no host is below it, so no routed probe can show whether a link to it is dead or shut.
        below = multipath.spread(np.diff(site.fabric.rack_start))
        self.is_hostless = np.append(below == 0, np.zeros(site.nodes - len(below), bool))
        # For each node: the NICs whose probes cross it, each by the share that do. A prober's may be all.
        self.nics_below = np.append(below, np.full(site.nodes - len(below), site.fabric.rack_start[-1]))
        self._ways, self._ways_home = site.ways, WaysHome(site.graph)
        # The share of the routed probes for each switch that get past the dead ones above it.
        self._dead, self._arriving = np.zeros(site.fabric.first_tor), np.ones(len(site.fabric))
        self.is_bypassed = np.zeros(site.nodes, bool)  # routing goes round it: every way down to it is shut
        # For each ToR: when a marked probe was last sent that its hosts answered, and that got to it; and since when
        # such have got to it without a break.
        self._replied_at, self.reached_at, self._reached_since = np.full((3, site.nodes), -np.inf)
        self._routed_at = np.full(site.nodes, -np.inf)  # and when any was last sent to its hosts
        self._unanswered_since = np.full(site.nodes, np.inf)  # and the first that got to it after its last reply
        self._gap_s = _longest_gap_s(site)
        self._began_at, self.stopped_tors = now, np.zeros(0, np.int64)  # see `_stopped_with_replies`
        self._stops: dict[int, list[float]] = {}  # when its loopbacks and replies lately stopped together
        self.had_forwarded = np.zeros(site.nodes, bool)  # see `note_forwarding`
        self.were_off: list[int] = []  # by another localizer's word, and no loopback has got to them since
        self._inherited: set[int] = set()  # the links to them that have been taken for shut
        self._retried_until: dict[int, float] = {}  # of those, the ones that may yet show that they came back dead

    def note_racks(self, look: messages.Evidence, rows: np.ndarray, sent_at: float) -> None:
        """Notes when each rack was last probed, reached and heard from. A stray reply that its ToR swallows does not
        show that the rack's replies go on."""
        tors = swallowing_tors(rows).tolist() if len(self.troubled) else []
        tors += self.steady.keep_lone_replies(look, self.table, sent_at) if len(self.troubled) else []
        before, tallies = {tor: self._replied_at[tor] for tor in tors}, look.tallies
        gap_s = self._gap_s + RECENT_S  # a follow-up may be told of before the census's round that it was sent in
        note_racks(tallies, self._replied_at, self.reached_at, self._reached_since, self._routed_at, sent_at, gap_s)
        for tor, replied_at in before.items():
            self._replied_at[tor] = replied_at

    def has_replied(self, copied_at: np.ndarray) -> np.ndarray:
        """For each node: whether its hosts answered until about its last copy. It is so for one that has no hosts.
        A copy may be seconds late, so what counts is when the last probe was sent that it copied."""
        since = np.minimum(copied_at, self.reached_at) - SILENT_S / 2
        is_tor = (np.arange(self._site.nodes) >= self._site.fabric.first_tor) & (self._site.graph.level >= 0)
        return ~is_tor | (self._replied_at > since)

    def note_forwarding(self, can_loop: np.ndarray) -> None:
        """Finds the ToRs that have returned loopbacks and replies, and have not lost one without the other. If a new
        localizer sees neither from such a ToR, they stopped together for all that anyone can tell."""
        graph, tors = self._site.graph, slice(self._site.fabric.first_tor, len(self._site.fabric))
        starts, widths = graph.sides[:-1:2][tors], np.diff(graph.sides)[::2][tors]
        ports = starts[:, None] + np.minimum(np.arange(widths.max()), widths[:, None] - 1)
        looped_at, replied_at = self.table["passed_at"][ports].max(axis=1), self._replied_at[tors]
        lost_one = np.minimum(looped_at, self.reached_at[tors]) > np.maximum(replied_at, 0) + 2 * SHUT_S
        lost_one |= ~can_loop[tors] & (replied_at > looped_at + 2 * SHUT_S)
        lost_one |= self._routed_at[tors] > np.maximum(self.reached_at[tors], self._began_at + ACTIVE_S) + SILENT_S
        self.had_forwarded[tors] |= (looped_at > 0) & np.isfinite(replied_at)
        self.had_forwarded[tors] &= ~lost_one
        self.had_forwarded[self.stopped_tors] = True

    def add(self, looped: np.ndarray, rows: np.ndarray, sent_at: float, has_vanished: np.ndarray) -> None:
        """`has_vanished` is for each node: see `Evidence._vanished`."""
        note_passed(self.table, looped, sent_at)
        if not len(rows):
            return
        hits = np.zeros(len(rows) * rows["path"].shape[1] + 1, np.int32)
        graph, egress = self._site.graph, self._site.fabric.egress
        note_eaten(self.table, self._missing, rows)
        found = note_deaths(graph, self.table, self._lost, has_vanished, rows, sent_at, hits)
        # Probes for a rack that never answers are among those expected to die on a dead link, so their deaths count.
        has_a_way = (self.reached_at > sent_at - 2 * SHUT_S) & (self._replied_at < sent_at - SILENT_S)
        note_routed(graph, self._places.is_bundle, self.table, self.ancestors, egress, self._missing, has_a_way, rows)
        note_lost(self._lost_by_port, rows)
        self._fresh.update(hits[:found].tolist())

    def having(self, *states: State) -> np.ndarray:
        wanted = sum(1 << state for state in states)  # np.isin takes ten times as long, for every trial in every pass
        return self.troubled[wanted >> self.table["state"][self.troubled].astype(int) & 1 != 0]

    def forget_between(self, is_closed: np.ndarray) -> None:
        """No loopback gets past those switches, so what seems to die on a link between two says nothing of it."""
        graph, ports = self._site.graph, np.array([*self.troubled, *self._fresh], np.int64)
        self.table["deaths"][ports[is_closed[graph.owner[ports]] & is_closed[graph.peer[ports]]]] = 0

    def note_dead(self, shares: np.ndarray) -> None:
        """For each switch above the racks: the share of probes that it takes, if it is known to be dead."""
        if not np.array_equal(shares, self._dead):
            self._dead, self._arriving = shares, self._multipath.arriving(shares)

    def review(self, tallies: np.ndarray, has_late_replies: np.ndarray, faults: np.ndarray, now: float) -> None:
        """Judges the troubled links, and clears the columns of `tallies` that it reads. `has_late_replies` is for each
        rack. `faults` is for each node: the share of probes that it is known to drop with their copies."""
        self._inherit_shut(now)
        self._was_loud = (faults > GROSS_LOSS) | (self._was_loud & (faults > 0))
        first = np.where(self._unanswered_since > self._replied_at, self._unanswered_since, np.inf)
        self._unanswered_since = np.where(self.reached_at > self._replied_at, first.clip(max=self.reached_at), np.inf)
        ports = np.union1d(self.troubled, np.array([*self._fresh], np.int64))
        self._discount_dying(ports)
        links, fade = self.table[ports], math.exp((self._reviewed_at - now) / RECENT_S)
        self._policed += (1 - fade) * (self._missing[:, 0, ANY_COPY] - self._missing[:, 0, LONE_COPY] - self._policed)
        links["deaths"] *= (links["deaths"] >= BLOCKING_DEATHS) | (now - links["died_at"] < ACTIVE_S)
        is_eaten = self._are_eaten(ports, links)
        links["deaths"][is_eaten], links["blocked_at"][is_eaten], links["is_eaten"][is_eaten] = 0, 0, True
        links["eaten"] *= (links["deaths"] > 0) | (links["is_eaten"] > 0)
        is_blocked = (links["deaths"] >= BLOCKING_DEATHS) & (now - links["died_at"] > SHUT_S)
        links["odds"] = (links["odds"] + self._odds(ports, links, tallies, faults, now)).clip(-DEAD_ODDS, 2 * DEAD_ODDS)
        links["odds"] *= links["deaths"] > 0
        self._take_back_unseen(ports, links, now)
        is_crossed = self._crossed.review(ports, links, now)
        links["odds"][is_crossed] = links["odds"][is_crossed].clip(max=0)
        links["odds"][self._die_with_the_others(ports, links, is_blocked)] = 2 * DEAD_ODDS
        was_dead, was_shut = links["state"] == State.dead, links["state"] == State.shut
        is_quiet = (links["odds"] <= -DEAD_ODDS) | ((links["odds"] < -1) & (now - links["died_at"] > ACTIVE_S))
        is_quiet |= (links["odds"] <= 0) & (self.table["state"][self._site.graph.far_port[ports]] == State.shut)
        is_shut = (is_quiet & (now - links["died_at"] > SILENT_S / 2)) | was_shut
        is_dead = (links["odds"] >= DEAD_ODDS * (1 + was_shut)) | (was_dead & (links["odds"] > 0))
        is_dead |= self._stopped_with_replies(ports, links, is_blocked, has_late_replies, now)
        is_dead |= self._stop_again_with_replies(ports, links, has_late_replies, now)
        links["state"] = np.select(
            [links["deaths"] == 0, is_dead & (links["deaths"] >= BLOCKING_DEATHS), ~is_blocked, is_shut],
            [State.passing, State.dead, State.doubted, State.shut],
            State.blocked,
        )
        is_unbroken = (links["deaths"] > 0) & (links["passed_at"] < self._reviewed_at - RECENT_S)
        self.tries[[*self._fresh]] += 1
        self.tries[ports] *= is_unbroken
        links["blocked_at"][is_blocked], links["dead_at"][links["state"] == State.dead] = now, now
        links["dying"] = links["beyond"] = links["unseen"] = links["by_bundle"] = 0
        links["lost"] *= fade * (links["deaths"] > 0)
        self.table[ports], self.troubled, self._reviewed_at = links, ports[links["deaths"] > 0], now
        self._note_bypassed(now)
        self._lost *= fade
        self._lost_by_port *= fade
        self._fresh.clear()
        tallies[:, [ROUTED, REPLIED]] = 0

    def _discount_dying(self, ports: np.ndarray) -> None:
        """Takes off the routed runs that more likely died on another link."""
        if (elsewhere := dying_elsewhere(self._site, self.table, ports)).any():
            kept = 1 - elsewhere / self.table["dying"][ports].clip(1e-9)
            for name in ("dying", "beyond", "unseen"):
                self.table[name][ports] *= kept

    def _take_back_unseen(self, ports: np.ndarray, links: np.ndarray, now: float) -> None:
        """Takes back a link's death that rests on missing copies. Dark mirrors are known only a few reviews later."""
        is_dead = links["state"] == State.dead
        self._dead_since = {port: self._dead_since.get(port, now) for port in ports[is_dead].tolist()}
        is_new = are_among(ports, [port for port, since in self._dead_since.items() if now - since < 2 * RECENT_S])
        is_void = is_new & (links["unseen"] > links["dying"] / 2)
        links["odds"][is_void] = links["dead_at"][is_void] = 0

    def take_over(self, were_off: list[int]) -> None:
        """Takes from the last localizer which switches were off. Beside a dead link, one is known to be shut only
        because it stopped first. To a new localizer both stopped as it began. A switch that has come back dead
        meanwhile is found as any other is, by the routed probes."""
        self.were_off = self._never_reached(sorted({*self.were_off, *were_off}))

    def retry(self, nodes: list[int], now: float) -> None:
        """The links to those may show that they are dead, though they are shut and beside a loud fault."""
        for node in nodes:
            self._retried_until |= dict.fromkeys(
                self._site.graph.far_port[ports_of(self._site.graph, node)].tolist(), now + SILENT_S
            )

    def _never_reached(self, nodes: list[int]) -> list[int]:
        return [node for node in nodes if not self.table["passed_at"][self._links_down_to(node)].any()]

    def _inherit_shut(self, now: float) -> None:
        graph, self.were_off = self._site.graph, self._never_reached(self.were_off)
        for port in {far for node in self.were_off for far in graph.far_port[ports_of(graph, node)].tolist()}:
            if port not in self._inherited and (link := self.table[port])["deaths"]:
                self._inherited.add(port)
                self._retried_until[port] = now + SILENT_S
                link["state"], link["odds"] = State.shut, -DEAD_ODDS
                link["deaths"] = max(link["deaths"], BLOCKING_DEATHS)
                link["died_at"], link["dead_at"] = min(link["died_at"], now) - ACTIVE_S, 0
        for port in [port for port, until in self._retried_until.items() if now > until]:
            del self._retried_until[port]
            if self.table["state"][port] == State.shut:
                self.table["odds"][port] = -DEAD_ODDS

    def _note_bypassed(self, now: float) -> None:
        """Notes the switches that routing really goes round. Links only look shut below a switch that ends no IP-in-IP,
        but then routed probes still come down them."""
        graph, places, shut = self._site.graph, self._places, self.having(State.shut)
        self.is_bypassed[:] = False
        if len(down := shut[shut >= graph.sides[2 * graph.owner[shut] + 1]]):
            nodes = np.flatnonzero(~self._ways_home.left(down, down[:0])[: self._site.fabric.first_tor])
            routed = places.summed_rates(places.first[nodes] + WAY + DOWN, RUNS, now, pinned=False)
            self.is_bypassed[nodes] = RECENT_S * routed < 1

    def _are_eaten(self, ports: np.ndarray, links: np.ndarray) -> np.ndarray:
        """Whether each link's loopbacks really vanish inside its switch. A shut link takes no copy from its switch, and
        carries nothing the other way. These only seemed to stop loopbacks, while a mirror lagged or was policed. Those
        are lost before the link, and as long as it is in doubt they prove nothing. A switch that has copied some, and
        passes none, may end no IP-in-IP."""
        graph, passed_at = self._site.graph, self.table["passed_at"]
        is_so = (links["eaten"] > EATEN_ODDS) & (links["state"] != State.dead)
        is_so &= passed_at[graph.far_port[ports]] > links["died_at"]
        for at in np.flatnonzero(is_so & (links["shown_at"] >= links["died_at"])).tolist():
            beside = ports_of(graph, graph.owner[ports[at]], side_of(graph, ports[at]))
            is_so[at] = passed_at[beside].max() > links["shown_at"][at]
        return is_so

    def _are_cut_off(self, nodes: np.ndarray) -> np.ndarray:
        """Whether each node is cut off from above, by dead switches or shut links."""
        is_below_dead = (nodes < len(self._arriving)) & (self._arriving.take(nodes, mode="clip") < SMALL_SHARE)
        return np.asarray(is_below_dead | self.is_bypassed[nodes])

    def _links_down_to(self, node: int) -> np.ndarray:
        return self._site.graph.far_port[ports_of(self._site.graph, node, UPPER)]

    def out_of_reach(self) -> list[int]:
        """The links that only a detour can test, down to each switch that loopbacks die on their way to."""
        graph, ports = self._site.graph, self.troubled[self.table["deaths"][self.troubled] >= BLOCKING_DEATHS]
        if self._arriving.min() >= SMALL_SHARE and not self.is_bypassed.any():
            return []
        ports = ports[(self.table["state"][ports] != State.shut) | self._are_cut_off(graph.owner[ports])]
        nodes = np.unique(graph.peer[ports[ports >= graph.sides[2 * graph.owner[ports] + 1]]])
        down = [self._links_down_to(node) for node in nodes[~self._are_cut_off(nodes)].tolist()]
        return [port for each in down for port in each[self._are_cut_off(graph.owner[each])].tolist()]

    def _die_with_the_others(self, ports: np.ndarray, links: np.ndarray, is_blocked: np.ndarray) -> np.ndarray:
        """Whether each link that only a detour can test is dead like its neighbours. No routed probe can show whether
        such a link is dead. It is taken to be if it stops the detours that its switch's other links pass, and had not
        stopped before its far end's other link died."""
        graph, table, is_so = self._site.graph, self.table, np.zeros(len(ports), bool)
        is_down = graph.level[graph.peer[ports]] > graph.level[graph.owner[ports]]
        for at in np.flatnonzero(is_blocked & is_down & self._are_cut_off(graph.owner[ports])).tolist():
            down, died_at = self._links_down_to(graph.peer[ports[at]]), links["died_at"][at]
            others = table[down[~self._are_cut_off(graph.owner[down])]]
            is_dead = (others["state"] == State.dead) & (others["died_at"] < died_at + SHUT_S)
            passed_at = table["passed_at"][ports_of(graph, graph.owner[ports[at]], LOWER)].max()
            is_so[at] = is_dead.any() and passed_at > died_at
        return is_so

    def _did_replies_stop(self, tors: np.ndarray, at: np.ndarray) -> np.ndarray:
        """For each ToR: whether its hosts stopped answering at about that time. Their last reply may be from earlier,
        if the census did not come by in between."""
        replied_at = self._replied_at[tors]
        was_not_asked = (at - self._gap_s < replied_at) & (self._unanswered_since[tors] > at - SHUT_S)
        return np.asarray((abs(replied_at - at) < 2 * SHUT_S) | (was_not_asked & (replied_at < at)))

    def _stopped_with_replies(
        self, ports: np.ndarray, links: np.ndarray, is_blocked: np.ndarray, has_late_replies: np.ndarray, now: float
    ) -> np.ndarray:
        """Whether each of a ToR's blocked links stopped just as its hosts' replies did. Probes still reach the ToR, so
        its links are not all shut. Sound gear would need two causes to begin at once: that it ends no more IP-in-IP,
        and that its hosts fall silent. Late replies cross those links too. But a reply that came after all the
        loopbacks had stopped shows that there were two."""
        graph, died_at = self._site.graph, links["died_at"]
        upward = np.where(ports >= graph.sides[2 * graph.owner[ports] + 1], graph.far_port[ports], ports)
        tors = graph.owner[upward]
        is_so = is_blocked & self._did_replies_stop(tors, died_at)
        is_so &= self._reached_since[tors] < died_at - SILENT_S
        is_so |= is_blocked & self.had_forwarded[tors] & np.isinf(self._replied_at[tors]) & (links["passed_at"] == 0)
        stopped_at = np.maximum(died_at, self._replied_at[tors])
        is_so &= self.reached_at[tors] > np.maximum(stopped_at + ACTIVE_S, now - SILENT_S)
        for tor in {*tors[is_so].tolist()}:
            is_so[tors == tor] &= not has_late_replies[tor - self._site.fabric.first_tor]
            is_so[tors == tor] &= not self._do_its_leaves_stop_all(tor)
            is_so[tors == tor] &= are_among(ports_of(graph, tor, UPPER), upward[is_blocked]).all()
            # A death is dated by its round's end and a reply by its round's start, so this order is certain.
            is_so[tors == tor] &= self._replied_at[tor] <= died_at[is_blocked & (tors == tor)].max()
        self.stopped_tors = tors[is_so]
        return is_so

    def _do_its_leaves_stop_all(self, tor: int) -> bool:
        """Whether loopbacks die on every link down from them, to other ToRs too. They then end no IP-in-IP, and
        loopbacks say nothing of this ToR."""
        graph = self._site.graph
        down = [port for leaf in graph.peer[ports_of(graph, tor, UPPER)] for port in ports_of(graph, leaf, LOWER)]
        others_replied = self._replied_at[graph.peer[down]].max() > self._replied_at[tor] + SILENT_S
        return bool(others_replied and (self.table["deaths"][down] >= BLOCKING_DEATHS).all())

    def _stop_again_with_replies(
        self, ports: np.ndarray, links: np.ndarray, has_late_replies: np.ndarray, now: float
    ) -> np.ndarray:
        """Whether each ToR's links keep stopping together with its replies, in spells too short to outlast a stall.
        Loopbacks get into a ToR and none leaves it, and just then no host answers. Two causes may begin together once,
        but they do not keep doing so."""
        graph, first_tor, is_so = self._site.graph, self._site.fabric.first_tor, np.zeros(len(ports), bool)
        owners = graph.owner[ports]
        is_inside = (owners >= first_tor) & (owners < len(self._site.fabric)) & (links["deaths"] >= BLOCKING_DEATHS)
        is_inside &= (links["shown"] >= LEAST_EVENTS / 2) & self._did_replies_stop(owners, links["died_at"])
        for tor in {*owners[is_inside].tolist()}:
            own = links[is_own := is_inside & (owners == tor)]
            began_at = max(own["died_at"].min(), self._replied_at[tor])
            is_stopped = min(own["shown_at"].max(), self._routed_at[tor]) > began_at + RECENT_S / 2
            if not is_stopped or len(own) < len(ports_of(graph, tor, UPPER)) or has_late_replies[tor - first_tor]:
                continue
            stops = [at for at in self._stops.get(tor, []) if at > now - QUIET_S / 2]
            if not stops or min(own["passed_at"].max(), self._replied_at[tor]) > stops[-1] + RECENT_S / 2:
                stops.append(began_at)
            self._stops[tor], is_so[is_own] = stops, len(stops) >= LEAST_EVENTS - 1
        return is_so

    def _odds(
        self, ports: np.ndarray, links: np.ndarray, tallies: np.ndarray, faults: np.ndarray, now: float
    ) -> np.ndarray:
        """The odds that each link is dead, by the routed runs that just died, against other losses beside it."""
        if not len(ports):
            return np.zeros(0)
        graph, fabric, places = self._site.graph, self._site.fabric, self._places
        owner, ways = graph.owner[ports], self._ways[ports]
        side = (ports >= graph.sides[2 * owner + 1]).astype(int)
        lower, racks = np.where(side == LOWER, graph.peer[ports], owner), tallies[fabric.first_tor : len(fabric)]
        if fabric.has_bonds:  # what routing keeps from one ToR of a pair is counted at the other
            racks = np.maximum(racks, tallies[fabric.partner[fabric.first_tor :]] / 2)
        down, up = (self._multipath.spread(racks[:, what])[lower] for what in (ROUTED, REPLIED))
        # One that hardly any get to must still come to read as shut, or it would hold up its neighbours' alerts.
        arriving = np.where(owner < len(fabric), self._arriving.take(owner, mode="clip"), 1).clip(SMALL_SHARE)
        expected = np.where(side == LOWER, down * arriving, up) / ways
        leaving = places.first[owner] + SIDE + 2 * LEAVING + side
        looped = RECENT_S * places.summed_rates(leaving, RUNS, now, routed=False)
        on_these = np.bincount(2 * owner + side, links["lost"], len(self._lost))[2 * owner + side]
        elsewhere = (self._lost[2 * owner + side] - on_these) / np.maximum(looped - on_these, LEAST_EVENTS)
        share = np.minimum(DEAD_SHARE + elsewhere.clip(0) * ways, 1)
        beside = sum_up_beside(places, self.table, self.ancestors, self._lost_by_port, faults, ports, now)
        # A probe is seen to die there only if the link's own switch copied it. What a policer takes of its copies is
        # known only roughly, so the odds are those that hold whether it takes all of that or less.
        # The same goes for a mirror that cannot copy large probes, since any share of them may be large.
        drops_large = (side == LOWER) & (cannot_copy_large.py_func(self._missing, owner) | self.lacks_large_copies())
        policed = np.maximum(self._policed[owner], drops_large).clip(0, LARGE_SHARE)
        dying = links["dying"] - links["beyond"] + beside["claimed"]
        missed = np.maximum(policed, self._missing[owner, 0, LONE_COPY]).clip(max=LARGE_SHARE)
        most, least = (
            -dying * np.log(share) - (1 - share) * expected * (1 - taken) for taken in (missed, policed / COPY_MARGIN)
        )
        odds = most.clip(max=0) + least.clip(min=0)
        # Beside a loud fault: were it shut, its routed probes would go by the other links, and die as theirs do.
        lossy, working, unsettled = beside["lossy"], beside["working"], beside["unsettled"]
        if_dead, if_shut = (lossy + unsettled) / (working + unsettled), lossy / working.clip(1)
        share = np.where(share < 1, 1 - (1 - DEAD_SHARE) * (1 - if_shut / if_dead), 1)
        beside_loud = -beside["dying"] * np.log(share) - (1 - share) * if_dead * expected * beside["links"]
        # One that is shut is not likely to have come back dead just now, unless it went unwatched until lately.
        beside_loud[(links["state"] == State.shut) & ~are_among(ports, [*self._retried_until])] = 0
        is_beside_loud = (lossy > 0) & (lossy < working)
        # A fault that goes with size reads as mild whenever its probes are small, and still takes the routed ones.
        for at in np.flatnonzero((links["state"] == State.shut) & (lossy == 0) & self._was_loud.any()):
            peers = graph.peer[ports_of(graph, owner[at], side[at])]
            if self._was_loud[peers[(peers < len(faults)) & (peers != graph.peer[ports[at]])]].any():
                odds[at] = min(odds[at], 0)
        # A death may be told of a review or two after its probe was counted, so no one review may turn a link.
        most = np.where(is_beside_loud | (links["state"] >= State.shut), DEAD_ODDS / 2, np.inf)
        is_unseen = links["unseen"] > links["dying"] / 2  # what hosts lose then seems to die on any link that is shut
        odds = np.where(is_beside_loud, beside_loud, odds).clip(-most, np.where(is_unseen, 0, most))
        return np.where(self.is_hostless[lower] | (ports >= graph.sides[-1]), -DEAD_ODDS, odds)

    def lacks_large_copies(self) -> bool:
        """Whether full-sized probes may leave no copies. Only a top switch is sure to show that: loopbacks, which
        measure the mirrors, have shrunk by the time that they reach a lower one."""
        return bool(cannot_copy_large.py_func(self._missing, np.flatnonzero(self._site.fabric.level == 0)).any())

    def has_newly_blocked(self, node: int, now: float) -> bool:
        ports = self.having(State.blocked, State.shut)
        return bool(
            ((self._site.graph.owner[ports] == node) & (self.table["died_at"][ports] > now - 2 * ACTIVE_S)).any()
        )

    def is_still_reached(self, node: int, now: float) -> bool:
        """Whether the node is a ToR that has gone on copying routed probes since the links to it died."""
        ports = self.having(State.dead)
        died_at = self.table["died_at"][ports[self._site.graph.peer[ports] == node]]
        return bool(len(died_at) and self.reached_at[node] > max(died_at.max() + SHUT_S, now - SILENT_S))

    def is_unsettled(self, node: int) -> bool:
        """Whether a link to or from it may yet turn out to be dead."""
        ports, graph = self.having(State.doubted, State.blocked), self._site.graph
        ports = ports[
            (self.table["deaths"][ports] >= BLOCKING_DEATHS)
            & (self.table["passed_at"][ports] < self._reviewed_at - RECENT_S / 2)
        ]
        return bool((graph.owner[ports] == node).any() or (graph.peer[ports] == node).any())

    def avoided(self) -> np.ndarray:
        """The switches for which routing goes round nearly all the links from above."""
        graph, links = self._site.graph, self.table[self.troubled]
        is_avoided = (links["odds"] < -DEAD_ODDS / 2) & (links["state"] != State.dead) | (links["state"] == State.shut)
        is_avoided &= ~self.steady.are_steady(self.troubled) | (links["state"] != State.doubted)
        is_down = graph.level[graph.peer[self.troubled]] > graph.level[graph.owner[self.troubled]]
        nodes, counts = np.unique(graph.peer[self.troubled[is_avoided & is_down]], return_counts=True)
        return nodes[counts > LARGE_SHARE * (graph.sides[2 * nodes + 1] - graph.sides[2 * nodes])]

    def do_replies_go_round(self, node: int) -> bool:
        """Whether replies are seen to avoid every link up to a switch, and those stopped loopbacks when the ones from
        above did. A dead switch takes both. No copy shows where the probes went that die on their way down: it may be
        to a switch that the topology lacks."""
        graph = self._site.graph
        if node >= self._site.fabric.first_tor or graph.level[node] == 0:
            return False
        down, up = (graph.far_port[ports_of(graph, node, side)] for side in (UPPER, LOWER))
        below = self.table[up[~self.is_hostless[graph.owner[up]]]]
        is_avoided = (below["deaths"] > 0) & (below["died_at"] > self.table["died_at"][down].max() - SILENT_S)
        is_avoided &= (below["odds"] < -DEAD_ODDS / 2) & (below["shown"] >= LEAST_EVENTS)
        return bool(len(below) > 1 and is_avoided.all())

    def cut_off(self, side: int) -> list[int]:
        """The switches that no loopback can reach from above (LOWER), or that none can leave upwards (UPPER), though no
        link there is dead."""
        return list(np.unique(find_cut_off(self._site.graph, self.table, self.troubled, side)).tolist())
