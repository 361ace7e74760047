"""What `proof.check` lets through, on hand-built evidence: see conftest.py. Leaves make no egress copy, so what a leaf
drops on its way down looks just like what a ToR drops along with its copy."""

import numpy as np
import pytest
from false_alarm_budget import Thresholds, probes_allowed

from hopsight.base.records import AlertEvent, Wait
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.located import _spares_few_links
from hopsight.localizer.inference.onward import loss_in_view
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.stopped import were_bound_for_the_dead
from hopsight.localizer.inference.weigh import weigh
from hopsight.localizer.search.trial import Aim
from hopsight.localizer.tuning import LEAST_EVENTS, SILENT_S
from hopsight.topology.graph import LOWER, NONE, UP, ports_of

HOST, LEAF, TWIN, SPINE, TOR = "host", "leaf-0-0", "leaf-0-1", "spine-0-0", "tor-0-0"
THREE_TORS = "tor-0-[012]"


def alerts(bench) -> dict[str, AlertEvent]:
    events = Events(bench.evidence)
    return {name: events.of(proof, Aim(0, 0), bench.now) for name, proof in bench.named().items()}


def claims(bench) -> set[tuple[str, str | None, int | None]]:
    return {(name, alert.peer, alert.chip) for name, alert in alerts(bench).items()}


# Link, chip or switch


@pytest.mark.parametrize("switch", ["border-0", SPINE, LEAF, TOR])
@pytest.mark.parametrize("eats_copy", [False, True], ids=["after its copy", "with its copy"])
def test_a_switch_that_drops_on_every_port_is_named_whole(bench, switch, eats_copy):
    bench.drop(switch, 0.002, eats_copy=eats_copy)
    beside = [route for route in bench.to_hosts("tor-0-*") + bench.loopbacks("tor-0-*") if switch not in route]
    for _ in bench.rounds(2):
        bench.send(bench.to_hosts(switch) + bench.loopbacks(switch), 250)
        bench.send(beside, 250)
    assert claims(bench) == {(switch, None, None)}
    assert bench.named()[switch].is_critical


def test_a_bad_link_is_named_with_its_peer(bench):
    bench.drop(LEAF, 0.01, ahead=TOR)
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    assert claims(bench) <= {(LEAF, TOR, None), (TOR, LEAF, None)} and claims(bench)


def test_a_bad_chip_is_named(bench):
    graph, spine = bench.site.graph, bench.number[SPINE]
    on_chip = [bench.site.name_of(peer) for peer in graph.peer[(graph.owner == spine) & (graph.chip == 1)].tolist()]
    for leaf in [name for name in on_chip if name.startswith("leaf")]:
        bench.drop(SPINE, 0.005, ahead=leaf)
    bench.probe(bench.to_hosts(SPINE), rate=48_000)
    assert claims(bench) == {(SPINE, None, 1)}


def test_a_link_is_not_named_while_the_switchs_other_links_are_untried(bench):
    bench.drop(TOR, 0.003, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts(LEAF))
    assert LEAF not in bench.named() or claims(bench) <= {(LEAF, TOR, None), (TOR, LEAF, None)}
    assert all(proof.fault["slot"] >= BY_PORT for proof in bench.named().values()), "no end is named whole"
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    assert (TOR, None, None) in claims(bench) and {*bench.named()} == {TOR}


def test_a_link_to_a_switch_with_chips_is_named_from_that_end(bench):
    """The link may be the first sign of a bad chip."""
    bench.drop(LEAF, 0.01, behind=SPINE, eats_copy=True)
    bench.probe(bench.to_hosts("spine-0-*") + bench.loopbacks("spine-0-*"), rate=96_000)
    assert bench.verdict(LEAF) is Wait.far_end


def test_small_probes_do_not_clear_a_chip_of_dropping_large_ones(bench):
    bench.drop(SPINE, 0.005, ahead="leaf-*", large_only=True)
    for _ in bench.rounds(2):
        bench.send(bench.to_hosts(SPINE, "leaf-[01]-0"), 125, large=True)
        bench.send(bench.to_hosts(SPINE, "leaf-[23]-0"), 125)
    assert claims(bench) == {(SPINE, None, None)} and bench.named()[SPINE].fault["slot"] < BY_CHIP


def test_links_that_lose_different_shares_are_named_from_the_end_that_they_share(bench):
    for number, rate in enumerate([0.1, 0.01, 0.045, 0.002]):
        bench.drop(LEAF, rate, ahead=f"tor-0-{number}")
    bench.probe(bench.to_hosts("tor-0-*"))
    assert {*bench.named()} == {LEAF}


def test_the_loss_is_measured(bench):
    bench.drop(LEAF, 0.0015, ahead="tor-*")
    bench.probe(bench.to_hosts(LEAF) * 4 + bench.to_hosts(TWIN), seconds=4, rate=96_000)
    assert alerts(bench)[LEAF].loss.estimate == pytest.approx(0.0015, rel=0.15)


# A sound switch between bad ones


def test_a_leaf_is_not_named_for_its_tors_until_they_are_clean_by_another_way(bench):
    bench.drop(LEAF, 0.002, ahead="tor-*")
    bench.probe(bench.to_hosts(LEAF, THREE_TORS))
    assert bench.verdict(LEAF) is Wait.rival and not bench.named()
    bench.probe(bench.to_hosts(THREE_TORS), rate=48_000)
    assert {*bench.named()} == {LEAF}


def test_three_bad_tors_are_named_and_not_their_two_leaves(bench):
    bench.drop(THREE_TORS, 0.002, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts(THREE_TORS))
    assert not bench.named().keys() & {LEAF, TWIN}
    bench.probe(bench.to_hosts("tor-0-*"), seconds=3, rate=96_000)
    assert {*bench.named()} == {"tor-0-0", "tor-0-1", "tor-0-2"}


def test_no_switch_is_named_while_both_leaves_fit_as_well_as_every_tor(bench):
    bench.drop("tor-0-*", 0.002, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts("tor-0-*"), rate=48_000)
    assert not bench.named()


def test_no_spine_is_named_for_loss_that_its_bad_leaves_fit_as_well(new_bench):
    bench = new_bench(pods=2, mirror_egress=False)
    bench.drop("leaf-*-0", 0.002, behind="spine-*", eats_copy=True)
    bench.probe(bench.to_hosts(SPINE) * 5 + bench.to_hosts("spine-0-1") * 2)
    assert all(name.startswith("leaf") for name in bench.named())


def test_a_sound_leaf_between_a_bad_spine_and_a_bad_tor_is_not_named(new_bench):
    bench = new_bench(mirror_egress=False)
    bench.drop("spine-0-*", 0.003, ahead="leaf-*")
    bench.drop(TOR, 0.003, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts(LEAF) * 4 + bench.to_hosts(TOR) * 8 + bench.to_hosts(), rate=96_000)
    assert TOR in bench.named() and {*bench.named()} <= {TOR, "spine-0-0", "spine-0-1"}


def test_naming_one_leaf_does_not_clear_the_tors_below_it(bench):
    bench.drop(TWIN, 0.003, ahead="tor-*")
    bench.drop("tor-0-[01]", 0.002, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts(TWIN) + bench.to_hosts(LEAF, "tor-0-[01]"), rate=48_000)
    if proof := bench.named().get(TWIN):
        bench.evidence.known.set(bench.number[TWIN], proof.fault)
    assert LEAF not in bench.named()


# Hosts, queues, policers and links that are shut


@pytest.mark.parametrize("missing", [0.0, 0.05, 0.3, 0.5])
@pytest.mark.parametrize("erspan", [1, 3])
def test_what_hosts_drop_is_not_put_on_their_tor_though_copies_are_missing(new_bench, erspan, missing):
    bench = new_bench(erspan=erspan)
    bench.missing["*"] = missing
    bench.drop(HOST, 0.05, behind=TOR)
    bench.probe(bench.to_hosts(TOR), seconds=3)
    assert not bench.named()


def test_what_a_tor_drops_for_its_hosts_is_named_though_copies_are_missing(bench):
    bench.missing["*"] = 0.05
    bench.drop(TOR, 0.002, ahead=HOST)
    bench.probe(bench.to_hosts(TOR), seconds=3)
    assert {*bench.named()} == {TOR}


@pytest.mark.parametrize(("erspan", "held_ticks"), [(3, 10), (3, 0), (1, 0)], ids=["1 ms", "0.04 ms", "no clock"])
def test_a_full_queue_is_congestion_and_no_fault(new_bench, erspan, held_ticks):
    bench = new_bench(erspan=erspan)
    bench.drop(TOR, 0.02, ahead=HOST, shape="queue", held_ticks=held_ticks)
    bench.probe(bench.to_hosts(TOR), seconds=3)
    assert not bench.named()
    congestion = bench.verdict(TOR, is_congestion=True)
    assert isinstance(congestion, Proof) and not congestion.is_critical


@pytest.mark.parametrize("run", [1, 2, 4])
def test_a_full_queue_does_not_page_when_runs_are_too_short_to_show_it(bench, run):
    """Larkfield's worst ports: they lose 0.2%."""
    bench.drop(TOR, 0.002 / 0.3, ahead=HOST, shape="queue", held_ticks=10)
    for _ in range(6):
        bench.probe(bench.to_hosts(TOR), seconds=0.5, rate=8000, run=run)
        assert not (isinstance(proof := bench.verdict(TOR), Proof) and proof.is_critical)


def test_congestion_of_a_quarter_of_its_threshold_is_not_warned_of(bench):
    bench.drop(TOR, bench.site.alerting.congestion / 4 / 0.3, ahead=HOST, shape="queue", held_ticks=10)
    bench.probe(bench.to_hosts(TOR), seconds=4, rate=200_000)
    assert bench.verdict(TOR, is_congestion=True) is Wait.losses


@pytest.mark.parametrize("erspan", [1, 3])
def test_random_loss_at_the_same_rate_is_a_fault_and_no_congestion(new_bench, erspan):
    bench = new_bench(erspan=erspan)
    bench.drop(TOR, 0.006, ahead=HOST)
    bench.probe(bench.to_hosts(TOR), seconds=3)
    assert bench.named()[TOR].is_critical and isinstance(bench.verdict(TOR, is_congestion=True), Wait)


@pytest.mark.parametrize(("shape", "named"), [("tail", set()), ("random", {LEAF})])
def test_loopbacks_that_lose_the_ends_of_their_runs_have_met_a_policer(bench, shape, named):
    bench.drop(LEAF, 0.02, behind="spine-*", shape=shape)
    bench.probe(bench.loopbacks("tor-0-*"), rate=48_000)
    assert {*bench.named()} == named


@pytest.mark.parametrize("is_dead", [False, True], ids=["shut", "dead"])
def test_a_link_that_kills_loopbacks_is_a_fault_only_if_routed_probes_die_there_too(bench, is_dead):
    routed = [route for route in bench.to_hosts("tor-0-*") if is_dead or not {LEAF, TOR} <= {*route}]
    bench.drop(LEAF, 1, ahead=TOR)
    bench.drop(TOR, 1, ahead=LEAF)
    for _ in bench.rounds(4):
        bench.send(bench.loopbacks("tor-0-*"), 200, run=2)
        bench.send(routed, 200, run=2)
        assert is_dead or not bench.named()
    graph, links = bench.site.graph, bench.evidence.links
    [port] = np.flatnonzero((graph.owner == bench.number[LEAF]) & (graph.peer == bench.number[TOR]))
    assert links.table["state"][port] == (State.dead if is_dead else State.shut)
    assert bool(claims(bench)) == is_dead and claims(bench) <= {(LEAF, TOR, None), (TOR, LEAF, None)}


def check_if_the_weighing_errs(bench, switch: str) -> Proof | Wait:
    """The verdict if every loss that the whole switch could have had were surely its own, and no rival came close."""
    known, node, fault = bench.evidence.known, bench.number[switch], np.zeros(1, FAULT)[0]
    fault["node"], fault["place"], fault["port"], fault["traffic"] = node, known.places.first[node], NONE, ANY
    weighing = weigh(known, fault, bench.rows_near(switch))
    is_next = weighing.hops == weighing.rows["seen_at"]
    weighing.fault["events"], weighing.fault["rate"] = is_next.sum(), 0.01
    return check(bench.evidence, weighing._replace(margin=100, shares=1.0 * is_next), bench.now)


@pytest.mark.parametrize(("ahead", "is_proved"), [(TOR, False), ("tor-*", True)])
def test_loss_on_one_link_never_convicts_the_whole_switch(bench, ahead, is_proved):
    bench.drop(LEAF, 0.01, ahead=ahead)
    bench.probe(bench.to_hosts("tor-0-*"))
    assert isinstance(check_if_the_weighing_errs(bench, LEAF), Proof) == is_proved


@pytest.mark.parametrize(("shape", "is_proved"), [("tail", False), ("random", True)])
def test_the_ends_of_loopbacks_runs_never_convict_a_switch_that_polices(bench, shape, is_proved):
    bench.drop(LEAF, 0.02, behind="spine-*", shape=shape)
    bench.probe(bench.loopbacks("tor-0-*"), rate=48_000)
    assert isinstance(check_if_the_weighing_errs(bench, LEAF), Proof) == is_proved


# What is too little


@pytest.mark.parametrize("run", [1, 24], ids=["one probe", "one run"])
def test_one_event_never_convicts(bench, run):
    bench.probe(bench.to_hosts(TWIN), seconds=1)
    bench.drop(SPINE, 1, ahead="leaf-*", shape="whole")
    bench.send(bench.to_hosts(SPINE), 1, run)
    assert bench.verdict(SPINE) is Wait.losses and not bench.named()


@pytest.mark.parametrize("losses", range(1, LEAST_EVENTS))
def test_a_few_losses_do_not_convict_though_nothing_else_was_sent(bench, losses):
    bench.drop(SPINE, 1, ahead="leaf-*")
    for route in bench.to_hosts(SPINE)[::5][:losses]:
        for _ in bench.rounds(0.375):
            bench.send(bench.to_hosts("spine-1-*"), 100)
        bench.send([route], 1, 1)
    assert bench.verdict(SPINE) is Wait.losses


def test_one_burst_is_not_yet_loss(bench):
    bench.drop(SPINE, 0.01)
    bench.probe(bench.to_hosts(SPINE), seconds=0.125, rate=48_000)
    assert bench.verdict(SPINE) is Wait.losses
    bench.probe(bench.to_hosts(SPINE), seconds=0.5)
    assert SPINE in bench.named()


def test_loss_that_has_stopped_convicts_nobody(bench):
    bench.drop(SPINE, 0.01)
    bench.probe(bench.to_hosts(SPINE))
    bench.drops.clear()
    bench.probe(bench.to_hosts(SPINE), seconds=SILENT_S + 0.25, rate=1000)
    assert bench.verdict(SPINE) is Wait.losses


def test_the_worst_background_raises_nothing(bench):
    bench.drop(SPINE, 2e-5, ahead="leaf-*")
    for _ in range(6):
        bench.probe(bench.to_hosts(SPINE), seconds=1, rate=400_000)
        assert bench.verdict(SPINE) is Wait.losses


@pytest.mark.parametrize("switch", [SPINE, TOR])
@pytest.mark.parametrize("how", ["no session", "it has stopped"])
def test_a_switch_with_no_mirror_is_not_named_and_nor_are_its_neighbours(new_bench, switch, how):
    bench = new_bench(unmirrored=(switch,) * (how == "no session"))
    bench.probe(bench.to_hosts(), seconds=0.5)
    bench.missing[switch] = 1
    bench.probe(bench.to_hosts(switch) * 8 + bench.to_hosts())
    bench.drop(switch, 0.005)
    bench.probe(bench.to_hosts(switch) * 8 + bench.loopbacks(switch) * 8 + bench.to_hosts(), rate=96_000)
    assert not bench.named()


@pytest.mark.parametrize(("rate", "is_critical"), [(0.0002, False), (0.001, True)])
def test_a_fifth_of_the_critical_loss_is_only_a_warning_however_often_it_is_looked_at(bench, rate, is_critical):
    bench.drop(SPINE, rate, ahead="leaf-*")
    verdicts = []
    for _ in bench.rounds(6):
        bench.send(bench.to_hosts(SPINE), 500)
        verdicts.append(bench.verdict(SPINE))
    assert isinstance(verdicts[-1], Proof)
    assert any(isinstance(proof, Proof) and proof.is_critical for proof in verdicts) == is_critical


def test_the_probes_that_an_alert_lists_are_its_own(bench):
    """Some of what seems lost at the leaf was lost by one ToR."""
    bench.drop(LEAF, 0.003, ahead="tor-*")
    bench.drop(TOR, 0.01, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts("tor-0-*"), rate=96_000)
    listed = alerts(bench)[LEAF].evidence
    assert len(listed) >= 3 and all(probe.last_seen == LEAF and probe.next != TOR for probe in listed)


@pytest.mark.parametrize("is_page", [False, True], ids=["alert", "page"])
@pytest.mark.parametrize("losses", [12, 30, 200])
def test_the_budgets_arithmetic_draws_its_lines_where_the_check_does(bench, losses, is_page):
    bench.drop(SPINE, 0.002, ahead="leaf-*")
    bench.probe(bench.to_hosts(SPINE))
    weighing = best_weighing(bench.evidence.known, bench.number[SPINE], bench.rows_near(SPINE))
    most, passed = probes_allowed(losses, bench.site.nodes, Thresholds(), is_page), []
    for probes in (0.98 * most, 1.02 * most):
        weighing.fault["events"], weighing.fault["rate"] = losses, losses / probes
        proof = check(bench.evidence, weighing._replace(supposed_rate=losses / probes), bench.now)
        passed.append(isinstance(proof, Proof) and (proof.is_critical or not is_page))
    assert passed == [True, False]


@pytest.mark.parametrize(("state", "is_spared"), [(State.passing, True), (State.blocked, False)])
def test_a_link_that_is_blocked_on_the_way_in_is_not_one_that_a_fault_spares(bench, state, is_spared):
    graph, leaf = bench.site.graph, bench.number["leaf-0-0"]
    ports = np.array(ports_of(graph, leaf, LOWER))
    own, beside = np.zeros((2, 40), [("node", "i8"), ("way", "i8")])
    own["node"], own["way"], beside["node"] = leaf, UP, np.resize(graph.peer[ports[:2]], 40)
    bench.evidence.links.table["state"][graph.far_port[ports[2:]]] = state
    assert _spares_few_links(bench.evidence, own, beside, step=-1) != is_spared


@pytest.mark.parametrize("is_faulty", [False, True])
def test_a_leaf_is_not_named_for_lone_replies_that_one_of_its_spines_eats(new_bench, is_faulty: bool):
    """The loopbacks that test the leaf's uplinks turn down again at the spines, so they are spared."""
    bench, is_named = new_bench(mirror_egress=False), False
    if is_faulty:
        bench.drop(LEAF, 0.005, ahead="spine-*", behind="tor-*")
    else:
        bench.drop(SPINE, 0.01, behind=LEAF, ahead="border-*", eats_copy=True)
    spines = SPINE, "spine-0-1"
    across = [["border-0", one, LEAF, two, "leaf-1-0", "spine-0-1", "border-0"] for one in spines for two in spines]
    for _ in bench.rounds(3):
        bench.send(across, 100)
        bench.send(bench.to_hosts(LEAF), 1500, 1)
        bench.send(bench.to_hosts(LEAF), 8)
        is_named |= isinstance(proof := bench.verdict(LEAF), Proof) and proof.fault["port"] == NONE
    assert is_named == is_faulty


@pytest.mark.parametrize("gets_own_page", [False, True])
@pytest.mark.parametrize("peer", [None, "spine-0-0", "tor-0-0"])
def test_what_was_bound_for_dead_tors_counts_only_against_a_link_to_one_that_gets_no_page(
    bench, monkeypatch, peer, gets_own_page
):
    monkeypatch.setattr(bench.evidence, "would_show_death", lambda: np.full(bench.site.nodes, gets_own_page))
    counts = peer == "tor-0-0" and not gets_own_page
    routes, node, graph = bench.to_hosts("tor-0-*") + bench.loopbacks("tor-0-*"), bench.number[LEAF], bench.site.graph
    bench.probe(routes, seconds=1)
    bench.drop("tor-0-*", 1, eats_copy=True, shape="whole")
    bench.probe(routes, seconds=3)
    weighing = best_weighing(bench.evidence.known, node, bench.rows_near(LEAF))
    weighing.fault["port"] = next(
        (at for at in ports_of(graph, node) if graph.peer[at] == bench.number.get(peer)), NONE
    )
    assert (not were_bound_for_the_dead(bench.evidence, weighing).all()) == counts


def test_the_loss_in_view_of_a_node_with_no_uplink_is_nothing(new_bench):
    bench = new_bench()
    bench.drop(TOR, 0.01)
    bench.probe(bench.to_hosts(TOR), 0.5)
    weighing = best_weighing(bench.evidence.known, bench.number[TOR], bench.rows_near(TOR), False)
    weighing.fault["node"], weighing.fault["port"], weighing.fault["pattern"] = len(bench.site.fabric), NONE, RANDOM
    assert loss_in_view(bench.evidence, weighing) == (0, 0)


@pytest.mark.parametrize(("lacking_its_copy", "is_proved"), [(0, True), (1 / 3, False)])
def test_a_neighbours_background_does_not_lift_a_few_losses_above_the_bar(bench, lacking_its_copy, is_proved):
    """Twelve in 47,000. Those that were last copied one hop before are this switch's only if its copy went missing."""
    bench.drop(SPINE, 0.002)
    bench.probe(bench.to_hosts("tor-*") + bench.loopbacks("tor-*"), rate=48_000)
    weighing = best_weighing(bench.evidence.known, bench.number[SPINE], bench.rows_near(SPINE), False)
    weighing.fault["events"], weighing.fault["rate"] = 12, 12 / 47_000
    some = np.arange(round(lacking_its_copy * len(weighing.rows)))
    weighing.rows["path"]["weights"][some, weighing.hops[some]] *= 0.02
    verdict = check(bench.evidence, weighing._replace(supposed_rate=12 / 47_000), bench.now)
    assert isinstance(verdict, Proof) == is_proved
