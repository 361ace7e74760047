"""Commands that run a whole cluster on this machine, until Ctrl-C."""

import os
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from hopsight.base.inputs import BadInput
from hopsight.cli.queries import TOKEN_VARIABLE
from hopsight_lab.cli import shipped

app = typer.Typer()

PANEL = "On this machine"


@app.command(rich_help_panel=PANEL)
def demo(once: Annotated[bool, typer.Option("--once", help="End at the alert; exit 1 if none comes.")] = False) -> None:
    """Start a small cluster, surge a rack, break a switch, and show the alert as it arrives."""
    shipped.use_if_they_fit()
    from hopsight_lab.cli import sandbox

    _end_on_signals()
    with sandbox.running(sandbox.SMALL_FABRIC) as cluster:
        alerted = sandbox.play_demo(cluster)
        if once:
            raise typer.Exit(0 if alerted else 1)
        sandbox.narrate(cluster.nodes, cluster.client)


@app.command(rich_help_panel=PANEL)
def up(
    config_file: Annotated[
        Path | None, typer.Option("--config", help="Run this configuration's nodes, with no lab.")
    ] = None,
    scenario_file: Annotated[
        Path | None, typer.Option("--scenario", help="Take the lab's fabric and noise from this, but not its events.")
    ] = None,
    topology: Annotated[
        Path | None, typer.Option("--topology", help="Make the lab's network that of this topology file.")
    ] = None,
    # Gains a new, empty ledger, in about 2 s. Off because empty disks may be lost ones, and a ledger founded on them
    # would hide that. Turn it on for a cluster's very first start only. journal/damaged-disks.md,
    # journal/fixed-members.md
    first_start: Annotated[bool, typer.Option("--first-start", help="With --config: found a new ledger.")] = False,
) -> None:
    """Start every node, by default beside a small lab, and print alerts as they happen."""
    if not config_file:
        shipped.use_if_they_fit()
    from hopsight.api.client import Client
    from hopsight.base.config import load_config
    from hopsight.cluster.supervisor import Supervisor
    from hopsight.ledger.store.founding import allow_first_start, require_chosen_port
    from hopsight_lab.cli import sandbox
    from hopsight_lab.scenario.schema import load_scenario

    if sum(file is not None for file in (config_file, scenario_file, topology)) > 1:
        raise BadInput("give only one of --config, --scenario and --topology")
    _end_on_signals()
    if config_file:
        config = load_config(config_file)
        token = os.environ.get(TOKEN_VARIABLE)
        if config.security.tokens_file and not token:
            raise BadInput(f"${TOKEN_VARIABLE}: is needed to print the alerts, since the API asks for tokens")
        if first_start:
            require_chosen_port(config)
        allow_first_start(config, config.stores if first_start else ())
        with Supervisor(config_file, config.state_dir / "logs") as nodes, Client.of(config, token) as client:
            nodes.start()
            print(f"console: {config.api_urls[0]}/", flush=True)
            sandbox.narrate(nodes, client)
    else:
        scenario = load_scenario(scenario_file) if scenario_file else sandbox.SMALL_FABRIC
        with sandbox.running(sandbox.on_topology(topology) if topology else scenario) as cluster:
            sandbox.narrate(cluster.nodes, cluster.client)


@app.command("compile", rich_help_panel=PANEL)
def compile_() -> None:
    """Compile the hot loops now, so that no node has to when it starts."""
    from hopsight.cli.kernels import compile_all

    compile_all()


def _end_on_signals() -> None:
    for stop in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
        signal.signal(stop, lambda *_: sys.exit(0))
