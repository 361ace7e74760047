"""A proved fault's table: the marked probes that lately crossed its switch, and those of them that were lost there.

A probe counts only as far as its loss would have been placed at the switch, and a loss only if its probe counts.
"""

from typing import NamedTuple

import numpy as np

from hopsight.cluster.messages import CORRUPTED, HEALTH_S, HELD, LARGE, PINNED, SILENT_HOST, SLOW_HOST, SORTS, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.flows import MOMENT_S
from hopsight.localizer.evidence.known import ANY, changed
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, LossLog, hops_at, take
from hopsight.localizer.evidence.places import ALL, BY_ALL, BY_CHIP, BY_PORT, BY_WHOLE_CHIP, ENTERING, LEAVING, side_at
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.neighbours import could_lose
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.policed import fits_a_policer, may_be_policers
from hopsight.localizer.tuning import (
    ACTIVE_S,
    BACKGROUND,
    GROSS_LOSS,
    LEAST_EVENTS,
    LOUD,
    QUIET_S,
    SILENT_S,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import join
from hopsight.topology.graph import NONE, UP, UPPER, WAYS, Graph, ports_of, side_of
from hopsight.topology.side_links import all_ports_of

SPAN_S = 2 * ACTIVE_S  # given: the time that a page has to become precise. A quiet fault's count may be longer
FAR_WORSE = 2.5  # derived: a link that loses less, against the others, cannot raise the rate enough for an update
MOMENTS = 80  # derived: into which a table's span is divided; MOMENT_S each
# Where a probe crossed the switch: at the fault's link or chip, or anywhere if it has neither; the same, but the other
# way; at another link of that link's chip; or at any other port of that side.
HERE, BACK, SAME_CHIP, ELSEWHERE, LEFT_OUT = range(5)
# What is counted. Losses that came together are one of the EVENTS. ONE_WAY are those of them that show in which
# direction they were lost. UNSURE ones are in no other count: the switch may have lost them, or its hosts. BELYING
# are the ONE_WAY, less those that crossed the fault's link or chip BACK and that another switch may have lost.
PROBES, RUNS, LOST, EVENTS, ONE_WAY, UNSURE, BELYING = range(COUNTS := 7)
MOMENT, PLACE, WAY, CLASS, LOOPED, SIZE = range(6)  # the axes of each count
# `neighbour` is the port at whose far end the same copies could have been left. `is_cut`: as a policer cuts a run.
# `may_be_later`: so many copies were going missing that it may have got as far as a host, or its next visit.
ENTRY = np.dtype(
    [
        ("cell", "i8", 6),
        ("sent_by", "f8"),
        ("probes", "f8"),
        ("events", "f8"),
        ("burst", "i8"),
        ("port", "i8"),
        ("neighbour", "i8"),
        ("is_cut", "?"),
        ("may_be_later", "?"),
    ]
)


class Table(NamedTuple):
    fault: np.void
    counts: np.ndarray  # by count, moment, place, way, class, whether pinned and whether large
    losses: np.ndarray  # ENTRY: those that are in LOST
    times: np.ndarray  # at which each moment begins
    other_ports: np.ndarray  # beside its link or chip, that are not shut, nor lead to another fault or a silent mirror

    def since(self, moment: float) -> "Table":
        """The table of the probes that were sent from then on."""
        first = int(np.searchsorted(self.times, moment))
        losses = self.losses[self.losses["cell"][:, MOMENT] >= first]
        losses["cell"][:, MOMENT] -= first
        return self._replace(counts=self.counts[:, first:], losses=losses, times=self.times[first:])

    def before(self, moment: float) -> "Table":
        """The table of the probes that were sent until then."""
        end = int(np.searchsorted(self.times, moment))
        losses = self.losses[self.losses["cell"][:, MOMENT] < end]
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
    rows, numbers = _lost_at_switch(evidence, fault, since, loudest)
    rows, numbers = take(rows, rows["at"] > tried_since), numbers[rows["at"] > tried_since]
    hops, losses = hops_at(rows, numbers), rows["loss"]
    lately = (take(each, each["sent_by"] > now - SILENT_S / 2) for each in (crossed, rows))  # if its fault is new
    worse = [_far_worse_link(evidence.site.graph, fault, *some) for some in ((crossed, rows), lately)]
    stage, place_of, own_ports, other_ports = _places_of_ports(evidence, fault, crossed, worse)

    def cells(sent_by: np.ndarray, ports: np.ndarray, at_stage: np.ndarray | int, hops: np.ndarray) -> tuple:
        is_looped, moment = hops["cell"] & PINNED > 0, ((sent_by - since) / moment_s).astype(int).clip(0, moments - 1)
        place = place_of[at_stage, is_looped * 1, np.where(ports == NONE, -1, own_ports.searchsorted(ports))]
        return moment, place, hops["way"], hops["cell"] // SORTS, is_looped * 1, hops["cell"] & LARGE

    at = cells(crossed["sent_by"], crossed["port"], np.where(crossed["port"] == NONE, stage, crossed["stage"]), crossed)
    # A loopback's loss is not logged while its link seems shut, and is put on that link while it is blocked.
    is_told = np.where(WIDE_MARGIN * loudest < 1, crossed["link"] < State.blocked, crossed["link"] != State.shut)
    seen = {name: crossed[name] * crossed["in_view"][:, fault["mode"]] * is_told for name in ("probes", "runs")}
    for count, name in ((PROBES, "probes"), (RUNS, "runs")):
        _add(counts[count], at, seen[name])

    if fault["slot"] >= BY_CHIP:  # the baseline's probes are not counted by port, so its part has an even share
        side = ports_of(evidence.site.graph, node, at_side := _side_of_part(evidence, fault))
        share = np.mean(place_of[stage, 0, own_ports.searchsorted(side)] == HERE)
        share = share * (crossed["port"] == NONE) * (side_at.py_func(crossed["way"], stage) == at_side)
        for count, name in ((PROBES, "probes"), (RUNS, "runs")):
            _add(counts[count], (at[MOMENT], 0 * at[PLACE] + HERE, *at[WAY:]), share * seen[name])

    is_sure = (hops["weights"][:, HOST] < 0.5) & (losses["flags"] & SLOW_HOST == 0)
    is_sure |= WIDE_MARGIN * hops["weights"][:, HOST] < fault["rate"]  # then even hosts that drop all give fewer
    if fault["slot"] < BY_CHIP:  # a loss whose link no copy shows may have been on one that is left out
        is_left_out = place_of[stage, 0, :-1] == LEFT_OUT
        first_lower = evidence.site.graph.sides[2 * node + 1] - own_ports[0]
        by_side = np.array([is_left_out[:first_lower].any(), is_left_out[first_lower:].any()])
        is_sure &= (hops["ports"][:, stage] != NONE) | ~by_side[side_at.py_func(hops["way"], stage)]
    is_one_way, events = is_sure & _shows_its_way(evidence, fault, rows, numbers), losses["events"]
    back = cells(rows["sent_by"], hops["ports"][:, 1 - stage], 1 - stage, hops)
    at = cells(rows["sent_by"], hops["ports"][:, stage], stage, hops)
    for count, lost in ((LOST, losses["probes"] * is_sure), (EVENTS, events * is_sure), (ONE_WAY, events * is_one_way)):
        _add(counts[count], at, lost)
        _add(counts[count], back, lost * (at[PLACE] != HERE))
    is_own = (hops["ports"][:, shared_stage(fault)] != NONE) & (rows["explained"] < BACKGROUND)
    _add(counts[BELYING], at, events * is_one_way)
    _add(counts[BELYING], back, events * (is_one_way & is_own & (at[PLACE] != HERE)))
    _add(counts[UNSURE], at, events * ~is_sure)
    # A loud fault's rows are a sample, and each says what share of those that it stands for were of another kind.
    of_other_size, of_other_class = events * losses["others"].T
    _add(counts[UNSURE], (*at[:SIZE], 1 - at[SIZE]), of_other_size * at[SIZE])
    _add(counts[UNSURE], (*at[:CLASS], (at[CLASS] + 1) % evidence.site.classes, *at[LOOPED:]), of_other_class)

    entries = np.zeros(len(rows), ENTRY)
    entries["cell"], entries["probes"], entries["events"] = np.transpose(at), losses["probes"], events
    entries["sent_by"], entries["port"] = rows["sent_by"], hops["ports"][:, stage]
    entries["neighbour"] = hops["ports"][:, shared_stage(fault)]
    entries["burst"] = rows["sent_by"] // MOMENT_S if fault["pattern"] in (OUTAGE, QUEUE) else np.arange(len(rows))
    is_cut = fits_a_policer(losses) & (losses["flags"] & TAIL > 0) & (fault["pattern"] == OUTAGE)
    entries["is_cut"] = is_cut | may_be_policers(evidence, rows)
    is_later = np.isin(rows["path"]["node"], (node, NONE)) & (np.arange(rows["path"].shape[1]) > numbers[:, None])
    entries["may_be_later"] = (is_later * rows["path"]["weights"][..., fault["mode"]] > 0.5).any(axis=1)
    entries["may_be_later"] |= rows["path"]["weights"][..., HOST].max(axis=1) > hops["weights"][:, HOST] + 0.5
    entries = entries[is_sure & (at[PLACE] != LEFT_OUT)]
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


def _add(counts: np.ndarray, cells: tuple, values: np.ndarray) -> None:
    counts += np.bincount(np.ravel_multi_index(cells, counts.shape), values, counts.size).reshape(counts.shape)


def _ports_in(evidence: Evidence, fault: np.void, ports: np.ndarray) -> np.ndarray:
    """For each port: whether it is of the fault's link or chip."""
    return np.asarray((evidence.places.of_port[ports] == fault["place"] - (fault["slot"] & 1)).any(axis=1))


def _side_of_part(evidence: Evidence, fault: np.void) -> int:
    ports = all_ports_of(evidence.site.graph, int(fault["node"]))
    return int(side_of(evidence.site.graph, ports[_ports_in(evidence, fault, ports)][0]))


def _other_faults(evidence: Evidence, fault: np.void) -> list[np.void]:
    """The faults that have been proved on other links or chips of the same switch."""
    proved = evidence.known.faults[fault["node"]], *evidence.known.others[fault["node"]]
    is_narrow = (it for it in proved if it["rate"] and it["slot"] >= BY_CHIP)
    return [it for it in is_narrow if it["place"] != fault["place"] and not NONE != it["port"] == fault["port"]]


def _far_worse_link(graph: Graph, fault: np.void, crossed: np.ndarray, rows: np.ndarray) -> int:
    """The port of a switch with random loss at which the same kinds of probe fare far worse than at the rest, or NONE.
    That neighbour has a fault too, though it may be unproved, or proved only in part."""
    if fault["slot"] >= BY_CHIP or fault["pattern"] != RANDOM or len(rows) < LEAST_EVENTS:
        return NONE
    hops, losses = hops_at(rows, _hop_at_switch(fault, rows)), rows["loss"]
    stage, kinds = shared_stage(fault), WAYS * (1 + int(max(it["cell"].max(initial=0) for it in (crossed, hops))))
    crossed, lost_at = take(crossed, crossed["stage"] == stage), hops["ports"][:, stage]
    port = int(np.bincount(lost_at + 1, losses["probes"], 2)[1:].argmax())

    def by_kind(rows: np.ndarray, ports: np.ndarray, counts: np.ndarray) -> list[np.ndarray]:
        kind = WAYS * rows["cell"].astype(int) + rows["way"]
        return [np.bincount(kind, counts * at, kinds) for at in (ports == port, (ports != port) & (ports != NONE))]

    lost, rest_lost = by_kind(hops, lost_at, losses["probes"])
    probed, rest_probed = by_kind(crossed, crossed["port"], crossed["probes"])
    is_shared = rest_probed > 0
    expected = probed @ (is_shared * rest_lost / rest_probed.clip(1)) + LEAST_EVENTS
    is_worse = rest_lost.sum() >= 2 * LEAST_EVENTS and lost @ is_shared > FAR_WORSE * expected
    return port if is_worse and graph.far_port[port] != NONE else NONE


def _places_of_ports(
    evidence: Evidence, fault: np.void, crossed: np.ndarray, worse: list[int]
) -> tuple[int, np.ndarray, np.ndarray, np.ndarray]:
    """The stage by which the table is divided; the place of each port by stage and whether pinned, with that of an
    unknown port last; the switch's ports; and `other_ports`. A port is left out if something else may lose
    probes there: another fault of this switch, a neighbour's, as at a port that is `worse`, or for loopbacks a link
    that may be shut."""
    graph, known, others = evidence.site.graph, evidence.known.faults, _other_faults(evidence, fault)
    ports, is_wide = all_ports_of(graph, int(fault["node"])), fault["slot"] < BY_CHIP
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
    is_hidden = (theirs > fault["rate"] * (WIDE_MARGIN / 2 if is_wide else 1 / WIDE_MARGIN**2)) | np.isin(ports, worse)
    if is_wide:  # a neighbour's fault that has ended has left its losses in the table, perhaps of another way or size
        is_hidden |= np.isin(ports, crossed["port"][crossed["far_rate"] > fault["rate"]]) & (theirs == 0)
    if fault["mode"] == EATEN:  # nothing would place a loss beyond a mirror that has stopped
        copied_at, is_switch = evidence.mirrors.copied_at, peers < len(evidence.site.fabric)
        is_hidden |= is_switch & (copied_at[peers * is_switch] < copied_at[fault["node"]] - 2 * HEALTH_S)
    for other in others:
        is_hidden |= _ports_in(evidence, other, ports)
    is_stopped = np.isin([states[ports], states[graph.far_port[ports]]], (State.blocked, State.shut)).any(axis=0)
    is_stopped &= graph.far_port[ports] != NONE
    is_usable = ~is_hidden & ~(is_stopped & evidence.can_loop_at(fault))
    other_ports = ports[np.isin(place_of[stage, 0, :-1], (SAME_CHIP, ELSEWHERE)) & is_usable]
    place_of[stage, 1, :-1][is_stopped] = LEFT_OUT
    place_of[stage, :, :-1][:, (is_hidden | (is_stopped & ~is_wide)) & (is_wide | ~is_own)] = LEFT_OUT
    return stage, place_of, ports, other_ports


def _lost_at_switch(evidence: Evidence, fault: np.void, since: float, rate: float) -> tuple[np.ndarray, np.ndarray]:
    """The losses whose copies end just where such a fault anywhere in the switch would end them, and the hop of each.
    Those that a full queue, a policer or a fault far louder than that `rate` accounts for are left out."""
    node, mode = int(fault["node"]), int(fault["mode"])
    whole = changed(fault, place=evidence.places.first[node] + ALL, slot=BY_ALL, traffic=ANY, sort=0)
    rows = join([_possible(evidence, whole, log, since) for log in (evidence.log, evidence.unweighed)])
    losses, numbers = rows["loss"], _hop_at_switch(fault, rows)
    is_kept = (numbers == rows["seen_at"] + (mode == EATEN)) | (losses["flags"] & CORRUPTED > 0)
    is_kept &= (losses["flags"] & SILENT_HOST == 0) & (rows["explained"] <= WIDE_MARGIN * rate)
    if fault["pattern"] != QUEUE:
        is_kept &= losses["flags"] & HELD == 0
    if fault["pattern"] == RANDOM:
        is_kept &= losses["together"] <= LEAST_EVENTS / 2 + WIDE_MARGIN * rate * losses["arrived"]
    if fault["pattern"] == RANDOM and rate < GROSS_LOSS / 2:
        is_cut = fits_a_policer(losses) & (losses["together"] > 1 + (rate > LOUD))  # more than chance takes
        is_kept &= ~(is_cut | may_be_policers(evidence, rows))
    return take(rows, is_kept), numbers[is_kept]


def _hop_at_switch(fault: np.void, rows: np.ndarray) -> np.ndarray:
    """The first of each row's visits to the switch at which such a fault could have lost it."""
    path = rows["path"]
    return np.asarray(((path["node"] == fault["node"]) & (path["weights"][..., fault["mode"]] > 0.5)).argmax(axis=1))


def _possible(evidence: Evidence, fault: np.void, log: LossLog, since: float) -> np.ndarray:
    rows = log.after(since)
    return take(rows, could_lose(evidence.places, fault, rows) & (rows["sent_by"] >= since))


def _shows_its_way(evidence: Evidence, fault: np.void, rows: np.ndarray, numbers: np.ndarray) -> np.ndarray:
    """Whether each loss shows on which way it was lost. A damaged probe that passed the switch twice between two copies
    does not. Nor does a loopback that was to go over the faulty link and straight back, or a reply below a policed
    mirror whose next hop no copy showed, since a fault further up may have taken it."""
    path, every = rows["path"], np.arange(len(rows))[:, None]
    visits = (path["node"] == fault["node"]) & (path["weights"][..., fault["mode"]] > 0.5)
    is_damaged = rows["loss"]["flags"] & CORRUPTED > 0  # where most are, only damage shows where it corrupts
    is_shown = np.where(is_damaged, visits.sum(axis=1) == 1, 2 * is_damaged.sum() <= len(rows))
    above = evidence.site.graph.peer[ports_of(evidence.site.graph, int(fault["node"]), UPPER)]
    if np.isfinite(evidence.policers.limits[COPIES, above]).any():
        hop, ahead = path[every, np.minimum(numbers[:, None] + np.arange(2), rows["hops"][:, None] - 1)].T
        is_shown &= (hop["way"] != UP) | (ahead["node"] != NONE)
    near = path[every, np.minimum(rows["seen_at"][:, None] + np.arange(2), rows["hops"][:, None] - 2)]
    turns_back = (near["ports"][..., ENTERING] == near["ports"][..., LEAVING]) & (near["ports"][..., LEAVING] != NONE)
    turns_back &= near["weights"][..., :HOST].max(axis=2) > 0.5
    return np.asarray(is_shown & ~(turns_back.any(axis=1) & (fault["slot"] >= BY_CHIP)))
