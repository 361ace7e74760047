"""Many simulated scenarios, whole or with parts taken away, and their figures. See docs/simulator.md."""

import secrets
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

if TYPE_CHECKING:
    from hopsight_lab.sweep.tables import Groups

app = typer.Typer(help="Run campaigns in the simulator, whole or in parts, and compare commits.", no_args_is_help=True)

JOB = "CAMPAIGN:FIRST-LAST or FILE.yaml:FIRST-LAST. CAMPAIGN may go on: /alone, /calm, /sound, /no-KIND, /only-KIND."
Shapes = Annotated[bool, typer.Option("--shapes", help="Also give the times for each shape of fault.")]
CpuLimit = Annotated[int, typer.Option(min=1, metavar="SECONDS", help="Of CPU time. A run that needs more fails.")]
CPU_LIMIT_S = 1200  # about twice what the dearest run that ends has taken


@app.command()
def run(
    out: Annotated[Path, typer.Argument(help="Gets a line of JSON for each run.")],
    specs: Annotated[list[str], typer.Argument(metavar="JOB...", help=JOB)],
    shard: Annotated[str, typer.Option(metavar="I/N", help="Run only this share, as one of N machines.")] = "0/1",
    quiet: Annotated[bool, typer.Option("--quiet", help="Print no report.")] = False,
    cpu_limit: CpuLimit = CPU_LIMIT_S,
) -> None:
    """Simulate the jobs on every core."""
    from hopsight_lab.sweep import jobs, results

    results.run(jobs.share_of(jobs.parse_jobs(specs), shard), out, cpu_limit)
    if not quiet:
        report([out])


@app.command()
def report(
    files: Annotated[list[Path], typer.Argument(metavar="FILE...", help="As `sweep run` wrote them.")],
    shapes: Shapes = False,
    check: Annotated[
        list[str] | None, typer.Option(help="List the problems of a check, a sort, or all `wrong`.")
    ] = None,
) -> None:
    """Add up sweeps, finished or not."""
    from hopsight_lab.sweep import results, tables

    found = results.load(files)
    for line in tables.problems(found, check or []):
        print(line)
    _show(tables.by_job(found), shapes)


@app.command()
def replay(
    spec: Annotated[str, typer.Argument(metavar="JOB:SEED")],
    yaml: Annotated[Path | None, typer.Option(help="Write its scenario to this file, and do not run it.")] = None,
) -> None:
    """Run one of a sweep's scenarios again: each fault's time to alert, and every problem."""
    from hopsight_lab.sweep import jobs, results

    job = jobs.parse_jobs([spec])[0]
    if yaml:
        yaml.write_text(jobs.scenario_of(job).as_yaml())
        return
    findings = results.simulate(job).findings
    print(*findings.timings, *findings.problems, f"{'FAIL' if findings.problems else 'PASS'} {job}", sep="\n")
    raise typer.Exit(bool(findings.problems))


@app.command()
def score(
    old: Annotated[str, typer.Argument(help="The commit to compare with.")] = "HEAD~",
    new: Annotated[str | None, typer.Option(help="A commit, in place of the files as they are now.")] = None,
    seed: Annotated[int | None, typer.Option(min=0, help="The first seed. By default a new one is drawn.")] = None,
    scale: Annotated[float, typer.Option(min=0, help="So many times the usual number of runs.")] = 1,
    out: Annotated[Path, typer.Option(help="Gets the commits' code and their results.")] = Path("out/score"),
    shapes: Shapes = False,
    cpu_limit: CpuLimit = CPU_LIMIT_S,
) -> None:
    """Run the same new scenarios on two commits, and print their figures side by side."""
    from hopsight_lab.sweep import results, tables
    from hopsight_lab.sweep import score as scoring

    seed = 10**6 * (1 + secrets.randbelow(10**4)) if seed is None else seed
    commits = {"old": scoring.short_hash(old)} | ({"new": scoring.short_hash(new)} if new else {})
    print(f"old is {commits['old']}, new is {commits.get('new', 'the working tree')}; seeds from {seed}", flush=True)

    def run_side(side: str) -> "Groups":
        source = scoring.check_out(commits[side], out / side) if side in commits else scoring.SOURCE
        scoring.sweep(source, scoring.job_specs(seed, scale), file := out / f"{seed}-{side}.jsonl", cpu_limit)
        return tables.by_job(results.load([file]))

    with ThreadPoolExecutor() as both:  # one's last runs, and its compiling, would leave most cores idle
        sides = dict(zip(("old", "new"), both.map(run_side, ("old", "new")), strict=True))
    _show({f"{job} {side}": sides[side][job] for job in scoring.JOBS for side in sides}, shapes)


def _show(groups: "Groups", shapes: bool) -> None:
    from hopsight_lab.sweep import tables

    parts = [tables.overview, tables.by_sort, tables.goals, *[tables.by_shape] * shapes, tables.failed_checks]
    print("\n\n".join("\n".join(part(groups)) for part in parts).rstrip())
