"""Every other cause that could have lost a supposed fault's probes, and how well it would predict each loss nearby.

A cause that has had n losses predicts the next with n times the share of its recent probes that this one was. So it
does not matter when it began, or whether it comes and goes; and the more a cause is probed without loss, the worse
it fits.
"""

import numpy as np

from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import LARGE, PINNED
from hopsight.localizer.evidence.known import UNPINNED, is_hit
from hopsight.localizer.evidence.losses import (
    ANY_SIZE,
    EATEN,
    HOST,
    NEAR_HOPS,
    NEGLIGIBLE,
    SHOWN,
    heaviest,
    layer_ahead,
    near_hops,
    place_at,
    weight_of,
)
from hopsight.localizer.evidence.places import (
    BY_ALL,
    BY_CHIP,
    BY_LAYER,
    BY_PORT,
    BY_SIDE,
    ENTERING,
    LEAVING,
    SLOTS,
)
from hopsight.localizer.inference.patterns import ANY_FAULT, ANYTHING, FLOWS, POLICER, QUEUE, RANDOM, unit_of
from hopsight.localizer.tuning import FAULT_COST, KNOWN_MARGIN, RARE_COST
from hopsight.topology.graph import NONE, UPPER, width

# A cause's key is its place times KINDS, plus SHOWN, EATEN or HOST, or one of these.
FULL_QUEUE, DECAP_POLICER, SOME_LINK = range(3, KINDS := 6)  # the last is one of a side's links, at its far end
# One cause's chance of one row, for each loss that it has had. It also has those of its `parent`: where no copy
# showed a hop, that stands for all the switches or links that it could have been.
ENTRY = np.dtype([("key", "i8"), ("parent", "i8"), ("row", "i8"), ("node", "i8"), ("chance", "f8"), ("cost", "f8")])
MOST_ENTRIES = 2 * SLOTS + 8  # for one hop
DIGIT_BITS, NUMBER_BITS = 11, 30


@inner
def probed_at(row, at, slot, fault):
    """How much the row's place in that slot had lately been probed, in the fault's units and sorts."""
    routed, pinned = row["probed"][at - row["seen_at"], slot, 0], row["probed"][at - row["seen_at"], slot, 1]
    own = 1.0 if row["loss"]["arrived"] < 2 else 0.1  # the lost probe's, in case it was not counted
    probed = pinned[unit_of(fault["pattern"], True)] * (fault["sort"] & UNPINNED == 0)
    probed += routed[unit_of(fault["pattern"], False)] * (fault["sort"] & PINNED == 0)
    return max(probed, own)


@inner
def is_on_link(graph, fault):
    """Whether the switch at the other end of its port could have left the same copies."""
    has_far_end = fault["port"] != NONE and graph.far_port[fault["port"]] != NONE
    return has_far_end and (fault["mode"] == EATEN) != (fault["slot"] & 1 == LEAVING)


@inner
def _put(entries, filled, place, kind, parent, number, node, chance, cost):
    if place == NONE or chance <= 0:
        return filled
    entry = entries[filled]
    entry["key"], entry["parent"], entry["row"] = place * KINDS + kind, parent, number
    entry["node"], entry["chance"], entry["cost"] = node, chance, cost
    return filled + 1


@inner
def _put_faults(places, fault, row, number, at, chances, entries, filled):
    """Adds the faults that could have had the row at that hop; the suspect's only against a queue. Its link's far end
    is no rival, since an alert on either end names the link. Another switch is not held to any pattern of loss. But
    its link to the suspect is held to the suspect's: a fault on each link would otherwise win by what chance does to
    runs, which is more than a switch with two links can make up. Its queues and policers are rivals of their own."""
    hop, behind, graph = row["path"][at], row["path"][at - 1], places.graph
    far_port = graph.far_port[fault["port"]] if is_on_link(graph, fault) else NONE
    for slot in range(SLOTS):
        stage, is_port, place = (slot & 1) * (slot >= BY_SIDE), slot >> 1 == BY_PORT >> 1, place_at(places, hop, slot)
        is_own = hop["node"] == fault["node"] and (slot >= BY_LAYER or fault["pattern"] != QUEUE)
        if is_own or (is_port and hop["ports"][stage] == far_port):
            continue
        cost, parent = FAULT_COST + RARE_COST * (slot >= BY_CHIP), NONE
        if at > row["seen_at"] and behind["node"] != NONE and stage == ENTERING and slot < BY_LAYER:
            link, layer = place_at(places, behind, BY_SIDE + LEAVING), layer_ahead(places, behind)
            parent = link * KINDS + SOME_LINK if is_port else layer * KINDS + EATEN
        pattern = ANY_FAULT if hop["node"] == fault["node"] else ANYTHING
        if is_port and hop["ports"][stage] != NONE and graph.peer[hop["ports"][stage]] == fault["node"]:
            if row["is_deniable"] and is_hit(fault, hop["cell"]):
                continue  # the suspect may not claim it, though on this link it could have lost it just as well
            pattern = (
                fault["pattern"] if fault["pattern"] in (RANDOM, FLOWS) and is_hit(fault, hop["cell"]) else pattern
            )
        share = chances[pattern] / probed_at(row, at, slot, fault)
        for mode in (SHOWN, EATEN):
            weight = hop["weights"][mode] * (hop["weights"][mode] > NEGLIGIBLE)
            node = NONE if slot >= BY_LAYER else signed(hop["node"])
            filled = _put(
                entries, filled, place, mode, parent if mode == EATEN else NONE, number, node, weight * share, cost
            )
    return filled


@inner
def _put_sound_gear(places, fault, row, number, at, chances, entries, filled):
    """Adds the hosts, full queues and policers of IP-in-IP that could have had the row at that hop."""
    hop, node, cost = row["path"][at], signed(row["path"][at]["node"]), FAULT_COST - RARE_COST
    shown = hop["weights"][SHOWN] * (hop["weights"][SHOWN] > NEGLIGIBLE and places.graph.level[node] >= 0)
    for slot in (BY_SIDE + LEAVING, BY_PORT + LEAVING):
        place, probed = place_at(places, hop, slot), probed_at(row, at, slot, fault)
        extra = RARE_COST / 2 * (slot > BY_PORT)
        by_host = hop["weights"][HOST] * chances[ANYTHING] / probed
        filled = _put(entries, filled, place, HOST, NONE, number, node, by_host, cost + extra)
        by_queue = shown * chances[QUEUE] / probed * (fault["pattern"] != QUEUE or node != fault["node"])
        filled = _put(entries, filled, place, FULL_QUEUE, NONE, number, node, by_queue, cost + extra)
    # A policer meets a run first as it comes from above, and may leave nothing of it for its later visits.
    probed, unit = row["probed"][at - row["seen_at"], :, 1], unit_of(fault["pattern"], True)
    of_any_size = max(probed[ANY_SIZE, unit] / (probed[BY_ALL, unit] + 1e-9), 1.0) if fault["sort"] & LARGE else 1.0
    for slot in (BY_ALL, BY_SIDE + ENTERING):
        if row["loss"]["nic"] < 0 and not row["is_on_dead_link"] and (slot == BY_ALL or hop["way"] >> 1 == UPPER):
            by_policer = shown * chances[POLICER] / max(probed[slot, unit] * of_any_size, 0.1)
            filled = _put(
                entries, filled, place_at(places, hop, slot), DECAP_POLICER, NONE, number, node, by_policer, cost
            )
    return filled


@inner
def _put_unnamed(places, fault, row, number, at, chances, entries, filled):
    """Adds the layer and the links that could have had the row at a hop that no copy showed."""
    behind, weight = row["path"][at - 1], weight_of(row["path"][at]) * chances[ANYTHING]
    if behind["node"] == NONE or weight < NEGLIGIBLE**2:
        return filled
    by_layer, cost = weight / probed_at(row, at, BY_LAYER, fault), FAULT_COST + RARE_COST
    filled = _put(entries, filled, layer_ahead(places, behind), EATEN, NONE, number, NONE, by_layer, cost)
    is_lead_link = is_on_link(places.graph, fault) and behind["node"] == fault["node"] and fault["slot"] & 1 == LEAVING
    by_link = weight / probed_at(row, at - 1, BY_PORT + LEAVING, fault)
    if behind["node"] == fault["node"] and fault["slot"] < BY_CHIP:  # one link can lose no more than it carries
        links = signed(row["choices"])  # which are counted only at the last copy
        if at - 1 > row["seen_at"] and fault["mode"] == EATEN:
            links = signed(width(places.graph, signed(behind["node"]), signed(behind["way"]) & 1))
        by_link /= max(fault["rate"] * links / KNOWN_MARGIN, 1.0)
    side = place_at(places, behind, BY_SIDE + LEAVING) if heaviest(behind) >= NEGLIGIBLE and not is_lead_link else NONE
    return _put(entries, filled, side, SOME_LINK, NONE, number, NONE, by_link, cost)


@kernel
def list_rivals(places, fault, rows, chances):
    """The ENTRY of each rival for each row, in order of key. `chances` has each row's for each pattern."""
    entries = np.empty(len(rows) * NEAR_HOPS * MOST_ENTRIES, ENTRY)
    return _by_key(_with_inherited(entries[: _put_all(places, fault, rows, chances, entries)], rows))


@hot
def _put_all(places, fault, rows, chances, entries):
    filled = 0
    for number, row in enumerate(rows):
        for at in near_hops(row):
            if row["path"][at]["node"] == NONE:
                filled = _put_unnamed(places, fault, row, number, at, chances[number], entries, filled)
            elif heaviest(row["path"][at]) > NEGLIGIBLE:
                filled = _put_faults(places, fault, row, number, at, chances[number], entries, filled)
                filled = _put_sound_gear(places, fault, row, number, at, chances[number], entries, filled)
    return filled


@kernel
def _by_key(entries):
    """The entries sorted by key. It is a radix sort, since NumPy's would take longer than making them."""
    order, spare, most = np.empty(len(entries), np.int64), np.empty(len(entries), np.int64), 0
    for number, entry in enumerate(entries):  # each key, with its entry's number below it
        order[number], most = entry["key"] << NUMBER_BITS | number, max(most, entry["key"])
    shift, mask = NUMBER_BITS, (1 << DIGIT_BITS) - 1
    while most >> shift - NUMBER_BITS:
        starts = np.zeros(1 + (1 << DIGIT_BITS), np.int64)
        for each in order:
            starts[1 + (each >> shift & mask)] += 1
        starts = np.cumsum(starts)
        for each in order:
            digit = each >> shift & mask
            spare[starts[digit]], starts[digit] = each, starts[digit] + 1
        order, spare, shift = spare, order, shift + DIGIT_BITS
    in_order = np.empty_like(entries)
    for at, each in enumerate(order):
        in_order[at] = entries[each & (1 << NUMBER_BITS) - 1]
    return in_order


@kernel
def _with_inherited(entries, rows):
    is_unnamed = np.array([_has_unnamed_next(rows[number]) for number in range(len(rows))])
    if not is_unnamed.any():
        return entries
    unnamed = entries[(entries["node"] == NONE) & is_unnamed[entries["row"]]]
    heirs, more = {signed(NONE)}, [(0, 0)][:0]
    for at in range(len(entries) if len(unnamed) else 0):
        if entries[at]["parent"] != NONE and entries[at]["key"] not in heirs:
            heirs.add(entries[at]["key"])
            more += [(at, other) for other in range(len(unnamed)) if unnamed[other]["key"] == entries[at]["parent"]]
    added = np.empty(len(more), ENTRY)
    for number, (at, other) in enumerate(more):
        added[number] = entries[at]
        added[number]["row"], added[number]["chance"] = unnamed[other]["row"], unnamed[other]["chance"]
    return np.concatenate((entries, added)) if more else entries


@inner
def _has_unnamed_next(row):
    return row["seen_at"] + 1 < row["hops"] and row["path"][row["seen_at"] + 1]["node"] == NONE
