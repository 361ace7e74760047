"""What a prober works out ahead of need for a version of the topology, and what it keeps of the one before."""

from random import Random
from typing import NamedTuple

from hopsight.cluster.versions import Version
from hopsight.plan.racks import RackShares
from hopsight.prober.baseline import BaselinePlanner
from hopsight.prober.bonds import BondCredit
from hopsight.prober.by_cell import ReportsByCell
from hopsight.prober.losses import LossDetector
from hopsight.topology.renumbering import Renumbering


class Prepared(NamedTuple):
    baseline: BaselinePlanner
    by_cell: ReportsByCell
    shares: RackShares
    bonds: BondCredit | None

    @classmethod
    def of(cls, version: Version, prober: int, seed: int) -> "Prepared":
        site = version.site.seen_by(prober)
        by_cell, bonds = ReportsByCell(site, version.foldings()), BondCredit(site) if site.fabric.has_bonds else None
        return cls(BaselinePlanner(site, Random(seed), prober), by_cell, RackShares(site), bonds)


class Former(NamedTuple):
    """What is kept of the previous topology: enough to look over the last slices that were sent by it."""

    version: Version
    losses: LossDetector
    by_cell: ReportsByCell
    bonds: BondCredit | None
    change: Renumbering  # from it to the one that is run now
