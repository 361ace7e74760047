"""Whether a policer of IP-in-IP could have taken a suspect's losses."""

import numpy as np

from hopsight.base.arrays import are_among
from hopsight.base.jit import inner, kernel
from hopsight.cluster.messages import CORRUPTED, PINNED, SCATTERED, TAIL
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.losses import EATEN, SHOWN, take
from hopsight.localizer.evidence.policers import LOOPBACKS
from hopsight.localizer.inference.fit import probed_by
from hopsight.localizer.inference.neighbours import policed_apart
from hopsight.localizer.inference.patterns import RANDOM
from hopsight.localizer.inference.second_visits import echoes_of
from hopsight.localizer.inference.weigh import Weighing
from hopsight.localizer.tuning import ENOUGH, LEAST_EVENTS, LOUD, SURE, WIDE_MARGIN
from hopsight.topology.graph import NONE, UPPER, ports_of
from hopsight.topology.routes import ROUTED_HOME


def fits_a_policer(losses: np.ndarray) -> np.ndarray:
    """A policer takes only loopbacks, from some probe of their run to its end."""
    return (losses["nic"] < 0) & (losses["flags"] & (SCATTERED | CORRUPTED) == 0)


def may_be_policers(evidence: Evidence, rows: np.ndarray) -> np.ndarray:
    """For each row: whether a known policer may have taken it, at its last copy's switch or at the next."""
    return np.asarray(_may_be_policers(evidence.policers.limits[LOOPBACKS], rows))


one_fits_a_policer = inner(fits_a_policer)


@inner
def may_be_a_policers(limits, row):
    last, ahead = row["path"][row["seen_at"]], row["path"][min(row["seen_at"] + 1, row["hops"] - 1)]
    return one_fits_a_policer(row["loss"]) and min(limits[last["node"]], limits[ahead["node"]]) < np.inf


@kernel
def _may_be_policers(limits, rows):
    is_so = np.empty(len(rows), np.bool_)
    for number, row in enumerate(rows):
        is_so[number] = may_be_a_policers(limits, row)
    return is_so


def may_be_policed_further_on(evidence: Evidence, rows: np.ndarray) -> np.ndarray:
    """Whether a policer at a later switch may have taken each loss. The probe may have got there unseen, since the
    mirrors between were overrun."""
    path = rows["path"]
    is_there = np.isfinite(evidence.policers.limits[LOOPBACKS, path["node"]]) & (path["weights"][..., SHOWN] > 0.5)
    return fits_a_policer(rows["loss"]) & is_there.any(axis=1)


def is_like_an_overrun_policer(losses: np.ndarray) -> bool:
    """Whether most runs are taken whole. A policer spends each token as it comes, so may spare a pair's second."""
    is_stray = (losses["nic"] < 0) & (losses["arrived"] == 2) & (losses["flags"] & SCATTERED > 0)
    is_mostly_whole = 2 * losses["probes"] @ (losses["together"] == losses["arrived"]) > losses["probes"].sum()
    return bool(is_mostly_whole and is_like_a_policer(losses[~is_stray]))


def is_like_a_policer(losses: np.ndarray) -> bool:
    is_like = fits_a_policer(losses)
    return bool(losses["events"][~is_like].sum() < max(LEAST_EVENTS - 1, losses["events"].sum() / WIDE_MARGIN**2))


def takes_only_some_flows(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether the fault's loopbacks were routed home, and no pinned ones were lost where they were, nor the ends of any
    runs. A bundle's member takes them so. A policer cannot tell the two kinds apart, and runs dry in mid-run."""
    rows = take(weighing.rows, (weighing.rows["loss"]["nic"] == ROUTED_HOME) & (weighing.shares > 0.5))
    if len(rows) < LEAST_EVENTS:
        return False
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], rows["at"][0]) :]
    own, last = (each["path"]["node"][np.arange(len(each)), each["seen_at"]] for each in (rows, logged))
    losses = logged["loss"][are_among(last, own) & fits_a_policer(logged["loss"])]
    is_policers = (losses["nic"] == NONE) | (losses["flags"] & TAIL > 0)
    return bool(losses["runs"] @ ~is_policers > ENOUGH * (1 + losses["runs"] @ is_policers))


def may_be_policed(evidence: Evidence, weighing: Weighing, now: float) -> bool:
    """Whether a policer may have taken the fault's losses. Policers below a switch cannot have taken what it ate from
    above, so enough of those losses may do alone."""
    is_eaten, is_sure = weighing.fault["mode"] == EATEN, weighing.shares > SURE
    if takes_only_some_flows(evidence, weighing):
        return False
    if is_eaten and _drops_copied_ones_too(evidence, weighing):
        return True
    samples = [take(weighing.rows, is_sure)]
    if is_eaten and evidence.policers.are_any_known:
        ways = weighing.rows["path"]["way"][np.arange(len(is_sure)), weighing.hops]
        from_above = take(weighing.rows, is_sure & (ways >> 1 == UPPER))
        samples += [from_above] * bool(from_above["loss"]["events"].sum() > ENOUGH)
    return all(_may_be_policed_at(evidence, weighing, rows, now) for rows in samples)


def _may_be_policed_at(evidence: Evidence, weighing: Weighing, rows: np.ndarray, now: float) -> bool:
    """Whether a policer may be where the losses were last copied or, for loopbacks, at the suspect's peers."""
    nodes, events = rows["path"]["node"][np.arange(len(rows)), rows["seen_at"]], rows["loss"]["events"]
    is_limited = np.isfinite(evidence.policers.limits[LOOPBACKS])
    graph = evidence.site.graph
    peers = graph.peer[ports_of(graph, int(weighing.fault["node"]))]
    if weighing.fault["sort"] & PINNED and is_limited[peers[peers < len(is_limited)]].sum() > 1:
        return True  # its other neighbours are likely to police too, and short runs teach no limit
    is_beside = are_among(np.arange(len(is_limited)), nodes)
    apart = policed_apart(evidence.known, weighing.fault["node"], is_beside, evidence.log.since(0), rows["at"][0])
    if apart > max(LEAST_EVENTS, events.sum() / WIDE_MARGIN):
        return True  # though no limit may be known yet
    policed = [node for node in {*nodes.tolist()} if is_limited[node] or evidence.links.has_newly_blocked(node, now)]
    is_most = 2 * len(policed) > is_beside.sum() or 2 * events[are_among(nodes, policed)].sum() > events.sum()
    return is_most or (weighing.fault["mode"] == SHOWN and not weighing.spares_loopbacks)


def is_padded(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether much of what the suspect lost may be its own known policer's, and routed probes lose far less. Those then
    show some other cause, such as a full queue, and not that the loopbacks were a fault's."""
    fault, losses = weighing.fault, weighing.rows["loss"]
    if np.isinf(evidence.policers.limits[LOOPBACKS, fault["node"]]) or fault["pattern"] != RANDOM:
        return False
    lost, looped = losses["probes"] * weighing.shares, np.array([fault])[0]
    looped["sort"] |= PINNED
    policed, loopbacks = lost @ fits_a_policer(losses), probed_by(evidence.places, looped)
    if_alike = policed * (probed_by(evidence.places, fault) / max(loopbacks, 1) - 1)
    is_much = policed > max(SURE * lost @ (losses["nic"] < 0), lost.sum() / WIDE_MARGIN, ENOUGH)
    return bool(is_much and WIDE_MARGIN * lost @ (losses["nic"] >= 0) + ENOUGH < if_alike)


def _drops_copied_ones_too(evidence: Evidence, weighing: Weighing) -> bool:
    """Whether a switch that seems to eat loopbacks also drops some that it has copied. A burst that empties its policer
    of IP-in-IP goes on to empty its mirror's. Those that passed were all copied, so the mirror reads sound, and the
    rest of the burst seems eaten. Only the ones between, which it copied and then dropped, tell of that."""
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], weighing.rows["at"][0]) :]
    losses, last = logged["loss"], logged["path"][np.arange(len(logged)), logged["seen_at"]]
    is_there = (last["node"] == weighing.fault["node"]) & (last["way"] >> 1 == UPPER)
    copied = losses[is_there & (logged["explained"] < LOUD) & fits_a_policer(losses)]
    eaten = weighing.rows["loss"]["probes"] @ weighing.shares
    echoes = weighing.rows["loss"]["probes"] @ echoes_of(evidence, weighing)
    return bool(len(copied) >= LEAST_EVENTS and copied["probes"].sum() > eaten / ENOUGH + 2 * echoes)
