"""The switches' port counters for Prometheus, under gnmic's names for OpenConfig.

The lab carries no traffic but probes. So each port is taken to carry PACKETS_PER_S, of which the events that are under
way take their share: a link's loss as FCS errors at the receiving end, and congestion as discards. Loss inside a switch
and black holes move no counter, and a switch that has stopped forwarding keeps its links up.
"""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from fnmatch import fnmatchcase
from typing import Any, NamedTuple

from prometheus_client.core import Metric, UnknownMetricFamily

from hopsight.api.repair.wiring import Wiring
from hopsight.topology.fabric import Fabric

PACKETS_PER_S = 100_000
PREFIX, LABELS = "interfaces_interface_state_", ["source", "interface_name"]
GNMI_PORT = 6030


class Port(NamedTuple):
    switch: str
    interface: str
    peer: str
    faces: str  # up or down


class Exporter:
    def __init__(self, fabric: Fabric, active: Callable[[], Iterable[dict[str, Any]]]) -> None:
        """`active` gives the fields of each event that is under way."""
        wiring, levels = Wiring(fabric), dict(zip(fabric.names, fabric.level.tolist(), strict=True))
        levels |= dict.fromkeys(fabric.prober_names, -1)
        self._ports = [
            Port(name, interface, peer, "up" if levels.get(peer, levels[name]) < levels[name] else "down")
            for number, name in enumerate(fabric.names)
            for interface, peer in wiring.ports(number)
        ]
        self._active, self._read_at, self._lock = active, time.monotonic(), threading.Lock()
        self._counts = defaultdict[tuple[str, Port], float](float)

    def collect(self) -> Iterator[Metric]:
        events = list(self._active())
        self._count(events)
        off = {event["switch"] for event in events if event["kind"] == "switch_off"}
        shut = {(event["switch"], event["peer"]) for event in events if event["kind"] == "link_down"}
        names = {
            "oper_status": ["oper_status"],
            "admin_status": ["admin_status"],
            "counters_out_discards": [],
            "counters_in_fcs_errors": [],
        }
        oper, admin, discards, errors = families = [
            UnknownMetricFamily(PREFIX + name, name, labels=LABELS + more) for name, more in names.items()
        ]
        for port in (port for port in self._ports if port.switch not in off):
            labels, is_shut = [f"{port.switch}:{GNMI_PORT}", port.interface], (port.switch, port.peer) in shut
            is_down = is_shut or port.peer in off or (port.peer, port.switch) in shut
            oper.add_metric([*labels, "DOWN" if is_down else "UP"], 1)
            admin.add_metric([*labels, "DOWN" if is_shut else "UP"], 1)
            discards.add_metric(labels, int(self._counts["congestion", port]))
            errors.add_metric(labels, int(self._counts["loss", port]))
        yield from families

    def _count(self, events: list[dict[str, Any]]) -> None:
        with self._lock:
            before, self._read_at = self._read_at, time.monotonic()
            for event, port in (
                (event, port) for event in events for port in self._ports if _is_counted_at(event, port)
            ):
                self._counts[event["kind"], port] += (
                    PACKETS_PER_S * (self._read_at - before) * event["rate"] * event.get("share", 1)
                )


def _is_counted_at(event: dict[str, Any], port: Port) -> bool:
    if event["kind"] == "congestion":
        return fnmatchcase(port.switch, event["switch"]) and event.get("direction", "any") in ("any", port.faces)
    ends = (port.peer, port.switch) if event.get("stage") == "egress" else (port.switch, port.peer)
    return event["kind"] == "loss" and (event["switch"], event.get("peer")) == ends
