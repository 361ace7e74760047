"""Which traffic a fault was shown to hit, and which to spare. The best fit is often narrower than that, by chance."""

from typing import NamedTuple

import numpy as np

from hopsight.cluster.messages import CORRUPTED, LARGE, PINNED, SCATTERED, SLOW_HOST, SORTS, UNHELD, WHOLE_RUN
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import ANY, is_hit
from hopsight.localizer.evidence.losses import EATEN, HOST, take
from hopsight.localizer.evidence.places import BY_ALL, BY_CHIP, BY_SIDE, ENTERING, LEAVING, PROBES, RUNS, Places
from hopsight.localizer.evidence.policers import COPIES
from hopsight.localizer.inference.beside import Beside, links_beside, shared_stage
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.patterns import OUTAGE, RANDOM, unit_of
from hopsight.localizer.inference.undercount import Undercount, undercount_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import (
    ACTIVE_S,
    GROSS_LOSS,
    LEAST_EVENTS,
    NARROW_COST,
    PRECISE_ODDS,
    RECENT_S,
    RIVAL_ODDS,
    SOUGHT,
    SURE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.plan.rounds import RUN
from hopsight.topology.graph import ACROSS, DOWN, NONE, UP, UPPER, WAYS, ports_of

SPARED_ODDS = PRECISE_ODDS + NARROW_COST
SPARED_SHARE = 0.05  # derived: of the loss of large probes, what bit errors take of small ones


class Extent(NamedTuple):
    lost: np.ndarray  # the events that are surely its own, by way, class and whether large
    traffic: int  # the one class that it hits, or ANY
    hits_other_classes: bool  # than the one that it fits best, if far less often
    spares_small: bool
    hits_small: bool  # about as often as large ones
    is_across: bool  # it spares what goes down through it, and what goes up
    is_one_way: bool  # not so for a link that loses both ways, or whose lost probes were all to cross it both ways
    worst: np.void  # the fault; but fitted to the large probes alone, if it loses far more of those
    undercount: Undercount
    spares_other_links: bool  # or it is not on a link
    takes_several_links: bool  # of those whose far ends could have lost the same probes
    splits_flows: bool  # it takes some probes of a flow and spares later ones, which no black hole does
    takes_all_flows: bool  # of a run of loopbacks, mostly. Each has its own, so no black hole does
    by_sort: np.ndarray  # the probes that it lost, and those that met it, by size and whether pinned
    since: float  # when its count began


def extent_of(evidence: Evidence, weighing: Weighing) -> Extent:
    """Other probes were spared only if it would have lost several of them, and did not: at its place, on the same ways,
    and between its first loss and its last."""
    places, fault, rows, is_sure = evidence.places, weighing.fault, weighing.rows, weighing.shares > SURE
    is_damaged = is_sure & (rows["loss"]["flags"] & CORRUPTED > 0)
    hops, times = rows["path"][np.arange(len(rows)), weighing.hops], rows["at"][is_sure]
    began, counts = evidence.history.between(int(fault["node"]), times.min(), times.max())
    own, meanwhile = np.zeros((2, WAYS, places.total.shape[1]))
    is_telling = is_sure & _is_on_one_way(weighing, hops) & ~_may_have_gone_on(evidence, weighing, hops)
    is_telling &= ~_may_be_one_neighbours(fault, hops, is_telling)
    is_telling &= is_damaged | (2 * is_damaged.sum() <= is_sure.sum())  # only damage shows where it corrupts
    np.add.at(own, (hops["way"], hops["cell"]), rows["loss"]["events"] * is_telling)
    np.add.at(meanwhile, (hops["way"], hops["cell"]), rows["loss"]["events"] * is_sure * (rows["at"] > began))
    besides, events = _lost_besides(weighing, evidence.log.since(0), began)
    np.add.at(meanwhile, (besides["way"], besides["cell"]), events)
    # A loud fault's rows are a sample. Probes that were lost and got no row have not been spared.
    of_size, of_class = (rows["loss"]["events"] * is_sure * (rows["at"] > began)) * rows["loss"]["others"].T
    np.add.at(meanwhile, (hops["way"], hops["cell"] & ~LARGE), of_size * (hops["cell"] & LARGE))
    np.add.at(meanwhile, (hops["way"], (hops["cell"] + SORTS) % meanwhile.shape[1]), of_class)
    # Lost and probed; by way, class, whether pinned and whether large.
    seen = np.stack([meanwhile, _chances(weighing, counts)]).reshape(2, WAYS, -1, 2, 2)
    seen, by_size = seen.sum(axis=3), own.reshape(WAYS, -1, SORTS // 2, 2).sum(axis=2)
    classes = slice(None) if fault["traffic"] == ANY else slice(fault["traffic"], fault["traffic"] + 1)
    # Small probes of another class may get through for their size, unless it mostly takes small ones.
    is_large = bool(fault["sort"] & LARGE or by_size[..., LARGE].sum() > by_size[..., 0].sum())
    by_class = seen[..., int(is_large) :].sum(axis=3)
    hit = by_class[:, :, classes].sum(axis=2)

    of_small = _odds_of_sparing(seen[..., LARGE], seen[..., 0])

    def is_spared(odds: np.ndarray, field: str, value: int) -> bool:
        other = np.array([fault])[0]
        other[field] = value
        at_place = fault["events"] * np.log(max(probed_by(places, other), 1) / max(probed_by(places, fault), 1))
        return bool(min(at_place, odds.sum()) > SPARED_ODDS)

    # A loopback goes up through a switch just after crossing it east-west, so a short outage takes it at that crossing.
    is_in_spells = fault["pattern"] == OUTAGE and fault["rate"] < 1 / 2
    may_take_others = is_in_spells or _lost_unseen(fault, evidence.log.since(0), began) >= LEAST_EVENTS / 2
    may_take_others |= not by_size[..., 0].any()  # a loopback has shrunk by the time that it goes up
    worst = _at_its_worst(places, weighing, hops["cell"] & LARGE != 0)
    worst = max(_since_onset(places, weighing, worst), _of_routed(places, weighing), key=lambda each: each["rate"])
    hits_others = _hits_other_classes(fault, evidence.log.since(0), times.max())
    is_one_class = not hits_others and is_spared(_odds_of_sparing(hit, by_class.sum(axis=2) - hit), "traffic", ANY)
    ports, on_port = np.unique(hops["ports"][is_sure, shared_stage(fault)], return_counts=True)
    return Extent(
        by_size,
        int(fault["traffic"]) if is_one_class and not _baseline_loses_others(evidence, fault, times.min()) else ANY,
        hits_others,
        is_spared(of_small, "sort", fault["sort"] & ~LARGE),
        bool(of_small.sum() < -RIVAL_ODDS and _is_alike(seen[..., LARGE], seen[..., 0])),
        not may_take_others and all(_odds_of_sparing(hit[:, ACROSS], hit[:, way]) > SPARED_ODDS for way in (DOWN, UP)),
        bool(fault["port"] == NONE or _is_one_way(weighing, besides, events)),
        worst := _within_runs(_less_hosts(worst, weighing, hops), weighing, hops),
        undercount_of(evidence, weighing, worst),
        links_beside(evidence, fault, float(rows["at"][-1])) is Beside.spared,
        bool(np.count_nonzero(on_port[ports != NONE] > 1) > 1),
        _splits_flows(rows["loss"][is_sure]),
        _takes_all_flows(fault, rows["loss"][is_sure]),
        _by_sort(places, weighing, hops),
        float(evidence.history.counted_since[fault["node"]]),
    )


def _splits_flows(losses: np.ndarray) -> bool:
    """Beyond what background does. Only a routed run is one flow, and one that was sprayed has `arrived` 1."""
    losses = losses[(losses["nic"] != NONE) & (losses["arrived"] > 1)]
    is_split = losses["flags"] & SCATTERED > 0
    return bool(is_split.sum() >= LEAST_EVENTS and losses["probes"] @ is_split > TINY_SHARE * losses["probes"].sum())


def _takes_all_flows(fault: np.void, losses: np.ndarray) -> bool:
    """A short run may be lost whole by chance, unless the fault takes runs whole as a rule. Heavy loss is told by
    its repeats alone."""
    if fault["rate"] > GROSS_LOSS / 2:
        return False
    runs = losses[(losses["nic"] == NONE) & (losses["arrived"] >= (2 if fault["pattern"] == OUTAGE else LEAST_EVENTS))]
    return bool(np.count_nonzero(runs["flags"] & WHOLE_RUN) > max(1, len(runs) / 2))


def _by_sort(places: Places, weighing: Weighing, hops: np.ndarray) -> np.ndarray:
    fault, cells = weighing.fault, np.arange(places.total.shape[1])
    place, spread = fault["place"], places.spread[fault["place"]]
    probed = [1, *places.share[place]] @ places.total[[place, spread, spread + 1], :, PROBES]
    probed *= [is_hit.py_func(fault, cell) for cell in cells]
    lost = weighing.rows["loss"]["probes"] * weighing.shares
    return np.array([np.bincount(hops["cell"] % SORTS, lost, SORTS), np.bincount(cells % SORTS, probed, SORTS)])


def _hits_other_classes(fault: np.void, logged: np.ndarray, until: float) -> bool:
    """Beside a loud fault in one class, as much in another as is due a page still fits as next to nothing. So those
    losses are counted by themselves: the lone ones, which no queue, policer, host or one neighbour accounts for."""
    if fault["traffic"] == ANY or fault["slot"] >= BY_CHIP:
        return False
    rows, step = logged[np.searchsorted(logged["at"], until - ACTIVE_S) :], int(fault["mode"] == EATEN)
    losses = rows["loss"]
    is_lone = (losses["flags"] | UNHELD == SCATTERED | UNHELD) & (losses["together"] == 1)
    is_lone &= losses["arrived"] > 2 * LEAST_EVENTS
    rows = take(rows, is_lone & (losses["traffic"] != fault["traffic"]) & (rows["explained"] == 0))
    own, beside = (rows["path"][np.arange(len(rows)), rows["seen_at"] + each] for each in (step, 1 - step))
    is_here = (own["node"] == fault["node"]) & (own["weights"][:, fault["mode"]] == 1) & (own["weights"][:, HOST] < 0.5)
    is_named = is_here & (beside["node"] != NONE)
    by_neighbour = np.bincount(beside["node"][is_named & (beside["node"] != own["node"])], minlength=1)
    share = (RECENT_S / rows["probed"][is_here, step, BY_ALL, :, PROBES].sum(axis=1).clip(RUN)).sum() / ACTIVE_S
    return bool(np.count_nonzero(is_named) - by_neighbour.max() >= 2 * LEAST_EVENTS and share > SOUGHT[0] / 2)


def _baseline_loses_others(evidence: Evidence, fault: np.void, since: float) -> bool:
    """Whether unmarked probes of other classes keep being lost on paths through its switch. A trial sends few marked
    ones of those, and one in some hundreds would find them all spared by chance."""
    classes = evidence.flows.lost_through(int(fault["node"]), since)["loss"]["traffic"]
    others = np.count_nonzero(classes != fault["traffic"])
    return bool(others >= max(LEAST_EVENTS / 2, (len(classes) - others) / WIDE_MARGIN))


def _is_one_way(weighing: Weighing, besides: np.ndarray, events: np.ndarray) -> bool:
    """For a link: whether it lost probes that were to cross it only one way, and few that came the other way.
    `besides` are the hops of its switch's other losses, with their `events`."""
    port, stage, rows = weighing.fault["port"], int(weighing.fault["slot"]) & 1, weighing.rows
    own = rows["loss"]["events"] @ ((weighing.shares > SURE) & ~_turned_back(rows))
    back = events @ ((besides["ports"][:, 1 - stage] == port) & (besides["ports"][:, stage] != port))
    return bool(own >= LEAST_EVENTS / 2 and back < max(LEAST_EVENTS / 2, own / WIDE_MARGIN))


def _is_on_one_way(weighing: Weighing, hops: np.ndarray) -> np.ndarray:
    """A loopback may pass a switch three times. Where copies are missing, one may have been damaged on any of them."""
    path, flags = weighing.rows["path"], weighing.rows["loss"]["flags"]
    is_other = (path["node"] == hops["node"][:, None]) & (path["way"] != hops["way"][:, None])
    is_other &= path["weights"][..., weighing.fault["mode"]] > 0.5
    return np.asarray(~is_other.any(axis=1) | (flags & CORRUPTED == 0))


def _may_be_one_neighbours(fault: np.void, hops: np.ndarray, is_telling: np.ndarray) -> np.ndarray:
    """For a fault of one side that mostly takes what goes east-west: the rest, if they all lie on one link. That
    neighbour may have a fault that is not yet proved."""
    is_rest = is_telling & (hops["way"] != ACROSS)
    ports = np.unique(hops["ports"][is_rest, fault["slot"] & 1])
    is_shared = fault["slot"] == BY_SIDE + (ENTERING if fault["mode"] == EATEN else LEAVING)
    is_so = is_shared and len(ports) == 1 and ports[0] != NONE and 2 * is_rest.sum() < is_telling.sum()
    return np.asarray(is_rest & is_so)


def _may_have_gone_on(evidence: Evidence, weighing: Weighing, hops: np.ndarray) -> np.ndarray:
    """Replies whose next hop no copy showed, below a policed mirror. A fault further up may have taken those."""
    graph, rows = evidence.site.graph, weighing.rows
    above = graph.peer[ports_of(graph, int(weighing.fault["node"]), UPPER)]
    ahead = rows["path"]["node"][np.arange(len(rows)), np.minimum(weighing.hops + 1, rows["hops"] - 1)]
    return np.asarray(
        (hops["way"] == UP) & (ahead == NONE) & np.isfinite(evidence.policers.limits[COPIES, above]).any()
    )


def _turned_back(rows: np.ndarray) -> np.ndarray:
    """Which were to leave, by the port that they came by, the switch that last copied them or the next. They may have
    been lost on the way in or on the way out, and the copies are the same."""
    hops = np.minimum(rows["seen_at"][:, None] + np.arange(2), rows["hops"][:, None] - 2)
    ports = rows["path"]["ports"][np.arange(len(rows))[:, None], hops]
    return np.asarray(((ports[..., ENTERING] == ports[..., LEAVING]) & (ports[..., LEAVING] != NONE)).any(axis=1))


def _odds_of_sparing(hit: np.ndarray, others: np.ndarray) -> np.ndarray:
    """That the others lose next to nothing, against as much as those that are hit. Each has its losses and probes."""
    ratio = others[1].clip(0) / hit[1].clip(1)
    alike = (hit[0] + others[0]) * np.log((1 + ratio) / (1 + SPARED_SHARE * ratio))
    return (hit[1] > 0) * (alike + others[0] * np.log(SPARED_SHARE))


def _is_alike(hit: np.ndarray, others: np.ndarray) -> bool:
    """Whether the others lose at least half as much, on the same ways and in the same classes."""
    return bool(others[0].sum() > (others[1] * hit[0] / hit[1].clip(1)).sum() / 2)


def _lost_besides(weighing: Weighing, logged: np.ndarray, began: float) -> tuple[np.ndarray, np.ndarray]:
    """The hop and events of each loss at its switch that is not surely its own. A narrow fault is never weighed with
    those that would belie it."""
    fault, rows = weighing.fault, logged[np.searchsorted(logged["at"], began, "right") :]
    beside_copy = np.minimum(rows["seen_at"] + (fault["mode"] == EATEN), rows["hops"] - 1)
    hops = rows["path"][np.arange(len(rows)), beside_copy]
    is_here = (hops["node"] == fault["node"]) & (hops["weights"][:, fault["mode"]] == 1) & (rows["is_deniable"] == 0)
    is_here &= (hops["weights"][:, HOST] < 0.5) & (rows["explained"] <= WIDE_MARGIN * fault["rate"])
    own = weighing.rows["loss"]["probe_id"][weighing.shares > SURE]
    is_here[is_here] = ~np.isin(rows["loss"]["probe_id"][is_here], own)
    return hops[is_here], rows["loss"]["events"][is_here]


def _lost_unseen(fault: np.void, logged: np.ndarray, began: float) -> float:
    """The losses that it may have had on the way down or up, where a copy before its switch is missing too."""
    rows = logged[np.searchsorted(logged["at"], began, "right") :]
    path, beside_copy = rows["path"], rows["seen_at"] + (fault["mode"] == EATEN)
    is_here = (path["node"] == fault["node"]) & (path["weights"][..., fault["mode"]] > 0.5)
    is_unseen = is_here & (np.arange(path.shape[1]) > beside_copy[:, None]) & np.isin(path["way"], (DOWN, UP))
    is_so = is_unseen.any(axis=1) & ~(is_here & (path["way"] == ACROSS)).any(axis=1)
    return float(
        rows["loss"]["events"]
        @ (is_so & (rows["explained"] <= WIDE_MARGIN * fault["rate"]) & (rows["is_deniable"] == 0))
    )


def _chances(weighing: Weighing, counts: np.ndarray) -> np.ndarray:
    """That it had to lose a probe, by way and cell. A routed run is one flow, and so one chance for a black hole."""
    losses = weighing.rows["loss"][weighing.shares > SURE]
    is_random = (
        np.count_nonzero((losses["nic"] != NONE) & (losses["flags"] & SCATTERED > 0) & (losses["arrived"] > 1)) > 1
    )
    by_probes = (is_random | (np.arange(counts.shape[1]) & PINNED > 0)) & (weighing.fault["pattern"] != OUTAGE)
    return np.where(by_probes, counts[..., PROBES], counts[..., RUNS])


def _at_its_worst(places: Places, weighing: Weighing, is_large: np.ndarray) -> np.void:
    """Bit errors take some small probes too, and a mean over both sizes would follow whichever the trial last sent.
    Where they take most large ones, they take runs whole, and pass for outages or a black hole."""
    fault, large, losses = weighing.fault, np.array([weighing.fault])[0], weighing.rows["loss"]
    large["sort"] |= LARGE
    large["probed"] = probed_by(places, large)
    lost = _in_own_unit(fault, losses) * weighing.shares
    times_mean = lost[is_large].sum() / lost.sum() * probed_by(places, fault) / max(large["probed"], 1)
    large["events"] *= np.average(is_large, weights=losses["events"] * weighing.shares)
    large["rate"] = min(fault["rate"] * times_mean, 1)
    is_worse = _is_beyond_chance(times_mean, large["events"])
    return large if is_worse and (fault["pattern"] == RANDOM or large["rate"] > 1 / 2) else fault


def _is_beyond_chance(times_mean: float, events: float) -> bool:
    """That so many losses came at that many times the mean rate."""
    return bool(times_mean > 1 and events * (np.log(times_mean) - 1 + 1 / times_mean) > RIVAL_ODDS)


def _since_onset(places: Places, weighing: Weighing, fault: np.void) -> np.void:
    """A count may begin before its fault does, and its mean is then far too low. So where the latest probes have
    plainly lost far more than that, the rate is theirs. What waited for a slow host is told late, and is left out."""
    rows, place = weighing.rows, int(fault["place"])
    cells = [cell for cell in range(places.total.shape[1]) if is_hit.py_func(fault, cell)]
    units = [unit_of.py_func(fault["pattern"], cell & PINNED != 0) for cell in cells]
    counted = np.array([place, places.spread[place], places.spread[place] + 1])
    now = max(float(rows["at"][-1]), float(places.updated_at[counted].max()))
    probed = RECENT_S * places.rates(counted, now)[:, cells, units].sum(axis=1) @ [1, *places.share[place]]
    is_counted = np.isin(rows["path"]["cell"][np.arange(len(rows)), weighing.hops], cells)
    is_counted &= rows["at"] - rows["sent_by"] < RECENT_S
    shares = weighing.shares * is_counted * np.exp((rows["at"] - now) / RECENT_S)  # as the counts of probes fade
    lost, events = _in_own_unit(fault, rows["loss"]) @ shares, rows["loss"]["events"] @ shares
    lately = np.array([fault])[0]
    lately["rate"], lately["events"], lately["probed"] = lost / max(probed, lost, 1), events, max(probed, lost)
    times_mean = lately["rate"] / fault["rate"]
    return lately if times_mean > 2 and _is_beyond_chance(times_mean, events) else fault


def _of_routed(places: Places, weighing: Weighing) -> np.void:
    """A link's fault, fitted to the routed probes alone if it loses far more of those. On a bundle, all of a prober's
    loopbacks may take a sound member."""
    fault, losses, (routed, looped) = weighing.fault, weighing.rows["loss"], np.array([weighing.fault] * 2)
    if fault["port"] == NONE or places.graph.far_port[fault["port"]] == NONE:
        return fault
    looped["sort"] |= PINNED
    shares, probed = weighing.shares * (losses["nic"] != NONE), probed_by(places, fault) - probed_by(places, looped)
    lost = _in_own_unit(fault, losses) @ shares
    routed["rate"], routed["events"] = lost / max(probed, lost, 1), losses["events"] @ shares
    routed["probed"] = max(probed, lost)
    margin = 1 if places.is_bundle[fault["port"]] else WIDE_MARGIN
    return routed if routed["events"] >= LEAST_EVENTS and routed["rate"] > margin * fault["rate"] else fault


def _in_own_unit(fault: np.void, losses: np.ndarray) -> np.ndarray:
    """The size of each loss, in runs or in probes: whichever the fault takes one at a time."""
    units = [unit_of.py_func(fault["pattern"], is_pinned) for is_pinned in (False, True)]
    is_by_runs = np.where(losses["nic"] == NONE, units[True], units[False]) == RUNS
    return np.where(is_by_runs, losses["runs"], losses["probes"])


def _less_hosts(fault: np.void, weighing: Weighing, hops: np.ndarray) -> np.void:
    """While a ToR's mirror misses copies, what its hosts drop is shared out between them and the fault, and may be many
    times its own loss. That is left out; but not beyond half, since it may be the fault's after all."""
    fault, lost = np.array([fault])[0], weighing.rows["loss"]["probes"] * weighing.shares
    may_be_hosts = (hops["weights"][:, HOST] > 0.5) & (weighing.shares <= SURE)
    own = max(1 - lost[may_be_hosts].sum() / lost.sum(), 0.5)
    fault["rate"], fault["events"] = own * fault["rate"], own * fault["events"]
    return fault


def _within_runs(fault: np.void, weighing: Weighing, hops: np.ndarray) -> np.void:
    """On the way to slow hosts only a long run shows its losses, yet all that get through are counted. So a loud fault
    reads far too low, and its rate is taken from the long runs alone."""
    losses = weighing.rows["loss"]
    is_shown = (losses["flags"] & (SLOW_HOST | SCATTERED) == SLOW_HOST | SCATTERED) & (
        losses["arrived"] > 2 * LEAST_EVENTS
    )
    runs = losses[is_shown & (weighing.shares > 0.5) & (hops["weights"][:, HOST] < 1 - SURE)]
    is_spread = len(np.unique(runs["nic"])) >= LEAST_EVENTS or fault["port"] != NONE
    if fault["pattern"] != RANDOM or len(runs) < LEAST_EVENTS or not is_spread:
        return fault
    lost, probed = (float(runs[count].sum()) - len(runs) for count in ("together", "arrived"))  # each has lost one
    if lost / probed > max(fault["rate"], GROSS_LOSS):
        fault["rate"], fault["probed"] = lost / probed, probed
    return fault
