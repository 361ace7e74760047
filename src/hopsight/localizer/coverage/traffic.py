"""When each link and host port was last seen to carry traffic. No alert reads this: it is for `repair/parts.py`."""

import math

import numpy as np

from hopsight.base.jit import hot
from hopsight.base.records import PORT_MEMORY_S
from hopsight.base.sightings import STOPPED, UNCOPIED, WENT_DOWN, WENT_UP, LinkRows, Rows, age_codes
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.tuning import LEAST_EVENTS, RECENT_S, SILENT_S, SMALL_SHARE
from hopsight.plan.rounds import SEGMENT, SWITCHES, segment
from hopsight.topology.graph import LOWER, are_uplinks, ports_of
from hopsight.topology.routes import DETOUR_VISITS

DETOUR_RATE = 5  # chosen: a second, from each switch below. One gets through well within the 3 s that make a switch off


class Traffic:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, graph, fabric = evidence, evidence.site.graph, evidence.site.fabric
        self.routed_at = np.full(len(graph.peer), -np.inf)  # by the port that the probe left by
        self._uplinks = np.flatnonzero(are_uplinks(graph) & (graph.owner < len(fabric)))
        self._runs = np.zeros((2, len(graph.peer)), np.float32)  # fading: as listed in `carried`, and in `uncopied`
        self._may_forward, switches = np.zeros(evidence.site.nodes, bool), np.arange(len(fabric) + 1)
        ports = np.append(self._uplinks, graph.far_port[evidence.side_links.ports])
        self._link_rows = LinkRows(graph.owner[ports], fabric.address[graph.peer[ports]], len(fabric))
        self._port_rows = Rows(fabric.nic_address, fabric.nic_switch.searchsorted(switches))

    def add(self, carried: np.ndarray, uncopied: np.ndarray, sent_at: float) -> None:
        _add(carried, uncopied, float(sent_at), self.routed_at, self._runs)

    def fade(self) -> None:
        """Fades the counts. Call it once in each RECENT_S."""
        self._runs *= math.exp(-2 * RECENT_S / SILENT_S)

    def may_forward_uncopied(self, now: float) -> np.ndarray:
        """For each node, whether it sends no copies while its share of the routed probes, or a fair part of that,
        passes its tier with none. If several are silent there, any of them may be the one. Once that is so, it takes
        probes that go round it to show otherwise, and not just a lack of news."""
        graph, up, nodes = self._evidence.site.graph, self._uplinks, self._evidence.site.nodes
        is_silent = ~self._evidence.mirrors.is_heard(now)
        uncopied = np.bincount(graph.peer[up], self._runs[1, up], nodes) * is_silent
        if uncopied.max() < LEAST_EVENTS and not self._may_forward.any():
            return self._may_forward
        lower, copied = graph.owner[up], self._runs[0, up] + self._runs[0, graph.far_port[up]]
        each = np.bincount(lower, copied)[lower] / np.bincount(lower)[lower]
        is_fair_part = uncopied > SMALL_SHARE * np.bincount(graph.peer[up], each, nodes)
        self._may_forward = is_fair_part & (self._may_forward | (uncopied >= LEAST_EVENTS))
        return self._may_forward

    def of_links(self, side_links_at: np.ndarray, now: float) -> np.ndarray:
        """A view's `link_sightings`. With no host below a link, loopbacks are all the traffic that it can have. No
        alert comes if they die there, so its age is that of its older direction. `side_links_at` is when each side link
        was last shown to be sound."""
        graph, links, up = self._evidence.site.graph, self._evidence.links, self._uplinks
        ways = np.array([graph.far_port[up], up])
        routed_at, looped_at = self.routed_at[ways], links.table["passed_at"][ways]
        passed_at = np.maximum(routed_at, np.where(looped_at > 0, looped_at, -np.inf))
        is_hostless = links.is_hostless[graph.owner[up]]
        crossed_at = np.where(is_hostless, passed_at, routed_at).max(axis=0)
        carried_at = np.where(is_hostless, passed_at.min(axis=0), crossed_at)
        went_down, went_up = passed_at > now - PORT_MEMORY_S
        is_stopped = np.isin(links.table["state"][up], (State.blocked, State.shut)) & (crossed_at < now - SILENT_S)
        ages = np.where(is_stopped & self._evidence.can_loop[graph.owner[up]], STOPPED, age_codes(now - carried_at))
        ages[self.may_forward_uncopied(now)[graph.peer[up]]] = UNCOPIED
        side = self._evidence.side_links
        passed_at = np.maximum(
            side.passed_at, links.table["passed_at"][[side.ports, graph.far_port[side.ports]]].min(0)
        )
        sideways = age_codes(now - side_links_at) | (WENT_DOWN | WENT_UP) * (passed_at > max(now - PORT_MEMORY_S, 0))
        return self._link_rows.packed(np.append(ages | WENT_DOWN * went_down | WENT_UP * went_up, sideways))

    def of_ports(self, now: float) -> np.ndarray:
        return self._port_rows.packed(age_codes(now - self.routed_at[self._evidence.site.graph.nic_port]))

    def detours(self, alerted: list[int]) -> np.ndarray:
        """Loopbacks, as SEGMENT, from below through each alerted switch that nothing reaches from above. Without them
        it would pass for switched off, and its alert for mitigated, while it still joins the switches below it."""
        evidence, graph, rows = self._evidence, self._evidence.site.graph, []
        for node in alerted:
            if node in evidence.unreachable and node < evidence.site.fabric.first_tor:
                ports = [port for port in ports_of(graph, node, LOWER) if evidence.can_loop[graph.peer[port]]]
                for start, via in zip(ports, ports[1:] + ports[:1], strict=True):
                    rows.append(segment(SWITCHES, graph.peer[start], DETOUR_RATE, visits=DETOUR_VISITS, via=via))
        return np.array(rows, SEGMENT)


@hot
def _add(carried, uncopied, sent_at, routed_at, runs):
    for port in carried:
        if 0 <= port < len(routed_at):
            routed_at[port], runs[0, port] = max(routed_at[port], sent_at), runs[0, port] + 1
    for port in uncopied:
        if 0 <= port < len(routed_at):
            runs[1, port] += 1
