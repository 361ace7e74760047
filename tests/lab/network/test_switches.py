"""Forwarding, and every kind of switch fault and narrowing field."""

from collections import Counter

import numpy as np
import pytest
from scapy.layers.inet import IP

ANSWERED = ("answered", None, None, -1)
EAST_WEST = ["border-0", "spine-0-0", "leaf-0-0", "tor-0-0", "leaf-0-0", "tor-0-1"]
FRAME_AT = 20 + 8 + 12 + 8 + 14


def test_flows_spread_over_every_path_and_each_keeps_its_own(rig):
    _, copies = rig.send([rig.probe(f"host-0-0-{n % 4}") for n in range(400)])
    seen = Counter(rig.source(copy) for copy in copies)
    assert all(abs(seen[f"spine-{plane}-{spine}"] - 400) < 120 for plane in (0, 1) for spine in (0, 1))
    assert abs(seen["border-0"] - 600) < 150
    _, copies = rig.send([rig.probe(port=5000) for _ in range(20)])
    assert all(count % 20 == 0 for count in Counter(rig.source(copy) for copy in copies).values())


def test_switches_hash_independently(rig):
    """With one seed for all, the choice of a border would settle the choice of a spine."""
    pairs = set()
    for _ in range(100):
        _, copies = rig.send([rig.probe()])
        pairs.add(frozenset(rig.source(copy) for copy in copies if IP(copy[FRAME_AT:]).dport == 47011))
    assert len(pairs) == 2 * 4


def test_every_switch_can_reach_every_other(rig):
    names = rig.fabric.names
    loopbacks = [rig.probe("prober-0", [a, b], marked=False) for a in names for b in names if a != b]
    replies, copies = rig.send(loopbacks)
    assert (len(replies), copies) == (len(loopbacks), [])


def test_the_same_seed_gives_the_same_packets(rig_of):
    def run(seed):
        rig = rig_of(seed=seed, noise={"loss": 0.05, "mirror_loss": 0.1, "mirror_delay_ms": [5, 800]})
        return rig.send([rig.probe() for _ in range(30)], seconds=10)

    assert run(1) == run(1) != run(2)


@pytest.mark.parametrize(("shape", "copies"), [({"mirror_egress": False}, 8), ({"unmirrored": ["tor-0-*"]}, 9)])
def test_fewer_mirrors_make_fewer_copies(rig_of, shape, copies):
    rig = rig_of(**shape)
    assert len(rig.send([rig.probe()])[1]) == copies


def test_what_cannot_be_delivered_is_counted(rig):
    probe = rig.probe()
    bad_header, unknown = probe[:10] + b"\0\0" + probe[12:], bytes(IP(dst="192.0.2.1") / IP(probe).payload)
    assert rig.send([rig.probe(ttl=4), bad_header, unknown, probe[:44], b"x" * 3000])[0] == []
    assert (rig.network.counters().undeliverable, rig.network.counters().malformed) == (3, 2)


@pytest.mark.parametrize(
    ("direction", "stage", "to_host", "bounced", "east_west"),
    [
        ("any", "ingress", "probe", True, True),
        ("down", "ingress", "probe", True, True),
        ("down", "egress", "probe", False, True),
        ("up", "ingress", "reply", False, True),
        ("up", "egress", "reply", True, False),
        ("across", "ingress", None, False, True),
    ],
)
def test_direction_and_stage(rig_of, direction, stage, to_host, bounced, east_west):
    rig = rig_of(leaves_per_pod=1)
    rig.begin(kind="loss", switch="leaf-0-0", rate=1, direction=direction, stage=stage)
    rig.send([rig.probe(), rig.probe("prober-0", ["leaf-0-0"])])
    on_way_out = rig.send([rig.probe("prober-0", EAST_WEST)])[1]
    to_host_fate, bounced_fate, _ = rig.fates()
    assert to_host_fate == (("switch_dropped", "leaf-0-0", to_host, 0) if to_host else ANSWERED)
    assert bounced_fate == (("switch_dropped", "leaf-0-0", "probe", 0) if bounced else ANSWERED)
    assert ("tor-0-1" not in map(rig.source, on_way_out)) == east_west


@pytest.mark.parametrize(("eats_mirror", "own_copies"), [(False, 1), (True, 0)])
def test_a_dropped_packet_has_an_ingress_copy_unless_that_is_eaten(rig, eats_mirror, own_copies):
    index = rig.begin(kind="loss", switch="tor-0-0", rate=1, direction="down", stage="egress", eats_mirror=eats_mirror)
    _, copies = rig.send([rig.probe()])
    assert (len(copies), list(map(rig.source, copies)).count("tor-0-0")) == (4 + own_copies, own_copies)
    rig.network.events.end(index)
    _, copies = rig.send([rig.probe()])
    assert min(int.from_bytes(copy[24:28]) for copy in copies if rig.source(copy) == "tor-0-0") == own_copies


def test_loss_has_its_rate_and_counts_what_it_could_have_hit(rig):
    index = rig.begin(kind="loss", switch="tor-0-0", rate=0.1, direction="up")
    replies, _ = rig.send([rig.probe(marked=False), rig.probe("host-0-1-0", marked=False)] * 10_000)
    assert rig.network.events.matched(index) == 10_000
    assert abs(20_000 - len(replies) - 1000) < 130


def test_background_loss_is_for_each_switch_crossed(rig_of):
    rig = rig_of(noise={"loss": 0.001})
    rig.send([rig.probe(marked=False)] * 100_000)
    dropped = [event for fate, _, _, event in rig.fates() if fate == "switch_dropped"]
    assert abs(len(dropped) - 800) < 120 and set(dropped) == {-1}


@pytest.mark.parametrize("stage", ["ingress", "egress"])
def test_a_chip_or_a_link_narrows_a_fault(rig, stage):
    spine = rig.topology.switches[rig.fabric.number["spine-0-0"]]
    chip_of = dict(zip(spine.ports, spine.chips, strict=True))
    turns = [(a, b) for a in spine.ports for b in spine.ports if a.startswith("border")]
    loopbacks = [
        rig.probe("host-0-0-0", [a, "spine-0-0", b, "spine-1-0"][: 4 - b.startswith("leaf")]) for a, b in turns
    ]
    side = [turn[stage == "egress"] for turn in turns]
    for narrowing, hit in [({"chip": 1}, lambda peer: chip_of[peer] == 1), ({"peer": "border-1"}, "border-1".__eq__)]:
        index = rig.begin(kind="loss", switch="spine-0-0", rate=1, stage=stage, **narrowing)
        for loopback, peer in zip(loopbacks, side, strict=True):
            _, copies = rig.send([loopback])
            first_two = sorted((copy[24:28], copy[39] & 8) for copy in copies if rig.source(copy) == "spine-0-0")[:2]
            assert ([bool(leaving) for _, leaving in first_two] != [False, True]) == hit(peer)
        rig.network.events.end(index)


def test_a_fault_may_take_only_long_packets(rig):
    rig.begin(kind="loss", switch="tor-0-0", rate=1, min_bytes=1000)
    rig.send([rig.probe(payload_bytes=956), rig.probe(payload_bytes=960)])
    assert [fate[0] for fate in rig.fates()] == ["answered", "switch_dropped"]


def test_flapping_counts_from_the_start_of_the_fault(rig):
    rig.wait(0.7)
    rig.begin(kind="loss", switch="tor-0-0", rate=1, every=2, active=0.75)
    assert [len(rig.send([rig.probe()], seconds=0.5)[0]) for _ in range(8)] == [0, 0, 1, 1] * 2


def test_a_blackhole_takes_whole_flows_whatever_wraps_them(rig):
    rig.begin(kind="blackhole", switch="tor-0-0", rate=0.25, direction="down")
    runs = []
    for via in ([], ["spine-1-1"]):
        rig.send([rig.probe(via=via, port=port) for port in range(2000, 2400)])
        runs.append([fate[0] for fate in rig.fates()])
    assert runs[0] == runs[1] and abs(runs[0].count("switch_dropped") - 100) < 35


@pytest.mark.parametrize("keeps_checksum", [False, True])
def test_corruption_changes_the_payload_between_a_switch_s_two_copies(rig, keeps_checksum):
    index = rig.begin(kind="corruption", switch="tor-0-0", rate=1, keeps_checksum=keeps_checksum)
    for payload_bytes in [8, 512] * 20:
        probe = rig.probe(payload_bytes=payload_bytes)
        replies, copies = rig.send([probe])
        outward = [copy for copy in copies if len(copy) == FRAME_AT + len(probe)]
        changed = [copy for copy in outward if copy[FRAME_AT + 20 :] != probe[20:]]
        assert [(rig.source(copy), copy[FRAME_AT + 20 : FRAME_AT + 40]) for copy in changed] == [
            ("tor-0-0", probe[20:40])
        ]
        assert len(replies) == keeps_checksum
    rig.send([rig.probe("prober-0", ["tor-0-0"])])
    assert set(rig.fates()) == {
        ("corrupted_answered" if keeps_checksum else "corrupted_dropped", "tor-0-0", "probe", 0)
    }
    assert rig.network.events.matched(index) == 41  # a reset has no payload


def test_a_switch_that_is_down_is_still_sent_to(rig):
    rig.begin(kind="switch_down", switch="leaf-0-1")
    replies, copies = rig.send([rig.probe() for _ in range(200)])
    assert "leaf-0-1" not in map(rig.source, copies) and 25 < len(replies) < 75
    assert {fate[1:3] for fate in rig.fates()} == {(None, None), ("leaf-0-1", "probe"), ("leaf-0-1", "reply")}


def test_the_sample_leaves_in_every_harmed_probe(rig_of):
    rig = rig_of(sample=7)
    rig.begin(kind="loss", switch="tor-0-0", rate=1)
    rig.send([rig.probe(host) for host in ["host-1-0-0"] * 20 + ["host-0-0-0"] * 3])
    assert sorted(rig.network.recorder.drain()["probe_id"]) == [7, 14, 21, 22, 23]


def test_bit_errors_go_with_the_length_of_the_frame(rig_of):
    for direction, payload_bytes, frame_bytes in (("down", 1460, 1518), ("down", 460, 518), ("up", 1460, 64)):
        rig = rig_of()
        rig.begin(kind="loss", switch="tor-0-0", rate=0.5, per_bytes=1000, direction=direction)
        replies, _ = rig.send([rig.probe(marked=False, payload_bytes=payload_bytes)] * 40_000)
        assert 1 - len(replies) / 40_000 == pytest.approx(0.5 * frame_bytes / 1018, rel=0.08)


def test_an_outage_takes_every_packet_for_its_length_and_delays_none(rig):
    rig.begin(kind="loss", switch="tor-0-0", rate=0.1, burst_ms=3, direction="down")
    lost = rig.lost_over_time([rig.probe(f"host-0-0-{n}", marked=n < 2) for n in range(4)], 0.001, 9000)
    assert (lost.any(axis=1) == lost.all(axis=1)).all() and abs(lost.mean() - 0.1) < 0.02
    assert len(set(np.flatnonzero(np.diff(lost[:, 0])) % 3)) == 1
    assert len(rig.send([rig.probe()], 0)[0]) == (rig.fates() == [ANSWERED])


def test_a_held_reply_is_in_an_outage_if_its_probe_was_sent_in_one(rig):
    rig.begin(kind="loss", switch="tor-0-0", rate=0.5, burst_ms=2, direction="up")
    rig.begin(kind="host_stall", host="host-0-0-1", delay_ms=[10, 500])
    lost = rig.lost_over_time([rig.probe("host-0-0-0"), rig.probe("host-0-0-1")], 0.003, 200)
    assert 50 < lost[:, 0].sum() < 150 and (lost[:, 0] == lost[:, 1]).all()


def test_corrupted_probes_that_meet_another_fate_are_counted(rig):
    index = rig.begin(kind="corruption", switch="border-0", rate=1, keeps_checksum=True)
    rig.begin(kind="loss", switch="tor-0-0", rate=1)
    rig.begin(kind="host_down", host="host-0-1-0")
    rig.send([rig.probe(target, ["border-0"]) for target in ("host-0-0-0", "host-0-1-0", "host-1-0-0")])
    rig.send([rig.probe("prober-0", ["border-0", "spine-0-0", "border-0"])])
    assert [fate for fate, *_ in rig.fates()] == ["switch_dropped", "host_dropped", *2 * ["corrupted_answered"]]
    assert (rig.network.events.matched(index), rig.network.events.overtaken(index)) == (4, 2)


def test_every_class_s_mark_is_mirrored_and_no_other_dscp(rig_of):
    for classes, expected in ((["default"], {1}), (["default", "storage"], {1, 27})):
        rig = rig_of(classes=classes)
        copies = {dscp: len(rig.send([rig.probe(tos=dscp << 2)] * 2)[1]) for dscp in (0, 1, 2, 26, 27, 63)}
        assert copies == {dscp: 24 * (dscp in expected) for dscp in copies}


def test_no_link_carries_more_than_1500_bytes_with_all_layers_counted(rig):
    way = ["border-0", *["spine-0-0", "leaf-0-0"] * 15, "spine-0-0"]
    for marked in (False, True):
        fitting, too_long = (rig.probe("prober-0", way, marked, payload_bytes) for payload_bytes in (820, 821))
        assert (len(way), len(fitting)) == (32, 1500)
        assert (len(rig.send([fitting] * 2)[0]), rig.send([too_long] * 2)) == (2, ([], []))
