"""A finding in the words of an alert, and back again."""

import time
from functools import lru_cache
from typing import Literal

import numpy as np

from hopsight.localizer.decide import Finding
from hopsight.localizer.exposure import LEAVING
from hopsight.localizer.hypotheses import (
    ALL_WAYS,
    ANY,
    CHIP,
    DOWNWARDS,
    EAST_WEST,
    FROM_ABOVE,
    FROM_BELOW,
    HYPOTHESIS,
    PORT,
    UPWARDS,
    WHOLE,
)
from hopsight.localizer.observations import INSIDE, Network
from hopsight.messages import SCATTERED, TAIL
from hopsight.records import AlertEvent, Evidence, Kind, Loss
from hopsight.site import Site
from hopsight.topology.graph import NONE, ports_of, side_of

Direction = Literal["down", "up", "across", "any"]
DIRECTIONS: dict[int, Direction] = {
    FROM_ABOVE: "down",
    DOWNWARDS: "down",
    FROM_BELOW: "up",
    UPWARDS: "up",
    EAST_WEST: "across",
}
SIGNATURE = ["place", "ways", "stage"]


class Statements:
    def __init__(self, site: Site, net: Network) -> None:
        self._site, self._net = site, net
        self._servers_below = lru_cache(maxsize=None)(self._count_servers)

    def _count_servers(self, node: int) -> int:
        fabric = self._site.fabric
        if node >= self._site.nodes:
            return 1
        if node >= fabric.first_tor:
            is_below = fabric.nic_switch == node
        else:
            is_below = np.unpackbits(self._net.ancestors[node].view(np.uint8), bitorder="little")[fabric.nic_switch]
        return len({fabric.nic_host[nic] for nic in np.flatnonzero(is_below).tolist()})

    def event(self, finding: Finding, kind: Kind) -> AlertEvent:
        site, graph, fit = self._site, self._site.graph, finding.hypothesis[0]
        node, port = int(fit["node"]), int(fit["value"]) if fit["part"] == PORT else NONE
        event = AlertEvent(
            switch=site.name_of(node),
            seq=0,
            state="firing",
            kind=kind,
            severity="critical" if finding.is_critical else "warning",
            at=time.time(),
            chip=int(fit["value"]) if fit["part"] == CHIP else None,
            servers_affected=self._servers_below(node),
            traffic_class=None if fit["traffic"] == ANY else list(site.probing.classes)[fit["traffic"]],
            large_packets=bool(fit["large"]),
            congestion_ruled_out=bool((finding.listed["flags"] & (SCATTERED | TAIL)).any()),
            direction=DIRECTIONS.get(int(fit["ways"]), "any"),
            loss=_loss(fit),
            evidence=[self._evidence(seen, hop, node) for seen, hop in zip(finding.listed, finding.hops, strict=True)],
            signature=list(fit[SIGNATURE].item()),
        )
        if port != NONE:
            peer, side, listed = int(graph.peer[port]), side_of(graph, port), int(site.listed[port])
            event.peer, event.direction = site.name_of(peer), "down" if side == (fit["stage"] == LEAVING) else "up"
            event.interface = site.fabric.port_name[listed] or f"port {listed - site.fabric.port_start[node]}"
            event.servers_affected = self._servers_below(peer if side else node)
        event.ruled_out = self._ruled_out(finding, event)
        return event

    def _ruled_out(self, finding: Finding, event: AlertEvent) -> list[str]:
        """Each is a cause, a colon and why not."""
        reasons = ["busy or silent hosts: these probes were harmed at a hop boundary, not at a host"]
        if event.kind == "loss":
            reasons.append("lost mirror copies: its mirror loses too few to explain this")
            reasons.append("background loss: it loses far more than a sound switch does")
        rivals = (self._site.name_of(other) for other in finding.ruled_out if other < len(self._site.fabric))
        if names := sorted(set(rivals) - {event.peer or ""}):
            reasons.append(f"its neighbours {', '.join(names)}: faults there fit the evidence far worse")
        return reasons

    def _evidence(self, seen: np.void, hop: int, node: int) -> Evidence:
        """`hop` counts the prober as 0, as observations do."""
        path, last, switches = seen["path"]["node"][: seen["hops"]].tolist(), int(seen["last"]), len(self._site.fabric)
        path[hop] = node
        names = [self._site.name_of(each) if 0 <= each < switches else None for each in path]
        seen_at, leaves_for_host = (last >> 1) + 1, seen["nic"] >= 0 and hop == seen["outward_hops"]
        return Evidence(
            probe_id=str(seen["probe_id"]),
            leg="reply" if seen["nic"] >= 0 and hop > seen["outward_hops"] else "probe",
            last_seen=names[seen_at],
            next=names[hop] if hop != seen_at else None if leaves_for_host else names[hop + 1],
            path=names[1:-1],
            last_point=last,
        )

    def hypothesis_of(self, event: AlertEvent) -> np.ndarray:
        """What an alert that another localizer wrote stands for."""
        site, hypothesis = self._site, np.zeros(1, HYPOTHESIS)
        fit, node, classes = hypothesis[0], site.fabric.number[event.switch], list(site.probing.classes)
        ports = [port for port in ports_of(site.graph, node) if site.name_of(site.graph.peer[port]) == event.peer]
        fit["node"], fit["large"], fit["rate"] = node, event.large_packets, event.loss.estimate if event.loss else 1
        fit["place"], fit["ways"], fit["stage"] = event.signature or (INSIDE, ALL_WAYS, 0)
        fit["part"], fit["value"] = (
            (PORT, ports[0]) if ports else (WHOLE, 0) if event.chip is None else (CHIP, event.chip)
        )
        fit["traffic"] = classes.index(event.traffic_class) if event.traffic_class in classes else ANY
        fit["probes"], fit["events"] = 4, 1  # it may come in outages
        return hypothesis


def _loss(fit: np.void) -> Loss:
    """Probes that were lost together say no more about the rate than one."""
    interval = Loss.measured(fit["events"], fit["exposure"] * fit["events"] / fit["probes"])
    return interval.model_copy(update={"lost": round(fit["probes"]), "of": round(fit["exposure"])})
