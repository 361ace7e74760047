"""The loops that the rest of the lab calls."""

from hopsight.base.jit import hot, signed
from hopsight.base.memory import expect
from hopsight.wire.layout import is_ipv6
from hopsight.wire.octets import copy_bytes
from hopsight.wire.trains import stride_of
from hopsight_lab.network.dataplane.arrival import LATE_AFTER_S, release_queued
from hopsight_lab.network.dataplane.conditions import is_mark, wire_seconds
from hopsight_lab.network.dataplane.delivery import line_up_copies
from hopsight_lab.network.dataplane.dice import tries_until
from hopsight_lab.network.dataplane.express import bring_home, look_over
from hopsight_lab.network.dataplane.express_ports import count_congestions
from hopsight_lab.network.dataplane.forwarding import admit, travel
from hopsight_lab.network.dataplane.headers import IP_BYTES, SMALLEST_PROBE_BYTES, dscp
from hopsight_lab.network.dataplane.hosts import LONGEST_RESET_BYTES, become_reply
from hopsight_lab.network.dataplane.lot import Lot, copy_packet, forget_tails, pasted, start_of
from hopsight_lab.network.dataplane.mirror import dispatch_copies
from hopsight_lab.network.dataplane.tables import ANSWERED, LANE_PACKETS, LATE, MAX_PACKET_BYTES, NONE
from hopsight_lab.network.dataplane.truth import is_recorded
from hopsight_lab.network.dataplane.waiting import TICK_S, next_time, take_due

SLOW_WAIT_S = 0.02


@pasted
def _carry_some(net, prober, lot, sent_at, now):
    """Takes up to LANE_PACKETS through the fabric, in their order. Says how many were probes."""
    sender, packet, admitted = net.settings[0].first_prober + prober, 0, lot.packets
    express = lot.packets > 1 and lot.size - lot.tail >= SMALLEST_PROBE_BYTES and now - sent_at < LATE_AFTER_S
    express = (
        express and not is_ipv6(lot.data, lot.start) and not is_mark(net.settings[0].marks, dscp(lot.data, lot.start))
    )
    layers = look_over(net, prober, lot, now) if express and not net.nodes[sender].events else NONE
    while packet < lot.packets:
        if layers != NONE:
            packet = bring_home(net, prober, lot, layers, packet, sent_at, now)
        if packet < lot.packets:
            expect(lot.data, start_of(lot, packet + 2))
            copy_packet(net.frame, 0, lot, packet, 0)
            if admit(net, lot.size, sent_at):
                travel(net, sender, net.wire_free_at[prober], now)
            else:
                admitted -= 1
            net.wire_free_at[prober] += wire_seconds(lot.size)
            net.lane[0].clear[packet], packet = 0, packet + 1
    if layers != NONE:
        count_congestions(net, lot.packets)
    return admitted


@hot
def carry(net, senders, data, trains, tails, now):
    """Takes trains, each with its SENDER, through the fabric. What comes back is added to the probers' outbox.
    In the simulator a train may be handed over a few milliseconds before it is to leave."""
    tally, before = net.tally[0], 0
    if net.current[0].hops_until_loss == 0:
        net.current[0].hops_until_loss = tries_until(net, net.settings[0].loss)
    forget_tails(net.to_probers.tails)
    forget_tails(net.tail_sums)
    for number, train in enumerate(trains):
        prober, net.current[0].lag_s = senders[number].prober, senders[number].lag_s
        size, sent_at, admitted = signed(train["size"]), train.arrived_at if train.arrived_at else now, 0
        net.wire_free_at[prober] = max(net.wire_free_at[prober], sent_at)
        for first in range(0, train["count"] if IP_BYTES <= size <= MAX_PACKET_BYTES else 0, LANE_PACKETS):
            count, stride = min(LANE_PACKETS, train["count"] - first), stride_of(train)
            lot = Lot(
                data, train.offset + first * stride, count, size, stride, signed(train["tail"]), tails[before + first :]
            )
            admitted += _carry_some(net, prober, lot, sent_at, max(now, sent_at))
        before += train["count"]
        tally.probes_sent += admitted
        tally.malformed += train["count"] - admitted
        tally.recorded_probes += admitted * is_recorded(net, sent_at)
        tally.slow_probes += admitted * (now - sent_at > SLOW_WAIT_S)
        tally.worst_wait_ms = max(tally.worst_wait_ms, 1000 * (now - sent_at))
    dispatch_copies(net)


@hot
def release_replies(net, now):
    """Stalled hosts send the resets whose time has come. Each crosses the fabric as it is at that time.
    Full queues let their packets go too. Says when the next of those is due."""
    while True:
        first, stop = take_due(net.reply_wheel, now)
        if not first:
            break
        for entry in range(first, stop):
            net.probe[0] = net.held_probes[entry]
            if net.probe[0].fate == ANSWERED and now - net.probe[0].sent_at >= LATE_AFTER_S:
                net.probe[0].fate = LATE  # even if it was due sooner, and only the lab is behind
            copy_bytes(net.frame, 0, net.held_resets, entry * LONGEST_RESET_BYTES, LONGEST_RESET_BYTES)
            become_reply(net)
            nic, leaves_at = net.settings[0].first_nic + net.probe[0].nic, net.reply_wheel.state[0].tick * TICK_S
            travel(net, nic, net.held_wire_times[entry], leaves_at)
    dispatch_copies(net)
    return release_queued(net, now)


@hot
def release_copies(net, now):
    """Lines up the copies that are due, and says when there will next be anything to release."""
    line_up_copies(net, now)
    return min(next_time(net.reply_wheel), next_time(net.copy_wheel))
