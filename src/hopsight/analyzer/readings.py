"""Reads a round's traces as tables of counts, for the cells that decide by experiments.

Each arm's runs are counted at the gaps around its foci. All that is needed to trust a count is counted beside it, in
the same runs. A baseline round is counted only for what it shows of the mirrors, unless it stands in for arms.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.analyzer.census import count_mirrors, fold_mirrors, fold_nics
from hopsight.analyzer.gaps import (
    GAP,
    MOST_GAPS,
    RUN,
    begin_run,
    first_of,
    lay_out_gaps,
    ones,
    place_probes,
    weigh_gaps,
)
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.experiments import (
    AFTER,
    BEFORE,
    CUT,
    DAMAGED,
    DARK,
    DIED,
    DUE,
    DUE_BESIDE,
    HOST,
    LONELY,
    LONG,
    LONG_DIED,
    LONG_PROBES,
    LONG_RUNS,
    LOST_PROBE,
    MIRROR,
    MISSED,
    MISSED_BESIDE,
    NEXT,
    PARTIAL,
    PASSAGE,
    PROBES,
    QUEUE_DROP,
    RUNS,
    SEVERAL,
    SINGLE,
    TAIL,
    Census,
    Readings,
)
from hopsight.cluster.messages import Heard
from hopsight.cluster.sorting import by_cell, fold_losses, grown
from hopsight.plan.rounds import BASELINE, NICS, OF_ARM, Plan, key_of, port_of, unmarked_layers
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE
from hopsight.topology.numbering import nic_in_cell, node_in_cell, numbering_of, rack_in_cell, rack_of_nic
from hopsight.topology.routes import MAX_HOPS

MOST_LOSSES = 6  # chosen: that are told, for each segment and each gap
NO_LOSSES, NO_PASSAGES = np.zeros(0, LOST_PROBE), np.zeros(0, PASSAGE)


class Look(NamedTuple):
    """What the compiled loops need of one look at a round."""

    segments: np.ndarray
    arms: np.ndarray
    first_id: int
    prober: int
    traces: np.ndarray
    seen: np.ndarray  # each trace's copies, as they were set aside
    states: np.ndarray
    egress: np.ndarray
    erspan: np.ndarray
    nic_switch: np.ndarray


class Reader:
    def __init__(self, site: Site) -> None:
        self._site, self._numbering = site, numbering_of(site.fabric, site.graph, site.cells)

    def read(self, plan: Plan, traces: np.ndarray, seen: np.ndarray, heard: Heard) -> dict[int, tuple]:
        """For each cell that has news."""
        fabric, is_later = self._site.fabric, bool(traces[0]["told"])
        gear = fabric.egress, fabric.erspan, fabric.nic_switch
        look = Look(plan.segments, plan.arms, heard.first, plan.prober, traces, seen, heard.states, *gear)
        mirrors = np.zeros(len(fabric) * (plan.segments["purpose"][0] == BASELINE), MIRROR)
        passages, passage_cells, losses, loss_cells, nics = _read(look, self._numbering.owner, mirrors)
        fold_losses(self._site.graph, self._numbering, losses, loss_cells)
        _fold_passages(self._site.graph, self._numbering, passages, passage_cells)
        lost, passed = by_cell(losses, loss_cells), by_cell(passages, passage_cells)
        if len(mirrors):
            counts = enumerate(fold_mirrors(self._numbering, mirrors))
            reached = by_cell(nics, fold_nics(self._site.graph, self._numbering, nics))
            return {
                cell: Census(
                    plan.prober,
                    own,
                    lost.get(cell, NO_LOSSES),
                    heard.age_s,
                    reached.get(cell, nics[:0]),
                    passed.get(cell, NO_PASSAGES),
                )
                for cell, own in counts
                if len(own) or cell in lost
            }
        times = heard.age_s, plan.seconds, is_later
        return {
            cell: Readings(plan.prober, passed.get(cell, NO_PASSAGES), lost.get(cell, NO_LOSSES), *times)
            for cell in sorted({*passed, *lost})
        }


@kernel
def _read(look, owner, mirrors):
    """Returns the passages and the losses in the fleet's numbers, each with the cell that each row is for. If `mirrors`
    has any rows it fills them in, and also returns the silent NICs that were reached."""
    reached = [np.int32(0) for _ in range(0)]
    passages, losses, filled, told, start = np.zeros(64, PASSAGE), np.zeros(64, LOST_PROBE), 0, 0, 0
    passage_cells, loss_cells = np.zeros(64, np.int32), np.zeros(64, np.int32)
    run, gaps, told_at = np.zeros(1, RUN)[0], np.zeros(MOST_GAPS, GAP), np.zeros(MOST_GAPS, np.int64)
    for row in look.segments:
        own, told_at[:], is_arm = filled, 0, row["purpose"] == OF_ARM and row["ordered_by"] != NONE
        for number in range(row["runs"] if row["marked"] else 0):
            has_news, start = _read_run(look, row, start, run, gaps), start + signed(row["run"])
            if not has_news:
                continue
            if filled + MAX_HOPS > len(passages):
                passages, passage_cells = grown(passages, filled + MAX_HOPS), grown(passage_cells, filled + MAX_HOPS)
            if told + 2 * MOST_GAPS > len(losses):
                losses, loss_cells = grown(losses, told + 2 * MOST_GAPS), grown(loss_cells, told + 2 * MOST_GAPS)
            if is_arm:
                filled = _add_passages(look, row, run, gaps, passages, own, filled)
            elif len(mirrors) and count_mirrors(look, row, run, gaps, mirrors):
                reached.append(np.int32(run["nic"]))
            if len(mirrors) and _stands_in(row, run):
                filled = _add_passages(look, row, run, gaps, passages, own, filled)
                for at in range(own, filled):
                    node = passages[at]["node"]
                    passage_cells[at] = owner[node if node != NONE else look.nic_switch[run["nic"]]]
                own = filled
            if is_arm or ((run["damaged"] or _stands_in(row, run)) and len(mirrors)):
                told = _add_losses(look, row, number, run, gaps, owner, told_at, losses, loss_cells, told)
        passage_cells[own:filled] = row["ordered_by"]
    return passages[:filled], passage_cells[:filled], losses[:told], loss_cells[:told], np.array(reached, np.int32)


@inner
def _stands_in(row, run):
    """The census has long runs only where the budget leaves next to nothing for arms."""
    return row["purpose"] == BASELINE and run["length"] >= LONG and run["nic"] >= 0


@inner
def _read_run(look, row, start, run, gaps):
    """Whether it has news. A run to a host that is not under its listed ToR has none."""
    if not begin_run(run, look.traces, look.seen, look.states, start, signed(row["run"])):
        return False
    if run["nic"] >= 0 and look.traces[start]["path"][run["outward"]] != look.nic_switch[run["nic"]]:
        return False
    lay_out_gaps(run, gaps, look.traces, unmarked_layers(row, look.arms), look.egress)
    place_probes(run, gaps, look.traces, look.seen, look.states)
    weigh_gaps(run, gaps, look.traces, look.seen, look.erspan, row["large"] != 0)
    return True


@inner
def _count(counts, gap, length):
    probes, died, due = ones(gap["reached"]), ones(gap["died"]), ones(gap["passed"])
    missed, shape, is_long = gap["passed"] & ~gap["copied"], gap["shape"], length >= LONG
    counts[RUNS] += 1
    counts[PROBES] += probes
    counts[LONG_RUNS] += is_long
    counts[LONG_PROBES] += (probes - 2 * (probes >= LONG)) * is_long
    counts[DIED] += died
    counts[NEXT] += ones(gap["next"])
    counts[DUE] += due
    counts[MISSED] += ones(missed)
    counts[DARK] += due > 1 and not gap["copied"]
    if died or gap["next"]:
        counts[DUE_BESIDE] += due
        counts[MISSED_BESIDE] += ones(missed)
    if is_long:
        counts[CUT] += int(missed >> length - 3 == 7) - int(missed & 7 == 7)
    if died or shape == TAIL:
        counts[PARTIAL if shape == DIED else shape] += 1
    if shape == SINGLE or shape == SEVERAL:  # noqa: SIM109
        counts[LONG_DIED] += died
    if shape == SINGLE:
        spared = (1 - QUEUE_DROP) ** (probes - 1)
        counts[LONELY] += math.log((1 - spared * (1 - QUEUE_DROP)) / (probes * QUEUE_DROP * spared))


@inner
def _is_harmed_at_tor(run, gaps):
    for gap in gaps[: run["gaps"]]:
        is_at_tor = run["turn"] - 2 <= gap["far"] and gap["near"] <= run["turn"]
        if is_at_tor and gap["reached"] and gap["died"] | gap["next"]:
            return True
    return False


@inner
def _add_passages(look, row, run, gaps, passages, own, filled):
    """Adds the run to its segment's rows, which begin at `own`. Returns where they now end. Until they are folded, a
    row's `rack` holds any NIC of that rack."""
    path, prober = run["path"], len(look.egress) + look.prober
    number, foci = 2 * signed(row["traffic"]) + row["large"], -1
    if row["purpose"] == OF_ARM:
        number, foci = signed(look.arms[row["via"]]["number"]), signed(look.arms[row["via"]]["foci"])
    for place in range(1, run["gaps"]):
        point, before, after = gaps[place]["near"], gaps[place - 1], gaps[place]
        hop = point >> 1
        if point & 1 or not foci >> hop & 1 or not before["reached"] | after["reached"]:
            continue
        behind = prober if hop == 0 else HOST if point == run["turn"] else path[hop - 1]
        ahead = prober if hop == run["hops"] - 1 else HOST if point + 2 == run["turn"] else path[hop + 1]
        has_nic = row["kind"] == NICS or ((behind == HOST or ahead == HOST) and _is_harmed_at_tor(run, gaps))
        nic, at = run["nic"] if has_nic else NONE, own
        # A long run that died just beyond a gap shows nothing of that gap, and would spoil the counts of the others.
        is_stopped = _is_stopped_beyond(run, before) or _is_stopped_beyond(run, after)
        while at < filled and not (
            _is_alike(passages[at], hop, behind, path[hop], ahead, nic)
            and (run["length"] < LONG or is_stopped == _were_stopped_beyond(passages[at]["counts"]))
        ):
            at += 1
        passage, filled = passages[at], max(filled, at + 1)
        passage["arm"], passage["rack"], passage["nic"], passage["hop"] = number, run["nic"], nic, hop
        passage["behind"], passage["node"], passage["ahead"] = behind, path[hop], ahead
        if before["reached"]:
            _count(passage["counts"][BEFORE], before, run["length"])
        if after["reached"]:
            _count(passage["counts"][AFTER], after, run["length"])
    return filled


@inner
def _is_stopped_beyond(run, gap):
    return run["length"] >= LONG and gap["reached"] != 0 and ones(gap["next"]) > ones(gap["passed"])


@inner
def _were_stopped_beyond(counts):
    return counts[BEFORE, NEXT] > counts[BEFORE, DUE] or counts[AFTER, NEXT] > counts[AFTER, DUE]


@inner
def _is_alike(passage, hop, behind, node, ahead, nic):
    is_same_way = passage["behind"] == behind and passage["node"] == node and passage["ahead"] == ahead
    return is_same_way and passage["hop"] == hop and passage["nic"] == nic


@inner
def _add_losses(look, row, number, run, gaps, owner, told_at, losses, cells, told):
    """A row for each gap in which an arm's run lost any. Of the baseline only damage is told, to the cells of the
    switches at both ends of its gap."""
    for place in range(run["gaps"]):
        gap, is_arm = gaps[place], row["purpose"] == OF_ARM
        is_misplaced = _is_stopped_beyond(run, gap) and ones(gap["died"]) < ones(gap["next"])
        is_wanted = gap["shape"] == DAMAGED or ((is_arm or _stands_in(row, run)) and not is_misplaced)
        if not (gap["reached"] and gap["died"] and is_wanted) or told_at[place] == MOST_LOSSES:
            continue
        told_at[place] += is_arm
        _describe_loss(look, row, number, run, gap, losses[told])
        path = losses[told]["fleet_path"]
        near, far = path[max(gap["near"], 0) >> 1], path[min(gap["far"] >> 1, run["hops"] - 1)]
        if is_arm:
            cells[told], told = row["ordered_by"], told + 1
        elif max(near, far) != NONE:
            cells[told], told = owner[max(near, far)], told + 1
            if min(near, far) != NONE and owner[near] != owner[far]:
                losses[told], cells[told], told = losses[told - 1], owner[min(near, far)], told + 1
    return told


@inner
def _describe_loss(look, row, number, run, gap, loss):
    place = first_of(gap["died"])
    at = run["start"] + place
    loss["probe_id"], loss["prober"], loss["fleet_nic"], loss["probes"] = look.first_id + at, look.prober, run["nic"], 1
    loss["arm"] = look.arms[row["via"]]["number"] if row["purpose"] == OF_ARM else 0
    loss["port"] = port_of(row, key_of(row, number), place)
    loss["traffic"], loss["large"] = row["traffic"], row["large"]
    loss["shape"], loss["last"], loss["limit"] = gap["shape"], gap["near"], min(gap["far"], 2 * run["hops"])
    if gap["far"] == gap["near"] + 2 < run["turn"] and run["nic"] >= 0 and gap["shape"] != DAMAGED:
        loss["last"] += signed(look.seen[at]) >> gap["near"] + 1 & 1  # it left that switch, which so had a route for it
    loss["outward_hops"], loss["hops"] = run["outward"], run["hops"]
    for hop in range(run["hops"]):
        loss["fleet_path"][hop] = max(run["path"][hop], look.traces[at]["path"][hop])


@kernel
def _fold_passages(graph, numbering, passages, cells):
    for at, row in enumerate(passages):
        cell = cells[at]
        row["behind"] = node_in_cell(numbering, cell, row["behind"])
        row["node"] = node_in_cell(numbering, cell, row["node"])
        row["ahead"] = node_in_cell(numbering, cell, row["ahead"])
        row["rack"] = rack_in_cell(numbering, cell, rack_of_nic(graph, numbering, signed(row["rack"])))
        row["nic"] = nic_in_cell(graph, numbering, cell, signed(row["nic"]))
