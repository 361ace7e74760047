"""A prober's part in deciding by experiments: it sends the cells' arms, and tells them of unmarked probes."""

import math
from dataclasses import replace

import numpy as np

from hopsight.cluster.experiments import Unmarked
from hopsight.plan.rounds import Plan, join, pick, segments_of
from hopsight.plan.site import Site
from hopsight.prober.arms import ArmBook
from hopsight.prober.followup import FollowUpPlanner
from hopsight.prober.losses import LossDetector
from hopsight.prober.marks import Marks
from hopsight.prober.unmarked import TELL_S, UnmarkedReports
from hopsight.topology.graph import NONE
from hopsight.topology.numbering import numbering_of
from hopsight.topology.renumbering import Renumbering, carry


class Experiments:
    def __init__(self, site: Site, prober: int) -> None:
        numbering = numbering_of(site.fabric, site.graph, site.cells)
        self.book, self.marks = ArmBook(site, numbering, prober), Marks(len(site.fabric))
        self.unmarked = UnmarkedReports(site, numbering, prober)
        classes = site.probing.classes.values()
        self._plain, self._marks = np.array([(each.dscp, each.mark) for each in classes], np.uint8).T
        self._told_at = -math.inf

    def take_over(self, old: "Experiments", change: Renumbering) -> None:
        """From the one for the last version of the topology: all but its arms."""
        carry(change.switches, old.marks.keeps, self.marks.keeps)
        self.unmarked.numbers = old.unmarked.numbers

    def follow(self, follow_up: FollowUpPlanner, now: float) -> None:
        """Call it before each round is planned."""
        if (streams := self.book.changed_streams(now)) is not None:
            follow_up.follow(streams)

    def with_arms(self, plan: Plan, now: float) -> Plan:
        """The round that was planned from the book's streams, with the arms that it uses and the tests that are due."""
        segments = plan.segments
        used, segments["via"] = np.unique(segments["via"], return_inverse=True)
        arms = pick(self.book.arms, used)
        if len(tests := self.marks.widen(arms, now)):
            rows = segments_of(tests)
            rows["via"], rows["runs"], rows["ordered_by"] = rows["via"] + len(arms), 1, NONE
            rows["dscp"], rows["key"] = self._marks[rows["traffic"]], segments["key"][: len(rows)]
            segments, arms = join([rows, segments]), join([arms, tests])
        arms["plain_dscp"], own = self._plain[arms["traffic"]], segments["via"]
        # Marked ones come first, as in any plan; and those of one size are together, so that they share a train.
        order = np.lexsort((arms["hops"][own], segments["large"], segments["marked"] == 0))
        return replace(plan, segments=pick(segments, order), arms=arms)

    def reports(self, losses: LossDetector, now: float, to_all: bool = False) -> dict[int, Unmarked]:
        """Those that are due. Call it at every tick, and with `to_all` before each report of the baseline."""
        if not to_all and now < self._told_at + TELL_S:
            return {}
        self._told_at = now
        return self.unmarked.reports(losses.lost(now), to_all)
