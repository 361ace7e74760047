"""The calls to one Alertmanager, which pages and notices share."""

import json
from collections.abc import Iterator, Sequence
from contextlib import suppress
from typing import Any

from hopsight.base.config import Alertmanager
from hopsight.notify.notifier import Caller, Notifier, Undelivered
from hopsight.notify.posted import Posted, unix_s
from hopsight.security.tokens import bearer

MOST_POST_BYTES = 512 << 10  # chosen: half of what a proxy takes by default, and some hundreds of pages


class PeerNotifier(Notifier):
    kind = "alertmanager"

    def __init__(self, name: str, peer: Alertmanager, caller: Caller | None = None) -> None:
        super().__init__(name, peer, caller)
        self._url, self._headers = endpoint_of(peer)

    def _send(self, alerts: Sequence[Posted]) -> None:
        """Posts the alerts in their order. If the peer refuses one post, it is still given the rest."""
        refusal = None
        for body in bodies_of(alerts):
            try:
                self._post(self._url, self._headers, body)
            except Undelivered as error:
                if error.status != 400:
                    raise
                refusal = error
        if refusal:
            raise refusal
        self._clear_trouble()

    def _send_aside(self, alerts: Sequence[Posted]) -> None:
        """Posts alerts that count as no delivery."""
        for body in bodies_of(alerts):
            self._call("POST", self._url, self._headers | {"content-type": "application/json"}, body)

    def _status(self) -> Any:
        with suppress(Undelivered, ValueError):  # a proxy may pass only the alerts
            return json.loads(self._get(f"{self._url.removesuffix('alerts')}status", self._headers)[1])

    def _started_at(self) -> float | None:
        with suppress(LookupError, TypeError, ValueError):
            return unix_s(self._status()["uptime"])
        return None


def endpoint_of(peer: Alertmanager) -> tuple[str, dict[str, str]]:
    """The URL of a peer's alerts, and the headers for it."""
    return f"{str(peer.url).rstrip('/')}/api/v2/alerts", bearer(peer.token_file)


def bodies_of(alerts: Sequence[Posted]) -> Iterator[bytes]:
    """The alerts as JSON arrays of at most MOST_POST_BYTES."""
    some, size = list[bytes](), 1
    for text in (json.dumps(alert).encode() for alert in alerts):
        if some and size + len(text) + 1 > MOST_POST_BYTES:
            yield b"[%b]" % b",".join(some)
            some, size = [], 1
        some.append(text)
        size += len(text) + 1
    if some:
        yield b"[%b]" % b",".join(some)
