"""Their tools: Debian's Alertmanager and Prometheus on the shipped configuration, and a receiver of webhooks."""

import json
import shutil
import signal
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import pytest
import yaml

from hopsight.cluster.supervisor import ProcessGroup
from hopsight.ledger import keys
from hopsight.ledger.etcd.calls import delete
from hopsight.notify.recoveries import NEW
from hopsight_lab.cluster.ports import Ports
from tests.api.conftest import browser, client, desk, page, running_desk, until

__all__ = ["browser", "client", "desk", "page", "running_desk", "until"]

SHIPPED = Path(__file__).parents[2] / "deploy" / "monitoring"


@dataclass
class Request:
    path: str
    headers: dict[str, str]
    body: bytes
    status: int
    seen_at: float


class Receiver:
    """Keeps every request. While `answering` is set it answers with `status`, unless the body has `rejects`.

    If it `skips_greeting`, it accepts the first message to a new webhook, and only counts that. One that comes after
    any other request is kept, since it would close alerts.
    """

    def __init__(self, port: int, stack: ExitStack) -> None:
        self.url, self.status = f"http://127.0.0.1:{port}", 204
        self.rejects: bytes | None = None
        self.rejects_with = 422  # or 0, to hang up
        self.rejects_after_s = 0.0
        self.retry_after: str | None = None  # sent with each failure
        self.skips_greeting, self.greetings = True, 0
        self.requests: list[Request] = []
        self.answering = threading.Event()
        self.answering.set()
        receiver = self

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body, status = self.rfile.read(int(self.headers["content-length"])), receiver.status
                if receiver.skips_greeting and NEW.encode() in body and not receiver.requests:
                    receiver.greetings += 1
                    self.send_response(204)
                    return self.end_headers()
                status = receiver.rejects_with if receiver.rejects and receiver.rejects in body else status
                receiver.requests.append(Request(self.path, dict(self.headers), body, status, time.monotonic()))
                receiver.answering.wait()
                time.sleep(receiver.rejects_after_s * (status == receiver.rejects_with))
                if not status:
                    return
                with suppress(OSError):  # its sender may have been killed meanwhile
                    self.send_response(status)
                    if receiver.retry_after and status >= 300:
                        self.send_header("Retry-After", receiver.retry_after)
                    self.end_headers()

            def log_message(self, *_: object) -> None:
                """The requests are kept instead."""

        server = stack.enter_context(ThreadingHTTPServer(("127.0.0.1", port), Handler))
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        stack.callback(server.shutdown)
        stack.callback(self.answering.set)

    def pages(self, switch: str | None, path: str = "/network") -> list[str]:
        """What Alertmanager has told the on-call engineer of a switch, or with None of hopsight itself."""
        bodies = [json.loads(request.body) for request in self.requests if request.path == path]
        return [body["status"] for body in bodies if body["groupLabels"].get("switch") == switch]


class Server:
    """An Alertmanager or a Prometheus."""

    def __init__(self, command: list[str], port: int, folder: Path, stack: ExitStack) -> None:
        self.url, self._log = f"http://127.0.0.1:{port}", folder / "log"
        self._command = [*command, f"--web.listen-address=127.0.0.1:{port}"]
        stack.callback(lambda: self.process and self.process.kill())
        self.start()

    def start(self) -> None:
        self.process: ProcessGroup | None = ProcessGroup(self._command, self._log)
        for _ in range(600):
            with suppress(httpx.TransportError):
                if httpx.get(f"{self.url}/-/ready").is_success:
                    return
            time.sleep(0.05)
        pytest.fail(self._log.read_text())

    def kill(self) -> None:
        self.process.kill()
        self.process = None

    def stop(self) -> None:
        """Stops the server as a service manager does, which lets an Alertmanager save its log of notifications."""
        self.process.send(signal.SIGTERM)
        for _ in range(600):
            if self._log.with_name("nflog").exists():
                break
            time.sleep(0.05)
        self.kill()

    def alerts(self, alertname: str = "SwitchFault") -> dict[str | None, dict]:
        """An Alertmanager's open alerts, by switch."""
        alerts = httpx.get(f"{self.url}/api/v2/alerts", params={"filter": f"alertname={alertname}"}).json()
        return {alert["labels"].get("switch"): alert for alert in alerts}

    def values(self, expression: str) -> list[float]:
        """A Prometheus's answer."""
        result = httpx.get(f"{self.url}/api/v1/query", params={"query": expression}).json()["data"]["result"]
        return [float(sample["value"][1]) for sample in result]


class Tools:
    shipped = SHIPPED

    def __init__(self, folder: Path, stack: ExitStack) -> None:
        self._folder, self._stack = folder, stack
        self._port = stack.enter_context(closing(Ports())).take

    @staticmethod
    def program(name: str) -> str:
        return shutil.which(name) or pytest.skip(f"needs {name}: apt-get install prometheus prometheus-alertmanager")

    def receiver(self) -> Receiver:
        return Receiver(self._port(), self._stack)

    def alertmanager(self, pager: Receiver, released: bool = False) -> Server:
        """An Alertmanager with the shipped routes, or those `released` with 0.2.0, which do not group by
        `alert_seq`."""
        settings = (SHIPPED / "alertmanager.yml").read_text().replace("http://pager.example", pager.url)
        settings = settings.replace(" alert_seq,", "") if released else settings
        return self._serve("prometheus-alertmanager", settings, "--storage.path", "--cluster.listen-address=")

    def prometheus(self, targets: list[str], authority: Path, token: str) -> Server:
        settings = yaml.safe_load((SHIPPED / "prometheus.yml").read_text())
        settings["global"] = {"scrape_interval": "1s", "evaluation_interval": "1s"}
        del settings["alerting"]  # its names are only examples
        settings["rule_files"] = [str(SHIPPED / name) for name in settings["rule_files"]]
        for job in settings["scrape_configs"]:
            job["static_configs"], job["tls_config"] = [{"targets": targets}], {"ca_file": str(authority)}
            job["authorization"], job["scrape_interval"] = {"credentials": token}, "1s"
        return self._serve("prometheus", yaml.safe_dump(settings), "--storage.tsdb.path")

    def plain_prometheus(self, apis: list[str], exporter: str) -> Server:
        """A Prometheus for api nodes without TLS or tokens, and for the lab's switches."""
        shipped = yaml.safe_load((SHIPPED / "prometheus.yml").read_text())["scrape_configs"]
        jobs = [(job["job_name"], job.get("metrics_path", "/metrics"), apis) for job in shipped]
        jobs = [
            {"job_name": name, "metrics_path": path, "static_configs": [{"targets": targets}]}
            for name, path, targets in (*jobs, ("gnmic", "/metrics", [exporter]))
        ]
        settings = {"global": {"scrape_interval": "2s"}, "scrape_configs": jobs}
        return self._serve("prometheus", yaml.safe_dump(settings), "--storage.tsdb.path")

    def _serve(self, name: str, settings: str, storage_flag: str, *flags: str) -> Server:
        port = self._port()
        folder = self._folder / f"{name}-{port}"
        folder.mkdir()
        (folder / "settings.yml").write_text(settings)
        command = [self.program(name), f"--config.file={folder / 'settings.yml'}", f"{storage_flag}={folder}", *flags]
        return Server(command, port, folder, self._stack)

    @staticmethod
    def configure(config_file: Path, **notify: object) -> None:
        config_file.write_text(json.dumps(yaml.safe_load(config_file.read_text()) | {"notify": notify}))


@pytest.fixture
def tools(tmp_path: Path) -> Iterator[Tools]:
    with ExitStack() as stack:
        yield Tools(tmp_path, stack)


@pytest.fixture(scope="module")
def module_tools(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Tools]:
    with ExitStack() as stack:
        yield Tools(tmp_path_factory.mktemp("tools"), stack)


@pytest.fixture
def notify(desk, tools: Tools):
    """Restarts the desk's api nodes with this `notify` section."""

    def restart_with(**settings: object) -> None:
        tools.configure(desk.config_file, **settings)
        desk.supervisor.kill("api-0", "api-1")
        desk.ledger.etcd.write(delete(keys.PAGED))  # the last test's alerts are not owed to this one's peers
        desk.await_ready()

    return restart_with
