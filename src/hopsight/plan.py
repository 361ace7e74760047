"""A round's plan: a few rows from which any machine can work out every probe in it."""

from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

import msgpack
import numpy as np

from hopsight.jit import hot, signed, step
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import LENGTH, MAX_HOPS, NIC, WAYPOINTS, route_table, waypoints_of
from hopsight.wire.probe import IP_BYTES, MAX_PAYLOAD

NICS, RACKS, ROUTES = range(3)  # what a segment's items are
LOWEST_PORT, STICKY_ROUNDS = 16384, 6
RUN, DENSE = 16, 400  # where each rack has DENSE probes or more, they take turns a RUN at a time, which suits caches

# Probe i of a segment goes to item `first + (cursor + i) % span`, from `port`, or from a port drawn from
# the seed if that is 0. For RACKS, `port` counts rounds instead, and each NIC keeps a port for STICKY_ROUNDS of them.
# `tag` comes back with the result, and says who asked for it.
SEGMENT = np.dtype(
    [
        ("kind", "u1"),
        ("marked", "u1"),
        ("payload", "u2"),
        ("port", "u2"),
        ("count", "i4"),
        ("first", "i4"),
        ("span", "i4"),
        ("cursor", "i8"),
        ("tag", "i4"),
    ]
)
TRACER_TAG = -1  # a few marked probes sent only to learn a flow's path

# `nic` and `route` are -1 where the probe has none.
PROBE = np.dtype(
    [("index", "i4"), ("nic", "i4"), ("route", "i4"), ("port", "u2"), ("payload", "u2"), ("marked", "u1")], align=True
)


class Flow(NamedTuple):
    """Probes of one flow from one prober all take the same path, out and back."""

    port: int
    payload: int
    nic: int  # -1 for a tour
    waypoints: tuple[int, ...] = ()


class Burst(NamedTuple):
    flow: Flow
    probes: int
    marked: bool = True
    tag: int = 0


@dataclass(frozen=True)
class Plan:
    """Marked segments come first, so the marked probes are indexes 0 to `marked` - 1.

    A watch round sweeps over many targets, and its routes are the fabric's tours. A focus round is a list
    of bursts, and brings its own routes.
    """

    prober: int
    seed: int
    segments: np.ndarray
    routes: np.ndarray | None = None
    round: int = 0  # its number in its batch
    joins: tuple[tuple[int, int], ...] = ()  # of a joined plan: where each round starts, and its number
    topology: int = 0  # the fingerprint of the fabric that its numbers refer to; 0 for any

    @classmethod
    def of_bursts(cls, prober: int, bursts: list[Burst]) -> "Plan":
        routes: list[tuple[int, tuple[int, ...]]] = []
        rows = []
        for flow, probes, marked, tag in bursts:
            kind, first = (ROUTES, len(routes)) if flow.waypoints else (NICS, flow.nic)
            if flow.waypoints:
                routes.append((flow.nic, flow.waypoints))
            rows.append((kind, marked, flow.payload, flow.port, probes, first, 1, 0, tag))
        return cls(prober, 0, np.array(rows, SEGMENT), route_table(routes))

    @classmethod
    def joined(cls, rounds: list["Plan"]) -> "Plan":
        """One plan for a whole batch, as its seal keeps it. Here the marked segments need not come first."""
        if len(rounds) == 1:
            return rounds[0]
        segments, routes = [np.zeros(0, SEGMENT)], [route_table([])]
        for plan in rounds:
            segments.append(plan.segments.copy())
            segments[-1]["first"] += sum(map(len, routes)) * (plan.segments["kind"] == ROUTES)
            routes.append(plan.route_table(routes[0]))
        starts = accumulate((plan.count for plan in rounds), initial=0)
        joins = tuple((start, plan.round) for plan, start in zip(rounds, starts, strict=False))
        prober, topology = (rounds[0].prober, rounds[0].topology) if rounds else (0, 0)
        return cls(prober, 0, np.concatenate(segments), np.concatenate(routes), joins=joins, topology=topology)

    def round_of(self, index: int) -> tuple[int, int]:
        """The start and the number of the round that sent a probe. Its token was made from them."""
        return max((join for join in self.joins if join[0] <= index), default=(0, self.round))

    @cached_property
    def tracers(self) -> list[int]:
        return [at for at, tag in enumerate(self.segments["tag"].tolist()) if tag == TRACER_TAG]

    @cached_property
    def has_evidence(self) -> bool:
        return self._marked_segments > len(self.tracers)

    @cached_property
    def _marked_segments(self) -> int:
        return len(self.segments) - self.segments["marked"].tolist().count(0)

    @property
    def is_focus(self) -> bool:
        return self.routes is not None

    @cached_property
    def starts(self) -> list[int]:
        return list(accumulate(self.segments["count"].tolist(), initial=0))

    @cached_property
    def count(self) -> int:
        return self.starts[-1]

    @cached_property
    def marked(self) -> int:
        return self.starts[self._marked_segments]

    def route_table(self, tours: np.ndarray) -> np.ndarray:
        return tours if self.routes is None else self.routes

    def probes(self, fabric: Fabric, tours: np.ndarray, start: int, stop: int) -> np.ndarray:
        out = np.empty(stop - start, PROBE)
        expand(self.segments, self.seed, start, stop, fabric.rack_start, self.route_table(tours), out)
        return out

    def encode(self) -> bytes:
        routes = None if self.routes is None else self.routes.tobytes()
        return msgpack.packb(
            [self.prober, self.seed, self.segments.tobytes(), routes, self.round, self.joins, self.topology]
        )

    @classmethod
    def decode(cls, encoded: bytes) -> "Plan":
        prober, seed, segments, routes, *rest = msgpack.unpackb(encoded, use_list=False)
        table = None if routes is None else np.frombuffer(routes, np.int32).reshape(-1, WAYPOINTS + MAX_HOPS).copy()
        return cls(prober, seed, np.frombuffer(segments, SEGMENT).copy(), table, *rest)

    def fits(self, fabric: Fabric, tours: np.ndarray) -> bool:
        """Whether every item is in this fabric. Compiled loops rely on it."""
        if self.topology not in (0, fabric.fingerprint) or self.prober >= len(fabric.prober_address):
            return False
        limits = len(fabric.nic_address), len(fabric.rack_start) - 1, len(self.route_table(tours))
        items = zip(*(self.segments[field].tolist() for field in ("kind", "first", "span")), strict=True)
        if not all(0 <= first < first + span <= limits[kind] for kind, first, span in items):
            return False
        routes = [] if self.routes is None else self.routes.tolist()
        return all(route[NIC] < limits[NICS] and max(route[WAYPOINTS:]) < len(fabric) for route in routes)


def flow_of(probe: np.void, routes: np.ndarray) -> Flow:
    waypoints = waypoints_of(routes[probe["route"]]) if probe["route"] >= 0 else ()
    return Flow(int(probe["port"]), int(probe["payload"]), int(probe["nic"]), waypoints)


@step
def share(segment, base, part, parts):
    """The indexes in one of `parts` equal shares of a segment whose first index is `base`."""
    count = signed(segment["count"])
    return base + (count * part + parts - 1) // parts, base + (count * (part + 1) + parts - 1) // parts


@step
def aim(segment, offset, rack_start, targets):
    """Fills in the NIC or the route of each of a segment's probes from `offset` on."""
    span, first, by_rack = signed(segment["span"]), signed(segment["first"]), segment["kind"] == RACKS
    run = RUN if by_rack and segment["count"] >= DENSE * span else 1
    turn, taken = divmod(segment["cursor"] + offset, run)
    lap, item = divmod(turn, span)
    done = 0
    while done < len(targets):
        lowest, size, place = first + item, 1, 0
        if by_rack:
            lowest, size = signed(rack_start[first + item]), signed(rack_start[first + item + 1])
            size -= lowest
            place = signed(np.uint32(lap * run + taken + first + item) % np.uint32(size))
        for at in range(done, min(done + run - taken, len(targets))):
            targets[np.uint64(at)] = lowest + place
            place = 0 if place + 1 == size else place + 1
        done, taken, item = done + run - taken, 0, item + 1
        if item == span:
            lap, item = lap + 1, 0


@step
def port_of(fixed_port, seed, index):
    """In 32-bit steps, so that it runs on vectors."""
    bits = np.uint32(np.uint32(seed + index) * np.uint32(0x9E3779B1))
    bits = np.uint32(np.uint32(bits ^ bits >> np.uint32(15)) * np.uint32(0x85EBCA6B))
    return signed(fixed_port) if fixed_port else LOWEST_PORT + (signed(bits >> np.uint32(16)) * 3 >> 2)


@step
def sticky_port(rounds, nic):
    """NICs change theirs in turns."""
    return port_of(0, signed(nic) * 12289, (signed(rounds) + signed(nic) % STICKY_ROUNDS) // STICKY_ROUNDS)


@step
def fitted_payload(payload, layers):
    return min(signed(payload), MAX_PAYLOAD - IP_BYTES * layers)


@hot
def expand(segments, seed, start, stop, rack_start, routes, out):
    """Writes the probes with indexes from `start` to `stop`."""
    base = 0
    for segment in segments:
        low, high = max(base, start), min(base + segment["count"], stop)
        if low < high:
            aim(segment, low - base, rack_start, out[low - start : high - start]["nic"])
        for index in range(low, high):
            probe = out[index - start]
            probe["index"], probe["route"], probe["marked"] = index, -1, segment["marked"]
            probe["port"], probe["payload"] = port_of(segment["port"], seed, index), segment["payload"]
            if segment["kind"] == RACKS and segment["port"]:
                probe["port"] = sticky_port(segment["port"], probe["nic"])
            elif segment["kind"] == ROUTES:
                probe["route"], probe["nic"] = probe["nic"], routes[probe["nic"], NIC]
                probe["payload"] = fitted_payload(segment["payload"], routes[probe["route"], LENGTH])
        base += segment["count"]
