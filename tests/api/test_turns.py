"""Which readers wait for which."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from hopsight.api import routes
from hopsight.api.readers import turns
from hopsight.api.readers.feeds import OutcomeFeed
from hopsight.api.readers.turns import Queue

END = 5000
BATCHES_PER_S = 3  # of one prober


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


def test_a_reader_ten_seconds_behind_still_keeps_up_however_many_probers_there_are():
    async def keeps_up(probers: int, seconds: int) -> bool:
        feed = OutcomeFeed(SimpleNamespace(outcomes_end=lambda: 10**6), probers)
        return await feed.is_keeping_up(str(10**6 - seconds * probers * BATCHES_PER_S))

    for probers in (2, 8, 49):
        assert asyncio.run(keeps_up(probers, 10)) and not asyncio.run(keeps_up(probers, 60))


def test_turns_that_compute_take_only_their_share_of_the_time(monkeypatch):
    clock = SimpleNamespace(now=0.0)

    async def sleep(seconds: float) -> None:
        clock.now += seconds

    async def ask_without_a_pause() -> list[float]:
        queue, ends = turns.Queue(1, share=0.2), []
        for _ in range(100):
            async with queue.turn(SimpleNamespace(is_disconnected=lambda: sleep(0))):
                clock.now += 0.1
            ends.append(clock.now)
        return ends

    monkeypatch.setattr(turns, "time", SimpleNamespace(monotonic=lambda: clock.now))
    monkeypatch.setattr(turns, "asyncio", SimpleNamespace(sleep=sleep, Semaphore=asyncio.Semaphore))
    with ThreadPoolExecutor() as pool:  # this thread may have a browser's event loop
        ends = pool.submit(asyncio.run, ask_without_a_pause()).result()
    assert round(ends[4], 3) == 0.5 and abs(ends[-1] - (10 - turns.BURST_S) / 0.2) < 0.5


def test_the_list_of_switches_waits_for_no_reader_of_the_outcomes():
    (route,) = (route for route in routes.router.routes if route.path == "/switches")
    queues = [cell.cell_contents for each in route.dependencies for cell in each.dependency.__closure__]
    assert queues and not {turns.PAGES, turns.NEWEST_PAGES} & {*queues}
