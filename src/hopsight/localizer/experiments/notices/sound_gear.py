"""Sound gear that passes nothing: shut links, switches that are off, and switches that end no IP-in-IP."""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Reason
from hopsight.localizer.coverage.notices.check import Finding, Rival
from hopsight.localizer.coverage.notices.gear import NO_DECAP, OUT_OF_SERVICE, SHUT
from hopsight.localizer.experiments.design import NEW_BLOCK_S
from hopsight.localizer.experiments.gear import LOUD, SILENT_S
from hopsight.localizer.experiments.watch import Watch
from hopsight.topology.graph import NONE, ports_of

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

    def _without_decap(self, ports: np.ndarray, now: float) -> np.ndarray:
        """Loopbacks get to it and never leave, while routed probes pass it."""
        gear, graph = self._gear, self._site.graph
        nodes = np.unique(graph.owner[ports])
        state, reached_at = gear.nodes[nodes], np.full(len(gear.nodes), -np.inf)
        if len(nodes):
            ways_in = np.flatnonzero((graph.far_port != NONE) & np.isfinite(gear.links["looped_at"]))
            np.maximum.at(reached_at, graph.peer[ways_in], gear.links["looped_at"][ways_in])
        is_passed = (now - state["routed_at"] < SILENT_S) & (state["loss"] < LOUD) & ~state["is_mute"]
        return np.asarray(
            nodes[is_passed & (reached_at[nodes] > np.maximum(state["looped_at"], now - BLOCKED_S) + SILENT_S)]
        )

    def _shut_links(self, ports: np.ndarray, now: float) -> np.ndarray:
        """Their upper ends, and their lower ends. Both pass loopbacks on other links, which a policer or a dead switch
        would not; and no routed probe has crossed it since loopbacks stopped."""
        gear, graph = self._gear, self._site.graph
        ends, links = np.array([graph.owner[ports], graph.peer[ports]]), gear.links[[ports, graph.far_port[ports]]]
        since = np.maximum(gear.links["blocked_at"][ports], self._rival_at[Rival.heavy_loss][ends].max(axis=0))
        is_shut = (links["routed_at"] < since + NEW_BLOCK_S).all(axis=0) & (now - since > BLOCKED_S)
        is_shut &= (now - gear.nodes["looped_at"][ends] < SILENT_S).all(axis=0)
        return np.sort(ends[:, is_shut], axis=0)
