"""Chooses the switches to try. Each has a cumulative-sum test for each way through it, class, size and sought loss.

A loss adds to every switch that may have had it, but little if a known fault or a suspect explains it, or if its path
has long been losing as much: that is its *noise*. Each probe that is not lost takes a little off.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import (
    CORRUPTED,
    HELD,
    LARGE,
    PINNED,
    SCATTERED,
    SILENT_HOST,
    SLOW_HOST,
    SORTS,
    TAIL,
    UNMARKED,
)
from hopsight.localizer.budget import Budget, between
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import unnamed_rate
from hopsight.localizer.evidence.link_counts import worst_link
from hopsight.localizer.evidence.losses import HOST, heaviest, is_placed, weight_of
from hopsight.localizer.evidence.places import PROBES
from hopsight.localizer.evidence.policers import LOOPBACKS, REPLIES
from hopsight.localizer.inference.patterns import QUEUE
from hopsight.localizer.tuning import (
    BACKGROUND,
    ENOUGH,
    KNOWN_MARGIN,
    LEAST_EVENTS,
    LOUD,
    NOISE_PROBES,
    SOUGHT,
    SUSPECT_ODDS,
    WIDE_MARGIN,
)
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UP

LEAST_SUSPECT_ODDS = 4  # chosen: the bar for a suspect in the smallest fabrics
LOUDER, QUIETER = range(2)
MOST_LEADS = 16, 64  # chosen: routes that wait for a boost, in a roomy fabric and in a crowded one
MOST_ODDS = 4  # chosen: times those that make a suspect
STRONG_ODDS = 2.0  # chosen: about one more loss
SURE_ODDS = 8.0  # measured: about two more again, which background seldom gives
MANY_ODDS = 2.0  # derived: off a ToR's bar among many faults. With more, false suspects would take most of the probes
MARKED_AFTER = 2  # chosen: losses of a route's boost, after which the route gets a marked one
BUSY_MARKED_AFTER = 3  # derived: the same from busy probers, whose boosts are smaller
AGAINST_CREDIT = 5  # derived: with so many of their losses counted, those do a faulty ToR no good on average
LOOPED_SHARE = 0.6  # measured: of a lost loopback's odds, towards a strong suspect; its boosts will show where
ROUTE_ODDS = 6.5  # derived: for each loss of that one, so that one makes a weak suspect and two a strong one
LOSSES_PER_NIC = 2  # chosen: a NIC's share of its rack's losses is measured over so many for each NIC
UNSEEN_LOSSES = 0.2  # chosen: in that share, for a NIC that has had none
REPEAT_NOISE = 5e-4  # chosen: the noise that a port is given for each loss beyond its share
# Derived. For a strong suspect, a ToR's noise counts no higher, or a fault that was slow to show stays hidden.
MOST_TOR_NOISE = 1 / WIDE_MARGIN  # of the louder sought loss
LONGER_MEMORY = 6  # measured: a large fleet has many noisy racks, so it measures noise over this many times the losses
BATCH_S = 0.04  # derived: the losses of one follow-up round are told together, ahead of the probes between them
LONGEST_BATCH_S = 0.6  # derived: after a longer tick a localizer counts as stalled
POLICED_S = 1.0  # derived: two baseline rounds; an unmarked loss is told of up to so long after it was sent
# A test of small probes is for either size. `at_probes` is how many there had been at its last loss; its `lost` and
# `probed` are of the latest that may be noise: unmarked ones, and those that a full queue dropped. `gap` is the probes
# between its last two losses. `spread` are the first odds again, with little for a loss at a port that keeps losing.
TEST = np.dtype(
    [("odds", "f4", 2), ("at_probes", "f8"), *((name, "f4") for name in ("lost", "probed", "noise", "gap", "spread"))]
)
# Its `excess` is its odds, less those needed. Its `loss` is the share that its test has lately lost.
SUSPICION = np.dtype([("excess", "f4"), ("way", "i2"), ("cell", "i2"), ("at", "f8"), ("loss", "f4")], align=True)


class Tables(NamedTuple):
    tests: np.ndarray  # by node, way, class and size, as the next two are
    rates: np.ndarray
    probes: np.ndarray  # ever, up to the last review
    suspicions: np.ndarray  # by node and sought loss
    suspected: np.ndarray  # for each node, the loss that it may turn out to have
    needed: float
    noise_memory: float  # the losses over which noise is measured
    at_nics: np.ndarray  # for each NIC, its unmarked losses, fading with those of its rack
    is_tor: np.ndarray  # for each node
    sought: tuple[float, float]  # as in `Evidence`


class Screen:
    def __init__(self, evidence: Evidence, now: float) -> None:
        nodes, rates, self._evidence, self._reviewed_at = evidence.site.nodes, evidence.baselines.rates, evidence, now
        self.budget = budget = Budget.of(evidence.site)
        crowding = budget.crowding
        self.tables = Tables(
            np.zeros(rates.shape, TEST), rates, np.zeros(rates.shape), np.zeros((nodes, len(SOUGHT)), SUSPICION),
            np.zeros(nodes), max(SUSPECT_ODDS + math.log(evidence.site.scope.fleet_nodes), float(LEAST_SUSPECT_ODDS)),
            ENOUGH * between(1, LONGER_MEMORY, crowding),
            np.zeros(len(evidence.site.graph.nic_port), np.float32),
            np.isin(range(nodes), range(evidence.site.fabric.first_tor, len(evidence.site.fabric))), evidence.sought,
        )  # fmt: skip
        self.leads: list[tuple[np.void, bool]] = []  # lost loopbacks whose routes are to be boosted; whether marked
        self._boosted: dict[int, int] = {}  # the losses on each route that was lately boosted, by its key
        self._read_at, self._batch_s = now, BATCH_S
        self.among_many = False  # faults: see `Trials.are_many`
        self._most_leads, is_busy = round(between(*MOST_LEADS, crowding)), evidence.site.rates.is_busy
        self._marked_after = BUSY_MARKED_AFTER if is_busy else MARKED_AFTER
        self._against_credit = AGAINST_CREDIT * is_busy  # only a busy prober's boosts of routes count towards `healthy`

    def add(self, rows: np.ndarray, now: float) -> np.ndarray:
        """Adds losses to the tests, and returns which count against `healthy`. What a route's boost loses would make a
        suspect of every switch on the route, so it calls for a marked boost, which shows where."""
        (takes_credit, is_same_run), runs = np.zeros((2, len(rows)), bool), set[int]()
        losses, is_steady, is_lead = rows["loss"], np.ones(len(rows), bool), np.zeros(len(rows), bool)
        keys = losses["key"].tolist()
        for number in np.flatnonzero((losses["nic"] < 0) & (losses["flags"] == UNMARKED)).tolist():
            if (key := keys[number]) in self._boosted:
                is_steady[number], self._boosted[key] = False, self._boosted[key] + 1
                if (lost := self._boosted[key]) <= self._marked_after:  # each loss earns the route another boost
                    self.leads.append((losses[number], lost == self._marked_after))
                takes_credit[number] = lost <= self._against_credit
            else:  # or one run that a shut link took would make suspects of its whole route
                is_same_run[number] = key in runs
                runs.add(key)
        priors, most_leads = self._odds_of_routes(losses), self._most_leads
        if now > self._read_at:  # a localizer that is behind reads many rounds at one moment
            self._read_at, self._batch_s = now, min(max(now - self._read_at, BATCH_S), LONGEST_BATCH_S)
        seconds = now - self._reviewed_at
        counted = is_steady & ~is_same_run
        if self._evidence.unreachable:
            counted &= ~_were_bound_for(np.array(self._evidence.unreachable, np.int64), rows)
        if self._evidence.policers.are_any_known:
            counted &= ~_may_be_policed(self._evidence.policers.dropping_at, rows, now)
        known, tables = self._evidence.known, self.tables
        _add(known, tables, rows, counted, priors, seconds, self._batch_s, now, self.among_many, is_lead)
        for number in np.flatnonzero(is_lead)[: max(most_leads - len(self.leads), 0)].tolist():
            self.leads.append((losses[number], False))
            self._boosted[keys[number]] = 0
            if len(self._boosted) > 100 * most_leads:
                del self._boosted[next(iter(self._boosted))]
        return is_steady | takes_credit

    def warm_up(self, rows: np.ndarray) -> None:
        """Compiles the loops that only some fabrics need."""
        _were_bound_for(np.zeros(0, np.int64), rows)
        _may_be_policed(self._evidence.policers.dropping_at, rows, 0.0)

    def _odds_of_routes(self, losses: np.ndarray) -> np.ndarray:
        """Extra odds for each loss. A marked boost's loss shows where a route loses what its unmarked boost did, so
        that evidence is now the switch's. One marked boost's few losses cannot reach a large fleet's bar."""
        odds, marked = np.zeros(len(losses)), np.flatnonzero((losses["nic"] < 0) & (losses["flags"] & UNMARKED == 0))
        odds[marked] = [self._boosted.get(key, 0) >= MARKED_AFTER for key in losses["key"][marked].tolist()]
        return min(ROUTE_ODDS, self.tables.needed) * odds

    def review(self, marked: np.ndarray, now: float) -> None:
        """Takes off the probes that got through; call it before the baseline's rates change. `marked` is by node, way,
        class, whether pinned, size and unit."""
        _add_probes(self.tables.rates, np.float32(now - self._reviewed_at), marked, self.tables.probes)
        self._reviewed_at = now

    def suspects(self, tier: int, since: float) -> list[tuple[int, int, int]]:
        """The node, way and cell of each suspect, the likeliest first. A loud fault takes the odds of all on its paths
        as high as they go, and then stands out only by the share that it loses."""
        found = self.tables.suspicions[:, tier]
        nodes = np.flatnonzero((found["excess"] > 0) & (found["at"] > since))
        loss = found["loss"][nodes]
        nodes = nodes[np.lexsort((-found["excess"][nodes], -loss * (loss > LOUD)))]
        return list(zip(nodes.tolist(), found["way"][nodes].tolist(), found["cell"][nodes].tolist(), strict=True))

    def likeliest(self, node: int) -> tuple[int, int] | None:
        """The way and cell of a node's worst test, if that still points to the promised loss, with the probes since its
        last loss taken off."""
        odds, way, cell, spread = self._worst_test(node)
        spread += MANY_ODDS * (self.among_many and self.tables.is_tor[node])
        return (way, cell) if max(odds, spread) > self.tables.needed else None

    def _worst_test(self, node: int) -> tuple[float, int, int, float]:
        found: tuple[float, int, int, float]
        found = _worst_test(self.tables.tests, self.tables.probes, int(node), self.tables.sought[LOUDER])
        return found

    def odds_now(self, nodes: slice, tier: int) -> np.ndarray:
        """Each test's odds by node, way and class, for either size, with the probes since its last loss taken off."""
        tests, probes = self.tables.tests[nodes], np.cumsum(self.tables.probes[nodes, ..., ::-1], axis=-1)[..., ::-1]
        return np.asarray(
            (tests["odds"][..., tier] - self.tables.sought[tier] * (probes - tests["at_probes"]).clip(0)).max(axis=-1)
        )

    def is_strong(self, node: int) -> bool:
        """Whether the node is well past the bar, by losses all over the switch. Boosts take a fault there within a
        second. Background and full queues seldom do: a queue takes its probes from one port or a few."""
        is_likely = self.among_many and self.tables.is_tor[node]
        return bool(self._worst_test(node)[3] > self.tables.needed + (-MANY_ODDS if is_likely else STRONG_ODDS))

    def is_sure(self, node: int) -> bool:
        """Whether it is so far past the bar that its trial is all but certain to lose probes too."""
        return bool(self._worst_test(node)[3] > self.tables.needed + SURE_ODDS)

    def forget_loopbacks(self, nodes: np.ndarray) -> None:
        """Clears the odds that lost loopbacks gave those switches, which would take half a minute to fade."""
        tests, is_tor = self.tables.tests, nodes >= self._evidence.site.fabric.first_tor
        for name in ("odds", "spread", "lost"):
            tests[name][nodes[~is_tor]] = tests[name][nodes, BOUNCE] = 0
        was_looped = ~is_tor | (self.tables.suspicions["way"][nodes, LOUDER] == BOUNCE)
        self.tables.suspicions["excess"][nodes[was_looped]] = 0

    def has_withdrawn(self, node: int) -> bool:
        """Whether the node's odds have been forgotten, and have not merely faded."""
        return bool(self.tables.suspicions[node, LOUDER]["excess"] <= 0)

    def forget_loud(self, node: int, among: np.ndarray) -> np.ndarray:
        """Clears and returns the other nodes that seemed to lose much, until a loud cause at this one was known. It
        looks only `among` those."""
        nodes = _forget_loud(self.tables.tests.reshape(len(self.tables.tests), -1), among, self.tables.sought[LOUDER])
        nodes = nodes[nodes != node]
        self.tables.suspicions["excess"][nodes] = 0
        return np.asarray(nodes)

    def clear(self, node: int, tier: int) -> None:
        tests = self.tables.tests[node]
        tests["odds"][..., tier], self.tables.suspicions[node, tier]["excess"] = 0, 0
        tests["spread"] *= tier != LOUDER
        tests["noise"] = _noise.py_func(tests["lost"], tests["probed"])


@kernel
def _were_bound_for(unreachable, rows):
    """The loopbacks that test the links of a switch that is off. In a large fleet it has a hundred, and their losses
    would keep making suspects of its neighbours."""
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        if row["loss"]["nic"] < 0 and not row["loss"]["flags"] & UNMARKED:
            for at in range(row["seen_at"] + 1, row["hops"]):
                for node in unreachable:
                    is_so[number] |= row["path"][at]["node"] == node
    return is_so


@kernel
def _may_be_policed(dropping_at, rows, now):
    """The losses that a policer may have had while it was overrun. They would make suspects of all on their way."""
    is_so = np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        flags, is_looped = row["loss"]["flags"], row["loss"]["nic"] < 0
        for at in range(0 if flags & (SCATTERED | CORRUPTED) else row["hops"]):
            hop = row["path"][at]
            if flags & UNMARKED or (heaviest(hop) if is_looped else hop["weights"][HOST]) > 0.5:
                is_so[number] |= dropping_at[LOOPBACKS if is_looped else REPLIES, hop["node"]] > now - POLICED_S
    return is_so


@hot
def _add_probes(rates, seconds, marked, probes):
    for node, way, traffic in np.ndindex(probes.shape[:3]):
        for size in range(2):
            routed, pinned = marked[node, way, traffic, 0, size, PROBES], marked[node, way, traffic, 1, size, PROBES]
            probes[node, way, traffic, size] += rates[node, way, traffic, size] * seconds + routed
            probes[node, way, traffic, size] += pinned


@hot
def _worst_test(tests, probes, node, sought):
    """The odds, way and cell of the node's test that points most to the promised loss; and the most `spread`."""
    worst, spread = (-np.inf, 0, 0), -np.inf
    for way, traffic, size in np.ndindex(tests.shape[1:]):
        test, own = tests[node, way, traffic, size], probes[node, way, traffic]
        since = sought * max(own[LARGE] + own[0] * (not size) - test["at_probes"], 0.0)
        odds, spread = test["odds"][LOUDER] - since, max(spread, test["spread"] - since)
        if odds > worst[0]:
            worst = odds, way, SORTS * traffic + size + PINNED * (way not in (DOWN, UP))
    return (*worst, spread)


@kernel
def _forget_loud(tests, among, sought):
    was_loud = np.zeros(len(tests), np.bool_)
    for node in among:
        for test in tests[node]:
            if test["lost"] > LEAST_EVENTS + sought * test["probed"]:
                test["lost"] = test["noise"] = test["spread"] = test["odds"][:] = 0
                was_loud[node] = True
    return np.flatnonzero(was_loud)


@inner
def _noise(lost, probed):
    return np.maximum(lost - LEAST_EVENTS / 2, 0) / (probed + NOISE_PROBES / ENOUGH)


@inner
def _advance(known, tables, hop, size, seconds, batch_s):
    """Takes the probes since its last loss off a test, which is returned."""
    node, way, traffic, probes, batch = hop["node"], hop["way"], hop["cell"] // SORTS, 0.0, 0.0
    for large in range(size, 2):
        batch += batch_s * tables.rates[node, way, traffic, large]
        probes += tables.probes[node, way, traffic, large] + seconds * tables.rates[node, way, traffic, large]
        for cell in (SORTS * traffic + large, SORTS * traffic + large + PINNED):
            probes += known.places.by_way[node, way, cell, PROBES]
    test = tables.tests[node, way, traffic, size]
    more, test["at_probes"] = max(probes - test["at_probes"], 0.0), max(probes, test["at_probes"])
    test["gap"] = more
    fade = math.exp(
        -more * max(1 / NOISE_PROBES, test["lost"] / (test["probed"] + 1) * WIDE_MARGIN / tables.noise_memory)
    )
    test["lost"], test["probed"] = test["lost"] * fade, (test["probed"] + more / 2) * fade + more / 2
    for tier in range(len(SOUGHT)):
        test["odds"][tier] = max(test["odds"][tier] - tables.sought[tier] * more, -tables.sought[tier] * batch)
    test["spread"] = max(test["spread"] - tables.sought[LOUDER] * more, -tables.sought[LOUDER] * batch)
    noise = _noise(test["lost"], test["probed"])
    test["noise"] = min(test["noise"], noise) if test["odds"][LOUDER] > 0 else noise
    return test


@inner
def _weight(row, hop):
    weight = 0.0 if hop["node"] == NONE else weight_of(hop) if is_placed(row) else 1.0
    return weight * (weight > 0.5)


@inner
def _weight_at(row, node):
    """The node's weight over all the probe's visits. A routed probe crosses its ToR twice."""
    weight = 0.0
    for hop in row["path"][: row["hops"]]:
        weight += _weight(row, hop) if hop["node"] == node else 0.0
    return weight


@inner
def _suspected(known, tables, node):
    """The loss that a node may turn out to have. A fault is proved on the way and class that were tried, and often
    takes others too. What it takes there would make suspects of its whole pod, for as long as it lasts."""
    fault = known.faults[node]
    may_be_wider = fault["port"] == NONE and fault["pattern"] != QUEUE
    return max(tables.suspected[node], min(fault["rate"], tables.sought[LOUDER]) * may_be_wider)


@inner
def _noise_at_nic(graph, at_nics, row):
    """Counts an unmarked loss against its NIC. Returns the noise that the NIC's earlier losses point to, and how much
    of its rack's noise it has had."""
    nic, total = row["loss"]["nic"], 0.0
    if nic < 0 or not row["loss"]["flags"] & UNMARKED:
        return 0.0, 1.0
    rack = np.searchsorted(graph.rack_start, nic, "right") - 1
    own = at_nics[graph.rack_start[rack] : graph.rack_start[rack + 1]]
    for at in range(len(own)):
        own[at] *= 1 - 1 / (LOSSES_PER_NIC * len(own))
        total += own[at]
    beyond_share = at_nics[nic] - KNOWN_MARGIN * total / len(own)
    share = (at_nics[nic] + UNSEEN_LOSSES) / (total / len(own) + UNSEEN_LOSSES)
    at_nics[nic] += row["loss"]["events"]
    return REPEAT_NOISE * max(beyond_share, 0.0), min(share, 1.0)


@inner
def _gap_at_lowest(graph, tables, row):
    """The lowest level on an unplaced loss's path, and the fewest probes that a switch of that level had since its last
    loss."""
    lowest, gap = signed(NONE), np.inf
    for hop in row["path"][: row["hops"] * (not is_placed(row))]:
        if hop["node"] != NONE and graph.level[hop["node"]] >= lowest:
            own = tables.tests[hop["node"], hop["way"], hop["cell"] // SORTS, 0]["gap"]
            lowest, gap = signed(graph.level[hop["node"]]), own if graph.level[hop["node"]] > lowest else min(gap, own)
    return lowest, gap


@inner
def _share(test, gap, sought):
    """How much of a loss counts at a switch above its rack. Some racks always lose many probes in a row. Were those
    also noise at the borders and probers, they would hide every other rack's losses."""
    return min(WIDE_MARGIN * gap * max(test["noise"], sought), 1.0)


@inner
def _rate_by_hosts(row):
    """How often a host that is slow or silent leaves such a trace, though no switch lost anything. Several probes that
    end above their ToR, amid a run that got there, must each lack all of that ToR's copies."""
    loss = row["loss"]
    if loss["flags"] < SLOW_HOST or loss["limit"] != 2 * loss["hops"]:  # or it never left its ToR
        return 0.0
    is_amid_run = loss["flags"] < SILENT_HOST and loss["flags"] & SCATTERED and loss["together"] > LEAST_EVENTS / 2
    if not is_amid_run or row["seen_at"] + 1 != loss["outward_hops"]:
        return 1.0
    return float(row["path"][loss["outward_hops"]]["weights"][HOST]) ** 2


@hot
def _add(known, tables, rows, is_steady, priors, seconds, batch_s, now, among_many, is_lead):
    sought = tables.sought
    most_at_tor = MOST_TOR_NOISE * sought[LOUDER]
    for number, row in enumerate(rows):
        loss, path = row["loss"], row["path"][: row["hops"]]
        is_policed = loss["flags"] & TAIL and loss["together"] > 1
        by_hosts = _rate_by_hosts(row)
        if not is_steady[number] or by_hosts > LOUD / WIDE_MARGIN or is_policed or worst_link(known.links, row):
            continue
        causes, suspected = KNOWN_MARGIN * (row["explained"] + unnamed_rate(known, row) + by_hosts), 0.0
        doubted, least, most, is_noise = 0.0, 1.0, BACKGROUND, loss["flags"] & (UNMARKED | HELD) != 0
        (at_nic, of_rack), at_port = _noise_at_nic(known.places.graph, tables.at_nics, row), BACKGROUND
        for hop in path:
            for size in range(1 + (hop["cell"] & LARGE) if _weight(row, hop) else 0):
                noise = _advance(known, tables, hop, size, seconds, batch_s)["noise"] * is_noise
                least, most = min(least, noise), max(most, noise)
                noise *= of_rack if hop["node"] == path[loss["outward_hops"]]["node"] else 1
                at_port = max(at_port, min(noise, most_at_tor) if tables.is_tor[hop["node"]] else noise)
            suspected += _weight(row, hop) * _suspected(known, tables, hop["node"])
            doubted += _weight(row, hop) * tables.suspected[hop["node"]] * (not tables.is_tor[hop["node"]])
        is_lead[number] = loss["flags"] == UNMARKED and loss["nic"] < 0 and causes + suspected < sought[LOUDER]
        strength = LOOPED_SHARE if loss["nic"] < 0 and loss["flags"] & UNMARKED else 1.0
        lowest, gap = _gap_at_lowest(known.places.graph, tables, row)
        for tier in range(len(SOUGHT)):
            noise, best = (
                most
                if tier == LOUDER
                else min(max(least, BACKGROUND), sought[QUIETER] / 2) + most * (most > sought[LOUDER] / 2),
                -np.inf,
            )
            for turn in range(2):  # only the likeliest on its path become suspects
                for at, hop in enumerate(path):
                    node, way, traffic, weight = hop["node"], hop["way"], hop["cell"] // SORTS, _weight(row, hop)
                    # Among many faults, what the switches above seem to lose is mostly other racks' loss.
                    is_apart = among_many and tables.is_tor[node] and loss["nic"] >= 0 and tier == LOUDER
                    # A policer may have taken every later copy of a run's last probe, but seldom has.
                    is_near = at <= row["seen_at"] + 1 or not is_placed(row)
                    for size in range(hop["cell"] & LARGE if weight else -1, -1, -1):
                        test, others = tables.tests[node, way, traffic, size], noise + causes
                        if not turn:
                            its_loss = _suspected(known, tables, node)
                            own = _weight_at(row, node) if its_loss else weight
                            others += max(suspected - own * its_loss, 0)
                            share = (
                                _share(test, gap, sought[LOUDER]) if known.places.graph.level[node] < lowest else 1.0
                            )
                            test["odds"][tier] += share * loss["events"] * math.log1p(weight * sought[tier] / others)
                            prior = priors[number] * (tier == LOUDER and causes < sought[LOUDER] and is_near)
                            test["odds"][tier] = min(test["odds"][tier] + prior, MOST_ODDS * tables.needed)
                            if tier == LOUDER:
                                others += at_nic + at_port - most
                                others = min(others, causes + at_nic + most_at_tor + doubted) if is_apart else others
                                gain = share * loss["events"] * math.log1p(weight * sought[tier] / others)
                                test["spread"] = min(
                                    test["spread"] + is_near * strength * gain + prior, MOST_ODDS * tables.needed
                                )
                            share *= tier == LOUDER and is_noise
                            test["lost"] += share * most / (most + causes + suspected / ENOUGH)
                        odds = max(test["odds"][tier], test["spread"] * (tier == LOUDER) + MANY_ODDS * is_apart)
                        if odds - tables.needed < best - 1 and not is_apart:
                            continue
                        # A busy test has more chances to pass any threshold.
                        rates = tables.rates[node, way, traffic]
                        chances = max(sought[tier] * (rates[LARGE] + rates[0] * (not size)), 1)
                        excess, found = odds - tables.needed - math.log(chances), tables.suspicions[node, tier]
                        best = max(best, excess)
                        least_excess = 0.0 if is_apart else best - 1
                        if turn and excess > max(least_excess, found["excess"] * (found["at"] > now - 1)):
                            found["excess"], found["way"], found["at"] = excess, way, now
                            found["cell"] = hop["cell"] & ~LARGE | size
                            found["loss"] = (test["lost"] - LEAST_EVENTS / 2) / (test["probed"] + ENOUGH)
