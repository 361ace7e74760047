"""`hopsight maintenance`: switches that are being worked on, and so raise no alert."""

from typing import Annotated

import typer

from hopsight.base.inputs import validate
from hopsight.cli.queries import LOCAL_CONFIG, Apis, AsJson, ConfigFile, SwitchName, connect, login_name

app = typer.Typer(help="Keep a switch from raising alerts while it is worked on.", no_args_is_help=True)


@app.command()
def start(
    name: SwitchName,
    by: Annotated[str | None, typer.Option(help="Who is at work; your login name by default.")] = None,
    note: Annotated[str, typer.Option(help="What is being done.")] = "",
    hours: Annotated[float, typer.Option(help="After which it ends by itself; a week at most.")] = 4,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Put a switch in maintenance. Its loss is still located, so that no neighbour is blamed for it."""
    from hopsight.api.schema import MaintenanceRequest
    from hopsight.cli import display

    fields = {"by": by or login_name(), "note": note, "for_s": hours * 3600}
    asked = validate(fields, MaintenanceRequest, "maintenance")
    with connect(apis, config_file) as client:
        work = client.start_maintenance(name, asked.by, asked.note, asked.for_s)
    print(f"{name} is in maintenance, and raises no alert until {display.day_and_time(work.until)}")


@app.command()
def end(name: SwitchName, apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG) -> None:
    """Take a switch out of maintenance. If it still drops packets, an alert follows."""
    with connect(apis, config_file) as client:
        client.end_maintenance(name)
    print(f"{name} is not in maintenance")


@app.command("list")
def list_all(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """List the switches in maintenance."""
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        for work in client.maintenance():
            (display.show_json if as_json else display.show_maintenance)(work)
