"""The faults that have been proved, and how much of each new loss they explain."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from hopsight.base.bundles import Bundle
from hopsight.base.jit import hot, inner, kernel, signed
from hopsight.cluster.messages import PINNED, SORTS
from hopsight.localizer.evidence.link_counts import State
from hopsight.localizer.evidence.links import Links
from hopsight.localizer.evidence.losses import SHOWN, is_placed, place_at, weight_of
from hopsight.localizer.evidence.places import BY_ALL, BY_PORT, BY_SIDE, BY_WAY, ENTERING, LEAVING, SIDE, WAY, Places
from hopsight.plan.site import Site
from hopsight.topology.graph import LOWER, NONE, UPPER, width

ANY = -1
UNPINNED = SORTS  # in a fault's `sort`: it spares loopbacks, which all take the same member of a bundle
MOST_OTHERS = 7  # chosen: of a switch's further bad links, so many explain losses too
# What a fault may be like. It acts at a `place` of its `node`, which is the one in that `slot` of any hop that it hits,
# and is its `port`'s if it has one. `mode` is SHOWN or EATEN. It hits the cells of its `traffic` that have all the bits
# of its `sort`. `pattern` is as in inference/patterns.py. The rest is its fit to a trial's losses;
# `clustering` is how many times likelier a probe is to be lost if another of its run was.
FAULT = np.dtype(
    [(name, "i8") for name in ("node", "place", "slot", "port", "mode", "traffic", "sort", "pattern")]
    + [(name, "f8") for name in ("rate", "events", "probed", "odds", "precise", "clustering")]
)


@dataclass(frozen=True, eq=False)
class Known(Bundle):
    places: Places
    links: np.ndarray  # links.LINK
    faults: np.ndarray  # FAULT, for each node; its rate is 0 if it has none
    others: np.ndarray  # FAULT, by node: its further bad links, up to the first whose rate is 0
    beside: np.ndarray  # for each node and side, the mean rate of its neighbours' faults
    missing: np.ndarray  # `Mirrors.shares`
    is_bypassed: np.ndarray  # as in `Links`
    is_nearly_dead: np.ndarray  # for each node: see nearly_dead.py
    can_loop: np.ndarray  # for each node: whether loopbacks can get to it and back

    @classmethod
    def of(cls, site: Site, places: Places, links: Links, missing: np.ndarray) -> "Known":
        faults, beside = np.zeros(site.nodes, FAULT), np.zeros((site.nodes, 2))
        others = np.zeros((site.nodes, MOST_OTHERS), FAULT)
        is_nearly_dead, can_loop = np.zeros(site.nodes, bool), np.ones(site.nodes, bool)
        return cls(places, links.table, faults, others, beside, missing, links.is_bypassed, is_nearly_dead, can_loop)

    def set(self, node: int, fault: np.void | None, others: Sequence[np.void] = ()) -> None:
        _set(self, int(node), np.array([_NO_FAULT if fault is None else fault, *others[:MOST_OTHERS]], FAULT))


_NO_FAULT = np.zeros(1, FAULT)[0]


@kernel
def _set(known, node, faults):
    graph, change = known.places.graph, faults[0]["rate"] - known.faults[node]["rate"]
    known.faults[node], none = faults[0], np.zeros(1, FAULT)
    for each in range(MOST_OTHERS):
        known.others[node, each] = faults[each + 1] if each + 1 < len(faults) else none[0]
    for side in (UPPER, LOWER):
        for peer in graph.peer[graph.sides[2 * node + side] : graph.sides[2 * node + side + 1]]:
            if peer < len(known.faults):
                share = change / width(graph, signed(peer), 1 - side)
                known.beside[peer, 1 - side] = max(known.beside[peer, 1 - side] + share, 0.0)


def new_fault(node: int, **fields: Any) -> np.void:
    """A fault of that node, of every port and class unless the fields say otherwise."""
    return changed(np.zeros(1, FAULT)[0], **{"node": node, "port": NONE, "traffic": ANY} | fields)


def changed(fault: np.void, **fields: Any) -> np.void:
    """A copy of the fault, with those fields."""
    copy: np.void = np.array([fault])[0]
    for name, value in fields.items():
        copy[name] = value
    return copy


def on_port(places: Places, fault: np.void, port: int, stage: int, **fields: Any) -> np.void:
    """The same fault, of only the probes that enter, or leave, by that port."""
    return changed(fault, slot=BY_PORT + stage, port=port, place=places.of_port[port, 0] + stage, **fields)


def on_side(places: Places, fault: np.void, side: int, stage: int, **fields: Any) -> np.void:
    """The same fault, of the probes that enter, or leave, by any port on that side of its switch."""
    place = places.first[fault["node"]] + SIDE + 2 * stage + side
    return changed(fault, slot=BY_SIDE + stage, port=NONE, place=place, **fields)


def on_way(places: Places, fault: np.void, way: int, **fields: Any) -> np.void:
    """The same fault, of the probes that take that way through its switch."""
    return changed(fault, slot=BY_WAY, port=NONE, place=places.first[fault["node"]] + WAY + way, **fields)


def on_whole(places: Places, fault: np.void, **fields: Any) -> np.void:
    """The same fault, of all the probes that cross its switch."""
    return changed(fault, slot=BY_ALL, port=NONE, place=places.first[fault["node"]], **fields)


def cells_hit(places: Places, fault: np.void, routed: bool = True, pinned: bool = True) -> np.ndarray:
    """For each cell: whether the fault takes such probes, and they are of those kinds."""
    is_so = are_hit(fault, places.total.shape[1])
    return np.asarray(is_so if routed and pinned else is_so & np.where(np.arange(len(is_so)) & PINNED, pinned, routed))


def link_stage(fault: np.void) -> int:
    """The stage at which the fault leaves the same copies as one at the far end of a link would."""
    return LEAVING if fault["mode"] == SHOWN else ENTERING


@inner
def is_hit(fault, cell):
    sort = cell % SORTS + UNPINNED * (cell & PINNED == 0)
    return not ANY != fault["traffic"] != cell // SORTS and sort & fault["sort"] == fault["sort"]


@kernel
def are_hit(fault, cells):
    """`is_hit`, for each of so many cells."""
    is_so = np.empty(cells, np.bool_)
    for cell in range(cells):
        is_so[cell] = is_hit(fault, cell)
    return is_so


@inner
def acts_at(places, fault, hop):
    is_there = hop["node"] == fault["node"] and is_hit(fault, hop["cell"])
    return is_there and place_at(places, hop, fault["slot"]) == fault["place"]


@inner
def known_rate(known, row, but):
    """The rate at which known faults, but for that node's, would lose such a probe and leave such copies."""
    rate, has_copies = 0.0, is_placed(row)
    for at in range(row["seen_at"] if has_copies else 0, row["hops"]):
        hop = row["path"][at]
        if hop["node"] != NONE and hop["node"] != but and known.faults[hop["node"]]["rate"]:
            fault = known.faults[hop["node"]]
            weight = hop["weights"][fault["mode"]] if has_copies else 1.0
            rate += weight * fault["rate"] * acts_at(known.places, fault, hop)
            for each in range(MOST_OTHERS):
                other = known.others[hop["node"], each]
                if not other["rate"]:
                    break
                weight = hop["weights"][other["mode"]] if has_copies else 1.0
                rate += weight * other["rate"] * acts_at(known.places, other, hop)
    return rate


@inner
def unnamed_rate(known, row):
    """A guess at `known_rate` for hops that no copy showed. Of a placed loss only the first such hop counts. If it is
    not next to the last copy, the probe got to it as often as the copies between go missing."""
    rate = 0.0
    for at in range(row["seen_at"] + 1 if is_placed(row) else 1, row["hops"] - 1):
        behind, hop, ahead = row["path"][at - 1], row["path"][at], row["path"][at + 1]
        if hop["node"] == NONE and behind["node"] != NONE:
            rate += known.beside[behind["node"], behind["way"] & 1]
            if is_placed(row):
                return rate * (1.0 if at - 1 == row["seen_at"] else weight_of(hop))
        elif hop["node"] == NONE and ahead["node"] != NONE and not is_placed(row):
            rate += known.beside[ahead["node"], ahead["way"] >> 1]
    return rate


@inner
def explained_by(known, row):
    """The rate at which all that is known would lose such a probe. A blocked link explains all that is pinned to it."""
    rate = known_rate(known, row, NONE)
    if is_placed(row) and row["loss"]["nic"] >= 0 and row["seen_at"] < row["loss"]["outward_hops"] - 1:
        rate += unnamed_rate(known, row)  # on its way to a rack, and well short of it
    for at in range(row["hops"] - 1 if row["loss"]["nic"] < 0 else 0):
        hop = row["path"][at]
        if at >= row["seen_at"] and hop["weights"][SHOWN] > 0.5 and hop["cell"] & PINNED:
            rate += known.links[hop["ports"][LEAVING]]["state"] >= State.blocked
    return min(rate, 1.0)


@hot
def explain(known, rows):
    """Raises each row's `explained` to what is known now."""
    for row in rows:
        row["explained"] = min(max(row["explained"], explained_by(known, row)), 1.0)
