"""Whether a fault is on one of a ToR's two uplinks, on both, or all over the leaf at one's far end."""

import numpy as np
import pytest

from hopsight.localizer.evidence.known import new_fault, on_port
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.places import ENTERING, LEAVING
from hopsight.localizer.evidence.uplinks import Way
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.located import is_placed
from hopsight.localizer.inference.patterns import OUTAGE, RANDOM
from hopsight.localizer.inference.weigh import weigh
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN, NONE, UPPER, ports_of

TOR = "tor-3-3"


@pytest.mark.parametrize(("others_rate", "has_stood"), [(0, True), (0.0002, False)])
def test_one_did_not_lose_alone_if_the_other_lost_too_at_first(new_bench, others_rate: float, has_stood: bool):
    bench = new_bench(searching=True)
    bench.drop(TOR, 0.005, behind="leaf-3-0")
    trial = Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    while trial.fault is None or trial.fault["port"] == NONE:
        assert bench.now < 110
        bench.probe(bench.to_hosts(TOR), 0.125)
    bench.drop(TOR, others_rate, behind="leaf-3-1")
    for _ in bench.rounds(0.5):
        for leaf, runs in (("leaf-3-0", 60), ("leaf-3-1", 300)):  # apart, or the few rows would be thinned out
            bench.send(bench.to_hosts(TOR, leaf), runs)
    assert trial.fault is not None and trial.fault["port"] != NONE
    trial.lost_at = later = bench.now + 5
    assert trial.has_stood(later) == has_stood


@pytest.mark.parametrize(("behind", "is_named"), [(TOR, True), ("tor-3-*", False)], ids=["one link", "the whole leaf"])
def test_replies_that_only_a_count_puts_on_one_link_do_not_clear_its_leaf(bench, behind: str, is_named: bool):
    """No ToR ends IP-in-IP, and by chance just one's count has shown which uplink its replies die on."""
    bench.evidence.policers.note_refusing([bench.number[f"tor-3-{number}"] for number in range(4)], bench.now)
    bench.probe(routes := bench.to_hosts("tor-3-*"), 0.5, run=2)
    bench.drop("leaf-3-1", 0.05, behind=behind, eats_copy=True, shape="whole")
    bench.evidence._uplinks._short[Way(bench.number[TOR], UPPER, 0)] = bench.number["leaf-3-1"], bench.now
    bench.probe(routes + 8 * bench.to_hosts(TOR), 2, run=2)
    rows = bench.rows_near(TOR)
    own = rows[rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]] == bench.number[TOR]]
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], own)  # as if the others' had not been sampled
    assert weighing.fault["port"] != NONE
    assert is_placed(bench.evidence, weighing, bench.now).any() == is_named


@pytest.mark.parametrize("is_leaf_faulty", [False, True])
def test_single_replies_that_a_count_puts_on_a_link_may_be_its_leafs_dead_uplinks(bench, is_leaf_faulty: bool):
    """No copy shows which uplink of the leaf they were to take, so the fault that is known there explains none."""
    evidence, graph, leaf = bench.evidence, bench.site.graph, bench.number["leaf-3-1"]
    evidence.policers.note_refusing([bench.number[TOR]], bench.now)
    bench.probe(routes := bench.to_hosts("tor-3-*"), 0.5, run=2)
    if is_leaf_faulty:
        dead = new_fault(leaf, mode=EATEN, pattern=OUTAGE, rate=0.9)
        evidence.known.set(leaf, on_port(evidence.places, dead, ports_of(graph, leaf, UPPER)[0], LEAVING))
    bench.drop("leaf-3-1", 0.05, behind=TOR, eats_copy=True)
    evidence._uplinks._short[Way(bench.number[TOR], UPPER, 0)] = leaf, bench.now
    bench.probe(routes, 2, run=1)
    weighing = best_weighing(evidence.known, bench.number[TOR], bench.rows_near(TOR))
    weighing.fault["pattern"] = RANDOM  # which single probes fit just as well
    assert graph.peer[weighing.fault["port"]] == leaf
    assert is_placed(evidence, weighing, bench.now).any() != is_leaf_faulty


@pytest.mark.parametrize("is_probed_since", [False, True])
def test_probes_from_before_a_loss_began_do_not_clear_the_far_end_of_its_link(bench, is_probed_since: bool):
    """The ToR eats what comes down, and since it began to, nearly all probes have come by one leaf."""
    leaf = "leaf-3-0"
    bench.probe(bench.loopbacks(TOR, "leaf-3-1"), 1, rate=24_000)
    bench.drop(TOR, 0.005, behind=leaf, eats_copy=True)
    for _ in bench.rounds(0.75 if is_probed_since else 0.25):
        bench.send(bench.loopbacks(TOR, leaf), 60)
        bench.send(bench.loopbacks("tor-3-[0-2]", leaf), 60)
        bench.send(bench.loopbacks(TOR, "leaf-3-1"), 125 if is_probed_since else 1)
    weighing = best_weighing(bench.evidence.known, bench.number[leaf], bench.rows_near(leaf))
    assert bench.site.graph.peer[weighing.fault["port"]] == bench.number[TOR]
    assert is_placed(bench.evidence, weighing, bench.now).any() == is_probed_since


@pytest.mark.parametrize(("rate_to_the_rest", "is_named"), [(1, False), (100, True)])
def test_old_losses_do_not_clear_a_leaf_by_links_that_were_probed_then_and_lost_too(
    new_bench, rate_to_the_rest: int, is_named: bool
):
    """Three ToRs' links lost probes while they were tried. When one is weighed, only the rest are being probed."""
    bench, leaf = new_bench(pods=1, tors_per_pod=6), "leaf-0-0"
    bench.drop(leaf, 0.01, ahead="tor-0-[0-2]")
    for _ in bench.rounds(1):
        for tor in range(3):
            bench.send(bench.loopbacks(leaf, f"tor-0-{tor}"), 25)
        bench.send(bench.loopbacks(leaf, "tor-0-[3-5]"), rate_to_the_rest)
    bench.drops.clear()
    bench.probe(bench.loopbacks(leaf, "tor-0-[3-5]"), 2, rate=400)
    known, graph, tor = bench.evidence.known, bench.site.graph, bench.number["tor-0-0"]
    port = next(at for at in ports_of(graph, tor, UPPER) if graph.peer[at] == bench.number[leaf])
    link = on_port(known.places, new_fault(tor, mode=EATEN, rate=0.01), port, ENTERING)
    weighing = weigh(known, link, bench.rows_near("tor-0-0"))
    weighing = weighing._replace(shares=np.ones(len(weighing.rows)))
    assert is_placed(bench.evidence, weighing, bench.now).any() == is_named
