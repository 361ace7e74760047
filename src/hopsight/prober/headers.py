"""Writes the headers and rows of a block of IPv4 probes, sixteen at a time. The bytes are those of `probe.write_layer`
and `probe.write_head`, which a test checks."""

import numpy as np

from hopsight.base.jit import inner, signed
from hopsight.base.memory import claim
from hopsight.cluster.messages import OUT
from hopsight.plan.rounds import LOWEST_PORT, is_pinned, payload_of
from hopsight.prober.rows import FLIGHT_BYTES, claim_rows
from hopsight.topology.graph import NONE
from hopsight.wire.lanes import (
    LANES,
    WORD_BYTES,
    gather,
    in_network_order,
    is_below,
    lane_numbers,
    load,
    spread,
    store_apart,
    store_rows,
)
from hopsight.wire.layout import DONT_FRAGMENT, FIRST_HALF_WORD, TTL
from hopsight.wire.probe import (
    IP_BYTES,
    IP_IN_IP,
    PATTERN_COUNT,
    PATTERN_SUMS,
    SYN,
    TCP,
    TCP_BYTES,
    WINDOW,
)
from hopsight.wire.streaming import LINE_BYTES, expect_later

# Measured: a line is fetched into the second cache this far ahead, and claimed for writing when it is nearer.
FETCH_BYTES, CLAIM_BYTES, ROWS_AHEAD = 8192, 2048, 96
# By a payload's words, the sums of any sixteen patterns in a row.
SUMS_BY_LENGTH = np.ascontiguousarray(np.tile(PATTERN_SUMS.T % 0xFFFF, 2), np.uint32)


@inner
def _halves(words):
    return (words & 0xFFFF) + (words >> 16)


@inner
def _checksum(total):
    return _halves(_halves(total)) ^ 0xFFFF


@inner
def _ip_words(length, protocol, dscp, source, destination):
    first, third = (FIRST_HALF_WORD | dscp << 2) << 16 | length, (TTL << 8 | protocol) << 16
    third |= _checksum(_halves(first) + DONT_FRAGMENT + _halves(third) + _halves(source) + _halves(destination))
    swap = in_network_order
    return swap(first), swap(DONT_FRAGMENT), swap(third), swap(source), swap(destination)


@inner
def _tcp_words(first_id, tokens, payload, source, destination, ports):
    """The words of each probe's TCP header and of its ID. The IDs count on from the first."""
    sequence, flags = tokens - (1 + payload), (0x5000 | SYN) << 16 | WINDOW
    high, low, swap = first_id >> 32, lane_numbers() + first_id, in_network_order
    total = load(SUMS_BY_LENGTH[np.uint64(payload >> 2)], first_id % PATTERN_COUNT * WORD_BYTES)
    total += _halves(source) + TCP + TCP_BYTES + payload + _halves(flags) + _halves(high)
    total += _halves(destination) + _halves(ports) + _halves(sequence) + _halves(low)
    return swap(ports), swap(sequence), swap(0), swap(flags), swap(_checksum(total) << 16), swap(high), swap(low)


@inner
def _drawn_ports(keys):
    """The source port that `rounds.drawn_port` gives for each key."""
    bits = keys * 0x9E3779B1
    return LOWEST_PORT + (((bits ^ bits >> 15) * 0x85EBCA6B >> 16) * 3 >> 2)


@inner
def _fetch_ahead(data, at):
    expect_later(data, at + FETCH_BYTES)
    claim(data, at + CLAIM_BYTES)


@inner
def _look_up_addresses(nics, routes, layers, addresses, switches):
    """Replaces the switches in `routes` by their addresses. With no layers, it writes each NIC's there instead."""
    for route in routes[: len(routes) * (layers > 0)]:
        store_rows(route, 0, LANES, (gather(switches, load(route, 0) & is_below(lane_numbers(), layers)),))
    for first in range(0, len(routes) * (layers == 0), LANES):
        some = load(nics, first * WORD_BYTES) & is_below(lane_numbers(), len(routes) - first)
        store_rows(routes, first * WORD_BYTES, LANES, (gather(addresses, some),))


@inner
def write_probes(
    row, key, probe_id, tokens, nics, routes, layers, source, closed_port, addresses, switches, flights, step, data, at,
    stride,
):  # fmt: skip
    """Writes a probe for each of the `flights`, with that row. `nics` and `routes` are for each run, and the routes are
    used up. The `tokens` and `nics` are read sixteen at a time, so there must be some to spare."""
    run, payload, dscp = signed(row["run"]), payload_of(row, layers), signed(row["dscp"])
    fixed_port, key_stride = signed(row["port"]), signed(row["stride"])  # every write may alias the row
    length, outer, wrapped = IP_BYTES + TCP_BYTES + payload, IP_BYTES * layers, 0
    flow_step = signed(is_pinned(row)) << 24  # as in `rounds.port_of`
    _look_up_addresses(nics, routes, layers, addresses, switches)
    for first in range(0, len(flights), LANES):
        count, numbers = min(len(flights) - first, LANES), lane_numbers() + first
        runs = numbers * ((1 << 16) // run + 1) >> 16 & is_below(numbers, len(flights))  # exact up to 256
        keys = runs * key_stride + key
        if layers:
            nic, target, keys = spread(NONE), spread(source), keys + (numbers - runs * run) * flow_step
            while wrapped * run < first + count:
                _write_layers(
                    routes[wrapped], layers, run, length, dscp, source, data, at + wrapped * run * stride, stride
                )
                wrapped += 1
        else:
            nic = load(nics, first * WORD_BYTES) if run == 1 else gather(nics, runs)
            target = load(routes, first * WORD_BYTES) if run == 1 else gather(routes, runs)
            for number in range(first, first + count):
                _fetch_ahead(data, at + number * stride)
        port = spread(fixed_port) if fixed_port else _drawn_ports(keys)
        claim_rows(flights, first + ROWS_AHEAD)
        store_rows(flights, first * FLIGHT_BYTES, count, (nic, step, port | OUT << 16))
        own_tokens, ports = load(tokens, first * WORD_BYTES), port << 16 | closed_port
        tcp = _tcp_words(probe_id + first, own_tokens, payload, source, target, ports)
        store_apart(
            data, at + first * stride + outer, stride, count, _ip_words(length, TCP, dscp, source, target) + tcp
        )


@inner
def _write_layers(waypoints, layers, run, length, dscp, source, data, at, stride):
    """Writes the IP-in-IP headers of a run's probes. Each lane is a layer."""
    words = _ip_words((layers - lane_numbers()) * IP_BYTES + length, IP_IN_IP, dscp, source, load(waypoints, 0))
    for _ in range(run):
        line = at
        while line < at + IP_BYTES * layers + LINE_BYTES:
            _fetch_ahead(data, line)
            line += LINE_BYTES
        store_rows(data, at, layers, words)
        at += stride
