"""An alert is resolved within a minute of its fault's end, though few probes fit; and never while the loss goes on."""

import numpy as np
import pytest

from hopsight.localizer.evidence.policers import COPIES, LOOPBACKS
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import BACKGROUND
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import DOWN, NONE

TOR, LEAF, SPINE = "tor-3-3", "leaf-3-0", "spine-0-0"


def proved(bench, switch: str, routes: list[list[str]], rate: float, **how: object) -> Trial:
    """A trial whose fault was proved, and has just ended."""
    trial = Trial(bench.number[switch], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    bench.drop(switch, rate, **how)
    bench.probe(routes, seconds=2, rate=8000)
    bench.drops.clear()
    assert trial.fault is not None
    return trial


def is_ever_over(bench, trial: Trial, *streams: tuple[list[list[str]], int]) -> bool:
    """Whether the fault is over within 55 s, with so many runs over each list of routes in each round."""
    for _ in bench.rounds(55):
        for routes, runs in streams:
            bench.send(routes, runs)
        if trial.is_over(bench.now):
            return True
    return False


@pytest.mark.parametrize("still_lost", [0, 0.001])
def test_a_loud_fault_behind_a_tight_policer_is_over_in_time_unless_it_has_only_eased(new_bench, still_lost):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.1, behind="leaf-*")
    bench.drop(TOR, still_lost, behind="leaf-*")
    assert is_ever_over(bench, trial, (routes, round(16 / RUN))) == (not still_lost)


@pytest.mark.parametrize("still_lost", [0, 0.005])
def test_a_links_alert_is_not_held_open_by_the_background_of_its_switchs_other_links(new_bench, still_lost):
    bench = new_bench(searching=True)
    link, others = bench.loopbacks(LEAF, "spine-0-0"), bench.loopbacks(LEAF, "spine-0-1")
    trial = proved(bench, LEAF, link + others, 0.005, behind="spine-0-0")
    assert trial.fault["port"] != NONE
    bench.drop(LEAF, 2e-5, behind="spine-0-1")
    bench.drop(LEAF, still_lost, behind="spine-0-0")
    assert is_ever_over(bench, trial, (link, round(100 / RUN)), (others, round(3000 / RUN))) == (not still_lost)


def test_a_link_is_still_probed_while_its_switch_is_suspected_of_something_else(new_bench):
    bench = new_bench(searching=True)
    trial = proved(bench, LEAF, bench.loopbacks(LEAF), 0.005, behind="spine-0-0")
    bench.probe(bench.loopbacks(LEAF), seconds=7, rate=200)
    trial.stage, trial.aim = Stage.proved, Aim(DOWN, 0)
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    assert (streams["via"] == trial.fault["port"]).any()


@pytest.mark.parametrize("goes_on", [False, True])
def test_a_known_policers_losses_below_it_do_not_end_a_clean_spell(new_bench, goes_on):
    bench = new_bench(searching=True)
    routes = bench.loopbacks(LEAF)
    trial = proved(bench, LEAF, routes, 0.02)
    bench.probe(routes, seconds=6, rate=400)
    bench.drop("tor-3-*", 0.05, behind=LEAF, shape="whole", eats_copy=True)  # their mirrors are policed too
    bench.drop(LEAF, 0.02 * goes_on)
    policers, tors = bench.evidence.policers, slice(bench.site.fabric.first_tor, len(bench.site.fabric))
    for _ in bench.rounds(2):
        policers.limits[LOOPBACKS, tors], policers.policed_at[LOOPBACKS, tors] = 5000, bench.now
        bench.send(routes, 200)
    assert (trial.spell.seconds < 3) == goes_on


def test_a_clean_spell_goes_on_once_the_losses_that_ended_it_are_proved_a_neighbours(new_bench):
    bench, spine = new_bench(searching=True), "spine-0-0"
    trial = proved(bench, spine, bench.loopbacks(spine), 0.005)
    bench.probe(bench.loopbacks(spine), seconds=16, rate=400)
    bench.drop(LEAF, 0.005, behind="spine-*", eats_copy=True)
    bench.probe(bench.loopbacks(spine, LEAF), seconds=2, rate=4000)
    assert trial.spell.seconds < 2
    leafs = Trial(bench.number[LEAF], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(leafs, bench.now)
    bench.probe(bench.loopbacks(LEAF) + bench.loopbacks(spine), seconds=2)
    assert leafs.fault is not None and trial.spell.seconds > 15


def test_a_link_that_was_long_clean_has_not_stood_as_its_switchs_only_fault(new_bench):
    """Otherwise loss on both of two links would be told as a second bad link."""
    bench = new_bench(searching=True)
    trial = proved(bench, LEAF, bench.loopbacks(LEAF), 0.005, behind=SPINE)
    bench.probe(bench.loopbacks(LEAF), seconds=16, rate=400)
    bench.drop(LEAF, 0.005, behind=SPINE)
    bench.probe(bench.loopbacks(LEAF), seconds=2, rate=8000)
    assert trial.is_active(bench.now) and not trial.has_stood(bench.now)
    bench.probe(bench.loopbacks(LEAF), seconds=3, rate=8000)
    assert trial.has_stood(bench.now)


def test_a_congestion_warning_ends_in_time_though_few_probes_fit(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.005, behind="leaf-*")
    trial.fault["pattern"], trial.fault["rate"] = QUEUE, 0.002
    bench.watch.trials.count_afresh(trial, bench.now)
    trial.faults[0].clean = 0
    runs = 6 / 50 / (bench.watch.trials.following.sought_of(trial.fault) - BACKGROUND) / 8 / RUN
    assert is_ever_over(bench, trial, (routes, round(runs)))


def test_old_losses_that_are_weighed_again_do_not_end_a_clean_spell(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.1, behind="leaf-*")
    trial.lead, trial.spell.seconds = trial.fault.copy(), 4.0
    bench.now += 4
    trial.lost_at, trial.weighed = bench.now - 4, 1e9
    bench.probe(routes, seconds=0.5, rate=200)
    assert trial.spell.seconds >= 4


@pytest.mark.parametrize("has_returned", [False, True])
def test_a_fault_that_is_long_over_explains_no_loss_until_it_is_proved_again(new_bench, has_returned):
    bench, spine = new_bench(searching=True), "spine-0-0"
    routes = bench.loopbacks(spine)
    trial = proved(bench, spine, routes, 0.02)
    bench.probe(routes, seconds=12, rate=400)
    bench.drop(spine, 0.02) if has_returned else bench.drop(LEAF, 0.002, behind=spine, eats_copy=True)
    explained = []
    for _ in range(8):
        bench.probe(routes, seconds=0.125)
        explained.append(bench.evidence.known.faults["rate"][trial.node])
    assert (max(explained) > 0.01) == has_returned


@pytest.mark.parametrize("goes_on", [False, True])
@pytest.mark.parametrize(
    ("switch", "how", "dark"),
    [
        pytest.param(LEAF, {"behind": TOR, "eats_copy": True}, [TOR], id="a leaf's, above a dark ToR"),
        pytest.param(LEAF, {"behind": TOR}, [LEAF], id="a dark leaf's, which copied what it dropped"),
        pytest.param(SPINE, {"behind": LEAF, "eats_copy": True}, [LEAF], id="a spine's, above a dark leaf"),
        pytest.param(SPINE, {"behind": LEAF, "eats_copy": True}, [LEAF, TOR], id="and a dark ToR"),
        pytest.param(TOR, {"ahead": "host"}, [TOR], id="a dark ToR's, towards its hosts"),
    ],
)
def test_a_black_hole_that_no_loopback_and_no_copy_can_place_is_over_only_if_mended(
    new_bench, switch: str, how: dict, dark: list[str], goes_on: bool
):
    """Once it is proved, those mirrors stop; and a switch above the racks stops ending IP-in-IP."""
    bench = new_bench(searching=True)
    routes, policers = bench.to_hosts(TOR), bench.evidence.policers
    first = bench.loopbacks(switch) + bench.loopbacks(TOR) + bench.loopbacks(LEAF) * (switch == SPINE)
    trial = proved(bench, switch, routes if switch == TOR else first, 0.2, **how)
    bench.drop(switch, 0.1 * goes_on, shape="whole", **how)  # a routed run has one flow, and loopbacks one each
    bench.missing = dict.fromkeys(dark, 1.0)
    for _ in bench.rounds(40):
        if switch != TOR:
            policers.limits[LOOPBACKS, trial.node], policers.policed_at[LOOPBACKS, trial.node] = 50, bench.now
        bench.send(routes, 30)
        if is_over := trial.is_over(bench.now):
            break
    assert is_over != goes_on


def test_clean_spells_on_either_side_of_a_gap_are_added_up_only_at_the_deadline(new_bench):
    """A flapping fault may have shown in the gap."""
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial, ended_at = proved(bench, TOR, routes, 0.02, behind="leaf-*"), bench.now
    bench.probe(routes, seconds=18, rate=4000)
    for _ in bench.rounds(5):
        pass
    assert is_ever_over(bench, trial, (routes, round(500 / RUN)))
    assert 48 < bench.now - ended_at < 55


@pytest.mark.parametrize("still_lost", [0, 0.001])
def test_a_fault_that_has_only_eased_is_not_over_while_its_switchs_queues_are_full(new_bench, still_lost):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.005, behind="leaf-*")
    bench.drop(TOR, 0.07, behind="leaf-*", shape="queue")
    bench.drop(TOR, still_lost, behind="leaf-*")
    assert is_ever_over(bench, trial, (routes, round(1000 / RUN))) == (not still_lost)


def test_a_full_queue_does_not_end_the_clean_spell_of_a_fault_that_is_mended(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.005, behind="leaf-*")
    bench.drop(TOR, 0.07, behind="leaf-*", shape="queue")
    for _ in bench.rounds(12):
        bench.send(routes, round(200 / RUN))
        bench.send(routes, 400, 2)  # as a suspect gets them
    assert trial.spell.seconds > 8


@pytest.mark.parametrize("is_back", [False, True])
def test_a_neighbours_next_spell_puts_off_an_all_clear_only_until_its_deadline(new_bench, is_back):
    """After a pause the neighbour's fault explains no loss, so a share of these is put on the leaf."""
    bench = new_bench(searching=True)
    proved(bench, TOR, bench.loopbacks(TOR) * 4 + bench.loopbacks("tor-3-*"), 0.05, behind="leaf-*", eats_copy=True)
    trial, routes = proved(bench, LEAF, bench.loopbacks(LEAF), 0.005), bench.to_hosts(TOR)
    bench.probe(routes, seconds=19.625, rate=7680)
    bench.drop(TOR, 0.2, behind="leaf-*", eats_copy=True)
    bench.probe(routes, seconds=0.375, rate=7680)
    bench.drops.clear()
    bench.drop(LEAF, 0.005 * is_back)
    bench.probe(routes, seconds=20, rate=2000)
    assert not trial.is_over(bench.now)  # it may have lost some of those
    bench.probe(routes, seconds=9.5, rate=2000)
    assert (trial.spell.seconds > 48) != is_back


def test_a_known_policer_that_is_overrun_for_a_moment_does_not_end_the_clean_spell_of_outages(new_bench):
    bench = new_bench(searching=True, seed=1)
    routes, policers = bench.to_hosts(TOR) + bench.loopbacks(TOR), bench.evidence.policers
    trial = proved(bench, TOR, routes, 0.005, behind="leaf-*")
    trial.fault["pattern"] = OUTAGE
    for number, _ in enumerate(bench.rounds(22)):
        bench.drops.clear()
        policers.limits[LOOPBACKS, trial.node], policers.policed_at[LOOPBACKS, trial.node] = 5000, bench.now
        if 157 <= number < 160:
            bench.drop(TOR, 0.2, behind="leaf-*", ahead="leaf-*", shape="whole")
            bench.drop(TOR, 0.025, behind="leaf-*", ahead="leaf-*", shape="tail")
        bench.send(routes, 100)
    assert trial.spell.seconds > 20


def test_a_switch_that_dropped_everything_gets_loopbacks_again_once_it_is_mended(new_bench):
    """Meanwhile it seemed to police them, and a policer is remembered for a minute."""
    bench = new_bench(searching=True)
    trial = proved(bench, TOR, bench.to_hosts(TOR), 0.7, behind="leaf-*")
    bench.evidence.policers.note_refusing([trial.node], bench.now)
    bench.probe(bench.to_hosts(TOR), seconds=0.5, rate=200)
    assert not bench.evidence.can_loop[trial.node]
    bench.probe(bench.to_hosts(TOR), seconds=5, rate=200)
    assert bench.evidence.can_loop[trial.node]


def test_an_all_clear_that_is_nearly_due_gets_most_of_a_policed_mirrors_room(new_bench):
    bench = new_bench(searching=True)
    trial = proved(bench, LEAF, bench.loopbacks("leaf-3-*"), 0.005)
    bench.probe(bench.loopbacks(LEAF), seconds=7, rate=200)
    bench.evidence.policers.limits[COPIES, trial.node] = 1000

    def probes_ordered(clean_s: float) -> int:
        trial.spell.seconds, trial.stage = clean_s, Stage.followed
        streams = bench.watch.dispatcher.orders([], bench.now).streams
        return streams["runs"] @ (streams["run"] * (streams["first"] == trial.node) * streams["marked"])

    assert probes_ordered(40) > 2 * probes_ordered(30) > 0


@pytest.mark.parametrize("still_lost", [0, 0.001])
def test_a_neighbours_unproved_fault_puts_off_an_all_clear_only_until_its_deadline(new_bench, still_lost):
    """The leaf lost probes after copying them. Those that the ToR loses, the leaf could only have eaten."""
    bench = new_bench(searching=True)
    routes = bench.loopbacks(LEAF)
    trial = proved(bench, LEAF, routes + bench.loopbacks("leaf-*-0"), 0.005, ahead="spine-*")
    bench.watch.trials.may_try[bench.number[TOR]] = False  # as when its policed mirror keeps it from being proved
    bench.drop(TOR, 0.005, ahead="leaf-*")
    bench.drop(LEAF, still_lost, ahead="spine-*")
    trial.was_seen = False  # as at a new standby, which takes on its owner's spell only while that stays so
    assert is_ever_over(bench, trial, (routes, round(500 / RUN))) == (not still_lost)
    assert trial.was_seen == bool(still_lost)


def test_a_policer_that_a_new_owner_meets_for_the_first_time_does_not_end_a_quiet_faults_clean_spell(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR) + bench.loopbacks(TOR)
    trial = proved(bench, TOR, routes, 0.002, behind="leaf-*")
    bench.probe(routes, seconds=12, rate=2000)
    bench.drop(TOR, 0.05, behind="leaf-*", ahead="leaf-*", shape="whole")
    bench.probe(routes, seconds=0.375, rate=20_000)
    bench.drops.clear()
    bench.probe(routes, seconds=2, rate=2000)
    assert trial.spell.seconds > 12


def test_unproved_loss_on_one_link_does_not_hold_open_the_alert_for_a_fault_that_hit_them_all(new_bench):
    """The spine eats what it loses, so the copies are those that the leaf's fault left."""
    bench = new_bench(searching=True)
    routes = bench.loopbacks(LEAF)
    trial = proved(bench, LEAF, routes + bench.loopbacks("leaf-*-0"), 0.005, ahead="spine-*")
    bench.watch.trials.may_try[bench.number[SPINE]] = False
    bench.drop(SPINE, 0.005, behind="leaf-*", eats_copy=True)
    assert is_ever_over(bench, trial, (routes, round(500 / RUN)))


@pytest.mark.parametrize("strays", [1, 2])
def test_one_stray_and_the_faults_old_losses_do_not_end_its_clean_spell(new_bench, strays: int):
    bench = new_bench(searching=True)
    routes, trials = bench.to_hosts(TOR), bench.watch.trials
    trial = proved(bench, TOR, routes, 0.002, behind="leaf-*")
    trials.count_afresh(trial, bench.now)
    for lost, seconds in ((6, 4.5), (strays, 2)):
        bench.drop(TOR, 1, behind="leaf-*")
        bench._dropped = lambda _, runs, run: np.tile(np.arange(run) == 3, (runs, 1))
        bench.send(routes, lost)
        bench.drops.clear()
        bench.probe(routes, seconds, rate=400)
    assert (trial.spell.seconds > 4) == (strays == 1)


def test_an_alert_is_not_resolved_while_its_switchs_other_links_still_lose(new_bench):
    bench = new_bench(searching=True)
    routes = bench.loopbacks(LEAF)
    trial = proved(bench, LEAF, routes + bench.loopbacks("leaf-*-0"), 0.005, ahead="spine-*")
    bench.watch.trials.may_try[bench.number[SPINE]] = False
    bench.drop(SPINE, 0.005, behind="leaf-*", eats_copy=True)
    bench.drop(LEAF, 0.001, ahead="spine-*")
    assert not is_ever_over(bench, trial, (routes, round(500 / RUN)))


@pytest.mark.parametrize(("shape", "is_kept"), [("whole", True), ("random", False)])
def test_replies_that_a_leaf_eats_whole_do_not_end_the_clean_spell_of_random_loss_below(new_bench, shape, is_kept):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.02)
    bench.lose_unmarked(routes, 50)
    bench.probe(routes, seconds=12, rate=2000)
    assert not bench.evidence.flows.is_black_hole(trial.fault, False, bench.now)
    bench.watch.trials.may_try[bench.number[LEAF]] = False
    bench.drop("leaf-3-*", 0.02, behind=TOR, eats_copy=True, shape=shape)
    bench.probe(routes, seconds=1, rate=2000, run=2)
    assert (trial.spell.seconds > 11) == is_kept


@pytest.mark.parametrize("still_lost", [0, 0.001])
def test_stalled_hosts_put_off_an_all_clear_only_until_its_deadline(new_bench, still_lost):
    bench = new_bench(searching=True, mirror_egress=False)
    routes = bench.to_hosts(TOR)
    trial, is_over = proved(bench, TOR, routes + bench.loopbacks("tor-3-*"), 0.02), False
    bench.drop(TOR, still_lost)
    bench.probe(routes, seconds=24, rate=2000)
    bench.drop("host", 0.3, behind=TOR)
    bench.waits_s = 1.25
    bench.probe(routes, seconds=12, rate=2000)
    bench.waits_s, _ = 0, bench.drops.pop()
    for _ in bench.rounds(19):
        bench.send(routes, 20)
        is_over |= trial.is_over(bench.now)
    assert is_over == (not still_lost)


def test_a_policer_that_is_not_known_does_not_end_the_clean_spell_of_outages(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR) + bench.loopbacks(TOR)
    trial = proved(bench, TOR, routes, 0.005, behind="leaf-*")
    trial.fault["pattern"] = OUTAGE
    bench.probe(routes, seconds=12, rate=2000)
    bench.drop(TOR, 0.05, behind="leaf-*", ahead="leaf-*", shape="whole")
    bench.probe(routes, seconds=0.375, rate=20_000)
    bench.drops.clear()
    bench.probe(routes, seconds=2, rate=2000)
    assert trial.spell.seconds > 12, "its spell has ended"


def test_a_few_strays_while_little_is_sent_do_not_end_a_long_clean_spell_beside_a_full_queue(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR)
    trial = proved(bench, TOR, routes, 0.002, behind="leaf-*")
    bench.probe(routes, seconds=4, rate=8000)
    for _ in range(8):
        bench.probe(routes, seconds=1, rate=24_000)
        bench.probe(routes, seconds=2, rate=100)
        bench.drop(TOR, 1, behind="leaf-*")
        bench._dropped = lambda _, runs, run: np.tile(np.arange(run) == 3, (runs, 1))
        bench.send(routes[:1], 1)
        bench.drops.clear()
        del bench._dropped
    bench.drop(TOR, 0.07, behind="leaf-*", shape="queue")
    bench.probe(routes, seconds=1, rate=4000)
    assert trial.spell.seconds > 25


def test_outages_that_take_routed_probes_again_end_a_clean_spell_beside_a_policer(new_bench):
    bench = new_bench(searching=True)
    routes = bench.to_hosts(TOR) + bench.loopbacks(TOR)
    trial = proved(bench, TOR, routes, 0.005, behind="leaf-*")
    trial.fault["pattern"] = OUTAGE
    bench.probe(routes, seconds=12, rate=2000)
    bench.drop(TOR, 0.05, behind="leaf-*", ahead="leaf-*", shape="whole")
    bench.drop(TOR, 0.02, behind="leaf-*", shape="whole")
    bench.probe(routes, seconds=2, rate=20_000)
    assert trial.spell.seconds < 3


@pytest.mark.parametrize("goes_on", [False, True])
def test_loss_that_is_only_just_due_a_warning_ends_its_clean_spell(new_bench, monkeypatch, goes_on):
    bench = new_bench(searching=True)
    routes = bench.loopbacks(LEAF) + bench.loopbacks("leaf-3-1")
    trial = proved(bench, LEAF, routes, 0.01, behind="spine-*")
    bench.probe(routes, 6, rate=4000)
    trial.fault["rate"], trial.faults[0].clean = 8e-5, 0.0
    bench.watch.trials.count_afresh(trial, bench.now)
    monkeypatch.setattr(bench, "_dropped", lambda drop, runs, run: (np.arange(run)[None] == 3) & goes_on)
    for _ in range(32):  # one of 15,000 each time
        bench.probe(routes, 0.5, rate=59_900, run=48)
        bench.drop(LEAF, 1, behind="spine-*")
        bench.send(bench.loopbacks(LEAF), 1)
        bench.drops.clear()
    assert (trial.spell.seconds < 16) == goes_on
