"""`hopsight labels`: which team or job each host belongs to."""

import os
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.inputs import BadInput, validate
from hopsight.cli.between import Hosts, HostsFile, hosts_given
from hopsight.cli.inventory import TOKEN_VARIABLE
from hopsight.cli.label_tables import checked, read_table
from hopsight.cli.probing import By, Note
from hopsight.cli.queries import LOCAL_CONFIG, Apis, AsJson, ConfigFile, connect, login_name

if TYPE_CHECKING:
    from hopsight.repair.schema import LabelReport

app = typer.Typer(help="Give hosts labels such as team=search or job=4711.", no_args_is_help=True)

UNFINISHED = "The import is unfinished, so no label was changed. Run it again."
IN_DOUBT = "The import was not confirmed: either all of its labels were changed, or none. Run it again."

Name = Annotated[str, typer.Argument(metavar="KEY=VALUE")]
AllowRemovals = Annotated[
    bool, typer.Option("--allow-removals", help="Take labels off unlisted hosts, though some names match no host.")
]


def _show(label: "LabelReport") -> None:
    from hopsight.cli import display
    from hopsight.status.wording import counted, listed

    unknown = f"; not probed: {listed(label.unknown_hosts)}" * bool(label.unknown_hosts)
    display.say(
        f"{label.name}: {counted(label.hosts, 'host')}, by {label.by}, {display.day_and_time(label.at)}{unknown}"
    )


@app.command("set")
def set_label(
    name: Name,
    hosts: Hosts = None,
    file: HostsFile = None,
    by: By = None,
    note: Note = "",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Give a label to these hosts, and to no others."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.repair.schema import LabelRequest

    name, fields = checked(name), {"hosts": hosts_given(hosts, file), "by": by or login_name(), "note": note}
    asked = validate(fields, LabelRequest, "labels")
    with connect(apis, config_file) as client:
        _show(RepairClient(client).set_label(name, asked))


@app.command()
def remove(name: Name, apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG) -> None:
    """Take a label off all of its hosts."""
    from hopsight.api.repair.client import RepairClient

    checked(name)
    with connect(apis, config_file) as client:
        RepairClient(client).remove_label(name)
    print(f"no host has the label {name}")


@app.command("list")
def list_all(apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG, as_json: AsJson = False) -> None:
    """List the labels."""
    from hopsight.api.repair.client import RepairClient
    from hopsight.cli import display

    with connect(apis, config_file) as client:
        for label in RepairClient(client).labels():
            (display.show_json if as_json else _show)(label)


@app.command("import")
def import_table(
    file: Annotated[Path, typer.Argument(help="CSV, whose first row names the columns: host, and then each key.")],
    allow_removals: AllowRemovals = False,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Take labels from an inventory's export. They replace all that have the same keys."""
    _replace(*read_table(file), f"from {file.name}", allow_removals, apis, config_file)


@app.command("import-netbox")
def import_netbox(
    url: Annotated[str, typer.Option(envvar="NETBOX_URL", help=f"Its token comes from ${TOKEN_VARIABLE}.")],
    site: Annotated[list[str], typer.Option(help="A site's slug; may be repeated.")],
    key: Annotated[str, typer.Option(help="The key that the tenants become values of.")] = "team",
    allow_removals: AllowRemovals = False,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Label each host with the slug of its tenant in NetBox. That replaces all labels with the key."""
    from hopsight.topology import netbox

    if not (token := os.environ.get(TOKEN_VARIABLE)):
        raise BadInput(f"${TOKEN_VARIABLE}: is needed; one that may only read is enough")
    tenants = netbox.by_tenant(url, token, site, without_too=True)
    labels = {checked(f"{key}={tenant}") if tenant else f"{key}=": hosts for tenant, hosts in tenants.items()}
    _replace([key], labels, "from NetBox", allow_removals, apis, config_file)


def _replace(
    keys: list[str],
    labels: dict[str, list[str]],
    note: str,
    may_remove: bool,
    apis: list[str] | None,
    config_file: Path,
) -> None:
    """Replaces the labels with those keys, all at once or not at all."""
    from hopsight.api.client import Missing
    from hopsight.api.repair.client import RepairClient
    from hopsight.repair.schema import ImportCommit, ImportRequest, LabelRequest
    from hopsight.status.wording import listed

    if not (wanted := {name: hosts for name, hosts in labels.items() if name.partition("=")[2]}):
        raise BadInput("no host has a value for any key, so nothing was changed")
    commit = validate({"keys": [*dict.fromkeys(keys)], "labels": 0, "by": login_name()}, ImportCommit, "labels")
    with connect(apis, config_file) as client:
        repairs, names = RepairClient(client), [*dict.fromkeys(host for hosts in labels.values() for host in hosts)]
        found = repairs.match_import(validate({"hosts": names, "keys": keys}, ImportRequest, "labels"))
        if {*found.unmatched, *found.switches}.issuperset(host for hosts in wanted.values() for host in hosts):
            raise BadInput("none of those labels has a probed host, so nothing was changed")
        if found.unmatched and found.left_out and not may_remove:
            raise BadInput(
                f"nothing was changed: {listed(found.left_out)} would lose labels, and may be meant by a name that "
                f"matches no host: {listed(found.unmatched)}. Correct the names, or give --allow-removals"
            )
        import_id, as_of = repairs.begin_import()
        gone = [old.name for old in repairs.labels() if old.name.partition("=")[0] in keys and old.name not in wanted]
        staged: list[LabelReport] = []
        with _noting(UNFINISHED):
            for name, hosts in wanted.items():
                hosts = [found.meant.get(host, host) for host in hosts]
                asked = LabelRequest(hosts=hosts, literal=True, by=commit.by, note=note, import_id=import_id)
                try:
                    staged.append(repairs.set_label(name, asked))
                except Missing as refusal:
                    print(f"{name}: {refusal}", file=sys.stderr)
        with _noting(IN_DOUBT):
            repairs.commit_import(import_id, as_of, commit.model_copy(update={"labels": len(staged)}))
    for label in staged:
        _show(label)
    for name in gone:
        print(f"{name}: removed")


@contextmanager
def _noting(failure: str) -> Iterator[None]:
    from hopsight.api.client import Refused

    try:
        yield
    except BaseException as error:
        print(UNFINISHED if isinstance(error, Refused) else failure, file=sys.stderr)
        raise
