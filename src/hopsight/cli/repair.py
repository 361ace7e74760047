"""`hopsight drain-check`, `verify` and `delay`."""

from contextlib import nullcontext
from typing import Annotated

import typer

from hopsight.base.inputs import validate
from hopsight.cli.maintenance import Hours, Parts, Task, Worker, checked, request_for
from hopsight.cli.queries import LOCAL_CONFIG, PANEL, Apis, AsJson, ConfigFile, connect, login_name

app = typer.Typer()

EXIT_CODES = {"safe": 0, "passed": 0, "unsafe": 3, "failed": 3, "unknown": 4}


@app.command("drain-check", rich_help_panel=PANEL)
def drain_check(
    parts: Parts,
    reserve: Annotated[
        bool,
        typer.Option(
            "--reserve",
            help="If it is safe, begin their maintenance in the same step, so that no other drain counts on them.",
        ),
    ] = False,
    by: Worker = None,
    note: Task = "",
    hours: Hours = 4,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """May I drain these parts? Exits 0 if that is safe, 3 if it is unsafe, and 4 if hopsight cannot say."""
    from hopsight.api.client import Conflict
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers, display

    asked, started = request_for(parts, by, note, hours, force=False), None
    with connect(apis, config_file) as client:
        report = (repairs := RepairClient(client)).drain_check(checked(parts))
        if reserve and report.verdict == "safe":
            try:
                report = (started := repairs.start_works(asked)).drain
            except Conflict:  # another drain came first
                if (report := repairs.drain_check(parts)).verdict == "safe":
                    raise
    (display.show_json if as_json else answers.show_drain)(report)
    if started and not as_json:
        answers.show_started(started)
    raise typer.Exit(EXIT_CODES[report.verdict])


@app.command(rich_help_panel=PANEL)
def verify(
    part: Annotated[str, typer.Argument(help="A host, a switch, or a link as SWITCH:PEER or SWITCH:INTERFACE.")],
    seconds: Annotated[
        float | None, typer.Option(help="From 10 to 600; by default, as long as the bound takes.")
    ] = None,
    under: Annotated[float | None, typer.Option(help="The loss to show that it is under, such as 0.0001.")] = None,
    by: Worker = None,
    note: Task = "",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """Is it mended? Probe one part hard. Exits 0 if it passes, 3 if it fails, and 4 if hopsight cannot say."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers, display
    from hopsight.repair.verify_schema import VerifyRequest

    fields = {"part": checked([part])[0], "seconds": seconds, "under": under, "by": by or login_name(), "note": note}
    asked = validate(fields, VerifyRequest, "verify")
    with connect(apis, config_file) as client:
        report = (repairs := RepairClient(client)).verify(asked)
        with nullcontext() if as_json else display.waiting(f"probing {report.part} for {report.seconds:g} s"):
            report = repairs.await_result(report)
    (display.show_json if as_json else answers.show_verification)(report)
    raise typer.Exit(EXIT_CODES[report.verdict])


@app.command(rich_help_panel=PANEL)
def delay(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """List the pauses, the standing queues, and the racks with the longest round trips. With --json, every rack."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers, display

    with connect(apis, config_file) as client:
        (display.show_json if as_json else answers.show_delays)(RepairClient(client).delays())
