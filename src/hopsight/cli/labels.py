"""`hopsight labels`: which team or job each host belongs to."""

import csv
import io
import os
import re
import sys
from collections import defaultdict
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from hopsight.base.inputs import BadInput, read_text, validate
from hopsight.cli.between import Hosts, HostsFile, hosts_given
from hopsight.cli.inventory import TOKEN_VARIABLE
from hopsight.cli.probing import By, Note
from hopsight.cli.queries import LOCAL_CONFIG, Apis, AsJson, ConfigFile, connect, login_name

if TYPE_CHECKING:
    from hopsight.api.repair.schema import LabelReport

app = typer.Typer(help="Give hosts labels such as team=search or job=4711.", no_args_is_help=True)

SEPARATORS = ",;\t"  # no key may hold one, so the first row shows which is used

Name = Annotated[str, typer.Argument(metavar="KEY=VALUE")]


def _checked(name: str, source: str = "") -> str:
    from hopsight.base.repairs import LABEL_PATTERN

    if not (re.fullmatch(LABEL_PATTERN, name) and name.isprintable()):
        form = "a key of letters, digits and _, and a value of up to 100 characters with no comma"
        raise BadInput(f"{source}{name!a}: a label is KEY=VALUE, with {form}")
    return name


def _show(label: "LabelReport") -> None:
    from hopsight.api.wording import counted, listed
    from hopsight.cli import display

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
    from hopsight.api.repair.schema import LabelRequest

    name, fields = _checked(name), {"hosts": hosts_given(hosts, file), "by": by or login_name(), "note": note}
    asked = validate(fields, LabelRequest, "labels")
    with connect(apis, config_file) as client:
        _show(RepairClient(client).set_label(name, asked))


@app.command()
def remove(name: Name, apis: Apis = None, config_file: ConfigFile = LOCAL_CONFIG) -> None:
    """Take a label off all of its hosts."""
    from hopsight.api.repair.client import RepairClient

    _checked(name)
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
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Take labels from an inventory's export. They replace all that have the same keys."""
    _replace(*read_table(file), f"from {file.name}", apis, config_file)


def read_table(file: Path) -> tuple[list[str], dict[str, list[str]]]:
    """The keys, and each label's hosts."""
    text, labels = read_text(file), defaultdict[str, list[str]](list)
    separator = max(SEPARATORS, key=text.lstrip().partition("\n")[0].count)
    reader = csv.reader(io.StringIO(text), delimiter=separator)
    try:
        rows = [(reader.line_num, [cell.strip() for cell in row]) for row in reader if "".join(row).strip()]
    except csv.Error as error:
        raise BadInput(f"{file}:{reader.line_num}: {error}") from error
    if len(rows) < 2 or all(len(row) < 2 for _, row in rows):
        raise BadInput(f"{file}: expected a first row such as `host,team,job`, and then a row for each host")
    keys = [cell.lower() for cell in rows[0][1]]
    if (hosts_at := next((at for at, key in enumerate(keys) if key in ("host", "name")), None)) is None:
        raise BadInput(f"{file}:{rows[0][0]}: no column is called `host` or `name`; the first row must name them")
    del keys[hosts_at]
    for line, values in rows[1:]:
        if not hosts_at < len(values) <= len(keys) + 1 or not (host := values.pop(hosts_at)):
            raise BadInput(f"{file}:{line}: expected a host and at most {len(keys)} more columns")
        for key, value in zip(keys, values, strict=False):
            if value:
                labels[_checked(f"{key}={value}", f"{file}:{line}: ")].append(host)
    return [key for key in keys if key], labels


@app.command("import-netbox")
def import_netbox(
    url: Annotated[str, typer.Option(envvar="NETBOX_URL", help=f"Its token comes from ${TOKEN_VARIABLE}.")],
    site: Annotated[list[str], typer.Option(help="A site's slug; may be repeated.")],
    key: Annotated[str, typer.Option(help="The key that the tenants become values of.")] = "team",
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Label each host with the slug of its tenant in NetBox. That replaces all labels with the key."""
    from hopsight.topology import netbox

    if not (token := os.environ.get(TOKEN_VARIABLE)):
        raise BadInput(f"${TOKEN_VARIABLE}: is needed; one that may only read is enough")
    labels = {_checked(f"{key}={tenant}"): hosts for tenant, hosts in netbox.by_tenant(url, token, site).items()}
    _replace([key], labels, "from NetBox", apis, config_file)


def _replace(
    keys: list[str], labels: dict[str, list[str]], note: str, apis: list[str] | None, config_file: Path
) -> None:
    """If none of the hosts is probed it is the wrong inventory, and nothing is removed."""
    from hopsight.api.client import Missing
    from hopsight.api.repair.client import RepairClient
    from hopsight.api.repair.schema import LabelRequest

    with connect(apis, config_file) as client:
        repairs, taken = RepairClient(client), set()
        for name, hosts in labels.items():
            try:
                _show(repairs.set_label(name, LabelRequest(hosts=hosts, literal=True, by=login_name(), note=note)))
                taken.add(name)
            except Missing as refusal:
                print(f"{name}: {refusal}", file=sys.stderr)
        if not taken:
            raise BadInput("none of those labels has a probed host, so nothing was changed")
        for old in repairs.labels():
            if old.name.partition("=")[0] in keys and old.name not in taken:
                repairs.remove_label(old.name)
                print(f"{old.name}: removed")
