"""Hand-built traces of arms, and the counts that a cell is told. Each probe of a run is a letter."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from hopsight.analyzer.join import Join
from hopsight.analyzer.mirrors import Mirrors
from hopsight.analyzer.paths import describe_probe, keep_paths
from hopsight.analyzer.readings import MOST_LOSSES, Reader
from hopsight.analyzer.verdict import Round, judge
from hopsight.base.records import Intent, Outcome, Seal
from hopsight.cluster import experiments as told
from hopsight.cluster.experiments import AFTER, BEFORE, HOST, Readings
from hopsight.cluster.messages import CHANGED, LOST, OVERDUE, PROMPT, SLOW, UNSENT, Heard
from hopsight.plan.rounds import Plan, unmarked_points
from hopsight.topology.graph import NONE
from tests.made_arms import arm, loop_at, rows_of, stem_of

FIRST, TOR = 1 << 40, 10
# How many mirror points each gets past, those of them whose copy is lost, and what its prober heard.
PROBES = {
    ".": (16, (), PROMPT),
    "m": (16, (6,), PROMPT),  # the ToR's ingress copy is missing
    "n": (16, (8,), PROMPT),  # the next hop's is
    "s": (3, (), LOST),  # lost on the stem
    "b": (6, (), LOST),  # lost before the ToR, after the leaf's egress copy
    "x": (7, (), LOST),  # lost in the ToR
    "y": (9, (), LOST),  # lost in the next hop
    "h": (8, (), OVERDUE),  # delivered to a host that does not answer
    "H": (8, (7,), OVERDUE),  # the same, and its egress copy is lost
    "X": (7, (), OVERDUE),  # lost in the ToR, on its way to such a host
    "l": (16, (), SLOW),
    "c": (16, (), CHANGED),  # damaged in the ToR
    "u": (0, (), UNSENT),
}


class Traced:
    def __init__(self, site, runs: str, to_hosts: bool = False, marks: tuple[int, ...] = (2, 3, 4)) -> None:
        words, self.site = runs.split(), site
        self.route = stem_of(site, TOR) + stem_of(site, TOR)[::-1] if to_hosts else loop_at(site, TOR)
        way = {"route": self.route[:3], "first": 0} if to_hosts else {"route": self.route}
        arms = arm(marks=marks, foci=[3, 4][: 1 + to_hosts], number=77, run=len(words[0]), large=True, **way)
        self.plan = replace(Plan.of(0, rows_of(arms, len(words))), arms=arms)
        self.traces = Join(site, Counter()).expect(FIRST, self.plan)
        self.become(runs)

    def become(self, runs: str) -> None:
        probes, copies = [PROBES[letter] for letter in runs.replace(" ", "")], 0
        made = ~unmarked_points(self.plan.segments[0], self.plan.arms) & (1 << 2 * len(self.route)) - 1
        self.states = np.array([state for *_, state in probes], np.uint8)
        for trace, (points, missing, state) in zip(self.traces, probes, strict=True):
            trace["seen"] = seen = made & (1 << points) - 1 & ~sum(1 << point for point in missing)
            trace["changed"] = seen & ~0x7F if state == CHANGED else 0
            trace["intact"], trace["sequences"] = seen & ~int(trace["changed"]), (copies % 256, (copies + 1) % 256)
            copies += (points > 6) + (points > 7)
            for hop, switch in enumerate(self.route):
                trace["path"][hop] = switch if seen >> 2 * hop & 3 else trace["path"][hop]

    def read(self) -> Readings | None:
        heard = Heard(FIRST, self.states, 0.1, False)
        return Reader(self.site).read(self.plan, self.traces, self.traces["seen"].copy(), heard).get(0)

    def outcomes(self) -> list[Outcome]:
        mirrors, unanswered, found = Mirrors(self.site.fabric), self.states < PROMPT, np.zeros_like(self.states)
        mirrors.count(self.plan, self.traces, unanswered, False)
        sent = Round(self.plan.segments, self.traces, unanswered, True, True, True, 100, 100, self.plan.arms)
        judge(sent, mirrors.counts, self.site.fabric.egress, found)
        self.missed = mirrors.counts.batch[..., 1].sum()
        return [Outcome(outcome) for outcome in found[unanswered]]


def counted(readings: Readings, gap: int, names: str, hop: int = 3) -> list[float]:
    counts = readings.passages["counts"][readings.passages["hop"] == hop].sum(axis=0)[gap]
    return [counts[getattr(told, name)] for name in names.split()]


@pytest.mark.parametrize(
    ("run", "shape"),
    [
        ("...x......", "SINGLE"),
        ("x.........", "SINGLE"),
        ("..x..x....", "SEVERAL"),
        (".....xxxxx", "TAIL"),
        (".....xx.xx", "TAIL"),
        ("xxxxxxxxxx", "ENTIRE"),
        (".........x", "PARTIAL"),
        ("...xn.....", "PARTIAL"),
        (".x.", "PARTIAL"),
        ("...c......", "DAMAGED"),
    ],
)
def test_a_run_counts_once_by_the_shape_of_its_loss(site, run, shape):
    readings, shapes = Traced(site, run).read(), "SINGLE SEVERAL TAIL ENTIRE PARTIAL DAMAGED"
    assert counted(readings, AFTER, shapes) == [name == shape for name in shapes.split()]
    assert counted(readings, AFTER, "RUNS PROBES DIED") == [1, len(run), run.count("x") + run.count("c")]
    assert not any(counted(readings, BEFORE, f"DIED {shapes}"))
    assert readings.losses[["probe_id", "arm", "last", "limit"]].tolist() == [
        (FIRST + run.replace("c", "x").index("x"), 77, 6, 8)
    ]


def test_each_loss_counts_in_its_own_gap_and_a_lost_copy_in_none(site):
    traced = Traced(site, "s.b.m.x.y..n")
    readings, names = traced.read(), "PROBES DIED NEXT DUE MISSED"
    assert readings.passages[["behind", "node", "ahead", "rack", "nic"]].tolist() == [(*traced.route[2:5], NONE, NONE)]
    assert counted(readings, BEFORE, names) == [11, 1, 1, 9, 1]
    assert counted(readings, AFTER, names) == [10, 1, 1, 8, 1]
    assert readings.losses[["last", "limit"]].tolist() == [(-1, 4), (4, 6), (6, 8), (8, 14)]


def test_a_mirror_that_is_dark_or_policed_shows_in_runs_that_passed(site):
    readings = Traced(site, "mmmmmmmmmm ......mmmm .....mmmmm mmmm......").read()
    assert counted(readings, BEFORE, "DARK CUT DIED") == [1, 1, 0]


def test_a_run_that_was_not_sent_whole_is_left_out_and_few_losses_are_listed(site):
    assert Traced(site, "..xu").read() is None
    readings = Traced(site, ".x. " * 20).read()
    assert len(readings.losses) == MOST_LOSSES and counted(readings, AFTER, "DIED") == [20]


def test_at_the_tor_only_runs_with_a_loss_name_their_nic(site):
    traced = Traced(site, ".......... ...x...... ..........", to_hosts=True)
    rows = (rows := traced.read().passages)[rows["hop"] == 3]
    assert rows[["behind", "node", "ahead", "rack", "nic"]].tolist() == [
        (traced.route[2], TOR, HOST, 0, nic) for nic in (NONE, traced.traces["nic"][10])
    ]
    assert rows["counts"][:, AFTER, told.RUNS].tolist() == [2, 1]


@pytest.mark.parametrize(("run", "died"), [("hhhhhhhhhh", 0), ("hhhhHhhhhh", 0), ("hhhhXhhhhh", 1), ("hXh", 0)])
def test_above_a_silent_host_only_the_tors_numbering_shows_a_loss(site, run, died):
    readings = Traced(site, run, to_hosts=True).read()
    assert (readings.passages["counts"][:, :, told.DIED].sum() if readings else 0) == died


def test_a_later_look_counts_only_the_replies_that_have_come_since(site):
    traced = Traced(site, "hhhhhhhhhh", to_hosts=True)
    assert not traced.read().is_later
    traced.become("lllyllhhhh")
    later = traced.read()
    assert later.is_later and later.passages["hop"].tolist() == [4]
    assert counted(later, AFTER, "PROBES DIED SINGLE", hop=4) == [6, 1, 1]
    assert traced.read() is None


def test_outcomes_expect_no_copy_where_the_mark_is_off(site):
    for traced in (Traced(site, "....", marks=(2, 4)), Traced(site, "....", to_hosts=True, marks=(3,))):
        assert traced.outcomes() == [] and traced.missed == 0


def test_a_leaf_that_was_not_to_copy_a_probe_does_not_show_that_it_was_lost(site):
    """The ToR's mirror is off, so only the leaves' could."""
    for marks, outcome in (((1, 2, 3), Outcome.network_timeout), ((1, 3), Outcome.insufficient_evidence)):
        traced, mirrors, found = (
            Traced(site, "ssss", to_hosts=True, marks=marks),
            Mirrors(site.fabric),
            np.zeros(4, "u1"),
        )
        mirrors.counts.batch[-1, :, 0] = 100
        sent = Round(traced.plan.segments, traced.traces, np.ones(4, bool), True, True, True, 0, 0, traced.plan.arms)
        judge(sent, mirrors.counts, site.fabric.egress, found)
        assert {*found.tolist()} == {outcome}


def test_a_probes_story_says_where_it_had_no_mark(site):
    traced = Traced(site, "x")
    intent, lost = Intent(FIRST, 1, traced.plan.encode()), np.zeros(1, np.uint32)
    seal = Seal(intent, Outcome.answered, lost, np.uint8([Outcome.network_timeout]), keep_paths(traced.traces, lost))
    hops = describe_probe(site.fabric, seal, FIRST)["hops"]
    assert [(hop["marked"], hop["ingress"]) for hop in hops] == [(at in (2, 3, 4), at in (2, 3)) for at in range(7)]
