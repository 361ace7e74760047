"""The loops that fill in a fault's table. `table.py` says which probes and losses they are given.

Their `axes` are when the table begins, the length of a moment, and what `_places_of_ports` there works out: the stage,
the switch's ports and the place of each.
"""

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import CORRUPTED, HELD, LARGE, PINNED, SILENT_HOST, SLOW_HOST, SORTS, TAIL
from hopsight.localizer.evidence.flows import MOMENT_S
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.losses import EATEN, HOST, near_hops, weight_of
from hopsight.localizer.evidence.places import BY_CHIP, ENTERING, LEAVING, side_at
from hopsight.localizer.inference.patterns import OUTAGE, QUEUE, RANDOM
from hopsight.localizer.inference.policed import may_be_a_policers, one_fits_a_policer
from hopsight.localizer.tuning import BACKGROUND, GROSS_LOSS, LEAST_EVENTS, LOUD, WIDE_MARGIN
from hopsight.topology.graph import NONE, UP, WAYS

FAR_WORSE = 2.5  # derived: a link that loses less, against the others, cannot raise the rate enough for an update
# Where a probe crossed the switch: at the fault's link or chip, or anywhere if it has neither; the same, but the other
# way; at another link of that link's chip; or at any other port of that side.
HERE, BACK, SAME_CHIP, ELSEWHERE, LEFT_OUT = range(5)
# What is counted. Losses that came together are one of the EVENTS. ONE_WAY are those of them that show in which
# direction they were lost. UNSURE ones are in no other count: the switch may have lost them, or its hosts. BELYING
# are the ONE_WAY, less those that crossed the fault's link or chip BACK and that another switch may have lost.
PROBES, RUNS, LOST, EVENTS, ONE_WAY, UNSURE, BELYING = range(COUNTS := 7)
MOMENT, PLACE, WAY, CLASS, LOOPED, SIZE = range(6)  # the axes of each count
# `neighbour` is the port at whose far end the same copies could have been left. `is_cut`: as a policer cuts a run.
# `may_be_later`: so many copies were going missing that it may have got as far as a host, or its next visit.
ENTRY = np.dtype(
    [
        ("cell", "i8", 6),
        ("sent_by", "f8"),
        ("probes", "f8"),
        ("events", "f8"),
        ("burst", "i8"),
        ("port", "i8"),
        ("neighbour", "i8"),
        ("is_cut", "?"),
        ("may_be_later", "?"),
    ]
)


@inner
def _cell_of(axes, counts, sent_by, port, stage, hop):
    """Where a probe is counted that crossed the switch at that port and stage, on the hop's way and in its cell."""
    since, moment_s, _, ports, place_of = axes
    cell, moment = signed(hop["cell"]), min(max(int((sent_by - since) / moment_s), 0), counts.shape[1] - 1)
    is_looped = int(cell & PINNED > 0)
    place = place_of[stage, is_looped, len(ports) if port == NONE else np.searchsorted(ports, port)]
    return moment, place, signed(hop["way"]), cell // SORTS, is_looped, cell & LARGE


@hot
def count_probes(axes, fault, crossed, is_loud, side, share, counts):
    """The fault's link or chip is on that `side`, and has that `share` of the probes there that have no port."""
    stage = axes[2]
    for row in crossed:
        # A loopback's loss is not logged while its link seems shut, and is put on that link while it is blocked.
        if row["link"] == State.shut.value if is_loud else row["link"] >= State.blocked.value:
            continue
        has_port, in_view = row["port"] != NONE, row["in_view"][fault["mode"]]
        at = _cell_of(axes, counts, row["sent_by"], row["port"], signed(row["stage"]) if has_port else stage, row)
        for count, seen in ((PROBES, row["probes"] * in_view), (RUNS, row["runs"] * in_view)):
            counts[(count, *at)] += seen
            if not has_port and side_at(signed(row["way"]), stage) == side:
                counts[(count, at[MOMENT], HERE, *at[WAY:])] += share * seen


@inner
def _could_lose_at(fault, hop):
    return hop["node"] == fault["node"] and hop["weights"][fault["mode"]] > 0.5


@inner
def _hop_at_switch(fault, row):
    """The first of the row's visits to the switch at which such a fault could have lost it, or NONE."""
    for at in near_hops(row):
        if _could_lose_at(fault, row["path"][at]):
            return at
    return NONE


@inner
def _is_of_its_kind(fault, row, rate, limits):
    """Whether no full queue, policer or fault far louder than that `rate` accounts for the loss."""
    loss = row["loss"]
    if loss["flags"] & (SILENT_HOST | HELD * (fault["pattern"] != QUEUE)) or row["explained"] > WIDE_MARGIN * rate:
        return False
    if fault["pattern"] != RANDOM:
        return True
    is_cut = one_fits_a_policer(loss) and loss["together"] > 1 + (rate > LOUD)  # more than chance takes
    is_policed = rate < GROSS_LOSS / 2 and (is_cut or may_be_a_policers(limits, row))
    return loss["together"] <= LEAST_EVENTS / 2 + WIDE_MARGIN * rate * loss["arrived"] and not is_policed


@kernel
def lost_at_switch(fault, rows, since, tried_since, rate, limits):
    """For each loss of its kind whose copies end just where such a fault anywhere in the switch would end them, the
    number of that hop; otherwise NONE. `limits` are the policers' of IP-in-IP."""
    numbers = np.full(len(rows), NONE)
    for number, row in enumerate(rows):
        at = _hop_at_switch(fault, row)
        is_there = at == row["seen_at"] + (fault["mode"] == EATEN) or row["loss"]["flags"] & CORRUPTED != 0
        if (
            is_there
            and row["sent_by"] >= since
            and row["at"] > tried_since
            and _is_of_its_kind(fault, row, rate, limits)
        ):
            numbers[number] = at
    return numbers


@inner
def _is_sure(graph, axes, fault, row, hop):
    """Whether the loss is the switch's, and not perhaps a host's or on a link that is left out."""
    (_, _, stage, ports, place_of), by_host = axes, hop["weights"][HOST]
    is_so = by_host < 0.5 and not row["loss"]["flags"] & SLOW_HOST
    is_so |= WIDE_MARGIN * by_host < fault["rate"]  # then even hosts that drop all give fewer
    if fault["slot"] < BY_CHIP and hop["ports"][stage] == NONE:  # no copy shows its link
        first_lower = graph.sides[2 * fault["node"] + 1] - ports[0]
        for at in range(len(ports)):
            is_so &= place_of[stage, 0, at] != LEFT_OUT or (at >= first_lower) != side_at(signed(hop["way"]), stage)
    return is_so


@inner
def _shows_its_way(fault, row, at, are_most_damaged, is_below_policed):
    """Whether a loss shows on which way it was lost. A damaged probe that passed the switch twice between two copies
    does not. Nor does a loopback that was to go over the faulty link and straight back, or a reply below a policed
    mirror whose next hop no copy showed, since a fault further up may have taken it."""
    path, visits = row["path"], 0
    for hop in path[: row["hops"]]:
        visits += _could_lose_at(fault, hop)
    # Where most are damaged, only damage shows where it corrupts.
    is_shown = visits == 1 if row["loss"]["flags"] & CORRUPTED else not are_most_damaged
    if is_below_policed:
        is_shown &= path[at]["way"] != UP or path[min(at + 1, row["hops"] - 1)]["node"] != NONE
    for step in range(2 * (fault["slot"] >= BY_CHIP)):
        near = path[min(row["seen_at"] + step, row["hops"] - 2)]
        is_shown &= not (NONE != near["ports"][LEAVING] == near["ports"][ENTERING] and weight_of(near) > 0.5)
    return is_shown


@inner
def _may_be_later(fault, row, at):
    is_so = False
    for other, hop in enumerate(row["path"][: row["hops"]]):
        is_so |= other > at and hop["node"] in (fault["node"], NONE) and hop["weights"][fault["mode"]] > 0.5
        is_so |= hop["weights"][HOST] > row["path"][at]["weights"][HOST] + np.float32(0.5)
    return is_so


@kernel
def count_losses(places, axes, fault, shared, rows, numbers, limits, is_below_policed, counts):
    """Counts each row at the hop of that number, and returns the ENTRY of those that are in LOST. `shared` is the
    fault's `shared_stage`."""
    stage, entries, filled, damaged = axes[2], np.empty(len(rows), ENTRY), 0, 0
    for row in rows:
        damaged += row["loss"]["flags"] & CORRUPTED != 0
    for number, row in enumerate(rows):
        hop, loss, events = row["path"][numbers[number]], row["loss"], row["loss"]["events"]
        at = _cell_of(axes, counts, row["sent_by"], hop["ports"][stage], stage, hop)
        # A loud fault's rows are a sample, and each says what share of those that it stands for were of another kind.
        next_class = (at[CLASS] + 1) % counts.shape[CLASS + 1]
        counts[(UNSURE, *at[:SIZE], 0)] += events * loss["others"][0] if at[SIZE] else 0
        counts[(UNSURE, *at[:CLASS], next_class, *at[LOOPED:])] += events * loss["others"][1]
        if not _is_sure(places.graph, axes, fault, row, hop):
            counts[(UNSURE, *at)] += events
            continue
        is_one_way = _shows_its_way(fault, row, numbers[number], 2 * damaged > len(rows), is_below_policed)
        is_own = hop["ports"][shared] != NONE and row["explained"] < BACKGROUND
        for is_back in range(1 + (at[PLACE] != HERE)):
            own = _cell_of(axes, counts, row["sent_by"], hop["ports"][stage ^ is_back], stage ^ is_back, hop)
            counts[(LOST, *own)] += loss["probes"]
            counts[(EVENTS, *own)] += events
            counts[(ONE_WAY, *own)] += events * is_one_way
            counts[(BELYING, *own)] += events * (is_one_way and (is_own or not is_back))
        if at[PLACE] != LEFT_OUT:
            entry, filled = entries[filled], filled + 1
            for axis, value in enumerate(at):
                entry["cell"][axis] = value
            entry["sent_by"], entry["probes"], entry["events"] = row["sent_by"], loss["probes"], events
            entry["burst"] = row["sent_by"] // MOMENT_S if fault["pattern"] in (OUTAGE, QUEUE) else number
            entry["port"], entry["neighbour"] = hop["ports"][stage], hop["ports"][shared]
            is_cut = one_fits_a_policer(loss) and loss["flags"] & TAIL != 0 and fault["pattern"] == OUTAGE
            entry["is_cut"] = is_cut or may_be_a_policers(limits, row)
            entry["may_be_later"] = _may_be_later(fault, row, numbers[number])
    return entries[:filled]


@kernel
def far_worse_link(places, fault, ports, stage, crossed, rows, numbers, since):
    """The port of a switch with random loss at which the same kinds of probe have since then fared far worse than at
    the rest, or NONE. That neighbour has a fault too, though it may be unproved, or proved only in part."""
    if fault["slot"] >= BY_CHIP or fault["pattern"] != RANDOM:
        return NONE
    by_port, count = np.zeros(len(ports) + 1), 0
    for number, row in enumerate(rows):
        port = row["path"][numbers[number]]["ports"][stage]
        count += row["sent_by"] > since
        by_port[np.searchsorted(ports, port)] += row["loss"]["probes"] * (row["sent_by"] > since and port != NONE)
    worst = ports[by_port[:-1].argmax()]
    if count < LEAST_EVENTS or places.graph.far_port[worst] == NONE:
        return NONE
    lost, probed = np.zeros((2, WAYS * places.total.shape[1], 2))  # by kind, and whether at that port
    for number, row in enumerate(rows):
        hop = row["path"][numbers[number]]
        if row["sent_by"] > since and hop["ports"][stage] != NONE:
            lost[WAYS * hop["cell"] + hop["way"], int(hop["ports"][stage] == worst)] += row["loss"]["probes"]
    for each in crossed:
        if each["sent_by"] > since and each["stage"] == stage and each["port"] != NONE:
            probed[WAYS * signed(each["cell"]) + signed(each["way"]), int(each["port"] == worst)] += each["probes"]
    there = expected = rest = 0.0
    for kind in range(len(lost)):
        rest += lost[kind, 0]
        if probed[kind, 0] > 0:
            there += lost[kind, 1]
            expected += probed[kind, 1] * (lost[kind, 0] / max(probed[kind, 0], 1))
    return worst if rest >= 2 * LEAST_EVENTS and there > FAR_WORSE * (expected + LEAST_EVENTS) else NONE
