"""The parts of switches that a fault may be in, and which of them a probe meets.

Each part of each node is an *entry* in the arrays of the screen and of the check for `healthy`. So is each link, by the
port of its lower end, and each host's port. Those come after all the nodes' entries.
"""

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import HOST
from hopsight.localizer.experiments.gear import LOUD, is_blocked, port_to, side_towards
from hopsight.topology.graph import LOWER, NONE, UPPER

FROM_ABOVE, FROM_BELOW, TO_ABOVE, TO_BELOW, EAST_WEST, PARTS = range(6)
# Nothing crosses a ToR east-west, and its probes to hosts are lost as one with their replies. So it has these instead.
HOSTS, HOSTS_LARGE = EAST_WEST, TO_BELOW
MOST_ENTRIES = 96  # that one probe meets: three parts and two links at each hop, and to spare


@inner
def link_entry(gear, port):
    lower = port if port < gear.graph.sides[2 * gear.graph.owner[port] + 1] else gear.graph.far_port[port]
    return len(gear.nodes) * PARTS + (np.int64(port) if lower == NONE else np.int64(lower))


@inner
def _add(entries, count, entry):
    for at in range(count):
        if entries[at] == entry:
            return count
    entries[count] = entry
    return count + 1


@inner
def add_passage(gear, behind, node, ahead, is_large, entries, count):
    """Adds those that a probe meets at that switch, and returns their new count. Either neighbour may be unknown."""
    if node == NONE:
        return count
    base = np.int64(node) * PARTS
    if behind == HOST or ahead == HOST:
        count = _add(entries, count, base + HOSTS)
        count = _add(entries, count, base + (TO_ABOVE if behind == HOST else FROM_ABOVE))
        count = _add(entries, count, base + HOSTS_LARGE) if is_large and ahead == HOST else count
    else:
        enters = side_towards(gear, node, behind) if behind != NONE else 1 - side_towards(gear, node, ahead)
        leaves = side_towards(gear, node, ahead) if ahead != NONE else 1 - enters
        count = _add(entries, _add(entries, count, base + FROM_ABOVE + enters), base + TO_ABOVE + leaves)
        count = _add(entries, count, base + EAST_WEST) if enters == leaves == LOWER else count
    for other in (np.int64(behind), np.int64(ahead)):
        port = port_to(gear, node, other)
        if port != NONE and other < gear.switches:
            count = _add(entries, count, link_entry(gear, port))
    return count


@inner
def add_rack(gear, tor, nic, is_large, entries, count):
    """The same for a probe to a host, and its reply, of whose way nothing else is known."""
    count = _add(entries, count, np.int64(tor) * PARTS + HOSTS)
    count = _add(entries, count, np.int64(tor) * PARTS + HOSTS_LARGE) if is_large else count
    return _add(entries, count, link_entry(gear, np.int64(gear.graph.nic_port[nic]))) if nic != NONE else count


@inner
def hop_of(gear, row, hop):
    """The node at that hop of a loss's or a tally's path, which begins and ends at its prober."""
    return np.int64(row["path"][hop]) if 0 <= hop < row["hops"] else np.int64(gear.switches + row["prober"])


@inner
def known_loss(gear, behind, node, is_pinned, now):
    """The share of probes that are known to be lost on the way from one node into the next, or in that one."""
    if node < 0:
        return 0.0
    state, port = gear.nodes[node], port_to(gear, behind, node)
    if is_pinned and port != NONE and is_blocked(gear, port):
        return 1.0
    if is_pinned and now < state["overrun_until"]:  # how much is not known
        return state["loss"] + 2 * LOUD
    return state["loss"] + (max(gear.links[port]["loss"], gear.links[port]["is_dead"]) if port != NONE else 0.0)


@hot
def sum_up_known_loss(gear):
    """Sets each switch's `loss_above`."""
    for node in range(gear.switches):  # in order of level
        first, end, total = gear.graph.sides[2 * node + UPPER], gear.graph.sides[2 * node + LOWER], 0.0
        for port in range(first, end):
            above = gear.nodes[gear.graph.peer[port]]
            total += above["loss"] + above["loss_above"] + gear.links[port]["loss"]
        gear.nodes[node]["loss_above"] = total / max(end - first, 1)
