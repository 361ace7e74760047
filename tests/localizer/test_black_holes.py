"""A quiet black hole is told from random loss by the lost flows that die again, whatever else is lost beside it."""

import numpy as np
import pytest

from hopsight.cluster.messages import SCATTERED
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.inference.proof import Proof
from hopsight.topology.graph import NONE

LEAF, BORDERS = "leaf-1-1", ("border-0", "border-1")


class Repeats:
    """A fault of 0.1% at LEAF has been proved, and lost flows are sent again."""

    def __init__(self, bench) -> None:
        self._bench, self._routes = bench, bench.loopbacks(LEAF)
        bench.drop(LEAF, 0.001, behind="spine-*")
        bench.probe(bench.loopbacks("leaf-1-*"), 2)
        self.proof, trace = bench.verdict(LEAF), bench._trace
        assert isinstance(self.proof, Proof)
        bench._trace, bench.drops = lambda *route_and_more: trace(*route_and_more[:-1], True), []

    def survive(self, flows: int) -> None:
        self._bench.lose_unmarked(self._routes, flows)

    def die(self, flows: int) -> None:
        self._bench.drop(LEAF, 1, behind="spine-*")
        self.survive(flows)
        self._bench.drops.clear()

    def are_halved(self, switch: str, behind: str) -> None:
        dropped = self._bench._dropped
        self._bench._dropped = lambda _, runs, run: np.tile([False, True], (runs, 1))
        self._bench.drop(switch, 0.5, behind=behind)
        self.survive(2)
        self._bench._dropped, self._bench.drops = dropped, []

    def die_now_and_then(self, survivors: int = 0) -> None:
        for _ in self._bench.rounds(1.5):
            self.die(1)
            self.survive(survivors)
            self._bench.send(self._routes, 50, 2)

    def kind(self) -> str:
        for _ in self._bench.rounds(1.25):  # they are counted in hindsight
            self._bench.send(self._routes, 50, 2)
        return Events(self._bench.evidence).kind(self.proof, -np.inf, self._bench.now)


@pytest.fixture
def repeats(bench) -> Repeats:
    return Repeats(bench)


def test_flows_that_die_in_one_burst_as_at_a_policer_show_no_black_hole(repeats) -> None:
    repeats.die(60)
    assert repeats.kind() == "loss"


def test_the_flows_that_an_unknown_fault_loses_elsewhere_do_not_hide_one(repeats) -> None:
    repeats.die_now_and_then(survivors=30)
    assert repeats.kind() == "blackhole"


def test_flows_that_a_policer_takes_do_not_hide_a_loud_black_hole(repeats) -> None:
    repeats.proof.fault["rate"] = 0.2
    repeats.die_now_and_then(survivors=3)
    assert repeats.kind() == "blackhole"


def test_the_few_that_loud_random_loss_kills_by_chance_show_none(repeats) -> None:
    repeats.proof.fault["rate"] = 0.2
    repeats.die_now_and_then(survivors=25)
    assert repeats.kind() == "loss"


def test_many_repeats_that_survive_do_not_take_a_black_hole_back(repeats) -> None:
    repeats.die_now_and_then()
    assert repeats.kind() == "blackhole"
    repeats.survive(2000)
    assert repeats.kind() == "blackhole"


@pytest.mark.parametrize(("switch", "behind", "kind"), [("tor-1-*", "*", "blackhole"), (LEAF, "spine-*", "loss")])
def test_a_repeat_that_is_lost_in_part_speaks_only_for_the_switch_that_lost_it(repeats, switch, behind, kind) -> None:
    repeats.die_now_and_then()
    repeats.are_halved(switch, behind)
    assert repeats.kind() == kind


@pytest.mark.parametrize(("arrived", "kind"), [(1, "blackhole"), (24, "loss")])
def test_a_sprayed_run_that_is_lost_in_part_is_no_sign_of_random_loss(repeats, arrived: int, kind: str) -> None:
    repeats.die_now_and_then()
    losses = repeats.proof.rows["loss"]
    losses["nic"], losses["flags"], losses["arrived"] = 0, SCATTERED, arrived
    assert repeats.kind() == kind


def test_heavy_loss_that_takes_both_probes_of_a_repeat_at_different_crossings_is_no_black_hole(bench, monkeypatch):
    routes = [[top, *["spine-0-0", f"leaf-{pod}-0"] * 4, "spine-0-0", top] for top in BORDERS for pod in range(4)]
    bench.drop("spine-0-0", 0.8, behind="leaf-*", ahead="leaf-*")
    fault, trace = np.zeros(1, FAULT)[0], bench._trace
    fault["node"], fault["rate"], fault["port"], fault["traffic"] = bench.number["spine-0-0"], 0.8, NONE, ANY
    fault["place"] = bench.evidence.places.first[fault["node"]]
    monkeypatch.setattr(bench, "_trace", lambda *route_and_more: trace(*route_and_more[:-1], True))
    for _ in bench.rounds(0.25):
        bench.lose_unmarked(routes, 100)
    assert not bench.evidence.flows.is_black_hole(fault, False, bench.now)


@pytest.mark.parametrize(("switch", "is_black_hole"), [("host", True), ("tor-1-1", False)])
def test_repeats_that_a_hosts_policer_takes_in_part_say_nothing_of_its_tor(bench, monkeypatch, switch, is_black_hole):
    routes, fault, trace = bench.to_hosts("tor-1-1"), np.zeros(1, FAULT)[0], bench._trace
    fault["node"], fault["rate"], fault["port"], fault["traffic"] = bench.number["tor-1-1"], 0.02, NONE, ANY
    fault["place"] = bench.evidence.places.first[fault["node"]]
    bench.probe(routes, 0.5)
    monkeypatch.setattr(bench, "_trace", lambda *route_and_more: trace(*route_and_more[:-1], True))
    bench.drop("tor-1-1", 1, behind="leaf-*")
    for _ in bench.rounds(1.25):
        bench.lose_unmarked(routes, 4)
    bench.drops = [bench.drops[0]._replace(switch=switch, behind="*")]
    monkeypatch.setattr(bench, "_dropped", lambda _, runs, run: np.tile([False, True], (runs, 1)))
    bench.lose_unmarked(routes, 10)
    assert bench.evidence.flows.is_black_hole(fault, False, bench.now) == is_black_hole


def test_flows_that_a_shut_link_kills_further_on_with_copies_missing_do_not_hide_a_black_hole(repeats, bench) -> None:
    repeats.die_now_and_then()
    graph, tor = bench.site.graph, bench.number["tor-1-0"]
    links, is_uplink = bench.evidence.links.table, (graph.owner == tor) & (graph.far_port != NONE)
    links["state"][is_uplink], links["deaths"][is_uplink] = State.shut, 100
    bench.missing["leaf-1-0"] = bench.missing["tor-1-0"] = 0.4
    bench.drop("tor-1-0", 1)
    route = ["border-0", "spine-1-0", LEAF, "tor-1-1", "leaf-1-0", "tor-1-0", LEAF, "spine-1-0", "border-0"]
    bench.missing["tor-1-1"] = 0.6
    bench.lose_unmarked([route], 400)
    assert Events(bench.evidence).kind(repeats.proof, -np.inf, bench.now + 1.1) == "blackhole"


def known_fault(bench, switch: str, rate: float, mode: int) -> np.void:
    fault = np.zeros(1, FAULT)[0]
    fault["node"], fault["rate"], fault["port"], fault["traffic"] = bench.number[switch], rate, NONE, ANY
    fault["place"], fault["mode"] = bench.evidence.places.first[fault["node"]], mode
    bench.evidence.known.set(bench.number[switch], fault)
    return fault


def is_leaf_a_black_hole(bench, routes: list[list[str]]) -> bool:
    """Whether a leaf that loses 0.1% at random, of flows that are all sent again, is called a black hole."""
    for _ in bench.rounds(1.5):
        bench.lose_unmarked(routes, 4)
    return bench.evidence.flows.is_black_hole(known_fault(bench, LEAF, 0.001, SHOWN), True, bench.now + 1.1)


def test_flows_that_were_bound_for_a_shut_link_show_no_black_hole_before_it(repeats, bench) -> None:
    graph, links = bench.site.graph, bench.evidence.links
    is_uplink = (graph.owner == bench.number["tor-1-0"]) & (graph.far_port != NONE)
    links.table["state"][is_uplink], links.table["deaths"][is_uplink], links.review = State.shut, 100, lambda *_: None
    bench.missing["tor-1-0"] = 1
    bench.drop("tor-1-0", 1)
    assert not is_leaf_a_black_hole(bench, bench.loopbacks(LEAF, "tor-1-0"))


def test_flows_that_a_known_black_hole_eats_at_the_next_hop_show_none_before_it(repeats, bench) -> None:
    routes, theirs = bench.to_hosts(LEAF, "tor-1-0"), known_fault(bench, "tor-1-0", 0.001, EATEN)
    bench.drop("tor-1-0", 1, behind=LEAF, eats_copy=True)
    for _ in bench.rounds(2.5):
        bench.lose_unmarked(routes, 4)
    assert bench.evidence.flows.is_black_hole(theirs, True, bench.now)
    assert not is_leaf_a_black_hole(bench, routes)


def test_replies_that_a_loud_border_takes_with_their_copies_missing_show_no_black_hole_below(repeats, bench) -> None:
    known_fault(bench, "border-0", 1, SHOWN)
    bench.missing["spine-*"] = bench.missing["border-0"] = 1
    bench.drop("border-0", 1, behind="spine-*")
    assert not is_leaf_a_black_hole(bench, bench.to_hosts("border-0", LEAF))


def test_a_few_dead_flows_show_one_though_far_more_were_lost_by_faults_that_were_not_yet_known(repeats, bench) -> None:
    repeats.survive(100)
    bench.evidence.flows.count_afresh(bench.number[LEAF], bench.now)  # as when it is proved
    for _ in range(4):
        for _ in bench.rounds(0.5):
            bench.send(bench.loopbacks(LEAF), 50, 2)
        repeats.die(1)
    assert repeats.kind() == "blackhole"


def test_repeats_are_sought_for_as_long_as_some_die_and_none_is_halved(repeats, bench) -> None:
    flows, leaf = bench.evidence.flows, bench.number[LEAF]
    repeats.survive(100)
    flows.count_afresh(leaf, bench.now)
    for _ in range(9):
        assert flows.needs_repeats(leaf, bench.now)
        repeats.die(1)
        kind = repeats.kind()
    assert kind == "blackhole"


@pytest.mark.parametrize(("dark_s", "is_black_hole"), [(0, True), (0.75, False)])
def test_a_policers_survivors_do_not_hide_one_that_takes_whole_runs_unless_it_may_be_flapping(
    repeats, bench, dark_s, is_black_hole
) -> None:
    for _ in range(6):
        for _ in bench.rounds(0.25):
            repeats.die(4)
            repeats.survive(8)
            bench.send(bench.loopbacks(LEAF), 50, 2)
        list(bench.rounds(dark_s))
    fault = known_fault(bench, LEAF, 0.026, SHOWN)
    assert bench.evidence.flows.is_black_hole(fault, True, bench.now) == is_black_hole


def test_flows_that_all_die_on_the_way_to_a_black_hole_show_no_other_wherever_that_is_thought_to_be(repeats, bench):
    routes, theirs = bench.to_hosts(LEAF, "tor-1-0"), known_fault(bench, "tor-1-0", 0.001, EATEN)
    bench.drop("tor-1-0", 1, behind=LEAF, eats_copy=True)
    for _ in bench.rounds(2.5):
        bench.lose_unmarked(routes, 4)
    assert bench.evidence.flows.is_black_hole(theirs, True, bench.now)
    bench.evidence.known.faults["traffic"][bench.number["tor-1-0"]] = 1  # its latest fit is too narrow
    assert not is_leaf_a_black_hole(bench, routes)


def test_outages_in_step_with_the_repeats_are_no_black_hole_though_the_latest_losses_hold_no_loopback(repeats, bench):
    fault = known_fault(bench, LEAF, 0.026, SHOWN)
    for _ in range(6):
        for _ in bench.rounds(0.25):
            repeats.die(4)
            repeats.survive(8)
            bench.send(bench.loopbacks(LEAF), 50, 2)
        bench.evidence.flows.is_black_hole(fault, True, bench.now, is_unlike=True)
    assert not bench.evidence.flows.is_black_hole(fault, True, bench.now)


@pytest.mark.parametrize(("halved", "kind"), [(0, "blackhole"), (10, "loss")])
def test_heavy_loss_is_none_though_far_more_routed_flows_die_whose_halving_no_copy_would_show(
    repeats, bench, halved: int, kind: str
) -> None:
    repeats.proof.fault["rate"] = 0.25
    repeats.die(60)
    for _ in range(halved):
        repeats.are_halved(LEAF, "spine-*")
    bench.drop(LEAF, 1, behind="spine-*")
    bench.lose_unmarked(bench.to_hosts(LEAF), 600)
    bench.drops.clear()
    assert repeats.kind() == kind


def test_a_few_strays_show_none_while_the_faults_own_lost_flows_go_on_surviving(repeats, bench) -> None:
    repeats.survive(100)
    bench.evidence.flows.count_afresh(bench.number[LEAF], bench.now)
    for _ in range(4):
        for _ in bench.rounds(0.5):
            bench.send(bench.loopbacks(LEAF), 50, 2)
        repeats.die(1)
        repeats.survive(1)
    assert repeats.kind() == "loss"


def test_random_loss_that_shows_in_the_surviving_repeats_is_no_black_hole_however_many_others_die(repeats) -> None:
    """Behind its overrun mirror, all the flows that a policer kills further on seem to die in it."""
    repeats.proof.fault["rate"] = 0.06
    repeats.die(600)
    repeats.survive(60)
    for _ in range(5):
        repeats.are_halved(LEAF, "spine-*")
    assert repeats.kind() == "loss"


@pytest.mark.parametrize("spine_loses", [0, 0.1])
def test_a_quiet_one_for_replies_is_shown_whatever_a_spine_loses(repeats, bench, spine_loses: float) -> None:
    known_fault(bench, "spine-0-0", spine_loses, SHOWN)
    bench.drop("tor-1-1", 1, behind="host")
    for _ in bench.rounds(1.5):
        bench.lose_unmarked(bench.to_hosts("tor-1-1"), 4)
    fault = known_fault(bench, "tor-1-1", 0.001, SHOWN)
    assert bench.evidence.flows.is_black_hole(fault, True, bench.now + 1.1), "its kind is vague"


def test_outages_are_none_though_they_take_their_share_of_the_many_repeats_that_die_further_on(repeats, bench) -> None:
    fault = known_fault(bench, LEAF, 0.01, SHOWN)
    for _ in bench.rounds(1.5):
        repeats.die(1)
        repeats.survive(2)
        bench.drop("border-*", 1, behind="spine-*")
        repeats.survive(100)
        bench.drops.clear()
    assert not bench.evidence.flows.is_black_hole(fault, True, bench.now)


def test_outages_are_no_black_hole_once_sprayed_runs_make_them_look_like_random_loss(repeats, bench) -> None:
    fault = known_fault(bench, LEAF, 0.1, SHOWN)
    repeats.die_now_and_then(survivors=9)
    assert not any(bench.evidence.flows.is_black_hole(fault, by_runs, bench.now) for by_runs in (True, False))


def test_heavy_loss_that_splits_runs_of_one_flow_is_none_though_every_repeat_dies(bench, monkeypatch) -> None:
    routes, trace = bench.to_hosts("tor-1-1"), bench._trace
    bench.drop("tor-1-1", 0.8, behind="leaf-*")
    bench.probe(routes + bench.loopbacks("tor-1-[023]"), 1)
    proof = bench.verdict("tor-1-1")
    monkeypatch.setattr(bench, "_trace", lambda *route_and_more: trace(*route_and_more[:-1], True))
    bench.drop("tor-1-1", 1, behind="leaf-*")
    for _ in bench.rounds(1.25):
        bench.lose_unmarked(routes, 40)
    assert Events(bench.evidence).kind(proof, -np.inf, bench.now) == "loss"
