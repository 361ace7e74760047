"""How many of the unmarked probes for a pair of ToRs really cross each. The analyzers measure that on marked ones.

Without it, a ToR whose servers only keep it as their backup would read healthy by replies that never crossed it.
"""

import numpy as np

from hopsight.cluster.messages import SORTS, BondShares
from hopsight.plan.rounds import NICS, RACKS, join, pick
from hopsight.plan.site import Site
from hopsight.topology.fabric import Fabric
from hopsight.topology.graph import BOUNCE, WAYS
from hopsight.topology.renumbering import Renumbering, carry

HALF_LIFE_S = 3.0  # chosen: a third of the time over which a switch earns `healthy`


def with_partners(fabric: Fabric, rows: np.ndarray) -> np.ndarray:
    """The orders, with as many again for each ToR's partner. Half of what is ordered for one ToR's bonded servers
    crosses the other. So as much is sent for that one too."""
    if not fabric.has_bonds:
        return rows
    more, first = rows.copy(), rows["first"]
    for kind, others in ((NICS, fabric.bond_mate), (RACKS, fabric.partner[fabric.first_tor :] - fabric.first_tor)):
        is_such = (rows["kind"] == kind) & (first >= 0) & (first < len(others))
        more["first"][is_such] = others[first[is_such]]
    return join([rows, pick(more, more["first"] != rows["first"])])


class BondCredit:
    def __init__(self, site: Site) -> None:
        fabric, self._keys = site.fabric, WAYS * site.classes * SORTS  # of each switch, in `Boosted.crossings`
        self._fabric, self._runs = fabric, np.zeros((len(fabric), 3))  # as in BondShares, fading
        is_bonded = fabric.bond_mate != np.arange(len(fabric.bond_mate))
        bonded, nics = (np.bincount(fabric.nic_switch, weights, len(fabric)) for weights in (is_bonded, None))
        self._bonded = bonded / nics.clip(1)  # for each switch, that share of NICs

    def take_over(self, old: "BondCredit", change: Renumbering) -> None:
        carry(change.switches, old._runs, self._runs)

    def hear(self, shares: BondShares) -> None:
        is_listed = (shares.tors >= 0) & (shares.tors < len(self._runs))
        self._runs[shares.tors[is_listed]] += shares.runs[is_listed]

    def of_racks(self, racks: range, seconds: float) -> np.ndarray:
        """For each rack, the probes that crossed its ToR both ways, as a share of those that were sent for it. Its
        partner is probed alike, by this prober or another. `seconds` have passed since the last call."""
        self._runs *= 0.5 ** (min(seconds, HALF_LIFE_S) / HALF_LIFE_S)
        tors = self._fabric.first_tor + np.arange(racks.start, racks.stop)
        own, partners = self._bonded[tors], self._bonded[self._fabric.partner[tors]]
        return np.minimum(1 - own + self._carried(tors) * (own + partners), 1)

    def of_boosts(self, crossings: np.ndarray) -> np.ndarray:
        """Shares each rack's out between its ToR and the partner."""
        tors, rest = np.divmod(crossings["key"], self._keys)
        bonded, partners = self._bonded[tors] * (rest * WAYS // self._keys != BOUNCE), self._fabric.partner[tors]
        own, others = crossings.copy(), crossings.copy()
        own["probes"] = crossings["probes"] * (1 - bonded + bonded * self._carried(tors))
        others["key"], others["probes"] = (
            partners * self._keys + rest,
            others["probes"] * bonded * self._carried(partners),
        )
        return join([own, pick(others, others["probes"] > 0)])

    def _carried(self, tors: np.ndarray) -> np.ndarray:
        answered, out, back = self._runs[tors].T
        return np.asarray(np.minimum(out, back) / (answered + 1))
