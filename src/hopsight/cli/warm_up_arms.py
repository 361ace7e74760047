"""As `warm_up.py`, for the loops that run only with `probing.experiments`."""

from collections import Counter

import numpy as np

from hopsight.analyzer.join import Join
from hopsight.analyzer.readings import Reader
from hopsight.analyzer.unwrapping import unwrapping_in
from hopsight.cli.warm_up import TOR, rehearsal_site
from hopsight.cluster.experiments import LOST_PROBE, MIRROR, PASSAGE, TALLY, ArmOrders, Census, Readings, Unmarked
from hopsight.cluster.messages import COUNT, LOST, Baseline, Heard
from hopsight.localizer.experiments.screen import put_down_to_queues
from hopsight.localizer.experiments.tags import ABOVE
from hopsight.localizer.experiments.watch import Watch
from hopsight.plan.arms import NO_ARMS
from hopsight.plan.rounds import BASELINE, FOLLOW_UP, NICS, Plan, segment
from hopsight.prober.arms import ArmBook
from hopsight.prober.flight import Flights
from hopsight.prober.losses import HOST_COLUMNS, PENDING
from hopsight.prober.marks import Marks
from hopsight.prober.unmarked import UnmarkedReports
from hopsight.topology.graph import NONE
from hopsight.topology.numbering import numbering_of


def warm_up_prober() -> None:
    site = rehearsal_site()
    numbering, flights = numbering_of(site.fabric, site.graph, site.cells), Flights(site, 0)
    ArmBook(site, numbering, 0).take(0, ArmOrders(NO_ARMS), range(1), 0, 1, 0.0)
    Marks(len(site.fabric)).widen(NO_ARMS, 0.0)
    sent, reports = flights.claim(0, Plan.of(0, [segment(NICS, 0, 1)])), UnmarkedReports(site, numbering, 0)
    assert sent is not None
    reports.tally(sent, flights.nics, True, 0.0)
    reports.reports(np.zeros(1, PENDING))


def warm_up_analyzer() -> None:
    site = rehearsal_site()
    for purpose in (BASELINE, FOLLOW_UP):
        plan = Plan.of(0, [segment(NICS, 0, 1, purpose=purpose)])
        traces, states = Join(site, Counter()).expect(0, plan), np.full(1, LOST, np.uint8)
        assert traces is not None
        unwrapping_in(plan, traces, traces["seen"].copy(), states)
        Reader(site).read(plan, traces, traces["seen"].copy(), Heard(0, states, 0.0, False))


def warm_up_localizer() -> None:
    """One row of each kind, of a loopback to the ToR and back; and a trial there."""
    site = rehearsal_site()
    watch, passages, tallies, losses = Watch(site, 0.0), *(np.zeros(1, kind) for kind in (PASSAGE, TALLY, LOST_PROBE))
    passages[["node", "rack", "nic"]], tallies[["rack", "nic"]] = (TOR, NONE, NONE), (NONE, NONE)
    for rows in (tallies, losses):
        rows["nic"], rows["hops"], rows["path"][:, 1] = NONE, 3, TOR
    racks, hosts, nics = np.zeros((1, 1, 2), np.float32), np.zeros((1, HOST_COLUMNS), np.int32), np.zeros(0, np.int32)
    messages = (
        Readings(0, passages, losses, 0.0, 0.0),
        Census(0, np.zeros(1, MIRROR), losses, 0.0),
        Unmarked(tallies, losses, 1),
        Baseline(0.5, 0, racks, np.zeros(0, COUNT), hosts, nics, False, {}),
    )
    watch.read([("prober", message) for message in messages], 1.0)
    watch.foreign[0, NONE] = site.promise.loss
    watch.advance(1.0)
    watch.scores[TOR, ABOVE] = np.inf
    watch.trials.advance(watch.scores, watch.health[0] < 0, 0.0, 1.0)
    watch.orders(1.0)
    put_down_to_queues(watch.gear, watch.screen, TOR, 0)
