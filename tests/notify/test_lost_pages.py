"""Ways in which a receiver could fail to hear of a fault."""

import base64
import json
import secrets
import signal
import subprocess
import time

import httpx
import pytest
import yaml

from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.notify.own_health import REPEAT_S

pytestmark = pytest.mark.cluster


def test_an_alert_that_the_ledger_has_lost_is_resolved_so_that_the_next_one_pages(desk, tools, notify):
    """After a restore the peer holds an alert for a switch of which the ledger has no event at all."""
    pager = tools.receiver()
    peer = tools.alertmanager(pager)
    labels = {"alertname": "SwitchFault", "source": "hopsight", "severity": "critical", "switch": "tor-0-7"}
    httpx.post(f"{peer.url}/api/v2/alerts", json=[{"labels": labels, "endsAt": "2999-01-01T00:00:00Z"}])
    desk.until(lambda: pager.pages("tor-0-7") == ["firing"])
    notify(alertmanagers={"a": {"url": peer.url}})
    desk.until(lambda: pager.pages("tor-0-7") == ["firing", "resolved"], 2 * REPEAT_S)
    desk.append("tor-0-7")
    desk.until(lambda: pager.pages("tor-0-7") == ["firing", "resolved", "firing"])


def test_one_500_from_a_receiver_that_is_coming_back_loses_no_event(desk, tools, notify):
    receiver = tools.receiver()
    receiver.status = 503
    hook_up(desk, notify, "restarting", receiver)
    desk.supervisor.kill("api-1")
    desk.append("tor-0-6")
    desk.append("tor-0-6", "updated", 0.3)
    time.sleep(31)

    receiver.status = 500
    receiver.answering.clear()
    desk.until(lambda: receiver.requests[-1].status == 500, 15)
    receiver.status = 204
    receiver.answering.set()

    def accepted() -> list[str]:
        return [json.loads(request.body)["type"] for request in receiver.requests if request.status == 204]

    desk.until(lambda: "alert.updated" in accepted(), 30)
    assert accepted() == ["alert.firing", "alert.updated"]


def hook_up(desk, notify, name: str, receiver) -> None:
    (desk.config_file.parent / "hook.secret").write_text(f"whsec_{base64.b64encode(secrets.token_bytes(32)).decode()}")
    notify(webhooks={name: {"url": receiver.url, "secret_file": "hook.secret"}})
    desk.until(lambda: name in Deliveries(desk.ledger.etcd).backlogs())


def test_a_receiver_that_answers_500_to_everything_counts_as_failing_and_then_gets_every_event(desk, tools, notify):
    receiver = tools.receiver()
    receiver.status = 500
    hook_up(desk, notify, "crashing", receiver)
    desk.supervisor.kill("api-1")
    desk.append("tor-0-5")
    desk.until(lambda: len(receiver.requests) > 8, 50)  # so for over 30 s
    time.sleep(1)
    troubles = httpx.get(f"http://{desk.addresses[0]}/status").json()["troubles"]
    receiver.status = 204
    desk.append("tor-0-5", "updated", 0.3)

    def accepted() -> list[str]:
        return [json.loads(request.body)["type"] for request in receiver.requests if request.status == 204]

    desk.until(lambda: "alert.updated" in accepted(), 30)
    assert (accepted(), "crashing is not getting" in " ".join(troubles)) == (["alert.firing", "alert.updated"], True)


def test_a_node_without_the_ledger_does_not_vouch_for_a_receiver(desk, tools, notify):
    """Such a node would outvote the one that tries, in `HopsightReceiverFailing`."""
    hook_up(desk, notify, "unasked", tools.receiver())

    def vouches() -> bool:
        scraped = httpx.get(f"http://{desk.addresses[0]}/metrics", timeout=10).text  # as long as Prometheus waits
        return 'receiver_up{kind="webhook",receiver="unasked"} 1' in scraped

    desk.until(vouches)
    desk.etcd.send(signal.SIGSTOP)
    try:
        desk.until(lambda: not vouches(), 30)
    finally:
        desk.etcd.send(signal.SIGCONT)
    desk.until(vouches, 60)


def test_an_alert_that_the_peer_holds_is_not_posted_again(desk, tools, notify):
    """On a slow path such a post would land after the other node's resolution, and page anew."""
    peer = tools.alertmanager(tools.receiver())
    notify(alertmanagers={"a": {"url": peer.url}}, console_url="http://127.0.0.1:1")
    desk.append("tor-0-3")
    desk.until(lambda: "tor-0-3" in peer.alerts())
    time.sleep(REPEAT_S)  # both nodes have seen it by now
    posted_at = peer.alerts()["tor-0-3"]["updatedAt"]
    time.sleep(REPEAT_S + 1)
    assert peer.alerts()["tor-0-3"]["updatedAt"] == posted_at


def test_the_shipped_prometheus_sends_its_alerts_somewhere(tools):
    """`HopsightDown` and the other rules reach nobody otherwise."""
    settings = yaml.safe_load((tools.shipped / "prometheus.yml").read_text())
    assert settings.get("alerting", {}).get("alertmanagers")


@pytest.mark.parametrize("rule", ["HopsightSwitchesUnobserved", "HopsightCoverageThin", "HopsightLossNotLocated"])
def test_one_stale_api_node_does_not_silence_the_rules_on_coverage(tools, tmp_path, rule):
    """To a stale node every switch is blind, so it counts none for any other reason."""
    reasons = {"mirror_silent": "unobserved", "loss_not_located": "partial", "blind": "unobserved"}
    counts = {"fresh": (5, 5, 0), "stale": (0, 0, 10)}
    series = [
        {"series": f'hopsight_switches{{instance="{node}",coverage="{state}",reason="{reason}"}}', "values": f"{n}x20"}
        for node, numbers in counts.items()
        for (reason, state), n in zip(reasons.items(), numbers, strict=True)
    ]
    firing = f'count(ALERTS{{alertname="{rule}",alertstate="firing"}})'
    check = {"expr": firing, "eval_time": "18m", "exp_samples": [{"labels": "{}", "value": 1}]}
    test = {"interval": "1m", "input_series": series, "promql_expr_test": [check]}
    timelines = {"rule_files": [str(tools.shipped / "rules.yml")], "tests": [test]}
    (tmp_path / "test.yml").write_text(yaml.safe_dump(timelines))
    subprocess.run([tools.program("promtool"), "test", "rules", tmp_path / "test.yml"], check=True)


def test_an_event_that_was_accepted_counts_though_another_node_has_taken_over_meanwhile(desk):
    """Where connecting takes seconds, every attempt outlasts its claim."""
    deliveries = Deliveries(desk.ledger.etcd)
    deliveries.begin("far", 0)
    first = deliveries.claim("far", deliveries.read("far"))
    second = deliveries.claim("far", deliveries.read("far"))
    deliveries.release("far", first, {"position": 1})
    assert (deliveries.read("far").position, deliveries.read("far").claimed) == (1, second.claimed)
    deliveries.release("far", second, {"position": 0})
    assert (deliveries.read("far").position, deliveries.read("far").claimed) == (1, None)
