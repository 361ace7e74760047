"""A prober that is short of its core keeps the lean pace for as many racks as it can."""

from random import Random

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.plan.rates import lean_pace
from hopsight.plan.rounds import Avoided, Plan
from hopsight.plan.site import Site
from hopsight.prober.baseline import BASELINE_S, BaselinePlanner
from hopsight.prober.thinning import LEAST_SHARE, Thinning
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario

SHAPE = {"pods": 16, "tors_per_pod": 20, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}


@pytest.fixture(scope="module")
def busy() -> Site:
    scenario = Scenario(duration=1, fabric=SHAPE, cluster={"probers": 1})
    site = Site.of(build_fabric(topology_of(scenario)), Promise(), Probing(), b"")
    assert site.rates.is_busy
    return site


def large_by_rack(site: Site, pace: float, may_thin: bool) -> np.ndarray:
    """A second: the probes to its hosts, and the loopbacks' visits to its ToR."""
    plan = Plan(0, BaselinePlanner(site, Random(0)).segments(0, 1, Avoided(), pace, may_thin=may_thin))
    probes = plan.probes(site.routing, np.arange(plan.marked, plan.count))
    probes, first_tor = probes[probes["payload"] > 1000], site.fabric.first_tor
    visited = probes["route"][np.arange(probes["route"].shape[1]) < probes["hops"][:, None]]
    racks = site.rack_of[probes["nic"][probes["nic"] >= 0]], visited[visited >= first_tor] - first_tor
    return np.array([np.bincount(each) for each in racks]) / BASELINE_S


@pytest.mark.parametrize(("share", "full_pods"), [(0.7, 3), (0.9, 11)])
def test_the_first_racks_keep_their_probes_and_loopbacks_for_the_same_work(busy, share, full_pods):
    lean = lean_pace(busy.rates)
    full, even, thinned = (large_by_rack(busy, *it) for it in ((lean, False), *((share * lean, it) for it in (0, 1))))
    by_pod = (thinned / full).reshape(2, SHAPE["pods"], -1).mean(axis=2)
    assert thinned.sum(axis=1) == pytest.approx(even.sum(axis=1), rel=0.01)
    assert by_pod[:, :full_pods].min() > 0.95 and by_pod.min() > 0.95 * LEAST_SHARE


def test_no_rack_is_thinned_where_that_would_keep_no_more_of_them_healthy():
    for share in (0.0, 0.3, LEAST_SHARE, 0.97, 1.0, 1.5):
        assert Thinning.of(range(100, 300), 0.5 * share, 0.5) == Thinning.even(0.5 * share)


@pytest.mark.parametrize("racks", [0, 1, 7, 1250])
def test_thinning_neither_adds_work_nor_starves_a_rack(racks):
    own = range(50, 50 + racks)
    for pace in np.linspace(0.01, 1, 100).tolist():
        paces = [*map(Thinning.of(own, pace, 0.96).pace_of, own)]
        assert sum(paces) == pytest.approx(pace * racks)
        assert all(min(pace, 0.96 * LEAST_SHARE) - 1e-9 <= each <= max(pace, 0.96) for each in paces)
