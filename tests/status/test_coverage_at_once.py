"""What a client has been told is in the next answer of `/coverage`, at either node."""

import time
from concurrent.futures import ThreadPoolExecutor

import httpx
import pytest

pytestmark = pytest.mark.cluster


@pytest.fixture
def http():
    with httpx.Client(trust_env=False, timeout=30) as client:
        yield client


def test_a_switch_is_not_healthy_once_its_maintenance_is_confirmed(desk, http):
    """The localizer has not heard of it yet."""
    url = f"http://{desk.addresses[0]}"
    http.put(f"{url}/maintenance/tor-0-0", json={"by": "ada"}).raise_for_status()
    try:
        assert "tor-0-0" in http.get(f"{url}/coverage").json()["unobserved"]
    finally:
        http.delete(f"{url}/maintenance/tor-0-0", params=desk.as_of())


def test_a_switch_is_faulty_at_a_node_that_has_just_woken_once_a_reader_has_its_alert(desk, http):
    reading, woken = (f"http://{address}" for address in desk.addresses)
    for switch in (f"tor-{pod}-{tor}" for pod in range(2) for tor in range(8)):
        with ThreadPoolExecutor() as pool:
            http.get(f"{woken}/coverage")
            desk.supervisor.pause("api-1")
            try:
                desk.append(switch)
                assert switch in http.get(f"{reading}/alerts").text
                asked = pool.submit(http.get, f"{woken}/coverage")
                time.sleep(0.2)
            finally:
                desk.supervisor.resume("api-1")
            report = asked.result().json()
        assert switch in report["faulty"] or report["stale"]
