"""A new topology drops none of the counts that `healthy` needs, nor the rounds that are still to be counted."""

from pathlib import Path

import numpy as np
import pytest
import yaml

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Controls
from hopsight.cluster.messages import PROMPT
from hopsight.plan.restriction import Restriction
from hopsight.plan.rounds import Avoided, Plan
from hopsight.plan.site import Site
from hopsight.prober.counted_rounds import CountedRounds
from hopsight.prober.rows import FLIGHT, Round
from hopsight.prober.side_links import SideLinks
from hopsight.prober.upper_hosts import UpperHosts
from hopsight.topology.load import build_fabric
from hopsight.topology.schema import TopologyFile

TOPOLOGIES = Path(__file__).parents[2] / "drills" / "topologies"


def site_of(name: str, without: str = "") -> Site:
    wiring = yaml.safe_load((TOPOLOGIES / f"{name}.yaml").read_text())
    wiring["hosts"].pop(without, None)
    for switch in wiring["switches"]:
        switch["ports"] = [port for port in switch["ports"] if port != without]
    return Site.of(build_fabric(TopologyFile.model_validate(wiring)), Promise(), Probing(), bytes(32))


def answered(site: Site, rounds: CountedRounds, segments: np.ndarray, ended_at: float) -> Round:
    plan = Plan(0, segments, topology=site.fabric.fingerprint)
    rows = np.zeros(plan.count, FLIGHT)
    rows["state"], rows["nic"] = PROMPT, plan.probes(site.routing, np.arange(plan.count))["nic"]
    rounds.note_sent(sent := Round(int(ended_at), plan, rows, ended_at=ended_at))
    return sent


def settle(rounds: CountedRounds, until: float) -> None:
    for now in np.arange(0, until, 0.1):
        rounds.settle(lambda _: True, now)


@pytest.mark.parametrize("gone", ["srv3-1-1", "srv1-1-2"], ids=["a host in a rack", "one of them"])
def test_those_for_hosts_above_the_racks(gone: str) -> None:
    site, later = site_of("probers-in-racks"), site_of("probers-in-racks", gone)
    old, new, fabric = UpperHosts(site, 0, 0), UpperHosts(later, 0, 0), site.fabric
    segments = old.segments(Restriction.of(fabric, Controls()), fabric.prober_names, float)
    _, counted, waiting = (answered(site, old, segments, ended_at) for ended_at in (0, 1, 10))
    settle(old, 5)
    kept = sum(fabric.target_host[nic] != gone for nic in waiting.rows["nic"].tolist())
    new.take_over(old)
    waiting.rows["nic"] += 100  # as `Flights.renumber` leaves them
    settle(new, 15)
    assert sum(counts.answered for counts in new.take_counts()) == len(counted.rows) + kept


def test_those_for_side_links() -> None:
    site, later = site_of("fleets/two-buildings"), site_of("fleets/two-buildings", "a1")
    old, new = SideLinks(site, 0, 0), SideLinks(later, 0, 0)
    segments = old.segments(Avoided(), site.fabric.prober_names, float)
    sent = [answered(site, old, segments, ended_at) for ended_at in (0, 10)]
    settle(old, 5)
    new.take_over(old)
    settle(new, 15)
    counts = new.take_counts()
    assert sum(it.returned for it in counts) == sum(len(it.rows) for it in sent)
    assert {(it.switch, it.peer) for it in counts} == {("a-spine1", "b-spine1"), ("a-spine2", "b-spine2")}
