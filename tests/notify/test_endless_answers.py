"""A receiver that answers 200, and never ends the body or the headers, as a proxy that keeps a line alive may."""

import threading
import time
from collections.abc import Iterator
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from hopsight.api.client import Client
from hopsight.ledger.alerts.deliveries import Deliveries
from hopsight.notify.notifier import REQUEST_S
from hopsight.status.schema import Status

pytestmark = pytest.mark.cluster


class Endless(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.rfile.read(int(self.headers.get("content-length", 0)))
        self.send_response(200)
        if self.path.startswith("/headers"):
            self.flush_headers()
            self.wfile.write(b"x-padding:")
        else:
            self.end_headers()
        with suppress(OSError):
            for _ in range(60):
                self.wfile.write(b" ")
                time.sleep(1)

    def do_GET(self) -> None:
        self.do_POST()

    def log_message(self, *_: object) -> None:
        """Nobody reads it."""


@pytest.fixture
def url() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Endless) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def status_of(address: str) -> Status:
    with Client([address]) as client:
        return client.status()


def test_a_webhook_that_has_said_200_is_sent_the_next_event(desk, notify, url):
    (desk.config_file.parent / "hook.secret").write_text("whsec_" + "A" * 32)
    notify(webhooks={"endless": {"url": url, "secret_file": "hook.secret"}})
    deliveries = Deliveries(desk.ledger.etcd)
    desk.until(lambda: "endless" in deliveries.backlogs())
    desk.append("tor-0-0")
    desk.append("tor-0-1")
    desk.until(lambda: deliveries.backlogs()["endless"].unsent == 0, 3 * REQUEST_S)


def test_an_alertmanager_whose_list_never_ends_is_said_to_be_failing(desk, client, notify, url):
    notify(alertmanagers={"endless": {"url": url}})
    desk.until(lambda: "endless is not getting alerts" in " ".join(client.status().troubles), 3 * REQUEST_S)


def test_receivers_whose_headers_never_end_are_said_to_be_failing(desk, notify, url):
    (desk.config_file.parent / "hook.secret").write_text("whsec_" + "A" * 32)
    receiver = {"url": f"{url}/headers"}
    notify(webhooks={"slow": receiver | {"secret_file": "hook.secret"}}, alertmanagers={"slower": receiver})
    desk.until(lambda: "slow" in Deliveries(desk.ledger.etcd).backlogs())
    desk.append("tor-0-0")

    def troubles() -> str:
        return " ".join(trouble for node in desk.addresses for trouble in status_of(node).troubles)

    desk.until(lambda: all(f"{name} is not getting" in troubles() for name in ("slow", "slower")), 5 * REQUEST_S)
