"""A switch that is never probed is counted as unobserved wherever switches are counted."""

import httpx
import pytest

from hopsight.api.client import Client
from hopsight.base.inputs import read_model
from hopsight.topology.schema import TopologyFile


@pytest.fixture(scope="module")
def desk_with_a_switch_behind_a_tor(running_desk):
    desk = running_desk
    path = desk.config_file.with_name("topology.json")
    described = read_model(path, TopologyFile)
    tor = next(switch for switch in described.switches if switch.name == "tor-0-0")
    fields = {"name": "empty", "address": "10.250.0.1", "mac": "02:00:0a:fa:00:01", "ports": [tor.name], "chips": []}
    described.switches.append(tor.model_copy(update=fields))
    tor.ports.append("empty")
    path.write_text(described.model_dump_json())
    desk.supervisor.kill("api-0", "api-1")
    desk.await_ready()
    return desk


@pytest.mark.cluster
def test_the_list_and_the_metrics_agree_with_coverage(desk_with_a_switch_behind_a_tor):
    desk = desk_with_a_switch_behind_a_tor
    with Client(desk.addresses) as client:
        switches = {row.switch: row for row in client.switches()}
        assert len(switches) == client.coverage().switches
        assert (switches["empty"].coverage, client.switch("empty").reason) == ("unobserved", "left_out")
    metrics = httpx.get(f"http://{desk.addresses[0]}/metrics", trust_env=False).text
    assert 'hopsight_switches{coverage="unobserved",reason="left_out"} 1.0' in metrics


@pytest.mark.cluster
def test_the_page_counts_a_left_out_switch_as_coverage_does(desk_with_a_switch_behind_a_tor, page):
    desk = desk_with_a_switch_behind_a_tor
    page.goto(f"http://{desk.addresses[0]}/")
    page.get_by_text(f"{len(desk.fabric)} of {len(desk.fabric) + 1} switches watched and healthy").wait_for()
