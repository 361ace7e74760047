"""Probes in flight: writing them, matching replies to them, and noticing the ones that stay out."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from hopsight.config import Probing
from hopsight.jit import hot, signed
from hopsight.plan import PROBE, Plan, expand
from hopsight.records import INDEX_BITS, batch_of
from hopsight.ring import OFFSET, Ring, find_row
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import LENGTH, WAYPOINTS
from hopsight.wire.octets import fold, word_sum
from hopsight.wire.probe import (
    IP_BYTES,
    MTU,
    SYN,
    TCP,
    TCP_BYTES,
    digest,
    digest_as_sent,
    read_segment,
    write_layer,
    write_syn,
)
from hopsight.wire.tokens import SLOTS, Tokens, decipher, encipher, slot_of
from hopsight.wire.trains import TRAIN, Packets

HOST_TIMEOUT_S = 1.0
MAX_SLICES = 64
BUFFER_BYTES, REPLIES_AT_ONCE = 512 << 10, 8192  # both stay in a core's cache

# A probe goes from UNSENT to OUT, and to OVERDUE if it is still out when its slice is looked over.
# CHANGED is a tour that came home with a good checksum but another payload: answered, yet a lead.
UNSENT, OUT, OVERDUE, ANSWERED, LATE, CHANGED = range(6)
# `target` is the NIC, or for a tour -1 - its route.
FLIGHT = np.dtype([("target", "i4"), ("port", "u2"), ("slice", "u1"), ("state", "u1")])
# `check` is a reset's source address, or the digest of a tour's payload. A reset's `payload` is 0 bytes.
REPLY = np.dtype([("arrived_at", "f8"), ("check", "u4"), ("port", "u2"), ("payload", "u2")])


@dataclass
class Round:
    """Probes with consecutive IDs, sent in equal slices."""

    first: int
    plan: Plan
    slices: int
    rows: np.ndarray  # FLIGHT
    deadline: float = np.inf  # nothing is sent after this, since others may soon seal its batch
    starts_at: float = 0.0
    owner: str = ""
    own_drops: int = 0  # the prober's count when it began
    slices_sent: int = 0
    looked_over: int = 0
    ended_at: float = np.inf

    def answered(self, start: int, stop: int) -> np.ndarray:
        states = self.rows["state"][start:stop]
        return (states >= ANSWERED) & (states != CHANGED)


class Flights:
    def __init__(self, fabric: Fabric, tours: np.ndarray, probing: Probing, tokens: Tokens, prober: int) -> None:
        self._fabric, self._tours, self._probing, self._tokens = fabric, tours, probing, tokens
        self._address = int(fabric.prober_address[prober])
        self.ring = Ring(FLIGHT, 5 * probing.max_rate)
        self.sent_at = np.zeros((SLOTS, MAX_SLICES))
        self._firsts = np.zeros(SLOTS, np.int64)
        self.horizon = 0.0  # when the newest answered probe was sent: the network has had time for all before it
        self.slow_tours = 0  # tours that came home overdue; no host delayed them, so the wire itself is slow
        self.slow_at = np.full(len(fabric.nic_address), -np.inf)  # each NIC's last reply to an overdue probe
        self.slow_replies = np.zeros(len(fabric.nic_address), np.int32)
        self._data, self._trains = np.zeros(BUFFER_BYTES + 2 * MTU, np.uint8), np.zeros(4096, TRAIN)
        self._probes = np.zeros(0, PROBE)
        self._tickets, self._replies = np.zeros(REPLIES_AT_ONCE, np.uint32), np.zeros(REPLIES_AT_ONCE, REPLY)

    def claim(self, first: int, plan: Plan) -> np.ndarray | None:
        rows = self.ring.claim(first, 0, slot_of(first, plan.round), plan.count, self._tokens.mask(first))
        if rows is not None:
            rows.view(np.uint64).fill(0)
            self._firsts[slot_of(first, plan.round)] = first
        return rows

    def write(self, sent: Round) -> Iterator[tuple[Packets, int]]:
        """The round's next slice, a bufferful at a time, each with its number of probes."""
        plan, fabric, slot = sent.plan, self._fabric, slot_of(sent.first, sent.plan.round)
        most, routes = plan.count // sent.slices + len(plan.segments), plan.route_table(self._tours)
        if len(self._probes) < most:
            self._probes = np.zeros(2 * most, PROBE)
        count = expand(
            plan.segments,
            plan.seed,
            sent.slices_sent,
            sent.slices,
            0,
            plan.count,
            fabric.rack_start,
            routes,
            self._probes,
        )
        probes, tokens = self._probes[:count], np.empty(count, np.uint32)
        _take_off(probes, sent.slices_sent, slot << INDEX_BITS | self._tokens.mask(sent.first), sent.rows, tokens)
        encipher(self._tokens.keys, tokens)
        done = 0
        while done < count:
            before = done
            done, trains = _write_probes(
                probes, tokens, done, sent.first, self._address, self._probing.dscp, self._probing.port,
                fabric.nic_address, fabric.address, routes, self._data, self._trains,
            )  # fmt: skip
            yield Packets(self._data, self._trains[:trains]), done - before

    def hear(self, packets: Packets) -> tuple[int, int]:
        """Returns how many packets answered a probe, and how many were of no use."""
        train = packet = matched = 0
        while train < len(packets.trains):
            count, train, packet = _read_replies(
                *packets, train, packet, self._address, self._probing.port, self._tickets, self._replies
            )
            decipher(self._tokens.keys, self._tickets[:count])
            found, slow_tours, self.horizon = _match_replies(
                self._tickets[:count], self._replies, self.ring.slots, self.ring.rows, self._firsts, self.sent_at,
                self._fabric.nic_address, self.horizon, self.slow_at, self.slow_replies,
            )  # fmt: skip
            matched, self.slow_tours = matched + found, self.slow_tours + slow_tours
        return matched, sum(packets.trains["count"].tolist()) - matched


def packet_as_sent(fabric: Fabric, probing: Probing, tokens: Tokens, plan: Plan, probe_id: int) -> bytes:
    """One probe of a focus batch, written again by the code that sent it."""
    assert plan.routes is not None
    batch = batch_of(probe_id)
    index, data, trains = probe_id - batch, np.zeros(2 * MTU, np.uint8), np.zeros(1, TRAIN)
    start, number = plan.round_of(index)
    stamp = slot_of(batch + start, number) << INDEX_BITS | tokens.mask(batch + start)
    token = np.array([(index - start) ^ stamp], np.uint32)
    encipher(tokens.keys, token)
    _write_probes(
        plan.probes(fabric, plan.routes, index, index + 1), token, 0, batch, int(fabric.prober_address[plan.prober]),
        probing.dscp, probing.port, fabric.nic_address, fabric.address, plan.routes, data, trains,
    )  # fmt: skip
    return data[: trains[0]["size"]].tobytes()


@hot
def _take_off(probes, part, stamp, rows, tickets):
    for i in range(len(probes)):
        probe = probes[i]
        row = rows[probe["index"]]
        row["target"] = probe["nic"] if probe["nic"] >= 0 else -1 - probe["route"]
        row["port"], row["slice"], row["state"] = probe["port"], part, OUT
        tickets[i] = probe["index"] ^ stamp


@hot
def _write_probes(probes, tokens, done, first, source, mark, closed_port, nics, switches, routes, data, trains):
    """Returns how many probes are now written in all, and the trains in this bufferful."""
    at, filled, last_size = 0, 0, 0
    while done < len(probes) and at < BUFFER_BYTES and filled < len(trains):
        probe = probes[done]
        route, payload, dscp = probe["route"], signed(probe["payload"]), mark * signed(probe["marked"])
        layers = signed(routes[route, LENGTH]) if route >= 0 else 0
        size = IP_BYTES * (layers + 1) + TCP_BYTES + payload
        if size != last_size:
            trains[filled]["offset"], trains[filled]["size"], trains[filled]["count"] = at, size, 0
            filled, last_size = filled + 1, size
        trains[filled - 1]["count"] += 1
        for layer in range(layers):
            waypoint = signed(switches[routes[route, WAYPOINTS + layer]])
            write_layer(data, at + IP_BYTES * layer, size - IP_BYTES * layer, dscp, source, waypoint)
        target = signed(nics[probe["nic"]]) if probe["nic"] >= 0 else source
        write_syn(
            data, at + IP_BYTES * layers, first + probe["index"], signed(tokens[done]), payload, dscp,
            source, target, signed(probe["port"]), closed_port,
        )  # fmt: skip
        at, done = at + size, done + 1
    return done, filled


@hot
def _read_replies(data, trains, train, packet, address, closed_port, tokens, replies):
    """Reads resets, and tours that came home whole, until `tokens` is full. Returns how many, and where to go on."""
    filled = 0
    while train < len(trains):
        size, count = signed(trains[train]["size"]), trains[train]["count"]
        while packet < count:
            if filled == len(tokens):
                return filled, train, packet
            at = trains[train]["offset"] + packet * size
            packet += 1
            kind, token, prober, target, port, start, payload = read_segment(data, at, at + size, closed_port)
            if kind == SYN:
                length = TCP_BYTES + payload
                if target != address or start + payload > at + size:
                    continue
                if fold(word_sum(data, at + 12, 8 + length) + TCP + length) != 0xFFFF:
                    continue
                target = digest(data, start, payload)
            if kind and prober == address:
                reply = replies[filled]
                reply["arrived_at"], reply["check"] = trains[train]["arrived_at"], target
                reply["port"], reply["payload"], tokens[filled] = port, payload, token
                filled += 1
        train, packet = train + 1, 0
    return filled, train, packet


@hot
def _match_replies(tickets, replies, slots, rows, firsts, sent_at, nics, horizon, slow_at, slow_replies):
    matched = slow_tours = 0
    for i in range(len(tickets)):
        ticket, reply = signed(tickets[i]), replies[i]
        at = find_row(slots, 0, ticket)
        if at < 0:
            continue
        row = rows[at]
        nic = row["target"]
        if not OUT <= row["state"] <= OVERDUE or row["port"] != reply["port"] or (nic >= 0) != (reply["payload"] == 0):
            continue
        if nic >= 0 and nics[nic] != reply["check"]:
            continue
        if nic >= 0 and row["state"] == OVERDUE:
            slow_at[nic] = reply["arrived_at"]
            slow_replies[nic] += 1
        slow_tours += nic < 0 and row["state"] == OVERDUE
        slot = ticket >> INDEX_BITS
        sent = sent_at[slot, row["slice"]]
        row["state"] = LATE if reply["arrived_at"] - sent > HOST_TIMEOUT_S else ANSWERED
        if nic < 0 and row["state"] == ANSWERED:
            as_sent = digest_as_sent(firsts[slot] + at - slots[0, slot, OFFSET], signed(reply["payload"]))
            row["state"] = ANSWERED if as_sent == reply["check"] else CHANGED
        horizon, matched = max(horizon, sent), matched + 1
    return matched, slow_tours, horizon


@hot
def list_unanswered(rows, missing, late):
    """Fills in the indexes of probes with no reply and of those with a late one. Returns how many of each."""
    missed = slow = 0
    for index in range(len(rows)):
        if rows[index]["state"] < ANSWERED:
            missing[missed], missed = index, missed + 1
        elif rows[index]["state"] == LATE:
            late[slow], slow = index, slow + 1
    return missed, slow


def unanswered(rows: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    missing, late = np.empty(len(rows), np.uint32), np.empty(len(rows), np.uint32)
    missed, slow = list_unanswered(rows, missing, late)
    late, late_rows = late[:slow], rows[late[:slow]]
    # No host delays a tour. Where one came late, so did its slice, and the hosts are not to blame.
    held_up = late_rows["slice"][late_rows["target"] < 0]
    return missing[:missed].copy(), late[~np.isin(late_rows["slice"], held_up)] if len(held_up) else late.copy()
