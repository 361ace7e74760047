"""Gear that differs from the lab's usual: each trait does to the bytes what docs/drills.md says."""

import pytest
from scapy.layers.inet import ICMP, IP, TCP, TCPerror

from hopsight_lab.network.model import Network
from hopsight_lab.scenario.schema import parse_event

INNER_AT = 20 + 28 + 14  # of the packet in an ERSPAN 3 copy


def tor_copies(rig, copies):
    """The ToR's copies of probes as (source port, is egress), in the order of their sequence numbers."""
    own = sorted((copy for copy in copies if rig.source(copy) == "tor-0-0"), key=lambda copy: copy[24:28])
    segments = [(IP(copy[INNER_AT:])[TCP], bool(copy[39] & 8)) for copy in own]
    return [(segment.sport, is_egress) for segment, is_egress in segments if segment.flags == "S"]


def test_jittery_hosts_answer_out_of_order_and_in_time(rig):
    rig.scenario.events = [parse_event({"at": 0, "kind": "host_jitter", "rack": "tor-*", "most_ms": 2}, "test")]
    rig.network = Network(rig.scenario, rig.fabric)
    rig.network.recorder.start(0)
    rig.network.events.begin(0, rig.scenario.events[0], 0)
    probes = [rig.probe(marked=False) for _ in range(200)]
    early, _ = rig.send(probes, seconds=0.001)
    ports = [IP(reply).dport for reply in early]
    assert 60 < len(ports) < 140 and ports != sorted(ports)
    assert len(early) + len(rig.wait(0.001)["prober-0"]) == 200
    assert {fate for fate, *_ in rig.fates()} == {"answered"}


@pytest.mark.parametrize(("payload_bytes", "copies_due"), [(1398, 12), (1399, 6), (1460, 6)])
def test_copies_over_the_mtu_are_lost_and_the_probe_is_not(rig, payload_bytes, copies_due):
    rig.begin(kind="mirror_mtu", switch="*", max_bytes=1500)
    replies, copies = rig.send([rig.probe(payload_bytes=payload_bytes)])
    assert len(replies) == 1 and len(copies) == copies_due and max(map(len, copies)) <= 1500


@pytest.mark.parametrize(
    ("trouble", "egress_copy"),
    [
        ({"kind": "loss", "rate": 1, "stage": "egress"}, True),
        ({"kind": "congestion", "rate": 1, "drop": 1}, True),
        ({"kind": "loss", "rate": 1, "stage": "ingress"}, False),
    ],
)
def test_an_early_egress_copy_is_made_of_a_probe_that_never_leaves(rig, trouble, egress_copy):
    rig.begin(kind="early_egress_copy", switch="tor-*")
    rig.begin(switch="tor-0-0", direction="down", **trouble)
    replies, copies = rig.send([rig.probe(port=2000)])
    assert not replies and tor_copies(rig, copies) == [(2000, False)] + [(2000, True)] * egress_copy


def test_early_egress_copies_of_sound_probes_are_the_usual_ones(rig_of):
    usual, early = rig_of(), rig_of()
    early.begin(kind="early_egress_copy", switch="*")
    route = {"target": "prober-0", "via": ("border-0", "spine-0-0", "leaf-0-0", "tor-0-0")}
    assert usual.send([usual.probe(), usual.probe(**route)]) == early.send([early.probe(), early.probe(**route)])


def test_a_firewall_sends_no_reset(rig):
    event = rig.begin(kind="host_firewall", host="host-0-0-0")
    replies, copies = rig.send([rig.probe()])
    assert not replies and len(copies) == 6 and rig.fates() == [("host_dropped", None, None, event)]


@pytest.mark.parametrize("route", [{}, {"via": ("spine-0-0", "tor-0-0")}, {"payload_bytes": 1460}])
def test_a_firewall_that_rejects_quotes_the_probe_as_often_as_linux_would(rig, route):
    rig.begin(kind="host_firewall", rack="tor-0-0", icmp=True)
    replies, _ = rig.send([rig.probe(port=2000, **route) for _ in range(20)])
    error = IP(replies[0])
    assert len(replies) == 6 and (error[ICMP].type, error[ICMP].code, error[TCPerror].sport) == (3, 10, 2000)
    assert len(replies[0]) == min(576, 68 + route.get("payload_bytes", 64))
    del error[ICMP].chksum
    assert bytes(error) == replies[0] and {fate for fate, *_ in rig.fates()} == {"host_dropped"}


def test_a_pipeline_numbers_the_ingress_copies_of_a_train_before_its_egress_copies(rig):
    def numbered():
        return tor_copies(rig, rig.send([rig.probe(port=port) for port in (1, 2, 3)])[1])

    assert numbered() == [(port, is_egress) for port in (1, 2, 3) for is_egress in (False, True)]
    rig.begin(kind="interleaved_copies", switch="*")
    assert numbered() == [(port, is_egress) for is_egress in (False, True) for port in (1, 2, 3)]


@pytest.mark.parametrize(("cut_through", "last_seen"), [([], "spine"), (["spine-*", "leaf-*"], "leaf"), (["*"], "tor")])
def test_a_damaged_frame_dies_at_the_first_port_that_waits_for_its_end(rig, cut_through, last_seen):
    for switches in cut_through:
        rig.begin(kind="cut_through", switch=switches)
    event = rig.begin(kind="loss", switch="spine-0-0", direction="down", rate=1, per_bytes=64)
    probe = rig.probe(via=("spine-0-0",))
    replies, copies = rig.send([probe])
    last = max(copies, key=lambda copy: rig.fabric.number[rig.source(copy)])
    assert not replies and rig.source(last).startswith(last_seen)
    assert (last[-64:] != probe[-64:]) == bool(cut_through)
    assert rig.fates() == [("switch_dropped", "spine-0-0", "probe", event)]


@pytest.mark.parametrize("early", [False, True])
@pytest.mark.parametrize("outer", [0, 1])
def test_a_switch_in_uniform_mode_hands_the_outer_dscp_inward(rig, outer, early):
    rig.begin(kind="uniform_dscp", switch="spine-0-0")
    if early:
        rig.begin(kind="early_egress_copy", switch="*")
    probe = IP(rig.probe(via=("spine-0-0",), marked=not outer))
    probe.tos, probe.chksum = outer << 2, None
    replies, copies = rig.send([bytes(probe)])
    assert [IP(reply).tos >> 2 for reply in replies] == [outer] and ("tor-0-0" in rig.sources(copies)) == outer
    for copy in copies:
        packet = IP(copy[INNER_AT:])
        written, packet.chksum = packet.chksum, None
        assert IP(bytes(packet)).chksum == written


@pytest.mark.parametrize(
    ("in_band", "trouble", "heard"),
    [
        ("*", {"switch": "leaf-0-*", "kind": "congestion", "rate": 1, "drop": 1}, {"border", "spine"}),
        ("*", {"switch": "tor-0-0", "kind": "loss", "rate": 1, "stage": "egress"}, {"border", "spine", "leaf"}),
        ("*", {"switch": "tor-0-0", "kind": "loss", "rate": 1}, {"border", "spine", "leaf", "tor"}),
        ("leaf-*", {"switch": "leaf-0-*", "kind": "congestion", "rate": 1, "drop": 1}, {"border", "spine", "tor"}),
    ],
)
def test_copies_that_cross_the_fabric_meet_what_drops_on_the_way_up(rig, in_band, trouble, heard):
    rig.begin(kind="in_band_copies", switch=in_band)
    rig.begin(**trouble, direction="up")
    replies, copies = rig.send([rig.probe()])
    assert not replies and {rig.source(copy).split("-")[0] for copy in copies} == heard
