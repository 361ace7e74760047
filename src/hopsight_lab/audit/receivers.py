"""Where alerts are sent: two webhooks, a real Alertmanager with its pager, and one of each that never answers."""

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
from threading import Thread

import httpx
from standardwebhooks import Webhook, WebhookVerificationError

from hopsight_lab.audit.api import Api

ROUTES = Path(__file__).parents[3] / "deploy/monitoring/alertmanager.yml"
BUSY = 0.03  # the share of its requests that the webhook `steady` answers with 503


def is_rejected(event: dict) -> bool:
    """By the webhook `picky`, for ever."""
    return event.get("state") == "acknowledged" and event["switch"].endswith("1")


class Receivers:
    """They listen until `running` is closed. `notify` is for hopsight's configuration."""

    def __init__(self, folder: Path, running: ExitStack) -> None:
        self.note: Callable[..., None] = lambda *_, **__: None
        secret, self._chance = f"whsec_{base64.b64encode(secrets.token_bytes(32)).decode()}", Random(0)
        (folder / "webhook.secret").write_text(secret)
        self._verifier = Webhook(secret)
        ours, deaf = self._serve(running), _url_of(running.enter_context(socket.create_server(("127.0.0.1", 0))))
        self._alertmanager = _start_alertmanager(folder, ours, running)
        hooks = {"steady": f"{ours}/steady", "picky": f"{ours}/picky", "deaf": deaf}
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
                self.note("pages", receiver=name, status=alert["status"], **alert["labels"])
            return 200
        try:
            signed = bool(self._verifier.verify(body, headers))
        except WebhookVerificationError:
            signed = False
        refused = is_rejected(message["data"]) if name == "picky" else self._chance.random() < BUSY
        code = {"picky": 422, "steady": 503}[name] if refused else 200
        self.note(f"webhook/{name}", id=headers.get("webhook-id"), signed=signed, code=code, **message)
        return code


def _start_alertmanager(folder: Path, pager: str, running: ExitStack) -> str:
    """With the routes that hopsight ships."""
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
