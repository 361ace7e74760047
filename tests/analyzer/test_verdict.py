"""Hand-built runs to one rack. Each probe is a word: how it ended, and which of its copies were lost."""

import numpy as np
import pytest

from hopsight.analyzer.join import TRACE
from hopsight.analyzer.mirrors import Mirrors
from hopsight.analyzer.verdict import Round, doubt_in_gaps, judge
from hopsight.base.records import Outcome
from hopsight.plan.rounds import NICS, Plan, segment

HOST, NETWORK, UNKNOWN = Outcome.host_timeout, Outcome.network_timeout, Outcome.insufficient_evidence
# The copies that came, from the border's ingress on: border, spine, leaf and ToR, and then the reply's way back.
PROBES = {
    "ok": ("11 11 11 11  11 11 11 11", True),
    "ok-no-tor": ("11 11 11 00  00 11 11 11", True),
    "ok-only-reply": ("00 00 00 00  11 11 11 11", True),
    "ok-no-leaf": ("11 11 00 11  11 00 11 11", True),
    "to-host": ("11 11 11 11", False),
    "to-host-no-ingress": ("11 11 11 01", False),
    "into-tor": ("11 11 11 10", False),
    "to-tor": ("11 11 11", False),
    "into-spine": ("11 10", False),
    "nothing": ("", False),
}
SOUND = ["ok ok ok ok"] * 10


def round_of(site, runs: list[str], large: bool = False, captured: bool = True) -> tuple[Plan, Round]:
    plan = Plan.of(0, [segment(NICS, 0, 1, run=len(run.split()), large=large) for run in runs])
    probes = [PROBES[word] for run in runs for word in run.split()]
    traces = np.zeros(len(probes), TRACE)
    traces["seen"] = [int("0" + copies.replace(" ", "")[::-1], 2) for copies, _ in probes]
    traces["outward_hops"], traces["hops"], traces["path"][:, 3:5] = 4, 8, site.fabric.nic_switch[0]
    unanswered = np.array([not answered for _, answered in probes])
    return plan, Round(plan.segments, traces, unanswered, True, True, captured, 100, 100)


def judged(site, plan: Plan, sent: Round, mirrors: Mirrors | None = None) -> list[Outcome]:
    mirrors, outcomes = mirrors or Mirrors(site.fabric), np.zeros(plan.count, np.uint8)
    mirrors.count(plan, sent.traces, sent.unanswered, False)
    judge(sent, mirrors.counts, site.fabric.egress, outcomes)
    doubt_in_gaps(sent, len(site.fabric), outcomes)
    mirrors.end_batch()
    return [Outcome(outcome) for outcome in outcomes[sent.unanswered]]


POLICED = ["ok ok ok ok-no-tor", *SOUND * 20, "ok ok ok-no-tor ok-no-tor"] * 2 + ["ok ok ok ok-no-tor"] * 8
CHOKED = [*SOUND * 10, *["to-host to-host-no-ingress to-host"] * 3]


@pytest.mark.parametrize(
    ("runs", "expected"),
    [
        pytest.param([*SOUND, "ok ok ok to-tor"], [NETWORK], id="a sound mirror speaks for the end of a run"),
        pytest.param([*SOUND, "to-tor to-tor to-tor to-tor"], [NETWORK] * 4, id="and for a whole one"),
        pytest.param([*POLICED, "ok ok ok to-tor"], [UNKNOWN], id="one that is now and then policed does not"),
        pytest.param([*POLICED, "ok ok ok to-host"], [UNKNOWN], id="nor for a missing reply"),
        pytest.param([*POLICED, "ok to-tor ok ok"], [NETWORK], id="but a later copy shows that it had tokens"),
        pytest.param([*POLICED, "ok to-host ok ok"], [HOST], id="for the reply too"),
        pytest.param(
            [*SOUND, "ok to-host to-tor to-tor to-tor"],
            [HOST, UNKNOWN, UNKNOWN, UNKNOWN],
            id="a host's policer hides the mirror's",
        ),
        pytest.param([*CHOKED, "into-tor ok"], [UNKNOWN], id="copies go missing only while the hosts are silent"),
        pytest.param(["into-spine", "to-tor"], [UNKNOWN, UNKNOWN], id="no mirror has been tested"),
        pytest.param([*SOUND, "nothing nothing", *SOUND], [NETWORK] * 2, id="one run vanishes among others"),
        pytest.param([*SOUND, *["nothing nothing"] * 3, *SOUND], [UNKNOWN] * 6, id="a train may never have left"),
        pytest.param(
            [*SOUND, "nothing ok nothing", *["nothing nothing nothing"] * 3],
            [NETWORK] * 11,
            id="but the prober's side does not drop them one by one",
        ),
    ],
)
def test_the_last_probes_outcomes(site, runs: list[str], expected: list[Outcome]) -> None:
    assert judged(site, *round_of(site, runs))[-len(expected) :] == expected


def test_the_leaves_speak_for_a_tor_that_no_probe_reached_unless_they_lose_copies(site) -> None:
    for others, expected in ((SOUND, NETWORK), ([*SOUND, *["ok ok-no-leaf"] * 5], UNKNOWN)):
        plan, sent = round_of(site, [*others, "into-spine"])
        sent.traces["path"][:-1, 3:5] = site.fabric.nic_switch[-1]
        assert judged(site, plan, sent) == [expected]


@pytest.mark.parametrize(("numbers", "expected"), [((0, 0, 0, 0), UNKNOWN), ((1, 2, 3, 4), NETWORK)])
def test_above_hosts_that_do_not_answer_only_the_tors_numbering_shows_that_no_copy_was_lost(site, numbers, expected):
    """With no replies, nothing measures how many copies its mirror is losing."""
    plan, sent = round_of(site, [*["to-host to-host"] * 10, "to-host to-tor to-host"])
    sent.traces["sequences"][[-3, -1]] = np.reshape(numbers, (2, 2))
    assert judged(site, plan, sent)[-2] == expected


def test_a_policer_is_remembered_for_some_seconds(site) -> None:
    mirrors, later = Mirrors(site.fabric), round_of(site, [*SOUND, "ok to-tor"])
    judged(site, *round_of(site, POLICED), mirrors)
    assert judged(site, *later, mirrors) == [UNKNOWN]
    mirrors.fade(10)
    assert judged(site, *later, mirrors) == [NETWORK]


def test_small_copies_do_not_speak_for_large_ones(site) -> None:
    mirrors, (plan, sent) = Mirrors(site.fabric), round_of(site, SOUND * 10)
    mirrors.count(plan, sent.traces, sent.unanswered, False)
    assert judged(site, *round_of(site, ["to-tor to-tor"], large=True), mirrors) == [UNKNOWN] * 2
    assert judged(site, *round_of(site, [*SOUND, "to-tor to-tor"], large=True), mirrors) == [NETWORK] * 2


def test_copies_of_large_loopbacks_which_are_shorter_at_the_tor_do_not_speak_for_large_probes(site) -> None:
    mirrors, (plan, sent) = Mirrors(site.fabric), round_of(site, SOUND * 10, large=True)
    sent.traces["nic"] = -1
    mirrors.count(plan, sent.traces, sent.unanswered, False)
    assert judged(site, *round_of(site, ["to-tor to-tor"], large=True), mirrors) == [UNKNOWN] * 2


def test_large_copies_from_before_the_way_grew_too_narrow_do_not_speak_for_later_ones(site) -> None:
    """The hosts ignore probes, so no later copy is ever known to have been due."""
    mirrors = Mirrors(site.fabric)
    judged(site, *round_of(site, ["to-host to-host"] * 3, large=True), mirrors)
    mirrors.fade(0.5)
    plan, sent = round_of(site, ["to-host to-host"] * 10)
    mirrors.count(plan, sent.traces, sent.unanswered, False)
    assert judged(site, *round_of(site, ["to-tor to-tor"], large=True), mirrors) == [UNKNOWN] * 2


def test_large_copies_that_never_fit_cast_no_doubt_on_small_ones(site) -> None:
    mirrors = Mirrors(site.fabric)
    for _ in range(2):
        mirrors.fade(20)
        judged(site, *round_of(site, ["ok-only-reply ok-only-reply"] * 20, large=True), mirrors)
    assert judged(site, *round_of(site, [*SOUND, "to-tor to-tor"]), mirrors) == [NETWORK] * 2


@pytest.mark.parametrize(
    ("numbers", "expected"),
    [
        pytest.param([(255, 0), (0, 1)], NETWORK, id="no copy was made in between"),
        pytest.param([(255, 0), (1, 2)], UNKNOWN, id="one was"),
        pytest.param([(7, 0), (9, 14)], NETWORK, id="interleaved numbers say nothing"),
    ],
)
def test_the_tors_numbers_show_a_lost_egress_copy(site, numbers: list[tuple[int, int]], expected: Outcome) -> None:
    plan, sent = round_of(site, [*SOUND, "into-tor ok"])
    sent.traces["sequences"][-2:, :2] = numbers
    assert judged(site, plan, sent) == [expected]


@pytest.mark.parametrize(("following", "expected"), [((8, 9), NETWORK), ((9, 10), UNKNOWN), ((12, 13), UNKNOWN)])
def test_the_tors_numbers_show_a_drop_though_the_analyzers_may_have_lost_copies(site, following, expected) -> None:
    plan, sent = round_of(site, [*SOUND, "into-tor ok"], captured=False)
    sent.traces["sequences"][-2:, :2] = (7, 0), following
    assert judged(site, plan, sent) == [expected]


def test_no_mirror_is_sound_while_the_analyzers_themselves_lose_copies(site) -> None:
    assert judged(site, *round_of(site, [*SOUND, "to-tor to-host ok"], captured=False)) == [UNKNOWN] * 2


@pytest.mark.parametrize(("beside", "expected"), [([], UNKNOWN), (["ok ok"], NETWORK)])
def test_a_mirror_speaks_for_many_missing_copies_only_if_it_made_one_in_their_round(site, beside, expected) -> None:
    mirrors, (plan, earlier) = Mirrors(site.fabric), round_of(site, SOUND)
    mirrors.count(plan, earlier.traces, earlier.unanswered, False)
    assert {*judged(site, *round_of(site, [*beside, *["to-tor " * 24] * 3]), mirrors)} == {expected}
