"""Finds the links and host ports that a round's census is seen to have crossed.

Only routed probes show that a link carries traffic: routing may send a loopback round a link that is shut.
"""

import numpy as np

from hopsight.analyzer.join import PEER_HOP, expect_trace
from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import CHANGED, PROMPT
from hopsight.plan.rounds import BASELINE, SWITCHES, Plan
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.octets import mix

BUSY_SAMPLE = 4  # chosen: a large fleet follows one run in so many over its links, which is about 2 a second on each


def carried_ports(site: Site, plan: Plan, traces: np.ndarray, states: np.ndarray) -> tuple[np.ndarray, np.ndarray]:
    """Returns two arrays of ports that have carried probes. First, each way over a link, by the port that it leaves by;
    and a host's port if its NIC answered. Second, for each hop of an answered run that no switch copied, the uplinks of
    the switch below that it may have taken. Nothing else shows a switch that forwards with no mirror and no
    IP-in-IP."""
    sample, fabric = BUSY_SAMPLE if site.rates.is_busy else 1, site.fabric
    carried, uncopied = _carried_ports(site.graph, fabric.partner, plan.segments, traces, states, sample)
    return carried, uncopied


@kernel
def _carried_ports(graph, partner, segments, traces, states, sample):
    runs = 0
    for row in segments:
        runs += row["runs"] * (row["marked"] and row["purpose"] == BASELINE)
    ports, found, stop = np.empty(runs * MAX_HOPS, np.int32), 0, 0
    uncopied, listed = np.empty(runs * MAX_HOPS, np.int32), 0
    for row in segments:
        start, stop = stop, stop + signed(row["runs"]) * signed(row["run"]) * signed(row["marked"])
        if row["purpose"] != BASELINE or row["kind"] == SWITCHES:
            continue
        for index in range(start, stop, signed(row["run"])):
            expect_trace(traces, index)
            trace, is_answered = traces[index], states[index] >= PROMPT and states[index] < CHANGED
            path, outward, seen = trace["path"], signed(trace["outward_hops"]), signed(trace["seen"])
            if is_answered:
                ports[found], found = graph.nic_port[trace["nic"]], found + 1
            if (mix(signed(trace["flow"])) >> 8) % sample or path[PEER_HOP] != NONE:
                continue
            if is_answered and partner[path[outward]] == path[outward]:
                seen |= 15 << 2 * outward - 2  # a server's only ToR needs no copy to show that it was crossed
            for hop in range(signed(trace["hops"]) - 1):
                if seen >> 2 * hop & 3 and seen >> 2 * hop + 2 & 3:
                    side = LOWER if hop < outward else UPPER
                    ports[found] = port_towards(graph, signed(path[hop]), side, signed(path[hop + 1]))
                    found += ports[found] != NONE
            if is_answered:
                for other in range(index + 1, index + signed(row["run"])):
                    seen |= signed(traces[other]["seen"])
                listed = _list_uncopied(graph, trace, seen, uncopied, listed)
    return ports[:found].copy(), uncopied[:listed].copy()


@inner
def _list_uncopied(graph, trace, seen, ports, listed):
    """Adds to the `listed` ports, as far as there is room, and returns their number."""
    path, outward, hops = trace["path"], signed(trace["outward_hops"]), signed(trace["hops"])
    for hop in range(hops):
        down = 1 if hop < outward else -1
        if seen >> 2 * hop & 3 or hop in (outward - 1, outward) or path[hop + down] == NONE:
            continue
        lower, upper = signed(path[hop + down]), NONE if hop in (0, hops - 1) else signed(path[hop - down])
        for port in range(graph.sides[2 * lower + UPPER], graph.sides[2 * lower + UPPER + 1]):
            leads_on = upper == NONE or port_towards(graph, signed(graph.peer[port]), UPPER, upper) != NONE
            if leads_on and listed < len(ports):
                ports[listed], listed = port, listed + 1
    return listed
