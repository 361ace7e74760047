"""Finds the links and host ports that a round's census is seen to have crossed.

Only routed probes show that a link carries traffic: routing may send a loopback round a link that is shut.
"""

import numpy as np

from hopsight.analyzer.join import PEER_HOP
from hopsight.base.jit import kernel, signed
from hopsight.cluster.messages import CHANGED, PROMPT
from hopsight.plan.rounds import BASELINE, SWITCHES, Plan
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards
from hopsight.topology.routes import MAX_HOPS
from hopsight.wire.octets import mix

BUSY_SAMPLE = 4  # chosen: a large fleet follows one run in so many over its links, which is about 2 a second on each


def carried_ports(site: Site, plan: Plan, traces: np.ndarray, states: np.ndarray) -> np.ndarray:
    """Each way over a link is listed by the port that it leaves by, and a host's port if its NIC answered."""
    sample = BUSY_SAMPLE if site.rates.is_busy else 1
    return np.asarray(_carried_ports(site.graph, plan.segments, traces, states, sample))


@kernel
def _carried_ports(graph, segments, traces, states, sample):
    runs = 0
    for row in segments:
        runs += row["runs"] * (row["marked"] and row["purpose"] == BASELINE)
    ports, found, stop = np.empty(runs * MAX_HOPS, np.int32), 0, 0
    for row in segments:
        start, stop = stop, stop + signed(row["runs"]) * signed(row["run"]) * signed(row["marked"])
        if row["purpose"] != BASELINE or row["kind"] == SWITCHES:
            continue
        for index in range(start, stop, signed(row["run"])):
            trace = traces[index]
            path, outward = trace["path"], signed(trace["outward_hops"])
            if PROMPT <= states[index] < CHANGED:
                ports[found], found = graph.nic_port[trace["nic"]], found + 1
            if (mix(signed(trace["flow"])) >> 8) % sample or path[PEER_HOP] != NONE:
                continue
            for hop in range(signed(trace["hops"]) - 1):
                if trace["seen"] >> 2 * hop & 3 and trace["seen"] >> 2 * hop + 2 & 3:
                    side = LOWER if hop < outward else UPPER
                    ports[found] = port_towards(graph, signed(path[hop]), side, signed(path[hop + 1]))
                    found += ports[found] != NONE
    return ports[:found].copy()
