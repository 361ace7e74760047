"""Links on which loopbacks die. Each way over a link is judged apart, under the port that it leaves by.

Routing goes round a link that is shut, but a loopback is pinned to it and dies there. So loopbacks alone prove nothing:
the link is *dead*, which is a fault, only if the routed probes that would cross it die too.

Near a rack those look like the hosts' own silence. There it is enough that the replies stopped just when the loopbacks
did, on all of the ToR's links, while probes went on reaching it.
"""

import math
from enum import IntEnum

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.base.memory import expect
from hopsight.cluster.messages import (
    CORRUPTED,
    DELIVERED,
    LARGE,
    PINNED,
    REPLIED,
    ROUTED,
    SCATTERED,
    SILENT_HOST,
    SORTS,
    TAIL,
    TALLIES,
    UNDELIVERED,
    UNMARKED,
)
from hopsight.localizer.evidence.losses import SHOWN, is_placed, near_hops
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY
from hopsight.localizer.evidence.places import AHEAD, LEAVING, RUNS, SIDE, WAY, Places
from hopsight.localizer.evidence.ways_home import WaysHome
from hopsight.localizer.tuning import (
    ACTIVE_S,
    COPY_MARGIN,
    DEAD_ODDS,
    DEAD_SHARE,
    FEW,
    QUIET_S,
    RECENT_S,
    SHUT_S,
    SILENT_S,
)
from hopsight.plan.site import Site
from hopsight.topology.fabric import EGRESS_ALL
from hopsight.topology.graph import DOWN, LOWER, NONE, UPPER, ancestry, is_above, ports_of, side_of, width
from hopsight.topology.multipath import Multipath


class State(IntEnum):
    passing = 0
    doubted = 1  # a run has died on it, and none has got over it since
    blocked = 2  # so it has been for SHUT_S
    shut = 3  # and routed probes do not die there. A switch that ends no IP-in-IP looks the same
    dead = 4


# `deaths` are the runs of loopbacks since `died_at`, with none passing. `odds` are for dead against shut, from the
# routed runs that are `dying`. `lost` is of loopbacks, in runs, fading. A death counts for each link that missing
# copies leave possible; `shown_at` is the latest whose last copy was from this link's own switch. `eaten` are the odds
# that the runs bound for it vanish in that switch, copy and all; once that is sure, it `is_eaten` until one passes.
# Of the last few deaths that its switch has `shown`, some had `left` it, by their egress copies. Where none had, the
# routed runs that had are `beyond` this link, and died on another. `unseen` of the dying runs may have gone on
# by another link, past mirrors that were dark.
LINK = np.dtype(
    [("state", "i8")]
    + [
        (name, "f8")
        for name in ("passed_at", "died_at", "deaths", "blocked_at", "dead_at", "shown_at", "dying", "odds", "lost")
    ]
    + [(name, "f8") for name in ("shown", "left", "beyond", "unseen", "eaten")]
    + [("is_eaten", "i8")]
)
EATEN_ODDS = 2 * FEW

# Of the `links` that share a link's routed probes, with itself: routing is known to use the `working` ones, whose
# shares of loss add up to `lossy`, and the `unsettled` ones may be shut or dead. `dying` is of all, and `claimed` is
# of those over which this link has the first claim.
BESIDE = np.dtype([(name, "f8") for name in ("links", "working", "lossy", "unsettled", "dying", "claimed")])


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
        self._dead_since: dict[int, float] = {}
        self.tries = np.zeros(len(self.table), np.int32)  # the reviews that found new deaths, since one last passed
        # For each node: no host is below it, so no routed probe can show whether a link to it is dead or shut.
        below = multipath.spread(np.diff(site.fabric.rack_start))
        self.is_hostless = np.append(below == 0, np.zeros(site.nodes - len(below), bool))
        self._ways, self._ways_home = site.ways, WaysHome(site.graph)
        # The share of the routed probes for each switch that get past the dead ones above it.
        self._dead, self._arriving = np.zeros(site.fabric.first_tor), np.ones(len(site.fabric))
        self.is_bypassed = np.zeros(site.nodes, bool)  # routing goes round it: every way down to it is shut
        # For each ToR: when a marked probe was last sent that its hosts answered, and that got to it; and since when
        # such have got to it without a break.
        self._replied_at, self.reached_at, self._reached_since = np.full((3, site.nodes), -np.inf)
        self._routed_at = np.full(site.nodes, -np.inf)  # and when any was last sent to its hosts
        self._began_at, self.stopped_tors = now, np.zeros(0, np.int64)  # see `_stopped_with_replies`
        self._stops: dict[int, list[float]] = {}  # when its loopbacks and replies lately stopped together
        self.had_forwarded = np.zeros(site.nodes, bool)  # see `note_forwarding`
        self.were_off: list[int] = []  # by another localizer's word, and no loopback has got to them since
        self._inherited: set[int] = set()  # the links to them that have been taken for shut
        self._retried_until: dict[int, float] = {}  # of those, the ones that may yet show that they came back dead

    def note_racks(self, tallies: np.ndarray, sent_at: float) -> None:
        _note_racks(tallies, self._replied_at, self.reached_at, self._reached_since, self._routed_at, sent_at)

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
        _note_passed(self.table, looped, sent_at)
        if not len(rows):
            return
        hits = np.zeros(len(rows) * rows["path"].shape[1] + 1, np.int32)
        graph = self._site.graph
        _note_eaten(self.table, self._missing, rows)
        found = _note_deaths(graph, self.table, self._lost, self.ancestors, has_vanished, rows, sent_at, hits)
        _note_routed(graph, self.table, self.ancestors, self._site.fabric.egress, self._missing, rows)
        _note_lost(self._lost_by_port, rows)
        self._fresh.update(hits[:found].tolist())

    def having(self, *states: State) -> np.ndarray:
        wanted = sum(1 << state for state in states)  # np.isin takes ten times as long, for every trial in every pass
        return self.troubled[wanted >> self.table["state"][self.troubled].astype(int) & 1 != 0]

    def note_dead(self, shares: np.ndarray) -> None:
        """For each switch above the racks: the share of probes that it takes, if it is known to be dead."""
        if not np.array_equal(shares, self._dead):
            self._dead, self._arriving = shares, self._multipath.arriving(shares)

    def review(self, tallies: np.ndarray, has_late_replies: np.ndarray, faults: np.ndarray, now: float) -> None:
        """It clears the columns of `tallies` that it reads. `has_late_replies` is for each rack. `faults` is for each
        node: the share of probes that it is known to drop with their copies."""
        self._inherit_shut(now)
        ports = np.union1d(self.troubled, np.array([*self._fresh], np.int64))
        links, fade = self.table[ports], math.exp((self._reviewed_at - now) / RECENT_S)
        self._policed += (1 - fade) * (self._missing[:, 0, ANY_COPY] - self._missing[:, 0, LONE_COPY] - self._policed)
        links["deaths"] *= (links["deaths"] >= FEW) | (now - links["died_at"] < ACTIVE_S)
        is_eaten = self._are_eaten(ports, links)
        links["deaths"][is_eaten], links["blocked_at"][is_eaten], links["is_eaten"][is_eaten] = 0, 0, True
        links["eaten"] *= (links["deaths"] > 0) | (links["is_eaten"] > 0)
        is_blocked = (links["deaths"] >= FEW) & (now - links["died_at"] > SHUT_S)
        links["odds"] = (links["odds"] + self._odds(ports, links, tallies, faults, now)).clip(-DEAD_ODDS, 2 * DEAD_ODDS)
        links["odds"] *= links["deaths"] > 0
        self._take_back_unseen(ports, links, now)
        links["odds"][self._die_with_the_others(ports, links, is_blocked)] = 2 * DEAD_ODDS
        was_dead, was_shut = links["state"] == State.dead, links["state"] == State.shut
        is_quiet = (links["odds"] <= -DEAD_ODDS) | ((links["odds"] < -1) & (now - links["died_at"] > ACTIVE_S))
        is_quiet |= (links["odds"] <= 0) & (self.table["state"][self._site.graph.far_port[ports]] == State.shut)
        is_shut = (is_quiet & (now - links["died_at"] > SILENT_S / 2)) | was_shut
        is_dead = (links["odds"] >= DEAD_ODDS * (1 + was_shut)) | (was_dead & (links["odds"] > 0))
        is_dead |= self._stopped_with_replies(ports, links, is_blocked, has_late_replies, now)
        is_dead |= self._stop_again_with_replies(ports, links, has_late_replies, now)
        links["state"] = np.select(
            [links["deaths"] == 0, is_dead & (links["deaths"] >= FEW), ~is_blocked, is_shut],
            [State.passing, State.dead, State.doubted, State.shut],
            State.blocked,
        )
        is_unbroken = (links["deaths"] > 0) & (links["passed_at"] < self._reviewed_at - RECENT_S)
        self.tries[[*self._fresh]] += 1
        self.tries[ports] *= is_unbroken
        links["blocked_at"][is_blocked], links["dead_at"][links["state"] == State.dead] = now, now
        links["dying"] = links["beyond"] = links["unseen"] = 0
        links["lost"] *= fade * (links["deaths"] > 0)
        self.table[ports], self.troubled, self._reviewed_at = links, ports[links["deaths"] > 0], now
        self._note_bypassed(now)
        self._lost *= fade
        self._lost_by_port *= fade
        self._fresh.clear()
        tallies[:, [ROUTED, REPLIED]] = 0

    def _take_back_unseen(self, ports: np.ndarray, links: np.ndarray, now: float) -> None:
        """That the mirrors have gone dark is known a few reviews after the first runs that they missed."""
        is_dead = links["state"] == State.dead
        self._dead_since = {port: self._dead_since.get(port, now) for port in ports[is_dead].tolist()}
        is_new = np.isin(ports, [port for port, since in self._dead_since.items() if now - since < 2 * RECENT_S])
        is_void = is_new & (links["unseen"] > links["dying"] / 2)
        links["odds"][is_void] = links["dead_at"][is_void] = 0

    def take_over(self, were_off: list[int]) -> None:
        """Beside a dead link, one is known to be shut only because it stopped first. To a new localizer both stopped
        as it began. A switch that has come back dead meanwhile is found as any other is, by the routed probes."""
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
                link["state"], link["odds"], link["deaths"] = State.shut, -DEAD_ODDS, max(link["deaths"], FEW)
                link["died_at"], link["dead_at"] = min(link["died_at"], now) - ACTIVE_S, 0
        for port in [port for port, until in self._retried_until.items() if now > until]:
            del self._retried_until[port]
            if self.table["state"][port] == State.shut:
                self.table["odds"][port] = -DEAD_ODDS

    def _note_bypassed(self, now: float) -> None:
        """Links only look shut below a switch that ends no IP-in-IP, but then routed probes still come down them."""
        graph, places, shut = self._site.graph, self._places, self.having(State.shut)
        self.is_bypassed[:] = False
        if len(down := shut[shut >= graph.sides[2 * graph.owner[shut] + 1]]):
            nodes = np.flatnonzero(~self._ways_home.left(down, down[:0])[: self._site.fabric.first_tor])
            is_routed = np.arange(SORTS * self._site.classes) & PINNED == 0
            routed = places.rates(places.first[nodes] + WAY + DOWN, now)[:, is_routed, RUNS].sum(axis=1)
            self.is_bypassed[nodes] = RECENT_S * routed < 1

    def _are_eaten(self, ports: np.ndarray, links: np.ndarray) -> np.ndarray:
        """A shut link takes no copy from its switch, and carries nothing the other way. These only seemed to stop
        loopbacks, while a mirror lagged or was policed. Those are lost before the link, and as long as it is in doubt
        they prove nothing. A switch that has copied some, and passes none, may end no IP-in-IP."""
        graph, passed_at = self._site.graph, self.table["passed_at"]
        is_so = (links["eaten"] > EATEN_ODDS) & (links["state"] != State.dead)
        is_so &= passed_at[graph.far_port[ports]] > links["died_at"]
        for at in np.flatnonzero(is_so & (links["shown_at"] >= links["died_at"])).tolist():
            beside = ports_of(graph, graph.owner[ports[at]], side_of(graph, ports[at]))
            is_so[at] = passed_at[beside].max() > links["shown_at"][at]
        return is_so

    def _are_cut_off(self, nodes: np.ndarray) -> np.ndarray:
        """From above, by dead switches or shut links."""
        is_below_dead = (nodes < len(self._arriving)) & (self._arriving.take(nodes, mode="clip") < 1 / FEW)
        return np.asarray(is_below_dead | self.is_bypassed[nodes])

    def _links_down_to(self, node: int) -> np.ndarray:
        return self._site.graph.far_port[ports_of(self._site.graph, node, UPPER)]

    def out_of_reach(self) -> list[int]:
        """The links that only a detour can test, down to each switch that loopbacks die on their way to."""
        graph, ports = self._site.graph, self.troubled[self.table["deaths"][self.troubled] >= FEW]
        if self._arriving.min() >= 1 / FEW and not self.is_bypassed.any():
            return []
        ports = ports[(self.table["state"][ports] != State.shut) | self._are_cut_off(graph.owner[ports])]
        nodes = np.unique(graph.peer[ports[ports >= graph.sides[2 * graph.owner[ports] + 1]]])
        down = [self._links_down_to(node) for node in nodes[~self._are_cut_off(nodes)].tolist()]
        return [port for each in down for port in each[self._are_cut_off(graph.owner[each])].tolist()]

    def _die_with_the_others(self, ports: np.ndarray, links: np.ndarray, is_blocked: np.ndarray) -> np.ndarray:
        """No routed probe can show whether such a link is dead. It is taken to be if it stops the detours that its
        switch's other links pass, and had not stopped before its far end's other link died."""
        graph, table, is_so = self._site.graph, self.table, np.zeros(len(ports), bool)
        is_down = ports >= graph.sides[2 * graph.owner[ports] + 1]
        for at in np.flatnonzero(is_blocked & is_down & self._are_cut_off(graph.owner[ports])).tolist():
            down, died_at = self._links_down_to(graph.peer[ports[at]]), links["died_at"][at]
            others = table[down[~self._are_cut_off(graph.owner[down])]]
            is_dead = (others["state"] == State.dead) & (others["died_at"] < died_at + SHUT_S)
            passed_at = table["passed_at"][ports_of(graph, graph.owner[ports[at]], LOWER)].max()
            is_so[at] = is_dead.any() and passed_at > died_at
        return is_so

    def _stopped_with_replies(
        self, ports: np.ndarray, links: np.ndarray, is_blocked: np.ndarray, has_late_replies: np.ndarray, now: float
    ) -> np.ndarray:
        """Probes still reach the ToR, so its links are not all shut. Sound gear would need two causes to begin at
        once: that it ends no more IP-in-IP, and that its hosts fall silent. Late replies cross those links too.
        But a reply that came after all the loopbacks had stopped shows that there were two."""
        graph, died_at = self._site.graph, links["died_at"]
        upward = np.where(ports >= graph.sides[2 * graph.owner[ports] + 1], graph.far_port[ports], ports)
        tors = graph.owner[upward]
        is_so = is_blocked & (abs(self._replied_at[tors] - died_at) < 2 * SHUT_S)
        is_so &= self._reached_since[tors] < died_at - SILENT_S
        is_so |= is_blocked & self.had_forwarded[tors] & np.isinf(self._replied_at[tors]) & (links["passed_at"] == 0)
        stopped_at = np.maximum(died_at, self._replied_at[tors])
        is_so &= self.reached_at[tors] > np.maximum(stopped_at + ACTIVE_S, now - SILENT_S)
        for tor in {*tors[is_so].tolist()}:
            is_so[tors == tor] &= not has_late_replies[tor - self._site.fabric.first_tor]
            is_so[tors == tor] &= np.isin(ports_of(graph, tor, UPPER), upward[is_blocked]).all()
            # A death is dated by its round's end and a reply by its round's start, so this order is certain.
            is_so[tors == tor] &= self._replied_at[tor] <= died_at[is_blocked & (tors == tor)].max()
        self.stopped_tors = tors[is_so]
        return is_so

    def _stop_again_with_replies(
        self, ports: np.ndarray, links: np.ndarray, has_late_replies: np.ndarray, now: float
    ) -> np.ndarray:
        """The same for stops that are too short to outlast a stall. Loopbacks get into a ToR and none leaves it, and
        just then no host answers. Two causes may begin together once, but they do not keep doing so."""
        graph, first_tor, is_so = self._site.graph, self._site.fabric.first_tor, np.zeros(len(ports), bool)
        owners = graph.owner[ports]
        is_inside = (owners >= first_tor) & (owners < len(self._site.fabric)) & (links["deaths"] >= FEW)
        is_inside &= (links["shown"] >= FEW / 2) & (abs(self._replied_at[owners] - links["died_at"]) < 2 * SHUT_S)
        for tor in {*owners[is_inside].tolist()}:
            own = links[is_own := is_inside & (owners == tor)]
            began_at = max(own["died_at"].min(), self._replied_at[tor])
            is_stopped = min(own["shown_at"].max(), self._routed_at[tor]) > began_at + RECENT_S / 2
            if not is_stopped or len(own) < len(ports_of(graph, tor, UPPER)) or has_late_replies[tor - first_tor]:
                continue
            stops = [at for at in self._stops.get(tor, []) if at > now - QUIET_S / 2]
            if not stops or min(own["passed_at"].max(), self._replied_at[tor]) > stops[-1] + RECENT_S / 2:
                stops.append(began_at)
            self._stops[tor], is_so[is_own] = stops, len(stops) >= FEW - 1
        return is_so

    def _odds(
        self, ports: np.ndarray, links: np.ndarray, tallies: np.ndarray, faults: np.ndarray, now: float
    ) -> np.ndarray:
        """Of the routed runs that have just died: if each link is dead, against what else is lost beside it."""
        if not len(ports):
            return np.zeros(0)
        graph, fabric, places = self._site.graph, self._site.fabric, self._places
        owner, ways = graph.owner[ports], self._ways[ports]
        side = (ports >= graph.sides[2 * owner + 1]).astype(int)
        lower, racks = np.where(side == LOWER, graph.peer[ports], owner), tallies[fabric.first_tor : len(fabric)]
        down, up = (self._multipath.spread(racks[:, what])[lower] for what in (ROUTED, REPLIED))
        # One that hardly any get to must still come to read as shut, or it would hold up its neighbours' alerts.
        arriving = np.where(owner < len(fabric), self._arriving.take(owner, mode="clip"), 1).clip(1 / FEW)
        expected = np.where(side == LOWER, down * arriving, up) / ways
        is_pinned = np.arange(SORTS * self._site.classes) & PINNED > 0
        looped = RECENT_S * places.rates(places.first[owner] + SIDE + 2 * LEAVING + side, now)[:, is_pinned, RUNS].sum(
            1
        )
        on_these = np.bincount(2 * owner + side, links["lost"], len(self._lost))[2 * owner + side]
        elsewhere = (self._lost[2 * owner + side] - on_these) / np.maximum(looped - on_these, FEW)
        share = np.minimum(DEAD_SHARE + elsewhere.clip(0) * ways, 1)
        beside = _sum_up_beside(places, self.table, self.ancestors, self._lost_by_port, faults, ports, now)
        # A probe is seen to die there only if the link's own switch copied it. What a policer takes of its copies is
        # known only roughly, so the odds are those that hold whether it takes all of that or less.
        # The same goes for a mirror that cannot copy large probes, since any share of them may be large.
        drops_large = (side == LOWER) & (_cannot_copy_large.py_func(self._missing, owner) | self.lacks_large_copies())
        policed = np.maximum(self._policed[owner], drops_large).clip(0, 1 - 1 / FEW)
        dying = links["dying"] - links["beyond"] + beside["claimed"]
        missed = np.maximum(policed, self._missing[owner, 0, LONE_COPY]).clip(max=1 - 1 / FEW)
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
        beside_loud[(links["state"] == State.shut) & ~np.isin(ports, [*self._retried_until])] = 0
        is_beside_loud = (lossy > 0) & (lossy < working)
        # A death may be told of a review or two after its probe was counted, so no one review may turn a link.
        most = np.where(is_beside_loud | (links["state"] >= State.shut), DEAD_ODDS / 2, np.inf)
        is_unseen = links["unseen"] > links["dying"] / 2  # what hosts lose then seems to die on any link that is shut
        odds = np.where(is_beside_loud, beside_loud, odds).clip(-most, np.where(is_unseen, 0, most))
        return np.where(self.is_hostless[lower], -DEAD_ODDS, odds)

    def lacks_large_copies(self) -> bool:
        """Whether full-sized probes may leave no copies. Only a top switch is sure to show that: loopbacks, which
        measure the mirrors, have shrunk by the time that they reach a lower one."""
        return bool(_cannot_copy_large.py_func(self._missing, np.flatnonzero(self._site.fabric.level == 0)).any())

    def has_newly_blocked(self, node: int, now: float) -> bool:
        ports = self.having(State.blocked, State.shut)
        return bool(
            ((self._site.graph.owner[ports] == node) & (self.table["died_at"][ports] > now - 2 * ACTIVE_S)).any()
        )

    def is_still_reached(self, node: int, now: float) -> bool:
        """Whether it is a ToR that has gone on copying routed probes since the links to it died."""
        ports = self.having(State.dead)
        died_at = self.table["died_at"][ports[self._site.graph.peer[ports] == node]]
        return bool(len(died_at) and self.reached_at[node] > max(died_at.max() + SHUT_S, now - SILENT_S))

    def is_unsettled(self, node: int) -> bool:
        """Whether a link to or from it may yet turn out to be dead."""
        ports, graph = self.having(State.doubted, State.blocked), self._site.graph
        ports = ports[
            (self.table["deaths"][ports] >= FEW) & (self.table["passed_at"][ports] < self._reviewed_at - RECENT_S / 2)
        ]
        return bool((graph.owner[ports] == node).any() or (graph.peer[ports] == node).any())

    def avoided(self) -> np.ndarray:
        """The switches for which routing goes round nearly all the links from above."""
        graph, links = self._site.graph, self.table[self.troubled]
        is_avoided = (links["odds"] < -DEAD_ODDS / 2) & (links["state"] != State.dead) | (links["state"] == State.shut)
        is_down = self.troubled >= graph.sides[2 * graph.owner[self.troubled] + 1]
        nodes, counts = np.unique(graph.peer[self.troubled[is_avoided & is_down]], return_counts=True)
        return nodes[counts > (1 - 1 / FEW) * (graph.sides[2 * nodes + 1] - graph.sides[2 * nodes])]

    def cut_off(self, side: int) -> list[int]:
        """The switches that no loopback can reach from above (LOWER), or that none can leave upwards (UPPER), though no
        link there is dead."""
        return list(np.unique(_find_cut_off(self._site.graph, self.table, self.troubled, side)).tolist())


@kernel
def _find_cut_off(graph, links, troubled, side):
    """As `Links.cut_off`, but a switch may be listed several times."""
    found, count = np.zeros(len(troubled), np.int64), 0
    for port in troubled:
        if side_of(graph, port) != side or not State.blocked.value <= links[port]["state"] <= State.shut.value:
            continue
        node = graph.peer[port] if side == LOWER else graph.owner[port]
        for own in range(graph.sides[2 * node + UPPER], graph.sides[2 * node + UPPER + 1]):
            up, down = links[own]["state"], links[graph.far_port[own]]["state"]
            if (down if side == LOWER else max(up, down)) < State.blocked.value or max(up, down) == State.dead.value:
                break
        else:
            found[count], count = node, count + 1
    return found[:count]


@inner
def _lead_alike(graph, ancestors, port, other):
    """Whether routing spreads the same probes over both, of two links on one side."""
    peer, other_peer = graph.peer[port], graph.peer[other]
    is_alike = side_of(graph, port) == UPPER or peer == other_peer
    if not is_alike and max(peer, other_peer) < len(ancestors):
        for word in range(ancestors.shape[1]):
            is_alike |= ancestors[peer, word] & ancestors[other_peer, word] != 0
    return is_alike


@inner
def _last_copy(link):
    """Of what dies on it: 1 if that is its switch's egress copy, 0 if the ingress copy, and NONE until that is known. A
    port that is down makes no egress copy, and one that leads to a dead switch does."""
    return NONE if link["shown"] < FEW / 2 else int(link["left"] > link["shown"] / FEW)


@inner
def _has_first_claim(link, other):
    """On the routed probes that die, of two links on which loopbacks do: it was dead well before the other stopped, or
    the other had stopped earlier and no routed probes died then."""
    if not (link["deaths"] and other["deaths"]) or link["state"] == State.shut:
        return False
    if link["died_at"] < other["died_at"]:
        return link["state"] == State.dead and link["died_at"] < other["died_at"] - SHUT_S
    return other["odds"] < -DEAD_ODDS / 2 and other["died_at"] < link["died_at"] - RECENT_S / 2


@inner
def _leads_to_dead(graph, faults, link, port, beside):
    """Its far end has been proved to drop nearly all. It may read as shut all the same, on its few routed probes."""
    return link["deaths"] >= FEW and graph.peer[port] != graph.peer[beside] and faults[graph.peer[port]] > 1 - 1 / FEW


@inner
def _share_lost(places, lost, faults, port, now):
    """Of the loopbacks on that link, lately. Those go round a fault once it is known, and then its rate must do. Small
    shares count as none: on dozens of links, missing copies alone would add up to a loud fault."""
    place, looped = places.of_port[port, 0] + LEAVING, 0.0
    for cell in range(places.recent.shape[1]):
        looped += places.recent[place, cell, RUNS] * (cell & PINNED != 0)
    looped *= math.exp((places.updated_at[place] - now) / RECENT_S)
    known = faults[places.graph.peer[port]]
    share = min((lost[port] + FEW * known) / (looped + FEW), 1.0)
    return share * (share > DEAD_SHARE / 2 and (lost[port] > FEW or known > 0))


@kernel
def _sum_up_beside(places, links, ancestors, lost, faults, ports, now):
    graph, found = places.graph, np.zeros(len(ports), BESIDE)
    for number, port in enumerate(ports):
        side, own, sums = 2 * graph.owner[port] + side_of(graph, port), links[port], found[number]
        sums["links"], sums["unsettled"], sums["dying"] = 1, 1, own["dying"]
        for other in range(graph.sides[side], graph.sides[side + 1]):
            link = links[other]
            if other == port or not _lead_alike(graph, ancestors, port, other):
                continue
            sums["links"] += 1
            if link["deaths"] >= FEW and NONE != _last_copy(own) != _last_copy(link) != NONE:
                sums["working"] += 1  # the copies tell what dies on the one from what dies on the other
                continue
            sums["dying"], is_second = sums["dying"] + link["dying"], _has_first_claim(own, link)
            if _has_first_claim(link, own) or _leads_to_dead(graph, faults, link, other, port):
                sums["lossy"], sums["working"] = sums["lossy"] + 1, sums["working"] + 1
            elif is_second or (link["deaths"] >= FEW and link["passed_at"] < now - RECENT_S):
                sums["unsettled"] += link["state"] != State.shut
                sums["claimed"] += link["dying"] * is_second
            else:
                sums["lossy"] += _share_lost(places, lost, faults, other, now)
                sums["working"] += 1
    return found


@hot
def _note_racks(tallies, replied_at, reached_at, reached_since, routed_at, sent_at):
    for tally in tallies:
        node, what = divmod(signed(tally["key"]), TALLIES)
        if 0 <= node < len(replied_at) and what == ROUTED:
            routed_at[node] = max(routed_at[node], sent_at)
        if 0 <= node < len(replied_at) and what in (REPLIED, DELIVERED, UNDELIVERED):
            reached_since[node] = reached_since[node] if sent_at < reached_at[node] + 2 * SHUT_S else sent_at
            reached_at[node] = max(reached_at[node], sent_at)
            replied_at[node] = max(replied_at[node], sent_at) if what == REPLIED else replied_at[node]


@hot
def _note_passed(links, ports, sent_at):
    for number, port in enumerate(ports):
        expect(links, signed(ports[min(number + 4 * AHEAD, len(ports) - 1)]))
        if 0 <= port < len(links):
            links[port]["passed_at"] = max(links[port]["passed_at"], sent_at)
            if sent_at >= links[port]["died_at"] - RECENT_S / 2:
                links[port]["deaths"], links[port]["eaten"], links[port]["is_eaten"] = 0, 0, False


@inner
def _is_run_of_loopbacks(row):
    """That were all lost, in one place."""
    return row["loss"]["nic"] < 0 and is_placed(row) and not row["loss"]["flags"] & (SCATTERED | TAIL | CORRUPTED)


@inner
def _may_end_on_link(row, at):
    return at < row["hops"] - 1 and row["path"][at]["weights"][SHOWN] > 0.5


@inner
def may_be_shut_out(links, row):
    """A run of loopbacks is evidence only once each link that it may have died on has passed another, or is dead.
    Nor is it if it was bound for a link that is in trouble: then all that is odd about it is a missing copy."""
    for at in range(row["seen_at"], row["hops"] - 1 if _is_run_of_loopbacks(row) else 0):
        link, is_likely = links[row["path"][at]["ports"][LEAVING]], _may_end_on_link(row, at)
        is_likely &= at == row["seen_at"] or not link["is_eaten"]
        if is_likely and link["dead_at"] > row["sent_by"] - SHUT_S:
            return False
        has_passed = link["passed_at"] >= row["sent_by"] or not (is_likely or link["deaths"])
        if not has_passed or link["blocked_at"] > row["sent_by"] - SHUT_S:
            return True
    return False


@inner
def worst_link(links, row):
    """The state of the worst link that a run of loopbacks was still to cross."""
    state = State.passing.value
    for at in range(row["seen_at"], row["hops"] - 1 if _is_run_of_loopbacks(row) else 0):
        link = links[row["path"][at]["ports"][LEAVING]]
        state = max(state, link["state"] * (link["deaths"] >= FEW))
    return state


@inner
def _cannot_copy_large(missing, nodes):
    """A mirror that misses far more large copies than small ones may miss all of the largest, which go to hosts."""
    small = missing[nodes, 0, ANY_COPY]
    return (small < 1 / FEW) & (missing[nodes, LARGE, ANY_COPY] > small + 1 / FEW)


@inner
def _chance_uncopied(missing, node, loss):
    return 1.0 if loss["large"] and _cannot_copy_large(missing, node) else missing[node, 0, ANY_COPY]


@inner
def _chance_unseen(graph, links, ancestors, missing, row):
    """That a probe on its way down got to its host by a link that works, and left no further copy."""
    loss, node = row["loss"], signed(row["path"][row["seen_at"]]["node"])
    tor, to_go = signed(row["path"][loss["outward_hops"]]["node"]), signed(loss["outward_hops"]) - row["seen_at"]
    at_tor, worst = _chance_uncopied(missing, tor, loss), 0.0
    if to_go < 2 or at_tor < 1 / 2:
        return 0.0
    for port in range(graph.sides[2 * node + LOWER], graph.sides[2 * node + LOWER + 1]):
        peer = signed(graph.peer[port])
        if not links[port]["deaths"] and is_above(graph, ancestors, peer, tor):
            worst = max(worst, _chance_uncopied(missing, peer, loss))
    return min(worst, at_tor) ** to_go


@inner
def _note_dying(graph, links, ancestors, egress, missing, row):
    """A routed run counts in equal shares for each troubled link that it may have taken; for a shut one only if there
    is no other; and last of all for one on which loopbacks leave other copies than it did."""
    hop, tor = row["path"][row["seen_at"]], signed(row["path"][row["loss"]["outward_hops"]]["node"])
    node, side, last, choices, best = signed(hop["node"]), hop["way"] & 1, row["loss"]["last"] & 1, 0, 3
    if node == NONE:
        return
    # Where a rack has no way left, its probes are dropped at the first switch. If that is next to the ToR, a dead ToR
    # looks just the same but for the egress copies, and must not pass for one that is out of service.
    if graph.level[node] == 0 and side == LOWER and row["loss"]["flags"] & SILENT_HOST:
        has_stayed = not last and egress[node] == EGRESS_ALL and missing[node, 0, LONE_COPY] < 1 / FEW
        if has_stayed or graph.level[tor] > 1:
            return
    unseen = _chance_unseen(graph, links, ancestors, missing, row)
    for turn in range(2):
        for port in range(graph.sides[2 * node + side], graph.sides[2 * node + side] + width(graph, node, side)):
            link = links[port]
            if not link["deaths"] or NONE != hop["ports"][LEAVING] != port:
                continue
            if side == LOWER and not is_above(graph, ancestors, signed(graph.peer[port]), tor):
                continue
            is_unlike = NONE != _last_copy(link) != last
            rank = 2 * is_unlike + (link["state"] == State.shut)
            if not turn and rank <= best:
                choices, best = 1 + choices * (rank == best), rank
            elif turn and rank == best:
                link["dying"] += row["loss"]["runs"] / choices
                link["unseen"] += row["loss"]["runs"] / choices * unseen
                link["beyond"] += row["loss"]["runs"] / choices * (is_unlike and last == 1)


@hot
def _note_eaten(links, missing, rows):
    """A run that left no copy at a link's own switch counts by how likely it was to leave one, and one that did counts
    against. Whatever a policer takes, some copies get through it."""
    for row in rows:
        for at in range(row["seen_at"], min(row["seen_at"] + 2, row["hops"] - 1) if _is_run_of_loopbacks(row) else 0):
            hop, loss = row["path"][at], row["loss"]
            link = links[hop["ports"][LEAVING]]
            if not (link["deaths"] or link["is_eaten"]):
                continue
            if at == row["seen_at"]:
                odds = -FEW * loss["events"]
            elif hop["weights"][SHOWN] < 1 / FEW**2:
                odds = loss["runs"]
            else:
                odds = loss["events"] * (1 - missing[hop["node"], hop["cell"] & LARGE, ANY_COPY])
            link["eaten"] = min(max(link["eaten"] + odds, 0.0), 2 * EATEN_ODDS)
            link["is_eaten"] *= link["eaten"] > 0


@hot
def _note_deaths(graph, links, lost, ancestors, has_vanished, rows, sent_at, hits):
    found = 0
    for row in rows:
        loss, last = row["loss"], row["path"][row["seen_at"]]
        if loss["nic"] < 0 and not loss["flags"] & UNMARKED:
            lost[2 * last["node"] + (last["way"] & 1)] += loss["runs"]
        for at in near_hops(row) if _is_run_of_loopbacks(row) else range(0):
            port, onward = (
                row["path"][at]["ports"][LEAVING],
                row["path"][min(at + 1, row["hops"] - 2)]["ports"][LEAVING],
            )
            link = links[port]
            if not _may_end_on_link(row, at) or link["passed_at"] >= sent_at or link["is_eaten"]:
                continue
            is_doomed = onward != port and links[onward]["state"] == State.shut
            if not link["deaths"] and is_doomed and not has_vanished[graph.owner[onward]]:
                continue  # it would have died there, and only a copy is missing
            if not link["deaths"]:
                link["died_at"], link["shown"], link["left"] = row["sent_by"], 0, 0
            if at == row["seen_at"]:  # a port that was down may come up, and lead to a dead switch
                kept = 1 - 1 / link["shown"] if link["shown"] >= 2 * FEW else 1.0
                link["shown"], link["left"] = kept * link["shown"] + 1, kept * link["left"] + (loss["last"] & 1)
            link["deaths"] += max(loss["runs"], 1)
            link["shown_at"] = row["sent_by"] if at == row["seen_at"] else link["shown_at"]
            link["lost"] += loss["runs"] * (at == row["seen_at"] and not loss["flags"] & UNMARKED)
            hits[found], found = port, found + 1
    return found


@hot
def _note_routed(graph, links, ancestors, egress, missing, rows):
    for row in rows:
        if row["loss"]["nic"] >= 0 and not row["loss"]["flags"] & (UNMARKED | CORRUPTED):
            _note_dying(graph, links, ancestors, egress, missing, row)


@hot
def _note_lost(lost_by_port, rows):
    for row in rows:
        loss, port = row["loss"], row["path"][row["seen_at"]]["ports"][LEAVING]
        if loss["nic"] < 0 and not loss["flags"] & UNMARKED and port != NONE:
            lost_by_port[port] += loss["runs"]
