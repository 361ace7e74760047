"""All that a localizer has heard, in the forms that the search and the two checks read."""

import math

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import hot, inner, kernel
from hopsight.cluster import messages
from hopsight.cluster.messages import DELIVERED, LARGE, SILENT_HOST, SLOW_HOST, UNMARKED
from hopsight.localizer.evidence.baseline import Baselines
from hopsight.localizer.evidence.cuts import Cuts
from hopsight.localizer.evidence.flows import Flows
from hopsight.localizer.evidence.full_size import FullSizeLosses
from hopsight.localizer.evidence.gaps import Gaps
from hopsight.localizer.evidence.history import History
from hopsight.localizer.evidence.index import PlacedLog
from hopsight.localizer.evidence.known import ANY, Known, explain
from hopsight.localizer.evidence.link_counts import State, worst_link
from hopsight.localizer.evidence.links import Links
from hopsight.localizer.evidence.losses import EATEN, HOST, LossLog, hops_at, last_hops, near_hops, observe, weight_of
from hopsight.localizer.evidence.members import Members
from hopsight.localizer.evidence.mirrors import SPAN_S, Mirrors
from hopsight.localizer.evidence.nearly_dead import NearlyDead
from hopsight.localizer.evidence.other_ways import put_on_partners
from hopsight.localizer.evidence.passages import Passages
from hopsight.localizer.evidence.places import ALL, ENTERING, LEAVING, PROBES, SIDE, WAY, add_crossings, build_places
from hopsight.localizer.evidence.pods import Pods
from hopsight.localizer.evidence.policers import LOOPBACKS, Policers
from hopsight.localizer.evidence.probing import note_probing
from hopsight.localizer.evidence.side_links import SideLinks
from hopsight.localizer.evidence.starved import StarvedRacks
from hopsight.localizer.evidence.stragglers import STRAGGLING_S, Stragglers
from hopsight.localizer.evidence.twins import Twins
from hopsight.localizer.evidence.unplaced import Unplaced
from hopsight.localizer.evidence.uplinks import IdleUplinks
from hopsight.localizer.evidence.upper_hosts import UpperHosts
from hopsight.localizer.evidence.ways_home import WaysHome
from hopsight.localizer.tuning import (
    ACTIVE_S,
    GROSS_LOSS,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    SHUT_S,
    SILENT_S,
    SMALL_SHARE,
    TEST_RATE,
    sought_under,
)
from hopsight.plan.site import Site
from hopsight.topology.domains import domain_numbers, domains_of
from hopsight.topology.fabric import EGRESS_NONE
from hopsight.topology.graph import DOWN, LOWER, NONE, UP, UPPER, ports_of, side_of

ROWS_KEPT = 1 << 15


class Evidence:
    def __init__(self, site: Site, now: float) -> None:
        self.site, self.places = site, build_places(site)
        self.log = PlacedLog(ROWS_KEPT, self.places)
        self.baselines, self.mirrors = Baselines(site, now), Mirrors(site)
        self.links = Links(site, self.baselines.multipath, self.places, self.mirrors.shares, now)
        self.policers = Policers(site, self.baselines, self.mirrors, self.places, now)
        self.shadows = self.policers.shadows
        self._started_at, self.sought = now, sought_under(site.promise.loss)
        self.known = Known.of(site, self.places, self.links, self.mirrors.shares)
        self.flows, self.history = Flows(self.known), History(self.places, self.mirrors.tallies)
        self.lacks_links = False  # the fleet has new ones, and the losses beside those are left out
        self.passages = Passages(self.known)
        # Marked probes for silent hosts that were last seen just above their ToR. They are not weighed, only listed.
        self.short_of_tor = LossLog(ROWS_KEPT // 32)
        self.unweighed = PlacedLog(ROWS_KEPT // 32, self.places)  # marked losses perhaps far beyond their last copies
        self.news = np.zeros(site.nodes)  # the logged losses that each node may have had, since it was last cleared
        self._background = np.zeros(2)  # unmarked losses that no known fault explains, and their probes' crossings
        self.can_loop = self.known.can_loop
        self.unnumbered: dict[str, np.ndarray] = {}  # by analyzer: the addresses whose copies came without numbers
        self.faulty_at_hosts: set[int] = set()  # ToRs whose proved faults have been shown to spare loopbacks
        self.were_unlooped = np.zeros(site.nodes, bool)  # see `Fact.unlooped`
        self._ways_home = WaysHome(site.graph)
        # By domain and level: the share of routed probes that dead switches take.
        self.dying = np.zeros((len(domains_of(site.fabric)), site.fabric.levels))
        self.unreachable: list[int] = []  # switches whose links from above are all shut
        self.forward_uncopied: list[int] = []  # switches that routed probes may pass, though they send no copies
        self.refusing: list[int] = []  # switches that loopbacks reach, and never leave upwards
        self.closed_tops: list[int] = []  # top switches by which no loopback comes home, though replies do
        self.is_below_closed, self._past_closed = np.zeros(site.nodes, bool), WaysHome(site.graph)  # or is one
        self._has_vanished = np.zeros(site.nodes, bool)
        # For each node: a ToR that has vanished where no loopback could show it, or that copies loopbacks and nothing
        # for its hosts. Their silence is then evidence. Or a switch above that is dead where no loopback gets.
        self.is_missed = np.zeros(site.nodes, bool)
        self._short_since = np.full(site.nodes, -np.inf)  # each ToR's first such probe since its last copy
        self.starved, self._stragglers = StarvedRacks(self.mirrors, self.links.reached_at), Stragglers(site)
        self._nearly_dead = NearlyDead(site, self.mirrors, self.places, self.known.is_nearly_dead, now)
        self._uplinks = IdleUplinks(self.places, self.mirrors.in_view)
        self.full_size = FullSizeLosses(self.known, self.mirrors.in_view, self.links.ancestors, len(site.fabric))
        self.gaps = Gaps(self.places, self.mirrors, self.links.ancestors, now)
        self.members = Members(site, self.known, self.mirrors.in_view, self.links)
        self.upper_hosts, self.side_links = UpperHosts(site, self.places), SideLinks(site)
        self.unplaced = Unplaced(self.places, now)
        self.cuts = Cuts(site, self.mirrors, now)
        self.twins = Twins(site, self.links, self.places, now)
        self.pods = Pods(site, self.known, self.mirrors)
        self.avoided_at = np.full(site.nodes, -np.inf)  # when routing last went round each node, or may have
        self.lifeless: list[int] = []  # switches that have passed no probe since all their links from above stopped
        self.lifeless_at = np.full(site.nodes, -np.inf)  # when each was last so
        self.gone_round_at = np.full(site.nodes, -np.inf)  # and when replies were then last seen to avoid it
        # Each node's last fault that lost more than LOUD, and when it was last known to go on.
        self.heavy_faults, self.heavy_at = self.known.faults.copy(), np.full(site.nodes, -np.inf)

    def add(self, look: messages.Evidence, now: float) -> np.ndarray:
        """Adds a look's evidence, and returns its rows. Those that may be evidence against a switch are also logged."""
        site, sent_at = self.site, now - look.age_s
        came_up, midway = self.pods.came_up(now), sent_at + look.seconds / 2
        self.mirrors.add(look.tallies, sent_at)
        add_crossings(self.places, look.crossings, self.mirrors.in_view, now)
        shares, sent_by, are_policed = self.mirrors.shares, sent_at + look.seconds, self.policers.limit_any_mirror
        self.passages.add(look.crossings, look.tallies, sent_by, now)
        losses = look.losses
        if self.closed_tops:  # those loopbacks died at the top, whatever lies beyond
            losses = losses[(losses["nic"] >= 0) | (losses["hops"] == 1) | ~self.is_below_closed[losses["path"][:, 0]]]
        losses = self.gaps.name(self._uplinks.name(losses, self.can_loop, now), self.can_loop, now)
        losses = self.members.name(self.full_size.name(losses, now), now)
        rows = observe(site.graph, site.fabric.egress, shares, shares, losses, now, sent_by, are_policed)
        if site.fabric.has_bonds and (moved := put_on_partners(site, self.links.table, rows["loss"])) is not None:
            losses = moved  # the rows have the leaves that only the wiring shows
            rows = observe(site.graph, site.fabric.egress, shares, shares, losses, now, sent_by, are_policed)
        if now - sent_by > SPAN_S and (losses["nic"] >= 0).any():
            nodes = rows["path"]["node"]
            then = self.mirrors.shares_when(sent_at, sent_by, nodes)
            since = self.mirrors.shares_with_gaps(sent_at, nodes)  # a slow host's reply may have passed at any time
            rows = observe(site.graph, site.fabric.egress, since, then, losses, now, sent_by, are_policed)
        self.links.steady.add(look, sent_at)
        self.links.note_racks(look, rows, sent_at)
        self.links.add(look.looped, rows, sent_at, self._has_vanished)
        self.pods.add(rows, look.tallies, came_up, midway, now)
        if len(rows):
            self.policers.add(rows)
            self._nearly_dead.add(rows)
            self.unplaced.allow_for(rows, now)
            explain(self.known, rows)
            self.flows.add(rows)
            self.cuts.add(rows, now)
            self._background[0] += _count_background(rows)
            if len(kept := rows.take(_may_be_evidence(self.links.table, self.is_missed, rows))):
                note_probing(self.places, self.links.table, kept, now)
                self.log.add(kept)
                _count_news(kept, self.news)
            if len(far := rows.take(_may_lie_far_on(rows))):
                self.unweighed.add(far)
            if len(short := rows.take(_short_of_silent_hosts(rows))):
                self.short_of_tor.add(short)
                tors = hops_at(short, short["loss"]["outward_hops"])["node"]
                self._short_since[tors[self._short_since[tors] < self.mirrors.working_at[tors]]] = now
                self.starved.add(short, sent_at, is_census=look.seconds >= RECENT_S / 2)
        return rows

    def hear_mirrors(self, analyzer: str, copies: np.ndarray, now: float) -> None:
        long = [tor for tor in self.starved.unreached(STRAGGLING_S, math.inf) if not self.can_loop[tor]]
        in_time = self._stragglers.left_out(analyzer, copies, self.newly_unreached(), now)
        self.mirrors.hear(self._stragglers.lone_left_out(in_time, long), now)
        self.policers.hear(analyzer, copies, now)
        self.baselines.lapses.hear_analyzer(analyzer, bool(copies.any()), now)

    def newly_unreached(self) -> list[int]:
        """The ToRs that no loopback tests, and whose hosts and mirrors have both just fallen silent."""
        return [tor for tor in self.starved.unreached(RECENT_S / 2, STRAGGLING_S) if not self.can_loop[tor]]

    def has_no_copies(self, now: float) -> bool:
        """Whether no switch has lately sent a copy. Probes are still counted then, but no loss is put on a switch."""
        return bool(now - max(self._started_at, self.mirrors.copied_at.max()) > SILENT_S)

    def is_away(self, node: int, now: float) -> bool:
        """Whether routing goes round a switch that loopbacks cannot reach, as far as can be seen."""
        graph, ports = self.site.graph, ports_of(self.site.graph, node, UPPER)
        is_shut = (self.links.table["state"][graph.far_port[ports]] == State.shut).all()
        is_shut &= not any(node in pair for pair in self.twins.losing())
        return bool(
            is_shut and self.can_loop[graph.peer[ports]].any() and self.mirrors.passed_at[node] < now - SILENT_S
        )

    def is_shown_off(self, node: int, now: float) -> bool:
        """Whether a switch that seems away may be called off. A switch above must lately have copied a loopback that
        then died on their link; those that vanish sooner show nothing of it. No prober makes such a copy. And beside a
        dead twin, no more routed probes may die than that one accounts for."""
        graph = self.site.graph
        shown_at = self.links.table["shown_at"][graph.far_port[ports_of(graph, node, UPPER)]].max()
        may_be_dead = node in self.twins.not_off or node in self.cuts.beyond
        return bool(graph.level[node] == 0 or shown_at > now - ACTIVE_S) and not may_be_dead

    def is_drained(self, node: int, port: int, now: float) -> bool:
        """Whether routing goes round that switch, or round the link at that port, or the link's far end is off or dead,
        so that nothing tests it."""
        graph = self.site.graph
        if node in self.unreachable and self.is_away(node, now):
            return True
        if node < self.site.fabric.first_tor and self.can_loop[node] and self._leads_nowhere(node, now):
            return True
        if port == NONE:
            return not self.can_loop[node] and self._is_reached_only_unseen(node, now)
        if graph.far_port[port] == NONE:
            return False
        peer = int(graph.peer[port])
        if (peer in self.unreachable and self.is_away(peer, now)) or self.is_dead(now, peer):
            return True
        if not self.can_loop[[node, peer]].all():
            return self._is_reached_only_unseen(node, now)  # a link to a switch that ends no IP-in-IP only looks shut
        return bool((self.links.table["state"][[port, graph.far_port[port]]] == State.shut).any())

    def _is_reached_only_unseen(self, node: int, now: float) -> bool:
        """Whether the node is a ToR whose probes all come by switches with silent mirrors. Those that get through are
        counted, but those that it drops with their copies are not put on it."""
        graph = self.site.graph
        ports = np.array(ports_of(graph, node, UPPER), np.int64)
        is_tor = self.site.fabric.first_tor <= node < len(self.site.fabric) and graph.level[node] > 0
        if not is_tor or (is_heard := self.mirrors.is_heard(now)[graph.peer[ports]]).all():
            return False
        rates = self.places.summed_rates(self.places.of_port[ports[is_heard], 0] + ENTERING, PROBES, now)
        return bool(rates.sum() < 1)

    def leads_to_idle_prober(self, port: int, now: float) -> bool:
        """Whether the prober at a top switch's port has stopped or is deaf, so that nothing tests their link."""
        hearing = [name for name, baseline in self.baselines.fresh(now).items() if not baseline.deaf]
        return port != NONE and self.site.name_of(self.site.graph.peer[port]) not in hearing

    def has_silent_host(self, port: int, now: float) -> bool:
        graph = self.site.graph
        return port != NONE and graph.far_port[port] == NONE and port in graph.nic_port[self.baselines.silent_nics(now)]

    def stalled_tors(self, now: float) -> list[int]:
        """The ToRs whose racks are mute just now, and whose egress copies show that they pass the probes on."""
        unanswered = self.mirrors.tallies[:, DELIVERED]
        return [tor for tor in self.baselines.newly_mute(now) if unanswered[tor] > LEAST_EVENTS]

    def to_ping(self, now: float) -> tuple[str, ...]:
        """The ToRs that would look dead if their mirrors and their hosts had only stopped together. That does not stop
        loopbacks, so a ToR that returned those for as long as it forwarded is left out."""
        mirrors, graph, tors = self.mirrors, self.site.graph, set[str]()
        is_dark = mirrors.were_working() & (mirrors.copied_at < now - 2 * RECENT_S) & self.site.scope.owned
        for tor in filter(is_dark.item, self.baselines.newly_mute(now) if is_dark.any() else ()):
            looped_at = self.links.table["passed_at"][ports_of(graph, tor, UPPER)].max()
            if self.were_unlooped[tor] or looped_at <= max(mirrors.passed_at[tor] - SHUT_S, 0):
                tors.add(self.site.name_of(tor))
        return tuple(sorted(tors))

    def needs_replies(self, fault: np.void) -> bool:
        """Whether the fault is a ToR's, and only a missing reply shows that it took a probe for a host. Numbered copies
        show that without one; but a drop after the ingress copy, only if there are egress copies."""
        fabric, node = self.site.fabric, int(fault["node"])
        if not fabric.first_tor <= node < len(fabric):
            return False
        if fabric.erspan[node] < 2 or any(fabric.address[node] in seen for seen in self.unnumbered.values()):
            return True
        return bool(fault["mode"] != EATEN and fabric.egress[node] == EGRESS_NONE)

    def share_answering(self, fault: np.void, now: float) -> float:
        """The share of probes for the hosts behind a ToR's fault whose loss would be told just now."""
        graph, port = self.site.graph, int(fault["port"])
        if port == NONE or graph.far_port[port] != NONE:
            share = float(self.baselines.telling[fault["node"] - self.site.fabric.first_tor])
            return share * (share > SMALL_SHARE)
        nics = np.flatnonzero(graph.nic_port == port)
        lately = self.log.after(now - SILENT_S)["loss"]
        is_slow = are_among(lately["nic"][lately["flags"] & SLOW_HOST > 0], nics).any()
        return float(not (is_slow or self.baselines.is_unheard(nics).any()))

    def can_loop_at(self, fault: np.void) -> bool:
        """Whether loopbacks can cross its switch, and its link if it is on one."""
        graph, port = self.site.graph, int(fault["port"])
        is_on_link = port != NONE and graph.far_port[port] != NONE
        return bool(self.can_loop[fault["node"]] and (not is_on_link or self.can_loop[graph.peer[port]]))

    def may_eat_runs(self, node: int, going_up: bool) -> bool:
        return node < self.site.fabric.first_tor and self.gaps.may_take_runs(node, self.can_loop, going_up)

    def lost_below(self, fault: np.void, rows: np.ndarray, now: float) -> np.ndarray:
        """For each row: whether it may be of a reply on its way up to it, whose next hop no copy showed. The last copy
        is further back by each switch below it that sends none; if the ToR is one, it is of the probe."""
        graph, port = self.site.graph, int(fault["port"])
        ports, dark = ports_of(graph, int(fault["node"]), LOWER), list[int]()
        below = graph.peer[[port] if port in ports else ports].tolist()
        for node in below:  # which grows
            if node < self.site.nodes and node not in dark and not self.mirrors.is_heard(now, node):
                dark.append(node)
                below += graph.peer[ports_of(graph, node, LOWER)].tolist()
        last, turn = last_hops(rows), rows["loss"]["outward_hops"]
        left_by, is_routed = last["ports"][:, LEAVING], rows["loss"]["nic"] >= 0
        is_unseen = (left_by == NONE) | (are_among(graph.peer[left_by], dark) & is_routed)
        is_going_up = are_among(last["node"], below) & (last["way"] == UP)
        is_to_dark = are_among(hops_at(rows, turn)["node"], dark) & (rows["seen_at"] < turn) & is_routed
        return np.asarray(is_unseen & (is_going_up | is_to_dark))

    def only_looks_shut(self, fault: np.void) -> bool:
        """Whether the fault is on a link that loopbacks seem to die on, since one end lets none through. Their losses
        are not weighed, so they cannot show that the fault has ended. Those that die on their way down are counted as
        coming back up too."""
        graph, port = self.site.graph, int(fault["port"])
        if port == NONE or graph.far_port[port] == NONE or self.can_loop_at(fault):
            return False
        leaving = port if fault["slot"] & 1 == LEAVING else graph.far_port[port]
        down = port if side_of(graph, port) == LOWER else graph.far_port[port]
        return bool(are_among(self.links.table["state"][[leaving, down]], (State.blocked, State.shut)).any())

    def _leads_nowhere(self, node: int, now: float) -> bool:
        """Whether all of a switch's links downwards are shut, so that only loopbacks that turn at it still come."""
        ports = ports_of(self.site.graph, node, LOWER)
        below = self.site.graph.peer[ports]
        is_surely = self.can_loop[below] | (self.mirrors.passed_at[below] < now - SILENT_S)
        return bool((is_surely & (self.links.table["state"][ports] == State.shut)).all())

    def is_dead(self, now: float, nodes: int | slice = slice(None)) -> np.ndarray:
        """For each node: whether it has been proved to lose much of all that reaches it, and sends no copies."""
        faults = self.known.faults[nodes]
        return ~self.mirrors.is_heard(now, nodes) & (faults["rate"] > GROSS_LOSS) & (faults["port"] == NONE)

    def would_show_death(self) -> np.ndarray:
        """For each node: whether it could be named, were it to fall silent. Where no loopback returns from a ToR and
        its hosts do not answer, a mirror that stops would look just the same."""
        has_replied = self.links.has_replied(self.mirrors.copied_at)
        has_replied |= np.isinf(self.mirrors.copied_at)  # then `were_working` is the last localizer's word on both
        return self.mirrors.were_working() & (self.can_loop | has_replied)

    def _vanished(self, now: float) -> np.ndarray:
        """For each node: whether its copies, the probes through it and even its hosts' late replies all stopped at
        once. If loopbacks used to die in it, they now die before it, and that is more than a missing copy."""
        mirrors, fabric = self.mirrors, self.site.fabric
        is_so = (mirrors.passed_at < mirrors.working_at) & (mirrors.working_at < now - SILENT_S)
        is_so[fabric.first_tor : len(fabric)] &= ~self.baselines.has_late_replies()
        return is_so & self.would_show_death()

    def take_background(self, seconds: float) -> list[float]:
        """The losses and crossings of the last ten or so calls, each that long after the one before."""
        self._background = 0.9 * self._background + (0, seconds * self.baselines.rates[: len(self.site.fabric)].sum())
        return self._background.tolist()

    def review(self, now: float) -> None:
        self.history.note(now)
        fabric, domains = self.site.fabric, domain_numbers(self.site.fabric)[: len(self.site.fabric)]
        layers, count = (domains * fabric.levels + fabric.level)[: fabric.first_tor], self.dying.size
        dying = np.bincount(layers, self._taken_by_the_dead(now)[: len(layers)], count)
        self.dying = (dying / np.bincount(layers, minlength=count).clip(1)).reshape(self.dying.shape)
        self.baselines.passing = (np.prod(1 - self.dying, axis=1) ** 2)[domains[fabric.first_tor :]]
        self.links.note_dead(self._taken_on_way_down())
        self._has_vanished = self._vanished(now)
        faults = self.known.faults
        heavy = np.flatnonzero(faults["rate"] > LOUD)
        self.heavy_faults[heavy], self.heavy_at[heavy] = faults[heavy], now
        eaten = faults["rate"] * ((faults["mode"] == EATEN) & (faults["port"] == NONE))
        eaten[self.lifeless] = eaten[self.lifeless] > LOUD  # a policed mirror makes a dead switch's rate read low
        self.closed_tops = self.baselines.tops_without_loopbacks(now)
        if self.closed_tops:
            self.links.forget_between(self.is_below_closed)
        self.twins.review(now)
        self.links.retry(self.twins.not_off, now)
        self.pods.review(self.can_loop, now)
        self._nearly_dead.review(now)
        self.links.review(self.mirrors.tallies, self.baselines.has_late_replies(), eaten, now)
        self.avoided_at[[*self.links.avoided(), *self.twins.nodes()]] = now
        self.lifeless = self._find_lifeless()
        self.lifeless_at[self.lifeless] = now
        self.gone_round_at[[*filter(self.links.do_replies_go_round, self.lifeless)]] = now
        self.unreachable = self.links.cut_off(LOWER)
        self.refusing = [node for node in self.links.cut_off(UPPER) if node not in self.unreachable]
        tops = np.array([node for node in self.closed_tops + self.refusing if self.site.graph.level[node] == 0], int)
        self.is_below_closed = ~self._past_closed.left(tops[:0], np.unique(tops))
        self.policers.note_refusing([node for node in self.refusing if not self.links.is_unsettled(node)], now)
        self.policers.review(now)
        self.policers.rule_out(self.known.is_nearly_dead)
        self.policers.rule_out(self.links.stopped_tors)  # only loopbacks over all their uplinks can prove those
        self.can_loop[:] = self.policers.limits[LOOPBACKS] > TEST_RATE
        self.can_loop[self.unreachable + self.refusing + self.closed_tops] = False
        if not self.can_loop[: self.site.fabric.first_tor].all():
            self.can_loop[:] = self._ways_home.left(np.zeros(0, np.int64), np.flatnonzero(~self.can_loop))
        self.is_missed = self._has_vanished & ~self.can_loop & (self._has_stayed_away(now) | self._answer_by_partner())
        self.full_size.review(now)
        self.starved.review(now)
        self.gaps.review(self.can_loop, now)
        self.cuts.review(self.would_show_death, self.baselines.late_reply_at, now)
        self.is_missed[[*self.starved.tors, *self.gaps.dead, *self.cuts.eating]] = True

    def _answer_by_partner(self) -> np.ndarray | bool:
        """For each node: whether it is a ToR of a pair, whose hosts are not stalled. With one of the two dead, a
        quarter answer."""
        if not (fabric := self.site.fabric).has_bonds:
            return False
        is_so, tors = np.zeros(self.site.nodes, bool), np.arange(fabric.first_tor, len(fabric))
        is_so[tors] = (fabric.partner[tors] != tors) & ~self.baselines.is_short_of_replies(1 / 8)
        return is_so

    def _taken_by_the_dead(self, now: float) -> np.ndarray:
        """For each node, the share of its probes. One that passes nothing takes all, though its rate may read low and
        its last copies straggle in for seconds. Otherwise the racks behind it would seem to have silent hosts."""
        faults = self.known.faults
        taken, lifeless = faults["rate"].clip(max=1) * self.is_dead(now), faults[self.lifeless]
        taken[self.lifeless] = (lifeless["rate"] > GROSS_LOSS) & (lifeless["port"] == NONE)
        return np.asarray(taken)

    def _find_lifeless(self) -> list[int]:
        """The switches that show no sign of life. Each is dead or off, or else nothing gets to it. Where loopbacks died
        long before, they do not say when."""
        nodes = np.unique(self.site.graph.peer[self.links.troubled])
        nodes = nodes[nodes < len(self.site.fabric)]
        is_so = _are_lifeless(self.site.graph, self.links.table, self.mirrors.passed_at, self._has_vanished, nodes)
        return list(nodes[is_so].tolist())

    def _taken_on_way_down(self) -> np.ndarray:
        """For each switch above the racks, about what share of all the probes on their way down it is known to drop."""
        faults = self.known.faults[: self.site.fabric.first_tor]
        place = faults["place"] - self.places.first[: len(faults)]
        is_on_way = (place == ALL) | (place == WAY + DOWN) | (place == SIDE + 2 * ENTERING + UPPER)
        return (faults["rate"] * (is_on_way & (faults["traffic"] == ANY) & (faults["sort"] & LARGE == 0))).round(1)

    def is_gone(self, now: float) -> np.ndarray:
        """For each node: whether it is a ToR that has vanished for good."""
        return np.asarray(self._has_vanished & self._has_stayed_away(now))

    def _has_stayed_away(self, now: float) -> np.ndarray:
        """For each ToR: whether probes have ended just above it ever since its last copy, and for so long that even
        stalled hosts or a lagging mirror would have shown one. If routing went round it at first, it was switched off,
        and may have come back before its mirror and its hosts."""
        working_at = self.mirrors.working_at
        is_at_once = (working_at <= self._short_since) & (self._short_since < working_at + SILENT_S)
        return is_at_once & (working_at < now - 2 * SILENT_S) & (self.baselines.late_reply_at < now - SILENT_S)


@kernel
def _are_lifeless(graph, links, passed_at, has_vanished, nodes):
    is_so = np.zeros(len(nodes), np.bool_)
    for number, node in enumerate(nodes):
        died_at = -np.inf
        for port in range(graph.sides[2 * node + UPPER], graph.sides[2 * node + UPPER + 1]):
            if not links[graph.far_port[port]]["deaths"]:
                break
            died_at = max(died_at, links[graph.far_port[port]]["died_at"])
        else:
            is_so[number] = passed_at[node] < died_at or has_vanished[node]
    return is_so


@inner
def _has_no_way_up(links, row):
    """A loopback that was to leave the next switch by a blocked uplink. If that switch has no other, replies die beyond
    it too, so the link into it reads as dead as soon as its mirror stops."""
    ahead = row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]
    if row["loss"]["nic"] >= 0 or ahead["way"] != UP or ahead["ports"][LEAVING] == NONE:
        return False
    state = links[ahead["ports"][LEAVING]]["state"]
    return State.blocked.value <= state <= State.shut.value


@kernel
def _may_be_evidence(links, is_missed, rows):
    is_kept = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        ahead = row["path"][row["seen_at"] + 1]["node"] if row["seen_at"] < row["loss"]["outward_hops"] else NONE
        is_at_missed = ahead != NONE and is_missed[ahead]
        left_out = UNMARKED if is_at_missed else UNMARKED | SILENT_HOST
        is_kept[number] = not row["loss"]["flags"] & left_out and worst_link(links, row) != State.shut
        is_kept[number] &= not _has_no_way_up(links, row)
        is_kept[number] &= row["beyond"] < 1 or row["path"][row["seen_at"]]["weights"][HOST] > 0
    return np.flatnonzero(is_kept)


@kernel
def _may_lie_far_on(rows):
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        is_far = row["beyond"] >= 1 and row["path"][row["seen_at"]]["weights"][HOST] == 0
        is_so[number] = is_far and not row["loss"]["flags"] & (UNMARKED | SILENT_HOST)
    return np.flatnonzero(is_so)


@hot
def _count_news(rows, news):
    for row in rows:
        for at in near_hops(row):
            if row["path"][at]["node"] != NONE:
                news[row["path"][at]["node"]] += weight_of(row["path"][at]) == 1


@hot
def _count_background(rows):
    """The unmarked losses that no known fault explains."""
    count = 0
    for row in rows:
        count += row["loss"]["flags"] == UNMARKED and row["explained"] == 0
    return count


@kernel
def _short_of_silent_hosts(rows):
    """The marked probes for silent hosts that were last seen just above their ToR."""
    is_short = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        is_silent = row["loss"]["flags"] & (SILENT_HOST | UNMARKED) == SILENT_HOST
        is_short[number] = is_silent and row["seen_at"] + 1 == row["loss"]["outward_hops"]
    return np.flatnonzero(is_short)
