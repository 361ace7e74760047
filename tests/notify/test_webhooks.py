import base64
import json
import secrets
import subprocess
import sys
from itertools import groupby

import httpx
import pytest
from standardwebhooks import Webhook

from hopsight.ledger.alerts.deliveries import Deliveries

pytestmark = pytest.mark.cluster

SECRET = f"whsec_{base64.b64encode(secrets.token_bytes(32)).decode()}"


@pytest.fixture
def hooks(desk, notify):
    """Configures a webhook for each named receiver."""

    def configure(**receivers) -> None:
        (desk.config_file.parent / "hook.secret").write_text(SECRET + "\n")
        notify(webhooks={name: {"url": hook.url, "secret_file": "hook.secret"} for name, hook in receivers.items()})
        desk.until(lambda: Deliveries(desk.ledger.etcd).backlogs().keys() >= receivers.keys())

    return configure


def accepted(receiver) -> list[tuple[str, int]]:
    """The events that the receiver accepted, verified by the standard's own library."""
    bodies = [Webhook(SECRET).verify(sent.body, sent.headers) for sent in receiver.requests if sent.status < 300]
    return [(body["data"]["switch"], body["data"]["seq"]) for body in bodies]


def named(*events) -> list[tuple[str, int]]:
    return [(event.switch, event.seq) for event in events]


def test_two_api_nodes_deliver_what_is_open_and_then_each_event_once_in_order(desk, tools, hooks):
    desk.append("tor-0-0")
    desk.append("tor-0-0", "resolved")
    events, receiver = [desk.append("tor-0-1")], tools.receiver()
    hooks(tickets=receiver)
    events += [desk.append(f"tor-1-{n}", state) for state in ("firing", "resolved") * 3 for n in range(8)]
    desk.until(lambda: len(receiver.requests) >= len(events))
    assert accepted(receiver) == named(*events)
    assert b'"type": "alert.firing"' in receiver.requests[0].body


def test_a_failing_receiver_is_retried_across_our_restarts_and_holds_up_no_other(desk, tools, hooks):
    failing, working = tools.receiver(), tools.receiver()
    failing.status = 500
    hooks(failing=failing, working=working)
    events = [desk.append("tor-0-2"), desk.append("tor-0-2", "resolved")]
    desk.until(lambda: accepted(working) == named(*events) and len(failing.requests) >= 4, 3)
    assert len({request.headers["webhook-id"] for request in failing.requests}) == 1
    metrics = httpx.get(f"http://{desk.addresses[0]}/metrics").text
    assert 'hopsight_webhook_backlog_events{receiver="failing"} 2.0' in metrics

    desk.supervisor.kill("api-0", "api-1")
    events.append(desk.append("tor-0-2"))
    failing.status = 200
    desk.supervisor.start("api-0", "api-1")
    desk.until(lambda: accepted(failing) == accepted(working) == named(*events), 30)


def test_a_rejected_event_holds_up_no_later_one_and_never_overtakes_its_switchs_next(desk, tools, hooks):
    receiver = tools.receiver()
    receiver.rejects = b"corruption"
    hooks(picky=receiver)
    _, rejected = (desk.append(switch, kind="corruption") for switch in ("tor-0-4", "tor-0-5"))
    later = [desk.append("tor-0-6"), desk.append("tor-0-4", "resolved")]
    desk.until(lambda: accepted(receiver) == named(*later), 5)
    counted = 'hopsight_webhook_rejected_events{receiver="picky"} 1.0'
    desk.until(lambda: counted in httpx.get(f"http://{desk.addresses[0]}/metrics").text)

    receiver.rejects = None
    desk.supervisor.restart("api-0", "api-1")
    desk.until(lambda: accepted(receiver) == named(*later, rejected), 30)


def test_a_node_that_stalls_while_sending_is_taken_over_and_sends_nothing_old_when_it_wakes(desk, tools, hooks):
    receiver = tools.receiver()
    hooks(slow=receiver)
    desk.supervisor.pause("api-1")
    receiver.answering.clear()
    events = [desk.append("tor-0-3"), desk.append("tor-0-3", "resolved")]
    desk.until(lambda: receiver.requests)
    desk.supervisor.pause("api-0")
    desk.supervisor.resume("api-1")
    receiver.answering.set()
    desk.until(lambda: accepted(receiver)[-1] == named(*events)[-1], 15)
    desk.supervisor.resume("api-0")
    desk.supervisor.kill("api-1")
    events.append(desk.append("tor-0-3"))
    desk.until(lambda: accepted(receiver)[-1] == named(*events)[-1], 15)
    assert [event for event, _ in groupby(accepted(receiver))] == named(*events)
    assert receiver.requests[0].headers["webhook-id"] == receiver.requests[1].headers["webhook-id"]


def test_a_secret_that_is_not_one_gets_one_line(desk, tools, tmp_path):
    config_file = desk.config_file.with_name("bad-secret.json")
    config_file.write_text(desk.config_file.read_text())
    (tmp_path / "secret").write_text("long enough, but not base64")
    tools.configure(config_file, webhooks={"a": {"url": "http://127.0.0.1:1", "secret_file": str(tmp_path / "secret")}})
    command = [sys.executable, "-m", "hopsight", "api", "api-0", "--config", config_file]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)
    assert "secret_file: expected whsec_" in result.stderr


@pytest.mark.parametrize("status", [204, 404, 500])
def test_a_new_webhook_is_told_which_alerts_are_open_and_gets_them_whatever_it_answers(desk, tools, hooks, status):
    def heard() -> list[tuple[str, object]]:
        bodies = [json.loads(sent.body) for sent in receiver.requests if sent.status < 300]
        return [
            (body["type"], body["data"].get("switch") or {it["switch"] for it in body["data"]["open"]})
            for body in bodies
        ]

    desk.append("tor-0-6")
    receiver = tools.receiver()
    receiver.skips_greeting, receiver.rejects, receiver.rejects_with = False, b'"type": "ledger.', status
    hooks(**{f"new-{status}": receiver})
    desk.until(lambda: ("alert.firing", "tor-0-6") in heard())
    desk.append("tor-0-7")
    desk.until(lambda: ("alert.firing", "tor-0-7") in heard())
    receiver.rejects = None
    desk.until(lambda: "ledger.recovered" in dict(heard()), 30)
    assert dict(heard())["ledger.recovered"] == ({"tor-0-6"} if status == 204 else {"tor-0-6", "tor-0-7"})


def test_a_receiver_that_takes_eight_seconds_gets_each_event_once(desk, tools, hooks):
    receiver = tools.receiver()
    receiver.rejects, receiver.rejects_with, receiver.rejects_after_s = b"tor-1-5", 200, 8
    hooks(unhurried=receiver)
    events = [desk.append("tor-1-5"), desk.append("tor-1-5", "resolved")]
    desk.until(lambda: Deliveries(desk.ledger.etcd).backlogs()["unhurried"].unsent == 0, 30)
    assert accepted(receiver) == named(*events)


def test_both_api_nodes_wait_for_as_long_as_one_was_asked_to(desk, tools, hooks):
    receiver = tools.receiver()
    receiver.status, receiver.retry_after = 429, "4"
    hooks(limited=receiver)
    events = [desk.append("tor-1-6"), desk.append("tor-1-7")]
    desk.until(lambda: receiver.requests)
    receiver.status = 204
    desk.until(lambda: sorted(accepted(receiver)) == named(*events), 20)
    assert receiver.requests[1].seen_at - receiver.requests[0].seen_at >= 4
