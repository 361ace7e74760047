"""Api nodes at the end of a slow path, and one whose tokens file differs from the others'."""

import json
import os
import subprocess
import sys
import threading
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import httpx
import pytest

from hopsight.api.client import ApiUnavailable, Client, Refused

pytestmark = pytest.mark.cluster


@pytest.fixture
def front(desk):
    """Makes an address that leads to api-0, whose answers come late; or one that always gives that status."""
    servers = []

    def serve(delay_s: float = 0, status: int | None = None) -> str:
        class Handler(BaseHTTPRequestHandler):
            def answer(self) -> None:
                with suppress(OSError, httpx.TransportError):
                    body = self.rfile.read(int(self.headers.get("content-length", 0)))
                    reply = httpx.Response(status or 500, json={"detail": "not for you"})
                    if status is None:
                        url, headers = f"http://{desk.addresses[0]}{self.path}", dict(self.headers)
                        reply = httpx.request(
                            self.command, url, headers=headers, content=body, timeout=30, trust_env=False
                        )
                    time.sleep(delay_s)
                    self.send_response_only(reply.status_code)
                    for header in reply.headers.items():
                        self.send_header(*header)
                    self.end_headers()
                    self.wfile.write(reply.content)

            do_GET = do_POST = do_PUT = do_DELETE = answer

        servers.append(server := ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, daemon=True).start()
        return f"127.0.0.1:{server.server_port}"

    yield serve
    for server in servers:
        server.shutdown()
        server.server_close()


def command(addresses: list[str], *words: str) -> subprocess.CompletedProcess:
    apis = [word for address in addresses for word in ("--api", address)]
    environment = {name: value for name, value in os.environ.items() if not name.startswith("HOPSIGHT_")}
    return subprocess.run(
        [sys.executable, "-m", "hopsight", *words, *apis, "--json"], capture_output=True, text=True, env=environment
    )


def test_the_commands_work_over_a_slow_path_and_a_change_is_made_once(desk, front):
    far, fired = [front(delay_s=1.2), front(delay_s=1.2)], desk.append("tor-0-1")
    listed = command(far, "alerts")
    assert (listed.returncode, listed.stderr) == (0, "")
    assert json.loads(listed.stdout)["switch"] == "tor-0-1"
    assert command(far, "ack", "tor-0-1", "--by", "ada").returncode == 0
    assert desk.ledger.latest_alerts()["tor-0-1"].seq == fired.seq + 1


def test_a_command_still_gives_up_on_nodes_that_never_answer(front):
    result = command([front(delay_s=60, status=503)], "status")
    assert result.returncode == 1
    assert "no API node can answer" in result.stderr


@pytest.mark.parametrize("status", [401, 403])
def test_a_node_that_refuses_the_token_is_passed_over(desk, front, status):
    desk.append("tor-0-2")
    result = command([front(status=status), front(delay_s=1.2)], "ack", "tor-0-2", "--by", "ada")
    assert (result.returncode, result.stderr) == (0, "")


def test_a_follower_goes_on_while_any_node_takes_its_token(desk, client, front):
    desk.until(client.alerts)
    cursor, stop = client.alerts().cursor, threading.Event()
    with Client([front(status=401), desk.addresses[1]]) as follower:
        threading.Timer(2, desk.append, ["tor-0-3"]).start()
        (limit := threading.Timer(60, stop.set)).start()
        try:
            assert next(follower.follow_alerts(cursor, stop)).switch == "tor-0-3"
        finally:
            limit.cancel()


@pytest.mark.parametrize("other", ["refuses too", "is down", "hangs", "is behind a proxy, and down"])
def test_a_token_that_no_node_takes_is_refused_aloud(front, other):
    second = {"refuses too": {"status": 401}, "hangs": {"status": 401, "delay_s": 60}}.get(other, {"status": 502})
    addresses, stop = [front(status=401), "127.0.0.1:1" if other == "is down" else front(**second)], threading.Event()
    result = command(addresses, "alerts")
    assert result.returncode == 2
    assert "not for you" in result.stderr
    (limit := threading.Timer(60, stop.set)).start()
    with Client(addresses) as follower, pytest.raises(Refused, match="not for you"):
        next(follower.follow_alerts("", stop))
    limit.cancel()


def test_a_node_that_has_lost_the_ledger_for_a_moment_has_taken_the_token(front):
    with Client([front(status=401), front(status=503)]) as client, pytest.raises(ApiUnavailable):
        client.alerts()
