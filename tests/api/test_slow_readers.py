"""A few readers on slow links must not keep the others from every full page."""

import asyncio
import time

from hopsight.api.client import MAX_PATIENCE_S
from hopsight.api.readers.unsent import MOST_BULK_BYTES, PIECE_BYTES, UnsentLimit

PAGE = bytes(18_000_000)
SLOW_BYTES_PER_S = 600_000


async def full_page(scope, receive, send) -> None:
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body", "body": PAGE})


async def read(app: UnsentLimit, pause_s: float) -> int:
    sizes = []

    async def take(message) -> None:
        sizes.append(len(message.get("body", b"")))
        await asyncio.sleep(pause_s)

    await app({"type": "http"}, asyncio.Event().wait, take)
    return sum(sizes)


def test_a_quick_reader_gets_its_page_before_its_client_gives_up():
    async def beside_slow_readers() -> tuple[int, float]:
        app, how_many = UnsentLimit(full_page), MOST_BULK_BYTES // len(PAGE)
        slow = [asyncio.create_task(read(app, PIECE_BYTES / SLOW_BYTES_PER_S)) for _ in range(how_many)]
        await asyncio.sleep(0.2)
        began_at, got = time.monotonic(), await read(app, 0)
        for reader in slow:
            reader.cancel()
        return got, time.monotonic() - began_at

    got, took_s = asyncio.run(beside_slow_readers())
    assert got == len(PAGE)
    assert took_s < MAX_PATIENCE_S
