"""Writes a round's probes as packets, a bufferful at a time, and notes each in its row."""

from collections.abc import Iterator

import numpy as np

from hopsight.config import Probing
from hopsight.jit import hot, signed, step
from hopsight.plan import RACKS, ROUTES, Plan, aim, fitted_payload, port_of, share, sticky_port
from hopsight.prober.rows import FLIGHT, Round, row_out
from hopsight.records import INDEX_BITS, batch_of
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import LENGTH, NIC, WAYPOINTS
from hopsight.wire.probe import ID_BYTES, IP_BYTES, MTU, TCP_BYTES, write_layer, write_syn
from hopsight.wire.tokens import Tokens, encipher, slot_of
from hopsight.wire.trains import TRAIN, Packets

BUFFER_BYTES, BLOCK = 384 << 10, 1024  # the buffer stays in a core's second cache, and a block's columns in its first
TARGETS, PORTS, TOKENS = range(3)


class Writer:
    def __init__(self, fabric: Fabric, tours: np.ndarray, probing: Probing, tokens: Tokens, prober: int) -> None:
        self._fabric, self._tours, self._tokens = fabric, tours, tokens
        self._sender = int(fabric.prober_address[prober]), probing.dscp, probing.port
        self._data, self._trains = np.zeros(BUFFER_BYTES + 2 * MTU, np.uint8), np.zeros(4 * BLOCK, TRAIN)
        self._columns = np.zeros((3, BLOCK), np.uint32)

    def next_slice(self, sent: Round) -> Iterator[tuple[Packets, int]]:
        """Each bufferful comes with its number of probes, and is valid until the next is taken."""
        return self._write(sent, 0, sent.plan.count, 0, sent.plan.round)

    def packet_as_sent(self, plan: Plan, probe_id: int) -> bytes:
        """One probe of a sealed batch, written again by the code that sent it."""
        batch = batch_of(probe_id)
        index, whole = probe_id - batch, Round(batch, plan, 1, np.empty(plan.count, FLIGHT))
        (data, trains), _ = next(self._write(whole, index, index + 1, *plan.round_of(index)))
        return data[: trains[0]["size"]].tobytes()

    def _write(self, sent: Round, start: int, stop: int, origin: int, number: int) -> Iterator[tuple[Packets, int]]:
        """Tokens are made from the round's `number` in its batch, and count from the index `origin`."""
        plan, fabric, rows = sent.plan, self._fabric, sent.rows.view(np.int64)
        stamp = slot_of(sent.first + origin, number) << INDEX_BITS | self._tokens.mask(sent.first + origin)
        while start < stop:
            start, probes, trains = _write_share(
                plan.segments, plan.seed, sent.slices_sent, sent.slices, start, stop, sent.first, origin, stamp,
                *self._sender, self._tokens.keys, fabric.rack_start, fabric.nic_address, fabric.address,
                plan.route_table(self._tours), rows, self._columns, self._data, self._trains,
            )  # fmt: skip
            if probes:
                yield Packets(self._data, self._trains[:trains]), probes


@hot
def _write_share(
    segments, seed, part, parts, start, stop, first, origin, stamp, source, mark, closed_port,
    keys, rack_start, nics, switches, routes, rows, columns, data, trains,
):  # fmt: skip
    """One of `parts` equal shares of each segment, from index `start` until the buffer is full.
    Returns the index at which to go on, and the probes and trains written."""
    at = base = probes = filled = 0
    for segment in segments:
        low, high = share(segment, base, part, parts)
        low, high, routed = max(low, start), min(high, stop), segment["kind"] == ROUTES
        payload, dscp = signed(segment["payload"]), mark * signed(segment["marked"])
        while low < high:
            longest = MTU if routed else IP_BYTES + TCP_BYTES + payload
            count = min(high - low, BLOCK, (BUFFER_BYTES - at) // longest, len(trains) - filled)
            if count <= 0:
                return low, probes, filled
            targets, ports, tokens = columns[TARGETS, :count], columns[PORTS, :count], columns[TOKENS, :count]
            aim(segment, low - base, rack_start, targets)
            _take_off(segment["port"], seed, low, origin, stamp, part, targets, ports, tokens, rows[low : low + count])
            for i in range(count if segment["kind"] == RACKS and segment["port"] else 0):
                ports[i] = sticky_port(segment["port"], targets[i])
                rows[low + i] = row_out(signed(targets[i]), signed(ports[i]), part)
            encipher(keys, tokens)
            if routed:
                for i in range(count):
                    route = signed(targets[i])
                    nic, layers = signed(routes[route, NIC]), signed(routes[route, LENGTH])
                    size = IP_BYTES * (layers + 1) + TCP_BYTES + fitted_payload(payload, layers)
                    rows[low + i] = row_out(nic if nic >= 0 else -1 - route, signed(ports[i]), part)
                    for layer in range(layers):
                        waypoint = signed(switches[routes[route, WAYPOINTS + layer]])
                        write_layer(data, at + IP_BYTES * layer, size - IP_BYTES * layer, dscp, source, waypoint)
                    write_syn(
                        data, at + IP_BYTES * layers, first + low + i, signed(tokens[i]),
                        fitted_payload(payload, layers), dscp, source, signed(nics[nic]) if nic >= 0 else source,
                        signed(ports[i]), closed_port,
                    )  # fmt: skip
                    at, filled = at + size, _couple(trains, filled, at, size, 1)
            else:
                if payload == ID_BYTES:  # the same with a constant, for a loop with nothing in it but the header
                    _to_hosts(data, at, first + low, ID_BYTES, dscp, source, closed_port, nics, targets, ports, tokens)
                else:
                    _to_hosts(data, at, first + low, payload, dscp, source, closed_port, nics, targets, ports, tokens)
                at, filled = at + count * longest, _couple(trains, filled, at, longest, count)
            low, probes = low + count, probes + count
        base += segment["count"]
    return stop, probes, filled


@step
def _take_off(fixed_port, seed, low, origin, stamp, part, targets, ports, tickets, rows):
    for i in range(len(rows)):
        port = port_of(fixed_port, seed, low + i)
        ports[i], tickets[i], rows[i] = port, (low + i - origin) ^ stamp, row_out(signed(targets[i]), port, part)


@step
def _to_hosts(data, at, first, payload, dscp, source, closed_port, nics, targets, ports, tokens):
    for i in range(len(targets)):
        write_syn(
            data, at + i * (IP_BYTES + TCP_BYTES + payload), first + i, signed(tokens[i]), payload, dscp,
            source, signed(nics[targets[i]]), signed(ports[i]), closed_port,
        )  # fmt: skip


@step
def _couple(trains, filled, at, size, count):
    """Adds packets to the last train, or to a new one if they are of another size. Returns how many trains."""
    if not filled or trains[filled - 1]["size"] != size:
        trains[filled]["offset"], trains[filled]["size"], trains[filled]["count"] = at, size, 0
        filled += 1
    trains[filled - 1]["count"] += count
    return filled
