import subprocess
import sys

import pytest

from hopsight.api.client import Refused

pytestmark = pytest.mark.cluster


def test_an_open_alert_can_be_acknowledged_though_its_switch_has_left_the_topology(desk, client):
    """The alert is resolved only once every prober is on the new file, so it pages for as long as one is down."""
    desk.append("tor-of-old")
    desk.until(lambda: [event.switch for event in client.alerts().events] == ["tor-of-old"])
    assert client.ack("tor-of-old", "ada").state == "acknowledged"


@pytest.mark.parametrize(
    "words",
    [("ack", "tor-0-1", "--note", "log " * 1000), ("maintenance", "start", "tor-0-1", "--hours", "nan")],
    ids=["a long note", "no number"],
)
def test_an_option_that_the_api_would_refuse_gets_one_line(desk, words):
    desk.append("tor-0-1")
    command = [sys.executable, "-m", "hopsight", *words, "--config", str(desk.config_file)]
    finished = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (finished.returncode, len(finished.stderr.splitlines())) == (2, 1)


@pytest.mark.parametrize("name", ["..", ".", "tor-0-1/.."])
def test_a_name_of_dots_leads_to_no_other_route(client, name):
    with pytest.raises(Refused, match="the topology has no switch"):
        client.switch(name)
