"""Whether probes like those that a fault took have since been spared, on the port where it took them.

A fault is followed at the place that fitted best, by whatever crosses that. This may be wider than where it was seen:
all its losses may have been on one port, or of full-size packets. If no such probe gets there any more, because a rack
is off or a link is shut, the other probes show nothing, and the alert stays open.
"""

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SORTS
from hopsight.localizer.evidence.damage import reached_damaged
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import changed, is_hit
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import ENTERING, LEAVING, PROBES, SIDE, WAY, Places
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.search.aim import Aim
from hopsight.localizer.search.followed import Followed
from hopsight.localizer.tuning import (
    CLEAR_ODDS,
    LEAST_EVENTS,
    LOSSY_MIRROR,
    SURE,
    WATCH_RATE,
)
from hopsight.topology.graph import DOWN, LOWER, NONE, UP

AT_HOSTS = WAY + DOWN, WAY + UP, SIDE + 2 * ENTERING + LOWER, SIDE + 2 * LEAVING + LOWER  # of a ToR's places


def only_port(weighing: Weighing) -> int:
    """The port that nearly all the losses of a wider fault used, if there is one."""
    is_own = weighing.shares > 0.5
    if weighing.fault["port"] != NONE or is_own.sum() < 2 * LEAST_EVENTS:
        return NONE
    ports = weighing.rows["path"]["ports"][np.flatnonzero(is_own), weighing.hops[is_own]]
    counts = max((np.bincount(ports[:, stage] + 1, minlength=2)[1:] for stage in (ENTERING, LEAVING)), key=np.max)
    return int(counts.argmax()) if counts.max() >= SURE * len(ports) else NONE


def like_the_lost(followed: Followed) -> Aim:
    """The probes that must be spared. With LARGE they must be large. Without PINNED they must then be routed too,
    since a loopback shrinks at each hop."""
    aim = followed.aim
    port = aim.to_prober if aim.to_prober != NONE else aim.only_port
    return Aim(aim.way, aim.cell & ~LARGE if followed.takes_small else aim.cell, port)


def is_out_of_use(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether the fault is on a link that is shut, or on the port of a host that is off."""
    node, port = int(fault["node"]), int(fault["port"])
    return port != NONE and (evidence.is_drained(node, port, now) or evidence.has_silent_host(port, now))


def is_at_hosts(places: Places, fault: np.void) -> bool:
    """Whether a ToR's fault is where only probes for its hosts can meet it, and no loopback."""
    if fault["port"] != NONE:
        return bool(places.graph.far_port[fault["port"]] == NONE)
    return fault["place"] - places.first[fault["node"]] in AT_HOSTS


def is_met(evidence: Evidence, followed: Followed, now: float) -> bool:
    """Whether probes like those that it took are getting to its place just now."""
    fault, alike = followed.fault, _probes_a_second(evidence, followed, followed.traffic, now)
    there = _at_place(evidence, fault, followed.traffic, now)
    return bool(there > 1 and (alike is None or alike > 1) and not is_out_of_use(evidence, fault, now))


def count_retest(evidence: Evidence, followed: Followed, is_corrupting: bool, now: float) -> None:
    """Brings `followed.retest_odds` up to date. The first seconds of a clean spell do not count, since the last of the
    right probes may have been sent in those. Damage from an earlier switch hides a corrupting one's own."""
    is_first, seconds, followed.retested_at = np.isinf(followed.retested_at), min(now - followed.retested_at, 1.0), now
    if is_first or followed.is_going_on or (is_corrupting and followed.fault["node"] in reached_damaged(evidence, now)):
        followed.retest_odds, followed.class_odds = 0.0, dict.fromkeys(followed.class_odds, 0.0)
        return
    if followed.retest_odds < CLEAR_ODDS:
        rate = _probes_a_second(evidence, followed, followed.traffic, now)
        followed.retest_odds += CLEAR_ODDS if rate is None else seconds * rate * followed.fault["rate"]
    for traffic in followed.untested_classes:
        rate = _probes_a_second(evidence, followed, traffic, now)
        rate = _at_place(evidence, followed.fault, traffic, now) if rate is None else rate
        followed.class_odds[traffic] += seconds * rate * followed.fault["rate"]


def _at_place(evidence: Evidence, fault: np.void, traffic: int, now: float) -> float:
    """The probes a second of that class that the fault would take its share of."""
    fault, rates = changed(fault, traffic=traffic), evidence.places.rates(np.array([fault["place"]]), now)[0, :, PROBES]
    return float(sum(rate for cell, rate in enumerate(rates) if is_hit.py_func(fault, cell)))


def _probes_a_second(evidence: Evidence, followed: Followed, traffic: int, now: float) -> float | None:
    """The rate of probes like the lost ones at the fault's place, in that class; None if any of that class will do."""
    fault, like, places = followed.fault, like_the_lost(followed), evidence.places
    node, at = int(fault["node"]), np.array([fault["place"]])
    if fault["pattern"] == QUEUE or (like.port == NONE and not like.cell & LARGE):
        return None
    if like.port != NONE and evidence.is_drained(node, like.port, now):
        return 0.0
    if like.cell & LARGE and large_missed(evidence, node) > max(followed.large_missed, 0) + LOSSY_MIRROR:
        return 0.0  # the copies of large probes no longer arrive, so their loss would not be placed
    if evidence.site.rates.marked < WATCH_RATE:
        return None  # only the census is sent, which is not counted by port
    if like.port != NONE:
        at = places.of_port[like.port, 0] + np.array([ENTERING, LEAVING])
    cells = SORTS * traffic + np.arange(SORTS)
    if like.cell & LARGE:
        cells = cells[(cells & LARGE > 0) & (cells & PINNED <= like.cell & PINNED)]
    return float(places.rates(at, now)[:, cells, PROBES].sum(axis=1).min())


def large_missed(evidence: Evidence, node: int) -> float:
    """How much larger a share of that switch's large copies is missing than of its small ones."""
    return float(evidence.mirrors.shares[node, :, ANY_COPY] @ (-1, 1))
