"""Drills: one, many, or drawn at random. They exit 0 if every promise held, 1 if not, 2 if they could not run."""

import math
import signal
import sys
import traceback
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal, NoReturn

import typer

from hopsight.base.inputs import BadInput

if TYPE_CHECKING:
    from hopsight_lab.drill.suite import Result

app = typer.Typer()

PANEL = "Drills"
PROBLEMS_SHOWN = 5

Records = Annotated[Path, typer.Option(help="Each record gets a folder here.")]
Cores = Annotated[int, typer.Option(min=1, help="Cores for each drill. As many run at once as there are cores for.")]
Judge = Annotated[str | None, typer.Option(help="A command that must also exit 0, given each record's folder.")]
# Gains the records of runs that passed. Off to spare the disk; by how much was not measured. Turn it on to compare a
# good run with a bad one. No journal entry weighs it; the drills' is journal/drills.md
Keep = Annotated[bool, typer.Option("--keep", help="Keep the records that passed, too.")]
# Gains a drill of what production runs. Off because it needs an S3 server and more CPU: 0.84 and 0.87 cores for
# first.yaml, against 0.74 and 0.77. Turn it on after a change to tokens, TLS or the archive. journal/security.md
Secure = Annotated[bool, typer.Option("--secure", help="With tokens, TLS and an S3 archive.")]


@app.command(rich_help_panel=PANEL)
def drill(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO", help="A scenario, such as drills/first.yaml.")],
    out: Annotated[Path, typer.Option(help="The folder for the record.")],
    seed: Annotated[int | None, typer.Option(min=0, help="In place of the scenario's.")] = None,
    secure: Secure = False,
    upgrade_from: Annotated[
        Path | None, typer.Option(help="A compiled checkout. Each node runs that until the scenario restarts it.")
    ] = None,
    wire: Annotated[
        Literal["rings", "udp", "veth"] | None,
        typer.Option(help="To the lab: shared memory; UDP, as with --upgrade-from; or, as root, real interfaces."),
    ] = None,
) -> None:
    """Run a scenario on a whole cluster against the lab, record it, and check every promise."""
    from rich import progress
    from rich.console import Console

    from hopsight.base.lab_socket import LabError
    from hopsight_lab.cluster.local import NotReady
    from hopsight_lab.drill.runner import length_s, run_drill
    from hopsight_lab.network.namespaces import Unavailable
    from hopsight_lab.scenario.schema import load_scenario

    scenario = load_scenario(scenario_file)
    if upgrade_from and not (upgrade_from / "src" / "hopsight").is_dir():
        raise BadInput(f"{upgrade_from}: is not a checkout of hopsight")
    scenario.seed = scenario.seed if seed is None else seed
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    columns: list[str | progress.ProgressColumn] = [
        progress.BarColumn(),
        "{task.completed:3.0f} of {task.total:.0f} s",
        progress.TextColumn("{task.description}", markup=False),
    ]
    console = Console(stderr=True)
    try:
        with progress.Progress(
            *columns, console=console, transient=True, refresh_per_second=2, disable=not console.is_terminal
        ) as bar:
            task = bar.add_task("starting", total=length_s(scenario))
            run_drill(
                scenario_file,
                scenario,
                out,
                lambda doing, at: bar.update(task, description=doing, completed=at),
                secure,
                upgrade_from and upgrade_from.absolute(),
                wire or ("udp" if upgrade_from else "rings"),  # an older release may have no rings
            )
    except BadInput:
        raise
    except (NotReady, LabError, Unavailable, OSError) as error:
        give_up(f"the drill could not run: {error}")
    except Exception:  # left alone it would exit 1, which says that a promise was broken
        give_up(traceback.format_exc())
    verdict(out)


@app.command(rich_help_panel=PANEL)
def verdict(record: Annotated[Path, typer.Argument(help="The folder of a drill's record.")]) -> None:
    """Check a drill's record against every promise."""
    from hopsight_lab.drill.verdict import verdict_on
    from hopsight_lab.record import files
    from hopsight_lab.record.reading import read_record

    found = verdict_on(read_record(record))
    (record / files.VERDICT).write_text(found.model_dump_json(indent=2))
    for promise, problems in found.problems.items():
        typer.echo(f"{typer.style('BROKEN', fg='red') if problems else typer.style('held  ', fg='green')} {promise}")
        for problem in problems[:PROBLEMS_SHOWN]:
            typer.echo(f"         {problem}")
        if len(problems) > PROBLEMS_SHOWN:
            typer.echo(f"         and {len(problems) - PROBLEMS_SHOWN} more, in {record / files.VERDICT}")
    for log in sorted(set(found.crashes)):
        typer.echo(f"{typer.style('BROKEN', fg='red')} a process crashed: see {record / files.LOGS / log}")
    typer.echo(found.summary(found.held))
    raise typer.Exit(0 if found.held else 1)


@app.command(rich_help_panel=PANEL)
def drills(
    scenario_files: Annotated[list[Path], typer.Argument(metavar="SCENARIO...")],
    out: Records = Path("out/drills"),
    other_seeds: Annotated[int, typer.Option(min=0, help="Run each with this many seeds beside its own.")] = 0,
    seed: Annotated[list[int] | None, typer.Option(min=0, help="In place of each one's own. May be repeated.")] = None,
    cores: Cores = 8,
    judge: Judge = None,
    keep: Keep = False,
    secure: Secure = False,
) -> None:
    """Run several scenarios and seeds side by side, and print a line for each."""
    from hopsight_lab.drill.suite import Job, Suite
    from hopsight_lab.scenario.schema import load_scenario

    scenarios = {path: load_scenario(path) for path in scenario_files}
    jobs = [
        Job(path, each, out / f"{path.stem}-{each}")
        for path, scenario in sorted(scenarios.items(), key=lambda item: -item[1].duration)
        for first in seed or [scenario.seed]
        for each in range(first, first + 1000 * other_seeds + 1, 1000)
    ]
    _conclude([_shown(result) for result in Suite(cores, judge, keep, secure).run(jobs)])


@app.command(rich_help_panel=PANEL)
def chaos(
    failures: Annotated[int, typer.Option(min=1, help="Process failures in all.")] = 200,
    clusters: Annotated[int, typer.Option(min=1, help="They are spread over this many drills.")] = 8,
    seed: Annotated[int, typer.Option(min=0, help="The first drill's; the others count up from it.")] = 1,
    out: Records = Path("out/chaos"),
    cores: Cores = 4,
    judge: Judge = None,
    keep: Keep = False,
    secure: Secure = False,
) -> None:
    """Kill, pause and cut off nodes at random, amid faults and surges, and check every promise."""
    import yaml

    from hopsight_lab.drill.chaos import draw_scenario
    from hopsight_lab.drill.suite import Job, Suite

    out.mkdir(parents=True, exist_ok=True)
    jobs = [Job(out / f"chaos-{each}.yaml", each, out / f"chaos-{each}") for each in range(seed, seed + clusters)]
    for job in jobs:
        scenario = draw_scenario(job.seed, math.ceil(failures / clusters))
        job.scenario_file.write_text(yaml.safe_dump(scenario, sort_keys=False, default_flow_style=None, width=200))
    _conclude([_shown(result) for result in Suite(cores, judge, keep, secure).run(jobs)])


def _shown(result: "Result") -> "Result":
    print(*result.lines(), sep="\n", flush=True)
    return result


def _conclude(results: list["Result"]) -> NoReturn:
    verdicts = [result.verdict for result in results if result.verdict]
    passed, failures = sum(not result.complaints for result in results), sum(v.process_failures for v in verdicts)
    typer.echo(f"{passed} of {len(results)} drills passed, through {failures} process failures")
    raise typer.Exit(2 if len(verdicts) < len(results) else int(passed < len(results)))


def give_up(why: str) -> NoReturn:
    typer.echo(why, err=True)
    raise typer.Exit(2)
