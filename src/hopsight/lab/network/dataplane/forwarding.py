"""A packet's way through the fabric, hop by hop: any packet, whatever it meets."""

import math

from hopsight.jit import inner
from hopsight.lab.network.dataplane.dice import tries_until
from hopsight.lab.network.dataplane.faults import corrupt, strike
from hopsight.lab.network.dataplane.headers import (
    IP_BYTES,
    IP_IN_IP,
    PROBE_ID_BYTES,
    TCP,
    TCP_BYTES,
    dscp,
    flow_hash,
    is_sound,
    lower_ttl,
    payload_start,
    protocol,
    tcp_checksum_holds,
    ttl,
)
from hopsight.lab.network.dataplane.hosts import RESET_BYTES, answer
from hopsight.lab.network.dataplane.mirror import dispatch_copies, mirror
from hopsight.lab.network.dataplane.outbox import has_room, post
from hopsight.lab.network.dataplane.routing import addressee, next_hop
from hopsight.lab.network.dataplane.tables import (
    ANSWERED,
    CORRUPTED_ANSWERED,
    CORRUPTED_DROPPED,
    CORRUPTION,
    HOST_DROPPED,
    LATE,
    NIC,
    NONE,
    PROBE_LEG,
    PROBER,
    SWITCH_DROPPED,
)
from hopsight.lab.network.dataplane.truth import blame, settle
from hopsight.lab.network.dataplane.waiting import refer, schedule
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_EDGE
from hopsight.wire.octets import copy_bytes, get64

DISPATCH_EVERY = 2048
LATE_AFTER_S = 1.0


@inner
def _forget_stored(net):
    """The packet has changed or gone, so later copies cannot share the bytes of the earlier ones."""
    current = net.current[0]
    refer(net, current.stored, current.references)
    current.stored = current.references = 0


@inner
def _is_mirrored(net, here):
    return dscp(net.frame, net.current[0].start) == net.settings[0].dscp and net.nodes[here].erspan != 0


@inner
def _copies_leaving(net, here, ahead):
    egress, tier = net.nodes[here].egress, net.nodes[ahead].tier
    return egress == EGRESS_ALL or (egress == EGRESS_EDGE and (tier == NIC or tier == PROBER))  # noqa: SIM109


@inner
def _cross(net, here, behind, ahead, leaving_at, now):
    """Takes the packet through a switch. False, with its fate noted, if it does not come out."""
    current = net.current[0]
    fault = (
        strike(net, here, behind, behind if ahead == NONE else ahead, leaving_at, now)
        if net.nodes[here].events
        else NONE
    )
    dropped = fault != NONE and net.events[fault].kind != CORRUPTION
    if _is_mirrored(net, here) and not (dropped and net.events[fault].eats_mirror):
        mirror(net, here, behind, False, now)
    if dropped:
        blame(net, SWITCH_DROPPED, here, fault)
        return False
    if fault != NONE:
        _forget_stored(net)
        corrupt(net, net.events[fault].keeps_checksum)
        holds = tcp_checksum_holds(net.frame, current.innermost, current.end)
        blame(net, CORRUPTED_ANSWERED if holds else CORRUPTED_DROPPED, here, fault)
    current.hops_until_loss -= 1
    if current.hops_until_loss == 0:
        current.hops_until_loss = tries_until(net, net.settings[0].loss)
        blame(net, SWITCH_DROPPED, here, NONE)
        return False
    current.start = leaving_at
    if ahead == NONE or ttl(net.frame, leaving_at) <= 1:
        net.tally[0].undeliverable += 1
        blame(net, SWITCH_DROPPED, here, NONE)
        return False
    lower_ttl(net.frame, leaving_at, 1)
    if _is_mirrored(net, here) and _copies_leaving(net, here, ahead):
        mirror(net, here, ahead, True, now)
    return True


@inner
def _coast(net, here, behind, goal, flow):
    """Most hops: an unmarked packet passes switches that do nothing but route it. Says where that ends."""
    current, hops = net.current[0], 0
    if goal == NONE or dscp(net.frame, current.start) == net.settings[0].dscp:
        return here, behind
    most = min(ttl(net.frame, current.start), current.hops_until_loss) - 1
    while hops < most and here < net.settings[0].first_nic and here != goal and not net.nodes[here].events:
        here, behind, hops = next_hop(net, here, goal, flow), here, hops + 1
    if hops:
        lower_ttl(net.frame, current.start, hops)
        current.hops_until_loss -= hops
    return here, behind


@inner
def _hand_over(net, prober, now):
    """The packet has reached a prober's port."""
    current, probe, outbox = net.current[0], net.probe[0], net.to_probers
    size = current.end - current.start
    if probe.fate == ANSWERED and now - probe.sent_at >= LATE_AFTER_S:
        probe.fate = LATE
    if not has_room(outbox, size):
        net.tally[0].out_of_memory += 1
        return
    copy_bytes(outbox.data, outbox.used[0], net.frame, current.start, size)
    post(outbox, prober, size, 1, now)


@inner
def _hold(net, until):
    """A stalled host keeps its reset. False if there is no room for it."""
    entry = schedule(net.reply_wheel, until)
    if entry:
        net.held_probes[entry] = net.probe[0]
        copy_bytes(net.held_resets, entry * RESET_BYTES, net.frame, 0, RESET_BYTES)
        return True
    net.tally[0].out_of_memory += 1
    blame(net, HOST_DROPPED, NONE, NONE)
    return False


@inner
def _route_of(net, at):
    """Where a header leads and how it hashes. Every switch would read the same, so it is read once."""
    if not is_sound(net.frame, at, net.current[0].end):
        return NONE, 0
    return addressee(net, net.frame, at), flow_hash(net.frame, at)


@inner
def travel(net, sender, now):
    """Takes the packet in the frame from a prober or a NIC as far as it gets, and its reset too."""
    current, here, behind = net.current[0], sender, NONE
    if current.fresh >= DISPATCH_EVERY:
        dispatch_copies(net)
    goal, flow = _route_of(net, 0)
    while True:
        tier = net.nodes[here].tier
        if tier == NIC:
            if behind != NONE:
                _forget_stored(net)
                leaves_at = answer(net, here, now)
                if leaves_at > now:
                    if leaves_at < math.inf and _hold(net, leaves_at):
                        return
                    break
                goal, flow = addressee(net, net.frame, 0), flow_hash(net.frame, 0)
            ahead = net.nodes[here].switch
        elif tier == PROBER:
            if behind != NONE:
                _hand_over(net, here - net.settings[0].first_prober, now)
                break
            ahead = next_hop(net, here, here if goal == NONE else goal, flow)
        else:
            leaving_at = current.start
            if goal == here and leaving_at != current.innermost:
                leaving_at += IP_BYTES
                goal, flow = _route_of(net, leaving_at)
            ahead = NONE if goal == NONE or goal == here else next_hop(net, here, goal, flow)  # noqa: SIM109
            if not _cross(net, here, behind, ahead, leaving_at, now):
                break
        here, behind = _coast(net, ahead, here, goal, flow)
    _forget_stored(net)
    settle(net)


@inner
def admit(net, size, sent_at):
    """Notes, for the ground truth alone, which probe is in the frame. False if it is none."""
    frame, current, probe, at = net.frame, net.current[0], net.probe[0], 0
    while at + IP_BYTES <= size and protocol(frame, at) == IP_IN_IP:
        at += IP_BYTES
    if at + IP_BYTES + TCP_BYTES > size or protocol(frame, at) != TCP:
        return False
    payload = payload_start(frame, at)
    if payload < at + IP_BYTES + TCP_BYTES or payload + PROBE_ID_BYTES > size:
        return False
    current.start, current.innermost, current.end, current.leg = 0, at, size, PROBE_LEG
    target = addressee(net, net.frame, at)
    probe.probe_id, probe.sent_at = get64(frame, payload), sent_at
    probe.marked = dscp(frame, 0) == net.settings[0].dscp
    probe.nic = target - net.settings[0].first_nic if target != NONE and net.nodes[target].tier == NIC else NONE
    blame(net, ANSWERED, NONE, NONE)
    return True
