"""One api node has the ledger and no Alertmanager, and the other has Alertmanager and no ledger."""

import json
import signal
import time
from contextlib import ExitStack, closing

import httpx
import pytest

from hopsight.api.client import Client
from hopsight.base.config import load_config
from hopsight.base.records import AlertEvent
from hopsight.cluster.stand_in import Asked
from hopsight.cluster.supervisor import Supervisor
from hopsight.notify import relay
from hopsight.notify.own_health import BLIND_FOR_S, REPEAT_S
from hopsight.notify.peer import MOST_POST_BYTES, bodies_of
from hopsight.security.tokens import token_of
from hopsight_lab.cluster.ports import Ports

pytestmark = pytest.mark.cluster


def test_the_page_and_its_all_clear_go_through_the_other_and_no_blindness_is_paged(desk, tools, notify, tmp_path):
    peer = tools.alertmanager(pager := tools.receiver())
    with closing(Ports()) as ports:
        closed = ports.take()
        notify(alertmanagers={"a": {"url": f"http://127.0.0.1:{closed}"}})
        desk.supervisor.kill("api-1")
        theirs = json.loads(desk.config_file.read_text())
        theirs |= {"etcd": [closed], "notify": {"alertmanagers": {"a": {"url": peer.url}}}}
        (file := desk.config_file.with_name("without-ledger.json")).write_text(json.dumps(theirs))
        with Supervisor(file, tmp_path) as other, Client(desk.addresses[:1]) as client:
            other.start("api-1")
            desk.until(lambda: peer.alerts("HopsightHeartbeat"), 60)
            assert "reaches it through api-1" in " ".join(client.status().troubles)
            desk.append("tor-0-1")
            desk.until(lambda: pager.pages("tor-0-1") == ["firing"], 5)
            time.sleep(BLIND_FOR_S + 2)
            desk.append("tor-0-1", "resolved")
            desk.until(lambda: pager.pages("tor-0-1") == ["firing", "resolved"])
            assert not pager.pages(None)


def test_a_relay_passes_on_the_largest_post(desk, tools, notify):
    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    url, own = f"http://{desk.addresses[0]}/relay/a/alerts", {"authorization": token_of(load_config(desk.config_file))}
    alerts = [{"labels": {"alertname": "Many", "switch": f"{n}"}, "annotations": {"a": "x" * 900}} for n in range(999)]
    bodies = [*bodies_of(alerts)]
    assert len(bodies) == 2 and max(map(len, bodies)) <= MOST_POST_BYTES
    for body in bodies:
        stamp = httpx.get(url, headers=own).headers[relay.STAMP]
        assert httpx.post(url, content=body, headers=own | {relay.STAMP: stamp}).status_code == 200
    assert len(peer.alerts("Many")) == len(alerts)


def test_a_relay_serves_only_the_cluster_and_passes_on_no_post_that_was_held_up(desk, tools, notify):
    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}})
    url, own = f"http://{desk.addresses[0]}/relay/a", {"authorization": token_of(load_config(desk.config_file))}
    assert httpx.get(f"{url}/alerts", headers={"authorization": "Bearer guess"}).status_code == 404
    assert httpx.get(f"{url}/silences", headers=own).status_code == 404

    def post(name: str, stamp: object) -> int:
        alerts = [{"labels": {"alertname": name}}]
        return httpx.post(f"{url}/alerts", json=alerts, headers=own | {relay.STAMP: str(stamp)}).status_code

    stamp = float(httpx.get(f"{url}/alerts", headers=own).headers[relay.STAMP])
    assert [post("Fresh", stamp), post("Late", stamp - relay.STAMP_LIFE_S), post("Late", "")] == [200, 408, 408]
    assert peer.alerts("Fresh") and not peer.alerts("Late")


def test_without_the_ledger_a_page_that_only_the_cut_off_node_has_goes_through_the_other(desk, tools, notify, tmp_path):
    peer = tools.alertmanager(pager := tools.receiver())
    with closing(Ports()) as ports:
        notify(alertmanagers={"a": {"url": f"http://127.0.0.1:{ports.take()}"}})
        desk.supervisor.kill("api-1")
        theirs = json.loads(desk.config_file.read_text()) | {"notify": {"alertmanagers": {"a": {"url": peer.url}}}}
        (file := desk.config_file.with_name("with-the-peer.json")).write_text(json.dumps(theirs))
        url, own = f"http://{desk.addresses[0]}/stand-in/", {"authorization": token_of(load_config(file))}
        with Supervisor(file, tmp_path) as other, ExitStack() as outage:
            other.start("api-1")
            desk.until(lambda: peer.alerts("HopsightHeartbeat"), 60)
            desk.etcd.send(signal.SIGSTOP)
            outage.callback(desk.etcd.send, signal.SIGCONT)

            def is_taken() -> bool:
                event = AlertEvent(switch="tor-1-1", seq=1, state="firing", kind="loss", at=time.time())
                asked = Asked(apis=["api-0", "api-1"], event=event).model_dump_json()
                return httpx.post(url, content=asked, headers=own).is_success

            desk.until(is_taken)
            desk.until(lambda: pager.pages("tor-1-1"))
            outage.close()
            desk.until(lambda: "tor-1-1" in desk.ledger.latest_alerts())
            time.sleep(REPEAT_S + 2)
            assert pager.pages("tor-1-1") == ["firing"]
