"""An api node that cannot connect to an Alertmanager makes its calls through another api node that can.

That one needs no ledger: it only passes the calls on, to the alerts and the status of a peer in its own configuration.
A post must echo a recent reading of the relaying node's clock,
or one that had waited at a paused node would reopen a page that has ended since.
"""

import math
import threading
import time
from contextlib import suppress
from urllib.parse import quote

import httpx
from fastapi import Request, Response

from hopsight.base.config import Config
from hopsight.notify.notifier import REQUEST_S, Caller, Undelivered
from hopsight.notify.peer import endpoint_of
from hopsight.security import tls
from hopsight.security.tls import trust_for
from hopsight.security.tokens import token_of

FOLDER, STAMP, PEER_DATE = "/relay/", "hopsight-relay-stamp", "hopsight-peer-date"
STAMP_LIFE_S = 2 * REQUEST_S  # derived: a post follows its reading, and either may take so long
DIRECT_AGAIN_S = 10.0  # chosen: how often a node that is relayed tries its own way


class RelayedCaller(Caller):
    """Calls one peer, directly or through another api node. Ways are tried in the background, so that a dead one delays
    no call. Thread-safe."""

    def __init__(self, config: Config, node: str, peer: str) -> None:
        receiver, https = config.notify.alertmanagers[peer], config.security.https
        super().__init__(trust_for(receiver), receiver.headers)
        self._alerts_url, self._headers = endpoint_of(receiver)
        self._to_nodes = Caller(tls.trusting(https.authority if https else None), {"authorization": token_of(config)})
        urls = (f"{url}{FOLDER}{quote(peer, safe='')}/" for url in config.api_urls)
        self._relays = {name: url for name, url in zip(config.apis, urls, strict=True) if name != node}
        self._stamp, self._looked_at, self._looking = "", -math.inf, threading.Lock()

    def call(self, method: str, url: str, headers: dict[str, str], body: bytes | None) -> httpx.Response:
        relay = self.relay
        if relay and time.monotonic() > self._looked_at + DIRECT_AGAIN_S:
            self._try_ways([None])
        try:
            return self._call_by(relay, method, url, headers, body)
        except Undelivered as error:
            if relay:
                self.relay = None
            elif not error.has_arrived:
                self._try_ways([*self._relays])
            raise

    def _call_by(
        self, relay: str | None, method: str, url: str, headers: dict[str, str], body: bytes | None
    ) -> httpx.Response:
        if relay is None:
            return super().call(method, url, headers, body)
        there = self._relays[relay] + url.removeprefix(self._alerts_url.removesuffix("alerts"))
        reply = self._to_nodes.call(method, there, {STAMP: self._stamp}, body)
        self._stamp, reply.headers["date"] = reply.headers.get(STAMP, ""), reply.headers.get(PEER_DATE, "")
        return reply

    def _try_ways(self, relays: list[str | None]) -> None:
        def take_the_first_that_works() -> None:
            url = f"{self._alerts_url}?filter=alertname%3DHopsightHeartbeat"
            try:
                for relay in relays:
                    with suppress(Undelivered):
                        self._call_by(relay, "GET", url, self._headers, None)
                        self.relay = relay
                        break
            finally:
                self._looked_at = time.monotonic()
                self._looking.release()

        if self._looking.acquire(blocking=False):
            threading.Thread(target=take_the_first_that_works, name="relay-search", daemon=True).start()


class Relay:
    """Serves the other api nodes."""

    def __init__(self, config: Config) -> None:
        self._peers = config.notify.alertmanagers
        self._callers = {name: Caller(trust_for(peer), peer.headers) for name, peer in self._peers.items()}
        self._endpoints = {name: endpoint_of(peer) for name, peer in self._peers.items()}

    def pass_on(self, request: Request, body: bytes) -> Response:
        peer, _, what = request.scope["path"].removeprefix(FOLDER).rpartition("/")
        if peer not in self._peers or (request.method, what) not in (
            ("GET", "alerts"),
            ("GET", "status"),
            ("POST", "alerts"),
        ):
            return Response(status_code=404)
        if request.method == "POST" and not _is_recent(request.headers.get(STAMP, "")):
            return Response(status_code=408)
        alerts_url, headers = self._endpoints[peer]
        url = f"{alerts_url.removesuffix('alerts')}{what}?{request.scope['query_string'].decode()}".removesuffix("?")
        try:
            reply = self._callers[peer].call(request.method, url, headers | {"content-type": "application/json"}, body)
        except Undelivered as error:
            return Response(status_code=error.status or 502)
        told = {STAMP: repr(time.monotonic()), PEER_DATE: reply.headers.get("date", "")}
        return Response(reply.content if request.method == "GET" else b"", headers=told)


def _is_recent(stamp: str) -> bool:
    with suppress(ValueError):
        return 0 <= time.monotonic() - float(stamp) <= STAMP_LIFE_S
    return False
