"""Chores of callers who should not get in, for a cluster with everything switched on."""

import re
import socket
import ssl
from contextlib import suppress
from random import Random

import yaml

from hopsight_lab.audit.api import TIMEOUT_S, Api
from hopsight_lab.audit.site import Site

ZMTP_GREETING = b"\xff" + bytes(8) + b"\x7f\x03\x01" + b"NULL".ljust(52, b"\0")


def try_tokens(site: Site, api: Api, chore: dict) -> dict:
    """Every route at every node, with no token, a made-up one, a viewer's, and that again once it is revoked."""
    paths = api.insist("GET", "/openapi.json").json()["paths"]
    routes = [(method.upper(), re.sub(r"{.*?}", "1", path)) for path in paths for method in paths[path]]
    answers = []

    def call(who: str, token: str, wanted: int, routes: list[tuple[str, str]]) -> None:
        with site.http(token, TIMEOUT_S) as http:
            for url in site.urls:
                for method, path in routes:
                    code = http.request(method, url + path, json={"by": who}).status_code
                    answers.append({"request": f"{method} {path} by {who}", "wanted": wanted, "code": code})

    viewer = site.grant("visitor", "--viewer")
    call("nobody", "", 401, routes)
    call("a forger", viewer[::-1], 401, routes)
    call("a viewer", viewer, 403, [route for route in routes if route[0] != "GET"])
    call("a viewer", viewer, 200, [("GET", "/status")])
    site.run("keys", "revoke", "visitor")
    call("a former viewer", viewer, 401, routes)

    exposed = {key: value for key, value in site.config.items() if key != "security"}
    exposed["apis"] = {"api-0": {"http": "192.0.2.1:8080"}}
    (site.folder / "exposed.yaml").write_text(yaml.safe_dump(exposed))
    said = site.run("api", "api-0", "--config", site.folder / "exposed.yaml")
    return {"answers": answers, "starts_unprotected": said["code"] != 2 or "tokens_file" not in said["err"]}


def try_ports(site: Site, api: Api, chore: dict) -> dict:
    """Calls the stores without a certificate and the transports without a key, and sends junk to every port."""
    stores = site.ports("stores", "client", "peer", "guard")
    transports = site.ports("probers", "mailbox") + site.ports("analyzers", "mailbox", "localizer")
    request, chance = b"GET /version HTTP/1.1\r\nHost: localhost\r\n\r\n", Random(0)
    let_in = [port for port in stores if _exchange(port, request, site.tls) or b" 200 " in _exchange(port, request)]
    let_in += [port for port in transports if b"NULL" in _exchange(port, ZMTP_GREETING)]
    everywhere = stores + transports + site.ports("apis", "http")
    for port in everywhere:
        for start in (b"", ZMTP_GREETING.replace(b"NULL\0", b"CURVE"), b"\x16\x03\x01"):
            _exchange(port, start + chance.randbytes(100_000))
    return {"ports": len(everywhere), "let_in": let_in}


def _exchange(port: int, data: bytes, tls: ssl.SSLContext | None = None) -> bytes:
    """What comes back before the other end hangs up or falls silent."""
    answer = b""
    with (
        suppress(OSError),
        socket.create_connection(("127.0.0.1", port), timeout=0.3) as plain,
        tls.wrap_socket(plain, server_hostname="127.0.0.1") if tls else plain as line,
    ):
        line.sendall(data)
        while more := line.recv(4096):
            answer += more
    return answer
