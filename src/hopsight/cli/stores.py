"""The operator's command for the ledger's stores."""

from pathlib import Path
from typing import Annotated

import typer

from hopsight.config import load_config

app = typer.Typer()


@app.command(rich_help_panel="Roles")
def give_up_store(
    name: Annotated[str, typer.Argument(help="The store whose disk is lost for good.")],
    config_file: Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")],
) -> None:
    """Let the other stores form a quorum without waiting for this one. Run it on one of their machines.

    A new machine under the same name joins by itself. If only one store is left, the last writes may be
    lost, so restart the other nodes afterwards.
    """
    from hopsight.ledger.store.gone import give_up

    told = give_up(load_config(config_file), name)
    typer.echo(f"{', '.join(told)} will not wait for {name} until it serves again")


@app.command(rich_help_panel="Roles")
def give_up_archive(
    config_file: Annotated[Path, typer.Option("--config", envvar="HOPSIGHT_CONFIG", help="The configuration.")],
) -> None:
    """Start archiving to the place that the api nodes now share, when the old archive is lost for good.

    The files that the new place lacks are reported as holes, until they are put there or pass their retention.
    """
    from contextlib import closing

    from hopsight.ledger.archive_index import ArchiveIndex
    from hopsight.ledger.client import Ledger, LedgerUnavailable

    config = load_config(config_file)
    with closing(Ledger(config)) as ledger:
        try:
            ArchiveIndex(config, ledger.etcd).give_up()
        except LedgerUnavailable as error:
            typer.echo(str(error), err=True)
            raise typer.Exit(1) from error
    typer.echo("the api nodes will adopt the place that they share")
