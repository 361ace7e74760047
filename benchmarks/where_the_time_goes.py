"""From a drill's record: when each fault reached each stage on its way to a page, and what the processes were doing.

    python benchmarks/where_the_time_goes.py out/drill out/threads.jsonl

The second file comes from `thread_times.py`. journal/where-the-time-goes.md explains the tables.
"""

import math
import shlex
import sys
from collections import defaultdict
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np

from hopsight_lab.checks.detection import times_to_alert
from hopsight_lab.record import files
from hopsight_lab.record.reading import read_record, read_rows
from hopsight_lab.record.record import Episode, Record

STAGES = "first drop", "suspect", "proved", "written", "read by a client"
SYSTEM = "prober", "analyzer", "localizer", "api", "store"
SLOWEST = 10


def print_table(heading: list[str], rows: list[list[Any]]) -> None:
    for row in heading, ["---"] * len(heading), *rows:
        print("|", " | ".join(f"{cell:.2f}" if isinstance(cell, float) else str(cell) for cell in row), "|")
    print()


def localizers_lines(folder: Path, zero: float) -> dict[str, list[dict[str, Any]]]:
    """The log's lines about each switch, in order, with `at` in the drill's seconds."""
    about = defaultdict(list)
    for log in (folder / files.LOGS).glob("*localizer*.log"):
        for text in log.read_text().splitlines():
            if text.startswith("timestamp=") and " switch=" in text:
                line: dict[str, Any] = dict(word.partition("=")[::2] for word in shlex.split(text))
                about[line["switch"]].append(
                    line | {"at": datetime.fromisoformat(line["timestamp"]).timestamp() - zero}
                )
    return {switch: sorted(lines, key=lambda line: line["at"]) for switch, lines in about.items()}


def stages_of(
    record: Record, fault: Episode[Any], took_s: float, about: dict[str, list[dict[str, Any]]]
) -> list[float]:
    """Seconds from its onset to each stage. A switch that was already a suspect counts as one from the first drop."""
    drops = record.wire.sent_at[record.wire.event == fault.index]
    dropped = max(drops.min(), fault.start) if len(drops) else math.nan
    lines = [line for end in fault.ends for line in about.get(end, []) if 0 <= line["at"] - fault.start <= took_s + 0.1]
    proof = min((line for line in lines if line["event"] == "proved"), key=lambda line: line["at"], default=None)
    suspected = np.fmax(dropped, proof["at"] - float(proof.get("suspected_s", "nan"))) if proof else math.nan
    written = max((line["at"] for line in lines if line["event"] in ("firing", "updated")), default=math.nan)
    moments = dropped, suspected, proof["at"] if proof else math.nan, written, fault.start + took_s
    return [float(moment - fault.start) for moment in moments]


def print_stages(record: Record, folder: Path) -> None:
    about = localizers_lines(folder, record.run.started_at)
    faults = sorted(times_to_alert(record), key=lambda timed: -timed[1])
    reached = np.array([stages_of(record, fault, took_s, about) for fault, took_s in faults])
    spent = np.diff(reached, prepend=0.0)
    heading = [
        "stage",
        "faults",
        "reached by half, s",
        "by 90%",
        "by 99%",
        "by all",
        "mean in it",
        "in the slowest 10%",
    ]
    rows = []
    for stage, moments, spells in zip(STAGES, reached.T, spent.T, strict=True):
        ranks = np.nanpercentile(moments, [50, 90, 99, 100], method="higher")
        means = (np.ma.masked_invalid(part).mean() for part in (spells, spells[: max(1, len(spells) // 10)]))
        rows.append([stage, np.isfinite(moments).sum(), *ranks, *means])
    print_table(heading, rows)
    rows = []
    for (fault, took_s), moments in zip(faults[:SLOWEST], reached, strict=False):
        failed = [it for it in record.failures if it.start < fault.start + took_s and fault.start < it.end]
        drops = (record.wire.event == fault.index) & (record.wire.sent_at < fault.start + took_s)
        counts = f"{drops.sum()}, {(drops & record.wire.marked).sum()}"
        rows.append([fault, *moments, counts, " ".join(node for it in failed for node in it.nodes)])
    print_table(["the slowest", *STAGES, "drops, marked", "nodes away"], rows)


def role_of(command: list[str]) -> str | None:
    if command[2:3] == ["hopsight"] and command[3] in SYSTEM:
        return command[3]
    if command and command[0].endswith("etcd"):
        return "store"
    return "lab" if "hopsight_lab.network.server" in command else None


def print_processes(record: Record, path: Path) -> None:
    """A thread that is not running, queued for a core or blocked on a disk sleeps until its next tick or message."""
    run = record.run
    samples = [sample for sample in read_rows(path) if run.started_at <= sample["at"] <= run.ended_at]
    span_s = samples[-1]["at"] - samples[0]["at"]
    seen = defaultdict(list)
    for sample in samples:
        for pid, process in sample["processes"].items():
            for thread, times in process["threads"].items():
                seen[role_of(process["command"]), pid, thread].append([sample["at"], times[0] == "D", *times[1:]])
    totals = defaultdict[str | None, np.ndarray](lambda: np.zeros(5))
    busiest = defaultdict[str | None, dict[str, np.ndarray]](lambda: defaultdict(lambda: np.zeros(2)))
    for (role, pid, _), rows in seen.items():
        lived_s, _, own, kernel, queued, turns = np.subtract(rows[-1], rows[0])
        totals[role] += np.array([own, kernel, queued, np.mean([row[1] for row in rows]) * lived_s, turns]) / span_s
        if lived_s > span_s / 10 and (own + kernel) / lived_s > busiest[role][pid][0]:
            busiest[role][pid] = np.array([own + kernel, queued]) / lived_s
    rows = []
    for role in (*SYSTEM, "lab"):
        busy, queued = np.array([*busiest[role].values()]).T
        shares = *np.percentile(busy, [50, 90, 100]), np.median(queued), np.median(1 - busy - queued)
        rows.append([role, *totals[role][:4], round(totals[role][4]), *(f"{share:.0%}" for share in shares)])
    heading = ["role", "cores computing", "in the kernel", "queued for a core", "on disk", "wakes a second"]
    print_table([*heading, "busiest thread: median", "90%", "most", "queued", "asleep"], rows)
    stolen_s = samples[-1]["stolen_s"] - samples[0]["stolen_s"]
    cores = sum(totals[role][:2].sum() for role in SYSTEM)
    print(
        f"The system took {cores:.1f} of {samples[0]['cores']} cores, and the host withheld {stolen_s:.0f} CPU-seconds."
    )
    print(f"It sent {run.probes_sent / (run.ended_at - run.started_at) / 1e6:.1f} million probes a second.")


def main(folder: str, threads: str) -> None:
    record = read_record(Path(folder))
    print_stages(record, Path(folder))
    print_processes(record, Path(threads))


if __name__ == "__main__":
    main(*sys.argv[1:])
