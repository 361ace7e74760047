"""An alert gives a direction, a kind or a place only as far as the probes that bear on it have shown it."""

import numpy as np
import pytest

from hopsight.base.records import AlertEvent, Loss, Part, Wait
from hopsight.cli import display
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.inference import proof
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.topology.graph import DOWN

TOR, LEAF = "tor-1-1", "leaf-1-1"


def said_of(bench, switch: str) -> AlertEvent:
    return Events(bench.evidence).of(bench.verdict(switch), Aim(DOWN, 0), bench.now)


def test_only_damaged_probes_show_the_direction_of_corruption(bench) -> None:
    """Loopbacks that turn at a ToR go both down and up. A few plain losses on the way down do not say on which."""
    bench.drop(TOR, 0.003, behind="leaf-*")
    bench.probe(bench.loopbacks(TOR) * 4 + bench.to_hosts(TOR), 4, rate=8000)
    assert said_of(bench, TOR).direction == "down"
    losses = bench.evidence.log.since(0)["loss"]
    losses["flags"][losses["nic"] < 0] = CORRUPTED
    assert said_of(bench, TOR).direction == "any"


def test_a_probe_that_is_lost_further_on_with_the_copies_between_looks_the_same_and_alerts_say_so(
    new_bench, capsys
) -> None:
    here, further_on = new_bench(), new_bench()
    route = here.loopbacks(LEAF)[0]
    here.drop(LEAF, 1, ahead="spine-*")
    further_on.drop("border-*", 1, behind="spine-*", eats_copy=True)
    own, stray = (bench._trace(route, 1, 1, False, True)[0] for bench in (here, further_on))
    assert not np.array_equal(own, stray)
    stray["seen"] ^= 3 << 2 * (len(route) - 2)  # the spine's copies, on the way home, are lost too
    assert np.array_equal(own, stray)

    here.drops = [here.drops[0]._replace(rate=0.003)]
    here.probe(here.loopbacks("leaf-[01]-*"))
    display.show_evidence(said_of(here, LEAF))
    shown = " ".join(capsys.readouterr().out.split())
    assert "may have been lost further on" in shown and "by kind of probe: " in shown


def test_a_loss_that_ended_unproved_is_not_told_later_at_its_mean_with_a_few_strays(new_bench, monkeypatch) -> None:
    bench, tor = new_bench(searching=True), "tor-1-1"
    trials, proved = bench.watch.trials, []
    trials.count_afresh(Trial(bench.number[tor], Stage.suspect, Aim(DOWN, 0), bench.now), bench.now)
    for seconds, rate, checked in ((0.75, 1.2e-3, None), (2.5, 0, None), (2, 1e-4, proof.check)):
        monkeypatch.setattr("hopsight.localizer.search.trials.check", checked or (lambda *_: Wait.rival))
        bench.drops.clear()
        bench.drop(tor, rate, ahead="host")
        for _ in bench.rounds(seconds):
            bench.send(bench.to_hosts(tor), 120, 25)
            proved += [trial.fault["rate"] for trial in trials.values() if trial.fault is not None]
    assert not proved


@pytest.mark.parametrize(("shape", "direction"), [("random", "across"), ("whole", "any")])
def test_short_outages_are_not_said_to_spare_what_goes_up_just_after_them(bench, shape: str, direction: str) -> None:
    routes = [[*way[:4], LEAF, f"tor-1-{n}", *way[4:]] for way in bench.loopbacks(LEAF) for n in range(4)]
    bench.drop(LEAF, 0.01, behind="tor-*", ahead="tor-*", shape=shape)
    bench.probe(routes, run=4)
    assert said_of(bench, LEAF).direction == direction


def test_the_way_down_is_not_said_to_be_spared_where_its_losses_leave_no_copy_above(bench) -> None:
    spine = "spine-1-0"
    across = [[*way[:3], spine, f"leaf-{n}-1", *way[-2:]] for way in bench.loopbacks(spine) for n in range(4)]
    bench.missing["border-*"] = 0.95
    bench.drop(spine, 0.002, ahead="leaf-*", eats_copy=True)
    bench.probe(across, seconds=3)
    assert said_of(bench, spine).direction != "across"


@pytest.mark.parametrize(("others_lost", "traffic_class"), [(0, "default"), (1, None)])
def test_one_class_is_not_named_while_the_baseline_loses_the_other_too(bench, others_lost, traffic_class) -> None:
    """The marked probes of the other class are all spared, as now and then they are by chance."""
    for _ in bench.rounds(1):
        bench.drops.clear()
        bench.send(bench.to_hosts(TOR), 100, traffic=1)
        bench.drop(TOR, 0.002, ahead="host")
        bench.send(bench.to_hosts(TOR), 100)
        bench.lose_unmarked(bench.to_hosts(TOR), 1)
        bench.lose_unmarked(bench.to_hosts(TOR), others_lost, traffic=1)
    assert said_of(bench, TOR).traffic_class == traffic_class


def test_the_rate_leaves_out_the_probes_from_before_the_fault_began(bench) -> None:
    bench.probe(bench.to_hosts(TOR), 5, rate=8000)
    bench.drop(TOR, 0.01, ahead="host")
    bench.probe(bench.to_hosts(TOR), 1.5, rate=8000)
    assert said_of(bench, TOR).loss.estimate == pytest.approx(0.01, rel=0.3)


def test_replies_that_a_dead_spine_took_are_not_put_on_their_tor_once_it_is_mended(bench) -> None:
    """Some replies lack their leaf's copy, and so are last seen at the ToR."""
    spine, known = "spine-1-0", bench.evidence.known
    sound_ways = [route for route in bench.loopbacks(TOR) if spine not in route]
    bench.probe(bench.loopbacks("tor-*"), 0.5, rate=8000)
    bench.drop(spine, 1, behind="leaf-*", eats_copy=True)
    dead, _ = Events(bench.evidence).read_signature(bench.number[spine], Part(kind="down"))
    known.set(bench.number[spine], dead)
    bench.missing[LEAF] = 0.9
    for _ in bench.rounds(1):
        bench.send(bench.to_hosts(TOR), 25, run=1)
        bench.send(sound_ways, 20)
    bench.missing.clear()
    bench.drops.clear()
    bench.probe(sound_ways, 2, rate=4000)
    assert bench.verdict(TOR) is Wait.rival
    known.set(bench.number[spine], None)
    assert bench.verdict(TOR) is Wait.rival


def test_the_way_up_is_not_said_to_be_spared_by_a_fault_that_took_only_large_loopbacks(bench) -> None:
    """Loopbacks are shorter on their way up, so a fault of the largest packets would spare them there too."""
    routes = [[*way[:4], LEAF, f"tor-1-{n}", *way[4:]] for way in bench.loopbacks(LEAF) for n in range(4)]
    bench.drop(LEAF, 0.01, behind="tor-*", ahead="tor-*")
    bench.probe(routes, run=4, large=True)
    assert said_of(bench, LEAF).direction == "any"


@pytest.mark.parametrize(("lossy", "is_shown"), [("leaf-0-0", False), ("leaf-*", True)])
def test_loss_on_the_way_up_beside_more_east_west_is_shown_only_on_several_links(bench, lossy, is_shown):
    spine, leaves = "spine-0-0", [f"leaf-{pod}-0" for pod in range(4)]
    bench.drop(spine, 0.01, behind="leaf-*", ahead="leaf-*", eats_copy=True)
    bench.drop(spine, 0.008, behind=lossy, ahead="border-*", eats_copy=True)
    crossings = [["border-0", spine, one, spine, other, spine, "border-1"] for one in leaves for other in leaves[:2]]
    bench.probe(crossings + bench.loopbacks("spine-0-1"), seconds=1, rate=12_000)
    assert (said_of(bench, spine).direction == "up") == is_shown


def test_an_east_west_fault_is_not_said_to_go_down_for_what_one_neighbour_eats(bench) -> None:
    routes = [[*way[:4], LEAF, f"tor-1-{n}", *way[4:]] for way in bench.loopbacks(LEAF) for n in range(4)]
    bench.drop(LEAF, 0.004, behind="tor-*", ahead="tor-*")
    bench.probe(routes, 1)
    fault = bench.verdict(LEAF).fault
    bench.drop(TOR, 0.05, behind=LEAF, eats_copy=True)
    bench.probe(routes, 1)
    assert Findings(bench.evidence, fault, bench.now).fields()["direction"] != "down"


def whole_switch(bench, switch: str, rate: float) -> np.void:
    return Events(bench.evidence).read_signature(
        bench.number[switch], Part(kind="loss", loss=Loss.measured(9, 9 / rate))
    )[0]


def test_what_a_neighbours_mended_fault_lost_gives_no_detail(bench) -> None:
    """That fault took large probes on their way to the switch, and left the same copies as the switch's own does."""
    spine, known = "spine-1-0", bench.evidence.known
    bench.drop(LEAF, 0.0035, behind=spine, large_only=True, eats_copy=True)
    known.set(bench.number[spine], whole_switch(bench, spine, 0.0035))
    for seconds in (4, 1):
        for _ in bench.rounds(seconds):
            for large in (False, True):
                bench.send(bench.loopbacks(LEAF), 200, large=large)
        bench.drops.clear()
        known.set(bench.number[spine], None)
    fault = whole_switch(bench, LEAF, 0.001)
    fault["mode"] = EATEN
    assert not Findings(bench.evidence, fault, bench.now).of["size"].shown


@pytest.mark.parametrize("is_own", [False, True])
def test_loss_beyond_a_missing_copy_does_not_belie_a_direction_that_loopbacks_bear_out(bench, is_own: bool) -> None:
    border = "border-0"
    bench.drop(border, 0.001, ahead="prober-*")
    bench.drop(border, 0.002 * is_own, behind="prober-*")
    bench.drop("leaf-2-*", 1, behind="spine-*", eats_copy=True)
    bench.missing["spine-*"] = 0.1
    for _ in bench.rounds(2):
        bench.send(bench.loopbacks(border, "leaf-[01]-*"), 100)
        bench.send(bench.to_hosts(border), 1000, run=1)
    findings = Findings(bench.evidence, whole_switch(bench, border, 0.001), bench.now)
    assert findings.belies(Part(kind="loss", direction="up")) == is_own


def test_a_fault_that_was_proved_east_west_is_not_said_to_go_up_for_what_neighbours_lost_before(bench) -> None:
    spine, leaves = "spine-0-0", [f"leaf-{pod}-0" for pod in range(4)]
    crossings = [["border-0", spine, one, spine, other, spine, "border-1"] for one in leaves for other in leaves[:2]]
    bench.drop(spine, 0.002, behind="leaf-*", ahead="leaf-*", eats_copy=True)
    bench.drop(spine, 0.002, behind="leaf-[01]-0", ahead="border-*", eats_copy=True)
    bench.probe(crossings + bench.loopbacks("spine-0-1"), seconds=2)
    first_row, bench.drops = bench.evidence.log.end, bench.drops[:1]
    bench.evidence.places.forget(bench.number[spine])
    bench.probe(crossings + bench.loopbacks("spine-0-1"), seconds=1)
    event = Events(bench.evidence).of(bench.verdict(spine, since=first_row), Aim(DOWN, 0), bench.now)
    assert event.direction != "up"


def test_small_probes_that_came_only_as_a_fault_ended_were_not_spared(bench) -> None:
    routes = bench.loopbacks(LEAF)
    bench.drop(LEAF, 0.05, ahead="tor-*")
    bench.probe(routes, 2, rate=2000, large=True)
    for _ in bench.rounds(0.125):
        bench.send(routes, 20, large=True)
        bench.drops.clear()
        bench.send(routes, 160)
    for _ in bench.rounds(0.5):
        bench.send(routes, 20, large=True)
        bench.send(routes, 20)
    size = Findings(bench.evidence, whole_switch(bench, LEAF, 0.05), bench.now).of["size"]
    assert not size.shown


def test_loss_on_the_way_up_that_lacks_the_copies_since_the_way_down_does_not_belie_its_direction(bench) -> None:
    bench.drop(LEAF, 0.05, ahead="spine-*", eats_copy=True)
    bench.probe(bench.loopbacks(LEAF), 2, rate=4000)
    bench.missing |= {LEAF: 1, "tor-1-*": 1}
    bench.probe(bench.loopbacks(LEAF), 1, rate=4000)
    fault = whole_switch(bench, LEAF, 0.05)
    fault["mode"] = EATEN
    assert not Findings(bench.evidence, fault, bench.now).belies(Part(kind="loss", direction="up"))


@pytest.mark.parametrize("is_own", [False, True])
def test_what_a_faulty_switch_beyond_it_eats_does_not_belie_a_links_direction(bench, is_own: bool) -> None:
    spine, known = "spine-1-0", bench.evidence.known
    bench.drop(spine, 0.004, ahead="border-0")
    bench.probe(bench.loopbacks("spine-1-*"))
    link, eating = bench.verdict(spine).fault, whole_switch(bench, LEAF, 0.004)
    eating["mode"] = EATEN
    known.set(bench.number[LEAF], eating)
    bench.drop(LEAF, 0.004, behind=spine, eats_copy=True)
    bench.drop(spine, 0.002 * is_own, behind="border-0")
    bench.probe(bench.loopbacks("spine-1-*"), 4)
    assert Findings(bench.evidence, link, bench.now).belies(Part(kind="loss", direction="up")) == is_own
