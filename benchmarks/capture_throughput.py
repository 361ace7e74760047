"""Copies a second that one core captures, digests and joins: on UDP trains, and on real GRE from a veth.

    sudo python benchmarks/capture_throughput.py [--floor PROGRAM]

The lab's switches make the copies from a census of Larkfield: half of probes, one in eight of them large, and half of
resets, too many for a cache. Another process sends them. On loopback and on a veth the kernel's work
of receiving runs on the sender's core, so that core's time is shown too.
"""

import argparse
import multiprocessing
import os
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable

from lab_throughput import LARKFIELD

from hopsight.analyzer.analyzer import SHUFFLE_S
from hopsight.analyzer.capture import Capture
from hopsight.analyzer.join import Join
from hopsight.analyzer.process import BUFFER_BYTES, TRAINS_AT_ONCE
from hopsight.base.config import Probing, Promise
from hopsight.base.records import batch_id
from hopsight.cli.warm_up import compile_kernels
from hopsight.plan.rates import LARGE_CENSUS_SHARE
from hopsight.plan.rounds import BASELINE, NICS, Plan, segment
from hopsight.plan.site import Site
from hopsight.prober.flight import Flights
from hopsight.prober.tuning import SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.load import build_fabric
from hopsight.wire.tap import ONLY_GRE, Tap
from hopsight.wire.trains import Packets, TrainReceiver, TrainSender
from hopsight.wire.uplinks import Uplink, UplinkSender
from hopsight_lab.network import namespaces
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.model import Network
from hopsight_lab.sim.agenda import Agenda
from hopsight_lab.sim.ports import Ports

ANALYZER, BATCH, SLICES, UDP_PORT = "analyzer-0", batch_id(1, 0), 50, "7000"
MOST_IN_FLIGHT = 150_000  # copies; they fit the receiver's buffer, so none is dropped


def mirror_a_census(probes: int) -> tuple[Site, Plan, list[Packets]]:
    scenario = LARKFIELD.model_copy(update={"cluster": LARKFIELD.cluster.model_copy(update={"analyzers": 1})})
    fabric = build_fabric(topology_of(scenario))
    site, agenda = Site.of(fabric, Promise(), Probing(), b"a benchmark's secret"), Agenda(0.0)
    shares, nics = {False: 1 - LARGE_CENSUS_SHARE, True: LARGE_CENSUS_SHARE}, len(fabric.nic_address)
    rows = [segment(NICS, 0, probes * share, span=nics, purpose=BASELINE, large=size) for size, share in shares.items()]
    plan, flights, writer = Plan(0, Plan.of(0, rows).segments, SLICES * SLICE_STEPS), Flights(site, 0), Writer(site, 0)
    plan.segments["dscp"] = site.probing.marks[0]
    sent = flights.claim(BATCH, plan)
    assert sent is not None
    ports, lots = Ports(agenda, Network(scenario, fabric)), list[Packets]()
    for step in range(3 * SLICES):  # and then the slowest mirror's delay
        agenda.now = 0.01 * (step + 1)
        for packets, _ in writer.slice([sent], step, flights.ring.rows, agenda.now) if step < SLICES else ():
            ports.send(fabric.prober_names[0], packets)
        for lot in iter(lambda: ports.receive(ANALYZER), None):
            lots.append(Packets(lot.data[: lot.trains["size"] @ lot.trains["count"] + 64].copy(), lot.trains))
    return site, plan, lots


def _send_all(send: Callable[[Packets], object], lots: list[Packets], read, cpu_s) -> None:
    sent, began_s = 0, time.process_time()
    for lot in lots:
        while sent - read.value > MOST_IN_FLIGHT:
            time.sleep(0.002)
        send(lot)
        sent += int(lot.trains["count"].sum())
    cpu_s.value = time.process_time() - began_s


def measure(
    site: Site, plan: Plan, lots: list[Packets], send: Callable[[Packets], object], receiver: Tap | TrainReceiver
) -> str:
    """Reads as an analyzer does: all that is waiting, and then a sleep."""
    counters: Counter[str] = Counter()
    capture, join = Capture(site, counters), Join(site, counters)
    join.expect(BATCH, plan)  # once unmeasured: a running analyzer's pages are already mapped
    join.release(BATCH)
    read, sender_cpu_s = multiprocessing.RawValue("q"), multiprocessing.RawValue("d")
    sender = multiprocessing.get_context("fork").Process(target=_send_all, args=(send, lots, read, sender_cpu_s))
    sender.start()
    began_s, join_s, quiet_rounds = time.process_time(), 0.0, 0
    join.expect(BATCH, plan)
    while quiet_rounds < 3:
        while not capture.nearly_full and (packets := receiver.receive()):
            capture.read(packets)
        for _, records in capture.shuffle([ANALYZER]):
            join_s -= time.process_time()
            join.add(records)
            join_s += time.process_time()
        read.value = counters["copies_received"]
        if not packets:
            quiet_rounds += not sender.is_alive()
            time.sleep(SHUFFLE_S)
    cpu_s, sent = time.process_time() - began_s, sum(int(lot.trains["count"].sum()) for lot in lots)
    return (
        f"{counters['copies_joined'] / cpu_s / 1e6:5.2f} M copies/s a core; {1e9 * cpu_s / sent:.0f} ns a copy, "
        f"{1e9 * join_s / sent:.0f} of them to join; the sender's core {1e9 * sender_cpu_s.value / sent:.0f} ns; "
        f"joined {counters['copies_joined']:,} of {sent:,}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--probes", type=int, default=200_000)
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--floor", help="a program that measures the kernel's floor, run as PROGRAM gro 1 COUNT CPU")
    options = parser.parse_args()
    if reason := namespaces.missing([]):
        sys.exit(reason)
    namespaces.isolate()
    namespaces.shell(None, ["ip link add switch up type veth peer name analyzer", "ip link set analyzer up"])
    compile_kernels()
    site, plan, lots = mirror_a_census(options.probes)
    wires: dict[str, tuple[Callable[[Packets], object], Tap | TrainReceiver]] = {
        "UDP trains": (TrainSender(UDP_PORT).send, TrainReceiver(UDP_PORT, BUFFER_BYTES, TRAINS_AT_ONCE)),
        "GRE, veth": (UplinkSender([Uplink("switch", 0, 2 << 40)]).send, Tap("analyzer", ONLY_GRE, 1, BUFFER_BYTES)),
    }
    for name, wire in wires.items():
        for _ in range(options.runs):
            print(f"{name:<11}{measure(site, plan, lots, *wire)}", flush=True)
    if options.floor:
        subprocess.run([options.floor, "gro", "1", "2000000", str(min(os.sched_getaffinity(0)))], check=True)


if __name__ == "__main__":
    main()
