"""The process behind relay.py: one event loop that carries every connection. It ends when its orders' pipe closes."""

import asyncio
import resource
import socket
import sys
from contextlib import suppress
from multiprocessing.connection import Connection
from typing import cast

import uvloop

from hopsight_lab.cluster.callers import family_of, far_socket, sockets_of

LOOPBACK = "127.0.0.1"
LOOK_EVERY_S = 0.02  # chosen: a look takes about a millisecond for each node that is cut off
BACKLOG = 1024
CHUNK = memoryview(bytearray(1 << 18))


class _Side(asyncio.BufferedProtocol):
    """One of a call's two sockets. What it reads goes to the other."""

    def __init__(self, call: "_Call") -> None:
        self._call = call
        self.other: _Side
        self.transport: asyncio.Transport
        self.is_full = self.has_ended = False

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)

    def get_buffer(self, _sizehint: int) -> memoryview:
        return CHUNK

    def buffer_updated(self, nbytes: int) -> None:
        if not self.other.transport.is_closing():  # uvloop raises on a closed one, before `connection_lost` says so
            self.other.transport.write(bytes(CHUNK[:nbytes]))

    def eof_received(self) -> bool:
        self.has_ended = True
        if not self.other.transport.is_closing():
            with suppress(OSError):
                self.other.transport.write_eof()
        return not self.other.has_ended  # whether to stay open

    def connection_lost(self, _error: Exception | None) -> None:
        self._call.regulate()

    def pause_writing(self) -> None:
        self.is_full = True
        self._call.regulate()

    def resume_writing(self) -> None:
        self.is_full = False
        self._call.regulate()


class _Call:
    """One TCP connection. All nodes call from one address, so a caller is told by which process owns its socket."""

    def __init__(self, accepted: socket.socket, called: str, cut: set[str]) -> None:
        self.caller_socket, self._accepted, self._cut = far_socket(accepted), accepted, cut
        self.ends = {called}  # and the caller, once it is known to be a node that was cut
        self._sides: tuple[_Side, ...] = ()
        self._over = asyncio.Event()

    @property
    def is_cut(self) -> bool:
        return not self._cut.isdisjoint(self.ends)

    async def carry(self, port: int) -> None:
        loop, caller, callee = asyncio.get_running_loop(), _Side(self), _Side(self)
        caller.other, callee.other = callee, caller
        with socket.socket() as onward:
            onward.setblocking(False)
            await loop.sock_connect(onward, (LOOPBACK, port))
            await asyncio.gather(  # together, so that neither reads before the other can write
                loop.connect_accepted_socket(lambda: caller, socket.socket(fileno=self._accepted.detach())),
                loop.connect_accepted_socket(lambda: callee, socket.socket(fileno=onward.detach())),
            )
        self._sides = caller, callee
        self.regulate()
        await self._over.wait()

    def regulate(self) -> None:
        """Reads a side only while the other can take more. Not even a hang-up crosses a cut."""
        for side in self._sides:
            if side.other.transport.is_closing() and not self.is_cut:
                side.transport.close()
                self._over.set()
            elif self.is_cut or side.other.is_full or side.has_ended:
                side.transport.pause_reading()
            else:
                side.transport.resume_reading()


class _Network:
    def __init__(self, questions: Connection) -> None:
        self._questions, self._loop = questions, asyncio.get_running_loop()
        self._cut: set[str] = set()
        self._calls: set[_Call] = set()
        self._tasks: set[asyncio.Task] = set()  # the loop itself keeps none alive
        self._next_heal = self._loop.create_future()
        self._next_look: asyncio.Task | None = None
        self._looking = asyncio.Lock()

    def forward(self, node: str, advertised_port: int, port: int) -> None:
        listener = socket.create_server((LOOPBACK, advertised_port), backlog=BACKLOG)
        listener.setblocking(False)
        self._loop.add_reader(listener, self._accept, listener, node, port)

    def cut(self, node: str, process_groups: dict[int, str]) -> None:
        self._cut.add(node)
        self._mark_callers(process_groups)

    def heal(self, node: str) -> None:
        self._cut.discard(node)
        self._next_heal.set_result(None)
        self._next_heal = self._loop.create_future()
        for call in self._calls:
            call.regulate()

    def _accept(self, listener: socket.socket, node: str, port: int) -> None:
        with suppress(BlockingIOError):
            while True:
                task = self._loop.create_task(self._connect(listener.accept()[0], node, port))
                self._tasks.add(task)
                task.add_done_callback(self._tasks.remove)

    async def _connect(self, accepted: socket.socket, called: str, port: int) -> None:
        with accepted, suppress(OSError):
            accepted.setblocking(False)
            self._calls.add(call := _Call(accepted, called, self._cut))
            try:
                if await self._may_open(call, accepted):
                    await call.carry(port)
            finally:
                self._calls.remove(call)

    async def _may_open(self, call: _Call, accepted: socket.socket) -> bool:
        """Whether a call may open. Across a real cut it never would have, so nothing sent on it may arrive later."""
        if (suspects := self._cut.copy()) and not call.is_cut:
            self._next_look = self._next_look or self._loop.create_task(self._look())
            await self._next_look
            if not call.is_cut and not far_socket(accepted):  # a closed socket has no owner, so it may be a suspect's
                while suspects & self._cut:
                    await self._next_heal
        if not call.is_cut:
            return True
        hang_up = self._loop.create_task(self._discard(accepted))
        while call.is_cut and not hang_up.done():
            await asyncio.wait([hang_up, self._next_heal], return_when=asyncio.FIRST_COMPLETED)
        hang_up.cancel()
        await asyncio.wait([hang_up])
        return False

    async def _discard(self, accepted: socket.socket) -> None:
        with suppress(OSError):
            while await self._loop.sock_recv_into(accepted, CHUNK):
                pass

    async def _look(self) -> None:
        """Finds out which node made each call. One look serves every call that was waiting when it began."""
        await self._looking.acquire()
        self._next_look = None
        self._questions.send("process groups")
        self._mark_callers(await asyncio.to_thread(self._questions.recv))
        self._loop.call_later(LOOK_EVERY_S, self._looking.release)

    def _mark_callers(self, process_groups: dict[int, str]) -> None:
        for node in self._cut:
            leaders = [group for group, name in process_groups.items() if name == node]
            owned = sockets_of(pid for leader in leaders for pid in family_of(leader))
            for call in self._calls:
                if call.caller_socket in owned or node in call.ends:
                    call.ends.add(node)
                    call.regulate()


async def _serve(orders: Connection, questions: Connection) -> None:
    network = _Network(questions)
    with suppress(EOFError):
        while True:
            verb, *arguments = await asyncio.to_thread(orders.recv)
            try:
                orders.send(getattr(network, verb)(*arguments))
            except OSError as error:
                orders.send(error)


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * resource.getrlimit(resource.RLIMIT_NOFILE)[1:])
    uvloop.run(_serve(*(Connection(int(pipe)) for pipe in sys.argv[1:])))
