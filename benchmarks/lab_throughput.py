"""How much the lab can carry, on a fabric of Larkfield's size.

    python benchmarks/lab_throughput.py core                  nanoseconds a probe, without sockets
    python benchmarks/lab_throughput.py sockets --probers 2   real processes, each prober at its full Larkfield rate

Probes are made once and sent again and again: the lab keeps nothing from one probe to the next.
"""

import argparse
import dataclasses
import multiprocessing
import select
import tempfile
import time
from pathlib import Path

import numpy as np
import psutil

from hopsight.config import Config
from hopsight.jit import kernel
from hopsight.lab.network.clos import topology_of
from hopsight.lab.network.control import Lab
from hopsight.lab.network.dataplane.headers import IP_IN_IP, TCP, write_ip
from hopsight.lab.network.model import Network
from hopsight.lab.ports import Ports
from hopsight.lab.scenario import Scenario
from hopsight.topology.fabric import Fabric
from hopsight.topology.load import build_fabric
from hopsight.wire.octets import fold, put16, put32, put64, word_sum
from hopsight.wire.trains import TRAIN, Packets, TrainReceiver, TrainSender

SHAPE = {"pods": 200, "tors_per_pod": 50, "leaves_per_pod": 8, "spines_per_plane": 48, "borders": 16}
NOISE = {"loss": 2e-6, "mirror_loss": 0.01, "mirror_delay_ms": [5, 800], "mirror_duplicate": 0.001, "busy_hosts": 0.01}
LARKFIELD = Scenario.model_validate(
    {
        "duration": 60,
        "fabric": SHAPE | {"hosts_per_tor": 20, "spine_chips": 4},
        "cluster": {"probers": 8, "analyzers": 6},
        "noise": NOISE,
        "record": {"sample": 251},
    }
)
SLICE_S, SLICES = 0.01, 8


@dataclasses.dataclass(frozen=True)
class Kind:
    name: str
    per_second: float  # from all 8 probers
    payload_bytes: int
    marked: bool = False
    tour: bool = False


MIX = [
    Kind("small", 25e6, 8),
    Kind("large", 1e6, 1200),
    Kind("tour of 7 layers", 1e6, 8, tour=True),
    Kind("marked", 0.6e6, 512, marked=True),
    Kind("marked small", 0.3e6, 8, marked=True),
]


@kernel
def _write_probes(data, offset, size, source, routes, tos, first_id):
    """Each row of `routes` has the address of each layer, outermost first."""
    for probe in range(len(routes)):
        at, end = offset + probe * size, offset + (probe + 1) * size
        for layer, address in enumerate(routes[probe]):
            write_ip(data, at, end - at, tos, TCP if layer == routes.shape[1] - 1 else IP_IN_IP, source, address)
            at += 20
        put32(data, at, (1024 + (first_id + probe) % 60_000) << 16 | 47011)
        put32(data, at + 12, 0x5002_0000)
        put64(data, at + 20, first_id + probe)
        put16(data, at + 16, fold(word_sum(data, at - 8, end - at + 8) + TCP + end - at) ^ 0xFFFF)


def _routes(fabric: Fabric, prober: int, kind: Kind, count: int, chance: np.random.Generator) -> np.ndarray:
    """Rack by rack through the prober's own eighth of the fleet."""
    share = len(fabric.nic_address) // len(fabric.prober_names)
    nics = prober * share + np.sort(chance.integers(share, size=count))
    if not kind.tour:
        return fabric.nic_address[nics, None].astype(np.int64)
    tors = fabric.nic_switch[nics]
    sides = []
    for _ in range(2):
        plane = chance.integers(SHAPE["leaves_per_pod"], size=count)
        leaf = fabric.number["leaf-0-0"] + (tors - fabric.first_tor) // SHAPE["tors_per_pod"] * 8 + plane
        spine = SHAPE["borders"] + plane * 48 + chance.integers(48, size=count)
        sides.append([chance.integers(SHAPE["borders"], size=count), spine, leaf])
    switches = fabric.address[np.stack([*sides[0], tors, *reversed(sides[1])], axis=1)]
    return np.column_stack([switches, np.full(count, fabric.prober_address[prober])]).astype(np.int64)


def make_slice(fabric: Fabric, prober: int, kinds: list[Kind], number: int) -> Packets:
    """What one prober sends in SLICE_S."""
    chance = np.random.default_rng([prober, number])
    routes = [_routes(fabric, prober, kind, int(kind.per_second * SLICE_S / 8), chance) for kind in kinds]
    trains = np.zeros(len(kinds), TRAIN)
    trains["count"] = [len(route) for route in routes]
    trains["size"] = [20 * route.shape[1] + 20 + kind.payload_bytes for kind, route in zip(kinds, routes, strict=True)]
    lengths = trains["size"] * trains["count"]
    trains["offset"], data = np.cumsum(lengths) - lengths, np.zeros(lengths.sum(), np.uint8)
    for kind, route, (offset, size, _, _) in zip(kinds, routes, trains.tolist(), strict=True):
        source, first_id = int(fabric.prober_address[prober]), int(chance.integers(1 << 40))
        _write_probes(data, offset, size, source, route, 46 << 2 if kind.marked else 0, first_id)
    return Packets(data, trains)


def time_core(fabric: Fabric, seconds: float) -> None:
    network, now = Network(LARKFIELD, fabric), 0.0
    network.recorder.start(0)
    for name, kinds in [*((kind.name, [kind]) for kind in MIX), ("the whole mix", MIX)]:
        slices = [make_slice(fabric, 0, kinds, number) for number in range(SLICES)]
        spent = []
        for number in range(int(seconds / SLICE_S)):
            began = time.perf_counter()
            network.carry("prober-0", slices[number % SLICES], now)
            now += SLICE_S
            for _ in network.due(now):
                pass
            spent.append(time.perf_counter() - began)
        network.recorder.drain()
        each_ns = 1e9 * np.median(spent) / slices[0].trains["count"].sum()
        print(f"{name:18} {each_ns:7.1f} ns a probe, {8 * np.median(spent) / SLICE_S:5.2f} cores at Larkfield's rate")


def _send(fabric: Fabric, config: Config, prober: int, seconds: float) -> None:
    slices = [make_slice(fabric, prober, MIX, number) for number in range(SLICES)]
    sender, began = TrainSender(str(config.probers[f"prober-{prober}"].gateway)), time.monotonic()
    for number in range(int(seconds / SLICE_S)):
        time.sleep(max(0, began + number * SLICE_S - time.monotonic()))
        sender.send(slices[number % SLICES])


def _count(receivers: list[TrainReceiver], until: float) -> np.ndarray:
    """Packets and trains that reach each receiver."""
    counts = np.zeros((len(receivers), 2), np.int64)
    while time.monotonic() < until:
        for receiver in select.select(receivers, [], [], 0.1)[0]:
            if packets := receiver.receive():
                counts[receivers.index(receiver)] += packets.trains["count"].sum(), len(packets.trains)
    return counts


def time_sockets(fabric: Fabric, folder: Path, probers: int, workers: int | None, seconds: float) -> None:
    ports = Ports()
    config = Config.model_validate(
        {
            "topology": folder / "topology.json",
            "secret_file": "unused",
            "probers": {
                name: {"mailbox": 1, "replies": ports.take(), "gateway": ports.take()} for name in fabric.prober_names
            },
            "analyzers": {
                f"analyzer-{n}": {"mailbox": 1, "localizer": 1, "capture": ports.take(), "health": ports.take()}
                for n in range(LARKFIELD.cluster.analyzers)
            },
            "etcd": [1],
            "apis": {"api-0": {"http": 1}},
        }
    )
    addresses = [*(p.replies for p in config.probers.values()), *(a.capture for a in config.analyzers.values())]
    receivers = [TrainReceiver(str(address)) for address in addresses]
    make_slice(fabric, 0, MIX, 0)
    with Lab(LARKFIELD, config, folder, workers) as lab:
        processes = [psutil.Process(pid) for pid in lab.pids]
        senders = [
            multiprocessing.get_context("fork").Process(target=_send, args=(fabric, config, prober, seconds))
            for prober in range(probers)
        ]
        before = sum(sum(process.cpu_times()[:2]) for process in processes)
        lab.start_recording()
        for sender in senders:
            sender.start()
        counts = _count(receivers, time.monotonic() + seconds + 1.5)
        cpu_s = sum(sum(process.cpu_times()[:2]) for process in processes) - before
        lab.stop_recording()
        counters, began = lab.counters(), time.monotonic()
        lab.write_wire(folder / "wire.parquet")
        print(f"wire.parquet took {time.monotonic() - began:.1f} s, held replies included; {counters}")
        print(f"memory {sum(process.memory_full_info().pss for process in processes) >> 20} MB")
    (replies, _), (copies, trains) = counts[:8].sum(axis=0), counts[8:].sum(axis=0)
    print(f"received {replies / seconds / 1e6:.2f} M replies/s and {copies / seconds / 1e6:.2f} M copies/s,", end=" ")
    print(f"{copies / trains:.0f} copies a train; {sum(r.overflows() for r in receivers)} overflows on this side")
    print(f"{counters.probes_sent / seconds / 1e6:.2f} M probes/s in {cpu_s / seconds:.2f} cores:", end=" ")
    print(f"{1e9 * cpu_s / counters.probes_sent:.0f} ns a probe, {8 / probers * cpu_s / seconds:.1f} cores for all 8")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("what", choices=["core", "sockets"])
    parser.add_argument("--probers", type=int, default=8, help="how many of the 8 send")
    parser.add_argument("--workers", type=int, help="lab workers for each prober")
    parser.add_argument("--seconds", type=float, default=5)
    options, topology = parser.parse_args(), topology_of(LARKFIELD)
    if options.what == "core":
        time_core(build_fabric(topology), options.seconds)
        return
    with tempfile.TemporaryDirectory() as folder:
        Path(folder, "topology.json").write_text(topology.model_dump_json())
        time_sockets(build_fabric(topology), Path(folder), options.probers, options.workers, options.seconds)


if __name__ == "__main__":
    main()
