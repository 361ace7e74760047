"""The simulator. It exits 0 if every promise held, and 1 if not."""

from pathlib import Path
from typing import Annotated

import typer

from hopsight.cli.drill import PANEL

app = typer.Typer()

PROBLEMS_SHOWN = 20


@app.command(rich_help_panel=PANEL)
def simulate(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario without process failures.")],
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
