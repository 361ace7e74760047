"""Which switch took the full-size probes that vanish whole near the top, where no copy shows their next hop.

Loopbacks have shrunk by then, and may pass a switch whose MTU is a few bytes short. Routing spreads probes over the
switches that could come next. If one of those copies small probes and no full-size one, while about one switch's share
of those is being lost, then they were sent its way. The same holds for one link, which still carries replies.
"""

import math
from collections.abc import Iterator

import numpy as np

from hopsight.cluster.messages import LARGE, SILENT_HOST, SORTS
from hopsight.localizer.evidence.known import Known
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.places import ENTERING, LEAVING, RUNS, WAY, Places
from hopsight.localizer.evidence.unnamed import find_unnamed, go_round, name_next_hop
from hopsight.localizer.tuning import ALERT_ODDS, ENOUGH, LARGE_SHARE, RECENT_S, SILENT_S, SMALL_SHARE, TINY_SHARE
from hopsight.topology.graph import DOWN, LOWER, NONE, UPPER, ports_of

LOST, BY_OTHERS, SMALL, SMALL_BY_OTHERS = COLUMNS = range(4)
NAMED_MARGIN = 1.1  # derived: counts are faded in steps, and so are up to a sixteenth out


class Spell:
    """A stretch of time in which full-size probes keep vanishing in one place, with no long gap."""

    def __init__(self, places: Places, peers: np.ndarray, counted: np.ndarray, now: float) -> None:
        """For each of the `peers` that could come next, `counted` has the places of its small and full-size probes."""
        self._places, self.peers, self._counted = places, peers, counted
        self.since = self.lost_at = self._reviewed_at = now
        self.runs = np.zeros((len(COLUMNS), len(peers)))  # marked, since each last passed a full-size probe
        self._recent = self._count(now)
        self.unexplained = 0.0  # rows, by any known fault, or by one that takes small probes too
        self.taker = NONE
        self.named = np.zeros(len(peers))  # the runs that were counted there since the last review, though never copied

    def _count(self, now: float) -> np.ndarray:
        runs = RECENT_S * self._places.rates(self._counted, now)[..., RUNS]
        return np.array([runs[size, :, size::SORTS].sum(axis=1) for size in (0, LARGE)])

    def lost_towards(self, peer: int) -> float:
        return float(self.runs[LOST, self.peers == peer].sum())

    def idle_peers(self, now: float) -> dict[int, bool]:
        """Counts what has passed since the last call. Returns the peers that have passed none of many full-size probes,
        and for each whether about as many have been lost."""
        before = self._recent * math.exp((self._reviewed_at - now) / RECENT_S)
        self._recent, self._reviewed_at = self._count(now), now
        small, large = (self._recent - before).clip(0)
        large, self.named[:] = (large - NAMED_MARGIN * self.named).clip(0), 0
        self.runs[BY_OTHERS:] += large.sum() - large, small, small.sum() - small
        self.runs[:, large > SMALL_SHARE] = 0
        lost, by_others, small, small_by_others = self.runs
        due = by_others * small / (small_by_others + 1)
        is_idle, is_its_share = np.minimum(due, small) > ALERT_ODDS, (due / 2 < lost) & (lost < 2 * due)
        return dict(zip(self.peers[is_idle].tolist(), is_its_share[is_idle].tolist(), strict=True))


class FullSizeLosses:
    def __init__(self, known: Known, in_view: np.ndarray, ancestors: np.ndarray, switches: int) -> None:
        self._known, self._places, self._in_view, self._switches = known, known.places, in_view, switches
        self._ancestors = ancestors
        # By the layer of links that they were to cross, counted at each switch, as the census is; and by the node that
        # they had left, counted at each of its ports.
        self._of_layers, self._of_nodes = dict[int, Spell](), dict[int, Spell]()

    def name(self, losses: np.ndarray, now: float) -> np.ndarray:
        """The same losses, with that switch as the next hop of those whose rack lies below it."""
        if not len(found := find_unnamed(losses)):
            return losses
        found = found[found["is_routed"] & (found["to_go"] > 2) & (losses["flags"][found["number"]] & SILENT_HOST == 0)]
        known, is_large = self._known, losses["large"][found["number"]] > 0
        nodes = np.where(
            found["node"] == NONE, self._switches + losses["prober"][found["number"]].astype(int), found["node"]
        )
        for node in {*nodes.tolist()}:
            runs, of_any_size = found[(nodes == node) & is_large], np.count_nonzero((nodes == node) & ~is_large)
            of_layer, own = spells = self._spells(node, now)
            marked = losses["runs"][runs["number"]] * runs["is_marked"]
            for spell in spells:
                spell.runs[LOST] += self._lead_on(spell.peers, runs["tor"]) @ marked.astype(float)
                spell.lost_at = now
            is_explained = known.faults["rate"][[node, *own.peers]].any() or known.beside[own.peers, LOWER].any()
            of_layer.unexplained += len(runs) - of_any_size / TINY_SHARE
            of_layer.unexplained = 0 if is_explained else max(of_layer.unexplained, 0)
            if (taker := own.taker if of_layer.taker == NONE else of_layer.taker) in own.peers:
                is_so = self._lead_on(np.array([taker]), runs["tor"])[0]
                is_so &= ~go_round(known, self._ancestors, taker, runs["tor"])
                losses = name_next_hop(self._places, self._in_view, losses, runs[is_so], taker, UPPER, now)
                of_layer.named[of_layer.peers == taker] += marked[is_so & runs["is_marked"]].sum()
        return losses

    def _lead_on(self, peers: np.ndarray, tors: np.ndarray) -> np.ndarray:
        """For each peer and ToR, whether routing could send that rack's probes that way."""
        uppers, rows = peers[:, None], len(self._ancestors)
        bits = self._ancestors[uppers.clip(max=rows - 1), tors >> 6] >> (tors & 63) & 1
        return np.asarray((uppers == tors) | ((uppers < rows) & (bits > 0)))

    def _spells(self, node: int, now: float) -> tuple[Spell, Spell]:
        places, ports = self._places, ports_of(self._places.graph, node, LOWER)
        layer, peers = int(places.of_layer[node, LOWER, 1]), places.graph.peer[ports]
        if layer not in self._of_layers:
            self._of_layers[layer] = Spell(places, peers, np.tile(places.first[peers] + WAY + DOWN, (2, 1)), now)
        if node not in self._of_nodes:
            self._of_nodes[node] = Spell(places, peers, places.of_port[ports, 0] + [[ENTERING], [LEAVING]], now)
        return self._of_layers[layer], self._of_nodes[node]

    def review(self, now: float) -> None:
        """Decides who takes each spell's losses. A link does only if its far end copies those from other links."""
        for spells in (self._of_layers, self._of_nodes):
            for key, spell in list(spells.items()):
                if now - spell.lost_at > SILENT_S:
                    del spells[key]
                    continue
                idle = [*(is_its_share := spell.idle_peers(now))]
                if spells is self._of_nodes:
                    of_layer = self._spells(key, now)[0]
                    idle = [peer for peer in idle if of_layer.lost_towards(peer) < spell.lost_towards(peer) / 2]
                found, *others = idle or [NONE]
                # A second idle peer may only be unable to copy such probes. The counts are too rough to say which.
                is_shown = found != NONE and not others and is_its_share[found]
                is_shown = is_shown and self._passes_loopbacks(found, spell.since)
                is_shown = is_shown and (spells is self._of_nodes or self._is_lost_from_all_above(found, now))
                spell.taker = found if is_shown else NONE

    def _is_lost_from_all_above(self, node: int, now: float) -> bool:
        """Whether the switches that send it nearly all its probes each lose their share. If not, its mirror may be
        unable to copy such probes, and the losses those of another's link."""
        places, graph = self._places, self._places.graph
        ports = np.array(ports_of(graph, node, UPPER))
        above = graph.peer[ports[self._known.links["state"][graph.far_port[ports]] != State.shut]]
        sent = places.rates(places.first[above] + WAY + DOWN, now)[:, ::SORTS, RUNS].sum(axis=1)
        lost = np.array([self._of_nodes[at].lost_towards(node) if at in self._of_nodes else 0 for at in above.tolist()])
        return bool(sent[lost > TINY_SHARE * lost.max(initial=0)].sum() >= LARGE_SHARE * sent.sum())

    def _passes_loopbacks(self, node: int, since: float) -> bool:
        """Whether loopbacks have been getting to the node. Where they die too, they show it without any count."""
        graph = self._places.graph
        links = self._known.links[graph.far_port[ports_of(graph, node, UPPER)]]
        return bool(links["passed_at"].max() > since > links["dead_at"].max())

    def takers(self) -> list[int]:
        """The switches that have been shown to take the full-size probes of a whole layer."""
        return [spell.taker for spell in self._of_layers.values() if spell.taker != NONE]

    def in_doubt(self, now: float) -> Iterator[int]:
        """The switches that may be taking many, for all that is known."""
        for spell in self._of_layers.values():
            if now - spell.since > SILENT_S and spell.unexplained > ENOUGH:
                yield from spell.peers.tolist() if spell.taker == NONE else [spell.taker]
