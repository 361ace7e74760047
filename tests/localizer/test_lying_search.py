"""The search may suppose anything at all, and `proof.check` must still name no sound switch."""

from collections.abc import Iterator
from itertools import product

import numpy as np
import pytest
from numba import njit

from hopsight.cluster.messages import PINNED
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.places import BY_LAYER, BY_PORT, place_of
from hopsight.localizer.inference.patterns import QUEUE, RANDOM
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.weigh import weigh
from hopsight.topology.graph import NONE, WAYS, ports_of, side_of

LEAF, SPINE, TOR = "leaf-0-0", "spine-0-0", "tor-0-0"
# The fabric; the share of copies that are missing; what drops; and what may be named, as switches or as links.
WORLDS = {
    "a leaf": ({}, 0.02, [(LEAF, 0.003, {})], {LEAF}),
    "a leaf that eats its copies": ({}, 0.02, [(LEAF, 0.003, {"eats_copy": True})], {LEAF}),
    "a spine with no egress copies": ({"mirror_egress": False}, 0.02, [(SPINE, 0.003, {})], {SPINE}),
    "a ToR, with many copies missing": ({}, 0.3, [(TOR, 0.005, {})], {TOR}),
    "one link": ({}, 0.02, [(LEAF, 0.02, {"ahead": TOR})], {LEAF}),
    "three ToRs": ({}, 0.02, [("tor-0-[012]", 0.003, {"eats_copy": True})], {TOR, "tor-0-1", "tor-0-2"}),
    "a spine and a ToR": ({}, 0.02, [(SPINE, 0.003, {}), (TOR, 0.003, {"eats_copy": True})], {SPINE, TOR}),
    "hosts": ({"erspan": 1}, 0.2, [("host", 0.05, {"behind": "tor-0-*"})], set()),
    "a full queue": ({"erspan": 1}, 0.02, [(TOR, 0.05, {"ahead": "host", "shape": "queue"})], set()),
    "a leaf with no mirror": ({"unmirrored": (LEAF,)}, 0.02, [(LEAF, 0.005, {})], set()),
}


@njit
def place_at_hop(places, node, way, port, slot):
    return place_of(places, node, way, port, slot)  # which Python cannot call


def every_fault(bench, node: int) -> Iterator[np.void]:
    """Faults at every place in the switch, of every sort, and with a rate that is far too low or far too high."""
    graph, places = bench.site.graph, {}
    for slot, way, port in product(range(BY_LAYER), range(WAYS), ports_of(graph, node)):
        if side_of(graph, port) == (way & 1 if slot & 1 else way >> 1):
            place = place_at_hop(bench.evidence.places, node, way, port, slot)
            places[place] = slot, port if slot >= BY_PORT else NONE
    places.pop(NONE, None)
    kinds = (SHOWN, EATEN), (ANY, 0), (0, PINNED), (RANDOM, QUEUE), (1e-4, 0.3)
    for (place, (slot, port)), (mode, traffic, sort, pattern, rate) in product(places.items(), product(*kinds)):
        fault = np.zeros(1, FAULT)[0]
        fault["node"], fault["place"], fault["slot"], fault["port"] = node, place, slot, port
        fault["mode"], fault["traffic"], fault["sort"], fault["pattern"], fault["rate"] = (
            mode,
            traffic,
            sort,
            pattern,
            rate,
        )
        fault["events"] = fault["odds"] = fault["precise"] = fault["probed"] = 1000
        yield fault


@pytest.mark.parametrize("world", WORLDS)
def test_no_fault_that_can_be_supposed_in_a_sound_switch_is_proved(new_bench, world):
    shape, missing, drops, faulty = WORLDS[world]
    bench = new_bench(**shape)
    bench.missing["*"] = missing
    for switch, rate, how in drops:
        bench.drop(switch, rate, **how)
    bench.probe((bench.to_hosts("tor-0-*") + bench.loopbacks("tor-0-*")) * 4 + bench.to_hosts(), rate=72_000)
    wrong, proved = set(), set()
    for name, node in bench.number.items():
        rows = bench.rows_near(name)
        for fault in every_fault(bench, node) if len(rows) else ():
            weighing = weigh(bench.evidence.known, fault, rows)
            proof = check(bench.evidence, weighing, bench.now) if weighing else None
            if not isinstance(proof, Proof) or not proof.is_covered:
                continue
            peer = bench.site.name_of(int(bench.site.graph.peer[fault["port"]])) if fault["port"] != NONE else None
            is_congested = fault["pattern"] == QUEUE and world == "a full queue" and name == TOR
            if name in faulty or is_congested or (world == "one link" and (name, peer) == (TOR, LEAF)):
                proved.add(name)
            else:
                wrong.add((name, peer, *fault[["slot", "mode", "sort", "pattern"]].tolist()))
    assert not wrong
    assert proved >= faulty or world == "three ToRs", "the true faults pass the same check; for those see test_proof.py"
