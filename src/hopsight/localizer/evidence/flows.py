"""Tells a black hole from other loss: a lost flow that is sent again dies again, in the same place."""

import math
from dataclasses import dataclass, field

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import DEAD_FLOW, PINNED, UNMARKED
from hopsight.localizer.evidence.index import IndexedLog
from hopsight.localizer.evidence.known import Known, acts_at, changed, known_rate, unnamed_rate
from hopsight.localizer.evidence.link_counts import State, worst_link
from hopsight.localizer.evidence.losses import EATEN, HOST, SHORT_ROW, near_hops, shortened, weight_of
from hopsight.localizer.evidence.places import LEAVING
from hopsight.localizer.tuning import (
    ACTIVE_S,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    PRECISE_ODDS,
    SILENT_S,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import NONE
from hopsight.topology.routes import MAX_HOPS

ROWS_KEPT = 1 << 13
NEARLY_ALL = 0.9  # chosen: of the repeats. Random loss takes so many only if it is of nearly every packet
MOST_BY_CHANCE = 0.98  # derived: of the repeats, what loss of NEARLY_ALL takes in two crossings
HINDSIGHT_S = 1.0  # measured: a loud neighbour, which kills flows in the same places, is known by then
LEAST_THINNED = 4  # chosen: repeats; background alone does not take one probe from so many at one switch
LEAST_IN_A_ROW = 80  # chosen: surviving repeats; another fault that lost so many would have been proved
MOMENT_S = 0.125  # chosen: a policer, or a link as it is shut, kills many flows within this long


@dataclass
class _Tally:
    until: float
    asks_until: float = 0.0
    loudest: float = 0.0  # of the fault's estimates. One that takes in the pauses of a flapping fault is far too low
    passed: float = 0.0  # repeats that got through it
    survived: float = 0.0  # the same, each by the chance that it was this fault that had lost its flow
    known_at: float = math.inf  # its fault
    survived_since: float = 0.0
    survived_in_a_row: float = 0.0  # since the last that died
    killed_since: float = -math.inf  # no repeat has got through it, in whole or in part, since then
    died_at: float = math.inf
    survived_at: float = -math.inf
    died: float = 0.0
    halved: float = 0.0  # of whose repeat it lost one probe and not the other, which no black hole does
    thinned: float = 0.0  # those of them whose other probe came home, so that missing copies cannot explain it
    died_in_view: float = 0.0  # where it would also have shown had they been halved
    links: set[int] = field(default_factory=set)  # that they died on
    moments: set[int] = field(default_factory=set)  # and when
    unlike: int = 0  # the looks at which its latest losses were unlike a black hole's, less the others
    went_on: float = 0.0  # repeats that got through it, and died further on
    had_outages: bool = False  # it has seemed to take all that comes in some moments
    is_black_hole: bool = False
    is_so_lately: bool = False  # by the repeats since `known_at` alone. More are sought until all of them show it


class Flows:
    def __init__(self, known: Known) -> None:
        self._known, self._tallies = known, dict[int, _Tally]()
        self._log = IndexedLog(ROWS_KEPT, SHORT_ROW, len(known.faults), _nodes_of)

    def add(self, rows: np.ndarray) -> None:
        self._log.add(shortened(rows, rows["loss"]["flags"] & UNMARKED > 0))

    def lost_through(self, node: int, since: float) -> np.ndarray:
        """The lost unmarked probes whose path crosses that switch, and that no other switch's known fault explains."""
        rows = self._log.having([node], since)
        return rows.compress(_meet_no_other_fault(self._known, int(node), rows))

    def losing_racks(self, but: int) -> np.ndarray:
        """The ToRs whose racks have lately lost several unmarked probes that crossed no known fault, nor that node."""
        rows, graph = self._log.since(0), self._known.places.graph
        rows = rows.compress((rows["loss"]["nic"] >= 0) & (rows["at"] > rows["at"].max(initial=0) - SILENT_S))
        is_clear = _meet_no_other_fault(self._known, NONE, rows) & (rows["path"]["node"] != but).all(axis=1)
        tors, counts = np.unique(graph.owner[graph.nic_port[rows["loss"]["nic"][is_clear]]], return_counts=True)
        return np.asarray(tors[counts >= LEAST_EVENTS])

    def count_afresh(self, node: int, now: float) -> None:
        """Starts a new tally for a fault that has just become known."""
        since, last = now - 2 * SILENT_S, self._tallies.get(node)
        loudest = last.loudest if last and last.until > since else 0.0
        self._tallies[node] = _Tally(since, now + ACTIVE_S, loudest, known_at=now)

    def forget_black_hole(self, node: int, now: float) -> None:
        """Starts a new tally once the alert has been changed to `loss`, or the old deaths would change it back."""
        if (last := self._tallies.get(node)) and (last.is_black_hole or last.is_so_lately):
            self._tallies[node] = _Tally(now, now + ACTIVE_S, last.loudest, known_at=now)

    def needs_repeats(self, node: int, now: float) -> bool:
        tally = self._tallies.get(node)
        if tally is None or now >= tally.asks_until:
            return False
        return len(tally.moments) < (2 * LEAST_EVENTS if tally.is_black_hole or tally.halved else LEAST_EVENTS**2)

    def rules_out_black_hole(self, node: int) -> bool:
        """Whether enough of the node's lost flows have got through again. Too few show nothing either way."""
        tally = self._tallies.get(node)
        return bool(
            tally and (tally.survived > WIDE_MARGIN * (tally.died + 1) or tally.halved > 1 + tally.died / WIDE_MARGIN)
        )

    def is_surely_random(self, node: int) -> bool:
        """Whether the node took just one probe of several repeats, or very many lost flows in a row got through."""
        tally = self._tallies.get(node)
        return bool(tally and (tally.thinned >= LEAST_THINNED or tally.survived_in_a_row > LEAST_IN_A_ROW))

    def has_stopped_killing(self, node: int) -> bool:
        """Whether the node still loses, but those flows now all get through. Earlier deaths would outvote them."""
        tally = self._tallies.get(node)
        return bool(tally and tally.survived_in_a_row > LEAST_IN_A_ROW and tally.survived_at > tally.died_at + SILENT_S)

    def loudest(self, node: int) -> float:
        return self._tallies[node].loudest

    def is_black_hole(
        self, fault: np.void, by_runs: bool, now: float, by_flows: bool = False, is_unlike: bool = False
    ) -> bool:
        """Whether the fault kills its flows again. Unless it takes whole runs, flows that all die on one link may be
        dying at its far end; and so may those runs, if that is a black hole. It goes `by_flows` if it takes routed runs
        whole and loopbacks one by one, as no outage does."""
        tally = self._tallies.setdefault(int(fault["node"]), _Tally(now - SILENT_S, now + ACTIVE_S))
        rows, rate = self._log.having([fault["node"]], tally.until), float(fault["rate"])
        fault = changed(fault, sort=fault["sort"] & ~PINNED)  # the trial may have sent only loopbacks
        until = max(tally.until, now - HINDSIGHT_S * (rate < LOUD))
        holes = np.array([node for node, theirs in self._tallies.items() if theirs.is_black_hole], np.int64)
        counts = _count(self._known, fault, rows, holes, tally.until, until)
        passed, survived, halved, thinned, in_view, links, times = counts
        if len(links) and self.has_stopped_killing(int(fault["node"])):
            tally.died, tally.links, tally.moments = 0.0, set(), set()  # one stray death does not bring those back
        tally.went_on += _count_going_on(self._known, fault, rows, tally.until, until)
        tally.had_outages |= by_runs and not by_flows
        tally.died_in_view, tally.thinned = tally.died_in_view + in_view, tally.thinned + thinned
        if tally.until < tally.known_at < until:
            tally.survived_since += _count(self._known, fault, rows, holes, tally.known_at, until)[1]
        elif tally.known_at <= tally.until:
            tally.survived_since += survived
        tally.until, tally.passed, tally.survived = until, tally.passed + passed, tally.survived + survived
        tally.died, tally.halved, tally.loudest = (
            tally.died + len(links),
            tally.halved + halved,
            max(tally.loudest, rate),
        )
        tally.survived_in_a_row = 0.0 if len(links) else tally.survived_in_a_row + survived
        tally.died_at, tally.survived_at = now if len(links) else tally.died_at, now if survived else tally.survived_at
        tally.unlike += 1 if is_unlike else -1
        tally.links.update(links.tolist())
        tally.moments.update((times // MOMENT_S).astype(int).tolist())
        tally.killed_since = until if passed or halved else tally.killed_since
        if rate < LOUD and sum(moment * MOMENT_S > tally.killed_since for moment in tally.moments) >= 2 * LEAST_EVENTS:
            tally.halved = tally.thinned = 0.0  # those were of random loss that has since given way to a black hole
        if len(links) and not tally.halved and not tally.is_black_hole:  # it may be one, so more repeats are sought
            tally.asks_until = max(tally.asks_until, now + ACTIVE_S)
        far_ends = self._known.places.graph.peer[[link for link in tally.links if link != NONE]]
        is_at_hole = are_among(far_ends, holes).any()
        is_located = len(far_ends) > 1 or (by_runs and not is_at_hole) or fault["port"] != NONE
        may_be = is_located and (tally.is_black_hole or tally.is_so_lately or _is_beyond_chance(tally))
        tally.is_black_hole = bool(may_be and _kills_flows(tally, rate, by_runs, by_flows))
        tally.is_so_lately = bool(may_be and rate < LOUD and _kills_flows_lately(tally))
        return (tally.is_black_hole or tally.is_so_lately) and not self.has_stopped_killing(int(fault["node"]))


@kernel
def _nodes_of(rows):
    """The nodes on each row's path, and NONE beyond its end."""
    nodes = np.full((len(rows), MAX_HOPS + 2), NONE)
    for number, row in enumerate(rows):
        for at in range(row["hops"]):
            nodes[number, at] = row["path"][at]["node"]
    return nodes


@kernel
def _meet_no_other_fault(known, node, rows):
    is_so = np.ones(len(rows), np.bool_)
    for number, row in enumerate(rows):
        for hop in row["path"][: row["hops"]]:
            is_so[number] &= hop["node"] in (NONE, node) or known.faults[hop["node"]]["rate"] <= 0
    return is_so


def _is_beyond_chance(tally: _Tally) -> bool:
    """Whether more repeats died there than a fault that ignores flows would take. That meets every repeat which gets to
    it, whoever lost the flow first and wherever it dies later. Outages take both probes of a repeat at their rate, and
    random loss at its square. Twice that is allowed for: a repeat may cross twice, and the rate is an estimate."""
    once = tally.loudest if tally.had_outages or tally.loudest > 1 / 2 else tally.loudest**2
    chance, arrived = min(1 - (1 - once) ** 2, MOST_BY_CHANCE), tally.died + tally.passed + tally.went_on
    if tally.died <= chance * arrived:
        return False
    spared = arrived - tally.died
    odds = tally.died * math.log(tally.died / arrived / max(chance, 1e-12))
    return odds + spared * math.log(max(spared, 1) / arrived / (1 - chance)) > PRECISE_ODDS


def _kills_flows_lately(tally: _Tally) -> bool:
    """Whether the latest repeats show that whole flows are being dropped. The earlier survivors may all be other
    faults', which were not yet known. Random loss would have gone on leaving more of them than strays die."""
    died = sum(moment * MOMENT_S > tally.known_at for moment in tally.moments)
    return not tally.halved and died >= max(
        LEAST_EVENTS, 2 * tally.survived_since / (1 + WIDE_MARGIN * tally.is_so_lately)
    )


def _kills_flows(tally: _Tally, rate: float, by_runs: bool, by_flows: bool) -> bool:
    if tally.died < WIDE_MARGIN**2 * tally.halved:
        return False
    # The flows that it does not kill lose probes here at about its rate, so that is random loss. However many others
    # died meanwhile may have done so further on, as at a policer behind an overrun mirror.
    if tally.thinned >= max(LEAST_THINNED, rate * tally.passed):
        return False
    # Most halved repeats of routed flows are not seen. Of the rest, even heavy loss halves a good share.
    if rate >= LOUD and tally.halved > max(LEAST_EVENTS**2, tally.died_in_view / (2 * WIDE_MARGIN)):
        return False
    # A quiet fault kills flows one at a time, so all that die in one moment count as one.
    died = len(tally.moments) if rate < LOUD else tally.died
    if rate < LOUD and died < LEAST_EVENTS - 1:
        return False
    # The flows that survive may all be another fault's, which is not yet known. But chance alone kills hardly any.
    # Once that many have died no more are sought, so the survivors that follow take nothing back.
    if (rate < LOUD or by_flows) and died >= 2 * LEAST_EVENTS + WIDE_MARGIN * tally.loudest * tally.passed * (
        not tally.is_black_hole
    ):
        return True
    # So may a loud one's be a policer's. But loss at random would take one probe of a repeat more often than both.
    if rate >= LOUD and not by_runs and tally.loudest < 1 / 2 and len(tally.moments) >= 2 * LEAST_EVENTS:
        return True
    # Outages that come in most moments, and yet take so little, are over before a lost flow is sent again. But the
    # next may be in step with the repeat; then runs of loopbacks, each a flow of its own, are lost whole too.
    if (
        rate >= LOUD
        and tally.loudest < 1 / (2 * WIDE_MARGIN)
        and len(tally.moments) >= 2 * LEAST_EVENTS
        and tally.unlike <= 0
    ):
        is_steady = 2 * len(tally.moments) > max(tally.moments) - min(tally.moments)
        if is_steady and died > WIDE_MARGIN * tally.loudest * (died + tally.survived) / (1 + tally.is_black_hole):
            return True
    # A count that began before a loud fault understates it; but then few of the repeats are of others' losses.
    slack = TINY_SHARE / (1 + tally.is_black_hole)  # or one that is at the bar would go to and fro
    share = max(slack + 2 * tally.loudest, LARGE_SHARE * (by_runs and not by_flows and rate > LOUD))
    return died > 1 + min(share, NEARLY_ALL - tally.is_black_hole / WIDE_MARGIN**2) * (died + tally.survived)


@inner
def _is_in_view(loss, at):
    return loss["nic"] < 0 or 0 <= at - loss["outward_hops"] <= 1  # and no far rack's


@inner
def _is_halved(known, fault, row):
    """Whether the fault lost one probe of a repeat, and the other got further than missing copies explain."""
    loss = row["loss"]
    seen_at = (loss["first_lost_after"] >> 1) + 1
    at = seen_at + (fault["mode"] == EATEN)
    is_apart = row["seen_at"] > seen_at + 1 if loss["flags"] & DEAD_FLOW else loss["arrived"] > 1
    if loss["flags"] & DEAD_FLOW and State.blocked.value <= worst_link(known.links, row) <= State.shut.value:
        return False  # all such flows die there, and of so many some lack several copies
    is_own = _is_in_view(loss, at)
    is_own &= loss["nic"] < 0 or loss["first_lost_after"] != 2 * loss["outward_hops"] - 1  # or it had left for its host
    return is_apart and is_own and at < row["hops"] and acts_at(known.places, fault, row["path"][at])


@inner
def _would_die_anyway(known, fault, row, holes):
    """Whether the flow was bound for a shut link, for another's black hole or, beyond its copies, perhaps for a loud
    fault. Such a flow is always sent again, and a few of so many lack their last copies."""
    loss, level, is_so = row["loss"], known.places.graph.level, worst_link(known.links, row) >= State.blocked.value
    for at in near_hops(row):
        hop = row["path"][at]
        for node in holes:
            theirs = known.faults[node]
            is_there = node != fault["node"] and theirs["rate"] > 0 and acts_at(known.places, theirs, hop)
            is_so |= is_there and hop["weights"][theirs["mode"]] > 0.5
        if hop["node"] == NONE and at > row["seen_at"] + 1:  # `unnamed_rate` has the next hop
            own = min(at - 1, 2 * signed(loss["outward_hops"]) - at)
            for node in range(len(known.faults)):
                is_so |= known.faults[node]["rate"] > LOUD and level[node] == own
    return is_so


@kernel
def _count_going_on(known, fault, rows, since, until):
    """The repeats that were seen beyond the fault's place, and died elsewhere."""
    count = 0
    for number in range(len(rows) - 1, -1, -1):
        row, has_passed = rows[number], False
        if row["at"] <= since:
            break
        if row["at"] <= until and row["loss"]["flags"] & DEAD_FLOW:
            for at in range(row["seen_at"] + (fault["mode"] == EATEN)):
                has_passed |= acts_at(known.places, fault, row["path"][at])
            last = row["path"][row["seen_at"] + (fault["mode"] == EATEN)]
            count += has_passed and not acts_at(known.places, fault, last)
    return count


@kernel
def _count(known, fault, rows, holes, since, until):
    """Counts the lost flows that the fault may have lost: how many passed when sent again, survived, were halved, were
    thinned and died in view, as in `_Tally`; and on which link, and when, each of the rest died there."""
    passed, survived, halved, in_view, died, stage = 0, 0.0, 0, 0, 0, int(fault["mode"] != EATEN)
    links, times, thinned = np.empty(len(rows), np.int64), np.empty(len(rows)), 0
    for number in range(len(rows) - 1, -1, -1):
        row = rows[number]
        if row["at"] <= since:
            break
        if row["at"] > until:
            continue
        is_dead, others = row["loss"]["flags"] & DEAD_FLOW != 0, known_rate(known, row, fault["node"])
        if _is_halved(known, fault, row) and others < fault["rate"] / WIDE_MARGIN:
            halved, thinned = halved + 1, thinned + (not is_dead)
        for at in range(row["hops"]):
            hop, last = row["path"][at], row["path"][row["seen_at"]]
            if not acts_at(known.places, fault, hop) or (is_dead and at != row["seen_at"] + 1 - stage):
                continue
            if not is_dead or (at == row["seen_at"] and hop["weights"][HOST] == 1 and not weight_of(hop)):  # it left
                passed, survived = passed + 1, survived + fault["rate"] / (fault["rate"] + others)
                break
            port = last["ports"][LEAVING]
            is_troubled = fault["rate"] < LOUD and port != NONE and known.links[port]["state"] != State.passing
            is_troubled |= fault["rate"] < LOUD and _would_die_anyway(known, fault, row, holes)
            is_here = hop["weights"][fault["mode"]] == 1 and hop["weights"][HOST] < 0.5 and not is_troubled
            if is_here and max(others + unnamed_rate(known, row), row["explained"] / WIDE_MARGIN) < max(
                fault["rate"], LOUD / WIDE_MARGIN
            ):
                links[died], times[died], died = hop["ports"][stage], row["at"], died + 1
                in_view += _is_in_view(row["loss"], at)
    return passed, survived, halved, thinned, in_view, links[:died], times[:died]
