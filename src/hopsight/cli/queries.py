"""The on-call engineer's commands. Each asks the HTTP API, and prints text or JSON."""

import getpass
import os
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, NoReturn

import typer

from hopsight.base.config import load_config
from hopsight.base.inputs import BadInput, validate

if TYPE_CHECKING:
    from hopsight.api.client import Client
    from hopsight.base.records import AlertEvent, Notice
    from hopsight.status.schema import OpenAlerts

app = typer.Typer()

PANEL = "On call"
LOCAL_CONFIG = Path(".state/hopsight.yaml")  # where `up` and `demo` leave theirs
# There is no option for the token, since everyone on a machine can read a command line.
TOKEN_VARIABLE, AUTHORITY_VARIABLE = "HOPSIGHT_TOKEN", "HOPSIGHT_AUTHORITY"
NOTICES_EVERY_S = 1.0

Apis = Annotated[
    list[str] | None,
    typer.Option(
        "--api",
        envvar="HOPSIGHT_API",
        help=f"An API node's address; may be repeated. The token comes from ${TOKEN_VARIABLE}, "
        f"and the file of a private certificate authority from ${AUTHORITY_VARIABLE}.",
    ),
]
ConfigFile = Annotated[
    Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="Without --api, ask this configuration's API nodes.")
]
AsJson = Annotated[bool, typer.Option("--json", help="Print JSON, one object a line.")]
SwitchName = Annotated[str, typer.Argument(metavar="SWITCH")]


def login_name() -> str:
    try:
        return getpass.getuser()
    except (KeyError, OSError):  # as in many containers
        return f"uid {os.getuid()}"


@contextmanager
def connect(apis: list[str] | None, config_file: Path) -> Iterator["Client"]:
    """Exits 1 if no API node answers, and 2 if the question is refused."""
    from hopsight.api.client import ApiUnavailable, Client, Refused

    if not apis and config_file == LOCAL_CONFIG and not config_file.exists():
        raise BadInput("no cluster was started here: run `hopsight up`, or give --api or --config")
    token, authority = os.environ.get(TOKEN_VARIABLE, "").strip(), os.environ.get(AUTHORITY_VARIABLE)
    if not (token.isascii() and token.isprintable()):
        raise BadInput(f"${TOKEN_VARIABLE}: is not a token")
    if apis:
        client = Client(apis, token, Path(authority) if authority else None, patient=True)
    else:
        client = Client.of(load_config(config_file), token, patient=True)
    with client:
        try:
            yield client
        except Refused as error:
            raise BadInput(str(error)) from error
        except ApiUnavailable as error:
            print(f"no API node can answer: {error}", file=sys.stderr)
            raise typer.Exit(1) from error


@app.command(rich_help_panel=PANEL)
def alerts(
    follow: Annotated[
        bool, typer.Option("--follow", "-f", help="Go on to print each event and notice as it comes.")
    ] = False,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
    notices: Annotated[
        bool, typer.Option("--notices", help='With --json, print the notices too, each as {"notice": ...}.')
    ] = False,
) -> None:
    """List the open alerts, worst first, and the notices."""
    from hopsight.api.client import ApiUnavailable
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        try:
            page = client.alerts()
        except ApiUnavailable:
            _show_unconfirmed(client, [], as_json)
            raise
        _show_listing(page, as_json)
        if notices or not as_json:  # a program that asks only for JSON takes every line for an alert event
            coverage = client.coverage()
            for notice in coverage.notices:
                display.show_notice(notice, as_json=as_json)
            if not as_json:
                display.show_blind_spots(len(page.events), coverage)
            if follow:
                threading.Thread(target=_follow_notices, args=(client, coverage.notices, as_json), daemon=True).start()
        if follow:
            threading.Thread(target=_follow_unconfirmed, args=(client, as_json), daemon=True).start()
            _follow_alerts(client, page.cursor, as_json)


def _show_listing(page: "OpenAlerts", as_json: bool) -> None:
    from hopsight.cli import display

    if as_json:
        for event in page.events:
            display.show_json(event)
    else:
        display.show_open_alerts(page.events, page.mitigated)


def _follow_alerts(client: "Client", cursor: str, as_json: bool) -> None:
    """Prints alerts as they come. If the ledger goes back it says so, and lists the open alerts afresh."""
    from hopsight.api.client import RETRY_PAUSE_S, ApiUnavailable, WentBack
    from hopsight.cli import display

    while True:
        with suppress(WentBack):
            for event in client.follow_alerts(cursor):
                (display.show_json if as_json else display.show_event)(event)
        display.show_going_back(as_json)
        while True:
            with suppress(ApiUnavailable):
                page = client.alerts()
                break
            time.sleep(RETRY_PAUSE_S)
        _show_listing(page, as_json)
        cursor = page.cursor


def _show_unconfirmed(client: "Client", shown: list["AlertEvent"], as_json: bool) -> list["AlertEvent"]:
    """Prints the events decided while the ledger was away, except those already `shown`, and returns them all."""
    from hopsight.api.client import ApiUnavailable, Refused
    from hopsight.cli import display

    try:
        events = client.unconfirmed_alerts()
    except (ApiUnavailable, Refused):
        return shown
    for event in (event for event in events if event not in shown):
        display.show_unconfirmed(event, as_json)
    return events or shown


def _follow_unconfirmed(client: "Client", as_json: bool) -> None:
    shown: list[AlertEvent] = []
    while True:
        time.sleep(NOTICES_EVERY_S)
        shown = _show_unconfirmed(client, shown, as_json)


def _follow_notices(client: "Client", shown: list["Notice"], as_json: bool) -> None:
    from hopsight.api.client import ApiUnavailable, Refused
    from hopsight.cli import display

    changes = display.NoticeChanges(shown, as_json)
    while True:
        time.sleep(NOTICES_EVERY_S)
        try:
            changes.show(client.coverage())
        except (ApiUnavailable, Refused):
            changes.show(None)


@app.command(rich_help_panel=PANEL)
def ack(
    name: SwitchName,
    by: Annotated[str | None, typer.Option(help="Who takes it, if no token says; your login by default.")] = None,
    note: Annotated[str, typer.Option(help="For whoever reads the alert next.")] = "",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """Acknowledge a switch's open alert."""
    from hopsight.cli import display
    from hopsight.status.schema import Signature

    asked = validate({"by": by or login_name(), "note": note}, Signature, "ack")
    with connect(apis, config_file) as client:
        event = client.ack(name, asked.by, asked.note)
    (display.show_json if as_json else display.show_event)(event)


@app.command(rich_help_panel=PANEL)
def switch(
    name: SwitchName, apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False
) -> None:
    """Show how well a switch is watched, and its last alert with the evidence, or why it has none yet."""
    from hopsight.cli import answers, display

    with connect(apis, config_file) as client:
        (display.show_json if as_json else display.show_switch)(report := client.switch(name))
        if report.coverage == "faulty" and not as_json:
            answers.show_surroundings(client, name)


@app.command(rich_help_panel=PANEL)
def trace(
    probe_id: Annotated[int, typer.Argument(min=0, help="As an alert's evidence lists it.")],
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """Show one probe's outcome and hop path."""
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        (display.show_json if as_json else display.show_probe)(client.probe(probe_id))


@app.command(rich_help_panel=PANEL)
def query(
    sql: Annotated[str, typer.Argument(help="In DuckDB's dialect. `DESCRIBE alerts` lists a view's columns.")],
    apis: Apis = None,
    config_file: Annotated[
        Path,
        typer.Option(
            "--config",
            envvar="HOPSIGHT_CONFIG",
            help="Says where the archive is. With only --api, an api node runs the query.",
        ),
    ] = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """Run SQL over the history. The views: alerts, alert_events, evidence, batches, outcomes, unanswered.

    If records that it needs are lost from the archive, it answers from the rest, says which are lost, and exits 3.
    """
    from hopsight.api.client import Lost
    from hopsight.cli import tables

    show = tables.show_json_rows if as_json else tables.show_table
    if apis and config_file == LOCAL_CONFIG:
        with connect(apis, config_file) as client:
            answer = client.query(sql)
        show(answer.rows)
        _end_query(answer.warning, answer.incomplete)

    from hopsight.api.sql import Query

    lost_alerts: list[Lost] = []

    def alert_feed() -> Iterator["AlertEvent"]:
        with connect(apis, config_file) as client:
            cursor, caught_up = "", False
            while not caught_up:
                try:
                    page = client.alert_page(cursor)
                except Lost as hole:
                    cursor = hole.cursor
                    lost_alerts.append(hole)
                    continue
                cursor, caught_up = page.cursor, page.caught_up
                yield from page.events

    asked = Query(load_config(config_file), sql, alert_feed())
    with closing(asked.rows()) as rows:
        show(rows)
    _end_query(asked.caveat, [*map(str, lost_alerts), *asked.incomplete])


def _end_query(warning: str | None, incomplete: list[str]) -> NoReturn:
    for line in (*[f"warning: {warning}"] * bool(warning), *(f"incomplete: {what}" for what in incomplete)):
        print(line, file=sys.stderr)
    raise typer.Exit(3 if incomplete else 0)


@app.command(rich_help_panel=PANEL)
def status(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """Show whether hopsight itself is working. Exits 1 if it is not ready."""
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        report = client.status()
    (display.show_json if as_json else display.show_status)(report)
    raise typer.Exit(0 if report.ready else 1)
