"""A Prometheus may have machines whose names begin alike."""

import json
import shutil
import subprocess

import httpx
import pytest

from hopsight.base.config import PortCounters, PortQueries
from hopsight.repair.port_counters import Prometheus


@pytest.fixture
def report(scene):
    def of(discards: dict[str, float]):
        def answer(request: httpx.Request) -> httpx.Response:
            found = discards.items() if b"discards" in request.content else ()
            series = [{"metric": {"source": name, "interface_name": "e1"}, "value": [0, rate]} for name, rate in found]
            return httpx.Response(200, json={"data": {"result": series}})

        source = Prometheus(PortCounters(url="http://127.0.0.1:1"))
        source._http = httpx.Client(transport=httpx.MockTransport(answer))
        return source.report(scene.alert("tor-0-0", peer="leaf-0-0", interface="e1"), scene.wiring)

    return of


def test_a_switch_is_found_with_a_domain_and_a_port(report):
    assert [(port.switch, port.discards) for port in report({"tor-0-0.east:6030": 7}).ports] == [("tor-0-0", 7)]


def test_two_sites_switches_of_one_name_are_not_taken_for_each_other(report):
    found = report({"tor-0-0.east:6030": 0, "tor-0-0.west:6030": 7})
    assert not found.ports and not found.readings and "both tor-0-0.east and tor-0-0.west" in found.trouble


def test_the_rest_of_another_switchs_name_is_not_taken_for_a_domain(scene, report):
    scene.fabric.number["tor-0-0.b"] = scene.fabric.number["tor-0-1"]
    assert [port.discards for port in report({"tor-0-0": 0, "tor-0-0.b": 7}).ports] == [0]


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs Prometheus's promtool")
def test_by_the_default_queries_a_state_without_its_label_is_not_down(tmp_path):
    """gnmic may be told to map states to numbers."""
    name, query = "interfaces_interface_state_oper_status", PortQueries().link_down.replace("$ports", 'source="a"')
    down, numbered = f'{name}{{source="a",oper_status="DOWN"}}', f'{name}{{source="a"}}'
    case = {
        "input_series": [{"series": series, "values": "1"} for series in (down, numbered)],
        "promql_expr_test": [{"expr": query, "exp_samples": [{"labels": down, "value": 1}]}],
    }
    (tmp_path / "case.json").write_text(json.dumps({"tests": [case | {"interval": "1m"}]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "case.json"], check=True)
