"""Pausing and limiting, through the API and the commands."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator

import httpx
import pytest

from hopsight.api.client import Client, Refused
from hopsight.base import controls
from hopsight.base.controls import Change, Controls, Place, TooManyRules
from hopsight.base.records import Intent, batch_id
from hopsight.plan.deadlines import CONTROLS_S, SEND_WITHIN_S
from hopsight.status.schema import AS_OF_HEADER, ProbingRequest

pytestmark = pytest.mark.cluster


def ask(client: Client, action: str, by: str = "ada", **fields: object):
    return client.change_probing(ProbingRequest(action=action, by=by, **fields))


def command(desk, *words: str) -> subprocess.CompletedProcess:
    line = [sys.executable, "-m", "hopsight", *words, "--config", str(desk.config_file)]
    return subprocess.run(line, capture_output=True, text=True)


@pytest.fixture(autouse=True)
def no_rule_is_left(desk) -> Iterator[None]:
    yield
    places = tuple(rule.place for rule in desk.ledger.read_controls().rules)
    for change in (Change(action="resume", by="", at=0), Change(action="lift", places=places, by="", at=0)):
        desk.ledger.change_controls(change, desk.ledger.revision())


def test_a_pause_shows_everywhere_names_who_asked_and_outlasts_the_api_nodes(desk, client):
    assert "paused since" in command(desk, "probing", "pause", "--by", "Zoë", "--note", "[red]INC-7").stdout
    assert ask(client, "pause", "bob").paused.by == "Zoë"
    desk.supervisor.restart("api-0", "api-1")
    desk.until(lambda: not client.status().stale, 60)
    status = client.status()
    assert not status.ready and status.waiting_for == ["probing was paused by Zoë ([red]INC-7)"] == [status.paused]
    assert {(row.coverage, row.reason) for row in client.switches()} == {("unobserved", "paused")}
    assert "No switch is watched: probing was paused by Zoë ([red]INC-7)" in command(desk, "alerts").stdout
    desk.until(lambda: httpx.get(f"http://{desk.addresses[0]}/status").json()["stale"] is False, 60)
    metrics = httpx.get(f"http://{desk.addresses[0]}/metrics").text
    assert "\nhopsight_paused 1.0" in metrics and "\nhopsight_blind 0.0" in metrics
    assert command(desk, "probing", "resume", "--by", "bob").stdout == "Probing is on everywhere.\n"
    changes = json.loads(command(desk, "probing", "show", "--json").stdout)["changes"]
    assert [(change["action"], change["by"]) for change in changes[:2]] == [("resume", "bob"), ("pause", "Zoë")]
    desk.until(lambda: client.status().ready)


def test_every_batch_that_was_planned_without_a_change_expires_within_2_s_of_its_answer(desk, client):
    epoch, before = desk.ledger.new_epoch("prober-0"), desk.ledger.read_controls()
    assert desk.ledger.commit_intent(Intent(batch_id(epoch, 0), 1, b""), before.stamp) is True
    asked_at = ask(client, "pause").paused.at
    assert asked_at + SEND_WITHIN_S < time.time() + CONTROLS_S
    refusal = desk.ledger.commit_intent(Intent(batch_id(epoch, 1), 1, b""), before.stamp)
    assert isinstance(refusal, Controls) and refusal.paused and desk.ledger.read_intent(batch_id(epoch, 1)) is None


def test_a_request_that_waited_at_a_paused_node_does_not_undo_a_later_one(desk, client):
    url = f"http://{desk.addresses[0]}/probing"
    as_of = {"as_of": httpx.get(url).headers[AS_OF_HEADER]}
    ask(client, "pause")
    assert httpx.post(url, params=as_of, json={"action": "resume", "by": "late"}).status_code == 409
    other = httpx.post(url, params=as_of, json={"action": "exclude", "racks": ["tor-0-0"], "by": "late"}).json()
    assert other["paused"]["by"] == "ada" and [rule["name"] for rule in other["rules"]] == ["tor-0-0"]


def test_what_is_excluded_is_unobserved_and_a_host_is_not_vouched_for(desk, client):
    command(desk, "probing", "only", "--pod", "pod-0")
    command(desk, "probing", "exclude", "--rack", "tor-0-3", "--host", "host-0-1-0", "--by", "ada")
    assert "limited to 50 probes" in command(desk, "probing", "limit", "50", "--host", "host-0-2-0").stdout
    pod_1 = [name for name in desk.fabric.names if name.startswith(("tor-1", "leaf-1"))]
    desk.until(lambda: sorted(client.coverage().unobserved) == sorted([*pod_1, "tor-0-3"]), 2)
    assert client.status().ready and client.switch("leaf-1-0").reason == "excluded"
    urls = [f"http://{desk.addresses[0]}/console/host?name=host-0-1-{n}" for n in (0, 1)]
    desk.until(lambda: httpx.get(urls[1]).json()["verdict"] == "clear", 60)  # none is for 10 s after an earlier pause
    pages = [httpx.get(url).json() for url in urls]
    assert [page["verdict"] for page in pages] == ["unknown", "clear"]
    assert "The host host-0-1-0 is excluded, by ada." in pages[0]["answer"]
    assert [rule.name for rule in ask(client, "lift", pods=["pod-0"], racks=["tor-0-3"]).rules] == [
        "host-0-1-0",
        "host-0-2-0",
    ]


@pytest.mark.parametrize(
    ("words", "complaint"),
    [
        ("exclude", "exclude takes a pod, a rack or a host"),
        ("exclude --rack tor-0-0 --rack leaf-0-0", "no probed rack leaf-0-0; a rack goes by the name of its ToR"),
        ("limit 0 --pod pod-0", "limit: Input should be greater than or equal to 20"),
        ("only --pod pod-9", "no probed pod pod-9"),
    ],
)
def test_a_mistake_gets_one_line_and_changes_nothing(desk, client, words: str, complaint: str):
    result = command(desk, "probing", *words.split())
    assert result.returncode == 2 and complaint in result.stderr and result.stderr.count("\n") == 1
    assert client.probing().rules == []


def test_a_rule_for_a_host_that_has_left_the_topology_can_be_lifted(desk, client):
    change = Change(action="exclude", places=(Place(scope="host", name="gone"),), by="ada", at=0)
    desk.ledger.change_controls(change, desk.ledger.revision())
    assert ask(client, "lift", hosts=["gone"]).rules == []
    with pytest.raises(Refused, match="no probed host gone"):
        ask(client, "lift", hosts=["gone"])


def test_too_many_rules_are_refused_whole():
    places = tuple(Place(scope="host", name=str(number)) for number in range(controls.MOST_HOST_RULES + 1))
    with pytest.raises(TooManyRules, match="name their racks"):
        Controls().after(Change(action="exclude", places=places, by="ada", at=0))
