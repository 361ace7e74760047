"""Beside a dead or very lossy switch, no sound one is named. On hand-built evidence: see conftest.py.

There the comparison of explanations errs now and then, by chance. Here it is made to, and the controls must hold."""

from types import SimpleNamespace

import numpy as np
import pytest

from hopsight.cluster.messages import PINNED
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.places import BY_PORT, BY_SIDE, BY_WAY, ENTERING, LEAVING, SIDE, WAY
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference import located, policed, stopped
from hopsight.localizer.inference.candidates import _dead_way_out
from hopsight.localizer.inference.patterns import OUTAGE
from hopsight.localizer.inference.proof import Proof, check
from hopsight.localizer.inference.weigh import _count_own, weigh
from hopsight.localizer.tuning import DEAD_ODDS
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, LOWER, NONE, UP, ports_of

LEAF, TWIN, SPINE, TOR = "leaf-0-0", "leaf-0-1", "spine-0-0", "tor-0-0"


def port_of(bench, switch: str, peer: str) -> int:
    graph = bench.site.graph
    return next(port for port in ports_of(graph, bench.number[switch]) if graph.peer[port] == bench.number[peer])


def set_state(bench, switch: str, peer: str, state: State) -> None:
    """Sets a link's state as `Links` would, once loopbacks have died on it for a while."""
    link = bench.evidence.links.table[port := port_of(bench, switch, peer)]
    link["state"], link["deaths"], link["blocked_at"] = state, 100, bench.now
    link["dead_at"] = bench.now * (state == State.dead)
    bench.evidence.links.troubled = np.union1d(bench.evidence.links.troubled, [port])


def is_proved(bench, switch: str, place: int, **fields: int) -> bool:
    """Whether that fault would be proved if it were given all the losses that it could have had."""
    fault = np.zeros(1, FAULT)[0]
    for name, value in ({"node": bench.number[switch], "place": place, "port": NONE, "traffic": ANY} | fields).items():
        fault[name] = value
    fault["rate"] = 0.1
    weighing = weigh(bench.evidence.known, fault, bench.rows_near(switch))
    shares = np.ones(len(weighing.rows))
    _count_own(weighing.fault, weighing.rows, np.arange(len(shares)), shares)
    weighing = weighing._replace(margin=50.0, shares=shares, supposed_rate=float(weighing.fault["rate"]))
    return isinstance(check(bench.evidence, weighing, bench.now), Proof)


def first_place(bench, switch: str) -> int:
    return int(bench.evidence.places.first[bench.number[switch]])


@pytest.mark.parametrize(("lossy_links", "is_named"), [("tor-*", False), (TOR, True)])
def test_a_tors_link_is_named_only_if_the_leaf_spares_its_other_links(new_bench, lossy_links, is_named):
    """The leaf's losses are thinned to a few rows for each look, however many there are."""
    bench = new_bench(pods=1, tors_per_pod=50, leaves_per_pod=4)
    bench.drop(LEAF, 0.4, ahead=lossy_links)
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks(TOR), 200, run=2)
        bench.send(bench.loopbacks(LEAF), 400)
    port = port_of(bench, TOR, LEAF)
    place = bench.evidence.places.of_port[port, 0] + ENTERING
    assert is_proved(bench, TOR, place, slot=BY_PORT + ENTERING, port=port, mode=EATEN) == is_named


def test_a_leaf_is_not_named_for_a_dead_tor_and_what_its_other_tors_lost_before(new_bench):
    """Those older losses make the dead ToR's seem spread over several links."""
    bench = new_bench(pods=1)
    bench.drop("tor-0-[123]", 0.01, eats_copy=True)
    bench.probe(bench.loopbacks(), 3)
    bench.drops.clear()
    bench.probe(bench.loopbacks(), 8)
    bench.drop(TOR, 1, eats_copy=True)
    bench.probe(bench.loopbacks(), 1, run=2)
    for leaf in (LEAF, TWIN):
        set_state(bench, leaf, TOR, State.dead)
    assert not is_proved(bench, LEAF, first_place(bench, LEAF) + WAY + DOWN, slot=BY_WAY, mode=SHOWN)


def test_a_leaf_is_not_named_for_replies_that_a_dead_spine_takes(bench):
    """Loopbacks go round the dead spine, so the leaf loses few of them."""
    bench.probe(bench.loopbacks("spine-0-*", LEAF), 1)
    bench.drop(SPINE, 1, eats_copy=True)
    replies = [[*route[:6], LEAF, spine, route[0]] for route in bench.to_hosts(TWIN) for spine in (SPINE, "spine-0-1")]
    for _ in bench.rounds(1):
        bench.send(replies, 500, run=1)
        bench.send(bench.loopbacks("spine-0-1", LEAF), 100)
    set_state(bench, LEAF, SPINE, State.dead)
    assert not is_proved(bench, LEAF, first_place(bench, LEAF) + WAY + UP, slot=BY_WAY, mode=SHOWN)


def test_a_dead_spine_does_not_make_a_leaf_answer_for_its_tors_policers(new_bench):
    bench = new_bench(tors_per_pod=16)
    for tor in ("tor-0-0", "tor-0-1"):
        bench.evidence.policers.limits[LOOPBACKS, bench.number[tor]] = 5000
        bench.evidence.policers.policed_at[LOOPBACKS, bench.number[tor]] = bench.now
    bench.drop("tor-0-*", 0.005, shape="whole")
    bench.probe(bench.loopbacks("spine-0-1", LEAF), 3, run=2)
    set_state(bench, LEAF, SPINE, State.dead)
    place = first_place(bench, LEAF) + SIDE + 2 * ENTERING + LOWER
    assert not is_proved(bench, LEAF, place, slot=BY_SIDE + ENTERING, mode=EATEN, sort=PINNED)


@pytest.mark.parametrize(("ahead", "is_named"), [("leaf-*", False), (LEAF, True)], ids=["policers", "an outage"])
def test_a_leaf_is_not_named_for_loopbacks_that_its_tors_cut_whichever_way_they_are_bound(new_bench, ahead, is_named):
    """No limit is known yet."""
    bench = new_bench(pods=1, tors_per_pod=16, leaves_per_pod=4)
    bench.drop("tor-*", 0.005, ahead=ahead, shape="whole")
    bench.probe(bench.loopbacks(), 3, run=2)
    place = first_place(bench, LEAF) + SIDE + 2 * ENTERING + LOWER
    assert is_proved(bench, LEAF, place, slot=BY_SIDE + ENTERING, mode=EATEN, sort=PINNED) == is_named


def test_a_switchs_own_policer_is_still_a_rival_when_one_of_its_copies_is_missing(bench):
    """That loss was last seen at the prober, which polices nothing."""
    border = bench.number["border-0"]
    bench.evidence.policers.limits[LOOPBACKS, border] = 800
    bench.evidence.policers.policed_at[LOOPBACKS, border] = bench.now
    bench.drop("border-0", 0.5, ahead="prober-0", behind="prober-0", shape="whole")
    bench.missing["border-0"] = 0.1
    for _ in bench.rounds(3):
        bench.send([["border-0"]], 100, run=2)
        bench.send(bench.loopbacks("border-0"), 100, run=2)
    assert not is_proved(bench, "border-0", first_place(bench, "border-0") + WAY + BOUNCE, slot=BY_WAY, mode=SHOWN)


@pytest.mark.parametrize(("from_above", "is_named"), [(State.shut, False), (State.dead, True)])
def test_a_spine_whose_links_from_above_are_shut_is_off_though_those_from_below_seem_dead(bench, from_above, is_named):
    bench.drop(SPINE, 1, eats_copy=True)
    up = [[*route[:5], SPINE, route[0]] for route in bench.loopbacks("spine-0-1")]
    bench.probe(up + bench.loopbacks("spine-0-1"), 1, run=2)
    for pod in range(4):
        set_state(bench, f"leaf-{pod}-0", SPINE, State.dead)
    for border in ("border-0", "border-1"):
        set_state(bench, border, SPINE, from_above)
    place = first_place(bench, SPINE) + SIDE + 2 * ENTERING + LOWER
    assert is_proved(bench, SPINE, place, slot=BY_SIDE + ENTERING, mode=EATEN) == is_named


@pytest.mark.parametrize(("back", "is_named"), [(State.shut, False), (State.passing, True)])
def test_a_link_that_routing_goes_round_one_way_is_not_dead_the_other_way_beside_a_troubled_one(bench, back, is_named):
    bench.drop(SPINE, 1, behind="border-0", eats_copy=True)
    bench.probe(bench.loopbacks(), 1, run=2)
    set_state(bench, "border-0", SPINE, State.dead)
    set_state(bench, "border-0", "spine-1-1", State.blocked)
    if back == State.shut:
        set_state(bench, SPINE, "border-0", back)
        link = bench.evidence.links.table[port_of(bench, SPINE, "border-0")]
        link["odds"], link["shown"] = -DEAD_ODDS, 100
    port = port_of(bench, SPINE, "border-0")
    place = bench.evidence.places.of_port[port, 0] + ENTERING
    assert is_proved(bench, SPINE, place, slot=BY_PORT + ENTERING, port=port, mode=EATEN) == is_named


def test_a_link_is_not_named_for_its_old_losses_once_it_has_come_to_read_as_shut(new_bench, monkeypatch):
    bench = new_bench(spine_chips=1)
    monkeypatch.setattr(policed, "is_like_a_policer", lambda _: False)  # as when routed probes die on the other link
    bench.drop("border-0", 1, ahead=SPINE)
    port = port_of(bench, "border-0", SPINE)
    set_state(bench, "border-0", SPINE, State.dead)
    bench.probe(bench.loopbacks(), 1, run=2)
    for ends in (("border-0", SPINE), (SPINE, "border-0"), ("border-0", "spine-1-1")):
        set_state(bench, *ends, State.shut)
    links = bench.evidence.links.table
    links["dead_at"][port], back = bench.now, links[port_of(bench, SPINE, "border-0")]
    back["odds"], back["shown"] = -DEAD_ODDS, 100
    place = bench.evidence.places.of_port[port, 0] + LEAVING
    assert not is_proved(bench, "border-0", place, slot=BY_PORT + LEAVING, port=port, mode=SHOWN)


def test_a_switch_that_passes_nothing_takes_all_routed_probes_whatever_its_rate_reads(bench):
    """Otherwise the probes that it takes would make a shut link beside it read as dead."""
    bench.probe(bench.loopbacks(), 1, run=2)
    bench.drop(SPINE, 1, eats_copy=True)
    bench.probe(bench.loopbacks(), 1, run=2)
    theirs, told = bench.evidence.known.faults[bench.number[SPINE]], []
    theirs["port"], theirs["mode"], theirs["rate"] = NONE, EATEN, 0.4
    bench.evidence.links.review = lambda tallies, has_late_replies, eaten, now: told.append(eaten[bench.number[SPINE]])
    bench.evidence.review(bench.now)
    assert told == [1]


@pytest.mark.parametrize(("way", "is_named"), [(ACROSS, False), (DOWN, True)])
def test_replies_for_a_spine_that_eats_what_comes_from_below_are_not_the_leafs(bench, monkeypatch, way, is_named):
    """The spine's trial sent only east-west loopbacks, so its fault is known for that way alone."""
    monkeypatch.setattr(located, "_went_to_one", lambda *_: False)  # as when it has eaten far more runs whole
    bench.drop(SPINE, 0.01, behind=LEAF, eats_copy=True)
    bench.probe(bench.to_hosts(TOR, SPINE), 2)
    theirs, port = np.zeros(1, FAULT)[0], port_of(bench, LEAF, TOR)
    theirs["node"], theirs["place"], theirs["slot"] = bench.number[SPINE], first_place(bench, SPINE) + WAY + way, BY_WAY
    theirs["port"], theirs["traffic"], theirs["mode"], theirs["rate"] = NONE, ANY, EATEN, 1
    bench.evidence.known.faults[theirs["node"]] = theirs
    place = bench.evidence.places.of_port[port, 0] + ENTERING
    assert is_proved(bench, LEAF, place, slot=BY_PORT + ENTERING, port=port, mode=SHOWN) == is_named


@pytest.mark.parametrize(("spine_loses", "is_named"), [(4e-5, False), (3e-4, True)])
def test_a_share_of_a_known_faults_losses_does_not_lift_a_sound_switch_above_background(bench, spine_loses, is_named):
    """The leaf eats its copies, so each of its losses may be the spine's. A fifth of each is put down to it."""
    known, spine = bench.evidence.known, bench.number[SPINE]
    bench.drop(LEAF, 0.001, eats_copy=True)
    bench.probe(bench.loopbacks(LEAF), 1, rate=48_000)
    known.set(bench.number[LEAF], bench.verdict(LEAF).fault)
    first, bench.evidence.places.own(spine)[:] = bench.evidence.log.end, 0
    bench.drop(SPINE, spine_loses, ahead="leaf-*")
    bench.probe(bench.loopbacks(SPINE), 4, rate=96_000)
    fault = np.zeros(1, FAULT)[0]
    fault["node"], fault["place"], fault["slot"] = spine, first_place(bench, SPINE) + WAY + DOWN, BY_WAY
    fault["port"], fault["traffic"], fault["rate"] = NONE, ANY, spine_loses
    weighing = weigh(known, fault, bench.rows_near(SPINE, first))
    shares = np.where(weighing.rows["explained"] > 0, 0.2, 1.0)
    _count_own(weighing.fault, weighing.rows, np.arange(len(shares)), shares)
    assert (
        isinstance(check(bench.evidence, weighing._replace(margin=50.0, shares=shares), bench.now), Proof) == is_named
    )


@pytest.mark.parametrize(("elsewhere", "is_named"), [(0.5, False), (1, True)], ids=["a few were due there", "many"])
def test_a_link_is_not_named_while_chance_may_have_spared_its_far_ends_other_links(new_bench, elsewhere, is_named):
    """If the fault is the whole ToR's, five losses fail to come on its other links once in 150 times."""
    bench = new_bench(pods=1, leaves_per_pod=4)
    bench.drop(TOR, 0.001, behind=LEAF, eats_copy=True)
    others = [route for route in bench.loopbacks(TOR) if LEAF not in route]
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks(LEAF, TOR), 100)
        bench.send(others, round(100 * elsewhere))
    port = port_of(bench, LEAF, TOR)
    place = bench.evidence.places.of_port[port, 0] + LEAVING
    assert is_proved(bench, LEAF, place, slot=BY_PORT + LEAVING, port=port, mode=SHOWN) == is_named


@pytest.mark.parametrize(("lossy_links", "is_named"), [("spine-*", False), (SPINE, True)])
def test_a_link_whose_losses_are_put_on_a_loud_switch_does_not_clear_its_other_end(bench, lossy_links, is_named):
    loud, fault = bench.number["spine-0-1"], np.zeros(1, FAULT)[0]
    fault["node"], fault["place"], fault["port"] = loud, first_place(bench, "spine-0-1"), NONE
    fault["traffic"], fault["rate"] = ANY, 0.02
    bench.evidence.known.set(loud, fault)
    bench.drop(LEAF, 0.002, behind=lossy_links, eats_copy=True)
    bench.probe(bench.loopbacks(LEAF), 1)
    port = port_of(bench, SPINE, LEAF)
    place = bench.evidence.places.of_port[port, 0] + LEAVING
    assert is_proved(bench, SPINE, place, slot=BY_PORT + LEAVING, port=port, mode=SHOWN) == is_named


@pytest.mark.parametrize("is_its_own", [True, False])
def test_losses_that_lack_an_egress_copy_by_chance_do_not_put_a_leafs_fault_on_one_spine(bench, is_its_own):
    """Such losses are the surest to be the spine's, and may be the only sure ones."""
    bench.missing[SPINE] = 0.1
    if is_its_own:
        bench.drop(SPINE, 0.002, ahead=LEAF)
    else:
        bench.drop(LEAF, 0.002, behind="spine-*", eats_copy=True)
    bench.probe(bench.loopbacks(LEAF), 6)
    fault, port = np.zeros(1, FAULT)[0], port_of(bench, SPINE, LEAF)
    fault["node"], fault["place"] = bench.number[SPINE], bench.evidence.places.of_port[port, 0] + LEAVING
    fault["slot"], fault["port"], fault["traffic"], fault["rate"] = BY_PORT + LEAVING, port, ANY, 0.002
    weighing = weigh(bench.evidence.known, fault, bench.rows_near(SPINE))
    shares = np.where(weighing.rows["loss"]["last"] & 1, 0.8, 0.99)
    _count_own(weighing.fault, weighing.rows, np.arange(len(shares)), shares)
    weighing = weighing._replace(margin=50.0, shares=shares, supposed_rate=float(weighing.fault["rate"]))
    assert isinstance(check(bench.evidence, weighing, bench.now), Proof) == is_its_own


def test_a_loss_on_the_way_to_a_sound_border_does_not_stand_for_what_a_loud_one_ate(bench):
    """No copy shows which border a lone reply was bound for."""
    replies, loopbacks = bench.to_hosts(SPINE, "border-1"), bench.loopbacks(SPINE, "border-0")
    bench.drop("border-1", 0.05, behind=SPINE, eats_copy=True)
    for turn, _ in enumerate(bench.rounds(4)):
        bench.send(replies, 200, run=1)
        if turn % 8 == 3:
            bench.drop("border-0", 1, behind=SPINE, eats_copy=True)
            bench.send(loopbacks, 1, run=1)
            bench.drops.pop()
        bench.send(loopbacks, 20, run=1)
    rows = bench.rows_near(SPINE)
    assert rows["loss"]["events"][rows["loss"]["nic"] < 0].tolist() == [1] * 4


@pytest.mark.parametrize("is_dead", [True, False])
def test_a_spines_port_is_not_named_for_probes_bound_for_a_dead_leaf_whose_copies_it_lacks(bench, is_dead):
    """A probe that the port ate would look the same. It would have died one hop on, so it shows nothing."""
    bench.drop(SPINE, 0.012, ahead=LEAF, eats_copy=True)
    bench.probe(bench.loopbacks(), 3, run=2)
    if is_dead:
        bench.evidence.lifeless_at[bench.number[LEAF]] = bench.now
    port = port_of(bench, SPINE, LEAF)
    place = bench.evidence.places.of_port[port, 0] + LEAVING
    assert is_proved(bench, SPINE, place, slot=BY_PORT + LEAVING, port=port, mode=EATEN) != is_dead


def test_a_port_to_a_host_has_no_far_end_to_be_dead(bench):
    graph, fault = bench.site.graph, np.zeros(1, FAULT)[0]
    bench.drop(TOR, 0.2)
    bench.probe(bench.to_hosts(TOR), 1)
    rows, port = bench.rows_near(TOR), ports_of(graph, bench.number[TOR], LOWER)[-1]
    fault["node"], fault["port"], fault["slot"], fault["mode"] = bench.number[TOR], port, BY_PORT + LEAVING, EATEN
    assert len(rows) and graph.far_port[port] == NONE
    assert not stopped.were_bound_for_the_dead(bench.evidence, SimpleNamespace(fault=fault, rows=rows)).any()


def test_a_prober_has_no_uplink_to_be_dead(bench):
    fault = np.zeros(1, FAULT)[0]
    fault["node"], fault["mode"], fault["pattern"] = len(bench.site.fabric), SHOWN, OUTAGE
    assert not _dead_way_out(bench.evidence.known, SimpleNamespace(fault=fault, rows=bench.rows_near(TOR)))


@pytest.mark.parametrize(("switch", "is_named"), [("border-0", False), (SPINE, True)])
def test_what_one_neighbour_eats_is_not_put_on_a_switch_by_the_few_egress_copies_that_it_misses(
    bench, switch, is_named
):
    bench.missing[SPINE] = 0.12
    bench.drop(switch, 0.005, behind=SPINE if switch != SPINE else "leaf-*", eats_copy=switch != SPINE)
    bench.probe(bench.loopbacks(SPINE), seconds=3)
    place = first_place(bench, SPINE) + WAY + UP
    assert is_proved(bench, SPINE, place, slot=BY_WAY, mode=SHOWN) == is_named
