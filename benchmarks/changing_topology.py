"""What a change of topology costs the nodes that take it in while they run.

python benchmarks/changing_topology.py           # each step's CPU time at 12,000 switches
python benchmarks/changing_topology.py RECORD    # what a drill with a `topology_churn` showed
"""

import gc
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from typing import Any, TypeVar

import numpy as np

from hopsight.analyzer.analyzer import Analyzer
from hopsight.base.config import Promise
from hopsight.cluster.node import keep_freed_memory
from hopsight.cluster.versions import Versions
from hopsight.ledger import differences
from hopsight.localizer.cells.cell import site_of
from hopsight.localizer.cells.seat import Seat
from hopsight.localizer.watch import Watch
from hopsight.plan.site import Site
from hopsight.prober.prober import Prober
from hopsight.topology.builder import Builder
from hopsight.topology.load import build_fabric
from hopsight.topology.steps import is_small_step
from hopsight_lab.checks.detection import times_to_alert
from hopsight_lab.checks.limits import NOTICE_S, RESOLVE_S
from hopsight_lab.network.churn import Edit, edited, steps_of
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record import files
from hopsight_lab.record.reading import read_record, read_rows
from hopsight_lab.scenario.schema import load_scenario

SPAN_S = 0.05
REMOVED = "host-0-0-0", "host-0-2-0", "tor-0-1"  # one after another; the first only warms up
COUNTED = (
    "topology_changes",
    "deciders_replaced",
    "batches_not_traced",
    "letters_of_unknown_topology",
)
Result = TypeVar("Result")


def timed(spent_s: dict[str, float], what: str, work: Callable[..., Result], *args: Any) -> Result:
    began, result = time.process_time(), work(*args)
    spent_s[what] += time.process_time() - began
    return result


def time_changes() -> None:
    scenario = load_scenario(Path(__file__).parents[1] / "drills" / "larkfield.yaml")
    whole, probing = topology_of(scenario), scenario.system_probing
    gc.disable()  # as in the api node's process; no other holds a parsed file for it to walk
    keep_freed_memory()
    first = Site.of(build_fabric(whole), Promise(), probing, b"key")
    columns, builder, cell = differences.columns_of(first.fabric), Builder(None), first.cells.uppers
    idle: Any = SimpleNamespace(now=float, send=print, name="node")
    prober, analyzer = Prober(first, 0, idle, idle, idle), Analyzer(first, idle, idle, idle)
    seat = Seat(seated := Versions(first), cell, 0.0)
    seated.prepare = seat.prepare

    def take_in(file: Path, *edits: Edit) -> dict[str, float]:
        step = partial(timed, spent_s := defaultdict[str, float](float))
        file.write_text(step("lab: writing the file", lambda: edited(whole, edits).model_dump_json()))
        new = step("api: checking and building it, in another process", builder.build, file)
        step("api: telling that it is a small step", is_small_step, first.fabric, new, probing.cell_size)
        changes = step("api: its difference", lambda: differences.difference(columns, differences.columns_of(new)))
        new = step("every node: decoding", lambda: differences.fabric_from(differences.patched(columns, changes)))
        step("every node: decoding", lambda: new.fingerprint)
        site = step("every node: its ports and cells", Site.of, new, Promise(), probing, b"key")
        step("every node: its ports and cells", lambda: site.cells)
        version = step("prober: its tables", prober._versions.build, site)
        step("prober, between two slices, with no probe in flight", prober._change, version, version.prepared, 0.0)
        analyzer._versions.current = version = step("analyzer: its tables", analyzer._versions.build, site)
        analyzer._current = step("analyzer, between two ticks", analyzer._tracing_of, version)
        analyzer._tracings = {version.fingerprint: analyzer._current}
        seated.current = version = step("localizer: the tables for the changed cell", seated.build, site)
        step("localizer, between two passes", lambda: seat.drift)
        step("localizer, as a successor begins", lambda: Watch(site_of(site, cell, version.folding), 0.0))
        return spent_s

    with TemporaryDirectory() as folder:
        file, gone = Path(folder, "topology.json"), [Edit(name) for name in REMOVED]
        spent = [take_in(file, *gone[: count + 1]) for count in range(len(gone))][1:]
    print(*(f"{name.partition('-')[0]:>6}" for name in REMOVED[1:]), " ms of CPU, for one that is removed")
    for what in spent[0]:
        print(*(f"{1000 * each[what]:6.0f}" for each in spent), "", what)


def report(folder: Path) -> None:
    record = read_record(folder)
    steps, duration, layout = steps_of(record.scenario), record.scenario.duration, record.layout
    changed = {name for step in steps for name in (step.edits[1].gone, *step.edits[1].unlinked)}
    readings, doubted, by_second = Counter[bool](), Counter[bool](), list[str]()
    for reading in (reading for reading in record.coverage if NOTICE_S <= reading.seen_at <= duration):
        under_way = [each for each in record.episodes if each.start <= reading.seen_at <= each.end + RESOLVE_S]
        well = set(layout.switches).difference(changed, *(each.switches for each in under_way))
        is_failing = any(each.start <= reading.seen_at <= each.end + NOTICE_S for each in record.failures)
        readings[is_failing] += len(well)
        doubted[is_failing] += (count := len(well & reading.not_healthy))
        by_second.append(f"{reading.seen_at:.0f}:{count}")
    print(f"{len(steps)} changes; untouched sound switches read healthy: {1 - doubted.total() / readings.total():.2%}")
    for is_failing, count in readings.items():
        print(f"  {'with a node' if is_failing else 'with no node'} just failed: {1 - doubted[is_failing] / count:.2%}")
    print("  not healthy, by second:", *by_second)
    sent = np.histogram(record.wire.sent_at[record.wire_sampled], np.arange(1, duration - 1, SPAN_S))[0]
    print(f"the fewest probes in {1000 * SPAN_S:.0f} ms: {sent.min() / np.median(sent):.0%} of the median", end="")
    print(f", at {1 + sent.argmin() * SPAN_S:.1f} s; {record.run.probes_sent / duration / 1e6:.1f} million a second")
    seconds = np.array([seconds for _, seconds in times_to_alert(record)])
    p50, p90, p99, worst = np.percentile(seconds, [50, 90, 99, 100], method="nearest")
    print(f"{(seconds <= 10).sum()} of {len(seconds)} alerted in 10 s: {p50=:.2f} {p90=:.2f} {p99=:.2f} {worst=:.2f}")
    print("cores:", *(f"{role} {spent / duration:.1f}" for role, spent in record.run.cpu_seconds.items()))
    if steps:
        waits = [row["confirmed_at"] - row["sent_at"] for row in read_rows(folder / files.LOGS / "churn.log")]
        print(f"the median apply took {np.median(waits):.1f} s; the first {waits[0]:.1f} s; all {sum(waits):.0f} s")
        last = [*read_rows(folder / files.COUNTERS)][-1]["nodes"].values()
        print(*(f"{name} {max(node.get(name, 0) for node in last):.0f}" for name in COUNTED), sep="; ")


if __name__ == "__main__":
    report(Path(sys.argv[1])) if sys.argv[1:] else time_changes()
