"""The operator's Prometheus accepts connections, and never answers."""

import json
import socket
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

from hopsight.api.client import MAX_PATIENCE_S
from tests.api.conftest import SHAPE

pytestmark = pytest.mark.cluster

DESK_SHAPE = SHAPE | {"parallel_links": 2}


def test_drains_are_still_judged_in_time(desk):
    def verdict(rack: int) -> str:
        url = f"http://{desk.addresses[0]}/drain-check?parts=leaf-0-0:tor-0-{rack}"
        return httpx.get(url, timeout=MAX_PATIENCE_S).json()["verdict"]

    with socket.create_server(("127.0.0.1", 0)) as hung, ThreadPoolExecutor(6) as pool:
        repair = {"prometheus": {"url": f"http://127.0.0.1:{hung.getsockname()[1]}"}}
        desk.config_file.write_text(json.dumps(json.loads(desk.config_file.read_text()) | {"repair": repair}))
        desk.supervisor.kill("api-0")
        desk.await_ready()
        assert set(pool.map(verdict, range(6))) == {"unknown"}
