"""Writes the headers of a block of probes. Each loop waits for memory, and does its arithmetic meanwhile."""

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.base.memory import claim, expect
from hopsight.cluster.messages import OUT
from hopsight.plan.rounds import drawn_port, payload_of, port_of
from hopsight.topology.graph import NONE
from hopsight.wire.octets import copy_bytes
from hopsight.wire.probe import IP_BYTES, write_head, write_layer
from hopsight.wire.streaming import LINE_BYTES

FRAMES_AHEAD, LOOPBACKS_AHEAD, ROWS_AHEAD, NICS_AHEAD = 24, 8, 96, 16  # measured


@hot
def write_routed(row, key, probe_id, tokens, nics, source, closed_port, addresses, flights, step, data, at, stride):
    """With their rows."""
    run, payload, dscp, i = signed(row["run"]), payload_of(row, 0), signed(row["dscp"]), np.uint64(0)
    fixed_port, key_stride = signed(row["port"]), signed(row["stride"])  # every write may alias the row
    for number, nic in enumerate(nics):
        expect(addresses, nics[min(number + NICS_AHEAD, len(nics) - 1)])
        target, port = signed(addresses[np.uint32(nic)]), fixed_port or drawn_port(key)
        for _ in range(run):
            claim(data, at + FRAMES_AHEAD * stride)
            claim(flights, signed(i) + ROWS_AHEAD)
            flight = flights[i]
            flight["nic"], flight["step"], flight["port"], flight["state"] = nic, step, port, OUT
            write_head(data, at, probe_id, signed(tokens[i]), payload, dscp, source, target, port, closed_port)
            at, i, probe_id = at + stride, i + np.uint64(1), probe_id + 1
        key += key_stride


@hot
def write_loopbacks(
    row, key, probe_id, tokens, routes, layers, source, closed_port, switches, flights, step, data, at, size, stride
):
    """With their rows. The probes of a run have the same layers."""
    run, payload, dscp, i = signed(row["run"]), payload_of(row, layers), signed(row["dscp"]), np.uint64(0)
    inner = IP_BYTES * layers
    for route in routes:
        for layer in range(layers):
            waypoint = signed(switches[np.uint32(route[layer])])
            write_layer(data, at + IP_BYTES * layer, size - IP_BYTES * layer, dscp, source, waypoint)
        for place in range(run):
            for line in range(0, inner + LINE_BYTES, LINE_BYTES):
                claim(data, at + LOOPBACKS_AHEAD * stride + line)
            claim(flights, signed(i) + ROWS_AHEAD)
            flight, port = flights[i], port_of(row, key, place)
            flight["nic"], flight["step"], flight["port"], flight["state"] = NONE, step, port, OUT
            write_head(data, at + inner, probe_id, signed(tokens[i]), payload, dscp, source, source, port, closed_port)
            if place:
                copy_bytes(data, at, data, at - place * stride, inner)
            at, i, probe_id = at + stride, i + np.uint64(1), probe_id + 1
        key += signed(row["stride"])
