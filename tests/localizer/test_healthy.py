"""What `healthy` takes. Each test is a timeline of what one prober and one analyzer report: see conftest.py."""

import math
import re
from random import Random

import numpy as np
import pytest

from hopsight.base.config import Promise
from hopsight.base.records import Reason
from hopsight.cluster.messages import LARGE
from hopsight.localizer.evidence.known import ANY, FAULT
from hopsight.localizer.evidence.losses import EATEN
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import HEALTHY_ODDS, RECENT_S, SILENT_S, WINDOW_S
from hopsight.localizer.watch import Watch
from hopsight.plan.rounds import SWITCHES, Avoided, Plan
from hopsight.plan.site import Site
from hopsight.prober.baseline import BaselinePlanner
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, NONE, UP
from hopsight.wire.probe import IP_BYTES, MTU

LEAF, SPINE, TOR = "leaf-0-0", "spine-0-0", "tor-0-0"
ROUND_S, PROMISED = 0.125, 0.001


class Timeline:
    def __init__(self, bench, headroom: float = 2.0) -> None:
        """`looped` and `routed` are the unmarked probes a second, as for `Bench.report_unmarked`."""
        fabric, self.bench, needed = bench.site.fabric, bench, bench.site.rates.needed
        self.looped, self.routed = bench.unmarked(0), np.zeros((len(fabric) - fabric.first_tor, bench.site.classes, 2))
        self.looped[: fabric.first_tor, [BOUNCE, ACROSS], :, LARGE] = headroom * needed
        self.looped[fabric.first_tor :, BOUNCE, :, LARGE] = self.routed[..., LARGE] = headroom * needed
        self._owed = 0.0

    def run(self, seconds: float, switch: str = TOR, heard: bool = True, lost: tuple = (0, []), **said) -> list[Reason]:
        """The switch's reason every half second. `lost` is how many unmarked probes a second are, and their routes."""
        reasons = []
        for _ in range(round(seconds / RECENT_S)):
            for _ in self.bench.rounds(RECENT_S):
                if heard:
                    self.bench.report_unmarked(self.looped, self.routed)
                    self.bench.send(self.bench.loopbacks(switch), 8, 2)  # these test its mirror
                whole, self._owed = divmod(self._owed + lost[0] * ROUND_S, 1)
                self.bench.lose_unmarked(lost[1], int(whole), large=True)
            reasons.append(self.bench.reason(switch, **said))
        return reasons


def first_healthy_s(reasons: list[Reason]) -> float:
    first = reasons.index(Reason.watched)
    assert {*reasons[first:]} == {Reason.watched}
    return (first + 1) * RECENT_S


def is_cleared(bench, switch: str) -> bool:
    """Whether the check clears the switch, whatever else its coverage takes."""
    return bool(bench.watch.bounds.is_bounded(bench.watch.bounds.odds()[0])[bench.number[switch]])


# Enough probes


@pytest.mark.parametrize(("headroom", "earned_s"), [(4.1, 3), (2.1, 5), (1.1, 8.5)])
@pytest.mark.parametrize("switch", [SPINE, TOR])
def test_after_a_start_healthy_takes_the_probes_that_the_promise_needs(bench, switch, headroom, earned_s):
    first_s, rate = first_healthy_s(Timeline(bench, headroom).run(15, switch)), headroom * bench.site.rates.needed
    assert max(SILENT_S, HEALTHY_ODDS / (PROMISED * rate)) <= first_s <= earned_s


@pytest.mark.parametrize("idle_s", [0.125, 0.375, 1.125, 4.25, 4.375])
@pytest.mark.parametrize("switch", [SPINE, TOR])
def test_the_three_seconds_are_counted_from_the_first_probe(bench, switch, idle_s):
    """Until the first probe the mirrors copy what is left of earlier ones, and there is a view every half second."""
    timeline, first_probe_at = Timeline(bench, 20), bench.now + idle_s
    while bench.now + ROUND_S < first_probe_at + SILENT_S:
        for _ in bench.rounds(ROUND_S):
            bench.send(bench.loopbacks(switch), 8, 2)
            if bench.now > first_probe_at:
                bench.report_unmarked(timeline.looped, timeline.routed)
        if bench.now % RECENT_S == 0:
            assert bench.reason(switch) != Reason.watched
    assert timeline.run(1, switch)[-1] == Reason.watched


@pytest.mark.parametrize("switch", [SPINE, TOR])
def test_too_few_probes_never_add_up_to_healthy(bench, switch):
    timeline = Timeline(bench, HEALTHY_ODDS / (PROMISED * WINDOW_S) / bench.site.rates.needed)
    assert {*timeline.run(25, switch)[2:]} == {Reason.too_few_probes}


@pytest.mark.parametrize(
    ("switch", "way", "traffic"),
    [(SPINE, ACROSS, 0), (SPINE, BOUNCE, 0), (SPINE, ACROSS, 1), (TOR, BOUNCE, 1), (TOR, DOWN, 0), (TOR, DOWN, 1)],
)
@pytest.mark.parametrize("small_instead", [False, True], ids=["no probes", "only small probes"])
def test_one_way_class_or_size_that_is_not_probed_keeps_it_partial(bench, switch, way, traffic, small_instead):
    timeline, node = Timeline(bench, 10), bench.number[switch]
    rates = timeline.routed[node - bench.site.fabric.first_tor] if way == DOWN else timeline.looped[node, way]
    rates[traffic] = 100_000 * small_instead, 0
    assert timeline.run(10, switch)[-1] == Reason.too_few_probes
    assert bench.reason("spine-1-1") == bench.reason("tor-1-1") == Reason.watched


@pytest.mark.parametrize(("way", "is_enough"), [(DOWN, False), (UP, False), (BOUNCE, True)])
def test_a_switchs_ports_towards_the_probers_are_tested_both_in_and_out(bench, way, is_enough):
    timeline = Timeline(bench, 4)
    timeline.looped[bench.number[SPINE], BOUNCE], timeline.looped[bench.number[SPINE], way] = 0, 10_000
    assert (timeline.run(5, SPINE)[-1] == Reason.watched) == is_enough


@pytest.mark.parametrize(("run", "is_enough"), [(1, True), (24, False)])
@pytest.mark.parametrize("way", [DOWN, UP, BOUNCE])
def test_a_marked_run_counts_as_one_probe_since_an_outage_takes_it_whole(bench, way, run, is_enough):
    """Each time, only that way is left to the marked probes. Replies are small, and so test the way up."""
    timeline, routes = Timeline(bench, 4), bench.loopbacks(TOR) if way == BOUNCE else bench.to_hosts(TOR)
    if way == BOUNCE:
        timeline.looped[bench.number[TOR], BOUNCE, 0] = 0
    else:
        timeline.routed[0, 0] = 5000 * (way == DOWN), 0
        timeline.looped[bench.number[TOR], DOWN, 0, LARGE] = 5000 * (way == UP)
    for _ in bench.rounds(4):
        bench.report_unmarked(timeline.looped, timeline.routed)
        bench.send(routes, 480 // run, run, large=True)
    assert is_cleared(bench, TOR) == is_enough


# Loss


@pytest.mark.parametrize("headroom", [1.1, 4, 20])
@pytest.mark.parametrize("switch", [SPINE, TOR])
def test_loss_at_the_promises_rate_ends_healthy_within_the_promises_time(bench, switch, headroom):
    timeline = Timeline(bench, headroom)
    assert timeline.run(10, switch)[-1] == Reason.watched
    routes = bench.to_hosts(TOR) if switch == TOR else bench.loopbacks(SPINE)
    reasons = timeline.run(15, switch, lost=(PROMISED * headroom * bench.site.rates.needed, routes))
    assert Reason.watched not in reasons[round(WINDOW_S / RECENT_S) :]


def test_background_loss_does_not(bench):
    timeline = Timeline(bench, 20)
    assert first_healthy_s(timeline.run(20, lost=(2e-5 * 20 * bench.site.rates.needed, bench.to_hosts(TOR)))) <= 3


def whole_switch(bench, switch: str, rate: float) -> np.void:
    fault, node = np.zeros(1, FAULT)[0], bench.number[switch]
    fault["node"], fault["place"], fault["rate"] = node, bench.evidence.places.first[node], rate
    fault["port"], fault["traffic"] = NONE, ANY
    return fault


@pytest.mark.parametrize(("known", "is_healthy"), [(None, False), (LEAF, True), ("leaf-0-1", False)])
def test_loss_counts_against_every_switch_on_its_path_unless_a_known_fault_there_explains_it(bench, known, is_healthy):
    timeline = Timeline(bench, 4)
    if known:
        bench.evidence.known.set(bench.number[known], whole_switch(bench, known, 0.01))
    lost = 0.01 * 2 * bench.site.rates.needed, bench.to_hosts(LEAF, TOR)
    assert (timeline.run(10, lost=lost)[-1] == Reason.watched) == is_healthy


def test_a_known_fault_does_not_explain_more_than_it_loses(bench):
    """The leaf loses 0.1% of half the ToR's probes, and the ToR itself 0.1% of all."""
    timeline, rate = Timeline(bench, 4), 4 * bench.site.rates.needed
    bench.evidence.known.set(bench.number[LEAF], whole_switch(bench, LEAF, PROMISED))
    routes = bench.to_hosts(TOR) + bench.to_hosts(LEAF, TOR)
    assert Reason.watched not in timeline.run(20, lost=(1.5 * PROMISED * rate, routes))[round(WINDOW_S / RECENT_S) :]


@pytest.mark.parametrize("goes_on", [True, False])
def test_a_known_fault_explains_losses_only_while_it_is_seen_to_go_on(bench, goes_on: bool):
    """If the known fault has ended, the ToR has lost those probes."""
    timeline, leaf, reasons = Timeline(bench, 2), bench.number[LEAF], []
    timeline.run(10)
    bench.evidence.known.set(leaf, fault := whole_switch(bench, LEAF, 0.008))
    bench.watch.trials[leaf] = trial = Trial(
        leaf, Stage.followed, Aim(DOWN, 0), bench.now, faults=[Followed(fault, Aim(DOWN, 0))], lost_at=bench.now
    )
    for _ in range(12):
        trial.lost_at = bench.now if goes_on else trial.lost_at
        reasons += timeline.run(RECENT_S, lost=(PROMISED * 2 * bench.site.rates.needed, bench.to_hosts(LEAF, TOR)))
    assert (reasons[-1] == Reason.watched) == goes_on


def test_a_known_fault_does_not_explain_a_far_louder_loss_on_its_own_paths(bench):
    timeline = Timeline(bench, 4)
    bench.evidence.known.set(bench.number[LEAF], whole_switch(bench, LEAF, PROMISED))
    lost = 10 * PROMISED * 2 * bench.site.rates.needed, bench.to_hosts(LEAF, TOR)
    assert Reason.watched not in timeline.run(10, lost=lost)


@pytest.mark.parametrize("lie", ["never suspects it", "clears it at once", "has it as a quiet suspect"])
def test_a_search_that_lies_cannot_make_a_lossy_switch_healthy(bench, lie):
    timeline, node, trials = Timeline(bench, 4), bench.number[TOR], bench.watch.trials
    reasons = timeline.run(10)
    for _ in range(30):
        if lie != "never suspects it":
            trials.count_afresh(Trial(node, Stage.quiet, Aim(DOWN, 0), bench.now), bench.now)
            bench.send(bench.loopbacks(TOR), 1000)  # a trial of the wrong probes, which loses none
            bench.send(bench.to_hosts(TOR), 1000, 1, traffic=1, large=True)
        if lie == "clears it at once":
            bench.watch.screen.clear(node, 0)
            trials.end(node)
        reasons += timeline.run(RECENT_S, lost=(PROMISED * 4 * bench.site.rates.needed, bench.to_hosts(TOR)))
    assert reasons[19] == Reason.watched and Reason.watched not in reasons[20 + round(WINDOW_S / RECENT_S) :]


@pytest.mark.parametrize(("marked_lost", "is_healthy"), [(0, True), (4, False)])
def test_marked_probes_that_lose_several_do_not_just_overrule_unmarked_ones(bench, marked_lost, is_healthy):
    timeline, routes = Timeline(bench, 2), bench.to_hosts(TOR)
    for turn in range(20):
        bench.send(routes, 950, 1, large=True)
        bench.drop(TOR, 1, behind="leaf-*", eats_copy=True)
        bench.send(routes, 1, 1, large=True) if 10 <= turn < 10 + marked_lost else None
        bench.drops.clear()
        [reason] = timeline.run(RECENT_S, lost=(PROMISED * 2 * bench.site.rates.needed, routes))
    assert (reason == Reason.watched) == is_healthy


def test_marked_probes_that_leave_no_copies_do_not_overrule_unmarked_ones(bench):
    timeline, routes = Timeline(bench, 2), bench.to_hosts(TOR)
    for _ in range(20):
        bench.send(routes, 950, 1, large=True)
        timeline.run(RECENT_S, lost=(PROMISED * 2 * bench.site.rates.needed, routes))
    assert bench.reason(TOR) == Reason.watched
    bench.evidence.mirrors.shares[bench.number["border-0"], LARGE, ANY_COPY] = 0.5
    assert bench.reason(TOR) == Reason.loss_not_located


@pytest.mark.parametrize(("outages", "is_healthy"), [(range(20), False), ([12] * 20, True)], ids=["many", "one burst"])
def test_unmarked_probes_that_meet_no_outage_do_not_overrule_marked_ones_at_a_top_switch(bench, outages, is_healthy):
    """The marked ones lose 0.2% as they come from the prober, and no trial has yet weighed that."""
    timeline, routes = Timeline(bench, 2), bench.loopbacks("border-0")
    for turn in range(20):
        bench.send(routes, 500, 2, large=True)
        bench.drop("border-0", 1, behind="prober-*", eats_copy=True, shape="whole")
        bench.send(routes, outages.count(turn), 2, large=True) if turn in outages else None
        bench.drops.clear()
        [reason] = timeline.run(RECENT_S, "border-0")
    assert (reason == Reason.watched) == is_healthy


@pytest.mark.parametrize(("shape", "is_healthy"), [("random", True), ("whole", False)])
def test_marked_probes_do_not_bound_loss_that_comes_as_outages_as_if_it_were_random(bench, shape, is_healthy):
    """Each loses 0.035%. One outage takes many runs, so 0.1% in outages may well lose as few."""
    routes = bench.loopbacks(SPINE)
    for turn, _ in enumerate(bench.rounds(WINDOW_S)):
        bench.send(routes, 1000, 2, large=True)
        bench.drop(SPINE, 1 if shape == "whole" else 0.3, behind="border-*", shape=shape)
        bench.send(routes, 3, 2, large=True) if turn % 9 == 4 else None
        bench.drops.clear()
    odds, _ = bench.watch.bounds.odds()
    assert (odds[1, bench.number[SPINE], 0, 0] < -HEALTHY_ODDS) == is_healthy


@pytest.mark.parametrize(("lost", "is_healthy"), [(0, True), (2, True), (5, False)])
def test_the_ends_of_a_link_that_loses_what_is_due_an_alert_are_not_both_healthy(bench, lost, is_healthy):
    """Five in 6,000 on one of two uplinks. Neither switch loses enough of its own probes to fail its check."""
    timeline, routes = Timeline(bench, 6), bench.loopbacks(SPINE, LEAF)
    for turn in range(20):
        bench.send(routes, 300, 1, large=True)
        bench.drop(LEAF, 1, behind=SPINE)
        bench.send(routes, 1, 1, large=True) if turn in range(4, 4 + 3 * lost, 3) else None
        bench.drops.clear()
        timeline.run(RECENT_S, "tor-3-3")
    assert {bench.reason(SPINE), bench.reason(LEAF)} == {Reason.watched if is_healthy else Reason.loss_not_located}
    assert bench.reason("leaf-1-0") == Reason.watched


def test_a_lossy_prober_does_not_explain_replies_that_no_switch_copied(bench):
    routes = bench.to_hosts(TOR)
    bench.probe(routes, 1, rate=4000, run=2)
    bench.evidence.known.set(len(bench.site.fabric), whole_switch(bench, TOR, 0.01))
    fault = bench.evidence.known.faults[len(bench.site.fabric)]
    fault["node"], fault["place"], fault["mode"] = len(bench.site.fabric), bench.evidence.places.first[-2], EATEN
    bench.missing[TOR] = 0.1
    bench.drop("host", 2 * PROMISED, behind=TOR)
    bench.probe(routes, 8, rate=4000, run=1, large=True)
    odds, _ = bench.watch.bounds.odds()
    assert odds[1, bench.number[TOR], 0, 1] > 4 * HEALTHY_ODDS


# Gaps, mirrors and hosts


@pytest.mark.parametrize("gap", ["no probes", "no copies", "maintenance"])
def test_after_a_long_gap_healthy_is_earned_again(bench, gap):
    timeline = Timeline(bench, 4.1)
    timeline.run(15)
    bench.missing[TOR] = float(gap == "no copies")
    assert timeline.run(9, heard=gap != "no probes", maintenance=(TOR,) * (gap == "maintenance"))[-1] != Reason.watched
    bench.missing.clear()
    assert first_healthy_s(timeline.run(15)) == 3


def test_a_gap_that_the_headroom_covers_costs_nothing_afterwards(bench):
    timeline = Timeline(bench, 4.1)
    timeline.run(15)
    timeline.run(5, heard=False)
    assert {*timeline.run(15)} == {Reason.watched}


def test_a_mirror_that_has_missed_most_of_a_few_copies_is_not_yet_taken_for_sound(bench):
    timeline, reasons = Timeline(bench, 4.1), []
    bench.missing[TOR] = 0.999
    for _ in range(12):
        for _ in bench.rounds(RECENT_S):
            bench.report_unmarked(timeline.looped, timeline.routed)
        bench.send(bench.loopbacks(TOR), 2, 1)
        reasons.append(bench.reason(TOR))
    assert Reason.watched not in reasons


def mirror_reasons(bench, small_missing: float, large_missing: float) -> list[Reason]:
    """The leaf's reasons for six seconds after a gap that met a trial. The census sends a few small probes, and a watch
    large ones."""
    timeline, reasons = Timeline(bench, 4.1), []
    timeline.run(5, LEAF)
    bench.missing[LEAF] = 0.999
    bench.probe(bench.loopbacks(LEAF), ROUND_S, 8000)
    for _ in range(12):
        bench.missing[LEAF] = large_missing
        for _ in bench.rounds(RECENT_S):
            bench.report_unmarked(timeline.looped, timeline.routed)
            bench.send(bench.loopbacks(LEAF), 8, 2, large=True)
        bench.missing[LEAF] = small_missing
        bench.send(bench.loopbacks(LEAF), 2, 2)
        reasons.append(bench.reason(LEAF))
    return reasons


def test_a_moments_gap_in_its_mirror_that_met_a_trial_is_soon_forgotten(bench):
    assert {*mirror_reasons(bench, 0, 0)[2:]} == {Reason.watched}


@pytest.mark.parametrize("missing", [(0.8, 0), (0, 0.8), (0.8, 0.8)], ids=["small", "large", "both"])
def test_a_mirror_that_goes_on_missing_most_copies_of_either_size_stays_lossy(bench, missing):
    assert {*mirror_reasons(bench, *missing)[1:]} == {Reason.mirror_lossy}


def test_a_mirror_that_drops_small_copies_in_bursts_is_not_healthy_between_them(bench):
    timeline, reasons = Timeline(bench, 4.1), []
    timeline.run(5, LEAF)
    for look in range(32):
        bench.missing[LEAF] = 0
        for _ in bench.rounds(RECENT_S):
            bench.report_unmarked(timeline.looped, timeline.routed)
            bench.send(bench.loopbacks(LEAF), 8, 2, large=True)
        bench.missing[LEAF] = 0.999 * (look % 4 < 3)
        bench.send(bench.loopbacks(LEAF), 8, 2)
        reasons.append(bench.reason(LEAF))
    assert {*reasons[16:]} == {Reason.mirror_lossy}


def reason_after_a_look(timeline: Timeline, missing: float) -> Reason:
    bench = timeline.bench
    for _ in bench.rounds(RECENT_S):
        bench.report_unmarked(timeline.looped, timeline.routed)
    bench.missing[TOR] = missing
    bench.send(bench.loopbacks(TOR), 200, 2, large=True)
    return bench.reason(TOR)


def test_one_look_whose_copies_were_held_up_does_not_make_a_mirror_lossy(bench):
    timeline = Timeline(bench, 4.1)
    timeline.run(5)
    assert {reason_after_a_look(timeline, missing) for missing in (0, 0.85, 0, 0)} == {Reason.watched}


@pytest.mark.parametrize("between", [0, 1, 4])
def test_a_second_such_look_soon_after_does(bench, between):
    timeline = Timeline(bench, 4.1)
    timeline.run(5)
    reasons = [reason_after_a_look(timeline, missing) for missing in (0.85, *[0] * between, 0.85)]
    assert reasons[-1] == Reason.mirror_lossy


def test_a_second_look_that_misses_copies_makes_a_mirror_lossy_however_late_the_next_view_is(bench):
    timeline = Timeline(bench, 4.1)
    timeline.run(5)
    reason_after_a_look(timeline, 0.85)
    for _ in bench.rounds(SILENT_S):
        bench.report_unmarked(timeline.looped, timeline.routed)
        bench.send(bench.loopbacks(TOR), 8, 2, large=True)
    assert reason_after_a_look(timeline, 0.85) == Reason.mirror_lossy


def test_a_mirror_that_was_sound_is_lossy_within_three_seconds_of_counts(bench):
    timeline = Timeline(bench)
    timeline.run(20)
    bench.missing[TOR] = 0.999
    assert timeline.run(3)[-1] == Reason.mirror_lossy


def test_a_known_policer_does_not_excuse_a_mirror_whose_copies_all_come_too_late(bench):
    timeline, policers, tor = Timeline(bench), bench.evidence.policers, bench.number[TOR]
    policers.limits[COPIES, tor], policers.policed_at[COPIES, tor] = 20_000, bench.now
    assert timeline.run(10)[-1] == Reason.watched
    bench.missing[TOR] = 0.999
    assert timeline.run(4)[-1] == Reason.mirror_lossy


@pytest.mark.parametrize(
    ("counter", "value", "is_sound"),
    [
        ("copies_overflowed", 9, False),
        ("copies_overflowed", 0, True),
        ("capture_behind_seconds", 1.2, False),
        ("capture_behind_seconds", 0.3, True),
    ],
)
def test_no_mirror_is_sound_while_a_capture_overflows_or_is_far_behind(bench, counter, value, is_sound):
    timeline = Timeline(bench, 4.1)
    timeline.run(5)
    bench.counters[counter] = value
    timeline.run(RECENT_S)
    expected = Reason.watched if is_sound else Reason.mirror_lossy
    assert {bench.reason(name) for name in bench.number} == {expected}
    bench.counters.pop("capture_behind_seconds", None)  # a count of overflows only stops growing
    assert timeline.run(4)[-1] == Reason.watched


def test_a_capture_that_overflows_is_not_sent_more_copies_for_it(bench):
    timeline = Timeline(bench, 4.1)
    timeline.run(12)
    before, bench.counters["capture_behind_seconds"] = len(bench.watch.surveyor.watched), 1.2
    assert timeline.run(1)[-1] == Reason.mirror_lossy
    assert len(bench.watch.surveyor.watched) <= before


@pytest.mark.parametrize(("answering", "reason"), [(1.0, Reason.watched), (0.25, Reason.hosts_not_answering)])
def test_a_tor_whose_hosts_answer_few_probes_is_not_healthy_however_many_are_sent(bench, answering, reason):
    timeline = Timeline(bench, 20)
    for _ in bench.rounds(5):
        bench.report_unmarked(timeline.looped, timeline.routed, answering)
    assert bench.reason(TOR) == reason


@pytest.mark.parametrize(("sent", "answered", "is_short"), [(4000, 2000, True), (4000, 4000, False), (2, 1, False)])
def test_hosts_are_called_silent_only_on_a_fair_share_of_their_probes(bench, sent, answered, is_short):
    timeline = Timeline(bench, 0)
    timeline.routed[:, 0, LARGE] = sent / ROUND_S
    for _ in bench.rounds(ROUND_S):
        bench.report_unmarked(timeline.looped, timeline.routed, answered / sent)
    assert {*bench.evidence.baselines.is_short_of_replies().tolist()} == {is_short}


@pytest.mark.parametrize("lost", [0, 1, 2, 5])
def test_the_promised_loss_passes_no_more_often_than_the_promises_chance_of_a_miss(bench, lost):
    """The probes come in small steps, and it passes as soon as there are enough for that chance."""
    timeline, sent, chances = Timeline(bench, 4), 0.0, {True: list[float](), False: list[float]()}
    timeline.routed[0, 0, LARGE] = 0
    bench.lose_unmarked(bench.to_hosts(TOR), lost, large=True)
    timeline.run(3)
    timeline.routed[0, 0, LARGE] = 100 / ROUND_S
    while sent < 25_000:
        bench.report_unmarked(timeline.looped, timeline.routed)
        mean = PROMISED * (sent := sent + 100)
        chance = sum(math.exp(-mean) * mean**few / math.factorial(few) for few in range(lost + 1))
        chances[is_cleared(bench, TOR)].append(chance)
    miss_chance = bench.site.promise.miss_chance
    assert max(chances[True]) <= miss_chance < 2 * min(chances[False])


@pytest.mark.parametrize("loss", [0, 0.0001, 0.0003])
def test_a_healthy_switchs_floor_is_above_what_it_loses(bench, loss):
    timeline = Timeline(bench, 8)
    assert timeline.run(10, lost=(loss * 8 * bench.site.rates.needed, bench.to_hosts(TOR)))[-1] == Reason.watched
    assert loss < bench.watch.surveyor.report([], [], {}, Avoided(), bench.now).floors[bench.number[TOR]] <= PROMISED


@pytest.mark.parametrize("seconds", [5, 20])
def test_the_probes_that_count_are_those_of_the_promises_time(bench, seconds):
    """The probes go at the rate that this promise needs. A fault that begins is overdue after that time."""
    promise = Promise(seconds=seconds)
    bench.site = Site.of(bench.site.fabric, promise, bench.site.probing, b"hand-built")
    bench.watch = Watch(bench.site, bench.now)
    timeline = Timeline(bench, 1)
    assert timeline.run(seconds)[-1] == Reason.watched
    timeline.routed[0], timeline.looped[bench.number[TOR]] = 0, 0
    timeline.run(seconds - 1)
    assert not bench.watch.bounds.odds()[1][0, bench.number[TOR]].any()


def test_a_fault_that_is_proved_takes_back_the_losses_that_came_after_the_first_few_thousand(bench):
    Timeline(bench, 4).run(10)
    for _ in range(50):
        bench.lose_unmarked(bench.to_hosts(SPINE, "tor-[123]-*"), 100, large=True)
    bench.lose_unmarked(bench.to_hosts(SPINE, TOR), 100, large=True)
    assert not is_cleared(bench, TOR)
    bench.evidence.known.set(bench.number[SPINE], whole_switch(bench, SPINE, 1))
    bench.watch.bounds.revise()
    assert is_cleared(bench, TOR)


def test_a_fault_that_is_proved_just_as_a_link_stops_being_troubled_takes_back_its_losses(bench):
    bench.evidence.review = lambda now: None
    bench.evidence.links.troubled = np.zeros(1, np.int64)
    (timeline := Timeline(bench, 4)).run(10)
    bench.lose_unmarked(bench.to_hosts(SPINE, TOR), 100, large=True)
    assert not is_cleared(bench, TOR)
    bench.evidence.known.set(bench.number[SPINE], whole_switch(bench, SPINE, 1))
    bench.evidence.links.troubled, bench.watch.trials.changes = np.zeros(0, np.int64), bench.watch.trials.changes + 1
    timeline.run(RECENT_S)
    assert is_cleared(bench, TOR)


@pytest.mark.parametrize("is_faulty", [False, True])
def test_what_a_policer_takes_when_it_is_first_met_counts_against_no_spine_but_hides_no_fault(bench, is_faulty: bool):
    timeline, routes = Timeline(bench), bench.loopbacks(SPINE, TOR)
    own = (2 * bench.site.rates.needed * PROMISED * is_faulty, routes)
    timeline.run(7, SPINE, lost=own)
    timeline.run(0.5, SPINE, lost=(100, routes))
    bench.evidence.policers.met_at[LOOPBACKS, bench.number[TOR]] = bench.now
    timeline.run(2, SPINE, lost=own)
    assert is_cleared(bench, SPINE) != is_faulty
    assert not is_cleared(bench, LEAF) and not is_cleared(bench, TOR)


@pytest.mark.parametrize("lost", [0, 4, 18])
def test_a_link_whose_ends_are_healthy_loses_less_than_the_view_says_it_may(bench, lost):
    """Too few probes cross one link to bound it under what is due: of the nine losses that the least due rate gives in
    a window, as few as four come once in fifteen. So the view claims less."""
    timeline, uplinks = Timeline(bench), 2
    timeline.run(12, lost=(lost / WINDOW_S, bench.loopbacks(LEAF, TOR)))
    view, tor = bench.watch.surveyor.report([], [], {}, Avoided(), bench.now), bench.number[TOR]
    on_link = lost / (WINDOW_S * timeline.looped[tor, BOUNCE, 0, LARGE] / uplinks)
    assert any("one link" in text and "floor times that switch's uplinks" in text for text in view.untested)
    assert on_link < view.floors[tor] * uplinks and (view.reasons[tor] == Reason.watched) == (lost < 18)


def test_the_view_claims_nothing_of_loss_that_spares_the_loopbacks_which_count_as_large(bench):
    plan = Plan(0, BaselinePlanner(bench.site, Random(0)).segments(0, 1, Avoided(), 1.0))
    is_counted = (plan.segments["kind"] == SWITCHES) & (plan.segments["large"] > 0)
    hops = plan.probes(bench.site.routing, np.cumsum(plan.counts)[is_counted] - 1)["hops"]
    untested = " ".join(bench.watch.surveyor.report([], [], {}, Avoided(), bench.now).untested)
    [size] = re.findall(r"spares packets of ([\d,]+) bytes", untested)
    assert int(size.replace(",", "")) <= MTU - IP_BYTES * int(hops.max())


def test_a_link_that_by_chance_loses_half_of_what_is_due_has_an_end_that_is_not_healthy(bench):
    """Of the nine losses that the least due rate gives in a window, as few as four come once in fifteen."""
    Timeline(bench).run(12, lost=(4 / WINDOW_S, bench.loopbacks(LEAF, TOR)))
    assert {bench.reason(LEAF), bench.reason(TOR)} != {Reason.watched}, "both ends read healthy"
