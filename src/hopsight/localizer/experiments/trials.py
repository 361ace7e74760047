"""Opens a trial where the screen suspects a fault, puts its table to the verdict, and ends it.

FREE ──the screen──▶ TRYING ──a finding──▶ REFINING ──all is settled──▶ FREE, and its fault is followed
                       └──────nothing is lost──────▶ FREE
"""

import math
from collections import deque

import numpy as np

from hopsight.base.records import Wait
from hopsight.cluster.experiments import (
    AFTER,
    BEFORE,
    DAMAGED,
    DIED,
    ENTIRE,
    LONG_PROBES,
    LONG_RUNS,
    LOST_PROBE,
    PROBES,
    RUNS,
    SEVERAL,
    SINGLE,
)
from hopsight.localizer.experiments import table
from hopsight.localizer.experiments.faults import ACTIVE_S, GROWTH_ODDS, Fault, Faults
from hopsight.localizer.experiments.findings import take_in
from hopsight.localizer.experiments.gear import Gear
from hopsight.localizer.experiments.screen import MOST_QUEUED, NOISY, Screen, put_down_to_queues
from hopsight.localizer.experiments.table import (
    ENTRY,
    FREE,
    MIRROR,
    OUT,
    POOLED,
    REFINING,
    TRYING,
    UNKNOWN,
    UPLINKS,
    Tables,
)
from hopsight.localizer.experiments.tags import BELOW, OWN, OWN_PORT, ROUTED, TWIN, role_of, site_of
from hopsight.localizer.experiments.verdict import (
    CHIP_COST,
    COMPARED,
    LINK_COST,
    POOLED_ODDS,
    SPELLS,
    Finding,
    Gap,
    Sort,
    verdict,
)
from hopsight.plan.rounds import join
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE, UPPER, ports_of

SLOTS = 96  # chosen: more than the allowance of marked probes can serve at once
FAINT_SLOTS = 12  # derived: what that allowance serves in full. While so many are in use, faint loss waits
SHORTEST_S, LONGEST_S = 0.45, 15.0  # derived: until the first readings are in. Chosen: the screen may then open it anew
FAINT_LONGEST_S = 45.0  # derived: the same for faint loss, which takes some 300,000 probes to tell from background
REFINING_S = 5.0  # chosen: half the time that a page has to become precise
CLEARED_SCORE = 1.5  # chosen: a trial that has lost nothing ends once the screen's score is so low
PROMISING, DOUBTED = 2.5, 7.0  # derived: the promise of two losses close together, and of four
QUEUE_PROBES = 10_000  # derived: the promised loss would take ten of them
NOISY_S = 5.0  # chosen: for so long after a trial has not found what a rack's unmarked probes lose
LISTED, REPLAYS = 3, 5  # given: an alert rests on several probes. Chosen: flows that are sent again
CUT_OFF_S = 2.0  # measured: a dead switch's links are all shown dead within so long of each other
MOST_ROWS = 200
LISTED_SHAPES = {
    Sort.damage: (DAMAGED,),
    Sort.random: (SINGLE, SEVERAL),
    Sort.outage: (ENTIRE,),
    Sort.queue: (SEVERAL,),
}


class Trials:
    def __init__(self, site: Site, gear: Gear, screen: Screen, faults: Faults) -> None:
        self._site, self._gear, self._screen, self._faults = site, gear, screen, faults
        self.tables = Tables.of(site, SLOTS)
        self.refined: dict[int, Fault] = {}  # by slot
        self.waits: dict[int, Wait] = {}  # by slot: why a trial that has lost several probes has shown no fault
        self.doubted_at = np.full(site.nodes, -np.inf)  # when each switch last had such a trial
        self._losses: deque[tuple[float, np.ndarray]] = deque()

    def note_losses(self, losses: np.ndarray, now: float) -> None:
        self._losses.append((now, losses))
        while self._losses[0][0] < now - REFINING_S:
            self._losses.popleft()

    def advance(self, scores: np.ndarray, is_unhealthy: np.ndarray, seconds: float, now: float) -> None:
        """Both arrays are by site. Where the last seconds speak for a fault it may be one that comes and goes."""
        trials, nodes = self.tables.trials, self._gear.nodes
        table.close_pass(self._gear, self.tables, seconds, now)
        for slot in np.flatnonzero(trials["stage"]).tolist():
            trial = trials[slot]
            node, sending, traffic, promise, has_news = trial[
                ["node", "sending", "traffic", "promise", "has_news"]
            ].item()
            trial["has_news"] = False
            if has_news and promise >= DOUBTED:
                trial["lingers_until"], self.doubted_at[node] = now + ACTIVE_S, now
            if has_news and promise >= PROMISING:
                self._judge(slot, now)
            if sending == ROUTED and node >= self._gear.first_tor and self._shows_only_light_queues(slot):
                self._end(slot, now)
                put_down_to_queues(self._gear, self._screen, node, traffic)
                scores[node, sending, traffic], nodes["noisy_until"][node] = 0, now
            elif self._is_done(slot, float(scores[node, sending, traffic]), now):
                self._end(slot, now)
        may_be_tried = (nodes["is_tried"] & (nodes["loss"] == 0))[:, None, None]
        is_due = (scores > self._screen.opens_at) & (self.tables.slot_of == NONE) & may_be_tried
        for node, sending, traffic in np.argwhere(is_due[: self._gear.switches]).tolist():
            if (slot := self._open(site := (node, sending, traffic), now)) != NONE and is_unhealthy[site]:
                trials[slot]["lingers_until"] = now + ACTIVE_S
        is_due = (self._screen.faint_sites > self._screen.opens_at) & (self.tables.slot_of == NONE) & may_be_tried
        is_due[:, :ROUTED] &= np.isfinite(nodes["cost"])[:, None, None]
        room = max(math.ceil(FAINT_SLOTS * self._site.scope.share) - np.count_nonzero(trials["stage"]), 0)
        for node, sending, traffic in np.argwhere(is_due[: self._gear.switches])[:room].tolist():
            self._open((node, sending, traffic), now)
        for fault in self._faults:
            if fault.growth > GROWTH_ODDS:
                self.refine(fault, now)

    def refine(self, fault: Fault, now: float) -> None:
        """Tries it afresh, unless its site has a trial."""
        if self.tables.slot_of[fault.site] == NONE and (slot := self._open(fault.site, now)) != NONE:
            self.tables.trials[slot]["stage"], self.refined[slot], fault.growth = REFINING, fault, 0

    def _open(self, site: tuple[int, int, int], now: float) -> int:
        tables = self.tables
        if tables.trials["stage"][slot := int(tables.trials["stage"].argmin())] != FREE:
            return NONE
        tables.trials[slot], tables.slot_of[site] = 0, slot
        tables.trials[["stage", "node", "sending", "traffic", "began_at"]][slot] = TRYING, *site, now
        table.clear(self._gear, tables, slot, now)
        table.forget_controls(self._gear, tables, slot)
        return slot

    def _shows_only_light_queues(self, slot: int) -> bool:
        """Of a trial at a ToR's hosts: long runs lost hardly a lone probe, and too little is lost for a warning."""
        trial = self.tables.trials[slot]
        lone, mixed, probes = trial[["lone_runs", "mixed_runs", "long_probes"]].item()
        if slot in self.refined or probes < QUEUE_PROBES or mixed < 3 * (lone + 1):
            return False
        lost, sent = self._screen.racks[trial["node"] - self._gear.first_tor, trial["traffic"]]
        return bool(lost - math.sqrt(lost) < MOST_QUEUED * sent)

    def _is_done(self, slot: int, score: float, now: float) -> bool:
        trial = self.tables.trials[slot]
        age_s = now - trial["began_at"]
        if fault := self.refined.get(slot):
            is_settled = fault.finding.is_settled or fault.finding.sort is Sort.queue
            may_page = not fault.finding.is_critical and trial["promise"] >= PROMISING
            return bool(
                age_s > (LONGEST_S if may_page else REFINING_S) or (is_settled and fault.proved_at >= trial["began_at"])
            )
        faint = self._screen.faint_sites[trial["node"], trial["sending"], trial["traffic"]]
        is_faint = trial["whole_runs"] + trial["cut_runs"] < COMPARED / 2
        if self._gear.nodes["loss"][trial["node"]] or age_s > (FAINT_LONGEST_S if is_faint else LONGEST_S):
            return True
        return bool(
            age_s > SHORTEST_S
            and max(score, faint) < CLEARED_SCORE
            and trial["promise"] < PROMISING
            and now > trial["lingers_until"]
        )

    def _end(self, slot: int, now: float) -> None:
        trial, gear = self.tables.trials[slot], self._gear
        node, sending, traffic = trial[["node", "sending", "traffic"]].item()
        trial["stage"], self.tables.slot_of[node, sending, traffic] = FREE, NONE
        self.waits.pop(slot, None)
        if not self.refined.pop(slot, None) and sending == ROUTED and node >= gear.first_tor:
            lost, sent = self._screen.racks[node - gear.first_tor, traffic]
            gear.nodes["noisy_until"][node] = now + NOISY_S * (lost - 3 > NOISY * sent)

    # The verdict

    def _judge(self, slot: int, now: float) -> None:
        tables, waits = self.tables, []
        for leg, gap in np.argwhere(tables.gaps[slot]["spells"] >= SPELLS).tolist():
            counts = self._gap(slot, leg, gap, now)
            found = verdict(counts, self._site.alerting.critical)
            wait = self._accept(slot, leg, gap, counts, found, now) if isinstance(found, Finding) else found
            if wait is None:
                self.waits.pop(slot, None)
                return
            # Runs that vanish whole may be lost by hosts while the mirror is dark, which no neighbour has a part in.
            may_be_dark = wait is Wait.rival and counts.mirror_odds < POOLED_ODDS and counts.whole_spells > 0
            waits.append(Wait.losses if may_be_dark else wait)
        if waits and slot not in self.refined:
            self.waits[slot] = max(waits, key=lambda wait: wait is not Wait.losses)

    def _gap(self, slot: int, leg: int, gap: int, now: float) -> Gap:
        tables, gear, graph = self.tables, self._gear, self._site.graph
        node, sending = tables.trials[slot][["node", "sending"]].item()
        ports, uplinks, is_tor = ports_of(graph, node), ports_of(graph, node, UPPER), node >= gear.first_tor
        summary = tables.gaps[slot, leg, gap]
        columns, controls = [*range(len(ports)), UNKNOWN], tables.controls[slot, leg, gap]["odds"]
        counts, peers = tables.counts[slot, leg, gap][:, columns], graph.peer[ports.start : ports.stop]
        is_at_hosts = is_tor and sending == ROUTED
        if is_at_hosts:  # what was sent to the whole rack is shared out among its ports
            at_host, sent = counts[ENTRY if leg != OUT else 1 - ENTRY], [RUNS, LONG_RUNS, PROBES, LONG_PROBES]
            at_host[len(uplinks) : -1, sent] += at_host[UNKNOWN, sent] / (len(ports) - len(uplinks))
            at_host[UNKNOWN, sent] = 0
        has_chips = np.append(gear.nodes["has_chips"][peers.clip(max=self._site.nodes - 1)], False)
        is_blocked = np.isfinite(gear.links["blocked_at"][np.array([uplinks, graph.far_port[uplinks]])]).any(axis=0)
        needs_mirror = is_at_hosts and (leg, gap) == (OUT, BEFORE)
        return Gap(
            counts,
            NONE if is_at_hosts and (leg, gap) == (OUT, AFTER) else gap,
            controls[columns],
            np.where(has_chips, CHIP_COST, LINK_COST),
            graph.chip[ports.start : ports.stop],
            int(summary["spells"]),
            float(summary["steady"]),
            controls[MIRROR]
            if needs_mirror or now < tables.controls[slot, leg, gap, MIRROR]["tainted_until"]
            else math.inf,
            (min(controls[UNKNOWN], controls[UPLINKS]), is_blocked.mean()) if leg == POOLED else None,
            int(summary["whole_spells"]),
        )

    def _accept(self, slot: int, leg: int, gap: int, counts: Gap, found: Finding, now: float) -> Wait | None:
        """Makes a fault of it, or says why not."""
        gear, graph, trial = self._gear, self._site.graph, self.tables.trials[slot]
        site = trial[["node", "sending", "traffic"]].item()
        first = ports_of(graph, site[0]).start
        port = NONE if found.place.column == NONE else first + found.place.column
        if port != NONE and (peer := int(graph.peer[port])) < self._site.nodes:
            # A link may be all that a line chip has, so one that is shared with its far end is tried from that chip.
            if found.place.end == gap and found.sort is not Sort.damage and gear.nodes["has_chips"][peer]:
                return Wait.far_end
            if any(other.port == graph.far_port[port] and other.is_active(now) for other in self._faults.at(peer)):
                return Wait.far_end
            is_cut_off = math.isinf(gear.nodes["cost"][site[0]]) and now - trial["counted_from"] < CUT_OFF_S
            if is_cut_off and found.sort is Sort.outage:
                return Wait.link
        cleared = tuple(graph.peer[first + np.flatnonzero(counts.odds[:-1] > 0)].tolist())
        new = Fault(site, leg, gap, found, port, now, now, now, float(trial["counted_from"]), cleared)
        others = self._faults.at(site[0])
        known = self.refined.get(slot) or next((it for it in others if it.port in (port, NONE)), None)
        if not (known and known.is_active(now)) and len(self.losses_of(new)) < LISTED:
            return Wait.losses
        known = take_in(gear, self._faults, known, new, [*self.refined.values()], now)
        self.refined |= {slot: known} if slot in self.refined else {}
        if known.flows is None and found.sort in (Sort.random, Sort.outage):
            known.flows = self.losses_of(known)[:REPLAYS]
        if trial["stage"] == TRYING:
            trial["stage"], trial["began_at"], self.refined[slot] = REFINING, now, known
        return None

    def losses_of(self, fault: Fault) -> np.ndarray:
        """Rows of LOST_PROBE that its last verdict counted, the surest first."""
        gear, graph, (node, sending, _) = self._gear, self._site.graph, fault.site
        rows = join([np.zeros(0, LOST_PROBE), *(rows for at, rows in self._losses if at >= fault.counted_from)])
        is_shared = sending == ROUTED and (node < gear.first_tor or gear.has_only_census)  # see `table._read_unpinned`
        rows = rows[np.isin(role_of.py_func(rows["arm"]), (OWN, TWIN if is_shared else OWN_PORT))]
        is_alike = np.equal(fault.site, np.transpose(site_of.py_func(rows["arm"])))
        rows = rows[is_alike[:, int(is_shared) :].all(axis=1)][::-1]
        level = int(graph.level[node])
        if fault.leg != OUT and len(rows):  # where racks differ in depth, so do the hops of their replies
            rows = rows[rows["hops"] == np.bincount(rows["hops"]).argmax()]
        hops = int(rows["hops"][0]) if len(rows) else 2 * gear.levels
        hop = level + 2 * (sending == BELOW) if fault.leg == OUT else hops - 1 - level
        is_own = (rows["path"][:, hop] == node) & (rows["last"] >> 1 == hop - (fault.gap == BEFORE))
        is_own &= (rows["limit"] <= 2 * (hop + fault.gap)) & np.isin(
            rows["shape"], (*LISTED_SHAPES[fault.finding.sort], DIED)
        )
        if node >= gear.first_tor and sending == ROUTED and (fault.leg, fault.gap) == (OUT, AFTER):
            is_own &= rows["limit"] == 2 * hop + 1
        rows = rows[is_own][:MOST_ROWS]
        ends = [self._neighbours_at(rows, hop + step, hop) for step in (-1, 1)]
        if fault.port != NONE:
            rows, ends = (
                rows[at_port := ends[fault.finding.place.end] == graph.peer[fault.port]],
                [end[at_port] for end in ends],
            )
        is_cleared = np.isin(ends[fault.gap], fault.cleared) & (
            gear.nodes["loss"][ends[fault.gap].clip(0, self._site.nodes - 1)] == 0
        )
        # Each neighbour has its turn, since one of them may be losing probes too.
        turns = (np.tril(ends[fault.gap][:, None] == ends[fault.gap])).sum(axis=1)
        return rows[np.lexsort((turns, rows["shape"] == DIED, ~is_cleared))]

    def _neighbours_at(self, rows: np.ndarray, hop: int, beside: int) -> np.ndarray:
        """As in `Graph.peer`."""
        found = np.where(
            (hop >= 0) & (hop < rows["hops"]), rows["path"][:, hop], self._gear.switches + rows["prober"].astype(int)
        )
        is_host = (rows["nic"] != NONE) & (max(hop, beside) == rows["outward_hops"])
        return np.where(is_host, self._site.nodes + rows["nic"], found)
