"""A switch that has stopped ending one family's tunnels passes none of its loopbacks. Any other is faulty."""

import pytest

from hopsight.localizer.evidence.known import new_fault, on_whole
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.one_tunnel import may_end_one_family
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import DOWN

TOR, IPV6 = "tor-3-3", 1


@pytest.fixture
def bench(new_bench):
    return new_bench(families=(4, 6))


def probe(bench, seconds: float, rate: float, large: bool = False) -> None:
    """IPv6 loopbacks, beside a few of IPv4 that nothing drops and that show the links to be up."""
    for _ in bench.rounds(seconds):
        bench.send(bench.loopbacks(TOR), round(rate / 8 / RUN), traffic=IPV6, large=large)
        drops, bench.drops = bench.drops, []
        bench.send(bench.loopbacks(TOR), 16)
        bench.drops = drops


def may_be_no_fault(bench, since: int = 0) -> bool:
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], bench.rows_near(TOR, since))
    return may_end_one_family(bench.evidence, weighing, bench.now)


@pytest.mark.parametrize(("rate", "is_held"), [(0.05, False), (0.5, False), (1, True)])
def test_loss_of_only_some_loopbacks_is_a_fault(bench, rate: float, is_held: bool) -> None:
    bench.drop(TOR, rate)
    probe(bench, 1, 4000)
    assert may_be_no_fault(bench) == is_held


@pytest.mark.parametrize("how", ["large only", "all sizes", "all sizes, after the small ones"])
def test_loss_of_all_large_loopbacks_is_a_fault_if_small_ones_pass_meanwhile(bench, how: str) -> None:
    trial = Trial(bench.number[TOR], Stage.suspect, Aim(DOWN, 0), bench.now)
    if how != "all sizes, after the small ones":
        bench.drop(TOR, 1, large_only=how == "large only")
        probe(bench, 0.5, 4000, large=True)
    bench.now += 0.01
    bench.watch.trials.count_afresh(trial, bench.now)
    probe(bench, 0.25, 1000)
    if not bench.drops:
        bench.drop(TOR, 1)
    probe(bench, 0.5, 8000, large=True)
    assert may_be_no_fault(bench, trial.first_row) == (how != "large only")


@pytest.mark.parametrize(
    ("where", "rate", "is_held"), [("host", 0.2, True), (TOR, 0.006, True), (TOR, 0.5, False)], ids=str
)
def test_routed_probes_show_a_fault_only_if_the_switch_drops_them_about_as_often(bench, where, rate, is_held) -> None:
    """A trial sends its routed probes in the family that it suspects, so whatever takes any takes that family's."""
    bench.drop(TOR, 1, behind="leaf-*", ahead="leaf-*")
    bench.drop(where, rate, ahead="host" if where == TOR else "*")
    for _ in range(8):
        bench.send(bench.to_hosts(TOR), 80, traffic=IPV6)
        probe(bench, 0.125, 16_000)
    assert may_be_no_fault(bench) == is_held


@pytest.mark.parametrize(("proved_rate", "is_given_up"), [(0.006, True), (1, False)])
def test_a_light_fault_is_followed_without_loopbacks_once_a_tunnel_has_stopped(bench, proved_rate, is_given_up) -> None:
    node = bench.number[TOR]
    trial = Trial(node, Stage.followed, Aim(DOWN, 0), bench.now)
    trial.faults = [Followed(on_whole(bench.evidence.places, new_fault(node, rate=proved_rate)), trial.aim)]
    bench.drop(TOR, 1)
    probe(bench, 1, 8000)
    weighing = best_weighing(bench.evidence.known, node, bench.rows_near(TOR))
    bench.watch.trials.following.note_weighing(trial, weighing, bench.now)
    bench.evidence.review(bench.now)
    assert bench.evidence.can_loop[node] != is_given_up
