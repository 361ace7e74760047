"""Where alerts are sent: four webhooks, a real Alertmanager with its pager, and one of each that never answers."""

import base64
import json
import secrets
import shutil
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from random import Random
from threading import Lock, Thread

import httpx
from standardwebhooks import Webhook, WebhookVerificationError

from hopsight_lab.audit.api import Api

ROUTES = Path(__file__).parents[3] / "deploy/monitoring/alertmanager.yml"
BUSY = 0.03  # the share of its requests that the webhook `steady` answers with 503
MOODS_EVERY = 40  # of so many requests, `moody` asks for a wait at one, and is slow to answer another
RETRY_AFTER_S, SLOW_S = 3, 6
STUCK_EVERY, STUCK_S = 10, 30  # it crashes on the events of one switch in so many, for so long from the first


def is_rejected(event: dict) -> bool:
    """Whether the webhook `picky` rejects this event for ever."""
    return event.get("state") == "acknowledged" and event["switch"].endswith("1")


class Receivers:
    """The receivers, which listen until `running` is closed. `notify` is for hopsight's configuration."""

    def __init__(self, folder: Path, running: ExitStack) -> None:
        self.note: Callable[..., None] = lambda *_, **__: None
        secret, self._chance = f"whsec_{base64.b64encode(secrets.token_bytes(32)).decode()}", Random(0)
        (folder / "webhook.secret").write_text(secret)
        self._verifier, self._lock = Webhook(secret), Lock()
        self._moody_requests, self._stuck_until = 0, dict[str, float]()
        ours, deaf = self._serve(running), _url_of(running.enter_context(socket.create_server(("127.0.0.1", 0))))
        self._alertmanager = _start_alertmanager(folder, ours, running)
        hooks = {name: f"{ours}/{name}" for name in ("steady", "picky", "moody", "gone")} | {"deaf": deaf}
        self.notify = {
            "webhooks": {
                name: {"url": url, "secret_file": str(folder / "webhook.secret")} for name, url in hooks.items()
            },
            "alertmanagers": {"real": {"url": self._alertmanager}, "dead": {"url": deaf}},
        }

    def watch_alertmanager(self, api: Api) -> None:
        with httpx.Client(trust_env=False) as http:
            while not api.stop.wait(0.5):
                asked_at, alerts = time.time(), http.get(f"{self._alertmanager}/api/v2/alerts").json()
                self.note("alertmanager", asked_at=asked_at, alerts=[alert["labels"] for alert in alerts])

    def _serve(self, running: ExitStack) -> str:
        receive = self._receive

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                body = self.rfile.read(size := int(self.headers["Content-Length"]))
                if len(body) == size:  # or its sender was killed meanwhile
                    code = receive(self.path.strip("/"), {k.lower(): v for k, v in self.headers.items()}, body)
                    with suppress(OSError):
                        self.send_response(code)
                        if code == 429:
                            self.send_header("Retry-After", str(RETRY_AFTER_S))
                        self.send_header("Content-Length", "0")
                        self.end_headers()

            def log_message(self, *_: object) -> None:
                pass

        server = running.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        Thread(target=server.serve_forever, daemon=True).start()
        running.callback(server.shutdown)
        return _url_of(server.socket)

    def _receive(self, name: str, headers: dict[str, str], body: bytes) -> int:
        message = json.loads(body)
        if "alerts" in message:
            for alert in message["alerts"]:
                said = {"status": alert["status"], "annotations": alert["annotations"]}
                self.note("pages", receiver=name, **said, **alert["labels"])
            return 200
        try:
            signed = bool(self._verifier.verify(body, headers))
        except WebhookVerificationError:
            signed = False
        with self._lock:
            code, is_slow = self._answer(name, message["data"])
            said = {"id": headers.get("webhook-id"), "signed": signed, "code": code, "is_slow": is_slow}
            self.note(f"webhook/{name}", **said, **message)
        time.sleep(SLOW_S * is_slow)
        return code

    def _answer(self, name: str, event: dict) -> tuple[int, bool]:
        """The status code, and whether it comes slowly."""
        if name == "gone":
            return 410, False
        if name == "picky":
            return 422 if is_rejected(event) else 200, False
        if name == "steady":
            return 503 if self._chance.random() < BUSY else 200, False
        if switch := event.get("switch"):
            is_stuck = len(self._stuck_until) % STUCK_EVERY == 1
            if time.time() < self._stuck_until.setdefault(switch, time.time() + STUCK_S * is_stuck):
                return 500, False
        self._moody_requests += 1
        turn = self._moody_requests % MOODS_EVERY
        return 429 if turn == MOODS_EVERY // 4 else 200, turn == 3 * MOODS_EVERY // 4


def _start_alertmanager(folder: Path, pager: str, running: ExitStack) -> str:
    """Starts an Alertmanager with the routes that hopsight ships, and returns its URL."""
    program = shutil.which("prometheus-alertmanager") or shutil.which("alertmanager")
    if not program:
        raise SystemExit("audit: Alertmanager is not installed")
    (folder / "alertmanager.yml").write_text(ROUTES.read_text().replace("http://pager.example", pager))
    with socket.create_server(("127.0.0.1", 0)) as free:
        url = _url_of(free)
    flags = [f"--config.file={folder}/alertmanager.yml", f"--storage.path={folder}/alertmanager"]
    flags += [f"--web.listen-address={url.removeprefix('http://')}", "--cluster.listen-address="]
    running.callback(running.enter_context(subprocess.Popen([program, *flags], stderr=subprocess.DEVNULL)).kill)
    return url


def _url_of(listener: socket.socket) -> str:
    return f"http://127.0.0.1:{listener.getsockname()[1]}"
