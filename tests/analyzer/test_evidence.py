"""Hand-built traces of probes to one NIC, and what the localizers are told of them."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.analyzer.evidence import MOST_LOSSES, OUT_COUNTED, SPRAYED_S, Summarizer
from hopsight.analyzer.join import Join
from hopsight.analyzer.runs import NEARBY
from hopsight.cluster.messages import (
    AMID_COPIES,
    DEAD_FLOW,
    DELIVERED,
    DUE,
    FOR_LARGE,
    HELD,
    LOST,
    MISSED,
    NEXT_SPARED,
    OVERDUE,
    PROMPT,
    QUEUED,
    SCATTERED,
    SILENT_HOST,
    SLOW,
    STRAYED,
    TAIL,
    TALLIES,
    UNHELD,
    UNMARKED,
    UNSENT,
    VOUCHED,
    WHOLE_RUN,
    Heard,
    cell_of,
    crossing_key,
)  # fmt: skip
from hopsight.plan.rounds import BASELINE, NICS, REPEAT, THRIFTY, Plan, segment
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards

FIRST = 1 << 40
BORDER, SPINE, LEAF, TOR = 0, 2, 6, 10
PATH = [BORDER, SPINE, LEAF, TOR, TOR, LEAF, SPINE, BORDER]
INTO_SPINE, INTO_LEAF, OUT_OF_LEAF, INTO_TOR, OUT_OF_TOR, HOME = 2, 4, 5, 6, 7, 15  # mirror points


class Traced:
    """Every probe has been copied at every point, and promptly answered, until a test says otherwise."""

    def __init__(self, site, runs: int = 1, run: int = 4, steps: int = 1, **shape) -> None:
        assert (site.fabric.nic_switch[0], site.fabric.levels) == (TOR, 4)
        self.plan = Plan(0, Plan.of(0, [segment(NICS, 0, runs, run=run, **shape)]).segments, steps)
        self.traces, self._summarizer = Join(site, Counter()).expect(FIRST, self.plan), Summarizer(site)
        self.traces["path"][:, :8], self.traces["seen"] = PATH, 0xFFFF
        self.traces["clocks"] = np.arange(self.traces["clocks"].shape[1])  # one tick says nothing of any queue
        self._graph, self.reached = site.graph, Counter()
        self.states, self.tallies = np.full(self.plan.count, PROMPT, np.uint8), Counter()
        self._made = np.ones((self.plan.count, 2), bool)  # the ToR's two copies
        self.late_steps = np.zeros(steps, np.uint16)

    def lose(self, index: int, last: int, state: int = LOST) -> None:
        self.traces["seen"][index], self.states[index] = (1 << last + 1) - 1, state
        self._made[index] = last >= INTO_TOR, last >= OUT_OF_TOR
        for hop in range(last // 2 + 1, 8):
            self.traces["path"][index, hop] = TOR if PATH[hop] == TOR else NONE

    def lose_copy(self, index: int, point: int) -> None:
        self.traces["seen"][index] &= 0xFFFF ^ 1 << point

    def look(self, now: float = 0.0, earlier: np.ndarray | None = None) -> list[tuple[int, int, int, int]]:
        """Each loss's index, flags, last point and limit."""
        self.traces["sequences"][:, :2] = (253 + np.cumsum(self._made).reshape(-1, 2)) % 256
        heard, seen = Heard(FIRST, self.states, 0.1, True, self.late_steps), self.traces["seen"].copy()
        self.evidence = self._summarizer.evidence(self.plan, self.traces, seen, heard, now, earlier)
        self.tallies.update({divmod(key, TALLIES): n for key, n, _ in self.evidence.tallies.tolist()})
        for key, probes, _ in self.evidence.crossings.tolist():
            slot, ports = key // crossing_key(1, 0, 0, 1), len(self._graph.peer)
            if slot >= 2 * ports or slot % 2 == 0:  # counted for a whole side, or as it entered by a port
                self.reached[slot // 2 - ports if slot >= 2 * ports else self._graph.owner[slot // 2]] += probes
        rows = self.evidence.losses[["probe_id", "flags", "last", "limit"]].tolist()
        return [(probe_id - FIRST, *rest) for probe_id, *rest in rows]


@pytest.mark.parametrize(
    ("lost", "pattern"), [([0], SCATTERED), ([1, 2], SCATTERED), ([2, 3], TAIL), ([0, 1, 2, 3], WHOLE_RUN)]
)
def test_the_rest_of_its_run_tells_random_loss_from_a_policer_and_an_outage(site, lost, pattern):
    traced = Traced(site)
    for index in lost:
        traced.lose(index, INTO_LEAF)
    assert traced.look() == [(lost[0], pattern, INTO_LEAF, 16)]
    assert traced.evidence.losses[["probes", "together", "arrived", "events"]].tolist() == [
        (len(lost), len(lost), 4, 1)
    ]


@pytest.mark.parametrize(("copied", "due", "missed"), [(12, 0, 0), (6, 0, 0), (3, 11 + 11, 9)])
def test_routed_runs_measure_a_mirror_that_cuts_them_short_and_that_no_loopback_passes(site, copied, due, missed):
    """Routed runs pass the mirror both ways, and each time count from their second copy on."""
    traced = Traced(site, run=12)
    for index in range(copied, 12):
        traced.lose_copy(index, HOME - 1)
    traced.look()
    assert (traced.tallies[BORDER, DUE], traced.tallies[BORDER, MISSED]) == (due, missed)


def test_a_loss_tells_of_the_later_probes_that_passed_a_mirror_without_a_copy(site):
    traced = Traced(site)
    traced.lose(1, INTO_SPINE)
    for index in (2, 3):
        traced.lose_copy(index, INTO_LEAF)
    traced.look()
    [loss] = traced.evidence.losses
    assert (loss["due"][INTO_LEAF], loss["missed"][INTO_LEAF]) == (0, 2)


@pytest.mark.parametrize(("late", "events"), [(0, 4), (16, 2), (400, 1)])
def test_runs_that_a_late_prober_sent_at_once_meet_one_outage(site, late, events):
    traced = Traced(site, runs=4, steps=4 * THRIFTY, every=THRIFTY)
    traced.late_steps[:] = (late - np.arange(4 * THRIFTY)).clip(0)
    for index in range(traced.plan.count):
        traced.lose(index, INTO_LEAF)
    traced.look()
    assert traced.evidence.losses["events"].sum() == pytest.approx(events)


@pytest.mark.parametrize(("held", "moment"), [(0, NEXT_SPARED), (40, 0)])
def test_a_run_that_left_after_a_pause_does_not_show_that_other_flows_were_spared(site, held, moment):
    traced = Traced(site, runs=2, steps=2 * THRIFTY, every=THRIFTY)
    traced.late_steps[THRIFTY:] = held
    for index in range(4):
        traced.lose(index, INTO_LEAF)
    traced.look()
    assert traced.evidence.losses["moment"].tolist() == [moment]


@pytest.mark.parametrize(("spread", "witnessed"), [(1, []), (0.6, []), (0.4, [2]), (0, [1, 2, 3])])
def test_runs_that_a_busy_prober_really_sent_within_a_moment_show_that_the_mirror_worked(site, spread, witnessed):
    """The prober is catching up, so its steps take that share of their time."""
    traced = Traced(replace(site, rates=replace(site.rates, is_busy=True)), runs=5, steps=5 * THRIFTY, every=THRIFTY)
    traced.late_steps[:] = 400 - (1 - spread) * np.arange(5 * THRIFTY)
    for index in range(4, 16):
        traced.lose(index, INTO_LEAF)
    traced.look()
    losses = traced.evidence.losses
    assert sorted((losses["probe_id"][losses["moment"] & AMID_COPIES > 0] - FIRST) // 4) == witnessed


@pytest.mark.parametrize(("hop", "ticks", "flag"), [(1, 2, HELD), (1, 1, 0), (0, 9, 0), (1, 0, UNHELD), (0, 0, 0)])
def test_a_queue_at_the_place_of_the_loss_shows_congestion(site, hop, ticks, flag):
    traced = Traced(site)
    traced.lose(1, INTO_SPINE)
    traced.traces["clocks"][2, 2 * hop : 2 * hop + 2] = 255, (255 + ticks) % 256
    assert traced.look() == [(1, SCATTERED | flag, INTO_SPINE, INTO_TOR)]


def test_copies_without_a_clock_rule_out_no_queue_whatever_the_topology_says(site):
    traced = Traced(site)
    traced.lose(1, INTO_SPINE)
    traced.traces["clocks"] = 0
    assert traced.look() == [(1, SCATTERED, INTO_SPINE, INTO_TOR)]


def test_replies_that_were_all_overtaken_say_nothing_of_a_queue(site):
    """Hosts answer out of order too. Without a clock a queue is told by its runs: see tests/localizer/test_proof.py."""
    traced = Traced(site)
    traced.states[:] = QUEUED
    traced.lose(1, INTO_SPINE)
    assert traced.look() == [(1, SCATTERED, INTO_SPINE, INTO_TOR)]


@pytest.mark.parametrize(("last", "limit"), [(INTO_TOR, OUT_OF_TOR), (OUT_OF_LEAF, INTO_TOR)])
def test_the_tors_numbering_shows_a_drop_however_silent_the_host(site, last, limit):
    traced = Traced(site)
    for index in range(4):
        traced.lose(index, last if index == 1 else OUT_OF_TOR, OVERDUE)
    assert traced.look() == [(1, SCATTERED, last, limit)]


@pytest.mark.parametrize("points", [[OUT_OF_TOR], [INTO_TOR, OUT_OF_TOR]])
def test_a_lost_copy_before_a_silent_host_is_no_drop(site, points):
    traced = Traced(site)
    for index in range(4):
        traced.lose(index, OUT_OF_TOR, OVERDUE)
    for point in points:
        traced.lose_copy(1, point)
    assert traced.look() == []


@pytest.mark.parametrize(
    ("passed_at", "trouble", "is_drop"),
    [
        pytest.param([0.95, 1.05], None, True, id="the port was up"),
        pytest.param([0.95], None, False, id="the host may have gone off"),
        pytest.param([1.05], None, False, id="or have just come on"),
        pytest.param([0.95, 1.25, 1.3], None, False, id="or have been off in between"),
        pytest.param([0.95, 1.05], "copies", False, id="its egress copies were lost"),
        pytest.param([0.95, 1.05], "pipeline", False, id="this ToR always numbers so"),
    ],
)
def test_the_numbering_shows_that_a_whole_run_never_left_for_a_stalled_host(site, passed_at, trouble, is_drop):
    traced = Traced(site)
    for index in range(4):
        traced.lose(index, OUT_OF_TOR if trouble == "copies" else INTO_TOR, OVERDUE)
        traced.lose_copy(index, OUT_OF_TOR)
    assert traced.look(1.0) == []
    for now in passed_at:
        other = Traced(site)
        other._summarizer = traced._summarizer
        if trouble == "pipeline":
            other._made[:, 1], other._made[-1] = False, True
        other.look(now)
    drops = [loss for loss in traced.look(1.0) if not loss[1] & SILENT_HOST]
    assert drops == [(0, WHOLE_RUN, INTO_TOR, OUT_OF_TOR)] * is_drop


def test_a_census_probe_to_a_silent_host_is_evidence_against_no_switch(site):
    traced = Traced(site, runs=2, run=1, purpose=BASELINE)
    traced.lose(0, INTO_LEAF, OVERDUE)
    traced.lose(1, OUT_OF_TOR, OVERDUE)
    assert traced.look() == [(0, SILENT_HOST, INTO_LEAF, 16)]
    assert traced.look() == [] and traced.tallies[TOR, DELIVERED] == 1


@pytest.mark.parametrize("sprayed", [[], [1], [1, 2, 5]])
def test_a_run_shows_a_lost_probes_path_unless_a_switch_sprays(site, sprayed):
    traced = Traced(site, runs=2)
    traced.lose(0, 1)
    traced.traces["path"][7, sprayed] += 1  # in another run, one probe took the next switch
    traced.look()
    expected = [NONE if hop in sprayed else switch for hop, switch in enumerate(PATH)]
    assert traced.evidence.losses["path"][0, :8].tolist() == expected


@pytest.mark.parametrize(("spells", "spine"), [(1, NONE), (2, SPINE)])
def test_one_run_that_was_rerouted_does_not_hide_its_hop_for_good(site, spells, spine):
    rerouted, later = Traced(site), Traced(site)
    rerouted.traces["path"][3, 1] += 1
    rerouted.look()
    later._summarizer = rerouted._summarizer
    for _ in range(spells):
        later._summarizer.fade(SPRAYED_S)
    later.lose(0, 1)
    later.look()
    assert later.evidence.losses["path"][0, 1] == spine


@pytest.mark.parametrize(("lost", "flags", "last"), [([], 0, HOME), ([0], 0, HOME), ([0, 1], DEAD_FLOW, INTO_LEAF)])
def test_a_repeat_gives_the_path_once_and_counts_as_no_probe(site, lost, flags, last):
    traced = Traced(site, run=2, purpose=REPEAT)
    for index in lost:
        traced.lose(index, INTO_LEAF, OVERDUE)
    assert traced.look() == [(0, UNMARKED | flags, last, 16)]
    assert traced.look() == [] and not traced.tallies


def test_probes_are_counted_at_the_ports_that_they_crossed(site):
    traced, graph = Traced(site, runs=3, large=True), site.graph
    traced.lose(0, INTO_LEAF)
    traced.lose_copy(5, INTO_LEAF)
    traced.look()
    crossed = {key: probes for key, probes, _ in traced.evidence.crossings.tolist()}
    up, down = port_towards(graph, LEAF, UPPER, SPINE), port_towards(graph, LEAF, LOWER, TOR)
    assert crossed[crossing_key(2 * up, LOWER, cell_of(0, False, True), 1)] == 12, "large probes that came down"
    assert crossed[crossing_key(2 * down, UPPER, cell_of(0, False, False), 1)] == 11, "small replies that came up"
    large, small = ([traced.tallies[LEAF, size + what] for what in (VOUCHED, STRAYED)] for size in (FOR_LARGE, 0))
    assert (large, small) == ([8, 1], [8, 0]), "it mirrors only on ingress; no copy vouches for a run's last"


def test_many_losses_at_one_place_take_few_rows_but_all_count(site):
    traced = Traced(site, runs=100, steps=2000)
    for index in range(0, 400, 4):
        traced.lose(index, INTO_LEAF)
    assert len(traced.look()) == MOST_LOSSES and traced.evidence.losses["probes"].sum() == pytest.approx(100)


def test_the_few_replies_lost_on_the_way_to_another_leaf_keep_their_rows_beside_one_that_eats_many(site):
    traced, back_in_tor = Traced(site, runs=100, steps=2000), OUT_OF_TOR + 1
    traced.traces["path"][:8, 5] = LEAF + 1
    for index in range(0, 400, 4):
        traced.lose(index, back_in_tor)
    traced.look()
    losses = traced.evidence.losses
    assert losses["probes"][losses["path"][:, 5] == LEAF + 1].tolist() == [1, 1]
    assert losses["probes"].sum() == pytest.approx(100)


# Its last point, the look from which the prober knows its fate, and that fate.
FATES = st.one_of(
    st.tuples(st.just(HOME), st.integers(0, 2), st.just(PROMPT)),
    st.tuples(st.integers(0, HOME - 1), st.integers(0, 2), st.just(LOST)),
    st.just((-1, 0, UNSENT)),
)


@pytest.mark.parametrize("run", [1, 4])
@settings(deadline=None, max_examples=150)
@given(fates=st.lists(FATES, min_size=8, max_size=8))
def test_each_probe_is_told_of_once_however_many_looks_it_takes(site, run, fates):
    """The probes of a run that were lost in one place share a row. One that was last seen just short of another is only
    in that row's `together`. A lost probe is counted up to the hop that it was bound for."""
    traced, told, silent = Traced(site, runs=8 // run, run=run), [], 0
    for look in range(4):
        for index, (last, known_from, state) in enumerate(fates):
            if look <= known_from:
                traced.lose(index, min(last, HOME if look == known_from else OUT_OF_TOR), OVERDUE)
                traced.traces["path"][index, :8] = PATH
                traced.states[index] = state if look == known_from else OVERDUE
        rows = zip(traced.look(), traced.evidence.losses["probes"].tolist(), strict=True)
        told += [(index, last, probes) for (index, _, last, _), probes in rows]
        silent += traced.evidence.losses["probes"][traced.evidence.losses["flags"] & SILENT_HOST > 0].sum()
    lost = {index: last for index, (last, _, state) in enumerate(fates) if state == LOST}
    indexes, runs = (
        [index for index, *_ in told],
        {index: [lost[o] for o in lost if o // run == index // run] for index in lost},
    )
    assert len(set(indexes)) == len(indexes) and all(lost.get(index) == last for index, last, _ in told)
    just_short = sum(any(0 < other - last <= NEARBY for other in runs[index]) for index, last in lost.items())
    assert len(lost) - just_short <= round(sum(probes for *_, probes in told)) <= len(lost)
    is_counted = traced.traces["told"] & OUT_COUNTED > 0
    uncounted = [index for index, (*_, state) in enumerate(fates) if state != UNSENT and not is_counted[index]]
    assert {*uncounted} <= {*lost} and 0 <= len(uncounted) - round(silent) <= just_short, "only those to a silent host"
    bound_for = [
        fates[index][0] // 2 + (fates[index][0] // 2 != PATH.index(TOR)) for index in np.flatnonzero(is_counted)
    ]
    for switch in set(PATH):
        hops = [hop for hop, each in enumerate(PATH) if each == switch]
        assert traced.reached[switch] == sum(last_hop >= hop for last_hop in bound_for for hop in hops)


@pytest.mark.parametrize("is_first_look", [True, False])
def test_a_slow_hosts_reply_is_not_placed_before_its_copies_have_had_time_to_come(site, is_first_look):
    """A border takes it, but at the moment of the look only its ToR's copy is in."""
    traced, back_in_tor, back_in_border = Traced(site, run=2), OUT_OF_TOR + 1, HOME - 1
    traced.lose(0, OUT_OF_TOR, OVERDUE)
    if is_first_look:
        traced.states[1] = SLOW
    else:
        traced.lose(1, OUT_OF_TOR, OVERDUE)
        assert traced.look() == []
    earlier = traced.traces["seen"].copy()
    traced.lose(0, back_in_tor, OVERDUE)
    assert traced.look(earlier=earlier) == []
    earlier = traced.traces["seen"].copy()
    traced.lose(0, back_in_border, OVERDUE)
    assert [last for _, _, last, _ in traced.look(earlier=earlier)] == [back_in_border]


def test_a_slow_hosts_other_replies_vouch_for_no_mirror_and_show_no_queue(site):
    """A border takes them all, and policed mirrors miss the copies of some. They passed at different times."""
    traced, back_in_tor, back_in_border = Traced(site), OUT_OF_TOR + 1, HOME - 1
    for index in range(4):
        traced.lose(index, OUT_OF_TOR, OVERDUE)
    traced.lose(3, back_in_border, OVERDUE)
    assert [last for _, _, last, _ in traced.look()] == [back_in_border]
    for index in range(2):
        traced.lose(index, back_in_tor, OVERDUE)
    traced.look()
    at_tor = traced.evidence.losses[traced.evidence.losses["last"] == back_in_tor]
    assert at_tor[["arrived", "together"]].tolist() == [(1, 1), (1, 1)]
    assert not at_tor["due"].any()


def test_what_a_host_drops_is_not_counted_with_its_only_reply_if_that_is_lost(site) -> None:
    traced = Traced(site, run=24)
    for index in range(24):
        traced.lose(index, OUT_OF_TOR + (index == 0))
    traced.look()
    losses = traced.evidence.losses
    assert losses["probes"][losses["last"] > OUT_OF_TOR].tolist() == [1]


def test_a_late_reply_that_sets_out_another_way_does_not_keep_the_path_of_its_runs_first(site) -> None:
    traced = Traced(site, run=2)
    traced.lose(1, OUT_OF_TOR, OVERDUE)
    assert traced.look() == []
    traced.traces["seen"][1], traced.traces["path"][1, 5] = (1 << 11) - 1, LEAF + 1
    assert len(traced.look()) == 1
    assert traced.evidence.losses["path"][0, 5:7].tolist() == [LEAF + 1, NONE]
