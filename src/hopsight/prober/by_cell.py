"""Gives each cell its part of a prober's reports, in the numbers of its own small fabric (`topology/folding.py`).

A cell of pods hears of its own racks and switches. The cells above the pods hear of all, as sums.
"""

from functools import partial

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import COUNT, SORTS, Baseline, Boosted
from hopsight.plan.rounds import join, pick
from hopsight.plan.site import Site
from hopsight.topology.folding import Folding, foldings_of
from hopsight.topology.graph import WAYS


class ReportsByCell:
    def __init__(self, site: Site, foldings: list[Folding] | None = None) -> None:
        self._site, self._cells = site, site.cells
        self._foldings = foldings or foldings_of(site.fabric, site.graph, site.cells)
        self._nics = [folding.nics for folding in self._foldings]
        self._cell_of_rack = site.cells.of_switch[site.fabric.first_tor :]

    def boosted(self, boosted: Boosted) -> dict[int, Boosted]:
        """Divides the counts of boosts among the cells. Boosts are counted only at ToRs."""
        if len(self._cells) == 1:
            return {0: boosted}
        counts, keys = boosted.crossings, WAYS * SORTS * self._site.classes
        cells, found = self._cells.of_switch[counts["key"] // keys], {}
        for cell in {*cells.tolist()}:
            nodes = (own := pick(counts, cells == cell))["key"] // keys
            own["key"] += (self._foldings[cell].node_of[nodes] - nodes) * keys
            found[cell] = Boosted(own)
        return found

    def baseline(self, baseline: Baseline) -> dict[int, Baseline]:
        """Divides a baseline report among the cells. A cell of pods needs the loopbacks through the switches above only
        roughly, to choose its suspects. So it gets those from the probers of its racks alone."""
        if len(self._cells) == 1:
            return {0: baseline}
        cells, keys, found = self._cells, 2 * WAYS * self._site.classes, {}
        of_key = cells.of_switch[baseline.loopbacks["key"] // keys]
        order = np.argsort(of_key, kind="stable")
        loopbacks, starts = pick(baseline.loopbacks, order), np.searchsorted(of_key[order], np.arange(len(cells) + 1))
        racks = baseline.own_racks()
        sampled = racks[cells.is_sampled[self._site.fabric.first_tor + racks]]
        with_racks, without = {*self._cell_of_rack[racks].tolist()}, self._of_racks(0, baseline, racks[:0])
        of_repeat = cells.of_switch[baseline.repeated["key"] // (keys // 2)]
        for cell, folding in enumerate(self._foldings):
            part, counts = without, loopbacks[starts[cell] : starts[cell + 1]]
            if cell < cells.uppers:
                part, counts = self._of_racks(cell, baseline, sampled), loopbacks
            elif cell in with_racks:
                part = self._of_racks(cell, baseline, racks[self._cell_of_rack[racks] == cell])
                counts = join([loopbacks[: starts[cells.uppers]], counts])
            fold = partial(_fold_counts, folding.node_of, len(folding.nodes))
            repeated = fold(keys // 2, pick(baseline.repeated, of_repeat == cell))
            found[cell] = part._replace(loopbacks=fold(keys, counts), repeated=repeated)
        return found

    def _of_racks(self, cell: int, baseline: Baseline, racks: np.ndarray) -> Baseline:
        node_of, first_tor = self._foldings[cell].node_of, self._site.fabric.first_tor
        here = node_of[first_tor + racks] - node_of[first_tor]
        first = int(here.min()) if len(here) else 0
        members = np.bincount(here - first)

        def summed(by_rack: np.ndarray) -> np.ndarray:
            sums = np.zeros((len(members), *by_rack.shape[1:]), by_rack.dtype)
            np.add.at(sums, here - first, by_rack[racks - baseline.first_rack])
            return sums

        def own(nics: np.ndarray) -> np.ndarray:
            nics = nics[self._cell_of_rack[self._site.rack_of[nics]] == cell]
            return self._nics[cell].searchsorted(nics).astype(np.int32)

        noticing = summed(baseline.noticing) / members.clip(1) if len(baseline.noticing) else baseline.noticing
        return baseline._replace(
            first_rack=first,
            racks=summed(baseline.racks),
            hosts=summed(baseline.hosts),
            silent_nics=own(baseline.silent_nics),
            unheard_nics=own(baseline.unheard_nics),
            noticing=noticing.astype(np.float32),
            were_mute=summed(baseline.were_mute) if baseline.were_mute.any() else baseline.were_mute[:0],
            is_others=members == 0 if len(baseline.is_others) else baseline.is_others,
        )


@kernel
def _fold_counts(node_of, nodes, keys, counts):
    """The counts in a cell's numbers. Each node has so many `keys` in a row."""
    row_of, found, filled = np.zeros(nodes * keys, np.int32), np.zeros(len(counts), COUNT), 0
    for count in counts:
        node, rest = divmod(signed(count["key"]), keys)
        key = node_of[node] * keys + rest
        if not row_of[key]:
            found[filled]["key"], row_of[key], filled = key, filled + 1, filled + 1
        found[row_of[key] - 1]["probes"] += count["probes"]
    return found[:filled]
