"""All that an analyzer keeps by the numbers of one version of the topology. A round is read by its own version's."""

from collections import Counter

from hopsight.analyzer.bonds import Bonds
from hopsight.analyzer.by_cell import EvidenceByCell
from hopsight.analyzer.capture import Capture
from hopsight.analyzer.evidence import Summarizer
from hopsight.analyzer.join import Join
from hopsight.analyzer.mirrors import Mirrors
from hopsight.cluster.versions import Version
from hopsight.topology.renumbering import Renumbering


class Tracing:
    def __init__(self, version: Version, counters: Counter[str], beside: "Tracing | None" = None) -> None:
        self.version, site = version, version.site
        self.capture = Capture(site, counters)
        self.join: Join = Join(site, counters, beside.join if beside else None)
        self.summarizer, self.mirrors = Summarizer(site), Mirrors(site.fabric)
        self.by_cell = EvidenceByCell(site, self.summarizer, version.foldings())
        self.bonds = Bonds(site) if site.fabric.has_bonds else None

    def take_over(self, old: "Tracing", change: Renumbering) -> None:
        """Takes what the old tracing has learnt of the switches and NICs that this version still has."""
        self.join.take_over(old.join, change)
        self.summarizer.take_over(old.summarizer, change)
        self.mirrors.take_over(old.mirrors, change)
        if self.bonds and old.bonds:
            self.bonds.take_over(old.bonds, change)

    def fade(self, seconds: float) -> None:
        self.mirrors.fade(seconds)
        self.summarizer.fade(seconds)
        if self.bonds:
            self.bonds.fade(seconds)
