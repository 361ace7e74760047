"""Sets a supposed fault beside its rivals, and shares out the losses among them."""

import math
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import PINNED, SCATTERED
from hopsight.localizer.budget import crowding_of
from hopsight.localizer.evidence.known import (
    UNPINNED,
    Known,
    acts_at,
    changed,
    is_hit,
    known_rate,
    link_stage,
    unnamed_rate,
)
from hopsight.localizer.evidence.losses import EATEN, SHOWN, hops_at, near_hops, take
from hopsight.localizer.evidence.places import (
    BY_CHIP,
    BY_PORT,
    BY_SIDE,
    BY_WAY,
    PROBES,
    RUNS,
    WAY,
    place_of,
    total_at,
)
from hopsight.localizer.inference.explain import Mixture, compare
from hopsight.localizer.inference.fit import hop_hit, probed_by, size_of
from hopsight.localizer.inference.patterns import ANY_FAULT, ANYTHING, FLOWS, PATTERNS, QUEUE, RANDOM, chances_of
from hopsight.localizer.inference.rivals import DECAP_POLICER, FULL_QUEUE, KINDS, is_on_link, list_rivals, probed_at
from hopsight.localizer.inference.shadows.sightings import Sighting
from hopsight.localizer.inference.uncopied import set_aside, share_of_unseen
from hopsight.localizer.inference.work import MOST_ROWS, PER_ENTRY, PER_ROW, PER_WEIGHING, allowance
from hopsight.localizer.tuning import (
    BACKGROUND,
    ENOUGH,
    FAULT_COST,
    GROSS_LOSS,
    KNOWN_MARGIN,
    LEAST_EVENTS,
    LOUD,
    NARROW_COST,
    RECENT_S,
    RIVAL_ODDS,
    SMALL_SHARE,
    SURE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import ACROSS, BOUNCE, DOWN, NONE, UPPER, port_towards, ports_of, side_of, width


class Weighing(NamedTuple):
    fault: np.void  # with the pattern, rate and events of the losses that are its own
    supposed_rate: float  # by which its runs were read
    margin: float  # the odds by which it beats the best explanation without its switch
    rival: int  # the node that would take most of its losses in that; NONE for several alike
    is_policer: bool  # whether that is by policing IP-in-IP
    spares_loopbacks: bool  # others than it hits come down to its switch and are not lost, so no policer is at work
    numbers: np.ndarray  # of the rows that it could have lost, among those given
    rows: np.ndarray
    hops: np.ndarray  # at which it would have
    shares: np.ndarray  # the chance that each is its own
    others: np.ndarray  # each one's rate by other causes, on the fault's own scale
    is_queueing: bool  # whether its switch's full queues are part of either explanation
    has_queue_too: bool  # and whether they are needed even beside the fault
    unseen: float  # its rate would be this many times higher, were no loud fault far ahead supposed for missing copies
    sighting: Sighting | None = None  # if the shadows have shown this fault too

    @property
    def own_hops(self) -> np.ndarray:
        """For each row, the HOP at which the fault would have lost it."""
        return hops_at(self.rows, self.hops)

    @property
    def own_events(self) -> np.ndarray:
        """Each row's events, times the chance that they are the fault's."""
        return np.asarray(self.rows["loss"]["events"] * self.shares)

    @property
    def sure_events(self) -> np.ndarray:
        """Each row's events if they are surely the fault's, and otherwise 0."""
        return np.asarray(self.rows["loss"]["events"] * (self.shares > SURE))


def if_clear_of_rivals(weighing: Weighing | None) -> Weighing | None:
    return weighing if weighing and weighing.margin > RIVAL_ODDS else None


def _is_on_every_link(known: Known, fault: np.void, hops: np.ndarray) -> bool:
    """Whether the losses lie about evenly on all links of one side. More losses then cannot tell the switch from a
    fault on each link, and would only magnify the errors in the links' counts."""
    graph, ports = known.places.graph, hops["ports"][:, link_stage(fault)]
    ports, counts = np.unique(ports[ports != NONE], return_counts=True)
    if fault["slot"] >= BY_CHIP or len(ports) < 2:
        return False
    side = ports_of(graph, int(fault["node"]), side_of(graph, ports[counts.argmax()]))
    return bool(np.isin(side, ports[counts > counts.max() / WIDE_MARGIN]).all())


def weigh(
    known: Known,
    supposed: np.void,
    rows: np.ndarray,
    work: np.ndarray | None = None,
    cleared: int | np.ndarray = NONE,
    may_police: bool = True,
    costs: Callable[[np.ndarray], np.ndarray] | None = None,
) -> Weighing | None:
    """Weighs the fault, unless it could have lost no row. A control may have ruled out the rivals at the `cleared`
    places, and with `may_police` false, a policer of IP-in-IP at the fault's own switch. Given the rivals, `costs`
    says what other evidence adds to the cost of the fault, and then of each."""
    fault, work = changed(supposed), allowance() if work is None else work
    work -= PER_WEIGHING + PER_ROW * len(rows)
    most_margin = np.inf if len(rows) < MOST_ROWS else 0.0
    numbers = _of_its_sort(fault, rows)
    rows, in_view = set_aside(known, fault, take(rows, numbers) if len(numbers) < len(rows) else rows)
    hops, chances, thinned = _read_runs(known.places, fault, rows)
    if not len(own := (hops != NONE).nonzero()[0]):
        return None
    _limit_rivals_patterns(fault, rows, own, chances)
    rivals = list_rivals(known.places, fault, rows, chances)
    if np.count_nonzero(cleared != NONE):
        rivals = take(rivals, ~are_among(rivals["key"] // KINDS, cleared))
    if not may_police:
        rivals = rivals[(rivals["key"] % KINDS != DECAP_POLICER) | (rivals["node"] != fault["node"])]
    mixture, causes = _mix(known, fault, rows, hops, chances, rivals, work)
    if costs:
        mixture = mixture._replace(costs=(mixture.costs + costs(causes)).clip(0))
    work -= PER_ENTRY * len(mixture.rows)
    margin, with_it, without, rates = compare(mixture, crowding_of(len(known.faults)))
    is_unsure = -RIVAL_ODDS < margin < RIVAL_ODDS and with_it[0] > LEAST_EVENTS and work[0] > 0
    if is_unsure and (more := _more_to_count(known, fault, rows, hops, mixture, with_it, rates)) > KNOWN_MARGIN:
        mixture = mixture._replace(weights=mixture.weights * more, chances=mixture.chances / more)
        margin, with_it, without, rates = compare(mixture, crowding_of(len(known.faults)))
    fault["probed"] *= in_view / thinned
    own_rates = with_it[0] * mixture.chances[: len(own)]
    shares, others = _share_out(fault, rows, own, own_rates, rates, chances)
    rival, is_policer, is_queueing, has_queue_too = _read_causes(fault, causes, with_it, without)
    return Weighing(
        fault,
        float(supposed["rate"]),
        min(margin, most_margin),
        rival,
        is_policer,
        _spares_loopbacks(known.places, fault, rows),
        numbers[own],
        rows.take(own),
        hops[own],
        shares,
        others,
        is_queueing,
        has_queue_too,
        share_of_unseen(fault, rows, own, own_rates, rates, chances),
    )


@kernel
def _of_its_sort(fault, rows):
    """The numbers of the rows that are loopbacks, or routed, if the fault takes only such probes."""
    is_so = np.empty(len(rows), np.bool_)
    for number, row in enumerate(rows):
        is_so[number] = fault["sort"] & (UNPINNED if row["loss"]["nic"] == NONE else PINNED) == 0
    return np.flatnonzero(is_so)


@hot
def _limit_rivals_patterns(fault, rows, own, chances):
    """Against random loss, a rival that may have any pattern gains nothing from the runs that chance would leave so."""
    for number in own if fault["pattern"] == RANDOM else own[:0]:
        loss = rows[number]["loss"]
        if fault["rate"] > GROSS_LOSS:  # then chance takes the ends of runs, and whole runs
            chances[number, ANYTHING] = chances[number, RANDOM]
        elif loss["flags"] == SCATTERED and loss["together"] <= LEAST_EVENTS / 2:
            chances[number, ANYTHING] = chances[number, ANY_FAULT]


@hot
def _read_causes(fault, causes, with_it, without):
    """A weighing's `rival`, `is_policer`, `is_queueing` and `has_queue_too`, by the two explanations' counts."""
    rival, is_policer, is_queueing, has_queue_too, most = signed(NONE), False, False, False, -np.inf
    for number, cause in enumerate(causes, 1):
        if without[number] - with_it[number] > most:
            most = without[number] - with_it[number]
            rival, is_policer = cause["node"], cause["key"] % KINDS == DECAP_POLICER
        if cause["node"] == fault["node"] and cause["key"] % KINDS == FULL_QUEUE:
            is_queueing |= with_it[number] + without[number] != 0
            has_queue_too |= with_it[number] != 0
    return rival, is_policer, is_queueing, has_queue_too


def _more_to_count(
    known: Known,
    fault: np.void,
    rows: np.ndarray,
    hops: np.ndarray,
    mixture: Mixture,
    counts: np.ndarray,
    rates: np.ndarray,
) -> float:
    """How many times more of the fault's losses may count than the mixture has. Where all the causes are quiet, an
    error in one's rate is small beside another."""
    own = np.flatnonzero(hops != NONE)
    own_events = (counts[0] * mixture.chances[: len(own)] / rates[own]) @ rows["loss"]["events"][own]
    is_quiet = fault["pattern"] == RANDOM and fault["rate"] < LOUD and counts.sum() < WIDE_MARGIN**2 * counts[0]
    is_quiet = is_quiet and own_events > ENOUGH and not _is_on_every_link(known, fault, rows["path"][own, hops[own]])
    return float(min(own_events, ENOUGH * (WIDE_MARGIN if is_quiet else 1)) / counts[0])


@kernel
def _spares_loopbacks(places, fault, rows):
    """Whether loopbacks that the fault does not hit pass its switch unharmed, as they would not at a policer."""
    probed, lost = 0.0, 0.0
    for way in (DOWN, BOUNCE):
        is_inside = False
        for row in rows:
            is_inside |= row["path"][row["seen_at"]]["way"] == way and acts_at(
                places, fault, row["path"][row["seen_at"]]
            )
        for cell in range(places.total.shape[1]):
            is_spared = cell & PINNED != 0 and not (is_inside and is_hit(fault, cell))
            probed += total_at(places, places.first[fault["node"]] + WAY + way, cell, RUNS) * is_spared
    for row in rows:
        hop = row["path"][row["seen_at"]]
        if row["loss"]["nic"] < 0 and hop["node"] == fault["node"] and hop["way"] >> 1 == UPPER:
            lost += row["loss"]["runs"] * (not acts_at(places, fault, hop))
    return probed * fault["rate"] > WIDE_MARGIN * (lost + LEAST_EVENTS / 2)


@kernel
def floors_of(known, node, rows):
    others = np.zeros(len(rows))
    for number, row in enumerate(rows):
        others[number] = sum(floor_of(known, row, node))
    return others


@inner
def floor_of(known, row, but):
    """The rate at which background, known faults and hops far beyond its last copy would lose the probe."""
    shown = 0.0
    for at in near_hops(row):
        shown += row["path"][at]["weights"][SHOWN]
    return BACKGROUND / WIDE_MARGIN * max(shown, SMALL_SHARE), KNOWN_MARGIN * (
        known_rate(known, row, but) + unnamed_rate(known, row)
    ) + row["beyond"]


@inner
def _local_rate(fault, rows, hops, number, slot):
    return max(_lost_lately(fault, rows, hops, number, slot), fault["rate"])


@inner
def _lost_lately(fault, rows, hops, number, slot):
    """The share that was being lost just then, at that row's place in the slot."""
    row, lost = rows[number], 0.0
    port = row["path"][hops[number]]["ports"][slot & 1]
    for other in range(len(rows)):
        if hops[other] == NONE:
            continue
        earlier, age_s = rows[other], row["at"] - rows[other]["at"]
        hop = earlier["path"][hops[other]]
        if other != number and age_s >= 0 and (slot < BY_PORT or hop["ports"][slot & 1] == port):
            lost += hop["weights"][fault["mode"]] * earlier["loss"]["probes"] * math.exp(-age_s / RECENT_S)
    routed, pinned = row["probed"][hops[number] - row["seen_at"], slot, :, PROBES]
    probed = pinned * (fault["sort"] & UNPINNED == 0) + routed * (fault["sort"] & PINNED == 0)
    return lost / (probed + ENOUGH)


@inner
def _rate_of_member(places, fault, rows, hops, number):
    """The rate that best fits the row's run, if one member of a bundle has all of that bundle's loss; 0 if it crossed
    no bundle there. A run keeps to one member."""
    row, most = rows[number], 0.0
    for stage in range(2):
        port = row["path"][hops[number]]["ports"][stage]
        if port != NONE and places.is_bundle[port]:
            routed, pinned = row["probed"][hops[number] - row["seen_at"], BY_PORT + stage, :, PROBES]
            is_thinned = row["loss"]["nic"] != NONE and fault["sort"] < PINNED  # by pinned ones on a sound member
            members = places.cables[port] * (1 + is_thinned * pinned / (routed + ENOUGH))
            most = max(most, members * _lost_lately(fault, rows, hops, number, BY_PORT + stage))
    return min(most, (row["loss"]["together"] - 1) / row["loss"]["arrived"])


@kernel
def _thinned_by_other_way(fault, rows, hops):
    """How many times more a port loses of the probes that turn across its switch than of all, if it loses only those.
    Its probes are not counted by way, so its runs would otherwise seem to lose in clusters, as at a full queue."""
    lost = across = on_side = on_way = 0.0
    for number in np.flatnonzero(hops != NONE) if fault["port"] != NONE else hops[:0]:
        row = rows[number]
        lost += 1
        if row["path"][hops[number]]["way"] == ACROSS:
            probed = row["probed"][hops[number] - row["seen_at"], :, :, PROBES]
            across, on_way = across + 1, on_way + probed[BY_WAY].sum()
            on_side += probed[BY_SIDE + (fault["slot"] & 1)].sum()
    is_so = across > ENOUGH / 2 and across > (1 - TINY_SHARE) * lost and fault["rate"] > LOUD
    return max(min(on_side / (on_way + 1), WIDE_MARGIN, SURE / fault["rate"]), 1.0) if is_so else 1.0


@kernel
def _read_runs(places, fault, rows):
    """Where the fault could have lost each row, the row's chance by each pattern, and `_thinned_by_other_way`. Sets its
    pattern to the likeliest."""
    hops, chances, fits = np.full(len(rows), NONE), np.zeros((len(rows), PATTERNS)), np.zeros(FLOWS + 1)
    fits[FLOWS], in_run, beside = -NARROW_COST, 0.0, 1.0
    for number, row in enumerate(rows):
        hops[number] = hop_hit(places, fault, row)
    thinned = _thinned_by_other_way(fault, rows, hops)
    for number, row in enumerate(rows):
        if hops[number] == NONE:  # it is another place's, and may be loud
            rate = max((row["loss"]["together"] - 1) / row["loss"]["arrived"] / WIDE_MARGIN, fault["rate"])
        elif fault["pattern"] == QUEUE:  # a fault on either of its ports would do as well, if it is as loud
            rate = max(
                _local_rate(fault, rows, hops, number, BY_PORT), _local_rate(fault, rows, hops, number, BY_PORT + 1)
            )
        else:
            rate = thinned * _local_rate(fault, rows, hops, number, fault["slot"])
        at = hops[number]
        if at != NONE and row["loss"]["flags"] & SCATTERED:
            rate = max(rate, _rate_of_member(places, fault, rows, hops, number))
            in_run, beside = in_run + row["loss"]["together"] - 1, beside + (row["loss"]["arrived"] - 1) * rate
        chances_of(row["loss"], rate, chances[number])
        if at != NONE and fault["pattern"] != QUEUE:
            weight = row["path"][at]["weights"][fault["mode"]] * row["loss"]["events"]
            fits += weight * np.log(chances[number, : FLOWS + 1])
    fault["clustering"] = in_run / beside
    fault["pattern"] = QUEUE if fault["pattern"] == QUEUE else fits.argmax()
    for own in np.flatnonzero(hops != NONE) if fault["pattern"] == RANDOM else hops[:0]:
        # A row counts once for each probe that it lost, but its run is only one sample of the pattern.
        loss = rows[own]["loss"]
        usual = fault["rate"] * loss["arrived"] / (1 - (1 - min(fault["rate"], 1.0)) ** loss["arrived"] + 1e-12)
        chances[own] **= min(max(usual / loss["together"], 0.5), 2.0)
    return hops, chances, thinned


@inner
def _unnamed_rate_of(places, fault, row):
    """The rate at which the fault loses such a routed probe with no copy to show it. Those are no evidence either
    way."""
    graph, last = places.graph, row["path"][row["seen_at"]]
    if last["node"] == NONE or row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]["node"] != NONE:
        return 0.0
    node, side, is_next = signed(last["node"]), signed(last["way"]) & 1, False
    if is_on_link(graph, fault):
        port = signed(graph.far_port[fault["port"]]) if fault["mode"] == EATEN else signed(fault["port"])
        is_next = graph.owner[port] == node and side_of(graph, port) == side
    elif fault["mode"] == EATEN:
        port = signed(port_towards(graph, node, side, fault["node"]))
        is_next = port != NONE
        if is_next and fault["slot"] >= BY_CHIP:
            entered = place_of(places, fault["node"], 0, signed(graph.far_port[port]), fault["slot"] & ~1)
            is_next = entered == fault["place"]
    return fault["rate"] / width(graph, node, side) if is_next and is_hit(fault, last["cell"]) else 0.0


@kernel
def _mix(known, fault, rows, hops, chances, entries, work):
    """Builds the mixture, with the fault as cause 0. Also returns an entry of each other cause."""
    own, weights, floors = np.flatnonzero(hops != NONE), np.zeros(len(rows)), np.zeros(len(rows))
    for number, row in enumerate(rows):
        background, by_faults = floor_of(known, row, fault["node"])
        if by_faults < LOUD:  # a quiet fault is fitted afresh from the least that it may be, at no cost
            by_faults -= known_rate(known, row, fault["node"]) * (KNOWN_MARGIN - 1 / KNOWN_MARGIN**2)
        by_faults += _unnamed_rate_of(known.places, fault, row)
        weights[number] = size_of(row["loss"], fault["pattern"])
        floors[number] = background * chances[number, RANDOM] + by_faults * (
            1 if by_faults > LOUD else chances[number, ANY_FAULT]
        )
    own_chances, events, size, lately = np.zeros(len(own)), 1e-9, 1e-9, 1e-9
    for at in range(len(own)):
        number = signed(own[at])
        row, probed = rows[number], probed_at(rows[number], hops[number], fault["slot"], fault)
        weight = row["path"][hops[number]]["weights"][fault["mode"]]
        own_chances[at] = weight * chances[number, fault["pattern"]] / probed
        telling = weight * chances[number, fault["pattern"]] / chances[number].max()
        events, size = events + telling * row["loss"]["events"], size + telling * weights[number]
        lately += telling * row["loss"]["events"] * probed
    # Losses that came together count as one, and all counts are scaled to make them rates.
    fault["probed"], scale = probed_by(known.places, fault), min(events, ENOUGH) / size
    span = scale * max(fault["probed"] * events / lately, 1.0)
    starts = np.flatnonzero(np.concatenate((np.ones(1, np.bool_), entries["key"][1:] != entries["key"][:-1])))[
        : len(entries)
    ]
    for start in starts:
        entry, theirs = entries[start], known.faults[entries[start]["node"]]
        if entry["node"] != NONE and theirs["rate"] and entry["key"] == theirs["place"] * KINDS + theirs["mode"]:
            entry["cost"] = NARROW_COST
    mixture = Mixture(
        np.concatenate((np.zeros(1, np.int64), len(own) + starts, np.full(1, len(own) + len(entries)))),
        np.concatenate((own, entries["row"])),
        np.concatenate((own_chances, entries["chance"])) / span,
        np.concatenate((np.full(1, FAULT_COST), entries["cost"][starts])),
        scale * weights,
        floors,
        work,
    )
    return mixture, entries[starts]


@kernel
def _share_out(fault, rows, own, own_rates, rates, chances):
    """Returns a weighing's `shares` and `others`, and sets the fault's events and rate by those shares."""
    shares, others = np.empty(len(own)), np.empty(len(own))
    for at, number in enumerate(own):
        shares[at] = own_rates[at] / rates[number]
        others[at] = max(rates[number] - own_rates[at], 1e-12) / chances[number, fault["pattern"]]
    _count_own(fault, rows, own, shares)
    return shares, others


@hot
def _count_own(fault, rows, own, shares):
    fault["events"] = lost = 0.0
    for at, number in enumerate(own):
        fault["events"] += shares[at] * rows[number]["loss"]["events"]
        lost += shares[at] * size_of(rows[number]["loss"], fault["pattern"])
    fault["rate"] = min(lost / max(fault["probed"], 1.0), 1.0)
