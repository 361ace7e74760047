"""Loud faults that were once never alerted, on hand-built evidence: see conftest.py."""

import fnmatch

import numpy as np
import pytest

from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.mirrors import RUN_END
from hopsight.localizer.evidence.places import BY_PORT, ENTERING, LEAVING
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.fit import best_fault
from hopsight.localizer.inference.patterns import QUEUE, RANDOM
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import LOUD, PRECISE_ODDS
from hopsight.plan.rounds import Avoided
from hopsight.topology.graph import DOWN, LOWER, NONE, ports_of

SPINE, LEAF, TOR = "spine-0-0", "leaf-1-0", "tor-1-1"


def parts_named(bench) -> dict[str, int]:
    return {name: int(proof.fault["port"]) for name, proof in bench.named().items()}


def across(bench) -> list[list[str]]:
    """Loopbacks that go down to the ToR by one leaf, and come back by the other."""
    one, other = (bench.loopbacks(TOR, leaf)[0] for leaf in (LEAF, "leaf-1-1"))
    return [one[:4] + other[4:], other[:4] + one[4:]]


@pytest.mark.parametrize("rate", [0.02, 0.25])
def test_a_chip_with_ports_on_both_sides_is_one_fault(bench, rate):
    """What it eats on either side looks like the loss of the neighbour there, and only the two together do not."""
    graph, spine = bench.site.graph, bench.number[SPINE]
    for peer in graph.peer[(graph.owner == spine) & (graph.chip == 0)].tolist():
        bench.drop(SPINE, rate, behind=bench.site.name_of(peer), eats_copy=True)
    bench.probe(bench.to_hosts("spine-0-*") + bench.loopbacks("spine-0-*"))
    alerts = [Events(bench.evidence).of(proof, Aim(0, 0), bench.now) for proof in bench.named().values()]
    assert [(alert.switch, alert.peer, alert.chip, alert.direction) for alert in alerts] == [(SPINE, None, 0, "any")]


@pytest.mark.parametrize("rate", [0.5, 0.8])
def test_a_switch_that_eats_most_packets_is_not_taken_for_a_fault_on_each_link(bench, rate):
    """Chance then takes whole runs and their ends, which must not count for its rivals alone."""
    bench.drop(SPINE, rate, behind="border-*", eats_copy=True)
    bench.probe(bench.to_hosts("spine-0-*") + bench.loopbacks("spine-0-*"), run=2)
    assert {name: int(proof.fault["port"]) for name, proof in bench.named().items()} == {SPINE: NONE}


def test_a_black_hole_on_the_way_into_a_tor_is_not_taken_for_a_fault_on_each_link(new_bench):
    """The black hole takes routed runs whole. Of loopbacks, each with a flow of its own, chance takes the last or
    several."""
    for seed in range(3):
        bench = new_bench(seed=seed)
        for _ in bench.rounds(2):
            for routes, shape in ((bench.to_hosts(TOR), "whole"), (bench.loopbacks(TOR), "random")):
                bench.drops.clear()
                bench.drop(TOR, 0.04, behind="leaf-*", eats_copy=True, shape=shape)
                bench.send(routes + bench.loopbacks("tor-1-0") * (shape == "random"), 100)
        assert parts_named(bench) == {TOR: NONE}


def test_an_uplink_that_eats_everything_is_named_though_a_lagging_mirror_once_made_it_look_shut(bench):
    routes = bench.loopbacks("tor-1-*")
    bench.probe(routes + across(bench), seconds=1, run=2)
    bench.drop(TOR, 1, ahead=LEAF, eats_copy=True)
    bench.evidence.mirrors.shares[bench.number[TOR], :, RUN_END] = 0.1
    bench.evidence.mirrors.add, add = lambda *_: None, bench.evidence.mirrors.add
    bench.probe(routes, seconds=0.25, run=2)
    assert [bench.site.name_of(node) for node in bench.site.graph.owner[bench.evidence.links.troubled]].count(TOR) == 1
    bench.evidence.mirrors.add = add
    bench.probe(routes + across(bench), seconds=3, run=2)
    assert [bench.site.name_of(bench.site.graph.peer[port]) for port in parts_named(bench).values()] == [LEAF]


@pytest.mark.parametrize("missing", [0.01, 0.3, 0.9])
def test_a_shut_uplink_is_not(bench, missing):
    bench.missing[TOR] = missing
    bench.drop(TOR, 1, ahead=LEAF)
    bench.drop(LEAF, 1, ahead=TOR)
    bench.probe(bench.loopbacks("tor-1-*") + across(bench), seconds=3, run=2)
    assert not bench.named()


def test_a_chip_that_eats_all_that_goes_across_it_is_named_though_half_of_the_links_lose_nothing(bench):
    graph, spine = bench.site.graph, bench.number[SPINE]
    leaves = {bench.site.name_of(graph.peer[port]): graph.chip[port] for port in ports_of(graph, spine, LOWER)}
    for leaf in (leaf for leaf, chip in leaves.items() if chip):
        bench.drop(SPINE, 1, behind=leaf, ahead="leaf-*", eats_copy=True)
    crossings = [["border-0", SPINE, one, SPINE, other, SPINE, "border-0"] for one in leaves for other in leaves]
    bounces = [["border-0", spine, leaf, spine, "border-0"] for leaf in leaves for spine in (SPINE, "spine-0-1")]
    bench.probe(crossings + 4 * bounces, seconds=3, run=2)
    assert set(bench.named()) == {SPINE}


@pytest.mark.parametrize(
    ("shapes", "named"), [(["whole"], {TOR}), (["whole", "tail"], set())], ids=["outages", "policer"]
)
def test_outages_on_the_way_into_a_tor_with_no_egress_copies_are_told_from_its_policer_and_hosts(
    new_bench, shapes, named
):
    bench = new_bench(mirror_egress=False)
    for _ in bench.rounds(4):
        bench.drops[:] = []
        bench.drop(TOR, 0.1, behind="leaf-*", shape="whole")
        bench.send(bench.to_hosts(TOR), 100, run=2)
        for shape in shapes[1:]:
            bench.drop(TOR, 0.01, behind="leaf-*", shape=shape)
        bench.send(bench.loopbacks(TOR), 1000, run=2)
    assert set(bench.named()) == named


def test_a_leafs_outages_above_policed_tors_are_named_since_replies_die_there_too(bench):
    for tor in fnmatch.filter(bench.number, "tor-1-*"):
        bench.evidence.policers.limits[LOOPBACKS, bench.number[tor]] = 3000
        bench.evidence.policers.policed_at[LOOPBACKS, bench.number[tor]] = bench.now
    bench.drop(LEAF, 0.2, behind="tor-*", eats_copy=True, shape="whole")
    bench.probe(bench.to_hosts("tor-1-*") + bench.loopbacks("tor-1-*") + bench.loopbacks("leaf-0-0"), 3, run=2)
    assert set(bench.named()) == {LEAF}


def test_one_bad_link_is_not_called_its_chip_before_the_chips_other_links_are_probed(bench):
    graph = bench.site.graph
    ports = ports_of(graph, bench.number[SPINE], LOWER)
    bad, *others = (
        bench.site.name_of(graph.peer[p]) for p in ports if p == ports[0] or graph.chip[p] != graph.chip[ports[0]]
    )
    bench.drop(SPINE, 0.04, ahead=bad)
    bench.probe([route for leaf in (bad, *others) for route in bench.loopbacks(SPINE, leaf)])
    [fault] = best_fault(
        bench.evidence.places, bench.number[SPINE], rows := bench.rows_near(SPINE), np.full(len(rows), 1e-5), RANDOM
    )
    assert fault["port"] != NONE or fault["precise"] < PRECISE_ODDS


def test_loopbacks_still_test_the_uplinks_of_a_tor_whose_queues_to_its_hosts_are_full(new_bench):
    bench = new_bench(searching=True)
    bench.watch.trials.count_afresh(
        trial := Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now
    )
    bench.drop(TOR, 0.1, ahead="host", shape="queue", held_ticks=10)
    bench.probe(bench.to_hosts(TOR), seconds=3)
    assert trial.fault["pattern"] == QUEUE and trial.fault["rate"] > LOUD
    assert bench.watch.dispatcher.orders([], bench.now).avoided == Avoided()


def test_a_probers_link_is_taken_to_carry_what_its_far_end_sent_over_it(new_bench):
    """Otherwise a link probed harder than the prober's others would seem to lose most, and beat the border."""
    bench = new_bench(borders=4, mirror_egress=False)
    bench.drop("border-1", 0.05, ahead="prober-0")
    bench.probe(bench.loopbacks("border-1") * 20 + bench.loopbacks(), seconds=1)
    rows = bench.evidence.log.since(0)
    probed = rows["probed"][rows["seen_at"] == rows["hops"] - 2]
    assert len(probed) and np.allclose(probed[:, 1, BY_PORT + ENTERING], probed[:, 0, BY_PORT + LEAVING], rtol=0.1)


def test_a_tor_with_no_egress_copies_that_drops_most_from_above_has_random_loss_and_not_outages(new_bench):
    """Chance takes most short runs whole. Read as outages, the rest are left to its policer and its hosts."""
    bench = new_bench(mirror_egress=False)
    bench.drop(TOR, 0.81, behind="leaf-*")
    bench.probe(bench.to_hosts(TOR) + bench.loopbacks(TOR), rate=4000, run=2)
    assert best_weighing(bench.evidence.known, bench.number[TOR], bench.rows_near(TOR)).fault["pattern"] == RANDOM
    bench.probe(bench.to_hosts(TOR) + bench.loopbacks(TOR), rate=4000)  # so its trial orders long runs
    assert set(bench.named()) == {TOR}


def test_the_only_tor_below_the_only_leaf_is_named(new_bench):
    counts = ("pods", "tors_per_pod", "leaves_per_pod", "spines_per_plane", "borders", "spine_chips")
    bench = new_bench(**dict.fromkeys(counts, 1))
    bench.drop("tor-0-0", 0.05)
    bench.probe(30 * bench.loopbacks() + bench.to_hosts())
    assert parts_named(bench) == {"tor-0-0": NONE}


def test_two_lossy_links_into_one_tor_are_named(new_bench):
    bench = new_bench(leaves_per_pod=4)
    bench.drop("leaf-1-[01]", 0.04, ahead=TOR)
    bench.probe(bench.to_hosts("tor-1-*") + bench.loopbacks("tor-1-*"))
    assert {"leaf-1-0", "leaf-1-1"} <= set(bench.named())


@pytest.mark.parametrize(("behind", "peer"), [(LEAF, LEAF), ("leaf-*", None)])
def test_loopbacks_that_are_not_yet_weighed_do_not_turn_a_dead_link_into_the_whole_tor(bench, behind, peer):
    """The loopbacks die in the ToR, so its uplink may be shut, until that passes another. Their crossings count at
    once."""
    bench.drop(TOR, 1 if peer else 0.5, behind=behind, shape="whole")
    for _ in bench.rounds(2):
        bench.send(bench.to_hosts(TOR), 40, run=2)
        bench.send(bench.loopbacks(TOR, LEAF), 100, run=2)
    alert = Events(bench.evidence).of(bench.verdict(TOR), Aim(DOWN, 0), bench.now)
    assert alert.peer == peer
    assert alert.loss.estimate == pytest.approx(1 if peer else 0.5, rel=0.25)
