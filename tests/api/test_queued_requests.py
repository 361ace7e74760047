"""What a node takes a client to have known, if its request does not say."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from hopsight.api import late_requests
from hopsight.api.late_requests import TICK_S, LateRequests


@pytest.mark.parametrize(("queued_ticks", "known"), [(0, 2), (2, 2), (30, 1)])
def test_a_request_that_queued_for_long_knows_nothing_of_that_time(monkeypatch, queued_ticks, known):
    """The node was not paused: each tick comes on time."""
    world = SimpleNamespace(now=0.0, revision=1)
    monkeypatch.setattr(late_requests, "_now", lambda: world.now)
    monkeypatch.setattr(late_requests, "asyncio", SimpleNamespace(sleep=lambda _: asyncio.sleep(0)))
    ledger = SimpleNamespace(last_seen=lambda: world.revision, revision=lambda: world.revision)
    late = LateRequests(ledger, SimpleNamespace(alerts=None, confirmed_alerts=lambda: None))

    async def pass_ticks(count: int) -> None:
        for _ in range(count):
            world.now += TICK_S
            await asyncio.sleep(0)

    async def ask() -> int:
        ticking = asyncio.create_task(late.tick())
        with socket.create_server(("127.0.0.1", 0)) as listener:
            late.watch(listener.fileno())
            await pass_ticks(40)
            with socket.create_connection(listener.getsockname()):
                world.revision = 2
                await pass_ticks(queued_ticks)
                listener.accept()[0].close()
                await pass_ticks(1)
        ticking.cancel()
        return (await late.known_before(SimpleNamespace(is_disconnected=lambda: asyncio.sleep(0, False)))).revision

    assert asyncio.run(ask()) == known
