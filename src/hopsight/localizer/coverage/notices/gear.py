"""Sound gear that passes nothing: shut links, switches that are off, and switches that end no IP-in-IP."""

from collections.abc import Iterator

import numpy as np

from hopsight.base.records import Reason
from hopsight.localizer.coverage.notices.check import Finding, Rival
from hopsight.localizer.coverage.notices.spans import spans
from hopsight.localizer.evidence.baseline import MUTE_SHARE
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.tuning import ACTIVE_S, SHUT_S, SILENT_S
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards, ports_of

LEAST_TRIES = 8  # chosen: reviews in which loopbacks died on a link. A prober that is short of CPU sheds those tests
NEARLY_ALL = 0.75  # chosen: a fault that drops this share may spare only the smallest packets, and so no loopback
OFF_OR_CUT_OFF = "probes are routed round it: it is off, or all of its links towards the probers are shut"
NO_DECAP = "it does not end IP-in-IP, so its east-west traffic is untested"
NO_DECAP_OR_LOSS = "no loopback leaves it. No host is below it, so it may end no IP-in-IP, or drop everything"
SHUT = "its link to {} is shut, and routing goes round it"
OFF_OR_DEAD = "no probe gets to it. No host is below it, so it may be off or dead"
SHUT_OR_DEAD = "no probe gets over its link to {}. No host is behind that link, so it may be shut or dead"
SIDE_SHUT_OR_DEAD = "no probe gets over its link to {}. No routed probe takes that link, so it may be shut or dead"


class Gear:
    def __init__(self, evidence: Evidence, rival_at: np.ndarray, reasons: np.ndarray, routed_at: np.ndarray) -> None:
        """`routed_at` is as in `Traffic`."""
        self._routed_at = routed_at
        self._site, self._evidence, self._rival_at, self._reasons = evidence.site, evidence, rival_at, reasons

    def find(self, now: float) -> Iterator[Finding]:
        """The findings about switches in maintenance, shut links and missing IP-in-IP. With no host below a switch, no
        routed probe tells sound gear from faulty, so it is only `unreachable`."""
        is_hostless = self._evidence.links.is_hostless
        for node in np.flatnonzero(self._reasons == Reason.maintenance).tolist():
            yield Finding("maintenance", node, Reason.maintenance.sentence)
        for node in np.flatnonzero(self._reasons == Reason.unreachable).tolist():
            yield Finding("unreachable", node, OFF_OR_DEAD if is_hostless[node] else OFF_OR_CUT_OFF)
        for node in self._without_decap(now).tolist():
            text, kind = (NO_DECAP_OR_LOSS, "unreachable") if is_hostless[node] else (NO_DECAP, "")
            yield Finding("decap_limited", node, text, told_as=kind)
        for upper, lower in self._shut_links(now).T.tolist():
            text, kind = (SHUT_OR_DEAD, "unreachable") if is_hostless[lower] else (SHUT, "")
            if self._site.graph.level[upper] == self._site.graph.level[lower]:
                text, kind = SIDE_SHUT_OR_DEAD, "unreachable"
            yield Finding("link_shut", upper, text.format(self._site.name_of(lower)), lower, told_as=kind)

    def refutes(self, finding: Finding, now: float) -> bool:
        """Whether the evidence ends that finding. A shut link's notice ends when something crosses it, or another fault
        explains why nothing does."""
        evidence, graph, node = self._evidence, self._site.graph, finding.node
        if finding.kind == "link_shut":
            port = port_towards(graph, node, LOWER, finding.peer)
            ports, ends = [port, graph.far_port[port]], [node, finding.peer]
            links, faults = evidence.links.table[ports], evidence.known.faults[ends]
            passed_at = np.maximum(links["passed_at"], self._routed_at[ports])
            has_carried = (
                passed_at.min() if evidence.links.is_hostless[finding.peer] else passed_at.max()
            ) > now - SILENT_S
            is_failing = (self._rival_at[Rival.heavy_loss, ends] == now) & ~np.isin(faults["port"], ports)
            return bool(has_carried or State.dead in links["state"] or is_failing.any())
        if finding.kind == "decap_limited":
            is_told_twice = finding.told_as and self._reasons[node] == Reason.unreachable
            return bool(is_told_twice or self._latest(np.array([node]), "passed_at")[0] > now - SILENT_S)
        return bool(evidence.mirrors.is_heard(now, node)) or self._reasons[node] in (
            Reason.maintenance,
            Reason.alert_open,
        )

    def _latest(self, nodes: np.ndarray, event: str, inwards: bool = False) -> np.ndarray:
        """For each switch, the last such event on any link that leaves it, or enters it. Hosts' ports do not count."""
        graph, (each, which) = self._site.graph, np.unique(nodes, return_inverse=True)
        ports, firsts = spans(graph.sides[2 * each], graph.sides[2 * each + 2])
        times = self._evidence.links.table[event][graph.far_port[ports] if inwards else ports]
        return np.maximum.reduceat(np.where(graph.far_port[ports] != NONE, times, 0), firsts)[which]

    def _without_decap(self, now: float) -> np.ndarray:
        """The switches that seem to end no IP-in-IP. Loopbacks must be seen to reach the switch, since those that die
        above say nothing of it; and routed probes must pass it. A neighbour must show that it would have taken them
        on."""
        evidence, fabric, graph = self._evidence, self._site.fabric, self._site.graph
        # A top switch's link to one of the probers may get too few loopbacks to read as shut. Those below it will do.
        refusing = (node for node in evidence.refusing if node < len(fabric))
        nodes = np.array(sorted({*refusing, *evidence.closed_tops, *self._closed_tops()}), int)
        if not len(nodes):
            return nodes
        is_mute = evidence.baselines.is_short_of_replies(MUTE_SHARE) & ~evidence.baselines.has_late_replies()
        is_mute = np.append(np.zeros(fabric.first_tor, bool), is_mute)
        shown_at, passed_at, dead_at = (self._latest(nodes, event) for event in ("shown_at", "passed_at", "dead_at"))
        faults = evidence.known.faults[nodes]
        is_faulty = (faults["rate"] > NEARLY_ALL) & (faults["port"] == NONE) & (passed_at > 0)
        is_shown = (shown_at > now - ACTIVE_S) & ~is_mute[nodes] & evidence.mirrors.is_heard(now)[nodes]
        is_witness = evidence.mirrors.is_heard(now) | (graph.level < 0)
        is_shown &= [is_witness[graph.peer[ports_of(graph, node, UPPER)]].any() for node in nodes]
        # Replies that are late, or that are fading from the counts, may be of probes from before the loopbacks stopped.
        is_shown &= (evidence.mirrors.passed_at[nodes] > passed_at + 2 * SHUT_S) | evidence.links.is_hostless[nodes]
        return nodes[is_shown & ~is_faulty & (np.maximum(passed_at, dead_at + SILENT_S) < now - SILENT_S)]

    def _closed_tops(self) -> list[int]:
        """The top switches whose links downwards all read as shut."""
        graph, links = self._site.graph, self._evidence.links
        tops = {node for node in graph.owner[links.having(State.shut)].tolist() if graph.level[node] == 0}
        return [top for top in tops if (links.table["state"][ports_of(graph, top, LOWER)] == State.shut).all()]

    def _shut_links(self, now: float) -> np.ndarray:
        """The upper and the lower ends of the links that are shut. Loopbacks must keep dying on the link while they
        pass the other links of both its ends, which a policer at either would stop too. A link with no host below it
        gets no alert if it is dead, so there one direction is enough."""
        evidence, graph, rival_at = self._evidence, self._site.graph, self._rival_at
        ports = evidence.links.having(State.shut)
        ports = ports[np.maximum(graph.owner[ports], graph.peer[ports]) < len(self._site.fabric)]
        ends, link = np.array([graph.owner[ports], graph.peer[ports]]), evidence.links.table[ports]
        if not len(ports):
            return ends
        back, (nodes, peers) = evidence.links.table[graph.far_port[ports]], ends
        # The links of a switch that was dead are not all tried again in the moment of its return.
        hindered_at = (
            rival_at[Rival.no_decap, nodes],
            rival_at[Rival.out_of_reach, peers],
            *rival_at[Rival.heavy_loss, ends],
        )
        is_hostless = evidence.links.is_hostless[ends.max(axis=0)]
        since = np.max([link["died_at"], np.where(is_hostless, 0, back["passed_at"]), *hindered_at], axis=0)
        is_policed = now - evidence.policers.policed_at[LOOPBACKS, nodes] < 2 * ACTIVE_S
        is_shut = link["shown_at"] > np.maximum(since + SILENT_S * (1 + is_policed), now - ACTIVE_S)
        is_shut &= self._routed_at[[ports, graph.far_port[ports]]].max(axis=0) < now - SILENT_S
        is_shut &= evidence.links.tries[ports] >= LEAST_TRIES
        is_shut &= np.maximum(link["dead_at"], back["dead_at"]) <= now - 2 * ACTIVE_S
        ends, since = ends[:, is_shut], since[is_shut]
        others_at = np.minimum(self._latest(ends[0], "passed_at"), self._latest(ends[1], "passed_at", inwards=True))
        return np.sort(ends[:, others_at > since + SHUT_S], axis=0)
