"""The flows that an alert keeps, so that any localizer can see its fault end, even under a later topology.

A row is the topology's fingerprint; the prober's address; the port; the payload's length; the NIC's address, or 0
for a tour; and each waypoint's address. Addresses, unlike numbers, mean the same in every topology.
"""

from collections.abc import Iterable
from itertools import pairwise
from random import Random

import numpy as np

from hopsight.plan import LOWEST_PORT, Flow
from hopsight.records import AlertEvent
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import tour_through
from hopsight.wire.probe import ID_BYTES

Recheck = tuple[int, Flow]  # with the prober that sends it


def recheck_rows(fabric: Fabric, rechecks: Iterable[Recheck]) -> list[list[int]]:
    return [
        [
            fabric.fingerprint,
            int(fabric.prober_address[prober]),
            flow.port,
            flow.payload,
            int(fabric.nic_address[flow.nic]) if flow.nic >= 0 else 0,
            *fabric.address[list(flow.waypoints)].tolist(),
        ]
        for prober, flow in rechecks
    ]


def rechecks_of(fabric: Fabric, alert: AlertEvent) -> list[Recheck]:
    """After a change of topology, flows may be gone or hashed elsewhere, so a tour through the switch is added."""
    rechecks = [recheck for row in alert.recheck if (recheck := _in_numbers(fabric, *row[1:]))]
    if any(row[0] != fabric.fingerprint for row in alert.recheck):
        tour = tour_through(fabric, [fabric.number[alert.switch]], Random(0))
        rechecks.append((0, Flow(LOWEST_PORT, ID_BYTES, -1, tuple(tour))))
    return rechecks


def _in_numbers(fabric: Fabric, source: int, port: int, payload: int, target: int, *way: int) -> Recheck | None:
    prober, nic = _position(fabric.prober_address, source), _position(fabric.nic_address, target)
    waypoints = tuple(_position(fabric.address, address) for address in way)
    if prober < 0 or (target and nic < 0) or -1 in waypoints:
        return None
    if waypoints:
        ends_well = waypoints[-1] == fabric.nic_switch[nic] if target else fabric.level[waypoints[-1]] == 0
        wired = all(to in fabric.above[at] or to in fabric.below[at] for at, to in pairwise(waypoints))
        if fabric.level[waypoints[0]] or not (ends_well and wired):
            return None
    return prober, Flow(port, payload, nic, waypoints)


def _position(addresses: np.ndarray, address: int) -> int:
    found = np.flatnonzero(addresses == address)
    return int(found[0]) if len(found) else -1
