"""An alert says no more of a fault than its probes showed, and lists none that sound gear may have dropped."""

import numpy as np
import pytest

from hopsight.analyzer import evidence as summaries
from hopsight.base.records import AlertEvent
from hopsight.cluster.messages import CORRUPTED
from hopsight.localizer.alerts.alerting import DOWN_S
from hopsight.localizer.alerts.events import Events
from hopsight.localizer.evidence.known import on_port
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import HOST
from hopsight.localizer.evidence.places import BY_SIDE, ENTERING, LEAVING, SIDE
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.experiment.findings import Findings
from hopsight.localizer.inference.proof import Proof
from hopsight.localizer.search.trial import Aim
from hopsight.localizer.tuning import RECENT_S
from hopsight.plan.rounds import Plan
from hopsight.topology.graph import DOWN, LOWER, NONE, UPPER, ports_of

SEEDS = range(20)


def said_of(bench, switch: str) -> AlertEvent:
    proof = bench.verdict(switch)
    assert isinstance(proof, Proof)
    return Events(bench.evidence).of(proof, Aim(DOWN, 0), bench.now)


def port_to(bench, switch: str, peer: str) -> int:
    graph = bench.site.graph
    return next(port for port in ports_of(graph, bench.number[switch]) if graph.peer[port] == bench.number[peer])


def test_one_class_or_size_is_not_named_because_a_few_other_probes_happened_to_get_through(new_bench) -> None:
    for seed in SEEDS:
        bench = new_bench(seed=seed)
        bench.drop("tor-1-1", 0.002, ahead="host")
        for _ in bench.rounds(1):
            bench.send(bench.to_hosts("tor-1-1"), 100, large=True)
            bench.send(bench.to_hosts("tor-1-1"), 8, large=True, traffic=1)
            bench.send(bench.to_hosts("tor-1-1"), 8)
        event = said_of(bench, "tor-1-1")
        assert (event.traffic_class, event.large_packets) == (None, False), seed


def test_a_class_or_size_is_not_named_because_the_others_got_through_before_the_fault_began(bench) -> None:
    routes = bench.to_hosts("tor-1-1")
    for _ in bench.rounds(1):
        bench.send(routes, 100, large=True, traffic=1)
        bench.send(routes, 100)
    bench.drop("tor-1-1", 0.002, ahead="host")
    bench.probe(routes, 1, large=True)
    event = said_of(bench, "tor-1-1")
    assert (event.traffic_class, event.large_packets) == (None, False)


@pytest.mark.parametrize("large_runs", [10, 100])
def test_the_rate_of_bit_errors_is_that_of_large_packets_however_many_small_ones_were_sent(bench, large_runs) -> None:
    bench.drop("tor-1-1", 0.05, ahead="host", large_only=True)
    bench.drop("tor-1-1", 0.005, ahead="host")
    for _ in bench.rounds(1):
        bench.send(bench.to_hosts("tor-1-1"), large_runs, large=True)
        bench.send(bench.to_hosts("tor-1-1"), 400)
    assert said_of(bench, "tor-1-1").loss.estimate == pytest.approx(0.055, rel=0.5)


def test_loopbacks_that_turn_back_at_a_switch_show_no_direction(bench) -> None:
    """Such loopbacks come down to the switch and go up from it, so loss either way would take them."""
    bench.drop("tor-1-1", 0.005, behind="leaf-*")
    bench.probe(bench.loopbacks("tor-1-*"), 2)
    assert said_of(bench, "tor-1-1").direction == "any"
    bench.probe(bench.to_hosts("tor-1-*"), 2)
    assert said_of(bench, "tor-1-1").direction == "down"


@pytest.mark.parametrize("seed", range(3))
def test_small_probes_of_another_class_show_neither_the_class_nor_the_size(new_bench, seed: int) -> None:
    bench = new_bench(seed=seed)
    bench.drop("tor-1-1", 0.004, ahead="host", large_only=True)
    for _ in bench.rounds(1):
        bench.send(bench.to_hosts("tor-1-1"), 100, large=True, traffic=1)
        bench.send(bench.to_hosts("tor-1-1"), 100)
    event = said_of(bench, "tor-1-1")
    assert (event.traffic_class, event.large_packets) == (None, False)


def test_large_packets_are_named_once_many_small_ones_have_got_through(bench) -> None:
    bench.drop("tor-1-1", 0.002, ahead="host", large_only=True)
    for _ in bench.rounds(1):
        for large in (False, True):
            bench.send(bench.to_hosts("tor-1-1"), 100, large=large)
    assert said_of(bench, "tor-1-1").large_packets


def test_loopbacks_that_a_policer_may_have_taken_are_not_listed_while_there_are_other_probes(bench) -> None:
    tor = bench.number["tor-1-1"]
    bench.drop("tor-1-1", 0.02, behind="leaf-*", ahead="leaf-*", shape="whole")  # its policer of IP-in-IP
    bench.evidence.policers.limits[LOOPBACKS, tor], bench.evidence.policers.policed_at[LOOPBACKS, tor] = 3000, bench.now
    bench.probe(bench.loopbacks("tor-1-1"), 0.5, 6000)
    bench.drop("tor-1-1", 0.05, behind="host", shape="whole")
    for _ in bench.rounds(1):
        bench.send(bench.loopbacks("tor-1-1"), 100)
        bench.send(bench.to_hosts("tor-1-1"), 100)
        bench.send(bench.loopbacks("tor-1-2"), 100)
    assert {probe.leg for probe in said_of(bench, "tor-1-1").evidence} == {"reply"}


@pytest.mark.parametrize(("dying", "kind"), [(0.5, "loss"), (1, "blackhole")])
def test_outages_whose_rate_is_understated_are_no_black_hole(bench, monkeypatch, dying: float, kind: str) -> None:
    """The trial's count began before the fault did. Half of the flows that an outage took get through when repeated."""
    routes, trace = bench.to_hosts("tor-1-1"), bench._trace
    bench.probe(routes, 1.5)
    bench.drop("tor-1-1", 0.5, behind="leaf-*", shape="whole", eats_copy=True)
    for _ in bench.rounds(0.875):
        bench.send(bench.to_hosts("tor-1-1") + bench.loopbacks("tor-1-1"), 100, 2)
        bench.send(bench.loopbacks("tor-1-2"), 100, 2)
    bench.drops = [bench.drops[0]._replace(rate=dying)]
    monkeypatch.setattr(bench, "_trace", lambda *route_and_more: trace(*route_and_more[:-1], True))
    bench.lose_unmarked(routes, 200)
    assert said_of(bench, "tor-1-1").kind == kind


def test_a_lossy_switch_is_not_called_down_between_two_rounds_of_the_census(bench) -> None:
    """Only the census's small probes still get through it, and news of those is up to two rounds old."""
    bench.probe(bench.to_hosts("tor-1-*") + bench.loopbacks("tor-1-*"), 1)
    bench.drop("tor-1-1", 1, behind="leaf-*", eats_copy=True, large_only=True)
    bench.probe(bench.to_hosts("tor-1-*") + bench.loopbacks("tor-1-*"), 4, run=2, large=True)
    proof, events, kinds = bench.verdict("tor-1-1"), Events(bench.evidence), []
    for rounds in (2.5, 3.5):
        bench.evidence.mirrors.passed_at[bench.number["tor-1-1"]] = proof.lost_at - rounds * RECENT_S
        kinds.append(events.of(proof, Aim(DOWN, 0), bench.now, DOWN_S).kind)
    assert kinds == ["loss", "down"]


@pytest.mark.parametrize(("lost_going_up", "is_across"), [(0, True), (0.002, False)])
def test_across_is_not_said_of_a_switch_that_also_loses_on_the_way_up(bench, lost_going_up, is_across: bool) -> None:
    """That holds whatever the fit supposed."""
    leaf, tors = bench.number["leaf-1-1"], [f"tor-1-{number}" for number in range(4)]
    routes = [[*way[:4], "leaf-1-1", tor, *way[4:]] for way in bench.loopbacks("leaf-1-1") for tor in tors]
    bench.drop("leaf-1-1", 0.004, behind="tor-*", ahead="tor-*")
    bench.drop("leaf-1-1", lost_going_up, behind="tor-*", ahead="spine-*")
    bench.probe(routes)
    rows = bench.rows_near("leaf-1-1")
    weighing = best_weighing(bench.evidence.known, leaf, rows[rows["seen_at"] == 5])
    assert (Findings(bench.evidence, weighing.fault, bench.now).fields()["direction"] == "across") == is_across


def test_a_switch_that_was_shown_to_pass_small_packets_is_not_first_alerted_as_down(bench) -> None:
    routes = bench.to_hosts("tor-1-*") + bench.loopbacks("tor-1-*")
    bench.drop("tor-1-1", 1, behind="leaf-*", eats_copy=True, large_only=True)
    for _ in bench.rounds(4):
        bench.send(routes, 300, 2)
        bench.send(routes, 1500, 2, large=True)
    bench.evidence.mirrors.passed_at[bench.number["tor-1-1"]] -= 2 * RECENT_S  # the census is told late
    bench.evidence.links.table["passed_at"] -= 2 * RECENT_S
    event = said_of(bench, "tor-1-1")
    assert event.large_packets and event.kind != "down"


@pytest.mark.parametrize(("limit", "direction"), [(float("inf"), "up"), (10_000, "any")])
def test_lone_replies_below_a_policed_mirror_show_no_direction(bench, limit: float, direction: str) -> None:
    """A spine may have eaten those, while the ToR loses the loopbacks on their way in."""
    bench.drop("tor-1-1", 0.003, ahead="leaf-*")
    for _ in bench.rounds(2):
        bench.send(bench.loopbacks("tor-1-*"), 200)
        bench.send(bench.to_hosts("tor-1-1"), 600, 1)
    bench.evidence.policers.limits[COPIES, bench.number["leaf-1-0"]] = limit
    assert said_of(bench, "tor-1-1").direction == direction


def test_east_west_probes_alone_show_no_direction_on_a_link(bench) -> None:
    ways = bench.loopbacks("tor-1-1", "leaf-1-1")
    across = [[*way[:4], "leaf-1-1", tor, *way[4:]] for way in ways for tor in ("tor-1-1", "tor-1-2")]
    bench.drop("leaf-1-1", 0.01, behind="tor-1-1", ahead="tor-*")
    bench.probe(across + bench.loopbacks("tor-1-*"))
    fitted = best_weighing(bench.evidence.known, bench.number["leaf-1-1"], bench.rows_near("leaf-1-1")).fault
    link = on_port(bench.evidence.known.places, fitted, port_to(bench, "leaf-1-1", "tor-1-1"), ENTERING)
    assert Findings(bench.evidence, link, bench.now).fields()["direction"] == "any"
    bench.drop("leaf-1-1", 0.01, behind="tor-1-1", ahead="spine-*")
    bench.probe(ways)
    assert Findings(bench.evidence, link, bench.now).fields()["direction"] == "up"


def test_a_tor_that_drops_all_on_and_off_is_not_told_by_a_few_stray_replies(bench) -> None:
    """The ToR's links seem dead for now, as they do where a switch ends no IP-in-IP. But loopbacks have just passed."""
    tor = "tor-1-1"
    bench.drop(tor, 0.1, behind="leaf-*", ahead="leaf-*")
    bench.probe(bench.loopbacks("tor-1-*"))
    proof = bench.verdict(tor)
    bench.drop(tor, 0.001, behind="host")
    bench.probe(bench.to_hosts(tor), 1)
    proof.rows["is_on_dead_link"] = True
    bench.evidence.links.table["state"][ports_of(bench.site.graph, bench.number[tor], UPPER)] = State.dead
    event = Events(bench.evidence).of(proof, Aim(DOWN, 0), bench.now)
    assert event.loss.estimate > 0.05 and {probe.leg for probe in event.evidence} == {"probe"}


@pytest.mark.parametrize("is_going_up", [False, True])
def test_loopbacks_that_go_down_a_link_and_back_up_it_show_no_direction(bench, is_going_up: bool) -> None:
    """A ToR that drops them as they come in leaves the same copies as a leaf that eats them on their way back."""
    bench.drop("tor-1-1", 0.01, **{"ahead" if is_going_up else "behind": "leaf-1-0"})
    bench.probe(bench.loopbacks("tor-1-*"))
    proof = bench.verdict("leaf-1-0")
    assert proof.fault["port"] != NONE and said_of(bench, "leaf-1-0").direction == "any"
    if is_going_up:
        ways = bench.loopbacks("tor-1-1")
        bench.probe([[*down[:4], *up[4:]] for down in ways for up in ways], 1, 8000)
        assert said_of(bench, "leaf-1-0").direction == "up"


def test_loopbacks_that_the_lower_switch_eats_as_they_leave_it_show_no_direction(bench) -> None:
    """The switch takes the copy of their way in too, so the loopbacks are last seen on their way down."""
    bench.drop("tor-1-1", 0.01, ahead="leaf-1-0", eats_copy=True)
    bench.probe(bench.loopbacks("tor-1-*"))
    event = said_of(bench, "leaf-1-0")
    assert (event.peer, event.direction) == ("tor-1-1", "any")


def test_a_loud_black_hole_is_one_though_most_of_the_repeats_are_of_other_losses(bench, monkeypatch) -> None:
    """A black hole takes routed runs whole and loopbacks one by one, as no outage does."""
    routes, trace = bench.to_hosts("tor-1-1"), bench._trace
    for _ in bench.rounds(1):
        bench.drops.clear()
        bench.drop("tor-1-1", 0.06, behind="leaf-*")
        bench.send(bench.loopbacks("tor-1-*"), 100)
        bench.drops = [bench.drops[0]._replace(shape="whole")]
        bench.send(routes, 100)
    bench.drops = [bench.drops[0]._replace(rate=0.5)]
    monkeypatch.setattr(bench, "_trace", lambda *route_and_more: trace(*route_and_more[:-1], True))
    bench.lose_unmarked(routes, 200)
    assert said_of(bench, "tor-1-1").kind == "blackhole"
    bench.drops.clear()
    for _ in bench.rounds(0.25):
        bench.lose_unmarked(routes, 500)
    assert said_of(bench, "tor-1-1").kind == "blackhole"


def test_a_drop_inside_a_switch_is_proved_for_its_link_while_the_far_end_has_no_other_probes(bench) -> None:
    """The switch's egress copies are missing, so the far end cannot have lost those probes. A few others lie between
    the two."""
    ways = bench.loopbacks("spine-0-0")
    bench.drop("spine-0-0", 0.004, ahead="leaf-1-0")
    bench.probe(ways, 1)
    bench.drops = [bench.drops[0]._replace(switch="leaf-1-0", behind="spine-0-0", ahead="*", eats_copy=True)]
    bench.probe(ways, 0.125)
    proof = bench.verdict("spine-0-0")
    assert isinstance(proof, Proof) and proof.fault["port"] != NONE


def test_the_rate_leaves_out_the_losses_that_are_as_likely_the_hosts(bench) -> None:
    """Two in three of the losses are made such, as when hosts drop probes under a mirror with gaps."""
    bench.drop("tor-1-1", 0.004, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts("tor-1-*"), 4)
    fault, logged = bench.verdict("tor-1-1").fault, bench.evidence.log.since(0)
    for number in range(len(logged)):
        if number % 3:
            logged["path"]["weights"][number, logged["seen_at"][number] + 1, HOST] = 1
    assert Findings(bench.evidence, fault, bench.now).rate.loss.estimate == pytest.approx(fault["rate"] / 3, rel=0.2)


def test_late_news_of_old_probes_does_not_make_a_switch_seem_silent(bench) -> None:
    """A round is looked at again when its slow hosts answer, seconds after later rounds were told of."""
    bench.probe(bench.to_hosts("tor-1-1"), 0.25)
    passed_at, bench.waits_s = bench.evidence.mirrors.passed_at[bench.number["tor-1-1"]], 4.0
    bench.send(bench.to_hosts("tor-1-1"), 10)
    bench.watch.read("analyzer-0", bench._waiting.pop()[1], bench.now)
    assert bench.evidence.mirrors.passed_at[bench.number["tor-1-1"]] == passed_at


def test_stray_losses_from_before_a_fault_are_not_listed_where_it_has_plenty_of_its_own(bench) -> None:
    routes = bench.to_hosts("tor-1-1")
    bench.drop("tor-1-1", 1e-4, behind="leaf-*")
    bench.probe(routes, 1)
    bench.drops.clear()
    bench.probe(routes, 0.5)
    began_at = bench.now
    bench.drop("tor-1-1", 0.002, behind="leaf-*")
    bench.probe(routes, 1)
    assert (bench.verdict("tor-1-1").rows["at"] > began_at).all()


def test_damaged_probes_that_were_lost_further_on_give_way_to_those_that_came_home(bench) -> None:
    """Were a dead ToR to take most of them, the alert's reader would be sent there."""
    bench.drop("spine-0-0", 0.005, behind="border-*")
    bench.probe(bench.loopbacks("spine-0-*"), 2)
    losses = bench.evidence.log.since(0)["loss"]
    losses["flags"], losses["first_lost_after"] = CORRUPTED, 4
    losses["first_lost_after"][-12:] = 2 * losses["hops"][-12:]
    listed = {int(probe.probe_id) for probe in said_of(bench, "spine-0-0").evidence}
    assert len(listed) > 2 and listed <= {*losses["probe_id"][-12:].tolist()}


def test_a_tor_whose_rack_goes_on_answering_is_not_down_though_its_copies_are_late(bench) -> None:
    bench.drop("tor-1-1", 1, behind="leaf-*", eats_copy=True)
    bench.probe(bench.to_hosts("tor-1-*") + bench.loopbacks("tor-1-*"), 4, run=2, large=True)
    assert said_of(bench, "tor-1-1").kind == "down"
    bench.report_unmarked(bench.unmarked(0), np.full((16, bench.site.classes, 2), 1000.0), answering=0.7)
    kind = Events(bench.evidence).kind(bench.verdict("tor-1-1"), bench.now - DOWN_S, bench.now)
    assert kind != "down"


@pytest.mark.parametrize(("kind", "direction"), [("loss", "across"), ("blackhole", "any")])
def test_loopbacks_that_survived_one_crossing_do_not_show_that_a_black_hole_spares_the_next(bench, kind, direction):
    tors = [f"tor-1-{number}" for number in range(4)]
    bench.drop("leaf-1-1", 0.004, behind="tor-*", ahead="tor-*")
    bench.probe([[*way[:4], "leaf-1-1", tor, *way[4:]] for way in bench.loopbacks("leaf-1-1") for tor in tors])
    bench.evidence.flows.is_black_hole = lambda *_: kind == "blackhole"
    bench.evidence.flows.count_afresh(bench.number["leaf-1-1"], bench.now)
    event = said_of(bench, "leaf-1-1")
    assert (event.kind, event.direction) == (kind, direction)


def test_a_black_holes_rate_is_not_thinned_by_loopbacks_that_it_does_not_meet(bench) -> None:
    """The black hole takes routed runs. A policer has cut a few long runs of loopbacks, which have more probes than
    those."""
    bench.drop("tor-1-1", 0.002, behind="leaf-*", ahead="host", shape="whole")
    for turn, _ in enumerate(bench.rounds(2)):
        bench.send(bench.to_hosts("tor-1-1"), 600, 2)
        bench.send(bench.loopbacks("tor-1-1"), 1200, 2)
        bench.drop("tor-1-1", 1, behind="leaf-*", shape="tail")
        bench.send(bench.loopbacks("tor-1-1"), 1) if turn % 4 == 1 else None
        bench.drops.pop()
    fault = best_weighing(bench.evidence.known, bench.number["tor-1-1"], bench.rows_near("tor-1-1")).fault
    assert fault["rate"] == pytest.approx(0.002, rel=0.4)


@pytest.mark.parametrize(("small_loss", "is_belied"), [(0.2, True), (0.01, False)])
def test_large_packets_are_taken_back_if_small_ones_are_lost_as_often_though_fewer_are_sent(
    bench, small_loss: float, is_belied: bool
) -> None:
    routes = bench.to_hosts("tor-1-1")
    for _ in bench.rounds(2):
        for large, loss in [(True, 0.2)] * 4 + [(False, small_loss)]:
            bench.drops.clear()
            bench.drop("tor-1-1", loss, behind="leaf-*")
            bench.send(routes, 5, 2, large=large)
    said = said_of(bench, "tor-1-1").model_copy(update={"large_packets": True})
    assert Findings(bench.evidence, bench.verdict("tor-1-1").fault, bench.now).belies(said) == is_belied


def test_a_few_losses_to_background_on_the_way_down_give_an_east_west_fault_no_direction(bench) -> None:
    routes = [[*way[:4], "leaf-1-1", f"tor-1-{n}", *way[4:]] for way in bench.loopbacks("leaf-1-1") for n in range(4)]
    bench.drop("leaf-1-1", 0.002, behind="tor-*", ahead="tor-*")
    bench.drop("leaf-1-1", 1.5e-4, behind="spine-*")
    bench.probe(routes)
    assert (bench.evidence.log.since(0)["seen_at"] == 3).sum() >= 2
    fault = best_weighing(bench.evidence.known, bench.number["leaf-1-1"], bench.rows_near("leaf-1-1")).fault
    fault["slot"], fault["place"] = BY_SIDE + LEAVING, bench.evidence.places.first[fault["node"]] + SIDE + 2 + LOWER
    assert Findings(bench.evidence, fault, bench.now).fields()["direction"] != "down"
    bench.drop("leaf-1-1", 0.002, behind="spine-*")
    bench.probe(routes)
    assert Findings(bench.evidence, fault, bench.now).fields()["direction"] == "down"


def test_small_probes_that_were_lost_and_got_no_row_do_not_count_as_spared(bench, monkeypatch) -> None:
    """Of a round's losses at one place the analyzers keep four, evenly spaced. The small runs come before the first."""
    plan_of, thin = Plan.of, summaries._thin

    def with_small_runs(prober: int, rows: list[tuple]) -> Plan:
        plan = plan_of(prober, rows)
        plan.segments["large"][0] = False
        return plan

    monkeypatch.setattr(Plan, "of", with_small_runs)
    monkeypatch.setattr(
        summaries, "_thin", lambda losses, steps, late: thin(losses, (steps + 1) * losses["large"], late)
    )
    bench.drop("tor-1-1", 0.89, behind="leaf-*")
    bench.probe(2 * bench.to_hosts("tor-1-1"), 2, 8000, run=2, large=True)
    assert not said_of(bench, "tor-1-1").large_packets
