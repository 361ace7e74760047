"""A link is named alone only if the links beside it were spared."""

import numpy as np
import pytest

from hopsight.base.records import Wait
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import new_fault, on_port, on_side
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.places import BY_ALL, ENTERING, LEAVING
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.located import is_placed
from hopsight.localizer.inference.proof import check
from hopsight.localizer.inference.several_links import one_link_of
from hopsight.localizer.inference.weigh import Weighing, weigh
from hopsight.localizer.inference.work import allowance
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.standing import weigh_in_place
from hopsight.localizer.search.trial import Aim
from hopsight.topology.graph import DOWN, LOWER, NONE, UPPER, port_towards, ports_of

TOR, SPINE = "tor-3-3", "spine-0-0"


@pytest.mark.parametrize("is_other_probed", [False, True])
def test_the_whole_switch_is_listed_as_a_cause_until_another_link_is_spared(bench, is_other_probed: bool) -> None:
    bench.drop(TOR, 0.005, behind="leaf-3-0")
    bench.probe(bench.to_hosts(TOR) if is_other_probed else bench.to_hosts(TOR, "leaf-3-0"))
    bench.probe(bench.to_hosts("tor-3-[0-2]"), 0.5)
    known, graph = bench.evidence.known, bench.site.graph
    port = next(at for at in ports_of(graph, bench.number[TOR]) if graph.peer[at] == bench.number["leaf-3-0"])
    link = on_port(known.places, bench.verdict(TOR).fault, port, ENTERING)
    proof = check(bench.evidence, weigh(known, link, bench.rows_near(TOR)), bench.now)
    event = Events(bench.evidence).of(proof, Aim(DOWN, 0), bench.now)
    assert (event.peer, event.may_be_whole_switch) == ("leaf-3-0", not is_other_probed)


@pytest.mark.parametrize(("seconds", "is_narrowed"), [(0.5, False), (5.5, True)])
def test_one_short_count_does_not_put_a_switchs_proved_loss_on_one_link(bench, seconds, is_narrowed) -> None:
    evidence, node = bench.evidence, bench.number[TOR]
    bench.drop(TOR, 0.005, behind="leaf-*")
    bench.probe(bench.to_hosts(TOR), rate=8000)
    evidence.known.set(node, bench.verdict(TOR).fault)
    evidence.places.forget(node)
    first_row, bench.drops = evidence.log.end, [bench.drops[0]._replace(behind="leaf-3-0")]
    bench.probe(bench.to_hosts(TOR), seconds, rate=16_000)
    verdict = bench.verdict(TOR, since=first_row)
    assert verdict.fault["port"] != NONE if is_narrowed else verdict is Wait.link, verdict


@pytest.mark.parametrize("share_a_chip", [False, True])
def test_two_lossy_links_are_told_apart_unless_they_are_all_of_one_chip(bench, share_a_chip: bool) -> None:
    graph, known, node = bench.site.graph, bench.evidence.known, bench.number[SPINE]
    first, *others = ports_of(graph, node, LOWER)
    second = next(port for port in others if (graph.chip[port] == graph.chip[first]) == share_a_chip)
    for port in (first, second):
        bench.drop(SPINE, 0.01, behind=bench.site.name_of(graph.peer[port]))
    bench.probe(bench.loopbacks("spine-0-*"))
    rows = bench.rows_near(SPINE)
    whole = best_weighing(known, node, rows).fault
    whole["place"], whole["slot"], whole["port"] = known.places.first[node], BY_ALL, NONE
    found, _ = one_link_of(known, weigh(known, whole, rows), rows, allowance())
    assert (found.fault["port"] == NONE) == share_a_chip


def test_losses_whose_link_no_copy_shows_do_not_widen_a_links_alert(bench) -> None:
    bench.drop(TOR, 0.005, behind="leaf-3-0")
    bench.probe(bench.to_hosts(TOR))
    link, wide = followed(bench, TOR), as_whole_switch(bench, TOR)
    wide.rows["path"]["ports"][::2, :, ENTERING] = NONE
    assert place_kept(bench, link, wide).fault["port"] == link.port
    bench.drop(TOR, 0.005, behind="leaf-3-1")
    bench.probe(bench.to_hosts(TOR), 0.5)
    assert place_kept(bench, link, wide) is None


def followed(bench, switch: str) -> Followed:
    proof = bench.verdict(switch)
    return Followed(proof.fault, Aim(DOWN, 0), proof, took_several_links=proof.shape.takes_several_links)


def as_whole_switch(bench, switch: str) -> Weighing:
    known, whole = bench.evidence.known, bench.verdict(switch).fault
    whole["place"], whole["slot"], whole["port"] = known.places.first[whole["node"]], BY_ALL, NONE
    return weigh(known, whole, bench.rows_near(switch))


def place_kept(bench, first: Followed, best: Weighing, since: int = 0) -> Weighing | None:
    rows = bench.rows_near(bench.site.name_of(first.fault["node"]), since)
    return weigh_in_place(bench.evidence, [first], best, rows, allowance(), bench.now)


@pytest.mark.parametrize("is_mended", [False, True])
def test_a_chip_gives_way_to_one_of_its_links_only_once_the_others_are_spared(bench, is_mended: bool) -> None:
    graph, evidence, node = bench.site.graph, bench.evidence, bench.number[SPINE]
    ports = [port for port in ports_of(graph, node, LOWER) if graph.chip[port] == 0]
    leaves = [bench.site.name_of(graph.peer[port]) for port in ports]
    for leaf in leaves:
        bench.drop(SPINE, 0.01, behind=leaf)
    bench.probe(bench.loopbacks("spine-0-*"))
    chip, first_row, bench.drops = followed(bench, SPINE), evidence.log.end, bench.drops[:1]
    evidence.places.forget(node)
    evidence.history.counted_since[node] = bench.now
    bench.probe(bench.loopbacks("spine-0-*") if is_mended else bench.loopbacks(SPINE, leaves[0]), 11, 12_000)
    link = best_weighing(evidence.known, node, bench.rows_near(SPINE, first_row))
    link = weigh(evidence.known, on_port(evidence.known.places, link.fault, ports[0], ENTERING), link.rows)
    kept = place_kept(bench, chip, link, first_row)
    assert kept is None if is_mended else kept.fault["place"] == chip.fault["place"]


@pytest.mark.parametrize("has_own_loss", [False, True])
def test_what_a_known_bad_link_takes_is_not_put_on_the_link_by_which_it_came_in(bench, has_own_loss: bool) -> None:
    leaf, evidence = "leaf-3-0", bench.evidence
    routes = bench.loopbacks("leaf-*-0")
    bench.drop(leaf, 0.02, behind=TOR, ahead="spine-*" if has_own_loss else SPINE)
    bench.probe([route for route in routes if has_own_loss or TOR not in route or SPINE in route], 1, rate=96_000)
    entering = bench.verdict(leaf).fault
    uplink = port_towards.py_func(bench.site.graph, bench.number[leaf], UPPER, bench.number[SPINE])
    evidence.known.set(bench.number[leaf], on_port(evidence.known.places, entering, uplink, LEAVING))
    assert (bench.verdict(leaf) is Wait.link) != has_own_loss


@pytest.mark.parametrize("behind", ["leaf-3-0", "leaf-*"])
def test_a_far_ends_quiet_fault_does_not_hide_that_its_link_loses_as_much(bench, behind: str) -> None:
    known, leaf = bench.evidence.known, bench.number["leaf-3-1"]
    bench.drop(TOR, 0.05, behind=behind)
    bench.probe(bench.to_hosts(TOR))
    port = port_towards(bench.site.graph, bench.number[TOR], UPPER, bench.number["leaf-3-0"])
    link = on_port(known.places, bench.verdict(TOR).fault, port, ENTERING)
    known.faults["rate"][leaf] = 0.001
    assert Findings(bench.evidence, link, bench.now).may_be_wider == (behind == "leaf-*")


def test_a_link_is_not_named_alone_once_the_mirror_beyond_the_other_has_stopped(bench) -> None:
    """What the ToR drops with its copy is then placed only where it came by the leaf that still copies."""
    bench.probe(bench.to_hosts(TOR) + bench.loopbacks("tor-3-*"), 0.5)
    bench.drop(TOR, 0.05, behind="leaf-*", eats_copy=True)
    bench.missing["leaf-3-1"] = 1
    bench.probe(bench.to_hosts("tor-3-*"), 2)
    event = Events(bench.evidence).of(bench.verdict(TOR), Aim(DOWN, 0), bench.now)
    assert not event.peer or event.may_be_whole_switch


@pytest.mark.parametrize(("probed", "is_named"), [("tor-0-[0-2]", False), ("tor-0-*", True)])
def test_a_leaf_is_not_named_for_losses_on_only_three_of_its_many_links(new_bench, probed: str, is_named: bool):
    """Those ToRs may each have a fault, as when a change is rolled out, and nothing else has been probed."""
    bench, leaf = new_bench(pods=1, tors_per_pod=32), "leaf-0-0"
    bench.drop(leaf, 0.005, behind="tor-*", eats_copy=True)
    bench.probe(bench.loopbacks(leaf, probed), 2, rate=3000)
    known = bench.evidence.known
    fault = on_side(known.places, new_fault(bench.number[leaf], mode=EATEN, rate=0.005), LOWER, ENTERING)
    weighing = weigh(known, fault, bench.rows_near(leaf))
    weighing = weighing._replace(shares=np.ones(len(weighing.rows)))
    assert is_placed(bench.evidence, weighing, bench.now).any() == is_named
