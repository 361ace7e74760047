"""A host's own link is named when it is bad, and hosts are not blamed for a switch's queue."""

from pathlib import Path

import pytest

from hopsight.api.web.topology_index import TopologyIndex
from hopsight.api.web.views import Views
from hopsight.ledger.alerts.state import AlertState
from hopsight.status.coverage import Picture
from hopsight_lab.checks.notices import notices_true
from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.simulation import Simulation
from tests.api.web.test_host import page_of

RAILS = on_topology(Path(__file__).parents[3] / "drills" / "topologies" / "rail-with-spines.yaml")
FABRIC = {"pods": 1, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 1, "borders": 1}


def run(fields: dict, duration: float, *events: dict) -> dict[float, Views]:
    """What the console would show, at each moment."""
    simulation = Simulation(Scenario.model_validate(fields | {"duration": duration, "events": events}))
    topology_index, pictures = TopologyIndex(simulation.site.fabric), dict[float, Picture]()
    record = simulation.run(pictures.__setitem__)
    assert not record.alerts and not [*notices_true(record)]
    return {at: Views(topology_index, picture, AlertState(), 0) for at, picture in pictures.items()}


def clos(hosts: int, analyzers: int = 1) -> dict:
    return {"fabric": FABRIC | {"hosts_per_tor": hosts}, "cluster": {"analyzers": analyzers}}


def test_a_host_with_one_dead_port_of_eight_is_not_off_and_the_port_is_named() -> None:
    dead = {"kind": "loss", "switch": "rail2", "peer": "gpu4", "rate": 1, "direction": "down", "stage": "egress"}
    off = {"at": 0, "kind": "host_off", "host": "gpu7"}
    views = run(RAILS.model_dump(exclude_unset=True), 10, dead | {"at": 0}, off)[10]
    (notice,) = (notice for notice in views.picture.notices if "gpu4" in notice.text)
    assert (notice.kind, notice.switch, notice.ports) == ("host_port_silent", "rail2", {"10.12.0.4": "gpu4"})
    assert "gpu4 (port 5)" in notice.text
    assert [page_of(views, host).verdict for host in ("gpu4", "gpu5", "gpu7")] == ["port", "clear", "hosts"]


@pytest.mark.parametrize("hosts", [8, 64])
def test_a_cable_that_loses_half_a_percent_has_one_steady_notice_and_its_host_no_all_clear(hosts: int) -> None:
    cable = {"switch": "tor-0-1", "peer": "host-0-1-5", "rate": 0.005, "direction": "up", "eats_mirror": True}
    views = run(clos(hosts), 52, {"at": 5, "for": 40, "kind": "loss"} | cable)
    before = page_of(views[5], "host-0-1-5")
    assert before.verdict == "clear" and before.nics[0].floor < 1
    during = [each for at, each in views.items() if 25 <= at <= 45]
    assert {page_of(each, "host-0-1-5").verdict for each in during} == {"port"}
    (told,) = {
        (notice.kind, *notice.ports.values(), notice.since) for each in during for notice in each.picture.notices
    }
    assert told[:2] == ("last_hop_loss", "host-0-1-5")
    assert not views[max(views)].picture.notices


def test_a_tor_is_not_healthy_while_one_of_its_ports_has_that_notice() -> None:
    cable = {"switch": "tor-0-1", "peer": "host-0-1-5", "rate": 0.005, "direction": "up", "eats_mirror": True}
    reports = [each.picture.report() for each in run(clos(64), 20, {"at": 1, "kind": "loss"} | cable).values()]
    assert {"tor-0-1" in report.partial for report in reports if report.notices} == {True}


@pytest.mark.parametrize("switch", ["leaf-0-0", "tor-0-1"])
def test_a_switchs_queue_is_not_blamed_on_the_hosts_below(switch: str) -> None:
    queue = {"direction": "down", "rate": 0.0000009, "drop": 0.000001, "queue_ms": 20, "burst_ms": 200}
    views = run(clos(8), 8, {"at": 0, "kind": "congestion", "switch": switch} | queue)
    assert {notice.kind for each in views.values() for notice in each.picture.notices} == {"slow_replies"}
    assert page_of(views[8], "host-0-1-0").verdict == "maybe"


def test_a_notice_keeps_the_time_at_which_it_began_when_another_localizer_takes_over() -> None:
    stall = {"at": 0, "kind": "host_stall", "rack": "tor-0-1", "delay_ms": [500, 900]}
    kills = ({"at": at, "for": 2, "kind": "kill", "process": name} for at, name in ((4, "analyzer-0"), (9, "all")))
    views = run(clos(8, analyzers=3), 20, stall, *kills)
    first, *later = ([(n.kind, n.since) for n in views[at].picture.notices] for at in (4, 8, 20))
    assert first[0][0] == "hosts_overloaded" and first[0][1] and later == [first, first]
