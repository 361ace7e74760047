"""Which readers wait for which."""

import asyncio
from types import SimpleNamespace

from hopsight.api import routes
from hopsight.api.readers.feeds import OutcomeFeed
from hopsight.api.readers.turns import Queue

END = 5000


def test_a_reader_that_keeps_up_with_the_outcomes_waits_for_none_that_reads_their_history(monkeypatch):
    history = SimpleNamespace(outcomes_end=lambda: END, in_one_generation=lambda _: "a page")
    node = SimpleNamespace(history=history, alert_feed=SimpleNamespace(is_answering=False))
    request = SimpleNamespace(
        app=SimpleNamespace(state=SimpleNamespace(node=node)), is_disconnected=lambda: asyncio.sleep(0, False)
    )
    monkeypatch.setattr(routes, "PAGES", Queue(1))

    async def read() -> None:
        node.outcome_feed = OutcomeFeed(history)
        async with routes.PAGES.turn(request):
            behind = [asyncio.create_task(routes.outcome_feed(node, request, cursor)) for cursor in ("", "100")]
            assert await asyncio.wait_for(routes.outcome_feed(node, request, str(END - 10)), 20) == "a page"
            assert not any(reader.done() for reader in behind)
        assert await asyncio.gather(*behind) == ["a page"] * 2

    asyncio.run(read())
