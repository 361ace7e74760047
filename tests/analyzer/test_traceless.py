import numpy as np

from hopsight.analyzer.join import TRACE
from hopsight.analyzer.trails import trails_of
from hopsight.plan import Burst, Flow, Plan

PROBES, LOST = 100, [10, 30]


def breaks(site, without_copies: list[int]) -> list[tuple[int, int]]:
    traces, unanswered = np.zeros(PROBES, TRACE), np.isin(np.arange(PROBES), LOST)
    traces["tor"], traces["route"], traces["outward_hops"] = site.fabric.nic_switch[0], -1, site.fabric.levels
    traces["switches"], traces["seen"] = -1, 0x5555
    traces["seen"][without_copies] = 0
    [trail] = trails_of(site.fabric, 0, Plan.of_bursts(0, [Burst(Flow(20000, 8, 0), PROBES)]), traces, unanswered, True)
    return [(found.point, found.probes) for found in trail.breaks]


def test_a_lost_probe_without_any_copy_points_at_the_first_switch(site):
    assert breaks(site, LOST) == [(-1, 2)]


def test_but_not_when_answered_probes_lost_all_their_copies_too(site):
    assert breaks(site, list(range(5, 40))) == []
