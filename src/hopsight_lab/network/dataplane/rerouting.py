"""A switch's next hop when links are shut, or when it spreads a flow over its equal ways.

Only the flows of a way that is closed move, which is what lets the express way carry all the others.
"""

from hopsight.base.jit import inner, signed
from hopsight.wire.octets import mix
from hopsight_lab.network.dataplane.conditions import event_in, has_events
from hopsight_lab.network.dataplane.dice import fraction, roll
from hopsight_lab.network.dataplane.listed import bond_mate, listed_row
from hopsight_lab.network.dataplane.routing import choose, equal_choices, link_to, nth_choice, way_to
from hopsight_lab.network.dataplane.tables import (
    BORDER,
    EVENTS_PER_NODE,
    LINK_EVENTS,
    NONE,
    OFF,
    PORT_EVENTS,
    PROBER,
    REBALANCE,
    SPRAYS,
)


@inner
def shut_by(net, switch, neighbour):
    """The event that has shut the switch's link to that neighbour, or NONE."""
    if not net.nodes[switch].traits & PORT_EVENTS:
        return NONE
    link = link_to(net, switch, neighbour)
    return signed(net.links[link].shut_by) - 1 if has_events(net, link) else NONE


@inner
def off_by(net, switch):
    """The event that has taken the switch out of service, or NONE."""
    node = net.nodes[switch]
    return net.links[node.first_link].shut_by - 1 if node.traits & OFF else NONE


@inner
def _closed_by(net, here, ahead, goal):
    """An event that closes a shortest path through `ahead`; NONE if one is left. A depth-first search, which ends at a
    host's ToR: a rack is announced whatever its hosts do."""
    last, other_last, depth = net.nodes[goal].switch, net.nodes[bond_mate(net, goal)].switch, 0
    cause = off_by(net, last)
    if cause != NONE and off_by(net, other_last) != NONE:
        return cause
    while True:
        shut = off_by(net, ahead) if net.nodes[here].tier == PROBER else shut_by(net, here, ahead)
        if shut != NONE:
            cause = shut
        elif ahead == last or ahead == other_last:  # noqa: SIM109
            return NONE
        else:
            net.search[depth].node, net.search[depth].tried = ahead, 0
            depth += 1
        ahead = NONE
        while ahead == NONE:
            if not depth:
                return cause
            step = net.search[depth - 1]
            here, ahead = step.node, way_to(net, step.node, goal, step.tried)
            step.tried += 1
            depth -= ahead == NONE


@inner
def _sprayed(net, here, flow):
    """What the switch hashes in place of the flow."""
    for slot in range(EVENTS_PER_NODE):
        index = event_in(net, here, slot)
        if index != NONE and net.events[index].kind == REBALANCE:
            event = net.events[index]
            if event.every == 0:
                return roll(net)
            flow = mix(flow ^ mix(int(net.current[0].wire_at / event.every + fraction(mix(event.seed + here)))))
    return flow


@inner
def _open_way(net, here, goal, flow, usual, count):
    """The usual way if it is open, or else an even choice among the open ones: that with the highest hash.
    The ways after the first `count` are a last resort."""
    number, way, chosen, highest = NONE, usual, NONE, NONE
    while way != NONE and not (number == count and chosen != NONE):
        weight = mix(flow ^ way << 32 ^ net.nodes[here].seed)
        if weight > highest:
            cause = _closed_by(net, here, way, goal)
            if cause != NONE:
                net.current[0].refused_by = cause
            elif way == usual:
                return way
            else:
                chosen, highest = way, weight
        number += 1
        way = way_to(net, here, goal, number)
    return chosen


@inner
def _is_last_switch(net, here, goal):
    return here == net.nodes[goal].switch or here == net.nodes[bond_mate(net, goal)].switch


@inner
def sending_nic(net, nic, flow):
    """The NIC by which a host sends this flow. A bond hashes each flow to one of its members whose link is up,
    whichever the packet before came in by."""
    mate = bond_mate(net, nic)
    if mate == nic:
        return mate
    usual, other = min(signed(nic), mate), max(signed(nic), mate)
    if choose(net.nodes[usual], flow, 2):
        usual, other = other, usual
    return usual if shut_by(net, net.nodes[usual].switch, usual) == NONE else other


@inner
def steer(net, here, goal, flow):
    """The next hop; or NONE, with the event that left no way in `current.refused_by`."""
    current, node = net.current[0], net.nodes[here]
    first, count = equal_choices(net, here, goal)
    if count > 1 and node.traits & SPRAYS:
        flow = _sprayed(net, here, flow)
    ahead = nth_choice(net, here, goal, first, choose(node, flow, count))
    is_settled = count == 1 and current.open_to == goal  # the hop before has already found this way open
    if net.settings[0].shut_events and not is_settled and not _is_last_switch(net, here, goal):
        if ahead != goal or (node.traits | net.nodes[goal].traits) & (LINK_EVENTS | OFF):
            ahead = _open_way(net, here, goal, flow, ahead, count)
        current.open_to = NONE if ahead == NONE else goal
    return ahead


@inner
def default_border(net, prober, goal, flow):
    """Where a prober sends what has no way: to a border that is in service, unless it is addressed to another."""
    if goal != NONE and net.nodes[goal].tier == BORDER:
        return goal
    first, borders = 0, net.settings[0].borders
    if net.settings[0].is_listed:
        first = signed(net.listed.port_start[listed_row(net, prober)])
        borders = net.listed.port_start[listed_row(net, prober) + 1] - first
    usual, border = choose(net.nodes[prober], flow, borders), 0
    for further in range(borders + 1):  # the last is the usual one again
        border = first + (usual + further) % borders
        border = signed(net.listed.peers[border]) if net.settings[0].is_listed else border
        if not net.nodes[border].traits & OFF:
            break
    return border
