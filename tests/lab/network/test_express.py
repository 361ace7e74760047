"""Packets in trains may take the express way, and packets that come alone never do. Nothing may tell them apart."""

import functools
import itertools
import random

from hypothesis import HealthCheck, given, settings
from hypothesis import strategies as st
from scapy.layers.inet import IP, TCP

from hopsight.wire.trains import pack

SWITCHES = ["border-0", "border-1", "spine-0-1", "spine-1-0", "leaf-0-0", "leaf-2-1", "tor-0-0", "tor-1-1"]
ROUTE = ["border-0", "spine-0-1", "leaf-0-0", "tor-0-0", "leaf-0-1", "spine-1-0", "border-1"]
ODD_SEGMENTS = [{"flags": flags} for flags in ("A", "R", "SF", "")] + [{"dataofs": 4}, {"dataofs": 6}, {"chksum": 1}]

switch_faults = st.fixed_dictionaries(
    {
        "kind": st.sampled_from(["loss", "blackhole", "corruption"]),
        "switch": st.sampled_from(SWITCHES),
        "rate": st.just(0.3),
        "direction": st.sampled_from(["any", "down", "up"]),
        "stage": st.sampled_from(["ingress", "egress"]),
    }
)
other_events = st.sampled_from(
    [
        {"kind": "host_stall", "rack": "tor-2-0", "share": 0.5, "delay_ms": [20, 1500], "drop": 0.2},
        {"kind": "host_down", "host": "host-1-0-2"},
        {"kind": "mirror_loss", "switch": "spine-*", "rate": 0.5},
        {"kind": "switch_down", "switch": "leaf-0-1"},
        {"kind": "loss", "switch": "spine-0-0", "rate": 0.5, "chip": 1, "every": 3, "active": 2},
        {"kind": "loss", "switch": "leaf-1-0", "rate": 0.5, "peer": "tor-1-0", "min_bytes": 100},
        {"kind": "loss", "switch": "tor-0-0", "rate": 0.5, "peer": "leaf-0-1", "stage": "egress"},
        {"kind": "loss", "switch": "tor-0-0", "rate": 0.5, "peer": "host-0-0-1"},
    ]
)
congestions = st.fixed_dictionaries(
    {
        "kind": st.just("congestion"),
        "switch": st.sampled_from(["*", "tor-*", *SWITCHES]),
        "direction": st.sampled_from(["any", "down", "up"]),
        "share": st.sampled_from([0.3, 1]),
        "rate": st.sampled_from([0.003, 0.06]),
        "burst_ms": st.sampled_from([0.0005, 2]),  # the shorter begins and ends inside a train
        "queue": st.sampled_from(["any", "default", "storage"]),
    }
)
shut_links = st.sampled_from([*itertools.pairwise(ROUTE), ("spine-0-0", "leaf-1-0"), ("leaf-2-1", "tor-2-1")]).map(
    lambda ends: {"kind": "link_down", "switch": ends[0], "peer": ends[1]}
)
switch_conditions = st.builds(
    lambda event, switch: event | {"switch": switch},
    st.sampled_from(
        [
            {"kind": "switch_off"},
            {"kind": "rebalance"},
            {"kind": "rebalance", "every_ms": 0.001},
            {"kind": "decap_limit", "per_second": 0},
            {"kind": "decap_limit", "per_second": 1e7, "burst": 5},
            {"kind": "mirror_limit", "per_second": 1},
            {"kind": "loss", "rate": 0.3, "burst_ms": 0.0005, "queue": "default"},
            {"kind": "loss", "rate": 0.3, "per_bytes": 200},
            {"kind": "loss", "rate": 0.05, "stage": "egress", "per_bytes": 200, "min_bytes": 100},
            {"kind": "loss", "rate": 0.05, "direction": "across"},
            {"kind": "loss", "rate": 0.3, "queue": "storage"},
            {"kind": "uniform_dscp"},
        ]
    ),
    st.sampled_from(SWITCHES),
)
edge_conditions = st.sampled_from(
    [
        {"kind": "host_off", "rack": "tor-*", "share": 0.2},
        {"kind": "host_policer", "rack": "tor-0-*", "share": 0.5, "per_second": 5, "burst": 10},
        {"kind": "prober_loss", "prober": "prober-0", "rate": 0.1},
    ]
)
any_event = st.one_of(switch_faults, other_events, congestions, shut_links, switch_conditions, edge_conditions)
noises = st.fixed_dictionaries(
    {"loss": st.sampled_from([0, 0.001, 0.05, [0.0001, 0.02]]), "busy_hosts": st.sampled_from([0, 0.1])}
)


def with_segment(probe, fields):
    packet = IP(probe)
    del packet[TCP].chksum
    for name, value in fields.items():
        setattr(packet[TCP], name, value)
    return bytes(packet)


@functools.cache
def runs_of_probes(rig_of):
    """Each run is of one size: mostly plain probes, and among them every kind that must not be taken for one."""
    rig, chance = rig_of(), random.Random(0)
    hosts, runs = list(rig.topology.hosts), []
    for payload_bytes in (8, 13, 200):
        probe = functools.partial(rig.probe, marked=False, payload_bytes=payload_bytes)
        run = [probe(host, port=chance.randrange(1, 1 << 16)) for host in hosts * 8]
        run += [probe(host, tos=26 << 2) for host in hosts]
        run += [probe(hosts[ttl], ttl=ttl) for ttl in range(7)]
        run += [probe(target) for target in ("prober-0", "prober-1", "tor-0-0", "border-0")]
        run += [probe(src=rig.addresses[source]) for source in ("prober-1", hosts[5])]
        run += [probe(dst=address) for address in ("9.0.0.1", "10.0.0.200", "11.0.0.1")]
        run += [probe(marked=True), probe(tos=0x23), probe(tos=27 << 2), probe(proto=17), probe(len=47)]
        runs.append(run + [with_segment(probe(), fields) for fields in ODD_SEGMENTS])
    loopback = functools.partial(rig.probe, marked=False, payload_bytes=8)
    run = [loopback("prober-0", via=ROUTE) for _ in range(30)]
    run += [loopback("prober-0", via=[*ROUTE[:at], other, *ROUTE[at + 1 :]]) for at in range(7) for other in SWITCHES]
    run += [
        loopback("prober-0", via=ROUTE, **header)
        for header in ({"ttl": 1}, {"ttl": 2}, {"tos": 1 << 2}, {"tos": 26 << 2})
    ]
    run += [loopback(target, via=ROUTE) for target in ("prober-1", hosts[0], "border-1")]
    run += [loopback("prober-0", via=ROUTE, marked=True), loopback("prober-0", via=ROUTE[:1], payload_bytes=128)]
    return [*runs, run]


def damaged(probe, chance):
    at = chance.randrange(len(probe))
    return probe[:at] + bytes([probe[at] ^ 1 << chance.randrange(8)]) + probe[at + 1 :]


def all_that_happens(rig, packing, events, lots):
    seen, indexes = [], []
    for turn, (probes, waited_s) in enumerate(lots):
        seen.append(rig.wait(1.6))
        if turn == 1:  # only now has the express way learnt which hosts are calm
            indexes = [rig.begin(**event) for event in events]
        if turn == 3 and indexes:
            rig.network.events.end(indexes[0])
        rig.network.carry("prober-0", packing(probes, rig.now - waited_s), rig.now)
    seen.append(rig.wait(10))
    matched = [(rig.network.events.matched(index), rig.network.events.overtaken(index)) for index in indexes]
    return (
        seen,
        rig.network.recorder.drain().tolist(),
        rig.network.recorder.unsettled(),
        matched,
        rig.network.counters(),
    )


@settings(max_examples=300, deadline=None, suppress_health_check=[HealthCheck.function_scoped_fixture])
@given(st.integers(0, 1000), noises, st.sampled_from([1, 3]), st.lists(any_event, max_size=5))
def test_a_train_fares_exactly_as_its_packets_would_one_by_one(rig_of, seed, noise, sample, events):
    chance, lots, classes = random.Random(seed), [], ("default", "storage")
    for waited_s in (0, 0.001, 0, 0, 1.5):
        probes = [probe for run in runs_of_probes(rig_of) for probe in chance.sample(run, len(run))]
        lots.append(([damaged(probe, chance) if chance.random() < 0.1 else probe for probe in probes], waited_s))
    one_by_one = all_that_happens(rig_of(noise, seed, sample, classes), pack, events, lots)
    assert all_that_happens(rig_of(noise, seed, sample, classes), rig_of.in_trains, events, lots) == one_by_one
