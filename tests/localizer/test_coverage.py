"""What `healthy` takes. Each test is a timeline of one prober's reports, two a second."""

import numpy as np
import pytest

from hopsight.localizer.coverage import Surveyor
from hopsight.localizer.mirrors import Mirrors
from hopsight.messages import MirrorHealth, Watch
from hopsight.records import Reason
from hopsight.site import Site

STEP_S = 0.5


class Timeline:
    def __init__(self, site: Site, due: int = 3, missed: int = 0) -> None:
        """Of each switch's copies in one step. The smallest rack, of one host and with no egress copies, is due 3."""
        self._due, self._missed = due, missed
        self._site, self._mirrors, self._now = site, Mirrors(site.fabric), 100.0
        self._surveyor = Surveyor(site, self._mirrors)

    def run(self, seconds: float, headroom: float, copies: bool = True, maintained: bool = False) -> list[bool]:
        """Whether the last ToR is healthy after each step. With no `headroom`, the prober is not heard at all."""
        fabric, rate, healthy = self._site.fabric, headroom * self._site.rates.needed, []
        racks, tours = np.tile([rate, rate, 0], (len(fabric) - fabric.first_tor, 1)), np.full((len(fabric), 3), rate)
        each, in_maintenance = np.full(len(fabric), copies, np.uint32), [len(fabric) - 1] * maintained
        for _ in range(round(seconds / STEP_S)):
            self._now = now = self._now + STEP_S
            if headroom:
                self._surveyor.hear("prober-0", Watch(STEP_S, 0, racks, tours, 0 * tours, 1.0, 1.0, {}), now)
            self._mirrors.count("analyzer-0", MirrorHealth(each, self._due * each, self._missed * each, {}), now)
            self._mirrors.age(now, STEP_S, self._surveyor.carrying)
            self._surveyor.survey([], in_maintenance, now, STEP_S)
            healthy.append(self._surveyor.report([], [], in_maintenance, {}, now).reasons[-1] == Reason.watched)
        return healthy


def first_healthy_s(readings: list[bool]) -> float:
    first = readings.index(True)
    assert all(readings[first:])
    return (first + 1) * STEP_S


@pytest.mark.parametrize(("headroom", "earned_s"), [(4.1, 3), (2.1, 5), (1.1, 8.5)])
def test_after_a_start_healthy_takes_the_probes_that_the_promise_needs(site, headroom, earned_s):
    assert first_healthy_s(Timeline(site).run(20, headroom)) == earned_s


@pytest.mark.parametrize(
    "gap", [{"headroom": 0}, {"headroom": 4.1, "copies": False}, {"headroom": 4.1, "maintained": True}], ids=str
)
def test_after_a_long_gap_it_is_earned_again(site, gap):
    timeline = Timeline(site)
    timeline.run(15, 4.1)
    assert not timeline.run(9, **gap)[-1]
    assert first_healthy_s(timeline.run(15, 4.1)) == 3


def test_a_gap_that_the_headroom_covers_costs_nothing_afterwards(site):
    timeline = Timeline(site)
    timeline.run(15, 4.1)
    timeline.run(5, 0)
    assert all(timeline.run(15, 4.1))


def test_a_mirror_that_has_missed_most_of_a_few_copies_is_not_yet_taken_for_sound(site):
    assert not any(Timeline(site, due=2, missed=2).run(6, 4.1))


@pytest.mark.parametrize(("counted", "alerted", "notices"), [(1.0, False, 1), (0.1, False, 0), (1.0, True, 0)])
def test_hosts_are_called_silent_only_on_a_fair_share_of_their_probes(site, counted, alerted, notices):
    fabric, surveyor = site.fabric, Surveyor(site, Mirrors(site.fabric))
    racks, tours = np.tile([4000.0, 4000, 0], (len(fabric) - fabric.first_tor, 1)), np.full((len(fabric), 3), 4000.0)
    racks[0] = 4000 * counted, 2000 * counted, 0
    for now in np.arange(100, 104, STEP_S):
        surveyor.hear("prober-0", Watch(STEP_S, 0, racks, tours, 0 * tours, 1.0, 1.0, {}), now)
        surveyor.survey([], [], now, STEP_S)
    assert len(surveyor.report([fabric.first_tor] * alerted, [], [], {}, now).notices) == notices
