"""An alert that grows reaches the pager again. Real processes, and a real Alertmanager with the shipped route."""

import json
import subprocess
import sys
import time

import httpx
import pytest

from hopsight.api.client import Refused
from hopsight_lab.cluster.local import Cluster
from hopsight_lab.scenario.schema import Scenario

pytestmark = pytest.mark.cluster

FABRIC = {"pods": 2, "tors_per_pod": 2, "leaves_per_pod": 2, "spines_per_plane": 2, "borders": 2, "hosts_per_tor": 8}
TOR, HOST = "tor-0-1", "host-0-1-3"
CABLE = {"at": 0, "kind": "loss", "switch": TOR, "peer": HOST, "rate": 0.005}
DEATH = {"at": 0, "kind": "switch_down", "switch": TOR}


def incidents(pager, switch: str) -> dict[str, str]:
    """The incidents as a pager keeps them: one for each group, by its page, with its last status."""
    bodies = [json.loads(request.body) for request in pager.requests if request.path == "/network"]
    return {b["groupLabels"].get("page"): b["status"] for b in bodies if b["groupLabels"].get("switch") == switch}


def silence(peer, alert: dict) -> None:
    """Silences an alert as Alertmanager's own button does."""
    matchers = [{"name": name, "value": value, "isRegex": False} for name, value in alert["labels"].items()]
    span = {"startsAt": alert["startsAt"], "endsAt": alert["endsAt"], "createdBy": "ada", "comment": "tomorrow"}
    httpx.post(f"{peer.url}/api/v2/silences", json=span | {"matchers": matchers}).raise_for_status()


def test_a_dead_switch_pages_within_10_s_though_one_of_its_cables_was_acknowledged(tools, until, tmp_path):
    pager, hook = tools.receiver(), tools.receiver()
    peer = tools.alertmanager(pager)
    scenario = Scenario.model_validate({"duration": 120, "fabric": FABRIC, "events": [CABLE, DEATH]})
    cluster = Cluster(scenario, tmp_path / "cluster")
    (cluster.folder / "hook.secret").write_text("whsec_" + "A" * 32)
    webhooks = {"b": {"url": hook.url, "secret_file": "hook.secret"}}
    tools.configure(cluster.config_path, alertmanagers={"a": {"url": peer.url}}, webhooks=webhooks)
    with cluster:
        cluster.wait_until_ready()
        cluster.lab.begin(0)
        until(lambda: incidents(pager, TOR) and peer.alerts()[TOR]["annotations"].get("peer") == HOST, 60)
        taken = cluster.client.ack(TOR, "ada", "tomorrow")
        silence(peer, peer.alerts()[TOR])

        onset, page = time.monotonic(), str(taken.page + 1)
        cluster.lab.begin(1)
        until(lambda: incidents(pager, TOR).get(page) == "firing", 10)
        print(f"paged {time.monotonic() - onset:.2f} s after the death")

        told = [json.loads(r.body) for r in pager.requests if r.path == "/network"][-1]["commonAnnotations"]
        assert told["servers_affected"] == "8" and not told.keys() & {"acknowledged", "peer"}
        with pytest.raises(Refused, match="has grown worse"):
            cluster.client.ack(TOR, "grace", seq=taken.seq, at=taken.at)
        assert cluster.client.ack(TOR, "grace").by == "grace"
        until(lambda: "scope" in [json.loads(request.body)["data"]["grew"] for request in hook.requests])


def test_no_page_gets_an_all_clear_until_the_alert_resolves_and_history_keeps_the_worst(desk, client, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    cable = {"peer": "host-0-1-1", "servers_affected": 1}
    desk.append(TOR, page=1, **cable)
    desk.until(lambda: incidents(pager, TOR) == {"1": "firing"})
    client.ack(TOR, "ada")
    desk.append(TOR, "updated", 1, kind="down", servers_affected=2, page=2, grew="scope")
    desk.until(lambda: incidents(pager, TOR) == {"1": "firing", "2": "firing"})
    desk.append(TOR, "updated", page=2, **cable)
    desk.until(lambda: peer.alerts()[TOR]["annotations"]["seq"] == "4")
    assert pager.pages(TOR) == ["firing", "firing"]
    desk.append(TOR, "resolved", page=2, **cable)
    desk.until(lambda: incidents(pager, TOR) == {"1": "resolved", "2": "resolved"})

    def printed(*words: str) -> str:
        command = [sys.executable, "-m", "hopsight", *words, "--config", desk.config_file]
        return subprocess.check_output(command, text=True)

    columns = "kind, worst_kind, worst_servers_affected, acknowledged_by, parts[1].peer AS peer"
    row = json.loads(printed("query", f"SELECT {columns} FROM alerts WHERE switch = '{TOR}'", "--json"))
    assert list(row.values()) == ["loss", "down", 2, None, "host-0-1-1"]
    worst = f"{TOR} forwards nothing; 2 servers affected"
    assert f"at its worst  {worst}" in printed("switch", TOR)
    assert httpx.get(f"http://{desk.addresses[0]}/console/switch?name={TOR}").json()["alerts"][0]["worst"] == worst


def test_a_fault_that_ends_while_alertmanager_restarts_gets_its_all_clear(desk, tools, notify):
    peer = tools.alertmanager(pager := tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    for switch in ("tor-1-0", "tor-1-1"):
        desk.append(switch, page=1)
    desk.until(lambda: pager.pages("tor-1-0") and pager.pages("tor-1-1"))
    desk.append("tor-1-2", page=1)
    desk.until(lambda: pager.pages("tor-1-2"))  # so it has logged the first two
    peer.stop()
    desk.append("tor-1-0", "resolved", page=1)
    peer.start()
    desk.until(lambda: pager.pages("tor-1-0") == ["firing", "resolved"])
    assert pager.pages("tor-1-1") == ["firing"]
