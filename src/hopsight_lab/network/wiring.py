"""From a scenario and its fabric to the data plane's tables."""

import contextlib
import functools
import math
import mmap
from dataclasses import replace
from statistics import NormalDist

import numpy as np
import numpy.typing as npt

from hopsight.topology.addresses import numbers_of, words_of
from hopsight.topology.fabric import TO_NIC, TO_PROBER, Fabric, address_table
from hopsight.topology.outline import tops_of
from hopsight.wire.layout import number_table
from hopsight.wire.trains import TRAIN
from hopsight_lab.network.clos import mac_of
from hopsight_lab.network.dataplane import tables as t
from hopsight_lab.network.dataplane.hosts import LONGEST_RESET_BYTES, LONGEST_STALL_S, SHORTEST_STALL_S
from hopsight_lab.network.dataplane.listed import UNREACHABLE, all_distances
from hopsight_lab.network.dataplane.mirror import CLOCK_HZ, QUANTILES, SESSION_WORDS
from hopsight_lab.network.dataplane.waiting import BLOCK_BYTES, RUN, TICK_S, WHEEL_TICKS
from hopsight_lab.scenario.schema import Scenario, Shape

LIVE_EVENTS = 4096
CHRONIC_SHARE, CHRONIC_FACTOR = 0.05, 10  # these few hosts are stalled this many times more than the average
FRESH_ROWS = 8192  # more than DISPATCH_EVERY and the copies of the longest journey together
# Limits, not sizes: only the part that is used takes memory.
HEAP_BYTES, WAITING_COPIES, WAITING_REPLIES, QUEUED_PACKETS = 1 << 30, 1 << 23, 1 << 24, 1 << 18
MOST_WATCHED = t.LANE_PACKETS * t.MAX_PACKET_BYTES // 20
REPLY_BYTES, REPLY_TRAINS, TRUTH_ROWS = 1 << 28, 1 << 21, 1 << 19
COPY_BYTES = 1 << 22  # what leaves in one go; copies come in dozens of sizes, and each needs a train for each analyzer
NOT_LISTED = t.Listed(
    np.zeros(0, np.int32),
    np.zeros(0, np.int32),
    np.zeros((0, 0), np.uint8),
    np.zeros(0, np.int64),
    np.zeros(0, np.int64),
    np.zeros(0, np.int32),
)


def zeros(count: int, dtype: npt.DTypeLike, shared: bool = False) -> np.ndarray:
    """An array of zeros in memory of its own. Pages are made as they are touched. Processes forked later see each
    other's writes if it is `shared`."""
    flags = mmap.MAP_SHARED if shared else mmap.MAP_PRIVATE
    memory = mmap.mmap(-1, count * np.dtype(dtype).itemsize, flags)
    with contextlib.suppress(OSError):  # a kernel may have no huge pages
        memory.madvise(mmap.MADV_HUGEPAGE)
    return np.frombuffer(memory, dtype)


def with_upper_nics(fabric: Fabric) -> Fabric:
    """The fabric with the NICs above the racks listed like any other. Its port comes after its switch's others."""
    if not fabric.upper_hosts:
        return fabric
    nics = np.arange(len(fabric.nic_address), len(fabric.target_address))
    switches = fabric.target_switch[nics]
    rows, added = fabric.port_start[switches + 1], np.bincount(switches + 1, minlength=len(fabric) + 1)
    return replace(
        fabric,
        port_start=(fabric.port_start + added.cumsum()).astype(np.int32),
        port_kind=np.insert(fabric.port_kind, rows, TO_NIC),
        port_peer=np.insert(fabric.port_peer, rows, nics),
        port_chip=np.insert(fabric.port_chip, rows, 0),
        port_name=np.insert(np.array(fabric.port_name, object), rows, "").tolist(),
        nic_address=fabric.target_address,
        nic_switch=fabric.target_switch,
        nic_host=fabric.target_host,
    )


def build_tables(scenario: Scenario, fabric: Fabric, marks: list[int], origin: float, workers: int) -> list[t.Tables]:
    """One set for each worker. They are meant for forked processes, each of which then owns the unshared arrays."""
    chance = np.random.default_rng(scenario.seed)
    nodes = _nodes(scenario, fabric, chance)
    if isinstance(scenario.fabric, Shape) and scenario.fabric.is_regular:
        node_at, listed = np.full(int(nodes["address"].max()) + 1 - t.FIRST_ADDRESS, t.NONE, np.int32), NOT_LISTED
        node_at[nodes["address"] - t.FIRST_ADDRESS] = np.arange(len(nodes))
    else:
        node_at, listed = np.full(1, t.NONE, np.int32), _listed(fabric, nodes)
    own_sessions, skew_s = np.zeros(len(fabric), t.OWN_SESSION), scenario.noise.clock_skew_ms / 1000
    own_sessions["clock_error"] = chance.uniform(-skew_s, skew_s, len(fabric)) * CLOCK_HZ
    events = len(scenario.events) + LIVE_EVENTS
    most_leaving = COPY_BYTES // 64
    common = {
        "settings": _settings(scenario, fabric, marks),
        "nodes": nodes,
        "node_at": node_at,
        "node_at_ipv6": number_table(numbers_of(fabric, nodes["address"], 6)),
        "ipv6": words_of(fabric, fabric.address, 6),
        "links": _links(fabric, nodes, listed),
        "eventful": zeros(len(fabric.port_peer) // 8 + 1, np.uint8, shared=True),
        "sessions": zeros(len(fabric) * SESSION_WORDS, np.int64, shared=True),
        "analyzer_of": zeros(len(fabric), np.uint8, shared=True),
        "delays": _delays(*scenario.noise.mirror_delay_ms),
        "events": zeros(events, t.EVENT, shared=True),
        "node_events": zeros(len(nodes) * t.EVENTS_PER_NODE, np.int32, shared=True),
        "buckets": zeros(len(nodes) * t.EVENTS_PER_NODE, t.TOKEN_BUCKET, shared=True),
        "processors": zeros(len(nodes), t.TOKEN_BUCKET, shared=True),
        "loss_shares": _loss_shares(scenario, len(fabric)),
        "search": np.zeros(UNREACHABLE, t.SEARCH_STEP),
        "wire_free_at": np.zeros(len(fabric.prober_names)),
        "lane": zeros(1, t.LANE),
        "watched": zeros(MOST_WATCHED, t.PASSAGE),
        "met": zeros(MOST_WATCHED * t.EVENTS_PER_NODE, t.MEETING),
        "crossings": zeros(MOST_WATCHED, t.CROSSING),
        "risks": zeros(MOST_WATCHED * t.EVENTS_PER_NODE, t.RISK),
        "tail_sums": zeros(t.KEPT_TAILS, t.TAIL_SUM),
        "frame": zeros(t.MAX_PACKET_BYTES + 64, np.uint8),
        "probe": zeros(1, t.TRUTH),
        "hosts": _hosts(scenario.noise.busy_hosts, fabric, origin, chance),
        "calm_hosts": zeros(len(node_at), t.CALM_HOST),
        "heap": zeros(HEAP_BYTES, np.uint8),
        "heap_free": zeros(t.MAX_PACKET_BYTES // BLOCK_BYTES + 2, np.int64),
        "patterns": zeros(t.PATTERNS * t.MAX_PACKET_BYTES, np.uint8),
        "pattern_lengths": zeros(t.PATTERNS, np.int64),
        "held_probes": zeros(WAITING_REPLIES, t.TRUTH),
        "held_resets": zeros(WAITING_REPLIES * LONGEST_RESET_BYTES, np.uint8),
        "held_wire_times": zeros(WAITING_REPLIES, np.float64),
        "queued": zeros(QUEUED_PACKETS, t.QUEUED),
        "queued_bytes": zeros(QUEUED_PACKETS * t.MAX_PACKET_BYTES, np.uint8),
        "copies": zeros(WAITING_COPIES, t.COPY),
        "fresh_copies": zeros(FRESH_ROWS, t.COPY),
        "fresh": zeros(FRESH_ROWS, t.FRESH),
        "draws": zeros(FRESH_ROWS, np.int64),
        "own_sessions": own_sessions,
        "copying": zeros(FRESH_ROWS, np.uint32),
    }
    reply_wheel, copy_wheel = _wheel(WAITING_REPLIES, origin), _wheel(WAITING_COPIES, origin)
    to_probers, to_analyzers = _outbox(REPLY_BYTES, REPLY_TRAINS), _outbox(COPY_BYTES, most_leaving)
    kinds = scenario.cluster.analyzers * t.MAX_COPY_BYTES
    leaving = t.Leaving(zeros(most_leaving, t.COPY), *(zeros(rows, np.uint32) for rows in (*3 * [most_leaving], kinds)))
    return [
        t.Tables(
            **common,
            listed=listed,
            tally=zeros(1, t.TALLY, shared=True),
            matched=zeros(events, np.int64, shared=True),
            overtaken=zeros(events, np.int64, shared=True),
            truth=zeros(TRUTH_ROWS, t.TRUTH, shared=True),
            current=_one(t.CURRENT, dice=chance.integers(1 << 62)),
            reply_wheel=reply_wheel,
            copy_wheel=copy_wheel,
            leaving=leaving,
            to_probers=to_probers,
            to_analyzers=to_analyzers,
        )
        for _ in range(workers)
    ]


def _one(dtype: np.dtype, shared: bool = False, **fields: object) -> np.ndarray:
    row = zeros(1, dtype, shared)
    for name, value in fields.items():
        row[name] = value
    return row


def _settings(scenario: Scenario, fabric: Fabric, marks: list[int]) -> np.ndarray:
    shape, noise = scenario.fabric, scenario.noise
    routing = {"is_listed": 1}
    if isinstance(shape, Shape) and shape.is_regular:
        routing = {
            "planes": shape.leaves_per_pod,
            "spines_per_plane": shape.spines_per_plane,
            "tors_per_pod": shape.tors_per_pod,
            "first_leaf": fabric.number["leaf-0-0"],
        }
    return _one(
        t.SETTINGS,
        shared=True,
        **routing,
        borders=np.count_nonzero(fabric.level == 0),
        first_tor=fabric.first_tor,
        first_nic=len(fabric),
        first_prober=len(fabric) + len(fabric.nic_address),
        marks=np.uint64(sum(1 << mark for mark in set(marks))).view(np.int64),
        loss=noise.loss_range[1],
        mirror_loss=noise.mirror_loss,
        mirror_duplicate=noise.mirror_duplicate,
        sample=scenario.record.sample,
        record_from=math.inf,
        record_until=math.inf,
    )


def _loss_shares(scenario: Scenario, switches: int) -> np.ndarray:
    low, high = scenario.noise.loss_range
    return ((low / high if high else 1) ** np.random.default_rng([scenario.seed, 0, 2]).random(switches)).astype(
        np.float32
    )


def _nodes(scenario: Scenario, fabric: Fabric, chance: np.random.Generator) -> np.ndarray:
    shape = scenario.fabric
    if fabric.names != shape.switches():
        raise ValueError("the topology is not this scenario's")
    addresses = np.concatenate([fabric.address, fabric.nic_address, fabric.prober_address])
    nodes = zeros(len(addresses), t.NODE, shared=True)
    nodes["address"], nodes["seed"] = addresses, chance.integers(1 << 31, 1 << 32, len(nodes)) | 1
    nodes["switch"], nodes["pod"], nodes["plane"] = np.arange(len(nodes)), t.NONE, t.NONE
    switches, nics, probers = np.split(nodes, [len(fabric), len(fabric) + len(fabric.nic_address)])
    switches["tier"], switches["first_link"] = t.BORDER + fabric.level, fabric.port_start[:-1]
    switches["erspan"], switches["egress"] = fabric.erspan, fabric.egress
    probers["tier"], nics["tier"], nics["switch"] = t.PROBER, t.NIC, fabric.nic_switch
    if isinstance(shape, Shape) and shape.is_regular:
        _place_in_clos(shape, fabric, switches, nics, probers)
    return nodes


def _place_in_clos(shape: Shape, fabric: Fabric, switches: np.ndarray, nics: np.ndarray, probers: np.ndarray) -> None:
    borders, spines, leaves, tors = np.split(switches, np.searchsorted(fabric.level, [1, 2, 3]))
    probers["place_above"] = np.arange(len(probers))
    borders["uplinks"], borders["place_above"] = len(probers), np.arange(len(borders))
    spines["uplinks"], spines["place_below"] = shape.borders, np.arange(len(spines))
    spines["plane"], spines["place_above"] = np.divmod(np.arange(len(spines)), shape.spines_per_plane)
    leaves["pod"], leaves["plane"] = np.divmod(np.arange(len(leaves)), shape.leaves_per_pod)
    leaves["uplinks"], leaves["place_below"], leaves["place_above"] = (
        shape.spines_per_plane,
        leaves["pod"],
        leaves["plane"],
    )
    tors["uplinks"] = shape.leaves_per_pod
    tors["pod"], tors["place_below"] = np.divmod(np.arange(len(tors)), shape.tors_per_pod)
    nics["pod"] = switches["pod"][fabric.nic_switch]
    nics["place_below"] = np.arange(len(nics)) - fabric.rack_start[fabric.nic_switch - fabric.first_tor]


def _listed(fabric: Fabric, nodes: np.ndarray) -> t.Listed:
    (owner, peer), tops = port_ends(fabric), [tops_of(fabric, prober) for prober in fabric.prober_names]
    peers = np.concatenate([peer[np.lexsort((peer, owner))], *tops]).astype(np.int32)
    port_start = np.append(fabric.port_start, len(peer) + np.cumsum([*map(len, tops)])).astype(np.int32)
    macs = np.array([*fabric.mac, *map(mac_of, nodes["address"][len(fabric) :].tolist())], np.int64)
    node_at = address_table(np.ascontiguousarray(nodes["address"]))
    mates = np.arange(len(nodes), dtype=np.int32)
    mates[len(fabric) :][: len(fabric.nic_address)] = len(fabric) + fabric.bond_mate
    return t.Listed(port_start, peers, all_distances(port_start, peers, len(fabric)), node_at, macs, mates)


def port_ends(fabric: Fabric) -> tuple[np.ndarray, np.ndarray]:
    """For each of the fabric's ports, its switch and the node at its far end."""
    first_of_kind = np.zeros(4, np.int64)
    first_of_kind[[TO_NIC, TO_PROBER]] = len(fabric), len(fabric) + len(fabric.nic_address)
    owner = np.repeat(np.arange(len(fabric)), np.diff(fabric.port_start))
    return owner, first_of_kind[fabric.port_kind] + fabric.port_peer


def link_rows(nodes: np.ndarray, listed: t.Listed, switches: np.ndarray, neighbours: np.ndarray) -> np.ndarray:
    """What `link_to` gives, for many at once."""
    if len(listed.peers):
        owners = np.repeat(np.arange(len(listed.port_start) - 1), np.diff(listed.port_start))
        return np.searchsorted(owners * len(nodes) + listed.peers, switches.astype(np.int64) * len(nodes) + neighbours)
    here, there = nodes[switches], nodes[neighbours]
    place = np.where(there["tier"] < here["tier"], there["place_above"], here["uplinks"] + there["place_below"])
    return here["first_link"].astype(np.int64) + place


def _links(fabric: Fabric, nodes: np.ndarray, listed: t.Listed) -> np.ndarray:
    """Each switch's ports, reordered so that `link_to` finds one from the neighbour alone."""
    owner, peer = port_ends(fabric)
    links, rows = zeros(len(owner), t.LINK, shared=True), link_rows(nodes, listed, owner, peer)
    links["port"][rows], links["chip"][rows] = np.arange(len(owner)) - fabric.port_start[owner], fabric.port_chip
    return links


@functools.cache
def _delays(median_ms: float, tail_ms: float) -> np.ndarray:
    """A table of log-normal delays. Its last quantile is cut up again, so that the far tail is there too."""
    if not median_ms:
        return np.zeros(2 * QUANTILES, np.float32)
    normal, middles = NormalDist(), (np.arange(QUANTILES) + 0.5) / QUANTILES
    sigma = math.log(tail_ms / median_ms) / normal.inv_cdf(0.999)
    scores = np.array([normal.inv_cdf(share) for share in (*middles, *(1 - (1 - middles) / QUANTILES))])
    return (median_ms / 1000 * np.exp(sigma * scores)).astype(np.float32)


def _hosts(busy_share: float, fabric: Fabric, origin: float, chance: np.random.Generator) -> np.ndarray:
    """The table of hosts. The NICs of one host get the same dice, and so the same stalls."""
    hosts = np.zeros(len(fabric.nic_host), t.HOST)
    if not busy_share:
        hosts["busy_from"] = hosts["busy_until"] = math.inf
        return hosts
    names, host_of = np.unique(fabric.nic_host, return_inverse=True)
    chronic = min(CHRONIC_FACTOR * busy_share, (1 + busy_share) / 2)
    usual = (busy_share - CHRONIC_SHARE * chronic) / (1 - CHRONIC_SHARE)
    shares = np.where(chance.permutation(len(names)) < CHRONIC_SHARE * len(names), chronic, usual)[host_of]
    hosts["mean_gap"] = (SHORTEST_STALL_S + LONGEST_STALL_S) / 2 * (1 - shares) / shares
    hosts["dice"] = chance.integers(1 << 62, size=len(names))[host_of]
    hosts["busy_until"] = origin - 4 * LONGEST_STALL_S  # so that stalls are already under way at the origin
    return hosts


def _wheel(entries: int, origin: float) -> t.Wheel:
    state = _one(t.WHEEL, tick=int(origin / TICK_S))
    return t.Wheel(state, zeros(WHEEL_TICKS, t.BUCKET), zeros(entries // RUN, np.int32))


def _outbox(size: int, trains: int) -> t.Outbox:
    used, tails = np.zeros(3, np.int64), np.zeros(t.KEPT_TAILS, t.KEPT_TAIL)
    return t.Outbox(zeros(size, np.uint8), zeros(trains, TRAIN), zeros(trains, np.int32), used, tails)
