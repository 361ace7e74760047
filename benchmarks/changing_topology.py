"""What a change of topology costs the nodes that take it in while they run.

python benchmarks/changing_topology.py           # each step's CPU time at 12,000 switches
python benchmarks/changing_topology.py RECORD    # what a drill with a `topology_churn` showed
"""

import sys
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from types import SimpleNamespace
from typing import Any, TypeVar

import numpy as np

from hopsight.analyzer.analyzer import Analyzer
from hopsight.base.config import Promise
from hopsight.cluster.versions import Versions
from hopsight.ledger import topologies
from hopsight.localizer.cell import site_of
from hopsight.localizer.seat import Seat
from hopsight.localizer.watch import Watch
from hopsight.plan.site import Site
from hopsight.prober.prober import Prober
from hopsight.topology.load import build_fabric
from hopsight.topology.steps import divided, is_small_step
from hopsight_lab.checks.limits import NOTICE_S, RESOLVE_S
from hopsight_lab.network.churn import Edit, edited, steps_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.reading import read_record
from hopsight_lab.scenario.schema import load_scenario

SPAN_S = 0.05
Result = TypeVar("Result")


def timed(what: str, work: Callable[..., Result], *args: Any) -> Result:
    began, result = time.process_time(), work(*args)
    print(f"{1000 * (time.process_time() - began):7.0f} ms  {what}", flush=True)
    return result


def time_one_change() -> None:
    scenario = load_scenario(Path(__file__).parents[1] / "drills" / "larkfield.yaml")
    whole, probing = topology_of(scenario), scenario.system_probing
    old = Site.of(build_fabric(edited(whole, (Edit("host-0-0-0"), Edit("tor-0-1")))), Promise(), probing, b"key")
    stored = topologies.encode(timed("api: checking and building the file, in another process", build_fabric, whole))
    new = timed(f"every node, in the background: decoding {len(stored) / 1e6:.1f} MB", topologies.decode, stored)
    timed("api: telling that it is a small step", is_small_step, old.fabric, new, probing.cell_size)
    timed("api: dividing it into cells", divided, new, probing.cell_size)
    site = timed("every node, in the background: its tables", Site.of, new, Promise(), probing, b"key")
    idle: Any = SimpleNamespace(now=float, send=print, name="node")

    prober = Prober(old, 0, idle, idle, idle, versions=(versions := Versions(old)))
    version = timed("prober, in the background", versions.build, site)
    timed("prober, between two slices, with no probe in flight", prober._change, version, version.prepared, 0.0)

    analyzer = Analyzer(old, idle, idle, idle, versions=(versions := Versions(old)))
    version = timed("analyzer, in the background", versions.build, site)
    timed("analyzer, between two ticks", analyzer._tracing_of, version)

    seat = Seat(versions := Versions(old), cell := old.cells.uppers, 0.0)
    versions.prepare = seat.prepare
    versions.current = timed("localizer, in the background, for each cell", versions.build, site)
    timed("localizer, between two passes: what has changed in a cell", lambda: seat.drift)
    timed("localizer, between two passes: a successor", lambda: Watch(site_of(site, cell), 0.0))


def report(folder: Path) -> None:
    record = read_record(folder)
    steps, duration, layout = steps_of(record.scenario), record.scenario.duration, record.layout
    changed = {name for step in steps for name in (step.edits[1].gone, *step.edits[1].unlinked)}
    readings, doubted = Counter[bool](), Counter[bool]()
    for reading in (reading for reading in record.coverage if NOTICE_S <= reading.seen_at <= duration):
        under_way = [each for each in record.episodes if each.start <= reading.seen_at <= each.end + RESOLVE_S]
        well = set(layout.switches).difference(changed, *(each.switches for each in under_way))
        is_failing = any(each.start <= reading.seen_at <= each.end + NOTICE_S for each in record.failures)
        readings[is_failing] += len(well)
        doubted[is_failing] += len(well & reading.not_healthy)
    print(f"{len(steps)} changes; untouched sound switches read healthy: {1 - doubted.total() / readings.total():.2%}")
    for is_failing, count in readings.items():
        print(f"  {'with a node' if is_failing else 'with no node'} just failed: {1 - doubted[is_failing] / count:.2%}")
    sent = np.histogram(record.wire.sent_at[record.wire_sampled], np.arange(1, duration - 1, SPAN_S))[0]
    print(f"the fewest probes in {1000 * SPAN_S:.0f} ms: {sent.min() / np.median(sent):.0%} of the median", end="")
    print(f", at {1 + sent.argmin() * SPAN_S:.1f} s")


if __name__ == "__main__":
    report(Path(sys.argv[1])) if sys.argv[1:] else time_one_change()
