"""The `hopsight` command. Command modules import what they need inside each command, so every role starts small."""

import io
import os
import sys
from importlib import import_module
from importlib.metadata import version
from importlib.util import find_spec
from typing import Annotated

import typer

from hopsight.base.inputs import BadInput
from hopsight.cli import (
    between,
    gear,
    inventory,
    keys,
    labels,
    maintenance,
    plan,
    preflight,
    probing,
    queries,
    repair,
    roles,
    stores,
    switches,
    topology,
)

app = typer.Typer(
    help="Names the datacenter switch that is dropping packets, within seconds.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
)
app.add_typer(queries.app)
app.add_typer(between.app)
app.add_typer(repair.app)
app.add_typer(labels.app, name="labels", rich_help_panel=queries.PANEL)
app.add_typer(maintenance.app, name="maintenance", rich_help_panel=queries.PANEL)
app.add_typer(probing.app, name="probing", rich_help_panel=queries.PANEL)
app.add_typer(gear.app)
app.add_typer(topology.app, name="topology", rich_help_panel=gear.PANEL)
app.add_typer(inventory.app)
app.add_typer(switches.app)
app.add_typer(preflight.app)
if find_spec("hopsight_lab"):  # a plug-in, without which the product runs
    import_module("hopsight_lab.cli.commands").add_to(app)
app.add_typer(plan.app)
app.add_typer(roles.app)
app.add_typer(stores.app)
app.add_typer(keys.app, name="keys")


def _print_version(is_asked: bool) -> None:
    if is_asked:
        typer.echo(f"hopsight {version('hopsight')}")
        raise typer.Exit


@app.callback()
def _options(
    _: Annotated[bool, typer.Option("--version", callback=_print_version, help="Print the version.")] = False,
) -> None:
    pass


def main() -> None:
    # Set before NumPy loads. Nothing here multiplies matrices, and an idle pool costs a spinning thread a core.
    for pool in ("OPENBLAS_NUM_THREADS", "OMP_NUM_THREADS", "MKL_NUM_THREADS"):
        os.environ.setdefault(pool, "1")
    # `make setup` puts etcd beside the interpreter, and nobody should have to activate the environment.
    os.environ["PATH"] = os.pathsep.join([os.path.dirname(sys.executable), *os.get_exec_path()])
    if isinstance(sys.stdout, io.TextIOWrapper):  # names are any text, and a locale may be ASCII
        sys.stdout.reconfigure(errors="backslashreplace")
    try:
        sys.exit(app(prog_name="hopsight", standalone_mode=False) or 0)
    except typer.Abort:
        sys.exit(1)
    except typer.TyperException as error:  # left to itself, typer says it in a box under two lines of usage
        if message := error.format_message():  # a group without arguments has printed its help instead
            print(message, file=sys.stderr)
        sys.exit(error.exit_code)
    except BadInput as error:
        print(error, file=sys.stderr)
        sys.exit(2)
    except OSError as error:
        # A file that a person named. What befalls a running node is no mistake of theirs, and keeps its traceback.
        if error.filename is None or sys.argv[1] in roles.ROLES:
            raise
        print(f"{error.filename2 or error.filename}: {error.strerror}", file=sys.stderr)
        sys.exit(2)
