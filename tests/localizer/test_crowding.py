"""A localizer keeps up amid dozens of faults, policers and failing nodes."""

import numpy as np
import pytest

from hopsight.cluster import messages
from hopsight.cluster.messages import CROSSING, CUT_SHORT, DELIVERED, DUE, LOSS, MISSED, TALLIES, UNDELIVERED
from hopsight.localizer.evidence.known import FAULT
from hopsight.localizer.evidence.losses import EATEN, SHOWN
from hopsight.localizer.evidence.places import Places
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.candidates import best_weighing
from hopsight.localizer.inference.explain import Mixture, settle
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.search.trial import Aim, Stage, Trial
from hopsight.localizer.tuning import FULL_RATE, LIMIT_GROWTH, LIMIT_SHARE, QUIET_S
from hopsight.plan.rounds import RACKS, Avoided
from hopsight.topology.graph import BOUNCE, DOWN

LARGE = {"pods": 26, "tors_per_pod": 40}
STORMY, NEW = [f"tor-0-{number}" for number in range(40)], "tor-3-3"


def suspect(bench, name: str) -> Trial:
    trial = Trial(bench.number[name], Stage.suspect, Aim(DOWN, 0), bench.now)
    bench.watch.trials.count_afresh(trial, bench.now)
    return trial


def ordered_for(bench, tor: str) -> float:
    streams = bench.watch.dispatcher.orders([], bench.now).streams
    own = streams[(streams["kind"] == RACKS) & (streams["first"] == bench.number[tor] - bench.site.fabric.first_tor)]
    return float(own["runs"] @ own["run"])


def report(bench, pace_percent: int = 100, silent_nics: tuple[int, ...] = ()) -> None:
    racks, silent = len(bench.site.fabric) - bench.site.fabric.first_tor, np.array(silent_nics, np.int32)
    counts, hosts = np.ones((racks, bench.site.classes, 2), np.float32), np.full((racks, 3), (100, 100, 0), np.int32)
    counters = {"pace_percent": float(pace_percent)}
    baseline = messages.Baseline(0.5, 0, counts, np.zeros(0, messages.COUNT), hosts, silent, False, counters)
    bench.watch.read("prober-0", baseline, bench.now)


def tally(bench, switch: str, counts: dict[int, float], passed: tuple[int, ...] = ()) -> None:
    tallies = np.array([(bench.number[switch] * TALLIES + what, count, 0) for what, count in counts.items()], CROSSING)
    look = messages.Evidence(np.zeros(0, LOSS), tallies[:0], np.array(passed, np.int32), tallies, 0.0, 0.04)
    bench.watch.read("analyzer-0", look, bench.now)


def test_one_pods_suspects_do_not_keep_another_from_its_trial(new_bench):
    bench = new_bench(searching=True, **LARGE)
    stormy, calm = bench.to_hosts("tor-0-*"), bench.to_hosts(NEW)
    for _ in bench.rounds(0.5):
        bench.lose_unmarked(stormy, 200)
    assert len(bench.watch.trials) > bench.site.rates.marked / FULL_RATE, "they have taken every place"
    for _ in bench.rounds(0.25):
        bench.lose_unmarked(stormy, 200)
        bench.lose_unmarked(calm, 3)
    assert bench.watch.trials[bench.number[NEW]].stage is Stage.suspect


def test_one_racks_run_of_losses_is_not_taken_for_noise_at_the_borders(new_bench):
    """Noise at the borders would make every other rack's losses count for less."""
    bench = new_bench(**LARGE)
    routes = bench.to_hosts(NEW)
    routed = np.full((len(bench.site.fabric) - bench.site.fabric.first_tor, bench.site.classes, 2), 200.0)
    for lost in (0, 20):
        for _ in bench.rounds(2):
            bench.report_unmarked(bench.unmarked(0), routed)
            bench.lose_unmarked(routes, lost)
    as_noise = bench.watch.screen.tables.tests["lost"]
    assert as_noise[bench.number["border-0"]].max() < 4 < as_noise[bench.number[NEW]].max()


def test_one_pods_suspects_do_not_take_anothers_probes(new_bench):
    bench = new_bench(searching=True, **LARGE)
    for name in (*STORMY, NEW):
        suspect(bench, name)
    given = [ordered_for(bench, NEW) for _ in bench.rounds(3)]
    assert np.mean(given) > FULL_RATE / 3


def test_a_burst_of_losses_does_not_keep_a_sound_switch_on_trial(new_bench):
    bench = new_bench(searching=True, **LARGE)
    trial, routes = suspect(bench, NEW), bench.to_hosts(NEW)
    bench.drop(NEW, 0.02)
    bench.probe(routes, seconds=0.125)
    assert trial.is_promising and trial.fault is None
    bench.drops.clear()
    bench.probe(routes, seconds=4)
    assert trial.node not in bench.watch.trials


def test_a_tor_whose_hosts_seem_to_lose_probes_is_tried_with_loopbacks_before_it_is_cleared(new_bench):
    bench = new_bench(searching=True)
    trial = suspect(bench, NEW)
    bench.drop(NEW, 0.002, behind="host", eats_copy=True)
    bench.probe(bench.to_hosts(NEW), seconds=0.5)
    assert bench.watch.trials.get(trial.node) is trial and trial.aim.way == BOUNCE


def test_fewer_marked_probes_are_ordered_while_the_baseline_is_shed(new_bench):
    bench, totals = new_bench(searching=True, **LARGE), []
    for name in STORMY:
        suspect(bench, name)
    for pace_percent in (100, 15):
        report(bench, pace_percent)
        streams = bench.watch.dispatcher.orders([], bench.now).streams
        totals.append(streams["runs"] @ streams["run"])
    assert totals[1] < 0.6 * totals[0]


def test_one_policer_does_not_have_every_switchs_probes_looked_up(new_bench, monkeypatch):
    bench, looked_up, rates = new_bench(**LARGE), [], Places.rates
    monkeypatch.setattr(Places, "rates", lambda self, at, now: looked_up.append(len(at)) or rates(self, at, now))
    bench.evidence.policers.note_policing(bench.number[NEW])
    bench.evidence.policers.review(bench.now + 0.15)
    assert np.isfinite(bench.evidence.policers.limits).sum() == 1 and max(looked_up) == 1


@pytest.mark.parametrize("others", [[], ["tor-0-0"]])
def test_a_trial_uses_enough_of_a_mirrors_limit_for_that_to_grow(new_bench, others):
    bench, limit, copies_each = new_bench(searching=True), 9000, 3
    bench.evidence.policers.limits[COPIES, bench.number[NEW]] = limit
    for name in (NEW, *others):
        suspect(bench, name)
    assert copies_each * ordered_for(bench, NEW) * LIMIT_GROWTH[0] > 0.95 * limit


def test_a_mirrors_limit_is_what_got_through_as_it_was_met(bench):
    """The analyzers' count of its copies is still that from before the trial."""
    bench.now += 0.2
    bench.watch.advance(bench.now)
    tally(bench, NEW, {DUE: 0.2 * 72_000, MISSED: 0.2 * 52_000, CUT_SHORT: 100})
    bench.watch.advance(bench.now + 0.2)
    assert bench.evidence.policers.limits[COPIES, bench.number[NEW]] == pytest.approx(LIMIT_SHARE * 20_000, rel=0.05)


def followed(bench, name: str) -> Trial:
    """A trial that follows a fault, as if its alert had been read from the ledger."""
    fault = bench.evidence.known.faults[bench.number[name]].copy()
    fault["node"], fault["place"] = bench.number[name], bench.evidence.places.first[bench.number[name]]
    fault["port"], fault["traffic"], fault["rate"] = -1, -1, 0.001
    trial = Trial(
        bench.number[name],
        Stage.followed,
        Aim(DOWN, 0),
        bench.now,
        faults=[Followed(fault, Aim(DOWN, 0))],
        lost_at=bench.now,
    )
    bench.watch.trials.count_afresh(trial, bench.now)
    return trial


@pytest.mark.parametrize("has_seen_it", [False, True])
def test_a_standby_keeps_the_clean_spell_unless_it_has_seen_the_fault(new_bench, has_seen_it):
    bench = new_bench(searching=True)
    trial, routes = followed(bench, NEW), bench.to_hosts(NEW)
    bench.drop(NEW, 0.002 * has_seen_it)
    bench.probe(routes, seconds=2)
    bench.drops.clear()
    bench.probe(routes, seconds=7)
    assert not trial.is_promising
    view = bench.watch.surveyor.report([trial.node], [], {}, Avoided(), bench.now)
    view.clean_s[NEW] = 25.0
    bench.watch.surveyor.take_over(view, bench.now)
    assert trial.spell.seconds < 9 if has_seen_it else trial.spell.seconds == 25


def test_a_clean_spell_goes_on_under_a_new_topology(new_bench):
    """Otherwise the all-clear would come 30 s after the change, however long ago the fault had ended."""
    old, new = new_bench(searching=True, tors_per_pod=5), new_bench(searching=True, borders=3)
    trials = [followed(old, name) for name in (NEW, "tor-0-4")]  # the second is then taken out
    for trial in trials:
        trial.spell.seconds = 17.0
    view = old.watch.surveyor.report([trial.node for trial in trials], [], {}, Avoided(), old.now)
    trial, routes = followed(new, NEW), new.to_hosts(NEW)
    new.watch.surveyor.take_over(view, new.now)
    new.probe(routes, seconds=12, rate=2000)
    assert not trial.is_over(new.now)
    new.probe(routes, seconds=2, rate=2000)
    assert trial.is_over(new.now)


def test_an_alert_that_lacks_only_probes_resolves_between_two_takeovers(new_bench):
    bench = new_bench(searching=True)
    trial, routes = followed(bench, NEW), bench.to_hosts(NEW)
    trial.spell.seconds = QUIET_S
    for _ in bench.rounds(8):
        bench.send(routes, round(ordered_for(bench, NEW) * 0.125 / 24 / 2))  # a trial counts it down and up again
    assert trial.is_over(bench.now)


def test_a_host_that_has_just_come_on_is_not_called_silent(bench):
    nic = int(bench.site.fabric.rack_start[bench.number[NEW] - bench.site.fabric.first_tor])

    def notices(seconds: float, what: int, passed: tuple[int, ...]) -> set[str]:
        found = set()
        for _ in bench.rounds(seconds):
            report(bench, silent_nics=(nic,))
            tally(bench, NEW, {what: 1}, passed)
            found |= {notice.kind for notice in bench.watch.surveyor.report([], [], {}, Avoided(), bench.now).notices}
        return found

    assert notices(6, UNDELIVERED, ()) == {"hosts_off"}
    port = int(bench.site.graph.nic_port[nic])
    assert "hosts_silent" not in notices(5, DELIVERED, (port,))
    assert "hosts_silent" in notices(3, DELIVERED, (port,))


def test_the_screens_loop_is_compiled_for_the_same_types_whatever_the_size(bench, new_bench):
    """Only a fabric of two switches is rehearsed."""
    assert type(bench.watch.screen.tables.needed) is type(new_bench(**LARGE).watch.screen.tables.needed)


@pytest.mark.parametrize("seed", range(20))
def test_a_fit_is_given_up_only_if_it_would_have_lost(seed):
    random, rows, causes, each = np.random.default_rng(seed), 30, 8, 10
    mixture = Mixture(
        np.arange(causes + 1) * each,
        random.integers(rows, size=causes * each),
        10 ** random.uniform(-5, -2, causes * each),
        np.full(causes, 8.0),
        10 ** random.uniform(-1, 1, rows),
        10 ** random.uniform(-7, -3, rows),
        np.ones(1),
    )
    used, rates = np.arange(causes), np.zeros(rows)
    score = settle(mixture, np.ones(causes), used, rates, -np.inf)
    assert settle(mixture, np.ones(causes), used, rates, score - 1e-6) == score
    assert settle(mixture, np.ones(causes), used, rates, score + 20) == -np.inf


@pytest.mark.parametrize(("eats_copy", "is_policed"), [(True, True), (True, False), (False, True)])
def test_quiet_suspicions_wait_while_a_fault_needs_the_copies_of_a_policed_neighbour(new_bench, eats_copy, is_policed):
    bench = new_bench(searching=True)
    trial, quiet = suspect(bench, "leaf-0-0"), suspect(bench, NEW)
    bench.drop("leaf-0-0", 0.002, eats_copy=eats_copy)
    bench.probe(bench.loopbacks("leaf-0-0"), seconds=0.25, rate=8000)
    assert trial.is_promising and trial.stage is not Stage.followed
    quiet.stage = Stage.quiet
    bench.evidence.policers.limits[COPIES, bench.number["spine-0-0"]] = 20_000 if is_policed else np.inf
    assert (ordered_for(bench, NEW) == 0) == (eats_copy and is_policed)


@pytest.mark.parametrize(("gap_s", "is_weighed"), [(0.2, True), (0.45, False)])
def test_a_localizer_that_is_behind_lets_a_fault_that_has_paged_wait(new_bench, monkeypatch, gap_s, is_weighed):
    bench, weighed = new_bench(searching=True, **LARGE), []
    trials, trial = bench.watch.trials, suspect(bench, NEW)
    trial.stage, trial.weighed_at = Stage.followed, bench.now
    trial.faults = [Followed(np.zeros(1, FAULT)[0], trial.aim)]
    trial.fault["rate"], bench.evidence.news[trial.node] = 0.001, 2
    monkeypatch.setattr(trials, "_weigh", lambda trial, now, work: weighed.append(now - bench.now))
    monkeypatch.setattr(trials.following, "follow", lambda trial, now: None)
    for now in bench.now + np.arange(0, 3, gap_s):
        trials.advance(now, True)
    assert weighed and (weighed[0] < 2) == is_weighed


def test_a_cell_leaves_room_at_the_policed_mirror_of_another_cells_suspect(new_bench):
    bench = new_bench(searching=True)
    suspect(bench, "tor-0-0")
    bench.evidence.policers.limits[COPIES, spine := bench.number["spine-0-0"]] = 20_000
    alone, bench.watch.dispatcher.tried_elsewhere = ordered_for(bench, "tor-0-0"), [spine]
    assert 0 < ordered_for(bench, "tor-0-0") < alone / 4


@pytest.mark.parametrize(("mode", "margin", "is_masked"), [(EATEN, 2, True), (EATEN, 9, False), (SHOWN, 2, False)])
def test_losses_that_a_faulty_tor_may_have_had_keep_a_leafs_alert_open_only_if_like_its_fault_or_proved(
    new_bench, mode, margin, is_masked
):
    bench = new_bench(searching=True, **LARGE)
    leaf, tor = suspect(bench, "leaf-3-0"), suspect(bench, NEW)
    bench.drop(NEW, 0.01)
    bench.probe(bench.loopbacks(NEW), seconds=0.125)
    weighing = best_weighing(bench.evidence.known, leaf.node, bench.rows_near("leaf-3-0"))
    leaf.faults, tor.faults = ([Followed(fault, leaf.aim)] for fault in np.zeros(2, FAULT))
    leaf.fault["mode"], weighing.fault["mode"] = SHOWN, mode
    weighing = weighing._replace(margin=margin, rival=tor.node, is_queueing=False, has_queue_too=False)
    assert bench.watch.trials.following._is_masked(leaf, weighing, bench.now) == is_masked
