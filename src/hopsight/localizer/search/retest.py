"""Whether probes like those that a fault took have since been spared, on the port where it took them.

A fault is followed at the place that fitted best, by whatever crosses that. This may be wider than where it was seen:
all its losses may have been on one port, or of full-size packets. If no such probe gets there any more, because a rack
is off or a link is shut, the other probes show nothing, and the alert stays open.
"""

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.damage import reached_damaged
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.search.trial import Aim, Trial
from hopsight.localizer.tuning import (
    ACTIVE_S,
    CLEAR_ODDS,
    LEAST_EVENTS,
    LOSSY_MIRROR,
    SURE,
    WATCH_RATE,
)
from hopsight.topology.graph import NONE


def only_port(weighing: Weighing) -> int:
    """The port that nearly all the losses of a wider fault used, if there is one."""
    is_own = weighing.shares > 0.5
    if weighing.fault["port"] != NONE or is_own.sum() < 2 * LEAST_EVENTS:
        return NONE
    ports = weighing.rows["path"]["ports"][np.flatnonzero(is_own), weighing.hops[is_own]]
    counts = max((np.bincount(ports[:, stage] + 1, minlength=2)[1:] for stage in (ENTERING, LEAVING)), key=np.max)
    return int(counts.argmax()) if counts.max() >= SURE * len(ports) else NONE


def like_the_lost(trial: Trial) -> Aim:
    """The probes that must be spared. With LARGE they must be large. Without PINNED they must then be routed too,
    since a loopback shrinks at each hop."""
    aim = trial.fault_aim or trial.aim
    port = aim.to_prober if aim.to_prober != NONE else aim.only_port
    return Aim(aim.way, aim.cell & ~LARGE if trial.takes_small else aim.cell, port)


def count_retest(evidence: Evidence, trial: Trial, now: float) -> None:
    """Brings `trial.retest_odds` up to date. The first seconds of a clean spell do not count, since the last of the
    right probes may have been sent in those."""
    assert trial.fault is not None
    is_first, seconds, trial.retested_at = np.isinf(trial.retested_at), min(now - trial.retested_at, 1.0), now
    if is_first and trial.was_proved:
        trial.large_missed = _large_missed(evidence, trial.node)
    if is_first or trial.clean_s < ACTIVE_S:
        trial.retest_odds = 0.0
    elif not trial.is_retested or _arrive_damaged(evidence, trial, now):
        rate = _probes_a_second(evidence, trial, trial.fault, now)
        trial.retest_odds = CLEAR_ODDS if rate is None else trial.retest_odds + seconds * rate * trial.fault["rate"]
        trial.retest_odds *= not _arrive_damaged(evidence, trial, now)


def _probes_a_second(evidence: Evidence, trial: Trial, fault: np.void, now: float) -> float | None:
    """Of those that are like the lost ones; None if any probe at the fault's place will do."""
    places, like, at = evidence.places, like_the_lost(trial), np.array([fault["place"]])
    if fault["pattern"] == QUEUE or (like.port == NONE and not like.cell & LARGE):
        return None
    if like.port != NONE and evidence.is_drained(trial.node, like.port, now):
        return 0.0
    if like.cell & LARGE and _large_missed(evidence, trial.node) > trial.large_missed + LOSSY_MIRROR:
        return 0.0  # the copies of large probes no longer arrive, so their loss would not be placed
    if evidence.site.rates.marked < WATCH_RATE:
        return None  # only the census is sent, which is not counted by port
    if like.port != NONE:
        at = places.of_port[like.port, 0] + np.array([ENTERING, LEAVING])
    cells = np.arange(places.total.shape[1])
    if like.cell & LARGE:
        cells = cells[(cells & LARGE > 0) & (cells & PINNED <= like.cell & PINNED)]
    return float(places.rates(at, now)[:, cells, PROBES].sum(axis=1).min())


def _large_missed(evidence: Evidence, node: int) -> float:
    return float(evidence.mirrors.shares[node, :, ANY_COPY] @ (-1, 1))


def _arrive_damaged(evidence: Evidence, trial: Trial, now: float) -> bool:
    """Whether most probes get to a corrupting switch with damage from an earlier one, which hides its own."""
    return trial.is_corrupting and trial.node in reached_damaged(evidence, now)
