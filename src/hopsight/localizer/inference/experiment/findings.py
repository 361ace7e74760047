"""What a fault's table shows it to spare: other links, other chips, other classes, small packets or one direction.

Each comparison is of two arms that differ in that one respect, and only within the moments in which both were probed.
It is a likelihood ratio, so it may be looked at as often as one likes.
"""

import math
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import hot
from hopsight.base.records import Arm, Comparison, Part
from hopsight.cluster.messages import PINNED
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_WHOLE_CHIP, ENTERING
from hopsight.localizer.inference.experiment.counting import (
    BACK,
    BELYING,
    CLASS,
    COUNTS,
    ELSEWHERE,
    EVENTS,
    HERE,
    LOST,
    ONE_WAY,
    PLACE,
    PROBES,
    RUNS,
    SAME_CHIP,
    SIZE,
    UNSURE,
    WAY,
)
from hopsight.localizer.inference.experiment.rate import Rate, rate_of, supposed_ways
from hopsight.localizer.inference.experiment.table import Table, chip_mates_across, table_of
from hopsight.localizer.inference.odds import odds_against
from hopsight.localizer.inference.patterns import FLOWS, OUTAGE
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    CLEAR_ODDS,
    ENOUGH,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    RIVAL_ODDS,
    SILENT_S,
    SURE,
    WIDE_MARGIN,
)
from hopsight.plan.classes import divisions, is_within, parts_of
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, NONE, UP, UPPER, ports_of, side_of

SPARED_SHARE = (
    0.1  # derived: an arm that loses less than this share of another's is spared; so bit errors spare small probes
)
SPARED_ODDS = 7.0  # chosen: an arm that loses as much is called spared once in 1,000
ONE_WAY_ODDS = 5.0  # chosen: the same for down against up, where the loss that is told is there in any case
ALIKE_ODDS = -3.0  # chosen: one that is spared is taken to lose as much once in 20, which only leaves a detail out
MOST_RATIO = 4.0  # chosen: one arm's probes count as at most so many times another's, so that it takes six losses
# The field that each comparison fills in, and what that says unless an arm has been spared.
DETAILS: dict[Comparison, tuple[str, Any]] = {
    "class": ("traffic_class", None),
    "size": ("large_packets", False),
    "direction": ("direction", "any"),
}


class Finding(NamedTuple):
    shown: Any  # the detail, if the other arms were spared
    arms: list[Arm]

    @property
    def is_open(self) -> bool:
        """Whether more probes could still show a detail."""
        return bool(self.arms) and not self.shown and sum(arm.verdict == "loses" for arm in self.arms) < 2


class Findings:
    def __init__(self, evidence: Evidence, fault: np.void, now: float, least_rate: float = 0.0) -> None:
        """The fault's lost runs are read at `least_rate`, if that is above its own rate."""
        self._graph, self._classes, self._fault = evidence.site.graph, [*evidence.site.probing.classes], fault
        self._flows, self._first_place = evidence.flows, int(evidence.places.first[fault["node"]])
        self._known = evidence.known.faults
        self._whole = table_of(evidence, fault, now, least_rate)
        self._may_lack_losses = _may_lack_losses(evidence, fault)
        self.has_other_ports, self._lately = bool(len(self._whole.other_ports)), now - ACTIVE_S
        self.rate = self.rate_since(-math.inf)
        if self.rate and self.rate.loss.estimate > max(2 * fault["rate"], least_rate, LOUD):
            self._whole = table_of(evidence, fault, now, self.rate.loss.estimate)  # chance then takes more of one run
            self.rate = self.rate_since(-math.inf)
        # What was lost before the fault's first loss was another's, even if nothing shows that its rate then changed.
        began_at = max(self.rate.since, self.rate.lost_at.min() - 2 * RECENT_S) if self.rate else -math.inf
        self._table = self._spell = self._whole.since(began_at)
        # A fault that has ended spares nothing, and in its last moment it took only the probes that were sent first.
        if self.rate and (last_at := self.rate.steady[0, -1]) < self._table.times[-1]:
            self._spell = self._table.before(last_at)
        self._here = np.ascontiguousarray(self._spell.counts[:, :, HERE])
        self.of: dict[Comparison, Finding] = {
            "link": self._link(),
            "chip": self._chip(),
            "class": self._class(evidence, now),
            "size": self._size(),
            "direction": self._direction(),
        }

    @property
    def loses_beside(self) -> bool:
        """Whether the ports beside a faulty link or chip lose more than a sound switch, and not far less than it."""
        here, beside = (self._table.counts[:, :, places] for places in (HERE, [SAME_CHIP, ELSEWHERE]))
        is_far_less = _loses_far_less(beside, here, WIDE_MARGIN**2)
        return _loses(beside[EVENTS].sum(), beside[PROBES].sum(), 2 * CLEAR_ODDS) and not is_far_less

    @property
    def may_be_wider(self) -> bool:
        """Whether all the links that the next wider fault would hit have lately lost about as much as the faulty one.
        One short count in a hundred has all of two equal links' losses on one."""
        graph, port, table = self._graph, int(self._fault["port"]), self._whole.since(self._lately)
        if port == NONE or graph.far_port[port] == NONE:
            return False
        side = np.intersect1d(table.other_ports, ports_of(graph, graph.owner[port], side_of(graph, port)))
        mates = side[graph.chip[side] == graph.chip[port]]
        events = (table.losses["port"] == (mates if len(mates) else side)[:, None]) @ table.losses["events"]
        here, beside = (table.counts[:, :, place] for place in (HERE, SAME_CHIP if len(mates) else ELSEWHERE))
        return bool((events > 1.5).all() and events.sum() >= LEAST_EVENTS and not _loses_far_less(beside, here))

    def rate_since(self, moment: float) -> Rate | None:
        rate = rate_of(self._whole.since(moment), self._first_place, self._classes)
        if rate and self._may_lack_losses:
            rate.loss.high = 1.0
        return rate

    def fields(self, said: Part | None = None) -> dict[str, Any]:
        """The fields for a `Part`. What was `said` of the same place stands, with its arms, until this table belies it;
        and a detail that has been taken back is not given again."""
        found: dict[str, Any] = {"arms": [*self.rate.arms] if self.rate else []}
        for comparison, finding in self.of.items():
            before = [arm for arm in said.arms if arm.compares == comparison] if said else []
            if comparison not in DETAILS:
                was_spared = any(arm.verdict == "spared" for arm in before)
                found["arms"] += before if was_spared and not finding.shown else finding.arms
                continue
            name, widest = DETAILS[comparison]
            value, arms = finding.shown or widest, finding.arms
            if said and getattr(said, name) != widest and self._belies(comparison, said):
                value, arms = widest, [arm.model_copy(update={"verdict": "loses"}) for arm in arms if arm.lost]
            elif said and (getattr(said, name) != widest or (before and not Finding(None, before).is_open)):
                value, arms = getattr(said, name), arms if value == getattr(said, name) else before
            found |= {name: value, "arms": found["arms"] + arms}
        return found

    def belies(self, said: Part) -> bool:
        """Whether the fault loses probes of a direction, class or size that the alert says are spared."""
        return any(getattr(said, name) != widest and self._belies(it, said) for it, (name, widest) in DETAILS.items())

    def _belies(self, comparison: Comparison, said: Part) -> bool:
        here = self._table.counts[:, :, HERE]
        if comparison == "size":
            small, large = (_flat(here.take(size, SIZE)) for size in range(2))
            return bool(small[EVENTS].sum() >= LEAST_EVENTS and _odds_of_sparing(large, small) < -SPARED_ODDS)
        if comparison == "class":
            spared = [at for at, name in enumerate(self._classes) if not is_within(name, said.traffic_class)]
            axis = CLASS
        elif self._fault["slot"] >= BY_CHIP and self._fault["slot"] & ~1 != BY_WHOLE_CHIP:
            ways = self._ways(self._table)
            own, other = (ways[way] for way in ((DOWN, UP) if said.direction == "down" else (UP, DOWN)))
            is_echo = _loses_far_less(other, own, WIDE_MARGIN**2)  # its own losses, with the far end's copies missing
            return _loses(other[BELYING].sum(), other[PROBES].sum(), RIVAL_ODDS) and not is_echo
        else:
            axis, spared = WAY, {"down": [UP], "up": [DOWN], "across": [DOWN, UP]}[said.direction]
        losses = self._table.losses[~self._table.losses["may_be_later"]] if axis == WAY else self._table.losses
        losses = losses[(losses["cell"][:, PLACE] == HERE) & are_among(losses["cell"][:, axis], spared)]
        arm = here.take(spared, axis)[PROBES]
        # A loss whose link no copy shows may be a dead switch's, further on. A fault here would take loopbacks too.
        if WIDE_MARGIN * arm[..., 1, :].sum() > arm.sum():
            losses = losses[losses["neighbour"] != NONE]
        if self._fault["port"] != NONE:
            return _loses(losses["events"].sum(), arm.sum(), RIVAL_ODDS)
        # They may be a far end's: on each link to a proved fault, and on one more.
        far_ends = np.where(losses["neighbour"] == NONE, NONE, self._graph.peer[losses["neighbour"]])
        losses = losses[~are_among(far_ends, np.flatnonzero(self._known["rate"]))]
        by_neighbour = np.bincount(losses["neighbour"] + 1, losses["events"], 2)[1:]
        return _loses(losses["events"].sum() - by_neighbour.max(), arm.sum(), RIVAL_ODDS)

    def _link(self) -> Finding:
        """Compares the link with the others of its chip; or if it has none on that side, with the rest of the side and
        with the chip's links on the other side."""
        graph, port = self._graph, int(self._fault["port"])
        side = ports_of(graph, graph.owner[port], side_of(graph, port)) if port != NONE else range(0)
        has_mates, found = np.count_nonzero(graph.chip[side] == graph.chip[port]) > 1, Finding(port != NONE, [])
        if len(side) > 1:
            others = "the chip's other links" if has_mates and len({*graph.chip[side]}) > 1 else "the other links"
            arms = self._here, self._spell.counts[:, :, SAME_CHIP if has_mates else ELSEWHERE]
            found = _compare("link", ["on this link", f"on {others}"], arms, [True, None], may_lose=True)
        if not chip_mates_across(graph, port):
            return found
        # No way through the switch meets both at the same stage, so the ways are pooled.
        pooled = [self._spell.counts[:, :, place].sum(axis=WAY) for place in (HERE, SAME_CHIP)]
        across = _compare("link", ["on this link", "on the chip's other links"], pooled, [True, None], may_lose=True)
        return Finding(found.shown and across.shown, (found.arms or across.arms[:1]) + across.arms[1:])

    def _chip(self) -> Finding:
        if not BY_CHIP <= self._fault["slot"] < BY_PORT:
            return Finding(None, [])
        arms = self._here, self._spell.counts[:, :, ELSEWHERE]
        return _compare("chip", ["on this chip", "on the other chips"], arms, [True, None], may_lose=True)

    def _class(self, evidence: Evidence, now: float) -> Finding:
        """One class alone; or, where several lose, all of one family or of one queue."""
        alone, *wider = (self._among(groups, evidence, now) for groups in divisions(self._classes))
        ranked = [alone] if alone.shown or alone.is_open else [*wider, alone]
        return max(reversed(ranked), key=lambda finding: (bool(finding.shown), finding.is_open))

    def _among(self, groups: dict[str, list[int]], evidence: Evidence, now: float) -> Finding:
        arms = [self._here.take(own, CLASS).sum(axis=CLASS) for own in groups.values()]
        names = [f"in the {name} class" for name in groups]
        found = _compare("class", names, arms, [*groups]) if len(arms) > 1 else Finding(None, [])
        if found.shown:  # the baseline sends far more probes of the other classes
            since = self._table.losses["sent_by"].min()
            lost = self._flows.lost_through(int(self._fault["node"]), since)["loss"]["traffic"]
            others = np.count_nonzero(~are_among(lost, groups[found.shown]))
            is_doubted = others >= max(LEAST_EVENTS / 2, (len(lost) - others) / WIDE_MARGIN)
            if is_doubted or self._may_only_seem_of(parts_of(found.shown)[1], evidence, now):
                return Finding(None, [arm.model_copy(update={"verdict": "open"}) for arm in found.arms])
        return found

    def _may_only_seem_of(self, family: str, evidence: Evidence, now: float) -> bool:
        """Whether the fault may only seem to be of that address family. The families differ in two more respects. A
        large loopback shrinks twice as fast over IPv6, so that a fault of large packets may spare it. And each has its
        own mirror rule: without one, its losses are not placed."""
        if not family:
            return False
        is_own = np.array([is_within(name, family) for name in self._classes])
        events = self._here.compress(is_own, CLASS)[EVENTS]
        if family == "IPv4" and events.sum() - events[..., 1, 1].sum() < max(LEAST_EVENTS, events.sum() / ENOUGH):
            return True
        lately = self._table.since(now - SILENT_S).counts
        due, missed = evidence.mirrors.copies_since(now - SILENT_S, int(self._fault["node"]))
        return bool(missed * lately[PROBES].sum() > SURE * due * lately.compress(~is_own, CLASS + 1)[PROBES].sum())

    def _size(self) -> Finding:
        arms = [self._here.take(size, SIZE) for size in (1, 0)]
        return _compare("size", ["among large probes", "among small probes"], arms, [True, None], may_lose=True)

    def _ways(self, table: Table) -> dict[int, np.ndarray]:
        """The arms by way. A loopback that turns back at the switch shows none, except on one link."""
        counts, fault = table.counts, self._fault
        ways = {way: counts[:, :, HERE, way] + counts[:, :, BACK, way] for way in (DOWN, UP, ACROSS)}
        if fault["port"] != NONE and side_of(self._graph, int(fault["port"])) == UPPER:
            entering, leaving = (HERE, BACK) if fault["slot"] & 1 == ENTERING else (BACK, HERE)
            ways[DOWN] += counts[:, :, entering, BOUNCE]
            ways[UP] += counts[:, :, leaving, BOUNCE]
        return ways

    def _direction(self) -> Finding:
        """What the probes show about the fault's direction. A probe that goes up through a switch has just gone down
        through it, and has shrunk since. So it shows that the way up is spared only if it is small, and only against
        loss that would not have taken it the first time."""
        ways, pattern = self._ways(self._spell), self._fault["pattern"]
        for arm in ways.values():
            arm[UNSURE], arm[EVENTS] = arm[UNSURE] + arm[EVENTS] - arm[ONE_WAY], arm[ONE_WAY]
        if self._fault["slot"] >= BY_CHIP:
            for arm in ways.values():
                arm[UNSURE] = 0  # those that turned back are no more one way's than the other's
        is_fair = np.array([[pattern != OUTAGE, 0], [pattern not in (OUTAGE, FLOWS), 0]])  # by LOOPED and SIZE
        if ways[UP][EVENTS].sum() < ways[DOWN][EVENTS].sum() + ways[ACROSS][EVENTS].sum() / 2:
            ways[UP][[PROBES, RUNS]] *= is_fair
        found = _compare("direction", ["going down", "going up"], [ways[DOWN], ways[UP]], ["down", "up"], ONE_WAY_ODDS)
        way = DOWN if found.shown == "down" else UP
        # What goes east-west seems lost on another of its visits whenever copies go missing.
        is_across = np.flatnonzero(supposed_ways(self._fault, self._first_place)).tolist() == [ACROSS]
        is_across = is_across or _loses_far_less(ways[way], ways[ACROSS])
        if found.shown and (is_across or self._may_be_one_neighbours(way)):
            found = Finding(None, [arm.model_copy(update={"verdict": "open"}) for arm in found.arms])
        if found.shown or self._fault["slot"] >= BY_CHIP or not ways[ACROSS][EVENTS].any():
            return found
        names, arms = ["going east-west", "going down", "going up"], [ways[way] for way in (ACROSS, DOWN, UP)]
        across = _compare("direction", names, arms, ["across", None, None])
        return across if across.shown or (found.is_open and across.is_open) else found

    def _may_be_one_neighbours(self, way: int) -> bool:
        """Whether nearly all losses on one way through a whole switch, which also loses east-west, lie on one link.
        That neighbour may have a fault that is not yet proved."""
        losses = self._table.losses[self._table.losses["cell"][:, PLACE] == HERE]
        own, ways = losses[losses["cell"][:, WAY] == way], losses["cell"][:, WAY]
        if self._fault["slot"] >= BY_CHIP or losses["events"] @ (ways == ACROSS) < LEAST_EVENTS:
            return False
        on_one = np.bincount(own["neighbour"] + 1, own["events"], 2)[1:].max()
        return bool(own["events"].sum() - on_one < LEAST_EVENTS / 2)


def _may_lack_losses(evidence: Evidence, fault: np.void) -> bool:
    """Whether some of the fault's losses may not show, so that its rate is only a least value. Losses beside a link
    that this decider's topology lacks are left out. And where hosts do not answer, only a ToR's numbering shows a drop,
    which it does not where copies are interleaved."""
    node, fabric = int(fault["node"]), evidence.site.fabric
    is_towards_hosts = fabric.first_tor <= node < len(fabric) and not fault["sort"] & PINNED
    is_towards_hosts = is_towards_hosts and supposed_ways(fault, int(evidence.places.first[node]))[DOWN]
    return evidence.lacks_links or bool(is_towards_hosts and evidence.baselines.is_mute(node))


def _compare(
    comparison: Comparison,
    names: list[str],
    arms: Sequence[np.ndarray],
    details: Sequence[Any],
    least_odds: float = SPARED_ODDS,
    may_lose: bool = False,
) -> Finding:
    """The arm with the most losses against each of the others. Its detail is shown if all of those were spared. Unless
    they `may_lose`, far less is not enough: they must lose no more than a sound switch."""
    arms = [_flat(arm) for arm in arms]
    totals, found = [arm.sum(axis=1).tolist() for arm in arms], list[Arm]()
    worst = max(range(len(arms)), key=lambda at: totals[at][EVENTS])
    for at, (name, total) in enumerate(zip(names, totals, strict=True)):
        odds, lost, probed = _odds_of_sparing(arms[worst], arms[at]), total[LOST], total[PROBES]
        loses = at == worst or odds < ALIKE_ODDS or (not may_lose and _loses(total[EVENTS], probed, CLEAR_ODDS))
        # The totals must show it too: most of an arm's losses may be from moments in which the other had no probes.
        is_spared = odds > least_odds and _loses_far_less(arms[at], arms[worst])
        verdict = "loses" if loses and lost else "spared" if is_spared else "open"
        found.append(
            Arm(compares=comparison, probes=name, lost=round(lost), of=round(max(probed, lost)), verdict=verdict)
        )
    is_shown = sum(arm.verdict == "spared" for arm in found) == len(found) - 1
    return Finding(details[worst] if is_shown else None, found)


def _flat(arm: np.ndarray) -> np.ndarray:
    """An arm's counts, with all their other axes as one."""
    return np.ascontiguousarray(arm).reshape(COUNTS, -1)


@hot
def _odds_of_sparing(hit, other):
    """The odds that the other arm loses SPARED_SHARE as often, against just as often, given both arms' losses."""
    odds = 0.0
    for at in range(hit.shape[1]):
        lost = other[EVENTS, at] + other[UNSURE, at]
        if hit[PROBES, at] > 0 and hit[EVENTS, at] + lost:
            ratio = min(other[PROBES, at] / max(hit[PROBES, at], 1e-9), other[RUNS, at] / max(hit[RUNS, at], 1e-9))
            ratio = min(ratio, MOST_RATIO)
            odds += (hit[EVENTS, at] + lost) * math.log((1 + ratio) / (1 + SPARED_SHARE * ratio))
            odds += lost * math.log(SPARED_SHARE)
    return odds


def _loses_far_less(arm: np.ndarray, other: np.ndarray, factor: float = WIDE_MARGIN) -> bool:
    """Whether one arm loses that many times less than the other. No arm loses more than all its probes, though a run
    that no copy showed is counted only among the lost."""
    (lost, probed), (others_lost, others_probed) = ((it[LOST].sum(), it[PROBES].sum()) for it in (arm, other))
    return bool(factor * lost * max(others_probed, others_lost) < others_lost * probed)


def _loses(events: float, probed: float, odds: float) -> bool:
    """Whether those losses are more than a sound switch has."""
    return bool(events >= LEAST_EVENTS - 1 and odds_against(events / max(probed, events), BACKGROUND, events) > odds)
