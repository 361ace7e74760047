"""The process that follows the switches for one api node. It has no disk, and lives as long as its input stays open.

It is sent every change of a port's status. The rest of a switch's status is read when somebody first asks about that
switch, and counters only for the ports that are being asked about: a large fleet has a million.
"""

import asyncio
import math
import os
import pickle
import random
import sys
import threading
import time
from collections.abc import Collection, Coroutine
from contextlib import nullcontext
from itertools import chain, islice
from typing import Any

import grpc
import uvloop
from pygnmi.spec.v080 import gnmi_pb2_grpc

from hopsight.base.gnmi_settings import Gnmi
from hopsight.repair.gnmi.feed import Credentials, Health
from hopsight.repair.gnmi.protocol import Protocol
from hopsight.repair.gnmi.state import Switch, by_switch, dated, stale_s, views_of
from hopsight.repair.gnmi.views import Port, Views

OPTIONS = (
    ("grpc.enable_http_proxy", 0),
    ("grpc.service_config_disable_resolution", 1),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.enable_channelz", 0),
    ("grpc.http2.bdp_probe", 0),
    ("grpc.max_reconnect_backoff_ms", 5000),
    ("grpc.max_receive_message_length", 16 << 20),
)
OPENED_PER_S = 200  # measured: a channel takes 2 ms to open
RETRY_S = 1.0, 10.0  # chosen: after the first failure, and at the longest
ONCE_S, MOST_ANSWERS = 10.0, 50_000  # chosen: for one reading of one switch
READINGS_AT_ONCE = 8  # chosen: gnmic serves 64 subscriptions by default, for all of its clients
COUNT_S, COUNTED_FOR_S = 1.0, 30.0  # chosen: how often a port's counters are read, and for how long after it was asked
LEAVES_PER_S = 1500  # measured: of counters; that takes under a fifth of a core
NO_STATE = (
    "{} sends its sign of life, but no port's `oper-status`. A gnmic must get single leaves, as with `encoding: proto`"
)
OTHER_NAMES = "{} tells of no interface {}, but of {}: spell the topology's `interfaces` as gNMI does"
NO_COUNTER = "{} sends nothing for `gnmi.counters.{}`: give its path there, or null"
MOST_NAMED = 8  # chosen: interfaces in a request. For more, all of the switch's are read


class Stream:
    """One subscription: to a gnmic for all of its switches, or to one switch."""

    def __init__(self, collector: "Collector", address: str, delay_s: float) -> None:
        self._collector, self.address = collector, address
        self.switches: dict[str, Switch] = {}  # by target
        self.trouble: str | None = None
        self.is_refused = False  # that trouble is no mere silence, as of a switch that is off
        self._call: Any = None
        self._read_at = math.inf
        self.task = asyncio.create_task(self._follow(delay_s))

    async def _follow(self, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        tls, wait_s = self._collector.tls, RETRY_S[0]
        while True:
            address = f"dns:///{self.address}"  # or a switch with the name `unix` would be a socket
            opened = (
                grpc.aio.secure_channel(address, tls, OPTIONS) if tls else grpc.aio.insecure_channel(address, OPTIONS)
            )
            async with opened as channel:
                self._stub, began_at = gnmi_pb2_grpc.gNMIStub(channel), time.monotonic()
                reading = self._call = asyncio.create_task(self._read())
                try:
                    await asyncio.wait([reading])
                finally:
                    reading.cancel()
            self.trouble = "it has fallen silent" if reading.cancelled() else _in_words(reading.exception())
            self.is_refused = not reading.cancelled() and _is_refusal(reading.exception())
            self._read_at = math.inf
            for switch in self.switches.values():
                switch.restart()
            wait_s = RETRY_S[0] if time.monotonic() - began_at > RETRY_S[1] else min(2 * wait_s, RETRY_S[1])
            await asyncio.sleep(wait_s * random.uniform(0.5, 1))

    async def _read(self) -> None:
        collector, self._read_at = self._collector, time.monotonic()
        call = self._stub.Subscribe(metadata=collector.metadata)
        try:
            await _ask(call, collector.protocol.changes())
            while (response := await call.read()) is not grpc.aio.EOF:
                notification, self._read_at = response.update, time.monotonic()
                target = notification.prefix.target if collector.settings.gnmic else self.address
                if response.HasField("update") and target in collector.wanted:
                    if not (switch := self.switches.get(target)):
                        switch = self.switches[target] = Switch(collector.protocol, collector.settings.sample_s)
                    switch.take_change(notification, self._read_at, time.time())
                    self.trouble = None
        finally:
            call.cancel()

    def end_if_silent(self, now: float) -> None:
        """Ends a subscription that has fallen silent. A switch that loses its power closes no connection."""
        if now - self._read_at > 2 * stale_s(self._collector.settings.sample_s):
            self._call.cancel()

    async def once(self, request: Any) -> list[tuple[Any, float]]:
        """Each notification with its time. Raises RpcError or ValueError."""
        call, found = self._stub.Subscribe(metadata=self._collector.metadata, timeout=ONCE_S), list[tuple[Any, float]]()
        try:
            await _ask(call, request)
            while len(found) < MOST_ANSWERS and (response := await call.read()) is not grpc.aio.EOF:
                if response.sync_response:
                    return found
                found.append((response.update, dated(response.update, time.monotonic(), time.time())))
        finally:
            call.cancel()
        raise ValueError("its answer has no end")


async def _ask(call: Any, request: Any) -> None:
    """Sends the request. The call is left open, since some servers end a subscription once its client has no more to
    say."""
    try:
        await call.write(request)
    except asyncio.InvalidStateError:  # it has ended already, and the next read says why
        return


def _is_refusal(error: BaseException | None) -> bool:
    return isinstance(error, grpc.aio.AioRpcError) and error.code() != grpc.StatusCode.UNAVAILABLE


def _in_words(error: BaseException | None) -> str:
    if isinstance(error, grpc.aio.AioRpcError):
        details = "".join(filter(str.isprintable, error.details() or ""))
        return f"{error.code().name}: {details[:200]}"
    return f"{type(error).__name__}: {str(error)[:200]}" if error else "it has ended the subscription"


class Collector:
    """The api node calls `follow`, `read` and `health`."""

    def __init__(self, settings: Gnmi, credentials: Credentials) -> None:
        self.settings, self.protocol, self.metadata = settings, Protocol(settings), credentials.metadata
        self.tls = None if settings.insecure else grpc.ssl_channel_credentials(*credentials.pems)
        self.wanted: set[str] = set()  # the targets
        self._target_of: dict[str, str | None] = {}
        self._streams = {address: Stream(self, address, 0) for address in settings.gnmic}
        # A switch that has just gone off leaves its reading hanging, and must not take the turn of its neighbours.
        self._readings = asyncio.Semaphore(READINGS_AT_ONCE) if settings.gnmic else nullcontext()
        self._tasks: dict[tuple[str, str], asyncio.Task] = {}  # by job and switch
        self._counted: dict[str, dict[str, float]] = {}  # by switch, when each interface was last asked about
        self._counts_at = 0.0  # no counters are read before then
        self._failure: tuple[float, str] = -math.inf, ""  # the last of a reading
        self._lacks: dict[str, dict[str, str]] = {}  # by switch and job: what its last reading lacked
        self._start("watch", "", self._watch())

    def follow(self, addresses: dict[str, str]) -> None:
        """Follows those switches, each at its own address, and no others."""
        self._target_of = {name: self.settings.target_of(name, address) for name, address in addresses.items()}
        self.wanted = {target for target in self._target_of.values() if target}
        self._lacks = {name: lacks for name, lacks in self._lacks.items() if name in addresses and "status" in lacks}
        for stream in self._streams.values():
            stream.switches = {target: each for target, each in stream.switches.items() if target in self.wanted}
        if not self.settings.gnmic:
            for address in self._streams.keys() - self.wanted:
                self._streams.pop(address).task.cancel()
            for turn, address in enumerate(self.wanted - self._streams.keys()):
                self._streams[address] = Stream(self, address, turn / OPENED_PER_S)

    def read(self, ports: Collection[Port], counted: bool) -> Views:
        now, found = time.monotonic(), {}
        for name, interfaces in by_switch(ports).items():
            if switch := self._whole(name, now):
                found[name] = switch
                if switch.is_whole and (told := switch.interfaces):
                    self._note(name, "status", "")
                    self._note(
                        name, "names", OTHER_NAMES.format(name, interfaces[0], min(told)) * told.isdisjoint(interfaces)
                    )
        views = views_of(found, ports, now)
        for name, interfaces in by_switch(views.ports if counted else ()).items():
            self._counted.setdefault(name, {}).update(dict.fromkeys(interfaces, now))
            self._start("counters", name, self._keep_counting(name))
        return views

    def _whole(self, name: str, now: float) -> Switch | None:
        """A switch's state. If that is not whole yet, the rest is sent for."""
        if (best := self._best(name)) and best[1].is_followed(now) and not best[1].is_whole:
            self._start("status", name, self._read_status(name, *best))
        return best and best[1]

    def health(self) -> Health:
        now, streams = time.monotonic(), self._streams.values()
        fresh = {target for each in streams for target, switch in each.switches.items() if switch.is_followed(now)}
        missing = [name for name, target in self._target_of.items() if target not in fresh]
        stateless = {name for name, lacks in self._lacks.items() if "status" in lacks}
        troubles = [f"{each.address}: {each.trouble}" for each in streams if each.trouble]
        is_widespread = 2 * len(missing) > len(self._target_of)
        trouble = troubles[0] if troubles and (self.settings.gnmic or is_widespread) else None
        if is_widespread and not trouble:
            trouble = f"nothing fresh has come for {missing[0]} and most others: look at `gnmi.target`, and the clocks"
        if now - self._failure[0] < COUNTED_FOR_S:
            trouble = trouble or self._failure[1]
        refusals = (f"{each.address}: {each.trouble}" for each in streams if each.trouble and each.is_refused)
        trouble = trouble or next(chain(refusals, *(lacks.values() for lacks in self._lacks.values())), None)
        return Health(len(self._target_of) - len(stateless.union(missing)), len(self._target_of), trouble)

    def _best(self, name: str) -> tuple[Stream, Switch] | None:
        """The stream that is believed for a switch, and its state there. Several gnmics may have one switch. The first
        that follows it is believed."""
        target, now = self._target_of.get(name) or "", time.monotonic()
        streams = self._streams.values() if self.settings.gnmic else filter(None, [self._streams.get(target)])
        found = [(stream, stream.switches[target]) for stream in streams if target in stream.switches]
        return max(found, key=lambda each: math.inf if each[1].is_followed(now) else each[1].heard_at, default=None)

    def _start(self, job: str, name: str, work: Coroutine) -> None:
        if (job, name) in self._tasks:
            work.close()
            return
        self._tasks[job, name] = task = asyncio.create_task(work)
        task.add_done_callback(lambda _: self._tasks.pop((job, name)))

    async def _once(self, name: str, stream: Stream, request: Any) -> list[tuple[Any, float]] | None:
        try:
            async with self._readings:
                return await stream.once(request)
        except (grpc.RpcError, grpc.aio.UsageError, ValueError) as error:
            self._failure = time.monotonic(), f"{name} could not be read: {_in_words(error)}"
            await asyncio.sleep(RETRY_S[0])
            return None

    async def _read_status(self, name: str, stream: Stream, switch: Switch) -> None:
        spell = switch.spell
        if (found := await self._once(name, stream, self.protocol.status(self._target_of.get(name) or ""))) is not None:
            switch.take_status((notification for notification, _ in found), spell)
            self._lacks.pop(name, None)  # its feed has begun afresh, and may have been mended
            self._note(name, "status", NO_STATE.format(name) * (switch.is_whole and not switch.interfaces))

    def _note(self, name: str, job: str, lack: str) -> None:
        """Keeps what a switch's last reading of that kind lacked, or that it lacked nothing."""
        lacks = {own: it for own, it in (self._lacks.pop(name, {}) | {job: lack}).items() if it}
        self._lacks |= {name: lacks} if lacks and name in self._target_of else {}

    async def _keep_counting(self, name: str) -> None:
        read: set[Switch] = set()
        while asked := [it for it, at in self._counted[name].items() if time.monotonic() - at < COUNTED_FOR_S]:
            now = time.monotonic()
            if (best := self._best(name)) and best[1].is_followed(now):
                turn_at, leaves = max(self._counts_at, now), len(asked) * len(dict(self.settings.counters))
                self._counts_at = turn_at + leaves / LEAVES_PER_S
                await asyncio.sleep(turn_at - now)
                request = self.protocol.counters(
                    self._target_of.get(name) or "", ["*"] if asked[MOST_NAMED:] else asked
                )
                if (found := await self._once(name, best[0], request)) is not None:
                    best[1].take_counters(found)
                    wanted = (it for it in ("received", "fcs_errors") if getattr(self.settings.counters, it))
                    lacking = (NO_COUNTER.format(name, it) for it in wanted if not best[1].has_counted(it))
                    self._note(name, "counters", next(lacking, ""))
                read.add(best[1])
            await asyncio.sleep(now + COUNT_S - time.monotonic())
        del self._counted[name]
        for switch in read:
            switch.forget_counters()

    async def _watch(self) -> None:
        while True:
            await asyncio.sleep(self.settings.sample_s)
            for stream in self._streams.values():
                stream.end_if_silent(time.monotonic())
            # The first few are read unasked, so that a feed which brings no state shows before anybody needs it.
            for name in [*islice(self._target_of, READINGS_AT_ONCE), *self._lacks]:
                self._whole(name, time.monotonic())


async def _serve() -> None:
    collector, loop = Collector(*pickle.load(sys.stdin.buffer)), asyncio.get_running_loop()

    async def call(method: str, arguments: tuple) -> object:
        return getattr(collector, method)(*arguments)

    def answer() -> None:
        try:
            while True:
                asked = asyncio.run_coroutine_threadsafe(call(*pickle.load(sys.stdin.buffer)), loop)
                pickle.dump(asked.result(), sys.stdout.buffer)
                sys.stdout.buffer.flush()
        except (EOFError, OSError):
            os._exit(0)

    threading.excepthook = lambda failed: (threading.__excepthook__(failed), os._exit(1))
    threading.Thread(target=answer, daemon=True).start()
    await asyncio.Event().wait()


if __name__ == "__main__":
    uvloop.run(_serve())
