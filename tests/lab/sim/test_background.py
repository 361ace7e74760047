"""The false-alarm budget: its arithmetic, and the real localizer on a made-up fleet with nothing broken."""

from pathlib import Path

import numpy as np
import pytest
from false_alarm_budget import Thresholds, alarms_on_counts, allowed, chance_in_a_trial
from false_alarms import Part, allowed_in, report, simulate

from hopsight.base.config import Promise
from hopsight.localizer.tuning import BACKGROUND, CLEAR_ODDS, SOUGHT
from hopsight.plan.site import Site
from hopsight.topology.load import build_fabric
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, load_scenario

DRILLS, MONTH_S = Path(__file__).parents[3] / "drills", 30 * 86_400
FABRIC = {"pods": 20, "tors_per_pod": 25, "leaves_per_pod": 4, "spines_per_plane": 8, "borders": 8, "hosts_per_tor": 4}
USUAL, LOOSE = BACKGROUND / 10, Thresholds(alert=-4, critical=-2, rival=-8)


def fleet(loss: float, seconds: float, thresholds: Thresholds, quiet_faults: int = 0) -> Part:
    noise = {"loss": (loss, loss), "mirror_loss": 0.01, "busy_hosts": 0.01}
    scenario = Scenario.model_validate({"duration": 1, "fabric": FABRIC, "noise": noise})
    return simulate(scenario, seconds, thresholds, quiet_faults)


def test_the_thresholds_fit_the_budget_of_one_false_page_a_month() -> None:
    """This holds with all the allowance for marked probes spent on the shortest trials, and a factor of three spare."""
    scenario = load_scenario(DRILLS / "larkfield.yaml")
    site = Site.of(build_fabric(topology_of(scenario)), Promise(), scenario.system_probing, b"test")
    trials = MONTH_S * site.rates.marked / (CLEAR_ODDS / SOUGHT[0])
    for loss in (USUAL, BACKGROUND):
        assert allowed(np.array([trials]), np.array([loss]), site.nodes, Thresholds(), is_page=True) < 1 / 3


def test_loose_thresholds_raise_alarms_but_no_more_than_predicted_and_fail_the_benchmark() -> None:
    part = fleet(2 * BACKGROUND, 40, LOOSE)
    assert 0 < len(part["alerts"]) <= allowed_in(part, is_page=False)
    assert report([part], days=0.01) > 0


@pytest.mark.parametrize("is_page", [False, True], ids=["alerts", "pages"])
def test_dozens_of_alarms_are_predicted_to_within_a_factor_of_two(is_page: bool) -> None:
    trials, nodes, thresholds = 5_000_000, 600, Thresholds(alert=3, critical=2, rival=-8)
    [predicted] = trials * chance_in_a_trial(np.array([BACKGROUND]), nodes, thresholds, is_page)
    observed = alarms_on_counts(trials, BACKGROUND, SOUGHT[1], nodes, thresholds, np.random.default_rng(0))[is_page]
    assert predicted > 20
    assert predicted / 2 <= observed <= predicted + 3 * predicted**0.5


def test_ten_times_the_usual_background_raises_no_alert_and_orders_fewer_probes_than_its_boosts() -> None:
    """Each order turns up new losses. Following all of those would take the allowance that real faults need."""
    part = fleet(10 * USUAL, 120, Thresholds())
    assert part["counts"]["probes_lost"] > 1200
    assert not part["alerts"] and report([part], days=1) == 0
    assert part["counts"]["marked"] < part["counts"]["boosted"]


def test_switches_that_lose_a_fifth_of_the_critical_rate_are_warned_of_and_never_page() -> None:
    alerts = fleet(USUAL, 60, Thresholds(), quiet_faults=20)["alerts"]
    assert len(alerts) >= 10 and {(alert["severity"], alert["true_loss"]) for alert in alerts} == {("warning", 0.0002)}
