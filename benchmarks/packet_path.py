"""One prober's baseline through the lab and back, and its copies into an analyzer: the CPU time of each stage.

    python benchmarks/packet_path.py [--wires WIRE ...] [--only KIND ...] [--runs 3] [--check]      on three cores

The three are processes, each on a core of its own, and the wires take turns. It runs slower than real time, so that one
worker of the lab keeps up. `--check` compares every probe's state with the lab's ground truth.

The wires are `rings` and `udp`; and as root, on veths, `xdp` and `sockets`. A veth receives on its sender's core:
the prober's `send` then includes the lab's kernel, and the lab's includes the prober's and the analyzer's.
"""

import argparse
import multiprocessing.connection
import os
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from random import Random
from typing import Any

import numpy as np

from hopsight.analyzer.capture import Capture
from hopsight.analyzer.join import Join
from hopsight.analyzer.process import open_capture
from hopsight.base.config import Config, Promise
from hopsight.base.records import batch_id
from hopsight.cluster.messages import CHANGED, PROMPT, UNSENT
from hopsight.plan.rounds import RACKS, SWITCHES, Avoided, Plan
from hopsight.plan.site import Site
from hopsight.prober.baseline import BaselinePlanner
from hopsight.prober.flight import Flights
from hopsight.prober.losses import LossDetector
from hopsight.prober.outlet import Outlet, Slice
from hopsight.prober.process import InterfaceWire, RealWire, RingWire, UdpWire
from hopsight.prober.rows import SLICE_S, Round, unanswered
from hopsight.prober.tuning import BASELINE_SLICES, SLICE_STEPS
from hopsight.prober.writer import Writer
from hopsight.topology.load import build_fabric
from hopsight.wire.trains import Refused
from hopsight_lab.cluster.ports import Ports
from hopsight_lab.network.clos import topology_of
from hopsight_lab.network.dataplane import tables
from hopsight_lab.network.director import COPY_GAP_S
from hopsight_lab.network.model import Network
from hopsight_lab.network.ports import RingPorts, UdpPorts
from hopsight_lab.network.veths import VethPorts, lay_cables
from hopsight_lab.scenario.schema import LabEvent, load_scenario, parse_event

WARM_UP_ROUNDS, MOMENT_S, SLICES_OUT = 2, 70, 3  # the lab has the drill's events of that moment
WARMING, MEASURING, DRAINING, DONE = range(4)
SLOWER, ON_VETHS = {"rings": 2, "udp": 4, "xdp": 25, "sockets": 25}, {"xdp", "sockets"}
FORK = multiprocessing.get_context("fork")


class Run:
    def __init__(self, options: argparse.Namespace, only: str | None) -> None:
        scenario = load_scenario(options.drill)
        changes: dict[str, Any] = {"cluster": scenario.cluster.model_copy(update={"analyzers": 1})}
        if options.check:
            flip = {"at": 0, "kind": "corruption", "rate": 0.01}
            flips = [parse_event(flip | {"switch": f"tor-{n}-3", "keeps_checksum": n == 1}, "event") for n in (0, 1)]
            changes |= {"record": scenario.record.model_copy(update={"sample": 1}), "events": scenario.events + flips}
        self.scenario, self.options = scenario.model_copy(update=changes), options
        self.site = Site.of(build_fabric(topology_of(self.scenario)), Promise(), scenario.system_probing, b"a secret")
        planner = BaselinePlanner(self.site, Random(0))
        self.plans = [self._plan(planner, only) for _ in range(WARM_UP_ROUNDS + options.rounds)]
        self.phase, self.ready, self.spent_s = FORK.RawValue("q"), FORK.Barrier(3), dict[str, float]()

    def _plan(self, planner: BaselinePlanner, only: str | None) -> Plan:
        dscp = np.array([(each.dscp, each.mark) for each in self.site.probing.classes.values()])
        rows = planner.segments(0, len(self.site.fabric.prober_names), Avoided(), 1.0)
        rows["dscp"], is_marked = dscp[rows["traffic"], rows["marked"]], rows["marked"] > 0
        kinds = {"loopback": (rows["kind"] == SWITCHES) & ~is_marked, "marked": is_marked}
        rows = rows[kinds.get(only, (rows["kind"] == RACKS) & (rows["large"] > 0))] if only else rows
        rows["large"] *= only != "small"
        return Plan(0, rows, BASELINE_SLICES * SLICE_STEPS)

    def timed(self, stage: str, call: Callable[..., Any], *arguments: object) -> Any:
        began_s = time.thread_time()
        result = call(*arguments)
        if self.phase.value == MEASURING:
            self.spent_s[stage] = self.spent_s.get(stage, 0) + time.thread_time() - began_s
        return result

    def prober(self, config: Config) -> dict[str, Any]:
        own, timed, flights, rounds = config.probers["prober-0"], self.timed, Flights(self.site, 0), list[Round]()
        wire: RealWire
        if own.uplinks:
            wire = InterfaceWire(config, "prober-0", self.site.fabric, 0)
        else:
            wire = RingWire(config.rings, own, 0) if config.rings else UdpWire(own, 0)
        writer, losses = Writer(self.site, 0, next_room=wire.sockets[0].next_room), LossDetector(self.site, flights)
        outlet = Outlet(writer, flights.ring.rows, wire.send, wire.now, wire.sockets[0].ring)
        flights.ring.rows.view(np.uint8)[:] = 0  # a running prober's pages are already mapped

        def hear(number: int) -> None:
            while packets := timed("receive", wire.receive):
                timed("match", flights.hear, packets, number)

        self.ready.wait()
        for _ in range(30):
            time.sleep(0.01)
            hear(0)
            (wire.sockets[0].next_room or int)()
        due_at, slower, refused = time.monotonic(), self.slower, 0
        for number in range(len(self.plans) * BASELINE_SLICES):
            if number % BASELINE_SLICES == 0:
                self.phase.value = MEASURING if len(rounds) >= WARM_UP_ROUNDS else WARMING
                rounds.append(timed("write", flights.claim, batch_id(1, len(rounds)), self.plans[len(rounds)]))
                rounds[-1].first_slice = number
            due_at, lots = (
                max(due_at + SLICE_S * slower, time.monotonic()),
                writer.slice(rounds[-1:], number, flights.ring.rows, 0.0),
            )
            if config.rings:  # in one call, as a prober does. A slice that is late is spread out as told
                time.sleep(max(0.0, due_at - time.monotonic()))
                refused += timed("write and send", outlet.send, Slice(rounds[-1:], number, 0.0), float(slower)).failures
            while not config.rings and (lot := timed("write", next, lots, None)):
                lot[0].trains["arrived_at"] = due_at + lot[0].trains["arrived_at"] * slower
                if isinstance(taken := timed("send", wire.send, lot[0]), Refused):
                    writer.take_back(rounds[-1:], taken.offsets, flights.ring.rows)
                    refused += len(taken.offsets)
            flights.sent_at[number] = time.monotonic()
            hear(number + 1)
            while flights.newest_step < (number - 1) * SLICE_STEPS:  # more would overflow the far end of a veth
                time.sleep(0.002)
                hear(number + 1)
            if number >= SLICES_OUT:
                timed("look over", losses.look_over, rounds[(number - SLICES_OUT) // BASELINE_SLICES])
                timed("look over", losses.settle, time.monotonic(), Avoided())
        for sent in rounds[WARM_UP_ROUNDS:]:
            timed("look over", unanswered, sent.rows)
        self.phase.value = DRAINING
        for _ in range(800 if self.options.check else 20):  # a stalled host answers within 6 s
            time.sleep(0.01)
            hear(number + 1)
        self.phase.value = DONE
        states = [sent.rows["state"] for sent in rounds if self.options.check]
        return {"states": states, "overflows": wire.overflows() + refused}

    def lab(self, config: Config) -> dict[str, Any]:
        ports: RingPorts | UdpPorts | VethPorts
        if config.probers["prober-0"].uplinks:
            ports = VethPorts(config)
        else:
            ports = RingPorts(config, config.rings, 1, True) if config.rings else UdpPorts(config, 1, True)
        network, timed, truth = Network(self.scenario, self.site.fabric, origin=time.monotonic()), self.timed, []
        gateway, senders, network.copy_gap_s = ports.gateways["prober-0"], ports.senders(0), COPY_GAP_S
        for index, event in enumerate(self.scenario.events):
            if event.at <= MOMENT_S < event.ends_at(self.scenario.duration) and isinstance(event, LabEvent):
                network.events.begin(index, event, time.monotonic())
        network.recorder.start(0)
        ports.open()
        self.ready.wait()
        while self.phase.value != DONE:
            if packets := timed("receive", gateway.receive):
                timed("forward", network.carry, "prober-0", packets, time.monotonic(), gateway.tails)
            due = network.due(time.monotonic())
            while lot := timed("release", next, due, None):
                timed("send", senders[lot[0]], lot[1])
            truth += [network.recorder.drain()] * self.options.check
            time.sleep(0.001 * (not packets))
        return {"truth": truth, "copies": network.counters().copies_sent, "overflows": gateway.overflows()}

    def analyzer(self, config: Config) -> dict[str, Any]:
        copies, counters, timed = open_capture(config, "analyzer-0"), Counter[str](), self.timed
        capture, join = Capture(self.site, counters), Join(self.site, counters)
        for number, plan in enumerate(self.plans):
            join.expect(batch_id(1, number), plan)
        self.ready.wait()
        while self.phase.value != DONE:
            while not capture.nearly_full and (packets := timed("receive", copies.receive)):
                timed("parse", capture.read, packets)
            for _, records in timed("shuffle", capture.shuffle, ["analyzer-0"]):
                timed("join", join.add, records)
            time.sleep(0.015 * min(self.slower, 4) * (not packets))
        return {"counters": counters, "overflows": copies.overflows()}

    def measure(self, wire: str, folder: Path) -> None:
        def work(role: Callable[[Config], dict], core: int, result: multiprocessing.connection.Connection) -> None:
            os.sched_setaffinity(0, {core})
            result.send((role(config), self.spent_s))

        self.phase.value, pipes, port = WARMING, [FORK.Pipe(False) for _ in range(3)], Ports().take
        self.slower = self.options.slower or SLOWER[wire]
        prober: dict[str, object] = {"replies": port(), "gateway": port()}
        analyzer: dict[str, object] = {"capture": port()}
        if wire in ON_VETHS:
            prober = {"uplinks": dict.fromkeys(self.site.fabric.names, "prober-0")}
            analyzer = {"interface": "analyzer-0"}
        config = Config.model_validate({
            "topology": folder, "secret_file": folder, "etcd": [1], "apis": {"a": {"http": 1}},
            "rings": folder if wire == "rings" else None, "xdp": wire == "xdp",
            "probers": {"prober-0": {"mailbox": 1, **prober}},
            "analyzers": {"analyzer-0": {"mailbox": 1, "localizer": 1, "health": 1, **analyzer}},
        })  # fmt: skip
        roles, cores = (self.prober, self.lab, self.analyzer), sorted(os.sched_getaffinity(0))
        jobs = zip(roles, cores, (end for _, end in pipes), strict=False)
        processes = [FORK.Process(target=work, args=job, daemon=True) for job in jobs]
        for process in processes:
            process.start()
        multiprocessing.connection.wait([pipes[0][0], *(process.sentinel for process in processes)])
        assert self.phase.value == DONE, "a process has died"
        (own, own_s), (labs, lab_s), (heard, heard_s) = (end.recv() for end, _ in pipes)
        for process in processes:
            process.join()
        probes = sum(plan.count for plan in self.plans[WARM_UP_ROUNDS:])
        copies, costs = labs["copies"] * self.options.rounds / len(self.plans), []
        for name, spent, count in [("prober", own_s, probes), ("lab", lab_s, probes), ("a copy", heard_s, copies)]:
            if count:
                stages = ", ".join(f"{stage} {1e9 * seconds / count:.0f}" for stage, seconds in spent.items())
                costs.append(f"{name} {1e9 * sum(spent.values()) / count:.0f} ({stages})")
        overflows = [each["overflows"] for each in (own, labs, heard)]
        print(f"{wire:8}ns: {'; '.join(costs)}; {overflows} overflows", flush=True)
        if self.options.check:
            self._check(np.concatenate(own["states"]), np.concatenate(labs["truth"]), heard["counters"])

    def _check(self, states: np.ndarray, truth: np.ndarray, counters: Counter[str]) -> None:
        truth = truth.take(np.argsort(truth["probe_id"]))
        ids = np.concatenate([batch_id(1, number) + np.arange(plan.count) for number, plan in enumerate(self.plans)])
        ids, states = ids[states != UNSENT], states[states != UNSENT]
        assert np.array_equal(truth["probe_id"], ids), "the lab did not get every probe that counts as sent, once"
        is_changed = (truth["fate"] == tables.CORRUPTED_ANSWERED) & (truth["nic"] < 0)
        came = np.isin(truth["fate"], (tables.ANSWERED, tables.LATE, tables.CORRUPTED_ANSWERED))
        wrong = np.count_nonzero((came != (states >= PROMPT)) | (is_changed != (states == CHANGED)))
        print(f"    {wrong} of {len(ids):,} probes have a wrong state; {is_changed.sum()} came home changed")
        print(f"    {counters['copies_joined']:,} of {counters['copies_received']:,} copies were joined")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--wires", nargs="+", default=["rings", "udp"], choices=list(SLOWER))
    parser.add_argument("--only", nargs="+", default=[None], choices=["small", "large", "loopback", "marked"])
    parser.add_argument("--drill", type=Path, default=Path(__file__).parents[1] / "drills/larkfield-production.yaml")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--rounds", type=int, default=4, choices=range(1, 9), help="of half a second each")
    parser.add_argument("--slower", type=float, help="than real time; by default enough for the wire")
    parser.add_argument("--check", action="store_true")
    options = parser.parse_args()
    if ON_VETHS.intersection(options.wires):
        lay_cables(["prober-0", "analyzer-0"])
    for only in options.only:
        run = Run(options, only)
        print(f"{only or 'all'}: {2 * run.plans[-1].count:,} probes a second", flush=True)
        for wire in options.wires * options.runs:
            with tempfile.TemporaryDirectory() as folder:
                run.measure(wire, Path(folder))


if __name__ == "__main__":
    main()
