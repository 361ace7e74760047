from pathlib import Path

import pytest

from hopsight.config import Probing, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape, load_scenario
from hopsight.lab.sim.background import LEAD_BURSTS, Background, Traffic, Weather
from hopsight.lab.sim.budget import alarms_per_s
from hopsight.localizer.verdict import Thresholds
from hopsight.site import Site
from hopsight.topology.load import build_fabric

DRILLS, MONTH_S = Path(__file__).parents[3] / "drills", 30 * 86_400


def site_of(scenario: Scenario) -> Site:
    return Site.of(build_fabric(topology_of(scenario)), Promise(), Probing(), b"test")


@pytest.fixture(scope="module")
def site() -> Site:
    shape = Shape(pods=20, tors_per_pod=25, leaves_per_pod=4, spines_per_plane=8, borders=8, hosts_per_tor=(4, 4))
    return site_of(Scenario(duration=1, fabric=shape))


@pytest.fixture(scope="module")
def larkfield() -> Site:
    return site_of(load_scenario(DRILLS / "larkfield.yaml"))


def predicted_and_observed(site: Site, weather: Weather, threshold: float, seconds: float) -> tuple[float, int]:
    thresholds = Thresholds(fault=threshold, switch=-1, witnesses=-9)
    counts = Background(site, weather, thresholds, seed=0).run(seconds)
    return seconds * alarms_per_s(site.fabric, Traffic.of(weather.loss, counts), thresholds), counts["alarms"]


@pytest.mark.parametrize("loss", [2e-6, 2e-5])
def test_the_thresholds_fit_the_budget_of_one_false_alert_a_month(larkfield: Site, loss: float) -> None:
    """With all of the allowance for marked probes spent on leads, and as much again on following them up.
    The arithmetic is checked only to within a factor of three, so it must leave that much room."""
    probes = larkfield.rates.marked_focus
    traffic = Traffic(loss, probes / sum(LEAD_BURSTS), probes / max(LEAD_BURSTS), probes)
    assert alarms_per_s(larkfield.fabric, traffic, Thresholds()) * MONTH_S < 1 / 3


def test_a_loose_threshold_raises_about_the_predicted_alarms_and_no_more(site: Site) -> None:
    predicted, observed = predicted_and_observed(site, Weather(2e-6, 10), threshold=-2, seconds=900)
    assert predicted / 3 <= observed <= predicted


def test_dozens_of_alarms_are_predicted_to_within_a_factor_of_two(site: Site) -> None:
    predicted, observed = predicted_and_observed(site, Weather(6e-6, 10), threshold=0, seconds=4500)
    assert predicted > 20
    assert predicted / 2 <= observed <= 2 * predicted


def test_ten_times_the_background_raises_no_alert(site: Site) -> None:
    counts = Background(site, Weather(2e-5, 10), Thresholds(), seed=0).run(120)
    assert counts["drops"] > 1200
    assert not counts["alarms"]


def test_ten_times_the_background_orders_fewer_probes_than_its_leads_send(site: Site) -> None:
    """Each order turns up new drops. Following all of those took the allowance that real faults' leads needed."""
    counts = Background(site, Weather(2e-5, 5), Thresholds(), seed=0).run(120)
    assert counts["ordered_probes"] < counts["leads"] * sum(LEAD_BURSTS)
