"""Where to experiment. The screen cannot raise an alert, so a mistake here only costs time or probes.

Each entry (`parts.py`) has a running score in each class: the log of the odds that it has begun to lose the sought
share of its probes, never under 0. A probe that passes lowers it. A lost one raises it for all that it may have died
at, and the less so the more another cause is known or likely to lose there.

Each part of a switch has a second, far slower score, for *faint* loss: a tenth of what is promised.
"""

import math
from typing import NamedTuple

import numpy as np

from hopsight.base.jit import hot, inner
from hopsight.cluster.experiments import AFTER, DAMAGED, DIED, ENTIRE, HOST, PROBES, RUNS, SINGLE, TAIL
from hopsight.localizer.experiments.gear import DECAP, LOUD, first_port
from hopsight.localizer.experiments.parts import (
    EAST_WEST,
    FROM_ABOVE,
    FROM_BELOW,
    HOSTS,
    HOSTS_LARGE,
    MOST_ENTRIES,
    PARTS,
    TO_ABOVE,
    TO_BELOW,
    add_passage,
    add_rack,
    hop_of,
    known_loss,
    link_entry,
)
from hopsight.localizer.experiments.tags import (
    ABOVE,
    BELOW,
    FOLLOW,
    OWN,
    REPLAY,
    ROUTED,
    SENDINGS,
    SURVEY,
    has_large_probes,
    has_long_runs,
    role_of,
    site_of,
)
from hopsight.plan.site import Site
from hopsight.topology.graph import ACROSS, LOWER, NONE, WAYS
from hopsight.topology.routes import MAX_HOPS

SOUGHT_SHARE = 0.55  # chosen: of the promised loss; between it and a bad link's share of its switch's probes
FAINT_SHARE = 0.1  # given: of the promised loss, the least that is looked for
FAINT_DRIFT = 0.05  # derived: DRIFT, for so much less loss
FAINT_PRIOR = 1.0  # chosen: taken off its score, so that one lost probe does not bring seconds of probing
LINK_SHARE = 0.4  # given: a link is due an alert from this share of the promised loss, times its lower end's uplinks
HOP_LOSSES = 4e-6, 1.8e-5  # chosen: the least and most that a probe is taken to lose at each hop of a sound path
RACK_HOP_LOSS = 9e-6  # measured: the least for a probe to a host, which also meets its rack's queues
GAP_LOSS = 5e-5  # chosen: the same between two mirror points, with the losses that a missing copy puts there
STRAY_SHARE = 0.1  # measured: of copies, those that are lost or have not come by the first look
PRIOR = 2.0  # chosen: an entry is as likely faulty as not at a score so far above that which opens a trial
KNOWN_MARGIN = 1.5  # chosen: what is known to be lost may be so many times its estimate
HEADROOM = 4.0  # chosen: a score rises only so far above that which opens a trial, so that it soon falls again
DRIFT = 0.5  # chosen: a second, for what no probe passes
LOSING_S = 0.5  # chosen: over which an entry's losses are counted, to tell a loud fault from a quiet one
RACK_S = 1.5  # chosen: the same for the racks of a pod
NOISY = 4e-4  # chosen: where a rack's unmarked probes lose more for other reasons, marked ones are sent
LEAST_QUEUED, MOST_QUEUED = 1e-4, 5e-4  # derived: about what any rack loses; half of what is due a congestion warning
QUEUED_S = 15.0  # chosen: far longer than a fault takes to open a trial
FAR_END = 1.0  # chosen: a link's score counts so much less at its upper end
PERIOD_S, PERIODS = 0.5, 17  # derived: the promise's 10 s, less the age of evidence and of a published view
LOG_ROWS = 1 << 14

# A lost probe, with the hops at which it may have died. `hops` is 0 if all that is known is its rack.
LOSS = np.dtype(
    [
        ("at", "f8"),
        ("probes", "f4"),
        ("floor", "f4"),  # the share that other causes are known to lose there
        ("nic", "i4"),
        ("prober", "u1"),
        ("traffic", "u1"),
        ("large", "u1"),
        ("is_marked", "?"),
        ("is_steady", "?"),  # the check for `healthy` counts it, and the probes that it was one of
        ("wants_replay", "?"),
        ("is_pinned", "?"),
        ("first", "i1"),
        ("last", "i1"),
        ("outward_hops", "u1"),
        ("hops", "u1"),
        ("path", "i4", MAX_HOPS),
    ],
    align=True,
)


class Screen(NamedTuple):
    """The first five are by entry and class."""

    scores: np.ndarray
    paces: np.ndarray  # the baseline's probes a second that test it
    reported: np.ndarray  # the same, in the reports of this period
    losing: np.ndarray  # probes a second that it seems to lose
    passed: np.ndarray  # by period first, and for the nodes' entries alone: probes that count towards `healthy`
    sought: np.ndarray  # for each entry
    handicaps: np.ndarray  # what is taken off each one's score, since a switch has many links
    racks: np.ndarray  # by rack and class, fading: unmarked probes lost, and sent
    rack_floors: np.ndarray  # by rack and class: what the other racks of its pod lose
    queued: np.ndarray  # by rack and class: what its probes lose to its own queues, once a trial has shown those
    replies: np.ndarray  # the same two for marked replies, between their ToR and the next switch
    reply_floors: np.ndarray
    pod_of: np.ndarray  # for each rack
    sites: np.ndarray  # the highest score at each: by node, sending and class
    log: np.ndarray  # LOSS, in a ring
    logged: np.ndarray  # how many have ever been put there
    entries: np.ndarray  # scratch
    hop_loss: np.ndarray  # one element: what steady loopbacks have lately lost at each hop, while they lost least
    faint: np.ndarray  # as `scores`, for the nodes' entries alone
    faint_sites: np.ndarray  # as `sites`
    opens_at: float  # the score that opens a trial

    @classmethod
    def of(cls, site: Site) -> "Screen":
        graph, classes, own = site.graph, site.classes, site.nodes * PARTS
        racks = len(site.fabric) - site.fabric.first_tor
        widths = np.diff(graph.sides)[np.searchsorted(graph.sides, np.arange(len(graph.peer)), "right") - 1]
        sought = site.promise.loss * np.append(np.full(own, SOUGHT_SHARE), SOUGHT_SHARE * LINK_SHARE * widths)
        scores, paces, reported, losing = np.zeros((4, len(sought), classes), np.float32)
        first_leaves = graph.peer[graph.sides[2 * (site.fabric.first_tor + np.arange(racks))]]
        # False trials then do not grow with the fleet.
        opens_at = math.log(site.scope.fleet_nodes) + 0.3
        return cls(
            scores, paces, reported, losing, np.zeros((PERIODS + 1, own, classes), np.float32), sought,
            np.append(np.zeros(own), np.log(widths)),
            np.zeros((racks, classes, 2)), np.zeros((racks, classes)), np.zeros((racks, classes)),
            np.zeros((racks, classes, 2)), np.zeros((racks, classes)), np.unique(first_leaves, return_inverse=True)[1],
            np.zeros((site.nodes, SENDINGS, classes), np.float32), np.zeros(LOG_ROWS, LOSS), np.zeros(1, np.int64),
            np.zeros(MOST_ENTRIES, np.int64), np.array([np.mean(HOP_LOSSES)]), np.zeros((own, classes), np.float32),
            np.zeros((site.nodes, SENDINGS, classes), np.float32), opens_at,
        )  # fmt: skip


@inner
def score_of(screen, entry, traffic):
    return screen.scores[entry, traffic] - screen.handicaps[entry]


@inner
def _faint_loss(screen):
    return screen.sought[0] * FAINT_SHARE / SOUGHT_SHARE


@inner
def _likely_faint_loss(screen, entry, traffic):
    if entry >= len(screen.faint):
        return 0.0
    return _faint_loss(screen) / (1 + math.exp(screen.opens_at + PRIOR - screen.faint[entry, traffic]))


@inner
def period_of(at):
    return int(at / PERIOD_S) % (PERIODS + 1)


@inner
def _is_noisy(gear, screen, rack, traffic, now):
    tor = gear.nodes[gear.first_tor + rack]
    return now < tor["noisy_until"] or tor["is_slow"] or screen.rack_floors[rack, traffic] > NOISY


@inner
def suspects_of(gear, loss, entries):
    """Fills in the entries that may have lost it. Returns how many, and what is known to be lost there anyway."""
    count, known, turn = 0, 0.0, np.int64(loss["outward_hops"])
    is_routed = loss["nic"] != NONE
    if is_routed and (not loss["is_marked"] or loss["first"] <= turn <= loss["last"] + 1):
        tor = gear.graph.owner[gear.graph.nic_port[loss["nic"]]]
        is_large = loss["large"] != 0 and loss["first"] < turn + (not loss["is_marked"])
        count, mate = add_rack(gear, tor, loss["nic"], is_large, entries, 0), gear.graph.bond_mate[loss["nic"]]
        known = gear.links[gear.graph.nic_port[loss["nic"]]]["loss"]
        known += 0.0 if loss["is_marked"] else gear.nodes[tor]["loss"]
        if mate != loss["nic"]:  # it, or its reply, may have crossed the bond's other ToR
            partner = gear.graph.owner[gear.graph.nic_port[mate]]
            count = add_rack(gear, partner, mate, is_large, entries, count)
            known += 0.0 if loss["is_marked"] else gear.nodes[partner]["loss"]
    if is_routed and not loss["is_marked"]:
        return count, known
    for hop in range(loss["first"], loss["last"] + 1):
        node = hop_of(gear, loss, hop)
        behind = HOST if is_routed and hop == turn else hop_of(gear, loss, hop - 1)
        ahead = HOST if is_routed and hop == turn - 1 else hop_of(gear, loss, hop + 1)
        if node < gear.switches and (behind != NONE or ahead != NONE):
            count = add_passage(gear, behind, node, ahead, loss["large"] != 0, entries, count)
        known += known_loss(gear, behind if hop >= 0 else NONE, node, loss["is_pinned"], loss["at"])
        if hop == loss["last"] and node == NONE and behind >= 0:
            known += gear.nodes[behind]["loss_above"]
    if is_routed and loss["first"] == turn:  # the other racks of its pod show what its reply met above
        return count, gear.nodes[loss["path"][turn]]["loss"] + gear.links[gear.graph.nic_port[loss["nic"]]]["loss"]
    # What is lost further on seems lost here if its copies are missing.
    for hop in range(loss["last"] + 1, turn - 1 if is_routed else loss["hops"] + 1):
        beyond = known_loss(gear, hop_of(gear, loss, hop - 1), hop_of(gear, loss, hop), loss["is_pinned"], loss["at"])
        known += beyond * STRAY_SHARE ** (hop - loss["last"])
    return count, known


@inner
def _raise(gear, screen, loss, usual, weight):
    entries, traffic = screen.entries, loss["traffic"]
    count, known = suspects_of(gear, loss, entries)
    loss["floor"] += known
    if loss["floor"] > LOUD:
        # It is not held against those entries. So the probes that got through the same way cannot count for them.
        survivors = loss["probes"] * loss["is_steady"] * max(1 / loss["floor"] - 1, 0)
        for entry in entries[:count]:
            if entry < screen.passed.shape[1]:
                screen.passed[period_of(loss["at"]), entry, traffic] -= survivors
        return False
    if loss["is_marked"] and known > screen.sought[0] / 2:  # a trial's controls can tell more than the screen
        return True
    likely = likely_faint = highest = 0.0
    for entry in entries[:count]:
        likely += _likely_loss(screen, entry, traffic)
        likely_faint += _likely_faint_loss(screen, entry, traffic)
        highest = max(highest, score_of(screen, entry, traffic))
    for entry in entries[:count]:
        own, floor = _likely_loss(screen, entry, traffic), usual + KNOWN_MARGIN * loss["floor"]
        gain = math.log1p(screen.sought[entry] / (floor + likely - own))
        screen.losing[entry, traffic] += loss["probes"] * loss["is_steady"] * own / (floor + likely) / LOSING_S
        screen.scores[entry, traffic] = min(
            screen.scores[entry, traffic] + weight * gain, screen.opens_at + HEADROOM + screen.handicaps[entry]
        )
        if entry < len(screen.faint):
            others = floor + likely - own + likely_faint - _likely_faint_loss(screen, entry, traffic)
            faint = screen.faint[entry, traffic] + min(weight, 1) * math.log1p(_faint_loss(screen) / others)
            screen.faint[entry, traffic] = min(faint, screen.opens_at + FAINT_PRIOR + 1)
    loss["wants_replay"] = loss["is_pinned"] and not loss["is_marked"] and highest < 1 and loss["floor"] < usual
    return True


@inner
def _likely_loss(screen, entry, traffic):
    rate = max(screen.sought[entry], screen.losing[entry, traffic] / (screen.paces[entry, traffic] + 500))
    against = math.exp(screen.opens_at + PRIOR - score_of(screen, entry, traffic))
    return rate / (1 + against) * (screen.scores[entry, traffic] > 0)


@hot
def add_losses(gear, screen, rows, is_marked, slot_of, now):
    """`slot_of` is that of the tables. Marked probes say more of a rack that has a trial, so its unmarked ones wait."""
    for row in rows:
        loss, role = screen.log[screen.logged[0] % LOG_ROWS], role_of(row["arm"])
        loss["at"], loss["probes"], loss["floor"], loss["is_marked"] = now, row["probes"], 0, is_marked
        loss["nic"], loss["prober"], loss["traffic"] = row["nic"], row["prober"], row["traffic"]
        loss["large"], loss["outward_hops"], loss["hops"] = row["large"], row["outward_hops"], row["hops"]
        loss["is_pinned"], loss["is_steady"] = row["nic"] == NONE, not has_long_runs(row["arm"])
        loss["first"], loss["last"], usual, weight = -1, row["hops"], screen.hop_loss[0] * row["hops"], 1.0
        for hop in range(MAX_HOPS):
            loss["path"][hop] = row["path"][hop]
        if role == FOLLOW or role == REPLAY or row["shape"] == TAIL:  # noqa: SIM109
            continue
        if is_marked:
            loss["first"], loss["last"] = row["last"] >> 1, row["limit"] >> 1
            hops = loss["last"] - loss["first"]
            if role == SURVEY and row["nic"] != NONE and loss["first"] == row["outward_hops"] - 1:
                continue  # the checks of a blocked link count even what is sent to hosts that are off
            usual = GAP_LOSS + screen.hop_loss[0] * hops
            is_by_host = row["nic"] != NONE and row["limit"] == 2 * row["outward_hops"]
            if is_by_host and gear.nodes[row["path"][row["outward_hops"]]]["is_slow"]:
                continue
            weight = 0.0 if is_by_host else 2.0 if row["shape"] == ENTIRE or row["shape"] == DAMAGED else 1.0
            if hops > 1 and row["shape"] != DAMAGED:  # on a stem, or where a mirror is dark
                weight = 0.0
                if not loss["is_steady"]:
                    continue
            if row["nic"] != NONE and row["last"] == 2 * row["outward_hops"]:
                rack = row["path"][row["outward_hops"]] - gear.first_tor
                screen.replies[rack, row["traffic"], 0] += 1
                loss["floor"] = screen.reply_floors[rack, row["traffic"]]
            elif row["nic"] != NONE and row["last"] == 2 * row["outward_hops"] - 2 and row["shape"] != SINGLE:
                loss["floor"] = screen.queued[row["path"][row["outward_hops"]] - gear.first_tor, row["traffic"]]
        elif row["nic"] != NONE:
            tor = gear.graph.owner[gear.graph.nic_port[row["nic"]]]
            rack, traffic = tor - gear.first_tor, row["traffic"]
            screen.racks[rack, traffic, 0] += row["probes"]
            if _is_noisy(gear, screen, rack, traffic, now):
                continue
            usual, weight = (
                2 * gear.levels * max(screen.hop_loss[0], RACK_HOP_LOSS),
                1.0 * (slot_of[tor, ROUTED, traffic] == NONE),
            )
            by_prober = gear.nodes[gear.switches + row["prober"]]["loss"]
            loss["floor"] = max(
                screen.rack_floors[rack, traffic] - usual, screen.queued[rack, traffic] - usual, by_prober
            )
        screen.logged[0] += _raise(gear, screen, loss, usual, weight)


@inner
def _lower(screen, count, traffic, every, probes, trials, now):
    """`every` probe passed those entries. They count as so many `probes` in a score, and `trials` for `healthy`."""
    for entry in screen.entries[:count]:
        screen.scores[entry, traffic] = max(screen.scores[entry, traffic] - screen.sought[entry] * probes, 0)
        if entry < screen.passed.shape[1]:
            screen.passed[period_of(now), entry, traffic] += trials
            screen.faint[entry, traffic] = max(screen.faint[entry, traffic] - _faint_loss(screen) * every, 0)


@hot
def add_passages(gear, screen, passages, now):
    """A run counts for little more than one probe, since an outage takes it whole."""
    for row in passages:
        tag, after = row["arm"], row["counts"][AFTER]
        is_large, is_to_host = has_large_probes(tag), row["ahead"] == HOST
        if row["node"] == NONE or role_of(tag) == REPLAY or (row["behind"] == NONE and row["ahead"] == NONE):
            continue
        count = add_passage(gear, row["behind"], row["node"], row["ahead"], is_large, screen.entries, 0)
        if row["nic"] != NONE and row["node"] >= gear.first_tor and not after[DIED]:
            count = add_rack(gear, row["node"], row["nic"], is_large, screen.entries, count)
        if row["behind"] == HOST:
            screen.replies[row["rack"], site_of(tag)[2], 1] += after[PROBES]
        legs = 2 if row["rack"] != NONE else 1
        probes = min(after[PROBES], 8 * after[RUNS]) / legs
        tests_all = is_large and not has_long_runs(tag) and (row["rack"] == NONE or is_to_host)
        if is_to_host and gear.nodes[row["node"]]["is_mute"]:
            tests_all = False
        _lower(
            screen,
            count,
            site_of(tag)[2],
            after[PROBES] / legs,
            probes,
            max(after[RUNS] - after[DIED], 0) * tests_all,
            now,
        )


@hot
def add_tallies(gear, screen, tallies, now):
    for row in tallies:
        count, is_large, traffic = 0, has_large_probes(row["arm"]), site_of(row["arm"])[2]
        if row["rack"] == NONE and not row["answered"] and row["unanswered"] > 8 and role_of(row["arm"]) == OWN:
            entry = site_of(row["arm"])[0] * PARTS + (EAST_WEST if site_of(row["arm"])[1] == BELOW else FROM_ABOVE)
            screen.scores[entry, traffic] += 1  # a prober that no loopback returns to calls none lost
        if row["rack"] != NONE:
            screen.racks[row["rack"], traffic, 1] += row["telling"]
            if _is_noisy(gear, screen, row["rack"], traffic, now):
                continue
            count = add_rack(gear, gear.first_tor + row["rack"], row["nic"], is_large, screen.entries, 0)
        for hop in range(row["hops"] if row["rack"] == NONE and is_large else 0):
            behind, ahead = hop_of(gear, row, hop - 1), hop_of(gear, row, hop + 1)
            count = add_passage(gear, behind, row["path"][hop], ahead, True, screen.entries, count)
        _lower(screen, count, traffic, row["telling"], row["telling"], row["telling"] * (row["nic"] == NONE), now)
        if row["rack"] != NONE and row["nic"] == NONE:
            _spread(gear, screen, gear.first_tor + row["rack"], LOWER, traffic, row["telling"])


@inner
def _spread(gear, screen, node, side, traffic, probes):
    first, end = first_port(gear, node, side), first_port(gear, node, side + 1)
    for port in range(first, end):
        entry = link_entry(gear, port)
        fall = screen.sought[entry] * probes / (end - first)
        screen.scores[entry, traffic] = max(screen.scores[entry, traffic] - fall, 0)


@hot
def add_baseline(gear, screen, loopbacks, first_rack, racks, now):
    """A report's counts are up to half a second old. So they set the pace at which scores fall, and do not lower them
    at once: they may be from before a fault began."""
    classes, passed = screen.scores.shape[1], screen.passed[period_of(now)]
    for row in loopbacks:
        rest, is_large = divmod(np.int64(row["key"]), 2)
        rest, traffic = divmod(rest, classes)
        node, way = divmod(rest, WAYS)
        gear.policers[DECAP, node]["counted"] += row["probes"]
        for part in (FROM_ABOVE + (way >> 1), TO_ABOVE + (way & 1), EAST_WEST):
            if is_large and (part != EAST_WEST or way == ACROSS):
                passed[node * PARTS + part, traffic] += row["probes"]
                screen.reported[node * PARTS + part, traffic] += row["probes"]
    for at in range(len(racks)):
        rack = first_rack + at
        base = (gear.first_tor + rack) * PARTS
        for traffic in range(classes):
            every, large = racks[at, traffic, 0] + racks[at, traffic, 1], racks[at, traffic, 1]
            screen.racks[rack, traffic, 1] += every
            if not _is_noisy(gear, screen, rack, traffic, now):
                passed[base + HOSTS_LARGE, traffic] += large
                screen.reported[base + HOSTS_LARGE, traffic] += large
                screen.reported[base + HOSTS, traffic] += every


@hot
def begin_period(gear, screen, now):
    """Paces are averaged over about two periods."""
    screen.passed[period_of(now)] = 0
    for entry in range(screen.passed.shape[1]):
        for traffic in range(screen.scores.shape[1]):
            screen.paces[entry, traffic] = (
                screen.paces[entry, traffic] + screen.reported[entry, traffic] / PERIOD_S
            ) / 2
            screen.reported[entry, traffic] = 0
    for node in range(gear.switches):
        decap = gear.policers[DECAP, node]
        decap["steady"], decap["counted"] = (decap["steady"] + decap["counted"] / PERIOD_S) / 2, 0
        for side in range(1 + (node >= gear.first_tor)):
            first, end = first_port(gear, node, side), first_port(gear, node, side + 1)
            part = node * PARTS + (HOSTS if side == LOWER else FROM_ABOVE)
            for port in range(first, end):
                for traffic in range(screen.scores.shape[1]):
                    screen.paces[link_entry(gear, port), traffic] = screen.paces[part, traffic] / (end - first)


@hot
def take_back(gear, screen, since):
    """Call it when more is known to lose probes. The losses since then that this explains no longer count."""
    for number in range(screen.logged[0] - 1, max(screen.logged[0] - LOG_ROWS, 0) - 1, -1):
        loss = screen.log[number % LOG_ROWS]
        if loss["at"] < since:
            return
        if loss["floor"] > LOUD:
            continue
        count, known = suspects_of(gear, loss, screen.entries)
        if known > 2 * loss["floor"] + GAP_LOSS:
            loss["floor"], loss["wants_replay"] = known, False
            for entry in screen.entries[:count]:
                screen.scores[entry, loss["traffic"]] *= 0.5 * (known < LOUD)
                screen.losing[entry, loss["traffic"]] = 0
                if entry < len(screen.faint):
                    screen.faint[entry, loss["traffic"]] *= 0.5 * (known < LOUD)


@inner
def _excuse(gear, screen, tor, traffic):
    """What its unmarked probes have just lost has another cause."""
    screen.scores[tor * PARTS + HOSTS, traffic] = screen.scores[tor * PARTS + HOSTS_LARGE, traffic] = 0
    screen.faint[tor * PARTS + HOSTS, traffic] = screen.faint[tor * PARTS + HOSTS_LARGE, traffic] = 0
    for port in range(first_port(gear, tor, LOWER), first_port(gear, tor, LOWER + 1)):
        screen.scores[link_entry(gear, port), traffic] = 0


@inner
def _sum_up_pods(screen, racks, floors, traffic, kept, pods):
    """A rack's control is the other racks of its pod, whose probes take the same ways; less the worst of those. None
    counts for much more than the pod's last `floors`, since several may have troubles of their own."""
    pods[:] = 0
    for rack in range(len(racks)):
        counts, pod = racks[rack, traffic], pods[screen.pod_of[rack]]
        counts[0], counts[1] = counts[0] * kept, counts[1] * kept
        lost = min(counts[0], 2 + 1.5 * floors[rack, traffic] * counts[1])
        pod[0], pod[1] = pod[0] + lost, pod[1] + counts[1]
        if lost > pod[2]:
            pod[2], pod[3] = lost, counts[1]
    for pod in pods:
        pod[0] = (pod[0] - pod[2]) / (pod[1] - pod[3] + 2000)


@inner
def _measure_racks(gear, screen, seconds, pods):
    kept = math.exp(-seconds / RACK_S)
    for traffic in range(screen.scores.shape[1]):
        _sum_up_pods(screen, screen.replies, screen.reply_floors, traffic, kept, pods)
        for rack in range(len(screen.racks)):
            screen.reply_floors[rack, traffic] = pods[screen.pod_of[rack], 0]
        _sum_up_pods(screen, screen.racks, screen.rack_floors, traffic, kept, pods)
        for rack in range(len(screen.racks)):
            floor = max(pods[screen.pod_of[rack], 0], gear.nodes[gear.first_tor + rack]["loss_above"])
            if floor > NOISY >= screen.rack_floors[rack, traffic]:
                _excuse(gear, screen, gear.first_tor + rack, traffic)
            screen.rack_floors[rack, traffic] = floor
            if screen.queued[rack, traffic]:
                _follow_queues(screen, rack, traffic, seconds)


@inner
def _follow_queues(screen, rack, traffic, seconds):
    """Slowly, and only so far, so that a fault stands out from them."""
    queued = screen.queued[rack, traffic]
    queued += (screen.racks[rack, traffic, 0] / (screen.racks[rack, traffic, 1] + 1) - queued) * seconds / QUEUED_S
    screen.queued[rack, traffic] = min(queued, MOST_QUEUED) * (queued > LEAST_QUEUED)


@hot
def put_down_to_queues(gear, screen, tor, traffic):
    """A trial has shown that this is what the rack's unmarked probes lose to. From now on only more counts."""
    screen.queued[tor - gear.first_tor, traffic] = MOST_QUEUED
    _excuse(gear, screen, tor, traffic)


@inner
def _sending_of(gear, node, is_below):
    return ABOVE if not is_below else ROUTED if node >= gear.first_tor else BELOW


@inner
def _advance_faint(gear, screen, seconds):
    screen.faint_sites[:] = 0
    for entry in range(len(screen.faint)):
        for traffic in range(screen.faint.shape[1]):
            if screen.faint[entry, traffic] <= 0:
                continue
            fall = seconds * (_faint_loss(screen) * screen.paces[entry, traffic] + FAINT_DRIFT)
            score = screen.faint[entry, traffic] = max(screen.faint[entry, traffic] - fall, 0)
            node, part = divmod(entry, PARTS)
            site = node, _sending_of(gear, node, part == FROM_BELOW or part >= TO_BELOW), traffic
            screen.faint_sites[site] = max(screen.faint_sites[site], score - FAINT_PRIOR)


@hot
def advance(gear, screen, pods, seconds):
    """Lowers the scores by the baseline's pace, and works out `sites`. `pods` is scratch, with four for each pod."""
    scores, kept, own = screen.scores, math.exp(-seconds / LOSING_S), len(gear.nodes) * PARTS
    _measure_racks(gear, screen, seconds, pods)
    _advance_faint(gear, screen, seconds)
    screen.sites[:] = 0
    for node in gear.nodes:
        node["suspicion"] = 0
    for entry in range(len(scores)):
        for traffic in range(scores.shape[1]):
            if scores[entry, traffic] <= 0:
                continue
            score = max(
                scores[entry, traffic] - seconds * (screen.sought[entry] * screen.paces[entry, traffic] + DRIFT), 0
            )
            scores[entry, traffic] = score
            screen.losing[entry, traffic] *= kept * (score > 0)
            score -= screen.handicaps[entry]
            if entry < own:
                node, part = divmod(entry, PARTS)
                is_below = part == FROM_BELOW or part >= TO_BELOW
                gear.nodes[node]["suspicion"] = max(gear.nodes[node]["suspicion"], score)
            else:
                node, upper = np.int64(gear.graph.owner[entry - own]), gear.graph.peer[entry - own]
                is_below = upper >= len(gear.nodes)
                if not is_below:
                    screen.sites[upper, BELOW, traffic] = max(screen.sites[upper, BELOW, traffic], score - FAR_END)
            sending = _sending_of(gear, node, is_below)
            screen.sites[node, sending, traffic] = max(screen.sites[node, sending, traffic], score)
