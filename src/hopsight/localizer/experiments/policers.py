"""Learns the limits of sound gear, so that arms can keep under them. A mistake here only costs time.

A token bucket lets the start of a run through and takes its end, which nothing else does. One estimate serves for
IP-in-IP, for mirrors and for hosts: the limit is the share that got through of what was being offered.
"""

import math

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import (
    AFTER,
    BEFORE,
    CUT,
    DIED,
    DUE,
    HOST,
    MISSED,
    NEXT,
    PROBES,
    SEVERAL,
    TAIL,
)
from hopsight.localizer.experiments.gear import COPIES, DECAP, LOUD, REPLIES
from hopsight.localizer.experiments.tags import has_large_probes
from hopsight.topology.graph import NONE

SIGNS = 3  # chosen: runs that were cut short, beyond those that chance would cut
MEMORY_S = 0.25  # chosen: a few rounds
SETTLE_S = 0.35  # measured: from a new limit until the readings show its effect
BASELINE_SETTLE_S = 1.3  # derived: the same for the baseline, which is planned 0.8 s ahead
KEPT_SHARE = 0.88  # chosen: of the rate that got through
GROWTH = 0.02  # chosen: of a limit, a second, so that a mistake or a change does not last
LEAST = (60.0, 6000.0, 200.0)  # chosen: loopbacks, copies, and replies from one NIC
FORGOTTEN = 200_000.0  # chosen: a limit that has grown so far binds nothing
COPIES_KEPT = 300.0  # chosen: a mirror's loss is that of so many copies
SMALL_ONLY_S = 8.0  # chosen: for so long after its large copies were last all missing


@inner
def _note(policer, tried, dropped, signs):
    policer["tried"] += tried
    policer["dropped"] += dropped
    policer["signs"] += signs


@inner
def note_copies(node, is_large, due, missed, now):
    """A copy of a large probe may be too long for the management path."""
    size, kept = int(is_large), math.exp(-due / COPIES_KEPT)
    node["due"][size], node["missed"][size] = node["due"][size] * kept + due, node["missed"][size] * kept + missed
    copies_small = node["missed"][0] < 0.5 * node["due"][0]
    if is_large and due and copies_small and node["missed"][1] > max(0.99 * node["due"][1], 10):
        node["small_until"] = now + SMALL_ONLY_S
    elif is_large and missed < due:
        node["small_until"] = -np.inf


@hot
def note_passages(gear, passages, now):
    for row in passages:
        node, is_large = row["node"], has_large_probes(row["arm"]) and (row["rack"] == NONE or row["hop"] < gear.levels)
        for gap in (BEFORE, AFTER):
            counts = row["counts"][gap]
            near, far = (node, row["ahead"]) if gap == AFTER else (row["behind"], node)
            cut_short = counts[TAIL] - 2 * counts[SEVERAL]
            if near == HOST or (far == HOST and not gear.nodes[node]["has_egress"]):
                _note(gear.policers[REPLIES, node], counts[PROBES], counts[DIED], cut_short)
            elif row["rack"] == NONE and near < gear.switches:
                is_explained = max(gear.nodes[near]["loss"], gear.nodes[far]["loss"]) > LOUD
                is_overrun = counts[DUE] > 4 * counts[NEXT] and not is_explained
                _note(gear.policers[DECAP, near], counts[PROBES], counts[DIED], cut_short * is_overrun)
            mirror = node if far == HOST else far
            if 0 <= mirror < gear.switches and (far != HOST or gear.nodes[node]["has_egress"]):
                _note(gear.policers[COPIES, mirror], counts[DUE], counts[MISSED], counts[CUT])
                if row["rack"] == NONE or gap == BEFORE:
                    note_copies(gear.nodes[mirror], is_large, counts[DUE], counts[MISSED], now)


@hot
def note_census(gear, mirrors, now):
    for row in mirrors:
        node = gear.nodes[row["node"]]
        for size in range(2):
            note_copies(node, size == 1, row["due"][size], row["missed"][size], now)
        node["routed_at"] = max(node["routed_at"], now - MEMORY_S) if row["routed"] else node["routed_at"]
        node["looped_at"] = max(node["looped_at"], now - MEMORY_S) if row["looped"] else node["looped_at"]


@inner
def _presume_alike(gear, node):
    """Switches of one level tend to be set up alike. Each would otherwise have to be overrun to find that out."""
    limits, level, met = gear.policers[DECAP], gear.graph.level, 0
    for other in range(gear.switches):
        met += level[other] == level[node] and limits[other]["met_at"] > -np.inf
    for other in range(gear.switches if met > 2 else 0):
        if level[other] == level[node] and limits[other]["limit"] == np.inf:
            limits[other]["limit"] = max(limits[node]["limit"], 2 * limits[other]["steady"])


@hot
def review(gear, seconds, now):
    """Returns whether any switch is now known to be dropping loopbacks, and was not."""
    kept, growth, is_news = math.exp(-seconds / MEMORY_S), 1 + GROWTH * seconds, False
    for kind in (DECAP, COPIES, REPLIES):
        for node in range(gear.switches):
            policer = gear.policers[kind, node]
            if policer["limit"] < np.inf:
                policer["limit"] = policer["limit"] * growth if policer["limit"] < FORGOTTEN else np.inf
            if not policer["tried"]:
                continue
            if policer["signs"] >= SIGNS and not (kind == REPLIES and gear.nodes[node]["is_slow"]):
                if kind == DECAP:
                    is_news |= gear.nodes[node]["overrun_until"] < now
                    is_first = policer["met_at"] == -np.inf
                    until = now + (BASELINE_SETTLE_S if is_first else SETTLE_S)
                    gear.nodes[node]["overrun_until"] = max(gear.nodes[node]["overrun_until"], until)
                if now - policer["met_at"] > SETTLE_S:
                    passed = (policer["load"] + policer["steady"]) * (1 - policer["dropped"] / policer["tried"])
                    is_ours = policer["load"] + policer["steady"] < 1.2 * policer["limit"]
                    limit = KEPT_SHARE * (min(passed, policer["limit"]) if is_ours else passed)
                    policer["limit"], policer["met_at"] = (
                        max(limit, policer["limit"] / 2 if is_ours and policer["limit"] < np.inf else 0, LEAST[kind]),
                        now,
                    )
                    if kind == DECAP:
                        _presume_alike(gear, node)
                policer["signs"] = 0
            policer["tried"] = policer["tried"] * kept if policer["tried"] > 1 else 0
            policer["dropped"], policer["signs"] = policer["dropped"] * kept, max(policer["signs"], -SIGNS) * kept**0.25
    return is_news
