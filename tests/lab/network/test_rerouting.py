"""Shut links and switches that are out of service, held to a breadth-first search of the topology."""

import functools
import itertools
import random
from collections import Counter

import pytest

FRAME_AT = 20 + 8 + 12 + 8 + 14


def test_a_shut_link_is_routed_round_and_a_probe_that_is_pinned_to_it_is_dropped_before_it(rig):
    index = rig.begin(kind="link_down", switch="leaf-0-0", peer="spine-0-0")
    replies, copies = rig.send([rig.probe() for _ in range(150)])
    assert len(replies) == 150 and "spine-0-0" not in rig.sources(copies)
    assert "spine-0-0" in rig.sources(rig.send([rig.probe("host-1-0-0") for _ in range(30)])[1])
    rig.fates()
    for way in (["border-0", "spine-0-0", "leaf-0-0"], ["leaf-0-0", "spine-0-0"]):
        _, copies = rig.send([rig.probe("prober-0", way, marked) for marked in (True, False, False)])
        assert rig.fates() == 3 * [("switch_dropped", way[-2], "probe", index)] and rig.sources(copies)[way[-2]] == 1


def test_the_flows_of_a_closed_way_spread_evenly_and_no_others_move(rig_of):
    rig = rig_of(leaves_per_pod=1, spines_per_plane=4)
    probes = [rig.probe() for _ in range(600)]

    def spines_down():
        copies = rig.send(probes)[1]
        going = (copy for copy in copies if copy[FRAME_AT + 22 : FRAME_AT + 24] == (47011).to_bytes(2))
        return {copy[FRAME_AT + 40 :]: rig.source(copy) for copy in going if rig.source(copy).startswith("spine")}

    before = spines_down()
    rig.begin(kind="switch_off", switch="spine-0-1")
    after = spines_down()
    moved = [flow for flow in before if before[flow] != after[flow]]
    assert moved == [flow for flow in before if before[flow] == "spine-0-1"]
    spread = Counter(after[flow] for flow in moved)
    assert len(spread) == 3 and min(spread.values()) > len(moved) / 5


def test_a_link_stays_shut_until_its_last_event_ends(rig):
    first = rig.begin(kind="link_down", switch="leaf-0-0", peer="spine-0-0")
    rig.network.events.end(rig.begin(kind="switch_off", switch="leaf-0-0"))
    pinned = [rig.probe("prober-0", ("border-0", spine, "leaf-0-0")) for spine in ("spine-0-0", "spine-0-1")]
    rig.send(pinned)
    assert [(fate, event) for fate, _, _, event in rig.fates()] == [("switch_dropped", first), ("answered", -1)]
    rig.network.events.end(first)
    assert len(rig.send(pinned)[0]) == 2


def test_a_border_that_is_off_is_avoided_and_copies_nothing(rig):
    index = rig.begin(kind="switch_off", switch="border-0")
    _, copies = rig.send([rig.probe(marked=n < 50) for n in range(100)] + [rig.probe("prober-0", ["border-0"])])
    assert Counter(event for *_, event in rig.fates()) == {-1: 100, index: 1} and "border-0" not in rig.sources(copies)


def test_what_is_bound_for_a_tor_that_is_off_is_dropped_at_the_first_switch(rig):
    rig.begin(kind="switch_off", switch="border-0")
    index = rig.begin(kind="switch_off", switch="tor-0-0")
    assert rig.sources(rig.send([rig.probe() for _ in range(10)])[1]) == {"border-1": 10}
    assert set(rig.fates()) == {("switch_dropped", "border-1", "probe", index)}


def test_a_faulty_link_is_not_routed_round(rig):
    rig.begin(kind="link_down", switch="tor-0-0", peer="leaf-0-0")
    rig.begin(kind="loss", switch="tor-0-0", peer="leaf-0-1", rate=1)
    assert not rig.send([rig.probe() for _ in range(10)])[0]


def distances(links, start):
    found, layer, steps = {}, {start}, 0
    while layer:
        found |= dict.fromkeys(layer, steps)
        layer, steps = {far for near in layer for far in links[near]} - found.keys(), steps + 1
    return found


@functools.cache
def probes_between_switches(rig_of):
    """Each is unwrapped by its first switch, and then finds its own way to the second."""
    rig = rig_of()
    return {pair: rig.probe(pair[1], [pair[0]]) for pair in itertools.permutations(rig.fabric.names, 2)}


@pytest.mark.parametrize("seed", range(12))
def test_a_packet_takes_a_shortest_path_of_the_whole_fabric_if_one_is_left_and_no_other(rig_of, seed):
    rig, chance = rig_of(mirror_egress=False), random.Random(seed)
    whole = {name: set(rig.scenario.fabric.linked(name)) for name in rig.fabric.names}
    left = {name: set(peers) for name, peers in whole.items()}
    for one, other in chance.sample(sorted((a, b) for a in whole for b in whole[a] if a < b), 1 + seed):
        rig.begin(kind="link_down", switch=one, peer=other)
        left[one].remove(other), left[other].remove(one)
    for (start, goal), probe in probes_between_switches(rig_of).items():
        copies = rig.send([probe])[1]
        if start not in rig.sources(copies):
            assert not any(
                distances(left, border).get(start) == distances(whole, border)[start]
                for border in ("border-0", "border-1")
                if not start.startswith("border") or border == start
            )
            continue
        unwrapped = sorted((copy for copy in copies if copy[FRAME_AT + 9] == 6), key=lambda copy: -copy[FRAME_AT + 8])
        path, steps = [start, *map(rig.source, unwrapped)], distances(whole, start)[goal]
        if distances(left, start).get(goal) == steps:
            assert path[-1] == goal and len(path) == steps + 1
            assert all(far in left[near] for near, far in itertools.pairwise(path))
        else:
            assert path == [start]
