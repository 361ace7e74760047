"""Requests from the cluster's own nodes. They carry a token made from its secret, which opens no other route."""

import asyncio
import hmac
from collections.abc import Callable, Mapping
from contextlib import suppress

from fastapi import Request, Response
from starlette.requests import ClientDisconnect
from starlette.types import ASGIApp, Receive, Scope, Send

from hopsight.base.config import Config
from hopsight.security.tokens import token_of

Handler = Callable[[Request, bytes], Response]


class ClusterRoutes:
    """Stands in front of the API's own tokens, and passes on all else. Its threads are not those that readers hold."""

    def __init__(self, app: ASGIApp, config: Config, by_folder: Mapping[str, Handler]) -> None:
        self._app, self._token, self._by_folder = app, token_of(config).encode(), by_folder

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        path = scope["path"] if self._token and scope["type"] == "http" else ""
        handler = self._by_folder.get(path[: path.find("/", 1) + 1])
        if not (handler and hmac.compare_digest(dict(scope["headers"]).get(b"authorization", b""), self._token)):
            return await self._app(scope, receive, send)
        request = Request(scope, receive)
        with suppress(ClientDisconnect):
            response = await asyncio.to_thread(handler, request, await request.body())
            await response(scope, receive, send)
