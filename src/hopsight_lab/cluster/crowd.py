"""Many readers at one api node: followers that wait at the end of the alert feed, and readers that never read."""

import asyncio
import itertools
import multiprocessing
import re
import resource
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from multiprocessing.connection import Connection

from hopsight.base.config import split_address

WAIT_S = 10
REPLACED_AFTER_S = 10.0  # so that the API keeps having to make pages for readers that never read
BULK_PATHS = ("/feeds/outcomes", "/feeds/outcomes", "/feeds/outcomes", "/switches", "/feeds/alerts")
_LENGTH, _CURSOR = re.compile(rb"content-length: (\d+)"), re.compile(rb'"cursor":"([^"]+)"')


@contextmanager
def crowd(address: str, cursor: str, followers: int, never_reading: int) -> Iterator[None]:
    """Runs the crowd in a process of its own. Enters once they have all asked, and raises if a follower was ever turned
    away."""
    ours, theirs = multiprocessing.Pipe()
    arguments = (split_address(address), cursor.encode(), followers, never_reading, theirs)
    process = multiprocessing.get_context("spawn").Process(target=_run, args=arguments, daemon=True)
    process.start()
    theirs.close()
    try:
        ours.recv()
        yield
        if not process.is_alive():
            raise ConnectionError("a follower got an error, or lost its connection")
    finally:
        process.kill()
        process.join()


def _run(address: tuple[str, int], cursor: bytes, followers: int, never_reading: int, line: Connection) -> None:
    async def everyone() -> None:
        async with asyncio.TaskGroup() as tasks:
            for _ in range(followers):
                tasks.create_task(_follow(*await asyncio.open_connection(*address), cursor))
            for path in itertools.islice(itertools.cycle(BULK_PATHS), never_reading):
                tasks.create_task(_never_read(address, path))
            await asyncio.sleep(0.1)
            line.send("asked")
            await asyncio.Event().wait()  # also with no readers at all

    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    asyncio.run(everyone())


async def _follow(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, cursor: bytes) -> None:
    while True:
        writer.write(_request(b"/feeds/alerts?cursor=%b&wait_s=%d" % (cursor, WAIT_S)))
        (length,) = _LENGTH.findall(await reader.readuntil(b"\r\n\r\n"))
        (cursor,) = _CURSOR.findall((await reader.readexactly(int(length)))[-192:])


async def _never_read(address: tuple[str, int], path: str) -> None:
    while True:
        with socket.socket() as line:
            line.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
            line.setblocking(False)
            with suppress(ConnectionError):
                await asyncio.get_running_loop().sock_connect(line, address)
                line.send(_request(path.encode()))
            await asyncio.sleep(REPLACED_AFTER_S)


def _request(target: bytes) -> bytes:
    return b"GET %b HTTP/1.1\r\nhost: hopsight\r\n\r\n" % target
