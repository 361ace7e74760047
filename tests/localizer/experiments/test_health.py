"""`healthy` must follow from what was measured."""

import numpy as np

from hopsight.cli.warm_up_arms import TOR, rehearsal_site
from hopsight.cluster.experiments import LOST_PROBE
from hopsight.localizer.experiments.gear import Gear
from hopsight.localizer.experiments.health import HEALTHY_ODDS, odds_of_health
from hopsight.localizer.experiments.screen import LOG_ROWS, PERIOD_S, PERIODS, Screen, add_losses, period_of
from hopsight.localizer.experiments.table import Tables
from hopsight.localizer.experiments.tags import ABOVE
from hopsight.plan.site import Site
from hopsight.topology.graph import NONE


def odds_after(periods: list[tuple[int, int]], known_loss: float = 0.0) -> float:
    """In each period so many loopbacks passed the ToR, and so many were lost. The switch above has `known_loss`."""
    site = rehearsal_site()
    gear, screen, now = Gear.of(site, 0.0), Screen.of(site), 0.0
    gear.nodes["loss"][0] = known_loss
    for period, (passed, lost) in enumerate(periods):
        now, rows = 100 + (period + 0.5) * PERIOD_S, np.zeros(lost, LOST_PROBE)
        rows["nic"], rows["hops"], rows["path"][:, 1], rows["probes"] = NONE, 3, TOR, 1
        screen.passed[period_of.py_func(now)] = passed
        add_losses(gear, screen, rows, False, Tables.of(site, 1).slot_of, now)
    return float(odds_of_health(gear, screen, site.promise.loss, now)[0, TOR, ABOVE, 0])


def test_losses_count_in_full_though_they_brought_more_probes() -> None:
    assert odds_after([(600, 0)] * PERIODS) > HEALTHY_ODDS
    assert odds_after([(600, 0)] * (PERIODS - 1) + [(12_000, 12)]) < HEALTHY_ODDS


def test_probes_do_not_count_for_a_switch_where_their_loss_would_not_count_against_it() -> None:
    assert odds_after([(600, 31)] * PERIODS, known_loss=0.05) < HEALTHY_ODDS


def test_a_loss_that_was_drafted_in_a_full_log_and_not_kept_leaves_switches_healthy(site: Site) -> None:
    now, screen = 1000.0, Screen.of(site)
    screen.passed[:], screen.log["at"], screen.logged[0] = 5000, now - 60, LOG_ROWS + 7
    screen.log["at"][7] = now
    assert (odds_of_health(Gear.of(site, 0), screen, site.promise.loss, now)[0] > HEALTHY_ODDS).all()
