"""The same checks as the audit runs them: without the allowances that a drill gets."""

from dataclasses import replace

import numpy as np
import pytest

from hopsight.base.records import Outcome
from hopsight_lab.audit.as_drill import until_it_may_vote
from hopsight_lab.record.layout import Layout
from hopsight_lab.scenario.schema import Shape
from tests.lab.checks.test_checks import (
    BREAKAGES,
    FAULTY,
    LEAF,
    LOST,
    NICS,
    PROBES_PER_S,
    SOUND,
    STALLED,
    alter,
    change,
    complaints,
    fail,
    happen,
    listing,
    notify,
    put,
    say,
    sound_record,
    tell,
)


def lose_quorum(record, start, end):
    for node in ("store-0", "store-1"):
        fail(record, node, start, end)


def burst(record, **limit):
    """A fifth more probes in one second, which begins between two whole ones."""
    record.scenario = record.scenario.model_copy(update=limit)
    record.wire.sent_at[: PROBES_PER_S // 5] = np.linspace(40.6, 41.4, PROBES_PER_S // 5)


EACH_NIC = PROBES_PER_S / NICS
SMALL_BREAKAGES = [
    ("alert_evidence", lambda r: tell(r, evidence=listing(LOST[:4]) + listing(LOST[4:5], leg="reply"))),
    ("alert_evidence", lambda r: tell(r, evidence=listing(LOST[[0, 1, 1]]))),
    ("alerts_in_time", lambda r: [lose_quorum(r, 6, 7), tell(r, seen_at=17.1)]),
    ("outcomes_in_time", lambda r: [lose_quorum(r, 6, 7), put(r.outcomes.seen_at, 0, 17.1)]),
    (
        "outcomes_true",
        lambda r: say(r, STALLED[:40], Outcome.network_timeout) or setattr(r.scenario.noise, "mirror_loss", 0.01),
    ),
    ("outcomes_true", lambda r: say(r, slice(3), Outcome.network_timeout)),
    ("alerts_precise", lambda r: [alter(r, peer=LEAF), tell(r, peer=LEAF)]),
    ("alerts_precise", lambda r: [alter(r, expect="either"), tell(r, loss=0.1)]),
    ("alert_kinds_true", lambda r: [alter(r, rate=0.95), tell(r, kind="blackhole")]),
    ("no_false_all_clear", lambda r: [alter(r, expect="either"), change(r.alerts, 2, seen_at=18)]),
    ("alerts_fire_once", lambda r: r.alerts.append(replace(r.alerts[0], seq=4, seen_at=36))),
    ("alerts_resolve", lambda r: [r.alerts.pop(), happen(r, "host_down", rack=FAULTY)]),
    ("no_false_alerts", lambda r: happen(r, "maintenance", 9, switch=FAULTY)),
    ("never_falsely_healthy", lambda r: change(r.coverage, 10, faulty=frozenset())),
    ("never_falsely_healthy", lambda r: change(r.coverage, 20, faulty=frozenset(), partial=frozenset([FAULTY]))),
    ("never_falsely_healthy", lambda r: lose_quorum(r, 40, 45)),
    ("never_falsely_healthy", lambda r: change(r.episodes, happen(r, "maintenance", switch=SOUND), end=35)),
    ("overdue_never_healthy", lambda r: happen(r, "loss", switch=SOUND, rate=0.001, expect="either")),
    ("notices_true", lambda r: notify(r, "unobserved_loss", LEAF, 10)),
    (
        "notices_true",
        lambda r: [happen(r, "host_down", rack="tor-*", share=0.01), notify(r, "hosts_silent", SOUND, 40)],
    ),
    ("budget_kept", lambda r: burst(r, probe_budget=1.1 * EACH_NIC)),
    ("nic_cap_kept", lambda r: burst(r, nic_cap=1.1 * EACH_NIC)),
]


def test_a_sound_record_passes():
    record = replace(sound_record(), is_strict=True)
    assert not [problem for check in {case[0] for case in BREAKAGES} for problem in complaints(record, check)]


def test_whatever_fails_a_drill_fails_a_strict_record():
    for number, (check, _, breakage) in enumerate(BREAKAGES):
        breakage(record := replace(sound_record(), is_strict=True))
        takes_over = "alerts_precise" if check == "every_alert_precise" else check  # those two divide the faults
        assert complaints(record, check) or complaints(record, takes_over), (number, check)


@pytest.mark.parametrize(("check", "breakage"), SMALL_BREAKAGES, ids=[case[0] for case in SMALL_BREAKAGES])
def test_a_strict_record_gets_no_allowance(check, breakage):
    breakage(record := sound_record())
    assert not complaints(record, check)
    assert complaints(replace(record, is_strict=True), check)


@pytest.mark.parametrize(
    ("disk", "gap_s", "has_quorum"), [("empty", 0.5, False), ("kept", 0.5, True), ("empty", 1.5, True)]
)
def test_only_the_audit_counts_a_store_that_is_back_without_its_disk_as_still_down(disk, gap_s, has_quorum):
    record = sound_record()
    fail(record, "store-0", 1, 6)
    record.episodes[-1].spec.disk = disk
    fail(record, "store-1", 6 + gap_s, 12)
    record.outcomes.seen_at[0] = 15
    assert complaints(record, "outcomes_in_time")
    audited = replace(record, episodes=[until_it_may_vote(episode, record) for episode in record.episodes])
    assert bool(complaints(replace(audited, is_strict=True), "outcomes_in_time")) == has_quorum


def test_what_is_below_a_switch_is_worked_out_once():
    layout = Layout(Shape(pods=3, tors_per_pod=4, leaves_per_pod=2, spines_per_plane=2, borders=2, hosts_per_tor=1))
    asked, neighbours = [], layout.neighbours
    layout.neighbours = lambda switch: asked.append(switch) or neighbours(switch)
    assert [len(layout.below(switch)) for switch in layout.switches] == [22] * 2 + [15] * 4 + [4] * 6 + [0] * 12
    assert sorted(asked) == sorted(layout.switches)


@pytest.mark.parametrize(
    ("outage", "ends_at", "is_due"), [((1, 9), 10, False), ((1, 9), 13, True), ((20, 29), 10, True)]
)
def test_only_an_alert_that_ended_without_a_quorum_may_lack_its_acknowledgement(outage, ends_at, is_due):
    record = sound_record()
    lose_quorum(record, *outage)
    record.acks.clear()
    change(record.alerts, 2, seen_at=ends_at)
    assert bool(complaints(record, "alerts_acknowledged")) == is_due
