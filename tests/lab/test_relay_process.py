"""One call of the relay, on the event loop that it uses."""

import asyncio
import socket
from types import SimpleNamespace

import uvloop

from hopsight_lab.cluster.relay_process import _Side


def test_bytes_and_a_hang_up_for_a_side_that_has_closed_are_dropped():
    async def hang_up() -> bool:
        call = SimpleNamespace(regulate=lambda: None)
        side, closed = _Side(call), _Side(call)
        side.other = closed
        with socket.create_server(("127.0.0.1", 0)) as server:
            await asyncio.get_running_loop().create_connection(lambda: closed, *server.getsockname())
            closed.transport.abort()
            await asyncio.sleep(0)
        side.buffer_updated(1)
        side.eof_received()
        return side.has_ended

    assert uvloop.run(hang_up())
