"""Requests that a paused API node carries out late, and maintenance that nobody ends."""

import socket
import time

import httpx
import pytest
from typer.testing import CliRunner

from hopsight.api.client import Client, Refused
from hopsight.base.config import split_address
from hopsight.repair.wiring import Wiring
from hopsight.status.schema import AS_OF_HEADER
from hopsight_lab.answers.traffic import with_traffic
from hopsight_lab.cli import lab
from hopsight_lab.drill.planned_work import work_on

pytestmark = pytest.mark.cluster


@pytest.fixture
def pauses_at_a_change(desk, client, monkeypatch) -> None:
    """The first API node is paused just as the client sends it something other than a GET."""
    request = client._http.request

    def pause_first(method, *args, **options):
        if method != "GET":
            desk.supervisor.pause("api-0")
        return request(method, *args, **options)

    monkeypatch.setattr(client._http, "request", pause_first)


def test_a_node_that_wakes_does_not_acknowledge_a_later_alert(desk, client, pauses_at_a_change):
    desk.append("tor-0-3")
    client.ack("tor-0-3", "ada")
    desk.append("tor-0-3", "resolved")
    later = desk.append("tor-0-3")
    desk.supervisor.resume("api-0")
    time.sleep(0.5)
    assert desk.ledger.latest_alerts()["tor-0-3"] == later


def test_a_node_that_wakes_does_not_start_maintenance_that_has_ended(desk, client, pauses_at_a_change):
    client.start_maintenance("tor-0-1", "ada")
    client.end_maintenance("tor-0-1")
    desk.supervisor.resume("api-0")
    time.sleep(0.5)
    assert client.maintenance() == []


@pytest.fixture(params=["hangs up", "stays connected"])
def held_up(request, desk):
    """Sends a plain request to the first API node, paused. The function that it returns wakes the node."""

    def send(method: str, path: str, body: bytes = b'{"by": "ada"}'):
        desk.supervisor.pause("api-0")
        line = socket.create_connection(split_address(desk.addresses[0]))
        head = f"{method} {path} HTTP/1.1\r\nhost: api\r\ncontent-type: application/json\r\ncontent-length: {len(body)}"
        line.sendall(f"{head}\r\n\r\n".encode() + body)
        time.sleep(0.5)  # the client's patience
        if request.param == "hangs up":
            line.close()

        def wake() -> None:
            with line:
                desk.supervisor.resume("api-0")
                time.sleep(1)

        return wake

    return send


def plain(desk, method: str, path: str, node: int = 1) -> None:
    httpx.request(method, f"http://{desk.addresses[node]}{path}", json={"by": "ada"}).raise_for_status()


def dated(desk, method: str, path: str, node: int = 1) -> None:
    url = f"http://{desk.addresses[node]}"
    seen = {"as_of": httpx.get(f"{url}/maintenance").headers[AS_OF_HEADER], "wait": True}
    httpx.request(method, url + path, params=seen, json={"by": "ada"}).raise_for_status()


@pytest.mark.parametrize(("late", "then"), [("PUT", "DELETE"), ("DELETE", "PUT")])
def test_a_plain_request_that_was_held_up_undoes_no_later_change(desk, client, held_up, late, then):
    wake = held_up(late, "/maintenance/tor-0-4")
    for method in (late, then):
        dated(desk, method, "/maintenance/tor-0-4")
    wake()
    assert [work.switch for work in client.maintenance()] == ["tor-0-4"] * (then == "PUT")
    client.end_maintenance("tor-0-4")


def test_a_plain_acknowledgement_that_was_held_up_takes_no_later_alert(desk, client, held_up):
    desk.append("tor-0-5")
    wake = held_up("POST", "/alerts/tor-0-5/ack")
    client.ack("tor-0-5", "ada")
    desk.append("tor-0-5", "resolved")
    later = desk.append("tor-0-5")
    wake()
    assert desk.ledger.latest_alerts()["tor-0-5"] == later


def test_dated_requests_in_quick_succession_at_either_node_all_apply(desk, client):
    time.sleep(1.5)  # since the last pause
    for number in range(12):
        dated(desk, "DELETE" if number % 2 else "PUT", "/maintenance/tor-0-6", node=number % 3 % 2)
    assert client.maintenance() == []


def test_maintenance_expires_and_cannot_be_for_good(desk, client):
    work = client.start_maintenance("tor-0-2", "ada", for_s=1)
    assert client.maintenance() == [work]
    desk.until(lambda: client.maintenance() == [])
    assert time.time() >= work.until
    with pytest.raises(Refused):
        client.start_maintenance("tor-0-2", "ada", for_s=1e9)


def test_a_drill_and_the_lab_s_command_start_maintenance_through_the_api(desk, client, tmp_path):
    def under_way():
        return [work.switch for work in client.maintenance()]

    seen = []
    started_at, ended_at = work_on(client, "tor-0-1", lambda: seen.append((time.time(), under_way())))
    assert started_at <= seen[0][0] <= ended_at and (seen[0][1], under_way()) == (["tor-0-1"], [])
    (tmp_path / "hopsight.yaml").write_text(desk.config_file.read_text())
    command = ["inject", "maintenance", "switch=tor-0-2", "--for", "1", "--folder", str(tmp_path)]
    assert CliRunner().invoke(lab.app, command).exit_code == 0 and under_way() == ["tor-0-2"]
    desk.until(lambda: under_way() == [])


def test_maintenance_that_begins_at_once_warns_of_a_link_that_was_just_shut(desk):
    desk.shut("leaf-1-0:tor-1-0", 1)
    url = f"http://{desk.addresses[0]}/maintenance/leaf-1-1"
    time.sleep(2)  # for that view to reach the api node
    try:
        warning = httpx.put(url, json={"by": "ada"}, timeout=30).raise_for_status().json()["warning"]
        assert "tor-1-0" in (warning or ""), "no warning"
    finally:
        httpx.delete(url, params=desk.as_of(), timeout=30).raise_for_status()


def test_maintenance_has_no_warning_on_a_sound_fabric_unless_its_client_does_not_wait(desk):
    url = f"http://{desk.addresses[0]}/maintenance"

    def warning(switch: str = "leaf-1-1", **query: object) -> str | None:
        reply = httpx.put(f"{url}/{switch}", params=query, json={"by": "ada"}, timeout=30)
        httpx.delete(f"{url}/{switch}", params=desk.as_of(), timeout=30).raise_for_status()
        return reply.raise_for_status().json()["warning"]

    time.sleep(2)  # for the sound view to reach the api node
    assert warning(**desk.as_of(wait="true")) is warning("leaf-0-1") is None
    assert "has not waited" in warning(**desk.as_of()) == warning("leaf-1-0", wait="false")


def test_a_client_with_one_api_node_and_a_seconds_patience_starts_maintenance(desk):
    time.sleep(2)  # for the sound view to reach the api node
    desk.view = with_traffic(desk.view, Wiring(desk.fabric), {"*:*": 2})  # as old as a real view's
    time.sleep(1)
    with Client(desk.addresses[:1]) as client:
        client.start_maintenance("leaf-0-0", "ada")
        assert [work.switch for work in client.maintenance()] == ["leaf-0-0"]
        client.end_maintenance("leaf-0-0")
