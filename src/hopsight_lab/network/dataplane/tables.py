"""The arrays that the data plane works on. Switches, NICs and probers are all nodes, numbered in that order."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from hopsight_lab.network.dataplane.by_address import ByAddress

PROBER, BORDER, SPINE, LEAF, TOR, FIFTH_LEVEL, NIC = range(7)  # only a topology file has a fifth level
LOSS, BLACKHOLE, CORRUPTION, HOST_TROUBLE, MIRROR_OFF, MIRROR_LOSS, MIRROR_DELAY = range(7)
MIRROR_LIMIT, DECAP_LIMIT, HOST_POLICER, CONGESTION, REBALANCE, PROBER_LOSS = range(7, 13)
HOST_JITTER, HOST_FIREWALL, MIRROR_MTU, CHIP_DESIGN, PROCESSOR_LIMIT = range(13, 18)
# A switch's traits: the events that it is in. PORT_EVENTS is a port that is shut, congested or has a troubled host.
FAULTY, SPRAYS, LIMITS_DECAP, MIRROR_EVENTS, PORT_EVENTS, OFF = (1 << bit for bit in range(6))
COPIES_EARLY, INTERLEAVES, CUTS_THROUGH, OVERWRITES_DSCP, COPIES_IN_BAND = (1 << bit for bit in range(6, 11))
LINK_EVENTS = 1 << 15  # PORT_EVENTS on a port that leads to no host
DEFAULT_QUEUE, PRIORITY_QUEUE, STORAGE_QUEUE = 1, 2, 4
ANY, DOWN, UP, ACROSS = range(4)
ANSWERED, LATE, HOST_DROPPED, SWITCH_DROPPED, CORRUPTED_DROPPED, CORRUPTED_ANSWERED, PROBER_DROPPED = range(7)
PROBE_LEG, REPLY_LEG = range(2)
NONE = -1

FIRST_ADDRESS = 0x0A000000
MAX_PACKET_BYTES, MAX_COPY_BYTES = 1500, 1500 + 96
EVENTS_PER_NODE, LANE_PACKETS, KEPT_TAILS = 16, 128, 32
PATTERNS = 16
TIERS = 4  # of switches between a prober and a host


def _record(**fields: str) -> np.dtype:
    return np.dtype(list(fields.items()), align=True)


NODE = _record(
    address="u4",
    seed="u4",  # of its ECMP hash
    switch="i4",  # itself, or a NIC's ToR
    first_link="i4",  # its rows of `links`: those towards the probers, then those towards the hosts
    uplinks="i2",
    place_below="i2",  # where it comes among the downlinks of a neighbour above it
    place_above="i2",  # where it comes among the uplinks of a neighbour below it
    pod="i2",
    plane="i2",
    events="u2",  # a bit for each of its slots in `node_events` that is in use
    traits="u2",
    tier="i1",
    erspan="i1",
    egress="i1",
)
LINK = _record(  # a switch's port
    port="i2",
    chip="i1",
    host_trouble="?",  # whether the NIC at its far end is in an event
    congested="u2",  # a bit for each of its switch's slots that holds a congestion of this port
    shut_by="u2",  # 1 more than the index of the event, or 0
)
TOKEN_BUCKET = _record(at="f8", spent="f8")  # as it was when its last packet came
SENDER = _record(prober="i8", lag_s="f8")  # of a train: it meets policers that much after its time
QUEUED = _record(due_at="f8", prober="i4", size="i4")
SEARCH_STEP = _record(node="i8", tried="i8")
SETTINGS = _record(
    is_listed="i8",  # whether it is routed by `Tables.listed`, and the numbers of a generated Clos are 0
    borders="i8",
    planes="i8",
    spines_per_plane="i8",
    tors_per_pod="i8",
    first_leaf="i8",
    first_tor="i8",
    first_nic="i8",
    first_prober="i8",
    marks="i8",  # a bit for each DSCP that is mirrored
    shut_events="i8",  # under way, on links between switches
    has_in_band_copies="i8",  # whether any switch has that trait
    loss="f8",  # the background loss of the worst switch that there can be
    mirror_loss="f8",
    mirror_duplicate="f8",
    sample="u8",
    record_from="f8",
    record_until="f8",
)
EVENT = _record(
    started_at="f8",
    every="f8",
    active="f8",
    rate="f8",  # of congestion, the share of the time for which the queue is full
    spells_per_s="f8",  # 1 over the length of an outage or a full queue, or 0
    drop="f8",
    queue_s="f8",
    per_second="f8",
    burst="f8",
    least_delay="f8",
    most_delay="f8",
    seed="i8",
    peer="i4",
    chip="i4",
    members="i4",  # of the bundle to `peer`, if the fault is on one of them; or else 0
    member="i4",
    min_bytes="i4",
    per_bytes="i4",
    max_bytes="i4",
    queues="i1",
    family="i1",  # 4 or 6 for a fault that spares the other, and otherwise 0
    kind="i1",
    direction="i1",
    at_egress="?",
    eats_mirror="?",
    is_dead="?",
    keeps_checksum="?",
)
HOST = _record(busy_from="f8", busy_until="f8", mean_gap="f8", dice="i8")  # its next or present stall
CALM_HOST = _record(tor="u4", link="u4", until="u4")  # all that the express way needs of a host
LANE = _record(
    words=f"(6,{LANE_PACKETS})i8",  # the first 48 bytes of each packet
    payload_sums=f"{LANE_PACKETS}i8",  # of the rest
    resets=f"(5,{LANE_PACKETS})i8",
    flows_out=f"{LANE_PACKETS}i8",
    flows_back=f"{LANE_PACKETS}i8",
    places=f"{LANE_PACKETS}i8",  # how far it has been followed: an address less FIRST_ADDRESS, and then a node
    clear=f"{LANE_PACKETS}i8",
    paths=f"({2 * TIERS},{LANE_PACKETS})u4",  # its switches there and back, and its prober
    route=f"{MAX_PACKET_BYTES // 20 + 1}u4",  # of one loopback, from its prober and back
    traits=f"{LANE_PACKETS}i8",  # of all those switches, if it is clear
    queues=f"{LANE_PACKETS}i8",
    wire_times=f"{LANE_PACKETS + 1}f8",
    chosen=f"{2 * TIERS * LANE_PACKETS}u4",  # the packets, or their hops, that a stage has picked out
    first_risks=f"{LANE_PACKETS}u4",  # its range of `Tables.risks`; 0 only if it crosses no faulty switch
    end_risks=f"{LANE_PACKETS}u4",
    last_links=f"{LANE_PACKETS}i8",  # the ToR's port for its host
    meets_usual=f"{LANE_PACKETS}i8",  # whether that port has one congestion for it, which is the `usual` one
    usual="i8",  # an event, or NONE
    met="i8",  # rows of `Tables.met` in use
    crossings="i8",  # likewise
)
CROSSING = _record(  # of a faulty switch, by packets in a row
    packet="i4",
    packets="i4",
    behind="i4",
    switch="i4",
    ahead="i4",
    size_in="i2",
    size_out="i2",
    queue_in="i1",
    queue_out="i1",
)
RISK = _record(event="u4", packet_bytes="i4")  # a fault that could drop a packet
PASSAGE = _record(switch="u4", link="u4", packet="u2", packets="u2", queue="i4")  # of a port, by packets in a row
MEETING = _record(packet="u4", event="u4", link="u4")  # of a packet and a congestion that could hit it
KEPT_TAIL = _record(source="i8", length="i8", place="i8")
TAIL_SUM = _record(source="i8", length="i8", total="i8")
TRUTH = _record(probe_id="u8", sent_at="f8", nic="i4", switch="i4", event="i4", fate="i1", leg="i1", marked="?")
COPY = _record(
    clock="i8",
    sequence="u4",
    hop_word="u4",  # the TTL and any header checksum: the bytes that differ from the stored packet's
    stored="i4",
    bytes_at="i4",  # where in the heap its outermost header is, since a switch may have taken some off
    switch="u4",
    address="u4",
    peer_address="u4",
    length="i2",
    tail="i2",  # so much of that is not in the heap, but is the start of its `pattern`
    port="i2",
    pattern="u1",
    chip="i1",
    erspan="u1",
    at_egress="?",
)
# `turn` orders interleaved copies, and is else 0. `wire_at` is its packet's, and is read only if it is sent in band.
FRESH = _record(made_at="f8", turn="f8", wire_at="f8", held_s="f4", link="u4")
OWN_SESSION = _record(sequence="u4", wanted="u4", clock_error="i8")  # the next of the numbers that a worker has taken
CURRENT = _record(
    start="i8",  # of its outermost header in `frame`
    innermost="i8",
    end="i8",
    stored="i8",  # where the heap has it for its copies, or 0
    tail="i8",  # as in COPY, like the next
    pattern="i8",
    references="i8",  # copies that point there
    leg="i8",
    dice="i8",
    hops_until_loss="i8",
    fresh="i8",
    wire_at="f8",  # when it left its prober: its time for outages, queues and policers
    lag_s="f8",  # as in SENDER
    queued_s="f8",  # how long full queues have held it so far
    crossed="i8",  # switches so far, if it is marked
    is_damaged="i8",  # whether its frame check fails, so that only cut-through switches pass it on
    refused_by="i8",  # the event for which its switch has no next hop for it
    open_to="i8",  # a node to which it is known to have a way from where it is
    queued="i8",  # rows of `queued` in use
    queued_until="f8",  # the earliest of their times
)
TALLY = _record(
    probes_sent="i8",
    copies_sent="i8",
    malformed="i8",
    undeliverable="i8",
    out_of_memory="i8",
    slow_probes="i8",
    worst_wait_ms="f8",
    recorded_probes="i8",
    recorded_copies="i8",
    recorded_fates="i8",
    truth_written="i8",
    truth_read="i8",
    truth_lost="i8",
)
WHEEL = _record(tick="i8", waiting="i8", free="i8", runs="i8")
BUCKET = _record(first="i4", last="i4")


class Wheel(NamedTuple):
    """Entries that wait for their time. Each is a row of some other array, and 0 stands for none."""

    state: np.ndarray  # one WHEEL
    buckets: np.ndarray  # BUCKET, by tick
    next_run: np.ndarray  # int32; for each run of entries, the first entry of the one that follows


class Outbox(NamedTuple):
    data: np.ndarray  # uint8
    trains: np.ndarray  # TRAIN
    receivers: np.ndarray  # int32; for each train, the number of its prober or analyzer
    used: np.ndarray  # int64; bytes, trains, and bytes of tails
    tails: np.ndarray  # KEPT_TAIL


class Leaving(NamedTuple):
    """Copies on their way out. Those of one kind, which is an analyzer and a size, make a train."""

    in_order: np.ndarray  # COPY, train by train. The rest are uint32
    chosen: np.ndarray  # their entries
    kinds: np.ndarray  # likewise
    train_kinds: np.ndarray
    counts: np.ndarray  # by kind


class Listed(NamedTuple):
    """The wiring of a fabric from a file. For a generated Clos these are empty."""

    port_start: np.ndarray  # int32; for each switch and then each prober, its first row of `peers` and `links`
    peers: np.ndarray  # int32; the node on each port, in rising order for each switch
    distances: np.ndarray  # uint8; between each two of those
    node_at: np.ndarray  # an `address_table` of the nodes
    macs: np.ndarray  # int64, by node
    bond_mates: np.ndarray  # int32, by node: a NIC's other half, if its host is bonded to two ToRs; or else itself


@dataclass(frozen=True, eq=False)
class Tables(ByAddress):
    # One for the whole lab, in memory that its workers share.
    settings: np.ndarray  # one SETTINGS
    nodes: np.ndarray  # NODE
    node_at: np.ndarray  # int32; by address - FIRST_ADDRESS
    node_at_ipv6: np.ndarray  # a `number_table` of the nodes
    ipv6: np.ndarray  # int64, by switch: its address in two words
    links: np.ndarray  # LINK
    eventful: np.ndarray  # uint8; a bit for each of those that is shut, congested or has a troubled host
    listed: Listed
    sessions: np.ndarray  # int64; a cache line for each switch, with its next sequence number
    analyzer_of: np.ndarray  # uint8; where the anycast address leads from each switch
    delays: np.ndarray  # float32; quantiles of the management path's delay, then those of the last quantile
    events: np.ndarray  # EVENT, by index
    node_events: np.ndarray  # int32; EVENTS_PER_NODE indexes for each node
    buckets: np.ndarray  # TOKEN_BUCKET, likewise
    processors: np.ndarray  # TOKEN_BUCKET, by node; of the policer before a switch's processor
    loss_shares: np.ndarray  # float32, by switch; its background loss as a share of `settings.loss`
    # One for each worker, which the lab's main process can read.
    tally: np.ndarray  # one TALLY
    matched: np.ndarray  # int64, by event
    overtaken: np.ndarray  # likewise
    truth: np.ndarray  # TRUTH, a ring
    # The worker's own.
    lane: np.ndarray  # one LANE: the train on the express way
    watched: np.ndarray  # PASSAGE; its ports with events
    met: np.ndarray  # MEETING; the congestions at those
    crossings: np.ndarray  # CROSSING; its faulty switches
    risks: np.ndarray  # RISK; the faults at those
    tail_sums: np.ndarray  # TAIL_SUM; of the tails that have been met since the packets were handed over
    current: np.ndarray  # one CURRENT: the packet being forwarded
    frame: np.ndarray  # uint8; its bytes
    probe: np.ndarray  # one TRUTH; what has become of it so far
    search: np.ndarray  # SEARCH_STEP; the path that is being tried, in looking for one that is open
    wire_free_at: np.ndarray  # float64, by prober; when its last packet had left it
    hosts: np.ndarray  # HOST, by NIC. Every worker works out the same stalls.
    calm_hosts: np.ndarray  # CALM_HOST, like `node_at`; filled in whenever a host answers on the general way
    heap: np.ndarray  # uint8; the packets of the copies that wait
    heap_free: np.ndarray  # int64; the end of the used part, then the first free block of each size
    patterns: np.ndarray  # uint8; MAX_PACKET_BYTES for each payload that many packets end in. They are never changed
    pattern_lengths: np.ndarray  # int64; how much of each is known
    reply_wheel: Wheel
    held_probes: np.ndarray  # TRUTH, by entry of that wheel
    held_resets: np.ndarray  # uint8, likewise
    held_wire_times: np.ndarray  # float64, likewise
    queued: np.ndarray  # QUEUED; packets for a prober that full queues have delayed
    queued_bytes: np.ndarray  # uint8; MAX_PACKET_BYTES for each
    copy_wheel: Wheel
    copies: np.ndarray  # COPY, by entry of that wheel
    fresh_copies: np.ndarray  # COPY; those not yet on that wheel, in the order in which they were made
    fresh: np.ndarray  # FRESH, likewise
    draws: np.ndarray  # int64, likewise
    own_sessions: np.ndarray  # OWN_SESSION, by switch
    copying: np.ndarray  # uint32; the switches that made the fresh copies
    leaving: Leaving
    to_probers: Outbox
    to_analyzers: Outbox
