"""Runs every compiled loop once, on a fabric of two switches, so that no node compiles while it is on duty."""

from collections import Counter

import numpy as np

from hopsight.analyzer.capture import Capture
from hopsight.analyzer.join import Join
from hopsight.analyzer.paths import keep_paths
from hopsight.analyzer.trails import lacks_copies, trails_of
from hopsight.analyzer.verdict import judge, tally_mirrors
from hopsight.config import Probing, Promise
from hopsight.localizer import blame
from hopsight.localizer.crossings import PROBES, Crossings
from hopsight.messages import COPY
from hopsight.plan import Burst, Flow, Plan
from hopsight.prober.flight import Flights
from hopsight.prober.lookout import Lookout
from hopsight.prober.rows import Round, unanswered
from hopsight.site import Site
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import Switch, TopologyFile
from hopsight.wire import tap, trains, uplinks

PLAN = Plan.of_bursts(0, [Burst(Flow(20000, 8, 0), 4)])


def _site() -> Site:
    switches = [
        Switch(name="top", address="192.0.2.1", mac="02:00:00:00:00:01", mirror=None, ports=["prober", "tor"]),
        Switch(name="tor", address="192.0.2.2", mac="02:00:00:00:00:02", mirror=None, ports=["top", "host"]),
    ]
    described = TopologyFile(switches=switches, hosts={"host": ["192.0.2.3"]}, probers={"prober": "192.0.2.4"})
    return Site.of(build_fabric(described), Promise(), Probing(max_rate=100), b"rehearsal")


def rehearse_prober() -> None:
    site = _site()
    flights = Flights(site.fabric, site.tours.table, site.probing, site.tokens, 0)
    rows = flights.claim(0, PLAN)
    assert rows is not None
    sent, lookout = Round(0, PLAN, 1, rows), Lookout(site.fabric, site.tours.table, flights)
    for packets, _ in flights.write(sent):
        flights.hear(packets)
    lookout.look_over(sent, 0.0)
    lookout.take_counts(range(1), 0.0)
    sent.lacks_a_train(0, 1)
    unanswered(rows)
    tap.rehearse()
    uplinks.rehearse()
    trains.rehearse()


def rehearse_analyzer() -> None:
    site = _site()
    fabric, routes = site.fabric, site.tours.table
    capture, join = Capture(site, Counter()), Join(site, Counter())
    capture.read(trains.pack([bytes(100)]))
    capture.shuffle(["analyzer"])
    traces = join.expect(0, PLAN)
    assert traces is not None
    join.add(np.zeros(1, COPY))
    silent, lost, (passed, missed) = np.ones(4, bool), np.arange(4, dtype=np.uint32), np.zeros((2, 2), np.uint32)
    lacks_copies(PLAN, traces)
    trails_of(fabric, 0, PLAN, traces, silent, True)
    tally_mirrors(traces, silent, routes, fabric.egress, fabric.levels, passed, missed)
    judge(
        traces, silent, lost, True, True, 0, fabric.egress, fabric.levels, np.zeros(2, np.int8), np.zeros(4, np.uint8)
    )
    keep_paths(traces, lost, routes, fabric.levels)
    trains.rehearse()
    tap.rehearse()


def rehearse_localizer() -> None:
    one, zero, crossings = np.ones(1), np.zeros(1, np.int64), Crossings(1)
    crossings.add([], 0.0, 0.0)
    crossings.strike_out(0, [0])
    crossings.exposure(np.zeros((1, 5), np.int64), one, PROBES, False)
    blame.tabulate(zero, one, zero, zero, 1)
    blame.best_explanation(one[None], one[None], one, one, one, one, 1)


def compile_kernels() -> None:
    rehearse_prober()
    rehearse_analyzer()
    rehearse_localizer()
