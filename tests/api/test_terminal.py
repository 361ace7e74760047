"""What the on-call commands print, and where they send the token."""

import getpass
import json
import os
import socket
import subprocess
import sys
import threading
import time
from dataclasses import replace
from types import SimpleNamespace

import pytest

from hopsight.api.client import ApiUnavailable, Client
from hopsight.base.records import Notice, Reason
from hopsight.cli import display, maintenance, queries
from hopsight.status.schema import ProbeReport
from hopsight_lab.cli import sandbox

pytestmark = pytest.mark.cluster

HOPSIGHT = [sys.executable, "-m", "hopsight"]
# Erases the line above, and writes the clipboard.
ESCAPES = "\x1b[1A\x1b[2K\x1b]52;c;aWQK\x1b\\\x9b2J\n12:00:00  resolved      tor-0-1 is clean again"


def hopsight(desk, *arguments: str) -> subprocess.CompletedProcess[str]:
    command = [*HOPSIGHT, *arguments, "--config", desk.config_file]
    return subprocess.run(command, capture_output=True, text=True, timeout=60, env=os.environ | {"NO_COLOR": "1"})


@pytest.mark.parametrize("command", [["alerts"], ["maintenance", "list"], ["query", "SELECT note FROM alerts"]])
def test_a_note_cannot_steer_the_terminal_or_pass_for_a_line_of_ours(desk, client, command):
    desk.append("tor-0-1")
    client.ack("tor-0-1", "mallory", ESCAPES)
    client.start_maintenance("tor-0-2", "mallory", ESCAPES)
    printed = hopsight(desk, *command).stdout
    client.end_maintenance("tor-0-2")
    assert "is clean again" in printed
    assert printed.replace("\n", "").isprintable()
    assert "\n12:00:00" not in printed


def test_a_follower_is_told_when_every_prober_has_gone(desk, client, capsys):
    changes = display.NoticeChanges(client.coverage().notices)
    desk.view = replace(desk.view, nodes={"analyzer-0": {}})
    desk.until(lambda: (coverage := client.coverage()).blind and not coverage.stale)
    changes.show(client.coverage())
    assert "blind" in capsys.readouterr().out
    desk.view = desk.healthy_view()
    desk.until(lambda: not client.coverage().blind)
    changes.show(client.coverage())
    assert "notice over" in capsys.readouterr().out


def test_a_notice_names_its_switch(desk, client):
    notice = Notice(kind="last_hop_loss", switch="tor-1-3", text=Reason.last_hop_loss.sentence)
    desk.view = replace(desk.view, notices=[notice])
    desk.until(lambda: client.coverage().notices)
    (line,) = (line for line in hopsight(desk, "alerts").stdout.splitlines() if notice.text in line)
    assert "tor-1-3" in line


def test_a_notice_has_the_time_at_which_it_began_and_is_in_the_json_of_those_who_ask(desk, client):
    notice = Notice(kind="last_hop_loss", switch="tor-1-3", text="old news", since=time.time() - 2 * 86400)
    desk.view = replace(desk.view, notices=[notice])
    desk.until(lambda: client.coverage().notices == [notice])
    (line,) = (line for line in hopsight(desk, "alerts").stdout.splitlines() if notice.text in line)
    assert line.startswith(time.strftime("%Y-%m-%d %H:%M:%S", time.localtime(notice.since)))
    assert all("seq" in json.loads(line) for line in hopsight(desk, "alerts", "--json").stdout.splitlines())
    last = hopsight(desk, "alerts", "--json", "--notices").stdout.splitlines()[-1]
    assert json.loads(last) == {"notice": notice.model_dump()}


def test_a_follower_of_json_is_told_when_a_notice_ends(capsys):
    notice = Notice(kind="last_hop_loss", switch="tor", text="", since=1)
    display.NoticeChanges([notice], as_json=True).show(SimpleNamespace(stale=False, blind=False, notices=[]))
    assert json.loads(capsys.readouterr().out) == {"notice_over": notice.model_dump()}


@pytest.mark.parametrize("reason", ["last_hop_loss", "congested", "masked", "mirror_lossy", "hosts_not_answering"])
def test_a_switch_that_may_be_losing_probes_is_not_said_to_be_measured_under_its_floor(desk, client, reason):
    """A view's floor is what the probes could have shown, whatever they did show."""
    desk.view.reasons[desk.fabric.number["tor-1-4"]] = Reason[reason]
    desk.until(lambda: client.switch("tor-1-4").reason == reason)
    assert client.switch("tor-1-4").floor == 1
    assert client.switch("tor-1-5").floor < 1


def test_an_alert_that_ends_because_its_switch_left_the_topology_is_not_called_clean(desk, capsys):
    desk.append("tor-1-6")
    display.show_event(desk.append("tor-1-6", "resolved", note="the topology no longer has this switch"))
    printed = capsys.readouterr().out
    assert "clean" not in printed
    assert "no longer has this switch" in printed


def test_up_goes_on_when_the_ledger_has_gone_back(desk, client, monkeypatch):
    """If the command's loop ends, so does every node. After a restore its cursor is beyond the end of the feed."""
    listings = iter([client.alerts().model_copy(update={"cursor": "999999"}), client.alerts()])
    monkeypatch.setattr(client, "alerts", lambda: next(listings))
    rounds = iter([[], [], []])
    monkeypatch.setattr(desk.supervisor, "revive", lambda: next(rounds))
    with pytest.raises(StopIteration):
        sandbox.narrate(desk.supervisor, client)


@pytest.mark.parametrize(
    "arguments", [["ack", "tor-0-3", "--note", "x" * 2001], ["maintenance", "start", "tor-0-3", "--hours", "inf"]]
)
def test_a_value_out_of_range_gets_one_line(desk, arguments):
    desk.append("tor-0-3")
    result = hopsight(desk, *arguments)
    assert (result.returncode, result.stderr.count("\n")) == (2, 1)


def test_a_token_for_another_machine_goes_in_the_clear_only_if_the_address_says_http(monkeypatch):
    """An example is `--api api-0.example:8080` with no authority, where the system trusts the API's certificate."""
    resolve = socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest: resolve("127.0.0.1", *rest))

    def first_bytes(address: str) -> bytes:
        heard = []
        with socket.create_server(("127.0.0.1", 0)) as server:

            def listen() -> None:
                with server.accept()[0] as line:
                    heard.append(line.recv(4096))

            (listener := threading.Thread(target=listen)).start()
            with (
                Client([f"{address}:{server.getsockname()[1]}"], "hst_secret") as client,
                pytest.raises(ApiUnavailable),
            ):
                client.status()
            listener.join()
        return heard[0]

    assert b"hst_secret" in first_bytes("http://api-0.example")
    assert b"hst_secret" not in first_bytes("api-0.example")


def test_a_follower_is_told_of_each_shut_link_of_a_switch_and_each_server_that_is_off(capsys):
    def printed(*notices: Notice) -> list[str]:
        changes.show(SimpleNamespace(stale=False, blind=False, notices=notices))
        return capsys.readouterr().out.splitlines()

    changes = display.NoticeChanges()
    first, second = (Notice(kind="link_shut", switch="leaf", text=f"its link to tor-{n} is shut") for n in (1, 2))
    printed(first)
    assert ["tor-2" in line for line in printed(first, second)] == [True]
    assert ["notice over" in line and "tor-1" in line for line in printed(second)] == [True]
    printed(Notice(kind="hosts_off", switch="tor", text="h-1: off"))
    (line,) = printed(Notice(kind="hosts_off", switch="tor", text="h-1, h-2: off"))
    assert "h-2" in line and "over" not in line


def test_a_user_without_a_name_can_acknowledge_and_begin_work(desk, client, monkeypatch):
    monkeypatch.setattr(getpass, "getuser", lambda: {}["getpwuid(): uid not found"])
    desk.append("tor-0-6")
    queries.ack("tor-0-6", config_file=desk.config_file)
    maintenance.start(["tor-0-6"], config_file=desk.config_file)
    [work] = client.maintenance()
    client.end_maintenance("tor-0-6")
    assert desk.ledger.latest_alerts()["tor-0-6"].by == work.by == f"uid {os.getuid()}"


def test_a_probe_that_its_prober_did_not_report_is_not_said_to_be_unsent(capsys):
    display.show_probe(ProbeReport(probe_id="1", outcome="insufficient_evidence", marked=None, hops=[]))
    assert "its prober did not report it" in capsys.readouterr().out
