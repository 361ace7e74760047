"""What is not a switch fault: hosts, the management path and garbage."""

from collections import Counter

import numpy as np

from hopsight.wire.trains import pack


def arrivals(rig, seconds, step_s, role):
    """When each packet reaches a node of that role, counted from now."""
    began, times = rig.now, []
    for _ in range(round(seconds / step_s)):
        for receiver, packets in rig.wait(step_s).items():
            times += [rig.now - began] * len(packets) * receiver.startswith(role)
    return np.array(times)


def test_a_surge_delays_each_reply_by_its_own_draw_or_drops_it(rig):
    rig.begin(kind="host_stall", rack="tor-0-*", delay_ms=[500, 2500], drop=0.2)
    replies, _ = rig.send([rig.probe(marked=False)] * 5000 + [rig.probe("host-1-0-0")], seconds=0)
    assert len(replies) == 1
    assert np.allclose(np.quantile(arrivals(rig, 3, 0.01, "prober"), [0, 0.5, 1]), [0.5, 1.5, 2.5], atol=0.07)
    fates = Counter((fate, event) for fate, _, _, event in rig.fates())
    assert fates.keys() == {("host_dropped", 0), ("late", 0), ("answered", -1)}
    assert np.allclose([fates["host_dropped", 0], fates["late", 0]], [1000, 3000], atol=140)


def test_a_reply_that_the_lab_itself_delivers_after_a_second_is_late(rig):
    rig.begin(kind="host_stall", host="host-0-0-0", delay_ms=[950, 950])
    rig.send([rig.probe()], seconds=0)
    assert len(rig.wait(1.1)["prober-0"]) == 1
    assert [fate for fate, *_ in rig.fates()] == ["late"]


def test_a_held_reply_meets_the_fabric_as_it_is_when_it_leaves(rig):
    """The reply is also held for longer than one turn of the timing wheel."""
    rig.begin(kind="host_stall", host="host-0-0-0", delay_ms=[20_000, 20_000])
    rig.send([rig.probe()])
    rig.begin(kind="loss", switch="tor-0-0", rate=1)
    assert rig.wait(19.9) == {} and rig.network.recorder.unsettled() == 1
    assert rig.network.next_due_at <= 20.001
    rig.wait(0.2)
    assert rig.fates() == [("switch_dropped", "tor-0-0", "reply", 1)]


def test_a_share_of_hosts_goes_down_with_all_their_nics(rig_of):
    rig = rig_of(nics_per_host=2)
    rig.begin(kind="host_down", rack="tor-1-1", share=0.5)
    rig.addresses |= {nic: nic for nics in rig.topology.hosts.values() for nic in nics}
    replies, _ = rig.send([rig.probe(nic) for nics in rig.topology.hosts.values() for nic in nics])
    answered = {".".join(map(str, reply[12:16])) for reply in replies}
    silent = Counter(host for host, nics in rig.topology.hosts.items() for nic in nics if nic not in answered)
    assert list(silent.values()) == [2, 2] and all(host.startswith("host-1-1-") for host in silent)


def test_busy_hosts_have_their_share_and_a_few_are_busy_far_more_often(rig_of):
    rig = rig_of(hosts_per_tor=50, noise={"busy_hosts": 0.02})
    probes = pack([rig.probe(host, marked=False) for host in rig.topology.hosts])
    held, seconds = Counter(), 1000
    for _ in range(seconds):
        rig.network.carry("prober-0", probes, rig.now)
        held.update(set(rig.topology.hosts) - set(map(rig.source, rig.wait(0)["prober-0"])))
        rig.wait(1)
    shares = np.sort([held[host] / seconds for host in rig.topology.hosts])
    assert 0.017 < shares.mean() < 0.023 and shares[-15:].mean() > 10 * np.median(shares)
    rig.wait(5.01)
    assert rig.network.recorder.unsettled() == 0
    assert {(fate, event) for fate, _, _, event in rig.fates()} == {("answered", -1), ("late", -1)}


def test_the_management_path_s_noise(rig_of):
    rig = rig_of(noise={"mirror_loss": 0.01, "mirror_duplicate": 0.05, "mirror_delay_ms": [20, 800]})
    rig.send([rig.probe()] * 10_000, seconds=0)
    times = arrivals(rig, 10, 0.002, "analyzer")
    assert rig.network.counters().copies_sent == 120_000
    assert abs(len(times) - 120_000 * 0.99 * 1.05) < 400
    assert np.allclose(np.quantile(times, [0.5, 0.999]), [0.02, 0.8], rtol=0.15)


def test_a_lost_copy_uses_up_a_sequence_number_and_a_stopped_session_does_not(rig):
    for event, first_number in [({"kind": "mirror_off"}, 0), ({"kind": "mirror_loss", "rate": 1}, 6)]:
        index = rig.begin(switch="tor-0-[0]", **event)
        replies, copies = rig.send([rig.probe()])
        assert (len(replies), len(copies)) == (1, 9)
        rig.network.events.end(index)
        _, copies = rig.send([rig.probe()])
        assert min(int.from_bytes(copy[24:28]) for copy in copies if rig.source(copy) == "tor-0-0") == first_number


def test_delayed_copies(rig):
    rig.begin(kind="mirror_delay", switch="leaf-*", delay_ms=[3000, 9000])
    assert len(rig.send([rig.probe()] * 500)[1]) == 5000
    times = arrivals(rig, 10, 0.1, "analyzer")
    assert len(times) == 1000 and np.allclose([times.min(), times.max()], [3, 9], atol=0.15)


def test_only_the_switches_of_a_lost_analyzer_move(rig):
    def homes():
        rig.network.carry("prober-0", pack([rig.probe(host) for host in rig.topology.hosts]), rig.now)
        arrived = rig.wait(0.01)
        return {(rig.source(copy), node) for node in rig.network.analyzers for copy in arrived[node]}

    before = homes()
    rig.network.steer(["analyzer-0", "analyzer-2"])
    after = homes()
    assert len(dict(before)) == len(before) and {node for _, node in before} == set(rig.network.analyzers)
    assert all(
        node != "analyzer-1" and dict(before).get(switch, node) in (node, "analyzer-1") for switch, node in after
    )


def test_garbage_is_truncated_random_and_replayed(rig):
    index = rig.begin(kind="garbage", per_second=3000)
    replies, copies = rig.send([rig.probe(host) for host in rig.topology.hosts])
    real, arrived = {*replies, *copies}, rig.wait(1)
    assert arrived.keys() == {*rig.network.probers, *rig.network.analyzers}
    garbage = [packet for packets in arrived.values() for packet in packets]
    kinds = Counter((packet in real, any(whole.startswith(packet) for whole in real)) for packet in garbage)
    assert abs(len(garbage) - 3000) <= 1 and len(kinds) == 3 and min(kinds.values()) > 500
    rig.network.events.end(index)
    assert rig.wait(1) == {}
