"""Loss at switches whose mirror shows nothing. No alert may name them, but until their loss is known it counts against
every switch that shares a route with them. Unmarked loopbacks show it, beside twins that take a sibling instead."""

import math

import numpy as np

from hopsight.localizer.experiments.design import UNMARKED, WISH
from hopsight.localizer.experiments.gear import SILENT_S, Gear
from hopsight.localizer.experiments.table import BACKGROUND
from hopsight.localizer.experiments.tags import ABOVE, BELOW, FOLLOW, TWIN, flow_of, role_of, site_of
from hopsight.localizer.experiments.verdict import odds_beyond
from hopsight.topology.graph import NONE

FLOW = 3  # in its arms' tags, which no other unmarked arm has
RATE = 4000  # derived: the promised loss takes a dozen of them in MEMORY_S
MEMORY_S = 3.0  # chosen
MOST_LOST = 30  # chosen: more are scaled down to so many, or heavy loss would linger
LOSSY_ODDS, SOUND_ODDS = 9.0, 3.0  # chosen: for losing more than twice what its twins do, to begin and to go on
MOST_TRIED = 4  # chosen: when many mirrors stop at once, the others wait


class Unmirrored:
    def __init__(self, gear: Gear, classes: int) -> None:
        self._gear = gear
        self._counts = np.zeros((gear.switches, BELOW + 1, classes, 2, 2))  # by site and whether a twin: sent, lost
        self._is_tried, self._is_lossy = np.zeros((2, *self._counts.shape[:3]), bool)
        self.losses: dict[int, float] = {}  # by switch

    def add_tallies(self, tallies: np.ndarray) -> None:
        if self._is_tried.any():
            rows = tallies[(flow_of.py_func(tallies["arm"]) == FLOW) & (tallies["rack"] == NONE)]
            at = *site_of.py_func(rows["arm"]), (role_of.py_func(rows["arm"]) == TWIN).astype(int)
            np.add.at(self._counts, at, np.transpose([rows["answered"] + rows["unanswered"], rows["unanswered"]]))

    def review(self, is_suspected: np.ndarray, seconds: float, now: float) -> None:
        """`is_suspected` is by site."""
        nodes, counts = self._gear.nodes[: self._gear.switches], self._counts
        is_dark = ((now - nodes["copied_at"] > SILENT_S) & nodes["is_tried"] & np.isfinite(nodes["cost"]))[
            :, None, None
        ]
        (sent, lost), (twins_sent, twins_lost) = np.moveaxis(counts, (3, 4), (0, 1))
        usual = (twins_lost + 1) / (twins_sent + 1)
        odds = odds_beyond(lost, sent * (2 * usual + BACKGROUND))
        self._is_lossy = is_dark & (odds > np.where(self._is_lossy, SOUND_ODDS, LOSSY_ODDS))
        rates = ((lost / (sent + 1) - usual) * self._is_lossy).max(axis=(1, 2))
        self.losses = {node: float(rates[node]) for node in np.flatnonzero(rates > 0).tolist()}
        is_new = is_dark & is_suspected[: len(nodes), : BELOW + 1] & (rates <= 0)[:, None, None]
        is_new[self._gear.first_tor :, ABOVE + 1 :] = False
        self._is_tried = self._is_lossy | (is_new & (np.cumsum(is_new).reshape(is_new.shape) <= MOST_TRIED))
        counts *= (self._is_tried * np.minimum(math.exp(-seconds / MEMORY_S), MOST_LOST / (lost + 1)))[..., None, None]

    def wishes(self, rank: float) -> np.ndarray:
        wishes = np.zeros(np.count_nonzero(self._is_tried), WISH)
        wishes["node"], wishes["sending"], wishes["traffic"] = np.nonzero(self._is_tried)
        wishes["port"] = wishes["end"] = wishes["chip"] = NONE
        wishes["role"], wishes["flow"], wishes["rate"], wishes["rank"], wishes["ways"] = FOLLOW, FLOW, RATE, rank, 4
        wishes["twins"], wishes["twin_ratio"], wishes["is_single"] = UNMARKED, 1, True
        return wishes
