"""Which faults no probe can meet, because the switches that would turn it round do not end IP-in-IP."""

from collections.abc import Set

from hopsight_lab.record.layout import Layout
from hopsight_lab.scenario.schema import SwitchFault


def visited_by_loopbacks(layout: Layout, no_decap: Set[str]) -> set[str]:
    """The switches that loopbacks can visit. A loopback is pinned switch by switch, so each one on its way down must
    end IP-in-IP too."""
    visited: set[str] = set()
    for switch in layout.switches:  # from the top down
        above = [near for near in layout.neighbours(switch) if layout.number[near] < layout.number[switch]]
        if switch not in no_decap and (not above or visited.intersection(above)):
            visited.add(switch)
    return visited


def needs_payload(fault: SwitchFault) -> bool:
    """Whether it spares resets, or nearly."""
    return bool(fault.kind == "corruption" or fault.min_bytes or fault.per_bytes)


def way_over_link(layout: Layout, fault: SwitchFault) -> str:
    """The direction of the packets that a fault with a `peer` meets."""
    peer = fault.peer or ""
    is_below = layout.tier_of(peer) == "host" or layout.number.get(peer, -1) > layout.number[fault.switch]
    is_below |= layout.are_side_by_side(fault.switch, peer)
    return "up" if is_below == (fault.stage == "ingress") else "down"


def needs_missing_loopback(layout: Layout, fault: SwitchFault, can_turn: Set[str]) -> bool:
    """Whether no probe can meet the fault. Only a probe that is turned round below a switch crosses it east-west, or
    upwards with a payload. The system must say that this is untested, which `untested_is_said` checks."""
    goes_up = (way_over_link(layout, fault) if fault.peer else fault.direction) == "up"
    turning_points = layout.below(fault.switch) | ({fault.switch} if goes_up and fault.stage == "egress" else set())
    if fault.peer and fault.peer in layout.number and goes_up and fault.stage == "ingress":
        turning_points = layout.below(fault.peer) | {fault.peer}
    needs_one = fault.direction == "across" or (goes_up and needs_payload(fault))
    # At a ToR's host ports there is no turning point, with or without IP-in-IP.
    return needs_one and bool(turning_points) and turning_points.isdisjoint(can_turn)
