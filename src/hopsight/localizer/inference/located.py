"""Whether losses are placed at the suspect, and not on one of its links, at a neighbour or at its hosts."""

import numpy as np

from hopsight.cluster.messages import PINNED, SLOW_HOST
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import FAULT, is_hit
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN, take
from hopsight.localizer.evidence.members import has_bundle
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_SIDE, ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.controls import is_far_end_clear, is_link_clear, is_side_clear, lost_at_hosts
from hopsight.localizer.inference.counted_links import is_count_misled
from hopsight.localizer.inference.echoes import may_be_echoes
from hopsight.localizer.inference.elsewhere import rows_elsewhere
from hopsight.localizer.inference.even_uplinks import is_on_every_uplink
from hopsight.localizer.inference.full_size import spares_other_uplinks
from hopsight.localizer.inference.last_uplink import (
    last_uplink,
    loses_alike_at_hosts,
    on_uplink,
    only_looped_uplink,
    spares_loopbacks,
    spares_routed_probes,
)
from hopsight.localizer.inference.look_alikes import may_be_hosts
from hopsight.localizer.inference.neighbours import do_top_switches_lose_alike, has_twins
from hopsight.localizer.inference.own_links import lose_alike
from hopsight.localizer.inference.patterns import RANDOM, unit_of
from hopsight.localizer.inference.policed import may_be_policers
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.unlisted import may_have_gone_elsewhere
from hopsight.localizer.inference.weigh import Weighing, floors_of
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ENOUGH,
    KNOWN_MARGIN,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    RECENT_S,
    RIVAL_ODDS,
    SILENT_S,
    SURE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import DOWN, NONE, UP, UPPER, ports_of, side_of


def is_placed(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """Which losses neither a host nor one neighbour could have had instead. Those that lie between two switches count
    against a whole switch only if they lie on several of its links, or if `controls` clears those links."""
    fault, rows, every = weighing.fault, weighing.rows, np.arange(len(weighing.rows))
    step, events = -1 if fault["mode"] == EATEN else 1, rows["loss"]["events"].astype(float) * (weighing.shares > SURE)
    own, beside = (
        rows["path"][every, weighing.hops],
        rows["path"][every, np.minimum(weighing.hops + step, rows["hops"] - 1)],
    )
    is_shared = (beside["weights"][:, :HOST].max(axis=1) > 0.5) & (beside["node"] != own["node"])
    is_located, unnamed = ~may_be_hosts(weighing), is_shared & (beside["node"] == NONE)
    known, logged, own_events = evidence.known, evidence.log.since(0), rows["loss"]["events"] * weighing.shares
    if (by_host := is_located & (own["weights"][:, HOST] > 0)).any():
        is_located[by_host] = _are_beyond_hosts(weighing, own, by_host, logged)[by_host]
    fabric, mirrors, node = evidence.site.fabric, evidence.mirrors, int(fault["node"])
    is_located &= ~may_be_echoes(fabric.egress, fabric.partner, mirrors.shares, mirrors.measured_at, node, rows, logged)
    if is_on_link.py_func(evidence.site.graph, fault) and is_shared.any():
        is_tor = bool(fault["node"] >= evidence.site.fabric.first_tor)
        # Most may have been dropped inside it, before its egress copy. But if the far end eats them, the few that lack
        # that copy by chance are the surest, so the others count too.
        if all(each @ ~is_shared > WIDE_MARGIN * (each @ is_shared) for each in (events, own_events)):
            return is_located & ~is_shared
        if is_count_misled(known, fault):
            return np.zeros(len(rows), bool)
        is_shadowed = weighing.sighting and not weighing.sighting.is_routed  # over the far end's other links too
        if is_shadowed and not has_bundle(evidence.site, int(evidence.site.graph.peer[fault["port"]])):
            return is_located
        # Links to other switches with a proved fault accuse the far end, so it may also be cleared by the rest alone.
        for hidden_from in (max(LOUD, WIDE_MARGIN * fault["rate"]), fault["rate"] / WIDE_MARGIN):
            share, in_view = _other_links_in_view(evidence, fault, rows["at"][0], now, hidden_from)
            if is_far_end_clear(known, fault, rows, weighing.hops, share * events * is_shared, in_view, is_tor):
                return is_located
        return np.zeros(len(rows), bool)
    if fault["port"] != NONE:  # what vanished on a dead link says nothing of the port at the switch's other side
        is_located &= ~(is_shared & (rows["is_on_dead_link"] > 0))
    # Policers cut runs on every link, and a share of those would make one neighbour's random loss seem spread.
    least = SURE * (may_be_policers(evidence, rows) & (fault["pattern"] == RANDOM))
    # A loss that is as likely another's shows nothing: that neighbour may lose as much on all its links.
    likelier = rows["loss"]["events"] * (2 * weighing.shares - 1).clip(0) * (weighing.shares > least)
    # Nor does one that another switch's louder fault may have had. Its rate is counted KNOWN_MARGIN times here.
    likelier *= floors_of(known, node, rows) - rows["beyond"] < KNOWN_MARGIN**2 * fault["rate"]
    by_neighbour = np.sort(np.bincount(beside["node"] + 1, likelier * is_shared, 3)[1:])
    is_spread = by_neighbour[:-1].sum() > max(LEAST_EVENTS / 2, by_neighbour[-1] / WIDE_MARGIN)
    # A chip's few links may be probed very unevenly.
    is_spread |= BY_CHIP <= fault["slot"] < BY_PORT and fault["rate"] > LOUD and lose_alike(known, weighing)
    if is_spread and fault["slot"] < BY_CHIP:
        is_spread = _spares_few_links(evidence, own[is_shared & ~unnamed], beside[is_shared & ~unnamed], step)
        if np.count_nonzero(by_neighbour > LEAST_EVENTS) < 3:  # a third link would take a third fault
            is_spread &= _are_far_ends_probed(evidence, weighing, events * (is_shared & ~unnamed), step)
    is_wide = bool(weighing.sighting and weighing.sighting.is_wide)
    at_prober = beside["node"] >= len(evidence.site.fabric)
    if is_spread and own_events @ at_prober > own_events.sum() / 2:
        is_spread = not do_top_switches_lose_alike(evidence, fault, now)
    on_one = is_shared & ~unnamed & (fault["port"] == NONE and not is_spread)
    is_located &= (
        ~on_one
        | _are_replies_alone(evidence, weighing, own, events * on_one)
        | _are_probes_alone(evidence, weighing, own, events * on_one)
        | _is_on_both_sides(evidence, weighing, events * on_one)
        | _were_eaten_as_they_turned(evidence, weighing, events * on_one)
    )
    for side in {*(own["way"][unnamed] & 1).tolist()}:
        those = np.flatnonzero(unnamed & (own["way"] & 1 == side))
        hop, since = own[those[-1]], rows["at"][those[0]]
        # A fault beyond its neighbours seems to be here while their mirrors are dark. Those may have mended since.
        peers = evidence.site.graph.peer[ports_of(evidence.site.graph, int(hop["node"]), side)]
        peers = peers[peers < len(evidence.site.fabric)]
        shares = evidence.mirrors.shares_with_gaps(
            since - RECENT_S, peers[known.beside[peers, side] > LOUD / WIDE_MARGIN]
        )
        is_even = is_wide or (side == UPPER and is_on_every_uplink(known, weighing))
        is_located[those] &= is_even or _had_controls(evidence, node, side, rows["sent_by"][those])
        is_located[those] &= is_side_clear(known, shares, fault, hop, events[those].sum(), logged, since, is_even)
    # A fault of the port that they came in by does not show where they were going either.
    going_up = (unnamed | (is_shared & (fault["port"] != NONE))) & (own["way"] == UP) & (rows["loss"]["nic"] != NONE)
    if step > 0 and going_up.any() and _went_to_one(evidence, int(fault["node"]), now):
        is_located &= ~going_up
    for side in {*(own["way"][beside["node"] == NONE] & 1).tolist()} if step > 0 else ():
        those = np.flatnonzero((beside["node"] == NONE) & (own["way"] & 1 == side))  # some only lack an egress copy
        named = rows["loss"][(beside["node"] != NONE) & (own["way"] & 1 == side) & is_shared]
        is_located[those] &= not may_have_gone_elsewhere(
            evidence, take(rows, those), named, own[those[-1]], fault["rate"], now
        )
    # If most of them may be one prober's own, so may the rest, with a copy missing.
    is_probers = not is_spread and own_events[at_prober & is_shared].sum() > own_events[at_prober & ~is_shared].sum()
    return is_located & ~(at_prober & is_probers)


def _had_controls(evidence: Evidence, node: int, side: int, sent_by: np.ndarray) -> np.ndarray:
    """For losses at those times: whether the links of that side that now pass loopbacks were passing them then. One
    that has only just begun to is not cleared of what it may have lost before."""
    graph, ports = evidence.site.graph, np.array(ports_of(evidence.site.graph, node, side), np.int64)
    ports = ports[graph.far_port[ports] != NONE]
    links = evidence.links.table[np.array([ports, graph.far_port[ports]])]
    return np.asarray(sent_by > links["blocked_at"][:, (links["deaths"] == 0).all(axis=0)].max(initial=0))


def _are_beyond_hosts(weighing: Weighing, own: np.ndarray, by_host: np.ndarray, logged: np.ndarray) -> np.ndarray:
    """Which of those losses are more than missing copies would make of the hosts' own. What one or two stalled hosts
    lose says nothing of the probes for the others, so those are also compared by themselves."""
    fault, losses, since = weighing.fault, weighing.rows["loss"], weighing.rows["at"][0]

    def among(those: np.ndarray, logged: np.ndarray) -> np.ndarray:
        at_hosts, lost = lost_at_hosts(fault, logged, since), (losses["probes"] * weighing.shares)[those].sum()
        is_down = fault["pattern"] != RANDOM and at_hosts > lost  # then no reply vouches for whole runs of copies
        is_more = those.any() and lost > WIDE_MARGIN / 2 * at_hosts * own["weights"][those, HOST].mean()
        return those & bool(is_more and not (is_down and fault["rate"] > LOUD))

    if (found := among(by_host, logged)).any():
        return found
    lately = logged[np.searchsorted(logged["at"], since - RECENT_S) :]
    nics, tors = lately["loss"]["nic"], lately["path"]["node"][np.arange(len(lately)), lately["loss"]["outward_hops"]]
    is_slow = (tors == fault["node"]) & (lately["loss"]["flags"] & SLOW_HOST > 0)
    if len(slow := np.unique(nics[is_slow])) > LEAST_EVENTS / 2 or len(
        {*losses["nic"][by_host].tolist()}
    ) < LEAST_EVENTS + len(slow):
        return found
    return among(by_host & ~np.isin(losses["nic"], slow), take(lately, ~np.isin(nics, slow)))


def _went_to_one(evidence: Evidence, node: int, now: float) -> bool:
    """Of the replies that were lately last seen at that switch: whether those whose next hop is known were nearly all
    bound for one neighbour, though routing uses others too. Then so were the rest, unless they are far more. It may eat
    them on a way through it that the loopbacks do not take. Without IP-in-IP no link reads as in use."""
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], now - ACTIVE_S) :]
    losses, last = logged["loss"], logged["path"][np.arange(len(logged)), logged["seen_at"]]
    is_there = (last["node"] == node) & (last["way"] == UP) & (losses["nic"] != NONE) & (logged["explained"] == 0)
    if not len(those := np.flatnonzero(is_there)):
        return False
    ahead = logged["path"]["node"][those, logged["seen_at"][those] + 1]
    unnamed, *named = np.bincount(ahead + 1, losses["events"][those], 2).tolist()
    in_use = evidence.links.table["state"][ports_of(evidence.site.graph, node, UPPER)] < State.blocked
    return bool(
        in_use.sum() != 1 and max(named) > max(WIDE_MARGIN * (sum(named) - max(named)) + 1, unnamed / WIDE_MARGIN**2)
    )


def _other_links_in_view(
    evidence: Evidence, fault: np.void, since: float, now: float, hidden_from: float
) -> tuple[float, np.ndarray]:
    """The far end is not cleared by a link whose losses are put on a proved fault: its own on that link, or one of
    the switch there that loses more than `hidden_from`. Nor is it accused by those, or by one other link that plainly
    loses too. This is the share of the probes on its other links that the remaining ones have, and the losses apart
    from the hidden links'."""
    graph, places, faults = evidence.site.graph, evidence.places, evidence.known.faults
    far_port, theirs = int(graph.far_port[fault["port"]]), faults[graph.peer[fault["port"]]]
    others = np.setdiff1d(ports_of(graph, graph.owner[far_port], side_of(graph, far_port)), far_port)
    logged = evidence.log.since(0)
    logged = logged[np.searchsorted(logged["at"], since - RECENT_S) :]
    if (is_hidden := faults["rate"][graph.peer[others]] > hidden_from).any():
        left_by = logged["path"]["ports"][np.arange(len(logged)), logged["seen_at"], LEAVING]
        ways_out = others if fault["mode"] == EATEN else graph.far_port[others]
        is_hidden &= np.isin(ways_out, left_by)
        if hidden_from < fault["rate"]:  # `controls` leaves out only the losses of heavy faults
            is_hidden &= faults["slot"][graph.peer[others]] < BY_CHIP
            logged = take(logged, ~np.isin(left_by, ways_out[is_hidden]))
    stage = LEAVING if fault["mode"] == EATEN else ENTERING
    if not theirs["rate"] and len(others) > 2 and not (is_hidden.any() or graph.chip[others].any()):
        theirs = _lossiest_link(evidence, others.tolist(), stage, logged)
    if theirs["rate"] and theirs["port"] in others and len(others) > 1:
        is_hidden, logged = is_hidden | (others == theirs["port"]), rows_elsewhere(places, theirs, logged)
    if not is_hidden.any():
        return 1.0, logged
    is_like = [is_hit.py_func(fault, cell) for cell in range(places.total.shape[1])]
    probed = places.rates(places.of_port[others, 0] + stage, now)[:, is_like, PROBES].sum(axis=1)
    return float(probed[~is_hidden].sum() / (probed.sum() + 1)), logged


def for_neighbours(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """The losses by which they are measured. One other bad link does not make a link's far end a loud neighbour."""
    if is_on_link.py_func(evidence.site.graph, weighing.fault):
        hidden_from = max(LOUD, WIDE_MARGIN * weighing.fault["rate"])
        return _other_links_in_view(evidence, weighing.fault, now - SILENT_S, now, hidden_from)[1]
    return evidence.log.since(0)


def _lossiest_link(evidence: Evidence, ports: list[int], stage: int, logged: np.ndarray) -> np.void:
    """Of those ports of one switch, as a fault; with no rate unless it has lost many."""
    fault, path = np.zeros(1, FAULT)[0], logged["path"]
    is_there = path["weights"][..., SHOWN if stage == LEAVING else EATEN] > 0.5
    lost = [logged["loss"]["events"] @ (is_there & (path["ports"][..., stage] == port)).any(axis=1) for port in ports]
    port = ports[int(np.argmax(lost))]
    fault["node"], fault["port"], fault["slot"] = evidence.site.graph.owner[port], port, BY_PORT + stage
    fault["place"], fault["rate"] = evidence.places.of_port[port, 0] + stage, max(lost) > ENOUGH / WIDE_MARGIN
    return fault


def _are_replies_alone(evidence: Evidence, weighing: Weighing, own: np.ndarray, events: np.ndarray) -> np.ndarray:
    """Which of those losses, on one link, are a ToR's replies that it dropped before they got to that link. Where its
    other links lead to a loud fault, nothing else can show that."""
    fault, rows, ports = weighing.fault, weighing.rows, own["ports"][:, LEAVING]
    are_so = (events > 0) & (rows["loss"]["nic"] >= 0) & (own["way"] == UP) & (ports != NONE)
    are_so &= ~evidence.places.is_bundle[ports]  # loopbacks clear only the one member that they take
    # A late reply may have passed before the loopbacks did, when nothing measured its leaf's mirror.
    are_so &= rows["sent_by"] > evidence.mirrors.measured_since.take(evidence.site.graph.peer[ports], mode="clip")
    is_like = fault["node"] >= evidence.site.fabric.first_tor and (fault["mode"], fault["pattern"]) == (SHOWN, RANDOM)
    if not is_like or events[are_so].sum() < LEAST_EVENTS:
        return np.zeros(len(rows), bool)
    are_so &= ports == np.bincount(ports[are_so]).argmax()
    hop, since, logged = own[are_so][-1], rows["at"][are_so][0], evidence.log.since(0)
    shares, first = evidence.mirrors.shares, evidence.known.faults[fault["node"]]
    if first["rate"] and NONE != first["port"] != hop["ports"][LEAVING]:  # some loopbacks came in by that bad link
        logged = rows_elsewhere(evidence.places, first, logged[np.searchsorted(logged["at"], since - RECENT_S) :])
    return are_so & is_link_clear(evidence.known, shares, fault, hop, events[are_so].sum(), logged, since)


def _are_probes_alone(evidence: Evidence, weighing: Weighing, own: np.ndarray, events: np.ndarray) -> np.ndarray:
    """The same for the probes that a switch drops on their way down with their copies, where one uplink brings all."""
    rows, logged = weighing.rows, evidence.log.since(0)
    if not (are_so := (events > 0) & (own["way"] == DOWN)).any():
        return np.asarray(are_so)
    if spares_other_uplinks(evidence.known, weighing.fault, own[are_so]):
        return np.zeros(len(rows), bool)
    lately = logged[np.searchsorted(logged["at"], rows["at"][0] - RECENT_S) :]
    return np.asarray(are_so & spares_loopbacks(evidence.known, weighing.fault, own[are_so], lately))


def _is_on_both_sides(evidence: Evidence, weighing: Weighing, events: np.ndarray) -> bool:
    """Whether those losses, on a ToR's last uplink, go with as many at its hosts, and its leaf loses on no other."""
    known, fault, rows, hops = evidence.known, weighing.fault, weighing.rows, weighing.hops
    if (
        not events.any()
        or (port := last_uplink(known, fault)) == NONE
        or not loses_alike_at_hosts(known, fault, rows, hops)
    ):
        return False
    return bool(
        is_far_end_clear(known, on_uplink(known, fault, port), rows, hops, events, evidence.log.since(0), False)
    )


def _were_eaten_as_they_turned(evidence: Evidence, weighing: Weighing, events: np.ndarray) -> bool:
    """Whether those loopbacks are all that a ToR's only looped uplink loses, and its leaf loses no others."""
    known, fault, rows, logged = evidence.known, weighing.fault, weighing.rows, evidence.log.since(0)
    lately = logged[np.searchsorted(logged["at"], rows["at"][0]) :]
    if not events.any() or not spares_routed_probes(known, fault, lately):
        return False
    link = np.array([fault])[0]
    link["port"], link["sort"] = only_looped_uplink(known, int(fault["node"])), fault["sort"] | PINNED
    return bool(is_far_end_clear(known, link, rows, weighing.hops, events, logged, False))


def _are_far_ends_probed(evidence: Evidence, weighing: Weighing, events: np.ndarray, step: int) -> bool:
    """Quiet loss on two links may be one link's fault, and a fault of the other's far end that has not yet shown on
    its other links. So each far end must have had its chance there. The baseline soon gives it that anyway."""
    graph, fault, rows = evidence.site.graph, weighing.fault, weighing.rows
    stage, those = ENTERING if step > 0 else LEAVING, np.flatnonzero(events)
    far = np.minimum(weighing.hops + step, rows["hops"] - 1)[those]
    hops = rows["path"][those, far]
    if fault["rate"] > LOUD or len({*hops["node"].tolist()}) != 2 or np.ptp(rows["at"][those]) > SILENT_S / 2:
        return True
    counts = rows["probed"][
        those, (far - rows["seen_at"][those]).clip(0), :, :, unit_of.py_func(fault["pattern"], True)
    ]
    own, side = counts[:, BY_PORT + stage].sum(axis=1), counts[:, BY_SIDE + stage, 1]
    expected = events[those] * (side - counts[:, BY_PORT + stage, 1]).clip(0) / own.clip(1)
    for peer in {*hops["node"].tolist()}:
        is_theirs = hops["node"] == peer
        port = hops["ports"][is_theirs, stage].max()
        can_tell = peer < len(evidence.site.fabric) and port != NONE and evidence.can_loop[peer]
        if can_tell and has_twins(graph, port) and expected[is_theirs].sum() < RIVAL_ODDS:
            return False
    return True


def _spares_few_links(evidence: Evidence, own: np.ndarray, beside: np.ndarray, step: int) -> bool:
    """With several losses for each link, a fault of the whole switch would have shown on nearly all that are in use."""
    graph, sides = evidence.site.graph, own["way"] & 1 if step > 0 else own["way"] >> 1
    ports = np.array(ports_of(graph, own["node"][0], side := int(np.bincount(sides).argmax())))
    states = evidence.links.table["state"]
    is_shut_in = np.isin(states[graph.far_port[ports]], (State.blocked, State.shut)) & (step < 0)
    peers = graph.peer[ports][(states[ports] < State.blocked) & ~is_shut_in]
    peers = peers[peers < evidence.site.nodes]
    peers = peers[evidence.can_loop[peers] & (evidence.known.faults["rate"][peers] == 0)]
    lossy = beside["node"][sides == side]
    chips = graph.chip[ports[np.isin(graph.peer[ports], lossy)]]
    if len(chips) > 1 and chips.min() == chips.max():  # a fault of one chip, in one direction, has no place of its own
        peers = np.intersect1d(peers, graph.peer[ports[graph.chip[ports] == chips[0]]])
    return len(lossy) < (WIDE_MARGIN - 1) * len(peers) or np.isin(peers, lossy).sum() >= LARGE_SHARE * len(peers)
