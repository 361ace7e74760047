import numpy as np
import pytest
from scipy.stats import chi2

from hopsight.api.web.topology_index import TopologyIndex
from hopsight.api.web.views import Views, ladders_of
from hopsight.base.records import AlertEvent, Coverage, Evidence, Loss, Notice, Reason, Tally
from hopsight.ledger.alerts.state import AlertState
from hopsight.repair.wiring import Wiring
from hopsight.status.coverage import Picture, Reading
from hopsight.status.curves import MOST_POINTS, Curves
from hopsight.topology.names import dotted
from hopsight_lab.answers.traffic import with_traffic
from tests.api.web.test_host import page_of

NOTHING = np.zeros(0)
LOSS = Loss.measured(20, 10_000)


def found(topology_index, text):
    return [(match.kind, match.name, match.exact) for match in topology_index.search(text)]


def test_search_takes_part_of_a_name_an_address_or_a_probe_id(site):
    topology_index, fabric = TopologyIndex(site.fabric), site.fabric
    assert found(topology_index, " LEAF-1 ") == [("switch", "leaf-1-0", False), ("switch", "leaf-1-1", False)]
    assert found(topology_index, "border-0") == [("switch", "border-0", True)]
    assert found(topology_index, dotted(fabric.nic_address[-1])) == [("host", fabric.nic_host[-1], True)]
    assert found(topology_index, str(2**60)) == [("probe", str(2**60), True)]
    assert found(topology_index, "") == found(topology_index, "no such") == found(topology_index, str(2**64)) == []


def test_the_layout_has_every_switch_once_and_the_top_has_every_server_under_it(site):
    topology_index = TopologyIndex(site.fabric)
    assert sorted(n for pod in topology_index.pods for row in pod.rows for n in row.switches) == list(
        range(len(site.fabric))
    )
    assert topology_index.servers_under(0) == len(set(site.fabric.nic_host))


@pytest.mark.parametrize(
    ("alerting", "silent", "overloaded", "age_s", "verdict"),
    [
        (["tor-0-0"], [], ["tor-0-0"], 0, "network"),
        (["spine-1-0"], [], [], 0, "maybe"),
        ([], [], ["tor-0-0"], 0, "hosts"),
        ([], ["leaf-0-1"], [], 0, "unknown"),
        ([], [], [], 60, "unknown"),
        (["tor-0-1"], ["leaf-1-1"], ["tor-1-0"], 0, "clear"),
    ],
)
def test_is_it_the_network(site, alerting, silent, overloaded, age_s, verdict):
    fabric = site.fabric
    notices = [Notice(kind="hosts_overloaded", switch=tor, text="") for tor in overloaded]
    view = Coverage(
        np.zeros(len(fabric), np.uint8),
        np.zeros(len(fabric), np.float32),
        notices,
        port_floors=np.full(len(fabric), 0.004),
    )
    view.reasons[[fabric.number[name] for name in silent]] = Reason.mirror_silent
    alerts = AlertState().followed_by(
        [AlertEvent(switch=s, seq=1, state="firing", kind="loss", at=0, loss=LOSS) for s in alerting]
    )
    picture = Picture(fabric, Reading(with_traffic(view, Wiring(fabric)), 0), alerts.open, age_s)
    assert page_of(Views(TopologyIndex(fabric), picture, alerts, 0), "host-0-0-0").verdict == verdict


def test_a_fault_on_one_servers_port_is_not_its_neighbours(site):
    fabric = site.fabric
    view = Coverage(np.zeros(len(fabric), np.uint8), np.zeros(len(fabric), np.float32))
    fired = AlertEvent(switch="tor-0-0", seq=1, state="firing", kind="loss", at=0, peer="host-0-0-0", loss=LOSS)
    alerts = AlertState().followed_by([fired])
    views = Views(TopologyIndex(fabric), Picture(fabric, Reading(view, 0), alerts.open, 0), alerts, 0)
    assert [page_of(views, f"host-0-0-{n}").verdict for n in (0, 1)] == ["network", "unknown"]


def test_a_ladder_turns_at_the_server_and_a_loopback_never_does():
    def lost(probe_id, path):
        return Evidence(probe_id=probe_id, leg="probe", last_seen="a", next="b", path=path, last_point=0)

    there_and_back = ["a", "b", "b", None]
    visit, loopback = ladders_of(
        [lost("1", ["a", "b", None, None]), lost("2", there_and_back), lost("3", there_and_back)]
    )
    assert (visit.forward, visit.back, visit.probe_ids) == (["a", "b"], ["b", None], ["2", "3"])
    assert (loopback.forward, loopback.back) == (["a", "b", None, None], [])


def test_a_curve_stays_short_loses_no_probe_and_survives_a_localizers_restart():
    curves = Curves()
    for second in range(4000):
        since_start = second % 2000
        view = Coverage(NOTHING, NOTHING, rechecks={"tor": Tally(since_start, 1000 * since_start)})
        curves.add(view, {"tor": 1}, second)
    points = curves.points("tor", 1)
    assert MOST_POINTS // 2 <= len(points) <= MOST_POINTS
    assert sum(point.own.lost for point in points) == 2 * 1999
    assert {point.own.lost / point.own.of for point in points} == {0.001}
    assert curves.points("tor", 4) == []


@pytest.mark.parametrize("lost", [0, 3, 40])
def test_the_interval_is_close_to_the_exact_one(lost):
    loss = Loss.measured(lost, 1e6)
    exact = (chi2.ppf(0.025, 2 * lost) / 2e6 if lost else 0, chi2.ppf(0.975, 2 * lost + 2) / 2e6)
    assert (loss.low, loss.high) == pytest.approx(exact, rel=0.03)
