"""Tells the cells that decide by experiments what became of unmarked probes. See `experiments.Unmarked`."""

from collections import Counter

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.experiments import DIED, LOST_PROBE, TALLY, Unmarked
from hopsight.cluster.messages import CHANGED, PROMPT, UNSENT
from hopsight.cluster.sorting import by_cell, fold_losses
from hopsight.plan.rounds import BASELINE, NICS, OF_ARM, RACKS, SWITCHES, join
from hopsight.plan.site import Site
from hopsight.prober.losses import would_notice
from hopsight.prober.rows import Round
from hopsight.topology.graph import NONE
from hopsight.topology.numbering import Numbering, nic_in_cell, node_in_cell, rack_in_cell, rack_of_nic

TELL_S = 0.02  # chosen: half of a localizer's pass; each message costs it as much as many rows do
# Chosen: of the losses in one message, only a sample beyond so many for each arm or rack, and of the steady loopbacks.
MOST_TOLD, MOST_LOOPBACKS_TOLD = 16, 64
NO_LOSSES, NO_TALLIES = np.zeros(0, LOST_PROBE), np.zeros(0, TALLY)


class UnmarkedReports:
    def __init__(self, site: Site, numbering: Numbering, prober: int) -> None:
        self._site, self._numbering, self._prober = site, numbering, prober
        self._tallies: list[tuple[np.ndarray, np.ndarray]] = []  # each with its rows' cells
        self.numbers = Counter[int]()

    def tally(self, sent: Round, nics: np.ndarray, is_whole: bool, now: float) -> None:
        """A round that has been looked over. `nics` is `Flights.nics`. Unless it `is_whole`, the prober may itself have
        dropped any of it."""
        site, plan, states = self._site, sent.plan, sent.states(len(sent.rows))
        tables = plan.segments, plan.arms, sent.rows, states, nics
        self._tallies.append(_tally(site.graph, self._numbering, *tables, self._prober, is_whole, now))

    def reports(self, lost: np.ndarray, to_all: bool = False) -> dict[int, Unmarked]:
        """For each cell that has news, or for all. `lost` is what `LossDetector.lost` gives."""
        graph, tallied, told = self._site.graph, {}, {}
        if self._tallies:
            tallies, cells = zip(*self._tallies, strict=True)
            tallied, self._tallies = by_cell(join([*tallies]), np.concatenate(cells)), []
        if len(lost):
            losses, loss_cells = _losses(graph, self._numbering, lost, self._prober)
            fold_losses(graph, self._numbering, losses, loss_cells)
            told = by_cell(losses, loss_cells)
        hearers = range(len(self._site.cells)) if to_all else sorted({*tallied, *told})
        self.numbers.update(hearers)
        return {
            cell: Unmarked(tallied.get(cell, NO_TALLIES), told.get(cell, NO_LOSSES), self.numbers[cell])
            for cell in hearers
        }


@kernel
def _tally(graph, numbering, segments, arms, rows, states, nics, prober, is_whole, now):
    """A row for each unmarked arm, and its cell."""
    tallies, cells, row_of = np.zeros(len(arms), TALLY), np.zeros(len(arms), np.int32), np.full(len(arms), NONE)
    filled, stop, is_wire_prompt = 0, 0, is_whole and would_notice(nics[-1], now)
    for row in segments:
        start, stop = stop, stop + signed(row["runs"]) * row["run"]
        if row["marked"] or row["purpose"] != OF_ARM:
            continue
        if row_of[row["via"]] == NONE:
            row_of[row["via"]], cells[filled], filled = filled, row["ordered_by"], filled + 1
            _describe_arm(graph, numbering, signed(row["ordered_by"]), arms[row["via"]], tallies[filled - 1])
        tally = tallies[row_of[row["via"]]]
        tally["prober"] = prober
        for at in range(start, stop):
            is_answered = PROMPT <= states[at] < CHANGED
            tally["answered"] += is_answered
            tally["unanswered"] += states[at] != UNSENT and not is_answered
            tally["telling"] += is_answered and is_wire_prompt and would_notice(nics[rows[at]["nic"]], now)
    return tallies[:filled], cells[:filled]


@inner
def _describe_arm(graph, numbering, cell, arm, tally):
    nic = signed(arm["first"]) if arm["kind"] == NICS else signed(NONE)
    rack = signed(arm["first"]) if arm["kind"] == RACKS else rack_of_nic(graph, numbering, nic)
    tally["arm"], tally["hops"] = arm["number"], arm["hops"]
    tally["rack"], tally["nic"] = rack_in_cell(numbering, cell, rack), nic_in_cell(graph, numbering, cell, nic)
    for hop in range(len(tally["path"])):
        tally["path"][hop] = node_in_cell(numbering, cell, signed(arm["route"][hop])) if hop < arm["hops"] else NONE


@kernel
def _hearers(graph, numbering, lost):
    """For each lost probe and each cell that is to hear of it: its index, the cell, and what it is sampled with."""
    found = [(0, 0, 0) for _ in range(0)]
    for at, entry in enumerate(lost):
        flow, owner = entry["flow"], numbering.owner
        if flow["purpose"] == OF_ARM:
            found.append((at, signed(flow["ordered_by"]), signed(entry["arm"]) << 32))
        elif flow["purpose"] == BASELINE and flow["kind"] != SWITCHES:
            tor = numbering.first_tor + rack_of_nic(graph, numbering, signed(flow["first"]))
            found.append((at, signed(owner[tor]), tor + 1))
        elif flow["purpose"] == BASELINE:
            for hop in range(entry["hops"]):
                cell = signed(owner[entry["path"][hop]])
                if not (owner[entry["path"][:hop]] == cell).any():
                    found.append((at, cell, 0))
    return found


@kernel
def _losses(graph, numbering, lost, prober):
    """Rows of LOST_PROBE that are still to be folded, and their cells."""
    hearers, sizes, ranks = _hearers(graph, numbering, lost), {(0, 0): 0}, {(0, 0): 0}
    for _, cell, group in hearers:
        sizes[cell, group] = sizes.get((cell, group), 0) + 1
    losses, cells, filled = np.zeros(len(hearers), LOST_PROBE), np.zeros(len(hearers), np.int32), 0
    for at, cell, group in hearers:
        size, rank = sizes[cell, group], ranks.get((cell, group), 0)
        ranks[cell, group], kept = rank + 1, min(size, MOST_TOLD if group else MOST_LOOPBACKS_TOLD)
        if (rank + 1) * kept // size == rank * kept // size:
            continue
        entry, loss, cells[filled], filled = lost[at], losses[filled], cell, filled + 1
        flow, hops = entry["flow"], signed(entry["hops"])
        loss["arm"], loss["prober"], loss["probes"], loss["shape"] = entry["arm"], prober, size / kept, DIED
        loss["fleet_nic"] = NONE if flow["kind"] == SWITCHES else flow["first"]
        loss["port"], loss["traffic"], loss["large"] = flow["port"], flow["traffic"], flow["large"]
        loss["last"], loss["limit"], loss["outward_hops"], loss["hops"] = -1, 2 * hops, hops, hops
        for hop in range(hops):
            loss["fleet_path"][hop] = entry["path"][hop]
    return losses[:filled], cells[:filled]
