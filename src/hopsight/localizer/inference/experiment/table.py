"""A proved fault's table: the marked probes that lately crossed its switch, and those of them that were lost there.

A probe counts only as far as its loss would have been placed at the switch, and a loss only if its probe counts.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.cluster.messages import CORRUPTED, HEALTH_S, HELD, SILENT_HOST, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.flows import MOMENT_S
from hopsight.localizer.evidence.known import ANY, changed
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.places import ALL, BY_ALL, BY_CHIP, BY_PORT, BY_WHOLE_CHIP, ENTERING, LEAVING
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.experiment.counting import (
    BACK,
    COUNTS,
    ELSEWHERE,
    HERE,
    LEFT_OUT,
    MOMENT,
    SAME_CHIP,
    count_losses,
    count_probes,
    far_worse_link,
    hops_at_switch,
)
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.policed import fits_a_policer, may_be_policers
from hopsight.localizer.tuning import (
    ACTIVE_S,
    GROSS_LOSS,
    LEAST_EVENTS,
    LOUD,
    QUIET_S,
    SILENT_S,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import join
from hopsight.topology.graph import NONE, UPPER, WAYS, Graph, ports_of, side_of
from hopsight.topology.side_links import all_ports_of

SPAN_S = 2 * ACTIVE_S  # given: the time that a page has to become precise. A quiet fault's count may be longer
MOMENTS = 80  # derived: into which a table's span is divided; MOMENT_S each


class Table(NamedTuple):
    fault: np.void
    counts: np.ndarray  # by count, moment, place, way, class, whether pinned and whether large
    losses: np.ndarray  # counting.ENTRY: those that are in LOST
    times: np.ndarray  # at which each moment begins
    other_ports: np.ndarray  # beside its link or chip, that are not shut, nor lead to another fault or a silent mirror

    def since(self, moment: float) -> "Table":
        """The table of the probes that were sent from then on."""
        first = int(np.searchsorted(self.times, moment))
        losses = take(self.losses, self.losses["cell"][:, MOMENT] >= first)
        losses["cell"][:, MOMENT] -= first
        return self._replace(counts=self.counts[:, first:], losses=losses, times=self.times[first:])

    def before(self, moment: float) -> "Table":
        """The table of the probes that were sent until then."""
        end = int(np.searchsorted(self.times, moment))
        losses = take(self.losses, self.losses["cell"][:, MOMENT] < end)
        return self._replace(counts=self.counts[:, :end], losses=losses, times=self.times[:end])


def table_of(evidence: Evidence, fault: np.void, now: float, least_rate: float = 0.0) -> Table:
    """The table of the marked probes that lately crossed a fault's switch, and of their losses. Lost runs are read at
    the highest rate that the fault has lately had, and at least at `least_rate`."""
    node, passages = int(fault["node"]), evidence.passages
    since = min(now - SPAN_S, max(evidence.history.counted_since[node], now - QUIET_S))
    since = max(since, passages.whole_since, evidence.log.since(0)["at"][0] if evidence.log.first else since)
    moment_s, crossed = max((now - since) / MOMENTS, MOMENT_S), passages.of(node, since)
    # Probes are counted only while the switch is tried, and losses always are. A pass reads, and then opens trials.
    crossed = take(crossed, crossed["at"] > (tried_since := evidence.history.tried_since[node]))
    since = crossed["sent_by"].min(initial=now)
    moments = int((now - since) / moment_s) + 1
    counts = np.zeros((COUNTS, moments, LEFT_OUT + 1, WAYS, evidence.site.classes, 2, 2))
    # What the switch's own fault explained stays its own, however low a later proof reads.
    own_rate = crossed["known_rate"].max(initial=evidence.known.faults["rate"][node])
    loudest = max(fault["rate"], least_rate, own_rate * (not _other_faults(evidence, fault)))
    rows, numbers = _lost_at_switch(evidence, fault, since, tried_since, loudest)
    graph, shared = evidence.site.graph, shared_stage(fault)
    ports, spans = all_ports_of(graph, node), (-np.inf, now - SILENT_S / 2)  # the second is for a fault that is new
    worse = [far_worse_link(evidence.places, fault, ports, shared, crossed, rows, numbers, float(it)) for it in spans]
    stage, place_of, other_ports = _places_of_ports(evidence, fault, ports, crossed, worse)
    axes, side, share = (float(since), float(moment_s), stage, ports, place_of), NONE, 0.0
    if fault["slot"] >= BY_CHIP:  # the baseline's probes are not counted by port, so its part has an even share
        side = int(side_of(graph, ports[_ports_in(evidence, fault, ports)][0]))
        share = float(np.mean(place_of[stage, 0, ports.searchsorted(ports_of(graph, node, side))] == HERE))
    count_probes(axes, fault, crossed, bool(WIDE_MARGIN * loudest >= 1), side, share, counts)

    is_cut = fits_a_policer(rows["loss"]) & (rows["loss"]["flags"] & TAIL > 0) & (fault["pattern"] == OUTAGE)
    is_cut |= may_be_policers(evidence, rows)
    above = graph.peer[ports_of(graph, node, UPPER)]
    is_below_policed = bool(np.isfinite(evidence.policers.limits[COPIES, above]).any())
    entries = count_losses(evidence.places, axes, fault, shared, rows, numbers, is_cut, is_below_policed, counts)
    return Table(fault, counts[:, :, :LEFT_OUT], entries, since + moment_s * np.arange(moments), other_ports)


def shared_stage(fault: np.void) -> int:
    """The stage whose link leads to a neighbour that could leave the same copies as the fault."""
    return ENTERING if fault["mode"] == EATEN else LEAVING


def chip_mates_across(graph: Graph, port: int) -> list[int]:
    """The ports that a line chip has on the other side of its switch, if this is its only one on its own side."""
    ports = ports_of(graph, graph.owner[port]) if port != NONE else range(0)
    mates = [at for at in ports if at != port and graph.chip[at] == graph.chip[port]]
    is_alone = all(side_of(graph, at) != side_of(graph, port) for at in mates) and len(mates) < len(ports) - 1
    return mates if is_alone else []


def _ports_in(evidence: Evidence, fault: np.void, ports: np.ndarray) -> np.ndarray:
    """For each port: whether it is of the fault's link or chip."""
    return np.asarray((evidence.places.of_port[ports] == fault["place"] - (fault["slot"] & 1)).any(axis=1))


def _other_faults(evidence: Evidence, fault: np.void) -> list[np.void]:
    """The faults that have been proved on other links or chips of the same switch."""
    proved = evidence.known.faults[fault["node"]], *evidence.known.others[fault["node"]]
    is_narrow = (it for it in proved if it["rate"] and it["slot"] >= BY_CHIP)
    return [it for it in is_narrow if it["place"] != fault["place"] and not NONE != it["port"] == fault["port"]]


def _places_of_ports(
    evidence: Evidence, fault: np.void, ports: np.ndarray, crossed: np.ndarray, worse: list[int]
) -> tuple[int, np.ndarray, np.ndarray]:
    """The stage by which the table is divided; the place of each of the switch's `ports` by stage and whether pinned,
    with that of an unknown port last; and `other_ports`. A port is left out if something else may lose probes there:
    another fault of this switch, a neighbour's, as at a port that is `worse`, or for loopbacks a link that may be
    shut."""
    graph, known, others = evidence.site.graph, evidence.known.faults, _other_faults(evidence, fault)
    is_wide = fault["slot"] < BY_CHIP
    stage = int(others[0]["slot"] & 1 if others else shared_stage(fault)) if is_wide else int(fault["slot"]) & 1
    place_of = np.full((2, 2, len(ports) + 1), LEFT_OUT)
    is_own = np.full(len(ports), True) if is_wide else _ports_in(evidence, fault, ports)
    if is_wide:
        place_of[stage] = HERE
    else:
        own, sides = ports[is_own][0], ports >= graph.sides[2 * fault["node"] + 1]
        is_beside = (sides == side_of(graph, own)) | (fault["slot"] & ~1 == BY_WHOLE_CHIP)
        beside = np.where((graph.chip[ports] == graph.chip[own]) & (fault["slot"] >= BY_PORT), SAME_CHIP, ELSEWHERE)
        place_of[stage, :, :-1] = np.where(is_own, HERE, np.where(is_beside, beside, LEFT_OUT))
        place_of[stage, :, np.array(chip_mates_across(graph, int(fault["port"])), int) - ports[0]] = SAME_CHIP
        place_of[1 - stage, :, :-1] = np.where(is_own & (fault["slot"] & ~1 != BY_WHOLE_CHIP), BACK, LEFT_OUT)
    peers, states = graph.peer[ports], evidence.links.table["state"]
    theirs = known["rate"][peers.clip(max=len(known) - 1)] * (peers < len(known))
    is_hidden = theirs > fault["rate"] * (WIDE_MARGIN / 2 if is_wide else 1 / WIDE_MARGIN**2)
    is_hidden |= are_among(ports, worse)
    if is_wide:  # a neighbour's fault that has ended has left its losses in the table, perhaps of another way or size
        is_hidden |= are_among(ports, crossed["port"][crossed["far_rate"] > fault["rate"]]) & (theirs == 0)
    if fault["mode"] == EATEN:  # nothing would place a loss beyond a mirror that has stopped
        copied_at, is_switch = evidence.mirrors.copied_at, peers < len(evidence.site.fabric)
        is_hidden |= is_switch & (copied_at[peers * is_switch] < copied_at[fault["node"]] - 2 * HEALTH_S)
    for other in others:
        is_hidden |= _ports_in(evidence, other, ports)
    is_stopped = are_among(states[[ports, graph.far_port[ports]]], (State.blocked, State.shut)).any(axis=0)
    is_stopped &= graph.far_port[ports] != NONE
    is_usable = ~is_hidden & ~(is_stopped & evidence.can_loop_at(fault))
    other_ports = ports[are_among(place_of[stage, 0, :-1], (SAME_CHIP, ELSEWHERE)) & is_usable]
    place_of[stage, 1, :-1][is_stopped] = LEFT_OUT
    place_of[stage, :, :-1][:, (is_hidden | (is_stopped & ~is_wide)) & (is_wide | ~is_own)] = LEFT_OUT
    return stage, place_of, other_ports


def _lost_at_switch(
    evidence: Evidence, fault: np.void, since: float, tried_since: float, rate: float
) -> tuple[np.ndarray, np.ndarray]:
    """The losses whose copies end just where such a fault anywhere in the switch would end them, and the hop of each.
    Those that a full queue, a policer or a fault far louder than that `rate` accounts for are left out."""
    node, mode = int(fault["node"]), int(fault["mode"])
    whole = changed(fault, place=evidence.places.first[node] + ALL, slot=BY_ALL, traffic=ANY, sort=0)
    rows, far = (log.near(node, since) for log in (evidence.log, evidence.unweighed))
    rows = join([rows, far]) if len(far) else rows
    losses, numbers = rows["loss"], hops_at_switch(fault, rows)
    is_kept = (numbers == rows["seen_at"] + (mode == EATEN)) | (losses["flags"] & CORRUPTED > 0)
    is_kept &= could_lose(evidence.places, whole, rows) & (rows["sent_by"] >= since) & (rows["at"] > tried_since)
    is_kept &= (losses["flags"] & SILENT_HOST == 0) & (rows["explained"] <= WIDE_MARGIN * rate)
    if fault["pattern"] != QUEUE:
        is_kept &= losses["flags"] & HELD == 0
    if fault["pattern"] == RANDOM:
        is_kept &= losses["together"] <= LEAST_EVENTS / 2 + WIDE_MARGIN * rate * losses["arrived"]
    if fault["pattern"] == RANDOM and rate < GROSS_LOSS / 2:
        is_cut = fits_a_policer(losses) & (losses["together"] > 1 + (rate > LOUD))  # more than chance takes
        is_kept &= ~(is_cut | may_be_policers(evidence, rows))
    return take(rows, is_kept), numbers[is_kept]
