"""Writes probes one by one, in either family: those of IPv6, and all where some switch or host lacks IPv4.

A probe whose host, or a switch on whose route, has no address in its family is not written. Its row stays UNSENT, so it
is neither lost nor counted. Nor is a loopback written by way of a switch from which `tunnel_ends.py` withholds it.
"""

import numpy as np

from hopsight.base.jit import hot, inner, signed
from hopsight.cluster.messages import OUT, UNSENT
from hopsight.plan.rounds import LOWEST_PORT, dscp_of, is_over_ipv6, payload_of, port_of
from hopsight.prober.rows import WITHHELD
from hopsight.topology.addresses import families_of, has_family, words_of
from hopsight.topology.dual_stack import FAMILIES
from hopsight.topology.fabric import Fabric
from hopsight.wire.layout import IPV4, IPV6
from hopsight.wire.probe import TCP_BYTES, write_head, write_layer, write_pattern

TEST_PORT = LOWEST_PORT - 1  # the source port of the loopbacks that are never withheld


def address_words(fabric: Fabric, prober: int) -> np.ndarray:
    """The `words_of` each switch, then each target, and last the prober, in a table for each family. It is empty if all
    of them are probed in IPv4 alone."""
    keys = np.concatenate([fabric.address, fabric.probed_address, fabric.prober_address[[prober]]])
    if families_of(fabric) == (4,) and has_family(fabric, keys, 4).all():
        return np.zeros((len(FAMILIES), 0, 2), np.int64)
    return np.array([words_of(fabric, keys, family) for family in FAMILIES])


@inner
def _can_send(own, is_withheld, is_test, nic, route, layers):
    """Whether a probe's host and route have the addresses that it needs, and are not withheld. `own` and `is_withheld`
    are those of one family."""
    for node in route[:layers]:
        if not own[node, 0] | own[node, 1] or (is_withheld[node] and not is_test):
            return False
    return layers > 0 or own[len(is_withheld) + nic, 0] | own[len(is_withheld) + nic, 1] != 0


@hot
def write_singly(
    row, key, probe_id, tokens, nics, routes, layers, words, is_withheld, closed_port, flights, step, data, at, stride,
    is_whole,
):  # fmt: skip
    """Writes probes as `headers.write_probes` does, and with their patterns if each `is_whole`. Returns how many it
    wrote."""
    layout, family = (IPV6, 1) if is_over_ipv6(row) else (IPV4, 0)
    own, first_nic, is_sent = words[family], is_withheld.shape[1], False
    run, payload, dscp, written = signed(row["run"]), payload_of(row, layers), dscp_of(row), 0
    source, length = (own[-1, 0], own[-1, 1]), layout.header_bytes * (layers + 1) + TCP_BYTES + payload
    for number, flight in enumerate(flights):
        nic, route = signed(nics[number // run]), routes[number // run]
        port = port_of(row, key + number // run * signed(row["stride"]), number % run)
        if number % run == 0:
            is_sent = _can_send(own, is_withheld[family], port == TEST_PORT, nic, route, layers)
        flight["nic"], flight["step"], flight["port"] = nic, step, port if is_sent else WITHHELD
        flight["state"] = OUT if is_sent else UNSENT
        if not is_sent:
            continue
        start, written = at + written * stride, written + 1
        for layer in range(layers):
            outer, waypoint = layer * layout.header_bytes, (own[route[layer], 0], own[route[layer], 1])
            write_layer(layout, data, start + outer, length - outer, dscp, source, waypoint)
        start += layers * layout.header_bytes
        target = source if layers else (own[first_nic + nic, 0], own[first_nic + nic, 1])
        token = signed(tokens[number])
        write_head(layout, data, start, probe_id + number, token, payload, dscp, source, target, port, closed_port)
        if is_whole:
            write_pattern(layout, data, start, probe_id + number, payload)
    return written
