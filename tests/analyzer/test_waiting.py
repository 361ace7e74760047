"""One round at its owner, while another analyzer's capture is behind. The round's look is asked for at second 10."""

from collections import Counter

import numpy as np
import pytest

from hopsight.analyzer.analyzer import NO_COPIES, Analyzer
from hopsight.analyzer.capture import Capture
from hopsight.analyzer.captures import HANDOVER_S
from hopsight.base.records import Outcome, batch_id
from hopsight.cluster import messages
from hopsight.plan.rounds import NICS, Plan, segment
from hopsight.wire.trains import pack, unpack
from hopsight_lab.network.model import Network

FIRST, PROBES, VICTIM = batch_id(2, 5), 20, 7
ROWS = [segment(NICS, 3, PROBES, port=20000)]
PLAN = Plan.of(0, ROWS)


@pytest.fixture(scope="module")
def records(site, small_scenario, write) -> np.ndarray:
    """The records of all the copies but the victim's."""
    network, capture = Network(small_scenario, site.fabric), Capture(site, Counter())
    probes = write(ROWS, first=FIRST).packets
    network.carry("prober-0", pack(probes[:VICTIM] + probes[VICTIM + 1 :]), 1.0)
    capture.read(pack([copy for name, due in network.due(2.0) if "analyzer" in name for copy in unpack(due)]))
    return capture.shuffle(["owner"])[0][1]


class Owner:
    """The analyzer, with its messages, its ledger and its peer. That has all the copies, from second 10 on."""

    name = "owner"

    def __init__(self, site, records: np.ndarray, paused: tuple[float, float] = (0, 0)) -> None:
        self.now, self.said, self.analyzers, self.overflows = 5.0, [], ["owner", "peer"], Counter()
        self._records, self._paused, self.number = records, paused, 0
        self.analyzer = Analyzer(site, lambda: None, self, self, lambda: self.overflows["owner"])
        self.run_until(9.9, messages.Expect(FIRST, PLAN.encode()))
        self.run_until(10, messages.Sent(FIRST))

    def live(self, role: str) -> list[str]:
        return list(self.analyzers) if role == messages.ANALYZER else ["localizer"]

    def send(self, role: str, name: str, message: tuple) -> None:
        self.said.append((self.now, message))

    def ask(self, method: str, *args: object, then: object) -> None:
        self.said += [(self.now, seal) for seal in args if method == "seal"]

    def run_until(self, second: float, *then: tuple) -> None:
        while self.now < second:
            self.now, received = round(self.now + 0.01, 2), []
            if not self._paused[0] <= self.now < self._paused[1]:
                records, self.number = self._records if self.now >= 10 else NO_COPIES, self.number + 1
                received = [("peer", messages.Copies(records, 0.0, self.number, self.overflows["peer"]))]
            self.analyzer.tick(received, self.now)
        self.analyzer.tick([("prober", message) for message in then], self.now)

    def first(self, kind: str) -> tuple:
        return next((at, message) for at, message in self.said if type(message).__name__ == kind)

    def victims_outcome(self) -> Outcome:
        missing = np.array([VICTIM], np.uint32)
        part = messages.RoundReport(FIRST, PLAN.encode(), missing, missing[:0], True, True)
        self.run_until(12, messages.Report(FIRST, [part], False))
        self.run_until(12.6)
        return Outcome(self.first("Seal")[1].outcomes[0])


@pytest.mark.parametrize(("resumes_at", "look_at"), [(0, 10.03), (10.8, 10.8), (99, 11.2)])
def test_a_look_waits_for_a_paused_capture_but_not_for_ever(site, records, resumes_at: float, look_at: float) -> None:
    owner = Owner(site, records, paused=(9.95, resumes_at))
    owner.run_until(12)
    assert owner.first("Traced")[0] == pytest.approx(look_at, abs=0.025)
    assert owner.analyzer.counters["looks_incomplete"] == (resumes_at == 99)


def test_an_analyzers_own_pause_is_no_wait_and_a_look_asked_for_long_ago_is_dropped(site, records) -> None:
    owner = Owner(site, records, paused=(9.95, 12.5))
    owner.now = 12.0
    owner.run_until(13, messages.Sent(FIRST, age_s=2))
    owner.run_until(14)
    assert [at for at, message in owner.said if isinstance(message, messages.Traced)] == [pytest.approx(12.5)]


def test_a_look_does_not_wait_for_a_capture_that_is_gone(site, records) -> None:
    owner = Owner(site, records, paused=(9.95, 99))
    owner.run_until(10.1)
    owner.analyzers.remove("peer")
    owner.run_until(12)
    assert owner.first("Traced")[0] == pytest.approx(10.11)


@pytest.mark.parametrize(
    ("paused", "expected"),
    [
        pytest.param((0, 0), Outcome.network_timeout, id="in time"),
        pytest.param((9.95, 12.3), Outcome.network_timeout, id="the seal waits"),
        pytest.param((10.2, 99), Outcome.insufficient_evidence, id="late copies may still be in its socket"),
    ],
)
def test_a_seal_counts_a_copy_as_missing_only_once_every_capture_has_caught_up(site, records, paused, expected) -> None:
    assert Owner(site, records, paused).victims_outcome() == expected


@pytest.mark.parametrize("mishap", ["owner", "peer", "message lost", "peer gone"])
def test_no_mirror_is_sound_while_a_capture_overflows(site, records, mishap: str) -> None:
    owner = Owner(site, records)
    owner.overflows[mishap] += 9
    owner.number += mishap == "message lost"
    owner.analyzers = ["owner"] if mishap == "peer gone" else owner.analyzers
    assert owner.victims_outcome() == Outcome.insufficient_evidence
    health = [message for _, message in owner.said if isinstance(message, messages.MirrorHealth)]
    assert health[-1].counters["copies_overflowed"] == 9 * (mishap == "owner")


def test_an_analyzer_says_that_it_is_joining_for_as_long_as_its_start_leaves_lost_probes_undecided(site, records):
    """The analyzer starts at second 5. Another's going, later on, is no start of its own."""
    owner = Owner(site, records)
    owner.analyzers = ["owner"]
    owner.run_until(12)
    health = [(at, said.counters) for at, said in owner.said if isinstance(said, messages.MirrorHealth)]
    assert health[0][0] < 5 + HANDOVER_S < 11 < health[-1][0]
    for at, counters in health:
        assert counters["joining_seconds"] == pytest.approx(max(0, health[0][0] + HANDOVER_S - at))


def test_copies_that_overtake_their_rounds_plan_are_joined_when_it_comes(site, records) -> None:
    owner = Owner(site, NO_COPIES)
    analyzer = Analyzer(site, lambda: None, owner, owner)
    analyzer.tick([("peer", messages.Copies(records, 0.0, 1))], 10)
    analyzer.tick([("prober", messages.Expect(FIRST, PLAN.encode()))], 10.02)
    counted = analyzer.counters["copies_joined"], analyzer.counters["copies_unmatched"]
    assert counted == (len(records), 0)


def test_the_count_of_unmatched_copies_never_falls_and_lacks_none_for_long(site, records) -> None:
    owner = Owner(site, NO_COPIES)
    analyzer, copies = Analyzer(site, lambda: None, owner, owner), ("peer", messages.Copies(records, 0.0, 1))
    analyzer.tick([copies], 10)
    analyzer.tick([("prober", messages.Expect(FIRST, PLAN.encode()))], 10.02)
    strays = records.copy()
    strays["ticket"] += 1 << 30
    analyzer.tick([("peer", messages.Copies(strays[:1], 0.0, 2))], 10.04)
    for now in np.arange(10.05, 12, 0.05):
        analyzer.tick([], now)
    told = [said.counters.get("copies_unmatched", 0) for _, said in owner.said if type(said) is messages.MirrorHealth]
    assert told == sorted(told) and told[-1] == 1
