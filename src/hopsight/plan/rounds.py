"""A round's plan: a few rows from which any machine can work out every probe in it."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from itertools import accumulate
from typing import NamedTuple

import msgpack
import numpy as np

from hopsight.base.caches import cached_method
from hopsight.base.jit import hot, signed, step
from hopsight.base.versions import VERSION, fields_of, read_rows
from hopsight.topology.addresses import families_of, has_family
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import NONE, Graph, build_graph, is_sideways
from hopsight.topology.reach import open_below_tops, reach_of
from hopsight.topology.routes import BARRED, MAX_HOPS, most_visits, open_ports, walk
from hopsight.wire.layout import IPV4, IPV6
from hopsight.wire.octets import mix
from hopsight.wire.probe import ID_BYTES, MAX_PAYLOAD, largest_payload

# What a segment's items are. Probes to NICs and racks are routed as any packet is; the others are loopbacks.
NICS, RACKS, SWITCHES = range(3)
# Why it is sent. A boost tests again where a probe was lost. A repeat is a lost probe's flow again, marked, to learn
# its path. Follow-up is what the localizer asks for.
BASELINE, BOOST, REPEAT, FOLLOW_UP = range(4)
OPEN_TO_ORDERS, OPEN_TO_ALL = 1, 2  # a port or a switch, for loopbacks
LOWEST_PORT = 16384
OVER_IPV6 = 64  # is added to the `dscp` of a segment of that family
# Probes are spread over steps, so that short outages meet them. Each step costs a system call for each size of packet,
# so most segments use only `every` fourth.
# Those calls are much of a busy prober's work, so its segments use still fewer.
STEP_S, EVERY_MS, THRIFTY, SELDOM = 0.00025, 4, 8, 40
RUN = 24  # measured: follow-up probes that are sent back to back; a full queue seldom drops only one of so many

# A segment is sent in runs of `run` probes. Run i has the key `key + i * stride`. Its item is `first + key % span`,
# but see `rack_turn`. Its source port is `port`, or drawn from its key if that is 0. `visits` and `via` are as for
# `routes.walk`. A loopback that is `routed_home` has one visit, and no layers for its way back.
SEGMENT = np.dtype(
    [
        ("kind", "u1"),
        ("purpose", "u1"),
        ("marked", "u1"),
        ("traffic", "u1"),
        ("dscp", "u1"),
        ("large", "u1"),
        ("run", "u1"),
        ("stride", "u1"),
        ("visits", "u1"),
        ("every", "u1"),
        ("port", "u2"),
        ("runs", "i4"),
        ("first", "i4"),
        ("span", "i4"),
        ("via", "i4"),
        ("ordered_by", "i4"),  # a cell, or NONE. Nothing reads it from a stored plan
        ("key", "i8"),
        ("routed_home", "u1"),
    ],
    align=True,
)
# `nic` is NONE for a loopback. `hops` is 0 for the others.
PROBE = np.dtype(
    [
        ("nic", "i4"),
        ("port", "u2"),
        ("payload", "u2"),
        ("marked", "u1"),
        ("dscp", "u1"),
        ("hops", "u1"),
        ("route", "i4", MAX_HOPS),
    ],
    align=True,
)
_ROW_BYTES = SEGMENT.itemsize, 0  # at this VERSION a plan gives two lengths, though it now has only one table
# A stored plan from before there were versions is a list of these.
_LISTED, _LISTED_ROW_BYTES = ("prober", "segments", "steps", "avoided", "round", "topology", "rounds"), (40,)


def segment(
    kind: int, first: int, runs: float, *, span: int = 1, purpose: int = FOLLOW_UP, marked: bool = True,
    traffic: int = 0, large: bool = False, run: int = 1, visits: int = 0, via: int = NONE, port: int = 0, key: int = 0,
    every: int = EVERY_MS, routed_home: bool = False,
) -> tuple:  # fmt: skip
    """A row of SEGMENT. The prober fills in its `dscp`."""
    shape = kind, purpose, marked, traffic, 0, large, run, 1, visits, every
    return *shape, port, runs, first, span, via, NONE, key, routed_home


def code_of(dscp: int, family: int) -> int:
    """A segment's `dscp`. It also tells one class of traffic from another, however they are numbered."""
    return dscp + OVER_IPV6 * (family == IPV6.version)


def join(tables: list[np.ndarray]) -> np.ndarray:
    """Joins tables as bytes, which NumPy does many times faster than with records."""
    return np.frombuffer(bytearray().join([table.tobytes() for table in tables]), tables[0].dtype)


def pick(table: np.ndarray, which: np.ndarray) -> np.ndarray:
    """`table[which]`, many times faster for records."""
    return table.compress(which) if which.dtype == bool else table.take(which)


class Avoided(NamedTuple):
    """What loopback probes go round: links, each by one of its ports, and switches."""

    ports: tuple[int, ...] = ()
    switches: tuple[int, ...] = ()
    spared: tuple[int, ...] = ()  # switches that only the localizer's orders may visit


def lacking_in(fabric: Fabric) -> list[tuple[int, ...]]:
    """For each family that is probed, the switches that have no address in it; or nothing, if they all have all."""
    found = [tuple(np.flatnonzero(~has_family(fabric, fabric.address, it)).tolist()) for it in families_of(fabric)]
    return found if any(found) else []


class Routing:
    """The ports and switches that are left, for the last few lists of what is avoided.

    Loopbacks also go round the switches that are `lacking` their family. If that makes two families' routes differ, the
    arrays have the first one's entries and then the second's: see `family_start`.
    """

    def __init__(self, graph: Graph, lacking: Sequence[tuple[int, ...]] = ()) -> None:
        self.graph, self._lacking = graph, lacking
        self.left = cached_method(self._left_in_each, 8)
        self._is_whole = bool(reach_of(graph).all())

    def _left_in_each(self, avoided: Avoided) -> tuple[np.ndarray, np.ndarray]:
        if not self._lacking:
            return self._left(avoided)
        is_open, is_usable = zip(
            *(self._left(avoided._replace(switches=avoided.switches + it)) for it in self._lacking), strict=True
        )
        return np.concatenate(is_open), np.concatenate(is_usable)

    def usable(self, avoided: Avoided, traffic: int) -> np.ndarray:
        """For each node: whether any loopback of that class may visit it."""
        by_family = self.left(avoided)[1].reshape(-1, len(self.graph.level))
        return np.asarray(by_family[traffic % len(by_family)] == OPEN_TO_ALL)

    def _left(self, avoided: Avoided) -> tuple[np.ndarray, np.ndarray]:
        ports, switches, spared = (np.array(numbers, np.int64) for numbers in avoided)
        to_orders = open_ports(self.graph, ports, switches)
        to_all = open_ports(self.graph, ports, np.append(switches, spared)) if len(spared) else to_orders
        is_open = to_orders[0].view(np.int8) + to_all[0]
        if not self._is_whole:  # a route with no open way takes a closed one, but never one to another prober's switch
            is_open[~open_below_tops(self.graph, switches)[0]] = BARRED
        return is_open, to_orders[1].view(np.uint8) + to_all[1]


_routings: dict[int, Routing] = {}


def routing_of(fabric: Fabric) -> Routing:
    """A fabric's routing, for readers of the ledger, which have no Site."""
    if fabric.fingerprint not in _routings:
        _routings.clear()
        _routings[fabric.fingerprint] = Routing(build_graph(fabric)[0], lacking_in(fabric))
    return _routings[fabric.fingerprint]


@dataclass(frozen=True)
class Plan:
    """Marked segments come first, so the marked probes are indexes 0 to `marked` - 1.

    A seal keeps one plan for its whole batch: that has no segments of its own, but `rounds`.
    """

    prober: int
    segments: np.ndarray
    steps: int = 1  # each segment is spread evenly over this many
    avoided: Avoided = Avoided()  # noqa: RUF009
    round: int = 0  # its number in its batch
    topology: int = 0  # the fingerprint of the fabric that its numbers refer to; 0 for any
    rounds: tuple["Plan", ...] = ()
    is_old: bool = False  # made by the version before, which drew hosts, ports and routes otherwise. It is only read
    stamp: int = 0  # the `Site.stamp` of its prober; 0 if that was not kept

    @classmethod
    def of(cls, prober: int, rows: list[tuple]) -> "Plan":
        return cls(prober, np.array(rows, SEGMENT))

    @classmethod
    def joined(cls, rounds: list["Plan"]) -> "Plan":
        if len(rounds) == 1:
            return rounds[0]
        prober, topology, stamp = (rounds[0].prober, rounds[0].topology, rounds[0].stamp) if rounds else (0, 0, 0)
        return cls(prober, np.zeros(0, SEGMENT), topology=topology, rounds=tuple(rounds), stamp=stamp)

    def parts(self) -> list[tuple[int, "Plan"]]:
        """Each round, with the index at which it starts."""
        rounds = self.rounds or (self,)
        return list(zip(accumulate((plan.count for plan in rounds), initial=0), rounds, strict=False))

    def part_at(self, index: int) -> tuple[int, "Plan"]:
        return [part for part in self.parts() if part[0] <= index][-1]

    @cached_property
    def counts(self) -> np.ndarray:
        return self.segments["runs"].astype(np.int64) * self.segments["run"]

    @cached_property
    def count(self) -> int:
        return int(self.counts.sum()) + sum(plan.count for plan in self.rounds)

    @cached_property
    def marked(self) -> int:
        return int(self.counts @ self.segments["marked"])

    @property
    def seconds(self) -> float:
        return self.steps * STEP_S

    def probes(self, routing: Routing, indexes: np.ndarray) -> np.ndarray:
        out = np.zeros(len(indexes), PROBE)
        for start, plan in self.parts():
            mine = np.flatnonzero((start <= indexes) & (indexes < start + plan.count))
            found, ends = np.zeros(len(mine), PROBE), np.cumsum(plan.counts)
            within = indexes[mine].astype(np.int64) - start
            if plan.is_old:
                _expand_old(routing.graph, plan.segments, ends, within, found)
            else:
                _expand(routing.graph, *routing.left(plan.avoided), plan.segments, ends, within, found)
            out[mine] = found
        return out

    def encode(self) -> bytes:
        """The plan as bytes. SEGMENT can gain columns only at its end, since stored rows are read by their length."""
        fields = {"version": VERSION, "prober": self.prober, "steps": self.steps, "round": self.round}
        tables = {"segments": self.segments.tobytes(), "row_bytes": _ROW_BYTES}
        rest = {"topology": self.topology, "avoided": self.avoided, "rounds": [plan.encode() for plan in self.rounds]}
        return msgpack.packb({**fields, **tables, **rest, "stamp": self.stamp})

    @classmethod
    def decode(cls, encoded: bytes) -> "Plan":
        """Raises NewerRecord."""
        fields = fields_of(msgpack.unpackb(encoded, use_list=False), _LISTED)
        segment_bytes, *_ = fields.get("row_bytes", _LISTED_ROW_BYTES)
        rows, avoided = read_rows(fields["segments"], segment_bytes, SEGMENT), fields["avoided"][: len(Avoided._fields)]
        if is_old := "version" not in fields and len(avoided) == 2:  # as the first release listed them
            avoided, rows["via"] = (), NONE  # its ports had other numbers
        rounds, numbers = tuple(map(cls.decode, fields["rounds"])), (fields["round"], fields["topology"])
        return cls(
            fields["prober"], rows, fields["steps"], Avoided(*avoided), *numbers, rounds, is_old, fields.get("stamp", 0)
        )

    def fits(self, fabric: Fabric, graph: Graph) -> bool:
        """Whether every item is in this fabric. Compiled loops rely on it."""
        if self.topology not in (0, fabric.fingerprint) or not 0 <= self.prober < len(fabric.prober_address):
            return False
        lists = (self.avoided.ports, len(graph.peer)), (self.avoided.switches + self.avoided.spared, len(fabric))
        others = len(fabric.probed_address) - len(fabric.nic_address)
        return (
            self.steps > 0
            and all(0 <= min(numbers) and max(numbers) < limit for numbers, limit in lists if numbers)  # noqa: SIM300
            and _fits(graph, len(fabric), others * bool(self.topology), self.segments)
            and all(plan.fits(fabric, graph) for plan in self.rounds)
        )


_most_visits = step(most_visits)


@hot
def _fits(graph, switches, others, segments):
    """Whether the segments fit the topology. The `others` are the NICs above the racks, and the ToRs themselves. Only
    unmarked probes may go to those, and no order, which names no topology."""
    may_be_marked = True
    for row in segments:
        kind, first, last = row["kind"], signed(row["first"]), signed(row["first"]) + signed(row["span"]) - 1
        nics = len(graph.nic_port) + others * (not row["marked"])
        limit = nics if kind == NICS else len(graph.rack_start) - 1 if kind == RACKS else switches
        if kind > SWITCHES or not 0 <= first <= last < limit or min(row["runs"], row["run"] - 1, row["key"]) < 0:
            return False
        if row["every"] not in (1, 2, EVERY_MS, THRIFTY, SELDOM):
            return False
        if not NONE <= row["via"] < len(graph.peer):
            return False
        if is_sideways(graph, row["via"]) and (row["visits"] or row["span"] > 1 or graph.owner[row["via"]] != first):
            return False
        if row["routed_home"] and not (kind == SWITCHES and row["visits"] == 1):
            return False
        elif kind == SWITCHES:
            level, visits = graph.level[first], signed(row["visits"])
            is_tor = last > switches - len(graph.rack_start)
            if not is_tor <= visits <= (_most_visits(level) if level else 1):
                return False
            for switch in range(first, last + 1):
                if graph.level[switch] != level:
                    return False
        if row["marked"] > may_be_marked:
            return False
        may_be_marked = row["marked"] != 0
    return True


@step
def key_of(row, run):
    return row["key"] + run * signed(row["stride"])


@step
def _divide(number, by):
    """`divmod` for numbers that are never negative, which is quicker."""
    quotient = signed(np.uint64(number) // np.uint64(by))
    return quotient, number - quotient * by


@step
def drawn_port(key):
    bits = np.uint32(np.uint32(key) * np.uint32(0x9E3779B1))
    bits = np.uint32(np.uint32(bits ^ bits >> np.uint32(15)) * np.uint32(0x85EBCA6B))
    return LOWEST_PORT + (signed(bits >> np.uint32(16)) * 3 >> 2)


@step
def rack_turn(key, span):
    """Which lap of `span` racks a key is in, and which of them it is for. Each lap starts at random. Otherwise every
    7th ID of a segment for 7 racks is for the same one, and a sample of IDs shows it at seven times its rate."""
    lap, place = _divide(key, span)
    return lap, _divide(place + (mix(~lap) >> 8), span)[1]


@step
def nic_of(rack_start, rack, visit):
    """The NIC of that visit to a rack. Each turn through a rack starts at random, so that a probe's ID says nothing of
    its NIC. With a steady step, every 31st probe to a rack of 11 went to the same one."""
    lowest = signed(rack_start[np.uint64(rack)])
    nics = signed(rack_start[np.uint64(rack + 1)]) - lowest
    turn, place = _divide(visit, nics)
    return lowest + _divide(place + (mix(turn) >> 8), nics)[1]


@step
def openness(row):
    return OPEN_TO_ORDERS if row["purpose"] >= FOLLOW_UP else OPEN_TO_ALL


@step
def family_start(table, entries, row):
    """Where a segment's family starts in one of the arrays of `Routing.left`, in which each has so many `entries`."""
    return entries * (len(table) > entries) * (signed(row["traffic"]) & 1)


@step
def item_of(graph, is_usable, row, key):
    """A run's NIC, or for a loopback its first switch. A switch that is avoided leaves its turn to any other."""
    span, first = signed(row["span"]), signed(row["first"])
    if row["kind"] == RACKS:
        lap, item = rack_turn(key, span)
        return nic_of(graph.rack_start, first + item, lap + item)
    item = _divide(key, span)[1]
    for attempt in range(span + 8 if row["kind"] == SWITCHES and span > 1 else 0):
        if is_usable[family_start(is_usable, len(graph.level), row) + first + item] >= openness(row):
            break
        item = (mix(~key - attempt) & 0xFFFFFFFF) * span >> 32 if attempt < 8 else (item + 1) % span
    return first + item


@step
def is_pinned(row):
    """Whether the plan names every switch on the way of the segment's probes."""
    return row["kind"] == SWITCHES and not row["routed_home"]


@step
def port_of(row, key, place):
    """A probe's source port. `place` is the probe's in its run. Pinned loopbacks keep their route on any flow, so each
    has its own."""
    return signed(row["port"]) if row["port"] else drawn_port(key + (place << 24) * is_pinned(row))


@step
def is_over_ipv6(row):
    return row["dscp"] >= OVER_IPV6


@step
def dscp_of(row):
    return signed(row["dscp"]) & OVER_IPV6 - 1


@step
def header_bytes_of(row):
    return IPV6.header_bytes if is_over_ipv6(row) else IPV4.header_bytes


@step
def payload_of(row, layers):
    if not row["large"]:
        return ID_BYTES
    return largest_payload(IPV6, layers) if is_over_ipv6(row) else largest_payload(IPV4, layers)


@step
def _phase(row, steps):
    """A segment's first step, spread so that short segments do not all start in the same one."""
    return (row["key"] * 40503 + row["first"] * 9973 & 0x7FFFFFFF) % steps


@step
def runs_before(row, at, steps):
    """How many of a segment's runs are sent before step `at` of its round."""
    return (at * signed(row["runs"]) + steps - 1 - _phase(row, steps)) // steps


@step
def step_of(row, run, steps):
    return (run * steps + _phase(row, steps)) // signed(row["runs"])


@step
def is_counted(row):
    """Whether a prober's reports of its baseline count the segment."""
    return not row["marked"] and row["purpose"] == BASELINE


@step
def aim(graph, is_open, is_usable, row, key, route):
    """A run's NIC, or NONE for a loopback; and the length of its route, which is filled in, as far as it is pinned."""
    item = item_of(graph, is_usable, row, key)
    if row["kind"] != SWITCHES:
        return item, 0
    is_open = is_open[np.uint64(family_start(is_open, len(graph.peer), row)) :]
    hops = walk(graph, is_open, openness(row), item, signed(row["visits"]), signed(row["via"]), key, route)
    return NONE, (hops + 1) // 2 if row["routed_home"] else hops


@hot
def _expand(graph, is_open, is_usable, segments, ends, indexes, out):
    for at in range(len(indexes)):
        number = np.searchsorted(ends, indexes[at], side="right")
        row, probe = segments[number], out[at]
        back, place = divmod(indexes[at] - ends[number], signed(row["run"]))
        key = key_of(row, signed(row["runs"]) + back)
        probe["nic"], hops = aim(graph, is_open, is_usable, row, key, probe["route"])
        probe["port"], probe["payload"], probe["hops"] = port_of(row, key, place), payload_of(row, hops), hops
        probe["marked"], probe["dscp"] = row["marked"], row["dscp"]


def _expand_old(graph: Graph, segments: np.ndarray, ends: np.ndarray, indexes: np.ndarray, out: np.ndarray) -> None:
    """A loopback's route is not worked out, nor the size of a large one, which depends on it."""
    number = np.searchsorted(ends, indexes, side="right")
    rows = segments[number]
    keys = rows["key"] + (rows["runs"] + (indexes - ends[number]) // rows["run"]) * rows["stride"]
    lap, item = np.divmod(keys, rows["span"])
    nics, in_rack, is_loopback = rows["first"] + item, rows["kind"] == RACKS, rows["kind"] == SWITCHES
    lowest, end = graph.rack_start[nics[in_rack]], graph.rack_start[nics[in_rack] + 1]
    turn, place = np.divmod((lap + item)[in_rack], end - lowest)
    nics[in_rack] = lowest + (place + (turn * 40503 >> 5)) % (end - lowest)
    bits = keys.astype(np.uint32) * np.uint32(0x9E3779B1)
    bits = (bits ^ bits >> 15) * np.uint32(0x85EBCA6B)
    out["nic"], out["marked"], out["dscp"] = np.where(is_loopback, NONE, nics), rows["marked"], rows["dscp"]
    out["port"] = np.where(rows["port"], rows["port"], LOWEST_PORT + ((bits >> 16) * 3 >> 2))
    out["payload"] = np.where(rows["large"], MAX_PAYLOAD * ~is_loopback, ID_BYTES)
