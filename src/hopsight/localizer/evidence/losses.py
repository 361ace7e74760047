"""Where each lost probe may have been lost, and how fast those places were being probed just then."""

import numpy as np

from hopsight.base.jit import inner, kernel, signed
from hopsight.cluster import messages
from hopsight.cluster.messages import CORRUPTED, DEAD_FLOW, LARGE, SILENT_HOST, SLOW_HOST, TAIL, UNMARKED, cell_of
from hopsight.localizer.evidence.mirrors import ANY_COPY, chance_missing
from hopsight.localizer.evidence.places import ENTERING, LEAVING, SLOTS, place_of
from hopsight.localizer.tuning import LEAST_EVENTS, LOSSY_MIRROR, WIDE_MARGIN
from hopsight.topology.fabric import mirrors_egress
from hopsight.topology.graph import LOWER, NONE, UPPER, port_towards
from hopsight.topology.routes import MAX_HOPS, is_pinned_at, ports_of_hop, way_of_hop

# How a hop may have lost a probe: after copying it, with its copy, or by the host below it.
SHOWN, EATEN, HOST = range(3)
NEAR_HOPS = 6  # from the last copy on. A loss that may well lie beyond them says nothing of where it was
NEGLIGIBLE = 1e-4  # as a weight
ANY_SIZE = SLOTS  # one more slot in `probed`: the whole switch, for small probes too

# `weights` is the chance that the copies would be as they were, had the probe been lost here.
HOP = np.dtype([("node", "i4"), ("way", "i2"), ("cell", "i2"), ("ports", "i4", 2), ("weights", "f4", 3)])
_HOP_BYTES = np.dtype((np.void, HOP.itemsize))  # NumPy copies a record field by field
# A row's `path` begins and ends at its prober, and its last copy is from hop `seen_at`. `beyond` is the weight of all
# later hops. `explained` is the rate of known causes.
_FIELDS: list[tuple] = [
    ("loss", messages.LOSS),
    ("at", "f8"),
    ("sent_by", "f8"),
    ("beyond", "f4"),
    ("explained", "f4"),
    ("is_deniable", "i4"),  # a shut link may have lost it, so it is evidence only for the switch's rivals
    ("is_on_dead_link", "i4"),  # routed probes die there too, so it was no policer's
    ("choices", "i4"),  # where no copy shows the next hop, the links that it may have taken and that are not shut
    ("hops", "i4"),
    ("seen_at", "i4"),
    ("path", HOP, MAX_HOPS + 2),
]
# `probed` is by hop from the last copy, slot, whether pinned, and unit. It is most of a row; only weighing needs it.
# Both are aligned, or NumPy would copy a whole log's column before it searched that.
ROW = np.dtype([*_FIELDS, ("probed", "f4", (NEAR_HOPS, SLOTS + 1, 2, 2))], align=True)
SHORT_ROW = np.dtype([*_FIELDS, ("padding", "i4")], align=True)  # without that, Numba takes a ROW for one of these


class LossLog:
    """The latest rows. Each has a number, which stays the same as older ones go."""

    def __init__(self, most: int, dtype: np.dtype = ROW) -> None:
        self._rows, self.first, self.end = np.zeros(most, dtype), 0, 0
        self._bytes = _bytes(self._rows)

    def add(self, rows: np.ndarray) -> int:
        """Returns the number of the first. Of more than half the room, the rest are not kept."""
        if not len(rows):
            return self.end
        rows, filled, half = rows[: len(self._rows) // 2], self.end - self.first, len(self._rows) // 2
        if filled + len(rows) > len(self._rows):
            self._bytes[: half // 2] = self._bytes[filled - half // 2 : filled]
            self.first, filled = self.end - half // 2, half // 2
        self._bytes[filled : filled + len(rows)] = _bytes(rows)
        self.end += len(rows)
        return self.end - len(rows)

    def since(self, number: int) -> np.ndarray:
        return self._rows[max(number - self.first, 0) : self.end - self.first]

    def after(self, at: float) -> np.ndarray:
        """The rows that were logged at that time or later."""
        return logged_after(self.since(0), at)


def logged_after(rows: np.ndarray, at: float) -> np.ndarray:
    return rows[np.searchsorted(rows["at"], at) :]


def hops_at(rows: np.ndarray, numbers: np.ndarray | int) -> np.ndarray:
    """One HOP of each row's path. A number beyond its end gives the prober."""
    hops = rows["path"].view(_HOP_BYTES)[np.arange(len(rows)), np.minimum(numbers, rows["hops"] - 1)]
    return np.frombuffer(hops, HOP)


def last_hops(rows: np.ndarray) -> np.ndarray:
    """The hop that made each row's last copy."""
    return hops_at(rows, rows["seen_at"])


def next_hops(rows: np.ndarray) -> np.ndarray:
    """The hop after each row's last copy. Its node is NONE if nothing showed which switch that was."""
    return hops_at(rows, rows["seen_at"] + 1)


def _bytes(rows: np.ndarray) -> np.ndarray:
    """The rows as bytes, which NumPy copies many times faster than records."""
    return rows.view(np.uint8).reshape(len(rows), rows.itemsize)


def take(rows: np.ndarray, which: np.ndarray) -> np.ndarray:
    """`rows[which]`, many times faster."""
    return rows.compress(which) if np.asarray(which).dtype == bool else rows.take(which)


def shortened(rows: np.ndarray, which: np.ndarray) -> np.ndarray:
    """`rows[which]`, as SHORT_ROW."""
    return np.frombuffer(_bytes(rows)[which, : SHORT_ROW.itemsize], SHORT_ROW)


@inner
def near_hops(row):
    return range(row["seen_at"], min(row["seen_at"] + NEAR_HOPS, row["hops"]))


@inner
def weight_of(hop):
    """The chance of the loss's copies, had the hop's switch lost it."""
    return max(hop["weights"][SHOWN], hop["weights"][EATEN])


@inner
def heaviest(hop):
    """The chance of the loss's copies, had the hop's switch or its host lost it."""
    return max(weight_of(hop), hop["weights"][HOST])


@inner
def place_at(places, hop, slot):
    return place_of(places, signed(hop["node"]), signed(hop["way"]), signed(hop["ports"][slot & 1]), slot)


@inner
def is_placed(row):
    """Whether a probe's copies say where it was lost."""
    return not row["loss"]["flags"] & UNMARKED or row["loss"]["flags"] & DEAD_FLOW != 0


@inner
def _weigh_hops(egress, shares, shares_then, row):
    """Fills in each hop's `weights`. Some chips make their egress copy before the drop, so it clears only a ToR."""
    loss, chance = row["loss"], 1.0
    hops, outward, last, limit = signed(loss["hops"]), signed(loss["outward_hops"]), loss["last"], loss["limit"]
    is_whole = not loss["flags"] & CORRUPTED
    row["path"][0]["weights"][SHOWN] = last < 0 and is_whole
    for h in range(max(last >> 1, 0), hops):
        hop, is_last_hop = row["path"][h + 1], loss["nic"] >= 0 and h == outward - 1
        has_waited = is_last_hop and not loss["flags"] & SILENT_HOST
        weights, own = hop["weights"], (shares_then if has_waited else shares)[hop["node"], hop["cell"] & LARGE]
        is_named = hop["node"] != NONE and is_whole  # a damaged probe may have been copied with its damage unseen
        if last < 2 * h <= limit:
            is_from_host = loss["nic"] >= 0 and h == outward  # that would look just like the host's own loss
            weights[EATEN] = chance * (is_whole and not is_from_host)
            chance *= chance_missing(own, loss, 2 * h) if is_named else 1.0
        if 2 * h < limit:
            weights[SHOWN] = chance * (last <= 2 * h or not is_last_hop)
            if is_named and last <= 2 * h and mirrors_egress(egress[hop["node"]], h, outward, hops):
                chance *= chance_missing(own, loss, 2 * h + 1)
        weights[HOST] = chance * (is_last_hop and is_whole and 2 * outward <= limit)
        if is_last_hop and loss["flags"] & (SLOW_HOST | TAIL) and last < 2 * outward:
            return  # its host is by far likelier than anything beyond
    row["path"][hops + 1]["weights"][EATEN] = chance * (limit == 2 * hops and is_whole)  # a prober makes no copy


@inner
def has_many_left(loss):
    """Whether many other probes of the loss's run went on by the same way."""
    return loss["arrived"] > signed(loss["together"]) + 2 * LEAST_EVENTS


@inner
def _fill_in_path(graph, shares, loss):
    """Names each hop that no copy showed, if only one switch joins the hops on either side of it. But if that one's
    mirror works and has no copy of the rest of a long run, they went by a switch that is not listed."""
    path = loss["path"]
    for h in range(1, loss["hops"] - 1):
        lower, upper = (path[h + 1], path[h - 1]) if h < loss["hops"] >> 1 else (path[h - 1], path[h + 1])
        if path[h] != NONE or min(lower, upper) == NONE:
            continue
        ways, between = 0, NONE
        for port in range(graph.sides[2 * lower + UPPER], graph.sides[2 * lower + UPPER + 1]):
            if port_towards(graph, graph.peer[port], UPPER, upper) != NONE:
                ways, between = ways + 1, graph.peer[port]
        is_passed_by = (
            h == (loss["last"] >> 1) + 1 and has_many_left(loss) and shares[between, 0, ANY_COPY] < LOSSY_MIRROR
        )
        path[h] = between if ways == 1 and not is_passed_by else NONE


@inner
def _worst_mirror(graph, shares, node, side, loss, point):
    """The chance of no copy at that point, at the neighbour on that side which is likeliest to miss it."""
    worst = 0.0
    for port in range(graph.sides[2 * node + side], graph.sides[2 * node + side + 1]):
        worst = max(worst, chance_missing(shares[graph.peer[port], 0], loss, point))
    return worst


@inner
def _unseen_on_way_home(graph, shares, row):
    """The chance that a reply passed its near hops without a copy, for those that nothing named. Where a run is short
    or is sprayed, that is all of them."""
    loss, path, chance = row["loss"], row["path"], 1.0
    for at in range(signed(loss["outward_hops"]) + 2, min(row["seen_at"] + NEAR_HOPS, row["hops"] - 1)):
        if path[at]["node"] != NONE:
            continue
        point, behind, before = 2 * at - 2, signed(path[at - 1]["node"]), signed(path[at - 2]["node"])
        if behind != NONE:
            chance *= _worst_mirror(graph, shares, behind, UPPER, loss, point)
        elif at == row["hops"] - 2:
            chance *= _worst_mirror(graph, shares, signed(path[at + 1]["node"]), LOWER, loss, point)
        elif before != NONE:
            worst = 0.0
            for port in range(graph.sides[2 * before + UPPER], graph.sides[2 * before + UPPER + 1]):
                worst = max(worst, _worst_mirror(graph, shares, signed(graph.peer[port]), UPPER, loss, point))
            chance *= worst
    return chance


@kernel
def observe(graph, egress, shares, shares_then, losses, at, sent_by, are_policed):
    """A row for each loss. `shares` are the mirrors'; `shares_then` are as when these probes were sent. Unless some
    mirrors `are_policed`, the last copies of a run go missing by chance, and say nothing of the others."""
    rows = np.zeros(len(losses), ROW)
    for number, row in enumerate(rows):
        row["loss"], loss = losses[number], row["loss"]
        hops, outward, nic = signed(loss["hops"]), signed(loss["outward_hops"]), signed(loss["nic"])
        prober = len(egress) + signed(loss["prober"])
        row["at"], row["sent_by"], row["hops"], row["seen_at"] = at, sent_by, hops + 2, (loss["last"] >> 1) + 1
        for point in range(0 if are_policed else 2 * hops):
            loss["missed"][point] *= loss["due"][point] > 0
        _fill_in_path(graph, shares, loss)
        for h in range(-1, hops + 1):
            hop, node = row["path"][h + 1], signed(loss["path"][h]) if 0 <= h < hops else prober
            way = way_of_hop(graph, loss["path"], outward, hops, h)
            hop["node"], hop["way"] = node, way
            is_large = loss["large"] != 0 and (h < outward or nic < 0)
            hop["cell"] = cell_of(signed(loss["traffic"]), is_pinned_at(nic, h, hops), is_large)
            ports = ports_of_hop(graph, loss["path"], outward, hops, h, node, way, prober, nic)
            hop["ports"][ENTERING], hop["ports"][LEAVING] = ports
        _weigh_hops(egress, shares, shares_then, row)
        for hop in row["path"][row["seen_at"] + NEAR_HOPS : row["hops"]]:
            row["beyond"] = max(row["beyond"], weight_of(hop))
        if (
            nic >= 0
            and NEGLIGIBLE / WIDE_MARGIN**2 < row["beyond"] < 1
            and not loss["flags"] & (UNMARKED | SILENT_HOST)
        ):
            row["beyond"] *= _unseen_on_way_home(graph, shares, row)
    return rows


@inner
def layer_ahead(places, behind):
    """The place by which a probe enters the next hop, whichever switch that is."""
    return places.of_layer[behind["node"], behind["way"] & 1, 1] if behind["node"] != NONE else NONE
