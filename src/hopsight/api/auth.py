"""Lets a request through only if its token allows it; or where there are no tokens, if it is meant for this machine.

It stands in front of the whole application, so a new route is closed unless it is listed here, and no body is
read from a stranger.
"""

import re
from collections.abc import Collection
from typing import Annotated

from fastapi import Depends, Request
from fastapi.responses import JSONResponse
from fastapi.security import HTTPBearer
from starlette.datastructures import Headers
from starlette.types import ASGIApp, Message, Receive, Scope, Send

from hopsight.security.tokens import Holder, Role, Roster

READS = ("GET", "HEAD")
# The same for every cluster, and a browser needs them before it can ask for a token.
PUBLIC_PATHS, PUBLIC_FOLDER = ("/", "/openapi.json"), "/static/"
# An address, or a name that no stranger's DNS server answers for.
_UNOWNED_HOST = re.compile(r"\[.*\]|[0-9.]+|[^.]*|.*\.localhost")

# Only tells OpenAPI of the scheme.
DOCUMENTED = Depends(HTTPBearer(auto_error=False, description="A viewer's or an operator's, from `hopsight keys`."))


class Auth:
    def __init__(self, app: ASGIApp, roster: Roster) -> None:
        self._app, self._roster = app, roster

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        refusal = None if scope["type"] == "lifespan" else self._refusal(scope)
        await (refusal or self._app)(scope, receive, send if "user" in scope else _then_closing(send))

    def _refusal(self, scope: Scope) -> JSONResponse | None:
        reads = scope.get("method") in READS
        if reads and (scope["path"] in PUBLIC_PATHS or scope["path"].startswith(PUBLIC_FOLDER)):
            return None
        scheme, _, token = Headers(scope=scope).get("authorization", "").partition(" ")
        holder = self._roster.holder_of(token.strip()) if scheme.lower() == "bearer" else None
        if holder is None:
            return JSONResponse({"detail": "this needs a valid token"}, 401, {"WWW-Authenticate": "Bearer"})
        if not reads and holder.role != Role.operator:
            return JSONResponse({"detail": f"{holder.name} is a {holder.role}, and this needs an operator"}, 403)
        scope["user"] = holder
        return None


def _then_closing(send: Send) -> Send:
    """Closes the connection after the answer, or a stranger could keep any number open with a request now and then."""

    async def send_last(message: Message) -> None:
        if message["type"] == "http.response.start":
            message = {**message, "headers": [*message.get("headers", ()), (b"connection", b"close")]}
        await send(message)

    return send_last


class LocalAuth:
    """Checks the Host header, since any web page can point its own name at 127.0.0.1 and then read and write there."""

    def __init__(self, app: ASGIApp, own_names: Collection[str]) -> None:
        self._app, self._own_names = app, own_names

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        host = "" if scope["type"] == "lifespan" else Headers(scope=scope).get("host", "")
        name = re.sub(r":[0-9]*$", "", host).lower()
        if name in self._own_names or _UNOWNED_HOST.fullmatch(name):
            return await self._app(scope, receive, send)
        detail = "without tokens, this answers only to an address, to localhost, or to the name in notify.console_url"
        await JSONResponse({"detail": detail}, 403)(scope, receive, send)


async def _holder(request: Request) -> Holder | None:
    return request.scope.get("user")


Caller = Annotated[Holder | None, Depends(_holder)]  # None on an API that asks for no tokens
