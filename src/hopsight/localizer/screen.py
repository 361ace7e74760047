"""Watches every switch with all probes, marked or not: which to follow up, and how low each one's loss is known to be.

Each switch has a cell for each way through it, class and size. A cell runs a sequential test for a fault that may
begin at any moment (Shiryaev-Roberts): each loss on a path through it raises its odds, and each probe lowers them.
A second test for each way looks for quiet loss. While a switch is being followed up, only marked probes count for it.
"""

import math

import numpy as np

from hopsight.jit import hot, signed
from hopsight.localizer.observations import EATEN, HOST, INSIDE
from hopsight.localizer.tuning import BOUND_S, CLEARED_ODDS, MOST_ODDS, QUIET_SECONDS, SCREENED_SHARE
from hopsight.messages import CONGESTED, DEAD_FLOW, UNMARKED
from hopsight.site import Site
from hopsight.topology.graph import NONE, WAYS

LOUDER, QUIETER = 0, 1  # the two tests
STUCK_S = (5.0, 60.0)  # odds that no probe moves fade at this rate
RECENT_S, PATH_MEMORY_S, MARKS_MEMORY_S = 1.5, 20.0, 4.0

# `odds` is 1 at the threshold. `gain` and `probes` have come since the last pass, on top of the steady `rate`.
# For the bound on its loss, `lost` of `of` are unexplained. `recent` is the rate of all its probes.
CELL = np.dtype(
    [*((name, "f4") for name in ("odds", "gain", "probes", "rate", "lost", "of", "recent")), ("is_active", "i4")]
)
QUIET_CELL = np.dtype([("odds", "f4"), ("gain", "f4"), ("is_active", "i4")])
# Of the unmarked probes through a node, `lost` of `of` were lost somewhere. For each test, `usual` is how much of that
# follow-up has shown not to be its own. The others fade faster: the losses in which a known fault would hide its own,
# its dead flows, the losses that its queues made, and those that may be its hosts'.
NODE = np.dtype(
    [
        *((name, "f4") for name in ("lost", "of", "hidden", "dead_flows", "congested", "at_hosts")),
        ("usual", "f4", 2),
        ("odds", "f4", 2),  # the highest among its active cells
        ("is_followed", "i4"),
        ("has_news", "i4"),
    ]
)


class Screen:
    def __init__(self, site: Site, now: float) -> None:
        self._site, self._passed_at = site, now
        self.cells = np.zeros((site.nodes, WAYS, site.classes, 2), CELL)
        self.quiet_cells, self.nodes = np.zeros((site.nodes, WAYS), QUIET_CELL), np.zeros(site.nodes, NODE)
        self.marked = np.zeros(self.cells.shape, np.float32)  # probes since the last pass
        self.screened = np.array([SCREENED_SHARE * site.promise.loss, site.alerting.warning])
        # Refuting quiet loss takes many probes, so the fleet can afford only so many suspicions of it.
        self._thresholds = np.array([QUIET_SECONDS, max(QUIET_SECONDS, 2.0 * site.nodes)])
        self.hop_loss = 0.05 * site.alerting.warning  # the fleet's background

    def add_losses(self, rows: np.ndarray) -> None:
        _add_losses(rows, self.screened, self.hop_loss, self.cells, self.quiet_cells, self.nodes)

    def add_boosts(self, crossings: np.ndarray) -> None:
        _add_boosts(crossings, self.cells.reshape(-1))

    def advance(self, now: float) -> None:
        seconds, self._passed_at = now - self._passed_at, now
        _advance(seconds, self.screened, self._thresholds, self.marked, self.cells, self.quiet_cells, self.nodes)

    def learn_background(self) -> None:
        """From the racks, leaving out what is far above the rest."""
        fabric = self._site.fabric
        racks = self.nodes[fabric.first_tor : len(fabric)]
        hops, prior = 2 * fabric.levels * racks["of"], 1e6
        lost = np.minimum(racks["lost"], 4 + 3 * self.hop_loss * hops).sum()
        self.hop_loss = max(float((lost + prior * self.hop_loss) / (hops.sum() + prior)), 0.01 * self.screened[QUIETER])

    def suspects(self, test: int) -> list[int]:
        """The likeliest first, and among equals those nearest the probers, since they spoil the others' probes."""
        odds = self.nodes["odds"][:, test]
        found = np.flatnonzero(odds)
        return found[np.lexsort((self._site.graph.level[found], -np.minimum(odds[found], 1)))].tolist()

    def forget(self, node: int) -> None:
        for cells in (self.cells, self.quiet_cells):
            cells["odds"][node] = cells["is_active"][node] = 0


@hot
def _add_losses(rows, screened, hop_loss, cells, quiet_cells, nodes):
    for seen in rows:
        is_marked, path, probes = not seen["flags"] & UNMARKED, seen["path"], seen["probes"]
        explained, louder_usual, quieter_usual = seen["masked"] + seen["excused"], 0.0, 0.0
        for hop in range(seen["first"], seen["stop"] * (not is_marked)):
            if path[hop]["node"] != NONE:
                usual = nodes[path[hop]["node"]]["usual"]
                louder_usual, quieter_usual = max(louder_usual, usual[LOUDER]), max(quieter_usual, usual[QUIETER])
        background = seen["background"] / 2 if is_marked else hop_loss * (seen["hops"] - 2)
        louder, quieter = explained + max(background, louder_usual), explained + max(background, quieter_usual)
        for hop in range(seen["first"], seen["stop"]):
            entry = path[hop]
            if entry["node"] == NONE:
                continue
            node, weight = nodes[entry["node"]], max(entry["weights"][EATEN], entry["weights"][INSIDE])
            cell = cells[entry["node"], entry["way"], signed(seen["traffic"]) % cells.shape[2], entry["large"]]
            own = screened[LOUDER] * weight
            node["has_news"] |= is_marked and weight > 0.1
            if seen["flags"] & CONGESTED:
                node["congested"] += seen["events"] * (hop == seen["first"])
                continue
            if is_marked:
                node["at_hosts"] += probes * (entry["weights"][HOST] == 1) * own_share(screened[LOUDER], explained)
            else:
                node["lost"] += weight * own_share(screened[LOUDER], explained)
                node["hidden"] += weight * own_share(screened[LOUDER], explained) * (explained > 0)
                node["dead_flows"] += seen["flags"] & DEAD_FLOW != 0 and weight == 1
            if is_marked or not node["is_followed"]:
                cell["gain"] += probes * math.log1p(own / louder)
                cell["lost"] += probes * own_share(own, louder)
                quiet_cells[entry["node"], entry["way"]]["gain"] += probes * math.log1p(
                    screened[QUIETER] * weight / quieter
                )


@hot
def own_share(own, others):
    return own / (own + others)


@hot
def _add_boosts(crossings, cells):
    for crossing in crossings:
        if 0 <= crossing["key"] < len(cells):
            cells[crossing["key"]]["probes"] += crossing["probes"]


@hot
def _move(cell, prior, change, stuck):
    """Returns its odds if it is active, else 0. A cell that no probe tests must not come to be suspected by waiting."""
    odds = cell["odds"] * (stuck if cell["is_active"] else 1.0) + prior * (cell["odds"] < 5e-3)
    cell["odds"], cell["gain"] = min(odds * math.exp(min(change, 50.0)), math.exp(MOST_ODDS)), 0
    cell["is_active"] = cell["odds"] > (math.exp(CLEARED_ODDS) if cell["is_active"] else 1)
    return cell["odds"] * cell["is_active"]


@hot
def _advance(seconds, screened, thresholds, marked, cells, quiet_cells, nodes):
    bound, recent, path = (
        math.exp(-seconds / BOUND_S),
        math.exp(-seconds / RECENT_S),
        math.exp(-seconds / PATH_MEMORY_S),
    )
    stuck, marks = (
        (math.exp(-seconds / STUCK_S[0]), math.exp(-seconds / STUCK_S[1])),
        math.exp(-seconds / MARKS_MEMORY_S),
    )
    for number in range(len(nodes)):
        node, louder, quieter, all_unmarked = nodes[number], 0.0, 0.0, 0.0
        for way in range(WAYS):
            tested = 0.0
            for at in range(2 * cells.shape[2]):
                cell = cells[number, way, at >> 1, at & 1]
                unmarked, own = cell["rate"] * seconds + cell["probes"], marked[number, way, at >> 1, at & 1]
                if not (unmarked or own or cell["gain"] or cell["of"] > 1e-3 or cell["is_active"]):
                    continue
                counted = own + unmarked * (not node["is_followed"])
                louder = max(
                    louder,
                    _move(cell, seconds / thresholds[LOUDER], cell["gain"] - screened[LOUDER] * counted, stuck[LOUDER]),
                )
                cell["of"], cell["recent"] = (
                    cell["of"] * bound + unmarked + own,
                    cell["recent"] * recent + (unmarked + own) / RECENT_S,
                )
                # However much was once lost, that must not outlast the promise's time.
                cell["lost"] = min(cell["lost"] * bound, 2 * screened[LOUDER] * cell["of"])
                cell["probes"], marked[number, way, at >> 1, at & 1] = 0, 0
                tested, all_unmarked = tested + counted, all_unmarked + unmarked
            quiet = quiet_cells[number, way]
            if tested or quiet["gain"] or quiet["is_active"]:
                quieter = max(
                    quieter,
                    _move(
                        quiet, seconds / thresholds[QUIETER], quiet["gain"] - screened[QUIETER] * tested, stuck[QUIETER]
                    ),
                )
        node["lost"], node["of"] = node["lost"] * path, node["of"] * path + all_unmarked
        node["hidden"], node["dead_flows"] = node["hidden"] * marks, node["dead_flows"] * marks
        node["congested"], node["at_hosts"] = node["congested"] * marks, node["at_hosts"] * marks
        spread, of = 2 * math.sqrt(node["lost"]), node["of"] + 1
        for test in (LOUDER, QUIETER):
            odds = quieter if test else louder
            if node["odds"][test] and not odds and node["is_followed"]:
                node["usual"][test] = max(node["usual"][test], (node["lost"] - spread / 2) / of)
            node["usual"][test], node["odds"][test] = min(node["usual"][test], (node["lost"] + spread + 2) / of), odds
