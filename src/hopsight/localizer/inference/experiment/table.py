"""A proved fault's table: the marked probes that lately crossed its switch, and those of them that were lost there.

A probe counts only as far as its loss would have been placed at the switch, and a loss only if its probe counts.
"""

from typing import NamedTuple

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import HEALTH_S
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.flows import MOMENT_S
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, take
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_WHOLE_CHIP, ENTERING, LEAVING
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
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
    lost_at_switch,
)
from hopsight.localizer.inference.experiment.stalls import leave_out_stalls
from hopsight.localizer.tuning import (
    ACTIVE_S,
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
        if not (first := int(self.times.searchsorted(moment))):
            return self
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
    moment_s, tried_since = max((now - since) / MOMENTS, MOMENT_S), evidence.history.tried_since[node]
    # Probes are counted only while the switch is tried, and losses always are. A pass reads, and then opens trials.
    crossed = passages.of(node, since, tried_since)
    since = crossed["sent_by"].min(initial=now)
    moments = int((now - since) / moment_s) + 1
    counts = np.zeros((COUNTS, moments, LEFT_OUT + 1, WAYS, evidence.site.classes, 2, 2))
    # What the switch's own fault explained stays its own, however low a later proof reads.
    own_rate = crossed["known_rate"].max(initial=evidence.known.faults["rate"][node])
    others = _other_faults(evidence, fault)
    loudest = max(fault["rate"], least_rate, own_rate * (not others))
    rows, numbers = _lost_at_switch(evidence, fault, since, tried_since, loudest)
    graph, shared = evidence.site.graph, shared_stage(fault)
    ports, spans = all_ports_of(graph, node), (-np.inf, now - SILENT_S / 2)  # the second is for a fault that is new
    worse = [far_worse_link(evidence.places, fault, ports, shared, crossed, rows, numbers, float(it)) for it in spans]
    stage, place_of, other_ports = _places_of_ports(evidence, fault, others, ports, crossed, worse)
    axes, side, share = (float(since), float(moment_s), stage, ports, place_of), NONE, 0.0
    if fault["slot"] >= BY_CHIP:  # the baseline's probes are not counted by port, so its part has an even share
        side = int(side_of(graph, ports[_ports_in(evidence, fault, ports)][0]))
        share = float(np.mean(place_of[stage, 0, ports.searchsorted(ports_of(graph, node, side))] == HERE))
    count_probes(axes, fault, crossed, bool(WIDE_MARGIN * loudest >= 1), side, share, counts)

    above, limits = graph.peer[ports_of(graph, node, UPPER)], evidence.policers.limits
    is_below_policed = bool(np.isfinite(limits[COPIES, above]).any())
    policers = limits[LOOPBACKS], is_below_policed
    entries = count_losses(evidence.places, axes, fault, shared, rows, numbers, *policers, counts)
    times = since + moment_s * np.arange(moments)
    entries = leave_out_stalls(evidence, fault, rows, numbers, times, counts, entries)
    return Table(fault, counts[:, :, :LEFT_OUT], entries, times, other_ports)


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
    others = evidence.known.others[fault["node"]]
    proved = evidence.known.faults[fault["node"]], *take(others, others["rate"] > 0)
    is_narrow = (it for it in proved if it["rate"] and it["slot"] >= BY_CHIP)
    return [it for it in is_narrow if it["place"] != fault["place"] and not NONE != it["port"] == fault["port"]]


def _places_of_ports(
    evidence: Evidence, fault: np.void, others: list[np.void], ports: np.ndarray, crossed: np.ndarray, worse: list[int]
) -> tuple[int, np.ndarray, np.ndarray]:
    """The stage by which the table is divided; the place of each of the switch's `ports` by stage and whether pinned,
    with that of an unknown port last; and `other_ports`. A port is left out if something else may lose probes there:
    another fault of this switch, a neighbour's, as at a port that is `worse`, or for loopbacks a link that may be
    shut."""
    graph, is_wide = evidence.site.graph, fault["slot"] < BY_CHIP
    stage = int(others[0]["slot"] & 1 if others else shared_stage(fault)) if is_wide else int(fault["slot"]) & 1
    place_of = np.full((2, 2, len(ports) + 1), LEFT_OUT)
    if is_wide:
        place_of[stage] = HERE
    else:
        is_own = _ports_in(evidence, fault, ports)
        own, sides = ports[is_own][0], ports >= graph.sides[2 * fault["node"] + 1]
        is_beside = (sides == side_of(graph, own)) | (fault["slot"] & ~1 == BY_WHOLE_CHIP)
        beside = np.where((graph.chip[ports] == graph.chip[own]) & (fault["slot"] >= BY_PORT), SAME_CHIP, ELSEWHERE)
        place_of[stage, :, :-1] = np.where(is_own, HERE, np.where(is_beside, beside, LEFT_OUT))
        place_of[stage, :, np.array(chip_mates_across(graph, int(fault["port"])), int) - ports[0]] = SAME_CHIP
        place_of[1 - stage, :, :-1] = np.where(is_own & (fault["slot"] & ~1 != BY_WHOLE_CHIP), BACK, LEFT_OUT)
    is_hidden = (ports == worse[0]) | (ports == worse[1])
    for other in others:
        is_hidden |= _ports_in(evidence, other, ports)
    mirrors, can_loop = (evidence.mirrors.copied_at, len(evidence.site.fabric)), evidence.can_loop_at(fault)
    other_ports = _leave_out(evidence.known, *mirrors, fault, ports, stage, crossed, is_hidden, can_loop, place_of)
    return stage, place_of, other_ports


@kernel
def _leave_out(known, copied_at, switches, fault, ports, stage, crossed, is_hidden, can_loop, place_of):
    """Leaves out the ports that are `is_hidden`, those whose neighbours may lose probes or cannot place a loss, and for
    loopbacks the links that may be shut. Returns `other_ports`."""
    graph, is_wide, is_other = known.places.graph, fault["slot"] < BY_CHIP, np.zeros(len(ports), np.bool_)
    had_worse = np.zeros(len(ports) + 1, np.bool_)
    for row in crossed:
        # A neighbour's fault that has ended has left its losses in the table, perhaps of another way or size.
        if is_wide and row["far_rate"] > fault["rate"]:
            had_worse[np.searchsorted(ports, row["port"])] = True
    for at, port in enumerate(ports):
        peer, far_port, place = graph.peer[port], graph.far_port[port], place_of[stage, 0, at]
        theirs = known.faults[peer]["rate"] if peer < len(known.faults) else 0.0
        hides = theirs > fault["rate"] * (WIDE_MARGIN / 2 if is_wide else 1 / WIDE_MARGIN**2)
        hides |= is_hidden[at] or (had_worse[at] and theirs == 0)
        if fault["mode"] == EATEN and peer < switches:  # nothing would place a loss beyond a mirror that has stopped
            hides |= copied_at[peer] < copied_at[fault["node"]] - 2 * HEALTH_S
        is_stopped = False
        for end in (port, signed(far_port)):
            is_stopped |= far_port != NONE and State.blocked.value <= known.links[end]["state"] <= State.shut.value
        is_other[at] = place in (SAME_CHIP, ELSEWHERE) and not hides and not (is_stopped and can_loop)
        if is_stopped:
            place_of[stage, 1, at] = LEFT_OUT
        if hides if is_wide else (hides or is_stopped) and place != HERE:
            place_of[stage, 0, at] = place_of[stage, 1, at] = LEFT_OUT
    return ports[is_other]


def _lost_at_switch(
    evidence: Evidence, fault: np.void, since: float, tried_since: float, rate: float
) -> tuple[np.ndarray, np.ndarray]:
    """The rows that `lost_at_switch` keeps, and the hop of each."""
    rows, far = (log.near(fault["node"], since) for log in (evidence.log, evidence.unweighed))
    rows, limits = join([rows, far]) if len(far) else rows, evidence.policers.limits[LOOPBACKS]
    numbers = lost_at_switch(fault, rows, float(since), float(tried_since), float(rate), limits)
    return rows.compress(numbers != NONE), numbers[numbers != NONE]
