"""Sound gear that passes nothing: shut links, switches that are off, and switches that end no IP-in-IP."""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Reason
from hopsight.localizer.coverage.notices.check import Finding, Rival
from hopsight.localizer.coverage.notices.gear import NO_DECAP, OUT_OF_SERVICE, SHUT
from hopsight.localizer.coverage.notices.spans import spans
from hopsight.localizer.experiments.design import NEW_BLOCK_S
from hopsight.localizer.experiments.gear import LOUD, SILENT_S
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import LOWER, UPPER, ports_of

BLOCKED_S = 2 * NEW_BLOCK_S  # derived: by then routed probes would have shown it dead, and a trial would have named it


class SoundGear:
    def __init__(self, watch: Watch, reasons: np.ndarray, rival_at: np.ndarray) -> None:
        self._site, self._gear, self._reasons, self._rival_at = watch.site, watch.gear, reasons, rival_at

    def find(self, now: float) -> Iterator[Finding]:
        for node in np.flatnonzero(self._reasons == Reason.maintenance).tolist():
            yield Finding("maintenance", node, Reason.maintenance.sentence)
        for node in np.flatnonzero(self._reasons == Reason.out_of_service).tolist():
            yield Finding("out_of_service", node, OUT_OF_SERVICE)
        ports = self._long_blocked(now)
        for node in self._without_decap(ports, now).tolist():
            yield Finding("decap_limited", node, NO_DECAP)
        for upper, lower in self._shut_links(ports, now).T.tolist():
            yield Finding("link_shut", upper, SHUT.format(self._site.name_of(lower)), lower)

    def refutes(self, finding: Finding, now: float) -> bool:
        gear, graph, node = self._gear, self._site.graph, finding.node
        if finding.kind == "link_shut":
            port = next(port for port in ports_of(graph, node) if graph.peer[port] == finding.peer)
            links = gear.links[[port, graph.far_port[port]]]
            is_faulty = links["is_dead"].any() or self._rival_at[Rival.heavy_loss, [node, finding.peer]].max() == now
            return bool(np.isinf(links["blocked_at"]).all() or is_faulty)
        if finding.kind == "decap_limited":
            return bool(now - gear.nodes["looped_at"][node] < SILENT_S)
        is_heard = now - gear.nodes["copied_at"][node] < SILENT_S
        return bool(is_heard or self._reasons[node] in (Reason.maintenance, Reason.alert_open))

    def _long_blocked(self, now: float) -> np.ndarray:
        """The ports between switches by which no loopback leaves, though no routed probe is seen to die there."""
        gear, graph = self._gear, self._site.graph
        ports = np.flatnonzero(now - gear.links["blocked_at"] > BLOCKED_S)
        ports = ports[np.maximum(graph.owner[ports], graph.peer[ports]) < gear.switches]
        links = gear.links[[ports, graph.far_port[ports]]]
        return np.asarray(ports[~(links["is_dead"] | (links["loss"] > 0) | (links["routed_deaths"] > 1)).any(axis=0)])

    def _latest(self, nodes: np.ndarray, event: str, side: int, inwards: bool = False) -> np.ndarray:
        """For each switch, the last such event on any link of that side that leaves it, or enters it."""
        graph = self._site.graph
        if not len(nodes):
            return np.zeros(0)
        ports, firsts = spans(graph.sides[2 * nodes + side], graph.sides[2 * nodes + side + 1])
        return np.asarray(
            np.maximum.reduceat(self._gear.links[event][graph.far_port[ports] if inwards else ports], firsts)
        )

    def _without_decap(self, ports: np.ndarray, now: float) -> np.ndarray:
        """Loopbacks get to it and never leave, while routed probes pass it both ways."""
        gear, nodes = self._gear, np.unique(self._site.graph.owner[ports])
        state = gear.nodes[nodes]
        since = np.maximum(state["looped_at"], now - BLOCKED_S) + SILENT_S
        is_so = (now - state["routed_at"] < SILENT_S) & (state["loss"] < LOUD) & ~state["is_mute"]
        is_so &= self._latest(nodes, "looped_at", UPPER, inwards=True) > since
        is_so &= self._latest(nodes, "routed_at", UPPER) > since
        is_so &= (self._latest(nodes, "routed_at", LOWER) > since) | (nodes >= gear.first_tor)
        return np.asarray(nodes[is_so])

    def _shut_links(self, ports: np.ndarray, now: float) -> np.ndarray:
        """Their upper ends, and their lower ends. Loopbacks leave the one and get to the other by other links, which a
        policer or a dead switch would not allow; and no routed probe has crossed it since loopbacks stopped."""
        gear, graph = self._gear, self._site.graph
        ends, links = np.array([graph.owner[ports], graph.peer[ports]]), gear.links[[ports, graph.far_port[ports]]]
        since = np.maximum(gear.links["blocked_at"][ports], self._rival_at[Rival.heavy_loss][ends].max(axis=0))
        is_shut = (links["routed_at"] < since + NEW_BLOCK_S).all(axis=0) & (now - since > BLOCKED_S)
        looped_at = gear.nodes["looped_at"][ends]
        looped_at[1] = np.maximum(looped_at[1], self._latest(ends[1], "looped_at", UPPER, inwards=True))
        return np.sort(ends[:, is_shut & (now - looped_at < SILENT_S).all(axis=0)], axis=0)
