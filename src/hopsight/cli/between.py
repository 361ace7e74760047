"""`hopsight between`, `impact` and `timeline`: is it the network, who is hurt, and what happened."""

import re
import sys
from itertools import pairwise
from pathlib import Path
from typing import Annotated

import typer

from hopsight.base.inputs import BadInput, read_text
from hopsight.cli.queries import LOCAL_CONFIG, PANEL, Apis, AsJson, ConfigFile, SwitchName, connect

app = typer.Typer()

HOSTS_HELP = "Names, ranges such as 'gpu[01-64]', globs, addresses, ToRs, or labels such as job=4711."
Hosts = Annotated[list[str] | None, typer.Argument(metavar="HOSTS...", help=HOSTS_HELP, show_default=False)]
HostsFile = Annotated[
    Path | None, typer.Option("--hosts", help="A file of the same, such as an MPI hostfile; - for stdin.")
]
Since = Annotated[str, typer.Option(help="An age such as 2h, or a local time such as 2031-05-17T03:00.")]
Until = Annotated[str, typer.Option(help="Likewise; now by default.")]
HOST_OPTION = re.compile(
    r"((max[-_])?(slots|count|cpu)([-_]max)?|port|user([-_]?name)?|ifhn|binding|sockets|cores|boards)="
)


def hosts_given(hosts: list[str] | None, file: Path | None) -> list[str]:
    """The hosts on the command line and in the file. A hostfile's comments and the options of its hosts are skipped."""
    if str(file) == "-":
        text = sys.stdin.buffer.read().decode("utf-8-sig", "surrogateescape")
    else:
        text = read_text(file) if file else ""
    words = (word for line in text.splitlines() for word in _hosts_in(line.partition("#")[0].split()))
    words = (re.sub(r"^([^:]+):[0-9]+$", r"\1", word) for word in words)  # an IPv6 address has more colons
    given = [*(hosts or ()), *words]
    if not given:
        raise BadInput(f"{file}: names no host" if file else "give some hosts, or a file of them with --hosts")
    if odd := [name for name in given if not all(word.isprintable() for word in name.split())]:
        raise BadInput(f"{odd[0]!a}: is not a host's name")
    return given


def _hosts_in(words: list[str]) -> list[str]:
    """The hosts on one line of a hostfile. Open MPI and MPICH put options after a host. LSF puts a count after each,
    and Grid Engine a count, a queue and a binding."""
    if words[2:] and words[1].isdecimal() and "@" in words[2]:
        return words[:1]
    return words[:1] + [
        word
        for before, word in pairwise(words)
        if not (HOST_OPTION.match(word) or (word.isdecimal() and not before.isdecimal()))
    ]


def _times(*texts: str) -> list[str]:
    from hopsight.repair.times import for_another_machine

    try:
        return [*map(for_another_machine, texts)]
    except ValueError as error:
        raise BadInput(str(error)) from error


@app.command(rich_help_panel=PANEL)
def between(
    hosts: Hosts = None,
    file: HostsFile = None,
    since: Since = "",
    until: Until = "",
    during: Annotated[
        str, typer.Option(metavar="KEY=VALUE", help="The span of this label; and its hosts, if you give none.")
    ] = "",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """Is it the network? Show what was seen on the paths among some hosts: now, or over a past span."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers, display

    given, (start, end) = hosts_given(hosts or [during] * bool(during and not file), file), _times(since, until)
    with connect(apis, config_file) as client:
        report = RepairClient(client).between(given, start, end, during)
    (display.show_json if as_json else answers.show_between)(report)


@app.command(rich_help_panel=PANEL)
def impact(
    name: SwitchName, apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False
) -> None:
    """List every server behind the parts that a switch's last alert names, and their labels."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers, display

    with connect(apis, config_file) as client:
        (display.show_json if as_json else answers.show_impact)(RepairClient(client).impact(name))


@app.command(rich_help_panel=PANEL)
def timeline(
    since: Since = "1h",
    until: Until = "",
    where: Annotated[str, typer.Option(help="A pod, or a name or pattern of switches.")] = "",
    text: Annotated[str, typer.Option(help="Only the events that have this, such as a ticket's number.")] = "",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
    as_json: AsJson = False,
) -> None:
    """List the alerts, notices and maintenance of a past span, and say how well the fabric was watched."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import answers, display

    start, end = _times(since, until)
    with connect(apis, config_file) as client:
        report = RepairClient(client).timeline(start, end, where, text)
    (display.show_json if as_json else answers.show_timeline)(report)
