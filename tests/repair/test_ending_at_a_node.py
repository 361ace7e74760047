"""The end of maintenance takes all that it names, and nothing else. A real etcd and real api nodes."""

import time

import pytest

from hopsight.api.repair.client import RepairClient
from hopsight.base.repairs import Work
from hopsight.ledger.repairs.works import MOST_PARTS, change_works, read_works
from hopsight.repair.drain_schema import WorksRequest
from hopsight.topology.schema import TopologyFile

pytestmark = pytest.mark.cluster
DESK_SHAPE = {
    "pods": 2,
    "tors_per_pod": 2,
    "leaves_per_pod": 2,
    "spines_per_plane": 2,
    "borders": 2,
    "hosts_per_tor": 3,
}
DESK_SHAPE |= {"nics_per_host": 3}


def test_the_other_ports_of_a_server_stay_in_maintenance_when_one_leaves_it(desk, client):
    hosts = TopologyFile.model_validate_json(desk.config_file.with_name("topology.json").read_text()).hosts
    repairs, server = RepairClient(client), "tor-0-0:host-0-0-0"
    first, *others = (f"{server}/{address}" for address in hosts["host-0-0-0"])
    (begun,) = repairs.start_works(WorksRequest(parts=[server], by="ada", force=True)).started
    for _ in range(2):
        repairs.end_works([first])
        assert [work.part for work in repairs.works()] == others
    assert all(work.model_copy(update={"peer": begun.peer}) == begun for work in repairs.works())
    repairs.end_works([server])
    assert not repairs.works()


def test_one_request_ends_what_many_have_begun(desk, client):
    etcd = desk.ledger.etcd
    for request in range(5):
        works = [Work(switch="tor-0-0", peer=f"h{request}-{n}", by="ada", at=time.time()) for n in range(MOST_PARTS)]
        assert change_works(etcd, read_works(etcd, 0), etcd.deadline(), works, ())
    RepairClient(client).end_works(["tor-0-0:*"])
    assert not RepairClient(client).works()
