"""One scenario, or a campaign of random ones. They exit 0 if every check held, and 1 if not."""

from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from hopsight.base.inputs import BadInput
from hopsight_lab.cli.drill import PANEL
from hopsight_lab.cli.sweep import CPU_LIMIT_S, CpuLimit

if TYPE_CHECKING:
    from hopsight_lab.sim.findings import Findings

app = typer.Typer()

SHOWN_PER_CHECK = 10


@app.command(rich_help_panel=PANEL)
def simulate(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file, as for `drill`.")],
    seed: Annotated[int | None, typer.Option(min=0, help="In place of the scenario's.")] = None,
) -> None:
    """Run a scenario in virtual time, in one process. The same seed always gives the same run."""
    from hopsight_lab.scenario.schema import load_scenario
    from hopsight_lab.sim.findings import CAMPAIGN_CHECKS, findings_of
    from hopsight_lab.sim.simulation import Simulation

    scenario = load_scenario(scenario_file)
    scenario.seed = scenario.seed if seed is None else seed
    record = Simulation(scenario).run()
    findings = findings_of(record, CAMPAIGN_CHECKS)
    for line in (*findings.timings, *_problems(findings, SHOWN_PER_CHECK)):
        print(line)
    print(
        f"{'FAIL' if findings.problems else 'PASS'} {scenario.name} seed {scenario.seed}: "
        f"{len(record.firing)} alerts, {findings.false_alerts} false, {len(findings.problems)} problems; "
        f"{record.run.probes_sent / scenario.duration:,.0f} probes/s, "
        f"{record.run.copies_sent / scenario.duration:,.0f} copies/s"
    )
    raise typer.Exit(bool(findings.problems))


@app.command(rich_help_panel=PANEL)
def campaign(
    name: Annotated[str, typer.Argument(help="production, links, whisper, innocent, or one in docs/simulator.md.")],
    runs: Annotated[int, typer.Option(min=1, help="How many scenarios, with consecutive seeds.")] = 1,
    seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    out: Annotated[Path | None, typer.Option(help="Write each scenario that fails, and its problems, here.")] = None,
    save: Annotated[Path | None, typer.Option(help="Write the results to this file, for `campaign-report`.")] = None,
    cpu_limit: CpuLimit = CPU_LIMIT_S,
) -> None:
    """Simulate random scenarios on every core. A failure replays from its seed, or from its file."""
    from hopsight_lab.sim import pool, report
    from hopsight_lab.sim.campaigns import CAMPAIGNS

    if name not in CAMPAIGNS:
        raise BadInput(f"no campaign {name}: there are {', '.join(CAMPAIGNS)}")
    results, jobs = [], [(name, each) for each in range(seed, seed + runs)]
    for scenario, findings in pool.in_parallel(pool.simulate, jobs, pool.unfinished, cpu_limit):
        results.append(findings)
        lines = (*findings.timings, *_problems(findings, SHOWN_PER_CHECK)) if runs == 1 else _problems(findings, 1)
        for line in lines:
            print(f"{scenario.name}: {line}", flush=True)
        if out and findings.problems:
            out.mkdir(parents=True, exist_ok=True)
            (out / f"{scenario.name}.yaml").write_text(scenario.as_yaml())
            (out / f"{scenario.name}.txt").write_text("".join(f"{problem}\n" for problem in findings.problems))
    if save:
        report.save(results, save)
    _conclude(results)


@app.command(rich_help_panel=PANEL)
def campaign_report(
    saved: Annotated[list[Path], typer.Argument(metavar="FILE...", help="As `campaign --save` wrote them.")],
    check: Annotated[list[str] | None, typer.Option(help="Also list every problem of this check.")] = None,
) -> None:
    """Add up campaigns that were run apart, such as on several machines."""
    from hopsight_lab.sim import report

    results = report.load(saved)
    for findings in results:
        for problem in findings.problems:
            if problem.check in (check or ()):
                print(f"{findings.scenario}: {problem}")
    _conclude(results)


def _problems(findings: "Findings", most_per_check: int) -> Iterator[str]:
    totals, seen = Counter(problem.check for problem in findings.problems), Counter[str]()
    for problem in findings.problems:
        seen[problem.check] += 1
        if seen[problem.check] <= most_per_check:
            more = (totals[problem.check] - most_per_check) * (seen[problem.check] == most_per_check)
            yield f"{problem}" + f" (and {more} more)" * (more > 0)


def _conclude(results: list["Findings"]) -> NoReturn:
    from hopsight_lab.sim.report import summary

    print(*summary(results), sep="\n")
    raise typer.Exit(any(findings.problems for findings in results))
