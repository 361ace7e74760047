"""The control for a loud neighbour: a switch must also lose probes that this neighbour cannot account for.

A loud fault spoils the comparison of explanations. Its losses are thinned to a few rows for each look, so that they
seem to lie on a few links, and their events do not grow with its rate. So the neighbour's loss is measured directly:
in probes, on those that never came near the accused, and whether or not its own fault has been proved yet.
"""

import math

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster.messages import CORRUPTED, LARGE, PINNED, SCATTERED, SORTS, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import acts_at, cells_hit, is_hit, known_rate, link_stage, on_port, on_side
from hopsight.localizer.evidence.link_counts import State, worst_link
from hopsight.localizer.evidence.losses import (
    EATEN,
    HOST,
    NEAR_HOPS,
    NEGLIGIBLE,
    SHOWN,
    logged_after,
    near_hops,
    place_at,
    weight_of,
)
from hopsight.localizer.evidence.places import (
    BY_ALL,
    BY_CHIP,
    BY_PORT,
    BY_SIDE,
    BY_WAY,
    ENTERING,
    LEAVING,
    PROBES,
    SIDE,
    WAY,
    Places,
    note_recent,
    side_at,
)
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ACTIVE_S, LEAST_EVENTS, LOUD, RECENT_S, RIVAL_ODDS, SILENT_S, SURE, WIDE_MARGIN
from hopsight.topology.domains import domain_at
from hopsight.topology.graph import NONE, UPPER, WAYS, Graph, ports_of, side_of

LOST_PROBES, LOST_EVENTS = range(2)


def is_apart(evidence: Evidence, weighing: Weighing, is_sure: np.ndarray, logged: np.ndarray, now: float) -> np.ndarray:
    """Which losses the neighbour that could have had the most could not. Only one is set aside: were all of them, two
    dead spines would clear each other, since every leaf below them loses probes too."""
    fault, rows = weighing.fault, weighing.rows
    nodes, rates = rates_beside(evidence.known, int(fault["node"]), rows, logged_after(logged, now - SILENT_S), now)
    own = fault["rate"] * weighing.own_hops["weights"][:, fault["mode"]]
    is_theirs = WIDE_MARGIN * rates > own[:, None]
    events = np.bincount(nodes.ravel() + 1, (is_theirs * (rows["loss"]["events"] * is_sure)[:, None]).ravel())
    return ~(is_theirs & (nodes == events.argmax() - 1)).any(axis=1)


def may_be_of_heavy_fault(evidence: Evidence, weighing: Weighing) -> np.ndarray:
    """For each loss: whether another switch's heavy fault may have had it, beyond what a weighing allows for. That
    knows only the faults that go on, and each only on the way through its switch that its trial last probed."""
    places, rows, known = evidence.places, weighing.rows, evidence.known.faults
    has_ended = (evidence.heavy_at >= rows["at"][0]) & (known["rate"] == 0)
    is_louder = (known["slot"] == BY_WAY) & (known["rate"] > max(LOUD, WIDE_MARGIN * weighing.fault["rate"]))
    is_so = np.zeros(len(rows), bool)
    for node in {*(has_ended | is_louder).nonzero()[0].tolist()} - {int(weighing.fault["node"])}:
        if is_louder[node]:
            is_so |= could_lose(places, _on_whole_side(places, known[node]), rows)
        else:
            could_have = could_lose(places, _on_whole_side(places, evidence.heavy_faults[node]), rows)
            went_unseen = ((rows["path"]["node"] == NONE) & (rows["path"]["weights"].max(axis=-1) > 0.5)).any(axis=1)
            could_have |= went_unseen & (node < evidence.site.fabric.first_tor)
            is_so |= could_have & (rows["at"] <= evidence.heavy_at[node])
    return is_so


def _on_whole_side(places: Places, fault: np.void) -> np.void:
    """A fault of one way through a switch, widened to both ways through the side on which its copies end."""
    if fault["slot"] != BY_WAY:
        return fault
    way, stage = fault["place"] - places.first[fault["node"]] - WAY, link_stage(fault)
    return on_side(places, fault, side_at.py_func(way, stage), stage, sort=fault["sort"] & ~PINNED)


def do_top_switches_lose_alike(evidence: Evidence, fault: np.void, now: float) -> bool:
    """Whether no other top switch is shown to fare better or worse on its links to the probers than this loud one. Then
    the probers themselves would lose just the same probes."""
    places, node = evidence.places, int(fault["node"])
    tops = np.flatnonzero((evidence.site.fabric.level == 0) & domain_at(evidence.site.fabric, node).has_switch)
    is_other = evidence.mirrors.is_heard(now)[tops] & evidence.can_loop[tops] & (tops != node)
    is_other &= evidence.known.faults["rate"][tops] == 0
    if fault["rate"] < LOUD or not is_other.any():
        return False
    logged, is_in = evidence.log.after(now - SILENT_S), fault["mode"] == EATEN
    hops = logged["path"][np.arange(len(logged)), 1 if is_in else logged["hops"] - 2]
    is_like = cells_hit(places, fault, routed=False)
    is_there = (logged["seen_at"] == (0 if is_in else logged["hops"] - 2)) & is_like[hops["cell"]]
    lately = logged["loss"]["probes"] * np.exp((logged["at"] - now) / RECENT_S)
    lost = np.bincount(hops["node"][is_there], lately[is_there], evidence.site.nodes)[tops]
    sides = places.first[tops] + SIDE + 2 * (ENTERING if is_in else LEAVING) + UPPER
    probed = np.maximum(RECENT_S * places.rates(sides, now)[:, is_like, PROBES].sum(axis=1), lost)
    shares = lost / probed.clip(1)
    own = shares[tops == node].sum()
    is_unlike = np.maximum(shares, own) > (WIDE_MARGIN - 1) * np.minimum(shares, own)
    return not (is_other & is_unlike & (fault["rate"] * probed > LEAST_EVENTS)).any()


def odds_of_hidden_links(evidence: Evidence, weighing: Weighing, now: float) -> float:
    """The odds that each other link on the side of a faulty one loses more than its far end's other links do, by about
    as much: 0 while that is not known, and less if it is not so. It is for links that lead to switches that send no
    copies, or lose about as much themselves, since what those lose cannot count against this switch."""
    graph, places, fault, links = evidence.site.graph, evidence.places, weighing.fault, evidence.links.table
    if not (others := hidden_links(evidence, fault, now)):
        return -math.inf
    logged, is_like, odds = evidence.log.after(now - 2 * ACTIVE_S), cells_hit(places, fault, routed=False), math.inf
    for port in others:
        here, expected, there, lately = beside_far_end(graph, links, fault, port, logged, now, 0.0)
        if evidence.mirrors.is_heard(now, graph.peer[port]):
            odds = min(odds, _odds_of_excess(evidence, fault, port, here, logged, now))
            continue
        far_end = places.of_port[[graph.far_port[port]], 0] + (LEAVING if fault["mode"] == EATEN else ENTERING)
        times = lately / max(RECENT_S * places.rates(far_end, now)[0, is_like, PROBES].sum(), 1) / fault["rate"]
        if here < WIDE_MARGIN or not 1 / WIDE_MARGIN < times < 2 * WIDE_MARGIN:
            return -math.inf
        is_alike = 1 / WIDE_MARGIN < times * (1 - there / (expected + 1e-6)) < WIDE_MARGIN
        odds = min(odds, odds_of_unlike_shares(here, expected, there) if is_alike else 0.0)
    return odds


def odds_of_unlike_shares(here: float, expected: float, there: float) -> float:
    """The odds that a link and its far end's other links lose at different rates, by `beside_far_end`'s counts."""
    share, seen = here / (here + expected + 1e-6), here / (here + there + 1e-9)
    return here * math.log(seen / share) + there * math.log((1 - seen) / (1 - share))


def _odds_of_excess(
    evidence: Evidence, fault: np.void, port: int, lost: float, logged: np.ndarray, now: float
) -> float:
    """The odds that the link loses as much as the fault does on top of its far end's known loss, against that alone."""
    places = evidence.places
    if (
        probed_by(places, on_port(places, fault, port, fault["slot"] & 1)) * fault["rate"]
        > 2 * LEAST_EVENTS + WIDE_MARGIN * lost
    ):
        return -math.inf
    here, expected, there, _ = beside_far_end(places.graph, evidence.links.table, fault, port, logged, now, SURE)
    if here < 2 * LEAST_EVENTS:
        return 0.0
    times = 1 + fault["rate"] / evidence.known.faults["rate"][places.graph.peer[port]]
    share = here / (here + expected)
    odds = here * math.log(times) - (here + there) * math.log(1 + (times - 1) * share)
    return -math.inf if odds < -RIVAL_ODDS else max(odds, 0.0)


def has_twins(graph: Graph, port: int) -> bool:
    """Whether the port's switch has other links on that side."""
    return len(ports_of(graph, graph.owner[port], side_of.py_func(graph, port))) > 1


def hidden_links(evidence: Evidence, fault: np.void, now: float) -> list[int]:
    """The other ports of its side, if all are such."""
    graph, own = evidence.site.graph, int(fault["port"])
    if not is_on_link.py_func(graph, fault):
        return []
    ports = [port for port in ports_of(graph, graph.owner[own], side_of(graph, own)) if port != own]
    peers = graph.peer[ports]
    if (peers >= len(evidence.site.fabric)).any() or (evidence.links.table["state"][ports] >= State.blocked).any():
        return []
    theirs = evidence.known.faults[peers]
    is_lossy = (
        (theirs["rate"] > 0) & (theirs["rate"] < min(LOUD, WIDE_MARGIN * fault["rate"])) & (theirs["slot"] < BY_CHIP)
    )
    is_lossy &= (theirs["pattern"] == RANDOM) & (fault["pattern"] == RANDOM) & evidence.can_loop[peers]
    is_lossy &= np.array([has_twins(graph, end) for end in graph.far_port[ports]], bool)
    return ports if (is_lossy | (now - evidence.mirrors.copied_at[peers] >= SILENT_S)).all() else []


@kernel
def beside_far_end(graph, links, fault, port, logged, now, least_share):
    """Counts loopbacks that the fault would hit: the losses on the link at that port; the fewest that as bad a far end
    would have had on its other links; those that it had; and the link's lost probes, fading. A fault may be of one way
    through the far end, so the first three are of that way alone by which the link loses most. A link's probes are not
    counted by way, so they are of the moments in which that way had `least_share` of its side's."""
    far_port, lately, (here, expected, there) = graph.far_port[port], 0.0, np.zeros((3, WAYS))
    stage, mode = (LEAVING, SHOWN) if fault["mode"] == EATEN else (ENTERING, EATEN)
    for row in logged:
        for at in near_hops(row) if row["loss"]["nic"] < 0 and not worst_link(links, row) else range(0):
            hop, events = row["path"][at], row["loss"]["events"]
            if hop["node"] != graph.owner[far_port] or hop["weights"][mode] < 0.5 or not is_hit(fault, hop["cell"]):
                continue
            counts, way = row["probed"][at - row["seen_at"], :, 1, PROBES], hop["way"]
            if counts[BY_WAY] < least_share * counts[BY_SIDE + stage]:
                continue
            own = max(counts[BY_PORT + stage], 1.0)
            if hop["ports"][stage] == far_port:
                here[way] += events
                expected[way] += events * max(counts[BY_WAY] - own, 0.0) / own
                lately += row["loss"]["probes"] * math.exp((row["at"] - now) / RECENT_S)
            else:
                there[way] += events
    worst = here.argmax()
    return here[worst], expected[worst], there[worst], lately


@kernel
def could_lose(places, fault, rows):
    """For each row: whether the fault would have left just such copies."""
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        for at in near_hops(row):
            hop = row["path"][at]
            is_so[number] |= hop["weights"][fault["mode"]] > 0.5 and acts_at(places, fault, hop)
    return is_so


@inner
def _fits_a_policer(links, row):
    last = row["path"][row["seen_at"]]
    is_run_end = row["loss"]["nic"] < 0 and not row["loss"]["flags"] & (SCATTERED | CORRUPTED)
    return is_run_end and links[last["ports"][LEAVING]]["state"] != State.dead


@kernel
def policed_apart(known, accused, is_beside, logged, since):
    """The runs of loopbacks that those switches cut on their way to others than the accused, as a policer does. Whole
    runs for one next hop are left out, since that one may have an outage too."""
    tails, whole = 0.0, np.zeros(len(is_beside))
    for row in logged:
        last, ahead = row["path"][row["seen_at"]], row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]
        if row["at"] < since - RECENT_S or not _fits_a_policer(known.links, row) or not is_beside[last["node"]]:
            continue
        if last["node"] != accused != ahead["node"] and known_rate(known, row, accused) < LOUD:
            is_tail = row["loss"]["flags"] & TAIL != 0
            tails += row["loss"]["events"] * is_tail
            whole[ahead["node"]] += row["loss"]["events"] * (not is_tail and not worst_link(known.links, row))
    return tails + whole.sum() - whole.max()


@kernel
def _lost_apart(known, accused, numbers, logged, now):
    """What each numbered node has lately lost, fading as `Places.recent` does: by mode, whether a policer could have,
    way and cell. It leaves out what the accused, a host or a third switch's known fault may have lost."""
    lost = np.zeros((numbers.max() + 1, 2, 2, WAYS, known.places.total.shape[1], 2))
    for row in logged:
        last, ahead = row["path"][row["seen_at"]]["node"], row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]["node"]
        if ahead == NONE or numbers[last] == numbers[ahead] == NONE:
            continue
        is_elsewhere = True
        for at in near_hops(row):
            hop = row["path"][at]
            is_elsewhere &= hop["weights"][HOST] < 0.5 and (hop["node"] != accused or weight_of(hop) < NEGLIGIBLE)
        for at in range(row["seen_at"], min(row["seen_at"] + 2, row["hops"]) if is_elsewhere else 0):
            hop, fade = row["path"][at], math.exp((row["at"] - now) / RECENT_S)
            if numbers[hop["node"]] == NONE or known_rate(known, row, hop["node"]) > LOUD:
                continue
            mode, is_like = SHOWN if at == row["seen_at"] else EATEN, int(_fits_a_policer(known.links, row))
            if hop["weights"][mode] > 0.5:
                sums = lost[numbers[hop["node"]], mode, is_like, hop["way"], hop["cell"]]
                sums[LOST_PROBES] += fade * row["loss"]["probes"]
                sums[LOST_EVENTS] += fade * row["loss"]["events"]
    return lost


@kernel
def _share_lost(places, accused, hop, mode, lost, now):
    """The share lost at that hop's switch, apart from its link to the accused: of probes of the hop's way, class and
    size, or of all its probes if that is more. 0 unless it is loud."""
    stage, cell, most = LEAVING if mode == SHOWN else ENTERING, signed(hop["cell"]), 0.0
    has_link = hop["ports"][stage] != NONE and places.graph.peer[hop["ports"][stage]] == accused
    link = signed(place_at(places, hop, BY_PORT + stage)) if has_link else signed(NONE)
    by_way, by_side, by_link, whole, whole_link = np.zeros((5, 2, 2))
    note_recent(places, place_at(places, hop, BY_WAY), cell, by_way, now)
    note_recent(places, place_at(places, hop, BY_SIDE + stage), cell, by_side, now)
    note_recent(places, link, cell, by_link, now)
    for each in range(0, lost.shape[2], SORTS):
        note_recent(places, place_at(places, hop, BY_ALL), each, whole, now)
        note_recent(places, link, each, whole_link, now)
    sums = np.zeros((2, 2, 2))  # by whether of all probes, and whether pinned
    for is_like, way, each, unit in np.ndindex(lost.shape):
        is_alike = way == hop["way"] and each // SORTS == cell // SORTS and each & LARGE >= cell & LARGE
        sums[0, each % SORTS // PINNED, unit] += lost[is_like, way, each, unit] * is_alike
        sums[1, each % SORTS // PINNED, unit] += lost[is_like, way, each, unit]
    for pinned in range(2):
        alike = min(by_way[pinned, PROBES], by_side[pinned, PROBES] - by_link[pinned, PROBES])
        for is_all, probed in enumerate((alike, whole[pinned, PROBES] - whole_link[pinned, PROBES])):
            share = sums[is_all, pinned, LOST_PROBES] / max(probed, sums[is_all, pinned, LOST_PROBES], 1.0)
            most = max(most, share * (share > LOUD and sums[is_all, pinned, LOST_EVENTS] > LEAST_EVENTS / 2))
    return most


@kernel
def rates_beside(known, accused, rows, logged, now):
    """For each row and hop from its last copy on: the node there, and the rate at which it would lose such a probe and
    leave such copies."""
    nodes, rates = np.full((len(rows), NEAR_HOPS), NONE), np.zeros((len(rows), NEAR_HOPS))
    numbers, count = np.full(len(known.faults), NONE), 0
    for number, row in enumerate(rows):
        for at in near_hops(row):
            node = signed(row["path"][at]["node"])
            if node == NONE:
                break
            if node != accused and weight_of(row["path"][at]) > NEGLIGIBLE:
                nodes[number, at - row["seen_at"]] = node
                numbers[node], count = (count, count + 1) if numbers[node] == NONE else (numbers[node], count)
    lost = _lost_apart(known, accused, numbers, logged, now)
    for number, row in enumerate(rows):
        for at in near_hops(row):
            hop, near = row["path"][at], at - row["seen_at"]
            for mode in range(2 * (nodes[number, near] != NONE)):
                theirs = lost[numbers[hop["node"]], mode, : 1 + _fits_a_policer(known.links, row)]
                if hop["weights"][mode] > NEGLIGIBLE and theirs.any():
                    share = _share_lost(known.places, accused, hop, mode, theirs, now)
                    rates[number, near] += hop["weights"][mode] * share
    return nodes, rates
