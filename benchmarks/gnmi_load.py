"""The CPU and memory of one collector that follows a large fleet, while links flap and alerts' counters are read.

    python benchmarks/gnmi_load.py [--switches 12000] [--seconds 30] [--direct]

The server is a stand-in that sends prepared messages, one for each leaf as gnmic does. With --direct each switch has a
connection of its own, to an address on loopback, and the server listens on every address.
Exits 1 if the collector takes a core, or follows under 99% of the switches.
"""

import argparse
import asyncio
import multiprocessing
import resource
import sys
import time
from collections.abc import AsyncIterator
from contextlib import closing
from itertools import count
from typing import Any

import grpc
import psutil
from pygnmi.spec.v080 import gnmi_pb2 as pb

from hopsight.base.gnmi_settings import Gnmi
from hopsight.repair.gnmi.feed import Feed
from hopsight.repair.gnmi.protocol import OPER, STATUS, path_of
from hopsight_lab.cluster.ports import Ports

PORTS, LIFE_S, FLAPS_PER_S, ALERTS = 64, 2.0, 100, 50
LIFE = path_of("/system/state/current-datetime")


def message(target: str, path: Any, value: bytes) -> Any:
    update = pb.Update(path=path, val=pb.TypedValue(json_ietf_val=value))
    return pb.SubscribeResponse(update=pb.Notification(prefix=pb.Path(target=target), update=[update]))


async def serve(address: str, switches: int) -> None:
    async def send(context: Any, response: Any) -> None:
        response.update.timestamp = time.time_ns()
        await context.write(response)

    async def subscribe(requests: AsyncIterator[Any], context: Any) -> None:
        asked = (await anext(aiter(requests))).subscribe
        if asked.mode == pb.SubscriptionList.ONCE:
            for path in (each.path for each in asked.subscription):
                keys = path.elem[1].key
                for name in [f"Ethernet{n}" for n in range(PORTS)] if keys.get("name") == "*" else keys.values():
                    keys["name"], is_counter = name, path.elem[-2].name == "counters"
                    await send(context, message("", path, b'"%d"' % time.time() if is_counter else b'"UP"'))
            return await context.write(pb.SubscribeResponse(sync_response=True))
        names = [f"switch-{n}" for n in range(switches)] if asked.prefix.target else [""]
        lives, began_at = [message(name, LIFE, b'"2027-01-01T00:00:00Z"') for name in names], time.monotonic()
        for turn in count():
            if (early_s := began_at + turn * LIFE_S / len(names) - time.monotonic()) > 0.005:
                await asyncio.sleep(early_s)
            await send(context, lives[turn % len(names)])
            if (turn + id(context) // 64) % max(1, round(switches / LIFE_S / FLAPS_PER_S)) == 0:
                value = b'"DOWN"' if turn // len(names) % 2 else b'"UP"'
                await send(context, message(names[turn % len(names)], path_of(STATUS[OPER], "Ethernet9"), value))

    handler = grpc.stream_stream_rpc_method_handler(
        subscribe, pb.SubscribeRequest.FromString, pb.SubscribeResponse.SerializeToString
    )
    server = grpc.aio.server(handlers=[grpc.method_handlers_generic_handler("gnmi.gNMI", {"Subscribe": handler})])
    server.add_insecure_port(address)
    await server.start()
    await server.wait_for_termination()


def run_server(address: str, switches: int) -> None:
    asyncio.run(serve(address, switches))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--switches", type=int, default=12_000)
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--direct", action="store_true")
    options = parser.parse_args()
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    names, port = [f"switch-{n}" for n in range(options.switches)], (ports := Ports()).take()
    address = f"{'0.0.0.0' if options.direct else '127.0.0.1'}:{port}"
    servers = [
        multiprocessing.get_context("spawn").Process(target=run_server, args=(address, len(names)), daemon=True)
        for _ in range(2 if options.direct else 1)
    ]
    for server in servers:
        server.start()
    where = {"target": f"{{address}}:{port}"} if options.direct else {"gnmic": [f"127.0.0.1:{port}"]}
    settings = Gnmi.model_validate(where | {"insecure": True})
    asked = [(name, f"Ethernet{n}") for name in names[:ALERTS] for n in range(PORTS)]
    with closing(ports), closing(Feed(settings)) as feed:
        feed.follow({name: f"127.1.{n // 250}.{n % 250 + 1}" for n, name in enumerate(names)})
        began_at = time.monotonic()
        while feed.health().followed < 0.99 * len(names) and time.monotonic() < began_at + 180:
            time.sleep(0.5)
        assert feed.process
        process, followed, slowest_s = psutil.Process(feed.process.pid), [], 0.0
        ready_s, before_s, began_at = time.monotonic() - began_at, sum(process.cpu_times()[:2]), time.monotonic()
        while (asked_at := time.monotonic()) < began_at + options.seconds:
            views = feed.read(asked, counted=True)
            slowest_s = max(slowest_s, time.monotonic() - asked_at)
            followed.append(feed.health().followed)
            time.sleep(2)
        cores = (sum(process.cpu_times()[:2]) - before_s) / (time.monotonic() - began_at)
        rated = sum(view.rate("fcs_errors") is not None for view in views.ports.values())
        print(
            f"ready after {ready_s:.0f} s; follows {min(followed):,} of {len(names):,} at worst; {cores:.2f} cores, "
            f"{process.memory_info().rss >> 20:,} MB; {rated:,} of {len(asked):,} ports have rates; "
            f"the slowest answer took {slowest_s:.2f} s"
        )
    sys.exit(cores >= 1 or min(followed) < 0.99 * len(names))


if __name__ == "__main__":
    main()
