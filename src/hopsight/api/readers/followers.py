"""A short way through the API for the usual long poll of the alert feed.

Each commit answers every follower, and each then asks again, so what one request costs decides how late the last of
them hears of an alert. The framework's routing and validation are most of that. Anything unusual goes to the route.
"""

import re

from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from hopsight.api.readers.feeds import AlertFeed
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.lineage import CURSOR_PATTERN, BadCursor

PATH, MAX_WAIT_S = "/feeds/alerts", 10
MOST_EVENTS = 32  # a longer page is worth a reader's turn
_USUAL = re.compile(rb"cursor=(%b)&wait_s=([0-9]{1,2}(?:\.[0-9]+)?)" % CURSOR_PATTERN.encode())


class Followers:
    def __init__(self, app: ASGIApp, feed: AlertFeed) -> None:
        self._app, self._feed = app, feed

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_feed = scope.get("method") == "GET" and scope["path"] == PATH
        poll = _USUAL.fullmatch(scope["query_string"]) if is_feed else None
        answer = None
        if poll and float(poll[2]) <= MAX_WAIT_S:
            answer = await self._answer(poll[1].decode(), float(poll[2]))
        await (answer or self._app)(scope, receive, send)

    async def _answer(self, cursor: str, wait_s: float) -> Response | None:
        try:
            await self._feed.await_events(cursor, wait_s)
            page = self._feed.recent_page(cursor, MOST_EVENTS)
        except BadCursor:
            return None
        except LedgerUnavailable as error:  # the route would wait for the ledger a second time
            return JSONResponse({"detail": str(error)}, 503)
        return Response(page, media_type="application/json") if page else None
