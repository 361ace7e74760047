"""Joins copies to their probes. Order and repeats do not matter: each copy only sets a bit in its probe's trace.

Hops are numbered along the probe's way out and then its reply's way back. Mirror point 2h is hop h's ingress
and 2h + 1 its egress. A hop's number comes from its switch's level or, on a loopback's route, from the layers of
IP-in-IP that are left: never from a switch's clock.
"""

from collections import Counter

import numpy as np

from hopsight.base.jit import hot, kernel, signed, step
from hopsight.base.memory import claim
from hopsight.cluster.messages import BAD_CHECKSUM, EGRESS, LAYERS, REPLY, WHOLE
from hopsight.plan.ring import Ring, find_row
from hopsight.plan.rounds import Plan, aim, is_over_ipv6, key_of, payload_of, port_of
from hopsight.plan.site import Site
from hopsight.topology.addresses import checks_of
from hopsight.topology.graph import NONE
from hopsight.topology.renumbering import Renumbering
from hopsight.topology.routes import MAX_HOPS, ROUTED_HOME
from hopsight.wire.probe import digest_as_sent, flow_check
from hopsight.wire.streaming import expect_later
from hopsight.wire.tokens import slot_of

TRACES_HELD = 12 << 20  # only the part in use takes memory
BEAT_S, BEATS = 0.25, 256
PEER_HOP = MAX_HOPS - 1  # beyond a routed probe's path. It is filled in if the probe crossed the link between two ToRs
AHEAD = 32  # records: a trace is fetched from memory while these are joined

TRACE = np.dtype(
    [
        ("flow", "u4"),
        ("digest", "u4"),
        ("seen", "u4"),  # a bit for each mirror point
        ("changed", "u4"),  # where a copy had the whole packet, and it was not as sent
        ("intact", "u4"),  # where it was as sent
        ("nic", "i4"),  # NONE or ROUTED_HOME for a loopback
        ("outward_hops", "u1"),
        ("hops", "u1"),
        ("reply_beat", "u1"),  # when the latest new copy of its reply came
        ("told", "u1"),  # see hopsight.analyzer.evidence
        ("sequences", "u1", 2),  # of its ingress and egress copies at its target's ToR
        ("spoilt", "u2"),  # a bit for each hop where it was changed so that its checksum failed
        ("clocks", "u1", 2 * MAX_HOPS),
        ("path", "i4", MAX_HOPS),  # NONE where neither the plan nor a copy says
    ]
)


def beat_at(now: float) -> int:
    return int(now / BEAT_S) % BEATS


class Join:
    def __init__(self, site: Site, counters: Counter[str], beside: "Join | None" = None) -> None:
        """A join shares its memory with the one that it works `beside`, for another version of the topology."""
        self._site, self._counters = site, counters
        self._ring: Ring = beside._ring.sibling() if beside else Ring(TRACE, TRACES_HELD, len(site.fabric.prober_names))
        self._tor_of = site.fabric.nic_switch.copy()  # as the latest copies have it
        self._homes, self._targets = (
            checks_of(site.fabric, it) for it in (site.fabric.prober_address, site.fabric.nic_address)
        )
        self.beat = 0  # its owner keeps this at `beat_at(now)`
        self.copies = np.zeros(len(site.fabric), np.uint32)  # new ones for each switch, since someone last cleared it

    def take_over(self, old: "Join", change: Renumbering) -> None:
        for nic, tor in old.moved():
            if NONE not in (change.nics[nic], change.nodes[tor]):
                self._tor_of[change.nics[nic]] = change.nodes[tor]

    def expect(self, first: int, plan: Plan) -> np.ndarray | None:
        """The traces of the round's marked probes, which copies will fill in; None if there is no room."""
        site = self._site
        traces = self._ring.claim(first, plan.prober, slot_of(first, plan.round), plan.marked, site.tokens.mask(first))
        if traces is not None:
            _start_traces(
                site.graph, *site.routing.left(plan.avoided), plan.segments, first,
                self._homes[:, plan.prober].copy(), self._targets, self._tor_of, traces,
            )  # fmt: skip
        return traces

    def release(self, first: int) -> None:
        self._ring.release(first)

    def add(self, records: np.ndarray) -> np.ndarray:
        """Returns those that are of no round that it expects."""
        ring, fabric = self._ring, self._site.fabric
        wiring = fabric.level, fabric.partner, fabric.first_tor
        rows = np.empty(len(records) + AHEAD, np.int32)
        joined = join_copies(records, ring.slots, rows, ring.rows, *wiring, self.beat, self._tor_of, self.copies)
        self._counters["copies_joined"] += joined
        self._counters["copies_unmatched"] += len(records) - joined
        return records.compress(rows[: len(records)] < 0) if joined < len(records) else records[:0]

    def moved(self) -> list[tuple[int, int]]:
        nics = np.flatnonzero(self._tor_of != self._site.fabric.nic_switch)
        return list(zip(nics.tolist(), self._tor_of[nics].tolist(), strict=True))


@hot
def _start_traces(graph, is_open, is_usable, segments, first, homes, targets, tor_of, traces):
    index = 0
    for row in segments:
        family = min(signed(is_over_ipv6(row)), len(homes) - 1)
        home, nic_address = signed(homes[family]), targets[family]
        for run in range(row["runs"] if row["marked"] else 0):
            trace, key = traces[index], key_of(row, run)
            for hop in range(MAX_HOPS):
                trace["path"][hop] = NONE
            nic, layers = aim(graph, is_open, is_usable, row, key, trace["path"])
            levels = signed(graph.level[tor_of[nic]]) + 1 if nic >= 0 else 0
            if nic >= 0:
                trace["path"][levels - 1] = trace["path"][levels] = tor_of[nic]
            target, looped = (home, layers) if nic < 0 else (signed(nic_address[nic]), 0)
            if row["routed_home"]:
                nic, looped = signed(ROUTED_HOME), 2 * layers - 1
                for hop in range(layers, looped):
                    trace["path"][hop] = NONE
            trace["seen"], trace["changed"], trace["intact"], trace["told"], trace["nic"] = 0, 0, 0, 0, nic
            trace["outward_hops"], trace["hops"], trace["spoilt"] = looped or levels, looped or 2 * levels, 0
            for place in range(row["run"]):
                expect_trace(traces, index)
                traces[index] = trace
                traces[index]["flow"] = flow_check(target, port_of(row, key, place))
                traces[index]["digest"], index = digest_as_sent(first + index, payload_of(row, layers)), index + 1


@step
def _note_tor(trace, hop, switch, partner, tor_of):
    """Notes a host's ToR. A host is under the ToR that its probe reaches. But the two of a pair each take some probes
    and some replies."""
    path, nic, outward = trace["path"], trace["nic"], signed(trace["outward_hops"])
    if partner != switch and (tor_of[nic] == switch or tor_of[nic] == partner):
        if path[hop] == partner and trace["seen"] >> 2 * hop & 3:
            path[PEER_HOP] = partner
    elif hop < outward:
        path[outward], tor_of[nic] = switch, switch


@hot
def join_copies(records, slots, rows, traces, level, partner, first_tor, beat, tor_of, copies):
    """Marks each copy's point in its probe's trace. `rows` is scratch, AHEAD longer than the records."""
    for at, record in enumerate(records):
        is_valid = record["prober"] < len(slots) and np.uint32(record["switch"]) < len(level)
        rows[at] = find_row(slots, record["prober"], signed(record["ticket"])) if is_valid else -1
    joined, rows[len(records) :] = 0, -1
    for at in range(len(records)):
        coming = np.uint64(max(rows[at + AHEAD], 0))
        claim(traces, coming)
        claim(traces[coming]["path"], 0)  # a trace is two cache lines
        record, trace = records[at], traces[np.uint64(max(rows[at], 0))]
        if rows[at] < 0 or trace["flow"] != record["flow"]:
            continue
        switch, flags, seen = np.uint32(record["switch"]), signed(record["flags"]), trace["seen"]
        outward, path, egress = signed(trace["outward_hops"]), trace["path"], int(flags & EGRESS != 0)
        if trace["nic"] == ROUTED_HOME:
            depth, turn = signed(level[switch]), outward >> 1
            hop = depth if flags & LAYERS else outward - 1 - depth
            if flags & REPLY or depth > turn or (hop <= turn and path[hop] != switch):
                continue
            path[np.uint64(hop)] = switch
        elif trace["nic"] < 0:
            hop = outward - (flags & LAYERS) - egress
            if flags & REPLY or not 0 <= hop < outward or path[hop] != switch:
                continue
        else:
            depth = signed(level[switch])
            if (outward == 1 or (depth == 0 and switch >= first_tor)) and switch != path[outward]:
                continue  # the prober's link to a bare rail is down, and it sent the probe another way
            if depth >= outward or (switch >= first_tor and depth != outward - 1):
                tor_of[trace["nic"]] = switch if switch >= first_tor else tor_of[trace["nic"]]  # at another depth now
                continue
            hop = 2 * outward - 1 - depth if flags & REPLY else depth
            if switch >= first_tor:
                _note_tor(trace, hop, switch, partner[switch], tor_of)
            path[np.uint64(hop)] = switch
            if hop == outward - 1:
                trace["sequences"][egress] = record["sequence"]
        bit = 1 << (2 * hop + egress)
        is_new = seen & bit == 0  # a replay shows neither that its mirror still works nor that a reply is late
        copies[switch] += is_new
        trace["reply_beat"] = beat if is_new and flags & REPLY else trace["reply_beat"]
        trace["seen"], trace["clocks"][np.uint64(2 * hop + egress)] = seen | bit, record["clock"]
        if flags & REPLY:  # a reset has no payload, so only its checksum can show damage
            is_as_sent = record["digest"] & BAD_CHECKSUM == 0
        else:
            is_as_sent = record["digest"] | BAD_CHECKSUM == trace["digest"] | BAD_CHECKSUM
        if flags & WHOLE and is_as_sent:
            trace["intact"] |= bit
        elif flags & WHOLE:
            trace["changed"] |= bit
            trace["spoilt"] |= (record["digest"] & BAD_CHECKSUM) << hop
        joined += 1
    return joined


@step
def expect_trace(traces, index):
    """Prefetches a later trace, for a loop that is at `index` in a round that has left the cache."""
    coming = np.uint64(min(index + AHEAD, len(traces) - 1))
    expect_later(traces, coming)
    expect_later(traces[coming]["path"], 0)


@kernel
def seen_now(traces):
    """A copy of the traces' column `seen`. NumPy would wait for each trace in turn."""
    seen = np.empty(len(traces), np.uint32)
    for index, trace in enumerate(traces):
        expect_later(traces, index + 2 * AHEAD)
        seen[index] = trace["seen"]
    return seen


@step
def is_planned(trace, hop):
    """Whether the switch at a hop is known without a copy."""
    if trace["nic"] == ROUTED_HOME:
        return hop <= trace["hops"] >> 1
    return trace["nic"] < 0 or trace["outward_hops"] - 1 <= hop <= trace["outward_hops"]


@step
def last_point(mask):
    """The highest bit that is set, or -1."""
    point, mask = -1, signed(mask)
    for shift in (16, 8, 4, 2, 1):
        if mask >> shift:
            point, mask = point + shift, mask >> shift
    return point + mask
