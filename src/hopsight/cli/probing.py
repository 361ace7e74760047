"""`hopsight probing`: stop all probes, or hold them back from pods, racks and hosts."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.inputs import validate
from hopsight.cli.queries import LOCAL_CONFIG, Apis, AsJson, ConfigFile, connect, login_name

if TYPE_CHECKING:
    from hopsight.status.schema import ProbingReport

app = typer.Typer(help="Pause probing, or limit it by pod, rack or host. In effect within 2 s.", no_args_is_help=True)

Pods = Annotated[list[str] | None, typer.Option("--pod", help="May be repeated.")]
Racks = Annotated[list[str] | None, typer.Option("--rack", help="By the name of its ToR; may be repeated.")]
Hosts = Annotated[list[str] | None, typer.Option("--host", help="May be repeated.")]
By = Annotated[str | None, typer.Option(help="Who asks, if no token says; your login by default.")]
Note = Annotated[str, typer.Option(help="Why.")]


def _change(action: str, by: str | None, apis: list[str] | None, config_file: Path, **fields: object) -> None:
    from hopsight.status.schema import ProbingRequest

    given = {name: value for name, value in fields.items() if value is not None}
    asked = validate({"action": action, "by": by or login_name(), **given}, ProbingRequest, "probing")
    with connect(apis, config_file) as client:
        _show_controls(client.change_probing(asked))


def _show_controls(report: "ProbingReport") -> None:
    from hopsight.cli import display
    from hopsight.status.wording import describe_rule

    if paused := report.paused:
        display.say(f"Probing is paused since {display.day_and_time(paused.at)}, {paused.signature}.")
    else:
        display.say("Probing is on, under these rules:" if report.rules else "Probing is on everywhere.")
    for rule in report.rules:
        display.say(f"  {display.day_and_time(rule.at)}  {describe_rule(rule)}")


@app.command()
def pause(by: By = None, note: Note = "", apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG) -> None:
    """Stop every probe until `resume`. Open alerts stay open, and no switch is watched."""
    _change("pause", by, apis, config_file, note=note)


@app.command()
def resume(by: By = None, note: Note = "", apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG) -> None:
    """End a pause. Limits and exclusions stay."""
    _change("resume", by, apis, config_file, note=note)


def _add_command(action: str, summary: str) -> None:
    @app.command(action, help=summary)
    def change(
        pods: Pods = None,
        racks: Racks = None,
        hosts: Hosts = None,
        by: By = None,
        note: Note = "",
        apis: Apis = None,
        config_file: ConfigFile = LOCAL_CONFIG,
    ) -> None:
        _change(action, by, apis, config_file, pods=pods, racks=racks, hosts=hosts, note=note)


_add_command("exclude", "Send nothing to these hosts, nor into a switch that has only excluded hosts below it.")
_add_command("lift", "Remove the rules that name these pods, racks or hosts.")


@app.command()
def limit(
    rate: Annotated[int, typer.Argument(help="Probes that each NIC may get in any second.")],
    pods: Pods = None,
    racks: Racks = None,
    hosts: Hosts = None,
    by: By = None,
    note: Note = "",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Cap the probes for these hosts. A ToR that then gets too few for the promise reads `partial`."""
    _change("limit", by, apis, config_file, limit=rate, pods=pods, racks=racks, hosts=hosts, note=note)


@app.command()
def only(
    pods: Pods = None, by: By = None, note: Note = "", apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG
) -> None:
    """Exclude every pod but those named so, as for a pilot. Lifting the last of them opens the whole fleet."""
    _change("only", by, apis, config_file, pods=pods, note=note)


@app.command()
def show(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """Show whether probing is paused, the rules, and who changed what."""
    from hopsight.cli import display
    from hopsight.status.wording import describe_change

    with connect(apis, config_file) as client:
        report = client.probing()
    if as_json:
        return display.show_json(report)
    _show_controls(report)
    if report.changes:
        display.say("The latest changes:")
    for change in report.changes:
        display.say(f"  {display.day_and_time(change.at)}  {describe_change(change)}")
