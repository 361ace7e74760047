"""One scenario, or a campaign of random ones. They exit 0 if every promise held, and 1 if not."""

from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from hopsight.cli.drill import PANEL

app = typer.Typer()

PROBLEMS_SHOWN = 20

Campaign = StrEnum("Campaign", "quiet whisper rates huddle murmur stalled loud mixed innocent flicker")


@app.command(rich_help_panel=PANEL)
def simulate(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario file, as for `drill`.")],
    seed: Annotated[int | None, typer.Option(min=0, help="In place of the scenario's.")] = None,
) -> None:
    """Run a scenario in virtual time, in one process. The same seed always gives the same run."""
    from hopsight.lab.scenario import load_scenario
    from hopsight.lab.sim.findings import findings_of
    from hopsight.lab.sim.simulation import Simulation

    scenario = load_scenario(scenario_file)
    scenario.seed = scenario.seed if seed is None else seed
    record = Simulation(scenario).run()
    findings = findings_of(record)
    for timing in findings.timings:
        print(timing)
    for problem in findings.problems[:PROBLEMS_SHOWN]:
        print(f"problem: {problem}")
    print(
        f"{'FAIL' if findings.problems else 'PASS'} {scenario.name} seed {scenario.seed}: "
        f"{len(record.firing)} alerts, {findings.false_alerts} false, {len(findings.problems)} problems; "
        f"{record.run.probes_sent / scenario.duration:,.0f} probes/s, "
        f"{record.run.copies_sent / scenario.duration:,.0f} copies/s"
    )
    raise typer.Exit(bool(findings.problems))


@app.command(rich_help_panel=PANEL)
def campaign(
    name: Annotated[Campaign, typer.Argument(help="What is drawn: see docs/simulator.md.")],
    runs: Annotated[int, typer.Option(min=1, help="How many scenarios, with consecutive seeds.")] = 1,
    seed: Annotated[int, typer.Option(min=0, help="The first seed.")] = 0,
    out: Annotated[Path | None, typer.Option(help="Write each scenario that fails to this folder.")] = None,
) -> None:
    """Simulate random scenarios on every core. A failure replays from its seed."""
    import yaml

    from hopsight.lab.sim import pool
    from hopsight.lab.sim.campaigns import CAMPAIGNS
    from hopsight.lab.sim.findings import summary

    timings, false_alerts, failed = [], 0, 0
    for scenario, findings in pool.in_parallel(pool.simulate, map(CAMPAIGNS[name], range(seed, seed + runs))):
        timings += findings.timings
        false_alerts, failed = false_alerts + findings.false_alerts, failed + bool(findings.problems)
        for line in findings.timings if runs == 1 else [timing for timing in findings.timings if timing.late]:
            print(f"{name} --seed {scenario.seed}: {line}")
        for problem in findings.problems[: PROBLEMS_SHOWN if runs == 1 else 3]:
            print(f"{name} --seed {scenario.seed}: problem: {problem}", flush=True)
        if out and findings.problems:
            out.mkdir(parents=True, exist_ok=True)
            fields = scenario.model_dump(mode="json", exclude_unset=True)
            (out / f"{name}-{scenario.seed}.yaml").write_text(yaml.safe_dump(fields, default_flow_style=None))
    print(f"{name}: {runs - failed} of {runs} scenarios passed; {false_alerts} false alerts; {summary(timings)}")
    raise typer.Exit(bool(failed))
