"""From the promise and the topology to probes a second."""

import math
from dataclasses import dataclass

import numpy as np

from hopsight.base.config import Probing, Promise
from hopsight.plan.members import bundled_upwards
from hopsight.topology.addresses import families_of, has_family
from hopsight.topology.domains import Domain
from hopsight.topology.fabric import Fabric
from hopsight.topology.routes import full_visits, most_visits, short_visits
from hopsight.wire.probe import IP_BYTES, MTU

CENSUS_SLACK = 1.01  # measured: for the slices that a busy prober skips
FOLLOW_UP_S = 2.0  # chosen: set aside for getting from a first missing reply to a durable alert
FOLLOW_UP_SUCCESS = 0.95  # chosen: the share of a fault's missing replies that lead there
MARKED_PER_SWITCH, LEAST_MARKED = 32, 250_000  # measured: the fleet's follow-up, a second (journal/suspects-at-size.md)
STORM_MARKED = 8  # measured: times that for each switch, while very many fail (journal/a-thousand-faults.md)
EGRESS_COST = 1.5  # measured: times the copies, with egress ones. Without, as many more probes cost no more to read
FOLLOW_UP_SHARE = 0.2  # chosen: of a cap, what the baseline leaves free
BUSY_BOOST_SHARE = 0.28  # measured: of a busy baseline; the boosts and top-ups that background loss takes, and a fifth
SAVED_UNDER_BUDGET_S = 0.5  # chosen: of its steady rate, what follow-up may save up for the start of a fault

COUNT_AGE_S, VIEW_S = 1.5, 1.0  # derived: how old a prober's count may be when it comes, and a view when it is read
LONGEST_COUNTED_S = 60.0  # chosen, for memory: under a slower promise, counts are kept only for so long

# A marked probe that is large, or a loopback, costs the analyzers several times as much as another.
MIRROR_TESTS_PER_SWITCH = 5.0  # chosen: marked loopbacks a second; only a pinned probe shows which switch lost a copy
LARGE_CENSUS_SHARE = 1 / 8  # chosen
MOST_MIRROR_TESTS, MOST_LARGE_CENSUS = 1700, 2000  # measured: a second, from one prober

# A second probe shows a lost one's path. With next to no follow-up, the census must itself tell a fault from a full
# queue.
CENSUS_RUNS, LEAST_FOLLOW_UP = (2, 12), 5000  # measured (journal/queues.md)

# A prober's work (journal/large-probes.md).
LARGE_COST = 4.0  # measured: for a large probe, against a small one
BUSY_RATE = 400_000  # measured: from so many promised probes a second, fewer system calls are worth a coarser spread
HEADROOM_SHARE = 0.68  # measured: of `max_rate`; headroom is bought only up to here, so a prober has time in hand
CORE_RATE = 5_000_000  # measured: what one core sends; a higher `max_rate` is room for follow-up, and buys no headroom
LOOPBACK_HEADROOM = 1.4  # chosen: at most, since switches may police loopbacks; a busy prober has none at the ToRs
RACK_HEADROOM = (
    1.5  # derived: as much of it is large, so that `healthy` has room for two losses; not from a busy prober
)
LEAST_LARGE_SHARE = 0.25  # chosen: with so many, bit errors at a ToR still drop one in 3 s on average
# Derived. The needed rate brings the promise's probes in 7.6 s, and `healthy` counts the large ones of at least 8 s.
KEPT_SHARE = 0.96
LEAST_BUSY_SHARE = 0.92  # derived: with fewer, a slow second leaves a busy prober's ToRs `partial`


@dataclass(frozen=True)
class Rates:
    """The planned rates, in probes a second. Those of the baseline are for each class of traffic."""

    needed: float  # through a switch, in each direction, to keep the promise
    census: float  # marked, for each NIC, in all classes together
    large_census: float  # how much of that is large
    mirror_tests: float  # marked loopbacks, for each switch
    large: float  # for each rack; under `needed` only if a cap does not allow that
    small: float  # for each rack: they buy speed, and find one bad link among many
    zigzags: list[tuple[float, float]]  # small and large, for the whole of each level; see hopsight.topology.routes
    short_zigzags: list[float]  # large, for each level; they make up for the others, which shrink on their way
    follow_up: float  # the fleet's allowance for boosts, repeats and the localizer's orders
    marked: float  # how much of that the localizer may order
    most_marked: float  # and how much, if first pages and open alerts need it
    census_run: int
    is_busy: bool  # each prober has so much to send that it saves on system calls
    routed_home: float  # large loopbacks of that kind, from each switch that has a bundle for an uplink, or is bare
    bundled: list[int]  # how many such switches each level has
    switches: list[int]  # and how many in all, but for the bare rails
    bare_rails: int = 0

    @property
    def large_loopbacks(self) -> float:
        """The baseline's large loopbacks a second, in the whole fleet."""
        routed_home = self.routed_home * (sum(self.bundled) + self.bare_rails)
        return sum(large for _, large in self.zigzags) + sum(self.short_zigzags) + routed_home


def needed_rate(promise: Promise) -> float:
    """The probe rate at which a fault drops no probe in the time available only with the promise's chance of a miss."""
    return math.log(1 / promise.miss_chance) / (promise.loss * (promise.seconds - FOLLOW_UP_S) * FOLLOW_UP_SUCCESS)


def counted_s(promise: Promise) -> float:
    """The window of a test whose probes a prober only counts: those for side links, and for hosts above the racks."""
    return min(promise.seconds, LONGEST_COUNTED_S) - VIEW_S - COUNT_AGE_S


def counted_rate(promise: Promise, rates: Rates, headroom: float) -> float:
    """The probes a second for such a test. Its window gets as many as under the usual promise, however short it is."""
    usual, own = ((it.seconds - FOLLOW_UP_S) / counted_s(it) for it in (Promise(), promise))
    return min(headroom * rates.needed, rates.large + rates.small) * (own / usual)


def large_per_second(probing: Probing) -> float:
    """The most large probes a second that one prober's baseline may send."""
    return probing.max_gbit * 1e9 / 8 / MTU


def steady_share(probing: Probing) -> float:
    """The share of `Rates.follow_up` that may be spent second after second."""
    return 1 / (1 + SAVED_UNDER_BUDGET_S) if probing.budget else 1.0


def _zigzags(sizes: list[int], own: float, above: float) -> np.ndarray:
    """The zigzags a second for each level: enough to go into and out of the top of each of its switches at the rate
    `own`, and to cross each switch above it east-west at the rate `above`. The zigzags of lower levels pass through on
    their way, and count."""
    rates = np.zeros(len(sizes))
    for level in range(len(sizes) - 1, 0, -1):
        visits = most_visits(level)
        rates[level] = max((own * sizes[level] - rates.sum()) / visits, above * sizes[level - 1] / (visits - 1))
    rates[0] = max(0.0, own * sizes[0] - rates.sum())
    return rates


def _short_zigzags(sizes: list[int], rate: float, long: np.ndarray) -> np.ndarray:
    """For each level, what its `long` zigzags leave undone of this: full packets leave each switch above the ToRs
    upwards, and cross it east-west, at that rate. For the ToRs' own uplinks it would take two thirds more of all
    large probes (journal/bugs/B-V2.md)."""
    rates = np.zeros(len(sizes))
    for level in range(len(sizes)):
        wanted = sizes[level] * (level < len(sizes) - 1), sizes[level - 1] * (level > 0)
        by_long = full_visits(level, most_visits(level) if level else 1)
        for switches, each_long, each_short in zip(
            wanted, by_long, full_visits(level, short_visits(level)), strict=True
        ):
            if each_short:
                rates[level] = max(rates[level], (rate * switches - each_long * long[level]) / each_short)
    return rates


def _shrinkage(level: int) -> float:
    """How many large zigzags meet as many bit errors, as they leave a switch of that level, as one packet of 1,500
    bytes. Bit errors go with a packet's length."""
    return MTU / (MTU - IP_BYTES * (level + most_visits(level)))


def plan_rates(promise: Promise, probing: Probing, fabric: Fabric, domain: Domain | None = None) -> Rates:
    """Derives the rates from the promise. Under a cap the census comes first, then follow-up, without which little is
    alerted; headroom comes last. Under `max_gbit`, small probes stand in for the large ones that do not fit. Without a
    `domain`, it is for all."""
    domain = domain or Domain(fabric.prober_names, np.ones(len(fabric), bool), range(len(fabric) - fabric.first_tor))
    needed, is_own, racks = needed_rate(promise), domain.has_switch, len(domain.racks)
    classes, probers = len(probing.in_families(families_of(fabric)).classes), len(domain.probers)
    nics, switches = int(is_own[fabric.nic_switch].sum()) or racks, int(is_own.sum())  # with no host, ToRs stand in
    sizes = np.bincount(fabric.level[is_own]).tolist()
    sizes[0] -= (bare := int((is_own & (fabric.level == 0))[fabric.first_tor :].sum()))
    cap = min(probing.max_rate * probers, 0.999 * (probing.budget or math.inf) * nics)
    own_nics = fabric.nic_address[is_own[fabric.nic_switch]]  # one that lacks a family gets none of that one's share
    sendable = float(np.mean([has_family(fabric, own_nics, it) for it in families_of(fabric)])) if len(own_nics) else 1
    census = min(CENSUS_SLACK * probing.census / sendable, 0.99 * cap / nics)
    mirror_tests = min(
        MIRROR_TESTS_PER_SWITCH, min(MOST_MIRROR_TESTS * probers, 0.2 * (cap - census * nics)) / switches
    )
    spare = cap - census * nics - mirror_tests * switches

    room, each = large_per_second(probing) * probers / classes, _zigzags(sizes, 1, 1)
    is_busy = classes * needed * (racks + each.sum()) > BUSY_RATE * probers
    each[-1] *= _shrinkage(len(sizes) - 1)
    short_zigzags = _short_zigzags(sizes, 1, each)
    bundled = np.bincount(fabric.level[bundled_upwards(fabric) & is_own], minlength=len(sizes))
    each_home = 1.0 if is_busy else min(probing.headroom, LOOPBACK_HEADROOM)
    all_home = each_home * (int(bundled.sum()) + bare)
    large = min(needed, room / (racks + all_home + each.sum() + short_zigzags.sum()))
    large_zigzags = each * large * min(probing.headroom, LOOPBACK_HEADROOM)
    large_zigzags[-1] = max(each[-1] * large, large_zigzags[-1] / _shrinkage(len(sizes) - 1) * (not is_busy))
    large_zigzags *= min(1.0, (room - large * (racks + all_home + short_zigzags.sum())) / (large_zigzags.sum() or 1))
    short_zigzags = _short_zigzags(sizes, large, large_zigzags)
    small_zigzags, most_zigzags = (
        np.maximum(0, _zigzags(sizes, needed, headroom * needed) - large_zigzags)
        for headroom in (1, probing.headroom if is_busy else min(probing.headroom, LOOPBACK_HEADROOM))
    )
    promised = classes * (needed * racks + large_zigzags.sum() + small_zigzags.sum() + short_zigzags.sum())
    promised += classes * large * all_home
    faster = classes * ((probing.headroom - 1) * needed * racks + (most_zigzags - small_zigzags).sum())
    for_size = MARKED_PER_SWITCH * switches * (1 if fabric.egress.any() else EGRESS_COST)
    marked = max(LEAST_MARKED, for_size)

    # A budget holds in every second, so it also needs room for what follow-up has saved.
    is_budgeted, steady = cap < probing.max_rate * probers, steady_share(probing)
    least_follow_up = min(FOLLOW_UP_SHARE * spare, 4 * marked) * (1 + is_budgeted)
    share = min(1.0, (spare - least_follow_up) / promised)
    easy = min(spare - least_follow_up, HEADROOM_SHARE * min(probing.max_rate, CORE_RATE) * probers)
    faster_share = min(1.0, max(0.0, easy - share * promised) / max(faster, 1.0))
    left = spare - share * promised - faster_share * faster
    for_boosts = (BUSY_BOOST_SHARE if is_busy else FOLLOW_UP_SHARE) * (promised + faster)
    follow_up = min(left, (2 * marked + for_boosts) / steady)
    small_zigzags = share * small_zigzags + faster_share * (most_zigzags - small_zigzags)
    headroom = faster_share * (probing.headroom - 1) * needed
    room -= share * (large * (racks + all_home) + large_zigzags.sum() + short_zigzags.sum())
    large_headroom = max(0.0, min(headroom, (RACK_HEADROOM - 1) * needed, room / racks)) * (not is_busy)
    return Rates(
        needed=needed,
        census=census,
        large_census=min(LARGE_CENSUS_SHARE * census, MOST_LARGE_CENSUS * probers / nics),
        mirror_tests=mirror_tests,
        large=share * large + large_headroom,
        small=share * (needed - large) + headroom - large_headroom,
        zigzags=list(zip(small_zigzags.tolist(), (share * large_zigzags).tolist(), strict=True)),
        short_zigzags=(share * short_zigzags).tolist(),
        follow_up=follow_up,
        marked=min(marked, 0.6 * steady * follow_up),
        most_marked=min(max(marked, STORM_MARKED * for_size), 0.6 * steady * follow_up),
        census_run=CENSUS_RUNS[bool(steady * follow_up < LEAST_FOLLOW_UP)],
        is_busy=bool(is_busy),
        routed_home=share * large * each_home,
        bundled=bundled.tolist(),
        switches=sizes,
        bare_rails=bare,
    )


def shares_routed_home(rates: Rates) -> np.ndarray:
    """For each level: of the baseline's large loopbacks that leave a switch upwards, the share that are routed home, if
    the switch has a bundle there."""
    sizes, shares, from_below = rates.switches, np.zeros(len(rates.switches)), 0.0
    for level in reversed(range(len(sizes))):
        long, short = rates.zigzags[level][1], rates.short_zigzags[level]
        pinned = (from_below + long * most_visits(level) + short * short_visits(level)) / max(sizes[level], 1)
        shares[level] = (rates.routed_home + 1e-9) / (rates.routed_home + pinned + 1e-9)
        from_below += long + short
    return shares


def lean_pace(rates: Rates) -> float:
    """The least pace at which `kept_at` leaves enough for switches to read healthy."""
    if rates.is_busy:
        return min(1.0, KEPT_SHARE * rates.needed / (rates.small + rates.large + 1e-9))
    least = min(rates.needed, rates.small + rates.large) + (LARGE_COST - 1) * KEPT_SHARE * min(
        rates.needed, rates.large
    )
    return min(1.0, least / (rates.small + LARGE_COST * rates.large + 1e-9))


def kept_at(rates: Rates, small: float, large: float, pace: float) -> tuple[float, float]:
    """How many of these small and large probes are sent at that pace. Both sizes cost a busy prober about the same, and
    the large find more, so it sheds all the small ones first."""
    if not rates.is_busy:
        return shed(small, large, rates.needed, pace)
    kept = pace * (small + large)
    return max(kept - large, 0.0), min(kept, large)


def short_zigzags_kept(large_share: float) -> float:
    """The share of its short zigzags that a large fleet keeps, on top of the share that it keeps of all large probes.
    Each costs as much as three probes to a rack, and no test for `healthy` lacks them. So most go before ToRs turn
    `partial` (journal/even-sending.md)."""
    return float(np.interp(large_share, (KEPT_SHARE, 1), (LEAST_LARGE_SHARE, 1)))


def shed(small: float, large: float, needed: float, pace: float) -> tuple[float, float]:
    """Small and large probes, for that share of the work. Headroom goes first. Then small probes stand in for most of
    the large, which keeps the promise for loss of every size, and only then are there fewer than that needs."""
    least, work = min(needed, small + large), pace * (small + LARGE_COST * large)
    kept = min(large, max((work - least) / (LARGE_COST - 1), LEAST_LARGE_SHARE * large))
    kept *= min(1.0, work / max(least + (LARGE_COST - 1) * kept, 1e-9))
    return max(0.0, work - LARGE_COST * kept), kept
