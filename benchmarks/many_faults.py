"""What many faults at once wait for, in the simulator, where computing takes no time but is measured.

    python benchmarks/many_faults.py SCENARIO --marked 48000 --until 45

For each few seconds it prints the trials of the cells' owners, the marked probes that were sent, and the CPU that the
owners would have needed. Then it prints what each page cost. See journal/a-thousand-faults.md.
"""

import time
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from unittest.mock import patch

import numpy as np
import structlog
import typer
from where_the_time_goes import print_table

from hopsight.localizer.alerts.alerting import Alerting
from hopsight.localizer.localizer import Localizer
from hopsight.localizer.search.trials import Trials
from hopsight.plan import rates
from hopsight.plan.rounds import BOOST, REPEAT
from hopsight.prober.followup import FollowUpPlanner
from hopsight_lab.checks.detection import times_to_alert
from hopsight_lab.record.record import Record
from hopsight_lab.scenario.schema import load_scenario
from hopsight_lab.sim.simulation import ZERO, Simulation

SPAN_S = 5
PARTS = {
    "all": (Localizer, "tick"),
    "reading": (Localizer, "_take_in"),
    "trials": (Trials, "advance"),
    "alerts": (Alerting, "write"),
    "orders": (Localizer, "_order"),
    "view": (Localizer, "_publish"),
}


class Trace:
    """Each count is by the span of SPAN_S in which it fell."""

    def __init__(self, stack: ExitStack) -> None:
        self.trials, self.sent = defaultdict[int, Counter[str]](Counter), defaultdict[int, Counter[str]](Counter)
        self.cpu_s = defaultdict[int, dict[str, float]](lambda: defaultdict(float))
        self.counts_begun = defaultdict[str, list[float]](list)  # by switch
        self._owner: Localizer | None = None
        self._now, self._stack, self._sampled = 0.0, stack, set[tuple[Localizer, int]]()
        for name, (owner, method) in PARTS.items():
            self._wrap(owner, method, lambda call, *given, name=name: self._timed(name, call, *given))
        self._wrap(Localizer, "tick", self._tick)
        self._wrap(Trials, "count_afresh", self._count_afresh)
        self._wrap(FollowUpPlanner, "segments", self._follow_up)

    def _wrap(self, owner: type, method: str, around: Callable[..., Any]) -> None:
        call = getattr(owner, method)
        self._stack.enter_context(patch.object(owner, method, lambda *given: around(call, *given)))

    def _timed(self, name: str, call: Callable[..., Any], *given: Any) -> Any:
        began, result = time.process_time(), call(*given)
        if self._owner:
            self.cpu_s[int(self._now // SPAN_S)][name] += time.process_time() - began
        return result

    def _tick(self, call: Callable[..., Any], localizer: Localizer, received: list, now: float) -> float:
        has_racks = localizer._site.scope.owned[localizer._site.fabric.first_tor : len(localizer._site.fabric)].any()
        self._owner, self._now = localizer if localizer.in_charge and has_racks else None, now - ZERO
        if self._owner and (localizer, int(now)) not in self._sampled:
            self._sampled.add((localizer, int(now)))
            trials, counts = localizer.watch.trials, self.trials[int(self._now // SPAN_S)]
            counts.update(trial.stage.name for trial in trials.values())
            counts.update(f"for {trial.wait.name}" for trial in trials.values() if trial.may_page)
            counts.update(["short of work"] * trials._is_short)
        return float(call(localizer, received, now))

    def _count_afresh(self, call: Callable[..., Any], trials: Trials, trial: Any, now: float) -> None:
        if self._owner:
            self.counts_begun[trials._site.name_of(trial.node)].append(now - ZERO)
        call(trials, trial, now)

    def _follow_up(self, call: Callable[..., Any], planner: FollowUpPlanner, now: float, *given: Any) -> np.ndarray:
        rows = call(planner, now, *given)
        probes, purpose, is_marked = rows["runs"] * rows["run"], rows["purpose"], rows["marked"] > 0
        kinds = {"repeats": purpose == REPEAT, "marked boosts": is_marked & (purpose == BOOST), "unmarked": ~is_marked}
        kinds["ordered"] = is_marked & ~np.isin(purpose, (REPEAT, BOOST))
        self.sent[int((now - ZERO) // SPAN_S)].update({name: int(probes @ which) for name, which in kinds.items()})
        return np.asarray(rows)


def print_by_span(what: str, counts: Mapping[int, Mapping[str, float]]) -> None:
    names = sorted({name for span in counts.values() for name in span})
    spans = [span for span in sorted(counts) if span >= 0]
    print_table([what, *names], [[SPAN_S * it, *(counts[it][name] / SPAN_S for name in names)] for it in spans])


def print_pages(record: Record, trace: Trace, until: float) -> None:
    groups, wire = defaultdict[str, list[list[float]]](list), record.wire
    for fault, took_s in times_to_alert(record):
        end, spec = min(fault.start + took_s, until), fault.spec
        begun = [at for at in trace.counts_begun[spec.switch] if fault.start < at < end - 0.5]
        drops = (wire.event == fault.index) & (wire.sent_at < end)
        row = [took_s, min(begun, default=end) - fault.start, len(begun), (drops & wire.marked).sum(), drops.sum()]
        groups[f"{record.layout.tier_of(spec.switch)}, {spec.rate:.1%}"].append(row)
    rows = []
    for name, own in sorted(groups.items()):
        times = np.array(own)[:, 0]
        rows.append([name, len(own), (times <= 10).sum(), np.isfinite(times).sum(), *np.median(own, axis=0)])
    medians = "median s", "s to a count", "counts begun", "marked drops", "all drops"
    print_table(["faults", "of", "in time", "paged", *medians], rows)


def main(scenario: Path, marked: int = rates.LEAST_MARKED, until: float = 45) -> None:
    structlog.configure(logger_factory=structlog.ReturnLoggerFactory())
    with ExitStack() as stack:
        stack.enter_context(patch.object(rates, "LEAST_MARKED", marked))
        trace = Trace(stack)
        record = Simulation(load_scenario(scenario)).run(until=until)
    print_by_span("from second: trials", trace.trials)
    print_by_span("from second: follow-up a second", trace.sent)
    print_by_span("from second: cores", trace.cpu_s)
    print_pages(record, trace, until)


if __name__ == "__main__":
    typer.run(main)
