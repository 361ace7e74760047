"""One read of the ledger for all who are waiting for one."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

Value = TypeVar("Value")


class SharedRead(Generic[Value]):
    """A caller gets the result of a read that began after its call, so it is as fresh as a read of its own."""

    def __init__(self, read: Callable[[], Awaitable[Value]]) -> None:
        self._read = read
        self._one_at_a_time = asyncio.Lock()
        self._next: asyncio.Task[Value] | None = None

    async def __call__(self) -> Value:
        self._next = self._next or asyncio.create_task(self._run())
        return await asyncio.shield(self._next)

    async def _run(self) -> Value:
        async with self._one_at_a_time:
            self._next = None
            return await self._read()
