"""`hopsight maintenance`: switches and links that are being worked on, and so raise no page."""

from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.inputs import BadInput, validate
from hopsight.cli.queries import LOCAL_CONFIG, Apis, AsJson, ConfigFile, connect, login_name

if TYPE_CHECKING:
    from hopsight.repair.drain_schema import WorksRequest

app = typer.Typer(help="Keep switches and links from paging while they are worked on.", no_args_is_help=True)

PARTS_HELP = "A switch, or a link as SWITCH:PEER or SWITCH:INTERFACE. Each may be a pattern, as in 'leaf-3-*'."
Parts = Annotated[list[str], typer.Argument(metavar="PART...", help=PARTS_HELP, show_default=False)]
Worker = Annotated[str | None, typer.Option(help="Who is at work; your login name by default.")]
Task = Annotated[str, typer.Option(help="What is being done.")]
Hours = Annotated[float, typer.Option(help="After which it ends by itself; a week at most.")]


def checked(parts: list[str]) -> list[str]:
    if odd := [part for part in parts if not part.isprintable()]:
        raise BadInput(f"{odd[0]!a}: is not a part's name")
    return parts


def request_for(parts: list[str], by: str | None, note: str, hours: float, force: bool) -> "WorksRequest":
    from hopsight.repair.drain_schema import WorksRequest

    fields = {"parts": checked(parts), "by": by or login_name(), "note": note, "for_s": hours * 3600, "force": force}
    return validate(fields, WorksRequest, "maintenance")


@app.command()
def start(
    parts: Parts,
    by: Worker = None,
    note: Task = "",
    hours: Hours = 4,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Put parts in maintenance. It warns if draining them is not safe; `drain-check --reserve` refuses instead."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers

    asked = request_for(parts, by, note, hours, force=True)
    with connect(apis, config_file) as client:
        answers.show_started(started := RepairClient(client).start_works(asked))
    answers.warn_unless_safe(started.drain)


@app.command()
def end(parts: Parts, apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG) -> None:
    """Take parts out of maintenance. If one still drops packets, an alert follows."""
    from hopsight.api.repair.client import RepairClient

    with connect(apis, config_file) as client:
        RepairClient(client).end_works(checked(parts))
    for part in parts:
        print(f"{part} is not in maintenance")


@app.command("list")
def list_all(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """List the switches and links in maintenance."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        for work in RepairClient(client).works():
            (display.show_json if as_json else display.show_maintenance)(work)
