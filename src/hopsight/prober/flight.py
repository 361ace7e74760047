"""Probes in flight: room for their rows, and matching replies to them."""

import numpy as np

from hopsight.config import Probing
from hopsight.jit import hot, signed, step
from hopsight.plan import Plan
from hopsight.prober.rows import ANSWERED, CHANGED, FLIGHT, LATE, OUT, OVERDUE
from hopsight.prober.writer import Writer
from hopsight.records import INDEX_BITS, MAX_BATCH
from hopsight.ring import COUNT, MASK, OFFSET, Ring
from hopsight.topology.fabric import Fabric
from hopsight.wire.octets import fold, word_sum
from hopsight.wire.probe import IP_BYTES, RST, SYN, TCP, TCP_BYTES, digest, digest_as_sent, read_segment
from hopsight.wire.tokens import SLOTS, Tokens, decipher, slot_of
from hopsight.wire.trains import Packets

HOST_TIMEOUT_S = 1.0
OWN_DELAY_S = 0.1  # our own queues add to a round trip, and a whole burst may come back within this of the limit
MAX_SLICES, RESET_BYTES = 64, IP_BYTES + TCP_BYTES
TOURS, TOTAL_S, LONGEST_S = range(3)  # of the round trips of the tours that came home lately
REPLIES_AT_ONCE = 8192  # they stay in a core's cache

# `check` is a reset's source address, or the digest of a tour's payload. A reset's `payload` is 0 bytes.
REPLY = np.dtype([("arrived_at", "f8"), ("check", "u4"), ("port", "u2"), ("payload", "u2")])


class Flights:
    def __init__(self, fabric: Fabric, tours: np.ndarray, probing: Probing, tokens: Tokens, prober: int) -> None:
        self._fabric, self._probing, self._tokens = fabric, probing, tokens
        self._address = int(fabric.prober_address[prober])
        self.ring = Ring(FLIGHT, 5 * probing.max_rate)
        self.sent_at = np.zeros((SLOTS, MAX_SLICES))
        self._firsts = np.zeros(SLOTS, np.int64)
        self.horizon = 0.0  # when the newest answered probe was sent: the network has had time for all before it
        self.slow_tours = 0  # tours that came home overdue; no host delayed them, so the wire itself is slow
        self._tours_home = np.zeros(3)
        self.slow_at = np.full(len(fabric.nic_address), -np.inf)  # each NIC's last reply to an overdue probe
        self.slow_replies = np.zeros(len(fabric.nic_address), np.int32)
        self.write = Writer(fabric, tours, probing, tokens, prober).next_slice
        self._tickets, self._replies = np.zeros(REPLIES_AT_ONCE, np.uint32), np.zeros(REPLIES_AT_ONCE, REPLY)

    def claim(self, first: int, plan: Plan) -> np.ndarray | None:
        rows = self.ring.claim(first, 0, slot_of(first, plan.round), plan.count, self._tokens.mask(first))
        if rows is not None:
            rows.view(np.uint64).fill(0)
            self._firsts[slot_of(first, plan.round)] = first
        return rows

    @property
    def slowest_trip_s(self) -> float:
        return float(self._tours_home[LONGEST_S])

    def take_round_trip_s(self) -> float:
        """The tours' mean since the last call."""
        (tours, total_s, _), self._tours_home[:] = self._tours_home.tolist(), 0
        return total_s / max(tours, 1)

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
                self._fabric.nic_address, self.horizon, self.slow_at, self.slow_replies, self._tours_home,
            )  # fmt: skip
            matched, self.slow_tours = matched + found, self.slow_tours + slow_tours
        return matched, sum(packets.trains["count"].tolist()) - matched


@hot
def _read_replies(data, trains, train, packet, address, closed_port, tokens, replies):
    """Reads resets, and tours that came home whole, until `tokens` is full. Returns how many, and where to go on."""
    filled = np.uint64(0)
    while train < len(trains) and signed(filled) < len(tokens):
        size, arrived_at = signed(trains[train]["size"]), trains[train]["arrived_at"]
        at = trains[train]["offset"] + packet * size
        count = min(trains[train]["count"] - packet, len(tokens) - signed(filled))
        for _ in range(count):
            # With the length a constant, all that concerns a SYN drops out of the loop for resets.
            if size == RESET_BYTES:
                kind, token, prober, check, port, _, payload = read_segment(data, at, at + RESET_BYTES, closed_port)
                kind *= kind == RST
            else:
                kind, token, prober, check, port, payload = _read_reply(data, at, at + size, address, closed_port)
            reply, tokens[filled] = replies[filled], token
            reply["arrived_at"], reply["check"], reply["port"], reply["payload"] = arrived_at, check, port, payload
            at, filled = at + size, filled + np.uint64(kind != 0 and prober == address)
        packet += count
        if packet == trains[train]["count"]:
            train, packet = train + 1, 0
    return signed(filled), train, packet


@step
def _read_reply(data, at, end, address, closed_port):
    kind, token, prober, check, port, start, payload = read_segment(data, at, end, closed_port)
    if kind == SYN:
        length = TCP_BYTES + payload
        if (
            check == address
            and start + payload <= end
            and fold(word_sum(data, at + 12, 8 + length) + TCP + length) == 0xFFFF
        ):
            check = digest(data, start, payload)
        else:
            kind = 0
    return kind, token, prober, check, port, payload


@hot
def _match_replies(tickets, replies, slots, rows, firsts, sent_at, nics, horizon, slow_at, slow_replies, tours_home):
    matched = slow_tours = 0
    slot = offset = count = mask = previous = -1
    for i in range(len(tickets)):
        ticket, reply = signed(tickets[i]), replies[i]
        if ticket >> INDEX_BITS != slot:
            slot = ticket >> INDEX_BITS
            offset, count, mask = slots[0, slot, OFFSET], slots[0, slot, COUNT], slots[0, slot, MASK]
        index = (ticket & (MAX_BATCH - 1)) ^ mask
        if index >= count:
            continue
        row = rows[np.uint64(offset + index)]
        nic, state, sent = row["target"], row["state"], sent_at[np.uint64(slot), row["slice"]]
        if not OUT <= state <= OVERDUE or row["port"] != reply["port"]:
            continue
        answer = LATE if reply["arrived_at"] - sent > HOST_TIMEOUT_S + OWN_DELAY_S else ANSWERED
        if nic >= 0:
            if reply["payload"] or nics[np.uint32(nic)] != reply["check"]:
                continue
            if state == OVERDUE:
                if not 0 < index - previous <= 2:  # replies that are late in step were held up together, not by a host
                    slow_at[nic] = reply["arrived_at"]
                slow_replies[nic], previous = slow_replies[nic] + 1, index
        elif reply["payload"]:
            slow_tours += state == OVERDUE
            trip_s = min(reply["arrived_at"] - sent, HOST_TIMEOUT_S)
            tours_home[TOURS] += 1
            tours_home[TOTAL_S] += trip_s
            tours_home[LONGEST_S] = max(tours_home[LONGEST_S], trip_s)
            if answer == ANSWERED and digest_as_sent(firsts[slot] + index, signed(reply["payload"])) != reply["check"]:
                answer = CHANGED
        else:
            continue
        row["state"], matched = answer, matched + 1
        if sent > horizon:
            horizon = sent
    return matched, slow_tours, horizon
