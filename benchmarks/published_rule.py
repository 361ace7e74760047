"""ByteTracker's published rule (SIGCOMM 2025, from our notes on it) beside hopsight, on the same scenarios.

    python benchmarks/published_rule.py production/calm:100-115 innocent:100-115

The rule: of three probes to one NIC, one or two lost means the network and three means the host. The last switch to
mirror a lost probe is marked, and five marks alert. It gets a run of its own at its own load, three marked probes a
second for each NIC, and is worked out from the lab's ground truth alone. Where that or the notes are silent it gets
the kinder reading: no copy is lost or eaten, a late reply is not a lost one, marks are forgotten after a minute,
and any alert on either end of a link will do, at any severity.
"""

from collections import Counter, defaultdict, deque
from typing import Annotated

import numpy as np
import structlog
import typer

from hopsight.topology.load import build_fabric
from hopsight_lab.checks.limits import MARKED_PER_NIC
from hopsight_lab.network.clos import topology_of
from hopsight_lab.record.record import NULL, Fate, Record
from hopsight_lab.sim.pool import in_parallel
from hopsight_lab.sim.simulation import Simulation
from hopsight_lab.sweep import results
from hopsight_lab.sweep.jobs import Job, parse_jobs, scenario_of

TRIPLE, MARKS_TO_ALERT, MARK_LIFE_S, TIMEOUT_S = 3, 5, 60.0, 1.0
LOST = (Fate.host_dropped, Fate.switch_dropped, Fate.corrupted_dropped)


def marks(record: Record) -> list[tuple[float, str]]:
    """When each switch was marked, oldest first. A probe that its host dropped was last seen at the ToR."""
    wire, fabric = record.wire, build_fabric(topology_of(record.scenario))
    rows = np.flatnonzero(wire.marked & (wire.nic != NULL))
    rows = rows[np.lexsort((wire.sent_at[rows], wire.nic[rows]))]
    found = []
    for own in np.split(rows, np.flatnonzero(np.diff(wire.nic[rows])) + 1):
        triples = own[: len(own) // TRIPLE * TRIPLE].reshape(-1, TRIPLE)
        lost = np.isin(wire.fate[triples], LOST)
        for triple, place in np.argwhere(lost & ~lost.all(axis=1, keepdims=True)):
            row = triples[triple, place]
            tor = fabric.names[fabric.nic_switch[wire.nic[row]]]
            last = tor if wire.switch[row] == NULL else record.layout.switches[wire.switch[row]]
            found.append((wire.sent_at[triples[triple, -1]] + TIMEOUT_S, last))
    return sorted(found)


def alerts(record: Record) -> list[tuple[float, str]]:
    """A switch's marks start afresh after each."""
    recent, found = defaultdict[str, deque[float]](deque), []
    for at, switch in marks(record):
        recent[switch].append(at)
        while at - recent[switch][0] > MARK_LIFE_S:
            recent[switch].popleft()
        if len(recent[switch]) == MARKS_TO_ALERT:
            found.append((at, switch))
            recent[switch].clear()
    return found


def score_rule(job: Job) -> Counter[str]:
    scenario = scenario_of(job)
    scenario.probe_budget, scenario.record.sample = MARKED_PER_NIC, 1
    record = Simulation(scenario).run()
    raised, due = alerts(record), list(filter(record.must_alert, record.faults))
    in_time = (any(s in f.ends and f.start <= at <= f.start + f.spec.within for at, s in raised) for f in due)
    sound = {s for at, s in raised if not any(s in cause.ends and cause.start <= at for cause in record.alertable)}
    return Counter(due=len(due), in_time=sum(in_time), sound=len(sound))


def score_ours(job: Job) -> Counter[str]:
    findings = results.simulate(job).findings
    due = [timing for timing in findings.timings if timing.required]
    return Counter(due=len(due), in_time=sum(not timing.late for timing in due), sound=findings.sound_switches_named)


def compare(job: Job) -> tuple[str, dict[str, Counter[str]]]:
    return job.name, {"hopsight": score_ours(job), "published rule": score_rule(job)}


def main(specs: Annotated[list[str], typer.Argument(metavar="JOB...", help="As for `hopsight sweep run`.")]) -> None:
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    totals = defaultdict[tuple[str, str], Counter[str]](Counter)
    for name, scores in in_parallel(compare, parse_jobs(specs)):
        for method, score in scores.items():
            totals[name, method].update(score)
    for (name, method), total in sorted(totals.items()):
        print(f"{name}, {method}: {total['in_time']} of {total['due']} in time; {total['sound']} sound switches named")


if __name__ == "__main__":
    typer.run(main)
