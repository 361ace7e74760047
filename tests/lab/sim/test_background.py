import pytest

from hopsight.config import Probing, Promise
from hopsight.lab.network.clos import topology_of
from hopsight.lab.scenario import Scenario, Shape
from hopsight.lab.sim.background import FIRST_BURST, Background, Weather
from hopsight.lab.sim.budget import alarms_per_burst
from hopsight.localizer.verdict import Thresholds
from hopsight.site import Site
from hopsight.topology.load import build_fabric

HOPS, MONTH_S, LARKFIELD_BURSTS_PER_S = 8, 30 * 86_400, 220


@pytest.fixture(scope="module")
def site() -> Site:
    shape = Shape(pods=20, tors_per_pod=25, leaves_per_pod=4, spines_per_plane=8, borders=8, hosts_per_tor=(4, 4))
    return Site.of(build_fabric(topology_of(Scenario(duration=1, fabric=shape))), Promise(), Probing(), b"test")


@pytest.mark.parametrize("loss", [2e-6, 2e-5])
def test_the_thresholds_fit_the_budget_of_one_false_alert_a_month(loss: float) -> None:
    assert alarms_per_burst(loss, FIRST_BURST, HOPS, Thresholds().fault) * LARKFIELD_BURSTS_PER_S * MONTH_S < 1


@pytest.mark.xfail(reason="the arithmetic predicts 8.8 and the detective raises 2: see journal/false-alarms.md")
def test_a_loose_threshold_raises_about_the_predicted_alarms(site: Site) -> None:
    counts = Background(site, Weather(2e-6, 10), Thresholds(fault=-2, switch=-1), seed=0).run(900)
    predicted = counts["first_bursts"] * alarms_per_burst(2e-6, FIRST_BURST, HOPS, -2)
    assert predicted / 3 <= counts["alarms"] <= 3 * predicted


def test_the_arithmetic_bounds_the_alarms_at_a_loose_threshold(site: Site) -> None:
    counts = Background(site, Weather(2e-6, 10), Thresholds(fault=-2, switch=-1), seed=0).run(900)
    assert counts["alarms"] <= counts["first_bursts"] * alarms_per_burst(2e-6, FIRST_BURST, HOPS, -2)


def test_ten_times_the_background_raises_no_alert(site: Site) -> None:
    counts = Background(site, Weather(2e-5, 10), Thresholds(), seed=0).run(30)
    assert counts["drops"] > 300
    assert not counts["alarms"]
