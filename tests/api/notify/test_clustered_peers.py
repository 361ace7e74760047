"""Two real, clustered Alertmanagers with the shipped routes."""

import time

import httpx
import pytest

from hopsight.api.notify.posted import timestamp

pytestmark = pytest.mark.cluster


def test_a_page_does_not_come_again_after_its_all_clear(tools, until):
    pager, (one, other) = tools.receiver(), (f"127.0.0.1:{tools._port()}" for _ in range(2))
    routes = (tools.shipped / "alertmanager.yml").read_text().replace("http://pager.example", pager.url)
    flags = ((f"--cluster.listen-address={a}", f"--cluster.peer={b}") for a, b in ((one, other), (other, one)))
    peers = [tools._serve("prometheus-alertmanager", routes, "--storage.path", *own) for own in flags]
    page = {"labels": {"alertname": "SwitchFault", "source": "hopsight", "switch": "a"}, "startsAt": timestamp(1)}
    for life_s, status in ((3600, "firing"), (-1, "resolved")):
        for peer in peers:
            httpx.post(f"{peer.url}/api/v2/alerts", json=[page | {"endsAt": timestamp(time.time() + life_s)}])
        until(lambda status=status: status in pager.pages("a"), 40)
        time.sleep(18 if status == "resolved" else 3)
    assert pager.pages("a").count("firing") == 1, "it came again"
