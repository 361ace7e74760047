"""Random faults through the simulator, with the published rule's figures beside ours, and a plot.

    python benchmarks/accuracy.py --plot docs/time-to-alert.png

To share the work among N machines, run `--part K --parts N --save K.json` on each, for K from 0, and then give
all those files as arguments, with `--plot`.

It exits 0 if 99.9% of the faults at 0.1% were alerted within 10 s, 99% of those at 0.01% within 90 s, and no
healthy switch was named. `hopsight campaign NAME --seed N` replays any scenario that it lists.
"""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated

import numpy as np
import typer
from baseline import Baseline
from matplotlib.figure import Figure
from pydantic import ConfigDict, TypeAdapter

from hopsight.lab.drill.checks.evidence import false_alerts
from hopsight.lab.drill.record import Alert, Record
from hopsight.lab.scenario import SwitchFault
from hopsight.lab.sim.campaigns import CAMPAIGNS
from hopsight.lab.sim.findings import Timing, findings_of, summary, timings_of
from hopsight.lab.sim.pool import in_parallel
from hopsight.lab.sim.simulation import Simulation
from hopsight.records import Seal

OURS, PUBLISHED, WITH_BURSTS = "hopsight", "published rule", "published rule, given our bursts too"
HARDNESS = ("away from stalled hosts", "at the ports of stalled hosts", "there, with no sure witness")
MUST_BE_IN_TIME = {"quiet": 0.999, "whisper": 0.99}


@dataclass(frozen=True)
class Result:
    campaign: str
    seed: int
    scores: dict[str, tuple[list[Timing], int]]  # for each method, its timings and how many healthy switches it named


RESULTS = TypeAdapter(list[Result], config=ConfigDict(ser_json_inf_nan="constants"))


def jobs(name: str, faults: int, first_seed: int) -> Iterator[tuple[str, int]]:
    for seed in itertools.count(first_seed):
        if faults <= 0:
            return
        faults -= sum(isinstance(event, SwitchFault) for event in CAMPAIGNS[name](seed).events)
        yield name, seed


def compare(job: tuple[str, int]) -> Result:
    name, seed = job
    rules = {PUBLISHED: Baseline(with_bursts=False), WITH_BURSTS: Baseline(with_bursts=True)}

    def sealed(at: float, seal: Seal) -> None:
        for rule in rules.values():
            rule.read(at, seal)

    simulation = Simulation(CAMPAIGNS[name](seed), sealed)
    records = {OURS: simulation.run()}
    findings = findings_of(records[OURS])
    for problem in [*(timing for timing in findings.timings if timing.late), *findings.problems[:3]]:
        print(f"{name} --seed {seed}: {problem}", flush=True)
    for method, rule in rules.items():
        names = simulation.site.fabric.names
        alerts = [Alert(names[switch], 1, "firing", "loss", None, None, [], at) for at, switch in rule.alerts()]
        records[method] = replace(records[OURS], alerts=alerts, final_alerts=[])
    return Result(name, seed, {method: score(record) for method, record in records.items()})


def score(record: Record) -> tuple[list[Timing], int]:
    """Every fault counts, even if the switch had been named by mistake before it began."""
    timings = [replace(timing, required=True) for timing in timings_of(record)]
    return timings, len({alert.switch for alert in false_alerts(record)})


def draw(timings: dict[str, list[Timing]], path: Path) -> None:
    figure = Figure(figsize=(10, 4.2), layout="constrained")
    speed, share = figure.subplots(1, 2)
    for (method, found), colour in zip(timings.items(), ("tab:blue", "tab:red", "tab:orange"), strict=True):
        rates = sorted({timing.fault.rate for timing in found})
        groups = [[timing for timing in found if timing.fault.rate == rate] for rate in rates]
        in_time = [100 * np.mean([not timing.late for timing in group]) for group in groups]
        share.plot(rates, in_time, "o-", color=colour, label=method)
        if method == OURS:
            points = np.array([(timing.fault.rate, timing.seconds) for timing in found])
            spread = np.exp(np.random.default_rng(0).uniform(-0.15, 0.15, len(points)))
            speed.scatter(points[:, 0] * spread, points[:, 1], s=3, color=colour, alpha=0.25, label="one fault")
            for quantile, style in ((50, "-"), (99, "--")):
                line = [np.percentile([t.seconds for t in group], quantile, method="inverted_cdf") for group in groups]
                speed.plot(rates, line, style, color="black", label=f"p{quantile}")
            speed.plot(rates, [group[0].fault.within for group in groups], ":", color="grey", label="deadline")
    speed.set(title=f"Time to alert, {len(timings[OURS]):,} simulated faults", ylabel="seconds", yscale="log")
    speed.yaxis.set_major_formatter("{x:g}")
    share.set(title="Right switch named by the deadline", ylabel="% of faults", ylim=(-2, 102))
    for axes in (speed, share):
        axes.set(xscale="log", xlabel="loss rate")
        axes.xaxis.set_major_formatter(lambda rate, _: f"{100 * rate:g}%")
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
    figure.savefig(path, dpi=110)


def report(results: list[Result], plot: Path | None) -> bool:
    """Whether the goals were met."""
    timings: defaultdict[str, defaultdict[str, list[Timing]]] = defaultdict(lambda: defaultdict(list))
    wronged: Counter[tuple[str, str]] = Counter()
    for (name, _), result in sorted({(result.campaign, result.seed): result for result in results}.items()):
        for method, (found, healthy) in result.scores.items():
            timings[name][method] += found
            wronged[name, method] += healthy
    held = True
    for name, methods in timings.items():
        print(f"\n{name}")
        for method, found in methods.items():
            print(f"  {method:<37} {summary(found)}; {wronged[name, method]} healthy switches named")
        for hardness, label in enumerate(HARDNESS):
            some = [timing for timing in methods[OURS] if timing.behind_surge + timing.unwitnessed == hardness]
            print(f"    ours, {label:<29} {summary(some)}")
        in_time = np.mean([not timing.late for timing in methods[OURS]])
        held &= bool(in_time >= MUST_BE_IN_TIME.get(name, 0)) and not wronged[name, OURS]
    if plot:
        methods_in_order = (OURS, PUBLISHED, WITH_BURSTS)
        draw({method: [t for found in timings.values() for t in found[method]] for method in methods_in_order}, plot)
    return held


def main(
    saved: Annotated[list[Path] | None, typer.Argument(help="Report on these files instead of simulating.")] = None,
    quiet: Annotated[int, typer.Option(help="How many faults at 0.1%.")] = 3000,
    whisper: Annotated[int, typer.Option(help="How many at 0.01%.")] = 300,
    rates: Annotated[int, typer.Option(help="How many at other rates.")] = 200,
    seed: Annotated[int, typer.Option(help="Each campaign's first seed.")] = 0,
    part: Annotated[int, typer.Option(min=0, help="Which share of the scenarios to run.")] = 0,
    parts: Annotated[int, typer.Option(min=1, help="How many shares there are.")] = 1,
    save: Path | None = None,
    plot: Path | None = None,
) -> None:
    if saved:
        results = [result for path in saved for result in RESULTS.validate_json(path.read_bytes())]
    else:
        wanted = {"whisper": whisper, "rates": rates, "quiet": quiet}  # the longest first, so that cores end together
        every_job = [job for name, count in wanted.items() for job in jobs(name, count, seed)]
        results = list(in_parallel(compare, every_job[part::parts]))
    if save:
        save.write_bytes(RESULTS.dump_json(results, by_alias=True, exclude_unset=True))
    raise typer.Exit(not report(results, plot))


if __name__ == "__main__":
    typer.run(main)
