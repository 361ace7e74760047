"""Whether losses are placed at the suspect, and not on one of its links, at a neighbour or at its hosts."""

import math

import numpy as np

from hopsight.cluster.messages import LARGE, PINNED, SLOW_HOST, SORTS
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import cells_hit, changed, link_stage, new_fault, on_port
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, SHOWN, hops_at, last_hops, logged_after, take
from hopsight.localizer.evidence.members import has_bundle
from hopsight.localizer.evidence.mirrors import ANY_COPY
from hopsight.localizer.evidence.places import BY_CHIP, BY_PORT, BY_SIDE, ENTERING, LEAVING, PROBES
from hopsight.localizer.inference.controls import echoes_at, is_far_end_clear, is_side_clear, lost_at_hosts
from hopsight.localizer.inference.counted_links import is_count_misled
from hopsight.localizer.inference.echoes import may_be_echoes
from hopsight.localizer.inference.elsewhere import rows_elsewhere
from hopsight.localizer.inference.even_uplinks import is_on_every_uplink
from hopsight.localizer.inference.full_size import spares_other_uplinks
from hopsight.localizer.inference.last_uplink import last_uplink, loses_alike_at_hosts, only_looped_uplink
from hopsight.localizer.inference.look_alikes import may_be_hosts
from hopsight.localizer.inference.neighbours import (
    beside_far_end,
    do_top_switches_lose_alike,
    has_twins,
    odds_of_unlike_shares,
)
from hopsight.localizer.inference.one_link import spares_other_ways
from hopsight.localizer.inference.other_tops import spares_other_racks
from hopsight.localizer.inference.own_links import lose_alike
from hopsight.localizer.inference.patterns import RANDOM, unit_of
from hopsight.localizer.inference.policed import may_be_policers
from hopsight.localizer.inference.rivals import is_on_link
from hopsight.localizer.inference.since_onset import controls_since_onset, share_in_view_then
from hopsight.localizer.inference.unlisted import may_have_gone_elsewhere
from hopsight.localizer.inference.weigh import Weighing, floors_of
from hopsight.localizer.tuning import (
    ACTIVE_S,
    ENOUGH,
    KNOWN_MARGIN,
    LARGE_SHARE,
    LEAST_EVENTS,
    LOUD,
    PRECISE_ODDS,
    RECENT_S,
    RIVAL_ODDS,
    SILENT_S,
    SURE,
    TINY_SHARE,
    WIDE_MARGIN,
)
from hopsight.topology.graph import BOUNCE, DOWN, NONE, UP, UPPER, WAYS, ports_of, side_of


def is_placed(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """Which losses neither a host nor one neighbour could have had instead."""
    fault, rows, own = weighing.fault, weighing.rows, weighing.own_hops
    fabric, mirrors, node, logged = evidence.site.fabric, evidence.mirrors, int(fault["node"]), evidence.log.since(0)
    is_so = ~may_be_hosts(weighing)
    if (by_host := is_so & (own["weights"][:, HOST] > 0)).any():
        is_so[by_host] = _are_beyond_hosts(weighing, own, by_host, logged)[by_host]
    is_so &= ~may_be_echoes(fabric.egress, fabric.partner, mirrors.shares, mirrors.measured_at, node, rows, logged)
    beside = hops_at(rows, weighing.hops + (-1 if fault["mode"] == EATEN else 1))
    is_shared = (beside["weights"][:, :HOST].max(axis=1) > 0.5) & (beside["node"] != node)
    if is_on_link.py_func(evidence.site.graph, fault) and is_shared.any():
        return np.asarray(is_so & _are_not_far_ends(evidence, weighing, is_shared, now))
    if fault["port"] != NONE:  # what vanished on a dead link says nothing of the port at the switch's other side
        is_so &= ~(is_shared & (rows["is_on_dead_link"] > 0))
    is_so &= _are_not_one_neighbours(evidence, weighing, beside, is_shared, now)
    return np.asarray(is_so & _are_not_further_on(evidence, weighing, beside, is_shared, now))


def _are_not_far_ends(evidence: Evidence, weighing: Weighing, is_shared: np.ndarray, now: float) -> np.ndarray | bool:
    """Which losses of a fault on one link are not those of a wider fault at its far end. `is_shared` marks the ones
    whose copies would be the same."""
    fault, rows, known, events = weighing.fault, weighing.rows, evidence.known, weighing.sure_events.astype(float)
    # Most may have been dropped inside the switch, before its egress copy. But if the far end eats them, the few that
    # lack that copy by chance are the surest, so the others count too.
    if all(each @ ~is_shared > WIDE_MARGIN * (each @ is_shared) for each in (events, weighing.own_events)):
        return ~is_shared
    if is_count_misled(evidence, weighing):
        return False
    is_shadowed = weighing.sighting and not weighing.sighting.is_routed  # over the far end's other links too
    if is_shadowed and not has_bundle(evidence.site, int(evidence.site.graph.peer[fault["port"]])):
        return True
    is_tor = bool(fault["node"] >= evidence.site.fabric.first_tor)
    shared = events * is_shared * controls_since_onset(weighing, events * is_shared > 0)
    # Links to other switches with a proved fault accuse the far end, so it may also be cleared by the rest alone.
    for hidden_from in (max(LOUD, WIDE_MARGIN * fault["rate"]), fault["rate"] / WIDE_MARGIN):
        share, in_view = _other_links_in_view(evidence, fault, rows["at"][0], now, hidden_from)
        if share < 1 and now - np.median(rows["at"]) > 2 * RECENT_S:  # the share is of the last moments' probes
            share = min(share, share_in_view_then(evidence, weighing, in_view))
        in_sight = share * shared
        if is_far_end_clear(known, fault, rows, weighing.hops, in_sight, in_view, is_tor):
            # Counts of probes fade slowly, so the other links may seem spared by probes whose losses are older.
            older = _losses_just_before(evidence, fault, rows["at"][0], now, hidden_from)
            if len(older) < ENOUGH / WIDE_MARGIN or is_far_end_clear(
                known, fault, rows, weighing.hops, math.e * in_sight, older, is_tor
            ):
                return True
    return False


def _losses_just_before(evidence: Evidence, fault: np.void, since: float, now: float, hidden_from: float) -> np.ndarray:
    """The losses of the round before those that `_other_links_in_view` gives, dated as if they were of that time."""
    logged = _other_links_in_view(evidence, fault, since - RECENT_S, now, hidden_from)[1]
    older = take(logged, np.flatnonzero(logged["at"] < since - RECENT_S)).copy()
    older["at"] = since
    return older


def _are_not_one_neighbours(
    evidence: Evidence, weighing: Weighing, beside: np.ndarray, is_shared: np.ndarray, now: float
) -> np.ndarray | bool:
    """Which losses were not all one neighbour's. Those between the switch and the known hop `beside` count against a
    whole switch only if they lie on several of its links, or if a control clears their one link."""
    events, at_prober = weighing.own_events, beside["node"] >= len(evidence.site.fabric)
    is_spread = _lie_on_several_links(evidence, weighing, beside, is_shared & (beside["node"] != NONE))
    if is_spread and events @ at_prober > events.sum() / 2:
        is_spread = not do_top_switches_lose_alike(evidence, weighing.fault, now)
    if is_spread:
        return True
    is_so = ~is_shared | (beside["node"] == NONE) | _is_told_by_its_port(evidence, weighing)
    if (on_one := weighing.sure_events.astype(float) * ~is_so).any():
        is_so |= _are_inside(evidence, weighing, on_one) | _is_on_both_sides(evidence, weighing, on_one)
        if at_prober.any() and (is_so & (on_one > 0)).any() and spares_other_racks(evidence, weighing, now):
            return np.asarray(is_so)
    # If most of them may be one prober's own, so may the rest, with a copy missing.
    return np.asarray(is_so & ~(at_prober & (events @ (at_prober & is_shared) > events @ (at_prober & ~is_shared))))


def _is_told_by_its_port(evidence: Evidence, weighing: Weighing) -> np.ndarray | bool:
    """For each loss: whether the fault is on a port, and the probes for other ports clear the link on the switch's
    other side. They do not clear a bundle, since those for one neighbour may be all that take its bad member."""
    graph, port = evidence.site.graph, int(weighing.fault["port"])
    if port == NONE or graph.far_port[port] == NONE:
        return port != NONE
    links = weighing.own_hops["ports"][:, link_stage(weighing.fault)]
    bundles = np.unique(links[(links != NONE) & (links != port) & evidence.places.is_bundle[links]]).tolist()
    return ~np.isin(
        links, [it for it in bundles if has_twins(graph, it) and has_bundle(evidence.site, graph.owner[it])]
    )


def _lie_on_several_links(evidence: Evidence, weighing: Weighing, beside: np.ndarray, on_link: np.ndarray) -> bool:
    """Whether the losses that are `on_link` have so many neighbours that no one or two faults there explain them."""
    fault, rows, known = weighing.fault, weighing.rows, evidence.known
    # Policers cut runs on every link, and a share of those would make one neighbour's random loss seem spread.
    least = SURE * (may_be_policers(evidence, rows) & (fault["pattern"] == RANDOM))
    # A loss that is as likely another's shows nothing: that neighbour may lose as much on all its links.
    likelier = rows["loss"]["events"] * (2 * weighing.shares - 1).clip(0) * (weighing.shares > least)
    # Nor does one that another switch's louder fault may have had. Its rate is counted KNOWN_MARGIN times here.
    likelier *= floors_of(known, int(fault["node"]), rows) - rows["beyond"] < KNOWN_MARGIN**2 * fault["rate"]
    by_neighbour = np.sort(np.bincount(beside["node"] + 1, likelier * on_link, 3)[1:])
    is_spread = bool(by_neighbour[:-1].sum() > max(LEAST_EVENTS / 2, by_neighbour[-1] / WIDE_MARGIN))
    if fault["slot"] >= BY_CHIP:  # a chip's few links may be probed very unevenly
        return is_spread or bool(fault["slot"] < BY_PORT and fault["rate"] > LOUD and lose_alike(known, weighing))
    step, has_third = -1 if fault["mode"] == EATEN else 1, np.count_nonzero(by_neighbour > LEAST_EVENTS) > 2
    if not is_spread or not _spares_few_links(evidence, weighing.own_hops[on_link], beside[on_link], step):
        return False
    if has_third:  # which would take a third fault
        return True
    ports = weighing.own_hops["ports"][:, link_stage(fault)]
    main_ports = np.flatnonzero(np.bincount(ports + 1, likelier * on_link, 2)[1:] > LEAST_EVENTS / 2).tolist()
    if len(main_ports) == 2 and _is_one_the_far_ends(evidence, weighing, main_ports):
        return False
    return _are_far_ends_probed(evidence, weighing, weighing.sure_events * on_link, step)


def _is_one_the_far_ends(evidence: Evidence, weighing: Weighing, ports: list[int]) -> bool:
    """Whether one of two links loses no more than its far end's other links do, while the second's far end is clean.
    A weighing gives the suspect a share of the first's quiet losses, which is then no sign of a fault on both."""
    graph, fault, times = evidence.site.graph, weighing.fault, weighing.rows["at"]
    if fault["rate"] > LOUD or graph.peer[ports].max() >= len(evidence.site.fabric):
        return False
    logged, links = evidence.log.after(times[0]), evidence.links.table
    counts = (beside_far_end(graph, links, fault, port, logged, float(times[-1]), 0.0)[:3] for port in ports)
    (_, if_alike, stray), (here, expected, there) = sorted(counts, key=lambda each: each[2] / (each[1] + 1))
    if not here or there < max(LEAST_EVENTS, expected / WIDE_MARGIN) or stray > 1 + TINY_SHARE * if_alike:
        return False
    return bool(there > expected or odds_of_unlike_shares(here, expected, there) < PRECISE_ODDS)


def _are_not_further_on(
    evidence: Evidence, weighing: Weighing, beside: np.ndarray, is_shared: np.ndarray, now: float
) -> np.ndarray:
    """Which losses were not an unknown next hop's. Such a routed probe counts only if every switch that could have come
    next is cleared, and the topology is not lacking one."""
    fault, rows, own, known = weighing.fault, weighing.rows, weighing.own_hops, evidence.known
    graph, node, events = evidence.site.graph, int(fault["node"]), weighing.sure_events.astype(float)
    is_so, is_unnamed = np.ones(len(rows), bool), beside["node"] == NONE
    for side in {*(own["way"][is_unnamed] & 1).tolist()}:
        on_side = own["way"] & 1 == side
        if len(those := np.flatnonzero(on_side & is_unnamed & is_shared)):
            # A fault beyond its neighbours seems to be here while their mirrors are dark. Those may have mended since.
            peers, since = graph.peer[ports_of(graph, node, side)], rows["at"][those[0]] - RECENT_S
            peers = peers[peers < len(evidence.site.fabric)]
            shares = evidence.mirrors.shares_with_gaps(since, peers[known.beside[peers, side] > LOUD / WIDE_MARGIN])
            is_even = bool(weighing.sighting and weighing.sighting.is_wide)
            is_even = is_even or (side == UPPER and is_on_every_uplink(known, weighing))
            is_so[those] = is_even or _had_controls(evidence, node, side, rows["sent_by"][those])
            lost, logged = events[those] @ is_so[those], evidence.log.after(since)
            is_so[those] &= is_side_clear(known, shares, fault, own[those[-1]], lost, logged, is_even)
        if fault["mode"] == SHOWN:
            those = np.flatnonzero(on_side & is_unnamed)  # some only lack an egress copy
            named, hop = rows["loss"][on_side & ~is_unnamed & is_shared], own[those[-1]]
            is_so[those] &= not may_have_gone_elsewhere(evidence, take(rows, those), named, hop, fault["rate"], now)
    # A fault of the port that they came in by does not show where they were going either.
    going_up = is_shared & (is_unnamed | (fault["port"] != NONE)) & (own["way"] == UP) & (rows["loss"]["nic"] != NONE)
    if fault["mode"] == SHOWN and going_up.any() and _went_to_one(evidence, node, now):
        is_so &= ~going_up
    return is_so


def _had_controls(evidence: Evidence, node: int, side: int, sent_by: np.ndarray) -> np.ndarray:
    """For each of those times, whether the links of that side that now pass loopbacks were passing them then. One that
    has only just begun to is not cleared of what it may have lost before."""
    graph, ports = evidence.site.graph, np.array(ports_of(evidence.site.graph, node, side), np.int64)
    ports = ports[graph.far_port[ports] != NONE]
    links = evidence.links.table[np.array([ports, graph.far_port[ports]])]
    return np.asarray(sent_by > links["blocked_at"][:, (links["deaths"] == 0).all(axis=0)].max(initial=0))


def _are_beyond_hosts(weighing: Weighing, own: np.ndarray, by_host: np.ndarray, logged: np.ndarray) -> np.ndarray:
    """Which of those losses are more than missing copies would make of the hosts' own. What a few stalled hosts
    lose says nothing of the probes for the others, so those are also compared by themselves."""
    fault, losses, since = weighing.fault, weighing.rows["loss"], weighing.rows["at"][0]

    def among(those: np.ndarray, logged: np.ndarray) -> np.ndarray:
        at_hosts, lost = lost_at_hosts(fault, logged, since), (losses["probes"] * weighing.shares)[those].sum()
        is_down = fault["pattern"] != RANDOM and at_hosts > lost  # then no reply vouches for whole runs of copies
        is_more = those.any() and lost > WIDE_MARGIN / 2 * at_hosts * own["weights"][those, HOST].mean()
        return those & bool(is_more and not (is_down and fault["rate"] > LOUD))

    if (found := among(by_host, logged)).any():
        return found
    lately = logged_after(logged, since - RECENT_S)
    nics, tors = lately["loss"]["nic"], hops_at(lately, lately["loss"]["outward_hops"])["node"]
    is_slow = (tors == fault["node"]) & (lately["loss"]["flags"] & SLOW_HOST > 0)
    slow, hit = np.unique(nics[is_slow]), np.unique(losses["nic"][by_host])
    are_few = len(slow) <= max(LEAST_EVENTS / 2, len(np.setdiff1d(hit, slow)) / WIDE_MARGIN)
    if not are_few or len(hit) < LEAST_EVENTS + len(slow):
        return found
    return among(by_host & ~np.isin(losses["nic"], slow), take(lately, ~np.isin(nics, slow)))


def _went_to_one(evidence: Evidence, node: int, now: float) -> bool:
    """Whether the replies that were lately last seen at that switch, as far as their next hop is known, were nearly all
    bound for one neighbour, though routing uses others too. Then so were the rest, unless they are far more. It may eat
    them on a way through it that the loopbacks do not take. Without IP-in-IP no link reads as in use."""
    logged = evidence.log.after(now - ACTIVE_S)
    losses, last = logged["loss"], last_hops(logged)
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
    """The share of the far end's other probes whose losses would show, and those losses. The far end is not cleared by
    a link whose losses are put on a proved fault: its own on that link, or one of the switch there that loses more than
    `hidden_from`. Nor is it accused by those, or by other links that plainly lose too: one, or any number if the loss
    is random and two links remain, since a fault of the far end would spare none. This is the share of the probes on
    its other links that the remaining ones have, and the losses apart from the hidden links'."""
    graph, places, faults = evidence.site.graph, evidence.places, evidence.known.faults
    far_port, theirs = int(graph.far_port[fault["port"]]), faults[graph.peer[fault["port"]]]
    others = np.setdiff1d(ports_of(graph, graph.owner[far_port], side_of(graph, far_port)), far_port)
    logged = evidence.log.after(since - RECENT_S)
    if (is_hidden := faults["rate"][graph.peer[others]] > hidden_from).any():
        left_by = last_hops(logged)["ports"][:, LEAVING]
        ways_out = others if fault["mode"] == EATEN else graph.far_port[others]
        is_hidden &= np.isin(ways_out, left_by)
        if hidden_from < fault["rate"]:  # `controls` leaves out only the losses of heavy faults
            is_hidden &= faults["slot"][graph.peer[others]] < BY_CHIP
            logged = take(logged, ~np.isin(left_by, ways_out[is_hidden]))
    stage = LEAVING if fault["mode"] == EATEN else ENTERING
    if not theirs["rate"] and len(others) > 2 and not graph.chip[others].any():
        is_there = logged["path"]["weights"][..., SHOWN if stage == LEAVING else EATEN] > 0.5
        is_on = ((logged["path"]["ports"][..., stage, None] == others) & is_there[..., None]).any(axis=1)
        lost = logged["loss"]["events"] @ is_on
        is_lossy = lost > ENOUGH / WIDE_MARGIN
        if hidden_from > fault["rate"] or fault["pattern"] != RANDOM or (~(is_lossy | is_hidden)).sum() < 2:
            is_lossy &= (np.arange(len(others)) == lost.argmax()) & ~is_hidden.any()
        for port in others[is_lossy].tolist():
            link = on_port(places, new_fault(graph.owner[port], rate=1), port, stage)
            logged = rows_elsewhere(places, link, logged)
        is_hidden |= is_lossy
    elif theirs["rate"] and theirs["port"] in others and len(others) > 1:
        is_hidden, logged = is_hidden | (others == theirs["port"]), rows_elsewhere(places, theirs, logged)
    if not is_hidden.any():
        return 1.0, logged
    probed = places.rates(places.of_port[others, 0] + stage, now)[:, cells_hit(places, fault), PROBES].sum(axis=1)
    return float(probed[~is_hidden].sum() / (probed.sum() + 1)), logged


def for_neighbours(evidence: Evidence, weighing: Weighing, now: float) -> np.ndarray:
    """The logged losses by which `is_apart` measures the neighbours. One other bad link does not make a link's far end
    a loud neighbour."""
    if is_on_link.py_func(evidence.site.graph, weighing.fault):
        hidden_from = max(LOUD, WIDE_MARGIN * weighing.fault["rate"])
        return _other_links_in_view(evidence, weighing.fault, now - SILENT_S, now, hidden_from)[1]
    return evidence.log.since(0)


def _are_inside(evidence: Evidence, weighing: Weighing, events: np.ndarray) -> np.ndarray:
    """Which of those losses, nearly all on one uplink, are the switch's own because that link spares other probes."""
    fault, rows, own, known = weighing.fault, weighing.rows, weighing.own_hops, evidence.known
    graph, node, ports = evidence.site.graph, int(fault["node"]), own["ports"][:, link_stage(fault)]
    are_so = (events > 0) & np.isin(ports, ports_of(graph, node, UPPER))
    if fault["mode"] == SHOWN:  # a late reply may have passed before loopbacks had measured the next mirror
        are_so &= rows["sent_by"] > evidence.mirrors.measured_since.take(graph.peer[ports], mode="clip")
    if events @ are_so < 2 * LEAST_EVENTS:
        return np.zeros(len(rows), bool)
    port, way = divmod(int(np.bincount((WAYS * ports + own["way"])[are_so], events[are_so]).argmax()), WAYS)
    are_so &= (ports == port) & (own["way"] == way)
    hop, logged = own[are_so][-1], evidence.log.after(rows["at"][are_so][0] - RECENT_S)
    if (first := known.faults[node])["rate"] and NONE != first["port"] != port:  # some came in by that bad link
        logged = rows_elsewhere(evidence.places, first, logged)
    like = changed(fault, traffic=hop["cell"] // SORTS, sort=hop["cell"] & LARGE) if way != BOUNCE else fault
    if not spares_other_ways(known, like, port, way, logged):
        return np.zeros(len(rows), bool)
    if way == BOUNCE:  # the far end may fail at loopbacks alone
        link = changed(fault, port=port, sort=fault["sort"] | PINNED)
        is_clear = is_far_end_clear(known, link, rows, weighing.hops, events, logged, False)
        return np.asarray(are_so & (is_clear and port == only_looped_uplink(known, node)))
    if way == DOWN:  # loopbacks have shrunk, and may pass a link whose MTU is too small
        return np.asarray(are_so & (not spares_other_uplinks(known, fault, own[are_so])))
    # Replies may have been lost further on, and lack the copies between.
    peer, shares = graph.peer[port], evidence.mirrors.shares
    by_known = known.faults["rate"][peer] + known.beside[peer, UPPER] * shares[peer, 0, ANY_COPY]
    is_beyond_echoes = events @ are_so > WIDE_MARGIN * echoes_at(shares, hop, logged)
    return np.asarray(are_so & (is_beyond_echoes and fault["rate"] > WIDE_MARGIN * by_known))


def _is_on_both_sides(evidence: Evidence, weighing: Weighing, events: np.ndarray) -> bool:
    """Whether those losses, on a ToR's last uplink, go with as many at its hosts, and its leaf loses on no other."""
    known, port = evidence.known, last_uplink(evidence.known, weighing.fault)
    if port == NONE or not loses_alike_at_hosts(known, weighing):
        return False
    link = on_port(known.places, weighing.fault, port, LEAVING)
    return bool(is_far_end_clear(known, link, weighing.rows, weighing.hops, events, evidence.log.since(0), False))


def _are_far_ends_probed(evidence: Evidence, weighing: Weighing, events: np.ndarray, step: int) -> bool:
    """Whether both far ends of a quiet loss on two links have been probed on their other links. It could otherwise be
    one link's fault, and a fault of the other's far end that has not yet shown elsewhere."""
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
    """Whether the losses have shown on nearly all the links in use, or are still too few to be expected to."""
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
    if len(np.unique(lossy)) < min(len(lossy), len(peers)) // WIDE_MARGIN:  # those few may each have a fault
        return False
    strays = len(lossy) >= 2 * LEAST_EVENTS * len(peers)  # among so many, one loss on a link shows nothing
    shown = np.count_nonzero((peers[:, None] == lossy).sum(axis=1) > strays)
    return bool(len(lossy) < (WIDE_MARGIN - 1) * len(peers) or shown >= LARGE_SHARE * len(peers))
