from hopsight.localizer.experiments.gear import Gear
from hopsight.localizer.experiments.health import HEALTHY_ODDS, odds_of_health
from hopsight.localizer.experiments.screen import LOG_ROWS, Screen
from hopsight.plan.site import Site


def test_a_loss_that_was_drafted_in_a_full_log_and_not_kept_leaves_switches_healthy(site: Site) -> None:
    now, screen = 1000.0, Screen.of(site)
    screen.passed[:], screen.log["at"], screen.logged[0] = 5000, now - 60, LOG_ROWS + 7
    screen.log["at"][7] = now
    assert (odds_of_health(Gear.of(site, 0), screen, site.promise.loss, now)[0] > HEALTHY_ODDS).all()
