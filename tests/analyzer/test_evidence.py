"""Hand-built traces of probes to one NIC, and what the localizers are told of them."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hopsight.analyzer.evidence import MOST_LOSSES, Summarizer
from hopsight.analyzer.join import Join
from hopsight.messages import (
    CENSUS,
    CONGESTED,
    DEAD_FLOW,
    DELIVERED,
    DUE,
    LOST,
    MISSED,
    OVERDUE,
    PROMPT,
    QUEUED,
    REACHED,
    SCATTERED,
    SILENT_HOST,
    TAIL,
    TALLIES,
    UNMARKED,
    UNSENT,
    Heard,
    crossing_key,
)  # fmt: skip
from hopsight.plan import BASELINE, NICS, REPEAT, Plan, segment
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards

FIRST = 1 << 40
BORDER, SPINE, OTHER_SPINE, LEAF, TOR = 0, 2, 3, 6, 10
PATH = [BORDER, SPINE, LEAF, TOR, TOR, LEAF, SPINE, BORDER]
INTO_SPINE, INTO_LEAF, OUT_OF_LEAF, INTO_TOR, OUT_OF_TOR, HOME = 2, 4, 5, 6, 7, 15  # mirror points


class Traced:
    """Every probe has been copied at every point, and promptly answered, until a test says otherwise."""

    def __init__(self, site, runs: int = 1, run: int = 4, steps: int = 1, **shape) -> None:
        assert (site.fabric.nic_switch[0], site.fabric.levels) == (TOR, 4)
        self.plan = Plan(0, Plan.of(0, [segment(NICS, 0, runs, run=run, **shape)]).segments, steps)
        self.traces, self._summarizer = Join(site, Counter()).expect(FIRST, self.plan), Summarizer(site)
        self.traces["path"][:, :8], self.traces["seen"], self.traces["clocks"] = PATH, 0xFFFF, 0
        self.states, self.tallies = np.full(self.plan.count, PROMPT, np.uint8), Counter()
        self._made = np.ones((self.plan.count, 2), bool)  # the ToR's two copies

    def lose(self, index: int, last: int, state: int = LOST) -> None:
        self.traces["seen"][index], self.states[index] = (1 << last + 1) - 1, state
        self._made[index] = last >= INTO_TOR, last >= OUT_OF_TOR
        for hop in range(last // 2 + 1, 8):
            self.traces["path"][index, hop] = TOR if PATH[hop] == TOR else NONE

    def lose_copy(self, index: int, point: int) -> None:
        self.traces["seen"][index] &= 0xFFFF ^ 1 << point

    def look(self) -> list[tuple[int, int, int, int]]:
        """Each loss's index, flags, last point and limit."""
        self.traces["sequences"][:, :2] = (253 + np.cumsum(self._made).reshape(-1, 2)) % 256
        heard = Heard(FIRST, self.states, 0.1, True)
        self.evidence = self._summarizer.evidence(self.plan, self.traces, self.traces["seen"].copy(), heard)
        self.tallies.update({divmod(key, TALLIES): probes for key, probes in self.evidence.tallies.tolist()})
        rows = self.evidence.losses[["probe_id", "flags", "last", "limit"]].tolist()
        return [(probe_id - FIRST, *rest) for probe_id, *rest in rows]


@pytest.mark.parametrize(
    ("lost", "pattern"), [([0], SCATTERED), ([1, 2], SCATTERED), ([2, 3], TAIL), ([0, 1, 2, 3], 0)]
)
def test_the_rest_of_its_run_tells_random_loss_from_a_policer_and_an_outage(site, lost, pattern):
    traced = Traced(site)
    for index in lost:
        traced.lose(index, INTO_LEAF)
    assert traced.look() == [(index, pattern, INTO_LEAF, 16) for index in lost]
    assert traced.evidence.losses["events"].sum() == pytest.approx(len(lost) if pattern == SCATTERED else 1)


@pytest.mark.parametrize(("hop", "ticks", "pattern"), [(1, 2, CONGESTED), (1, 1, SCATTERED), (0, 9, SCATTERED)])
def test_a_queue_at_the_place_of_the_loss_shows_congestion(site, hop, ticks, pattern):
    traced = Traced(site)
    traced.lose(1, INTO_SPINE)
    traced.traces["clocks"][2, 2 * hop : 2 * hop + 2] = 255, ticks - 1
    assert traced.look() == [(1, pattern, INTO_SPINE, INTO_TOR)]


def test_so_do_replies_that_were_all_overtaken(site):
    traced = Traced(site)
    traced.states[:] = QUEUED
    traced.lose(1, INTO_SPINE)
    assert traced.look() == [(1, CONGESTED, INTO_SPINE, INTO_TOR)]


@pytest.mark.parametrize(("last", "limit"), [(INTO_TOR, OUT_OF_TOR), (OUT_OF_LEAF, INTO_TOR)])
def test_the_tors_numbering_shows_a_drop_however_silent_the_host(site, last, limit):
    traced = Traced(site)
    for index in range(4):
        traced.lose(index, last if index == 1 else OUT_OF_TOR, OVERDUE)
    assert traced.look() == [(1, SCATTERED, last, limit)]


@pytest.mark.parametrize("points", [[OUT_OF_TOR], [INTO_TOR, OUT_OF_TOR]])
def test_but_a_lost_copy_before_a_silent_host_is_no_drop(site, points):
    traced = Traced(site)
    for index in range(4):
        traced.lose(index, OUT_OF_TOR, OVERDUE)
    for point in points:
        traced.lose_copy(1, point)
    assert traced.look() == []


def test_a_census_probe_to_a_silent_host_is_evidence_against_no_switch(site):
    traced = Traced(site, runs=2, run=1, purpose=BASELINE)
    traced.lose(0, INTO_LEAF, OVERDUE)
    traced.lose(1, OUT_OF_TOR, OVERDUE)
    assert traced.look() == [(0, SILENT_HOST | CENSUS, INTO_LEAF, 16)]
    assert traced.look() == [] and traced.tallies[TOR, DELIVERED] == 1


@pytest.mark.parametrize("sprayed", [False, True])
def test_a_run_shows_a_lost_probes_path_unless_a_switch_sprays(site, sprayed):
    traced = Traced(site, runs=2)
    traced.lose(0, 1)
    traced.traces["path"][7, 1] = OTHER_SPINE if sprayed else SPINE
    traced.look()
    expected = [BORDER, NONE, NONE, TOR, TOR, NONE, NONE, NONE] if sprayed else PATH
    assert traced.evidence.losses["path"][0, :8].tolist() == expected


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
    crossed = dict(traced.evidence.crossings.tolist())
    up, down = port_towards(graph, LEAF, UPPER, SPINE), port_towards(graph, LEAF, LOWER, TOR)
    assert crossed[crossing_key(2 * up, LOWER, 0, 1, 1)] == 12, "large probes that came down"
    assert crossed[crossing_key(2 * down, UPPER, 0, 0, 1)] == 11, "small replies that came up"
    assert (traced.tallies[LEAF, DUE], traced.tallies[LEAF, MISSED]) == (22, 1), "it mirrors only on ingress"


def test_many_losses_at_one_place_take_few_rows_but_all_count(site):
    traced = Traced(site, runs=100, steps=2000)
    for index in range(0, 400, 4):
        traced.lose(index, INTO_LEAF)
    assert len(traced.look()) == MOST_LOSSES and traced.evidence.losses["probes"].sum() == pytest.approx(100)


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
    """One that was lost with others of its run may be placed as far on as any of them."""
    traced, told = Traced(site, runs=8 // run, run=run), []
    for look in range(4):
        for index, (last, known_from, state) in enumerate(fates):
            if look <= known_from:
                traced.lose(index, min(last, HOME if look == known_from else OUT_OF_TOR), OVERDUE)
                traced.traces["path"][index, :8] = PATH
                traced.states[index] = state if look == known_from else OVERDUE
        told += [(index, last) for index, _, last, _ in traced.look()]
    lost = {index: last for index, (last, _, state) in enumerate(fates) if state == LOST}
    assert sorted(index for index, _ in told) == list(lost)
    for index, last in told:
        assert lost[index] <= last and last in {lost[other] for other in lost if other // run == index // run}
    lasts = [dict(told).get(index, last) for index, (last, *_) in enumerate(fates)]
    for switch in set(PATH):
        hops = [hop for hop, each in enumerate(PATH) if each == switch]
        assert traced.tallies[switch, REACHED] == sum(last >= 2 * hop for last in lasts for hop in hops)
