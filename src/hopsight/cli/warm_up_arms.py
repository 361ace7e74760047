"""The part of `warm_up.py` for the loops that send and read arms."""

from collections import Counter

import numpy as np

from hopsight.analyzer.join import Join
from hopsight.analyzer.readings import Reader
from hopsight.analyzer.unwrapping import unwrapping_in
from hopsight.cluster.experiments import ArmOrders
from hopsight.cluster.messages import LOST, Heard
from hopsight.plan.arms import NO_ARMS
from hopsight.plan.rounds import BASELINE, FOLLOW_UP, NICS, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.arms import ArmBook
from hopsight.prober.flight import Flights
from hopsight.prober.losses import PENDING
from hopsight.prober.marks import Marks
from hopsight.prober.unmarked import UnmarkedReports
from hopsight.topology.numbering import numbering_of


def prober(site: Site) -> None:
    numbering, flights = numbering_of(site.fabric, site.graph, site.cells), Flights(site, 0)
    ArmBook(site, numbering, 0).take(0, ArmOrders(NO_ARMS), range(1), 0, 1, 0.0)
    Marks(len(site.fabric)).widen(NO_ARMS, 0.0)
    sent, reports = flights.claim(0, Plan.of(0, [segment(NICS, 0, 1)])), UnmarkedReports(site, numbering, 0)
    assert sent is not None
    reports.tally(sent, flights.nics, True, 0.0)
    reports.reports(np.zeros(1, PENDING))


def analyzer(site: Site) -> None:
    for purpose in (BASELINE, FOLLOW_UP):
        plan = Plan.of(0, [segment(NICS, 0, 1, purpose=purpose)])
        traces, states = Join(site, Counter()).expect(0, plan), np.full(1, LOST, np.uint8)
        assert traces is not None
        unwrapping_in(plan, traces, traces["seen"].copy(), states)
        Reader(site).read(plan, traces, traces["seen"].copy(), Heard(0, states, 0.0, False))
