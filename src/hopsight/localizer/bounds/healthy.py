"""The one check before `healthy`: the last few seconds' probes must bound the switch's loss under the promise's.

Each switch has three tests for each class, which between them meet any fault of the whole switch that is due. Each is a
count of probes and of losses, which must be one that the promised loss gives only with its `miss_chance`. A lost probe
counts against every switch that may have lost it, less what a proved fault explains.

Only probes whose path is certain count: loopbacks, and at a ToR those to its own hosts.
Only large ones do, since what drops small packets drops those too; but a reply is always small.

Pinned loopbacks may all take one member of a bundle. So where an uplink is a bundle, each loopback that is routed home
from its lower end stands for the pinned ones too, and its loss counts for as many. Of marked loopbacks
that leave that end upwards, only such count.
"""

import math
from dataclasses import replace

import numpy as np

from hopsight.base.jit import hot, kernel, signed
from hopsight.cluster.messages import LARGE, SLOW_HOST, SORTS, UNMARKED, WHOLE_RUN
from hopsight.localizer.bounds.loss_limit import LOSS_COST, LossLimit
from hopsight.localizer.bounds.unheard import WAITED_PERIODS, UnheardLosses, counted_hops, is_counted_at
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import explain, explained_by
from hopsight.localizer.evidence.losses import HOST, SHORT_ROW, is_placed, shortened, take, weight_of
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import RUNS
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.tuning import (
    BACKGROUND,
    COPIES_KEPT,
    COPY_MARGIN,
    HEALTHY_ODDS,
    KNOWN_MARGIN,
    LEAST_EVENTS,
    LOUD,
    QUIET_SHARE,
    RECENT_S,
    SILENT_S,
    SMALL_SHARE,
    VIEW_AGE_S,
    WINDOW_S,
)
from hopsight.plan.classes import idle_ways
from hopsight.plan.rates import shares_routed_home
from hopsight.topology.domains import domain_numbers
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, NONE, UP, WAYS
from hopsight.topology.routes import ROUTED_HOME

RECENT_PERIODS = 4  # chosen: the latest periods, which show what is going on now
DISPUTED_SHARE = 1 - 1 / 3  # chosen: of the odds that no loss would give, what losses must take away
PERIODS, REVISED = round(WINDOW_S / RECENT_S), round(SILENT_S / RECENT_S)
LONGEST_WINDOW_S = 60.0  # chosen, for memory: under a slower promise, marked probes must make up for the baseline's
# Derived: scaled by this, a probe that is answered takes the promised loss off the odds, and one that is lost adds
# LOSS_COST. With no loss, the odds are then the logarithm of the chance that the promised loss would have dropped none.
SHARPNESS = 1 / (1 - QUIET_SHARE)
LAPSE_S = SILENT_S - 2 * RECENT_S  # derived: losses can be revised for SILENT_S, less a period at each end
NEWEST = np.arange(2)  # the ages of the periods in which a loss may not have had its boost yet
MOST_REVISED = 4000 * REVISED  # rows; a switch that dies loses most of these in the second before it is known
# The ways that each test adds up. A ToR's are those of its own hosts' traffic, and large packets towards the probers.
TESTS, TOR_TESTS = ((BOUNCE, DOWN), (BOUNCE, UP), (ACROSS, NONE)), (DOWN, UP, BOUNCE)
OF_FAULTS = "faults", "others", "beside"  # the arrays that `Known.set` changes


class LossBounds:
    def __init__(self, evidence: Evidence, now: float) -> None:
        site, self._evidence, self._period = evidence.site, evidence, int(now / RECENT_S)
        self._rates = site.promise.loss, site.promise.loss * QUIET_SHARE
        self.limit, self.started_at = LossLimit(site.promise.miss_chance), now
        self.window_s = min(site.promise.seconds - VIEW_AGE_S, LONGEST_WINDOW_S)
        self._periods = periods = int(self.window_s / RECENT_S)
        shares = shares_routed_home(site.rates)[site.graph.level]
        self._stands_for = np.where(site.is_bundled_upwards, 1 / shares, 1)  # an unmarked one that is routed home
        # By period, whether marked, node, way and class. A marked run counts as one probe, since an outage takes it
        # whole.
        self._gains, self._probes = np.zeros((2, periods, 2, site.nodes, WAYS, site.classes), np.float32)
        self._is_idle = idle_ways(site.fabric, site.probing)
        self._rows: dict[int, list[np.ndarray]] = {}  # the latest, which a fault that is proved later may explain
        self._kept, self.unheard = 0, UnheardLosses(site)
        self._lapsed = set[int]()  # see `_allow_for_lapsed`; `_lasting` has the other known faults
        self._lasting = replace(evidence.known, **{it: getattr(evidence.known, it).copy() for it in OF_FAULTS})
        # For each period in which a policer of IP-in-IP was first met: the gains that it may have caused further up.
        self._policed: dict[int, np.ndarray] = {}

    def add_losses(self, rows: np.ndarray, is_steady: np.ndarray) -> None:
        self.unheard.add_heard(rows)
        self._allow_for_copies(rows := shortened(rows, is_steady))
        self._allow_for_dead(rows)
        self._allow_for_lapsed(rows)
        # A loss is filed by when it was sent. Its news comes later, so it would stay in the window without its probes.
        period = self._period - int(len(rows) and rows["sent_by"][0] < self._period * RECENT_S)
        _add_gains(rows, self._stands_for, *self._rates, 1.0, self._gains[period % self._periods])
        if len(rows := _unsettled(rows)) and self._kept < MOST_REVISED:
            self._kept += len(rows)
            self._rows.setdefault(period, []).append(rows)

    def _allow_for_copies(self, rows: np.ndarray) -> None:
        """Allows for missing copies. A probe that was last seen far above its rack reached the ToR only if those
        between went missing; and only so did one that was last seen at its rack get home, to be lost by a lossy
        prober."""
        known, mirrors, graph = self._evidence.known, self._evidence.mirrors, self._evidence.site.graph
        far, back = _with_copies_missing(known.faults, rows)
        if not len(far) + len(back):
            return
        outward, path = rows["loss"]["outward_hops"].astype(int), rows["path"]
        above_racks = slice(self._evidence.site.fabric.first_tor)
        worst = _lossiest_by_level(graph.level, mirrors.is_heard(rows["at"][0], above_racks), mirrors.shares)
        missing_at = np.minimum(COPY_MARGIN * worst + 1 / COPIES_KEPT, 1)
        for above in (1, 2):
            far = far[(rows["seen_at"][far] < outward[far] - above) & (path["node"][far, outward[far] - above] == NONE)]
            missing = missing_at[outward[far] - above - 1]
            for at in (outward[far], outward[far] + 1):
                path["weights"][far, at] *= missing[:, None]
        if not len(back):
            return
        home = rows["hops"][back] - 1
        for level, chance in enumerate(missing_at[:-1].tolist()):
            is_unnamed = path["node"][back, home - 1 - level] == NONE
            path["weights"][back[is_unnamed], home[is_unnamed]] *= chance
        replies = take(rows, back)
        replies["explained"] = 0
        explain(known, replies)
        rows["explained"][back] = replies["explained"]

    def warm_up(self) -> None:
        """Compiles the loops that only some losses need."""
        _take_off_lapsed(self._evidence.known, self._lasting, np.zeros(0, SHORT_ROW))
        _lossiest_by_level(self._evidence.site.graph.level, np.zeros(0, bool), self._evidence.mirrors.shares)

    def _allow_for_dead(self, rows: np.ndarray) -> None:
        """Allows for replies that a dead switch took, which seem lost at their ToR if all copies between are
        missing."""
        levels, dying, mirrors = self._evidence.site.fabric.level, self._evidence.dying, self._evidence.mirrors
        if not len(rows) or not dying.any():
            return
        outward, path = rows["loss"]["outward_hops"].astype(int), rows["path"]
        is_heard = mirrors.is_heard(rows["at"][0])[: len(levels)]
        usual = np.bincount(levels, mirrors.shares[: len(levels), 0, ANY_COPY] * is_heard) / np.bincount(
            levels, is_heard
        ).clip(1)
        astray = np.array(
            [
                dying[:, : max(own - 1, 0)] @ [usual[dead + 1 : own].prod() for dead in range(own - 1)]
                for own in range(len(usual))
            ]
        )
        back = np.flatnonzero((rows["loss"]["nic"] >= 0) & (rows["seen_at"] == outward + 1))
        back = back[path["node"][back, outward[back] + 2] == NONE]
        domains = domain_numbers(self._evidence.site.fabric)[path["node"][back, 0]]
        rows["explained"][back] = np.maximum(rows["explained"][back], astray[outward[back] - 1, domains])

    def _allow_for_lapsed(self, rows: np.ndarray) -> None:
        """Lets a known fault explain nothing unless it is seen to go on. It stays known for some seconds after its last
        loss, and if it has ended, what it seems to explain meanwhile is another's."""
        if self._lapsed:
            _take_off_lapsed(self._evidence.known, self._lasting, rows)

    def note_lapses(self, lost_at: dict[int, float], now: float) -> None:
        """Notes which faults have lapsed, by when each trial last lost a probe. A loud fault that has ended is soon
        forgotten anyway."""
        known, before = self._evidence.known, self._lapsed
        self._lapsed = {n for n, at in lost_at.items() if now - at > LAPSE_S and 0 < known.faults["rate"][n] < LOUD}
        for it in OF_FAULTS if self._lapsed else ():  # as bytes, which NumPy copies many times faster than records
            getattr(self._lasting, it).view(np.uint8)[:] = getattr(known, it).view(np.uint8)
        for node in self._lapsed:
            self._lasting.set(node, None)
        if self._lapsed != before:
            self.revise()

    def revise(self) -> None:
        for period, parts in self._rows.items():
            if len(parts) > 1:
                parts[:] = [np.concatenate([rows.view(np.uint8) for rows in parts]).view(parts[0].dtype)]
            _add_gains(parts[0], self._stands_for, *self._rates, -1.0, self._gains[period % self._periods])
            explain(self._evidence.known, parts[0])
            self._allow_for_dead(parts[0])
            self._allow_for_lapsed(parts[0])
            _add_gains(parts[0], self._stands_for, *self._rates, 1.0, self._gains[period % self._periods])
            parts[0] = _unsettled(parts[0])

    def add_probes(self, unmarked: np.ndarray, marked: np.ndarray, now: float) -> None:
        """Adds the probes since the last call: `unmarked` as `Baselines.counts`, and `marked` by node, way, class,
        whether pinned, size and unit."""
        probes, fabric = self._probes[self._period % self._periods], self._evidence.site.fabric
        probes[0] += self._telling(unmarked)
        probes[0][self._is_idle] = self.limit.clean / self._rates[0] * PERIODS  # more than any test needs
        looped, is_bundled = marked[..., 1, LARGE, RUNS].copy(), self._evidence.site.is_bundled_upwards
        for way in (BOUNCE, UP):
            looped[is_bundled, way] = marked[is_bundled, way, :, 0, LARGE, RUNS]
        probes[1] += looped
        _add_runs_to_hosts(marked, self._evidence.baselines.telling, fabric.first_tor, probes[1])
        self._add_unheard()
        for period in range(self._period + 1, min(int(now / RECENT_S), self._period + self._periods) + 1):
            self._gains[period % self._periods] = self._probes[period % self._periods] = 0
        self._period = int(now / RECENT_S)
        self._rows = {period: parts for period, parts in self._rows.items() if period > self._period - REVISED}
        self._kept = sum(len(rows) for parts in self._rows.values() for rows in parts)

    def _add_unheard(self) -> None:
        """Adds the unheard losses, each as the mean of those heard of there and of one more that nothing explains."""
        overdue = self.unheard.take_overdue()
        where = np.nonzero(overdue)
        gains = np.moveaxis(self._gains[:, 0], 0, -1)[where].sum(axis=1) - math.log(QUIET_SHARE)
        each = (gains / (self.unheard.heard[where] + 1)).clip(0, -math.log(QUIET_SHARE))
        self._gains[(self._period - WAITED_PERIODS) % self._periods, 0][where] += overdue[where] * each

    def _telling(self, unmarked: np.ndarray) -> np.ndarray:
        """The large probes and the replies in `Baselines.counts`, by node, way and class."""
        probes, fabric = unmarked[..., LARGE].copy(), self._evidence.site.fabric
        probes[fabric.first_tor : len(fabric), UP] += unmarked[fabric.first_tor : len(fabric), UP, :, 0]
        return probes

    def _note_policers(self) -> None:
        """Notes the losses at a newly met policer. Until its limit is known it takes the baseline's loopbacks too, and
        each counts against its whole route. A trial of its neighbour overruns it, but none of a switch further up."""
        fabric, met_at = self._evidence.site.fabric, self._evidence.policers.met_at[LOOPBACKS]
        self._policed = {at: gains for at, gains in self._policed.items() if at > self._period - self._periods}
        now = self._period * RECENT_S
        if now - met_at.max() > SILENT_S / 2:
            return
        met = np.flatnonzero(now - met_at < SILENT_S)
        above = int(np.searchsorted(fabric.level, fabric.level[met].min() - 1))
        for period in range(self._period - RECENT_PERIODS, self._period + 1):
            gains, lost = np.zeros_like(self._gains[0]), 0
            for rows in self._rows.get(period, ()):
                looped = np.flatnonzero((rows["loss"]["nic"] < 0) & (rows["loss"]["flags"] & UNMARKED > 0))
                is_on_route = np.arange(rows["path"].shape[1]) < rows["hops"][looped, None]
                is_through = (np.isin(rows["path"]["node"][looped], met) & is_on_route).any(axis=1)
                _add_gains(take(rows, looped[is_through]), self._stands_for, *self._rates, 1.0, gains)
                lost += int(is_through.sum())
            if lost >= LEAST_EVENTS:
                self._policed[period] = gains[0, :above].copy()

    def odds(self, is_whole: bool = False) -> tuple[np.ndarray, np.ndarray]:
        """The odds of the promised loss, and those if nothing had been lost, by whether marked, switch, class and test.
        Only a fault that is older than the window is overdue. So unless it `is_whole`, the window may end before one
        new loss, whose boost is under way."""
        each = self._rates[1] - self._rates[0]
        clean = each * self._probes.sum(axis=0)
        clean[0] += (just_sent := each * self._telling(self._evidence.baselines.counts))  # their losses already count
        self._note_policers()
        by_way = clean + self._gains.sum(axis=0)
        odds, clean = self._by_test(np.stack([by_way, clean]))
        if self._policed:  # a second test, without those losses and with no credit for any probe of their periods
            for period, policed in self._policed.items():
                where = period % self._periods, 0, slice(len(policed))
                by_way[where[1:]] -= each * self._probes[where] + np.minimum(policed, self._gains[where])
            odds[0] = np.minimum(odds[0], self._by_test(by_way[0]) + math.log(2))
        losses = odds - clean
        odds += (surcharge := self.limit.surcharge(losses / LOSS_COST))
        if not (is_whole or self._policed):
            newest = (self._period - NEWEST) % self._periods
            new_losses = self._by_test(self._gains[newest, 0].sum(axis=0))
            new_odds = self._by_test(each * self._probes[newest, 0].sum(axis=0) + just_sent) + new_losses
            new_odds += surcharge[0] - self.limit.surcharge((losses[0] - new_losses) / LOSS_COST)
            odds[0] -= new_odds.clip(0, LOSS_COST + self.limit.surcharge(1))
        return odds, clean

    def is_bounded(self, odds: np.ndarray) -> np.ndarray:
        """For each switch, whether the odds bound its loss in every class and test."""
        return best_of(odds).max(axis=(1, 2)) <= -self.limit.clean

    def floors(self, odds: np.ndarray, clean: np.ndarray) -> np.ndarray:
        """For each switch, the upper confidence limit of its loss in the worst of its tests. It is at most the promised
        loss just where the switch `is_bounded`."""
        odds, clean = (np.stack([*each, each.sum(axis=0)]) for each in (odds, clean))
        shares = ((self.limit.clean + odds - clean) / (1e-9 - clean)).min(axis=0).max(axis=(1, 2))
        return np.asarray((self._rates[0] * shares).clip(max=1))

    def _unmarked_odds(self, ages: np.ndarray) -> np.ndarray:
        """The odds from unmarked probes in the periods of those ages, by switch, class and test."""
        periods = (self._period - ages) % self._periods
        each = (self._rates[1] - self._rates[0]) * self._probes[periods, 0] + self._gains[periods, 0]
        return self._by_test(each.sum(axis=0))

    def sent_to_rack(self, tor: int, since: float) -> tuple[float, np.ndarray]:
        """Returns when the window's count nearest to `since` began, and the rack's large unmarked probes by class."""
        periods = np.arange(max(int(since / RECENT_S), self._period + 1 - self._periods), self._period + 1)
        probes = self._probes[periods % self._periods, 0, tor, DOWN].sum(axis=0)
        return (self._period + 1 - len(periods)) * RECENT_S, probes + self._evidence.baselines.counts[
            tor, DOWN, :, LARGE
        ]

    def expiring(self) -> np.ndarray:
        """The odds from unmarked probes that will leave the window in the next second, by switch, class and test."""
        return self._unmarked_odds(self._periods - 1 - NEWEST)

    def newest(self) -> np.ndarray:
        """The same from the last second. They are positive where a loss has not had its boost yet."""
        return self._unmarked_odds(NEWEST)

    def is_disputed(self, odds: np.ndarray, clean: np.ndarray) -> np.ndarray:
        """For each switch: whether one kind of probe speaks for the promised loss, and the other is in no position to
        overrule it, though it may pass."""
        fabric, is_lossy = self._evidence.site.fabric, odds[0] > HEALTHY_ODDS / 2
        # Marked probes must have lost hardly any. Those that are sent together meet a burst together, and a fault that
        # is slow to be proved takes their test again and again.
        is_open = odds[1] > -np.minimum(DISPUTED_SHARE * -clean[1], 2 * HEALTHY_ODDS)
        if self._evidence.links.lacks_large_copies():  # then at a ToR they are no better placed, and both must pass
            is_open[fabric.first_tor :] |= odds[:, fabric.first_tor :].sum(axis=0) > -self.limit.clean
        is_so = (is_lossy & is_open).any(axis=(1, 2))
        # Unmarked ones can miss outages. On a link between switches `lossy_links` sees those, but not on a prober's.
        tops = np.flatnonzero((fabric.level == 0) & (odds[1] > 2 * HEALTHY_ODDS).any(axis=(1, 2)))
        is_so[tops] |= (self._gains[:, 1, tops].max(axis=(2, 3)) > HEALTHY_ODDS / 2).sum(axis=0) > LEAST_EVENTS
        return np.asarray(is_so)

    def outlook(self) -> np.ndarray:
        """The odds from unmarked probes if a whole window were like its last part, by switch, class and test."""
        return self._periods / RECENT_PERIODS * self._unmarked_odds(1 + np.arange(RECENT_PERIODS))

    def _by_test(self, odds: np.ndarray) -> np.ndarray:
        """Sums odds by test. Their last three axes are node, way and class."""
        fabric = self._evidence.site.fabric
        tests = _sum_by_test(odds.reshape(-1, *odds.shape[-3:]), fabric.first_tor, fabric.is_empty_rack)
        return np.asarray(tests.reshape(*odds.shape[:-3], *tests.shape[1:]))


def _unsettled(rows: np.ndarray) -> np.ndarray:
    """The losses that a fault yet to be proved could explain much better."""
    return rows if (is_so := rows["explained"] < SMALL_SHARE).all() else take(rows, is_so)


def best_of(odds: np.ndarray) -> np.ndarray:
    """The odds by which a test is judged: either kind of probe may clear it, or both together."""
    return np.minimum(odds.min(axis=0), odds.sum(axis=0))


@kernel
def _sum_by_test(odds, first_tor, is_empty_rack):
    """Sums odds, whose last axes are node, way and class, by test. In an empty rack, loopbacks cross all the ports in
    use, both ways."""
    tests = np.zeros((len(odds), len(is_empty_rack), odds.shape[3], len(TESTS)), odds.dtype)
    for each, switch, traffic in np.ndindex(tests.shape[:3]):
        for test in range(len(TESTS)):
            tors_way = BOUNCE if is_empty_rack[switch] else TOR_TESTS[test]
            for way in TESTS[test] if switch < first_tor else (tors_way, NONE):
                if way != NONE:
                    tests[each, switch, traffic, test] += np.float32(SHARPNESS) * odds[each, switch, way, traffic]
    return tests


@hot
def _add_runs_to_hosts(marked, telling, first_tor, probes):
    """Counts probes to hosts as far as their loss would have counted. One that may be a slow host's does not."""
    for rack, traffic in np.ndindex(len(telling), probes.shape[2]):
        tor = first_tor + rack
        small = marked[tor, DOWN, traffic, 0, 0, RUNS] * telling[rack]
        large = marked[tor, DOWN, traffic, 0, LARGE, RUNS] * telling[rack]
        probes[tor, DOWN, traffic] += large
        probes[tor, UP, traffic] += min(marked[tor, UP, traffic, 0, 0, RUNS], small + large)


@kernel
def _with_copies_missing(faults, rows):
    """The routed probes that no copy showed just above their ToR; and those last seen at it, from a lossy prober."""
    is_far, is_back = np.zeros(len(rows), np.bool_), np.zeros(len(rows), np.bool_)
    for number, row in enumerate(rows):
        if row["loss"]["nic"] >= 0:
            tor = signed(row["loss"]["outward_hops"])
            is_far[number] = row["seen_at"] < tor - 1 and row["path"][tor - 1]["node"] == NONE
            is_back[number] = tor <= row["seen_at"] <= tor + 1 and faults[row["path"][0]["node"]]["rate"] > 0
    return np.flatnonzero(is_far), np.flatnonzero(is_back)


@kernel
def _lossiest_by_level(levels, is_heard, shares):
    """The largest share of copies that a mirror misses, for each level. `is_heard` is for those above the racks."""
    worst = np.zeros(levels[len(is_heard)] + 1)
    for node in range(len(is_heard)):
        share = max(shares[node, 0, ANY_COPY], shares[node, LARGE, ANY_COPY]) if is_heard[node] else 1.0
        worst[levels[node]] = max(worst[levels[node]], share)
    return worst


@hot
def _add_gains(rows, stands_for, promised, harmless, sign, gains):
    """Adds the losses' odds. A lost probe cleared nothing, so what its count took off is put back."""
    for row in rows:
        loss, others = row["loss"], row["explained"] / KNOWN_MARGIN
        is_marked, outward = int(not loss["flags"] & UNMARKED), loss["outward_hops"]
        for at in counted_hops(row, loss["flags"] < SLOW_HOST):
            hop, by_host = row["path"][at], row["path"][outward]["weights"][HOST]
            weight = max(weight_of(hop), by_host) if is_placed(row) else 1.0
            if is_counted_at(row, at) and (weight or not is_marked):
                # An outage takes all the runs of its moment, so there are far fewer trials than runs. But harmless
                # loss is random, and only background takes a run whole.
                usual = min(BACKGROUND, harmless) if loss["flags"] & WHOLE_RUN and by_host < 0.5 else harmless
                gain = math.log(
                    (promised * weight + others + harmless / 100) / (usual * weight + others + harmless / 100)
                )
                if is_marked and weight < 0.5:  # then background elsewhere is likelier than harmless loss here
                    gain = math.log1p(promised * weight / (others + harmless / 2))
                if not is_marked or at <= row["seen_at"] + 1:  # a marked one is counted only a hop beyond its last copy
                    gain += promised
                if loss["nic"] == ROUTED_HOME and hop["way"] == BOUNCE and not is_marked:
                    gain *= stands_for[hop["node"]]
                gains[is_marked, hop["node"], hop["way"], hop["cell"] // SORTS] += sign * loss["runs"] * gain


@hot
def _take_off_lapsed(known, lasting, rows):
    for row in rows:
        if row["explained"] > 0:
            by_lapsed = np.float32(explained_by(known, row)) - np.float32(explained_by(lasting, row))
            row["explained"] -= min(max(by_lapsed, np.float32(0)), row["explained"])
