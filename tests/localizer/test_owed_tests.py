"""The further tests before `healthy`, of side links and of hosts above the racks, on hand-built counts."""

from pathlib import Path

import numpy as np
import pytest

from hopsight.base.config import Probing, Promise
from hopsight.base.controls import Controls
from hopsight.base.records import Reason
from hopsight.cluster.messages import SideCounts, UpperCounts
from hopsight.localizer.coverage.side_links import SideLinkTest
from hopsight.localizer.coverage.upper_hosts import UpperHostTest
from hopsight.localizer.evidence.evidence import Evidence
from hopsight.localizer.evidence.known import new_fault
from hopsight.plan.restriction import Restriction
from hopsight.plan.site import Site
from hopsight.prober.counted_rounds import ROUND_S
from hopsight.prober.side_links import side_rate
from hopsight.prober.upper_hosts import UpperHosts
from hopsight.topology.load import build_fabric, load_fabric
from hopsight.topology.schema import TopologyFile

BUILDINGS = load_fabric(Path(__file__).parents[2] / "drills" / "topologies" / "fleets" / "two-buildings.yaml")
NEAR, FAR = (BUILDINGS.number[name] for name in ("a-spine1", "b-spine1"))
START = 100.0


def buildings(**promise: float) -> Evidence:
    return Evidence(Site.of(BUILDINGS, Promise(**promise), Probing(), bytes(32)), START)


def cross(evidence: Evidence, seconds: float) -> float:
    """Reports the planned loopbacks over the first link as returned, for so long. Gives the time afterwards."""
    for now in np.arange(START, START + seconds, 0.5):
        each = round(side_rate(evidence.site.seen_by(0)) / 2)
        evidence.side_links.hear((SideCounts("a-spine1", "b-spine1", 0, each, 0),) * 2, now)
    return float(now)


def far_end(evidence: Evidence, now: float, near_end: Reason = Reason.watched) -> Reason:
    reasons = np.full(len(BUILDINGS), Reason.watched, np.uint8)
    reasons[NEAR] = near_end
    SideLinkTest(evidence).lay_over(reasons, now)
    return Reason(reasons[FAR])


@pytest.mark.parametrize("near_end", [Reason.alert_open, Reason.too_few_probes, Reason.maintenance])
def test_an_untested_link_leaves_its_far_end_partial_whatever_its_near_end_reads(near_end: Reason) -> None:
    assert far_end(buildings(), START + 20, near_end) == Reason.too_few_probes


def test_so_does_one_that_loopbacks_cannot_visit() -> None:
    evidence = buildings()
    evidence.can_loop[NEAR] = False
    assert far_end(evidence, START + 20) == Reason.too_few_probes


def test_an_alert_for_the_link_itself_answers_for_it() -> None:
    evidence = buildings()
    port = evidence.side_links.ports[evidence.side_links.ends[0] == NEAR][0]
    evidence.known.set(NEAR, new_fault(NEAR, port=port, rate=0.05))
    assert far_end(evidence, START + 20, Reason.alert_open) == Reason.watched


@pytest.mark.parametrize("seconds", [4, 10, 30, 300])
def test_a_side_links_window_follows_the_promise(seconds: float) -> None:
    evidence = buildings(seconds=seconds)
    now = cross(evidence, min(seconds, 60))
    assert far_end(evidence, now) == Reason.watched
    assert far_end(evidence, now + seconds - 1) != Reason.watched, "it passes on probes from before the deadline"


def with_upper_hosts(with_ipv6: int, seconds: float) -> Site:
    """Dual stack. The spine has eight servers of its own, of which so many have IPv6."""

    def addresses(number: int, has_ipv6: bool = True) -> list[str]:
        return [f"10.0.0.{number}", *[f"2001:db8::{number}"] * has_ipv6]

    def switch(name: str, number: int, *ports: str) -> dict:
        return {"name": name, "address": addresses(number), "mac": f"02:00:00:00:00:0{number}", "ports": [*ports]}

    upper = {f"upper{at}": [addresses(20 + at, at < with_ipv6)] for at in range(8)}
    racked = {f"host{at}": [addresses(40 + at)] for at in range(8)}
    switches = [switch("spine", 2, "prober-0", "tor", *upper), switch("tor", 3, "spine", *racked)]
    wiring = {"probers": {"prober-0": addresses(1)}, "hosts": upper | racked}
    wiring["switches"] = [each | {"mirror": {}} for each in switches]
    fabric = build_fabric(TopologyFile.model_validate(wiring))
    return Site.of(fabric, Promise(seconds=seconds), Probing(nic_cap=8000), bytes(32))


@pytest.mark.parametrize(("with_ipv6", "seconds"), [(0, 10), (1, 10), (8, 4), (8, 30), (8, 300)])
def test_the_planned_probes_earn_healthy_with_hosts_above_the_racks(with_ipv6: int, seconds: float) -> None:
    site = with_upper_hosts(with_ipv6, seconds)
    evidence, fabric = Evidence(site, START), site.fabric
    segments = UpperHosts(site, 0, 0).segments(Restriction.of(fabric, Controls()), fabric.prober_names, float)
    sendable = np.array([1, with_ipv6 / 8])[segments["traffic"]]
    sent = zip(segments["traffic"].tolist(), (segments["runs"] * sendable).astype(int).tolist(), strict=True)
    counts = tuple(UpperCounts("spine", traffic, answered, 0, 0) for traffic, answered in sent)
    for now in np.arange(START, START + min(seconds, 60), ROUND_S):
        evidence.upper_hosts.hear(counts, now)
    reasons = np.full(len(fabric), Reason.watched, np.uint8)
    UpperHostTest(evidence).lay_over(reasons, now)
    assert reasons[fabric.number["spine"]] == Reason.watched
