"""Chooses the tests that get marked probes, since unmarked ones are not enough to pass them, or soon will not be."""

from itertools import compress

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.records import Reason
from hopsight.localizer.bounds.healthy import LossBounds, best_of
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.tuning import HEALTHY_ODDS, LOUD, WIDE_MARGIN
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN

URGENT_WEIGHT = 3  # chosen: further turns for a watch that is urgent
MOST_WATCHES = 1000
CURABLE = Reason.watched, Reason.too_few_probes, Reason.loss_not_located  # by more probes
UNOBSERVED = np.array([reason.coverage == "unobserved" for reason in Reason])


def choose_watches(
    evidence: Evidence,
    bounds: LossBounds,
    odds: np.ndarray,
    clean: np.ndarray,
    reasons: np.ndarray,
    are_swamped: bool,
    now: float,
) -> list[tuple[int, int, int]]:
    """The tests to watch, by node, way and class. Once begun, a watch goes on until its test has odds to spare. Those
    that will pass soonest come first."""
    first_tor, ripe = evidence.site.fabric.first_tor, min(max((now - bounds.started_at - 1) / bounds.window_s, 0), 1)
    best, needed, spare = best_of(odds), bounds.limit.clean * ripe, HEALTHY_ODDS * ripe
    near, ample = -needed - spare / 2, -needed - spare
    # A watch needs a head start, and the more so where the usual test has lost a probe to background.
    usual = min(float(np.median(odds[0] - clean[0])), HEALTHY_ODDS / 3)
    is_slipping = odds[0] > np.maximum(near - usual, clean[0] + HEALTHY_ODDS * 2 / 3 - 3 * usual)
    is_wanted = ((odds[0] > -needed) | is_slipping) & (best > ample)
    if not are_swamped:  # then mirrors seem lossy, and more copies would keep them so
        is_wanted |= (reasons == Reason.mirror_lossy)[:, None, None]
    # Beside a loud fault unmarked probes earn little, and what they earned before will soon be out of date.
    if (evidence.known.faults["rate"][:first_tor] > LOUD).any():
        is_wanted |= (bounds.outlook() > near) & (odds[1] > ample)
    # Stalled hosts answer seconds late, so their ToR's watch cannot wait until its old odds have faded.
    is_wanted[evidence.stalled_tors(now), :, 0] = True
    is_wanted &= (~UNOBSERVED[reasons] & (reasons != Reason.alert_open) & (ripe > 0))[:, None, None]
    tests = np.argwhere(is_wanted)[
        np.argsort(np.where(best > -needed, best, 1e4 - best)[is_wanted], kind="stable")[:MOST_WATCHES]
    ]
    ways = np.where(tests[:, 0] < first_tor, ACROSS, np.array([DOWN, DOWN, BOUNCE])[tests[:, 2]])
    watches = list(zip(tests[:, 0].tolist(), ways.tolist(), tests[:, 1].tolist(), strict=True))
    # One that a loss or two would fail is listed again, to take what rate is spare, if marked probes are
    # clearing it.
    is_urgent = (
        (best > near)
        & (odds[1] < clean[1] / WIDE_MARGIN + HEALTHY_ODDS / 2)
        & are_among(reasons, CURABLE)[:, None, None]
    )
    return [
        *dict.fromkeys(watches),
        *[*dict.fromkeys(compress(watches, is_urgent[tuple(tests.T)]))] * URGENT_WEIGHT,
    ]
