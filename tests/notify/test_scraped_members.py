"""A drain that rests on a bundle's members waits for a real Prometheus to scrape them again."""

import json

import httpx
import pytest
from prometheus_client import CollectorRegistry, start_http_server

from hopsight_lab.network.exporter import Exporter
from tests.api.conftest import SHAPE

pytestmark = pytest.mark.cluster

DESK_SHAPE = SHAPE | {"parallel_links": 2}
LONG_S = 90


def test_members_that_went_down_just_before_the_question_are_not_counted(desk, tools):
    def verdict() -> str:
        url = f"http://{desk.addresses[0]}/drain-check?parts=leaf-0-0:tor-0-1"
        return httpx.get(url, timeout=LONG_S).json().get("verdict")

    events, registry = [], CollectorRegistry()
    registry.register(Exporter(desk.fabric, lambda: events))
    exporter = start_http_server(0, "127.0.0.1", registry)[0]
    try:
        repair = {
            "prometheus": {"url": tools.plain_prometheus(desk.addresses, f"127.0.0.1:{exporter.server_port}").url}
        }
        desk.config_file.write_text(json.dumps(json.loads(desk.config_file.read_text()) | {"repair": repair}))
        desk.supervisor.kill("api-0")
        desk.await_ready()
        for _ in range(3):
            desk.until(lambda: verdict() == "safe", LONG_S)
            events.append({"kind": "link_down", "switch": "leaf-0-1", "peer": "tor-0-1"})  # the view shows nothing
            assert verdict() == "unknown"
            events.clear()
    finally:
        exporter.shutdown()
