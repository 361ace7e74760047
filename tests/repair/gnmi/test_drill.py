"""A whole cluster, its lab with gNMI, and a real Alertmanager."""

import json
import time
from contextlib import closing

import pytest

from hopsight.api.repair.client import RepairClient
from hopsight.repair.verify_schema import VerifyRequest
from hopsight.repair.wiring import Wiring
from hopsight.topology.load import build_fabric
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.gnmi.server import GnmiServer
from hopsight_lab.gnmi.troubles import Trouble
from hopsight_lab.network.clos import topology_of
from hopsight_lab.scenario.schema import Scenario, parse_event
from tests.api.conftest import Desk

FABRIC = {"pods": 1, "tors_per_pod": 4, "leaves_per_pod": 1, "spines_per_plane": 1, "borders": 2, "hosts_per_tor": 6}
OFF, DEAD, MENDED, UNFOLLOWED = (f"tor-0-{number}" for number in range(4))
TOP, FOLLOWED_S = "border-0", 12  # a link counts as having stayed up once it has been seen so for 10 s


@pytest.mark.cluster
@pytest.mark.cores(8)
def test_off_pages_nobody_dead_has_one_cause_and_a_mended_member_passes(tmp_path, tools):
    peer = tools.alertmanager(pager := tools.receiver())
    with closing(Ports()) as ports:
        gnmi = {"gnmic": [f"127.0.0.1:{(port := ports.take())}"], "insecure": True, "out_of_band": True}
        scenario = Scenario(
            duration=600,
            fabric=FABRIC | {"levels": 2, "parallel_links": 2},
            cluster={"analyzers": 1, "stores": 1},
            settings={"gnmi": gnmi, "notify": {"alertmanagers": {"one": {"url": peer.url}}}},
        )
        with Cluster(scenario, tmp_path / "cluster") as cluster:
            fabric = build_fabric(topology_of(scenario))
            with GnmiServer(fabric, lambda: cluster.lab.active().values(), port) as server:
                cluster.wait_until_ready()
                Desk.until(lambda: server.readers.get("*") and len(server.readers["*"]) == 2, 30)
                time.sleep(FOLLOWED_S)
                play(cluster, Wiring(fabric), server, peer, pager)


def play(cluster: Cluster, wiring: Wiring, server: GnmiServer, peer, pager) -> None:
    def inject(kind: str, switch: str, **fields: object) -> int:
        return cluster.lab.inject(parse_event({"at": 0, "kind": kind, "switch": switch} | fields, "event"))

    def first_page(switch: str) -> dict[str, str]:
        Desk.until(lambda: pager.pages(switch), 10)
        pages = (json.loads(request.body) for request in pager.requests if request.path == "/network")
        return next(page for page in pages if page["groupLabels"].get("switch") == switch)["commonAnnotations"]

    def verified() -> tuple[str, str]:
        report = repairs.await_result(repairs.verify(VerifyRequest(part=f"{TOP}:{MENDED}", by="drill")))
        return report.verdict, report.answer

    def alerted() -> set[str]:
        return {event.switch for event in cluster.client.alerts().events}

    repairs, off = RepairClient(cluster.client), inject("switch_off", OFF)
    Desk.until(lambda: "pages nobody" in str(peer.alerts("HopsightNotice").get(OFF)))
    dead = inject("switch_down", DEAD)
    assert (page := first_page(DEAD))["causes"] == "fault", page
    cluster.nodes.kill("api-0")
    cluster.nodes.start("api-0")
    time.sleep(FOLLOWED_S)
    assert alerted() == {OFF, DEAD}
    for event in (off, dead):
        cluster.lab.end(event)

    lossy = inject("loss", TOP, peer=MENDED, member=1, rate=0.02)
    named = f"the errors are on {TOP} {wiring.interfaces(TOP, MENDED)[1]}"
    Desk.until(lambda: named in str(peer.alerts()), 25)
    assert verified()[0] != "passed"
    cluster.lab.end(lossy)
    time.sleep(FOLLOWED_S)
    assert (found := verified())[0] == "passed", found
    Desk.until(lambda: not alerted(), 60)
    assert (drain := repairs.drain_check([f"{TOP}:{MENDED}"])).verdict == "safe", drain.answer

    server.troubles = [Trouble(kind="stop")]
    inject("switch_off", UNFOLLOWED)
    assert first_page(UNFOLLOWED)["causes"] == "fault switched_off link"
    Desk.until(lambda: any("gNMI" in trouble for trouble in cluster.client.status().troubles), 15)
    assert not pager.pages(OFF) and not cluster.nodes.crashed()
