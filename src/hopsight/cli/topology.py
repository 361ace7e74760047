"""`hopsight topology`: give the whole cluster a new topology at once."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.inputs import BadInput
from hopsight.cli.probing import By, Note
from hopsight.cli.queries import LOCAL_CONFIG, Apis, AsJson, ConfigFile, connect, login_name

if TYPE_CHECKING:
    from hopsight.status.schema import TopologyReport

app = typer.Typer(help="Apply a topology to the whole cluster, and see which one it runs.", no_args_is_help=True)

TopologyFile = Annotated[Path, typer.Argument(metavar="FILE", help="YAML, or JSON if the name ends in .json.")]


@app.command()
def apply(
    file: TopologyFile,
    by: By = None,
    note: Note = "",
    # Gains a change that removes over a tenth of the fleet; there is no figure to measure. Off because a file that was
    # cut short would leave switches unwatched. Turn it on when the gear is really gone. journal/held-topology.md
    allow_removals: Annotated[bool, typer.Option("--allow-removals", help="Even over a tenth of the fleet.")] = False,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Check a topology, and have every node change to it. No machine needs the file."""
    _show(apply_file(file, by, note, allow_removals, apis, config_file))


def apply_file(
    file: Path, by: str | None, note: str, allow_removals: bool, apis: list[str] | None, config_file: Path
) -> "TopologyReport":
    from hopsight.api.client import Refused

    text = file.read_bytes()
    with connect(apis, config_file) as client:
        try:
            return client.apply_topology(text, file.suffix == ".json", by or login_name(), note, allow_removals)
        except Refused as refusal:
            lines = (
                line.replace("topology:", f"{file}:", 1) if line.startswith("topology:") else line
                for line in str(refusal).splitlines()
            )
            raise BadInput("\n".join(lines)) from refusal


@app.command()
def show(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """Show which topology is being watched, and who last applied one."""
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        (display.show_json if as_json else _show)(client.topology())


def _show(report: "TopologyReport") -> None:
    from hopsight.cli import display

    size = f"{report.switches:,} switches and {report.nics:,} NICs"
    display.say(f"{'Last known' if report.stale else 'Being watched'}: {report.fingerprint}, with {size}.")
    if last := report.applied:
        when = f"{display.day_and_time(last.at)}, {last.signature}"
        display.say(f"Last applied: {last.fingerprint}, as number {last.number}, on {when}.")
        if last.fingerprint != report.fingerprint:
            display.say("The nodes are changing to it. One that cannot logs `keeping the old topology`, and why.")
