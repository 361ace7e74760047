"""The arrays that the data plane works on. Switches, NICs and probers are all nodes, numbered in that order."""

from typing import NamedTuple

import numpy as np

PROBER, BORDER, SPINE, LEAF, TOR, NIC = range(6)
LOSS, BLACKHOLE, CORRUPTION, HOST_TROUBLE, MIRROR_OFF, MIRROR_LOSS, MIRROR_DELAY = range(7)
ANY, DOWN, UP, ACROSS = range(4)
ANSWERED, LATE, HOST_DROPPED, SWITCH_DROPPED, CORRUPTED_DROPPED, CORRUPTED_ANSWERED = range(6)
PROBE_LEG, REPLY_LEG = range(2)
NONE = -1

FIRST_ADDRESS = 0x0A000000
MAX_PACKET_BYTES, MAX_COPY_BYTES = 2048, 2048 + 64
EVENTS_PER_NODE, LANE_PACKETS = 16, 128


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
    tier="i1",
    erspan="i1",
    egress="i1",
    troubled_nics="u1",  # whether a NIC below this ToR is in an event
)
LINK = _record(port="i2", chip="i2")
SETTINGS = _record(
    borders="i8",
    planes="i8",
    spines_per_plane="i8",
    tors_per_pod="i8",
    first_leaf="i8",
    first_tor="i8",
    first_nic="i8",
    first_prober="i8",
    dscp="i8",
    loss="f8",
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
    rate="f8",
    least_delay="f8",
    most_delay="f8",
    seed="i8",
    peer="i4",
    chip="i4",
    min_bytes="i4",
    kind="i1",
    direction="i1",
    at_egress="?",
    eats_mirror="?",
    keeps_checksum="?",
)
HOST = _record(busy_from="f8", busy_until="f8", mean_gap="f8", dice="i8")  # its next or present stall
CALM_HOST = _record(tor="u4", until="u4")  # all that the express way needs of a host, small enough to stay in the cache
LANE = _record(
    words=f"(6,{LANE_PACKETS})i8",  # the first 48 bytes of each packet
    payload_sums=f"{LANE_PACKETS}i8",  # of the rest
    resets=f"(5,{LANE_PACKETS})i8",
    flows_out=f"{LANE_PACKETS}i8",
    flows_back=f"{LANE_PACKETS}i8",
    places=f"{LANE_PACKETS}i8",  # how far it has been followed: an address less FIRST_ADDRESS, and then a node
    clear=f"{LANE_PACKETS}i8",
)
TRUTH = _record(probe_id="u8", sent_at="f8", nic="i4", switch="i4", event="i4", fate="i1", leg="i1", marked="?")
COPY = _record(
    clock="i8",
    sequence="u4",
    hop_word="u4",  # TTL, protocol and header checksum: the bytes that differ from the stored packet's
    stored="i4",
    bytes_at="i4",  # where in the heap its outermost header is, since a switch may have taken some off
    switch="u4",
    address="u4",
    peer_address="u4",
    length="i2",
    port="i2",
    chip="i1",
    erspan="u1",
    at_egress="?",
)
FRESH = _record(made_at="f8", held_s="f4", link="u4")
OWN_SESSION = _record(sequence="u4", wanted="u4", clock_error="i8")  # the next of the numbers that a worker has taken
CURRENT = _record(
    start="i8",  # of its outermost header in `frame`
    innermost="i8",
    end="i8",
    stored="i8",  # where the heap has it for its copies, or 0
    references="i8",  # copies that point there
    leg="i8",
    dice="i8",
    hops_until_loss="i8",
    fresh="i8",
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
    used: np.ndarray  # int64; bytes and trains


class Leaving(NamedTuple):
    """Copies on their way out. Those of one kind, which is an analyzer and a size, make a train. All uint32."""

    chosen: np.ndarray  # their entries
    kinds: np.ndarray  # likewise
    in_order: np.ndarray  # the same entries, train by train
    train_kinds: np.ndarray
    counts: np.ndarray  # by kind


class Tables(NamedTuple):
    # One for the whole lab, in memory that its workers share.
    settings: np.ndarray  # one SETTINGS
    nodes: np.ndarray  # NODE
    node_at: np.ndarray  # int32; by address - FIRST_ADDRESS
    links: np.ndarray  # LINK
    sessions: np.ndarray  # int64; a cache line for each switch, with its next sequence number
    analyzer_of: np.ndarray  # uint8; where the anycast address leads from each switch
    delays: np.ndarray  # float32; quantiles of the management path's delay, then those of the last quantile
    events: np.ndarray  # EVENT, by index
    node_events: np.ndarray  # int32; EVENTS_PER_NODE indexes for each node
    # One for each worker, which the lab's main process can read.
    tally: np.ndarray  # one TALLY
    matched: np.ndarray  # int64, by event
    truth: np.ndarray  # TRUTH, a ring
    # The worker's own.
    lane: np.ndarray  # one LANE: the train on the express way
    current: np.ndarray  # one CURRENT: the packet being forwarded
    frame: np.ndarray  # uint8; its bytes
    probe: np.ndarray  # one TRUTH; what has become of it so far
    hosts: np.ndarray  # HOST, by NIC. Every worker works out the same stalls.
    calm_hosts: np.ndarray  # CALM_HOST, like `node_at`; filled in whenever a host answers on the general way
    heap: np.ndarray  # uint8; the packets of the copies that wait
    heap_free: np.ndarray  # int64; the end of the used part, then the first free block of each size
    reply_wheel: Wheel
    held_probes: np.ndarray  # TRUTH, by entry of that wheel
    held_resets: np.ndarray  # uint8, likewise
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
