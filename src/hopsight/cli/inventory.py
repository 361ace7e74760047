"""The command that keeps the topology file in step with NetBox."""

import os
import sys
import time
from enum import StrEnum
from pathlib import Path
from typing import Annotated

import typer

from hopsight.base.controls import Applied
from hopsight.base.inputs import BadInput
from hopsight.cli.gear import PANEL
from hopsight.cli.queries import LOCAL_CONFIG, Apis, ConfigFile, connect
from hopsight.cli.topology import apply_file

app = typer.Typer()

TOKEN_VARIABLE = "NETBOX_TOKEN"


class Egress(StrEnum):
    none = "none"
    edge = "edge"
    all = "all"


class Family(StrEnum):
    ipv4 = "4"
    ipv6 = "6"


@app.command("import-netbox", rich_help_panel=PANEL)
def import_netbox(
    out: Annotated[Path, typer.Argument(help="The topology file to write or replace.")],
    url: Annotated[str, typer.Option(envvar="NETBOX_URL", help=f"Its token comes from ${TOKEN_VARIABLE}.")],
    site: Annotated[list[str], typer.Option(help="A site's slug; may be repeated.")],
    switch_role: Annotated[list[str], typer.Option(help="The slug of a role that switches have; may be repeated.")],
    loopback: Annotated[
        str | None, typer.Option(help="The interface with a switch's own address, if not Loopback0, lo0 or the like.")
    ] = None,
    erspan: Annotated[int | None, typer.Option(min=1, max=3, help="The type of their copies, if known.")] = None,
    egress: Annotated[Egress, typer.Option(help="Which leaving packets they copy.")] = Egress.none,
    family: Annotated[
        list[Family] | None,
        typer.Option(help="Of the addresses that are taken: 4 by default; give both for dual stack."),
    ] = None,
    hosts: Annotated[bool, typer.Option(help="Without them only loopbacks are sent, as an EVPN site needs.")] = True,
    every: Annotated[float | None, typer.Option(min=1, max=10**7, help="Keep in step, so many seconds apart.")] = None,
    # Gains an import that removes over a tenth of the fleet; there is no figure to measure. Off because a mistake in
    # NetBox would silently leave switches unwatched: unchecked, 32 hosts fell to 18 in seven rounds. Turn it on for one
    # import, once a person has seen that the gear is really gone. journal/bugs/I23.md
    allow_removals: Annotated[bool, typer.Option("--allow-removals", help="Even over a tenth of the fleet.")] = False,
    # Gains a cluster that follows NetBox with no file to copy about; there is no figure to measure. Off because it
    # needs an operator's token. Turn it on once the imported file is right. journal/held-topology.md
    apply: Annotated[bool, typer.Option("--apply", help="Also apply it, as `topology apply` does.")] = False,
    apis: Apis = None,
    config_file: ConfigFile = LOCAL_CONFIG,
) -> None:
    """Write a topology from NetBox's devices, cables and addresses. A file that would be invalid is never written."""
    from hopsight.topology import netbox
    from hopsight.topology.inventory import Selection
    from hopsight.topology.replace import replace_topology
    from hopsight.topology.schema import Mirror

    if not (token := os.environ.get(TOKEN_VARIABLE)):
        raise BadInput(f"${TOKEN_VARIABLE}: is needed; one that may only read is enough")
    if every and allow_removals:
        raise BadInput("--allow-removals: is for one import that a person has looked at, not with --every")
    mirror = Mirror.model_validate(({"erspan": erspan} if erspan else {}) | {"egress": egress.value})
    families = tuple(sorted({int(each.value) for each in family or [Family.ipv4]}))
    selection, told = Selection(site, switch_role, loopback, mirror, families, hosts), set[str]()
    is_due, last = apply, None
    while True:
        try:
            described, notes = netbox.import_netbox(url, token, selection)
            for note in sorted(set(notes) - told):
                print(note, file=sys.stderr)
            told = set(notes)
            if replace_topology(out, described, allow_removals):
                print(f"{out}: now has {len(described.switches)} switches and {len(described.hosts)} hosts", flush=True)
                is_due = apply
            if is_due or (last and _was_taken_back(last, apis, config_file)):  # until it has succeeded
                report, is_due = apply_file(out, None, "from NetBox", allow_removals, apis, config_file), False
                last = report.applied
                print(f"{out}: applied, as number {last and last.number}", flush=True)
        except BadInput as error:
            if not every:
                raise
            print(error, file=sys.stderr)
        except typer.Exit:  # no api node answers, which has been said
            if not every:
                raise
        if not every:
            return
        time.sleep(every)


def _was_taken_back(applied: Applied, apis: list[str] | None, config_file: Path) -> bool:
    """Whether a restore of the ledger has undone the last apply. What somebody has applied since stands until NetBox
    changes."""
    with connect(apis, config_file) as client:
        present = client.topology().applied
    return not present or present.is_before(applied.number, applied.at)
