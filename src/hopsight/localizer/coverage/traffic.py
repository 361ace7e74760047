"""When each link and host port was last seen to carry traffic. No alert reads this: it is for `api/repair/parts.py`."""

import numpy as np

from hopsight.base.records import PORT_MEMORY_S
from hopsight.base.sightings import STOPPED, WENT_DOWN, WENT_UP, Rows, age_codes
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.tuning import SILENT_S
from hopsight.plan.rounds import SEGMENT, SWITCHES, segment
from hopsight.topology.graph import LOWER, ports_of
from hopsight.topology.routes import DETOUR_VISITS

DETOUR_RATE = 5  # chosen: a second, from each switch below. One gets through well within the 3 s that make a switch off


class Traffic:
    def __init__(self, evidence: Evidence) -> None:
        self._evidence, graph, fabric = evidence, evidence.site.graph, evidence.site.fabric
        self._routed_at = np.full(len(graph.peer), -np.inf)  # by the port that the probe left by
        self._uplinks = np.flatnonzero((graph.peer < graph.owner) & (graph.owner < len(fabric)))
        switches = np.arange(len(fabric) + 1)
        self._link_rows = Rows(
            fabric.address[graph.peer[self._uplinks]], graph.owner[self._uplinks].searchsorted(switches)
        )
        self._port_rows = Rows(fabric.nic_address, fabric.nic_switch.searchsorted(switches))

    def add(self, carried: np.ndarray, sent_at: float) -> None:
        carried = carried[(carried >= 0) & (carried < len(self._routed_at))]
        self._routed_at[carried] = np.maximum(self._routed_at[carried], sent_at)

    def of_links(self, now: float) -> np.ndarray:
        """A view's `link_sightings`. With no host below a link, loopbacks are all the traffic that it can have."""
        graph, links, up = self._evidence.site.graph, self._evidence.links, self._uplinks
        ways = np.array([graph.far_port[up], up])
        routed_at, looped_at = self._routed_at[ways], links.table["passed_at"][ways]
        passed_at = np.maximum(routed_at, np.where(looped_at > 0, looped_at, -np.inf))
        carried_at = np.where(links.is_hostless[graph.owner[up]], passed_at, routed_at).max(axis=0)
        went_down, went_up = passed_at > now - PORT_MEMORY_S
        is_stopped = np.isin(links.table["state"][up], (State.blocked, State.shut)) & (carried_at < now - SILENT_S)
        ages = np.where(is_stopped & self._evidence.can_loop[graph.owner[up]], STOPPED, age_codes(now - carried_at))
        return self._link_rows.packed(ages | WENT_DOWN * went_down | WENT_UP * went_up)

    def of_ports(self, now: float) -> np.ndarray:
        """A view's `port_sightings`."""
        return self._port_rows.packed(age_codes(now - self._routed_at[self._evidence.site.graph.nic_port]))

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
