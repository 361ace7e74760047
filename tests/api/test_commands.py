import json
import subprocess
import sys
from dataclasses import replace

import pytest

from hopsight.base.records import Notice, Suspect

pytestmark = pytest.mark.cluster

HOPSIGHT = [sys.executable, "-m", "hopsight"]


def hopsight(*arguments: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*HOPSIGHT, *map(str, arguments)], capture_output=True, text=True, timeout=60)


def test_an_engineer_sees_reads_and_acknowledges_an_alert(desk):
    config = ("--config", desk.config_file)
    assert "No open alerts" in hopsight("alerts", *config).stdout
    desk.append("tor-0-1", loss=0.0011)
    assert "tor-0-1 drops 0.11% of packets going down" in hopsight("alerts", *config).stdout
    page = hopsight("switch", "tor-0-1", *config).stdout
    assert "is faulty" in page
    assert f"probe {2**60 + 1}: inside tor-0-1" in page
    acknowledged = json.loads(hopsight("ack", "tor-0-1", "--by", "ada", "--note", "[/x]", "--json", *config).stdout)
    assert (acknowledged["state"], acknowledged["by"]) == ("acknowledged", "ada")
    assert "ada: [/x]" in hopsight("alerts", *config).stdout


def test_following_prints_what_is_open_and_then_what_happens(desk):
    desk.append("tor-0-2")
    command = [*HOPSIGHT, "alerts", "--follow", "--json", "--api", desk.addresses[0]]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as follower:
        try:
            assert json.loads(follower.stdout.readline())["state"] == "firing"
            desk.append("tor-0-2", "resolved")
            assert json.loads(follower.stdout.readline())["state"] == "resolved"
        finally:
            follower.terminate()


def test_following_shows_updates_and_notices(desk):
    command = [*HOPSIGHT, "alerts", "--follow", "--api", desk.addresses[0]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as follower:
        try:
            assert "No open alerts" in follower.stdout.readline()
            desk.append("leaf-0-0", severity="warning")
            assert "warning: leaf-0-0 drops" in follower.stdout.readline()
            desk.append("leaf-0-0", "updated", 0.3, peer="tor-0-1", interface="Ethernet4", servers_affected=2)
            assert follower.stdout.readline().split(maxsplit=2)[1:] == [
                "updated",
                "critical: leaf-0-0 drops 30% of packets going down, towards the servers, "
                "on its link with tor-0-1 (Ethernet4); 2 servers affected\n",
            ]
            desk.view = replace(desk.view, notices=[Notice(kind="link_shut", switch="tor-1-0", text="a link is shut")])
            assert "notice        a link is shut" in follower.stdout.readline()
            desk.view = desk.healthy_view()
            assert "notice over   a link is shut" in follower.stdout.readline()
        finally:
            follower.terminate()


def test_a_switch_says_why_it_has_no_alert_yet_and_what_was_not_tested(desk, client):
    suspect = Suspect(switch="tor-1-4", waiting_for="evidence", text="leaf-1-0 fits as well")
    desk.view = replace(desk.view, suspects=[suspect], untested=["traffic inside one rack"])
    desk.until(lambda: client.coverage().suspects == [suspect])
    page = hopsight("switch", "tor-1-4", "--config", desk.config_file).stdout
    assert "No alert yet: leaf-1-0 fits as well" in page
    assert "not tested: traffic inside one rack" in page


def test_status_says_by_its_exit_code_whether_all_is_well(desk):
    ready = hopsight("status", "--config", desk.config_file)
    assert ready.returncode == 0
    assert "1,234 probes sent" in ready.stdout
    desk.supervisor.kill("api-1")
    dead = hopsight("status", "--api", desk.addresses[1])
    assert (dead.returncode, dead.stderr.count("\n")) == (1, 1)


def test_bad_input_gets_one_line_and_exit_code_2(desk, tmp_path):
    misspelt = tmp_path / "hopsight.json"
    misspelt.write_text(desk.config_file.read_text().replace('"topology":', '"topologie":'))
    for arguments, words in {
        ("api", "api-0", "--config", misspelt): f"{misspelt}: topology",
        ("api", "api-7", "--config", desk.config_file): "apis: has no api-7",
        ("switch", "tor-9-9", "--config", desk.config_file): "no switch tor-9-9",
        ("ack", "tor-1-1", "--config", desk.config_file): "no open alert",
    }.items():
        result = hopsight(*arguments)
        assert (result.returncode, result.stderr.count("\n")) == (2, 1)
        assert words in result.stderr
