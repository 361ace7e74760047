"""Learns the limits of sound gear, so that probes can be kept within them.

A policer takes the ends of runs, which random loss does no more than their middles. While it does so, what gets through
is its limit. A wrong limit costs time and nothing else: `inference.proof` weighs policers for itself.
"""

import math

import numpy as np

from hopsight.base.jit import hot
from hopsight.cluster.messages import (
    CUT_SHORT,
    DUE,
    ENDINGS,
    FOR_LARGE,
    HEALTH_S,
    LOOPED,
    MISSED,
    PINNED,
    SCATTERED,
    SLOW_HOST,
    SORTS,
    TAIL,
    UNMARKED,
)
from hopsight.cluster.shadows import END, LONE
from hopsight.localizer.evidence.baseline import Baselines
from hopsight.localizer.evidence.losses import HOST
from hopsight.localizer.evidence.mirrors import ANY_COPY, LONE_COPY, RUN_END, Mirrors
from hopsight.localizer.evidence.places import PROBES, RUNS, WAY, Places
from hopsight.localizer.evidence.shadows import Shadows
from hopsight.localizer.tuning import (
    LEAST_EVENTS,
    LEAST_LIMITS,
    LIMIT_GROWTH,
    LIMIT_S,
    LIMIT_SHARE,
    LOUD,
    RECENT_S,
    SILENT_S,
    STRAY_SHAPE,
    TEST_RATE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.plan.site import Site
from hopsight.prober.tuning import REPEAT_RUN
from hopsight.topology.graph import BOUNCE, UP

# What is policed: the loopbacks through a switch, its copies, and the replies of a ToR's hosts.
LOOPBACKS, COPIES, REPLIES = range(3)
TAILS, OTHERS = range(2)  # runs that lost their ends, and those that lost other probes
LEAST_TAILS = 1.5  # chosen: with more between two reviews, a known policer is being overrun
LEAST_ALIKE = 2  # chosen: policed mirrors of one level, from which the others are expected to be so too
ALIKE_MARGIN = 1.5  # chosen: a mirror that has passed so many times what those do has another limit, or none
ALIKE_S = 15 * LIMIT_S  # chosen: for so long a policed mirror counts among those. One that is kept under shows nothing
MOST_ECHO = 0.5  # chosen: what one cut run counts against a policer at the hop before


class Policers:
    def __init__(self, site: Site, baselines: Baselines, mirrors: Mirrors, places: Places, now: float) -> None:
        self._site, self._baselines, self._mirrors, self._places, self._reviewed_at = (
            site,
            baselines,
            mirrors,
            places,
            now,
        )
        self.shadows = Shadows(site, places)  # they take a policer's room too
        self.limits, self.policed_at = np.full((3, site.nodes), np.inf), np.full((3, site.nodes), -np.inf)
        self._lost, self._growth = np.zeros((3, site.nodes, 2)), np.ones((3, site.nodes))
        self._most = np.zeros((3, site.nodes))  # that has been seen to pass, fading
        self._least = np.array(LEAST_LIMITS, float)[:, None].repeat(site.nodes, axis=1)
        self._least[REPLIES, site.fabric.first_tor : len(site.fabric)] *= np.diff(site.fabric.rack_start)
        self._copies: dict[str, np.ndarray] = {}  # a second, by each analyzer's last report
        self._heard_at: dict[str, float] = {}
        self.met_at = np.full((3, site.nodes), -np.inf)  # when each policer was first met
        self._kept_up_at = np.full(site.nodes, now)  # when its mirror last missed few copies
        self.dropping_at = np.full((3, site.nodes), -np.inf)  # when each known policer last cut runs short
        self.are_any_known = False  # at switches, by the runs that they cut short: an outage takes whole ones too
        self.limit_any_mirror = False  # or did once
        self._takes_whole = np.zeros((3, site.nodes), bool)  # as noted, until that has set a limit
        self._tails_before, self._looped_before = np.zeros((3, site.nodes)), np.zeros(site.nodes)  # at the last review
        stated = np.pad(site.fabric.stated_limits, (0, site.nodes - len(site.fabric)))
        self._stated = np.where(stated > 0, stated, np.inf)  # of each mirror, by the topology
        self._expected = np.full(site.nodes, np.inf)  # of each mirror that seems set up as its level is
        self._most_copies = np.zeros(len(site.fabric))  # a second, from each mirror, since it was last overrun for long
        self.overrun_at = -math.inf  # when the repeats of a switch's losses last helped to overrun its mirror

    @property
    def copy_limits(self) -> np.ndarray:
        """For each node, the copies a second to keep under. Unlike `limits`, these explain no missing copy."""
        return self.copy_limits_of(slice(None))

    def copy_limits_of(self, nodes: int | slice | np.ndarray) -> np.ndarray:
        expected, stated = self._expected[nodes], self._stated[nodes]
        is_alike = (expected < np.inf) & (stated == np.inf)
        return np.where(is_alike, expected, np.minimum(self.limits[COPIES, nodes], stated))

    def take_over(self, old: "Policers", nodes: np.ndarray) -> None:
        """Probes that keep under a limit do not show it. `nodes` has the number here of each of that one's, if any."""
        what, theirs = np.nonzero(np.isfinite(old.limits) & (nodes >= 0))
        for table in ("limits", "policed_at", "met_at", "dropping_at", "_growth", "_most"):
            getattr(self, table)[what, nodes[theirs]] = getattr(old, table)[what, theirs]

    def add(self, rows: np.ndarray) -> None:
        _count(self._lost, self._mirrors.shares, rows)

    def add_shadows(self, rows: np.ndarray) -> None:
        """Counts the lost shadows that look like a policer's drops. Shadows may overrun a policer that no marked probe
        meets. No copy shows where, so it is taken to be at their rack or where they turn for home: whichever switch
        polices them then gets fewer."""
        rows = rows.compress((rows["fate"] == END) | (rows["fate"] == LONE))
        turns, is_routed = rows["path"][np.arange(len(rows)), rows["hops"] // 2], rows["nic"] >= 0
        is_once = rows["hops"] == 2 * self._site.graph.level[turns] + 1
        nodes = turns.copy()
        nodes[is_routed] = self._site.fabric.nic_switch[rows["nic"][is_routed]]
        where = np.where(is_routed, REPLIES, LOOPBACKS), nodes, np.where(rows["fate"] == END, TAILS, OTHERS)
        np.add.at(self._lost, where, is_routed | is_once)

    def hear(self, analyzer: str, copies: np.ndarray, now: float | None = None) -> None:
        """Notes how many copies a second an analyzer gets from each switch. A busy analyzer's reports come late, and
        are of a longer time. A dead one's copies go to the others."""
        at = self._reviewed_at if now is None else now
        seconds = min(max(at - self._heard_at.get(analyzer, at), HEALTH_S), 2 * HEALTH_S)
        self._copies[analyzer], self._heard_at[analyzer] = copies / seconds, at
        self._copies = {name: it for name, it in self._copies.items() if at - self._heard_at[name] < 2 * HEALTH_S}

    def note_policing(self, switch: int) -> None:
        """Notes that a switch takes whole runs of loopbacks, as a policer does that is far overrun."""
        self._lost[LOOPBACKS, switch, TAILS] = LEAST_EVENTS + 2 * self._lost[LOOPBACKS, switch, OTHERS]
        self._tails_before[LOOPBACKS, switch] = self._lost[LOOPBACKS, switch, TAILS]
        self._takes_whole[LOOPBACKS, switch] = True

    def note_overrun(self, switch: int, loss: float, now: float, repeated: float = math.inf) -> bool:
        """Notes that a suspect seems to lose that share. Its mirror can be so overrun that no run shows a tail. If it
        passes many copies and misses more, it is taken to be policed. Returns whether the repeats of what it loses help
        to overrun it. Those are then cut in the whole fleet, at the cost of its coverage. So a cut begins only if
        enough lost probes a second are in fact being `repeated` through it."""
        if (missing := self._mirrors.shares[switch, :, ANY_COPY].min()) < 1 / 2:
            return False
        if (passing := self._passing(np.array([switch]), now)[COPIES, 0]) <= LEAST_LIMITS[COPIES]:
            return False
        if np.isinf(self.limits[COPIES, switch]):
            self.limits[COPIES, switch], self._most[COPIES, switch] = LIMIT_SHARE * passing, passing
            self._growth[COPIES, switch], self.policed_at[COPIES, switch] = LIMIT_GROWTH[0], now
        loss /= max(1 - missing, TINY_SHARE)  # it reads too low by at least the copies that are missing
        repeated = math.inf if now - self.overrun_at < SILENT_S else repeated  # few are, while they are cut
        if loss < LOUD or min(loss * self._baselines.rates[switch].sum(), repeated) * REPEAT_RUN < TINY_SHARE * passing:
            return False
        self.overrun_at = now
        return True

    def note_refusing(self, switches: list[int], now: float) -> None:
        """Notes switches that let so few loopbacks through that no run shows a tail."""
        self.limits[LOOPBACKS, switches], self.policed_at[LOOPBACKS, switches] = LEAST_LIMITS[LOOPBACKS], now
        self._growth[LOOPBACKS, switches], self._most[LOOPBACKS, switches] = LIMIT_GROWTH[0], 0

    def forget_refusal(self, switch: int, ended_by: float, now: float) -> None:
        """Drops the limit of a switch whose own fault took nearly all loopbacks, if it had stopped refusing them by
        then. With the least limit it would get none for a minute, and they may be all that can show it mended."""
        is_least = self.limits[LOOPBACKS, switch] <= TEST_RATE
        if is_least and self.policed_at[LOOPBACKS, switch] < min(ended_by, now - RECENT_S):
            self.limits[LOOPBACKS, switch] = np.inf

    def rule_out(self, nodes: np.ndarray) -> None:
        """What takes the loopbacks of those nodes, given by number or as a mask, is taken for a fault."""
        self.limits[LOOPBACKS, nodes], self.dropping_at[LOOPBACKS, nodes] = np.inf, -np.inf

    def review(self, now: float) -> None:
        """Updates the limits, and clears the mirrors' tallies that it reads."""
        seconds, self._reviewed_at, lost, tallies = now - self._reviewed_at, now, self._lost, self._mirrors.tallies
        by_chance = STRAY_SHAPE + self._mirrors.shares[:, 0, LONE_COPY] ** 2
        for column, what, share in ((TAILS, CUT_SHORT, 1), (OTHERS, ENDINGS, by_chance)):
            lost[COPIES, :, column] += share * (tallies[:, what] + tallies[:, FOR_LARGE + what])
            tallies[:, [what, FOR_LARGE + what]] = 0
        due, missed = (tallies[:, what] + tallies[:, FOR_LARGE + what] for what in (DUE, MISSED))
        tallies[:, [DUE, MISSED, FOR_LARGE + DUE, FOR_LARGE + MISSED]] = 0
        self.limits[now - self.policed_at > LIMIT_S] = np.inf
        lost[COPIES, now - self.met_at[COPIES] < 2 * RECENT_S, TAILS] = 0  # these were sent before its limit was known
        is_cutting = lost[..., TAILS] - self._tails_before > LEAST_TAILS
        is_policing = (lost[..., TAILS] > LEAST_EVENTS - 1 + 2 * lost[..., OTHERS]) & (now - self.policed_at > RECENT_S)
        is_policing[:, len(self._site.fabric) :] = False  # a run that left no copy was not policed by its prober
        self.met_at[is_policing & np.isinf(self.limits)] = now
        if is_policing.any() or np.isfinite(self.limits).any():
            self._adjust(is_policing, seconds, now)
            lost[is_policing, TAILS] = 0
        is_cutting &= np.isfinite(self.limits)
        may_be_outage = self._takes_whole & (self.dropping_at < now - LIMIT_S)
        self.dropping_at[is_cutting | (is_policing & ~may_be_outage)] = now
        self._takes_whole &= ~is_policing
        self.are_any_known = bool((np.isfinite(self.limits) & np.isfinite(self.dropping_at))[:REPLIES].any())
        self.limit_any_mirror |= bool(np.isfinite(self.limits[COPIES]).any())
        self._bound_loopbacks(np.flatnonzero(is_cutting[LOOPBACKS]), max(seconds, RECENT_S / WIDE_MARGIN), now)
        # It is first met long before the analyzers next report their copies, and is overrun until new orders are sent.
        copied, is_new = (due - missed) / max(seconds, RECENT_S / WIDE_MARGIN), now - self.met_at[COPIES] < RECENT_S
        self.limits[COPIES, is_new] = np.maximum(self.limits[COPIES], LIMIT_SHARE * copied)[is_new]
        # One that has been overrun for the whole of those reports passes its limit, whatever it may once have passed.
        self._kept_up_at[missed <= due / WIDE_MARGIN] = now
        if len(full := np.flatnonzero(np.isfinite(self.limits[COPIES]) & (now - self._kept_up_at > 2 * HEALTH_S))):
            self._most[COPIES, full] = self._passing(full, now)[COPIES]
            passing = np.maximum(self._most[COPIES, full], self._least[COPIES, full])
            self.limits[COPIES, full], self._most_copies[full] = np.minimum(self.limits[COPIES, full], passing), 0
        self._expect_limits(now)
        lost *= math.exp(-seconds / SILENT_S)
        tallies[:, LOOPED] *= math.exp(-seconds / RECENT_S)
        self._tails_before[:], self._looped_before[:] = lost[..., TAILS], tallies[:, LOOPED]

    def _expect_limits(self, now: float) -> None:
        """Guesses the limits of mirrors that have not been overrun. It takes an overrun to learn a mirror's limit,
        which spoils its trial's count, and one reading may be far out. But the switches of a level are mostly set up
        alike. So each is expected to pass what the policed ones do, unless it has shown otherwise, or as many passed
        more. A few of those do not outweigh its own reading."""
        most, levels = self._most_copies, self._site.fabric.level
        is_known = np.isfinite(self.limits[COPIES, : len(most)])
        most[self.met_at[COPIES, : len(most)] == now] = 0  # its policer may be new
        np.maximum(most, sum(self._copies.values()), out=most)
        self._expected[:], was_policed = np.inf, now - self.policed_at[COPIES, : len(most)] < ALIKE_S
        for level in np.flatnonzero(np.bincount(levels[was_policed]) >= LEAST_ALIKE).tolist():
            passed, is_there = most[(levels == level) & was_policed], levels == level
            is_beyond = is_there & (most > ALIKE_MARGIN * (usual := max(np.median(passed), LEAST_LIMITS[COPIES])))
            has_own = is_known & ((most < LIMIT_SHARE * usual) | (len(passed) <= LEAST_EVENTS))
            if (is_beyond & ~was_policed).sum() < len(passed):
                self._expected[np.flatnonzero(is_there & ~is_beyond & ~has_own)] = usual

    def _bound_loopbacks(self, overrun: np.ndarray, seconds: float, now: float) -> None:
        """Limits those switches to the marked loopbacks that they have just passed, and all of the baseline's."""
        marked = (self._mirrors.tallies[overrun, LOOPED] - self._looped_before[overrun]) / seconds
        marked += self.shadows.passing(now)[0, overrun]
        most = np.maximum(marked + self._baselines.looped[overrun], LEAST_LIMITS[LOOPBACKS] / LIMIT_SHARE)
        self._most[LOOPBACKS, overrun] = np.minimum(self._most[LOOPBACKS, overrun], most)
        self.limits[LOOPBACKS, overrun] = np.minimum(self.limits[LOOPBACKS, overrun], LIMIT_SHARE * most)

    def _adjust(self, is_policing: np.ndarray, seconds: float, now: float) -> None:
        """Adjusts each policer's estimated limit. The most that has passed is a bound from below. A limit grows only as
        far as a little over that."""
        nodes = np.flatnonzero((is_policing | np.isfinite(self.limits)).any(axis=0))  # few, in a large fleet
        is_policing, limits, least = is_policing[:, nodes], self.limits[:, nodes], self._least[:, nodes]
        most, growth, policed_at = self._most[:, nodes], self._growth[:, nodes], self.policed_at[:, nodes]
        passing, before = self._passing(nodes, now), limits[is_policing]
        most[is_policing & np.isinf(limits)] = 0  # it may have been set since
        most = np.maximum(most * math.exp(-seconds / LIMIT_S), passing)
        ceiling = np.maximum(np.maximum(LIMIT_GROWTH[0] * most, least), limits)
        limits = np.minimum(limits * growth**seconds, ceiling)
        limits[COPIES] = np.maximum(limits[COPIES], LIMIT_SHARE * passing[COPIES])  # it may have been read too early
        limits[is_policing] = np.maximum(np.minimum(most[is_policing], before), passing[is_policing]) * LIMIT_SHARE
        most[is_policing] = np.minimum(most[is_policing], np.maximum(2 * passing[is_policing], least[is_policing]))
        is_again = np.isfinite(before) & (passing[is_policing] > LIMIT_SHARE**2 * before)
        growth[is_policing], policed_at[is_policing] = np.array(LIMIT_GROWTH)[is_again * 1], now
        self.limits[:, nodes], self._most[:, nodes] = np.maximum(limits, least), most
        self._growth[:, nodes], self.policed_at[:, nodes] = growth, policed_at

    def _passing(self, nodes: np.ndarray, now: float) -> np.ndarray:
        site, places, passing = self._site, self._places, np.zeros((len(self.limits), len(nodes)))
        is_pinned = np.arange(SORTS * site.classes) & PINNED > 0
        runs = places.rates(places.first[nodes], now)[:, is_pinned, RUNS].sum(axis=1)
        passed = self._mirrors.tallies[nodes, LOOPED] / RECENT_S
        # The baseline's come singly, so each has as good a chance as the first of a run.
        passing[LOOPBACKS] = passed + self._baselines.looped[nodes] * np.minimum(passed / (runs + 1), 1)
        is_switch = nodes < len(site.fabric)
        passing[COPIES, is_switch] = sum(copies[nodes[is_switch]] for copies in self._copies.values())
        passing[REPLIES] = places.rates(places.first[nodes] + WAY + UP, now)[:, ~is_pinned, PROBES].sum(axis=1)
        is_tor = is_switch & (nodes >= site.fabric.first_tor)
        passing[REPLIES, is_tor] += self._baselines.replies()[nodes[is_tor] - site.fabric.first_tor]
        passing[[LOOPBACKS, REPLIES]] += self.shadows.passing(now)[:, nodes]
        return passing


@hot
def _count(lost, shares, rows):
    for row in rows:
        loss, last = row["loss"], row["path"][row["seen_at"]]
        if (
            loss["flags"] & UNMARKED
            or loss["flags"] >= SLOW_HOST
            or not (loss["nic"] < 0 or last["weights"][HOST] == 1)
        ):
            continue
        counts = lost[LOOPBACKS if loss["nic"] < 0 else REPLIES, last["node"]]
        is_told = True  # or a mirror's policer may have cut its copies short, before it was lost elsewhere
        for hop in row["path"][row["seen_at"] + 1 : row["hops"] - 1 if loss["nic"] < 0 else 0]:
            is_told &= hop["node"] == last["node"] or shares[hop["node"], 0, RUN_END] < TINY_SHARE
        # Those above are overrun for as long as there are trials, and its own limit would never be learned. Where a
        # loopback turns for home a limit does good anyway: whichever switch polices it gets fewer.
        counts[TAILS] += loss["flags"] & TAIL != 0 and (is_told or last["way"] == BOUNCE)
        counts[OTHERS] += loss["flags"] & SCATTERED != 0
        if loss["flags"] & TAIL and loss["nic"] < 0 and row["seen_at"] > 1:
            # Some of so many lack their last copy, and seem to have been cut short a hop sooner.
            unseen = loss["probes"] * shares[last["node"], 0, ANY_COPY]
            lost[LOOPBACKS, row["path"][row["seen_at"] - 1]["node"], OTHERS] += min(unseen, MOST_ECHO)
