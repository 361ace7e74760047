"""Probers under different switches. A loopback by way of another prober's switch would leave its planned route."""

import itertools
from collections import Counter
from pathlib import Path
from random import Random

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.cluster.messages import Orders
from hopsight.plan.rounds import SWITCHES, Avoided, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.baseline import BaselinePlanner
from hopsight.prober.caps import NicCaps
from hopsight.prober.followup import FollowUpPlanner
from hopsight.prober.orders import OrderBook
from hopsight.prober.reach import Reach
from hopsight.topology.graph import NONE, ports_of
from hopsight.topology.load import load_fabric

TOPOLOGIES = Path(__file__).parents[2] / "drills" / "topologies"
OWN = {
    "probers-in-racks": [{"tor1-1", "leaf1-1", "leaf1-2", "tor1-2"}, {"tor2-1", "leaf2-1", "leaf2-2", "tor2-2"}],
    "two-probers-each-under-own-leaf": [{"svc1"}, {"svc2"}],
}


def site_of(name: str) -> Site:
    return Site.of(load_fabric(TOPOLOGIES / f"{name}.yaml"), Promise(), Probing(), bytes(16))


def visits(site: Site, plan: Plan) -> Counter[str]:
    probes = plan.probes(site.routing, np.arange(plan.count))
    switches = probes["route"][np.arange(probes["route"].shape[1]) < probes["hops"][:, None]]
    return Counter({site.fabric.names[switch]: count for switch, count in enumerate(np.bincount(switches)) if count})


def every_loopback(site: Site) -> np.ndarray:
    """Loopbacks through each switch, by each link and by none, as zigzags and crossings; and through each level."""
    graph, rows = site.graph, []
    for switch in range(len(site.fabric)):
        links = [port for port in ports_of(graph, switch) if graph.far_port[port] != NONE]
        kinds = [1] + [0] * (switch < site.fabric.first_tor) + [2] * bool(graph.level[switch])
        rows += [
            segment(SWITCHES, switch, 16, visits=n, via=via) for n, via in itertools.product(kinds, [NONE, *links])
        ]
    for level in np.split(np.arange(len(site.fabric)), 1 + np.flatnonzero(np.diff(site.fabric.level))):
        rows.append(segment(SWITCHES, level[0], 16, span=len(level), visits=1))
    return Plan.of(0, rows).segments


def sent_for(site: Site, prober: int, orders: Orders) -> Plan:
    book = OrderBook(site, prober)
    assert book.take(0, orders, 0.0, 0.0)
    planner = FollowUpPlanner(site, NicCaps(site, BaselinePlanner(site, Random(0)).load), 0, Counter(), prober=prober)
    planner.share_out(2)
    planner.take_orders(joined := book.joined(), range(0), prober)
    return Plan(prober, Reach(site, prober).sendable(planner.streams, joined.avoided), avoided=joined.avoided)


@pytest.mark.parametrize("name", OWN)
def test_whatever_is_ordered_or_avoided_no_prober_sends_a_loopback_through_anothers_switches(name: str) -> None:
    site, chance = site_of(name), Random(1)
    links, streams = np.flatnonzero(site.graph.far_port != NONE).tolist(), every_loopback(site)
    for ports, switches in itertools.product((0, 3, len(links) // 2), (0, 1, 1, 2, 3, 5)):
        avoided = Avoided(tuple(chance.sample(links, ports)), tuple(chance.sample(range(len(site.fabric)), switches)))
        for prober in range(2):
            assert not OWN[name][1 - prober] & visits(site, sent_for(site, prober, Orders(streams, avoided))).keys()


@pytest.mark.parametrize("name", OWN)
def test_each_order_is_sent_once_by_a_prober_that_can(name: str) -> None:
    site = site_of(name)
    plans = [sent_for(site, prober, Orders(every_loopback(site))) for prober in range(2)]
    assert sum(plan.count for plan in plans) == Plan(0, every_loopback(site)).count


@pytest.mark.parametrize("name", OWN)
def test_each_probers_steady_loopbacks_test_its_own_switches_at_the_promised_rate(name: str) -> None:
    site = site_of(name)
    for prober in range(2):
        avoided = OrderBook(site, prober).joined().avoided
        segments = BaselinePlanner(site, Random(0), prober).segments(prober, 2, avoided, 1.0)
        seen = visits(site, Plan(prober, segments, avoided=avoided))
        assert not OWN[name][1 - prober] & seen.keys()
        assert all(seen[switch] > site.rates.needed / 2 for switch in OWN[name][prober])
