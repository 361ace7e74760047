"""Drills on separate machines. docs/drills.md gives the order of these commands."""

import secrets
import signal
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.inputs import read_model, validate
from hopsight_lab.cli.drill import give_up, verdict

if TYPE_CHECKING:
    from hopsight_lab.fleet.plan import FleetPlan

app = typer.Typer(help="Run a drill on separate machines.", no_args_is_help=True)

PlanFile = Annotated[Path, typer.Argument(metavar="PLAN", help="The file that `fleet plan` wrote.")]
Out = Annotated[Path, typer.Option(help="The folder to write to.")]


@app.command()
def scenario(
    edges: Annotated[int, typer.Argument(min=1, help="Machines with a prober and an analyzer.")],
    pods_each: Annotated[int, typer.Option(min=1, help="Pods of 50 racks, for each of them.")] = 10,
    hosts_per_tor: Annotated[int, typer.Option(min=1)] = 20,
    duration: Annotated[float, typer.Option(min=20)] = 75,
    faults_each: Annotated[int, typer.Option(min=0)] = 10,
    fault_lasts: Annotated[float, typer.Option(min=10, help="Seconds. More, if all stores will fail.")] = 15,
    seed: Annotated[int, typer.Option(min=0)] = 1,
) -> None:
    """Print a scenario whose fabric and faults grow in step with the machines."""
    import yaml

    from hopsight_lab.fleet.growth import grown_scenario

    fields = grown_scenario(edges, pods_each, hosts_per_tor, duration, faults_each, fault_lasts, seed)
    typer.echo(yaml.safe_dump(fields, sort_keys=False, default_flow_style=None, width=200), nl=False)


@app.command()
def plan(
    scenario_file: Annotated[Path, typer.Argument(metavar="SCENARIO")],
    edges: Annotated[str, typer.Option(help="IP addresses with commas between. One for each of the analyzers.")],
    stores: Annotated[str, typer.Option(help="IP addresses with commas between.")],
    api: Annotated[str, typer.Option(help="The IP address of the machine for the API nodes.")],
    out: Annotated[Path, typer.Option(help="The plan, to be copied to every machine. It holds the drill's keys.")],
    starts_in: Annotated[float, typer.Option(help="Seconds from now to second 0.")] = 90,
    first_port: Annotated[int, typer.Option(help="Each machine listens on a few ports from this one up.")] = 7400,
    last_edge_joins_at: Annotated[
        float | None, typer.Option(min=0, help="Add it, unannounced, at this second.")
    ] = None,
) -> None:
    """Share a scenario's nodes out among machines, and fix the moment at which it starts."""
    from hopsight.security.files import PRIVATE, write_whole
    from hopsight.security.tokens import new_token
    from hopsight_lab.fleet.plan import FleetPlan
    from hopsight_lab.scenario.schema import load_scenario

    machines = {"edges": edges.split(","), "stores": stores.split(","), "api": api, "first_port": first_port}
    times = {"zero": time.time() + starts_in, "last_edge_joins_at": last_edge_joins_at}
    keys = {"secret": secrets.token_hex(32), "token": new_token()}
    made = validate({"scenario": load_scenario(scenario_file)} | machines | times | keys, FleetPlan, str(scenario_file))
    write_whole(out, made.model_dump_json(indent=2, exclude_unset=True).encode(), PRIVATE)
    typer.echo(f"second 0 is at {made.zero:.2f}, Unix time")


@app.command()
def run(
    plan_file: PlanFile,
    address: Annotated[str, typer.Option(help="This machine's, as the plan has it.")],
    state: Annotated[Path, typer.Option(help="The folder for the nodes' disks. Empty at the first start.")],
    out: Out,
    linger: Annotated[float, typer.Option(help="Seconds to stay up for the second reading.")] = 90,
) -> None:
    """Play this machine's part. Run it on every machine, and again on a store that has lost power."""
    from hopsight_lab.fleet.machine import Machine

    with _running():
        Machine(_read(plan_file), address, state, out).run(linger)


@app.command()
def watch(plan_file: PlanFile, out: Out) -> None:
    """Be the drill's clients. Run it once, on a machine that is left alone."""
    from hopsight_lab.fleet import clients

    with _running():
        clients.watch(_read(plan_file), out)


@app.command()
def gather(
    plan_file: PlanFile,
    parts: Annotated[Path, typer.Argument(help="A folder with a copy of every `--out` of `run` and `watch`.")],
    out: Out,
    outages: Annotated[Path | None, typer.Option(help="A list of what was done to machines, and when.")] = None,
) -> None:
    """Join the machines' parts into one record, and check every promise."""
    from pydantic import RootModel

    from hopsight_lab.fleet import gather as gathering

    done = read_model(outages, RootModel[list[gathering.Outage]]).root if outages else []
    made = _read(plan_file)
    for part in sorted(gathering.gather(made, parts, done, out), key=lambda part: made.nodes_on(part.address)):
        typer.echo(f"{', '.join(made.nodes_on(part.address))}: {part.summary(made.scenario.duration)}")
    verdict(out)


def _read(plan_file: Path) -> "FleetPlan":
    from hopsight_lab.fleet.plan import FleetPlan

    return read_model(plan_file, FleetPlan)


@contextmanager
def _running() -> Iterator[None]:
    from hopsight.base.lab_socket import LabError
    from hopsight_lab.cluster.local import NotReady

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        yield
    except (NotReady, LabError, OSError) as error:
        give_up(f"the drill could not run: {error}")
