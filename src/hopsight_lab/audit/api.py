"""Calls to the API nodes, as any program with an HTTP library would make them."""

import time
from threading import Event

import httpx

from hopsight_lab.audit.site import Site

TIMEOUT_S, RETRY_S, SHUN_S = 2.5, 0.1, 3.0


class Api:
    """Goes to the next of its nodes for every request, so each cursor is resumed at another node than gave it."""

    def __init__(self, site: Site, urls: list[str], stop: Event) -> None:
        self.urls, self.stop = urls, stop
        self._http = site.http(site.token, TIMEOUT_S)
        self._failed_at = dict.fromkeys(urls, -SHUN_S)
        self._turn = 0

    def attempt(self, method: str, path: str, body: dict | None = None, **query) -> httpx.Response | None:
        """Asks one node; None if it gave no answer, or said to try another."""
        self._turn += 1
        well = [url for url in self.urls if time.monotonic() - self._failed_at[url] > SHUN_S] or self.urls
        url = well[self._turn % len(well)]
        try:
            response = self._http.request(method, url + path, params=query, json=body)
            if response.status_code != 503:
                return response
        except httpx.TransportError:
            pass
        self._failed_at[url] = time.monotonic()
        return None

    def insist(self, method: str, path: str, body: dict | None = None, **query) -> httpx.Response:
        while not self.stop.is_set():
            if (response := self.attempt(method, path, body, **query)) is not None:
                return response
            time.sleep(RETRY_S)
        raise Stopped


class Stopped(Exception):
    """The drill is over."""
