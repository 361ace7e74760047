"""Which switch took the full-size probes that vanish whole near the top, where no copy shows their next hop.

Loopbacks have shrunk by then, and may pass a switch whose MTU is a few bytes short. Routing spreads probes over the
switches that could come next. If one of those copies small probes and no full-size one, while about one switch's share
of those is being lost, then they were sent its way.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import CORRUPTED, DEAD_FLOW, LARGE, SILENT_HOST, SORTS, UNMARKED
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.places import RUNS, WAY
from hopsight.localizer.evidence.uplinks import count_at
from hopsight.localizer.tuning import ALERT_ODDS, ENOUGH, RECENT_S, SILENT_S, TINY_SHARE
from hopsight.topology.graph import DOWN, LOWER, NONE, UPPER, ports_of

LOST, BY_OTHERS, SMALL, SMALL_BY_OTHERS = range(4)


@dataclass
class Spell:
    """Of such losses, with no long gap between them."""

    peers: np.ndarray  # the switches that could come next
    since: float
    lost_at: float
    runs: np.ndarray  # by the columns above and peer: the marked runs since that one last copied a full-size probe
    recent: np.ndarray  # by size and peer: the routed runs that it had lately copied, at the last review
    unexplained: float = 0.0  # rows, by any known fault, or by one that takes small probes too
    taker: int = NONE
    named: float = 0.0  # the runs that have been counted at that one since the last review, though it copied none


class FullSizeLosses:
    def __init__(self, known: Known, in_view: np.ndarray, switches: int, now: float) -> None:
        self._known, self._places, self._in_view, self._switches = known, known.places, in_view, switches
        self._spells, self._reviewed_at = dict[int, Spell](), now  # by the layer of links that they were to cross

    def name(self, losses: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with that switch as their next hop."""
        known, graph = self._known, self._places.graph
        which, nodes = _find_vanished(losses, self._switches)
        for node in {*nodes.tolist()}:
            layer, those = int(self._places.of_layer[node, LOWER, 1]), which[nodes == node]
            if not (spell := self._spells.get(layer)):
                peers = np.unique(graph.peer[ports_of(graph, node, LOWER)])
                runs = np.zeros((SMALL_BY_OTHERS + 1, len(peers)))
                spell = self._spells[layer] = Spell(peers, now, now, runs, self._recent(peers, self._reviewed_at))
            is_large = losses["large"][those] > 0
            those, of_any_size = those[is_large], np.count_nonzero(~is_large) / TINY_SHARE
            marked = losses[those[losses["flags"][those] & UNMARKED == 0]]
            spell.runs[LOST] += marked["runs"].sum()
            is_explained = known.faults["rate"][node] or known.faults["rate"][spell.peers].any()
            is_explained = is_explained or known.beside[spell.peers, LOWER].any()
            spell.lost_at = now
            spell.unexplained = 0 if is_explained else max(spell.unexplained + len(those) - of_any_size, 0)
            if spell.taker in graph.peer[ports_of(graph, node, LOWER)]:
                losses, spell.named = losses.copy(), spell.named + float(marked["runs"].sum())
                losses["path"][those, (losses["last"][those] >> 1) + 1] = spell.taker
                count_at(self._places, self._in_view, spell.taker, UPPER, marked, now)
        return losses

    def _recent(self, peers: np.ndarray, now: float) -> np.ndarray:
        runs = RECENT_S * self._places.rates(self._places.first[peers] + WAY + DOWN, now)[..., RUNS]
        return np.array([runs[:, size::SORTS].sum(axis=1) for size in (0, LARGE)])

    def review(self, now: float) -> None:
        fade, self._reviewed_at = math.exp((self._reviewed_at - now) / RECENT_S), now
        self._spells = {layer: spell for layer, spell in self._spells.items() if now - spell.lost_at < SILENT_S}
        for spell in self._spells.values():
            before, spell.recent = spell.recent, self._recent(spell.peers, now)
            small, large = (spell.recent - fade * before).clip(0)
            large -= (spell.peers == spell.taker) * spell.named
            spell.named = 0
            spell.runs[BY_OTHERS:] += large.sum() - large, small, small.sum() - small
            spell.runs[:, large > 1 / 4] = 0
            lost, by_others, small, small_by_others = spell.runs
            due = by_others * small / (small_by_others + 1)
            found = spell.peers[(np.minimum(due, small) > ALERT_ODDS) & (due / 2 < lost) & (lost < 2 * due)]
            spell.taker = int(found[0]) if len(found) == 1 and self._passes_loopbacks(found[0], spell.since) else NONE

    def _passes_loopbacks(self, node: int, since: float) -> bool:
        """Where they die too, they show the switch without any count."""
        graph = self._places.graph
        links = self._known.links[graph.far_port[ports_of(graph, node, UPPER)]]
        return bool(links["passed_at"].max() > since > links["dead_at"].max())

    def in_doubt(self, now: float) -> Iterator[int]:
        """The switches that may be taking many, for all that is known."""
        for spell in self._spells.values():
            if now - spell.since > SILENT_S and spell.unexplained > ENOUGH:
                yield from spell.peers.tolist() if spell.taker == NONE else [spell.taker]


@kernel
def _find_vanished(losses, switches):
    """The routed runs that were lost whole above the leaves, with no next hop; and the node that each left."""
    nodes = np.full(len(losses), NONE)
    for number, loss in enumerate(losses):
        hop, flags = loss["last"] >> 1, loss["flags"]
        is_placed = not flags & (UNMARKED | CORRUPTED | SILENT_HOST) or flags == UNMARKED | DEAD_FLOW
        is_whole = loss["nic"] >= 0 and loss["together"] == loss["arrived"]
        if is_placed and is_whole and hop < signed(loss["outward_hops"]) - 2 and loss["path"][hop + 1] == NONE:
            nodes[number] = loss["path"][hop] if hop >= 0 else switches + signed(loss["prober"])
    which = np.flatnonzero(nodes != NONE)
    return which, nodes[which]
