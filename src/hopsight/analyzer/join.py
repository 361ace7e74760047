"""Joins copies to their probes. Order and repeats do not matter: each copy only sets a bit in its probe's trace.

Hops are numbered along the probe's way out and then its reply's way back. Mirror point 2h is hop h's ingress
and 2h + 1 its egress. A hop's number comes from its switch's level or, on a route, from the layers of
IP-in-IP that are left: never from a switch's clock.
"""

from collections import Counter

import numpy as np

from hopsight.jit import hot, signed, step
from hopsight.memory import claim
from hopsight.messages import EGRESS, LAYERS, REPLY, WHOLE
from hopsight.plan import Plan
from hopsight.ring import Ring, find_row
from hopsight.site import Site
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_EDGE, MAX_LEVELS
from hopsight.topology.routes import LENGTH, MAX_HOPS, WAYPOINTS
from hopsight.wire.probe import digest_as_sent, flow_check
from hopsight.wire.tokens import slot_of

TRACES_HELD = 16 << 20  # only the part in use takes memory
BEAT_S, BEATS = 0.25, 256
AHEAD = 12  # records: a trace is fetched from memory while these are joined

TRACE = np.dtype(
    [
        ("flow", "u4"),
        ("digest", "u4"),
        ("seen", "u4"),  # a bit for each mirror point
        ("checked", "u4"),  # where a copy had the whole payload
        ("intact", "u4"),  # where that payload was as sent
        ("tor", "i4"),  # of its target; -1 for a tour
        ("route", "i4"),
        ("outward_hops", "u1"),
        ("reply_beat", "u1"),  # when the latest copy of its reply came
        ("sequence", "u2"),  # of its ingress copy at that ToR
        ("switches", "i4", 2 * MAX_LEVELS),  # those that routing chose: by level going out, then by hop coming back
    ]
)


def beat_at(now: float) -> int:
    return int(now / BEAT_S) % BEATS


class Join:
    def __init__(self, site: Site, counters: Counter[str]) -> None:
        self._site, self._counters = site, counters
        self._ring = Ring(TRACE, TRACES_HELD, len(site.fabric.prober_address))
        self.beat = 0  # its owner keeps this at `beat_at(now)`
        self.copies = np.zeros(len(site.fabric), np.uint32)  # new ones for each switch, since someone last cleared it

    def expect(self, first: int, plan: Plan) -> np.ndarray | None:
        """The traces of the round's marked probes, which copies will fill in; None if there is no room."""
        site, fabric = self._site, self._site.fabric
        traces = self._ring.claim(first, plan.prober, slot_of(first, plan.round), plan.marked, site.tokens.mask(first))
        if traces is not None:
            _start_traces(
                plan.probes(fabric, site.tours.table, 0, plan.marked), first, int(fabric.prober_address[plan.prober]),
                fabric.nic_address, fabric.nic_switch, fabric.levels, plan.route_table(site.tours.table), traces,
            )  # fmt: skip
        return traces

    def release(self, first: int) -> None:
        self._ring.release(first)

    def add(self, records: np.ndarray) -> None:
        joined = join_copies(
            records, self._ring.slots, self._ring.rows, self._site.fabric.level, self.beat, self.copies
        )
        self._counters["copies_joined"] += joined
        self._counters["copies_unmatched"] += len(records) - joined


@hot
def _start_traces(probes, first, prober_address, nic_address, nic_switch, levels, routes, traces):
    for i in range(len(probes)):
        probe, trace = probes[i], traces[i]
        nic, route = probe["nic"], probe["route"]
        target = signed(nic_address[nic]) if nic >= 0 else prober_address
        trace["flow"] = flow_check(target, signed(probe["port"]))
        trace["digest"] = digest_as_sent(first + i, signed(probe["payload"]))
        trace["seen"], trace["checked"], trace["intact"], trace["sequence"] = 0, 0, 0, 0
        trace["tor"], trace["route"] = nic_switch[nic] if nic >= 0 else -1, route
        trace["outward_hops"] = routes[route, LENGTH] if route >= 0 else levels
        for at in range(2 * MAX_LEVELS):
            trace["switches"][at] = -1


@hot
def join_copies(records, slots, traces, level, beat, copies):
    joined, last_level = 0, signed(level[-1])
    for at in range(len(records)):
        record, coming = records[at], records[min(at + AHEAD, len(records) - 1)]
        if coming["prober"] < len(slots):
            claim(traces, find_row(slots, coming["prober"], signed(coming["ticket"])))
        switch, flags = record["switch"], signed(record["flags"])
        if record["prober"] >= len(slots) or not 0 <= switch < len(level):
            continue
        row = find_row(slots, record["prober"], signed(record["ticket"]))
        if row < 0 or traces[row]["flow"] != record["flow"]:
            continue
        trace, egress = traces[row], int(flags & EGRESS != 0)
        outward, chosen = signed(trace["outward_hops"]), -1
        if flags & REPLY and trace["tor"] < 0:  # a tour has no way back, and later loops have no room for one
            continue
        if flags & REPLY:
            trace["reply_beat"] = beat
            hop, chosen = outward + last_level - level[switch], MAX_LEVELS + last_level - level[switch]
        elif trace["route"] >= 0:
            hop = outward - (flags & LAYERS) - egress
        else:
            hop = chosen = signed(level[switch])
        if not 0 <= hop < (MAX_HOPS if flags & REPLY else outward):
            continue
        if chosen >= 0:
            trace["switches"][chosen] = switch
        bit = 1 << (2 * hop + egress)
        copies[switch] += trace["seen"] & bit == 0  # a replayed copy is no sign that its mirror still works
        trace["seen"] |= bit
        if flags & WHOLE:
            trace["checked"] |= bit
            trace["intact"] |= bit * (record["digest"] == trace["digest"])
        if switch == trace["tor"] and hop == outward - 1 and not egress:
            trace["sequence"] = record["sequence"]
        joined += 1
    return joined


@step
def hop_count(trace, levels):
    return signed(trace["outward_hops"]) + levels * (trace["tor"] >= 0)


@step
def planned_switch(trace, hop, routes):
    """The switch at a hop if the plan fixes it, else -1."""
    outward = signed(trace["outward_hops"])
    if trace["tor"] >= 0 and outward - 1 <= hop <= outward:
        return signed(trace["tor"])
    return signed(routes[trace["route"], WAYPOINTS + hop]) if trace["route"] >= 0 and hop < outward else -1


@step
def switch_at(trace, hop, routes):
    """The switch at a hop, by the plan or by a copy; -1 if neither says."""
    switch, back = planned_switch(trace, hop, routes), hop - signed(trace["outward_hops"])
    return switch if switch >= 0 else signed(trace["switches"][hop if back < 0 else MAX_LEVELS + back])


@step
def mirrors_egress(egress, hop, outward_hops, hops):
    """Whether a switch with that setting copies the packet as it leaves that hop."""
    return egress == EGRESS_ALL or (egress == EGRESS_EDGE and (hop == outward_hops - 1 or hop == hops - 1))


@step
def last_point(mask):
    """The highest bit that is set, or -1."""
    point, mask = -1, signed(mask)
    for shift in (16, 8, 4, 2, 1):
        if mask >> shift:
            point, mask = point + shift, mask >> shift
    return point + mask
