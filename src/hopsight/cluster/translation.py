"""Puts a message that is in the numbers of one version of the topology into those of another.

A row that names a switch, a link or a NIC that the other version lacks is left out. So a decider never hears of a loss
that may belong to something that it does not know, and no probe is ordered for something that has gone.
new_hops.py keeps the losses that only passed such a switch.
"""

from dataclasses import replace
from typing import Any

import numpy as np

from hopsight.base.jit import hot, signed
from hopsight.base.records import Coverage, Reason
from hopsight.cluster.messages import (
    SORTS,
    TALLIES,
    Baseline,
    BondShares,
    Boosted,
    Copies,
    Evidence,
    MirrorHealth,
    Orders,
)
from hopsight.cluster.new_hops import losses_in
from hopsight.cluster.shadows import Shadowed
from hopsight.cluster.shared import Shared
from hopsight.plan.rounds import NICS, RACKS, SEGMENT, Avoided, join, pick
from hopsight.topology.graph import NONE, WAYS
from hopsight.topology.renumbering import Renumbering, carry, remaining, renumbered

# Each array of a view has an entry for each switch. For one that its decider lacks that is 0, or else as here.
NOT_YET_WATCHED: dict[str, object] = {"reasons": Reason.not_probed, "floors": 1, "port_floors": 1}
NOT_YET_WATCHED |= {"own_reasons": Reason.not_probed, "link_sightings": b"", "port_sightings": b""}


def translated(message: Any, fleet: Renumbering, cell: Renumbering, classes: int) -> Any:
    """The message in another topology's numbers. `cell` is for the fields that are in the numbers of a cell's small
    fabric. The message itself is not changed."""
    sorts = SORTS * classes
    match message:
        case Copies() if not fleet.keeps_nodes:
            return message._replace(records=_rows(message.records, switch=fleet.nodes))
        case Evidence():
            return message._replace(
                losses=losses_in(fleet, _rows(message.losses, nic=fleet.nics)),
                crossings=_counts(message.crossings, cell, cell.places, WAYS * sorts),
                looped=message.looped if cell.keeps_all else remaining(cell.ports, message.looped),
                tallies=_counts(message.tallies, cell, cell.nodes, TALLIES),
                carried=message.carried if cell.keeps_all else remaining(cell.ports, message.carried),
                uncopied=message.uncopied if cell.keeps_all else remaining(cell.ports, message.uncopied),
            )
        case MirrorHealth() if message.moved or not cell.keeps_nodes:
            copies = np.zeros(np.count_nonzero(cell.target.level >= 0), message.copies.dtype)
            moved = _pairs(message.moved, cell.nics, fleet.nodes)
            return message._replace(copies=carry(cell.switches, message.copies, copies), moved=moved)
        case Baseline() if not cell.keeps_all:
            return _baseline(message, cell, classes)
        case Boosted():
            return message._replace(crossings=_counts(message.crossings, cell, cell.nodes, WAYS * sorts))
        case Orders():
            streams, boosts = segments_in(fleet, message.streams), segments_in(fleet, message.boosts)
            shadows = segments_in(fleet, message.shadows)
            return _with_rules(message._replace(streams=streams, boosts=boosts, shadows=shadows), fleet)
        case Shadowed() if not fleet.keeps_all:
            return message._replace(rows=message.rows[:0])
        case Shared():
            return _shared(message, fleet)
        case BondShares():
            tors = fleet.nodes[message.tors]
            return message._replace(tors=tors[tors != NONE], runs=message.runs[tors != NONE])
    return message


def view_in(view: Coverage, names: list[str], new_names: list[str], topology: int) -> Coverage:
    """A view of the switches `names` as one of `new_names`, which are the same cell's in that other topology."""
    if names == new_names:
        return replace(view, topology=topology)
    number = {name: number for number, name in enumerate(new_names)}
    table, gone = np.array([number.get(name, NONE) for name in names]), set(names).difference(new_names)
    changes: dict[str, Any] = {
        field: carry(table, entries, np.full(len(new_names), NOT_YET_WATCHED.get(field, 0), entries.dtype))
        for field, entries in vars(view).items()
        if isinstance(entries, np.ndarray) and len(entries)
    }
    changes["notices"] = [notice for notice in view.notices if notice.switch not in gone]
    changes["suspects"] = [suspect for suspect in view.suspects if suspect.switch not in gone]
    return replace(view, topology=topology, **changes)


def segments_in(change: Renumbering, segments: np.ndarray) -> np.ndarray:
    segments = join([segments])
    return pick(segments, renumber_segments(change, segments))


def renumber_segments(change: Renumbering, segments: np.ndarray) -> np.ndarray:
    """Renumbers the segments in place. Returns whether the target has what each is for."""
    rows, is_kept = np.frombuffer(bytearray(segments.tobytes()), SEGMENT), np.zeros(len(segments), bool)
    if len(rows):  # a copy, since a loop is compiled anew for rows that lie apart, which would stall a prober
        _renumber_segments(rows, change.nics, change.racks, change.switches, change.ports, is_kept)
        for field in ("first", "span", "via"):
            segments[field] = rows[field]
    return is_kept


@hot
def _renumber_segments(segments, nics, racks, switches, ports, is_kept):
    for number, row in enumerate(segments):
        table = nics if row["kind"] == NICS else racks if row["kind"] == RACKS else switches
        first, last = NONE, NONE
        for item in table[row["first"] : row["first"] + signed(row["span"])]:
            if item != NONE:
                first, last = item if first == NONE else min(first, item), max(last, item)
        row["first"], row["span"], is_kept[number] = first, last - first + 1, first != NONE
        if row["via"] != NONE:
            row["via"] = ports[row["via"]] if 0 <= row["via"] < len(ports) else NONE
            is_kept[number] &= row["via"] != NONE


def with_paths(rows: np.ndarray, **changes: Renumbering) -> np.ndarray:
    """For each keyword, the field of that name has a path of `hops` nodes."""
    for field, change in changes.items():
        if len(rows) and not change.keeps_links:
            paths = np.where(np.arange(rows[field].shape[1]) < rows["hops"][:, None], rows[field], NONE)
            found = renumbered(change.nodes, paths)
            is_known = ((found >= 0) == (paths >= 0)).all(axis=1) & ~change.lacks_a_link_of(paths)
            rows = pick(rows, is_known)
            rows[field] = found[is_known]
    return rows


def _rows(rows: np.ndarray, **tables: np.ndarray) -> np.ndarray:
    """The rows with their fields renumbered, less those that name what is gone. Each keyword is a field, with the table
    for it."""
    for field, table in tables.items() if len(rows) else ():
        found = renumbered(table, rows[field])
        is_known = (found >= 0) == (rows[field] >= 0)
        rows = pick(rows, is_known)
        rows[field] = found[is_known]
    return rows


def _counts(counts: np.ndarray, change: Renumbering, table: np.ndarray, keys: int) -> np.ndarray:
    """The counts with their keys renumbered, less those of what is gone. Each entry of the table has so many `keys` in
    a row."""
    if not len(counts) or change.keeps_all or (change.keeps_nodes and table is change.nodes):
        return counts
    entries = counts["key"] // keys
    found, counts = table.take(entries, mode="clip"), join([counts])
    counts["key"] += (found - entries) * keys
    return pick(counts, found != NONE)


def _listed(table: np.ndarray, numbers: list[int] | tuple[int, ...]) -> list[int]:
    return remaining(table, numbers).tolist() if numbers else []


def _pairs(pairs: list[tuple[int, int]], first: np.ndarray, second: np.ndarray) -> list[tuple[int, int]]:
    return [pair for one, other in pairs if NONE not in (pair := (first.item(one), second.item(other)))]


def _baseline(baseline: Baseline, cell: Renumbering, classes: int) -> Baseline:
    racks = cell.racks[baseline.first_rack :][: len(baseline.racks)]
    known = racks[racks != NONE]
    first, count = (int(known.min()), int(np.ptp(known)) + 1) if len(known) else (0, 0)

    def by_rack(rows: np.ndarray) -> np.ndarray:
        places = np.where(racks == NONE, NONE, racks - first)
        return carry(places, rows, np.zeros((count, *rows.shape[1:]), rows.dtype)) if len(rows) else rows

    return baseline._replace(
        first_rack=first,
        racks=by_rack(baseline.racks),
        hosts=by_rack(baseline.hosts),
        noticing=by_rack(baseline.noticing),
        were_mute=by_rack(baseline.were_mute),
        is_others=~by_rack(~baseline.is_others),
        loopbacks=_counts(baseline.loopbacks, cell, cell.nodes, 2 * WAYS * classes),
        repeated=_counts(baseline.repeated, cell, cell.nodes, WAYS * classes),
        silent_nics=remaining(cell.nics, baseline.silent_nics),
        unheard_nics=remaining(cell.nics, baseline.unheard_nics),
    )


def _with_rules(orders: Orders, change: Renumbering) -> Orders:
    tables = zip((change.ports, change.nodes, change.nodes), orders.avoided, strict=True)
    limits = ((change.racks.item(rack), rate) for rack, rate in orders.limited_racks)
    return orders._replace(
        avoided=Avoided(*(tuple(_listed(table, numbers)) for table, numbers in tables)),
        limited_racks=tuple(limit for limit in limits if limit[0] != NONE),
    )


def _shared(shared: Shared, fleet: Renumbering) -> Shared:
    nodes, faults = fleet.nodes, []
    for fault in shared.faults:
        peers = _listed(fleet.peers, fault.peers)
        if nodes[fault.switch] != NONE and bool(peers) == bool(fault.peers):
            faults.append(fault._replace(switch=nodes.item(fault.switch), peers=peers))
    referrals = [it._replace(switch=nodes.item(it.switch), peer=fleet.peers.item(it.peer)) for it in shared.referrals]
    return shared._replace(
        faults=faults,
        blocked=_pairs(shared.blocked, nodes, nodes),
        spared=_listed(nodes, shared.spared),
        unsound=_listed(nodes, shared.unsound),
        referrals=[referral for referral in referrals if NONE not in (referral.switch, referral.peer)],
        tried=tuple(_listed(nodes, shared.tried)),
    )
