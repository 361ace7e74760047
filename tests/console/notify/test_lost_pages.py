"""Ways in which a receiver could fail to hear of a fault."""

import base64
import json
import secrets
import subprocess
import time

import httpx
import pytest
import yaml

from hopsight.console.notify.alertmanager import REPEAT_S
from hopsight.console.notify.webhooks import CRASHING_FOR_S
from hopsight.ledger.deliveries import Deliveries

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
    (desk.config_file.parent / "hook.secret").write_text(f"whsec_{base64.b64encode(secrets.token_bytes(32)).decode()}")
    notify(webhooks={"restarting": {"url": receiver.url, "secret_file": "hook.secret"}})
    desk.until(lambda: "restarting" in Deliveries(desk.ledger.etcd).backlogs())
    desk.supervisor.kill("api-1")
    desk.append("tor-0-6")
    desk.append("tor-0-6", "updated", 0.3)
    time.sleep(CRASHING_FOR_S + 1)

    receiver.status = 500
    receiver.answering.clear()
    desk.until(lambda: receiver.requests[-1].status == 500, 15)
    receiver.status = 204
    receiver.answering.set()

    def accepted() -> list[str]:
        return [json.loads(request.body)["type"] for request in receiver.requests if request.status == 204]

    desk.until(lambda: "alert.updated" in accepted(), 30)
    assert accepted() == ["alert.firing", "alert.updated"]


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
