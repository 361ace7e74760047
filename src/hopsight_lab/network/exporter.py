"""The switches' port counters for Prometheus, under gnmic's names for OpenConfig. `port_model.py` has their values."""

import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain

from prometheus_client.core import Metric, UnknownMetricFamily

from hopsight.topology.fabric import Fabric
from hopsight_lab.network.port_model import PACKETS_PER_S, Event, Port, PortModel

PREFIX, LABELS = "interfaces_interface_state_", ["source", "interface_name"]
GNMI_PORT = 6030


class Exporter:
    def __init__(self, fabric: Fabric, active: Callable[[], Iterable[Event]]) -> None:
        """`active` gives the fields of each event that is under way."""
        self._model = PortModel(fabric)
        self._active, self._read_at, self._lock = active, time.monotonic(), threading.Lock()
        self._counts = defaultdict[tuple[str, Port], float](float)

    def collect(self) -> Iterator[Metric]:
        events = list(self._active())
        self._count(events)
        off, not_up = {event["switch"] for event in events if event["kind"] == "switch_off"}, self._model.not_up(events)
        names = {
            "oper_status": ["oper_status"],
            "admin_status": ["admin_status"],
            "counters_out_discards": [],
            "counters_in_fcs_errors": [],
            "counters_in_unicast_pkts": [],
        }
        oper, admin, discards, errors, received = families = [
            UnknownMetricFamily(PREFIX + name, name, labels=LABELS + more) for name, more in names.items()
        ]
        for port in (port for switch, ports in self._model.ports.items() if switch not in off for port in ports):
            labels = [f"{port.switch}:{GNMI_PORT}", port.interface]
            oper.add_metric([*labels, "DOWN" if port in not_up else "UP"], 1)
            admin.add_metric([*labels, "DOWN" if not_up.get(port) == "shut" else "UP"], 1)
            discards.add_metric(labels, int(self._counts["discards", port]))
            errors.add_metric(labels, int(self._counts["fcs_errors", port]))
            received.add_metric(labels, int(self._counts["received", port]))
        yield from families

    def _count(self, events: list[Event]) -> None:
        with self._lock:
            before, self._read_at = self._read_at, time.monotonic()
            not_up, ports = self._model.not_up(events), chain(*self._model.ports.values())
            rates = {("received", port): float(PACKETS_PER_S) for port in ports if port not in not_up}
            for counter, rate in (rates | self._model.rates(events)).items():
                self._counts[counter] += rate * (self._read_at - before)
