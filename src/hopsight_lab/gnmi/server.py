"""Serves the lab's agents on loopback: all at one port, as gnmic does, and if asked each at a port of its own."""

import asyncio
import threading
import time
from collections.abc import AsyncIterator, Callable, Iterable, Mapping
from concurrent.futures import Future
from typing import Any, Self

import grpc
from pygnmi.spec.v080 import gnmi_pb2 as pb
from pygnmi.spec.v080 import gnmi_pb2_grpc

from hopsight.base.config import LOOPBACK
from hopsight.topology.fabric import Fabric
from hopsight_lab.gnmi.agents import Agents, Leaf
from hopsight_lab.gnmi.troubles import Trouble
from hopsight_lab.network.port_model import Event

STEP_S = 0.05
ENCODINGS = pb.JSON, pb.JSON_IETF, pb.PROTO


class GnmiServer:
    """The server, which runs in a thread while it is entered. Change `troubles` at any time."""

    def __init__(
        self,
        fabric: Fabric,
        active: Callable[[], Iterable[Event]],
        port: int = 0,
        direct: bool = False,
        tls: grpc.ServerCredentials | None = None,
        login: Mapping[str, str] = {},
    ) -> None:
        """`active` gives the fields of each event that is under way. A call's metadata must have all of `login`."""
        self.agents, self.names, self.login = Agents(fabric, time.time()), fabric.names, login
        self.troubles: list[Trouble] = []
        self.readers: dict[str, set[asyncio.Queue[Leaf]]] = {}  # by switch, or `*`
        self.addresses = dict.fromkeys(["*", *fabric.names * direct], f"{LOOPBACK}:0") | {"*": f"{LOOPBACK}:{port}"}
        self._active, self._tls, self._stopped = active, tls, threading.Event()

    def __enter__(self) -> Self:
        """Raises OSError if the port is taken."""
        listening = Future[None]()
        self._stopped.clear()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve(listening)), daemon=True)
        self._thread.start()
        listening.result()
        return self

    def __exit__(self, *_: object) -> None:
        self._stopped.set()
        self._thread.join()

    async def _serve(self, listening: Future[None]) -> None:
        servers = []
        try:
            for name, address in self.addresses.items():
                server = grpc.aio.server(options=[("grpc.so_reuseport", 0)])
                gnmi_pb2_grpc.add_gNMIServicer_to_server(_Service(self, name), server)
                port = server.add_secure_port(address, self._tls) if self._tls else server.add_insecure_port(address)
                self.addresses[name] = f"{LOOPBACK}:{port}"
                await server.start()
                servers.append(server)
        except RuntimeError:
            listening.set_exception(OSError(0, "its port is taken"))
            self._stopped.set()
        else:
            listening.set_result(None)
        while not self._stopped.is_set():
            for leaf in self.agents.step([*self._active()], self.troubles, time.time()):
                for queue in (*self.readers.get("*", ()), *self.readers.get(leaf.switch, ())):
                    queue.put_nowait(leaf)
            await asyncio.sleep(STEP_S)
        await asyncio.gather(*(server.stop(0) for server in servers))


class _Service(gnmi_pb2_grpc.gNMIServicer):
    def __init__(self, server: GnmiServer, switch: str) -> None:
        """`switch` is `*` for the one that stands for gnmic."""
        self._server, self._switch = server, switch

    async def Capabilities(self, request: Any, context: Any) -> Any:
        return pb.CapabilityResponse(supported_encodings=ENCODINGS, gNMI_version="0.8.0")

    async def Subscribe(self, requests: AsyncIterator[Any], context: Any) -> None:
        server, asked, is_gnmic = self._server, (await anext(aiter(requests))).subscribe, self._switch == "*"
        if not server.login.items() <= dict(context.invocation_metadata()).items():
            await context.abort(grpc.StatusCode.UNAUTHENTICATED, "wrong username or password")
        if not is_gnmic and server.agents.is_silent(self._switch):
            await context.abort(grpc.StatusCode.UNAVAILABLE, "it does not answer")
        if asked.mode == pb.SubscriptionList.POLL or asked.encoding not in ENCODINGS or not asked.subscription:
            await context.abort(grpc.StatusCode.UNIMPLEMENTED, "give paths, STREAM or ONCE, and JSON or PROTO")
        target, queue = (asked.prefix.target or "*") if is_gnmic else self._switch, asyncio.Queue[Leaf]()
        paths = [pb.Path(elem=[*asked.prefix.elem, *each.path.elem]) for each in asked.subscription]

        async def send(leaf: Leaf) -> None:
            if any(map(leaf.matches, paths)):
                await context.write(pb.SubscribeResponse(update=leaf.notification(asked.encoding, is_gnmic)))

        server.readers.setdefault(target, set()).add(queue)
        try:
            for switch in () if asked.updates_only else server.names if target == "*" else [target]:
                for leaf in [*server.agents.held(switch)]:
                    await send(leaf)
            await context.write(pb.SubscribeResponse(sync_response=True))
            while asked.mode == pb.SubscriptionList.STREAM:
                await send(await queue.get())
        finally:
            server.readers[target].discard(queue)
