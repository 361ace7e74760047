"""A packet's way through the fabric, hop by hop: any packet, whatever it meets."""

import math

from hopsight.base.jit import inner
from hopsight.topology.fabric import EGRESS_ALL, EGRESS_EDGE
from hopsight.wire.octets import copy_bytes, get32, get64, put32
from hopsight_lab.network.dataplane.arrival import hand_over
from hopsight_lab.network.dataplane.conditions import is_mark, lost_at_prober, pass_queue, policed_by, queue_of
from hopsight_lab.network.dataplane.dice import happens, tries_until
from hopsight_lab.network.dataplane.faults import corrupt, damage, eats_copy, is_dead, only_damages, strike
from hopsight_lab.network.dataplane.headers import (
    PROBE_ID_BYTES,
    TCP,
    TCP_BYTES,
    dscp,
    flow_hash,
    header_bytes,
    hop_word_at,
    is_layer,
    is_sound,
    lower_ttl,
    payload_start,
    protocol,
    set_dscp,
    tcp_checksum_holds,
    ttl,
)
from hopsight_lab.network.dataplane.hosts import LONGEST_RESET_BYTES, answer, answer_as_switch
from hopsight_lab.network.dataplane.lot import pasted
from hopsight_lab.network.dataplane.mirror import dispatch_copies, mirror
from hopsight_lab.network.dataplane.rerouting import default_border, off_by, sending_nic, shut_by, steer
from hopsight_lab.network.dataplane.routing import addressee, link_to
from hopsight_lab.network.dataplane.tables import (
    COPIES_EARLY,
    COPIES_IN_BAND,
    CORRUPTED_ANSWERED,
    CORRUPTED_DROPPED,
    CORRUPTION,
    CUTS_THROUGH,
    DECAP_LIMIT,
    DOWN,
    FAULTY,
    HOST_DROPPED,
    INTERLEAVES,
    LIMITS_DECAP,
    MIRROR_EVENTS,
    NIC,
    NONE,
    OFF,
    OVERWRITES_DSCP,
    PORT_EVENTS,
    PROBE_LEG,
    PROBER,
    PROBER_DROPPED,
    SWITCH_DROPPED,
    UP,
)
from hopsight_lab.network.dataplane.truth import blame, settle, start_probe
from hopsight_lab.network.dataplane.waiting import refer, schedule

DISPATCH_EVERY = 2048
# For a sound, unmarked packet that is not addressed to the switch.
ONLY_ROUTES = (
    MIRROR_EVENTS | LIMITS_DECAP | COPIES_EARLY | INTERLEAVES | CUTS_THROUGH | OVERWRITES_DSCP | COPIES_IN_BAND
)


@inner
def _forget_stored(net):
    """Lets go of the packet's stored bytes. The packet has changed or gone, so later copies cannot share the bytes of
    the earlier ones."""
    current = net.current[0]
    refer(net, current.stored, current.references)
    current.stored = current.references = 0


@inner
def _is_marked(net):
    return is_mark(net.settings[0].marks, dscp(net.frame, net.current[0].start))


@inner
def _is_mirrored(net, here):
    return _is_marked(net) and net.nodes[here].erspan != 0


@inner
def _copies_leaving(net, here, ahead):
    egress, tier = net.nodes[here].egress, net.nodes[ahead].tier
    return egress == EGRESS_ALL or (egress == EGRESS_EDGE and (tier == NIC or tier == PROBER))  # noqa: SIM109


@inner
def _change_dscp(net, at, value):
    if value != dscp(net.frame, at):
        _forget_stored(net)
        set_dscp(net.frame, at, value)


@inner
def _hand_dscp_inward(net, here, entered_at, leaving_at):
    """A switch in uniform mode gives the header that it uncovers the DSCP of the one that it takes off. Returns the
    DSCP that this header had."""
    own = dscp(net.frame, leaving_at)
    if net.nodes[here].traits & OVERWRITES_DSCP:
        _change_dscp(net, leaving_at, dscp(net.frame, entered_at))
    return own


@inner
def _copy_early(net, here, ahead, leaving_at, now):
    """The egress copy of a chip that makes it before the queue and the port: the packet as it is meant to leave."""
    current = net.current[0]
    entered_at, current.start = current.start, leaving_at
    own_dscp = _hand_dscp_inward(net, here, entered_at, leaving_at)
    hop_word = get32(net.frame, hop_word_at(net.frame, leaving_at))
    if _is_mirrored(net, here) and _copies_leaving(net, here, ahead) and ttl(net.frame, leaving_at) > 1:
        lower_ttl(net.frame, leaving_at, 1)
        mirror(net, here, ahead, True, now)
        put32(net.frame, hop_word_at(net.frame, leaving_at), hop_word)
    _change_dscp(net, leaving_at, own_dscp)
    current.start = entered_at


@inner
def _is_background_loss(net, here):
    """Whether background takes the packet. It is drawn at the worst switch's rate, of which each takes its share."""
    current = net.current[0]
    current.hops_until_loss -= 1
    if current.hops_until_loss:
        return False
    current.hops_until_loss = tries_until(net, net.settings[0].loss)
    return net.loss_shares[here] == 1 or happens(net, net.loss_shares[here])


@inner
def _cross(net, here, behind, ahead, leaving_at, now):
    """Takes the packet through a switch. False, with its fate noted, if it does not come out."""
    current, traits = net.current[0], net.nodes[here].traits
    if traits & OFF:
        blame(net, SWITCH_DROPPED, here, off_by(net, here))
        return False
    fault = strike(net, here, behind, ahead, leaving_at, now) if traits & FAULTY else NONE
    damaged = fault != NONE and only_damages(net, here, net.events[fault])
    dropped = fault != NONE and net.events[fault].kind != CORRUPTION and not damaged
    current.crossed += 1
    is_uncopied = ahead == NONE and current.refused_by != NONE and net.events[current.refused_by].eats_mirror
    if _is_mirrored(net, here) and not (is_uncopied or (dropped and eats_copy(net, here, fault, now))):
        mirror(net, here, behind, False, now)
        if traits & COPIES_EARLY and ahead != NONE and (fault == NONE or net.events[fault].at_egress):
            _copy_early(net, here, ahead, leaving_at, now)
    if dropped:
        blame(net, SWITCH_DROPPED, here, fault)
        return False
    if damaged:
        _forget_stored(net)
        blame(net, SWITCH_DROPPED, here, fault)  # the switch at fault, wherever the frame ends
        damage(net)
    elif fault != NONE:
        _forget_stored(net)
        corrupt(net, net.events[fault].keeps_checksum)
        holds = tcp_checksum_holds(net.frame, current.innermost, current.end)
        blame(net, CORRUPTED_ANSWERED if holds else CORRUPTED_DROPPED, here, fault)
    if traits & COPIES_EARLY and ahead != NONE and fault != NONE and not net.events[fault].at_egress:
        _copy_early(net, here, ahead, leaving_at, now)
    _hand_dscp_inward(net, here, current.start, leaving_at)
    cause = current.refused_by if ahead == NONE else NONE
    if traits & PORT_EVENTS and ahead != NONE:
        cause = pass_queue(net, here, link_to(net, here, ahead), queue_of(dscp(net.frame, leaving_at)))
    if cause != NONE or _is_background_loss(net, here):
        blame(net, SWITCH_DROPPED, here, cause)
        return False
    current.start = leaving_at
    if ahead == NONE or ttl(net.frame, leaving_at) <= 1:
        net.tally[0].undeliverable += 1
        blame(net, SWITCH_DROPPED, here, NONE)
        return False
    lower_ttl(net.frame, leaving_at, 1)
    if _is_mirrored(net, here) and _copies_leaving(net, here, ahead) and not traits & COPIES_EARLY:
        mirror(net, here, ahead, True, now)
    return True


@inner
def _coast(net, here, behind, goal, flow):
    """Carries an unmarked packet past the switches that do nothing but route it, and returns where that ends."""
    current, hops = net.current[0], 0
    if goal == NONE or _is_marked(net) or current.is_damaged:
        return here, behind
    most = min(ttl(net.frame, current.start), current.hops_until_loss) - 1
    while hops < most and here < net.settings[0].first_nic and here != goal:
        ahead = NONE if net.nodes[here].traits & ~ONLY_ROUTES else steer(net, here, goal, flow)
        if ahead == NONE:
            break
        here, behind, hops = ahead, here, hops + 1
    if hops:
        lower_ttl(net.frame, current.start, hops)
        current.hops_until_loss -= hops
    return here, behind


@inner
def _hold(net, until):
    """Holds a stalled host's reset until then. False if there is no room for it."""
    entry = schedule(net.reply_wheel, until)
    if entry:
        net.held_probes[entry], net.held_wire_times[entry] = net.probe[0], net.current[0].wire_at
        copy_bytes(net.held_resets, entry * LONGEST_RESET_BYTES, net.frame, 0, LONGEST_RESET_BYTES)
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
def _next_hop(net, here, goal, flow):
    """The next hop; or NONE, with the event that is the reason, if any, in `current.refused_by`."""
    current = net.current[0]
    if goal == NONE or goal == here or current.refused_by != NONE:  # noqa: SIM109
        return NONE
    ahead = steer(net, here, goal, flow)
    if ahead == NONE and current.refused_by == NONE:  # as for a bare rail that is off, at another rail
        current.refused_by = off_by(net, net.nodes[goal].switch)
    if net.settings[0].first_nic <= ahead < net.settings[0].first_prober:
        current.refused_by = shut_by(net, here, ahead)
        return ahead if current.refused_by == NONE else NONE
    return ahead


@pasted
def travel(net, sender, wire_at, now):
    """Takes the packet in the frame from a prober or a NIC as far as it gets, and its reset too."""
    current, here, behind = net.current[0], sender, NONE
    if current.fresh >= DISPATCH_EVERY:
        dispatch_copies(net)
    current.wire_at, current.queued_s, current.open_to = wire_at, 0.0, NONE
    current.crossed = current.is_damaged = 0
    goal, flow = _route_of(net, 0)
    while True:
        node, leaving_at, current.refused_by = net.nodes[here], current.start, NONE
        if current.is_damaged and not node.traits & CUTS_THROUGH:
            break  # at the port, before any copy
        if node.tier == NIC:
            if behind != NONE:
                _forget_stored(net)
                leaves_at = answer(net, here, now)
                if leaves_at > now:
                    if leaves_at < math.inf and _hold(net, leaves_at + current.queued_s):
                        return
                    break
                goal, flow = addressee(net, net.frame, 0), flow_hash(net.frame, 0)
            here = sending_nic(net, here, flow)
            ahead = net.nodes[here].switch
            if behind == NONE and shut_by(net, ahead, here) != NONE:  # it went off while it held the reset
                blame(net, HOST_DROPPED, NONE, shut_by(net, ahead, here))
                break
        else:
            if node.tier == PROBER:
                direction = DOWN if behind == NONE else UP
                cause = lost_at_prober(net, here, direction)
                if cause != NONE:
                    blame(net, PROBER_DROPPED, NONE, cause)
                    break
                if behind != NONE:
                    hand_over(net, here - net.settings[0].first_prober, now)
                    break
            elif goal == here and leaving_at != current.innermost:
                current.refused_by = policed_by(net, here, DECAP_LIMIT) if node.traits & LIMITS_DECAP else NONE
                leaving_at += header_bytes(net.frame, leaving_at)
                goal, flow = _route_of(net, leaving_at)
            elif goal == here:  # the reset then crosses the switch, and so meets the faults of both its ports
                if _is_mirrored(net, here) and not node.traits & OFF and not is_dead(net, here, now):
                    mirror(net, here, behind, False, now)
                _forget_stored(net)
                if not answer_as_switch(net, here):
                    break
                if _is_marked(net):  # a switch gives its own packets no mark
                    set_dscp(net.frame, 0, 0)
                leaving_at, (goal, flow) = 0, _route_of(net, 0)
            ahead = _next_hop(net, here, goal, flow)
            if node.tier == PROBER:
                ahead = default_border(net, here, goal, flow) if ahead == NONE else ahead
            elif not _cross(net, here, behind, ahead, leaving_at, now):
                break
        here, behind = _coast(net, ahead, here, goal, flow)
    _forget_stored(net)
    settle(net)


@inner
def admit(net, size, sent_at):
    """Notes, for the ground truth alone, which probe is in the frame. False if it is none."""
    frame, current, probe, at = net.frame, net.current[0], net.probe[0], 0
    each = header_bytes(frame, 0)
    while at + each <= size and is_layer(frame, at):
        at += each
    if at + each + TCP_BYTES > size or protocol(frame, at) != TCP:
        return False
    payload = payload_start(frame, at)
    if payload < at + each + TCP_BYTES or payload + PROBE_ID_BYTES > size:
        return False
    current.start, current.innermost, current.end, current.leg = 0, at, size, PROBE_LEG
    target = addressee(net, net.frame, at)
    is_marked = False  # in any layer
    for header in range(0, at + 1, each):
        is_marked |= is_mark(net.settings[0].marks, dscp(frame, header))
    start_probe(net, sent_at, is_marked)
    probe.probe_id = get64(frame, payload)
    probe.nic = target - net.settings[0].first_nic if target != NONE and net.nodes[target].tier == NIC else NONE
    return True
