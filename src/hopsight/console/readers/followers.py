"""A short way through the API for the usual long poll of the alert feed.

Each commit answers every follower, and each then asks again, so what one request costs decides how late the last of
them hears of an alert. The framework's routing and validation are most of that. Anything unusual goes to the route.
"""

import re

from starlette.responses import JSONResponse, Response
from starlette.types import ASGIApp, Receive, Scope, Send

from hopsight.console.readers.feeds import AlertFeed
from hopsight.ledger.client import LedgerUnavailable
from hopsight.ledger.history import BadCursor

PATH, MAX_WAIT_S = "/feeds/alerts", 10
MOST_EVENTS = 32  # a longer page is worth a reader's turn
_USUAL = re.compile(rb"cursor=([0-9]{1,15})&wait_s=([0-9]{1,2}(?:\.[0-9]+)?)")


class Followers:
    def __init__(self, app: ASGIApp, feed: AlertFeed) -> None:
        self._app, self._feed = app, feed

    async def __call__(self, scope: Scope, receive: Receive, send: Send) -> None:
        is_feed = scope.get("method") == "GET" and scope["path"] == PATH
        poll = _USUAL.fullmatch(scope["query_string"]) if is_feed else None
        answer = None
        if poll and float(poll[2]) <= MAX_WAIT_S:
            answer = await self._answer(int(poll[1]), float(poll[2]))
        await (answer or self._app)(scope, receive, send)

    async def _answer(self, cursor: int, wait_s: float) -> Response | None:
        try:
            await self._feed.await_events(cursor, wait_s)
        except BadCursor:
            return None
        except LedgerUnavailable as error:  # the route would wait for the ledger a second time
            return JSONResponse({"detail": str(error)}, 503)
        page = self._feed.recent_page(cursor, MOST_EVENTS)
        return Response(page, media_type="application/json") if page else None
