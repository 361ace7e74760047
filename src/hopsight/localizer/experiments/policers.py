"""Learns the limits of sound gear, so that arms can keep under them. A mistake here only costs time.

A token bucket lets the start of a run through and takes its end, which nothing else does. One estimate serves for
IP-in-IP, for mirrors and for hosts: the limit is a little under the most that has just got through.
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
from hopsight.localizer.experiments.gear import COPIES, DECAP, LOUD, REPLIES, Gear, first_port, is_heard, is_of_reply
from hopsight.localizer.experiments.tags import has_large_probes, site_of
from hopsight.topology.graph import LOWER, NONE, UPPER

SIGNS = 3  # chosen: runs that were cut short, beyond those that chance would cut
MEMORY_S = 0.25  # chosen: a few rounds
SETTLE_S = 0.35  # measured: from a new limit until the readings show its effect
BASELINE_SETTLE_S = 1.3  # derived: the same for the baseline, which is planned 0.8 s ahead
KEPT_SHARE = 0.88  # chosen: of the rate that got through
FULL_SHARE = 0.7  # chosen: of a limit, which may be estimated too high; from there on one sign is enough
MOST_S = 1.5  # chosen: the most that got through is forgotten over so long
COPIES_MOST_KEPT = 0.9  # chosen: the same for a mirror, at each report of an analyzer
FIRST_GROWTHS = 0.12, 0.25, 0.03  # chosen: of each kind's limit, a second, until it has been met twice
GROWTH = 0.005  # chosen: and afterwards
LEAST = (60.0, 6000.0, 200.0)  # chosen: loopbacks, copies, and replies from one NIC
FORGOTTEN = 200_000.0  # chosen: a limit that has grown so far binds nothing
UNCOPIED = 40, 1000  # chosen: large probes in a row with no copy: more than a run; and than a policer misses
UNCOPIED_S = 20.0  # chosen: after about so long, large ones are tried again
COPIES_KEPT = 300.0  # chosen: a mirror's loss is that of so many copies


@inner
def _note(policer, tried, dropped, signs):
    policer["tried"] += tried
    policer["dropped"] += dropped
    policer["signs"] += signs


@inner
def _nics(gear, rack):
    return gear.graph.rack_start[rack + 1] - gear.graph.rack_start[rack]


@inner
def note_copies(node, is_large, due, missed):
    size, kept = int(is_large), math.exp(-due / COPIES_KEPT)
    node["due"][size], node["missed"][size] = node["due"][size] * kept + due, node["missed"][size] * kept + missed
    node["uncopied"] += missed * (is_large and missed == due)


@inner
def _review_sizes(gear, node, is_suspected, seconds, now):
    """A copy of a large probe may be too long for the management path. A policed mirror misses whole runs too."""
    state = gear.nodes[node]
    copies_small = is_heard(gear, node, now) and state["missed"][0] <= 0.5 * state["due"][0]
    least = UNCOPIED[int(gear.policers[COPIES, node]["limit"] < np.inf)]
    state["uncopied"] = min(state["uncopied"], 4 * least) * max(1 - seconds / UNCOPIED_S, 0) * copies_small
    state["copies_only_small"] = state["uncopied"] > (SIGNS if is_suspected else least)


@hot
def note_passages(gear, passages, now):
    for row in passages:
        node, is_large = row["node"], has_large_probes(row["arm"]) and not is_of_reply(gear, row)
        for gap in (BEFORE, AFTER):
            counts = row["counts"][gap]
            near, far = (node, row["ahead"]) if gap == AFTER else (row["behind"], node)
            cut_short = counts[TAIL] - 2 * counts[SEVERAL]
            if near == HOST or (far == HOST and not gear.nodes[node]["has_egress"]):
                _note(gear.policers[REPLIES, node], counts[PROBES], counts[DIED], cut_short)
                gear.policers[REPLIES, node]["passed"] += (counts[DUE] + counts[NEXT]) / _nics(gear, row["rack"])
            elif row["rack"] == NONE and near < gear.switches:
                is_explained = max(gear.nodes[near]["loss"], gear.nodes[far]["loss"]) > LOUD
                # A run that is cut short by both of the next switch's policers seems cut short here.
                is_explained |= max(gear.policers[DECAP, far]["limit"], gear.policers[COPIES, far]["limit"]) < np.inf
                is_overrun = counts[DUE] > 4 * counts[NEXT] and not is_explained
                _note(gear.policers[DECAP, near], counts[PROBES], counts[DIED], cut_short * is_overrun)
                gear.policers[DECAP, near]["passed"] += counts[DUE] + counts[NEXT]
                gear.policers[DECAP, far]["passed"] += counts[DUE] * (gap == AFTER)
            mirror = node if far == HOST else far
            if 0 <= mirror < gear.switches and (far != HOST or gear.nodes[node]["has_egress"]):
                # Where all die just beyond, a run whose last copies were policed seems cut short.
                uncopied = counts[CUT] + counts[TAIL] * (counts[NEXT] > counts[DUE])
                _note(gear.policers[COPIES, mirror], counts[DUE] + counts[NEXT], counts[MISSED], uncopied)
                if row["rack"] == NONE or gap == BEFORE:
                    note_copies(gear.nodes[mirror], is_large, counts[DUE], counts[MISSED])
                    # On its way up a loopback has shed more layers, so its copy may fit where the first did not.
                    if is_large and counts[MISSED] < counts[DUE] and row["hop"] + gap == gear.graph.level[mirror]:
                        gear.nodes[mirror]["uncopied"] = 0
            elif is_large and gap == BEFORE and row["hop"] == gear.graph.level[site_of(row["arm"])[0]]:
                # With no copy of a routed probe, nothing shows which switch it took.
                gear.nodes[site_of(row["arm"])[0]]["uncopied"] += counts[MISSED] * (counts[MISSED] == counts[DUE])


@hot
def note_census(gear, mirrors, now):
    for row in mirrors:
        node = gear.nodes[row["node"]]
        for size in range(2):
            note_copies(node, size == 1, row["due"][size], row["missed"][size])
        node["routed_at"] = max(node["routed_at"], now - MEMORY_S) if row["routed"] else node["routed_at"]
        node["looped_at"] = max(node["looped_at"], now - MEMORY_S) if row["looped"] else node["looped_at"]


@inner
def _presume_alike(gear, node):
    """Siblings tend to be set up alike. Each would otherwise have to be overrun to find that out."""
    above, limits, met = gear.graph.peer[first_port(gear, node, UPPER)], gear.policers[DECAP], 0
    siblings = gear.graph.peer[first_port(gear, above, LOWER) : first_port(gear, above, LOWER + 1)]
    for other in siblings:
        met += limits[other]["met_at"] > -np.inf
    for other in siblings:
        if met > 1 and limits[other]["limit"] == np.inf:
            limits[other]["limit"] = max(limits[node]["limit"], KEPT_SHARE * limits[other]["most"])
            limits[other]["growth"] = limits[node]["growth"]


@inner
def _lower_limit(policer, kind, now):
    """The first estimate from a sudden load is rough, so the limit then grows fast until it is met again."""
    growth = policer["growth"]
    if now - policer["met_at"] > BASELINE_SETTLE_S:
        is_rough = policer["met_at"] == -np.inf and (kind != DECAP or policer["load"] > policer["steady"])
        policer["growth"] = FIRST_GROWTHS[kind] if is_rough else GROWTH
    is_kept_to = kind == DECAP and now - policer["met_at"] > BASELINE_SETTLE_S  # and it was overrun all the same
    most = min(policer["most"], policer["limit"] / (1 + growth)) if is_kept_to else policer["most"]
    policer["limit"], policer["met_at"] = max(KEPT_SHARE * most, LEAST[kind]), now


@inner
def _measure(policer, seconds):
    """The baseline is taken to get through as well as the arms do."""
    spared = 1 - policer["dropped"] / (policer["tried"] + 1)
    rate = policer["passed"] / MEMORY_S + policer["steady"] * spared
    policer["most"] = max(policer["most"] * math.exp(-seconds / MOST_S), rate)


@hot
def note_tallies(gear, tallies):
    for row in tallies:
        for node in row["path"][: row["hops"]]:
            gear.policers[DECAP, node]["passed"] += row["answered"]
        if row["rack"] != NONE:
            gear.policers[REPLIES, gear.first_tor + row["rack"]]["passed"] += row["answered"] / _nics(gear, row["rack"])


def note_copy_rates(gear: Gear, rates: np.ndarray) -> None:
    """The analyzers count all of a mirror's copies, which no reading does."""
    policers = gear.policers[COPIES, : gear.switches]
    policers["most"] = np.maximum(policers["most"] * COPIES_MOST_KEPT, rates)
    policers["limit"] = np.maximum(policers["limit"], KEPT_SHARE * rates)


@hot
def review(gear, seconds, now):
    """Returns whether any switch is now known to be dropping loopbacks, and was not."""
    kept, is_news = math.exp(-seconds / MEMORY_S), False
    shown = 0  # mirrors share the management path, so after two have shown it the others need to miss only a few
    for node in range(gear.switches):
        shown += gear.nodes[node]["uncopied"] > UNCOPIED[int(gear.policers[COPIES, node]["limit"] < np.inf)]
    for node in range(gear.switches):
        _review_sizes(gear, node, shown > 1 and gear.policers[COPIES, node]["limit"] == np.inf, seconds, now)
    for kind in (DECAP, COPIES, REPLIES):
        for node in range(gear.switches):
            policer, state = gear.policers[kind, node], gear.nodes[node]
            if policer["limit"] < np.inf:
                is_used = policer["load"] + policer["steady"] > policer["limit"] / 2
                policer["limit"] *= 1 + seconds * (policer["growth"] if is_used else GROWTH)
                policer["limit"] = policer["limit"] if policer["limit"] < FORGOTTEN else np.inf
            if not policer["tried"] + policer["passed"]:
                continue
            if kind != COPIES:
                _measure(policer, seconds)
            is_full = kind == DECAP and policer["load"] + policer["steady"] > FULL_SHARE * policer["limit"]
            if policer["signs"] >= (1 if is_full else SIGNS) and not (kind == REPLIES and state["is_slow"]):
                if kind == DECAP:
                    is_news |= state["overrun_until"] < now
                    settle_s = BASELINE_SETTLE_S if policer["steady"] > policer["load"] else SETTLE_S
                    state["overrun_until"] = max(state["overrun_until"], now + settle_s)
                if now - policer["met_at"] > SETTLE_S:
                    _lower_limit(policer, kind, now)
                    if kind == DECAP:
                        _presume_alike(gear, node)
                policer["signs"] = 0
            policer["passed"] = policer["passed"] * kept if policer["passed"] > 0.01 else 0
            policer["tried"] = policer["tried"] * kept if policer["tried"] > 1 else 0
            policer["dropped"], policer["signs"] = policer["dropped"] * kept, max(policer["signs"], -SIGNS) * kept**0.25
    return is_news
