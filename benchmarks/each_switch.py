"""Rehearse on a topology file: 0.1% one-way loss on each of its switches in turn, in the simulator.

    python benchmarks/each_switch.py drills/topologies/*.yaml

Each fault must be alerted within 10 s, or else its switch must not read healthy; and no sound switch may be named.
"""

import argparse
import logging
import os
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import structlog

from hopsight_lab.cli.sandbox import on_topology
from hopsight_lab.scenario.fabric_file import FabricFile
from hopsight_lab.scenario.schema import Scenario
from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
from hopsight_lab.sim.simulation import Simulation

ONSET_S, ALLOWED_S = 10, 10
WAYS = list(product(("down", "up"), ("ingress", "egress")))


def try_fault(file: Path, seed: int, fault: dict[str, str]) -> tuple[str, float, int, frozenset[str]]:
    """What came of the fault, the seconds to its alert, how many sound switches were named, and those that were not
    healthy beforehand."""
    event = {"at": ONSET_S, "kind": "loss", "rate": 0.001} | fault
    fields = on_topology(file).model_dump(exclude_unset=True) | {"seed": seed, "events": [event]}
    record = Simulation(Scenario.model_validate(fields | {"duration": ONSET_S + ALLOWED_S + 2})).run()
    findings = findings_of(record, CAMPAIGN_CHECKS)
    (timing,), before = findings.timings, next(reading for reading in record.coverage if reading.seen_at == ONSET_S)
    outcome = "in time" if timing.seconds <= ALLOWED_S else "MISSED" if timing.read_healthy else "not healthy"
    if outcome != "in time" or findings.sound_switches_named:
        print(f"  {file.name}, seed {seed}: {outcome}, {findings.sound_switches_named} sound named: {fault}")
    return outcome, timing.seconds, findings.sound_switches_named, before.not_healthy


def faults_of(file: Path, is_quick: bool) -> Iterator[dict[str, str]]:
    """An empty rack's ToR has no port that faces down, and so only two ways."""
    shape = FabricFile(file=file)
    for number, switch in enumerate(shape.switches()):
        ways = [WAYS[0], WAYS[-1]] if switch in shape.empty_racks else WAYS
        for direction, stage in [ways[number % len(ways)]] if is_quick else ways:
            yield {"switch": switch, "direction": direction, "stage": stage}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("files", type=Path, nargs="+")
    parser.add_argument("--seed", type=int, default=0, help="the first; each fault has its own")
    parser.add_argument("--quick", action="store_true", help="one way for each switch, not all four")
    arguments, failed = parser.parse_args(), False
    structlog.configure(wrapper_class=structlog.make_filtering_bound_logger(logging.ERROR))
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        for file in arguments.files:
            faults = faults_of(file, arguments.quick)
            runs = [pool.submit(try_fault, file, *each) for each in enumerate(faults, arguments.seed)]
            results = [run.result() for run in runs]
            outcomes, named = Counter(outcome for outcome, *_ in results), sum(sound for _, _, sound, _ in results)
            worst = max((seconds for outcome, seconds, *_ in results if outcome == "in time"), default=0)
            counts = ", ".join(f"{count} {outcome}" for outcome, count in outcomes.most_common())
            print(f"{file.name}: {counts}; slowest {worst:.1f} s; {named} sound switches named", flush=True)
            doubted = Counter(name for *_, names in results for name in sorted(names))
            share = 1 - doubted.total() / len(results) / len(FabricFile(file=file).topology.switches)
            print(f"  {share:.0%} of its switches were healthy beforehand; not always: {', '.join(doubted) or 'none'}")
            failed |= bool(named or outcomes["MISSED"])
    sys.exit(failed)


if __name__ == "__main__":
    main()
