"""However many readers there are, and however slow, they delay only each other."""

import socket
import time

import httpx
import numpy as np
import psutil
import pytest

from hopsight.api.client import Client
from hopsight.base.config import split_address
from hopsight.base.records import Intent, Outcome, Seal, batch_id
from hopsight_lab.cluster.crowd import crowd

pytestmark = pytest.mark.cluster
PROBES = 2_000_000


def memory_mb(desk, node: str) -> float:
    (pid,) = (pid for pid, name in desk.supervisor.process_groups().items() if name == node)
    return psutil.Process(pid).memory_info().rss / 1e6


def test_long_polls_delay_no_alert_and_no_acknowledgement(desk):
    with Client(desk.addresses[:1]) as client, crowd(desk.addresses[0], client.alerts().cursor, 1200, 0):
        feed = client.follow_alerts(client.alerts().cursor)
        for switch in ("tor-0-0", "tor-0-1", "tor-0-2"):
            time.sleep(0.5)
            fired = desk.append(switch)
            assert next(feed) == fired
            assert client.ack(switch, "ada") == next(feed)
            assert time.time() - fired.at < 2, "a second each"


def test_readers_that_never_read_take_bounded_memory_and_one_that_reads_is_served(desk):
    intent = Intent(batch_id(desk.ledger.new_epoch("prober-0"), 0), PROBES, b"")
    assert desk.ledger.commit_intent(intent)
    assert desk.ledger.seal(Seal(intent, Outcome.answered, np.zeros(0, np.uint32), np.zeros(0, np.uint8)))
    with Client(desk.addresses[:1]) as client, crowd(desk.addresses[0], "0", 0, 200):
        desk.append("tor-1-0")
        client.ack("tor-1-0", "ada")
        page = httpx.get(f"http://{desk.addresses[0]}/feeds/outcomes", timeout=30, trust_env=False)
        assert len(page.content) > 9 * PROBES
        assert memory_mb(desk, "api-0") < 1000


@pytest.mark.parametrize(
    "flood",
    [b"GET /status HTTP/1.1\r\nhost: a\r\n\r\n" * 2000, b"GET /status HTTP/1.1\r\nhost: " + b"a" * 60_000],
    ids=["requests that wait for no answer", "a header without end"],
)
def test_a_connection_that_only_sends_takes_no_memory(desk, flood):
    before_mb = memory_mb(desk, "api-0")
    lines = [socket.create_connection(split_address(desk.addresses[0]), timeout=0.01) for _ in range(50)]
    for line in lines:
        try:
            line.sendall(flood)
            for _ in range(100):
                line.sendall(flood[-33 * 1000 :])
        except OSError:
            continue
    assert memory_mb(desk, "api-0") < before_mb + 100
    for line in lines:
        line.close()
