"""An alert's rate sets losses against the very probes that suffered them, and its interval holds the true loss."""

import numpy as np
import pytest

from hopsight.base.records import Loss, Part
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import new_fault
from hopsight.localizer.inference.experiment.counting import COUNTS, ENTRY, EVENTS, UNSURE
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.experiment.rate import _to_measure, _without_milder
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN, WAYS

LEAF, SPINE = "leaf-3-0", "spine-0-0"


def told(bench, switch: str) -> Loss:
    return Events(bench.evidence).of(bench.verdict(switch), Aim(DOWN, 0), bench.now).loss


def read(bench, switch: str, proved: float) -> Loss:
    """The rate from the table of a fault of the whole switch."""
    part = Part(kind="loss", loss=Loss.measured(9, 9 / proved))
    fault, _ = Events(bench.evidence).read_signature(bench.number[switch], part)
    return Findings(bench.evidence, fault, bench.now).rate.loss


def with_short_runs(bench) -> Loss:
    bench.drop(SPINE, 0.02, behind="border-*")
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks("spine-0-*"), 40)
        bench.send(bench.loopbacks(SPINE), 1000, run=2)
    return told(bench, SPINE)


def test_the_interval_allows_for_the_last_probes_of_runs(bench):
    loss = with_short_runs(bench)
    assert loss.low < 0.02 < loss.high < 0.03


def test_the_estimate_allows_for_the_last_probes_of_runs(bench):
    loss = with_short_runs(bench)
    assert loss.estimate == pytest.approx(0.02, rel=0.25)
    assert loss.lost / loss.of == pytest.approx(loss.estimate, rel=0.01)


def test_the_interval_allows_for_a_count_that_began_before_the_fault(bench):
    bench.probe(bench.loopbacks("spine-0-*"), seconds=1)
    bench.drop(SPINE, 0.005, behind="border-*")
    bench.probe(bench.loopbacks("spine-0-*"), seconds=1.25)
    loss = told(bench, SPINE)
    assert loss.low < 0.005 < loss.high < 0.01


def test_the_interval_holds_the_rate_of_a_very_young_fault_when_a_stray_loss_came_long_before(bench):
    for rate, seconds in ((2e-5, 2), (0.001, 0.625)):
        bench.drop(SPINE, rate, behind="border-*")
        bench.probe(bench.loopbacks("spine-0-*"), seconds, rate=96_000)
    loss = told(bench, SPINE)
    assert loss.low < 0.001 < loss.high < 0.003


def test_a_lower_rate_that_may_be_chance_keeps_the_rate_of_both_counts_in_its_interval(bench):
    for rate, seconds in ((0.0014, 1), (0.0005, 1.5)):
        bench.drops.clear()
        bench.drop(SPINE, rate, behind="border-*")
        bench.probe(bench.loopbacks("spine-0-*"), seconds)
    loss = told(bench, SPINE)
    assert loss.low < 0.00086 < loss.high < 0.0014 * 1.2


def test_the_interval_is_no_wider_than_chance_makes_it_where_every_loss_was_weighed(bench):
    bench.drop(SPINE, 0.005, behind="border-*")
    bench.probe(bench.loopbacks("spine-0-*"))
    loss = told(bench, SPINE)
    assert loss.low < 0.005 < loss.high < 2 * loss.low


def test_probes_that_were_counted_while_the_copies_before_the_fault_were_lost_do_not_thin_its_rate(bench, monkeypatch):
    """The copies went to analyzers that had failed. The fault is proved just after they move to another."""
    below = bench.loopbacks("leaf-*-0")
    turning = [[*route[:3], spine, route[0]] for route in below for spine in (SPINE, "spine-0-1")]
    bench.drop(LEAF, 0.03, ahead=SPINE, eats_copy=True)
    bench.missing = dict.fromkeys([SPINE, LEAF, "tor-*"], 1.0)
    bench.probe(bench.loopbacks(LEAF, SPINE), rate=12_000)
    bench.missing, draws, draw = {}, [], bench._dropped
    monkeypatch.setattr(bench, "_dropped", lambda *how: draws.append(draw(*how)) or draws[-1])
    bench.probe(turning + below, seconds=0.5)
    loss, is_dropped = told(bench, LEAF), np.concatenate(draws)
    assert loss.of == pytest.approx(is_dropped.size, rel=0.05)
    assert loss.estimate == pytest.approx(is_dropped.mean(), rel=0.05) and loss.low < is_dropped.mean() < loss.high


def test_a_gap_in_the_copies_that_is_over_does_not_keep_later_probes_from_being_counted(bench):
    """Only loopbacks measure a leaf's mirror, and no large one has passed it since the gap."""
    bench.probe(bench.loopbacks("tor-3-3"), 0.5, large=True)
    bench.missing = {"leaf-*": 1.0}
    bench.probe(bench.loopbacks("tor-3-3"), 0.125, large=True)
    bench.missing = {}
    bench.probe(bench.loopbacks("leaf-3-*"), 4, rate=4000)
    bench.drop("tor-3-3", 0.02, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts("tor-3-*"), 2, large=True)
    assert told(bench, "tor-3-3").estimate == pytest.approx(0.02, rel=0.25)


def test_losses_that_its_own_earlier_proof_explained_stay_its_own(bench):
    """A later proof may read far lower, as when it has counted small probes against bit errors."""
    bench.drop(SPINE, 0.3, behind="border-*")
    bench.probe(bench.loopbacks("spine-0-*"), 1)
    proof = bench.verdict(SPINE)
    bench.evidence.known.set(bench.number[SPINE], proof.fault)
    bench.probe(bench.loopbacks("spine-0-*"), 2)
    proof.fault["rate"] = 0.06
    bench.evidence.known.set(bench.number[SPINE], proof.fault)
    rate = Findings(bench.evidence, proof.fault, bench.now).rate_since(bench.now - 1)
    assert rate and rate.loss.estimate == pytest.approx(0.3, rel=0.25)


def test_losses_that_are_told_late_and_by_themselves_are_no_sudden_rise(bench):
    """A round's last look brings only the losses that had to wait. When its prober has died, nothing else comes."""
    routes = bench.loopbacks("spine-0-*")
    bench.drop(SPINE, 0.001, behind="border-*")
    bench.probe(routes, seconds=2)
    bench.waits_s = 0.5
    bench.send(routes, 1000)
    ((due_at, look),) = bench._waiting
    bench.watch.read("analyzer-0", look._replace(losses=look.losses[:0]), bench.now)
    bench._waiting, bench.waits_s = [(due_at, look._replace(crossings=look.crossings[:0]))], 0.0
    bench.probe(routes, seconds=0.625, rate=1000)
    assert told(bench, SPINE).estimate < 0.0015
    assert told(bench, SPINE).high < 0.005


def test_the_interval_for_outages_is_as_wide_as_their_number_makes_it(bench):
    routes = bench.loopbacks("spine-0-*") + bench.to_hosts("tor-*")
    for _ in range(5):
        for _ in bench.rounds(0.125):
            bench.drop(SPINE, 1, behind="border-*", shape="whole")
            bench.send(routes, 100)
        bench.drops.clear()
        bench.probe(routes, 0.375, 96_000)
    loss = told(bench, SPINE)
    assert 0.25 < loss.low / loss.estimate < 0.4
    assert 2 < loss.high / loss.estimate < 3


@pytest.mark.parametrize("rate", [0.02, 0.004])
def test_losses_whose_probes_went_uncounted_are_not_told_as_far_heavier_loss(bench, monkeypatch, rate):
    routes = bench.loopbacks("spine-0-*")
    bench.drop(SPINE, rate, behind="border-*")
    bench.probe(routes, 2)
    add = bench.evidence.passages.add

    def add_few(crossings, *times: float) -> None:
        few = crossings.copy()
        few["probes"] /= 40
        add(few, *times)

    monkeypatch.setattr(bench.evidence.passages, "add", add_few)
    bench.probe(routes, 1)
    assert told(bench, SPINE).estimate == pytest.approx(rate, rel=0.5)


def test_a_few_losses_close_together_are_no_rise_of_a_rate_that_rests_on_many(bench):
    route = bench.loopbacks(SPINE)[:1]
    for lost in [1, 0] * 30 + [3] * 4:
        for _ in bench.rounds(0.125):
            bench.drops.clear()
            bench.send(route, 20)
            bench.drop(SPINE, 1, behind="border-*")
            for _ in range(lost):
                bench.send(route, 1, run=1)
    assert read(bench, SPINE, 0.001).estimate < 0.002


def test_what_an_unproved_neighbour_eats_does_not_raise_a_switchs_rate(bench):
    bench.drop(LEAF, 0.001, ahead="tor-*")
    bench.drop("tor-3-1", 0.02, behind=LEAF, eats_copy=True)
    bench.probe(bench.loopbacks(LEAF))
    assert read(bench, LEAF, 0.001).estimate < 0.002


def test_a_few_losses_that_are_all_of_small_probes_do_not_give_the_rate_of_those_alone(bench):
    route = bench.loopbacks(SPINE)[:1]
    for _ in bench.rounds(0.5):
        bench.drops.clear()
        bench.send(route, 8)
        bench.send(route, 60, large=True)
        bench.drop(SPINE, 1, behind="border-*")
        bench.send(route, 1, run=1)
    assert read(bench, SPINE, 0.001).estimate < 0.001


@pytest.mark.parametrize(("of_large", "is_pooled"), [(12, True), (0, False)])
def test_one_kinds_bad_luck_does_not_give_the_rate_while_the_rest_lose_too(of_large, is_pooled):
    """Eight of 1,900 small loopbacks are lost. Beside 12 of 18,000 large ones that is chance at 0.1%, and not 0.42%."""
    lost, probed = np.zeros((2, 4, 1, 2, 2))
    lost[0, 0, 1], probed[0, 0, 1] = (8, of_large), (1900, 18_000)
    is_taken = _without_milder(new_fault(0, rate=0.001), lost, probed, np.full(lost.shape, True), lost.sum())
    assert is_taken[0, 0, 1].tolist() == [True, is_pooled]


def test_losses_that_were_read_just_before_a_trial_opened_have_no_probes_and_do_not_count(bench):
    """A standby opens its trial when the owner's probes are already being lost."""
    node, routes = bench.number[SPINE], bench.loopbacks(SPINE)
    bench.drop(SPINE, 0.02, behind="border-*")
    bench.evidence.places.is_tried[node] = False
    for _ in bench.rounds(0.125):
        bench.waits_s = 0.25  # a few that were sent as early are told of later
        bench.send(routes, 15, large=True)
        bench.waits_s = 0.0
        bench.send(routes, 150, large=True)
    bench.watch.trials.count_afresh(Trial(node, Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    bench.probe(routes, seconds=0.5, rate=6000)
    loss = read(bench, SPINE, 0.02)
    assert loss.low < 0.02 < loss.high and 0.02 / 1.5 < loss.estimate < 0.02 * 1.5


def test_probes_whose_loss_cannot_be_told_from_their_hosts_do_not_thin_a_tors_rate(new_bench):
    bench, tor = new_bench(mirror_egress=False, erspan=1), "tor-3-1"
    bench.drop(tor, 0.02, behind="leaf-*")
    for _ in bench.rounds(0.5):
        bench.send(bench.loopbacks(tor), 3)
        bench.send(bench.to_hosts(tor), 3)
    assert read(bench, tor, 0.02).of == 12 * 24


def test_no_rate_is_given_that_its_own_interval_allows_to_be_over_four_times_the_truth(bench):
    route = bench.loopbacks(SPINE)[:1]
    for _ in bench.rounds(0.375):  # each has one loss
        bench.drops.clear()
        bench.send(route, 8)
        bench.drop(SPINE, 1, behind="border-*")
        bench.send(route, 1, run=1)
    part = Part(kind="loss", loss=Loss.measured(9, 9000))
    fault, _ = Events(bench.evidence).read_signature(bench.number[SPINE], part)
    rate = Findings(bench.evidence, fault, bench.now).rate
    assert not rate or rate.loss.estimate <= 4 * rate.loss.low, "it gives a rate from too few losses"


@pytest.mark.parametrize("missing", [0.01, 0.03])
def test_what_a_racks_hosts_drop_does_not_raise_its_tors_rate_for_lack_of_egress_copies(new_bench, missing: float):
    bench, tor = new_bench(erspan=1), "tor-3-3"
    bench.missing[tor] = missing
    bench.drop(tor, 0.0003, ahead="host")
    bench.probe(bench.to_hosts(tor), 4)
    bench.drop("host", 0.2, behind=tor)
    bench.probe(bench.to_hosts(tor), 3)
    assert read(bench, tor, 0.0003).estimate == pytest.approx(0.0003, rel=0.6)


@pytest.mark.parametrize(("unsure", "counted"), [(2, 3), (12, 0)])
def test_no_rate_is_read_from_the_few_eaten_probes_whose_hosts_were_prompt(unsure: int, counted: int) -> None:
    counts = np.zeros((COUNTS, 1, WAYS, 1, 2, 2))
    counts[[EVENTS, UNSURE], 0, DOWN, 0, 0, 0] = 3, unsure
    assert _to_measure(counts, np.zeros(0, ENTRY), np.ones((WAYS, 1, 2, 2), bool), True)[1] == counted
